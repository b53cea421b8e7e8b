//! Finds out which traces of a batch have an earlier output, and which parts have spans of it that their rows lack.
//!
//! Nothing in an error row need show that it lacks spans of a sampled output: the trace may have several roots, or parents that
//! nothing awaits. So every error row is looked up, all of a batch at once. Those that are about to be released then
//! [take](super::taking) the spans, and so do the rows that are [resent](super::resending).

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use etg_core::{Doubt, Plan, Version, WindowId};
use etg_rpc::protocol::CallError;
use etg_span::{TraceId, TraceKey};
use etg_store::Taken;
use etg_table::{Class, IndexKind, Posting, Record, State, TraceOutputs, extension_key};

use super::examining::{Due, Examiner};
use super::resending::has_left_lookback;
use super::rows::Kept;
use super::search::{for_each_posting, lacks};
use super::taking::{Taker, Takers};
use super::{Table, table_of};
use crate::sorter::SpillError;

type Outputs = BTreeMap<TraceId, TraceOutputs>;

/// The class of the earlier output that matters to the row of `due`, if it can have any.
fn class_of_output(due: &Due) -> Option<Class> {
    match due.is_pending {
        true => (due.class == Class::Error || due.was_sampled).then_some(Class::Sampled),
        false => due.is_resent().then_some(due.class),
    }
}

impl<'a> Table<'a> {
    /// Tells the pending rows of `batch` of their sampled output, and gives the rows that are written the earlier spans that they lack.
    pub(super) async fn find_earlier_outputs(
        &mut self,
        plan: &Plan,
        mut batch: &mut [Due],
        examiner: &mut Examiner<'_, 'a>,
    ) -> Result<(), CallError> {
        examiner.sampled_routings.clear();
        let mut length = batch.len();
        while !batch.is_empty() {
            length = length.min(batch.len());
            let Some(outputs) = self.outputs(plan, &batch[..length]).await? else {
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
            for due in rows.iter().filter(|it| it.is_resent()) {
                takers.extend(self.resent_taker(plan, due, &outputs)?.map(|it| (due.id, it)));
            }
            self.doubt_completeness(plan, &outputs, &mut takers).await?;
            drop(outputs);
            self.take_spans(plan, rows, takers, examiner.part).await?;
        }
        Ok(())
    }

    /// What the records say of the [earlier output](class_of_output) of the rows of `batch`. Returns `None` if the rows are several,
    /// and that does not fit the memory.
    async fn outputs(&mut self, plan: &Plan, batch: &[Due]) -> Result<Option<Outputs>, CallError> {
        let (mut outputs, mut bytes) = (Outputs::new(), 0);
        for (class, from) in
            [(Class::Sampled, plan.sampled_records_from()), (Class::Error, plan.records_from())]
        {
            let wanted =
                Vec::from_iter(batch.iter().filter(|it| class_of_output(it) == Some(class)));
            let mut keys =
                Vec::from_iter(wanted.iter().flat_map(|it| [it.key, extension_key(it.key)]));
            keys.sort_unstable();
            keys.dedup();
            let take = |_, value: &[u8], windows: &Range<WindowId>| {
                for record in IndexKind::decode::<Record>(value) {
                    let record = record?;
                    if wanted.binary_search_by_key(&record.id(), |it| it.id).is_ok() {
                        outputs.entry(record.id()).or_default().add(record, windows);
                    }
                }
                // A record takes up to twice as much memory as it takes in a file.
                bytes += 2 * value.len();
                let all_bytes = bytes + outputs.len() * size_of::<TraceOutputs>();
                Ok(match batch.len() > 1 && all_bytes > self.assembler.limits.set_bytes {
                    true => ControlFlow::Break(()),
                    false => ControlFlow::Continue(()),
                })
            };
            let index = (class.records(), from..plan.window);
            if !keys.is_empty()
                && self.indexes.find(self.assembler, index, &keys, take).await?.is_break()
            {
                return Ok(None);
            }
        }
        Ok(Some(outputs))
    }

    /// What the resent row of `due` is to take, unless the lookback has all that exporters lack.
    fn resent_taker(
        &mut self,
        plan: &Plan,
        due: &Due,
        outputs: &Outputs,
    ) -> Result<Option<Taker>, SpillError> {
        let taker = |Kept { row, .. }: &mut Kept| {
            let State::Released(released) = &row.state else { return None };
            let past = Some(&released.past).filter(|it| has_left_lookback(it, table_of(plan)))?;
            let unsent = |it: &TraceOutputs| it.unsent(|it| row.pulled.has(it), past.is_exported());
            let (parts, is_cut_short) = outputs.get(&due.id).map_or((Vec::new(), true), unsent);
            let mut taker = Taker::new(due.key, due.class, parts, false);
            taker.taken.has_lost |= is_cut_short;
            Some(taker)
        };
        Ok(self.rows.with(due.key, due.id, taker)?.flatten())
    }

    /// What the error row of `due` is to take from its sampled `outputs`, unless that is nothing or the row stays.
    async fn taker(
        &mut self,
        plan: &Plan,
        &due @ Due { key, id, .. }: &Due,
        outputs: Option<&TraceOutputs>,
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
                self.takings.is_of_repair() && plan.version < Version::V16 && !seems_partial
            };
            let parts = seems_partial.filter(|&it| is_stored || !was_overlooked(it)).map(to_read);
            taker = parts.map(|parts| Taker::new(key, Class::Sampled, parts, reads_all));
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
