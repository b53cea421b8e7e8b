//! Whole traces, once each, however the streams are shaped and however many nodes share them.

use crate::harness::{Traffic, World, count_traces, padding, span};

/// Gives every position a trace with one span there and one exactly `reach` later, so that every
/// boundary between windows, wherever it falls, has traces at the very bound across it.
fn traces_at_the_bound(reach: u64, lines: u64, flags: &str) {
    let world = World::new(6);
    let errors = [("error=1", ""), ("", "error=1"), ("error=1", "error=1")];
    for (pair, (first_tags, last_tags)) in (0..).zip(errors) {
        // Lines of unequal length, so that the streams' bytes and positions are out of step.
        let spans = |name: &str, tags| {
            (0..lines).map(|n| span(&format!("{pair}{n:x}"), 1, name, tags)).collect::<String>()
        };
        world.append(2 * pair, spans("first", first_tags));
        world.append(
            2 * pair + 1,
            padding(reach) + &spans(&"last".repeat(1 + 9 * pair as usize), last_tags),
        );
    }
    assert_eq!(count_traces(&world.run(flags)), 3 * lines);
}

#[test]
fn traces_may_use_all_of_the_default_reach() {
    traces_at_the_bound(20_000, 200_000, "--collectors 12");
}

#[test]
fn traces_may_use_all_of_a_small_reach() {
    traces_at_the_bound(1, 200_000, "--collectors 5 --reach 1");
}

#[test]
fn a_reach_of_zero_works() {
    traces_at_the_bound(0, 200_000, "--collectors 7 --reach 0");
}

#[test]
fn the_largest_reach_does_not_overflow() {
    traces_at_the_bound(50_000, 1000, "--collectors 2 --reach 18446744073709551615");
}

#[test]
fn empty_streams_give_an_empty_finished_store() {
    let world = World::new(3);
    assert_eq!(world.run("--collectors 2"), b"");
    assert_eq!(world.follow().succeeds().stdout(), b"");
}

#[test]
fn healthy_streams_give_no_output() {
    let world = World::new(2);
    Traffic { failing_one_in: u64::MAX, ..Traffic::SMALL }.append(&world, 0..50_000);
    assert_eq!(world.run("--collectors 2 --reach 100"), b"");
}

#[test]
fn streams_may_differ_widely_in_length() {
    let world = World::new(6);
    for (stream, lines) in (0..).zip([0, 1, 400_000, 101, 0, 30_000]) {
        Traffic::SMALL.append_to(&world, stream, 0..lines);
    }
    world.run("--collectors 8 --reach 100");
}

#[test]
fn streams_may_differ_widely_in_the_size_of_their_lines() {
    let world = World::new(3);
    for (stream, span_bytes) in (0..).zip([0, 4000, 300]) {
        Traffic { span_bytes, ..Traffic::SMALL }.append_to(&world, stream, 0..20_000);
    }
    world.run("--collectors 6 --reach 100");
}

#[test]
fn any_number_of_collectors_works() {
    for (streams, collectors) in [(16, 1), (16, 3), (16, 17), (16, 64), (1, 64), (70, 3)] {
        let world = World::new(streams);
        Traffic::SMALL.append(&world, 0..400_000 / streams);
        world.run(&format!("--collectors {collectors} --reach 100"));
        assert_eq!(world.collectors().len(), collectors);
    }
}

#[test]
fn any_number_of_assemblers_works() {
    for assemblers in [1, 5] {
        let world = World::new(4);
        Traffic { failing_one_in: 2, ..Traffic::SMALL }.append(&world, 0..100_000);
        world.run(&format!("--collectors 4 --assemblers {assemblers} --reach 100"));
        assert_eq!(world.nodes().len(), 4 + assemblers);
    }
}

#[test]
fn all_64_collectors_share_the_reading() {
    let world = World::new(16);
    Traffic { reach: 20_000, failing_one_in: 200, span_bytes: 270 }.append(&world, 0..120_000);
    world.pad_streams(20_000);
    let mut up = world.up_live("");
    world.await_all_traces(&mut up);

    let shares: Vec<u64> =
        world.collectors().iter().map(|collector| collector.read_bytes()).collect();
    let fair_bytes = world.streams_bytes() / 64;
    assert!(
        shares.len() == 64 && shares.iter().all(|&bytes| bytes > fair_bytes / 4),
        "{fair_bytes}: {shares:?}"
    );
    world.finish(&mut up);
}

#[test]
fn a_broken_reach_spoils_no_other_trace() {
    let world = World::new(2);
    world.append(0, span("bad", 1, "op", "error=1"));
    world.append(1, "\n");
    Traffic::SMALL.append(&world, 1..200_000);
    world.append(1, span("bad", 2, "op", ""));
    world.up("--collectors 2 --reach 100").succeeds();
    let report = world.check(&world.cat());
    let others_named = report
        .to_string()
        .lines()
        .any(|line| line.starts_with("  ") && !line.contains("trace bad "));
    assert!(!others_named, "{report}");
}
