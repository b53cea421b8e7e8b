//! Running again on a store that holds work already.

use std::fs;

use rustix::process::Signal;

use crate::harness::{Traffic, World, linger, span};

#[test]
fn killing_everything_again_and_again_costs_no_answer() {
    let (world, traffic) = (World::new(4), Traffic { failing_one_in: 3, ..Traffic::SMALL });
    let mut earlier = Vec::new();
    for (round, collectors) in (0..).zip([8, 1, 5, 16, 3, 4]) {
        traffic.append(&world, round * 100_000..(round + 1) * 100_000);
        let parts = world.stored("part").len();
        let mut up = world.up_live(&format!(
            "--reach 100 --collectors {collectors} --assemblers {}",
            1 + round % 3
        ));
        up.runs_until("one more part", || world.stored("part").len() > parts);
        world.kill_everything();

        let later = world.cat();
        assert!(later.starts_with(&earlier), "an earlier read is a prefix of a later one");
        earlier = later;
    }
    fs::remove_dir_all(world.path("run")).unwrap();
    assert!(world.run("--reach 100 --collectors 7 --memory 64MiB").starts_with(&earlier));
}

#[test]
fn a_rerun_does_not_read_from_line_0() {
    let world = World::new(2);
    Traffic::SMALL.append(&world, 0..1_000_000);
    world.pad_streams(100);
    world.await_all_traces(&mut world.up_live("--reach 100 --collectors 4"));
    world.kill_everything();

    Traffic::SMALL.append(&world, 1_000_200..1_010_000);
    world.pad_streams(100);
    let mut up = world.up_live("--reach 100 --collectors 3");
    world.await_all_traces(&mut up);
    let read_bytes: u64 = world.collectors().iter().map(|collector| collector.read_bytes()).sum();
    assert!(
        read_bytes < world.streams_bytes() / 4,
        "read {read_bytes} of {} bytes",
        world.streams_bytes()
    );
    world.finish(&mut up);
}

#[test]
fn a_rerun_takes_up_half_a_trace_and_half_a_line() {
    let world = World::new(1);
    world.append(
        0,
        span("a", 1, "op", "error=1") + "\n" + &span("b", 1, "op", "") + "b|2|||||||err",
    );
    let mut up = world.up_live("--reach 2 --collectors 1");
    world.await_traces(&mut up, 1);
    world.kill_everything();
    world.append(0, "or=1\n".to_owned() + &span("b", 0, "op", ""));
    world.run("--reach 2 --collectors 2");
}

#[test]
fn a_rerun_on_a_finished_store_changes_nothing() {
    let world = World::new(2);
    Traffic::SMALL.append(&world, 0..10_000);
    let output = world.run("--reach 100 --collectors 2");
    // The run folder is stale now, and the streams have ended although no `.done` file says so.
    assert!(world.run("--reach 100 --collectors 5") == output);
    assert!(world.run("--reach 100 --collectors 1 --follow") == output);
}

#[test]
fn the_streams_and_the_store_may_move_between_runs() {
    let world = World::new(2);
    Traffic::SMALL.append(&world, 0..10_000);
    world.await_traces(&mut world.up_live("--reach 100 --collectors 2"), 1);
    world.kill_everything();

    let moved = World::new(2);
    (0..2).for_each(|stream| moved.append(stream, fs::read(world.stream(stream)).unwrap()));
    fs::rename(world.path("store"), moved.path("store")).unwrap();
    Traffic::SMALL.append(&moved, 10_000..20_000);
    moved.run("--reach 100 --collectors 2");
}

#[test]
fn a_follower_outlives_the_cluster() {
    let world = World::new(2);
    Traffic::SMALL.append(&world, 0..10_000);
    let mut follower = world.follow();
    let mut up = world.up_live("--reach 100 --collectors 2");
    world.await_traces(&mut up, 1);
    up.signal(Signal::TERM);
    up.exits();
    linger(1);
    assert!(follower.is_running(), "the streams have not ended");

    Traffic::SMALL.append(&world, 10_000..20_000);
    world.up("--reach 100 --collectors 3").succeeds();
    let report = world.check(&follower.succeeds().stdout());
    assert!(report.is_right(), "{report}");
}

