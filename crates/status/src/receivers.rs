//! The receivers' part of the status: whether spans can get in.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use etg_core::{ReceiverHealth, ReceiverReport, ReceiverState as Reported};
use etg_planner::{LogProgress, Progress, ReceiverProgress, Task};
use tokio::time::Instant;

use crate::snapshot::{Condition, ReceiverState, ReceiverStatus, Verdict};
use crate::words::{seconds, several};

impl ReceiverStatus {
    fn of(progress: &ReceiverProgress, is_stale: bool) -> Self {
        let report = progress.report;
        let state = match (progress.health, report.state, progress.silent_for) {
            (ReceiverHealth::Stopped, ..) | (_, Reported::Stopped, _) => ReceiverState::Stopped,
            // A receiver that senders still use at the end of its drain writes no last report, so that traces wait for them.
            (.., Some(_)) if report.is_draining => ReceiverState::Stopped,
            (.., Some(_)) => ReceiverState::Absent,
            _ if is_stale => ReceiverState::Unknown,
            (_, Reported::RepliesLost, _) => ReceiverState::RepliesLost,
            (_, Reported::LogFull, _) => ReceiverState::LogFull,
            (_, Reported::LogUnavailable, _) => ReceiverState::LogUnavailable,
            (_, Reported::Ready, _) => ReceiverState::Accepting,
        };
        let silence = progress.silent_for.filter(|_| state == ReceiverState::Absent);
        Self {
            id: report.id,
            address: report.answers_at,
            state,
            absent_seconds: silence.map(|silence| silence.as_secs_f64()),
            refused_requests: report.refused_requests,
            fault_seconds: report.fault_millis as f64 / 1e3,
            uptime_seconds: report.uptime_millis as f64 / 1e3,
            is_uncallable: report.answers_at.is_none(),
        }
    }

    /// For a log in a bucket, a sentence that says so if it has started without its port for metrics.
    pub(crate) fn port_warning(&self) -> Option<String> {
        (self.is_uncallable && self.state == ReceiverState::Accepting).then(|| {
            format!(
                "Receiver {} could not listen on its --metrics address when it started, so a load balancer that checks /readyz \
                 there may leave it out. Its log says why. Free that port or give it another, and restart it.",
                self.id
            )
        })
    }

    /// A clause that says what is wrong with it, if anything is.
    fn problem(&self) -> Option<String> {
        let what = match self.state {
            ReceiverState::Accepting | ReceiverState::Stopped | ReceiverState::Unknown => {
                return None;
            }
            ReceiverState::RepliesLost => {
                "has lost touch with its senders: its replies do not reach them"
            }
            ReceiverState::LogFull => {
                "refuses requests, because the log of requests or its disk is full"
            }
            ReceiverState::LogUnavailable => {
                "refuses requests, because it cannot write to the log of requests (its own log says why)"
            }
            ReceiverState::Absent => "is dead, paused or cut off from the log of requests",
        };
        Some(format!("{} {what}", self.name()))
    }

    /// What to call it, with its machine's address if that tells it from others.
    pub fn name(&self) -> String {
        match self.address.map(|it| it.ip()).filter(|it| *it != Ipv4Addr::LOCALHOST) {
            Some(host) => format!("receiver {} ({host})", self.id),
            None => format!("receiver {}", self.id),
        }
    }
}

/// Numbers the receivers in the order of their starts, if their IDs do not tell them apart.
pub fn with_distinct_ids(mut progress: Progress) -> Progress {
    let mut ids = BTreeSet::new();
    let mut running = progress.receivers.iter().filter(|it| !it.is_replaced);
    if !running.all(|it| ids.insert(it.report.id)) {
        progress
            .receivers
            .sort_by_key(|it| (it.is_replaced, it.report.started_at, it.report.process));
        progress.receivers.iter_mut().zip(0..).for_each(|(it, number)| it.report.id = number);
    }
    progress
}

/// All receivers by their ID, without the processes that were replaced.
pub fn statuses(progress: &Progress) -> Vec<ReceiverStatus> {
    // The reports come with the streams' ends.
    let is_stale = progress.waits.iter().any(|wait| {
        let waited = Instant::from_std(wait.since).elapsed();
        wait.task == Task::QueryEnds
            && waited.as_millis() as u64 >= ReceiverReport::SILENCE_MILLIS_MAX
    });
    let current = progress.receivers.iter().filter(|it| !it.is_replaced);
    let mut statuses = Vec::from_iter(current.map(|it| ReceiverStatus::of(it, is_stale)));
    statuses.sort_by_key(|it| it.id);
    statuses
}

