//! `etg repair` beside further damage.

use std::fs;

use crate::harness::World;
use crate::hold::{self, cat, exception};
use crate::old_stores::{lose_parts, unpack};

/// The first windows of this store have read a segment that was given up since.
#[test]
fn a_part_that_cannot_be_rebuilt_does_not_block_the_later_ones_although_the_tables_are_lost() {
    let world = unpack(10, "gap");
    fs::remove_dir_all(world.path("store/tables")).unwrap();
    lose_parts(&world, 0);
    world.etg("repair --store store").fails();
    world.etg("accept-gap --store store --yes").succeeds();
    // Traces 1 and 2 were output before the segment was lost. Trace 4 shares its part with a late record of trace 1,
    // whose first error was in that segment.
    assert_eq!(cat(&world, "").0, ["3:1", "5:1"]);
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
