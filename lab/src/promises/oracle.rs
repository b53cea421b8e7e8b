//! Works out what is promised for each trace from when its spans entered, and has the judge hold the
//! output to that.

use crate::promises::{
    plan::{Plan, Span, Trace},
    scenario::{Input, Scenario},
    writer::Mark,
};
use etg_judge::{Flaw, Flaws, Judge, Promise, Spans};
use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

/// A trace or a late record, with its spans in the form of `Span::text`.
#[derive(Clone, PartialEq)]
pub struct Output {
    pub id: String,
    pub spans: Vec<Vec<u8>>,
}

pub fn parse(bytes: &[u8], input: Input) -> Vec<Output> {
    let mut outputs = Vec::new();
    let mut current: Option<Output> = None;
    for line in bytes.split_inclusive(|byte| *byte == b'\n') {
        let Some(line) = line.strip_suffix(b"\n") else { break };
        let field = |n| line.split(|byte| *byte == b'|').nth(n).unwrap_or_default();
        if line.is_empty() {
            outputs.extend(current.take());
        } else {
            let output = current.get_or_insert_with(|| Output {
                id: String::from_utf8_lossy(field(0)).into(),
                spans: Vec::new(),
            });
            output.spans.push(if input == Input::Lines { line } else { field(2) }.to_vec());
        }
    }
    outputs
}

pub struct Oracle<'a> {
    pub scenario: &'a Scenario,
    pub plan: &'a Plan,
    pub marks: &'a [Vec<Mark>],
}

pub fn by_id(outputs: &[Output]) -> HashMap<&str, Vec<&Output>> {
    let mut map: HashMap<_, Vec<_>> = HashMap::new();
    for output in outputs {
        map.entry(output.id.as_str()).or_default().push(output);
    }
    map
}

