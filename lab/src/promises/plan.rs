//! Decides before a run which watched span lies at which row.

use crate::promises::scenario::{Input, Scenario};
use fastrand::Rng;
use std::collections::{BTreeMap, btree_map::Entry};

pub const ERROR_RULE: &str = "code>=500";
const LINE_LIMIT: usize = 1 << 20;
const ERRORS: &[&[u8]] = &[
    b"error=1",
    b"error=true",
    b"a=b&error=1&c=d",
    b"x=|\xff\r&error=true",
    b"&&error=1&",
    b"error=1\r",
    b"code=500",
    b"code=2&code=0503",
];
pub const DECOYS: &[&[u8]] = &[
    b"",
    b"error=0",
    b"error=10",
    b"db.error=1",
    b"url=/x?error=1",
    b"error=1\r\r",
    b"x=|error=1",
    b"error=True",
    b"error=1|",
    b"error==1",
    b"code=499",
    b"code=+500",
    b"code=500x",
    b"code=99999999999999999999",
    b"k=\xff\x00\xfe",
];

#[derive(Clone)]
pub struct Span {
    pub stream: usize,
    pub row: u64,
    pub start: u64,
    pub id: u64,
    pub error: bool,
    /// What the output must show: the line, or for OTLP the span's ID.
    pub text: Vec<u8>,
}

pub struct Trace {
    pub id: String,
    /// In the promised order.
    pub spans: Vec<Span>,
}

impl Trace {
    pub fn has_error(&self) -> bool {
        self.errors().next().is_some()
    }

    pub fn errors(&self) -> impl Iterator<Item = &Span> {
        self.spans.iter().filter(|span| span.error)
    }
}

pub struct Plan {
    pub traces: Vec<Trace>,
    /// For each stream, the trace and the span at each row that is taken.
    pub rows: Vec<BTreeMap<u64, (usize, usize)>>,
}

struct Shape {
    first_row: u64,
    spread: u64,
    spans: usize,
    error: bool,
    line_bytes: usize,
}

impl Plan {
    /// One trace in 200 has an error, and one in 5 during a tenth of the run.
    pub fn new(scenario: &Scenario, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let mut plan = Plan { traces: Vec::new(), rows: vec![BTreeMap::new(); scenario.streams] };
        let rows = scenario.rows();
        let traces = scenario.rate * scenario.length_s / 12;
        let (steady, burst) = (traces / 200, traces / 50);
        for n in 0..2 * steady + burst {
            let first_row = match n {
                0..20 => 0,
                _ if n < 2 * steady => rng.u64(..rows),
                _ => rows / 2 + rng.u64(..rows / 10),
            };
            let spread =
                scenario.reach_rows * if scenario.breaks_reach && rng.u8(..8) == 0 { 5 } else { 1 };
            let error = n >= 2 * steady || n % 2 == 0;
            let line_bytes =
                if scenario.giants && n % 100 == 0 && n < 1_000 { LINE_LIMIT } else { 0 };
            plan.add(
                scenario,
                &mut rng,
                Shape { first_row, spread, spans: 1 + n as usize % 23, error, line_bytes },
            );
        }
        if scenario.giants {
            let spread = scenario.reach_rows;
            plan.add(
                scenario,
                &mut rng,
                Shape {
                    first_row: rows / 4,
                    spread,
                    spans: 30_000,
                    error: true,
                    line_bytes: 4_000,
                },
            );
        }
        plan
    }

    /// Neighbouring traces get IDs that differ only in leading zeros, or only in one half.
    fn next_id(&self, input: Input) -> String {
        let (n, kind) = (self.traces.len() / 4 + 1, self.traces.len() % 4);
        match (kind, input) {
            (0, Input::Lines) => format!("{n:x}"),
            (1, Input::Lines) => format!("0{n:x}"),
            (0 | 1, _) => format!("{:016x}{n:016x}", kind + 1),
            (2, _) => format!("{n:032x}"),
            _ => format!("{n:016x}{:016x}", 0),
        }
    }

