//! Conversions, held against `opentelemetry-proto`'s own encodings and against JSON written by hand.

use etg_otlp::proto::common::v1::any_value::Value;
use etg_otlp::proto::common::v1::{
    AnyValue, ArrayValue, InstrumentationScope, KeyValue, KeyValueList,
};
use etg_otlp::proto::resource::v1::Resource;
use etg_otlp::proto::trace::v1::span::{Event, Link};
use etg_otlp::proto::trace::v1::{ResourceSpans, ScopeSpans, Span, Status};
use etg_otlp::{Encoder, ExportTraceServiceRequest};
use etg_span::{Format, Rules};
use proptest::collection::vec;
use proptest::prelude::*;
use prost::Message;
use serde_json::json;

fn encoder(format: Format) -> Encoder {
    Encoder::new(format, Rules::new(&[]))
}

fn parsed(json: &[u8]) -> serde_json::Value {
    serde_json::from_slice(json).unwrap()
}

fn pair(key: String, value: Option<Value>) -> KeyValue {
    KeyValue { key, value: Some(AnyValue { value }), ..KeyValue::default() }
}

fn attributes() -> impl Strategy<Value = Vec<KeyValue>> {
    let leaf = prop_oneof![
        any::<String>().prop_map(Value::StringValue),
        any::<bool>().prop_map(Value::BoolValue),
        any::<i64>().prop_map(Value::IntValue),
        prop_oneof![any::<f64>(), Just(f64::NEG_INFINITY)].prop_map(Value::DoubleValue),
        vec(any::<u8>(), 0..5).prop_map(Value::BytesValue),
    ];
    let value = leaf.prop_recursive(2, 8, 3, |inner| {
        (any::<bool>(), vec(proptest::option::of(inner), 0..3)).prop_map(|(is_array, values)| {
            let values = values.into_iter();
            if is_array {
                Value::ArrayValue(ArrayValue {
                    values: values.map(|value| AnyValue { value }).collect(),
                })
            } else {
                Value::KvlistValue(KeyValueList {
                    values: values.map(|value| pair("k".into(), value)).collect(),
                })
            }
        })
    });
    vec(("(?s).{0,4}", value).prop_map(|(key, value)| pair(key, Some(value))), 0..4)
}

/// An item with every field that OTLP has.
fn item(
    attributes: Vec<KeyValue>,
    text: String,
    time: u64,
    count: u32,
) -> ExportTraceServiceRequest {
    let (text, attributes) = (|| text.clone(), || attributes.clone());
    let (trace_id, span_id) = (|| vec![0xab; 16], || vec![0xcd; 8]);
    let (dropped_attributes_count, flags) = (count, count);
    let span = Span {
        trace_id: trace_id(),
        span_id: span_id(),
        trace_state: text(),
        parent_span_id: span_id(),
        flags,
        name: text(),
        kind: count as i32,
        start_time_unix_nano: time,
        end_time_unix_nano: !time,
        attributes: attributes(),
        dropped_attributes_count,
        events: vec![Event {
            time_unix_nano: time,
            name: text(),
            attributes: attributes(),
            dropped_attributes_count,
        }],
        dropped_events_count: count / 2,
        links: vec![Link {
            trace_id: trace_id(),
            span_id: span_id(),
            trace_state: text(),
            attributes: attributes(),
            dropped_attributes_count,
            flags,
        }],
        dropped_links_count: count / 3,
        status: Some(Status { message: text(), code: 2 }),
    };
    let scope = InstrumentationScope {
        name: text(),
        version: text(),
        attributes: attributes(),
        dropped_attributes_count,
    };
    let scope_spans =
        vec![ScopeSpans { scope: Some(scope), spans: vec![span], schema_url: text() }];
    let resource =
        Resource { attributes: attributes(), dropped_attributes_count, ..Resource::default() };
    let group = ResourceSpans { resource: Some(resource), scope_spans, schema_url: text() };
    ExportTraceServiceRequest { resource_spans: vec![group] }
}

