//! Streams of OTLP records, in protobuf and in JSON.

use std::collections::BTreeSet;

use etg_harness::proc;
use etg_otlp::ExportTraceServiceRequest;
use etg_otlp::proto::trace::v1::{ResourceSpans, ScopeSpans, Span, Status};
use etg_span::Format;
use prost::Message;
use serde_json::{Value, json};

use crate::capture::Capture;
use crate::harness::{Process, SMALL_BUDGET_BYTES, World, noise, wait_for};

const BOTH: [Format; 2] = [Format::OtlpProto, Format::OtlpJson];
const RECORD_BYTES_MAX: usize = 16 << 20;

pub fn span(trace: u128, start: u64, name: &str, fails: bool) -> Span {
    Span {
        trace_id: trace.to_be_bytes().into(),
        start_time_unix_nano: start,
        name: name.into(),
        status: fails.then(|| Status { message: "no seats".into(), code: 2 }),
        ..Span::default()
    }
}

fn request(format: Format, spans: &[Span]) -> Vec<u8> {
    request_under(format, "v1", spans)
}

fn request_under(format: Format, schema_url: &str, spans: &[Span]) -> Vec<u8> {
    if format == Format::OtlpProto {
        let scope_spans = vec![ScopeSpans { spans: spans.into(), ..ScopeSpans::default() }];
        let group = ResourceSpans { scope_spans, schema_url: schema_url.into(), resource: None };
        return ExportTraceServiceRequest { resource_spans: vec![group] }.encode_to_vec();
    }
    let spans = spans.iter().map(|span| {
        let id: String = span.trace_id.iter().map(|byte| format!("{byte:02X}")).collect();
        let status = span.status.as_ref().map(|status| json!({"code": 2, "message": status.message}));
        json!({"traceId": id, "startTimeUnixNano": span.start_time_unix_nano, "name": span.name, "status": status})
    });
    let group =
        json!({"scopeSpans": [{"spans": spans.collect::<Vec<_>>()}], "schemaUrl": schema_url});
    json!({"resourceSpans": [group]}).to_string().into()
}

fn framed(format: Format, record: &[u8]) -> Vec<u8> {
    let mut framed = Vec::new();
    format.frame(record, |bytes| framed.extend(bytes));
    framed
}

pub fn record(format: Format, spans: &[Span]) -> Vec<u8> {
    framed(format, &request(format, spans))
}

/// A record of over 16 MiB that cannot be divided into spans.
pub fn garbled_giant(format: Format) -> Vec<u8> {
    framed(format, &vec![0x0f; RECORD_BYTES_MAX + 1])
}

/// A record of exactly `bytes`, nearly all in the name of one failing span, and hard to compress.
/// The name depends on `seed`.
pub fn giant_record(format: Format, trace: u128, seed: u64, bytes: usize) -> Vec<u8> {
    let mut name: String =
        (0..bytes as u64 / 16).map(|n| format!("{:016x}", noise(n, seed))).collect();
    let excess = request(format, &[span(trace, 1, &name, true)]).len() - bytes;
    name.truncate(name.len() - excess);
    record(format, &[span(trace, 1, &name, true)])
}

/// Holds the store against the reference, and returns its traces.
#[track_caller]
fn verified(world: &World) -> Vec<Value> {
    world.etg("verify --streams streams --store store").succeeds();
    let json = world.etg("cat --store store --format otlp-json").succeeds().stdout();
    Format::OtlpJson.items(&json).map(|line| serde_json::from_slice(line).unwrap()).collect()
}

fn spans_of(trace: &Value) -> Vec<&Value> {
    fn list<'a>(value: &'a Value, key: &str) -> &'a [Value] {
        value[key].as_array().unwrap()
    }
    let scopes = list(trace, "resourceSpans").iter().flat_map(|group| list(group, "scopeSpans"));
    scopes.flat_map(|scope| list(scope, "spans")).collect()
}

