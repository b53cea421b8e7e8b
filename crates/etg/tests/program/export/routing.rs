//! `--class`, `--where` and `--tenant-header`, as the backends see them.

use std::collections::BTreeSet;
use std::ops::Range;

use serde_json::{Value, json};

use super::receiver::{Answer, Receiver};
use super::*;
use crate::harness::Process;

pub const IN_TIME: &str =
    "--input otlp-json --collectors 1 --assemblers 1 --reach-time 300ms --hold 0s --lookback 10m";
const IN_LINES: &str = "--input otlp-json --collectors 1 --reach 500";
const KEEP: &str = "--keep-percent 100";
pub const PAY: &str = r#"--where resource.attributes["service.name"]=="pay""#;
pub const OK: u8 = 0;
pub const ERROR: u8 = 2;

pub fn trace_id(number: u64) -> String {
    format!("{number:032x}")
}

/// A resource with spans of each of `traces`, which start in the order of their `ids`.
pub fn spans(place: [&str; 2], traces: Range<u64>, ids: Range<u64>, code: u8) -> Value {
    let span = |trace: u64, id: u64| {
        json!({
            "traceId": trace_id(trace), "spanId": format!("{id:016x}"), "name": "op",
            "startTimeUnixNano": id, "endTimeUnixNano": id, "status": {"code": code},
        })
    };
    let spans = Vec::from_iter(traces.flat_map(|it| ids.clone().map(move |id| span(it, id))));
    let keys = ["deployment.environment", "service.name"].into_iter().zip(place);
    let attribute = |(key, text)| json!({"key": key, "value": {"stringValue": text}});
    let attributes = Vec::from_iter(keys.filter(|it| !it.1.is_empty()).map(attribute));
    json!({"resource": {"attributes": attributes}, "scopeSpans": [{"spans": spans}]})
}

pub fn send(world: &World, resources: &[Value]) {
    world.append(0, format!("{}\n", json!({"resourceSpans": resources})));
}

/// Waits until `etg cat` prints so many `records` with these `flags`.
pub fn await_stored(world: &World, up: &mut Process, flags: &str, records: usize) {
    up.runs_until("the output", || {
        let mut cat = world.etg(&format!("cat --store store --format otlp-json {flags}"));
        cat.succeeds().stdout().iter().filter(|&&it| it == b'\n').count() >= records
    });
}

/// The number of each trace in `spans`, and how many spans it has. It fails if one came twice.
pub fn sizes(spans: SpanIds) -> Vec<(u64, usize)> {
    let size = |(id, spans): (String, Vec<String>)| {
        assert_eq!(BTreeSet::from_iter(&spans).len(), spans.len(), "{id} has a span twice");
        (u64::from_str_radix(&id, 16).unwrap(), spans.len())
    };
    spans.into_iter().map(size).collect()
}

pub fn accepting() -> Receiver {
    Receiver::start(|_, _| Answer::Accept)
}

/// The traces that were accepted under each value of the header `x-tenant`.
pub fn by_tenant(receiver: &Receiver) -> BTreeMap<String, Vec<(u64, usize)>> {
    let mut requests = BTreeMap::<_, Vec<_>>::new();
    for call in receiver.calls().into_iter().filter(|it| it.answer == Answer::Accept) {
        let tenant = call.headers["x-tenant"].to_str().unwrap().to_owned();
        // A request without spans only tries a new target.
        if !span_ids([call.request.clone()]).is_empty() {
            requests.entry(tenant).or_default().push(call.request);
        }
    }
    requests.into_iter().map(|(tenant, requests)| (tenant, sizes(span_ids(requests)))).collect()
}

