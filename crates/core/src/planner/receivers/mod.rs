//! Turns the faults of receivers into outages.
//!
//! To a sender, a receiver that is dead, paused, cut off or refusing is a stream that cannot be written.
//! The log itself shows nothing of that: its slots merely stop growing, as they do when nothing is sent.
//! So each receiver keeps writing reports, and every cut comes with the newest report of each.
//!
//! # Invariants
//!
//! 1. **Time counts towards a reach only once every accepting receiver has confirmed it.** A report that
//!    one cut finds and the cut before did not was written after that earlier cut was requested. It
//!    confirms that time, less the time by which the receiver says that it is behind.
//! 2. **A receiver stops holding time back only by beginning an outage, or by stopping in good order.**
//!    The outage begins at the last time that the receiver has confirmed, so no trace that could have
//!    lost a span to the fault has been released by then. It lasts [`OUTAGE_MILLIS`], however long the
//!    fault does. A receiver that is gone for good, or that fails again and again, cannot stop the output.
//!    While another receiver is accepting, the outage is a failover, and adds only its length to any wait.
//! 3. **While no receiver is accepting, the clock stands still**, at a time within an outage. Nothing can
//!    enter, so no reach, hold or lookback is used up. The exception is a full log, which drains only
//!    as reaches and holds pass. There the lookback counts from when the refusals began.
//! 4. **A fault of [`LOSS_MILLIS_MIN`] or more is recorded as a time in which spans may have been lost**,
//!    before its outage ends. So is any later time in which that receiver reports that it has refused a
//!    request, since some sender is then still using it. The traces that such times touch are marked.
//! 5. **A receiver is absent for as long as it is silent and not replaced**, until its report is deleted
//!    after [`ABSENT_KEPT_MILLIS`]. A sender that exports rarely may run into it long after the outage.
//!    So traces wait for one sender's timeout more during an absence, and are marked.
//!
//! For example, one of three receivers loses power at 100 s, having confirmed 99.5 s. Nothing that would
//! fall due after 99.5 s is released. At 103 s the receiver has been silent for too long, and an outage
//! from 99.5 s to 119.5 s is recorded. Its senders time out at 110 s and retry elsewhere. A trace whose last
//! span entered at 95 s is released at 121 s. The last that wait are released at 125.5 s, one reach after the
//! outage. They are marked, because an SDK would have dropped its batch at 110 s where a Collector retries it,
//! and we cannot know which it was.
//!
//! Fault counters only grow and are recorded in the plans, so a new planner also notices the faults that
//! came and went while no planner ran.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::time::{BACKOFF_MILLIS_MAX, FAILOVER_MILLIS, SENDER_TIMEOUT_MILLIS};
use crate::{
    KnownReceiver, KnownReceivers, LogicalTime, Outages, ReceiverHealth, ReceiverReport,
    ReceiverState,
};

/// The length of a receiver's outage.
const OUTAGE_MILLIS: u64 = FAILOVER_MILLIS;
/// A fault that begins within this time after an outage did is covered by that outage.
const OUTAGE_STEP_MILLIS: u64 = 4_000;
/// After a time in which no receiver ran, an outage goes on for this long. No request was left hanging, so
/// senders need only their first delay between retries, which is up to 7.5 s. The reach covers the rest.
const RETURN_MILLIS: u64 = 2_000;
/// The SDKs drop a batch after their last retry, which comes 7 to 10 s after the first try.
const LOSS_MILLIS_MIN: u64 = 5_000;

/// The last report of a receiver that has stopped or was replaced is kept for this long.
const GONE_KEPT_MILLIS: u64 = 90_000;
/// That of any other silent receiver is kept for this long, so that `etg status` names it.
const ABSENT_KEPT_MILLIS: u64 = 600_000;

/// The times of the cut that has brought some reports.
#[derive(Clone, Copy, Debug)]
pub struct CutTimes {
    /// When the cut before it was requested, if this planner has made one.
    pub previous: Option<LogicalTime>,
    pub requested: LogicalTime,
    pub answered: LogicalTime,
}

/// One receiver's process, as the planner sees it.
#[derive(Clone, Copy, Debug)]
pub struct ReceiverProgress {
    /// Its newest report.
    pub report: ReceiverReport,
    /// What the planner takes it for.
    pub health: ReceiverHealth,
    /// For how long it has made no report, if that is longer than it should be. Time in which no
    /// receiver was accepting is not counted in full.
    pub silent_for: Option<Duration>,
    /// Whether a process with the same ID has started since its last report.
    pub is_replaced: bool,
    /// Whether its report is of no more use, and should be deleted.
    pub is_obsolete: bool,
}

