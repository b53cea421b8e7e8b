//! The panels of one screen describe the same selection and the same time, in Chromium.

use etg_harness::Browser;

use super::Query;
use super::browser::{after, keep, open};
use super::incidents::{ANY, DEAD_PEER, Failures};
use super::sampled::request;
use crate::harness::{World, wait_for};
use crate::hold::{FLAGS, callee, send, timeout};

#[track_caller]
fn await_bars(browser: &Browser, bars: u64) {
    let drawn = "document.querySelector('.plot path.all')?.getAttribute('d').split('M').length - 1";
    wait_for(&format!("{bars} bars"), || (browser.eval(drawn).unwrap() == bars).then_some(()));
}

#[test]
fn the_plot_of_a_search_counts_its_matches_and_a_drag_narrows_them() {
    let failures = Failures::default().with_usual(0..100).add(90..100, 1.0, DEAD_PEER, ANY);
    let (world, query) = failures.add(0..100, 2.0, "exception.type=Often", ANY).serve("");
    let browser = open(&world, &format!("{}/traces?q=refused", query.url));
    await_bars(&browser, 10);
    after(&browser, "/Often\n", ".plot h3", "The newest 100");
    await_bars(&browser, 50);
    keep(&browser, "plot-of-a-search");

    browser.open(&format!("{}/traces?q=refused&any=1", query.url)).unwrap();
    await_bars(&browser, 10);
    // The ten bars are the last of 40 slots.
    browser.drag(".plot .frame", [37.5 / 40.0, 39.5 / 40.0]).unwrap();
    after(&browser, "", ".heads", "3 traces");
    await_bars(&browser, 3);
}

#[test]
fn a_paused_list_agrees_with_its_trace() {
    let world = World::new(1);
    let (query, _up) = (Query::start(&world, ""), world.up_live(&format!("{FLAGS} --hold 1h")));
    send(&world, 0, &[timeout(1, "seats"), timeout(2, "seats")].concat());
    query.await_traces(2);
    let browser = open(&world, &format!("{}/traces", query.url));
    after(&browser, "", ".traces .row .badge", "still arriving");
    browser.click(".traces .row").unwrap();
    after(&browser, "", ".heads", "Paused");
    send(&world, 0, &[callee(1), callee(2)]);
    after(&browser, "", ".trace header", "✓ Complete");
    wait_for("both rows", || {
        let rows = browser.text(".traces").unwrap();
        (rows.matches("3 spans").count() == 2 && !rows.contains("arriving")).then_some(())
    });
}

#[test]
fn a_comparison_has_every_difference_outlasts_enter_and_gives_true_advice() {
    let world = World::new(1);
    let options = |value| String::from_iter((10..70).map(|it| format!("&option{it}={value}")));
    world.append(0, request(1, [1, 0], [1_000, 5], &format!("web|pay|h|{}", options("off"))));
    world.append(0, request(2, [1, 0], [3_000, 5], &format!("web|pay|h|error=1{}", options("on"))));
    world.append(0, request(3, [1, 0], [2_000, 5], "batch|job|h|error=1"));
    world.up("--input otlp-json --collectors 1 --reach-time 5s --keep-percent 100").succeeds();
    let query = Query::of_ended(&world, "");
    let browser = open(&world, &format!("{}/traces?class=error", query.url));
    after(&browser, "", ".inspector", "option69");
    after(&browser, "b", ".contrast", "option69");
    after(&browser, "\n", "main > .view > .trace .contrast", "option69");
    browser.open(&format!("{}/trace/3?beside=1", query.url)).unwrap();
    after(&browser, "", ".trace header", "A higher --keep-percent");
}

#[test]
fn a_zoomed_headline_counts_what_its_row_does() {
    let failures = Failures::default().with_usual(0..720).add(600..720, 5.0, DEAD_PEER, ANY);
    let (world, query) = failures.serve("");
    let browser = open(&world, &format!("{}/?seconds=30", query.url));
    after(&browser, "", ".groups .row .number b", "150");
    after(&browser, "", ".headline dl > :first-child", "150");
    after(&browser, "", ".headline dl > :nth-child(2)", "600");
    after(&browser, "", ".legend", "other groups");
    keep(&browser, "zoomed");
}

#[test]
fn the_headline_owns_up_to_a_muted_surge() {
    let failures = Failures::default().with_usual(0..720).add(600..720, 5.0, DEAD_PEER, ANY);
    let (world, query) = failures.serve("--mute *refused");
    after(&open(&world, &query.url), "", ".verdict", "except for 1 muted group");
}

#[test]
fn a_failure_from_the_first_second_is_not_called_usual() {
    let (world, query) = Failures::default().add(0..60, 5.0, DEAD_PEER, ANY).serve("");
    let browser = open(&world, &query.url);
    after(&browser, "", ".headline", "its usual rate is unknown");
    after(&browser, "", ".apart", "--keep-percent");
}