fn names(trace: &Value) -> Vec<&str> {
    spans_of(trace).iter().map(|span| span["name"].as_str().unwrap()).collect()
}

/// Ends the streams, and watches every node's peak memory until the work is done.
#[track_caller]
fn finish_within_budget(world: &World, up: &mut Process) {
    let nodes = world.nodes();
    world.end_streams();
    wait_for("the end of the work", || {
        for node in &nodes {
            let peak_bytes = node.peak_memory_bytes().unwrap_or(0);
            assert!(peak_bytes <= SMALL_BUDGET_BYTES, "{} took {peak_bytes} bytes", node.role);
        }
        (!up.is_running()).then_some(())
    });
    up.succeeds();
}

fn up_small(world: &World, format: Format) -> Process {
    let budgets = "--memory 64MiB --assembler-memory 64MiB --no-restart";
    world.up_live(&format!("--input {format} --collectors 1 {budgets}"))
}

#[test]
fn ties_go_by_stream_then_position_then_place_in_the_record() {
    for format in BOTH {
        let world = World::new(2);
        let of = |start, name| span(1, start, name, name == "d");
        world.append(0, record(format, &[of(5, "c"), span(2, 1, "healthy", false), of(5, "b")]));
        world.append(
            0,
            [framed(format, &[]), record(format, &[of(5, "a"), of(6, "last")])].concat(),
        );
        world.append(1, record(format, &[of(5, "d"), of(4, "first")]));
        world.up(&format!("--input {format} --collectors 2 --reach 2")).succeeds();
        let traces = verified(&world);
        assert_eq!(
            traces.iter().map(names).collect::<Vec<_>>(),
            [["first", "c", "b", "a", "d", "last"]]
        );
        let tree = world.etg("cat --store store").succeeds().stdout();
        assert!(String::from_utf8(tree).unwrap().contains(" d: no seats"));
        assert!(world.up("--reach 2").fails().contains(&format!("--input {format}")));
    }
}

#[test]
fn unknown_fields_are_kept_at_every_level() {
    let world = World::new(1);
    let span = r#"{"z":4,"traceId":"000000000000000000000000000000AB","status":{"code":"STATUS_CODE_ERROR"}}"#;
    world.append(
        0,
        format!(
            r#"{{"resourceSpans":[{{"x":2,"scopeSpans":[{{"spans":[{span}],"y":3}}]}}],"w":1}}"#
        ),
    );
    world.up("--input otlp-json --collectors 1").succeeds();
    let expected = format!(
        r#"{{"resourceSpans":[{{"x":2,"scopeSpans":[{{"y":3,"spans":[{span}]}}]}}],"w":1}}"#
    );
    let output = world.etg("cat --store store --format otlp-json").succeeds().stdout();
    assert_eq!(String::from_utf8(output).unwrap(), expected + "\n");
}

#[test]
fn spans_in_the_field_of_old_versions_are_read_like_any_others() {
    use prost::encoding::{bytes, message};

    let mut scope = Vec::new();
    bytes::encode(1, &b"\x0a\x03lib".to_vec(), &mut scope);
    message::encode(2, &span(0xab, 1, "old", true), &mut scope);
    let (mut resource, mut protobuf) = (Vec::new(), Vec::new());
    bytes::encode(1000, &scope, &mut resource);
    bytes::encode(1, &resource, &mut protobuf);
    let json = json!({"resourceSpans": [{"instrumentationLibrarySpans": [{
        "instrumentationLibrary": {"name": "lib"},
        "spans": [{"traceId": format!("{:032x}", 0xab), "name": "old", "status": {"code": 2}}],
    }]}]});
    for (format, old) in BOTH.into_iter().zip([protobuf, json.to_string().into()]) {
        let world = World::new(1);
        world.append(0, framed(format, &old));
        world.up(&format!("--input {format} --collectors 1")).succeeds();
        let traces = verified(&world);
        assert_eq!(traces.iter().map(names).collect::<Vec<_>>(), [["old"]]);
        assert_eq!(traces[0]["resourceSpans"][0]["scopeSpans"][0]["scope"]["name"], "lib");
    }
}

