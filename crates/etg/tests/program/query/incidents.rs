//! What the lists say about incidents: which one is going on, since when, and what sets it apart.

use std::ops::Range;
use std::time::UNIX_EPOCH;

use serde_json::{Value, json};

use super::{Query, escape, get, list, text};
use crate::harness::{World, wait_for};

pub const START: u64 = 1_780_000_200;

/// Made-up failures of a service `pay`, with 3 hosts and 10 tenants.
pub struct Failures {
    start: u64,
    traces: Vec<(u64, String)>,
}

impl Default for Failures {
    fn default() -> Self {
        Self { start: START, traces: Vec::new() }
    }
}

impl Failures {
    /// They start so many `seconds` ago, and not at [`START`], as nobody is told of old incidents.
    pub fn up_to_now(seconds: u64) -> Self {
        Self { start: UNIX_EPOCH.elapsed().unwrap().as_secs() - seconds, traces: Vec::new() }
    }

    /// Adds `rate` failures a second within `seconds` after the start. `{n}` in `tags` is a number that no other has. They
    /// come from any host and tenant, unless one is given.
    pub fn add(
        mut self,
        seconds: Range<u64>,
        rate: f64,
        tags: &str,
        only: (Option<u64>, Option<u64>),
    ) -> Self {
        for step in 0..((seconds.end - seconds.start) as f64 * rate) as u64 {
            let number = self.traces.len() as u64 + 1;
            let micros =
                (self.start + seconds.start) * 1_000_000 + (step as f64 * 1e6 / rate) as u64;
            let (id, tags) = (
                number.wrapping_mul(0x9e37_79b9_7f4a_7c15),
                tags.replace("{n}", &number.to_string()),
            );
            let (host, tenant) = (only.0.unwrap_or(number % 3), only.1.unwrap_or(number % 10));
            let lines = format!(
                "{id:016x}|{micros}|1|0|900|web|GET /buy|web-0|error=1&tenant=t{tenant}\n\
                 {id:016x}|{micros}|2|1|500|pay|charge|pay-{host}|error=1&{tags}\n"
            );
            self.traces.push((micros, lines));
        }
        self
    }

    /// Moves all failures so far to another `service`.
    pub fn in_service(mut self, service: &str) -> Self {
        self.traces.iter_mut().for_each(|it| it.1 = it.1.replace("|pay|", &format!("|{service}|")));
        self
    }

    /// Adds the failures that there always are.
    pub fn with_usual(self, seconds: Range<u64>) -> Self {
        self.add(
            seconds,
            0.5,
            "exception.type=Declined&error.message=card declined for order {n}",
            ANY,
        )
    }

    pub fn serve(mut self, flags: &str) -> (World, Query) {
        let world = World::new(1);
        self.traces.sort();
        world.append(0, String::from_iter(self.traces.into_iter().map(|it| it.1)));
        world.run("--collectors 1");
        let query = Query::of_ended(&world, flags);
        (world, query)
    }
}

pub const ANY: (Option<u64>, Option<u64>) = (None, None);
pub const DEAD_PEER: &str =
    "span.kind=client&server.address=fraud&error.message=try {n}: Connection refused";

fn top(query: &Query, parameters: &str) -> Value {
    query.get(&format!("/api/etg/groups?{parameters}"))["groups"][0].clone()
}

fn surge(group: &Value) -> (u64, bool) {
    (group["surge"]["start_second"].as_u64().unwrap() - START, group["surge"]["is_ongoing"] == true)
}

#[test]
fn a_later_incident_is_going_on_and_has_its_own_start_however_small_it_is() {
    let failures = Failures::default().with_usual(0..1_000).add(0..1_000, 0.1, DEAD_PEER, ANY);
    let failures = failures.add(603..630, 50.0, DEAD_PEER, ANY).add(700..730, 50.0, DEAD_PEER, ANY);
    let (_world, query) = failures.add(961..1_000, 1.0, DEAD_PEER, ANY).serve("");
    let now = top(&query, "");
    assert_eq!(text(&now["title"]), "pay -> fraud: connection refused");
    assert!(matches!(surge(&now), (960 | 961, true)), "{now}");
    assert_eq!(surge(&top(&query, &format!("end={}", START + 720))), (700, true));
    assert_eq!(surge(&top(&query, &format!("end={}", START + 690))), (603, false));
}

