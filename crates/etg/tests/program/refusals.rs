//! What `etg` will not do. It says why in one line, and loses nothing.

use std::fs;

use crate::harness::{Process, Traffic, World, span, wait_for};

const FLAGS: &str = "--collectors 2 --reach 100 --error-rule code>=500";

#[track_caller]
fn assert_refused(mut process: Process, naming: &str) {
    let stderr = process.fails();
    assert!(
        stderr.lines().count() == 1 && stderr.contains(naming),
        "wanted one line that names `{naming}`: {stderr}"
    );
}

/// A store that has taken in all that the streams hold, and has seen them end if `ended`.
fn used_world(ended: bool) -> World {
    let world = World::new(2);
    Traffic::SMALL.append(&world, 0..30_000);
    world.pad_streams(100);
    let mut up = world.up_live(FLAGS);
    world.await_all_traces(&mut up);
    if ended {
        world.finish(&mut up);
    }
    world.kill_everything();
    world
}

/// Checks that `change` is refused by an unfinished and by a finished store, and that all is well
/// once the streams are put back.
#[track_caller]
fn assert_change_refused(ended: &[bool], flags: &str, naming: &str, change: impl Fn(&World)) {
    for &ended in ended {
        let world = used_world(ended);
        let (output, streams) =
            (world.cat(), [0, 1].map(|stream| fs::read(world.stream(stream)).unwrap()));
        change(&world);
        assert_refused(world.up(flags), naming);
        assert_refused(world.up(&format!("{flags} --follow")), naming);
        world.assert_nothing_runs();

        fs::remove_dir_all(world.path("streams")).unwrap();
        fs::create_dir(world.path("streams")).unwrap();
        (0..)
            .zip(streams)
            .for_each(|(stream, bytes)| fs::write(world.stream(stream), bytes).unwrap());
        assert!(world.run(FLAGS) == output);
    }
}

#[test]
fn bad_flags_are_refused() {
    let world = World::new(1);
    for (flags, naming) in [
        ("--collectors 0", "--collectors"),
        ("--collectors many", "--collectors"),
        ("--assemblers 0", "--assemblers"),
        ("--memory lots", "--memory"),
        ("--memory 1MB", "--memory"),
        ("--assembler-memory 1MB", "--assembler-memory"),
        ("--assembler-memory 64MiB --collectors 1024", "--assembler-memory"),
        ("--reach=-1", "--reach"),
        ("--error-rule code", "code"),
        ("--error-rule code>=high", "code>=high"),
        ("--colectors 3", "--colectors"),
    ] {
        assert_refused(world.up(flags), naming);
    }
    assert_refused(world.etg("up --streams streams --run-dir run"), "--store");
    assert_refused(world.etg("cat --store store --format yaml"), "--format");
    assert!(
        !world.path("store/manifest").exists(),
        "a refused run must not fix the store's settings"
    );
}

#[test]
fn missing_folders_are_refused() {
    let world = World::new(0);
    assert_refused(world.etg("up --streams nowhere --store store --run-dir run"), "nowhere");
    assert_refused(world.up(""), ".log");
    for command in ["cat", "verify --streams streams", "repair --streams streams"] {
        assert_refused(world.etg(&format!("{command} --store nowhere")), "nowhere");
    }
    assert!(!world.path("nowhere").exists() && !world.path("store/manifest").exists());
}

#[test]
fn a_file_in_place_of_a_folder_is_refused() {
    let world = World::new(1);
    fs::write(world.path("taken"), "precious").unwrap();
    assert_refused(world.etg("up --streams taken --store store --run-dir run"), "taken");
    assert_refused(world.etg("up --streams streams --store taken --run-dir run"), "taken");
    assert_refused(world.etg("up --streams streams --store store --run-dir taken"), "taken");
    assert_eq!(fs::read(world.path("taken")).unwrap(), b"precious");
}

#[test]
fn a_changed_reach_is_refused() {
    assert_change_refused(&[false, true], &FLAGS.replace("100", "101"), "reach", |_| ());
    assert_change_refused(&[false], &FLAGS.replace("100", "99"), "reach", |_| ());
}

#[test]
fn changed_rules_are_refused() {
    assert_change_refused(&[false, true], &FLAGS.replace("500", "400"), "rule", |_| ());
    assert_change_refused(&[false], &format!("{FLAGS} --error-rule a=b"), "rule", |_| ());
    assert_change_refused(&[false], "--collectors 2 --reach 100", "rule", |_| ());
}

#[test]
fn a_changed_set_of_streams_is_refused() {
    assert_change_refused(&[false, true], FLAGS, "s02.log", |world| {
        fs::write(world.stream(2), "").unwrap()
    });
    assert_change_refused(&[false, true], FLAGS, "s01.log", |world| {
        fs::remove_file(world.stream(1)).unwrap()
    });
    assert_change_refused(&[false], FLAGS, ".log", |world| {
        fs::rename(world.stream(1), world.stream(2)).unwrap()
    });
}

#[test]
fn the_plans_of_a_store_with_other_streams_are_refused() {
    let (used, world) = (used_world(false), World::new(3));
    (0..2).for_each(|stream| fs::rename(used.stream(stream), world.stream(stream)).unwrap());
    world.etg("init --streams streams --store store --reach 100 --error-rule code>=500").succeeds();
    fs::rename(used.path("store/windows"), world.path("store/windows")).unwrap();
    assert_refused(world.up(FLAGS), "other streams");
}

