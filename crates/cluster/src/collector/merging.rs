//! Makes merged indexes, saves them in the store, and loads those that other collectors have saved.
//!
//! The copy in the store is what makes a long lookback survive the loss of a collector: its stand-ins
//! load about a byte for each span, where reading the streams again would take 600. The copy is only a
//! cache. If the store is slow, or refuses it, then the collector goes on without it.

use std::sync::Arc;
use std::time::Duration;

use etg_core::{Block, DecodeError, Fingerprint, MergedIndex, MergedIndexBuilder, PackedIndex};
use etg_source::CachedBlock;
use etg_store::Store;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use tracing::warn;

use crate::protocol::{BlockListId, ListedBlock, decode, encode};
use crate::segment::{LIST_BLOCKS_MAX, ListDigest};
use crate::throttle::Throttle;

/// A window waits for this, so it is short. It is still several times what a bucket usually takes.
const STORE_TIME_MAX: Duration = Duration::from_millis(700);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// A block is divided into at most this many pieces, which makes them half a megabyte at most.
const PIECES_PER_BLOCK: usize = MergedIndex::BLOCKS_MAX / LIST_BLOCKS_MAX;
/// If more pieces of one block match than this, the block is read whole.
const PIECES_FOUND_MAX: usize = 2;
/// A list's spans are bounded, but not their links, each of which is indexed too. So a merge ends once
/// it has this size, and the list's remaining blocks then match every search.
const MERGE_BYTES_MAX: usize = 5 << 20;

/// A range of a block that can be read again by itself.
#[derive(Serialize, Deserialize)]
struct Piece {
    /// The place in the list of the block that it is part of.
    parent: usize,
    /// The number in that block of its first line or record.
    first_line: u32,
    block: Block,
}

/// How many of a list's blocks `pieces` cover. Each block has at least one.
fn blocks_in(pieces: &[Piece]) -> usize {
    pieces.last().map_or(0, |piece| piece.parent + 1)
}

/// A list of blocks, and their merged index.
///
/// The index is of the blocks' pieces. Among the tens of millions of traces in a long lookback, about
/// one wanted fingerprint in a hundred matches some other trace. A collector that stands in has no
/// index of the matching blocks, and in a burst of errors it would soon have read them all again.
pub struct MergedList {
    pub id: BlockListId,
    blocks: Vec<ListedBlock>,
    pieces: Vec<Piece>,
    index: MergedIndex,
}

/// What the store has of a [`MergedList`].
type Saved = (Vec<ListedBlock>, Vec<Piece>, PackedIndex);

impl MergedList {
    fn new(id: BlockListId, (mut blocks, mut pieces, packed): Saved) -> Option<Self> {
        blocks.shrink_to_fit();
        pieces.shrink_to_fit();
        let is_sound = pieces.iter().all(|piece| piece.parent < blocks.len());
        let index = MergedIndex::unpack(&packed, pieces.len()).filter(|_| is_sound)?;
        Some(Self { id, blocks, pieces, index })
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&self.blocks[..])
            + size_of_val(&self.pieces[..])
            + self.index.heap_bytes()
    }

    /// The blocks that have a span with any of the `wanted` fingerprints. Unless a block
    /// `is_indexed` in this collector, only its matching pieces are returned.
    pub fn find(
        &self,
        wanted: &[Fingerprint],
        is_indexed: impl Fn(&Block) -> bool,
    ) -> Vec<ListedBlock> {
        let matching =
            Vec::from_iter(self.index.find(wanted).into_iter().map(|it| &self.pieces[it]));
        let mut found = Vec::new();
        for pieces in matching.chunk_by(|a, b| a.parent == b.parent) {
            let parent = self.blocks[pieces[0].parent];
            if pieces.len() > PIECES_FOUND_MAX || is_indexed(&parent.block) {
                found.push(parent);
                continue;
            }
            found.extend(pieces.iter().map(|piece| {
                let first = parent.first + piece.first_line.into();
                ListedBlock { block: piece.block, first, ..parent }
            }));
        }
        found.extend(&self.blocks[blocks_in(&self.pieces)..]);
        found
    }
}

/// A list whose blocks' indexes are being merged. If they must be read again, that takes several calls.
pub struct Merge {
    id: BlockListId,
    blocks: Vec<ListedBlock>,
    /// Those of the blocks that were added so far.
    pieces: Vec<Piece>,
    builder: MergedIndexBuilder,
}

impl Merge {
    /// Fails unless `blocks` is the list that `id` names. So no caller can make a digest stand for
    /// other blocks than it does for everyone else.
    pub fn new(id: BlockListId, blocks: &[ListedBlock]) -> Result<Self, DecodeError> {
        if ListDigest::of(blocks) != Some(id.digest) {
            return Err(DecodeError("list of blocks"));
        }
        Ok(Self {
            id,
            blocks: blocks.to_vec(),
            pieces: Vec::new(),
            builder: MergedIndexBuilder::default(),
        })
    }

    /// The block whose index is to be added next, unless the merge is complete.
    pub fn next_block(&self) -> Option<ListedBlock> {
        self.blocks
            .get(blocks_in(&self.pieces))
            .copied()
            .filter(|_| self.builder.bytes() < MERGE_BYTES_MAX)
    }

    /// Adds the index of [`Self::next_block`].
    pub fn add(&mut self, cached: &CachedBlock) {
        let parent = blocks_in(&self.pieces);
        for (lines, block) in cached.pieces(PIECES_PER_BLOCK) {
            self.builder.add(cached.index.fingerprints(&lines));
            self.pieces.push(Piece { parent, first_line: lines.start, block });
        }
    }

    /// The merged index, and the content of its copy in the store.
    pub fn finish(self) -> (Arc<MergedList>, Vec<u8>) {
        let saved: Saved = (self.blocks, self.pieces, self.builder.finish());
        let content = encode(&saved);
        let merged = MergedList::new(self.id, saved).expect("it was just made");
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

    /// Returns once the store has answered. An error is answer enough, as it delays no search.
    pub async fn ping(&self) {
        if let Some(store) = &self.store {
            _ = store.has_ended().await;
        }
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
        let saved: Saved = decode(&content).ok()?;
        let is_right_list = ListDigest::of(&saved.0) == Some(id.digest);
        is_right_list.then(|| MergedList::new(id, saved))?.map(Arc::new)
    }
}
