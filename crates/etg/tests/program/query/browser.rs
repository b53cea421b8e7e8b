//! The page in Chromium, by keyboard alone. Screenshots go to `target/tmp/screenshots`.

use std::fs;
use std::path::Path;

use etg_harness::Browser;
use rustix::process::Signal;

use super::access::{SECURE, TOKEN, make_secrets};
use super::catch_up::Holed;
use super::jaeger::rich_request;
use super::{Query, giant, incident};
use crate::harness::{World, span, wait_for};

const CHOSEN_SPAN: &str = ".span[aria-selected=true]";

pub fn open(world: &World, url: &str) -> Browser {
    let browser = Browser::start(&world.path("logs")).unwrap();
    browser.open(url).unwrap();
    browser
}

#[track_caller]
pub fn after(browser: &Browser, keys: &str, selector: &str, wanted: &str) {
    browser.press(&keys.replace('\n', Browser::ENTER)).unwrap();
    browser.wait_for(selector, wanted).unwrap();
}

#[track_caller]
pub fn keep(browser: &Browser, name: &str) {
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join("screenshots");
    fs::create_dir_all(&folder).unwrap();
    browser.screenshot(&folder.join(format!("{name}.png"))).unwrap();
    assert_eq!(browser.errors().unwrap(), [""; 0]);
}

#[test]
fn the_first_screen_says_what_fails_where_and_since_when_and_shows_a_whole_trace() {
    let (world, _) = incident();
    let query = Query::of_ended(&world, "");
    let browser = open(&world, &query.url);
    after(&browser, "", ".headline h1", "payments-db");
    after(&browser, "", ".headline", "Failing, since");
    after(&browser, "", ".because", "connection pool exhausted");
    after(&browser, "", ".facets", "entry points hit");
    after(&browser, "", CHOSEN_SPAN, "payments-db");
    keep(&browser, "failures");

    let background = || browser.eval("getComputedStyle(document.body).backgroundColor").unwrap();
    let before = background();
    after(&browser, "tw", ".inspector", "Why this trace is whole");
    after(&browser, "", ".inspector table", "stream-001.log");
    assert_ne!(background(), before);
    keep(&browser, "evidence");

    let id = browser.text(".facts a").unwrap();
    browser.press("\n").unwrap();
    let link = browser.eval("location.href").unwrap();
    assert!(link.as_str().unwrap().contains(&format!("/trace/{id}")));
    browser.open(link.as_str().unwrap()).unwrap();
    after(&browser, "", ".inspector", "The failure began here");
    keep(&browser, "trace");

    after(&browser, "/origin:payments-db >20ms\n", ".traces .row", "pool exhausted");
    after(&browser, "jj", ".traces .row:nth-child(3)[aria-selected=true]", "payments-db");
    keep(&browser, "search");
    after(&browser, &format!("/{id}\n"), "main > .view > .trace .facts", &id);
    after(&browser, "1", ".groups .row[aria-selected=true]", "payments-db");
    let second = browser.text(".groups .row:nth-child(2) .line b").unwrap();
    after(&browser, "j", CHOSEN_SPAN, &second);
    after(&browser, "/>fast\n", ".empty", "write a duration");
}

#[test]
fn no_text_in_a_span_becomes_markup_or_runs() {
    let evil =
        "<img src=x onerror=window.pwned=1><script>window.pwned=1</script>\"'\x1b[2J\u{202e}";
    let world = World::new(1);
    let tags =
        format!("error=1&error.message={evil}&{evil}&url=javascript:window.pwned=1&__proto__=x");
    world.append(
        0,
        format!(
            "abcdef12|1|{evil}|{evil}!|5|{evil}|{evil}|{evil}|{tags}&long={}\n",
            "x".repeat(900_000)
        ),
    );
    world.run("--collectors 1");
    let query = Query::of_ended(&world, "");
    let browser = open(&world, &query.url);
    for (keys, shown_in) in [
        ("", ".headline"),
        ("", ".facets"),
        ("2", ".traces .row"),
        ("", CHOSEN_SPAN),
        ("\n", "main > .view > .trace .inspector"),
    ] {
        after(&browser, keys, shown_in, "<script>window.pwned=1</script>\"'\\u{1b}[2J\\u{202e}");
        let foreign = "main img, main script, a[href]:not([href^='/'])";
        assert_eq!(
            browser.eval(&format!("document.querySelectorAll({foreign:?}).length")).unwrap(),
            0
        );
        assert!(browser.eval("window.pwned").unwrap().is_null());
    }
    keep(&browser, "hostile");
    // And should a later change try to, the browser refuses.
    let refusal = browser.eval("document.body.innerHTML = '<b>'").unwrap_err();
    assert!(refusal.to_string().contains("TrustedHTML"), "{refusal}");
}

