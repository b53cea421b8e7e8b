//! Makes merged indexes, saves them in the store, and loads those that other collectors have saved.
//!
//! The copy in the store is what makes a long lookback survive the loss of a collector: its stand-ins
//! load about a byte for each span, where reading the streams again would take 600. The copy is only a
//! cache. If the store is slow, or refuses it, then the collector goes on without it.

use std::sync::Arc;
use std::time::Duration;

use etg_core::{DecodeError, Fingerprint, MergedIndex, MergedIndexBuilder, PackedIndex};
use etg_source::CachedBlock;
use etg_store::Store;
use tokio::time::timeout;
use tracing::warn;

use crate::protocol::{BlockListId, ListedBlock, decode, encode};
use crate::segment::ListDigest;
use crate::throttle::Throttle;

/// A window waits for this, so it is short. It is still several times what a bucket usually takes.
const STORE_TIME_MAX: Duration = Duration::from_millis(700);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// A list of blocks, and their merged index.
pub struct MergedList {
    pub id: BlockListId,
    blocks: Vec<ListedBlock>,
    index: MergedIndex,
}

impl MergedList {
    fn new(id: BlockListId, mut blocks: Vec<ListedBlock>, packed: &PackedIndex) -> Option<Self> {
        blocks.shrink_to_fit();
        Some(Self { id, index: MergedIndex::unpack(packed, blocks.len())?, blocks })
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.blocks[..]) + self.index.heap_bytes()
    }

    /// The blocks that have a span with any of the `wanted` fingerprints.
    pub fn find(&self, wanted: &[Fingerprint]) -> impl Iterator<Item = ListedBlock> {
        self.index.find(wanted).into_iter().map(|number| self.blocks[number])
    }
}

/// A list whose blocks' indexes are being merged. If they must be read again, that takes several calls.
pub struct Merge {
    id: BlockListId,
    blocks: Vec<ListedBlock>,
    builder: MergedIndexBuilder,
}

impl Merge {
    /// Fails unless `blocks` is the list that `id` names. So no caller can make a digest stand for
    /// other blocks than it does for everyone else.
    pub fn new(id: BlockListId, blocks: &[ListedBlock]) -> Result<Self, DecodeError> {
        if ListDigest::of(blocks) != Some(id.digest) {
            return Err(DecodeError("list of blocks"));
        }
        Ok(Self { id, blocks: blocks.to_vec(), builder: MergedIndexBuilder::default() })
    }

    /// The block whose index is to be added next, unless all were.
    pub fn next_block(&self) -> Option<ListedBlock> {
        self.blocks.get(self.builder.blocks()).copied()
    }

    /// Adds the index of [`Self::next_block`].
    pub fn add(&mut self, cached: &CachedBlock) {
        self.builder.add(&cached.index);
    }

    /// The merged index, and the content of its copy in the store.
    pub fn finish(self) -> (Arc<MergedList>, Vec<u8>) {
        let packed = self.builder.finish();
        let content = encode(&(&self.blocks, &packed));
        let merged = MergedList::new(self.id, self.blocks, &packed).expect("it was just made");
        (Arc::new(merged), content)
    }
}

/// The merged indexes in the store.
pub struct SavedIndexes {
    store: Option<Store>,
    warnings: Throttle,
}

impl SavedIndexes {
    /// Without a store, nothing is saved and nothing is found.
    pub fn new(store: Option<Store>) -> Self {
        Self { store, warnings: Throttle::new(1, WARNING_INTERVAL) }
    }

    pub async fn save(&self, id: BlockListId, content: &[u8]) {
        let Some(store) = &self.store else { return };
        let save = store.save_merged_index(id.last_plan, id.digest, content);
        // A write that is merely slow may well take effect.
        if let Ok(Err(error)) = timeout(STORE_TIME_MAX, save).await
            && self.warnings.allows()
        {
            warn!(
                "cannot save a merged index in the store ({error}); if this collector is lost, \
                 others will have to read its share of the lookback from the streams again"
            );
        }
    }

    /// The index that was saved for `id`, if there is one and it can be had in time.
    pub async fn load(&self, id: BlockListId) -> Option<Arc<MergedList>> {
        let load = self.store.as_ref()?.merged_index(id.last_plan, id.digest);
        let content = timeout(STORE_TIME_MAX, load).await.ok()?.ok()??;
        let (blocks, packed): (Vec<ListedBlock>, PackedIndex) = decode(&content).ok()?;
        let is_right_list = ListDigest::of(&blocks) == Some(id.digest);
        is_right_list.then(|| MergedList::new(id, blocks, &packed))?.map(Arc::new)
    }
}
