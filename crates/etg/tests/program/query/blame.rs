//! What the page blames, in Chromium: each panel and each link is about one incident, and what is usual comes from before it.

use std::time::UNIX_EPOCH;

use serde_json::Value;

use super::browser::{after, keep, open};
use super::incidents::{ANY, DEAD_PEER, Failures, START};
use super::sampled::request;
use super::told::{Inbox, settled_ledgers};
use super::{Query, list, text};
use crate::harness::{World, noise, wait_for};

const THROWN: &str = "exception.type=KeyError";

fn address_of(query: &Query, cause: &str) -> String {
    let overview = query.get("/api/etg/groups");
    let group = list(&overview["groups"]).iter().find(|it| it["cause"] == cause).unwrap();
    format!("{}/?group={}", query.url, group["id"])
}

pub const KEPT: &str = "--keep-slower-than 600ms --keep-percent 20";

/// The request with this `number`, of 40 a second since `began`. It takes so many `millis` in each of three services, or
/// skips one for 0.
pub fn visit(began: u64, number: u64, millis: [u64; 3]) -> String {
    let (id, start) = (noise(number, 0), began + 25 * number);
    let (mut at, mut lines) = (start, String::new());
    for (span, (service, own)) in (2..).zip(["ads", "db", "search"].into_iter().zip(millis)) {
        if own == 0 {
            continue;
        }
        lines += &request(id, [span, 1], [at, own], &format!("{service}|handle|h|"));
        at += own;
    }
    lines + &request(id, [1, 0], [start, at - start], "web|GET /|h|")
}

/// The last 100 s of such requests. `millis` gives the times of each, by its second and its number.
pub fn visits(millis: impl Fn(u64, u64) -> [u64; 3]) -> World {
    let (world, began) = (World::new(1), 1_000 * (UNIX_EPOCH.elapsed().unwrap().as_secs() - 100));
    let all = (1..4_000).map(|number| visit(began, number, millis(number / 40, number)));
    world.append(0, String::from_iter(all));
    world.up(&format!("--input otlp-json --collectors 1 --reach-time 5s {KEPT}")).succeeds();
    world
}

#[test]
fn the_headline_and_its_share_are_those_of_the_incident_that_a_link_names() {
    let failures = Failures::default().add(0..890, 0.25, "exception.type=Usual", ANY);
    let failures = failures.add(800..844, 100.0, "exception.type=Over", ANY);
    let (world, query) =
        failures.add(844..890, 5.0, THROWN, ANY).add(830..890, 14.75, DEAD_PEER, ANY).serve("");
    let browser = open(&world, &address_of(&query, "KeyError"));
    after(&browser, "", ".headline h1", "KeyError");
    after(&browser, "", ".headline dl", "25%");
    after(&browser, "k", ".headline h1", "connection refused");
    keep(&browser, "two-incidents");
}

#[test]
fn each_of_a_groups_incidents_has_its_own_tenant_and_reason_also_after_it_has_left_the_period() {
    let add = |all: Failures, (start, tenant, message): (u64, u64, &str)| {
        let tags = format!("{THROWN}&error.message={message}");
        all.add(start..start + 60, 4.0, &tags, (None, Some(tenant)))
    };
    let incidents =
        [(300, 1, "old"), (1_600, 2, "earlier"), (1_750, 2, "earlier"), (1_940, 3, "last")];
    let failures = incidents.into_iter().fold(Failures::default().with_usual(0..2_000), add);
    let (world, query) = failures.serve("");
    let address = address_of(&query, "KeyError");
    let browser = open(&world, &address);
    after(&browser, "", ".facets .share", "last");
    for (start, tenant, message) in incidents {
        browser.open(&format!("{address}&incident={}", START + start)).unwrap();
        after(&browser, "", ".difference", &format!("tenant=t{tenant} 100%"));
        after(&browser, "", ".facets .share", message);
        after(&browser, "", ".because", message);
        after(&browser, "", ".inspector", message);
    }
    keep(&browser, "linked-incident");
}

