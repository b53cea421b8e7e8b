//! Pulls the spans of a set of traces from the collectors, with one call after another to each.
//!
//! The smaller side's fingerprints travel. Usually the wanted traces are few, and each collector is
//! sent a filter of them. In a burst on a large cluster, or in a backlog, there are more wanted traces
//! than one collector has spans. That collector is then first asked for its own fingerprints, and is
//! sent a filter of just those among them that are wanted.
//!
//! Of the blocks in the segments of a long lookback, only those are pulled from that a search has found.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use etg_core::otlp::trace_of_undecodable;
use etg_core::{
    DecodeError, Evidence, Filter, FingerprintSet, Format, Gaps, NodeIncarnation, Plan, Position,
    Positions, Shard, StreamPlan, TraceId,
};
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{Mutex, MutexGuard};

use super::search::Searcher;
use super::sorter::{SortKey, Sorter};
use crate::dispatch::{Collectors, Route};
use crate::limits::AssemblerLimits;
use crate::plan_log::PlanLog;
use crate::protocol::{
    Answer, Call, CallError, ListSpans, ListedBlock, Place, Pull, REPLY_BYTES_MAX, Slice, Spans,
};
use crate::segment::Segment;

/// A call names no more slices than this, nor many more spans, so that it stays small and short.
const CALL_SLICES_MAX: usize = 2048;
const CALL_SPANS_MAX: u64 = 8 << 20;
/// With less memory for each reply than this, fewer collectors are called at once instead.
const REPLY_BYTES_MIN: usize = 256 << 10;
const MALFORMED: DecodeError = DecodeError("answer");

/// What the work on one shard of one window needs.
pub struct Puller<'a> {
    pub collectors: &'a Collectors,
    pub plans: &'a PlanLog,
    pub plan: &'a Plan,
    /// These stand for most of the plans of a long lookback.
    pub segments: &'a [Arc<Segment>],
    pub shard: Shard,
    pub gaps: &'a Gaps,
    pub format: Format,
    pub limits: &'a AssemblerLimits,
}

/// A slice, with what only the assembler needs to know of it.
struct Target {
    slice: Slice,
    /// The position of its block's first line.
    first: Position,
    indexed_by: NodeIncarnation,
}

impl Target {
    fn route(&self) -> Route<'_> {
        Route::Block(&self.slice.block, self.indexed_by)
    }

    /// About how much of `total`, which its whole block has, lies in the slice.
    fn share_of(&self, total: u64) -> u64 {
        total * self.slice.lines.len() as u64 / self.slice.block.counts.positions
    }
}

/// The slices that one collector is expected to answer for.
struct Job {
    node: Option<usize>,
    targets: VecDeque<Target>,
}

/// Tells what a pulled span, of this trace and at this position, means for the window rule.
pub type OnSpan<'a> = &'a mut (dyn FnMut(TraceId, Position) -> Evidence + Send);

/// One pull, and what its concurrent jobs share.
struct Pulling<'a> {
    puller: &'a Puller<'a>,
    wanted: &'a FingerprintSet,
    sink: Mutex<(&'a mut Sorter, OnSpan<'a>)>,
    /// Held while an item that is larger than a reply is pieced together, so that there is only one.
    giant: Mutex<Vec<u8>>,
    /// For the current batch: an encoded filter of all that is wanted, if it is small enough to send.
    filter: Option<Bytes>,
    /// For the current batch: the size of one reply.
    reply_bytes: usize,
}

impl Puller<'_> {
    /// Gives `sorter` every span in the `range` of each stream that may be of a `wanted` trace, and
    /// whatever evidence `on_span` sees in each.
    pub async fn pull(
        &self,
        wanted: &FingerprintSet,
        range: fn(&StreamPlan) -> Positions,
        sorter: &mut Sorter,
        on_span: OnSpan<'_>,
    ) -> Result<(), CallError> {
        if wanted.is_empty() {
            return Ok(());
        }
        let (sink, giant) = (Mutex::new((sorter, on_span as OnSpan)), Mutex::default());
        let mut pulling =
            Pulling { puller: self, wanted, sink, giant, filter: None, reply_bytes: 0 };
        let (mut skipped, mut targets) = (self.segments, Vec::new());
        // Segments lie before the owned range.
        if !skipped.is_empty()
            && self.plan.streams.iter().any(|it| range(it).start < it.owned.start)
        {
            if let Some(wanted) = wanted.listed() {
                let Self { collectors, plans, plan, segments, .. } = *self;
                let mut searcher = Searcher::new(collectors, plans, plan, segments, wanted);
                while let Some(found) = searcher.next(self.limits.replies_bytes).await? {
                    for mut target in found.iter().filter_map(|it| self.target(it, range)) {
                        // If the block has to be read again, its bytes are about to be wanted.
                        target.slice.is_lookback = false;
                        targets.push(target);
                    }
                    if size_of_val(&targets[..]) > self.limits.set_bytes {
                        pulling.pull_batch(std::mem::take(&mut targets)).await?;
                    }
                }
            } else {
                // Too many traces are wanted to send them, so every block must be asked about.
                skipped = &[];
            }
        }
        let mut blocks = self.plans.blocks_outside(self.plan, skipped);
        while let Some((listed_in, entries)) = blocks.next().await? {
            let listed = entries.iter().map(|entry| ListedBlock::new(entry, listed_in));
            targets.extend(listed.filter_map(|listed| self.target(&listed, range)));
            if size_of_val(&targets[..]) > self.limits.set_bytes {
                drop(entries);
                pulling.pull_batch(std::mem::take(&mut targets)).await?;
            }
        }
        pulling.pull_batch(targets).await
    }

    /// What is to be pulled from a block, if any of it lies in the `range` of its stream.
    fn target(&self, listed: &ListedBlock, range: fn(&StreamPlan) -> Positions) -> Option<Target> {
        let ListedBlock { block, first, indexed_by, .. } = *listed;
        let ranges = &self.plan.streams[block.stream.index()];
        let is_lookback = first + block.counts.positions <= ranges.owned.start;
        let slice = listed.slice_at(&range(ranges), is_lookback)?;
        (!self.gaps.has_lost(&block)).then_some(Target { slice, first, indexed_by })
    }
}

