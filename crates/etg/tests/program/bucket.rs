//! A store in a bucket: on a real S3 server, with a proxy that makes it misbehave.

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use etg_harness::{Fate, Proxy, S3};
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{
    Process, SMALL_BUDGET_BYTES, Sender, Traffic, World, linger, long_span, noise, send,
};
use crate::hold::exception;

const FLAGS: &str = "--collectors 2 --reach 100";

/// Moves the world's store to a bucket. Its objects are still the files under `store`.
pub fn serve(
    world: &mut World,
    judge: impl Fn(&str, &str) -> Fate + Send + Sync + 'static,
) -> (S3, Proxy) {
    let server = S3::start(&world.path("s3"), "traces").unwrap();
    std::os::unix::fs::symlink("s3/traces/some/prefix", world.path("store")).unwrap();
    let proxy = Proxy::start(server.port, judge).unwrap();
    world.use_store("s3://traces/some/prefix", S3::variables(proxy.port));
    (server, proxy)
}

#[track_caller]
fn assert_refused(world: &World, reason: &str) {
    let stderr = world.up(FLAGS).fails();
    assert!(stderr.lines().count() == 1 && stderr.contains(reason), "{stderr}");
    assert!(!stderr.contains(S3::SECRET_KEY) && !world.path("store/manifest").exists());
}

#[test]
fn every_command_works_on_a_bucket() {
    let mut world = World::new(2);
    let _bucket = serve(&mut world, |_, _| Fate::Pass);
    let mut follower = world.follow();
    Traffic::SMALL.append(&world, 0..20_000);
    let mut up = world.up_live(&format!("{FLAGS} --assembler-memory 64MiB"));
    let earlier = world.await_traces(&mut up, 1);
    assert!(follower.is_running());
    world.nodes().iter().for_each(|node| node.kill());

    // A part of several pages.
    (0..20).for_each(|n| world.append(0, long_span("a", 1_000_000, &format!("n={n}&error=1"))));
    world.end_streams();
    follower.succeeds();
    let output = world.assert_completes(&mut up);
    assert!(output.starts_with(&earlier) && follower.stdout() == output);
    assert!(!world.stored("page").is_empty());

    world.stored("part").iter().for_each(|part| fs::remove_file(part).unwrap());
    assert!(world.etg("cat --store store").fails().contains("etg repair"));
    world.etg("repair --streams streams --store store").succeeds();
    world.etg("verify --streams streams --store store").succeeds();
    world.etg("positions --store store").succeeds();
    assert!(world.cat() == output);

    let nodes = fs::read_to_string(world.path("run/nodes.json")).unwrap();
    assert!(nodes.contains("s3://traces/some/prefix"));
    assert!(!(nodes + &up.stderr()).contains(S3::SECRET_KEY));
}

#[test]
fn a_bucket_that_overwrites_is_refused() {
    let mut world = World::new(1);
    let root = world.path("s3");
    // The signature covers the condition, so it is made true instead of being taken out.
    let _bucket = serve(&mut world, move |method, path| {
        if method == "PUT" {
            _ = fs::remove_file(root.join(&path[1..]));
        }
        Fate::Pass
    });
    assert_refused(&world, "If-None-Match");
}

#[test]
fn a_bucket_that_fails_only_in_a_race_is_refused() {
    let mut world = World::new(1);
    let writes = Mutex::new(BTreeMap::<String, u32>::new());
    // The first two writers of a name both find it absent. Any later one is turned away.
    let _bucket = serve(&mut world, move |method, path| {
        let mut writes = writes.lock().unwrap();
        let count = writes.entry(format!("{method} {path}")).or_default();
        *count += 1;
        match (method, *count) {
            ("PUT", 1 | 2) => Fate::Misreport(200),
            ("PUT", _) => Fate::Refuse(412),
            _ => Fate::Pass,
        }
    });
    assert_refused(&world, "If-None-Match");
}

