//! Sampling policies and `etg cat --class`, on real traffic and against the reference.

use std::collections::BTreeMap;
use std::fs;

use etg_reference::Traffic;
use etg_span::Format::OtlpProto;
use rustix::process::Signal;
use serde_json::json;

use crate::capture::Capture;
use crate::harness::{Sender, World};

const FLAGS: &str = "--keep-slower-than 50ms --keep-percent 10";

/// The number of spans of each trace of a `class`. None may be there twice.
fn output(world: &World, class: &str) -> BTreeMap<u128, usize> {
    let (text, mut traces) = (
        world
            .etg(&format!("cat --store store --format otlp-json --class {class}"))
            .succeeds()
            .stdout(),
        BTreeMap::new(),
    );
    for line in text.split_inclusive(|&byte| byte == b'\n') {
        for (id, spans) in Traffic::of([line]).traces() {
            assert_eq!(traces.insert(id, spans.len()), None);
        }
    }
    traces
}

/// The same for what [`FLAGS`] keep of `requests`, but for the `errors`.
fn expected(requests: &[&[u8]], errors: &BTreeMap<u128, usize>) -> BTreeMap<u128, usize> {
    let traffic = Traffic::of(requests.iter().copied());
    let healthy = traffic.traces().into_iter().filter(|it| !errors.contains_key(&it.0));
    let kept = healthy
        .filter(|(id, spans)| Traffic::is_slower_than(spans, 50) || Traffic::is_drawn(*id, 10.0));
    kept.map(|(id, spans)| (id, spans.len())).collect()
}

fn with_files(requests: &[&[u8]]) -> World {
    let world = World::new(2);
    for (number, request) in (0..).zip(requests) {
        world.append(number % 2, [&(request.len() as u32).to_be_bytes(), *request].concat());
    }
    world
}

#[test]
fn files_give_the_traces_of_the_reference_and_the_same_errors() {
    let Capture { records, failing_traces, spans } = Capture::read();
    let requests = Vec::from_iter(OtlpProto.items(&records));
    for reach in ["--reach 100000", "--reach-time 5s"] {
        let world = with_files(&requests);
        world.up(&format!("--input otlp-proto {reach} {FLAGS}")).succeeds();
        let (errors, sampled) = (output(&world, "error"), output(&world, "sampled"));
        assert_eq!((errors.len(), errors.values().sum()), (failing_traces, spans));
        assert!(sampled.len() > 20 && sampled == expected(&requests, &errors), "{reach}");
        assert_eq!(output(&world, "all").len(), errors.len() + sampled.len());
        world
            .etg(&format!("show --store store {:032x}", sampled.keys().next().unwrap()))
            .succeeds();

        // That output is a stream of JSON in its turn.
        let again = World::new(1);
        again.append(
            0,
            world.etg("cat --store store --format otlp-json --class all").succeeds().stdout(),
        );
        again.up(&format!("--input otlp-json {reach} {FLAGS}")).succeeds();
        assert!(output(&again, "sampled") == sampled);
    }
}

#[test]
fn policies_from_a_file_apply_after_a_reconfiguration_and_through_kills() {
    let (world, sender, records) = (World::new(0), Sender::new(), Capture::read().records);
    let requests = Vec::from_iter(OtlpProto.items(&records).take(60));
    let mut up = world.up_receiving(&sender, "--run-dir run --hold 0s --reach-time 20s");
    let policies = "policies: [{name: slow, type: latency, latency: {threshold_ms: 50}},\n  \
        {name: share, type: probabilistic, probabilistic: {sampling_percentage: 10}}]";
    fs::write(world.path("policies.yaml"), policies).unwrap();
    up.runs_until("nodes.json", || world.path("run/nodes.json").exists());
    world.etg("reconfigure --store store --policies policies.yaml").succeeds();
    std::thread::scope(|scope| {
        for requests in requests.chunks(6) {
            scope.spawn(|| requests.iter().for_each(|it| sender.send_encoded(it)));
        }
    });
    world.nodes().iter().for_each(|it| it.signal(Signal::KILL));
    up.runs_until("the sampled traces", || {
        output(&world, "sampled") == expected(&requests, &output(&world, "error"))
    });
    assert!(!output(&world, "sampled").is_empty());
    world.etg("reconfigure --store store --policies none").succeeds();
}

