//! One collector's view of a Kafka topic on three brokers, as a [`Source`].
//!
//! It keeps the contract that the real client keeps, and has its timeouts. Every request takes a round
//! trip, a fetch brings whole batches and stops at the last stable offset, and a broker that fails
//! affects only its own partitions. The wire protocol is not simulated.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use etg_source::{Change, Ends, Filled, More, Reader, Readers, Source, SourceError};
use etg_stream::{Cursor, Interval, Offset, StreamEnd, StreamId};
use futures::StreamExt;
use futures::future::{join_all, select_ok};
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use super::sim::Sim;
use crate::fault::{Fault, Host};
use crate::random::millis;
use crate::world::Partition;

const BROKERS: usize = 3;
/// How long a query for ends waits for one broker, before it answers for the others alone.
const ENDS_TIMEOUT: Duration = Duration::from_secs(1);
/// How long it waits for a high watermark that stands still short of the log's end.
const STALL_MIN: Duration = Duration::from_secs(1);
const FETCH_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a partition has no leader when that changes.
const ELECTION_TIME: Duration = Duration::from_millis(300);
/// A new leader's last stable offset is the one of this long before the change.
const STALENESS: Duration = Duration::from_secs(1);

pub struct Topic {
    pub sim: Arc<Sim>,
    pub host: Host,
    pub unpaid_bytes: Arc<AtomicU64>,
}

struct PartitionReader<'a> {
    topic: &'a Topic,
    stream: usize,
    cursor: Cursor,
    until: Offset,
    /// The batches from the cursor up to this offset have been fetched.
    fetched_until: Offset,
    /// As of the last fetch.
    last_stable_offset: Offset,
}

impl Topic {
    fn partition(&self, stream: usize) -> &Partition {
        self.sim.scenario.world.streams[stream].partition.as_ref().expect("the world is a topic")
    }

    fn has_outage(&self, stream: usize) -> bool {
        self.sim.scenario.world.has_outage(stream, self.sim.now())
    }

    /// Takes the time of one request to `broker`, and fails if that request does.
    async fn ask_broker(&self, broker: usize, limit: Duration) -> Result<(), SourceError> {
        let sim = &self.sim;
        let round_trip = async {
            let delay = sim.find(|fault, _| match *fault {
                Fault::BrokerSlow(slow, delay) if slow == broker => Some(delay),
                _ => None,
            });
            sleep(millis(1) + delay.unwrap_or_default()).await;
            let hangs = [
                Fault::BrokerHung(broker),
                Fault::SourceHangs(self.host),
                Fault::BrokerHungFor(self.host, broker),
            ];
            while sim.has(|fault| hangs.contains(fault)) {
                sleep(millis(100)).await;
            }
        };
        timeout(limit, round_trip).await.map_err(|_| unavailable("its broker does not answer"))?;
        match sim.has(|fault| *fault == Fault::BrokerDown(broker)) {
            true => Err(unavailable("its broker refuses connections")),
            false => Ok(()),
        }
    }

    /// The same for a request to the leader of `stream`.
    async fn request(&self, stream: usize, limit: Duration) -> Result<(), SourceError> {
        self.ask_broker(stream % BROKERS, limit).await?;
        let sim = &self.sim;
        let election = sim.since(&Fault::LeaderChange(stream));
        if sim.has(|fault| *fault == Fault::CopyMissing(self.host, stream))
            || (self.has_outage(stream) && !self.partition(stream).stalls)
        {
            Err(unavailable("its broker refuses connections"))
        } else if election.is_some_and(|since| sim.now() < since + ELECTION_TIME) {
            Err(SourceError::Election("it has no leader".into()))
        } else {
            Ok(())
        }
    }

    async fn end(&self, stream: usize) -> Result<StreamEnd, SourceError> {
        let is_final = self.sim.now() >= self.sim.scenario.world.streams[stream].ends_at;
        self.request(stream, ENDS_TIMEOUT).await?;
        if self.sim.has(|fault| *fault == Fault::HangSeenBy(self.host, stream)) {
            return Err(SourceError::WritesHang("writes hang at its deposed leader".into()));
        }
        let replicated = async {
            while self.has_outage(stream) {
                sleep(millis(100)).await;
            }
        };
        timeout(STALL_MIN, replicated).await.map_err(|_| unavailable("replication stalls"))?;
        Ok(StreamEnd { offset: self.partition(stream).high_watermark(self.sim.now()), is_final })
    }
}

#[async_trait]
impl Source for Topic {
    fn is_remote(&self) -> bool {
        true
    }

    async fn ends(&self, streams: &[StreamId]) -> Result<Ends, SourceError> {
        let stream_count = self.sim.scenario.world.streams_at(self.sim.now()) as u32;
        let ends = join_all(streams.iter().map(|stream| self.end(stream.index()))).await;
        Ok(Ends { stream_count, ends, receivers: Vec::new(), has_map: false })
    }