#[test]
fn wrong_settings_are_refused_without_showing_a_secret() {
    let mut world = World::new(1);
    let (_server, proxy) = serve(&mut world, |_, _| Fate::Pass);
    let with_secret = format!("http://test:{}@127.0.0.1:{}", S3::SECRET_KEY, proxy.port);
    for (name, value, reason) in [
        ("AWS_SECRET_ACCESS_KEY", "wrong", "SignatureDoesNotMatch"),
        ("AWS_ALLOW_HTTP", "false", "AWS_ALLOW_HTTP"),
        ("AWS_ENDPOINT", &with_secret, "AWS_ENDPOINT"),
    ] {
        let variables = [S3::variables(proxy.port), vec![(name, value.into())]].concat();
        world.use_store("s3://traces/some/prefix", variables);
        assert_refused(&world, reason);
    }
    world.use_store("s3://absent/prefix", S3::variables(proxy.port));
    assert_refused(&world, "NoSuchBucket");
    world.use_store(&format!("s3://test:{}@traces/", S3::SECRET_KEY), Vec::new());
    assert_refused(&world, "s3://BUCKET/PREFIX");
}

#[test]
fn conflicts_and_writes_of_unknown_outcome_lose_nothing() {
    let mut world = World::new(2);
    let (count, tries) = (AtomicU64::new(0), Mutex::new(BTreeMap::<String, u32>::new()));
    let _bucket = serve(&mut world, move |method, path| {
        if method != "PUT" || !path.contains("/windows/") {
            return Fate::Pass;
        }
        let mut tries = tries.lock().unwrap();
        let tried = tries.entry(path.into()).or_default();
        *tried += 1;
        // More conflicts than the client retries, with nothing written.
        if *tried <= 4 {
            return Fate::Refuse(409);
        }
        let fates = [Fate::Pass, Fate::Refuse(503), Fate::Misreport(500), Fate::Misreport(409)];
        fates[noise(count.fetch_add(1, Ordering::Relaxed), 0) as usize % fates.len()]
    });
    let mut follower = world.follow();
    let mut up = world.up_live(FLAGS);
    for round in 0..3 {
        Traffic::SMALL.append(&world, round * 5000..round * 5000 + 4800);
        world.pad_streams(200);
        world.await_all_traces(&mut up);
    }
    world.end_streams();
    follower.succeeds();
    assert!(world.assert_completes(&mut up) == follower.stdout());
}

#[test]
fn output_waits_while_the_bucket_is_away() {
    let mut world = World::new(2);
    let is_away = Arc::new(AtomicBool::new(false));
    let switch = is_away.clone();
    let _bucket = serve(&mut world, move |_, _| match is_away.load(Ordering::Relaxed) {
        true => Fate::Refuse(503),
        false => Fate::Pass,
    });
    Traffic::SMALL.append(&world, 0..20_000);
    let mut up = world.up_live(FLAGS);
    let earlier = world.await_traces(&mut up, 1);
    switch.store(true, Ordering::Relaxed);
    Traffic::SMALL.append(&world, 20_000..60_000);
    world.end_streams();
    linger(6);
    assert!(up.is_running());
    switch.store(false, Ordering::Relaxed);
    assert!(world.assert_completes(&mut up).starts_with(&earlier));
}

/// Fails unless both forms of `etg status` succeed within 5 s, and blame the store.
#[track_caller]
fn assert_status_blames_the_store(world: &World, usual: &Value) {
    let started = std::time::Instant::now();
    let mut commands = ["", "--json"].map(|it| world.etg(&format!("status --store store {it}")));
    let [text, json] = commands.each_mut().map(|command| command.succeeds().stdout());
    assert!(started.elapsed() < Duration::from_secs(5), "it took {:?}", started.elapsed());
    let text = String::from_utf8(text).unwrap();
    assert!(text.contains("The store does not answer") && !text.contains("0 spans"), "{text}");
    let status: Value = serde_json::from_slice(&json).unwrap();
    assert_eq!(status["verdict"]["condition"], "store_unavailable");
    assert!(status.as_object().unwrap().keys().eq(usual.as_object().unwrap().keys()), "{status}");
}

