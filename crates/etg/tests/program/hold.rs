//! OTLP traces that do not seem to be over are held, and then output once and whole.

use std::fs;
use std::time::{Duration, Instant};

use etg_otlp::ExportTraceServiceRequest;
use etg_otlp::proto::common::v1::{AnyValue, KeyValue, any_value};
use etg_otlp::proto::trace::v1::span::SpanKind;
use etg_otlp::proto::trace::v1::{ResourceSpans, ScopeSpans, Span, Status};
use etg_span::Format;
use prost::Message;
use rustix::process::Signal;

use crate::harness::{Process, SMALL_BUDGET_BYTES, World, linger};

pub const FLAGS: &str = "--input otlp-proto --collectors 2 --assemblers 2 --reach-time 1s";
const SECOND_NANOS: u64 = 1_000_000_000;

/// A span that starts at its own number, and whose name is that number too.
pub fn span(trace: u128, number: u64, parent: u64, kind: SpanKind) -> Span {
    Span {
        trace_id: trace.to_be_bytes().into(),
        span_id: number.to_be_bytes().into(),
        parent_span_id: if parent == 0 { Vec::new() } else { parent.to_be_bytes().into() },
        name: number.to_string(),
        kind: kind.into(),
        start_time_unix_nano: number,
        end_time_unix_nano: SECOND_NANOS,
        ..Span::default()
    }
}

pub fn failed(span: Span) -> Span {
    Span { status: Some(Status { code: 2, ..Status::default() }), ..span }
}

/// A request that failed by itself, and so is over.
pub fn exception(trace: u128) -> Span {
    failed(span(trace, 1, 0, SpanKind::Server))
}

/// A request, and its call to `host` that got no answer. The callee's span would be [`callee`].
pub fn timeout(trace: u128, host: &str) -> [Span; 2] {
    let text = |(key, value): (&str, &str)| KeyValue {
        key: key.into(),
        value: Some(AnyValue { value: Some(any_value::Value::StringValue(value.into())) }),
        ..KeyValue::default()
    };
    let attributes = [("http.request.method", "GET"), ("server.address", host)].map(text).into();
    let call = Span { attributes, ..failed(span(trace, 2, 1, SpanKind::Client)) };
    [span(trace, 1, 0, SpanKind::Server), call]
}

pub fn callee(trace: u128) -> Span {
    span(trace, 3, 2, SpanKind::Server)
}

pub fn send(world: &World, stream: u64, spans: &[Span]) {
    let mut records = Vec::new();
    for batch in spans.chunks(512) {
        let scope_spans = vec![ScopeSpans { spans: batch.into(), ..ScopeSpans::default() }];
        let resource_spans = vec![ResourceSpans { scope_spans, ..ResourceSpans::default() }];
        let record = ExportTraceServiceRequest { resource_spans }.encode_to_vec();
        Format::OtlpProto.frame(&record, |bytes| records.extend(bytes));
    }
    world.append(stream, records);
}

/// Each trace that `etg cat` prints, as `ID:NAME,NAME`, and its warnings.
pub fn cat(world: &World, flags: &str) -> (Vec<String>, String) {
    let mut cat = world.etg(&format!("cat --store store --format items {flags}"));
    let (stdout, mut traces, mut spans) = (cat.succeeds().stdout(), Vec::new(), Vec::<Span>::new());
    for item in Format::OtlpProto.items(&stdout) {
        let request = ExportTraceServiceRequest::decode(item).unwrap();
        let scopes = request.resource_spans.into_iter().flat_map(|group| group.scope_spans);
        spans.extend(scopes.flat_map(|scope| scope.spans));
        if item.is_empty() {
            let id = u128::from_be_bytes(spans[0].trace_id[..].try_into().unwrap());
            let names: Vec<_> = spans.drain(..).map(|span| span.name).collect();
            traces.push(format!("{id}:{}", names.join(",")));
        }
    }
    (traces, cat.stderr())
}

/// Sends a trace that is over, and waits for it. Whatever was sent before has then been examined.
fn await_marker(world: &World, up: &mut Process, marker: u128) -> Vec<String> {
    send(world, 0, &[exception(marker)]);
    up.runs_until("the marker", || cat(world, "").0.contains(&format!("{marker}:1")));
    // Other shards of its window may come after it.
    world.await_status("its window", |status| status["counts"]["windows_open"] == 0);
    cat(world, "").0.into_iter().filter(|trace| !trace.starts_with("90")).collect()
}

