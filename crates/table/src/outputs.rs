//! Which earlier parts have spans of a trace that its row lacks.
//!
//! A job can run for longer than the lookback. If a policy has kept it, the store has its first spans, although the streams no
//! longer do. So if it fails, the error trace takes those spans from the parts that have the sampled trace and its late records.
//! A trace that exporters have left out, and that is kept on request, takes its spans from the store in the same way.

use std::collections::BTreeMap;
use std::ops::Range;

use etg_core::{Doubt, Doubts, Export, Plan, WindowId};
use etg_index::EntryHash;

use crate::records::{BlockId, Past, Record};
use crate::routing::Routing;

/// What the records of one trace and class say about its output.
#[derive(Debug, Default)]
pub struct TraceOutputs {
    past: Past,
    has_release: bool,
    /// The first window whose late record the limit on exports has left out.
    first_unsent_in: Option<WindowId>,
    /// By window, the spans that were output. A list is empty if they were too many to record.
    spans: BTreeMap<WindowId, Vec<EntryHash>>,
}

/// A part that is worth reading for a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TraceOutput {
    /// The part's window.
    pub window: WindowId,
    /// The row is known to lack a span of it. Otherwise it only may.
    pub is_lacked: bool,
}

impl TraceOutputs {
    /// A row takes spans from at most so many parts, the oldest first. All other traces of its window wait for that.
    pub const PARTS_MAX: usize = 4_096;

    /// Takes in a record or an [extension](Record::extended) of the trace, if it is of one of `windows`.
    pub fn add(&mut self, record: Record, windows: &Range<WindowId>) {
        if let Some(hashes) = record.output_spans().filter(|_| windows.contains(&record.window())) {
            self.spans.insert(record.window(), hashes);
            self.has_release |= record.is_release();
            // One more is kept than is read, which shows that some are left out.
            if self.spans.len() > Self::PARTS_MAX + 1 {
                self.spans.pop_last();
            }
        }
        if record.tells_of_unsent_late() && windows.contains(&record.window()) {
            self.first_unsent_in = self.first_unsent_in.into_iter().chain([record.window()]).min();
        }
        self.past.add(record, windows);
    }

    /// Whether the trace was output.
    pub fn is_released(&self) -> bool {
        self.past.active_in.is_some()
    }

    /// Whether the window of `plan` still made late records of all new spans of the sampled trace, and the records go back to its release.
    pub fn is_watched_in(&self, plan: &Plan) -> bool {
        self.has_release && self.past.is_watched(plan) && self.past.is_recent(plan)
    }

    /// Whether the release of the sampled trace had all of `block`, unless it was marked.
    pub fn has_had(&self, block: BlockId) -> bool {
        self.has_release && !self.past.lacks(block)
    }

    /// The window that has released the sampled trace, if exporters have sent that.
    pub fn exported_in(&self) -> Option<WindowId> {
        self.past.released_in.filter(|_| matches!(self.past.export, Export::Sent(_)))
    }

    /// Where the sampled trace has gone.
    pub fn routing(&self) -> &Routing {
        &self.past.routing
    }

    /// The parts to read, oldest first, for an error trace that `has` a span or not, or cannot tell. Where the records do not
    /// settle it, a part is read only if the trace `seems_partial`, or if the part is older than `listed_from`, which is the first
    /// plan that lists a span of the row.
    pub fn to_read(
        &self,
        has: impl Fn(EntryHash) -> Option<bool>,
        listed_from: WindowId,
        seems_partial: bool,
    ) -> Vec<TraceOutput> {
        let output = |(&window, hashes): (&WindowId, &Vec<EntryHash>)| {
            let is_unsettled = hashes.is_empty() || hashes.iter().any(|&it| has(it).is_none());
            let is_lacked = hashes.iter().any(|&it| has(it) == Some(false))
                || is_unsettled && window < listed_from;
            (is_lacked || is_unsettled && seems_partial)
                .then_some(TraceOutput { window, is_lacked })
        };
        self.spans.iter().filter_map(output).collect()
    }

