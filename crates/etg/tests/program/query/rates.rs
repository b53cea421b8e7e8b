//! Failure rates, from the span metrics.

use std::time::UNIX_EPOCH;

use etg_otlp::proto::trace::v1::Span;
use etg_otlp::proto::trace::v1::span::SpanKind;

use super::browser::{after, keep, open};
use super::{Query, get, get_bytes};
use crate::harness::{World, wait_for};
use crate::hold::{FLAGS, failed, send, span};

/// Sends what has become due of 100 requests a second, of which one in four fails. `round` is the last that was sent.
fn trade(world: &World, round: &mut Option<u128>) {
    const ROUND_NANOS: u128 = 200_000_000;
    let due = UNIX_EPOCH.elapsed().unwrap().as_nanos() / ROUND_NANOS;
    for round in round.replace(due).unwrap_or(due) + 1..=due {
        let now = (round * ROUND_NANOS) as u64;
        let request = |number: u128| {
            let span = span(1 + 20 * round + number, 1, 0, SpanKind::Server);
            let name = format!("GET /seat/{number}");
            let span = Span { name, start_time_unix_nano: now, end_time_unix_nano: now, ..span };
            if number < 5 { failed(span) } else { span }
        };
        send(world, 0, &Vec::from_iter((0..20).map(request)));
    }
}

#[test]
fn a_group_has_its_share_of_all_calls_on_the_page_in_the_metrics_and_in_the_command() {
    let (world, mut round) = (World::new(1), None);
    let _up = world.up_live(&format!("{FLAGS} --span-metrics"));
    let query = Query::start(&world, "");
    let mut await_a_quarter = |what, ratio: &dyn Fn() -> Option<f64>| {
        wait_for(what, || {
            trade(&world, &mut round);
            ratio().filter(|it| (0.22..0.28).contains(it))
        })
    };
    let of_first = |overview: serde_json::Value| {
        let rate = &overview["groups"][0]["failure_rate"];
        Some(rate["traces"].as_f64()? / rate["calls"].as_f64()?)
    };
    await_a_quarter("the rate", &|| of_first(get(&query.url, "/api/etg/groups").1));
    await_a_quarter("the metric", &|| {
        let page = String::from_utf8(get_bytes(&query.url, "/metrics").1).unwrap();
        let sample = page.lines().find(|it| it.starts_with("etg_group_failure_ratio{"))?;
        sample.rsplit(' ').next()?.parse().ok()
    });
    await_a_quarter("the command", &|| {
        let has_samples = world.path("store/index/traffic").exists();
        of_first(has_samples.then(|| world.json("groups --index other"))?)
    });
    let browser = open(&world, &query.url);
    after(&browser, "", ".groups .row [title='Of all calls']", "%");
    after(&browser, "", ".rate", "calls of unknown_service GET /seat/*");
    keep(&browser, "failure-rate");
}
