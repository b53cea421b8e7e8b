//! Finds one trace in the streams. It reads them itself, so that the cluster's collectors are spared.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use anyhow::{Context, Result};
use etg_collector::CollectorLimits;
use etg_core::{Block, IndexRequest};
use etg_kafka::Edge;
use etg_lookback::{Gathering, RecentTrace};
use etg_source::{BlockReader, NewBlock, Stop, check_cursor};
use etg_span::{Format, Rule, Rules, TraceId};
use etg_status::StoredProgress;
use etg_store::{Location, Manifest, Store};
use etg_stream::{Cursor, Interval, Offset, StreamId};
use etg_trace::Decoder;
use indicatif::ProgressBar;

use super::display::HELD_BYTES_MAX;
use crate::flags::{EndFlags, Source, StreamsFlags};

const MEMORY_BYTES: u64 = 128 << 20;
/// A log of requests that has had more spans than this is not read whole, as the postings cover all that it keeps.
const READ_SPANS_MAX: u64 = 32 << 20;

/// What the streams hold of a trace.
#[derive(Default)]
pub struct TraceInStreams {
    /// Whether the start of a stream was deleted or given up, and so was not searched.
    pub is_trimmed: bool,
    pub spans: u64,
    /// Those spans.
    pub trace: Option<RecentTrace>,
    /// The lowest position of any of its spans.
    pub lowest: Option<u64>,
    /// Whether one of its spans lies before the output position of its stream.
    pub is_passed: bool,
    /// The position of its first error span in each stream that has one.
    pub errors: Vec<(StreamId, u64)>,
    /// The position up to which each stream was searched.
    pub ends: Vec<u64>,
}

/// What one stream holds of the trace, with positions counted from where the search began.
#[derive(Default)]
struct Matches {
    first_span: Option<u64>,
    first_error: Option<u64>,
    searched: u64,
}

struct Search<'a> {
    reader: &'a BlockReader,
    gathering: Gathering<'a>,
    rules: Rules,
    ids: &'a BTreeSet<TraceId>,
    bar: ProgressBar,
}

/// The spans of the trace `id` that the lookback has.
pub async fn in_lookback(
    flags: &StreamsFlags,
    (location, store, manifest): (&Location, &Store, &Manifest),
    id: TraceId,
) -> Result<Option<RecentTrace>> {
    let id = if manifest.input == Format::Lines { id } else { TraceId::new(id.value(), 32) };
    Ok(flags.open_lookback(location, store, manifest).await?.trace(id, HELD_BYTES_MAX).await?)
}

/// Looks in the lookback alone, which is quick. Returns `None` if it takes a reading of all streams to tell more.
pub async fn find_recent(
    flags: &StreamsFlags,
    (location, store, manifest): (&Location, &Store, &Manifest),
    id: TraceId,
    progress: &StoredProgress,
) -> Result<Option<TraceInStreams>> {
    if progress.has_ended {
        return Ok(None);
    }
    let Some(trace) = in_lookback(flags, (location, store, manifest), id).await? else {
        let spans = progress.streams.iter().map(|it| it.totals.spans).sum::<u64>();
        let is_conclusive = manifest.log.is_some() && spans > READ_SPANS_MAX;
        return Ok(is_conclusive.then(|| TraceInStreams { is_trimmed: true, ..Default::default() }));
    };
    let decoder = Decoder::new(manifest.input, Rules::new(&progress.settings.error_rules));
    let items = manifest.input.items(&trace.framed);
    let spans = items.clone().count() as u64;
    let is_healthy = decoder.trace(items).is_some_and(|it| it.errors() == 0);
    // An error from before the lookback would be in the store, unless that has lost some of its output.
    let is_trimmed =
        manifest.log.is_some() && progress.streams.iter().any(|it| it.needed_from.offset > 0);
    let has_all_output = store.low_watermark().await?.window.0 == 0 && !progress.has_given_up;
    let ends = progress.streams.iter().map(|it| it.totals.positions).collect();
    let found = TraceInStreams {
        is_trimmed,
        spans,
        trace: Some(trace),
        lowest: Some(0),
        ends,
        ..Default::default()
    };
    Ok((is_healthy && (is_trimmed || has_all_output)).then_some(found))
}

