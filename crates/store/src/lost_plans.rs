//! Finds the plans that are damaged or missing, and lets readers and the cluster go on without them.
//!
//! **The last plan of a run is restored** from [its copy](crate::plan_copies) in the next. For the others there are two ways.
//!
//! **A finished window gets a stand-in.** Its traces are in its parts, and a reader needs little of the plan: how many
//! parts there are, the checksum by which they name their plan, and the settings. The parts and the later plans still
//! have all of that. The cluster also needs the blocks that the plan listed. The plans on either side show which
//! [`Stretch`] of each stream those were, so the last stand-in of the run lists the stretches again, as new blocks. With a reach
//! in lines nothing else refers to the old ones. The saved tables of traces do, so they are deleted, and the assemblers rebuild
//! them. A new block may have spans that are output already beside ones that no window owns yet. It is then
//! [owned later](BlockEntry::ends_by), and the records show the former to be copies. For what a stream has lost of its
//! stretch, the stand-in lists [blanks](Stretch::blanks), and that becomes a gap.
//!
//! **The newest windows are planned anew.** Nothing can stand in for a plan whose parts are yet to be made, or for the
//! one from which a leader must resume. So the store is *rewound*: that window and all later ones are set aside, which
//! leaves what a backup from just before it would have. The streams keep what unfinished windows need. The same is done
//! for finished windows if their gap would cost traces that the streams still have.

use std::collections::BTreeMap;
use std::ops::Range;

use etg_core::{
    Block, BlockEntry, Counts, Gap, IndexedBlock, Plan, RestartPoint, StreamPlan, WindowId,
};
use etg_span::Shard;
use etg_stream::{Cursor, LogicalTime, Offset, Position, StreamId};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;

use crate::envelope::Envelope;
use crate::names::plan_name;
use crate::plan_format::plan_content;
use crate::stored_plan::StandInHeader;
use crate::{PartStatus, Store, StoreError, StoredPlan};

const PLANS_AT_ONCE: usize = 32;
/// No block has more positions than it could have bytes.
const BLANK_POSITIONS_MAX: u64 = 128 << 20;

/// What a store lacks.
#[derive(Debug, Default)]
pub struct LostPlans {
    /// The plans that can be [restored](Store::restore_plan). If there are any, the rest is known only after that.
    pub copied: Vec<WindowId>,
    /// The runs of finished windows that need stand-ins, oldest first.
    pub runs: Vec<Range<WindowId>>,
    /// The newest windows, from the first that must be planned anew.
    pub tail: Option<Range<WindowId>>,
}

/// What the plans of a run have listed of one stream.
#[derive(Clone, Copy, Debug)]
pub struct Stretch {
    /// The stream.
    pub stream: StreamId,
    /// Where it starts.
    pub from: (Position, Cursor),
    /// Where the next block starts.
    pub until: (Position, Cursor),
    /// All of it had entered by this time.
    pub entered: LogicalTime,
}

impl Stretch {
    /// The offsets that have any of it.
    pub fn offsets(self) -> Range<Offset> {
        self.from.1.offset..self.until.1.end().offset
    }

    /// The part of it before `point`, and the rest.
    pub fn split(self, point: RestartPoint) -> [Self; 2] {
        let at = match point.position {
            position if position <= self.from.0 => self.from,
            position if position >= self.until.0 => self.until,
            position => (position, Cursor::at(point.offset)),
        };
        [Self { until: at, ..self }, Self { from: at, ..self }]
    }

    /// Blocks that only take up its positions. They have no errors, and no collector can read them.
    pub fn blanks(self) -> impl Iterator<Item = BlockEntry> {
        let (stream, (first, start), (last, end)) = (self.stream, self.from, self.until);
        (first.0..last.0).step_by(BLANK_POSITIONS_MAX as usize).map(Position).map(move |first| {
            let positions = BLANK_POSITIONS_MAX.min(last - first);
            let counts = Counts { positions, bytes: positions, ..Counts::default() };
            let block = Block { stream, start, end, counts, digest: 0 };
            let (errors, malformed, indexed_by, indexed_at_millis, ended_millis) =
                Default::default();
            let indexed = IndexedBlock {
                block,
                errors,
                malformed,
                indexed_by,
                indexed_at_millis,
                ended_millis,
                notices: Vec::new(),
                triggered: Default::default(),
                skew: Default::default(),
                reopens_as: None,
                ambiguous: Vec::new(),
            };
            BlockEntry { indexed, first, entered: self.entered..self.entered }
        })
    }
}

