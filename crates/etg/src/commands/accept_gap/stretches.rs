//! Indexes again what lost plans had listed, as far as unfinished windows need it and the streams have it.
//!
//! Where the old blocks ended, and when each entered, is lost with the plans. So every guess errs on the side of waiting
//! for longer and reading more: a new block has the latest time and the highest positions that it can have had.
//!
//! A short log drops the errors of held traces, whose rows the parts then have. A blank lists those errors again, so that
//! the table makes such a row and restores its spans.

use std::ops::Range;

use anyhow::{Context, Result, bail};
use etg_core::{Block, BlockEntry, Gap, Gaps, IndexedBlock, Plan, RestartPoint, WindowId};
use etg_kafka::Edge;
use etg_log::Log;
use etg_recovery::{RebuildError, Repair};
use etg_source::Truncated;
use etg_span::Format;
use etg_store::{LostRun, StoredPlan, Stretch};
use etg_stream::{Cursor, Interval, Offset, Position, StreamEnd, StreamId};

use super::Search;
use crate::commands::repair;
use crate::flags::{EndFlags, Source, log_location};

/// What a stand-in lists.
#[derive(Default)]
pub(super) struct Listed {
    /// They cover all stretches.
    pub blocks: Vec<BlockEntry>,
    /// What is needed, and must become a gap.
    pub lost: Vec<(StreamId, Range<Offset>)>,
}

impl Search {
    /// The blocks for `run`, which is `needed_by` that plan of the oldest unfinished window, if by any.
    pub(super) async fn list_again(
        &self,
        run: &LostRun,
        needed_by: Option<&StoredPlan>,
    ) -> Result<Listed> {
        let (Self { args, store, manifest, .. }, mut listed) = (self, Listed::default());
        let Some(oldest) = needed_by else {
            listed.blocks.extend(run.stretches.iter().flat_map(|it| it.blanks()));
            return Ok(listed);
        };
        let mut unfinished = vec![oldest.clone()];
        let latest = store.latest_window().await?.unwrap_or_default();
        for window in (oldest.window.0 + 1..=latest.0).map(WindowId) {
            unfinished.push(store.existing_plan(window).await?);
        }
        let (location, end) = (&args.store.location, EndFlags::default());
        let source =
            args.streams.open(location, manifest, &end, repair::MEMORY_BYTES_PER_ROLE).await?;
        // The next block may begin in the middle of a segment or a record.
        let ends = run.stretches.iter().map(|it| (it.stream, it.until.1)).collect();
        let assembler =
            &repair::assembler_of(Box::new(Truncated { source, ends }), store, manifest).await?;
        let repair = Repair { assembler, trusts_streams: false };
        let accepted = store.gaps(manifest).await?;
        let accepted = accepted.in_force().map(|it| it.1.clone()).filter(|it| !it.is_provisional);
        let accepted = Gaps(accepted.collect());
        // With a reach in lines, every position must be exact, so a stretch is listed as a whole or not at all.
        let holes = match oldest.table {
            Some(_) => Gaps([accepted.0.clone(), vec![self.missing(run).await?]].concat()),
            None => Gaps::default(),
        };
        let can_have_gaps = oldest.table.is_some() || manifest.has_record_offsets();
        for &stretch in &run.stretches {
            let (stream, needed_from) =
                (stretch.stream, oldest.streams[stretch.stream.index()].needed_from);
            let [_, needed] = stretch.split(needed_from);
            let placed = async {
                let mut blocks =
                    self.index_around(&holes, needed, (repair, run, &unfinished)).await?;
                let mut unmeasured = holes.within(stream, needed.offsets());
                if manifest.topic.is_some() && manifest.input == Format::Lines {
                    // Kafka deletes only the start of a partition, so it still has the other holes.
                    for hole in unmeasured.extract_if(.., |it| it.start > needed.from.1.offset) {
                        blocks.extend(measure(hole, needed, repair, &run.next).await?);
                    }
                    blocks.sort_by_key(|it| it.block.start.offset);
                }
                self.place(blocks, (stretch, needed), unmeasured.into_iter().next(), oldest)
            };
            let (mut blocks, lost) = match placed.await {
                Ok(blocks) => (blocks, holes.within(stream, needed.offsets())),
                Err(reason) if !reason.is_lasting() || !can_have_gaps => {
                    bail!("cannot list the blocks of that plan again: {reason}")
                }
                Err(_) => {
                    self.check_files().await?;
                    (stretch.blanks().collect(), vec![stretch.offsets()])
                }
            };
            blocks.iter_mut().for_each(|block| narrow_times(block, &unfinished));
            listed.blocks.extend(blocks);
            let lost = lost.into_iter().flat_map(|range| accepted.outside(stream, range));
            listed.lost.extend(lost.map(|range| (stream, range)));
        }
        if run.may_list_pending_errors(oldest) {
            let mut held = repair.saved_traces(&run.windows, oldest).await?;
            let errors = listed.blocks.iter().flat_map(|it| it.indexed.errors.iter());
            errors.for_each(|error| _ = held.remove(&error.trace_id()));
            let is_usable = |it: &&mut BlockEntry| it.is_blank() && is_dropped(it, oldest);
            if let Some(blank) = listed.blocks.iter_mut().find(is_usable) {
                // No earlier gap has taken these errors.
                blank.indexed.block.start = blank.indexed.block.end;
                blank.list_errors_of(held);
            }
        }
        Ok(listed)
    }

