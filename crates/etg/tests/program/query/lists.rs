//! The page's lists stay true and keep the user's place, in Chromium.

use etg_harness::Browser;
use serde_json::json;

use super::blame::{KEPT, visit, visits};
use super::browser::{after, keep, open};
use super::incidents::{ANY, Failures};
use super::sampled::request;
use super::searches::served;
use super::{Query, get_bytes, giant, list};
use crate::harness::{World, span, wait_for};

const SHOWN_ID: &str = ".trace > header .facts code";
const LIVE: &str = "--collectors 1 --reach-time 200ms --lookback 10m";

/// Lets the next request fail whose address has this `part`.
fn fail_once(browser: &Browser, part: &str) {
    let script = format!(
        "void ((usual) => (window.fetch = (address, options) => String(address).includes({part:?})
            ? ((window.fetch = usual), Promise.reject(new Error('no network'))) : usual(address, options)))(window.fetch)"
    );
    browser.eval(&script).unwrap();
}

/// Goes to this `path` without loading the page anew.
fn go(browser: &Browser, path: &str) {
    let script = format!(
        "history.pushState(null, '', {path:?}), dispatchEvent(new PopStateEvent('popstate'))"
    );
    browser.eval(&script).unwrap();
}

fn many_traces() -> (World, Query) {
    Failures::default().add(0..250, 1.0, "exception.type=Usual", ANY).serve("")
}

#[test]
fn a_value_in_a_span_beyond_those_that_are_loaded_is_found_or_the_search_warns() {
    let world = World::new(1);
    world.append(0, giant("ab", 30_000));
    world.run("--collectors 1");
    let query = Query::of_ended(&world, "--memory 64MiB");
    assert!(query.get("/api/etg/traces/ab")["spans_left_out"].as_u64() > Some(10_000));
    assert_eq!(query.search("n=20000"), ["ab"]);
    let browser = open(&world, &query.url);
    after(&browser, "/\"call 29999\"\n", ".traces .callout", "too large to be searched in full");
    after(&browser, "", ".traces .callout a", "ab");
    keep(&browser, "partly-searched");
    let found = query.get("/api/traces?service=service-4&tag=n:29999");
    assert!(found["errors"].to_string().contains("only their first spans"), "{found}");
    let times = "query.startTimeMin=1970-01-01T00:00:00Z&query.startTimeMax=2100-01-01T00:00:00Z";
    let (status, reply) =
        get_bytes(&query.url, &format!("/api/v3/traces?query.operationName=call%2029999&{times}"));
    assert!(status == 404 && String::from_utf8(reply).unwrap().contains("only their first spans"));
}

#[test]
fn a_filter_that_matches_no_service_says_so_and_can_be_changed() {
    let world = visits(|_, number| [1, if number % 40 == 0 { 700 } else { 4 }, 1]);
    let errors = World::new(1);
    errors.append(
        0,
        visit(1_000, 1, [1, 700, 1]) + &request(2, [1, 0], [1_000, 5], "pay|charge|h|error=1"),
    );
    errors.up(&format!("--input otlp-json --collectors 1 --reach-time 5s {KEPT}")).succeeds();
    for (world, view, words) in
        [(&errors, "", "No error traces of cart"), (&world, "slow", "No trace was slow in cart")]
    {
        let query = Query::of_ended(world, "");
        let browser = open(world, &format!("{}/{view}?services=cart", query.url));
        after(&browser, "", ".empty", words);
        assert_eq!(
            browser.eval("document.querySelector('.services input').value").unwrap(),
            "cart"
        );
        keep(&browser, "no-such-service");
    }
}

