//! What the operator's tools need to know of the files: which are needed, which are lost, and where the others are.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use etg_core::{Extent, FileMap, Gap, Gaps, Usage};
use etg_stream::{Cursor, Offset, StreamId};

use super::facts::Seen;
use super::view::{View, has_no_successor};
use crate::source::{Change, SourceError};
use crate::stream_file::StreamFile;
use crate::tears::RecordFile;

/// The files of a store, and where they are now.
#[derive(Debug)]
pub struct Inventory(pub(super) Arc<View>);

/// An extent, and what its file is called now.
#[derive(Clone, Copy, Debug)]
pub struct Holding<'a> {
    /// The stream.
    pub stream: StreamId,
    /// The extent.
    pub extent: Extent,
    seen: &'a Seen,
}

impl Holding<'_> {
    /// The file's name.
    pub fn name(&self) -> &str {
        &self.seen.entry.name
    }

    /// That name, and those of all other links to the file.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        [&self.seen.entry.name].into_iter().chain(&self.seen.aliases).map(String::as_str)
    }

    /// The file's path.
    pub fn path(&self) -> &Path {
        &self.seen.entry.path
    }

    /// The extent's bytes in the file.
    pub fn bytes(&self) -> Range<u64> {
        let (Extent { start, end, has_vanished, .. }, length) =
            (self.extent, self.seen.facts.length);
        // A copy may lack the end of a file that has vanished.
        start..end.map_or(length, |end| if has_vanished { end.min(length) } else { end }).max(start)
    }
}

impl Inventory {
    /// The map.
    pub fn map(&self) -> &FileMap {
        &self.0.map
    }

