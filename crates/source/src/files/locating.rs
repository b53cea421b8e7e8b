//! Finds the files of a [`FileMap`] in the folder, whatever they are called by now.
//!
//! A file is first looked for by its inode, which tells apart files that are empty or begin alike. Its samples must still be
//! there. If they are not, or if no file has that inode, then a file that has all the samples is a copy, and takes its place.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;

use etg_core::{FileId, FileMap, KnownFile, Sample, Usage};

use super::content::{has_all, hole_bytes};
use super::listing::{Entry, Listing};
use super::naming::{Rank, is_stream, rank_in, rotated_from};

/// Where the known files are.
#[derive(Clone, Debug, Default)]
pub struct Locations {
    pub files: BTreeMap<FileId, Located>,
    /// The files whose inode has other bytes now. Each of them that is located is so by a copy.
    pub truncated: BTreeSet<FileId>,
}

#[derive(Clone, Debug)]
pub struct Located {
    pub entry: Entry,
    /// False if the file lacks some of its samples, as its start was freed or its end is lost. Only cursors can then check it.
    pub is_intact: bool,
}

/// Further samples of the open files. They are newer than the map's, and so tell more files apart.
pub type Sightings = BTreeMap<FileId, Vec<Sample>>;

/// How the file with the right inode or name differs from its samples.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Damage {
    /// The samples that it lacks lay in a hole at its start.
    Hole,
    /// It begins as it did, or still has its first span.
    LostEnd,
    OtherBytes,
}

pub struct Search<'a> {
    pub map: &'a FileMap,
    pub listing: &'a Listing,
    pub sightings: &'a Sightings,
    /// A file that is unchanged since this earlier search is not read again.
    pub earlier: &'a Locations,
    /// Whether the inodes in the map are of this folder.
    pub is_home: bool,
    /// Whether a file may be truncated or deleted. Otherwise the file in its place is taken for it, and cursors show the change.
    pub may_lose_files: bool,
}