#[test]
fn an_outage_that_is_longer_than_the_period_comes_before_a_stray_error() {
    let failures = Failures::default().with_usual(0..3_000).add(1_807..3_000, 4.0, DEAD_PEER, ANY);
    let (_world, query) = failures.add(2_990..2_991, 1.0, "exception.type=Stray", ANY).serve("");
    for period in [String::new(), "seconds=30".into(), format!("seconds=20&end={}", START + 2_500)]
    {
        let top = top(&query, &period);
        assert_eq!((text(&top["peer"]), surge(&top)), ("fraud".into(), (1_807, true)), "{period}");
    }
}

#[test]
fn a_small_incident_is_found_beside_hundreds_of_larger_groups() {
    let steady =
        |all: Failures, number| all.add(0..100, 1.0, &format!("exception.type=E{number}x"), ANY);
    let failures = (0..300).fold(Failures::default(), steady);
    let (_world, query) = failures.add(85..100, 3.0, DEAD_PEER, ANY).serve("");
    let top = top(&query, "");
    assert!(top["peer"] == "fraud" && surge(&top) == (85, true), "{top}");
}

#[test]
fn a_first_incident_is_still_new_once_its_start_lies_in_a_wide_bin() {
    let failures = Failures::default().with_usual(0..400).add(119..120, 1.0, DEAD_PEER, ANY);
    let (_world, query) = failures.add(120..400, 8.0, DEAD_PEER, ANY).serve("");
    let top = top(&query, "");
    assert_eq!(
        json!([top["is_new"], top["surge"]["usual_rate"], top["surge"]["traces"]]),
        json!([true, 0.0, top["traces"]])
    );
}

#[test]
fn the_newest_period_covers_a_clock_that_is_ahead_or_counts_what_it_leaves_out() {
    let failures = Failures::up_to_now(10).add(0..10, 5.0, "exception.type=Usual", ANY);
    let failures = failures.add(310..315, 1.0, DEAD_PEER, ANY);
    let (_world, query) = failures.add(90_000..90_003, 1.0, "exception.type=Far", ANY).serve("");
    let overview = query.get("/api/etg/groups");
    let traces = Value::from_iter(list(&overview["groups"]).iter().map(|it| it["traces"].clone()));
    assert_eq!(json!([traces, overview["later_traces"]]), json!([[50, 5], 3]));
}

