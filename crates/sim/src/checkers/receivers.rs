//! One checker for each promise about receivers themselves, and about the log of requests.

use std::ops::Range;
use std::time::Duration;

use super::violation::{Checker, Violation, ensure, judge};
use crate::fault::{Episode, Fault, Host};
use crate::log_record::{LogRecord, Outcome};
use crate::record::Record;
use crate::scenario::Scenario;

/// A receiver that cannot reach the log refuses a request within this time.
const REFUSAL_TIME: Duration = Duration::from_secs(2);
/// Its readiness is true within this time even if no request comes. Load balancers probe about so often.
const READINESS_TIME: Duration = Duration::from_secs(5);
/// The way to a receiver and back takes at most this long.
const ROUND_TRIP: Duration = Duration::from_millis(4);
/// A message that was lost arrives within this time after its way is free again.
const RETRANSMISSION: Duration = Duration::from_millis(300);
/// A fault can fill the log for 55 s after its end, and the log has stopped within a minute after that.
const STOP_AFTER_FAULT_MAX: Duration = Duration::from_secs(115);
/// Readiness is looked at so often.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

struct Evidence<'a> {
    scenario: &'a Scenario,
    log: &'a LogRecord,
    faults_end: Duration,
}

pub fn check(scenario: &Scenario, record: &Record) -> Result<(), Violation> {
    let checkers: &[Checker<_>] = &[
        ("refuses_promptly_without_the_log", refuses_promptly_without_the_log),
        ("is_not_ready_without_the_log", is_not_ready_without_the_log),
        ("is_ready_after_faults", is_ready_after_faults),
        ("nothing_is_refused", nothing_is_refused),
        ("only_a_fault_stops_the_log", only_a_fault_stops_the_log),
        ("the_log_is_trimmed", the_log_is_trimmed),
        ("the_newest_window_can_be_repaired", the_newest_window_can_be_repaired),
    ];
    let faults_end = record.faults_end.max(record.log.stuck_until);
    let evidence = Evidence { scenario, log: &record.log, faults_end };
    judge(checkers, &evidence)
}

impl Evidence<'_> {
    fn stopped_at(&self) -> Duration {
        self.log.stopped_at.unwrap_or(Duration::MAX)
    }

    fn time_of(&self, episode: &Episode) -> Range<Duration> {
        episode.at..episode.lasts.map_or(self.stopped_at(), |lasts| episode.at + lasts)
    }

    /// Each receiver that cannot write to the log, and for which time.
    fn cut_off(&self) -> impl Iterator<Item = (usize, Range<Duration>)> {
        self.scenario.episodes.iter().flat_map(|episode| {
            let hosts = match &episode.fault {
                Fault::StoreAway(hosts)
                | Fault::StoreFull(hosts)
                | Fault::StoreCut(hosts)
                | Fault::StoreRepliesLost(hosts) => &hosts[..],
                _ => &[],
            };
            hosts.iter().filter_map(|host| match host {
                Host::Receiver(receiver) => Some((*receiver, self.time_of(episode))),
                _ => None,
            })
        })
    }

    /// Whether something keeps the receiver from answering, or senders from hearing it, within `during`.
    fn is_silenced(&self, receiver: usize, during: Range<Duration>) -> bool {
        let host = Host::Receiver(receiver);
        let [paused, vanished, unheard] =
            [Fault::Pause, Fault::Vanish, Fault::RepliesLost].map(|fault| fault(host));
        let faults = [paused, vanished, unheard, Fault::Pause(Host::Senders)];
        self.has_fault(|fault| faults.contains(fault), during)
    }

    /// Whether such a fault is in force within `during`, or ends a retransmission before it.
    fn has_fault(&self, is_it: impl Fn(&Fault) -> bool, during: Range<Duration>) -> bool {
        self.scenario.episodes.iter().any(|episode| {
            let time = self.time_of(episode);
            is_it(&episode.fault)
                && time.start <= during.end
                && during.start <= time.end + RETRANSMISSION
        })
    }

    fn is_ready_at(&self, receiver: usize, time: Duration) -> bool {
        let mut changes = self.log.readiness.get(&receiver).into_iter().flatten();
        changes.rfind(|&&(at, _)| at <= time).is_some_and(|&(_, is_ready)| is_ready)
    }

    fn stays_ready(&self, receiver: usize, during: Range<Duration>) -> bool {
        let mut changes = self.log.readiness.get(&receiver).into_iter().flatten();
        self.is_ready_at(receiver, during.start)
            && changes.all(|&(at, is_ready)| is_ready || !during.contains(&at))
    }
}

fn refuses_promptly_without_the_log(evidence: &Evidence) -> Result<(), String> {
    for (receiver, during) in evidence.cut_off() {
        for attempt in evidence.log.tries.iter().filter(|it| it.receiver == receiver) {
            let deadline = attempt.began + REFUSAL_TIME + ROUND_TRIP;
            let is_owed = during.start <= attempt.began
                && deadline <= during.end
                && !evidence.is_silenced(receiver, attempt.began..deadline);
            let is_kept = attempt.ended <= deadline && attempt.outcome != Outcome::Acknowledged;
            ensure(!is_owed || is_kept, || format!("{attempt:?}, cut off for {during:?}"))?;
        }
    }
    Ok(())
}

