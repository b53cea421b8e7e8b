//! Remembers which traces an exporter with a condition has chosen, by the windows that have output them.
//!
//! # Invariants
//!
//! 1. **Every choice before a checkpoint is in the store before that checkpoint is.** So whoever resumes there finds it.
//! 2. A choice depends only on the output and on earlier choices. So it does no harm to save one early, or twice.
//!
//! A late record [names](etg_core::TraceNotes::output_in) a window that has output its trace, so one group of windows settles whether
//! it follows. The groups that this process has read from their start are in memory as far as they fit, and need no request.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use etg_core::WindowId;
use etg_span::TraceKey;
use etg_store::{ExporterName, Share, Store, StoreError, WindowGroup};
use futures::future::try_join_all;
use tokio::sync::Mutex;

/// All shares of an export together keep so many keys in memory, which takes about 30 MB.
const KEYS_MAX: usize = 2 << 20;
const SWEEP_INTERVAL: Duration = Duration::from_secs(60);

type Keys = BTreeSet<TraceKey>;

pub struct Chosen {
    store: Store,
    /// The store is swept for all shares by the first.
    sweeps: bool,
    keys_max: usize,
    memory: Mutex<Memory>,
}

/// Whose folders in the store have the choices.
#[derive(Clone, Default, PartialEq)]
pub struct Folders {
    /// Each new choice goes into all of these.
    pub own: Vec<ExporterName>,
    /// These may have older ones.
    pub earlier: Vec<ExporterName>,
}

impl Folders {
    fn all(&self) -> impl Iterator<Item = &ExporterName> {
        self.own.iter().chain(&self.earlier)
    }
}

#[derive(Default)]
struct Memory {
    folders: Folders,
    groups: BTreeMap<WindowGroup, Group>,
    /// The sum of their keys, and one for each group.
    size: usize,
    /// The store has no key of the share in a later group than this that `groups` lack.
    stored_until: WindowGroup,
    unsaved: BTreeMap<WindowGroup, Keys>,
    swept_at: Option<Instant>,
    /// Below which group each folder is swept. It is locked during a sweep.
    swept_below: Arc<Mutex<Vec<WindowGroup>>>,
}

#[derive(Default)]
struct Group {
    keys: Keys,
    /// It has all that the store had.
    is_loaded: bool,
}

impl Memory {
    fn add(&mut self, group: WindowGroup, keys: impl IntoIterator<Item = TraceKey>) -> &mut Group {
        self.size += usize::from(!self.groups.contains_key(&group));
        let known = self.groups.entry(group).or_default();
        self.size += keys.into_iter().filter(|&it| known.keys.insert(it)).count();
        known
    }

    /// Forgets the oldest groups.
    fn shrink_to(&mut self, size_max: usize) {
        while self.size > size_max
            && let Some((group, Group { keys, .. })) = self.groups.pop_first()
        {
            self.size -= keys.len() + 1;
            self.stored_until = self.stored_until.max(group);
        }
    }
}

impl Chosen {
    pub fn new(store: &Store, exporter: &ExporterName, share: Share) -> Self {
        let keys_max = KEYS_MAX / share.count() as usize;
        let folders = Folders { own: vec![exporter.clone()], earlier: Vec::new() };
        Self {
            store: store.clone(),
            sweeps: Share::all(share.count()).next() == Some(share),
            keys_max,
            memory: Memory { folders, ..Memory::default() }.into(),
        }
    }

    /// Uses these `folders` in place of the exporter's own. Call this before [`Self::resume_at`].
    pub async fn keep_in(&self, folders: Folders) {
        self.memory.lock().await.folders = folders;
    }

    /// The reading goes on at `window`, and another process may have judged any part up to there.
    pub async fn resume_at(&self, window: WindowId) {
        let mut memory = self.memory.lock().await;
        memory.shrink_to(0);
        memory.stored_until = memory.stored_until.max(WindowGroup::of(window));
    }

