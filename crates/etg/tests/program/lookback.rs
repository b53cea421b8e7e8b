//! Reading traces that were not kept from the log of requests: `etg show`, and the dry run of `etg policies`.

use std::fs;

use etg_otlp::ExportTraceServiceRequest;
use etg_span::Format::OtlpProto;
use prost::Message;
use serde_json::{Value, json};

use crate::capture::Capture;
use crate::harness::{Sender, World};

fn healthy(trace: u32, span: u32) -> Vec<u8> {
    let span = json!({
        "traceId": format!("{trace:032x}"), "spanId": format!("{span:016x}"), "name": format!("step {span}"),
        "startTimeUnixNano": span.to_string(), "attributes": [{"key": "card", "value": {"stringValue": "private"}}],
    });
    let request = json!({"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]});
    serde_json::from_value::<ExportTraceServiceRequest>(request).unwrap().encode_to_vec()
}

fn shown(world: &World, trace: u32) -> Vec<Value> {
    let spans = world.json(&format!("show {trace:x}"))["spans"].as_array().cloned();
    spans.into_iter().flatten().map(|it| it["operation"].clone()).collect()
}

#[test]
fn show_draws_a_trace_that_was_not_kept_whole_once_and_redacted() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, "--reach-time 300ms --redact card");
    [(7, 1), (8, 1), (7, 2), (7, 1)]
        .into_iter()
        .for_each(|(trace, span)| sender.send_encoded(&healthy(trace, span)));
    up.runs_until("saved postings", || {
        !fs::read_dir(world.path("store/tables"))
            .into_iter()
            .flatten()
            .flatten()
            .flat_map(|it| fs::read_dir(it.path()))
            .flatten()
            .flatten()
            .all(|it| it.path().extension() != Some("sorted".as_ref()))
    });
    sender.send_encoded(&healthy(7, 3));
    up.runs_until("the newest span", || shown(&world, 7).len() >= 3);
    world.kill_everything();
    assert_eq!(shown(&world, 7), ["step 1", "step 2", "step 3"]);
    assert!(shown(&world, 9).is_empty());
    let mut show = world.etg("show 7 --store store --verbose");
    assert_eq!(show.exits().code(), Some(4));
    let text = String::from_utf8(show.stdout()).unwrap();
    assert!(
        text.contains("card=****") && !text.contains("private") && !text.contains("Began in"),
        "{text}"
    );
}

#[test]
fn a_dry_run_on_the_log_agrees_with_one_on_a_file_of_the_same_requests() {
    let (world, sender, records) = (World::new(0), Sender::new(), Capture::read().records);
    let (mut up, mut file) = (world.up_receiving(&sender, "--reach-time 1s"), Vec::new());
    let requests = Vec::from_iter(OtlpProto.items(&records).take(30));
    requests.iter().for_each(|it| OtlpProto.frame(it, |bytes| file.extend_from_slice(bytes)));
    requests.iter().chain(&requests[..3]).for_each(|it| sender.send_encoded(it));
    let policies = "policies: [{name: slow, type: latency, latency: {threshold_ms: 50}},\n  \
        {name: named, type: string_attribute, string_attribute: {key: service.name, values: [e], enabled_regex_matching: true}}]";
    fs::write(world.path("policies.yaml"), policies).unwrap();
    fs::write(world.path("traffic"), file).unwrap();
    let expected = world.json("policies policies.yaml traffic");
    assert!(
        [0, 1].iter().all(|&it| expected["policies"][it]["matched"]["traces"].as_u64() > Some(0)),
        "{expected}"
    );
    up.runs_until("the same verdicts", || {
        let mut dry_run = world.etg("policies policies.yaml --store store --json");
        dry_run.exits();
        serde_json::from_slice::<Value>(&dry_run.stdout()).is_ok_and(|it| {
            it["policies"] == expected["policies"]
                && it["traffic"]["all"] == expected["traffic"]["all"]
        })
    });
}
