//! Indexes one stream as a single block, and assembles its traces without a cluster.

use std::collections::BTreeSet;

use etg_core::otlp::trace_of_undecodable;
use etg_core::{BlockIndex, Filter, Format, Framing, Rules, TraceId};

/// The index of `stream`, and the IDs of its error spans. It checks that feeding the stream in pieces
/// of `piece_bytes` gives the same as feeding it at once.
pub fn index(
    format: Format,
    stream: &[u8],
    rules: &Rules,
    piece_bytes: usize,
) -> (BlockIndex, BTreeSet<TraceId>) {
    let [mut index, mut at_once] = [piece_bytes, usize::MAX].map(|piece_bytes| {
        let (mut index, mut rest) = (BlockIndex::new(format, Framing::LineStart), Vec::new());
        for piece in stream.chunks(piece_bytes) {
            rest.extend(piece);
            rest.drain(..index.feed(&rest, rules));
        }
        index.end_stream(&rest, rules);
        index
    });
    assert_eq!((index.counts(), index.digest()), (at_once.counts(), at_once.digest()));
    let (errors, _) = index.finish();
    assert_eq!(errors, at_once.finish().0);
    (index, errors.iter().map(|span| span.trace_id()).collect())
}

/// The items of the trace `id`, in the order of the output and without their framing.
pub fn trace(format: Format, stream: &[u8], index: &BlockIndex, id: TraceId) -> Vec<Vec<u8>> {
    let filter = Filter::decode(&Filter::encode(32, [id.fingerprint()].into_iter())).unwrap();
    let (layout, mut framed) = (index.layout(), Vec::new());
    for (_, span) in index.find(&(0..index.counts().positions as u32), &filter) {
        let (item, start) = (index.item(&layout, span), framed.len());
        item.write(&mut framed, |range, out| {
            out.extend(&stream[range.start as usize..range.end as usize])
        });
        assert_eq!(item.framed_bytes(), framed.len() - start);
        assert!(item.recognises(&framed[start..]));
    }
    let mut items: Vec<_> = format.items(&framed).map(<[u8]>::to_vec).collect();
    items.retain(|item| trace_of_undecodable(format, item).is_none());
    items.retain(|item| format.sort_key(item).expect("it was indexed").0 == id);
    items.sort_by_key(|item| format.sort_key(item));
    // Identical OTLP spans count once.
    let mut seen = std::collections::BTreeSet::new();
    items.retain(|item| format == Format::Lines || seen.insert(item.clone()));
    items
}

/// Appends a trace to `output`, as a part holds it.
pub fn write_trace(format: Format, items: &[Vec<u8>], output: &mut Vec<u8>) {
    for item in items.iter().chain([&Vec::new()]) {
        format.frame(item, |bytes| output.extend(bytes));
    }
}