/// The warning for a log of requests that has room for only so many seconds of the lookback.
pub fn short_log_warning(kept_seconds: f64) -> String {
    format!(
        "The log of requests has room for only {}, so the lookback is shortened to that. Traces that lose by it \
         are marked lookback_shortened. Raise --log-size, or give the log more of its disk.",
        crate::words::seconds(kept_seconds)
    )
}

/// The warning for a log of requests that would be full after `headroom_seconds` of a fault, unless that is enough for
/// a fault of a minute and the wait for its senders.
pub fn headroom_warning(headroom_seconds: f64) -> Option<String> {
    (headroom_seconds < LogProgress::AMPLE_HEADROOM.as_secs_f64()).then(|| {
        format!(
            "The log of requests has room for only {} more of the present traffic, so a fault of a minute \
             could stop the intake. Raise or leave out --log-size, or give the log more of its disk.",
            seconds(headroom_seconds)
        )
    })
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

/// The verdict, if receivers keep spans out, or if an outage holds traces back.
pub fn verdict(progress: &Progress) -> Option<Verdict> {
    const SLOW_LOG: &str = "collectors have found the log of requests slow or out of reach";
    if let Some(notice) = progress.log.stop_notice() {
        return Some(Condition::NoReceiver.because(notice));
    }
    let receivers = statuses(progress);
    let is_in_outage = !progress.outage_left.is_zero() && !progress.receivers.is_empty();
    let is_log_suspect = is_in_outage && progress.is_source_outage;
    let hint = if is_log_suspect { format!(", and {SLOW_LOG} too") } else { String::new() };
    if progress.awaits_receiver {
        let have_stopped = receivers.iter().all(|it| it.state == ReceiverState::Stopped);
        let otherwise = if have_stopped { "all have stopped" } else { "none has reported lately" };
        let cause = problems(receivers.iter()).unwrap_or(otherwise.into());
        return Some(Condition::NoReceiver.because(format!(
            "No receiver is accepting spans, and traces wait until one is: {cause}{hint}. If none is running, start `etg receiver`."
        )));
    }
    let wait = format!(
        "Traces wait another {} for senders to retry",
        seconds(progress.outage_left.as_secs_f64())
    );
    // After its outage, an absent receiver adds only 18 s to each wait. It then only gets a warning.
    let is_awaited = is_in_outage && !is_log_suspect;
    let failing = receivers.iter().filter(|it| is_awaited || it.state != ReceiverState::Absent);
    if let Some(problem) = problems(failing) {
        let effect = if is_in_outage { &wait } else { "Senders may be dropping spans" };
        return Some(Condition::ReceiverFailing.because(format!("{effect}: {problem}{hint}.")));
    }
    if is_log_suspect {
        return Some(Condition::SourceOutage.because(format!("{wait}, because {SLOW_LOG}.")));
    }
    let cause =
        "a receiver has just stalled, refused requests, lost replies, stopped or been restarted";
    if is_in_outage {
        return Some(Condition::ReceiverOutage.because(format!("{wait}, because {cause}.")));
    }
    if progress.senders.stuck.is_some_and(|it| it.is_stalling) {
        return stuck_senders(progress).map(|it| Condition::ReceiverFailing.because(it));
    }
    if !progress.senders.retries_left.is_zero() {
        return Some(Condition::ReceiverOutage.because(format!(
            "Traces wait up to another {} for the senders of a receiver that had failed, as those may still be backing off.",
            seconds(progress.senders.retries_left.as_secs_f64())
        )));
    }
    if let Some(id) = undeclared_drain(progress) {
        return Some(Condition::ReceiverFailing.because(format!(
            "Receiver {id} is stopping, and traces will then wait 20 s for its senders. If a load balancer moves them all, \
             `etg reconfigure --balanced` spares that."
        )));
    }
    let id = progress.receivers.iter().find(|it| it.is_overdue)?.report.id;
    Some(Condition::ReceiverFailing.because(format!(
        "Traces wait for receiver {id}, which is too slow to report, or has just fallen silent."
    )))
}

/// The ID of a receiver that drains, and whose stop will count as a failure. That delays the traces of the reach before it too.
fn undeclared_drain(progress: &Progress) -> Option<u32> {
    let senders = progress.settings.senders;
    let is_draining =
        |it: &&ReceiverProgress| it.report.is_draining && it.health == ReceiverHealth::Accepting;
    let draining = progress.receivers.iter().find(is_draining)?;
    (!senders.follows_drains() && !senders.leave_failed_receivers()).then_some(draining.report.id)
}

/// The verdict, if traces wait long for the spans in a sender's queue.
pub fn queue_verdict(progress: &Progress) -> Option<Verdict> {
    /// A shorter queue leaves traces within their 10 s.
    const QUEUED_MILLIS_MIN: u64 = 3_000;
    let accepting = progress.receivers.iter().filter(|it| it.health == ReceiverHealth::Accepting);
    let report = accepting.map(|it| it.report).max_by_key(|it| it.queued_millis)?;
    (report.queued_millis >= QUEUED_MILLIS_MIN).then(|| {
        Condition::Backlog.because(format!(
            "Traces wait for a sender of receiver {}, which has {} of spans in its queue. If that does not shrink, have it send \
             larger batches, or more at once.",
            report.id,
            seconds(report.behind_millis as f64 / 1e3)
        ))
    })
}

/// Sentences about the senders that may be stuck at a failed receiver.
pub fn stuck_senders(progress: &Progress) -> Option<String> {
    let stuck = progress.senders.stuck?;
    Some(format!(
        "The receiver of slot {} failed {} ago, and {} that it had served reached no receiver since. Their traces, and all that \
         lack an awaited span, wait for up to another {}, and others may be marked. Start `etg receiver` at its address. If those senders are gone, or have \
         left it, `etg reconfigure --failover 10s` or a shorter `--sender-patience` releases the traces.",
        stuck.slot.0,
        seconds(stuck.waited.as_secs_f64()),
        several(stuck.resources as u64, "sender"),
        seconds(stuck.left.as_secs_f64()),
    ))
}

/// A sentence about the receivers that are absent, or have stopped beside others without that being free.
pub fn absence_warning(progress: &Progress) -> Option<String> {
    let (receivers, senders) = (statuses(progress), progress.settings.senders);
    let absent = problems(receivers.iter().filter(|it| it.state == ReceiverState::Absent));
    if senders.leave_failed_receivers() {
        return Some(format!("Senders must go elsewhere: {}.", absent?));
    }
    let counts = progress.awaits_failover && !senders.follows_drains() && !progress.awaits_receiver;
    let stopped = receivers.iter().find(|it| counts && it.state == ReceiverState::Stopped);
    let has_left_senders = |it: &&ReceiverProgress| {
        let is_lost = it.silent_for.is_some() && it.health != ReceiverHealth::Stopped;
        is_lost && it.report.is_draining && !it.is_replaced && progress.awaits_failover
    };
    let hasty = progress.receivers.iter().find(has_left_senders);
    let hasty = hasty
        .map(|it| format!("receiver {} has stopped before its senders had left it", it.report.id));
    let (problem, flag) = match absent.or(hasty) {
        Some(problem) => (problem, "--failover TIME"),
        None => (format!("receiver {} has stopped", stopped?.id), "--balanced"),
    };
    Some(format!(
        "Senders must go elsewhere: {problem}. Until `etg receiver` runs at its address, and for at most 10 minutes, \
         traces wait 18 s longer and are marked. If a load balancer has moved all senders, `etg reconfigure {flag}` ends that."
    ))
}

/// A sentence about a receiver that senders have used for longer than is declared.
pub fn declaration_warning(progress: &Progress) -> Option<String> {
    /// A load balancer that obeys `/readyz` has dropped a receiver after this long, as a drain assumes by default.
    const BALANCER_MILLIS: u64 = 10_000;
    let senders = progress.settings.senders;
    if let Some(slot) = progress.senders.retried_late.filter(|_| senders.retry_millis.is_some()) {
        return Some(format!(
            "After the receiver of slot {} failed, most of its senders delivered again only much later, which contradicts \
             --sender-retry. Traces can then be partial without a mark. Mend their proxy, or change that with `etg reconfigure`.",
            slot.0
        ));
    }
    let balanced = senders.is_balanced.then_some(("--balanced", BALANCER_MILLIS));
    let (flag, millis) = senders.failover_millis.map(|it| ("--failover", it)).or(balanced)?;
    let last = progress.receivers.iter().max_by_key(|it| it.used_for)?;
    // While none is ready, a load balancer may use them all.
    (last.used_for.as_millis() > millis.into() && !progress.awaits_receiver).then(|| {
        format!(
            "Senders still used receiver {} {} after it had ceased to be ready, which contradicts {flag}. Traces can then be \
             partial without a mark. Mend the load balancer, or change that with `etg reconfigure`.",
            last.report.id,
            seconds(last.used_for.as_secs_f64())
        )
    })
}
