//! What is known of streams that are a Kafka topic, whose old records get deleted.

use serde::{Deserialize, Serialize};

use crate::{Block, Distance, Moment, Plan, Position, StreamId, StreamPlan, WindowId};

/// Where a [`Cursor`](crate::Cursor) lies among a partition's records.
///
/// Offsets have gaps and a record may hold many lines, so this says nothing of positions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    /// The offset to resume at.
    pub record: u64,
    /// How much of that record, with its framing, lies before the cursor.
    pub skip_bytes: u32,
    /// One more than the leader epoch of the last batch that was read, or 0. From it a broker can
    /// tell that its log is no longer the one that was read.
    pub epochs: u32,
}

impl Anchor {
    /// Whether it says nothing, as in a file.
    pub(crate) fn is_unset(&self) -> bool {
        *self == Self::default()
    }
}

/// A topic as it was when a store was made from it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicOutset {
    /// Tells it from a later topic of the same name.
    pub id: String,
    /// The offset of position 0 in each partition. Those added later start at 0.
    pub starts: Vec<u64>,
}

impl TopicOutset {
    /// The offset at which `stream` starts.
    pub fn start(&self, stream: StreamId) -> u64 {
        self.starts.get(stream.index()).copied().unwrap_or(0)
    }

    /// What came before a start in mid-stream is missing like any gap.
    pub fn gap(&self) -> Option<Gap> {
        let is_whole = self.starts.iter().all(|&start| start == 0);
        (!is_whole).then(|| Gap { resume_at: self.starts.clone(), ..Gap::default() })
    }
}

/// An operator's word that work may go on without records that were still needed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// For each stream: blocks that start below this offset are left out. 0 if it lost nothing.
    #[serde(rename = "floors")]
    pub resume_at: Vec<u64>,
    /// The windows before this were finished by then.
    pub window: WindowId,
    /// The store's clock then.
    pub moment: Moment,
    /// The furthest that any stream was scanned then.
    pub position: Position,
}

impl Gap {
    /// Whether spans of the window's traces may have been lost. `plan` must list all its cuts.
    pub fn touches(&self, plan: &Plan, reach: Distance) -> bool {
        let starts = || (0..).map(StreamId).zip(&plan.streams).map(|(id, s)| (id, s.gather.start));
        let by_time = reach.millis.is_some_and(|millis| {
            let mut cuts = plan.timeline.cuts.iter();
            let first = cuts.find(|cut| starts().any(|(id, start)| cut.position(id) > start));
            first.map_or(plan.timeline.opened, |cut| cut.opened) <= self.moment.plus(millis)
        });
        let by_lines = reach.lines.is_some() && starts().all(|(_, start)| start <= self.position);
        plan.window >= self.window && (by_time || by_lines)
    }
}

/// All gaps that were accepted, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Gaps(pub Vec<Gap>);

impl Gaps {
    /// The offset below which `stream` is given up.
    pub fn resume_at(&self, stream: StreamId) -> u64 {
        self.0
            .iter()
            .filter_map(|gap| gap.resume_at.get(stream.index()))
            .copied()
            .max()
            .unwrap_or(0)
    }
}

impl StreamPlan {
    /// The offset from which the stream must be read to get at `position`.
    pub fn offset_needed_for(&self, position: Position) -> u64 {
        self.block_at(position).map_or(self.scanned(), |block| block.start).anchor.record
    }

    /// About the offset of `position`: it is exact only between blocks.
    pub fn offset_near(&self, position: Position) -> u64 {
        let Some(block) = self.block_at(position) else { return self.scanned().anchor.record };
        let [start, end] = [block.start, block.end].map(|cursor| cursor.anchor.record);
        let records = end.saturating_sub(start).saturating_mul(position - block.start.position);
        start.saturating_add(records / block.lines().max(1))
    }

    fn block_at(&self, position: Position) -> Option<&Block> {
        self.blocks.iter().find(|block| position < block.end.position)
    }
}
