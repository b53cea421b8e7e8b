//! Finds the blocks of old segments that may have spans of the wanted traces.
//!
//! Each collector is sent the wanted fingerprints and the digests of its lists of blocks, and answers
//! with the blocks that match. If it has no merged index for a digest, it is sent that list, from
//! which it makes one. Where that cannot be done, every block of the list counts as a match. So the
//! result is always a superset of the blocks that have wanted spans, and the output does not depend
//! on which indexes exist.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use etg_core::{DecodeError, Filter, Fingerprint, Plan, WindowId};
use futures::future::try_join_all;
use tokio::sync::Mutex;

use crate::dispatch::{Collectors, Route};
use crate::plan_log::PlanLog;
use crate::protocol::{Answer, Call, CallError, ListedBlock, Search};
use crate::segment::{BlockList, LIST_BLOCKS_MAX, Segment};

/// A call names no more lists than this, so that it stays small and short.
const CALL_LISTS_MAX: usize = 256;
/// The memory for the blocks of the largest answer.
const ANSWER_BYTES_MAX: usize = 3 * LIST_BLOCKS_MAX * size_of::<ListedBlock>();

/// A list of blocks, by its segment and its number there.
#[derive(Clone, Copy)]
struct ListRef<'a>(&'a Segment, usize);

impl<'a> ListRef<'a> {
    fn list(self) -> &'a BlockList {
        &self.0.lists[self.1]
    }

    fn route(self) -> Route<'a> {
        Route::Block(&self.list().first_block, self.list().indexed_by)
    }
}

/// One search of some segments, for the window of one plan.
pub struct Searcher<'a> {
    collectors: &'a Collectors,
    plans: &'a PlanLog,
    plan: &'a Plan,
    filter: Bytes,
    /// The lists that are yet to be searched.
    waiting: Vec<ListRef<'a>>,
    /// Held while plans are read for a list, as each of them may take megabytes.
    reading_plans: Mutex<()>,
}

impl<'a> Searcher<'a> {
    pub fn new(
        collectors: &'a Collectors,
        plans: &'a PlanLog,
        plan: &'a Plan,
        segments: &'a [Arc<Segment>],
        wanted: &[Fingerprint],
    ) -> Self {
        let lists = |it: &'a Arc<Segment>| (0..it.lists.len()).map(|number| ListRef(it, number));
        let waiting = segments.iter().flat_map(lists).collect();
        let filter = Filter::encode(u32::BITS, wanted.iter().copied()).into();
        Self { collectors, plans, plan, filter, waiting, reading_plans: Mutex::default() }
    }

    /// Makes one call to each of as many collectors as `bytes_max` has room for the answers of. Returns
    /// the blocks that they found, or `None` once all lists have been searched.
    pub async fn next(&mut self, bytes_max: usize) -> Result<Option<Vec<ListedBlock>>, CallError> {
        let mut by_destination = BTreeMap::<_, Vec<_>>::new();
        for list in self.waiting.drain(..) {
            by_destination.entry(self.collectors.destination(list.route())).or_default().push(list);
        }
        if by_destination.is_empty() {
            return Ok(None);
        }
        let mut jobs = Vec::from_iter(by_destination.into_values());
        let calls = jobs.iter_mut().take(bytes_max.div_ceil(ANSWER_BYTES_MAX).max(1));
        let found = try_join_all(calls.map(|lists| self.search_some(lists))).await?;
        self.waiting = jobs.concat();
        Ok(Some(found.concat()))
    }

    /// Searches at least the first of `lists`, and removes those that it has searched.
    async fn search_some(
        &self,
        lists: &mut Vec<ListRef<'a>>,
    ) -> Result<Vec<ListedBlock>, CallError> {
        let (mut found, mut searched) = self.ask(lists, Vec::new()).await?;
        if searched == 0 {
            let blocks = self.blocks_of(lists[0]).await?;
            (found, searched) = self.have_merged(lists, &blocks).await.unwrap_or((blocks, 1));
        }
        lists.drain(..searched);
        Ok(found)
    }

    /// Has a collector merge the indexes of `blocks`, which are those of the first of `lists`, and then
    /// search. If that fails, the caller pulls from all of them, and that reports any lasting failure.
    async fn have_merged(
        &self,
        lists: &[ListRef<'a>],
        blocks: &[ListedBlock],
    ) -> Option<(Vec<ListedBlock>, usize)> {
        if !lists[0].0.is_all_read(self.plan) {
            return None;
        }
        // Each call gets on by at least one block, though perhaps with another assembler's list.
        for _ in 0..2 * blocks.len() {
            let (found, searched) = self.ask(lists, blocks.to_vec()).await.ok()?;
            if searched > 0 {
                return Some((found, searched));
            }
        }
        None
    }

    /// The blocks of a list, as far as the plans that the window needs have them.
    async fn blocks_of(
        &self,
        ListRef(segment, list): ListRef<'a>,
    ) -> Result<Vec<ListedBlock>, CallError> {
        let (_one_at_a_time, mut blocks) = (self.reading_plans.lock().await, Vec::new());
        let needed = segment.windows.clone().map(WindowId);
        for window in needed.filter(|&window| window >= self.plan.first_plan_needed) {
            let places = segment.places_in(window, list);
            if !places.is_empty() {
                let (_, entries) = self.plans.read(window).await?;
                let listed = |&place| Some(ListedBlock::new(entries.get(place)?, window));
                let listed: Option<Vec<_>> = places.iter().map(listed).collect();
                blocks.extend(listed.ok_or(DecodeError("plan"))?);
            }
        }
        Ok(blocks)
    }

    /// Returns the blocks that were found, and how many of `lists` were searched.
    async fn ask(
        &self,
        lists: &[ListRef<'a>],
        first_list: Vec<ListedBlock>,
    ) -> Result<(Vec<ListedBlock>, usize), CallError> {
        let ids = Vec::from_iter(lists.iter().take(CALL_LISTS_MAX).map(|it| it.list().id));
        let (count, filter) = (ids.len(), self.filter.clone());
        let call = Call::Search(Search { lists: ids, first_list, filter });
        let is_sound = |listed: &ListedBlock| {
            listed.block.is_plausible() && listed.block.stream.index() < self.plan.streams.len()
        };
        let step = self.plans.watchdog.step();
        match self.collectors.ask(lists[0].route(), &call, &step, drop).await? {
            (_, Answer::Found(found, searched))
                if searched <= count && found.iter().all(is_sound) =>
            {
                Ok((found, searched))
            }
            _ => Err(DecodeError("answer").into()),
        }
    }
}
