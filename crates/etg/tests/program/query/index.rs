//! The index gives the answers that the store's lines give, whatever happens to either.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use etg_diagnosis::Group;
use etg_harness::Fate;
use etg_span::{Format, Rules};
use etg_trace::{Criteria, Decoder, Trace};
use rustix::process::Signal;

use super::{Query, generated, get, get_bytes, giant, incident, list, text};
use crate::harness::{World, count_traces, linger, span, wait_for};

fn traces(output: &str) -> Vec<Trace<'_>> {
    let decoder = Decoder::new(Format::Lines, Rules::new(&[]));
    let trace = |lines| decoder.trace(str::lines(lines).map(str::as_bytes));
    output.split("\n\n").filter_map(trace).collect()
}

fn index_folders(world: &World) -> Vec<std::path::PathBuf> {
    let folders = fs::read_dir(world.path("cache/etg/query")).unwrap().flatten();
    folders.map(|folder| folder.path()).collect()
}

#[test]
fn searches_find_what_looking_at_every_trace_finds() {
    let (world, _) = incident();
    let output = String::from_utf8(world.cat()).unwrap();
    let (traces, query) = (traces(&output), Query::of_ended(&world, ""));
    let mut searches = vec![String::new(), "error=true".into(), "nobody".into(), ">2s <1s".into()];
    for trace in traces.iter().step_by(traces.len() / 12) {
        let span = trace.spans().last().unwrap();
        let (service, tag) = (&span.service, span.tags.last().unwrap());
        let time = |nanos| {
            humantime::format_rfc3339(
                std::time::UNIX_EPOCH + std::time::Duration::from_nanos(nanos),
            )
        };
        searches.extend([
            trace.id.to_string(),
            format!("service:{service} op:{:?}", span.operation),
            format!("op:{:?} origin:{}", span.operation, trace.origin().service),
            format!("{:?}", format!("{}={}", tag.key, tag.value.text())),
            format!("{service} >{}ns", trace.duration_nanos()),
            format!("<{}ns env=prod", trace.duration_nanos()),
            format!(
                "since:{} until:{}",
                time(trace.start_nanos()),
                time(trace.start_nanos() + (3 << 30))
            ),
        ]);
    }
    searches.extend(
        [
            "\"POOL exhausted\" already",
            "service:pay* -origin:payments-db",
            "pool exhausted -env=prod*x",
        ]
        .map(Into::into),
    );
    for words in searches {
        let criteria: Criteria = words.parse().unwrap();
        let mut expected = Vec::from_iter(traces.iter().filter(|trace| criteria.matches(trace)));
        expected.sort_by_key(|trace| trace.failed_nanos());
        let expected: Vec<_> = expected.iter().rev().map(|trace| trace.id.to_string()).collect();
        assert!(query.search(&words) == expected, "{words}");
    }
}

#[test]
fn a_burst_is_one_group_on_top_with_an_exact_count_and_its_start() {
    let (world, all) = incident();
    let output = String::from_utf8(world.cat()).unwrap();
    let mut expected = BTreeMap::<_, u64>::new();
    for trace in traces(&output) {
        *expected.entry(Group::of(&trace).to_string()).or_default() += 1;
    }
    let overview = Query::of_ended(&world, "").get("/api/etg/groups");
    assert_eq!(list(&overview["counts"]).iter().filter_map(|n| n.as_u64()).sum::<u64>(), all);
    assert_eq!(overview["group_count"], expected.len());
    for group in list(&overview["groups"]) {
        assert_eq!(group["traces"], expected[&text(&group["title"])]);
    }
    let (top, surge) = (&overview["groups"][0], &overview["groups"][0]["surge"]);
    assert_eq!((&top["service"], &surge["is_ongoing"]), (&"payments-db".into(), &true.into()));
    let second = overview["start_second"].as_i64().unwrap() + surge["first_slot"].as_i64().unwrap();
    assert!((second - 1_780_308_040).abs() <= 2, "{second}");
}

