//! Reads an interval of one slot as the records that a file of OTLP would hold, or as their indexes.
//!
//! A cursor's offset is a segment's number, and its `skip_bytes` count the decompressed records before it
//! in that segment. The header turns those into a range of the object, so a single request is read again
//! without the others in its segment.
//!
//! A cursor's `check` is the writer of the record before it. A writer never uses a number twice (`writer`). But if a slot has lost its
//! newest segments, another writer may use theirs, and a reader that has passed them would skip what that one wrote. So
//! wherever the next segment has another writer, or there is none, the reader makes sure of the one that it has passed.
//!
//! A reader takes what it can from the [`SegmentCache`]. It holds on to what it has fetched itself, so it
//! fetches nothing twice even if the cache has no room.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use etg_core::{ConnectionId, Notice};
use etg_source::{Change, Filled, IndexedRecord, More, Reader, SourceError};
use etg_span::Rules;
use etg_stream::{Cursor, Interval, Offset};
use futures::future::try_join_all;

use crate::cache::{
    Extent, FETCH_BYTES_MAX, FOR_INDEXES, SEGMENTS_AT_ONCE, SegmentCache, SegmentId, UNFORESEEN,
    first_piece, unavailable,
};
use crate::floors::Floors;
use crate::segment::{self, Entry, Header};
use crate::unpack::Unpacker;

pub struct SlotReader<'a> {
    cache: &'a SegmentCache,
    slot: u32,
    until: Offset,
    /// The place of the next byte.
    cursor: Cursor,
    /// Whether the cursor's `check` has been found right.
    is_checked: bool,
    /// About how much the caller has said that it will read, and the most that is fetched ahead of that.
    wanted_bytes: usize,
    ahead_bytes_max: usize,
    /// The headers from that of the segment at the cursor on, each with its start if that was fetched.
    headers: VecDeque<(Arc<Header>, Option<Arc<Extent>>)>,
    /// What the last fetch of indexes or bodies has brought.
    fetched: Vec<Arc<Extent>>,
    /// The request at the cursor, once it was begun. It is behind the cursor after a seek.
    request: Option<Unpacker>,
    stored_bytes: u64,
    /// That of the last request that it has moved past.
    connection: ConnectionId,
    /// The segments with notices whose end it has moved past.
    noted: Vec<Arc<Header>>,
}

/// What is wanted of the requests.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Want {
    Indexes,
    Bodies,
}

impl Want {
    fn of(self, entry: &Entry) -> Range<u32> {
        if self == Self::Indexes { entry.index.clone() } else { first_piece(entry) }
    }
}

impl<'a> SlotReader<'a> {
    /// Opens a reader, and reads its first header.
    pub async fn open(
        cache: &'a SegmentCache,
        Interval { stream, from, until }: Interval,
        wanted_bytes: usize,
        ahead_bytes_max: usize,
    ) -> Result<Self, SourceError> {
        let (slot, until) = (stream.0, until.offset);
        let (headers, fetched, request, stored_bytes, connection, noted) = Default::default();
        let mut reader = Self {
            cache,
            slot,
            until,
            cursor: from,
            is_checked: false,
            wanted_bytes,
            ahead_bytes_max,
            headers,
            fetched,
            request,
            stored_bytes,
            connection,
            noted,
        };
        if from.offset < until {
            reader.read_headers().await?;
            reader.check_cursor().await?;
        } else if from.offset > 0 && !reader.check_previous().await? {
            // No window needs what lies below the floor, so a slot that has been trimmed to its end has lost nothing.
            let floors = Floors::read(&cache.log.objects).await;
            if !floors.is_ok_and(|it| it.of(slot).segment == from.offset) {
                return Err(cache.explain_missing(reader.segment()).await);
            }
        }
        Ok(reader)
    }

    /// Fails if the record before the cursor has been replaced. The header at the cursor must have been read.
    async fn check_cursor(&mut self) -> Result<(), SourceError> {
        let Cursor { skip_bytes, check, .. } = self.cursor;
        let has_other_writer = self.headers.front().is_some_and(|it| it.0.id.writer != check);
        if !self.is_checked && check != 0 && has_other_writer {
            if skip_bytes > 0 {
                return Err(self.cache.damaged(self.segment()));
            }
            // One that is missing has been trimmed, or is a hole. Nobody writes into those.
            self.check_previous().await?;
        }
        self.is_checked = true;
        Ok(())
    }

