//! Prepares batches of traces for the index. This is all the work that needs no database: decoding,
//! grouping, computing search terms and compressing.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::mem;
use std::sync::Arc;

use anyhow::Result;
use etg_core::{Hold, Plan};
use etg_diagnosis::{Group, reason, truncated};
use etg_span::{Format, Rule};
use etg_store::{Abridger, Checkpoint, Originals, SharedContext, StoredPlan, TracePiece};
use etg_trace::{Completeness, DECISIVE_KEYS, Decoder, Trace};
use foldhash::HashSet;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::contexts::large_contexts;
use super::database::Index;
use super::rows::{Batch, ContextHash, Contexts, Row, Times};
use super::schema::{CALLS_SLOT_NANOS, IndexProgress, signed, weight};
use super::shared::{Digests, Indexed, Tags};
use super::terms::{Fact, Terms};

/// Traces are compressed together in runs of about this size. Larger runs compress better, and
/// smaller ones are faster to read.
const COPY_BYTES: usize = 64 << 10;
/// The approximate memory overhead of a row or a map entry, excluding its text.
const ENTRY_BYTES: usize = 256;

/// A trace whose pieces are still being read.
#[derive(Default)]
struct PendingTrace {
    checkpoint: Option<Checkpoint>,
    framed: Vec<u8>,
    /// For the items in `framed` that are abridged, by their numbers.
    originals: BTreeMap<usize, Originals>,
    spans: usize,
    weight: usize,
    /// The number of spans omitted because of the memory limit, and the number of errors among
    /// them.
    left_out: (usize, usize),
}

/// Turns the store's output into batches.
pub struct Batcher {
    terms: Terms,
    trace_bytes: usize,
    known_groups: HashSet<i64>,
    progress: IndexProgress,
    plan: Option<Arc<StoredPlan>>,
    /// The rules that were last put into a batch.
    error_rules: Option<Vec<Rule>>,
    pending: PendingTrace,
    copy: Vec<u8>,
    /// Those of the last batch, so that they need not be compressed again.
    recent_contexts: Contexts,
    digests: Digests,
    compressor: zstd::bulk::Compressor<'static>,
    batch: Batch,
}

impl Batcher {
    pub fn new(index: &Index, progress: IndexProgress, trace_bytes: usize) -> Result<Self> {
        let mut compressor = zstd::bulk::Compressor::new(1)?;
        compressor.include_checksum(true)?;
        let (plan, pending, copy, batch) = Default::default();
        let (terms, known_groups) = (index.terms, index.reader()?.group_ids()?);
        Ok(Self {
            terms,
            trace_bytes,
            known_groups,
            progress,
            plan,
            error_rules: None,
            pending,
            copy,
            recent_contexts: Contexts::default(),
            digests: Digests::default(),
            compressor,
            batch,
        })
    }

    /// How the pieces that it is given should be abridged.
    pub fn abridger(format: Format) -> Abridger {
        Abridger::new(move |level, fields| etg_otlp::abridge(format, level, fields, &DECISIVE_KEYS))
    }

    /// Whether it has yet to make the index's first row.
    pub fn is_at_start(&self) -> bool {
        self.progress.rows == 0 && self.batch.lead_seconds.is_none()
    }

    /// Notes for how long spans had come without an error before that row.
    pub fn set_lead(&mut self, seconds: u64) {
        self.batch.lead_seconds = Some(seconds);
    }

    /// About what the batch takes in memory.
    pub fn bytes(&self) -> usize {
        self.batch.bytes
    }

    /// If the limit on groups has been reached, reloads the set of groups, as some may have
    /// expired.
    pub fn recount_groups(&mut self, index: &Index) -> Result<()> {
        if Group::is_at_limit(self.known_groups.len()) {
            self.known_groups = index.reader()?.group_ids()?;
        }
        Ok(())
    }

