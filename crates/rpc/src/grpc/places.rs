//! Bounds the calls that one caller has under way at one node.

use tokio::sync::{Semaphore, SemaphorePermit};

use super::wire::{CONTROL_CALLS_PER_CALLER, CallLimits, PLANNING_CALLS_MAX};
use crate::protocol::Priority;

/// One caller's places at a node, for each [`Priority`].
pub struct Places {
    control: Semaphore,
    planning: Semaphore,
    work: Semaphore,
    learning: Semaphore,
}

impl Places {
    /// For a node that has these `limits`.
    pub fn new(limits: CallLimits) -> Self {
        Self {
            control: Semaphore::new(CONTROL_CALLS_PER_CALLER),
            planning: Semaphore::new(PLANNING_CALLS_MAX),
            work: Semaphore::new(limits.calls_per_caller),
            learning: Semaphore::new(1),
        }
    }

    /// Waits until a call of this `priority` may be made. Its place is taken until the result is dropped.
    pub async fn take(&self, priority: Priority) -> Vec<SemaphorePermit<'_>> {
        let needed: &[_] = match priority {
            Priority::Control => &[&self.control],
            Priority::Planning => &[&self.planning],
            Priority::Work => &[&self.work],
            Priority::Learning => &[&self.learning, &self.work],
        };
        let mut permits = Vec::new();
        for places in needed {
            permits.push(places.acquire().await.expect("the semaphore is never closed"));
        }
        permits
    }
}
