//! Makes an item of one span of a record, by copying ranges that the index knows.

use std::ops::Range;

use super::{BlockIndex, Layout};
use crate::otlp::{Level, protobuf};
use crate::{Fingerprint, Format};

/// Where in its block the bytes of one OTLP item lie.
#[derive(Clone, Debug)]
pub struct ItemLayout<'a> {
    format: Format,
    fingerprint: Fingerprint,
    /// The other fields of the messages around the span, from the outside in.
    context: [&'a [Range<u32>]; 3],
    span: Range<u32>,
}

impl BlockIndex {
    /// The item of a span that [`Self::matching_spans`] found, by this index's `layout`.
    pub fn item<'a>(&self, layout: &'a Layout, span: u32) -> ItemLayout<'a> {
        ItemLayout {
            format: self.format,
            fingerprint: self.fingerprints[span as usize],
            context: layout.levels.each_ref().map(|level| level.fields_around(span)),
            span: layout.spans[span as usize].clone(),
        }
    }
}

impl ItemLayout<'_> {
    /// All that [`Self::write`] will ask for.
    pub fn ranges(&self) -> impl Iterator<Item = Range<u32>> {
        self.context.iter().copied().flatten().chain([&self.span]).cloned()
    }

    /// The item's size, with its framing.
    pub fn framed_bytes(&self) -> usize {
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
    pub fn write<E>(
        &self,
        out: &mut Vec<u8>,
        mut copy: impl FnMut(Range<u32>, &mut Vec<u8>) -> Result<(), E>,
    ) -> Result<(), E> {
        if self.format == Format::OtlpProto {
            let bytes = self.protobuf_bytes();
            out.extend((bytes[0] as u32).to_be_bytes());
            for (level, fields) in Level::ALL.into_iter().zip(self.context) {
                fields.iter().try_for_each(|fields| copy(fields.clone(), out))?;
                protobuf::put_header(level.children_number(), bytes[level as usize + 1], out);
            }
            return copy(self.span.clone(), out);
        }
        for (level, members) in Level::ALL.into_iter().zip(self.context) {
            out.push(b'{');
            for members in members {
                copy(members.clone(), out)?;
                out.push(b',');
            }
            out.extend(level.children_opening());
        }
        copy(self.span.clone(), out)?;
        out.extend(b"]}]}]}\n");
        Ok(())
    }

    /// Whether what [`Self::write`] made of bytes that were read again is still the indexed span.
    pub fn recognises(&self, framed: &[u8]) -> bool {
        let key = self.format.split_first(framed).and_then(|(item, _)| self.format.sort_key(item));
        key.is_some_and(|(id, _)| id.fingerprint() == self.fingerprint)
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
