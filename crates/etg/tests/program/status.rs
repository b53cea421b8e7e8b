//! `etg status`, and the headline: the age of the oldest error not yet output.

use std::fs;
use std::time::Instant;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Node, Traffic, World, count_traces, linger, padding, span, wait_for};

const FLAGS: &str = "--collectors 3 --assemblers 2 --reach 100";
const AGE: &str = "etg_oldest_error_age_seconds";

fn age(status: &Value) -> f64 {
    status["oldest_error_seconds"].as_f64().unwrap_or(f64::NAN)
}

fn sentence(status: &Value) -> &str {
    status["verdict"]["sentence"].as_str().unwrap()
}

fn states(status: &Value) -> Vec<&str> {
    status["nodes"].as_array().unwrap().iter().flat_map(|node| node["state"].as_str()).collect()
}

/// The assembler that is the leader. `check` is run on every assembler until there is one.
fn await_leader(world: &World, check: impl Fn(&Node) -> Option<()>) -> Node {
    wait_for("a leader", || {
        let answering: Vec<_> =
            world.assemblers().into_iter().filter(|node| check(node).is_some()).collect();
        answering.into_iter().find(|node| node.metric("etg_planning") == Some(1.0))
    })
}

/// Kills `victim`, and waits until `etg up` has started it again.
fn kill_and_await_restart(world: &World, victim: &Node) {
    victim.kill();
    wait_for("its restart", || {
        world.assemblers().iter().all(|node| node.pid != victim.pid).then_some(())
    });
}

#[test]
fn counts_are_exact_through_kills_and_with_nothing_running() {
    let world = World::new(2);
    world.etg("init --streams streams --store store --reach 100").succeeds();
    assert!(sentence(&world.await_condition("stopped")).contains("etg up"));

    let mut up = world.up_live(FLAGS);
    for round in 0..4 {
        let before = count_traces(&world.cat());
        Traffic::SMALL.append(&world, round * 5000..(round + 1) * 5000);
        world.await_traces(&mut up, before + 1);
        kill_and_await_restart(&world, &await_leader(&world, |_| Some(())));
    }
    world.append(0, "malformed\n");
    world.pad_streams(200);
    let traces = count_traces(&world.await_all_traces(&mut up));
    let live = world.await_status("all counts", |status| {
        let counts = ["traces", "malformed", "spans"].map(|name| status["counts"][name].as_u64());
        states(status).contains(&"planning") && counts == [traces, 1, 40_000].map(Some)
    });
    let planner = &live["nodes"][states(&live).iter().position(|s| *s == "planning").unwrap()];
    assert_eq!(planner["memory_budget_bytes"], 512_000_000);

    world.kill_everything();
    let stopped = world.await_condition("stopped");
    assert_eq!((&stopped["counts"]["traces"], states(&stopped)), (&traces.into(), vec![]));
    world.end_streams();
    world.run(FLAGS);
    let done = world.await_condition("done");
    assert_eq!((&done["counts"]["traces"], age(&done)), (&traces.into(), 0.0));
    assert_eq!(done["streams"][1]["position"], 20_200);
}

#[test]
fn a_silent_stream_is_named_and_errors_that_were_not_even_read_grow_old() {
    let world = World::new(2);
    let mut up = world.up_live(FLAGS);
    world.await_condition("flowing");
    // Nothing is read this far ahead of the other stream.
    world.append(1, padding(5_000_000) + &span("a", 1, "pay", "error=1"));
    let status = world.await_status("the silence", |status| {
        status["verdict"]["condition"] == "silent_stream" && age(status) > 6.0
    });
    assert!(sentence(&status).contains("s00.log"), "{status}");
    let ahead = &status["streams"][1];
    assert_eq!((&ahead["state"], &ahead["errors"]), (&"behind".into(), &0.into()));
    let size = ahead["read"].as_u64().unwrap() + ahead["unread"].as_u64().unwrap();
    assert_eq!((size, &ahead["ahead_of_slowest"]), (world.streams_bytes(), &ahead["position"]));

    world.append(0, padding(5_000_000));
    world.pad_streams(200);
    world.await_traces(&mut up, 1);
    world.await_status("the age to fall", |now| age(now) < age(&status));
    world.await_condition("flowing");
}

