//! The index that one server leaves in the store for the next.

use std::fs;

use super::{Query, generated};
use crate::harness::wait_for;

#[test]
fn a_new_server_starts_from_the_index_in_the_store_and_makes_it_again_if_that_is_damaged() {
    let (world, all) = generated("lines", "--spans 1100000 --failing 1");
    let pieces = || fs::read_dir(world.path("store/index")).into_iter().flatten().count();
    let restart = |query: Query, flags: &str| {
        drop(query);
        fs::remove_dir_all(world.path("cache")).unwrap();
        let query = Query::of_ended(&world, flags);
        assert_eq!(query.get("/api/etg/status")["traces"], all);
        query
    };
    let answers =
        |query: &Query| (query.get("/api/etg/groups"), query.search("origin:payments-db"));
    let query = Query::of_ended(&world, "");
    let expected = answers(&query);
    // Pieces are written in order, and the seventh number in a name says how many spans have been indexed by its end.
    let is_far = |file: fs::DirEntry| {
        let name = file.file_name().into_string().ok().filter(|it| !it.contains('#'))?;
        (u64::from_str_radix(name.split('-').nth(6)?, 16).ok()? >= 1_000_000).then_some(())
    };
    wait_for("the pieces", || {
        fs::read_dir(world.path("store/index")).ok()?.flatten().find_map(is_far)
    });

    let first_part = world.stored("part").into_iter().min().unwrap();
    fs::rename(&first_part, world.path("part")).unwrap();
    let query = restart(query, "--no-report");
    assert!(answers(&query) == expected);

    fs::rename(world.path("part"), first_part).unwrap();
    for slice in world.stored("index") {
        fs::write(&slice, vec![0xa5; slice.metadata().unwrap().len() as usize / 2]).unwrap();
    }
    let before = pieces();
    assert!(answers(&restart(query, "--no-report")) == expected);
    assert_eq!(pieces(), before);
}
