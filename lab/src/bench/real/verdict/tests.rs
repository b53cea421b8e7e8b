//! Plants each kind of fault in a right output, and expects the judge to name just that one.
//!
//! The right output is made from a real tape with OpenTelemetry's own message types, so it shares no
//! decoding with the judge.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use etg_traffic::{Encoding, Settings};
use libdeflater::Decompressor;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest as Item;
use opentelemetry_proto::tonic::common::v1::KeyValue;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span};
use prost::Message;

use super::*;
use crate::bench::real::demands::Layer;
use crate::bench::real::ledger::Ledger;
use crate::bench::real::wire::Packing;
use crate::bench::real::{backend, reader, tape};

const PRINTED_AT: Duration = Duration::from_secs(100);

#[derive(Clone)]
struct Run {
    expected: Expected,
    endless: HashSet<TraceId>,
    /// Longest first, which is the leaked trace.
    traces: Vec<Vec<Item>>,
    healthy: Vec<Item>,
    late_records: Vec<Vec<Item>>,
    log: String,
}

fn span(item: &Item) -> &Span {
    &item.resource_spans[0].scope_spans[0].spans[0]
}

fn is_error(item: &Item) -> bool {
    let tags = span(item).attributes.iter().filter(|attribute| attribute.key == "error");
    let truths = [Value::BoolValue(true), Value::StringValue("true".into())];
    tags.filter_map(|tag| tag.value.clone()?.value).any(|value| truths.contains(&value))
        || span(item).status.as_ref().is_some_and(|status| status.code == 2)
}

fn items_of(request: Item) -> Vec<Item> {
    let mut items = Vec::new();
    for mut resource in request.resource_spans {
        for mut scope in std::mem::take(&mut resource.scope_spans) {
            for span in std::mem::take(&mut scope.spans) {
                let scope_spans = vec![ScopeSpans { spans: vec![span], ..scope.clone() }];
                let resource_spans = vec![ResourceSpans { scope_spans, ..resource.clone() }];
                items.push(Item { resource_spans });
            }
        }
    }
    items
}

fn read(traces: &[Vec<Item>]) -> Vec<Printed> {
    let mut bytes = Vec::new();
    for trace in traces {
        for item in trace.iter().map(Item::encode_to_vec).chain([Vec::new()]) {
            bytes.extend((item.len() as u32).to_be_bytes());
            bytes.extend(item);
        }
    }
    let mut printed = Vec::new();
    reader::read(&bytes[..], |trace| printed.push(Printed { at: PRINTED_AT, ..trace })).unwrap();
    printed
}

impl Run {
    fn right() -> Self {
        let traffic = Settings {
            format: Encoding::OtlpProto,
            reach_time: Some(Duration::from_secs(5)),
            rate: 2_000,
            spans: 4_000,
            trace_spans: Some(8),
            failing: 0.2,
            leaked: 0.1,
            ..Settings::default()
        };
        let (layer, ledger) =
            (Layer { start_s: 0, traffic: traffic.clone() }, Arc::<Ledger>::default());
        let tape::Recording { tape, .. } =
            tape::record(vec![layer], None, Packing::KafkaRecord, ledger.clone()).unwrap();
        let (mut by_id, mut buffer) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for request in tape.into_iter().flatten() {
            let plain =
                Packing::KafkaRecord.unpack(&request.body, &mut Decompressor::new(), &mut buffer);
            for item in items_of(Item::decode(plain.unwrap()).unwrap()) {
                by_id.entry(span(&item).trace_id.clone()).or_default().push(item);
            }
        }
        by_id.values_mut().for_each(|it| it.sort_by_key(|item| span(item).start_time_unix_nano));
        let (mut traces, mut healthy): (Vec<_>, Vec<_>) =
            by_id.into_values().partition(|trace| trace.iter().any(is_error));
        traces.sort_by_key(|trace| std::cmp::Reverse(trace.len()));
        Self {
            expected: ledger.expected(),
            endless: traffic.endless_trace_ids().collect(),
            traces,
            healthy: healthy.remove(0),
            late_records: Vec::new(),
            log: String::new(),
        }
    }

    fn judge(&self) -> Verdict {
        let marked = Vec::from_iter(reader::marks(&self.log).map(|(id, _)| id));
        let (traces, late_records) = (&read(&self.traces), &read(&self.late_records));
        judge(&self.expected, &self.endless, Output { traces, late_records, marked: &marked })
    }

