//! The [`Index`]: its current snapshot, which requests clone and all other threads change.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, Weak};

use etg_core::WindowId;
use foldhash::HashMap;

use super::build::common::Common;
use super::folder::Folder;
use super::reader::Reader;
use super::snapshot::Snapshot;
use super::storage::chain::{Boundary, Link};
use super::storage::segment::{Backend, Body, Damaged, Segment};

/// An index that this process alone uses.
pub struct Index {
    pub folder: Folder,
    pub common: Common,
    pub(super) state: Mutex<State>,
    /// Signals that the list of segments has changed.
    pub(super) changed: Condvar,
    /// Where the chain in the store ended when this index last took it over or extended it.
    pub(super) shared_end: Mutex<Option<Boundary>>,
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
    pub(super) fn new(folder: Folder, common: Common, snapshot: Snapshot) -> Self {
        common.set_groups(snapshot.groups.keys().copied());
        let (merging, changed, is_discarded, damaged) = Default::default();
        let shared = snapshot.segments.iter().take_while(|it| it.is_shared.load(Relaxed));
        let shared_end = shared.last().map(|it| it.head.link.to).into();
        let state = State { snapshot: snapshot.into(), merging, retired: Vec::new() }.into();
        Self { folder, common, state, changed, shared_end, is_discarded, damaged }
    }

    pub fn snapshot(&self) -> Arc<Snapshot> {
        self.state.lock().unwrap().snapshot.clone()
    }

    pub fn backend(&self) -> Arc<Backend> {
        self.state.lock().unwrap().snapshot.backend.clone()
    }

    pub fn reader(&self) -> Reader {
        Reader::new(self.snapshot())
    }

    /// Applies `change` at once for all later readers. The snapshot is copied only if someone still reads it.
    pub(super) fn update<T>(&self, change: impl FnOnce(&mut Snapshot) -> T) -> T {
        let result = change(Arc::make_mut(&mut self.state.lock().unwrap().snapshot));
        self.changed.notify_all();
        result
    }

    /// Learns that the store has deleted the traces without an error of all windows `below` this one.
    pub fn expire_sampled(&self, below: WindowId) {
        if self.snapshot().sampled_low_watermark < below {
            self.update(|it| it.sampled_low_watermark = below);
        }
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
        *self.damaged.lock().unwrap()
    }

    /// Asks for the index to be opened again, which checks it against the store.
    pub fn discard(&self) {
        self.is_discarded.store(true, Relaxed);
    }

    pub fn is_discarded(&self) -> bool {
        self.is_discarded.load(Relaxed) || self.folder.is_deleted()
    }
}
