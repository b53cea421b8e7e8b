//! Makes the rows of traces that a sampling policy may keep.
//!
//! A window admits the triggers of the same plans as it admits the errors, and after those. A trigger makes a row unless
//! its trace has one, or is released. The row is then gathered and held like that of an error, with its first trigger in
//! place of its first error. If an error comes after all, that replaces the row by one of its own, which keeps the
//! sampled row's lookback. So a trace loses no span by failing.
//!
//! A slow trace may consist of short spans. So about once in a reach, the times of all admitted plans are compared with those of
//! the whole lookback. That happens just before one of them is owned, and a row which is made so late must search for its first spans
//! at once. So the windows in between compare what they admit with the plans that are not owned yet, which finds nearly all in time.
//!
//! Only one part of an `and` is a trigger, and the span that meets another may come after the row was dropped. So with such a
//! policy, any further span of an [undecided](Record::undecided) trace is a trigger too. It is found when its block is owned, as late spans are.
//!
//! Each new row is recorded as a [`Trigger`], in the part and in the indexes. A takeover reads those, and need not ask the
//! collectors for old triggers.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use etg_core::{BlockEntry, DecodeError, Plan, TablePlan, Version, WindowId};
use etg_rpc::protocol::CallError;
use etg_span::{TraceId, TraceKey};
use etg_store::PartWriter;
use etg_stream::LogicalTime;
use etg_table::{BlockId, Class, IndexKind, Record, Row, Trigger};
use futures::TryStreamExt;

use super::indexes::Additions;
use super::listing::blocks_of;
use super::overlap::searching_settings;
use super::panel::analysers_of;
use super::pasts::{PastLookup, Pasts};
use super::recent_times::{ListedTimes, RecentTimes};
use super::rows::Kept;
use super::sieve::{Sieve, Sought};
use super::{Table, table_of};
use crate::fetch::{Fetcher, Target};
use crate::plan_log::Listing;
use crate::sorter::{SortKey, Sorter, SpillError};
use crate::times::Run;
use crate::triggers::{Ignored, TriggerSearch, TriggerSink};

/// A block, and when it entered.
type Entered = (BlockId, Range<LogicalTime>);

/// Makes rows in one window, a batch at a time.
struct RowMaker<'t, 'a> {
    table: &'t mut Table<'a>,
    plan: &'t Plan,
    waiting: Vec<Trigger>,
}

impl TriggerSink<Entered> for RowMaker<'_, '_> {
    async fn take(&mut self, triggers: Vec<(TraceId, Entered)>) -> Result<(), CallError> {
        let window = self.plan.window;
        for (id, (block, entered)) in triggers {
            self.waiting.push(Trigger { id: id.to_otlp(), since: window, window, block, entered });
            if self.waiting.len() >= self.table.batch_length() {
                self.table.make_sampled_rows(self.plan, std::mem::take(&mut self.waiting)).await?;
            }
        }
        Ok(())
    }
}