impl Pulling<'_> {
    /// One job for each collector that is to be asked about `targets`.
    fn jobs(&self, targets: impl DoubleEndedIterator<Item = Target>) -> impl Iterator<Item = Job> {
        let mut jobs = BTreeMap::<_, VecDeque<Target>>::new();
        // Newest first, so that a collector's restart is known by the time its older blocks are routed.
        for target in targets.rev() {
            jobs.entry(self.puller.collectors.destination(target.route()))
                .or_default()
                .push_front(target);
        }
        jobs.into_iter().map(|((node, _), targets)| Job { node, targets })
    }

    async fn pull_batch(&mut self, targets: Vec<Target>) -> Result<(), CallError> {
        let bytes: u64 =
            targets.iter().map(|target| target.share_of(target.slice.block.counts.bytes)).sum();
        let mut waiting = VecDeque::from_iter(self.jobs(targets.into_iter()));
        let jobs = waiting.len().max(1);
        let bits = Filter::bits_for(bytes / jobs as u64);
        self.filter =
            self.wanted.listed().map(|all| Filter::encode(bits, all.iter().copied()).into());
        let replies_bytes = self.puller.limits.replies_bytes.max(1);
        self.reply_bytes =
            (replies_bytes / jobs).clamp(REPLY_BYTES_MIN, REPLY_BYTES_MAX).min(replies_bytes);
        let mut running = FuturesUnordered::new();
        loop {
            while running.len() < replies_bytes / self.reply_bytes
                && let Some(job) = waiting.pop_front()
            {
                running.push(self.run(job));
            }
            let Some(rest) = running.try_next().await? else { return Ok(()) };
            waiting.extend(self.jobs(rest.into_iter()));
        }
    }

    /// Works through a job. If another collector answers than the one expected, it returns the slices
    /// that are left, so that they can be spread over those who stand in.
    async fn run(&self, job: Job) -> Result<VecDeque<Target>, CallError> {
        let Job { node: expected, mut targets } = job;
        let spans: u64 =
            targets.iter().map(|target| target.share_of(target.slice.block.counts.spans)).sum();
        let shard_spans = spans / u64::from(self.puller.plan.shards);
        let is_smaller = self.wanted.listed().is_some_and(|all| all.len() as u64 <= shard_spans);
        while !targets.is_empty() {
            let (node, count, filter) = match self.filter.clone().filter(|_| is_smaller) {
                Some(filter) => (expected, call_length(&targets), Some(filter)),
                None => self.narrow(&targets).await?,
            };
            let rest = targets.split_off(count);
            let node = match filter {
                Some(filter) => self.pull_slices(&mut targets, filter, expected).await?,
                None => {
                    targets.clear();
                    node
                }
            };
            targets.extend(rest);
            if node != expected {
                break;
            }
        }
        Ok(targets)
    }

    /// Asks for the fingerprints in the first few of `targets`. Returns who answered, for how many of
    /// them, and a filter of those fingerprints that are wanted, if any are.
    async fn narrow(
        &self,
        targets: &VecDeque<Target>,
    ) -> Result<(Option<usize>, usize, Option<Bytes>), CallError> {
        let (count, &Plan { shards, shard_key, .. }) = (call_length(targets), self.puller.plan);
        let slices = targets.iter().take(count).map(|target| target.slice.clone()).collect();
        let (shard, bits) = (self.puller.shard.index(), self.wanted.bits());
        let list = ListSpans { slices, shard, shards, shard_key, bits };
        match self.ask(&targets[0], Call::ListSpans(list)).await? {
            (node, Answer::Fingerprints(held, listed)) if (1..=count).contains(&listed) => {
                Ok((Some(node), listed, self.wanted.intersect(&held)?.map(Bytes::from)))
            }
            _ => Err(MALFORMED.into()),
        }
    }

    /// Pulls from `targets` until none is left, or until another collector than `expected` has answered
    /// and the last line or record is complete. Returns who answered last.
    async fn pull_slices(
        &self,
        targets: &mut VecDeque<Target>,
        filter: Bytes,
        expected: Option<usize>,
    ) -> Result<Option<usize>, CallError> {
        let (mut skip_bytes, mut giant) = (0, None::<MutexGuard<Vec<u8>>>);
        loop {
            let slices = targets.iter().map(|target| target.slice.clone()).collect();
            let bytes_max = if giant.is_some() {
                self.puller.limits.replies_bytes.clamp(1, REPLY_BYTES_MAX)
            } else {
                self.reply_bytes
            };
            let pull = Pull { slices, skip_bytes, filter: filter.clone(), bytes_max };
            let (node, Answer::Spans(spans)) = self.ask(&targets[0], Call::Pull(pull)).await?
            else {
                return Err(MALFORMED.into());
            };
            let Spans { mut items, places, resume } = spans;
            if giant.is_none() && places.is_empty() && !items.is_empty() {
                giant.insert(self.giant.lock().await).clear();
            }
            if let Some(fragments) = &mut giant {
                fragments.extend_from_slice(&items);
                if fragments.len() > self.puller.format.record_bytes_max() + size_of::<u32>() {
                    return Err(MALFORMED.into());
                }
                items = if places.is_empty() {
                    Bytes::new()
                } else {
                    std::mem::take(&mut **fragments).into()
                };
            }
            self.sort(targets, items, &places).await?;
            giant.take_if(|_| !places.is_empty());
            skip_bytes = advance(targets, skip_bytes, resume)?;
            match skip_bytes {
                0 if giant.is_some() => return Err(MALFORMED.into()),
                0 if targets.is_empty() || Some(node) != expected => return Ok(Some(node)),
                _ => {}
            }
        }
    }

    /// Gives the sorter the `items` of a reply, which lie at `places` among `targets`.
    async fn sort(
        &self,
        targets: &VecDeque<Target>,
        items: Bytes,
        places: &[Place],
    ) -> Result<(), CallError> {
        let (sorter, on_span) = &mut *self.sink.lock().await;
        let mut items = self.puller.format.items(&items);
        for place in places {
            let (target, item) =
                targets.get(place.slice as usize).zip(items.next()).ok_or(MALFORMED)?;
            let Some((id, start_time)) = self.puller.format.sort_key(item) else {
                let id =
                    trace_of_undecodable(self.puller.format, item).ok_or(DecodeError("span"))?;
                sorter.push(SortKey::of_undecodable_span(id), &[]).await?;
                continue;
            };
            let position = target.first + place.line.into();
            let evidence = on_span(id, position);
            if evidence != Evidence::NONE {
                sorter.push(SortKey::of_evidence(id, evidence), &[]).await?;
            }
            let key = SortKey::of_span(id, start_time, target.slice.block.stream, position);
            sorter.push(key, item).await?;
            if self.puller.plan.settings.reach_and_hold().is_some() {
                for (id, span) in etg_hold::consumer_links(self.puller.format, item) {
                    on_span(id, position);
                    sorter.push(SortKey::of_link(id, span, key.place().0, position), &[]).await?;
                }
            }
        }
        Ok(())
    }

    async fn ask(&self, first: &Target, call: Call) -> Result<(usize, Answer), CallError> {
        let Puller { collectors, plans, .. } = self.puller;
        collectors.ask(first.route(), &call, &plans.watchdog.step(), drop).await
    }
}

/// How many of the first `targets` go into one call.
fn call_length(targets: &VecDeque<Target>) -> usize {
    let mut spans = 0;
    let fits = |target: &&Target| {
        let fits = spans < CALL_SPANS_MAX;
        spans += target.slice.block.counts.spans;
        fits
    };
    targets.iter().take(CALL_SLICES_MAX).take_while(fits).count()
}

/// Drops from `targets` all that a reply has answered for, which must be something. Returns how many
/// bytes of the next line's items were received.
fn advance(
    targets: &mut VecDeque<Target>,
    skip_bytes: u64,
    resume: Option<(Place, u64)>,
) -> Result<u64, DecodeError> {
    let Some((place, received_bytes)) = resume else {
        targets.clear();
        return Ok(0);
    };
    let asked_from = (Place { slice: 0, line: targets[0].slice.lines.start }, skip_bytes);
    let is_within =
        targets.get(place.slice as usize).is_some_and(|it| it.slice.lines.contains(&place.line));
    if !is_within || (place, received_bytes) <= asked_from {
        return Err(MALFORMED);
    }
    targets.drain(..place.slice as usize);
    targets[0].slice.lines.start = place.line;
    Ok(received_bytes)
}
