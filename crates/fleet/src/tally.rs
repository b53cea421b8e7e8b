//! Reads some streams, for all their spans of the traces that were shown and for any other error.

use std::collections::{HashMap, HashSet};
use std::io::{self, BufRead};

use etg_reference::{Rules, Seen};
use rayon::prelude::*;

use crate::record::{Held, Shown, Sum, TraceId};

pub fn tally(
    shown: &[Shown],
    streams: impl ParallelIterator<Item: BufRead>,
) -> io::Result<Vec<Held>> {
    let ids = shown.iter().map(|trace| trace.id).collect();
    let tallies: Vec<_> = streams.map(|stream| read(stream, &ids)).collect::<io::Result<_>>()?;
    Ok(tallies.concat())
}

fn read(mut stream: impl BufRead, shown: &HashSet<TraceId>) -> io::Result<Vec<Held>> {
    let (rules, mut traces) = (Rules::default(), HashMap::<TraceId, Held>::new());
    let (mut line, mut position) = (Vec::new(), 0);
    while stream.read_until(b'\n', &mut line)? > 0 {
        let span = Seen::read(line.strip_suffix(b"\n").unwrap_or(&line), &rules);
        if let Some(span) = span.filter(|span| span.is_error || shown.contains(&span.trace_id)) {
            let held = traces.entry(span.trace_id).or_default();
            (held.id, held.last_position) = (span.trace_id, position);
            held.sum.add(Sum::of_span(span.digest));
        }
        line.clear();
        position += 1;
    }
    Ok(traces.into_values().collect())
}
