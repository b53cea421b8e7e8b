//! How the indexes in memory and those in the temporary file are looked up.

use std::ops::RangeInclusive;

use etg_core::{Block, WindowId};
use etg_source::CachedBlock;
use etg_span::Rules;
use etg_stream::{Offset, StreamId};

/// Two planners, or a repeated call, may have made different blocks from one start. Around a change of the policies, every
/// shard asks for a block's synopses under each set. So one block may have several indexes, by what has made their synopses.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    start: (StreamId, Offset, u32),
    digest: u64,
    synopses_made_by: Option<u64>,
}

impl Key {
    fn new(block: &Block, synopses_made_by: Option<u64>) -> Self {
        let start = (block.stream, block.start.offset, block.start.skip_bytes);
        Self { start, digest: block.digest, synopses_made_by }
    }

    pub fn of(cached: &CachedBlock) -> Self {
        Self::new(&cached.block, cached.index.synopses_made_by())
    }
}

/// The index that a call asks for.
#[derive(Clone, Copy)]
pub struct Wanted<'a> {
    pub block: &'a Block,
    /// The caller knows which plan lists the block, which was only a guess when the block was indexed.
    pub listed_in: WindowId,
    /// The index must have the synopses that these rules ask for.
    pub rules: Option<&'a Rules>,
}

impl Wanted<'_> {
    /// The keys that the index may have.
    pub fn keys(self) -> RangeInclusive<Key> {
        Key::new(self.block, None)..=Key::new(self.block, Some(u64::MAX))
    }

    /// Whether the index of `block` that has this `key` will do.
    pub fn is(self, key: &Key, block: &Block) -> bool {
        let maker = self.rules.and_then(Rules::synopsis_maker);
        block == self.block && maker.is_none_or(|it| key.synopses_made_by == Some(it.hash()))
    }
}
