//! A trace that needs a mark has it, and no other does.

use std::time::Duration;

use etg_core::Doubt;

use super::evidence::{ADOPTION_TIME, Evidence, REMEMBERED, Times, VAGUENESS_MAX};
use crate::checkers::held_output::{Entry, History};
use crate::world::{Lack, SdkSpan};

/// A trace has each span that entered within the reach or the lookback that was in force at that time, before
/// its first error. One that keeps the reach under which it began is whole. Otherwise it is marked.
pub fn what_a_change_of_settings_costs_is_marked(evidence: &Evidence) -> Result<(), String> {
    evidence.each_intact(|history, trace, error| {
        let began = history.entries().map(|(_, at)| at).min().unwrap_or(error);
        let reach = evidence.in_force_at(began).map(|it| it.reach);
        let keeps_reach = history.entries().all(|(_, at)| Some(at - began) <= reach);
        let is_owed = |at: Duration| {
            keeps_reach
                || at <= error
                    && evidence.in_force_at(at).is_some_and(|it| error - at <= it.lookback)
        };
        !trace.doubts.is_empty()
            || history.entries().all(|(number, at)| !is_owed(at) || trace.spans.contains(&number))
    })
}

/// The mark needs a shorter lookback or a short log, and
/// something of this very trace that can have been dropped.
/// Nobody can tell any more whether that was a copy or a link. If the saved tables were damaged too, nobody can
/// tell which traces had anything there.
pub fn a_shortened_lookback_is_marked_truthfully(evidence: &Evidence) -> Result<(), String> {
    let was_shortened = evidence.changes().any(|(_, old, new)| new.lookback < old.lookback);
    evidence.each_intact(|history, trace, error| {
        let last_error = history.errors().last().map_or(error, |it| it.0);
        let has_lost_before = |error: Duration, is_there: &dyn Fn(usize) -> bool| {
            let Times { reach, lookback, .. } = evidence.least(history);
            let kept = if evidence.is_log_short { reach } else { lookback };
            let spans = history
                .entries()
                .filter(|&(it, _)| !is_there(it) || history.spans[it].arrivals.len() > 1);
            let times = spans.chain(history.links.iter().copied()).map(|(_, at)| at);
            times.chain(history.undecodable.iter().copied()).any(|at| at + kept < error)
        };
        let is_true = |has_lost: bool| {
            (was_shortened || evidence.is_log_short)
                && (has_lost || evidence.record.tables_damaged > 0)
        };
        let is_marked = |entry: &&Entry| entry.is_marked(Doubt::LookbackShortened);
        // An ID that retention has forgotten is output again, for a later error.
        let mut marked = history.traces.iter().filter(is_marked);
        marked.all(|output| {
            let error = if std::ptr::eq(output, trace) { error } else { last_error };
            is_true(has_lost_before(error, &|it| output.spans.contains(&it)))
        }) && (trace.is_marked(Doubt::LookbackShortened)
            || !history.late.iter().any(|it| is_marked(&it))
            || is_true(has_lost_before(last_error, &|it| history.has_output(it))))
    })
}

/// The mark needs a change that shortened the reach after the trace began, and so released it sooner.
pub fn a_shortened_reach_is_marked_truthfully(evidence: &Evidence) -> Result<(), String> {
    evidence.each_intact(|history, trace, error| {
        let (began, ended) = history.life().into_inner();
        let has_hurried = |(at, old, new): (Duration, Times, Times)| {
            let adopted = at + ADOPTION_TIME;
            let old_due = error.max(adopted).max(history.last_entry(trace))
                + evidence.most.reach
                + evidence.delay_max().unwrap_or_default();
            let may_be_in_time = began <= adopted + VAGUENESS_MAX && trace.read_at <= old_due;
            new.reach < old.reach
                && at <= trace.read_at
                && (may_be_in_time || !evidence.is_undisturbed(began.min(at)..=ended))
        };
        !trace.is_marked(Doubt::ReachShortened) || evidence.changes().any(has_hurried)
    })
}

