//! Follows rotations under a reach in lines, where each stream is the files of its name in the order in which they were written.

use std::collections::BTreeSet;
use std::io;

use etg_core::Usage;

use super::Revising;
use crate::files::content::has_line;
use crate::files::generations::Generations;
use crate::files::listing::Entry;
use crate::files::locating::Located;
use crate::files::naming::{in_transit, is_stream, rank_in};
use crate::source::Change;

impl<'a> Revising<'a> {
    /// Follows rotations under a reach in lines. It goes on after a forbidden change, so that `etg positions` still names all files.
    pub fn follow_in_lines(&mut self) -> io::Result<Result<(), Change>> {
        let mut changes = Vec::new();
        for (id, Located { entry, .. }) in &self.found.files {
            match self.map.files[id].usage {
                Usage::ReadUntil(end) if entry.later_length > end => {
                    changes.push(Change::GrownAfterRotation(entry.name.clone()));
                }
                Usage::Open if self.found.truncated.contains(id) => {
                    changes.push(Change::CopiedAndTruncated(entry.name.clone()));
                }
                _ => {}
            }
        }
        // A writer may make its next file under a dated name, and only then turn the stream's link to that.
        let live = self.map.streams.iter().filter_map(|it| self.listing.entries.get(&it.name));
        let live = BTreeSet::from_iter(live.map(|it| it.inode));
        self.found.files.retain(|id, it| {
            self.map.files[id].usage != Usage::Ignored || !live.contains(&it.entry.inode)
        });
        let mut unknown = self.unknown_entries();
        for stream in 0..self.map.streams.len() {
            let name = self.map.streams[stream].name.clone();
            let open = self.map.streams[stream].open_extent();
            let Some(Located { entry: current, is_intact }) =
                open.and_then(|it| self.found.files.get(&it.1)).cloned()
            else {
                // Reading the stream shows what has become of its file.
                unknown.retain(|it| it.name != name);
                continue;
            };
            if rank_in(&name, &current.name).is_none() && self.naming.matches(&current.name) {
                changes.push(Change::NewFile(current.name));
                continue;
            }
            changes.extend(self.follow_generations(stream, (&current, is_intact), &mut unknown)?);
        }
        if let Some(change) = changes.into_iter().next() {
            return Ok(Err(change));
        }
        unknown.retain(|it| self.naming.matches(&it.name));
        if let Some(new) = unknown.iter().find(|it| it.later_length > 0) {
            return Ok(Err(Change::NewFile(new.name.clone())));
        }
        for entry in unknown {
            self.has_changed |= self.map.empty_names.insert(entry.name.clone());
        }
        Ok(Ok(()))
    }

    /// Takes the files of `stream` out of the `unknown` ones, and appends those that come after its `current` one, which may not be intact.
    fn follow_generations(
        &mut self,
        stream: usize,
        (current, is_intact): (&Entry, bool),
        unknown: &mut Vec<&'a Entry>,
    ) -> io::Result<Option<Change>> {
        let name = self.map.streams[stream].name.clone();
        // The stream `app_0.log` only looks like a rotation of `app.log`.
        let own = Vec::from_iter(unknown.extract_if(.., |it| {
            (rank_in(&name, &it.name).is_some() || in_transit(&it.name) == Some(&name))
                && (it.name == name || !is_stream(&self.map, &it.name))
        }));
        let known = self.found.files.values().map(|it| &it.entry).filter(|&it| it != current);
        let (_, open) = self.map.streams[stream].open_extent().expect("`current` is its file");
        let open = (name.as_str(), current, &self.map.files[&open]);
        let generations = Generations::new(open, (self.listing, self.format), known, &own)?;
        let mut rotations = self.listing.compressed_rotations(&name);
        let change = rotations.find_map(|(rank, it)| generations.halt_for_compressed(it, rank));
        let unordered = own.iter().find(|it| generations.is_unordered(it));
        let change = change.or(unordered.map(|it| Change::Unordered(it.name.clone())));
        if unordered.is_some() || own.iter().any(|it| generations.is_undecided(it)) {
            self.awaited.extend(own.iter().map(|it| it.name.clone()));
            return Ok(change);
        }
        let (mut later, older): (Vec<_>, _) =
            own.into_iter().partition(|it| generations.is_later(it));
        generations.leave_out_copies(&mut later)?;
        generations.sort(&mut later);
        // Once an old file is in the map, neither its name nor its times can make it pass for a later one.
        for entry in older {
            if self.naming.matches(&entry.name) {
                unknown.push(entry);
            } else if is_intact {
                self.ignore(entry, Usage::Ignored)?;
            }
        }
        while let Some(&last) = later.last() {
            let is_over = last.later_length > 0 && self.listing.is_done(&name);
            if is_over || has_line(&last.open()?.0, last.later_length, self.format)? {
                break;
            }
            self.awaited.extend(later.pop().map(|it| it.name.clone()));
        }
        for entry in later {
            self.close(stream, true)?;
            self.append(stream, entry, None)?;
        }
        Ok(change)
    }
}
