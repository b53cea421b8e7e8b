//! The memory for the requests of all tenants that a process has in flight.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::reading::Budget;

/// What a request takes besides its spans: mostly a connection of its own.
const REQUEST_BYTES: usize = 48 << 10;
/// So many probes go however busy the other tenants are.
const PROBES_MIN: usize = 8;

/// The more a request is needed, the fuller it may find the pool. So a tenant that is well always has room for one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Its tenant is failing.
    Probe,
    /// Its tenant has another in flight.
    Further,
    First,
}

/// Clones share it. It can be overdrawn by one request.
#[derive(Clone)]
pub struct Pool {
    bytes: usize,
    used: Arc<Used>,
}

#[derive(Default)]
struct Used {
    bytes: AtomicUsize,
    /// Those of the requests that are [late](Charge::mark_late).
    late_bytes: AtomicUsize,
    probes: AtomicUsize,
}

/// The room of one request, until this is dropped.
pub struct Charge {
    used: Arc<Used>,
    bytes: usize,
    priority: Priority,
    is_late: bool,
}

impl Pool {
    /// For a process that may use `memory_bytes`.
    pub fn within(memory_bytes: u64) -> Self {
        Self { bytes: Budget::within(memory_bytes, 1).requests_bytes(), used: Arc::default() }
    }

    pub fn has_room(&self, priority: Priority) -> bool {
        let used_bytes = self.used.bytes.load(Relaxed);
        match priority {
            Priority::Probe if used_bytes < self.bytes / 2 => true,
            Priority::Probe => {
                used_bytes < self.bytes && self.used.probes.load(Relaxed) < PROBES_MIN
            }
            Priority::Further => !self.is_short(),
            Priority::First => used_bytes < self.bytes,
        }
    }

    /// Whether late requests take much of it. If it is short without that, the backend as a whole is the limit, and no tenant is to blame.
    pub fn is_clogged(&self) -> bool {
        self.used.late_bytes.load(Relaxed) >= self.bytes / 4
    }

    /// Whether only a tenant's first request has room.
    pub fn is_short(&self) -> bool {
        self.used.bytes.load(Relaxed) >= self.bytes / 4 * 3
    }

    /// For about how many requests of so many bytes it has room before it runs short.
    pub fn room_for(&self, request_bytes: usize) -> usize {
        let free_bytes = (self.bytes / 4 * 3).saturating_sub(self.used.bytes.load(Relaxed));
        free_bytes / (REQUEST_BYTES + 4 * request_bytes)
    }

    /// Takes the room for a request of so many bytes, whose spans are also kept as they were read.
    pub fn charge(&self, request_bytes: usize, priority: Priority) -> Charge {
        let bytes = REQUEST_BYTES + 3 * request_bytes;
        self.used.bytes.fetch_add(bytes, Relaxed);
        self.used.probes.fetch_add(usize::from(priority == Priority::Probe), Relaxed);
        Charge { used: self.used.clone(), bytes, priority, is_late: false }
    }
}

impl Charge {
    /// Its request has had no answer for longer than other tenants can wait.
    pub fn mark_late(&mut self) {
        if !std::mem::replace(&mut self.is_late, true) {
            self.used.late_bytes.fetch_add(self.bytes, Relaxed);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.used.late_bytes.fetch_sub(if self.is_late { self.bytes } else { 0 }, Relaxed);
        self.used.bytes.fetch_sub(self.bytes, Relaxed);
        self.used.probes.fetch_sub(usize::from(self.priority == Priority::Probe), Relaxed);
    }
}
