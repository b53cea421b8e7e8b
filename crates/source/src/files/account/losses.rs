//! Records what may have been destroyed unread, under a reach in time: by a truncation, a deletion or a compression.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use etg_core::{Extent, FileId, FileMap, KnownFile, Sample, StreamState, Usage};
use tokio::time::Instant;

use super::{Account, Timers};
use crate::files::content::padding;
use crate::files::facts::Seen;
use crate::files::listing::Listing;
use crate::files::naming::{Naming, in_transit, is_compressed, uncompressed};
use crate::files::recognising::{Holder, Other, is_live};
use crate::stream_file::tail;

/// Files that come and go, as those of a pattern do, are mostly gone for good. One that is needed is awaited for this long.
const PASSING_FILE_WAIT_MAX: Duration = Duration::from_secs(30);

/// Whether the open `file` of `extent` is known to have had bytes that are yet to be read, or may be read again.
pub fn is_needed(file: &KnownFile, extent: &Extent, progress: &StreamState) -> bool {
    let sampled = file.checksums().map(|it| extent.offset_of(it.bytes.end)).max().unwrap_or(0);
    let unreported = if sampled > progress.furthest.offset { sampled } else { 0 };
    progress.needed_from.max(extent.offset) < progress.claimed().max(unreported)
}

/// Whether a missing file that had this `name` is one of a pattern that comes and goes, and was not rotated or compressed.
pub fn is_passing(naming: &Naming, map: &FileMap, listing: &Listing, name: &str) -> bool {
    naming.pattern().is_some()
        && is_live(naming, map, listing, name)
        && !may_be_compressed(listing, name)
}

fn may_be_compressed(listing: &Listing, name: &str) -> bool {
    listing.family(name).any(|it| is_compressed(&it.name))
}