impl RowMaker<'_, '_> {
    /// Runs one `search` of the blocks of `listing`.
    async fn admit(
        &mut self,
        (listing, search): (&Listing, &TriggerSearch<'_, Entered>),
        times: &mut RecentTimes,
    ) -> Result<(), CallError> {
        let (plan, window) = (self.plan, listing.plan.window);
        let targets = self.table.revisited(plan, &listing.plan, search).await?;
        if !targets.is_empty() {
            TriggerSearch { targets, ..*search }.list(&mut times.arena, self).await?;
        }
        let own = search.list(&mut times.arena, self).await?;
        if search.slow_from_millis()?.is_none() {
            return Ok(());
        }
        // They are noted first, or forgetting older times could take them along. A second search finds the same.
        if !times.listed.contains_key(&window) {
            self.table.save_times(plan, (window, search.targets.len()), &times.arena, &own)?;
            times.insert(listing, own);
        }
        Ok(())
    }

    /// Finds the traces in the plans that the window [compares](etg_core::TablePlan::compares) that are slow by their spans
    /// in the whole lookback. If there are none, it finds those in the plans that it admits, by their spans that are not owned yet.
    async fn compare_with_lookback(
        &mut self,
        times: &mut RecentTimes,
        fetcher: &Fetcher<'_>,
    ) -> Result<(), CallError> {
        let (plan, assembler) = (self.plan, self.table.assembler);
        // A plan from before version 14 does not say which, and the next plan will not go back to its blocks.
        let TablePlan { compares, admits, .. } = table_of(plan);
        // The parts of earlier versions lack such rows, and could not be repaired with them.
        let is_early =
            compares.as_ref().is_some_and(Range::is_empty) && plan.version >= Version::V16;
        let Range { start, end } = *compares.as_ref().filter(|_| !is_early).unwrap_or(admits);
        let windows = (start.max(plan.first_plan_needed).0..end.0).map(WindowId);
        let listings: Vec<_> = assembler.plans.outlines(windows).try_collect().await?;
        let searches = Vec::from_iter(
            listings.iter().map(|it| (it, self.table.searches_of(plan, fetcher, it))),
        );
        let are_alike = |a: &[TriggerSearch<_>], b: &[TriggerSearch<_>]| {
            a.iter().map(|it| it.settings).eq(b.iter().map(|it| it.settings))
        };
        for alike in Vec::from_iter(searches.chunk_by(|a, b| are_alike(&a.1, &b.1))) {
            for (place, first) in alike[0].1.iter().enumerate() {
                let targets =
                    Vec::from_iter(alike.iter().flat_map(|it| it.1[place].targets.clone()));
                let mut search = TriggerSearch { targets, ..*first };
                if search.slow_from_millis()?.is_none() {
                    continue;
                }
                let mut own = Vec::new();
                for (listing, _) in alike {
                    self.table.fetch_times(plan, listing, times, fetcher).await?;
                    own.extend(&times.listed[&listing.plan.window].runs);
                }
                let below = alike[0].0.plan.window;
                let before = (table_of(plan).searches_from, below);
                let mut earlier = match is_early {
                    true => self.table.unowned_times(plan, below, times, fetcher).await?,
                    false => self.table.earlier_times(plan, before, times, fetcher).await?,
                };
                let compared = Vec::from_iter(alike.iter().map(|it| (&*it.0.plan, &it.1[place])));
                let revisited = self.table.revisited_times(plan, &compared, times).await?;
                search.targets.extend(revisited.targets);
                own.extend(revisited.own);
                earlier.extend(revisited.earlier);
                search
                    .find_slow(&mut times.arena, (own, earlier), assembler.limits.set_bytes, self)
                    .await?;
            }
        }
        Ok(())
    }
}

/// Whether any further span of a dropped trace is a trigger in the window of `plan`, or any span of one that is to be kept.
fn judges_again(plan: &Plan) -> Result<bool, DecodeError> {
    if plan.has_requests() {
        return Ok(true);
    }
    let applies = plan.may_sample() && plan.settings.bounds.lookback.is_some();
    Ok(applies
        && (!plan.revision.replaced.is_empty()
            || analysers_of(plan)?
                .iter()
                .flat_map(|it| it.policies())
                .any(|it| it.can_be_completed())))
}

impl<'a> Table<'a> {
    /// Makes rows for the triggers that the window of `plan` admits, and sheds rows whose first trigger is in the `owned` blocks.
    pub(super) async fn add_triggers(
        &mut self,
        plan: &Plan,
        (owned, sieve): (&[BlockId], &mut Sieve),
        part: &mut PartWriter<'a>,
    ) -> Result<(), CallError> {
        if !plan.may_sample() {
            self.recent_times = None;
            return Ok(());
        }
        let (assembler, collectors) = (self.assembler, self.assembler.collectors());
        let (fetcher, Range { start, end }) =
            (assembler.fetcher(&collectors), table_of(plan).admits.clone());
        let mut listings = assembler.plans.outlines((start.0..end.0).map(WindowId));
        let mut times = match self.recent_times.take() {
            Some(times) => times,
            None => self.restore_times(plan, self.times_bytes()).await?,
        };
        times.arena.set_memory(self.times_bytes());
        let mut maker = RowMaker { table: self, plan, waiting: Vec::new() };
        while let Some(listing) = listings.try_next().await? {
            for search in maker.table.searches_of(plan, &fetcher, &listing) {
                maker.admit((&listing, &search), &mut times).await?;
            }
        }
        maker.compare_with_lookback(&mut times, &fetcher).await?;
        let waiting = maker.waiting;
        if plan.revision.replaced.is_empty() {
            times.revisited.clear();
        }
        times.forget_before(plan.first_plan_needed);
        self.recent_times = Some(times);
        self.make_sampled_rows(plan, waiting).await?;
        if judges_again(plan)? {
            self.make_late_rows(plan, (owned, sieve), Sought::Dropped).await?;
        }
        Box::pin(self.add_requests(plan, part)).await?;
        self.find_shed_rows(plan, owned).await?;
        self.record_triggers(plan, part).await
    }

