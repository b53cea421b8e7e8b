//! Makes an item of one span, by copying the byte ranges of the block that the index knows.
//!
//! A line is its own item. The item of an OTLP span is a request that holds only that span, inside
//! its own scope and resource.

use std::ops::Range;

use super::block_index::BlockIndex;
use super::layout::Layout;
use crate::otlp::{self, Level, protobuf};
use crate::{Fingerprint, Format};

/// Where in its block the bytes of one item lie.
#[derive(Clone, Debug)]
pub struct Item<'a> {
    format: Format,
    fingerprint: Fingerprint,
    /// The other fields of the OTLP messages around the span, from the outside in.
    context: [&'a [Range<u32>]; 3],
    span: Range<u32>,
    /// It is the last line of a stream, and has no newline there.
    lacks_newline: bool,
}

impl BlockIndex {
    /// The item of a span that [`Self::find`] found, by this index's [`Self::layout`].
    #[inline]
    pub fn item<'a>(&self, layout: &'a Layout, span: u32) -> Item<'a> {
        let (format, number) = (self.format, span as usize);
        let (context, span) = match format {
            Format::Lines => ([&[][..]; 3], self.line_start(number)..self.line_ends[number]),
            _ => {
                let context = layout.levels.each_ref().map(|level| level.fields_around(span));
                (context, layout.spans[number].clone())
            }
        };
        let lacks_newline = self.lacks_last_newline && number + 1 == self.line_ends.len();
        Item { format, fingerprint: self.fingerprints[number], context, span, lacks_newline }
    }
}

impl Item<'_> {
    /// All ranges of the block that the item is made of.
    fn ranges(&self) -> impl Iterator<Item = Range<u32>> {
        self.context.iter().copied().flatten().chain([&self.span]).cloned()
    }

    /// Where in the block the span starts, which tells it from the block's other spans.
    pub fn span_start(&self) -> u32 {
        self.span.start
    }

    /// The item's size, with its framing.
    #[inline]
    pub fn framed_bytes(&self) -> usize {
        if self.format == Format::Lines {
            return self.span.len() + usize::from(self.lacks_newline);
        }
        if self.format == Format::OtlpProto {
            return size_of::<u32>() + self.protobuf_bytes()[0];
        }
        let punctuation = |level: Level| {
            "{]}".len() + level.children_opening().len() + self.context[level as usize].len()
        };
        let copied: usize = self.ranges().map(|range| range.len()).sum();
        copied + Level::ALL.map(punctuation).iter().sum::<usize>() + "\n".len()
    }

    /// Appends the item to `out`, with its framing. `copy` appends some bytes of the block.
    pub fn write(&self, out: &mut Vec<u8>, mut copy: impl FnMut(Range<u32>, &mut Vec<u8>)) {
        if self.format == Format::Lines {
            copy(self.span.clone(), out);
            out.extend(self.lacks_newline.then_some(b'\n'));
            return;
        }
        if self.format == Format::OtlpProto {
            let bytes = self.protobuf_bytes();
            out.extend((bytes[0] as u32).to_be_bytes());
            for (level, fields) in Level::ALL.into_iter().zip(self.context) {
                fields.iter().for_each(|fields| copy(fields.clone(), out));
                protobuf::put_header(level.children_number(), bytes[level as usize + 1], out);
            }
            return copy(self.span.clone(), out);
        }
        for (level, members) in Level::ALL.into_iter().zip(self.context) {
            out.push(b'{');
            for members in members {
                copy(members.clone(), out);
                out.push(b',');
            }
            out.extend(level.children_opening());
        }
        copy(self.span.clone(), out);
        out.extend(b"]}]}]}\n");
    }

    /// Whether what [`Self::write`] made of bytes that were read again is still the indexed span.
    pub fn recognises(&self, framed: &[u8]) -> bool {
        if self.format == Format::Lines {
            let id = &framed[..memchr::memchr(b'|', framed).unwrap_or(0)];
            return Fingerprint::of(id) == self.fingerprint;
        }
        let Some((item, _)) = self.format.split_first(framed) else { return false };
        let id = self.format.sort_key(item).map(|(id, _)| id);
        let id = id.or_else(|| otlp::trace_of_undecodable(self.format, item));
        id.is_some_and(|id| id.fingerprint() == self.fingerprint)
    }

    /// The size of the message of each level, and then of the span.
    fn protobuf_bytes(&self) -> [usize; 4] {
        let mut bytes = [self.span.len(); 4];
        for (level, fields) in self.context.iter().enumerate().rev() {
            let others: usize = fields.iter().map(|fields| fields.len()).sum();
            bytes[level] = others + protobuf::field_bytes(bytes[level + 1]);
        }
        bytes
    }
}
