//! Spans of over 16 MiB, which are kept with their longest values cut.

use etg_otlp::proto::common::v1::{AnyValue, KeyValue, any_value};
use etg_otlp::proto::trace::v1::span::Event;
use etg_otlp::proto::trace::v1::{ResourceSpans, ScopeSpans, Span};
use etg_span::Format;
use prost::Message;

use crate::harness::World;
use crate::otlp::{record, span};

fn attribute(key: &str, text: String) -> KeyValue {
    let value = Some(AnyValue { value: Some(any_value::Value::StringValue(text)) });
    KeyValue { key: key.into(), value, ..KeyValue::default() }
}

/// A request without its framing. Trace 1 has a vast value, and fails by the attribute after that. Trace 2 fails in a span with very
/// many events, and trace 3 in small spans before, between and after those.
pub fn request_with_giants(format: Format) -> Vec<u8> {
    let attributes =
        vec![attribute("body", "é".repeat(9 << 20)), attribute("error", "true".into())];
    let event = Event { attributes: vec![attribute("row", "x".repeat(200))], ..Event::default() };
    let spans = vec![
        span(3, 1, "before", true),
        Span { attributes, ..span(1, 1, "vast value", false) },
        span(3, 2, "between", true),
        Span { events: vec![event; 90_000], ..span(2, 1, "many events", true) },
        span(3, 3, "after", true),
        span(1, 2, "sibling", false),
    ];
    let scope_spans = vec![ScopeSpans { spans, ..ScopeSpans::default() }];
    let resource_spans = vec![ResourceSpans { scope_spans, ..ResourceSpans::default() }];
    let request = etg_otlp::ExportTraceServiceRequest { resource_spans };
    match format {
        Format::OtlpJson => serde_json::to_vec(&request).unwrap(),
        _ => request.encode_to_vec(),
    }
}

/// Checks that the store has the traces of [`request_with_giants`], and that just the two with a giant are marked.
#[track_caller]
pub fn assert_has_giants(world: &World) {
    let mut cat = world.etg("cat --store store --format otlp-json");
    let json = String::from_utf8(cat.succeeds().stdout()).unwrap();
    for (trace, spans, is_marked) in [(1, 2, true), (2, 1, true), (3, 3, false)] {
        let id = format!("{trace:032x}");
        assert_eq!(json.matches(&id).count(), spans, "trace {trace}");
        assert_eq!(cat.stderr().contains(&format!("{id} is possibly incomplete")), is_marked);
    }
    assert!(json.contains("éé [etg: cut from 18874368 bytes]"));
    assert_eq!(json.matches(r#""row""#).count(), 1024);
}

#[test]
fn a_span_of_over_16_mib_is_output_with_its_values_cut_and_its_trace_marked() {
    for (format, reach) in
        [(Format::OtlpProto, "--reach 1"), (Format::OtlpJson, "--reach-time 300ms")]
    {
        let world = World::new(1);
        format.frame(&request_with_giants(format), |bytes| world.append(0, bytes));
        let budgets = "--memory 64MiB --assembler-memory 64MiB";
        let log = world
            .up(&format!("--input {format} --collectors 1 {budgets} {reach}"))
            .succeeds()
            .stderr();
        assert!(log.contains("kept with its longest values cut"), "{log}");
        world.stored("part").iter().for_each(|part| std::fs::remove_file(part).unwrap());
        world.etg("repair --streams streams --store store").succeeds();
        assert_has_giants(&world);
        let verdict = world.etg("verify --streams streams --store store").succeeds().stdout();
        let verdict = String::from_utf8(verdict).unwrap();
        assert!(verdict.contains("2 traces with a span of over 16 MiB"), "{verdict}");
    }
}

#[test]
fn a_span_with_a_vast_name_or_key_is_output_with_that_cut() {
    let (world, format, vast) = (World::new(1), Format::OtlpProto, "x".repeat(17 << 20));
    let keyed = Span { attributes: vec![attribute(&vast, "v".into())], ..span(2, 1, "op", true) };
    world.append(0, record(format, &[span(1, 1, &vast, true), keyed, span(3, 1, "op", true)]));
    world.up(&format!("--input {format} --collectors 1 --memory 64MiB")).succeeds();
    let marks = world.etg("cat --store store --format items").succeeds().stderr();
    let is_marked = |trace: u8| marks.contains(&format!("{trace:032x} is possibly incomplete"));
    assert_eq!([1, 2, 3].map(is_marked), [true, true, false]);
    assert_eq!(world.json("status")["counts"]["traces"], 3);
    world.etg("verify --streams streams --store store").succeeds();
}

/// Runs a record of so many `spans`, of which one in `one_fails_in` fails, and a small one after it. Each trace has a span
/// in either half of the record.
fn assert_dense_record_is_output(spans: u128, one_fails_in: u128, flags: &str) {
    let (world, format) = (World::new(1), Format::OtlpProto);
    let one = |number: u128| {
        let trace = 1 + number % (spans / 2);
        span(trace, 1 + (number / (spans / 2)) as u64, "", trace.is_multiple_of(one_fails_in))
    };
    world.append(0, record(format, &Vec::from_iter((0..spans).map(one))));
    world.append(0, record(format, &[span(u128::MAX, 1, "after", true)]));
    world.up(&format!("--input {format} --collectors 1 {flags}")).succeeds();
    let traces = (spans / 2 / one_fails_in + 1) as u64;
    assert_eq!(world.json("status")["counts"]["traces"], traces, "the record is skipped");
    world.etg("verify --streams streams --store store").succeeds();
}

#[test]
fn a_short_record_may_have_over_300_000_spans() {
    assert_dense_record_is_output(310_000, 1_000, "--memory 64MiB");
}

#[test]
fn with_a_reach_in_time_a_record_may_have_over_a_million_spans() {
    assert_dense_record_is_output(1_200_000, 1_000, "--memory 64MiB --reach-time 300ms --hold 0s");
}

#[test]
fn with_a_reach_in_time_a_record_may_have_over_300_000_errors() {
    assert_dense_record_is_output(310_000, 1, "--reach-time 300ms --hold 0s");
}

#[test]
fn with_a_reach_in_lines_a_record_may_have_over_a_million_spans() {
    assert_dense_record_is_output(1_200_000, 1_000, "--memory 64MiB");
}
