//! Reads a stream, for all its spans of the traces that were shown and for any other error.
//!
//! Identical OTLP spans count once. A sum cannot show that two streams hold the same span, so this
//! relies on the generator, which sends the copy of a request to the same stream as the original.

use std::collections::{HashMap, HashSet};
use std::io::{self, BufRead};

use etg_judge::Digest;
use etg_reference::{Input, Rules, Seen};

use crate::fleet::record::{StreamChecksums, TraceId, TraceInStream};

pub fn checksum(
    input: Input,
    stream: u64,
    reader: impl BufRead,
    shown: &HashSet<TraceId>,
) -> io::Result<StreamChecksums> {
    let mut checksum = StreamChecksums { stream, ..StreamChecksums::default() };
    let mut traces = HashMap::<TraceId, TraceInStream>::new();
    let mut digests = HashSet::new();
    Seen::for_each(input, reader, &Rules::default(), |position, seen| {
        checksum.length = position + 1;
        let Seen::Span { trace_id, is_error, digest, .. } = seen else { return };
        checksum.spans += 1;
        let is_wanted = is_error || shown.contains(&trace_id);
        if is_wanted && (input == Input::Lines || digests.insert(digest)) {
            let trace = traces.entry(trace_id).or_default();
            (trace.id, trace.last_position) = (trace_id, position);
            trace.sum.add(Digest::of_span(0, digest as u64));
        }
    })?;
    Ok(StreamChecksums { traces: traces.into_values().collect(), ..checksum })
}
