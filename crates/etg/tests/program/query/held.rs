//! What readers say about traces that are still arriving, possibly incomplete or have late spans.

use std::fs;

use etg_otlp::proto::trace::v1::Span;
use etg_otlp::proto::trace::v1::span::SpanKind;
use serde_json::{Value, json};

use super::browser::{after, keep, open};
use super::{Query, get, get_bytes, list, text};
use crate::harness::{World, http_get, linger, wait_for};
use crate::hold::{FLAGS, callee, exception, failed, send, span, timeout};

const AWAITS_SEATS: &str = "Still arriving: waiting for the server span of a call to seats.";
const COMPLETE: &str = "Complete as far as can be known: no further span of it is expected.";
const NO_SPAN: &str = "No span from the producer for orders.in, or from bank:443.";
const EXPIRED: &str =
    "Possibly incomplete: the hold ran out while spans of it were still expected.";

fn id(trace: u128) -> String {
    format!("{trace:032x}")
}

/// What a command prints, with all white space as single spaces, so that wrapping does not matter.
fn printed(world: &World, command: &str) -> String {
    let stdout = world.etg(&format!("{command} --store store")).succeeds().stdout();
    String::from_utf8(stdout).unwrap().split_whitespace().collect::<Vec<_>>().join(" ")
}

/// Waits until the page has these sentences about a trace, and checks that all other readers agree.
#[track_caller]
fn await_sentences(world: &World, query: &Query, trace: u128, sentences: &[&str]) {
    let (id, all) = (id(trace), sentences.join(" "));
    let on_page = || get(&query.url, &format!("/api/etg/traces/{id}")).1["completeness"].take();
    wait_for(&all, || (on_page()["sentences"] == json!(sentences)).then_some(()));
    assert_eq!(world.json(&format!("show {id}"))["completeness"]["sentences"], json!(sentences));
    let shown = printed(world, &format!("show {id}"));
    assert!(shown.contains(&all), "{shown}");

    let is_warning = sentences != [COMPLETE] && sentences != [NO_SPAN];
    let warnings = json!(is_warning.then_some(sentences));
    let legacy = &query.get(&format!("/api/traces/{id}"))["data"][0];
    assert_eq!((&legacy["warnings"], &legacy["spans"][0]["warnings"]), (&warnings, &warnings));
    let v3 = query.get(&format!("/api/v3/traces/{id}"));
    let attribute = &v3["result"]["resourceSpans"][0]["resource"]["attributes"][0];
    let expected = json!({"key": "etg.warnings", "value": {"stringValue": all}});
    assert_eq!(*attribute, if warnings.is_null() { Value::Null } else { expected });
}

/// Checks that the list, the total, the plot and the groups all have exactly one trace.
#[track_caller]
fn assert_only_trace(query: &Query, state: &str, spans: u64, origin: &str) {
    let traces = query.get("/api/etg/traces")["traces"].take();
    let [trace] = list(&traces) else { panic!("{traces}") };
    assert_eq!((&trace["state"], &trace["spans"]), (&state.into(), &spans.into()));
    assert_eq!(query.get("/api/etg/status")["traces"], 1);
    let overview = query.get("/api/etg/groups");
    let [group] = list(&overview["groups"]) else { panic!("{overview}") };
    assert_eq!((&overview["counts"], &group["traces"]), (&json!([1]), &json!(1)));
    assert_eq!(group["operation"], origin);
    assert_eq!(query.search("op:1").len(), 1);
}

fn named(name: &str, span: Span) -> Span {
    Span { name: name.into(), ..span }
}

fn leader_metrics(world: &World) -> String {
    let pages = world.assemblers().into_iter().filter_map(|it| http_get(&it.metrics, "/metrics"));
    pages.map(|(_, page)| page).collect()
}

