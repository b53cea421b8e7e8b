//! A real Jaeger is given the same traces, is asked the same, and must say the same.
//!
//! What its API leaves open is evened out first: the order of lists, the names of processes, and
//! fields with default values. So are the warnings about clocks, which we do not adjust.

use etg_harness::Jaeger;
use serde_json::{Value, json};

use super::{Query, agent, escape, generated, get, list, otlp_json, text};
use crate::harness::{World, wait_for};

const START_MICROS: u64 = 1_780_000_000_000_000;
const END_MICROS: u64 = 1_790_000_000_000_000;
const ALL_TIME_V3: &str =
    "query.start_time_min=2026-01-01T00:00:00Z&query.start_time_max=2026-12-01T01:00:00.5%2B01:00";

struct Both {
    ours: Query,
    theirs: String,
    _jaeger: Jaeger,
}

impl Both {
    fn start(world: &World, requests: &str) -> Self {
        let jaeger = Jaeger::start(&world.path("logs")).unwrap();
        for request in requests.lines() {
            let post = agent().post(format!("http://127.0.0.1:{}/v1/traces", jaeger.http_port));
            assert_eq!(post.content_type("application/json").send(request).unwrap().status(), 200);
        }
        let theirs = format!("http://127.0.0.1:{}", jaeger.query_port);
        wait_for("Jaeger's API", || agent().get(&theirs).call().ok());
        Self { ours: Query::of_ended(world, ""), theirs, _jaeger: jaeger }
    }

    /// Returns the reply on which they agree.
    #[track_caller]
    fn agree(&self, path: &str) -> Value {
        let [ours, theirs] = [&self.ours.url, &self.theirs].map(|url| {
            let (status, reply) = get(url, path);
            (status, evened(flattened(reply)))
        });
        assert!(
            ours == theirs,
            "{path}\n  ours: {:.3000}\ntheirs: {:.3000}",
            json!(ours).to_string(),
            json!(theirs).to_string()
        );
        ours.1
    }

    fn agree_on_everything(&self) {
        let services = self.agree("/api/services");
        self.agree("/api/v3/services");
        for service in list(&services["data"]).iter().map(|name| escape(&text(name))) {
            self.agree(&format!("/api/services/{service}/operations"));
            self.agree(&format!("/api/operations?service={service}"));
            self.agree(&format!("/api/operations?service={service}&spanKind=server"));
            self.agree(&format!("/api/v3/operations?service={service}"));
            self.agree(&format!("/api/v3/operations?service={service}&span_kind=client"));
        }
        let calls = self.agree("/api/dependencies?endTs=1790000000000&lookback=10000000000");
        assert!(!list(&calls["data"]).is_empty());
        let ids = self.ours.search("");
        for (number, id) in ids.iter().enumerate() {
            let reply = self.agree(&format!("/api/traces/{id}"));
            self.agree(&format!("/api/v3/traces/{id}?raw_traces=true"));
            if number % 8 == 0 {
                let spans = list(&reply["data"][0]["spans"]);
                self.agree_on_searches(&spans[number % spans.len()]);
            }
        }
        self.agree(&format!("/api/traces?traceID={}&traceID=123", ids[0]));
    }

    /// Each of them finds at least the trace of `span`.
    fn agree_on_searches(&self, span: &Value) {
        let service = escape(&text(&span["process"]["serviceName"]));
        let operation = escape(&text(&span["operationName"]));
        let (start, duration) =
            (span["startTime"].as_u64().unwrap(), span["duration"].as_u64().unwrap());
        let is_own = |tag: &&Value| {
            tag["type"] == "string" && text(&tag["key"]).starts_with(['d', 'h', 'u'])
        };
        let tags = list(&span["tags"]).iter().filter(is_own).take(2);
        let tags: Value = tags.map(|tag| (text(&tag["key"]), text(&tag["value"]))).collect();
        let all_time = format!("start={START_MICROS}&end={END_MICROS}");
        for conditions in [
            all_time.clone(),
            format!("{all_time}&operation={operation}"),
            format!("{all_time}&tags={}", escape(&tags.to_string())),
            format!("{all_time}&minDuration={duration}us&maxDuration={}.5ms", duration / 500 + 1),
            format!("start={start}&end={}", start + 50_000),
        ] {
            let found =
                self.agree(&format!("/api/traces?service={service}&limit=1000&{conditions}"));
            assert!(!list(&found["data"]).is_empty(), "{conditions}");
        }
        let found = self.agree(&format!(
            "/api/v3/traces?{ALL_TIME_V3}&query.service_name={service}&query.operation_name={operation}\
             &query.duration_min={duration}us&query.num_traces=1000&query.raw_traces=true"
        ));
        assert!(!list(&found["result"]).is_empty());
    }
}

