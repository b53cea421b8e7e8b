//! Reads one extent of a stream.

use std::os::unix::fs::FileExt;
use std::time::Duration;

use async_trait::async_trait;
use etg_core::Sample;
use etg_stream::{Cursor, Offset};
use tokio::time::Instant;

use super::content::has_all;
use super::listing::changing;
use crate::source::{Filled, More, Reader, SourceError};
use crate::stream_file::StreamFile;

/// A file that may be truncated is checked again after a read, unless it was checked within this time. That is too short for it to
/// be copied, truncated and filled again, and spares a pull a check for each span.
const CHECKED_FOR: Duration = Duration::from_millis(1);

pub struct FileReader {
    pub file: StreamFile,
    pub next: Offset,
    pub end: Offset,
    /// If the file may be truncated while it is read: its first span, and when it was last found to have that.
    pub guard: Option<(Sample, Instant)>,
}

impl FileReader {
    /// `result`, unless the file has been truncated. The next attempt then finds its copy.
    fn unless_truncated<T>(&self, result: Result<T, SourceError>) -> Result<T, SourceError> {
        match &self.guard {
            Some((anchor, _)) if !has_all(&self.file.file, std::slice::from_ref(anchor))? => {
                Err(changing().into())
            }
            _ => result,
        }
    }
}

#[async_trait]
impl Reader for FileReader {
    async fn read(&mut self, buffer: &mut [u8], _: usize) -> Result<Filled, SourceError> {
        let bytes = self.end.saturating_sub(self.next).min(buffer.len() as u64) as usize;
        let StreamFile { file, extent } = &self.file;
        let read = file.read_exact_at(&mut buffer[..bytes], extent.byte_at(self.next));
        let is_check_due = self.guard.as_mut().is_some_and(|(_, checked_at)| {
            let now = Instant::now();
            let is_due = now - *checked_at >= CHECKED_FOR;
            *checked_at = if is_due { now } else { *checked_at };
            is_due
        });
        if is_check_due || read.is_err() {
            self.unless_truncated(read.map_err(SourceError::of_read))?;
        }
        self.next += bytes as u64;
        Ok(Filled { bytes, more: if self.next < self.end { More::Unbuffered } else { More::None } })
    }

    fn cursor(&self, unused_bytes: usize) -> Result<Cursor, SourceError> {
        self.unless_truncated(
            self.file.cursor_at(self.next - unused_bytes as u64).map_err(SourceError::of_read),
        )
    }

    fn seek(&mut self, from: Cursor, skip_bytes: u64) {
        self.next = from.offset + skip_bytes;
    }
}
