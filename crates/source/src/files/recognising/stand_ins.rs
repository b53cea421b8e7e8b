//! Finds a file that takes the place of a known one, if the inode of that is gone or has other bytes.

use std::cmp::Reverse;
use std::io;

use super::{Found, Holder, Known, Other, Search};
use crate::files::facts::{Finding, Seen};
use crate::files::generations::begun_nanos;
use crate::files::naming::{Rank, is_stream, rank_in};

impl Search<'_> {
    /// Finds a `known` file of a store from before there were maps, if it has rotated since it was last read. Only the cursor tells it.
    pub(super) fn find_by_cursor(&mut self, known: &Known, found: &mut Found) -> io::Result<()> {
        if self.map.revision > 0
            || known.checksums.is_empty()
            || found.holders.contains_key(&known.id)
        {
            return Ok(());
        }
        for (place, Other { seen, copy_of }) in found.others.iter().enumerate() {
            if copy_of.is_none()
                && rank_in(&known.file.name, &seen.entry.name).is_some()
                && !seen.facts.is_unreadable
                && self.compare(seen, known)?.has(Finding::Same)
            {
                // Unless the file in its place is older, it was renamed, and not copied.
                let born = seen.entry.inode.born_nanos;
                found
                    .truncated
                    .retain(|id, it| *id != known.id || it.seen.entry.inode.born_nanos < born);
                let Other { seen, .. } = found.others.remove(place);
                found.holders.insert(known.id, Holder { seen, broken: Vec::new() });
                break;
            }
        }
        Ok(())
    }

    /// Gives a `known` file the best of its copies as its holder, if it needs one.
    pub(super) fn find_stand_in(&mut self, known: &Known, found: &mut Found) -> io::Result<()> {
        let is_candidate = |Other { seen, copy_of }: &Other| {
            let is_copy =
                copy_of.as_ref().is_some_and(|it| it.id == Some(known.id) && !it.is_piece);
            // A stream's own name is that of its next file, which may repeat the last.
            let is_successor = || {
                is_stream(self.map, &seen.entry.name)
                    && self.is_live(&seen.entry.name)
                    && seen.entry.name != known.file.name
                    && (known.chain.is_some() || !self.is_timed)
            };
            is_copy && seen.facts.gzip.is_none() && !is_successor()
        };
        let copies = found.others.iter().enumerate().filter(|it| is_candidate(it.1));
        let copy = copies.max_by_key(|(place, it)| (it.seen.facts.length, Reverse(*place)));
        let copy = copy.map(|(place, it)| (place, it.seen.clone()));
        if let Some(Holder { seen: holder, .. }) = found.holders.get(&known.id) {
            // A backup has stood in, and now the original is back.
            if let Some((place, copy)) = copy
                && self.is_timed
                && copy.facts.length > holder.facts.length
                && self.naming.is_related(&copy.entry.name)
                && !self.is_live(&copy.entry.name)
                && !self.is_live(&holder.entry.name)
            {
                found.others[place].seen = holder.clone();
                found.holders.insert(known.id, Holder { seen: copy, broken: Vec::new() });
            }
            return Ok(());
        }
        let freed = found.truncated.get(&known.id).filter(|it| it.may_be_freed);
        let is_packed = |it: &Other| {
            it.seen.facts.gzip.is_some()
                && it.copy_of.as_ref().is_some_and(|it| it.id == Some(known.id))
        };
        // The hole that a truncation leaves ends where the file did, which is not before the end of its copy or of what was read.
        let is_freed = freed.is_some_and(|freed| match &copy {
            _ if freed.seen.facts.hole < known.length && freed.seen.facts.hole > 0 => true,
            Some((_, copy)) => freed.seen.facts.hole < copy.facts.length,
            // If the hole has needed bytes, the store may be a restored one, and an operator must give them up.
            None => {
                !(found.others.iter().any(is_packed)
                    || self.may_lose_files && (known.is_spent || known.is_spanless()))
            }
        });
        let complete = copy.as_ref().filter(|it| !is_freed && it.1.facts.length >= known.length);
        let place = match complete {
            Some((place, _)) => Some(*place),
            None if is_freed || !self.may_lose_files && known.chain.is_some() && copy.is_none() => {
                let own = found.truncated.remove(&known.id).map(|it| it.seen.entry.key());
                let own = found.others.iter().position(|it| Some(it.seen.entry.key()) == own);
                own.map_or_else(|| self.find_replacement(known, found), |it| Ok(Some(it)))?
            }
            None if !self.is_timed && known.chain.is_some() => copy.as_ref().map(|it| it.0),
            None => self.find_replacement(known, found)?,
        };
        match place {
            Some(place) => {
                let Other { seen, .. } = found.others.remove(place);
                found.holders.insert(known.id, self.compare(&seen, known)?.holder(seen, known));
                if is_freed {
                    // It may be a backup, whose original is back.
                    return self.find_stand_in(known, found);
                }
            }
            None => found.remnants.extend(copy.map(|it| (known.id, it.1))),
        }
        Ok(())
    }

    /// The place of the other file that is taken for a `known` one whose inode is gone, although no anchor proves it to have all of that.
    fn find_replacement(&mut self, known: &Known, found: &Found) -> io::Result<Option<usize>> {
        if found.truncated.contains_key(&known.id) {
            return Ok(None);
        }
        let others = || found.others.iter().enumerate().filter(|it| !it.1.seen.facts.is_unreadable);
        let is_empty = known.checksums.is_empty();
        if let Some(chain) = known.chain.filter(|_| is_empty && !self.is_timed) {
            // A file that has gone before it had a byte is followed by the next one that was written under its name.
            let born = known.file.inode.and_then(|it| it.born_nanos);
            let ranked = others().filter_map(|(place, Other { seen: Seen { entry, .. }, .. })| {
                // One that is uncompressed is born anew, but keeps the time of its last write.
                let begun = entry.inode.born_nanos.and(begun_nanos(entry));
                let is_later = entry.name == known.file.name || born.is_some() && begun >= born;
                let rank = rank_in(&chain.name, &entry.name).filter(|_| is_later)?;
                Some((rank == Rank::Live, begun, rank, place))
            });
            return Ok(ranked.min().map(|it| it.3));
        }
        for (place, Other { seen, copy_of }) in others() {
            let is_in_its_place = seen.entry.name == known.file.name;
            let is_free = copy_of.as_ref().is_none_or(|it| it.id == Some(known.id));
            // A map of version 15 has no anchors with a reach in lines.
            let may_be_old = !self.is_timed
                && known.file.anchors.is_empty()
                && !is_empty
                && (known.chain.is_some() || seen.facts.length == known.length)
                && !is_stream(self.map, &seen.entry.name);
            if !is_free || !(may_be_old || is_in_its_place && known.chain.is_some()) {
                continue;
            }
            let comparison = self.compare(seen, known)?;
            let is_assumed =
                !self.may_lose_files && known.chain.is_some_and(|it| !it.has_rotated());
            let is_unproven = self.may_lose_files && !is_empty && seen.facts.hole > 0;
            if comparison.is_consistent()
                && !is_unproven
                && (is_in_its_place || comparison.has(Finding::Same))
                || is_in_its_place && (is_assumed || comparison.has_first_span(known))
            {
                return Ok(Some(place));
            }
        }
        Ok(None)
    }

    /// Finds a file from which the headers and empty lines of a `known` one can be read again, if that had no more and is gone.
    pub(super) fn find_spanless_bytes(
        &mut self,
        known: &Known,
        found: &mut Found,
    ) -> io::Result<()> {
        if !known.is_spanless()
            || known.checksums.is_empty()
            || found.holders.contains_key(&known.id)
        {
            return Ok(());
        }
        let holders = found.holders.values().map(|it| &it.seen);
        for seen in holders.chain(found.others.iter().map(|it| &it.seen)) {
            let Some(head) = &seen.facts.head else { continue };
            if !seen.is_compressed()
                && head.bytes.start == known.checksums[0].bytes.start
                && seen.facts.length >= known.length
                && self.compare(seen, known)?.0.iter().all(|&it| it == Finding::Same)
            {
                let best = found.remnants.entry(known.id).or_insert_with(|| seen.clone());
                // A file that is being written may be truncated next.
                if self.is_live(&best.entry.name) {
                    *best = seen.clone();
                }
            }
        }
        Ok(())
    }
}
