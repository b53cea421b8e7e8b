//! Tells Alertmanager or a webhook of incidents.
//!
//! Each destination has a [`Ledger`] in the store. A notice is written there before it is sent, and is taken out once it
//! has been accepted. So a restart loses none. It repeats one only if it falls between the acceptance and that write, and
//! the repeat then has the same `Idempotency-Key`. While a destination fails, its ledger stands still, and later
//! catches up from the known incidents.

mod describe;
mod destination;
mod message;

use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Result, ensure};
use etg_diagnosis::{Ledger, Notice};
use reqwest::{Client, redirect};
use tracing::{info, warn};

use self::describe::Describer;
pub use self::destination::Destination;
use crate::app::{App, Source};
use crate::index::Period;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(3);
const SEND_TIMEOUT: Duration = Duration::from_secs(10);
/// Alertmanager forgets its alerts when it restarts, and expects to be reminded. The ledger is saved as often.
const REMINDER_INTERVAL: Duration = Duration::from_secs(60);
const PERIOD_SECONDS: u32 = 900;

struct Notifier {
    app: Arc<App>,
    destination: Destination,
    /// That of its ledger, and in the log.
    name: String,
    /// The page's address, for links.
    page: String,
    client: Client,
    /// With the ID of the store that it is from.
    ledger: Option<(u64, Ledger)>,
    /// Whether the ledger has news that the store lacks.
    is_unsaved: bool,
    reminded_at: Option<Instant>,
}

/// Notifies the `destinations` from now on.
pub fn start(app: &Arc<App>, destinations: &[Destination], page: &str) -> Result<()> {
    let mut distinct =
        destinations.iter().enumerate().filter(|it| !destinations[..it.0].contains(it.1));
    distinct.try_for_each(|(_, it)| {
        start_one(Arc::clone(app), it.clone(), it.name_among(destinations), page.into())
    })
}

fn start_one(app: Arc<App>, destination: Destination, name: String, page: String) -> Result<()> {
    // A redirect can turn the POST into a GET, whose success would be mistaken for a delivery.
    let client = Client::builder().redirect(redirect::Policy::none());
    // A pooled connection of HTTP/2 outlives a timeout, and would take every later request to the same dead replica.
    let client = client.pool_max_idle_per_host(0).timeout(SEND_TIMEOUT).build()?;
    let mut notifier = Notifier {
        app,
        destination,
        name: name.clone(),
        page,
        client,
        ledger: None,
        is_unsaved: false,
        reminded_at: None,
    };
    tokio::spawn(async move {
        loop {
            let (began, result) = (Instant::now(), notifier.take_turn().await);
            let trouble =
                result.err().map(|error| format!("notifications to {name} are failing: {error:#}"));
            let before = notifier
                .app
                .notification_troubles
                .lock()
                .unwrap()
                .insert(name.clone(), trouble.clone());
            if let Some(trouble) = trouble.as_ref().filter(|_| before.flatten() != trouble) {
                warn!("{}", trouble.escape_debug());
            }
            let pause = if trouble.is_some() { RETRY_INTERVAL } else { LOOK_INTERVAL };
            tokio::time::sleep((2 * began.elapsed()).clamp(pause, RETRY_INTERVAL)).await;
        }
    });
    Ok(())
}

impl Notifier {
    async fn take_turn(&mut self) -> Result<()> {
        let Some(source) = self.app.source().filter(|_| self.app.has_caught_up()) else {
            return Ok(());
        };
        let mut ledger = match &self.ledger {
            Some((store, ledger)) if *store == source.manifest.id => ledger.clone(),
            _ => self.load(&source).await?,
        };
        if ledger.unsent.is_empty() {
            let explained =
                |it: &Ledger| it.firing().filter(|it| !it.differences.is_empty()).count();
            let before = explained(&ledger);
            ledger = self.updated(&source, ledger).await?;
            let is_news = |it: &&Notice| it.incident.is_ongoing && !it.differences.is_empty();
            if explained(&ledger) > before + ledger.unsent.iter().filter(is_news).count() {
                self.reminded_at = None;
            }
            self.is_unsaved |= !ledger.unsent.is_empty();
        }
        let is_reminder_due = self.reminded_at.is_none_or(|at| at.elapsed() >= REMINDER_INTERVAL);
        self.is_unsaved |= is_reminder_due;
        // A store that cannot be written must not keep anyone from being told.
        let mut saved = self.keep(&source, &ledger).await;
        while !ledger.unsent.is_empty() {
            let sent = ledger.unsent.len().min(self.destination.notices_per_request());
            self.send(&ledger.unsent[..sent], &ledger).await?;
            for Notice { group, incident, .. } in ledger.unsent.drain(..sent) {
                let state = if incident.is_ongoing { "firing" } else { "resolved" };
                info!(
                    "told {} that this is {state}: {}",
                    self.name,
                    group.to_string().escape_debug()
                );
            }
            self.is_unsaved = true;
            saved = self.keep(&source, &ledger).await;
        }
        if is_reminder_due {
            let firing = Vec::from_iter(ledger.firing().cloned());
            if matches!(self.destination, Destination::Alertmanager(_)) && !firing.is_empty() {
                self.send(&firing, &ledger).await?;
            }
            self.reminded_at = Some(Instant::now());
        }
        saved
    }

