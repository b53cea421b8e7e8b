//! Each match of a search is on exactly one of its pages.

use super::browser::{after, open};
use super::{Query, list, text};
use crate::harness::{World, span, wait_for};

const FLAGS: &str = "--collectors 1 --reach-time 200ms --lookback 10m";

/// The IDs on all pages from `before` on, which the `servers` give in turn.
pub fn pages(servers: &[&Query], parameters: &str, before: &str) -> Vec<String> {
    let (mut ids, mut before) = (Vec::new(), before.to_owned());
    for server in servers.iter().cycle() {
        let page = server.get(&format!("/api/etg/traces?{parameters}&before={before}"));
        ids.extend(list(&page["traces"]).iter().map(|it| text(&it["id"])));
        before = text(&page["next"]);
        if before.is_empty() {
            break;
        }
    }
    ids
}

fn await_late_spans(query: &Query, traces: usize) {
    wait_for("the late spans", || (query.search("op:late").len() == traces).then_some(()));
}

#[test]
fn two_servers_page_alike_through_traces_that_failed_in_one_instant() {
    let world = World::new(1);
    let (first, _up) = (Query::start(&world, "--index first"), world.up_live(FLAGS));
    let fail =
        |ids: [&str; 3]| world.append(0, ids.map(|id| span(id, 1, "pay", "error=1")).concat());
    fail(["1", "2", "3"]);
    first.await_traces(3);
    world.append(0, "1|2|2|1f|9|mail|late|h|\n");
    await_late_spans(&first, 1);
    fail(["4", "5", "6"]);
    first.await_traces(6);
    let second = Query::start(&world, "--index second");
    second.await_traces(6);
    await_late_spans(&second, 1);
    for servers in [[&first, &second], [&second, &first]] {
        assert_eq!(pages(&servers, "limit=1", ""), ["6", "5", "4", "3", "2", "1"]);
    }
    let next = text(&first.get("/api/etg/traces?limit=1")["next"]);
    let may_skip = [first, second]
        .map(|it| it.get(&format!("/api/etg/traces?before={next}"))["may_skip"].take());
    assert_eq!(may_skip, [false, true]);
}

#[test]
fn a_late_error_between_two_pages_neither_hides_nor_repeats_its_trace() {
    let world = World::new(1);
    let (query, _up) = (Query::start(&world, ""), world.up_live(FLAGS));
    world.append(
        0,
        String::from_iter((1..=6).map(|n| span(&n.to_string(), n * 10_000, "pay", "error=1"))),
    );
    query.await_traces(6);
    let next = text(&query.get("/api/etg/traces?limit=3")["next"]);
    world.append(0, "1|90000|2|1f|9|db|late|h|error=1\n6|1|2|1f|9|db|late|h|error=1\n");
    await_late_spans(&query, 2);
    for parameters in ["limit=1", "limit=100", "q=text:pay"] {
        assert_eq!(pages(&[&query], parameters, &next), ["3", "2", "1"]);
    }
    assert_eq!(query.search(""), ["1", "5", "4", "3", "2", "6"]);

    let may_skip =
        |query: &Query| query.get(&format!("/api/etg/traces?before={next}"))["may_skip"].take();
    assert_eq!(may_skip(&query), false);
    let restarted = Query::start(&world, "");
    wait_for("it to catch up", || {
        (restarted.get("/api/etg/status")["has_caught_up"] == true).then_some(())
    });
    assert_eq!(may_skip(&restarted), true);
}

#[test]
fn a_list_that_goes_on_at_a_new_server_has_the_traces_that_have_moved() {
    let world = World::new(1);
    let (first, _up) = (Query::start(&world, "--index first"), world.up_live(FLAGS));
    world.append(
        0,
        String::from_iter((1..=6).map(|n| span(&n.to_string(), n * 10_000, "pay", "error=1"))),
    );
    first.await_traces(6);
    let next = text(&first.get("/api/etg/traces?limit=3")["next"]);
    world.append(0, "1|90000|2|1f|9|db|late|h|error=1\n6|1|2|1f|9|db|late|h|error=1\n");
    await_late_spans(&first, 2);
    let second = Query::start(&world, "--index second");
    await_late_spans(&second, 2);
    assert!(pages(&[&second], "limit=1", &next) == ["3", "2", "1"], "it misses or repeats a trace");
}

#[test]
fn the_page_looks_further_back_without_missing_a_trace_that_has_moved_up() {
    let world = World::new(1);
    let (query, _up) = (Query::start(&world, ""), world.up_live(FLAGS));
    world.append(
        0,
        String::from_iter((1..=110).map(|n| span(&n.to_string(), n * 10_000, "pay", "error=1"))),
    );
    query.await_traces(110);
    // A link to a trace pauses the list.
    let browser = open(&world, &format!("{}/traces?trace=110", query.url));
    after(&browser, "", ".heads", "100+ traces");
    world.append(0, "1|900000|2|1f|9|db|late|h|error=1\n");
    await_late_spans(&query, 1);
    browser.click(".more button").unwrap();
    after(&browser, "", ".heads", "110 traces");
}

#[test]
fn a_sampled_trace_that_fails_between_two_pages_is_not_missed() {
    let world = World::new(1);
    let query = Query::start(&world, "");
    let (_up, next) = fail_a_sampled_trace_after_the_first_page(&world, &query);
    assert_eq!(pages(&[&query], "class=all", &next), [3, 2, 1].map(|it| format!("{it:032x}")));
}

#[test]
fn a_list_that_goes_on_at_a_new_server_has_a_sampled_trace_that_has_failed() {
    let world = World::new(1);
    let (_up, next) = fail_a_sampled_trace_after_the_first_page(&world, &Query::start(&world, ""));
    let second = Query::start(&world, "--index second");
    await_sampled(&second, 5);
    second.await_traces(1);
    let expected = [3, 2, 1].map(|it| format!("{it:032x}"));
    assert!(pages(&[&second], "class=all", &next) == expected, "it misses or repeats a trace");
}

fn await_sampled(query: &Query, traces: u64) {
    let sampled = || query.get("/api/etg/status")["sampled_traces"].take();
    wait_for("the sampled traces", || (sampled() == traces).then_some(()));
}

/// Returns the cluster, and where the list of six traces goes on.
fn fail_a_sampled_trace_after_the_first_page(
    world: &World,
    query: &Query,
) -> (impl Sized + use<>, String) {
    let up = world.up_live(&format!("{FLAGS} --input otlp-json --keep-percent 100"));
    let request = super::sampled::request;
    world.append(
        0,
        String::from_iter((1..=6).map(|n| request(n, [1, 0], [n * 1_000, 5], "web|pay|h|"))),
    );
    await_sampled(query, 6);
    let next = text(&query.get("/api/etg/traces?class=all&limit=3")["next"]);
    world.append(0, request(1, [2, 1], [9_000, 5], "db|late|h|error=1"));
    await_sampled(query, 5);
    (up, next)
}
