//! Makes the next revision of a [`FileMap`] from a look at the folder.
//!
//! With a reach in lines, each stream is the files of its name in the order of their rotation, and nothing else may change.
//!
//! With a reach in time, it does not matter in which stream a line is. A new file goes on in the stream of its name if it can, and
//! else in any that is idle, so that streams stay few. The extent before is closed for that, at the end of a line or record. If its file
//! grows later, as a renamed one may, the new bytes are an extent of their own. So closing never loses anything.

mod in_lines;

use std::collections::BTreeSet;
use std::fs::File;
use std::io;

use etg_core::{Extent, FileChain, FileId, FileMap, KnownFile, Sample, StreamPlan, Usage};
use etg_span::Format;

use super::absence::{Absences, has_no_successor};
use super::content::{self, ends_whole, first_byte, has_all, head, padding};
use super::copies::{CopyWatch, Likeness};
use super::generations;
use super::listing::{Entry, IDLE_MIN, Listing, changing};
use super::locating::{Located, Locations};
use super::naming::{Naming, Rank, is_stream, rank_in, rotated_from};
use super::returning::{self, Return};
use crate::source::Change;
use crate::stream_file::tail;

/// A file is sampled anew whenever it grows, until its first sample has so many bytes.
const SAMPLE_BYTES_MIN: u64 = 128;

/// A revision in the making.
pub struct Revising<'a> {
    pub naming: &'a Naming,
    pub format: Format,
    pub listing: &'a Listing,
    /// The streams in the newest plan, if there is one.
    pub planned: &'a [StreamPlan],
    /// Whether the reach is in time.
    pub is_timed: bool,
    pub absences: &'a Absences,
    pub map: FileMap,
    pub found: Locations,
    /// Whether `map` must be stored. A file's new name alone is a reason only if it shows that the file is not awaited once it is gone.
    pub has_changed: bool,
    /// The files that have no extent yet, but may get one.
    pub awaited: Vec<String>,
    /// Whether one of those is being copied from an open file, which may be truncated next.
    pub awaits_truncation: bool,
}

/// Some bytes of a file that need a place in a stream.
struct Newcomer<'a> {
    /// The name under which they were written.
    family: String,
    rank: Rank<'a>,
    entry: Entry,
    /// The file and the byte from which it is new, if it was read before.
    known: Option<(FileId, u64)>,
}

