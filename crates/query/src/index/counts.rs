//! How many traces each group has had in a slot of time: the sum over all segments, less the rows that were removed or have expired.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use etg_diagnosis::Bin;
use foldhash::HashMap;

use super::schema::{COUNT_WIDTHS, NANOS_PER_SECOND, count_slot, in_nanos, slot_second};
use super::snapshot::Snapshot;
use super::storage::segment::{Segment, Tab};
use super::storage::table::keys;

/// The slots are added up in stretches that can have at most so many counts.
const COUNTS_AT_ONCE: i64 = 400_000;
/// No trace fails at or after this second.
const END_SECOND: i64 = i64::MAX / NANOS_PER_SECOND + 1;

/// By the start of the slot, and then by the group. Tables have their counts in the order of the slots, so only one small map is
/// in use at a time.
type Counts = BTreeMap<i64, HashMap<i64, i64>>;

/// The stretches, each with the width of its bins, that cover exactly these `seconds` with bins of up to `width_max`.
pub(super) fn cover(width_max: i64, seconds: Range<i64>) -> Vec<(i64, Range<i64>)> {
    let (mut left, mut stretches) = (seconds.start.max(0)..seconds.end.min(END_SECOND), Vec::new());
    // Each width takes the margins that the next one cannot.
    for (number, &width) in COUNT_WIDTHS.iter().enumerate() {
        let wider = COUNT_WIDTHS.get(number + 1).filter(|&&it| it <= width_max);
        let inner = wider.map(|it| (left.start + it - 1) / it * it..left.end / it * it);
        let inner = inner.filter(|it| !it.is_empty()).unwrap_or(left.end..left.end);
        stretches.extend([left.start..inner.start, inner.end..left.end].map(|it| (width, it)));
        left = inner;
    }
    stretches.retain(|it| !it.1.is_empty());
    stretches
}

/// Adds `changes`, which are each a slot, a group and a number of traces. Those of one slot should adjoin.
fn add(counts: &mut Counts, changes: &[(i64, i64, i64)]) {
    for of_slot in changes.chunk_by(|a, b| a.0 == b.0) {
        let groups = counts.entry(of_slot[0].0).or_default();
        groups.reserve(of_slot.len().saturating_sub(groups.len()));
        of_slot.iter().for_each(|&(_, id, traces)| *groups.entry(id).or_default() += traces);
    }
}

impl Snapshot {
    /// Visits the bins of this `width` of the groups that are wanted, in the order of their times.
    pub(super) fn for_each_bin(
        &self,
        width: i64,
        seconds: Range<i64>,
        is_wanted: impl Fn(i64) -> bool + Sync,
        mut visit: impl FnMut(i64, Bin),
    ) -> Result<()> {
        let [start, end] =
            [seconds.start, seconds.end].map(|it| it.clamp(0, END_SECOND + width) / width * width);
        let step = width * (COUNTS_AT_ONCE / (self.groups.len() as i64 + 1)).max(1);
        for start in (start..end).step_by(step as usize) {
            for (start, groups) in self.counts(width, start..end.min(start + step), &is_wanted)? {
                for (group, traces) in groups.into_iter().filter(|it| it.1 > 0) {
                    visit(group, Bin { start, seconds: width, traces: traces as u64 });
                }
            }
        }
        Ok(())
    }

    /// The traces that the wanted groups have in exactly these `seconds`.
    pub(super) fn traces_in(
        &self,
        seconds: Range<i64>,
        is_wanted: impl Fn(i64) -> bool + Sync,
    ) -> Result<u64> {
        let mut traces = 0;
        self.for_each_bin_within(i64::MAX, seconds, is_wanted, |_, bin| traces += bin.traces)?;
        Ok(traces)
    }

    /// Visits bins of up to `width_max` that cover exactly these `seconds`, in no order.
    pub(super) fn for_each_bin_within(
        &self,
        width_max: i64,
        seconds: Range<i64>,
        is_wanted: impl Fn(i64) -> bool + Sync,
        mut visit: impl FnMut(i64, Bin),
    ) -> Result<()> {
        let mut stretches = cover(width_max, seconds).into_iter();
        stretches.try_for_each(|(width, it)| self.for_each_bin(width, it, &is_wanted, &mut visit))
    }

