//! Keeps a node that was paused or cut off from writing to a bucket that was put back from a copy meanwhile.
//!
//! A node looks every few seconds whether its store is still the one that it knows. After a time without any answer from a bucket,
//! that is too seldom: it would first write a segment or a plan of the old history, and acknowledge requests that nobody will read.
//! So each write then waits for a look that has begun since the last answer before that time.
//!
//! A write that was already sent cannot be held back, and may still arrive once the network is back.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

/// Longer than a receiver rests between two reports, and shorter than a restore takes.
const SILENCE_MIN: Duration = Duration::from_secs(5);

/// What all of a process's requests to buckets pass.
#[derive(Debug)]
pub struct Fence(watch::Sender<State>);

#[derive(Debug)]
struct State {
    /// Whether anyone makes looks. Otherwise no write waits.
    is_guarded: bool,
    answered_at: Instant,
    /// The last answer before a silence, until a look has passed since.
    doubted_since: Option<Instant>,
    /// When the last look began that has passed.
    passed_at: Instant,
    is_look_wanted: bool,
    failed_looks: u64,
}

impl State {
    fn note_silence(&mut self) {
        if self.answered_at.elapsed() > SILENCE_MIN && self.passed_at <= self.answered_at {
            self.doubted_since = Some(self.answered_at);
        }
    }

    fn is_open(&self) -> bool {
        !self.is_guarded || self.doubted_since.is_none()
    }
}

/// The duty to make the looks for a [`Fence`].
#[derive(Debug)]
pub struct Guard<'a>(&'a Fence);

impl Fence {
    fn new() -> Self {
        let (answered_at, passed_at) = (Instant::now(), Instant::now());
        let (is_guarded, doubted_since, is_look_wanted, failed_looks) = Default::default();
        let state = State {
            is_guarded,
            answered_at,
            doubted_since,
            passed_at,
            is_look_wanted,
            failed_looks,
        };
        Self(watch::Sender::new(state))
    }

    /// That of this process.
    pub fn of_process() -> &'static Self {
        static FENCE: LazyLock<Fence> = LazyLock::new(Fence::new);
        &FENCE
    }

    /// Has writes wait for the looks of the caller, until the result is dropped.
    pub fn guard(&self) -> Guard<'_> {
        self.0.send_modify(|it| it.is_guarded = true);
        Guard(self)
    }

    /// Notes an answer that was the bucket's own.
    pub(super) fn on_answer(&self) {
        self.0.send_if_modified(|it| {
            it.note_silence();
            it.answered_at = Instant::now();
            false
        });
    }

    /// Returns whether a write may be sent, after a look if it takes one.
    pub(super) async fn admits(&self) -> bool {
        loop {
            let (mut is_open, mut failed_looks) = (true, 0);
            let mut changes = self.0.subscribe();
            self.0.send_if_modified(|it| {
                it.note_silence();
                (is_open, failed_looks) = (it.is_open(), it.failed_looks);
                !is_open && !std::mem::replace(&mut it.is_look_wanted, true)
            });
            if is_open {
                return true;
            }
            let has_looked = changes.wait_for(|it| it.is_open() || !it.is_look_wanted).await;
            if has_looked.is_ok_and(|it| it.failed_looks > failed_looks) {
                return false;
            }
        }
    }
}

impl Guard<'_> {
    /// Returns when a write is waiting for a look.
    pub async fn wanted(&self) {
        _ = self.0.0.subscribe().wait_for(|it| it.is_look_wanted).await;
    }

    /// Takes in a look that `began` then. If it has not found the store to be the same, the writes that are waiting fail.
    pub fn on_look(&self, began: Instant, has_passed: bool) {
        self.0.0.send_modify(|it| {
            it.is_look_wanted = false;
            it.failed_looks += u64::from(!has_passed);
            if has_passed {
                it.passed_at = began;
                it.doubted_since.take_if(|since| *since < began);
            }
        });
    }

    /// The store is another. No write that takes a look is sent any more.
    pub fn close_for_good(self) {
        self.on_look(Instant::now(), false);
        std::mem::forget(self);
    }
}

impl Drop for Guard<'_> {
    fn drop(&mut self) {
        self.0.0.send_modify(|it| it.is_guarded = false);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn after_a_silence_a_write_waits_for_a_look_that_has_not_begun_before_it() {
        let (fence, moment) = (Fence::new(), Duration::from_secs(1));
        let (guard, before) = (fence.guard(), Instant::now());
        sleep(moment).await;
        fence.on_answer();
        assert!(fence.admits().await);
        sleep(2 * SILENCE_MIN).await;
        let within = Instant::now();
        fence.on_answer();
        for (began, has_passed, outcome) in
            [(before, true, None), (within, false, Some(false)), (within, true, Some(true))]
        {
            let look = async {
                sleep(moment / 2).await;
                guard.wanted().await;
                guard.on_look(began, has_passed);
            };
            assert_eq!(tokio::join!(timeout(moment, fence.admits()), look).0.ok(), outcome);
        }
    }
}
