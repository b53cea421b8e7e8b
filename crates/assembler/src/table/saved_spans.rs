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

/// One of the spans that follow a saved row. It is the same in every version.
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

/// Shows `visit` the spans that `kept` has from owned blocks, newest first, each with where it lies in the arena.
/// Returns their number.
fn visit_backwards(
    spans: &Spans,
    kept: &Kept,
    mut visit: impl FnMut(Span, u64) -> Result<(), SpillError>,
) -> Result<u32, SpillError> {
    let (mut chain, mut chunk, mut starts, mut count) = (kept.spans, Vec::new(), Vec::new(), 0);
    while let Some((first, pushed_at)) = spans.pop_chunk(&mut chain, &mut chunk)? {
        let mut at = first;
        while at < chunk.len() {
            starts.push(at);
            at += spans.parse(&chunk[at..]).1;
        }
        while let Some(at) = starts.pop() {
            visit(spans.parse(&chunk[at..]).0, pushed_at + (at - first) as u64)?;
            count += 1;
        }
        chunk.clear();
    }
    Ok(count)
}

/// The spans that `kept` has from owned blocks, but for the oldest `skipped`. Of a span's copies among them it has the one
/// that would be output.
pub fn encode_spans(spans: &Spans, kept: &Kept, skipped: u32) -> Result<EncodedSpans, SpillError> {
    let mut left = match skipped {
        0 => u32::MAX,
        _ => visit_backwards(spans, kept, |_, _| Ok(()))? - skipped,
    };
    let mut firsts = BTreeMap::new();
    let encode = |Span { hash, place, context, bytes, .. }: Span, pushed_at| {
        if left > 0 && firsts.get(&hash).is_none_or(|(order, _)| (place, pushed_at) < *order) {
            let context = large_contexts::resolve(context, &spans.arena)?;
            let context = context.each_ref().map(|it| &it[..]);
            let span = SavedSpan { hash, place, context: context.map(Slice), bytes: Slice(bytes) };
            let context_bytes: usize = context.iter().map(|it| it.len()).sum();
            let mut encoded = Vec::with_capacity(size_of_val(&span) + context_bytes + bytes.len());
            IndexKind::encode(&span, &mut encoded);
            firsts.insert(hash, ((place, pushed_at), encoded));
        }
        left = left.saturating_sub(1);
        Ok(())
    };
    let chain_length = visit_backwards(spans, kept, encode)?;
    let hashes = firsts.keys().copied().collect();
    let (mut firsts, mut all) = (Vec::from_iter(firsts.into_values()), Vec::new());
    firsts.sort_unstable_by_key(|it| it.0);
    firsts.into_iter().for_each(|(_, encoded)| all.extend_from_slice(&encoded));
    Ok(EncodedSpans {
        compressed: lz4_flex::block::compress_prepend_size(&all),
        hashes,
        chain_length,
    })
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
    while !rest.is_empty() {
        let saved: SavedSpan;
        (saved, rest) = postcard::take_from_bytes(rest).map_err(|_| DecodeError("row"))?;
        let (context, bytes) = (saved.context.map(|it| it.0), saved.bytes.0);
        let context = shortener.shorten(context, &mut spans.arena).map_err(SpillError::from)?;
        let (span, ids) =
            (Span::new(saved.hash, saved.place, context, bytes), spans.intern(context));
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
