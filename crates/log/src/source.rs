//! A log as a [`Source`], whose streams are its slots and whose offsets are segment numbers.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use etg_source::{Ending, Ends, Reader, Readers, Source, SourceError, Upcoming};
use etg_store::StoreError;
use etg_stream::{Cursor, Interval, Offset, StreamEnd, StreamId};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use tokio::time::Instant;

use crate::cache::{SegmentCache, unavailable};
use crate::floors::{Floors, SLOTS_MAX};
use crate::log::Log;
use crate::objects::ID;
use crate::reader::SlotReader;
use crate::reports::ends_in;
use crate::segment;

/// How many readers one [`Source::open`] prepares at once. They share the memory of one fetch.
const OPENED_AT_ONCE: usize = 16;
/// A slot that has not grown for this long is listed, in case its seeming end is a hole. That is less
/// than the usual reach, so the hole is found before a trace is output for lack of news.
const FOLDER_IDLE_MAX: Duration = Duration::from_secs(2);
/// Longer, because a listing costs as much as a dozen other requests.
const BUCKET_IDLE_MAX: Duration = Duration::from_secs(4);
/// A folder is cached by the kernel, so it needs just enough for reading in large pieces.
const FOLDER_CACHE_BYTES_MAX: usize = 32 << 20;

/// The slots of a log, as streams in the format `otlp-proto`.
#[derive(Debug)]
pub struct LogSource {
    log: Log,
    cache: Arc<SegmentCache>,
    ending: Ending,
    /// Whether the log has been seen to be sealed, so that all ends that are found afterwards are final.
    is_sealed: AtomicBool,
    /// For each slot, an end up to which its segments are known to be durable.
    known_ends: Vec<AtomicU64>,
    seen: Mutex<Vec<Seen>>,
}

/// When a slot was last listed, and when it was last seen to grow.
#[derive(Clone, Copy, Debug, Default)]
struct Seen {
    listed: Option<Instant>,
    grown: Option<Instant>,
}

impl Log {
    /// The log as a source. Once `ending` is due, the slots' present ends count as final, and
    /// the log is sealed against further appends.
    pub fn source(&self, ending: Ending) -> LogSource {
        let known_ends = (0..SLOTS_MAX).map(|_| AtomicU64::new(0)).collect();
        let seen = Mutex::new(vec![Seen::default(); SLOTS_MAX as usize]);
        let cache = SegmentCache::new(self.clone(), 0).into();
        LogSource { log: self.clone(), cache, ending, is_sealed: false.into(), known_ends, seen }
    }
}

impl LogSource {
    /// Whether the end of `slot` is to be found by a listing. In a bucket that is so for every busy slot, as
    /// a search takes several requests one after another.
    fn is_listing_due(&self, slot: u32) -> bool {
        let Seen { listed, grown } = self.seen.lock().unwrap()[slot as usize];
        let is_within = |at: Option<Instant>, time| at.is_some_and(|at| at.elapsed() < time);
        match self.log.is_billed() {
            true => is_within(grown, BUCKET_IDLE_MAX) || !is_within(listed, BUCKET_IDLE_MAX),
            false => !is_within(grown.max(listed), FOLDER_IDLE_MAX),
        }
    }

    /// As [`Log::find_ends`].
    ///
    /// A bucket lists in ascending order, and a segment is deleted only once a later one exists. So its
    /// listing cannot end too early, and need not be followed by a look at the floors. That of a folder can.
    async fn find_ends(
        &self,
        known: &[(u32, Offset)],
    ) -> Result<(Vec<Offset>, Floors), StoreError> {
        let (due, mut searched): (Vec<_>, Vec<_>) =
            known.iter().partition(|&&(slot, _)| self.is_listing_due(slot));
        let list = async |(slot, known)| {
            let end = self.log.pass_holes(slot, known).await?;
            self.seen.lock().unwrap()[slot as usize].listed = Some(Instant::now());
            Ok::<_, StoreError>(end)
        };
        let listings = try_join_all(due.into_iter().map(list));
        let (listed, (ends, floors)) = if self.log.is_billed() {
            futures::try_join!(listings, self.log.find_ends(searched.clone()))?
        } else {
            searched.extend(listings.await?);
            (Vec::new(), self.log.find_ends(searched.clone()).await?)
        };
        let ends = BTreeMap::from_iter(searched.iter().map(|it| it.0).zip(ends).chain(listed));
        let end = |(slot, _): &(u32, Offset)| ends[slot].max(floors.of(*slot).segment);
        Ok((known.iter().map(end).collect(), floors))
    }
}

