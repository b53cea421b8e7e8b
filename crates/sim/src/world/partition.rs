//! The log of one Kafka partition, as a `read_committed` consumer can observe it over time.
//!
//! A record has *entered* the partition once it is below the high watermark. It can be *read* only
//! once it is also below the last stable offset, which is the first offset of the oldest transaction
//! that is still open. Transaction markers, aborted records and compaction all leave offsets that hold
//! no data, so offsets say little about how many records lie between them.

use std::ops::Range;
use std::time::Duration;

use etg_stream::Offset;
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use crate::random::chance;

/// About the size of a batch's header, and so of a transaction marker.
const BATCH_HEADER_BYTES: usize = 8;
const ABORTED_RECORD_BYTES: usize = 30;

/// A producer's transaction on one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transaction {
    /// From its first write until its marker.
    pub during: Range<Duration>,
    /// If so, it has written records that no consumer may see.
    pub is_aborted: bool,
}

/// How producers pack lines into records, and records into batches.
#[derive(Clone, Copy, Debug)]
pub struct Batching {
    pub lines_per_record_max: usize,
    pub records_per_batch_max: usize,
    /// How often a record is preceded by offsets that hold nothing.
    pub offset_gap_percent: u32,
    /// The first offset of the log.
    pub start_offset: Offset,
}

/// The unit in which a broker stores and sends records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub offsets: Range<Offset>,
    pub appended_at: Duration,
    /// Each visible record's offset, and where its value lies in the stream's bytes.
    pub records: Vec<(Offset, Range<usize>)>,
    pub leader_epoch: u64,
    /// What it costs to fetch.
    pub bytes: usize,
}

/// The whole life of one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Partition {
    pub start_offset: Offset,
    pub batches: Vec<Batch>,
    /// Each with its first offset.
    pub transactions: Vec<(Transaction, Offset)>,
    /// In its outages the leader answers and can be read, and it is replication that stalls.
    #[serde(default)]
    pub stalls: bool,
}

/// What is appended to the log at one time.
enum Write {
    Lines(Vec<Range<usize>>),
    Begin(Transaction),
    Marker,
}

impl Partition {
    /// Packs `lines`, each with its time of entry and its place in the stream's bytes.
    pub fn new(
        rng: &mut Rng,
        lines: &[(Duration, Range<usize>)],
        batching: Batching,
        transactions: Vec<Transaction>,
    ) -> Self {
        let mut writes = Vec::new();
        for transaction in transactions {
            let Range { start, end } = transaction.during;
            writes.extend([(start, Write::Begin(transaction)), (end, Write::Marker)]);
        }
        for together in lines.chunk_by(|a, b| a.0 == b.0) {
            let lines = together.iter().map(|(_, bytes)| bytes.clone());
            writes.push((together[0].0, Write::Lines(lines.collect())));
        }
        writes.sort_by_key(|&(at, _)| at);

        let (start_offset, (batches, transactions, stalls)) =
            (batching.start_offset, Default::default());
        let mut partition = Self { start_offset, batches, transactions, stalls };
        for (at, write) in writes {
            match write {
                Write::Lines(lines) => partition.append_lines(rng, at, &lines, batching),
                Write::Begin(transaction) => {
                    let aborted = if transaction.is_aborted { rng.usize(1..5) } else { 0 };
                    partition.transactions.push((transaction, partition.end()));
                    partition.append_invisible(at, aborted, aborted * ABORTED_RECORD_BYTES);
                }
                Write::Marker => partition.append_invisible(at, 1, 0),
            }
        }
        partition
    }

    fn end(&self) -> Offset {
        self.high_watermark(Duration::MAX)
    }

    fn new_batch(&self, appended_at: Duration) -> Batch {
        // Leaders change now and then, whether or not a fault makes that visible.
        let leader_epoch = appended_at.as_secs() / 7;
        let (offsets, bytes) = (self.end()..self.end(), BATCH_HEADER_BYTES);
        Batch { offsets, appended_at, records: Vec::new(), leader_epoch, bytes }
    }

    fn append_invisible(&mut self, at: Duration, offsets: usize, bytes: usize) {
        let mut batch = self.new_batch(at);
        batch.offsets.end += offsets as u64;
        batch.bytes += bytes;
        self.batches.extend((offsets > 0).then_some(batch));
    }

    fn append_lines(
        &mut self,
        rng: &mut Rng,
        at: Duration,
        mut lines: &[Range<usize>],
        batching: Batching,
    ) {
        while !lines.is_empty() {
            let mut batch = self.new_batch(at);
            let records = rng.usize(1..=batching.records_per_batch_max);
            while !lines.is_empty() && batch.records.len() < records {
                let count = rng.usize(1..=batching.lines_per_record_max).min(lines.len());
                let value = lines[0].start..lines[count - 1].end;
                if chance(rng, batching.offset_gap_percent) {
                    batch.offsets.end += rng.u64(1..100);
                }
                batch.bytes += value.len();
                batch.records.push((batch.offsets.end, value));
                batch.offsets.end += 1;
                lines = &lines[count..];
            }
            self.batches.push(batch);
        }
    }

    /// The offset after the last one that has entered by `now`.
    pub fn high_watermark(&self, now: Duration) -> Offset {
        let appended = self.batches.partition_point(|batch| batch.appended_at <= now);
        appended.checked_sub(1).map_or(self.start_offset, |last| self.batches[last].offsets.end)
    }

    /// The offset up to which a consumer can read at `now`.
    pub fn last_stable_offset(&self, now: Duration) -> Offset {
        let open = self.transactions.iter().filter(|(it, _)| it.during.contains(&now));
        open.map(|&(_, first_offset)| first_offset).fold(self.high_watermark(now), Offset::min)
    }

    /// When `batch` can first be read.
    pub fn readable_at(&self, batch: &Batch) -> Duration {
        let earlier = self.transactions.iter().filter(|(it, first_offset)| {
            *first_offset < batch.offsets.end && it.during.start <= batch.appended_at
        });
        earlier.map(|(it, _)| it.during.end).fold(batch.appended_at, Duration::max)
    }

    /// The number of the batch that holds `offset`, or of the next one to be appended.
    pub fn batch_at(&self, offset: Offset) -> usize {
        self.batches.partition_point(|batch| batch.offsets.end <= offset)
    }
}
