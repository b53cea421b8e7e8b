//! Finds out what a [request to keep traces](etg_core::Keeping) can still get, if it is made now.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use etg_core::{Block, BlockEntry, Plan, WindowId};
use etg_index::{EntryKind, Filter};
use etg_source::{CachedBlock, SourceError};
use etg_span::{TraceId, TraceKey};
use etg_store::Manifest;
use etg_stream::{Cursor, Interval, LogicalTime};
use etg_table::BlockId;
use futures::TryStreamExt;
use futures::future::{join_all, try_join_all};

use crate::spans::{entries_of, for_each_span};
use crate::{Lookback, LookbackError, ReadSpan};

/// The leader has seen a request within this time and its interval of polling.
const NOTICE: Duration = Duration::from_millis(500);

/// A bucket's clock tells whole seconds, and may differ a little from this machine's.
const CLOCK_SLACK: Duration = Duration::from_secs(2);

/// The lookback as it stands at one moment.
pub struct Keepable {
    lookback: Arc<Lookback>,
    /// The newest plan, or an empty one.
    latest: Arc<Plan>,
    /// Blocks that had entered before this time may have left the lookback by the time that a request is listed.
    from: LogicalTime,
}

impl Keepable {
    /// What the streams of a store with this `manifest` have now.
    pub async fn now(lookback: Arc<Lookback>, manifest: &Manifest) -> Result<Self, LookbackError> {
        let empty = || Plan::empty(WindowId(0), manifest.settings.clone(), 0).into();
        let latest = lookback.store.latest_plan().await?.map_or_else(empty, |it| it.shared());
        let notice_millis = (lookback.store.keep_poll_interval() + NOTICE).as_millis() as u64;
        let millis = latest.settings.bounds.behind().millis.unwrap_or(0);
        let from = latest
            .table
            .as_ref()
            .map(|it| it.searches_from.max(it.owed_from.plus(notice_millis).minus(millis)));
        Ok(Self { lookback, latest, from: from.unwrap_or_default() })
    }

    /// The lookback of the settings in force.
    pub fn length(&self) -> Duration {
        Duration::from_millis(self.latest.settings.bounds.behind().millis.unwrap_or(0))
    }

    /// The same, or less if the log has had no room for all of it.
    pub fn shortened_length(&self) -> Duration {
        let from = self.latest.table.as_ref().map(|it| it.searches_from);
        let from = from.filter(|&it| it > LogicalTime::default());
        from.map_or(self.length(), |it| {
            self.length().min(Duration::from_millis(self.latest.time.since(it)))
        })
    }

    /// Those of `ids` of which it has no span. Only indexes are read for that.
    pub async fn absent(&self, ids: &[TraceId]) -> Result<Vec<TraceId>, LookbackError> {
        let Self { lookback, latest, .. } = self;
        let key = |id: &TraceId| id.key(lookback.reader.secret());
        let mut sought = Sought::new(ids.iter().map(key).collect());
        if latest.table.is_some() {
            self.search_listed(&mut sought).await?;
        }
        if !sought.keys.is_empty() {
            let mut unlisted = lookback.open_unlisted(latest).await?;
            while let Some(block) = unlisted.next().await? {
                sought.search(&block);
            }
            if !unlisted.has_all && !sought.keys.is_empty() {
                return Err(LookbackError::Unsearched);
            }
        }
        Ok(ids.iter().filter(|id| sought.keys.contains(&key(id))).copied().collect())
    }

    /// A posting may be for a consumer's link alone, so its block is searched like one that has no postings yet.
    async fn search_listed(&self, sought: &mut Sought) -> Result<(), LookbackError> {
        let Self { lookback, latest, from } = self;
        let (posted, saved_below) =
            lookback.posted(&Vec::from_iter(sought.keys.clone()), latest).await?;
        let mut keys_in = BTreeMap::<_, Vec<_>>::new();
        posted.into_iter().for_each(|(block, key)| keys_in.entry(block).or_default().push(key));
        let windows = keys_in
            .keys()
            .map(|it| it.window())
            .chain((saved_below.0..=latest.window.0).map(WindowId));
        let windows = BTreeSet::from_iter(windows.filter(|&it| it >= latest.first_plan_needed));
        let mut listings = lookback.listed(windows.into_iter());
        while !sought.keys.is_empty()
            && let Some((window, blocks)) = listings.try_next().await?
        {
            let may_have = |&(place, block): &(usize, &BlockEntry)| {
                let mut keys = keys_in.get(&BlockId::new(window, place)).into_iter().flatten();
                block.entered.end >= *from
                    && (window >= saved_below || keys.any(|it| sought.keys.contains(it)))
            };
            for batch in Vec::from_iter(blocks.iter().enumerate().filter(may_have))
                .chunks(Lookback::BLOCKS_AT_ONCE)
            {
                for block in
                    join_all(batch.iter().map(|it| lookback.reader.index_again(it.1.indexed.block)))
                        .await
                {
                    match block {
                        Ok(block) => sought.search(&block),
                        Err(SourceError::Changed(_)) => {}
                        Err(error) => return Err(LookbackError::Source(error)),
                    }
                }
            }
        }
        Ok(())
    }

