//! Takes the results of the pages in order, joins the traces that lie across pages, and appends them to the index.

use std::sync::MutexGuard;

use anyhow::Result;
use etg_store::{Checkpoint, StoredPlan};

use super::follower::Follower;
use super::work::{Work, policies_hash};
use crate::index::{Family, Indexer, RowSource, Stretch, Superseding, Writer, drop_given_up_parts};

/// To fetch a part costs about as much time as to index so many spans.
const PART_EFFORT: u64 = 1_000;

#[derive(derive_more::Deref)]
pub struct Writing<'a, 'b> {
    #[deref(forward)]
    follower: &'b Follower<'a>,
    superseding: Superseding,
    indexer: Indexer<'a>,
    /// Where the next stretch starts.
    at: Checkpoint,
    /// The index has caught up once the late records before this row are merged.
    goal: Option<u64>,
}

impl<'a, 'b> Writing<'a, 'b> {
    pub fn new(follower: &'b Follower<'a>) -> Self {
        let indexer = Indexer::new(&follower.index.common);
        let at = follower.writer.lock().unwrap().progress.checkpoint;
        Self { follower, superseding: Superseding::default(), indexer, at, goal: None }
    }

    pub fn take(&mut self, work: Work) -> Result<()> {
        match work {
            Work::Page { plan, shard, section, yields, room: _room } => {
                while let Some(next) = yields.recv()?? {
                    if let Some(stretch) = self.indexer.stretch_of(&plan, section, next) {
                        self.add(&plan, shard, stretch)?;
                    }
                }
            }
            Work::Part { plan, shard, stretches, room: _room } => {
                stretches.recv()??.into_iter().try_for_each(|it| self.add(&plan, shard, it))?
            }
            Work::Burst(queue) => queue.iter().try_for_each(|work| self.take(work))?,
            Work::Lead(lead) => {
                let progress = &mut self.writer.lock().unwrap().progress;
                progress.lead_seconds = (lead.end.since(lead.start) / 1000) as i64;
                progress.watched_from_millis = lead.start.0 as i64;
            }
            Work::Passed(plan) => self.source.liveness.note_passed(&plan),
            Work::Window { plan, shard, has_sampled, has_new_policies } => {
                self.at = self.at.max(Checkpoint { window: plan.window, shard, spans: 0 });
                let mut writer = self.writer_at(&plan)?;
                if has_new_policies {
                    writer.progress.policies_changed_millis =
                        Some(plan.time.since(<_>::default()) as i64);
                }
                writer.add_window(has_sampled, PART_EFFORT)?;
                writer.make_room()?;
            }
            Work::DropSuperseded(reached) => {
                let Follower { source, index, writer, .. } = self.follower;
                self.superseding.advance(&source.index, (index, writer), reached)?
            }
            Work::DropBelow(low_watermark, time) => {
                self.writer.lock().unwrap().drop_below(low_watermark, time.0 as i64)?
            }
            Work::DropGivenUp(windows) => drop_given_up_parts(self.index, &self.writer, &windows)?,
            Work::DropSnapshots(below) => self.writer.lock().unwrap().drop_snapshots(below)?,
            Work::CaughtUp => self.set_goal(),
            Work::Complete { at, has_ended } => {
                if has_ended {
                    self.source.liveness.note_end();
                }
                self.set_goal();
                let rows = self.writer.lock().unwrap().progress.rows;
                let has_ended = has_ended && self.is_merged_below(rows);
                self.check_goal();
                let freshness = &mut *self.freshness();
                // What keeps late records from being merged is told for as long as it keeps the index from being ready.
                freshness.trouble.take_if(|_| freshness.has_caught_up);
                (freshness.complete_at, freshness.has_ended) = (Some(at), has_ended);
                freshness.windows_behind = 0;
            }
        }
        self.check_goal();
        Ok(())
    }

    fn set_goal(&mut self) {
        self.goal.get_or_insert(self.follower.writer.lock().unwrap().progress.rows);
    }

    fn is_merged_below(&self, row: u64) -> bool {
        self.writer.lock().unwrap().progress.merged_below >= row
    }

    fn check_goal(&self) {
        if self.goal.is_some_and(|row| self.is_merged_below(row)) {
            self.mark_caught_up();
        }
    }

    /// Waits until there is room for a segment, and moves the writer's checkpoint on, into the window of `plan`.
    fn writer_at(&self, plan: &StoredPlan) -> Result<MutexGuard<'b, Writer<'a>>> {
        while !self.index.has_room_for_segment() {
            self.stop.check()?;
        }
        let mut writer = self.follower.writer.lock().unwrap();
        if writer.progress.checkpoint.window != plan.window || writer.progress.plan_hash == 0 {
            writer.progress.plan_hash = plan.text_hash();
            writer.progress.policies_hash = Some(policies_hash(plan));
        }
        (writer.progress.checkpoint, writer.progress.checkpoint_millis) =
            (self.at, plan.time.0 as i64);
        Ok(writer)
    }

    fn add(&mut self, plan: &StoredPlan, shard: u32, stretch: Stretch) -> Result<()> {
        let Stretch { chunk, section_start, spans, pages, ends_part } = stretch;
        if spans == 0 {
            return Ok(());
        }
        let start = self.at.max(Checkpoint { window: plan.window, shard, spans: section_start });
        self.at = match ends_part {
            true => Checkpoint { shard: start.shard + 1, spans: 0, ..start },
            false => Checkpoint { spans: start.spans + spans, ..start },
        };
        let source = RowSource {
            start,
            error_rules: plan.error_rules().map(ToString::to_string).collect(),
            silent_peers: plan
                .settings
                .reach_and_hold()
                .map(|(_, hold)| hold.silent_peers.to_vec()),
            pages,
        };
        let mut writer = self.writer_at(plan)?;
        let effort = spans + if start.spans == section_start { PART_EFFORT } else { 0 };
        let liveness = &self.source.liveness;
        if self.index.family == Family::Errors {
            liveness.note_reading(plan);
        }
        let has_news = writer.add(chunk, &source, effort)?;
        liveness.note_traces(plan, has_news && self.app.has_caught_up());
        writer.make_room()?;
        self.freshness().trouble = None;
        Ok(())
    }
}