#[test]
fn a_span_that_was_sent_again_is_output_once() {
    for format in BOTH {
        let world = World::new(2);
        let [a, b] = ["a", "b"].map(|name| span(1, 1, name, true));
        world.append(0, record(format, &[a.clone(), b.clone(), a.clone()]));
        world.append(1, record(format, &[b, a]));
        world.up(&format!("--input {format} --collectors 2")).succeeds();
        assert_eq!(verified(&world).iter().map(names).collect::<Vec<_>>(), [["a", "b"]]);
    }
}

#[test]
fn what_is_bad_is_reported_and_stops_nothing() {
    for format in BOTH {
        let world = World::new(1);
        let whole = request(format, &[span(1, 1, "in a broken record", true)]);
        // A whole request in JSON is read whatever follows it on its line, so that one is broken before its last brace.
        let (start, end) = whole.split_at(whole.len() - usize::from(format == Format::OtlpJson));
        world.append(0, framed(format, &[start, b"\x0f", end].concat()));
        world.append(0, record(format, &[span(0, 1, "no ID", true), span(1, 2, "good", true)]));
        world.append(0, garbled_giant(format));
        world.append(0, record(format, &[span(1, 3, "after", false)]));
        world.append(0, &framed(format, &whole)[..20]);
        let log = world.up(&format!("--input {format} --collectors 2")).succeeds().stderr();
        for report in ["0: it is not", "1: one of its spans", "2: it is longer", "4: "] {
            assert!(
                log.contains(&format!("record in stream s00.log at position {report}")),
                "{log}"
            );
        }
        assert_eq!(verified(&world).iter().map(names).collect::<Vec<_>>(), [["good", "after"]]);
    }
}

/// 9,000 spans of 2 kB, as in a Collector's full batch. Trace 1 has a healthy third of them, and trace 2 fails in the very last.
pub fn long_record(format: Format) -> Vec<u8> {
    let name = format!("{}\\\"]}},", "x".repeat(2_000));
    let trace = |number: u64| if number.is_multiple_of(3) { 1 } else { u128::from(9_001 - number) };
    record(format, &Vec::from_iter((0..9_000).map(|it| span(trace(it), it, &name, it == 8_999))))
}

fn span_counts(world: &World) -> Vec<usize> {
    let mut counts = Vec::from_iter(verified(world).iter().map(|trace| names(trace).len()));
    counts.sort_unstable();
    counts
}

#[test]
fn a_record_of_over_16_mib_loses_no_span_and_takes_one_position() {
    for format in BOTH {
        let world = World::new(2);
        world.append(0, record(format, &[span(1, 0, "before", true)]));
        world.append(0, long_record(format));
        world.append(0, record(format, &[span(20_000, 1, "after", true)]));
        world.append(1, record(format, &[span(2, 1, "beside", false)]));
        world.append(1, record(format, &[span(20_000, 2, "beside", false)]));
        let flags = format!("--input {format} --collectors 1 --reach 1 --memory 64MiB");
        assert!(!world.up(&flags).succeeds().stderr().contains("malformed"));
        assert_eq!(span_counts(&world), [2, 2, 3_001]);
        world.stored("part").iter().for_each(|part| std::fs::remove_file(part).unwrap());
        world.etg("repair --streams streams --store store").succeeds();
    }
}

#[test]
fn so_does_one_that_is_still_being_written_and_ends_its_stream() {
    for format in BOTH {
        let (world, long) = (World::new(1), long_record(format));
        world.append(
            0,
            [&record(format, &[span(20_000, 1, "before", true)]), &long[..17 << 20]].concat(),
        );
        let flags =
            format!("--input {format} --collectors 1 --reach-time 300ms --hold 0s --span-metrics");
        let mut up = world.up_live(&flags);
        world.await_traces(&mut up, 1);
        world.append(0, long[17 << 20..].trim_ascii_end());
        world.end_streams();
        up.succeeds();
        assert_eq!(span_counts(&world), [1, 1]);
    }
}

