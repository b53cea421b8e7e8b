//! A first walk of a large record, which counts what its index will hold.
//!
//! With that the index is allocated once and no larger than it must be. Growing it step by step
//! left the allocator with as much waste again, which broke the smallest budget.

use std::ops::Range;

use super::block_index::BlockIndex;
use crate::otlp::{self, Facts, Level, Visitor};
use crate::{ErrorSpan, Fingerprint, Format, Malformed, Rules};

/// A record that needs a larger index is refused, so that none can break a memory budget. That takes
/// 16 MiB of spans with next to nothing in them.
pub const RECORD_INDEX_BYTES_MAX: usize = 16 << 20;
/// So is a record with more spans and links, because the list of its error spans, or that of its
/// fingerprints, might not fit a message between nodes.
const RECORD_ENTRIES_MAX: usize = 300_000;
/// No byte of a record takes eight of the index, so a shorter record need not be counted.
const COUNTED_BYTES_MIN: usize = RECORD_INDEX_BYTES_MAX / 8;

#[derive(Default)]
struct Sizes<'a> {
    format: Format,
    record: &'a [u8],
    spans: usize,
    /// The spans with links, and all their links. The index holds no more than these.
    linking_spans: usize,
    links: usize,
    errors: usize,
    /// For each level, its messages with other fields, and their runs of such fields.
    messages: [usize; 3],
    fields: [usize; 3],
    has_fields: [bool; 3],
}

impl Visitor for Sizes<'_> {
    fn span(&mut self, bytes: Range<usize>, facts: Result<Facts, Malformed>) {
        self.spans += usize::from(facts.is_ok());
        self.errors += usize::from(facts.is_ok_and(|facts| facts.is_error));
        if facts.is_ok_and(|facts| facts.has_links) {
            let links_before = self.links;
            otlp::for_each_link(self.format, &self.record[bytes], |_, _| self.links += 1);
            self.linking_spans += usize::from(self.links > links_before);
        }
    }

    fn fields(&mut self, level: Level, _: Range<usize>) {
        self.fields[level as usize] += 1;
        self.has_fields[level as usize] = true;
    }

    fn close(&mut self, level: Level) {
        let level = level as usize;
        self.messages[level] += usize::from(std::mem::take(&mut self.has_fields[level]));
    }
}

impl BlockIndex {
    /// Allocates all that indexing `record` takes, unless it must be refused.
    pub(super) fn reserve_for(&mut self, record: &[u8], rules: &Rules) -> Result<(), Malformed> {
        if record.len() < COUNTED_BYTES_MIN {
            return Ok(());
        }
        let mut sizes = Sizes { format: self.format, record, ..Sizes::default() };
        otlp::walk(self.format, record, Some(rules), &mut sizes).ok_or(Malformed::Record)?;
        let Sizes { spans, linking_spans, links, errors, messages, fields, .. } = sizes;
        let entries = spans + links;
        let ranges = entries
            + linking_spans
            + 2 * messages.iter().sum::<usize>()
            + fields.iter().sum::<usize>();
        let bytes = ranges * size_of::<Range<u32>>() + entries * size_of::<Fingerprint>();
        // The number of errors has no part in this, as a block must read the same under any rules.
        if entries > RECORD_ENTRIES_MAX
            || bytes + spans * ErrorSpan::BYTES_MAX > RECORD_INDEX_BYTES_MAX
        {
            return Err(Malformed::RecordTooDense);
        }
        self.fingerprints.reserve_exact(entries);
        self.linking_spans.reserve_exact(linking_spans);
        self.errors.reserve_exact(errors * ErrorSpan::BYTES_MAX);
        self.layout.spans.reserve_exact(entries);
        for (number, level) in self.layout.levels.iter_mut().enumerate() {
            level.messages.reserve_exact(messages[number]);
            level.fields.reserve_exact(fields[number]);
        }
        Ok(())
    }
}
