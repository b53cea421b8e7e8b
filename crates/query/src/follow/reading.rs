//! Reads the store's output from a checkpoint on, and hands out the pages of one family.
//!
//! The index of the error traces notes which windows have sampled ones. The reader of those visits no other window, so it costs
//! nothing without policies.

use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};

use anyhow::Result;
use etg_core::{OutputCounts, Plan, WindowId};
use etg_store::{
    Checkpoint, Element, LossNotice, Next, OpenPart, Output, Store, StoreError, StoredPage,
    StoredPlan,
};
use etg_stream::LogicalTime;
use futures::future::{OptionFuture, join4};

use super::burst::Burst;
use super::dividing::Division;
use super::follower::Follower;
use super::quiet_windows::QuietWindows;
use super::work::{Job, Work, policies_hash};
use crate::freshness::Freshness;
use crate::index::Family;

pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often the follower rereads the store's manifest, low watermark and newest plan.
pub const STORE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Far more than the parts of a burst for which there is memory.
const BURST_QUEUE_MAX: usize = 4_096;

#[derive(derive_more::Deref)]
pub struct Reading<'a, 'b> {
    #[deref(forward)]
    pub follower: &'b Follower<'a>,
    pub division: Option<&'b Division<'a, 'b>>,
    pub jobs: SyncSender<Job>,
    pub sender: SyncSender<Work>,
    pub state: ReadingState,
}

#[derive(Default)]
pub struct ReadingState {
    /// The family's, and as much of that as the writer need not be told of again.
    low_watermark: WindowId,
    dropped_below: WindowId,
    /// The last window that had sampled traces, and the policies of the last part.
    sampled_window: Option<WindowId>,
    policies_hash: Option<u64>,
    checked_at: Option<Instant>,
    /// The newest window at the start, until the follower has passed it. Catching up is measured
    /// against this fixed goal, because during a burst the end of the output keeps moving away.
    goal: Option<WindowId>,
    /// The last window after which the follower looked for traces that were given up.
    snapshots_checked: Option<WindowId>,
    /// Whether the index has ever had a page.
    has_begun: bool,
    /// Those that the writer has been told of.
    loss_notices: Vec<LossNotice>,
    quiet: QuietWindows,
}

/// The time in which the store's windows had had spans by that of `plan`. If it has the first trace of a `family`, there had
/// been none for so long, which the traces themselves cannot show.
async fn time_of_spans(store: &Store, plan: &Plan, family: Family) -> Result<Range<LogicalTime>> {
    let (mut low, mut high, mut time) =
        (family.low_watermark(store).await?.0, plan.window.0, plan.time);
    while low < high {
        let middle = low.midpoint(high);
        let has_spans = |it: &Plan| it.streams.iter().any(|stream| stream.owned.end.0 > 0);
        match store
            .plan(WindowId(middle))
            .await
            .ok()
            .flatten()
            .filter(|it| has_spans(it) && !it.is_stand_in())
        {
            Some(earlier) => (high, time) = (middle, earlier.time),
            None => low = middle + 1,
        }
    }
    Ok(time..plan.time)
}

fn span_count(page: &StoredPage) -> Result<u64> {
    let mut spans = 0;
    page.walk(|element, _, _| {
        spans += u64::from(!matches!(element, Element::End));
        anyhow::Ok(())
    })?;
    Ok(spans)
}