/// Each assembler runs into the same problem, and any number of them may get that far.
#[test]
fn the_reason_for_a_halt_is_printed_once() {
    let world = World::new(2);
    Traffic::SMALL.append(&world, 0..1000);
    let mut up = world.up_live("--collectors 1 --assemblers 2 --reach 100");
    world.await_traces(&mut up, 1);
    up.signal(etg_harness::Signal::STOP);
    world.truncate(1, 10);
    wait_for("both to halt", || world.assemblers().iter().all(|it| !it.is_alive()).then_some(()));
    up.signal(etg_harness::Signal::CONT);
    let stderr = up.fails();
    let errors = Vec::from_iter(stderr.lines().filter(|line| line.starts_with("error:")));
    assert!(matches!(errors[..], [line] if line.contains("s01.log")), "{stderr}");
}

#[test]
fn a_stream_that_has_shrunk_is_refused() {
    assert_change_refused(&[false, true], FLAGS, "s01.log", |world| world.truncate(1, 1000));
    assert_change_refused(&[false, true], FLAGS, "s01.log", |world| {
        world.truncate(1, world.stream(1).metadata().unwrap().len() - 1);
    });
}

#[test]
fn a_stream_that_has_grown_after_its_end_is_refused() {
    assert_change_refused(&[true], FLAGS, "s01.log", |world| {
        world.append(1, span("a", 1, "op", "error=1"))
    });
    assert_change_refused(&[true], FLAGS, "s01.log", |world| world.append(1, "x"));
}

#[test]
fn a_stream_that_has_grown_after_its_own_end_is_refused_while_others_go_on() {
    let world = World::new(2);
    Traffic::SMALL.append_to(&world, 0, 0..10_000);
    world.append(0, "\n".repeat(100));
    world.end_stream(1);
    world.await_all_traces(&mut world.up_live(FLAGS));
    world.kill_everything();
    world.append(1, span("a", 1, "op", "error=1"));
    assert_refused(world.up(FLAGS), "s01.log");
}

#[test]
fn a_stream_that_was_replaced_between_runs_is_refused() {
    assert_change_refused(&[false], FLAGS, "s01.log", |world| {
        world.truncate(1, 0);
        Traffic::SMALL.append_to(world, 1, 50_000..100_000);
    });
}

/// `change` must stop a live cluster with an error that names the stream, and spoil no output.
#[track_caller]
fn assert_stops_the_work(change: impl Fn(&World)) {
    let world = World::new(2);
    Traffic::SMALL.append(&world, 0..100_000);
    world.pad_streams(100);
    let mut up = world.up_live("--collectors 4 --reach 100");
    let output = world.await_all_traces(&mut up);
    Traffic::SMALL.append_to(&world, 0, 100_200..300_000);
    change(&world);

    let stderr = up.fails();
    assert!(
        stderr.lines().last().is_some_and(|line| line.contains("s01.log")),
        "the last word must name the stream"
    );
    world.assert_nothing_runs();
    assert!(world.cat() == output && !world.path("store/end").exists());
}

#[test]
fn a_stream_truncated_in_mid_run_stops_the_work() {
    assert_stops_the_work(|world| world.truncate(1, 0));
    assert_stops_the_work(|world| {
        world.truncate(1, world.stream(1).metadata().unwrap().len() - 10)
    });
}

#[test]
fn a_stream_replaced_in_mid_run_stops_the_work() {
    assert_stops_the_work(|world| {
        let other = World::new(1);
        Traffic::SMALL.append(&other, 0..300_000);
        fs::rename(other.stream(0), world.stream(1)).unwrap();
    });
}

#[test]
fn a_stream_rewritten_in_place_in_mid_run_stops_the_work() {
    // As when a log is truncated and has grown past its old length before anyone looks.
    assert_stops_the_work(|world| {
        let other = World::new(1);
        Traffic::SMALL.append(&other, 0..300_000);
        let (bytes, nodes) = (fs::read(other.stream(0)).unwrap(), world.nodes());
        nodes.iter().for_each(|node| node.signal(rustix::process::Signal::STOP));
        fs::write(world.stream(1), bytes).unwrap();
        nodes.iter().for_each(|node| node.signal(rustix::process::Signal::CONT));
    });
}

#[test]
fn a_store_of_an_older_format_is_refused() {
    let world = used_world(true);
    // The whole container of an object: its content, an empty header, and a checksum.
    let mut object = zstd::encode_all(&br#"{"format":1,"id":7}"#[..], 1).unwrap();
    let length = (b"null".len() as u32 + 12).to_le_bytes();
    object.extend([&0x184d_2a5e_u32.to_le_bytes()[..], &length, b"null", &length].concat());
    object.extend(xxhash_rust::xxh3::xxh3_64(&object).to_le_bytes());
    fs::write(world.path("store/manifest"), object).unwrap();
    assert_refused(world.up(FLAGS), "the store has format 1");
}

#[test]
fn more_streams_than_an_assembler_has_memory_for() {
    let world = World::new(2_000);
    let stderr = world.up("--reach-time 6s --assembler-memory 64MiB").fails();
    let advice = "for 2000 streams; give --assembler-memory at least 111MiB";
    assert!(stderr.contains(advice), "{stderr}");
}
