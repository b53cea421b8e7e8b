//! Tells a calm from an outage of `etg` itself.
//!
//! The store has only error traces, so both look like silence. But an incident is over only if its traces would have come.
//! So silence counts up to the last moment at which the cluster's output was flowing and the index had all of it.

use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant, UNIX_EPOCH};

use etg_status::{ClusterStatus, Condition, Observer};

use crate::index::Quiet;

/// A request waits this long for the nodes. If they take longer, it goes by their last answer.
const PATIENCE: Duration = Duration::from_millis(300);
/// Output is called flowing for the first seconds of a stall.
const GRACE_SECONDS: u64 = 3;
/// About how long a trace takes from its failure to the index, with the default reach and an SDK's batching.
const DELAY_SECONDS: u64 = 15;

pub struct Liveness {
    /// Queries only the assemblers.
    observer: Observer,
    /// Held while they are being asked on behalf of [`Self::quiet`].
    asking: Arc<tokio::sync::Mutex<()>>,
    flowing_at: Mutex<Option<Instant>>,
    /// When the index last got new traces, other than while it was catching up.
    traces_at: Mutex<Option<Instant>>,
    /// The earliest moment at which the index is known to have had all of the store's output.
    first_complete_at: OnceLock<Instant>,
}

impl Liveness {
    pub fn new(observer: Observer) -> Self {
        let (asking, flowing_at, traces_at, first_complete_at) = Default::default();
        Self { observer, asking, flowing_at, traces_at, first_complete_at }
    }

    pub fn note_traces(&self) {
        *self.traces_at.lock().unwrap() = Some(Instant::now());
    }

    /// The cluster's status, without its collectors.
    pub async fn status(&self) -> ClusterStatus {
        use Condition::{Flowing, ReaderBehind, ReaderFailing};
        let status = self.observer.status().await;
        if matches!(status.verdict.condition, Flowing | ReaderBehind | ReaderFailing) {
            *self.flowing_at.lock().unwrap() = Some(Instant::now());
        }
        status
    }

    /// The index had all of the store's output at `complete_at`.
    pub async fn quiet(self: &Arc<Self>, complete_at: Option<Instant>) -> Quiet {
        if let Ok(turn) = Arc::clone(&self.asking).try_lock_owned() {
            let this = Arc::clone(self);
            let asking = tokio::spawn(async move { drop((this.status().await, turn)) });
            _ = tokio::time::timeout(PATIENCE, asking).await;
        }
        let (Some(flowing_at), Some(complete_at)) = (*self.flowing_at.lock().unwrap(), complete_at)
        else {
            return Quiet::Unknown;
        };
        let (until, traces_at) = (flowing_at.min(complete_at), *self.traces_at.lock().unwrap());
        let since = traces_at.unwrap_or(*self.first_complete_at.get_or_init(|| complete_at));
        let seconds = until.duration_since(since).as_secs().saturating_sub(GRACE_SECONDS) as i64;
        if traces_at.is_some() {
            return Quiet::For(seconds);
        }
        let until = UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(until.elapsed());
        Quiet::AtLeast {
            seconds,
            until_second: until.as_secs().saturating_sub(DELAY_SECONDS) as i64,
        }
    }
}
