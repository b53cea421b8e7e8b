//! A log as a [`Source`], whose streams are its slots and whose offsets are segment numbers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use etg_core::ReceiverReport;
use etg_source::{Ending, Ends, Purpose, Reader, Readers, Source, SourceError, Upcoming};
use etg_store::StoreError;
use etg_stream::{Cursor, Interval, Offset, StreamEnd, StreamId};
use futures::future::{OptionFuture, join_all, try_join_all};
use futures::{StreamExt, stream};
use prometheus_client::registry::Registry;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep_until};

use crate::bell;
use crate::cache::{SegmentCache, unavailable};
use crate::calls::{Caller, Question};
use crate::floors::{Floors, SLOTS_MAX};
use crate::log::Log;
use crate::objects::ID;
use crate::reader::SlotReader;
use crate::reports::ends_in;
use crate::roster::{Roster, Round, Survey};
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
    /// Set once this source has sealed the log itself.
    sealing: OnceCell<()>,
    /// For each slot, an end up to which its segments are known to be durable.
    known_ends: Vec<AtomicU64>,
    seen: Mutex<Vec<Seen>>,
    /// Without one, every cut lists the reports and searches all slots.
    caller: Option<Arc<dyn Caller>>,
    roster: Mutex<Roster>,
}

/// What one cut has found.
struct Found {
    /// One for each slot that was asked about.
    ends: Vec<Offset>,
    floors: Floors,
    receivers: Vec<ReceiverReport>,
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
        let (is_sealed, sealing, caller, roster) = Default::default();
        LogSource {
            log: self.clone(),
            cache,
            ending,
            is_sealed,
            sealing,
            known_ends,
            seen,
            caller,
            roster,
        }
    }
}

impl LogSource {
    /// Makes it ask the receivers through `caller` for their reports and the ends of their slots, if the log is in a bucket.
    pub fn asking(self, caller: Arc<dyn Caller>) -> Self {
        Self { caller: self.log.is_billed().then_some(caller), ..self }
    }

    /// Finds the ends of some slots, which have reached the `known` ones, in the log's objects alone.
    async fn look_up(&self, known: &[(u32, Offset)]) -> Result<Found, StoreError> {
        let ((ends, floors), receivers) =
            futures::try_join!(self.find_ends(known), self.log.reports())?;
        for (&known, &end) in known.iter().zip(&ends) {
            self.note_end(known, end).await?;
        }
        Ok(Found { ends, floors, receivers })
    }

    /// Finds the same by asking the receivers, and looks up only what the [roster](crate::roster) finds lacking.
    async fn ask(&self, caller: &dyn Caller, known: &[(u32, Offset)]) -> Result<Found, StoreError> {
        let (roster, slots) = (self.roster.lock().unwrap().clone(), known.iter().map(|it| it.0));
        let (mut survey, first) = Survey::begin(roster, slots.clone(), Instant::now());
        let mut next = Some(first);
        while let Some(round) = next {
            self.perform(caller, round, &mut survey).await?;
            next = survey.next_round();
            // A search that was not foreseen is a listing, which takes a single round trip.
            let (mut seen, searches) =
                (self.seen.lock().unwrap(), next.iter().flat_map(|it| &it.searches));
            searches.for_each(|&slot| seen[slot as usize].listed = None);
        }
        for (slot, end) in survey.claimed().into_iter().filter(|it| it.0 < SLOTS_MAX) {
            self.note_end(self.known(slot), end.unwrap_or(0)).await?;
        }
        let (floors, receivers) = (survey.floors().clone(), survey.reports().collect());
        *self.roster.lock().unwrap() = survey.finish();
        Ok(Found { ends: slots.map(|slot| self.known(slot).1).collect(), floors, receivers })
    }

    async fn perform(
        &self,
        caller: &dyn Caller,
        Round { reads_bell, lists, calls, searches }: Round,
        survey: &mut Survey,
    ) -> Result<(), StoreError> {
        let known = Vec::from_iter(searches.into_iter().map(|slot| self.known(slot)));
        let call = |(address, question, patience): (_, Question, _)| async move {
            let answer = tokio::select! {
                biased;
                answer = caller.ask(address, question) => answer,
                () = run_for(patience) => None,
            };
            (question.process, answer)
        };
        let (answers, rings, reports, searched) = futures::join!(
            join_all(calls.into_iter().map(call)),
            OptionFuture::from(reads_bell.then(|| bell::read(&self.log.objects, survey.rings()))),
            OptionFuture::from(lists.then(|| self.log.reports())),
            OptionFuture::from((lists || !known.is_empty()).then(|| self.find_ends(&known))),
        );
        let (ends, floors) = searched.transpose()?.unwrap_or_default();
        if let Some(reports) = reports.transpose()? {
            survey.on_listing(reports, floors);
        }
        if let Some(rings) = rings.transpose()? {
            survey.on_bell(rings);
        }
        answers.into_iter().for_each(|(process, answer)| survey.on_answer(process, answer));
        for (known, end) in known.into_iter().zip(ends) {
            self.note_end(known, end).await?;
            survey.on_searched(known.0);
        }
        Ok(())
    }