#[derive(Clone, Copy, Debug)]
struct Receiver {
    health: ReceiverHealth,
    /// Unknown for one that only a plan has named so far.
    report: Option<ReceiverReport>,
    /// When the cut was answered that found `report`.
    heard_at: LogicalTime,
    /// It was accepting up to this time, or has had its outage.
    confirmed: LogicalTime,
    fault_millis: u64,
    /// What `fault_millis` was before the present fault.
    fault_millis_before: u64,
}

/// All receivers that the planner knows, by their process.
#[derive(Debug)]
pub struct Receivers {
    known: BTreeMap<u64, Receiver>,
    all_stopped_at: Option<u64>,
    /// Every receiver was accepting up to this time, or has had its outage.
    confirmed: LogicalTime,
    /// When the newest cut was requested.
    now: LogicalTime,
}

impl Receiver {
    fn new(health: ReceiverHealth, fault_millis: u64, confirmed: LogicalTime) -> Self {
        let (heard_at, fault_millis_before) = (confirmed, fault_millis);
        Self { health, report: None, heard_at, confirmed, fault_millis, fault_millis_before }
    }

    fn is_accepting(&self) -> bool {
        self.health == ReceiverHealth::Accepting
    }

    fn is_silent(&self, now: LogicalTime) -> bool {
        now.since(self.heard_at) >= ReceiverReport::SILENCE_MILLIS_MAX
    }

    fn state(&self) -> Option<ReceiverState> {
        self.report.map(|report| report.state)
    }

    fn fail(&mut self, outages: &mut Outages) {
        if self.is_accepting() {
            let since = self.confirmed;
            self.health = ReceiverHealth::Failed { since };
            if !outages.covers(since..since.plus(OUTAGE_MILLIS - OUTAGE_STEP_MILLIS)) {
                outages.record_failover(since);
            }
        }
    }

    /// Takes in a report that is newer than the last.
    fn hear(&mut self, report: ReceiverReport, times: CutTimes, outages: &mut Outages) {
        let has_new_fault = report.fault_millis > self.fault_millis;
        let has_refused =
            self.report.is_some_and(|it| it.refused_requests < report.refused_requests);
        self.fault_millis = self.fault_millis.max(report.fault_millis);
        (self.report, self.heard_at) = (Some(report), times.answered);
        let is_refusing = !matches!(report.state, ReceiverState::Ready | ReceiverState::Stopped);
        if has_new_fault || is_refusing {
            self.fail(outages);
        } else {
            self.fault_millis_before = self.fault_millis;
        }
        if let ReceiverHealth::Failed { since } = self.health {
            let lasted_millis = self.fault_millis - self.fault_millis_before;
            record_loss(outages, since, lasted_millis, times);
            if has_refused && lasted_millis >= LOSS_MILLIS_MIN {
                let from = times.previous.unwrap_or(times.requested);
                outages.record_loss(from..times.answered.plus(RETURN_MILLIS));
            }
        }
        // What a planner finds in its first cut may be of any age.
        match (report.state, times.previous) {
            (ReceiverState::Stopped, _) => self.health = ReceiverHealth::Stopped,
            (ReceiverState::Ready, Some(previous)) => {
                self.health = ReceiverHealth::Accepting;
                let confirmed = LogicalTime(previous.0.saturating_sub(report.behind_millis));
                self.confirmed = self.confirmed.max(confirmed);
            }
            _ => {}
        }
    }
}

/// Records that spans may have been lost in a fault that began at `since`, if it has lasted long enough.
fn record_loss(outages: &mut Outages, since: LogicalTime, lasted_millis: u64, times: CutTimes) {
    let end = since.plus(OUTAGE_MILLIS + lasted_millis.min(BACKOFF_MILLIS_MAX));
    if lasted_millis >= LOSS_MILLIS_MIN && end > times.requested {
        outages.record_loss(since..end);
    }
}

impl Receivers {
    /// Goes on from a plan whose receivers had confirmed the time `confirmed`, and that was made at `now`.
    pub fn resume(saved: &KnownReceivers, confirmed: LogicalTime, now: LogicalTime) -> Self {
        let receiver = |it: &KnownReceiver| {
            let receiver = Receiver::new(it.health, it.fault_millis, confirmed);
            (it.process, Receiver { heard_at: now, ..receiver })
        };
        let known = saved.processes.iter().map(receiver).collect();
        Self { known, all_stopped_at: saved.all_stopped_at, confirmed, now }
    }

