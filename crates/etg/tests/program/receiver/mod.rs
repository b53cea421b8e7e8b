//! `etg receiver`, as its clients see it.

mod access;
mod cancelled;
mod connections;
mod hostile;
mod idle_http2;
mod input;
mod lifecycle;
mod pressure;
mod protocols;
mod strangers;
mod turnover;

use std::io::Write;

use etg_core::ReceiverReport;
use etg_harness::free_address;
use etg_log::Log;
use etg_store::Location;
use opentelemetry_proto::tonic::collector::trace::v1::trace_service_client::TraceServiceClient;
use opentelemetry_proto::tonic::collector::trace::v1::{
    ExportTraceServiceRequest, ExportTraceServiceResponse,
};
use opentelemetry_proto::tonic::trace::v1::status::StatusCode;
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span, Status};
use prost::Message;
use reqwest::blocking::{Client, RequestBuilder, Response};

use crate::harness::{Process, World, http_get, wait_for};

const PROTOBUF: &str = "application/x-protobuf";
const JSON: &str = "application/json";
/// The flags for TLS with the certificates that `etg certs tls` makes.
pub const TLS_FLAGS: &str = "--otlp-cert tls/tls.crt --otlp-key tls/tls.key";

/// A receiver with a store of its own, and no other nodes.
pub struct Receiver {
    process: Process,
    address: String,
    pub metrics_address: String,
}

impl Receiver {
    /// Makes the store if there is none, and waits until the receiver is ready.
    pub fn start(world: &World, flags: &str) -> Self {
        world.etg("init --store store --request-log --reach-time 1s").succeeds();
        Self::start_at(world, free_address().unwrap(), flags)
    }

    fn start_at(world: &World, address: String, flags: &str) -> Self {
        Self::launch(world, address, flags, |_| {})
    }

    /// Leaves it to `prepare` to make the store, for which the receiver waits.
    fn start_with(world: &World, flags: &str, prepare: impl FnOnce(&Process)) -> Self {
        Self::launch(world, free_address().unwrap(), flags, prepare)
    }

    fn launch(world: &World, address: String, flags: &str, prepare: impl FnOnce(&Process)) -> Self {
        let metrics_address = free_address().unwrap();
        let mut process = world.etg(&format!(
            "receiver --store store --listen-otlp {address} --metrics {metrics_address} {flags}"
        ));
        prepare(&process);
        process.runs_until("readiness", || {
            http_get(&metrics_address, "/readyz").is_some_and(|(status, _)| status == 200)
        });
        Self { process, address, metrics_address }
    }

    pub fn metrics(&self) -> String {
        http_get(&self.metrics_address, "/metrics").unwrap().1
    }

    /// The value of the first series whose name and labels begin with `series`.
    fn metric(&self, series: &str) -> f64 {
        let page = self.metrics();
        let line = page.lines().find(|line| line.starts_with(series)).expect(series);
        line.rsplit(' ').next().unwrap().parse().unwrap()
    }

    /// A request over HTTP/1.1, on a connection of its own.
    fn request(&self, path: &str, content_type: &str) -> RequestBuilder {
        let client = Client::builder().no_proxy().timeout(None).build().unwrap();
        client.post(format!("http://{}{path}", self.address)).header("content-type", content_type)
    }

    fn post(&self, content_type: &str, encoding: &str, body: Vec<u8>) -> Response {
        let request = self.request("/v1/traces", content_type);
        request.header("content-encoding", encoding).body(body).send().unwrap()
    }

    fn export_by_grpc(&self, spans: Vec<Span>) -> tonic::Result<ExportTraceServiceResponse> {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client = TraceServiceClient::connect(format!("http://{}", self.address)).await;
            client.unwrap().export(request(spans)).await.map(tonic::Response::into_inner)
        })
    }
}

/// Waits for a report in the log that `is_wanted`.
fn await_report(world: &World, is_wanted: impl Fn(&ReceiverReport) -> bool) -> ReceiverReport {
    let log = Log::open(&Location::Folder(world.path("store/log"))).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    wait_for("a report", || runtime.block_on(log.reports()).unwrap().into_iter().find(&is_wanted))
}

/// A frame of HTTP/2.
fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// An error span that is the whole of trace number `trace`.
fn failure(trace: u128) -> Span {
    Span {
        trace_id: trace.to_be_bytes().into(),
        span_id: vec![1; 8],
        name: "pay".into(),
        start_time_unix_nano: 1,
        end_time_unix_nano: 2,
        status: Some(Status { code: StatusCode::Error.into(), ..Status::default() }),
        ..Span::default()
    }
}

/// The same, with a name of `bytes` bytes.
fn large_failure(trace: u128, bytes: usize) -> Span {
    Span { name: "x".repeat(bytes), ..failure(trace) }
}

fn request(spans: Vec<Span>) -> ExportTraceServiceRequest {
    let scope_spans = vec![ScopeSpans { spans, ..ScopeSpans::default() }];
    let resource_spans = vec![ResourceSpans { scope_spans, ..ResourceSpans::default() }];
    ExportTraceServiceRequest { resource_spans }
}

fn protobuf(span: Span) -> Vec<u8> {
    request(vec![span]).encode_to_vec()
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

fn zstd(bytes: &[u8]) -> Vec<u8> {
    zstd::encode_all(bytes, 3).unwrap()
}

/// Runs a cluster over all that the log holds, and returns the traces that it outputs, by trace ID.
fn output(world: &World) -> Vec<ExportTraceServiceRequest> {
    let flags = "--store store --request-log --reach-time 1s --run-dir run --stop-at-end";
    world.etg(&format!("up {flags} --collectors 1")).succeeds();
    let output = world.etg("cat --store store --format otlp-json").succeeds().stdout();
    let traces = serde_json::Deserializer::from_slice(&output).into_iter().map(Result::unwrap);
    let mut traces: Vec<_> = traces.collect();
    traces.sort_by_key(trace_number);
    traces
}

fn trace_number(trace: &ExportTraceServiceRequest) -> u128 {
    let id = &trace.resource_spans[0].scope_spans[0].spans[0].trace_id;
    u128::from_be_bytes(id[..].try_into().unwrap())
}

fn output_numbers(world: &World) -> Vec<u128> {
    output(world).iter().map(trace_number).collect()
}
