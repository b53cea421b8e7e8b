//! Counts of the requests to buckets, for the metrics.

use std::sync::atomic::{AtomicU64, Ordering};

use strum::{EnumCount, IntoStaticStr, VariantArray};

/// The kinds of request that providers price differently.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumCount, IntoStaticStr, VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum RequestKind {
    /// `GET` or `HEAD` of an object.
    Read,
    /// `PUT` of an object.
    Write,
    /// One page of a listing.
    List,
    /// A deletion of one object or many.
    Delete,
}

/// The requests that this process has sent to buckets.
#[derive(Debug)]
pub struct RequestCounts {
    sent: [AtomicU64; RequestKind::COUNT],
    hedges: [AtomicU64; RequestKind::COUNT],
    throttled: [AtomicU64; RequestKind::COUNT],
    answered: AtomicU64,
}

impl RequestCounts {
    /// The counts since the process started.
    pub fn of_process() -> &'static Self {
        static COUNTS: RequestCounts = RequestCounts {
            sent: [const { AtomicU64::new(0) }; RequestKind::COUNT],
            hedges: [const { AtomicU64::new(0) }; RequestKind::COUNT],
            throttled: [const { AtomicU64::new(0) }; RequestKind::COUNT],
            answered: AtomicU64::new(0),
        };
        &COUNTS
    }

    /// All requests of a kind, with their retries and hedges.
    pub fn sent(&self, kind: RequestKind) -> u64 {
        self.sent[kind as usize].load(Ordering::Relaxed)
    }

    /// The requests that were sent because another copy was slow.
    pub fn hedges(&self, kind: RequestKind) -> u64 {
        self.hedges[kind as usize].load(Ordering::Relaxed)
    }

    /// The requests that got the status 429 or 503.
    pub fn throttled(&self, kind: RequestKind) -> u64 {
        self.throttled[kind as usize].load(Ordering::Relaxed)
    }

    /// The requests of all kinds whose response has begun, with any status.
    pub fn answered(&self) -> u64 {
        self.answered.load(Ordering::Relaxed)
    }

    pub(super) fn count_answered(&self) {
        self.answered.fetch_add(1, Ordering::Relaxed);
    }

    pub(super) fn count_sent(&self, kind: RequestKind) {
        self.sent[kind as usize].fetch_add(1, Ordering::Relaxed);
    }

    pub(super) fn count_throttled(&self, kind: RequestKind) {
        self.throttled[kind as usize].fetch_add(1, Ordering::Relaxed);
    }

    pub(super) fn count_hedge(&self, kind: RequestKind) {
        self.hedges[kind as usize].fetch_add(1, Ordering::Relaxed);
    }
}
