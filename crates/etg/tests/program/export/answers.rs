//! The answers that a backend can give, byte for byte, and what becomes of the traces or the metrics after each.

use std::io::Read;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use axum::body::Body;
use flate2::Compression;
use flate2::read::{GzEncoder, ZlibEncoder};
use http::HeaderMap;
use http_body_util::BodyExt;

use self::Fate::*;
use crate::harness::World;
use crate::hold;

const PROTOBUF: &str = "application/x-protobuf";
const JSON: &str = "application/json";
const PAGE: &str = "<!doctype html><p>Sign in</p>";
/// Export responses in protobuf.
const REJECTION: &[u8] = b"\x0a\x09\x08\x01\x12\x05quota";
const WARNING: &[u8] = b"\x0a\x05\x12\x03old";
const REJECTION_CUT_IN_A_CHARACTER: &[u8] = b"\x0a\x0a\x08\x01\x12\x06quota\xc3";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    /// The request is sent once, and that is the end of it.
    Delivered,
    /// The failure is logged, and the same run sends the request again.
    Retried,
    /// The loss is reported, and nothing is sent again.
    Rejected,
    /// The exporter exits with an error, and its next run sends the request again.
    Stopped,
}

#[derive(Clone, Debug)]
struct Reply {
    status: u16,
    headers: Vec<(&'static str, String)>,
    body: Vec<u8>,
    /// The `grpc-status` among the trailers.
    trailer: Option<u16>,
}

fn http(status: u16, kind: &str, body: impl AsRef<[u8]>) -> Reply {
    let reply = Reply { status, headers: Vec::new(), body: body.as_ref().into(), trailer: None };
    if kind.is_empty() { reply } else { reply.with("content-type", kind) }
}

fn grpc(message: &[u8]) -> Reply {
    let frame = [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat();
    Reply { trailer: Some(0), ..http(200, "application/grpc", frame) }
}

fn compressed_grpc(encoding: &str, message: &[u8]) -> Reply {
    let mut reply = grpc(&compress(encoding, message)).with("grpc-encoding", encoding);
    reply.body[0] = 1;
    reply
}

fn grpc_status(code: u16) -> Reply {
    http(200, "application/grpc", "").with("grpc-status", &code.to_string())
}

fn compress(encoding: &str, bytes: &[u8]) -> Vec<u8> {
    let mut encoder: Box<dyn Read> = match encoding {
        "gzip" => Box::new(GzEncoder::new(bytes, Compression::fast())),
        "deflate" => Box::new(ZlibEncoder::new(bytes, Compression::fast())),
        "snappy" => Box::new(snap::read::FrameEncoder::new(bytes)),
        _ => Box::new(zstd::stream::read::Encoder::new(bytes, 1).unwrap()),
    };
    let mut compressed = Vec::new();
    encoder.read_to_end(&mut compressed).unwrap();
    compressed
}

impl Reply {
    fn with(mut self, header: &'static str, value: &str) -> Self {
        self.headers.push((header, value.into()));
        self
    }

    fn into_response(self) -> http::Response<Body> {
        let response = http::Response::builder().status(self.status);
        let response =
            self.headers.into_iter().fold(response, |it, (name, value)| it.header(name, value));
        let trailers = self
            .trailer
            .map(|code| Ok(HeaderMap::from_iter([("grpc-status".parse().unwrap(), code.into())])));
        response.body(Body::new(Body::from(self.body).with_trailers(async { trailers }))).unwrap()
    }
}

fn answers_over_http() -> Vec<(Reply, Fate)> {
    let camel = r#"{"partialSuccess": {"rejectedSpans": "1", "errorMessage": "quota"}}"#;
    let snake = r#"{"partial_success": {"rejected_spans": 1, "error_message": "quota"}, "id": 7}"#;
    let points = r#"{"partialSuccess": {"rejectedDataPoints": 1, "errorMessage": "quota"}}"#;
    let gzipped =
        |body| http(200, PROTOBUF, compress("gzip", body)).with("content-encoding", "gzip");
    let mut answers = vec![
        (http(200, PROTOBUF, ""), Delivered),
        (http(200, "text/html", ""), Delivered),
        (http(200, "", "\n"), Delivered),
        (http(200, "", b"\x0a\x00"), Delivered),
        (http(200, PROTOBUF, WARNING), Delivered),
        (http(200, PROTOBUF, b"\x10\x01"), Delivered),
        (gzipped(b""), Delivered),
        (http(200, JSON, "{}"), Delivered),
        (http(200, JSON, r#"{"partialSuccess": {}}"#), Delivered),
        (http(200, JSON, r#"{"partial_success": null}"#), Delivered),
        (http(200, JSON, r#"{"partial_success": {"rejected_spans": 0}}"#), Delivered),
        (http(200, PROTOBUF, REJECTION), Rejected),
        (http(202, JSON, REJECTION), Rejected),
        (http(200, PROTOBUF, REJECTION_CUT_IN_A_CHARACTER), Rejected),
        (gzipped(REJECTION), Rejected),
        (http(200, JSON, camel), Rejected),
        (http(200, "", snake), Rejected),
        (http(200, PROTOBUF, points), Rejected),
        (http(200, PROTOBUF, &REJECTION[..5]), Stopped),
        (http(200, JSON, &camel[..30]), Stopped),
        (http(200, JSON, r#"{"partialSuccess": {"rejectedSpans": "all"}}"#), Stopped),
        (http(200, JSON, r#"{"status": "up"}"#), Stopped),
        (http(200, JSON, "[]"), Stopped),
        (http(200, "text/plain", "hi"), Stopped),
        (http(200, "Application/GRPC", ""), Stopped),
    ];
    answers.extend(
        ["text/html", "Text/HTML", "text/plain", ""].map(|it| (http(200, it, PAGE), Stopped)),
    );
    let statuses: [(&[u16], _); 3] = [
        (&[202, 204], Delivered),
        (&[400, 403, 408, 413, 415, 422, 429, 500, 502, 503, 504], Retried),
        (&[301, 307, 401, 404, 405, 407], Stopped),
    ];
    for (statuses, fate) in statuses {
        answers.extend(statuses.iter().map(|&status| (http(status, "", ""), fate)));
    }
    answers
}

fn answers_over_grpc() -> Vec<(Reply, Fate)> {
    let mut answers = vec![
        (grpc(b""), Delivered),
        (grpc(WARNING), Delivered),
        (grpc(b"").with("grpc-encoding", "gzip"), Delivered),
        (compressed_grpc("unheard-of", WARNING), Delivered),
        (Reply { trailer: Some(14), ..compressed_grpc("unheard-of", b"") }, Retried),
        (grpc(REJECTION).with("grpc-encoding", "unheard-of"), Rejected),
        (grpc_status(14).with("grpc-encoding", "unheard-of"), Retried),
        (grpc(REJECTION), Rejected),
        (grpc(REJECTION_CUT_IN_A_CHARACTER), Rejected),
        (grpc(&REJECTION[..5]), Stopped),
        (Reply { trailer: Some(14), ..grpc(b"") }, Retried),
        (Reply { trailer: None, ..grpc(b"") }, Retried),
        (http(200, "", ""), Retried),
        (http(200, "text/html", PAGE), Retried),
        (http(503, "", ""), Retried),
        (http(404, "", ""), Stopped),
    ];
    for encoding in ["gzip", "deflate", "zstd", "snappy"] {
        answers.push((compressed_grpc(encoding, WARNING), Delivered));
        answers.push((compressed_grpc(encoding, REJECTION), Rejected));
    }
    // Those are NOT_FOUND, UNIMPLEMENTED and UNAUTHENTICATED.
    let fate = |code| if [5, 12, 16].contains(&code) { Stopped } else { Retried };
    answers.extend((1..=16).map(|code| (grpc_status(code), fate(code))));
    answers
}

/// Calls `check` for each answer, with the flags for a backend that gives it once and then accepts everything, and that
/// backend's count of requests. It fails with all the answers for which `check` returns `false`.
fn check_each_answer(check: impl Fn(&World, &str, &AtomicUsize, Fate) -> bool) {
    let world = World::new(1);
    hold::send(&world, 0, &[hold::exception(1)]);
    world.up(&format!("{} --span-metrics", hold::FLAGS)).succeeds();
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let (runtime, mut wrong) =
        (runtime.worker_threads(1).enable_all().build().unwrap(), Vec::new());
    for (protocol, answers) in [("http", answers_over_http()), ("grpc", answers_over_grpc())] {
        for (reply, fate) in &answers {
            let (requests, replies) =
                (Arc::<AtomicUsize>::default(), [reply, &answers[0].0].map(Reply::clone));
            let counted = requests.clone();
            let answer =
                async move || replies[counted.fetch_add(1, SeqCst).min(1)].clone().into_response();
            let backend = axum::Router::new()
                .fallback(move |_: axum::body::Bytes| async move { answer().await });
            let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
            let to = format!("http://{} --protocol {protocol}", listener.local_addr().unwrap());
            runtime.spawn(axum::serve(listener, backend).into_future());
            if !check(&world, &to, &requests, *fate) {
                let body = reply.body.escape_ascii();
                wrong.push(format!(
                    "not {fate:?}: {protocol} {} {:?} {body}",
                    reply.status, reply.headers
                ));
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn a_trace_is_delivered_retried_or_reported_after_every_answer() {
    check_each_answer(|world, to, requests, fate| {
        let export = || world.etg(&format!("export otlp --store store --to {to}"));
        let mut first = export();
        let (has_succeeded, log) = (first.exits().success(), first.stderr());
        let requests_of_first = requests.load(SeqCst);
        export().exits();
        let seen = (has_succeeded, requests_of_first, requests.load(SeqCst));
        match fate {
            Delivered => seen == (true, 1, 1),
            Retried => seen == (true, 2, 2) && log.contains("again"),
            Rejected => {
                seen == (false, 1, 1)
                    && log.contains("quota")
                    && log.contains("recorded in the store")
            }
            Stopped => seen == (false, 1, 2) && log.contains("the receiver answered"),
        }
    });
}

#[test]
fn metrics_are_delivered_or_the_failure_is_logged_after_every_answer() {
    check_each_answer(|world, to, requests, fate| {
        let mut sender =
            world.etg(&format!("metrics --store store --send-interval 10ms --send-to {to}"));
        sender.runs_until("the next totals", || requests.load(SeqCst) > 1);
        sender.stderr().contains("cannot send the span metrics") == (fate != Delivered)
    });
}
