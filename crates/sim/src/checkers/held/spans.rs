//! Which traces and spans are output, how often, and in which order.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use etg_core::Doubt;

use super::evidence::{Evidence, LATE_DELIVERY, Times, VAGUENESS_MAX, hold_expiry};
use crate::checkers::held_output::{Entry, History};
use crate::fault::Fault;
use crate::scenario::Scenario;
use crate::world::lacks;

/// This holds whatever producers do, and whatever is deleted.
pub fn only_sorted_error_traces(evidence: &Evidence) -> Result<(), String> {
    evidence.each(|History { spans, traces, late, snapshots, .. }| {
        let has_error = |entry: &Entry| entry.spans.iter().any(|&it| spans[it].is_error);
        let is_sorted_set = |Entry { spans: numbers, .. }: &Entry| {
            numbers.is_sorted_by_key(|&it| spans[it].start_time)
                && (0..numbers.len()).all(|place| !numbers[..place].contains(&numbers[place]))
        };
        traces.iter().chain(snapshots).all(has_error)
            && traces.iter().chain(snapshots).chain(late).all(is_sorted_set)
            && (late.is_empty() || spans.iter().any(|span| span.is_error))
    })
}

pub fn every_error_trace(evidence: &Evidence) -> Result<(), String> {
    evidence
        .each(|it| it.first_error().is_none() || !it.traces.is_empty() || !evidence.is_intact(it))
}

/// This holds around gaps too, and however late an error comes.
pub fn no_second_trace(evidence: &Evidence) -> Result<(), String> {
    evidence.each(|history| match (&history.traces[..], history.first_error()) {
        ([trace, second, ..], _) if !evidence.is_intact(history) => {
            evidence.may_be_given_up(trace, second.read_at)
        }
        ([trace, _, ..], Some(error)) => evidence.may_be_forgotten(history, trace, error),
        _ => true,
    })
}

/// Output that happens to be whole is not enough: the producers could still have added to it.
pub fn never_released_early(evidence: &Evidence) -> Result<(), String> {
    evidence.each_intact(|history, trace, error| {
        let released_from = *evidence.surely_seen(history, trace, error).end();
        trace.read_at >= released_from.min(evidence.scenario.world.ends_at())
    })
}

/// Near a gap, this is promised for a trace that does not have the mark for that.
pub fn never_cut_short(evidence: &Evidence) -> Result<(), String> {
    let lacks_none = |history: &History, trace: &Entry, seen: RangeInclusive<Duration>| {
        history.entries().all(|(number, at)| !seen.contains(&at) || trace.spans.contains(&number))
    };
    evidence.each_intact(|history, trace, error| {
        lacks_none(history, trace, evidence.surely_seen(history, trace, error))
    })?;
    evidence.each(|history| match (&history.traces[..], &history.errors()[..]) {
        ([trace], &[(error, _)]) if !trace.is_marked(Doubt::NearGap) => {
            let until = *evidence.surely_seen(history, trace, error).end();
            lacks_none(history, trace, error.saturating_sub(evidence.least(history).reach)..=until)
        }
        _ => true,
    })
}

/// A trace has the spans that it would have had without the outages, after which producers retry within a reach.
pub fn whole_despite_an_outage(evidence: &Evidence) -> Result<(), String> {
    evidence.each_intact(|history, trace, _| {
        let (spans, Times { reach, lookback, hold, .. }) = (history.spans, evidence.least(history));
        let dues = history.entries().map(|(number, at)| (spans[number].due.unwrap_or(at), number));
        let dues = BTreeSet::from_iter(dues);
        let Some(&(error, _)) = dues.iter().find(|it| spans[it.1].is_error) else { return true };
        // Older spans are not owed. But those that the trace has got announce others, or answer them.
        let older = dues.iter().filter(|it| it.0 + lookback < error).map(|it| it.1);
        let mut present = BTreeSet::from_iter(older.filter(|it| trace.spans.contains(it)));
        let (linked, mut last) = (Vec::from_iter(history.links.iter().map(|it| it.0)), error);
        for &(due, number) in dues.iter().filter(|it| it.0 + lookback >= error) {
            let is_awaited =
                due <= last + reach || history.is_open(lacks(spans, &present, &linked));
            if !is_awaited || due > hold_expiry([reach, hold, lookback], error, last) {
                break;
            }
            present.insert(number);
            last = last.max(due);
        }
        !evidence.scenario.limits.owes_delayed_spans
            || spans.iter().all(|it| it.due.is_none())
            || !evidence.traffic.changes.is_empty()
            || present.iter().all(|it| trace.spans.contains(it))
    })
}

