//! Sampled traces, `drop` and `--export-limit`, as a backend sees them.

use std::ops::Range;

use etg_otlp::proto::trace::v1::{Span, Status};
use serde_json::{Value, json};

use super::receiver::{Answer, Receiver};
use super::*;

const IN_TIME: &str =
    "--input otlp-json --collectors 1 --assemblers 1 --reach-time 300ms --hold 0s";
const POLICIES: &str = "policies:
  - {name: wanted, type: ottl_condition, ottl_condition: {span: ['name == \"wanted\"']}}
  - name: lucky
    type: and
    and:
      and_sub_policy:
        - {name: a, type: ottl_condition, ottl_condition: {span: ['name == \"lucky\"']}}
        - {name: b, type: probabilistic, probabilistic: {sampling_percentage: 50}}
  - name: health
    type: drop
    drop: {drop_sub_policy: [{name: a, type: ottl_condition, ottl_condition: {span: ['name == \"ping\"']}}]}
";
const OK: u8 = 0;
const ERROR: u8 = 2;

fn world_with_policies() -> World {
    let world = World::new(1);
    fs::write(world.path("policies.yaml"), POLICIES).unwrap();
    world
}

/// The Collector's hash would draw all or none of the IDs that differ only in their last byte.
fn trace_id(number: u64) -> String {
    format!("{number:08x}{:024}", 0)
}

/// Spans of each of `traces`, which start in the order of their `ids`.
fn spans(
    traces: Range<u64>,
    ids: impl IntoIterator<Item = u64> + Clone,
    name: &str,
    code: u8,
) -> Vec<Value> {
    let span = |trace: u64, id: u64| {
        json!({
            "traceId": trace_id(trace), "spanId": format!("{id:016x}"), "traceState": "shop=1",
            "name": name, "startTimeUnixNano": id, "endTimeUnixNano": id, "status": {"code": code},
        })
    };
    traces.flat_map(|trace| ids.clone().into_iter().map(move |id| span(trace, id))).collect()
}

fn send(world: &World, spans: &[Vec<Value>]) {
    world.append(
        0,
        format!("{}\n", json!({"resourceSpans": [{"scopeSpans": [{"spans": spans.concat()}]}]})),
    );
}

/// What `etg cat` prints with these `flags`.
fn stored(world: &World, flags: &str) -> SpanIds {
    let lines =
        world.etg(&format!("cat --store store --format otlp-json {flags}")).succeeds().stdout();
    let mut traces = SpanIds::new();
    for request in serde_json::Deserializer::from_slice(&lines).into_iter::<Value>() {
        for span in
            request.unwrap()["resourceSpans"][0]["scopeSpans"][0]["spans"].as_array().unwrap()
        {
            let [trace, id] = ["traceId", "spanId"].map(|it| span[it].as_str().unwrap().to_owned());
            traces.entry(trace).or_default().push(id);
        }
    }
    traces
}

/// Each span in the store once, but for the `dropped` traces.
fn all_stored(world: &World, dropped: Range<u64>) -> SpanIds {
    let mut traces = stored(world, "--class all");
    stored(world, "--class all --late")
        .into_iter()
        .for_each(|(id, late)| traces.entry(id).or_default().extend(late));
    dropped.for_each(|id| _ = traces.remove(&trace_id(id)).unwrap());
    traces = sorted(traces);
    traces.values_mut().for_each(Vec::dedup);
    traces
}

fn sorted(mut traces: SpanIds) -> SpanIds {
    traces.values_mut().for_each(|spans| spans.sort());
    traces
}

fn received(receiver: &Receiver) -> Vec<Span> {
    let resources = receiver.calls().into_iter().flat_map(|it| it.request.resource_spans);
    resources.flat_map(|it| it.scope_spans).flat_map(|it| it.spans).collect()
}

/// Traces 1 to 3 are sampled, get late spans, and fail after that. Each has old and new spans in turn, and so many that its
/// copies are found in another way. Trace 4 fails and is dropped, and about half of the traces from 100 on are sampled.
fn world_of_all_cases(flags: &str) -> World {
    let world = world_with_policies();
    let mut up = world.up_live(&format!("{IN_TIME} --policies policies.yaml {flags}"));
    let round = |number: u64, code| {
        for (trace, count) in (1..).zip([2, 300, 20_000]) {
            send(
                &world,
                &[spans(trace..trace + 1, (0..count).map(|it| 3 * it + number), "wanted", code)],
            );
        }
    };
    round(2, OK);
    send(&world, &[spans(4..5, [1], "ping", ERROR), spans(100..140, [1], "lucky", OK)]);
    up.runs_until("the traces", || {
        stored(&world, "--class sampled").len() > 3 && !stored(&world, "").is_empty()
    });
    round(3, OK);
    send(&world, &[spans(4..5, [2], "late", OK), spans(100..140, [2], "late", OK)]);
    up.runs_until("the late records", || stored(&world, "--class sampled --late").len() > 3);
    round(1, ERROR);
    world.end_streams();
    up.succeeds();
    world
}

