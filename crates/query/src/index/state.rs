//! The [`Index`]: its current snapshot, which requests clone and all other threads change.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, Weak};

use etg_span::TraceId;
use etg_store::Checkpoint;
use foldhash::HashMap;

use super::build::common::Common;
use super::folder::Folder;
use super::moves::Moves;
use super::reader::Reader;
use super::snapshot::Snapshot;
use super::storage::chain::{Boundary, Link};
use super::storage::family::Family;
use super::storage::segment::{Backend, Body, Damaged, Segment, own_bytes};

/// One family of an index that this process alone uses.
pub struct Index {
    pub family: Family,
    /// The family of error traces has the other here, and stands for both towards requests.
    pub sampled: Option<Box<Index>>,
    pub folder: Arc<Folder>,
    pub common: Common,
    pub(super) state: Mutex<State>,
    /// Signals that the list of segments has changed.
    pub(super) changed: Condvar,
    /// Where the chain in the store ended when this index last took it over or extended it.
    pub(super) shared_end: Mutex<Option<Boundary>>,
    pub(super) moves: Mutex<Moves>,
    is_discarded: AtomicBool,
    damaged: Mutex<Option<Link>>,
}

pub(super) struct State {
    pub snapshot: Arc<Snapshot>,
    /// The numbers of the segments that are being merged, each with whether the result is to be finished.
    pub merging: HashMap<u64, bool>,
    /// The segments that have left the index. Their files take room for as long as a request reads them.
    pub retired: Vec<Weak<Segment>>,
}

impl Index {
    pub(super) fn new(
        family: Family,
        folder: Arc<Folder>,
        common: Common,
        snapshot: Snapshot,
    ) -> Self {
        common.set_groups(&snapshot.groups);
        let (merging, changed, is_discarded, damaged) = Default::default();
        let shared = snapshot.segments.iter().take_while(|it| it.is_shared.load(Relaxed));
        let shared_end = shared.last().map(|it| it.head.link.to).into();
        let state = State { snapshot: snapshot.into(), merging, retired: Vec::new() }.into();
        Self {
            family,
            sampled: None,
            folder,
            common,
            state,
            changed,
            shared_end,
            moves: Mutex::default(),
            is_discarded,
            damaged,
        }
    }

    pub fn snapshot(&self) -> Arc<Snapshot> {
        self.state.lock().unwrap().snapshot.clone()
    }

    pub fn backend(&self) -> Arc<Backend> {
        self.state.lock().unwrap().snapshot.backend.clone()
    }

    pub fn reader(&self) -> Reader {
        // In this order, a sampled trace that has just failed cannot be missing from both.
        Reader::new(match &self.sampled {
            Some(sampled) => Snapshot::joined(sampled.snapshot(), self.snapshot()),
            None => self.snapshot(),
        })
    }

    /// As [`Moves::since`], for the error traces, and for the sampled ones if a list `has_sampled`. Those come last, as a trace
    /// that is among both was sampled first.
    pub fn moved_since(
        &self,
        micros: u64,
        has_sampled: bool,
        earlier: &mut HashMap<TraceId, i64>,
    ) -> bool {
        let has_all_errors = self.moves.lock().unwrap().since(micros, earlier);
        let sampled = self.sampled.as_ref().filter(|_| has_sampled);
        sampled.is_none_or(|it| it.moved_since(micros, false, earlier)) && has_all_errors
    }

    /// See [`Moves::replaced_beyond`].
    pub fn replaced_beyond(&self, seen: Checkpoint, earlier: &mut HashMap<TraceId, i64>) {
        self.moves.lock().unwrap().replaced_beyond(seen, earlier);
    }

    /// Applies `change` at once for all later readers. The snapshot is copied only if someone still reads it.
    pub(super) fn update<T>(&self, change: impl FnOnce(&mut Snapshot) -> T) -> T {
        let result = change(Arc::make_mut(&mut self.state.lock().unwrap().snapshot));
        self.changed.notify_all();
        result
    }

    /// Keeps some compressed `frames` of the newest output, by their hashes, for when the store is down.
    pub fn keep_frames(&self, frames: impl Iterator<Item = (u64, impl AsRef<[u8]>)>) {
        self.backend().recent[self.family as usize].keep(frames);
    }

    /// The family's share of the disk. Error traces get what the sampled ones leave, which is at least half.
    pub(super) fn disk_bytes(&self) -> u64 {
        let taken = self.sampled.as_ref().map_or(0, |it| 2 * own_bytes(&it.snapshot().segments));
        let all = self.common.limits.disk_bytes;
        all - taken.min(all / 2)
    }

    /// Deletes the files of `segments`, which have left the index.
    pub(super) fn retire(&self, segments: &[Arc<Segment>]) {
        for segment in segments.iter().filter(|it| matches!(it.body(), Body::File(_))) {
            self.folder.remove(segment.head.link);
            let retired = &mut self.state.lock().unwrap().retired;
            retired.retain(|it| it.strong_count() > 0);
            retired.push(Arc::downgrade(segment));
        }
    }

    /// The room that those still take.
    pub(super) fn retired_bytes(&self) -> u64 {
        self.state.lock().unwrap().retired.iter().filter_map(Weak::upgrade).map(|it| it.bytes).sum()
    }

    /// Discards the index if `error` shows that one of its segments is damaged.
    pub fn discard_if_damaged(&self, error: &anyhow::Error) {
        if let Some(&Damaged(link)) = error.downcast_ref() {
            *self.damaged.lock().unwrap() = Some(link);
            self.discard();
        }
    }

    /// The segment that must not be used when the index is opened again.
    pub fn damaged(&self) -> Option<Link> {
        self.damaged.lock().unwrap().or_else(|| self.sampled.as_ref()?.damaged())
    }

    /// Asks for the index to be opened again, which checks it against the store.
    pub fn discard(&self) {
        self.is_discarded.store(true, Relaxed);
    }

    pub fn is_discarded(&self) -> bool {
        self.is_discarded.load(Relaxed)
            || self.folder.is_deleted()
            || self.sampled.as_ref().is_some_and(|it| it.is_discarded())
    }
}
