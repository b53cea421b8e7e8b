//! The record of the spans that a backend has rejected.

use etg_store::{CheckpointLog, StoreError};
use serde::Serialize;
use tracing::error;

use crate::unavailable::retry_while_unavailable;

/// A report lists so many traces at most, which makes it one block of a disk.
const TRACES_PER_REPORT_MAX: usize = 200;

#[derive(Serialize)]
struct Report {
    rejected_spans: u64,
    reason: String,
    traces: Vec<String>,
}

/// The rejections that are not yet in the store. Consecutive ones for one reason share a report.
#[derive(Default)]
pub struct Rejections(Vec<Report>);

pub fn describe(spans: u64, traces: &[impl AsRef<str>], reason: &str) -> String {
    let traces = match traces {
        [id] => format!("trace {}", id.as_ref()),
        _ => format!("{} traces", traces.len()),
    };
    // Of the reports of one request, only the first has the number.
    let spans = if spans == 0 { "some".into() } else { spans.to_string() };
    format!("the receiver rejected {spans} spans of {traces}: {reason}")
}

impl Rejections {
    pub fn add(&mut self, mut spans: u64, traces: &[String], reason: &str) {
        for id in traces {
            let fits = |it: &Report| it.reason == reason && it.traces.len() < TRACES_PER_REPORT_MAX;
            if !self.0.last().is_some_and(fits) {
                self.0.push(Report {
                    rejected_spans: 0,
                    reason: reason.into(),
                    traces: Vec::new(),
                });
            }
            let report = self.0.last_mut().expect("there is a report");
            report.rejected_spans += std::mem::take(&mut spans);
            report.traces.push(id.clone());
        }
    }

    /// Moves all of `other` here.
    pub fn take_over(&mut self, other: &mut Self) {
        for Report { rejected_spans, reason, traces } in other.0.drain(..) {
            self.add(rejected_spans, &traces, &reason);
        }
    }

    /// Makes the reports durable, which must happen before a checkpoint passes their spans.
    pub async fn save(&mut self, log: &CheckpointLog) -> Result<(), StoreError> {
        for report in self.0.drain(..) {
            let object =
                retry_while_unavailable(async || log.record_rejection(&report).await).await?;
            let what = describe(report.rejected_spans, &report.traces, &report.reason);
            error!("{what}; recorded in the store as {object}");
        }
        Ok(())
    }
}
