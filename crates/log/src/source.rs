//! A log as a [`Source`], whose streams are its slots and whose offsets are segment numbers.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use async_trait::async_trait;
use etg_core::{Interval, StreamEnd, StreamId};
use etg_source::{Ending, Ends, Reader, Readers, Source, SourceError};
use futures::{StreamExt, stream};

use crate::floors::SLOTS_MAX;
use crate::log::Log;
use crate::objects::ID;
use crate::reader::{FETCH_BYTES_MAX, SlotReader, unavailable};
use crate::segment;

/// How many readers one [`Source::open`] prepares at once. They share the memory of one fetch.
const OPENED_AT_ONCE: usize = 8;

/// The slots of a log, as streams in the format `otlp-proto`.
#[derive(Debug)]
pub struct LogSource {
    log: Log,
    ending: Ending,
    /// For each slot, an end up to which its segments are known to be durable.
    known_ends: Vec<AtomicU64>,
}

impl Log {
    /// The log as a source. Once `ending` is due, the slots' present ends count as final, and
    /// whatever is appended afterwards is never read.
    pub fn source(&self, ending: Ending) -> LogSource {
        let known_ends = (0..SLOTS_MAX).map(|_| AtomicU64::new(0)).collect();
        LogSource { log: self.clone(), ending, known_ends }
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
        let found = futures::try_join!(self.log.find_ends(known.clone()), self.log.reports());
        let ((ends, floors), receivers) = found.map_err(unavailable)?;
        for ((slot, known), &end) in known.into_iter().zip(&ends) {
            if end > known {
                // A plan must not name a segment that a loss of power could still take away.
                let newest = segment::name(slot, end - 1);
                self.log.objects.make_durable(&newest).await.map_err(unavailable)?;
                self.known_ends[slot as usize].fetch_max(end, Relaxed);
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
