//! Saves a shard's local files in the store, merges stored files, and lists them in a checkpoint.
//!
//! Files are merged in tiers: eight of one level and one range of keys make the next level, which is divided into
//! narrower ranges so that no file grows. A merge is therefore small whatever the table's size, and a lookup
//! tests at most seven files of each level. A day has about five levels.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use etg_core::{Look, Plan, WindowId};
use etg_lsm::{FileIndex, page_records};
use etg_rpc::protocol::CallError;
use etg_span::{Shard, TraceKey};
use etg_store::{KeyRange, SortedFile, Strata, TableCheckpoint};
use etg_table::IndexKind;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::followed::Followed;
use super::indexes::{Additions, File, Indexes, Place, RowsSaved};
use super::table_of;
use crate::Assembler;

const FILES_MERGED: usize = 8;
const FILE_BYTES_MAX: usize = 4 << 20;
const READS_AT_ONCE: usize = 16;
/// So many new files are being stored while the next is merged.
const WRITES_AT_ONCE: usize = 2;
/// No more inherited files than this are copied at once, however small they are.
const COPIES_AT_ONCE: usize = 32;

/// The making of one checkpoint.
pub struct Saver<'a> {
    pub assembler: &'a Assembler,
    pub indexes: &'a Indexes,
    pub shard: Shard,
    /// The newest window whose part is published.
    pub plan: &'a Plan,
    /// The plan that was the newest at the checkpoint before. What it needs is kept, so that its part and the
    /// later ones can be repaired.
    pub earlier: &'a Plan,
    /// The last saving of rows, up to the window of `plan`.
    pub rows: RowsSaved,
    /// The looks that were left after that window.
    pub looks: Vec<Look>,
    pub strata: Option<Strata>,
    pub followed: Followed,
}

