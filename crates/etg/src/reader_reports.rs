//! Keeps the report of an exporter or of the page's index in the store, where the leader finds it.
//!
//! This runs on a thread of its own, with its own connections, because the Kafka exporter blocks its
//! thread while it waits for the brokers. That is just when its report matters.
//!
//! The commands that read the output [report](report_damage) only that they have stopped at damage.

use std::convert::Infallible;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use etg_core::Version;
use etg_export::finish_logging_losses;
use etg_status::STORE_TIMEOUT;
use etg_store::{Location, ReaderHealth, ReaderKind, ReaderReport, Store, StoreError};
use futures::future::OptionFuture;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tracing::info;

use crate::node::supervised;

/// A reader that fails at once, and is restarted again and again, reports only its failure.
const FIRST_DELAY: Duration = Duration::from_millis(500);
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(5);
const LAST_WRITE_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the `result` of `etg command`. If that has stopped at a damaged object, it tells `etg status` first.
pub async fn report_damage<T>(store: &Store, command: &str, result: Result<T>) -> Result<T> {
    if let Some(damage @ StoreError::Damaged { .. }) =
        result.as_ref().err().and_then(|error| error.downcast_ref())
    {
        // A reader need not be allowed to write.
        _ = timeout(STORE_TIMEOUT, store.report_damage(command, damage, fastrand::u64(..))).await;
    }
    result
}

/// A reader that is being reported on.
pub struct Reporting {
    /// Takes the error with which the reader has ended, if any.
    ended: oneshot::Sender<Option<String>>,
    thread: JoinHandle<()>,
}

struct Reporter {
    location: Location,
    kind: ReaderKind,
    name: String,
    /// Known once the store exists.
    store: Option<Store>,
}

impl Reporting {
    /// Reports what `check` returns from now on. It also handles SIGINT and SIGTERM: a reader that is stopped
    /// on purpose gets a moment to `hand_over`, deletes its report, so that it is not missed, and then exits.
    pub fn start(
        location: &Location,
        kind: ReaderKind,
        name: String,
        check: impl AsyncFn(&Store) -> Option<ReaderHealth> + Send + 'static,
        hand_over: impl Future<Output = ()> + Send + 'static,
    ) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (mut interrupt, mut terminate) = {
            let _context = runtime.enter();
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?)
        };
        let mut reporter = Reporter { location: location.clone(), kind, name, store: None };
        let (ended, has_ended) = oneshot::channel();
        let run = move || {
            let is_signalled = runtime.block_on(async {
                let (error, is_signalled) = tokio::select! {
                    never = reporter.keep_reporting(&check) => match never {},
                    error = has_ended => (error.unwrap_or_default(), false),
                    _ = interrupt.recv() => (None, true),
                    _ = terminate.recv() => (None, true),
                };
                let conclude = timeout(LAST_WRITE_TIMEOUT, reporter.conclude(error));
                let hand_over =
                    OptionFuture::from(is_signalled.then(|| timeout(HANDOVER_TIMEOUT, hand_over)));
                _ = tokio::join!(conclude, hand_over);
                is_signalled
            });
            if is_signalled {
                let logged = async { timeout(LAST_WRITE_TIMEOUT, finish_logging_losses()).await };
                _ = runtime.block_on(logged);
                // Readers are safe to stop at any point, and the main thread may be blocked.
                signal_hook::low_level::exit(if supervised::is_supervised() {
                    supervised::EXIT_STOPPED.into()
                } else {
                    0
                });
            }
            runtime.shutdown_background();
        };
        Ok(Self { ended, thread: thread::Builder::new().name("report".into()).spawn(run)? })
    }

    /// Leaves the reader's error in the store, or deletes its report if there is none.
    pub fn finish<T>(self, result: Result<T>) -> Result<T> {
        _ = self
            .ended
            .send(result.as_ref().err().map(|error| format!("it has stopped: {error:#}")));
        self.thread.join().expect("a panic ends the process");
        result
    }
}

impl Reporter {
    async fn keep_reporting(
        &mut self,
        check: &impl AsyncFn(&Store) -> Option<ReaderHealth>,
    ) -> Infallible {
        let mut has_told = false;
        loop {
            sleep(self.store.as_ref().map_or(FIRST_DELAY, Store::reader_report_interval)).await;
            let Some(store) = self.store_for_reports().await else { continue };
            let Some(health) = check(&store).await else { continue };
            if let Err(error) = self.write(&store, health).await
                && !std::mem::replace(&mut has_told, true)
            {
                info!("`etg status` cannot be told how this reader is doing: {error}");
            }
        }
    }

    /// The store, if it exists and takes this reader's reports. In a finished one, only exporters have work left.
    async fn store_for_reports(&mut self) -> Option<Store> {
        if self.store.is_none() {
            let store = self.location.open().ok()??;
            self.store = store.manifest().await.ok()?.map(|_| store);
        }
        let store = self.store.clone()?;
        (self.kind == ReaderKind::Exporter || !store.has_ended().await.ok()?).then_some(store)
    }

    async fn write(&self, store: &Store, health: ReaderHealth) -> Result<(), StoreError> {
        let (name, kind, nonce) = (self.name.clone(), self.kind, fastrand::u64(..));
        store
            .write_reader_report(&ReaderReport {
                name,
                kind,
                nonce,
                health,
                newest_version: Version::NEWEST,
            })
            .await
    }

    async fn conclude(&mut self, error: Option<String>) -> Option<()> {
        match error {
            Some(_) => {
                let health = ReaderHealth { trouble: error, ..ReaderHealth::default() };
                let store = self.store_for_reports().await?;
                self.write(&store, health).await.ok()
            }
            None => self.location.open().ok()??.forget_reader(&self.name).await.ok().map(drop),
        }
    }
}
