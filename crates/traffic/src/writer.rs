//! Appends lines or records to one stream, and notes when it did.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};

use crate::endpoint::Endpoint;
use crate::timeline::Growth;
use crate::topic::Partition;

/// The buffer is flushed at this size, which is small enough to stay in the processor's cache
/// between being filled and being written.
const BUFFER_BYTES: usize = 256 << 10;

/// How far one stream is to advance in a round.
#[derive(Clone)]
pub struct Step {
    /// Progress is simulated time, counted in the spans that an average stream has had by then. For
    /// text lines that is simply the position in the stream.
    pub progress: Range<u64>,
    /// Keep back so many bytes of the last line or record until the next round. Real writers can
    /// stop in the middle of a line too, and a reader has to cope with such a partial write.
    pub withheld_bytes: usize,
}

/// Where a stream's bytes go.
pub enum Destination {
    File(PathBuf, File),
    Partition(Partition),
    Endpoint(Endpoint),
    /// They stay in the buffer until [`Writer::take_buffer`] is called.
    Memory,
}

impl Destination {
    /// Creates the file of a stream in `dir`. A file that was written before is refused.
    pub fn file(dir: &Path, stream: usize) -> Result<Self> {
        let path = dir.join(format!("stream-{stream:03}.log"));
        let file = File::options().create(true).append(true).open(&path);
        let file = file.with_context(|| format!("cannot create {}", path.display()))?;
        ensure!(
            file.metadata()?.len() == 0 && !path.with_added_extension("done").exists(),
            "{} has been written before: choose an empty folder",
            path.display()
        );
        Ok(Self::File(path, file))
    }
}

/// Appends to one stream.
pub struct Writer {
    pub stream: usize,
    pub destination: Destination,
    /// Where the next [`Step`] must start.
    pub progress: u64,
    pub written_bytes: u64,
    /// One entry for each write to the destination.
    pub history: Vec<Growth>,
    pub has_ended: bool,
    buffer: Vec<u8>,
    /// The lines or records that were appended, including those still in the buffer.
    records: u64,
    last_record_bytes: usize,
}

impl Writer {
    pub fn new(stream: usize, destination: Destination) -> Self {
        Self {
            stream,
            destination,
            progress: 0,
            written_bytes: 0,
            history: Vec::new(),
            has_ended: false,
            buffer: Vec::new(),
            records: 0,
            last_record_bytes: 0,
        }
    }

    /// Has `append_all` append the step's lines or records, and then flushes them.
    pub fn take_step(
        &mut self,
        step: &Step,
        append_all: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let stream = self.stream;
        assert_eq!(
            step.progress.start, self.progress,
            "stream {stream} would skip or repeat spans"
        );
        append_all(self)?;
        self.progress = step.progress.end;
        self.flush(step.withheld_bytes.min(self.last_record_bytes).min(self.buffer.len()))
    }

    /// Appends the one line or record that `encode` makes, which includes its framing.
    #[inline]
    pub fn append(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        if self.buffer.len() >= BUFFER_BYTES {
            self.flush(0)?;
        }
        let start = self.buffer.len();
        encode(&mut self.buffer);
        self.last_record_bytes = self.buffer.len() - start;
        self.records += 1;
        Ok(())
    }

    pub fn take_buffer(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.buffer)
    }

    fn flush(&mut self, withheld_bytes: usize) -> Result<()> {
        // The time is taken before the write, so that a wait is never measured as too short.
        let mut growth = Growth { records: self.records, at: Instant::now() };
        let mut bytes = self.buffer.len();
        match &mut self.destination {
            Destination::Memory => return Ok(()),
            // Kafka has no partial records, so nothing is withheld.
            Destination::Partition(partition) => partition.send(&self.buffer)?,
            // A receiver gives requests positions of its own, so there is no history to keep.
            Destination::Endpoint(endpoint) => {
                endpoint.send(&self.buffer)?;
                self.buffer.clear();
                self.written_bytes += bytes as u64;
                return Ok(());
            }
            Destination::File(path, file) => {
                bytes -= withheld_bytes;
                growth.records -= u64::from(withheld_bytes > 0);
                let written = file.write_all(&self.buffer[..bytes]);
                written.with_context(|| format!("cannot write {}", path.display()))?;
            }
        }
        self.buffer.drain(..bytes);
        self.written_bytes += bytes as u64;
        self.history.push(growth);
        Ok(())
    }

    /// Writes what was withheld. A file then gets its `.done` file, which says that it will not
    /// grow.
    pub fn end(&mut self) -> Result<()> {
        self.flush(0)?;
        match &self.destination {
            Destination::Memory | Destination::Endpoint(_) => {}
            Destination::Partition(partition) => partition.flush()?,
            Destination::File(path, _) => {
                let path = path.with_added_extension("done");
                File::create(&path).with_context(|| format!("cannot create {}", path.display()))?;
            }
        }
        self.has_ended = true;
        Ok(())
    }
}