impl Account<'_> {
    /// Closes each open extent whose file was truncated, or is gone and not awaited.
    pub(super) fn settle_missing_files(
        &mut self,
        earlier: &BTreeMap<FileId, Instant>,
        timers: &mut Timers,
        now: Instant,
    ) {
        for stream in 0..self.map.streams.len() {
            let Some((extent, id)) = self.map.streams[stream].open_extent() else { continue };
            let (name, progress) = (&self.stored.files[&id].name, self.progress(stream));
            let mut loss = self.found.truncated.contains_key(&id).then_some("was truncated");
            match self.holder(id).cloned() {
                Some(copy) if loss.is_some() => {
                    // The rest of a record that it cuts off may be in a compressed copy.
                    let is_packed = |it: &Other| {
                        it.seen.is_compressed()
                            && it.copy_of.as_ref().is_some_and(|it| it.id == Some(id))
                    };
                    let whole = copy
                        .facts
                        .end
                        .as_ref()
                        .map(|it| it.whole)
                        .filter(|&it| it >= extent.byte_at(progress.claimed()));
                    match whole.filter(|_| self.found.others.iter().any(is_packed)) {
                        Some(whole) => {
                            self.close_at(stream, whole);
                            self.sample_end(id, &copy);
                        }
                        None => self.close(stream, &copy),
                    }
                }
                Some(_) => {}
                None => {
                    let is_needed = is_needed(&self.map.files[&id], &extent, &progress);
                    let since = earlier.get(&id).copied().unwrap_or(now);
                    if loss.is_none() && self.awaits(stream, id, is_needed, now - since) {
                        timers.missing_since.insert(id, since);
                        continue;
                    }
                    loss = loss.or(is_needed.then_some("has vanished while it was needed"));
                    self.close_vanished(stream, extent, id);
                    let has_waited = now - since >= PASSING_FILE_WAIT_MAX;
                    self.map.streams[stream]
                        .extents
                        .last_mut()
                        .expect("it was closed")
                        .is_lost_for_good = self.is_lost_for_good(&extent, id, has_waited);
                }
            }
            if let Some(loss) = loss {
                self.mark_loss_in(stream, format!("{name} {loss}"));
            }
        }
    }

    /// Whether the bytes of an open `extent` are lost for good, whose file `id` is truncated, or missing after one `has_waited` for it.
    fn is_lost_for_good(&self, extent: &Extent, id: FileId, has_waited: bool) -> bool {
        let (naming, name) = (self.names.naming, &self.stored.files[&id].name);
        match (self.found.truncated.contains_key(&id), self.found.remnants.get(&id)) {
            // A gap takes whole blocks, so the copy must have no line of this extent.
            (true, Some(copy)) => {
                copy.facts.end.as_ref().is_some_and(|it| it.whole <= extent.start)
            }
            (true, None) => naming.pattern().is_some() && !may_be_compressed(self.listing(), name),
            (false, Some(_)) => false,
            (false, None) => has_waited && is_passing(naming, self.stored, self.listing(), name),
        }
    }

    /// Notes which closed extents of [passing](is_passing) files are lost for good. A file is closed when it is idle, and another
    /// needs its stream.
    pub(super) fn settle_passing_files(
        &mut self,
        earlier: &BTreeMap<FileId, Instant>,
        timers: &mut Timers,
        now: Instant,
    ) {
        let (naming, listing, mut lost) = (self.names.naming, self.listing(), Vec::new());
        for (stream, chain) in self.map.streams.iter_mut().enumerate() {
            let needed_from = self.progress.get(stream).map_or(0, |it| it.needed_from);
            for extent in chain.extents.iter_mut().rev() {
                let Some((id, next)) = extent.file.zip(extent.next_offset()) else { continue };
                if next <= needed_from {
                    break;
                } else if self.found.holders.contains_key(&id) {
                    extent.is_lost_for_good = false;
                } else if !extent.is_lost_for_good
                    && !self.found.remnants.contains_key(&id)
                    && is_passing(naming, self.stored, listing, &self.map.files[&id].name)
                {
                    let since = *timers
                        .missing_since
                        .entry(id)
                        .or_insert(earlier.get(&id).copied().unwrap_or(now));
                    extent.is_lost_for_good = now - since >= PASSING_FILE_WAIT_MAX;
                    let has_needed_bytes = needed_from < next - FileMap::STRIDE;
                    if extent.is_lost_for_good && has_needed_bytes && !extent.has_vanished {
                        lost.push(self.map.files[&id].name.clone());
                    }
                }
            }
        }
        for name in lost {
            self.mark_loss(&name, format!("{name} has vanished while it was needed"));
        }
    }

    /// Whether `stream` goes on waiting for its file `id`, which has been `missing` so long. Until its name exists again, its
    /// producers may be failing. So the stream has no end, which counts as an outage.
    fn awaits(&self, stream: usize, id: FileId, is_needed: bool, missing: Duration) -> bool {
        let (name, file) = (&self.map.streams[stream].name, &self.map.files[&id]);
        let is_lasting = self.names.is_lasting(name);
        let is_yet_to_be_written = is_lasting
            && !self.map.streams[stream].has_rotated()
            && file.checksums().next().is_none()
            && !self.progress(stream).furthest.is_final;
        if self.is_over
            || file.name != *name
            || self.listing().entries.contains_key(name)
            || !(is_needed || is_yet_to_be_written)
        {
            return false;
        }
        // It may have been rotated and compressed between two looks, as by logrotate's `nocreate` with `compress`.
        let compressed = self.listing().family(name).filter(|it| is_compressed(&it.name));
        let is_known = |inode| self.stored.compressed.as_ref().is_some_and(|it| it.contains(inode));
        match compressed.map(|it| is_known(&it.inode)).min() {
            Some(false) => false,
            None if is_lasting => true,
            _ => missing < PASSING_FILE_WAIT_MAX,
        }
    }

    /// Closes an `extent` whose file is gone, where no block can exceed it. If the file is put back, the rest of it is read.
    fn close_vanished(&mut self, stream: usize, extent: Extent, id: FileId) {
        let progress @ StreamState { indexed, .. } = self.progress(stream);
        self.close_at(stream, extent.byte_at(progress.claimed()));
        self.map.streams[stream].extents.last_mut().expect("it is the last").has_vanished = true;
        if indexed.check != 0 && indexed.offset > extent.offset {
            let bytes = tail(extent.start, extent.byte_at(indexed.offset));
            self.file_mut(id).samples.push(Sample { bytes, checksum: indexed.check });
        }
    }

    /// Notices closed files that were truncated under a name that is written to, and those that have lost their end.
    pub(super) fn settle_closed_files(&mut self) {
        for (&id, file) in &self.stored.files {
            let Usage::ReadUntil(end) = file.usage else { continue };
            let loss = match (self.found.truncated.get(&id), self.found.holders.get(&id).cloned()) {
                (Some(inode), _)
                    if self.is_live(&inode.seen.entry.name) || self.is_live(&file.name) =>
                {
                    "was truncated"
                }
                // What it gains after it was cut short is new.
                (_, Some(Holder { seen, broken }))
                    if !broken.is_empty() || seen.facts.length < end =>
                {
                    self.sample_end(id, &seen);
                    self.file_mut(id).usage = Usage::ReadUntil(end.min(seen.facts.length));
                    "was cut short or rewritten"
                }
                _ => continue,
            };
            self.mark_loss(&self.names.naming.family(&file.name), format!("{} {loss}", file.name));
        }
    }

    /// Records a loss for each new compressed file that may have bytes which were not read.
    pub(super) fn settle_compressed_files(&mut self) {
        let entries = self.listing().entries.values();
        let Some(known) = &self.stored.compressed else {
            // A file that has left since a map of version 15 may have gained lines, and so may its successors.
            for (_, file) in self.departures().into_iter().filter(|it| it.1.usage == Usage::Open) {
                if self.listing().family(&file.name).any(|it| is_compressed(&it.name)) {
                    self.mark_loss(
                        &file.name,
                        format!("{} may have been compressed unread", file.name),
                    );
                }
            }
            let unnamed = self.found.others.iter().filter(|it| it.seen.is_compressed());
            let all = entries
                .filter(|it| is_compressed(&it.name))
                .chain(unnamed.map(|it| &it.seen.entry));
            self.map.compressed = Some(all.map(|it| it.inode).collect());
            return;
        };
        let mut accounted =
            BTreeSet::from_iter(entries.map(|it| it.inode).filter(|it| known.contains(it)));
        let (mut departures, naming) = (self.departures(), self.names.naming);
        for other in self.found.others.clone().into_iter().filter(|it| it.seen.is_compressed()) {
            let entry = &other.seen.entry;
            let plain =
                uncompressed(&entry.name).or(in_transit(&entry.name)).unwrap_or(&entry.name);
            let has_source = plain != entry.name && self.listing().entries.contains_key(plain);
            // While its source is there, it may be unfinished.
            if known.contains(&entry.inode) || has_source && !other.seen.is_idle() {
                continue;
            }
            accounted.insert(entry.inode);
            if naming.is_related(plain) && !self.is_all_read(&other, has_source, &mut departures) {
                self.mark_loss(
                    &naming.family(plain),
                    format!("{} was compressed before it was read to its end", entry.name),
                );
            }
        }
        self.map.compressed = Some(accounted);
    }

    /// The files that have left the folder since the last revision, as that has them.
    fn departures(&self) -> Vec<(FileId, KnownFile)> {
        let stored = self.stored.files.iter().filter(|it| it.1.left_in.is_none());
        let left = stored.filter(|(id, _)| {
            self.holder(**id).is_none() && self.map.files[id].usage != Usage::Open
        });
        left.map(|(id, file)| (*id, file.clone())).collect()
    }

    /// How many bytes of the file `id` are placed, will be, or are excluded.
    fn accounted_bytes(&self, id: FileId) -> u64 {
        let file = &self.map.files[&id];
        let read = match file.usage {
            Usage::ReadUntil(end) => end,
            _ => file.checksums().map(|it| it.bytes.end).max().unwrap_or(0),
        };
        self.holder(id).map_or(0, |it| it.facts.length).max(read)
    }

    /// Whether a `compressed` file has only bytes that are accounted for. gzip tells by its first span and its length. Otherwise
    /// its source must be there, or be one of the `departures`, which it then uses up.
    fn is_all_read(
        &self,
        Other { seen: Seen { entry, facts, .. }, copy_of }: &Other,
        has_source: bool,
        departures: &mut Vec<(FileId, KnownFile)>,
    ) -> bool {
        if let Some((gzip, original)) = facts.gzip.zip(copy_of.as_ref()) {
            let present = original.seen.as_ref().map_or(0, |it| it.facts.length);
            let accounted = original.id.map_or(present, |id| self.accounted_bytes(id));
            // The stated length wraps around, so of large files only the same one proves anything.
            return gzip.length == accounted as u32
                || u64::from(gzip.length) < accounted
                    && (accounted <= u32::MAX.into() || present > 0);
        }
        if has_source {
            return true;
        }
        let family = self.names.naming.family(&entry.name);
        // A file that has left from under its live name may be the source, whatever else has aged out meanwhile.
        let was_live = |it: &(FileId, KnownFile)| it.1.name == family && self.is_live(&it.1.name);
        if facts.gzip.is_some_and(|it| it.is_blank) {
            // That file may have gained lines and been truncated, unless another has what it had.
            return departures
                .iter()
                .filter(|it| was_live(it))
                .all(|it| self.has_left_no_doubt(it.0));
        }
        if facts.gzip.is_none() && departures.iter().any(was_live) {
            return false;
        }
        let source = departures.iter().position(|(id, file)| {
            let has_other_span =
                facts.first_span.is_some() && facts.hole == 0 && !file.anchors.is_empty();
            self.names.naming.family(&file.name) == family
                && match facts.gzip {
                    Some(gzip) => {
                        !has_other_span && gzip.length == self.accounted_bytes(*id) as u32
                    }
                    None => file.usage != Usage::Open && !self.is_live(&file.name),
                }
        });
        source.map(|it| departures.remove(it)).is_some()
    }

    /// Whether the file `id`, which has left the folder, was empty or is in a gzip file there.
    fn has_left_no_doubt(&self, id: FileId) -> bool {
        let bytes = self.accounted_bytes(id);
        let has_it = |other: &Other| {
            let is_copy = other.copy_of.as_ref().is_some_and(|it| it.id == Some(id));
            other.seen.facts.gzip.is_some_and(|it| is_copy || it.length == bytes as u32)
        };
        bytes == 0 || self.found.others.iter().any(has_it)
    }

    /// Records a `loss` of lines that were written under the name `family`, unless this revision has one already.
    pub(super) fn mark_loss(&mut self, family: &str, loss: String) {
        if self.losses.iter().all(|it| it.0 != family) {
            let stream = self.free_stream(family, true);
            self.mark_loss_in(stream, loss);
        }
    }

    fn mark_loss_in(&mut self, stream: usize, loss: String) {
        let chain = &mut self.map.streams[stream];
        let offset = chain.next_offset().expect("the last extent is closed");
        let end = Some(padding(self.format).len() as u64);
        chain.extents.push(Extent { offset, end, ..Extent::default() });
        self.losses.push((chain.name.clone(), loss));
    }
}