#[test]
fn it_waits_for_a_store_follows_it_and_shows_late_spans() {
    let world = World::new(1);
    let query = Query::start(&world, "");
    assert_eq!(query.get("/api/services")["total"], 0);
    assert_eq!(get(&query.url, "/api/traces/a").0, 404);
    let _up = world.up_live("--collectors 1 --reach-time 200ms --lookback 10m");
    // These are two traces, and one ID to Jaeger.
    world.append(0, span("a", 1, "first", "error=1") + &span("0a", 1, "other", "error=1"));
    world.pad_streams(10);
    query.await_traces(2);
    assert_eq!(query.get("/api/etg/traces/0a")["spans"][0]["operation"], "other");
    assert_eq!(get(&query.url, "/api/traces/000000000000000A").0, 200);

    world.append(0, span("a", 2, "straggler", ""));
    world.pad_streams(10);
    let spans = wait_for("the late span", || {
        Some(query.get("/api/etg/traces/a")["spans"].take()).filter(|spans| list(spans).len() == 2)
    });
    assert_eq!((&spans[0]["is_late"], &spans[1]["is_late"]), (&false.into(), &true.into()));
    assert_eq!(query.search("").len(), 2);
    let file = get_bytes(&query.url, "/api/etg/traces/a/download?format=lines").1;
    assert_eq!(
        file,
        (span("a", 1, "first", "error=1") + &span("a", 2, "straggler", "") + "\n").as_bytes()
    );
}

#[test]
fn killed_again_and_again_beside_a_second_one_it_counts_each_trace_once() {
    let (world, all) = generated("lines", "--spans 1500000 --failing 0.6");
    let other = Query::start(&world, "");
    wait_for("its index", || (other.get("/api/etg/status")["has_store"] == true).then_some(()));
    let mut indexed = 0;
    for _ in 0..4 {
        let mut query = Query::start(&world, "--memory 64MiB");
        indexed = wait_for("more traces", || {
            query.get("/api/etg/status")["traces"]
                .as_u64()
                .filter(|&now| now > indexed || now == all)
        });
        query.process.signal(Signal::KILL);
        query.process.exits();
    }
    other.await_end();
    let query = Query::of_ended(&world, "--memory 64MiB");
    assert_eq!(query.get("/api/etg/status")["traces"], all);
    assert!(query.get("/api/etg/groups") == other.get("/api/etg/groups"));
    assert_eq!(query.search("origin:payments-db"), other.search("origin:payments-db"));
    assert_eq!(index_folders(&world).len(), 2);
}

#[test]
fn an_index_that_is_damaged_or_deleted_is_rebuilt_and_the_store_is_never_written() {
    let (world, all) = generated("lines", "--spans 100000 --failing 0.2");
    let listing = || {
        Command::new("ls").args(["-lR", "--full-time"]).arg(world.path("store")).output().unwrap()
    };
    let before = listing();
    let mut query = Query::of_ended(&world, "");
    let expected = query.search("env=prod");
    fs::remove_dir_all(world.path("cache")).unwrap();
    query.await_traces(all);
    let files = || {
        let folder = fs::read_dir(world.path("cache/etg/query")).ok()?.next()?.ok()?;
        Some(Vec::from_iter(fs::read_dir(folder.path()).ok()?.flatten().map(|file| file.path())))
    };
    let is_saved = |file: &std::path::PathBuf| {
        !file.file_name().unwrap().to_string_lossy().starts_with('.')
            && file.metadata().is_ok_and(|it| it.len() > 20_000)
    };
    wait_for("the index to be saved again", || files().filter(|it| it.iter().any(is_saved)));
    query.process.signal(Signal::TERM);
    query.process.succeeds();

    for file in files().unwrap() {
        let mut bytes = fs::read(&file).unwrap();
        bytes.iter_mut().skip(20_000).for_each(|byte| *byte = 0xa5);
        fs::write(file, bytes).unwrap();
    }
    let query = Query::start(&world, "");
    query.await_traces(all);
    assert_eq!(query.search("env=prod"), expected);
    assert_eq!(listing(), before);
}

#[test]
fn a_store_that_is_replaced_or_put_back_is_not_mixed_with_the_old_one() {
    let world = World::new(1);
    let rerun = |id: &str| {
        world.truncate(0, 0);
        world.append(0, span(id, 1, "pay", "error=1"));
        world.up("--collectors 1").succeeds();
    };
    rerun("a");
    let query = Query::of_ended(&world, "");
    fs::remove_dir_all(world.path("store")).unwrap();
    rerun("b");
    // It answers from the old index until it notices, and then with a 503 until it has a new one.
    wait_for("the new store", || (get(&query.url, "/api/traces/b").0 == 200).then_some(()));
    query.await_end();
    assert_eq!(query.search(""), ["b"]);
    drop(query);

    // As from a backup: the same ID, and another history.
    let manifest = fs::read(world.path("store/manifest")).unwrap();
    fs::remove_dir_all(world.path("store")).unwrap();
    fs::create_dir(world.path("store")).unwrap();
    fs::write(world.path("store/manifest"), manifest).unwrap();
    rerun("c");
    assert_eq!(Query::of_ended(&world, "").search(""), ["c"]);
}

