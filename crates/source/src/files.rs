//! Streams as the `*.log` files of a folder.

use std::collections::{BTreeMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use etg_stream::{Cursor, Interval, Offset, StreamEnd, StreamId};
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::Instant;

use crate::source::{Change, Ends, Filled, More, Reader, Readers, Source, SourceError};
use crate::syncing::Synced;
use crate::tears::RecordFile;

/// A cursor holds a checksum of this many bytes before it, which shows whether a file was replaced.
pub const TAIL_CHECKSUM_BYTES: usize = 512;
/// An interval's end may come from another machine's copy of the file. While this copy is shorter
/// but growing, it is looked at so many more times, so far apart.
const CATCH_UP_LOOKS: u32 = 8;
const CATCH_UP_INTERVAL: Duration = Duration::from_millis(25);
/// An unfinished record with a valid one in it may just quote that. It counts as torn once it has stayed unfinished for this long.
const UNFINISHED_FOR_MAX: Duration = Duration::from_secs(15);

/// A folder with a file for each stream. Files are opened anew for each request, so that a
/// replacement is noticed. They are read on the caller's thread, as they are nearly always in the
/// page cache.
#[derive(Debug)]
pub struct Files {
    folder: PathBuf,
    names: HashSet<OsString>,
    paths: Vec<Option<PathBuf>>,
    /// The greatest length that each file was seen to have. Only that tells a truncated file from a copy that is behind.
    longest: Vec<AtomicU64>,
    synced: Vec<Synced>,
    follow: bool,
    /// The start of each file's last unfinished record that has looked torn, and since when.
    suspects: Mutex<BTreeMap<StreamId, (Offset, Instant)>>,
}

impl Files {
    /// The names of the streams in `folder`, in their order.
    pub fn list(folder: &Path) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            let name = entry.file_name();
            if is_of_stream(&name) && entry.path().is_file() {
                let not_text = |name| io::Error::other(format!("rename {name:?}: it is not UTF-8"));
                names.push(name.into_string().map_err(not_text)?);
            }
        }
        names.sort();
        Ok(names)
    }

    /// The streams `names` in `folder`. When followed, a stream ends once `NAME.done` exists.
    /// Otherwise it ends where its file is first seen to end.
    pub fn new(folder: &Path, names: &[String], follow: bool) -> Self {
        // The names come from the store, whose writers must not choose what else is read.
        let is_within = |name: &&String| {
            Path::new(name).components().all(|part| matches!(part, Component::Normal(_)))
        };
        let path = |name| Some(name).filter(is_within).map(|name| folder.join(name));
        let paths = names.iter().map(path).collect();
        let longest = names.iter().map(|_| AtomicU64::new(0)).collect();
        let synced = names.iter().map(|_| Synced::default()).collect();
        let names = names.iter().map(Into::into).collect();
        Self {
            folder: folder.into(),
            names,
            paths,
            longest,
            synced,
            follow,
            suspects: Mutex::default(),
        }
    }

    /// Whether none of the streams will grow again.
    pub fn have_ended(&self) -> io::Result<bool> {
        self.paths.iter().flatten().try_fold(true, |all, path| Ok(all && self.has_ended(path)?))
    }

    /// The cursor at `offset`, where a line or a record must start, in the file as it is now.
    pub fn cursor_at(&self, stream: StreamId, offset: Offset) -> Result<Cursor, SourceError> {
        cursor_in(File::open(self.path(stream)?)?, offset)
    }

    /// The records of `stream`, which must be in protobuf.
    pub fn records(&self, stream: StreamId) -> io::Result<RecordFile> {
        RecordFile::new(File::open(self.path(stream)?)?)
    }

    /// A `*.log` file that is none of the streams, and has something in it. Any trace could lack its spans.
    fn new_file(&self) -> Option<String> {
        let is_new = |entry: &fs::DirEntry| {
            is_of_stream(&entry.file_name())
                && !self.names.contains(&entry.file_name())
                && fs::metadata(entry.path()).is_ok_and(|it| it.is_file() && it.len() > 0)
        };
        let new = fs::read_dir(&self.folder).ok()?.flatten().find(is_new)?;
        Some(new.file_name().to_string_lossy().into())
    }

    fn has_ended(&self, path: &Path) -> io::Result<bool> {
        Ok(!self.follow || path.with_added_extension("done").try_exists()?)
    }

    /// Whether to go on waiting for the rest of the record at `start`, which looks torn.
    fn may_be_finished(&self, stream: StreamId, start: Offset) -> io::Result<bool> {
        let mut suspects = self.suspects.lock().unwrap();
        let known = suspects.get(&stream).filter(|it| it.0 == start);
        let since = known.map_or_else(Instant::now, |it| it.1);
        suspects.insert(stream, (start, since));
        Ok(since.elapsed() < UNFINISHED_FOR_MAX && !self.has_ended(self.path(stream)?)?)
    }

    fn path(&self, stream: StreamId) -> io::Result<&Path> {
        let path = self.paths.get(stream.index()).ok_or(io::ErrorKind::NotFound)?;
        path.as_deref().ok_or_else(|| io::Error::other("its name leaves the folder"))
    }

    async fn end(&self, stream: StreamId) -> io::Result<StreamEnd> {
        let path = self.path(stream)?;
        // The marker first, as a size that was taken before it could miss the last write.
        let is_final = self.has_ended(path)?;
        let offset = fs::metadata(path)?.len();
        self.longest[stream.index()].fetch_max(offset, Relaxed);
        if self.follow {
            self.synced[stream.index()].up_to(path, offset).await;
        }
        Ok(StreamEnd { offset, is_final })
    }

    async fn reader(&self, interval: &Interval) -> Result<Box<dyn Reader>, SourceError> {
        let Interval { stream, from, until } = *interval;
        let reader = FileReader {
            file: File::open(self.path(stream)?)?,
            next: from.offset,
            end: until.offset,
        };
        let mut size = reader.file.metadata()?.len();
        let longest = self.longest[stream.index()].fetch_max(size, Relaxed);
        if size < from.offset {
            return Err(if size < longest { Change::Shrunk } else { Change::Short }.into());
        }
        if reader.cursor(0)?.check != from.check {
            return Err(Change::Replaced.into());
        }
        if from.has_ended() && size > from.offset && self.has_ended(self.path(stream)?)? {
            return Err(Change::GrownAfterEnd.into());
        }
        for _ in 0..CATCH_UP_LOOKS {
            if size >= until.offset {
                return Ok(Box::new(reader));
            }
            tokio::time::sleep(CATCH_UP_INTERVAL).await;
            if std::mem::replace(&mut size, reader.file.metadata()?.len()) == size {
                break;
            }
        }
        Err(SourceError::BeyondEnd)
    }
}

