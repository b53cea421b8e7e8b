//! Reads the store's output from a checkpoint on, and hands out its pages.

use std::sync::Mutex;
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};

use anyhow::Result;
use etg_core::{Plan, WindowId};
use etg_store::{
    Checkpoint, Element, Next, OpenPart, Output, Sections, Store, StoreError, StoredPage,
};

use super::work::{Job, Stop, Work};
use crate::app::{App, Source};
use crate::index::Writer;

pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often the follower rereads the store's manifest, low watermark and newest plan.
pub const STORE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub struct Reading<'a, 'b> {
    pub app: &'a App,
    pub source: &'a Source,
    pub writer: &'b Mutex<Writer<'a>>,
    pub stop: &'b Stop,
    pub jobs: SyncSender<Job>,
    pub sender: SyncSender<Work>,
    pub state: ReadingState,
}

#[derive(Default)]
pub struct ReadingState {
    low_watermark: WindowId,
    /// The newest window at the start, until the follower has passed it. Catching up is measured
    /// against this fixed goal, because during a burst the end of the output keeps moving away.
    goal: Option<WindowId>,
    /// The last window after which the follower looked for traces that were given up.
    snapshots_checked: Option<WindowId>,
    /// Whether the index has ever had a page.
    has_begun: bool,
}

/// For how long the store's windows had had spans by that of `plan`. If it has the first error trace, that is how long
/// nothing had failed, which the traces themselves cannot show.
async fn seconds_of_spans(store: &Store, plan: &Plan) -> Result<u64> {
    let (mut low, mut high, mut time) =
        (store.low_watermark().await?.window.0, plan.window.0, plan.time);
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
    Ok(plan.time.since(time) / 1000)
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
        let (store, from) = (&self.source.store, self.writer.lock().unwrap().progress.checkpoint);
        let mut output = Output::from_part(store.clone(), from.window, from.shard)
            .with_sections(Sections::WithArriving)
            .with_history(*self.source.history.lock().unwrap());
        let (mut checked, mut is_idle, mut has_ended) = (None::<Instant>, false, false);
        self.state.has_begun = from != Checkpoint::default();
        self.state.goal = self.app.runtime.block_on(store.latest_plan())?.map(|plan| plan.window);
        let check_interval =
            if store.is_billed() { self.app.bucket_check_interval } else { STORE_CHECK_INTERVAL };
        loop {
            let polled_at = Instant::now();
            if checked.is_none_or(|at| polled_at - at > check_interval) {
                checked = Some(polled_at);
                let awaited = output.awaited().0;
                if !self.check_store(awaited, is_idle)? {
                    return Ok(());
                }
                self.drop_given_up(if has_ended { awaited.next() } else { awaited })?;
            }
            let next = self.app.runtime.block_on(async {
                let next = output.next_part().await?;
                if matches!(next, Next::Pending) {
                    output.check_if_due(check_interval).await?;
                    // That also passes if a lost part has just been put back, and then there is more to read.
                    if !self.app.has_caught_up() {
                        return output.next_part().await;
                    }
                }
                Ok(next)
            });
            *self.source.history.lock().unwrap() = output.history();
            is_idle = matches!(next, Ok(Next::Pending | Next::End));
            match next {
                Ok(Next::Page(part)) => self.hand_out(part, from)?,
                Err(StoreError::Expired { low_watermark, .. }) => output.skip_to(low_watermark),
                next => {
                    has_ended = matches!(next?, Next::End);
                    self.send(Work::Complete { at: polled_at, has_ended })?;
                    self.stop.sleep(POLL_INTERVAL.max(output.poll_interval()))?;
                }
            }
        }
    }

    fn send(&self, work: Work) -> Result<()> {
        self.sender.send(work).or_else(|_| self.stop.check())
    }

    /// Has the pages of `part` indexed, but for what lies before the checkpoint `from`.
    fn hand_out(&mut self, mut part: OpenPart, from: Checkpoint) -> Result<()> {
        let mut spans_left = Some(from.spans).filter(|&it| it > 0);
        while let Some(page) = part.next_page()? {
            let (plan, shard, section) = (page.plan().clone(), page.shard(), page.section);
            let mut skipped = page.begins_section.then_some(0);
            if let Some(spans) =
                spans_left.filter(|_| (plan.window, shard) == (from.window, from.shard))
            {
                (skipped, spans_left) = (Some(spans), spans.checked_sub(span_count(&page)?));
                if spans_left.is_some() {
                    continue;
                }
            }
            if self.state.goal.take_if(|goal| plan.window > *goal).is_some() {
                self.send(Work::CaughtUp)?;
            }
            if !std::mem::replace(&mut self.state.has_begun, true) {
                let seconds =
                    self.app.runtime.block_on(seconds_of_spans(&self.source.store, &plan))?;
                self.send(Work::Lead(seconds))?;
            }
            // There is room for all that a usual page yields, so that its thread can go on to the next.
            let (sender, yields) = mpsc::sync_channel(6);
            self.send(Work::Page { plan, shard, section, yields })?;
            self.jobs.send(Job { page, skipped, yields: sender }).or_else(|_| self.stop.check())?;
        }
        Ok(())
    }

    /// Removes the snapshots of traces that are no longer held, and yet were never released. That
    /// happens when an accepted gap takes a held trace's error spans.
    ///
    /// The store does not list such traces. But every window before `reading` has been read, so a
    /// snapshot in the index is left over if it is older than the first error of every pending trace.
    fn drop_given_up(&mut self, reading: WindowId) -> Result<()> {
        let store = &self.source.store;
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
        let manifest = self.app.runtime.block_on(self.source.store.manifest())?;
        let is_same = manifest.is_some_and(|manifest| manifest.id == self.source.manifest.id);
        if !is_same || self.source.index.is_discarded() {
            return Ok(false);
        }
        let low_watermark = self.app.runtime.block_on(self.source.store.low_watermark())?.window;
        // While reading below the low watermark, the follower still adds expired rows, so it has to
        // drop them again next time.
        if low_watermark
            > std::mem::replace(&mut self.state.low_watermark, low_watermark.min(reading))
        {
            self.send(Work::DropBelow(low_watermark))?;
        }
        if !is_idle {
            let latest = self.app.runtime.block_on(self.source.store.latest_plan())?;
            let windows_behind = latest.map_or(0, |plan| plan.window.0.saturating_sub(reading.0));
            self.app.freshness.lock().unwrap().windows_behind = windows_behind;
        }
        Ok(true)
    }
}
