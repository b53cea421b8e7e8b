//! Which files make up each stream, when files rotate.
//!
//! A stream is a chain of *extents*, each a range of one file. Only the last may be open, which means that it ends where its file
//! does. For example, `a.log` is renamed at 500 bytes, and a new `a.log` has 80:
//!
//! ```text
//! offsets of the stream   0 ........ 500            500 + STRIDE ..... 580 + STRIDE
//! bytes of the files      a.log.1: 0 to 500         a.log: 0 to 80, and open
//! ```
//!
//! # Invariants
//!
//! 1. **An offset never changes its meaning.** A revision only closes extents, appends new ones, and forgets old ones. So a block
//!    can be read again under any later revision, also after a rewind.
//! 2. **The leader stores a revision before it uses any end that depends on it**, and only if its number is free. A collector
//!    proposes it in its answer to a query, which has all that the leader knows of the streams. So no extent is closed below a block.
//! 3. **[`FileMap::STRIDE`] unused offsets follow each closed extent.** So a node whose map is outdated cannot take an offset of
//!    the next file for one of the last. It finds that file too short, and fetches the map.
//! 4. **Each byte of a file is in at most one extent.**
//! 5. **A file has an [anchor](KnownFile::anchors) before any end covers one of its spans**, unless the first lies megabytes deep.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use etg_stream::{Cursor, Offset, StreamEnd, StreamId};
use serde::{Deserialize, Serialize};

use crate::StreamPlan;

/// One revision of the map. The [module](self) explains it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileMap {
    /// Its number, from 1. A map that is not stored has 0.
    pub revision: u64,
    /// The inode of the folder that it describes.
    pub folder_inode: u64,
    /// The leader has seen several copies of the folder. Each stream is then the file of its name, and no rotation is followed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_copies: bool,
    /// The streams, in order.
    pub streams: Vec<FileChain>,
    /// The files that were read or excluded. Those that have left the folder are remembered for a while, as they may come back.
    pub files: BTreeMap<FileId, KnownFile>,
    /// Only in a map of version 15: files that have left the folder, oldest first. See [`Self::upgraded`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub departed: Vec<KnownFile>,
    /// How many IDs were given to files.
    pub file_count: u64,
    /// With a reach in lines: further files that have the names of streams, and were empty beside a running cluster.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub empty_names: BTreeSet<String>,
    /// With a reach in time: new files that have nothing to read yet, and the names under which they were seen. They may get any other.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unread: Vec<(Inode, String)>,
    /// With a reach in time: the compressed files that are accounted for. A map of version 15 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub compressed: Option<BTreeSet<Inode>>,
    /// With a reach in time: copies that have gone on growing for so long that no truncation of their originals is awaited.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub mirrors: BTreeSet<Inode>,
}

/// Tells a file from all others of its store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileId(pub u64);

/// The files of one stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileChain {
    /// The name under which the newest of them was written.
    pub name: String,
    /// Its extents, oldest first.
    pub extents: Vec<Extent>,
}

/// A range of one file, and its place in a stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The stream's offset at which it begins.
    pub offset: Offset,
    /// The file. An extent without one stands for a truncation, which may have lost lines, and reads as an empty line or record.
    pub file: Option<FileId>,
    /// The byte of the file at which it begins.
    pub start: u64,
    /// The byte of the file at which it ends, unless it is open.
    pub end: Option<u64>,
    /// The file was gone when the extent was closed. `end` is then only how far it is known to have reached, and a block that no plan had yet may end later.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_vanished: bool,
    /// Nobody is expected to bring its bytes back, so the leader gives them up if it cannot do without them. That goes for a pattern's
    /// file that was truncated without a copy or has been missing for long, and for what a file gained between its copying and its truncation.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_lost_for_good: bool,
}

