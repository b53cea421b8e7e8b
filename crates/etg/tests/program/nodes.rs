//! The processes of `etg up`: how they are listed, restarted, replaced and stopped.

use std::collections::HashSet;
use std::net::TcpStream;
use std::path::Path;

use rustix::process::Signal;

use crate::harness::{Node, Process, Traffic, World, linger, wait_for};

/// A live cluster on two streams that has output something. The streams stand at position 20,000.
fn working_cluster(flags: &str) -> (World, Process) {
    let world = World::new(2);
    Traffic::SMALL.append(&world, 0..20_000);
    let mut up = world.up_live(&format!("--collectors 4 --reach 100 {flags}"));
    world.await_traces(&mut up, 1);
    (world, up)
}

/// Adds enough traffic to a `working_cluster` that every collector has some of it to read.
fn add_traffic(world: &World) {
    Traffic::SMALL.append(world, 20_000..150_000);
    world.pad_streams(100);
}

#[test]
fn nodes_json_lists_processes_that_listen_and_stays_after_the_run() {
    let (world, mut up) = working_cluster("");
    let nodes = world.nodes();
    assert_eq!(world.collectors().iter().map(|node| node.id).collect::<Vec<_>>(), [0, 1, 2, 3]);
    assert!(nodes.iter().filter(|node| node.role == "assembler").count() >= 2);
    assert_eq!(nodes.iter().map(|node| node.pid).collect::<HashSet<_>>().len(), nodes.len());
    assert_eq!(nodes.iter().map(|node| &node.addr).collect::<HashSet<_>>().len(), nodes.len());
    for node in &nodes {
        assert!(node.is_alive() && Path::new(&node.argv[0]).is_absolute(), "{node:?}");
        assert!(TcpStream::connect(&node.addr).unwrap().peer_addr().unwrap().ip().is_loopback());
    }
    world.finish(&mut up);
    assert_eq!(world.nodes(), nodes);
}

#[test]
fn all_nodes_listen_as_soon_as_nodes_json_exists() {
    let world = World::new(2);
    let mut up = world.up_live("");
    world.nodes().iter().rev().for_each(|node| drop(TcpStream::connect(&node.addr).unwrap()));
    world.finish(&mut up);
}

#[test]
fn each_node_that_dies_is_restarted() {
    let (world, mut up) = working_cluster("");
    // SIGTERM may let a node exit with 0, which must not be mistaken for the end of the work.
    let victims = world.nodes().into_iter().zip([Signal::KILL, Signal::TERM].into_iter().cycle());
    for (round, (victim, signal)) in (1..).zip(victims) {
        Traffic::SMALL.append(&world, round * 20_000..(round + 1) * 20_000);
        victim.signal(signal);
        let is_successor = |node: &Node| {
            (&node.role, node.id) == (&victim.role, victim.id) && node.pid != victim.pid
        };
        up.runs_until("a restart", || {
            world.nodes().iter().any(|node| is_successor(node) && node.is_alive())
        });
    }
    world.finish(&mut up);
}

#[test]
fn all_nodes_may_die_at_once() {
    let (world, mut up) = working_cluster("");
    add_traffic(&world);
    world.nodes().iter().for_each(|node| node.signal(Signal::KILL));
    world.finish(&mut up);
}

#[test]
fn without_restarts_the_others_take_over() {
    let (world, mut up) = working_cluster("--no-restart --assemblers 2");
    let nodes = world.nodes();
    // The planning assembler, and all collectors of the first stream.
    let victims: Vec<_> = nodes.iter().filter(|node| node.id % 2 == 0).collect();
    victims.iter().for_each(|node| node.kill());
    add_traffic(&world);
    world.await_all_traces(&mut up);
    assert_eq!(world.nodes(), nodes);
    world.finish(&mut up);
}

#[test]
fn paused_nodes_are_worked_around_and_do_no_harm_when_they_wake() {
    let (world, mut up) = working_cluster("--assemblers 2");
    let sleepers: Vec<_> = world.nodes().into_iter().filter(|node| node.id == 0).collect();
    add_traffic(&world);
    sleepers.iter().for_each(|node| node.signal(Signal::STOP));
    let earlier = world.await_all_traces(&mut up);
    sleepers.iter().for_each(|node| node.signal(Signal::CONT));
    Traffic::SMALL.append(&world, 150_200..200_000);
    assert!(world.finish(&mut up).starts_with(&earlier));
}

