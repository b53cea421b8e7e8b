//! Trace IDs that an adversary has chosen, and more failing traces than fit into memory.
//!
//! A window's traces are divided into shards by a hash of their IDs, so that each shard fits into an
//! assembler's memory. Whoever can predict the hash can put them all into one shard. As a window's
//! plan never changes, a shard that cannot be written would stop the store's output for good.

use std::fmt::Write;

use xxhash_rust::xxh3::xxh3_64;

use crate::harness::{World, count_traces};
use crate::memory::run_within_budget;

/// IDs that all fall into the first shard if shards go by the low 32 bits of an unkeyed XXH3, which
/// they once did. This holds for any number of shards that divides 40.
fn colliding_ids(count: usize) -> Vec<String> {
    let (mut ids, mut id) = (Vec::with_capacity(count), String::new());
    for number in 1_u64 << 40.. {
        id.clear();
        write!(id, "{number:x}").unwrap();
        if (xxh3_64(id.as_bytes()) as u32).is_multiple_of(40) {
            ids.push(id.clone());
        }
        if ids.len() == count {
            break;
        }
    }
    ids
}

fn error_span(id: &str) -> String {
    format!("{id}|2|s|0|1|a|b|h|error=1\n")
}

/// One stream, with a trace of one error span for each ID.
fn world_of_single_errors(ids: &[String]) -> World {
    let world = World::new(1);
    world.append(0, ids.iter().map(|id| error_span(id)).collect::<String>());
    world
}

/// Sixteen streams. Each trace has a healthy span in one of them, and its error span in the next.
/// They are all there before the cluster starts, so a reach in time cannot tell any of them apart.
#[track_caller]
fn assert_backlog_comes_out_within_budget(ids: &[String]) {
    const STREAMS: usize = 16;
    let world = World::new(STREAMS as u64);
    let mut streams = vec![String::new(); STREAMS];
    for (number, id) in ids.iter().enumerate() {
        writeln!(streams[number % STREAMS], "{id}|1|r|0|1|a|b|h|").unwrap();
        streams[(number + 1) % STREAMS] += &error_span(id);
    }
    (0..).zip(streams).for_each(|(stream, lines)| world.append(stream, lines));
    let output = run_within_budget(&world, "--reach-time 1s --collectors 4");
    assert_eq!(count_traces(&output), ids.len() as u64);
}

#[test]
fn over_a_million_colliding_ids_do_not_wedge_the_store() {
    let world = world_of_single_errors(&colliding_ids(1_250_000));
    assert_eq!(count_traces(&world.run("--collectors 2")), 1_250_000);
}

#[test]
fn a_million_colliding_ids_take_no_node_past_the_smallest_budget() {
    let world = world_of_single_errors(&colliding_ids(1_000_000));
    assert_eq!(count_traces(&run_within_budget(&world, "--collectors 2")), 1_000_000);
}

#[test]
fn over_a_million_colliding_ids_within_one_reach_in_time() {
    assert_backlog_comes_out_within_budget(&colliding_ids(1_250_000));
}

#[test]
fn over_a_million_ordinary_ids_of_32_digits_within_one_reach_in_time() {
    let ids: Vec<_> = (0..1_250_000).map(|number| format!("{number:032x}")).collect();
    assert_backlog_comes_out_within_budget(&ids);
}