/// | Trace | When it is output | Afterwards |
/// |---|---|---|
/// | 1 | Fails, and its last of 20,000 spans is in `pay` | A late span in `web` |
/// | 2 | Fails in `web` | A late span in `pay` |
/// | 3 | Healthy in `pay` | An error in `web`, and then a late span |
/// | 4 | Healthy in `web` | An error in `pay`, and then a late span |
/// | 5 | Healthy in `web` | A late span in `pay` |
fn world_of_all_cases() -> World {
    let (world, [web, pay]) = (World::new(1), [["prod", "web"], ["prod", "pay"]]);
    let mut up = world.up_live(&format!("{IN_TIME} {KEEP}"));
    send(&world, &[spans(web, 1..2, 1..20_000, ERROR), spans(pay, 1..2, 20_000..20_001, OK)]);
    send(
        &world,
        &[spans(web, 2..3, 1..2, ERROR), spans(pay, 3..4, 1..2, OK), spans(web, 4..6, 1..2, OK)],
    );
    await_stored(&world, &mut up, "--class all", 5);
    let late = 30_000..30_001;
    send(&world, &[spans(web, 1..2, late.clone(), OK), spans(pay, 2..3, late.clone(), OK)]);
    send(
        &world,
        &[spans(web, 3..4, 2..3, ERROR), spans(pay, 4..5, 2..3, ERROR), spans(pay, 5..6, 2..3, OK)],
    );
    await_stored(&world, &mut up, "", 4);
    send(&world, &[spans(["other", "web"], 3..5, late, OK)]);
    world.end_streams();
    up.succeeds();
    world
}

#[test]
fn each_trace_goes_whole_to_the_exporters_that_it_matches_and_its_later_spans_follow() {
    let world = world_of_all_cases();
    let all = [(1, 20_001), (2, 2), (3, 3), (4, 3), (5, 2)];
    let (pay_errors, pay_sampled) =
        (format!("{PAY} --class error"), format!("{PAY} --class sampled"));
    for (flags, traces) in [
        ("--class all", &[1, 2, 3, 4, 5][..]),
        ("--class error", &[1, 2, 3, 4]),
        ("--class sampled", &[3, 4, 5]),
        (PAY, &[1, 3, 4]),
        (&format!("{PAY} --shares 4 --request-size 50kB"), &[1, 3, 4]),
        (&pay_errors, &[1, 3, 4]),
        (&pay_sampled, &[3]),
    ] {
        let receiver = accepting();
        let to = format!("http://127.0.0.1:{}", receiver.port);
        world.etg(&format!("export otlp --store store --to {to} {flags}")).succeeds();
        let expected = Vec::from_iter(all.into_iter().filter(|it| traces.contains(&it.0)));
        assert_eq!(sizes(receiver.taken()), expected, "{flags}");
    }

    // Everything goes through the backlog, and is judged again.
    let (down, back) = (Receiver::start(|_, _| Answer::Unavailable), accepting());
    otlp::export(&world, &down, "grpc", &format!("{PAY} --timeout 1s")).fails();
    otlp::export(&world, &back, "grpc", &format!("{PAY} --tenant-header x-tenant")).succeeds();
    assert_eq!(by_tenant(&back), [("prod".into(), vec![all[0], all[2], all[3]])].into());
}

#[test]
fn kafka_gets_the_matching_traces_once_and_refuses_a_second_selection_in_one_topic() {
    let (world, kafka) = (world_of_all_cases(), kafka::kafka_with(&["traces"], &[]));
    kafka::export(&world, &kafka.bootstrap(), "traces", PAY).succeeds();
    let records = topic::read_committed(&kafka.bootstrap(), "traces");
    let sent = sizes(span_ids(records.iter().map(|it| from_protobuf(&it.value))));
    assert_eq!(sent, [(1, 20_001), (3, 3), (4, 3)]);
    let other = "--class error --name other";
    let message = kafka::export(&world, &kafka.bootstrap(), "traces", other).fails();
    assert!(message.contains("has an export with another --class or --where"), "{message}");
}

