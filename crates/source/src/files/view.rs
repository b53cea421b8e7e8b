//! What one look at the folder has found.

use std::collections::BTreeMap;
use std::io;

use etg_core::{FileChain, FileId, FileMap, KnownFile, Usage};
use etg_stream::{Offset, StreamId};

use super::absence::has_no_successor;
use super::listing::Listing;
use super::locating::{Located, Locations};
use crate::source::{Change, SourceError};
use crate::stream_file::StreamFile;

/// The map, and where its files were at one look.
#[derive(Debug, Default)]
pub struct View {
    pub map: FileMap,
    pub found: Locations,
    pub listing: Listing,
    /// Whether this is the folder whose rotations the map follows, and not a copy.
    pub is_home: bool,
    /// The files that are open in the stored map, from which `map` may differ.
    pub stored_open: BTreeMap<FileId, KnownFile>,
    /// The files that have no extent yet, but may get one.
    pub awaited: Vec<String>,
    /// Whether one of those is a fresh copy of an open file. `map` is then not stored, and no end may be reported.
    pub awaits_truncation: bool,
}

impl View {
    pub fn chain(&self, stream: StreamId) -> io::Result<&FileChain> {
        Ok(self.map.streams.get(stream.index()).ok_or(io::ErrorKind::NotFound)?)
    }

    pub fn open_file(&self, chain: &FileChain) -> Option<&Located> {
        self.found.files.get(&chain.open_extent()?.1)
    }

    /// Whether a file is truncated that the map still has open. A collector that looks only after the file was filled again
    /// with the same first bytes may record something else, so such a view must not be used twice.
    pub fn has_unrecorded_truncation(&self) -> bool {
        self.found
            .truncated
            .iter()
            .any(|id| self.map.files.get(id).is_some_and(|it| it.usage == Usage::Open))
    }

    /// A file that is merely not there may be on another machine, not be mounted yet, or be away for a while.
    pub fn located(&self, chain: &FileChain, id: FileId) -> Result<&Located, SourceError> {
        self.found.files.get(&id).ok_or_else(|| {
            let file = &self.map.files[&id];
            let is_away = file.usage == Usage::Open && has_no_successor(chain, file, &self.listing);
            if chain.has_rotated() && !is_away || self.found.truncated.contains(&id) {
                return Change::Vanished.into();
            }
            io::Error::new(io::ErrorKind::NotFound, "no such file is in the folder").into()
        })
    }

    /// The file that has this `offset` of `stream`, and its length.
    pub fn open(&self, stream: StreamId, offset: Offset) -> Result<(StreamFile, u64), SourceError> {
        let chain = self.chain(stream)?;
        let extent = *chain.extent_at(offset).ok_or(Change::Vanished)?;
        let (file, length) =
            self.located(chain, extent.file.ok_or(Change::Vanished)?)?.entry.open()?;
        Ok((StreamFile { file, extent }, length))
    }
}
