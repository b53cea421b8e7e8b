//! Makes rows for the released traces that have late spans in the blocks that a window owns, and for the dropped ones that have grown.
//!
//! Every key of those blocks must be looked up among the records, and nearly all are of healthy traces. The few that pass a
//! file's filter by chance each cost a request to the store. So the keys are *screened* in the background, and the step looks up
//! only those that do have a record, in pages that the screening has left in memory.

use std::collections::VecDeque;
use std::ops::{ControlFlow, Range};

use etg_core::{Plan, WindowId};
use etg_span::{TraceId, TraceKey};
use etg_table::{BlockId, IndexKind, Row, State, Trigger};

use super::indexes::Indexes;
use super::pasts::{PastLookup, Pasts};
use super::rows::{Kept, KeyMap};
use super::sieve::{Sieve, Sought};
use super::under_way::{Screened, Screening};
use super::{Table, table_of};
use crate::Assembler;
use crate::sorter::SpillError;
use etg_rpc::protocol::CallError;

const KINDS: [IndexKind; 2] = [IndexKind::Records, IndexKind::SampledRecords];

/// Whether a block's list of `keys` has this `key`.
fn has(keys: &[TraceKey], key: TraceKey) -> bool {
    keys.binary_search_by_key(&key.rank(), |it| it.rank()).is_ok()
}

impl Screened {
    async fn look_up(
        mut self,
        assembler: &Assembler,
        indexes: &Indexes,
        windows: Range<WindowId>,
    ) -> Result<Self, CallError> {
        let mut take = |key: TraceKey, _: &[u8], _: &Range<WindowId>| {
            self.found.insert(key.0, ());
            Ok(ControlFlow::Continue(()))
        };
        for kind in KINDS {
            _ = indexes.find(assembler, (kind, windows.clone()), &self.keys, &mut take).await?;
        }
        Ok(self)
    }
}

