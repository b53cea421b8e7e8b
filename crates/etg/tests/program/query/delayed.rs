//! Spans that are held up make no incident of failures that are as common as ever.

use std::ops::Range;
use std::time::UNIX_EPOCH;

use etg_otlp::proto::trace::v1::Span;

use super::told::Inbox;
use super::{Query, list, text};
use crate::harness::{World, wait_for};
use crate::hold::{FLAGS, callee, failed, send, timeout};

#[test]
fn calls_that_await_their_usual_failure_fire_nothing_and_those_to_a_peer_that_hangs_do() {
    let (world, inbox, runtime) =
        (World::new(1), Inbox::default(), tokio::runtime::Runtime::new().unwrap());
    let _up = world.up_live(&format!("{FLAGS} --hold 1h"));
    let query = Query::start(&world, &format!("--notify-webhook {}/", inbox.serve(&runtime)));
    let (began, mut traces) = (UNIX_EPOCH.elapsed().unwrap().as_secs() - 130, 0);
    // Four calls a second time out. Their server spans fail too, if they come.
    let mut calls = |seconds: Range<u64>, peer: &str, has_callee: bool| {
        let starts = seconds.flat_map(|it| [(began + it) * 1_000_000_000; 4]);
        Vec::from_iter(starts.flat_map(|start| {
            traces += 1;
            let spans =
                timeout(traces, peer).into_iter().chain(has_callee.then(|| failed(callee(traces))));
            spans.map(move |it| Span {
                start_time_unix_nano: start,
                end_time_unix_nano: start + 900_000_000,
                ..it
            })
        }))
    };
    send(&world, 0, &calls(0..100, "stock", true));
    query.await_traces(400);
    send(&world, 0, &calls(100..120, "stock", false));
    query.await_traces(480);
    send(&world, 0, &calls(110..120, "tax", false));
    query.await_traces(520);

    let peers = || Vec::from_iter(inbox.at("/").iter().map(|it| text(&it["commonLabels"]["peer"])));
    wait_for("an alert", || peers().contains(&"tax".into()).then_some(()));
    assert_eq!(peers(), ["tax"]);
    let overview = query.get("/api/etg/groups");
    let stock = list(&overview["groups"]).iter().find(|it| it["peer"] == "stock").unwrap();
    assert!(stock["traces"] == 80 && stock["surge"].is_null(), "{stock}");
}

#[test]
fn slow_traces_that_are_output_without_their_slow_span_make_no_surge_at_its_caller() {
    let world = World::new(1);
    let _up = world.up_live(&format!("{FLAGS} --hold 3s --keep-slower-than 600ms"));
    let (query, began) = (Query::start(&world, ""), UNIX_EPOCH.elapsed().unwrap().as_secs() - 130);
    for traces in [1..401, 401..481] {
        let spans = traces.clone().flat_map(|trace| {
            let start = (began + trace as u64 / 4) * 1_000_000_000;
            let spans =
                timeout(trace, "stock").into_iter().chain((trace <= 400).then(|| callee(trace)));
            spans.map(move |it| Span {
                start_time_unix_nano: start,
                end_time_unix_nano: start + 900_000_000,
                status: None,
                ..it
            })
        });
        send(&world, 0, &Vec::from_iter(spans));
        let has_all = || query.get("/api/etg/status")["slow_traces"] == traces.end as u64 - 1;
        wait_for("the slow traces", || has_all().then_some(()));
    }
    let surge = query.get("/api/etg/groups")["slow"]["surge"].take();
    assert!(surge.is_null(), "{surge}");
}
