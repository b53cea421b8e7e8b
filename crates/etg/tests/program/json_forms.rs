//! OTLP JSON as tools really write it.

use etg_index::{BlockIndex, Leniency};
use etg_span::{Format, Rules, Secret};
use etg_stream::Framing;
use serde_json::{Value, json};

use crate::harness::{World, count_traces};

fn scope(trace: u8, code: Value) -> Value {
    let span = json!({"traceId": format!("{trace:032x}"), "spanId": "00000000000000a1", "status": {"code": code}});
    json!({"scope": {"name": "lib"}, "spans": [span]})
}

fn resource(trace: u8) -> Value {
    json!({"resource": {}, "scopeSpans": [scope(trace, json!(2))]})
}

fn under_both_names(trace: u8) -> Value {
    let old = json!({"instrumentationLibrary": {"name": "lib"}, "spans": scope(trace, json!(2))["spans"]});
    json!({"resourceSpans": [{"scopeSpans": [scope(trace, json!(2))], "instrumentationLibrarySpans": [old]}]})
}

/// A record for each of the traces from 1 on.
fn records() -> Vec<String> {
    let in_base64 = json!({"batches": [resource(6)]}).to_string();
    let in_base64 = in_base64.replace(&format!("{:032x}", 6), "AAAAAAAAAAAAAAAAAAAABg==");
    vec![
        format!("\u{feff}{}", json!({"resourceSpans": [resource(1)]})),
        resource(2).to_string(),
        json!({"result": {"resourceSpans": [resource(3)]}}).to_string(),
        json!({"trace": {"resourceSpans": [resource(4)]}, "metrics": {}}).to_string(),
        json!({"batches": [resource(5)]}).to_string(),
        in_base64.replace("00000000000000a1", "AAAAAAAAAKE="),
        json!({"resourceSpans": [{"scopeSpans": [scope(7, json!("ERROR"))]}]}).to_string(),
        under_both_names(8).to_string(),
        under_both_names(9).to_string().replace("scopeSpans\":[", "scopeSpans\":[],\"other\":["),
    ]
}

#[test]
fn each_form_gives_its_trace_once() {
    let world = World::new(1);
    world.append(0, records().join("\r\n\r\n") + "\r\n");
    let log = world.up("--input otlp-json --collectors 1").succeeds().stderr();
    assert!(!log.contains("s00.log"), "{log}");
    world.etg("verify --streams streams --store store").succeeds();
    let items = world.etg("cat --store store --format items").succeeds().stdout();
    let [of_json, of_protobuf] =
        [Format::OtlpJson, Format::OtlpProto].map(|it| etg_otlp::Encoder::new(it, Rules::new(&[])));
    let items = Format::OtlpJson.items(&items).filter(|item| !item.is_empty());
    let scopes = items.map(|item| {
        let request: Value =
            serde_json::from_slice(&of_protobuf.json([&of_json.protobuf([item])[..]])).unwrap();
        request["resourceSpans"][0]["scopeSpans"][0].clone()
    });
    let mut scopes = Vec::from_iter(scopes);
    scopes.sort_by_key(Value::to_string);
    assert_eq!(scopes, Vec::from_iter((1..=9).map(|trace| scope(trace, json!(2)))));
}

#[test]
fn a_receiver_takes_spans_under_both_names_once_and_keeps_the_old_librarys_name() {
    for record in &records()[7..] {
        let (request, _) = etg_otlp::request_from_json(record.as_bytes()).unwrap();
        let request: etg_otlp::ExportTraceServiceRequest =
            prost::Message::decode(&request[..]).unwrap();
        let [scope] = &request.resource_spans[0].scope_spans[..] else { panic!("{request:?}") };
        assert_eq!((&*scope.scope.as_ref().unwrap().name, scope.spans.len()), ("lib", 1));
    }
}

/// A writer was killed before its newline, and then within a record. At last the power failed.
fn shared_lines() -> [String; 3] {
    let request = |trace| json!({"resourceSpans": [resource(trace)]}).to_string();
    [
        request(1) + &request(2) + &resource(3).to_string(),
        request(9)[..70].to_owned() + &request(4),
        "\0".repeat(100) + &request(5),
    ]
    .map(|line| line + "\n")
}

#[test]
fn whole_records_are_read_whatever_shares_their_line() {
    for (lines, traces, skipped) in [(1, 3, 0), (3, 5, 2)] {
        let world = World::new(1);
        world.append(0, shared_lines()[..lines].concat());
        world.up("--input otlp-json --collectors 1").succeeds();
        let mut cat = world.etg("cat --store store --format lines");
        assert_eq!(count_traces(&cat.succeeds().stdout()), traces);
        assert_eq!(cat.stderr().contains("possibly incomplete"), skipped > 0);
        world.etg("verify --streams streams --store store").succeeds();
    }
}

#[tokio::test]
async fn a_block_that_version_10_has_indexed_is_still_read_as_it_was() {
    // Those are the spans of traces 7 and 9, and that of trace 8 twice.
    read_again(records().join("\n") + "\n", Leniency::Verbatim, 4).await;
}

#[tokio::test]
async fn so_is_one_in_which_version_15_has_skipped_shared_lines() {
    read_again(records().join("\n") + "\n" + &shared_lines().concat(), Leniency::AnyForm, 9).await;
}

async fn read_again(bytes: String, leniency: Leniency, spans: u64) {
    use etg_core::Block;
    use etg_source::{BlockReader, Files, ReaderLimits};
    use etg_stream::{Cursor, StreamId};

    let world = World::new(1);
    world.append(0, &bytes);
    let mut old = BlockIndex::new(Format::OtlpJson, Secret::NONE, Framing::LineStart);
    old.set_leniency(leniency);
    old.feed(bytes.as_bytes(), &Rules::new(&[]));
    assert_eq!(old.counts().spans, spans);

    let files = Box::new(Files::new(&world.path("streams"), &["s00.log".into()], true));
    let limits = ReaderLimits { readers: 1, cached_bytes: 0, open_bytes: 0 };
    let reader = BlockReader::new(files, Format::OtlpJson, Secret::NONE, limits);
    let (start, counts, digest) = (Cursor::default(), old.counts(), old.digest());
    let end = Cursor { offset: bytes.len() as u64, ..start };
    let block = Block { stream: StreamId(0), start, end, counts, digest };
    assert_eq!(reader.index_again(block).await.unwrap().index.counts().spans, spans);
}