/// The list of over 300,000 errors would not fit one message between nodes.
#[test]
fn a_long_record_may_have_a_million_spans_and_half_as_many_errors() {
    for (one_fails_in, traces) in [(1_000, 1_001), (2, 500_001)] {
        let (world, format) = (World::new(1), Format::OtlpProto);
        let spans = (1..=1_000_000).map(|it| span(it, 1, "op", it % one_fails_in == 0));
        world.append(0, record(format, &Vec::from_iter(spans)));
        world.append(0, record(format, &[span(u128::MAX, 1, "after", true)]));
        let mut up = up_small(&world, format);
        finish_within_budget(&world, &mut up);
        assert_eq!(world.json("status")["counts"]["traces"], traces);
    }
}

#[test]
fn a_record_that_expands_greatly_is_output_whatever_its_own_size() {
    for format in BOTH {
        let world = World::new(1);
        // Only the larger of these records gets a first walk before it is indexed.
        for (trace, count, resource_bytes) in [(1, 1400, 100_000), (2, 50, 3_000_000)] {
            let spans = Vec::from_iter((0..count).map(|start| span(trace, start, "copied", true)));
            let record = request_under(format, &"x".repeat(resource_bytes), &spans);
            world.append(0, framed(format, &record));
        }
        world.append(0, record(format, &[span(3, 1, "after", true)]));
        let log = world.up(&format!("--input {format} --collectors 1")).succeeds().stderr();
        assert!(!log.contains("malformed"), "{log}");
        assert_eq!(span_counts(&world), [1, 50, 1400]);
    }
}

/// All later output waits for these writes, so they must grow with the record, and not with its expansion.
#[test]
fn a_large_resource_is_not_written_once_for_each_of_its_spans() {
    const SPANS: usize = 120;
    let format = Format::OtlpProto;
    let spans = Vec::from_iter((0..SPANS as u64).map(|start| span(1, start, "copied", true)));
    // With a reach in time, only a resource of over 512 KiB is copied.
    let resource: String = (0..75_000).map(|n| format!("{:016x}", noise(n, 0))).collect();
    let crafted = framed(format, &request_under(format, &resource, &spans));
    for reach in ["--reach-time 1s", "--reach 0"] {
        let world = World::new(1);
        let nodes = "--collectors 1 --assemblers 1 --assembler-memory 64MiB --no-restart";
        let _up = world.up_live(&format!("--input {format} {nodes} {reach}"));
        let counters = format!("{}/io", world.assemblers()[0].pid);
        world.append(0, &crafted);
        world.append(0, record(format, &[span(2, 1, "after", true)]));
        world.await_status("both traces", |status| {
            let copies = proc::number(&counters, "wchar:").unwrap() / crafted.len() as u64;
            assert!(copies < 30, "other traces wait for copies of the resource, with {reach}");
            status["counts"]["traces"] == 2
        });
        let json = world.etg("cat --store store --format otlp-json").succeeds().stdout();
        let count = |line| names(&serde_json::from_slice(line).unwrap()).len();
        assert_eq!(Format::OtlpJson.items(&json).map(count).sum::<usize>(), SPANS + 1);
    }
}

/// The page shows no later trace until it has written all that.
#[test]
fn nor_does_the_pages_index_keep_a_large_resource_once_for_each_trace() {
    const TRACES: u64 = 100;
    let (world, format) = (World::new(1), Format::OtlpProto);
    let spans = Vec::from_iter((1..=TRACES).map(|trace| span(trace.into(), 1, "copied", true)));
    let resource: String = (0..75_000).map(|n| format!("{:016x}", noise(n, 0))).collect();
    let crafted = framed(format, &request_under(format, &resource, &spans));
    world.append(0, &crafted);
    world.up(&format!("--input {format} --collectors 1")).succeeds();
    let query = crate::query::Query::start(&world, "");
    query.await_traces(TRACES);
    let folders = std::fs::read_dir(world.path("cache/etg/query")).unwrap().flatten();
    let files = folders.flat_map(|folder| std::fs::read_dir(folder.path()).unwrap().flatten());
    let bytes: u64 = files.filter_map(|file| Some(file.metadata().ok()?.len())).sum();
    let copies = bytes / crafted.len() as u64;
    assert!(copies < 20, "the index has room for {copies} copies of the resource");
}