#[test]
fn a_trace_whose_open_ends_were_excused_says_what_it_lacks_and_is_not_called_complete() {
    let world = World::new(1);
    let query = Query::start(&world, "");
    let mut up = world.up_live(&format!("{FLAGS} --hold 1h --silent-peer bank --silent-peer *.in"));
    let [root, call] = timeout(1, "bank:443");
    let mut queue = call.attributes[1].clone();
    queue.key = "messaging.destination.name".into();
    queue.value = timeout(1, "orders.in")[1].attributes[1].value.clone();
    let job = Span { attributes: vec![queue], ..span(1, 1, 9, SpanKind::Consumer) };
    send(&world, 0, &[Span { name: root.name, ..job }, named("call", call)]);
    await_sentences(&world, &query, 1, &[NO_SPAN]);
    assert_only_trace(&query, "open_ended", 2, "call");
    let on_page = query.get(&format!("/api/etg/traces/{}", id(1)))["completeness"].take();
    assert_eq!(on_page["no_span_from"], json!(["the producer for orders.in", "bank:443"]));
    for command in ["cat", "cat --operation call"] {
        let drawn = printed(&world, command);
        assert!(
            drawn.contains(NO_SPAN.trim_end_matches('.')) && !drawn.contains("omplete"),
            "{drawn}"
        );
    }
    world.await_status("the trace", |status| status["counts"]["open_ended"] == 1);
    assert!(printed(&world, "status").contains("0 complete, 1 open-ended, 0 still arriving"));
    let has_metric = |metric| leader_metrics(&world).contains(metric);
    up.runs_until("the metric", || has_metric("etg_traces_open_ended_total 1.0\n"));
    assert!(has_metric("etg_traces_complete_total 0.0\n"));
}

#[test]
fn a_held_trace_is_shown_at_once_and_counts_once_also_after_a_restart_or_a_rebuild() {
    let world = World::new(1);
    let query = Query::start(&world, "");
    let mut up = world.up_live(&format!("{FLAGS} --hold 1h"));
    let [root, call] = timeout(1, "seats");
    send(&world, 0, &[root, named("call", call)]);
    await_sentences(&world, &query, 1, &[AWAITS_SEATS]);
    assert_only_trace(&query, "still_arriving", 2, "call");
    assert_eq!(world.json("show 1")["state"], "still_arriving");
    assert_eq!(world.cat(), b"");
    let download = get_bytes(&query.url, "/api/etg/traces/1/download").1;
    assert_eq!(String::from_utf8(download).unwrap().matches("spanId").count(), 2);
    world.await_status("a held trace", |status| status["counts"]["arriving"] == 1);
    assert!(printed(&world, "status").contains("0 complete, 1 still arriving"));
    world.await_status("its age", |status| status["counts"]["held_millis"].as_u64() >= Some(3_000));
    assert!(printed(&world, "status").contains("1 trace, for up to "));
    up.runs_until("the metric", || leader_metrics(&world).contains("etg_traces_arriving 1.0\n"));

    // A newer snapshot, whose parent is missing. The index is restarted in between.
    drop(query);
    send(&world, 0, &[named("query", failed(span(1, 4, 3, SpanKind::Internal)))]);
    let query = Query::start(&world, "");
    let awaits_both = "Still arriving: waiting for the parent span 0000000000000003 and the server \
                       span of a call to seats.";
    await_sentences(&world, &query, 1, &[awaits_both]);
    assert_eq!(query.search("").len(), 1);

    // With the callee's span the failure is seen to begin deeper, so the trace changes its group.
    send(&world, 0, &[callee(1)]);
    await_sentences(&world, &query, 1, &[COMPLETE]);
    assert_only_trace(&query, "complete", 4, "query");
    assert!(printed(&world, "cat").contains("✓ Complete as far as can be known"));
    let calls = "/api/dependencies?endTs=1000";
    let counted = query.get(calls);
    assert_eq!(counted["data"][0]["callCount"], 3);

    // A rebuild meets the snapshots and the trace in one batch.
    drop(query);
    fs::remove_dir_all(world.path("cache")).unwrap();
    let query = Query::start(&world, "");
    await_sentences(&world, &query, 1, &[COMPLETE]);
    assert_only_trace(&query, "complete", 4, "query");
    assert_eq!(query.get(calls), counted);
}

