//! Looks some traces up in the saved postings of its shard, for a reader that has no table of traces.

use std::collections::BTreeSet;

use etg_lsm::{FileIndex, page_records};
use etg_span::TraceKey;
use etg_table::{BlockId, IndexKind, Posting};
use futures::{StreamExt, TryStreamExt, stream};
use xxhash_rust::xxh3::xxh3_64;

use crate::{SortedFile, StoreError, TableCheckpoint, TableFolder};

const FILES_AT_ONCE: usize = 16;
const PAGES_AT_ONCE: usize = 4;

impl TableFolder {
    /// The blocks that have an entry of the traces with these sorted `keys`, each with that key, according to the files of `checkpoint`.
    pub async fn posted_blocks(
        &self,
        checkpoint: &TableCheckpoint,
        keys: &[TraceKey],
    ) -> Result<BTreeSet<(BlockId, TraceKey)>, StoreError> {
        let may_have = |it: &&SortedFile| {
            let (first, last) = it.keys.ends();
            it.kind == IndexKind::Postings && keys.iter().any(|key| (first..=last).contains(key))
        };
        let lookups = Vec::from_iter(
            checkpoint.files.iter().filter(may_have).map(|it| self.postings_in(it, keys)),
        );
        let postings = stream::iter(lookups).buffer_unordered(FILES_AT_ONCE).try_concat().await?;
        Ok(postings.into_iter().collect())
    }

    async fn postings_in(
        &self,
        file: &SortedFile,
        keys: &[TraceKey],
    ) -> Result<Vec<(BlockId, TraceKey)>, StoreError> {
        let index = Some(self.read(file, file.index.clone()).await?)
            .filter(|it| xxh3_64(it) == file.checksum);
        let index =
            &index.and_then(|it| FileIndex::decode(&it)).ok_or_else(|| self.damaged(file))?;
        let read = |page| async move {
            let bytes = self.read(file, index.bytes_of(&(page..page + 1))).await?;
            let page = index.page(page, page, &bytes).ok_or_else(|| self.damaged(file))?;
            let values = page_records(page).filter(|it| keys.binary_search(&it.0).is_ok());
            let postings = values.flat_map(|(key, value)| {
                Posting::decode(value).map(move |it| it.map(|it| (it.block, key)))
            });
            postings.map(|it| it.map_err(|_| self.damaged(file))).collect::<Result<Vec<_>, _>>()
        };
        let pages = BTreeSet::from_iter(index.find(keys).into_iter().map(|it| it.0));
        stream::iter(Vec::from_iter(pages.into_iter().map(read)))
            .buffer_unordered(PAGES_AT_ONCE)
            .try_concat()
            .await
    }
}
