//! What collectors and assemblers make of a log of requests when nodes fail, or when spans come late.

mod lookback;
mod takeover;

use std::time::{Duration, SystemTime};

use etg_harness::RECEIVER;
use etg_otlp::ExportTraceServiceRequest;
use etg_otlp::proto::trace::v1::{ResourceSpans, ScopeSpans, Span};
use prost::Message;

use crate::harness::{Process, World, wait_for};
use crate::hold::exception;

const LOG_FULL: &str = "has reached its size limit";

/// A cluster with one receiver and a reach of 1 s, and a reader that follows its output.
struct Shop<'a> {
    world: &'a World,
    up: Process,
    follower: Process,
    client: reqwest::blocking::Client,
    url: String,
    markers: u128,
}

impl<'a> Shop<'a> {
    fn start(world: &'a World, flags: &str) -> Self {
        let usual = "--store store --run-dir run --listen-otlp 127.0.0.1:0 --reach-time 1s";
        let mut up = world.etg(&format!("up {usual} {flags}"));
        up.runs_until("nodes.json", || world.path("run/nodes.json").exists());
        let receiver = world.nodes().into_iter().find(|node| node.role == RECEIVER).unwrap();
        let url = format!("http://{}/v1/traces", receiver.addr);
        let client = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
        let follower = world.etg("cat --store store --format otlp-json --follow");
        Self { world, up, follower, client, url, markers: 0 }
    }

    /// Sends one request until it is acknowledged. Only a full log is no reason to try again.
    fn send(&self, spans: &[Span]) {
        let scope_spans = vec![ScopeSpans { spans: spans.into(), ..ScopeSpans::default() }];
        let resource_spans = vec![ResourceSpans { scope_spans, ..ResourceSpans::default() }];
        let body = ExportTraceServiceRequest { resource_spans }.encode_to_vec();
        wait_for("an acknowledgement", || {
            let request =
                self.client.post(&self.url).header("content-type", "application/x-protobuf");
            let reply = request.body(body.clone()).send().ok()?;
            let (is_success, text) = (reply.status().is_success(), reply.text().ok()?);
            assert!(!text.contains(LOG_FULL), "a request was refused as the log is full");
            is_success.then_some(())
        });
    }

    /// Sends a failing trace, and waits for it. At least a reach has then passed by the cluster's clock.
    fn await_marker(&mut self) {
        self.markers += 1;
        let trace = 1 << 100 | self.markers;
        self.send(&[ending_now(exception(trace))]);
        let follower = &self.follower;
        let is_out =
            || String::from_utf8_lossy(&follower.stdout()).contains(&format!("{trace:032x}"));
        self.up.runs_until("the marker", is_out);
    }
}

/// `span` as an SDK would have timed it.
fn ending_now(span: Span) -> Span {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap();
    let [start, end] = [now - Duration::from_millis(10), now].map(|it| it.as_nanos() as u64);
    Span { start_time_unix_nano: start, end_time_unix_nano: end, ..span }
}
