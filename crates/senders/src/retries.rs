//! How one fault leads into the next: a request that has failed in the first is retried in the second.
//!
//! The second outage then begins when the request was first due, and its sender has backed off further. Both follow from the outages
//! that are not over yet. Backoff goes by real time, so each outage also passes on what the logical clock has left out.
//!
//! For example, no receiver accepts for 52 s from 100 s on, in which the clock advances to 102 s. A request is refused at 117 s. It may
//! have been due at 100 s, and have failed for 67 s, so its sender rests for up to 45 s. The new outage lasts from 100 s to 162 s.

use std::ops::Range;

use etg_stream::LogicalTime;

use super::backoff::Backoff;
use super::outages::{Culprit, Outage, OutageKind, Outages};

/// The requests that senders are retrying at some time, because of earlier faults.
#[derive(Clone, Copy, Debug)]
pub(super) struct Retries {
    /// None was due before this. It is that very time if there are none.
    pub due_since: LogicalTime,
    /// At their next failure, their senders will have backed off as in a fault of this length.
    pub backed_off_millis: u64,
    /// The [`Outage::stopped_millis`] since they were due.
    pub stopped_millis: u64,
}

impl Retries {
    /// No request is being retried at `time`.
    pub fn none(time: LogicalTime) -> Self {
        Self { due_since: time, backed_off_millis: 0, stopped_millis: 0 }
    }

    /// The same requests after a fault that has taken so many real `millis`, and was seen `during` this time.
    pub fn through(self, during: &Range<LogicalTime>, millis: u64) -> Self {
        let stopped_millis = millis.saturating_sub(during.end.since(during.start));
        Self { stopped_millis: self.stopped_millis.saturating_add(stopped_millis), ..self }
    }

    /// The outage of these requests if `culprit` fails them again, so that their next tries come by `end`.
    pub fn fail(self, end: LogicalTime, culprit: Option<Culprit>) -> Outage {
        let Self { due_since, stopped_millis, .. } = self;
        Outage { culprit, stopped_millis, ..Outage::new(OutageKind::Total, due_since..end) }
    }
}

impl Outages {
    /// The requests that are still being retried at `time`, of those whose culprit `counts`.
    pub(super) fn retries_at(
        &self,
        time: LogicalTime,
        reach_millis: u64,
        counts: impl Fn(Culprit) -> bool,
    ) -> Retries {
        let mut retries = Retries::none(time);
        for it in self.of(&[OutageKind::Total, OutageKind::Failover, OutageKind::Absence]) {
            if time < it.over_at(reach_millis) && it.culprit.is_none_or(&counts) {
                let millis = time.since(it.during.start).min(it.delay_millis_max());
                let millis = millis.min(self.patience_millis());
                let rested = |it: Culprit| Backoff::after_another_failure(it.backed_off_millis);
                let real_millis = millis.saturating_add(it.stopped_millis);
                let rested_millis = it.culprit.map_or(real_millis, rested).min(real_millis);
                retries.stopped_millis = retries.stopped_millis.max(it.stopped_millis);
                retries.due_since = retries.due_since.min(time.minus(millis));
                retries.backed_off_millis = retries.backed_off_millis.max(rested_millis);
            }
        }
        retries
    }
}