#[test]
fn a_flag_that_other_traces_lack_is_named_and_a_good_version_is_not() {
    let usual = |version| format!("exception.type=Usual&version={version}");
    let failures = Failures::default().add(0..400, 2.0, &usual("good"), ANY);
    let failures = failures.add(340..400, 2.0, &usual("bad"), ANY);
    let failures = failures.add(310..400, 3.0, &format!("{DEAD_PEER}&version=good"), ANY);
    let thrown = format!("{THROWN}&version=bad&feature_flag.key=checkout");
    let (world, query) = failures.add(340..400, 3.0, &thrown, ANY).serve("");
    let browser = open(&world, &address_of(&query, "connection refused"));
    after(&browser, "", ".apart", "Nothing that chance would not explain");
    browser.open(&address_of(&query, "KeyError")).unwrap();
    after(&browser, "", ".apart", "version=bad");
    after(&browser, "", ".apart", "feature_flag.key=checkout");
}

#[test]
fn a_cause_that_slows_every_request_is_blamed_and_not_the_span_that_varies() {
    let world = visits(|second, number| {
        [50 + noise(number, 1) % 200, if second < 60 { 4 } else { 404 }, 1]
    });
    let query = Query::of_ended(&world, "");
    let browser = open(&world, &format!("{}/slow", query.url));
    after(&browser, "", ".headline h1", "db handle");
    after(&browser, "", ".because", "404 ms of its own, and usually 4");
}

#[test]
fn a_second_cause_of_slowness_has_its_own_alert_start_and_rate() {
    let world = visits(|second, number| {
        let db = if second >= 30 && number % 40 < 24 { 700 } else { 4 };
        [1, db, if second >= 70 && number % 40 >= 35 { 900 } else { 4 }]
    });
    let (inbox, runtime) = (Inbox::default(), tokio::runtime::Runtime::new().unwrap());
    let query = Query::of_ended(&world, &format!("--notify-webhook {}/", inbox.serve(&runtime)));
    let [_, second] = ["db", "search"].map(|service| {
        let alerts = || inbox.at("/").into_iter().map(|it| it["alerts"][0].clone());
        wait_for(service, || alerts().find(|it| it["labels"]["service"] == service))
    });
    let sites = query.get("/api/etg/slow")["sites"].take();
    let figure = |site: &Value, name: &str| site["surge"][name].as_i64().unwrap();
    let later = figure(&sites[1], "start_second") - figure(&sites[0], "start_second");
    assert!(
        (39..=42).contains(&later) && (110..190).contains(&figure(&sites[1], "traces")),
        "{sites}"
    );
    let browser = open(&world, &text(&second["generatorURL"]));
    after(&browser, "", ".headline h1", "search handle");
    after(&browser, "", ".headline dl", &figure(&sites[1], "traces").to_string());
    keep(&browser, "second-slowness");
}

/// Of 30 requests a second, two in three are checkouts, which ask the peer `fraud`. Half of all go to version 2.1.0, which throws
/// before that call from the second `throws_from` on. The peer is down from the second 60 on.
fn rollout(throws_from: u64) -> World {
    let (world, began) = (World::new(1), 1_000 * (UNIX_EPOCH.elapsed().unwrap().as_secs() - 100));
    let visit = |number: u64| {
        let (id, start, second) = (noise(number, 0), began + 1_000 * number / 30, number / 30);
        let version = ["2.0.3", "2.1.0"][number as usize % 2];
        let span = |ids, name: &str, tags: &str| {
            request(
                id,
                ids,
                [start, 9 - ids[0]],
                &format!("shop|{name}|h|version={version}&{tags}"),
            )
        };
        let call = "span.kind=client&server.address=fraud";
        if number.is_multiple_of(3) {
            span([1, 0], "browse", "")
        } else if version == "2.1.0" && second >= throws_from {
            span([1, 0], "checkout", &format!("error=1&{THROWN}"))
        } else if second >= 60 {
            span([1, 0], "checkout", "error=1")
                + &span([2, 1], "GET", &format!("error=1&{DEAD_PEER}"))
        } else {
            span([1, 0], "checkout", "") + &span([2, 1], "GET", call)
        }
    };
    world.append(0, String::from_iter((1..3_000).map(visit)));
    world.up("--input otlp-json --collectors 1 --reach-time 5s --keep-percent 50").succeeds();
    world
}