/// A run of finished windows whose plans are lost, and what is known of it.
#[derive(Debug)]
pub struct LostRun {
    /// Its windows.
    pub windows: Range<WindowId>,
    /// The plan after it.
    pub next: StoredPlan,
    /// One for each stream.
    pub stretches: Vec<Stretch>,
    /// How many traces its windows had in parts of which nothing is left.
    pub traces_lost: u64,
    /// The plan before it, unless retention has deleted that.
    previous: Option<StoredPlan>,
    /// For its windows that have parts, how many.
    shards: BTreeMap<WindowId, u32>,
}

/// How the last stand-in of a run admits the errors of traces that are not output yet. When those errors came is unknown, so
/// the traces get as long a lookback as any can have.
#[derive(Clone, Copy)]
struct Pending {
    /// No earlier plan lists such an error.
    from: WindowId,
    looks_back_from: LogicalTime,
    searches_from: LogicalTime,
}

impl Store {
    /// Reads every plan that retention has kept.
    pub async fn lost_plans(&self) -> Result<LostPlans, StoreError> {
        let has_ended = self.has_ended().await?;
        let planned = self.latest_window().await?.map_or(WindowId(0), WindowId::next);
        let later =
            |end: WindowId, (window, _): (WindowId, _)| async move { Ok(end.max(window.next())) };
        let end = self.objects_from(planned).try_fold(planned, later).await?;
        let windows = (self.low_watermark().await?.plans_from.0..end.0).map(WindowId);
        let read = |window| async move { self.intact_plan(window).await.map(|it| (window, it)) };
        let mut plans = stream::iter(windows).map(read).buffered(PLANS_AT_ONCE);
        let (mut runs, mut newest) = (Vec::<Range<WindowId>>::new(), None);
        // The last run of stand-ins. A rewind may have left it among the newest windows.
        let mut stand_ins = WindowId(0)..WindowId(0);
        while let Some((window, plan)) = plans.try_next().await? {
            if plan.as_ref().is_some_and(StoredPlan::is_stand_in) {
                let first = if stand_ins.end == window { stand_ins.start } else { window };
                stand_ins = first..window.next();
            }
            match (plan, runs.last_mut()) {
                (Some(plan), _) => newest = Some(plan),
                (None, Some(run)) if run.end == window => run.end = window.next(),
                (None, _) => runs.push(window..window.next()),
            }
        }
        // Retention may have overtaken the reading.
        let kept_from = self.low_watermark().await?.plans_from;
        runs.iter_mut().for_each(|run| run.start = run.start.max(kept_from));
        runs.retain(|run| !run.is_empty());
        let finished_below = match &newest {
            Some(plan) if has_ended && plan.is_last() => plan.window,
            Some(plan) => plan.finished_below,
            None => WindowId(0),
        };
        let copied = self.copied_plans(&runs, finished_below).await?;
        if !copied.is_empty() {
            return Ok(LostPlans { copied, ..LostPlans::default() });
        }
        let lacks_last = has_ended && !newest.is_some_and(|it| it.is_last());
        let mut first = lacks_last.then_some(end);
        while let Some(run) = runs.last()
            && (run.end > finished_below
                || run.end == finished_below && self.is_put_back(run).await?)
        {
            first = runs.pop().map(|run| run.start);
        }
        let first = first
            .into_iter()
            .chain((stand_ins.end > finished_below).then_some(stand_ins.start))
            .min();
        let tail = first.map(|first| first..end.max(first.next()));
        Ok(LostPlans { copied, runs, tail })
    }

    /// Those of the last plans of `runs` that have a copy, unless they are better planned anew.
    async fn copied_plans(
        &self,
        runs: &[Range<WindowId>],
        finished_below: WindowId,
    ) -> Result<Vec<WindowId>, StoreError> {
        let mut copied = Vec::new();
        for run in runs {
            if self.plan(run.end).await?.is_some_and(|next| next.copy_of_previous().is_some())
                && !(run.end >= finished_below && self.is_put_back(run).await?)
            {
                copied.push(WindowId(run.end.0 - 1));
            }
        }
        Ok(copied)
    }

    /// Puts the copy of one of the [copied](LostPlans::copied) plans in its place.
    pub async fn restore_plan(&self, window: WindowId) -> Result<(), StoreError> {
        let (name, next) = (plan_name(window), self.existing_plan(window.next()).await?);
        let copy = next.copy_of_previous().ok_or_else(|| StoreError::damaged(&name, "missing"))?;
        self.replace(&name, &copy).await?;
        self.make_durable(&name).await?;
        self.existing_plan(window).await.map(drop)
    }

