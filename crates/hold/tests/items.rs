//! Spans as `opentelemetry-proto` encodes them: what the rule reads from their items, and how an
//! index finds them and their links.

use std::collections::BTreeSet;
use std::time::Duration;

use etg_hold::{SpanFacts, SpanId, SpanKind, consumer_links, open_ends};
use etg_index::{BlockIndex, Entry, EntryHash, EntryKind, Filter, Frame, OpenRecord};
use etg_span::{Format, Malformed, Rules, Secret, TraceId};
use etg_stream::Framing;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue};
use opentelemetry_proto::tonic::trace::v1::span::{Event, Link, SpanKind as Kind};
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span, Status, TracesData};
use proptest::collection::vec;
use proptest::prelude::*;
use prost::Message;

const BOTH: [Format; 2] = [Format::OtlpProto, Format::OtlpJson];
const SECRET: Secret = Secret(7);

fn trace_id(number: u128) -> TraceId {
    TraceId::new(number, 32)
}

/// A span that links to span 7 of each of the `linked` traces.
fn span(trace: u128, kind: Kind, linked: impl IntoIterator<Item = u128>) -> Span {
    let link = |trace: u128| Link {
        trace_id: trace.to_be_bytes().into(),
        span_id: vec![7; 8],
        ..Link::default()
    };
    Span {
        trace_id: trace.to_be_bytes().into(),
        span_id: vec![1; 8],
        kind: kind.into(),
        links: linked.into_iter().map(link).collect(),
        ..Span::default()
    }
}

fn attribute(key: &str, value: Value) -> KeyValue {
    KeyValue {
        key: key.into(),
        value: Some(AnyValue { value: Some(value) }),
        ..KeyValue::default()
    }
}

/// A request with a resource for every two spans. That of one span is also its item.
fn request(format: Format, spans: &[Span]) -> Vec<u8> {
    let resources = spans.chunks(2).map(|spans| ResourceSpans {
        scope_spans: vec![ScopeSpans { spans: spans.into(), ..ScopeSpans::default() }],
        schema_url: "v1".into(),
        resource: None,
    });
    let request = TracesData { resource_spans: resources.collect() };
    match format {
        Format::OtlpJson => serde_json::to_vec(&request).unwrap(),
        _ => request.encode_to_vec(),
    }
}

fn index(format: Format, records: &[Vec<u8>]) -> (BlockIndex, Vec<u8>) {
    let mut stream = Vec::new();
    records.iter().for_each(|record| format.frame(record, |bytes| stream.extend(bytes)));
    let mut index = BlockIndex::new(format, SECRET, Framing::LineStart);
    assert_eq!(index.feed(&stream, &Rules::new(&[])), stream.len());
    (index, stream)
}

/// What a search for `traces` finds: each entry with its record, and with its `Span` message if it is of one.
fn find(index: &BlockIndex, stream: &[u8], traces: &[TraceId]) -> Vec<(u32, Entry, Vec<u8>)> {
    let filter = Filter::encode(32, traces.iter().map(|id| id.key(SECRET).fingerprint()));
    let filter = Filter::decode(&filter).unwrap();
    let found = index.find(&(0..u32::MAX), &filter).map(|(record, number)| {
        let (bytes, entry) = (index.bytes_of(record), index.entry(number));
        let open = OpenRecord::new(index, stream[bytes.start as usize..bytes.end as usize].into())
            .unwrap();
        let wanted = [(number - index.entries_in(&(record..record + 1)).start, entry)];
        let last = open.frames(wanted.into_iter()).last().flatten().unwrap();
        let Frame::Entry(entry, span) = last.frame() else { panic!("it ends with a context") };
        (record, entry, span.to_vec())
    });
    found.collect()
}

