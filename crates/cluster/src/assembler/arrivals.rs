//! When the spans that a window reads entered their streams, as far as holding traces needs to know.

use std::ops::Range;

use etg_core::{LogicalTime, Plan, Position, StreamId, StreamPlan};

use super::pull::Puller;
use crate::protocol::CallError;

/// The times of the blocks from the window's owned range on. What lies before that range entered more
/// than a reach ago, which is all that matters about it.
pub struct Arrivals {
    /// For each stream, in order: a position, and when that which lies just before it entered.
    streams: Vec<Vec<(Position, Range<LogicalTime>)>>,
}

impl Arrivals {
    pub async fn of(puller: &Puller<'_>) -> Result<Self, CallError> {
        let (plan, mut blocks) =
            (puller.plan, puller.plans.blocks_outside(puller.plan, puller.segments));
        let mut streams = vec![Vec::new(); plan.streams.len()];
        while let Some((_, entries)) = blocks.next().await? {
            for entry in entries.iter() {
                let (stream, end) = (entry.indexed.block.stream.index(), entry.positions().end);
                let (times, ranges) = (&mut streams[stream], &plan.streams[stream]);
                if end > ranges.owned.start {
                    // All blocks of a backlog have the same time, and take one element.
                    times.pop_if(|(_, entered)| *entered == entry.entered);
                    times.push((end, entry.entered.clone()));
                }
            }
        }
        Ok(Self { streams })
    }

    /// Whether anything that had entered by `time` is left for a later window than that of `plan` to own.
    pub fn has_unowned(&self, plan: &Plan, time: LogicalTime) -> bool {
        (0..).map(StreamId).zip(&plan.streams).any(|(stream, StreamPlan { owned, read, .. })| {
            owned.end < read.end && self.entered((stream, owned.end)).end <= time
        })
    }

    /// The times between which a span entered, given that it does not lie before the owned range.
    pub fn entered(&self, (stream, position): (StreamId, Position)) -> Range<LogicalTime> {
        let times = &self.streams[stream.index()];
        let place = times.partition_point(|&(end, _)| end <= position);
        times.get(place).map(|(_, entered)| entered.clone()).unwrap_or_default()
    }
}
