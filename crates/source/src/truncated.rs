//! Ends an interval in the middle of a record, which an [`Interval`] cannot say.

use std::collections::BTreeMap;

use async_trait::async_trait;
use etg_core::{ConnectionId, Notice};
use etg_span::Rules;
use etg_stream::{Cursor, Interval, Offset, StreamId};
use futures::StreamExt;

use crate::source::{
    Ends, FileEnd, Filled, IndexedRecord, More, Reader, Readers, Source, SourceError,
};
use crate::stream_file::StreamFile;

/// A source in which an interval that starts in the record of one of `ends` stops at that cursor. Others are read as usual.
pub struct Truncated {
    /// The source.
    pub source: Box<dyn Source>,
    /// Cursors at which blocks have ended.
    pub ends: BTreeMap<StreamId, Cursor>,
}

#[async_trait]
impl Source for Truncated {
    fn is_remote(&self) -> bool {
        self.source.is_remote()
    }

    async fn ends(&self, streams: &[StreamId]) -> Result<Ends, SourceError> {
        self.source.ends(streams).await
    }

    async fn ping(&self) -> Result<(), SourceError> {
        self.source.ping().await
    }

    fn make_own_cache(&mut self, bytes: usize) -> Option<usize> {
        self.source.make_own_cache(bytes)
    }

    fn forget(&self, interval: &Interval) -> bool {
        self.source.forget(interval)
    }

    fn file(&self, stream: StreamId, offset: Offset) -> Option<Result<StreamFile, SourceError>> {
        self.source.file(stream, offset)
    }

    async fn file_end(&self, interval: &Interval) -> Result<Option<FileEnd>, SourceError> {
        self.source.file_end(interval).await
    }

    fn open<'a>(&'a self, intervals: &'a [Interval], wanted_bytes: usize) -> Readers<'a> {
        let truncate = move |place: usize, reader: Box<dyn Reader + 'a>| -> Box<dyn Reader + 'a> {
            let Interval { stream, from, .. } = intervals[place];
            match self.ends.get(&stream) {
                Some(end) if from.offset == end.offset && from.skip_bytes < end.skip_bytes => {
                    Box::new(TruncatedReader { reader, end: end.skip_bytes })
                }
                _ => reader,
            }
        };
        let readers = self.source.open(intervals, wanted_bytes);
        readers.map(move |(place, reader)| (place, reader.map(|it| truncate(place, it)))).boxed()
    }
}

struct TruncatedReader<'a> {
    reader: Box<dyn Reader + 'a>,
    /// As [`Cursor::skip_bytes`].
    end: u32,
}

impl TruncatedReader<'_> {
    fn bytes_left(&self) -> Result<usize, SourceError> {
        Ok(self.end.saturating_sub(self.reader.cursor(0)?.skip_bytes) as usize)
    }

    fn more(&self, more: More) -> Result<More, SourceError> {
        Ok(if self.bytes_left()? == 0 { More::None } else { more })
    }
}

#[async_trait]
impl Reader for TruncatedReader<'_> {
    async fn read(
        &mut self,
        buffer: &mut [u8],
        wanted_bytes: usize,
    ) -> Result<Filled, SourceError> {
        let room @ 1.. = self.bytes_left()?.min(buffer.len()) else {
            return Ok(Filled { bytes: 0, more: More::None });
        };
        let Filled { bytes, more } = self.reader.read(&mut buffer[..room], wanted_bytes).await?;
        Ok(Filled { bytes, more: self.more(more)? })
    }

    async fn take_index(
        &mut self,
        rules: Option<&Rules>,
    ) -> Result<Option<IndexedRecord>, SourceError> {
        if self.bytes_left()? == 0 {
            return Ok(None);
        }
        let Some(record) = self.reader.take_index(rules).await? else { return Ok(None) };
        Ok(Some(IndexedRecord { more: self.more(record.more)?, ..record }))
    }

    fn connection(&self) -> ConnectionId {
        self.reader.connection()
    }

    fn notices(&self) -> Vec<Notice> {
        self.reader.notices()
    }

    fn stored_bytes(&self) -> u64 {
        self.reader.stored_bytes()
    }

    fn cursor(&self, unused_bytes: usize) -> Result<Cursor, SourceError> {
        self.reader.cursor(unused_bytes)
    }

    fn seek(&mut self, from: Cursor, skip_bytes: u64) {
        self.reader.seek(from, skip_bytes);
    }
}