    /// Adds a piece of a trace. Spans beyond the weight limit are counted but not indexed, except
    /// that error spans may exceed the limit by an eighth.
    pub fn push(&mut self, piece: TracePiece, decoder: &Decoder) -> Result<()> {
        let checkpoint = *self.pending.checkpoint.get_or_insert(piece.start);
        for (item, originals) in piece.items_with_originals() {
            let mut weighted_bytes = etg_otlp::weighted_bytes(piece.format, item);
            let mut inflation = weighted_bytes - item.len();
            for context in originals.iter() {
                let digest = self.digests.of(piece.format, context);
                weighted_bytes += digest.weighted_bytes;
                inflation += digest.inflation;
            }
            let bytes = self.pending.weight + weight(weighted_bytes, 1);
            let is_error = || decoder.is_error(item);
            // Keep the first span however long it is, unless decoding would inflate it beyond the
            // limit.
            let is_first_span = self.pending.framed.is_empty() && inflation <= self.trace_bytes;
            let fits = is_first_span || bytes <= self.trace_bytes;
            if fits || (bytes <= self.trace_bytes / 8 * 9 && is_error()) {
                piece.format.frame(item, |bytes| self.pending.framed.extend(bytes));
                if !originals.is_empty() {
                    self.pending.originals.insert(self.pending.spans, originals);
                }
                (self.pending.weight, self.pending.spans) = (bytes, self.pending.spans + 1);
            } else {
                self.pending.left_out.0 += 1;
                self.pending.left_out.1 += usize::from(is_error());
            }
        }
        if !piece.is_last {
            return Ok(());
        }
        let PendingTrace { framed, originals, left_out, .. } = mem::take(&mut self.pending);
        if let Some(trace) = decoder.trace(piece.format.items(&framed)) {
            let contexts = originals.values().flat_map(Originals::iter);
            let (hashes, tags) = self.add_shared(piece.format, contexts, decoder)?;
            let mut row = self.row(&trace, tags, checkpoint, &piece);
            if let Some((_, hold)) = piece.plan.settings.reach_and_hold() {
                add_hold(&mut row, hold, &piece, &framed)?;
            }
            (row.spans, row.errors) = (row.spans + left_out.0, row.errors + left_out.1);
            row.copy_offset = self.copy.len();
            for (number, item) in piece.format.items(&framed).enumerate() {
                let none = Originals::default();
                self.add_to_copy(
                    &mut row,
                    piece.format,
                    item,
                    originals.get(&number).unwrap_or(&none),
                    &hashes,
                )?;
            }
            self.batch.bytes += ENTRY_BYTES + row.terms.len() + row.message.len();
            self.batch.bytes += row.silent_peers.as_ref().map_or(0, String::len)
                + ENTRY_BYTES * row.unanswered_peers.len();
            self.batch.rows.push(row);
        }
        self.record_rules(&piece.plan);
        (self.progress.checkpoint, self.plan) = (piece.end, Some(piece.plan));
        if self.copy.len() >= COPY_BYTES { self.close_copy() } else { Ok(()) }
    }

    /// Takes the batch of complete traces, if there are any.
    pub fn take(&mut self) -> Result<Option<Batch>> {
        self.digests.forget_unused();
        let Some(plan) = self.plan.take() else { return Ok(None) };
        self.close_copy()?;
        self.recent_contexts = self.batch.contexts.clone();
        self.progress.plan_hash = IndexProgress::hash_of(&plan);
        Ok(Some(Batch { progress: self.progress, ..mem::take(&mut self.batch) }))
    }

    /// The index keeps the rules itself, so that traces can be shown while the store is away.
    fn record_rules(&mut self, plan: &Plan) {
        if self.error_rules.as_ref().is_none_or(|rules| rules.iter().ne(plan.error_rules())) {
            let lines = plan.error_rules().map(|rule| format!("{rule}\n"));
            self.batch.error_rules.push((plan.window, lines.collect()));
            self.error_rules = Some(plan.error_rules().cloned().collect());
        }
    }

