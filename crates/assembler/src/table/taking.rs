//! Gives rows the spans that earlier parts have output, and that have left the lookback since.
//!
//! This happens once a row is about to be written. The spans join those that were pulled ahead, which a row keeps for only
//! one examination. So a table that is rebuilt needs to know nothing of them.
//!
//! A part that retention has deleted, or that is damaged, stops nothing: the trace is marked instead. What a batch of traces gets is
//! [stored](TakenSpans) before it is used, so the part does not depend on when it is made.

use std::collections::{BTreeMap, BTreeSet};

use etg_core::{Plan, WindowId};
use etg_index::{EntryHash, RecordIndex};
use etg_rpc::protocol::CallError;
use etg_span::otlp::Item;
use etg_span::{TraceId, TraceKey};
use etg_store::{PartWriter, Source, SpanCopier, Store, StoreError, Taken, TakenSpans};
use etg_stream::{Position, StreamId};
use etg_table::{SampledOutput, SampledOutputs, SampledSpans};
use futures::{StreamExt, TryStreamExt, stream};

use super::Table;
use super::examining::Due;
use super::rows::Kept;
use super::spans::Span;
use crate::large_contexts::Shortener;
use crate::sorter::SpillError;

/// So many plans of earlier parts are read at once.
const PLANS_AT_ONCE: usize = 16;

/// A row that is to take spans.
pub struct Taker {
    pub key: TraceKey,
    /// Oldest first.
    parts: Vec<SampledOutput>,
    /// What is known before those are read.
    pub taken: Taken,
}

pub type Takers = BTreeMap<TraceId, Taker>;

impl Taker {
    /// One that takes from these `parts` in the window of `plan`. It can be complete only if those `are_all` its outputs.
    pub fn new(plan: &Plan, key: TraceKey, mut parts: Vec<SampledOutput>, are_all: bool) -> Self {
        // An unfinished window may not be published yet, so its spans cannot be had.
        let finished = parts.partition_point(|it| it.window < plan.finished_below);
        let has_too_many = finished > SampledOutputs::PARTS_MAX;
        let left_out = parts.split_off(finished.min(SampledOutputs::PARTS_MAX));
        let taken = Taken {
            has_lost: has_too_many || left_out.iter().any(|it| it.is_lacked),
            is_complete: are_all && left_out.is_empty() && !parts.is_empty(),
        };
        Self { key, parts, taken }
    }
}

/// The lists of taken spans of the part that is being made.
#[derive(Default)]
pub struct Takings {
    /// Those that may serve later batches, in their order, each with whether the part has counted its size.
    lists: Vec<(TakenSpans, bool)>,
    /// The number of the first list that was not read.
    next: u32,
    /// A repair has all lists from the start, and stores none, as it changes nothing before its part is confirmed.
    is_of_repair: bool,
}

impl Takings {
    pub fn of_repair(lists: Vec<TakenSpans>) -> Self {
        let lists = lists.into_iter().map(|it| (it, false)).collect();
        Self { lists, next: 0, is_of_repair: true }
    }

    pub fn is_of_repair(&self) -> bool {
        self.is_of_repair
    }

    /// Whether a repair has what the trace `id` has taken. The records that have led to that may have expired.
    pub fn is_stored(&self, id: TraceId) -> bool {
        self.is_of_repair && self.lists.iter().any(|it| it.0.traces.contains_key(&id))
    }
}

/// A row that is being given its spans.
struct Receiver<'d> {
    due: &'d mut Due,
    /// The spans that it had ahead before.
    ahead: BTreeSet<EntryHash>,
    has_gained: bool,
}

impl<'a> Table<'a> {
    /// Gives the `takers` among `batch` their spans, and sets their [`Due::sampled_spans`].
    pub(super) async fn take_spans(
        &mut self,
        plan: &Plan,
        batch: &mut [Due],
        mut takers: Takers,
        part: &mut PartWriter<'a>,
    ) -> Result<(), CallError> {
        let needs_no_list =
            |&id: &_, it: &mut Taker| it.parts.is_empty() && !self.takings.is_stored(id);
        for (id, Taker { taken, .. }) in takers.extract_if(.., needs_no_list) {
            let place = batch.binary_search_by_key(&id, |it| it.id).expect("it is in the batch");
            batch[place].sampled_spans = sampled_spans(taken, false);
        }
        let (mut lists, mut used) = (std::mem::take(&mut self.takings.lists), 0);
        while !takers.is_empty() {
            if used == lists.len() {
                // The readers of parts would make the future of every step too large for the stack.
                lists.push((Box::pin(self.next_list(plan, &takers)).await?, false));
            }
            let (list, is_counted) = &mut lists[used];
            used += 1;
            let is_served =
                |it: &&mut Due| list.traces.contains_key(&it.id) && takers.remove(&it.id).is_some();
            let served = Vec::from_iter(batch.iter_mut().filter(is_served));
            if !served.is_empty() {
                self.add_list(plan, list, served).await?;
                if !std::mem::replace(is_counted, true) {
                    part.add_stored_bytes(list.stored_bytes());
                }
            }
        }
        let last = batch.last().map(|it| &it.id);
        lists.retain(|it| it.0.traces.keys().next_back() > last);
        self.takings.lists = lists;
        Ok(())
    }