    /// The listed blocks that have entered within the time `since`, oldest first. No plan is made while the streams are idle, so the
    /// time on the wall clock, `now_millis`, says how old the newest plan is.
    pub async fn blocks(
        &self,
        since: Duration,
        now_millis: u64,
    ) -> Result<Vec<BlockEntry>, LookbackError> {
        let (Self { lookback, latest, .. }, millis) = (self, since.as_millis() as u64);
        let from = self.from.max(latest.time.minus(millis));
        let windows = (latest.first_plan_needed.0..=latest.window.0).rev().map(WindowId);
        let (mut listings, mut blocks) = (lookback.listed(windows), Vec::new());
        while let Some((_, listed)) = listings.try_next().await? {
            let is_recent = |it: &BlockEntry| {
                it.entered.end >= from && it.indexed.indexed_at_millis + millis >= now_millis
            };
            blocks.extend(
                listed.into_iter().filter(|it| {
                    is_recent(it) && it.indexed.block.counts.spans > 0 && !it.is_blank()
                }),
            );
        }
        blocks.reverse();
        Ok(blocks)
    }

    /// Leaves out what the streams know to have entered before `time`. After the cluster was down, blocks are indexed long after that.
    /// Returns the `blocks` that remain whole, and what remains of others.
    pub async fn without_earlier(
        &self,
        mut blocks: Vec<BlockEntry>,
        time: SystemTime,
    ) -> Result<(Vec<BlockEntry>, Vec<Interval>), LookbackError> {
        let mut offsets = BTreeMap::<_, Range<_>>::new();
        for Block { stream, start, end, .. } in blocks.iter().map(|it| it.indexed.block) {
            let known = offsets.entry(stream).or_insert(start.offset..end.offset);
            *known = known.start.min(start.offset)..known.end.max(end.offset);
        }
        let source = self.lookback.reader.source();
        let searches = offsets.into_iter().map(async |(stream, offsets)| {
            Ok((stream, source.entered_by(stream, offsets, time - CLOCK_SLACK).await?))
        });
        let firsts =
            BTreeMap::from_iter(try_join_all(searches).await.map_err(LookbackError::Source)?);
        let cut = blocks
            .extract_if(.., |it| it.indexed.block.start.offset < firsts[&it.indexed.block.stream]);
        let rests = cut.map(|it| it.indexed.block.interval());
        let rests = rests.map(|it| Interval { from: Cursor::at(firsts[&it.stream]), ..it });
        let rests = rests.filter(|it| it.until > it.from.end()).collect();
        Ok((blocks, rests))
    }

    /// Shows `visit` each span that no plan lists yet, and that may have entered at `time` or later. It also shows those in `further` intervals.
    pub async fn visit_unlisted(
        &self,
        (time, further): (SystemTime, Vec<Interval>),
        mut visit: impl FnMut(ReadSpan) + Send,
    ) -> Result<(), LookbackError> {
        let mut unlisted = self.lookback.open_unlisted(&self.latest).await?;
        unlisted.skip_before(time - CLOCK_SLACK).await?;
        unlisted.intervals.extend(further);
        while let Some(block) = unlisted.next().await? {
            let all = Vec::from_iter(entries_of(&block));
            for_each_span(&self.lookback.reader, &block, &all, &mut visit)
                .await
                .map_err(LookbackError::Source)?;
        }
        if unlisted.has_all { Ok(()) } else { Err(LookbackError::Unsearched) }
    }
}

/// The keys of the traces of which no span was found so far.
struct Sought {
    keys: BTreeSet<TraceKey>,
    filter: Filter,
}

impl Sought {
    fn new(keys: BTreeSet<TraceKey>) -> Self {
        let filter = Filter::encode(u32::BITS, keys.iter().map(|key| key.fingerprint()));
        Self { keys, filter: Filter::decode(&filter).expect("it was just encoded") }
    }

    fn search(&mut self, block: &CachedBlock) {
        for (_, number) in block.index.find(&(0..block.block.counts.positions as u32), &self.filter)
        {
            let entry = block.index.entry(number);
            if entry.hash.kind() == EntryKind::Span {
                self.keys.remove(&entry.key);
            }
        }
    }
}
