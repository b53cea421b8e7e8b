//! Copies spans out of OTLP records, each with its resource and scope.

use std::ops::Range;

use etg_core::ItemLayout;

use crate::{ByteStream, LoadedBlock, ReadError};

/// Bytes are read for this many items at a time. Neighbours often share a resource.
const BATCH_ITEMS: usize = 64;
/// A gap of up to this is read too, as that costs less than another read.
const GAP_BYTES_MAX: u32 = 2 << 10;
/// Beyond this, a batch's ranges are each read straight into their item.
const BATCH_BYTES_MAX: usize = 512 << 10;

impl LoadedBlock {
    /// Appends to `out` the wanted bytes of each framed item. Only a giant one is wanted in part.
    pub fn copy_items(
        &self,
        stream: &dyn ByteStream,
        items: &[(ItemLayout<'_>, Range<usize>)],
        out: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        let mut source = Source::new(stream, self.index.start().offset);
        for batch in items.chunks(BATCH_ITEMS) {
            source.read_ahead(batch.iter().flat_map(|(item, _)| item.ranges()))?;
            for (item, wanted) in batch {
                if wanted.len() == item.framed_bytes() {
                    source.copy_item(item, out)?;
                } else {
                    let mut whole = Vec::with_capacity(item.framed_bytes());
                    source.copy_item(item, &mut whole)?;
                    out.extend_from_slice(&whole[wanted.clone()]);
                }
            }
        }
        Ok(())
    }
}

/// A block in its stream, and the stretches of it that were just read again.
struct Source<'a> {
    stream: &'a dyn ByteStream,
    offset: u64,
    /// In order: where each is in the block, and where it starts in `bytes`.
    stretches: Vec<(Range<u32>, usize)>,
    bytes: Vec<u8>,
}

impl<'a> Source<'a> {
    fn new(stream: &'a dyn ByteStream, offset: u64) -> Self {
        Self { stream, offset, stretches: Vec::new(), bytes: Vec::new() }
    }

    fn read_ahead(&mut self, ranges: impl Iterator<Item = Range<u32>>) -> Result<(), ReadError> {
        let mut ranges: Vec<_> = ranges.take(8 * BATCH_ITEMS).collect();
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, stretch| {
            let is_near = next.start <= stretch.end + GAP_BYTES_MAX;
            if is_near {
                stretch.end = stretch.end.max(next.end);
            }
            is_near
        });
        let mut bytes = std::mem::take(&mut self.bytes);
        bytes.clear();
        self.stretches.clear();
        for stretch in ranges {
            if bytes.len() + stretch.len() <= BATCH_BYTES_MAX {
                self.stretches.push((stretch.clone(), bytes.len()));
                self.read(stretch, &mut bytes)?;
            }
        }
        self.bytes = bytes;
        Ok(())
    }

    fn copy_item(&self, item: &ItemLayout<'_>, out: &mut Vec<u8>) -> Result<(), ReadError> {
        let start = out.len();
        item.write(out, |range, out| self.copy(range, out))?;
        if item.recognises(&out[start..]) { Ok(()) } else { Err(ReadError::Replaced) }
    }

    fn copy(&self, range: Range<u32>, out: &mut Vec<u8>) -> Result<(), ReadError> {
        let first = self.stretches.partition_point(|(stretch, _)| stretch.end < range.end);
        match self.stretches.get(first) {
            Some((stretch, at)) if stretch.start <= range.start => {
                let start = at + (range.start - stretch.start) as usize;
                out.extend_from_slice(&self.bytes[start..start + range.len()]);
                Ok(())
            }
            _ => self.read(range, out),
        }
    }

    fn read(&self, range: Range<u32>, out: &mut Vec<u8>) -> Result<(), ReadError> {
        let start = out.len();
        out.resize(start + range.len(), 0);
        Ok(self.stream.read_at(self.offset + u64::from(range.start), &mut out[start..])?)
    }
}