impl Oracle<'_> {
    fn mark(&self, stream: usize, row: u64) -> Mark {
        self.marks[stream][self.marks[stream].partition_point(|mark| mark.rows <= row)]
    }

    fn entered(&self, span: &Span) -> Mark {
        self.mark(span.stream, span.row)
    }

    /// Goes by the recorded times, since a stalled writer can break a reach in time unasked.
    pub fn keeps_reach(&self, trace: &Trace) -> bool {
        let spans = || trace.spans.iter();
        match self.scenario.reach_time_s {
            Some(reach_s) => self.entered_within(trace, reach_s),
            None => {
                let first = spans().map(|span| span.row).min().unwrap_or(0);
                spans().all(|span| span.row - first <= self.scenario.reach_rows)
            }
        }
    }

    fn within_lookback(&self, trace: &Trace) -> bool {
        self.scenario.lookback
            && (self.scenario.reach_time_s.is_none()
                || self.entered_within(trace, self.scenario.lookback_s))
    }

    fn entered_within(&self, trace: &Trace, limit_s: u64) -> bool {
        let first = trace.spans.iter().map(|span| self.entered(span).from).min();
        trace
            .spans
            .iter()
            .all(|span| Some(self.entered(span).to - Duration::from_secs(limit_s)) <= first)
    }

    /// The spans that entered before any error of their trace, and so may not be late.
    fn earlier_spans<'t>(&self, trace: &'t Trace) -> Vec<&'t Vec<u8>> {
        let is_earlier = |span: &&Span| {
            trace.errors().all(|error| match self.scenario.reach_time_s {
                Some(_) => self.entered(span).to < self.entered(error).from,
                None => span.row < error.row,
            })
        };
        trace.spans.iter().filter(is_earlier).map(|span| &span.text).collect()
    }

    fn promise(&self, trace: &Trace) -> Promise {
        if self.keeps_reach(trace) {
            Promise::Whole
        } else if self.within_lookback(trace) {
            Promise::WithLateRecords
        } else {
            Promise::AtLeastOnce
        }
    }

    fn flaws<'t>(&'t self, traces: &'t [Output], late: &'t [Output]) -> Flaws<&'t String> {
        let mut judge = Judge::default();
        traces.iter().for_each(|it| judge.take_trace(&it.id, Vec::from_iter(&it.spans)));
        late.iter().for_each(|it| judge.take_late_record(&it.id, Vec::from_iter(&it.spans)));
        for trace in self.plan.traces.iter().filter(|trace| trace.has_error()) {
            let sent = Vec::from_iter(trace.spans.iter().map(|span| &span.text));
            let promise = self.promise(trace);
            let outcome = judge.compare(&trace.id, &sent, promise);
            let Some(spans) = outcome.place.map(|place| &traces[place].spans) else { continue };
            let mut rest = sent.into_iter();
            let is_sorted = spans.iter().all(|span| rest.any(|text| text == span));
            judge.flag_if(!is_sorted, Flaw::Unsorted, &trace.id);
            let has_error = trace.errors().any(|error| spans.contains(&error.text));
            judge.flag_if(!has_error, Flaw::Healthy, &trace.id);
            if promise == Promise::WithLateRecords {
                let lacking = Vec::from_iter(spans).difference(&self.earlier_spans(trace)).lost;
                judge.flag_if(lacking > 0, Flaw::Late, &trace.id);
            }
        }
        judge.finish()
    }

    /// Every breach of the first two promises, and of those about a broken reach.
    pub fn answers(&self, traces: &[Output], late: &[Output]) -> Vec<String> {
        let planned: HashMap<_, _> = self.plan.traces.iter().map(|it| (&it.id, it)).collect();
        let outputs = [by_id(traces), by_id(late)];
        let describe = |id: &str, span: &Span| {
            let [out, late] = outputs.each_ref().map(|by_id| {
                by_id
                    .get(id)
                    .into_iter()
                    .flatten()
                    .filter(|it| it.spans.contains(&span.text))
                    .count()
            });
            let at_ms = (self.entered(span).to - self.marks[0][0].from).as_millis();
            let error = if span.error { " error" } else { "" };
            format!("{}:{}@{at_ms}ms{error} out {out} late {late}", span.stream, span.row)
        };
        let mut breaches = Vec::new();
        for (flaw, ids) in self.flaws(traces, late) {
            for id in ids {
                let spans = planned.get(id).into_iter().flat_map(|trace| &trace.spans);
                let places = Vec::from_iter(spans.take(24).map(|span| describe(id, span)));
                breaches.push(format!("{flaw:?}: trace {id} {places:?}"));
            }
        }
        breaches
    }

    /// The sorted waits, in seconds, of the traces that keep the reach.
    pub fn waits_s(&self, traces: &[Output], printed: &[Instant]) -> Vec<f64> {
        let printed: HashMap<_, _> = traces.iter().map(|trace| &trace.id).zip(printed).collect();
        let wait_s = |trace: &Trace| {
            let highest = trace.spans.iter().map(|span| span.row).max()?;
            let from = match self.scenario.reach_time_s {
                Some(_) => trace.spans.iter().map(|span| self.entered(span).to).max()?,
                None => (0..self.marks.len()).map(|stream| self.mark(stream, highest).to).max()?,
            };
            Some((**printed.get(&trace.id)? - from).as_secs_f64())
        };
        let mut waits: Vec<_> = self
            .plan
            .traces
            .iter()
            .filter(|trace| self.keeps_reach(trace))
            .filter_map(wait_s)
            .collect();
        waits.sort_by(f64::total_cmp);
        waits
    }

    /// Tests the checker itself: corrupts the real output in five ways, and names those that go unnoticed.
    pub fn blind_spots(&self, traces: &[Output], late: &[Output]) -> Vec<String> {
        let is_suitable = |trace: &&Trace| {
            trace.has_error()
                && trace.spans.len() > 2
                && trace.spans[0].text != trace.spans[1].text
                && self.keeps_reach(trace)
        };
        let victim = self.plan.traces.iter().find(is_suitable);
        let Some(at) =
            victim.and_then(|victim| traces.iter().position(|trace| trace.id == victim.id))
        else {
            return vec!["there is no trace to corrupt".into()];
        };
        let unnoticed = |flaw: &Flaw| {
            let mut corrupted = traces.to_vec();
            match flaw {
                Flaw::Missing => drop(corrupted.remove(at)),
                Flaw::Repeated => corrupted.push(traces[at].clone()),
                Flaw::Partial => drop(corrupted[at].spans.pop()),
                Flaw::Unsorted => corrupted[at].spans.swap(0, 1),
                _ => corrupted.push(Output { id: "f00d".repeat(8), spans: Vec::new() }),
            }
            let count = |traces| self.flaws(traces, late).get(flaw).map_or(0, |ids| ids.len());
            count(&corrupted) != count(traces) + 1
        };
        [Flaw::Missing, Flaw::Repeated, Flaw::Partial, Flaw::Unsorted, Flaw::Unexpected]
            .into_iter()
            .filter(unnoticed)
            .map(|flaw| format!("the checker missed a corrupted trace: {flaw:?}"))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::Flaw::*;
    use super::*;
    use crate::promises::scenario;

    /// Each letter is a span. They were sent as `abEc`, one row and one second apart, and `E` is the
    /// error. A reach in rows and one in seconds must give the same flaws.
    fn flaws(reach: u64, lookback: bool, traces: &[&str], late: &[&str]) -> Vec<Flaw> {
        let span = |(row, letter)| Span {
            stream: 0,
            row,
            start: 0,
            id: row,
            error: letter == b'E',
            text: vec![letter],
        };
        let trace = Trace { id: "1".into(), spans: (0..).zip(*b"abEc").map(span).collect() };
        let (plan, began) = (Plan { traces: vec![trace], rows: Vec::new() }, Instant::now());
        let at = |rows| began + Duration::from_secs(100 + rows);
        let marks = [(1..=4).map(|rows| Mark { rows, from: at(rows), to: at(rows) }).collect()];
        let output = |spans: &&str| Output {
            id: "1".into(),
            spans: spans.bytes().map(|letter| vec![letter]).collect(),
        };
        let [traces, late] = [traces, late].map(|it| Vec::from_iter(it.iter().map(output)));
        let [in_rows, in_time] = [None, Some(reach)].map(|reach_time_s| {
            let base = scenario::all(1_000).remove(0);
            let scenario =
                &Scenario { reach_rows: reach, reach_time_s, lookback, lookback_s: 9, ..base };
            let oracle = Oracle { scenario, plan: &plan, marks: &marks };
            let flaws = Vec::from_iter(oracle.flaws(&traces, &late).into_keys());
            assert_eq!(oracle.answers(&traces, &late).len(), flaws.len());
            flaws
        });
        assert_eq!(in_rows, in_time);
        in_rows
    }

    #[test]
    fn a_trace_that_keeps_the_reach_is_whole_and_in_the_planned_order() {
        assert_eq!(flaws(3, true, &["abEc"], &[]), []);
        assert_eq!(flaws(3, true, &[], &[]), [Missing]);
        assert_eq!(flaws(3, true, &["abEc", "abEc"], &[]), [Repeated]);
        assert_eq!(flaws(3, true, &["abE"], &[]), [Partial]);
        assert_eq!(flaws(3, true, &["abE"], &["c"]), [Late]);
        assert_eq!(flaws(3, true, &["baEc"], &[]), [Unsorted]);
        assert_eq!(flaws(3, true, &["abEx"], &[]), [Partial, Altered, Unsorted]);
    }

    #[test]
    fn within_the_lookback_only_spans_after_the_error_may_be_late() {
        assert_eq!(flaws(2, true, &["abE"], &["c"]), []);
        assert_eq!(flaws(2, true, &["abEc", "abEc"], &[]), [Repeated]);
        assert_eq!(flaws(2, true, &["abE"], &[]), [Partial]);
        assert_eq!(flaws(2, true, &["abEc"], &["c"]), [Altered]);
        assert_eq!(flaws(2, true, &["baE"], &["c"]), [Unsorted]);
        assert_eq!(flaws(2, true, &["ab"], &["Ec"]), [Healthy]);
        assert_eq!(flaws(2, true, &["bEc"], &["a"]), [Late]);
    }

    #[test]
    fn without_a_lookback_a_broken_reach_excuses_only_partial_and_repeated_traces() {
        assert_eq!(flaws(2, false, &["bE", "Ec"], &[]), []);
        assert_eq!(flaws(2, false, &[], &[]), [Missing]);
        assert_eq!(flaws(2, false, &["ba"], &[]), [Unsorted, Healthy]);
    }
}
