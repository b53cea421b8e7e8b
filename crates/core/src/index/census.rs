//! A first walk of a large record, which counts what its index will hold.
//!
//! With that the index is allocated once and no larger than it must be. Growing it step by step
//! left the allocator with as much waste again, which broke the smallest budget.

use std::ops::Range;

use super::BlockIndex;
use crate::otlp::{self, Facts, Level, Visitor};
use crate::{Fingerprint, Malformed, Rules, TraceId};

/// A record that needs a larger index is refused, so that none can break a memory budget. That takes
/// 16 MiB of spans with next to nothing in them.
pub const RECORD_INDEX_BYTES_MAX: usize = 16 << 20;
/// No byte of a record takes eight of the index, so a shorter record needs no census.
const COUNTED_BYTES_MIN: usize = RECORD_INDEX_BYTES_MAX / 8;

#[derive(Default)]
struct Census {
    spans: usize,
    errors: usize,
    /// For each level, its messages with other fields, and their runs of such fields.
    messages: [usize; 3],
    fields: [usize; 3],
    has_fields: [bool; 3],
}

impl Visitor for Census {
    fn span(&mut self, _: Range<usize>, facts: Result<Facts, Malformed>) {
        self.spans += usize::from(facts.is_ok());
        self.errors += usize::from(facts.is_ok_and(|facts| facts.is_error));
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
    /// Makes room for `record`, unless it must be refused.
    pub(super) fn make_room_for(&mut self, record: &[u8], rules: &Rules) -> Result<(), Malformed> {
        if record.len() < COUNTED_BYTES_MIN {
            return Ok(());
        }
        let mut census = Census::default();
        otlp::walk(self.format, record, Some(rules), &mut census).ok_or(Malformed::Record)?;
        let Census { spans, errors, messages, fields, .. } = census;
        let ranges = spans + 2 * messages.iter().sum::<usize>() + fields.iter().sum::<usize>();
        let bytes = ranges * size_of::<Range<u32>>()
            + spans * size_of::<Fingerprint>()
            + errors * size_of::<(u32, TraceId)>();
        if bytes > RECORD_INDEX_BYTES_MAX {
            return Err(Malformed::RecordTooDense);
        }
        self.fingerprints.reserve_exact(spans);
        self.errors.reserve_exact(errors);
        self.records.layout.spans.reserve_exact(spans);
        for (number, level) in self.records.layout.levels.iter_mut().enumerate() {
            level.messages.reserve_exact(messages[number]);
            level.fields.reserve_exact(fields[number]);
        }
        Ok(())
    }
}
