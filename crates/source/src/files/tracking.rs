//! Keeps one node's knowledge of the files in step with the folder and with the store.

use std::collections::BTreeSet;
use std::io;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use etg_core::{FileChain, FileId, FileMap, Sample, StreamPlan, Usage};
use etg_span::Format;
use tokio::time::Instant;

use super::absence::Absences;
use super::content::{has_all, sample};
use super::copies::CopyWatch;
use super::listing::{Listing, Scope, changing};
use super::locating::{Located, Locations, Search, Sightings};
use super::naming::{Naming, in_transit, rank_in};
use super::revising::Revising;
use super::view::View;
use crate::source::{Change, SourceError};
use crate::stream_file::tail;
use crate::syncing::Synced;

/// The plan says whether a missing file is needed. It is fetched when one goes missing, and again after this long.
const PLAN_AGE_MAX: Duration = Duration::from_secs(5);

/// Where the [`FileMap`] is kept: the store.
#[async_trait]
pub trait Catalog: Send + Sync {
    /// The newest map, unless its revision is `known` or lower.
    async fn newest(&self, known: u64) -> Result<Option<FileMap>, SourceError>;

    /// Stores `map`, unless its revision is taken.
    async fn propose(&self, map: &FileMap) -> Result<(), SourceError>;

    /// The streams in the newest plan, if there is one.
    async fn planned(&self) -> Result<Vec<StreamPlan>, SourceError>;
}

/// What a store says of its files.
#[derive(Clone, Default)]
pub struct FileSet {
    /// The streams with which it was made.
    pub names: Vec<String>,
    /// Which files are read.
    pub naming: Naming,
    /// How they are encoded.
    pub format: Format,
    /// Whether the reach is in time.
    pub is_timed: bool,
    /// Without this, each stream is the file that has its name.
    pub catalog: Option<Arc<dyn Catalog>>,
}

impl FileSet {
    /// The map before any rotation. A store that was made before any file matched has a stream with the pattern's name, and no file.
    fn first_map(&self) -> FileMap {
        match self.naming.pattern().filter(|&it| self.names == [it]) {
            Some(name) => {
                let streams = vec![FileChain { name: name.into(), extents: Vec::new() }];
                FileMap { streams, ..FileMap::default() }
            }
            None => FileMap::of_names(&self.names),
        }
    }
}

/// Why the folder is looked at.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// To find the files of the stored map.
    Read,
    /// To follow rotations, and to store them.
    Follow,
    /// To see what a cluster would make of the folder, without storing that.
    Preview,
    /// To make this the folder whose rotations are followed. It fails unless the folder fits the store.
    Adopt {
        /// Whether the outcome is stored.
        stores: bool,
    },
}

