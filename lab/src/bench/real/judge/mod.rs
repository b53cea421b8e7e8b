//! Compares what was printed with what was sent.
//!
//! Every failing trace must be printed once, sorted, whole and without a mark. The only exception
//! are the *endless* traces, such as that of a leaked ID, which always await a further span. They have
//! no wait, may be marked, and may have late records, with which they must add up to all their spans.
//! No other generated trace awaits a span that never comes, once the silent peers are named.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::{HashMap, HashSet};

use super::ledger::Expected;
use super::reader::Printed;
use super::walk::{Digest, TraceId};

/// A way in which the output for one trace ID is wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flaw {
    Missing,
    /// It has no error span, or was never sent.
    Unexpected,
    Repeated,
    Unsorted,
    /// It has fewer spans than were sent, even with its late records.
    Partial,
    /// It has further spans, or other bytes.
    Altered,
    /// Some of its spans are in late records.
    Late,
    Marked,
}

/// All that the readers saw.
#[derive(Clone, Copy)]
pub struct Output<'a> {
    pub traces: &'a [Printed],
    pub late_records: &'a [Printed],
    pub marked: &'a [TraceId],
}

#[derive(Default)]
pub struct Verdict {
    pub flaws: BTreeMap<Flaw, Vec<TraceId>>,
    /// One for each trace that is not endless.
    pub waits: Vec<Wait>,
}

pub struct Wait {
    pub trace_id: TraceId,
    /// How many were sent.
    pub spans: u64,
    /// When the trace was first printed.
    pub at: Duration,
    pub length: Duration,
}

pub fn judge(expected: &Expected, endless: &HashSet<TraceId>, output: Output<'_>) -> Verdict {
    let mut verdict = Verdict::default();
    let mut flag = |flaw, id| verdict.flaws.entry(flaw).or_default().push(id);
    let mut digests = HashMap::<TraceId, Digest>::default();
    for &Printed { trace_id: id, digest, at, .. } in output.traces {
        match expected.get(&id) {
            None => flag(Flaw::Unexpected, id),
            Some(_) if digests.contains_key(&id) => flag(Flaw::Repeated, id),
            Some(sent) => {
                digests.insert(id, digest);
                if !endless.contains(&id) {
                    let (spans, length) = (sent.digest.spans, at.saturating_sub(sent.last_due));
                    verdict.waits.push(Wait { trace_id: id, spans, at, length });
                }
            }
        }
    }
    for &Printed { trace_id: id, digest, .. } in output.late_records {
        digests.entry(id).and_modify(|trace| trace.add(digest));
        if !expected.contains_key(&id) {
            flag(Flaw::Unexpected, id);
        } else if !endless.contains(&id) {
            flag(Flaw::Late, id);
        }
    }
    for (&id, sent) in expected {
        match digests.get(&id) {
            None => flag(Flaw::Missing, id),
            Some(digest) if digest.spans < sent.digest.spans => flag(Flaw::Partial, id),
            Some(&digest) if digest != sent.digest => flag(Flaw::Altered, id),
            Some(_) => {}
        }
    }
    let all = output.traces.iter().chain(output.late_records);
    all.filter(|it| it.is_disordered).for_each(|it| flag(Flaw::Unsorted, it.trace_id));
    output.marked.iter().filter(|id| !endless.contains(id)).for_each(|&id| flag(Flaw::Marked, id));
    for ids in verdict.flaws.values_mut() {
        ids.sort_unstable();
        ids.dedup();
    }
    verdict
}

#[cfg(test)]
mod tests;