#[test]
fn silence_is_no_wait_once_every_error_is_output() {
    let world = World::new(2);
    // The error shares its block with lines that no window can own yet.
    world.append(0, span("a", 1, "pay", "error=1"));
    world.pad_streams(150);
    let mut up = world.up_live(FLAGS);
    world.await_traces(&mut up, 1);
    linger(7);
    world.await_status("a young age", |status| age(status) < 5.0);
    world.await_condition("flowing");
}

#[test]
fn the_age_outlives_each_planner_and_then_the_whole_cluster() {
    let world = World::new(2);
    let _up = world.up_live(FLAGS);
    world.await_condition("flowing");
    world.append(0, span("a", 1, "pay", "error=1"));
    let written = Instant::now();
    // Whoever gives the age at all gives at least the true one. Slowness can only raise it.
    let check = |node: &Node| {
        let least = written.elapsed().as_secs_f64() - 0.05;
        let age = node.metric(AGE)?;
        assert!(age >= least, "{} {} says {age} after {least} s", node.role, node.id);
        Some(())
    };
    world.await_condition("silent_stream");
    for _ in 0..3 {
        await_leader(&world, check).kill();
    }
    await_leader(&world, check);
    world.kill_everything();
    assert!(age(&world.await_condition("stopped")) >= 5.0);

    let _up = world.up_live(&format!("{FLAGS} --no-restart"));
    let first = await_leader(&world, check);
    first.kill();
    assert_ne!(await_leader(&world, check).id, first.id);
    linger(2);
    await_leader(&world, check);
}

#[test]
fn dead_and_paused_nodes_show_and_so_does_what_they_hold_up() {
    let world = World::new(2);
    let _up = world.up_live(&format!("{FLAGS} --no-restart"));
    let await_states = |expected: [&str; 5]| {
        world.await_status(&expected.join(" "), |status| states(status) == expected);
    };
    await_states(["planning", "standing_by", "serving", "serving", "serving"]);
    let (assemblers, collectors) = (world.assemblers(), world.collectors());
    assemblers[0].signal(Signal::STOP);
    collectors[1].kill();
    await_states(["unreachable", "planning", "serving", "unreachable", "serving"]);
    world.await_warning("Assembler 0 is dead, paused or out of reach");
    world.await_warning("Collector 1 is dead, paused or out of reach");

    collectors.iter().for_each(|node| node.signal(Signal::STOP));
    let status = world.await_condition("no_collector");
    world.await_status("the age to rise", |now| age(now) > age(&status) + 2.0);
    collectors.iter().for_each(|node| node.signal(Signal::CONT));
    world.await_condition("flowing");
    assemblers.iter().for_each(Node::kill);
    world.await_condition("no_planner");
}

#[test]
fn streams_that_cannot_be_read_are_not_blamed_on_the_collectors() {
    let world = World::new(2);
    let mut up = world.up_live(FLAGS);
    world.await_condition("flowing");
    fs::rename(world.path("streams"), world.path("away")).unwrap();
    let status = world.await_condition("source_unavailable");
    assert_eq!(status["streams"][0]["state"], "unreadable");
    assert!(!states(&status).contains(&"unreachable"), "{status}");
    fs::rename(world.path("away"), world.path("streams")).unwrap();
    world.await_condition("flowing");
    world.finish(&mut up);
}

