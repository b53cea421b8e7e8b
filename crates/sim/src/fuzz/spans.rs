//! Span lines: the product's reading of any bytes, in any pieces, must be the reference's.

use etg_core::{Filter, Format, Position, Rules, Shard, line};
use etg_reference::Expected;

use super::index_in_pieces;

/// Indexes `input` as a stream, in pieces whose size is its first byte, and assembles its traces.
pub fn spans(input: &[u8]) {
    let Some((&piece_bytes, stream)) = input.split_first() else { return };
    let index_by = |bytes| index_in_pieces(Format::Lines, stream, &Rules::new(&[]), bytes);
    let index = index_by(usize::from(piece_bytes) + 1);
    assert_eq!(index.end(), index_by(usize::MAX).end());

    let (everywhere, shard) = (Position(0)..Position(u64::MAX), Shard::new(0, 1).unwrap());
    let mut output = Vec::new();
    for id in index.error_ids(&everywhere, shard) {
        let filter = Filter::decode(&Filter::encode(32, [id.fingerprint()].into_iter())).unwrap();
        let lines = index.matches(&everywhere, &filter).map(|(_, bytes)| &stream[bytes]);
        let mut lines: Vec<_> =
            lines.filter(|span| line::sort_key(span).expect("it was indexed").0 == id).collect();
        lines.sort_by_key(|span| line::sort_key(span));
        for span in lines {
            output.extend(span.strip_suffix(b"\n").unwrap_or(span));
            output.push(b'\n');
        }
        output.push(b'\n');
    }

    let expected = Expected::from_memory(&[stream], &etg_reference::Rules::default());
    assert_eq!(index.end().malformed, expected.malformed());
    let report = expected.check(&output[..]).unwrap();
    assert!(report.is_right(), "{report}");
}