    /// Each extent whose file is in the folder, in the order of the streams.
    pub fn holdings(&self) -> impl Iterator<Item = Holding<'_>> {
        let extents = self
            .map()
            .chains()
            .flat_map(|(id, chain)| chain.extents.iter().map(move |it| (id, *it)));
        extents.filter_map(|(stream, extent)| {
            Some(Holding { stream, extent, seen: self.0.any_of(extent.file?)? })
        })
    }

    /// As [`Self::holdings`], and those whose file begins with so long a hole that it cannot be told from one that was truncated.
    pub fn holdings_with_holes(&self) -> impl Iterator<Item = Holding<'_>> {
        let extents =
            self.map().chains().flat_map(|(id, it)| it.extents.iter().map(move |it| (id, *it)));
        extents.filter_map(|(stream, extent)| {
            Some(Holding { stream, extent, seen: self.0.source_of(extent.file?, u64::MAX)? })
        })
    }

    /// Whether the file of `holding` must stay, if its stream is `needed_from` there on. So must one that may still be written to.
    pub fn is_needed(&self, holding: &Holding, needed_from: Offset, is_timed: bool) -> bool {
        // A cluster has yet to see a file end that is closed only here.
        let stored = holding.extent.file.and_then(|it| self.0.stored_open.get(&it));
        let is_open = holding.extent.end.is_none() || stored.is_some();
        let chain = &self.map().streams[holding.stream.index()];
        // A cluster would wait for a file whose renaming it has not seen.
        let is_live = holding.name() == chain.name
            || stored.is_some_and(|it| has_no_successor(chain, it, &self.0.listing));
        needed_from < holding.extent.offset_of(holding.bytes().end)
            || is_open && (is_live || !is_timed)
            || is_timed && !holding.seen.is_idle()
    }

    /// The first byte that the file of `holding` must keep, if its stream is needed from this `offset` on. Only the anchors tell
    /// a copy whose inode no cluster has recorded, so nothing of that may be freed.
    pub fn needed_byte(&self, holding: &Holding, offset: Offset) -> u64 {
        let is_recorded = |id| self.0.holder(id).is_some() && !self.0.stand_ins.contains(&id);
        match holding.extent.file.is_some_and(is_recorded) {
            true => holding.extent.byte_at(offset).min(holding.bytes().end),
            false => 0,
        }
    }

    /// The files that have no extent yet, but may get one.
    pub fn awaited(&self) -> impl Iterator<Item = &str> {
        self.0.unplaced.keys().map(String::as_str)
    }

    /// The ranges of the streams whose files are gone, each up to where the next file begins, and with the end of its own bytes.
    pub fn lost(&self) -> Vec<(StreamId, Range<Offset>, Offset)> {
        let mut lost = Vec::new();
        for (stream, chain) in self.map().chains() {
            if let Some(first) = chain.extents.first().filter(|it| it.offset > 0) {
                lost.push((stream, 0..first.offset, first.offset - FileMap::STRIDE));
            }
            for (place, extent) in chain.extents.iter().enumerate() {
                let is_left = |id| {
                    let remnant = self.0.found.remnants.get(&id);
                    self.0.holder(id).is_some()
                        || remnant.is_some_and(|it| Some(it.facts.length) >= extent.end)
                };
                let is_gone = extent.file.is_some_and(|it| !is_left(it));
                let Some(next) = extent.next_offset().filter(|_| is_gone) else { continue };
                // Nobody knows where a file has ended that was needed when it vanished.
                let is_cut_off = extent.has_vanished
                    && chain.extents.get(place + 1).is_some_and(|it| it.file.is_none());
                lost.push((
                    stream,
                    extent.offset..next,
                    if is_cut_off { next } else { next - FileMap::STRIDE },
                ));
            }
        }
        lost
    }

    /// Whether the folder is the one whose rotations are followed.
    pub fn is_home(&self) -> bool {
        self.0.is_home
    }

    /// Whether the file of each open extent is in the folder.
    pub fn has_all_open_files(&self) -> bool {
        self.map()
            .files
            .iter()
            .all(|(id, it)| it.usage != Usage::Open || self.0.holder(*id).is_some())
    }

    /// Whether every file that was ever read is in the folder.
    pub fn is_whole(&self) -> bool {
        self.lost().is_empty() && self.has_all_open_files()
    }

    /// The cursor at `offset`, where a line or a record must start, in the file as it is now.
    pub fn cursor_at(&self, stream: StreamId, offset: Offset) -> Result<Cursor, SourceError> {
        let chain = self.map().streams.get(stream.index()).ok_or(Change::Vanished)?;
        match chain.extent_at(offset).filter(|it| it.offset < offset) {
            Some(_) => {
                self.0.open(stream, offset)?.0.cursor_at(offset).map_err(SourceError::of_read)
            }
            None => Ok(Cursor::at(offset)),
        }
    }

    /// The tears of a `stream` of protobuf that lie after `from`, and are not among the `gaps` yet.
    pub fn tears(
        &self,
        stream: StreamId,
        from: Cursor,
        gaps: &Gaps,
    ) -> Result<Vec<Range<Offset>>, SourceError> {
        let mut tears = Vec::new();
        for holding in self.holdings().filter(|it| it.stream == stream) {
            let extent = holding.extent;
            let offsets = from.offset.max(extent.offset)..extent.offset_of(holding.bytes().end);
            if offsets.is_empty() {
                continue;
            }
            let in_file =
                |it: Range<Offset>| (stream, extent.byte_at(it.start)..extent.byte_at(it.end));
            let lost = gaps.within(stream, offsets.clone()).into_iter().map(in_file).collect();
            let from = if from.offset == offsets.start { from } else { Cursor::default() };
            let from = Cursor { offset: extent.byte_at(offsets.start), ..from };
            let StreamFile { file, .. } = self.0.open(stream, extent.offset)?.0;
            let found = RecordFile::new(file)?.tears(
                from,
                &Gaps(vec![Gap { lost, ..Gap::default() }]),
                stream,
            )?;
            let found =
                found.into_iter().map(|it| extent.offset_of(it.start)..extent.offset_of(it.end));
            tears.extend(found.filter(|it| it.end <= offsets.end));
        }
        Ok(tears)
    }
}