/// The page decodes all that it is given before it shows a later trace.
#[tokio::test]
async fn nor_is_a_reader_given_a_large_resource_once_for_each_trace() {
    let (world, format) = (World::new(1), Format::OtlpProto);
    let spans = Vec::from_iter((1..=100).map(|trace| span(trace, 1, "copied", true)));
    let crafted = framed(format, &request_under(format, &"r".repeat(1_000_000), &spans));
    world.append(0, &crafted);
    world.up(&format!("--input {format} --collectors 1")).succeeds();
    let store = etg_store::Store::in_folder(&world.path("store")).unwrap();
    let abridge = move |level, fields: &_| etg_otlp::abridge(format, level, fields, &["host.name"]);
    let traces = etg_store::Traces::new(store, format, Default::default());
    let mut traces = traces.with_abridger(etg_store::Abridger::new(abridge));
    let (mut bytes, mut copies) = (0, Vec::new());
    while let etg_store::NextTrace::Trace(piece) = traces.next().await.unwrap() {
        bytes += piece.framed.len();
        for (_, originals) in piece.items_with_originals() {
            copies.extend(originals.iter().cloned());
        }
    }
    copies.dedup_by(|a, b| std::sync::Arc::ptr_eq(a, b));
    bytes += copies.iter().map(|it| it.whole.len()).sum::<usize>();
    let copies = bytes / crafted.len();
    assert!((1..20).contains(&copies), "a reader is given {copies} copies of the resource");
}

/// Each trace has a resource of its own, and two spans under one that all share. They take several times the limit of the index.
#[test]
fn the_page_gives_large_resources_back_for_as_long_as_it_has_their_traces() {
    const TRACES: u64 = 200;
    let resource =
        |seed| String::from_iter((0..20_000).map(|n| format!("{:016x}", noise(n, seed))));
    let shared = resource(0);
    for format in BOTH {
        let world = World::new(1);
        for trace in 1..=TRACES {
            let spans = [1, 2, 3, 4].map(|start| span(trace.into(), start, "copied", true));
            let resources = [&shared, &resource(trace), "small", &shared];
            let under =
                |(resource, span)| framed(format, &request_under(format, resource, &[span]));
            world.append(0, Vec::from_iter(resources.into_iter().zip(spans).flat_map(under)));
        }
        world.up(&format!("--input {format} --collectors 1")).succeeds();
        let query = crate::query::Query::start(&world, "--index-size 16MiB");
        query.await_end();
        let kept = query.search("");
        assert_eq!(kept.len() as u64, TRACES);
        for id in kept {
            let trace = query.get(&format!("/api/v3/traces/{id}"));
            let groups = trace["result"]["resourceSpans"].as_array().unwrap().iter();
            let found = BTreeSet::from_iter(groups.map(|it| it["schemaUrl"].as_str().unwrap()));
            let own = resource(u64::from_str_radix(&id, 16).unwrap());
            assert!(found == BTreeSet::from([&shared, &own, "small"]), "trace {id} in {format}");
        }
    }
}

