//! Finds where a file can be read from, if its owner has freed its start and the plans that allowed that are lost.
//!
//! The freed bytes read as zeros, and end anywhere within a line or record. What is left of that one is given up with them.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use etg_core::{Extent, Gap, WindowId};
use etg_source::{
    Files, LENGTH_ZEROS_MAX, RecordFile, SourceError, StreamFile, TAIL_CHECKSUM_BYTES,
    check_cursor, hole_bytes,
};
use etg_span::Format;
use etg_store::{ProposedGap, StoredPlan};
use etg_stream::{Cursor, Offset, StreamId};

use super::Search;
use crate::terminal::say;

impl Search {
    /// The gap that lets a cluster which starts over pass the freed starts of the files, unless it can do so already.
    pub(super) async fn gap_for_freed_starts(&self) -> Result<Option<Gap>> {
        let (Some(folder), manifest) = (self.folder(), &self.manifest) else { return Ok(None) };
        let (accepted, mut gap) = (self.store.gaps(manifest).await?, Gap::default());
        for (stream, name) in self.unrotated_streams().await? {
            let path = folder.join(name);
            let Some(freed) = freed_bytes(&path) else { continue };
            let cursor = self.cursor_after(folder, stream, freed)?;
            if accepted.cursor_at(stream, accepted.resume_at(stream)) != cursor {
                gap.lost.push((stream, 0..cursor.offset));
                gap.resumes_at.push((stream, cursor));
            }
        }
        Ok(Some(gap).filter(|it| !it.lost.is_empty()))
    }

    /// Gives up the freed starts that the plans still need, as they may after a rewind or in a restored copy of the store.
    pub(super) async fn give_up_freed_starts(&self, folder: &Path) -> Result<bool> {
        let Self { store, manifest, .. } = self;
        let (Some(oldest), Some(latest)) =
            (self.oldest_unfinished().await?, store.latest_plan().await?)
        else {
            return Ok(false);
        };
        if manifest.settings.bounds.reach.millis.is_none() {
            // There can be no gap. The windows that need what is freed are given up instead.
            return self.check_lines_go_on_from(&latest).await.map(|()| false);
        }
        let mut resumes_at = Vec::new();
        for (stream, name) in self.unrotated_streams().await? {
            let Some(freed) = freed_bytes(&folder.join(name)) else { continue };
            if freed + TAIL_CHECKSUM_BYTES as u64
                <= oldest.streams[stream.index()].needed_from.offset
            {
                continue;
            }
            let cursors = self.needed_cursors(stream, &oldest, &latest).await?;
            let mut broken = 0;
            while broken < cursors.len() && self.is_freed(folder, stream, cursors[broken]).await? {
                broken += 1;
            }
            match cursors.get(broken) {
                _ if broken == 0 => {}
                Some(&intact) => resumes_at.push((stream, intact)),
                // The cursor of the newest plan must lie within the gap, as its checksum is no longer the file's.
                None => {
                    let beyond = freed.max(cursors[broken - 1].offset + 1 + LENGTH_ZEROS_MAX);
                    resumes_at.push((stream, self.cursor_after(folder, stream, beyond)?));
                }
            }
        }
        let missing = resumes_at.iter().map(|&(stream, cursor)| (stream, 0..cursor.offset));
        let proposed = store.propose_gap(manifest, Vec::from_iter(missing)).await?;
        let Some(ProposedGap { gap, needed }) = proposed else { return Ok(false) };
        for (stream, range) in needed {
            say!(
                "the start of stream {} was freed, so this gives up its bytes {} to {}, and the traces whose first \
                 error is among them, unless they are output already",
                manifest.stream_name(stream),
                range.start,
                range.end - 1
            );
        }
        if self.is_confirmed().await? {
            self.accept_gap(&Gap { resumes_at, ..gap }).await?;
        }
        Ok(true)
    }

    /// Fails if the reach is in lines, and a file is freed beyond the place up to which `plan` has counted them.
    pub(super) async fn check_lines_go_on_from(&self, plan: &StoredPlan) -> Result<()> {
        let Some(folder) = self.folder() else { return Ok(()) };
        for (stream, _) in self.unrotated_streams().await? {
            if self.is_freed(folder, stream, plan.streams[stream.index()].indexed).await? {
                self.check_has_reach_in_time(stream)?;
            }
        }
        Ok(())
    }

