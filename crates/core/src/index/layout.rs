//! Where the spans of OTLP records lie in their block, and what lies around them.
//!
//! With a resource for every span or two this takes ten times the memory of the fingerprints. But it
//! is needed only for spans that are pulled, so that of a block which is merely looked back on can
//! be compressed.

use std::ops::Range;

/// Bytes are counted from the block's start, and spans by their place among its fingerprints.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Layout {
    pub(super) spans: Vec<Range<u32>>,
    pub(super) levels: [Messages; 3],
}

/// The messages of one [`Level`](crate::otlp::Level) that have spans, and other fields too.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Messages {
    /// The spans in each, and which of the `fields` are its own.
    pub messages: Vec<(Range<u32>, Range<u32>)>,
    pub fields: Vec<Range<u32>>,
}

impl Messages {
    /// Where the other fields are of the message around `span`.
    pub fn fields_around(&self, span: u32) -> &[Range<u32>] {
        match self.messages.get(self.messages.partition_point(|(spans, _)| spans.end <= span)) {
            Some((spans, fields)) if spans.contains(&span) => {
                &self.fields[fields.start as usize..fields.end as usize]
            }
            _ => &[],
        }
    }

    pub fn closed_fields(&self) -> u32 {
        self.messages.last().map_or(0, |(_, fields)| fields.end)
    }

    /// Forgets the messages after the first `spans`, and the one that is open.
    pub fn truncate(&mut self, spans: u32) {
        self.messages.truncate(self.messages.partition_point(|message| message.0.end <= spans));
        self.fields.truncate(self.closed_fields() as usize);
    }
}

impl Layout {
    /// The memory that it needs.
    pub(super) fn bytes(&self) -> usize {
        let of_level =
            |level: &Messages| size_of_val(&level.messages[..]) + size_of_val(&level.fields[..]);
        size_of_val(&self.spans[..]) + self.levels.iter().map(of_level).sum::<usize>()
    }

    pub(super) fn shrink_to_fit(&mut self) {
        self.spans.shrink_to_fit();
        for level in &mut self.levels {
            level.messages.shrink_to_fit();
            level.fields.shrink_to_fit();
        }
    }

    pub(super) fn compress(&self) -> CompressedLayout {
        let level = |Messages { messages, fields }: &Messages| {
            let (spans, own) = (messages.iter().map(|m| &m.0), messages.iter().map(|m| &m.1));
            [Column::compress(spans), Column::compress(own), Column::compress(fields.iter())]
        };
        CompressedLayout {
            spans: Column::compress(self.spans.iter()),
            levels: self.levels.each_ref().map(level),
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct CompressedLayout {
    spans: Column,
    levels: [[Column; 3]; 3],
}

impl CompressedLayout {
    pub fn heap_bytes(&self) -> usize {
        let columns = self.levels.as_flattened().iter().chain([&self.spans]);
        size_of::<Self>() + columns.map(|column| column.compressed.len()).sum::<usize>()
    }

    pub fn decompress(&self) -> Layout {
        let level = |[spans, own, fields]: &[Column; 3]| Messages {
            messages: spans.decompress().zip(own.decompress()).collect(),
            fields: fields.decompress().collect(),
        };
        Layout {
            spans: self.spans.decompress().collect(),
            levels: self.levels.each_ref().map(level),
        }
    }
}

/// Ranges, each as its gap from the last and its length. Those are small and alike, so their eight
/// bytes are compressed as eight planes, most of them all zeros.
#[derive(Debug, PartialEq, Eq)]
struct Column {
    count: usize,
    compressed: Box<[u8]>,
}

impl Column {
    const PLANES: usize = size_of::<u64>();

    fn compress<'a>(ranges: impl ExactSizeIterator<Item = &'a Range<u32>>) -> Self {
        let count = ranges.len();
        let (mut planes, mut last_end) = (vec![0; Self::PLANES * count], 0);
        for (place, range) in ranges.enumerate() {
            let gap = range.start.wrapping_sub(std::mem::replace(&mut last_end, range.end));
            let word = u64::from(gap) << 32 | range.len() as u64;
            for (plane, byte) in word.to_le_bytes().into_iter().enumerate() {
                planes[plane * count + place] = byte;
            }
        }
        // Copied, as shrinking in place would leave a hole behind each.
        let compressed = zstd::bulk::compress(&planes, 1).expect("zstd has its memory")[..].into();
        Self { count, compressed }
    }

    fn decompress(&self) -> impl Iterator<Item = Range<u32>> {
        let count = self.count;
        let planes = zstd::bulk::decompress(&self.compressed, Self::PLANES * count)
            .expect("we compressed it");
        let mut last_end = 0u32;
        (0..count).map(move |place| {
            let word =
                u64::from_le_bytes(std::array::from_fn(|plane| planes[plane * count + place]));
            let start = last_end.wrapping_add((word >> 32) as u32);
            last_end = start + word as u32;
            start..last_end
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn ranges() -> impl Strategy<Value = Vec<Range<u32>>> {
        vec((0..1u32 << 30, 0..1u32 << 25).prop_map(|(start, length)| start..start + length), 0..40)
    }

    proptest! {
        #[test]
        fn compression_loses_nothing(spans in ranges(), a in ranges(), b in ranges(), fields in ranges()) {
            let level = Messages { messages: a.into_iter().zip(b).collect(), fields };
            let layout = Layout { spans, levels: [Messages::default(), level.clone(), level] };
            prop_assert_eq!(layout.compress().decompress(), layout);
        }
    }
}
