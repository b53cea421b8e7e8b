//! The one interface between the engine and wherever its streams are kept.
//!
//! To the engine, every stream is a sequence of bytes: lines that end in a newline, or records that
//! follow their length. A source whose records have boundaries of their own, as Kafka's do, adds that
//! framing as it reads. It is shaped for three kinds of source: files, a Kafka topic, and a log of
//! numbered segments in an object store, where an offset is a segment's number.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::time::SystemTime;

use async_trait::async_trait;
use etg_core::{ConnectionId, Notice, ReceiverReport};
use etg_index::RecordIndex;
use etg_span::Rules;
use etg_stream::{Cursor, Interval, Offset, StreamEnd, StreamId};
use futures::StreamExt;
use futures::stream::BoxStream;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};

use crate::files::{PackedMap, Query};
use crate::purpose::Purpose;
use crate::stream_file::StreamFile;

/// A set of append-only streams that can be read again.
///
/// Any future or stream that a source returns may be dropped at any point. None may block the thread
/// while it waits for another machine.
#[async_trait]
pub trait Source: Send + Sync {
    /// Whether reading again takes a request to another machine, so that bytes are worth caching.
    fn is_remote(&self) -> bool;

    /// Where `streams` end, and how many streams there are.
    ///
    /// A reach in time rests on this answer. Everything that had entered a stream before the call
    /// began must lie before the end that is returned, even if it cannot be read yet, and every stream
    /// that existed by then must be counted. An answer that may be stale must be an error instead.
    /// So must the end of a stream that cannot be written, as its producers may be waiting.
    async fn ends(&self, streams: &[StreamId]) -> Result<Ends, SourceError>;

    /// As [`Self::ends`], for a leader that keeps the map of files. Only a source whose ends [have one](Ends::has_map) is asked so.
    async fn follow(&self, streams: &[StreamId], _query: Query) -> Result<Followed, SourceError> {
        self.ends(streams).await.map(Followed::Ends)
    }

    /// Says that time passes by [`Self::ends`], which must then also fail while producers may be stuck at a server that the streams
    /// themselves can do without.
    fn await_producers(&mut self) {}

    /// Makes one cheap request, which succeeds as soon as any of the source's servers has answered. It
    /// tells a collector that is cut off from one whose work is slow. A local source need not do anything.
    async fn ping(&self) -> Result<(), SourceError> {
        Ok(())
    }

    /// An offset among these `offsets` of a `stream`, before which all had entered by a `time` on the wall clock. It is the first,
    /// unless the source knows better.
    async fn entered_by(
        &self,
        _stream: StreamId,
        offsets: Range<Offset>,
        _time: SystemTime,
    ) -> Result<Offset, SourceError> {
        Ok(offsets.start)
    }

    /// Offers the source so much memory for what it has fetched, and returns how much it takes, if it has such a cache. A
    /// log of requests does, as it keeps them compressed. It prefetches nothing without one.
    fn make_own_cache(&mut self, _bytes: usize) -> Option<usize> {
        None
    }

    /// Drops what that cache has of `interval` and may be stale, so that it is read from the stream itself. Returns whether
    /// there is such a cache.
    fn forget(&self, _interval: &Interval) -> bool {
        false
    }

    /// Fetches at once the stored indexes of the first few of `intervals`, and returns of how many.
    async fn prefetch_indexes(&self, _intervals: &[Interval]) -> usize {
        0
    }

    /// The records at the `next` cursors are about to be read, and probably the `later` ones. If any of the
    /// former must be fetched, this fetches at once as many of them all as the source can keep, and as much around them as suits their purpose.
    async fn prefetch_records(
        &self,
        _next: &[(StreamId, Cursor)],
        _later: Upcoming<'_>,
        _: Purpose,
    ) {
    }

    /// Adds what it counts of its fetches to the registry of one scrape.
    fn register_metrics(&self, _registry: &mut Registry) {}

    /// Fails with [`Change::Torn`] if the lengths of the protobuf records from `from` up to `until` lead astray. They
    /// cannot in a source whose records have boundaries of their own.
    fn check_framing(
        &self,
        _stream: StreamId,
        _from: Cursor,
        _until: Offset,
    ) -> Result<(), SourceError> {
        Ok(())
    }

    /// The file that has this `offset` of `stream`, if the streams are files. Only there can a record be read that does not fit in
    /// memory. A reader must have been opened there just before.
    fn file(&self, _stream: StreamId, _offset: Offset) -> Option<Result<StreamFile, SourceError>> {
        None
    }

