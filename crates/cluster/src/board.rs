//! Where the planner pins up how far it has got, for whoever watches. The work never reads it.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};

use etg_core::{
    Block, Cursor, Front, OutputCounts, PartSummary, Plan, Position, Shard, Slice, StreamId,
    TraceId, WindowId,
};
use tokio::time::Instant;

use crate::Assembler;
use crate::dispatch::ScanOrder;
use crate::protocol::{CallError, wire};

/// What one assembler's planner has done and is waiting for.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    /// Whether it is on duty.
    pub is_planning: bool,
    /// How often it has started from the newest plan. Positions may step back when this changes.
    pub term: u64,
    /// Empty until it has read the newest plan.
    pub streams: Vec<StreamProgress>,
    /// The windows that have a plan.
    pub windows_planned: u64,
    /// Those of them that are not yet output, oldest first.
    pub unfinished: VecDeque<OpenWindow>,
    /// The last step that failed and is being tried again.
    pub failure: Option<Failure>,
    /// All output so far.
    pub output: OutputCounts,
}

/// How far one stream has got.
#[derive(Clone, Copy, Debug, Default)]
pub struct StreamProgress {
    /// Every error span before this is output, with its trace.
    pub output: Position,
    /// A cursor at or before `output`.
    pub settled: Cursor,
    /// How far it was read.
    pub scanned: Cursor,
    /// All that entered it before this was read.
    pub caught_up_at: Option<Instant>,
    /// Since when a scan has been awaited.
    pub asked_at: Option<Instant>,
    /// An open transaction hides its newer records.
    pub is_held_back: bool,
}

/// A window with a plan, that is not yet output.
#[derive(Clone, Debug)]
pub struct OpenWindow {
    /// Which.
    pub window: WindowId,
    /// When this planner made or found its plan.
    pub since: Instant,
    end: Front,
    has_all_parts: bool,
}

/// A step that failed.
#[derive(Clone, Debug)]
pub struct Failure {
    /// As another node or the store put it.
    pub reason: String,
    /// When it last failed.
    pub at: Instant,
}

#[derive(Default)]
pub(crate) struct Board {
    progress: Mutex<Progress>,
    /// For each stream, the blocks from `settled` to `scanned`.
    blocks: Mutex<Vec<VecDeque<Block>>>,
}

/// The planner is on duty until this is dropped.
pub(crate) struct Term<'a>(&'a Board);

impl Drop for Term<'_> {
    fn drop(&mut self) {
        let mut progress = self.0.progress();
        (progress.is_planning, progress.failure) = (false, None);
        progress.streams.clear();
        progress.unfinished.clear();
        self.0.blocks.lock().unwrap().clear();
    }
}