impl Table<'_> {
    /// Starts to screen the `blocks` that the window of `plan` will own, unless their keys are too many for one lookup.
    pub(super) fn start_screening(
        &self,
        plan: &Plan,
        blocks: Vec<BlockId>,
    ) -> Result<Option<Screening>, SpillError> {
        let (assembler, indexes, below) = (self.assembler, self.indexes.clone(), self.next);
        let (windows, mut keys) = (plan.watched_from()..below, Vec::new());
        let lists = blocks.iter().flat_map(|block| &self.listed[block].keys).filter(|it| !it.1);
        let bytes: usize = lists.clone().map(|it| it.0.bytes as usize).sum();
        if !(1..=assembler.limits.set_bytes / 4).contains(&bytes)
            || !KINDS.iter().any(|&kind| indexes.has_any(kind, &windows))
        {
            return Ok(None);
        }
        for &(extent, _) in lists {
            keys.extend(self.read_keys(extent)?);
        }
        let found = self.background.start(async move {
            keys.sort_unstable();
            keys.dedup();
            Screened { keys, found: KeyMap::default() }.look_up(assembler, &indexes, windows).await
        });
        Ok(Some(Screening { blocks, below, found }))
    }

    /// Makes a row for each of the `sought` traces that has new entries in the `owned` blocks. That must come before the pull, or it
    /// would matter in what order blocks come.
    pub(super) async fn make_late_rows(
        &mut self,
        plan: &Plan,
        (owned, sieve): (&[BlockId], &mut Sieve),
        sought: Sought,
    ) -> Result<(), CallError> {
        for Screening { blocks, below, found: earlier } in std::mem::take(&mut sieve.under_way) {
            let all = earlier.await?.look_up(self.assembler, &self.indexes, below..plan.window);
            sieve.found.extend(all.await?.found);
            sieve.screened.extend(blocks);
        }
        sieve.screened.sort_unstable();
        let owned = (owned, &sieve.screened[..], &sieve.found);
        self.make_late_rows_of(plan, owned, false, sought).await?;
        self.make_late_rows_of(plan, owned, true, sought).await
    }

    /// Goes through the keys of old records if `is_old`, and otherwise through the rest.
    /// There only those traces are looked for that were active within the lookback.
    async fn make_late_rows_of(
        &mut self,
        plan: &Plan,
        (owned, screened, found): (&[BlockId], &[BlockId], &KeyMap<()>),
        is_old: bool,
        sought: Sought,
    ) -> Result<(), CallError> {
        let may_have_record = |block, key: TraceKey| {
            is_old || found.contains_key(&key.0) || screened.binary_search(&block).is_err()
        };
        let has_lookback = plan.settings.bounds.lookback.is_some();
        let from =
            if is_old && has_lookback { table_of(plan).records_from } else { plan.watched_from() };
        let windows = from..plan.window;
        if !KINDS.iter().any(|&kind| self.indexes.has_any(kind, &windows)) {
            return Ok(());
        }
        let lists = owned
            .iter()
            .flat_map(|block| self.listed[block].keys.iter().map(move |list| (*block, *list)));
        let mut lists = VecDeque::from_iter(
            lists.filter(|(_, list)| list.1 == is_old).map(|(block, list)| (block, list.0)),
        );
        while !lists.is_empty() {
            // For each list, its block and its keys.
            let (mut batch, mut keys) = (Vec::new(), Vec::new());
            while size_of_val(&keys[..]) <= self.assembler.limits.set_bytes / 3
                && let Some((block, extent)) = lists.pop_front()
            {
                let mut list = self.read_keys(extent)?;
                list.retain(|&key| may_have_record(block, key));
                list.shrink_to_fit();
                keys.extend_from_slice(&list);
                batch.push((block, list));
            }
            let mut lookup =
                PastLookup::new(keys, windows.clone(), self.batch_length()).of_both_classes(plan);
            while let Some(pasts) = lookup.next(self.assembler, &self.indexes).await? {
                match sought {
                    Sought::Released => self.add_late_rows(plan, pasts, &batch, is_old)?,
                    Sought::Dropped => {
                        let triggers = self.regrown(plan, pasts, &batch).await?;
                        self.make_sampled_rows(plan, triggers).await?
                    }
                }
                self.yield_if_busy().await;
            }
        }
        Ok(())
    }

    /// A trigger for each block in which `lists` have the key of a trace among `pasts` that was left undecided before the block was listed.
    /// For a trace that was weighed, the block's spans must also add to its evidence.
    async fn regrown(
        &mut self,
        plan: &Plan,
        pasts: Pasts,
        lists: &[(BlockId, Vec<TraceKey>)],
    ) -> Result<Vec<Trigger>, CallError> {
        let mut dropped = Vec::from_iter(pasts.into_iter().filter(|it| it.1.active_in.is_none()));
        // A new row would not learn of this window's keys that have come already. Such a trace gets its row when those are owned.
        for (block, _) in self.unowned.range(BlockId::new(plan.window, 0)..) {
            for &(extent, _) in &self.listed[block].keys {
                let keys = self.read_keys(extent)?;
                dropped.retain(|((key, _), _)| !has(&keys, *key));
            }
        }
        let (mut grown, mut to_weigh) = (Vec::new(), Vec::new());
        for &((key, id), ref past) in &dropped {
            let later =
                lists.iter().filter(|it| Some(it.0.window()) > past.dropped_in && has(&it.1, key));
            let later = later.map(|it| it.0);
            if past.undecided_in.is_some() && past.undecided_in == past.dropped_in
                || past.is_awaited(plan)
            {
                grown.extend(later.map(|block| (id, block)));
            } else if let Some(it) = past
                .rarities
                .as_ref()
                .and_then(|it| it.weighed.as_ref())
                .filter(|it| Some(it.0) == past.dropped_in)
            {
                to_weigh.push(((key, id), &it.1[..], later.collect()));
            }
        }
        grown.extend(Box::pin(self.weigh(plan, to_weigh)).await?);
        let trigger = |(id, block): (TraceId, BlockId)| Trigger {
            id: id.to_otlp(),
            since: plan.window,
            window: plan.window,
            block,
            entered: self.listed[&block].entry.entered.clone(),
        };
        Ok(grown.into_iter().map(trigger).collect())
    }

    /// Makes a row for each released trace among `pasts` that lacks one of the blocks in which `lists` have its key.
    fn add_late_rows(
        &mut self,
        plan: &Plan,
        pasts: Pasts,
        lists: &[(BlockId, Vec<TraceKey>)],
        is_old: bool,
    ) -> Result<(), SpillError> {
        for ((key, id), past) in pasts.into_iter().filter(|it| it.1.is_watched(plan)) {
            // A wrong clock, or a lookback that has grown, lets the copy of an old late span look fresh.
            let is_old = is_old || past.released_in < Some(plan.first_plan_needed);
            let row = Row::grown_again(id, past, is_old, plan);
            let mut lists = lists.iter().rev();
            if !lists.any(|(block, keys)| row.wants(*block) && has(keys, key)) {
                continue;
            }
            let note_age = |kept: &mut Kept| match &mut kept.row.state {
                State::Released(released) => released.may_be_old |= is_old,
                State::Pending(_) => {}
            };
            if self.rows.with(key, id, note_age)?.is_none() {
                self.rows.insert(key, Kept::new(row))?;
            }
        }
        Ok(())
    }
}
