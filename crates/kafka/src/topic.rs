//! A topic as [`Streams`]: what to fetch, how much, and what a broker's answer proves.

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use etg_core::{Anchor, Gaps, StreamId, TopicOutset};
use etg_source::{Filled, Measured, Opened, ReadError, Recent, RecordStream, Streams};
use kafka_protocol::messages::fetch_response::PartitionData;

use crate::fetched::Fetched;
use crate::{Client, Delimiter, Edge, failure};

/// A broker cuts its reply at the size that is asked for, in the middle of a batch, and that part is
/// wasted. But it always sends the first batch whole. So batches are fetched one at a time, unless
/// at least [`BATCHES_PER_FETCH_MIN`] fit into what is wanted.
const FETCH_BYTES_MAX: usize = 2 << 20;
const BATCHES_PER_FETCH_MIN: usize = 8;
/// Where so many fetches in a row are this slow, a round trip for each batch could not keep up with
/// a busy partition. Two batches are then worth the waste.
const SLOW_FETCHES: u8 = 4;
const SLOW_FETCH: Duration = Duration::from_millis(5);
/// How long an open transaction may hold up a partition before the planner is told.
const HELD_BACK_AFTER: Duration = Duration::from_secs(1);

/// When a partition counts as ended. That is final for the store.
#[derive(Clone, Debug)]
pub enum Ending {
    /// A topic has no end of its own.
    Never,
    /// At the first end that is reached.
    Now,
    /// At the first end that is reached once this file exists.
    Once(PathBuf),
}

/// The partitions of one topic. Its clones share one reader.
#[derive(Clone)]
pub struct Topic {
    reader: Arc<Mutex<Reader>>,
    recent: Arc<Mutex<Recent>>,
}

struct Reader {
    client: Client,
    outset: TopicOutset,
    history_bytes_max: u64,
    gaps: Gaps,
    has_missed_records: bool,
    delimiter: Delimiter,
    ending: Ending,
    partition: u32,
    /// Outlasts a request, in case the next one goes on from there.
    fetched: Fetched,
    /// The first end that a broker has told of since the last seek.
    end: Option<End>,
    /// An earlier end, which is not passed until the next seek.
    stop: u64,
    shapes: HashMap<u32, Shape>,
    fetched_bytes: u64,
}

#[derive(Clone, Copy)]
struct End {
    offset: u64,
    /// With the records of open transactions, and those behind them.
    written: u64,
    /// Of the leader that told.
    epoch: i32,
    is_final: bool,
    is_held_back: bool,
}

/// What earlier fetches have shown of a partition.
#[derive(Default)]
struct Shape {
    /// How many of the last fetches were slow, in a row.
    slow_fetches: u8,
    batch_bytes: Option<usize>,
    /// Where it ended, open transactions included, when it was first to be ended.
    end_min: Option<u64>,
    /// Both fade with each fetch. Their ratio is that of compression.
    wire_bytes: usize,
    stream_bytes: usize,
    /// The offset at which an open transaction hides records, and since when.
    held: Option<(i64, Instant)>,
}

impl Topic {
    /// The topic that `client` reaches, which must be the one that `outset` describes. It keeps
    /// the newest `recent_bytes` that were read.
    pub fn new(
        client: Client,
        outset: TopicOutset,
        delimiter: Delimiter,
        ending: Ending,
        recent_bytes: usize,
    ) -> Self {
        let fetched = Fetched::empty(Anchor::default(), delimiter);
        let (gaps, has_missed_records, partition, end, shapes, fetched_bytes) = Default::default();
        let reader = Reader {
            client,
            outset,
            history_bytes_max: u64::MAX,
            gaps,
            has_missed_records,
            delimiter,
            ending,
            partition,
            fetched,
            end,
            stop: u64::MAX,
            shapes,
            fetched_bytes,
        };
        Self { reader: Arc::new(reader.into()), recent: Arc::new(Recent::new(recent_bytes).into()) }
    }

    /// From now on, a batch cannot be read if unpacking it takes more of its history than this.
    pub fn limit_history(&self, bytes: u64) {
        self.reader().history_bytes_max = bytes;
    }

    /// From now on, what lies in `gaps` is left out.
    pub fn accept(&self, gaps: Gaps) {
        let reader = &mut *self.reader();
        reader.has_missed_records &= reader.gaps == gaps;
        reader.gaps = gaps;
    }

