//! A part: the late records, if any, followed by the traces of one shard of one window.
//!
//! The content is a sequence of framed items with an empty item after each trace. For span lines,
//! that is exactly what `etg cat --format lines` prints. The content is split into pages at item
//! boundaries. Every page but the last is a separate object. The last page is in the part's own
//! object, whose header lists the other pages and which is written after them. So a part of any
//! size appears atomically, and neither a writer nor a reader holds more than one page in memory.

use std::io::{Read, Seek, SeekFrom, Write};

use etg_core::{Format, OutputCounts, PartSummary, Shard, WindowId};
use object_store::path::Path;
use object_store::{GetOptions, GetRange};
use serde::{Deserialize, Serialize};
use tempfile::SpooledTempFile;
use xxhash_rust::xxh3::Xxh3Default;

use crate::envelope::{CONTENT_BYTES_MAX, Content, Envelope};
use crate::names::window_of;
use crate::store::{part_name, window_object};
use crate::{Store, StoreError, StoredPlan};

/// A reader keeps up to this many bytes of a part's pages in memory, and more in a temporary file.
const SPOOL_BYTES: usize = 4 << 20;
/// How much of the end of a part is fetched first. It covers the header of a part of 3,000 pages.
const TAIL_BYTES: u64 = 64 << 10;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Header {
    /// The checksum of the plan that the part was made from.
    plan: u64,
    shard: u32,
    /// The checksums of the pages before the last.
    pages: Vec<u64>,
    /// Whether the part's traces may lack spans that were deleted from the streams too early.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_possibly_incomplete: bool,
    /// The number of pages that hold late records. They precede the pages of traces.
    late_pages: usize,
    pub counts: OutputCounts,
    /// A hash of the uncompressed content of all pages.
    digest: u64,
    /// The size of the pages before the last.
    pages_bytes: u64,
}

impl Header {
    /// `bytes` is the size of the part's own object.
    fn part_summary(&self, window: WindowId, bytes: u64) -> PartSummary {
        let bytes = bytes.saturating_add(self.pages_bytes);
        PartSummary { window, shard: self.shard, digest: self.digest, bytes, output: self.counts }
    }
}

/// Pages are named by their content, so that two writers of one part cannot mix theirs.
fn page_name(window: WindowId, shard: Shard, checksum: u64) -> Path {
    window_object(window, &format!("-{}.{checksum:016x}.page", shard.index()))
}

/// A page of output: complete framed items, with an empty item after the last span of each trace. A
/// trace may continue in the next page.
#[derive(Debug)]
pub struct Page(pub Vec<u8>);

/// Writes one part. Dropping it leaves nothing that a reader would see.
pub struct PartWriter<'a> {
    store: &'a Store,
    window: WindowId,
    shard: Shard,
    format: Format,
    header: Header,
    text: Content,
    digest: Box<Xxh3Default>,
    page_bytes: usize,
    /// How many spans were added so far.
    spans: u64,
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
        let header = Header { plan: plan.checksum(), shard: shard.index(), ..Header::default() };
        let page_bytes = page_bytes.min(CONTENT_BYTES_MAX / 2);
        Self {
            store,
            window: plan.window,
            shard,
            format,
            header,
            text: Content::default(),
            digest: Box::default(),
            page_bytes,
            spans: 0,
        }
    }

    /// Adds a span to the current trace. Call [`Self::flush_page`] when this returns true.
    #[must_use]
    pub fn push_span(&mut self, item: &[u8]) -> bool {
        self.push(item);
        self.spans += 1;
        self.text.bytes() >= self.page_bytes
    }

    /// Marks the part's traces as possibly lacking spans that were deleted from the streams too
    /// early.
    pub fn set_possibly_incomplete(&mut self, is_possibly_incomplete: bool) {
        self.header.is_possibly_incomplete = is_possibly_incomplete;
    }

    /// Ends the current trace.
    pub fn end_trace(&mut self) {
        self.push(&[]);
        self.header.counts.traces += 1;
    }

    fn push(&mut self, item: &[u8]) {
        self.format.frame(item, |bytes| {
            self.text.push(bytes);
            self.digest.update(bytes);
        });
    }

    /// A hash of the text so far. It does not depend on the size of pages.
    pub fn digest(&self) -> u64 {
        self.digest.digest()
    }

    /// Writes the buffered content to the store as a page, which frees its memory.
    pub async fn flush_page(&mut self) -> Result<(), StoreError> {
        let page = Envelope::new(&(), std::mem::take(&mut self.text));
        self.store.create(&page_name(self.window, self.shard, page.checksum()), &page).await?;
        self.header.pages.push(page.checksum());
        self.header.pages_bytes += page.bytes().len() as u64;
        Ok(())
    }

    /// Ends the section of late records. Everything added after this call belongs to the traces.
    pub async fn end_late_records(&mut self) -> Result<(), StoreError> {
        if self.text.bytes() > 0 {
            self.flush_page().await?;
        }
        self.header.late_pages = self.header.pages.len();
        let late_records = self.header.counts.traces;
        self.header.counts = OutputCounts { traces: 0, late_records, late_spans: self.spans };
        Ok(())
    }

    /// Publishes the part and returns its summary. If another writer published the part first, the
    /// summary describes that writer's part.
    pub async fn finish(self) -> Result<PartSummary, StoreError> {
        let header = Header { digest: self.digest(), ..self.header };
        let (name, part) = (part_name(self.window, self.shard), Envelope::new(&header, self.text));
        if !self.store.create(&name, &part).await?
            && let PartStatus::Written(first) =
                self.store.part_status(self.window, self.shard).await?
        {
            return Ok(first);
        }
        Ok(header.part_summary(self.window, part.bytes().len() as u64))
    }
}