#[test]
fn show_knows_a_held_trace_that_has_no_snapshot() {
    let world = World::new(1);
    let _up = world.up_live("--input otlp-proto --collectors 1 --reach-time 3s --hold 1h");
    send(&world, 0, &[exception(1)]);
    // When the error's reach has passed, the trace is held for the rest of this span's reach.
    linger(2);
    send(&world, 0, &[span(1, 2, 1, SpanKind::Internal)]);
    wait_for("the trace to be output", || {
        let state = text(&world.json("show 1")["state"]);
        assert_ne!(state, "missing");
        (state == "output").then_some(())
    });
}

#[test]
fn show_gives_no_false_reason_for_a_held_trace_that_is_too_large_for_a_snapshot() {
    let world = World::new(1);
    let _up = world.up_live(&format!("{FLAGS} --hold 1h"));
    let large = |number| named(&"x".repeat(100_000), span(1, number, 1, SpanKind::Internal));
    Vec::from_iter((10..710).map(large)).chunks(50).for_each(|some| send(&world, 0, some));
    send(&world, 0, &timeout(1, "seats"));
    let said = wait_for("the trace to be held", || {
        Some(world.json("show 1").to_string()).filter(|said| said.contains("Still arriving"))
    });
    assert!(said.contains("no snapshot") && !said.contains("the reach to pass"), "{said:.500}");
}

#[test]
fn a_large_held_trace_is_shown_and_keeps_up_as_it_grows() {
    let world = World::new(1);
    let (query, mut up) = (Query::start(&world, ""), world.up_live(&format!("{FLAGS} --hold 1h")));
    let large = |number| named(&"x".repeat(100_000), span(1, number, 1, SpanKind::Internal));
    let await_row = |state: &str, spans: u64| {
        let row = || get(&query.url, "/api/etg/traces").1["traces"][0].clone();
        wait_for(state, || Some(row()).filter(|it| it["state"] == state && it["spans"] == spans));
    };
    send(&world, 0, &Vec::from_iter((10..70).map(large).chain(timeout(1, "seats"))));
    await_row("still_arriving", 62);
    send(&world, 0, &Vec::from_iter((70..100).map(large)));
    await_row("still_arriving", 92);
    send(&world, 0, &[callee(1)]);
    await_row("complete", 93);
    world.end_streams();
    up.succeeds();
    world.stored("part").iter().for_each(|part| fs::remove_file(part).unwrap());
    world.etg("repair --streams streams --store store").succeeds();
}

#[test]
fn a_job_that_sends_large_requests_is_shown_while_it_grows() {
    let world = World::new(1);
    let query = Query::start(&world, "");
    let _up = world.up_live("--input otlp-proto --collectors 1 --reach-time 6s --hold 1h");
    let mut steps = (10..).map(|number| span(1, number, 1, SpanKind::Internal));
    send(&world, 0, &Vec::from_iter(steps.by_ref().take(200).chain(timeout(1, "seats"))));
    wait_for("the job", || {
        send(&world, 0, &Vec::from_iter(steps.by_ref().take(200)));
        linger(1);
        (query.get("/api/etg/status")["traces"] == 1).then_some(())
    });
}

