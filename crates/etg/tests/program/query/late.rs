//! What lists, searches and downloads make of late records, and of IDs and clocks that are easily mistaken.

use std::fs;
use std::time::UNIX_EPOCH;

use etg_otlp::proto::trace::v1::span::SpanKind;
use etg_span::Format;
use etg_store::{PartWriter, Section, Store};
use serde_json::json;

use super::sampled::request;
use super::{Query, escape, get, get_bytes, list, text};
use crate::harness::{World, count_traces, span, wait_for};
use crate::hold;

const WITH_LOOKBACK: &str = "--collectors 1 --reach-time 200ms --lookback 10m";

#[test]
fn a_late_error_moves_its_trace_to_the_group_in_which_it_began() {
    let world = World::new(1);
    let (query, mut up) = (Query::start(&world, ""), world.up_live(WITH_LOOKBACK));
    world.append(0, "a|20000000|1|0|900|shop|order|h|error=1\n");
    world.await_traces(&mut up, 1);
    world.append(0, "a|1000000|2|1|90|db|insert|h|error=1&error.message=full\n");
    wait_for("the late span", || (query.search("db") == ["a"]).then_some(()));
    let listed =
        query.get("/api/etg/traces?q=origin:db%20until:1970-01-01T00:00:02Z")["traces"].take();
    assert_eq!(
        (text(&listed[0]["origin_service"]), text(&listed[0]["message"])),
        ("db".into(), "full".into())
    );
    let overview = query.get("/api/etg/groups");
    let [group] = list(&overview["groups"]) else { panic!("{overview}") };
    assert_eq!((text(&group["service"]), &group["traces"]), ("db".into(), &1.into()));
    assert_eq!(query.get("/api/etg/status")["traces"], 1);
}

#[test]
fn every_tag_that_jaegers_api_shows_is_found() {
    let world = World::new(1);
    let mut failing = hold::failed(hold::span(1, 1, 0, SpanKind::Server));
    (failing.status.as_mut().unwrap().message, failing.trace_state) = ("boom".into(), "a=b".into());
    hold::send(&world, 0, &[failing]);
    world.up(hold::FLAGS).succeeds();
    let query = Query::of_ended(&world, "");
    let tags = query.get("/api/traces/1")["data"][0]["spans"][0]["tags"].take();
    assert_eq!(list(&tags).len(), 5, "{tags}");
    for tag in list(&tags) {
        let (key, value) = (text(&tag["key"]), tag["value"].to_string().replace('"', ""));
        let tag = escape(&format!("{key}:{value}"));
        let found = query.get(&format!("/api/traces?service=unknown_service&tag={tag}"));
        assert_eq!(
            (list(&found["data"]).len(), query.search(&format!("{key}={value}")).len()),
            (1, 1),
            "{key}"
        );
    }
    assert_eq!(query.search("service.name=unknown_service").len(), 1);
}

#[test]
fn an_id_of_lines_is_not_taken_for_one_with_other_leading_zeros() {
    let world = World::new(1);
    world.append(0, span("01a", 1, "pay", "error=1"));
    world.run("--collectors 1");
    let query = Query::of_ended(&world, "");
    for (id, status) in [("01a", 200), ("000000000000001a", 200), ("1a", 404), ("001a", 404)] {
        for route in ["etg/traces", "traces", "v3/traces"] {
            assert_eq!(get(&query.url, &format!("/api/{route}/{id}")).0, status, "{route}/{id}");
        }
    }
}

#[test]
fn a_clock_that_is_ahead_hides_no_present_failure() {
    for ahead_seconds in [1_200, 86_400 * 400] {
        let (world, now) = (World::new(1), UNIX_EPOCH.elapsed().unwrap().as_secs());
        for number in 1..=30 {
            let (name, start) =
                if number <= 10 { ("present", now) } else { ("ahead", now + ahead_seconds) };
            world.append(0, span(&number.to_string(), start * 1_000_000, name, "error=1"));
        }
        world.run("--collectors 1");
        let groups =
            Query::of_ended(&world, "").get("/api/etg/groups?seconds=900")["groups"].take();
        let has = |name| list(&groups).iter().any(|group| group["operation"] == name);
        assert!(has("present") && has("ahead") == (ahead_seconds == 1_200), "{groups}");
    }
}

