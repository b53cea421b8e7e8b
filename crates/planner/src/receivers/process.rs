//! One receiver's process: what each of its reports, or its silence, means for its own senders.

use etg_core::{Delay, KnownReceiver, ReceiverHealth, ReceiverReport, ReceiverState};
use etg_senders::{
    BACKOFF_SETTLED_MILLIS, Cause, FAILOVER_MILLIS, Faults, LOSS_MILLIS_MIN, Loss, Refusals,
    SENDER_TIMEOUT_MILLIS,
};
use etg_stream::{LogicalTime, Moment, StreamId};

/// So many cuts take longer than a receiver may be silent, even at their fastest.
const SILENT_CUTS_MIN: u64 = 16;

/// A report has the sizes of the requests that were refused in at least so long.
const SIZES_KEPT_MILLIS: u64 = 5_000;

/// A planner that is at work finds a report within this time.
const CUT_MILLIS_MAX: u64 = 1_000;

/// For how long senders have been catching up before a planner found `report`, if their delay has lasted `until_millis` of its uptime.
fn unseen_millis(report: &ReceiverReport, until_millis: u64) -> u64 {
    report.uptime_millis.saturating_sub(until_millis.saturating_add(CUT_MILLIS_MAX))
}

/// No balancer finds a receiver this soon after its start. So one that drains by then takes nothing away from senders.
const FOUND_AFTER_MILLIS: u64 = 250;

/// The times of the cut that has brought some reports.
#[derive(Clone, Copy, Debug)]
pub struct CutTimes {
    /// When the cut before it was requested, if this planner has made one.
    pub previous: Option<LogicalTime>,
    pub requested: LogicalTime,
    pub answered: LogicalTime,
    /// The real time since the cut before it was answered, or else since this planner started.
    pub elapsed_millis: u64,
    /// How long senders keep trying.
    pub patience_millis: u64,
    /// See [`SenderModel::discovery_millis`](etg_senders::SenderModel::discovery_millis).
    pub discovery_millis: u64,
    /// See [`SenderModel::follows_drains`](etg_senders::SenderModel::follows_drains).
    pub follows_drains: bool,
    pub reach_millis: u64,
}

impl CutTimes {
    /// How long there may have been no cut before this one, if a receiver can have come or gone unseen in that time.
    /// A new planner cannot know, and takes the time after which senders back off no further.
    pub fn unwatched_millis(&self) -> u64 {
        match self.previous {
            None => BACKOFF_SETTLED_MILLIS,
            Some(_) if self.elapsed_millis < ReceiverReport::SILENCE_MILLIS_MAX => 0,
            Some(_) => self.elapsed_millis,
        }
    }
}

/// A failure that a report has told of. It may be over already.
#[derive(Clone, Debug)]
pub struct Heard {
    pub since: LogicalTime,
    pub is_log_full: bool,
    pub loss: Option<Loss>,
}

/// Refusals that a report has told of.
#[derive(Clone, Debug)]
pub struct Refused {
    pub since: LogicalTime,
    pub refusals: Refusals,
    /// The receiver was neither ready nor able to report then. They are part of its failure, unless it keeps failing.
    pub is_unreported: bool,
}

#[derive(Clone, Debug, Default)]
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
    /// What it would have confirmed if none of its senders had a queue.
    pub confirmed_without_queue: LogicalTime,
    /// The [`ReceiverReport::queued_millis`] of the last report in which it was ready.
    pub queued_millis: u64,
    /// When the oldest spans were due that its senders still have in queues. This may be before the time that is confirmed already.
    pub queue_head: Option<LogicalTime>,
    /// What its count of faults was before the present one.
    fault_millis_before: u64,
    /// It was accepting until it fell silent, and has made no report since.
    has_only_fallen_silent: bool,
    /// When a cut first found it draining or not ready, if it still is.
    unready_at: Option<LogicalTime>,
    /// For at least so long after that, senders have still come to it. This is only shown.
    pub used_millis: u64,
    /// What its newest report has told, until that is recorded.
    pub heard: Option<Heard>,
    pub refusals: Option<Refused>,
}

/// Whether its receiver has lately been paused or has failed. Its senders may have been held up for somewhat longer than it can
/// tell, so its answers confirm only the cut before, like a report in the log.
fn may_have_late_senders(report: &ReceiverReport) -> bool {
    const PAUSE_MILLIS_MIN: u64 = 1_500;
    const LATELY_MILLIS: u64 = 60_000;
    [report.last_stall, report.last_fault].iter().any(|it| {
        it.millis >= PAUSE_MILLIS_MIN && report.uptime_millis < it.until_millis + LATELY_MILLIS
    })
}

/// Whether `report` says that senders can no longer use its receiver.
fn is_leaving(report: &ReceiverReport) -> bool {
    report.state == ReceiverState::Stopped
        || report.is_draining && report.uptime_millis >= FOUND_AFTER_MILLIS
}