/// A request in JSON with one span of 20 kB, which do not compress.
fn bulky(trace: u64, status: u8) -> String {
    let name = String::from_iter(std::iter::repeat_with(fastrand::alphanumeric).take(20_000));
    let span = json!({"traceId": format!("{trace:032x}"), "spanId": format!("{trace:016x}"), "name": name, "status": {"code": status}});
    format!("{}\n", json!({"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]}))
}

#[test]
fn sampled_traces_push_no_error_trace_out_and_that_stays_repairable() {
    outlive_sampled_traces_and_repair("", &[".r", ".t"]);
}

/// The patience is so short that the records of the sampled traces expire too.
#[test]
fn an_error_trace_also_stays_repairable_once_the_records_of_sampled_traces_have_expired() {
    outlive_sampled_traces_and_repair("--sender-patience 1s", &[".r"]);
}

/// Retention is awaited for all of the first pages, but those whose names have one of the `lasting` prefixes.
fn outlive_sampled_traces_and_repair(patience: &str, lasting: &[&str]) {
    let world = World::new(1);
    let flags = format!(
        "--input otlp-json --reach-time 300ms --lookback 1s --hold 0s --keep-percent 100 {patience}"
    );
    let mut up = world
        .up_live(&format!("{flags} --collectors 1 --retain-size 8MB --retain-sampled-size 1MB"));
    world.append(0, bulky(1, 2));
    let (mut sent, mut first_pages) = (0, Vec::new());
    while sent < 800 || first_pages.iter().any(|it: &std::path::PathBuf| it.exists()) {
        (sent..sent + 100).for_each(|trace| world.append(0, bulky(2 + trace, 0)));
        sent += 100;
        world.await_status("the traces", |it| it["counts"]["sampled_traces"] == sent);
        if first_pages.is_empty() {
            first_pages = world.stored("page");
            let name =
                |page: &std::path::Path| page.file_name().unwrap().to_string_lossy().into_owned();
            first_pages.retain(|page| lasting.iter().all(|it| !name(page).contains(it)));
        }
    }
    world.end_streams();
    up.succeeds();
    let sampled = output(&world, "sampled");
    assert!(!sampled.contains_key(&2) && output(&world, "error") == [(1, 1)].into());

    world.stored("part").iter().for_each(|part| fs::remove_file(part).unwrap());
    world.etg("repair --streams streams --store store").succeeds();
    assert!(output(&world, "sampled") == sampled && output(&world, "error") == [(1, 1)].into());
}

/// The first trace awaits its parent until the streams end. By then, the window of its trigger has no sampled traces any more.
#[test]
fn a_repair_keeps_the_trigger_of_a_held_trace_in_a_part_whose_sampled_traces_have_expired() {
    let world = World::new(1);
    let flags = "--input otlp-json --reach-time 300ms --hold 4m --keep-percent 100";
    let mut up = world.up_live(&format!("{flags} --collectors 1 --retain-sampled-size 1MB"));
    world.append(
        0,
        bulky(1, 0).replacen(r#""spanId""#, r#""parentSpanId":"00000000000000ff","spanId""#, 1),
    );
    let mut sent = 0;
    while sent < 200 || output(&world, "sampled").contains_key(&2) {
        (sent..sent + 50).for_each(|trace| world.append(0, bulky(2 + trace, 0)));
        sent += 50;
        world.await_status("the traces", |it| it["counts"]["sampled_traces"] == sent);
    }
    world.end_streams();
    up.succeeds();
    let sampled = output(&world, "sampled");
    assert!(sampled.contains_key(&1));

    [world.stored("part"), world.stored("page")]
        .iter()
        .flatten()
        .for_each(|it| fs::remove_file(it).unwrap());
    world.etg("repair --streams streams --store store").succeeds();
    assert!(output(&world, "sampled") == sampled);
}

/// Sampled traces use up limits that error traces share, an error trace may supersede one, and the hashes of their late spans are
/// among the common records.
#[test]
fn a_part_is_repaired_although_expired_sampled_traces_had_a_say_in_it() {
    repair_parts_that_expired_sampled_traces_have_swayed("");
}

#[test]
fn such_a_part_is_repaired_also_once_their_records_have_expired() {
    repair_parts_that_expired_sampled_traces_have_swayed("--sender-patience 1s");
}

fn repair_parts_that_expired_sampled_traces_have_swayed(patience: &str) {
    let world = World::new(1);
    let policies = "policies: [{name: all, type: always_sample},\n  \
        {name: few, type: rate_limiting, rate_limiting: {spans_per_second: 9}}]";
    fs::write(world.path("policies.yaml"), policies).unwrap();
    let mut up = world.up_live(&format!(
        "--input otlp-json --reach-time 300ms --lookback 3s --hold 0s --collectors 1 --assemblers 1 \
         --policies policies.yaml --export-limit 20 --retain-size 80MB --retain-sampled-size 1MB \
         {patience}",
    ));
    let (mut round, mut first_pages) = (0, Vec::<std::path::PathBuf>::new());
    while round < 5 || first_pages.iter().any(|it| it.exists()) {
        round += 1;
        let healthy = String::from_iter((0..20).map(|trace| bulky(100 * round + 100 + trace, 0)));
        world.append(0, healthy + &bulky(100 * round, 2) + &bulky(100 * round + 1, 0));
        world.await_status("the traces", |it| it["counts"]["traces"] == round);
        if round == 4 {
            first_pages = world.stored("page");
            first_pages.retain(|it| it.file_name().unwrap().to_str().unwrap().contains(".s"));
        }
    }
    world.end_streams();
    up.succeeds();
    let all = || world.etg("cat --store store --format otlp-json --class all").succeeds().stdout();
    let before = all();
    world.stored("part").iter().for_each(|part| fs::remove_file(part).unwrap());
    world.etg("repair --streams streams --store store").succeeds();
    assert!(all() == before);
}

#[test]
fn a_lost_page_of_sampled_traces_costs_no_error_trace() {
    let world = World::new(1);
    world.append(0, bulky(1, 2) + &bulky(2, 0));
    world.up("--input otlp-json --reach-time 1s --keep-percent 100 --assemblers 1").succeeds();
    let is_sampled =
        |it: &std::path::PathBuf| it.file_name().unwrap().to_str().unwrap().contains(".s");
    fs::remove_file(world.stored("page").into_iter().find(is_sampled).unwrap()).unwrap();
    world.etg("cat --store store --class sampled").fails();
    world.truncate(0, 0);
    world.etg("accept-gap --streams streams --store store --yes").succeeds();
    assert_eq!(output(&world, "all"), [(1, 1)].into());
}

#[test]
fn the_status_counts_what_each_rule_and_each_policy_matches() {
    let request = |trace: u32, code: u32, status: u8| {
        let attributes = json!([{"key": "code", "value": {"intValue": code}}]);
        let span = json!({"traceId": format!("{trace:032x}"), "spanId": format!("{code:016x}"), "attributes": attributes, "status": {"code": status}});
        format!("{}\n", json!({"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]}))
    };
    let (world, flags) = (World::new(1), "--input otlp-json --reach-time 300ms --hold 0s");
    let rules = "--error-rule code=7 --error-rule code>=500";
    let mut up =
        world.up_live(&format!("{flags} {rules} --keep-slower-than 1h --keep-percent 100"));
    world.append(
        0,
        [request(1, 500, 0), request(1, 503, 0), request(2, 200, 2), request(3, 200, 0)].concat(),
    );
    let counted = |name, traces| json!({"name": name, "traces": traces});
    let mut expected = json!({
        "error_rules": [counted("code=7", 0), counted("code>=500", 1)],
        "policies": [counted("keep-slower-than", 0), counted("keep-percent", 3)],
    });
    world.await_status("the matches", |it| it["matches"] == expected);
    assert!(world.status_text().contains("keep-percent (3 traces)"));

    world.etg("reconfigure --store store --keep-slower-than off").succeeds();
    world.append(0, request(4, 200, 0));
    world.end_streams();
    up.succeeds();
    expected["policies"] = json!([counted("keep-percent", 1)]);
    assert_eq!(world.json("status")["matches"], expected);
}

#[test]
fn what_cannot_be_honoured_is_refused() {
    let world = World::new(1);
    assert!(world.up("--keep-percent 1").fails().contains("need OTLP"));
    let limit =
        "policies: [{name: few, type: rate_limiting, rate_limiting: {spans_per_second: 9}}]";
    fs::write(world.path("policies.yaml"), limit).unwrap();
    assert!(
        world
            .up("--input otlp-json --reach 5 --policies policies.yaml")
            .fails()
            .contains("`few` limits a rate")
    );
}