    fn check_has_reach_in_time(&self, stream: StreamId) -> Result<()> {
        ensure!(
            self.manifest.settings.bounds.reach.millis.is_some(),
            "the start of stream {} was freed, so the numbers of its lines are lost, which a reach in lines needs",
            self.manifest.stream_name(stream)
        );
        Ok(())
    }

    /// The cursors from which the cluster may yet read `stream`, in order. The last is where it goes on indexing.
    async fn needed_cursors(
        &self,
        stream: StreamId,
        oldest: &StoredPlan,
        latest: &StoredPlan,
    ) -> Result<Vec<Cursor>> {
        let (gaps, mut cursors) = (self.store.gaps(&self.manifest).await?, Vec::new());
        let needed_from = oldest.streams[stream.index()].needed_from.offset;
        for window in (oldest.first_plan_needed.0..=latest.window.0).map(WindowId) {
            let entries = self.store.existing_plan(window).await?.blocks()?;
            let blocks = entries.iter().filter(|it| !it.is_blank()).map(|it| it.indexed.block);
            let blocks = blocks.filter(|it| it.stream == stream && it.end.offset > needed_from);
            cursors.extend(blocks.filter(|it| !gaps.has_lost(it)).map(|it| it.start));
        }
        let indexed = latest.streams[stream.index()].indexed;
        cursors.push(match gaps.skip(stream, indexed.offset) {
            after if after > indexed.offset => gaps.cursor_at(stream, after),
            _ => indexed,
        });
        Ok(cursors)
    }

    /// Whether the freed start of the file has reached `cursor`, or the bytes of its checksum. The number of zeros cannot tell, as
    /// the first bytes that were kept may be zeros too.
    async fn is_freed(&self, folder: &Path, stream: StreamId, cursor: Cursor) -> Result<bool> {
        let freed = freed_bytes(&folder.join(self.manifest.stream_name(stream)));
        if freed.is_none_or(|it| it + TAIL_CHECKSUM_BYTES as u64 <= cursor.offset) {
            return Ok(false);
        }
        let files = Files::new(folder, &self.manifest.streams, false);
        match check_cursor(&files, stream, cursor).await {
            // A cursor at the very start has no checksum.
            Ok(()) => Ok(cursor.offset == 0),
            Err(SourceError::Changed(_)) => Ok(true),
            Err(error) => Err(error.into()),
        }
    }

    /// The cursor at the first line or record that is sure to start after so many `freed` bytes.
    fn cursor_after(&self, folder: &Path, stream: StreamId, freed: u64) -> Result<Cursor> {
        self.check_has_reach_in_time(stream)?;
        let (manifest, name) = (&self.manifest, self.manifest.stream_name(stream));
        let offset =
            first_boundary(&folder.join(&name), manifest.input, freed)?.with_context(|| {
                format!("the start of stream {name} was freed, and nothing whole follows it yet")
            })?;
        let (file, extent) = (File::open(folder.join(&name))?, Extent::default());
        Ok(StreamFile { file, extent }.cursor_at(offset)?)
    }
}

/// How many zeros the file begins with, if it can be read and its start was freed.
pub fn freed_bytes(path: &Path) -> Option<u64> {
    hole_bytes(&File::open(path).ok()?).ok()?
}

/// The first offset after the `freed` bytes at which a line or a record is sure to start.
pub fn first_boundary(path: &Path, format: Format, freed: u64) -> io::Result<Option<Offset>> {
    let file = File::open(path)?;
    if format == Format::OtlpProto {
        let size = file.metadata()?.len();
        return RecordFile::new(file)?.first_valid(freed - LENGTH_ZEROS_MAX..size);
    }
    let mut file = BufReader::new(file);
    let end = file.seek(SeekFrom::Start(freed - 1))? + file.skip_until(b'\n')? as u64;
    let mut last = [0];
    file.seek(SeekFrom::Start(end - 1))?;
    file.read_exact(&mut last)?;
    Ok((last == *b"\n").then_some(end))
}
