//! Looks one trace up in the saved postings of its shard, for a reader that has no table of traces.

use std::collections::BTreeSet;

use etg_lsm::{FileIndex, page_records};
use etg_span::TraceKey;
use etg_table::{BlockId, IndexKind, Posting};
use futures::{StreamExt, TryStreamExt, stream};
use xxhash_rust::xxh3::xxh3_64;

use crate::{SortedFile, StoreError, TableCheckpoint, TableFolder};

const FILES_AT_ONCE: usize = 16;

impl TableFolder {
    /// The blocks that have an entry of the trace with this `key`, according to the files of `checkpoint`.
    pub async fn posted_blocks(
        &self,
        checkpoint: &TableCheckpoint,
        key: TraceKey,
    ) -> Result<BTreeSet<BlockId>, StoreError> {
        let may_have = |it: &&SortedFile| {
            it.kind == IndexKind::Postings && (it.keys.ends().0..=it.keys.ends().1).contains(&key)
        };
        let lookups = Vec::from_iter(
            checkpoint.files.iter().filter(may_have).map(|it| self.postings_in(it, key)),
        );
        let postings = stream::iter(lookups).buffer_unordered(FILES_AT_ONCE).try_concat().await?;
        Ok(postings.into_iter().map(|it| it.block).collect())
    }

    async fn postings_in(
        &self,
        file: &SortedFile,
        key: TraceKey,
    ) -> Result<Vec<Posting>, StoreError> {
        let index = Some(self.read(file, file.index.clone()).await?)
            .filter(|it| xxh3_64(it) == file.checksum);
        let index =
            index.and_then(|it| FileIndex::decode(&it)).ok_or_else(|| self.damaged(file))?;
        let Some((page, _)) = index.find(&[key]).pop() else { return Ok(Vec::new()) };
        let bytes = self.read(file, index.bytes_of(&(page..page + 1))).await?;
        let page = index.page(page, page, &bytes).ok_or_else(|| self.damaged(file))?;
        let values = page_records(page).filter(|it| it.0 == key);
        values
            .flat_map(|it| Posting::decode(it.1))
            .map(|it| it.map_err(|_| self.damaged(file)))
            .collect()
    }
}
