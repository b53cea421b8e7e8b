//! All the work on a trace that needs no database: decoding, grouping, terms and compression.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use anyhow::Result;
use etg_core::TraceId;
use etg_store::{Checkpoint, StoredPlan};
use etg_trace::{Decoder, Span, Trace, without_ids};
use foldhash::{HashMap, HashSet};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::terms::{Fact, Terms};
use super::{CALLS_SLOT_NANOS, Index, IndexProgress, signed, weight};

/// Traces are compressed together up to this size: larger packs better, smaller reads faster.
const COPY_BYTES: usize = 64 << 10;
/// Names and messages in lists are cut here. A trace itself shows them in full.
const NAME_BYTES_MAX: usize = 256;
/// With this many groups, new operations are pooled by service. With twice as many, all in one.
const GROUPS_MAX: usize = 10_000;
/// About what a row or an entry of a map takes beside its text.
const ENTRY_BYTES: usize = 256;

/// A row of the table `traces`, with its terms.
pub struct Row {
    pub number: i64,
    pub id: TraceId,
    pub checkpoint: Checkpoint,
    pub is_possibly_incomplete: bool,
    pub copy_offset: usize,
    pub copy_bytes: usize,
    pub start_nanos: i64,
    pub duration_nanos: i64,
    pub spans: usize,
    pub errors: usize,
    pub group: Option<i64>,
    pub entry: (String, String),
    pub message: String,
    pub terms: String,
}

/// What one transaction adds.
#[derive(Default)]
pub struct Batch {
    pub progress: IndexProgress,
    pub rows: Vec<Row>,
    /// The last row, the size and the compressed spans.
    pub copies: Vec<(i64, usize, Vec<u8>)>,
    /// The service and the operation.
    pub groups: BTreeMap<i64, (String, String)>,
    /// Service, operation and kind, by their hash.
    pub operations: HashMap<u64, (String, String, &'static str)>,
    /// Caller, callee and count, by slot and hash.
    pub calls: HashMap<(i64, u64), (String, String, i64)>,
    bytes: usize,
}

/// A trace whose pieces are coming in.
#[derive(Default)]
struct Held {
    checkpoint: Option<Checkpoint>,
    framed: Vec<u8>,
    weight: usize,
    /// The spans for which there was no room, and the errors among them.
    left_out: (usize, usize),
}

/// Turns the store's output into batches.
pub struct Batcher {
    terms: Terms,
    trace_bytes: usize,
    known_groups: HashSet<i64>,
    progress: IndexProgress,
    plan: Option<Arc<StoredPlan>>,
    held: Held,
    copy: Vec<u8>,
    compressor: zstd::bulk::Compressor<'static>,
    batch: Batch,
}

impl Batcher {
    pub fn new(index: &Index, progress: IndexProgress, trace_bytes: usize) -> Result<Self> {
        let mut compressor = zstd::bulk::Compressor::new(1)?;
        compressor.include_checksum(true)?;
        let (plan, held, copy, batch) = Default::default();
        let (terms, known_groups) = (index.terms, index.reader()?.group_ids()?);
        Ok(Self { terms, trace_bytes, known_groups, progress, plan, held, copy, compressor, batch })
    }

    /// About what the batch takes in memory.
    pub fn bytes(&self) -> usize {
        self.batch.bytes
    }

    /// Makes room for new groups, if old ones have expired.
    pub fn recount_groups(&mut self, index: &Index) -> Result<()> {
        if self.known_groups.len() >= GROUPS_MAX {
            self.known_groups = index.reader()?.group_ids()?;
        }
        Ok(())
    }

    pub fn push(&mut self, piece: etg_store::Piece, decoder: &Decoder) -> Result<()> {
        let checkpoint = *self.held.checkpoint.get_or_insert(piece.start);
        for item in piece.items() {
            let weighted_bytes = etg_otlp::weighted_bytes(piece.format, item);
            let bytes = self.held.weight + weight(weighted_bytes, 1);
            let is_error = || decoder.is_error(item);
            // A first span is kept however long it is, but not however dense.
            let opens =
                self.held.framed.is_empty() && weighted_bytes - item.len() <= self.trace_bytes;
            let has_room = opens || bytes <= self.trace_bytes;
            if has_room || (bytes <= self.trace_bytes / 8 * 9 && is_error()) {
                piece.format.frame(item, |bytes| self.held.framed.extend(bytes));
                self.held.weight = bytes;
            } else {
                self.held.left_out.0 += 1;
                self.held.left_out.1 += usize::from(is_error());
            }
        }
        if !piece.is_last {
            return Ok(());
        }
        let Held { framed, left_out, .. } = mem::take(&mut self.held);
        if let Some(trace) = decoder.trace(piece.format.items(&framed)) {
            let mut row = self.row(&trace, checkpoint, &piece);
            (row.spans, row.errors) = (row.spans + left_out.0, row.errors + left_out.1);
            (row.copy_offset, row.copy_bytes) = (self.copy.len(), framed.len());
            self.copy.extend(&framed);
            self.batch.bytes += ENTRY_BYTES + row.terms.len() + row.message.len();
            self.batch.rows.push(row);
        }
        (self.progress.checkpoint, self.plan) = (piece.end, Some(piece.plan));
        if self.copy.len() >= COPY_BYTES { self.close_copy() } else { Ok(()) }
    }