    /// Where the file ends in which `interval` begins, if the interval goes on in another. No block has bytes of two files.
    async fn file_end(&self, _interval: &Interval) -> Result<Option<FileEnd>, SourceError> {
        Ok(None)
    }

    /// Opens a reader for each interval, and yields each with its place in `intervals` as soon as it
    /// is ready. No two intervals are of one stream.
    ///
    /// Opening checks that the stream still goes on from the interval's cursor, even if the interval is
    /// empty. A remote source makes one request to each server for all intervals that it has there.
    /// The caller expects to read about `wanted_bytes` of each.
    fn open<'a>(&'a self, intervals: &'a [Interval], wanted_bytes: usize) -> Readers<'a>;
}

/// The end of a file that its stream has left behind. Any bytes after its last newline are a line.
#[derive(Clone, Copy, Debug)]
pub struct FileEnd {
    /// The offset after its last byte.
    pub end: Offset,
    /// The offset at which the stream goes on.
    pub next: Offset,
    /// It is no file, but the padding that stands for a truncation.
    pub is_truncation: bool,
}

/// When the present ends count as final, in a source that has no end of its own.
#[derive(Clone, Debug)]
pub enum Ending {
    /// The source is followed for ever.
    Never,
    /// As soon as they are asked for.
    Now,
    /// Once this file exists.
    Once(PathBuf),
}

impl Ending {
    /// Whether ends that are found after this call are final.
    pub fn is_due(&self) -> io::Result<bool> {
        match self {
            Self::Never => Ok(false),
            Self::Now => Ok(true),
            Self::Once(file) => file.try_exists(),
        }
    }
}

/// Where the records are that will be read, in that order.
pub type Upcoming<'a> = &'a mut (dyn Iterator<Item = (StreamId, Cursor)> + Send);

/// What [`Source::open`] returns.
pub type Readers<'a> = BoxStream<'a, (usize, Result<Box<dyn Reader + 'a>, SourceError>)>;

/// What [`Source::ends`] returns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Ends {
    /// How many streams the source has.
    pub stream_count: u32,
    /// One for each stream that was asked about, in that order.
    pub ends: Vec<Result<StreamEnd, SourceError>>,
    /// In a log of requests, the newest report of each receiver, as read after the call began.
    pub receivers: Vec<ReceiverReport>,
    /// The streams are files that may rotate. No cut may be made of these ends, as only [`Source::follow`] finds new files.
    #[serde(default)]
    pub has_map: bool,
}
etg_core::growable!(Ends);

/// A collector's answer to a [`Query`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Followed {
    /// The ends under the leader's map.
    Ends(Ends),
    /// The ends under the next revision, which the leader must store before it uses them or asks again. It records these losses.
    Revised(Ends, PackedMap, Vec<String>),
    /// A file may be truncated next, so no end can be told yet. That is no outage.
    Undecided,
    /// The collector knows of another revision than the leader's.
    Outdated,
}

/// Reads one interval, and nothing beyond its end. After an error it must be dropped.
#[async_trait]
pub trait Reader: Send {
    /// Fills the start of `buffer`, which is not empty, after at most one request to a server. That
    /// request is sized for a caller that means to read about `wanted_bytes` more.
    async fn read(&mut self, buffer: &mut [u8], wanted_bytes: usize)
    -> Result<Filled, SourceError>;

    /// Moves past the record at the cursor without reading it, if the source has stored its index. That must
    /// have been made under these `rules`, unless the caller has no use for errors and gives none. It is
    /// called only between two records.
    async fn take_index(
        &mut self,
        _rules: Option<&Rules>,
    ) -> Result<Option<IndexedRecord>, SourceError> {
        Ok(None)
    }

    /// Divides records into lines as the store did before version 15. It is called before the first read.
    fn use_earlier_layout(&mut self) {}

    /// In a log of requests, the room that all the segments take whose end it has moved past.
    fn stored_bytes(&self) -> u64 {
        0
    }

    /// In a log of requests, the connection of the last record that it has moved past. Such a reader stops after each record.
    fn connection(&self) -> ConnectionId {
        ConnectionId::UNKNOWN
    }

    /// In a log of requests, the notices of all the segments whose end it has moved past.
    fn notices(&self) -> Vec<Notice> {
        Vec::new()
    }