    /// Fails if the segment before the cursor has been replaced, and returns whether it exists. No cache can tell that.
    async fn check_previous(&self) -> Result<bool, SourceError> {
        let (log, Cursor { offset, check, .. }) = (&self.cache.log, self.cursor);
        let Some(previous) = offset.checked_sub(1) else { return Ok(false) };
        if check == 0 {
            return log
                .objects
                .exists(&segment::name(self.slot, previous))
                .await
                .map_err(unavailable);
        }
        match log.is_segment_replaced((self.slot, previous), check).await.map_err(unavailable)? {
            Some(true) => Err(self.cache.replaced((self.slot, previous))),
            found => Ok(found.is_some()),
        }
    }

    fn segment(&self) -> SegmentId {
        (self.slot, self.cursor.offset)
    }

    /// Finds the header at the cursor and the next ones, either all in the cache or all by one round of requests.
    async fn read_headers(&mut self) -> Result<(), SourceError> {
        let (cache, slot) = (self.cache, self.slot);
        let segments = (self.cursor.offset..self.until).take(SEGMENTS_AT_ONCE).map(|it| (slot, it));
        self.headers.extend(segments.clone().map_while(|it| Some((cache.header(it)?, None))));
        if self.headers.is_empty() {
            let bytes = cache.usual_start_bytes(slot).min(self.ahead_bytes_max);
            let fitting = self.ahead_bytes_max.min(self.wanted_bytes) / bytes;
            let read = async |segment| {
                let start = cache.start(segment, bytes);
                cache.read_header(&start).await.map(|header| (header, Some(start)))
            };
            let segments = segments.take(fitting.max(1));
            self.headers = try_join_all(segments.map(read)).await?.into();
        }
        Ok(())
    }

    /// The request at the cursor.
    async fn entry(&mut self) -> Result<Entry, SourceError> {
        if self.headers.is_empty() {
            self.read_headers().await?;
        }
        self.check_cursor().await?;
        Ok(self
            .ahead()
            .next()
            .filter(|it| it.0 == self.segment())
            .ok_or(Change::Replaced)?
            .1
            .clone())
    }

    /// The requests from that at the cursor on, as far as their headers are known.
    fn ahead(&self) -> impl Iterator<Item = (SegmentId, &Entry)> {
        let headers = (self.cursor.offset..).zip(&self.headers);
        headers.flat_map(move |(number, (header, _))| {
            let skip_bytes = if number == self.cursor.offset { self.cursor.skip_bytes } else { 0 };
            header.entries_from(skip_bytes).iter().map(move |it| ((self.slot, number), it))
        })
    }

    fn held(&self, segment: SegmentId, range: &Range<u32>) -> Option<&Arc<Extent>> {
        let start = self.headers.get((segment.1 - self.cursor.offset) as usize);
        let mut held = start.and_then(|it| it.1.as_ref()).into_iter().chain(&self.fetched);
        held.find(|it| it.contains(segment, range))
    }

    /// The bytes in `range` of the segment at the cursor. If they must be fetched, so is what is wanted of the
    /// later requests.
    async fn bytes(&mut self, range: Range<u32>, want: Want) -> Result<Bytes, SourceError> {
        let (cache, segment) = (self.cache, self.segment());
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let found = self.held(segment, &range).cloned().or_else(|| cache.find(segment, &range));
        if let Some(extent) = found {
            return cache.read(&extent, &range).await;
        }
        self.fetched.clear();
        let mut record_bytes = 0;
        let later = self.ahead().take_while(|(_, entry)| {
            record_bytes += entry.record.len();
            want == Want::Indexes || record_bytes <= self.wanted_bytes
        });
        let later = later.skip(1).map(|(segment, entry)| (segment, want.of(entry)));
        let later = later.filter(|(segment, range)| self.held(*segment, range).is_none());
        let wanted = std::iter::once((segment, range.clone())).chain(later);
        let label = if want == Want::Indexes { FOR_INDEXES } else { UNFORESEEN };
        self.fetched = cache.extents(wanted, self.ahead_bytes_max.min(FETCH_BYTES_MAX), label);
        try_join_all(self.fetched.iter().map(|extent| cache.load(extent))).await?;
        cache.read(&self.fetched[0], &range).await
    }

    /// Moves the cursor past `entry`, which is the request at it.
    fn pass(&mut self, entry: &Entry) {
        self.cursor.skip_bytes = entry.record.end;
        self.cursor.check = self.headers.front().map_or(0, |it| it.0.id.writer);
        (self.is_checked, self.connection) = (false, entry.connection);
        if let Some((header, _)) =
            self.headers.pop_front_if(|it| it.0.entries_from(entry.record.end).is_empty())
        {
            self.stored_bytes += header.size();
            self.cursor = Cursor { check: header.id.writer, ..Cursor::at(self.cursor.offset + 1) };
            self.noted.extend(Some(header).filter(|it| !it.notices.is_empty()));
        }
    }

