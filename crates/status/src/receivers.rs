//! The receivers' part of the status: whether spans can get in.

use etg_core::planner::{Progress, ReceiverProgress};
use etg_core::{ReceiverHealth, ReceiverState as Reported};

use crate::snapshot::{Condition, ReceiverState, ReceiverStatus, Verdict};
use crate::words::seconds;

impl ReceiverStatus {
    fn of(progress: &ReceiverProgress) -> Self {
        let report = progress.report;
        let state = match (progress.health, report.state, progress.silent_for) {
            (ReceiverHealth::Stopped, ..) | (_, Reported::Stopped, _) => ReceiverState::Stopped,
            (.., Some(_)) => ReceiverState::Absent,
            (_, Reported::LogFull, _) => ReceiverState::LogFull,
            (_, Reported::LogUnavailable, _) => ReceiverState::LogUnavailable,
            (_, Reported::Ready, _) => ReceiverState::Accepting,
        };
        let silence = progress.silent_for.filter(|_| state == ReceiverState::Absent);
        Self {
            id: report.id,
            state,
            absent_seconds: silence.map(|silence| silence.as_secs_f64()),
            refused_requests: report.refused_requests,
            fault_seconds: report.fault_millis as f64 / 1e3,
            uptime_seconds: report.uptime_millis as f64 / 1e3,
        }
    }

    /// A clause that says what is wrong with it, if anything is.
    fn problem(&self) -> Option<String> {
        let what = match self.state {
            ReceiverState::Accepting | ReceiverState::Stopped => return None,
            ReceiverState::LogFull => {
                "refuses requests, because the log of requests or its disk is full"
            }
            ReceiverState::LogUnavailable => {
                "refuses requests, because it cannot write to the log of requests (its own log says why)"
            }
            ReceiverState::Absent => "is dead, paused or cut off from the log of requests",
        };
        Some(format!("receiver {} {what}", self.id))
    }
}

/// All receivers by their ID, without the processes that were replaced.
pub fn statuses(progress: &Progress) -> Vec<ReceiverStatus> {
    let current = progress.receivers.iter().filter(|it| !it.is_replaced);
    let mut statuses = Vec::from_iter(current.map(ReceiverStatus::of));
    statuses.sort_by_key(|it| it.id);
    statuses
}

/// What is wrong with the first of `receivers` that has a problem, and how many more have one.
fn problems<'a>(receivers: impl Iterator<Item = &'a ReceiverStatus>) -> Option<String> {
    let mut problems = receivers.filter_map(ReceiverStatus::problem);
    let first = problems.next()?;
    Some(match problems.count() {
        0 => first,
        more => format!("{first}, and {more} more receivers have a fault"),
    })
}

/// The verdict, if receivers keep spans out or hold traces back.
pub fn verdict(progress: &Progress) -> Option<Verdict> {
    let receivers = statuses(progress);
    if progress.awaits_receiver {
        let cause = problems(receivers.iter()).unwrap_or("all have stopped".into());
        return Some(Condition::NoReceiver.because(format!(
            "No receiver is accepting spans, and traces wait until one is: {cause}."
        )));
    }
    let is_in_outage = !progress.outage_left.is_zero() && !progress.receivers.is_empty();
    let wait = format!(
        "Traces wait another {} for senders to retry",
        seconds(progress.outage_left.as_secs_f64())
    );
    // After its outage, an absent receiver adds only 10 s to each wait. It then only gets a warning.
    let failing = receivers.iter().filter(|it| is_in_outage || it.state != ReceiverState::Absent);
    if let Some(problem) = problems(failing) {
        let effect = if is_in_outage { &wait } else { "Senders may be dropping spans" };
        return Some(Condition::ReceiverFailing.because(format!("{effect}: {problem}.")));
    }
    let cause = "a receiver has just stalled, refused requests or been restarted";
    is_in_outage.then(|| Condition::ReceiverOutage.because(format!("{wait}, because {cause}.")))
}

/// A sentence about the receivers that are absent.
pub fn warning(receivers: &[ReceiverStatus]) -> Option<String> {
    let absent = receivers.iter().filter(|it| it.state == ReceiverState::Absent);
    Some(format!("Senders must go elsewhere: {}.", problems(absent)?))
}