    /// The cursor that lies `unused_bytes` before the next byte to be read. Those bytes are an
    /// incomplete line or record. Its [`Cursor::framing`] is left for the caller to set.
    ///
    /// In a source of records, once the reader has said [`More::None`], the cursor's offset is the
    /// interval's end, whether or not the offsets just before it hold any record.
    fn cursor(&self, unused_bytes: usize) -> Result<Cursor, SourceError>;

    /// Goes on reading `skip_bytes` after `from`, a cursor within the interval. A remote source is
    /// only ever given cursors that [`Self::cursor`] has made, and never any bytes to skip.
    fn seek(&mut self, from: Cursor, skip_bytes: u64);
}

/// What a [`Reader::read`] came to.
#[derive(Clone, Copy, Debug)]
pub struct Filled {
    /// How many bytes it filled. That may be none, as when all that was fetched had been aborted.
    pub bytes: usize,
    /// What follows them.
    pub more: More,
}

/// What [`Reader::take_index`] has moved past.
#[derive(Debug)]
pub struct IndexedRecord {
    /// The record's index, made with the store's secret.
    pub index: RecordIndex,
    /// The record's size, with its framing.
    pub bytes: usize,
    /// What follows it.
    pub more: More,
}

/// What a [`Reader`] has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum More {
    /// Bytes that were already fetched. To stop here would waste them.
    Buffered,
    /// Bytes that are yet to be fetched or read. To stop here wastes nothing.
    Unbuffered,
    /// As [`Self::Unbuffered`], but the reader has done much work for few bytes, so the caller should end its block.
    /// The cursor has moved since the reader was opened.
    AfterPause,
    /// Records that an open transaction keeps from being read for now.
    AfterTransaction,
    /// Nothing: it has reached the interval's end.
    None,
}

/// Why a source could not do something.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum SourceError {
    /// Another node may be able to, or this one later.
    #[error("{0}")]
    Unavailable(String),
    /// The stream is getting a new leader. Producers follow that at once, so it is no outage unless it lasts.
    #[error("{0}")]
    Election(String),
    /// This node's copy of the stream goes on from the cursor, but does not reach the interval's end.
    #[error("this copy of it is shorter than another")]
    BeyondEnd,
    /// The stream is no longer the one that was read before.
    #[error(transparent)]
    Changed(#[from] Change),
    /// Producers are stuck at a server that other nodes may not see. So their word on the stream's end counts for nothing.
    #[error("{0}")]
    WritesHang(String),
}

/// How a stream has broken the rule that it only grows. Each message follows the stream's name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Change {
    /// The stream has lost bytes that were already read.
    #[error("has shrunk: it was truncated or replaced")]
    Shrunk,
    /// The stream holds other bytes than when they were first read.
    #[error("was replaced or rewritten: its bytes are not those that were read before")]
    Replaced,
    /// The stream has bytes past its recorded end.
    #[error("has grown after its end")]
    GrownAfterEnd,
    /// The topic no longer has these offsets.
    #[error("has lost what is still needed: Kafka has deleted offsets {} to {}", .0.start, .0.end.saturating_sub(1))]
    Deleted(Range<Offset>),
    /// The log of requests no longer has these segments.
    #[error("no longer has segments {} to {}, which were deleted once no window needed them", .0.start, .0.end.saturating_sub(1))]
    Trimmed(Range<Offset>),
    /// These bytes of a file are the start of a record, and other records follow in place of its rest.
    #[error("has a torn record at byte {}: its writer has stopped within it, and valid records go on at byte {}", .0.start, .0.end)]
    Torn(Range<Offset>),
    /// The folder has gained a stream with this name.
    #[error("has a new file {0} beside it, but this store takes in no further streams")]
    NewFile(String),
    /// This copy of a file lacks bytes that some node has read. Unlike with [`Self::Shrunk`], this node has never seen it have them.
    #[error("has shrunk, or is a copy that is behind the one that was read")]
    Short,
    /// A file of a stream that has rotated is not in the folder.
    #[error(
        "has lost what is still needed: one of its files is gone, or was truncated without a copy"
    )]
    Vanished,
    /// The stream with this name has no file in the folder.
    #[error("{0} of this store is missing")]
    MissingFile(String),
    /// With a reach in lines, this file has grown although its successor has a line.
    #[error("has a rotated file {0} beside it that has grown after the next one had a line")]
    GrownAfterRotation(String),
    /// With a reach in lines, a file was truncated, and this is its copy.
    #[error(
        "has a file beside it that was truncated after it was copied to {0}, which may have lost lines"
    )]
    CopiedAndTruncated(String),
    /// The files have rotated, and this folder is not the one whose rotations are followed.
    #[error(
        "has rotated, which is followed in only one folder, and not in copies on several machines"
    )]
    RotatedCopy,
    /// This file is new, and the run does not follow the files.
    #[error("{0} is a new file, which is taken in only with --follow")]
    Unfollowed(String),
    /// With a reach in lines, this rotated file was compressed before it was read.
    #[error("has a rotated file {0} beside it that was compressed before it was read")]
    CompressedUnread(String),
    /// With a reach in lines, this rotated file has the name or the spans of an old one, and the times of one that is yet to be read.
    #[error(
        "has a rotated file {0} beside it that is old by its name or its spans, but new by its times"
    )]
    Unordered(String),
    /// The first of these files begins with the spans of the second, which had its name before.
    #[error("has a file {0} beside it that repeats the lines of {1}, which it has replaced")]
    Rewritten(String, String),
}