#[test]
fn a_trace_that_was_picked_gives_way_to_an_example_of_the_next_incident() {
    let world = World::new(1);
    let (query, _up) = (Query::start(&world, ""), world.up_live("--collectors 1 --reach 0"));
    let fail = |seconds: std::ops::Range<u64>, each: u64, tags: &str| {
        let lines = seconds.flat_map(|second| {
            let micros = (1_780_000_000 + second) * 1_000_000;
            (0..each).map(move |it| {
                span(&format!("a{second:03x}{each}{it}"), micros, "pay", &format!("error=1&{tags}"))
            })
        });
        world.append(0, String::from_iter(lines));
    };
    fail(0..100, 1, "exception.type=Usual");
    fail(100..110, 5, "exception.type=KeyError&error.message=first");
    let browser = open(&world, &query.url);
    after(&browser, "", ".inspector", "first");
    browser.press("n").unwrap();
    fail(110..300, 1, "exception.type=Usual");
    wait_for("the end", || {
        (query.get("/api/etg/groups")["groups"][0]["surge"]["is_ongoing"] == false).then_some(())
    });
    fail(300..310, 5, "exception.type=KeyError&error.message=second");
    after(&browser, "", ".because", "second");
    after(&browser, "", ".inspector", "second");
}

#[test]
fn the_slow_view_shows_an_example_of_the_incident_in_its_headline() {
    let world = World::new(1);
    let _up = world.up_live(&format!("--input otlp-json --collectors 1 --reach-time 1s {KEPT}"));
    let query = Query::start(&world, "");
    let pass = |seconds: std::ops::Range<u64>, millis| {
        let numbers = 40 * seconds.start + 1..40 * seconds.end + 1;
        let visits = numbers
            .map(|it| visit(1_780_000_000_000, it, [1, if it % 4 == 0 { millis } else { 4 }, 1]));
        world.append(0, String::from_iter(visits));
    };
    pass(0..30, 4);
    pass(30..40, 700);
    let browser = open(&world, &format!("{}/slow", query.url));
    after(&browser, "", ".trace > header .facts", "702 ms");
    pass(40..140, 4);
    wait_for("the end", || {
        (query.get("/api/etg/groups")["slow"]["surge"]["is_ongoing"] == false).then_some(())
    });
    pass(140..150, 900);
    after(&browser, "", ".because", "900 ms");
    after(&browser, "", ".trace > header .facts", "902 ms");
}

#[test]
fn a_list_whose_request_has_failed_is_asked_for_again() {
    let (world, query) = many_traces();
    let (browser, id) =
        (open(&world, &format!("{}/cluster", query.url)), query.search("").remove(0));
    after(&browser, "", "#pulse", "Ended");
    fail_once(&browser, "over_limit=false");
    go(&browser, &format!("/traces?trace={id}"));
    after(&browser, "", ".heads", "100+ traces");
    fail_once(&browser, "before=");
    browser.eval("document.querySelector('.more button').click()").unwrap();
    after(&browser, "", ".more", "could not be loaded");
    browser.eval("document.querySelector('.more button').click()").unwrap();
    after(&browser, "", ".heads", "200+ traces");

    fail_once(&browser, "limit=50");
    go(&browser, &format!("/?trace={id}"));
    after(&browser, "", ".groups .row", "Usual");
    after(&browser, "", SHOWN_ID, &id);
}

#[test]
fn every_row_of_a_paused_list_gains_its_late_spans() {
    let world = World::new(1);
    let (query, _up) = (Query::start(&world, ""), world.up_live(LIVE));
    world.append(0, span("a1", 1, "pay", "error=1") + &span("a2", 2, "refund", "error=1"));
    query.await_traces(2);
    let browser = open(&world, &format!("{}/traces?trace=a2", query.url));
    after(&browser, "", ".heads", "Paused");
    world.append(0, span("a1", 3, "straggler", ""));
    after(&browser, "", ".row[data-key=a1]", "1 late span");
    after(&browser, "", ".row[data-key=a1]", "2 spans");
}

