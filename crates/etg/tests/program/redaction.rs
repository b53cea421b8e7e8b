//! Values that receivers mask or hash reach neither the log of requests nor the output.

use std::fs;

use etg_otlp::ExportTraceServiceRequest;
use etg_otlp::proto::trace::v1::Span;
use etg_otlp::proto::trace::v1::span::SpanKind;
use prost::Message;
use serde_json::json;

use crate::harness::{Sender, World};
use crate::hold::{cat, exception, span, timeout};

const FLAGS: &str = r"--redact card.* --redact-matches \w+@\w+ --redact-by-hash user.id --redact-secret-file secret";

fn request(trace: u32) -> serde_json::Value {
    let pairs =
        [("card.number", "private"), ("user.id", "private"), ("note", "to private@example")];
    let attributes = pairs.map(|(key, text)| json!({"key": key, "value": {"stringValue": text}}));
    let span = json!({
        "traceId": format!("{trace:032x}"), "spanId": "01".repeat(8), "attributes": attributes, "status": {"code": 2},
    });
    json!({"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]})
}

/// `bytes`, and the content of each zstd frame in them.
pub fn with_frames_decompressed(bytes: &[u8]) -> String {
    let mut all = bytes.to_vec();
    for start in memchr::memmem::find_iter(bytes, b"\x28\xb5\x2f\xfd") {
        _ = std::io::copy(
            &mut zstd::Decoder::new(&bytes[start..]).unwrap().single_frame(),
            &mut all,
        );
    }
    String::from_utf8_lossy(&all).into()
}

#[test]
fn no_encoding_leaves_a_chosen_value_in_the_store_and_a_retry_is_still_a_copy() {
    let (world, sender) = (World::new(0), Sender::new());
    fs::write(world.path("secret"), "0123456789abcdef\n").unwrap();
    let _up = world.up_receiving(&sender, &format!("--reach-time 300ms {FLAGS}"));
    sender.send(&[]);
    let protobuf = |trace| {
        serde_json::from_value::<ExportTraceServiceRequest>(request(trace)).unwrap().encode_to_vec()
    };
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    for (format, encoding, body) in [
        ("x-protobuf", "identity", protobuf(1)),
        ("x-protobuf", "zstd", zstd::encode_all(&protobuf(1)[..], 1).unwrap()),
        ("json", "identity", request(2).to_string().into_bytes()),
        // So large a request goes to another thread.
        ("json", "identity", (request(2).to_string() + &" ".repeat(200_000)).into_bytes()),
    ] {
        let post = agent.post(format!("http://{}/v1/traces", sender.address));
        post.content_type(format!("application/{format}"))
            .header("content-encoding", encoding)
            .send(&body)
            .unwrap();
    }
    world.await_status("both traces", |it| it["counts"]["traces"] == 2);

    let output = String::from_utf8(world.cat()).unwrap();
    let stored = "card.number=****&user.id=447ff42b1674baab68bd6d693c896577&note=to ****";
    assert_eq!(output.matches(stored).count(), 2, "{output}");
    let files = walkdir::WalkDir::new(world.path("store/log")).into_iter().flatten();
    let log = String::from_iter(
        files.flat_map(|it| fs::read(it.path())).map(|it| with_frames_decompressed(&it)),
    );
    assert!(log.contains("to ****") && !log.contains("private"));
}

#[test]
fn a_redaction_that_would_not_happen_is_refused() {
    let world = World::new(1);
    fs::write(world.path("secret"), "short").unwrap();
    assert!(world.up("--redact user.id").fails().contains("only receivers redact"));
    for (flags, reason) in
        [(FLAGS, "shorter than"), ("--redact-matches (", "no regular expression")]
    {
        assert!(world.up_receiving(&Sender::new(), flags).fails().contains(reason));
    }
}

/// A root that has not failed, unless a rule says so of its `outcome`.
fn payment(trace: u128, outcome: &str) -> Span {
    let attributes = json!([{"key": "outcome", "value": {"stringValue": outcome}}]);
    let attributes = serde_json::from_value(attributes).unwrap();
    Span { attributes, ..span(trace, 1, 0, SpanKind::Server) }
}

#[test]
fn a_retry_is_a_copy_although_a_rule_on_its_masked_value_has_come_or_gone() {
    let (world, sender) = (World::new(0), Sender::new());
    let flags = "--reach-time 300ms --redact outcome --error-rule outcome=old --span-metrics";
    let mut up = world.up_receiving(&sender, flags);
    let request = [payment(1, "old"), payment(2, "new")];
    sender.send(&request);
    world.etg("reconfigure --store store --error-rule outcome=new").succeeds();
    up.runs_until("the trace of the new rule", || {
        sender.send(&request);
        cat(&world, "").0.len() == 2
    });
    sender.send(&[exception(3)]);
    let totals = || String::from_utf8(world.etg("metrics --store store").succeeds().stdout());
    up.runs_until("the last trace", || {
        cat(&world, "").0.len() == 3 && totals().unwrap().contains("STATUS_CODE_ERROR")
    });
    let mut traces = cat(&world, "").0;
    traces.sort();
    assert_eq!(traces, ["1:1", "2:1", "3:1"]);
    assert_eq!(cat(&world, "--late").0, [""; 0]);
    let totals = totals().unwrap();
    let calls = totals.lines().filter(|it| it.starts_with("traces_span_metrics_calls_total"));
    let calls = calls.map(|it| it.rsplit_once(' ').unwrap().1.parse::<u64>().unwrap());
    assert_eq!(calls.sum::<u64>(), 3);
}

#[test]
fn a_rule_on_a_masked_value_applies_as_soon_as_the_command_has_returned() {
    let (world, sender) = (World::new(0), Sender::new());
    let mut up = world.up_receiving(&sender, "--reach-time 300ms --redact outcome");
    sender.send(&[]);
    let mut rules = String::new();
    for trace in 1..=5 {
        rules += &format!(" --error-rule outcome={trace}");
        world.etg(&format!("reconfigure --store store {rules}")).succeeds();
        sender.send(&[payment(trace, &trace.to_string())]);
    }
    sender.send(&[exception(6)]);
    up.runs_until("the last trace", || cat(&world, "").0.contains(&"6:1".into()));
    world.await_status("its window", |status| status["counts"]["windows_open"] == 0);
    assert_eq!(cat(&world, "").0.len(), 6);
}

/// Only a rule makes the span an error, so its message was sent.
#[test]
fn redaction_does_not_end_the_wait_for_a_consumer() {
    let (world, sender) = (World::new(0), Sender::new());
    let flags = "--reach-time 300ms --hold 3s --error-rule outcome=declined --redact outcome";
    let mut up = world.up_receiving(&sender, flags);
    let pairs = [
        ("messaging.system", "kafka"),
        ("messaging.destination.name", "payments"),
        ("outcome", "declined"),
    ];
    let pairs = pairs.map(|(key, text)| json!({"key": key, "value": {"stringValue": text}}));
    let attributes = serde_json::from_value(json!(pairs)).unwrap();
    let message = Span { attributes, ..span(1, 2, 1, SpanKind::Producer) };
    sender.send(&[span(1, 1, 0, SpanKind::Server), message]);
    up.runs_until("the trace", || !cat(&world, "").0.is_empty());
    let warnings = cat(&world, "").1;
    assert!(warnings.contains("the hold ran out"), "{warnings}");
}

#[test]
fn a_silent_peer_whose_name_is_masked_is_not_awaited_and_any_other_is() {
    let (world, sender) = (World::new(0), Sender::new());
    let flags = "--reach-time 300ms --hold 3s --redact http.* --silent-peer bank.example";
    let mut up = world.up_receiving(&sender, flags);
    sender.send(&[timeout(1, "bank.example"), timeout(2, "stock")].concat());
    up.runs_until("both traces", || cat(&world, "").0.len() == 2);
    let warnings = cat(&world, "").1;
    let has_expired = |trace: u128| {
        warnings.lines().any(|it| it.contains(&format!("{trace:032x}")) && it.contains("hold"))
    };
    assert_eq!([1, 2].map(has_expired), [false, true], "{warnings}");
    assert!(!String::from_utf8(world.cat()).unwrap().contains("bank"));
}
