//! The list of a block's error spans.
//!
//! A collector makes the list when it indexes the block, and the planner copies it into the next
//! plan. From then on it is durable, so no block is ever read again just to learn its errors. The
//! list stays in this packed form all the way, because in a burst there are millions of entries
//! and most readers of an entry need only its fingerprint.
//!
//! ```text
//! for each error span:  line: u32 | fingerprint: u32 | digits: u8 | the ID, two digits to a byte
//! ```

use bytes::Bytes;
use etg_span::{Fingerprint, TraceId};
use serde::{Deserialize, Serialize};

/// The error spans of one block, in the order of the stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorSpans(Bytes);

/// One entry of [`ErrorSpans`].
#[derive(Clone, Copy, Debug)]
pub struct ErrorSpan<'a> {
    /// The number of its line or record within the block, from 0.
    pub line: u32,
    /// The fingerprint of its trace ID.
    pub fingerprint: Fingerprint,
    digits: u8,
    packed_id: &'a [u8],
}

impl<'a> ErrorSpan<'a> {
    /// The size of the largest entry.
    pub const BYTES_MAX: usize = 4 + 4 + 1 + TraceId::DIGITS_MAX / 2;

    /// The ID of its trace.
    pub fn trace_id(&self) -> TraceId {
        let mut value = [0; 16];
        value[..self.packed_id.len()].copy_from_slice(self.packed_id);
        TraceId::new(u128::from_le_bytes(value), self.digits)
    }

    /// Appends an entry to a list that is being made.
    pub fn append(list: &mut Vec<u8>, line: u32, id: TraceId) {
        list.extend(line.to_le_bytes());
        list.extend(id.fingerprint().0.to_le_bytes());
        list.push(id.digits());
        list.extend(&id.value().to_le_bytes()[..usize::from(id.digits()).div_ceil(2)]);
    }

    /// Takes the first entry off `list`, unless `list` is empty or malformed.
    #[inline]
    fn take(list: &mut &'a [u8]) -> Option<Self> {
        let (line, rest) = list.split_first_chunk()?;
        let (fingerprint, rest) = rest.split_first_chunk()?;
        let (&digits, rest) = rest.split_first()?;
        let is_valid = (1..=TraceId::DIGITS_MAX).contains(&digits.into());
        let packed_id;
        (packed_id, *list) =
            rest.split_at_checked(digits.div_ceil(2).into()).filter(|_| is_valid)?;
        let fingerprint = Fingerprint(u32::from_le_bytes(*fingerprint));
        Some(Self { line: u32::from_le_bytes(*line), fingerprint, digits, packed_id })
    }
}

/// Each error span is given by its line and its trace.
impl FromIterator<(u32, TraceId)> for ErrorSpans {
    fn from_iter<I: IntoIterator<Item = (u32, TraceId)>>(errors: I) -> Self {
        let (errors, mut list) = (errors.into_iter(), Vec::new());
        list.reserve_exact(errors.size_hint().1.unwrap_or(0) * ErrorSpan::BYTES_MAX);
        errors.for_each(|(line, id)| ErrorSpan::append(&mut list, line, id));
        Self::from_packed(list)
    }
}

impl ErrorSpans {
    /// The list that [`ErrorSpan::append`] has made.
    pub fn from_packed(list: Vec<u8>) -> Self {
        Self(list.into_boxed_slice().into())
    }

    /// The memory that the list takes.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// The entries, in order.
    pub fn iter(&self) -> impl Iterator<Item = ErrorSpan<'_>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || ErrorSpan::take(&mut rest))
    }

    /// Whether this is a list of exactly `count` entries, in order, for a block of so many `lines`.
    pub(crate) fn fits(&self, lines: u64, count: u64) -> bool {
        let (mut rest, mut found, mut last_line) = (&self.0[..], 0, 0);
        while let Some(span) = ErrorSpan::take(&mut rest) {
            if !(last_line..lines).contains(&span.line.into()) {
                return false;
            }
            (found, last_line) = (found + 1, span.line.into());
        }
        rest.is_empty() && found == count
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn an_entry_keeps_its_id_and_a_truncated_list_is_refused(text in "0{0,8}[0-9a-f]{1,24}") {
            let (id, mut packed) = (TraceId::parse(text.as_bytes()).unwrap(), Vec::new());
            ErrorSpan::append(&mut packed, 7, id);
            let list = ErrorSpans::from_packed(packed.clone());
            let entries = list.iter().map(|span| (span.line, span.fingerprint, span.trace_id()));
            prop_assert!(entries.eq([(7, id.fingerprint(), id)]));
            prop_assert!(list.fits(8, 1) && !list.fits(7, 1) && !list.fits(8, 2));
            packed.pop();
            prop_assert!(!ErrorSpans::from_packed(packed).fits(8, 1));
        }
    }
}