/// A trace without a mark is whole, from the lookback of its first error on. An error that entered after all deletions is
/// output, and no span is output twice.
pub fn a_gap_costs_only_what_it_took(evidence: &Evidence) -> Result<(), String> {
    let Scenario { episodes, limits, layout, .. } = evidence.scenario;
    let deletions = episodes
        .iter()
        .filter(|it| matches!(it.fault, Fault::RecordsDeleted(_) | Fault::SegmentsLost(_)));
    let Some(deleted_at) = deletions.map(|it| it.at).max() else { return Ok(()) };
    evidence.each(|history| {
        let is_whole = |trace: &Entry| {
            let errors = trace.spans.iter().map(|&it| &history.spans[it]).filter(|it| it.is_error);
            let error =
                errors.flat_map(|it| &it.arrivals).map(|it| it.at).max().unwrap_or_default();
            let (first, least) =
                (history.first_error().unwrap_or_default(), evidence.least(history));
            let seen = error.saturating_sub(least.lookback)..=first + least.reach;
            history
                .entries()
                .all(|(number, at)| !seen.contains(&at) || trace.spans.contains(&number))
        };
        let is_output = |&(at, number): &(Duration, usize)| {
            at <= deleted_at + VAGUENESS_MAX || history.has_output(number)
        };
        let is_once = |(number, _): (usize, Duration)| {
            let entries = history.traces.iter().chain(&history.late);
            entries.filter(|entry| entry.spans.contains(&number)).count() <= 1
        };
        !limits.owes_delayed_spans
            || history.traces.iter().all(|it| !it.doubts.is_empty() || is_whole(it))
                && history.errors().iter().all(is_output)
                && (layout.retains() || history.entries().all(is_once))
                && (history.late.is_empty() || !history.traces.is_empty())
    })
}

/// A copy is recognized while the store keeps its trace, and always within the lookback of the copy before it.
pub fn no_span_twice(evidence: &Evidence) -> Result<(), String> {
    evidence.each_intact(|history, trace, error| {
        let is_once = |(number, _): (usize, Duration)| {
            let entries = history.traces.iter().chain(&history.late);
            let mut copies = history.spans[number].arrivals.windows(2);
            entries.filter(|entry| entry.spans.contains(&number)).count() <= 1
                || evidence.may_be_given_up(trace, Duration::MAX)
                    && copies.any(|it| it[1].at - it[0].at > evidence.least(history).lookback)
        };
        evidence.may_be_forgotten(history, trace, error) || history.entries().all(is_once)
    })
}

/// That goes on for as long as each span comes within the lookback of the one before. Without a lookback, it is
/// promised only for the errors themselves.
pub fn no_span_lost_within_the_lookback(evidence: &Evidence) -> Result<(), String> {
    evidence.each_intact(|history, trace, error| {
        let (errors, Times { lookback, has_lookback, .. }) =
            (history.errors(), evidence.least(history));
        let has_lost = evidence.is_log_short && history.has_mark(Doubt::LookbackShortened);
        let is_near = |at: Duration, error: Duration| {
            at.abs_diff(error) <= lookback && (error <= at || !has_lost)
        };
        let entries = BTreeSet::from_iter(history.entries().map(|(_, at)| at));
        let grow = |last: Duration, &at: &Duration| if at <= last + lookback { at } else { last };
        let growing = error..=entries.range(error..).fold(error, grow);
        let late = history.late.iter().flat_map(|it| &it.spans);
        let late = Vec::from_iter(late.filter_map(|&it| match &history.spans[it].arrivals[..] {
            [only] => Some(only.at),
            _ => None,
        }));
        let follows_late = |at| late.iter().any(|&it| (it..=it + lookback).contains(&at));
        let is_owed = |number: usize, at| {
            history.spans[number].is_error
                || has_lookback
                    && (growing.contains(&at)
                        || follows_late(at)
                        || errors.iter().any(|it| is_near(at, it.0)))
        };
        evidence.may_be_forgotten(history, trace, error)
            || history
                .entries()
                .all(|(number, at)| !is_owed(number, at) || history.has_output(number))
    })
}

