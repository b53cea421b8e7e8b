//! The values in a segment's tables. Times and durations are nanoseconds, unless their names say otherwise.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use etg_core::{Doubts, Tenant, WindowId};
use etg_diagnosis::{Class, Group};
use etg_span::TraceId;
use etg_store::{Checkpoint, PageMap};
use serde::{Deserialize, Deserializer, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::table::Key;

/// What a row stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Trace,
    /// A snapshot of a held trace.
    Arriving,
    /// A late record. It is in no list or count.
    Late,
    /// A trace with its late records so far. It is listed in the place of the trace's own row, which has this number.
    Merged(u64),
}

/// What a search needs of a row in order to pick and to sort it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Brief {
    pub kind: Kind,
    pub window: WindowId,
    pub group: i64,
    /// A second ID under which it is counted: that of its profile if it is slow, or one for its group's provisional traces.
    pub subgroup: Option<i64>,
    /// When its origin ended. A trace is listed and counted under this time.
    pub failed: i64,
    /// Orders the traces that failed in the same instant. It comes from the ID, since each server numbers its rows differently.
    pub rank: u64,
    /// How long it had run by then.
    pub run: i64,
    pub duration: i64,
}

impl Brief {
    /// The [rank](Self::rank) of the trace `id`. In lines, `a` and `0a` are two traces.
    pub fn rank_of(id: TraceId) -> u64 {
        let zeros = (u32::from(id.digits()) + id.value().leading_zeros() / 4).into();
        xxh3_64_with_seed(&id.to_otlp()[..8], zeros).wrapping_add(id.value() as u64)
    }

    pub fn start(&self) -> i64 {
        self.failed - self.run
    }

    pub fn end(&self) -> i64 {
        self.start().saturating_add(self.duration)
    }

    /// What takes it off the lists, if it is that of `row`.
    pub fn removal(&self, row: u64) -> Removal {
        Removal { row, group: self.group, subgroup: self.subgroup, failed: self.failed }
    }
}

/// The rest of a row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Row {
    /// It comes first, so that it can be read alone.
    pub id: TraceId,
    pub kind: Kind,
    pub marks: Marks,
    pub keeping: Keeping,
    /// Without `late_spans`.
    pub spans: u64,
    pub late_spans: u64,
    pub errors: u64,
    pub entry: (String, String),
    pub message: String,
    pub pointer: Pointer,
}

impl Row {
    /// The rows among which its trace has its records, if this row has that `number`.
    pub fn rows(&self, number: u64) -> Range<u64> {
        (if let Kind::Merged(first) = self.kind { first } else { number })..number + 1
    }
}

/// What a part says about one of its traces.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Marks {
    pub doubts: Doubts,
    pub is_open_ended: Option<bool>,
    /// As [`etg_core::TraceNotes::missing`].
    pub missing: Vec<u64>,
}

/// Whose trace it is, and what the sampling policies have made of it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Keeping {
    pub class: Class,
    pub kept_by: Vec<String>,
    pub dropped_by: Option<String>,
    /// It has no error, and would have been kept whatever its spans are.
    pub is_baseline: bool,
    /// It has failed after it was output as a sampled trace, and has all spans of that.
    pub supersedes: bool,
    /// The limit on exports has left it out.
    pub is_over_limit: bool,
    pub tenant: Tenant,
}

/// Where a row's spans are, within its [`Source`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pointer {
    /// So many rows and spans of the source come before it.
    pub rows_before: u64,
    pub spans_before: u64,
    /// Its range in each page of the source. There are none if it is too large to be read at once.
    pub ranges: Vec<Range<u64>>,
    /// About what it takes in memory, in KiB.
    pub weight_kib: usize,
}

/// A stretch of one part, from which consecutive rows were made.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Source {
    pub start: Checkpoint,
    pub error_rules: Vec<String>,
    /// `None` if the traces are of a kind that is never held.
    pub silent_peers: Option<Vec<String>>,
    pub pages: Vec<PageMap>,
}

impl Source {
    /// Where the spans of one of its rows begin.
    pub fn checkpoint_of(&self, row: &Row) -> Checkpoint {
        Checkpoint { spans: self.start.spans + row.pointer.spans_before, ..self.start }
    }
}

/// Takes a row off the lists and out of the counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Removal {
    pub row: u64,
    pub group: i64,
    pub subgroup: Option<i64>,
    pub failed: i64,
}

