//! What has been counted, and its checkpoints in the store.
//!
//! The IDs of the counted requests stay in the store for as long as a sender may retry, which is at least an hour. Each
//! checkpoint names their lists, and says when the requests of each have ended. A copy has ended when its original has, so
//! fresh requests are compared only with the last few lists, and an old list is read only when an old request comes.
//!
//! After a rewind, the plans list records again that were counted. Their offsets do not prove that, because the crash that cost
//! the plans may have cost a stream its end too, and other records then stand at those offsets. So the records of the last
//! 40 minutes or more go by their requests, like any copies. Only older records, whose requests may be forgotten, go by their offsets, and
//! only if they have ended no later than the newest request that had been counted up to there.

use etg_core::{BlockEntry, Gaps, Plan, RestartPoint, StreamPlan, WindowId};
use etg_metrics::Totals;
use etg_span::RequestId;
use etg_store::{CountedUntil, Manifest, RequestList, Store, StoreError};
use etg_stream::{LogicalTime, Position};
use futures::{StreamExt, stream};
use tracing::warn;

use super::requests::Requests;

/// A request is remembered for the lookback, for the senders' patience, and for at least this long. An operator who
/// declares less patience wants shorter waits, and not that a slower sender counts twice.
const REMEMBERED_MILLIS_MIN: u64 = 3_600_000;
/// A sender's last try has entered within this time after its patience.
const LAST_TRY_MILLIS: u64 = 60_000;
/// A list stays at hand for this long after it was written or read.
const AT_HAND_MILLIS: u64 = 300_000;
/// Each checkpoint stores the newest requests anew, until they are so many or the list before is so old. Lists thus stay few.
const LIST_REQUESTS: usize = 16 << 10;
const LIST_MILLIS: u64 = 60_000;
/// The ends of the streams are noted this often, and each note is kept for less than [`REMEMBERED_MILLIS_MIN`].
const ENDS_INTERVAL_MILLIS: u64 = 600_000;
const ENDS_AGE_MILLIS_MAX: u64 = 3_000_000;
const READS_AT_ONCE: usize = 4;

/// Why counting must go back to the newest checkpoint.
#[derive(Debug, thiserror::Error)]
pub enum Setback {
    #[error("another leader has saved them")]
    Overtaken,
    /// The room for series has run out among blocks that were counted in no particular order.
    #[error("the limit on series was reached")]
    Filled,
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("a temporary file has failed: {0}")]
    Spill(#[from] std::io::Error),
}

/// The first records of a block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OldRecords {
    /// So many records.
    Lines(u64),
    /// The records that begin within so many bytes.
    Bytes(u64),
}

impl OldRecords {
    /// Whether they include the record number `line`, which begins at the byte `start` of the block.
    pub fn contain(self, line: u32, start: u32) -> bool {
        match self {
            Self::Lines(count) => u64::from(line) < count,
            Self::Bytes(count) => u64::from(start) < count,
        }
    }
}

/// The newest checkpoint, and all that has been counted since.
pub struct Ledger {
    /// Its lists have all requests but the newest.
    pub until: CountedUntil,
    pub totals: Totals,
    pub requests: Requests,
}

