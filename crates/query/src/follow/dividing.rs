//! Divides the indexing of a burst among the processes that have `--divide-indexing`.
//!
//! Three quarters of the work is to turn a part's spans into rows and terms. That does not depend on the rest of the index, and
//! its result is an eighth of the part's size. So one process does it, and passes the result on through the store. Every
//! process appends all results to an index of its own, and so answers for all traces.
//!
//! The processes do not know of each other. Each claims the next part whenever it has a free thread, by creating an object,
//! so a slow one claims less and a lost one nothing. Whoever finds a part claimed waits for the result. If that is overdue,
//! the part is claimed a second time, and after that everyone indexes it alone. A lost process thus costs one such wait.
//! `journal/dividing-the-indexing.md` has the numbers.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use etg_core::PartSummary;
use etg_span::Shard;
use etg_store::{PartIndexName, StoredPlan};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::follower::Follower;
use super::work::Job;
use crate::index::{Indexer, Stretch, VERSION};

const POLL_INTERVAL: Duration = Duration::from_millis(60);
/// A result is overdue after this time, and a second more for each so many bytes of its part. If this process's own
/// parts take over half as long, it waits twice as long as they take, or overloaded processes would all do all the work.
const PATIENCE_MIN: Duration = Duration::from_millis(1_500);
const BYTES_PER_SECOND_MIN: f64 = 8e6;
/// Results stay in the store for so long, for processes that are behind.
const KEPT_TIME: Duration = Duration::from_secs(60);
/// No page yields nearly so many stretches. The threads that index must not wait for a part's further pages to be handed out.
const YIELDS_MAX: usize = 256;
/// About the memory of a part that is open.
const PART_BYTES: usize = 8_000_000;

#[derive(derive_more::Deref)]
pub struct Division<'a, 'b> {
    #[deref(forward)]
    follower: &'b Follower<'a>,
    /// One for each part that this process is claiming or indexing.
    turns: Semaphore,
    /// In KiB, for the rows that wait for the writer.
    room: Arc<Semaphore>,
    room_kib: u64,
    published: Mutex<VecDeque<(Instant, PartIndexName)>>,
    pace: Mutex<Pace>,
}

/// How long this process takes to index a part.
#[derive(Default)]
struct Pace {
    /// When each part was begun that it is indexing, oldest first.
    begun: Vec<Instant>,
    last: Duration,
}

impl Pace {
    fn time_per_part(&self) -> Duration {
        self.begun.first().map_or(self.last, |it| it.elapsed().max(self.last))
    }

    fn finish(&mut self, began: Instant) {
        self.begun.retain(|&it| it != began);
        self.last = began.elapsed();
    }
}

impl<'a, 'b> Division<'a, 'b> {
    pub fn new(follower: &'b Follower<'a>) -> Self {
        let limits = follower.index.common.limits;
        let room_kib = limits.pages_bytes as u64 >> 10;
        let (turns, room) = (
            Semaphore::new((limits.pages_bytes / PART_BYTES).clamp(1, limits.threads)),
            Semaphore::new(room_kib as usize).into(),
        );
        Self {
            follower,
            turns,
            room,
            room_kib,
            published: Mutex::default(),
            pace: Mutex::default(),
        }
    }

    /// Waits for the memory that the rows of a `part` take. It is `None` for a part that must be read page by page.
    pub fn room_for(&self, part: &PartSummary) -> Option<OwnedSemaphorePermit> {
        /// For a row's brief, and for the thread that waits for a part.
        const TRACE_BYTES: u64 = 160;
        const THREAD_BYTES: u64 = 1 << 20;
        let traces = part.output.traces + part.output.sampled_traces + part.output.late_records;
        let kib = (part.bytes / 4 + TRACE_BYTES * traces).max(THREAD_BYTES) >> 10;
        let acquire =
            || self.app.runtime.block_on(self.room.clone().acquire_many_owned(kib as u32));
        (kib <= self.room_kib).then(acquire)?.ok()
    }

