//! Gives rows the spans that earlier parts have output, and that have left the lookback since.
//!
//! This happens once a row is about to be written. The spans join those that were pulled ahead, which a row keeps for only
//! one examination. So a table that is rebuilt needs to know nothing of them.
//!
//! A part that retention has deleted, or that is damaged, stops nothing: the trace is marked instead. What a batch of traces gets is
//! [stored](TakenSpans) before it is used, so the part does not depend on when it is made.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use etg_core::{Plan, Version, WindowId};
use etg_index::{EntryHash, RecordIndex};
use etg_rpc::protocol::CallError;
use etg_span::otlp::Item;
use etg_span::{Shard, TraceId, TraceKey};
use etg_store::{PartWriter, Source, SpanCopier, Store, StoreError, Taken, TakenSpans};
use etg_stream::{Position, StreamId};
use etg_table::{Class, TraceOutput, TraceOutputs};
use futures::{StreamExt, TryStreamExt, stream};

use super::Table;
use super::examining::Due;
use super::rows::Kept;
use super::spans::Span;
use crate::Assembler;
use crate::large_contexts::Shortener;
use crate::sorter::SpillError;

/// So many plans of earlier parts are read at once.
const PLANS_AT_ONCE: usize = 16;
/// The part of an unfinished window is awaited for 5 s. It is this table's own as a rule, and is being published.
const POLLS_MAX: u32 = 100;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A row that is to take spans.
pub struct Taker {
    pub key: TraceKey,
    /// The class as which it was output in those `parts`.
    class: Class,
    /// Oldest first.
    parts: Vec<TraceOutput>,
    /// What is known before those are read.
    pub taken: Taken,
}

pub type Takers = BTreeMap<TraceId, Taker>;

impl Taker {
    /// One that takes from these `parts`. It can be complete only if those `are_all` its outputs.
    pub fn new(key: TraceKey, class: Class, mut parts: Vec<TraceOutput>, are_all: bool) -> Self {
        let has_lost = parts.len() > TraceOutputs::PARTS_MAX;
        parts.truncate(TraceOutputs::PARTS_MAX);
        let taken = Taken { has_lost, is_complete: are_all && !has_lost && !parts.is_empty() };
        Self { key, class, parts, taken }
    }
}

/// A row that is being given its spans.
struct Receiver<'d> {
    due: &'d mut Due,
    /// The spans that it had ahead before.
    ahead: BTreeSet<EntryHash>,
}

impl<'a> Table<'a> {
    /// Gives the `takers` among `batch` their spans, and sets their [`Due::taken`].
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
            batch[place].taken = taken;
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
        let unfinished = sources.iter().filter(|it| it.part.0 >= plan.finished_below);
        self.await_parts(unfinished.map(|it| it.part).collect()).await?;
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
                by_window.entry(part.window).or_default().push((id, taker.class, part.is_lacked));
            }
        }
        let plans = &self.assembler.plans;
        let with_plan = |(window, wanted): (WindowId, Vec<(TraceId, Class, bool)>)| async move {
            match plans.outline(window).await {
                Err(StoreError::Expired { .. } | StoreError::Damaged { .. }) => Ok((None, wanted)),
                listing => listing.map(|it| (Some(it.plan.clone()), wanted)),
            }
        };
        let mut windows = stream::iter(by_window).map(with_plan).buffered(PLANS_AT_ONCE).boxed();
        let mut sources = Vec::<Source>::new();
        while let Some((plan, wanted)) = windows.try_next().await? {
            let first = sources.len();
            for (id, class, is_lacked) in wanted {
                let taken = traces.get_mut(&id).expect("it is a taker");
                let part_in = |it: &Plan| Some((it.window, it.shard_of_trace(id, self.secret)?));
                let Some((plan, part)) = plan.as_deref().and_then(|it| Some((it, part_in(it)?)))
                else {
                    *taken = Taken { has_lost: taken.has_lost || is_lacked, is_complete: false };
                    continue;
                };
                // Nothing says which later parts of an earlier version have late records of it.
                taken.has_lost |= class == Class::Error && plan.version < Version::V16;
                match sources[first..].iter_mut().find(|it| (it.part, it.class) == (part, class)) {
                    Some(source) => _ = source.traces.insert(id, is_lacked),
                    None => sources.push(Source { part, class, traces: [(id, is_lacked)].into() }),
                }
            }
        }
        Ok(sources)
    }

    /// Waits for a short time until these `parts` of unfinished windows are published. Those of one shard are so in order.
    async fn await_parts(&self, parts: Vec<(WindowId, Shard)>) -> Result<(), StoreError> {
        let Assembler { store, watchdog, .. } = self.assembler;
        let newest = BTreeMap::from_iter(parts.into_iter().map(|it| (it.1.index(), it)));
        let mut polls = 0;
        for (window, shard) in newest.into_values() {
            while polls < POLLS_MAX && !watchdog.during(store.has_part(window, shard)).await? {
                tokio::time::sleep(POLL_INTERVAL).await;
                polls += 1;
            }
        }
        Ok(())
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
            receivers.insert(due.id, Receiver { due, ahead });
        }
        let mut reader = list.read(self.assembler.limits.replies_bytes);
        while let Some(framed) = self.assembler.watchdog.during(reader.next()).await? {
            self.add_piece(plan, &framed, &mut receivers).map_err(SpillError::from)?;
            tokio::task::yield_now().await;
        }
        for (id, Receiver { due, .. }) in receivers {
            let Taken { has_lost, is_complete } = list.traces[&id];
            due.taken = Taken { has_lost: has_lost || !reader.has_all, is_complete };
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
            let Receiver { due: Due { key, id, has_gained, taken_spans, .. }, ahead } = receiver;
            let push = |it: &mut Kept| {
                *has_gained |= !it.row.pulled.may_have(hash) && !ahead.contains(&hash);
                self.spans.push(&mut it.spans_ahead, span, ids)
            };
            self.rows.with(*key, *id, push)?.transpose()?;
            *taken_spans += 1;
        }
        Ok(())
    }
}
