//! The spans of one request, which can be cut in two until it fits.

use std::ops::Range;

use etg_core::Format;

use crate::follower::{Found, halve};

pub struct Request<'a>(Vec<(&'a Found, Range<usize>)>);

impl<'a> Request<'a> {
    pub fn of(traces: &'a [Found]) -> Self {
        Self(traces.iter().map(|trace| (trace, trace.spans())).collect())
    }

    /// In protobuf, requests that are joined end to end are a request.
    pub fn encode(&self) -> Vec<u8> {
        let mut body = Vec::new();
        for (trace, spans) in &self.0 {
            body.append(&mut trace.encode(spans.clone(), Format::OtlpProto));
        }
        body
    }

    /// Cuts between traces if it can, and else between spans. A single span has no halves.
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
