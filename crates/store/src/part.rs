//! A part: the late records, if any, and then the traces of one shard of one window.
//!
//! Its content is framed items, with an empty one after each trace: for lines, just what
//! `etg cat --format lines` prints. That is cut into pages between items. The last page is in
//! the part's own object, which lists the others and is written after them. So a part of any size
//! appears all at once, and neither its writer nor its reader holds more than a page.

use etg_core::{Format, Shard, Strays, WindowId};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::envelope::{CONTENT_BYTES_MAX, Content, Envelope};
use crate::store::{part_name, window_object};
use crate::{Store, StoreError, StoredPlan};

#[derive(Debug, Default, Serialize, Deserialize)]
struct Header {
    /// The checksum of the plan that the part was made from.
    plan: u64,
    shard: u32,
    /// The checksums of the pages before the last.
    pages: Vec<u64>,
    /// Its traces may lack spans that the streams no longer had.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_unproven: bool,
    /// So many of them hold late records. They come first.
    late_pages: usize,
    strays: Strays,
}

/// Pages are named by their content, so that two writers of one part cannot mix theirs.
fn page_name(window: WindowId, shard: Shard, checksum: u64) -> Path {
    window_object(window, &format!("-{}.{checksum:016x}.page", shard.index()))
}

/// Some output: whole framed items, with an empty one after each trace's last. A trace may go on
/// in the next page.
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
    page_bytes: usize,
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
        let header = Header { plan: plan.checksum, shard: shard.index(), ..Header::default() };
        let page_bytes = page_bytes.min(CONTENT_BYTES_MAX / 2);
        Self {
            store,
            window: plan.window,
            shard,
            format,
            header,
            text: Content::default(),
            page_bytes,
        }
    }

    /// Adds a span to the current trace. Call [`Self::flush_page`] when this returns true.
    #[must_use]
    pub fn push_span(&mut self, item: &[u8]) -> bool {
        self.format.frame(item, |bytes| self.text.push(bytes));
        self.text.bytes() >= self.page_bytes
    }

    /// Says whether its traces may lack spans that the streams no longer had.
    pub fn set_unproven(&mut self, is_unproven: bool) {
        self.header.is_unproven = is_unproven;
    }

    /// Ends the current trace.
    pub fn end_trace(&mut self) {
        self.format.frame(&[], |bytes| self.text.push(bytes));
    }

    /// Moves the text so far out of memory.
    pub async fn flush_page(&mut self) -> Result<(), StoreError> {
        let page = Envelope::new(&(), std::mem::take(&mut self.text));
        self.store.create(&page_name(self.window, self.shard, page.checksum()), &page).await?;
        self.header.pages.push(page.checksum());
        Ok(())
    }

    /// Makes all that was added so far the part's late records. What follows is its traces.
    pub async fn end_late_records(&mut self) -> Result<(), StoreError> {
        if self.text.bytes() > 0 {
            self.flush_page().await?;
        }
        self.header.late_pages = self.header.pages.len();
        Ok(())
    }

    /// Publishes the part. If another writer was first, it wrote the same traces.
    pub async fn finish(self, strays: Strays) -> Result<(), StoreError> {
        let part = Envelope::new(&Header { strays, ..self.header }, self.text);
        self.store.create(&part_name(self.window, self.shard), &part).await.map(drop)
    }
}

/// Which records a reader wants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Records {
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
    earlier_pages: Vec<(Path, u64)>,
    last_page: Envelope,
    pages_read: usize,
    pub is_unproven: bool,
    late_pages: usize,
    pub strays: Strays,
}

impl PartReader {
    /// Checks every page before the first is shown, so that damage cannot cut a trace short.
    pub async fn open(
        store: &Store,
        plan: &StoredPlan,
        shard: Shard,
    ) -> Result<Option<Self>, StoreError> {
        let name = part_name(plan.window, shard);
        let decode = |last_page: Envelope| {
            let header: Header = last_page.header()?;
            let pages = header.pages.iter().map(|&sum| (page_name(plan.window, shard, sum), sum));
            let earlier_pages = pages.collect();
            (header.plan == plan.checksum && header.shard == shard.index()).then(|| Self {
                name: name.clone(),
                earlier_pages,
                last_page,
                pages_read: 0,
                is_unproven: header.is_unproven,
                late_pages: header.late_pages.min(header.pages.len()),
                strays: header.strays,
            })
        };
        let Some(part) = store.get_as(&name, decode).await? else { return Ok(None) };
        for (name, checksum) in &part.earlier_pages {
            get_page(store, name, *checksum).await?;
        }
        Ok(Some(part))
    }

    /// The next page. After an error, another call tries the same page again.
    pub async fn next_page(
        &mut self,
        store: &Store,
        records: Records,
    ) -> Result<Option<Page>, StoreError> {
        match records {
            Records::Traces => self.pages_read = self.pages_read.max(self.late_pages),
            Records::Late if self.pages_read >= self.late_pages => return Ok(None),
            Records::Late | Records::All => {}
        }
        let text = match self.earlier_pages.get(self.pages_read) {
            Some((name, checksum)) => get_page(store, name, *checksum).await?.content(),
            None if self.pages_read == self.earlier_pages.len() => self.last_page.content(),
            None => return Ok(None),
        };
        let text = text.ok_or_else(|| StoreError::damaged(&self.name, "damaged"))?;
        self.pages_read += 1;
        Ok(Some(Page(text)))
    }

    /// Whether the page just read holds late records.
    pub fn is_late(&self) -> bool {
        self.pages_read <= self.late_pages
    }
}

async fn get_page(store: &Store, name: &Path, checksum: u64) -> Result<Envelope, StoreError> {
    let page = store.get_as(name, |page| (page.checksum() == checksum).then_some(page)).await?;
    page.ok_or_else(|| StoreError::damaged(name, "missing"))
}

impl Store {
    /// Deletes whatever is damaged of a part, so that it can be written again.
    /// Returns whether the part is there and intact.
    pub async fn check_or_discard_part(
        &self,
        plan: &StoredPlan,
        shard: Shard,
    ) -> Result<bool, StoreError> {
        match PartReader::open(self, plan, shard).await {
            Ok(Some(_)) => return Ok(true),
            Ok(None) | Err(StoreError::Damaged { .. }) => {}
            Err(error) => return Err(error),
        }
        // The pages go by name, as a damaged part can no longer say which are its own.
        let part = part_name(plan.window, shard);
        let prefix = part.as_ref().trim_end_matches("part");
        self.delete(&part).await?;
        for page in self.list_beside(&part).await? {
            let is_damaged = page.as_ref().starts_with(prefix)
                && matches!(self.get_as(&page, Some).await, Err(StoreError::Damaged { .. }));
            if is_damaged {
                self.delete(&page).await?;
            }
        }
        Ok(false)
    }
}