/// Puts beside each span the process, resource and scope that it refers to or stands in.
fn flattened(mut reply: Value) -> Value {
    for trace in reply.get_mut("data").and_then(Value::as_array_mut).into_iter().flatten() {
        let Some(processes) = trace.get_mut("processes").map(Value::take) else { continue };
        for span in trace["spans"].as_array_mut().unwrap() {
            span["process"] = processes[text(&span["processID"].take())].clone();
            span["warnings"] = Value::Null;
        }
    }
    if let Some(result) = reply.get_mut("result") {
        let mut spans = Vec::new();
        for resource in list(&result["resourceSpans"]) {
            for scope in list(&resource["scopeSpans"]) {
                let with_context = |span| json!([{"resource": resource["resource"]}, {"scope": scope["scope"]}, span]);
                spans.extend(list(&scope["spans"]).iter().map(with_context));
            }
        }
        *result = spans.into();
    }
    reply
}

fn evened(value: Value) -> Value {
    let is_default =
        |value: &Value| [json!(null), json!(""), json!(0), json!([]), json!({})].contains(value);
    match value {
        Value::Array(items) => {
            let mut items: Vec<_> = items.into_iter().map(evened).collect();
            items.sort_by_cached_key(Value::to_string);
            items.into()
        }
        Value::Object(members) => {
            let members = members.into_iter().map(|(key, value)| (key, evened(value)));
            members.filter(|(_, value)| !is_default(value)).collect()
        }
        Value::Number(number)
            if number.as_f64().is_some_and(|it| it.fract() == 0.0 && it.abs() < 1e15) =>
        {
            (number.as_f64().unwrap() as i64).into()
        }
        other => other,
    }
}

#[test]
fn on_traffic_in_each_format() {
    for input in ["lines", "otlp-proto", "otlp-json"] {
        let (world, traces) = generated(input, "--spans 8000 --rate 2000 --failing 0.2");
        assert!(traces > 40);
        Both::start(&world, &otlp_json(&world)).agree_on_everything();
    }
}

/// All that OTLP can say of a span, and an orphan.
pub fn rich_request() -> String {
    let pair = |key: &str, value: Value| json!({"key": key, "value": value});
    let word = |key, text: &str| pair(key, json!({"stringValue": text}));
    let (id, other) = ("0af7651916cd43dd8448eb211c80319c", "000000000000000000000000000000ff");
    let span = |span_id: u64, parent: &str, name: &str, kind: u8, code: u8| {
        json!({
            "traceId": id, "spanId": format!("{span_id:016x}"), "parentSpanId": parent, "name": name, "kind": kind,
            "startTimeUnixNano": format!("178030800000{span_id}000000"), "endTimeUnixNano": "1780308000009000999",
            "status": {"code": code, "message": if code == 2 { "card declined" } else { "" }},
        })
    };
    let mut failing = span(2, "0000000000000001", "charge/é", 3, 2);
    failing["traceState"] = "vendor=1".into();
    failing["attributes"] = json!([
        word("http.route", "/pay"),
        pair("retry", json!({"boolValue": true})),
        pair("small", json!({"intValue": "-7"})),
        pair("huge", json!({"intValue": "9007199254740993"})),
        pair("ratio", json!({"doubleValue": 0.25})),
        pair("raw", json!({"bytesValue": "AAH/"})),
        pair("list", json!({"arrayValue": {"values": [{"intValue": "1"}, {"stringValue": "b"}]}})),
        pair("map", json!({"kvlistValue": {"values": [word("k", "v")]}})),
    ]);
    failing["events"] = json!([{
        "timeUnixNano": "1780308000003000000", "name": "exception",
        "attributes": [word("exception.type", "Declined"), word("a", "first")],
    }]);
    failing["links"] = json!([{"traceId": other, "spanId": "00000000000000aa"}]);
    let resource = |service, spans: Value| {
        json!({
            "resource": {"attributes": [word("service.name", service), word("host.name", "h1")]},
            "scopeSpans": [{"scope": {"name": "lib", "version": "1.2"}, "spans": spans}],
        })
    };
    let orphan = span(3, "00000000000000ee", "send", 4, 0);
    let (web, pay) = (json!([span(1, "", "POST /pay", 2, 1)]), json!([failing, orphan]));
    json!({"resourceSpans": [resource("web shop", web), resource("pay/v2", pay)]}).to_string()
        + "\n"
}

