//! Writes a part, in the format that [`crate::part`] describes.

use etg_core::table::{IndexKind, TableSummary};
use etg_core::{Doubts, Format, PartSummary, Shard, TraceId, TraceKey, WindowId};
use futures::future::try_join_all;
use tokio::task::JoinHandle;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::compact::{Contexts, Head};
use crate::envelope::{CONTENT_BYTES_MAX, Content, Envelope};
use crate::part::{Header, PageHeader, RECORDS, page_name};
use crate::store::part_name;
use crate::{PartStatus, Section, Store, StoreError, StoredPlan};

/// Pages that are smaller than this are not divided further for the sake of speed.
const BACKGROUND_PAGE_BYTES_MIN: usize = 8 << 20;
/// How much of a giant span is compressed before it is freed.
const PIECE_BYTES: usize = 1 << 20;
const NO_PANIC: &str = "writing a page does not panic";

/// Writes one part. Its sections may be filled in any order, a trace at a time, but within a section
/// traces must be sorted by ID. Dropping the writer leaves nothing that a reader would see.
pub struct PartWriter<'a> {
    store: &'a Store,
    window: WindowId,
    shard: Shard,
    format: Format,
    header: Header,
    /// In the order of [`Header::pages`].
    buffers: Box<[SectionBuffer; 4]>,
    buffered_bytes: usize,
    page_bytes: usize,
    section: Section,
    /// The current trace, if there are doubts about it.
    doubted: Option<(u128, Doubts)>,
    /// Pages that are compressed, and wait to be stored together with others.
    sealed: Vec<(usize, Envelope)>,
    /// See [`Self::write_in_background`].
    is_in_background: bool,
    /// The pages that are being compressed and stored meanwhile.
    background: Option<JoinHandle<Result<Vec<StoredPage>, StoreError>>>,
}

struct StoredPage {
    section: usize,
    checksum: u64,
    bytes: u64,
}

/// The page of one section that is being filled.
#[derive(Default)]
struct SectionBuffer {
    content: Option<Content>,
    contexts: Contexts,
    doubts: Vec<(u128, Doubts)>,
    /// Covers the section's earlier pages too.
    digest: Xxh3Default,
}

fn append(content: &mut Option<Content>, bytes: &[u8], is_lazy: bool) {
    content.get_or_insert_with(if is_lazy { Content::lazy } else { Content::default }).push(bytes);
}

impl SectionBuffer {
    fn push(&mut self, bytes: &[u8], is_lazy: bool) {
        if self.content.is_none() {
            self.contexts = Contexts::default();
        }
        append(&mut self.content, bytes, is_lazy);
        self.digest.update(bytes);
    }

    /// Pushes an item of so many bytes, which `push_bytes` supplies.
    fn push_item(
        &mut self,
        format: Format,
        item_bytes: usize,
        is_lazy: bool,
        push_bytes: impl FnOnce(&mut Self),
    ) {
        if format != Format::Lines {
            Head::Item(item_bytes).encode(|head| self.push(head, is_lazy));
        }
        push_bytes(self);
        if format == Format::Lines {
            self.push(b"\n", is_lazy);
        }
    }

    /// The numbers of contexts depend on where pages end, so the digest has their hashes instead.
    fn push_span_in(&mut self, context: [&[u8]; 3], span: &[u8], is_lazy: bool) {
        if self.content.is_none() {
            self.contexts = Contexts::default();
        }
        let mut write = |bytes: &[u8]| append(&mut self.content, bytes, is_lazy);
        let context = context.map(|fields| self.contexts.number(fields, &mut write));
        Head::Span(context.map(|it| it.0), span.len()).encode(&mut write);
        write(span);
        let hashes = [context[0].1, context[1].1, context[2].1, xxh3_64(span)];
        self.digest.update(hashes.map(u64::to_le_bytes).as_flattened());
    }
}

impl<'a> PartWriter<'a> {
    /// Starts the part of `shard`, with pages of about `page_bytes` before compression.
    pub fn new(
        store: &'a Store,
        plan: &StoredPlan,
        shard: Shard,
        format: Format,
        page_bytes: usize,
    ) -> Self {
        Self {
            store,
            window: plan.window,
            shard,
            format,
            header: Header {
                plan: plan.checksum(),
                shard: shard.index(),
                format,
                ..Header::default()
            },
            buffers: Box::default(),
            buffered_bytes: 0,
            page_bytes: page_bytes.min(CONTENT_BYTES_MAX / 2),
            section: Section::Traces,
            doubted: None,
            sealed: Vec::new(),
            is_in_background: false,
            background: None,
        }
    }