    /// Adds the shared `contexts` of a trace to the batch. Returns their hashes by the addresses of their bytes, and the
    /// hashes of the terms by which their tags are found.
    fn add_shared<'a>(
        &mut self,
        format: Format,
        contexts: impl Iterator<Item = &'a Arc<SharedContext>>,
        decoder: &Decoder,
    ) -> Result<(BTreeMap<usize, ContextHash>, Vec<u64>)> {
        let (mut hashes, mut terms) = (BTreeMap::new(), Vec::new());
        for context in contexts {
            let whole = &context.whole;
            if hashes.contains_key(&whole.as_ptr().addr()) {
                continue;
            }
            let indexed = match &mut self.digests.of(format, context).indexed {
                Some(indexed) => indexed,
                none => {
                    let hash = self.terms.hash_of_context(whole);
                    let compressed =
                        match self.batch.contexts.get(&hash).or(self.recent_contexts.get(&hash)) {
                            Some((_, compressed)) => compressed.clone(),
                            None => compress(&mut self.compressor, whole)?.into(),
                        };
                    let tags = Tags::of(format, context, decoder, self.terms);
                    // Later batches share these bytes with the digest, and are not charged for them.
                    self.batch.bytes += ENTRY_BYTES + compressed.len() + tags.bytes();
                    none.insert(Indexed { hash, compressed, tags })
                }
            };
            hashes.insert(whole.as_ptr().addr(), indexed.hash);
            self.batch.contexts.insert(indexed.hash, (whole.len(), indexed.compressed.clone()));
            match &indexed.tags {
                Tags::Repeated(tags) => terms.extend(tags),
                Tags::Set(id, text) => {
                    self.batch.tag_sets.insert(*id, text.clone());
                    terms.push(self.terms.hash(Fact::TagSet(*id)));
                }
            }
        }
        Ok((hashes, terms))
    }

    /// Adds the whole form of a span of `row` to the current run, but for its large contexts. `shared` has the
    /// hashes of its `originals`.
    fn add_to_copy(
        &mut self,
        row: &mut Row,
        format: Format,
        item: &[u8],
        originals: &Originals,
        shared: &BTreeMap<usize, ContextHash>,
    ) -> Result<()> {
        let mut cuts = Vec::new();
        if originals.is_empty() {
            for fields in large_contexts(format, item) {
                cuts.push((
                    fields.as_ptr().addr() - item.as_ptr().addr(),
                    fields.len(),
                    self.add_context(fields)?,
                ));
            }
        }
        let mut write = |bytes: &[u8], cut: Option<ContextHash>| {
            match cut {
                Some(hash) => {
                    self.batch.cuts.push((row.number, row.copy_bytes, hash));
                    self.batch.bytes += ENTRY_BYTES;
                }
                None => self.copy.extend_from_slice(bytes),
            }
            row.copy_bytes += bytes.len();
        };
        if !originals.is_empty() {
            originals.restore(format, item, |bytes| {
                write(bytes, shared.get(&bytes.as_ptr().addr()).copied());
            });
            return Ok(());
        }
        let ((header, trailer), mut copied) = (format.framing(item.len()), 0);
        header.inspect(|it| write(it, None));
        for (start, bytes, hash) in cuts {
            write(&item[copied..start], None);
            copied = start + bytes;
            write(&item[start..copied], Some(hash));
        }
        write(&item[copied..], None);
        trailer.inspect(|it| write(it, None));
        Ok(())
    }

    /// Adds a large context to the batch that came as part of its item.
    fn add_context(&mut self, fields: &[u8]) -> Result<ContextHash> {
        let hash = self.terms.hash_of_context(fields);
        if let Entry::Vacant(entry) = self.batch.contexts.entry(hash) {
            let context = match self.recent_contexts.remove(&hash) {
                Some(context) => context,
                None => (fields.len(), compress(&mut self.compressor, fields)?.into()),
            };
            self.batch.bytes += ENTRY_BYTES + entry.insert(context).1.len();
        }
        Ok(hash)
    }

    fn close_copy(&mut self) -> Result<()> {
        if !self.copy.is_empty() {
            let compressed = compress(&mut self.compressor, &self.copy)?;
            self.batch.bytes += compressed.len();
            self.batch.copies.push((self.progress.rows, self.copy.len(), compressed));
            self.copy.clear();
            self.copy.shrink_to(2 * COPY_BYTES);
        }
        Ok(())
    }

    /// `tags` are the hashes of the terms for what is abridged in `trace`.
    fn row(
        &mut self,
        trace: &Trace,
        tags: Vec<u64>,
        checkpoint: Checkpoint,
        piece: &TracePiece,
    ) -> Row {
        let group = (!piece.is_late).then(|| self.group(trace));
        let terms = match group {
            Some(group) => self.terms.of_trace(trace, group, tags),
            None => self.terms.text([Fact::LateOf(trace.id)]),
        };
        // A snapshot's calls are counted when its trace is output, or they would count twice.
        self.record_names(trace, !piece.is_late && !piece.is_arriving);
        self.progress.rows += 1;
        Row {
            number: self.progress.rows,
            id: trace.id,
            checkpoint,
            is_arriving: piece.is_arriving,
            doubts: piece.doubts,
            is_open_ended: false,
            silent_peers: None,
            unanswered_peers: Vec::new(),
            copy_offset: 0,
            copy_bytes: 0,
            times: Times::of(trace),
            output_millis: signed(piece.plan.time.since(Default::default())),
            spans: trace.spans().len(),
            errors: trace.errors(),
            group,
            entry: (
                truncated(&trace.entry().service).into(),
                truncated(&trace.entry().operation).into(),
            ),
            message: reason(trace.origin()),
            terms,
        }
    }

    fn group(&mut self, trace: &Trace) -> i64 {
        let known = &mut self.known_groups;
        let group = Group::of(trace).within_limit(known.len(), |id| known.contains(&id));
        let id = group.id();
        known.insert(id);
        self.batch.groups.entry(id).or_insert(group);
        id
    }

    fn record_names(&mut self, trace: &Trace, counts_calls: bool) {
        let Batch { operations, calls, bytes, .. } = &mut self.batch;
        let slot = signed(trace.start_nanos()) / CALLS_SLOT_NANOS;
        let hash = |a, b| self.terms.hash(Fact::ServiceOperation(a, b));
        for place in trace.call_order() {
            let span = &trace.spans()[place.span];
            let (service, operation) = (truncated(&span.service), truncated(&span.operation));
            let key = xxh3_64_with_seed(span.kind.as_bytes(), hash(service, operation));
            operations.entry(key).or_insert_with(|| {
                *bytes += ENTRY_BYTES + service.len() + operation.len();
                (service.into(), operation.into(), span.kind)
            });
            if let Some(parent) = place.parent.filter(|_| counts_calls) {
                let caller = truncated(&trace.spans()[parent].service);
                let call = calls.entry((slot, hash(caller, service))).or_insert_with(|| {
                    *bytes += ENTRY_BYTES + caller.len() + service.len();
                    (caller.into(), service.into(), 0)
                });
                call.2 += 1;
            }
        }
    }
}