impl Ledger {
    /// Reads the newest checkpoint of a store that has these `gaps`. It cannot have counted the plans from `new_from` on.
    pub async fn load(
        store: &Store,
        gaps: &Gaps,
        new_from: Option<WindowId>,
        memory_bytes: usize,
    ) -> Result<Self, Setback> {
        let first =
            || (CountedUntil { latest_end: Some(0), ..Default::default() }, Totals::default());
        let (mut until, totals) = store.resume_counting().await?.unwrap_or_else(first);
        // Windows that are planned anew are gone through again, as they may list other records than the old ones.
        let planned_below = store.latest_window().await?.map_or(WindowId(0), WindowId::next);
        let rewinds = gaps.0.iter().skip(until.gaps).filter_map(|it| it.rewinds_to);
        let valid_below = rewinds.chain(new_from).fold(planned_below, Ord::min);
        if until.earlier_streams.is_empty() {
            until.earlier_streams.push((LogicalTime(0), until.streams.clone()));
            until.earlier_latest_ends.extend(until.latest_end.map(|it| (LogicalTime(0), it)));
        }
        if valid_below < until.window {
            until.window = valid_below;
            let (noted_at, oldest) = &until.earlier_streams[0];
            let noted_end = until.earlier_latest_ends.first().filter(|it| it.0 == *noted_at);
            let (remembered_from, latest_end) = match has_all_requests(store, &until).await? {
                true => (oldest, noted_end.map(|it| it.1)),
                false => (&until.streams, until.latest_end),
            };
            let ends = &mut until.before_rewind;
            let earlier_end =
                if ends.is_empty() { Some(0) } else { until.latest_end_before_rewind };
            let latest_end = latest_end.zip(earlier_end).map(|(now, earlier)| now.max(earlier));
            ends.resize(ends.len().max(remembered_from.len()), RestartPoint::default());
            for (end, &counted) in ends.iter_mut().zip(remembered_from) {
                *end = std::cmp::max_by_key(*end, counted, |it| it.offset);
            }
            until.latest_end_before_rewind = latest_end;
            until.earlier_streams = vec![(LogicalTime(0), until.before_rewind.clone())];
            until.earlier_latest_ends = Vec::from_iter(latest_end.map(|it| (LogicalTime(0), it)));
        }
        until.gaps = until.gaps.max(gaps.0.len());
        Ok(Self { until, totals, requests: Requests::new(memory_bytes) })
    }

    /// Which of the first records of `entry` stand where records were counted before a rewind.
    pub fn old_records(&self, entry: &BlockEntry, manifest: &Manifest, gaps: &Gaps) -> OldRecords {
        let block = &entry.indexed.block;
        let (records, end) = (block.counts.positions, block.end.end().offset);
        // A log of requests may use the numbers of lost segments again, and keeps no request for longer than it is remembered.
        let counted = self.until.before_rewind.get(block.stream.index());
        let Some(counted) =
            counted.filter(|it| manifest.log.is_none() && block.start.offset < it.offset)
        else {
            return OldRecords::Lines(0);
        };
        if end <= counted.offset {
            OldRecords::Lines(records)
        } else if manifest.topic.is_none() {
            OldRecords::Bytes(counted.offset - block.start.offset)
        } else if gaps.of(block.stream).next().is_none() {
            OldRecords::Lines(counted.position - entry.first)
        } else {
            // Positions are numbered anew once some of a partition is given up.
            OldRecords::Lines(records.saturating_sub(end - counted.offset))
        }
    }

    /// Whether a `request` among the [old records](Self::old_records) was counted. One that has ended after all counted ones is
    /// new, and has taken the place of a record that its stream has lost.
    pub fn was_counted(&self, request: RequestId) -> bool {
        self.until.latest_end_before_rewind.is_none_or(|it| request.ended_seconds <= it)
    }

    /// Whether the totals begin anew, as the last two checkpoints are damaged.
    pub fn has_lost_totals(&self) -> bool {
        self.until.number > 0 && self.until.next_revision == 0
    }

    /// Takes in the requests `ids` of `plan` or of earlier ones, and says for each whether it is new.
    pub async fn add_requests(
        &mut self,
        store: &Store,
        plan: &Plan,
        ids: &[RequestId],
    ) -> Result<Vec<bool>, Setback> {
        let mut sorted = ids.to_vec();
        sorted.sort_unstable();
        let newest_end = sorted.last().map_or(0, |it| it.ended_seconds);
        self.until.latest_end = self.until.latest_end.map(|it| it.max(newest_end));
        let lists = Vec::from_iter(self.until.requests.iter().filter(|it| it.may_have(&sorted)));
        let unread = lists.iter().copied().filter(|it| !self.requests.has_run(it.checksum));
        let mut reads = stream::iter(Vec::from_iter(unread.cloned()))
            .map(|it| async move { (it.checksum, store.requests(&it).await) })
            .buffered(READS_AT_ONCE);
        while let Some((checksum, read)) = reads.next().await {
            let run = match read {
                Err(damage @ StoreError::Damaged { .. }) => {
                    warn!("the span metrics may count some retried requests twice: {damage}");
                    Vec::new()
                }
                read => read?,
            };
            self.requests.add_run(checksum, &run, plan.time)?;
        }
        Ok(self.requests.insert(ids, &Vec::from_iter(lists.iter().map(|it| it.checksum)))?)
    }