    /// The plan of `window`, unless it is damaged or missing.
    pub async fn intact_plan(&self, window: WindowId) -> Result<Option<StoredPlan>, StoreError> {
        match self.plan(window).await {
            Err(StoreError::Damaged { .. }) => Ok(None),
            plan => plan,
        }
    }

    /// Whether the parts of a run are gone with its plans, so that only planning anew can bring its traces back.
    async fn is_put_back(&self, run: &Range<WindowId>) -> Result<bool, StoreError> {
        let run = self.lost_run(run.clone()).await?;
        Ok(run.traces_lost > 0 && self.names_of(&run.windows).await?.is_empty())
    }

    pub(crate) async fn names_of(
        &self,
        windows: &Range<WindowId>,
    ) -> Result<Vec<(WindowId, Path)>, StoreError> {
        let is_wanted = |it: &(WindowId, _)| std::future::ready(windows.contains(&it.0));
        self.objects_from(windows.start).try_filter(is_wanted).try_collect().await
    }

    /// How many traces are in the parts that are left of `windows`.
    pub async fn count_traces(&self, windows: &Range<WindowId>) -> Result<u64, StoreError> {
        let mut traces = 0;
        for (window, name) in self.names_of(windows).await? {
            if let Some(shard) = shard_of(&name).filter(|_| name.extension() == Some("part"))
                && let PartStatus::Written(summary) = self.part_status(window, shard).await?
            {
                traces += summary.output.traces;
            }
        }
        Ok(traces)
    }

    /// Whether a part of `windows` has a header that counts traces, but has lost some of its content. This needs no plan.
    pub async fn has_damaged_traces(&self, windows: &Range<WindowId>) -> Result<bool, StoreError> {
        for (window, name) in self.names_of(windows).await? {
            if let Some(shard) = shard_of(&name).filter(|_| name.extension() == Some("part"))
                && let PartStatus::Written(summary) = self.part_status(window, shard).await?
                && summary.output.traces > 0
            {
                let Some(pages) = self.pages_of(&name).await? else { return Ok(true) };
                for page in pages {
                    match self.get_as(&page, Some).await {
                        Ok(None) | Err(StoreError::Damaged { .. }) => return Ok(true),
                        page => _ = page?,
                    }
                }
            }
        }
        Ok(false)
    }

    /// Finds out what is known of one of the [runs](LostPlans::runs). This changes nothing.
    pub async fn lost_run(&self, windows: Range<WindowId>) -> Result<LostRun, StoreError> {
        let next = self.existing_plan(windows.end).await?;
        let previous = match windows.start.0.checked_sub(1) {
            Some(window) => self.intact_plan(WindowId(window)).await?,
            None => None,
        };
        let mut shards = BTreeMap::<_, u32>::new();
        let named = self.names_of(&windows).await?.into_iter();
        let named = named.filter_map(|(window, name)| Some((window, shard_of(&name)?.index())));
        let recorded = next.part_summaries.iter().map(|it| (it.window, it.shard));
        for (window, shard) in named.chain(recorded).filter(|it| windows.contains(&it.0)) {
            let sharding =
                next.table.as_ref().map(|it| it.sharding).filter(|it| it.since <= window);
            let count = shards.entry(window).or_insert(sharding.map_or(0, |it| it.count));
            *count = shard.saturating_add(1).max(*count);
        }
        let (counted_from, before) =
            previous.as_ref().map_or((WindowId(0), 0), |it| (it.finished_below, it.output.traces));
        let counted = counted_from..next.finished_below;
        let traces_lost = match self.low_watermark().await?.window <= counted_from {
            true => next.output.traces.saturating_sub(before + self.count_traces(&counted).await?),
            false => 0,
        };
        let stretches = stretches(previous.as_ref(), &next, windows.start)?;
        Ok(LostRun { windows, next, stretches, traces_lost, previous, shards })
    }

