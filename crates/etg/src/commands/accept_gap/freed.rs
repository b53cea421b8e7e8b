//! Finds where a file can be read from, if its owner has freed its start and the plans that allowed that are lost.
//!
//! The freed bytes read as zeros, and end anywhere within a line or record. What is left of that one is given up with them.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use etg_core::{Extent, Gap, WindowId};
use etg_source::{LENGTH_ZEROS_MAX, RecordFile, StreamFile, TAIL_CHECKSUM_BYTES, hole_bytes};
use etg_span::Format;
use etg_store::{ProposedGap, StoredPlan};
use etg_stream::{Cursor, Offset, StreamId};

use super::Search;
use crate::terminal::say;

/// An extent whose file begins with a hole.
struct FreedStart {
    stream: StreamId,
    extent: Extent,
    path: PathBuf,
    /// The length of the hole.
    bytes: u64,
}

impl FreedStart {
    fn has(&self, cursor: &Cursor) -> bool {
        let Self { extent, .. } = self;
        (extent.offset..extent.next_offset().unwrap_or(Offset::MAX)).contains(&cursor.offset)
    }

    /// No cursor from this offset on has a checksum of freed bytes.
    fn intact_from(&self) -> Offset {
        self.extent.offset_of(self.bytes + TAIL_CHECKSUM_BYTES as u64)
    }
}

impl Search {
    async fn freed_starts(&self) -> Result<Vec<FreedStart>> {
        let Some((folder, files)) = self.folder().zip(self.files()?) else { return Ok(Vec::new()) };
        let unrotated = self.unrotated_streams().await?;
        let mut extents = Vec::from_iter(
            unrotated.iter().map(|&(stream, name)| (stream, Extent::default(), folder.join(name))),
        );
        // A folder that cannot be examined has nothing that is sure to be gone.
        if let Ok(inventory) = files.stored_inventory().await {
            let holdings = inventory.holdings_with_holes();
            let rotated = holdings.filter(|it| unrotated.iter().all(|other| other.0 != it.stream));
            extents.extend(rotated.map(|it| (it.stream, it.extent, it.path().into())));
        }
        let freed = extents.into_iter().filter_map(|(stream, extent, path)| {
            let bytes = freed_bytes(&path).filter(|&it| it > extent.start + LENGTH_ZEROS_MAX)?;
            Some(FreedStart { stream, extent, path, bytes })
        });
        Ok(freed.collect())
    }

    /// The gap that lets a cluster which starts over pass the freed starts of the files, unless it can do so already.
    pub(super) async fn gap_for_freed_starts(&self) -> Result<Option<Gap>> {
        let (accepted, mut gap) = (self.store.gaps(&self.manifest).await?, Gap::default());
        for freed in self.freed_starts().await? {
            let (stream, start) = (freed.stream, freed.extent.offset);
            let cursor = self.cursor_after(&freed, freed.bytes)?;
            if accepted.cursor_at(stream, accepted.skip(stream, start)) != cursor {
                gap.lost.push((stream, start..cursor.offset));
                gap.resumes_at.push((stream, cursor));
            }
        }
        Ok(Some(gap).filter(|it| !it.lost.is_empty()))
    }

    /// Gives up the freed starts that the plans still need, as they may after a rewind or in a restored copy of the store.
    pub(super) async fn give_up_freed_starts(&self) -> Result<bool> {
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
        let (mut missing, mut resumes_at) = (Vec::new(), Vec::new());
        for freed in self.freed_starts().await? {
            let stream = freed.stream;
            let Some(planned) = oldest.streams.get(stream.index()) else { continue };
            if freed.intact_from() <= planned.needed_from.offset {
                continue;
            }
            let mut cursors = self.needed_cursors(stream, &oldest, &latest).await?;
            cursors.retain(|it| freed.has(it));
            let mut broken = 0;
            while broken < cursors.len() && self.is_freed(&freed, cursors[broken]).await? {
                broken += 1;
            }
            let cursor = match cursors.get(broken) {
                _ if broken == 0 => continue,
                Some(&intact) => intact,
                None if let Some(next) = freed.extent.next_offset() => Cursor::at(next),
                // The cursor of the newest plan must lie within the gap, as its checksum is no longer the file's.
                None => {
                    let last = freed.extent.byte_at(cursors[broken - 1].offset);
                    self.cursor_after(&freed, freed.bytes.max(last + 1 + LENGTH_ZEROS_MAX))?
                }
            };
            missing.push((stream, freed.extent.offset..cursor.offset));
            resumes_at.push((stream, cursor));
        }
        let proposed = store.propose_gap(manifest, missing).await?;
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
        for freed in self.freed_starts().await? {
            let indexed = plan.streams.get(freed.stream.index()).map(|it| it.indexed);
            if let Some(indexed) = indexed.filter(|it| freed.has(it))
                && self.is_freed(&freed, indexed).await?
            {
                self.check_has_reach_in_time(freed.stream)?;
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
    async fn is_freed(&self, freed: &FreedStart, cursor: Cursor) -> Result<bool> {
        if freed.intact_from() <= cursor.offset {
            return Ok(false);
        }
        let FreedStart { extent, path, .. } = freed;
        match (StreamFile { file: File::open(path)?, extent: *extent }).cursor_at(cursor.offset) {
            // A cursor at the very start has no checksum.
            Ok(found) => Ok(cursor.offset == extent.offset || cursor.check != found.check),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(true),
            Err(error) => Err(error.into()),
        }
    }

    /// The cursor at the first line or record that is sure to start after so many `bytes` of the file that is `freed`.
    fn cursor_after(&self, freed: &FreedStart, bytes: u64) -> Result<Cursor> {
        let FreedStart { stream, extent, ref path, .. } = *freed;
        self.check_has_reach_in_time(stream)?;
        let byte = first_boundary(path, self.manifest.input, bytes)?;
        if let Some(next) = extent.next_offset().filter(|_| byte.is_none() || byte >= extent.end) {
            return Ok(Cursor::at(next));
        }
        let byte = byte.with_context(|| {
            let name = self.manifest.stream_name(stream);
            format!("the start of stream {name} was freed, and nothing whole follows it yet")
        })?;
        Ok(StreamFile { file: File::open(path)?, extent }.cursor_at(extent.offset_of(byte))?)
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