    /// Notes that the blocks of `plan` and of all before it are counted.
    pub fn pass(&mut self, plan: &Plan) {
        let end = |it: &StreamPlan| RestartPoint {
            position: Position(it.totals.positions),
            offset: it.indexed.offset,
        };
        self.until.window = plan.window.next();
        self.until.streams = plan.streams.iter().map(end).collect();
        let earlier = &mut self.until.earlier_streams;
        if earlier.last().is_none_or(|it| plan.indexed_until.since(it.0) >= ENDS_INTERVAL_MILLIS) {
            earlier.push((plan.indexed_until, self.until.streams.clone()));
            let latest_end = self.until.latest_end.map(|it| (plan.indexed_until, it));
            self.until.earlier_latest_ends.extend(latest_end);
        }
        let is_recent = |time| plan.indexed_until.since(time) <= ENDS_AGE_MILLIS_MAX;
        earlier.retain(|it| is_recent(it.0));
        self.until.earlier_latest_ends.retain(|it| is_recent(it.0));
        self.until.is_counting = plan.settings.analysis.span_metrics.is_some();
        self.until.next_revision = plan.revision.number + 1;
    }

    /// Stores the newest requests, if there are any. None is in a later plan than `plan`.
    async fn store_newest(
        &self,
        store: &Store,
        plan: &Plan,
    ) -> Result<Option<RequestList>, StoreError> {
        let newest = Vec::from_iter(self.requests.newest.iter().copied());
        if newest.is_empty() {
            return Ok(None);
        }
        store
            .save_requests(self.until.number + 1, (plan.window, plan.time), &newest)
            .await
            .map(Some)
    }

    /// Stores them for the last time.
    pub async fn finish_list(&mut self, store: &Store, plan: &Plan) -> Result<(), Setback> {
        if let Some(list) = self.store_newest(store, plan).await? {
            let run = Vec::from_iter(std::mem::take(&mut self.requests.newest));
            self.requests.add_run(list.checksum, &run, plan.time)?;
            self.until.requests.push(list);
        }
        Ok(())
    }

    /// Makes a checkpoint. `plan` is the last that it has passed.
    pub async fn save(&mut self, store: &Store, plan: &Plan) -> Result<(), Setback> {
        self.forget_old_requests(plan);
        let is_old = |it: &RequestList| plan.time.since(it.counted_in.1) >= LIST_MILLIS;
        if self.requests.newest.len() >= LIST_REQUESTS
            || self.until.requests.last().is_none_or(is_old)
        {
            self.finish_list(store, plan).await?;
        }
        let unfinished = self.store_newest(store, plan).await?;
        self.until.number += 1;
        let mut until = self.until.clone();
        until.requests.extend(unfinished);
        if store.save_totals(&until, &self.totals).await? {
            Ok(())
        } else {
            Err(Setback::Overtaken)
        }
    }

    /// Forgets the requests of which no copy can be in a later plan than `plan`. A backlog of indexing uses up none of that time.
    fn forget_old_requests(&mut self, plan: &Plan) {
        let patience_millis = plan.settings.senders.patience_millis.max(REMEMBERED_MILLIS_MIN);
        self.until.requests.retain_mut(|RequestList { counted_in: (window, time), .. }| {
            // They lie ahead only after a rewind.
            (*window, *time) = (plan.window.min(*window), plan.time.min(*time));
            *window >= plan.first_plan_needed
                || plan.indexed_until <= time.plus(patience_millis).plus(LAST_TRY_MILLIS)
        });
        self.requests.forget_runs(plan.time.minus(AT_HAND_MILLIS));
    }
}