fn compress(compressor: &mut zstd::bulk::Compressor, bytes: &[u8]) -> Result<Vec<u8>> {
    let mut compressed = compressor.compress(bytes)?;
    compressed.shrink_to_fit();
    Ok(compressed)
}

/// Completes the row of a trace that was examined for open ends.
fn add_hold(row: &mut Row, hold: &Hold, piece: &TracePiece, framed: &[u8]) -> Result<()> {
    let TracePiece { is_arriving, doubts, .. } = *piece;
    // The words for an open end are found when the trace is asked for. Here its spans are read only if the store cannot tell.
    let is_end_inferred = piece.is_open_ended().is_none() && !piece.is_late;
    let marks = Completeness { is_arriving, doubts, is_end_inferred, ..<_>::default() };
    // Most traces have no open ends, and need no copy of the list.
    let silent_peers = if marks.may_have_open_ends() { &hold.silent_peers[..] } else { &[] };
    row.silent_peers = Some(serde_json::to_string(silent_peers)?);
    if !piece.is_arriving {
        let expired = marks.with_open_ends(piece.format, piece.format.items(framed), silent_peers);
        row.unanswered_peers = expired.unanswered_peers().into_iter().map(Into::into).collect();
        row.is_open_ended = piece.is_open_ended().or(expired.is_open_ended) == Some(true);
    }
    Ok(())
}
