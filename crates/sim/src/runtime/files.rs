//! One collector's copies of the files, as a [`Source`] that behaves like [`etg_source::Files`].
//!
//! Files may rotate, so that the offsets jump. An old one is then deleted as soon as the leader says that it is not needed. How the real
//! source finds rotations is simulated apart from the cluster, in `tests/rotation`.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use etg_core::FileMap;
use etg_rpc::protocol::CopyId;
use etg_source::{
    Change, Ends, FileEnd, Filled, More, Reader, Readers, Source, SourceError, TAIL_CHECKSUM_BYTES,
};
use etg_stream::{Cursor, Interval, Offset, StreamEnd, StreamId};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::sim::Sim;
use crate::fault::{Fault, Host};

/// How long a collector waits to see whether a copy that is too short is still growing.
const CATCH_UP_TIME: Duration = Duration::from_millis(25);

pub struct Files {
    pub sim: Arc<Sim>,
    pub host: Host,
    pub unpaid_bytes: Arc<AtomicU64>,
}

/// A collector has a copy of its own if that ever lags. The others share a folder.
pub fn copy_of(sim: &Sim, host: Host) -> CopyId {
    let lags = |fault: &Fault| matches!(*fault, Fault::CopyLags(of, _) | Fault::CopyTrails(of, ..) if of == host);
    let episode = sim.scenario.episodes.iter().position(|it| lags(&it.fault));
    CopyId(episode.map_or(0, |place| place as u64 + 1))
}

struct FileReader<'a> {
    files: &'a Files,
    /// All that this copy of the file held when it was opened, and the stream's offset at which that begins.
    bytes: &'a [u8],
    start: Offset,
    next: Offset,
    end: Offset,
}

impl Files {
    fn end(&self, stream: StreamId) -> Result<StreamEnd, SourceError> {
        let (Self { sim, host, .. }, stream) = (self, stream.index());
        if sim.has(|fault| *fault == Fault::CopyMissing(*host, stream)) {
            return Err(io::Error::from(io::ErrorKind::NotFound).into());
        }
        if sim.scenario.world.has_outage(stream, sim.now()) {
            return Err(io::Error::from(io::ErrorKind::ConnectionRefused).into());
        }
        let copied_at = sim.since(&Fault::CopyLags(*host, stream)).unwrap_or(sim.now());
        let delay = sim.find(|fault, _| match *fault {
            Fault::CopyTrails(of, copy, delay) if (of, copy) == (*host, stream) => Some(delay),
            _ => None,
        });
        let copied_at = copied_at.saturating_sub(delay.unwrap_or_default());
        Ok(sim.scenario.world.streams[stream].file_end(copied_at))
    }

    async fn reader(&self, interval: Interval) -> Result<Box<dyn Reader + '_>, SourceError> {
        let Interval { stream, from, until } = interval;
        let size = self.end(stream)?.offset;
        let written = &self.sim.scenario.world.streams[stream.index()];
        let file = written.file_at(from.offset, size);
        let is_rotated = file.end + FileMap::STRIDE <= size;
        let end = if is_rotated { until.offset.min(file.end) } else { until.offset };
        let is_deleted = is_rotated && file.end <= self.sim.state().log_starts[stream.index()];
        if is_deleted && from.offset < end {
            return Err(Change::Vanished.into());
        }
        let [first, last] = [file.start, file.end].map(|it| (it % FileMap::STRIDE) as usize);
        let (bytes, start) = (&written.bytes[first..last], file.start);
        let reader = FileReader { files: self, bytes, start, next: from.offset, end };
        if reader.cursor(0)?.check != from.check {
            return Err(Change::Replaced.into());
        }
        if size < until.offset {
            sleep(CATCH_UP_TIME).await;
            return Err(SourceError::BeyondEnd);
        }
        Ok(Box::new(reader))
    }
}

#[async_trait]
impl Source for Files {
    fn is_remote(&self) -> bool {
        false
    }

    async fn ends(&self, streams: &[StreamId]) -> Result<Ends, SourceError> {
        let ends = streams.iter().map(|&stream| self.end(stream)).collect();
        Ok(Ends {
            stream_count: self.sim.scenario.layout.streams as u32,
            ends,
            receivers: Vec::new(),
            has_map: false,
        })
    }

    async fn file_end(&self, interval: &Interval) -> Result<Option<FileEnd>, SourceError> {
        let Interval { stream, from, until } = *interval;
        let file =
            self.sim.scenario.world.streams[stream.index()].file_at(from.offset, until.offset);
        let (end, next) = (file.end, file.end + FileMap::STRIDE);
        Ok((next <= until.offset).then_some(FileEnd { end, next, is_truncation: false }))
    }

    fn open<'a>(&'a self, intervals: &'a [Interval], _: usize) -> Readers<'a> {
        let open = move |place: usize| async move { (place, self.reader(intervals[place]).await) };
        stream::iter(0..intervals.len()).then(open).boxed()
    }
}

impl FileReader<'_> {
    fn read_at(&self, offset: Offset, length: usize) -> Result<&[u8], SourceError> {
        self.files.unpaid_bytes.fetch_add(length as u64, Relaxed);
        self.files.sim.state().record.bytes_read += length as u64;
        let first = (offset - self.start) as usize;
        Ok(self.bytes.get(first..first + length).ok_or(Change::Short)?)
    }
}

#[async_trait]
impl Reader for FileReader<'_> {
    async fn read(&mut self, buffer: &mut [u8], _: usize) -> Result<Filled, SourceError> {
        let bytes = self.end.saturating_sub(self.next).min(buffer.len() as u64) as usize;
        buffer[..bytes].copy_from_slice(self.read_at(self.next, bytes)?);
        self.next += bytes as u64;
        Ok(Filled { bytes, more: if self.next < self.end { More::Unbuffered } else { More::None } })
    }

    fn cursor(&self, unused_bytes: usize) -> Result<Cursor, SourceError> {
        let offset = self.next - unused_bytes as u64;
        let length = (offset - self.start).min(TAIL_CHECKSUM_BYTES as u64);
        let tail = self.read_at(offset - length, length as usize)?;
        let check = if tail.is_empty() { 0 } else { xxhash_rust::xxh3::xxh3_64(tail) };
        Ok(Cursor { check, ..Cursor::at(offset) })
    }

    fn seek(&mut self, from: Cursor, skip_bytes: u64) {
        self.next = from.offset + skip_bytes;
    }
}