    /// Sends each trace and each late record to the backend as one request.
    fn judge_at_backend(&self) -> Verdict {
        let (received, now) = (Mutex::default(), Instant::now());
        for items in self.traces.iter().chain(&self.late_records) {
            let message = [0; 5].into_iter().chain(items.iter().flat_map(Item::encode_to_vec));
            backend::take(&received, &Vec::from_iter(message), now).unwrap();
        }
        let received = received.into_inner().unwrap();
        let (traces, marked) = (&received.traces(now), &received.marked());
        judge(&self.expected, &self.endless, Output { traces, late_records: &[], marked })
    }

    fn make_last_span_late(&mut self, trace: usize) {
        self.late_records.push(Vec::from_iter(self.traces[trace].pop()));
    }

    fn mark(&mut self, trace: usize) {
        let id = read(&self.traces[trace..=trace])[0].trace_id;
        self.log += &format!("WARN cat: trace {id:032x} is possibly incomplete: a reason\n");
    }

    fn resource(&mut self) -> &mut ResourceSpans {
        &mut self.traces[1][0].resource_spans[0]
    }
}

#[test]
fn a_right_output_passes_with_a_wait_for_all_but_the_endless_trace() {
    let mut run = Run::right();
    run.make_last_span_late(0);
    run.mark(0);
    let verdict = run.judge();
    assert_eq!(verdict.flaws, BTreeMap::new());
    assert_eq!(verdict.waits.len(), run.traces.len() - 1);
    // The traffic lasts 2 s, and its last spans are exported within a reach of 5 s.
    let waits = PRINTED_AT - Duration::from_secs(7)..PRINTED_AT;
    assert!(verdict.waits.iter().all(|wait| waits.contains(&wait.length)));
}

#[test]
fn each_planted_fault_is_named() {
    type Plant = fn(&mut Run);
    let faults: &[(Flaw, Plant)] = &[
        (Flaw::Missing, |run| _ = run.traces.remove(1)),
        (Flaw::Missing, |run| _ = run.traces.remove(0)),
        (Flaw::Unexpected, |run| run.traces.push(run.healthy.clone())),
        (Flaw::Unexpected, |run| run.late_records.push(run.healthy.clone())),
        (Flaw::Repeated, |run| run.traces.push(run.traces[1].clone())),
        (Flaw::Unsorted, |run| run.traces[1].reverse()),
        (Flaw::Partial, |run| _ = run.traces[1].pop()),
        (Flaw::Partial, |run| _ = run.traces[0].pop()),
        (Flaw::Altered, |run| run.traces[1][0] = run.traces[1][1].clone()),
        (Flaw::Altered, |run| run.late_records.push(run.traces[0][..1].to_vec())),
        (Flaw::Altered, |run| run.resource().scope_spans[0].spans[0].name.push('x')),
        (Flaw::Altered, |run| run.resource().scope_spans[0].schema_url.push('x')),
        (Flaw::Altered, |run| run.resource().resource = None),
        (Flaw::Late, |run| run.make_last_span_late(1)),
        (Flaw::Marked, |run| run.mark(1)),
    ];
    let right = Run::right();
    for (number, (flaw, plant)) in faults.iter().enumerate() {
        let mut run = right.clone();
        plant(&mut run);
        let found =
            Vec::from_iter(run.judge().flaws.into_iter().map(|(flaw, ids)| (flaw, ids.len())));
        assert_eq!(found, [(*flaw, 1)], "fault {number}");
    }
}

#[test]
fn a_dropped_doubled_or_altered_span_is_named_at_the_store_and_at_the_backend() {
    type Plant = fn(&mut Vec<Item>);
    let faults: [(Flaw, Plant); 3] = [
        (Flaw::Partial, |trace| _ = trace.remove(1)),
        (Flaw::Altered, |trace| trace.insert(1, trace[1].clone())),
        (Flaw::Altered, |trace| trace[1].resource_spans[0].scope_spans[0].spans[0].kind ^= 8),
    ];
    let right = Run::right();
    for (flaw, plant) in faults {
        let mut run = right.clone();
        plant(&mut run.traces[1]);
        let flaws = Flaws::from([(flaw, [read(&run.traces[1..2])[0].trace_id].into())]);
        assert_eq!(run.judge().flaws, flaws);
        assert_eq!(run.judge_at_backend().flaws, flaws);
    }
}

#[test]
fn the_backend_takes_pieces_and_repeats_and_sees_through_a_mark() {
    let mut run = Run::right();
    run.make_last_span_late(2);
    run.traces.push(run.traces[3].clone());
    assert_eq!(run.judge_at_backend().flaws, BTreeMap::new());
    let mark = KeyValue { key: "etg.possibly_incomplete".into(), ..KeyValue::default() };
    run.resource().resource.as_mut().unwrap().attributes.push(mark);
    assert_eq!(Vec::from_iter(run.judge_at_backend().flaws.into_keys()), [Flaw::Marked]);
}
