//! Fuzzes the handling of requests, from their headers to what a collector reads from the log.
//!
//! Each case is a valid request in some protocol and compression, or a compression bomb. Its bytes
//! are damaged before compression, after it, or not at all. Set `PROPTEST_CASES` for a longer run.

use std::convert::Infallible;
use std::io::{Read, Write};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use etg_core::{Bounds, Distance, Settings};
use etg_index::BlockIndex;
use etg_log::{AppendLimits, Log};
use etg_otlp::ExportTraceServiceRequest;
use etg_otlp::proto::trace::v1::{ResourceSpans, ScopeSpans, Span, span::Link};
use etg_source::{Ending, More, Source, open_one};
use etg_span::{Format, Malformed, Rules, Secret};
use etg_store::Manifest;
use etg_stream::{Cursor, Framing, Interval, StreamId};
use http_body_util::StreamBody;
use hyper::body::Frame;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use prost::Message;

use crate::connections::Connection;
use crate::route::Protocol;
use crate::{Access, Limits, Receiver};

/// Far below the real limits, so that bombs are cheap to make.
const REQUEST_BYTES_MAX: usize = 64 << 10;
const LIMITS: Limits = Limits {
    lingering_sockets: 0,
    connections: 1,
    workers: 0,
    spare: crate::Spare { assured_connections: 1, closing_bytes: 0, breaking_bytes: 0 },
    bodies_bytes: 64 * REQUEST_BYTES_MAX,
    protobuf_bytes: REQUEST_BYTES_MAX,
    json_bytes: REQUEST_BYTES_MAX,
    lz4_bytes: REQUEST_BYTES_MAX,
};

#[derive(Clone, Debug)]
enum Damage {
    FlipBit(Index, u8),
    Insert(Index, Vec<u8>),
    Truncate(Index),
    /// Makes a bomb of a body that is then compressed, and many members of one that already is.
    Repeat(usize),
}

#[derive(Clone, Debug)]
struct Case {
    protocol: Protocol,
    encoding: &'static str,
    spans: u8,
    content_damage: Vec<Damage>,
    body_damage: Vec<Damage>,
    piece_bytes: usize,
}

fn cases() -> impl Strategy<Value = Case> {
    let damage = prop_oneof![
        6 => (any::<Index>(), 0..8u8).prop_map(|(at, bit)| Damage::FlipBit(at, bit)),
        2 => (any::<Index>(), vec(any::<u8>(), 1..9)).prop_map(|(at, it)| Damage::Insert(at, it)),
        1 => any::<Index>().prop_map(Damage::Truncate),
        1 => select(&[2, 30, 3000][..]).prop_map(Damage::Repeat),
    ];
    let protocol = select(&[Protocol::Grpc, Protocol::HttpProtobuf, Protocol::HttpJson][..]);
    let encoding = select(&["identity", "gzip", "zstd", "deflate", "snappy", "lz4"][..]);
    let damages = (vec(damage.clone(), 0..3), vec(damage, 0..2));
    (protocol, encoding, 0..6u8, damages, select(&[3, 100, 100_000][..])).prop_map(
        |(protocol, encoding, spans, (content_damage, body_damage), piece_bytes)| Case {
            protocol,
            encoding,
            spans,
            content_damage,
            body_damage,
            piece_bytes,
        },
    )
}

fn damaged(mut bytes: Vec<u8>, damages: &[Damage]) -> Vec<u8> {
    for damage in damages {
        let length = bytes.len();
        match damage {
            _ if length == 0 || length > REQUEST_BYTES_MAX => {}
            Damage::FlipBit(at, bit) => bytes[at.index(length)] ^= 1 << bit,
            Damage::Insert(at, inserted) => {
                bytes.splice(at.index(length)..at.index(length), inserted.iter().copied());
            }
            Damage::Truncate(at) => bytes.truncate(at.index(length)),
            Damage::Repeat(times) => bytes = bytes.repeat((*times).min((4 << 20) / length)),
        }
    }
    bytes
}

fn read_all(mut encoder: impl Read) -> Vec<u8> {
    let mut bytes = Vec::new();
    encoder.read_to_end(&mut bytes).unwrap();
    bytes
}

impl Case {
    fn content(&self) -> Vec<u8> {
        let span = |number| Span {
            trace_id: vec![number; 16],
            span_id: vec![number; 8],
            name: "work".repeat(number.into()),
            links: vec![Link { trace_id: vec![9; 16], ..Link::default() }; (number % 2).into()],
            ..Span::default()
        };
        let spans = (1..=self.spans).map(span).collect();
        let scope_spans = vec![ScopeSpans { spans, ..ScopeSpans::default() }];
        let resource_spans = vec![ResourceSpans { scope_spans, ..ResourceSpans::default() }];
        let request = ExportTraceServiceRequest { resource_spans };
        match self.protocol {
            Protocol::HttpJson => serde_json::to_vec(&request).unwrap(),
            _ => request.encode_to_vec(),
        }
    }

