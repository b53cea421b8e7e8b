//! Accounts for every byte of the files, and so makes the next revision of the [`FileMap`].
//!
//! With a reach in time, [`Account::in_time`] does that without I/O. It takes the map, what the files [were found to be](Found), what
//! the leader knows and the time. Afterwards each range of each related file is one of these:
//!
//! | It is | If |
//! |---|---|
//! | placed | An extent has it. It does not matter in which stream (`placing`) |
//! | a duplicate | It is a copy of bytes that are placed |
//! | excluded | It was rotated before the store was made, or lies in a hole |
//! | lost | It may have been destroyed unread. An extent without a file then marks the traces nearby (`losses`) |
//! | [pending](Verdict::Pending) | It has no whole span yet, or is an old file on its way back |
//! | [undecided](Verdict::Undecided) | Its file may be truncated next, or may be such a file's copy. No end is reported meanwhile |
//!
//! Skipping bytes takes evidence. Those that are still in doubt when a wait runs out are read.
//!
//! With a reach in lines, each stream is the files of its name in the order of their rotation, and nothing else may change (`in_lines`).

mod in_lines;
mod losses;
mod newcomer;
mod placing;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use etg_core::{Extent, FileId, FileMap, KnownFile, Sample, StreamState, Usage};
use etg_span::Format;
use tokio::time::Instant;

pub use self::losses::{is_needed, is_passing};
use self::newcomer::Newcomer;
use super::copies::{CopyWatch, Likeness};
use super::ending::Names;
use super::facts::Seen;
use super::generations;
use super::listing::{IDLE_MIN, Listing};
use super::naming::{Rank, is_stream, rank_in};
use super::recognising::{Found, Holder, Original, Other, is_live};
use crate::source::Change;

/// A new file with a name that is read, and no rotation's, may only repeat another. It is read if no truncation follows within this time.
const ALIKE_MAX: Duration = Duration::from_secs(2);
/// A file has no more anchors than this, besides those at which copies in the folder begin.
const ANCHORS_MAX: usize = 16;
/// Beyond so many extents, the map forgets the oldest that are not needed, although a repair could use them. Slow files that take
/// turns in a stream get one for each write.
const EXTENTS_MAX: usize = 8_192;
/// The map remembers so many files that have left the folder, and one more for each compressed file in it.
const DEPARTED_MAX: usize = 1_024;

/// Why the bytes of a file have no place yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// No whole span is known to be among them that was not read.
    Pending,
    /// No end may be reported until it is clear what they are.
    Undecided,
}

/// What one node has timed.
#[derive(Debug, Default)]
pub struct Timers {
    copies: CopyWatch,
    missing_since: BTreeMap<FileId, Instant>,
}

/// An account in the making.
pub struct Account<'a> {
    pub names: Names<'a>,
    pub format: Format,
    pub is_timed: bool,
    /// Whether nothing more will be written.
    pub is_over: bool,
    pub progress: &'a [StreamState],
    /// The map that is stored.
    pub stored: &'a FileMap,
    pub map: FileMap,
    pub found: Found,
    /// The files that have no extent yet, but may get one, by each of their names.
    pub unplaced: BTreeMap<String, Verdict>,
    /// A sentence for each loss that `map` records and `stored` does not, with the name of its stream.
    pub losses: Vec<(String, String)>,
}

impl<'a> Account<'a> {
    /// Follows rotations and takes in new files under a reach in time.
    pub fn in_time(&mut self, timers: &mut Timers, now: Instant) {
        self.note_holders();
        let missing_since = std::mem::take(&mut timers.missing_since);
        self.settle_missing_files(&missing_since, timers, now);
        self.settle_closed_files();
        self.settle_passing_files(&missing_since, timers, now);
        self.settle_compressed_files();
        self.keep_fresh_copies();
        let mut newcomers = Vec::new();
        self.map.unread.clear();
        for other in self.found.others.clone().into_iter().filter(|it| !it.seen.is_compressed()) {
            if !self.is_duplicate(&other, timers, now) {
                newcomers.extend(self.newcomer(other.seen));
            }
        }
        self.place_all(newcomers);
        let listed = BTreeSet::from_iter(self.listing().entries.values().map(|it| it.inode));
        timers.copies.retain(|it| listed.contains(it));
        self.map.mirrors.retain(|it| listed.contains(it));
        self.forget_gone_files();
    }