#[test]
fn late_records_follow_after_the_exporter_was_killed_and_retention_has_deleted_their_traces() {
    let (world, receiver) = (World::new(1), accepting());
    let [web, pay] = [["", "web"], ["", "pay"]];
    let mut up = world.up_live(&format!("{IN_TIME} --retain 1s"));
    let mut exporter = otlp::export(&world, &receiver, "http", PAY);
    exporter.runs_until("its checkpoint", || world.path("store/exports/http").exists());
    send(&world, &[spans(pay, 1..4, 1..2, ERROR), spans(web, 4..7, 1..2, ERROR)]);
    exporter.runs_until("the traces", || receiver.taken().len() == 3);
    let parts = world.stored("part");
    up.runs_until("retention", || {
        send(&world, &[spans(web, 9..10, 1..2, OK)]);
        parts.iter().all(|part| !part.exists())
    });
    drop(exporter);
    send(&world, &[spans(web, 1..4, 2..3, OK), spans(pay, 4..7, 2..3, OK)]);
    world.end_streams();
    up.succeeds();
    otlp::export(&world, &receiver, "http", &format!("{PAY} --shares 2")).succeeds();
    assert_eq!(sizes(receiver.taken()), [(1, 2), (2, 2), (3, 2)]);
}

#[test]
fn a_condition_applies_to_lines_and_a_wrong_one_is_refused() {
    let (world, receiver) = (World::new(1), accepting());
    world
        .append(0, "1|1|1|0|9|pay|op|h|\n1|2|2|1|9|web|op|h|error=1\n2|1|1|0|9|web|op|h|error=1\n");
    world.run("--collectors 1");
    otlp::export(&world, &receiver, "grpc", PAY).succeeds();
    assert_eq!(sizes(receiver.taken()), [(1, 2)]);
    let message = otlp::export(&world, &receiver, "http", "--where name=pay").fails();
    assert!(message.contains("--where cannot be read: in `name=pay`"), "{message}");
}

#[test]
fn each_request_has_the_traces_of_the_tenant_that_its_header_names() {
    for (reach, protocol) in [(IN_TIME, "grpc"), (IN_LINES, "http")] {
        let (world, receiver) = (World::new(1), accepting());
        let [prod, staging, odd, none] = ["prod", "staging", "é\r\nx: 1", ""].map(|it| [it, "web"]);
        send(&world, &[spans(staging, 1..3, 1..2, OK), spans(none, 3..5, 1..2, ERROR)]);
        // The first error of the traces 1 and 3 is not in the last resource, and trace 2 has no error.
        send(&world, &[spans(odd, 1..2, 3..4, ERROR), spans(prod, 1..2, 2..3, ERROR)]);
        send(
            &world,
            &[
                spans(prod, 2..3, 2..3, OK),
                spans(prod, 3..4, 2..3, ERROR),
                spans(odd, 5..6, 1..2, ERROR),
            ],
        );
        send(
            &world,
            &[spans(prod, 6..7, 1..20_000, OK), spans(staging, 6..7, 20_000..20_001, ERROR)],
        );
        world.up(&format!("{reach} {KEEP}")).succeeds();
        otlp::export(&world, &receiver, protocol, "--tenant-header X-Tenant").succeeds();
        let expected = [
            ("prod", vec![(1, 3)]),
            ("staging", vec![(2, 2), (6, 20_000)]),
            ("none", vec![(3, 2), (4, 1)]),
            ("!C3!A9!0D!0Ax!3A!201", vec![(5, 1)]),
        ];
        assert_eq!(by_tenant(&receiver), expected.map(|(it, traces)| (it.into(), traces)).into());
    }
}