    fn add(&mut self, scenario: &Scenario, rng: &mut Rng, shape: Shape) {
        let (id, index) = (self.next_id(scenario.input), self.traces.len());
        let last_row = (shape.first_row + shape.spread).min(scenario.rows() - 1);
        let error_at = rng.usize(..shape.spans.min(3));
        let mut spans: Vec<Span> = Vec::new();
        for n in 0..shape.spans {
            // The first two lie exactly a reach apart, and often hold the only error.
            let row = [shape.first_row, last_row]
                .get(n)
                .copied()
                .unwrap_or_else(|| rng.u64(shape.first_row..=last_row));
            let stream = rng.usize(..scenario.streams);
            let Entry::Vacant(slot) = self.rows[stream].entry(row) else { continue };
            slot.insert((index, 0));
            let error = shape.error && (n == error_at || rng.u8(..12) == 0);
            let mut span = Span {
                stream,
                row,
                start: start(scenario.input, rng),
                id: rng.u64(..) | 1 << 63,
                error,
                text: Vec::new(),
            };
            span.text = match scenario.input {
                Input::Lines => line(&id, &span, shape.line_bytes, rng),
                _ => format!("{:016x}", span.id).into_bytes(),
            };
            if let Some(twin) = spans
                .last()
                .filter(|_| scenario.input == Input::Lines && n > 2 && rng.u8(..20) == 0)
            {
                span = Span { stream, row, ..twin.clone() };
            }
            spans.push(span);
        }
        spans.sort_by_key(|span| (span.start, span.stream, span.row));
        for (n, span) in spans.iter().enumerate() {
            self.rows[span.stream].insert(span.row, (index, n));
        }
        self.traces.push(Trace { id, spans });
    }
}

fn start(input: Input, rng: &mut Rng) -> u64 {
    match (rng.u8(..8), input) {
        (0, Input::Lines) => u64::MAX - rng.u64(..2),
        (1, Input::Lines) => rng.u64(..12),
        (0..5, _) => 1_700_000_000_000_000 + rng.u64(..3),
        _ => 1_700_000_000_000_000 + rng.u64(..5_000_000),
    }
}

fn line(trace_id: &str, span: &Span, bytes: usize, rng: &mut Rng) -> Vec<u8> {
    let zeros = "0".repeat(if rng.u8(..6) == 0 { rng.usize(..30) } else { 0 });
    let mut text =
        format!("{trace_id}|{zeros}{}|{:x}|0|7|shop|error=1|h|", span.start, span.id).into_bytes();
    let choices = if span.error { ERRORS } else { DECOYS };
    let tags = choices[rng.usize(..choices.len())];
    if bytes > 0 {
        text.resize_with(bytes - tags.len() - 1, || rng.alphanumeric() as u8);
        text.push(b'&');
    }
    text.extend(tags);
    text
}

/// A line that nearly is an error span of the trace.
pub fn malformed(trace_id: &str, too_long: bool, rng: &mut Rng) -> Vec<u8> {
    if too_long {
        let mut text = format!("{trace_id}|1|a|0|1|s|n|h|error=1&").into_bytes();
        text.resize(LINE_LIMIT + 1, b'x');
        return text;
    }
    let text = match rng.u8(..8) {
        0 => format!("{trace_id}|1|a|0|1|s|n|error=1"),
        1 => format!("{trace_id}||a|0|1|s|n|h|error=1"),
        2 => format!("{trace_id}|18446744073709551616|a|0|1|s|n|h|error=1"),
        3 => format!("{trace_id}|+1|a|0|1|s|n|h|error=1"),
        4 => format!("A{trace_id}|1|a|0|1|s|n|h|error=1"),
        5 => format!("{trace_id:0>33}|1|a|0|1|s|n|h|error=1"),
        6 => "|1|a|0|1|s|n|h|error=1".to_owned(),
        _ => String::new(),
    };
    text.into_bytes()
}