    /// Fails if an open file was set aside, and a copy of it has taken its name, as with `sed -i.bak`. That is no rotation.
    pub fn check_none_is_rewritten(&self) -> Result<(), Change> {
        for chain in &self.map.streams {
            let Some(aside) = chain.open_extent().and_then(|it| self.holder(it.1)) else {
                continue;
            };
            let anchor = |it: &Seen| it.facts.first_span.as_ref().map(|it| it.checksum);
            let repeats =
                |it: &Other| it.seen.entry.name == chain.name && anchor(&it.seen) == anchor(aside);
            if anchor(aside).is_some()
                && self.is_live(&chain.name)
                && rank_in(&chain.name, &aside.entry.name).is_none()
                && self.found.others.iter().any(repeats)
            {
                return Err(Change::Rewritten(chain.name.clone(), aside.entry.name.clone()));
            }
        }
        Ok(())
    }

    fn listing(&self) -> &'a Listing {
        self.names.listing
    }

    fn is_live(&self, name: &str) -> bool {
        is_live(self.names.naming, self.stored, self.listing(), name)
    }

    fn holder(&self, id: FileId) -> Option<&Seen> {
        self.found.holders.get(&id).map(|it| &it.seen)
    }

    fn file_mut(&mut self, id: FileId) -> &mut KnownFile {
        self.map.files.get_mut(&id).expect("the map has every file that it names")
    }

    fn progress(&self, stream: usize) -> StreamState {
        self.progress.get(stream).copied().unwrap_or_default()
    }

    fn leave_unplaced(&mut self, seen: &Seen, verdict: Verdict) {
        let names = seen.aliases.iter().chain([&seen.entry.name]);
        self.unplaced.extend(names.map(|it| (it.clone(), verdict)));
    }

    /// A fresh copy of a rotated file may take the place of that next, as with logrotate's `renamecopy`. So no cleaner may delete it.
    fn keep_fresh_copies(&mut self) {
        let is_fresh = |Other { seen, copy_of }: &&Other| {
            let original = copy_of.as_ref().and_then(|it| it.seen.as_ref());
            !seen.is_idle()
                && !seen.is_compressed()
                && original.is_some_and(|it| !self.is_live(&it.entry.name))
        };
        for seen in
            Vec::from_iter(self.found.others.iter().filter(is_fresh).map(|it| it.seen.clone()))
        {
            self.leave_unplaced(&seen, Verdict::Pending);
        }
    }

    /// Brings the map up to date with the files that it knows already.
    fn note_holders(&mut self) {
        for (id, Holder { seen, broken }) in self.found.holders.clone() {
            let (entry, is_timed) = (&seen.entry, self.is_timed);
            let is_rotated = !is_timed && !is_stream(&self.map, &entry.name);
            let file = self.file_mut(id);
            if file.inode.is_none() && !is_timed {
                file.begun_nanos = file.begun_nanos.or(generations::begun_nanos(entry));
            }
            file.was_put_back |= is_rotated && file.inode.is_some_and(|it| it != entry.inode);
            (file.inode, file.left_in) = (Some(entry.inode), None);
            file.name.clone_from(&entry.name);
            file.anchors.retain(|it| !broken.contains(it));
            file.samples.retain(|it| !broken.contains(it));
            if file.samples.is_empty() && file.anchors.is_empty() && file.usage == Usage::Open {
                self.skip_hole(id, &seen);
            }
            self.sample_start(id, &seen);
        }
    }

    /// No end beyond an extent's start is reported before its file has checksums, so that start can still move behind a hole.
    fn skip_hole(&mut self, id: FileId, seen: &Seen) {
        let was_unsampled = self.stored.files[&id].checksums().next().is_none();
        let may_move =
            was_unsampled && self.is_timed && self.stored.revision > 0 && seen.facts.hole > 0;
        let extents = self.map.streams.iter_mut().filter_map(|it| it.extents.last_mut());
        for extent in extents.filter(|it| it.file == Some(id) && it.start == 0) {
            if may_move && seen.facts.head.is_some() {
                extent.start = seen.facts.start;
            }
        }
    }

    /// Records how the file `id` begins, unless that is known.
    fn sample_start(&mut self, id: FileId, seen: &Seen) {
        let is_anchored = seen.facts.first_span.as_ref().is_some_and(|it| self.add_anchor(id, it));
        let file = self.file_mut(id);
        if file.samples.is_empty() || is_anchored && file.usage == Usage::Open {
            file.samples = Vec::from_iter(seen.facts.head.clone());
        }
    }

    /// Records how the file `id` ends.
    fn sample_end(&mut self, id: FileId, seen: &Seen) {
        if let Some(anchor) = seen.facts.end.as_ref().and_then(|it| it.last_span.as_ref()) {
            self.add_anchor(id, anchor);
        }
        self.file_mut(id).samples =
            seen.facts.head.iter().chain(&seen.facts.tail).cloned().collect();
    }

    /// Returns whether the file `id` did not have this `anchor`.
    fn add_anchor(&mut self, id: FileId, anchor: &Sample) -> bool {
        let file = self.map.files.get_mut(&id).expect("the map has every file that it names");
        if file.anchors.contains(anchor) {
            return false;
        }
        let firsts = self.found.others.iter().filter_map(|it| it.seen.facts.first_span.as_ref());
        let is_spare = |anchor: &Sample| firsts.clone().all(|it| it.checksum != anchor.checksum);
        let spare =
            Vec::from_iter((1..file.anchors.len()).filter(|&it| is_spare(&file.anchors[it])));
        if spare.len() + 1 >= ANCHORS_MAX {
            file.anchors.remove(spare[0]);
        }
        let place = file.anchors.partition_point(|it| it.bytes.start < anchor.bytes.start);
        file.anchors.insert(place, anchor.clone());
        file.first_span = None;
        true
    }

    /// Whether `other` is not to be read now, as it is a copy or may turn out to be one.
    fn is_duplicate(&mut self, other: &Other, timers: &mut Timers, now: Instant) -> bool {
        let Other { seen, copy_of: Some(Original { id, seen: original, is_piece }) } = other else {
            return false;
        };
        if self.is_live(&seen.entry.name) {
            // Identical lines are separate spans, so only a file that restores or replaces its original is a copy.
            let (is_awaited, verdict) = match original {
                Some(_) => (
                    seen.age < ALIKE_MAX && !is_stream(&self.map, &seen.entry.name),
                    Verdict::Undecided,
                ),
                None => (true, Verdict::Pending),
            };
            let is_awaited = is_awaited && !seen.is_idle() && !self.is_over && !is_piece;
            is_awaited.then(|| self.leave_unplaced(seen, verdict));
            return is_awaited;
        }
        if let Some((id, anchor)) = id.zip(seen.facts.first_span.as_ref()).filter(|_| !is_piece)
            && !self.map.files[&id].anchors.is_empty()
        {
            self.add_anchor(id, anchor);
        }
        let is_open = id.is_some_and(|id| self.map.files[&id].usage == Usage::Open);
        let is_written = |it: &&Seen| !is_piece && (is_open || self.is_live(&it.entry.name));
        let Some(original) = original.as_ref().filter(is_written) else { return true };
        let is_rotated = self.names.naming.is_related(&seen.entry.name);
        match timers.copies.judge(seen, original, is_rotated, now) {
            Likeness::Continuation if is_rotated => return false,
            _ if self.map.mirrors.contains(&seen.entry.inode) => {}
            Likeness::Fresh => self.leave_unplaced(seen, Verdict::Undecided),
            Likeness::Mirror => _ = self.map.mirrors.insert(seen.entry.inode),
            Likeness::Backup | Likeness::Continuation => {
                id.iter().for_each(|&id| self.split_after(id, seen))
            }
        }
        true
    }

    /// A file of its own as a newcomer, if it is to be read and has anything to read.
    fn newcomer(&mut self, seen: Seen) -> Option<Newcomer> {
        let Seen { entry, facts, .. } = &seen;
        let earlier =
            self.stored.unread.iter().find(|it| it.0 == entry.inode).map(|it| it.1.clone());
        let (family, is_rotated) = match self.family_of(&entry.name) {
            Some((family, rank)) => (family, rank != Rank::Live),
            None => (earlier.clone()?, true),
        };
        let is_over = self.is_over || self.names.is_done(&family);
        // Until a file has a span, nothing tells whether it is a copy.
        let has_waited =
            seen.is_idle() || seen.age >= if is_rotated { IDLE_MIN } else { ALIKE_MAX };
        let is_due = facts.has_content && has_waited
            || facts.length > facts.hole && (is_over || facts.is_unreadable);
        if facts.first_span.is_some() || is_due {
            return Some(Newcomer { family, is_rotated, seen, known: None });
        }
        if !is_rotated || !seen.is_idle() || self.may_end_a_line(&family, &seen) {
            // It may be all that was copied of a file that has had no span until now, or none behind its hole.
            let live = self.listing().entries.get(&family).filter(|it| it.length > entry.length);
            let is_copy = is_rotated
                && !has_waited
                && live
                    .is_some_and(|it| facts.hole > 0 || self.may_be_truncated(&family, it, &seen));
            self.leave_unplaced(&seen, if is_copy { Verdict::Undecided } else { Verdict::Pending });
        }
        if !is_rotated || earlier.is_some() {
            self.map.unread.push((entry.inode, family.clone()));
        }
        if !is_rotated {
            self.reserve_stream(&family);
        }
        None
    }

    /// The name under which the file that is now called `name` was written, if that is a name of files which are read.
    fn family_of<'n>(&self, name: &'n str) -> Option<(String, Rank<'n>)> {
        let is_there =
            |name: &str| self.listing().entries.contains_key(name) || is_stream(self.stored, name);
        let rotation = self.names.naming.rotation(name, is_there);
        let is_read = self.names.naming.matches(name);
        rotation
            .filter(|_| !is_stream(self.stored, name))
            .or(is_read.then(|| (name.into(), Rank::Live)))
    }

    /// Makes a known file of one that was `seen`.
    fn add_file(&mut self, seen: &Seen, usage: Usage) -> FileId {
        let (name, inode) = (seen.entry.name.clone(), Some(seen.entry.inode));
        let begun_nanos = generations::begun_nanos(&seen.entry).filter(|_| !self.is_timed);
        let file = KnownFile { name, inode, begun_nanos, usage, ..KnownFile::default() };
        let id = self.map.add_file(file);
        self.found.holders.insert(id, Holder { seen: seen.clone(), broken: Vec::new() });
        self.sample_start(id, seen);
        if usage == Usage::Ignored {
            self.sample_end(id, seen);
        }
        id
    }

    /// Closes the open extent of `stream` at this byte, up to which its file then counts as read.
    fn close_at(&mut self, stream: usize, end: u64) {
        let (_, id) = self.map.streams[stream].open_extent().expect("an extent is open");
        let extent = self.map.streams[stream].extents.last_mut().expect("it is the last");
        let end = end.max(extent.start);
        extent.end = Some(end);
        self.file_mut(id).usage = Usage::ReadUntil(end);
    }

    /// Closes the open extent of `stream` where its file ends, unless that has lost bytes that were read, which only reading it may report.
    fn close(&mut self, stream: usize, seen: &Seen) {
        let (extent, id) = self.map.streams[stream].open_extent().expect("an extent is open");
        self.close_at(
            stream,
            seen.facts.length.max(extent.byte_at(self.progress(stream).claimed())),
        );
        self.sample_end(id, seen);
    }

    /// Appends an open extent for the file `id` from this byte on.
    fn append(&mut self, stream: usize, id: FileId, start: u64) {
        let chain = &mut self.map.streams[stream];
        let offset = chain.next_offset().expect("the last extent is closed");
        chain.extents.push(Extent {
            offset,
            file: Some(id),
            start,
            end: None,
            ..Extent::default()
        });
        self.file_mut(id).usage = Usage::Open;
    }

    fn limit_extents(&mut self) {
        if self.map.streams.iter().map(|it| it.extents.len()).sum::<usize>() <= EXTENTS_MAX {
            return;
        }
        let share = EXTENTS_MAX / self.map.streams.len();
        for stream in 0..self.map.streams.len() {
            let spare = self
                .passed_extents(stream)
                .min(self.map.streams[stream].extents.len().saturating_sub(share));
            self.map.streams[stream].extents.drain(..spare);
        }
    }

    /// How many of the first extents of `stream` are not needed. The one before that which is being read is, as an unfinished window may yet read it.
    fn passed_extents(&self, stream: usize) -> usize {
        let (extents, needed_from) =
            (&self.map.streams[stream].extents, self.progress(stream).needed_from);
        extents.partition_point(|it| it.offset <= needed_from).saturating_sub(2)
    }

    /// Notes which files have left the folder. It forgets the oldest of those that are no longer needed, and the extents before theirs.
    fn forget_gone_files(&mut self) {
        let (mut gone, revision) = (Vec::new(), self.stored.revision + 1);
        let copied = self.found.others.iter().filter_map(|it| it.copy_of.as_ref()?.id);
        let mut kept = BTreeSet::from_iter(copied);
        for (stream, chain) in self.map.streams.iter().enumerate() {
            kept.extend(
                chain.extents[self.passed_extents(stream)..].iter().filter_map(|it| it.file),
            );
        }
        for (id, file) in &mut self.map.files {
            if file.usage != Usage::Open && !self.found.holders.contains_key(id) {
                // An inode without a time of birth may be another file's at once.
                file.inode
                    .take_if(|it| it.born_nanos.is_none() || self.found.truncated.contains_key(id));
                gone.push((*file.left_in.get_or_insert(revision), *id));
            }
        }
        gone.sort_unstable();
        let compressed =
            self.listing().entries.keys().filter(|it| super::naming::is_compressed(it));
        gone.truncate(gone.len().saturating_sub(DEPARTED_MAX + compressed.count()));
        let forgotten = &BTreeSet::from_iter(gone.into_iter().map(|it| it.1)) - &kept;
        for chain in &mut self.map.streams {
            let last = chain
                .extents
                .iter()
                .rposition(|it| it.file.is_some_and(|id| forgotten.contains(&id)));
            chain.extents.drain(..last.map_or(0, |last| last + 1));
        }
        self.map.files.retain(|id, _| !forgotten.contains(id));
        self.limit_extents();
        self.map.empty_names.retain(|it| self.names.listing.entries.contains_key(it));
    }
}
