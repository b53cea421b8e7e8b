//! The assembler: from a plan to one of its parts.

mod fan;
mod gather;
mod inheritance;
mod offsets;
mod part;
mod receiver;
mod sorter;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use etg_core::{DecodeError, PartSummary, Plan, Shard, Strays, WindowId};
use etg_store::{Manifest, PartWriter, Store, StoreError, StoredPlan};
use tokio::sync::Semaphore;

use self::gather::Gathering;
use self::inheritance::Inheritance;
pub use self::offsets::Offsets;
use self::part::PartMaker;
use self::sorter::Sorter;
use crate::board::Board;
use crate::dispatch::Collectors;
use crate::dispatch::Readable;
use crate::protocol::{Answer, Call, CallError, Node, REPLY_BYTES_MAX, wire};
use crate::pulse::Pulse;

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
        // A reply, and what it was copied from.
        const CALL_BYTES: usize = 2 * REPLY_BYTES_MAX;
        let data_bytes = crate::data_bytes(memory_bytes);
        let parts = if data_bytes < 128 << 20 { 1 } else { 2 };
        let part_bytes = (data_bytes / parts).min(1 << 30);
        Self {
            parts,
            calls: part_bytes / 3 / CALL_BYTES,
            sort_bytes: part_bytes / 3,
            // Every reader of the store holds a page, whatever its own budget.
            page_bytes: (part_bytes / 8).min(16 << 20),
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
    pub(crate) board: Board,
    /// It takes no more parts, and wants another to plan.
    pub(crate) is_leaving: AtomicBool,
    inheritance: Inheritance,
    limits: AssemblerLimits,
    parts: Semaphore,
    /// Kept for their memory, which costs more to touch for the first time than to sort in.
    spare_sorters: Mutex<Vec<Sorter>>,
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
        let collectors = Collectors::new(collectors, manifest.clone());
        let parts = Semaphore::new(limits.parts);
        let (pulse, is_leaving, inheritance, spare_sorters) = Default::default();
        Self {
            store,
            manifest,
            collectors,
            pulse,
            board: Board::default(),
            is_leaving,
            inheritance,
            limits,
            parts,
            spare_sorters,
        }
    }

    /// Goes on with these collectors. A planner that is running must be started again.
    pub fn set_collectors(&self, collectors: Vec<(Arc<dyn Node>, Readable)>) {
        self.collectors.replace(collectors);
    }

    /// Connects to every collector ahead of need, or the first part would wait for hundreds of
    /// handshakes. Each assembler starts elsewhere in the list, by its `id`.
    pub async fn greet_collectors(&self, id: usize) -> std::convert::Infallible {
        self.collectors.members().peers.greet(id).await;
        std::future::pending().await
    }

    /// Returns once the parts that it was asked for so far are written or given up.
    pub(crate) async fn finish_parts(&self) {
        _ = self.parts.acquire_many(self.limits.parts as u32).await;
    }

    /// Writes one part, but only with an answer for every block that the window gathers.
    async fn assemble(&self, window: WindowId, shard: u32) -> Result<wire::Assembled, CallError> {
        let _permit = self.parts.acquire().await.expect("the semaphore is never closed");
        let plan = self.store.existing_plan(window).await?;
        let shard = Shard::new(shard, plan.shards).ok_or(DecodeError("shard"))?;
        let (part, strays) = self.prepare(&plan, shard).await?;
        let PartSummary { digest, bytes, output, .. } = part.finish(strays).await?;
        Ok(wire::Assembled { strays: Some(strays.into()), digest, bytes, traces: output.traces })
    }

    /// All of a part's making but the last step, so that a repair can look at it first.
    pub async fn prepare(
        &self,
        plan: &StoredPlan,
        shard: Shard,
    ) -> Result<(PartWriter<'_>, Strays), CallError> {
        let (whole, _) = self.complete(plan).await?;
        let (collectors, calls) = (&self.collectors, self.limits.calls);
        let gathering =
            Gathering { collectors, format: self.manifest.input, plan: &whole, shard, calls };
        let Manifest { input, bounds, .. } = self.manifest;
        let part = PartWriter::new(&self.store, plan, shard, input, self.limits.page_bytes);
        let spare = self.spare_sorters.lock().unwrap().pop();
        let mut sorter = spare.unwrap_or_else(|| Sorter::new(self.limits.sort_bytes));
        let is_possibly_incomplete = self.is_possibly_incomplete(&whole);
        let maker =
            PartMaker { gathering, bounds, sorter: &mut sorter, part, strays: Strays::default() };
        let made = maker.run(is_possibly_incomplete).await?;
        self.spare_sorters.lock().unwrap().push(sorter);
        Ok(made)
    }

    /// `plan` with all its blocks listed and checked, and the plans that it inherits.
    pub(crate) async fn complete(&self, plan: &Plan) -> Result<(Plan, Vec<Arc<Plan>>), StoreError> {
        self.inheritance.complete(plan, &self.store, &self.manifest).await
    }
}

#[async_trait]
impl Node for Assembler {
    async fn call(&self, call: Call) -> Result<Answer, CallError> {
        let is_leaving = self.is_leaving.load(Ordering::Relaxed);
        match call {
            Call::Probe(probe) => {
                if probe.is_leaving {
                    self.pulse.senior_leaves.notify_one();
                }
                let is_stuck = self.is_stuck();
                Ok(Answer::Health(wire::Health { is_stuck: is_stuck || is_leaving }))
            }
            Call::Assemble(_) if is_leaving => Err(CallError::Unable("it is leaving".into())),
            Call::Assemble(part) => {
                self.assemble(WindowId(part.window), part.shard).await.map(Answer::Assembled)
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
