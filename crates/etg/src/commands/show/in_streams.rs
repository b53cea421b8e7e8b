//! Finds one trace in the streams. It reads them itself, so that the cluster's collectors are spared.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use anyhow::{Context, Result};
use etg_collector::CollectorLimits;
use etg_core::{Block, IndexRequest};
use etg_index::{Filter, Frame, PendingFrame};
use etg_kafka::Edge;
use etg_source::{BlockReader, CachedBlock, NewBlock, Stop, check_cursor};
use etg_span::otlp::Facts;
use etg_span::{Format, Rule, Rules, TraceId};
use etg_status::StoredProgress;
use etg_store::{Location, Manifest, Store};
use etg_stream::{Cursor, Interval, Offset, StreamId};
use indicatif::ProgressBar;

use crate::flags::{EndFlags, Source, StreamsFlags};

const MEMORY_BYTES: u64 = 128 << 20;

/// What the streams hold of a trace.
#[derive(Default)]
pub struct TraceInStreams {
    /// Whether the start of a stream was deleted or given up, and so was not searched.
    pub is_trimmed: bool,
    pub spans: u64,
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
    spans: u64,
    first_span: Option<u64>,
    first_error: Option<u64>,
    searched: u64,
}

struct Search<'a> {
    reader: BlockReader,
    format: Format,
    rules: Rules,
    ids: &'a BTreeSet<TraceId>,
    filter: Filter,
    bar: ProgressBar,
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
    let secret = manifest.secret();
    let filter = Filter::encode(u32::BITS, ids.iter().map(|id| id.key(secret).fingerprint()));
    let positions = progress.streams.iter().map(|stream| stream.totals.positions).sum();
    let search = Search {
        reader: BlockReader::new(
            source,
            manifest.input,
            secret,
            CollectorLimits::for_store(MEMORY_BYTES, manifest).reading,
        ),
        format: manifest.input,
        rules: Rules::new(rules),
        ids,
        filter: Filter::decode(&filter)?,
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
        found.spans += matches.spans;
        found.lowest = found.lowest.into_iter().chain(first_span).min();
        found.is_passed |= first_span.is_some_and(|at| at < progress.output_until[id.index()].0);
        found.errors.extend(matches.first_error.map(|position| (id, base + position)));
        found.ends.push(base + matches.searched);
    }
    Ok(found)
}

/// The oldest offset that each stream still has. Files have all of theirs.
async fn starts(
    flags: &StreamsFlags,
    store: &Location,
    manifest: &Manifest,
) -> Result<Vec<Offset>> {
    Ok(match &flags.source {
        Some(Source::Topic(address)) => flags.config.client(address)?.offsets(Edge::Start).await?,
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
        &self,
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
    async fn read(&self, mut interval: Interval, matches: &mut Matches) -> Result<Cursor> {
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

    async fn search_block(&self, block: &NewBlock, matches: &mut Matches) -> Result<()> {
        let (index, lines) = (&block.cached.index, block.cached.block.counts.positions);
        let (candidates, start): (Vec<_>, _) =
            (index.find(&(0..lines as u32), &self.filter).collect(), matches.searched);
        let position = |line: u32| start + u64::from(line);
        // The index knows only fingerprints, so each candidate is read to compare its whole ID.
        for candidates in candidates.chunk_by(|a, b| a.0 == b.0) {
            let line = candidates[0].0;
            let spans = self.count_spans(&block.cached, candidates).await?;
            matches.spans += spans;
            matches.first_span = matches.first_span.or((spans > 0).then(|| position(line)));
        }
        let error = block.errors.iter().find(|error| self.ids.contains(&error.trace_id()));
        matches.first_error = matches.first_error.or(error.map(|error| position(error.line)));
        matches.searched += lines;
        self.bar.inc(lines);
        Ok(())
    }

    /// How many of `candidates`, which are entries of one line or record, are spans of the trace.
    async fn count_spans(&self, block: &CachedBlock, candidates: &[(u32, usize)]) -> Result<u64> {
        let line = candidates[0].0;
        if self.format == Format::Lines {
            let mut text = Vec::new();
            self.reader.copy_lines(block, &[line], &mut text).await?;
            let ids = self.format.items(&text).filter_map(|item| self.format.sort_key(item));
            return Ok(ids.filter(|(id, _)| self.ids.contains(id)).count() as u64);
        }
        let (records, _) =
            self.reader.open_records(block, &[line], &[], &mut std::iter::empty()).await?;
        let first = block.index.entries_in(&(line..line + 1)).start;
        let wanted =
            candidates.iter().map(|&(_, number)| (number - first, block.index.entry(number)));
        let is_match = |frame: &PendingFrame| match frame.frame() {
            Frame::Entry(_, span) => {
                Facts::of(self.format, span, None).is_some_and(|it| self.ids.contains(&it.trace_id))
            }
            Frame::Context(..) | Frame::Connection(_) => false,
        };
        Ok(records[0].frames(wanted).flatten().filter(is_match).count() as u64)
    }
}