#[async_trait]
impl Source for Files {
    fn is_remote(&self) -> bool {
        false
    }

    async fn ends(&self, streams: &[StreamId]) -> Result<Ends, SourceError> {
        let ends = join_all(streams.iter().map(|&stream| self.end(stream))).await;
        let ends = ends.into_iter().map(|end| Ok(end?)).collect();
        // After the ends, so that a file which was written before the last stream ended is not missed.
        if self.follow
            && let Some(name) = self.new_file()
        {
            return Err(Change::NewFile(name).into());
        }
        Ok(Ends { stream_count: self.paths.len() as u32, ends, receivers: Vec::new() })
    }

    fn check_framing(
        &self,
        stream: StreamId,
        from: Cursor,
        until: Offset,
    ) -> Result<(), SourceError> {
        let records = self.records(stream)?;
        let Some(tear) = records.first_tear(from, until)? else { return Ok(()) };
        if records.is_unfinished_at(tear.start)? && self.may_be_finished(stream, tear.start)? {
            return Err(SourceError::Unavailable(format!(
                "its record at byte {} is unfinished, and may be torn",
                tear.start
            )));
        }
        Err(Change::Torn(tear).into())
    }

    fn file(&self, stream: StreamId) -> Option<io::Result<File>> {
        Some(self.path(stream).and_then(File::open))
    }

    fn open<'a>(&'a self, intervals: &'a [Interval], _: usize) -> Readers<'a> {
        let open = move |place: usize| async move {
            (place, self.reader(&intervals[place]).await.map(|it| it as _))
        };
        stream::iter(0..intervals.len()).then(open).boxed()
    }
}

/// The cursor at `offset` of `file`, where a line or a record must start.
pub(crate) fn cursor_in(file: File, offset: Offset) -> Result<Cursor, SourceError> {
    FileReader { file, next: offset, end: offset }.cursor(0)
}

fn is_of_stream(name: &OsStr) -> bool {
    name.as_encoded_bytes().ends_with(b".log")
}

struct FileReader {
    file: File,
    next: Offset,
    end: Offset,
}

impl FileReader {
    fn read_at(&self, offset: Offset, buffer: &mut [u8]) -> Result<(), SourceError> {
        self.file.read_exact_at(buffer, offset).map_err(SourceError::of_read)
    }
}

#[async_trait]
impl Reader for FileReader {
    async fn read(&mut self, buffer: &mut [u8], _: usize) -> Result<Filled, SourceError> {
        let bytes = self.end.saturating_sub(self.next).min(buffer.len() as u64) as usize;
        self.read_at(self.next, &mut buffer[..bytes])?;
        self.next += bytes as u64;
        Ok(Filled { bytes, more: if self.next < self.end { More::Unbuffered } else { More::None } })
    }

    fn cursor(&self, unused_bytes: usize) -> Result<Cursor, SourceError> {
        let (offset, mut tail) = (self.next - unused_bytes as u64, [0; TAIL_CHECKSUM_BYTES]);
        let tail = &mut tail[..offset.min(TAIL_CHECKSUM_BYTES as u64) as usize];
        self.read_at(offset - tail.len() as u64, tail)?;
        let check = if tail.is_empty() { 0 } else { xxhash_rust::xxh3::xxh3_64(tail) };
        Ok(Cursor { check, ..Cursor::at(offset) })
    }

    fn seek(&mut self, from: Cursor, skip_bytes: u64) {
        self.next = from.offset + skip_bytes;
    }
}