impl Process {
    pub fn resume(saved: KnownReceiver, confirmed: LogicalTime, now: LogicalTime) -> Self {
        let fault_millis_before = saved.fault_millis;
        Self {
            saved,
            heard_at: now,
            made_by: now,
            confirmed,
            fault_millis_before,
            ..Self::default()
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
            arrived: Moment { time: times.answered, at_millis: report.started_at },
            accepted_at: report.started,
            found_at: times.answered,
            first_cut: cut,
            last_cut: cut,
            ..KnownReceiver::default()
        };
        Self::resume(saved, confirmed, times.answered)
    }

    /// What senders know it by. A receiver that is restarted keeps that.
    pub fn address(&self) -> Option<u64> {
        self.report.map(|it| it.address)
    }

    /// The slot that it has claimed. It may have acknowledged requests there that no report has counted yet.
    pub fn used_slot(&self) -> Option<StreamId> {
        Some(StreamId(self.report?.claim?.slot))
    }

    pub fn is_accepting(&self) -> bool {
        self.saved.health == ReceiverHealth::Accepting
    }

    pub fn is_silent(&self, now: LogicalTime) -> bool {
        now.since(self.heard_at) >= ReceiverReport::SILENCE_MILLIS_MAX
    }

    /// For how long it had been accepting again before a planner saw that, if it is more than a cut can take.
    pub fn unseen_millis(&self, times: CutTimes) -> u64 {
        let Moment { time, at_millis } = self.saved.arrived;
        let accepting_millis = self.report.map_or(0, |it| it.made_at().saturating_sub(at_millis));
        accepting_millis.saturating_sub(times.answered.since(time) + CUT_MILLIS_MAX)
    }

    /// How long after it was last accepting the `next` began to, if both have run in one boot of one machine.
    pub fn millis_until(&self, next: &Self) -> Option<u64> {
        next.report?.boot_time(next.saved.arrived.at_millis).since(self.saved.accepted_at)
    }

    /// How long before the start of its `successor` it made its last report. It is `u64::MAX` unless both have run in one boot of one machine.
    pub fn millis_before(&self, successor: &ReceiverReport) -> u64 {
        let last = self.report.map(|it| it.boot_time(it.made_at()));
        last.and_then(|it| successor.started.since(it)).unwrap_or(u64::MAX)
    }

    /// It has made no report for too long. Returns when it was last accepting, if that is news.
    pub fn fall_silent(&mut self) -> Option<Moment> {
        let at_millis = self.report.map_or(self.saved.arrived.at_millis, |it| it.made_at());
        let left = self.is_accepting().then_some(Moment { time: self.confirmed, at_millis });
        self.has_only_fallen_silent |= left.is_some();
        self.fail();
        left
    }

    /// Returns since when it has failed.
    fn fail(&mut self) -> Option<LogicalTime> {
        if self.is_accepting() {
            self.saved.health = ReceiverHealth::Failed { since: self.confirmed };
        }
        let ReceiverHealth::Failed { since } = self.saved.health else { return None };
        Some(since)
    }

