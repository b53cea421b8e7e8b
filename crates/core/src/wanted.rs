//! The window rule: a trace belongs to the first window that owns one of its error spans.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};

use crate::{Fingerprint, TraceId};

/// The traces that one part must hold.
#[derive(Debug)]
pub struct Wanted {
    ranks: HashMap<TraceId, u32>,
    fingerprints: Vec<Fingerprint>,
}

impl Wanted {
    /// The traces with an error span that the window owns, less those with one `earlier` in what it
    /// gathers. By the reach, an earlier error span of the same trace can be nowhere else.
    ///
    /// Both lists may be in any order, and have repeats.
    pub fn new(mut owned: Vec<TraceId>, earlier: &[TraceId]) -> Self {
        let earlier: HashSet<&TraceId> = earlier.iter().collect();
        owned.retain(|id| !earlier.contains(id));
        owned.sort_unstable();
        owned.dedup();
        let fingerprints = owned.iter().map(|id| id.fingerprint()).collect();
        Self { ranks: owned.into_iter().zip(0..).collect(), fingerprints }
    }

    /// Those whose rank is among `ranks`, ranked anew.
    pub fn only(&self, ranks: &BTreeSet<u32>) -> Self {
        let kept = self.ranks.iter().filter(|(_, rank)| ranks.contains(rank));
        Self::new(kept.map(|(&id, _)| id).collect(), &[])
    }

    /// A number that orders this trace within the part, if it is wanted.
    pub fn rank(&self, id: TraceId) -> Option<u32> {
        self.ranks.get(&id).copied()
    }

    /// The fingerprints of the wanted traces.
    pub fn fingerprints(&self) -> &[Fingerprint] {
        &self.fingerprints
    }
}
