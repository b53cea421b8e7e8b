//! How long windows and blocks are. None of it changes which traces are output.

use std::time::Duration;

use etg_core::{Block, Distance, Format, Frontier, Plan, StreamPlan};
use etg_store::Manifest;

/// Seven seconds of a stream of the sale. With the reach, that is about what its collectors keep.
const BACKLOG_TURNS: u64 = 8;
/// A guess at how many spans are output for each error span. Only speed depends on it.
const SPANS_PER_ERROR: u64 = 5;
/// A guess at the spans in a record, until one was read. The Collector's batches are this large.
const SPANS_PER_RECORD: u64 = 8192;

/// The planner's sizes and intervals.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// How often streams that have caught up are scanned.
    pub round_interval: Duration,
    /// A window shorter than the reach gathers far more than it owns, so it waits for up to this
    /// long to grow. With a reach in time, this is how often the streams are cut.
    pub short_window_interval: Duration,
    /// The spans that a window owns when catching up, over all streams.
    pub window_lines_max: u64,
    /// Reading stops while this many windows lack parts.
    pub unfinished_max: usize,
    /// A plan lists up to this many old blocks of a stream. For more it refers to earlier plans.
    pub listed_max: usize,
    /// The size of a block.
    pub block_bytes: usize,
    /// How much of a stream one collector reads before the next has its turn. The longer, the fewer
    /// collectors a window has to call.
    pub turn_bytes: u64,
    /// A shard decides on no more error spans than this, which bounds its memory for IDs.
    pub shard_errors: u64,
    /// A window gets a shard for about this much output, while there are assemblers to take them.
    pub shard_bytes: u64,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            round_interval: Duration::from_millis(200),
            short_window_interval: Duration::from_secs(1),
            window_lines_max: 4 << 20,
            unfinished_max: 4,
            listed_max: 16,
            block_bytes: etg_source::BLOCK_BYTES_MAX,
            turn_bytes: 32 << 20,
            shard_errors: 128 << 10,
            shard_bytes: 32 << 20,
        }
    }
}

/// On average so far, and at least one.
fn spans_per_position(frontier: &Frontier, input: Format) -> u64 {
    let spans = frontier.scanned().map(|cursor| cursor.spans).fold(0, u64::saturating_add);
    let positions = frontier.scanned().map(|cursor| cursor.position.0).fold(0, u64::saturating_add);
    match (input, positions) {
        (Format::Lines, _) => 1,
        (_, 0) => SPANS_PER_RECORD,
        _ => spans.div_ceil(positions).max(1),
    }
}

impl Pace {
    /// Whether a window owns more of a topic than collectors keep, as when no planner saw it come.
    /// Its spans must be fetched again, and to share that out or to do it twice makes it slower.
    pub(super) fn is_backlog(&self, plan: &Plan, manifest: &Manifest) -> bool {
        let mut own = plan.slices(|stream| stream.own.clone());
        manifest.topic.is_some() && own.any(|own| own.bytes() > BACKLOG_TURNS * self.turn_bytes)
    }

    /// Each shard calls every collector, so there are no more than time or memory calls for.
    pub(super) fn shards(&self, plan: &Plan, manifest: &Manifest, assemblers: usize) -> u32 {
        let own = || plan.slices(|stream| stream.own.clone());
        let output_bytes = own().filter(|own| own.errors_max() > 0).map(|own| {
            let spans = own.spans().min(own.errors_max() * SPANS_PER_ERROR);
            (own.bytes() / own.spans() * spans).max(1)
        });
        let for_time = output_bytes.sum::<u64>().div_ceil(self.shard_bytes);
        let may_have_late_spans = manifest.bounds.lookback.is_some()
            && plan.streams.iter().any(|stream| !stream.fresh().is_empty())
            && plan.slices(StreamPlan::behind).any(|behind| behind.errors_max() > 0);
        if for_time == 0 && !may_have_late_spans {
            return 0;
        }
        let errors = plan.errors_max();
        let sharers = if self.is_backlog(plan, manifest) { 1 } else { 8 * assemblers as u64 };
        for_time.min(sharers).clamp(errors.div_ceil(self.shard_errors), errors) as u32
    }

    /// How many lines of each stream one round may add to a window. Where memory is short, as few as
    /// are worth the window's neighbours.
    pub(super) fn round_lines(
        &self,
        frontier: &Frontier,
        input: Format,
        reach: Distance,
        is_crowded: bool,
    ) -> u64 {
        let share = self.window_lines_max / frontier.scanned().len() as u64;
        let (share, reach) =
            (share / spans_per_position(frontier, input), reach.lines.unwrap_or(0));
        if is_crowded { reach.max(share / 8) } else { reach.saturating_mul(2).max(share) }.max(1)
    }

    /// The empty block after `block`. A stream's first blocks each have a turn of their own.
    pub(super) fn block_after(&self, block: &Block) -> Block {
        let [start, end] = [block.start, block.end].map(|cursor| cursor.offset / self.turn_bytes);
        let is_same_turn = start == end && start >= 4;
        Block { turn: block.turn + u64::from(!is_same_turn), ..block.next() }
    }

    /// The first blocks of a stream are smaller, so that all collectors share even a short one.
    pub(super) fn block_bytes_at(&self, offset: u64) -> usize {
        (offset as usize / 4).clamp(self.block_bytes.div_ceil(64), self.block_bytes)
    }
}
