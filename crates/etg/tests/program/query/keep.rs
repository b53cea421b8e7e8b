//! The button that keeps a trace.

use super::access::{SECURE, TOKEN, make_secrets};
use super::browser::{after, open};
use super::sampled::request;
use super::{Query, agent};
use crate::harness::{World, wait_for};

const FLAGS: &str = "--input otlp-json --collectors 1 --lookback 30m --reach-time 200ms";
const HEADER: &str = ".trace header";

fn put(url: &str, id: &str, header: [&str; 2]) -> u16 {
    let request = agent().put(format!("{url}/api/etg/keep/{id}")).header(header[0], header[1]);
    request.send_empty().unwrap().status().as_u16()
}

#[test]
fn the_button_stores_a_healthy_trace_and_the_page_then_shows_it_from_the_store() {
    let world = World::new(1);
    let _up = world.up_live(FLAGS);
    world.append(0, request(10, [1, 0], [1_000, 5], "web|browse|h|"));
    let query = Query::start(&world, "--streams streams");
    let browser = open(&world, &format!("{}/trace/a", query.url));
    after(&browser, "", HEADER, "has not been kept");
    browser.click("button.keep").unwrap();
    after(&browser, "", HEADER, "kept by request");
    assert_eq!(browser.eval("document.querySelectorAll('button.keep').length").unwrap(), 0);
    assert_eq!(query.get("/api/etg/traces/a")["class"], "sampled");
}

#[test]
fn a_server_that_writes_nothing_says_so_at_the_button() {
    let world = World::new(1);
    let _up = world.up_live(FLAGS);
    world.append(0, request(10, [1, 0], [1_000, 5], "web|browse|h|"));
    let query = Query::start(&world, "--streams streams --no-report");
    let browser = open(&world, &format!("{}/trace/a", query.url));
    after(&browser, "", HEADER, "web browse");
    browser.click("button.keep").unwrap();
    after(&browser, "", HEADER, "The trace is not kept: this server has --no-report");
    assert!(!world.path("store/keep").exists());
}

#[test]
fn only_those_who_may_read_the_page_can_keep_a_trace() {
    let world = World::new(1);
    make_secrets(&world);
    world.etg("init --store store --streams streams --input otlp-json --reach-time 1s").succeeds();
    let (open, guarded) = (
        Query::start(&world, "--index open"),
        Query::start(&world, &format!("--index guarded {SECURE}")),
    );
    let (bearer, none) = (format!("Bearer {TOKEN}"), ["accept", "*/*"]);
    assert_eq!(put(&guarded.url, "a", none), 401);
    assert_eq!(put(&open.url, "a", ["sec-fetch-site", "cross-site"]), 403);
    assert_eq!(put(&open.url, "a", ["host", "other.example"]), 403);
    assert_eq!([put(&open.url, "0", none), put(&open.url, "x", none)], [400, 400]);
    // The guard lets another site's form in, as it does a link.
    let address = format!("{}/api/etg/keep/a", open.url);
    let replies = [agent().post(&address).send_empty(), agent().get(&address).call()];
    assert_eq!(replies.map(|it| it.unwrap().status().as_u16()), [405, 405]);
    assert!(!world.path("store/keep").exists());
    wait_for("the confirmation", || {
        (put(&guarded.url, "a", ["authorization", &bearer]) == 204).then_some(())
    });
    assert!(world.path("store/keep").exists());
}
