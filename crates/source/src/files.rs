//! Streams as the files of a folder, which may rotate.
//!
//! The [`FileMap`] in the store says which files make up each stream. A collector that the leader asks for the streams' ends
//! (`following`) lists the folder (`listing`), examines its files (`facts`), tells which known file each is (`recognising`), and
//! accounts for all their bytes (`account`). If that changes the map, the leader stores the new revision. Any other node fetches the
//! map when a read fails (`tracking`). The planner knows only the streams' offsets, which jump between two files.

mod account;
mod anchors;
mod content;
mod copies;
mod ending;
mod facts;
mod first_time;
mod following;
mod generations;
mod inventory;
mod listing;
mod long_end;
mod naming;
mod reader;
mod recognising;
mod tracking;
mod view;

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io};

use async_trait::async_trait;
use etg_core::{Extent, FileChain, FileMap};
use etg_stream::{Cursor, Interval, Offset, StreamEnd, StreamId};
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};

pub use self::content::{LENGTH_ZEROS_MAX, hole_bytes};
use self::ending::Names;
pub use self::following::{PackedMap, Query};
pub use self::inventory::{Holding, Inventory};
pub use self::naming::{Naming, rank_in, rotated_from, uncompressed};
use self::reader::FileReader;
use self::recognising::Other;
pub use self::tracking::{Catalog, FileSet};
use self::tracking::{LookError, Purpose, Tracker};
use self::view::View;
use crate::fixed_reader::FixedReader;
use crate::source::{
    Change, Ending, Ends, FileEnd, Followed, Reader, Readers, Source, SourceError,
};
use crate::stream_file::StreamFile;
use crate::syncing::Synced;
use crate::tears::RecordFile;

/// An interval's end may come from another machine's copy of the file. While this copy is shorter
/// but growing, it is looked at so many more times, so far apart.
const CATCH_UP_LOOKS: u32 = 8;
const CATCH_UP_INTERVAL: Duration = Duration::from_millis(25);
/// An unfinished record with a valid one in it may just quote that. It counts as torn once it has stayed unfinished for this long.
const UNFINISHED_FOR_MAX: Duration = Duration::from_secs(15);
/// A folder that is changing is looked at so many times in a row.
const LOOKS_MAX: u32 = 16;
/// A collector that takes turns at the leader's queries has a view that is younger than this.
const VIEW_AGE_MAX: Duration = Duration::from_secs(2);

/// A folder with the files of the streams. Files are opened anew for each request, so that a
/// replacement is noticed. They are read on the caller's thread, as they are nearly always in the
/// page cache.
pub struct Files {
    folder: PathBuf,
    set: FileSet,
    follow: bool,
    /// Set in a collector that follows the files, and so tells the leader of their rotations.
    ending: Option<Ending>,
    tracker: Arc<tokio::sync::Mutex<Tracker>>,
    /// What the last look has found.
    view: Mutex<Option<Arc<View>>>,
    /// The greatest end that each stream was seen to have, and how far it is synced. Only that end tells a truncated file from a
    /// copy that is behind.
    ends: Mutex<BTreeMap<StreamId, (Offset, Synced)>>,
    /// The start of each file's last unfinished record that has looked torn, and since when.
    suspects: Mutex<BTreeMap<StreamId, (Offset, Instant)>>,
}

