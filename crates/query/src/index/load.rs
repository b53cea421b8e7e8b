//! Loads a trace's spans from the store, at the places that its rows point to.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use etg_core::{Doubt, Doubts, WindowId};
use etg_otlp::{BinaryText, Encoder, weighted_bytes};
use etg_span::{Format, Rule, Rules, TraceId};
use etg_store::{Checkpoint, NextTrace, Sections, StoreError, Traces};
use etg_trace::{Completeness, Decoder};
use futures::{StreamExt, stream};
use xxhash_rust::xxh3::xxh3_128;

use super::allowance::{Allowance, Size};
use super::parentage::Parentage;
use super::reader::Reader;
use super::snapshot::Snapshot;
use super::storage::rows::{Keeping, Kind, Marks, Pointer, Source};
use super::storage::segment::{Backend, STORE_IS_DOWN, Segment};
use super::terms::Fact;

/// At most this many records (a trace and its late records) are loaded for one ID. Further ones are only counted.
const RECORDS_MAX: usize = 10_000;
/// So many records are fetched from a bucket side by side, if each is no larger than this.
pub(super) const PREFETCHED_MAX: usize = 32;
const PREFETCHED_KIB_MAX: usize = 128;
const ALL_ROWS: Range<u64> = 0..u64::MAX;

/// All that is known under one ID: the trace and any late records, or the snapshot of a held trace.
#[derive(Debug)]
pub struct Loaded {
    /// The ID as the store spells it.
    pub id: TraceId,
    /// In the order of the output. There is at least one.
    pub records: Vec<Stored>,
    further: Further,
    /// The rules of the windows that have output it.
    error_rules: Vec<Rule>,
    weight: usize,
    /// Whether a late span lacks its parent or its callee. That is looked for only if spans are left out, as the loaded ones show it otherwise.
    has_late_open_end: bool,
    /// Whether it is held, and its snapshot is not known to have all spans of the sampled trace that it was.
    pub exceeds_snapshot: bool,
}

/// A held trace gets the spans of its sampled output only with its release. Until then both are loaded, and this finds the spans
/// that they share.
#[derive(Default)]
struct Overlap {
    sampled: HashSet<u128>,
    shared: usize,
}

impl Overlap {
    /// Whether `item` is new. Those of the sampled records come first.
    fn admits(&mut self, item: &[u8], is_sampled: bool) -> bool {
        if is_sampled {
            self.sampled.insert(xxh3_128(item));
            return true;
        }
        let is_shared = !self.sampled.is_empty() && self.sampled.remove(&xxh3_128(item));
        self.shared += usize::from(is_shared);
        !is_shared
    }
}

/// The sum of the late records beyond [`RECORDS_MAX`].
#[derive(Debug, Default)]
struct Further {
    spans: usize,
    doubts: Doubts,
    last_row: u64,
}

#[derive(Debug)]
pub struct Stored {
    pub row: u64,
    pub checkpoint: Checkpoint,
    kind: Kind,
    marks: Marks,
    keeping: Keeping,
    source: Arc<Source>,
    pointer: Pointer,
    /// The number of spans in the store. For a very large trace, `framed` holds fewer.
    pub spans: usize,
    pub framed: Vec<u8>,
}

impl Stored {
    pub fn is_late(&self) -> bool {
        self.kind == Kind::Late
    }

    /// Whether it may be held in memory without being accounted for.
    pub fn is_small(&self) -> bool {
        self.pointer.weight_kib <= PREFETCHED_KIB_MAX * PREFETCHED_MAX
    }

    /// Whether it takes about as little memory as a connection's buffers do.
    pub fn is_tiny(&self) -> bool {
        self.pointer.weight_kib <= PREFETCHED_KIB_MAX
    }

    /// The sections that a reader must read to find it at its checkpoint.
    pub fn sections(&self) -> Sections {
        if self.keeping.class.has_failed() { Sections::WithArriving } else { Sections::Everything }
    }