#[test]
fn each_span_of_both_classes_is_sent_once_with_its_threshold_unless_its_trace_is_dropped() {
    let forwarded = Receiver::start(|_, _| Answer::Accept);
    let world = world_of_all_cases(&format!("--forward-to http://127.0.0.1:{}", forwarded.port));
    let expected = all_stored(&world, 4..5);
    assert_eq!(Vec::from_iter(stored(&world, "").values().map(Vec::len)), [6, 900, 60_000, 1]);
    assert_same(&sorted(forwarded.taken()), &expected);
    for span in received(&forwarded) {
        assert_eq!(
            span.trace_state,
            if span.name == "wanted" { "shop=1" } else { "ot=th:8,shop=1" }
        );
    }

    // Everything goes through the backlog, which counts only the spans that are to be sent.
    let (down, back) =
        (Receiver::start(|_, _| Answer::Unavailable), Receiver::start(|_, _| Answer::Accept));
    let message = otlp::export(&world, &down, "grpc", "--timeout 1s").fails();
    let count: usize = expected.values().map(Vec::len).sum();
    assert!(message.contains(&format!("{count} spans were not accepted")), "{message}");
    otlp::export(&world, &back, "grpc", "--request-size 20kB").succeeds();
    assert_same(&sorted(back.taken()), &expected);

    let kafka = kafka::kafka_with(&["traces"], &[]);
    kafka::export(&world, &kafka.bootstrap(), "traces", "--shares 2").succeeds();
    let records = topic::read_committed(&kafka.bootstrap(), "traces");
    assert_same(&sorted(span_ids(records.iter().map(|it| from_protobuf(&it.value)))), &expected);
    let first = records.iter().filter(|it| it.key == trace_id(1));
    let headers =
        Vec::from_iter(first.map(|it| Vec::from_iter(it.headers.keys().cloned()).join(" ")));
    assert_eq!(headers, ["etg-sampled", "etg-late etg-sampled", "etg-continued"]);
}

#[test]
fn drop_keeps_an_error_trace_from_the_backend_with_a_reach_in_lines_too() {
    let (world, receiver) = (world_with_policies(), Receiver::start(|_, _| Answer::Accept));
    send(
        &world,
        &[
            spans(1..3, [1], "ping", OK),
            spans(2..9, [2], "lucky", ERROR),
            spans(9..10, [1], "wanted", OK),
        ],
    );
    world.up("--input otlp-json --collectors 1 --reach 5 --policies policies.yaml").succeeds();
    otlp::export(&world, &receiver, "http", "").succeeds();
    assert_same(&receiver.taken(), &all_stored(&world, 2..3));
    let states = Vec::from_iter(received(&receiver).into_iter().map(|it| it.trace_state));
    assert_eq!(states, ["shop=1"; 7]);
}

#[test]
fn the_limit_lets_a_rare_failure_through_and_no_trace_is_exported_in_part() {
    let (world, receiver) = (world_with_policies(), Receiver::start(|_, _| Answer::Accept));
    let mut up = world.up_live(&format!("{IN_TIME} --policies policies.yaml --export-limit 200"));
    let flood = |traces: Range<u64>| {
        Vec::from_iter(
            traces.flat_map(|it| spans(it..it + 1, [1, 2], &format!("GET /cart/{it}"), ERROR)),
        )
    };
    let rare = spans(3_000..3_002, [1, 2], "refund", ERROR);
    send(&world, &[flood(1_000..3_000), rare, spans(4_000..4_100, [1, 2], "wanted", OK)]);
    up.runs_until("the traces", || stored(&world, "--class all").len() == 2_102);
    let counts =
        world.await_status("the counts", |it| it["counts"]["traces"] == 2_002)["counts"].clone();
    let text = String::from_utf8(world.etg("status --store store").succeeds().stdout()).unwrap();
    assert!(text.contains("error traces over --export-limit"), "{text}");

    // Late spans follow their traces, whatever the limit is by then. A sampled trace that was left out goes whole when it fails.
    world.etg("reconfigure --store store --export-limit 0").succeeds();
    send(&world, &[spans(1_000..3_002, [3], "late", OK), spans(4_000..4_001, [3], "late", ERROR)]);
    world.end_streams();
    up.succeeds();
    otlp::export(&world, &receiver, "grpc", "").succeeds();
    let taken = receiver.taken();
    assert!(taken.values().all(|spans| spans.len() == 3));
    assert!([3_000, 3_001, 4_000].iter().all(|id| taken.contains_key(&trace_id(*id))));
    assert!((100..=200).contains(&taken.len()), "{}", taken.len());
    assert_eq!(
        [&counts["traces_over_limit"], &counts["sampled_over_limit"]],
        [2_003 - taken.len(), 100]
    );
    assert!(
        received(&receiver)
            .iter()
            .any(|it| it.name == "late" && it.trace_state.starts_with("ot=th:"))
    );
    assert!(World::new(1).up("--export-limit 5").fails().contains("give --reach-time"));
}

