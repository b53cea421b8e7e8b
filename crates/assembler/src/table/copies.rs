//! Recognises the copies of a span, however many spans its trace has.

use std::collections::BTreeSet;
use std::io;
use std::ops::{ControlFlow, Range};

use etg_core::WindowId;
use etg_index::EntryHash;
use etg_rpc::protocol::CallError;
use etg_span::TraceKey;
use etg_table::{HASHES_MAX, IndexKind, LateSpan};
use rusqlite::Connection;

use super::indexes::Indexes;
use crate::Assembler;

impl Indexes {
    /// Empties `keys`, which are [`late_span_key`](etg_table::late_span_key)s, and adds those to `copies`
    /// whose spans one of `windows` has output.
    pub async fn find_copies(
        &self,
        assembler: &Assembler,
        windows: Range<WindowId>,
        keys: &mut Vec<TraceKey>,
        copies: &mut BTreeSet<TraceKey>,
    ) -> Result<(), CallError> {
        keys.sort_unstable();
        keys.dedup();
        let take = |key, value: &[u8], windows: &Range<WindowId>| {
            for output in IndexKind::decode::<LateSpan>(value) {
                copies.extend(windows.contains(&output?.window()).then_some(key));
            }
            Ok(ControlFlow::Continue(()))
        };
        _ = self.find(assembler, (IndexKind::LateSpans, windows), keys, take).await?;
        keys.clear();
        Ok(())
    }
}

/// A set of hashes. Those beyond [`HASHES_MAX`] are in a temporary database.
#[derive(Default)]
pub struct SeenHashes {
    first: BTreeSet<EntryHash>,
    rest: Option<Connection>,
}

impl SeenHashes {
    /// Returns whether `hash` is new.
    #[inline]
    pub fn insert(&mut self, hash: EntryHash) -> io::Result<bool> {
        if self.first.len() < HASHES_MAX {
            return Ok(self.first.insert(hash));
        }
        Ok(!self.first.contains(&hash) && self.insert_in_rest(hash).map_err(io::Error::other)?)
    }

    fn insert_in_rest(&mut self, hash: EntryHash) -> rusqlite::Result<bool> {
        let database = match &mut self.rest {
            Some(database) => database,
            None => {
                // An empty name makes a private file, which is deleted when it is closed.
                let database = self.rest.insert(Connection::open("")?);
                database.execute_batch(
                    "PRAGMA journal_mode = OFF; CREATE TABLE seen (hash INTEGER PRIMARY KEY); BEGIN",
                )?;
                database
            }
        };
        let mut insert = database.prepare_cached("INSERT OR IGNORE INTO seen VALUES (?)")?;
        Ok(insert.execute([hash.0 as i64])? > 0)
    }
}