/// No page has room for both resources, and the spans alternate between them: in one large trace, and in many small ones.
#[test]
fn nor_are_large_resources_whose_spans_alternate_in_the_output() {
    const SPANS: u64 = 100;
    for (format, reach) in
        BOTH.into_iter().flat_map(|it| [(it, "--reach-time 1s"), (it, "--reach 2")])
    {
        let crafted = [0, 1].map(|side| {
            let resource: String =
                (0..50_000).map(|n| format!("{:016x}", noise(n, side))).collect();
            let numbers = (0..SPANS).filter(|number| number % 2 == side);
            let trace = |number: u64| if number < SPANS / 2 { 1 } else { number.into() };
            let spans = Vec::from_iter(numbers.map(|it| span(trace(it), it, "copied", true)));
            framed(format, &request_under(format, &resource, &spans))
        });
        let world = World::new(1);
        let nodes = "--collectors 1 --assemblers 1 --assembler-memory 64MiB --no-restart";
        let mut up = world.up_live(&format!("--input {format} {nodes} {reach}"));
        let counters = format!("{}/io", world.assemblers()[0].pid);
        // The third record is a retry, and the others let a reach in lines pass.
        let filler = record(format, &[span(2, 1, "healthy", false)]).repeat(3);
        world.append(0, [&crafted[0][..], &crafted[1], &crafted[0], &filler].concat());
        world.await_status("all traces", |status| status["counts"]["traces"] == 1 + SPANS / 2);
        let copies = proc::number(&counters, "wchar:").unwrap() / crafted[0].len() as u64;
        assert!(copies < 25, "the resources were written {copies} times, with {reach}");
        world.end_streams();
        up.succeeds();
        assert_eq!(verified(&world).len() as u64, 1 + SPANS / 2);
    }
}

#[test]
fn a_writer_may_stop_anywhere_in_a_record() {
    for format in BOTH {
        let world = World::new(1);
        let mut up = world.up_live(&format!("--input {format} --collectors 2 --reach 0"));
        let mut rest = Vec::new();
        for (count, cut) in (1..).zip([2, 4, 25]) {
            let torn = record(format, &[span(100 + count, 1, "torn", true)]);
            let whole = record(format, &[span(count, 1, "whole", true)]);
            world.append(0, [&rest, &whole, &torn[..cut]].concat());
            rest = torn[cut..].into();
            world.await_traces(&mut up, 2 * count as u64 - 1);
        }
        world.append(0, rest);
        world.end_streams();
        assert!(!up.succeeds().stderr().contains("malformed"));
        assert_eq!(verified(&world).len(), 6);
    }
}

#[test]
fn spans_of_16_mib_within_the_smallest_budget() {
    for format in BOTH {
        let world = World::new(2);
        for (stream, trace) in [(0, 1), (1, 1), (0, 2)] {
            world.append(
                stream,
                record(format, &[span(trace, 0, &format!("small {stream}"), false)]),
            );
            world.append(stream, giant_record(format, trace, stream, RECORD_BYTES_MAX));
        }
        finish_within_budget(&world, &mut up_small(&world, format));
        assert_eq!(verified(&world).iter().map(|trace| names(trace).len()).sum::<usize>(), 6);
    }
}

#[test]
fn a_span_of_16_mib_that_was_sent_again_is_output_once_within_the_smallest_budget() {
    let (world, format) = (World::new(2), Format::OtlpProto);
    for (stream, seed) in [(0, 1), (0, 2), (1, 1)] {
        world.append(stream, giant_record(format, 1, seed, RECORD_BYTES_MAX));
    }
    finish_within_budget(&world, &mut up_small(&world, format));
    assert_eq!(names(&verified(&world)[0]).len(), 2);
}

#[test]
fn giant_spans_one_after_another_in_a_part_within_the_smallest_budget() {
    let (world, format) = (World::new(4), Format::OtlpJson);
    for (stream, trace) in (0..4).flat_map(|stream| [1, 2, 3].map(|trace| (stream, trace))) {
        world.append(stream, giant_record(format, trace, stream, 15 << 20));
    }
    finish_within_budget(&world, &mut up_small(&world, format));
    world.etg("verify --streams streams --store store").succeeds();
}