#[test]
fn a_past_period_has_its_own_messages_and_times_and_its_pages_are_newest_first() {
    let (_world, query) = Failures::default().with_usual(0..1_200).serve("");
    let past = top(&query, &format!("seconds=20&end={}", START + 120));
    let seen = json!([past["message"], past["first_ms"], past["last_ms"], past["traces"]]);
    assert_eq!(
        seen,
        json!(["card declined for order 60", (START + 100) * 1000, (START + 118) * 1000, 10])
    );
    let newest_first =
        (1..=600_u64).rev().map(|it| format!("{:016x}", it.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
    assert!(query.search("pay").into_iter().eq(newest_first));
    let detail = query.get(&format!("/api/etg/groups/{}", past["id"]));
    assert_eq!(detail["messages"], json!([["card declined for order *", 600]]));
}

#[test]
fn a_search_finds_text_and_parts_of_ids_or_says_that_it_cannot() {
    let failures = Failures::default().with_usual(0..20);
    let thrown =
        "exception.type=KeyError&error.message=no merchant account&http.response.status_code=503";
    let (_world, query) = failures.add(5..8, 1.0, thrown, ANY).serve("");
    let ids = query.search("exception.type=KeyError");
    for words in [
        "KeyError",
        "\"Merchant account\"",
        "http.status_code>=500",
        "http.status_code=503",
        "-declined",
    ] {
        assert_eq!((ids.len(), &query.search(words)), (3, &ids), "{words}");
    }
    assert_eq!([query.search("service:pa*").len(), query.search("-origin:pay").len()], [13, 0]);
    for part in [&ids[1][8..], &ids[1][..6]] {
        // The period does not hide a trace that is asked for by its ID.
        let found = query.get(&format!("/api/etg/traces?q={part}&start=1&end=2"));
        assert_eq!(
            Vec::from_iter(list(&found["traces"]).iter().map(|it| text(&it["id"]))),
            [&*ids[1]]
        );
    }
    for words in ["pay OR web", "status:500", "tenant=~t.*"] {
        let (status, reply) = get(&query.url, &format!("/api/etg/traces?q={}", escape(words)));
        assert!(
            status == 400 && text(&reply["errors"][0]["msg"]).contains("not supported"),
            "{reply}"
        );
    }
}

#[test]
fn two_incidents_at_once_each_name_their_own_cause_and_the_usual_failures_name_none() {
    let failures = Failures::default().with_usual(0..400).add(
        340..400,
        5.0,
        "exception.type=KeyError",
        (Some(2), None),
    );
    let (_world, query) =
        failures.add(350..400, 1.0, "exception.type=NoAccount", (None, Some(7))).serve("");
    let groups = query.get("/api/etg/groups")["groups"].take();
    let differences = |group: &Value| {
        let found = query.get(&format!("/api/etg/groups/{}/differences", group["id"]));
        Vec::from_iter(
            list(&found["differences"])
                .iter()
                .map(|it| format!("{}={}", text(&it["key"]), text(&it["value"]))),
        )
    };
    assert_eq!(
        Vec::from_iter(list(&groups).iter().map(differences)),
        [&["host.name=pay-2"][..], &["tenant=t7"], &[]]
    );
    // Another span of these traces has the first of these hosts.
    assert_eq!(
        [
            query.search("origin:host.name=web-0").len(),
            query.search("NoAccount origin:tenant=t7").len()
        ],
        [0, 50]
    );
}

#[test]
fn a_muted_group_comes_last_and_a_team_sees_only_its_own() {
    let failures = Failures::default().with_usual(0..100).add(60..100, 9.0, DEAD_PEER, ANY);
    let (_world, query) = failures.serve("--mute *fraud:*");
    let causes = |parameters: &str| {
        let groups = query.get(&format!("/api/etg/groups?{parameters}"))["groups"].take();
        Value::from_iter(list(&groups).iter().map(|it| json!([it["cause"], it["is_muted"]])))
    };
    assert_eq!(causes(""), json!([["Declined", false], ["connection refused", true]]));
    assert_eq!(causes("services=cart,fr*"), json!([["connection refused", true]]));
    assert_eq!(causes(&format!("mute={}", top(&query, "")["id"]))[1], json!(["Declined", true]));
}

/// The store has nothing that would show the calm before the first error, or after the last.
#[test]
fn the_only_errors_of_a_healthy_system_are_an_incident_that_ends() {
    let world = World::new(1);
    let (query, _up) =
        (Query::start(&world, ""), world.up_live("--collectors 1 --reach-time 200ms"));
    let (began, mut number) = (std::time::Instant::now(), 0);
    let mut send = |traces: u64, tags: &str| {
        let micros = UNIX_EPOCH.elapsed().unwrap().as_micros();
        world.append(
            0,
            String::from_iter(
                (number..number + traces)
                    .map(|it| format!("1{it:x}|{micros}|1|0|5|pay|charge|h|{tags}\n")),
            ),
        );
        number += traces;
    };
    wait_for("the first window", || {
        send(1, "");
        (world.stored("plan").len() > 1).then_some(())
    });
    let calm = began.elapsed().as_secs() + 15;
    wait_for("a calm time", || {
        send(1, "");
        (began.elapsed().as_secs() > calm).then_some(())
    });
    send(50, "error=1");
    for is_ongoing in [true, false] {
        wait_for("the incident's state", || {
            (top(&query, "")["surge"]["is_ongoing"] == is_ongoing).then_some(())
        });
    }
}
