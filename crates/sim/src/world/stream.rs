//! One stream's bytes, and how they grow over time.

use std::ops::Range;
use std::time::Duration;

use etg_core::FileMap;
use etg_span::Format;
use etg_stream::{Offset, StreamEnd};
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::otlp;
use super::partition::{Batching, Partition, Transaction};

/// The span lines at one position. There are several only in an OTLP record.
pub type Lines = Vec<String>;

/// The whole life of one stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stream {
    /// All that it will hold, in the store's format.
    #[serde(with = "Latin1")]
    pub bytes: Vec<u8>,
    /// The same spans as lines of text, by position.
    pub lines: Vec<Lines>,
    /// For each position, the offset in `bytes` just after it.
    pub record_ends: Vec<usize>,
    /// From when on how many of the bytes can be read.
    pub growth: Vec<(Duration, usize)>,
    pub ends_at: Duration,
    /// Set if the stream is a Kafka partition and not a file.
    pub partition: Option<Partition>,
    /// The offsets in `bytes` at which its file is renamed and a new one is begun, in order. Each is the end of a record.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rotations: Vec<usize>,
}

// As text, the bytes repeat the lines, and compress to next to nothing.
serde_with::serde_conv!(
    Latin1,
    Vec<u8>,
    |bytes: &[u8]| String::from_iter(bytes.iter().copied().map(char::from)),
    |text: String| text.chars().map(u8::try_from).collect::<Result<_, _>>()
);

impl Stream {
    /// A file that will hold `records`. The caller has yet to say when.
    pub fn unscheduled(format: Format, records: impl IntoIterator<Item = Lines>) -> Self {
        let (bytes, lines, record_ends, ends_at, partition, rotations) = Default::default();
        let growth = vec![(Duration::ZERO, 0)];
        let mut stream = Self { bytes, lines, record_ends, growth, ends_at, partition, rotations };
        for lines in records {
            format.frame(&otlp::encode(format, &lines), |bytes| stream.bytes.extend(bytes));
            stream.record_ends.push(stream.bytes.len());
            stream.lines.push(lines);
        }
        stream
    }

    /// A file that each record enters at its time, and that ends with the last or at `ends_at`.
    pub fn scheduled(
        rng: &mut Rng,
        format: Format,
        records: Vec<(Duration, Lines)>,
        ends_at: Duration,
    ) -> Self {
        let (times, records): (Vec<_>, Vec<_>) = records.into_iter().unzip();
        let mut stream = Self::unscheduled(format, records);
        stream.ends_at = times.iter().copied().fold(ends_at, Duration::max);
        for (at, &end) in times.into_iter().zip(&stream.record_ends) {
            // The write before may have stopped in the middle of this record.
            let (_, size) = stream.growth.last_mut().expect("it starts with one");
            *size = rng.usize(*size..end);
            stream.growth.push((at, end));
        }
        stream
    }

    /// Makes a Kafka partition of this file, which each line enters when it was whole in the file.
    pub fn make_partition(
        &mut self,
        rng: &mut Rng,
        batching: Batching,
        mut transactions: Vec<Transaction>,
    ) {
        if self.record_ends.last().copied().unwrap_or(0) < self.bytes.len() {
            // A Kafka record ends a line even if its producer has left out the newline.
            self.bytes.push(b'\n');
            self.record_ends.push(self.bytes.len());
            self.growth.push((self.ends_at, self.bytes.len()));
        }
        let mut start = 0;
        let lines = (0..).zip(&self.record_ends).map(|(position, &end)| {
            (self.passes(position), std::mem::replace(&mut start, end)..end)
        });
        let lines = Vec::from_iter(lines);
        transactions.retain(|transaction| transaction.during.end <= self.ends_at);
        let partition = Partition::new(rng, &lines, batching, transactions);
        let readable = partition.batches.iter().filter_map(|batch| {
            batch.records.last().map(|(_, value)| (partition.readable_at(batch), value.end))
        });
        self.growth = [(Duration::ZERO, 0)].into_iter().chain(readable).collect();
        self.partition = Some(partition);
    }

    /// Where the stream of files ends at `now`. Its offsets jump at each rotation, once the new file has a byte.
    pub fn file_end(&self, now: Duration) -> StreamEnd {
        let size = self.growth[self.growth.partition_point(|&(at, _)| at <= now) - 1].1;
        let rotations = self.rotations.partition_point(|&it| it < size) as u64;
        StreamEnd {
            offset: size as u64 + rotations * FileMap::STRIDE,
            is_final: now >= self.ends_at,
        }
    }

    /// The offsets of the file that has this `offset`, while the stream ends at `end`. They all exceed their places in `bytes` by the
    /// same multiple of [`FileMap::STRIDE`].
    pub fn file_at(&self, offset: Offset, end: Offset) -> Range<Offset> {
        let number = (offset / FileMap::STRIDE) as usize;
        let start = number.checked_sub(1).map_or(0, |it| self.rotations[it]);
        let size = *self.rotations.get(number).unwrap_or(&self.bytes.len());
        let [start, size] = [start, size].map(|it| it as u64 + number as u64 * FileMap::STRIDE);
        start..size.min(end)
    }

    /// When the record at `position` can first be read, or else when the stream ends.
    pub fn passes(&self, position: u64) -> Duration {
        let Some(&end) = self.record_ends.get(position as usize) else { return self.ends_at };
        self.growth[self.growth.partition_point(|&(_, size)| size < end)].0
    }
}
