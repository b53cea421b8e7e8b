//! The spans of a [saved row](super::saved_row).

use std::collections::{BTreeMap, BTreeSet};

use etg_core::DecodeError;
use etg_index::EntryHash;
use etg_rpc::protocol::CallError;
use etg_span::otlp::Facts;
use etg_span::{Format, Rules};
use etg_stream::{Position, StreamId};
use etg_table::IndexKind;
use serde::{Deserialize, Serialize};

use super::rows::Kept;
use super::spans::{Span, Spans};
use crate::large_contexts::{self, Shortener};
use crate::sorter::SpillError;

/// Stands for the context that the span before has at that level. No real one begins with 0. Since version 15.
const AS_BEFORE: &[u8] = &[0];

/// One of the spans that follow a saved row.
#[derive(Serialize, Deserialize)]
struct SavedSpan<'a> {
    hash: EntryHash,
    place: (StreamId, Position),
    #[serde(borrow)]
    context: [Slice<'a>; 3],
    bytes: Slice<'a>,
}

/// Bytes that are encoded at once, and not one by one.
#[derive(Deserialize)]
struct Slice<'a>(&'a [u8]);

impl Serialize for Slice<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// Spans that are ready to be saved.
pub struct EncodedSpans {
    pub compressed: Vec<u8>,
    pub hashes: BTreeSet<EntryHash>,
    /// How many spans the row's chain has, with copies and with those that were skipped.
    pub chain_length: u32,
}

/// Shows `visit` the spans that `kept` has from owned blocks, newest first: as the arena has each, and where. Returns their number.
fn visit_backwards(
    spans: &Spans,
    kept: &Kept,
    mut visit: impl FnMut(&[u8], u64),
) -> Result<u32, SpillError> {
    let (mut chain, mut chunk, mut starts, mut count) = (kept.spans, Vec::new(), Vec::new(), 0);
    while let Some((first, pushed_at)) = spans.pop_chunk(&mut chain, &mut chunk)? {
        let mut at = first;
        while at < chunk.len() {
            starts.push(at);
            at += spans.parse(&chunk[at..]).1;
        }
        while let Some(at) = starts.pop() {
            visit(&chunk[at..], pushed_at + (at - first) as u64);
            chunk.truncate(at);
            count += 1;
        }
        chunk.clear();
    }
    Ok(count)
}

/// Some spans of a row, without their copies. A row that is not large may have any number of those.
#[derive(Default)]
struct Distinct {
    /// As the arena has them.
    bytes: Vec<u8>,
    /// For each: the place of the copy that would be output, where that lies in the arena, and where the span is in `bytes`.
    firsts: BTreeMap<EntryHash, ((StreamId, Position), u64, usize)>,
    /// As [`EncodedSpans::chain_length`].
    chain_length: u32,
}

impl Distinct {
    /// Those that `kept` has from owned blocks, but for the oldest `skipped`.
    fn of(spans: &Spans, kept: &Kept, skipped: u32) -> Result<Self, SpillError> {
        let mut left = match skipped {
            0 => u32::MAX,
            _ => visit_backwards(spans, kept, |_, _| ())? - skipped,
        };
        let Self { mut bytes, mut firsts, .. } = Self::default();
        let chain_length = visit_backwards(spans, kept, |encoded, pushed_at| {
            if left > 0 {
                let Span { hash, place, .. } = spans.parse(encoded).0;
                let first = firsts.entry(hash).or_insert_with(|| {
                    bytes.extend_from_slice(encoded);
                    (place, pushed_at, bytes.len() - encoded.len())
                });
                *first = (place, pushed_at, first.2).min(*first);
            }
            left = left.saturating_sub(1);
        })?;
        Ok(Self { bytes, firsts, chain_length })
    }
}