#[test]
fn an_error_trace_that_a_drop_has_spared_by_chance_has_that_threshold() {
    let half = "policies: [{name: half, type: drop, drop: {drop_sub_policy: [{type: probabilistic, probabilistic: {sampling_percentage: 50}}]}}]";
    for reach in [IN_TIME, "--input otlp-json --collectors 1 --assemblers 1"] {
        let (world, receiver) = (World::new(1), Receiver::start(|_, _| Answer::Accept));
        fs::write(world.path("policies.yaml"), half).unwrap();
        send(&world, &[spans(100..140, [1], "ping", ERROR)]);
        world.up(&format!("{reach} --policies policies.yaml")).succeeds();
        otlp::export(&world, &receiver, "grpc", "").succeeds();
        let spans = received(&receiver);
        assert!((10..30).contains(&spans.len()));
        spans.iter().for_each(|it| assert_eq!(it.trace_state, "ot=th:8,shop=1"));
    }
}

#[test]
fn an_exporter_that_never_had_a_sampled_trace_sends_it_whole_when_it_fails() {
    let (world, receiver) = (world_with_policies(), Receiver::start(|_, _| Answer::Accept));
    let mut up = world.up_live(&format!("{IN_TIME} --policies policies.yaml --retain-sampled 1s"));
    let mut early = otlp::export(&world, &receiver, "grpc", "");
    early.runs_until("its checkpoint", || {
        world.path("store/exports/grpc/000000000000.checkpoint").exists()
    });
    drop(early);
    send(&world, &[spans(1..4, [1], "wanted", OK)]);
    up.runs_until("the traces", || stored(&world, "--class sampled").len() == 3);
    world.etg("export release --store store otlp-grpc").succeeds();
    up.runs_until("retention", || {
        send(&world, &[spans(9..10, [1], "other", OK)]);
        stored(&world, "--class sampled").is_empty()
    });
    send(&world, &[spans(1..2, [2], "late", ERROR)]);
    world.end_streams();
    up.succeeds();
    for (protocol, has_lost) in [("grpc", true), ("http", false)] {
        let receiver = Receiver::start(|_, _| Answer::Accept);
        let log = otlp::export(&world, &receiver, protocol, "").succeeds().stderr();
        assert_eq!(log.contains("3 traces are lost"), has_lost, "{log}");
        assert_same(&receiver.taken(), &stored(&world, ""));
    }
}

#[test]
fn a_trace_that_keeps_growing_is_held_to_the_limit_and_others_get_their_late_records() {
    let (world, receiver) = (World::new(1), Receiver::start(|_, _| Answer::Accept));
    let mut up = world.up_live(&format!("{IN_TIME} --export-limit 20"));
    send(&world, &[spans(1..3, [1], "job", ERROR)]);
    up.runs_until("the traces", || stored(&world, "").len() == 2);
    for round in 1..=6 {
        send(&world, &[spans(1..2, 3_000 * round..3_000 * (round + 1), "step", OK)]);
        let count = || stored(&world, "--late").values().map(Vec::len).sum::<usize>() as u64;
        up.runs_until("the late record", || count() == 3_000 * round);
    }
    send(&world, &[spans(2..3, 2..302, "step", OK)]);
    world.end_streams();
    up.succeeds();
    otlp::export(&world, &receiver, "grpc", "").succeeds();
    let [leaked, other] = [1, 2].map(|it| receiver.taken()[&trace_id(it)].len());
    assert!((3_001..=9_001).contains(&leaked) && other == 301, "{leaked} and {other}");
}

