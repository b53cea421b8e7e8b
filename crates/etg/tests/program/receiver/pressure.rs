//! Pushing back, and keeping to the memory budget against hostile clients.

use std::io::Write;
use std::net::TcpStream;
use std::thread;

use opentelemetry_proto::tonic::trace::v1::Span;
use prost::Message;
use tonic::Code;
use tonic_types::StatusExt;

use super::{JSON, PROTOBUF, Receiver, failure, gzip, large_failure, protobuf, request, zstd};
use crate::harness::{SMALL_BUDGET_BYTES, World, wait_for};

const MIB: usize = 1 << 20;

/// A span that takes `bytes` in the log, as it cannot be compressed.
fn noisy_failure(bytes: usize) -> Span {
    Span {
        name: std::iter::repeat_with(fastrand::alphanumeric).take(bytes).collect(),
        ..failure(1)
    }
}

/// Checks that both protocols get a refusal that every SDK retries, with a delay.
fn assert_pushes_back(receiver: &Receiver, reason: &str) {
    let reply = receiver.post(PROTOBUF, "identity", protobuf(noisy_failure(MIB)));
    assert_eq!(reply.status(), 503);
    assert!(reply.headers()["retry-after"].to_str().unwrap().parse::<u32>().unwrap() > 0);
    let status = receiver.export_by_grpc(vec![noisy_failure(MIB)]).unwrap_err();
    assert_eq!(status.code(), Code::Unavailable);
    assert!(status.get_details_retry_info().unwrap().retry_delay.is_some());
    assert!(status.message().contains(reason), "{status}");
}

/// Sends a request as an SDK would: again after each refusal, or after a broken connection.
fn deliver(receiver: &Receiver, content_type: &str, encoding: &str, body: &[u8]) -> u16 {
    wait_for("a final answer", || {
        let request = receiver.request("/v1/traces", content_type);
        let reply = request.header("content-encoding", encoding).body(body.to_vec()).send().ok()?;
        Some(reply.status().as_u16()).filter(|&status| status != 503)
    })
}

/// Opens a connection that sends `sent_bytes` of a body, and never its last byte.
fn stall(receiver: &Receiver, sent_bytes: usize) -> TcpStream {
    let mut socket = TcpStream::connect(&receiver.address).unwrap();
    let head = format!(
        "POST /v1/traces HTTP/1.1\r\nhost: etg\r\ncontent-type: {PROTOBUF}\r\n\
         content-length: {}\r\n\r\n",
        sent_bytes + 1
    );
    // The receiver may hang up at any time.
    _ = socket.write_all(&[head.into_bytes(), vec![0; sent_bytes]].concat());
    socket
}

#[test]
fn senders_are_told_to_retry_while_the_log_is_full() {
    let world = World::new(0);
    let receiver = Receiver::start(&world, "--log-size 1MB");
    let fill = || receiver.post(PROTOBUF, "identity", protobuf(noisy_failure(MIB / 2))).status();
    assert!((0..5).any(|_| fill() != 200), "the log has no limit");
    assert_pushes_back(&receiver, "size limit");
}

#[test]
fn senders_are_told_to_retry_while_the_log_cannot_be_written() {
    let world = World::new(0);
    let receiver = Receiver::start(&world, "");
    std::fs::rename(world.path("store/log"), world.path("away")).unwrap();
    std::fs::write(world.path("store/log"), "").unwrap();
    assert_pushes_back(&receiver, "cannot write");
    std::fs::remove_file(world.path("store/log")).unwrap();
    std::fs::rename(world.path("away"), world.path("store/log")).unwrap();
    assert_eq!(deliver(&receiver, PROTOBUF, "identity", &protobuf(failure(1))), 200);
}

#[test]
fn slow_senders_neither_swell_the_receiver_nor_keep_others_out() {
    let world = World::new(0);
    let receiver = Receiver::start(&world, "--memory 64MiB");
    let sizes = [15 * MIB; 6].into_iter().chain([MIB; 40]).chain([0, 50_000].repeat(150));
    let _stalled: Vec<_> = sizes.map(|bytes| stall(&receiver, bytes)).collect();
    for span in [large_failure(1, 100), large_failure(1, 15 * MIB), noisy_failure(15 * MIB)] {
        assert_eq!(deliver(&receiver, PROTOBUF, "identity", &protobuf(span)), 200);
    }
    assert!(receiver.metric("etg_receiver_evicted_connections_total") > 0.0);
    assert!(receiver.process.peak_memory_bytes() < SMALL_BUDGET_BYTES);
}

#[test]
fn bombs_and_the_largest_requests_at_once_fit_the_smallest_budget() {
    let world = World::new(0);
    let receiver = Receiver::start(&world, "--memory 64MiB");
    let large = protobuf(large_failure(1, 16 * MIB - 100));
    let noise = std::iter::repeat_with(fastrand::alphanumeric).take(15 * MIB).collect();
    let mut incompressible = failure(1);
    incompressible.name = noise;
    // Each invalid byte becomes a replacement character of three bytes.
    let json = serde_json::to_vec(&request(vec![large_failure(1, 4 * MIB - 1000)])).unwrap();
    let json: Vec<_> = json.split(|&byte| byte == b'x').collect::<Vec<_>>().join(&0xff);
    let cases = [
        (PROTOBUF, "gzip", gzip(&[0; MIB]).repeat(1000), 413),
        (PROTOBUF, "zstd", zstd(&[0; MIB]).repeat(10_000), 413),
        (JSON, "gzip", gzip(&[b' '; MIB]).repeat(1000), 413),
        (JSON, "gzip", gzip(&[b'['; MIB]), 400),
        (JSON, "zstd", zstd(&json), 200),
        (PROTOBUF, "gzip", gzip(&large), 200),
        (PROTOBUF, "zstd", zstd(&large), 200),
        (PROTOBUF, "zstd", zstd(&request(vec![incompressible]).encode_to_vec()), 200),
        (PROTOBUF, "identity", large, 200),
        (PROTOBUF, "identity", protobuf(noisy_failure(15 * MIB)), 200),
    ];
    thread::scope(|scope| {
        for (content_type, encoding, body, status) in cases.iter().chain(&cases) {
            let (receiver, case) = (&receiver, format!("{content_type} in {encoding}"));
            scope.spawn(move || {
                assert_eq!(deliver(receiver, content_type, encoding, body), *status, "{case}");
            });
        }
    });
    let peak_bytes = receiver.process.peak_memory_bytes();
    assert!(peak_bytes < SMALL_BUDGET_BYTES, "it took {peak_bytes} bytes");
}