    /// Whether no receiver is known, as with files and Kafka.
    pub fn is_empty(&self) -> bool {
        self.known.is_empty()
    }

    pub fn saved(&self) -> KnownReceivers {
        let saved = |(&process, it): (&u64, &Receiver)| KnownReceiver {
            process,
            fault_millis: it.fault_millis,
            health: it.health,
        };
        let processes = self.known.iter().map(saved).collect();
        KnownReceivers { processes, all_stopped_at: self.all_stopped_at }
    }

    /// Takes in the reports that a cut has found, and records the outages that they show. Returns the
    /// time that all receivers have confirmed, which never goes back.
    pub fn observe(
        &mut self,
        reports: &[ReceiverReport],
        times: CutTimes,
        outages: &mut Outages,
    ) -> LogicalTime {
        self.now = times.requested;
        let accepting = self.known.iter().filter(|(_, it)| it.is_accepting());
        let were_accepting = Vec::from_iter(accepting.map(|(&process, _)| process));
        let stopped = self.hear(reports, times, outages);
        self.judge_silent(times, outages);
        self.judge_absence(&stopped, &were_accepting, times, outages);
        self.forget_unlisted(reports);

        let accepting = self.known.values().filter(|it| it.is_accepting());
        let confirmed = accepting.map(|it| it.confirmed).fold(times.requested, Ord::min);
        self.confirmed = self.confirmed.max(confirmed);
        self.confirmed
    }

    /// Takes in those of `reports` that are new, and returns those in which an accepting receiver stops.
    fn hear(
        &mut self,
        reports: &[ReceiverReport],
        times: CutTimes,
        outages: &mut Outages,
    ) -> Vec<ReceiverReport> {
        let mut stopped = Vec::new();
        for &report in reports {
            let unknown = Receiver::new(ReceiverHealth::Accepting, 0, self.confirmed);
            let receiver = self.known.entry(report.process).or_insert(unknown);
            if receiver.report.is_none_or(|last| last.uptime_millis < report.uptime_millis) {
                let has_stopped = receiver.is_accepting() && report.state == ReceiverState::Stopped;
                stopped.extend(has_stopped.then_some(report));
                receiver.confirmed = receiver.confirmed.max(self.confirmed);
                receiver.hear(report, times, outages);
            }
        }
        stopped
    }

    /// A silent receiver cannot say how long its fault has lasted, but its replacement's start does.
    fn judge_silent(&mut self, times: CutTimes, outages: &mut Outages) {
        for receiver in self.known.values_mut().filter(|it| it.is_silent(times.requested)) {
            receiver.fail(outages);
        }
        for receiver in self.known.values().filter(|it| it.is_silent(times.requested)) {
            let ReceiverHealth::Failed { since } = receiver.health else { continue };
            let so_far = times.requested.since(since).min(LOSS_MILLIS_MIN);
            let replaced_after = self.replaced_after(receiver);
            record_loss(outages, since, replaced_after.unwrap_or(so_far), times);
            if replaced_after.is_none() {
                let absence = since..times.answered.plus(SENDER_TIMEOUT_MILLIS);
                if so_far == LOSS_MILLIS_MIN {
                    outages.record_loss(absence.clone());
                }
                outages.record_absence(absence);
            }
        }
    }

    /// How long after the last report of `receiver` another process with its ID has started.
    ///
    /// Receivers that were started by hand may share an ID. So each process stands in for one other only: the last
    /// that had fallen silent when it started.
    fn replaced_after(&self, receiver: &Receiver) -> Option<u64> {
        let last = receiver.report?;
        let mut namesakes = Vec::from_iter(
            self.known.values().filter_map(|it| it.report).filter(|it| it.id == last.id),
        );
        namesakes.sort_by_key(|it| it.started_at);
        let mut unreplaced = Vec::<ReceiverReport>::new();
        for successor in namesakes {
            let ended = unreplaced
                .iter()
                .enumerate()
                .filter(|(_, it)| it.made_at() <= successor.started_at);
            let replaced = ended.max_by_key(|(_, it)| it.made_at()).map(|(place, _)| place);
            if replaced.is_some_and(|place| unreplaced.remove(place).process == last.process) {
                return Some(successor.started_at - last.made_at());
            }
            unreplaced.push(successor);
        }
        None
    }

