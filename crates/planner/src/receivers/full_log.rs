//! What the receivers' reports say about the room in the log of requests. The planner's module `room` has the design.

use etg_core::{Backlog, LogRoom, ReceiverHealth, ReceiverReport, ReceiverState};
use etg_senders::{Backoff, Cause, Faults, Outages};
use etg_stream::LogicalTime;

use super::Receivers;
use super::process::{CutTimes, Process};

/// A cut has found a backlog if some receiver has run for this much longer than the clock since the cut before.
const BACKLOG_MILLIS_MIN: u64 = 2_000;
/// A lower budget counts once it has lasted for all of so many periods but the newest, which is a minute.
const BUDGET_PERIODS: usize = 5;
const BUDGET_PERIOD_MILLIS: u64 = 15_000;
/// Beyond so many backlogs, the shortest is forgotten.
const BACKLOGS_MAX: usize = 16;
/// What a full log may drop is gone so long after its blocks are pulled.
const TRIMMING_MILLIS: u64 = 10_000;

impl Receivers {
    fn running(&self) -> impl Iterator<Item = &Process> {
        let is_running =
            |it: &&Process| !it.is_silent(self.now) && it.saved.health != ReceiverHealth::Stopped;
        self.known.values().filter(is_running)
    }

    fn rooms(&self) -> impl Iterator<Item = LogRoom> {
        self.running().filter_map(|it| Some(it.report?.room))
    }

    /// The most room that a running receiver gives the log, with the largest recent budget. So neither a single report
    /// nor the restart of the receiver with the largest size can shorten the lookback.
    pub fn room(&self) -> Option<LogRoom> {
        let room = self.rooms().max_by_key(|it| it.limit_bytes)?;
        Some(LogRoom { budget_bytes: self.shared.budgets.iter().map(|it| it.1).max()?, ..room })
    }

    /// Remembers the log's recent budgets. If it has less room for good, calm traffic must still fit. But no time
    /// counts towards that in which requests are refused, as their traces may need all that the log has.
    pub(super) fn note_budget(&mut self) {
        let fitting = |it: LogRoom| it.budget_bytes.min(LogRoom::budget_within(it.limit_bytes));
        let Some(budget_bytes) = self.rooms().map(fitting).max() else { return };
        let is_interrupted = self.shared.interruption.is_some_and(|it| it.back.is_none());
        let is_kept = self.keeps_budget && self.rooms().any(|it| it.is_limited_by_disk);
        match self.shared.budgets.last_mut() {
            Some((since, bytes))
                if is_interrupted || is_kept || self.now.since(*since) < BUDGET_PERIOD_MILLIS =>
            {
                *bytes = budget_bytes.max(*bytes);
            }
            _ => self.shared.budgets.push((self.now, budget_bytes)),
        }
        self.shared.budgets.drain(..self.shared.budgets.len().saturating_sub(BUDGET_PERIODS));
    }

    /// The receivers that say that the log is full.
    pub(super) fn full(&self) -> impl Iterator<Item = &Process> {
        let is_full =
            |it: &&Process| it.report.is_some_and(|it| it.state == ReceiverState::LogFull);
        self.known.values().filter(is_full).filter(|it| !it.is_silent(self.now))
    }

    /// See [`KnownReceivers::is_log_pinned`](etg_core::KnownReceivers::is_log_pinned).
    pub fn is_log_pinned(&self) -> bool {
        self.shared.interruption.is_some_and(|it| it.is_log_full && it.back.is_none())
    }

    /// The backlogs whose blocks must be kept or dropped together. After a write-off there is no room for that.
    pub fn backlogs(&self) -> &[Backlog] {
        if self.shared.written_off_until.is_some() { &[] } else { &self.shared.backlogs }
    }

    /// Forgets the backlogs that had entered before `time`.
    pub fn forget_before(&mut self, time: LogicalTime) {
        self.shared.backlogs.retain(|it| time <= it.entered_by);
    }

    /// Call this before the `reports` are heard.
    pub(super) fn note_backlog(&mut self, reports: &[ReceiverReport], times: CutTimes) {
        let ran = reports.iter().map(|report| {
            let known = self.known.get(&report.process).map_or(0, |it| it.saved.uptime_millis);
            let faulty = self.known.get(&report.process).map_or(0, |it| it.saved.fault_millis);
            let faulty = report.fault_millis.saturating_sub(faulty);
            report.uptime_millis.saturating_sub(known).saturating_sub(faulty)
        });
        let millis = ran.max().unwrap_or(0);
        if millis >= BACKLOG_MILLIS_MIN {
            self.shared.backlogs.push(Backlog { entered_by: times.answered, millis });
        }
        let shortest =
            (0..self.shared.backlogs.len()).min_by_key(|&it| self.shared.backlogs[it].millis);
        if let Some(shortest) = shortest.filter(|_| self.shared.backlogs.len() > BACKLOGS_MAX) {
            self.shared.backlogs.remove(shortest);
        }
    }

