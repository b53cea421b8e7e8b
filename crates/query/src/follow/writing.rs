//! Takes the results of the pages in order, joins the traces that lie across pages, and appends them to the index.

use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use etg_store::{Checkpoint, StoredPlan};
use xxhash_rust::xxh3::xxh3_64;

use super::work::{Stop, Work};
use crate::app::{App, Source};
use crate::freshness::Freshness;
use crate::index::{Indexer, RowSource, Stretch, Writer, drop_given_up_parts};

/// To fetch a part costs about as much time as to index so many spans.
const PART_EFFORT: u64 = 1_000;

pub struct Writing<'a, 'b> {
    app: &'a App,
    source: &'a Source,
    writer: &'b Mutex<Writer<'a>>,
    stop: &'b Stop,
    indexer: Indexer<'a>,
    /// Where the next stretch starts.
    at: Checkpoint,
    /// The index has caught up once the late records before this row are merged.
    goal: Option<u64>,
}

impl<'a, 'b> Writing<'a, 'b> {
    pub fn new(
        app: &'a App,
        source: &'a Source,
        writer: &'b Mutex<Writer<'a>>,
        stop: &'b Stop,
    ) -> Self {
        let (indexer, at) =
            (Indexer::new(&source.index.common), writer.lock().unwrap().progress.checkpoint);
        Self { app, source, writer, stop, indexer, at, goal: None }
    }

    pub fn take(&mut self, work: Work) -> Result<()> {
        match work {
            Work::Page { plan, shard, section, yields } => {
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
            Work::Lead(seconds) => {
                self.writer.lock().unwrap().progress.lead_seconds = seconds as i64
            }
            Work::DropBelow(low_watermark) => {
                self.writer.lock().unwrap().drop_below(low_watermark)?
            }
            Work::DropGivenUp(windows) => {
                drop_given_up_parts(&self.source.index, self.writer, &windows)?
            }
            Work::DropSnapshots(below) => self.writer.lock().unwrap().drop_snapshots(below)?,
            Work::CaughtUp => self.set_goal(),
            Work::Complete { at, has_ended } => {
                self.set_goal();
                let rows = self.writer.lock().unwrap().progress.rows;
                let has_ended = has_ended && self.is_merged_below(rows);
                self.check_goal();
                let mut freshness = self.app.freshness.lock().unwrap();
                // What keeps late records from being merged is told for as long as it keeps the index from being ready.
                let trouble = freshness.trouble.take().filter(|_| !self.app.has_caught_up());
                *freshness =
                    Freshness { complete_at: Some(at), has_ended, trouble, ..<_>::default() };
            }
        }
        self.check_goal();
        Ok(())
    }

    fn set_goal(&mut self) {
        self.goal.get_or_insert(self.writer.lock().unwrap().progress.rows);
    }

    fn is_merged_below(&self, row: u64) -> bool {
        self.writer.lock().unwrap().progress.merged_below >= row
    }

    fn check_goal(&self) {
        if self.goal.is_some_and(|row| self.is_merged_below(row)) {
            self.app.mark_caught_up();
        }
    }

    fn add(&mut self, plan: &StoredPlan, shard: u32, stretch: Stretch) -> Result<()> {
        let Stretch { chunk, section_start, spans, pages, ends_part } = stretch;
        if spans == 0 {
            return Ok(());
        }
        while !self.source.index.has_room_for_segment() {
            self.stop.check()?;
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
        let mut writer = self.writer.lock().unwrap();
        if writer.progress.checkpoint.window != plan.window || writer.progress.plan_hash == 0 {
            writer.progress.plan_hash = plan.text_hash();
        }
        if let Some(failed) = chunk.head.last_failed {
            let hash =
                xxh3_64(plan.settings.analysis.policies.as_deref().unwrap_or_default().as_bytes());
            if writer.progress.policies_hash.replace(hash).is_some_and(|old| old != hash) {
                writer.progress.policies_changed = Some(failed);
            }
        }
        writer.progress.checkpoint = self.at;
        let effort = spans + if start.spans == 0 { PART_EFFORT } else { 0 };
        if writer.add(chunk, &source, effort)? && self.app.has_caught_up() {
            self.source.liveness.note_traces();
        }
        self.app.is_index_full.fetch_or(writer.make_room()?, Relaxed);
        self.app.freshness.lock().unwrap().trouble = None;
        Ok(())
    }
}