impl<'a> Revising<'a> {
    /// Brings the map up to date with the files that it knows already, without a change of any extent.
    pub fn note_known_files(&mut self) -> io::Result<()> {
        for (id, Located { entry, is_intact }) in self.found.files.clone() {
            let begun_nanos = self.begun_nanos(&entry);
            let is_rotated = !self.is_timed && !is_stream(&self.map, &entry.name);
            let known = &self.map.files[&id];
            self.has_changed |= self.is_timed
                && known.usage == Usage::Open
                && !self.listing.entries.contains_key(&known.name);
            let file = self.file_mut(id);
            file.name.clone_from(&entry.name);
            file.begun_nanos = file.begun_nanos.or(begun_nanos.filter(|_| file.inode.is_none()));
            file.was_put_back |= is_rotated && file.inode.is_some_and(|it| it != entry.inode);
            let has_moved = file.inode.replace(entry.inode) != Some(entry.inode);
            let (usage, samples) = (file.usage, file.samples.clone());
            self.has_changed |= has_moved;
            let sampled = samples.first().map_or(0, |it| it.bytes.end - it.bytes.start);
            let start = samples.first().map_or(0, |it| it.bytes.start);
            // Files often begin alike, so a sample of a few bytes would not show a truncation.
            let is_short = sampled < Sample::BYTES_MAX
                && (self.is_timed || sampled == 0)
                && entry.length
                    > start + if sampled < SAMPLE_BYTES_MIN { sampled } else { 4 * sampled };
            if usage == Usage::Open && (is_short || !is_intact) {
                let (file, _) = entry.open()?;
                if is_intact || !has_all(&file, &samples)? {
                    self.take_samples(id, &file, entry.length)?;
                }
                if is_intact && !has_all(&file, &samples)? {
                    return Err(changing());
                }
            }
            match usage {
                Usage::Open if is_intact => self.note_first_span(id, &entry)?,
                // What a closed file gains after it was cut short is new.
                Usage::ReadUntil(end)
                    if self.is_timed && !is_intact && entry.later_length < end =>
                {
                    self.ignore_rest_of(id, &entry, Usage::ReadUntil(entry.later_length))?
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Records how the open file `id` begins, and how it ends at this `length`.
    fn take_samples(&mut self, id: FileId, file: &File, length: u64) -> io::Result<()> {
        let (is_empty, format) = (self.map.files[&id].samples.is_empty(), self.format);
        let may_skip_hole = is_empty && self.is_timed && self.map.revision > 0;
        let mut extents = self.map.streams.iter_mut().filter_map(|it| it.extents.last_mut());
        let extent =
            extents.find(|it| it.file == Some(id) && it.end.is_none()).expect("the file is open");
        // No end beyond the extent's start is reported before its file has samples, so that start can still move.
        if may_skip_hole && extent.start == 0 {
            let Some(start) = first_byte(file, length, format)? else { return Ok(()) };
            extent.start = start;
        }
        let start = extent.start.min(length);
        let ranges = [head(start, length), tail(start, length)];
        let samples = ranges.into_iter().filter(|it| !it.is_empty()).map(|it| sample(file, it));
        self.file_mut(id).samples = samples.collect::<io::Result<_>>()?;
        self.has_changed = true;
        Ok(())
    }

    /// Records the first span of the file `id`, once that is whole.
    fn note_first_span(&mut self, id: FileId, entry: &Entry) -> io::Result<()> {
        let known = &self.map.files[&id];
        let start = known.samples.first().map(|it| it.bytes.start);
        let Some(start) = start.filter(|_| self.is_timed && known.first_span.is_none()) else {
            return Ok(());
        };
        let (file, _) = entry.open()?;
        let first_span = content::first_span(&file, start..entry.length, self.format)?;
        if first_span.is_some() && has_all(&file, &known.samples)? {
            (self.file_mut(id).first_span, self.has_changed) = (first_span, true);
        }
        Ok(())
    }

    fn file_mut(&mut self, id: FileId) -> &mut KnownFile {
        self.map.files.get_mut(&id).expect("the map has every file that it names")
    }

    /// The entries that are none of the known files, nor further links to one. Of several links to a new file, one whose name is read counts.
    fn unknown_entries(&self) -> Vec<&'a Entry> {
        let mut inodes = BTreeSet::from_iter(self.found.files.values().map(|it| it.entry.inode));
        let mut entries =
            Vec::from_iter(self.listing.entries.values().filter(|it| !inodes.contains(&it.inode)));
        entries.sort_by_cached_key(|it| !self.naming.matches(&it.name));
        entries.retain(|it| inodes.insert(it.inode));
        entries
    }

    /// The file of the open extent of `stream`, if that is in the folder.
    fn open_entry(&self, stream: usize) -> Option<&Entry> {
        Some(&self.found.files.get(&self.map.streams[stream].open_extent()?.1)?.entry)
    }

    /// Fails if an open file was set aside, and a copy of it has taken its name, as with `sed -i.bak`. That is no rotation.
    pub fn check_none_is_rewritten(&self) -> io::Result<Result<(), Change>> {
        let first_span =
            |it: &Entry| content::first_span(&it.open()?.0, 0..it.later_length, self.format);
        for (stream, FileChain { name, .. }) in self.map.streams.iter().enumerate() {
            let aside = self.open_entry(stream).filter(|it| rank_in(name, &it.name).is_none());
            if let Some((aside, live)) = aside.zip(self.listing.entries.get(name))
                && live.inode != aside.inode
                && let Some(span) = first_span(live)?
                && first_span(aside)? == Some(span)
            {
                return Ok(Err(Change::Rewritten(name.clone(), aside.name.clone())));
            }
        }
        Ok(Ok(()))
    }

    /// Follows rotations and takes in new files under a reach in time.
    pub fn follow_in_time(&mut self, copies: &mut CopyWatch) -> io::Result<()> {
        for stream in 0..self.map.streams.len() {
            self.close_if_lost(stream)?;
        }
        self.found.files.retain(|id, Located { entry, .. }| {
            !matches!(self.map.files[id].usage, Usage::CopyOf(it) if it != entry.later_length)
        });
        self.take_back_returned_files()?;
        let (mut newcomers, mut grown) = (Vec::new(), Vec::new());
        for (&id, Located { entry, .. }) in &self.found.files {
            if let Usage::ReadUntil(end) = self.map.files[&id].usage
                && entry.later_length > end
            {
                let family = self.family_of(&entry.name).map_or(entry.name.clone(), |it| it.0);
                let (entry, known) = (entry.clone(), Some((id, end)));
                grown.push(Newcomer { family, rank: Rank::Live, entry, known });
            }
        }
        let mut unknown = self.unknown_entries();
        unknown.retain(|it| !self.awaited.contains(&it.name));
        let open = Vec::from_iter(
            (0..self.map.streams.len()).filter_map(|it| self.open_entry(it)).cloned(),
        );
        let new_live = unknown.iter().copied().filter(|it| self.is_live(&it.name));
        let originals = Vec::from_iter(open.iter().chain(new_live));
        copies.forget_all_but(&unknown);
        for entry in unknown {
            let family = self.family_of(&entry.name);
            let rotation_of =
                family.as_ref().filter(|it| it.1 != Rank::Live).map(|it| it.0.as_str());
            let likeness = match is_stream(&self.map, &entry.name) {
                true => Likeness::None,
                false => copies.judge(
                    entry,
                    rotation_of,
                    self.naming.matches(&entry.name),
                    &originals,
                )?,
            };
            match (likeness, family) {
                (Likeness::FreshCopy, _) => {
                    self.awaits_truncation = true;
                    self.awaited.push(entry.name.clone());
                }
                (Likeness::OldCopy, _) => self.ignore(entry, Usage::CopyOf(entry.later_length))?,
                (Likeness::None, Some((family, rank))) => {
                    newcomers.push(Newcomer { family, rank, entry: entry.clone(), known: None });
                }
                (Likeness::None, None) | (Likeness::Mirror, _) => {}
            }
        }
        if newcomers.iter().any(|it| it.rank != Rank::Live) {
            self.check_none_is_truncated()?;
        }
        newcomers.sort_by(|a, b| (&a.family, a.rank).cmp(&(&b.family, b.rank)));
        newcomers.into_iter().chain(grown).try_for_each(|it| self.place(it))
    }

    /// Fails with [`changing`] if an open file was truncated since it was located. Its copy has then seemed to be a file of its own.
    fn check_none_is_truncated(&self) -> io::Result<()> {
        for (id, Located { entry, is_intact }) in &self.found.files {
            let KnownFile { usage: Usage::Open, samples, .. } = &self.map.files[id] else {
                continue;
            };
            let (file, length) = entry.open()?;
            if *is_intact && (length < entry.later_length || !has_all(&file, samples)?) {
                return Err(changing());
            }
        }
        Ok(())
    }

    /// Takes the closed files that have come back into the map, and awaits those that may be on their way. A file with a rotated
    /// name may also be a second copy of one that is still there.
    fn take_back_returned_files(&mut self) -> io::Result<()> {
        for entry in self.unknown_entries() {
            let Some((_, rank)) = self.family_of(&entry.name) else { continue };
            let located = |id| self.found.files.get(id).map(|it| &it.entry);
            let files = self.map.files.iter().map(|(id, file)| (file, located(id)));
            let files = files.filter(|it| it.1.is_none() || rank != Rank::Live);
            let departed = self.map.departed.iter().map(|it| (it, None));
            match returning::judge((entry, rank), self.format, files.chain(departed))? {
                Return::None => {}
                Return::Unfinished => self.awaited.push(entry.name.clone()),
                Return::SecondCopy => self.ignore(entry, Usage::CopyOf(entry.later_length))?,
                Return::Of(known) => {
                    self.map.departed.retain(|it| *it != known);
                    let (id, name) = (self.add_file(entry), entry.name.clone());
                    *self.file_mut(id) = KnownFile { name, inode: Some(entry.inode), ..known };
                }
            }
        }
        Ok(())
    }

    /// The name under which the file that is now called `name` was written, if that is a name of files which are read.
    fn family_of<'n>(&self, name: &'n str) -> Option<(String, Rank<'n>)> {
        let is_stream = |name: &str| is_stream(&self.map, name);
        match self.naming.matches(name) {
            true => rotated_from(name, |it| is_stream(it) || self.is_listed(it))
                .filter(|_| !is_stream(name))
                .or(Some((name.into(), Rank::Live))),
            false => rotated_from(name, |it| self.naming.matches(it)),
        }
    }

    fn is_listed(&self, name: &str) -> bool {
        self.naming.matches(name) && self.listing.entries.contains_key(name)
    }

    fn is_live(&self, name: &str) -> bool {
        self.family_of(name).is_some_and(|it| it.1 == Rank::Live)
    }

    /// Closes the open extent of `stream` if its file was truncated, or is gone and not awaited, and records that lines may be lost.
    fn close_if_lost(&mut self, stream: usize) -> io::Result<()> {
        let Some((extent, id)) = self.map.streams[stream].open_extent() else { return Ok(()) };
        let mut may_have_lost = self.found.truncated.contains(&id);
        if self.found.files.contains_key(&id) {
            if !may_have_lost {
                return Ok(());
            }
            self.close(stream, true)?;
        } else {
            let planned = self.planned.get(stream);
            let indexed = planned.map_or(0, |it| it.indexed.offset).max(extent.offset);
            let sampled =
                self.map.files[&id].samples.iter().map(|it| extent.offset_of(it.bytes.end));
            let known_end = sampled.fold(indexed, Ord::max);
            may_have_lost |=
                planned.map_or(0, |it| it.needed_from.offset).max(extent.offset) < known_end;
            let (chain, file) = (&self.map.streams[stream], &self.map.files[&id]);
            // Nobody knows what a file has gained that was empty at the last look.
            let is_needed = may_have_lost || file.samples.is_empty();
            let has_ended = planned.is_some_and(|it| it.indexed.has_ended());
            if has_no_successor(chain, file, self.listing)
                && !self.found.truncated.contains(&id)
                && self.absences.awaits((id, &file.name), self.listing, is_needed, has_ended)
            {
                return Ok(());
            }
            // A file that was rotated and compressed while it was open may have gained lines, and so may its successors.
            let name = self.map.streams[stream].name.clone();
            may_have_lost |= self.listing.compressed_rotations(&name).next().is_some();
            let last = self.map.streams[stream].extents.last_mut().expect("one is open");
            (last.end, last.has_vanished) = (Some(extent.byte_at(known_end)), true);
            // If the file is put back, the rest of it is read.
            self.file_mut(id).usage = Usage::ReadUntil(extent.byte_at(known_end));
            self.has_changed = true;
        }
        if may_have_lost {
            self.append_truncation(stream);
        }
        Ok(())
    }

    /// Gives a `newcomer` an extent, unless it can wait.
    fn place(&mut self, newcomer: Newcomer) -> io::Result<()> {
        let Newcomer { mut family, rank, entry, known } = newcomer;
        let streams = 0..self.map.streams.len();
        // A rotated file that is younger than the one under the stream's name is none of its earlier generations.
        let is_older_and_live = |current: &Entry| {
            let births = current.inode.born_nanos.zip(entry.inode.born_nanos);
            current.name == family
                && births.map_or(matches!(rank, Rank::Numbered(_)), |(current, new)| current < new)
        };
        let is_original_written = rank != Rank::Live
            && streams.clone().filter_map(|it| self.open_entry(it)).any(is_older_and_live);
        let matches = self.naming.matches(&entry.name);
        if is_original_written && matches && !entry.name.starts_with(&family) {
            // It is a file of its own whose name only looks rotated, such as `node-2.log` beside `node.log`.
            family.clone_from(&entry.name);
        } else if self.map.revision == 0 && rank != Rank::Live && !matches {
            let current = streams.clone().find(|&it| self.map.streams[it].name == family);
            let current = current.and_then(|it| self.open_entry(it));
            if current.is_none_or(|it| rank_in(&family, &it.name) > Some(rank)) {
                return self.ignore(&entry, Usage::Ignored);
            }
        }
        let namesakes =
            Vec::from_iter(streams.clone().filter(|&it| self.map.streams[it].name == family));
        // The writer of a renamed file may not have moved on to an empty successor yet.
        let has_writer = namesakes.iter().any(|&it| self.open_entry(it).is_some());
        if entry.later_length == 0 && (has_writer || family != entry.name) {
            self.awaited.push(entry.name);
            return Ok(());
        }
        let is_succeeded = |it: &usize| match self.open_entry(*it) {
            Some(current) => current.name != family && known.is_none(),
            None => true,
        };
        let succeeded = namesakes.iter().copied().filter(is_succeeded);
        let candidates = Vec::from_iter(succeeded.chain(streams.filter(|&it| self.is_spare(it))));
        let mut stream = self.map.streams.len();
        for candidate in candidates {
            if self.close(candidate, false)? {
                stream = candidate;
                break;
            }
        }
        self.map.streams.resize_with(self.map.streams.len().max(stream + 1), FileChain::default);
        self.map.streams[stream].name = family;
        // Its original was copied and truncated before any of that was seen.
        if is_original_written && self.map.streams[stream].name != entry.name {
            self.append_truncation(stream);
        }
        self.append(stream, &entry, known)
    }

    /// Whether `stream` may be given to a file of another name. Without a pattern, a name keeps one stream for its `.done` file to end.
    fn is_spare(&self, stream: usize) -> bool {
        let name = &self.map.streams[stream].name;
        let is_first_of_name =
            self.map.streams.iter().position(|it| it.name == *name) == Some(stream);
        let is_reserved = is_first_of_name && self.listing.entries.contains_key(name)
            || self.listing.is_done(name);
        (self.naming.pattern().is_some() || !is_reserved)
            && self.open_entry(stream).is_none_or(|it| it.idle_time() >= IDLE_MIN)
    }

    /// Closes the open extent of `stream` where its file ends now, and returns whether the stream has no open extent then. Unless
    /// the file `is_over`, that must be the end of a line or record.
    fn close(&mut self, stream: usize, is_over: bool) -> io::Result<bool> {
        let Some((_, id)) = self.map.streams[stream].open_extent() else { return Ok(true) };
        // A file that is open and not found is awaited.
        let Some(Located { entry, .. }) = self.found.files.get(&id) else { return Ok(false) };
        let (file, length) = entry.open()?;
        if self.map.files[&id].samples.is_empty() {
            self.take_samples(id, &file, length)?;
        }
        let extent = self.map.streams[stream].extents.last_mut().expect("one is open");
        let indexed = self.planned.get(stream).map(|it| it.indexed);
        let indexed = indexed.filter(|it| it.framing == etg_stream::Framing::LineStart);
        let from = extent.byte_at(indexed.map_or(0, |it| it.offset));
        // The file has lost bytes that were read, which only reading it may report.
        let end = length.max(from);
        if !is_over && (end > length || !ends_whole(&file, from..end, self.format)?) {
            return Ok(false);
        }
        extent.end = Some(end);
        let last_bytes = Some(tail(0, length)).filter(|it| !it.is_empty());
        let last_bytes = last_bytes.map(|it| sample(&file, it)).transpose()?;
        let known = self.file_mut(id);
        known.samples.truncate(1);
        known.samples.extend(last_bytes);
        (known.usage, self.has_changed) = (Usage::ReadUntil(end), true);
        Ok(true)
    }

    /// Appends an open extent for `entry`: all of it, or what follows the part that is `known`.
    fn append(
        &mut self,
        stream: usize,
        entry: &Entry,
        known: Option<(FileId, u64)>,
    ) -> io::Result<()> {
        let (id, start) = known.unwrap_or_else(|| (self.add_file(entry), 0));
        let chain = &mut self.map.streams[stream];
        let offset = chain.next_offset().expect("the last extent is closed");
        chain.extents.push(Extent {
            offset,
            file: Some(id),
            start,
            end: None,
            has_vanished: false,
        });
        (self.file_mut(id).usage, self.has_changed) = (Usage::Open, true);
        if known.is_none() && entry.length > 0 {
            self.take_samples(id, &entry.open()?.0, entry.length)?;
        }
        self.note_first_span(id, entry)
    }

    fn append_truncation(&mut self, stream: usize) {
        let chain = &mut self.map.streams[stream];
        let offset = chain.next_offset().expect("the last extent is closed");
        let end = Some(padding(self.format).len() as u64);
        chain.extents.push(Extent { offset, file: None, start: 0, end, has_vanished: false });
    }

    fn begun_nanos(&self, entry: &Entry) -> Option<u64> {
        generations::begun_nanos(entry).filter(|_| !self.is_timed)
    }

    fn add_file(&mut self, entry: &Entry) -> FileId {
        let (name, inode) = (entry.name.clone(), Some(entry.inode));
        let begun_nanos = self.begun_nanos(entry);
        let id = self.map.add_file(KnownFile { name, inode, begun_nanos, ..KnownFile::default() });
        self.found.files.insert(id, Located { entry: entry.clone(), is_intact: true });
        self.has_changed = true;
        id
    }

    fn ignore(&mut self, entry: &Entry, usage: Usage) -> io::Result<()> {
        let id = self.add_file(entry);
        self.file_mut(id).usage = usage;
        match self.ignore_rest_of(id, entry, usage) {
            // A file that is never read need not be readable. Its inode alone then tells it.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
            sampled => sampled,
        }
    }

    /// Samples the file `id` as it is now, and gives it a `usage` by which none of that is read.
    fn ignore_rest_of(&mut self, id: FileId, entry: &Entry, usage: Usage) -> io::Result<()> {
        let (file, ranges) =
            (entry.open()?.0, [head(0, entry.later_length), tail(0, entry.later_length)]);
        let samples = ranges.into_iter().filter(|it| !it.is_empty()).map(|it| sample(&file, it));
        let samples = samples.collect::<io::Result<_>>()?;
        let known = self.file_mut(id);
        (known.samples, known.usage, self.has_changed) = (samples, usage, true);
        Ok(())
    }

    /// Forgets the files that are gone and no longer needed, and the extents before theirs.
    pub fn forget_gone_files(&mut self) {
        let is_gone = |it: &Extent| it.file.is_some_and(|id| !self.found.files.contains_key(&id));
        for (chain, planned) in self.map.streams.iter_mut().zip(self.planned) {
            // The extent that is being read stays, and so does the one before, which an unfinished window may yet read.
            let passed =
                chain.extents.partition_point(|it| it.offset <= planned.needed_from.offset);
            let passed = &chain.extents[..passed.saturating_sub(2)];
            chain.extents.drain(..passed.iter().rposition(is_gone).map_or(0, |last| last + 1));
        }
        let extents = self.map.streams.iter().flat_map(|it| &it.extents);
        let in_extents = BTreeSet::from_iter(extents.filter_map(|it| it.file));
        let is_gone = |id: &FileId| !in_extents.contains(id) && !self.found.files.contains_key(id);
        let gone = self.map.files.extract_if(.., |id, _| is_gone(id)).map(|it| it.1);
        returning::remember(&mut self.map.departed, gone, self.listing);
        self.map.empty_names.retain(|it| self.listing.entries.contains_key(it));
    }
}

/// The sample of `bytes` that `file` was just seen to have.
fn sample(file: &File, bytes: std::ops::Range<u64>) -> io::Result<Sample> {
    content::sample(file, bytes)?.ok_or_else(changing)
}