    /// Allows for the times in which no receiver was accepting, also those between two cuts.
    fn judge_absence(
        &mut self,
        stopped: &[ReceiverReport],
        were_accepting: &[u64],
        times: CutTimes,
        outages: &mut Outages,
    ) {
        let accepting = self.known.values().filter(|it| it.is_accepting());
        let accepting = Vec::from_iter(accepting.filter_map(|it| it.report));
        let is_last = |stopped: &&ReceiverReport| {
            let took_over = |it: &ReceiverReport| {
                were_accepting.contains(&it.process) || it.started_at <= stopped.made_at()
            };
            !accepting.iter().any(took_over)
        };
        let stopped_at = stopped.iter().filter(is_last).map(ReceiverReport::made_at).max();
        self.all_stopped_at = self.all_stopped_at.max(stopped_at);

        let until_return = self.confirmed..times.answered.plus(RETURN_MILLIS);
        if stopped_at.is_some() || self.is_none_accepting() {
            outages.fail_failovers(self.confirmed);
            if outages.end() < until_return.end {
                outages.record(until_return.clone());
            }
        }
        if let Some(started_at) = accepting.iter().map(|it| it.started_at).min()
            && let Some(stopped_at) = self.all_stopped_at.take()
            && started_at.saturating_sub(stopped_at) >= LOSS_MILLIS_MIN
        {
            outages.record_loss(until_return);
        }
        if self.is_log_full() {
            outages.record_loss(self.confirmed..times.answered.plus(OUTAGE_MILLIS));
            outages.record_refusal(self.confirmed..times.answered.plus(BACKOFF_MILLIS_MAX));
        }
    }

    /// Forgets the receivers whose reports are gone, once nothing more can follow from their absence.
    fn forget_unlisted(&mut self, reports: &[ReceiverReport]) {
        if self.known.values().any(Receiver::is_accepting) {
            let is_listed = |process: u64| reports.iter().any(|report| report.process == process);
            let is_recent = |it: &Receiver| self.now.since(it.heard_at) < OUTAGE_MILLIS;
            self.known.retain(|&process, it| is_recent(it) || is_listed(process));
        }
    }

    /// The size of the log at which the first receiver would refuse requests.
    pub fn log_limit_bytes(&self) -> Option<u64> {
        let reporting = self.known.values().filter(|it| !it.is_silent(self.now));
        reporting.filter_map(|it| Some(it.report?.log_limit_bytes)).filter(|&it| it > 0).min()
    }

    fn is_log_full(&self) -> bool {
        let mut reporting = self.known.values().filter(|it| !it.is_silent(self.now));
        reporting.any(|it| it.state() == Some(ReceiverState::LogFull))
    }

    /// Whether senders have nowhere to go, for a reason that the passing of time does not cure.
    pub fn is_none_accepting(&self) -> bool {
        !(self.known.is_empty()
            || self.known.values().any(Receiver::is_accepting)
            || self.is_log_full())
    }

    /// The time at which the clock must stop for now. It leaves enough of the outage for the requests
    /// that are still hanging when a receiver returns.
    pub fn clock_limit(&self, outages: &Outages) -> Option<LogicalTime> {
        let limit = LogicalTime(outages.end().0.saturating_sub(SENDER_TIMEOUT_MILLIS));
        self.is_none_accepting().then_some(limit)
    }

    pub fn progress(&self) -> Vec<ReceiverProgress> {
        let is_any_accepting = self.known.values().any(Receiver::is_accepting);
        let progress = |it: &Receiver| {
            let (silent_millis, is_replaced) =
                (self.now.since(it.heard_at), self.replaced_after(it).is_some());
            let is_gone = is_replaced || it.health == ReceiverHealth::Stopped;
            let kept_millis = if is_gone { GONE_KEPT_MILLIS } else { ABSENT_KEPT_MILLIS };
            Some(ReceiverProgress {
                report: it.report?,
                health: it.health,
                silent_for: it.is_silent(self.now).then(|| Duration::from_millis(silent_millis)),
                is_replaced: is_replaced && it.is_silent(self.now),
                is_obsolete: is_any_accepting && silent_millis >= kept_millis,
            })
        };
        self.known.values().filter_map(progress).collect()
    }
}

#[cfg(test)]
mod tests;
