//! The planner's knowledge: how far each stream was scanned, and where the next window starts.

use crate::{Block, Cursor, Plan, Position, WindowId};

/// Cuts windows at the same position in every stream, since that is what the reach compares.
#[derive(Clone, Debug)]
pub struct Frontier {
    reach: u64,
    window: WindowId,
    start: Position,
    /// For each stream, the blocks that coming windows can need. Never empty.
    blocks: Vec<Vec<Block>>,
}

impl Frontier {
    /// Before the first window.
    pub fn new(streams: usize, reach: u64) -> Self {
        let blocks = vec![vec![Block::default()]; streams];
        Self { reach, window: WindowId(0), start: Position(0), blocks }
    }

    /// After the window of `plan`, whoever made it.
    pub fn after(plan: &Plan, reach: u64) -> Self {
        let start = plan.streams.iter().map(|stream| stream.own.end).max().unwrap_or_default();
        let blocks = plan.streams.iter().map(|stream| {
            let passed = stream.blocks.partition_point(|b| b.end.position <= start.back(reach));
            stream.blocks[passed.min(stream.blocks.len() - 1)..].to_vec()
        });
        Self { reach, window: plan.window.next(), start, blocks: blocks.collect() }
    }

    /// The number of the next window.
    pub fn window(&self) -> WindowId {
        self.window
    }

    /// Where the next window starts.
    pub fn start(&self) -> Position {
        self.start
    }

    /// Each stream's blocks, for scans to lengthen and add to.
    pub fn blocks_mut(&mut self) -> impl Iterator<Item = &mut Vec<Block>> {
        self.blocks.iter_mut()
    }

    /// How far each stream was scanned.
    pub fn scanned(&self) -> impl Iterator<Item = &Cursor> {
        self.blocks.iter().map(|blocks| &blocks[blocks.len() - 1].end)
    }

    /// Whether every stream was scanned to its end.
    pub fn has_ended(&self) -> bool {
        self.scanned().all(Cursor::has_ended)
    }

    /// The furthest that the next window can end, with its traces known to be whole.
    pub fn provable_end(&self) -> Position {
        let growing = self.scanned().filter(|cursor| !cursor.has_ended());
        let slowest = growing.map(|cursor| cursor.position.back(self.reach)).min();
        let longest = || self.scanned().map(|cursor| cursor.position).max();
        slowest.or_else(longest).unwrap_or_default().max(self.start)
    }

    /// The plan of the next window, if it ends at `end`, which must be provable.
    pub fn plan(&self, end: Position) -> Plan {
        let own = self.scanned().map(|c| self.start.min(c.position)..end.min(c.position));
        Plan::new(self.window, own.collect(), self.blocks.clone(), self.reach)
            .expect("every stream has passed a provable end by the reach")
    }
}
