//! One checker for each promise about the traces that are kept on request. The other checkers demand that error traces are as without them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use etg_core::{Export, WindowId};
use etg_store::Section;

use super::span_metrics::traffic;
use super::violation::{Violation, ensure, judge};
use crate::record::{Offered, Record};
use crate::scenario::Scenario;
use crate::world::SdkSpan;

/// The leader learns of a request within this time, and the lookback moves on meanwhile.
const NOTICE: Duration = Duration::from_millis(1_500);

struct Evidence<'a> {
    scenario: &'a Scenario,
    record: &'a Record,
    traces: &'a [Vec<SdkSpan>],
    /// Each trace that is to be kept, and from when. A link asks for that once its error trace is read.
    requests: Vec<(Duration, usize)>,
    /// The traces to which an error trace links, and when both that link and an error were due. From then on they may be kept.
    linked: Vec<(Duration, usize)>,
    /// The spans that have entered, by the places of their traces and of themselves.
    entered: BTreeSet<(usize, usize)>,
    offered: BTreeMap<usize, Vec<&'a Offered>>,
    /// The least that the settings ever have.
    lookback: Duration,
}

pub fn check(scenario: &Scenario, record: &Record) -> Result<(), Violation> {
    let Some(sdk) = scenario.world.sdk_traffic.as_ref().filter(|_| scenario.layout.may_keep())
    else {
        return Ok(());
    };
    let (mut offered, mut requests) = (BTreeMap::<_, Vec<_>>::new(), record.kept.clone());
    for it in &record.offered {
        offered.entry(it.trace).or_default().push(it);
        if scenario.layout.follows_links && it.section == Section::Traces {
            let links = it.spans.iter().filter_map(|&span| sdk.traces[it.trace][span].link);
            requests
                .extend(links.filter(|link| link.0 != it.trace).map(|link| (it.read_at, link.0)));
        }
    }
    let due = |span: &SdkSpan| span.due.into_iter().chain(span.entered()).min();
    let mut linked = Vec::new();
    for it in record.offered.iter().filter(|it| it.section == Section::Traces) {
        let spans = it.spans.iter().map(|&span| &sdk.traces[it.trace][span]);
        let failed_at = spans.clone().filter(|it| it.is_error).filter_map(due).min();
        let link = |span: &SdkSpan| Some((due(span).max(failed_at)?, span.link?.0));
        linked.extend(
            spans
                .filter_map(link)
                .filter(|link| scenario.layout.follows_links && link.1 != it.trace),
        );
    }
    let sent = traffic(scenario, record);
    let entered = sent.traces().into_values().flatten();
    let bounds = sdk.changes.iter().map(|it| it.bounds).chain([scenario.world.bounds]);
    let evidence = Evidence {
        scenario,
        record,
        traces: &sdk.traces,
        requests,
        linked,
        entered: entered.map(|it| (it.trace_id as usize - 1, it.span_id as usize - 1)).collect(),
        offered,
        lookback: Duration::from_millis(
            bounds.filter_map(|it| it.behind().millis).min().unwrap_or(0),
        ),
    };
    judge(
        &[
            ("only_what_was_asked_for_is_kept", only_what_was_asked_for_is_kept),
            ("a_kept_trace_comes_once", a_kept_trace_comes_once),
            ("a_resent_trace_repeats_no_span", a_resent_trace_repeats_no_span),
            ("a_kept_trace_is_exported_whole", a_kept_trace_is_exported_whole),
            ("a_kept_trace_without_its_start_is_marked", a_trace_without_its_start_is_marked),
        ],
        &evidence,
    )
}

impl Evidence<'_> {
    fn offered(&self, trace: usize) -> impl Iterator<Item = &Offered> + Clone {
        self.offered.get(&trace).into_iter().flatten().copied()
    }

    /// The spans of `trace` that have entered, each with when it was first due.
    fn spans(&self, trace: usize) -> impl Iterator<Item = (usize, Duration)> + Clone {
        let spans = self.traces.get(trace).into_iter().flatten().enumerate();
        let spans = spans.filter(move |it| self.entered.contains(&(trace, it.0)));
        spans.filter_map(|(place, it)| Some((place, it.due.or(it.entered())?)))
    }

    fn first_listing(&self, trace: usize) -> Option<WindowId> {
        let names = |it: &&etg_span::TraceId| it.value() as usize - 1 == trace;
        let mut plans = self.record.plans.iter();
        plans
            .find(|it| it.table.iter().flat_map(|it| &it.keeping.ids).any(|it| names(&it)))
            .map(|it| it.window)
    }

    /// Whether retention can make the store forget a trace.
    fn may_forget(&self) -> bool {
        let layout = &self.scenario.layout;
        layout.retains() || layout.retention.sampled_age.is_some()
    }

    /// Whether nothing was given up, and the lookback was never cut short for lack of room.
    fn is_intact(&self) -> bool {
        let Self { scenario, record, .. } = self;
        let is_short =
            record.plans.iter().flat_map(|it| &it.table).any(|it| it.kept_millis.is_some());
        !scenario.loses_records() && record.saw_end && record.tables_damaged == 0 && !is_short
    }
}

