//! `etg verify` on real stores, held against streams that say otherwise.

use std::collections::BTreeSet;
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use etg_harness::{Fate, Proxy, S3};

use crate::harness::{Traffic, World, padding, span, wait_for};
use crate::retention::{add_round, outlive_all_windows};

const VERIFY: &str = "verify --streams streams --store store";
const RIGHT: i32 = 0;
const WRONG: i32 = 1;
const UNFINISHED: i32 = 4;

fn verdict(world: &World, exit_code: i32) -> String {
    let mut verify = world.etg(VERIFY);
    assert_eq!(verify.exits().code(), Some(exit_code));
    String::from_utf8(verify.stdout()).unwrap()
}

#[test]
fn each_flaw_of_a_store_is_named() {
    let world = World::new(1);
    let (root, error) = (span("a1", 5, "root", ""), span("a1", 5, "pay", "error=1"));
    let other = span("b2", 1, "op", "");
    world.append(0, [&*root, &error, &other].concat());
    world.run("--collectors 1 --reach 10");
    assert!(verdict(&world, RIGHT).contains("complete"));

    for (flaw, named, lines) in [
        ("missing: 1", "trace b2 ", [&*root, &error, &span("b2", 1, "op", "error=1")]),
        ("partial: 1", "trace a1 ", [&root, &error, &span("a1", 1, "op", "")]),
        ("misordered: 1", "trace a1 ", [&error, &root, &other]),
        ("healthy: 1", "trace a1 ", [&root, &error.replace("error=1", "error=0"), &other]),
        ("altered: 1", "trace a1 ", [&root.replace("root", "ROOT"), &error, &other]),
        ("foreign: 1", "trace a1 ", ["\n", &error, &other]),
    ] {
        fs::write(world.stream(0), lines.concat()).unwrap();
        let text = verdict(&world, WRONG);
        assert!(text.contains(flaw) && text.contains(named), "{flaw}: {text}");
    }
}

#[test]
fn a_repeated_trace_is_named_and_blamed_on_the_broken_reach() {
    // The only way to make a sound cluster repeat a trace is for a producer to use an ID again.
    let world = World::new(1);
    let mut up = world.up_live("--collectors 1 --reach 10");
    for traces in 1..=2 {
        world.append(0, padding(10_000_000) + &span("a1", traces, "op", "error=1") + &padding(10));
        world.await_traces(&mut up, traces);
    }
    world.end_streams();
    up.succeeds();
    let text = verdict(&world, WRONG);
    assert!(
        text.contains("repeated: 1") && text.contains("trace a1 ") && text.contains("reach"),
        "{text}"
    );
}

#[test]
fn an_unfinished_store_is_neither_wrong_nor_complete() {
    let world = World::new(2);
    Traffic::SMALL.append(&world, 0..10_000);
    world.await_traces(&mut world.up_live("--collectors 2 --reach 100"), 1);
    world.kill_everything();
    Traffic::SMALL.append(&world, 10_000..20_000);
    let text = verdict(&world, UNFINISHED);
    assert!(
        text.contains("unfinished") && !text.contains("complete") && !text.contains("missing"),
        "{text}"
    );

    world.truncate(1, 0);
    let text = verdict(&world, WRONG);
    assert!(text.contains("unfinished") && text.contains("foreign"), "{text}");
}

#[test]
fn a_store_that_grows_during_the_check_is_not_called_wrong() {
    let world = World::new(2);
    let mut up = world.up_live("--collectors 2 --reach 100");
    Traffic::SMALL.append(&world, 0..500_000);
    let mut position = 500_000;
    for _ in 0..5 {
        let mut verify = world.etg(VERIFY);
        while verify.is_running() {
            Traffic::SMALL.append(&world, position..position + 200);
            position += 200;
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        assert_eq!(verify.exits().code(), Some(UNFINISHED));
    }
    world.finish(&mut up);
}

/// The check reads the cluster's folder as a bucket, so that it can be held up as it begins its second pass.
#[test]
fn retention_that_runs_during_the_check_makes_no_store_wrong() {
    let world = World::new(1);
    let server = S3::start(&world.path("s3"), "traces").unwrap();
    fs::create_dir(world.path("s3/traces/p")).unwrap();
    std::os::unix::fs::symlink("s3/traces/p", world.path("store")).unwrap();
    let (gate, is_held) = <(Arc<Mutex<()>>, Arc<AtomicBool>)>::default();
    let (read, shared) = (Mutex::new(BTreeSet::new()), (gate.clone(), is_held.clone()));
    let proxy = Proxy::start(server.port, move |_, path| {
        if path.ends_with(".part") && !read.lock().unwrap().insert(path.to_owned()) {
            shared.1.store(true, SeqCst);
            drop(shared.0.lock());
        }
        Fate::Pass
    });
    let (proxy, closed) = (proxy.unwrap(), gate.lock().unwrap());

    let (follower, mut up) =
        (world.follow(), world.up_live("--collectors 2 --reach 100 --retain 3s"));
    add_round(&world, &mut up, &follower, 0);
    let variables = S3::variables(proxy.port);
    let variables = Vec::from_iter(variables.iter().map(|(name, value)| (*name, &**value)));
    let mut verify = world.etg_with("verify --streams streams --store s3://traces/p", &variables);
    wait_for("its second pass", || (is_held.load(SeqCst) || !verify.is_running()).then_some(()));
    outlive_all_windows(&world, &mut up, &follower, &mut 1);
    drop(closed);
    assert_eq!(verify.exits().code(), Some(UNFINISHED), "{:?}", String::from_utf8(verify.stdout()));
}

#[test]
fn a_store_is_not_called_wrong_once_the_start_of_a_file_is_freed() {
    let world = World::new(1);
    let first = crate::harness::span("a", 1, "freed", "error=1");
    world.append(0, first.clone() + &crate::harness::span("b", 1, "kept", "error=1"));
    world.run("--collectors 1 --reach 0");
    let mut bytes = std::fs::read(world.stream(0)).unwrap();
    bytes[..first.len()].fill(0);
    std::fs::write(world.stream(0), bytes).unwrap();
    assert_eq!(world.etg("verify --streams streams --store store").exits().code(), Some(4));
}

#[test]
fn the_records_after_a_freed_start_are_checked_even_if_that_ends_within_one() {
    use crate::otlp::{record, span};

    let world = World::new(1);
    let of = |trace| record(etg_span::Format::OtlpProto, &[span(trace, 1, "op", true)]);
    let records = Vec::from_iter((1..=300).map(of));
    world.append(0, records.concat());
    world
        .etg("up --streams streams --store store --input otlp-proto --reach 0 --collectors 1")
        .succeeds();
    let mut bytes = records.concat();
    bytes[..records[..199].concat().len() + 20].fill(0);
    fs::write(world.stream(0), bytes).unwrap();
    let verdict = String::from_utf8(world.etg(VERIFY).exits_with_stdout()).unwrap();
    assert!(verdict.contains("the streams hold 100 spans"), "{verdict}");
}
