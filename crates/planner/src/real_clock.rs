//! Measures what the [logical clock](super::clock) leaves out, for the plans' [`RealTime`].
//!
//! A planner measures that with its monotonic clock, and adds it to the cut that ends the pause. The time between two planners is
//! told by the first of these that is known:
//!
//! - **The last planner's machine**, if it has not been restarted, and this planner runs there or has heard from there.
//! - **The collectors' wall clocks**, which date the last block before the takeover and the first after it.
//!
//! A wall clock that is ahead lets more traces pass a limit. One that has gone back shows nothing, and five minutes are assumed.

use std::time::Instant;

use etg_core::Plan;
use etg_stream::{BootTime, LogicalTime, RealTime};

/// Shorter pauses add up until they have this length.
const PAUSE_MILLIS_MIN: u64 = 100;
/// A takeover of unknown length is taken to have lasted for as long as an OpenTelemetry Collector keeps a request.
const UNKNOWN_MILLIS: u64 = 300_000;

#[derive(Debug)]
pub struct RealClock {
    pub real_time: RealTime,
    /// The real time was the first of these at the second.
    origin: (u64, Instant),
    /// What this machine's clock showed at that instant.
    boot_time: Option<BootTime>,
    /// Set until it is known how long the takeover has lasted.
    takeover: Option<Takeover>,
}

#[derive(Debug)]
struct Takeover {
    /// That of the last plan before it.
    time: LogicalTime,
    /// That plan's [`TablePlan::indexed_at_millis`](etg_core::TablePlan::indexed_at_millis).
    indexed_at_millis: u64,
}

impl RealClock {
    /// Goes on from the `last` plan.
    pub fn resume(last: Option<&Plan>, now: Instant) -> Self {
        let (time, table) =
            (last.map(|it| it.time).unwrap_or_default(), last.and_then(|it| it.table.as_ref()));
        let real_time = table.map(|it| it.real_time.clone()).unwrap_or_default();
        // What has entered before the first cut goes by its own times.
        let table = table.filter(|_| last.is_some_and(|it| it.indexed_until > LogicalTime(0)));
        let takeover = table.map(|it| Takeover { time, indexed_at_millis: it.indexed_at_millis });
        Self { origin: (real_time.millis_at(time), now), real_time, boot_time: None, takeover }
    }

    fn elapsed_millis(&self, now: Instant) -> u64 {
        now.saturating_duration_since(self.origin.1).as_millis() as u64
    }

    fn read(&self, now: Instant) -> u64 {
        self.origin.0.saturating_add(self.elapsed_millis(now))
    }

    /// This machine's clock shows its `own` time, and those of the `others` at most theirs.
    pub fn on_boot_times(&mut self, now: Instant, own: BootTime, others: &[BootTime]) {
        (self.origin, self.boot_time) = ((self.read(now), now), Some(own));
        let real_millis = self.real_time.reading.and_then(|(then, millis)| {
            Some(millis.saturating_add([own].iter().chain(others).find_map(|it| it.since(then))?))
        });
        if real_millis.is_some() || self.takeover.is_none() {
            self.end_takeover(now, real_millis.unwrap_or(0));
        }
    }

    /// A block has just been indexed, at this time on its collector's wall clock.
    pub fn on_indexed(&mut self, now: Instant, indexed_at_millis: u64) {
        let Some(takeover) = &self.takeover else { return };
        let millis = match takeover.indexed_at_millis {
            0 => UNKNOWN_MILLIS,
            before => indexed_at_millis.checked_sub(before).unwrap_or(UNKNOWN_MILLIS),
        };
        self.end_takeover(now, self.real_time.millis_at(takeover.time).saturating_add(millis));
    }

    /// It has turned out that the real time is `real_millis` by `now`.
    fn end_takeover(&mut self, now: Instant, real_millis: u64) {
        let missed_millis = real_millis.saturating_sub(self.read(now));
        if let Some(takeover) = self.takeover.take() {
            self.real_time.add_pause(takeover.time.plus(1), missed_millis);
            self.origin.0 += missed_millis;
        }
        self.real_time.reading = self.boot_time.map(|it| (it, self.origin.0));
    }

    /// A cut is answered at this logical `time`.
    pub fn on_cut(&mut self, now: Instant, time: LogicalTime) {
        let millis = self.read(now).saturating_sub(self.real_time.millis_at(time));
        if millis >= PAUSE_MILLIS_MIN {
            self.real_time.add_pause(time, millis);
        }
    }
}