    /// After a fault, the window of `plan` may own blocks that it lists itself. Their keys come only after [`Self::add_triggers`], so
    /// this makes the rows of the dropped traces that have grown in those.
    pub(super) async fn add_triggers_of_backlog(
        &mut self,
        plan: &Plan,
        (owned, sieve): (&[BlockId], &mut Sieve),
        part: &mut PartWriter<'a>,
    ) -> Result<(), CallError> {
        let new = &owned[owned.partition_point(|it| it.window() < plan.window)..];
        if new.is_empty() || !judges_again(plan)? {
            return Ok(());
        }
        self.make_late_rows(plan, (new, sieve), Sought::Dropped).await?;
        Box::pin(self.add_requests_of_backlog(plan)).await?;
        self.record_triggers(plan, part).await
    }

    /// Notes each row that the window of `plan` may shed, among those whose first trigger is in the `owned` blocks.
    async fn find_shed_rows(&mut self, plan: &Plan, owned: &[BlockId]) -> Result<(), SpillError> {
        let shedding = table_of(plan).shedding;
        if shedding.is_none() {
            return Ok(());
        }
        for run in self.holds.runs_in(owned) {
            for id in self.holds.ids(run)? {
                if !shedding.keeps(id.key(self.secret)) {
                    self.triggered.push(SortKey::of_evidence(id, Default::default()), &[]).await?;
                }
            }
        }
        Ok(())
    }

    /// The memory for the recent times. It is taken from that for spans.
    fn times_bytes(&self) -> usize {
        self.share(self.assembler.limits.table_bytes) / 8
    }

    /// The blocks of `listing` that are not given up.
    pub(super) fn intact_blocks<'l>(
        &self,
        listing: &'l Listing,
    ) -> impl Iterator<Item = (BlockId, &'l BlockEntry)> {
        blocks_of(listing).filter(|(_, it)| {
            !(listing.is_stand_in && it.is_blank() || self.gaps.has_lost(&it.indexed.block))
        })
    }

