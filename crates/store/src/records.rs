//! The sections of a part that have its records and saved rows for the [table of traces](etg_table).
//!
//! If the saved tables are lost, only these say which traces are output already, and which spans a held trace had in
//! segments that were dropped. So their pages outlive the part, and are then found by their names.

use std::collections::BTreeMap;
use std::ops::Range;

use etg_core::WindowId;
use etg_span::{Shard, TraceKey};
use etg_table::IndexKind;
use futures::TryStreamExt;
use object_store::path::Path;

use crate::envelope::Envelope;
use crate::names::{WINDOWS_PER_FOLDER, part_name, window_of};
use crate::part::{FOR_TABLE, HELD, PageHeader, SAMPLED_RECORDS, SpareDigest, table_page};
use crate::{LookbackMarks, Store, StoreError, StoredPlan};

/// The records of one part, a page at a time.
#[derive(Debug)]
pub struct RecordPages<'a> {
    store: &'a Store,
    unread: std::vec::IntoIter<(Path, u64)>,
}

/// The pages of records that were found by a listing, for each window and shard.
#[derive(Debug, Default)]
pub struct ListedRecords(BTreeMap<(WindowId, u32), Vec<(Path, u64)>>);

impl ListedRecords {
    /// Opens those of one part.
    pub fn of<'a>(&self, store: &'a Store, window: WindowId, shard: Shard) -> RecordPages<'a> {
        RecordPages { store, unread: self.names(window, shard).into_iter() }
    }

    /// Opens those of all parts.
    pub fn all(self, store: &Store) -> RecordPages<'_> {
        RecordPages { store, unread: Vec::from_iter(self.0.into_values().flatten()).into_iter() }
    }

    /// Opens those of each part in turn.
    pub fn by_part(self, store: &Store) -> impl Iterator<Item = (WindowId, RecordPages<'_>)> {
        let parts = self.0.into_iter();
        parts.map(move |((window, _), it)| (window, RecordPages { store, unread: it.into_iter() }))
    }

    /// The names and the checksums of those of one part.
    pub(crate) fn names(&self, window: WindowId, shard: Shard) -> Vec<(Path, u64)> {
        self.0.get(&(window, shard.index())).cloned().unwrap_or_default()
    }
}

/// One page of them.
#[derive(Debug)]
pub struct RecordPage(pub(crate) Vec<u8>);

/// Appends one element of the index `kind` to a page.
pub(crate) fn encode(kind: IndexKind, key: TraceKey, element: &[u8], page: &mut Vec<u8>) {
    IndexKind::encode(&(kind, key.0.to_le_bytes()), page);
    IndexKind::encode(&element.len(), page);
    page.extend_from_slice(element);
}

/// An element with its index and its key, as [`encode`] writes them.
type Element<'a> = (IndexKind, [u8; 8], &'a [u8]);

impl RecordPage {
    /// The page in `object`, unless some of it cannot be decoded.
    pub(crate) fn decode(object: &Envelope) -> Option<Self> {
        let content = object.content()?;
        let mut rest = &content[..];
        while !rest.is_empty() {
            (_, rest) = postcard::take_from_bytes::<Element>(rest).ok()?;
        }
        Some(Self(content))
    }

    /// Each element, with its index and its key.
    pub fn elements(&self) -> impl Iterator<Item = (IndexKind, TraceKey, &[u8])> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let (kind, key, element): Element;
            // `decode` has shown that this fails only at the end.
            ((kind, key, element), rest) = postcard::take_from_bytes(rest).ok()?;
            Some((kind, TraceKey(u64::from_le_bytes(key)), element))
        })
    }
}

impl Store {
    /// The page of records or of saved rows that has this `name`.
    pub(crate) async fn record_page(
        &self,
        name: &Path,
        checksum: u64,
    ) -> Result<RecordPage, StoreError> {
        let decode =
            |page: Envelope| RecordPage::decode(&page).filter(|_| page.checksum() == checksum);
        self.get_as(name, decode).await?.ok_or_else(|| StoreError::damaged(name, "missing"))
    }