fn finish(world: &World, up: &mut Process) {
    world.end_streams();
    up.succeeds();
}

#[test]
fn a_timeout_is_held_until_its_callee_has_finished_also_through_a_restart_of_everything() {
    let (world, flags) = (World::new(2), format!("{FLAGS} --hold 1h --lookback 1s"));
    let mut up = world.up_live(&flags);
    send(&world, 0, &timeout(1, "seats"));
    assert_eq!(await_marker(&world, &mut up, 901), [""; 0]);
    world.kill_everything();

    let mut up = world.up_live(&flags);
    // The first spans are now much further back than the lookback, and must still be found.
    linger(3);
    assert_eq!(await_marker(&world, &mut up, 902), [""; 0]);
    send(&world, 1, &[callee(1)]);
    assert_eq!(await_marker(&world, &mut up, 903), ["1:1,2,3"]);
    assert_eq!((cat(&world, "").1, cat(&world, "--late").0), (String::new(), vec![]));
}

#[test]
fn a_trace_whose_awaited_span_never_comes_is_released_on_silent_streams_and_marked() {
    let world = World::new(2);
    let (mut up, sent) = (world.up_live(&format!("{FLAGS} --hold 4s")), Instant::now());
    send(&world, 0, &timeout(1, "seats"));
    up.runs_until("the trace", || cat(&world, "").0 == ["1:1,2"]);
    assert!(sent.elapsed() >= Duration::from_secs(4));
    assert!(cat(&world, "").1.contains("1 is possibly incomplete: the hold ran out"));

    send(&world, 1, &[callee(1)]);
    finish(&world, &mut up);
    assert_eq!(
        (cat(&world, "").0, cat(&world, "--late").0),
        (vec!["1:1,2".into()], vec!["1:3".into()])
    );
}

#[test]
fn a_trace_that_became_whole_while_the_collectors_were_paused_is_not_marked() {
    let world = World::new(2);
    let mut up = world.up_live(&format!("{FLAGS} --hold 15s"));
    send(&world, 0, &timeout(1, "seats"));
    assert_eq!(await_marker(&world, &mut up, 901), [""; 0]);
    world.collectors().iter().for_each(|node| node.signal(Signal::STOP));
    send(&world, 1, &[callee(1)]);
    linger(16);
    world.collectors().iter().for_each(|node| node.signal(Signal::CONT));
    assert_eq!(await_marker(&world, &mut up, 902), ["1:1,2,3"]);
    assert_eq!(cat(&world, "").1, "");
}

#[test]
fn nothing_is_held_for_a_silent_peer_or_with_a_hold_of_zero_or_once_the_streams_have_ended() {
    let world = World::new(1);
    let mut up = world.up_live(&format!("{FLAGS} --hold 1h --silent-peer *.bank.example"));
    send(&world, 0, &[timeout(1, "api.bank.example"), timeout(2, "seats")].concat());
    assert_eq!(await_marker(&world, &mut up, 901), ["1:1,2"]);
    assert_eq!(cat(&world, "").1, "");
    finish(&world, &mut up);
    assert_eq!(cat(&world, "").0.last().unwrap(), "2:1,2");

    let world = World::new(1);
    let mut up = world.up_live(&format!("{FLAGS} --hold 0s"));
    send(&world, 0, &timeout(1, "seats"));
    assert_eq!(await_marker(&world, &mut up, 901), ["1:1,2"]);
}

#[test]
fn identical_spans_count_once_also_when_the_copy_comes_late() {
    let world = World::new(2);
    let mut up = world.up_live(FLAGS);
    let child = span(1, 2, 1, SpanKind::Internal);
    let renamed = Span { name: "other".into(), ..child.clone() };
    let spans = [exception(1), child, renamed];
    send(&world, 0, &spans);
    send(&world, 1, &spans);
    assert_eq!(await_marker(&world, &mut up, 901), ["1:1,2,other"]);
    send(&world, 1, &spans);
    await_marker(&world, &mut up, 902);
    assert_eq!(cat(&world, "--late").0, [""; 0]);

    let late = span(1, 4, 1, SpanKind::Internal);
    for marker in [903, 904] {
        send(&world, 0, &[late.clone(), exception(1), late.clone()]);
        assert_eq!(await_marker(&world, &mut up, marker), ["1:1,2,other"]);
        assert_eq!(cat(&world, "--late").0, ["1:4"]);
    }
}

