//! Names that get no answer, and nodes that cannot be reached from another machine.

use std::time::Duration;

use etg_harness::{Fate, free_address, wait_for};

use crate::bucket;
use crate::harness::{World, count_traces, span};

#[test]
fn lookups_of_dead_collectors_that_hang_do_not_stop_the_output() {
    let world = World::new(1);
    world.etg("init --streams streams --store store --reach 0").succeeds();
    let [collector, assembler] = [(); 2].map(|()| free_address().unwrap());
    let flags = "--streams streams --store store";
    let _collector = world.etg(&format!("collector --listen {collector} {flags} --follow"));
    let dead: String = (0..20).map(|number| format!(",c{number}.silent.test:7400")).collect();
    let nodes = format!("--collectors {collector}{dead} --assemblers {assembler}");
    let _assembler = world.etg_with(
        &format!("assembler --listen {assembler} {nodes} --store store"),
        &[("LD_PRELOAD", &world.library("network_faults"))],
    );
    // A node has 16 threads for work that blocks. One that keeps lookups apart may well begin fewer.
    let lookups = || world.path("lookups").metadata().map_or(0, |file| file.len());
    wait_for(Duration::from_secs(30), || (lookups() >= 16).then_some(()));

    world.append(0, span("a", 1, "pay", "error=1"));
    world.pad_streams(10);
    let follower = world.follow();
    let is_out = || (count_traces(&follower.stdout()) == 1).then_some(());
    let out = wait_for(Duration::from_secs(45), is_out);
    assert!(out.is_some(), "no trace is output while {} lookups hang", lookups());
}

#[test]
fn a_run_without_follow_does_not_end_a_bucket_that_is_followed_from_another_machine() {
    let mut world = World::new(1);
    let _bucket = bucket::serve(&mut world, |_, _| Fate::Pass);
    world.append(0, span("a", 1, "pay", "error=1"));
    world.pad_streams(200);
    let mut up = world.up_live("--collectors 1 --reach 100");
    world.await_traces(&mut up, 1);

    let nodes = world.nodes();
    let ports = Vec::from_iter(nodes.iter().filter_map(|node| node.addr.rsplit(':').next()));
    let (library, ports) = (world.library("network_faults"), ports.join(","));
    let mut other = world.etg_with(
        "up --streams streams --store store --run-dir other --collectors 1 --reach 100",
        &[("LD_PRELOAD", &library), ("UNREACHABLE_PORTS", &ports)],
    );
    assert!(!other.exits().success(), "the other run has ended the store");
    assert!(other.stderr().contains("--follow"), "{}", other.stderr());
    world.append(0, span("b", 2, "pay", "error=1"));
    world.finish(&mut up);
}