/// How a file is recognised, whatever it is called.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownFile {
    /// What it was called at the last revision.
    pub name: String,
    /// Its inode then, unless it has never been seen or that has other bytes now.
    pub inode: Option<Inode>,
    /// The bytes around the trace IDs of some spans: its first, the first behind each hole, and its last once it is closed.
    /// Files may begin and end alike, but spans have IDs. So any file that has such bytes is this one, a copy or a piece of it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub anchors: Vec<Sample>,
    /// Its first bytes, and its last once it is closed. They can show that a file is not this one, but not that it is.
    pub samples: Vec<Sample>,
    /// Only from version 15, until it has an anchor: the last bytes of its first line or record that has a span.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_span: Option<Sample>,
    /// With a reach in lines: it was begun by this time, in nanoseconds since 1970. That still holds once it is put back with new times.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub begun_nanos: Option<u64>,
    /// With a reach in lines: it was put back after its rotation, and so may have the times of that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_put_back: bool,
    /// The revision in which it was found to have left the folder.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub left_in: Option<u64>,
    /// What becomes of its bytes.
    pub usage: Usage,
}

/// An inode's number is used again as soon as its file is deleted, so the time of its birth goes with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Inode {
    /// The number.
    pub number: u64,
    /// The birth in nanoseconds since 1970, if the file system keeps that.
    pub born_nanos: Option<u64>,
}

/// The checksum of some bytes of a file.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sample {
    /// Where they are.
    pub bytes: Range<u64>,
    /// Their XXH3.
    pub checksum: u64,
}

/// What becomes of the bytes of a [`KnownFile`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Usage {
    /// An extent of it is open.
    #[default]
    Open,
    /// Closed extents have, or have had, all that lies before this byte.
    ReadUntil(u64),
    /// Only in a map of version 15: it has repeated the first so many bytes of another file.
    CopyOf(u64),
    /// It is never read, as it was rotated before the store was made, or is an old file that has come back.
    Ignored,
}

/// What the leader knows of one stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamState {
    /// Nothing before this is read again.
    pub needed_from: Offset,
    /// Where its last block ends.
    pub indexed: Cursor,
    /// The furthest end that it was found to have.
    pub furthest: StreamEnd,
    /// Only half a line or record lies between those two.
    pub is_caught_up: bool,
}

impl StreamState {
    /// What a leader knows that resumes from a plan.
    pub fn of_plan(planned: &StreamPlan) -> Self {
        let (needed_from, indexed) = (planned.needed_from.offset, planned.indexed);
        Self { needed_from, indexed, furthest: indexed.end(), is_caught_up: true }
    }

    /// No block that exists or is under way ends beyond this.
    pub fn claimed(&self) -> Offset {
        if self.is_caught_up { self.indexed.offset } else { self.furthest.offset }
    }

    /// Takes in a further `end`.
    pub fn reach(&mut self, end: StreamEnd) {
        self.is_caught_up &= end <= self.furthest;
        self.furthest = end.max(self.furthest);
    }
}

impl KnownFile {
    /// All checksums that are known of it, the anchors first.
    pub fn checksums(&self) -> impl Iterator<Item = &Sample> {
        self.anchors.iter().chain(&self.first_span).chain(&self.samples)
    }
}

impl Extent {
    /// The stream's offset of this `byte` of the file.
    pub fn offset_of(&self, byte: u64) -> Offset {
        self.offset + byte.saturating_sub(self.start)
    }

    /// The byte of the file at this `offset` of the stream.
    pub fn byte_at(&self, offset: Offset) -> u64 {
        self.start + offset.saturating_sub(self.offset)
    }

    /// Where the next extent begins, unless this one is open.
    pub fn next_offset(&self) -> Option<Offset> {
        self.end.map(|end| self.offset_of(end) + FileMap::STRIDE)
    }
}

