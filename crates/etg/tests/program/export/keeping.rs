//! `etg keep` and `--follow-links`, as the backend sees them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use etg_harness::Fate;
use etg_otlp::proto::trace::v1::Span;
use etg_otlp::proto::trace::v1::span::{Link, SpanKind};
use etg_shop::Programs;

use super::receiver::{Answer, Receiver};
use super::*;
use crate::harness::{Process, Sender};
use crate::hold::{cat, exception, span};

const FLAGS: &str = "--run-dir run --reach-time 500ms --lookback 20m";
const IN_FILES: &str = "--input otlp-proto --collectors 1 --reach-time 500ms --lookback 20m";
const DROP_ALL: &str =
    "policies: [{name: no, type: drop, drop: {drop_sub_policy: [{type: always_sample}]}}]";

/// A healthy trace of two spans.
fn healthy(trace: u128) -> [Span; 2] {
    [span(trace, 1, 0, SpanKind::Server), span(trace, 2, 1, SpanKind::Internal)]
}

fn backend() -> (Receiver, String) {
    let backend = Receiver::start(|_, _| Answer::Accept);
    let flag = format!("--forward-to http://127.0.0.1:{}", backend.port);
    (backend, flag)
}

/// The number of each trace that `backend` has, and how many spans, with any duplicates.
fn sizes(backend: &Receiver) -> Vec<(u128, usize)> {
    let taken = backend.taken().into_iter();
    taken.map(|(id, spans)| (u128::from_str_radix(&id, 16).unwrap(), spans.len())).collect()
}

#[track_caller]
fn await_sizes(up: &mut Process, backend: &Receiver, expected: &[(u128, usize)]) {
    let has = |sizes: Vec<(u128, usize)>| {
        expected.iter().all(|wanted| sizes.iter().any(|it| it.0 == wanted.0 && it.1 >= wanted.1))
    };
    up.runs_until("the traces at the backend", || has(sizes(backend)));
    assert_eq!(sizes(backend), expected);
}

#[track_caller]
fn keep(world: &World, arguments: &str) -> String {
    String::from_utf8(world.etg(&format!("keep --store store {arguments}")).succeeds().stdout())
        .unwrap()
}

/// Trace 2 is never asked for, and 0xdead begins only afterwards. No node can take the request before all are killed.
fn assert_kept_through_a_kill(world: &World, flags: &str) {
    let (sender, (backend, to)) = (Sender::new(), backend());
    let mut up = world.up_receiving(&sender, &format!("{FLAGS} {flags}"));
    sender.send(&[healthy(0xab), healthy(2), healthy(3)].concat());
    sender.send(&[exception(4)]);
    up.runs_until("the error", || {
        world.path("store/manifest").exists() && cat(world, "").0 == ["4:1"]
    });
    let assemblers = world.nodes().into_iter().filter(|it| it.role == "assembler");
    assemblers.for_each(|it| it.signal(rustix::process::Signal::STOP));
    sender.send(&healthy(5));
    let printed =
        keep(world, "AB,3 0xdead 3 00-00000000000000000000000000000005-0000000000000001-01");
    let named = Vec::from_iter(printed.lines().skip(2));
    assert!(printed.contains("4 traces") && named == [format!("{:032x}", 0xdead)], "{printed}");
    world.kill_everything();

    let mut up = world.up_receiving(&sender, &format!("{FLAGS} {flags} {to}"));
    await_sizes(&mut up, &backend, &[(3, 2), (4, 1), (5, 2), (0xab, 2)]);
    assert_eq!(keep(world, "ab 4"), "the request for 2 traces is stored\n");
    sender.send(&[hold::failed(span(3, 3, 1, SpanKind::Internal))]);
    sender.send(&healthy(0xdead));
    await_sizes(&mut up, &backend, &[(3, 3), (4, 1), (5, 2), (0xab, 2), (0xdead, 2)]);
    let ((mut sampled, warnings), errors) = (cat(world, "--class sampled"), cat(world, "").0);
    sampled.sort();
    assert_eq!((sampled.join(" "), &warnings[..]), ("171:1,2 3:1,2 57005:1,2 5:1,2".into(), ""));
    assert_eq!(errors, ["4:1", "3:1,2,3"]);
    let requests = || fs::read_dir(world.path("store/keep")).unwrap().count() - 1;
    up.runs_until("the requests to be deleted", || requests() == 0);
}

#[test]
fn a_confirmed_request_outlives_all_nodes() {
    assert_kept_through_a_kill(&World::new(0), "");
}

