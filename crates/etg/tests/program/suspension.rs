//! A machine that is suspended keeps producers out while its monotonic clock stands still. They get time for their retries.

use std::fs::File;
use std::time::{Duration, Instant};

use etg_harness::{Signal, free_address};

use crate::harness::{Process, World, http_get, linger, span, wait_for};
use crate::up_receiving::{agent, assert_exactly_once, deliver, request};

/// Starts `etg` on a machine that can be suspended. `etg up` must not restart the nodes, which go on by themselves.
fn start(world: &World, arguments: &str) -> Process {
    let library = world.library("suspended_clock");
    let [suspended, no_address, no_route] = ["suspended", "no-address", "no-route"]
        .map(|name| world.path(name).to_str().unwrap().to_owned());
    let variables = [
        ("LD_PRELOAD", library.as_str()),
        ("SUSPENDED", &suspended),
        ("NO_ADDRESS", &no_address),
        ("NO_ROUTE", &no_route),
    ];
    world.etg_with(arguments, &variables)
}

fn suspend_for_a_minute(world: &World) {
    File::create(world.path("suspended")).unwrap().set_len(60).unwrap();
}

fn readiness(metrics: &str) -> Option<bool> {
    http_get(metrics, "/readyz").map(|(status, _)| status == 200)
}

#[test]
fn a_sender_that_backs_off_is_waited_for() {
    let (world, address) = (World::new(0), free_address().unwrap());
    let flags = "--collectors 1 --assemblers 1 --reach-time 1s --hold 1s --no-restart";
    let mut up = start(&world, &format!("up --store store --listen-otlp {address} {flags}"));
    deliver(&agent(), &address, &request(99, 1));
    world.await_status("the receiver", |status| status["receivers"][0]["state"] == "accepting");
    suspend_for_a_minute(&world);
    deliver(&agent(), &address, &request(0, 2));
    linger(10);
    deliver(&agent(), &address, &request(0, 1));
    assert_exactly_once(&world, &mut up, 1);
    let warnings = world.etg("cat --store store").succeeds().stderr();
    assert!(warnings.contains("a receiver was unavailable"), "an SDK would have dropped that span");
}

#[test]
fn the_writers_of_files_are_waited_for() {
    let world = World::new(1);
    let flags = "--collectors 2 --assemblers 2 --reach-time 500ms --no-restart";
    let mut up = start(&world, &format!("up --streams streams --store store --follow {flags}"));
    world.append(0, span("a", 1, "pay", "error=1"));
    world.await_traces(&mut up, 1);
    let woken = Instant::now();
    suspend_for_a_minute(&world);
    world.append(0, span("b", 1, "pay", "error=1"));
    world.await_traces(&mut up, 2);
    assert!(woken.elapsed() >= Duration::from_secs(5), "a writer had {:?}", woken.elapsed());
    world.finish(&mut up);
}

#[test]
fn a_node_that_was_stopping_does_not_start_again() {
    let (world, metrics) = (World::new(0), free_address().unwrap());
    world.etg("init --store store --request-log").succeeds();
    let flags = format!("--listen-otlp 127.0.0.1:0 --metrics {metrics} --drain 1h");
    let mut receiver = start(&world, &format!("receiver --store store {flags}"));
    receiver.runs_until("readiness", || readiness(&metrics) == Some(true));
    receiver.signal(Signal::TERM);
    receiver.runs_until("the drain", || readiness(&metrics) == Some(false));
    suspend_for_a_minute(&world);
    assert!(receiver.fails().contains("this machine was suspended"));
}

#[test]
fn a_receiver_waits_for_its_address_to_come_back() {
    let (world, address) = (World::new(0), free_address().unwrap());
    world.etg("init --store store --request-log").succeeds();
    let mut receiver = start(&world, &format!("receiver --store store --listen-otlp {address}"));
    deliver(&agent(), &address, &request(0, 1));
    File::create(world.path("no-address")).unwrap();
    suspend_for_a_minute(&world);
    wait_for("the new process", || {
        assert!(receiver.is_running(), "it has given up: {}", receiver.stderr());
        receiver.stderr().contains("waiting for this machine to have the address").then_some(())
    });
    std::fs::remove_file(world.path("no-address")).unwrap();
    deliver(&agent(), &address, &request(0, 2));
}

/// One at another address would leave the slot to its predecessor, for whose senders all traces would wait.
#[test]
fn a_receiver_that_wakes_before_its_route_is_back_takes_its_own_place() {
    let (world, address) = (World::new(0), free_address().unwrap());
    world.etg("init --store store --request-log").succeeds();
    let flags = format!("--listen-otlp {} --no-tls", address.replace("127.0.0.1", "0.0.0.0"));
    let receiver = start(&world, &format!("receiver --store store {flags}"));
    deliver(&agent(), &address, &request(0, 1));
    File::create(world.path("no-route")).unwrap();
    suspend_for_a_minute(&world);
    wait_for("the new process", || receiver.stderr().contains("starts again").then_some(()));
    deliver(&agent(), &address, &request(0, 2));
    assert!(!receiver.stderr().contains("moving to slot"), "{}", receiver.stderr());
}
