//! A log as a [`Source`], whose streams are its slots and whose offsets are segment numbers.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use etg_core::{Interval, Offset, StreamEnd, StreamId};
use etg_source::{Ending, Ends, Reader, Readers, Source, SourceError};
use etg_store::StoreError;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use tokio::time::Instant;

use crate::floors::SLOTS_MAX;
use crate::log::Log;
use crate::objects::ID;
use crate::reader::{FETCH_BYTES_MAX, SlotReader, unavailable};
use crate::segment;

/// How many readers one [`Source::open`] prepares at once. They share the memory of one fetch.
const OPENED_AT_ONCE: usize = 8;
/// A slot that has not grown for this long is listed, in case its seeming end is a hole. That is less
/// than the usual reach, so the hole is found before a trace is output for lack of news.
const FOLDER_IDLE_MAX: Duration = Duration::from_secs(2);
/// Longer, because a listing costs as much as a dozen other requests.
const BUCKET_IDLE_MAX: Duration = Duration::from_secs(4);

/// The slots of a log, as streams in the format `otlp-proto`.
#[derive(Debug)]
pub struct LogSource {
    log: Log,
    ending: Ending,
    /// For each slot, an end up to which its segments are known to be durable.
    known_ends: Vec<AtomicU64>,
    /// For each slot, when it was last listed or seen to grow.
    confirmed_at: Mutex<Vec<Option<Instant>>>,
}

impl Log {
    /// The log as a source. Once `ending` is due, the slots' present ends count as final, and
    /// whatever is appended afterwards is never read.
    pub fn source(&self, ending: Ending) -> LogSource {
        let known_ends = (0..SLOTS_MAX).map(|_| AtomicU64::new(0)).collect();
        let confirmed_at = Mutex::new(vec![None; SLOTS_MAX as usize]);
        LogSource { log: self.clone(), ending, known_ends, confirmed_at }
    }
}

impl LogSource {
    /// Where the search for the end of `slot` is to start, given that it has reached `known`.
    async fn start_of_search(&self, slot: u32, known: Offset) -> Result<(u32, Offset), StoreError> {
        let idle_max = if self.log.is_billed() { BUCKET_IDLE_MAX } else { FOLDER_IDLE_MAX };
        let confirmed_at = self.confirmed_at.lock().unwrap()[slot as usize];
        if confirmed_at.is_some_and(|at| at.elapsed() < idle_max) {
            return Ok((slot, known));
        }
        self.log.pass_holes(slot, known).await.inspect(|_| self.confirm(slot))
    }

    fn confirm(&self, slot: u32) {
        self.confirmed_at.lock().unwrap()[slot as usize] = Some(Instant::now());
    }
}

#[async_trait]
impl Source for LogSource {
    /// Even in a folder, reading again means decompressing again, so the bytes are worth caching.
    fn is_remote(&self) -> bool {
        true
    }

    async fn ends(&self, streams: &[StreamId]) -> Result<Ends, SourceError> {
        // The file first, as an end that was found before it could miss the last write.
        let is_final = self.ending.is_due()?;
        let known = |stream: &StreamId| match self.known_ends.get(stream.index()) {
            Some(end) => Ok((stream.0, end.load(Relaxed))),
            None => Err(SourceError::Unavailable(format!("a log has no slot {}", stream.0))),
        };
        let known = streams.iter().map(known).collect::<Result<Vec<_>, _>>()?;
        let find_ends = async {
            let starts = known.iter().map(|&(slot, known)| self.start_of_search(slot, known));
            self.log.find_ends(try_join_all(starts).await?).await
        };
        let found = futures::try_join!(find_ends, self.log.reports());
        let ((ends, floors), receivers) = found.map_err(unavailable)?;
        for ((slot, known), &end) in known.into_iter().zip(&ends) {
            if end > known {
                // A plan must not name a segment that a loss of power could still take away.
                let newest = segment::name(slot, end - 1);
                self.log.objects.make_durable(&newest).await.map_err(unavailable)?;
                self.known_ends[slot as usize].fetch_max(end, Relaxed);
                self.confirm(slot);
            }
        }
        let ends = ends.into_iter().map(|offset| Ok(StreamEnd { offset, is_final })).collect();
        Ok(Ends { stream_count: floors.slot_count(), ends, receivers })
    }

    async fn ping(&self) -> Result<(), SourceError> {
        self.log.objects.exists(&ID.into()).await.map(drop).map_err(unavailable)
    }

    fn open<'a>(&'a self, intervals: &'a [Interval], wanted_bytes: usize) -> Readers<'a> {
        let at_once = intervals.len().clamp(1, OPENED_AT_ONCE);
        let wanted_bytes = wanted_bytes.min(FETCH_BYTES_MAX / at_once);
        let open = move |place: usize| async move {
            let reader = SlotReader::open(&self.log, intervals[place], wanted_bytes).await;
            (place, reader.map(|reader| Box::new(reader) as Box<dyn Reader>))
        };
        stream::iter(0..intervals.len()).map(open).buffer_unordered(at_once).boxed()
    }
}