impl Search<'_> {
    pub fn run(&self) -> io::Result<Locations> {
        let (mut found, mut unclaimed) = (Locations::default(), self.listing.entries.clone());
        let mut by_inode = BTreeMap::<_, Vec<_>>::new();
        self.listing.entries.values().for_each(|it| by_inode.entry(it.inode).or_default().push(it));
        // A copy that is not read must leave its entry to a truncated original, so it comes last.
        let (copies, others): (Vec<_>, Vec<_>) = self
            .map
            .files
            .iter()
            .partition(|(_, file)| matches!(file.usage, Usage::CopyOf(_) | Usage::Ignored));
        for files in [others, copies] {
            let mut missing = Vec::new();
            for (&id, file) in files {
                let links = file.inode.and_then(|it| by_inode.get(&it)).into_iter().flatten();
                let links = links.filter(|it| unclaimed.contains_key(&it.name));
                match links.copied().min_by_key(|it| it.name != file.name) {
                    Some(entry) if self.is_intact(id, entry)? => {
                        unclaimed.remove(&entry.name);
                        found.files.insert(id, Located { entry: entry.clone(), is_intact: true });
                    }
                    same => missing.push((id, file, same)),
                }
            }
            for (id, file, same) in missing {
                let same = same.filter(|it| unclaimed.contains_key(&it.name));
                let (located, is_truncated) = self.find_changed((id, file), same, &unclaimed)?;
                found.truncated.extend(is_truncated.then_some(id));
                if let Some(located) = located {
                    unclaimed.remove(&located.entry.name);
                    found.files.insert(id, located);
                }
            }
        }
        Ok(found)
    }

    fn samples(&self, id: FileId) -> Vec<Sample> {
        let sighted = self.sightings.get(&id).into_iter().flatten();
        self.map.files[&id].samples.iter().chain(sighted).cloned().collect()
    }

    fn is_intact(&self, id: FileId, entry: &Entry) -> io::Result<bool> {
        let is_unchanged =
            self.earlier.files.get(&id).is_some_and(|Located { entry: then, is_intact }| {
                *is_intact
                    && (then.inode, then.later_length, then.modified)
                        == (entry.inode, entry.later_length, entry.modified)
            });
        // A file can be truncated and filled again within one tick of the file system's clock.
        if is_unchanged && entry.idle_time().as_secs() > 1 {
            return Ok(true);
        }
        let samples = self.samples(id);
        Ok(samples.is_empty() || has_all(&entry.open()?.0, &samples)?)
    }

    /// Whether `entry` is a rotated file that at most begins with all that the closed or ignored file `id` had, such as a header.
    fn is_later_generation(&self, id: FileId, entry: &Entry) -> bool {
        let mut extents = self.map.streams.iter().flat_map(|it| &it.extents);
        let length = match &self.map.files[&id] {
            KnownFile { usage: Usage::ReadUntil(end), .. } => Some(*end),
            KnownFile { usage: Usage::Ignored, samples, .. } => {
                samples.last().map(|it| it.bytes.end)
            }
            _ => None,
        };
        self.is_home
            && length.is_some_and(|it| it != entry.later_length)
            && rotated_from(&entry.name, |it| is_stream(self.map, it)).is_some()
            && !extents.any(|it| it.file == Some(id) && it.has_vanished)
    }

    /// Finds a file whose inode is gone, or is the `same` but lacks some samples. Also returns whether it was truncated.
    fn find_changed(
        &self,
        (id, file): (FileId, &KnownFile),
        same: Option<&Entry>,
        unclaimed: &BTreeMap<String, Entry>,
    ) -> io::Result<(Option<Located>, bool)> {
        let samples = self.samples(id);
        let damaged = |entry: &Entry| Some(Located { entry: entry.clone(), is_intact: false });
        let damage = same.map(|it| damage(it, file, &samples)).transpose()?;
        let chain =
            self.map.streams.iter().find(|it| it.open_extent().is_some_and(|it| it.1 == id));
        let is_rotation =
            |it: &Entry| chain.is_some_and(|chain| rank_in(&chain.name, &it.name).is_some());
        let is_of_stream = |it: &Entry| {
            is_stream(self.map, &it.name)
                || chain.is_some() && rotated_from(&it.name, |it| is_stream(self.map, it)).is_some()
        };
        let mut candidates = Vec::from_iter(unclaimed.values().filter(|it| {
            // The files of other streams may begin alike. A backup beside a file whose start was freed makes no truncation.
            let is_own_copy = is_rotation(it) && !is_stream(self.map, &it.name);
            Some(*it) != same
                && (it.name == file.name && same.is_none()
                    || is_own_copy
                    || !is_of_stream(it) && damage != Some(Damage::Hole))
                && samples.iter().all(|sample| sample.bytes.end <= it.later_length)
                && (same.is_some() || !self.is_later_generation(id, it))
        }));
        candidates
            .sort_by_key(|it| (it.name != file.name, !is_rotation(it), Reverse(it.later_length)));
        for entry in candidates.into_iter().filter(|_| !samples.is_empty()) {
            let is_copy = match entry.open() {
                // Other programs' files need not be readable.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => false,
                opened => has_all(&opened?.0, &samples)?,
            };
            if is_copy {
                return Ok((
                    Some(Located { entry: entry.clone(), is_intact: true }),
                    same.is_some(),
                ));
            }
        }
        // A file that has gone before it had a byte is followed by the next one that was written under its name.
        let successor = chain.filter(|_| samples.is_empty()).and_then(|chain| {
            let born = file.inode.and_then(|it| it.born_nanos).filter(|_| self.is_home);
            let is_later =
                |it: &&Entry| it.name == file.name || born.is_some() && it.inode.born_nanos >= born;
            let ranked = unclaimed
                .values()
                .filter(is_later)
                .filter_map(|it| Some((rank_in(&chain.name, &it.name)?, it)));
            Some(ranked.min_by_key(|it| (it.0 == Rank::Live, it.1.inode.born_nanos, it.0))?.1)
        });
        Ok(match (same, unclaimed.get(&file.name)) {
            (Some(_), _)
                if damage == Some(Damage::OtherBytes)
                    && (self.may_lose_files || chain.is_none()) =>
            {
                (None, true)
            }
            (Some(entry), _) => (damaged(entry), false),
            (None, _) if let Some(entry) = successor => {
                (Some(Located { entry: entry.clone(), is_intact: true }), false)
            }
            (None, Some(entry))
                if !self.may_lose_files && chain.is_some_and(|it| !it.has_rotated())
                    || self::damage(entry, file, &samples)? == Damage::Hole
                    || chain.is_some() && has_first_span(&entry.open()?.0, file)? =>
            {
                (damaged(entry), false)
            }
            (None, _) => (None, false),
        })
    }
}

fn has_first_span(file: &File, known: &KnownFile) -> io::Result<bool> {
    Ok(known.first_span.is_some() && has_all(file, known.first_span.as_slice())?)
}

fn damage(entry: &Entry, known: &KnownFile, samples: &[Sample]) -> io::Result<Damage> {
    let (file, length) = entry.open()?;
    let hole = hole_bytes(&file)?.unwrap_or(0);
    let beyond_hole = Vec::from_iter(samples.iter().filter(|it| it.bytes.start >= hole).cloned());
    let is_long_enough = samples.iter().all(|it| it.bytes.end <= length);
    Ok(if hole > 0 && is_long_enough && has_all(&file, &beyond_hole)? {
        Damage::Hole
    } else if hole == 0 && has_all(&file, &samples[..samples.len().min(1)])?
        || has_first_span(&file, known)?
    {
        Damage::LostEnd
    } else {
        Damage::OtherBytes
    })
}
