//! `etg policies`.

mod collector;
mod generated;

use std::fs;

use serde_json::{Value, json};

use crate::harness::World;

const FILE: &str = "
exporters: {otlp: {headers: {key: '${env:SECRET}'}}}
processors:
  tail_sampling:
    policies:
      - {name: errors, type: status_code, status_code: {status_codes: [ERROR]}}
      - {name: slow, type: latency, latency: {threshold_ms: '${env:SLOW}'}}
      - name: health
        type: drop
        drop: {drop_sub_policy: [{type: ottl_condition, ottl_condition: {span: ['name == \"ping\"']}}]}
";

/// A request with one span of 1 s.
fn request(trace: u8, name: &str, start_seconds: u64, code: Value) -> String {
    let [start, end] = [start_seconds, start_seconds + 1].map(|it| it * 1_000_000_000);
    let span = json!({"traceId": format!("{trace:032x}"), "name": name, "startTimeUnixNano": start, "endTimeUnixNano": end, "status": {"code": code}});
    json!({"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]}).to_string() + "\r\n"
}

#[test]
fn it_says_what_each_policy_keeps_of_traces_that_lie_in_several_files() {
    let world = World::new(2);
    fs::write(world.path("otel.yaml"), FILE).unwrap();
    world.append(
        0,
        [
            request(1, "pay", 1, json!("ERROR")),
            request(2, "ping", 1, json!(2)),
            request(3, "pay", 1, json!(0)),
        ]
        .concat(),
    );
    world.append(1, [request(3, "mail", 9, json!(0)), request(4, "pay", 1, json!(0))].concat());
    let run = |flags| {
        world
            .etg_with(&format!("policies otel.yaml {flags}"), &[("SLOW", "2000")])
            .succeeds()
            .stdout()
    };

    let report: Value = serde_json::from_slice(&run("streams --json")).unwrap();
    let matched = [0, 1, 2].map(|it| report["policies"][it]["matched"]["spans"].clone());
    assert_eq!(matched, [1, 2, 1]);
    let totals = json!({
        "all": {"traces": 4, "spans": 5}, "kept": {"traces": 2, "spans": 3}, "failing": 2, "failing_kept": 1, "kept_without_trigger": 1,
    });
    assert_eq!(report["traffic"], totals);
    let text = String::from_utf8(run("streams")).unwrap();
    assert!(
        text.contains("keep a trace if it lasts over 2000 ms")
            && text.contains("drops 1 trace (25.0%)"),
        "{text}"
    );
}

#[test]
fn a_refusal_names_its_file_and_line() {
    let world = World::new(1);
    fs::write(world.path("otel.yaml"), FILE).unwrap();
    let refusal = world.etg("policies otel.yaml").fails();
    assert!(refusal.contains("otel.yaml, line 7") && refusal.contains("SLOW"), "{refusal}");

    world.append(0, request(1, "pay", 1, json!(0)) + "{\n");
    let refusal = world.etg_with("policies otel.yaml streams", &[("SLOW", "1")]).fails();
    assert!(refusal.contains("s00.log") && refusal.contains("line 2"), "{refusal}");
}

/// Windows PowerShell's `>` writes UTF-16 with a byte-order mark.
#[test]
fn a_file_in_utf_16_means_the_same_and_any_other_encoding_is_named_as_the_cause() {
    let world = World::new(1);
    let run = |bytes: Vec<u8>| {
        fs::write(world.path("otel.yaml"), bytes).unwrap();
        world.etg_with("policies otel.yaml", &[("SLOW", "1")])
    };
    let text = format!("\u{feff}{}", FILE.replace("ping", "Prüfung"));
    let expected = run(text.clone().into()).succeeds().stdout();
    for order in [u16::to_le_bytes, u16::to_be_bytes] {
        assert_eq!(
            run(text.encode_utf16().flat_map(order).collect()).succeeds().stdout(),
            expected
        );
    }
    let refusal = run([FILE.as_bytes(), b"# Pr\xfcfung"].concat()).fails();
    assert!(refusal.contains("save it as UTF-8"), "{refusal}");
}