#[test]
fn the_good_version_is_not_blamed_for_a_dead_peer_that_the_bad_one_never_calls() {
    for throws_from in [0, 30, 60] {
        let (inbox, runtime) = (Inbox::default(), tokio::runtime::Runtime::new().unwrap());
        let world = rollout(throws_from);
        let query =
            Query::of_ended(&world, &format!("--notify-webhook {}/", inbox.serve(&runtime)));
        let browser = open(&world, &address_of(&query, "connection refused"));
        after(&browser, "", ".apart", "Nothing that chance would not explain");
        browser.open(&address_of(&query, "KeyError")).unwrap();
        after(&browser, "", ".apart", "version=2.1.0");
        let of_peer = || inbox.at("/").into_iter().find(|it| it["commonLabels"]["peer"] == "fraud");
        assert!(
            !wait_for("the peer's alert", of_peer).to_string().contains("2.0.3"),
            "{throws_from}"
        );
    }
}

#[test]
fn the_incident_that_has_ended_last_is_the_headline() {
    let failures = Failures::default().with_usual(0..400).add(200..260, 20.0, DEAD_PEER, ANY);
    let (world, query) = failures.add(330..360, 2.0, THROWN, ANY).serve("");
    let browser = open(&world, &query.url);
    after(&browser, "", ".headline", "Failed from");
    after(&browser, "", ".headline h1", "KeyError");
    after(&browser, "", ".groups .row:nth-child(2)", "connection refused");
    keep(&browser, "latest-incident");
}

#[test]
fn a_group_whose_only_neighbour_surges_too_says_why_it_has_no_comparison() {
    let failures =
        Failures::default().add(0..100, 0.5, "error.message=elsewhere", ANY).in_service("mail");
    let failures = failures.add(60..100, 5.0, DEAD_PEER, ANY).add(70..100, 5.0, THROWN, ANY);
    let (world, query) = failures.serve("");
    let browser = open(&world, &address_of(&query, "KeyError"));
    after(
        &browser,
        "",
        ".apart",
        "The other error traces through pay are in incidents of their own",
    );
}

#[test]
fn causes_of_slowness_in_turn_each_have_their_own_figures_and_link() {
    let world = visits(|second, number| {
        let millis = |seconds: std::ops::Range<u64>| {
            if seconds.contains(&second) && number % 4 == 0 { 700 } else { 4 }
        };
        [1, millis(30..60), millis(65..100)]
    });
    let query = Query::of_ended(&world, "");
    let sites = query.get("/api/etg/slow")["sites"].take();
    let figures = |it: &Value| {
        let surge = &it["surge"];
        serde_json::json!([
            it["service"],
            surge["traces"],
            surge["usual_rate"],
            surge["is_ongoing"]
        ])
    };
    let figures = Value::from_iter(list(&sites).iter().map(figures));
    assert_eq!(figures, serde_json::json!([["search", 350, 0.0, true], ["db", 300, 0.0, false]]));
    let (group, db) = (query.get("/api/etg/groups")["slow"]["id"].take(), &sites[1]);
    let (start, key) = (&db["surge"]["start_second"], text(&db["key"]));
    let browser =
        open(&world, &format!("{}/slow?group={group}&incident={start}&site={key}", query.url));
    after(&browser, "", ".headline h1", "db handle");
    after(&browser, "", ".headline dl", "300");
    keep(&browser, "slowness-in-turn");
}

#[test]
fn one_cause_that_slows_two_kinds_of_request_fires_one_alert() {
    let world = visits(|second, number| {
        let [ads, search] = if number % 2 == 0 { [450, 0] } else { [0, 450] };
        [ads, if second < 60 { 4 } else { 304 }, search]
    });
    let (inbox, runtime) = (Inbox::default(), tokio::runtime::Runtime::new().unwrap());
    let query = Query::of_ended(&world, &format!("--notify-webhook {}/", inbox.serve(&runtime)));
    let sites = query.get("/api/etg/slow")["sites"].take();
    let [site] = list(&sites) else { panic!("{sites}") };
    assert!(site["service"] == "db" && site["surge"]["traces"] == 1_600, "{site}");
    wait_for("the ledger", || (runtime.block_on(settled_ledgers(&world)) == 1).then_some(()));
    let services = inbox.at("/").into_iter().map(|it| text(&it["commonLabels"]["service"]));
    assert_eq!(Vec::from_iter(services), ["db"]);
}
