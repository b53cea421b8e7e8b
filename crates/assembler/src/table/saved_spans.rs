//! The spans of a [saved row](super::saved_row).

use std::collections::BTreeSet;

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

/// The spans that `kept` has from owned blocks, but for the oldest `skipped`. Of a span's copies among them it has the one
/// that would be output.
pub fn encode_spans(spans: &Spans, kept: &Kept, skipped: u32) -> Result<EncodedSpans, SpillError> {
    let (mut chain, mut chunks, mut found) = (kept.spans, Vec::new(), Vec::new());
    while let Some((first, chunk_start)) = spans.pop_chunk(&mut chain, &mut chunks)? {
        let mut at = first;
        while at < chunks.len() {
            let (Span { hash, place, .. }, length) = spans.parse(&chunks[at..]);
            found.push((hash, place, chunk_start + (at - first) as u64, at));
            at += length;
        }
    }
    let chain_length = found.len() as u32;
    found.sort_unstable_by_key(|&(_, _, pushed_at, _)| pushed_at);
    found.drain(..skipped as usize);
    found.sort_unstable();
    found.dedup_by_key(|it| it.0);
    let hashes = found.iter().map(|it| it.0).collect();
    found.sort_unstable_by_key(|&(_, place, pushed_at, _)| (place, pushed_at));
    let (mut all, mut before) = (Vec::with_capacity(2 * chunks.len()), [&[][..]; 3]);
    for (.., at) in found {
        let (Span { hash, place, mut context, bytes, .. }, _) = spans.parse(&chunks[at..]);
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
