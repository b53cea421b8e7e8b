//! The store's clock, as one planner carries it on.

use etg_core::Moment;
use tokio::time::Instant;

/// Runs with this node's monotonic clock, which no one sets. It only ever measures differences, so
/// that two nodes' clocks need not agree.
pub struct Clock {
    was: Moment,
    at: Instant,
}

impl Clock {
    /// Goes on from `moment`. The time since it was read is lost, which can only make us wait longer
    /// and gather more.
    pub fn resume_from(moment: Moment) -> Self {
        Self { was: moment, at: Instant::now() }
    }

    /// Not after now.
    pub fn earliest(&self) -> Moment {
        self.was.plus(self.at.elapsed().as_millis() as u64)
    }

    /// Not before now.
    pub fn latest(&self) -> Moment {
        self.earliest().plus(1)
    }
}