impl Reading<'_, '_> {
    /// Returns when the store was replaced or the index was discarded.
    pub fn read(&mut self) -> Result<()> {
        let (store, progress) = (&self.follower.source.store, self.writer.lock().unwrap().progress);
        let from = progress.checkpoint;
        self.state.policies_hash = progress.policies_hash;
        let (mut output, mut is_idle, mut has_ended) =
            (self.output_from((from.window, from.shard)), false, false);
        self.state.has_begun = from != Checkpoint::default();
        if self.state.has_begun {
            let time = LogicalTime(progress.checkpoint_millis as u64);
            self.state.quiet = QuietWindows::after_traces(from.window, time);
        }
        self.state.goal = self.app.runtime.block_on(store.latest_plan())?.map(|plan| plan.window);
        let check_interval = self.check_interval();
        loop {
            let polled_at = Instant::now();
            if !self.check_if_due(output.awaited().0, is_idle, has_ended)? {
                return Ok(());
            } else if self.index.family == Family::Sampled && !self.seek_sampled(&mut output) {
                is_idle = true;
                self.send_complete(output.awaited().0, None, true)?;
                self.stop.sleep(POLL_INTERVAL)?;
                continue;
            }
            let next = self.app.runtime.block_on(async {
                let next = output.next_part().await?;
                if matches!(next, Next::Pending) {
                    output.check_if_due(check_interval).await?;
                    // That also passes if a lost part has just been put back, and then there is more to read.
                    if !self.has_caught_up() {
                        return output.next_part().await;
                    }
                }
                Ok(next)
            });
            *self.history() = output.history();
            is_idle = matches!(next, Ok(Next::Pending | Next::End));
            match next {
                Ok(Next::Page(part)) => {
                    let is_large = self.hand_out(part, from)? >= self.app.burst_window_bytes;
                    if let Some(division) = self.division.filter(|_| is_large) {
                        let Some(end) = self.follow_burst(division, output.awaited())? else {
                            return Ok(());
                        };
                        output = self.output_from(end);
                    }
                }
                Err(StoreError::Expired { low_watermark, .. }) => output.skip_to(low_watermark),
                next => {
                    has_ended = matches!(next?, Next::End);
                    let passed =
                        output.passed_plan().filter(|_| self.index.family == Family::Errors);
                    if let Some(plan) = passed {
                        self.pass_quiet_windows(plan)?;
                        self.send(Work::Passed(plan.clone()))?;
                    }
                    self.send_complete(output.awaited().0, Some(polled_at), has_ended)?;
                    self.stop.sleep(POLL_INTERVAL.max(output.poll_interval()))?;
                }
            }
        }
    }

    /// Moves `output` on to the next window with sampled traces, and returns whether one is known.
    fn seek_sampled(&self, output: &mut Output) -> bool {
        let awaited = output.awaited().0;
        let next =
            self.source.index.snapshot().next_sampled_window(awaited.max(self.state.low_watermark));
        next.into_iter().filter(|&it| it > awaited).for_each(|it| output.skip_to(it));
        next.is_some()
    }

    /// Tells the writer that there was nothing from the `awaited` window on when the store was polled `at` some time. Without
    /// a time, the index of the error traces says so.
    fn send_complete(&self, awaited: WindowId, at: Option<Instant>, has_ended: bool) -> Result<()> {
        if let Some(at) = at.filter(|_| self.index.family == Family::Errors) {
            return self.send(Work::Complete { at, has_ended });
        }
        // The snapshot is taken second, so that it has all that the freshness covers.
        let Freshness { complete_at, has_caught_up, has_ended: have_errors_ended, .. } =
            self.app.freshness_of(Family::Errors).clone();
        let errors = self.source.index.snapshot();
        let next = errors.next_sampled_window(awaited.max(self.state.low_watermark));
        let reached = next.unwrap_or(errors.progress.checkpoint.window);
        drop(errors);
        self.send(Work::DropSuperseded(reached))?;
        match at.or(complete_at.filter(|_| next.is_none())).filter(|_| has_caught_up) {
            Some(at) => self.send(Work::Complete { at, has_ended: has_ended && have_errors_ended }),
            None => Ok(()),
        }
    }

    fn output_from(&self, (window, shard): (WindowId, u32)) -> Output {
        let output = Output::from_part(self.source.store.clone(), window, shard)
            .with_sections(self.index.family.sections())
            .with_prefetch_limit(self.index.common.limits.parts_ahead)
            .with_history(*self.history());
        match self.index.family {
            Family::Errors => {
                output.with_wide_prefetch(self.index.common.limits.pages_bytes as u64)
            }
            Family::Sampled => output,
        }
    }

