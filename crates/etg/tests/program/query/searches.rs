//! A search is read as its user meant it.

use super::{Query, list};
use crate::harness::{World, span};

/// A finished store with a failing span for each ID and its tags, a second apart.
pub fn served(traces: &[(&str, &str)]) -> (World, Query) {
    let world = World::new(1);
    for (second, (id, tags)) in (1_780_000_000_u64..).zip(traces) {
        world.append(0, span(id, second * 1_000_000, "pay", &format!("error=1&{tags}")));
    }
    world.run("--collectors 1");
    let query = Query::of_ended(&world, "");
    (world, query)
}

#[test]
fn short_text_is_not_sought_in_ids() {
    let (_world, query) = served(&[("aadb503a", ""), ("b", "system=db")]);
    assert_eq!([query.search("db"), query.search("-db")], [["b"], ["aadb503a"]]);
}

#[test]
fn digits_are_sought_both_in_ids_and_as_text() {
    let (_world, query) =
        served(&[("a700526a", "order=700526"), ("b", "order=700526"), ("c700526c", ""), ("d", "")]);
    assert_eq!(query.search("700526"), ["c700526c", "b", "a700526a"]);
    assert_eq!(query.search("-700526"), ["d"]);
    assert_eq!(
        super::paging::pages(&[&query], "q=700526&limit=1", ""),
        ["c700526c", "a700526a", "b"]
    );
}

#[test]
fn quoted_text_is_text_whatever_it_has() {
    let (_world, query) = served(&[
        ("a", "error.message=upstream failed (status=503)"),
        ("b", r"error.message=App\Models\User not found"),
        ("c", "status=503"),
    ]);
    assert_eq!(query.search(r#""(status=503)""#), ["a"]);
    assert_eq!(query.search(r#""status=503""#), ["c", "a"]);
    assert_eq!(query.search(r#""App\Models\User""#), ["b"]);
}

#[test]
fn a_cause_is_found_in_the_words_of_the_list() {
    let (_world, query) = served(&[
        ("a", "http.status_code=503"),
        ("b", "span.kind=client&server.address=bank&error.message=ECONNREFUSED"),
    ]);
    assert_eq!(query.search(r#""HTTP 503""#), ["a"]);
    assert_eq!(query.search(r#""checkout → bank: connection refused""#), ["b"]);
}

#[test]
fn an_id_is_not_listed_under_another_class() {
    let (_world, query) = served(&[("abcdef12", "")]);
    for words in ["abcdef", "abcdef12"] {
        let count = |class| {
            list(&query.get(&format!("/api/etg/traces?q={words}&class={class}"))["traces"]).len()
        };
        assert_eq!(["slow", "error", ""].map(count), [0, 1, 1]);
    }
}

#[test]
fn the_spans_that_node_makes_beside_a_failed_call_do_not_hide_its_peer() {
    let world = World::new(1);
    for (id, step, peer, message) in [
        ("a", "tcp.connect|h|server.address=bank", "bank", "ECONNREFUSED"),
        ("b", "dns.lookup|h|", "fraud", "ENOTFOUND"),
    ] {
        let error = format!("error=1&error.message={message}");
        world.append(0, format!("{id}|1|1|0|42|web|GET /|h|error=1\n"));
        world.append(
            0,
            format!("{id}|2|2|1|17|web|GET|h|span.kind=client&server.address={peer}&{error}\n"),
        );
        world.append(0, format!("{id}|2|3|1|13|web|{step}&span.kind=internal&{error}\n"));
    }
    world.run("--collectors 1");
    let overview = Query::of_ended(&world, "").get("/api/etg/groups");
    let mut titles =
        Vec::from_iter(list(&overview["groups"]).iter().map(|it| super::text(&it["title"])));
    titles.sort();
    assert_eq!(titles, ["web -> bank: connection refused", "web -> fraud: name not resolved"]);
}

#[test]
fn digits_in_some_id_bring_no_other_healthy_trace_into_the_list() {
    let world = World::new(1);
    for (id, tags) in [(0xa100_042b, ""), (1, "order=100042"), (2, "order=100042&error=1")] {
        world.append(0, super::sampled::request(id, [1, 0], [id, 5], &format!("web|pay|h|{tags}")));
    }
    world.up("--input otlp-json --collectors 1 --reach-time 5s --keep-percent 100").succeeds();
    let found = Query::of_ended(&world, "").search("100042");
    assert_eq!(found, [0xa100_042b_u64, 2].map(|it| format!("{it:032x}")));
}