#[test]
fn records_of_16_mib_full_of_wanted_spans_within_the_smallest_budget() {
    for (format, count) in BOTH.into_iter().zip([280_000, 120_000]) {
        let world = World::new(1);
        for trace_of in [|_| 1, |number| 2 + number] {
            let spans = (0..count).map(|n| span(trace_of(n), 7, &format!("{n:012}"), true));
            world.append(0, record(format, &spans.collect::<Vec<_>>()));
        }
        assert!(world.streams_bytes() > 2 * 15_000_000);
        finish_within_budget(&world, &mut up_small(&world, format));
        assert_eq!(verified(&world).len() as u128, 1 + count);
    }
}

#[test]
fn generated_traffic_with_a_killed_collector_a_rule_and_a_repair() {
    for format in BOTH {
        let world = World::new(0);
        let traffic = "--streams 3 --spans 30000 --rate 10000 --batch 7 --reach 700 --failing 0.1";
        let mut feed = world.etg(&format!("generate streams --live --format {format} {traffic}"));
        wait_for("the streams", || world.path("streams/stream-002.log").exists().then_some(()));
        let flags = "--collectors 5 --reach 100 --error-rule db.rows>=39";
        let mut up = world.up_live(&format!("--input {format} {flags}"));
        world.await_traces(&mut up, 1);
        world.collectors()[1].kill();
        feed.succeeds();
        up.succeeds();
        let traces = verified(&world);

        std::fs::write(&world.stored("part")[0], "damaged").unwrap();
        world.etg("repair --streams streams --store store").succeeds();
        assert!(verified(&world) == traces);
    }
}

#[test]
fn a_capture_of_real_services() {
    let Capture { records, failing_traces, spans } = Capture::read();
    let world = World::new(4);
    for (number, record) in (0..).zip(Format::OtlpProto.items(&records)) {
        world.append(number % 4, framed(Format::OtlpProto, record));
    }
    world.up("--input otlp-proto --collectors 6 --reach 100").succeeds();
    let traces = verified(&world);
    assert_eq!((traces.len(), traces.iter().flat_map(spans_of).count()), (failing_traces, spans));

    // That output is a stream of JSON in its turn, and holds nothing but error traces.
    let again = World::new(1);
    traces.iter().for_each(|trace| again.append(0, format!("{trace}\n")));
    again.up("--input otlp-json --collectors 2 --reach 0").succeeds();
    let sorted = |traces: Vec<Value>| {
        traces.iter().map(Value::to_string).collect::<std::collections::BTreeSet<_>>()
    };
    assert!(sorted(verified(&again)) == sorted(traces));
}

/// The postings of 4 million spans are kept, and 12 million lie between the two copies.
#[test]
fn a_root_that_is_written_again_after_heavy_traffic_does_not_hide_a_loss() {
    let (world, format) = (World::new(1), Format::OtlpProto);
    let now = |trace, id: u8, fails| {
        let nanos = std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64;
        let parent_span_id = if id > 1 { vec![1; 8] } else { Vec::new() };
        Span {
            span_id: vec![id; 8],
            parent_span_id,
            end_time_unix_nano: nanos,
            ..span(trace, nanos, "op", fails)
        }
    };
    let mut up =
        world.up_live(&format!("--input {format} --collectors 2 --reach-time 300ms --lookback 1s"));
    let (filler, mut records) = (record(format, &vec![span(9, 0, "", false); 100_000]), 0);
    let mut write_traffic = |rounds| {
        for _ in 0..rounds {
            world.append(0, [&filler[..], &record(format, &[now(8, 1, false)])].concat());
            records += 100_001;
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
        world.await_status("the traffic", |it| it["counts"]["spans"].as_u64() >= Some(records));
    };
    write_traffic(10);
    let root = now(1, 1, false);
    world.append(0, record(format, &[root.clone(), now(1, 2, false)]));
    write_traffic(120);
    world.append(0, record(format, &[root, now(1, 3, true)]));
    world.end_streams();
    up.succeeds();
    let marks = world.etg("cat --store store --format items").succeeds().stderr();
    assert!(marks.contains("it began before the lookback"), "{marks}");
}
