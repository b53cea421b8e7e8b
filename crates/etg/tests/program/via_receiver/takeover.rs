//! Nodes that answer, but cannot get on with their work.

use std::fs;
use std::time::Duration;

use etg_harness::{Direction, Fate, Relay, Signal};
use serde_json::Value;

use super::{Shop, ending_now};
use crate::bucket::serve;
use crate::harness::World;
use crate::hold::exception;

/// The IDs of the nodes that `etg status` shows in this state.
fn in_state(status: &Value, state: &str) -> Vec<u32> {
    let nodes = status["nodes"].as_array().into_iter().flatten().filter(|it| it["state"] == state);
    nodes.map(|node| node["id"].as_u64().unwrap() as u32).collect()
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
    let link = Relay::to(([127, 0, 0, 1], proxy.port).into()).unwrap();
    let (collector, endpoint) = (world.collectors().remove(0), format!("http://{}", link.address));
    collector.kill();
    let _behind_the_link =
        world.etg_with(&collector.argv[1..].join(" "), &[("AWS_ENDPOINT_URL_S3", &endpoint)]);
    shop.await_marker();
    world.await_status("all collectors", |it| in_state(it, "serving").len() == 3);

    link.stall(Direction::Requests, Duration::from_secs(3_600));
    world.await_status("it to be named", |it| in_state(it, "cut_off") == [collector.id]);
    assert!(world.status_text().contains("cut off from its source"));
    assert!(shop.up.stderr().contains("collector 0 is cut off"), "{}", shop.up.stderr());
    shop.await_marker();

    link.stall(Direction::Requests, Duration::ZERO);
    world.await_status("it to be back", |it| in_state(it, "serving").len() == 3);
}