    /// Has the parts from the `awaited` one on indexed by whichever process is free, until the burst is over. Returns the
    /// part that comes next, unless the store was replaced or the index was discarded.
    fn follow_burst(
        &mut self,
        division: &Division,
        awaited: (WindowId, u32),
    ) -> Result<Option<(WindowId, u32)>> {
        let mut burst =
            Burst::new(&self.follower.source.store, awaited, self.app.burst_window_bytes / 2);
        let ((sender, queue), jobs) = (mpsc::sync_channel(BURST_QUEUE_MAX), &self.jobs.clone());
        self.send(Work::Burst(queue))?;
        let usual_sender = std::mem::replace(&mut self.sender, sender);
        let end = std::thread::scope(|scope| {
            while self.check_if_due(burst.awaited.0, false, false)? {
                let polled_at = Instant::now();
                let (plan, part) = match self.app.runtime.block_on(burst.peek()) {
                    Next::Page(next) => next,
                    Next::Pending => {
                        self.send_complete(burst.awaited.0, Some(polled_at), false)?;
                        self.stop.sleep(POLL_INTERVAL / 2)?;
                        continue;
                    }
                    Next::End => return Ok(Some(burst.awaited)),
                };
                let Some(room) = division.room_for(&part) else { return Ok(Some(burst.awaited)) };
                burst.pass();
                self.history().extend(&plan);
                self.note_part(&plan, part.shard, &part.output)?;
                self.note_window(&plan)?;
                let (result, stretches) = mpsc::channel();
                self.send(Work::Part { plan: plan.clone(), shard: part.shard, stretches, room })?;
                std::thread::Builder::new().name("part".into()).spawn_scoped(scope, move || {
                    let obtained =
                        division.obtain(&plan, &part, jobs, |it| _ = result.send(Ok(it)));
                    obtained.unwrap_or_else(|error| _ = result.send(Err(error)));
                })?;
            }
            Ok(None)
        });
        self.sender = usual_sender;
        end
    }

    /// Tells the writer what it must know of a part with these `counts`, whether or not it gets any of its pages.
    fn note_part(
        &mut self,
        plan: &Arc<StoredPlan>,
        shard: u32,
        counts: &OutputCounts,
    ) -> Result<()> {
        let has_sampled = counts.sampled_traces + counts.sampled_late_records > 0
            && self.state.sampled_window.replace(plan.window) != Some(plan.window);
        let hash = policies_hash(plan);
        let has_new_policies = self.state.policies_hash.replace(hash).is_some_and(|it| it != hash);
        match self.index.family {
            Family::Errors if has_sampled || has_new_policies => self.send(Work::Window {
                plan: plan.clone(),
                shard,
                has_sampled,
                has_new_policies,
            })?,
            Family::Sampled if has_sampled => self.send(Work::DropSuperseded(plan.window))?,
            _ => {}
        }
        let goal = self.state.goal.take_if(|goal| plan.window > *goal);
        goal.map_or(Ok(()), |_| self.send(Work::CaughtUp))
    }

    /// Tells the writer what it must know before it gets a page of the window of `plan`.
    fn note_window(&mut self, plan: &Plan) -> Result<()> {
        if !std::mem::replace(&mut self.state.has_begun, true) {
            let lead = self.app.runtime.block_on(time_of_spans(
                &self.source.store,
                plan,
                self.index.family,
            ))?;
            self.send(Work::Lead(lead))?;
        }
        if self.index.family == Family::Errors {
            self.pass_quiet_windows(plan)?;
            self.state.quiet = QuietWindows::after_traces(plan.window, plan.time);
        }
        Ok(())
    }

    /// Tells the writer of the faults in the windows without error traces before that of the `next` plan.
    fn pass_quiet_windows(&mut self, next: &Plan) -> Result<()> {
        let Follower { app, source, .. } = self.follower;
        let plans = app.runtime.block_on(self.state.quiet.plans_before(&source.store, next))?;
        plans.into_iter().try_for_each(|plan| self.send(Work::Passed(plan.into())))
    }

    fn send(&self, work: Work) -> Result<()> {
        self.sender.send(work).or_else(|_| self.stop.check())
    }

    /// Has the pages of `part` indexed, but for what lies before the checkpoint `from`. Returns the size that its window has
    /// if the other parts are like this.
    fn hand_out(&mut self, mut part: OpenPart, from: Checkpoint) -> Result<u64> {
        let ((plan, shard, counts), mut position, mut window_bytes) = (part.outline(), 0, 0);
        self.note_part(plan, shard, counts)?;
        part.for_each_shared_frame(|hash, frame| {
            self.index.keep_frames([(hash, frame)].into_iter())
        })?;
        while let Some(page) = part.next_page()? {
            let (plan, shard, section) = (page.plan().clone(), page.shard(), page.section);
            let mut skipped = page.begins_section.then_some(0);
            let start = position.max(section.first_span());
            if (plan.window, shard) == (from.window, from.shard)
                && from.spans > 0
                && start <= from.spans
            {
                (skipped, position) = (Some(from.spans - start), start + span_count(&page)?);
                if position <= from.spans {
                    continue;
                }
            }
            self.note_window(&plan)?;
            window_bytes +=
                page.frames().map(|it| it.1.len() as u64).sum::<u64>() * u64::from(plan.shards);
            // There is room for all that a usual page yields, so that its thread can go on to the next.
            let (sender, yields) = mpsc::sync_channel(6);
            let job = self.job(page, skipped, sender);
            self.send(Work::Page { plan, shard, section, yields, room: job.room.clone() })?;
            self.jobs.send(job).or_else(|_| self.stop.check())?;
        }
        Ok(window_bytes)
    }

