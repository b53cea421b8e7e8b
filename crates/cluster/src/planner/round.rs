//! One round: every stream is scanned to its present end or a sighted one, or as far as is useful.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use etg_core::{Block, Cursor, DecodeError, Format, Front, Frontier, Position, StreamId};
use futures::TryFutureExt;
use futures::future::try_join_all;
use tokio::time::Instant;
use tracing::{info, warn};

use super::lookout::Sighting;
use super::{Halt, Planner};
use crate::Assembler;
use crate::dispatch::ScanOrder;
use crate::plausible;
use crate::protocol::{CallError, decode_cursor, wire};

/// A collector whose copy of a stream has stopped growing takes the stream for silent. So after this
/// many rounds without news, one of the next few collectors is asked instead.
const SECOND_OPINION_ROUNDS: usize = 4;
const SECOND_OPINIONS: usize = 3;

/// What a round found, besides new lines. Each flag is set if it holds of any stream.
#[derive(Clone, Copy, Default)]
pub struct Findings {
    /// A collector is short of memory.
    pub is_crowded: bool,
    /// The scan stopped at its stop, before the end that it was to reach.
    pub has_more: bool,
    /// An open transaction hides the stream's newer records.
    pub is_held_back: bool,
    /// At first no collector could read the stream.
    pub was_unreadable: bool,
}

pub struct Rounds<'a> {
    planner: &'a Planner,
    /// For each stream, how many rounds in a row have found nothing new.
    silent_rounds: Vec<usize>,
}

impl<'a> Rounds<'a> {
    pub fn new(planner: &'a Planner) -> Self {
        Self { planner, silent_rounds: Vec::new() }
    }

    /// Scans each stream to its end in `goal`, or else to its present end. It goes no further than
    /// the position that `stop` makes of how far the stream was scanned. Also returns where each
    /// ended with what open transactions hid.
    pub async fn run(
        &mut self,
        frontier: &mut Frontier,
        goal: Option<&Sighting>,
        stop: impl Fn(Position) -> Position,
        needed_from: &Front,
    ) -> Result<(Findings, Vec<u64>), Halt> {
        self.take_in(frontier, goal.map_or(0, |goal| goal.written.len()));
        let before: Vec<Cursor> = frontier.scanned().copied().collect();
        self.silent_rounds.resize(before.len(), 0);
        let streams = (0..).map(StreamId).zip(frontier.blocks_mut()).zip(&before);
        let scans = streams.map(|((id, blocks), before)| {
            let until = goal.map(|goal| goal.end(id));
            self.scan_stream(id, blocks, until, stop(before.position), needed_from)
        });
        // In every round: a cut that missed a new stream would prove nothing.
        let (scanned, mut count) = futures::try_join!(try_join_all(scans), self.count_streams())?;
        let (found, written): (Vec<_>, _) = scanned.into_iter().unzip();
        for (index, now) in frontier.scanned().enumerate() {
            let is_silent = *now == before[index] && !found[index].has_more;
            self.silent_rounds[index] = if is_silent { self.silent_rounds[index] + 1 } else { 0 };
        }
        if frontier.has_ended() {
            // The end is for good, and a partition may have been added while scans were held up.
            count = self.count_streams().await?;
        }
        let has_new_streams = self.take_in(frontier, count);
        let found = Findings {
            is_crowded: found.iter().any(|found| found.is_crowded),
            has_more: has_new_streams || found.iter().any(|found| found.has_more),
            is_held_back: found.iter().any(|found| found.is_held_back),
            was_unreadable: found.iter().any(|found| found.was_unreadable),
        };
        Ok((found, written))
    }

    async fn count_streams(&self) -> Result<usize, Halt> {
        let Assembler { manifest, pulse, .. } = &*self.planner.assembler;
        match manifest.topic {
            Some(_) => pulse.during(self.planner.count_streams()).await,
            None => Ok(manifest.streams.len()),
        }
    }