#[test]
fn a_late_orphan_that_is_not_loaded_leaves_no_trace_complete() {
    let world = World::new(1);
    let (query, _up) = (Query::start(&world, "--memory 64MiB"), world.up_live(FLAGS));
    let large = |number| named(&"x".repeat(100_000), span(1, number, 1, SpanKind::Internal));
    send(&world, 0, &Vec::from_iter((10..110).map(large).chain([exception(1)])));
    let row = || get(&query.url, "/api/etg/traces").1["traces"][0].clone();
    wait_for("the trace", || (row()["state"] == "complete").then_some(()));
    send(&world, 0, &[failed(span(1, 500, 499, SpanKind::Internal))]);
    let row = wait_for("the late span", || Some(row()).filter(|it| it["late_spans"] == 1));
    let trace = query.get(&format!("/api/etg/traces/{}", id(1)));
    assert!(trace["spans_left_out"].as_u64() > Some(0));
    let states = [&row["state"], &trace["completeness"]["state"]];
    assert!(states.iter().all(|it| *it != "complete"), "it is called complete beside an orphan");
}

#[test]
fn a_late_call_that_is_not_loaded_leaves_no_trace_complete_until_its_server_span_comes() {
    let world = World::new(1);
    let (query, _up) = (Query::start(&world, "--memory 64MiB"), world.up_live(FLAGS));
    let large = |number| named(&"x".repeat(100_000), span(1, number, 1, SpanKind::Internal));
    send(&world, 0, &Vec::from_iter((10..110).map(large).chain([exception(1)])));
    let state_with = |late_spans: u64| {
        let row = || get(&query.url, "/api/etg/traces").1["traces"][0].clone();
        let row = wait_for("its spans", || Some(row()).filter(|it| it["late_spans"] == late_spans));
        let trace = query.get(&format!("/api/etg/traces/{}", id(1)));
        assert!(trace["spans_left_out"].as_u64() > Some(0));
        assert_eq!(row["state"], trace["completeness"]["state"]);
        text(&row["state"])
    };
    assert_eq!(state_with(0), "complete");
    send(&world, 0, &timeout(1, "seats")[1..]);
    assert_eq!(state_with(1), "open_ended");
    send(&world, 0, &[callee(1)]);
    assert_eq!(state_with(2), "complete");
}

#[test]
fn a_large_trace_that_grows_without_a_pause_keeps_up_on_the_page() {
    let world = World::new(1);
    let query = Query::start(&world, "");
    let mut up = world.up_live("--input otlp-proto --collectors 1 --reach-time 1s --hold 1h");
    let large = |number| named(&"x".repeat(100_000), span(1, number, 1, SpanKind::Internal));
    send(&world, 0, &Vec::from_iter((10..60).map(large).chain(timeout(1, "seats"))));
    let shown = || get(&query.url, "/api/etg/traces").1["traces"][0]["spans"].as_u64();
    let mut steps = (60..).map(|number| span(1, number, 1, SpanKind::Internal));
    for spans_min in [52, 200] {
        up.runs_until("a newer snapshot", || {
            send(&world, 0, &[steps.next().unwrap(), steps.next().unwrap()]);
            std::thread::sleep(std::time::Duration::from_millis(20));
            shown() >= Some(spans_min)
        });
    }
    world.end_streams();
    up.succeeds();
    world.stored("part").iter().for_each(|part| fs::remove_file(part).unwrap());
    world.etg("repair --streams streams --store store").succeeds();
}

