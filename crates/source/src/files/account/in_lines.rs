//! Follows rotations under a reach in lines, where each stream is the files of its name in the order in which they were written.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use etg_core::Usage;

use super::{Account, Verdict};
use crate::files::content::{has_line, read};
use crate::files::facts::Seen;
use crate::files::generations::{Generations, begun_nanos};
use crate::files::listing::Entry;
use crate::files::naming::{in_transit, is_stream, rank_in};
use crate::files::recognising::Holder;
use crate::source::Change;

/// No tool but gzip, which adds the name, makes more bytes of an empty file.
const COMPRESSED_EMPTY_BYTES_MAX: u64 = 32;

impl Account<'_> {
    /// Follows rotations under a reach in lines. It goes on after a forbidden change, so that `etg positions` still names all files.
    pub fn in_lines(&mut self) -> io::Result<Result<(), Change>> {
        self.note_holders();
        self.keep_fresh_copies();
        let mut changes = Vec::new();
        for (id, Holder { seen: Seen { entry, facts, .. }, .. }) in &self.found.holders {
            match self.map.files[id].usage {
                Usage::ReadUntil(end) if facts.length > end => {
                    changes.push(Change::GrownAfterRotation(entry.name.clone()));
                }
                Usage::Open if self.found.truncated.contains_key(id) => {
                    changes.push(Change::CopiedAndTruncated(entry.name.clone()));
                }
                _ => {}
            }
        }
        // A writer may make its next file under a dated name, and only then turn the stream's link to that.
        let live = self.map.streams.iter().filter_map(|it| self.listing().entries.get(&it.name));
        let live = BTreeSet::from_iter(live.map(|it| it.inode));
        let turned_to = self.found.holders.extract_if(.., |id, it| {
            self.map.files[id].usage == Usage::Ignored && live.contains(&it.seen.entry.inode)
        });
        let turned_to = Vec::from_iter(turned_to);
        self.map.files.retain(|id, _| turned_to.iter().all(|it| it.0 != *id));
        let own = self.found.others.iter().filter(|it| {
            it.seen.facts.gzip.is_none()
                && (it.copy_of.is_none()
                    || is_stream(&self.map, &it.seen.entry.name)
                    || self.is_live(&it.seen.entry.name))
        });
        let own = own.map(|it| it.seen.clone()).chain(turned_to.into_iter().map(|it| it.1.seen));
        let seen = BTreeMap::from_iter(own.map(|it| (it.entry.name.clone(), it)));
        let mut unknown = Vec::from_iter(seen.values().map(|it| &it.entry));
        for stream in 0..self.map.streams.len() {
            let name = self.map.streams[stream].name.clone();
            let open = self.map.streams[stream].open_extent();
            let Some(Holder { seen: Seen { entry: current, .. }, broken }) =
                open.and_then(|it| self.found.holders.get(&it.1)).cloned()
            else {
                // Reading the stream shows what has become of its file.
                unknown.retain(|it| it.name != name);
                continue;
            };
            if rank_in(&name, &current.name).is_none() && self.names.naming.matches(&current.name) {
                changes.push(Change::NewFile(current.name));
                continue;
            }
            if let Some(skipped) = self.compressed_before(stream, &current)? {
                changes.push(Change::CompressedUnread(skipped));
                continue;
            }
            let current = (&current, broken.is_empty());
            changes.extend(self.follow_generations(stream, current, &mut unknown, &seen)?);
        }
        if let Some(change) = changes.into_iter().next() {
            return Ok(Err(change));
        }
        unknown.retain(|it| self.names.naming.matches(&it.name));
        if let Some(new) = unknown.iter().find(|it| it.length > 0) {
            return Ok(Err(Change::NewFile(new.name.clone())));
        }
        self.map.empty_names.extend(unknown.iter().map(|it| it.name.clone()));
        self.forget_gone_files();
        Ok(Ok(()))
    }

    /// If the open file of `stream` was empty and is gone, `current` has taken its place. This is then a compressed file with
    /// lines that were written since.
    fn compressed_before(&self, stream: usize, current: &Entry) -> io::Result<Option<String>> {
        let chain = &self.map.streams[stream];
        let known = chain.open_extent().and_then(|it| self.stored.files.get(&it.1));
        let replaced = known.filter(|it| {
            it.checksums().next().is_none() && it.inode.is_some_and(|it| it != current.inode)
        });
        let Some(begun) = replaced.and_then(|it| it.begun_nanos) else { return Ok(None) };
        for (_, entry) in self.listing().compressed_rotations(&chain.name) {
            // A gzip file ends with the length of its content.
            if begun_nanos(entry) >= Some(begun)
                && entry.length > COMPRESSED_EMPTY_BYTES_MAX
                && read(&entry.open()?.0, entry.length - 4..entry.length)? != [0; 4]
            {
                return Ok(Some(entry.name.clone()));
            }
        }
        Ok(None)
    }

    /// Takes the files of `stream` out of the `unknown` ones, and appends those that come after its `current` one, which may not be intact.
    /// Each was `seen` under its name.
    fn follow_generations(
        &mut self,
        stream: usize,
        (current, is_intact): (&Entry, bool),
        unknown: &mut Vec<&Entry>,
        seen: &BTreeMap<String, Seen>,
    ) -> io::Result<Option<Change>> {
        let name = self.map.streams[stream].name.clone();
        // The stream `app_0.log` only looks like a rotation of `app.log`.
        let own = Vec::from_iter(unknown.extract_if(.., |it| {
            (rank_in(&name, &it.name).is_some() || in_transit(&it.name) == Some(&name))
                && (it.name == name || !is_stream(&self.map, &it.name))
        }));
        let known =
            self.found.holders.values().map(|it| &it.seen.entry).filter(|&it| it != current);
        let (_, open) = self.map.streams[stream].open_extent().expect("`current` is its file");
        let open = (name.as_str(), current, &self.map.files[&open]);
        let generations = Generations::new(open, (self.listing(), self.format), known, &own)?;
        let mut rotations = self.listing().compressed_rotations(&name);
        let change = rotations.find_map(|(rank, it)| generations.halt_for_compressed(it, rank));
        let unordered = own.iter().find(|it| generations.is_unordered(it));
        let change = change.or(unordered.map(|it| Change::Unordered(it.name.clone())));
        if unordered.is_some() || own.iter().any(|it| generations.is_undecided(it)) {
            own.iter().for_each(|it| self.leave_unplaced(&seen[&it.name], Verdict::Pending));
            return Ok(change);
        }
        let (mut later, older): (Vec<_>, _) =
            own.into_iter().partition(|it| generations.is_later(it));
        generations.leave_out_copies(&mut later)?;
        generations.sort(&mut later);
        // Once an old file is in the map, neither its name nor its times can make it pass for a later one.
        for entry in older {
            if self.names.naming.matches(&entry.name) {
                unknown.push(entry);
            } else if seen[&entry.name].facts.first_span.is_none() && !seen[&entry.name].is_idle() {
                // It may be an unfinished copy of a file that is needed, and will be deleted next.
                self.leave_unplaced(&seen[&entry.name], Verdict::Pending);
            } else if is_intact {
                self.add_file(&seen[&entry.name], Usage::Ignored);
            }
        }
        while let Some(&last) = later.last() {
            let is_over = last.length > 0 && self.listing().is_done(&name);
            if is_over || has_line(&last.open()?.0, last.length, self.format)? {
                break;
            }
            self.leave_unplaced(&seen[&last.name], Verdict::Pending);
            later.pop();
        }
        for entry in later {
            let (_, open) =
                self.map.streams[stream].open_extent().expect("each file is appended open");
            // Its facts were taken after the listing in which its successor has a line.
            let current = self.holder(open).expect("it was found").clone();
            self.close(stream, &current);
            let id = self.add_file(&seen[&entry.name], Usage::Open);
            self.append(stream, id, 0);
        }
        Ok(change)
    }
}