impl Files {
    /// The names of the files in `folder` that are read, in their order. Of several links to a file, one counts.
    pub fn list(folder: &Path, naming: &Naming) -> io::Result<Vec<String>> {
        let mut links = BTreeMap::<_, Vec<_>>::new();
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            let name = entry.file_name();
            if naming.matches(&name.to_string_lossy())
                && let Some(file) = fs::metadata(entry.path()).ok().filter(fs::Metadata::is_file)
            {
                let not_text = |name| io::Error::other(format!("rename {name:?}: it is not UTF-8"));
                let name = name.into_string().map_err(not_text)?;
                let is_rotated = naming.rotation(&name, |it| folder.join(it).exists()).is_some();
                let link = (is_rotated, entry.path().is_symlink(), name);
                links.entry((file.dev(), file.ino())).or_default().push(link);
            }
        }
        let mut names =
            Vec::from_iter(links.into_values().filter_map(|it| Some(it.into_iter().min()?.2)));
        names.sort();
        Ok(names)
    }

    /// The streams `names` in `folder`, which do not rotate.
    pub fn new(folder: &Path, names: &[String], follow: bool) -> Self {
        Self::of(folder, FileSet { names: names.into(), ..FileSet::default() }, follow)
    }

    /// The `set` of files in `folder`. When followed, a stream ends once `NAME.done` exists, unless the set has a pattern.
    /// Otherwise it ends where its file is first seen to end.
    pub fn of(folder: &Path, set: FileSet, follow: bool) -> Self {
        let (view, ends, suspects) = Default::default();
        let tracker = Arc::new(Tracker::new(folder, set.clone(), follow).into());
        Self { folder: folder.into(), set, follow, ending: None, tracker, view, ends, suspects }
    }

    /// Makes it tell the leader of the rotations that it finds, if it follows the files. All streams end once `ending` is due.
    #[must_use]
    pub fn recording(self, ending: Ending) -> Self {
        Self { ending: self.follow.then_some(ending), ..self }
    }

    /// Makes it [accept](Self::check_fits) no rotation, truncation or new file, although it follows the files.
    #[must_use]
    pub fn without_new_files(self) -> Self {
        let tracker = Arc::new(Tracker::new(&self.folder, self.set.clone(), false).into());
        Self { tracker, ..self }
    }

    /// Fails unless the folder fits the store.
    pub async fn check_fits(&self) -> Result<(), SourceError> {
        self.look(Purpose::Fit).await.map(drop)
    }

    /// Stores the first map, unless there is one. Otherwise the leader revises it, but if this `resets`, it records that the files
    /// are in this folder alone.
    pub async fn adopt(&self, resets: bool) -> Result<(), SourceError> {
        let Some(catalog) = &self.set.catalog else { return Ok(()) };
        let folder_inode = fs::metadata(&self.folder)?.ino();
        match catalog.newest(0).await? {
            None => {
                let view = self.look(Purpose::Fit).await?;
                if view.is_revised && view.map.revision == 1 {
                    catalog.propose(&view.map).await
                } else {
                    Ok(())
                }
            }
            Some(map) if resets && (map.has_copies || map.folder_inode != folder_inode) => {
                let (revision, has_copies) = (map.revision + 1, false);
                let compressed =
                    map.compressed.clone().filter(|_| map.folder_inode == folder_inode);
                catalog
                    .propose(&FileMap { revision, folder_inode, has_copies, compressed, ..map })
                    .await
            }
            Some(_) => Ok(()),
        }
    }

    /// The files as a cluster would find them now.
    pub async fn inventory(&self) -> Result<Inventory, SourceError> {
        self.look(Purpose::Preview).await.map(Inventory)
    }

    /// The files as far as a cluster has recorded them.
    pub async fn stored_inventory(&self) -> Result<Inventory, SourceError> {
        self.look(Purpose::Inspect).await.map(Inventory)
    }

    /// Whether a cluster that finds the files as in `inventory` goes on by itself, although the one with this `offset` of `stream` is gone.
    pub fn may_pass(&self, inventory: &Inventory, stream: StreamId, offset: Offset) -> bool {
        let view = &inventory.0;
        let extent = view.chain(stream).ok().and_then(|it| it.extent_at(offset));
        extent.is_some_and(|it| it.is_lost_for_good || self.is_passing(view, it))
    }

    /// Whether the file of `extent` is missing, and is awaited only for a while.
    fn is_passing(&self, view: &View, extent: &Extent) -> bool {
        let missing = extent.file.filter(|&it| self.set.is_timed && view.any_of(it).is_none());
        missing.is_some_and(|id| {
            let name = &view.map.files[&id].name;
            account::is_passing(&self.set.naming, &view.map, &view.listing, name)
        })
    }

    /// Whether none of the streams will grow again.
    pub async fn have_ended(&self) -> Result<bool, SourceError> {
        Ok(self.finality(&*self.look(Purpose::Inspect).await?).iter().all(|&it| it))
    }

    async fn look(&self, purpose: Purpose) -> Result<Arc<View>, SourceError> {
        let is_fitting = purpose == Purpose::Fit;
        let mut tracker = self.tracker.clone().lock_owned().await;
        let looking = async move {
            let mut looked = tracker.look(&purpose).await;
            for _ in 1..LOOKS_MAX {
                if !matches!(&looked, Err(LookError::Folder(it)) if it.kind() == io::ErrorKind::Interrupted)
                {
                    break;
                }
                looked = tracker.look(&purpose).await;
            }
            (looked, tracker)
        };
        // A look may take more requests to the store than any caller waits for. As a task it outlives its caller, and so serves the next.
        // The lock is held until the view is kept, so that no older one replaces it.
        let (looked, _tracker) = match self.set.catalog {
            None => looking.await,
            Some(_) => match tokio::spawn(looking).await {
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                looked => looked.map_err(io::Error::from)?,
            },
        };
        let view = looked.map_err(|error| match error {
            LookError::Folder(error) => error.into(),
            LookError::Source(error) => error,
        })?;
        let view = Arc::new(View { made_at: Some(Instant::now()), ..view });
        // Blocks are made only under a map that is stored. A command that checks the fit makes none, and goes on to check cursors.
        if !view.is_revised || is_fitting {
            *self.view.lock().unwrap() = Some(view.clone());
        }
        Ok(view)
    }

    async fn last_view(&self) -> Result<Arc<View>, SourceError> {
        let last = self.view.lock().unwrap().clone();
        match last {
            Some(view) => Ok(view),
            None => self.look(Purpose::Read { in_doubt: false }).await,
        }
    }

    /// The last view, if it is recent, its open files are still there, and cuts are made only of [followed](Source::follow) ends.
    /// That tells whether the streams are available, without a look at every rotated file.
    fn recent_view(&self) -> Option<Arc<View>> {
        let view = self.view.lock().unwrap().clone()?;
        let mut open = view.map.streams.iter().filter_map(FileChain::open_extent);
        let is_valid = self.revises(&view)
            && view.made_at?.elapsed() < VIEW_AGE_MAX
            && open.all(|it| view.holder(it.1).is_some_and(|it| it.entry.path.exists()));
        is_valid.then(|| view.clone())
    }

    /// For each stream, whether it has ended.
    fn finality(&self, view: &View) -> Vec<bool> {
        if !self.follow {
            return vec![true; view.map.streams.len()];
        }
        let FileSet { names, naming, is_timed, .. } = &self.set;
        let streams = view.map.streams.iter().map(|chain| {
            let open = chain.open_extent().and_then(|it| view.holder(it.1));
            (chain, open.map(|it| &*it.entry.name))
        });
        let names = Names { naming, first: names, listing: &view.listing };
        names.finality(streams, &view.progress, view.is_home && *is_timed)
    }

    /// Where `streams` end in `view`. They all have ended if they are `stopped`. The view may be `accounted`, and then has a file
    /// for each open extent unless that is awaited.
    async fn ends_in(
        &self,
        view: &View,
        streams: &[StreamId],
        (is_stopped, is_accounted): (bool, bool),
    ) -> Result<Ends, SourceError> {
        let is_unrecorded = self.set.catalog.is_none()
            || self.ending.is_some() && !view.is_home && (is_accounted || view.map.revision == 0);
        if self.follow
            && is_unrecorded
            && let Some(name) = self.new_file(view)
        {
            return Err(Change::NewFile(name).into());
        }
        let finality = self.finality(view);
        let end = async |stream: StreamId| {
            // The leader may know of streams that the map here has yet to get.
            if !is_accounted && self.revises(view) && stream.index() >= finality.len() {
                return Ok(StreamEnd::default());
            }
            let is_final = is_stopped || finality.get(stream.index()) == Some(&true);
            match self.end(view, stream, is_final).await {
                Err(_)
                    if !is_accounted
                        && let Some(offset) = self.end_if_passed_over(view, stream) =>
                {
                    Ok(StreamEnd::at(offset))
                }
                offset => Ok(StreamEnd { offset: offset?, is_final }),
            }
        };
        let ends = join_all(Vec::from_iter(streams.iter().map(|&it| end(it)))).await;
        let (stream_count, has_map) =
            (view.map.streams.len() as u32, self.ending.is_some() && view.map.revision > 0);
        Ok(Ends { stream_count, ends, receivers: Vec::new(), has_map })
    }

    /// Whether this node tells the leader of the rotations in `view`.
    fn revises(&self, view: &View) -> bool {
        self.ending.is_some() && view.is_home
    }

    /// An offset that `stream` has reached, if the next revision will close its open file and go on. That is then no outage.
    fn end_if_passed_over(&self, view: &View, stream: StreamId) -> Option<Offset> {
        let (chain, progress) = (view.chain(stream).ok()?, view.progress.get(stream.index())?);
        let (extent, id) = chain.open_extent()?;
        let file = &view.map.files[&id];
        let is_awaited = view::has_no_successor(chain, file, &view.listing)
            && (file.checksums().next().is_none() || account::is_needed(file, &extent, progress));
        (self.revises(view) && self.set.is_timed && !is_awaited).then_some(extent.offset)
    }

    async fn end(
        &self,
        view: &View,
        stream: StreamId,
        is_final: bool,
    ) -> Result<Offset, SourceError> {
        let chain = view.chain(stream)?;
        let Some((extent, id)) = chain.open_extent() else {
            return Ok(chain.next_offset().expect("no extent is open"));
        };
        let seen = view.holder(id).ok_or_else(|| view.absence(chain, id))?;
        if seen.facts.is_unreadable {
            return Err(io::Error::from(io::ErrorKind::PermissionDenied).into());
        }
        // Half a first span could not be told from that of another file, should this one be truncated.
        let known = match self.revises(view) && seen.facts.gzip.is_none() {
            true => seen.facts.head.as_ref().map_or(0, |_| seen.facts.settled),
            false => seen.facts.length,
        };
        let length = if is_final { seen.entry.length } else { seen.entry.length.min(known) };
        let offset = extent.offset_of(length);
        let (_, synced) = self.note_end(stream, offset);
        if self.follow {
            synced.up_to(&seen.entry.path, offset).await;
        }
        Ok(offset)
    }

    /// Notes that `stream` reaches this `offset`. Returns the greatest end that it had before.
    fn note_end(&self, stream: StreamId, offset: Offset) -> (Offset, Synced) {
        let mut ends = self.ends.lock().unwrap();
        let (longest, synced) = ends.entry(stream).or_default();
        (std::mem::replace(longest, offset.max(*longest)), synced.clone())
    }

    /// A file with the name of a stream that is none, and has something in it. Any trace could lack its spans.
    fn new_file(&self, view: &View) -> Option<String> {
        let mut entries = view.listing.entries.values();
        let new = entries.find(|it| {
            it.length > 0
                && self.set.naming.matches(&it.name)
                && !self.set.names.contains(&it.name)
                && view.found.holders.values().all(|held| held.seen.entry.key() != it.key())
        });
        new.map(|it| it.name.clone())
    }

    /// Whether all streams are to end. Ask this first, as a length that was taken before could miss the last write.
    fn is_stopped(&self) -> io::Result<bool> {
        self.ending.as_ref().map_or(Ok(false), Ending::is_due)
    }

    fn has_ended(&self, chain: &FileChain) -> io::Result<bool> {
        Ok(!self.follow
            || self.folder.join(&chain.name).with_added_extension("done").try_exists()?)
    }

    /// Whether to go on waiting for the rest of the record at `start`, which looks torn.
    fn may_be_finished(
        &self,
        stream: StreamId,
        start: Offset,
        chain: &FileChain,
    ) -> io::Result<bool> {
        let mut suspects = self.suspects.lock().unwrap();
        let known = suspects.get(&stream).filter(|it| it.0 == start);
        let since = known.map_or_else(Instant::now, |it| it.1);
        suspects.insert(stream, (start, since));
        Ok(since.elapsed() < UNFINISHED_FOR_MAX && !self.has_ended(chain)?)
    }

    async fn reader(&self, interval: &Interval) -> Result<Box<dyn Reader>, SourceError> {
        let view = self.last_view().await?;
        let mut reader = match self.may_lack_anchor(&view, interval) {
            true => Err(SourceError::BeyondEnd),
            false => self.reader_in(&view, interval),
        };
        // The files may have rotated since the last look, and may do so again during the next.
        for _ in 0..2 {
            if reader.is_ok() {
                return reader;
            }
            reader = self.reader_in(&*self.look(Purpose::Read { in_doubt: true }).await?, interval);
        }
        for _ in 0..CATCH_UP_LOOKS {
            if !matches!(reader, Err(SourceError::BeyondEnd)) {
                break;
            }
            let longest = self.note_end(interval.stream, 0).0;
            sleep(CATCH_UP_INTERVAL).await;
            reader = self.reader_in(&*self.last_view().await?, interval);
            if self.note_end(interval.stream, 0).0 == longest {
                break;
            }
        }
        if let Err(SourceError::Changed(change)) = &reader {
            let view = self.last_view().await?;
            if *change == Change::Vanished && self.is_awaited(&view, interval)
                || self.may_have_copy(&view, interval)
            {
                return Err(view::not_found());
            }
        }
        reader
    }

    /// Whether the cluster waits for the missing file of `interval`, until that is lost for good.
    fn is_awaited(&self, view: &View, Interval { stream, from, .. }: &Interval) -> bool {
        let extent = view.chain(*stream).ok().and_then(|it| it.extent_at(from.offset));
        self.revises(view)
            && extent.is_some_and(|it| !it.is_lost_for_good && self.is_passing(view, it))
    }

    /// Whether the open file of `interval` may have been copied and truncated after its start was freed. Only the leader's newest
    /// cursor can then tell the copy. The next revision either does, or places that file as a new one.
    fn may_have_copy(&self, view: &View, Interval { stream, from, until }: &Interval) -> bool {
        let open = view.chain(*stream).ok().and_then(FileChain::open_extent);
        let is_gone = |(extent, id): (Extent, _)| {
            extent.offset <= from.offset
                && view.holder(id).is_none_or(|it| it.facts.hole > extent.byte_at(from.offset))
        };
        let is_unknown = |Other { seen, copy_of }: &Other| {
            copy_of.is_none()
                && seen.facts.hole > 0
                && seen.facts.first_span.is_some()
                && !seen.is_compressed()
                && self.set.naming.is_related(&seen.entry.name)
        };
        self.revises(view)
            && self.set.is_timed
            && !until.is_final
            && open.is_some_and(is_gone)
            && view.found.others.iter().any(is_unknown)
    }

    /// Whether `interval` is of an open file that has no anchor in `view`. Only the newest map then tells whether that was truncated.
    fn may_lack_anchor(&self, view: &View, Interval { stream, from, until }: &Interval) -> bool {
        let open = view.chain(*stream).ok().and_then(FileChain::open_extent);
        self.revises(view)
            && self.set.is_timed
            && until.offset > from.offset
            && open.is_some_and(|(extent, id)| {
                extent.offset <= from.offset && view.map.files[&id].anchors.is_empty()
            })
    }

    fn reader_in(&self, view: &View, interval: &Interval) -> Result<Box<dyn Reader>, SourceError> {
        let Interval { stream, from, until } = *interval;
        let (chain, is_empty) = (view.chain(stream)?, until.offset <= from.offset);
        let nothing = || Ok(Box::new(FixedReader::new(from, &[])) as _);
        let Some(extent) = chain.extent_at(from.offset) else {
            return match chain.next_offset() {
                Some(next) if from.offset >= next && until.offset > next => {
                    Err(SourceError::BeyondEnd)
                }
                _ if is_empty => nothing(),
                _ => Err(Change::Vanished.into()),
            };
        };
        let Some(id) = extent.file else {
            let bytes = extent.byte_at(from.offset) as usize..extent.byte_at(until.offset) as usize;
            let padding = content::padding(self.set.format);
            let bytes = padding.get(bytes.start..bytes.end.min(padding.len()));
            return Ok(Box::new(FixedReader::new(from, bytes.unwrap_or_default())));
        };
        let may_truncate = view.is_home && self.set.is_timed;
        let is_held = view.holder(id).is_some();
        let is_passed =
            is_empty || extent.end.is_some_and(|it| extent.offset_of(it) <= from.offset);
        if is_passed && !is_held && (may_truncate || extent.end.is_some()) {
            return nothing();
        }
        let (file, length) = view.open(stream, from.offset)?;
        let facts = &view.source_of(id, extent.byte_at(from.offset)).expect("it is open").facts;
        let guard = facts.first_span.as_ref().or(facts.head.as_ref()).filter(|_| may_truncate);
        let guard = guard.map(|it| (it.clone(), Instant::now()));
        let size = extent.offset_of(length);
        let end = extent.end.map(|it| {
            extent.offset_of(if extent.has_vanished && is_held { it.max(length) } else { it })
        });
        let reader = FileReader {
            file,
            next: from.offset,
            end: until.offset.min(end.unwrap_or(Offset::MAX)),
            guard,
        };
        let longest = if end.is_none() { self.note_end(stream, size).0 } else { Offset::MAX };
        if size < from.offset || end.is_some() && size < reader.end {
            return Err(match is_held && !view.found.truncated.contains_key(&id) {
                true => if size < longest { Change::Shrunk } else { Change::Short }.into(),
                false => view.absence(chain, id),
            });
        }
        if reader.cursor(0)?.check != from.check || end.is_some_and(|it| it < from.offset) {
            return Err(Change::Replaced.into());
        }
        if from.has_ended() && size > from.offset && self.has_ended(chain)? {
            return Err(Change::GrownAfterEnd.into());
        }
        if size < reader.end { Err(SourceError::BeyondEnd) } else { Ok(Box::new(reader)) }
    }
}