/// As a collector makes it: at each level, the children come last.
fn stored(request: &ExportTraceServiceRequest) -> Vec<u8> {
    let wrap = |mut others: Vec<u8>, number, child: Vec<u8>| {
        prost::encoding::bytes::encode(number, &child, &mut others);
        others
    };
    let mut group = request.resource_spans[0].clone();
    let mut scope = group.scope_spans.remove(0);
    let span = scope.spans.remove(0).encode_to_vec();
    wrap(Vec::new(), 1, wrap(group.encode_to_vec(), 2, wrap(scope.encode_to_vec(), 2, span)))
}

proptest! {
    #[test]
    fn every_field_survives_both_ways(attributes in attributes(), text: String, time: u64, count: u32) {
        let request = item(attributes, text, time, count);
        let item = stored(&request);
        prop_assert_eq!(&encoder(Format::OtlpProto).protobuf([&item[..]]), &item);
        let json = encoder(Format::OtlpProto).json([&item[..]]);
        prop_assert_eq!(encoder(Format::OtlpJson).decoded([&json[..]]), request);
    }
}

#[test]
fn the_json_is_what_another_decoder_reads() {
    let values = [Value::IntValue(-1), Value::BytesValue(vec![0xff]), Value::DoubleValue(0.5)];
    let request = item(values.map(|value| pair("k".into(), Some(value))).into(), "\"".into(), 7, 6);
    let json = encoder(Format::OtlpProto).json([&stored(&request)[..]]);
    assert_eq!(serde_json::from_slice::<ExportTraceServiceRequest>(&json).unwrap(), request);
}

#[test]
fn json_may_be_written_in_many_ways() {
    let item = br#"{"resource_spans":[{"scopeSpans":[{"scope":null,"spans":[{"new":{},
        "trace_id":"ABababababababababababababababab","kind":"SPAN_KIND_CLIENT","name":"\ud800\u00e9",
        "startTimeUnixNano":18446744073709551615,"droppedLinksCount":"3",
        "attributes":[{"key":"k","value":{"bytesValue":"_w"}}],"status":{"code":"STATUS_CODE_ERROR"}}]}]}]}"#;
    let expected = Span {
        trace_id: vec![0xab; 16],
        kind: 3,
        name: "\u{fffd}é".into(),
        start_time_unix_nano: u64::MAX,
        dropped_links_count: 3,
        attributes: vec![pair("k".into(), Some(Value::BytesValue(vec![0xff])))],
        status: Some(Status { code: 2, ..Status::default() }),
        ..Span::default()
    };
    let request = encoder(Format::OtlpJson).decoded([&item[..]]);
    assert_eq!(request.resource_spans[0].scope_spans[0].spans, [expected]);
}

