//! `etg export otlp`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use etg_harness::{free_port, start_otelcol};
use etg_span::Format;
use serde_json::Value;

use super::receiver::{Answer, Receiver, THROTTLE};
use super::*;
use crate::harness::{Process, wait_for};

pub const PROTOCOLS: [&str; 2] = ["grpc", "http"];

fn arguments(port: u16, protocol: &str) -> String {
    format!(
        "export otlp --store store --to http://127.0.0.1:{port} --protocol {protocol} --name {protocol}"
    )
}

pub fn export(world: &World, receiver: &Receiver, protocol: &str, flags: &str) -> Process {
    world.etg(&format!("{} {flags}", arguments(receiver.port, protocol)))
}

#[test]
fn it_waits_for_the_collector_and_fits_its_size_limit_over_mutual_tls() {
    let world = World::new(4);
    Traffic::SMALL.append(&world, 0..2_000);
    append_trace(&world, "a11", 6_000, 1_000);
    world.run("--reach 6000 --collectors 2");
    let identity = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let (certificate, key) = (world.path("certificate.pem"), world.path("key.pem"));
    fs::write(&certificate, identity.cert.pem()).unwrap();
    fs::write(&key, identity.signing_key.serialize_pem()).unwrap();

    for (protocol, limit) in
        [("grpc", "max_recv_msg_size_mib: 1"), ("http", "max_request_body_size: 500000")]
    {
        let (port, file) = (free_port().unwrap(), world.path(format!("{protocol}.out")));
        let to = format!(
            "export otlp --store store --to https://localhost:{port} --protocol {protocol}"
        );
        let mut exporter = world
            .etg(&format!("{to} --ca certificate.pem --certificate certificate.pem --key key.pem"));
        wait_for("a retry", || exporter.stderr().contains("trying again").then_some(()));
        let config = format!(
            r#"
            receivers:
              otlp:
                protocols:
                  {protocol}:
                    endpoint: 127.0.0.1:{port}
                    {limit}
                    tls: {{cert_file: {certificate:?}, key_file: {key:?}, client_ca_file: {certificate:?}}}
            exporters:
              file: {{path: {file:?}, format: proto, flush_interval: 50ms}}
            service:
              pipelines: {{traces: {{receivers: [otlp], exporters: [file]}}}}
              telemetry: {{metrics: {{level: none}}}}
            "#
        );
        let _collector = start_otelcol(&config, &world.path(protocol)).unwrap();
        assert!(exporter.succeeds().stderr().contains("going on with requests of at most"));

        // Neither one that lacks a certificate nor one that does not trust the Collector gets through.
        for flags in ["--ca certificate.pem", "--certificate certificate.pem --key key.pem"] {
            let stranger = world.etg(&format!("{to} --name stranger {flags}"));
            wait_for("a retry", || stranger.stderr().contains("trying again").then_some(()));
        }
        let expected = stored_span_ids(&world);
        let count = |spans: &SpanIds| spans.values().map(Vec::len).sum::<usize>();
        let written = wait_for("the Collector to flush", || {
            let written =
                span_ids(Format::OtlpProto.items(&fs::read(&file).ok()?).map(from_protobuf));
            (count(&written) >= count(&expected)).then_some(written)
        });
        assert_same(&written, &expected);
    }
}

#[test]
fn it_sends_its_token_and_retries_no_sooner_than_it_is_told_to() {
    let world = finished_world();
    for protocol in PROTOCOLS {
        let script = [Answer::Unavailable, Answer::Throttle];
        let receiver = Receiver::start(move |call, _| *script.get(call).unwrap_or(&Answer::Accept));
        let token = [("OTEL_EXPORTER_OTLP_HEADERS", "a=1, Authorization=Bearer%20secret")];
        let mut exporter = world.etg_with(&arguments(receiver.port, protocol), &token);
        assert!(!exporter.succeeds().stderr().contains("secret"));
        let calls = receiver.calls();
        assert!(calls.iter().all(|call| call.headers["authorization"] == "Bearer secret"));
        assert!(calls[2].at - calls[1].at >= THROTTLE);
        // Run again, it finds nothing left to send.
        export(&world, &receiver, protocol, "").succeeds();
        assert_same(&receiver.taken(), &stored_span_ids(&world));
    }
}

