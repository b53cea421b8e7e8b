//! Runs the shares of an export that fall to this process, each on a thread of its own.
//!
//! An export with one share and no [limit](Sharing::count_max) on their number has no agreement, and every process runs it.
//! Otherwise the processes form a [`Team`], and each works out which shares are its own. That decides only who does the work. If two
//! processes run one share for a while, Kafka fences one of them, and an OTLP backend gets some traces twice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use etg_store::{Manifest, Share, Store};
use futures::future::OptionFuture;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::info;

use crate::claim::Claim;
use crate::health::ShareHealth;
use crate::reading::{Budget, Source};
use crate::routing::{Router, Selection};
use crate::team::{LOOK_INTERVAL, Team};
use crate::{ExportError, Health};

/// A share that is given up has this long to finish its requests and save its checkpoint.
const GRACE: Duration = Duration::from_secs(2);

/// When a job was told to stop, once it was.
type GivenUpAt = Arc<OnceLock<Instant>>;

/// How a process takes part in an export.
#[derive(Clone, Copy, Debug)]
pub struct Sharing {
    /// The export has at least so many shares.
    pub count: u32,
    /// While more processes run than there are shares, the shares are halved, up to this number. With any limit, even 1,
    /// the processes agree on who runs which share.
    pub count_max: Option<u32>,
    /// The time between this process's heartbeats. The others take its shares over once they have missed three.
    pub heartbeat: Duration,
    /// The memory for all shares that it runs.
    pub memory_bytes: u64,
}

/// The work on one share.
pub struct Job {
    pub source: Source,
    pub health: ShareHealth,
    pub claim: Arc<Claim>,
    given_up_at: GivenUpAt,
}

/// Why the work on a share has ended.
pub enum Ended {
    /// The streams have ended, and everything is sent.
    Finished,
    GivenUp,
    /// The target knows the share to be halved.
    Divided,
}

impl Job {
    /// Whether the share is to go to another process, or to be divided.
    pub fn is_given_up(&self) -> bool {
        self.given_up_at.get().is_some()
    }

    async fn overdue(&self) {
        while !self.is_given_up() {
            sleep(LOOK_INTERVAL).await;
        }
        sleep(GRACE).await;
    }
}

/// Exports `store` and returns once all its shares are finished, by whichever process.
pub async fn run(
    (store, manifest, selection): (&Store, &Manifest, Selection),
    (claim, sharing): (Claim, Sharing),
    health: &Health,
    export: impl AsyncFn(&Job) -> Result<Ended, ExportError> + Send + Sync + 'static,
) -> Result<(), ExportError> {
    let (export, manifest) = (Arc::new(export), Arc::new(manifest.clone()));
    let (mut team, claim) =
        (Team::new(store, claim.name.clone(), sharing.heartbeat), Arc::new(claim));
    team.count_max = sharing.count_max;
    team.divide(sharing.count).await?;
    let budget =
        Budget::within(sharing.memory_bytes, team.count.max(sharing.count_max.unwrap_or(1)));
    let (mut jobs, mut running) = (JoinSet::new(), BTreeMap::<Share, GivenUpAt>::new());
    let mut wanted = BTreeSet::from_iter(team.is_alone().then_some(Share::WHOLE));
    let (mut result, mut departure, mut departed) = (Ok(()), None, None);
    while result.is_ok() && !Share::all(team.count).all(|share| team.finished.contains(&share)) {
        let unwanted = running.iter().filter(|(share, _)| !wanted.contains(share));
        unwanted.for_each(|(_, given_up_at)| _ = given_up_at.set(Instant::now()));
        for &share in wanted.difference(&team.finished) {
            running.entry(share).or_insert_with(|| {
                let source = Source {
                    store: store.clone(),
                    manifest: manifest.clone(),
                    exporter: team.name.clone(),
                    share,
                    partitions: None,
                    only_pieces_until: None,
                    budget: budget.clone(),
                    router: Router::new((store, &manifest), (&team.name, share), selection.clone())
                        .into(),
                };
                let health = health.begin(&team.name, share);
                let job = Job { source, health, claim: claim.clone(), given_up_at: Arc::default() };
                let (flag, export, runtime) =
                    (job.given_up_at.clone(), export.clone(), Handle::current());
                jobs.spawn_blocking(move || (share, runtime.block_on(run_job(&job, &*export))));
                flag
            });
        }
        if !team.is_alone() {
            departure.get_or_insert_with(|| health.departure());
        }
        tokio::select! {
            Some(request) = OptionFuture::from(departure.as_mut()) => {
                departed = request.ok();
                break;
            }
            Some(joined) = jobs.join_next() => {
                let (share, ended) = joined.expect("a panic ends the process");
                running.remove(&share);
                wanted.remove(&share);
                health.end(share);
                team.hurry();
                match ended {
                    Ok(Ended::Finished) => _ = team.finished.insert(share),
                    Ok(Ended::GivenUp) => info!("{share} is handed over"),
                    Ok(Ended::Divided) => result = team.divide(2 * share.count()).await.map_err(Into::into),
                    Err(error) => result = Err(error),
                }
            }
            // While the store is unavailable, the process keeps the shares that it has.
            () = sleep(team.pause()) => {
                let refresh = OptionFuture::from(team.is_beat_due().then(|| claim.refresh()));
                let (own, _) = tokio::join!(team.look(active(&running), health), refresh);
                wanted = own.unwrap_or(wanted);
            }
        }
        result = result.and(claim.check());
    }
    // A thread that is still at work would panic when the runtime shuts down, unless it is blocked in a call to Kafka.
    running.values().for_each(|given_up_at| _ = given_up_at.set(Instant::now()));
    _ = timeout(2 * (LOOK_INTERVAL + GRACE), jobs.join_all()).await;
    conclude(&team, &claim, result, departed).await
}

/// Leaves the `team` once all jobs have ended with this `result`, or because the process has `departed`.
async fn conclude(
    team: &Team<'_>,
    claim: &Claim,
    result: Result<(), ExportError>,
    departed: Option<oneshot::Sender<()>>,
) -> Result<(), ExportError> {
    if let Some(done) = departed {
        _ = timeout(GRACE, team.leave()).await;
        drop(done);
        // Whoever has asked for the departure ends the process.
        return std::future::pending().await;
    }
    result?;
    // A share that a process with another target has finished is not finished for this one.
    claim.confirm().await?;
    // A heartbeat that stays is soon taken for that of a lost process.
    if !team.is_alone() {
        _ = timeout(GRACE, team.leave()).await;
    }
    Ok(())
}

/// The shares that are still being exported. A job that is blocked in a call to Kafka cannot stop in time. Its successor need not
/// wait, as that fences it.
fn active(running: &BTreeMap<Share, GivenUpAt>) -> Vec<Share> {
    let is_overdue = |at: &Instant| at.elapsed() > LOOK_INTERVAL + GRACE;
    running.iter().filter(|(_, at)| !at.get().is_some_and(is_overdue)).map(|it| *it.0).collect()
}

async fn run_job(
    job: &Job,
    export: &impl AsyncFn(&Job) -> Result<Ended, ExportError>,
) -> Result<Ended, ExportError> {
    if job.source.share != Share::WHOLE {
        info!("{} is taken", job.source.share);
    }
    tokio::select! {
        ended = Box::pin(export(job)) => ended,
        () = job.overdue() => Ok(Ended::GivenUp),
    }
}