    /// Whether records were found deleted, and no gap has been accepted since.
    pub fn has_missed_records(&self) -> bool {
        self.reader().has_missed_records
    }

    fn reader(&self) -> MutexGuard<'_, Reader> {
        self.reader.lock().unwrap()
    }
}

impl Streams for Topic {
    fn open(&self, stream: StreamId) -> io::Result<Opened<'_>> {
        Ok(Opened::Records(Box::new(Partition { topic: self, stream })))
    }

    fn count(&self) -> io::Result<usize> {
        Ok(self.reader().client.count_partitions_with_witnesses()? as usize)
    }

    fn measure(&self, stream: StreamId) -> Result<Measured, ReadError> {
        let Reader { client, outset, shapes, .. } = &mut *self.reader();
        let (extent, written) = client.ends(stream.0).map_err(ReadError::Io)?;
        if client.topic_id() != outset.id {
            return Err(ReadError::Replaced);
        }
        let shape = shapes.entry(stream.0).or_default();
        Ok(Measured {
            extent,
            written,
            is_held_back: shape.note_ends(extent as i64, written as i64),
        })
    }

    fn fetched_bytes(&self) -> u64 {
        self.reader().fetched_bytes
    }

    fn past_gap(&self, stream: StreamId, from: Anchor) -> Option<Anchor> {
        let reader = self.reader();
        let record = reader.gaps.resume_at(stream);
        let is_lost = from.record.max(reader.outset.start(stream)) < record;
        is_lost.then_some(Anchor { record, ..Anchor::default() })
    }
}

struct Partition<'a> {
    topic: &'a Topic,
    stream: StreamId,
}

impl RecordStream for Partition<'_> {
    fn recent(&self) -> MutexGuard<'_, Recent> {
        self.topic.recent.lock().unwrap()
    }

    fn seek(&self, mut from: Anchor) {
        let reader = &mut *self.topic.reader();
        from.record = from.record.max(reader.outset.start(self.stream));
        if reader.partition != self.stream.0 || !reader.fetched.skip_to(from) {
            reader.partition = self.stream.0;
            reader.fetched = Fetched::empty(from, reader.delimiter);
        }
        (reader.end, reader.stop) = (None, u64::MAX);
    }

    fn stop_at(&self, offset: u64) {
        self.topic.reader().stop = offset;
    }

    fn confirm_end(&self) -> Result<u64, ReadError> {
        let reader = &mut *self.topic.reader();
        // A stop was confirmed when it was measured.
        let is_stop = |end: &End| !end.is_final && reader.fetched.has_passed(reader.stop);
        let Some(end) = reader.end.filter(|end| !is_stop(end)) else { return Ok(0) };
        reader.client.confirm_epoch(self.stream.0, end.epoch).map_err(ReadError::Io)?;
        Ok(end.written)
    }

    fn read(&self, buffer: &mut [u8], wanted_bytes: usize) -> Result<Filled, ReadError> {
        let reader = &mut *self.topic.reader();
        reader.read(buffer, wanted_bytes).inspect_err(|_| {
            reader.fetched = Fetched::empty(Anchor::default(), reader.delimiter);
        })
    }
}

impl Reader {
    fn read(&mut self, buffer: &mut [u8], wanted_bytes: usize) -> Result<Filled, ReadError> {
        if self.fetched.is_drained() && !self.fetched.has_passed(self.stop) {
            self.fetch(wanted_bytes)?;
        }
        let bytes = self.fetched.read(buffer, self.stop).map_err(ReadError::Io)?;
        let Fetched { anchor, batch_bytes_max, .. } = self.fetched;
        let is_drained = self.fetched.is_drained();
        let shape = self.shapes.entry(self.partition).or_default();
        shape.stream_bytes += bytes;
        if is_drained && batch_bytes_max > 0 {
            shape.batch_bytes = Some(batch_bytes_max.max(shape.batch_bytes.unwrap_or(0) / 2));
        }
        let reached = self.end.filter(|end| is_drained && anchor.record >= end.offset);
        Ok(Filled {
            bytes,
            anchor,
            is_drained,
            is_spent: self.fetched.is_spent(),
            caught_up: reached.is_some() || self.fetched.has_passed(self.stop),
            has_ended: reached.is_some_and(|end| end.is_final),
            is_held_back: self.end.is_some_and(|end| end.is_held_back),
        })
    }

