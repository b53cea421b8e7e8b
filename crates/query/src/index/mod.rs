//! The index: one SQLite file, which can be deleted at any time. `schema.sql` describes its tables.
//!
//! A [`Batcher`] prepares what a [`Writer`] commits. A [`Reader`] sees one snapshot.

mod batch;
mod folder;
mod groups;
mod load;
mod search;
mod terms;
mod write;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, anyhow};
use etg_core::Plan;
use etg_store::Checkpoint;
use rusqlite::{Connection, ErrorCode, OpenFlags};
use xxhash_rust::xxh3::xxh3_64;

pub use self::batch::{Batch, Batcher};
pub use self::folder::create_folder;
pub use self::groups::Period;
use self::load::Burden;
pub use self::load::Loaded;
pub use self::search::{Scope, Search};
use self::terms::Terms;
pub use self::write::Writer;

/// Raised with each change of the schema, the terms or the grouping. Another version is rebuilt.
const VERSION: u32 = 3;
pub const NANOS_PER_SECOND: i64 = 1_000_000_000;
/// The widths in seconds of the slots in which groups are counted, finest first.
const COUNT_WIDTHS: [i64; 6] = [1, 10, 60, 600, 3_600, 86_400];
const SPELL_NANOS: i64 = 10 * NANOS_PER_SECOND;
const CALLS_SLOT_NANOS: i64 = 600 * NANOS_PER_SECOND;

/// An index that this process alone uses.
pub struct Index {
    file: PathBuf,
    terms: Terms,
    is_unfit: AtomicBool,
    _lock: File,
}

/// How far the store was read.
#[derive(Clone, Copy, Debug, Default)]
pub struct IndexProgress {
    pub checkpoint: Checkpoint,
    /// Of the plan of the checkpoint's window.
    pub plan_hash: i64,
    /// The number of the last row.
    pub rows: i64,
}

impl IndexProgress {
    pub fn hash_of(plan: &Plan) -> i64 {
        xxh3_64(&serde_json::to_vec(plan).expect("a plan is stored as JSON")) as i64
    }
}

impl Index {
    /// Opens or makes an index of the store with this ID, somewhere in `root`.
    pub fn open(root: &Path, store_id: u64) -> Result<Self> {
        let (folder, _lock) = folder::claim(root, store_id)?;
        let file = folder.join("index.sqlite");
        let index = Self { file, terms: Terms::new(store_id), is_unfit: false.into(), _lock };
        if index.version().ok() != Some(VERSION) {
            index.delete_files();
            index.create().with_context(|| format!("cannot make {}", index.file.display()))?;
        }
        Ok(index)
    }

    fn version(&self) -> Result<u32> {
        Ok(self.reader()?.sql.pragma_query_value(None, "user_version", |row| row.get(0))?)
    }

    fn create(&self) -> Result<()> {
        let schema = include_str!("schema.sql");
        Ok(Connection::open(&self.file)?.execute_batch(&format!(
            "PRAGMA page_size = 8192; PRAGMA journal_mode = WAL;
             BEGIN; {schema} PRAGMA user_version = {VERSION}; COMMIT;"
        ))?)
    }

    fn delete_files(&self) {
        for extension in ["sqlite", "sqlite-wal", "sqlite-shm"] {
            // If one is left, making the next index fails and says why.
            _ = fs::remove_file(self.file.with_extension(extension));
        }
    }

    pub fn path(&self) -> &Path {
        &self.file
    }

    pub fn writer(&self, cache_bytes: usize) -> Result<Writer> {
        Writer::new(self.connect()?, cache_bytes)
    }

    pub fn reader(&self) -> Result<Reader> {
        let sql = self.connect()?;
        sql.execute_batch("PRAGMA query_only = ON; BEGIN")?;
        Ok(Reader { sql, terms: self.terms, burden: Burden::default() })
    }

    fn connect(&self) -> rusqlite::Result<Connection> {
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        Connection::open_with_flags(&self.file, flags)
    }

    /// Gives up on the index if `error` shows that it was damaged or deleted.
    pub fn note_failure(&self, error: &anyhow::Error) {
        let code = error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code);
        let is_damaged = matches!(code, Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase));
        if is_damaged || error.is::<load::DamagedCopy>() || !self.file.exists() {
            self.discard();
        }
    }

    /// Has it deleted once nobody uses it, so that the next one starts from nothing.
    pub fn discard(&self) {
        self.is_unfit.store(true, Relaxed);
    }

    pub fn is_unfit(&self) -> bool {
        self.is_unfit.load(Relaxed)
    }
}

impl Drop for Index {
    fn drop(&mut self) {
        if self.is_unfit() {
            self.delete_files();
        }
    }
}

/// One snapshot of the index.
pub struct Reader {
    sql: Connection,
    terms: Terms,
    burden: Burden,
}

impl Reader {
    pub fn progress(&self) -> Result<IndexProgress> {
        let (checkpoint, plan_hash, rows): (String, _, _) =
            self.sql.query_row("SELECT * FROM progress", [], |row| row.try_into())?;
        Ok(IndexProgress {
            checkpoint: checkpoint.parse().map_err(|why| anyhow!("{why}"))?,
            plan_hash,
            rows,
        })
    }

    /// The rows of a query, each as a tuple.
    fn rows<T>(&self, query: &str, parameters: impl rusqlite::Params) -> Result<Vec<T>>
    where
        T: for<'a> TryFrom<&'a rusqlite::Row<'a>, Error = rusqlite::Error>,
    {
        let mut statement = self.sql.prepare_cached(query)?;
        let rows = statement.query_map(parameters, |row| row.try_into())?;
        Ok(rows.collect::<Result<_, _>>()?)
    }
}

/// What spans count for against a limit. A short one takes much more room decoded than stored.
fn weight(bytes: usize, spans: usize) -> usize {
    bytes + 128 * spans
}

/// SQLite's integers are signed. The times that do not fit lie beyond the year 2262.
pub fn signed(nanos: u64) -> i64 {
    nanos.try_into().unwrap_or(i64::MAX)
}