/// The field is that of OTLP 1.12, and is the first whose tag takes two bytes and a length.
#[test]
fn the_type_of_a_span_survives_both_ways() {
    let span = json!({"traceId": "ab".repeat(16), "type": "http.server.request"});
    let request = json!({"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]});
    let json = request.to_string().into_bytes();
    let (received, rejection) = etg_otlp::request_from_json(&json).unwrap();
    assert!(rejection.is_none() && received.ends_with(b"\x8a\x01\x13http.server.request"));
    assert_eq!(encoder(Format::OtlpJson).protobuf([&json[..]]), received);
    assert_eq!(parsed(&encoder(Format::OtlpProto).json([&received[..]])), request);
}

#[test]
fn a_byte_that_is_not_utf8_costs_only_itself() {
    let mut item = stored(&item(Vec::new(), "a~b".into(), 1, 1));
    item.iter_mut().filter(|byte| **byte == b'~').for_each(|byte| *byte = 0xff);
    let request = encoder(Format::OtlpProto).decoded([&item[..]]);
    assert_eq!(request, self::item(Vec::new(), "a\u{fffd}b".into(), 1, 1));
}

#[test]
fn lines_become_spans_and_neighbours_share_their_resource() {
    let lines = [
        "a1|7|1f|0|2|web|GET|h|",
        "a1|8|2|1f|x|web|pay|h|error.message=no&error=1",
        "a1|9|s|2|0|db|q|h|",
    ];
    let items = || lines.map(str::as_bytes);
    let json = parsed(&encoder(Format::Lines).json(items()));
    let text = |key, text| json!({"key": key, "value": {"stringValue": text}});
    let trace_id = format!("{:032x}", 0xa1);
    let expected = json!({
        "resource": {"attributes": [text("service.name", "web"), text("host.name", "h")]},
        "scopeSpans": [{"spans": [
            {"traceId": trace_id, "spanId": "000000000000001f", "name": "GET",
             "startTimeUnixNano": "7000", "endTimeUnixNano": "9000"},
            {"traceId": trace_id, "spanId": "0000000000000002", "parentSpanId": "000000000000001f",
             "name": "pay", "startTimeUnixNano": "8000", "endTimeUnixNano": "8000",
             "attributes": [text("error.message", "no"), text("error", "1")],
             "status": {"message": "no", "code": 2}},
        ]}],
    });
    assert_eq!(json["resourceSpans"][0], expected);
    let decoded = encoder(Format::Lines).decoded(items());
    assert_eq!(decoded.resource_spans.len(), 2);
    assert_eq!(serde_json::from_value::<ExportTraceServiceRequest>(json).unwrap(), decoded);
}

#[test]
fn a_value_too_deep_for_json_becomes_a_string_that_says_so_and_loses_nothing() {
    use base64::prelude::{BASE64_STANDARD, Engine};

    let in_map =
        |value| Value::KvlistValue(KeyValueList { values: vec![pair("k".into(), Some(value))] });
    let in_array =
        |value| Value::ArrayValue(ArrayValue { values: vec![AnyValue { value: Some(value) }] });
    let nestings: [(&dyn Fn(Value) -> Value, usize); 2] = [(&in_map, 20), (&in_array, 30)];
    for (wrap, levels_max) in nestings {
        let nested = |levels| (0..levels).fold(Value::IntValue(7), |value, _| wrap(value));
        let as_json = |levels| {
            let attributes = vec![pair("deep".into(), Some(nested(levels)))];
            let spans = vec![Span { trace_id: vec![1; 16], attributes, ..Span::default() }];
            let scope_spans = vec![ScopeSpans { spans, ..ScopeSpans::default() }];
            let resource_spans = vec![ResourceSpans { scope_spans, ..ResourceSpans::default() }];
            let item = ExportTraceServiceRequest { resource_spans }.encode_to_vec();
            String::from_utf8(encoder(Format::OtlpProto).json([&item[..]])).unwrap()
        };
        assert!(as_json(levels_max).contains(r#"{"intValue":"7"}"#));

        let json = as_json(levels_max + 25);
        assert!(Format::OtlpJson.sort_key(json.as_bytes()).is_some(), "etg can read it again");
        let (_, note) = json.split_once("nested too deeply").expect("the string says so");
        let base64 = note.split('"').next().unwrap().rsplit(' ').next().unwrap();
        let rest = AnyValue::decode(&BASE64_STANDARD.decode(base64).unwrap()[..]).unwrap();
        assert_eq!(rest.value, Some(nested(25)));
    }
}

#[test]
fn a_line_shows_the_service_and_host_among_other_attributes_and_escapes_separators() {
    let text = |key: &str, text: &str| pair(key.into(), Some(Value::StringValue(text.into())));
    let attributes =
        vec![text("os", "service.name"), text("host.name", "h|1"), text("service.name", "wéb")];
    let span = Span {
        trace_id: vec![0xa1; 16],
        span_id: vec![0x1f; 8],
        name: "GET\n|".into(),
        attributes: vec![text("a=&b", "c=é&d")],
        ..Span::default()
    };
    let resource_spans = vec![ResourceSpans {
        resource: Some(Resource { attributes, ..Resource::default() }),
        scope_spans: vec![ScopeSpans { spans: vec![span], ..ScopeSpans::default() }],
        ..ResourceSpans::default()
    }];
    let item = ExportTraceServiceRequest { resource_spans }.encode_to_vec();
    let json = encoder(Format::OtlpProto).json([&item[..]]);
    let (trace_id, span_id) = ("a1".repeat(16), "1f".repeat(8));
    let expected = format!("{trace_id}|0|{span_id}|0|0|wéb|GET%0A%7C|h%7C1|a%3D%26b=c=é%26d");
    for (format, item) in [(Format::OtlpProto, item), (Format::OtlpJson, json)] {
        assert_eq!(String::from_utf8_lossy(&encoder(format).line(&item)), expected);
    }
}
