//! A time in which no receiver was accepting, or the log was full: how long it was, and how long its outage therefore lasts.
//!
//! The logical clock stands still in it, so its length is the longest of three other measures:
//!
//! - The real time that planners have seen pass.
//! - That, with the most that can have passed while none made cuts. After a change of planner, that is the longest
//!   outage, unless some machine has had a receiver before and after, in one [boot](crate::BootTime).
//! - The receivers' wall clocks. A wrong one can lengthen the wait, but cannot shorten it.

use super::process::CutTimes;
use crate::time::{Backoff, LOSS_MILLIS_MIN, OutageKind, RETRY_MILLIS_MAX, SENDER_TIMEOUT_MILLIS};
use crate::{Interruption, LogicalTime, Moment, Outages};

impl Moment {
    pub(super) fn earliest(self, other: Self) -> Self {
        Self { time: self.time.min(other.time), at_millis: self.at_millis.min(other.at_millis) }
    }

    pub(super) fn latest(self, other: Self) -> Self {
        Self { time: self.time.max(other.time), at_millis: self.at_millis.max(other.at_millis) }
    }

    /// Whether one receiver left at this moment before another was `back`. If one cut has found both, as after a
    /// rolling restart with no planner, only their clocks can show that they overlapped. They are not
    /// believed if `unwatched_millis` may lie between the two.
    pub(super) fn is_before(self, back: Self, unwatched_millis: u64) -> bool {
        self.time < back.time && (self.at_millis < back.at_millis || unwatched_millis > 0)
    }
}

impl Interruption {
    /// The last receiver has `left`. Senders that had not caught up after the `last` interruption go on backing off.
    pub(super) fn begin(
        (left, unwatched_millis): (Moment, u64),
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
            true => {
                let retries = outages.retries_at(left.time, &[], times.reach_millis);
                outages.held_up_since(left.time).min(retries.due_since)
            }
            false => outages.begin_total(left.time, times.reach_millis),
        };
        let earlier_millis = earlier_millis.unwrap_or(0);
        Self {
            is_log_full,
            has_grpc_senders,
            start,
            left,
            seen_millis: 0,
            unwatched_millis,
            bound_millis: 0,
            earlier_millis,
            back: None,
        }
    }

    /// Takes in a cut that may have found some receiver `back`, and prolongs the outage. Senders have been
    /// catching up for `unseen_millis` before that. Some machine was without a receiver for only `away_millis`, from
    /// `left_at_millis` on the wall clocks. That is before [`Self::left`] if later processes have seemed ready for a moment.
    pub(super) fn go_on(
        &mut self,
        back: Option<Moment>,
        unseen_millis: u64,
        (away_millis, left_at_millis): (u64, Option<u64>),
        times: CutTimes,
        outages: &mut Outages,
    ) {
        let until = back.map_or(times.answered, |it| it.time);
        // If it is found out late, that time was not in it.
        let elapsed_millis = if until == times.answered { times.elapsed_millis } else { 0 };
        self.seen_millis = (self.seen_millis + elapsed_millis).max(until.since(self.left.time));
        self.back = back;
        if back.is_some() && self.unwatched_millis > 0 {
            self.bound_millis =
                self.seen_millis.saturating_add(self.unwatched_millis).min(away_millis);
        }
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
            let during = since..until.plus(SENDER_TIMEOUT_MILLIS);
            let wall_millis = left_at_millis.map_or(0, |it| back.at_millis.saturating_sub(it));
            match wall_millis.max(self.by_wall_clocks()).saturating_add(LOSS_MILLIS_MIN)
                <= self.bound_millis.min(RETRY_MILLIS_MAX)
            {
                true => outages.record_undated_loss(since..during.end.max(end), back),
                false => outages.record_loss(during, back),
            }
        }
    }

    /// How far senders have backed off at `time`, if it is over and nothing else has failed them since. They have then
    /// rested for one more request that has hung in it, and for the first that fails now.
    pub(super) fn backed_off_at(&self, time: LogicalTime, outages: &Outages) -> Option<u64> {
        let is_simple =
            self.backoff() == Backoff::Sender && !self.is_log_full && self.back.is_some();
        let failed_millis = self.left.time.since(self.start) + self.backed_off_millis();
        let rested = |millis: u64| millis.saturating_add(Backoff::rest_millis_min(millis));
        (is_simple && outages.is_only_failure(self.start, time))
            .then(|| rested(rested(failed_millis)))
    }

    /// The receivers of a full log keep their connections.
    fn backoff(&self) -> Backoff {
        if self.has_grpc_senders && !self.is_log_full {
            Backoff::GrpcSender
        } else {
            Backoff::Sender
        }
    }

    fn by_wall_clocks(&self) -> u64 {
        self.back.map_or(0, |back| back.at_millis.saturating_sub(self.left.at_millis))
    }

    fn lasted_millis(&self) -> u64 {
        self.seen_millis.max(self.bound_millis).max(self.by_wall_clocks())
    }

    fn backed_off_millis(&self) -> u64 {
        self.earlier_millis.saturating_add(self.lasted_millis())
    }
}
