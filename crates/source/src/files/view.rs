//! What one look at the folder has found.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use etg_core::{FileChain, FileId, FileMap, KnownFile, StreamState, Usage};
use etg_stream::{Offset, StreamId};
use tokio::time::Instant;

use super::account::Verdict;
use super::facts::Seen;
use super::listing::Listing;
use super::recognising::Found;
use crate::source::{Change, SourceError};
use crate::stream_file::StreamFile;

/// The map, and where its files were at one look.
#[derive(Debug, Default)]
pub struct View {
    pub map: FileMap,
    pub found: Found,
    pub listing: Listing,
    pub made_at: Option<Instant>,
    /// What the leader had last said of the streams.
    pub progress: Vec<StreamState>,
    /// Whether this is the folder whose rotations the map follows, and not a copy.
    pub is_home: bool,
    /// Whether `map` is a revision that is yet to be stored.
    pub is_revised: bool,
    /// The files that are open in the stored map, if `map` may differ from that.
    pub stored_open: BTreeMap<FileId, KnownFile>,
    /// The files that are held by another inode than that map has.
    pub stand_ins: BTreeSet<FileId>,
    /// How many IDs that map has given to files.
    pub stored_file_count: u64,
    /// The files that have no extent yet, but may get one.
    pub unplaced: BTreeMap<String, Verdict>,
    /// A sentence for each loss that the revision records.
    pub losses: Vec<String>,
}

/// Whether the open `file` of `chain`, which was not found, had the stream's name, and no other file has taken that.
pub fn has_no_successor(chain: &FileChain, file: &KnownFile, listing: &Listing) -> bool {
    file.name == chain.name && !listing.entries.contains_key(&chain.name)
}

pub fn not_found() -> SourceError {
    io::Error::new(io::ErrorKind::NotFound, "no such file is in the folder").into()
}

impl View {
    pub fn chain(&self, stream: StreamId) -> io::Result<&FileChain> {
        Ok(self.map.streams.get(stream.index()).ok_or(io::ErrorKind::NotFound)?)
    }

    /// Whether no end may be reported.
    pub fn is_undecided(&self) -> bool {
        self.unplaced.values().any(|&it| it == Verdict::Undecided)
    }

    /// The files whose extents `map` closes, and the stored map has open or lacks.
    pub fn newly_closed(&self) -> impl Iterator<Item = &Seen> {
        let closed = self.map.files.iter().filter(|(id, file)| {
            matches!(file.usage, Usage::ReadUntil(_))
                && (self.stored_open.contains_key(id) || id.0 >= self.stored_file_count)
        });
        closed.filter_map(|it| self.holder(*it.0))
    }

    pub fn holder(&self, id: FileId) -> Option<&Seen> {
        self.found.holders.get(&id).map(|it| &it.seen)
    }

    /// The file that has the known file `id`, or as much of it as is left.
    pub fn any_of(&self, id: FileId) -> Option<&Seen> {
        self.holder(id).or(self.found.remnants.get(&id))
    }

    /// The file from which this `byte` of the known file `id` is read.
    pub fn source_of(&self, id: FileId, byte: u64) -> Option<&Seen> {
        // No end was reported beyond the hole that a truncation has left. So one that lies before `byte` is a freed start.
        let freed =
            self.found.truncated.get(&id).filter(|it| it.may_be_freed && it.seen.facts.hole < byte);
        freed.map(|it| &it.seen).or(self.any_of(id))
    }

    /// Why the file `id` of `chain` cannot be read. One that is merely not there may be on another machine, not be mounted yet, or be
    /// away for a while.
    pub fn absence(&self, chain: &FileChain, id: FileId) -> SourceError {
        let file = &self.map.files[&id];
        let is_away = file.usage == Usage::Open && has_no_successor(chain, file, &self.listing);
        if chain.has_rotated() && !is_away || self.found.truncated.contains_key(&id) {
            return Change::Vanished.into();
        }
        not_found()
    }

    /// The file that has this `offset` of `stream`, and its length.
    pub fn open(&self, stream: StreamId, offset: Offset) -> Result<(StreamFile, u64), SourceError> {
        let chain = self.chain(stream)?;
        let extent = *chain.extent_at(offset).ok_or(Change::Vanished)?;
        let id = extent.file.ok_or(Change::Vanished)?;
        let seen =
            self.source_of(id, extent.byte_at(offset)).ok_or_else(|| self.absence(chain, id))?;
        let (file, length) = seen.entry.open()?;
        Ok((StreamFile { file, extent }, length))
    }
}