    /// The whole traces so far, if there are any.
    pub fn take(&mut self) -> Result<Option<Batch>> {
        let Some(plan) = self.plan.take() else { return Ok(None) };
        self.close_copy()?;
        self.progress.plan_hash = IndexProgress::hash_of(&plan);
        Ok(Some(Batch { progress: self.progress, ..mem::take(&mut self.batch) }))
    }

    fn close_copy(&mut self) -> Result<()> {
        if !self.copy.is_empty() {
            let mut compressed = self.compressor.compress(&self.copy)?;
            compressed.shrink_to_fit();
            self.batch.bytes += compressed.len();
            self.batch.copies.push((self.progress.rows, self.copy.len(), compressed));
            self.copy.clear();
            self.copy.shrink_to(2 * COPY_BYTES);
        }
        Ok(())
    }

    fn row(&mut self, trace: &Trace, checkpoint: Checkpoint, piece: &etg_store::Piece) -> Row {
        let group = (!piece.is_late).then(|| self.group(trace.origin()));
        let terms = match group {
            Some(group) => self.terms.of_trace(trace, group),
            None => self.terms.text([Fact::Id(trace.id)]),
        };
        if !piece.is_late {
            self.note_names(trace);
        }
        self.progress.rows += 1;
        Row {
            number: self.progress.rows,
            id: trace.id,
            checkpoint,
            is_possibly_incomplete: piece.is_possibly_incomplete,
            copy_offset: 0,
            copy_bytes: 0,
            start_nanos: signed(trace.start_nanos()),
            duration_nanos: signed(trace.duration_nanos()),
            spans: trace.spans().len(),
            errors: trace.errors(),
            group,
            entry: (short(&trace.entry().service).into(), short(&trace.entry().operation).into()),
            message: short(&trace.origin().message).into(),
            terms,
        }
    }

    fn group(&mut self, origin: &Span) -> i64 {
        let (service, operation) = (short(&origin.service), without_ids(short(&origin.operation)));
        let choices = [
            (service, &*operation, GROUPS_MAX),
            (service, "(other operations)", 2 * GROUPS_MAX),
            ("(other services)", "", usize::MAX),
        ];
        let mut choices = choices.into_iter().map(|(service, operation, groups_max)| {
            // The same in every index, so that links last, and small enough for JavaScript.
            let seed = xxh3_64_with_seed(service.as_bytes(), 0);
            let id = (xxh3_64_with_seed(operation.as_bytes(), seed) >> 12) as i64;
            (id, service, operation, groups_max)
        });
        let known = &mut self.known_groups;
        let (id, service, operation, _) = choices
            .find(|(id, .., groups_max)| known.contains(id) || known.len() < *groups_max)
            .expect("the last choice always has room");
        known.insert(id);
        self.batch.groups.entry(id).or_insert_with(|| (service.into(), operation.into()));
        id
    }

    fn note_names(&mut self, trace: &Trace) {
        let Batch { operations, calls, bytes, .. } = &mut self.batch;
        let slot = signed(trace.start_nanos()) / CALLS_SLOT_NANOS;
        let hash = |a, b| self.terms.hash(Fact::ServiceOperation(a, b));
        for place in trace.call_order() {
            let span = &trace.spans()[place.span];
            let (service, operation) = (short(&span.service), short(&span.operation));
            let key = xxh3_64_with_seed(span.kind.as_bytes(), hash(service, operation));
            operations.entry(key).or_insert_with(|| {
                *bytes += ENTRY_BYTES + service.len() + operation.len();
                (service.into(), operation.into(), span.kind)
            });
            if let Some(caller) = place.parent.map(|parent| short(&trace.spans()[parent].service)) {
                let call = calls.entry((slot, hash(caller, service))).or_insert_with(|| {
                    *bytes += ENTRY_BYTES + caller.len() + service.len();
                    (caller.into(), service.into(), 0)
                });
                call.2 += 1;
            }
        }
    }
}

fn short(text: &str) -> &str {
    &text[..text.floor_char_boundary(NAME_BYTES_MAX)]
}
