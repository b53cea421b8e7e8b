//! A batch that a decoder can read from its start again and again.
//!
//! So it cannot be freed as it is read. One that the budget has no room for beside its record goes to a temporary file.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;

use crate::window::no_room;

const READ_BYTES: usize = 64 << 10;

pub enum Compressed {
    InMemory(Bytes),
    InFile(Arc<File>),
}

impl Compressed {
    /// How much memory it takes.
    pub fn len(&self) -> usize {
        match self {
            Self::InMemory(bytes) => bytes.len(),
            Self::InFile(_) => 0,
        }
    }

    pub fn move_to_file(&mut self) -> io::Result<()> {
        if let Self::InMemory(bytes) = self {
            let mut file = tempfile::tempfile().map_err(no_room)?;
            file.write_all(bytes).map_err(no_room)?;
            *self = Self::InFile(file.into());
        }
        Ok(())
    }

    pub fn reader(&self) -> Box<dyn BufRead + Send> {
        match self {
            Self::InMemory(bytes) => Box::new(Cursor::new(bytes.clone())),
            Self::InFile(file) => {
                Box::new(BufReader::with_capacity(READ_BYTES, FileFrom(file.clone(), 0)))
            }
        }
    }
}

/// A file from some offset on.
struct FileFrom(Arc<File>, u64);

impl Read for FileFrom {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // Any other error would be taken for a malformed batch.
        let bytes = self.0.read_at(buffer, self.1).map_err(no_room)?;
        self.1 += bytes as u64;
        Ok(bytes)
    }
}
