//! Tells an assembler that is cut off from one that is busy or has nothing to do.
//!
//! An assembler that has lost the store, or all collectors, still answers probes. So it times each
//! step that depends on them, and calls itself stuck while one has shown no sign of life for too
//! long. Others then take over its planning and its parts.
//!
//! A collector that answers but waits for its source counts as a sign of life. Another assembler
//! would do no better, so the loss of a Kafka broker changes no leader.
//!
//! Nor would another do better when the store is slow for all, as it is while they catch up on a backlog. A takeover
//! then only adds to the load. So an assembler takes over from one that is stuck only if its own steps go much faster.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tokio::time::Instant;

use crate::slowest::Slowest;

/// Two failures in a row make an assembler stuck, and one does not.
const FAILURE_COUNTS_AS: Duration = Duration::from_millis(350);

/// A thread that has not paused in its computing for this long is probably waiting for a disk that hangs.
const COMPUTING_MAX: Duration = Duration::from_secs(3);

/// The steps that are under way.
#[derive(Default)]
pub struct Watchdog {
    /// When each last showed a sign of life. The entry of a step that was dropped no longer counts.
    steps: Mutex<Vec<Weak<Mutex<Instant>>>>,
    /// The longest that a step has lately taken to show one.
    slowest: Arc<Slowest>,
}

/// One step's entry in the watchdog, which goes when this is dropped.
pub struct Step(Arc<Mutex<Instant>>, Arc<Slowest>);

impl Watchdog {
    /// Starts timing a step.
    pub fn step(&self) -> Step {
        self.step_from(Instant::now())
    }

    fn step_from(&self, alive_at: Instant) -> Step {
        let (alive_at, mut steps) = (Arc::new(Mutex::new(alive_at)), self.steps.lock().unwrap());
        steps.retain(|step| step.strong_count() > 0);
        steps.push(Arc::downgrade(&alive_at));
        Step(alive_at, self.slowest.clone())
    }

    /// Awaits `work` as one step.
    pub async fn during<T>(&self, work: impl Future<Output = T>) -> T {
        let step = self.step();
        let outcome = work.await;
        step.refresh();
        outcome
    }

    /// Runs `work`, which computes on another thread than the one that answers probes. It is stalled if it blocks that for long.
    pub async fn computing<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|context| {
            let _step = self.step_from(Instant::now() + COMPUTING_MAX);
            work.as_mut().poll(context)
        })
        .await
    }

    /// The longest that any step has now been without a sign of life. The progress of other steps is no
    /// excuse for it, as a window needs them all.
    pub fn stalled(&self) -> Duration {
        let steps = self.steps.lock().unwrap();
        let stalls =
            steps.iter().filter_map(Weak::upgrade).map(|step| step.lock().unwrap().elapsed());
        stalls.max().unwrap_or_default()
    }

    /// The current [stall](Self::stalled), or the longest recent one.
    pub fn stalled_lately(&self) -> Duration {
        self.stalled().max(self.slowest.get())
    }
}

impl Step {
    /// Records that an attempt was refused. That says more than silence does, and so counts as some of it.
    pub fn note_failure(&self) {
        let alive_at = &mut *self.0.lock().unwrap();
        *alive_at = alive_at.checked_sub(FAILURE_COUNTS_AS).unwrap_or(*alive_at);
    }

    /// Records a sign of life.
    pub fn refresh(&self) {
        self.1.record(std::mem::replace(&mut *self.0.lock().unwrap(), Instant::now()).elapsed());
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn work_is_stalled_only_while_it_blocks_its_thread_for_long() {
        let (watchdog, second) = (Watchdog::default(), Duration::from_secs(1));
        let block_for = |time| _ = tokio::time::advance(time).now_or_never();
        let work = async {
            tokio::time::sleep(10 * COMPUTING_MAX).await;
            block_for(COMPUTING_MAX);
            assert_eq!(watchdog.stalled(), Duration::ZERO);
            block_for(second);
            assert_eq!(watchdog.stalled(), second);
        };
        watchdog.computing(work).await;
        assert_eq!(watchdog.stalled_lately(), Duration::ZERO);
    }
}
