//! The sampled traces that checkpoints keep, as no [look](super::rare) could make up for their loss.
//!
//! A new table finds an answer by its example, and the rest of that trace through the postings. That fails in two cases.
//! With a hold of 60 s and a lookback of 10 s, a call has left the lookback when its answer comes 25 s later. And the answer
//! to a span that lacks its parent may be a root, which makes no example. So the outlines of such traces are saved, and the next
//! table's sampler goes on following them.

use etg_core::{Awaited, Plan, Signature, Version};
use etg_hold::Outlines;
use etg_store::TableCheckpoint;
use etg_stream::LogicalTime;
use serde::{Deserialize, Serialize};

/// A checkpoint has no more entries than this, which take about 90 bytes each.
const ENTRIES_MAX: usize = 128;

#[derive(Clone, Serialize, Deserialize)]
pub struct FollowedTrace {
    pub key: u64,
    /// When its last span was listed.
    pub listed_at: LogicalTime,
    pub outlines: Outlines,
}

/// Some traces, within [`ENTRIES_MAX`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Followed {
    traces: Vec<FollowedTrace>,
    entries: usize,
}

impl Followed {
    /// Whether a trace belongs here that is `lacking` the answers to these signatures.
    pub fn wants(lacking: &[Signature], plan: &Plan) -> bool {
        let [reach, lookback] = [plan.settings.bounds.reach, plan.settings.bounds.behind()]
            .map(|it| it.millis.unwrap_or(0));
        let hold = plan.settings.hold.as_ref().map_or(0, |it| it.millis);
        let may_leave_lookback = hold + 2 * reach > lookback;
        lacking.iter().any(|it| may_leave_lookback || it.awaited() == Awaited::Parent)
    }

    /// Adds the trace with this `key`, if there is room.
    pub fn add(&mut self, key: u64, listed_at: LogicalTime, outlines: &Outlines) {
        if self.entries + outlines.entries() <= ENTRIES_MAX {
            self.entries += outlines.entries();
            self.traces.push(FollowedTrace { key, listed_at, outlines: outlines.clone() });
        }
    }

    /// Adds as many of `more` as there is room for.
    pub fn append(&mut self, more: &Self) {
        more.traces.iter().for_each(|it| self.add(it.key, it.listed_at, &it.outlines));
    }

    pub fn into_traces(self) -> Vec<FollowedTrace> {
        self.traces
    }

    /// Those that `checkpoint` has. Outlines from before version 15 mean something else, and are dropped.
    pub fn of(checkpoint: &TableCheckpoint) -> Self {
        let is_current = checkpoint.version >= Version::V15;
        postcard::from_bytes(&checkpoint.followed).ok().filter(|_| is_current).unwrap_or_default()
    }

    /// The bytes for [`TableCheckpoint::followed`].
    pub fn encode(&self) -> Vec<u8> {
        match self.traces.is_empty() {
            true => Vec::new(),
            false => postcard::to_stdvec(self).expect("outlines can be encoded"),
        }
    }
}
