//! Nodes that answer, but cannot get on with their work.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use etg_harness::{Direction, Fate, Proxy, Relay, Signal};
use serde_json::Value;

use super::{Shop, ending_now};
use crate::bucket::serve;
use crate::harness::{Node, Process, World};
use crate::hold::exception;

/// The IDs of the nodes that `etg status` shows in this state.
fn in_state(status: &Value, state: &str) -> Vec<u32> {
    let nodes = status["nodes"].as_array().into_iter().flatten().filter(|it| it["state"] == state);
    nodes.map(|node| node["id"].as_u64().unwrap() as u32).collect()
}

/// Starts `node` again, with a link of its own to the bucket.
fn move_behind_a_link(world: &World, node: &Node, bucket: &Proxy) -> (Relay, Process) {
    let link = Relay::to(([127, 0, 0, 1], bucket.port).into()).unwrap();
    let endpoint = format!("http://{}", link.address);
    node.kill();
    (link, world.etg_with(&node.argv[1..].join(" "), &[("AWS_ENDPOINT_URL_S3", &endpoint)]))
}

/// Its successor has deleted what it is about to read, and dies together with one of the two collectors
/// that could have confirmed the deletion.
#[test]
fn a_leader_that_wakes_up_alone_goes_on() {
    let world = World::new(0);
    let flags = "--collectors 2 --assemblers 2 --no-restart --lookback 2s --hold 2s";
    let mut shop = Shop::start(&world, flags);
    shop.await_marker();
    let status = world.await_status("a leader", |it| in_state(it, "planning").len() == 1);
    let (leader, others): (Vec<_>, Vec<_>) =
        world.assemblers().into_iter().partition(|it| it.id == in_state(&status, "planning")[0]);

    leader[0].signal(Signal::STOP);
    shop.send(&[ending_now(exception(1))]);
    let segments = fs::read_dir(world.path("store/log/segments/000")).unwrap();
    let segments = Vec::from_iter(segments.map(|entry| entry.unwrap().path()));
    while segments.iter().any(|segment| segment.exists()) {
        assert!(shop.markers < 100, "the log is not trimmed");
        shop.await_marker();
    }
    others[0].kill();
    world.collectors()[1].kill();
    leader[0].signal(Signal::CONT);
    shop.await_marker();
}

#[test]
fn a_collector_that_is_cut_off_from_the_bucket_is_named_and_replaced() {
    let mut world = World::new(0);
    let (_server, proxy) = serve(&mut world, |_, _| Fate::Pass);
    let mut shop = Shop::start(&world, "--collectors 3 --assemblers 1 --no-restart");
    let collector = world.collectors().remove(0);
    let (link, _process) = move_behind_a_link(&world, &collector, &proxy);
    shop.await_marker();
    world.await_status("all collectors", |it| in_state(it, "serving").len() == 3);

    link.stall(Direction::Requests, Duration::from_secs(3_600));
    world.await_status("it to be named", |it| in_state(it, "cut_off") == [collector.id]);
    assert!(world.status_text().contains("cut off from its source"));
    assert!(shop.up.stderr().contains("collector 0 is cut off"), "{}", shop.up.stderr());
    world.await_warning("Collector 0 is cut off");
    shop.await_marker();

    link.stall(Direction::Requests, Duration::ZERO);
    world.await_status("it to be back", |it| in_state(it, "serving").len() == 3);
}

/// Of eight collectors, the leader asks only every other one where the streams end.
#[test]
fn a_collector_that_is_cut_off_is_named_although_it_has_no_work() {
    let mut world = World::new(0);
    let (_server, proxy) = serve(&mut world, |_, _| Fate::Pass);
    let _shop = Shop::start(&world, "--collectors 8 --assemblers 1 --no-restart");
    let (link, _process) = move_behind_a_link(&world, &world.collectors()[7], &proxy);
    world.await_status("all collectors", |it| in_state(it, "serving").len() == 8);
    link.stall(Direction::Requests, Duration::from_secs(3_600));
    world.await_status("it to be named", |it| in_state(it, "cut_off") == [7]);
}

#[test]
fn an_assembler_that_is_cut_off_from_the_bucket_is_named_whether_or_not_it_leads() {
    let mut world = World::new(0);
    let (_server, proxy) = serve(&mut world, |_, _| Fate::Pass);
    let mut shop = Shop::start(&world, "--collectors 1 --assemblers 2 --no-restart");
    let assemblers = world.nodes().into_iter().filter(|node| node.role == "assembler");
    let links = Vec::from_iter(assemblers.map(|it| move_behind_a_link(&world, &it, &proxy)));
    for state in ["standing_by", "planning"] {
        shop.await_marker();
        let status = world.await_status("a healthy cluster", |it| {
            ["standing_by", "planning"].map(|state| in_state(it, state).len()) == [1, 1]
        });
        let id = in_state(&status, state)[0];
        links[id as usize].0.stall(Direction::Requests, Duration::from_secs(3_600));
        shop.await_marker();
        world.await_warning(&format!("Assembler {id} is cut off"));
        links[id as usize].0.stall(Direction::Requests, Duration::ZERO);
    }
}

#[test]
fn receivers_are_not_blamed_when_the_collectors_were_cut_off() {
    let mut world = World::new(0);
    let (_server, proxy) = serve(&mut world, |_, _| Fate::Pass);
    let flags = "--collectors 1 --assemblers 1 --no-restart";
    let mut shop = Shop::start(&world, flags);
    world.etg("reconfigure --store store --reach-time 6s").succeeds();
    let (link, _process) = move_behind_a_link(&world, &world.collectors()[0], &proxy);
    shop.await_marker();
    world.await_condition("flowing");
    link.stall(Direction::Requests, Duration::from_secs(3_600));
    world.await_condition("source_unavailable");
    link.stall(Direction::Requests, Duration::ZERO);
    let status = world.await_status("the wait after the fault", |status| {
        status["verdict"]["sentence"].as_str().unwrap().contains("Traces wait another")
    });
    assert_eq!(status["verdict"]["condition"], "source_outage", "{status}");
}

#[test]
fn a_slow_bucket_is_named() {
    let (mut world, latency_millis) = (World::new(0), Arc::new(AtomicU64::new(0)));
    let times_for_bell = Arc::new(AtomicU64::new(1));
    let (latency, for_bell) = (latency_millis.clone(), times_for_bell.clone());
    let _bucket = serve(&mut world, move |_, path| {
        let times = if path.contains("/log/bell/") { for_bell.load(Relaxed) } else { 1 };
        std::thread::sleep(Duration::from_millis(times * latency.load(Relaxed)));
        Fate::Pass
    });
    let mut shop = Shop::start(&world, "--collectors 1 --assemblers 1");
    shop.await_marker();
    world.await_condition("flowing");
    latency_millis.store(700, Relaxed);
    world.await_warning("The store is slow");
    // A cut only reads the bell. It must take over 1.2 s to count as an outage.
    times_for_bell.store(2, Relaxed);
    let status = world.await_status("a wait for senders", |status| {
        status["verdict"]["sentence"].as_str().unwrap().contains("Traces wait another")
    });
    assert_eq!(status["verdict"]["condition"], "source_outage", "{status}");
}
