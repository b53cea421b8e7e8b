//! Finds out which traces of a batch were output as sampled traces, and which parts have spans that their rows lack.
//!
//! Nothing in a row need show that it lacks such spans: the trace may have several roots, or parents that nothing awaits. So every
//! error row is looked up, all of a batch at once. Those that are about to be released then [take](super::taking) the spans.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use etg_core::{Doubt, Plan, Version, WindowId};
use etg_rpc::protocol::CallError;
use etg_span::{TraceId, TraceKey};
use etg_store::Taken;
use etg_table::{Class, IndexKind, Posting, Record, SampledOutputs, extension_key};

use super::examining::{Due, Examiner};
use super::rows::Kept;
use super::search::{for_each_posting, lacks};
use super::taking::{Taker, Takers};
use super::{Table, table_of};
use crate::sorter::SpillError;

type Outputs = BTreeMap<TraceId, SampledOutputs>;

impl<'a> Table<'a> {
    /// Tells the pending rows of `batch` of their sampled output, and gives those that are released the spans of it that they lack.
    pub(super) async fn find_sampled_spans(
        &mut self,
        plan: &Plan,
        mut batch: &mut [Due],
        examiner: &mut Examiner<'_, 'a>,
    ) -> Result<(), CallError> {
        examiner.sampled_routings.clear();
        let mut length = batch.len();
        while !batch.is_empty() {
            length = length.min(batch.len());
            let Some(outputs) = self.sampled_outputs(plan, &batch[..length]).await? else {
                length /= 2;
                continue;
            };
            let rows = batch.split_off_mut(..length).expect("it has so many");
            let mut takers = Takers::new();
            for due in rows.iter_mut().filter(|it| it.is_pending) {
                let own = outputs.get(&due.id).filter(|it| it.is_released());
                if let Some(own) = own {
                    due.was_sampled = true;
                    due.exported_in = due.exported_in.or(own.exported_in());
                    due.has_unsent_spans = own.routing().has_unsent_spans();
                    examiner.sampled_routings.insert(due.id, own.routing().clone());
                }
                if due.class == Class::Error && (own.is_some() || self.takings.is_stored(due.id)) {
                    let taker = self.taker(plan, due, own, examiner).await?;
                    takers.extend(taker.map(|it| (due.id, it)));
                }
            }
            self.doubt_completeness(plan, &outputs, &mut takers).await?;
            drop(outputs);
            self.take_spans(plan, rows, takers, examiner.part).await?;
        }
        Ok(())
    }

    /// What the records say of the sampled output of those rows of `batch` that may have any. Returns `None` if the rows are several,
    /// and that does not fit the memory.
    async fn sampled_outputs(
        &mut self,
        plan: &Plan,
        batch: &[Due],
    ) -> Result<Option<Outputs>, CallError> {
        let may_have_any =
            |it: &&Due| it.is_pending && (it.class == Class::Error || it.was_sampled);
        let keys = batch.iter().filter(may_have_any).flat_map(|it| [it.key, extension_key(it.key)]);
        let mut keys = Vec::from_iter(keys);
        keys.sort_unstable();
        keys.dedup();
        let (mut outputs, mut bytes) = (Outputs::new(), 0);
        let take = |_, value: &[u8], windows: &Range<WindowId>| {
            for record in IndexKind::decode::<Record>(value) {
                let record = record?;
                outputs.entry(record.id()).or_default().add(record, windows);
            }
            // A record takes up to twice as much memory as it takes in a file.
            bytes += 2 * value.len();
            let all_bytes = bytes + outputs.len() * size_of::<SampledOutputs>();
            Ok(match batch.len() > 1 && all_bytes > self.assembler.limits.set_bytes {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            })
        };
        let index = (IndexKind::SampledRecords, plan.sampled_records_from()..plan.window);
        let flow = self.indexes.find(self.assembler, index, &keys, take).await?;
        Ok(flow.is_continue().then_some(outputs))
    }