impl Change {
    /// What happened to the stream, and what an operator can do about it. `is_slot` says whether the
    /// stream is a slot of a log of requests.
    pub fn with_remedy(&self, is_slot: bool) -> String {
        match self {
            Self::Deleted(_) | Self::Trimmed(_) => {
                format!("{self}; to go on without them, run `etg accept-gap`")
            }
            Self::Torn(_) => format!("{self}; to go on without that record, run `etg accept-gap`"),
            Self::NewFile(_) => format!(
                "{self}; move that file away, or start a new store with --reach-time and one folder"
            ),
            Self::Vanished => format!(
                "{self}; put it back, or with --reach-time run `etg accept-gap` to go on without it"
            ),
            Self::MissingFile(_) => format!("{self}; put it back, or start a new store"),
            Self::GrownAfterRotation(_) => format!(
                "{self}; move those lines to the end of the newest file, or start a new store with --reach-time"
            ),
            Self::CopiedAndTruncated(_) => {
                format!("{self}; restore the stream, or start a new store with --reach-time")
            }
            Self::RotatedCopy => format!(
                "{self}; keep the collectors of one folder, and run `etg init` there if it has moved"
            ),
            Self::Unfollowed(_) => {
                format!("{self}; give that flag, move the file away, or start a new store")
            }
            Self::Rewritten(name, aside) => format!("{self}; rename {aside} to {name} again"),
            Self::Unordered(_) => format!(
                "{self}; if it is old, move it out of the folder, and otherwise uncompress it, keeping its times, and number that stream's rotated files from the newest on"
            ),
            Self::CompressedUnread(_) => format!("{self}; uncompress that file"),
            Self::GrownAfterEnd => format!(
                "{self}; to read on, remove its `.done` file and run with --follow, or if all streams have \
                ended, start a new store"
            ),
            Self::Short => {
                format!("{self}; restore the stream, let the copy catch up, or start a new store")
            }
            Self::Shrunk | Self::Replaced if is_slot => {
                "has a damaged or missing segment; restore \
                it, or run `etg accept-gap` to go on without it"
                    .into()
            }
            _ => format!("{self}; restore the stream, or start a new store"),
        }
    }
}

impl SourceError {
    /// The `error` of a read of bytes that a file is known to have had.
    pub(crate) fn of_read(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Change::Shrunk.into(),
            _ => error.into(),
        }
    }
}

impl From<io::Error> for SourceError {
    fn from(error: io::Error) -> Self {
        Self::Unavailable(error.to_string())
    }
}

/// Checks that `stream` is still the one in which `cursor` was made.
pub async fn check_cursor(
    source: &dyn Source,
    stream: StreamId,
    cursor: Cursor,
) -> Result<(), SourceError> {
    let interval = [Interval { stream, from: cursor, until: cursor.end() }];
    open_one(source, &interval, 1).await.map(drop)
}

/// Opens a reader for a single interval.
pub async fn open_one<'a>(
    source: &'a dyn Source,
    interval: &'a [Interval; 1],
    wanted_bytes: usize,
) -> Result<Box<dyn Reader + 'a>, SourceError> {
    source.open(interval, wanted_bytes).next().await.expect("each interval has a reader").1
}
