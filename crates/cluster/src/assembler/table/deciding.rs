//! The last phase of a step: deciding on the rows that the window has touched, in the order of their IDs, and
//! writing the part.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};

use etg_core::table::{
    BlockId, IndexKind, NextStep, SnapshotAllowance, State, Window, late_span_key,
};
use etg_core::{EntryKind, Plan, TraceId, TraceKey, WindowId};
use etg_store::PartWriter;
use futures::TryStreamExt;

use super::examining::{Due, Examiner};
use super::rows::Kept;
use super::wanted::Wanted;

use super::{Table, table_of, window_of};
use crate::assembler::sorter::{Sorter, SpillError};
use crate::assembler::yield_now_and_then;
use crate::protocol::CallError;

/// A part with so many rows to decide on is compressed on another thread.
const BACKGROUND_ROWS_MIN: usize = 256;

impl<'a> Table<'a> {
    pub(super) async fn decide_touched(
        &mut self,
        plan: &Plan,
        owned: &[BlockId],
        part: &mut PartWriter<'a>,
    ) -> Result<(), CallError> {
        let unowned = self.unowned.clone();
        let window = window_of(plan, &unowned);
        self.touch_due(&window).await?;

        let mut sorter = std::mem::replace(&mut self.sorter, Sorter::new(0));
        let (mut sorted, mut allowance, mut steps) =
            (sorter.sorted().await?, SnapshotAllowance::new(plan), 0);
        let mut examiner = Examiner::new(self.assembler, part);
        loop {
            let mut batch = Vec::new();
            while batch.len() < self.batch_length()
                && let Some(id) = sorted.next()?.map(|(key, _)| key.trace_id())
            {
                batch.extend(self.due(&window, id, owned)?);
                yield_now_and_then(&mut steps).await;
            }
            if batch.is_empty() {
                break;
            }
            if batch.len() >= BACKGROUND_ROWS_MIN {
                examiner.write_in_background();
            }
            self.complete(&window, &mut batch).await?;
            self.pull_ahead(&window, &mut batch, &mut allowance).await?;
            let copies = self.late_copies(plan, &batch).await?;
            for due in batch {
                self.conclude(&window, due, &copies, &mut examiner).await?;
                steps += 64;
                yield_now_and_then(&mut steps).await;
            }
        }
        examiner.finish(&self.indexes, plan.window)?;
        drop(sorted);
        sorter.clear();
        self.sorter = sorter;
        Ok(())
    }

    /// Touches the rows whose hold has run out, or all if the plan says so. They are found through the
    /// errors in the plans, so that no list of them is needed.
    async fn touch_due(&mut self, window: &Window<'_>) -> Result<(), CallError> {
        let due = self
            .first_errors
            .keys()
            .take_while(|it| window.table.examines_all || window.has_come(window.hold_limit(it.0)));
        let mut blocks = BTreeMap::<_, Vec<_>>::new();
        for &(_, block) in due.filter(|it| !window.unowned.contains_key(&it.1)) {
            blocks.entry(block.window()).or_default().push(block.place());
        }
        let mut listings =
            self.assembler.plans.read_all(Vec::from_iter(blocks.keys().copied()).into_iter());
        while let Some(listing) = listings.try_next().await? {
            for &place in &blocks[&listing.plan.window] {
                for id in listing.blocks[place].indexed.errors.iter().map(|error| error.trace_id())
                {
                    let touch = |kept: &mut Kept| kept.touch(window.plan.window, &mut self.touched);
                    self.rows.with(id.key(self.secret), id, touch).map_err(SpillError::from)?;
                }
                self.sort_touched().await?;
            }
        }
        Ok(())
    }

    /// The row of `id`, unless it is sure to wait.
    fn due(
        &mut self,
        window: &Window,
        id: TraceId,
        owned: &[BlockId],
    ) -> Result<Option<Due>, SpillError> {
        let key = id.key(self.secret);
        let look = |Kept { row, .. }: &mut Kept| {
            row.pass_owned(window);
            let Some(pending) = row.as_pending() else { return Some(false) };
            let is_error_new = owned.binary_search(&pending.first_error.1).is_ok();
            let may_act = || {
                !row.pulled.is_complete
                    || row.next_step(window) != NextStep::Wait
                    || row.wants_snapshot(window, is_error_new)
            };
            (row.is_ready(window) && may_act()).then_some(is_error_new)
        };
        let is_error_new = self.rows.with(key, id, look)?.flatten();
        Ok(is_error_new.map(|is_error_new| Due {
            key,
            id,
            is_error_new,
            is_chosen: false,
            has_all_listed: true,
        }))
    }

    /// Searches for the rows of `batch`, unless all are complete.
    async fn complete(&mut self, window: &Window<'_>, batch: &mut [Due]) -> Result<(), CallError> {
        let mut needed = Vec::new();
        for &mut Due { key, id, .. } in batch {
            let check = |kept: &mut Kept| {
                needed.extend((!kept.row.pulled.is_complete).then_some(id));
            };
            self.rows.with(key, id, check).map_err(SpillError::from)?;
        }
        if needed.is_empty() { Ok(()) } else { self.search(window.plan, needed).await }
    }

