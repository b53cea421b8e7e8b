//! Has the judge compare what was printed with what was sent, and works out the waits.
//!
//! Every failing trace must be printed once, sorted, whole and without a mark. The only exception
//! are the *endless* traces, such as that of a leaked ID, which always await a further span. They have
//! no wait, may be marked, and may have late records, with which they must add up to all their spans.
//! No other generated trace awaits a span that never comes, once the silent peers are named.

use std::time::Duration;

use etg_judge::{Flaw, Flaws, Judge, Promise};
use foldhash::HashSet;

use super::ledger::Expected;
use super::reader::Printed;
use super::walk::TraceId;

/// All that the readers saw.
#[derive(Clone, Copy)]
pub struct Output<'a> {
    pub traces: &'a [Printed],
    pub late_records: &'a [Printed],
    pub marked: &'a [TraceId],
}

pub struct Verdict {
    pub flaws: Flaws<TraceId>,
    /// One for each trace that is not endless, in no order.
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
    let (mut judge, mut waits) = (Judge::default(), Vec::new());
    output.traces.iter().for_each(|it| judge.take_trace(it.trace_id, it.digest));
    output.late_records.iter().for_each(|it| judge.take_late_record(it.trace_id, it.digest));
    output.marked.iter().for_each(|&id| judge.take_mark(id));
    for printed in output.traces.iter().chain(output.late_records) {
        judge.flag_if(printed.is_disordered, Flaw::Unsorted, printed.trace_id);
    }
    for (&trace_id, sent) in expected {
        if endless.contains(&trace_id) {
            judge.compare(trace_id, &sent.digest, Promise::WithLateRecords);
        } else if let Some(place) = judge.compare(trace_id, &sent.digest, Promise::Whole).place {
            let (spans, at) = (sent.digest.spans, output.traces[place].at);
            waits.push(Wait { trace_id, spans, at, length: at.saturating_sub(sent.last_due) });
        }
    }
    Verdict { flaws: judge.finish(), waits }
}

#[cfg(test)]
mod tests;