#[test]
fn the_variables_for_traces_win_over_the_general_ones() {
    let world = finished_world();
    let export = |name: &str, variables: &[(&str, &str)]| {
        let variables = Vec::from_iter(
            variables.iter().map(|it| (format!("OTEL_EXPORTER_OTLP_{}", it.0), it.1)),
        );
        let variables = Vec::from_iter(variables.iter().map(|it| (&*it.0, it.1)));
        world.etg_with(&format!("export otlp --store store --name {name}"), &variables)
    };
    for (name, protocol, encoding) in
        [("a", "GRPC", "grpc-encoding"), ("b", "http/protobuf", "content-encoding")]
    {
        let receiver = Receiver::start(|_, _| Answer::Accept);
        let host = format!("127.0.0.1:{}", receiver.port);
        let url = if name == "a" { host } else { format!("http://{host}/v1/traces") };
        let general = [
            ("ENDPOINT", "http://127.0.0.1:1"),
            ("PROTOCOL", "http/json"),
            ("HEADERS", "a=general,b=2"),
        ];
        let own = [
            ("TRACES_ENDPOINT", &*url),
            ("TRACES_PROTOCOL", protocol),
            ("TRACES_HEADERS", "a=own"),
        ];
        let others = [
            ("TRACES_COMPRESSION", ""),
            ("COMPRESSION", "gzip"),
            ("CERTIFICATE", ""),
            ("INSECURE", "true"),
        ];
        export(name, &[&general[..], &own, &others].concat()).succeeds();
        assert_same(&receiver.taken(), &stored_span_ids(&world));
        let headers = &receiver.calls()[0].headers;
        assert!(headers["a"] == "own" && !headers.contains_key("b") && headers[encoding] == "gzip");
        assert!(headers["user-agent"].as_bytes().starts_with(b"etg/"));
    }

    // An endpoint for traces is used as it is.
    let receiver = Receiver::start(|_, _| Answer::Accept);
    let url = format!("http://127.0.0.1:{}", receiver.port);
    export("c", &[("TRACES_ENDPOINT", &url), ("PROTOCOL", "http")]).fails();
    assert!(receiver.calls().is_empty());

    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", silent.local_addr().unwrap());
    let exporter =
        export("d", &[("ENDPOINT", &url), ("TIMEOUT", "3600000"), ("TRACES_TIMEOUT", "50")]);
    wait_for("many timeouts", || exporter.stderr().contains("will be sent again").then_some(()));
    assert!(
        export("e", &[("ENDPOINT", &url), ("TIMEOUT", "soon")]).fails().contains("milliseconds")
    );
}

#[test]
fn a_rejection_is_noted_and_takes_no_other_trace_with_it() {
    let world = finished_world();
    let mut others = stored_span_ids(&world);
    let [bad, old] = [7, 70].map(|index| others.keys().nth(index).unwrap().clone());
    others.remove(&bad);
    for protocol in PROTOCOLS {
        let (bad, old, named) = (bad.clone(), old.clone(), bad.trim_start_matches('0'));
        let receiver = Receiver::start(move |_, spans| match spans {
            _ if spans.contains_key(&bad) => Answer::Invalid,
            _ if spans.contains_key(&old) => Answer::Partial,
            _ => Answer::Accept,
        });
        let log = export(&world, &receiver, protocol, "").fails();
        assert!(log.contains(&format!("of trace {named}")) && log.contains("too old"), "{log}");
        assert_same(&receiver.taken(), &others);
        let notes = fs::read_dir(world.path(format!("store/exports/{protocol}/rejected")));
        assert_eq!(notes.unwrap().count(), 2);
    }
}

