//! The spans of one OTLP request, which can be split in half until it is small enough.

use std::ops::Range;

use crate::follower::{ExportedTrace, halve};

pub struct Request<'a>(Vec<(&'a ExportedTrace, Range<usize>)>);

impl<'a> Request<'a> {
    pub fn of(traces: &'a [ExportedTrace]) -> Self {
        Self(traces.iter().map(|trace| (trace, trace.spans())).collect())
    }

    /// Encodes the request. In protobuf, the concatenation of requests is itself a valid request.
    pub fn encode(&self) -> Vec<u8> {
        let mut body = Vec::new();
        for (trace, spans) in &self.0 {
            body.append(&mut trace.encode_with_doubts(spans.clone()));
        }
        body
    }

    /// Splits between traces if there are several, and otherwise between spans. Returns `None` for
    /// a single span.
    pub fn halve(&self) -> Option<[Self; 2]> {
        match &self.0[..] {
            [(trace, spans)] => Some(halve(spans)?.map(|half| Self(vec![(*trace, half)]))),
            traces => Some(halve(&(0..traces.len()))?.map(|half| Self(traces[half].to_vec()))),
        }
    }

    pub fn trace_ids(&self) -> Vec<&str> {
        self.0.iter().map(|(trace, _)| trace.id.as_str()).collect()
    }

    pub fn span_count(&self) -> u64 {
        self.0.iter().map(|(_, spans)| spans.len() as u64).sum()
    }
}
