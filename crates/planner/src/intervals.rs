//! The intervals of one stream that are being indexed.
//!
//! An interval runs from where the one before it ends up to some cut. It is indexed one block after
//! another, as each block's end is known only once it was read. In a file there is one interval at a
//! time, because a byte offset may lie in the middle of a record. In Kafka every offset starts a
//! record, so several intervals are indexed at once, each by another collector, and a long one is
//! split. Blocks that come in ahead of their turn wait here, and leave in the order of the stream.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use etg_core::{IndexOutcome, IndexRequest, IndexedBlock, Stop};
use etg_stream::{Cursor, Interval, StreamEnd};

use super::pace::Pace;

/// How soon an interval behind an open transaction is tried again.
const TRANSACTION_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The length of a partition's first interval, which shows how many bytes an offset stands for.
const SAMPLE_OFFSETS: u64 = 64;

#[derive(Debug)]
struct Work {
    /// What is left of the interval.
    rest: Interval,
    turn: u64,
    state: State,
    /// Its blocks so far, while an earlier interval is unfinished.
    blocks: Vec<IndexedBlock>,
    /// It was begun before the interval in front of it was done, and so without that one's last cursor.
    is_unchecked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// Its next block can be requested from this time on.
    Ready(Instant),
    /// A request is under way, with so many bytes set aside for its error spans.
    Requested(usize),
    Done,
}

/// The unfinished intervals of one stream, and how to size the next.
#[derive(Debug)]
pub struct Intervals {
    works: VecDeque<Work>,
    /// Everything up to this end has left in blocks, but for an incomplete last line.
    pub covered: StreamEnd,
    turn: u64,
    /// How much was indexed in this turn, and in all.
    turn_bytes: u64,
    total_bytes: u64,
    /// The offsets and the bytes of the last block that had any.
    density: Option<(u64, u64)>,
    /// How many offsets without a record have come in since that block, as compaction and aborted transactions leave them.
    empty_offsets: u64,
    /// The memory that the next block's error spans are likely to need, with room to spare.
    error_bytes: usize,
}

impl Intervals {
    /// For a stream that is indexed up to `cursor`, with `total_bytes` before that.
    pub fn new(cursor: Cursor, total_bytes: u64, pace: &Pace) -> Self {
        Self {
            works: VecDeque::new(),
            // A record that the cursor lies within is not covered yet.
            covered: StreamEnd { offset: cursor.offset, is_final: cursor.has_ended() },
            turn: total_bytes / pace.turn_bytes,
            turn_bytes: 0,
            total_bytes,
            density: None,
            empty_offsets: 0,
            error_bytes: 0,
        }
    }

    pub fn count(&self) -> usize {
        self.works.len()
    }

    /// Whether a request is under way.
    pub fn is_requested(&self) -> bool {
        self.works.iter().any(|work| matches!(work.state, State::Requested(_)))
    }

    /// Where the next interval will start.
    pub fn issued(&self) -> StreamEnd {
        self.works.back().map_or(self.covered, |work| work.rest.until)
    }

    /// Whether another interval can be given a sensible length before the present ones are done.
    pub fn has_sample(&self) -> bool {
        self.density.is_some()
    }

    /// Where the next interval should end on the way to `target`, in a stream that can be split at
    /// any offset. Each split costs a Kafka batch that is fetched twice, so intervals are long.
    pub fn split_towards(&self, target: StreamEnd, pace: &Pace) -> StreamEnd {
        let offsets = self.density.map_or(SAMPLE_OFFSETS, |(offsets, bytes)| {
            (pace.turn_bytes.saturating_mul(offsets) / bytes).max(1)
        });
        // Intervals that find no record grow, or a large record would make each offset behind it cost a fetch.
        let offsets = offsets.max(self.empty_offsets);
        let is_long = target.offset - self.issued().offset > offsets.saturating_add(offsets / 2);
        if is_long { StreamEnd::at(self.issued().offset + offsets) } else { target }
    }

    /// Adds an interval, which must start at [`Self::issued`].
    pub fn push(&mut self, interval: Interval, now: Instant) {
        let is_unchecked = !self.works.is_empty();
        self.turn += u64::from(is_unchecked);
        let (turn, state) = (self.turn, State::Ready(now));
        self.works.push_back(Work {
            rest: interval,
            turn,
            state,
            blocks: Vec::new(),
            is_unchecked,
        });
    }

    /// Adds the only `interval` of a slot, behind an empty one which checks that the segment before it is not lost or replaced.
    pub fn push_with_check(&mut self, interval: Interval, now: Instant) {
        for rest in [Interval { until: self.covered, ..interval }, interval] {
            let (turn, state, blocks) = (self.turn, State::Ready(now), Vec::new());
            self.works.push_back(Work { rest, turn, state, blocks, is_unchecked: false });
        }
    }

    /// The earliest time after `now` at which a request becomes possible.
    pub fn next_retry(&self, now: Instant) -> Option<Instant> {
        match self.works.front()?.state {
            State::Ready(at) if at > now => Some(at),
            _ => None,
        }
    }

