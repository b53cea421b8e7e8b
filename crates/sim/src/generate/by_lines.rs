//! Producers that promise a reach in lines. They keep it, and often with no line to spare.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use etg_core::Bounds;
use etg_span::line::LINE_BYTES_MAX;
use etg_span::{Format, TraceId};
use fastrand::Rng;

use crate::random::{chance, millis, pick};
use crate::world::{Lines, Stream, World};

const TICK_MILLIS: u64 = 100;
const NO_SPANS: [&str; 5] =
    ["", "", "error=1", "XYZ|1|s|p|1|a|b|h|error=1", "ab|-1|s|p|1|a|b|h|error=1"];
const ERROR_TAGS: [&str; 3] = ["error=1", "a=b&error=true", "error=1&c=|\r"];
const HEALTHY_TAGS: [&str; 4] = ["", "error=0", "db.error=1", "url=/x?error=1"];

/// Pairs of IDs with one fingerprint, which a filter cannot tell apart.
static TWINS: LazyLock<Vec<String>> = LazyLock::new(|| {
    let (mut seen, mut twins) = (BTreeMap::new(), Vec::new());
    for id in (0u64..).map(|number| format!("f{number:031x}")) {
        let fingerprint = TraceId::parse(id.as_bytes()).expect("it is hex").fingerprint();
        if let Some(twin) = seen.insert(fingerprint, id.clone()) {
            twins.extend([twin, id]);
        }
        if twins.len() == 4 {
            break;
        }
    }
    twins
});

/// What kind of world to draw.
#[derive(Clone, Copy)]
pub struct Shape {
    pub streams: usize,
    pub reach: u64,
    pub lines: usize,
    pub lines_per_second: u64,
    /// Streams have a backlog at the start, stall, and differ in speed.
    pub is_erratic: bool,
    pub has_overlong_line: bool,
}

/// The streams while they are being filled. A position without lines is still free.
struct Draft {
    records: Vec<Vec<Lines>>,
    spans_per_record_max: usize,
    reach: usize,
    traces: BTreeMap<Vec<u8>, (u64, u64)>,
}

pub fn draw(rng: &mut Rng, shape: Shape, format: Format) -> World {
    let length = |rng: &mut Rng| match chance(rng, 25) {
        true => rng.usize(..=shape.lines),
        false => shape.lines,
    };
    let mut draft = Draft {
        records: (0..shape.streams).map(|_| vec![Lines::new(); length(rng)]).collect(),
        spans_per_record_max: if format == Format::Lines { 1 } else { pick(rng, &[1, 3, 8]) },
        reach: shape.reach as usize,
        traces: BTreeMap::new(),
    };
    let failing_percent = pick(rng, &[2, 20, 20, 50, 100]);
    let has_overlong_line = shape.has_overlong_line && format == Format::Lines;
    let mut overlong_at = has_overlong_line.then(|| rng.usize(..shape.lines));
    for position in 0..shape.lines {
        for stream in 0..shape.streams {
            let record = draft.records[stream].get_mut(position);
            let Some(record) = record.filter(|record| record.is_empty()) else { continue };
            if overlong_at.take_if(|at| *at <= position).is_some() {
                let padding = "x".repeat(LINE_BYTES_MAX + rng.usize(..LINE_BYTES_MAX));
                record.push(format!("ab|1|s|p|1|a|b|h|error=1&{padding}"));
            } else if chance(rng, 8) {
                record.push(pick(rng, &NO_SPANS).to_owned());
            } else {
                let is_failing = chance(rng, failing_percent);
                draft.add_trace(rng, (stream, position), is_failing);
            }
        }
    }
    let Draft { records, traces, .. } = draft;
    let streams = records.into_iter().map(|records| schedule(rng, format, records, shape));
    let bounds = Bounds::lines(shape.reach);
    World { bounds, format, streams: streams.collect(), traces, timing: None, sdk_traffic: None }
}

