//! The section of a part that has its records for the [table of traces](etg_core::table).

use etg_core::table::IndexKind;
use etg_core::{Shard, TraceKey, WindowId};
use object_store::path::Path;

use crate::part::{RECORDS, get_page, page_name};
use crate::store::part_name;
use crate::{Store, StoreError};

/// The records of one part, a page at a time.
#[derive(Debug)]
pub struct RecordPages<'a> {
    store: &'a Store,
    unread: std::vec::IntoIter<(Path, u64)>,
}

/// One page of them.
#[derive(Debug)]
pub struct RecordPage(Vec<u8>);

/// Appends one element of the index `kind` to a page.
pub(crate) fn encode(kind: IndexKind, key: TraceKey, element: &[u8], page: &mut Vec<u8>) {
    IndexKind::encode(&(kind, key.0.to_le_bytes()), page);
    IndexKind::encode(&element.len(), page);
    page.extend_from_slice(element);
}

impl RecordPage {
    /// Each element, with its index and its key.
    pub fn elements(&self) -> impl Iterator<Item = (IndexKind, TraceKey, &[u8])> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let (kind, key, element);
            ((kind, key, element), rest) = postcard::take_from_bytes(rest).ok()?;
            Some((kind, TraceKey(u64::from_le_bytes(key)), element))
        })
    }
}

impl Store {
    /// Opens the records of a part, which must have been written.
    pub async fn records(
        &self,
        window: WindowId,
        shard: Shard,
    ) -> Result<RecordPages<'_>, StoreError> {
        let damaged = |defect| StoreError::damaged(&part_name(window, shard), defect);
        let (header, _) =
            self.part_header(window, shard).await?.ok_or_else(|| damaged("missing"))?;
        let checksums = &header.ok_or_else(|| damaged("damaged"))?.pages[RECORDS];
        let pages = checksums.iter().map(|&sum| (page_name(window, shard, sum), sum));
        Ok(RecordPages { store: self, unread: Vec::from_iter(pages).into_iter() })
    }
}

impl RecordPages<'_> {
    /// The next page.
    pub async fn next(&mut self) -> Result<Option<RecordPage>, StoreError> {
        let Some((name, checksum)) = self.unread.next() else { return Ok(None) };
        let content = get_page(self.store, &name, checksum).await?.content();
        content.map(RecordPage).ok_or_else(|| StoreError::damaged(&name, "damaged")).map(Some)
    }
}
