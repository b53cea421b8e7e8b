//! `etg migrate`, on stores that versions 1, 2 and 5 wrote. `tests/old-stores/make.py` says what each one holds.

use std::fs;
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use etg_otlp::proto::common::v1::any_value::Value;
use etg_otlp::proto::common::v1::{AnyValue, KeyValue};
use etg_otlp::proto::trace::v1::Span;
use etg_otlp::proto::trace::v1::span::SpanKind;

use crate::export::receiver::{Answer, Receiver};
use crate::gaps::flip_a_bit;
use crate::harness::{Sender, World};
use crate::hold::{callee, cat, exception, failed, span};
use crate::old_stores::{LONG, begins_as_then, marked, printed_then, resume, unpack, with_store};
use crate::query::Query;

const VERSIONS: [u64; 3] = [1, 2, 5];
const MIGRATE: &str = "migrate --from old --store store";

fn with_old_store(version: u64, name: &str) -> World {
    let world = unpack(version, name);
    fs::rename(world.path("store"), world.path("old")).unwrap();
    world
}

fn migrated(version: u64, name: &str) -> World {
    let world = with_old_store(version, name);
    world.etg(MIGRATE).succeeds();
    let manifest = with_store(&world, async |store| store.manifest().await).unwrap().unwrap();
    assert_ne!(manifest.node_secret, 0, "a checkpoint would give the nodes' key");
    world
}

/// The ID and the number of lines of each trace or late record, in the order of their IDs.
fn sizes(world: &World, flags: &str) -> Vec<(u64, usize)> {
    let output =
        world.etg(&format!("cat --store store --format lines {flags}")).succeeds().stdout();
    let size = |trace: &str| {
        (u64::from_str_radix(trace.split('|').next().unwrap(), 16).unwrap(), trace.lines().count())
    };
    let mut sizes =
        Vec::from_iter(str::from_utf8(&output).unwrap().split_terminator("\n\n").map(size));
    sizes.sort_unstable();
    sizes
}

fn of_two_lines(ids: impl Iterator<Item = u64>) -> Vec<(u64, usize)> {
    ids.map(|id| (id, 2)).collect()
}

#[test]
fn traces_marks_and_late_records_are_as_the_release_printed_them_and_the_old_store_is_unchanged() {
    let of_files =
        ["ended", "json_in_time", "late_lines", "lines"].map(|name| VERSIONS.map(|it| (it, name)));
    let of_logs = [(2, "requests"), (2, "outage"), (5, "requests"), (5, "outage"), (5, "gap")];
    for (version, name) in of_files.concat().into_iter().chain(of_logs) {
        let (world, original) = (migrated(version, name), unpack(version, name));
        assert!(begins_as_then(&world), "{version}/{name}");
        let mut diff = Command::new("diff");
        assert!(
            diff.arg("-r")
                .args([world.path("old"), original.path("store")])
                .status()
                .unwrap()
                .success()
        );
        if version == 5 {
            let json = world.etg("cat --store store --format otlp-json").succeeds().stdout();
            assert!(json == printed_then(&world, "otlp-json"), "{name}");
        }
    }
}

#[test]
fn held_traces_and_unread_requests_come_out_whole_and_nothing_twice() {
    for version in [2, 5] {
        let world = migrated(version, "requests");
        let awaited = [callee(10), span(12, 1, 0, SpanKind::Server), callee(13)];
        // The other span of trace 20 came before the migration, and trace 5 was output then.
        let errors = [exception(20), failed(span(5, 2, 1, SpanKind::Internal))];
        assert_eq!(
            resume(&world, LONG, &[awaited.as_slice(), &errors].concat()),
            ["10:1,2,3 11:1,2,3 12:1,2 13:1,2,3 20:1,2 30:1 31:1", "5:2"]
        );
        Query::start(&world, "--index index").await_traces(13);
    }
}

#[test]
fn a_trace_near_a_segment_that_was_given_up_is_still_marked() {
    let world = migrated(5, "gap");
    assert_eq!(resume(&world, LONG, &[callee(10)]), ["10:1,2,3 30:1", ""]);
    assert!(cat(&world, "").1.contains("1e is possibly incomplete: it lies near a gap"));
}

#[test]
fn files_are_resumed_where_the_old_store_stood() {
    for version in VERSIONS {
        let world = migrated(version, "lines");
        world.up("--reach 10 --collectors 1").succeeds();
        assert_eq!(sizes(&world, ""), of_two_lines((3..=100).step_by(3)), "{version}");

        let world = migrated(version, "late_lines");
        world.up("--reach-time 300ms --collectors 1").succeeds();
        assert_eq!(sizes(&world, ""), of_two_lines((9..=100).step_by(3)), "{version}");
        assert_eq!(sizes(&world, "--late"), [(9, 1), (12, 1)], "{version}");

        let world = migrated(version, "json_in_time");
        world.up("--input otlp-json --reach-time 300ms --collectors 1").succeeds();
        assert_eq!(sizes(&world, ""), [(1, 1), (2, 2), (20, 2)], "{version}");
        assert_eq!(sizes(&world, "--late"), [(1, 1)], "{version}");

        let world = migrated(version, "ended");
        world.up("--reach 10 --error-rule code>=500 --collectors 1").succeeds();
        world.follow().succeeds();
        assert!(begins_as_then(&world));
    }
}

