//! Tells which known file each file in the folder is, or is a copy of, whatever it is called by now.
//!
//! Names, times and lengths prove nothing, and files may begin and end alike. So only an inode and [anchors](KnownFile::anchors) count:
//!
//! - A known inode is still its file if all its checksums outside a hole match. It beats any copy.
//! - Any other file whose first span is at an anchor has that file's bytes from there on, unless a checksum says otherwise.
//!   It stands in for an original that is gone, if it has all that was read of that.
//! - A file without a span is never a copy.

mod originals;
mod stand_ins;

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use etg_core::{FileChain, FileId, FileMap, Inode, KnownFile, Sample, StreamState, Usage};

use super::content::SEARCHED_BYTES_MAX;
use super::facts::{Examiner, Finding, Seen, Wanted};
use super::listing::{Entry, IDLE_MIN, Listing};
use super::naming::{Naming, is_compressed, is_stream};
use crate::stream_file::tail;

/// What the files in the folder are.
#[derive(Clone, Debug, Default)]
pub struct Found {
    /// Where the known files are.
    pub holders: BTreeMap<FileId, Holder>,
    /// For a known file that has no holder: a file that has its start, or its bytes but for any span.
    pub remnants: BTreeMap<FileId, Seen>,
    /// The known files whose inodes have other bytes now, with those. Any holder of theirs is a copy.
    pub truncated: BTreeMap<FileId, Truncated>,
    /// The files that hold no known one.
    pub others: Vec<Other>,
}

#[derive(Clone, Debug)]
pub struct Holder {
    pub seen: Seen,
    /// The checksums that it lacks outside any hole, as its end is lost or it was edited. Only cursors can then check it.
    pub broken: Vec<Sample>,
}

#[derive(Clone, Debug)]
pub struct Truncated {
    pub seen: Seen,
    /// A hole covers all checksums. That may be a freed start too, which only the leader's cursor can tell.
    pub may_be_freed: bool,
}

#[derive(Clone, Debug)]
pub struct Other {
    pub seen: Seen,
    /// Unless it is a file of its own.
    pub copy_of: Option<Original>,
}

/// The file of which another has some bytes.
#[derive(Clone, Debug)]
pub struct Original {
    /// Unless it is new too.
    pub id: Option<FileId>,
    /// Unless it has left the folder.
    pub seen: Option<Seen>,
    /// The copy has those bytes at other offsets.
    pub is_piece: bool,
}

/// Which of the unknown files are examined.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Depth {
    /// None at all.
    Names,
    /// None, unless an open file is missing. That suffices to read.
    Known,
    /// Also those that may have to be read, and those that may be fresh copies.
    New,
    /// All.
    All,
}

pub struct Search<'a> {
    pub map: &'a FileMap,
    pub listing: &'a Listing,
    pub naming: &'a Naming,
    pub progress: &'a [StreamState],
    pub examiner: &'a mut Examiner,
    pub depth: Depth,
    /// Whether the map will be revised.
    pub revises: bool,
    pub is_timed: bool,
    /// Whether a file may be truncated or deleted. Otherwise the file in its place is taken for it, and cursors show the change.
    pub may_lose_files: bool,
}

/// A known file, with all that the leader knows of it too.
struct Known<'a> {
    id: FileId,
    file: &'a KnownFile,
    /// Its stream, if it is open.
    chain: Option<&'a FileChain>,
    checksums: Vec<Sample>,
    /// It has had at least so many bytes that matter.
    length: u64,
    /// It is open, and no block of it is needed: the leader's cursor is among the checksums and has passed the last, or there is none yet.
    is_spent: bool,
}

impl Known<'_> {
    /// Whether it has no anchor for the reason that no span of it was read.
    fn is_spanless(&self) -> bool {
        self.file.anchors.is_empty()
            && self.file.first_span.is_none()
            && self.length < SEARCHED_BYTES_MAX
    }
}

/// How a file compares with the checksums of a known one.
struct Comparison(Vec<Finding>);

impl Comparison {
    fn has(&self, finding: Finding) -> bool {
        self.0.contains(&finding)
    }

    fn is_consistent(&self) -> bool {
        !self.has(Finding::Other) && !self.has(Finding::BeyondEnd)
    }

    /// Whether it still has the first span of `known` that no hole covers.
    fn has_first_span(&self, known: &Known) -> bool {
        let spans = known.file.anchors.len() + usize::from(known.file.first_span.is_some());
        // A file whose first span lies too deep has only its first bytes.
        let spans = if known.is_spanless() { spans } else { spans.max(1) };
        self.0.iter().take(spans).find(|&&it| it != Finding::InHole) == Some(&Finding::Same)
    }