#[test]
fn the_status_names_a_bucket_that_is_paused_or_gone() {
    let mut world = World::new(2);
    let server = S3::start(&world.path("s3"), "traces").unwrap();
    world.use_store("s3://traces/prefix", S3::variables(server.port));
    let _up = world.up_live(FLAGS);
    let usual = world.await_condition("flowing");
    send(server.daemon.pid(), Signal::STOP);
    assert_status_blames_the_store(&world, &usual);
    send(server.daemon.pid(), Signal::CONT);
    world.await_condition("flowing");
    drop(server);
    assert_status_blames_the_store(&world, &usual);
}

#[test]
fn many_collectors_keep_their_budget_and_seldom_ask_the_bucket() {
    let mut world = World::new(16);
    let looks = Arc::new(AtomicU64::new(0));
    let counter = looks.clone();
    let _bucket = serve(&mut world, move |_, path| {
        counter.fetch_add(path.ends_with("/end").into(), Ordering::Relaxed);
        std::thread::sleep(Duration::from_millis(20));
        Fate::Pass
    });
    let started = std::time::Instant::now();
    let mut up = world.up_live("--collectors 64 --memory 64MiB --reach 100");
    Traffic::SMALL.append(&world, 0..100_000);
    world.pad_streams(200);
    world.await_all_traces(&mut up);
    linger(8);
    for collector in world.collectors() {
        assert!(collector.peak_memory_bytes().unwrap() <= SMALL_BUDGET_BYTES);
    }
    // A slow machine allows more, as there is more time to ask in.
    let (looks, seconds) = (looks.load(Ordering::Relaxed), started.elapsed().as_secs());
    assert!(looks <= 10 * seconds, "{looks} looks for the end in {seconds} s");
    world.finish(&mut up);
}

#[test]
fn nodes_that_were_started_by_hand_notice_the_end() {
    let mut world = World::new(2);
    let _bucket = serve(&mut world, |_, _| Fate::Pass);
    Traffic::SMALL.append(&world, 0..20_000);
    let mut up = world.up_live(&format!("{FLAGS} --no-restart"));
    let node = &world.collectors()[0];
    node.kill();
    let mut by_hand = world.start_by_hand(node);
    world.end_streams();
    by_hand.succeeds();
    world.assert_completes(&mut up);
}

/// One request after another for each window would take hours for each day of a store.
#[test]
fn readers_that_are_behind_fetch_many_windows_at_once() {
    let mut world = World::new(1);
    let (is_slow, waiting, most) = <(Arc<AtomicBool>, Arc<AtomicU64>, Arc<AtomicU64>)>::default();
    let counts = (is_slow.clone(), most.clone());
    let _bucket = serve(&mut world, move |_, path| {
        if is_slow.load(Ordering::SeqCst) && path.ends_with(".plan") {
            most.fetch_max(waiting.fetch_add(1, Ordering::SeqCst) + 1, Ordering::SeqCst);
            std::thread::sleep(Duration::from_millis(250));
            waiting.fetch_sub(1, Ordering::SeqCst);
        }
        Fate::Pass
    });
    let (is_slow, most) = counts;
    let mut up = world.up_live("--collectors 1 --reach-time 100ms");
    world.append(0, long_span("a", 100, "error=1"));
    let mut trace = 0xb00;
    up.runs_until("many windows", || {
        // A reader would leap over a run of windows without output, instead of fetching them.
        trace += 1;
        world.append(0, long_span(&format!("{trace:x}"), 100, "error=1"));
        world.stored("plan").len() > 60
    });
    world.append(0, long_span("c", 100, "error=1"));
    let output = world.finish(&mut up);
    is_slow.store(true, Ordering::SeqCst);
    for command in ["cat --format lines", "show a"] {
        let printed = world.etg(&format!("{command} --store store")).succeeds().stdout();
        assert!(command == "show a" || printed == output);
        let at_once = most.swap(0, Ordering::SeqCst);
        assert!(at_once >= 8, "`etg {command}` fetched at most {at_once} plans at once");
    }
}

