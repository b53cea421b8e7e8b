//! An error rule means what its user meant, or is refused.

use etg_otlp::{ExportTraceServiceRequest, request_from_json};
use etg_span::Format;
use prost::Message;
use serde_json::{Value, json};

use crate::harness::{World, span};

/// A rule, attributes that it matches, and attributes that it does not.
type Case = (&'static str, Vec<(&'static str, Value)>, Vec<(&'static str, Value)>);

fn cases() -> Vec<Case> {
    let of = |key, values: Value| {
        values.as_array().unwrap().iter().map(|it| (key, it.clone())).collect()
    };
    let case = |rule: &'static str, matching, others| {
        (rule, of(&rule[..1], matching), of(&rule[..1], others))
    };
    vec![
        case(
            "a>=500",
            json!([500, 503.0, 500.5, "503", "503.0"]),
            json!([499, 499.9, "5xx", true]),
        ),
        case("b=503", json!([503, 503.0, "503", "503.0"]), json!([503.5, "5030", "503.1"])),
        case("c = declined", json!(["declined"]), json!(["Declined"])),
        case("d==declined", json!(["declined"]), json!(["accepted"])),
        case(r#"e="a, b*""#, json!(["a, b*"]), json!(["a"])),
        case("f=>500", json!([500]), json!([499])),
        case("g=5xx", json!([500, "599", "5xx"]), json!([499, 600])),
        case("h=~t0.*|/u/{id}", json!(["t0", "t01", "/u/{id}"]), json!(["at01"])),
        case("i!~2..|404", json!([500, "x"]), json!([200, 204.0, "404"])),
        case("j >= 0.5", json!([0.5, 1, "0.75"]), json!([0.49, 0])),
        case("k!=200", json!([500, 200.5]), json!([200, 200.0, "200"])),
        case("l=1.10", json!(["1.10", 1.1]), json!(["1.1", "1.100"])),
        case("m!=2xx", json!([500]), json!([204, "2xx"])),
        (r#""duration">2000"#, of("duration", json!([2001])), of("duration", json!([2000]))),
        (
            "http.status_code>=500",
            of("http.response.status_code", json!([503])),
            of("http.response.status_code", json!([200])),
        ),
        ("db.system.name=x", of("db.system", json!(["x"])), of("db.name", json!(["x"]))),
        (
            "rpc.grpc.status_code!=0",
            vec![("rpc.status_code", json!("UNAVAILABLE")), ("grpc.status_code", json!("14"))],
            vec![("rpc.response.status_code", json!("OK")), ("rpc.grpc.status_code", json!(0))],
        ),
    ]
}

/// A trace of one span with this attribute, as a line or a record.
fn record(format: Format, trace: usize, (key, value): &(&str, Value)) -> Vec<u8> {
    let id = format!("{trace:032x}");
    if format == Format::Lines {
        let text = value.as_str().map_or(value.to_string(), String::from);
        return span(&id, 1, "op", &format!("{key}={text}")).into();
    }
    let kind = match value {
        Value::String(_) => "stringValue",
        Value::Bool(_) => "boolValue",
        _ if value.is_i64() => "intValue",
        _ => "doubleValue",
    };
    let span = json!({"traceId": id, "attributes": [{"key": key, "value": {kind: value}}]});
    let mut request =
        json!({"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]}).to_string().into_bytes();
    if format == Format::OtlpProto {
        request = ExportTraceServiceRequest::decode(&request_from_json(&request).unwrap().0[..])
            .unwrap()
            .encode_to_vec();
    }
    let mut framed = Vec::new();
    format.frame(&request, |bytes| framed.extend(bytes));
    framed
}

fn configure(world: &World, rules: &[&str]) {
    std::fs::write(world.path("etg.toml"), format!("error-rule = {}", json!(rules))).unwrap();
}

#[test]
fn a_rule_matches_what_was_meant_in_every_format() {
    for format in [Format::Lines, Format::OtlpProto, Format::OtlpJson] {
        let (world, mut cases, mut expected) = (World::new(1), cases(), Vec::new());
        // In a line, a double is text like any other.
        cases.retain(|case| format != Format::Lines || !["l=1.10", "i!~2..|404"].contains(&case.0));
        let attributes = cases.iter().flat_map(|(_, matching, others)| {
            matching.iter().map(|it| (it, true)).chain(others.iter().map(|it| (it, false)))
        });
        for (trace, (attribute, matches)) in (1..).zip(attributes) {
            world.append(0, record(format, trace, attribute));
            expected.extend(matches.then(|| format!("{trace:032x}")));
        }
        configure(&world, &Vec::from_iter(cases.iter().map(|case| case.0)));
        world.up(&format!("--config etg.toml --input {format} --collectors 1")).succeeds();
        let lines = world.etg("cat --store store --format lines").succeeds().stdout();
        let lines = String::from_utf8(lines).unwrap();
        let mut found = Vec::from_iter(lines.lines().filter_map(|line| line.get(..32)));
        found.sort();
        assert_eq!(found, expected, "{format}");
        world.etg("verify --streams streams --store store").succeeds();
    }
}

#[test]
fn a_rule_that_would_miss_is_refused_by_every_command_that_takes_one() {
    let world = World::new(1);
    for (rule, advice) in
        [("duration>2000", "own attributes"), ("a=b and c=d", "one attribute"), ("a=b*", "a=~b.*")]
    {
        configure(&world, &[rule]);
        let refusal = world.up("--config etg.toml").fails();
        assert!(refusal.contains(rule) && refusal.contains(advice), "{refusal}");
    }
    assert!(!world.path("store/manifest").exists());
    world.etg("init --streams streams --store store").succeeds();
    let refusal = world.etg("reconfigure --store store --error-rule service.name=payments").fails();
    assert!(refusal.contains("own attributes"), "{refusal}");
}

#[tokio::test]
async fn a_store_keeps_working_with_a_rule_that_would_now_be_refused() {
    let world = World::new(1);
    world.etg("init --streams streams --store store").succeeds();
    let store = etg_store::Store::in_folder(&world.path("store")).unwrap();
    let mut settings = store.manifest().await.unwrap().unwrap().settings;
    settings.error_rules.push("a=b*".parse().unwrap());
    assert!(store.request_settings(1, &settings).await.unwrap());

    world.append(0, span("a", 1, "op", "a=b*") + &span("b", 1, "op", "a=bc"));
    let log = world.up("--collectors 1 --error-rule a=b*").succeeds().stderr();
    assert!(log.contains("replace the store's error rule"), "{log}");
    assert_eq!(world.cat(), (span("a", 1, "op", "a=b*") + "\n").as_bytes());
}
