//! `etg repair` beside further damage.

use std::fs;
use std::path::Path;

use crate::harness::World;
use crate::hold::{self, cat, exception};
use crate::old_stores::{begins_as_then, lose_parts, unpack};

/// The first windows of this store have read a segment that was given up since.
#[test]
fn a_part_that_cannot_be_rebuilt_does_not_block_the_later_ones_although_the_tables_are_lost() {
    let world = unpack(10, "gap");
    lose_parts(&world, 0);
    assert_later_parts_are_rebuilt_without_tables(&world);
}

#[test]
fn damaged_pages_cost_no_more_parts_than_missing_ones_and_go_with_those_that_are_given_up() {
    let world = unpack(10, "gap");
    let mut pages = world.stored("page");
    lose_parts(&world, 0);
    pages.retain(|it| !it.exists());
    assert!(!pages.is_empty());
    pages.iter().for_each(|it| fs::write(it, "damaged").unwrap());
    assert_later_parts_are_rebuilt_without_tables(&world);
    assert!(world.stored("page").iter().all(|it| fs::read(it).unwrap() != b"damaged"));
}

#[track_caller]
fn assert_later_parts_are_rebuilt_without_tables(world: &World) {
    fs::remove_dir_all(world.path("store/tables")).unwrap();
    world.etg("repair --store store").fails();
    world.etg("upgrade --store store --force").succeeds();
    world.etg("accept-gap --store store --yes").succeeds();
    // Traces 1 and 2 were output before the segment was lost. Trace 4 shares its part with a late record of trace 1,
    // whose first error was in that segment.
    assert_eq!(cat(world, "").0, ["3:1", "5:1"]);
}

#[test]
fn the_newest_part_is_verified_by_its_records_if_its_header_is_lost() {
    let world = World::new(1);
    let mut up = world.up_live(hold::FLAGS);
    hold::send(&world, 0, &[exception(1)]);
    up.runs_until("the trace", || cat(&world, "").0 == ["1:1"]);
    world.kill_everything();
    let has_trace = |part: &_| !zstd::decode_all(fs::File::open(part).unwrap()).unwrap().is_empty();
    let part = world.stored("part").into_iter().find(has_trace).unwrap();
    // No later plan must have its digest.
    let later = world.stored("plan").into_iter().filter(|plan| *plan > part).skip(1);
    later.for_each(|plan| fs::remove_file(plan).unwrap());
    fs::write(&part, "damaged").unwrap();

    world.etg("repair --store store --streams streams").succeeds();
    assert_eq!(cat(&world, "").0, ["1:1"]);
}

/// The versions differ in which of these calls they hold for, and so in the traces and the marks of each part.
#[test]
fn parts_that_other_rules_have_made_are_rebuilt_with_the_same_traces_and_marks() {
    for version in [14, 15] {
        let world = unpack(version, "unanswered");
        let mut parts = world.stored("part");
        // No plan has the counts of the newest.
        parts.truncate(parts.len() - 2);
        parts.iter().for_each(|it| fs::write(it, "damaged").unwrap());
        world.etg("repair --store store --streams streams").succeeds();
        assert!(begins_as_then(&world), "version {version}");
    }
}

/// Without its pages and a later plan, nothing is known of a part's marks.
#[test]
fn trust_in_the_streams_does_not_let_todays_rules_make_a_part_of_an_older_version() {
    let world = unpack(14, "unanswered");
    let has_trace = |part: &_| !zstd::decode_all(fs::File::open(part).unwrap()).unwrap().is_empty();
    let part = world.stored("part").into_iter().filter(has_trace).nth_back(2).unwrap();
    let window = |path: &Path| path.file_name().unwrap().to_str().unwrap()[..10].to_owned();
    for object in ["plan", "part", "page"].into_iter().flat_map(|it| world.stored(it)) {
        let is_page = object.extension().unwrap() == "page";
        if window(&object) > window(&part) || is_page && window(&object) == window(&part) {
            fs::remove_file(object).unwrap();
        }
    }
    fs::write(&part, "damaged").unwrap();
    let refusal = world.etg("repair --store store --streams streams --trust-streams").fails();
    assert!(refusal.contains("made under version 14"), "{refusal}");
}

/// Version 13 has spent its rate limits on other sampled traces than today's rules do.
#[test]
fn a_part_whose_sampled_traces_todays_policies_would_not_keep_is_rebuilt() {
    let world = unpack(13, "sampled");
    fs::write(world.path("store/windows/000000/0000000005-0.part"), "damaged").unwrap();
    let mut repair = world.etg("repair --store store");
    assert!(repair.exits().success(), "the part is refused: {}", repair.stderr());
    assert!(begins_as_then(&world));
}
