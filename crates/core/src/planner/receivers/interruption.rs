//! A time in which no receiver was accepting, or the log was full: how long it was, and how long its outage therefore lasts.
//!
//! The logical clock stands still in it, so its length is the longer of two other measures. One is the real time that
//! planners have seen pass. The other is by the receivers' wall clocks, as no planner may have been running. A wrong
//! clock can thus lengthen the wait, but cannot shorten it below what a planner has seen.

use super::process::CutTimes;
use crate::time::{Backoff, LOSS_MILLIS_MIN, OutageKind, SENDER_TIMEOUT_MILLIS};
use crate::{Interruption, Moment, Outages};

impl Moment {
    pub(super) fn earliest(self, other: Self) -> Self {
        Self { time: self.time.min(other.time), at_millis: self.at_millis.min(other.at_millis) }
    }

    pub(super) fn latest(self, other: Self) -> Self {
        Self { time: self.time.max(other.time), at_millis: self.at_millis.max(other.at_millis) }
    }

    /// Whether one receiver left at this moment before another was `back`. If one cut has found both, as after a
    /// rolling restart with no planner, only their clocks can show that they overlapped.
    pub(super) fn is_before(self, back: Self) -> bool {
        self.time < back.time && self.at_millis < back.at_millis
    }
}

impl Interruption {
    /// The last receiver has `left`. Senders that had not caught up after the `last` interruption go on backing off.
    pub(super) fn begin(
        left: Moment,
        (is_log_full, has_grpc_senders): (bool, bool),
        last: Option<Self>,
        times: CutTimes,
        outages: &mut Outages,
    ) -> Self {
        let earlier_millis = last.and_then(|last| {
            let (between_millis, lasted_millis) =
                (left.time.since(last.back?.time), last.backed_off_millis());
            (between_millis <= last.backoff().catch_up_millis(lasted_millis))
                .then_some(lasted_millis + between_millis)
        });
        let start = match is_log_full {
            true => outages.held_up_since(left.time),
            false => outages.begin_total(left.time, times.reach_millis),
        };
        let earlier_millis = earlier_millis.unwrap_or(0);
        Self {
            is_log_full,
            has_grpc_senders,
            start,
            left,
            seen_millis: 0,
            earlier_millis,
            back: None,
        }
    }

    /// Takes in a cut that may have found some receiver `back`, and prolongs the outage. Senders have been
    /// catching up for `unseen_millis` before that.
    pub(super) fn go_on(
        &mut self,
        back: Option<Moment>,
        unseen_millis: u64,
        times: CutTimes,
        outages: &mut Outages,
    ) {
        let until = back.map_or(times.answered, |it| it.time);
        // If it is found out late, that time was not in it.
        let elapsed_millis = if until == times.answered { times.elapsed_millis } else { 0 };
        self.seen_millis = (self.seen_millis + elapsed_millis).max(until.since(self.left.time));
        self.back = back;
        let retried_millis = self.left.time.since(self.start) + self.lasted_millis();
        let catch_up_millis =
            self.backoff().catch_up_millis(self.backed_off_millis().max(retried_millis));
        let end = until.plus(catch_up_millis.saturating_sub(back.map_or(0, |_| unseen_millis)));
        match self.is_log_full {
            // The retries may fill the log again, and some sender may be refused each time.
            true => outages.unite(OutageKind::FullLog, self.start..end),
            false => {
                outages.record(OutageKind::Total, self.start..end);
                outages.prolong_refusals(self.left.time..end);
            }
        }
        if let Some(back) = back.filter(|_| self.backed_off_millis() >= LOSS_MILLIS_MIN) {
            let since = self.left.time.minus(self.earlier_millis).max(self.start);
            outages.record_loss(since..until.plus(SENDER_TIMEOUT_MILLIS), back.at_millis);
        }
    }

    /// The receivers of a full log keep their connections.
    fn backoff(&self) -> Backoff {
        if self.has_grpc_senders && !self.is_log_full {
            Backoff::GrpcSender
        } else {
            Backoff::Sender
        }
    }

    fn lasted_millis(&self) -> u64 {
        let by_clocks = self.back.map(|back| back.at_millis.saturating_sub(self.left.at_millis));
        self.seen_millis.max(by_clocks.unwrap_or(0))
    }

    fn backed_off_millis(&self) -> u64 {
        self.earlier_millis.saturating_add(self.lasted_millis())
    }
}
