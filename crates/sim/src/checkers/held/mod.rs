//! One checker for each promise about OTLP traces that are held until they are over.
//!
//! The checkers know when each span really entered, and nothing of windows or logical time. A store may
//! notice anything later than it happened, so they reason in one direction only. If a trace comes out
//! unmarked, the store claims that a reach has passed since the last span in it, and so it must contain
//! all that entered until then. If it is marked because the hold has expired, it must contain all that
//! entered during the hold, which each new span starts again. From the first of these it follows that a trace is whole whenever each of
//! its spans comes within a reach of the one before, or while the trace has an open end.
//!
//! If the settings change, a trace is owed the least of those that can have been in force while it was
//! under way. The greatest of the whole run say how long it may wait. What it lacks of the settings under
//! which it began must be marked.

mod evidence;
mod habits;
mod marks;
mod spans;

use std::time::Duration;

use etg_core::{Doubt, OutputCounts};

pub use self::evidence::hold_expiry;
use self::evidence::{Evidence, Times};
use self::habits::*;
use self::marks::*;
use self::spans::*;
use crate::checkers::violation::{Checker, Violation, ensure, judge};
use crate::record::Record;
use crate::scenario::Scenario;
use crate::world::SdkTraffic;

pub fn check(scenario: &Scenario, record: &Record) -> Result<(), Violation> {
    let evidence = Evidence::new(scenario, record)
        .map_err(|detail| Violation::new("only_what_was_sent", detail))?;

    let checkers: &[Checker<_>] = &[
        ("only_sorted_error_traces", only_sorted_error_traces),
        ("every_error_trace", every_error_trace),
        ("no_second_trace", no_second_trace),
        ("never_released_early", never_released_early),
        ("never_cut_short", never_cut_short),
        ("whole_despite_an_outage", whole_despite_an_outage),
        ("a_gap_costs_only_what_it_took", a_gap_costs_only_what_it_took),
        ("no_span_twice", no_span_twice),
        ("no_span_lost_within_the_lookback", no_span_lost_within_the_lookback),
        ("no_span_lost_that_is_delivered_late", no_span_lost_that_is_delivered_late),
        ("what_a_change_of_settings_costs_is_marked", what_a_change_of_settings_costs_is_marked),
        ("a_shortened_lookback_is_marked_truthfully", a_shortened_lookback_is_marked_truthfully),
        ("a_shortened_reach_is_marked_truthfully", a_shortened_reach_is_marked_truthfully),
        ("a_late_error_is_marked_truthfully", a_late_error_is_marked_truthfully),
        ("late_records_follow_their_trace", late_records_follow_their_trace),
        ("an_expired_hold_is_marked_truthfully", an_expired_hold_is_marked_truthfully),
        ("a_doubtful_excuse_is_marked_truthfully", a_doubtful_excuse_is_marked_truthfully),
        ("no_habit_marks_a_whole_trace", no_habit_marks_a_whole_trace),
        ("habits_are_learned", habits_are_learned),
        ("other_marks_are_truthful", other_marks_are_truthful),
        ("an_undecodable_span_marks_just_its_trace", an_undecodable_span_marks_just_its_trace),
        ("snapshots_precede_their_trace", snapshots_precede_their_trace),
        ("output_is_counted", output_is_counted),
        ("wait_is_bounded", wait_is_bounded),
        ("open_ends_are_shown_promptly", open_ends_are_shown_promptly),
        ("early_pieces_are_prompt", early_pieces_are_prompt),
    ];
    judge(checkers, &evidence).map_err(|Violation { checkers, detail }| {
        let SdkTraffic { hold, undecodable, changes, .. } = evidence.traffic;
        let settings = Times::new(scenario.world.bounds, *hold);
        Violation {
            checkers,
            detail: format!("{detail}  with {settings:?}, {changes:?}, {undecodable:?}"),
        }
    })
}