    /// Returns whether the log is full and is to be pinned. If only some receivers go on finding it full, each of them
    /// has merely failed.
    pub(super) fn judge_full_log(&mut self, times: CutTimes, faults: &mut Faults) -> bool {
        self.shared.written_off_until.take_if(|until| *until < times.requested);
        if self.full().next().is_none() {
            return false;
        }
        if !self.has_receiver_with_more_room() {
            // Once an operator has given the wait up, even a failover would keep the log from draining.
            if self.shared.written_off_until.is_some() {
                self.write_off(faults.written_off_at().unwrap_or(self.confirmed), faults);
            }
            return self.shared.written_off_until.is_none();
        }
        // Receivers get a larger size one at a time, and those that are still full keep their senders. But one that is
        // never restarted must not stop the output.
        self.full_since().is_some_and(|since| self.now.since(since) < times.patience_millis)
            && !self.had_more_room()
    }

    /// Whether the log was allowed more, before it was pinned, than those allow that find it full. It was then pinned only
    /// because their larger peers were away, and no size is being raised.
    fn had_more_room(&self) -> bool {
        let earlier = self.shared.budgets.iter().rev().skip(1).map(|it| it.1).max();
        self.room_when_full().is_some_and(|full| earlier > Some(full.limit_bytes))
    }

    fn room_when_full(&self) -> Option<LogRoom> {
        self.full().filter_map(|it| Some(it.report?.room)).max_by_key(|it| it.limit_bytes)
    }

    /// Whether one accepts that lets the log be clearly larger than do those that find it full. Receivers that share a
    /// disk measure it at different times.
    pub(super) fn has_receiver_with_more_room(&self) -> bool {
        let mut limits = self.accepting().filter_map(|it| Some(it.report?.room.limit_bytes));
        self.room_when_full().is_some_and(|full| limits.any(|it| it / 9 * 8 > full.limit_bytes))
    }

    /// Lets a full log take requests again until the senders have caught up, even if traces lose spans by that. Nothing
    /// waits for them, so the traces of all that time are marked.
    fn write_off(&mut self, since: LogicalTime, faults: &mut Faults) {
        self.shared.written_off_until =
            Some(self.now.plus(Backoff::Sender.catch_up_millis(u64::MAX)));
        let made_at = self.known.values().filter_map(|it| Some(it.report?.made_at())).max();
        faults.record(since..self.now, Cause::WriteOff(made_at.unwrap_or(0)));
    }

    /// An operator has given up what the log keeps for the requests that it was refusing at `time`.
    pub fn unpin_log(&mut self, time: LogicalTime, faults: &mut Faults) {
        if self.is_log_pinned()
            && self.shared.interruption.take_if(|it| it.left.time < time).is_some()
        {
            self.write_off(self.confirmed, faults);
            self.shared.budgets.clear();
            self.note_budget();
        }
    }

    /// While the log is pinned: when it was last found full.
    fn full_since(&self) -> Option<LogicalTime> {
        Some(self.shared.interruption.filter(|_| self.is_log_pinned())?.left.time)
    }

    /// Whether a full log would have [drained](Self::drained_at) by now, if it did not wait for the senders of another fault.
    pub fn is_draining_late(&self, outages: &Outages, reach_millis: u64) -> bool {
        let full_since = self.full_since().filter(|_| !self.has_receiver_with_more_room());
        full_since.is_some_and(|since| {
            since < outages.end() && since.plus(reach_millis + TRIMMING_MILLIS) <= self.now
        })
    }

    /// While the log is pinned and no receiver gives it more room: by when all its blocks are pulled, and those that
    /// can be dropped are. Once retries have filled it again, that time is past.
    pub fn drained_at(&self, outages: &Outages, reach_millis: u64) -> Option<LogicalTime> {
        let full_since = self.full_since().filter(|_| !self.has_receiver_with_more_room())?;
        Some(
            outages
                .refused_since(full_since)
                .max(outages.end())
                .plus(reach_millis + TRIMMING_MILLIS),
        )
    }
}