#[test]
fn a_trace_of_ten_thousand_spans_is_drawn_a_screen_at_a_time() {
    let world = World::new(1);
    world.append(0, giant("ab", 10_000));
    world.run("--collectors 1");
    let query = Query::of_ended(&world, "");
    let browser = open(&world, &format!("{}/trace/ab", query.url));
    after(&browser, "", ".facts", "10,001 spans");
    after(&browser, "", CHOSEN_SPAN, "call 100");
    after(&browser, &format!("fn=4321\n{}", Browser::ESCAPE), CHOSEN_SPAN, "call 4321");
    after(&browser, "h", CHOSEN_SPAN, "+79");
    after(&browser, "j", CHOSEN_SPAN, "call 4401");
    after(&browser, Browser::END, CHOSEN_SPAN, "call 10000");
    assert!(
        browser.eval("document.querySelectorAll('.span').length").unwrap().as_u64() < Some(100)
    );
    keep(&browser, "giant");
}

#[test]
fn events_and_missing_parents_are_shown_over_tls_with_the_token_as_password() {
    let world = World::new(1);
    world.append(0, rich_request());
    world.up("--collectors 1 --input otlp-json").succeeds();
    make_secrets(&world);
    let query = Query::start(&world, SECURE);
    let browser = open(&world, &query.url.replace("//", &format!("//me:{TOKEN}@")));
    after(&browser, "", ".inspector", "exception.typeDeclined");
    after(&browser, "", ".trace header", "1 missing parent");
    after(&browser, "\n", "main > .view > .trace .inspector", "card declined");
    keep(&browser, "otlp");
    after(&browser, "j", ".inspector", "00000000000000ee is not in the trace");
}

#[test]
fn while_it_catches_up_it_shows_what_there_is_and_denies_nothing() {
    let store = Holed::new();
    let query = Query::start(&store.world, "");
    let browser = open(&store.world, &query.url);
    after(&browser, "", "#notices", ".part");
    after(&browser, "", "#notices", "counts and searches are incomplete");
    after(&browser, "", ".facts", "1 span");
    keep(&browser, "catching-up");
    after(&browser, "/nobody\n", ".empty", "No match so far");
    after(&browser, &format!("/id:{}\n", store.last_id), ".empty", "Not in the index yet");
    store.mend();
    after(&browser, "", "main > .view > .trace h2", "refund");
    after(&browser, "", "#pulse", "Ended");
}

#[test]
fn it_shows_the_late_span_of_a_trace() {
    let world = World::new(2);
    let query = Query::start(&world, "");
    let browser = open(&world, &query.url);
    let _up = world.up_live("--collectors 3 --reach-time 200ms --lookback 10m");
    world.append(0, span("a", 1, "pay", "error=1"));
    after(&browser, "", CHOSEN_SPAN, "pay");
    after(&browser, "2", ".heads", "1 trace");

    world.append(0, span("a", 2, "straggler", "") + &span("b", 3, "refund", "error=1"));
    after(&browser, "", ".traces", "refund");
    wait_for("the late span", || query.get("/api/etg/traces/a")["spans"].get(1).map(drop));
    after(&browser, "/id:a\n", ".trace header", "1 late span");
}

#[test]
fn it_fills_by_itself_and_names_what_holds_output_up() {
    let world = World::new(2);
    let query = Query::start(&world, "");
    let browser = open(&world, &query.url);
    after(&browser, "", ".empty", "Waiting for the store");
    let _up = world.up_live("--collectors 3 --reach 5 --no-restart");
    after(&browser, "", ".empty", "No error traces yet");
    world.append(0, span("a", 1, "pay", "error=1"));
    world.pad_streams(10);
    after(&browser, "", CHOSEN_SPAN, "pay");
    after(&browser, "2", ".heads", "1 trace");

    world.append(0, span("b", 3, "refund", "error=1"));
    world.pad_streams(10);
    after(&browser, "", ".traces", "refund");

    world.append(0, span("c", 4, "stuck", "error=1") + &"\n".repeat(50));
    after(&browser, "", "#notices", "s01.log");
    world.collectors()[2].signal(Signal::KILL);
    after(&browser, "3", ".sentence", "s01.log");
    after(&browser, "", "td .badge", "unreachable");
    after(&browser, "", "td .share", "of 512 MB");
    keep(&browser, "cluster");
    drop(query);
    after(&browser, "", "#notices", "does not answer");
}
