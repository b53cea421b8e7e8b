//! Requests that would harm other senders, or that the receiver cannot take as they are.

use std::io::{Read, Write};
use std::net::TcpStream;

use opentelemetry_proto::tonic::collector::trace::v1::trace_service_client::TraceServiceClient;
use prost::Message;
use reqwest::blocking::Client;
use serde_json::{Value, json};

use super::{
    JSON, PROTOBUF, Receiver, failure, gzip, large_failure, output_numbers, protobuf, request,
};
use crate::harness::World;

/// `count` spans of `span_bytes`, under a resource or a scope of `context_bytes`.
fn batch(count: u128, span_bytes: usize, context_bytes: usize, is_scope: bool) -> Vec<u8> {
    let mut batch = request(Vec::from_iter((1..=count).map(|it| large_failure(it, span_bytes))));
    let (resource, text) = (&mut batch.resource_spans[0], "x".repeat(context_bytes));
    *(if is_scope { &mut resource.scope_spans[0].schema_url } else { &mut resource.schema_url }) =
        text;
    gzip(&batch.encode_to_vec())
}

#[test]
fn a_request_that_expands_too_much_is_refused_and_the_largest_usual_batches_are_not() {
    let world = World::new(0);
    let receiver = Receiver::start(&world, "");
    for (count, context_bytes, is_scope) in [(4000, 500_000, false), (100_000, 8_000_000, true)] {
        let reply = receiver.post(PROTOBUF, "gzip", batch(count, 0, context_bytes, is_scope));
        assert_eq!(reply.status(), 413);
        let message = tonic_types::Status::decode(reply.bytes().unwrap()).unwrap().message;
        assert!(message.contains("128 MiB") && message.contains("smaller batches"), "{message}");
    }
    assert_eq!(receiver.metric("etg_receiver_appended_bytes_total"), 0.0);
    let usual = [(8192, 600, 15_000), (27_000, 550, 4000), (1, 16_000_000, 700_000)];
    for (count, span_bytes, context_bytes) in usual {
        let reply = receiver.post(PROTOBUF, "gzip", batch(count, span_bytes, context_bytes, false));
        assert_eq!(reply.status(), 200, "{count} spans");
    }
}

/// A Java class path makes a resource of this size, and a Collector's batches are full once it has a backlog.
#[test]
fn a_full_batch_under_a_long_command_line_is_accepted() {
    let world = World::new(0);
    let receiver = Receiver::start(&world, "");
    for (count, context_bytes, is_scope) in [(8192, 20_000, false), (16_384, 100_000, true)] {
        let reply = receiver.post(PROTOBUF, "gzip", batch(count, 100, context_bytes, is_scope));
        assert_eq!(reply.status(), 200, "{count} spans");
    }
}

#[test]
fn a_resource_that_is_scattered_into_countless_fields_is_refused() {
    let world = World::new(0);
    let receiver = Receiver::start(&world, "");
    let scattered = |count: usize| {
        let spans =
            request(Vec::from_iter((1..=30).map(failure))).resource_spans[0].encode_to_vec();
        // An empty scope and an unknown field take turns, so that each field is copied by itself.
        let (resource, mut body) = ([[0x12, 0, 0x20, 1].repeat(count), spans].concat(), Vec::new());
        prost::encoding::bytes::encode(1, &resource, &mut body);
        gzip(&body)
    };
    assert_eq!(receiver.post(PROTOBUF, "gzip", scattered(1_900_000)).status(), 413);
    assert_eq!(receiver.post(PROTOBUF, "gzip", scattered(1000)).status(), 200);
}

#[test]
fn a_span_with_an_invalid_json_value_is_reported_and_marks_its_trace() {
    let world = World::new(0);
    let receiver = Receiver::start(&world, "");
    let post = |resource: Value, spans: Value| {
        let body =
            json!({"resourceSpans": [{"resource": resource, "scopeSpans": [{"spans": spans}]}]});
        let reply = receiver.post(JSON, "identity", body.to_string().into());
        (reply.status().as_u16(), serde_json::from_slice::<Value>(&reply.bytes().unwrap()).unwrap())
    };
    let span =
        |trace: u128, code| json!({"traceId": format!("{trace:032x}"), "status": {"code": code}});
    assert_eq!(post(json!({}), json!([span(1, json!(2)), span(2, json!(2))])), (200, json!({})));

    let (status, reply) = post(json!({}), json!([span(1, json!("ERROR"))]));
    assert_eq!((status, &reply["partialSuccess"]["rejectedSpans"]), (200, &json!("1")));
    assert!(reply.to_string().contains("`code` must be an integer, or one of STATUS_"), "{reply}");
    let (status, reply) = post(json!({"attributes": {"a": "b"}}), json!([span(3, json!(2))]));
    assert!(status == 400 && reply.to_string().contains("`attributes` must be a list"), "{reply}");

    drop(receiver);
    assert_eq!(output_numbers(&world), [1, 2]);
    let warnings = world.etg("cat --store store").succeeds().stderr();
    assert!(warnings.contains("01 is possibly incomplete: one of its spans"), "{warnings}");
    assert_eq!(warnings.lines().count(), 1, "{warnings}");
    assert_eq!(world.json("status")["counts"]["malformed"], 1);
}