    /// Its framed items, if they are where its row points.
    pub async fn read_in_place(&self, backend: &Backend) -> Option<Vec<u8>> {
        let mut pieces = Vec::new();
        for (map, range) in self.source.pages.iter().zip(&self.pointer.ranges) {
            pieces
                .push(backend.store.read_spans(backend.format, map, range.clone(), backend).await?);
        }
        if pieces.len() > 1 { Some(pieces.concat()) } else { pieces.pop() }
    }
}

impl Loaded {
    pub fn items(&self, format: Format) -> impl Iterator<Item = &[u8]> {
        self.records.iter().flat_map(move |record| format.items(&record.framed))
    }

    /// The window and the shard of the part that has its first record.
    pub fn part(&self) -> (WindowId, u32) {
        (self.records[0].checkpoint.window, self.records[0].checkpoint.shard)
    }

    pub fn is_arriving(&self) -> bool {
        self.records.iter().any(|record| record.kind == Kind::Arriving)
    }

    pub fn keeping(&self) -> Keeping {
        self.records
            .iter()
            .rfind(|it| !it.is_late())
            .map(|it| it.keeping.clone())
            .unwrap_or_default()
    }

    /// A number that changes whenever the trace gains spans or is released.
    pub fn version(&self) -> u64 {
        self.records.last().map_or(0, |record| record.row).max(self.further.last_row)
    }

    pub fn completeness(&self, format: Format) -> Completeness {
        let records = || self.records.iter();
        let silent_peers = records().find_map(|record| record.source.silent_peers.as_deref());
        let late_spans: usize = records().filter(|it| it.is_late()).map(|it| it.spans).sum();
        let marks = Completeness {
            is_arriving: self.is_arriving(),
            doubts: records()
                .map(|record| record.marks.doubts)
                .fold(self.further.doubts, Doubts::and),
            missing: records().flat_map(|record| &record.marks.missing).copied().collect(),
            is_end_inferred: silent_peers.is_some(),
            late_spans: (late_spans + self.further.spans) as u64,
            is_open_ended: Some(records().any(|record| record.marks.is_open_ended == Some(true))),
            ..Completeness::default()
        };
        // A span that was left out for its size would look like one that never came.
        if marks.is_open_ended == Some(false)
            && !marks.may_have_open_ends()
            && self.spans_left_out(format) > 0
        {
            return Completeness { is_open_ended: Some(self.has_late_open_end), ..marks };
        }
        marks.with_open_ends(format, self.items(format), silent_peers.unwrap_or_default())
    }

    /// A decoder that marks errors by the rules under which the trace was output.
    pub fn decoder(&self, format: Format) -> Decoder {
        Decoder::new(format, Rules::new(&self.error_rules))
    }

    /// An encoder that does the same.
    pub fn encoder(&self, format: Format) -> Encoder {
        Encoder::new(format, Rules::new(&self.error_rules))
    }

    /// The weight of the loaded spans, which is what counts against the memory limit.
    pub fn bytes(&self) -> usize {
        self.weight
    }

    /// The number of spans that are in the store, but were not loaded.
    pub fn spans_left_out(&self, format: Format) -> usize {
        let spans: usize = self.records.iter().map(|record| record.spans).sum();
        (spans + self.further.spans).saturating_sub(self.items(format).count())
    }
}

/// How traces are loaded to be looked at.
#[derive(Clone, Copy, Debug)]
pub struct Loading {
    pub format: Format,
    pub bytes_max: usize,
}

impl Snapshot {
    /// The rows that may be of `id`, in the segments that have some of `rows` and in the unfinished ones. While the
    /// store is down, the local segments will do if they have the trace.
    fn rows_of(&self, id: TraceId, rows: Range<u64>) -> Result<Vec<u64>> {
        if rows == ALL_ROWS
            && self.backend.seems_down()
            && self.segments.iter().any(|it| it.is_only_in_store())
        {
            let mut found = Vec::new();
            for family in self.families() {
                let local = family.segments.rsplit(|it| it.is_only_in_store()).next();
                for segment in local.unwrap_or_default() {
                    found.extend(self.rows_with(segment, Fact::Id(id))?);
                }
            }
            if self.records_in(id, &found).flatten().any(|it| !it.is_late()) {
                return Ok(found);
            }
        }
        let is_wanted = |it: &&Arc<Segment>| {
            !it.head.link.is_finished
                || it.head.first_row < rows.end && it.head.rows().end > rows.start
        };
        let segments = Vec::from_iter(self.segments.iter().filter(is_wanted));
        let read = |it: &&Arc<Segment>| self.rows_with(it, Fact::Id(id));
        let found = match rows == ALL_ROWS {
            true => self.read_each(&segments, read)?,
            false => segments.iter().map(read).collect::<Result<_>>()?,
        };
        Ok(found.concat())
    }

