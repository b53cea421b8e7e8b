//! Runs the OpenTelemetry Collector's `tail_sampling` processor, and notes what it exports and when.
//!
//! The Collector gets the best conditions that it can have. It is a single process, so that nothing
//! has to be routed by trace ID. It receives the spans directly, without a broker. And it has room for
//! every trace of a capture, so that it evicts none and remembers every decision.
//!
//! The processor decides on a trace `decision_wait` after its first span. If it keeps the trace, it
//! passes each later span on as it comes. The first export of a trace is therefore judged as the trace,
//! and all further ones as its late records.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use etg_harness::{Daemon, free_port, start_otelcol};
use etg_traffic::Endpoint;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use prost::Message;

use crate::capture::{now, spans_of, take_request};
use crate::sampler::{Output, Printed};
use crate::traces::hex;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The processor decides once a second, and a busy machine may delay it further.
const LAST_DECISION_MARGIN: Duration = Duration::from_secs(10);

/// A running Collector that keeps the traces with an error.
pub struct TailSampler {
    _collector: Daemon,
    endpoint: Endpoint,
    decision_wait: Duration,
    /// Dropping it makes the reader return.
    keep_reading: Sender<()>,
    reader: JoinHandle<Result<Output>>,
}

impl TailSampler {
    /// Starts it with its files in `folder`, and waits until it listens.
    pub fn start(decision_wait: Duration, folder: &Path) -> Result<Self> {
        let (port, exported) = (free_port()?, folder.join("exported.binpb"));
        let config = format!(
            r#"
            receivers:
              otlp:
                protocols:
                  http: {{endpoint: "127.0.0.1:{port}"}}
            processors:
              tail_sampling:
                decision_wait: {wait_ms}ms
                num_traces: 1000000
                policies:
                  - {{name: status, type: status_code, status_code: {{status_codes: [ERROR]}}}}
                  - {{name: flag, type: boolean_attribute, boolean_attribute: {{key: error, value: true}}}}
                  - {{name: text, type: string_attribute, string_attribute: {{key: error, values: ["true", "1"]}}}}
            exporters:
              file: {{path: "{path}", format: proto, flush_interval: 10ms}}
            service:
              pipelines: {{traces: {{receivers: [otlp], processors: [tail_sampling], exporters: [file]}}}}
              telemetry: {{metrics: {{level: none}}}}
            "#,
            wait_ms = decision_wait.as_millis(),
            path = exported.display(),
        );
        let _collector = start_otelcol(&config, &folder.join("otelcol"))?;
        let (file, (keep_reading, stop)) = (File::open(exported)?, mpsc::channel());
        Ok(Self {
            _collector,
            endpoint: Endpoint::new(&format!("http://127.0.0.1:{port}")),
            decision_wait,
            keep_reading,
            reader: thread::spawn(move || follow_exports(file, &stop)),
        })
    }

    /// When this returns, the Collector has accepted the request.
    pub fn send(&self, request: &ExportTraceServiceRequest) -> Result<()> {
        self.endpoint.send_merged([&request.encode_to_vec()[..]])
    }

    /// Waits for the last decision, and returns all that was exported.
    pub fn finish(self) -> Result<Output> {
        thread::sleep(self.decision_wait + LAST_DECISION_MARGIN);
        drop(self.keep_reading);
        self.reader.join().expect("reading does not panic")
    }
}

/// Reads the requests that the `file` exporter appends to `file`, until the sender of `stop` is dropped.
fn follow_exports(mut file: File, stop: &Receiver<()>) -> Result<Output> {
    let (mut output, mut seen, mut unread) = (Output::default(), BTreeSet::new(), Vec::new());
    while stop.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        file.read_to_end(&mut unread)?;
        let (at, mut rest) = (now(), &unread[..]);
        while starts_with_whole_request(rest) {
            let mut traces = BTreeMap::<_, Vec<_>>::new();
            for span in spans_of(&take_request(&mut rest)?) {
                traces.entry(hex(&span.trace_id)).or_default().push(hex(&span.span_id));
            }
            for (trace_id, span_ids) in traces {
                let is_first = seen.insert(trace_id.clone());
                let pieces = if is_first { &mut output.traces } else { &mut output.late_records };
                pieces.push(Printed { at, trace_id, span_ids });
            }
        }
        unread = rest.to_vec();
    }
    Ok(output)
}

fn starts_with_whole_request(bytes: &[u8]) -> bool {
    let split = bytes.split_first_chunk();
    split.is_some_and(|(length, rest)| u32::from_be_bytes(*length) as usize <= rest.len())
}
