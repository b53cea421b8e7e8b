//! Keeps one node's knowledge of the files in step with the folder and with the store.

use std::collections::BTreeSet;
use std::io;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use etg_core::{FileChain, FileId, FileMap, KnownFile, StreamState, Usage};
use etg_span::Format;
use tokio::time::Instant;

use super::account::{Account, Timers};
use super::ending::Names;
use super::facts::{Examiner, Finding};
use super::following::Query;
use super::listing::{Listing, Scope, changing};
use super::naming::{Naming, in_transit, rank_in};
use super::recognising::{Depth, Found, Holder, Search};
use super::view::View;
use crate::source::{Change, SourceError};

/// Where the [`FileMap`] is kept: the store.
#[async_trait]
pub trait Catalog: Send + Sync {
    /// The newest map, unless its revision is `known` or lower.
    async fn newest(&self, known: u64) -> Result<Option<FileMap>, SourceError>;

    /// Stores `map`, unless its revision is taken. Only the command that makes a store does so, as the leader stores all later ones.
    async fn propose(&self, map: &FileMap) -> Result<(), SourceError>;

    /// What the newest plan says of the streams, if there is one. Only commands ask, as the leader tells the collectors.
    async fn planned(&self) -> Result<Vec<StreamState>, SourceError>;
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
#[derive(Clone, PartialEq, Eq)]
pub enum Purpose {
    /// To find the files of the stored map. If that is `in_doubt`, it is fetched first, and all files are examined.
    Read { in_doubt: bool },
    /// To answer the leader's query. Nothing more is written if the streams are `over`.
    Follow { query: Arc<Query>, is_over: bool },
    /// To find the files of the stored map, with the help of the newest plan.
    Inspect,
    /// To see what a cluster would make of the folder.
    Preview,
    /// The same, but it fails unless the folder fits the store.
    Fit,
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
    /// What the leader or the newest plan has last said.
    progress: Vec<StreamState>,
    examiner: Examiner,
    timers: Timers,
    /// The last listing.
    listing: Option<Listing>,
    /// The revision, and its files that the last look has found to be truncated or gone.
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
        Self {
            folder: folder.into(),
            named: named.flat_map(|it| [format!("{it}.done"), it.clone()]).collect(),
            stored: set.first_map(),
            examiner: Examiner::new(set.format),
            set,
            follow,
            progress: Vec::new(),
            timers: Timers::default(),
            listing: None,
            lost: Default::default(),
        }
    }

    /// Looks at the folder once. It fails with [`changing`] if it must look again.
    pub async fn look(&mut self, purpose: &Purpose) -> Result<View, LookError> {
        match purpose {
            Purpose::Read { in_doubt: false } => {
                // Until a map is stored, a change of the folder may mean that there is one now.
                let earlier = self.listing.clone().filter(|_| self.stored.revision == 0);
                if self.listing.is_none()
                    || earlier.is_some_and(|it| {
                        self.set.catalog.is_some()
                            && self.list().is_ok_and(|now| !now.has_same_files(&it))
                    })
                {
                    self.fetch().await?;
                }
            }
            Purpose::Read { in_doubt: true } => self.fetch().await?,
            Purpose::Follow { query, .. } => {
                if query.revision > self.stored.revision {
                    match query.map.as_ref().and_then(|it| it.unpack()) {
                        Some(map) => self.stored = map.upgraded(),
                        None => self.fetch().await?,
                    }
                }
                self.progress.clone_from(&query.progress);
            }
            Purpose::Inspect | Purpose::Preview | Purpose::Fit => {
                // The plan comes first, so that the map has all its offsets. The tools that deal with damaged plans must still find the files.
                if let Some(catalog) = &self.set.catalog {
                    self.progress = catalog.planned().await.unwrap_or_default();
                }
                self.fetch().await?;
            }
        }
        let listing = self.list()?;
        self.view(listing, purpose)
    }

    fn list(&mut self) -> io::Result<Listing> {
        // With a reach in time a copy may have any name. Otherwise other files are none of our business.
        let inodes = self.stored.files.values().filter_map(|it| Some(it.inode?.number));
        let inodes = (!self.set.is_timed || self.set.catalog.is_none()).then(|| inodes.collect());
        let scope = Scope { naming: &self.set.naming, named: &self.named, inodes };
        let listing = Listing::of(&self.folder, &scope, self.listing.as_ref())?;
        if self.listing.as_ref().is_none_or(|it| !it.has_same_files(&listing)) {
            self.examiner.forget_all_but(&listing);
            self.listing = Some(listing.clone());
        }
        Ok(listing)
    }

