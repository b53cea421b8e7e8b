//! Streams as the files of a folder, which may rotate.
//!
//! The [`FileMap`] in the store says which files make up each stream. A collector that is asked for the streams' ends looks at the
//! folder (`listing`), finds the known files in it (`locating`), and revises the map if they have rotated (`revising`). Any other
//! node fetches the map when a read fails (`tracking`). The planner knows only the streams' offsets, which jump between two files.

mod absence;
mod content;
mod copies;
mod first_time;
mod generations;
mod inventory;
mod listing;
mod locating;
mod naming;
mod reader;
mod returning;
mod revising;
mod tracking;
mod view;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io};

use async_trait::async_trait;
use etg_core::{FileChain, FileMap};
use etg_stream::{Cursor, Interval, Offset, StreamEnd, StreamId};
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};

pub use self::content::{LENGTH_ZEROS_MAX, hole_bytes};
pub use self::inventory::{Holding, Inventory};
use self::listing::Entry;
use self::locating::Located;
pub use self::naming::{Naming, rank_in, uncompressed};
use self::reader::FileReader;
pub use self::tracking::{Catalog, FileSet};
use self::tracking::{LookError, Purpose, Tracker};
use self::view::View;
use crate::fixed_reader::FixedReader;
use crate::source::{Change, Ending, Ends, FileEnd, Reader, Readers, Source, SourceError};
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
/// While a file is being copied, one query for the ends looks this often and for this long whether it has been truncated.
const TRUNCATION_POLL_INTERVAL: Duration = Duration::from_millis(10);
const TRUNCATION_WAIT_MAX: Duration = Duration::from_millis(500);