#[test]
fn it_stops_at_a_bad_token_or_if_told_to_and_goes_on_from_there() {
    let world = finished_world();
    for protocol in PROTOCOLS {
        let refusing = Receiver::start(|_, _| Answer::Unauthenticated);
        assert!(export(&world, &refusing, protocol, "").fails().contains("a bad token"));
        assert_eq!(refusing.calls().len(), 1);
        let rejecting = Receiver::start(|_, _| Answer::Invalid);
        let log = export(&world, &rejecting, protocol, "--stop-on-rejection").fails();
        assert!(log.contains("a bad span"), "{log}");

        let mended = Receiver::start(|_, _| Answer::Accept);
        export(&world, &mended, protocol, "").succeeds();
        assert_same(&mended.taken(), &stored_span_ids(&world));
    }
}

#[test]
fn at_least_once_through_kills_and_a_store_that_is_away() {
    let world = World::new(4);
    let receiver =
        Receiver::start(|call, _| if call % 5 == 4 { Answer::Unavailable } else { Answer::Accept });
    let mut up = world.up_live("--reach 100 --collectors 2");
    let mut feeder = Feeder { world: &world, position: 0 };
    for round in 0..6 {
        let _killed = export(&world, &receiver, "grpc", "");
        feeder.feed(3 + noise(round, 0) % 20);
    }
    let mut exporter = export(&world, &receiver, "grpc", "");
    feeder.feed(20);
    feeder.hide_store();
    world.end_streams();
    exporter.succeeds();
    world.assert_completes(&mut up);

    let mut taken = receiver.taken();
    let expected = stored_span_ids(&world);
    for (id, spans) in &mut taken {
        let copies: Vec<_> = spans.chunks(expected[id].len()).collect();
        assert!(copies.iter().all(|copy| *copy == copies[0]), "a copy of {id} is not whole");
        spans.truncate(expected[id].len());
    }
    assert_same(&taken, &expected);
    let kept = fs::read_dir(world.path("store/exports/grpc")).unwrap().flatten();
    assert!(
        kept.filter(|file| file.path().extension() == Some("checkpoint".as_ref())).count() <= 2
    );
}

#[test]
fn a_place_that_retention_has_passed_is_reported_and_the_export_goes_on() {
    use crate::retention::{add_round, outlive_all_windows};
    let (world, receiver) = (World::new(2), Receiver::start(|_, _| Answer::Accept));
    let (follower, mut up) =
        (world.follow(), world.up_live("--collectors 2 --reach 100 --retain 3s"));
    let (exporter, mut round) = (export(&world, &receiver, "http", ""), 0);
    wait_for("a saved place", || {
        add_round(&world, &mut up, &follower, round);
        round += 1;
        let mut files = fs::read_dir(world.path("store/exports/http")).ok()?.flatten();
        let is_saved = files.any(|file| file.path().extension() == Some("checkpoint".as_ref()));
        is_saved.then_some(())
    });
    drop(exporter);
    world.etg("export release --store store otlp-http").succeeds();
    outlive_all_windows(&world, &mut up, &follower, &mut round);
    // If retention went on, a slow end of the run would leave no trace to export.
    up.signal(etg_harness::Signal::TERM);
    up.exits();
    let mut up = world.up_live("--collectors 2 --reach 100");
    add_round(&world, &mut up, &follower, round);
    world.end_streams();
    up.succeeds();
    let log = export(&world, &receiver, "http", "").succeeds().stderr();
    assert!(log.contains("retention has deleted windows"), "{log}");
    let taken = receiver.taken();
    assert!(stored_span_ids(&world).keys().all(|id| taken.contains_key(id)));
}

#[test]
fn only_a_possibly_incomplete_trace_gets_a_resource_attribute() {
    let (world, receiver) = (world_with_a_doubt(), Receiver::start(|_, _| Answer::Accept));
    export(&world, &receiver, "grpc", "").succeeds();
    let groups = receiver.calls().into_iter().flat_map(|call| call.request.resource_spans);
    let resources = groups.map(|group| {
        let attributes = group.resource.unwrap_or_default().attributes;
        (group.scope_spans[0].spans[0].trace_id[15], serde_json::json!(attributes))
    });
    let value = serde_json::json!({"stringValue": "hold_expired"});
    let resources = BTreeMap::from_iter(resources);
    assert_eq!(resources[&1], serde_json::json!([]));
    assert_eq!(resources[&2][0]["key"], "etg.possibly_incomplete");
    assert_eq!(resources[&2][0]["value"], value);
    assert_eq!(receiver.taken().values().map(Vec::len).sum::<usize>(), 3);
}