    /// What the error row of `due` is to take from its sampled `outputs`, unless that is nothing or the row stays.
    async fn taker(
        &mut self,
        plan: &Plan,
        &due @ Due { key, id, .. }: &Due,
        outputs: Option<&SampledOutputs>,
        examiner: &mut Examiner<'_, 'a>,
    ) -> Result<Option<Taker>, CallError> {
        let kept = self.rows.remove(key, id).map_err(SpillError::from)?.expect("it was touched");
        let (row, is_stored) = (&kept.row, self.takings.is_stored(id));
        // To lift the mark of a shortened lookback, the marks of all outputs must be read.
        let reads_all = row.pulled.doubts.iter().any(|it| it == Doubt::LookbackShortened);
        let listed_from = row.pulled.blocks.first().map_or(WindowId(0), |it| it.window());
        let (is_known, ahead) = (!row.pulled.has_overflowed && !reads_all, row.hashes_ahead());
        let has = |it| is_known.then(|| row.pulled.has(it) || ahead.contains(&it));
        let to_read = |seems_partial: bool| {
            let parts = outputs.map(|it| it.to_read(has, listed_from, seems_partial || reads_all));
            parts.unwrap_or_default()
        };
        let mut taker = None;
        if is_stored || !to_read(true).is_empty() {
            let origin = self.origins[&row.as_pending().expect("it is pending").origin].0;
            let seems_partial =
                examiner.foresee_release(&self.spans, &origin, (due, &kept)).await?;
            // Earlier versions have overlooked most traces that seemed whole, and a repair must not change those.
            let was_overlooked = |seems_partial: bool| {
                self.takings.is_of_repair() && plan.version <= Version::V15 && !seems_partial
            };
            let parts = seems_partial.filter(|&it| is_stored || !was_overlooked(it)).map(to_read);
            taker = parts.map(|parts| Taker::new(plan, key, parts, reads_all));
        }
        self.rows.insert(key, kept).map_err(SpillError::from)?;
        self.yield_if_busy().await;
        Ok(taker)
    }

    /// Leaves those `takers` [complete](Taken::is_complete) whose sampled `outputs` were still watched when they failed, or had every
    /// block that the postings show their rows to lack.
    async fn doubt_completeness(
        &mut self,
        plan: &Plan,
        outputs: &Outputs,
        takers: &mut Takers,
    ) -> Result<(), CallError> {
        let (unknown_before, _) = self.indexes.state.lock().unwrap().unknown_before;
        let mut unwatched = BTreeMap::<TraceKey, Vec<(TraceId, &mut Taken)>>::new();
        for (&id, Taker { key, taken, .. }) in takers.iter_mut().filter(|it| it.1.taken.is_complete)
        {
            let since = self.rows.with(*key, id, |it| it.row.as_pending().map(|it| it.since));
            let since = since.map_err(SpillError::from)?.flatten().expect("it is pending");
            if !outputs[&id].is_watched_in(&self.assembler.plans.outline(since).await?.plan) {
                taken.is_complete = unknown_before <= table_of(plan).remembers_from;
                unwatched.entry(*key).or_default().push((id, taken));
            }
        }
        let keys = Vec::from_iter(unwatched.keys().copied());
        let take = |key, value: &[u8], windows: &Range<WindowId>| {
            for (id, taken) in unwatched.get_mut(&key).expect("it was looked for") {
                let check = |Kept { row, .. }: &mut Kept| {
                    for_each_posting(value, windows, |Posting { block, .. }| {
                        taken.is_complete &=
                            outputs[id].has_had(block) || !lacks(row, block, &self.unowned);
                    })
                };
                self.rows.with(key, *id, check).map_err(SpillError::from)?.transpose()?;
            }
            Ok(ControlFlow::Continue(()))
        };
        let index = (IndexKind::Postings, plan.first_plan_needed..plan.window.next());
        self.indexes.find(self.assembler, index, &keys, take).await.map(drop)
    }
}
