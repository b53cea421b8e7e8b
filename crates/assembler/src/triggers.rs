//! Finds the traces in some blocks that a sampling policy may keep.
//!
//! Most triggers show in one span, and collectors simply name those traces. But a slow trace may consist of short spans in
//! different blocks. So while a duration is a trigger, collectors also send the *times* of every trace in every record.
//! Those of the new blocks are compared with each other and with those of earlier blocks, and the collectors are then asked
//! for the IDs of the few traces that turn out slow. What is found does not depend on the memory or on the order of replies.

use std::collections::VecDeque;

use etg_core::{Settings, Shedding};
use etg_lsm::{Arena, Extent};
use etg_rpc::protocol::{Answer, Call, CallError, ListTriggers, Synopses, Triggers};
use etg_span::TraceId;
use etg_synopsis::{Analyser, SHORT_KEY_BYTES, TimeRange, read_times};
use tokio::sync::Mutex;

use crate::fetch::{Fetcher, Job, MALFORMED, Target, advance, call_length};
use crate::sorter::SpillError;
use crate::yield_now_and_then;

/// The packed times of one trace in one record, and its short key.
type StoredTimes = [u8; 8 + SHORT_KEY_BYTES];

/// Times are read back in pieces that stay in the processor's cache.
const PIECE_LENGTH: usize = 4 << 10;
/// About the memory that one trace takes while its times are compared.
const COMPARED_BYTES: usize = 32;
/// So many slow traces fit one request.
const CALL_SLOW_MAX: usize = 16 << 10;

/// Takes the triggers that are found.
pub trait TriggerSink<T>: Send {
    /// Takes some traces, each with what the caller knows about a block in which it has a trigger. A pair may come again.
    fn take(
        &mut self,
        triggers: Vec<(TraceId, T)>,
    ) -> impl Future<Output = Result<(), CallError>> + Send;
}

/// A sink for a caller that wants only the times.
pub struct Ignored;

impl<T: Send> TriggerSink<T> for Ignored {
    async fn take(&mut self, _: Vec<(TraceId, T)>) -> Result<(), CallError> {
        Ok(())
    }
}

/// The search of some blocks.
pub struct TriggerSearch<'a, T> {
    pub fetcher: &'a Fetcher<'a>,
    /// They must have policies.
    pub settings: &'a Settings,
    /// The number of the shard whose traces are wanted, and the number of shards.
    pub shard: (u32, u32),
    pub shedding: Shedding,
    pub targets: Vec<Target<T>>,
}

