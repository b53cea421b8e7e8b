//! What the page still shows while the store is down, and no longer shows once a part is given up.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use etg_harness::Fate;

use super::browser::{after, open};
use super::{Query, agent, get, get_bytes, list};
use crate::gaps::accept_gap;
use crate::harness::{World, wait_for};
use crate::hold::{FLAGS, callee, exception, send, timeout};

fn bucket_that_fails(world: &mut World, is_down: Arc<AtomicBool>) -> impl Sized + use<> {
    crate::bucket::serve(
        world,
        move |_, _| if is_down.load(SeqCst) { Fate::Refuse(503) } else { Fate::Pass },
    )
}

fn first_part_with_a_trace(world: &World) -> PathBuf {
    let has_trace =
        |part: &PathBuf| !zstd::decode_all(fs::File::open(part).unwrap()).unwrap().is_empty();
    world.stored("part").into_iter().filter(has_trace).min().unwrap()
}

/// Sends traces, and reads them for the first time once `take_down` has run.
fn traces_open_without_the_store(world: &World, take_down: impl FnOnce()) {
    let query = Query::start(world, "");
    let mut up = world.up_live(FLAGS);
    send(world, 0, &[&timeout(1, "seats")[..], &[callee(1), exception(2)]].concat());
    world.end_streams();
    up.succeeds();
    query.await_end();
    take_down();
    assert_eq!(list(&query.get("/api/traces/1")["data"][0]["spans"]).len(), 3);
    assert_eq!(list(&query.get("/api/traces?service=unknown_service")["data"]).len(), 2);
    let shown = query.get("/api/etg/traces/1");
    assert!(
        list(&shown["spans"]).len() == 3 && shown["evidence"]["trouble"].is_string(),
        "{shown}"
    );
    let file = String::from_utf8(get_bytes(&query.url, "/api/etg/traces/1/download").1).unwrap();
    assert_eq!(file.matches("\"spanId\"").count(), 3);
    assert_eq!(query.search("text:seats").len(), 1);
}

#[test]
fn traces_open_while_the_bucket_is_down() {
    let (mut world, is_down) = (World::new(1), Arc::new(AtomicBool::new(false)));
    let _bucket = bucket_that_fails(&mut world, is_down.clone());
    traces_open_without_the_store(&world, || is_down.store(true, SeqCst));
}

#[test]
fn traces_open_while_the_folder_is_gone() {
    let world = World::new(1);
    traces_open_without_the_store(&world, || {
        fs::rename(world.path("store"), world.path("away")).unwrap()
    });
}

#[test]
fn a_trace_whose_part_is_given_up_leaves_the_lists_and_the_counts() {
    let (world, sender) = (World::new(0), crate::harness::Sender::new());
    let (mut up, query) =
        (world.up_receiving(&sender, crate::gaps::SHORT), Query::start(&world, ""));
    for trace in [1, 2] {
        sender.send(&[exception(trace), crate::hold::span(trace, 2, 1, Default::default())]);
        query.await_traces(trace as u64);
    }
    let calls = || {
        query.get("/api/dependencies?endTs=4000000000000&lookback=4000000000000")["data"][0]["callCount"].take()
    };
    assert_eq!(calls(), 2);
    assert_eq!(get(&query.url, "/api/traces/1").0, 200);
    // This leaves an index that learns of the loss only at its next start.
    let counted = || world.json("groups --index other")["groups"][0]["traces"].take();
    assert_eq!(counted(), 2);
    up.runs_until("the log to be trimmed", || !crate::gaps::segment(&world, 0).exists());
    crate::gaps::flip_a_bit(&first_part_with_a_trace(&world), |_| 12);
    assert!(accept_gap(&world, "").contains("loses 1 trace"));

    wait_for("the trace to go", || (query.search("").len() == 1).then_some(()));
    assert_eq!(query.get("/api/etg/groups")["groups"][0]["traces"], 1);
    assert_eq!(["1", "2"].map(|id| get(&query.url, &format!("/api/traces/{id}")).0), [404, 200]);
    assert_eq!([counted(), counted(), calls()], [1, 1, 1]);
}

#[track_caller]
fn assert_told_to_retry(query: &Query, path: &str) {
    let reply = agent().get(format!("{}/api/{path}", query.url)).call().unwrap();
    assert!(
        reply.status() == 503 && reply.headers().contains_key("retry-after"),
        "{path}: {reply:?}"
    );
}

#[test]
fn a_trace_that_only_the_bucket_has_gets_a_503_while_that_is_down() {
    let (mut world, is_down) = (World::new(1), Arc::new(AtomicBool::new(false)));
    let _bucket = bucket_that_fails(&mut world, is_down.clone());
    send(&world, 0, &[exception(1)]);
    world.up(FLAGS).succeeds();
    world.json("groups --index saved");
    let query = Query::of_ended(&world, "--index saved");
    is_down.store(true, SeqCst);
    assert_told_to_retry(&query, "traces/1");
}

#[test]
fn the_page_blames_the_store_for_a_trace_that_does_not_open_and_shows_it_once_that_is_back() {
    let world = World::new(1);
    send(&world, 0, &[exception(1)]);
    world.up(FLAGS).succeeds();
    world.json("groups --index saved");
    let query = Query::of_ended(&world, "--index saved");
    fs::rename(world.path("store"), world.path("away")).unwrap();
    let browser = open(&world, &query.url);
    after(&browser, "", ".trace .empty", "only the newest traces open without it");
    after(&browser, "", ".apart", "Unknown: the store cannot be read");
    assert_told_to_retry(&query, "traces/1");
    browser.open(&format!("{}/trace/1", query.url)).unwrap();
    after(&browser, "", ".trace .empty", "the store cannot be read");
    fs::rename(world.path("away"), world.path("store")).unwrap();
    after(&browser, "", ".facts", "1 span");
}

#[test]
fn an_index_that_is_catching_up_does_not_call_an_output_trace_still_arriving() {
    let world = World::new(1);
    let (mut up, first) = (world.up_live(FLAGS), Query::start(&world, "--index first"));
    send(&world, 0, &timeout(1, "seats"));
    first.await_traces(1);
    drop(first);
    send(&world, 0, &[callee(1)]);
    world.end_streams();
    up.succeeds();
    fs::remove_file(first_part_with_a_trace(&world)).unwrap();
    let query = Query::start(&world, "");
    query.await_traces(1);
    for path in ["traces/1", "v3/traces/1", "etg/traces/1", "etg/traces/1/download"] {
        assert_told_to_retry(&query, path);
    }
    assert_eq!(
        query.get("/api/etg/traces/1?incomplete=1")["completeness"]["state"],
        "still_arriving"
    );
}
