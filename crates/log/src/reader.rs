//! Reads an interval of one slot as the records that a file of OTLP would hold.
//!
//! A cursor's offset is a segment's number, and its `skip_bytes` count the decompressed records before it
//! in that segment. The header turns those into a range of the object, so a single request is read again
//! without the others in its segment.

use std::collections::VecDeque;

use async_trait::async_trait;
use bytes::{Buf, Bytes};
use etg_core::{Cursor, Interval, Offset};
use etg_source::{Change, Filled, More, Reader, SourceError};
use etg_store::StoreError;
use futures::future::try_join_all;

use crate::floors::Floors;
use crate::log::Log;
use crate::segment::{self, Entry, HEADER_BYTES_MAX, Header};
use crate::unpack::{Unpacker, record_bytes};

/// The most that a reader fetches at once. It holds at most two such fetches.
pub const FETCH_BYTES_MAX: usize = 2 << 20;
/// A quiet slot has many small segments, and a request to a bucket takes long whatever its size. So a
/// reader fetches the starts of several segments at once, as many as can each have this much.
const START_BYTES_MIN: usize = 128 << 10;

pub struct SlotReader<'a> {
    log: &'a Log,
    slot: u32,
    until: Offset,
    /// The place of the next byte.
    cursor: Cursor,
    /// The segment at the cursor, once its header was read.
    open: Option<OpenSegment>,
    /// The first bytes of the next segments to be opened, in order.
    starts: VecDeque<Bytes>,
}

struct OpenSegment {
    /// The requests that were not begun yet.
    entries: VecDeque<Entry>,
    request: Option<Unpacker>,
    /// How many bytes of records were produced or passed over. It is behind the cursor after a seek.
    passed_bytes: usize,
    /// Stored bytes that were fetched and not yet used, and where in the object they start.
    fetched: Bytes,
    fetched_at: u64,
}

impl OpenSegment {
    fn pass_stored(&mut self, bytes: usize) {
        self.fetched.advance(bytes.min(self.fetched.len()));
        self.fetched_at += bytes as u64;
    }
}

impl<'a> SlotReader<'a> {
    /// Opens a reader, and makes its first fetch.
    pub async fn open(
        log: &'a Log,
        interval: Interval,
        wanted_bytes: usize,
    ) -> Result<Self, SourceError> {
        let Interval { stream, from, until } = interval;
        let (slot, until, cursor) = (stream.0, until.offset, from);
        let mut reader = Self { log, slot, until, cursor, open: None, starts: VecDeque::new() };
        if from.offset < until {
            reader.fetch_starts(wanted_bytes).await?;
        } else if let Some(last) = from.offset.checked_sub(1)
            && !log.objects.exists(&segment::name(slot, last)).await.map_err(unavailable)?
        {
            return Err(reader.explain_missing(from.offset).await);
        }
        Ok(reader)
    }

    /// Says why `segment`, which is known to have existed, cannot be read.
    async fn explain_missing(&self, segment: Offset) -> SourceError {
        match Floors::read(&self.log.objects).await.map(|floors| floors.of(self.slot).segment) {
            Ok(floor) if segment < floor => Change::Trimmed(segment..floor).into(),
            Ok(_) => Change::Shrunk.into(),
            Err(error) => unavailable(error),
        }
    }

    async fn fetch(&self, segment: Offset, at: u64, bytes: usize) -> Result<Bytes, SourceError> {
        let name = segment::name(self.slot, segment);
        match self.log.objects.read(&name, at..at + bytes as u64).await.map_err(unavailable)? {
            Some(bytes) if bytes.is_empty() => Err(Change::Shrunk.into()),
            Some(bytes) => Ok(bytes),
            None => Err(self.explain_missing(segment).await),
        }
    }

    /// Fetches the start of the segment at the cursor, and of some that follow if much is wanted.
    async fn fetch_starts(&mut self, wanted_bytes: usize) -> Result<(), SourceError> {
        let (first, bytes) = (self.cursor.offset, wanted_bytes.min(FETCH_BYTES_MAX));
        let count = ((bytes / START_BYTES_MIN) as u64).clamp(1, self.until - first);
        let fetch = |segment| {
            let is_start_wanted = segment > first || self.cursor.skip_bytes == 0;
            let body_bytes = if is_start_wanted { bytes / count as usize } else { 0 };
            self.fetch(segment, 0, HEADER_BYTES_MAX + body_bytes)
        };
        self.starts = try_join_all((first..first + count).map(fetch)).await?.into();
        Ok(())
    }

    async fn open_segment(&mut self, wanted_bytes: usize) -> Result<OpenSegment, SourceError> {
        if self.starts.is_empty() {
            self.fetch_starts(wanted_bytes).await?;
        }
        let fetched = self.starts.pop_front().expect("at least one start was fetched");
        let entries = VecDeque::from(Header::decode(&fetched).ok_or(Change::Replaced)?.entries);
        let header_bytes = segment::header_bytes(entries.len());
        let mut open =
            OpenSegment { entries, request: None, passed_bytes: 0, fetched, fetched_at: 0 };
        open.pass_stored(header_bytes);
        Ok(open)
    }