    /// The searches of the blocks of `listing` in the window of `plan`: one for each of its [`searching_settings`].
    fn searches_of<'s>(
        &self,
        plan: &Plan,
        fetcher: &'s Fetcher<'s>,
        listing: &'s Listing,
    ) -> Vec<TriggerSearch<'s, Entered>> {
        let blocks = self.intact_blocks(listing);
        let targets = Vec::from_iter(
            blocks.map(|(block, it)| Target::new(it, block.window(), (block, it.entered.clone()))),
        );
        let entered = listing.blocks.iter().map(|it| it.entered.clone());
        let entered =
            entered.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default();
        let (shard, shedding) =
            ((self.shard.index(), self.sharding.count), table_of(plan).shedding);
        searching_settings(&listing.plan, entered)
            .into_iter()
            .filter(|_| !targets.is_empty())
            .map(|settings| TriggerSearch {
                fetcher,
                settings,
                shard,
                shedding,
                targets: targets.clone(),
            })
            .collect()
    }

    /// Fetches the times of `listing` again if `times` lacks them, as after a takeover.
    async fn fetch_times(
        &mut self,
        plan: &Plan,
        listing: &Listing,
        times: &mut RecentTimes,
        fetcher: &Fetcher<'_>,
    ) -> Result<(), CallError> {
        if !times.listed.contains_key(&listing.plan.window) {
            let mut runs = Vec::new();
            for search in self.searches_of(plan, fetcher, listing) {
                if search.slow_from_millis()?.is_none() {
                    continue;
                }
                let blocks = (listing.plan.window, search.targets.len());
                if let Some(restored) = times.restored.remove(&blocks) {
                    runs = restored;
                } else {
                    runs = search.list(&mut times.arena, &mut Ignored).await?;
                    self.save_times(plan, blocks, &times.arena, &runs)?;
                }
                break;
            }
            times.insert(listing, runs);
        }
        Ok(())
    }

    /// The times in the plans `below` this one that have a block which no window before that of `plan` has owned.
    async fn unowned_times(
        &mut self,
        plan: &Plan,
        below: WindowId,
        times: &mut RecentTimes,
        fetcher: &Fetcher<'_>,
    ) -> Result<Vec<Run>, CallError> {
        let from = table_of(plan).unowned_from.max(plan.first_plan_needed);
        let mut listings = self.assembler.plans.outlines((from.0..below.0).map(WindowId));
        let mut earlier = Vec::new();
        while let Some(listing) = listings.try_next().await? {
            if ListedTimes::new(&listing, Vec::new()).counts(table_of(plan).searches_from, plan) {
                self.fetch_times(plan, &listing, times, fetcher).await?;
                earlier.extend(&times.listed[&listing.plan.window].runs);
            }
        }
        Ok(earlier)
    }

    /// The times in the blocks that entered `from` then on and that the plans `below` this one list, as far as the window of
    /// `plan` can still read them.
    async fn earlier_times(
        &mut self,
        plan: &Plan,
        (from, below): (LogicalTime, WindowId),
        times: &mut RecentTimes,
        fetcher: &Fetcher<'_>,
    ) -> Result<Vec<Run>, CallError> {
        let windows = (plan.first_plan_needed.0..below.0).rev().map(WindowId);
        let lacking = Vec::from_iter(windows.clone().filter(|it| !times.listed.contains_key(it)));
        let (mut lacking, mut earlier) =
            (self.assembler.plans.outlines(lacking.into_iter()), Vec::new());
        for window in windows {
            if !times.listed.contains_key(&window) {
                let listing = lacking.try_next().await?.expect("it has all that are lacking");
                if !ListedTimes::new(&listing, Vec::new()).counts(from, plan) {
                    break;
                }
                self.fetch_times(plan, &listing, times, fetcher).await?;
            }
            if !times.listed[&window].counts(from, plan) {
                times.forget_before(window);
                break;
            }
            earlier.extend(&times.listed[&window].runs);
        }
        Ok(earlier)
    }

    /// Makes the rows again that earlier windows than that of `plan` have made for triggers, unless they have ended.
    pub(super) async fn restore_triggers(&mut self, plan: &Plan) -> Result<(), CallError> {
        let indexes = self.indexes.clone();
        let windows = table_of(plan).pending_from..plan.window;
        let mut scan = indexes.scan::<Trigger>(self.assembler, IndexKind::Triggers, windows);
        let mut waiting = Vec::new();
        while let Some((triggers, windows)) =
            self.assembler.watchdog.during(scan.try_next()).await?
        {
            let counts = |it: &Trigger| {
                windows.contains(&it.window) && it.since >= table_of(plan).pending_from
            };
            waiting.extend(triggers.into_iter().filter(counts));
            while waiting.len() >= self.batch_length() {
                let batch = waiting.split_off(waiting.len() - self.batch_length());
                self.make_sampled_rows(plan, batch).await?;
                self.divide_memory();
            }
        }
        self.make_sampled_rows(plan, waiting).await
    }

    pub(super) async fn make_sampled_rows(
        &mut self,
        plan: &Plan,
        triggers: Vec<Trigger>,
    ) -> Result<(), CallError> {
        let mut new = Vec::new();
        for trigger in triggers {
            let id = TraceId::of_otlp(trigger.id).ok_or(DecodeError("trigger"))?;
            let key = id.key(self.secret);
            if key.shard(self.sharding.count) == self.shard.index()
                && !self.add_trigger(plan, id, &trigger).await?
            {
                new.push((key, id, trigger));
            }
        }
        let (keys, from) = (Vec::from_iter(new.iter().map(|it| it.0)), table_of(plan).records_from);
        let mut lookup = PastLookup::new(keys, from..plan.window, usize::MAX).of_both_classes(plan);
        while let Some((pasts, new)) =
            lookup.next_with((self.assembler, &self.indexes), &mut new, |it| it.0).await?
        {
            self.make_sampled_rows_after(plan, pasts, new).await?;
        }
        self.sort_touched().await
    }

    /// Makes the rows for the `new` triggers of traces that have these `pasts`.
    async fn make_sampled_rows_after(
        &mut self,
        plan: &Plan,
        pasts: Pasts,
        new: Vec<(TraceKey, TraceId, Trigger)>,
    ) -> Result<(), CallError> {
        let mut restored = Vec::new();
        for (key, id, trigger) in new {
            let past = pasts.get(&(key, id));
            if self.add_trigger(plan, id, &trigger).await?
                || past.is_some_and(|it| it.dropped_in >= Some(trigger.since))
            {
                continue;
            }
            if let Some(past) = past.filter(|it| it.active_in.is_some()) {
                // As a further error does, a further trigger finds late spans although the trace is no longer watched.
                if past.class == Class::Sampled
                    && past.lacks(trigger.block)
                    && trigger.since == plan.window
                {
                    let mut kept = Kept::new(Row::failed_again(id, past.clone(), plan));
                    kept.touch(plan.window, &mut self.touched);
                    self.rows.insert(key, kept).map_err(SpillError::from)?;
                }
                continue;
            }
            let made_by = self.assembler.plans.outline(trigger.since).await?;
            self.insert_pending(plan, &made_by.plan, key, Row::sampled(id, &trigger))?;
            match trigger.since < plan.window {
                true => restored.push(key),
                false => {
                    self.triggered.push(SortKey::of_evidence(id, Default::default()), &[]).await?
                }
            }
        }
        self.restore_rows(plan, restored).await
    }

    /// Returns false if the trace `id` has no row.
    async fn add_trigger(
        &mut self,
        plan: &Plan,
        id: TraceId,
        trigger: &Trigger,
    ) -> Result<bool, SpillError> {
        let change = self.rows.with(id.key(self.secret), id, |Kept { row, .. }| {
            // A takeover also finds the triggers of an earlier row of the trace, which was dropped.
            let before = row.trigger(plan.window).filter(|it| it.since <= trigger.since)?;
            row.add_error(trigger.block, &trigger.entered);
            row.trigger(plan.window).filter(|after| *after != before).map(|after| (before, after))
        })?;
        if let Some(Some((before, after))) = &change {
            self.holds.add(id, (after.entered.end, after.block), true, true)?;
            self.holds.remove((before.entered.end, before.block));
            if trigger.window == plan.window {
                self.triggered.push(SortKey::of_evidence(id, Default::default()), &[]).await?;
            }
        }
        Ok(change.is_some())
    }

    /// Records the first trigger of each row for which the window of `plan` has found that, and drops the rows that it sheds.
    /// Of a row that has just failed, it records the origin.
    /// They are in the order of the IDs, as the digest of `part` covers them.
    async fn record_triggers(
        &mut self,
        plan: &Plan,
        part: &mut PartWriter<'a>,
    ) -> Result<(), CallError> {
        let mut triggered = std::mem::replace(
            &mut self.triggered,
            Sorter::new(self.assembler.limits.sort_bytes / 2),
        );
        let (mut sorted, mut last) = (triggered.sorted().await?, None);
        let mut recorded = [IndexKind::Triggers, IndexKind::SampledRecords, IndexKind::Records]
            .map(|it| (it, Additions::default()));
        let (mut batch, mut requested) = (VecDeque::new(), BTreeSet::new());
        loop {
            if batch.is_empty() {
                while batch.len() < self.batch_length()
                    && let Some(id) = sorted.next()?.map(|(key, _)| key.trace_id())
                {
                    batch.push_back((id.key(self.secret), id));
                }
                let shed =
                    batch.iter().map(|it| it.0).filter(|&it| !table_of(plan).shedding.keeps(it));
                requested = self.requested_among(plan, shed).await?;
            }
            let Some((key, id)) = batch.pop_front() else { break };
            self.yield_if_busy().await;
            let look =
                |it: &mut Kept| Some((it.row.trigger(plan.window), it.row.as_pending()?.origin));
            let found = self.rows.with(key, id, look).map_err(SpillError::from)?.flatten();
            let Some((trigger, origin)) = found.filter(|_| last.replace(id) != Some(id)) else {
                continue;
            };
            let is_shed = trigger.is_some()
                && !table_of(plan).shedding.keeps(key)
                && !requested.contains(&id);
            let (kind, additions) =
                &mut recorded[if trigger.is_some() { usize::from(is_shed) } else { 2 }];
            let encoded = additions.push(key, |value| match trigger {
                None => IndexKind::encode(&Record::inherited(id, plan.window, origin), value),
                Some(_) if is_shed => IndexKind::encode(&Record::dropped(id, plan.window), value),
                Some(trigger) => IndexKind::encode(&trigger, value),
            });
            if part.push_record(*kind, key, encoded) {
                self.assembler.watchdog.during(part.flush_pages()).await?;
            }
            if additions.bytes() > self.assembler.limits.set_bytes / 2 {
                self.indexes.add(*kind, plan.window, additions)?;
            }
            if is_shed && let Some(kept) = self.rows.remove(key, id).map_err(SpillError::from)? {
                self.forget_pending(kept.row.as_pending().expect("it has a trigger"));
            }
        }
        Ok(recorded
            .iter_mut()
            .try_for_each(|(kind, it)| self.indexes.add(*kind, plan.window, it))?)
    }
}