/// The spans that `kept` has from owned blocks, but for the oldest `skipped`. Of a span's copies among them it has the one
/// that would be output.
pub fn encode_spans(spans: &Spans, kept: &Kept, skipped: u32) -> Result<EncodedSpans, SpillError> {
    let Distinct { bytes: distinct, firsts, chain_length } = Distinct::of(spans, kept, skipped)?;
    let hashes = firsts.keys().copied().collect();
    let mut firsts = Vec::from_iter(firsts.into_values());
    firsts.sort_unstable();
    let (mut all, mut before) = (Vec::with_capacity(2 * distinct.len()), [&[][..]; 3]);
    for (place, _, at) in firsts {
        let (Span { hash, mut context, bytes, .. }, _) = spans.parse(&distinct[at..]);
        for (fields, before) in context.iter_mut().zip(&mut before) {
            if std::mem::replace(before, fields) == *fields && !fields.is_empty() {
                *fields = AS_BEFORE;
            }
        }
        let context = large_contexts::resolve(context, &spans.arena)?;
        let context = context.each_ref().map(|it| Slice(it));
        IndexKind::encode(&SavedSpan { hash, place, context, bytes: Slice(bytes) }, &mut all);
    }
    let compressed = lz4_flex::block::compress_prepend_size(&all);
    Ok(EncodedSpans { compressed, hashes, chain_length })
}

/// Adds the spans that [`encode_spans`] has returned to `kept`, as saved ones.
pub fn decode_spans(
    format: Format,
    compressed: &[u8],
    spans: &mut Spans,
    kept: &mut Kept,
) -> Result<(), CallError> {
    let encoded =
        lz4_flex::block::decompress_size_prepended(compressed).map_err(|_| DecodeError("row"))?;
    let (mut rest, mut shortener) = (&encoded[..], Shortener::new(format));
    let mut context = [&[][..]; 3];
    while !rest.is_empty() {
        let saved: SavedSpan;
        (saved, rest) = postcard::take_from_bytes(rest).map_err(|_| DecodeError("row"))?;
        for (fields, Slice(saved)) in context.iter_mut().zip(saved.context) {
            *fields = if saved == AS_BEFORE { fields } else { saved };
        }
        let context = shortener.shorten(context, &mut spans.arena).map_err(SpillError::from)?;
        let span = Span::new(saved.hash, saved.place, context, saved.bytes.0);
        let ids = spans.intern(context).map_err(SpillError::from)?;
        spans.push(&mut kept.spans, span, ids).map_err(SpillError::from)?;
        kept.saved.spans += 1;
    }
    Ok(())
}

/// Whether one of the spans that [`encode_spans`] has returned is an error.
pub fn has_error(compressed: &[u8], rules: &Rules) -> Result<bool, DecodeError> {
    let encoded =
        lz4_flex::block::decompress_size_prepended(compressed).map_err(|_| DecodeError("row"))?;
    let mut rest = &encoded[..];
    while !rest.is_empty() {
        let bytes;
        (SavedSpan { bytes, .. }, rest) =
            postcard::take_from_bytes(rest).map_err(|_| DecodeError("row"))?;
        if Facts::of(Format::OtlpProto, bytes.0, Some(rules)).is_some_and(|it| it.is_error) {
            return Ok(true);
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use etg_core::WindowId;
    use etg_span::TraceId;
    use etg_stream::LogicalTime;
    use etg_table::{BlockId, Row};

    use super::super::buffered::Buffered;
    use super::*;

    #[test]
    fn a_row_with_many_copies_is_saved_in_the_memory_for_one_and_reads_back() {
        let (block, entered) = (BlockId::new(WindowId(1), 0), LogicalTime(0)..LogicalTime(1));
        let row = Row::pending(TraceId::new(1, 32), block.window(), block, &entered);
        let [mut kept, mut restored] = [row.clone(), row].map(Kept::new);
        let mut spans = Spans::new(Format::OtlpProto, 1 << 20);
        let contexts = [b"one", b"one", b"two"].map(|resource| [&[][..], resource, b"scope"]);
        for position in (0..3_000).rev() {
            let (number, place) = (position % 3, (StreamId(0), Position(position)));
            let span =
                Span::new(EntryHash(number << 2), place, contexts[number as usize], &[1; 100]);
            let ids = spans.intern(span.context).unwrap();
            spans.push(&mut kept.spans, span, ids).unwrap();
        }
        assert!(Distinct::of(&spans, &kept, 0).unwrap().bytes.capacity() < 1_000);

        let encoded = encode_spans(&spans, &kept, 0).unwrap();
        decode_spans(Format::OtlpProto, &encoded.compressed, &mut spans, &mut restored).unwrap();
        let read = Buffered::read(&spans, &restored, |_| true).unwrap().unwrap();
        let read = Vec::from_iter(read.iter(&spans).map(|it| (it.place.1.0, it.context)));
        assert_eq!((encoded.chain_length, read), (3_000, (0..).zip(contexts).collect()));
    }
}