#[test]
fn an_export_with_another_token_does_not_take_the_first_ones_checkpoint_unasked() {
    let (world, receiver) = (finished_world(), Receiver::start(|_, _| Answer::Accept));
    let export = |token, flags: &str| {
        let to = format!("export otlp --store store --to http://127.0.0.1:{}", receiver.port);
        world.etg_with(&format!("{to} {flags}"), &[("OTEL_EXPORTER_OTLP_HEADERS", token)])
    };
    export("key=a", "").succeeds();
    export("key=a", "").succeeds();
    let (own_name, calls) = (format!("--name 127.0.0.1-{}", receiver.port), receiver.calls().len());
    assert!(export("key=b", "").fails().contains(&own_name));
    // This is how a token is replaced.
    export("key=b", &own_name).succeeds();
    export("key=b", "").succeeds();
    // The only further request is the one that has tried the new token.
    let further = receiver.calls().split_off(calls);
    assert_eq!(further.len(), 1);
    assert!(span_ids([further[0].request.clone()]).is_empty());
}

fn forward(world: &World, receiver: &Receiver) -> Process {
    world.up(&format!("--reach 100 --collectors 2 --forward-to http://127.0.0.1:{}", receiver.port))
}

#[test]
fn a_run_that_ends_succeeds_only_once_it_has_forwarded_everything() {
    let world = World::new(4);
    Traffic::SMALL.append(&world, 0..4_000);
    let refusing = Receiver::start(|_, _| Answer::Fail);
    assert!(forward(&world, &refusing).fails().contains("not all traces were forwarded"));
    let slow = Receiver::start(|call, _| if call < 2 { Answer::Throttle } else { Answer::Accept });
    forward(&world, &slow).succeeds();
    assert_same(&slow.taken(), &stored_span_ids(&world));
}

#[test]
fn a_run_does_not_forget_what_its_exporter_has_lost_before_a_restart() {
    let (world, receiver) = (World::new(1), Receiver::start(|_, _| Answer::Partial));
    append_trace(&world, "a", 2, 100);
    for _ in 0..2 {
        assert!(forward(&world, &receiver).fails().contains("not all traces were forwarded"));
    }
}

#[test]
fn a_run_that_ends_starts_its_exporter_again_if_that_is_stopped() {
    let world = World::new(4);
    Traffic::SMALL.append(&world, 0..4_000);
    let is_busy = Arc::new(AtomicBool::new(true));
    let flag = is_busy.clone();
    let receiver =
        Receiver::start(
            move |_, _| if flag.load(SeqCst) { Answer::Throttle } else { Answer::Accept },
        );
    let mut up = forward(&world, &receiver);
    wait_for("the end", || {
        (up.stderr().contains("waiting until") && !receiver.calls().is_empty()).then_some(())
    });
    let nodes: Vec<Value> =
        serde_json::from_slice(&fs::read(world.path("run/nodes.json")).unwrap()).unwrap();
    let exporter =
        nodes.iter().find(|node| node["role"] == "export").unwrap()["pid"].as_u64().unwrap() as u32;
    crate::harness::send(exporter, etg_harness::Signal::TERM);
    wait_for("it to stop", || (!world.processes().contains(&exporter)).then_some(()));
    is_busy.store(false, SeqCst);
    up.succeeds();
    assert_eq!(receiver.taken().len(), stored_span_ids(&world).len());
}

#[test]
fn a_run_does_not_start_with_variables_that_its_exporter_would_die_of() {
    let world = World::new(1);
    for (name, value) in [("PROTOCOL", "http/json"), ("HEADERS", "secret"), ("CERTIFICATE", "none")]
    {
        let up = "up --streams streams --store store --run-dir run --forward-to http://127.0.0.1:1";
        let log = world.etg_with(up, &[(&format!("OTEL_EXPORTER_OTLP_{name}"), value)]).fails();
        assert!(log.contains("OTEL_EXPORTER_OTLP_*") && !log.contains("secret"), "{log}");
    }
    assert!(!world.path("store").exists());
}