    /// The first or the last of these `seconds` in which a trace has failed.
    pub(super) fn outermost_second(
        &self,
        mut seconds: Range<i64>,
        is_last: bool,
    ) -> Result<Option<i64>> {
        let mut length = 1;
        loop {
            let (times, extents) = (in_nanos(&seconds), self.segments.iter().map(|it| &it.failed));
            let nearest = match is_last {
                true => extents.filter_map(|it| it.last_in(&times)).max(),
                false => extents.filter_map(|it| it.first_in(&times)).min(),
            };
            let Some(nearest) = nearest.map(|it| it / NANOS_PER_SECOND) else { return Ok(None) };
            let (looked_at, mut found) = match is_last {
                true => (seconds.start.max(nearest + 1 - length)..nearest + 1, None),
                false => (nearest..seconds.end.min(nearest + length), None),
            };
            let counts = self.counts(1, looked_at.clone(), |_| true)?;
            for (&second, _) in counts.iter().filter(|it| it.1.values().any(|&traces| traces > 0)) {
                found = found.filter(|_| !is_last).or(Some(second));
            }
            if found.is_some() {
                return Ok(found);
            }
            seconds =
                if is_last { seconds.start..looked_at.start } else { looked_at.end..seconds.end };
            length *= 2;
        }
    }

    /// The bounds of `seconds` are those of slots.
    fn counts(
        &self,
        width: i64,
        seconds: Range<i64>,
        is_wanted: impl Fn(i64) -> bool + Sync,
    ) -> Result<Counts> {
        let times = in_nanos(&seconds);
        let slots = keys(count_slot(width, seconds.start)..=count_slot(width, seconds.end - 1));
        let counts = Mutex::new(Counts::new());
        let add_table = |segment: &Segment, tab, sign: i64| {
            let (mut cursor, mut found) = (segment.scan(tab, slots.clone()), Vec::new());
            while let Some((slot, id)) = cursor.advance()? {
                if is_wanted(id as i64) {
                    found.push((slot_second(slot), id as i64, sign * cursor.decoded::<i64>()?));
                }
            }
            add(&mut counts.lock().unwrap(), &found);
            anyhow::Ok(())
        };
        let uncounted =
            |second: i64, id: i64| is_wanted(id).then_some((second / width * width, id, -1));
        let has_rows = |it: &Segment| it.failed.first_in(&times).is_some();
        let has_removals = |it: &Segment| it.head.removed_times.first_in(&times).is_some();
        let segments =
            Vec::from_iter(self.segments.iter().filter(|it| has_rows(it) || has_removals(it)));
        self.read_each(&segments, |segment: &&Arc<Segment>| {
            let first_row = self.family_of(segment.head.first_row).first_row;
            if has_rows(segment) {
                add_table(segment, Tab::Counts, 1)?;
            }
            if has_removals(segment) && segment.has_sums_of_removals(first_row) {
                add_table(segment, Tab::RemovedCounts, -1)?;
            } else if has_removals(segment) {
                let mut found = Vec::new();
                for removal in segment.removals(first_row) {
                    let Some(it) = Some(removal?).filter(|it| times.contains(&it.failed)) else {
                        continue;
                    };
                    found.extend(
                        it.groups().filter_map(|id| uncounted(it.failed / NANOS_PER_SECOND, id)),
                    );
                }
                found.sort_unstable_by_key(|it| it.0);
                add(&mut counts.lock().unwrap(), &found);
            }
            Ok(())
        })?;
        let mut counts = counts.into_inner().unwrap();
        for all in &self.expired {
            let [start, end] =
                [seconds.start, seconds.end].map(|bound| all.partition_point(|it| it.0 < bound));
            let changes = all[start..end].iter().filter_map(|&(second, id)| uncounted(second, id));
            add(&mut counts, &Vec::from_iter(changes));
        }
        Ok(counts)
    }
}