impl FileChain {
    /// The extent that `offset` lies in or just behind, unless that is forgotten or does not exist yet.
    pub fn extent_at(&self, offset: Offset) -> Option<&Extent> {
        let extent = self.extents[..self.extents.partition_point(|it| it.offset <= offset)].last();
        extent.filter(|it| it.next_offset().is_none_or(|next| offset < next))
    }

    /// The last extent and its file, if that extent is open.
    pub fn open_extent(&self) -> Option<(Extent, FileId)> {
        let last = self.extents.last().filter(|it| it.end.is_none())?;
        Some((*last, last.file?))
    }

    /// Where the next extent begins, unless the last is open.
    pub fn next_offset(&self) -> Option<Offset> {
        self.extents.last().map_or(Some(0), Extent::next_offset)
    }

    /// Whether it is anything else than one file from its start on.
    pub fn has_rotated(&self) -> bool {
        !matches!(self.extents[..], [Extent { offset: 0, start: 0, end: None, .. }])
    }
}

impl FileMap {
    /// So many offsets lie between two extents. That leaves room for 130 million in a stream.
    pub const STRIDE: u64 = 1 << 36;

    /// The map in which each stream is the file that has its name.
    pub fn of_names(names: &[String]) -> Self {
        let mut map = Self::default();
        for name in names {
            let file = Some(map.add_file(KnownFile { name: name.clone(), ..KnownFile::default() }));
            let extent = Extent { file, ..Extent::default() };
            map.streams.push(FileChain { name: name.clone(), extents: vec![extent] });
        }
        map
    }

    /// The same map in today's form, which has the files that have left the folder among the others.
    #[must_use]
    pub fn upgraded(mut self) -> Self {
        // A copy is known anew by the anchors of its original, if that is still there to get any.
        let is_copy = |it: &KnownFile| matches!(it.usage, Usage::CopyOf(_));
        for (id, copy) in Vec::from_iter(self.files.extract_if(.., |_, it| is_copy(it))) {
            let is_original = |it: &KnownFile| {
                it.usage != Usage::Ignored && it.samples.first() == copy.samples.first()
            };
            if !self.files.values().any(is_original) {
                self.files.insert(id, KnownFile { usage: Usage::Ignored, ..copy });
            }
        }
        for file in std::mem::take(&mut self.departed) {
            self.add_file(KnownFile { left_in: Some(0), ..file });
        }
        self
    }

    /// Gives `file` the next ID.
    pub fn add_file(&mut self, file: KnownFile) -> FileId {
        let id = FileId(self.file_count);
        self.files.insert(id, file);
        self.file_count += 1;
        id
    }

    /// Whether it is anything else than the map of the `first_streams` files with which its store was made.
    pub fn has_rotated(&self, first_streams: usize) -> bool {
        self.streams.len() != first_streams || self.streams.iter().any(FileChain::has_rotated)
    }

    /// Each stream's number and files.
    pub fn chains(&self) -> impl Iterator<Item = (StreamId, &FileChain)> {
        (0..).map(StreamId).zip(&self.streams)
    }

    /// Whether a collector could have made this map. What passes is safe to compute with.
    pub fn is_plausible(&self) -> bool {
        let is_sound = |it: &Extent| {
            [it.offset, it.start, it.end.unwrap_or(0)]
                .iter()
                .all(|&it| it <= i64::MAX as u64 - Self::STRIDE)
                && it.file.map_or(it.end.is_some(), |id| self.files.contains_key(&id))
        };
        let files = self.files.values().chain(&self.departed);
        let mut samples = files.flat_map(KnownFile::checksums);
        samples.all(|it| it.bytes.end.checked_sub(it.bytes.start) <= Some(Sample::BYTES_MAX))
            && self.streams.iter().all(|FileChain { extents, .. }| {
                extents.iter().all(is_sound)
                    && extents.is_sorted_by(|a, b| a.next_offset() == Some(b.offset))
            })
    }
}

impl Sample {
    /// No sample has more bytes.
    pub const BYTES_MAX: u64 = 4 << 10;
}