    /// A destination keeps its full name once it has had it, and until then takes over the ledger of its short one.
    async fn load(&mut self, source: &Source) -> Result<Ledger> {
        // Until the nodes have answered once, a running cluster looks like a stopped one.
        source.liveness.status().await;
        let mut ledger: Ledger = match source.store.ledger(&self.destination.full_name()).await? {
            Some(ledger) => {
                self.name = self.destination.full_name();
                ledger
            }
            None => source.store.ledger(&self.destination.short_name()).await?.unwrap_or_default(),
        };
        ledger.separate_slow_sites();
        Ok(ledger)
    }

    async fn keep(&mut self, source: &Source, ledger: &Ledger) -> Result<()> {
        self.ledger = Some((source.manifest.id, ledger.clone()));
        if self.is_unsaved {
            tokio::time::timeout(RETRY_INTERVAL, source.store.write_ledger(&self.name, ledger))
                .await??;
            self.is_unsaved = false;
        }
        Ok(())
    }

    async fn updated(&mut self, source: &Source, ledger: Ledger) -> Result<Ledger> {
        source.liveness.ask_nodes().await;
        self.app.watch_incidents(false).await?;
        source.incidents.adopt(&ledger).await;
        let view = self.app.view_as_heard(Period { seconds: PERIOD_SECONDS, end_second: None });
        // The last minutes of a store on which no cluster has worked for long are no news.
        let is_old = view.known.now.is_some_and(|it| it + i64::from(PERIOD_SECONDS) < now_second());
        if !view.is_watched || is_old && !view.heard.has_seen_work {
            return Ok(ledger);
        }
        let is_webhook = matches!(self.destination, Destination::Webhook(_));
        let (dwell, limits, mut updated) =
            (self.destination.dwell(now_second()), self.app.limits, ledger.clone());
        let updated = self.app.read(move |source, reader| {
            let mut describer = Describer::new(reader, &view, source.loading(limits));
            let known = updated.blame_sites(&view.known, |profile, incident| {
                describer.blame(profile, *incident)
            })?;
            let blames = updated.blames().clone();
            updated.update(
                &known,
                dwell,
                |it| view.mutes(it),
                |group, incident| describer.describe(group, *incident, &blames),
            )?;
            if is_webhook {
                updated.renew(now_second(), message::WEBHOOK_RENEWAL_SECONDS);
            }
            Ok(Some(updated))
        });
        Ok(updated.await?.unwrap_or(ledger))
    }

    async fn send(&self, notices: &[Notice], ledger: &Ledger) -> Result<()> {
        let (mut url, now) = (self.destination.url().clone(), now_second());
        let body = match self.destination {
            Destination::Webhook(_) => message::for_webhook(&notices[0], ledger, &self.page, now),
            Destination::Alertmanager(_) => {
                let base = url.path().trim_end_matches('/').trim_end_matches("/api/v2/alerts");
                url.set_path(&format!("{base}/api/v2/alerts"));
                message::for_alertmanager(notices, &self.page, now)
            }
        };
        let request = self.client.post(url).header("content-type", "application/json");
        let request =
            request.header("idempotency-key", message::key(notices)).body(body.to_string());
        let status = request.send().await.map_err(reqwest::Error::without_url)?.status();
        ensure!(status.is_success(), "it answers {status}");
        Ok(())
    }
}

fn now_second() -> i64 {
    UNIX_EPOCH.elapsed().map_or(0, |now| now.as_secs() as i64)
}
