//! Reading the traces back: window by window, part by part, never skipping one in silence.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use etg_core::{Shard, Strays, WindowId};
use futures::future::{OptionFuture, join3};

use crate::ahead::Ahead;
use crate::part::PartReader;
use crate::store::{part_name, plan_name};
use crate::{Page, Sections, Store, StoreError, StoredPlan};

/// A reader of a store's output. What it returns is a prefix of what any later reader will,
/// retention aside. If retention overtakes it, it fails between two traces with
/// [`StoreError::Expired`], until told to [skip](Self::skip_to).
///
/// To follow a store: whenever it is pending, [check](Self::check_if_due) and [rest](Self::rest_time).
#[derive(Debug)]
pub struct Output {
    store: Store,
    window: WindowId,
    /// It starts at the low watermark, and has not looked where that is.
    seeks_low_watermark: bool,
    plan: Option<Arc<StoredPlan>>,
    /// The low watermark was looked at after `plan` was read.
    is_plan_retained: bool,
    next_plan: Option<Arc<StoredPlan>>,
    shard: u32,
    part: Option<PartReader>,
    ahead: Ahead,
    /// The shard after which to stop, in the first window.
    last_shard: Option<u32>,
    /// Windows below this were found to have left nothing in the store while they had no plan.
    listed_below: AtomicU64,
    sections: Sections,
    strays: Strays,
    last_news: Instant,
    last_check: Option<Instant>,
}

/// What comes next in the output.
#[derive(Debug)]
pub enum Next {
    /// More of it.
    Page(Page),
    /// Nothing yet. All that was returned so far is whole traces.
    Pending,
    /// Nothing ever: the streams have ended.
    End,
}

impl Output {
    /// Reads `store` from the first trace that it has kept.
    pub fn new(store: Store) -> Self {
        Self { seeks_low_watermark: true, ..Self::from_part(store, WindowId(0), 0) }
    }

    /// Reads `store` from the first trace of a part.
    pub fn from_part(store: Store, window: WindowId, shard: u32) -> Self {
        Self {
            store,
            window,
            seeks_low_watermark: false,
            plan: None,
            is_plan_retained: false,
            next_plan: None,
            shard,
            part: None,
            ahead: Ahead::default(),
            last_shard: None,
            listed_below: AtomicU64::new(0),
            sections: Sections::default(),
            strays: Strays::default(),
            last_news: Instant::now(),
            last_check: None,
        }
    }

    /// After [`StoreError::Expired`]: goes on at the low watermark.
    pub fn skip_to(&mut self, low_watermark: WindowId) {
        (self.window, self.shard) = (low_watermark, 0);
        (self.plan, self.next_plan, self.is_plan_retained) = (None, None, false);
    }

    /// Reads one part, and then ends.
    pub fn of_part(store: Store, window: WindowId, shard: u32) -> Self {
        Self { last_shard: Some(shard), ..Self::from_part(store, window, shard) }
    }

    /// Reads these sections, rather than the traces alone.
    pub fn with_sections(self, sections: Sections) -> Self {
        Self { sections, ..self }
    }

    /// Fetches and unpacks so many parts ahead, at up to 80 MB each.
    pub fn with_parts_ahead(self, parts: usize) -> Self {
        Self { ahead: Ahead::new(parts), ..self }
    }

    /// The traces that broke the reach, in all parts that were read to their end.
    pub fn strays(&self) -> &Strays {
        &self.strays
    }

    /// After [`Next::Page`]: whether it holds late records.
    pub fn is_late(&self) -> bool {
        self.part.as_ref().is_some_and(PartReader::is_late)
    }

    /// After [`Next::Page`]: how many spans at the start of its part this reader passes over.
    pub(crate) fn spans_passed_over(&self) -> u64 {
        let part = self.part.as_ref().filter(|_| self.sections == Sections::Traces);
        part.map_or(0, |part| part.strays.late_spans)
    }

    /// After [`Next::Page`]: the plan and the shard that the page belongs to.
    pub(crate) fn current_part(&self) -> (&Arc<StoredPlan>, u32) {
        (self.plan.as_ref().expect("a page was read"), self.shard)
    }

    /// After [`Next::Page`]: whether its traces lie near a gap in the streams, and may lack spans.
    pub fn is_possibly_incomplete(&self) -> bool {
        self.part.as_ref().is_some_and(|part| part.is_possibly_incomplete)
    }

    /// The window and the shard that are read next.
    pub(crate) fn awaited(&self) -> (WindowId, u32) {
        (self.window, self.shard)
    }

    /// Moves on. After an error, another call tries the same thing again.
    pub async fn next(&mut self) -> Result<Next, StoreError> {
        if self.seeks_low_watermark {
            (self.window, self.seeks_low_watermark) =
                (self.store.low_watermark().await?.window, false);
        }
        match self.advance().await {
            Err(error) if self.part.is_none() => Err(self.store.explain(self.window, error).await),
            Ok(page @ Next::Page(_)) => {
                self.last_news = Instant::now();
                Ok(page)
            }
            next => next,
        }
    }