    /// The parts, oldest first, that may have spans which neither exporters nor a row have that `has` a span or not. The trace
    /// itself [`is_exported`](Past::is_exported) or not. Also returns whether there may be more, whose records have expired.
    pub fn unsent(
        &self,
        has: impl Fn(EntryHash) -> bool,
        is_exported: bool,
    ) -> (Vec<TraceOutput>, bool) {
        let first = self.first_unsent_in.filter(|_| is_exported);
        let may_lack =
            |hashes: &[EntryHash]| hashes.is_empty() || !hashes.iter().all(|&it| has(it));
        let lacked = self.spans.range(first.unwrap_or_default()..).filter(|it| may_lack(it.1));
        // Version 15 has recorded no other late record of an error trace.
        let unlisted = first.filter(|it| !self.spans.contains_key(it));
        let windows = unlisted.into_iter().chain(lacked.map(|it| *it.0));
        let is_cut_short = !self.has_release || self.spans.len() > Self::PARTS_MAX;
        (windows.map(|window| TraceOutput { window, is_lacked: true }).collect(), is_cut_short)
    }
}

/// What is known of the sampled output of an error trace that is due.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SampledSpans {
    /// The row lacks no span of that output, as far as can be told.
    Settled,
    /// That output had all its spans from before its first error, so it has lost none by a shortened lookback.
    Complete,
    /// The row lacks some that cannot be had. Or it has taken some, and nothing shows that the trace had no others in between.
    Unproven,
}

impl SampledSpans {
    /// The marks of a trace that would otherwise have these `doubts`. Nothing proves that a trace has all its spans
    /// if it `has_outlasted` the lookback, even if it has all that a shorter one would have cost it.
    pub fn doubts(self, doubts: Doubts, has_outlasted: bool) -> Doubts {
        let kept = doubts.filter(|it| self != Self::Complete || it != Doubt::LookbackShortened);
        let is_unproven = self == Self::Unproven || self == Self::Complete && has_outlasted;
        kept.with(Doubt::BeganBeforeLookback, is_unproven && kept.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use etg_span::TraceId;

    use super::*;

    #[test]
    fn a_complete_output_vouches_only_for_what_a_shortened_lookback_has_cost() {
        let shortened = Doubts::default().with(Doubt::LookbackShortened, true);
        let marks = [false, true].map(|it| SampledSpans::Complete.doubts(shortened, it).names());
        assert_eq!(marks, ["", "began_before_lookback"]);
    }

    #[test]
    fn a_part_is_read_if_it_has_a_lacking_span_or_may_have_one_of_a_trace_that_seems_partial() {
        let (id, mut outputs) = (TraceId::new(1, 32), TraceOutputs::default());
        let many = Vec::from_iter((0..=Record::HASHES_MAX as u64).map(EntryHash));
        for record in [
            Record::released(id, WindowId(1), &[EntryHash(1), EntryHash(2)]),
            Record::extended(id, WindowId(2), &many),
            Record::extended(id, WindowId(3), &[EntryHash(3)]),
            Record::extended(id, WindowId(9), &[EntryHash(1)]),
        ] {
            outputs.add(record, &(WindowId(0)..WindowId(9)));
        }
        let read_from = |listed_from, seems_partial| {
            let parts = outputs.to_read(|it| Some(it.0 > 1), WindowId(listed_from), seems_partial);
            Vec::from_iter(parts.iter().map(|it| (it.window.0, it.is_lacked)))
        };
        assert_eq!(read_from(3, false), [(1, true), (2, true)], "an older part is not read");
        let read = |seems_partial| read_from(2, seems_partial);
        assert_eq!((read(false), read(true)), (vec![(1, true)], vec![(1, true), (2, false)]));
    }
}
