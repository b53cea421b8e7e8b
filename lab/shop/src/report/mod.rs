//! Holds what `etg cat` printed against what reached the streams, and that against the shop's record.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use etg_judge::{Flaw, Judge, Promise};

use crate::record::Record;
use crate::sampler::Output;
use crate::table::{Table, percentile, share, wait_cells};
use crate::traces::{Trace, hex};

/// What became of a group of failing traces. Each trace is in exactly one of the first three counts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Traces whose first output had every span that ever reached the streams.
    pub whole: usize,
    /// Traces whose first output was partial, and whose late records had the rest.
    pub completed_late: usize,
    /// Traces of which a span reached the streams and was never output.
    pub incomplete: usize,
    /// Of all those, the traces that were output because their hold ran out.
    pub held_to_limit: usize,
    /// For each whole trace, the time from the arrival of its last span until it was printed.
    pub waits: Vec<Duration>,
}

impl Tally {
    /// How many traces there are.
    pub fn traces(&self) -> usize {
        self.whole + self.completed_late + self.incomplete
    }

    /// The wait that `percent` of the whole traces did not exceed.
    pub fn wait_percentile(&self, percent: usize) -> Option<Duration> {
        percentile(&self.waits, percent)
    }

    fn add(&mut self, other: &Self) {
        self.whole += other.whole;
        self.completed_late += other.completed_late;
        self.incomplete += other.incomplete;
        self.held_to_limit += other.held_to_limit;
        self.waits.extend(&other.waits);
    }
}

/// The judgment of one run.
#[derive(Debug, Default)]
pub struct Report {
    /// The failing traces, by their kind of order. Without a record, by their earliest error.
    pub kinds: BTreeMap<String, Tally>,
    /// Spans of failing traces that reached the streams and were never output.
    pub spans_lost: usize,
    /// Spans that ended in a process which crashed before it exported them. `etg` cannot have them.
    pub spans_lost_in_crashes: usize,
    /// What must never happen, whatever the settings: a failing trace that is missing, overdue or repeated, a
    /// span that is repeated or invented, a healthy trace in the output, or streams that contradict
    /// the record.
    pub violations: Vec<String>,
}

impl Report {
    /// All kinds together.
    pub fn total(&self) -> Tally {
        let mut total = Tally::default();
        self.kinds.values().for_each(|tally| total.add(tally));
        total
    }

    pub(crate) fn new(
        arrived: &BTreeMap<String, Trace>,
        record: Option<&Record>,
        output: &Output,
    ) -> Self {
        let mut report = Self::default();
        if let Some(record) = record {
            report.compare_streams_with_record(arrived, record);
        }
        let mut judge = Judge::default();
        for trace in &output.traces {
            judge.take_trace(&trace.trace_id, trace.span_ids.clone());
        }
        for late in &output.late_records {
            judge.take_late_record(&late.trace_id, late.span_ids.clone());
        }
        for (id, trace) in arrived.iter().filter(|(_, trace)| trace.first_error().is_some()) {
            let outcome =
                judge.compare(id, &Vec::from_iter(trace.span_ids()), Promise::WithLateRecords);
            report.spans_lost += outcome.lost_spans as usize;
            let mut tally = match outcome.place.filter(|_| outcome.was_whole) {
                Some(place) => {
                    let waits = vec![output.traces[place].at.saturating_sub(trace.last_arrival())];
                    Tally { whole: 1, waits, ..Tally::default() }
                }
                None if outcome.lost_spans == 0 => Tally { completed_late: 1, ..Tally::default() },
                None => Tally { incomplete: 1, ..Tally::default() },
            };
            tally.held_to_limit = usize::from(output.held_to_limit.contains(id));
            let kind =
                record.and_then(|it| it.kind_of(id)).unwrap_or_else(|| trace.describe_failure());
            report.kinds.entry(kind).or_default().add(&tally);
        }
        // Some settings lose spans, and the tallies are there to show how many.
        for (flaw, ids) in judge.finish().into_iter().filter(|(flaw, _)| *flaw != Flaw::Partial) {
            report.violations.extend(ids.iter().map(|id| format!("{flaw:?}: trace {id}")));
        }
        for id in &output.overdue {
            report.violations.push(format!("trace {id} did not come out before the streams ended"));
        }
        report
    }

    /// Once this has found nothing, the streams are the record less what crashes took, and the output
    /// can be held against the streams.
    fn compare_streams_with_record(&mut self, arrived: &BTreeMap<String, Trace>, record: &Record) {
        let mut in_streams = BTreeMap::new();
        for (trace_id, trace) in arrived {
            let errors =
                trace.spans.iter().map(|it| ((trace_id, hex(&it.span.span_id)), it.is_error()));
            in_streams.extend(errors);
        }
        for (trace_id, trace) in &record.traces {
            for (span_id, ended) in &trace.spans {
                let fault = match in_streams.remove(&(trace_id, span_id.clone())) {
                    Some(is_error) if is_error == ended.is_error => continue,
                    Some(_) => "has another status in the streams than in the record",
                    None if ended.process_crashed => {
                        self.spans_lost_in_crashes += 1;
                        continue;
                    }
                    None => "ended, but never reached the streams",
                };
                self.violations.push(format!("span {span_id} of trace {trace_id} {fault}"));
            }
        }
        for (trace_id, span_id) in in_streams.keys() {
            self.violations
                .push(format!("span {span_id} of trace {trace_id} is not in the record"));
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter) -> fmt::Result {
        const VIOLATIONS_SHOWN_MAX: usize = 20;
        let mut table = Table::new(&[
            "Kind",
            "Failing traces",
            "Whole at first output",
            "Completed by late records",
            "Never completed",
            "Held to the limit",
            "Wait p50",
            "p95",
            "p99",
        ]);
        let total = self.total();
        let kinds = self.kinds.iter().map(|(kind, tally)| (kind.as_str(), tally));
        for (kind, tally) in kinds.chain([("all", &total)]) {
            let counts = [tally.whole, tally.completed_late, tally.incomplete, tally.held_to_limit];
            let shares = counts.map(|count| share(count, tally.traces()));
            let names = [kind.into(), tally.traces().to_string()];
            table.add(names.into_iter().chain(shares).chain(wait_cells(&tally.waits)));
        }
        writeln!(
            output,
            "{table}\nWaits are those of whole traces, from the arrival of the last span."
        )?;
        writeln!(output, "Spans in the streams that were never output: {}", self.spans_lost)?;
        writeln!(
            output,
            "Spans that a crash kept from the streams: {}",
            self.spans_lost_in_crashes
        )?;
        writeln!(output, "Violations: {}", self.violations.len())?;
        let mut shown = self.violations.iter().take(VIOLATIONS_SHOWN_MAX);
        shown.try_for_each(|violation| writeln!(output, "  {violation}"))
    }
}

#[cfg(test)]
mod tests;