    /// Notes that the traces with these `keys` are chosen in `window`.
    pub async fn add(&self, window: WindowId, keys: Keys) {
        let (mut memory, group) = (self.memory.lock().await, WindowGroup::of(window));
        if !keys.is_empty() {
            memory.unsaved.entry(group).or_default().extend(&keys);
            memory.add(group, keys);
            memory.shrink_to(self.keys_max);
        }
    }

    /// Those of the `asked` keys that were chosen in their window. Parts of earlier versions name no window, and then any counts.
    pub async fn find(&self, asked: Vec<(Option<WindowId>, TraceKey)>) -> Result<Keys, StoreError> {
        let (mut memory, mut found) = (self.memory.lock().await, Keys::new());
        let mut by_group = BTreeMap::<_, Vec<_>>::new();
        for (window, key) in asked {
            by_group.entry(window.map(WindowGroup::of)).or_default().push(key);
        }
        for (group, mut keys) in by_group {
            let mut groups = BTreeSet::from_iter(group);
            if group.is_none() {
                for folder in memory.folders.all() {
                    groups.extend(self.store.routed_groups(folder).await?);
                }
                groups.extend(memory.unsaved.keys());
            }
            for group in groups.into_iter().rev() {
                if keys.is_empty() {
                    break;
                }
                if group <= memory.stored_until
                    && !memory.groups.get(&group).is_some_and(|it| it.is_loaded)
                {
                    let reads = memory.folders.all().map(|it| self.store.routed(it, group));
                    let stored = try_join_all(reads).await?.into_iter().flatten();
                    let unsaved = memory.unsaved.get(&group).cloned().unwrap_or_default();
                    memory.shrink_to(self.keys_max);
                    memory.add(group, stored.chain(unsaved)).is_loaded = true;
                }
                let known = memory.groups.get(&group);
                found.extend(
                    keys.extract_if(.., |key| known.is_some_and(|it| it.keys.contains(key))),
                );
            }
        }
        Ok(found)
    }

    /// Saves all choices so far. Call this before saving a checkpoint.
    pub async fn save(&self) -> Result<(), StoreError> {
        let Memory { folders, unsaved, swept_at, swept_below, .. } = &mut *self.memory.lock().await;
        let is_sweep_due = self.sweeps
            && !unsaved.is_empty()
            && swept_at.is_none_or(|at| at.elapsed() > SWEEP_INTERVAL);
        while let Some(first) = unsaved.first_entry() {
            let writes =
                folders.own.iter().map(|it| self.store.add_routed(it, *first.key(), first.get()));
            try_join_all(writes).await?;
            first.remove();
        }
        if is_sweep_due && let Ok(mut swept_below) = swept_below.clone().try_lock_owned() {
            *swept_at = Some(Instant::now());
            let (store, folders) = (self.store.clone(), folders.clone());
            swept_below.resize(folders.all().count(), WindowGroup::default());
            // No trace waits for the sweep, and the next one deletes what this one has left.
            tokio::spawn(async move {
                for (folder, group) in folders.all().zip(swept_below.iter_mut()) {
                    *group = store.sweep_routed(folder, *group).await.unwrap_or(*group);
                }
            });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_choice_is_found_in_memory_after_it_has_left_that_and_by_another_process() {
        let (store, exporter) = (Store::in_memory(), ExporterName::Otlp("a".into()));
        let new = || Chosen { keys_max: 20, ..Chosen::new(&store, &exporter, Share::WHOLE) };
        let (first, second) = (new(), new());
        let even = Keys::from_iter((0..300).step_by(2).map(TraceKey));
        let all = |is_named: bool| {
            Vec::from_iter((0..300).map(|it| (is_named.then_some(WindowId(it)), TraceKey(it))))
        };
        for &key in &even {
            first.add(WindowId(key.0), [key].into()).await;
            if key.0 == 100 {
                first.save().await.unwrap();
            }
        }
        assert!(first.memory.lock().await.size <= 20);
        for is_named in [true, false] {
            assert_eq!(first.find(all(is_named)).await.unwrap(), even);
        }
        first.save().await.unwrap();
        second.resume_at(WindowId(299)).await;
        for is_named in [true, false] {
            assert_eq!(second.find(all(is_named)).await.unwrap(), even);
        }
    }
}
