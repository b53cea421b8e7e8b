//! Traces that are read from the streams, as they are not in the store, or not yet.

use etg_harness::Fate;
use etg_otlp::proto::trace::v1::span::SpanKind;

use super::Query;
use super::browser::{after, open};
use super::sampled::request;
use crate::harness::{Sender, World, wait_for};

const FLAGS: &str = "--input otlp-json --collectors 1 --lookback 30m --hold 20m";
const HEADER: &str = ".trace header";

#[test]
fn a_trace_that_has_just_failed_is_not_said_to_be_unkept() {
    let world = World::new(1);
    let _up = world.up_live(&format!("{FLAGS} --reach-time 5m"));
    world.append(0, request(10, [1, 0], [1_000, 5], "web|pay|h|error=1"));
    let query = Query::start(&world, "--streams streams");
    let browser = open(&world, &format!("{}/trace/a", query.url));
    after(&browser, "", HEADER, "1 error");
    assert!(!browser.text(HEADER).unwrap().contains("not been kept"));
}

#[test]
fn a_healthy_trace_awaits_its_parent_and_is_refreshed_even_once_it_seems_complete() {
    let world = World::new(1);
    let _up = world.up_live(&format!("{FLAGS} --reach-time 200ms"));
    let query = Query::start(&world, "--streams streams");
    world.append(0, request(10, [2, 1], [1_001, 2], "db|select|h|"));
    // Once a later trace is output, the reach of the first has passed.
    world.append(0, request(11, [1, 0], [1_000, 5], "web|pay|h|error=1"));
    query.await_traces(1);
    assert_eq!(query.get("/api/etg/recent/a")["completeness"]["state"], "still_arriving");
    let browser = open(&world, &format!("{}/trace/a", query.url));
    after(&browser, "", HEADER, "not decided yet");
    world.append(0, request(10, [1, 0], [1_000, 5], "web|browse|h|"));
    after(&browser, "", HEADER, "Complete");
    world.append(0, request(10, [3, 1], [1_002, 1], "mail|send|h|"));
    after(&browser, "b", HEADER, "3 spans");
}

#[test]
fn no_trace_is_denied_before_the_server_has_read_the_store() {
    let store = super::catch_up::Holed::new();
    let query = Query::start(&store.world, "");
    assert_eq!(super::get(&query.url, &format!("/api/etg/recent/{}", store.last_id)).0, 503);
}

#[test]
fn a_healthy_job_that_began_before_the_lookback_is_possibly_incomplete() {
    let world = World::new(1);
    let _up = world
        .up_live("--input otlp-json --collectors 1 --reach-time 200ms --hold 1s --lookback 8s");
    let query = Query::start(&world, "--streams streams");
    let mut id = 0;
    // The first jobs end while nothing has left the lookback yet, and are rightly complete.
    wait_for("a job to be marked", || {
        id += 2;
        world.append(0, request(id, [1, 0], [1_000, 3_600_000], "batch|job|h|"));
        world.append(0, request(id + 1, [1, 0], [1_000, 5], "web|pay|h|error=1"));
        query.await_traces(id / 2);
        let job = super::get(&query.url, &format!("/api/etg/recent/{id:x}")).1;
        (job["completeness"]["state"] == "possibly_incomplete").then_some(())
    });
}

#[test]
fn show_draws_a_failing_trace_that_is_not_output_yet() {
    let world = World::new(1);
    let _up = world.up_live(&format!("{FLAGS} --reach-time 5m"));
    let root = request(10, [1, 0], [1_000, 5], "web|pay|h|error=1");
    world.append(0, request(10, [2, 1], [1_001, 2], "db|select|h|") + &root);
    let (store, runtime) = (
        etg_store::Store::in_folder(&world.path("store")).unwrap(),
        tokio::runtime::Runtime::new().unwrap(),
    );
    wait_for("its error to be planned", || {
        runtime.block_on(store.latest_plan()).unwrap().filter(|it| it.streams[0].totals.spans == 2)
    });
    let shown = world.json("show a");
    assert!(shown["state"] == "waiting" && super::list(&shown["spans"]).len() == 2, "{shown}");
}

#[test]
fn an_unkept_trace_offers_no_evidence_and_says_when_its_download_fails() {
    let world = World::new(1);
    let _up = world.up_live(&format!("{FLAGS} --reach-time 200ms"));
    world.append(0, request(10, [1, 0], [1_000, 5], "web|browse|h|"));
    let query = Query::start(&world, "--streams streams");
    let browser = open(&world, &format!("{}/trace/a", query.url));
    after(&browser, "", HEADER, "web browse");
    assert_eq!(browser.eval("document.querySelectorAll('header button.badge').length").unwrap(), 0);
    drop(query);
    after(&browser, "d", HEADER, "The download has failed");
}

/// Checks that the healthy trace with the ID 10 and two spans is on the page, in its download and in `etg show`.
pub fn assert_is_read_from_the_streams(world: &World, flags: &str) {
    let query = Query::start(world, flags);
    let spans = |json: serde_json::Value| super::list(&json["spans"]).len();
    let on_page = || spans(super::get(&query.url, "/api/etg/recent/a").1);
    wait_for("both spans", || (on_page() == 2).then_some(()));
    let download = query.get("/api/etg/recent/a/download").to_string();
    let id = format!(r#""traceId":"{:032x}""#, 10);
    assert_eq!((download.matches(&id).count(), download.matches("traceId").count()), (2, 2));
    assert_eq!(super::get(&query.url, "/api/etg/traces/a").0, 404);
    assert_eq!(super::get(&query.url, "/api/etg/recent/c/download").0, 404);
    assert_eq!(spans(world.json(&format!("show a {flags}"))), 2);
}

#[test]
fn an_unkept_trace_is_read_from_a_log_in_a_bucket() {
    let (mut world, sender) = (World::new(0), Sender::new());
    let _bucket = crate::bucket::serve(&mut world, |_, _| Fate::Pass);
    let _up = world.up_receiving(&sender, "--run-dir run --lookback 30m");
    for (trace, number, parent) in [(10, 1, 0), (11, 1, 0), (10, 2, 1)] {
        sender.send(&[crate::hold::span(trace, number, parent, SpanKind::Internal)]);
    }
    assert_is_read_from_the_streams(&world, "");
}