/// A cluster makes one late record of a trace in each window. To save the time, these are all in one part.
async fn replace_newest_part_by_late_records(world: &World, id: &str, records: u64) {
    let part = world.stored("part").pop().unwrap();
    let window = part.file_name().unwrap().to_str().unwrap()[..10].parse().unwrap();
    fs::remove_file(part).unwrap();
    let store = Store::in_folder(&world.path("store")).unwrap();
    let plan = store.existing_plan(etg_core::WindowId(window)).await.unwrap();
    let mut part =
        PartWriter::new(&store, &plan, plan.shards().last().unwrap(), Format::Lines, 4 << 20);
    part.select(Section::Late);
    for number in 0..records {
        _ = part.push_span(span(id, number, "step", "").trim_end().as_bytes());
        part.end_trace();
    }
    part.finish().await.unwrap();
}

#[test]
fn the_spans_of_any_number_of_late_records_are_counted_and_downloaded() {
    const RECORDS: usize = 10_100;
    let world = World::new(1);
    let mut up = world.up_live("--collectors 1 --reach 0");
    for (traces, id) in (1..).zip(["a", "b"]) {
        world.append(0, span(id, 1, "job", "error=1"));
        world.await_traces(&mut up, traces);
    }
    world.finish(&mut up);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(replace_newest_part_by_late_records(&world, "a", RECORDS as u64));

    let query = Query::of_ended(&world, "");
    let page = query.get("/api/etg/traces/a");
    let left_out = page["spans_left_out"].as_u64().unwrap() as usize;
    assert_eq!(list(&page["spans"]).len() + left_out, 1 + RECORDS);
    assert_eq!(page["completeness"]["late_spans"], RECORDS);
    assert_eq!(query.get("/api/etg/traces")["traces"][0]["late_spans"], RECORDS);
    let download = get_bytes(&query.url, "/api/etg/traces/a/download?format=lines").1;
    assert_eq!(String::from_utf8(download).unwrap().trim_end().lines().count(), 1 + RECORDS);
}

#[test]
fn a_new_trace_is_listed_without_waiting_for_long_jobs_to_be_merged() {
    const JOBS: usize = 40;
    let (world, job) = (World::new(1), |number| format!("f{number:02}"));
    for number in 0..JOBS {
        world.append(0, span(&job(number), 1, "step", "error=1&a=1&b=2&c=3").repeat(8_000));
    }
    let (query, mut up) = (Query::start(&world, ""), world.up_live(WITH_LOOKBACK));
    query.await_traces(JOBS as u64);
    let late_records =
        || count_traces(&world.etg("cat --store store --late --format lines").succeeds().stdout());
    let mut round = 0;
    wait_for("a new trace to overtake a merge", || {
        round += 1;
        let steps =
            (0..JOBS).map(|number| span(&job(number), 2, "step", &format!("round={round}")));
        world.append(0, String::from_iter(steps));
        up.runs_until("the late records", || late_records() >= round * JOBS as u64);
        world.append(0, span(&round.to_string(), 1, "pay", "error=1"));
        query.await_traces(JOBS as u64 + round);
        (query.search(&format!("round={round}")).len() < JOBS).then_some(())
    });
    wait_for("every merge", || {
        (query.search(&format!("round={round}")).len() == JOBS).then_some(())
    });
}

fn await_calls(query: &Query, expected: serde_json::Value) {
    let calls =
        || query.get("/api/dependencies?endTs=4000000000000&lookback=4000000000000")["data"].take();
    wait_for(&format!("the calls {expected}"), || (calls() == expected).then_some(()));
}

#[test]
fn a_call_counts_once_whether_its_caller_or_its_callee_came_late() {
    let world = World::new(1);
    let (query, _up) = (Query::start(&world, ""), world.up_live(WITH_LOOKBACK));
    world.append(
        0,
        "a|1|1|0|9|shop|order|h|error=1\na|2|2|1|9|mail|send|h|\na|3|5|4|9|mail|send|h|\n",
    );
    query.await_traces(1);
    for (calls, late) in [(2, "a|4|3|1|9|mail|send|h|\n"), (3, "a|5|4|0|9|shop|retry|h|\n")] {
        world.append(0, late);
        await_calls(&query, json!([{"parent": "shop", "child": "mail", "callCount": calls}]));
    }
}