/// Whether all lists of requests that `until` names can be read.
async fn has_all_requests(store: &Store, until: &CountedUntil) -> Result<bool, StoreError> {
    for list in &until.requests {
        match store.requests(list).await {
            Err(StoreError::Damaged { .. }) => return Ok(false),
            read => read?,
        };
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use etg_core::{Bounds, Settings};
    use object_store::ObjectStore;
    use object_store::memory::InMemory;

    use super::*;

    /// The requests of one `second`: from a host whose clock is right, and from one whose clock is days behind.
    fn requests(second: u64) -> [RequestId; 2] {
        [1_000_000, 0]
            .map(|clock| RequestId { ended_seconds: clock + second as u32, digest: second })
    }

    /// Counts the requests of every third second for three hours. Returns the objects, and the last plan.
    async fn count_for_three_hours(patience_seconds: u64) -> (Arc<InMemory>, Plan) {
        let objects = Arc::new(InMemory::new());
        let store = Store::new(objects.clone());
        let mut ledger = Ledger::load(&store, &Gaps::default(), None, 1 << 20).await.unwrap();
        let mut plan = Plan::empty(WindowId(0), Settings::new(Bounds::lines(0), Vec::new()), 1);
        plan.settings.senders.patience_millis = 1_000 * patience_seconds;
        for second in (0..=10_800).step_by(3) {
            (plan.window, plan.time) = (WindowId(second), LogicalTime(1_000 * second));
            (plan.first_plan_needed, plan.indexed_until) = (plan.window, plan.time);
            let is_new = ledger.add_requests(&store, &plan, &requests(second)).await.unwrap();
            assert_eq!(is_new, [true; 2]);
            plan.streams[0].indexed.offset = second;
            ledger.pass(&plan);
            ledger.save(&store, &plan).await.unwrap();
            assert!(lists_at_hand(&ledger) <= 6);
        }
        (objects, plan)
    }

    fn lists_at_hand(ledger: &Ledger) -> usize {
        ledger.until.requests.iter().filter(|it| ledger.requests.has_run(it.checksum)).count()
    }

    /// The store has no plan, so loading the ledger is as after a rewind to the start. Each offset is a second.
    #[tokio::test]
    async fn after_a_rewind_only_old_records_go_by_their_offsets_and_all_others_are_remembered() {
        let (objects, plan) = count_for_three_hours(60).await;
        let store = Store::new(objects);
        let mut ledger = Ledger::load(&store, &Gaps::default(), None, 1 << 20).await.unwrap();
        let trusted_below = ledger.until.before_rewind[0].offset;
        assert!((7_200..=8_400).contains(&trusted_below), "{trusted_below}");
        assert!(requests(trusted_below).iter().all(|&it| ledger.was_counted(it)));
        assert!(!ledger.was_counted(requests(trusted_below + 1)[0]));
        let copies = Vec::from_iter((trusted_below..=10_800).step_by(3).flat_map(requests));
        assert!(!ledger.add_requests(&store, &plan, &copies).await.unwrap().contains(&true));
    }

    #[tokio::test]
    async fn a_new_leader_knows_a_copy_for_the_patience_or_an_hour_and_reads_one_list_for_it() {
        for (patience_seconds, age_seconds) in [(60, 3_600), (3_600, 3_600), (7_200, 7_200)] {
            let (objects, plan) = count_for_three_hours(patience_seconds).await;
            assert!(objects.list(None).count().await as u64 <= age_seconds / 60 + 8);
            let store = Store::new(objects);
            let mut ledger = Ledger::load(&store, &Gaps::default(), None, 1 << 20).await.unwrap();
            let copies = requests(10_800 - age_seconds);
            assert_eq!(ledger.add_requests(&store, &plan, &copies).await.unwrap(), [false; 2]);
            assert_eq!(lists_at_hand(&ledger), 1);
        }
    }
}
