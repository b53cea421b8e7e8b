//! Secrets in every type of value and every place that redaction covers reach neither the log, the store, the page's index nor a
//! backend, whatever the request's encoding and the order of the patterns.

use std::fs;
use std::io::{Read, Write};

use etg_otlp::ExportTraceServiceRequest;
use etg_otlp::proto::common::v1::{AnyValue, any_value};
use flate2::Compression;
use flate2::read::{GzEncoder, ZlibEncoder};
use opentelemetry_proto::tonic::collector::trace::v1::trace_service_client::TraceServiceClient;
use prost::Message;
use serde_json::{Value, json};
use tonic::codec::CompressionEncoding;

use crate::export::receiver::{Answer, Receiver};
use crate::harness::{Sender, World, http_get};
use crate::redaction::with_frames_decompressed;

const ENCODINGS: [&str; 6] = ["identity", "gzip", "deflate", "zstd", "snappy", "lz4"];
/// The first matches a card's number, and the others overlap it.
const PATTERNS: [&str; 4] = ["[0-9]{16}", "[0-9]{5}", r"card.\d", "x*"];
/// No pattern matches this, so finding it shows that a place was really searched.
const CONTROL: &str = "not-a-secret";

/// A failing span with `card` in every type and place that patterns search, and with `word` under keys that are chosen.
fn request(trace: usize, card: u64, word: &str) -> Value {
    let text = format!("card:{card}");
    let bytes = AnyValue { value: Some(any_value::Value::BytesValue(text.clone().into())) };
    let values = json!([{"stringValue": text}, {"intValue": card.to_string()}, {"doubleValue": card as f64}, bytes]);
    let words =
        ["http.url", "enduser.id", "session"].map(|key| (key, json!({"stringValue": word})));
    let pairs =
        (values.as_array().unwrap().iter().map(|it| ("value", it.clone()))).chain(words).chain([
            ("list", json!({"arrayValue": {"values": values}})),
            ("url.parts", json!({"arrayValue": {"values": [{"stringValue": word}]}})),
            (&text[..], json!({"stringValue": CONTROL})),
        ]);
    let mut all = Vec::from_iter(pairs.map(|(key, value)| json!({"key": key, "value": value})));
    all.push(json!({"key": "map", "value": {"kvlistValue": {"values": all}}}));
    let (trace, id, state) = (format!("{trace:032x}"), "ab".repeat(8), format!("shop={text}"));
    let span = json!({
        "traceId": trace, "spanId": id, "traceState": state, "name": text, "attributes": all,
        "events": [{"name": text, "attributes": all}], "status": {"code": 2, "message": text},
        "links": [{"traceId": trace, "spanId": id, "traceState": state, "attributes": all}],
    });
    let scopes = json!([{"scope": {"name": text, "attributes": all}, "spans": [span]}]);
    json!({"resourceSpans": [{"resource": {"attributes": all}, "scopeSpans": scopes}]})
}

fn compressed(body: &[u8], encoding: &str) -> Vec<u8> {
    let mut reader: Box<dyn Read> = match encoding {
        "gzip" => Box::new(GzEncoder::new(body, Compression::fast())),
        "deflate" => Box::new(ZlibEncoder::new(body, Compression::fast())),
        "zstd" => Box::new(zstd::stream::read::Encoder::new(body, 1).unwrap()),
        "snappy" => Box::new(snap::read::FrameEncoder::new(body)),
        "lz4" => {
            let mut encoder = lz4_flex::frame::FrameEncoder::new(Vec::new());
            encoder.write_all(body).unwrap();
            return encoder.finish().unwrap();
        }
        _ => Box::new(body),
    };
    let mut bytes = Vec::new();
    reader.read_to_end(&mut bytes).unwrap();
    bytes
}

/// Sends the request of one trace in each protocol and encoding. Returns how many those are.
fn send_in_every_way(sender: &Sender, request: impl Fn(usize) -> Value) -> usize {
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    let decoded =
        |trace| serde_json::from_value::<ExportTraceServiceRequest>(request(trace)).unwrap();
    let (url, mut trace) = (format!("http://{}", sender.address), 0);
    for (format, encoding) in
        ["json", "x-protobuf"].into_iter().flat_map(|it| ENCODINGS.map(|other| (it, other)))
    {
        trace += 1;
        let body = match format {
            "json" => request(trace).to_string().into(),
            _ => decoded(trace).encode_to_vec(),
        };
        let post = agent.post(format!("{url}/v1/traces")).header("content-encoding", encoding);
        post.content_type(format!("application/{format}"))
            .send(compressed(&body, encoding))
            .unwrap();
    }
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let mut client = TraceServiceClient::connect(url).await.unwrap();
        client.export(decoded(trace + 1)).await.unwrap();
        client.send_compressed(CompressionEncoding::Gzip).export(decoded(trace + 2)).await.unwrap();
    });
    trace + 2
}

fn plant_and_search(seed: u64) {
    let (world, sender, mut random) =
        (World::new(0), Sender::new(), fastrand::Rng::with_seed(seed));
    let card = random.u64(4_000_000_000_000_000..5_000_000_000_000_000);
    let word = String::from_iter((0..12).map(|_| random.char('a'..='w')));
    let mut patterns = PATTERNS.map(|it| format!("--redact-matches {it}"));
    random.shuffle(&mut patterns);
    fs::write(world.path("secret"), "0123456789abcdef").unwrap();
    let (backend, page) =
        (Receiver::start(|_, _| Answer::Accept), etg_harness::free_address().unwrap());
    let flags = format!(
        "--run-dir run --reach-time 300ms --span-metrics-dimension value --page {page} --forward-to http://127.0.0.1:{} \
         --redact url.* --redact user.id --redact-by-hash session --redact-secret-file secret {}",
        backend.port,
        patterns.join(" ")
    );
    let mut up = world.up_receiving(&sender, &flags);
    sender.send(&[]);
    let traces = send_in_every_way(&sender, |trace| request(trace, card, &word));
    let shown =
        |trace| http_get(&page, &format!("/api/traces/{trace:032x}")).filter(|it| it.0 == 200);
    up.runs_until("all traces at the backend and on the page", || {
        backend.taken().len() == traces && (1..=traces).all(|it| shown(it).is_some())
    });

    let files = |folder| {
        let entries = walkdir::WalkDir::new(world.path(folder)).into_iter().flatten();
        Vec::from_iter(entries.flat_map(|it| fs::read(it.path())).flatten())
    };
    let exported =
        backend.calls().into_iter().flat_map(|it| format!("{:?}", it.request).into_bytes());
    let encoded = backend.calls().into_iter().flat_map(|it| it.request.encode_to_vec());
    let digits = card.to_string();
    for (place, bytes) in [
        ("the log", files("store/log")),
        ("the output", files("store/windows")),
        ("the store, the index and the logs", files("")),
        ("the backend", exported.chain(encoded).collect()),
        ("the page", (1..=traces).flat_map(shown).flat_map(|it| it.1.into_bytes()).collect()),
    ] {
        let text = with_frames_decompressed(&bytes);
        assert!(text.contains(CONTROL), "seed {seed}: no span in {place}");
        for secret in [&digits[..10], &digits[6..], &word] {
            assert!(!text.contains(secret), "seed {seed}: {secret} is in {place}");
        }
    }
}

#[test]
fn no_planted_secret_reaches_the_log_the_store_the_index_or_a_backend() {
    let seeds = std::env::var("ETG_TEST_SEEDS").map_or(3, |it| it.parse().unwrap());
    (0..seeds).for_each(plant_and_search);
}
