//! Lets the traces of one OTLP request share their large contexts, that is, their resources and scopes.
//!
//! One record can have thousands of traces under a resource of megabytes. Repeating that for each trace would take gigabytes,
//! and all later traces would wait. So a request has the spans with a large context at its end, grouped by that context.
//! [`SharedSize`] counts the bytes in the same way, so that a batch takes as many such traces as fit into a request.

use std::collections::HashSet;
use std::ops::Range;

use etg_core::Doubts;
use etg_otlp::StoredSpan;

use crate::trace::ExportedTrace;

/// A smaller context is repeated for each trace.
const LARGE_BYTES: usize = 4 << 10;

/// Tells large contexts apart. A trace's doubts become part of its resources.
type Key = (String, [(usize, usize); 3]);

/// `None` unless the context of `span` is large.
fn key(span: &StoredSpan<'_>, doubts: Doubts) -> Option<Key> {
    let identity = span.context_identity().filter(|_| context_bytes(span) > LARGE_BYTES)?;
    Some((doubts.names(), identity))
}

fn context_bytes(span: &StoredSpan<'_>) -> usize {
    span.context.iter().flatten().map(|fields| fields.len()).sum()
}

/// Appends these ranges of spans to a `request` for an OTLP endpoint.
pub fn encode<'a>(
    parts: impl IntoIterator<Item = (&'a ExportedTrace, Range<usize>)>,
    request: &mut Vec<u8>,
) {
    let mut large = Vec::new();
    for (trace, spans) in parts {
        let is_small = |span: &StoredSpan<'a>| {
            let Some(key) = key(span, trace.doubts) else { return true };
            large.push((key, trace, *span));
            false
        };
        trace.encode_with_doubts(trace.content.get(spans).filter(is_small), request);
    }
    large.sort_by(|a, b| a.0.cmp(&b.0));
    // Only lines depend on their trace's encoder, and those have no context.
    for run in large.chunk_by(|a, b| a.1.doubts == b.1.doubts) {
        run[0].1.encode_with_doubts(run.iter().map(|it| it.2), request);
    }
}

/// The large contexts of the traces that are to be [encoded](encode) together, all of which must be kept meanwhile.
#[derive(Default)]
pub struct SharedSize(HashSet<Key>);

impl SharedSize {
    /// Returns about how many bytes `trace` adds to the request.
    pub fn add(&mut self, trace: &ExportedTrace) -> usize {
        let is_known =
            |span: &StoredSpan<'_>| key(span, trace.doubts).is_some_and(|it| !self.0.insert(it));
        let shared: usize =
            trace.content.get(trace.spans()).filter(is_known).map(|it| context_bytes(&it)).sum();
        trace.content.whole_bytes() - shared
    }
}