#[test]
fn a_trace_whose_hold_ran_out_says_so_and_suggests_its_peer_until_that_answers() {
    let world = World::new(1);
    let query = Query::start(&world, "");
    let mut up = world.up_live(&format!("{FLAGS} --hold 3s"));
    send(&world, 0, &[timeout(1, "seats"), timeout(2, "bank"), timeout(3, "bank")].concat());
    let suggestion = "If seats never sends spans, add `--silent-peer seats`, and traces will not \
                      wait for it.";
    let lacks = "It lacks the server span of a call to seats.";
    await_sentences(&world, &query, 1, &[EXPIRED, lacks, suggestion]);
    let peers = || {
        let peers = query.get("/api/etg/unanswered-peers");
        Vec::from_iter(
            list(&peers).iter().map(|it| format!("{} {}", text(&it["flag"]), it["traces"])),
        )
    };
    up.runs_until("both peers", || peers() == ["--silent-peer bank 2", "--silent-peer seats 1"]);
    for selection in ["", "--id 1"] {
        assert!(printed(&world, &format!("cat {selection}")).contains(EXPIRED));
    }
    world.await_status("the reasons", |status| status["counts"]["reasons"]["hold_expired"] == 3);
    assert!(printed(&world, "status").contains("3 possibly incomplete (hold_expired 3)"));
    for sample in [
        "etg_traces_possibly_incomplete_total 3.0\n",
        "etg_traces_complete_total 0.0\n",
        "etg_incomplete_reasons_total{reason=\"hold_expired\"} 3.0\n",
    ] {
        up.runs_until(sample, || leader_metrics(&world).contains(sample));
    }

    send(&world, 0, &[callee(1)]);
    let late = "1 late span came after the trace was output.";
    await_sentences(&world, &query, 1, &[EXPIRED, late]);
    up.runs_until("one peer", || peers() == ["--silent-peer bank 2"]);
    assert!(printed(&world, "cat --late").contains(late));
}

#[test]
fn search_finds_a_trace_by_its_late_spans_also_after_a_rebuild() {
    let world = World::new(1);
    let query = Query::start(&world, "");
    let _up = world.up_live("--collectors 1 --reach-time 200ms --lookback 10m");
    world
        .append(0, "a|1000|1|0|50|web|GET /|h|error=1&user=7\nb|1000|1|0|50|web|GET /|h|error=1\n");
    world.pad_streams(10);
    query.await_traces(2);
    for (line, words) in [
        ("a|1010|2|1|5|audit|write|h|table=log\n", "audit"),
        ("a|1020|3|1|9000|mail|send|h|\n", "mail"),
    ] {
        world.append(0, line);
        world.pad_streams(10);
        wait_for("the late span", || (query.search(words) == ["a"]).then_some(()));
    }
    let check = |query: &Query| {
        for words in ["audit", "op:write", "table=log", "user=7 table=log service:mail", ">5ms"] {
            assert_eq!(query.search(words), ["a"], "{words}");
        }
        assert_eq!(query.search("web").len(), 2);
        let listed = &query.get("/api/etg/traces?q=audit")["traces"][0];
        assert_eq!((&listed["spans"], &listed["late_spans"]), (&3.into(), &2.into()));
        assert_eq!(query.get("/api/services")["data"], json!(["audit", "mail", "web"]));
        let found = query.get("/api/traces?service=audit&tag=table:log");
        assert_eq!(list(&found["data"][0]["spans"]).len(), 3);
    };
    check(&query);
    drop(query);
    fs::remove_dir_all(world.path("cache")).unwrap();
    check(&Query::start(&world, ""));
}

#[test]
fn the_page_follows_a_held_trace_by_itself() {
    let world = World::new(1);
    let query = Query::start(&world, "");
    let mut up = world.up_live(&format!("{FLAGS} --hold 1h"));
    let [root, call] = timeout(1, "seats");
    send(&world, 0, &[named("POST /book", root), named("GET /seats", call)]);
    query.await_traces(1);
    let browser = open(&world, &format!("{}/traces", query.url));
    after(&browser, "", ".traces .row .badge", "still arriving");
    after(&browser, "", ".callout.state", AWAITS_SEATS);
    keep(&browser, "arriving");

    send(&world, 0, &[named("find seats", callee(1))]);
    after(&browser, "", ".trace header", "✓ Complete as far as can be known");
    after(&browser, "", ".heads", "1 trace,");
    after(&browser, "\n", "main > .view > .trace .rows", "find seats");
    after(&browser, "w", ".inspector", "Why this trace is complete as far as can be known");
    keep(&browser, "released");

    send(&world, 0, &[named("audit", span(1, 5, 1, SpanKind::Internal))]);
    after(&browser, "", ".callout.state", "1 late span came after the trace was output");

    // When the streams end, the hold of the remaining traces does too.
    send(&world, 0, &timeout(2, "bank.example"));
    world.end_streams();
    up.succeeds();
    after(&browser, "3", ".pane table", "--silent-peer bank.example");
    keep(&browser, "silent-peers");
    browser.open(&format!("{}/traces?trace={}", query.url, id(2))).unwrap();
    after(&browser, "", ".callout.state", EXPIRED);
    after(&browser, "", ".callout.state code", "--silent-peer bank.example");
    keep(&browser, "possibly-incomplete");
}