#[test]
fn a_window_that_had_only_some_of_its_parts_is_completed() {
    let world = migrated(1, "unfinished");
    assert!(begins_as_then(&world) && !sizes(&world, "").is_empty());
    world.up("--reach 2 --collectors 1").succeeds();
    assert!(sizes(&world, "") == of_two_lines(1..=3000));
}

#[test]
fn damage_is_named_and_leaves_nothing_that_passes_for_a_store() {
    for damaged in [
        "windows/000000/0000000001-0.part",
        "windows/000000/0000000001.plan",
        "log/segments/000/000000000003",
    ] {
        for is_missing in [true, false] {
            let world = with_old_store(5, "requests");
            let path = world.path("old").join(damaged);
            if is_missing { fs::remove_file(path) } else { fs::write(path, "damaged") }.unwrap();
            assert!(world.etg(MIGRATE).fails().contains("of the release that wrote it"));
            world.etg("cat --store store").fails();
            assert!(world.etg(MIGRATE).fails().contains("is not empty"));
        }
    }
}

#[test]
fn a_log_that_is_kept_elsewhere_is_found_and_a_current_store_is_refused() {
    let world = with_old_store(5, "outage");
    fs::rename(world.path("old/log"), world.path("log")).unwrap();
    assert!(world.etg(MIGRATE).fails().contains("is not the old store's log"));
    world.etg(&format!("{MIGRATE} --from-log log")).succeeds();
    assert!(world.etg("migrate --from store --store other").fails().contains("opens in place"));
    assert!(
        world.etg("migrate --from old --from-log log --store old").fails().contains("is not empty")
    );
}

#[test]
fn a_line_that_was_output_before_it_was_owned_is_not_repeated() {
    let world = migrated(5, "ahead");
    world.up("--reach-time 6s --collectors 1").succeeds();
    assert_eq!([sizes(&world, ""), sizes(&world, "--late")], [[(1, 2)], [(1, 1)]]);
}

/// Runs a cluster to the end of the files, and compares its traces with those that the old release has output on a copy.
#[track_caller]
fn assert_ends_as_the_old_release(world: &World, flags: &str) {
    world.up(&format!("--reach 10 --collectors 1 {flags}")).succeeds();
    let [now, then] =
        [world.cat(), printed_then(world, "finished")].map(|it| String::from_utf8(it).unwrap());
    let [now, then] = [&now, &then].map(|output| {
        let mut traces = Vec::from_iter(output.split_terminator("\n\n"));
        traces.sort_unstable();
        traces
    });
    assert_eq!(now, then);
}

#[test]
fn lines_that_are_judged_otherwise_now_neither_lose_nor_repeat_a_trace() {
    let flags = "--error-rule http.status_code>=500 --error-rule code=a";
    assert_ends_as_the_old_release(&migrated(5, "other_matches"), flags);
}

#[test]
fn nothing_is_read_that_the_old_release_has_allowed_to_be_freed() {
    assert_ends_as_the_old_release(&migrated(5, "freed"), "");
}

/// The numbers of the traces that are possibly incomplete, in order.
fn marked_traces(world: &World) -> Vec<u128> {
    let warnings = cat(world, "").1;
    let mut ids =
        Vec::from_iter(marked(&warnings).iter().map(|it| u128::from_str_radix(it, 16).unwrap()));
    ids.sort_unstable();
    ids
}

#[test]
fn held_traces_outlive_a_short_log_and_those_that_it_has_cut_are_marked() {
    for (has_tables, expected) in [(true, &[12, 20][..]), (false, &[10, 12, 20, 21])] {
        let world = with_old_store(5, "dropped");
        if !has_tables {
            fs::remove_dir_all(world.path("old/tables")).unwrap();
        }
        world.etg(MIGRATE).succeeds();
        let spans = [callee(10), callee(12), exception(20), exception(21)];
        assert_eq!(resume(&world, LONG, &spans), ["10:1,2,3 12:1,2,3 20:1 21:1", ""]);
        assert_eq!(marked_traces(&world), expected);
    }
}

#[test]
fn each_span_is_judged_by_the_rules_of_its_time_and_a_requested_change_applies() {
    let world = migrated(5, "changed_rules");
    let value = Some(AnyValue { value: Some(Value::StringValue("c".into())) });
    let attributes = vec![KeyValue { key: "code".into(), value, ..KeyValue::default() }];
    let root = |trace| span(trace, 1, 0, SpanKind::Server);
    let spans = [root(10), Span { attributes, ..root(13) }];
    // The flags with which the old store was made still start it.
    assert_eq!(resume(&world, &format!("{LONG} --error-rule code=a"), &spans), ["10:1,2 13:1", ""]);
}

#[test]
fn a_part_that_was_given_up_is_still_reported() {
    let world = migrated(5, "given_up");
    assert!(world.etg("cat --store store").succeeds().stderr().contains("was given up"));
    let verdict = world.json("status")["verdict"]["sentence"].to_string();
    assert!(verdict.contains("given up"), "{verdict}");
}

