//! The saved tables of version 5, which have all that is left of the blocks that a short log has dropped.
//!
//! A block was dropped only once two things were saved: the rows of the held traces, with their spans from it, and its
//! postings, which say what other traces had spans there. Both are in the sorted files that a shard's newest checkpoint lists.
//! If even a held trace's error could be dropped, the parts have its row too.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Context, Result};
use bytes::Bytes;
use etg_core::{Doubt, Doubts};
use etg_lsm::{FileIndex, page_records};
use etg_span::otlp::write_item;
use etg_span::{Format, TraceId, TraceKey};
use etg_store::{Envelope, OldMarks};
use futures::{StreamExt, TryStreamExt};
use serde::Deserialize;

use super::blocks::OldBlockId;
use super::{OldStore, OpenTraces, Standing, damage};

/// The numbers of two indexes.
const POSTINGS: u32 = 0;
const ROWS: u32 = 3;

#[derive(Deserialize)]
struct Checkpoint {
    _numbers_and_times: [u64; 7],
    /// Some block that entered before this time was dropped while its postings were lost.
    unknown_before: u64,
    _found_in: u64,
    files: Vec<SortedFile>,
}

#[derive(Deserialize)]
struct SortedFile {
    kind: u32,
    written_for: u64,
    checksum: u64,
    index: Range<usize>,
    _windows: Range<u64>,
    _keys: (u64, u32),
    _level: u8,
}

#[derive(Deserialize)]
struct SavedRow<'a> {
    id: (u8, u128),
    _windows_and_gaps: [u64; 3],
    _is_complete: bool,
    /// Those from which it has its spans.
    blocks: Vec<OldBlockId>,
    _times: (Option<Range<u64>>, u64),
    _hashes_and_size: (Vec<u64>, u64, bool),
    doubts: Doubts,
    /// [`SavedSpan`]s, compressed with LZ4.
    spans: &'a [u8],
}

#[derive(Deserialize)]
struct SavedSpan<'a> {
    hash: u64,
    _place: (u32, u64),
    #[serde(borrow)]
    context: [&'a [u8]; 3],
    span: &'a [u8],
}

#[derive(Deserialize)]
struct Posting {
    block: OldBlockId,
    _entries: u32,
}

/// An element of an index, in a part.
#[derive(Deserialize)]
struct PartRecord<'a> {
    kind: u32,
    _key: [u8; 8],
    element: &'a [u8],
}

/// `None` unless `bytes` are a sequence of `T`s.
fn decode_all<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Option<Vec<T>> {
    let mut all = Vec::new();
    while !bytes.is_empty() {
        let element;
        (element, bytes) = postcard::take_from_bytes(bytes).ok()?;
        all.push(element);
    }
    Some(all)
}

/// The keys and values of a sorted file, unless it is damaged.
fn entries(file: &SortedFile, bytes: &Bytes) -> Option<Vec<(TraceKey, Bytes)>> {
    let (index, mut entries) = (FileIndex::decode(bytes.get(file.index.clone())?)?, Vec::new());
    for page in index.pages_between(TraceKey(0), TraceKey(u64::MAX)) {
        let records = page_records(index.page(page, 0, bytes)?);
        entries.extend(records.map(|(key, value)| (key, bytes.slice_ref(value))));
    }
    (index.pages_bytes() as usize == file.index.start).then_some(entries)
}

/// What has been taken from the saved rows so far. A row was saved again whenever it grew.
struct Salvage<'a> {
    open: &'a OpenTraces,
    marks: &'a mut OldMarks,
    spans: BTreeSet<(TraceKey, u64)>,
    blocks: BTreeSet<(TraceKey, OldBlockId)>,
}

impl Salvage<'_> {
    /// Adds a request to `requests` for each span in `rows` that is new and of a trace that is not output.
    fn add_rows(&mut self, rows: &[u8], requests: &mut Vec<Bytes>) -> Option<()> {
        for row in decode_all::<SavedRow>(rows)? {
            let id = TraceId::new(row.id.1, row.id.0);
            if !self.open.failing.contains(&id) {
                continue;
            }
            let key = self.marks.key(id);
            self.marks.add(key, row.doubts);
            self.blocks.extend(row.blocks.iter().map(|&block| (key, block)));
            let spans = lz4_flex::block::decompress_size_prepended(row.spans).ok()?;
            for SavedSpan { hash, context, span, .. } in decode_all(&spans)? {
                if self.spans.insert((key, hash)) {
                    let mut request = Vec::new();
                    write_item(Format::OtlpProto, context, span, |it| {
                        request.extend_from_slice(it)
                    });
                    requests.push(request.into());
                }
            }
        }
        Some(())
    }

    /// Marks the trace of these `postings` if it had a span in a dropped block that no row has.
    fn add_postings(&mut self, key: TraceKey, postings: &[u8]) -> Option<()> {
        let is_lost = |it: &Posting| {
            self.open.dropped.contains(&it.block) && !self.blocks.contains(&(key, it.block))
        };
        let has_lost = decode_all(postings)?.iter().any(is_lost);
        self.marks.add(key, Doubts::default().with(Doubt::LookbackShortened, has_lost));
        Some(())
    }
}