/// By the hosts' clocks: a trace is marked if it lacks a span from before its lookback that ended after one of its
/// errors began. It has the mark only if some such span exists, of any trace, or if it does lack an earlier span.
pub fn a_late_error_is_marked_truthfully(evidence: &Evidence) -> Result<(), String> {
    let spans = evidence.traffic.traces.iter().flatten().filter(|span| span.has_clock());
    let mut ends =
        Vec::from_iter(spans.filter_map(|it| Some((it.entered()?, it.clock_times().end))));
    ends.sort_unstable();
    (1..ends.len()).for_each(|place| ends[place].1 = ends[place].1.max(ends[place - 1].1));
    evidence.each_intact(|history, trace, error| {
        let errors = trace.spans.iter().map(|&it| &history.spans[it]).filter(|span| span.is_error);
        let began = errors.map(|span| span.clock_times().start).min().unwrap_or(i64::MAX);
        if trace.is_marked(Doubt::DeliveredLate) {
            let forgotten =
                ends.partition_point(|it| it.0 + evidence.least(history).lookback < error);
            return ends[..forgotten].last().is_some_and(|&(_, ended)| began <= ended)
                || history.entries().any(|(it, at)| at < error && !trace.spans.contains(&it));
        }
        // A clock that is ahead, or a day behind, says nothing about other spans.
        let is_lacking = |(number, at): (usize, Duration)| {
            let (ended, entered) = (history.spans[number].clock_times().end, at.as_millis() as i64);
            let is_credible =
                (entered - REMEMBERED.as_millis() as i64 / 2..=entered).contains(&ended);
            at < error && is_credible && began <= ended && !trace.spans.contains(&number)
        };
        !trace.doubts.is_empty() || !history.entries().any(is_lacking)
    })
}

/// A trace with an open end has the mark. One with the mark has an open end, or a span that was recent
/// when the hold expired.
pub fn an_expired_hold_is_marked_truthfully(evidence: &Evidence) -> Result<(), String> {
    evidence.each_intact(|history, trace, error| {
        if !trace.is_marked(Doubt::HoldExpired) {
            return trace.is_marked(Doubt::TooLargeToHold)
                || !history.is_open(history.lacks(&trace.spans, |at| at <= trace.read_at));
        }
        let seen = evidence.surely_seen(history, trace, error);
        let is_recent = |at: Duration| at + evidence.most.reach + VAGUENESS_MAX >= *seen.end();
        // A copy is taken for its span if that entered before the lookback.
        let may_be_recent = !evidence.is_undisturbed(history.life())
            || !evidence.is_plain(history, error, trace.read_at)
            || is_recent(history.last_entry(trace));
        let mut lacks = history.lacks(&trace.spans, |at| seen.contains(&at));
        lacks.remove(&Lack::PossibleFollowUp);
        history.may_be_open(lacks)
            || evidence.most.holds_beyond(evidence.least(history).reach) && may_be_recent
    })
}

/// The mark needs a missing parent, of an endpoint that has one in another trace. Or it needs a missing span that
/// earlier traces can have excused, or the server span of a call whose peer earlier traces have shown to send those.
/// Or it needs the missing child of a span that always hands work over.
pub fn a_doubtful_excuse_is_marked_truthfully(evidence: &Evidence) -> Result<(), String> {
    let has_parent = |spans: &Vec<SdkSpan>| {
        let mut parents = spans.iter().filter(|it| it.has_shared_endpoint).flat_map(|it| it.parent);
        parents.any(|parent| spans[parent].entered().is_some())
    };
    let has_come = evidence.traffic.traces.iter().any(has_parent);
    evidence.each_intact(|history, trace, error| {
        let seen = evidence.surely_seen(history, trace, error);
        let lacks = history.lacks(&trace.spans, |at| seen.contains(&at));
        !trace.is_marked(Doubt::NotAwaited)
            || has_come && lacks.contains(&Lack::SharedParent)
            || lacks.contains(&Lack::AnsweredCallee)
                && history.may_be_open([Lack::AnsweredCallee].into())
            || lacks.contains(&Lack::UsualFollowUp)
            || history.may_be_excused(lacks)
    })
}

