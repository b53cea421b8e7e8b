//! Checks what the traces of a store that holds them are called. Nothing that the store has learned counts here.

use std::collections::{BTreeMap, BTreeSet};

use etg_trace::{Completeness, State};

use super::held_output::{Entry, History};
use super::violation::{Checker, Violation, ensure, judge};
use crate::record::Record;
use crate::scenario::Scenario;
use crate::world::{Lack, Role, SdkSpan, lacks};

struct Evidence<'a> {
    histories: Vec<History<'a>>,
    /// What a reader says of each trace, by its [end](Entry::output_bytes) in the output.
    labels: BTreeMap<usize, Completeness>,
}

pub fn check(scenario: &Scenario, record: &Record) -> Result<(), Violation> {
    // Other checkers object to output that was never sent.
    let histories = scenario.world.sdk_traffic.as_ref().map(|_| History::of_all(scenario, record));
    let Some(Ok(histories)) = histories else { return Ok(()) };
    let format = scenario.world.format;
    let traces = histories.iter().flat_map(|it| &it.traces).map(|it| (it.output_bytes, it));
    let items = Vec::from_iter(format.items(&record.otlp_output));
    let label = |((end, trace), items): ((usize, &Entry), &[&[u8]])| {
        let (doubts, is_open_ended) = (trace.doubts, Some(trace.is_open_ended));
        let marks = Completeness { doubts, is_open_ended, is_end_inferred: true, ..<_>::default() };
        (end, marks.with_open_ends(format, items.iter().copied(), &[]))
    };
    let labels = BTreeMap::from_iter(traces).into_iter().zip(items.split(|it| it.is_empty()));
    let labels = labels.map(label).collect();
    let checkers: &[Checker<_>] = &[
        ("complete_means_no_open_end", complete_means_no_open_end),
        ("an_open_end_is_stated_truthfully", an_open_end_is_stated_truthfully),
        ("a_job_without_its_producer_is_marked", a_job_without_its_producer_is_marked),
    ];
    judge(checkers, &Evidence { histories, labels })
}

impl Evidence<'_> {
    /// Fails with the first trace in this `state` of which `holds` is false.
    fn each(
        &self,
        state: State,
        holds: impl Fn(&History, &Entry, &Completeness) -> bool,
    ) -> Result<(), String> {
        self.histories.iter().try_for_each(|history| {
            history.traces.iter().try_for_each(|trace| {
                let label = &self.labels[&trace.output_bytes];
                let is_right = label.state() != state || holds(history, trace, label);
                ensure(is_right, || format!("{history}  is called {:?}", label.headline()))
            })
        })
    }
}

/// Whether `trace` has an open end if consumers link to the messages in `linked`, and no peer is named as silent.
fn has_open_end(history: &History, trace: &Entry, linked: &[usize]) -> bool {
    lacks_of(history, trace, linked).into_iter().any(Lack::is_awaited_at_first)
}

fn lacks_of(history: &History, trace: &Entry, linked: &[usize]) -> BTreeSet<Lack> {
    let unnamed = |span: &SdkSpan| SdkSpan { has_silent_peer: false, ..span.clone() };
    let spans = Vec::from_iter(history.spans.iter().map(unnamed));
    let present = BTreeSet::from_iter(trace.spans.iter().copied());
    lacks(&spans, &present, linked)
}

/// Whether `trace` has a call that got its reply, and no child of that.
fn has_unanswered_call(history: &History, trace: &Entry) -> bool {
    let parents =
        BTreeSet::from_iter(trace.spans.iter().filter_map(|&it| history.spans[it].parent));
    trace.spans.iter().any(|it| history.spans[*it].role == Role::Call && !parents.contains(it))
}

fn complete_means_no_open_end(evidence: &Evidence) -> Result<(), String> {
    evidence.each(State::Complete, |history, trace, _| {
        let links = history.links.iter().filter(|it| it.1 <= trace.read_at);
        !has_open_end(history, trace, &Vec::from_iter(links.map(|it| it.0)))
            && !has_unanswered_call(history, trace)
    })
}

/// A link may have come too early or too late for the store to see it.
fn an_open_end_is_stated_truthfully(evidence: &Evidence) -> Result<(), String> {
    evidence.each(State::OpenEnded, |history, trace, label| {
        (has_open_end(history, trace, &[])
            || has_unanswered_call(history, trace)
            || lacks_of(history, trace, &[]).contains(&Lack::FurtherAttempt))
            && !label.absentees.is_empty()
    })
}

/// Its producer may have left the lookback, so no number of traces shows that there was none.
fn a_job_without_its_producer_is_marked(evidence: &Evidence) -> Result<(), String> {
    evidence.each(State::OpenEnded, |history, trace, _| {
        let spans = trace.spans.iter().map(|&it| &history.spans[it]);
        let mut producers = spans.filter(|it| it.role == Role::Consumer).flat_map(|it| it.parent);
        producers.all(|it| trace.spans.contains(&it))
    })
}
