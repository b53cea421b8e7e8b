//! The peers for which held traces wait in vain.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use anyhow::Result;
use etg_span::TraceId;
use etg_trace::silent_peer_flag;
use serde::Serialize;

use super::snapshot::Snapshot;
use super::storage::segment::Tab;

/// Peers are counted among this many of each family's newest traces. So a peer that has been named as silent
/// leaves the list after a while, and the query's cost is bounded.
const RECENT_ROWS: u64 = 100_000;
const PEERS_SHOWN: usize = 10;

/// A peer that had sent no span when the hold of some traces ran out.
#[derive(Debug, Serialize)]
pub struct UnansweredPeer {
    peer: String,
    /// The flag that would name it as silent.
    flag: String,
    traces: u64,
    /// The ID of the newest of those traces.
    example: String,
}

impl Snapshot {
    /// Counts the peers of one family in `found`, where each also has its newest trace.
    fn count_peers(&self, found: &mut BTreeMap<String, (u64, TraceId)>) -> Result<()> {
        let rows =
            self.progress.rows.saturating_sub(RECENT_ROWS).max(self.first_row)..self.progress.rows;
        let removed = self.removed(&rows)?;
        let segments = self.segments_from(rows.start).iter();
        for entry in segments.flat_map(|it| {
            it.rows_in::<(TraceId, Vec<String>)>(Tab::Peers, rows.clone(), |row| {
                removed.binary_search(&row).is_err()
            })
        }) {
            let (_, (id, peers)) = entry?;
            for peer in peers {
                found.entry(peer).and_modify(|it| *it = (it.0 + 1, id)).or_insert((1, id));
            }
        }
        Ok(())
    }

    /// The candidates for `--silent-peer`, most frequent first.
    pub fn unanswered_peers(&self) -> Result<Vec<UnansweredPeer>> {
        let mut found = BTreeMap::new();
        self.families().iter().try_for_each(|it| it.count_peers(&mut found))?;
        let mut found = Vec::from_iter(found);
        found.sort_by_key(|(_, (traces, _))| Reverse(*traces));
        let describe = |(peer, (traces, id)): (String, (_, TraceId))| UnansweredPeer {
            flag: silent_peer_flag(&peer),
            peer,
            traces,
            example: id.to_string(),
        };
        Ok(found.into_iter().take(PEERS_SHOWN).map(describe).collect())
    }
}