    /// Opens the records of a part, which must have been written.
    pub async fn records(
        &self,
        window: WindowId,
        shard: Shard,
    ) -> Result<RecordPages<'_>, StoreError> {
        let damaged = |defect| StoreError::damaged(&part_name(window, shard), defect);
        let (header, _) =
            self.part_header(window, shard).await?.ok_or_else(|| damaged("missing"))?;
        let pages = header.ok_or_else(|| damaged("damaged"))?.pages_in(FOR_TABLE, window, shard);
        Ok(RecordPages { store: self, unread: pages.into_iter() })
    }

    /// The digest of a part whose header is lost, and the number of gaps that it was made under, if its pages of records
    /// tell. Those of two writers that have raced may disagree, and then do not.
    pub async fn spare_digest(
        &self,
        plan: &StoredPlan,
        shard: Shard,
    ) -> Result<Option<(u64, u32)>, StoreError> {
        Ok(self.spare_header(plan, shard).await?.map(|it| (it.digest, it.gaps)))
    }

    /// The marks that a part has listed, if it has listed any, was made under so many `gaps`, and its header or a copy is left.
    pub async fn lookback_marks(
        &self,
        plan: &StoredPlan,
        shard: Shard,
        gaps: usize,
    ) -> Result<Option<LookbackMarks>, StoreError> {
        let listed = match self.part_header(plan.window, shard).await? {
            Some((Some(header), _)) => Some((header.gaps, header.lookback_marks)),
            _ => self.spare_header(plan, shard).await?.map(|it| (it.gaps, it.lookback_marks)),
        };
        Ok(listed.filter(|it| it.0 as usize == gaps).and_then(|it| it.1))
    }

    async fn spare_header(
        &self,
        plan: &StoredPlan,
        shard: Shard,
    ) -> Result<Option<SpareDigest>, StoreError> {
        let (window, mut found) = (plan.window, BTreeMap::new());
        for (name, _) in
            self.list_records(window..window.next(), window).await?.names(window, shard)
        {
            let header = match self.get_as(&name, |page| page.header::<PageHeader>()).await {
                Err(StoreError::Damaged { .. }) => return Ok(None),
                header => header?,
            };
            let spare = header.and_then(|it| it.part).filter(|it| it.plan == plan.checksum());
            found.extend(spare.map(|it| ((it.digest, it.gaps), it)));
        }
        Ok(found.pop_first().filter(|_| found.is_empty()).map(|it| it.1))
    }

    /// Finds the records of `windows` without their parts, and the saved rows of those from `held_from` on. It cannot
    /// tell if a page is missing. Pages of a writer that lost a race have the same records as those of the winner.
    pub async fn list_records(
        &self,
        windows: Range<WindowId>,
        held_from: WindowId,
    ) -> Result<ListedRecords, StoreError> {
        let (mut listed, mut first) = (ListedRecords::default(), windows.start);
        while first < windows.end {
            let mut names = self.names_from(first..windows.end);
            while let Some(name) = names.try_next().await? {
                if let Some((shard, section, checksum)) = table_page(&name)
                    && let Some(window) = name.filename().and_then(window_of)
                    && (section != HELD || window >= held_from)
                {
                    listed.0.entry((window, shard)).or_default().push((name, checksum));
                }
            }
            first = WindowId((first.0 + 1).next_multiple_of(WINDOWS_PER_FOLDER));
        }
        Ok(listed)
    }
}

impl RecordPages<'_> {
    /// Whether no page is left to read.
    pub fn is_empty(&self) -> bool {
        self.unread.len() == 0
    }

    /// These pages without the damaged ones, for a reader that can do without pages that are missing. A repair leaves a
    /// damaged page in place until it has rebuilt it, so a listing finds those too.
    pub async fn without_damaged(self) -> Result<Self, StoreError> {
        let mut intact = Vec::new();
        for page in self.unread {
            if !self.store.is_damaged(&page.0).await? {
                intact.push(page);
            }
        }
        Ok(Self { store: self.store, unread: intact.into_iter() })
    }

    /// The next page.
    pub async fn next(&mut self) -> Result<Option<RecordPage>, StoreError> {
        for (name, checksum) in self.unread.by_ref() {
            let page = self.store.record_page(&name, checksum).await;
            let is_sampled = table_page(&name).is_some_and(|it| it.1 == SAMPLED_RECORDS);
            let Some(window) = name.filename().and_then(window_of).filter(|_| is_sampled) else {
                return page.map(Some);
            };
            if let Some(page) = self.store.unless_sampled_expired(window, page).await? {
                return Ok(Some(page));
            }
        }
        Ok(None)
    }
}
