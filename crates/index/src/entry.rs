//! One entry of an index.

use etg_core::BlockEntry;
use etg_span::TraceKey;
use etg_stream::{Position, StreamId};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// Something in a stream that bears on one trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    /// The trace.
    pub key: TraceKey,
    /// What it is.
    pub hash: EntryHash,
}

/// The kinds of [`Entry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryKind {
    /// A span of the trace.
    Span,
    /// A consumer, often of another trace, has taken the message that a span of this trace has sent.
    Link,
    /// A span of the trace that cannot be decoded, or what was cut off one that is too long. It is never an error and is never output.
    Undecodable,
}

/// An [`EntryKind`] in the lowest two bits, and a hash in the others. Two spans of one trace have the same
/// hash if they are copies, that is, identical with their resource and scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryHash(pub u64);

impl EntryHash {
    const KIND_BITS: u64 = 3;
    pub(super) const UNDECODABLE: Self = Self(EntryKind::Undecodable as u64);
    pub(super) const SHORTENED: Self = Self(Self::UNDECODABLE.0 + Self::KIND_BITS + 1);

    /// The hash of a `Span` message, before any of its context is [added](Self::within).
    #[inline]
    pub(super) fn of_span(span: &[u8]) -> Self {
        Self(XxHash3_64::oneshot(etg_conventions::without_stamped(span)) & !Self::KIND_BITS)
    }

    /// The hash of this span inside a message whose other fields have the hash `context`.
    #[inline]
    pub(super) fn within(self, context: u64) -> Self {
        let mixed = (self.0 ^ context).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32);
        if self.kind() == EntryKind::Span { Self(mixed & !Self::KIND_BITS) } else { self }
    }

    /// The hash of the line at `position` of `stream`. Identical lines are different spans, so only the place counts. It
    /// does not depend on the block, as the stand-in for a lost plan lists the same lines in other blocks.
    #[inline]
    pub fn of_line(stream: StreamId, position: Position) -> Self {
        Self::of_span([position.0, stream.0.into()].map(u64::to_le_bytes).as_flattened())
    }

    /// What the index of a block has for its line number `line`, as it does not know its positions.
    #[inline]
    pub(super) fn of_unplaced_line(line: u32) -> Self {
        Self(u64::from(line) << Self::KIND_BITS.count_ones())
    }

    /// The [hash of a line](Self::of_line), given what the index of its `block` has for it.
    #[inline]
    pub fn placed_in(self, block: &BlockEntry) -> Self {
        let line = self.0 >> Self::KIND_BITS.count_ones();
        Self::of_line(block.indexed.block.stream, block.first + line)
    }

    /// The hash of a link to the span with this ID.
    pub fn of_link(span_id: [u8; 8]) -> Self {
        Self(Self::of_span(&span_id).0 | EntryKind::Link as u64)
    }

    /// What kind of entry it is of.
    #[inline]
    pub fn kind(self) -> EntryKind {
        match self.0 & Self::KIND_BITS {
            0 => EntryKind::Span,
            1 => EntryKind::Link,
            _ => EntryKind::Undecodable,
        }
    }
}

impl Entry {
    /// The size of the encoding.
    pub const BYTES: usize = 16;

    /// The encoding that nodes and the log of requests use.
    #[inline]
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        (u128::from(self.hash.0) << 64 | u128::from(self.key.0)).to_le_bytes()
    }

    /// The inverse of [`Self::to_bytes`].
    #[inline]
    pub fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        let words = u128::from_le_bytes(bytes);
        Self { key: TraceKey(words as u64), hash: EntryHash((words >> 64) as u64) }
    }
}