/// Whether a `resent` trace does not claim a request, and its window has a late record of it that a `drop` policy has left out.
fn has_outgrown_a_drop(record: &Record, resent: &Offered) -> bool {
    let offers = record.offers.iter().flatten();
    let mut own =
        offers.filter(|it| it.window == resent.window && it.id.value() == resent.trace as u128 + 1);
    own.clone().all(|it| !it.notes.is_requested)
        && own.any(|it| it.section == Section::Late && it.notes.export == Export::Dropped)
}

fn only_what_was_asked_for_is_kept(evidence: &Evidence) -> Result<(), String> {
    let has_policies = evidence.scenario.layout.analysis.policies.is_some();
    evidence.record.offered.iter().try_for_each(|it| {
        let is_resent = it.section.is_resent() && !has_outgrown_a_drop(evidence.record, it);
        let needs_request = is_resent || it.section.is_sampled() && !has_policies;
        let mut asked = evidence.requests.iter().chain(&evidence.linked);
        let is_asked_for = asked.any(|&(at, trace)| trace == it.trace && at <= it.read_at);
        ensure(!needs_request || is_asked_for || evidence.scenario.loses_records(), || {
            format!("{it:?}")
        })
    })
}

/// A sampled trace that fails later comes again as an error trace, so each class counts by itself. Retention can make the store
/// forget a trace, but not within its lookback.
fn a_kept_trace_comes_once(evidence: &Evidence) -> Result<(), String> {
    for &(_, trace) in evidence.requests.iter().filter(|_| evidence.is_intact()) {
        for is_sampled in [false, true] {
            let of_class =
                evidence.offered(trace).filter(|it| it.section.is_sampled() == is_sampled);
            let sent = Vec::from_iter(of_class.filter(|it| it.is_sent));
            let is_forgotten = evidence.may_forget()
                && sent.windows(2).any(|it| it[1].read_at > it[0].read_at + evidence.lookback);
            let spans = Vec::from_iter(sent.iter().flat_map(|it| &it.spans));
            let is_once = sent.iter().filter(|it| !it.is_late).count() <= 1
                && BTreeSet::from_iter(&spans).len() == spans.len();
            ensure(is_once || is_forgotten, || format!("{sent:?}"))?;
        }
    }
    Ok(())
}

/// That also goes for the spans which were exported with a sampled trace before it failed.
fn a_resent_trace_repeats_no_span(evidence: &Evidence) -> Result<(), String> {
    let mut sent = BTreeSet::new();
    let is_known = evidence.is_intact() && !evidence.may_forget();
    let offers = evidence.record.offers.iter().flatten();
    for offer in offers.filter(|it| is_known && it.section != Section::Arriving) {
        if !matches!(offer.notes.export, Export::Sent(_)) {
            continue;
        }
        let may_repeat = !offer.section.is_resent();
        for span in &offer.spans {
            let is_new = sent.insert((offer.id, span.hash));
            let is_right = if span.was_sampled { !is_new } else { is_new };
            ensure(is_right || may_repeat, || format!("{span:?} in {offer:?}"))?;
        }
    }
    Ok(())
}

/// Exporters get each span from a lookback before the request to a lookback after it. With receivers, a span may enter long after it
/// was due, so only those from before the request count.
fn a_kept_trace_is_exported_whole(evidence: &Evidence) -> Result<(), String> {
    let reach = evidence.lookback.saturating_sub(NOTICE);
    for &(at, trace) in evidence.requests.iter().filter(|_| evidence.is_intact()) {
        let until = if evidence.scenario.world.has_log() { at } else { at + reach };
        let (offered, listed_in) = (evidence.offered(trace), evidence.first_listing(trace));
        let sent = offered.clone().filter(|it| it.is_sent);
        let is_whole_sent = sent.clone().any(|it| !it.is_late);
        for (span, _) in evidence.spans(trace).filter(|it| at <= it.1 + reach && it.1 <= until) {
            let is_sent = sent.clone().any(|it| it.spans.contains(&span));
            ensure(is_whole_sent && is_sent, || {
                let (spans, offered) =
                    (Vec::from_iter(evidence.spans(trace)), Vec::from_iter(offered.clone()));
                format!(
                    "span {span} of trace {trace}, kept at {at:?} in {listed_in:?}, with {spans:?}, is not in {offered:?}"
                )
            })?;
        }
    }
    Ok(())
}

/// That is known for a second lookback. It is promised for a trace that only a request has brought out.
fn a_trace_without_its_start_is_marked(evidence: &Evidence) -> Result<(), String> {
    let Scenario { layout, world, .. } = evidence.scenario;
    let is_known = evidence.is_intact() && layout.analysis.policies.is_none() && !world.has_log();
    let unmarked = evidence.record.offered.iter().filter(|it| it.doubts.is_empty() && is_known);
    unmarked.filter(|it| it.section == Section::Sampled).try_for_each(|it| {
        let (has, lacks): (Vec<_>, Vec<_>) =
            evidence.spans(it.trace).partition(|span| it.spans.contains(&span.0));
        let first = has.iter().map(|it| it.1).min().unwrap_or_default();
        let is_start = |at: Duration| at < first && it.read_at <= at + 2 * evidence.lookback;
        ensure(!lacks.iter().any(|it| is_start(it.1)), || format!("{it:?} lacks {lacks:?}"))
    })
}