    fn holder(&self, seen: Seen, known: &Known) -> Holder {
        let is_broken = |it: &Finding| matches!(it, Finding::Other | Finding::BeyondEnd);
        let broken = known.checksums.iter().zip(&self.0).filter(|it| is_broken(it.1));
        Holder { seen, broken: broken.map(|it| it.0.clone()).collect() }
    }
}

/// The names of each file in the folder.
type Links<'a> = BTreeMap<(Inode, u64), Vec<&'a Entry>>;

fn links_in(listing: &Listing) -> Links<'_> {
    let mut links = Links::new();
    listing.entries.values().for_each(|it| links.entry(it.key()).or_default().push(it));
    links
}

impl<'a> Search<'a> {
    pub fn run(mut self) -> io::Result<Found> {
        let (mut links, known, mut found) =
            (links_in(self.listing), self.known_files(), Found::default());
        let mut claimed = BTreeSet::new();
        // A file that has left comes last, as its inode may be another's by now.
        for has_left in [false, true] {
            for known in known.values().filter(|it| it.file.left_in.is_some() == has_left) {
                self.find_inode(known, &links, &mut claimed, &mut found)?;
            }
        }
        links.retain(|key, _| !claimed.contains(key));
        let misses_open_file =
            known.values().any(|it| it.chain.is_some() && !found.holders.contains_key(&it.id));
        let depth =
            if misses_open_file && self.depth != Depth::Names { Depth::All } else { self.depth };
        for names in links.values() {
            if self.is_examined(names, depth) {
                let seen = self.examine(names, None)?;
                found.others.push(Other { seen, copy_of: None });
            }
        }
        self.find_originals(&known, &mut found)?;
        for known in known.values() {
            self.find_by_cursor(known, &mut found)?;
            self.find_stand_in(known, &mut found)?;
            if depth == Depth::All && self.is_timed {
                self.find_spanless_bytes(known, &mut found)?;
            }
        }
        for original in found.others.iter_mut().filter_map(|it| it.copy_of.as_mut()) {
            if let Some(id) = original.id {
                original.seen = found.holders.get(&id).map(|it| it.seen.clone());
            }
        }
        Ok(found)
    }

