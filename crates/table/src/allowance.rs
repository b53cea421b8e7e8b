//! How much one part may pull ahead for the sake of snapshots.
//!
//! A snapshot of a trace that is quiet costs no reading. One of a trace that is still growing needs the spans
//! that are ahead, and for each of those a collector decompresses a whole record of perhaps 500 spans. A small
//! system can afford that for every trace. In a large one it would double what collectors do, so there a held
//! trace is shown once no span of it has come for a reach.

use etg_core::{Counts, Plan};

use super::row::Row;

/// One part pulls ahead for so many traces whose first error its window owns, and for so many others.
const TRACES_MAX: [u64; 2] = [64, 4];
/// All parts of a window together have about so many spans decompressed for each of those two kinds.
const SPANS_MAX: u64 = 16 << 10;

/// A window that owns more spans than this pulls nothing ahead. It could show only a few of its traces, and every
/// other would wait for one more round of calls.
const OWNED_SPANS_MAX: u64 = 16 * SPANS_MAX;

/// What is left for one part. Its rows must ask in the order of their IDs.
#[derive(Debug)]
pub struct SnapshotAllowance {
    /// For each kind, the traces and the spans that are left.
    left: [(u64, u64); 2],
    spans_per_record: u64,
    /// However many entries a row has ahead, they lie in no more records than this.
    records_ahead: u64,
}

impl SnapshotAllowance {
    /// The whole allowance of a part of the window of `plan`.
    pub fn new(plan: &Plan) -> Self {
        let mut totals = Counts::default();
        plan.streams.iter().for_each(|stream| totals += stream.totals);
        let spans_per_record = totals.spans.div_ceil(totals.positions.max(1));
        let owned: u64 = plan.streams.iter().map(|it| it.owned.end - it.owned.start).sum();
        let is_small = owned.saturating_mul(spans_per_record) <= OWNED_SPANS_MAX;
        let spans = SPANS_MAX / u64::from(plan.shards.max(1));
        let ahead =
            plan.streams.iter().map(|it| it.totals.positions.saturating_sub(it.owned.end.0));
        Self {
            records_ahead: ahead.sum(),
            left: TRACES_MAX.map(|traces| (traces * u64::from(is_small), spans)),
            spans_per_record,
        }
    }

    /// Takes what pulling ahead for `row` costs, and returns false if there is not enough.
    pub fn take(&mut self, row: &Row, is_error_new: bool) -> bool {
        let (traces, spans) = &mut self.left[usize::from(!is_error_new)];
        let cost =
            row.entries_ahead().min(self.records_ahead).saturating_mul(self.spans_per_record);
        let is_enough = *traces > 0 && cost <= *spans;
        if is_enough {
            (*traces, *spans) = (*traces - 1, *spans - cost);
        }
        is_enough
    }
}
