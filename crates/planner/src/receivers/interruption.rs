//! Finds the times in which no receiver was accepting, or the log was full, and measures them.
//!
//! The logical clock stands still in such a time, so its length is the longest of three other measures:
//!
//! - The real time that planners have seen pass.
//! - That, with the most that can have passed while none made cuts. After a change of planner, that is the longest
//!   outage, unless some machine has had a receiver before and after, in one [boot](etg_stream::BootTime).
//! - The receivers' wall clocks. A wrong one can lengthen the wait, but cannot shorten it.

use etg_core::{Interruption, ReceiverReport};
use etg_senders::{BACKOFF_SETTLED_MILLIS, Break, Cause, Faults, LOSS_MILLIS_MIN};
use etg_stream::{LogicalTime, Moment};

use super::Receivers;
use super::process::{CutTimes, Process};

/// Takes in a cut that may have found some receiver `back`, and records the break. Senders have been
/// catching up for `unseen_millis` before that. Some machine was without a receiver for only `away_millis`, from
/// `left_at_millis` on the wall clocks. That is before [`Interruption::left`] if later processes have seemed ready for a moment.
fn go_on(
    open: &mut Interruption,
    (back, unseen_millis): (Option<Moment>, u64),
    (away_millis, left_at_millis): (u64, Option<u64>),
    times: CutTimes,
    faults: &mut Faults,
) {
    let until = back.map_or(times.answered, |it| it.time);
    // If it is found out late, that time was not in it.
    let elapsed_millis = if until == times.answered { times.elapsed_millis } else { 0 };
    open.seen_millis = (open.seen_millis + elapsed_millis).max(until.since(open.left.time));
    open.back = back;
    let bound_millis = match back.is_some() && open.unwatched_millis > 0 {
        true => open.seen_millis.saturating_add(open.unwatched_millis).min(away_millis),
        false => 0,
    };
    let wall_millis = |left| back.map_or(0, |back| back.at_millis.saturating_sub(left));
    let longest_wall_millis =
        wall_millis(left_at_millis.unwrap_or(u64::MAX).min(open.left.at_millis));
    let fact = Break {
        is_log_full: open.is_log_full,
        has_grpc_senders: open.has_grpc_senders,
        millis: open.seen_millis.max(bound_millis).max(wall_millis(open.left.at_millis)),
        back,
        unseen_millis: back.map_or(0, |_| unseen_millis),
        is_clock_in_doubt: longest_wall_millis.saturating_add(LOSS_MILLIS_MIN)
            <= bound_millis.min(BACKOFF_SETTLED_MILLIS),
    };
    faults.record(open.left.time..until, Cause::Break(fact));
}

impl Receivers {
    /// Records the times in which no receiver was accepting, also those between two cuts. The `departures` say when
    /// those processes last were that this cut has found to have ceased, if only for a while.
    pub(super) fn judge_interruption(
        &mut self,
        departures: &[(u64, Moment)],
        is_log_full: bool,
        times: CutTimes,
        faults: &mut Faults,
    ) {
        let now = Moment { time: times.answered, at_millis: self.shared.reported_at };
        // A full log that is not pinned has its failovers. And a receiver that has never found the log full says
        // nothing about when it ceased to be.
        let is_unpinned = !is_log_full && self.full().next().is_some();
        let staying = || self.accepting().filter(|it| !it.saved.is_draining);
        let back = match is_unpinned {
            true => Some(now),
            false => staying().map(|it| it.saved.arrived).reduce(Moment::earliest),
        };
        let back =
            back.map(|it| if self.is_log_pinned() { now } else { it }).filter(|_| !is_log_full);
        let left = departures.iter().map(|it| it.1).reduce(Moment::latest);
        let used = departures.iter().map(|it| &self.known[&it.0]).filter(|it| !it.was_never_used());
        let unwatched_millis = used.map(|it| it.saved.unwatched_millis).min().unwrap_or(0);
        let open = self.shared.interruption.filter(|it| it.back.is_none());
        let since = open.map(|it| it.left).or(left).map(|it| it.time);
        let away_millis = since.map_or(0, |it| self.away_millis(it));
        let away = (away_millis, since.and_then(|it| self.left_at(it)));
        let is_before =
            |left: Moment, back| left.is_before(back, unwatched_millis.min(away_millis));
        let left =
            left.filter(|&left| !is_unpinned && back.is_none_or(|back| is_before(left, back)));
        let is_open = back.is_none() && !self.is_empty();
        let left = left.or(is_open.then_some(Moment { time: self.confirmed, ..now }));
        let unseen = self.accepting().map(|it| it.unseen_millis(times)).min();
        let unseen_millis = unseen.filter(|_| back != Some(now)).unwrap_or(0);
        let has_grpc_senders = self.known.values().any(|it| it.saved.has_grpc_senders);
        match (&mut self.shared.interruption, left) {
            (Some(open @ Interruption { back: None, .. }), _) => {
                open.is_log_full |= is_log_full;
                if times.previous.is_none() {
                    open.unwatched_millis = open.unwatched_millis.max(times.unwatched_millis());
                }
                go_on(open, (back, unseen_millis), away, times, faults);
            }
            (last, Some(left)) => {
                let begun = Interruption {
                    is_log_full,
                    has_grpc_senders,
                    left,
                    seen_millis: 0,
                    unwatched_millis,
                    back: None,
                };
                go_on(last.insert(begun), (back, unseen_millis), away, times, faults);
            }
            _ => {}
        }
    }

    /// The shortest time for which a machine that had a receiver `before` then, and has one now, was without any. No
    /// interruption between the two was longer. It is `u64::MAX` if there is no such machine that has stayed up.
    fn away_millis(&self, before: LogicalTime) -> u64 {
        let was_known = |it: &Process| it.saved.found_at <= before;
        // At a store's beginning, any other process may have been the earlier one.
        let is_first = !self.known.values().any(was_known);
        let away_until = |next: &Process| {
            let is_earlier =
                |it: &&Process| was_known(it) || is_first && it.saved.process != next.saved.process;
            self.known.values().filter(is_earlier).filter_map(|it| it.millis_until(next)).min()
        };
        let away = self.accepting().filter(|it| !it.saved.is_draining).filter_map(away_until);
        away.min().unwrap_or(u64::MAX)
    }

    /// When the receivers that were known `before` then were last accepting, which is what [`Self::away_millis`] counts
    /// from. Each process tells that of its own machine by its wall clock, and this is the latest of their answers. It is
    /// unknown if some process has none.
    fn left_at(&self, before: LogicalTime) -> Option<u64> {
        let left_at = |process: &Process| {
            let ReceiverReport { started, started_at, .. } = process.report?;
            let earlier = self.known.values().map(|it| it.saved).filter(|it| it.found_at <= before);
            let earlier = earlier.map(|it| it.accepted_at).filter(|it| it.boot == started.boot);
            let millis = earlier.map(|it| it.millis).max()?;
            started_at.saturating_add(millis).checked_sub(started.millis)
        };
        self.known.values().try_fold(0, |latest, it| Some(left_at(it)?.max(latest)))
    }
}