#[test]
fn it_follows_retention_in_a_folder() {
    follows_retention(&World::new(1));
}

#[test]
fn it_follows_retention_in_a_bucket() {
    let mut world = World::new(1);
    let _bucket = crate::bucket::serve(&mut world, |_, _| Fate::Pass);
    follows_retention(&world);
}

#[test]
fn late_spans_of_a_trace_that_retention_has_deleted_are_not_served_as_a_trace() {
    let world = World::new(1);
    let query = Query::start(&world, "");
    let mut up = world.up_live("--collectors 1 --reach-time 200ms --lookback 10m --retain 3s");
    world.append(0, span("a", 1, "pay", "error=1"));
    world.pad_streams(10);
    query.await_traces(1);
    wait_for("the trace to expire", || {
        world.pad_streams(10);
        linger(1);
        (get(&query.url, "/api/traces/a").0 == 404).then_some(())
    });
    world.append(0, span("a", 2, "straggler", "") + &span("b", 3, "pay", "error=1"));
    world.end_streams();
    up.succeeds();
    wait_for("the last trace", || (get(&query.url, "/api/traces/b").0 == 200).then_some(()));
    assert_eq!(get(&query.url, "/api/traces/a").0, 404);
    assert_eq!(get(&query.url, "/api/etg/traces/a").0, 404);
}

fn follows_retention(world: &World) {
    let query = Query::start(world, "");
    let mut up = world.up_live("--collectors 1 --reach 5 --retain 3s");
    world.append(0, "1|1000|1|0|5|expiring|old|host|error=1\n");
    world.pad_streams(10);
    query.await_traces(1);
    let mut id = 1;
    while get(&query.url, "/api/traces/1").0 == 200 {
        id += 1;
        assert!(id < 180, "the first trace never expired");
        world.append(0, span(&format!("{id:x}"), 2_000_000, "pay", "error=1"));
        world.pad_streams(10);
        linger(1);
    }
    world.end_streams();
    up.succeeds();
    query.await_traces(count_traces(&world.cat()));
    assert_eq!(query.get("/api/services")["data"], serde_json::json!(["checkout"]));
    assert!(query.search("expiring").is_empty());
    // One that starts from nothing starts at the low watermark.
    assert_eq!(
        Query::of_ended(world, "").get("/api/etg/groups")["counts"],
        query.get("/api/etg/groups")["counts"]
    );
}

#[test]
fn giants_and_endless_names_stay_within_the_memory_budget() {
    let world = World::new(1);
    let lines = giant("ab", 400_000);
    world.append(0, &lines);
    let letters = |n: u64| format!("{n:x}").replace(char::is_numeric, "x") + &format!("_{n}x");
    let named =
        |n| format!("1{n:08x}|{}|1|0|5|s{n}|{}|h|error=1\n", n % 170 * 1_000_000, letters(n));
    world.append(0, (0..100_000).map(named).collect::<String>());
    world.up("--collectors 2 --reach 500000").succeeds();
    let query = Query::of_ended(&world, "--memory 256MiB");
    std::thread::scope(|scope| {
        for path in ["etg/traces/ab", "traces/ab", "v3/traces/ab", "etg/groups"].repeat(2) {
            let url = &query.url;
            scope.spawn(move || assert_eq!(get_bytes(url, &format!("/api/{path}")).0, 200));
        }
    });
    let trace = query.get("/api/etg/traces/ab");
    let (spans, origin) = (list(&trace["spans"]), trace["origin"].as_u64().unwrap() as usize);
    assert_eq!(spans.len() as u64 + trace["spans_left_out"].as_u64().unwrap(), 400_001);
    assert_eq!(spans[origin]["operation"], "call 400000");
    assert!(
        get_bytes(&query.url, "/api/etg/traces/ab/download?format=lines").1
            == (lines + "\n").as_bytes()
    );
    assert_eq!(query.get("/api/etg/status")["traces"], 100_001);

    let peak_kib = query.process.peak_memory_bytes() / 1024;
    assert!(peak_kib < 256 << 10, "{peak_kib} KiB");
}
