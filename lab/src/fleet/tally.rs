//! Reads a stream, for all its spans of the traces that were shown and for any other error.

use std::collections::{HashMap, HashSet};
use std::io::{self, BufRead};

use etg_reference::{Input, Rules, Seen};

use crate::fleet::record::{Held, Sum, Tally, TraceId};

pub fn tally(
    input: Input,
    stream: u64,
    reader: impl BufRead,
    shown: &HashSet<TraceId>,
) -> io::Result<Tally> {
    let mut tally = Tally { stream, ..Tally::default() };
    let mut traces = HashMap::<TraceId, Held>::new();
    Seen::for_each(input, reader, &Rules::default(), |position, seen| {
        tally.length = position + 1;
        let Seen::Span { trace_id, is_error, digest, .. } = seen else { return };
        tally.spans += 1;
        if is_error || shown.contains(&trace_id) {
            let held = traces.entry(trace_id).or_default();
            (held.id, held.last_position) = (trace_id, position);
            held.sum.add(Sum::of_span(digest));
        }
    })?;
    Ok(Tally { held: traces.into_values().collect(), ..tally })
}