/// However long after the last error it comes, a span that ended long before is in a late record, if the store
/// has a lookback, and either still keeps the trace or has output it within the senders' patience.
pub fn no_span_lost_that_is_delivered_late(evidence: &Evidence) -> Result<(), String> {
    let late_millis = LATE_DELIVERY.min(evidence.most.lookback / 2).as_millis() as i64;
    let patience = evidence.record.plans.iter().map(|it| it.settings.senders.patience_millis).min();
    let patience = Duration::from_millis(patience.unwrap_or(0));
    evidence.each_intact(|history, trace, error| {
        let is_kept = !evidence.may_be_given_up(trace, Duration::MAX);
        let is_owed = |number: usize, at: Duration| {
            at >= error
                && (is_kept || at <= error + patience)
                && history.spans[number].clock_times().end + late_millis < at.as_millis() as i64
        };
        !evidence.least(history).has_lookback
            || history
                .entries()
                .all(|(number, at)| !is_owed(number, at) || history.has_output(number))
    })
}

/// Without a lookback, only an error that comes after the release leads to late records. They have that error, and
/// spans near it. When a fault has made the store fall behind, it may take up any further error only after the release.
pub fn late_records_follow_their_trace(evidence: &Evidence) -> Result<(), String> {
    evidence.each_intact(|history, trace, error| {
        let (errors, seen) = (history.errors(), evidence.surely_seen(history, trace, error));
        let further = Vec::from_iter(errors.iter().map(|it| it.0).filter(|at| at > seen.end()));
        // The store watches a trace for as long as it keeps the plans that a held trace needs.
        let near = evidence.most.limit()
            + 2 * evidence.most.reach
            + evidence.delay_max().unwrap_or_default();
        let is_allowed = |&span: &usize| {
            let is_near = |at: Duration| {
                further.iter().any(|error| error.abs_diff(at) <= near + VAGUENESS_MAX)
            };
            evidence.most.has_lookback
                || history.spans[span].arrivals.iter().any(|it| is_near(it.at))
                || errors.len() > 1
                    && evidence.has_met_fault(*history.life().end())
                    && !evidence.is_undisturbed(history.life())
        };
        history
            .late
            .iter()
            .all(|it| it.spans.iter().all(is_allowed) && it.output_bytes >= trace.output_bytes)
    })
}

/// Each snapshot adds to the one before it, and the trace has all of the last. An early piece need only add to the last piece.
pub fn snapshots_precede_their_trace(evidence: &Evidence) -> Result<(), String> {
    evidence.each_intact(|history, trace, error| {
        let (before, after): (Vec<_>, Vec<_>) =
            history.snapshots.iter().partition(|it| it.output_bytes < trace.output_bytes);
        let includes = |a: &Entry, b: &Entry| b.spans.iter().all(|span| a.spans.contains(span));
        let adds = |a: &Entry, b: &Entry| !includes(b, a) || a.is_early_piece && !b.is_early_piece;
        before.windows(2).all(|it| includes(it[1], it[0]) && adds(it[1], it[0]))
            && before.last().is_none_or(|last| includes(trace, last))
            && (after.is_empty() || evidence.may_be_forgotten(history, trace, error))
    })
}
