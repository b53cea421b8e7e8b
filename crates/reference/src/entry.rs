//! What a stream consists of, independent of its encoding.

use crate::line::{Digest, TraceId, digest};

/// The properties of a span that the expected answer depends on.
pub(crate) struct Span<'a> {
    pub trace_id: TraceId,
    pub start: u64,
    /// Always false if no rules were given.
    pub is_error: bool,
    /// The span's own bytes, all of which the output must preserve.
    pub bytes: &'a [u8],
    /// A digest of the request, resource and scope around an OTLP span.
    pub context: Digest,
}

impl Span<'_> {
    pub fn digest(&self) -> Digest {
        let sent = etg_conventions::without_stamped(self.bytes);
        (u128::from_le_bytes(digest(sent)) ^ u128::from_le_bytes(self.context)).to_le_bytes()
    }
}

pub(crate) enum Entry<'a> {
    Span(Span<'a>),
    /// A line, a whole record or one span of a record.
    Malformed,
    /// An empty line or record.
    Padding,
}
