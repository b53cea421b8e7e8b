//! Keeps indexing out of the gaps in the middle of a stream, so that the planner need not know of them.
//!
//! To the planner, a gap is a block without records, or with one if it is a torn record. The block before it ends where the gap starts.

use etg_core::{Block, Counts, Gaps, IndexOutcome, IndexRequest, IndexedBlock, Stop};
use etg_stream::{Cursor, Interval, StreamEnd};

/// `request` without its cursor's check, if that was made from a segment of a log which has been given up since.
pub fn without_lost_check(gaps: &Gaps, mut request: IndexRequest) -> IndexRequest {
    let Interval { stream, from, .. } = request.interval;
    if gaps.of(stream).any(|lost| lost.end == from.offset) {
        request.interval.from.check = 0;
    }
    request
}

/// The answer to `request`, if its interval starts in a gap.
pub fn pass(gaps: &Gaps, request: &IndexRequest) -> Option<IndexOutcome> {
    let Interval { stream, from, until } = request.interval;
    let after = gaps.skip(stream, from.offset);
    // Only a collector can end a stream, so it is asked even if nothing is left before the end.
    let (end, stop) = match after <= until.offset {
        _ if after == from.offset => return None,
        true => (gaps.cursor_at(stream, after), Stop::Full),
        false => (Cursor::at(until.offset), Stop::IntervalEnd),
    };
    let torn = u64::from(gaps.tears(stream).any(|tear| tear.end == end.offset));
    let counts =
        Counts { positions: torn, malformed: torn, skipped_records: torn, ..Counts::default() };
    let block = Block { stream, start: from, end, counts, digest: 0 };
    let (errors, malformed, indexed_by, indexed_at_millis, ended_millis) = Default::default();
    let indexed = IndexedBlock {
        block,
        errors,
        malformed,
        indexed_by,
        indexed_at_millis,
        ended_millis,
        notices: Vec::new(),
        triggered: Default::default(),
        skew: Default::default(),
        reopens_as: None,
        ambiguous: Vec::new(),
    };
    Some(IndexOutcome::Block(indexed, stop))
}

/// `request` up to the first gap in its interval.
pub fn shorten(gaps: &Gaps, mut request: IndexRequest) -> IndexRequest {
    let Interval { stream, from, until } = request.interval;
    let starts = gaps.of(stream).map(|lost| lost.start);
    if let Some(start) = starts.filter(|start| (from.offset..until.offset).contains(start)).min() {
        request.interval.until = StreamEnd::at(start);
    }
    request
}

/// The answer to `request`, given the `outcome` of what [`shorten`] has made of it.
pub fn lengthen(gaps: &Gaps, request: &IndexRequest, outcome: IndexOutcome) -> IndexOutcome {
    match outcome {
        IndexOutcome::Block(block, Stop::IntervalEnd) if shorten(gaps, *request) != *request => {
            IndexOutcome::Block(block, Stop::Full)
        }
        outcome => outcome,
    }
}
