//! One receiver's process: what each of its reports, or its silence, means for its own senders.

use crate::time::{
    Backoff, FAILOVER_MILLIS, FailedReceiver, LOSS_MILLIS_MIN, OutageKind, RETRY_MILLIS_MAX,
    Retries, SENDER_TIMEOUT_MILLIS,
};
use crate::{
    Interruption, KnownReceiver, LogicalTime, Moment, Outages, ReceiverHealth, ReceiverReport,
    ReceiverState,
};

/// So many cuts take longer than a receiver may be silent, even at their fastest.
const SILENT_CUTS_MIN: u64 = 16;

/// The times of the cut that has brought some reports.
#[derive(Clone, Copy, Debug)]
pub struct CutTimes {
    /// When the cut before it was requested, if this planner has made one.
    pub previous: Option<LogicalTime>,
    pub requested: LogicalTime,
    pub answered: LogicalTime,
    /// The real time since the cut before it was answered, or else since this planner started.
    pub elapsed_millis: u64,
    /// The reach, in which senders work off their queues after an outage.
    pub reach_millis: u64,
}

impl CutTimes {
    /// How long there may have been no cut before this one, if a receiver can have come or gone unseen in that time.
    /// A new planner cannot know, and takes the time after which senders back off no further.
    pub fn unwatched_millis(&self) -> u64 {
        match self.previous {
            None => RETRY_MILLIS_MAX,
            Some(_) if self.elapsed_millis < ReceiverReport::SILENCE_MILLIS_MAX => 0,
            Some(_) => self.elapsed_millis,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Process {
    pub saved: KnownReceiver,
    /// Unknown for one that only a plan has named so far.
    pub report: Option<ReceiverReport>,
    /// When the cut was answered that found `report`.
    pub heard_at: LogicalTime,
    /// By when it had made `report`, which a slow process may take seconds to write. This is only shown.
    pub made_by: LogicalTime,
    /// It was accepting up to this time, or has had its outage.
    pub confirmed: LogicalTime,
    /// What its count of faults was before the present one.
    fault_millis_before: u64,
    /// What senders were retrying when it last failed, once that has been looked up. Also [`Interruption::backed_off_at`] then.
    retries: Option<(Retries, Option<u64>)>,
}

impl Process {
    pub fn resume(saved: KnownReceiver, confirmed: LogicalTime, now: LogicalTime) -> Self {
        let fault_millis_before = saved.fault_millis;
        Self {
            saved,
            report: None,
            heard_at: now,
            made_by: now,
            confirmed,
            fault_millis_before,
            retries: None,
        }
    }

    /// A process whose first `report` the cut of this number has found. It has yet to [hear](Self::hear) that.
    pub fn found(
        report: ReceiverReport,
        cut: u64,
        confirmed: LogicalTime,
        times: CutTimes,
    ) -> Self {
        let saved = KnownReceiver {
            process: report.process,
            uptime_millis: 0,
            fault_millis: 0,
            has_grpc_senders: false,
            is_draining: false,
            refused_at: LogicalTime(0),
            health: ReceiverHealth::Accepting,
            arrived: Moment { time: times.answered, at_millis: report.started_at },
            accepted_at: report.started,
            unwatched_millis: 0,
            found_at: times.answered,
            first_cut: cut,
            last_cut: cut,
        };
        Self::resume(saved, confirmed, times.answered)
    }

    /// What senders know it by. A receiver that is restarted keeps that.
    pub fn address(&self) -> Option<u64> {
        self.report.map(|it| it.address)
    }

    /// What its outages record of it, if senders had `backed_off_millis` before they came to it.
    pub fn culprit(&self, backed_off_millis: u64) -> Option<FailedReceiver> {
        self.address().map(|address| FailedReceiver { address, backed_off_millis })
    }

    pub fn is_accepting(&self) -> bool {
        self.saved.health == ReceiverHealth::Accepting
    }

    pub fn is_silent(&self, now: LogicalTime) -> bool {
        now.since(self.heard_at) >= ReceiverReport::SILENCE_MILLIS_MAX
    }

    /// For how long it had been accepting again before a planner saw that, if it is more than a cut can take.
    pub fn unseen_millis(&self, times: CutTimes) -> u64 {
        const CUT_MILLIS_MAX: u64 = 1_000;
        let Moment { time, at_millis } = self.saved.arrived;
        let accepting_millis = self.report.map_or(0, |it| it.made_at().saturating_sub(at_millis));
        accepting_millis.saturating_sub(times.answered.since(time) + CUT_MILLIS_MAX)
    }

    /// How long after it was last accepting the `next` began to, if both have run in one boot of one machine.
    pub fn millis_until(&self, next: &Self) -> Option<u64> {
        next.report?.boot_time(next.saved.arrived.at_millis).since(self.saved.accepted_at)
    }

    /// It has made no report for too long. Returns when it was last accepting, if that is news.
    pub fn fall_silent(&mut self, outages: &mut Outages) -> Option<Moment> {
        let at_millis = self.report.map_or(self.saved.arrived.at_millis, |it| it.made_at());
        let left = self.is_accepting().then_some(Moment { time: self.confirmed, at_millis });
        self.fail(false, outages);
        left
    }

    /// Senders cannot go elsewhere if the log is full. What that means is not for one receiver to say.
    fn fail(&mut self, is_log_full: bool, outages: &mut Outages) {
        if self.is_accepting() {
            self.saved.health = ReceiverHealth::Failed { since: self.confirmed };
            self.retries = None;
            if !is_log_full {
                outages.begin_failover(self.confirmed, self.culprit(0));
            }
        }
    }

    /// Takes in a report that the cut of this number has found. If it shows that the process has ceased to accept, if
    /// only for a while, this returns when. Single refusals among requests that it took are no such break.
    pub fn hear(
        &mut self,
        report: ReceiverReport,
        cut: u64,
        times: CutTimes,
        outages: &mut Outages,
    ) -> Option<Moment> {
        if self.report.is_some_and(|last| report.uptime_millis <= last.uptime_millis) {
            return None;
        }
        let (last, was_accepting) = (self.saved, self.is_accepting());
        let new_fault_millis = report.fault_millis.saturating_sub(last.fault_millis);
        let is_refusing = !matches!(report.state, ReceiverState::Ready | ReceiverState::Stopped);
        let last_report = self.report.replace(report);
        let has_refused =
            last_report.is_none_or(|it| it.refused_requests < report.refused_requests);
        if has_refused && last_report.is_some() {
            self.saved.refused_at = times.requested;
        }
        if report.last_stall.until_millis > last.uptime_millis {
            let end = times.answered.plus(Backoff::Tcp.catch_up_millis(report.last_stall.millis));
            outages.record(OutageKind::Stall, self.confirmed..end);
        }
        // A new planner finds the last report of a receiver that had fallen silent before. If that tells of a fault, only the
        // cuts that have found no other show that its receiver is gone.
        let is_stale = !was_accepting
            && report.uptime_millis <= last.uptime_millis
            && (report.state == ReceiverState::Ready
                || is_refusing && cut > last.last_cut + SILENT_CUTS_MIN);
        if new_fault_millis > 0 || is_refusing && !is_stale {
            self.fail(report.state == ReceiverState::LogFull, outages);
            self.record_loss(&report, has_refused, times, outages);
        } else {
            self.fault_millis_before = report.fault_millis;
        }
        let ran_millis = last_report.map(|it| report.uptime_millis - it.uptime_millis);
        let made_by = ran_millis.map_or(times.answered, |it| self.heard_at.plus(it));
        self.made_by = made_by.min(times.answered);
        self.heard_at = match is_stale {
            true => times.requested.minus(ReceiverReport::SILENCE_MILLIS_MAX),
            false => times.answered,
        };
        self.saved.fault_millis += new_fault_millis;
        self.saved.has_grpc_senders = report.has_grpc_senders;
        self.saved.is_draining = report.is_draining;
        if report.uptime_millis > last.uptime_millis {
            (self.saved.uptime_millis, self.saved.last_cut) = (report.uptime_millis, cut);
        }

        let had_break = is_refusing || new_fault_millis >= ReceiverReport::SILENCE_MILLIS_MAX;
        let is_leaving = report.state == ReceiverState::Stopped || report.is_draining;
        let recovered_at = report.started_at + report.last_fault.until_millis;
        let left = match had_break {
            true => Moment {
                time: self.confirmed,
                at_millis: recovered_at.saturating_sub(new_fault_millis),
            },
            false => Moment { time: self.confirmed, at_millis: report.made_at() },
        };
        if was_accepting && !last.is_draining {
            self.saved.accepted_at = report.boot_time(left.at_millis);
            self.saved.unwatched_millis = if had_break { last.unwatched_millis } else { 0 };
        }
        if had_break || !was_accepting {
            self.saved.arrived = Moment { time: times.answered, at_millis: recovered_at };
        }
        // What a planner finds in its first cut may be of any age.
        match (report.state, times.previous) {
            (ReceiverState::Stopped, _) => self.saved.health = ReceiverHealth::Stopped,
            (ReceiverState::Ready, Some(previous)) => {
                self.saved.health = ReceiverHealth::Accepting;
                self.confirmed = self.confirmed.max(previous.minus(report.behind_millis));
            }
            (ReceiverState::Ready, None) if was_accepting => {
                self.saved.health = ReceiverHealth::Accepting;
            }
            _ => {}
        }
        (was_accepting && !last.is_draining && (had_break || is_leaving)).then_some(left)
    }

    /// Whether it has ended before it can have had a sender, as one does that cannot start.
    pub fn was_never_used(&self) -> bool {
        self.saved.uptime_millis == 0 && !self.is_accepting()
    }

    /// If it has just failed, allows for the requests that the faults of other receivers than the `unused` have sent
    /// its way. Each may hang until it times out or the process is `replaced_at` its address, and its sender has backed
    /// off further by then.
    pub fn hold_up_retries(
        &mut self,
        unused: &[u64],
        (replaced_at, interruption): (Option<LogicalTime>, Option<Interruption>),
        times: CutTimes,
        outages: &mut Outages,
    ) {
        let ReceiverHealth::Failed { since } = self.saved.health else { return };
        let is_log_full = self.report.is_some_and(|it| it.state == ReceiverState::LogFull);
        let is_old = times.previous.is_some_and(|it| it.since(since) >= SENDER_TIMEOUT_MILLIS);
        if is_log_full || is_old || self.was_never_used() {
            return;
        }
        let ignored = Vec::from_iter(unused.iter().copied().chain(self.address()));
        let retries = || {
            let at_most = interruption.and_then(|it| it.backed_off_at(since, outages));
            (outages.retries_at(since, &ignored, times.reach_millis), at_most)
        };
        let (Retries { due_since, backed_off_millis }, at_most) =
            *self.retries.get_or_insert_with(retries);
        let failed_at =
            replaced_at.unwrap_or(times.answered).clamp(since, since.plus(SENDER_TIMEOUT_MILLIS));
        let caught_up = |millis| failed_at.plus(Backoff::Sender.catch_up_millis(millis));
        if due_since < since {
            let at_most = at_most.unwrap_or(u64::MAX).saturating_add(failed_at.since(since));
            let during = due_since..caught_up(backed_off_millis.min(at_most));
            outages.record_of(self.culprit(backed_off_millis), OutageKind::Total, during);
        }
        outages.prolong_refusals(since..caught_up(since.since(outages.refused_since(since))));
    }

    /// A time after which it has accepted a request, if its next `report` shows one and no fault.
    pub fn accepted_after(&self, report: &ReceiverReport) -> Option<LogicalTime> {
        let has_accepted = self.report?.accepted_requests < report.accepted_requests;
        (has_accepted && report.state == ReceiverState::Ready).then_some(self.confirmed)
    }

    /// Records that spans may have been lost in the fault that `report` tells of, if it has lasted long enough.
    ///
    /// Senders leave a receiver that is not ready, and have all done so by the end of its failover. After that only
    /// a refusal, a request that waits or a lost reply shows that it still has any.
    fn record_loss(
        &self,
        report: &ReceiverReport,
        has_refused: bool,
        times: CutTimes,
        outages: &mut Outages,
    ) {
        let ReceiverHealth::Failed { since } = self.saved.health else { return };
        let fault = report.last_fault;
        let lasted_millis =
            fault.millis.max(report.fault_millis.saturating_sub(self.fault_millis_before));
        let is_in_use = times.requested.since(since) < FAILOVER_MILLIS
            || has_refused
            || report.behind_millis > 0
            || report.state == ReceiverState::RepliesLost;
        if lasted_millis >= LOSS_MILLIS_MIN && is_in_use {
            let start = since.max(times.requested.minus(FAILOVER_MILLIS));
            let end = times.answered.plus(SENDER_TIMEOUT_MILLIS);
            let at_millis = report.started_at + fault.until_millis;
            outages.record_loss(start..end, Moment { time: times.answered, at_millis });
        }
    }
}
