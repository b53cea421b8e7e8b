//! A cluster that receives OTLP, and a sender for it.

use std::time::Duration;

use etg_harness::free_address;
use etg_otlp::ExportTraceServiceRequest;
use etg_otlp::proto::trace::v1::{ResourceSpans, ScopeSpans, Span};
use prost::Message;

use super::{Process, World, wait_for};

/// Sends OTLP over HTTP to one address, where a receiver may or may not be listening.
pub struct Sender {
    pub address: String,
    agent: ureq::Agent,
}

impl Sender {
    pub fn new() -> Self {
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let agent = config.timeout_global(Some(Duration::from_secs(10))).build().into();
        Self { address: free_address().unwrap(), agent }
    }

    /// Sends one request, and returns whether it was acknowledged.
    pub fn try_send(&self, spans: &[Span]) -> bool {
        self.post(spans) == Some(200)
    }

    /// Sends one request until it is acknowledged or refused as too large, and returns whether it was acknowledged.
    #[track_caller]
    pub fn send_unless_too_large(&self, spans: &[Span]) -> bool {
        wait_for("a final answer", || self.post(spans).filter(|it| [200, 413].contains(it))) == 200
    }

    /// Sends one request, and returns the status of its answer.
    fn post(&self, spans: &[Span]) -> Option<u16> {
        let scope_spans = vec![ScopeSpans { spans: spans.into(), ..ScopeSpans::default() }];
        let resource_spans = vec![ResourceSpans { scope_spans, ..ResourceSpans::default() }];
        self.post_encoded(&ExportTraceServiceRequest { resource_spans }.encode_to_vec())
    }

    /// Sends a request in protobuf until it is acknowledged.
    #[track_caller]
    pub fn send_encoded(&self, request: &[u8]) {
        wait_for("an acknowledgement", || self.post_encoded(request).filter(|&it| it == 200));
    }

    fn post_encoded(&self, body: &[u8]) -> Option<u16> {
        let post = self.agent.post(format!("http://{}/v1/traces", self.address));
        post.content_type("application/x-protobuf").send(body).ok().map(|it| it.status().as_u16())
    }

    /// Sends one request until it is acknowledged.
    #[track_caller]
    pub fn send(&self, spans: &[Span]) {
        wait_for("an acknowledgement", || self.try_send(spans).then_some(()));
    }
}

impl World {
    /// Starts `etg up` with a receiver for `sender`, and with one node of each other kind.
    pub fn up_receiving(&self, sender: &Sender, flags: &str) -> Process {
        let (address, nodes) = (&sender.address, "--collectors 1 --assemblers 1");
        self.etg(&format!("up --store store --listen-otlp {address} {nodes} {flags}"))
    }
}