    /// The first list that was not read. If the store has none, it is made for these `takers`.
    async fn next_list(&mut self, plan: &Plan, takers: &Takers) -> Result<TakenSpans, CallError> {
        let (assembler, part, number) =
            (self.assembler, (plan.window, self.shard), self.takings.next);
        let (store, watchdog) = (&assembler.store, &assembler.watchdog);
        self.takings.next += 1;
        let to = if self.takings.is_of_repair { Store::in_memory() } else { store.clone() };
        if let Some(list) = watchdog.during(to.taken_spans(part, number)).await? {
            return Ok(list);
        }
        let mut traces = BTreeMap::from_iter(takers.iter().map(|(&id, it)| (id, it.taken)));
        let sources = self.sources(takers, &mut traces).await?;
        let (from, memory_bytes) =
            ((store, assembler.manifest.input), assembler.limits.replies_bytes);
        let copier = SpanCopier::new(from, (to.clone(), part), traces.into_iter(), memory_bytes);
        let step = watchdog.step();
        let list = copier.copy(&sources, || step.refresh()).await?;
        drop(step);
        Ok(watchdog.during(to.settle_taken_spans(list, number)).await?)
    }

    /// The parts that the `takers` are to read, oldest first. It notes in `traces` which cannot be found, as their plans are gone.
    async fn sources(
        &self,
        takers: &Takers,
        traces: &mut BTreeMap<TraceId, Taken>,
    ) -> Result<Vec<Source>, StoreError> {
        let mut by_window = BTreeMap::<_, Vec<_>>::new();
        for (&id, taker) in takers {
            for part in &taker.parts {
                by_window.entry(part.window).or_default().push((id, part.is_lacked));
            }
        }
        let plans = &self.assembler.plans;
        let with_plan = |(window, wanted): (WindowId, Vec<(TraceId, bool)>)| async move {
            match plans.outline(window).await {
                Err(StoreError::Expired { .. } | StoreError::Damaged { .. }) => Ok((None, wanted)),
                listing => listing.map(|it| (Some(it.plan.clone()), wanted)),
            }
        };
        let mut windows = stream::iter(by_window).map(with_plan).buffered(PLANS_AT_ONCE).boxed();
        let mut sources = Vec::<Source>::new();
        while let Some((plan, wanted)) = windows.try_next().await? {
            let mut by_shard = BTreeMap::new();
            for (id, is_lacked) in wanted {
                let part_in = |it: &Plan| Some((it.window, it.shard_of_trace(id, self.secret)?));
                if let Some(part) = plan.as_deref().and_then(part_in) {
                    let source = by_shard.entry(part.1.index()).or_insert((part, BTreeMap::new()));
                    source.1.insert(id, is_lacked);
                } else if let Some(taken) = traces.get_mut(&id) {
                    *taken = Taken { has_lost: taken.has_lost || is_lacked, is_complete: false };
                }
            }
            sources.extend(by_shard.into_values());
        }
        Ok(sources)
    }

    /// Gives the rows that a `list` has `served` their spans.
    async fn add_list(
        &mut self,
        plan: &Plan,
        list: &TakenSpans,
        served: Vec<&mut Due>,
    ) -> Result<(), CallError> {
        let mut receivers = BTreeMap::new();
        for due in served {
            let ahead = self.rows.with(due.key, due.id, |it| it.row.hashes_ahead());
            let ahead = ahead.map_err(SpillError::from)?.expect("it was touched");
            receivers.insert(due.id, Receiver { due, ahead, has_gained: false });
        }
        let mut reader = list.read(self.assembler.limits.replies_bytes);
        while let Some(framed) = self.assembler.watchdog.during(reader.next()).await? {
            self.add_piece(plan, &framed, &mut receivers).map_err(SpillError::from)?;
            tokio::task::yield_now().await;
        }
        for (id, Receiver { due, has_gained, .. }) in receivers {
            let Taken { has_lost, is_complete } = list.traces[&id];
            let taken = Taken { has_lost: has_lost || !reader.has_all, is_complete };
            due.sampled_spans = sampled_spans(taken, has_gained);
        }
        Ok(())
    }

    /// Adds those of some `framed` items that are of the `receivers` to the spans that their rows have ahead.
    fn add_piece(
        &mut self,
        plan: &Plan,
        framed: &[u8],
        receivers: &mut BTreeMap<TraceId, Receiver>,
    ) -> std::io::Result<()> {
        let (format, rules) = (self.assembler.manifest.input, plan.rules());
        let mut shortener = Shortener::new(format);
        for bytes in format.items(framed) {
            let Some(item) = Item::parse(format, bytes, None) else { continue };
            let Some(receiver) = receivers.get_mut(&item.facts.trace_id) else { continue };
            let index = RecordIndex::of(format, bytes, &rules, self.secret).ok();
            let Some(hash) = index.and_then(|it| it.span_hashes().next()) else { continue };
            let context = shortener.shorten(item.context, &mut self.spans.arena)?;
            // A part does not record where a span stood in the streams. It stood before all that were pulled.
            let span = Span::new(hash, (StreamId(0), Position(0)), context, item.span);
            let ids = self.spans.intern(span.context)?;
            let Receiver { due, ahead, has_gained } = receiver;
            let push = |it: &mut Kept| {
                *has_gained |= !it.row.pulled.may_have(hash) && !ahead.contains(&hash);
                self.spans.push(&mut it.spans_ahead, span, ids)
            };
            self.rows.with(due.key, due.id, push)?.transpose()?;
            due.taken_spans += 1;
        }
        Ok(())
    }
}

/// What a row knows that has `taken` spans, and `has_gained` any by that or not.
fn sampled_spans(Taken { has_lost, is_complete }: Taken, has_gained: bool) -> SampledSpans {
    match (has_lost, is_complete) {
        (false, true) => SampledSpans::Complete,
        (false, false) if !has_gained => SampledSpans::Settled,
        _ => SampledSpans::Unproven,
    }
}