#[test]
fn paging_keeps_the_focus_and_a_reload_keeps_the_chosen_row() {
    let (world, query) = many_traces();
    let browser = open(&world, &format!("{}/traces", query.url));
    after(&browser, "", ".more button", "Look further back");
    browser.press("j").unwrap();
    after(&browser, "", ".heads", "Paused");
    browser.eval("document.querySelector('.more button').focus()").unwrap();
    after(&browser, "\n", ".heads", "200+ traces");
    after(&browser, "\n", ".heads", "250 traces");
    let id = query.search("").remove(220);
    browser
        .eval(&format!("document.querySelector('[data-key=\"{id}\"]').scrollIntoView()"))
        .unwrap();
    browser.click(&format!("[data-key=\"{id}\"]")).unwrap();
    after(&browser, "", SHOWN_ID, &id);
    browser.open(browser.eval("location.href").unwrap().as_str().unwrap()).unwrap();
    after(&browser, "", ".row[aria-selected=true]", &id[8..]);
    keep(&browser, "restored-rows");
}

#[test]
fn what_is_pasted_or_typed_is_not_lost() {
    const ID: &str = "0123456789abcdef0123456789abcdef";
    let (world, query) = served(&[(ID, "order=7"), ("a2", "")]);
    let browser = open(&world, &query.url);
    for pasted in [r#""ID""#, "0xID", "ID,", "trace_id=ID", r#""traceId": "ID","#] {
        after(&browser, "/id:a2\n", SHOWN_ID, "a2");
        after(&browser, &format!("/{}\n", pasted.replace("ID", ID)), SHOWN_ID, ID);
    }
    let links =
        browser.eval("[...document.querySelectorAll('.tags a')].map((it) => it.search)").unwrap();
    assert!(list(&links).contains(&json!("?q=order%3D7&any=1")), "{links}");
    for time in ["2026-05-28", "2026-05-28T20:26Z", "2026-05-28T22:26+02:00"] {
        after(&browser, "/since:2026-06-01\n", ".empty", "No trace matches");
        after(&browser, &format!("/since:{time}\n"), ".heads", "2 traces,");
    }
    browser.press("/op:pay").unwrap();
    let choose = "((it) => ((it.value = 3600), it.dispatchEvent(new Event('change'))))(document.querySelector('#period'))";
    browser.eval(choose).unwrap();
    assert_eq!(browser.eval("document.querySelector('#search input').value").unwrap(), "op:pay");
}

#[test]
fn a_long_silence_of_all_streams_is_not_called_live() {
    let world = World::new(1);
    let (query, _up) = (Query::start(&world, ""), world.up_live(LIVE));
    world.append(0, span("a1", 1, "pay", "error=1"));
    let browser = open(&world, &query.url);
    after(&browser, "", "#pulse", "Live");
    wait_for("a silence", || {
        (query.get("/api/etg/cluster")["idle_seconds"].as_u64() >= Some(30)).then_some(())
    });
    after(&browser, "", "#pulse", "No spans for");
    world.append(0, span("a2", 2, "pay", ""));
    after(&browser, "", "#pulse", "Live");
}

#[test]
fn on_a_phone_the_details_of_a_span_have_room_and_nothing_runs_off_the_screen() {
    let world = World::new(1);
    let (query, _up) = (Query::start(&world, ""), world.up_live(LIVE));
    world.append(0, span("a1", 1, "pay", "error=1"));
    let browser = open(&world, &format!("{}/trace/a1", query.url));
    browser.resize(390, 800).unwrap();
    after(&browser, "", ".inspector", "The failure began here");
    let height = |it: &str| {
        browser.eval(&format!("document.querySelector({it:?}).offsetHeight")).unwrap().as_u64()
    };
    assert!(height(".inspector") > Some(200) && height("nav a") >= Some(36));
    keep(&browser, "phone-details");
    after(&browser, "3", "td .share", "MB");
    let overflow = "document.documentElement.scrollWidth - document.documentElement.clientWidth";
    assert_eq!(browser.eval(overflow).unwrap(), 0);
    keep(&browser, "phone-cluster");
}
