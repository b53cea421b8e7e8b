//! Indexes one stream as a single block, and assembles its traces without a cluster.

use std::collections::BTreeSet;

use etg_index::{BlockIndex, EntryKind, Filter, Frame, OpenRecord};
use etg_span::otlp::write_item;
use etg_span::{Format, Rules, Secret, TraceId};
use etg_stream::Framing;

const SECRET: Secret = Secret(7);

/// The index of `stream`, and the IDs of its error spans. It checks that feeding the stream in pieces
/// of `piece_bytes` gives the same as feeding it at once.
pub fn index(
    format: Format,
    stream: &[u8],
    rules: &Rules,
    piece_bytes: usize,
) -> (BlockIndex, BTreeSet<TraceId>) {
    let [mut index, mut at_once] = [piece_bytes, usize::MAX].map(|piece_bytes| {
        let (mut index, mut rest) =
            (BlockIndex::new(format, SECRET, Framing::LineStart), Vec::new());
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
    let filter =
        Filter::decode(&Filter::encode(32, [id.key(SECRET).fingerprint()].into_iter())).unwrap();
    let found = Vec::from_iter(index.find(&(0..index.counts().positions as u32), &filter));
    let mut items = Vec::new();
    for found in found.chunk_by(|a, b| a.0 == b.0) {
        let (line, range) = (found[0].0, index.bytes_of(found[0].0));
        let mut bytes = stream[range.start as usize..range.end as usize].to_vec();
        if format == Format::Lines {
            bytes.extend(index.lacks_newline(line).then_some(b'\n'));
            assert!(index.recognises(line, &bytes));
            items.extend(format.items(&bytes).map(<[u8]>::to_vec));
            continue;
        }
        let (record, mut context) =
            (OpenRecord::new(index, bytes).expect("it was indexed"), <[Vec<u8>; 3]>::default());
        let first = index.entries_in(&(line..line + 1)).start;
        for frame in record.frames(found.iter().map(|it| (it.1 - first, index.entry(it.1)))) {
            match frame.expect("it is what was indexed").frame() {
                Frame::Connection(_) => {}
                Frame::Context(level, fields) => context[level as usize] = fields.to_vec(),
                Frame::Entry(entry, span) if entry.hash.kind() == EntryKind::Span => {
                    let mut item = Vec::new();
                    write_item(format, context.each_ref().map(Vec::as_slice), span, |piece| {
                        item.extend(piece)
                    });
                    items.push(item);
                }
                Frame::Entry(..) => {}
            }
        }
    }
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
