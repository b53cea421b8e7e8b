//! Queries about held traces: whether there are any, and for which peers they wait in vain.

use anyhow::Result;
use etg_trace::silent_peer_flag;
use serde::Serialize;

use super::reader::Reader;

/// Peers are counted among this many of the newest traces. So a peer that has been named as silent
/// leaves the list after a while, and the query's cost is bounded.
const RECENT_ROWS: i64 = 100_000;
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

impl Reader {
    pub fn has_snapshots(&self) -> Result<bool> {
        Ok(!self.rows::<(i64,)>("SELECT row FROM arriving LIMIT 1", [])?.is_empty())
    }

    /// The candidates for `--silent-peer`, most frequent first.
    pub fn unanswered_peers(&self) -> Result<Vec<UnansweredPeer>> {
        let query = "SELECT peer, found, id FROM (
                         SELECT peer, count(*) AS found, max(row) AS row FROM unanswered_peers
                         WHERE row > (SELECT rows FROM progress) - ? GROUP BY peer
                     ) CROSS JOIN traces USING (row) ORDER BY found DESC, peer LIMIT ?";
        let rows: Vec<(String, u64, String)> = self.rows(query, (RECENT_ROWS, PEERS_SHOWN))?;
        let describe = |(peer, traces, example): (String, _, _)| UnansweredPeer {
            flag: silent_peer_flag(&peer),
            peer,
            traces,
            example,
        };
        Ok(rows.into_iter().map(describe).collect())
    }
}