/// Which of the two sections of each part a reader wants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Sections {
    /// The traces.
    #[default]
    Traces,
    /// Spans that came after their trace was output, grouped by trace as traces are.
    Late,
    /// Both, in an order in which a trace comes before its late records.
    All,
}

/// A part whose pages were all found intact.
#[derive(Debug)]
pub(crate) struct PartReader {
    name: Path,
    /// A copy of the pages before the last, and where each starts and ends in it.
    spool: SpooledTempFile,
    earlier_pages: Vec<(u64, u64)>,
    last_page: Envelope,
    /// The content of the first pages, if a prefetch has decompressed them and they are unread.
    decompressed: [Option<Vec<u8>>; 2],
    pages_read: usize,
    pub header: Header,
}

impl PartReader {
    /// Opens a part, or returns `None` if it is not written yet.
    ///
    /// All pages are copied and verified before the first is returned, so that neither damage nor
    /// retention can interrupt a trace halfway.
    pub async fn open(
        store: &Store,
        plan: &StoredPlan,
        shard: Shard,
    ) -> Result<Option<Self>, StoreError> {
        let name = part_name(plan.window, shard);
        let decode = |last_page: Envelope| {
            let header: Header = last_page.header()?;
            let is_this_part = header.plan == plan.checksum() && header.shard == shard.index();
            is_this_part.then_some((header, last_page))
        };
        let Some((mut header, last_page)) = store.get_as(&name, decode).await? else {
            return Ok(None);
        };
        let (mut spool, mut earlier_pages) = (SpooledTempFile::new(SPOOL_BYTES), Vec::new());
        for &checksum in &header.pages {
            let page = get_page(store, &page_name(plan.window, shard, checksum), checksum).await?;
            let start = spool.stream_position()?;
            spool.write_all(&page.bytes())?;
            earlier_pages.push((start, spool.stream_position()?));
        }
        header.late_pages = header.late_pages.min(header.pages.len());
        let decompressed = Default::default();
        Ok(Some(Self {
            name,
            spool,
            earlier_pages,
            last_page,
            decompressed,
            pages_read: 0,
            header,
        }))
    }

    /// The next page. After an error, another call tries the same page again.
    pub fn next_page(&mut self, sections: Sections) -> Result<Option<Page>, StoreError> {
        match sections {
            Sections::Traces => self.pages_read = self.pages_read.max(self.header.late_pages),
            Sections::Late if self.pages_read >= self.header.late_pages => return Ok(None),
            Sections::Late | Sections::All => {}
        }
        let text = match self.decompressed.get_mut(self.pages_read).and_then(Option::take) {
            Some(text) => Some(text),
            None => self.decompress(self.pages_read)?,
        };
        self.pages_read += usize::from(text.is_some());
        Ok(text.map(Page))
    }

