//! No cap and no coarse bucket changes an answer in silence.

use serde_json::json;

use super::*;
use crate::harness::span;

fn served(lines: String, flags: &str) -> (World, Query) {
    let world = World::new(1);
    world.append(0, lines);
    world.run("--collectors 1");
    let query = Query::of_ended(&world, flags);
    (world, query)
}

#[test]
fn a_period_counts_its_own_seconds_however_wide_its_slots_are() {
    const END: u64 = 1_780_000_123;
    let lengths = [905, 7 * 86_400, 400 * 86_400];
    let bounds = lengths.iter().map(|it| END - it).chain([END]);
    let mut seconds = Vec::from_iter(bounds.flat_map(|it| [it - 1, it]));
    seconds.sort_unstable();
    let lines = seconds.iter().map(|it| span(&it.to_string(), it * 1_000_000, "pay", "error=1"));
    let (_world, query) = served(lines.collect(), "");
    for (length, traces) in lengths.into_iter().zip([2, 4, 6]) {
        let group =
            query.get(&format!("/api/etg/groups?seconds={length}&end={END}"))["groups"][0].take();
        assert_eq!(
            json!([group["traces"], group["first_ms"], group["last_ms"]]),
            json!([traces, (END - length) * 1000, (END - 1) * 1000])
        );
    }
}

#[test]
fn a_service_with_many_span_names_costs_no_other_its_groups() {
    let noise =
        (1..=10_100).map(|n| span(&format!("{n}"), n, &format!("GET /user/x{n}"), "error=1"));
    let world = World::new(1);
    world.append(0, String::from_iter(noise));
    let (query, _up) =
        (Query::start(&world, ""), world.up_live("--collectors 1 --reach-time 200ms"));
    query.await_traces(10_100);
    world.append(0, "a|20000|1|0|9|pay|charge|h|error=1&exception.type=KeyError\n");
    query.await_traces(10_101);
    assert_eq!(
        query.get("/api/etg/groups?services=pay")["groups"][0]["title"],
        "pay charge: KeyError"
    );
}

#[test]
fn summaries_are_not_limited_by_the_size_of_their_traces() {
    let tags = format!("error=1&statement={}", "x".repeat(400_000));
    let lines = (1..=50).map(|n| span(&format!("{n}"), n, "pay", &tags));
    let (_world, query) = served(lines.collect(), "--memory 256MiB");
    let times =
        "query.start_time_min=1970-01-01T00:00:00Z&query.start_time_max=1971-01-01T00:00:00Z";
    assert_eq!(
        list(&query.get(&format!("/api/v3/trace-summaries?{times}"))["summaries"]).len(),
        50
    );
}

#[test]
fn jaegers_api_finds_each_long_name_that_it_lists() {
    let line = |(id, bytes): (usize, usize)| {
        let name = "n".repeat(bytes);
        format!("{}|1|1|0|9|{name}|{name}|h|error=1\n", id + 1)
    };
    let (_world, query) = served([367, 368, 5_000].into_iter().enumerate().map(line).collect(), "");
    let services = query.get("/api/services")["data"].take();
    assert_eq!(list(&services).len(), 3);
    for service in list(&services).iter().map(|it| escape(&text(it))) {
        let operation =
            escape(&text(&query.get(&format!("/api/services/{service}/operations"))["data"][0]));
        assert_eq!(operation, service);
        let found = query.get(&format!("/api/traces?service={service}&operation={operation}"));
        assert_eq!(list(&found["data"]).len(), 1);
    }
}

#[test]
fn jaegers_api_says_that_a_list_of_names_is_cut() {
    let lines = (1..=20_001).map(|n| format!("{n:x}|1|1|0|9|pay|step {n}|h|error=1\n"));
    let (_world, query) = served(lines.collect(), "");
    let names = query.get("/api/services/pay/operations");
    assert_eq!(names["total"], 20_000);
    assert!(names["errors"].to_string().contains("more names"), "{}", names["errors"]);
    assert!(query.get("/api/services")["errors"].is_null());
}
