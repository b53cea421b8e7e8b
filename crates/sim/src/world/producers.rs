//! All streams together, and what their producers have promised.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use etg_core::Bounds;
use etg_span::Format;
use serde::{Deserialize, Serialize};

use super::otlp::resource_of;
use super::partition::Transaction;
use super::promise::FailingTrace;
use super::sdk::SdkTraffic;
use super::senders::Sender;
use super::stream::Stream;

type Extents = BTreeMap<Vec<u8>, (u64, u64)>;

// The keys of a map in JSON must be text.
serde_with::serde_conv!(
    Pairs,
    Extents,
    |map: &Extents| Vec::from_iter(map.clone()),
    |pairs: Vec<_>| Ok::<_, std::convert::Infallible>(Extents::from_iter(pairs))
);

/// What the producers do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct World {
    /// The reach and the lookback.
    pub bounds: Bounds,
    /// The encoding of the streams.
    pub format: Format,
    pub(crate) streams: Vec<Stream>,
    /// The lowest and the highest position of each trace. Only where there is no `timing`.
    #[serde(with = "Pairs")]
    pub(crate) traces: Extents,
    /// Only where there is a reach in time or a lookback.
    pub(crate) timing: Option<Timing>,
    /// Only where the store holds traces. These then take the place of the traces in `timing`.
    pub(crate) sdk_traffic: Option<SdkTraffic>,
}

/// When spans and streams come to exist, for a world in which that matters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timing {
    /// When each stream is added. Only a topic has any that are added after the start.
    pub added_at: Vec<Duration>,
    pub outages: Vec<Outage>,
    pub traces: Vec<FailingTrace>,
}

/// A time in which one stream cannot be written. Its producers retry afterwards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outage {
    pub stream: usize,
    pub during: Range<Duration>,
}

impl Outage {
    /// When a producer succeeds that would take `delay` after the end. A short outage lets none back off for longer than
    /// it has lasted.
    pub fn retry_after(&self, delay: Duration) -> Duration {
        let length = self.during.end - self.during.start;
        self.during.end
            + if length < Duration::from_millis(1_600) { delay.min(length) } else { delay }
    }

    /// Producers of OTLP back off as a Collector does after one of 5 s, and then get a reach. Cuts can make an outage
    /// seem longer than it was, by up to `vagueness`.
    pub fn retried_by_otlp(&self, reach: Duration, vagueness: Duration) -> Duration {
        let length = self.during.end - self.during.start + vagueness;
        let backoff = (Duration::from_millis(7_500) + length * 3 / 2).min(Duration::from_secs(45));
        self.during.end
            + reach
            + if length >= Duration::from_secs(5) { backoff } else { Duration::ZERO }
    }

    /// Producers get a reach after it for their retries, or its length again up to 10 s if that is more.
    pub fn retried_by(&self, reach: Duration) -> Duration {
        let length = self.during.end - self.during.start;
        self.during.end + reach.max(length.min(Duration::from_secs(10)))
    }
}

impl Timing {
    pub fn streams_at(&self, now: Duration) -> usize {
        self.added_at.partition_point(|&at| at <= now)
    }

    pub fn adds_streams(&self) -> bool {
        self.streams_at(Duration::ZERO) < self.added_at.len()
    }

    pub fn outage_of(&self, stream: usize, now: Duration) -> Option<&Outage> {
        self.outages.iter().find(|outage| outage.stream == stream && outage.during.contains(&now))
    }
}

impl World {
    /// All that a stream will hold, in the store's format.
    pub fn bytes_of(&self, stream: usize) -> &[u8] {
        &self.streams[stream].bytes
    }

    /// When every stream holds a readable record at `position`, or has ended.
    pub fn passes(&self, position: u64) -> Duration {
        self.streams.iter().map(|stream| stream.passes(position)).max().unwrap_or_default()
    }

    /// When the last stream ends.
    pub fn ends_at(&self) -> Duration {
        self.passes(u64::MAX)
    }

    /// What it costs to read all streams once.
    pub fn bytes(&self) -> u64 {
        let bytes = self.streams.iter().map(|stream| match &stream.partition {
            Some(partition) => partition.batches.iter().map(|batch| batch.bytes).sum(),
            None => stream.bytes.len(),
        });
        bytes.sum::<usize>() as u64
    }

    /// The senders, if the spans go through receivers.
    pub(crate) fn senders(&self) -> &[Sender] {
        self.sdk_traffic.as_ref().map_or(&[], |traffic| &traffic.senders)
    }

    /// Each request of the senders: their number, its place in their queue, and its bytes.
    pub(crate) fn requests(&self) -> impl Iterator<Item = ((usize, usize), &[u8])> {
        let queues = self.streams.iter().enumerate().take(self.senders().len());
        queues.flat_map(|(sender, queue)| {
            let requests = self.format.items(&queue.bytes).enumerate();
            requests.map(move |(place, bytes)| ((sender, place), bytes))
        })
    }

    pub(crate) fn has_log(&self) -> bool {
        !self.senders().is_empty()
    }

    pub(crate) fn is_topic(&self) -> bool {
        self.streams[0].partition.is_some()
    }

    pub(crate) fn streams_at(&self, now: Duration) -> usize {
        self.timing.as_ref().map_or(self.streams.len(), |timing| timing.streams_at(now))
    }

    pub(crate) fn has_outage(&self, stream: usize, now: Duration) -> bool {
        self.timing.as_ref().is_some_and(|timing| timing.outage_of(stream, now).is_some())
    }

    pub(crate) fn transactions(&self) -> impl Iterator<Item = &Transaction> {
        let partitions = self.streams.iter().filter_map(|stream| stream.partition.as_ref());
        partitions.flat_map(|partition| &partition.transactions).map(|(transaction, _)| transaction)
    }

    /// Each stream's spans as lines of text, for the reference.
    ///
    /// Identical lines are separate spans, but identical OTLP spans are one. So in OTLP, a line is
    /// left out if it came before with the same resource, which depends on its place in its record.
    pub(crate) fn texts(&self) -> Vec<String> {
        let (mut texts, mut seen) = (Vec::new(), BTreeSet::new());
        for stream in &self.streams {
            let lines = stream.lines.iter().flat_map(|record| record.iter().enumerate());
            let kept = lines.filter(|&(place, line)| {
                self.format == Format::Lines || seen.insert((resource_of(place, line), line))
            });
            texts.push(kept.flat_map(|(_, line)| [line, "\n"]).collect());
        }
        texts
    }
}