    /// Sees that `frontier` has `count` streams at least. Returns whether any of them is new.
    fn take_in(&self, frontier: &mut Frontier, count: usize) -> bool {
        let known = frontier.scanned().len();
        if count > known {
            info!("there are {count} streams now, {} of them new", count - known);
            frontier.grow_to(count);
        }
        self.planner.assembler.board.note_streams(count.max(known));
        count > known
    }

    /// How many of a stream's collectors to pass over in this round, for a second opinion.
    fn passed_over(&self, stream: StreamId) -> usize {
        // No collector has a copy of a topic.
        let is_topic = self.planner.assembler.manifest.topic.is_some();
        let rounds = if is_topic { 0 } else { self.silent_rounds[stream.index()] };
        match (rounds / SECOND_OPINION_ROUNDS, rounds % SECOND_OPINION_ROUNDS) {
            (opinion @ 1.., 0) => 1 + (opinion - 1) % SECOND_OPINIONS,
            _ => 0,
        }
    }

    async fn scan_stream(
        &self,
        stream: StreamId,
        blocks: &mut Vec<Block>,
        until: Option<u64>,
        stop: Position,
        needed_from: &Front,
    ) -> Result<(Findings, u64), Halt> {
        let Planner { pace, assembler, .. } = self.planner;
        let mut found = Findings::default();
        loop {
            let block = blocks.last_mut().expect("a stream has a block");
            if block.end.has_ended() || block.end.position >= stop {
                return Ok((Findings { has_more: !block.end.has_ended(), ..found }, 0));
            }
            let (bytes_max, passed_over) =
                (pace.block_bytes_at(block.start.offset), self.passed_over(stream));
            let order =
                ScanOrder { stream, block: *block, bytes_max, until, needed_from, passed_over };
            assembler.board.note_asking(stream, Instant::now());
            let has_failed = AtomicBool::new(false);
            let attempt = || self.scan(&order).inspect_err(|_| has_failed.store(true, Relaxed));
            let scan = self.planner.persist(attempt);
            let (end, scanned) = assembler.pulse.during(scan).await?;
            self.report(stream, &scanned, &end);
            found.was_unreadable |= has_failed.load(Relaxed);
            found.is_crowded |= scanned.is_crowded;
            found.is_held_back |= scanned.is_held_back;
            block.end = end;
            assembler.board.note_scanned(&order, end, &scanned);
            // Closed at half its size, or nearly every round would need two scans.
            let is_full = !scanned.caught_up || block.bytes() >= bytes_max as u64 / 2;
            // A block is read again from its start, which a topic does not keep for ever.
            let is_old = assembler.manifest.topic.is_some()
                && needed_from.get(stream.index()).is_some_and(|&from| block.start.position < from);
            if !end.has_ended() && (is_full || is_old) {
                let next = pace.block_after(block);
                blocks.push(next);
            }
            if scanned.caught_up {
                return Ok((found, scanned.written));
            }
        }
    }

    async fn scan(&self, order: &ScanOrder<'_>) -> Result<(Cursor, wire::Scanned), CallError> {
        let scanned = self.planner.assembler.collectors.scan(order).await?;
        let (block, end) = (order.block, decode_cursor(scanned.end)?);
        let growth = Block { start: block.end, end, ..block };
        if !plausible::block(&growth) || !plausible::block(&Block { end, ..block }) {
            return Err(DecodeError("scan").into());
        }
        Ok((end, scanned))
    }

    fn report(&self, stream: StreamId, scanned: &wire::Scanned, end: &Cursor) {
        let Planner { assembler, malformed_reports, reminders, .. } = self.planner;
        let name = || assembler.manifest.stream_name(stream);
        let unit = if assembler.manifest.input == Format::Lines { "line" } else { "record" };
        for line in scanned.malformed.iter().take_while(|_| malformed_reports.allows()) {
            warn!(
                stream = name(),
                position = line.position,
                "malformed {unit} in stream {} at position {}: {} ({} in this stream so far)",
                name(),
                line.position,
                line.defect,
                end.malformed
            );
        }
        if scanned.is_held_back && reminders.allows() {
            warn!(
                stream = name(),
                "traces are waiting: a producer's open transaction holds back stream {}",
                name()
            );
        }
    }
}
