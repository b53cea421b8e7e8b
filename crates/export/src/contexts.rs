//! Lets the spans of one OTLP request share their contexts, that is, their resources and scopes.
//!
//! A usual resource is larger than a span, and a trace goes back and forth between its services. So a request has its spans
//! grouped by their contexts, which saves the backend and the network nearly half of the bytes.
//!
//! One record can also have thousands of traces under a resource of megabytes. [`SharedSize`] counts such a *large* context
//! once, so that a batch takes as many such traces as fit into a request. Otherwise they would take gigabytes, and all later
//! traces would wait.

use std::collections::HashSet;
use std::ops::Range;

use etg_otlp::StoredSpan;

use crate::content::LARGE_CONTEXT_BYTES;
use crate::trace::ExportedTrace;

/// Appends these ranges of spans to a `request` for an OTLP endpoint. The spans of one context keep their order.
pub fn encode<'a>(
    parts: impl IntoIterator<Item = (&'a ExportedTrace, Range<usize>)>,
    request: &mut Vec<u8>,
) {
    let (mut spans, mut order) = (Vec::new(), Vec::new());
    for (trace, range) in parts {
        // Only lines depend on their trace's encoder, and those have no context.
        let is_whole_item = |span: &StoredSpan<'a>| {
            let Some([_, resource, scope]) = span.context_identity() else { return true };
            // A trace's doubts become part of its resources.
            order.push((trace.doubts.0, resource.0, scope.0, spans.len() as u32));
            spans.push((trace, *span));
            false
        };
        let items = Vec::from_iter(trace.content.get(range).filter(is_whole_item));
        if !items.is_empty() {
            trace.encode_with_doubts(items.into_iter(), request);
        }
    }
    order.sort_unstable();
    for run in order.chunk_by(|a, b| a.0 == b.0) {
        let trace = spans[run[0].3 as usize].0;
        trace.encode_with_doubts(run.iter().map(|it| spans[it.3 as usize].1), request);
    }
}

/// The large contexts of the traces that are to be [encoded](encode) together, all of which must be kept meanwhile.
#[derive(Default)]
pub struct SharedSize {
    /// Each with the doubts of its traces.
    known: HashSet<(u32, [(usize, usize); 3])>,
    /// The size of the largest.
    pub largest_bytes: usize,
}

impl SharedSize {
    /// Returns at least about how many bytes `trace` adds to the request.
    pub fn add(&mut self, trace: &ExportedTrace) -> usize {
        let mut added_bytes = trace.content.whole_bytes();
        let spans = if trace.content.has_large_context() { trace.spans() } else { 0..0 };
        for identity in trace.content.get(spans).filter_map(|it| it.context_identity()) {
            let bytes = identity.iter().map(|it| it.1).sum();
            if bytes > LARGE_CONTEXT_BYTES && !self.known.insert((trace.doubts.0, identity)) {
                added_bytes -= bytes;
            }
            self.largest_bytes = self.largest_bytes.max(bytes);
        }
        added_bytes
    }
}