/// Why a look has failed.
#[derive(Debug, thiserror::Error)]
pub enum LookError {
    /// If this is [`changing`], a further look may succeed.
    #[error(transparent)]
    Folder(#[from] io::Error),
    #[error(transparent)]
    Source(#[from] SourceError),
}

pub struct Tracker {
    folder: PathBuf,
    set: FileSet,
    follow: bool,
    /// The streams' names that no listing of the folder would show, with their `.done` files.
    named: Vec<String>,
    /// The newest map that is known, which has revision 0 until one is stored.
    stored: FileMap,
    planned: Option<Vec<StreamPlan>>,
    /// When that was fetched, unless a file has gone missing since.
    planned_at: Option<Instant>,
    /// The last bytes that this node has seen of each open file.
    seen: Sightings,
    copies: CopyWatch,
    absences: Absences,
    /// What the last look has found.
    last: Option<(Listing, Locations)>,
    /// The revision, and its files that the last look has not found.
    lost: (u64, BTreeSet<FileId>),
}

impl Tracker {
    pub fn new(folder: &Path, set: FileSet, follow: bool) -> Self {
        // The names come from the store, whose writers must not choose what else is read.
        let is_within = |name: &&String| {
            Path::new(name).components().all(|it| matches!(it, Component::Normal(_)))
        };
        let named = set
            .names
            .iter()
            .filter(is_within)
            .filter(|it| it.contains('/') || !set.naming.matches(it));
        let has_fixed_names = follow && set.naming.pattern().is_none();
        let lasting = if has_fixed_names { set.names.clone() } else { Vec::new() };
        Self {
            folder: folder.into(),
            named: named.flat_map(|it| [it.clone(), format!("{it}.done")]).collect(),
            stored: set.first_map(),
            set,
            follow,
            planned: None,
            planned_at: None,
            seen: Sightings::new(),
            copies: CopyWatch::default(),
            absences: Absences::new(lasting),
            last: None,
            lost: Default::default(),
        }
    }

    /// Looks at the folder once. It fails with [`changing`] if it must look again. The store is asked only if something has changed,
    /// or if the map is `in_doubt`.
    pub async fn look(&mut self, purpose: Purpose, in_doubt: bool) -> Result<View, LookError> {
        let mut listing = self.list()?;
        let has_changed = self.last.as_ref().is_none_or(|it| !it.0.has_same_files(&listing));
        let is_plan_due = purpose == Purpose::Follow
            && self.set.is_timed
            && self.stored.folder_inode == listing.folder_inode
            && !self.lost.1.is_empty()
            && self.planned_at.is_none_or(|it| it.elapsed() >= PLAN_AGE_MAX);
        if (has_changed || in_doubt || is_plan_due) && self.set.catalog.is_some() {
            self.fetch(purpose, is_plan_due || self.planned.is_none()).await?;
            listing = self.list()?;
        }
        let (mut view, mut is_revised) = self.view(listing, purpose)?;
        let stores = matches!(purpose, Purpose::Follow | Purpose::Adopt { stores: true });
        if is_revised && stores {
            self.fetch(purpose, true).await?;
            (view, is_revised) = self.view(self.list()?, purpose)?;
        }
        if is_revised && stores {
            view.map.revision += 1;
            self.store(&view).await?;
            if self.stored != view.map {
                return Err(changing().into());
            }
        }
        if purpose == Purpose::Follow
            && view.is_home
            && self.set.is_timed
            && !view.awaits_truncation
        {
            self.note_last_bytes(&view)?;
        }
        Ok(view)
    }

    fn list(&self) -> io::Result<Listing> {
        // With a reach in time a copy may have any name. Otherwise other files are none of our business.
        let inodes = self.stored.files.values().filter_map(|it| Some(it.inode?.number));
        let inodes = (!self.set.is_timed || self.set.catalog.is_none()).then(|| inodes.collect());
        Listing::of(&self.folder, &Scope { naming: &self.set.naming, named: &self.named, inodes })
    }

    async fn fetch(&mut self, purpose: Purpose, with_plan: bool) -> Result<(), SourceError> {
        let Some(catalog) = &self.set.catalog else { return Ok(()) };
        // The plan comes first, so that the map has all its offsets.
        if with_plan {
            self.planned = Some(match catalog.planned().await {
                // The tools that deal with damaged plans must still find the files.
                Err(_) if purpose != Purpose::Follow => Vec::new(),
                planned => planned?,
            });
            self.planned_at = Some(Instant::now());
        }
        if let Some(map) = catalog.newest(self.stored.revision).await? {
            self.stored = map;
        }
        Ok(())
    }

    async fn store(&mut self, view: &View) -> Result<(), SourceError> {
        let closed = view.found.files.iter().filter(|(id, _)| {
            let usage = view.map.files[id].usage;
            matches!(usage, Usage::ReadUntil(_))
                && self.stored.files.get(id).is_none_or(|it| it.usage != usage)
        });
        let sync = async |it: &Located| {
            Synced::default().up_to(&it.entry.path, it.entry.later_length).await
        };
        futures::future::join_all(Vec::from_iter(closed.map(|it| sync(it.1)))).await;
        self.set
            .catalog
            .as_ref()
            .expect("only a catalog's map is revised")
            .propose(&view.map)
            .await?;
        self.fetch(Purpose::Follow, false).await
    }

    /// Finds the files in `listing`, and returns them with their map.
    fn locate(
        &mut self,
        listing: &Listing,
        purpose: Purpose,
        is_home: bool,
    ) -> Result<(FileMap, Locations), LookError> {
        let has_rotated = self.stored.has_rotated(self.set.names.len());
        if !is_home && has_rotated && purpose == Purpose::Follow {
            return Err(SourceError::from(Change::RotatedCopy).into());
        }
        // A copy that is behind lacks samples, and is still the same file.
        let is_by_name =
            !is_home && !has_rotated && matches!(purpose, Purpose::Read | Purpose::Follow);
        let (map, sightings) = match is_by_name {
            true => (self.set.first_map(), Sightings::new()),
            false => (self.stored.clone(), self.sightings()),
        };
        let (nothing, may_lose_files) =
            (Locations::default(), is_home && self.set.is_timed && self.follow);
        let earlier = self.last.as_ref().map_or(&nothing, |it| &it.1);
        let found =
            Search { map: &map, listing, sightings: &sightings, earlier, is_home, may_lose_files }
                .run()?;
        self.last = Some((listing.clone(), found.clone()));
        // A file is lost only if two looks agree, as it may have been renamed or copied since the listing.
        let lost = map
            .files
            .iter()
            .filter(|(id, it)| it.usage == Usage::Open && !found.files.contains_key(id));
        let lost = (map.revision, BTreeSet::from_iter(lost.map(|it| *it.0)));
        // Only collectors that follow the files could end a wait.
        self.absences.note(lost.1.iter().copied().filter(|_| self.follow));
        if std::mem::replace(&mut self.lost, lost) != self.lost
            && !self.lost.1.is_empty()
            && is_home
        {
            self.planned_at = None;
            return Err(changing().into());
        }
        Ok((map, found))
    }

    /// What `listing` means, and whether its map differs from the stored one.
    fn view(&mut self, listing: Listing, purpose: Purpose) -> Result<(View, bool), LookError> {
        let is_home = self.stored.revision > 0 && self.stored.folder_inode == listing.folder_inode;
        let (map, found) = self.locate(&listing, purpose, is_home)?;
        let FileSet { names, naming, format, is_timed, catalog } = &self.set;
        let revises = match purpose {
            Purpose::Read => false,
            Purpose::Follow => is_home,
            // Another folder that lacks some files is the wrong one, or has only a share of the streams.
            Purpose::Preview => catalog.is_some() && (is_home || self.lost.1.is_empty()),
            Purpose::Adopt { .. } => catalog.is_some(),
        };
        let mut next = Revising {
            naming,
            format: *format,
            listing: &listing,
            planned: self.planned.as_deref().unwrap_or_default(),
            is_timed: *is_timed,
            absences: &self.absences,
            map: FileMap { folder_inode: listing.folder_inode, ..map },
            found,
            has_changed: revises && !is_home,
            awaited: Vec::new(),
            awaits_truncation: false,
        };
        let is_adopting = matches!(purpose, Purpose::Adopt { .. });
        let may_be_gone = is_home && (self.follow || self.stored.has_rotated(names.len()));
        if is_adopting && let Some(name) = missing_stream(&next, may_be_gone) {
            return Err(SourceError::from(Change::MissingFile(name)).into());
        }
        if revises {
            next.note_known_files()?;
            let rewriting = next.check_none_is_rewritten()?;
            let followed = rewriting.and(match is_timed {
                true => next.follow_in_time(&mut self.copies).map(Ok)?,
                false => next.follow_in_lines()?,
            });
            if purpose != Purpose::Preview {
                followed.map_err(SourceError::from)?;
            }
            if is_adopting {
                check_fits(&self.stored, &next, self.follow).map_err(SourceError::from)?;
            }
            if next.has_changed {
                next.forget_gone_files();
            }
        }
        let Revising { map, found, has_changed, awaited, awaits_truncation, .. } = next;
        // While a copy is fresh, its original may have bytes that are about to be lost, of which no sample may be stored.
        let is_revised = has_changed && !(awaits_truncation && is_home);
        let stored_open = self.stored.streams.iter().filter_map(|it| Some(it.open_extent()?.1));
        let stored_open = stored_open.map(|id| (id, self.stored.files[&id].clone())).collect();
        Ok((
            View { map, found, listing, is_home, stored_open, awaited, awaits_truncation },
            is_revised,
        ))
    }

    /// What this node has seen of the open files, and what the cursors of the newest plan say of them.
    fn sightings(&self) -> Sightings {
        let (mut sightings, planned) =
            (Sightings::new(), self.planned.as_deref().unwrap_or_default());
        for (stream, chain) in self.stored.chains() {
            let Some((extent, id)) = chain.open_extent() else { continue };
            // No end is reported here before a file has samples. So an earlier cursor is from a copy on another machine, which is ahead.
            let is_sampled = !self.stored.files[&id].samples.is_empty();
            let cursor = planned.get(stream.index()).map(|it| it.indexed).filter(|_| is_sampled);
            let at_cursor =
                cursor.filter(|it| it.check != 0 && it.offset > extent.offset).map(|it| Sample {
                    bytes: tail(extent.start, extent.byte_at(it.offset)),
                    checksum: it.check,
                });
            let seen = self.seen.get(&id).into_iter().flatten().cloned();
            sightings.insert(id, at_cursor.into_iter().chain(seen).collect());
        }
        sightings
    }

    fn note_last_bytes(&mut self, view: &View) -> io::Result<()> {
        let mut earlier = std::mem::take(&mut self.seen);
        for (extent, id) in view.map.streams.iter().filter_map(|it| it.open_extent()) {
            let Some(Located { entry, is_intact }) = view.found.files.get(&id) else { continue };
            let (bytes, mut seen) =
                (tail(extent.start, entry.length), earlier.remove(&id).unwrap_or_default());
            seen.retain(|_| *is_intact);
            if !bytes.is_empty() && seen.first().is_none_or(|it| it.bytes != bytes) {
                let (file, _) = entry.open()?;
                // If the file was truncated just now, the earlier sample is the one that its copy has.
                let last = sample(&file, bytes)?;
                if has_all(&file, &seen)? && has_all(&file, &view.map.files[&id].samples)? {
                    seen = last.map_or(seen, |it| vec![it]);
                }
            }
            self.seen.insert(id, seen);
        }
        Ok(())
    }
}

/// A stream whose file is not in the folder, and must be. With a reach in time it `may_be_gone` from its own folder.
fn missing_stream(next: &Revising, may_be_gone: bool) -> Option<String> {
    let missing = next.map.streams.iter().find(|chain| {
        let Some((_, id)) = chain.open_extent() else { return false };
        match next.found.files.get(&id) {
            Some(Located { entry, .. }) => {
                !next.is_timed
                    && rank_in(&chain.name, &entry.name).is_none()
                    && in_transit(&entry.name) != Some(&chain.name)
            }
            None => !(next.is_timed && may_be_gone),
        }
    });
    missing.map(|it| it.name.clone())
}

/// Fails if a run has found a file that it may not take in. Only one that will `follow` the files takes in any.
fn check_fits(before: &FileMap, next: &Revising, follow: bool) -> Result<(), Change> {
    let empty = next.map.empty_names.difference(&before.empty_names).next();
    let is_new = |(id, file): &(&FileId, &etg_core::KnownFile)| {
        !follow
            && !before.files.contains_key(id)
            && matches!(file.usage, Usage::Open | Usage::ReadUntil(_))
    };
    match (empty, next.map.files.iter().find(is_new)) {
        (Some(name), _) => Err(Change::NewFile(name.clone())),
        (_, Some((_, file))) => Err(Change::Unfollowed(file.name.clone())),
        _ => Ok(()),
    }
}
