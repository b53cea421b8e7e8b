//! Searches and live lists, in Chromium.

use super::Query;
use super::browser::{after, open};
use super::searches::served;
use crate::harness::{World, span};

const SHOWN_ID: &str = ".trace > header .facts code";

#[test]
fn what_is_typed_finds_the_trace_that_was_meant() {
    let (world, query) = served(&[
        ("a1", "error.message=upstream failed (status=503)"),
        ("a2", "http.status_code=502"),
        ("c700526c", ""),
        ("a3", "order=700526"),
        ("a4", "card=4000123412341234"),
        ("a5", "request=0123456789abcdef0123456789abcdef"),
    ]);
    let browser = open(&world, &query.url);
    for (words, id) in [
        ("4000123412341234", "a4"),
        ("0123456789abcdef0123456789abcdef", "a5"),
        (r#""(status=503)""#, "a1"),
        (r#""HTTP 502""#, "a2"),
        ("700526", "a3"),
        ("00-000000000000000000000000000000a1-0000000000000001-01", "a1"),
    ] {
        after(&browser, &format!("/{words}\n"), SHOWN_ID, id);
    }
}

#[test]
fn a_time_without_a_zone_is_local_in_any_spelling() {
    // It fails at 20:26:40 on 28 May 2026 in UTC.
    let (world, query) = served(&[("a1", "")]);
    let browser = open(&world, &query.url);
    browser.set_time_zone("Asia/Tokyo").unwrap();
    for time in ["2026-05-29T05:26:39.000", r#""2026-05-29 05:26:39""#, "2026-5-29 5:26"] {
        after(&browser, "/since:2026-05-29T05:27\n", ".empty", "No trace matches");
        after(&browser, &format!("/since:{time}\n"), ".heads", "1 trace,");
    }
}

#[test]
fn all_that_is_stored_is_of_every_class() {
    let (world, query) = served(&[("abcdef12", "")]);
    let browser = open(&world, &format!("{}/traces?q=abcdef&class=slow", query.url));
    after(&browser, "", ".empty a", "Search all that is stored");
    browser.click(".empty a").unwrap();
    after(&browser, "", SHOWN_ID, "abcdef12");
}

#[test]
fn the_address_of_a_search_shows_the_same_trace_later() {
    let world = World::new(1);
    let (query, _up) =
        (Query::start(&world, ""), world.up_live("--collectors 1 --reach-time 200ms"));
    world.append(0, span("a1", 1, "pay", "error=1"));
    let browser = open(&world, &query.url);
    after(&browser, "/op:pay\n", SHOWN_ID, "a1");
    let address = browser.eval("location.href").unwrap();
    browser.open("about:blank").unwrap();
    world.append(0, span("a2", 2, "pay", "error=1"));
    query.await_traces(2);
    browser.open(address.as_str().unwrap()).unwrap();
    after(&browser, "", ".heads", "2 traces");
    assert_eq!(browser.text(SHOWN_ID).unwrap(), "a1");
}

#[test]
fn a_tap_does_not_freeze_the_list_of_groups() {
    let world = World::new(1);
    let (query, _up) =
        (Query::start(&world, ""), world.up_live("--collectors 1 --reach-time 200ms"));
    world.append(0, span("a1", 1, "pay", "error=1"));
    let browser = open(&world, &query.url);
    after(&browser, "", SHOWN_ID, "a1");
    browser.tap(".groups .row").unwrap();
    world.append(0, span("a2", 2, "refund", "error=1"));
    after(&browser, "", ".groups .row", "refund");
}