    /// `slot`, with the end that it is known to have reached.
    fn known(&self, slot: u32) -> (u32, Offset) {
        (slot, self.known_ends[slot as usize].load(Relaxed))
    }

    /// Takes in that `slot`, which had reached `known`, has this `end`.
    async fn note_end(&self, (slot, known): (u32, Offset), end: Offset) -> Result<(), StoreError> {
        if end > known {
            // A plan must not name a segment that a loss of power could still take away.
            self.log.objects.make_durable(&segment::name(slot, end - 1)).await?;
            self.known_ends[slot as usize].fetch_max(end, Relaxed);
            // What the first look at a slot finds may be of any age.
            self.seen.lock().unwrap()[slot as usize].grown = (known > 0).then(Instant::now);
        }
        Ok(())
    }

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

/// Returns after `time`, not counting most of that in which this thread was busy. A collector that has had no turn to read the
/// receivers' answers would otherwise take them all for silent, and add a listing of every slot to its work.
async fn run_for(time: Duration) {
    const STEPS: u32 = 10;
    const TIMER_RESOLUTION: Duration = Duration::from_millis(2);
    let mut until = Instant::now();
    for _ in 0..STEPS {
        until = until.max(Instant::now() - TIMER_RESOLUTION) + time / STEPS;
        sleep_until(until).await;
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

    /// A large segment makes several blocks, one after another. Each but the first begins within it, at a cursor that names its
    /// writer. A writer never uses a number twice, so a copy from that writer is not stale, and is kept.
    fn forget(&self, &Interval { stream, from, until }: &Interval) -> bool {
        let begun = self.cache.header((stream.0, from.offset)).filter(|_| from.skip_bytes > 0);
        let is_kept = begun.is_some_and(|header| header.id.writer == from.check);
        self.cache.forget(stream.0, from.offset + u64::from(is_kept)..until.offset);
        true
    }

    async fn prefetch_indexes(&self, intervals: &[Interval]) -> usize {
        self.cache.prefetch_indexes(intervals).await
    }

    async fn prefetch_records(
        &self,
        next: &[(StreamId, Cursor)],
        later: Upcoming<'_>,
        purpose: Purpose,
    ) {
        self.cache.prefetch_records(next, later, purpose).await;
        if purpose == Purpose::Owned {
            self.cache.read_ahead(next);
        }
    }

    fn register_metrics(&self, registry: &mut Registry) {
        self.cache.register_metrics(registry);
    }

    async fn ends(&self, streams: &[StreamId]) -> Result<Ends, SourceError> {
        // The file first, as an end that was found before it could miss the last write.
        let is_final = self.is_sealed.load(Relaxed) || self.ending.is_due()?;
        if is_final {
            // Whoever has made the seal may have died before revoking the claims.
            self.sealing.get_or_try_init(|| self.log.seal()).await.map_err(unavailable)?;
        }
        // A slot may have lost its newest segments. If no plan has those, the next planner must get its true end.
        for slot in self.cache.take_shrunk().into_iter().filter(|&it| it < SLOTS_MAX) {
            self.known_ends[slot as usize].store(0, Relaxed);
            self.seen.lock().unwrap()[slot as usize] = Seen::default();
            *self.roster.lock().unwrap() = Roster::default();
        }
        let known = |stream: &StreamId| match self.known_ends.get(stream.index()) {
            Some(end) => Ok((stream.0, end.load(Relaxed))),
            None => Err(SourceError::Unavailable(format!("a log has no slot {}", stream.0))),
        };
        let known = streams.iter().map(known).collect::<Result<Vec<_>, _>>()?;
        let found = match self.caller.as_deref().filter(|_| !is_final) {
            Some(caller) => self.ask(caller, &known).await,
            None => self.look_up(&known).await,
        };
        let Found { ends, floors, receivers } = found.map_err(unavailable)?;
        self.is_sealed.fetch_or(floors.is_sealed, Relaxed);
        // Nothing but the reports shows that a slot has lost its newest segments. Readers are to run into that too.
        let reported = ends_in(&receivers, self.log.expected_id());
        let end = |(stream, found): (&StreamId, Offset)| {
            let offset = found.max(reported.get(stream.index()).copied().unwrap_or(0));
            Ok(StreamEnd { offset, is_final })
        };
        let ends = streams.iter().zip(ends).map(end).collect();
        let stream_count = floors.slot_count().max(reported.len() as u32);
        Ok(Ends { stream_count, ends, receivers, has_map: false })
    }

    async fn entered_by(
        &self,
        stream: StreamId,
        mut offsets: Range<Offset>,
        time: SystemTime,
    ) -> Result<Offset, SourceError> {
        while !offsets.is_empty() {
            let middle = offsets.start.midpoint(offsets.end);
            let written_at = self.log.objects.modified_at(&segment::name(stream.0, middle)).await;
            match written_at.map_err(unavailable)?.is_some_and(|it| it < time) {
                true => offsets.start = middle + 1,
                false => offsets.end = middle,
            }
        }
        Ok(offsets.start)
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