    async fn ping(&self) -> Result<(), SourceError> {
        let ask = |broker| Box::pin(self.ask_broker(broker, ENDS_TIMEOUT));
        select_ok((0..BROKERS).map(ask)).await.map(drop)
    }

    fn open<'a>(&'a self, intervals: &'a [Interval], wanted_bytes: usize) -> Readers<'a> {
        let open = |(place, &Interval { stream, from, until })| async move {
            let mut reader = PartitionReader {
                topic: self,
                stream: stream.index(),
                cursor: from,
                until: until.offset,
                fetched_until: 0,
                last_stable_offset: Offset::MAX,
            };
            let fetched = reader.fetch(wanted_bytes).await;
            (place, fetched.map(|()| Box::new(reader) as Box<dyn Reader>))
        };
        intervals.iter().enumerate().map(open).collect::<FuturesUnordered<_>>().boxed()
    }
}

impl PartitionReader<'_> {
    /// Fetches whole batches from the cursor on, until it has `wanted_bytes` or the interval's end.
    async fn fetch(&mut self, wanted_bytes: usize) -> Result<(), SourceError> {
        let (Topic { sim, unpaid_bytes, .. }, offset) = (self.topic, self.cursor.offset);
        self.topic.request(self.stream, FETCH_TIMEOUT).await?;
        let (partition, log_start) =
            (self.topic.partition(self.stream), sim.state().log_starts[self.stream]);
        if offset < log_start {
            return Err(Change::Deleted(offset..log_start).into());
        }
        if partition.high_watermark(sim.now()) < self.until {
            return Err(Change::Shrunk.into());
        }
        let change = sim.since(&Fault::LeaderChange(self.stream));
        let known_at = change.map_or(sim.now(), |since| since.saturating_sub(STALENESS));
        self.last_stable_offset = partition.last_stable_offset(known_at);
        let mut bytes = 0;
        for batch in &partition.batches[partition.batch_at(offset)..] {
            let is_wanted =
                batch.offsets.start.max(offset) < self.until && bytes < wanted_bytes.max(1);
            if !is_wanted || batch.offsets.end > self.last_stable_offset {
                break;
            }
            (bytes, self.fetched_until) = (bytes + batch.bytes, batch.offsets.end);
        }
        unpaid_bytes.fetch_add(bytes as u64, Relaxed);
        sim.state().record.bytes_read += bytes as u64;
        Ok(())
    }

    fn more(&self) -> More {
        match self.cursor.offset {
            offset if offset >= self.until => More::None,
            offset if offset < self.fetched_until => More::Buffered,
            offset if offset >= self.last_stable_offset => More::AfterTransaction,
            _ => More::Unbuffered,
        }
    }

    /// Copies from the record at the cursor, or else moves the cursor past offsets that hold no record.
    fn step(&mut self, buffer: &mut [u8]) -> usize {
        let (partition, cursor) = (self.topic.partition(self.stream), &mut self.cursor);
        let batch = &partition.batches[partition.batch_at(cursor.offset)];
        cursor.check = batch.leader_epoch + 1;
        match batch.records.iter().find(|&&(offset, _)| offset >= cursor.offset) {
            Some((offset, value)) if *offset == cursor.offset => {
                let stream = &self.topic.sim.scenario.world.streams[self.stream];
                let rest = &stream.bytes[value.clone()][cursor.skip_bytes as usize..];
                let bytes = rest.len().min(buffer.len());
                buffer[..bytes].copy_from_slice(&rest[..bytes]);
                cursor.skip_bytes += bytes as u32;
                if bytes == rest.len() {
                    (cursor.offset, cursor.skip_bytes) = (offset + 1, 0);
                }
                bytes
            }
            next => {
                cursor.offset = next.map_or(batch.offsets.end, |next| next.0).min(self.until);
                0
            }
        }
    }
}

#[async_trait]
impl Reader for PartitionReader<'_> {
    async fn read(
        &mut self,
        buffer: &mut [u8],
        wanted_bytes: usize,
    ) -> Result<Filled, SourceError> {
        if self.more() == More::Unbuffered {
            self.fetch(wanted_bytes).await?;
        }
        let mut bytes = 0;
        while bytes < buffer.len() && self.more() == More::Buffered {
            bytes += self.step(&mut buffer[bytes..]);
        }
        Ok(Filled { bytes, more: self.more() })
    }

    fn cursor(&self, unused_bytes: usize) -> Result<Cursor, SourceError> {
        let skip_bytes = self.cursor.skip_bytes.checked_sub(unused_bytes as u32);
        Ok(Cursor { skip_bytes: skip_bytes.expect("no line spans two records"), ..self.cursor })
    }

    fn seek(&mut self, from: Cursor, skip_bytes: u64) {
        assert_eq!(skip_bytes, 0, "a remote source is given no bytes to skip");
        if (from.offset, from.skip_bytes) < (self.cursor.offset, self.cursor.skip_bytes) {
            self.fetched_until = 0;
        }
        self.cursor = from;
    }
}

fn unavailable(reason: &str) -> SourceError {
    SourceError::Unavailable(reason.into())
}
