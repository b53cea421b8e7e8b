//! Copies of a topic's long records in temporary files.

use std::collections::VecDeque;
use std::fs::File;
use std::io::Write;

use etg_core::Block;
use etg_span::otlp::LONG_RECORD_BYTES_MAX;
use etg_stream::{Cursor, Interval, StreamEnd, StreamId};

use crate::cached_block::check_has_more;
use crate::source::{Change, More, Source, SourceError, open_one};

/// So many copies are kept for further pulls. An older one is fetched again.
const KEPT_MAX: usize = 4;

/// A temporary file that has just one record, with its framing.
pub struct Spill {
    pub file: File,
    pub bytes: u64,
    /// Where the next record starts in the source.
    pub end: Cursor,
}

impl Spill {
    /// Copies the record at `from`, unless it is longer than any that is read.
    pub async fn of(
        source: &dyn Source,
        stream: StreamId,
        from: Cursor,
    ) -> Result<Option<Self>, SourceError> {
        let interval = [Interval { stream, from, until: StreamEnd::at(from.offset + 1) }];
        let mut reader = open_one(source, &interval, Block::BYTES_MAX).await?;
        let (mut file, mut buffer, mut bytes) = (tempfile::tempfile()?, vec![0; 128 << 10], 0);
        while bytes <= LONG_RECORD_BYTES_MAX as u64 {
            let filled = reader.read(&mut buffer, Block::BYTES_MAX).await?;
            file.write_all(&buffer[..filled.bytes])?;
            bytes += filled.bytes as u64;
            if filled.more == More::None {
                return Ok(Some(Self { file, bytes, end: reader.cursor(0)? }));
            }
            check_has_more(filled.more)?;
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
    pub async fn get(&mut self, source: &dyn Source, block: Block) -> Result<File, SourceError> {
        if let Some((_, file)) = self.0.iter().find(|it| it.0 == block) {
            return Ok(file.try_clone()?);
        }
        if self.0.len() == KEPT_MAX {
            self.0.pop_front();
        }
        let spill = Spill::of(source, block.stream, block.start).await?;
        let file = spill.filter(|it| it.bytes == block.counts.bytes).ok_or(Change::Replaced)?.file;
        self.0.push_back((block, file.try_clone()?));
        Ok(file)
    }
}
