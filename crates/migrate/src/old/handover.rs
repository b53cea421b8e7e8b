//! Where in the streams the next cluster must begin, so that it finds every trace that the old one had yet to output.

use anyhow::Result;
use etg_store::Section;
use etg_stream::{Cursor, Framing, Position};
use futures::{StreamExt, TryStreamExt};

use super::{OldPlan, OldStore};

/// The windows between which the old store's output ends. Retention may have deleted the first, and the second may not
/// be planned yet.
#[derive(Default)]
pub struct Standing {
    /// The last window that has all its parts.
    pub finished: Option<OldPlan>,
    /// The one after it.
    pub unfinished: Option<OldPlan>,
}

impl Standing {
    /// The plan that says what is still needed. Once a later one exists, the streams may have lost what a finished window read.
    pub fn plan(&self) -> Option<&OldPlan> {
        self.unfinished.as_ref().or(self.finished.as_ref())
    }

    /// For each stream, the end of what the finished windows own.
    pub fn owned_until(&self) -> Vec<Position> {
        match &self.unfinished {
            Some(plan) => plan.streams.iter().map(|it| it.owned.start).collect(),
            None => {
                self.finished.iter().flat_map(|it| &it.streams).map(|it| it.owned.end).collect()
            }
        }
    }

    /// See [`Migrated::until`](etg_store::Migrated::until).
    pub fn output_until(&self, is_reach_in_time: bool) -> Vec<Position> {
        match &self.finished {
            Some(plan) => plan.output_until(is_reach_in_time, Section::Late),
            None => self.owned_until(),
        }
    }
}

#[derive(Default)]
pub struct Handover {
    /// For each stream, the start of a block and the position there. The streams' ends, if the store has ended.
    pub cursors: Vec<(Position, Cursor)>,
    /// The [`Plan::early`](etg_core::Plan::early) of the next window starts here.
    pub early_start: Position,
    pub early_read_end: Position,
    pub has_ended: bool,
}

impl Handover {
    /// This handover, for a log whose only slot has the requests from the old cursors on.
    pub fn for_new_log(self) -> Self {
        let framing = if self.has_ended { Framing::Ended } else { Framing::LineStart };
        Self { cursors: vec![(Position(0), Cursor { framing, ..Cursor::at(0) })], ..self }
    }
}

impl OldStore {
    /// Where to go on from its `standing`.
    pub async fn handover(&self, standing: &Standing) -> Result<Handover> {
        let Some(plan) = standing.plan() else {
            let cursors = vec![Default::default(); self.manifest.streams.len()];
            return Ok(Handover { cursors, ..Handover::default() });
        };
        let has_ended = self.has_ended().await?;
        let needed = Vec::from_iter(plan.streams.iter().map(|it| it.read.start));
        let cursors =
            if has_ended { self.ends(plan) } else { self.cursors_before(plan, &needed).await? };
        let early_start =
            if standing.unfinished.is_some() { plan.early.start } else { plan.early.end };
        let early_read_end = match plan.early_read_end {
            _ if early_start == Position(0) => Position(0),
            // Version 1 has not recorded it.
            recorded if recorded > Position(0) && early_start == plan.early.start => recorded,
            _ => early_start + self.settings_of(Some(plan)).bounds.reach.lines.unwrap_or(0),
        };
        Ok(Handover { cursors, early_start, early_read_end, has_ended })
    }

    /// How far each stream was indexed.
    pub fn ends(&self, plan: &OldPlan) -> Vec<(Position, Cursor)> {
        let ends = plan.streams.iter().map(|stream| match stream.blocks.last() {
            Some(block) => block.end.current(self.manifest.topic.is_some()),
            None => (Position(stream.totals.positions), stream.indexed),
        });
        ends.collect()
    }

    /// For each stream, the last boundary of a block at or before one of the `positions`, which `plan` must read.
    pub async fn cursors_before(
        &self,
        plan: &OldPlan,
        positions: &[Position],
    ) -> Result<Vec<(Position, Cursor)>> {
        let (mut cursors, mut listings) =
            (self.ends(plan), self.listings(plan, plan.window + 1).boxed_local());
        while let Some((_, blocks)) = listings.try_next().await? {
            for block in blocks {
                if let Some((cursor, &position)) =
                    cursors.get_mut(block.stream).zip(positions.get(block.stream))
                    && block.first <= position
                    && (cursor.0 > position || cursor.0 < block.first)
                {
                    *cursor = (block.first, block.start);
                }
            }
        }
        Ok(cursors)
    }
}