    fn body(&self) -> Vec<u8> {
        let content = damaged(self.content(), &self.content_damage);
        let mut body = match self.encoding {
            "gzip" => {
                let mut gzip = flate2::write::GzEncoder::new(Vec::new(), Default::default());
                gzip.write_all(&content).unwrap();
                gzip.finish().unwrap()
            }
            // Only the second of these records the size of the content in the frame.
            "zstd" if self.spans.is_multiple_of(2) => zstd::encode_all(&content[..], 1).unwrap(),
            "zstd" => zstd::bulk::compress(&content, 1).unwrap(),
            "deflate" => read_all(flate2::read::ZlibEncoder::new(&content[..], Default::default())),
            "snappy" if self.spans.is_multiple_of(2) => {
                read_all(snap::read::FrameEncoder::new(&content[..]))
            }
            "snappy" => snap::raw::Encoder::new().compress_vec(&content).unwrap(),
            "lz4" => {
                let mut lz4 = lz4_flex::frame::FrameEncoder::new(Vec::new());
                lz4.write_all(&content).unwrap();
                lz4.finish().unwrap()
            }
            _ => content,
        };
        if self.protocol == Protocol::Grpc {
            let is_compressed = u8::from(self.encoding != "identity");
            body = [&[is_compressed][..], &(body.len() as u32).to_be_bytes(), &body].concat();
        }
        damaged(body, &self.body_damage)
    }

    fn head(&self) -> http::request::Builder {
        let (path, content_type, encoding_header) = match self.protocol {
            Protocol::Grpc => (
                "/opentelemetry.proto.collector.trace.v1.TraceService/Export",
                "application/grpc",
                "grpc-encoding",
            ),
            Protocol::HttpProtobuf => ("/v1/traces", "application/x-protobuf", "content-encoding"),
            Protocol::HttpJson => ("/v1/traces", "application/json", "content-encoding"),
        };
        let head = http::Request::post(path).header("content-type", content_type);
        head.header(encoding_header, self.encoding)
    }
}

/// Indexes the whole log as a collector does, by decompressing it and by its stored indexes, which must agree.
async fn index(log: &Log, secret: Secret) -> BlockIndex {
    let (source, stream, rules) = (log.source(Ending::Never), StreamId(0), Rules::new(&[]));
    let until = source.ends(&[stream]).await.unwrap().ends.remove(0).unwrap();
    let interval = [Interval { stream, from: Cursor::at(0), until }];
    let mut reader = open_one(&source, &interval, 100).await.unwrap();
    let (mut records, mut buffer) = (Vec::new(), [0; 1000]);
    loop {
        let filled = reader.read(&mut buffer, 100).await.expect("the log must stay readable");
        records.extend_from_slice(&buffer[..filled.bytes]);
        if filled.more == More::None {
            break;
        }
    }
    let [mut walked, mut stored] =
        [(); 2].map(|()| BlockIndex::new(Format::OtlpProto, secret, Framing::LineStart));
    assert_eq!(walked.feed(&records, &rules), records.len());
    reader.seek(Cursor::at(0), 0);
    while let Some(record) = reader.take_index(Some(&rules)).await.unwrap() {
        stored.push_indexed(record.index.clone(), record.bytes);
    }
    assert_eq!(stored, walked);
    walked
}

fn metric(receiver: &Receiver, name: &str) -> u64 {
    let (mut registry, mut page) = Default::default();
    receiver.register_metrics(&mut registry);
    prometheus_client::encoding::text::encode::<String>(&mut page, &registry).unwrap();
    let prefix = format!("etg_receiver_{name} ");
    page.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
}

async fn check(cases: &[Case]) {
    let log = Log::new(Arc::new(object_store::memory::InMemory::new()));
    log.initialise(1).await.unwrap();
    let bounds = Bounds { reach: Distance::millis(1000), lookback: None };
    let manifest = Manifest::new(1, Vec::new(), Settings::new(bounds, Vec::new()));
    let receiver = Receiver::new(
        log.appender(0, AppendLimits::default()),
        &manifest,
        LIMITS,
        Access::default(),
    );
    for case in cases {
        let (body, spans_before) =
            (Bytes::from(case.body()), metric(&receiver, "accepted_spans_total"));
        let frame = |piece| Ok::<_, Infallible>(Frame::data(body.slice_ref(piece)));
        let frames = futures::stream::iter(body.chunks(case.piece_bytes).map(frame));
        let request = case.head().body(StreamBody::new(frames)).unwrap();
        let reply = receiver.clone().handle(request, Arc::new(Connection::new())).await;

        let grpc_status = reply.headers().get("grpc-status").map(|it| it.to_str().unwrap());
        let spans = metric(&receiver, "accepted_spans_total") - spans_before;
        match (reply.status().as_u16(), grpc_status) {
            (200, None) => {}
            (400 | 413, None) | (200, Some("3" | "8")) => assert_eq!(spans, 0),
            other => panic!("a fault of the request was answered with {other:?}"),
        }
        if case.content_damage.is_empty() && case.body_damage.is_empty() {
            assert_eq!(spans, u64::from(case.spans), "a valid request was refused");
        }
    }
    let mut index = index(&log, manifest.secret()).await;
    assert_eq!(index.counts().spans, metric(&receiver, "accepted_spans_total"));
    for skipped in index.finish().1 {
        assert!(matches!(skipped.defect, Malformed::Span | Malformed::SpanTraceId), "{skipped:?}");
    }
    // This log is in memory, and may refer to the bodies that it has stored.
    drop(log);
    let pool = receiver.pool.clone();
    drop(receiver);
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(pool.free_bytes(), LIMITS.bodies_bytes, "memory is still charged");
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn a_collector_reads_exactly_the_spans_that_were_acknowledged(cases in vec(cases(), 1..20)) {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(check(&cases));
    }
}