    /// Takes the rows that turn out to wait out of `batch`, and pulls what is ahead for those that need it.
    async fn pull_ahead(
        &mut self,
        window: &Window<'_>,
        batch: &mut Vec<Due>,
        allowance: &mut SnapshotAllowance,
    ) -> Result<(), CallError> {
        let (mut wanted, mut kept) = (Wanted::default(), Vec::with_capacity(batch.len()));
        for mut due @ Due { key, id, .. } in batch.drain(..) {
            let look = |Kept { row, .. }: &mut Kept| {
                let is_ready = row.as_pending().is_none() || row.is_ready(window);
                due.is_chosen = is_ready
                    && row.wants_snapshot(window, due.is_error_new)
                    && allowance.take(row, due.is_error_new);
                let may_have_leaked =
                    row.as_pending().filter(|_| row.pulled.is_large() && window.can_hold());
                is_ready.then(|| (row.next_step(window), may_have_leaked.map(|it| it.since)))
            };
            let Some((step, large_since)) =
                self.rows.with(key, id, look).map_err(SpillError::from)?.flatten()
            else {
                continue;
            };
            if step == NextStep::PullAhead || due.is_chosen {
                if let Some(since) = large_since.filter(|_| step == NextStep::PullAhead) {
                    due.has_all_listed =
                        !self.has_leaked(window.plan, (due.key, due.id), since).await?;
                }
                let blocks = self
                    .rows
                    .with(due.key, due.id, |it| it.row.take_ahead())
                    .map_err(SpillError::from)?;
                for block in blocks.into_iter().flatten().filter(|_| due.has_all_listed) {
                    wanted.add(block, &self.listed[&block].entry, [due.key]);
                }
            }
            kept.extend((step != NextStep::Wait || due.is_chosen).then_some(due));
        }
        *batch = kept;
        self.pull(wanted).await
    }

    /// The [`late_span_key`]s of those spans of the released rows in `batch` that some late record has already.
    async fn late_copies(
        &mut self,
        plan: &Plan,
        batch: &[Due],
    ) -> Result<BTreeSet<TraceKey>, CallError> {
        let mut copies = BTreeSet::new();
        for (is_old, from) in [(false, plan.first_plan_needed), (true, table_of(plan).records_from)]
        {
            if !self.indexes.has_any(IndexKind::LateSpans, &(from..plan.window)) {
                continue;
            }
            let (mut keys, mut rest) = (Vec::new(), batch.iter());
            while let Some(&Due { key, id, .. }) = rest.next() {
                let gather = |Kept { row, .. }: &mut Kept| {
                    if matches!(&row.state, State::Released(it) if it.may_be_old == is_old) {
                        let spans =
                            row.pulled.hashes.iter().filter(|hash| hash.kind() == EntryKind::Span);
                        keys.extend(spans.map(|&hash| late_span_key(key, hash)));
                    }
                };
                self.rows.with(key, id, gather).map_err(SpillError::from)?;
                if rest.len() == 0 || size_of_val(&keys[..]) > self.assembler.limits.set_bytes {
                    keys.sort_unstable();
                    keys.dedup();
                    let take = |key, value: &[u8], windows: &Range<WindowId>| {
                        copies.extend(
                            IndexKind::decode(value).any(|it| windows.contains(&it)).then_some(key),
                        );
                        ControlFlow::Continue(())
                    };
                    _ = self
                        .indexes
                        .find(
                            self.assembler,
                            (IndexKind::LateSpans, from..plan.window),
                            &keys,
                            take,
                        )
                        .await?;
                    keys.clear();
                }
            }
        }
        Ok(copies)
    }

    async fn conclude(
        &mut self,
        window: &Window<'_>,
        due: Due,
        copies: &BTreeSet<TraceKey>,
        examiner: &mut Examiner<'_, 'a>,
    ) -> Result<(), CallError> {
        let mut kept =
            self.rows.remove(due.key, due.id).map_err(SpillError::from)?.expect("it was touched");
        let Some(pending) = kept.row.as_pending().cloned() else {
            return examiner
                .write_late(&self.spans, &self.indexes, window, due, &kept, copies)
                .await;
        };
        let origin = self.origins[&pending.since].0;
        if examiner.decide(&self.spans, &self.indexes, (window, &origin), due, &mut kept).await? {
            self.uncount_first_error(pending.first_error);
            let (_, rows) = self.origins.get_mut(&pending.since).expect("each row is counted");
            *rows -= 1;
            if *rows == 0 {
                self.origins.remove(&pending.since);
            }
            return Ok(());
        }
        kept.spans_ahead = Default::default();
        Ok(self.rows.insert(due.key, kept).map_err(SpillError::from)?)
    }
}