    /// The ID of the trace that is meant by `asked`, if the index has one, and the rows that may be of that. Late records
    /// outlast their trace in retention, and by themselves they are no trace.
    ///
    /// In OTLP an ID is a number, and leading zeros mean nothing. In lines it is text, and `0a` is not `a`. But
    /// Jaeger's API and OTLP pad every ID to 16 or 32 digits, so those spellings also stand for shorter ones.
    pub(super) fn spelling(
        &self,
        format: Format,
        asked: TraceId,
    ) -> Result<Option<(TraceId, Vec<u64>)>> {
        let (rows, digits, mut found) = (self.rows_of(asked, ALL_ROWS)?, asked.digits(), None);
        for &row in &rows {
            let whole = self.row(row)?;
            let is_meant = format != Format::Lines
                || whole.id.digits() == digits
                || ([16, 32].contains(&digits) && whole.id.digits() < digits);
            if is_meant
                && whole.id.equals_padded(asked)
                && whole.kind != Kind::Late
                && self.is_record(row, whole.kind)?
            {
                found = found.filter(|_| whole.id != asked).or(Some(whole.id));
            }
            if found == Some(asked) {
                break;
            }
        }
        Ok(found.map(|id| (id, rows)))
    }

    /// Whether a row stands for spans that belong to its trace.
    fn is_record(&self, row: u64, kind: Kind) -> Result<bool> {
        Ok(match kind {
            Kind::Trace | Kind::Late => true,
            Kind::Arriving => self.brief_if_listed(row)?.is_some(),
            Kind::Merged(_) => false,
        })
    }

    /// The first [`RECORDS_MAX`] records with exactly this ID that come after the row `after`, without their spans.
    pub fn records(&self, id: TraceId, after: u64) -> Result<Vec<Stored>> {
        let rows = self.rows_of(id, after..u64::MAX)?;
        self.records_in(id, &rows[rows.partition_point(|&row| row <= after)..])
            .take(RECORDS_MAX)
            .collect()
    }

    fn records_in(&self, id: TraceId, rows: &[u64]) -> impl Iterator<Item = Result<Stored>> {
        let mut last = None::<(u64, Arc<Source>)>;
        let mut record = move |row: u64| {
            let whole = self.row(row)?;
            if whole.id != id || !self.is_record(row, whole.kind)? {
                return Ok(None);
            }
            let first_row = row - whole.pointer.rows_before;
            let source = match last.take().filter(|it| it.0 == first_row) {
                Some((_, source)) => source,
                None => self.source_of(row, &whole)?.into(),
            };
            last = Some((first_row, source.clone()));
            let checkpoint = source.checkpoint_of(&whole);
            let (kind, marks, spans, pointer) =
                (whole.kind, whole.marks, whole.spans as usize, whole.pointer);
            Ok(Some(Stored {
                row,
                checkpoint,
                kind,
                marks,
                keeping: whole.keeping,
                source,
                pointer,
                spans,
                framed: Vec::new(),
            }))
        };
        rows.iter().filter_map(move |&row| record(row).transpose())
    }

    /// In a bucket, brings these traces into the cache side by side. Each is given as for [`Reader::load_within`].
    pub(super) fn prefetch_traces(
        &self,
        traces: impl Iterator<Item = (TraceId, Range<u64>)>,
    ) -> Result<()> {
        if self.backend.store.is_billed() {
            let records = self.read_each(&Vec::from_iter(traces), |(id, rows)| {
                self.records_in(*id, &self.rows_of(*id, rows.clone())?)
                    .take(4)
                    .collect::<Result<Vec<_>>>()
            })?;
            self.prefetch(records.iter().flatten())?;
        }
        Ok(())
    }