    /// The next request, if one is possible and `reserve` grants the memory for its error spans.
    pub fn next_request(
        &mut self,
        now: Instant,
        pace: &Pace,
        error_bytes_min: usize,
        reserve: impl FnOnce(usize) -> bool,
    ) -> Option<IndexRequest> {
        let bytes_max = self.scaled(pace.block_bytes as u64) as usize;
        // Whatever lies beyond an open transaction cannot be read either.
        let is_ready = |work: &&mut Work| matches!(work.state, State::Ready(_));
        let work = self.works.iter_mut().find(is_ready)?;
        let error_bytes_max = self.error_bytes.max(error_bytes_min);
        if matches!(work.state, State::Ready(at) if at > now) || !reserve(error_bytes_max) {
            return None;
        }
        work.state = State::Requested(error_bytes_max);
        Some(IndexRequest { interval: work.rest, bytes_max, error_bytes_max, turn: work.turn })
    }

    /// The first blocks and turns of a stream are short, so that all its collectors get a share.
    fn scaled(&self, bytes: u64) -> u64 {
        (self.total_bytes / 4).clamp(bytes.div_ceil(64), bytes)
    }

    /// The memory for error spans that the next request needs, as far as that is known.
    pub fn error_bytes_needed(&self) -> usize {
        self.error_bytes
    }

    /// The most memory for error spans that any request under way was given.
    pub fn error_bytes_requested(&self) -> usize {
        let reserved = |work: &Work| if let State::Requested(it) = work.state { it } else { 0 };
        self.works.iter().map(reserved).max().unwrap_or(0)
    }

    /// The memory for error spans that this stream has set aside or is holding.
    pub fn error_bytes_held(&self) -> usize {
        let held = self.works.iter().map(|work| {
            let reserved = if let State::Requested(bytes) = work.state { bytes } else { 0 };
            reserved + work.blocks.iter().map(|block| block.errors.bytes()).sum::<usize>()
        });
        held.sum()
    }

    /// Takes in the outcome of the request for `interval`.
    pub fn on_outcome(
        &mut self,
        now: Instant,
        interval: Interval,
        outcome: IndexOutcome,
        pace: &Pace,
    ) {
        let place = self.works.iter().position(|work| work.rest == interval);
        let place = place.expect("an outcome answers a request");
        let (block, state) = match outcome {
            IndexOutcome::Block(block, Stop::Full) => (Some(block), State::Ready(now)),
            IndexOutcome::Block(block, Stop::IntervalEnd) => (Some(block), State::Done),
            IndexOutcome::Block(block, Stop::OpenTransaction) => {
                (Some(block), State::Ready(now + TRANSACTION_POLL_INTERVAL))
            }
            IndexOutcome::TooManyErrors(bytes) => {
                // A block ends once it has used half of its allowance.
                self.error_bytes = bytes.saturating_mul(2);
                (None, State::Ready(now))
            }
            IndexOutcome::Deferred => (None, State::Ready(now)),
            IndexOutcome::BeyondEnd => {
                self.works.remove(place);
                return;
            }
        };
        self.works[place].state = state;
        let Some(indexed) = block else { return };
        let (block, error_bytes) = (indexed.block, indexed.errors.bytes());
        self.error_bytes = (4 * error_bytes).min(pace.error_bytes_max / 4);
        let offsets = block.end.offset - block.start.offset;
        match block.counts.bytes {
            0 => self.empty_offsets = self.empty_offsets.saturating_add(offsets),
            bytes => (self.density, self.empty_offsets) = (Some((offsets.max(1), bytes)), 0),
        }
        self.turn_bytes += block.counts.bytes;
        self.total_bytes += block.counts.bytes;
        if self.turn_bytes >= self.scaled(pace.turn_bytes).min(self.total_bytes / 5).max(1) {
            (self.turn, self.turn_bytes) = (self.turn + 1, 0);
            self.works[place].turn = self.turn;
        }
        self.works[place].rest.from = block.end;
        self.works[place].blocks.push(indexed);
    }

    /// Whether the next blocks of a slot may follow `cursor`. If they have another writer, and nobody has checked that cursor,
    /// their interval is begun again from there.
    pub fn check_handover(&mut self, cursor: Cursor, now: Instant) -> bool {
        let Some(first) = self.works.front_mut().filter(|it| it.is_unchecked) else { return true };
        let Some(block) = first.blocks.first() else { return true };
        let is_same = [0, block.block.end.check].contains(&cursor.check);
        if !matches!(first.state, State::Requested(_)) && !is_same {
            (first.rest.from, first.state, first.blocks) = (cursor, State::Ready(now), Vec::new());
        }
        first.is_unchecked = !is_same && !first.blocks.is_empty();
        is_same
    }

    /// Takes the blocks that follow [`Self::covered`], with the end of their interval, and advances
    /// `covered`. Call it until it returns `None`.
    pub fn take_blocks(&mut self) -> Option<(Vec<IndexedBlock>, StreamEnd)> {
        let first = self.works.front_mut()?;
        let (blocks, Interval { from, until, .. }) =
            (std::mem::take(&mut first.blocks), first.rest);
        if first.state == State::Done {
            self.works.pop_front();
            self.covered = until;
        } else if blocks.is_empty() {
            return None;
        } else {
            self.covered = self.covered.max(StreamEnd::at(from.offset));
        }
        Some((blocks, until))
    }
}
