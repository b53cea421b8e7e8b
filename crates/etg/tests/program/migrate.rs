//! `etg migrate`, on stores that versions 1, 2 and 5 wrote. `tests/old-stores/make.py` says what each one holds.

use std::fs;
use std::process::Command;

use etg_otlp::proto::trace::v1::span::SpanKind;

use crate::harness::World;
use crate::hold::{callee, cat, exception, failed, span};
use crate::old_stores::{LONG, begins_as_then, printed_then, resume, unpack};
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
