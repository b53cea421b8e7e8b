//! Reads all spans of the last minutes.

use std::ops::RangeInclusive;

use etg_core::{BlockEntry, WindowId};
use etg_source::SourceError;
use etg_span::TraceKey;
use etg_stream::LogicalTime;
use futures::TryStreamExt;

use crate::spans::{entries_of, for_each_span};
use crate::{Lookback, LookbackError, ReadSpan};

/// However busy the streams are, a stretch lasts so many reaches. The first and the last have only parts of traces.
const REACHES_MIN: u64 = 4;

/// The newest stretch of all streams.
#[derive(Debug)]
pub struct RecentTraffic {
    /// Its blocks.
    pub blocks: Vec<BlockEntry>,
    /// A trace whose first span in those blocks had entered by some other time may have more before or after them.
    pub whole_within: RangeInclusive<LogicalTime>,
}

impl Lookback {
    /// The blocks that entered within `millis` before the newest, as far as the streams still have them. It takes a shorter
    /// time if they have over `spans_max`.
    pub async fn traffic(
        &self,
        millis: u64,
        spans_max: u64,
    ) -> Result<RecentTraffic, LookbackError> {
        let (mut blocks, mut from, mut until) = (Vec::new(), LogicalTime(0), LogicalTime(u64::MAX));
        let Some(latest) = self.store.latest_plan().await?.map(|it| it.shared()) else {
            return Ok(RecentTraffic { blocks, whole_within: from..=until });
        };
        let (reach, mut spans, mut newest) =
            (latest.settings.bounds.reach.millis.unwrap_or(0), 0, None);
        let mut listings =
            self.listed((latest.first_plan_needed.0..=latest.window.0).rev().map(WindowId));
        while let Some((_, mut listed)) = listings.try_next().await? {
            listed.retain(|it| it.indexed.block.counts.spans > 0 && !it.is_blank());
            let Some(entered) = listed.iter().map(|it| it.entered.end).max() else { continue };
            let age = newest.get_or_insert(entered).since(entered);
            let is_enough = (age > millis || spans > spans_max) && age > REACHES_MIN * reach;
            if is_enough || entered < latest.reads_from {
                from = entered.plus(reach);
                break;
            }
            spans += listed.iter().map(|it| it.indexed.block.counts.spans).sum::<u64>();
            blocks.extend(listed);
        }
        if !latest.has_ended() && reach > 0 {
            until = latest.indexed_until.minus(reach);
        }
        // The oldest are the next to be deleted.
        blocks.reverse();
        Ok(RecentTraffic { blocks, whole_within: from..=until })
    }

    /// Shows `visit` each span of `block` whose trace `is_wanted`. It returns false if the stream no longer has the block.
    pub async fn visit(
        &self,
        block: &BlockEntry,
        is_wanted: impl Fn(TraceKey) -> bool,
        visit: impl FnMut(ReadSpan) + Send,
    ) -> Result<bool, LookbackError> {
        let read = async {
            let block = self.reader.index_again(block.indexed.block).await?;
            let found = Vec::from_iter(
                entries_of(&block).filter(|it| is_wanted(block.index.entry(it.1).key)),
            );
            for_each_span(&self.reader, &block, &found, visit).await
        };
        match read.await {
            Err(SourceError::Changed(_)) => Ok(false),
            read => read.map(|()| true).map_err(LookbackError::Source),
        }
    }
}
