//! Warnings about input that could not be used.

use etg_core::Counts;
use etg_span::Format;
use etg_store::Manifest;
use etg_stream::StreamId;

use crate::words::several;

/// Records of no more than this size on average, with their framing, are padding.
const PADDING_BYTES_MAX: u64 = 4;

/// A sentence for each kind of input that is lost or cannot be used, given the `totals` of each stream.
pub fn input_warnings(
    manifest: &Manifest,
    totals: impl Iterator<Item = Counts> + Clone,
) -> Vec<String> {
    let named = |is_so: &dyn Fn(&Counts) -> bool| {
        let mut streams = (0..).map(StreamId).zip(totals.clone()).filter(|it| is_so(&it.1));
        let first = manifest.stream_name(streams.next()?.0);
        Some(match streams.count() {
            0 => format!("stream {first}"),
            more => format!("stream {first} and {more} more"),
        })
    };
    let lacks_spans = |it: &Counts| match manifest.input {
        Format::Lines => it.spans == it.empty_lines && it.malformed > 0,
        // Receivers have checked the requests of a log, and senders may send empty ones.
        _ => it.spans == 0 && it.bytes > PADDING_BYTES_MAX * it.positions && manifest.log.is_none(),
    };
    let without_spans = named(&lacks_spans).map(|streams| {
        format!(
            "Nothing that was read of {streams} has a span in the format `{}`. Check what is written there.",
            manifest.input
        )
    });
    let skipped = named(&|it| it.skipped_records > 0).map(|streams| {
        let count = totals.clone().map(|it| it.skipped_records).fold(0, u64::saturating_add);
        format!(
            "{} of {streams} could not be used. Any spans in there are lost, and the traces near them are marked \
             near_gap. The leader's log has the positions and the reasons.",
            several(count, "record")
        )
    });
    let ambiguous = named(&|it| it.ambiguous_lines > 0).map(|streams| {
        let count = totals.clone().map(|it| it.ambiguous_lines).fold(0, u64::saturating_add);
        format!(
            "{} of {streams} may hide an error, by a missing newline or by blanks after the last tag. The leader's \
             log has the positions. `--error-rule error=1` also matches that tag before blanks.",
            several(count, "line")
        )
    });
    let truncated = named(&|it| it.truncations > 0).map(|streams| {
        let count = totals.clone().map(|it| it.truncations).fold(0, u64::saturating_add);
        format!(
            "Lines of {streams} may have been lost {}, as a file was truncated, deleted or compressed before it was \
             known to be read. The traces nearby are marked near_gap, and the leader's log names the files.",
            several(count, "time")
        )
    });
    without_spans.into_iter().chain(skipped).chain(ambiguous).chain(truncated).collect()
}