impl Removal {
    /// The IDs under which its row is counted.
    pub fn groups(&self) -> impl Iterator<Item = i64> + use<> {
        std::iter::once(self.group).chain(self.subgroup)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupTally {
    #[serde(serialize_with = "Group::serialize", deserialize_with = "shared_group")]
    pub group: Arc<Group>,
    pub traces: i64,
    pub first_failed: i64,
    pub last_failed: i64,
    /// The logical time of the window that first had the trace of `last_failed`.
    pub last_output_millis: i64,
    /// The logical times of the first and of the last window that had any of its traces.
    pub output_millis: (i64, i64),
    /// The [further failures](etg_diagnosis::further_failures) that some of its traces have had, the latest last.
    pub further_failures: Vec<i64>,
}

fn shared_group<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Arc<Group>, D::Error> {
    Group::deserialize(deserializer).map(Arc::new)
}

impl GroupTally {
    pub fn add_further_failures(&mut self, groups: impl IntoIterator<Item = i64>) {
        const FURTHER_FAILURES_MAX: usize = 64;
        for group in groups {
            self.further_failures.retain(|&it| it != group);
            self.further_failures.push(group);
        }
        let surplus = self.further_failures.len().saturating_sub(FURTHER_FAILURES_MAX);
        self.further_failures.drain(..surplus);
    }

    pub fn add(&mut self, later: &Self) {
        self.add_further_failures(later.further_failures.iter().copied());
        self.traces += later.traces;
        self.first_failed = self.first_failed.min(later.first_failed);
        let ((first, last), (later_first, later_last)) = (self.output_millis, later.output_millis);
        self.output_millis = (first.min(later_first), last.max(later_last));
        if later.last_failed > self.last_failed {
            self.last_failed = later.last_failed;
            self.last_output_millis = self.last_output_millis.max(later.last_output_millis);
        }
    }
}

/// A service, an operation with its span kind, or a caller with its callee.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Names<T = String> {
    /// It comes first, so that a merge need not decode the names.
    pub usage: Usage,
    pub names: (T, T),
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// How many calls there were between the two services. It is negative if a segment takes back calls of an earlier one.
    pub calls: i64,
    pub last_window: WindowId,
}

impl Usage {
    pub fn add(&mut self, later: Self) {
        (self.calls, self.last_window) =
            (self.calls + later.calls, self.last_window.max(later.last_window));
    }
}

/// Numbers of calls, by their keys in the table of calls.
pub type CallCounts = BTreeMap<Key, i64>;

/// How far the store was read, at the end of a segment.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub checkpoint: Checkpoint,
    /// A hash of the plan of the checkpoint's window, to detect a store whose history has changed.
    pub plan_hash: u64,
    /// The number of the next row.
    pub rows: u64,
    /// For how long spans had come before the first trace.
    pub lead_seconds: i64,
    /// The logical time since which the index has all output, and that of the checkpoint's window.
    pub watched_from_millis: i64,
    pub checkpoint_millis: i64,
    /// When the newest traces failed that are no longer in the index.
    pub dropped_until: Option<i64>,
    /// The limit on the index's size, if traces that the store still had were dropped to keep to it.
    pub cut_to_bytes: Option<u64>,
    /// No snapshot before this row is still listed.
    pub arriving_from: u64,
    /// All late records before this row are merged into their traces.
    pub merged_below: u64,
    /// No sampled trace is listed that an error trace before this window supersedes.
    pub superseded_below: WindowId,
    /// A hash of the sampling policies, and the logical time at which they last changed.
    pub policies_hash: Option<u64>,
    pub policies_changed_millis: Option<i64>,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Otherwise an incident that is over would be going on again when its held traces are released.
    #[test]
    fn a_groups_clock_is_set_only_by_a_newer_failure() {
        let tally = |failed, last_output_millis| GroupTally {
            group: Arc::default(),
            traces: 1,
            first_failed: failed,
            last_failed: failed,
            last_output_millis,
            output_millis: (last_output_millis, last_output_millis),
            further_failures: Vec::new(),
        };
        let mut sum = tally(0, 0);
        for (failed, output_millis, expected) in [(5, 10, 10), (5, 70, 10), (6, 80, 80)] {
            sum.add(&tally(failed, output_millis));
            assert_eq!(sum.last_output_millis, expected);
        }
    }
}