/// Whether the saved tables were damaged, and one of these `spans` began before the end that a clock which is ahead has given a span
/// that entered `before` this time. It may then be a copy from such a clock, and only the lost postings could have told.
fn looks_as_old_as_a_forgotten_span<'a>(
    evidence: &Evidence,
    spans: impl Iterator<Item = &'a SdkSpan>,
    before: Duration,
) -> bool {
    let began = spans.map(|it| it.clock_times().start).min().unwrap_or(i64::MAX);
    let is_ahead = |span: &SdkSpan| {
        let ended = span.clock_times().end;
        span.entered().is_some_and(|at| at < before && began.max(at.as_millis() as i64) < ended)
    };
    let mut all = evidence.traffic.traces.iter().flatten().filter(|it| it.has_clock());
    evidence.record.tables_damaged > 0 && all.any(is_ahead)
}

/// A span began its duration before it entered, at the latest. A stop of the intake uses up no lookback, so a longer span
/// may go without the mark if its trace has the mark for that stop, and all its spans from before its error. So may an older
/// span if its trace has all those and was sampled first, as it then has the lookback of its trigger, or takes its sampled output.
pub fn other_marks_are_truthful(evidence: &Evidence) -> Result<(), String> {
    evidence.each_intact(|history, trace, error| {
        let spans = || trace.spans.iter().map(|&it| &history.spans[it]);
        let is_large = spans().map(|span| span.padding_bytes).sum::<usize>() > 3 << 20;
        let age =
            |span: &SdkSpan| span.duration + error.saturating_sub(span.entered().unwrap_or(error));
        let longest = spans().map(|span| span.duration).max().unwrap_or_default();
        let oldest = spans().map(age).max().unwrap_or_default();
        let is_exact = evidence.is_undisturbed(history.life())
            && evidence.traffic.changes.is_empty()
            && evidence.scenario.world.transactions().next().is_none()
            && spans().all(|span| span.arrivals.len() == 1)
            && error > evidence.most.lookback + evidence.most.reach + 2 * VAGUENESS_MAX;
        let is_length_marked_rightly = match trace.is_marked(Doubt::BeganBeforeLookback) {
            true => {
                let lookback = evidence.least(history).lookback;
                let is_lost = |(it, at)| at + lookback < error && !trace.spans.contains(&it);
                oldest > lookback
                    || history.entries().any(is_lost)
                    || history.undecodable.iter().any(|&at| at + lookback < error)
                    || looks_as_old_as_a_forgotten_span(
                        evidence,
                        spans(),
                        error.saturating_sub(lookback),
                    )
            }
            false => {
                let has_earlier_spans =
                    || history.entries().all(|(it, at)| at > error || trace.spans.contains(&it));
                let layout = &evidence.scenario.layout;
                let may_reach_further = layout.analysis.policies.is_some() || layout.may_keep();
                (longest <= evidence.most.lookback
                    || trace.is_marked(Doubt::ReceiverOutage) && has_earlier_spans())
                    && (!is_exact
                        || oldest <= evidence.most.lookback + 2 * VAGUENESS_MAX
                        || may_reach_further && has_earlier_spans())
            }
        };
        is_length_marked_rightly && (is_large || !trace.is_marked(Doubt::TooLargeToHold))
    })
}

/// A trace has the mark if it would have had the span, had that been decodable. It never has the mark for
/// a span of another trace, for a record that cannot be decoded at all, or for a span that came later.
pub fn an_undecodable_span_marks_just_its_trace(evidence: &Evidence) -> Result<(), String> {
    evidence.each_intact(|history, trace, error| {
        let seen = evidence.surely_seen(history, trace, error);
        trace.is_marked(Doubt::UndecodableSpan)
            || !history.undecodable.iter().any(|at| seen.contains(at))
    })?;
    evidence.each(|History { traces, undecodable, .. }| {
        let mut marked = traces.iter().filter(|it| it.is_marked(Doubt::UndecodableSpan));
        marked.all(|trace| undecodable.iter().any(|&at| at <= trace.read_at))
    })
}
