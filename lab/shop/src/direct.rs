//! `etg-lab shop --direct`: the shop's SDKs send straight to the receiver of `etg up`.
//!
//! There is no topic to read back here, so the output is held against the shop's record alone. Every
//! span that ended must have arrived, unless its process crashed afterwards. Such a span counts as
//! having arrived if, and only if, `etg` has output it.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};
use etg_harness::free_address;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::trace::v1::status::StatusCode;
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span, Status};

use crate::capture::Batch;
use crate::orders::Load;
use crate::record::{EndedSpan, Record};
use crate::report::Report;
use crate::sampler::Sampler;
use crate::services::{Export, Protocol, Shop};
use crate::traces;

/// Runs the shop and the program `etg`, whose `etg up` gets `flags`, and judges the output.
pub fn measure(load: &Load, protocol: Protocol, etg: &Path, flags: &[String]) -> Result<Report> {
    let (folder, address) = (tempfile::tempdir()?, free_address()?);
    let listen = vec![format!("--listen-otlp={address}")];
    let sampler = Sampler::start(etg, listen, flags, folder.path())?;
    let export = Export { endpoint: format!("http://{address}"), protocol, is_traces_only: false };
    let shop = Shop::open(export, folder.path())?;
    let record = shop.serve(&load.orders())?;
    ensure!(record.crashes > 0, "the shipping service was meant to crash, and did not");

    let certain = arrivals(&record, &BTreeSet::new())?;
    let certain = traces::group(&certain);
    let failing = certain.iter().filter(|(_, trace)| trace.first_error().is_some());
    let output = sampler.await_spans(failing.map(|(id, trace)| (id.clone(), trace.span_ids())))?;

    let pieces = output.traces.iter().chain(&output.late_records);
    let batches = arrivals(&record, &pieces.flat_map(|piece| &piece.span_ids).collect())?;
    Ok(Report::new(&traces::group(&batches), Some(&record), &output))
}

/// The spans of the record that have reached the receiver, each as a batch that arrived when the span
/// ended. A wait therefore includes the time for which the SDK kept the span.
fn arrivals(record: &Record, output_span_ids: &BTreeSet<&String>) -> Result<Vec<Batch>> {
    let mut batches = Vec::new();
    for (trace_id, trace) in &record.traces {
        for (span_id, span) in &trace.spans {
            if !span.process_crashed || output_span_ids.contains(span_id) {
                batches.push(batch_of(trace_id, span_id, span)?);
            }
        }
    }
    batches.sort_by_key(|batch| batch.arrival);
    Ok(batches)
}

fn batch_of(trace_id: &str, span_id: &str, ended: &EndedSpan) -> Result<Batch> {
    let error = Status { code: StatusCode::Error.into(), ..Status::default() };
    let spans = vec![Span {
        trace_id: const_hex::decode(trace_id)?,
        span_id: const_hex::decode(span_id)?,
        status: ended.is_error.then_some(error),
        ..Span::default()
    }];
    let scope_spans = vec![ScopeSpans { spans, ..ScopeSpans::default() }];
    let resource_spans = vec![ResourceSpans { scope_spans, ..ResourceSpans::default() }];
    Ok(Batch { arrival: ended.at, request: ExportTraceServiceRequest { resource_spans } })
}