/// Reads all streams from their present start to their present end. `rules` say which spans are errors.
pub async fn find(
    flags: &StreamsFlags,
    (location, store, manifest): (&Location, &Store, &Manifest),
    ids: &BTreeSet<TraceId>,
    progress: &StoredProgress,
    rules: &[Rule],
) -> Result<TraceInStreams> {
    // A last line without its newline counts only if the cluster has counted it.
    let end = EndFlags { follow: !progress.has_ended, ..EndFlags::default() };
    let source = flags.open(location, manifest, &end, MEMORY_BYTES).await?;
    let limits = CollectorLimits::for_store(MEMORY_BYTES, manifest).reading;
    let reader = &BlockReader::new(source, manifest.input, manifest.secret(), limits);
    let positions = progress.streams.iter().map(|stream| stream.totals.positions).sum();
    let mut search = Search {
        reader,
        gathering: Gathering::new(reader, ids, HELD_BYTES_MAX),
        rules: Rules::new(rules),
        ids,
        bar: super::display::progress_bar("Looking in the streams", positions),
    };
    let (gaps, mut found) = (store.gaps(manifest).await?, TraceInStreams::default());
    for (id, planned) in (0..).map(StreamId).zip(&progress.streams) {
        let start = starts(flags, location, manifest).await?.get(id.index()).copied().unwrap_or(0);
        // The gap of a lost plan has taken nothing from a file.
        let lost = gaps.of(id).filter(|_| manifest.has_record_offsets());
        let start = lost.map(|lost| lost.end).fold(start, Ord::max);
        found.is_trimmed |= start > 0;
        let searched = search.read_stream(id, start, planned.indexed).await;
        let (matches, up_to_indexed) =
            searched.with_context(|| format!("stream {}", manifest.stream_name(id)))?;
        // After a gap, the search begins at a position that is not 0. The plan tells the position of
        // its cursor, from which we count back.
        let base = planned.totals.positions.saturating_sub(up_to_indexed);
        let first_span = matches.first_span.map(|position| base + position);
        found.lowest = found.lowest.into_iter().chain(first_span).min();
        found.is_passed |= first_span.is_some_and(|at| at < progress.output_until[id.index()].0);
        found.errors.extend(matches.first_error.map(|position| (id, base + position)));
        found.ends.push(base + matches.searched);
    }
    Ok(TraceInStreams {
        spans: search.gathering.spans(),
        trace: search.gathering.finish(),
        ..found
    })
}

/// The oldest offset that each stream still has. Files have all of theirs.
async fn starts(
    flags: &StreamsFlags,
    store: &Location,
    manifest: &Manifest,
) -> Result<Vec<Offset>> {
    Ok(match &flags.source {
        Some(Source::Topic(address)) => {
            flags.config.clients(address, manifest)?.offsets(Edge::Start).await?
        }
        _ if manifest.log.is_some() => {
            let extents = flags.open_log(store, manifest).await?.extents().await?;
            extents.iter().map(|extent| extent.start).collect()
        }
        _ => Vec::new(),
    })
}

impl Search<'_> {
    /// Searches `stream` from `start`. Also returns how many positions it found before `indexed`.
    async fn read_stream(
        &mut self,
        stream: StreamId,
        start: Offset,
        indexed: Cursor,
    ) -> Result<(Matches, u64)> {
        let (source, mut from) = (self.reader.source(), Cursor::at(start));
        let mut matches = Matches::default();
        if indexed.offset > start {
            check_cursor(source, stream, indexed).await?;
            from = self.read(Interval { stream, from, until: indexed.end() }, &mut matches).await?;
        }
        let up_to_indexed = matches.searched;
        let until = source.ends(&[stream]).await?.ends.remove(0)?;
        if !from.has_ended() && until > from.end() {
            self.read(Interval { stream, from, until }, &mut matches).await?;
        }
        Ok((matches, up_to_indexed))
    }

    /// Searches `interval` block by block, and returns the cursor at which it stopped.
    async fn read(&mut self, mut interval: Interval, matches: &mut Matches) -> Result<Cursor> {
        loop {
            let (bytes_max, error_bytes_max) = (Block::BYTES_MAX, Block::BYTES_MAX);
            let request = IndexRequest { interval, bytes_max, error_bytes_max, turn: 0 };
            let mut result = None;
            let take = |_, block| {
                result = Some(block);
                ControlFlow::Continue(())
            };
            self.reader.index(&[request], &self.rules, take).await;
            let block = result.expect("the first request is always answered")?;
            self.search_block(&block, matches).await?;
            interval.from = block.cached.block.end;
            if block.stop != Stop::Full {
                return Ok(interval.from);
            }
        }
    }

    async fn search_block(&mut self, block: &NewBlock, matches: &mut Matches) -> Result<()> {
        let (lines, start) = (block.cached.block.counts.positions, matches.searched);
        let position = |line: u32| start + u64::from(line);
        let first_span = self.gathering.add(&block.cached).await?.map(position);
        matches.first_span = matches.first_span.or(first_span);
        let error = block.errors.iter().find(|error| self.ids.contains(&error.trace_id()));
        matches.first_error = matches.first_error.or(error.map(|error| position(error.line)));
        matches.searched += lines;
        self.bar.inc(lines);
        Ok(())
    }
}