#[test]
fn a_trace_says_if_it_began_before_the_lookback_or_has_an_undecodable_span() {
    let world = World::new(1);
    let mut up = world.up_live(&format!("{FLAGS} --lookback 20s"));
    send(&world, 0, &[Span { end_time_unix_nano: 21 * SECOND_NANOS, ..exception(1) }]);
    await_marker(&world, &mut up, 901);
    send_undecodable(&world, 902);
    await_marker(&world, &mut up, 902);
    let warnings = cat(&world, "").1;
    let reasons: Vec<_> =
        warnings.lines().filter_map(|line| line.split("incomplete: ").nth(1)).collect();
    assert_eq!(
        reasons,
        [
            "it began before the lookback",
            "one of its spans could not be decoded or was too long, and was left out or cut short"
        ]
    );
}

/// Appends a record with one span of `trace`, in which a byte that begins no field follows the ID.
fn send_undecodable(world: &World, trace: u128) {
    let headers = [0, 0, 0, 25, 0x0a, 23, 0x12, 21, 0x12, 19, 0x0a, 16];
    world.append(0, [&headers[..], &trace.to_be_bytes(), &[0]].concat());
}

#[test]
fn a_bad_span_marks_its_own_trace_and_whatever_names_no_trace_is_only_counted() {
    let world = World::new(1);
    let mut up = world.up_live(FLAGS);
    // More than a block lists one by one.
    let nameless = vec![exception(0); 100];
    send(&world, 0, &nameless);
    await_marker(&world, &mut up, 901);
    assert_eq!(cat(&world, "").1, "");

    world.collectors().iter().for_each(|node| node.signal(Signal::STOP));
    send(&world, 0, &nameless);
    world.append(0, [0, 0, 0, 1, 0xff]);
    send_undecodable(&world, 1);
    send(&world, 0, &[exception(1), exception(2)]);
    world.collectors().iter().for_each(|node| node.signal(Signal::CONT));
    await_marker(&world, &mut up, 902);
    let warnings = cat(&world, "").1;
    assert!(warnings.contains("01 is possibly incomplete: one of its spans could not be decoded"));
    assert_eq!(warnings.lines().count(), 1, "{warnings}");
    world.await_status("the count", |status| status["counts"]["malformed"] == 202);
}

#[test]
fn a_lost_list_of_held_traces_is_rebuilt_and_the_output_stays_the_same() {
    let world = World::new(2);
    let mut up = world.up_live(&format!("{FLAGS} --hold 1h"));
    send(&world, 0, &timeout(1, "seats"));
    await_marker(&world, &mut up, 901);
    send(&world, 1, &[callee(1)]);
    await_marker(&world, &mut up, 902);
    finish(&world, &mut up);
    let output = cat(&world, "");

    let pages = world.stored("page");
    assert!(!pages.is_empty());
    pages.into_iter().for_each(|page| fs::remove_file(page).unwrap());
    world.etg("repair --streams streams --store store").succeeds();
    assert_eq!(cat(&world, ""), output);
}

#[test]
fn a_million_held_traces_fit_the_smallest_assemblers() {
    const TRACES: u128 = 1_000_000;
    const FIRST: u128 = 1_000;
    let world = World::new(2);
    let mut up = world.up_live(&format!("{FLAGS} --hold 1h --assembler-memory 64MiB --no-restart"));
    let batches = || (FIRST..FIRST + TRACES).step_by(10_000).map(|first| first..first + 10_000);
    for traces in batches() {
        send(&world, 0, &Vec::from_iter(traces.flat_map(|trace| timeout(trace, "seats"))));
    }
    assert_eq!(await_marker(&world, &mut up, 901), [""; 0]);
    for traces in batches() {
        send(&world, 1, &Vec::from_iter(traces.map(callee)));
    }
    send(&world, 1, &[exception(902)]);
    world.await_status("all traces", |status| status["counts"]["traces"] == TRACES as u64 + 2);
    for assembler in world.assemblers() {
        let peak = assembler.peak_memory_bytes().unwrap();
        assert!(peak <= SMALL_BUDGET_BYTES, "its peak is {peak} bytes");
    }
    let (traces, warnings) = cat(&world, "");
    let whole = traces.iter().filter(|trace| trace.ends_with(":1,2,3"));
    assert_eq!((whole.count() as u128, warnings), (TRACES, String::new()));
}