#[test]
fn no_part_is_given_up_because_of_another_stores_files() {
    let world = migrated(5, "freed");
    fs::create_dir(world.path("other")).unwrap();
    for name in ["s00.log", "s01.log"] {
        fs::write(world.path("other").join(name), "x\n".repeat(10_000)).unwrap();
    }
    let refuses = |flags: &str| {
        let error = world.etg(&format!("accept-gap --store store --streams other {flags}")).fails();
        assert!(error.contains("nothing was given up"), "{error}");
    };
    refuses("");
    world.up("--reach 10 --collectors 1").succeeds();
    let output = world.cat();
    flip_a_bit(&world.stored("part").pop().unwrap(), |bytes| bytes / 2);
    refuses("--yes");
    world.etg("repair --store store --streams streams").succeeds();
    assert!(world.cat() == output);
}

#[test]
fn an_exporter_sends_only_what_the_old_one_had_not() {
    for version in [2, 5] {
        let (world, backend) =
            (migrated(version, "requests"), Receiver::start(|_, _| Answer::Accept));
        resume(&world, LONG, &[callee(10)]);
        let to = format!("--to http://127.0.0.1:{}", backend.port);
        world.etg(&format!("export otlp --store store --name backend {to}")).succeeds();
        let sent = backend.taken().into_keys().map(|id| u128::from_str_radix(&id, 16).unwrap());
        // Trace 2 has had a late span since.
        assert_eq!(Vec::from_iter(sent), [2, 4, 5, 6, 10, 11, 12, 13, 30, 31], "{version}");
    }
}

/// The old exporter may have served another tenant of the host.
#[test]
fn an_exporter_without_a_name_takes_no_old_checkpoint() {
    let (world, backend) = (with_old_store(5, "requests"), Receiver::start(|_, _| Answer::Accept));
    let by_default = world.path(format!("old/exports/127.0.0.1-{}", backend.port));
    fs::rename(world.path("old/exports/backend"), by_default).unwrap();
    world.etg(MIGRATE).succeeds();
    resume(&world, LONG, &[callee(10)]);
    let to = format!("--to http://127.0.0.1:{}", backend.port);
    world.etg(&format!("export otlp --store store {to}")).succeeds();
    assert_eq!(
        fs::read_dir(world.path("store/exports")).unwrap().count(),
        2,
        "one is for `etg up`"
    );
    let sent = backend.taken().into_keys().map(|id| u64::from_str_radix(&id, 16).unwrap());
    assert_eq!(Vec::from_iter(sent), Vec::from_iter(sizes(&world, "").iter().map(|it| it.0)));
}

#[test]
fn forwarding_goes_on_where_it_stood() {
    let (world, backend) = (with_old_store(5, "requests"), Receiver::start(|_, _| Answer::Accept));
    let by_default = world.path(format!("old/exports/127.0.0.1-{}", backend.port));
    fs::rename(world.path("old/exports/backend"), by_default).unwrap();
    world.etg(MIGRATE).succeeds();
    resume(
        &world,
        &format!("{LONG} --forward-to http://127.0.0.1:{}", backend.port),
        &[callee(10)],
    );
    let sent = backend.taken().into_keys().map(|id| u128::from_str_radix(&id, 16).unwrap());
    assert_eq!(Vec::from_iter(sent), [2, 4, 5, 6, 10, 11, 12, 13, 30, 31]);
}

#[test]
fn copied_traces_are_not_set_aside_unasked() {
    let world = migrated(5, "lines");
    world.etg("init --store store --streams streams --reach 10").succeeds();
    let plans = world.stored("plan");
    plans[1..].iter().for_each(|plan| fs::write(plan, "damaged").unwrap());
    let refusal = world.etg("accept-gap --store store --streams streams").fails();
    assert!(refusal.contains("migrate the old store again"), "{refusal}");
    assert_eq!(world.stored("plan"), plans);
}

#[test]
fn a_trace_whose_error_a_short_log_has_dropped_still_gets_late_spans() {
    let world = migrated(5, "dropped");
    // A span that has ended long ago counts as delayed, and is found even if its trace is not watched.
    let end = UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(60);
    let late =
        Span { end_time_unix_nano: end.as_nanos() as u64, ..span(1, 2, 1, SpanKind::Internal) };
    // `resume` would send a copy of the error, which has the trace watched again.
    let sender = Sender::new();
    let mut receiver =
        world.etg(&format!("receiver --store store --listen-otlp {}", sender.address));
    sender.send(&[late]);
    receiver.signal(etg_harness::Signal::TERM);
    receiver.succeeds();
    let nodes = "--run-dir run --collectors 1 --assemblers 1";
    world.etg(&format!("up --store store --request-log --stop-at-end {nodes} {LONG}")).succeeds();
    assert_eq!(cat(&world, "--late").0, ["1:2"]);
}

#[test]
fn a_store_whose_old_log_had_dropped_requests_is_not_called_wrong() {
    let world = migrated(5, "dropped");
    assert_eq!(world.etg("verify --store store").exits().code(), Some(4));
}