    /// Records doubts about every trace of the part. Call it before any is added.
    pub fn set_part_doubts(&mut self, doubts: Doubts) {
        self.header.part_doubts = doubts;
    }

    /// Records how many gaps the part is made under.
    pub fn set_gaps(&mut self, count: usize) {
        self.header.gaps = count as u32;
    }

    /// Chooses the section for the traces that follow. At first it is [`Section::Traces`].
    pub fn select(&mut self, section: Section) {
        self.section = section;
    }

    /// Records doubts about the trace whose first span is added next.
    pub fn set_trace_doubts(&mut self, id: TraceId, doubts: Doubts) {
        self.doubted = Some((id.value(), doubts)).filter(|_| !doubts.is_empty());
    }

    /// Adds a span to the current trace. Call [`Self::flush_pages`] when this returns true.
    #[must_use]
    pub fn push_span(&mut self, item: &[u8]) -> bool {
        let buffer = &mut self.buffers[self.section as usize];
        let is_lazy = self.is_in_background;
        buffer.push_item(self.format, item.len(), is_lazy, |it| it.push(item, is_lazy));
        self.count_span(item.len())
    }

    /// As [`Self::push_span`], for a span whose [context](etg_core::otlp::Item::context) is apart.
    #[must_use]
    pub fn push_span_in(&mut self, context: [&[u8]; 3], span: &[u8]) -> bool {
        if self.format == Format::Lines {
            return self.push_span(span);
        }
        let buffer = &mut self.buffers[self.section as usize];
        let before = buffer.content.as_ref().map_or(0, Content::bytes);
        buffer.push_span_in(context, span, self.is_in_background);
        let after = buffer.content.as_ref().map_or(0, Content::bytes);
        self.count_span(after - before)
    }

    /// As [`Self::push_span`], and frees `item` piece by piece as it is compressed. The smallest budget
    /// has no room for the largest span twice.
    #[must_use]
    pub fn push_giant_span(&mut self, mut item: Vec<u8>) -> bool {
        let (buffer, item_bytes) = (&mut self.buffers[self.section as usize], item.len());
        let is_lazy = self.is_in_background;
        buffer.push_item(self.format, item_bytes, is_lazy, |buffer| {
            while !item.is_empty() {
                buffer.push(item.drain(..item.len().min(PIECE_BYTES)).as_slice(), is_lazy);
                item.shrink_to_fit();
            }
        });
        self.count_span(item_bytes)
    }

    fn count_span(&mut self, item_bytes: usize) -> bool {
        let buffer = &mut self.buffers[self.section as usize];
        buffer.doubts.extend(self.doubted.filter(|it| buffer.doubts.last() != Some(it)));
        self.header.counts.late_spans += u64::from(self.section == Section::Late);
        self.is_full_after(item_bytes + 1)
    }

    /// Ends the current trace.
    pub fn end_trace(&mut self) {
        let buffer = &mut self.buffers[self.section as usize];
        buffer.push_item(self.format, 0, self.is_in_background, |_| {});
        let doubts = self.doubted.take().unwrap_or_default().1;
        if !doubts.is_empty() {
            buffer.digest.update(&doubts.0.to_le_bytes());
        }
        match self.section {
            Section::Late => self.header.counts.late_records += 1,
            Section::Traces => self.header.counts.add_trace(doubts.and(self.header.part_doubts)),
            Section::Arriving => {}
        }
    }

    /// Adds an element for one of the table's indexes. Call [`Self::flush_pages`] when this returns true.
    #[must_use]
    pub fn push_record(&mut self, kind: IndexKind, key: TraceKey, element: &[u8]) -> bool {
        let mut encoded = Vec::with_capacity(element.len() + 16);
        crate::records::encode(kind, key, element, &mut encoded);
        // Any assembler may save other rows, and none of that is output.
        let digest = (kind == IndexKind::Rows).then(|| self.buffers[RECORDS].digest.clone());
        self.buffers[RECORDS].push(&encoded, self.is_in_background);
        if let Some(digest) = digest {
            self.buffers[RECORDS].digest = digest;
        }
        self.is_full_after(encoded.len())
    }

    /// See [`TableSummary::is_degraded`].
    pub fn is_degraded(&self) -> bool {
        self.header.table.is_some_and(|it| it.is_degraded)
    }

    /// Records what the window has left in its table.
    pub fn set_table_summary(&mut self, summary: TableSummary) {
        self.header.table = Some(summary);
    }

    fn is_full_after(&mut self, bytes: usize) -> bool {
        self.buffered_bytes += bytes;
        self.buffered_bytes >= self.page_bytes
    }

