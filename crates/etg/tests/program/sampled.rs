//! Sampling policies and `etg cat --class`, on real traffic and against the reference.

use std::collections::BTreeMap;
use std::fs;

use etg_reference::Traffic;
use etg_span::Format::OtlpProto;
use rustix::process::Signal;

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