/// Whether the callee of a request is awaited that has failed after so many `millis`, with this HTTP status and for this
/// `reason`. The result must be the same in both encodings, and wherever the span gives the reason.
fn is_awaited(millis: u64, http_status: Option<i64>, reason: &str) -> bool {
    let text = |key, text: &str| attribute(key, Value::StringValue(text.into()));
    let http_status = http_status.map(|it| attribute("http.status_code", Value::IntValue(it)));
    let call = |message: &str, event_key: Option<&'static str>| Span {
        start_time_unix_nano: 1_000_000_000,
        end_time_unix_nano: 1_000_000_000 + millis * 1_000_000,
        attributes: [text("http.method", "GET")].into_iter().chain(http_status.clone()).collect(),
        events: Vec::from_iter(event_key.map(|key| Event {
            name: "exception".into(),
            attributes: vec![text(key, reason)],
            ..Event::default()
        })),
        status: Some(Status { code: 2, message: message.into() }),
        ..span(1, Kind::Client, [])
    };
    let mut results = BTreeSet::new();
    for call in
        [call(reason, None), call("", Some("exception.type")), call("", Some("exception.message"))]
    {
        for format in BOTH {
            let item = request(format, std::slice::from_ref(&call));
            let facts = SpanFacts::of_item(format, &item).unwrap();
            results.insert(!open_ends(&[facts], &BTreeSet::new(), &[]).is_empty());
        }
    }
    assert_eq!(results.len(), 1, "{reason}");
    results.contains(&true)
}

#[test]
fn a_timeout_is_read_from_the_status_message_and_from_exceptions() {
    for reason in [
        "requests.exceptions.ReadTimeout",
        "HTTPConnectionPool(host='stock', port=80): Read timed out.",
        "Get \"http://stock/seats\": context deadline exceeded",
        "read tcp 10.0.0.1:80: i/o timeout",
        "net/http: request canceled",
        "read ETIMEDOUT",
        "AbortError",
    ] {
        assert!(is_awaited(50, None, reason) && is_awaited(1_000, Some(200), reason), "{reason}");
        assert!(!is_awaited(1_000, Some(500), reason), "the callee has answered: {reason}");
    }
    assert!(is_awaited(50, Some(504), "") && is_awaited(50, Some(503), "upstream request timeout"));
    assert!(!is_awaited(50, None, "Post \"http://stock/cancel?timeout=5s\": connection refused"));
    assert!(!is_awaited(1_000, Some(200), "invalid JSON"));
}

#[test]
fn a_call_is_decoded_from_both_encodings() {
    let call = Span {
        parent_span_id: vec![0xab; 8],
        flags: 0x101,
        start_time_unix_nano: 1_000_000_000,
        end_time_unix_nano: 3_000_000_000,
        attributes: vec![
            attribute("error", Value::BoolValue(true)),
            attribute("server.address", Value::StringValue("bank".into())),
            attribute("server.port", Value::IntValue(443)),
        ],
        ..span(1, Kind::Client, [])
    };
    for format in BOTH {
        let item = request(format, std::slice::from_ref(&call));
        let facts = SpanFacts::of_item(format, &item).unwrap();
        assert_eq!(
            (facts.id, facts.kind, facts.flags, facts.duration),
            (SpanId([1; 8]), SpanKind::Client, 0x101, Duration::from_secs(2))
        );
        let awaited = open_ends(&[facts], &BTreeSet::new(), &[]);
        assert_eq!(
            Vec::from_iter(awaited.iter().map(ToString::to_string)),
            ["the parent span abababababababab", "the server span of a call to bank:443"]
        );
        for span_id in [vec![], vec![0; 8], vec![1; 7]] {
            let item = request(format, &[Span { span_id, ..call.clone() }]);
            assert!(SpanFacts::of_item(format, &item).is_none());
        }
    }
}

#[test]
fn json_may_use_snake_case_names_of_kinds_and_escapes() {
    let item = br#"{"resource_spans":[{"scope_spans":[{"spans":[{"kind":"SPAN_KIND_CLIENT",
        "trace_id":"000000000000000000000000000000AB","span_id":"00000000000000CD",
        "parent_span_id":"0000000000000000","end_time_unix_nano":1e9,"attributes":[7,
        {"value":{"string_value":"https:\/\/bank\/pay"},"key":"http.url"},
        {"key":"http.method","value":{"stringValue":"GET"}}]}]}]}]}"#;
    let facts = SpanFacts::of_item(Format::OtlpJson, item).unwrap();
    let [awaited] = &open_ends(&[facts], &BTreeSet::new(), &[])[..] else { panic!("not one") };
    assert_eq!(awaited.to_string(), "the server span of a call to bank");
}