/// The longest that a trace waited after it was over or its hold had expired, plus the reach.
pub fn longest_wait(scenario: &Scenario, record: &Record) -> Duration {
    let Ok(evidence) = Evidence::new(scenario, record) else { return Duration::ZERO };
    let wait =
        |history| evidence.delay(history).unwrap_or_default() + evidence.least(history).reach;
    evidence.histories.iter().map(wait).max().unwrap_or_default()
}

fn output_is_counted(evidence: &Evidence) -> Result<(), String> {
    let traces = || evidence.histories.iter().flat_map(|history| &history.traces);
    let late = || evidence.histories.iter().flat_map(|history| &history.late);
    let read = OutputCounts {
        // The reader does not see what these count.
        sampled_bytes: evidence.record.counts.sampled_bytes,
        resent_traces: evidence.record.offered.iter().filter(|it| it.section.is_resent()).count()
            as u64,
        linked_traces: evidence.record.counts.linked_traces,
        shed_traces: evidence.record.counts.shed_traces,
        by_rule: evidence.record.counts.by_rule,
        by_policy: evidence.record.counts.by_policy,
        traces: traces().count() as u64,
        late_records: late().count() as u64,
        late_spans: late().map(|it| it.spans.len() as u64).sum(),
        possibly_incomplete: traces().filter(|it| !it.doubts.is_empty()).count() as u64,
        open_ended: traces().filter(|it| it.doubts.is_empty() && it.is_open_ended).count() as u64,
        by_doubt: Doubt::ALL.map(|doubt| traces().filter(|it| it.is_marked(doubt)).count() as u64),
        sampled_traces: evidence.record.sampled.iter().filter(|it| !it.is_late).count() as u64,
        sampled_late_records: evidence.record.sampled.iter().filter(|it| it.is_late).count() as u64,
        ..super::sampled::not_exported(evidence.record)
    };
    let counts = evidence.record.counts;
    ensure(counts == read, || format!("{counts:?} was reported, and {read:?} was read"))
}

/// This covers traces that fall due on silent streams, and shows that copies do not prolong a hold.
fn wait_is_bounded(evidence: &Evidence) -> Result<(), String> {
    evidence.each(|history| evidence.delay(history) <= evidence.delay_max())
}

/// With `--early`, each span of a trace is offered as promptly as traces are output, once a reach has passed without a further one.
/// While the trace keeps growing, that may take up to 10 s longer.
fn early_pieces_are_prompt(evidence: &Evidence) -> Result<(), String> {
    let is_early = evidence.scenario.layout.exports_early_from == Some(0);
    let Some(delay_max) = evidence.delay_max().filter(|_| is_early) else { return Ok(()) };
    evidence.each_intact(|history, trace, error| {
        let is_prompt = |(span, at): (usize, Duration)| {
            let (from, wait) = (at.max(error), evidence.most.reach + delay_max);
            let has_grown = history.entries().any(|(_, it)| from < it && it <= from + wait);
            let due =
                from + wait + if has_grown { Duration::from_secs(10) } else { Duration::ZERO };
            let offers = history.snapshots.iter().filter(|it| it.is_early_piece).chain([trace]);
            let offered = offers.filter(|it| it.spans.contains(&span)).map(|it| it.read_at).min();
            offered.is_none_or(|it| it <= due)
        };
        !evidence.always_holds(history)
            || !evidence.is_plain(history, error, trace.read_at)
            || history.entries().all(is_prompt)
    })
}

/// A trace that has an open end when its reach has passed is shown as promptly as others are output.
fn open_ends_are_shown_promptly(evidence: &Evidence) -> Result<(), String> {
    let Some(delay_max) = evidence.delay_max() else { return Ok(()) };
    evidence.each_intact(|history, trace, error| {
        let (from, until) =
            (error + evidence.least(history).reach, error + evidence.most.reach + delay_max);
        let events = history.entries().chain(history.links.iter().copied()).map(|(_, at)| at);
        let mut times = events.filter(|at| (from..=until).contains(at)).chain([from]);
        let is_owed = times.all(|time| history.is_open(history.lacks_at(time)))
            && evidence.is_plain(history, error, until);
        !is_owed || history.snapshots.iter().chain([trace]).any(|it| it.read_at <= until)
    })
}