fn is_not_ready_without_the_log(evidence: &Evidence) -> Result<(), String> {
    evidence.cut_off().try_for_each(|(receiver, during)| {
        let tries = evidence.log.tries.iter().filter(|it| it.receiver == receiver);
        let refused = tries.filter(|it| matches!(it.outcome, Outcome::Refused(_)));
        let refusals = refused.filter(|it| during.contains(&it.began)).map(|it| it.ended);
        let first_refusal = refusals.min().unwrap_or(Duration::MAX);
        let looks = std::iter::successors(Some(during.start), |&time| Some(time + LOOK_INTERVAL));
        // A receiver can find out nothing while it is paused, and is not ready then either.
        let pause = Fault::Pause(Host::Receiver(receiver));
        let looks = looks.take_while(|&time| time < during.end);
        let looks = looks.filter(|&time| !evidence.has_fault(|it| *it == pause, time..time));
        let is_due = |&(count, time): &(u32, Duration)| {
            count * LOOK_INTERVAL > READINESS_TIME
                || time.saturating_sub(LOOK_INTERVAL) >= first_refusal
        };
        let mut due = (0..).zip(looks).filter(is_due);
        ensure(due.all(|(_, time)| !evidence.is_ready_at(receiver, time)), || {
            let changes = evidence.log.readiness.get(&receiver);
            format!("receiver {receiver}, cut off for {during:?}, had the readiness {changes:?}")
        })
    })
}

/// Senders go only to a receiver that is ready, so it must find out by itself that the log is back.
fn is_ready_after_faults(evidence: &Evidence) -> Result<(), String> {
    let Evidence { scenario, log, .. } = evidence;
    let has_lasting_fault = scenario.episodes.iter().any(|episode| episode.lasts.is_none());
    let is_ready = |receiver| evidence.is_ready_at(receiver, evidence.stopped_at());
    let are_ready = (0..scenario.layout.receivers.len()).all(is_ready);
    ensure(are_ready || has_lasting_fault || scenario.trap.is_some(), || {
        format!("the readiness was {:?}", log.readiness)
    })
}

fn nothing_is_refused(evidence: &Evidence) -> Result<(), String> {
    let Evidence { scenario, log, .. } = evidence;
    if !scenario.limits.refuses_nothing {
        return Ok(());
    }
    let refusal = log.tries.iter().find(|it| matches!(it.outcome, Outcome::Refused(_)));
    ensure(refusal.is_none() && log.dropped.is_empty(), || {
        format!("{refusal:?}, and {} requests were dropped", log.dropped.len())
    })?;
    (0..scenario.layout.receivers.len()).try_for_each(|receiver| {
        let shutdown = Fault::Shutdown(Host::Receiver(receiver));
        let stays_ready = scenario.episodes.iter().any(|episode| episode.fault == shutdown)
            || evidence.stays_ready(receiver, READINESS_TIME..evidence.stopped_at());
        ensure(stays_ready, || format!("the readiness was {:?}", log.readiness))
    })
}

/// The operator ends every stop, so no other checker would notice one.
fn only_a_fault_stops_the_log(Evidence { scenario, log, .. }: &Evidence) -> Result<(), String> {
    let may_stop = scenario.limits.overfills_the_log || scenario.trap.is_some();
    // A fault pins the log until its senders have caught up, and each stop is such a fault too.
    let is_recent = |end: Duration, stop| stop <= end + STOP_AFTER_FAULT_MAX;
    let has_cause = |&stop: &Duration| {
        let is_cause = |it: &Episode| {
            it.at <= stop && it.lasts.is_none_or(|lasts| is_recent(it.at + lasts, stop))
        };
        may_stop
            || scenario.episodes.iter().any(is_cause)
            || log.stops.iter().any(|&earlier| earlier < stop && is_recent(earlier, stop))
    };
    ensure(log.stops.iter().all(has_cause), || format!("it stopped at {:?}", log.stops))
}

fn the_log_is_trimmed(evidence: &Evidence) -> Result<(), String> {
    evidence.log.segments.iter().try_for_each(|(id, segment)| {
        let from = segment.created.max(evidence.faults_end);
        let due = from + evidence.scenario.trimmed_within(evidence.log, from);
        let age_max = evidence.scenario.limits.log_age_max;
        let due = age_max.map_or(due, |age| due.min(segment.created + age));
        ensure(segment.trimmed.is_some_and(|trimmed| trimmed <= due), || {
            let (created, trimmed) = (segment.created, segment.trimmed);
            format!("the segment {id:?} of {created:?} was due at {due:?}, and went at {trimmed:?}")
        })
    })
}

fn the_newest_window_can_be_repaired(evidence: &Evidence) -> Result<(), String> {
    evidence.log.failed_repairs.first().cloned().map_or(Ok(()), Err)
}