#[test]
fn the_search_for_an_absent_trace_fetches_many_segments_at_once() {
    let (mut world, sender) = (World::new(0), Sender::new());
    let (is_slow, waiting, most) = <(Arc<AtomicBool>, Arc<AtomicU64>, Arc<AtomicU64>)>::default();
    let counts = (is_slow.clone(), most.clone());
    let _bucket = serve(&mut world, move |_, path| {
        if is_slow.load(Ordering::SeqCst) && path.contains("/log/segments/") {
            most.fetch_max(waiting.fetch_add(1, Ordering::SeqCst) + 1, Ordering::SeqCst);
            // A slow machine gets longer to send the others.
            let is_short = |_: &u32| most.load(Ordering::SeqCst) < 8;
            (0..40)
                .take_while(is_short)
                .for_each(|_| std::thread::sleep(Duration::from_millis(50)));
            waiting.fetch_sub(1, Ordering::SeqCst);
        }
        Fate::Pass
    });
    let (is_slow, most) = counts;
    let _up = world.up_receiving(&sender, "--run-dir run");
    (1..=12).for_each(|trace| sender.send(&[exception(trace)]));
    world.await_status("all spans", |status| status["counts"]["traces"] == 12);
    world.kill_everything();
    is_slow.store(true, Ordering::SeqCst);
    assert_eq!(world.etg("show 77 --store store").exits().code(), Some(4));
    assert!(most.load(Ordering::SeqCst) >= 8, "it fetched at most {most:?} segments at once");
}

#[test]
fn a_reader_that_is_behind_passes_no_part_that_was_given_up_without_its_warning() {
    let mut world = World::new(1);
    let (refused, is_mended) = <(Arc<OnceLock<u64>>, Arc<AtomicBool>)>::default();
    let shared = (refused.clone(), is_mended.clone());
    let _bucket = serve(&mut world, move |method, path| {
        let window =
            path.strip_suffix("-0.part").and_then(|it| it.rsplit('/').next()?.parse().ok());
        let window =
            window.filter(|&it| method == "PUT" && it >= 12 && !shared.1.load(Ordering::SeqCst));
        let is_refused = window.is_some_and(|it| *shared.0.get_or_init(|| it) == it);
        if is_refused { Fate::Refuse(500) } else { Fate::Pass }
    });
    let flags = "--collectors 1 --assemblers 1 --reach 0";
    let add_traces = |up: &mut Process, is_enough: &dyn Fn() -> bool| {
        up.runs_until("more windows", || {
            world.append(0, long_span(&format!("{:x}", world.streams_bytes()), 100, "error=1"));
            is_enough()
        });
    };
    add_traces(&mut world.up_live(flags), &|| refused.get().is_some());
    world.kill_everything();
    // A last try of the killed assembler may still be queued at the bucket. These requests come behind it.
    world.cat();
    is_mended.store(true, Ordering::SeqCst);
    let window = refused.get().unwrap();
    world.etg(&format!("accept-gap --streams streams --store store --window {window}")).succeeds();
    let mut up = world.up_live(flags);
    add_traces(&mut up, &|| world.stored("plan").len() as u64 > window + 20);
    world.end_streams();
    up.succeeds();
    let log = world.etg("cat --store store").succeeds().stderr();
    assert!(log.contains(&format!("of window {window} was given up")), "{log}");
}

#[test]
fn a_reader_need_not_fetch_every_plan_of_a_quiet_store() {
    let (mut world, fetched) = (World::new(1), Arc::new(AtomicU64::new(0)));
    let counter = fetched.clone();
    let _bucket = serve(&mut world, move |method, path| {
        counter.fetch_add(u64::from(method == "GET" && path.ends_with(".plan")), Ordering::SeqCst);
        Fate::Pass
    });
    let mut up = world.up_live("--collectors 1 --reach-time 100ms");
    up.runs_until("many windows", || {
        world.append(0, long_span("b", 100, ""));
        world.stored("plan").len() > 40
    });
    world.end_streams();
    up.succeeds();
    fetched.store(0, Ordering::SeqCst);
    world.cat();
    let (fetched, plans) = (fetched.load(Ordering::SeqCst), world.stored("plan").len() as u64);
    assert!(fetched < plans, "it has fetched every plan: {fetched} requests for {plans}");
}
