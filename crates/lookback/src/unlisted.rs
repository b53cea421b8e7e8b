//! Searches the ends of the streams, which no plan lists yet. They grow for as long as the cluster is down.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::SystemTime;

use etg_core::{Block, IndexRequest, Plan};
use etg_source::{CachedBlock, NewBlock, SourceError, Stop};
use etg_span::Rules;
use etg_stream::{Cursor, Interval, StreamId};
use futures::future::{join_all, try_join_all};

use crate::{Gathering, Lookback, LookbackError};

/// Their indexes take about 250 MB.
const SPANS_MAX: u64 = 16 << 20;

/// The blocks that no plan lists, in no order.
pub(crate) struct Unlisted<'a> {
    lookback: &'a Lookback,
    rules: Rules,
    pub intervals: Vec<Interval>,
    indexed: Vec<Arc<CachedBlock>>,
    spans: u64,
    /// False if some stream could not be searched.
    pub has_all: bool,
}

impl Unlisted<'_> {
    /// Passes over what is known to have entered before `time`. Call it before [`Self::next`].
    pub async fn skip_before(&mut self, time: SystemTime) -> Result<(), LookbackError> {
        let source = self.lookback.reader.source();
        let skips = self.intervals.iter_mut().map(async |it| {
            let offset =
                source.entered_by(it.stream, it.from.offset..it.until.offset, time).await?;
            if offset > it.from.offset {
                it.from = Cursor::at(offset);
            }
            Ok(())
        });
        try_join_all(skips).await.map_err(LookbackError::Source)?;
        self.intervals.retain(|it| it.until > it.from.end());
        Ok(())
    }

    pub async fn next(&mut self) -> Result<Option<Arc<CachedBlock>>, LookbackError> {
        while self.indexed.is_empty() && !self.intervals.is_empty() {
            if self.spans > SPANS_MAX {
                return Err(LookbackError::Behind);
            }
            let batch = self
                .intervals
                .split_off(self.intervals.len().saturating_sub(Lookback::BLOCKS_AT_ONCE));
            let blocks =
                join_all(batch.iter().map(|it| self.lookback.first_block(*it, &self.rules))).await;
            for (interval, block) in batch.into_iter().zip(blocks) {
                let Ok(NewBlock { cached, stop, .. }) = block else {
                    self.has_all = false;
                    continue;
                };
                self.spans += cached.block.counts.spans;
                self.intervals.extend(
                    (stop == Stop::Full).then_some(Interval { from: cached.block.end, ..interval }),
                );
                self.indexed.insert(0, cached.into());
            }
        }
        Ok(self.indexed.pop())
    }
}

impl Lookback {
    /// Adds what lies beyond the `latest` plan to `gathering`. Returns false if some stream could not be searched.
    pub(crate) async fn gather_unlisted(
        &self,
        latest: &Plan,
        gathering: &mut Gathering<'_>,
    ) -> Result<bool, LookbackError> {
        let mut unlisted = self.open_unlisted(latest).await?;
        while !gathering.is_too_large()
            && let Some(block) = unlisted.next().await?
        {
            gathering.add(&block).await.map_err(LookbackError::Source)?;
        }
        Ok(unlisted.has_all)
    }

    /// A reader of the blocks beyond the `latest` plan.
    pub(crate) async fn open_unlisted(&self, latest: &Plan) -> Result<Unlisted<'_>, LookbackError> {
        let (intervals, has_all) = self.unlisted(latest).await.map_err(LookbackError::Source)?;
        let rules = Rules::new(&latest.settings.error_rules);
        Ok(Unlisted { lookback: self, rules, intervals, indexed: Vec::new(), spans: 0, has_all })
    }

    /// What each stream has beyond the `latest` plan, and whether that is known of all.
    async fn unlisted(&self, latest: &Plan) -> Result<(Vec<Interval>, bool), SourceError> {
        let source = self.reader.source();
        let count = source.ends(&[]).await?.stream_count;
        let streams = Vec::from_iter((0..count).map(StreamId));
        let ends = source.ends(&streams).await?.ends;
        let has_all = ends.iter().all(Result::is_ok);
        let intervals = streams.into_iter().zip(ends).filter_map(|(stream, until)| {
            let from = latest.streams.get(stream.index()).map(|it| it.indexed).unwrap_or_default();
            let until = until.ok().filter(|&it| !from.has_ended() && it > from.end())?;
            Some(Interval { stream, from, until })
        });
        Ok((intervals.collect(), has_all))
    }

    async fn first_block(
        &self,
        interval: Interval,
        rules: &Rules,
    ) -> Result<NewBlock, SourceError> {
        let (bytes_max, error_bytes_max, mut result) = (Block::BYTES_MAX, Block::BYTES_MAX, None);
        let take = |_, block| {
            result = Some(block);
            ControlFlow::Continue(())
        };
        self.reader
            .index(&[IndexRequest { interval, bytes_max, error_bytes_max, turn: 0 }], rules, take)
            .await;
        result.expect("the first request is always answered")
    }
}