    async fn fetch(&mut self) -> Result<(), SourceError> {
        if let Some(catalog) = &self.set.catalog
            && let Some(map) = catalog.newest(self.stored.revision).await?
        {
            self.stored = map.upgraded();
        }
        Ok(())
    }

    /// Finds the files of `map` in `listing`. They are those of the same folder if it `is_home`.
    fn search(
        &mut self,
        map: &FileMap,
        listing: &Listing,
        (depth, revises): (Depth, bool),
        is_home: bool,
    ) -> io::Result<Found> {
        let FileSet { naming, is_timed, .. } = &self.set;
        let (progress, examiner, is_timed) = (&self.progress, &mut self.examiner, *is_timed);
        let may_lose_files = is_home && is_timed && self.follow;
        Search {
            map,
            listing,
            naming,
            progress,
            examiner,
            depth,
            revises,
            is_timed,
            may_lose_files,
        }
        .run()
    }

    /// The view in which each stream is the file of its name. A copy that is behind lacks checksums, and is still the same file.
    fn view_by_name(&mut self, listing: Listing) -> io::Result<View> {
        let map = FileMap { revision: self.stored.revision, ..self.set.first_map() };
        let found = self.search(&map, &listing, (Depth::Names, false), false)?;
        Ok(View { map, found, listing, ..View::default() })
    }

    /// The same in one of several copies. It gives each file an anchor, and fails if one has another first span.
    fn view_of_copy(&mut self, listing: Listing) -> Result<View, LookError> {
        let (view, mut map) = (self.view_by_name(listing)?, self.stored.clone());
        for (id, Holder { seen, .. }) in &view.found.holders {
            let Some(known) = map.files.get_mut(id) else { continue };
            match known.anchors.first().map(std::slice::from_ref) {
                None => known.anchors.extend(seen.facts.first_span.clone()),
                Some(first) if self.examiner.check(seen, first)? == [Finding::Other] => {
                    return Err(Change::RotatedCopy.into());
                }
                Some(_) => {}
            }
        }
        let is_revised = map != self.stored;
        map.revision += u64::from(is_revised);
        Ok(if is_revised { View { map, is_revised, ..view } } else { view })
    }

    /// What `listing` means.
    fn view(&mut self, listing: Listing, purpose: &Purpose) -> Result<View, LookError> {
        let stored = self.stored.clone();
        let is_home = stored.revision > 0 && stored.folder_inode == listing.folder_inode;
        let has_rotated = stored.has_rotated(self.set.names.len());
        let (depth, revises) = match purpose {
            Purpose::Read { in_doubt: false } => (Depth::Known, false),
            Purpose::Read { in_doubt: true } | Purpose::Inspect => (Depth::All, false),
            Purpose::Follow { .. } => (Depth::New, stored.revision > 0),
            Purpose::Preview | Purpose::Fit => (Depth::All, self.set.catalog.is_some()),
        };
        if stored.has_copies && matches!(purpose, Purpose::Follow { .. }) {
            return self.view_of_copy(listing);
        } else if stored.has_copies || !is_home && !has_rotated && !revises {
            let view = self.view_by_name(listing)?;
            return match missing_stream(&view.map, &view.found, self.set.is_timed, false) {
                Some(name) if *purpose == Purpose::Fit => Err(Change::MissingFile(name).into()),
                _ => Ok(view),
            };
        }
        let found = self.search(&stored, &listing, (depth, revises), is_home)?;
        self.confirm_losses(&found, is_home)?;
        let may_be_gone = is_home && (self.follow || has_rotated);
        let missing = missing_stream(&stored, &found, self.set.is_timed, may_be_gone);
        // Another folder that lacks some files is the wrong one, or has only a share of the streams.
        let is_other_folder = !is_home && missing.is_some();
        match (purpose, missing) {
            (Purpose::Fit, Some(name)) => return Err(Change::MissingFile(name).into()),
            (Purpose::Follow { .. }, _) if is_other_folder && has_rotated => {
                return Err(Change::RotatedCopy.into());
            }
            (Purpose::Follow { .. }, _) if is_other_folder => {
                return Ok(self.view_by_name(listing)?);
            }
            _ => {}
        }
        let progress = self.progress.clone();
        let view = View { map: stored, found, listing, progress, is_home, ..View::default() };
        if revises && !is_other_folder { self.revise(view, purpose) } else { Ok(view) }
    }