    /// Decompresses the first two pages in advance. Only a very large part has more.
    pub fn with_first_pages_decompressed(mut self) -> Self {
        self.decompressed = std::array::from_fn(|page| self.decompress(page).ok().flatten());
        self
    }

    fn decompress(&mut self, page: usize) -> Result<Option<Vec<u8>>, StoreError> {
        let text = match self.earlier_pages.get(page) {
            Some(&(start, end)) => {
                let mut page = vec![0; (end - start) as usize];
                self.spool.seek(SeekFrom::Start(start))?;
                self.spool.read_exact(&mut page)?;
                Envelope::open(page.into()).and_then(|page| page.content())
            }
            None if page == self.earlier_pages.len() => self.last_page.content(),
            None => return Ok(None),
        };
        text.ok_or_else(|| StoreError::damaged(&self.name, "damaged")).map(Some)
    }

    /// Whether the page just read holds late records.
    pub fn is_late(&self) -> bool {
        self.pages_read <= self.header.late_pages
    }
}

async fn get_page(store: &Store, name: &Path, checksum: u64) -> Result<Envelope, StoreError> {
    let page = store.get_as(name, |page| (page.checksum() == checksum).then_some(page)).await?;
    page.ok_or_else(|| StoreError::damaged(name, "missing"))
}

/// The state of a part, as far as its header shows.
#[derive(Clone, Copy, Debug)]
pub enum PartStatus {
    /// There is no such part.
    Absent,
    /// The part exists, but its header cannot be read.
    Damaged,
    /// The header can be read, and gives this summary. The content is not verified.
    Written(PartSummary),
}

impl Store {
    /// Reads a part's header only, so the cost does not depend on the part's size.
    pub async fn part_status(
        &self,
        window: WindowId,
        shard: Shard,
    ) -> Result<PartStatus, StoreError> {
        let name = part_name(window, shard);
        let Some(size) = self.size(&name).await? else { return Ok(PartStatus::Absent) };
        self.make_durable(&name).await?;
        for start in [size.saturating_sub(TAIL_BYTES), 0].into_iter().filter(|_| size > 0) {
            let tail = GetOptions { range: Some(GetRange::Offset(start)), ..GetOptions::default() };
            let tail = self.objects.get_opts(&name, tail).await?.bytes().await?;
            if let Some(header) = Envelope::unchecked_header::<Header>(&tail) {
                return Ok(PartStatus::Written(header.part_summary(window, size)));
            }
        }
        Ok(PartStatus::Damaged)
    }

    /// Whether a part is there, with all its pages, and undamaged.
    pub async fn is_intact(&self, plan: &StoredPlan, shard: Shard) -> Result<bool, StoreError> {
        match PartReader::open(self, plan, shard).await {
            Ok(part) => Ok(part.is_some()),
            Err(StoreError::Damaged { .. }) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Deletes the damaged pages of a part, so that they can be written again.
    pub async fn discard_pages(&self, window: WindowId, shard: Shard) -> Result<(), StoreError> {
        // Find the pages by name, because a damaged part's header can no longer list them.
        let part = part_name(window, shard);
        let prefix = part.as_ref().trim_end_matches("part");
        for page in self.list_beside(&part).await? {
            let is_damaged = page.as_ref().starts_with(prefix)
                && page != part
                && matches!(self.get_as(&page, Some).await, Err(StoreError::Damaged { .. }));
            if is_damaged {
                self.delete(&page).await?;
            }
        }
        Ok(())
    }

    /// Deletes a part unless it is intact, so that it can be written again.
    pub async fn discard_part(&self, plan: &StoredPlan, shard: Shard) -> Result<(), StoreError> {
        if self.is_intact(plan, shard).await? {
            return Ok(());
        }
        self.delete(&part_name(plan.window, shard)).await
    }

    /// The pages that the part called `name` lists, unless it is missing or damaged.
    pub(crate) async fn pages_of(&self, name: &Path) -> Result<Option<Vec<Path>>, StoreError> {
        let pages = |part: Envelope| {
            let header: Header = part.header()?;
            let window = window_of(name.filename()?)?;
            let shard = Shard::new(header.shard, u32::MAX)?;
            Some(header.pages.iter().map(|&sum| page_name(window, shard, sum)).collect())
        };
        match self.get_as(name, pages).await {
            Err(StoreError::Damaged { .. }) => Ok(None),
            pages => pages,
        }
    }
}