#[test]
fn only_the_links_of_consumers_count() {
    let receive = attribute("messaging.operation", Value::StringValue("receive".into()));
    for format in BOTH {
        let links = |span| consumer_links(format, &request(format, &[span]));
        let both = [1, 2].map(|trace| (trace_id(trace), SpanId([7; 8])));
        assert_eq!(links(span(1, Kind::Consumer, [1, 0, 2])), both);
        let client = span(1, Kind::Client, [1, 2]);
        assert_eq!(links(Span { attributes: vec![receive.clone()], ..client.clone() }), both);
        assert_eq!(links(client), []);
    }
}

#[test]
fn a_record_with_more_links_than_an_index_may_hold_is_refused() {
    let indexed = |links: u128| {
        let record = request(Format::OtlpProto, &[span(1, Kind::Consumer, 2..2 + links)]);
        let (mut index, _) = index(Format::OtlpProto, &[record]);
        (index.counts().spans, index.finish().1.pop().map(|line| line.defect))
    };
    assert_eq!(indexed(299_999), (1, None));
    assert_eq!(indexed(300_000), (0, Some(Malformed::RecordTooDense)));
}

/// Consumers of few traces, so that links often repeat, or point into the span's own trace.
fn consumers() -> impl Strategy<Value = Vec<Span>> {
    let consumer = (1..8u128, vec(1..8u128, 0..4));
    vec(consumer.prop_map(|(trace, linked)| span(trace, Kind::Consumer, linked)), 1..6)
}

proptest! {
    #[test]
    fn a_search_finds_each_span_of_its_traces_and_each_records_links_to_them_once(
        records in vec((consumers(), proptest::bool::weighted(0.2)), 1..5),
        wanted in vec((1..8u128).prop_map(trace_id), 1..3),
    ) {
        for format in BOTH {
            let (mut encoded, mut count) = (Vec::new(), 0);
            let (mut spans, mut links) = (Vec::new(), BTreeSet::new());
            for (number, (consumers, is_broken)) in (0..).zip(&records) {
                encoded.push(request(format, consumers));
                if *is_broken {
                    // The defect is found after all spans were indexed, which must be undone. In JSON it lies before the last brace,
                    // as a whole request is read whatever follows it.
                    let record = &mut encoded[number as usize];
                    record.insert(record.len() - usize::from(format == Format::OtlpJson), 0x0f);
                    continue;
                }
                count += consumers.len() as u64;
                for item in consumers.chunks(1).map(|span| request(format, span)) {
                    let own = format.sort_key(&item).unwrap().0;
                    let span = etg_span::otlp::Item::parse(format, &item, None).unwrap().span.to_vec();
                    spans.extend(wanted.contains(&own).then_some((number, own.key(SECRET), span)));
                    for (trace, message) in consumer_links(format, &item) {
                        let link = Entry { key: trace.key(SECRET), hash: EntryHash::of_link(message.0) };
                        links.extend(wanted.contains(&trace).then_some((number, link)));
                    }
                }
            }
            let (mut index, stream) = index(format, &encoded);
            index.finish();
            prop_assert_eq!(index.counts().spans, count);
            let found = find(&index, &stream, &wanted).into_iter();
            let (found_spans, found_links): (Vec<_>, Vec<_>) = found.partition(|it| it.1.hash.kind() == EntryKind::Span);
            prop_assert!(found_spans.into_iter().map(|(record, entry, span)| (record, entry.key, span)).eq(spans));
            prop_assert!(found_links.into_iter().map(|(record, entry, _)| (record, entry)).eq(links));
        }
    }

    #[test]
    fn damaged_items_do_not_panic(damage in vec(any::<(usize, u8)>(), 1..4)) {
        let attributes = vec![attribute("url.full", Value::StringValue("http://[::1]:8/".into()))];
        for (format, kind) in BOTH.into_iter().flat_map(|it| [(it, Kind::Producer), (it, Kind::Consumer)]) {
            let mut item = request(format, &[Span { attributes: attributes.clone(), ..span(1, kind, [2]) }]);
            let length = item.len();
            damage.iter().for_each(|&(at, byte)| item[at % length] = byte);
            open_ends(SpanFacts::of_item(format, &item).as_slice(), &BTreeSet::new(), &[]);
            consumer_links(format, &item);
        }
    }
}