    /// Makes the stand-ins of `run` expect the parts of which only the saved tables still know, so that placeholders can take
    /// their records from there. Returns whether the run lacks any part.
    pub async fn find_lost_parts(&self, run: &mut LostRun) -> Result<bool, StoreError> {
        let Some(sharding) = run.next.table.as_ref().map(|it| it.sharding) else {
            return Ok(false);
        };
        let kept_from = self.low_watermark().await?.window;
        let windows = run.windows.start.max(kept_from).max(sharding.since)..run.windows.end;
        let saved = self.saved_releases(sharding, &windows).await?;
        run.shards.extend(saved.keys().map(|&(window, _)| (window, sharding.count)));
        let (mut lacks_parts, mut known_traces) = (false, 0);
        for (&window, &count) in run.shards.range(kept_from..) {
            for shard in (0..count).filter_map(|index| Shard::new(index, count)) {
                if !matches!(self.part_status(window, shard).await?, PartStatus::Written(_)) {
                    lacks_parts = true;
                    known_traces += saved.get(&(window, shard.index())).unwrap_or(&0);
                }
            }
        }
        // Any window without parts may have output the other traces. One placeholder can keep them from coming again.
        let mut newest_first = (windows.start.0..windows.end.0).rev().map(WindowId);
        if known_traces < run.traces_lost
            && let Some(window) = newest_first.find(|it| !run.shards.contains_key(it))
        {
            run.shards.insert(window, sharding.count);
            lacks_parts = true;
        }
        Ok(lacks_parts)
    }

    /// Puts stand-ins in the place of the plans of `run`. The last lists `blocks`, which must cover the stretches. The run
    /// is `needed_by` that plan of the oldest unfinished window, if by any.
    ///
    /// The last is written first, so a run that is left by an interruption has stretches only if no stand-in lists them.
    pub async fn give_up_plans(
        &self,
        run: &LostRun,
        blocks: &[BlockEntry],
        needed_by: Option<&Plan>,
    ) -> Result<(), StoreError> {
        let last = WindowId(run.windows.end.0 - 1);
        // The newest plan has the tightest bounds that hold for all unfinished windows.
        let latest = if needed_by.is_some() { self.latest_plan().await? } else { None };
        let latest = latest.as_ref().and_then(|it| it.table.as_ref());
        let pending = needed_by.filter(|it| run.may_list_pending_errors(it)).and_then(|plan| {
            let (from, looks_back_from) =
                (latest?.pending_from, plan.table.as_ref()?.remembers_from);
            Some(Pending { from, looks_back_from, searches_from: plan.reads_from })
        });
        if run.traces_lost > 0 {
            self.note_given_up().await?;
        }
        for window in (run.windows.start.0..run.windows.end.0).rev().map(WindowId) {
            let (blocks, traces_lost) =
                if window == last { (blocks, run.traces_lost) } else { Default::default() };
            self.write_stand_in(&run.stand_in(window, pending), blocks, traces_lost).await?;
        }
        Ok(())
    }

    /// A stand-in lists blanks for what no window needed when it was written, and after a rewind one may. This deletes those
    /// that the `oldest` unfinished window needs, so that they count as lost and are dealt with anew.
    pub async fn delete_stand_ins_needed_by(&self, oldest: &Plan) -> Result<(), StoreError> {
        for window in (oldest.first_plan_needed.0..oldest.window.0).rev().map(WindowId) {
            if self.intact_plan(window).await?.is_some_and(|it| it.is_stand_in()) {
                self.delete(&plan_name(window)).await?;
            }
        }
        Ok(())
    }

    /// Makes `plan` stand in for the lost one from which the parts of its window were made.
    pub(crate) async fn write_stand_in(
        &self,
        plan: &Plan,
        blocks: &[BlockEntry],
        traces_lost: u64,
    ) -> Result<(), StoreError> {
        let name = plan_name(plan.window);
        if !plan.is_plausible() {
            return Err(StoreError::damaged(&name, "lost, and nothing can stand in for it"));
        }
        let mut header = StandInHeader { stands_in_for: 0, is_copy: false, traces_lost };
        for shard in plan.shards() {
            if let Some((Some(part), _)) = self.part_header(plan.window, shard).await? {
                header.stands_in_for = part.plan;
                break;
            }
        }
        let content = plan_content(plan, blocks);
        self.replace(&name, &Envelope::new(&header, content)).await?;
        self.make_durable(&name).await
    }
}

impl LostRun {
    /// Whether its plans may have listed the first error of a trace that is not output before the window of `plan`.
    pub fn may_list_pending_errors(&self, plan: &Plan) -> bool {
        plan.table.as_ref().is_some_and(|it| it.pending_from < self.windows.end)
    }

    /// The gap for what is `lost` of its stretches. The oldest unfinished window has the plan `oldest`.
    pub fn gap(&self, lost: Vec<(StreamId, Range<Offset>)>, oldest: &Plan) -> Gap {
        let (window, time) = (oldest.window, oldest.time);
        let lost_plan = Some(WindowId(self.windows.end.0 - 1));
        Gap { lost, was_indexed: true, window, time, lost_plan, ..Gap::default() }
    }

