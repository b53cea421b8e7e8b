//! The table checkpoints of version 10. As in [`etg_core::v10`], nothing here may ever change.

use std::ops::Range;

use etg_core::{Version, WindowId};
use etg_stream::LogicalTime;
use etg_table::IndexKind;
use serde::Deserialize;

#[derive(Deserialize)]
struct TableCheckpoint {
    number: u64,
    below: WindowId,
    saved_until: LogicalTime,
    postings_from: WindowId,
    records_from: WindowId,
    rows_from: WindowId,
    pulls_from: LogicalTime,
    unknown_before: (LogicalTime, WindowId),
    looks: Vec<Look>,
    files: Vec<SortedFile>,
}

#[derive(Deserialize)]
struct Look {
    due: LogicalTime,
    key: u64,
    is_first: bool,
}

#[derive(Deserialize)]
struct SortedFile {
    kind: IndexKind,
    written_for: u64,
    checksum: u64,
    index: Range<u32>,
    windows: Range<WindowId>,
    keys: crate::KeyRange,
    level: u8,
}

pub(crate) fn table_checkpoint(content: &[u8]) -> Option<crate::TableCheckpoint> {
    let old: TableCheckpoint = postcard::from_bytes(content).ok()?;
    let look = |Look { due, key, is_first }| etg_core::Look { due, key, is_first };
    let file = |SortedFile { kind, written_for, checksum, index, windows, keys, level }| {
        crate::SortedFile { kind, written_for, checksum, index, windows, keys, level }
    };
    Some(crate::TableCheckpoint {
        version: Version::V10,
        number: old.number,
        below: old.below,
        saved_until: old.saved_until,
        postings_from: old.postings_from,
        records_from: old.records_from,
        sampled_records_from: old.records_from,
        rows_from: old.rows_from,
        pulls_from: old.pulls_from,
        unknown_before: old.unknown_before,
        looks: old.looks.into_iter().map(look).collect(),
        strata: None,
        followed: Vec::new(),
        files: old.files.into_iter().map(file).collect(),
    })
}