impl<T: Clone + Send + Sync> TriggerSearch<'_, T> {
    /// The search of these blocks and of `more`, which have the same settings.
    pub fn and(mut self, more: Self) -> Self {
        self.targets.extend(more.targets);
        self
    }

    /// The shortest duration that is a trigger, if any is.
    pub fn slow_from_millis(&self) -> Result<Option<u64>, CallError> {
        Ok(Analyser::of(&self.settings.analysis)?.policies().and_then(|it| it.slow_from_millis()))
    }

    /// Gives `sink` the triggers that single spans show. Returns where it has put the times in `arena`.
    pub async fn list(
        &self,
        arena: &mut Arena,
        sink: &mut impl TriggerSink<T>,
    ) -> Result<Vec<Extent>, CallError> {
        self.ask(&[], arena, sink).await
    }

    /// Gives `sink` the triggers that follow from the blocks' `own` times, together with the `earlier` ones.
    pub async fn find_slow(
        &self,
        arena: &mut Arena,
        (own, earlier): (&[Extent], &[Extent]),
        memory_bytes: usize,
        sink: &mut impl TriggerSink<T>,
    ) -> Result<(), CallError> {
        let Some(millis_min) = self.slow_from_millis()? else { return Ok(()) };
        let count =
            own.iter().map(|it| it.bytes as usize / size_of::<StoredTimes>()).sum::<usize>();
        let passes = count.div_ceil((memory_bytes / COMPARED_BYTES).max(PIECE_LENGTH)) as u64;
        for pass in 0..passes {
            let is_in_pass = |key: u64| (key * passes) >> (8 * SHORT_KEY_BYTES) == pass;
            let traces = compare(arena, (own, earlier), is_in_pass).await?;
            let slow = traces.into_iter().map(|(key, times)| (key, times.millis()));
            for slow in Vec::from_iter(slow.filter(|it| it.1 >= millis_min)).chunks(CALL_SLOW_MAX) {
                self.ask(slow, arena, sink).await?;
            }
        }
        Ok(())
    }

    async fn ask(
        &self,
        slow: &[(u64, u64)],
        arena: &mut Arena,
        sink: &mut impl TriggerSink<T>,
    ) -> Result<Vec<Extent>, CallError> {
        let (jobs, shared) = (
            self.fetcher.jobs(self.targets.iter().cloned()),
            Mutex::new((arena, sink, Vec::new())),
        );
        self.fetcher.run_all(jobs, |job| self.run(job, slow, &shared)).await?;
        Ok(shared.into_inner().2)
    }

    async fn run(
        &self,
        mut job: Job<T>,
        slow: &[(u64, u64)],
        shared: &Mutex<(&mut Arena, &mut impl TriggerSink<T>, Vec<Extent>)>,
    ) -> Result<VecDeque<Target<T>>, CallError> {
        loop {
            let count = call_length(&job.targets);
            let synopses = Synopses {
                slices: job.targets.iter().take(count).map(|it| it.slice.clone()).collect(),
                analysis: self.settings.analysis.clone(),
                error_rules: self.settings.error_rules.clone(),
                bytes_max: job.reply_bytes / 4,
                counted_bytes: None,
            };
            let call = Call::ListTriggers(ListTriggers {
                synopses,
                shard: self.shard,
                slow: slow.into(),
                shedding: self.shedding,
            });
            let (node, Answer::Triggers(Triggers { traces, times, resume })) =
                self.fetcher.ask(&job.targets[0], call).await?
            else {
                return Err(MALFORMED.into());
            };
            let with_block = |(slice, id): (u32, _)| {
                Some((TraceId::of_otlp(id)?, job.targets.get(slice as usize)?.about.clone()))
            };
            let triggers =
                traces.into_iter().map(with_block).collect::<Option<Vec<_>>>().ok_or(MALFORMED)?;
            advance(&mut job.targets, count, 0, resume.map(|place| (place, 0)))?;
            let ((arena, sink, extents), mut stored) = (&mut *shared.lock().await, Vec::new());
            read_times(&times, |key, range| stored.push(pack(key, range)))?;
            for piece in stored.chunks(PIECE_LENGTH) {
                extents.push(arena.append(piece.as_flattened()).map_err(SpillError::from)?);
            }
            sink.take(triggers).await?;
            if job.targets.is_empty() || Some(node) != job.node {
                return Ok(job.targets);
            }
        }
    }
}

#[inline]
fn pack(key: u64, range: TimeRange) -> StoredTimes {
    *(u128::from(key) << 64 | u128::from(range.pack()))
        .to_le_bytes()
        .first_chunk()
        .expect("it has 16 bytes")
}

#[inline(always)]
fn key_of(stored: &StoredTimes) -> u64 {
    u64::from_le_bytes(*stored.last_chunk().expect("it has more")) >> (64 - 8 * SHORT_KEY_BYTES)
}

#[inline]
fn range_of(stored: &StoredTimes) -> TimeRange {
    TimeRange::unpack(u64::from_le_bytes(*stored.first_chunk().expect("it has more")))
}

/// The wanted traces that have `own` times, sorted by key, each with the range that covers those and its `earlier` times.
async fn compare(
    arena: &Arena,
    (own, earlier): (&[Extent], &[Extent]),
    is_wanted: impl Fn(u64) -> bool,
) -> Result<Vec<(u64, TimeRange)>, SpillError> {
    let (mut traces, mut piece, mut steps) = (Vec::new(), Vec::new(), 0);
    for &extent in own {
        piece.clear();
        arena.read(extent, &mut piece)?;
        traces.extend(
            piece
                .as_chunks()
                .0
                .iter()
                .map(|it| (key_of(it), range_of(it)))
                .filter(|it| is_wanted(it.0)),
        );
    }
    traces.sort_unstable_by_key(|it| it.0);
    traces.dedup_by(|more, trace| {
        (more.0 == trace.0).then(|| trace.1 = trace.1.and(more.1)).is_some()
    });
    // The earlier times are some 75 times as many, and few are of these traces. One bit rules most of them out.
    let mut bits = vec![0_u64; traces.len().div_ceil(2).next_power_of_two()];
    let mask = bits.len() - 1;
    traces.iter().for_each(|&(key, _)| bits[(key >> 14) as usize & mask] |= 1 << ((key >> 8) % 64));
    for &extent in earlier {
        piece.clear();
        arena.read(extent, &mut piece)?;
        for stored in piece.as_chunks().0 {
            let key = key_of(stored);
            if bits[(key >> 14) as usize & mask] >> ((key >> 8) % 64) & 1 == 1
                && let Ok(at) = traces.binary_search_by_key(&key, |it| it.0)
            {
                traces[at].1 = traces[at].1.and(range_of(stored));
            }
        }
        steps += 32;
        yield_now_and_then(&mut steps).await;
    }
    Ok(traces)
}