    fn prefetch<'a>(&self, records: impl Iterator<Item = &'a Stored>) -> Result<()> {
        let small = stream::iter(records.filter(|it| it.pointer.weight_kib <= PREFETCHED_KIB_MAX));
        let at_once = (self.backend.cache.bytes_max >> 20).clamp(1, PREFETCHED_MAX);
        self.backend.wait_for(
            small
                .for_each_concurrent(at_once, async |it| _ = it.read_in_place(&self.backend).await),
        )
    }
}

impl Reader {
    /// Loads the trace with this ID. Spans beyond `bytes_max` are counted, and left out.
    pub fn load(&self, format: Format, id: TraceId, bytes_max: usize) -> Result<Option<Loaded>> {
        let Some((id, rows)) = self.spelling(format, id)? else { return Ok(None) };
        self.load_rows(format, id, self.current_records(id, &rows)?, bytes_max)
    }

    /// Loads a trace whose records are known to be among these `rows`, but for those that have just come. That
    /// saves a lookup in every other finished segment.
    pub fn load_within(
        &self,
        format: Format,
        id: TraceId,
        rows: Range<u64>,
        bytes_max: usize,
    ) -> Result<Option<Loaded>> {
        self.load_rows(format, id, self.current_records(id, &self.rows_of(id, rows)?)?, bytes_max)
    }

    /// Like [`Reader::load_within`], but without the records that have just come, which the index cannot find yet.
    pub(super) fn load_as_listed(
        &self,
        format: Format,
        id: TraceId,
        rows: Range<u64>,
        bytes_max: usize,
    ) -> Result<Option<Loaded>> {
        let mut found = self.rows_of(id, rows.clone())?;
        found.retain(|&row| row < rows.end);
        let (mut records, further) = self.current_records(id, &found)?;
        if records.iter().any(|it| it.kind == Kind::Arriving) {
            records.retain(|it| it.keeping.class.has_failed());
        }
        self.load_rows(format, id, (records, further), bytes_max)
    }

    /// The records of `id` among these `rows` that are neither superseded nor given up, and the sum of those beyond the limit.
    fn current_records(&self, id: TraceId, rows: &[u64]) -> Result<(Vec<Stored>, Further)> {
        let (mut all, mut further) = (self.records_in(id, rows), Further::default());
        let mut records = all.by_ref().take(RECORDS_MAX).collect::<Result<Vec<_>>>()?;
        for record in all {
            let Stored { spans, marks, row, .. } = record?;
            further = Further {
                spans: further.spans + spans,
                doubts: further.doubts.and(marks.doubts),
                last_row: row,
            };
        }
        if records.iter().any(|it| it.keeping.supersedes && it.kind != Kind::Arriving) {
            records.retain(|it| it.keeping.class.has_failed());
        }
        let is_given_up = |it: &mut Stored| {
            it.kind != Kind::Arriving
                && self
                    .family_of(it.row)
                    .given_up
                    .contains(&(it.checkpoint.window, it.checkpoint.shard))
        };
        if records.extract_if(.., is_given_up).count() > 0 {
            further.doubts = further.doubts.with(Doubt::NearGap, true);
        }
        Ok((records, further))
    }