#[test]
fn a_confirmed_request_outlives_all_nodes_on_a_bucket_with_policies() {
    let (mut world, requests) = (World::new(0), Arc::new(AtomicU64::new(0)));
    let counted = requests.clone();
    let started = std::time::Instant::now();
    let _bucket = crate::bucket::serve(&mut world, move |_, path| {
        counted.fetch_add(path.contains("/keep/bell").into(), Relaxed);
        Fate::Pass
    });
    assert_kept_through_a_kill(&world, "--keep-slower-than 1h");
    let (looks, seconds) = (requests.load(Relaxed), started.elapsed().as_secs());
    assert!((2..=2 + seconds / 2).contains(&looks), "{looks} requests for the bell in {seconds} s");
}

/// Trace 1 is large, and 3 is never asked for. A part with resent traces and one with a kept trace are repaired as they were.
#[test]
fn what_a_policy_has_dropped_is_exported_on_request_and_stays_in_the_output_once() {
    let (world, (backend, to)) = (World::new(1), backend());
    fs::write(world.path("policies.yaml"), DROP_ALL).unwrap();
    let mut up = world.up_live(&format!("{IN_FILES} --policies policies.yaml {to}"));
    let large = (2..=40_000).map(|number| span(1, number, 1, SpanKind::Internal));
    hold::send(&world, 0, &Vec::from_iter(large.chain((1..=3).map(exception)).chain(healthy(4))));
    up.runs_until("the errors", || {
        world.path("store/manifest").exists() && cat(&world, "").0.len() == 3
    });
    // The running cluster says where the files are.
    assert!(keep(&world, "1 2 4 5").ends_with(&format!(":\n{:032x}\n", 5)));
    await_sizes(&mut up, &backend, &[(1, 40_000), (2, 1), (4, 2)]);
    keep(&world, "1 2 4");
    hold::send(&world, 0, &[2, 3].map(|trace| span(trace, 2, 1, SpanKind::Internal)));
    world.end_streams();
    up.succeeds();
    let expected = [(1, 40_000), (2, 2), (4, 2)];
    assert_eq!(sizes(&backend), expected);
    let (all, mut late) = (cat(&world, "--class all").0, cat(&world, "--class all --late").0);
    late.sort();
    assert!(all.len() == 4 && late == ["2:2", "3:2"], "{} traces, and {late:?}", all.len());
    assert!(world.etg("keep --store store 3").fails().contains("the streams have ended"));

    world.stored("part").iter().for_each(|part| fs::remove_file(part).unwrap());
    world.etg("repair --streams streams --store store").succeeds();
    assert_eq!(cat(&world, "--class all").0, all);
    for (flags, expected) in [
        ("", &expected[..]),
        ("--class error", &expected[..2]),
        (r#"--where name=="1""#, &expected),
    ] {
        assert_eq!(exported_with(&world, flags), expected, "{flags}");
    }
}

#[test]
fn the_limit_on_exports_leaves_no_kept_trace_out() {
    let (world, sender, (backend, to)) = (World::new(0), Sender::new(), backend());
    let mut up = world.up_receiving(&sender, &format!("{FLAGS} --export-limit 1 {to}"));
    sender.send(&Vec::from_iter((1..=300).map(exception).chain((301..=600).flat_map(healthy))));
    up.runs_until("the errors", || cat(&world, "").0.len() == 300);
    linger(2);
    assert!(sizes(&backend).len() < 100);
    keep(&world, &Vec::from_iter((1..=600).map(|it| format!("{it:x}"))).join(" "));
    await_sizes(
        &mut up,
        &backend,
        &Vec::from_iter((1..=600).map(|it| (it, if it > 300 { 2 } else { 1 }))),
    );
    sender.send(&Vec::from_iter((1..=600).map(|it| span(it, 9, 1, SpanKind::Internal))));
    await_sizes(
        &mut up,
        &backend,
        &Vec::from_iter((1..=600).map(|it| (it, if it > 300 { 3 } else { 2 }))),
    );
}

/// What a new export of the finished store sends with these `flags`.
fn exported_with(world: &World, flags: &str) -> Vec<(u128, usize)> {
    let backend = Receiver::start(|_, _| Answer::Accept);
    let to = format!("http://127.0.0.1:{}", backend.port);
    world.etg(&format!("export otlp --store store --to {to} {flags}")).succeeds();
    sizes(&backend)
}

/// Both are exported as sampled traces, and dropped once they fail. The second is large.
#[test]
fn keeping_a_dropped_error_trace_repeats_no_span_of_its_sampled_trace() {
    const POLICIES: &str = "policies: [{name: all, type: always_sample}, {name: no, type: drop, drop: \
        {drop_sub_policy: [{type: status_code, status_code: {status_codes: [ERROR]}}]}}]";
    let (world, (backend, to)) = (World::new(1), backend());
    fs::write(world.path("policies.yaml"), POLICIES).unwrap();
    let mut up = world.up_live(&format!("{IN_FILES} --policies policies.yaml {to}"));
    let large = (10..40_008).map(|number| span(2, number, 1, SpanKind::Internal));
    hold::send(&world, 0, &Vec::from_iter(large.chain(healthy(1)).chain(healthy(2))));
    await_sizes(&mut up, &backend, &[(1, 2), (2, 40_000)]);
    hold::send(&world, 0, &[1, 2].map(|it| hold::failed(span(it, 3, 1, SpanKind::Internal))));
    up.runs_until("the errors", || cat(&world, "").0.len() == 2);
    keep(&world, "1 2");
    world.end_streams();
    up.succeeds();
    let whole = [(1, 3), (2, 40_001)];
    assert_eq!(sizes(&backend), whole);
    for flags in ["--class error", r#"--where name=="2""#, r#"--where name=="3""#] {
        assert_eq!(exported_with(&world, flags), whole, "{flags}");
    }
}

/// Trace 1 has failed, and 2 is sampled and fails in the end. The large late records use the limit up.
#[test]
fn keeping_an_exported_trace_brings_the_late_records_that_the_limit_has_left_out() {
    let (world, (backend, to)) = (World::new(1), backend());
    fs::write(world.path("policies.yaml"), "policies: [{name: all, type: always_sample}]").unwrap();
    let mut up =
        world.up_live(&format!("{IN_FILES} --policies policies.yaml --export-limit 20 {to}"));
    hold::send(&world, 0, &[exception(1), span(2, 1, 0, SpanKind::Server)]);
    await_sizes(&mut up, &backend, &[(1, 1), (2, 1)]);
    let late_spans = || {
        let records = cat(&world, "--class all --late").0;
        records.iter().map(|it| it.split(',').count() as u64).sum::<u64>()
    };
    for numbers in [2..8_002, 8_002..16_002, 16_002..16_012] {
        let steps = |trace| numbers.clone().map(move |it| span(trace, it, 1, SpanKind::Internal));
        hold::send(&world, 0, &Vec::from_iter(steps(1).chain(steps(2))));
        up.runs_until("the late records", || late_spans() == 2 * (numbers.end - 2));
    }
    keep(&world, "1 2");
    await_sizes(&mut up, &backend, &[(1, 16_011), (2, 16_011)]);
    keep(&world, "1 2");
    hold::send(&world, 0, &[hold::failed(span(2, 20_000, 1, SpanKind::Internal))]);
    world.end_streams();
    up.succeeds();
    let whole = [(1, 16_011), (2, 16_012)];
    assert_eq!(sizes(&backend), whole);
    assert_eq!(exported_with(&world, r#"--where name=="1""#), whole);
}

/// They are more than may wait in the store at once.
#[test]
fn a_condition_keeps_more_traces_than_one_request_has() {
    const TRACES: u128 = 56_000;
    let (world, (backend, to)) = (World::new(1), backend());
    let mut up = world.up_live(&format!("{IN_FILES} {to}"));
    let matching = (1..=TRACES).map(|it| span(it, 7, 0, SpanKind::Server));
    hold::send(&world, 0, &Vec::from_iter(matching.chain(healthy(TRACES + 1))));
    up.runs_until("the store", || world.path("store/manifest").exists());
    let printed = keep(&world, r#"--streams streams --where name=="7" --since 10m"#);
    assert_eq!(printed, format!("the request for {TRACES} traces is stored\n"));
    world.end_streams();
    up.succeeds();
    assert!(sizes(&backend) == Vec::from_iter((1..=TRACES).map(|it| (it, 1))));
}

/// No cluster runs, so the requests pile up.
#[test]
fn a_request_beyond_a_limit_is_refused_and_stores_nothing() {
    let world = World::new(1);
    world.etg("init --store store --streams streams --input otlp-proto --reach-time 1s").succeeds();
    let ids = |count: u64| Vec::from_iter((1..=count).map(|it| format!("{it:x}"))).join(",");
    let refusal = |arguments: &str| world.etg(&format!("keep --store store {arguments}")).fails();
    assert!(refusal(&ids(5_001)).contains("one request keeps at most 5000"));
    assert!(refusal("a checkout").contains("\"checkout\" is no trace ID"));
    assert!(!world.path("store/keep").exists());
    let most = ids(5_000);
    (0..10).for_each(|_| _ = keep(&world, &most));
    assert!(refusal("a").contains("10 requests for 50000 traces are waiting"));
    world.etg("reconfigure --store store --lookback 0").succeeds();
    assert!(refusal("a").contains("and a lookback"));

    let of_lines = World::new(1);
    of_lines.etg("init --store store --streams streams --reach-time 1s").succeeds();
    assert!(
        of_lines
            .etg("keep --store store a")
            .fails()
            .contains("OTLP, a reach in time and a lookback")
    );
    let refusal = of_lines.etg("reconfigure --store store --follow-links").fails();
    assert!(refusal.contains("OTLP, a reach in time and a lookback"));
}

/// The spans that are named 7 match. That of trace 1 is too old, and that of trace 4 enters while no cluster runs.
#[test]
fn a_condition_keeps_the_whole_traces_that_have_had_such_a_span_lately() {
    const WHERE: &str = r#"--streams streams --where name=="7" --since"#;
    let (world, (backend, to)) = (World::new(1), backend());
    let matching = |trace| span(trace, 7, 1, SpanKind::Internal);
    let mut up = world.up_live(IN_FILES);
    hold::send(&world, 0, &[&healthy(1)[..], &[matching(1), exception(9)], &healthy(2)].concat());
    up.runs_until("the error", || {
        world.path("store/manifest").exists() && cat(&world, "").0.len() == 1
    });
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(keep(&world, &format!("{WHERE} 1s")).contains("nothing is kept"));
    std::thread::sleep(std::time::Duration::from_secs(20));
    hold::send(&world, 0, &[&healthy(3)[..], &[matching(2), exception(10)]].concat());
    up.runs_until("the second error", || cat(&world, "").0.len() == 2);
    world.kill_everything();
    hold::send(&world, 0, &[&healthy(4)[..], &[matching(4)]].concat());
    assert_eq!(keep(&world, &format!("{WHERE} 20s")), "the request for 2 traces is stored\n");
    let mut up = world.up_live(&format!("{IN_FILES} {to}"));
    await_sizes(&mut up, &backend, &[(2, 3), (4, 3), (9, 1), (10, 1)]);

    let refusal = |arguments: &str| world.etg(&format!("keep --store store {arguments}")).fails();
    assert!(refusal(&format!("{WHERE} 21m")).contains("longer than the store's lookback of 20m"));
    assert!(refusal("--where name=7 --since 1m").contains("--where is not valid"));
}

/// The streams end where the files do, so the error is output in what would be the last window.
#[test]
fn links_are_followed_in_files_that_have_ended() {
    let world = World::new(1);
    let link = Link {
        trace_id: 1_u128.to_be_bytes().into(),
        span_id: 2_u64.to_be_bytes().into(),
        ..Link::default()
    };
    hold::send(
        &world,
        0,
        &[&healthy(1)[..], &healthy(2), &[Span { links: vec![link], ..exception(3) }]].concat(),
    );
    world.up(&format!("{IN_FILES} --follow-links")).succeeds();
    assert_eq!(cat(&world, "--class all").0, ["3:1", "1:1,2"]);
}

/// The Python SDK sends 40 orders of two spans. One batch of 20 is consumed and fails, and the other does not.
#[test]
fn a_failing_batch_consumer_of_a_real_sdk_brings_its_producers_to_the_backend() {
    let (world, sender, (backend, to)) = (World::new(0), Sender::new(), backend());
    let programs = Programs::install(&world.path("programs")).unwrap();
    let mut up = world.up_receiving(&sender, &format!("--run-dir run {to}"));
    sender.send(&healthy(1));
    world.etg("reconfigure --store store --follow-links").succeeds();
    let mut batches = programs.python("batches.py");
    batches.env("OTEL_EXPORTER_OTLP_ENDPOINT", format!("http://{}", sender.address));
    batches.env("OTEL_METRICS_EXPORTER", "none").env("OTEL_LOGS_EXPORTER", "none");
    let printed = etg_harness::run(&mut batches).unwrap();
    let size =
        |(place, id)| (u128::from_str_radix(id, 16).unwrap(), if place == 0 { 1 } else { 2 });
    let mut expected = Vec::from_iter(printed.lines().enumerate().map(size));
    expected.sort();
    assert_eq!(expected.len(), 21);
    await_sizes(&mut up, &backend, &expected);
    assert_eq!(cat(&world, "--class all").1, "", "a trace is marked");
}

#[test]
fn a_condition_passes_over_what_has_entered_the_log_too_early_while_no_window_was_planned() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, FLAGS);
    up.runs_until("nodes.json", || world.path("run/nodes.json").exists());
    sender.send(&[exception(9)]);
    up.runs_until("the error", || cat(&world, "").0.len() == 1);
    world
        .assemblers()
        .iter()
        .filter(|it| it.role == "assembler")
        .for_each(|it| it.signal(etg_harness::Signal::STOP));
    sender.send(&[span(1, 7, 0, SpanKind::Server)]);
    std::thread::sleep(std::time::Duration::from_secs(25));
    sender.send(&[span(2, 7, 0, SpanKind::Server)]);
    assert_eq!(
        keep(&world, r#"--where name=="7" --since 20s"#),
        "the request for 1 trace is stored\n"
    );
}