    /// What the log or the topic no longer has.
    async fn missing(&self, run: &LostRun) -> Result<Gap> {
        let Self { args, manifest, .. } = self;
        let mut lost = Vec::new();
        match (&args.streams.source, manifest.log) {
            (source, Some(_)) => {
                let log = Log::open(&log_location(source.as_ref(), &args.store.location)?)?;
                let reached = Vec::from_iter(run.stretches.iter().map(|it| it.offsets().end));
                for (slot, damage) in (0..).map(StreamId).zip(log.find_damage(&reached).await?) {
                    let ranges = std::iter::once(0..damage.floor).chain(damage.lost);
                    lost.extend(ranges.map(|range| (slot, range)));
                }
            }
            (Some(Source::Topic(address)), None) => {
                let oldest =
                    args.streams.config.clients(address, manifest)?.offsets(Edge::Start).await;
                let oldest = oldest.with_context(|| format!("cannot read {address}"))?;
                lost.extend((0..).map(StreamId).zip(oldest.into_iter().map(|it| 0..it)));
            }
            _ => {}
        }
        lost.retain(|(_, range)| !range.is_empty());
        Ok(Gap { lost, ..Gap::default() })
    }

    /// Indexes all of `needed` but the `holes`. A block ends wherever one of the `unfinished` windows lets the stream be trimmed.
    async fn index_around(
        &self,
        holes: &Gaps,
        needed: Stretch,
        (repair, run, unfinished): (Repair<'_>, &LostRun, &[StoredPlan]),
    ) -> Result<Vec<IndexedBlock>, RebuildError> {
        let (stream, mut blocks) = (needed.stream, Vec::new());
        if needed.from.0 == needed.until.0 {
            return Ok(blocks);
        }
        let last = needed.until.1.end();
        for range in holes.outside(stream, needed.offsets()) {
            let is_first = range.start == needed.from.1.offset;
            let from = if is_first { needed.from.1 } else { Cursor::at(range.start) };
            let mut from = self.with_checksum(stream, from).await?;
            let cuts = unfinished.iter().map(|it| it.streams[stream.index()].needed_from.offset);
            // A last segment or record that is needed only in part must begin an interval, to be `Truncated`.
            let cuts = cuts.chain([needed.until.1.offset]);
            let mut ends = Vec::from_iter(cuts.filter(|&it| range.start < it && it < range.end));
            ends.dedup();
            for end in ends.into_iter().chain([range.end]) {
                let until = if end == last.offset { last } else { StreamEnd::at(end) };
                blocks
                    .extend(repair.index_again(Interval { stream, from, until }, &run.next).await?);
                from = blocks.last().map_or(from, |it| it.block.end);
            }
        }
        blocks.retain(|it| it.block.counts.positions > 0);
        Ok(blocks)
    }

    /// No plan has the checksum by which a collector recognises a file in the middle of a stretch.
    async fn with_checksum(
        &self,
        stream: StreamId,
        cursor: Cursor,
    ) -> Result<Cursor, RebuildError> {
        match self.files().ok().flatten().filter(|_| cursor.check == 0) {
            Some(files) => Ok(Cursor {
                check: files.inventory().await?.cursor_at(stream, cursor.offset)?.check,
                ..cursor
            }),
            None => Ok(cursor),
        }
    }

    /// Gives positions to the `blocks` of the `needed` end of a `stretch`, and fills the rest with blanks. Where it is unknown how
    /// many positions each of several holes has, the first `hole` gets them all.
    fn place(
        &self,
        blocks: Vec<IndexedBlock>,
        (stretch, needed): (Stretch, Stretch),
        mut hole: Option<Range<Offset>>,
        oldest: &StoredPlan,
    ) -> Result<Vec<BlockEntry>, RebuildError> {
        let found: u64 = blocks.iter().map(|it| it.block.counts.positions).sum();
        let expected = needed.until.0 - needed.from.0;
        // A block may have begun in the middle of a segment or a record, all of which is read now.
        let may_have_more = oldest.table.is_some() && self.manifest.has_record_offsets();
        if found < expected && hole.is_none()
            || found > expected && (!may_have_more || found > needed.until.0.0)
        {
            let name = self.manifest.stream_name(stretch.stream);
            return Err(RebuildError::InputIsGone(format!(
                "stream {name} is not what the store has read"
            )));
        }
        let mut first = needed.from.0.min(needed.until.0.back(found));
        let mut entries =
            Vec::from_iter(Stretch { until: (first, needed.from.1), ..stretch }.blanks());
        let mut blocks = blocks.into_iter().peekable();
        loop {
            let next = blocks.peek().map_or(Offset::MAX, |it| it.block.start.offset);
            if let Some(Range { start, end }) = hole.take_if(|it| it.start < next) {
                let from = (first, Cursor::at(start));
                first = first + expected.saturating_sub(found);
                entries
                    .extend(Stretch { from, until: (first, Cursor::at(end)), ..stretch }.blanks());
            }
            let Some(indexed) = blocks.next() else { return Ok(entries) };
            let entry = BlockEntry { indexed, first, entered: stretch.entered..stretch.entered };
            first = entry.positions().end;
            entries.push(entry);
        }
    }
}

/// Blanks with as many positions as `needed` has in a `hole` that can still be read. Only its position shows that a line was
/// output already, so those before the hole must get the ones that they had.
async fn measure(
    hole: Range<Offset>,
    needed: Stretch,
    repair: Repair<'_>,
    next: &Plan,
) -> Result<Vec<IndexedBlock>, RebuildError> {
    // A last record that is needed only in part must begin an interval, to be `Truncated`.
    let (middle, mut until) = (needed.until.1.offset.clamp(hole.start, hole.end), Position(0));
    for Range { start, end } in [hole.start..middle, middle..hole.end] {
        if start < end {
            let (stream, from) = (needed.stream, Cursor::at(start));
            let interval = Interval { stream, from, until: StreamEnd::at(end) };
            let blocks = repair.index_again(interval, next).await?;
            until = until + blocks.iter().map(|it| it.block.counts.positions).sum();
        }
    }
    let (from, until) = ((Position(0), Cursor::at(hole.start)), (until, Cursor::at(hole.end)));
    Ok(Stretch { from, until, ..needed }.blanks().map(|it| it.indexed).collect())
}

/// Whether neither the window of `plan` nor a later one reads `block`.
fn is_dropped(block: &BlockEntry, plan: &Plan) -> bool {
    let Block { stream, end, .. } = block.indexed.block;
    let RestartPoint { position, offset } = plan.streams[stream.index()].needed_from;
    block.ends_by(position) && end.offset <= offset
}

/// Corrects the times of a new `block` by what the plans of the `unfinished` windows say of its place.
fn narrow_times(block: &mut BlockEntry, unfinished: &[StoredPlan]) {
    let Some(table) = &unfinished[0].table else { return };
    let stream = block.indexed.block.stream;
    if let Some(plan) = unfinished.iter().find(|it| is_dropped(block, it)) {
        let by = block.entered.end.min(plan.reads_from.minus(1));
        block.entered = by..by;
    } else if !block.ends_by(unfinished[0].streams[stream.index()].owned.start) {
        block.entered.start = block.entered.start.min(table.owed_from);
    }
}
