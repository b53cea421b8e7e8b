//! Rejects the spans in protobuf whose own, parent's or link's ID has a wrong length.
//!
//! Protobuf allows any length there, but a Collector refuses a whole request that has such a span. If it were stored, its
//! trace could not be forwarded. So it is turned into a span that cannot be decoded apart from its trace ID, as an invalid span in
//! JSON is. It then counts as rejected, and marks its trace.

use std::ops::Range;

use etg_span::Format;
use etg_span::otlp::{Facts, Level};

use crate::split::fields;

/// The key and the length of a span's first field.
const TRACE_ID_HEADER: [u8; 2] = [0x0a, 16];
/// No field begins with a run of these, however long it is.
const NO_FIELD: u8 = 0xff;

/// Overwrites those spans of the valid `request`. Its length stays the same.
pub fn reject(request: &mut [u8]) {
    let mut bad = Vec::new();
    find(request, 0..request.len(), &Level::ALL, &mut bad);
    for (span, trace_id) in bad {
        let (header, rest) = request[span].split_at_mut(TRACE_ID_HEADER.len());
        header.copy_from_slice(&TRACE_ID_HEADER);
        rest.fill(NO_FIELD);
        rest[..trace_id.len()].copy_from_slice(&trace_id);
    }
}

/// Adds the place and the trace ID of each bad span in the `message`, whose level is the first of `levels`.
fn find(
    request: &[u8],
    message: Range<usize>,
    levels: &[Level],
    bad: &mut Vec<(Range<usize>, [u8; 16])>,
) {
    let Some((&level, inner)) = levels.split_first() else {
        let facts = Facts::of(Format::OtlpProto, &request[message.clone()], None);
        return bad
            .extend(facts.filter(|it| it.has_bad_id).map(|it| (message, it.trace_id.to_otlp())));
    };
    let mut end = message.start;
    for (field, child) in fields(&request[message], level) {
        end += field.len();
        if let Some(child) = child {
            find(request, end - child.len()..end, inner, bad);
        }
    }
}