impl Draft {
    fn add_trace(&mut self, rng: &mut Rng, first: (usize, usize), is_failing: bool) {
        let (id, lowest, mut places) = (self.new_id(rng), first.1, vec![first]);
        for _ in 0..pick(rng, &[0, 1, 2, 4, 12]) {
            let distance = if rng.bool() { self.reach } else { rng.usize(..=self.reach) };
            let place = (rng.usize(..self.records.len()), lowest + distance);
            let taken = places.iter().filter(|&&other| other == place).count();
            let record = self.records[place.0].get(place.1);
            if record.is_some_and(|record| record.len() + taken < self.spans_per_record_max) {
                places.push(place);
            }
        }
        let sure_error = rng.usize(..places.len());
        for (span, &(stream, position)) in places.iter().enumerate() {
            let is_error = is_failing && (span == sure_error || chance(rng, 25));
            let tags = pick(rng, if is_error { &ERROR_TAGS } else { &HEALTHY_TAGS });
            // Few values, so that ties in time and identical lines both happen.
            let (start, name) = (pick(rng, &["7", "007", "9", "10"]), rng.u8(..4));
            self.records[stream][position].push(format!("{id}|{start}|{name}|p|1|a|b|h|{tags}"));
        }
        let highest = places.iter().map(|place| place.1).max().unwrap_or(lowest);
        self.traces.insert(id.into(), (lowest as u64, highest as u64));
    }

    fn new_id(&self, rng: &mut Rng) -> String {
        loop {
            let id = match TWINS.get(self.traces.len()) {
                Some(twin) => twin.clone(),
                None => (0..pick(rng, &[1, 2, 3, 16, 32])).map(|_| rng.digit(16)).collect(),
            };
            if !self.traces.contains_key(id.as_bytes()) {
                return id;
            }
        }
    }
}

/// Decides when the `records` of one stream are written.
fn schedule(rng: &mut Rng, format: Format, records: Vec<Lines>, shape: Shape) -> Stream {
    let count = records.len().max(1);
    let mut stream = Stream::unscheduled(format, records);
    let Stream { bytes, record_ends, growth, .. } = &mut stream;
    if format == Format::Lines && chance(rng, 30) {
        // The last line lacks its newline.
        bytes.pop();
        record_ends.pop();
    }
    let offset = |line: usize| record_ends.get(line).copied().unwrap_or(bytes.len());
    let (mut speed, mut written) = (shape.lines_per_second as f64, 0.0);
    if shape.is_erratic {
        speed *= pick(rng, &[0.5, 1.0, 1.0, 4.0]);
        written = pick(rng, &[0.0, 0.0, 0.5, 1.0]) * count as f64;
    }
    let mut now = Duration::ZERO;
    while growth[growth.len() - 1].1 < bytes.len() {
        // A write mostly stops in the middle of a line.
        let (from, to) = (offset(written as usize), offset(written as usize + 1));
        let size = if chance(rng, 30) { from } else { rng.usize(from..=to) };
        growth.push((now, size.max(growth[growth.len() - 1].1)));
        written += speed * TICK_MILLIS as f64 / 1000.0;
        let stalls = shape.is_erratic && chance(rng, 1);
        now += millis(if stalls { rng.u64(..15_000) } else { TICK_MILLIS });
    }
    stream.ends_at = now + millis(if shape.is_erratic { rng.u64(..2_000) } else { 0 });
    stream
}

/// Makes one stream fall silent for several seconds, at some time in its life.
pub fn stall(rng: &mut Rng, world: &mut World) {
    let stream = rng.usize(..world.streams.len());
    let stream = &mut world.streams[stream];
    let (from, lasts) = (stream.ends_at.mul_f64(rng.f64()), millis(rng.u64(3_000..12_000)));
    stream.growth.iter_mut().filter(|(at, _)| *at > from).for_each(|(at, _)| *at += lasts);
    stream.ends_at += lasts;
}