#[async_trait]
impl Source for LogSource {
    /// Even in a folder, a record is found by its cursor and not by a number of bytes.
    fn is_remote(&self) -> bool {
        true
    }

    fn make_own_cache(&mut self, bytes: usize) -> Option<usize> {
        let bytes = if self.log.is_billed() { bytes } else { FOLDER_CACHE_BYTES_MAX.min(bytes) };
        self.cache = SegmentCache::new(self.log.clone(), bytes).into();
        Some(bytes)
    }

    fn forget(&self, interval: &Interval) -> bool {
        self.cache.forget(interval.stream.0, interval.from.offset..interval.until.offset);
        true
    }

    async fn prefetch_indexes(&self, intervals: &[Interval]) -> usize {
        self.cache.prefetch_indexes(intervals).await
    }

    async fn prefetch_records(&self, next: &[(StreamId, Cursor)], later: Upcoming<'_>) {
        self.cache.prefetch_records(next, later).await;
        self.cache.read_ahead(next);
    }

    async fn ends(&self, streams: &[StreamId]) -> Result<Ends, SourceError> {
        // The file first, as an end that was found before it could miss the last write.
        let was_sealed = self.is_sealed.load(Relaxed);
        let is_final = was_sealed || self.ending.is_due()?;
        if is_final && !was_sealed {
            Floors::seal(&self.log.objects).await.map_err(unavailable)?;
        }
        // A slot may have lost its newest segments. If no plan has those, the next planner must get its true end.
        for slot in self.cache.take_shrunk().into_iter().filter(|&it| it < SLOTS_MAX) {
            self.known_ends[slot as usize].store(0, Relaxed);
            self.seen.lock().unwrap()[slot as usize] = Seen::default();
        }
        let known = |stream: &StreamId| match self.known_ends.get(stream.index()) {
            Some(end) => Ok((stream.0, end.load(Relaxed))),
            None => Err(SourceError::Unavailable(format!("a log has no slot {}", stream.0))),
        };
        let known = streams.iter().map(known).collect::<Result<Vec<_>, _>>()?;
        let found = futures::try_join!(self.find_ends(&known), self.log.reports());
        let ((ends, floors), receivers) = found.map_err(unavailable)?;
        self.is_sealed.fetch_or(floors.is_sealed, Relaxed);
        for ((slot, known), &end) in known.into_iter().zip(&ends) {
            if end > known {
                // A plan must not name a segment that a loss of power could still take away.
                let newest = segment::name(slot, end - 1);
                self.log.objects.make_durable(&newest).await.map_err(unavailable)?;
                self.known_ends[slot as usize].fetch_max(end, Relaxed);
                // What the first look at a slot finds may be of any age.
                self.seen.lock().unwrap()[slot as usize].grown = (known > 0).then(Instant::now);
            }
        }
        // Nothing but the reports shows that a slot has lost its newest segments. Readers are to run into that too.
        let reported = ends_in(&receivers, self.log.expected_id());
        let end = |(stream, found): (&StreamId, Offset)| {
            let offset = found.max(reported.get(stream.index()).copied().unwrap_or(0));
            Ok(StreamEnd { offset, is_final })
        };
        let ends = streams.iter().zip(ends).map(end).collect();
        Ok(Ends { stream_count: floors.slot_count().max(reported.len() as u32), ends, receivers })
    }

    async fn ping(&self) -> Result<(), SourceError> {
        self.log.objects.exists(&ID.into()).await.map(drop).map_err(unavailable)
    }

    fn open<'a>(&'a self, intervals: &'a [Interval], wanted_bytes: usize) -> Readers<'a> {
        let at_once = intervals.len().clamp(1, OPENED_AT_ONCE);
        let ahead_bytes = self.cache.read_ahead_bytes() / at_once;
        let open = move |place: usize| async move {
            let reader =
                SlotReader::open(&self.cache, intervals[place], wanted_bytes, ahead_bytes).await;
            (place, reader.map(|reader| Box::new(reader) as Box<dyn Reader>))
        };
        stream::iter(0..intervals.len()).map(open).buffer_unordered(at_once).boxed()
    }
}
