//! Copies of a topic's long records in temporary files.

use std::collections::VecDeque;
use std::fs::File;
use std::io::Write;
use std::ops::Range;

use etg_core::Block;
use etg_span::Format;
use etg_span::otlp::LONG_RECORD_BYTES_MAX;
use etg_stream::{Cursor, Interval};

use super::pieces::LENGTH_BYTES;
use crate::cached_block::check_has_more;
use crate::source::{Change, Source, SourceError, open_one};

/// So many copies are kept for further pulls. An older one is fetched again.
const KEPT_MAX: usize = 4;

/// A temporary file that has just one record, with its framing.
pub struct Spill {
    pub file: File,
    pub bytes: u64,
    /// Where the record starts in the source, and where the next one does.
    pub cursors: Range<Cursor>,
}

impl Spill {
    /// Copies the record or the line with which `interval` begins, unless that is longer than any that is read.
    pub async fn of(
        source: &dyn Source,
        format: Format,
        interval: Interval,
    ) -> Result<Option<Self>, SourceError> {
        let interval = [interval];
        let mut reader = open_one(source, &interval, Block::BYTES_MAX).await?;
        let (mut file, mut buffer, mut bytes) = (tempfile::tempfile()?, vec![0; 128 << 10], 0);
        let (mut length, mut start) = (Vec::new(), interval[0].from);
        while bytes <= LONG_RECORD_BYTES_MAX as u64 {
            let before = reader.cursor(0)?;
            let filled = reader.read(&mut buffer, Block::BYTES_MAX).await?;
            let read = &buffer[..filled.bytes];
            let last_bytes = if format == Format::OtlpProto {
                length.extend(read.iter().take(LENGTH_BYTES - length.len()));
                let total = length
                    .first_chunk()
                    .map(|it| u64::from(u32::from_be_bytes(*it)) + LENGTH_BYTES as u64);
                total.map(|it| (it - bytes) as usize).filter(|&left| left <= read.len())
            } else {
                memchr::memchr(b'\n', read).map(|at| at + 1)
            };
            let taken = last_bytes.unwrap_or(read.len());
            file.write_all(&read[..taken])?;
            bytes += taken as u64;
            match last_bytes {
                // A record that one read holds is not the long one that was seen here.
                Some(_) if bytes == taken as u64 => return Err(Change::Replaced.into()),
                Some(_) if taken == read.len() => {
                    return Ok(Some(Self { file, bytes, cursors: start..reader.cursor(0)? }));
                }
                // The reader has gone past the end, and may have left the source's record in which `before` lies.
                Some(_) => {
                    let end = Cursor { skip_bytes: before.skip_bytes + taken as u32, ..before };
                    return Ok(Some(Self { file, bytes, cursors: start..end }));
                }
                None => check_has_more(filled.more)?,
            }
            // Offsets without records may lie between the interval's start and the record.
            if bytes == taken as u64 && taken > 0 {
                start = reader.cursor(taken)?;
            }
            tokio::task::yield_now().await;
        }
        Ok(None)
    }
}

/// The copies that were last pulled from, oldest first.
#[derive(Default)]
pub struct Spills(VecDeque<(Block, File)>);

impl Spills {
    /// A copy of the long record that is `block`.
    pub async fn get(
        &mut self,
        source: &dyn Source,
        format: Format,
        block: Block,
    ) -> Result<File, SourceError> {
        if let Some((_, file)) = self.0.iter().find(|it| it.0 == block) {
            return Ok(file.try_clone()?);
        }
        if self.0.len() == KEPT_MAX {
            self.0.pop_front();
        }
        let spill = Spill::of(source, format, block.interval()).await?;
        let is_same = |it: &Spill| it.bytes == block.counts.bytes || block.is_share();
        let file = spill.filter(is_same).ok_or(Change::Replaced)?.file;
        self.0.push_back((block, file.try_clone()?));
        Ok(file)
    }
}