    /// Begins the request at the cursor. Those before it are passed over without being fetched.
    fn begin_request(&self, open: &mut OpenSegment) -> Result<Unpacker, SourceError> {
        loop {
            let entry = open.entries.pop_front().ok_or(Change::Replaced)?;
            if open.passed_bytes + record_bytes(&entry) > self.cursor.skip_bytes as usize {
                return Ok(Unpacker::new(entry)?);
            }
            open.passed_bytes += record_bytes(&entry);
            open.pass_stored(entry.stored_bytes as usize);
        }
    }

    /// Gives `request` its next stored bytes. A fetch takes in later requests too, until they decompress
    /// to `wanted_bytes`.
    async fn feed(
        &self,
        open: &mut OpenSegment,
        request: &mut Unpacker,
        wanted_bytes: usize,
    ) -> Result<(), SourceError> {
        if open.fetched.is_empty() {
            let (mut bytes, mut covered_bytes) = (request.missing_bytes(), 0);
            for entry in &open.entries {
                covered_bytes += record_bytes(entry);
                if covered_bytes > wanted_bytes {
                    break;
                }
                bytes += entry.stored_bytes as usize;
            }
            let bytes = bytes.min(FETCH_BYTES_MAX);
            open.fetched = self.fetch(self.cursor.offset, open.fetched_at, bytes).await?;
        }
        let piece = open.fetched.slice(..request.missing_bytes().min(open.fetched.len()));
        open.pass_stored(piece.len());
        request.feed(piece);
        Ok(())
    }

    /// Fills some of `buffer` from the request at the cursor. The last bytes of a record are returned
    /// only once its checksum was verified, so that nothing damaged is ever indexed.
    async fn read_request(
        &mut self,
        buffer: &mut [u8],
        wanted_bytes: usize,
    ) -> Result<usize, SourceError> {
        let mut open = match self.open.take() {
            Some(open) => open,
            None => self.open_segment(wanted_bytes).await?,
        };
        let mut request = match open.request.take() {
            Some(request) => request,
            None => self.begin_request(&mut open)?,
        };
        let unwanted_bytes = self.cursor.skip_bytes as usize - open.passed_bytes;
        let room = if unwanted_bytes > 0 { unwanted_bytes.min(buffer.len()) } else { buffer.len() };
        let bytes = request.read(&mut buffer[..room]);
        open.passed_bytes += bytes;
        if request.is_exhausted() {
            while request.missing_bytes() > 0 {
                self.feed(&mut open, &mut request, wanted_bytes).await?;
            }
            request.finish()?;
        } else {
            if bytes == 0 {
                self.feed(&mut open, &mut request, wanted_bytes).await?;
            }
            open.request = Some(request);
        }
        if open.request.is_none() && open.entries.is_empty() {
            self.cursor = Cursor::at(self.cursor.offset + 1);
        } else {
            self.cursor.skip_bytes = self.cursor.skip_bytes.max(open.passed_bytes as u32);
            self.open = Some(open);
        }
        Ok(if unwanted_bytes > 0 { 0 } else { bytes })
    }

    fn more(&self) -> More {
        match &self.open {
            _ if self.cursor.offset >= self.until => More::None,
            Some(open) if open.request.is_some() || !open.fetched.is_empty() => More::Buffered,
            None if !self.starts.is_empty() => More::Buffered,
            _ => More::Unbuffered,
        }
    }
}

#[async_trait]
impl Reader for SlotReader<'_> {
    async fn read(
        &mut self,
        buffer: &mut [u8],
        wanted_bytes: usize,
    ) -> Result<Filled, SourceError> {
        let mut bytes = 0;
        while bytes < buffer.len() {
            match self.more() {
                More::None => break,
                More::Unbuffered if bytes > 0 => break,
                _ => {}
            }
            let wanted_bytes = wanted_bytes.saturating_sub(bytes);
            bytes += self.read_request(&mut buffer[bytes..], wanted_bytes).await?;
        }
        Ok(Filled { bytes, more: self.more() })
    }

    fn cursor(&self, unused_bytes: usize) -> Result<Cursor, SourceError> {
        // No record lies across two segments, so the unused bytes are of the segment at the cursor.
        let skip_bytes = self.cursor.skip_bytes.checked_sub(unused_bytes as u32);
        Ok(Cursor { skip_bytes: skip_bytes.ok_or(Change::Replaced)?, ..self.cursor })
    }

    fn seek(&mut self, from: Cursor, skip_bytes: u64) {
        assert_eq!(skip_bytes, 0, "a remote source is given no bytes to skip");
        if (from.offset, from.skip_bytes) < (self.cursor.offset, self.cursor.skip_bytes) {
            (self.open, self.starts) = Default::default();
        } else if from.offset > self.cursor.offset {
            let first_start = self.cursor.offset + u64::from(self.open.take().is_some());
            self.starts.drain(..self.starts.len().min((from.offset - first_start) as usize));
        }
        self.cursor = from;
    }
}

pub fn unavailable(error: StoreError) -> SourceError {
    SourceError::Unavailable(error.to_string())
}
