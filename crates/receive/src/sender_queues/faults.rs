//! The recent faults of all receivers, as their reports in the log show them.
//!
//! A sender takes the queue that a fault has caused to whichever receiver accepts next: another one, or a new process that has never
//! seen it. That receiver reads the reports to learn since when senders can have been held up. It needs no leader for that.

use std::time::{Duration, SystemTime};

use etg_core::{ReceiverReport, ReceiverState};
use etg_log::REPORT_INTERVAL_MAX;
use etg_senders::{Backoff, FAILOVER_MILLIS};
use etg_stream::BootTime;
use tokio::time::Instant;

use super::lag::{GROWTH_MILLIS_MIN, millis};

/// A receiver whose newest report is older than this is away.
const AWAY_AFTER: Duration = REPORT_INTERVAL_MAX.saturating_add(Duration::from_millis(1_500));

/// One reading of the reports.
pub struct Reading<'a> {
    pub reports: &'a [ReceiverReport],
    /// The present time, on the wall clock and since the machine's boot.
    pub now: (SystemTime, BootTime),
    /// The process has just started, which may have ended the absence of any other.
    pub is_first: bool,
}

impl Reading<'_> {
    pub fn wall_millis(&self) -> i64 {
        millis(self.now.0.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
    }

    fn age_millis(&self, report: &ReceiverReport) -> i64 {
        let on_this_machine = self.now.1.since(report.boot_time(report.made_at()));
        let by_wall_clocks = (self.wall_millis() - report.made_at() as i64).max(0);
        on_this_machine.map_or(by_wall_clocks, |it| it as i64)
    }

    /// Whether the receiver of `report` has stopped or fallen silent.
    pub fn is_gone(&self, report: &ReceiverReport) -> bool {
        self.age_millis(report) > millis(AWAY_AFTER) || report.state == ReceiverState::Stopped
    }

    /// Whether senders must leave it.
    pub fn is_away(&self, report: &ReceiverReport) -> bool {
        self.is_gone(report) || report.is_draining || report.state != ReceiverState::Ready
    }

    /// Whether some receiver has had no fault in the last `period_millis`, and knows of no queue that could move on from it.
    fn has_healthy_receiver(&self, period_millis: i64) -> bool {
        self.reports.iter().any(|it| {
            let healthy_millis = it.uptime_millis.saturating_sub(it.last_fault.until_millis);
            !self.is_away(it)
                && healthy_millis as i64 >= period_millis
                && (it.behind_millis as i64) < GROWTH_MILLIS_MIN
        })
    }

    /// The faults that `report` shows.
    fn faults_of(
        &self,
        report: &ReceiverReport,
        failover_millis: Option<u64>,
    ) -> impl Iterator<Item = Fault> + use<> {
        let made = -self.age_millis(report);
        // Its senders may have had queues before.
        let behind_millis = report.behind_millis as i64;
        // One that stands aside for minutes explains a lag only while it has queues to hand on.
        let is_resting = report.is_aside
            && report.state == ReceiverState::Ready
            && behind_millis < GROWTH_MILLIS_MIN
            && !self.is_gone(report);
        let is_away = self.is_away(report) && !is_resting;
        let absence = Fault::new(made - behind_millis, 0);
        // Senders that leave a receiver have done so one backoff after it failed.
        let absence = match self.is_first {
            true => absence,
            false => Fault { retried_by: made + absence.retried_by, ..absence },
        };
        // A declared failover has ended the absence for its senders, if they had somewhere to go.
        let left = failover_millis.map(|it| made + it as i64);
        let absence = match left.filter(|&it| it < 0 && self.has_healthy_receiver(-it)) {
            Some(left) => absence.min(Fault::new(absence.began, left)),
            None => absence,
        };
        let ended = made - report.uptime_millis as i64 + report.last_fault.until_millis as i64;
        let last = Fault::new(ended - report.last_fault.millis as i64 - behind_millis, ended);
        (report.last_fault.millis > 0).then_some(last).into_iter().chain(is_away.then_some(absence))
    }
}

/// Both times are in milliseconds after some reading.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Fault {
    began: i64,
    /// By then, every sender that has met it has tried again.
    retried_by: i64,
}

impl Fault {
    fn new(began: i64, ended: i64) -> Self {
        let rest_millis = Backoff::GrpcSender.catch_up_millis(ended.abs_diff(began));
        Self { began, retried_by: ended + (FAILOVER_MILLIS + rest_millis) as i64 }
    }
}

#[derive(Default)]
pub struct Faults {
    /// The failover that is declared for the senders.
    pub failover_millis: Option<u64>,
    /// The latest, as one with those from which a sender may have run into it, and the time of the reading.
    latest: Option<(Fault, Instant)>,
}

impl Faults {
    pub fn take_in(&mut self, reading: &Reading, now: Instant) {
        let known = self.latest.map(|(fault, read_at)| {
            let passed = millis(now - read_at);
            Fault { began: fault.began - passed, retried_by: fault.retried_by - passed }
        });
        let reported =
            reading.reports.iter().flat_map(|it| reading.faults_of(it, self.failover_millis));
        let mut faults = Vec::from_iter(reported.chain(known));
        faults.sort_unstable();
        let join = |earlier: Fault, next: Fault| match next.began <= earlier.retried_by {
            true => Fault { retried_by: earlier.retried_by.max(next.retried_by), ..earlier },
            false => next,
        };
        self.latest = faults.into_iter().reduce(join).map(|it| (it, now));
    }

    /// For how long faults can have held up a sender that `appeared` at this time. It is `None` if no fault explains its appearance.
    pub fn delay_millis(&self, appeared: Instant) -> Option<u64> {
        let (Fault { began, retried_by }, read_at) = self.latest?;
        let appeared = millis(appeared - read_at) - millis(read_at - appeared);
        (began..=retried_by).contains(&appeared).then_some(appeared.abs_diff(began))
    }
}
