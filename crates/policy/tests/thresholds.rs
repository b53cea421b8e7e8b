//! A backend that counts each exported trace by its threshold must arrive at the number that were sent.

use etg_policy::{Arrival, Evidence, RateLimits, Terms};
use fastrand::Rng;
use serde_json::{Value, json};

const WINDOWS: u64 = 100;
const WINDOW_TRACES: u64 = 200;

fn policy(kind: &str, settings: Value) -> Value {
    json!({"name": kind, "type": kind, kind: settings})
}

fn draw(rng: &mut Rng) -> Value {
    let salt = ["", "pepper", "sugar"][rng.usize(..3)];
    let draw =
        policy("probabilistic", json!({"sampling_percentage": rng.u32(20..80), "hash_salt": salt}));
    if rng.u32(..4) == 0 { policy("not", json!({"not_sub_policy": draw})) } else { draw }
}

fn keeping(rng: &mut Rng) -> Value {
    let rate = rng.u32(50..200);
    let limit = policy("rate_limiting", json!({"spans_per_second": rate}));
    let share = policy("probabilistic", json!({"sampling_percentage": rng.u32(20..80)}));
    match rng.u32(..6) {
        0 => limit,
        1 => policy("and", json!({"and_sub_policy": [draw(rng), draw(rng)]})),
        2 => policy("and", json!({"and_sub_policy": [draw(rng), limit]})),
        3 => policy(
            "composite",
            json!({"max_total_spans_per_second": rate, "composite_sub_policy": [share, {"name": "rest", "type": "always_sample"}]}),
        ),
        _ => draw(rng),
    }
}

/// Sends alike traces through the policies in this `list`, and compares what their thresholds add up to.
fn check(mut list: Vec<Value>, rng: &mut Rng) {
    list.iter_mut().zip(0..).for_each(|(it, number)| it["name"] = format!("p{number}").into());
    let file = json!({"policies": list, "sample_on_first_match": rng.bool()}).to_string();
    let policies = etg_policy::parse(&file, None, &|_| None).unwrap().policies;
    let (mut limits, mut counted, mut variance) = (RateLimits::default(), 0.0, 0.0);
    let mut trace = Evidence::default();
    trace.spans = 1;
    for from in (0..WINDOWS).map(|it| 400 * it) {
        let terms = Terms {
            shards: 1,
            reach_millis: 6_000,
            now_millis: from + 400,
            owed_from_millis: from,
        };
        limits.begin_window(&policies, terms);
        for _ in 0..WINDOW_TRACES {
            let verdict = limits.verdict(
                &policies,
                rng.u128(..).to_be_bytes(),
                &trace,
                &Arrival::within(from..from + 400),
            );
            if !verdict.kept_by.is_empty() {
                let weight = 1.0 / verdict.threshold.probability();
                (counted, variance) = (counted + weight, variance + weight * (weight - 1.0));
            }
        }
        limits.end_window();
    }
    // Policies that contradict each other keep nothing.
    let error = counted - (WINDOWS * WINDOW_TRACES) as f64;
    assert!(counted == 0.0 || error * error <= 25.0 * variance, "{counted} by {file}");
}

#[test]
fn the_counts_add_up_for_generated_policies() {
    for mut rng in (0..200).map(Rng::with_seed) {
        let mut list = Vec::from_iter((0..rng.u32(1..4)).map(|_| keeping(&mut rng)));
        list.extend(
            rng.bool().then(|| policy("drop", json!({"drop_sub_policy": [draw(&mut rng)]}))),
        );
        list.extend((rng.u32(..5) == 0).then(|| json!({"type": "always_sample"})));
        check(list, &mut rng);
    }
}

#[test]
fn they_add_up_for_more_salts_than_can_be_gone_through() {
    let draw = |salt| {
        policy(
            "probabilistic",
            json!({"sampling_percentage": 20, "hash_salt": format!("{salt} salt")}),
        )
    };
    let pair = |it: u32| policy("and", json!({"and_sub_policy": [draw(2 * it), draw(2 * it + 1)]}));
    check((0..20).map(pair).collect(), &mut Rng::with_seed(1));
}