#[test]
fn a_second_up_on_the_same_store_does_no_harm() {
    for second_run_dir in ["run", "other-run"] {
        let world = World::new(4);
        let flags = "--streams streams --store store --reach 100 --follow";
        let mut first = world.etg(&format!("up {flags} --run-dir run --collectors 4"));
        let mut second = world
            .etg(&format!("up {flags} --run-dir {second_run_dir} --collectors 3 --assemblers 3"));
        let mut follower = world.follow();
        for round in 0..40 {
            Traffic::SMALL.append(&world, round * 5000..(round + 1) * 5000);
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
        world.end_streams();
        // Either of them may refuse to run beside the other.
        let statuses = [first.exits(), second.exits()];
        assert!(statuses.iter().any(|status| status.success()), "{statuses:?}");
        let followed = follower.succeeds().stdout();
        let winner = if statuses[0].success() { &mut first } else { &mut second };
        assert!(world.assert_completes(winner) == followed);
    }
}

#[test]
fn a_run_without_follow_does_not_end_a_store_that_is_being_followed() {
    let world = World::new(2);
    let mut first = world.up_live("--collectors 2 --reach 100");
    Traffic::SMALL.append(&world, 0..1_000);
    let second = "up --streams streams --store store --run-dir other --collectors 2 --reach 100";
    assert!(world.etg(second).fails().contains("--follow"));
    Traffic::SMALL.append(&world, 1_000..2_000);
    world.finish(&mut first);
}

#[test]
fn nor_does_it_on_a_bucket_even_while_the_nodes_are_paused_but_once_they_are_dead() {
    let mut world = World::new(2);
    let _bucket = crate::bucket::serve(&mut world, |_, _| etg_harness::Fate::Pass);
    let _first = world.up_live("--collectors 2 --reach 100");
    Traffic::SMALL.append(&world, 0..1_000);
    world.await_condition("flowing");
    let second = "up --streams streams --store store --run-dir other --collectors 2 --reach 100";
    assert!(world.etg(second).fails().contains("--follow"));
    let collector = format!("collector --listen 127.0.0.1:{}", etg_harness::free_port().unwrap());
    let mut collector = world.etg(&format!("{collector} --streams streams --store store"));
    assert!(collector.fails().contains("--follow"));
    world.nodes().iter().for_each(|node| node.signal(Signal::STOP));
    assert!(world.etg(second).fails().contains("--follow"));

    world.kill_everything();
    Traffic::SMALL.append(&world, 1_000..2_000);
    world.run("--collectors 2 --reach 100");
}

#[test]
fn nor_does_it_beside_nodes_that_were_started_by_hand() {
    let world = World::new(2);
    drop(world.up_live("--collectors 2 --reach 100"));
    world.kill_everything();
    let _ports = world.reserve_ports();
    let mut nodes: Vec<_> = world.nodes().iter().map(|node| world.start_by_hand(node)).collect();
    Traffic::SMALL.append(&world, 0..1_000);
    world.await_condition("flowing");
    assert!(world.up("--collectors 2 --reach 100").fails().contains("--follow"));
    Traffic::SMALL.append(&world, 1_000..2_000);
    world.end_streams();
    nodes.iter_mut().for_each(|node| _ = node.succeeds());
    world.assert_completes(&mut nodes[0]);
}

fn killed_after_a_dozen_windows() -> World {
    let world = World::new(1);
    let mut up = world.up_live("--collectors 1 --reach 0");
    for traces in 1..=12 {
        world.append(0, span(&traces.to_string(), 1, "op", "error=1"));
        world.await_traces(&mut up, traces);
    }
    world.kill_everything();
    world
}

#[test]
fn a_lost_plan_that_the_work_no_longer_needs_is_named() {
    let world = killed_after_a_dozen_windows();
    let plan = &world.stored("plan")[3];
    fs::rename(plan, world.path("backup")).unwrap();
    let mut up = world.up_live("--collectors 1 --reach 0");
    world.end_streams();
    assert!(up.succeeds().stderr().contains("0000000003.plan"));
    fs::rename(world.path("backup"), plan).unwrap();
    let mut up = world.up("--collectors 1 --reach 0");
    world.assert_completes(&mut up);
    assert!(!up.stderr().contains(".plan"));
}

#[test]
fn a_window_whose_plan_was_lost_is_not_planned_anew() {
    let world = killed_after_a_dozen_windows();
    let (output, plans) = (world.cat(), world.stored("plan"));
    // The window of the last trace is to be the newest. A slow machine adds windows without traces, also after it.
    let newest_part = world.stored("part").pop().unwrap();
    let window = plans.iter().rposition(|it| it.with_extension("") < newest_part).unwrap();
    plans[window + 1..].iter().for_each(|it| fs::remove_file(it).unwrap());
    let plan = &plans[window];
    std::fs::rename(plan, world.path("backup")).unwrap();
    assert!(world.up("--collectors 1 --reach 0").fails().contains("missing"));
    assert!(!plan.exists());
    assert!(world.etg("cat --store store").fails().contains("missing"));
    std::fs::rename(world.path("backup"), plan).unwrap();
    assert_eq!(world.run("--collectors 1 --reach 0"), output);
}

/// The search for the newest plan probes that of window 8.
#[test]
fn a_lost_plan_does_not_hide_the_later_ones_and_is_not_planned_anew() {
    let world = killed_after_a_dozen_windows();
    let (output, plan) = (world.cat(), &world.stored("plan")[8]);
    fs::rename(plan, world.path("backup")).unwrap();
    world.etg("show 12 --store store").succeeds();
    assert!(world.etg("repair --streams streams --store store").fails().contains("missing"));
    assert!(world.up("--collectors 1 --reach 0").succeeds().stderr().contains("0000000008.plan"));
    assert!(!plan.exists());
    assert!(world.etg("cat --store store").fails().contains("missing"));
    fs::rename(world.path("backup"), plan).unwrap();
    assert_eq!(world.run("--collectors 1 --reach 0"), output);
}

#[test]
fn readers_get_every_trace_once_lost_and_damaged_plans_are_given_up() {
    let world = killed_after_a_dozen_windows();
    let (output, plans) = (world.cat(), world.stored("plan"));
    [0, 4, 8].iter().for_each(|&window| fs::remove_file(&plans[window]).unwrap());
    fs::write(&plans[3], "damaged").unwrap();
    assert!(world.etg("cat --store store").fails().contains("etg accept-gap"));
    world.etg("accept-gap --streams streams --store store --dry-run").succeeds();
    assert!(!plans[0].exists());
    world.etg("accept-gap --streams streams --store store").succeeds();
    assert_eq!(world.cat(), output);
    (1..=12).for_each(|trace| _ = world.etg(&format!("show {trace} --store store")).succeeds());
    assert_eq!(world.run("--collectors 1 --reach 0"), output);
}

#[test]
fn a_stream_that_grows_after_its_end_fails_the_run_that_ended_it() {
    let world = World::new(2);
    let mut up = world.up_live("--collectors 2 --reach 5");
    world.append(0, span("a", 1, "op", "error=1"));
    world.end_stream(0);
    world.append(1, "\n".repeat(10));
    world.await_traces(&mut up, 1);
    world.append(0, span("b", 1, "op", "error=1"));
    world.end_stream(1);
    assert!(!up.exits().success() && up.stderr().contains("grown after its end"));
}
