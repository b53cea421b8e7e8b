//! Error rules that change while `etg query` runs.

use super::{Query, list};
use crate::harness::{World, linger, span};

#[test]
fn each_trace_is_shown_by_the_rules_of_its_own_time_also_after_a_restart() {
    let world = World::new(1);
    let mut up = world.up_live("--collectors 1 --reach-time 100ms --lookback 0 --error-rule old=1");
    let both = |id| span(id, 1, "old", "old=1") + &span(id, 2, "new", "new=1");
    let query = Query::start(&world, "");
    world.append(0, both("a"));
    query.await_traces(1);
    world.etg("reconfigure --store store --error-rule new=1").succeeds();
    // The removed rule marks spans for as long as windows read blocks that were indexed under it.
    let plans = world.stored("plan").len();
    up.runs_until("three more windows", || {
        world.pad_streams(1);
        linger(1);
        world.stored("plan").len() > plans + 3
    });
    world.append(0, both("b"));
    query.await_traces(2);

    let assert_errors = |query: &Query| {
        for (id, operation) in [("a", "old"), ("b", "new")] {
            let found = query.get(&format!("/api/traces/{id}"));
            let spans = list(&found["data"][0]["spans"]).iter();
            let errors = spans.filter(|it| list(&it["tags"]).iter().any(|it| it["key"] == "error"));
            assert_eq!(errors.map(|it| &it["operationName"]).collect::<Vec<_>>(), [operation]);
        }
    };
    assert_errors(&query);
    drop(query);
    let query = Query::start(&world, "");
    query.await_traces(2);
    assert_errors(&query);
}