#[test]
fn a_sampled_trace_that_fails_and_is_held_is_listed_and_counted_once() {
    let world = World::new(1);
    let _up = world.up_live(&format!("{FLAGS} --hold 1h --keep-percent 100"));
    let (query, [root, call]) = (Query::start(&world, ""), timeout(1, "seats"));
    let sampled = || query.get("/api/etg/status")["sampled_traces"].take();
    send(&world, 0, &[root]);
    wait_for("the sampled trace", || (sampled() == 1).then_some(()));
    send(&world, 0, &[call]);
    query.await_traces(1);
    let traces = query.get("/api/etg/traces?class=kept")["traces"].take();
    let [trace] = list(&traces) else { panic!("{traces}") };
    assert_eq!(trace["state"], "still_arriving");
    wait_for("the count", || (sampled() == 0).then_some(()));
}

#[test]
fn a_call_whose_server_span_is_on_the_page_is_not_said_to_lack_it() {
    let world = World::new(1);
    let (query, _up) = (Query::start(&world, ""), world.up_live(&format!("{FLAGS} --hold 3s")));
    for (trace, message) in [(1, "Read timed out"), (2, "HTTP 500")] {
        let [root, mut call] =
            timeout(trace, "tax").map(|it| Span { end_time_unix_nano: 2_000_000_000, ..it });
        call.status.as_mut().unwrap().message = message.into();
        send(
            &world,
            0,
            &[root, call, Span { end_time_unix_nano: 1_500_000_000, ..failed(callee(trace)) }],
        );
    }
    for trace in [1, 2] {
        let on_page =
            || get(&query.url, &format!("/api/etg/traces/{}", id(trace))).1["completeness"].take();
        let is_output = |it: &Value| it.is_object() && it["state"] != "still_arriving";
        let said =
            wait_for("the trace", || Some(on_page()).filter(is_output))["sentences"].to_string();
        assert!(
            !said.contains("the server span of a call") && !said.contains("--silent-peer"),
            "{said}"
        );
    }
}

#[test]
fn a_mark_names_the_span_that_only_earlier_traces_have_led_to_expect() {
    let world = World::new(1);
    let (query, _up) = (Query::start(&world, ""), world.up_live(&format!("{FLAGS} --hold 3s")));
    let answered = |trace| {
        let [root, mut call] = timeout(trace, "stock");
        let mut status = timeout(trace, "500")[1].attributes[1].clone();
        status.key = "http.response.status_code".into();
        call.attributes.push(status);
        [root, call, failed(callee(trace))]
    };
    let mut firsts = (1..).step_by(100);
    let marked = wait_for("a marked trace", || {
        let first = firsts.next().unwrap();
        send(&world, 0, &Vec::from_iter((first + 1..first + 50).flat_map(answered)));
        send(&world, 0, &answered(first)[..2]);
        std::thread::sleep(std::time::Duration::from_millis(500));
        let traces = query.get("/api/etg/traces?limit=1000")["traces"].take();
        list(&traces)
            .iter()
            .find(|it| it["state"] == "possibly_incomplete")
            .map(|it| text(&it["id"]))
    });
    let sentences =
        query.get(&format!("/api/etg/traces/{marked}"))["completeness"]["sentences"].take();
    assert_eq!(sentences[1], "It lacks the server span of a call to stock.");
    assert_eq!(world.json(&format!("show {marked}"))["completeness"]["sentences"], sentences);
}
