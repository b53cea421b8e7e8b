//! Rounds of scans, which move the frontier until a window is due.
//!
//! Collectors read only when told to, so this is also where reading slows down: no stream is
//! scanned past what the next window could need, and none while too many windows are unfinished.

use std::time::Duration;

use etg_core::{Block, Cursor, Frontier, Garbled, Position, StreamId};
use futures::FutureExt;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep_until};
use tracing::{info, warn};

use super::unfinished::Unfinished;
use super::{Halt, Planner};
use crate::plausible;
use crate::protocol::{CallError, decode_cursor, wire};

/// When to first say that a stream is holding everything up. Then at doubling intervals.
const STALL_NOTICE: Duration = Duration::from_secs(5);
/// A collector whose copy of a stream has stopped growing takes the stream for silent. So after this
/// many rounds without news, one of the next few collectors is asked instead.
const SECOND_OPINION_ROUNDS: usize = 4;
const SECOND_OPINIONS: usize = 3;

pub struct Scanner<'a> {
    planner: &'a Planner,
    next_round: Instant,
    /// In the last round some collector was short of memory.
    is_crowded: bool,
    /// For each stream, how many rounds in a row have found nothing new.
    silent_rounds: Vec<usize>,
}

impl<'a> Scanner<'a> {
    pub fn new(planner: &'a Planner) -> Self {
        let silent_rounds = vec![0; planner.assembler.manifest.streams.len()];
        Self { planner, next_round: Instant::now(), is_crowded: false, silent_rounds }
    }

    /// Returns where the next window ends.
    pub async fn scan_until_due(
        &mut self,
        frontier: &mut Frontier,
        unfinished: &mut Unfinished<'_>,
    ) -> Result<Position, Halt> {
        let Planner { pace, assembler, .. } = self.planner;
        let (reach, streams) = (assembler.manifest.reach, assembler.manifest.streams.len() as u64);
        let (started, mut notice_after) = (Instant::now(), STALL_NOTICE);
        loop {
            // Where memory is short: one window at a time, as short as is worth its neighbours.
            let (others_max, lines_max) = match self.is_crowded {
                true => (0, reach.max(pace.window_lines_max / streams / 8)),
                false => (
                    pace.unfinished_max - 1,
                    reach.saturating_mul(2).max(pace.window_lines_max / streams),
                ),
            };
            unfinished.wait_until_at_most(others_max).await?;
            unfinished.meanwhile(sleep_until(self.next_round).map(Ok)).await?;
            let round_started = Instant::now();

            let end_max = frontier.start() + lines_max.max(1);
            let needed_from = unfinished.needed_from().unwrap_or(frontier.start().back(reach));
            let round = self.round(frontier, end_max + reach, needed_from);
            self.is_crowded = unfinished.meanwhile(round).await?;

            let end = frontier.provable_end().min(end_max);
            if end == end_max || frontier.has_ended() {
                return Ok(end);
            }
            self.next_round = round_started + pace.round_interval;
            let lines = end - frontier.start();
            if lines > 0 && (lines >= reach || started.elapsed() >= pace.short_window_interval) {
                return Ok(end);
            }
            if started.elapsed() >= notice_after {
                notice_after *= 2;
                self.name_awaited_stream(frontier);
            }
        }
    }

    /// Scans every stream to its present end or to `horizon`. Returns whether memory is short.
    async fn round(
        &mut self,
        frontier: &mut Frontier,
        horizon: Position,
        needed_from: Position,
    ) -> Result<bool, Halt> {
        let before: Vec<Cursor> = frontier.scanned().copied().collect();
        let streams = (0..).map(StreamId).zip(frontier.blocks_mut());
        let scans = streams.map(|(id, blocks)| self.scan_stream(id, blocks, horizon, needed_from));
        let is_crowded = try_join_all(scans).await?.contains(&true);
        for ((rounds, before), now) in
            self.silent_rounds.iter_mut().zip(before).zip(frontier.scanned())
        {
            *rounds = if *now == before && now.position < horizon { *rounds + 1 } else { 0 };
        }
        Ok(is_crowded)
    }

    /// How many of a stream's collectors to pass over in this round, for a second opinion.
    fn passed_over(&self, stream: StreamId) -> usize {
        let rounds = self.silent_rounds[stream.index()];
        match (rounds / SECOND_OPINION_ROUNDS, rounds % SECOND_OPINION_ROUNDS) {
            (opinion @ 1.., 0) => 1 + (opinion - 1) % SECOND_OPINIONS,
            _ => 0,
        }
    }

    async fn scan_stream(
        &self,
        stream: StreamId,
        blocks: &mut Vec<Block>,
        horizon: Position,
        needed_from: Position,
    ) -> Result<bool, Halt> {
        let Planner { pace, assembler, .. } = self.planner;
        let (passed_over, mut is_crowded) = (self.passed_over(stream), false);
        loop {
            let block = blocks.last_mut().expect("a stream has a block");
            if block.end.has_ended() || block.end.position >= horizon {
                return Ok(is_crowded);
            }
            let bytes_max = pace.block_bytes_at(block.start.offset);
            let scan = || async {
                let scanned = assembler
                    .collectors
                    .scan(stream, block, bytes_max, needed_from, passed_over)
                    .await?;
                let end = decode_cursor(scanned.end)?;
                let grown = Block { start: block.end, end, ..*block };
                if !plausible::block(&grown) || !plausible::block(&Block { end, ..*block }) {
                    return Err(CallError::from(Garbled("scan")));
                }
                Ok((end, scanned))
            };
            let (end, scanned) = assembler.pulse.during(self.planner.persist(scan)).await?;
            self.report_malformed(stream, &scanned.malformed, &end);
            is_crowded |= scanned.is_crowded;
            block.end = end;
            // Closed at half its size, or nearly every round would need two scans.
            if !end.has_ended() && (!scanned.caught_up || block.bytes() >= bytes_max as u64 / 2) {
                let next = pace.block_after(block);
                blocks.push(next);
            }
            if scanned.caught_up {
                return Ok(is_crowded);
            }
        }
    }

    fn report_malformed(&self, stream: StreamId, lines: &[wire::MalformedLine], end: &Cursor) {
        let name = &self.planner.assembler.manifest.streams[stream.index()];
        for line in lines.iter().take_while(|_| self.planner.malformed_reports.allows()) {
            warn!(
                "malformed line in stream {name} at position {}: {} ({} in this stream so far)",
                line.position, line.defect, end.malformed
            );
        }
    }

    fn name_awaited_stream(&self, frontier: &Frontier) {
        let manifest = &self.planner.assembler.manifest;
        let streams = manifest.streams.iter().zip(frontier.scanned());
        let growing = streams.filter(|(_, scanned)| !scanned.has_ended());
        if let Some((name, scanned)) = growing.min_by_key(|(_, scanned)| scanned.position) {
            info!(
                "waiting for stream {name}, silent or slow at {} lines: traces from position {} on \
                 are known to be whole once every stream is {} lines past them, or has ended",
                scanned.position,
                frontier.start(),
                manifest.reach,
            );
        }
    }
}