#[test]
fn a_tenant_that_the_backend_refuses_keeps_no_other_back_and_is_sent_under_its_name_later() {
    for refusal in [Answer::Unavailable, Answer::Unauthenticated] {
        let world = World::new(1);
        let tenant = |number: u64| [["even", "odd"][number as usize % 2], "web"];
        send(
            &world,
            &Vec::from_iter((1..=200).map(|it| spans(tenant(it), it..it + 1, 1..3, ERROR))),
        );
        world.up(IN_TIME).succeeds();
        let is_odd = |id: &String| u64::from_str_radix(id, 16).unwrap() % 2 == 1;
        let picky = Receiver::start(move |_, spans| match spans.keys().any(is_odd) {
            true => refusal,
            false => Answer::Accept,
        });
        let (flags, mended) = ("--tenant-header x-tenant --timeout 1s", accepting());
        let of = |first| Vec::from_iter((first..=200).step_by(2).map(|it| (it, 2)));
        otlp::export(&world, &picky, "http", flags).fails();
        assert_eq!(by_tenant(&picky), [("even".into(), of(2))].into());
        otlp::export(&world, &mended, "http", flags).succeeds();
        assert_eq!(by_tenant(&mended), [("odd".into(), of(1))].into());
    }
}

#[test]
fn an_unknown_or_throttled_tenant_that_comes_first_keeps_no_other_back() {
    for refusal in [Answer::Unauthenticated, Answer::Ban] {
        let world = World::new(1);
        send(&world, &[spans(["unknown", "web"], 1..2, 1..2, ERROR)]);
        let mut up = world.up_live(IN_TIME);
        await_stored(&world, &mut up, "", 1);
        let picky = Receiver::start(move |_, spans| match spans.contains_key(&trace_id(1)) {
            true => refusal,
            false => Answer::Accept,
        });
        let mut export = otlp::export(&world, &picky, "http", "--tenant-header x-tenant");
        export.runs_until("the refusal", || !picky.calls().is_empty());
        send(&world, &[spans(["prod", "web"], 2..3, 1..2, ERROR)]);
        export.runs_until("the other tenant's trace", || !picky.taken().is_empty());
        assert_eq!(by_tenant(&picky), [("prod".into(), vec![(2, 1)])].into());
        assert!(refusal != Answer::Ban || picky.calls().len() == 2, "the pause was not kept");
    }
}

#[test]
fn a_flood_in_staging_costs_production_no_export() {
    let (world, receiver) = (World::new(1), accepting());
    send(
        &world,
        &[
            spans(["staging", "web"], 1_000..5_000, 1..2, ERROR),
            spans(["prod", "web"], 1..41, 1..2, ERROR),
        ],
    );
    world.up(&format!("{IN_TIME} --export-limit 200")).succeeds();
    otlp::export(&world, &receiver, "grpc", "--tenant-header x-tenant").succeeds();
    let taken = by_tenant(&receiver);
    assert_eq!(taken["prod"].len(), 40);
    assert!((100..600).contains(&taken["staging"].len()), "{}", taken["staging"].len());
}

/// The Collector would export this trace if both spans came within its `decision_wait`.
#[test]
fn an_error_trace_that_outgrows_its_drop_is_exported() {
    let (world, receiver) = (World::new(1), accepting());
    let single = "{name: single, type: span_count, span_count: {min_spans: 1, max_spans: 1}}";
    let policy = format!("{{name: d, type: drop, drop: {{drop_sub_policy: [{single}]}}}}");
    fs::write(world.path("policies.yaml"), format!("policies: [{policy}]")).unwrap();
    let mut up = world.up_live(&format!("{IN_TIME} --policies policies.yaml"));
    send(&world, &[spans(["prod", "pay"], 1..2, 1..2, ERROR)]);
    await_stored(&world, &mut up, "", 1);
    send(&world, &[spans(["prod", "pay"], 1..2, 2..3, OK)]);
    await_stored(&world, &mut up, "--late", 1);
    world.end_streams();
    up.succeeds();
    otlp::export(&world, &receiver, "http", "").succeeds();
    assert_eq!(sizes(receiver.taken()), [(1, 2)], "the drop still counts");
}