/// The limit has left out late records of a sampled trace, which then fails.
#[test]
fn an_error_trace_brings_the_spans_that_the_limit_had_left_out_of_its_sampled_trace() {
    let (world, receiver) = (world_with_policies(), Receiver::start(|_, _| Answer::Accept));
    let mut up = world.up_live(&format!("{IN_TIME} --policies policies.yaml --export-limit 20"));
    for (round, ids) in [1..2, 2..5_000, 5_000..5_010].into_iter().enumerate() {
        send(&world, &[spans(1..2, ids.clone(), "wanted", OK)]);
        let flags = if round == 0 { "--class sampled" } else { "--class sampled --late" };
        let last = format!("{:016x}", ids.end - 1);
        up.runs_until("the output", || stored(&world, flags).values().any(|it| it.contains(&last)));
    }
    send(&world, &[spans(1..2, [5_010], "wanted", ERROR)]);
    world.end_streams();
    up.succeeds();
    otlp::export(&world, &receiver, "grpc", "").succeeds();
    let [stored, sent] =
        [stored(&world, ""), receiver.taken()].map(|it| sorted(it).remove(&trace_id(1)).unwrap());
    assert_eq!(stored.len(), 5_010);
    assert!(sent == stored, "the backend has {} spans", sent.len());
}

#[test]
fn the_limit_needs_no_policies_and_holds_for_lines_too() {
    let (world, receiver) = (World::new(1), Receiver::start(|_, _| Answer::Accept));
    let line = |id: u32, service| format!("{id:x}|1|1|0|9|{service}|op|h|error=1\n");
    world
        .append(0, String::from_iter((1..2_000).map(|id| line(id, "cart"))) + &line(0xfff, "bank"));
    world.up("--collectors 1 --assemblers 1 --reach-time 300ms --export-limit 200").succeeds();
    otlp::export(&world, &receiver, "grpc", "").succeeds();
    let taken = receiver.taken();
    assert!((200..=400).contains(&taken.len()), "{}", taken.len());
    assert!(taken.contains_key(&format!("{:032x}", 0xfff)));
    assert_eq!(stored_traces(&world).len(), 2_000);
    assert!(received(&receiver).iter().any(|it| it.trace_state.starts_with("ot=th:")));
}

#[test]
fn a_trace_whose_sampled_spans_were_given_up_is_sent_whole_when_it_fails() {
    let (world, receiver) = (world_with_policies(), Receiver::start(|_, _| Answer::Accept));
    let flags = format!("{IN_TIME} --policies policies.yaml");
    let mut up = world.up_live(&flags);
    send(&world, &[spans(1..4, [1], "wanted", OK)]);
    up.runs_until("the traces", || stored(&world, "--class sampled").len() == 3);
    send(&world, &[spans(1..4, [2], "late", ERROR)]);
    world.end_streams();
    up.succeeds();
    let is_sampled =
        |it: &std::path::PathBuf| it.file_name().unwrap().to_str().unwrap().contains(".s");
    fs::remove_file(world.stored("page").into_iter().find(is_sampled).unwrap()).unwrap();
    world.truncate(0, 0);
    world.etg("accept-gap --streams streams --store store --yes").succeeds();
    otlp::export(&world, &receiver, "grpc", "").succeeds();
    assert!(stored(&world, "--class sampled").is_empty());
    assert_same(&receiver.taken(), &stored(&world, ""));
}

#[test]
fn a_new_drop_applies_as_soon_as_the_command_has_returned() {
    let (world, sender) = (World::new(0), crate::harness::Sender::new());
    let mut up = world.up_receiving(&sender, "--run-dir run --hold 0s --reach-time 1s");
    let mut fail = |number: u8, name: &str| {
        let status = Some(Status { code: ERROR.into(), ..Status::default() });
        let (trace_id, span_id) = (vec![number; 16], vec![1; 8]);
        sender.send(&[Span { trace_id, span_id, name: name.into(), status, ..Span::default() }]);
        up.runs_until("that trace", || stored(&world, "").len() == usize::from(number));
    };
    fail(1, "pay");
    for number in 2..=4 {
        let name = format!("private {number}");
        fs::write(world.path("policies.yaml"), POLICIES.replace("ping", &name)).unwrap();
        world.etg("reconfigure --store store --policies policies.yaml").succeeds();
        fail(number, &name);
    }
    let status = world.await_status("the counts", |it| it["counts"]["traces"] == 4);
    assert_eq!(status["counts"]["dropped_traces"], 3);
}
