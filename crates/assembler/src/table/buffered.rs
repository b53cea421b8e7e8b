//! Holds the spans of a row that is not large in memory, in the order of the output.
//!
//! Copies count once. Of those from owned blocks the one that comes first in the output's order is kept, and one
//! that is ahead only if there is none.

use etg_index::EntryHash;
use etg_stream::{Position, StreamId};
use etg_table::{TRACE_BYTES_MAX, held_bytes};

use super::rows::{Kept, KeyMap};
use super::spans::{Span, Spans};
use crate::sorter::SpillError;

/// Room for a row's spans is reserved by this size, so that the buffer seldom has to grow.
const USUAL_SPAN_BYTES: u64 = 768;

/// The spans of one row. The default has none.
#[derive(Default)]
pub struct Buffered {
    /// As the arena has them.
    bytes: Vec<u8>,
    spans: Vec<Rank>,
}

/// In the order of the output.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    start_time: u64,
    place: (StreamId, Position),
    pushed_at: u64,
    at: usize,
}

impl Buffered {
    /// The spans of `kept` that are `wanted`, unless they are too large. They are not [sorted](Self::sort) yet.
    pub fn read(
        spans: &Spans,
        kept: &Kept,
        is_wanted: impl Fn(EntryHash) -> bool,
    ) -> Result<Option<Self>, SpillError> {
        let pulled = &kept.row.pulled;
        if pulled.is_large() {
            return Ok(None);
        }
        let count = pulled.spans().count();
        let mut bytes =
            Vec::with_capacity(pulled.bytes().min(count as u64 * USUAL_SPAN_BYTES) as _);
        let (mut ranks, mut size) = (Vec::<Rank>::with_capacity(count), 0);
        let mut places = KeyMap::with_capacity_and_hasher(count, Default::default());
        for (mut chain, is_ahead) in [(kept.spans, false), (kept.spans_ahead, true)] {
            while let Some((mut at, mut pushed_at)) = spans.pop_chunk(&mut chain, &mut bytes)? {
                // Spans that are not kept are written over by those after them.
                let mut end = at;
                while at < bytes.len() {
                    let (span, length) = spans.parse(&bytes[at..]);
                    let found = Rank { start_time: 0, place: span.place, pushed_at, at: end };
                    if is_wanted(span.hash) && !(is_ahead && pulled.has(span.hash)) {
                        let place = *places.entry(span.hash.0).or_insert(ranks.len());
                        if let Some(first) = ranks.get_mut(place) {
                            *first = Rank { at: first.at, ..found.min(*first) };
                        } else {
                            size += held_bytes(span.item_bytes());
                            ranks.push(found);
                            if at > end {
                                bytes.copy_within(at..at + length, end);
                            }
                            end += length;
                        }
                    }
                    (at, pushed_at) = (at + length, pushed_at + length as u64);
                }
                bytes.truncate(end);
                if size > TRACE_BYTES_MAX {
                    return Ok(None);
                }
            }
        }
        Ok(Some(Self { bytes, spans: ranks }))
    }

    /// Sorts its spans, and drops those that have no `start_time`.
    pub fn sort(&mut self, spans: &Spans, mut start_time: impl FnMut(Span) -> Option<u64>) {
        self.spans.retain_mut(|rank| {
            let (span, _) = spans.parse(&self.bytes[rank.at..]);
            start_time(span).map(|time| rank.start_time = time).is_some()
        });
        self.spans.sort_unstable();
    }

    #[inline]
    pub fn iter<'a>(&'a self, spans: &'a Spans) -> impl Iterator<Item = Span<'a>> {
        self.spans.iter().map(|it| spans.parse(&self.bytes[it.at..]).0)
    }

    /// How many spans it has.
    pub fn count(&self) -> u64 {
        self.spans.len() as u64
    }

    /// The start time of its last span.
    pub fn last_start(&self) -> Option<u64> {
        self.spans.last().map(|it| it.start_time)
    }
}