    fn load_rows(
        &self,
        format: Format,
        id: TraceId,
        (mut records, further): (Vec<Stored>, Further),
        bytes_max: usize,
    ) -> Result<Option<Loaded>> {
        let is_held = records.iter().any(|it| it.kind == Kind::Arriving);
        let is_sampled = |it: &Stored| is_held && !it.keeping.class.has_failed();
        records.sort_by_key(|it| !is_sampled(it));
        let sampled_spans: usize =
            records.iter().filter(|it| is_sampled(it)).map(|it| it.spans).sum();
        let mut overlap = Overlap::default();
        let rules = BTreeSet::from_iter(records.iter().flat_map(|it| &it.source.error_rules));
        let error_rules =
            rules.into_iter().map(|it| it.parse()).collect::<Result<Vec<Rule>, _>>()?;
        let decoder = std::cell::LazyCell::new(|| Decoder::new(format, Rules::new(&error_rules)));
        let (mut allowance, mut is_full) = (Allowance::new(bytes_max), bytes_max == 0);
        let mut binary_text = BinaryText::within(bytes_max);
        let weight_kib: usize = records.iter().map(|it| it.pointer.weight_kib + 1).sum();
        let may_have_late_open_end = weight_kib << 10 > bytes_max / 2
            && records.iter().any(|it| it.is_late())
            && records.iter().any(|it| it.source.silent_peers.is_some());
        let mut parentage = Parentage::within(if may_have_late_open_end { bytes_max } else { 0 });
        for some in records.chunks_mut(PREFETCHED_MAX) {
            if some.len() > 1 && !is_full && self.backend.store.is_billed() {
                self.prefetch(some.iter())?;
            }
            for record in some {
                let (mut framed, was_full, is_late) = (Vec::new(), is_full, record.is_late());
                let is_read = !was_full || parentage.has_room();
                let (is_sampled, shared_before) = (is_sampled(record), overlap.shared);
                let admit = |item: &[u8]| {
                    parentage.add(format, item, is_late);
                    if was_full || !(is_full && is_sampled || overlap.admits(item, is_sampled)) {
                        return;
                    }
                    let size =
                        Size { bytes: item.len(), weighted_bytes: weighted_bytes(format, item) };
                    if allowance.admits(size, || decoder.is_error(item)) {
                        self.memory.add(size.weighted_bytes - size.bytes, bytes_max);
                        format.frame(&binary_text.item(format, item), |bytes| {
                            framed.extend_from_slice(bytes)
                        });
                    } else {
                        is_full = true;
                    }
                };
                if is_read && !self.read_record(record, bytes_max, admit)? {
                    return Ok(None);
                }
                framed.shrink_to_fit();
                (record.framed, record.spans) =
                    (framed, record.spans - (overlap.shared - shared_before));
            }
        }
        let loaded = Loaded {
            id,
            records,
            further,
            error_rules: error_rules.clone(),
            weight: allowance.weight,
            has_late_open_end: is_full && parentage.has_late_open_end(),
            exceeds_snapshot: overlap.shared < sampled_spans,
        };
        Ok(Some(loaded).filter(|it| it.records.iter().any(|it| !it.is_late())))
    }

    /// Passes the items of `record` to `take`. Returns false if the store no longer has them.
    fn read_record(
        &self,
        record: &Stored,
        bytes_max: usize,
        mut take: impl FnMut(&[u8]),
    ) -> Result<bool> {
        let backend @ Backend { store, format, .. } = &*self.backend;
        let weight = record.pointer.weight_kib << 10;
        self.memory.add(weight, bytes_max);
        if weight <= bytes_max
            && let Some(framed) = backend.wait_for(record.read_in_place(backend))?
        {
            format.items(&framed).for_each(take);
            return Ok(true);
        }
        // This holds a whole page.
        self.memory.add(bytes_max, bytes_max);
        let traces = Traces::of_part(store.clone(), *format, record.checkpoint);
        let mut traces = traces.with_sections(record.sections()).with_piece_bytes(1 << 20);
        loop {
            match backend.wait_for(traces.next())? {
                Ok(NextTrace::Trace(piece)) => {
                    piece.items().for_each(&mut take);
                    if piece.is_last {
                        return Ok(true);
                    }
                }
                Ok(_) | Err(StoreError::Damaged { .. })
                    if !matches!(backend.wait_for(store.manifest())?, Ok(Some(_))) =>
                {
                    return Err(StoreError::Unavailable("it is gone, or is not mounted".into()))
                        .context(STORE_IS_DOWN);
                }
                Ok(NextTrace::Pending)
                    if backend.wait_for(store.low_watermark())??.window
                        <= record.checkpoint.window =>
                {
                    bail!(
                        "the part that has this trace is missing from the store; run `etg repair`"
                    )
                }
                // Its part was given up, or has expired.
                Ok(_) | Err(StoreError::Expired { .. }) => return Ok(false),
                Err(error @ StoreError::Damaged { .. }) => return Err(error.into()),
                Err(error) => return Err(error).context(STORE_IS_DOWN),
            }
        }
    }
}