    /// Accounts for the bytes of the files in `view`, whose map is the stored one.
    fn revise(&mut self, view: View, purpose: &Purpose) -> Result<View, LookError> {
        let View { map: stored, found, listing, progress, is_home, .. } = view;
        let FileSet { names, naming, format, is_timed, .. } = &self.set;
        // The compressed files of another folder have other inodes.
        let stored = FileMap { compressed: stored.compressed.filter(|_| is_home), ..stored };
        let mut account = Account {
            names: Names { naming, first: names, listing: &listing },
            format: *format,
            is_timed: *is_timed,
            is_over: !self.follow || matches!(purpose, Purpose::Follow { is_over: true, .. }),
            progress: &progress,
            stored: &stored,
            map: FileMap { folder_inode: listing.folder_inode, ..stored.clone() },
            found,
            unplaced: Default::default(),
            losses: Vec::new(),
        };
        let mut followed = account.check_none_is_rewritten();
        match is_timed {
            true => account.in_time(&mut self.timers, Instant::now()),
            false => followed = followed.and(account.in_lines()?),
        }
        let Account { mut map, found, unplaced, losses, .. } = account;
        match purpose {
            Purpose::Preview => {}
            Purpose::Fit => followed.and(check_fits(&stored, &map, self.follow))?,
            _ => followed?,
        }
        let is_revised = map != stored;
        map.revision += u64::from(is_revised);
        let stored_open = stored.streams.iter().filter_map(|it| Some(it.open_extent()?.1));
        let stored_open = stored_open.map(|id| (id, stored.files[&id].clone())).collect();
        let losses = losses.into_iter().map(|it| it.1).collect();
        let has_moved = |(id, file): &(&FileId, &KnownFile)| {
            is_home
                && found.holders.get(id).is_some_and(|it| Some(it.seen.entry.inode) != file.inode)
        };
        let stand_ins = stored.files.iter().filter(has_moved).map(|it| *it.0).collect();
        let is_home = is_home || matches!(purpose, Purpose::Follow { .. });
        Ok(View {
            map,
            found,
            listing,
            progress,
            is_home,
            is_revised,
            stored_open,
            stand_ins,
            stored_file_count: stored.file_count,
            unplaced,
            losses,
            made_at: None,
        })
    }

    /// Fails with [`changing`] unless the last look has missed the same files. One may have been renamed or copied since the listing.
    fn confirm_losses(&mut self, found: &Found, is_home: bool) -> io::Result<()> {
        let is_lost = |(id, file): &(&FileId, &KnownFile)| {
            file.left_in.is_none() && !found.holders.contains_key(id)
                || found.truncated.contains_key(id)
        };
        let lost = BTreeSet::from_iter(self.stored.files.iter().filter(is_lost).map(|it| *it.0));
        let is_confirmed = !is_home
            || lost.is_empty()
            || self.lost.0 == self.stored.revision && lost.is_subset(&self.lost.1);
        self.lost = (self.stored.revision, lost);
        if is_confirmed { Ok(()) } else { Err(changing()) }
    }
}

impl From<Change> for LookError {
    fn from(change: Change) -> Self {
        Self::Source(change.into())
    }
}

/// A stream whose file is not in the folder, and must be. With a reach in time it `may_be_gone` from its own folder.
fn missing_stream(
    map: &FileMap,
    found: &Found,
    is_timed: bool,
    may_be_gone: bool,
) -> Option<String> {
    let missing = map.streams.iter().find(|chain| {
        let Some((_, id)) = chain.open_extent() else { return false };
        match found.holders.get(&id).map(|it| &it.seen) {
            Some(seen) if !is_timed => !seen.aliases.iter().chain([&seen.entry.name]).any(|name| {
                rank_in(&chain.name, name).is_some() || in_transit(name) == Some(&chain.name)
            }),
            Some(_) => false,
            None => !(is_timed && may_be_gone),
        }
    });
    missing.map(|it| it.name.clone())
}

/// Fails if a run has found a file that it may not take in. Only one that will `follow` the files takes in any.
fn check_fits(before: &FileMap, next: &FileMap, follow: bool) -> Result<(), Change> {
    let empty = next.empty_names.difference(&before.empty_names).next();
    let new = next
        .files
        .iter()
        .filter(|(id, it)| !before.files.contains_key(id) && it.usage != Usage::Ignored);
    let unread = next
        .unread
        .iter()
        .map(|it| &it.1)
        .filter(|&it| before.streams.iter().all(|chain| chain.name != *it));
    match (empty, new.map(|it| &it.1.name).chain(unread).next()) {
        (Some(name), _) => Err(Change::NewFile(name.clone())),
        (_, Some(name)) if !follow => Err(Change::Unfollowed(name.clone())),
        _ => Ok(()),
    }
}