/// The status of the reply to a request that is addressed to `host`, in HTTP/1.1 and in HTTP/2.
fn statuses_for(receiver: &Receiver, host: &str, content_type: &str) -> [u16; 2] {
    let address: std::net::SocketAddr = receiver.address.parse().unwrap();
    [Client::builder(), Client::builder().http2_prior_knowledge()].map(|client| {
        let client = client.no_proxy().resolve(host, address).build().unwrap();
        let post = client.post(format!("http://{host}:{}/v1/traces", address.port()));
        let post = post.header("content-type", content_type).bearer_auth("the-first-token-0123");
        post.body(protobuf(failure(1))).send().unwrap().status().as_u16()
    })
}

#[test]
fn a_web_site_cannot_send_spans_by_dns_rebinding() {
    let world = World::new(0);
    let receiver = Receiver::start(&world, "--otlp-host Proxy.example");
    for host in ["rebound.example", "127.0.0.1.example", "localhost.example", "rebound.example."] {
        assert_eq!(statuses_for(&receiver, host, PROTOBUF), [403; 2], "{host}");
    }
    // A script can claim to speak gRPC, but only in HTTP/1.1.
    let path = "/opentelemetry.proto.collector.trace.v1.TraceService/Export";
    let claim = receiver.request(path, "application/grpc").header("host", "rebound.example");
    assert_eq!(claim.send().unwrap().headers()["grpc-status"], "7");
    assert_eq!(receiver.metric("etg_receiver_appended_bytes_total"), 0.0);

    let local = ["127.0.0.1", "localhost", "a.localhost", "host.docker.internal", "sidecar"];
    for host in local.into_iter().chain(["proxy.example"]) {
        assert_eq!(statuses_for(&receiver, host, PROTOBUF), [200; 2], "{host}");
    }
    let by_ipv6 = receiver.request("/v1/traces", PROTOBUF).header("host", "[::1]:4318");
    assert_eq!(by_ipv6.send().unwrap().status(), 200);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let endpoint = tonic::transport::Endpoint::try_from(format!("http://{}", receiver.address));
        let endpoint = endpoint.unwrap().origin("http://any.example".parse().unwrap());
        let mut client = TraceServiceClient::new(endpoint.connect().await.unwrap());
        client.export(request(vec![failure(1)])).await.unwrap();
    });

    std::fs::write(world.path("token"), "the-first-token-0123").unwrap();
    let with_token = Receiver::start(&world, "--otlp-token-file token");
    assert_eq!(statuses_for(&with_token, "any.example", PROTOBUF), [200; 2]);
}

/// Opens streams and resets them at once, of which the library for HTTP/2 warns.
fn reset_streams(address: &str) {
    let frame = |kind: u8, flags: u8, stream: u32, data: &[u8]| {
        [&[0, 0, data.len() as u8, kind, flags][..], &stream.to_be_bytes(), data].concat()
    };
    // In HPACK: POST, http and the path `/`. In a reset: the code CANCEL.
    let (headers, cancel) = ([0x83, 0x86, 0x84], [0, 0, 0, 8]);
    let streams =
        (1..200).step_by(2).flat_map(|it| [frame(1, 4, it, &headers), frame(3, 0, it, &cancel)]);
    let preface = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(), frame(4, 0, 0, &[])];
    let mut socket = TcpStream::connect(address).unwrap();
    // The server may hang up at any time.
    _ = socket.write_all(&Vec::from_iter(preface.into_iter().chain(streams).flatten()));
    socket.set_read_timeout(Some(std::time::Duration::from_millis(20))).unwrap();
    _ = socket.read_to_end(&mut Vec::new());
}

#[test]
fn no_client_can_flood_the_log() {
    let (world, page) = (World::new(0), etg_harness::free_address().unwrap());
    let mut up = world.etg(&format!("up --listen-otlp 127.0.0.1:0 --page {page} --run-dir run"));
    up.runs_until("the page", || crate::harness::http_get(&page, "/readyz").is_some());
    up.runs_until("nodes.json", || world.path("run/nodes.json").exists());
    for node in world.nodes() {
        (0..100).for_each(|_| reset_streams(&node.addr));
    }
    let log = up.stderr();
    assert!(log.contains("recv_reset"), "the library no longer warns of this: {log}");
    assert!(log.lines().count() < 50, "{} lines", log.lines().count());
}