#[test]
fn a_node_that_stays_paused_does_not_keep_up_from_exiting() {
    let (world, mut up) = working_cluster("--assemblers 2");
    world.nodes().iter().filter(|node| node.id == 1).for_each(|node| node.signal(Signal::STOP));
    add_traffic(&world);
    world.finish(&mut up);
}

fn work_waits_for_a_node_run_by_hand(is_victim: fn(&Node) -> bool) {
    let (world, mut up) = working_cluster("--no-restart");
    let victims: Vec<_> = world.nodes().into_iter().filter(is_victim).collect();
    victims.iter().for_each(Node::kill);
    add_traffic(&world);
    world.end_streams();
    linger(3);
    assert!(up.is_running() && !world.path("store/end").exists(), "the work must wait");

    let last_of_its_role =
        |node: &&Node| !victims.iter().any(|other| other.role == node.role && other.id > node.id);
    let mut returned: Vec<_> =
        victims.iter().filter(last_of_its_role).map(|node| world.start_by_hand(node)).collect();
    returned.iter_mut().for_each(|node| _ = node.succeeds());
    world.assert_completes(&mut up);
}

#[test]
fn with_no_collector_left_work_waits_for_one_run_by_hand() {
    work_waits_for_a_node_run_by_hand(Node::is_collector);
}

#[test]
fn with_no_assembler_left_work_waits_for_one_run_by_hand() {
    work_waits_for_a_node_run_by_hand(|node| !node.is_collector());
}

#[test]
fn with_no_node_left_work_waits_for_two_run_by_hand() {
    work_waits_for_a_node_run_by_hand(|_| true);
}

#[test]
fn a_node_run_by_hand_after_the_end_exits() {
    let (world, mut up) = working_cluster("");
    world.end_streams();
    up.exits();
    let _ports = world.reserve_ports();
    let output = world.assert_completes(&mut up);
    world.nodes().iter().for_each(|node| _ = world.start_by_hand(node).succeeds());
    assert!(world.cat() == output);
}

#[test]
fn sigint_and_sigterm_stop_everything_even_paused_nodes() {
    for (signal, pause) in
        [(Signal::INT, false), (Signal::TERM, false), (Signal::INT, true), (Signal::TERM, true)]
    {
        let (world, mut up) = working_cluster("");
        world
            .nodes()
            .iter()
            .filter(|node| pause && node.id == 0)
            .for_each(|node| node.signal(Signal::STOP));
        add_traffic(&world);
        up.signal(signal);
        up.exits();
        world.assert_nothing_runs();
        assert!(!world.path("store/end").exists(), "a stop is not the end of the streams");
        world.run("--collectors 3 --reach 100");
    }
}

#[test]
fn a_signal_during_the_start_leaves_nothing_behind() {
    let world = World::new(2);
    let mut up = world.up("--follow");
    up.runs_until("the first node", || world.processes().len() > 1);
    up.signal(Signal::TERM);
    up.exits();
    wait_for("the nodes to stop", || world.processes().is_empty().then_some(()));
}

#[test]
fn nodes_die_with_a_killed_up() {
    let (world, up) = working_cluster("");
    world.nodes()[0].signal(Signal::STOP);
    up.signal(Signal::KILL);
    wait_for("the nodes to die", || world.processes().is_empty().then_some(()));
}

#[test]
fn a_node_that_still_waits_for_its_store_stops_in_good_order() {
    let world = World::new(1);
    for role in [
        "collector --streams streams",
        "assembler --collectors 127.0.0.1:1 --assemblers 127.0.0.1:2",
        "receiver --listen-otlp 127.0.0.1:0",
    ] {
        let mut node = world.etg(&format!("{role} --store store --metrics 127.0.0.1:0"));
        crate::harness::wait_for("it to wait", || {
            node.stderr().contains("waiting for a store").then_some(())
        });
        node.signal(etg_harness::Signal::TERM);
        node.succeeds();
    }
}
