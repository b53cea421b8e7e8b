//! The assembler: from a plan to one of its parts.

mod sorter;

use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use bytes::Bytes;
use etg_core::{
    Block, Filter, Garbled, Plan, Position, Positions, Shard, StreamId, StreamPlan, Wanted,
    WindowId, line,
};
use etg_store::{Manifest, PartWriter, Store, StoreError, StoredPlan};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use self::sorter::{SortKey, Sorter};
use crate::collectors::Collectors;
use crate::planner::Pulse;
use crate::plausible;
use crate::protocol::{Answer, Call, CallError, Node, wire};

/// How an assembler spends its memory.
#[derive(Clone, Copy, Debug)]
pub struct AssemblerLimits {
    /// How many parts it works on at once. The other limits are for each of them.
    pub parts: usize,
    /// How many calls to collectors are under way at once.
    pub calls: usize,
    /// Beyond this, spans are sorted in temporary files.
    pub sort_bytes: usize,
    /// The size of a page of a part, before compression.
    pub page_bytes: usize,
}

impl AssemblerLimits {
    /// Limits that keep the whole process within `memory_bytes`.
    pub fn within(memory_bytes: u64) -> Self {
        // The longest line, and what it was copied from.
        const CALL_BYTES: usize = 2 * line::LINE_BYTES_MAX;
        let data_bytes = crate::data_bytes(memory_bytes);
        let parts = if data_bytes < 128 << 20 { 1 } else { 2 };
        let part_bytes = (data_bytes / parts).min(1 << 30);
        Self {
            parts,
            calls: part_bytes / 3 / CALL_BYTES,
            sort_bytes: part_bytes / 3,
            page_bytes: (part_bytes / 8).min(32 << 20),
        }
    }
}

/// Writes parts. It keeps nothing from one to the next, so any assembler can write any part.
pub struct Assembler {
    pub(crate) store: Store,
    pub(crate) manifest: Manifest,
    pub(crate) collectors: Collectors,
    /// Kept by this node's planner, and shown to whoever probes.
    pub(crate) pulse: Pulse,
    limits: AssemblerLimits,
    parts: Semaphore,
}

impl Assembler {
    /// An assembler for `store`. Every assembler should list the `collectors` in the same order,
    /// or blocks are read more than once.
    pub fn new(
        store: Store,
        manifest: Manifest,
        collectors: Vec<Arc<dyn Node>>,
        limits: AssemblerLimits,
    ) -> Self {
        let collectors = Collectors::new(collectors, manifest.streams.clone());
        let parts = Semaphore::new(limits.parts);
        Self { store, manifest, collectors, pulse: Pulse::default(), limits, parts }
    }

    /// Writes one part, but only with an answer for every block that the window gathers.
    pub async fn assemble(&self, window: WindowId, shard: u32) -> Result<(), CallError> {
        let _permit = self.parts.acquire().await.expect("the semaphore is never closed");
        let plan = self.store.existing_plan(window).await?;
        plausible::check_plan(&plan, &self.manifest)?;
        let shard = Shard::new(shard, plan.shards).ok_or(Garbled("shard"))?;
        let wanted = self.find_wanted(&plan, shard).await?;
        let spans = self.gather(&plan, &wanted).await?;
        self.write(&plan, shard, spans).await
    }

    async fn find_wanted(&self, plan: &Plan, shard: Shard) -> Result<Wanted, CallError> {
        let error_ids = |chosen| {
            let slices = plan.blocks(chosen).filter(|(_, block, _)| block.errors() > 0);
            let calls = slices.map(|slice| self.collectors.error_ids(slice, shard));
            stream::iter(calls).buffer_unordered(self.limits.calls).boxed()
        };
        let mut wanted = Wanted::new(error_ids(|stream| stream.own.clone()).try_concat().await?);
        if !wanted.is_empty() {
            let mut earlier = error_ids(StreamPlan::behind);
            while let Some(ids) = earlier.try_next().await? {
                ids.into_iter().for_each(|id| wanted.cede(id));
            }
        }
        Ok(wanted)
    }

    async fn gather(&self, plan: &Plan, wanted: &Wanted) -> Result<Sorter, CallError> {
        let sorter = Mutex::new(Sorter::new(self.limits.sort_bytes));
        if !wanted.is_empty() {
            let filter = Bytes::from(Filter::encode(wanted.fingerprints()));
            let slices = plan.blocks(|stream| stream.gather.clone());
            let pulls = slices.map(|slice| self.pull(slice, &filter, wanted, &sorter));
            let pulls = stream::iter(pulls).buffer_unordered(self.limits.calls).boxed();
            pulls.try_collect::<()>().await?;
        }
        Ok(sorter.into_inner().unwrap())
    }

    async fn pull(
        &self,
        (stream, block, mut positions): (StreamId, &Block, Positions),
        filter: &Bytes,
        wanted: &Wanted,
        sorter: &Mutex<Sorter>,
    ) -> Result<(), CallError> {
        loop {
            let spans = self.collectors.pull((stream, block, positions.clone()), filter.clone());
            let spans = spans.await?;
            let mut sorter = sorter.lock().unwrap();
            // Not the spans' true positions, but in the same order as those.
            for (sequence, line) in (positions.start.0..).zip(line::lines(&spans.lines)) {
                let (id, start_micros) = line::sort_key(line).ok_or(Garbled("span"))?;
                if let Some(trace) = wanted.rank(id) {
                    sorter
                        .push(SortKey { trace, start_micros, stream: stream.0, sequence }, line)?;
                }
            }
            match spans.resume_at.map(Position) {
                Some(next) if positions.start < next && next < positions.end => {
                    positions.start = next;
                }
                // Going back would repeat spans, perhaps for ever.
                Some(_) => return Err(Garbled("page of spans").into()),
                None => return Ok(()),
            }
        }
    }

    async fn write(&self, plan: &StoredPlan, shard: Shard, spans: Sorter) -> Result<(), CallError> {
        let mut part = PartWriter::new(&self.store, plan, shard, self.limits.page_bytes);
        let mut spans = spans.finish()?;
        let mut current = None;
        while let Some((key, line)) = spans.next()? {
            if current.replace(key.trace).is_some_and(|previous| previous != key.trace) {
                part.end_trace();
            }
            if part.push_span(line) {
                part.flush_page().await?;
            }
        }
        if current.is_some() {
            part.end_trace();
        }
        drop(spans);
        Ok(part.finish().await?)
    }
}

#[async_trait]
impl Node for Assembler {
    async fn call(&self, call: Call) -> Result<Answer, CallError> {
        match call {
            Call::Probe(_) => {
                let is_stuck = self.pulse.is_stuck(self.collectors.peers.patience());
                Ok(Answer::Health(wire::Health { is_stuck }))
            }
            Call::Assemble(part) => {
                self.assemble(WindowId(part.window), part.shard).await?;
                Ok(Answer::Assembled(wire::Assembled {}))
            }
            _ => Err(CallError::Unable("this node is an assembler".into())),
        }
    }
}

impl From<StoreError> for CallError {
    fn from(error: StoreError) -> Self {
        Self::Unable(error.to_string())
    }
}

impl From<sorter::SpillError> for CallError {
    fn from(error: sorter::SpillError) -> Self {
        Self::Unable(error.to_string())
    }
}
