//! The store's clock, as one planner carries it on.

use etg_core::Moment;
use tokio::time::Instant;

/// Runs with this node's monotonic clock, which no one sets. It only ever measures differences, so
/// that two nodes' clocks need not agree.
pub struct Clock {
    was: Moment,
    at: Instant,
    last_reading: Moment,
}

impl Clock {
    /// Goes on from `moment`. The time since it was read is lost, which can only make us wait longer
    /// and gather more.
    pub fn resume_from(moment: Moment) -> Self {
        Self { was: moment, at: Instant::now(), last_reading: moment }
    }

    /// Loses the time since it was last read. No reading is ever below an earlier one.
    pub fn rewind(&mut self) {
        *self = Self::resume_from(self.last_reading);
    }

    /// Not after now.
    pub fn earliest(&mut self) -> Moment {
        self.last_reading = self.was.plus(self.at.elapsed().as_millis() as u64);
        self.last_reading
    }

    /// Not before now.
    pub fn latest(&mut self) -> Moment {
        self.earliest().plus(1)
    }
}
