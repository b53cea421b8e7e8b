//! The limit on the index's size, and what `etg status` says of an index.

use std::os::unix::fs::MetadataExt;

use etg_harness::Signal;

use super::*;
use crate::harness::{noise, span};

const LIMIT_BYTES: u64 = 16_000_000;

fn index_bytes(world: &World) -> u64 {
    let folders = fs::read_dir(world.path("cache/etg/query")).unwrap().flatten();
    let files = folders.flat_map(|folder| fs::read_dir(folder.path()).unwrap().flatten());
    files.filter_map(|file| file.metadata().ok()).map(|file| file.blocks() * 512).sum()
}

/// Tiny traces with values that never repeat are the worst case: the index takes several times the store.
#[test]
fn the_index_keeps_to_its_size_and_has_the_newest_traces() {
    const TRACES: u64 = 200_000;
    let world = World::new(1);
    let _up = world.up_live("--collectors 1 --reach-time 200ms --lookback 0s");
    let query = Query::start(&world, &format!("--index-size {LIMIT_BYTES}"));
    let trace = |n: u64| {
        let tags = format!("error=1&request={:x}&number=n{n}", noise(n, 1));
        span(&format!("{:016x}", noise(n, 0)), n, "pay", &tags)
    };
    for first in (0..TRACES).step_by(20_000) {
        world.append(0, (first..first + 20_000).map(trace).collect::<String>());
        let is_current =
            || get(&query.url, "/api/etg/status").1["index"]["seconds_behind"].as_f64() < Some(0.5);
        let is_output = || world.json("status")["counts"]["traces"] == first + 20_000;
        wait_for("the index", || (is_output() && is_current()).then_some(()));
        assert!(index_bytes(&world) <= LIMIT_BYTES, "{} after {first}", index_bytes(&world));
    }
    world.append(0, trace(TRACES));
    wait_for("the newest trace", || query.search(&format!("number=n{TRACES}")).pop());
    assert_eq!(query.search("number=n0"), [""; 0]);
    let times = "query.startTimeMin=1970-01-01T00:00:00Z&query.startTimeMax=2100-01-01T00:00:00Z";
    for route in ["traces", "trace-summaries"] {
        let reply = super::agent()
            .get(format!("{}/api/v3/{route}?query.serviceName=none&{times}", query.url));
        let omitted = reply.call().unwrap().headers().get("etg-incomplete").cloned();
        assert!(omitted.is_some_and(|it| it.to_str().unwrap().contains("--index-size")), "{route}");
    }
    let kept = query.get("/api/etg/status")["traces"].as_u64().unwrap();
    assert!(kept > 10_000, "only {kept} traces are left");
    world.await_status("a warning", |status| {
        status["warnings"].to_string().contains("--index-size")
    });
}

#[test]
fn an_index_that_is_paused_or_stuck_takes_the_tick_away() {
    let world = World::new(1);
    let _up = world.up_live("--collectors 1 --reach-time 200ms");
    let query = Query::start(&world, "");
    world.await_status("the index", |status| status["readers"][0]["state"] == "current");
    query.process.signal(Signal::STOP);
    assert_eq!(world.await_condition("reader_failing")["readers"][0]["state"], "absent");

    world.append(0, span("a1", 1, "pay", "error=1"));
    let part = wait_for("a part", || world.stored("part").pop());
    fs::write(part, "damaged").unwrap();
    query.process.signal(Signal::CONT);
    let status =
        world.await_status("the error", |status| status["readers"][0]["state"] == "failing");
    assert!(text(&status["verdict"]["sentence"]).contains("damaged"), "{status}");
    wait_for("the page to say so", || {
        (query.get("/api/etg/cluster")["tone"] == "bad").then_some(())
    });
}

/// Retention deletes traces to make up for all that grows in a folder that counts as `etg`'s own.
#[test]
fn only_the_indexs_own_folder_counts_as_etgs_and_not_the_one_that_was_given() {
    let world = World::new(1);
    let _up = world.up_live("--collectors 1");
    let _query = Query::start(&world, "--index shared");
    let recorded = wait_for("the folder to be recorded", || {
        let records = std::fs::read_dir(world.path("store/own-folders")).ok()?.flatten();
        let mut records =
            records.filter_map(|it| zstd::decode_all(&std::fs::read(it.path()).ok()?[..]).ok());
        records.find_map(|json| serde_json::from_slice::<String>(&json).ok())
    });
    assert!(std::path::Path::new(&recorded).join("etg-index.lock").exists(), "{recorded}");
}

#[test]
fn an_index_that_was_cut_says_so_after_a_restart_and_is_whole_under_a_larger_limit() {
    const TRACES: u64 = 150_000;
    let (world, limit) = (World::new(1), format!("--index-size {LIMIT_BYTES}"));
    let trace = |n: u64| {
        let tags = String::from_iter((1..9).map(|key| format!("&k{key}={:x}", noise(n, key))));
        span(&format!("{:016x}", noise(n, 0)), n, "pay", &format!("error=1{tags}"))
    };
    world.append(0, String::from_iter((0..TRACES).map(trace)));
    world.run("--collectors 1");
    for _ in 0..2 {
        let query = Query::of_ended(&world, &limit);
        assert!(query.get("/api/etg/status")["traces"].as_u64() < Some(TRACES));
        browser::after(&browser::open(&world, &query.url), "", "#notices", "--index-size");
        let service = super::text(&query.get("/api/services")["data"][0]);
        let found = query.get(&format!("/api/traces?service={service}&start=1&end=2"));
        assert!(found["errors"].to_string().contains("--index-size"), "{found}");
    }
    let status = Query::of_ended(&world, "--index-size 10GB").get("/api/etg/status");
    assert!(status["traces"] == TRACES && status["size_warning"].is_null(), "{status}");
}
