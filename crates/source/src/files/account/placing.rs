//! Gives new bytes a place in a stream, under a reach in time.
//!
//! A new file goes on in the stream of its name if it can, and else in any that is idle, so that streams stay few. The extent before
//! is closed for that, at the end of a line or record. If its file grows later, as a renamed one may, the new bytes are an extent of
//! their own. So closing never loses anything.

use std::time::Duration;

use etg_core::{FileChain, FileId, Usage};
use etg_span::Format;

use super::Account;
use super::newcomer::Newcomer;
use crate::files::facts::Seen;
use crate::files::generations;
use crate::files::listing::Entry;
use crate::files::naming::{Rank, rank_in};
use crate::files::recognising::Other;

/// A rotated file that ends within a line is over once it has been idle for this long, and has a successor.
const UNFINISHED_MAX: Duration = Duration::from_secs(60);

impl Account<'_> {
    /// Places the files that are `new`, oldest first, and then what closed files have gained.
    pub(super) fn place_all(&mut self, mut new: Vec<Newcomer>) {
        new.sort_by(|a, b| (&a.family, rank_of(a)).cmp(&(&b.family, rank_of(b))));
        for (&id, holder) in &self.found.holders {
            let seen = &holder.seen;
            if let Usage::ReadUntil(end) = self.map.files[&id].usage
                && seen.facts.length > end.max(seen.facts.hole)
                && seen.facts.head.is_some()
            {
                let name = &seen.entry.name;
                let family = self.family_of(name).map_or(name.clone(), |it| it.0);
                let (seen, known) = (seen.clone(), Some((id, end)));
                new.push(Newcomer { family, is_rotated: false, seen, known });
            }
        }
        new.into_iter().for_each(|it| self.place(it));
        for stream in 0..self.map.streams.len() {
            if let Some(seen) = self.open_file(stream).cloned()
                && self.has_ended_within_line(stream, &seen)
            {
                self.close(stream, &seen);
            }
        }
    }

    fn place(&mut self, Newcomer { mut family, is_rotated, seen, known }: Newcomer) {
        let (name, facts) = (&seen.entry.name, &seen.facts);
        let is_read = self.names.naming.matches(name);
        // In a folder that was moved, births tell only the order in which its files were copied. Its map has yet to list the
        // compressed files, as has that of a new store.
        let may_be_copy = is_rotated && self.stored.compressed.is_some();
        let born = generations::born(&seen.entry);
        let mut originals = self.listing().entries.values().filter(|it| {
            it.name == family
                || born.is_some_and(|born| born <= it.modified) && is_older(it, &seen.entry)
        });
        if may_be_copy && originals.any(|it| self.may_be_truncated(&family, it, &seen)) {
            self.mark_loss(
                &family,
                format!("{family} may have been copied to {name} and truncated"),
            );
        }
        let live = self.listing().entries.get(&family).filter(|_| is_rotated && is_read);
        if live.is_some_and(|it| is_older(it, &seen.entry)) && !name.starts_with(&family) {
            // It may be a file of its own whose name only looks rotated, such as `node-2.log` beside `node.log`.
            family.clone_from(name);
        } else if self.stored.revision == 0
            && is_rotated
            && !is_read
            && self.is_earlier(&family, name)
        {
            self.add_file(&seen, Usage::Ignored);
            return;
        }
        let (id, end) = known.unwrap_or_else(|| (self.add_file(&seen, Usage::Open), 0));
        if facts.start > end && (facts.is_cut || known.is_some()) {
            self.mark_loss(&family, format!("{name} lacks its bytes before {}", facts.start));
        }
        let stream = self.free_stream(&family, known.is_none());
        self.append(stream, id, end.max(facts.start));
    }

    /// Whether the file of `entry` may have been copied to the `rotated` one of its `family`, and then truncated. It is older, and yet comes later by
    /// its name. Nor is it known to have kept its first span.
    pub(super) fn may_be_truncated(&self, family: &str, entry: &Entry, rotated: &Seen) -> bool {
        let is_anchored = |id| {
            self.stored
                .files
                .get(id)
                .is_some_and(|it| !it.anchors.is_empty() || it.first_span.is_some())
        };
        let is_copy = |it: &Other| it.seen.entry.key() == entry.key() && it.copy_of.is_some();
        is_older(entry, &rotated.entry)
            && entry.key() != rotated.entry.key()
            && rank_in(family, &entry.name) > rank_in(family, &rotated.entry.name)
            && !self
                .found
                .holders
                .iter()
                .any(|(id, it)| it.seen.entry.key() == entry.key() && is_anchored(id))
            && !self.found.others.iter().any(is_copy)
    }

    /// Whether the rotated file `name` comes before the open one of its `family`.
    fn is_earlier(&self, family: &str, name: &str) -> bool {
        let stream = self.map.streams.iter().position(|it| it.name == family);
        let current = stream.and_then(|it| self.open_file(it));
        current.is_none_or(|it| rank_in(family, &it.entry.name) > rank_in(family, name))
    }

    fn open_file(&self, stream: usize) -> Option<&Seen> {
        self.holder(self.map.streams[stream].open_extent()?.1)
    }

    /// Gives the name `family` a stream, if it needs one for its `.done` file to end.
    pub(super) fn reserve_stream(&mut self, family: &str) {
        if self.names.is_owed(family) && self.map.streams.iter().all(|it| it.name != family) {
            self.free_stream(family, false);
        }
    }

    /// A stream with the name `family` and no open extent. A file that `succeeds` the renamed one of such a stream may close that.
    pub(super) fn free_stream(&mut self, family: &str, succeeds: bool) -> usize {
        let count = self.map.streams.len();
        let is_succeeded = |this: &Self, stream: usize| {
            this.map.streams[stream].name == family
                && this.open_file(stream).is_none_or(|it| succeeds && it.entry.name != family)
        };
        let namesake = (0..count).find(|&it| is_succeeded(self, it) && self.try_close(it));
        let stream =
            namesake.or_else(|| (0..count).find(|&it| self.is_spare(it) && self.try_close(it)));
        let stream = stream.unwrap_or(count);
        self.map.streams.resize_with(count.max(stream + 1), FileChain::default);
        self.map.streams[stream].name = family.into();
        stream
    }

    /// Whether `stream` may be given to a file of another name. A name keeps one stream for its `.done` file to end.
    fn is_spare(&self, stream: usize) -> bool {
        let name = &self.map.streams[stream].name;
        let is_first_of_name =
            || self.map.streams.iter().position(|it| it.name == *name) == Some(stream);
        self.open_file(stream).is_none_or(Seen::is_idle)
            && !self.names.is_done(name)
            && !(self.names.is_owed(name) && is_first_of_name())
    }

    /// Closes the open extent of `stream` if its file ends with a whole line or record. Returns whether the stream can take another then.
    fn try_close(&mut self, stream: usize) -> bool {
        let progress = self.progress(stream);
        if progress.furthest.is_final {
            return false;
        }
        let Some((extent, id)) = self.map.streams[stream].open_extent() else { return true };
        // A file that is open and not found is awaited.
        let Some(seen) = self.holder(id).cloned() else { return false };
        let is_whole = seen.ends_whole() || self.has_ended_within_line(stream, &seen);
        let can_close = is_whole && seen.facts.length >= extent.byte_at(progress.claimed());
        if can_close {
            self.close(stream, &seen);
        }
        can_close
    }

    /// Whether the open file of `stream`, which was `seen`, is rotated and will not get its last newline. A writer that writes a line
    /// and its newline apart may begin the next file with that.
    fn has_ended_within_line(&self, stream: usize, seen: &Seen) -> bool {
        let family = &self.map.streams[stream].name;
        if self.format == Format::OtlpProto
            || seen.entry.name == *family
            || seen.facts.end.is_none()
            || seen.ends_whole()
            || self.progress(stream).furthest.is_final
        {
            return false;
        }
        let holders = self.found.holders.values().map(|it| &it.seen);
        let own = self.found.others.iter().filter(|it| it.copy_of.is_none()).map(|it| &it.seen);
        let (born, rank) = (seen.entry.inode.born_nanos, rank_in(family, &seen.entry.name));
        let mut kin = holders.chain(own).filter(|it| rank_in(family, &it.entry.name).is_some());
        let births = |next: &Seen| born.zip(next.entry.inode.born_nanos);
        let outranks = |next: &Seen| rank_in(family, &next.entry.name) > rank;
        // A file that is younger than a successor is being put back.
        let is_older = |next: &Seen| births(next).is_some_and(|(born, next)| born > next);
        if !seen.is_idle() && kin.clone().any(|it| outranks(it) && is_older(it)) {
            return false;
        }
        kin.any(|next| {
            let is_later = births(next).is_some_and(|(born, next)| born < next) || outranks(next);
            is_later
                && next.facts.length > 0
                && (next.facts.begins_with_newline && !seen.facts.is_torn
                    || seen.idle >= UNFINISHED_MAX)
        })
    }

    /// Whether a file of this `family` that was `seen` may have the last newline of another, which the stored map has yet to close.
    pub(super) fn may_end_a_line(&self, family: &str, seen: &Seen) -> bool {
        let open = self.stored.streams.iter().filter_map(|it| self.holder(it.open_extent()?.1));
        let mut rotated = open.filter(|it| it.entry.name != family && !it.ends_whole());
        seen.facts.begins_with_newline
            && rotated.any(|it| rank_in(family, &it.entry.name).is_some())
    }

    /// Ends the open extent of the file `id` where its `copy` does, and begins another. If the file is truncated after all, the
    /// copy then has all blocks of the first.
    pub(super) fn split_after(&mut self, id: FileId, copy: &Seen) {
        let is_its = |it: &FileChain| it.open_extent().is_some_and(|it| it.1 == id);
        let Some(stream) = self.map.streams.iter().position(is_its) else { return };
        let (extent, _) = self.map.streams[stream].open_extent().expect("it is open");
        let (progress, length) = (self.progress(stream), copy.facts.length);
        if let Some(whole) = copy.facts.end.as_ref().map(|it| it.whole)
            && whole > extent.start
            && self.holder(id).is_some_and(|it| it.facts.length > length)
            && extent.byte_at(progress.furthest.offset) <= length
            && extent.byte_at(progress.indexed.offset) <= whole
            && !progress.furthest.is_final
        {
            self.close_at(stream, whole);
            self.append(stream, id, whole);
            // The cursor has no checksum at the start of an extent, and a hole may soon cover all others.
            self.file_mut(id).samples.extend(copy.facts.tail.clone());
        }
    }
}

/// Whether the file of `entry` was made before the `rotated` one. Without times of birth, that is assumed if its number makes room for copies.
fn is_older(entry: &Entry, rotated: &Entry) -> bool {
    let births = entry.inode.born_nanos.zip(rotated.inode.born_nanos);
    let is_numbered = || matches!(rank_in(&entry.name, &rotated.name), Some(Rank::Numbered(_)));
    births.map_or_else(is_numbered, |(born, rotated)| born < rotated)
}

fn rank_of(newcomer: &Newcomer) -> Option<Rank<'_>> {
    rank_in(&newcomer.family, &newcomer.seen.entry.name)
}