    /// A plan for `window` with the settings of the next one, which claims to have read nothing.
    fn stand_in(&self, window: WindowId, pending: Option<Pending>) -> Plan {
        let (next, is_last) = (&*self.next, window.next() == self.windows.end);
        let (previous, shards) =
            (self.previous.as_deref(), self.shards.get(&window).copied().unwrap_or(0));
        let stream = |(stretch, next_stream): (&Stretch, &StreamPlan)| {
            let (position, indexed) = if is_last { stretch.until } else { stretch.from };
            // A placeholder for one of its parts must know which errors were owned by then.
            let owned = next.table.as_ref().map_or(Position(0), |_| next_stream.owned.start);
            let owned = owned.min(position)..owned.min(position);
            let totals = Counts { positions: position.0, ..Counts::default() };
            StreamPlan { read: owned.clone(), owned, indexed, totals, ..next_stream.clone() }
        };
        let mut plan = Plan {
            window,
            shards,
            errors_max: shards.into(),
            streams: self.stretches.iter().zip(&next.streams).map(stream).collect(),
            pending_cuts: Vec::new(),
            finished_below: previous.map_or(WindowId(0), |it| it.finished_below),
            part_summaries: Vec::new(),
            quiet_windows: 0,
            output: previous.map(|it| it.output).unwrap_or_default(),
            first_plan_needed: next.first_plan_needed.min(window),
            ..next.clone()
        };
        // Retention takes these from `stored_bytes`, so both must be of one plan.
        plan.output.sampled_bytes = next.output.sampled_bytes;
        if let Some(table) = &mut plan.table {
            // The last takes in all errors that the run had admitted.
            let earlier = previous.and_then(|it| it.table.as_ref());
            let from = earlier.map_or(window, |it| it.admits.end.min(window));
            let until = if is_last { table.admits.start.clamp(from, window.next()) } else { from };
            (table.admits, table.compares, table.earlier_sharding) = (from..until, None, None);
            (table.keeping.ids, table.keeping.has_sequel) = (Vec::new(), true);
            if let Some(pending) = pending.filter(|_| is_last) {
                let admitted_until = earlier.map_or(WindowId(0), |it| it.admits.end);
                table.admits = admitted_until.max(pending.from).min(window)..window.next();
                (table.looks_back_from, table.searches_from) =
                    (pending.looks_back_from, pending.searches_from);
            }
            let from = table.admits.start;
            (table.verdicts_in, table.verdicts) = Default::default();
            table.sharding.count = if shards > 0 { shards } else { table.sharding.count };
            table.sharding.since = table.sharding.since.min(window);
            table.follows = table.follows.min(window);
            table.unowned_from = table.unowned_from.min(window);
            table.pending_from = table.pending_from.min(from);
            plan.first_plan_needed = plan.first_plan_needed.min(from);
            table.records_from = table.records_from.min(plan.first_plan_needed);
            table.sampled_expired_below = table.sampled_expired_below.min(plan.first_plan_needed);
        }
        plan
    }
}

/// What lies between the blocks of `previous` and those of `next`. The run starts with the window `first`.
fn stretches(
    previous: Option<&StoredPlan>,
    next: &StoredPlan,
    first: WindowId,
) -> Result<Vec<Stretch>, StoreError> {
    let blocks = next.blocks()?;
    let stretch = |(stream, planned): (StreamId, &StreamPlan)| {
        let indexed = |it: &StreamPlan| (Position(it.totals.positions), it.indexed);
        let block = blocks.iter().find(|it| it.indexed.block.stream == stream);
        let until = block.map_or(indexed(planned), |it| (it.first, it.indexed.block.start));
        // A stream may be indexed beyond the cut that all have reached.
        let entered = block.map_or(next.time, |it| it.entered.end);
        let from = previous.and_then(|it| it.streams.get(stream.index())).map(indexed);
        let all = Stretch { stream, from: from.unwrap_or_default(), until, entered };
        if previous.is_none() && first > WindowId(0) {
            // With a table, a blank shows that there were earlier blocks, whose postings may still have counted.
            let position = planned.needed_from.position.back(next.table.is_some().into());
            all.split(RestartPoint { position, ..planned.needed_from })[1]
        } else {
            all
        }
    };
    Ok((0..).map(StreamId).zip(&next.streams).map(stretch).collect())
}

/// The shard that a part or a page belongs to.
pub(crate) fn shard_of(name: &Path) -> Option<Shard> {
    let index = name.filename()?.split_once('-')?.1.split('.').next()?.parse().ok()?;
    Shard::new(index, u32::MAX)
}
