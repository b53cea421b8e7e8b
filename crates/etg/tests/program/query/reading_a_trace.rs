//! Finding one's way within a trace and between the lists, in Chromium.

use serde_json::{Value, json};

use super::Query;
use super::browser::{after, open};
use super::incidents::{ANY, DEAD_PEER, Failures};
use super::sampled::request;
use crate::harness::{World, wait_for};

const TAB: &str = "\u{e004}";
const ARROW_DOWN: &str = "\u{e015}";

/// A trace with the ID 1, whose second span has a scope, an event, a status and a value of two lines.
fn detailed() -> (World, Query) {
    let world = World::new(1);
    let child = request(1, [2, 1], [1_001, 2], "db|select|h|statement=select 1\r\nfrom seats");
    let mut child: Value = serde_json::from_str(&child).unwrap();
    let scope = &mut child["resourceSpans"][0]["scopeSpans"][0];
    scope["scope"] = json!({"name": "some.driver"});
    scope["spans"][0]["events"] = json!([{"name": "cache missed", "timeUnixNano": "1002000000"}]);
    scope["spans"][0]["status"] = json!({"code": 1, "message": "from a replica"});
    world.append(0, request(1, [1, 0], [1_000, 5], "web|pay|h|error=1") + &format!("{child}\n"));
    world.up("--input otlp-json --collectors 1").succeeds();
    let query = Query::of_ended(&world, "");
    (world, query)
}

#[test]
fn a_span_is_found_by_its_event_and_shows_its_scope_and_status() {
    let (world, query) = detailed();
    let browser = open(&world, &format!("{}/trace/1", query.url));
    after(&browser, "", ".inspector h2", "web pay");
    after(&browser, "fcache missed\n", ".inspector h2", "db select");
    for shown in ["some.driver", "from a replica"] {
        after(&browser, "", ".inspector", shown);
    }
    assert!(!browser.text(".inspector").unwrap().contains("\\u{d}"));
}

#[test]
fn a_value_of_two_lines_and_an_id_with_a_slash_are_found() {
    let (world, query) = detailed();
    let browser = open(&world, &format!("{}/trace/1?span=0000000000000002", query.url));
    after(&browser, "", ".inspector h2", "db select");
    browser.click(".tags a").unwrap();
    after(&browser, "", ".heads", "1 trace");
    let searched = browser.eval("new URLSearchParams(location.search).get('q')").unwrap();
    after(&browser, "/\n", ".heads", "1 trace");
    assert_eq!(browser.eval("new URLSearchParams(location.search).get('q')").unwrap(), searched);
    after(&browser, &format!("/{:032x}/\n", 1), "main > .view > .trace h2", "web pay");
}

#[test]
fn a_trace_that_grows_stays_where_it_was_scrolled_to() {
    let world = World::new(1);
    let query = Query::start(&world, "");
    let _up = world.up_live("--collectors 1 --reach-time 200ms --lookback 10m");
    world.append(0, super::giant("a", 400));
    let browser = open(&world, &format!("{}/traces", query.url));
    after(&browser, "", ".trace .facts", "401 spans");
    let place = "document.querySelector('.scroller').scrollTop";
    browser.eval(&format!("{place} = 2200")).unwrap();
    world.append(0, "a|9000|fff|1|9|mail|late|h|\n");
    after(&browser, "", ".trace .facts", "402 spans");
    assert_eq!(browser.eval(place).unwrap(), 2200);
}

#[test]
fn a_trace_that_could_not_be_fetched_is_shown_once_it_can() {
    let (world, query) = Failures::default().with_usual(0..10).serve("");
    let browser = open(&world, &format!("{}/traces", query.url));
    after(&browser, "", ".inspector", "order 5");
    let cut_off = "(window.real = fetch, window.fetch = () => Promise.reject(Error('cut off')), 0)";
    browser.eval(cut_off).unwrap();
    after(&browser, "j", ".trace", "cut off");
    browser.eval("(window.fetch = real, 0)").unwrap();
    after(&browser, "", ".inspector", "order 4");
}

#[test]
fn tab_reaches_the_groups_and_arrows_then_work_also_in_a_narrow_window() {
    let failures = Failures::default().with_usual(0..400).add(340..400, 5.0, DEAD_PEER, ANY);
    let (world, query) = failures.serve("");
    let browser = open(&world, &query.url);
    browser.resize(375, 800).unwrap();
    after(&browser, "", ".inspector", "Connection refused");
    wait_for("the list to have the focus", || {
        browser.press(TAB).unwrap();
        let has_focus = browser.eval("document.activeElement.matches('.list.groups')").unwrap();
        (has_focus == true).then_some(())
    });
    after(&browser, ARROW_DOWN, ".groups .row[aria-selected=true]", "Declined");
}