impl Board {
    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().unwrap()
    }

    pub fn begin_term(&self) -> Term<'_> {
        let mut progress = self.progress();
        (progress.is_planning, progress.term) = (true, progress.term + 1);
        Term(self)
    }

    pub fn note_streams(&self, count: usize) {
        let mut progress = self.progress();
        let count = count.max(progress.streams.len());
        progress.streams.resize(count, StreamProgress::default());
        self.blocks.lock().unwrap().resize(count, VecDeque::new());
    }

    /// Takes in a plan that the term starts from, with all its blocks listed. The oldest comes first.
    pub fn note_adopted(&self, plan: &Plan) {
        self.note_streams(plan.streams.len());
        let is_oldest = self.progress().unfinished.is_empty();
        for (index, stream) in plan.streams.iter().enumerate() {
            if is_oldest {
                self.progress().streams[index].output = stream.own.start;
            }
            stream.blocks.iter().for_each(|block| self.note_block(index, block));
        }
        self.note_plan(plan);
    }

    pub fn note_asking(&self, stream: StreamId, at: Instant) {
        self.progress().streams[stream.index()].asked_at = Some(at);
    }

    pub fn note_scanned(&self, order: &ScanOrder, end: Cursor, scanned: &wire::Scanned) {
        self.note_block(order.stream.index(), &Block { end, ..order.block });
        let stream = &mut self.progress().streams[order.stream.index()];
        let asked_at = stream.asked_at.take();
        stream.is_held_back = scanned.is_held_back;
        if scanned.caught_up && order.until.is_none() && !scanned.is_held_back {
            stream.caught_up_at = asked_at;
        }
    }

    fn note_block(&self, stream: usize, block: &Block) {
        let progress = &mut self.progress().streams[stream];
        let blocks = &mut self.blocks.lock().unwrap()[stream];
        match blocks.back_mut() {
            Some(last) if last.start.offset == block.start.offset => last.end = block.end,
            Some(last) if block.start.offset < last.end.offset => return,
            _ => blocks.push_back(*block),
        }
        while blocks.len() > 1 && blocks[0].end.position <= progress.output {
            blocks.pop_front();
        }
        (progress.settled, progress.scanned) = (blocks[0].start, block.end);
    }

    pub fn note_plan(&self, plan: &Plan) {
        let end = plan.streams.iter().map(|stream| stream.own.end).collect();
        let (window, since, mut progress) = (plan.window, Instant::now(), self.progress());
        progress.unfinished.push_back(OpenWindow { window, since, end, has_all_parts: false });
        progress.windows_planned = window.0.saturating_add(1);
    }

    pub fn record_output(&self, output: OutputCounts) {
        self.progress().output = output;
    }

    /// Readers take windows in order, so one is output only once all before it are.
    pub fn note_finished(&self, window: WindowId, part_summaries: &[PartSummary]) {
        let Progress { streams, unfinished, output, .. } = &mut *self.progress();
        *output = output.plus(part_summaries);
        unfinished.iter_mut().for_each(|open| open.has_all_parts |= open.window == window);
        while let Some(output) = unfinished.pop_front_if(|open| open.has_all_parts) {
            streams.iter_mut().zip(output.end).for_each(|(stream, end)| stream.output = end);
        }
    }

    pub fn note_failure(&self, reason: &str) {
        self.progress().failure = Some(Failure { reason: reason.into(), at: Instant::now() });
    }
}

impl Assembler {
    /// Where its planner stands.
    pub fn progress(&self) -> Progress {
        self.board.progress().clone()
    }

    /// Whether its planner has been waiting for a scan or for the store for too long.
    pub fn is_stuck(&self) -> bool {
        self.pulse.is_stuck(self.collectors.members().peers.patience())
    }

    /// The collectors that it asks last, as it found them slow or silent.
    pub fn avoided_collectors(&self) -> Vec<usize> {
        self.collectors.members().peers.suspects()
    }

    /// How long `stream` is, in bytes or in a topic's offsets, if a collector tells in time.
    pub async fn measure(&self, stream: StreamId) -> Option<u64> {
        self.collectors.glance_at(stream).await
    }

    /// The traces with an error span in `stream` that was read but is not output, before `end`.
    /// Only a planner on duty knows of any.
    pub async fn waiting_errors(
        &self,
        stream: StreamId,
        end: Position,
    ) -> Result<Vec<TraceId>, CallError> {
        let Some(start) = self.board.progress().streams.get(stream.index()).map(|s| s.output)
        else {
            return Err(CallError::Unable("this assembler is not planning".into()));
        };
        let mut blocks = Vec::from(self.board.blocks.lock().unwrap()[stream.index()].clone());
        blocks.retain(|block| block.errors() > 0 && block.overlap(&(start..end)).is_some());
        let (mut ids, all) = (Vec::new(), Shard::new(0, 1).expect("one shard is a shard"));
        for block in blocks {
            let slice = Slice { stream, blocks: vec![block], positions: start..end };
            let listed = self.collectors.list_errors(&slice, all, start).await?;
            ids.extend(TraceId::unpack(&listed.owned)?);
        }
        Ok(ids)
    }
}
