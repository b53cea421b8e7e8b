//! What a repair assumes in place of things that are lost.
//!
//! A part depends on the records of the earlier parts of its shard, and on which traces had spans in blocks that the log
//! has dropped. If either is lost, the part cannot be derived, but it can often be guessed, and its digest then shows
//! whether the guess is right. A table that works from [`Guesses`] assumes two things:
//!
//! - A lost part had the records in those of its pages that are intact. If none is, it had those that it gets when it is made
//!   again without the spans that are given up.
//! - No trace had a span in a dropped block whose postings are lost, but those that the part [has listed](etg_store::LookbackMarks).
//!
//! **A part that was made from guesses is published only if its digest is confirmed.**

use std::collections::VecDeque;

use etg_core::{PartSummary, WindowId};
use etg_span::Shard;
use etg_store::Store;

/// The oldest guesses are forgotten beyond this size. A part mostly needs the records of the last few seconds.
const BYTES_MAX: u64 = 32 << 20;

/// Approximations of the parts that could not be rebuilt, each in a store of its own in memory.
#[derive(Default)]
pub struct Guesses(VecDeque<(PartSummary, Store)>);

impl Guesses {
    /// Takes in the part with this `summary`, which is in `store`.
    pub fn add(&mut self, summary: PartSummary, store: Store) {
        self.0.push_back((summary, store));
        while self.0.iter().map(|it| it.0.bytes).sum::<u64>() > BYTES_MAX {
            self.0.pop_front();
        }
    }

    /// The store that has the approximation of a part, if there is one.
    pub fn store_of(&self, window: WindowId, shard: Shard) -> Option<&Store> {
        let is_it = |it: &PartSummary| (it.window, it.shard) == (window, shard.index());
        self.0.iter().find(|it| is_it(&it.0)).map(|it| &it.1)
    }
}