#[async_trait]
impl Source for Files {
    fn is_remote(&self) -> bool {
        false
    }

    async fn ends(&self, streams: &[StreamId]) -> Result<Ends, SourceError> {
        let is_stopped = self.is_stopped()?;
        let view = match self.recent_view() {
            Some(view) => view,
            None => self.look(Purpose::Read { in_doubt: false }).await?,
        };
        self.ends_in(&view, streams, (is_stopped, false)).await
    }

    async fn follow(&self, streams: &[StreamId], query: Query) -> Result<Followed, SourceError> {
        if self.ending.is_none() {
            return self.ends(streams).await.map(Followed::Ends);
        }
        let (is_over, revision) = (self.is_stopped()?, query.revision);
        let view = self.look(Purpose::Follow { query: Arc::new(query), is_over }).await?;
        if view.map.revision != revision + u64::from(view.is_revised) {
            return Ok(Followed::Outdated);
        } else if view.is_undecided() {
            return Ok(Followed::Undecided);
        }
        let ends = self.ends_in(&view, streams, (is_over, true)).await?;
        if !view.is_revised {
            return Ok(Followed::Ends(ends));
        }
        join_all(Vec::from_iter(
            view.newly_closed()
                .map(async |it| Synced::default().up_to(&it.entry.path, it.facts.length).await),
        ))
        .await;
        Ok(Followed::Revised(ends, PackedMap::of(&view.map), view.losses.clone()))
    }