    /// How long a follower that got nothing should rest before it asks again.
    pub fn rest_time(&self) -> Duration {
        self.store.poll_interval(self.last_news.elapsed())
    }

    async fn advance(&mut self) -> Result<Next, StoreError> {
        loop {
            if let Some(part) = &mut self.part {
                match part.next_page(self.sections)? {
                    Some(page) => return Ok(Next::Page(page)),
                    None => self.strays.add(&part.strays),
                }
                (self.part, self.shard) = (None, self.shard + 1);
            }
            if self.last_shard.is_some_and(|last| self.shard > last) {
                return Ok(Next::End);
            }
            if self.plan.is_none() {
                self.plan = self.store.plan(self.window).await?.map(Arc::new);
            }
            let Some(plan) = self.plan.clone() else { return Ok(Next::Pending) };
            let shard = Shard::new(self.shard, plan.shards);
            self.part = self.open_part(&plan, shard).await?;
            match shard {
                Some(_) if self.part.is_none() => return Ok(Next::Pending),
                Some(_) => self.fetch_ahead(&plan),
                None if plan.is_last() || self.last_shard.is_some() => return Ok(Next::End),
                None => {
                    (self.window, self.shard) = (self.window.next(), 0);
                    (self.plan, self.is_plan_retained) = (self.next_plan.take(), false);
                }
            }
        }
    }

    fn fetch_ahead(&mut self, plan: &Arc<StoredPlan>) {
        let plans = std::iter::once(plan).chain(&self.next_plan);
        let parts = plans.flat_map(|plan| plan.shards().map(move |shard| (plan, shard)));
        self.ahead.fetch(&self.store, parts.skip(self.shard as usize + 1));
    }

    /// Looks at the low watermark and for the next plan meanwhile, so that a window takes one round trip.
    async fn open_part(
        &mut self,
        plan: &StoredPlan,
        shard: Option<Shard>,
    ) -> Result<Option<PartReader>, StoreError> {
        let (store, ahead) = (&self.store, &mut self.ahead);
        let open = |shard| async move {
            match ahead.take(plan, shard).await {
                Some(part) => Ok(Some(part)),
                None => PartReader::open(store, plan, shard).await,
            }
        };
        let looks_ahead = self.next_plan.is_none()
            && self.last_shard.is_none()
            && (shard.is_some() || !self.is_plan_retained);
        let (retained, part, next_plan) = join3(
            OptionFuture::from((!self.is_plan_retained).then(|| store.check_retained(plan.window))),
            OptionFuture::from(shard.map(open)),
            OptionFuture::from(looks_ahead.then(|| store.plan(plan.window.next()))),
        )
        .await;
        retained.transpose()?;
        self.is_plan_retained = true;
        // What is wrong with the next plan is told when its turn has come.
        if let Some(Ok(Some(next_plan))) = next_plan {
            self.next_plan = Some(Arc::new(next_plan));
        }
        Ok(part.transpose()?.flatten())
    }

    /// After [`Next::Pending`]: fails if what is awaited is not late, but lost or expired.
    pub async fn check_not_lost(&self) -> Result<(), StoreError> {
        let found = self.check_not_missing().await;
        self.store.check_retained(self.window).await.and(found)
    }

    /// The same, but after the first time only if `interval` has passed without a page or a check.
    pub async fn check_if_due(&mut self, interval: Duration) -> Result<(), StoreError> {
        if self.last_check.is_some_and(|at| at.max(self.last_news).elapsed() < interval) {
            return Ok(());
        }
        self.check_not_lost().await?;
        self.last_check = Some(Instant::now());
        Ok(())
    }

    async fn check_not_missing(&self) -> Result<(), StoreError> {
        let store = &self.store;
        let shard = self.plan.as_ref().and_then(|plan| Shard::new(self.shard, plan.shards));
        let (awaited, was_written) = match shard {
            Some(shard) => {
                let latest = store.latest_plan().await?;
                let is_passed = latest.is_some_and(|latest| latest.finished_below > self.window);
                (part_name(self.window, shard), is_passed)
            }
            None => {
                // It takes a listing, so once for each window that is waited for.
                if self.listed_below.load(Relaxed) <= self.window.0 {
                    store.check_unplanned(self.window).await?;
                    self.listed_below.store(self.window.next().0, Relaxed);
                }
                (plan_name(self.window), store.is_visible(&plan_name(self.window.next())).await?)
            }
        };
        // In this order: an object that was written meanwhile must not look lost.
        if (was_written || store.has_ended().await?) && !store.is_visible(&awaited).await? {
            return Err(StoreError::damaged(&awaited, "missing"));
        }
        Ok(())
    }
}
