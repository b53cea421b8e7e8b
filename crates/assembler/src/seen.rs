//! Recognises the copies of a span within one trace, however many spans that has.

use std::collections::BTreeSet;
use std::io;

use etg_index::EntryHash;
use etg_table::HASHES_MAX;
use rusqlite::Connection;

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
        if !self.is_memory_full() {
            return Ok(self.first.insert(hash));
        }
        Ok(!self.first.contains(&hash) && self.insert_in_rest(hash).map_err(io::Error::other)?)
    }

    /// Whether further hashes go into the database.
    fn is_memory_full(&self) -> bool {
        self.first.len() >= HASHES_MAX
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
