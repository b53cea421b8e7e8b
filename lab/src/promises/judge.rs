//! Compares what came out with what went in.

use crate::promises::{
    plan::{Plan, Span, Trace},
    scenario::{Input, Scenario},
    writer::Mark,
};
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

pub struct Judge<'a> {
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

impl Judge<'_> {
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

    /// Every breach of the first two promises, and of those about a broken reach.
    pub fn answers(&self, traces: &[Output], late: &[Output]) -> Vec<String> {
        let (mut traces, mut late) = (by_id(traces), by_id(late));
        let mut breaches = Vec::new();
        for trace in self.plan.traces.iter().filter(|trace| trace.has_error()) {
            let found = traces.remove(trace.id.as_str()).unwrap_or_default();
            let late = late.remove(trace.id.as_str()).unwrap_or_default();
            if let Some(fault) = self.fault_in(trace, &found, &late) {
                let places: Vec<_> = trace
                    .spans
                    .iter()
                    .take(24)
                    .map(|span| {
                        let count = |outputs: &[&Output]| {
                            outputs
                                .iter()
                                .filter(|output| output.spans.contains(&span.text))
                                .count()
                        };
                        let at_ms = (self.entered(span).to - self.marks[0][0].from).as_millis();
                        format!(
                            "{}:{}@{at_ms}ms{} out {} late {}",
                            span.stream,
                            span.row,
                            if span.error { " error" } else { "" },
                            count(&found),
                            count(&late)
                        )
                    })
                    .collect();
                breaches.push(format!("{fault}: trace {} {places:?}", trace.id));
            }
        }
        breaches.extend(traces.keys().chain(late.keys()).map(|id| format!("no error: trace {id}")));
        breaches
    }

    fn fault_in(&self, trace: &Trace, found: &[&Output], late: &[&Output]) -> Option<&'static str> {
        let kept_reach = self.keeps_reach(trace);
        let output = match found {
            [] => return Some("dropped"),
            _ if !kept_reach && !self.within_lookback(trace) => return None,
            [output] => output,
            _ => return Some("repeated"),
        };
        let mut wanted: Vec<_> = trace.spans.iter().map(|span| &span.text).collect();
        if kept_reach && output.spans.len() < wanted.len() {
            return Some("partial");
        }
        let mut rest = wanted.iter();
        if !output.spans.iter().all(|span| rest.any(|text| *text == span)) {
            return Some("unsorted or altered");
        }
        let mut got: Vec<_> = found.iter().chain(late).flat_map(|output| &output.spans).collect();
        got.sort();
        wanted.sort();
        if got != wanted {
            return Some("trace and late records do not add up");
        }
        let errors = || trace.spans.iter().filter(|span| span.error);
        if !errors().any(|span| output.spans.contains(&span.text)) {
            return Some("output without its error");
        }
        let is_earlier = |span: &&Span| {
            errors().all(|error| match self.scenario.reach_time_s {
                Some(_) => self.entered(span).to < self.entered(error).from,
                None => span.row < error.row,
            })
        };
        trace
            .spans
            .iter()
            .filter(is_earlier)
            .any(|span| !output.spans.contains(&span.text))
            .then_some("an earlier span came late")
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
        let unnoticed = |fault: &&str| {
            let mut corrupted = traces.to_vec();
            match *fault {
                "dropped" => drop(corrupted.remove(at)),
                "repeated" => corrupted.push(traces[at].clone()),
                "partial" => drop(corrupted[at].spans.pop()),
                "unsorted" => corrupted[at].spans.swap(0, 1),
                _ => corrupted.push(Output { id: "f00d".repeat(8), spans: Vec::new() }),
            }
            let count = |traces| {
                self.answers(traces, late).iter().filter(|breach| breach.starts_with(fault)).count()
            };
            count(&corrupted) != count(traces) + 1
        };
        let faults = ["dropped", "repeated", "partial", "unsorted", "no error"];
        faults
            .into_iter()
            .filter(unnoticed)
            .map(|fault| format!("the checker missed a corrupted trace: {fault}"))
            .collect()
    }
}
