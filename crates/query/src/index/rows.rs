//! The data that one transaction adds to the index.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use etg_core::Doubts;
use etg_diagnosis::Group;
use etg_span::TraceId;
use etg_store::Checkpoint;
use etg_trace::Trace;
use foldhash::HashMap;

use super::schema::{IndexProgress, signed};

/// A row of the table `traces`, with its terms.
pub struct Row {
    pub number: i64,
    pub id: TraceId,
    pub checkpoint: Checkpoint,
    /// Whether it is a snapshot of a held trace.
    pub is_arriving: bool,
    pub doubts: Doubts,
    pub is_open_ended: bool,
    pub silent_peers: Option<String>,
    pub unanswered_peers: Vec<String>,
    pub copy_offset: usize,
    pub copy_bytes: usize,
    pub times: Times,
    /// The logical time of its window.
    pub output_millis: i64,
    pub spans: usize,
    pub errors: usize,
    pub group: Option<i64>,
    pub entry: (String, String),
    pub message: String,
    pub terms: String,
}

/// The times of a trace, in nanoseconds.
#[derive(Clone, Copy, Debug)]
pub struct Times {
    pub start: i64,
    pub duration: i64,
    pub failed: i64,
}

impl Times {
    pub fn of(trace: &Trace) -> Self {
        let [start, duration, failed] =
            [trace.start_nanos(), trace.duration_nanos(), trace.failed_nanos()].map(signed);
        // A search for what failed before the greatest time must find every trace.
        Self { start, duration, failed: failed.min(i64::MAX - 1) }
    }
}

/// Identifies a large resource or scope.
pub type ContextHash = [u8; 16];
/// Large resources and scopes, each with its size and its compressed bytes.
pub type Contexts = HashMap<ContextHash, (usize, Arc<Vec<u8>>)>;

#[derive(Debug)]
pub struct DamagedCopy;

impl fmt::Display for DamagedCopy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the index is damaged, and is being rebuilt")
    }
}

/// What one transaction adds.
#[derive(Default)]
pub struct Batch {
    /// New rows of the table `error_rules`.
    pub error_rules: Vec<(etg_core::WindowId, String)>,
    pub progress: IndexProgress,
    pub rows: Vec<Row>,
    /// Runs of spans: the number of the run's last row, its uncompressed size, and its compressed
    /// bytes.
    pub copies: Vec<(i64, usize, Vec<u8>)>,
    /// New rows of the table `cuts`.
    pub cuts: Vec<(i64, usize, ContextHash)>,
    /// All that those refer to, even if the index has it already.
    pub contexts: Contexts,
    /// The terms of the tag sets that the rows refer to, by their IDs.
    pub tag_sets: BTreeMap<u64, Arc<String>>,
    /// The groups of the rows, by their IDs.
    pub groups: BTreeMap<i64, Group>,
    /// The column `lead_seconds`, if the batch has the first row.
    pub lead_seconds: Option<u64>,
    /// Service, operation and kind, by their hash.
    pub operations: HashMap<u64, (String, String, &'static str)>,
    /// Caller, callee and count, by slot and hash.
    pub calls: HashMap<(i64, u64), (String, String, i64)>,
    /// The approximate size of the batch in memory.
    pub bytes: usize,
}