#[test]
fn the_log_suggests_the_input_flag_once_if_all_input_is_malformed() {
    let world = World::new(1);
    world.append(0, "{}\n".repeat(300));
    let mut up = world.up_live(FLAGS);
    world.await_condition("malformed_input");
    let hints = |log: String| log.matches("The input is malformed").count();
    wait_for("the hint", || (hints(up.stderr()) > 0).then_some(()));
    world.append(0, "{}\n".repeat(300));
    world.await_status("more lines", |status| status["counts"]["malformed"] == 600);
    linger(2);
    // On a busy machine the second assembler may come to lead, and has its own log.
    let log = up.stderr();
    let of_first = log.matches("assembler 0: The input is malformed").count();
    let has_second_led = log.contains("assembler 1: this assembler plans now");
    assert!(of_first <= 1 && hints(log) - of_first <= usize::from(has_second_led));
    world.finish(&mut up);
}

#[test]
fn a_store_that_is_away_shows_in_the_metrics_and_a_halt_is_remembered() {
    let world = World::new(2);
    let mut up = world.up_live(FLAGS);
    world.await_condition("flowing");
    fs::rename(world.path("store"), world.path("away")).unwrap();
    Traffic::SMALL.append(&world, 0..1000);
    let (planner, series) =
        (&world.assemblers()[0], r#"etg_condition{condition="store_unavailable"}"#);
    up.runs_until("the condition", || planner.metric(series) == Some(1.0));
    assert!(!world.path("store").exists(), "the cluster info has made a new store");
    fs::rename(world.path("away"), world.path("store")).unwrap();
    world.await_traces(&mut up, 1);

    world.truncate(1, 10);
    up.fails();
    let status = world.await_condition("halted");
    assert!(sentence(&status).contains("s01.log"), "{status}");
}

#[test]
fn a_halt_outlasts_a_successor_but_not_its_remedy() {
    let world = World::new(2);
    Traffic::SMALL.append(&world, 0..1000);
    world.await_traces(&mut world.up_live("--collectors 1 --assemblers 2 --reach 100"), 1);
    world.kill_everything();
    let _ports = world.reserve_ports();
    let (nodes, whole) = (world.nodes(), fs::read(world.stream(1)).unwrap());
    world.truncate(1, 10);
    let collector = world.start_by_hand(&nodes[0]);
    assert!(world.start_by_hand(&nodes[1]).fails().contains("s01.log"));
    drop(collector);

    // Without a collector it does not get as far as the halt.
    let written_at =
        || fs::metadata(world.path("store/cluster-info")).and_then(|info| info.modified()).ok();
    let (before, mut successor) = (written_at(), world.start_by_hand(&nodes[2]));
    successor.runs_until("its cluster info", || written_at() != before);
    crate::harness::linger(5);
    drop(successor);
    let status = world.json("status");
    assert!(sentence(&status).contains("s01.log"), "{status}");

    fs::write(world.stream(1), whole).unwrap();
    let mut both = [0, 2].map(|node| world.start_by_hand(&nodes[node]));
    both[1].runs_until("the halt to go", || !world.path("store/halt").exists());
    drop(both);
    world.await_condition("stopped");
}

#[test]
fn a_cluster_on_tls_answers_only_those_with_its_certificates() {
    let world = World::new(1);
    world.etg("certs tls").succeeds();
    world.etg("init --streams streams --store store").succeeds();
    let [collector, assembler] =
        [(); 2].map(|()| format!("127.0.0.1:{}", etg_harness::free_port().unwrap()));
    let _nodes = [
        format!("collector --listen {collector} --streams streams --follow"),
        format!("assembler --listen {assembler} --assemblers {assembler} --collectors {collector}"),
    ]
    .map(|node| world.etg(&format!("{node} --store store --tls tls")));
    wait_for("both", || {
        (states(&world.json("status --tls tls")) == ["planning", "serving"]).then_some(())
    });
    assert!(sentence(&world.await_condition("stopped")).contains("--tls"));
}

#[test]
fn empty_lines_are_not_counted_as_spans() {
    let world = World::new(1);
    world.append(0, crate::harness::span("a", 1, "pay", "error=1"));
    world.pad_streams(500);
    world.run("--collectors 1");
    assert_eq!(world.json("status")["counts"]["spans"], 1);
}