    fn fetch(&mut self, wanted_bytes: usize) -> Result<(), ReadError> {
        // Before the fetch, or its end could be older than the file.
        let is_ending = match &self.ending {
            Ending::Never => false,
            Ending::Now => true,
            Ending::Once(file) => file.exists(),
        };
        let bytes = self.shapes.entry(self.partition).or_default().fetch_bytes(wanted_bytes);
        let started = Instant::now();
        let data = self.client.fetch(self.partition, self.fetched.anchor, bytes);
        let (data, epoch) = data.map_err(ReadError::Io)?;
        if let Err(error) = self.check(&data) {
            // A deposed leader lacks what was read from its successor, and that is no loss.
            self.client.confirm_epoch(self.partition, epoch).map_err(ReadError::Io)?;
            return Err(error);
        }
        self.fetched_bytes += data.records.as_ref().map_or(0, |records| records.len() as u64);
        let shape = self.shapes.entry(self.partition).or_default();
        let is_held_back = shape.note(&data);
        shape.note_time(started.elapsed());
        let (offset, written) = (data.last_stable_offset as u64, data.high_watermark as u64);
        // A transaction that looks open may already have been confirmed to its producer.
        let is_final = is_ending && offset >= *shape.end_min.get_or_insert(written);
        self.end.get_or_insert(End { offset, written, epoch, is_final, is_held_back });
        self.fetched.refill(data, self.history_bytes_max);
        Ok(())
    }

    /// Fails unless `data` goes on from what was read before.
    fn check(&mut self, data: &PartitionData) -> Result<(), ReadError> {
        let needed = self.fetched.anchor.record;
        if self.client.topic_id() != self.outset.id || data.diverging_epoch.end_offset >= 0 {
            return Err(ReadError::Replaced);
        }
        if data.error_code != 0 {
            let oldest = self.client.offset(self.partition, Edge::Start).map_err(ReadError::Io)?;
            let is_deleted = needed < oldest;
            self.has_missed_records |= is_deleted;
            return Err(if is_deleted {
                ReadError::Deleted(needed..oldest)
            } else {
                ReadError::Shrunk
            });
        }
        if data.last_stable_offset < 0 || data.high_watermark < needed as i64 {
            return Err(ReadError::Io(failure("its new leader does not know its end yet")));
        }
        Ok(())
    }
}

impl Shape {
    fn fetch_bytes(&self, wanted_bytes: usize) -> usize {
        let ratio = (self.wire_bytes + 1) as f64 / (self.stream_bytes + 1) as f64;
        let bytes = FETCH_BYTES_MAX.min((wanted_bytes as f64 * ratio) as usize);
        let batches_min = if self.slow_fetches >= SLOW_FETCHES { 2 } else { BATCHES_PER_FETCH_MIN };
        let is_worth_it = self.batch_bytes.is_some_and(|b| b * batches_min <= bytes);
        if is_worth_it { bytes } else { 1 }
    }

    fn note_time(&mut self, fetch: Duration) {
        self.slow_fetches =
            if fetch < SLOW_FETCH { 0 } else { self.slow_fetches.saturating_add(1) };
    }

    /// Takes note of a fetch. Returns whether the partition is held back.
    fn note(&mut self, data: &PartitionData) -> bool {
        if let Some(records) = data.records.as_ref().filter(|records| !records.is_empty()) {
            self.wire_bytes = self.wire_bytes - self.wire_bytes / 8 + records.len();
            self.stream_bytes -= self.stream_bytes / 8;
        }
        self.note_ends(data.last_stable_offset, data.high_watermark)
    }

    /// Takes note of where committed records end, and all. Returns whether it is held back.
    fn note_ends(&mut self, stable: i64, written: i64) -> bool {
        let same = self.held.filter(|&(offset, _)| offset == stable);
        self.held = (stable < written).then(|| same.unwrap_or((stable, Instant::now())));
        self.held.is_some_and(|(_, since)| since.elapsed() > HELD_BACK_AFTER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_batches_come_several_at_a_time_only_from_a_distant_broker() {
        let mut shape = Shape { batch_bytes: Some(400_000), ..Shape::default() };
        assert_eq!(shape.fetch_bytes(8 << 20), 1);
        (0..SLOW_FETCHES).for_each(|_| shape.note_time(Duration::from_millis(80)));
        assert_eq!(shape.fetch_bytes(8 << 20), FETCH_BYTES_MAX);
        shape.note_time(Duration::from_millis(1));
        assert_eq!(shape.fetch_bytes(8 << 20), 1);
    }
}