#[test]
fn on_every_kind_of_field_and_on_refusals() {
    let world = World::new(1);
    world.append(0, rich_request());
    world.up("--collectors 1 --input otlp-json").succeeds();
    let both = Both::start(&world, &rich_request());
    both.agree_on_everything();
    let search = format!("/api/traces?service=pay%2Fv2&start={START_MICROS}&end={END_MICROS}");
    for (tag, traces) in [
        ("small:-7", 1),
        ("retry:true", 1),
        ("exception.type:Declined", 1),
        ("host.name:h1", 1),
        ("small:7", 0),
    ] {
        assert_eq!(
            list(&both.agree(&format!("{search}&tag={tag}"))["data"]).len(),
            traces,
            "{tag}"
        );
    }
    // The tag is in the trace, but not in this span.
    both.agree(&format!("{search}&operation=send&tag=small:-7"));
    for path in [
        "traces/123",
        "v3/traces/123",
        "traces",
        "operations",
        "services/nobody/operations",
        "v3/traces",
    ] {
        both.agree(&format!("/api/{path}"));
    }
    both.agree(&format!("{search}&minDuration=2s&maxDuration=1s"));
    both.agree(&format!(
        "/api/v3/traces?{ALL_TIME_V3}&query.service_name=nobody&query.num_traces=5"
    ));
    for path in [
        "/api/traces/xyz",
        "/api/v3/traces/xyz",
        &format!("{search}&tags=1"),
        &format!("{search}&minDuration=x"),
    ] {
        assert_eq!(
            [&both.ours.url, &both.theirs].map(|url| get(url, path).0),
            [400, 400],
            "{path}"
        );
    }
}

/// What this Jaeger cannot be asked: its store in memory finds nothing by `error`, and the rest is
/// newer.
#[test]
fn errors_summaries_and_the_newer_names_of_parameters() {
    let world = World::new(1);
    world.append(0, rich_request());
    world.up("--collectors 1 --input otlp-json").succeeds();
    let query = Query::of_ended(&world, "");
    let failing = |service| {
        list(&query.get(&format!("/api/traces?service={service}&tag=error:true"))["data"]).len()
    };
    assert_eq!((failing("pay/v2"), failing("web+shop")), (1, 0));
    // Grafana's hints, in the wrong unit.
    query.get("/api/traces/0af7651916cd43dd8448eb211c80319c?start=1780308000000&end=1780308000001");

    let reply = query.get(&format!(
        "/api/v3/trace-summaries?query.startTimeMin=2026-01-01T00:00:00Z&query.startTimeMax=2027-01-01T00:00:00Z\
         &query.serviceName=pay/v2&query.searchDepth=5&query.attributes={}",
        escape(r#"{"http.route":"/pay"}"#)
    ));
    let expected = json!([{
        "traceId": "0af7651916cd43dd8448eb211c80319c", "rootServiceName": "web shop", "rootOperationName": "POST /pay",
        "minStartTimeUnixNano": "1780308000001000000", "maxEndTimeUnixNano": "1780308000009000999",
        "spanCount": 3, "errorSpanCount": 1, "orphanSpanCount": 1,
        "services": [{"name": "pay/v2", "spanCount": 2, "errorSpanCount": 1}, {"name": "web shop", "spanCount": 1, "errorSpanCount": 0}],
    }]);
    assert_eq!(reply["summaries"], expected);
}