    /// Passes the rows of a `part` to `deliver`, whoever has made them.
    pub fn obtain(
        &self,
        plan: &Arc<StoredPlan>,
        part: &PartSummary,
        jobs: &SyncSender<Job>,
        deliver: impl FnOnce(Vec<Stretch>),
    ) -> Result<()> {
        let PartSummary { window, shard, digest, bytes, .. } = *part;
        let family = self.index.family as u8;
        let name =
            format!("{VERSION:x}-{family}-{shard}-{:x}-{bytes:x}", digest ^ plan.text_hash());
        let (name, store, runtime) =
            (PartIndexName { window, name }, &self.source.store, &self.app.runtime);
        let patience = PATIENCE_MIN + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN);
        let mut turn = runtime.block_on(self.turns.acquire())?;
        for round in 0..PartIndexName::ROUNDS {
            self.stop.check()?;
            // A store that cannot be written leaves each process to itself.
            if runtime
                .block_on(store.claim_part_index(&name, round, fastrand::u64(..)))
                .unwrap_or(true)
            {
                break;
            }
            drop(turn);
            if let Some(stretches) = self.await_result(&name, patience)? {
                stretches.iter().for_each(|it| self.index.common.add_groups(&it.chunk.groups));
                self.app.parts_from_others.fetch_add(1, Relaxed);
                deliver(stretches);
                return Ok(());
            }
            turn = runtime.block_on(self.turns.acquire())?;
        }
        let began = Instant::now();
        self.pace.lock().unwrap().begun.push(began);
        let stretches = self.index(plan, shard, jobs);
        self.pace.lock().unwrap().finish(began);
        let stretches = stretches?;
        let encoded = postcard::to_stdvec(&stretches)?;
        deliver(stretches);
        // If this fails, the others index the part when their patience ends.
        _ = runtime.block_on(store.write_part_index(&name, zstd::bulk::compress(&encoded, 1)?));
        drop(turn);
        self.published.lock().unwrap().push_back((Instant::now(), name));
        Ok(())
    }

    fn await_result(
        &self,
        name: &PartIndexName,
        patience: Duration,
    ) -> Result<Option<Vec<Stretch>>> {
        let began = Instant::now();
        loop {
            let is_overdue =
                began.elapsed() > patience.max(2 * self.pace.lock().unwrap().time_per_part());
            if let Ok(Some(bytes)) = self.app.runtime.block_on(self.source.store.part_index(name)) {
                let encoded = zstd::decode_all(&bytes[..]).ok();
                return Ok(encoded.and_then(|it| postcard::from_bytes(&it).ok()));
            } else if is_overdue {
                return Ok(None);
            }
            self.stop.sleep(POLL_INTERVAL)?;
        }
    }

    fn index(
        &self,
        plan: &Arc<StoredPlan>,
        shard: u32,
        jobs: &SyncSender<Job>,
    ) -> Result<Vec<Stretch>> {
        let (store, index, shard) = (
            &self.source.store,
            self.index,
            Shard::new(shard, plan.shards).context("no such shard")?,
        );
        let part = self.app.runtime.block_on(store.open_part(
            plan.clone(),
            shard,
            index.family.sections(),
        ))?;
        let (mut part, mut pages) = (part.context("a part has just been deleted")?, Vec::new());
        part.for_each_shared_frame(|hash, frame| index.keep_frames([(hash, frame)].into_iter()))?;
        while let Some(page) = part.next_page()? {
            let (sender, yields) = mpsc::sync_channel(YIELDS_MAX);
            pages.push((page.section, yields));
            let skipped = page.begins_section.then_some(0);
            jobs.send(self.job(page, skipped, sender)).or_else(|_| self.stop.check())?;
        }
        let (mut joiner, mut stretches) = (Indexer::new(&index.common), Vec::new());
        for (section, yields) in pages {
            while let Some(next) = yields.recv()?? {
                stretches.extend(joiner.stretch_of(plan, section, next));
            }
        }
        Ok(stretches)
    }

    /// Deletes the results that this process has published long enough ago.
    pub fn tidy(&self) -> Result<()> {
        let next = || self.published.lock().unwrap().pop_front_if(|it| it.0.elapsed() > KEPT_TIME);
        let old = Vec::from_iter(std::iter::from_fn(next).map(|it| it.1));
        if !old.is_empty() {
            self.app.runtime.block_on(self.source.store.delete_part_indexes(&old))?;
        }
        Ok(())
    }
}
