//! Takes pulled entries into their rows, and their spans into the arena.
//!
//! A row has 16 bytes for each of its spans, and moves to and from the temporary files as a whole. The spans of
//! concurrent jobs alternate in a stream, so once their rows exceed the memory, each span would decode one row and
//! encode another. A row of some size therefore takes its entries in bulk. Until then, its chains grow here.
//! That also spares it moving its sorted hashes for each span, which a leaked ID would do for ever in its late records.
//!
//! Such a row's spans are gathered into runs too. In a temporary file, each would otherwise be read back by itself.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::Range;

use etg_core::{Route, WindowId};
use etg_index::EntryHash;
use etg_lsm::Extent;
use etg_span::TraceKey;
use etg_stream::LogicalTime;
use etg_table::BlockId;

use super::rows::{Kept, Rows};
use super::spans::{ContextIds, Span, Spans};

const BULK_ROW_BYTES_MIN: usize = 4 << 10;
/// About what a key takes in the map.
const BULK_OVERHEAD_BYTES: usize = 184;
/// A run goes into the arena at this size, and all do once they take so much memory together.
const RUN_BYTES: usize = 4 << 10;
const RUNS_BYTES_MAX: usize = 1 << 20;

/// Where an entry was pulled from.
#[derive(Clone)]
pub struct Source {
    pub block: BlockId,
    pub entered: Range<LogicalTime>,
    /// It is not owned yet.
    pub is_ahead: bool,
    /// How a span has come, if that is known.
    pub routes: Option<[Route; 2]>,
}

#[derive(Default)]
pub struct Intake {
    /// For the keys that have just one row.
    bulks: BTreeMap<TraceKey, Bulk>,
    /// The sources of the entries in `bulks`.
    sources: Vec<Source>,
    entries: usize,
    /// The memory of their runs.
    runs_bytes: usize,
}

struct Bulk {
    /// See [`Row::wants_from`](etg_table::Row).
    wants_from: WindowId,
    /// The row's chains of owned spans and of those ahead, with the new spans.
    chains: [Extent; 2],
    /// Each entry's hash, the place of its source, and the size of its span.
    entries: Vec<(EntryHash, u32, u32)>,
    /// The newest owned spans, which are not in their chain yet.
    run: Vec<u8>,
}

impl Bulk {
    /// Returns by how much its memory has grown.
    #[inline]
    fn push(
        &mut self,
        spans: &mut Spans,
        span: Span,
        ids: ContextIds,
        is_ahead: bool,
    ) -> io::Result<usize> {
        let (bytes, capacity) = (span.item_bytes(), self.run.capacity());
        if self.run.len() + bytes > RUN_BYTES {
            self.end_run(spans)?;
        }
        match is_ahead || bytes > RUN_BYTES {
            true => spans.push(&mut self.chains[usize::from(is_ahead)], span, ids)?,
            false => span.encode(ids, |piece| self.run.write_all(piece))?,
        }
        Ok(self.run.capacity() - capacity)
    }

    fn end_run(&mut self, spans: &mut Spans) -> io::Result<()> {
        if !self.run.is_empty() {
            spans.push_encoded(&mut self.chains[0], &self.run)?;
            self.run.clear();
        }
        Ok(())
    }
}

impl Intake {
    /// Takes in an entry of the traces with `key`. `ids` stand for the context of `span`, if it is one.
    #[inline]
    pub fn add(
        &mut self,
        (rows, spans): (&mut Rows, &mut Spans),
        (key, source): (TraceKey, &Source),
        span: Span,
        ids: Option<ContextIds>,
    ) -> io::Result<()> {
        if let Some(bulk) = self.bulks.get_mut(&key) {
            if source.block.window() < bulk.wants_from {
                return Ok(());
            }
            if self
                .sources
                .last()
                .is_none_or(|last| (last.block, last.routes) != (source.block, source.routes))
            {
                self.sources.push(source.clone());
            }
            bulk.entries.push((span.hash, self.sources.len() as u32 - 1, span.item_bytes() as u32));
            self.entries += 1;
            if let Some(ids) = ids {
                self.runs_bytes += bulk.push(spans, span, ids, source.is_ahead)?;
            }
            return if self.runs_bytes > RUNS_BYTES_MAX { self.end_runs(spans) } else { Ok(()) };
        }
        rows.with_key(key, |rows| {
            for kept in rows.iter_mut().filter(|it| it.row.wants(source.block)) {
                note(kept, source, span.hash);
                if !source.is_ahead {
                    kept.row.pulled.add(
                        source.block,
                        &source.entered,
                        span.hash,
                        span.item_bytes(),
                    );
                }
                let chain = if source.is_ahead { &mut kept.spans_ahead } else { &mut kept.spans };
                ids.map(|ids| spans.push(chain, span, ids)).transpose()?;
            }
            if let [Kept { row, spans, spans_ahead, .. }] = &rows[..]
                && row.heap_bytes() > BULK_ROW_BYTES_MIN
            {
                let (wants_from, chains) = (row.wants_from(), [*spans, *spans_ahead]);
                self.bulks
                    .insert(key, Bulk { wants_from, chains, entries: Vec::new(), run: Vec::new() });
            }
            Ok(())
        })?
    }