#[test]
fn the_calls_of_a_sampled_trace_that_fails_later_count_once() {
    let world = World::new(1);
    let _up = world.up_live(&format!("{WITH_LOOKBACK} --input otlp-json --keep-percent 100"));
    let query = Query::start(&world, "");
    let call = |child| json!({"parent": "web", "child": child, "callCount": 1});
    world.append(
        0,
        request(10, [1, 0], [1_000, 5], "web|browse|h|")
            + &request(10, [2, 1], [1_001, 2], "db|select|h|"),
    );
    wait_for("the sampled trace", || {
        (query.get("/api/etg/status")["sampled_traces"] == 1).then_some(())
    });
    world.append(0, request(10, [3, 1], [1_002, 2], "ledger|book|h|error=1"));
    await_calls(&query, json!([call("db"), call("ledger")]));
}

#[test]
fn a_late_span_without_its_parent_opens_an_end_in_the_trace_its_row_and_its_download() {
    let world = World::new(1);
    let _up = world.up_live(&format!("{} --lookback 10m", hold::FLAGS));
    let query = Query::start(&world, "");
    let listed = || query.get("/api/etg/traces")["traces"][0].clone();
    hold::send(&world, 0, &[hold::exception(1)]);
    query.await_traces(1);
    wait_for("the output", || (listed()["state"] == "complete").then_some(()));
    hold::send(&world, 0, &[hold::span(1, 2, 77, SpanKind::Server)]);
    wait_for("the late span", || (listed()["late_spans"] == 1).then_some(()));
    assert_eq!(listed()["state"], "open_ended");
    assert_eq!(query.get("/api/etg/traces/1")["completeness"]["state"], "open_ended");
    let download =
        super::agent().get(format!("{}/api/etg/traces/1/download", query.url)).call().unwrap();
    assert!(download.headers()["content-disposition"].to_str().unwrap().contains("open_ended"));
}

#[test]
fn the_calls_of_a_trace_expire_with_it() {
    let world = World::new(1);
    let mut up = world.up_live("--collectors 1 --reach-time 200ms --lookback 1s --retain 8s");
    let (query, mut id) = (Query::start(&world, ""), 0);
    let mut send_until = |oldest_traces: usize| {
        wait_for("the oldest trace to come or go", || {
            id += 1;
            world.append(
                0,
                format!("{id}|1|1|0|9|shop|order|h|error=1\n{id}|2|2|1|9|mail|send|h|\n"),
            );
            (query.search("id:1").len() == oldest_traces).then_some(())
        })
    };
    send_until(1);
    send_until(0);
    world.end_streams();
    up.succeeds();
    let stored = count_traces(&world.cat());
    let link = json!({"parent": "shop", "child": "mail", "callCount": stored});
    await_calls(&query, (stored > 0).then_some(link).into_iter().collect());
}

#[test]
fn a_late_call_of_a_sampled_trace_that_then_fails_counts_once_for_a_new_server() {
    const TRACES: u64 = 500;
    let world = World::new(1);
    let live = Query::start(&world, "--no-report");
    let mut up = world.up_live(
        "--input otlp-json --collectors 1 --reach-time 200ms --lookback 30m --keep-percent 100",
    );
    let send = |ids, rest| {
        let requests = (1..=TRACES).map(|id| super::sampled::request(id, ids, [1_000, 5], rest));
        world.append(0, String::from_iter(requests));
    };
    let calls = |query: &Query| {
        query.get("/api/dependencies?endTs=9000&service=bank")["data"][0]["callCount"].clone()
    };
    send([1, 0], "web|pay|h|");
    up.runs_until("the traces", || live.get("/api/etg/status")["sampled_traces"] == TRACES);
    send([2, 1], "bank|charge|h|");
    up.runs_until("the late spans", || calls(&live) == TRACES);
    send([3, 1], "mail|send|h|error=1");
    world.end_streams();
    up.succeeds();
    // Merging and superseding run side by side, so each server is one try at their race.
    for server in 0..5 {
        assert_eq!(
            calls(&Query::of_ended(&world, &format!("--no-report --index new-{server}"))),
            TRACES
        );
    }
}