    /// Fills `buffer` from the request at the cursor, but not beyond its end. The last bytes of a record are
    /// returned only once its checksum was verified, so that nothing damaged is ever indexed.
    async fn read_request(&mut self, buffer: &mut [u8]) -> Result<usize, SourceError> {
        let (entry, mut filled) = (self.entry().await?, 0);
        let mut request = self.request.take().map_or_else(|| Unpacker::new(&entry), Ok)?;
        let skipped_bytes = (self.cursor.skip_bytes - entry.record.start) as usize;
        while filled < buffer.len() && !request.is_exhausted() {
            let bytes = match skipped_bytes.saturating_sub(request.produced_bytes()) {
                0 => request.read(&mut buffer[filled..]).inspect(|bytes| filled += bytes),
                unwanted => request.read(buffer.chunks_mut(unwanted).next().expect("it has room")),
            };
            if bytes.is_none() && !request.is_exhausted() {
                self.feed(&mut request, &entry).await?;
            }
        }
        if !request.is_exhausted() {
            self.cursor.skip_bytes += filled as u32;
            self.request = Some(request);
            return Ok(filled);
        }
        while request.missing_bytes() > 0 {
            self.feed(&mut request, &entry).await?;
        }
        request.finish().inspect_err(|_| _ = self.cache.damaged(self.segment()))?;
        self.pass(&entry);
        Ok(filled)
    }

    /// Gives `request` its next stored bytes.
    async fn feed(&mut self, request: &mut Unpacker, entry: &Entry) -> Result<(), SourceError> {
        let body = entry.body.end - request.missing_bytes() as u32..entry.body.end;
        let piece = first_piece(&Entry { body, ..entry.clone() });
        request.feed(self.bytes(piece, Want::Bodies).await?);
        Ok(())
    }

    fn more(&self, want: Want) -> More {
        match self.ahead().next() {
            _ if self.cursor.offset >= self.until => More::None,
            _ if self.request.is_some() => More::Buffered,
            Some((segment, it)) if self.held(segment, &want.of(it)).is_some() => More::Buffered,
            _ => More::Unbuffered,
        }
    }
}

#[async_trait]
impl Reader for SlotReader<'_> {
    /// It stops at the end of each record, so that the caller can take the next one's index or note its cursor.
    async fn read(
        &mut self,
        buffer: &mut [u8],
        wanted_bytes: usize,
    ) -> Result<Filled, SourceError> {
        self.wanted_bytes = wanted_bytes;
        let is_over = self.cursor.offset >= self.until;
        let bytes = if is_over { 0 } else { self.read_request(buffer).await? };
        Ok(Filled { bytes, more: self.more(Want::Bodies) })
    }

    async fn take_index(
        &mut self,
        rules: Option<&Rules>,
    ) -> Result<Option<IndexedRecord>, SourceError> {
        if self.cursor.offset >= self.until {
            return Ok(None);
        }
        let entry = self.entry().await?;
        if entry.index.is_empty() || entry.record.start != self.cursor.skip_bytes {
            return Ok(None);
        }
        let encoded = self.bytes(entry.index.clone(), Want::Indexes).await?;
        let decoded = segment::decode_index(&encoded);
        let (index, made_under) = decoded.ok_or_else(|| self.cache.damaged(self.segment()))?;
        if rules.is_some_and(|rules| rules.hash() != made_under) {
            return Ok(None);
        }
        self.pass(&entry);
        Ok(Some(IndexedRecord { index, bytes: entry.record.len(), more: self.more(Want::Indexes) }))
    }

    fn stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    fn connection(&self) -> ConnectionId {
        self.connection
    }

    fn notices(&self) -> Vec<Notice> {
        self.noted.iter().flat_map(|it| &it.notices).copied().collect()
    }

    fn cursor(&self, unused_bytes: usize) -> Result<Cursor, SourceError> {
        // No record lies across two segments, so the unused bytes are of the segment at the cursor.
        let skip_bytes = self.cursor.skip_bytes.checked_sub(unused_bytes as u32);
        let skip_bytes = skip_bytes.ok_or(Change::Replaced)?;
        let begun = self.headers.front().filter(|_| skip_bytes > 0);
        let check = begun.map_or(self.cursor.check, |it| it.0.id.writer);
        Ok(Cursor { skip_bytes, check, ..self.cursor })
    }

    fn seek(&mut self, from: Cursor, skip_bytes: u64) {
        assert_eq!(skip_bytes, 0, "a remote source is given no bytes to skip");
        if from != self.cursor {
            let passed = from.offset.checked_sub(self.cursor.offset).unwrap_or(u64::MAX);
            self.headers.drain(..passed.min(self.headers.len() as u64) as usize);
            (self.cursor, self.is_checked, self.request) = (from, false, None);
        }
    }
}