    fn end_runs(&mut self, spans: &mut Spans) -> io::Result<()> {
        self.runs_bytes = 0;
        self.bulks.values_mut().try_for_each(|it| it.end_run(spans).map(|()| it.run = Vec::new()))
    }

    /// About the memory that it takes, besides the runs.
    pub fn bytes(&self) -> usize {
        24 * self.entries + BULK_OVERHEAD_BYTES * self.bulks.len() + size_of_val(&self.sources[..])
    }

    /// Hands all to the rows. Once anything else has changed those, it must be dropped.
    pub fn flush(&mut self, rows: &mut Rows, spans: &mut Spans) -> io::Result<()> {
        self.end_runs(spans)?;
        let sources = std::mem::take(&mut self.sources);
        // The keys that are busy stay, which spares their rows one fetch.
        self.bulks.retain(|_, bulk| !bulk.entries.is_empty());
        for (&key, Bulk { chains, entries, .. }) in &mut self.bulks {
            let entries = std::mem::take(entries);
            let entries =
                entries.iter().map(|&(hash, at, bytes)| (&sources[at as usize], hash, bytes));
            rows.with_key(key, |rows| {
                let kept = &mut rows[0];
                [kept.spans, kept.spans_ahead] = *chains;
                entries.clone().for_each(|(source, hash, _)| note(kept, source, hash));
                let owned = entries.filter(|it| !it.0.is_ahead);
                let owned =
                    owned.map(|(it, hash, bytes)| (it.block, &it.entered, hash, bytes as usize));
                kept.row.pulled.add_all(owned);
            })?;
        }
        self.entries = 0;
        Ok(())
    }
}

/// Does all for an entry but add it to [`Row::pulled`](etg_table::Row).
#[inline]
fn note(kept: &mut Kept, Source { block, entered, is_ahead, routes }: &Source, hash: EntryHash) {
    if !is_ahead && kept.row.as_pending().is_some() {
        routes.iter().flatten().for_each(|&route| kept.row.pulled.add_route(route));
    }
    match is_ahead {
        true => kept.row.add_ahead(*block, hash),
        false => kept.gained = Some(kept.gained.unwrap_or(entered.end).min(entered.end)),
    }
}

#[cfg(test)]
mod tests {
    use etg_span::TraceId;
    use etg_stream::{Position, StreamId};
    use etg_table::{Past, Row};

    use super::*;

    #[test]
    fn rows_that_do_not_fit_the_memory_are_not_fetched_for_each_of_their_spans() {
        assert_taken_in_bulk(|id, source| {
            Row::pending(id, WindowId(1), source.block, &source.entered)
        });
    }

    #[test]
    fn late_spans_are_taken_in_bulk_too() {
        let past = Past { released_in: Some(WindowId(0)), ..Past::default() };
        assert_taken_in_bulk(|id, _| Row::released(id, past.clone(), false));
    }

    fn assert_taken_in_bulk(row: impl Fn(TraceId, &Source) -> Row) {
        const JOBS: u64 = 20;
        const SPANS: u64 = 2_000;
        let (block, entered) = (BlockId::new(WindowId(1), 0), LogicalTime(0)..LogicalTime(1));
        let job = |n: u64| (TraceKey((n + 1) << 40), TraceId::new(n.into(), 32));
        let (mut rows, mut spans, mut intake) =
            (Rows::default(), Spans::new(etg_span::Format::OtlpProto, 1 << 30), Intake::default());
        rows.set_memory(60_000);
        let source = Source { block, entered, is_ahead: false, routes: None };
        for (key, id) in (0..JOBS).map(job) {
            rows.insert(key, Kept::new(row(id, &source))).unwrap();
        }
        for number in 0..JOBS * SPANS {
            let (hash, place) = (EntryHash(number << 2), (StreamId(0), Position(number)));
            let span = Span::new(hash, place, [&[]; 3], b"span");
            let ids = spans.intern(span.context).ok();
            intake
                .add((&mut rows, &mut spans), (job(number % JOBS).0, &source), span, ids)
                .unwrap();
            if intake.bytes() > 60_000 {
                intake.flush(&mut rows, &mut spans).unwrap();
            }
        }
        intake.flush(&mut rows, &mut spans).unwrap();
        assert!(rows.moves() < JOBS * SPANS / 10, "rows were moved {} times", rows.moves());
        for (key, id) in (0..JOBS).map(job) {
            let kept = rows.remove(key, id).unwrap().unwrap();
            let (mut reader, mut read) = (super::super::reader::SpanReader::new(&spans, &kept), 0);
            while reader.next().unwrap().is_some() {
                read += 1;
            }
            assert_eq!((read, kept.row.pulled.spans().count() as u64), (SPANS, SPANS));
            let mut chain = kept.spans;
            let chunks =
                std::iter::from_fn(|| spans.pop_chunk(&mut chain, &mut Vec::new()).unwrap());
            assert!((chunks.count() as u64) < SPANS / 10, "its spans are read back one by one");
        }
    }
}
