//! A store with a reach in lines that is made from files which have an earlier part.

use std::fs;
use std::ops::Range;

use crate::harness::{World, span};

const FLAGS: &str = "--collectors 2 --reach 100";

/// The lines of `stream` at these `positions`. Each trace has a span at the same position of either stream.
fn lines(stream: u32, positions: Range<u32>) -> String {
    let tags = |number| if stream == 1 && number % 200 == 0 { "error=1" } else { "" };
    positions.map(|it| span(&format!("a{it}"), stream, "op", tags(it))).collect()
}

/// A world in which each stream has files of these names and positions, oldest first.
fn world_with(streams: [&[(&str, Range<u32>)]; 2]) -> World {
    let world = World::new(2);
    for (stream, files) in (0..).zip(streams) {
        for (name, positions) in files {
            fs::write(world.path("streams").join(name), lines(stream, positions.clone())).unwrap();
        }
    }
    world
}

/// Makes the store, and lets the streams go on from these `ends`. Every trace from `first` on must be whole, and any partial one marked.
#[track_caller]
fn assert_whole_from(world: &World, ends: [u32; 2], first: u32) {
    if let Some(number) = first_wrong_trace(world, ends, first) {
        panic!("trace {number}");
    }
}

/// The first trace that breaks the demands of [`assert_whole_from`].
fn first_wrong_trace(world: &World, ends: [u32; 2], first: u32) -> Option<u32> {
    world.etg("init --streams streams --store store --reach 100").succeeds();
    (0..)
        .zip(ends)
        .for_each(|(stream, end)| world.append(stream.into(), lines(stream, end..200_000)));
    world.up(FLAGS).succeeds();
    let mut cat = world.etg("cat --store store --format lines");
    let (output, marks) = (String::from_utf8(cat.succeeds().stdout()).unwrap(), cat.stderr());
    (0..200_000).step_by(200).find(|&number| {
        let spans = output.matches(&format!("a{number}|")).count();
        let is_marked = marks.contains(&format!("trace a{number} is possibly incomplete"));
        !(spans == 2 || number < first && (spans == 0 || is_marked))
    })
}

#[test]
fn a_stream_that_has_rotated_begins_after_the_lines_of_its_old_files() {
    let rotated = [("s00.log.2", 0..1_000), ("s00.log.1", 1_000..3_000)];
    assert_whole_from(&world_with([&rotated, &[("s01.log", 0..2_000)]]), [3_000, 2_000], 3_000);
}

#[test]
fn traces_show_how_many_lines_the_deleted_files_had() {
    let one = [("s00.log.1", 700..3_000), ("s00.log", 3_000..3_500)];
    let other = [("s01.log-20250131", 2_100..2_600), ("s01.log", 2_600..4_200)];
    assert_whole_from(&world_with([&one, &other]), [3_500, 4_200], 3_000);
}

#[test]
fn a_backup_of_a_live_file_is_no_earlier_part_of_it() {
    let one = [("s00.log.20250131", 0..2_000), ("s00.log", 0..3_000)];
    assert_whole_from(&world_with([&one, &[("s01.log", 0..3_000)]]), [3_000; 2], 0);
}

#[test]
fn a_store_is_refused_if_nothing_shows_how_its_streams_line_up() {
    let world = world_with([&[("s00.log.1.gz", 0..1)], &[("s01.log", 0..50)]]);
    let complaint = world.up(FLAGS).fails();
    assert!(complaint.contains("s01.log and s00.log line up"), "{complaint}");
    assert!(complaint.contains("--reach-time"), "{complaint}");

    fs::remove_file(world.path("streams/s00.log.1.gz")).unwrap();
    world.append(0, "\0".repeat(8 << 10) + &lines(0, 40..50));
    let complaint = world.up(FLAGS).fails();
    assert!(complaint.contains("the start of s00.log was freed"), "{complaint}");
    world.up("--collectors 2 --reach-time 1s").succeeds();
}

#[test]
fn so_is_one_in_which_a_rotated_file_would_be_a_stream_of_its_own() {
    for name in ["s00.1.log", "s00-2025-01-31T10-00-00.000.log"] {
        let world = world_with([&[(name, 0..50)], &[("s01.log", 0..50)]]);
        let complaint = world.up(FLAGS).fails();
        assert!(
            complaint.contains(&format!("{name} is an earlier part of s00.log")),
            "{complaint}"
        );
    }
    world_with([&[("s00-1.log", 0..50)], &[("s01.log", 0..50)]]).run(FLAGS);
}

#[test]
fn the_files_of_an_earlier_run_shift_no_live_file_and_mark_only_the_first_traces() {
    let one = [("s00.log.1", 300_000..315_000), ("s00.log", 0..3_000)];
    let world = world_with([&one, &[("s01.log.1", 300_000..310_000), ("s01.log", 0..3_000)]]);
    assert_whole_from(&world, [3_000; 2], 0);
    let marks = world.etg("cat --store store --format lines").succeeds().stderr();
    assert_eq!(marks.matches("is possibly incomplete").count(), 1, "{marks}");
}

/// The second producer has joined in later, and has padded its stream as the reach demands.
#[test]
fn level_streams_that_begin_with_other_traces_are_neither_shifted_nor_marked() {
    let world = world_with([&[("s00.log", 0..9_000)], &[("s01.log", 300_000..303_000)]]);
    world.append(1, lines(1, 3_000..9_000));
    world.run(FLAGS);
    let mut cat = world.etg("cat --store store --format lines");
    let (output, marks) = (String::from_utf8(cat.succeeds().stdout()).unwrap(), cat.stderr());
    assert_eq!((output.matches("a8800|").count(), marks.contains("incomplete")), (2, false));
}

#[test]
fn a_stream_whose_rotated_files_are_all_deleted_is_aligned_too() {
    let world = world_with([&[("s00.log", 30_000..33_000)], &[("s01.log", 0..33_000)]]);
    assert_whole_from(&world, [33_000; 2], 30_000);
}

/// The first producer is 6,000 lines behind when the store is made, so the files end with different traces too.
#[test]
fn so_is_one_whose_producer_is_behind() {
    let world = world_with([&[("s00.log", 30_000..33_000)], &[("s01.log", 0..39_000)]]);
    assert_whole_from(&world, [33_000, 39_000], 30_000);
}

#[test]
fn so_is_one_beside_an_empty_file() {
    let wrong_trace = |has_empty_file: bool| {
        let world = world_with([&[("s00.log", 30_000..33_000)], &[("s01.log", 0..33_000)]]);
        if has_empty_file {
            fs::write(world.stream(2), "").unwrap();
        }
        first_wrong_trace(&world, [33_000; 2], 30_000)
    };
    assert_eq!(wrong_trace(false), None);
    assert_eq!(wrong_trace(true), None, "the empty file undoes the alignment");
}