    /// Takes in a report that the cut of this number has found. If it shows that the process has ceased to accept, if
    /// only for a while, this returns when. Single refusals among requests that it took are no such break.
    pub fn hear(
        &mut self,
        report: ReceiverReport,
        cut: u64,
        times: CutTimes,
        is_queue_recorded: bool,
        faults: &mut Faults,
    ) -> Option<Moment> {
        if self.report.is_some_and(|last| report.uptime_millis <= last.uptime_millis) {
            return None;
        }
        self.has_only_fallen_silent = false;
        let (last, was_accepting) = (self.saved, self.is_accepting());
        let new_fault_millis = report.fault_millis.saturating_sub(last.fault_millis);
        let is_refusing = !matches!(report.state, ReceiverState::Ready | ReceiverState::Stopped);
        let last_report = self.report.replace(report);
        let had_break = is_refusing || new_fault_millis >= ReceiverReport::SILENCE_MILLIS_MAX;
        let recovered_at = report.started_at + report.last_fault.until_millis;
        self.record_delays(&report, (!had_break, is_queue_recorded), times, faults);
        let count = report.refused_requests.saturating_sub(last.refused_requests);
        let has_refused = count > 0 && (new_fault_millis > 0 || is_refusing);
        let is_overloaded = has_refused && was_accepting && !had_break;
        let seemed_ready = count > report.refused_unready.saturating_sub(last.refused_unready);
        let is_unreported = !seemed_ready && !was_accepting && self.is_silent(times.requested);
        if has_refused && !(is_unreported && times.requested.since(self.heard_at) > FAILOVER_MILLIS)
        {
            let refusals =
                Refusals { seemed_ready, ..self.refusals(&report, count, is_overloaded) };
            self.refusals = Some(Refused { since: self.confirmed, refusals, is_unreported });
        }
        if has_refused {
            self.saved.refused_at = times.requested;
        }
        // A new planner finds the last report of a receiver that had fallen silent before. If that tells of a fault, only the
        // cuts that have found no other show that its receiver is gone.
        let is_stale = !was_accepting
            && report.uptime_millis <= last.uptime_millis
            && (report.state == ReceiverState::Ready
                || is_refusing && cut > last.last_cut + SILENT_CUTS_MIN);
        if new_fault_millis > 0 && !is_overloaded || is_refusing && !is_stale {
            // The report that ends a fault does not say what it was.
            let was_log_full =
                !was_accepting && last_report.is_none_or(|it| it.state == ReceiverState::LogFull);
            let is_log_full =
                if is_refusing { report.state == ReceiverState::LogFull } else { was_log_full };
            self.heard = self.fail().map(|since| Heard {
                since,
                is_log_full,
                loss: self.loss(since, &report, has_refused, times),
            });
        } else {
            self.fault_millis_before = report.fault_millis;
        }
        self.time_late_requests(last_report, &report, times);
        let ran_millis = last_report.map(|it| report.uptime_millis - it.uptime_millis);
        let made_by = ran_millis.map_or(times.answered, |it| self.heard_at.plus(it));
        self.made_by = made_by.min(times.answered);
        self.heard_at = match is_stale {
            true => times.requested.minus(ReceiverReport::SILENCE_MILLIS_MAX),
            false => times.answered,
        };
        self.save_counters(&report, cut);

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
        } else if last.is_draining && !report.is_draining {
            // It has stood aside, so load balancers find it anew.
            self.saved.arrived = Moment { time: times.answered, at_millis: report.made_at() };
        }
        self.judge_health(&report, last.health, times);
        (was_accepting && !last.is_draining && (had_break || is_leaving(&report))).then_some(left)
    }

    fn save_counters(&mut self, report: &ReceiverReport, cut: u64) {
        let saved = &mut self.saved;
        saved.fault_millis = saved.fault_millis.max(report.fault_millis);
        saved.refused_requests = saved.refused_requests.max(report.refused_requests);
        saved.refused_unready = saved.refused_unready.max(report.refused_unready);
        (saved.has_grpc_senders, saved.is_draining) = (report.has_grpc_senders, report.is_draining);
        if report.uptime_millis > saved.uptime_millis {
            (saved.uptime_millis, saved.last_cut) = (report.uptime_millis, cut);
        }
    }

    /// If `report` ends a short silence and tells of no fault in it, the process has only stalled. This then takes its failure
    /// back, and returns when that was thought to have begun. Call it before the report is [heard](Self::hear).
    ///
    /// Reports are up to 0.5 s apart, and the first after a pause takes as long again. So a pause of 1.5 s can seem a failure.
    pub fn acquit(&mut self, report: &ReceiverReport) -> Option<LogicalTime> {
        let (ReceiverHealth::Failed { since }, Some(last)) = (self.saved.health, self.report)
        else {
            return None;
        };
        let silent_millis = report.uptime_millis.saturating_sub(last.uptime_millis);
        let has_only_stalled = self.has_only_fallen_silent
            && report.state == ReceiverState::Ready
            && report.fault_millis == last.fault_millis
            && (1..LOSS_MILLIS_MIN).contains(&silent_millis)
            && report.behind_millis <= silent_millis;
        has_only_stalled.then(|| {
            (self.saved.health, self.confirmed) = (ReceiverHealth::Accepting, since);
            since
        })
    }

    /// A write that a failure has kept waiting is part of that. It counts by itself only if the receiver `is_well`.
    fn record_delays(
        &self,
        report: &ReceiverReport,
        (is_well, is_queue_recorded): (bool, bool),
        times: CutTimes,
        faults: &mut Faults,
    ) {
        let record = if is_queue_recorded { Faults::record_behind_queue } else { Faults::record };
        if let Delay { until_millis, millis } = report.last_stall
            && until_millis > self.saved.uptime_millis
            && let millis @ 1.. = millis.saturating_sub(unseen_millis(report, until_millis))
        {
            record(faults, self.confirmed..times.answered, Cause::Stall(millis));
        }
        if let Delay { until_millis, millis } = report.last_slow_write
            && until_millis > self.saved.uptime_millis
            && is_well
        {
            let cause = Cause::SlowWrite(millis, report.started_at + until_millis);
            record(faults, self.confirmed..times.answered, cause);
        }
    }

    /// The `count` refusals that `report` is the first to tell of.
    fn refusals(&self, report: &ReceiverReport, count: u64, is_overloaded: bool) -> Refusals {
        // Nothing says when they were since its last report that a planner has seen.
        let ran_millis = report.uptime_millis.saturating_sub(self.saved.uptime_millis);
        let apart_millis = if count > 1 { ran_millis } else { 0 };
        let are_sizes_known = report.refused_sizes != 0 && ran_millis < SIZES_KEPT_MILLIS;
        Refusals {
            address: Some(report.address),
            has_failed: !is_overloaded,
            seemed_ready: true,
            count,
            sizes: if are_sizes_known { report.refused_sizes } else { u64::MAX },
            millis: apart_millis.max(if is_overloaded { report.last_fault.millis } else { 0 }),
            ended_at_millis: report.started_at + report.last_fault.until_millis,
            unseen_millis: unseen_millis(report, report.last_fault.until_millis),
        }
    }

    /// Brings [`Self::used_millis`] up to date. A receiver that drains keeps its connections on purpose, so only new ones count there.
    fn time_late_requests(
        &mut self,
        last_report: Option<ReceiverReport>,
        report: &ReceiverReport,
        times: CutTimes,
    ) {
        let requests = |it: ReceiverReport| (it.accepted_requests, it.refused_requests);
        let used_ago_millis = match report.is_draining {
            true => Some(report.connected_ago_millis).filter(|&millis| millis > 0),
            false => (last_report.map(requests) != Some(requests(*report))).then_some(0),
        };
        if let Some((since, ago_millis)) = self.unready_at.zip(used_ago_millis) {
            self.used_millis = self.made_by.minus(ago_millis).since(since);
        }
        self.unready_at = self
            .unready_at
            .or(Some(times.answered))
            .filter(|_| report.state != ReceiverState::Ready || report.is_draining);
    }

    /// Takes it for what `report` says, if it had this `health` before.
    fn judge_health(&mut self, report: &ReceiverReport, health: ReceiverHealth, times: CutTimes) {
        if report.state == ReceiverState::Ready {
            self.queued_millis = report.queued_millis;
        }
        // What a planner finds in the log in its first cut may be of any age.
        let made_after = match report.is_answer {
            true => {
                times.previous.filter(|_| may_have_late_senders(report)).or(Some(times.requested))
            }
            false => times.previous,
        };
        match (report.state, made_after) {
            (ReceiverState::Stopped, _) if health != ReceiverHealth::Stopped => {
                self.saved.health = ReceiverHealth::Stopped;
                self.saved.stopped_at = Some(self.confirmed);
            }
            (ReceiverState::Ready, Some(made_after)) => {
                self.saved.health = ReceiverHealth::Accepting;
                let due = made_after.minus(report.behind_millis);
                self.queue_head = (report.queued_millis > 0).then_some(due);
                self.confirmed_without_queue =
                    made_after.minus(report.behind_millis.saturating_sub(report.queued_millis));
                // A sender may bring a queue from another receiver, which has held time back for it so far.
                self.confirmed = self.queue_head.unwrap_or(self.confirmed.max(due));
            }
            (ReceiverState::Ready, None) if health == ReceiverHealth::Accepting => {
                self.saved.health = ReceiverHealth::Accepting;
            }
            _ => {}
        }
    }

    /// Whether it has ended before it can have had a sender, as one does that cannot start.
    pub fn was_never_used(&self) -> bool {
        self.saved.uptime_millis == 0 && !self.is_accepting()
    }

    /// A time after which it has accepted a request, if its next `report` shows one and no fault.
    pub fn accepted_after(&self, report: &ReceiverReport) -> Option<LogicalTime> {
        let has_accepted = self.report?.accepted_requests < report.accepted_requests;
        let reported_at = self.confirmed.max(self.confirmed_without_queue);
        (has_accepted && report.state == ReceiverState::Ready).then_some(reported_at)
    }

    /// When spans may have been lost in the failure that `report` tells of, if that has lasted long enough.
    ///
    /// Senders leave a receiver that is not ready, and have all done so by the end of its failover. After that only
    /// a refusal, a request that waits or a lost reply shows that it still has any.
    fn loss(
        &self,
        since: LogicalTime,
        report: &ReceiverReport,
        has_refused: bool,
        times: CutTimes,
    ) -> Option<Loss> {
        let fault = report.last_fault;
        let lasted_millis =
            fault.millis.max(report.fault_millis.saturating_sub(self.fault_millis_before));
        let is_in_use = times.requested.since(since) < FAILOVER_MILLIS
            || has_refused
            || report.behind_millis > 0
            || report.state == ReceiverState::RepliesLost;
        let start = since.max(times.requested.minus(FAILOVER_MILLIS));
        let end = times.answered.plus(SENDER_TIMEOUT_MILLIS);
        let ended =
            Moment { time: times.answered, at_millis: report.started_at + fault.until_millis };
        (lasted_millis >= LOSS_MILLIS_MIN && is_in_use).then(|| Loss::new(start..end, ended, false))
    }
}