    fn check_interval(&self) -> Duration {
        if self.source.store.is_billed() {
            self.app.bucket_check_interval
        } else {
            STORE_CHECK_INTERVAL
        }
    }

    /// Returns `false` if the store was replaced or the index was discarded.
    fn check_if_due(&mut self, awaited: WindowId, is_idle: bool, has_ended: bool) -> Result<bool> {
        let is_unused = self.index.family == Family::Sampled
            && !self.index.snapshot().has_segments()
            && self
                .source
                .index
                .snapshot()
                .next_sampled_window(awaited.max(self.state.low_watermark))
                .is_none();
        // Rows that were read after retention had passed them must go before the index counts as complete.
        let has_expired_rows = self.state.dropped_below < self.state.low_watermark
            && self.state.low_watermark <= awaited;
        let is_due = self.state.checked_at.is_none_or(|at| at.elapsed() > self.check_interval());
        if !is_unused && (is_due || has_expired_rows) {
            self.state.checked_at = Some(Instant::now());
            if !self.check_store(awaited, is_idle)? {
                return Ok(false);
            }
            self.drop_stale_snapshots(if has_ended { awaited.next() } else { awaited })?;
        }
        if self.index.family == Family::Errors {
            *self.index.backend().answered_at.lock().unwrap() = Some(Instant::now());
        }
        Ok(true)
    }

    /// Removes the snapshots of traces that are no longer held, and yet were never released. That
    /// happens when an accepted gap takes a held trace's error spans.
    ///
    /// The store does not list such traces. But every window before `reading` has been read, so a
    /// snapshot in the index is left over if it is older than the first error of every pending trace.
    fn drop_stale_snapshots(&mut self, reading: WindowId) -> Result<()> {
        let store = &self.follower.source.store;
        let Some(window) = reading.0.checked_sub(1).map(WindowId) else { return Ok(()) };
        if self.state.snapshots_checked == Some(window)
            || !self.writer.lock().unwrap().has_snapshots()
        {
            return Ok(());
        }
        let Some(plan) = self.app.runtime.block_on(store.plan(window))? else { return Ok(()) };
        let Some(table) = &plan.table else { return Ok(()) };
        self.send(Work::DropSnapshots(if plan.is_last() { reading } else { table.pending_from }))?;
        self.state.snapshots_checked = Some(window);
        Ok(())
    }

    /// Applies the store's retention to the index, and updates the lag. Returns `false` if the
    /// store was replaced or the index was discarded.
    fn check_store(&mut self, reading: WindowId, is_idle: bool) -> Result<bool> {
        let store = &self.follower.source.store;
        let latest = OptionFuture::from((!is_idle).then(|| store.latest_window()));
        let (manifest, low_watermark, notices, latest) = self.app.runtime.block_on(join4(
            store.manifest(),
            self.index.family.low_watermark(store),
            store.loss_notices(),
            latest,
        ));
        let is_same = manifest?.is_some_and(|manifest| manifest.id == self.source.manifest.id);
        if !is_same || self.source.index.is_discarded() {
            return Ok(false);
        }
        let low_watermark = low_watermark?;
        self.state.low_watermark = low_watermark;
        // While reading below the low watermark, the follower still adds expired rows, so it has to
        // drop them again next time.
        if low_watermark
            > std::mem::replace(&mut self.state.dropped_below, low_watermark.min(reading))
        {
            // If that plan is gone, the low watermark has risen again.
            let plan = self.app.runtime.block_on(store.plan_outline(low_watermark)).ok().flatten();
            self.send(Work::DropBelow(low_watermark, plan.map(|it| it.time).unwrap_or_default()))?;
        }
        for notice in notices? {
            if !self.state.loss_notices.contains(&notice) && notice.windows.end > low_watermark {
                self.send(Work::DropGivenUp(notice.windows.clone()))?;
                self.state.loss_notices.push(notice);
            }
        }
        if let Some(latest) = latest.transpose()? {
            let windows_behind = latest.map_or(0, |window| window.0.saturating_sub(reading.0));
            self.freshness().windows_behind = windows_behind;
        }
        Ok(true)
    }
}