    /// A hash of the content so far. It does not depend on the size of pages.
    pub fn digest(&self) -> u64 {
        xxh3_64(self.buffers.each_ref().map(|it| it.digest.digest().to_le_bytes()).as_flattened())
    }

    /// Makes a page of each section of what is buffered, which frees most of its memory. Pages are stored
    /// several at once, as a bucket takes long whatever their size.
    pub async fn flush_pages(&mut self) -> Result<(), StoreError> {
        self.await_background().await?;
        let take = |(section, buffer): (usize, &mut SectionBuffer)| {
            let content = buffer.content.take()?;
            Some((section, PageHeader { doubts: std::mem::take(&mut buffer.doubts) }, content))
        };
        let pages = Vec::from_iter(self.buffers.iter_mut().enumerate().filter_map(take));
        self.buffered_bytes = 0;
        let compress = move || {
            let pages = pages.into_iter();
            pages
                .map(|(section, header, content)| (section, Envelope::new(&header, content)))
                .collect()
        };
        let (window, shard) = (self.window, self.shard);
        if self.is_in_background {
            let (compressed, store) = (tokio::task::spawn_blocking(compress), self.store.clone());
            self.background = Some(tokio::spawn(async move {
                create_pages(&store, window, shard, compressed.await.expect(NO_PANIC)).await
            }));
        } else {
            self.sealed.append(&mut compress());
            if self.sealed.iter().map(|(_, page)| page.bytes().len()).sum::<usize>()
                > self.page_bytes / 2
            {
                self.store_sealed().await?;
            }
        }
        Ok(())
    }

    async fn store_sealed(&mut self) -> Result<(), StoreError> {
        let pages =
            create_pages(self.store, self.window, self.shard, std::mem::take(&mut self.sealed))
                .await?;
        self.list(pages);
        Ok(())
    }

    /// From now on, pages are compressed on another thread, and are stored while the next are filled.
    ///
    /// That is worth it only in a large part, because bytes are cheapest to compress while they are in
    /// the processor's cache. Pages become a third as large, so that the one being filled, the one
    /// being compressed and its compressed form together take no more memory than was allowed.
    pub fn write_in_background(&mut self) {
        if !self.is_in_background && self.page_bytes >= BACKGROUND_PAGE_BYTES_MIN {
            (self.is_in_background, self.page_bytes) = (true, self.page_bytes / 3);
        }
    }

    async fn await_background(&mut self) -> Result<(), StoreError> {
        if self.is_in_background {
            self.store_sealed().await?;
        }
        if let Some(task) = self.background.take() {
            self.list(task.await.expect(NO_PANIC)?);
        }
        Ok(())
    }

    /// Lists stored pages in the header.
    fn list(&mut self, pages: Vec<StoredPage>) {
        for StoredPage { section, checksum, bytes } in pages {
            self.header.pages[section].push(checksum);
            // The table keeps a copy of the records in its sorted files for as long as the part is kept.
            let copies = if section == RECORDS { bytes } else { 0 };
            self.header.pages_bytes += crate::envelope::in_blocks(bytes) + copies;
        }
    }

    /// Publishes the part and returns its summary. If another writer published the part first, the
    /// summary describes that writer's part.
    pub async fn finish(mut self) -> Result<PartSummary, StoreError> {
        let traces = &mut self.buffers[Section::Traces as usize];
        let (content, doubts) = (traces.content.take(), std::mem::take(&mut traces.doubts));
        self.flush_pages().await?;
        self.await_background().await?;
        self.store_sealed().await?;
        let header = Header { digest: self.digest(), doubts, ..self.header };
        let part = Envelope::new(&header, content.unwrap_or_default());
        if !self.store.create(&part_name(self.window, self.shard), &part).await?
            && let PartStatus::Written(first) =
                self.store.part_status(self.window, self.shard).await?
        {
            return Ok(first);
        }
        Ok(header.part_summary(self.window, part.bytes().len() as u64))
    }
}

/// Stores `pages`, each of which comes with the number of its section.
async fn create_pages(
    store: &Store,
    window: WindowId,
    shard: Shard,
    pages: Vec<(usize, Envelope)>,
) -> Result<Vec<StoredPage>, StoreError> {
    try_join_all(pages.into_iter().map(|(section, page)| async move {
        let (checksum, bytes) = (page.checksum(), page.bytes().len() as u64);
        store.create(&page_name(window, shard, checksum), &page).await?;
        Ok(StoredPage { section, checksum, bytes })
    }))
    .await
}