#[test]
fn a_leaked_trace_id_is_output_once_and_loses_no_span() {
    const ROUNDS: u64 = 6;
    const SPANS: u64 = 130_000;
    let world = World::new(2);
    let mut up = world.up_live(&format!("{FLAGS} --hold 1h"));
    for round in 0..ROUNDS {
        let orphan = |number| span(1, round * SPANS + number, u64::MAX, SpanKind::Internal);
        let mut spans = Vec::from_iter((1..=SPANS).map(orphan));
        spans[0] = failed(spans[0].clone());
        send(&world, 1, &spans);
        // It has no root, so it is held until it is over the cap.
        let traces = usize::from((round + 1) * SPANS > etg_table::HELD_ENTRIES_MAX);
        assert_eq!(await_marker(&world, &mut up, 900 + u128::from(round)).len(), traces);
    }
    let ((traces, warnings), (late, _)) = (cat(&world, ""), cat(&world, "--late"));
    assert!(warnings.contains("too large to be held"));
    let leaked = traces.iter().chain(&late).filter_map(|trace| trace.strip_prefix("1:"));
    let numbers =
        leaked.flat_map(|names| names.split(',')).map(|name| name.parse::<u64>().unwrap());
    assert!(numbers.eq(1..=ROUNDS * SPANS));
}

#[test]
fn no_copy_of_a_giant_trace_or_of_a_giant_late_record_is_output_again() {
    let world = World::new(2);
    let mut up = world.up_live(FLAGS);
    let step = |number| Span { start_time_unix_nano: 1, ..span(1, number, 1, SpanKind::Internal) };
    let trace = Vec::from_iter((2..150_000).map(step).chain([exception(1)]));
    let late = Vec::from_iter((150_000..220_000).map(step));
    for (spans, marker) in [(&trace, 901), (&late, 902), (&trace, 903), (&late, 904)] {
        // One write has each span twice, so that both copies are in one window.
        send(&world, 1, &[&spans[..], spans].concat());
        await_marker(&world, &mut up, marker);
    }
    finish(&world, &mut up);
    let entries = [cat(&world, "").0, cat(&world, "--late").0].concat();
    let giant = entries.iter().filter_map(|trace| trace.strip_prefix("1:"));
    let mut numbers = Vec::from_iter(giant.flat_map(|it| it.split(',')).map(str::parse::<u64>));
    numbers.sort_by_key(|it| it.clone().ok());
    assert!(numbers.into_iter().eq((1..220_000).map(Ok)), "a span is missing, or is there twice");
    world.etg("verify --streams streams --store store").succeeds();
}

#[test]
fn holds_that_overlap_do_not_keep_the_lookback_from_moving() {
    let world = World::new(1);
    let mut up = world.up_live(&format!("{FLAGS} --hold 3s --lookback 1s"));
    let store = etg_store::Store::in_folder(&world.path("store")).unwrap();
    let (runtime, mut trace) = (tokio::runtime::Runtime::new().unwrap(), 0);
    // The peer has sent a span once, so it is never excused.
    send(&world, 0, &[&timeout(u128::MAX, "seats")[..], &[callee(u128::MAX)]].concat());
    up.runs_until("a window that no longer reads the first record", || {
        trace += 1;
        send(&world, 0, &timeout(trace, "seats"));
        let plan = runtime.block_on(store.latest_plan()).unwrap();
        plan.is_some_and(|plan| plan.streams[0].read.start.0 > 0)
    });
    finish(&world, &mut up);
}

#[test]
fn an_assembler_that_stands_in_for_fifteen_keeps_the_smallest_budget() {
    const TRACES: u128 = 250_000;
    let world = World::new(4);
    let flags = "--input otlp-proto --reach-time 3s --hold 8s --collectors 2 --assemblers 16";
    let _up = world.up_live(&format!("{flags} --assembler-memory 64MiB --no-restart"));
    let assemblers = world.assemblers();
    assemblers[1..].iter().for_each(|node| node.signal(Signal::KILL));
    let orphan = |trace| failed(span(1 + trace, 2, 1, SpanKind::Internal));
    for (first, stream) in (0..TRACES).step_by(10_000).zip((0..4).cycle()) {
        send(&world, stream, &Vec::from_iter((first..first + 10_000).map(orphan)));
    }
    world.await_status("all traces", |status| {
        let peak = assemblers[0].peak_memory_bytes().unwrap();
        assert!(peak <= SMALL_BUDGET_BYTES, "its peak is {peak} bytes");
        status["counts"]["traces"] == TRACES as u64
    });
}