impl Saver<'_> {
    /// Whether a checkpoint is due.
    pub fn is_due(&self) -> bool {
        let state = self.indexes.state.lock().unwrap();
        let local_bytes: usize = state
            .files
            .iter()
            .filter(|it| !is_stored(it))
            .map(|it| it.about.index.end as usize)
            .sum();
        let is_old = self.rows.at > state.checkpoint.saved_until;
        let is_new_sharding =
            state.checkpoint.below == WindowId(0) && table_of(self.plan).earlier_sharding.is_some();
        state.checkpoint.below <= self.plan.window
            && (is_new_sharding
                || is_old
                || local_bytes > FILES_MERGED * file_bytes(self.assembler))
    }

    /// Makes a checkpoint, or adopts the one that another assembler has made instead.
    pub async fn save(&self) -> Result<(), CallError> {
        let (previous, mut files, unknown_before, epoch, postings_from) = {
            let state = self.indexes.state.lock().unwrap();
            (
                state.checkpoint.clone(),
                state.files.clone(),
                state.unknown_before,
                state.epoch,
                state.postings_from,
            )
        };
        let pulls_from = Some(self.rows.pulls_from).filter(|_| self.rows.epoch == epoch);
        let sampled_records_from = self.earlier.sampled_records_from();
        let expired_from = table_of(self.earlier).expired_postings.kept_from();
        let mut next = TableCheckpoint {
            version: etg_core::Version::NEWEST,
            number: previous.number + 1,
            below: self.plan.window.next(),
            saved_until: self.plan.indexed_until,
            postings_from: expired_from
                .unwrap_or(self.earlier.first_plan_needed)
                .max(postings_from),
            records_from: table_of(self.earlier).records_from.max(previous.records_from),
            sampled_records_from: sampled_records_from.max(previous.sampled_records_from),
            rows_from: table_of(self.earlier).pending_from.max(previous.rows_from),
            pulls_from: pulls_from.unwrap_or_default().max(previous.pulls_from),
            unknown_before,
            looks: self.looks.clone(),
            strata: self.strata.clone(),
            followed: self.followed.encode(),
            files: Vec::new(),
        };
        files.retain(|it| {
            it.about.windows.start < next.below
                && it.about.windows.end > kept_from(&next, it.about.kind)
        });
        // Unlike postings, times are of no use once they have expired.
        files.retain(|it| {
            it.about.kind != IndexKind::Times
                || it.about.windows.end > self.earlier.first_plan_needed
        });
        let is_usable =
            |&window: &WindowId| self.rows.epoch == epoch && window < self.earlier.window;
        if let Some(window) = self.rows.rewritten_in.filter(is_usable) {
            files.retain(|it| it.about.kind != IndexKind::Rows || it.about.windows.end > window);
        }
        let (mut stored, unsaved): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|it| is_stored(it));
        let stored_before = stored.len();
        stored.extend(self.store(unsaved, next.number).await?);
        let merges_max = IndexKind::MERGED.len() + (stored.len() - stored_before) / 4;
        for group in self.groups(&stored, &next).into_iter().take(merges_max) {
            let SortedFile { keys, level, .. } = group[0].about;
            stored.retain(|file| !group.iter().any(|merged| Arc::ptr_eq(file, merged)));
            stored.extend(self.merge(&group, (keys, level + 1), next.number).await?);
        }
        next.files = stored.iter().map(|file| file.about.clone()).collect();
        if !self.indexes.folder.append(&previous, &next).await? {
            next = self.indexes.folder.newest().await?;
            // A table that has just taken its shard over may be behind the one that it replaces. It can adopt that one's
            // checkpoint once it has caught up. To go on from there now, it would have to copy every file.
            let last_saved = WindowId(next.below.0.saturating_sub(1));
            if last_saved > self.plan.window
                && self.assembler.store.plan(last_saved).await?.is_some()
            {
                return Ok(());
            }
            self.indexes.state.lock().unwrap().epoch += 1;
        }
        self.adopt(next, stored);
        Ok(())
    }

    /// What a standby does in place of [`Self::save`]: it adopts the newest checkpoint once it has got as far as that.
    pub async fn follow(&self) -> Result<(), CallError> {
        let (newest, known) = (
            self.indexes.folder.newest().await?,
            self.indexes.state.lock().unwrap().checkpoint.number,
        );
        if newest.number > known && newest.below <= self.plan.window.next() {
            self.indexes.state.lock().unwrap().epoch += 1;
            self.adopt(newest, Vec::new());
        }
        Ok(())
    }

    /// Makes `checkpoint` answer for its windows, if it is of any use. Some of its files may be among `known`.
    fn adopt(&self, checkpoint: TableCheckpoint, known: Vec<Arc<File>>) {
        let state = &mut *self.indexes.state.lock().unwrap();
        if !(state.stored_below.max(WindowId(1))..=self.plan.window.next())
            .contains(&checkpoint.below)
        {
            // It is damaged, or ahead of this table. The files that are in use stay so, for as long as they last.
            // No checkpoint may list them again, so they count as inherited, and are copied into the next.
            let (folder, below) = (&self.indexes.folder, state.stored_below);
            state.files.retain(|it| !is_stored(it) || it.about.kind != IndexKind::Rows);
            for file in state.files.iter_mut().filter(|it| is_stored(it)) {
                *file = File::new(file.about.clone(), Place::Inherited(folder.clone(), below));
            }
            // The log may have been trimmed behind the rows that it has saved, so those must stay listed.
            let rows = checkpoint.files.iter().filter(|it| it.kind == IndexKind::Rows);
            state.files.extend(rows.map(|it| File::new(it.clone(), Place::Stored)));
            state.checkpoint = checkpoint;
            return;
        }
        let known = BTreeMap::from_iter(
            known
                .iter()
                .chain(&state.files)
                .filter(|it| is_stored(it))
                .map(|it| ((it.about.written_for, it.about.checksum), it)),
        );
        let listed = checkpoint.files.iter().map(|about| {
            match known.get(&(about.written_for, about.checksum)) {
                Some(&file) if file.about == *about => file.clone(),
                _ => File::new(about.clone(), Place::Stored),
            }
        });
        let later = state.files.iter().filter(|it| {
            matches!(it.place, Place::Local(_)) && it.about.windows.start >= checkpoint.below
        });
        state.files = listed.chain(later.cloned()).collect();
        state.unknown_before = state.unknown_before.max(checkpoint.unknown_before);
        state.postings_from = checkpoint.postings_from;
        (state.stored_below, state.checkpoint) = (checkpoint.below, checkpoint);
    }

    /// Stores the `unsaved` files for the checkpoint of this `number`.
    ///
    /// After a change of the shards, hundreds of small files are inherited, and the log is not trimmed until all are copied. So
    /// as many of those are copied at once as would make two full files.
    async fn store(
        &self,
        unsaved: Vec<Arc<File>>,
        number: u64,
    ) -> Result<Vec<Arc<File>>, CallError> {
        let (batches, mut stored) = (self.batches(unsaved), Vec::new());
        let mut rest = &batches[..];
        while !rest.is_empty() {
            let mut bytes = 0;
            let fits = |batch: &&Vec<Arc<File>>| {
                bytes += batch[0].about.index.end as usize;
                matches!(batch[0].place, Place::Inherited(..))
                    && bytes <= 2 * file_bytes(self.assembler)
            };
            let count = rest.iter().take(COPIES_AT_ONCE).take_while(fits).count().max(1);
            let at_once = rest.split_off(..count).expect("it has so many");
            let merges = Vec::from_iter(
                at_once
                    .iter()
                    .map(|it| self.merge(it, (it[0].about.keys, it[0].about.level), number)),
            );
            stored.extend(try_join_all(merges).await?.into_iter().flatten());
        }
        Ok(stored)
    }

    /// Divides the files that are not stored yet into batches that are each merged into stored ones.
    fn batches(&self, mut files: Vec<Arc<File>>) -> Vec<Vec<Arc<File>>> {
        files.sort_by_key(|file| file.about.kind);
        let (mut batches, mut bytes) = (Vec::<Vec<Arc<File>>>::new(), 0);
        for file in files {
            let is_local = |it: &File| matches!(it.place, Place::Local(_));
            let fits = bytes < FILES_MERGED * file_bytes(self.assembler)
                && IndexKind::MERGED.contains(&file.about.kind);
            match batches.last_mut().filter(|it| {
                fits && it[0].about.kind == file.about.kind && is_local(&it[0]) && is_local(&file)
            }) {
                Some(batch) => batch.push(file.clone()),
                None => (_, bytes) = (batches.push(vec![file.clone()]), 0),
            }
            bytes += file.about.index.end as usize;
        }
        batches
    }

    /// The groups of stored files that are worth merging, records first. A file is deleted only once all of it has
    /// expired, so none is made that covers over half of the time for which its index is kept.
    fn groups(&self, stored: &[Arc<File>], next: &TableCheckpoint) -> Vec<Vec<Arc<File>>> {
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        for file in stored.iter().filter(|it| IndexKind::MERGED.contains(&it.about.kind)) {
            let SortedFile { kind, level, keys, .. } = file.about;
            // Times are never looked up, so they are merged only to have fewer files.
            if kind == IndexKind::Times
                && file.about.index.end as usize > file_bytes(self.assembler) / 4
            {
                continue;
            }
            alike.entry((std::cmp::Reverse(kind), level, keys)).or_default().push(file.clone());
        }
        let groups = alike.values().flat_map(|files| files.chunks_exact(FILES_MERGED));
        let is_short = |group: &&[Arc<File>]| {
            let (windows, kept) = (windows_of(group), kept_from(next, group[0].about.kind));
            2 * (windows.end.0 - windows.start.0) <= next.below.0 - kept.0
        };
        groups.filter(is_short).map(<[_]>::to_vec).collect()
    }

    /// Stores the values of `files`, which all lie in the range `keys`, as files of `level`.
    async fn merge(
        &self,
        files: &[Arc<File>],
        (keys, level): (KeyRange, u8),
        number: u64,
    ) -> Result<Vec<Arc<File>>, CallError> {
        let indexes =
            stream::iter(files).map(|file| self.indexes.index_of(file)).buffered(READS_AT_ONCE);
        let indexes: Vec<_> = indexes.boxed().try_collect().await?;
        let bytes: usize = indexes.iter().map(|index| index.pages_bytes() as usize).sum();
        let ranges = stream::iter(keys.split(bytes.div_ceil(file_bytes(self.assembler)) as u64));
        let merged = ranges.then(|keys| self.merge_range(files, &indexes, keys));
        let stored = merged.try_filter_map(|it| std::future::ready(Ok(it))).map_ok(
            |(about, bytes, index)| async move {
                let file =
                    File::new(SortedFile { written_for: number, level, ..about }, Place::Stored);
                self.indexes.keep_copy(&file, &bytes);
                self.indexes.folder.create(&file.about, bytes.into()).await?;
                self.indexes.keep_index(&file, Arc::new(index));
                Ok(file)
            },
        );
        stored.try_buffered(WRITES_AT_ONCE).boxed().try_collect().await
    }

    async fn merge_range(
        &self,
        files: &[Arc<File>],
        indexes: &[Arc<FileIndex>],
        keys: KeyRange,
    ) -> Result<Option<(SortedFile, Vec<u8>, FileIndex)>, CallError> {
        let ((first, last), kind, mut merged) =
            (keys.ends(), files[0].about.kind, Additions::default());
        let shares = files
            .iter()
            .zip(indexes)
            .map(|(file, index)| (file, index, index.pages_between(first, last)));
        let reads = Vec::from_iter(shares.filter(|it| !it.2.is_empty()).map(
            |(file, index, pages)| async move {
                Ok::<_, CallError>((
                    file,
                    index,
                    self.indexes.read(file, index.bytes_of(&pages)).await?,
                    pages,
                ))
            },
        ));
        let mut reads = stream::iter(reads).buffered(READS_AT_ONCE).boxed();
        while let Some((file, index, bytes, pages)) = reads.try_next().await? {
            // An inherited file has the keys of other shards too.
            let is_mixed = matches!(file.place, Place::Inherited(..));
            let is_wanted = |&(key, value): &(TraceKey, &[u8])| {
                (first..=last).contains(&key)
                    && (!is_mixed || kind.is_of_shard(key, value, self.shard, self.plan.shards))
            };
            for page in pages.clone() {
                let page = index
                    .page(page, pages.start, &bytes)
                    .ok_or_else(|| self.indexes.damaged(file))?;
                for (key, value) in page_records(page).filter(is_wanted) {
                    merged.push(key, |encoded| encoded.extend_from_slice(value));
                }
            }
        }
        // Two shards keep a late span whose shard is in doubt, and their files can meet again.
        if kind == IndexKind::LateSpans {
            merged.dedup();
        }
        tokio::task::yield_now().await;
        Ok(merged
            .take_file(kind, windows_of(files))
            .map(|(about, bytes, index)| (SortedFile { keys, ..about }, bytes, index)))
    }
}

/// The size at which a file is divided.
pub fn file_bytes(assembler: &Assembler) -> usize {
    (assembler.limits.set_bytes / 3).clamp(256, FILE_BYTES_MAX)
}

fn is_stored(file: &File) -> bool {
    matches!(file.place, Place::Stored)
}

fn kept_from(checkpoint: &TableCheckpoint, kind: IndexKind) -> WindowId {
    match kind {
        IndexKind::Postings | IndexKind::Times => checkpoint.postings_from,
        IndexKind::Records
        | IndexKind::LateSpans
        | IndexKind::ExportLimit
        | IndexKind::ExportClaims
        | IndexKind::RateBudgets
        | IndexKind::ExportBudget
        | IndexKind::TenantBudgets => checkpoint.records_from,
        IndexKind::SampledRecords => checkpoint.sampled_records_from,
        IndexKind::Rows | IndexKind::Triggers | IndexKind::Demand => checkpoint.rows_from,
    }
}

fn windows_of(files: &[Arc<File>]) -> Range<WindowId> {
    let windows = files.iter().map(|file| file.about.windows.clone());
    windows.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).expect("there is a file")
}
