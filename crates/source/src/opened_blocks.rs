//! The blocks that were last [opened for all shards](crate::BlockReader::open_expected).
//!
//! This is kept apart from a block's index, which in a backlog may leave the memory between the pulls of two shards.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use etg_core::Block;
use etg_stream::{Offset, StreamId};
use tokio::sync::OnceCell;

/// A busy collector has about so many blocks in a minute. One that is forgotten too soon is only searched for expected traces again.
const BLOCKS_MAX: usize = 1_024;

type Key = (StreamId, Offset, u64);

/// Oldest first. Each has a cell that is set once it has been opened.
#[derive(Default)]
pub struct OpenedBlocks(Mutex<VecDeque<(Key, Arc<OnceCell<()>>)>>);

fn key(block: &Block) -> Key {
    (block.stream, block.start.offset, block.digest)
}

impl OpenedBlocks {
    /// Whether `block` has been opened.
    pub fn has(&self, block: &Block) -> bool {
        self.0.lock().unwrap().iter().rev().any(|it| it.0 == key(block) && it.1.initialized())
    }

    /// Has `open` open `block`, unless that was done before, or waits for whoever is at it. Returns whether it was not open yet.
    pub async fn open_once(&self, block: &Block, open: impl Future<Output = ()>) -> bool {
        let cell = self.cell_of(key(block));
        let was_opened = cell.initialized();
        cell.get_or_init(|| open).await;
        !was_opened
    }

    fn cell_of(&self, key: Key) -> Arc<OnceCell<()>> {
        let blocks = &mut *self.0.lock().unwrap();
        let known = blocks.iter().rev().find(|it| it.0 == key).map(|it| it.1.clone());
        known.unwrap_or_else(|| {
            if blocks.len() == BLOCKS_MAX {
                blocks.pop_front();
            }
            blocks.push_back_mut((key, Arc::default())).1.clone()
        })
    }
}