    fn known_files(&self) -> BTreeMap<FileId, Known<'a>> {
        let mut all = BTreeMap::new();
        for (&id, file) in &self.map.files {
            let checksums = Vec::from_iter(file.checksums().cloned());
            let length = match file.usage {
                Usage::ReadUntil(end) => end,
                _ => checksums.iter().map(|it| it.bytes.end).max().unwrap_or(0),
            };
            all.insert(id, Known { id, file, chain: None, checksums, length, is_spent: false });
        }
        for (stream, chain) in self.map.chains() {
            let Some((extent, id)) = chain.open_extent() else { continue };
            let known = all.get_mut(&id).expect("the map has every file that it names");
            known.chain = Some(chain);
            // No end is reported here before a file has checksums. So an earlier cursor is from a copy on another machine, which is ahead.
            // But a store from before there were maps has nothing else.
            let is_own = !known.checksums.is_empty() || self.revises && self.map.revision == 0;
            let progress = self.progress.get(stream.index()).filter(|_| is_own);
            let Some(progress @ StreamState { indexed, .. }) = progress else { continue };
            known.length = known.length.max(extent.byte_at(progress.claimed()));
            if indexed.check != 0 && indexed.offset > extent.offset {
                let bytes = tail(extent.start, extent.byte_at(indexed.offset));
                known.checksums.push(Sample { bytes, checksum: indexed.check });
                known.is_spent = progress.needed_from >= progress.claimed();
            }
            known.is_spent |= indexed.offset <= extent.offset;
        }
        all
    }

    fn is_live(&self, name: &str) -> bool {
        is_live(self.naming, self.map, self.listing, name)
    }

    fn is_examined(&self, names: &[&Entry], depth: Depth) -> bool {
        let (entry, is_accounted_for) =
            (names[0], |it| self.map.compressed.as_ref().map(|all| all.contains(it)));
        let is_of_interest = || {
            names.iter().any(|it| self.naming.is_related(&it.name))
                || self.map.unread.iter().any(|it| it.0 == entry.inode)
                || entry.idle_time() < IDLE_MIN
        };
        let is_new = is_accounted_for(&entry.inode) == Some(false) && self.revises;
        !entry.name.ends_with(".done")
            && (is_new || !is_compressed(&entry.name))
            && (depth == Depth::All || depth == Depth::New && is_of_interest())
    }

    /// Examines the file that has these `names`, and may be the `known` one. A name that is read counts above the others.
    fn examine(&mut self, names: &[&Entry], known: Option<&Known>) -> io::Result<Seen> {
        let order = |it: &Entry| {
            let is_known = known.is_some_and(|known| known.file.name == it.name);
            let is_stream = is_stream(self.map, &it.name);
            let is_related = self.naming.is_related(&it.name);
            (!self.is_live(&it.name), !is_stream, !is_known, !is_related, it.path.is_symlink())
        };
        let entry = match names {
            [entry] => entry,
            _ => names.iter().min_by_key(|it| order(it)).expect("a file has a name"),
        };
        let aliases = names.iter().filter(|it| it.name != entry.name).map(|it| it.name.clone());
        let is_written = known.and_then(|it| it.chain).is_some_and(|it| it.name == entry.name);
        let content = known.is_none() && self.revises && self.map.compressed.is_some();
        let wanted = Wanted { end: self.revises, even_if_busy: !is_written, content };
        self.examiner.examine(entry, aliases.collect(), wanted)
    }

    fn compare(&mut self, seen: &Seen, known: &Known) -> io::Result<Comparison> {
        let mut findings = self.examiner.check(seen, &known.checksums)?;
        // A file that has vanished has checksums beyond what was read of it. A copy need not have those bytes.
        if seen.facts.length >= known.length && findings.contains(&Finding::Same) {
            let unread = findings.iter_mut().filter(|it| **it == Finding::BeyondEnd);
            unread.for_each(|it| *it = Finding::InHole);
        }
        Ok(Comparison(findings))
    }

    /// Looks for the inode of a `known` file, or for the name of one that has never been seen.
    fn find_inode(
        &mut self,
        known: &Known,
        links: &Links,
        claimed: &mut BTreeSet<(Inode, u64)>,
        found: &mut Found,
    ) -> io::Result<()> {
        let KnownFile { name, inode, left_in, .. } = known.file;
        let is_unseen = known.chain.is_some() && known.file.checksums().next().is_none();
        let by_name = self.listing.entries.get(name).filter(|_| is_unseen).map(|it| it.inode);
        let Some(inode) = inode.or(by_name) else { return Ok(()) };
        let has_name = |names: &[&Entry]| names.iter().any(|it| it.name == *name);
        let mut candidates = Vec::from_iter(links.range((inode, 0)..=(inode, u64::MAX)));
        // A store of an earlier release may have a stream for each link to a file.
        candidates.retain(|it| !claimed.contains(it.0) || known.chain.is_some() && has_name(it.1));
        candidates.sort_by_key(|it| !has_name(it.1));
        let mut truncated = None;
        for (key, names) in candidates {
            let seen = self.examine(names, Some(known))?;
            let comparison = self.compare(&seen, known)?;
            let is_consistent = comparison.is_consistent();
            if known.checksums.is_empty() && left_in.is_none()
                || is_consistent && comparison.has(Finding::Same)
                || comparison.has_first_span(known)
            {
                claimed.insert(*key);
                found.holders.insert(known.id, comparison.holder(seen, known));
                return Ok(());
            }
            truncated.get_or_insert(Truncated { seen, may_be_freed: is_consistent });
        }
        found.truncated.extend(truncated.filter(|_| left_in.is_none()).map(|it| (known.id, it)));
        Ok(())
    }
}

/// Whether a file of this `name` is read, and is no rotation of another that `map` or `listing` has.
pub fn is_live(naming: &Naming, map: &FileMap, listing: &Listing, name: &str) -> bool {
    let is_there = |name: &str| listing.entries.contains_key(name) || is_stream(map, name);
    naming.matches(name) && naming.rotation(name, is_there).is_none()
}

#[cfg(test)]
mod tests {
    use super::super::listing::Scope;
    use super::*;

    #[test]
    fn files_on_two_devices_may_have_one_inode() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("a.log"), "").unwrap();
        std::fs::hard_link(folder.path().join("a.log"), folder.path().join("b.log")).unwrap();
        let scope = Scope { naming: &Naming::default(), named: &[], inodes: None };
        let mut listing = Listing::of(folder.path(), &scope, None).unwrap();
        assert_eq!(links_in(&listing).len(), 1);
        listing.entries.get_mut("b.log").unwrap().device += 1;
        assert_eq!(links_in(&listing).len(), 2);
    }
}
