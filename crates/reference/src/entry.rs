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
    /// Whether it is too large to be output as it is.
    pub is_giant: bool,
}

impl Span<'_> {
    /// A hash of all that the output must preserve.
    pub fn digest(&self) -> Digest {
        self.digest_with(self.bytes).to_le_bytes()
    }

    /// A hash that copies share. It leaves out the attributes that a receiver has added, as a retry may have got others.
    pub fn copy_hash(&self) -> u64 {
        self.digest_with(etg_conventions::without_stamped(self.bytes)) as u64
    }

    fn digest_with(&self, bytes: &[u8]) -> u128 {
        u128::from_le_bytes(digest(bytes)) ^ u128::from_le_bytes(self.context)
    }
}

pub(crate) enum Entry<'a> {
    Span(Span<'a>),
    /// A line, a whole record or one span of a record.
    Malformed,
    /// An empty line or record.
    Padding,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_that_has_lost_an_added_attribute_differs_but_is_still_a_copy() {
        let added = [&b"error=true"[..], etg_conventions::STAMP].concat();
        let stamped = [b"sent", &added[..], &[added.len() as u8 + 1]].concat();
        let [with, without] = [&stamped[..], b"sent"].map(|bytes| Span {
            trace_id: TraceId([0; 32]),
            start: 0,
            is_error: false,
            bytes,
            context: Digest::default(),
            is_giant: false,
        });
        assert_ne!(with.digest(), without.digest());
        assert_eq!(with.copy_hash(), without.copy_hash());
    }
}
