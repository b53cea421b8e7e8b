//! Span lines: the product's reading of any bytes, in any pieces, must be the reference's.

use etg_reference::Expected;
use etg_span::{Format, Rules};

use super::indexing::{index, trace, write_trace};

/// Indexes `input` as a stream, in pieces whose size is its first byte, and assembles its traces.
pub fn spans(input: &[u8]) {
    let Some((&piece_bytes, stream)) = input.split_first() else { return };
    let (format, mut output) = (Format::Lines, Vec::new());
    let (index, error_ids) = index(format, stream, &Rules::new(&[]), usize::from(piece_bytes) + 1);
    for id in error_ids {
        write_trace(format, &trace(format, stream, &index, id), &mut output);
    }

    let expected = Expected::from_memory(&[stream], &etg_reference::Rules::default());
    assert_eq!(index.counts().malformed, expected.malformed());
    let report = expected.check(&output[..]).unwrap();
    assert!(report.is_right(), "{report}");
}
