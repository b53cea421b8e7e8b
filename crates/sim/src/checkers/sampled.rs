//! One checker for each promise about sampled traces. The other checkers demand that error traces are as without them.

use std::collections::{BTreeMap, BTreeSet};

use etg_core::{Export, OutputCounts};
use etg_reference::{PlainSpan, Traffic};
use serde_json::Value;

use super::span_metrics::traffic;
use super::violation::{Violation, ensure, judge};
use crate::record::{Record, Sampled};
use crate::scenario::Scenario;

const ERROR_STATUS: usize = 2;

struct Evidence<'a> {
    scenario: &'a Scenario,
    record: &'a Record,
    sent: BTreeMap<u128, BTreeSet<&'a PlainSpan>>,
    /// Each sampled trace and late record, with its ID and its distinct spans.
    sampled: Vec<(&'a Sampled, u128, BTreeSet<&'a PlainSpan>)>,
    /// The threshold of the policy `slow`.
    slow_millis: Option<u64>,
    /// The percentage of the policy `share`.
    percent: Option<f64>,
}

pub fn check(scenario: &Scenario, record: &Record) -> Result<(), Violation> {
    let Some(stored) = &scenario.layout.analysis.policies else { return Ok(()) };
    let policies = serde_json::from_str::<Value>(stored).expect("they are stored as JSON");
    let setting = |name: &str, pointer| {
        let value = policies["policies"]
            .as_array()?
            .iter()
            .find(|it| it["name"] == name)?
            .pointer(pointer)?;
        value.as_str()?.parse::<f64>().ok()
    };
    let (sent, read) = (traffic(scenario, record), record.sampled.iter());
    let read = Vec::from_iter(read.map(|it| (it, Traffic::of(it.items.iter().map(|it| &it[..])))));
    let sampled = read
        .iter()
        .flat_map(|(it, spans)| spans.traces().into_iter().map(|(id, spans)| (*it, id, spans)));
    judge(
        &[
            ("sampled_spans_were_sent_and_come_once", spans_were_sent_and_come_once),
            ("a_sampled_trace_names_its_policies", a_trace_names_its_policies),
            ("a_sampled_late_record_follows_its_trace", a_late_record_follows_its_trace),
            (
                "a_late_record_is_exported_as_its_trace_is",
                a_late_record_is_exported_as_its_trace_is,
            ),
            ("all_that_a_policy_keeps_is_output", all_that_is_kept_is_output),
        ],
        &Evidence {
            scenario,
            record,
            sent: sent.traces(),
            sampled: sampled.collect(),
            slow_millis: setting("slow", "/latency/threshold_ms").map(|it| it as u64),
            percent: setting("share", "/probabilistic/sampling_percentage"),
        },
    )
}

impl Evidence<'_> {
    fn is_slow(&self, spans: &BTreeSet<&PlainSpan>) -> bool {
        self.slow_millis.is_some_and(|it| Traffic::is_slower_than(spans, it))
    }

    /// The traces whose spans lie further apart than a reach in lines allows, if there is no reach in time.
    fn beyond_the_reach(&self) -> BTreeSet<u128> {
        let (world, mut extents) = (&self.scenario.world, BTreeMap::new());
        let Some(reach) = world.bounds.reach.lines.filter(|_| world.bounds.reach.millis.is_none())
        else {
            return BTreeSet::new();
        };
        for (position, record) in
            world.streams.iter().flat_map(|it| (0_u64..).zip(world.format.items(&it.bytes)))
        {
            for id in Traffic::of([record]).traces().into_keys() {
                let (low, high) = extents.entry(id).or_insert((position, position));
                (*low, *high) = (position.min(*low), position.max(*high));
            }
        }
        extents.into_iter().filter(|(_, (low, high))| high - low > reach).map(|it| it.0).collect()
    }

    fn is_drawn(&self, id: u128) -> bool {
        self.percent.is_some_and(|it| Traffic::is_drawn(id, it))
    }
}