/// A folder with the files of the streams. Files are opened anew for each request, so that a
/// replacement is noticed. They are read on the caller's thread, as they are nearly always in the
/// page cache.
pub struct Files {
    folder: PathBuf,
    set: FileSet,
    follow: bool,
    /// Set in a collector that follows the files, and so stores their rotations.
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
    /// The names of the files in `folder` that are read, in their order.
    pub fn list(folder: &Path, naming: &Naming) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            let name = entry.file_name();
            if naming.matches(&name.to_string_lossy()) && entry.path().is_file() {
                let not_text = |name| io::Error::other(format!("rename {name:?}: it is not UTF-8"));
                names.push(name.into_string().map_err(not_text)?);
            }
        }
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

    /// Makes it store the rotations that it finds, if it follows the files. All streams end once `ending` is due.
    #[must_use]
    pub fn recording(self, ending: Ending) -> Self {
        Self { ending: self.follow.then_some(ending), ..self }
    }

    /// Makes it [adopt](Self::adopt) no rotation, truncation or new file, although it follows the files.
    #[must_use]
    pub fn without_new_files(self) -> Self {
        let tracker = Arc::new(Tracker::new(&self.folder, self.set.clone(), false).into());
        Self { tracker, ..self }
    }

    /// Fails unless the folder fits the store. If it `stores`, the folder becomes the one whose rotations are followed.
    pub async fn adopt(&self, stores: bool) -> Result<(), SourceError> {
        self.look(Purpose::Adopt { stores }, true).await.map(drop)
    }

    /// The files as a cluster would find them now.
    pub async fn inventory(&self) -> Result<Inventory, SourceError> {
        self.look(Purpose::Preview, true).await.map(Inventory)
    }

    /// The files as far as a cluster has recorded them.
    pub async fn stored_inventory(&self) -> Result<Inventory, SourceError> {
        self.look(Purpose::Read, true).await.map(Inventory)
    }

    /// Whether none of the streams will grow again.
    pub async fn have_ended(&self) -> Result<bool, SourceError> {
        Ok(self.finality(&*self.look(Purpose::Read, false).await?).iter().all(|&it| it))
    }

    async fn look(&self, purpose: Purpose, in_doubt: bool) -> Result<Arc<View>, SourceError> {
        let mut tracker = self.tracker.clone().lock_owned().await;
        let looking = async move {
            let mut looked = tracker.look(purpose, in_doubt).await;
            for _ in 1..LOOKS_MAX {
                if !matches!(&looked, Err(LookError::Folder(it)) if it.kind() == io::ErrorKind::Interrupted)
                {
                    break;
                }
                looked = tracker.look(purpose, in_doubt).await;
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
        let view = Arc::new(looked.map_err(|error| match error {
            LookError::Folder(error) => error.into(),
            LookError::Source(error) => error,
        })?);
        // Blocks are made only under a map that is stored.
        if purpose != Purpose::Preview && !view.awaits_truncation {
            *self.view.lock().unwrap() = Some(view.clone());
        }
        Ok(view)
    }

    async fn last_view(&self) -> Result<Arc<View>, SourceError> {
        let last = self.view.lock().unwrap().clone();
        match last {
            Some(view) if view.has_unrecorded_truncation() => self.look(Purpose::Read, true).await,
            Some(view) => Ok(view),
            None => self.look(Purpose::Read, false).await,
        }
    }

    /// A view from which the streams' ends may be reported.
    async fn settled_view(&self) -> Result<Arc<View>, SourceError> {
        let purpose = if self.ending.is_some() { Purpose::Follow } else { Purpose::Read };
        let started = Instant::now();
        loop {
            let view = self.look(purpose, false).await?;
            if !view.awaits_truncation {
                return Ok(view);
            } else if started.elapsed() >= TRUNCATION_WAIT_MAX {
                return Err(SourceError::Election(
                    "a file was copied, and may be truncated next".into(),
                ));
            }
            sleep(TRUNCATION_POLL_INTERVAL).await;
        }
    }

    /// For each stream, whether it has ended. One whose name has left the folder cannot get a `.done` file, and ends with the last of the others.
    fn finality(&self, view: &View) -> Vec<bool> {
        let naming = &self.set.naming;
        let has_ended = |chain: &FileChain| {
            let entry = view.open_file(chain).map(|it| &it.entry);
            let is_done = |name: &str| naming.pattern().is_none() && view.listing.is_done(name);
            let is_done = is_done(&chain.name)
                || self.set.is_timed && entry.is_some_and(|it| is_done(&it.name));
            let is_quiet =
                |it: &Entry| it.idle_time() >= listing::IDLE_MIN && !naming.matches(&it.name);
            let has_left =
                !view.listing.entries.contains_key(&chain.name) && entry.is_none_or(is_quiet);
            let is_abandoned =
                view.is_home && self.set.is_timed && (has_left || !naming.matches(&chain.name));
            (is_done || !is_abandoned).then_some(is_done || !self.follow)
        };
        let ended = Vec::from_iter(view.map.streams.iter().map(has_ended));
        let have_all_ended =
            !self.follow || ended.contains(&Some(true)) && !ended.contains(&Some(false));
        ended.into_iter().map(|it| it.unwrap_or(have_all_ended)).collect()
    }

    async fn end(&self, view: &View, stream: StreamId) -> Result<Offset, SourceError> {
        let chain = view.chain(stream)?;
        let Some((extent, id)) = chain.open_extent() else {
            return Ok(chain.next_offset().expect("no extent is open"));
        };
        let Located { entry, .. } = view.located(chain, id)?;
        // Without a sample, a truncation of the file could not be told from its growth.
        let is_unsampled =
            self.ending.is_some() && view.is_home && view.map.files[&id].samples.is_empty();
        let offset = if is_unsampled { extent.offset } else { extent.offset_of(entry.length) };
        let (_, synced) = self.note_end(stream, offset);
        if self.follow {
            synced.up_to(&entry.path, offset).await;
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
            it.later_length > 0
                && self.set.naming.matches(&it.name)
                && !self.set.names.contains(&it.name)
        });
        new.map(|it| it.name.clone())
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
        let mut reader = self.reader_in(&*self.last_view().await?, interval);
        // The files may have rotated since the last look, and may do so again during the next.
        for _ in 0..2 {
            if reader.is_ok() {
                return reader;
            }
            reader = self.reader_in(&*self.look(Purpose::Read, true).await?, interval);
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
        reader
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
        if is_empty && !view.found.files.contains_key(&id) && (may_truncate || extent.end.is_some())
        {
            return nothing();
        }
        // No end is reported of a file without samples, so this map is outdated.
        if may_truncate
            && self.ending.is_some()
            && !is_empty
            && extent.end.is_none()
            && view.map.files[&id].samples.is_empty()
        {
            return Err(SourceError::BeyondEnd);
        }
        let (file, length) = view.open(stream, from.offset)?;
        let is_intact = view.found.files[&id].is_intact;
        let guard = (may_truncate && is_intact)
            .then(|| (view.map.files[&id].samples.clone(), Instant::now()));
        let size = extent.offset_of(length);
        let end = extent
            .end
            .map(|it| extent.offset_of(if extent.has_vanished { it.max(length) } else { it }));
        let reader = FileReader {
            file,
            next: from.offset,
            end: until.offset.min(end.unwrap_or(Offset::MAX)),
            guard,
        };
        let longest = if end.is_none() { self.note_end(stream, size).0 } else { Offset::MAX };
        if size < from.offset || end.is_some() && size < reader.end {
            return Err(if size < longest { Change::Shrunk } else { Change::Short }.into());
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
        // The file first, as a length that was taken before it could miss the last write.
        let is_stopped = self.ending.as_ref().map_or(Ok(false), Ending::is_due)?;
        let view = self.settled_view().await?;
        let is_unrecorded = self.set.catalog.is_none() || self.ending.is_some() && !view.is_home;
        if self.follow
            && is_unrecorded
            && let Some(name) = self.new_file(&view)
        {
            return Err(Change::NewFile(name).into());
        }
        let finality = self.finality(&view);
        let end = async |stream: StreamId| {
            let offset = self.end(&view, stream).await?;
            Ok(StreamEnd { offset, is_final: is_stopped || finality[stream.index()] })
        };
        let ends = join_all(Vec::from_iter(streams.iter().map(|&it| end(it)))).await;
        Ok(Ends { stream_count: view.map.streams.len() as u32, ends, receivers: Vec::new() })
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