impl OldStore {
    /// Gives `keep` the saved spans of the `open` traces, each as a request, and adds `marks` for the traces that have
    /// lost spans with the dropped blocks.
    pub async fn salvage_dropped(
        &self,
        (standing, open): (&Standing, &OpenTraces),
        marks: &mut OldMarks,
        mut keep: impl AsyncFnMut(Vec<Bytes>) -> Result<()>,
    ) -> Result<()> {
        let table = standing.plan().and_then(|it| it.table.as_ref());
        let Some(table) = table.filter(|_| !open.dropped.is_empty()) else { return Ok(()) };
        let mut salvage = Salvage { open, marks, spans: BTreeSet::new(), blocks: BTreeSet::new() };
        self.salvage_from_parts(table.pending_from, &mut salvage, &mut keep).await?;
        let (mut files, mut is_complete) = self.sorted_files(table.remembers_from).await?;
        // The postings are judged by what the rows have.
        files.sort_by_key(|(_, file)| file.kind == POSTINGS);
        for (name, file) in files {
            let (bytes, mut requests) = (self.objects.bytes(&name).await?, Vec::new());
            let add = |(key, value): (_, Bytes)| match file.kind {
                ROWS => salvage.add_rows(&value, &mut requests),
                _ => salvage.add_postings(key, &value),
            };
            is_complete &=
                bytes.and_then(|it| entries(&file, &it)?.into_iter().try_for_each(add)).is_some();
            keep(requests).await?;
        }
        marks.add_to_all(Doubts::default().with(Doubt::LookbackShortened, !is_complete));
        Ok(())
    }

    /// Takes the rows that the parts have, from the window `first` on.
    async fn salvage_from_parts(
        &self,
        first: u64,
        salvage: &mut Salvage<'_>,
        keep: &mut impl AsyncFnMut(Vec<Bytes>) -> Result<()>,
    ) -> Result<()> {
        let mut plans = self.plans(first.max(self.windows.start)..self.windows.end).boxed_local();
        while let Some(plan) = plans.try_next().await? {
            for part in self.parts(&plan).try_collect::<Vec<_>>().await?.iter().flatten() {
                let mut pages = part.record_pages().boxed_local();
                while let Some(page) = pages.try_next().await? {
                    let (damaged, mut requests) = (|| damage(&page.name, "damaged"), Vec::new());
                    let records = decode_all::<PartRecord>(&page.content).with_context(damaged)?;
                    for record in records.iter().filter(|it| it.kind == ROWS) {
                        salvage.add_rows(record.element, &mut requests).with_context(damaged)?;
                    }
                    keep(requests).await?;
                }
            }
        }
        Ok(())
    }

    /// The files of rows and of postings in the newest checkpoints, with their names, and whether those are all that
    /// were saved since the time `remembers_from`.
    async fn sorted_files(&self, remembers_from: u64) -> Result<(Vec<(String, SortedFile)>, bool)> {
        let table = self.newest_plan().await?.and_then(|it| it.table).unwrap_or_default();
        let (mut files, mut is_complete) = (Vec::new(), false);
        for sharding in table.earlier_sharding.into_iter().chain([table.sharding]) {
            let mut intact = 0;
            for shard in 0..sharding.count {
                let folder = format!("tables/{:010}-{shard}", sharding.since.0);
                let Some(checkpoint) = self.newest_checkpoint(&folder).await? else { continue };
                intact += u32::from(checkpoint.unknown_before <= remembers_from);
                let wanted =
                    checkpoint.files.into_iter().filter(|it| [ROWS, POSTINGS].contains(&it.kind));
                let name = |it: &SortedFile| {
                    format!("{folder}/{:010}-{:016x}.sorted", it.written_for, it.checksum)
                };
                files.extend(wanted.map(|it| (name(&it), it)));
            }
            is_complete |= intact == sharding.count;
        }
        Ok((files, is_complete))
    }

    /// `None` if there is none, or it is damaged.
    async fn newest_checkpoint(&self, folder: &str) -> Result<Option<Checkpoint>> {
        let names = self.objects.names(folder).await?;
        let Some(name) = names.iter().rfind(|it| it.ends_with(".checkpoint")) else {
            return Ok(None);
        };
        let bytes = self.objects.bytes(&format!("{folder}/{name}")).await?;
        Ok(bytes.and_then(|it| postcard::from_bytes(&Envelope::open(it)?.content()?).ok()))
    }
}
