//! Opens, creates and discards the SQLite file.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, anyhow};
use rusqlite::{Connection, ErrorCode, OpenFlags};

use super::reader::Reader;
use super::schema::VERSION;
use super::searches::Searches;
use super::terms::Terms;
use super::write::Writer;
use super::{folder, rows};

/// An index that this process alone uses.
pub struct Index {
    file: PathBuf,
    pub(super) terms: Terms,
    searches: Arc<Searches>,
    is_discarded: AtomicBool,
    _lock: File,
}

impl Index {
    /// Opens or makes an index of the store with this ID, somewhere in `root`.
    pub fn open(root: &Path, store_id: u64) -> Result<Self> {
        let (folder, _lock) = folder::lock_first_free(root, store_id)?;
        let file = folder.join("index.sqlite");
        let (terms, searches) = (Terms::new(store_id), Arc::default());
        let index = Self { file, terms, searches, is_discarded: false.into(), _lock };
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
            // If a file remains, creating the next index fails with a better error.
            _ = fs::remove_file(self.file.with_extension(extension));
        }
    }

    pub fn path(&self) -> &Path {
        &self.file
    }

    pub fn writer(&self, cache_bytes: usize, bytes_max: u64) -> Result<Writer> {
        Writer::new(self.connect()?, self.terms, self.searches.clone(), cache_bytes, bytes_max)
    }

    pub fn reader(&self) -> Result<Reader> {
        let sql = self.connect()?;
        sql.execute_batch("PRAGMA query_only = ON; BEGIN")?;
        Ok(Reader::new(sql, self.terms))
    }

    /// Runs the `work` of a request on one snapshot. It fails if it keeps the index from staying within its size.
    pub fn search<T>(&self, work: impl FnOnce(&Reader) -> Result<T>) -> Result<T> {
        let reader = self.reader()?;
        let _search = self.searches.add(&reader.sql);
        work(&reader).map_err(|error| {
            match error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code) {
                Some(ErrorCode::OperationInterrupted) => anyhow!(
                    "this took too long while new traces had to be indexed; narrow the search, or raise --index-size"
                ),
                _ => error,
            }
        })
    }

    fn connect(&self) -> rusqlite::Result<Connection> {
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        Connection::open_with_flags(&self.file, flags)
    }

    /// Discards the index if `error` shows that it was damaged or deleted.
    pub fn discard_if_damaged(&self, error: &anyhow::Error) {
        let code = error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code);
        let is_damaged = matches!(code, Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase));
        if is_damaged || error.is::<rows::DamagedCopy>() || !self.file.exists() {
            self.discard();
        }
    }

    /// Marks the index for deletion when its last user drops it, so that it is rebuilt from
    /// scratch.
    pub fn discard(&self) {
        self.is_discarded.store(true, Relaxed);
    }

    pub fn is_discarded(&self) -> bool {
        self.is_discarded.load(Relaxed)
    }
}

impl Drop for Index {
    fn drop(&mut self) {
        if self.is_discarded() {
            self.delete_files();
        }
    }
}