    async fn file_end(&self, interval: &Interval) -> Result<Option<FileEnd>, SourceError> {
        let Interval { stream, from, until } = *interval;
        if until.offset.saturating_sub(from.offset) < FileMap::STRIDE / 2 {
            return Ok(None);
        }
        // This fetches the map if it is outdated. A file that is gone need not be opened to be passed.
        _ = self.reader(interval).await;
        let view = self.last_view().await?;
        let Some(extent) = view.chain(stream)?.extent_at(from.offset) else { return Ok(None) };
        let Some(next) = extent.next_offset().filter(|&it| it <= until.offset) else {
            return Ok(None);
        };
        let end = (next - FileMap::STRIDE).max(from.offset);
        Ok(Some(FileEnd { end, next, is_truncation: extent.file.is_none() }))
    }

    fn check_framing(
        &self,
        stream: StreamId,
        from: Cursor,
        until: Offset,
    ) -> Result<(), SourceError> {
        let view = self.view.lock().unwrap().clone().unwrap_or_default();
        let extent = view.chain(stream)?.extent_at(from.offset);
        if extent.is_some_and(|it| it.end.is_some_and(|end| end <= it.byte_at(from.offset))) {
            return Ok(());
        }
        let StreamFile { file, extent } = view.open(stream, from.offset)?.0;
        let (records, from) =
            (RecordFile::new(file)?, Cursor { offset: extent.byte_at(from.offset), ..from });
        let Some(tear) = records.first_tear(from, extent.byte_at(until))? else { return Ok(()) };
        let (is_unfinished, start) =
            (records.is_unfinished_at(tear.start)?, extent.offset_of(tear.start));
        if is_unfinished
            && extent.end.is_none()
            && self.may_be_finished(stream, start, view.chain(stream)?)?
        {
            return Err(SourceError::Unavailable(format!(
                "its record at byte {} is unfinished, and may be torn",
                tear.start
            )));
        }
        Err(Change::Torn(tear).into())
    }

    fn file(&self, stream: StreamId, offset: Offset) -> Option<Result<StreamFile, SourceError>> {
        let view = self.view.lock().unwrap().clone().unwrap_or_default();
        Some(view.open(stream, offset).map(|it| it.0))
    }

    fn open<'a>(&'a self, intervals: &'a [Interval], _: usize) -> Readers<'a> {
        let open = move |place: usize| async move {
            (place, self.reader(&intervals[place]).await.map(|it| it as _))
        };
        stream::iter(0..intervals.len()).then(open).boxed()
    }
}