fn spans_were_sent_and_come_once(evidence: &Evidence) -> Result<(), String> {
    evidence.sampled.iter().try_for_each(|(read, id, spans)| {
        let were_sent = evidence.sent.get(id).is_some_and(|sent| spans.is_subset(sent));
        ensure(were_sent && BTreeSet::from_iter(&read.items).len() == read.items.len(), || {
            format!("{id:x} in window {}", read.window)
        })
    })
}

fn a_trace_names_its_policies(evidence: &Evidence) -> Result<(), String> {
    evidence.sampled.iter().filter(|it| !it.0.is_late).try_for_each(|(read, id, spans)| {
        let named = ["slow", "share"].map(|name| read.kept_by.iter().any(|it| it == name));
        let is_requested = evidence.scenario.layout.may_keep() && read.kept_by == ["request"];
        let is_right = is_requested
            || !read.kept_by.is_empty()
                && named == [evidence.is_slow(spans), evidence.is_drawn(*id)];
        ensure(is_right, || format!("{id:x} is kept by {:?}", read.kept_by))
    })
}

fn a_late_record_follows_its_trace(evidence: &Evidence) -> Result<(), String> {
    let mut seen = BTreeSet::new();
    evidence.sampled.iter().try_for_each(|(read, id, _)| {
        ensure(!(seen.insert(id) && read.is_late), || format!("{id:x}"))
    })
}

fn a_late_record_is_exported_as_its_trace_is(evidence: &Evidence) -> Result<(), String> {
    let mut traces = BTreeMap::new();
    evidence.record.exports.iter().try_for_each(|read| {
        let before = traces.insert((read.id, read.is_sampled), read.export);
        let is_resent = evidence.record.offered.iter().any(|it| {
            it.section.is_resent()
                && it.trace as u128 + 1 == read.id.value()
                && it.window < read.window
        });
        let expected = if is_resent { Some(Export::default()) } else { before };
        let is_alike = !read.is_late || expected.is_none_or(|it| it == read.export);
        ensure(is_alike, || format!("{read:?} follows {before:?}"))
    })
}

/// The counts of what the reader has found to be left out of exports.
pub fn not_exported(record: &Record) -> OutputCounts {
    let left_out = || record.exports.iter().filter(|it| !matches!(it.export, Export::Sent(_)));
    let traces = |kind| {
        left_out().filter(|it| !it.is_late && (it.is_sampled, it.export) == kind).count() as u64
    };
    OutputCounts {
        dropped_traces: traces((false, Export::Dropped)),
        traces_over_limit: traces((false, Export::OverLimit)),
        sampled_over_limit: traces((true, Export::OverLimit)),
        unexported_late_records: left_out().filter(|it| it.is_late && !it.is_sampled).count()
            as u64,
        sampled_late_over_limit: left_out().filter(|it| it.is_late && it.is_sampled).count() as u64,
        ..OutputCounts::default()
    }
}

/// A trace that is drawn loses no span, unless it breaks a reach in lines. Of a slow one, that is so for each slow span.
fn all_that_is_kept_is_output(evidence: &Evidence) -> Result<(), String> {
    if evidence.scenario.loses_records() || !evidence.record.saw_end {
        return Ok(());
    }
    let output = BTreeSet::from_iter(evidence.sampled.iter().flat_map(|it| &it.2));
    let healthy =
        evidence.sent.values().filter(|spans| spans.iter().all(|it| it.status != ERROR_STATUS));
    let beyond = evidence.beyond_the_reach();
    healthy.flatten().filter(|it| !beyond.contains(&it.trace_id)).try_for_each(|span| {
        let is_kept = evidence.is_drawn(span.trace_id) || evidence.is_slow(&[*span].into());
        ensure(!is_kept || output.contains(span), || {
            format!("{:.200} of {:x} is missing", span.name, span.trace_id)
        })
    })
}
