//! The streams: what they will hold, and when. They keep the producers' promise, and only just.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use etg_core::TraceId;
use etg_core::line::LINE_BYTES_MAX;
use etg_source::Extent;
use fastrand::Rng;

use crate::timed::Timing;
use crate::{chance, millis, pick};

const TICK_MILLIS: u64 = 100;
const NO_SPANS: [&str; 5] =
    ["", "", "error=1", "XYZ|1|s|p|1|a|b|h|error=1", "ab|-1|s|p|1|a|b|h|error=1"];
const ERROR_TAGS: [&str; 3] = ["error=1", "a=b&error=true", "error=1&c=|\r"];
const HEALTHY_TAGS: [&str; 4] = ["", "error=0", "db.error=1", "url=/x?error=1"];

/// Pairs of IDs with one fingerprint, which a filter cannot tell apart.
static TWINS: LazyLock<Vec<String>> = LazyLock::new(|| {
    let (mut seen, mut twins) = (BTreeMap::new(), Vec::new());
    for id in (0u64..).map(|number| format!("f{number:019x}")) {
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

/// What the producers do.
#[derive(Clone, Debug)]
pub struct World {
    /// The most that the positions of one trace's spans differ.
    pub reach: u64,
    pub(crate) streams: Vec<Script>,
    /// The lowest and the highest position of each trace.
    pub(crate) traces: BTreeMap<Vec<u8>, (u64, u64)>,
    /// Only where there is a reach in time or a lookback.
    pub(crate) timing: Option<Timing>,
}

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

/// The life of one stream.
#[derive(Clone, Debug)]
pub struct Script {
    pub bytes: Vec<u8>,
    /// The offset after each newline.
    line_ends: Vec<usize>,
    /// From when on it has how many bytes.
    growth: Vec<(Duration, usize)>,
    pub ends_at: Duration,
}

impl World {
    pub(crate) fn draw(rng: &mut Rng, shape: Shape) -> Self {
        let length = |rng: &mut Rng| match chance(rng, 25) {
            true => rng.usize(..=shape.lines),
            false => shape.lines,
        };
        let mut lines: Vec<_> = (0..shape.streams).map(|_| vec![None; length(rng)]).collect();
        let (streams, traces, timing) = Default::default();
        let mut world = Self { reach: shape.reach, streams, traces, timing };
        let failing_percent = pick(rng, &[2, 20, 20, 50, 100]);
        let mut overlong_at = shape.has_overlong_line.then(|| rng.usize(..shape.lines));
        for position in 0..shape.lines {
            for stream in 0..shape.streams {
                let Some(line @ None) = lines[stream].get_mut(position) else { continue };
                if overlong_at.take_if(|at| *at <= position).is_some() {
                    let padding = "x".repeat(LINE_BYTES_MAX + rng.usize(..LINE_BYTES_MAX));
                    *line = Some(format!("ab|1|s|p|1|a|b|h|error=1&{padding}"));
                } else if chance(rng, 8) {
                    *line = Some(pick(rng, &NO_SPANS).to_owned());
                } else {
                    let is_failing = chance(rng, failing_percent);
                    world.add_trace(rng, &mut lines, (stream, position), is_failing);
                }
            }
        }
        world.streams = lines.into_iter().map(|lines| Script::draw(rng, lines, shape)).collect();
        world
    }

    fn add_trace(
        &mut self,
        rng: &mut Rng,
        lines: &mut [Vec<Option<String>>],
        first: (usize, usize),
        is_failing: bool,
    ) {
        let id = self.new_id(rng);
        let (reach, lowest) = (self.reach as usize, first.1);
        let mut places = vec![first];
        for _ in 0..pick(rng, &[0, 1, 2, 4, 12]) {
            let distance = if rng.bool() { reach } else { rng.usize(..=reach) };
            let place = (rng.usize(..lines.len()), lowest + distance);
            if lines[place.0].get(place.1) == Some(&None) && !places.contains(&place) {
                places.push(place);
            }
        }
        let sure_error = rng.usize(..places.len());
        for (span, &(stream, position)) in places.iter().enumerate() {
            let is_error = is_failing && (span == sure_error || chance(rng, 25));
            let tags = pick(rng, if is_error { &ERROR_TAGS } else { &HEALTHY_TAGS });
            // Few values, so that ties in time and identical lines both happen.
            let (start, name) = (pick(rng, &["7", "007", "9", "10"]), rng.u8(..4));
            lines[stream][position] = Some(format!("{id}|{start}|{name}|p|1|a|b|h|{tags}"));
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

    /// When every stream holds a line at `position`, or has ended.
    pub(crate) fn passes(&self, position: u64) -> Duration {
        self.streams.iter().map(|stream| stream.passes(position)).max().unwrap_or_default()
    }

    /// When the last stream ends.
    pub fn ends_at(&self) -> Duration {
        self.passes(u64::MAX)
    }

    /// The size of all streams in the end.
    pub fn bytes(&self) -> u64 {
        self.streams.iter().map(|stream| stream.bytes.len() as u64).sum()
    }
}

impl Script {
    fn draw(rng: &mut Rng, lines: Vec<Option<String>>, shape: Shape) -> Self {
        let count = lines.len().max(1);
        let mut bytes: Vec<u8> =
            lines.into_iter().flatten().flat_map(|line| (line + "\n").into_bytes()).collect();
        if chance(rng, 30) {
            bytes.pop();
        }
        let line_ends: Vec<_> = memchr::memchr_iter(b'\n', &bytes).map(|at| at + 1).collect();
        let offset = |line: usize| line_ends.get(line).copied().unwrap_or(bytes.len());
        let (mut speed, mut written) = (shape.lines_per_second as f64, 0.0);
        if shape.is_erratic {
            speed *= pick(rng, &[0.5, 1.0, 1.0, 4.0]);
            written = pick(rng, &[0.0, 0.0, 0.5, 1.0]) * count as f64;
        }
        let (mut now, mut growth) = (Duration::ZERO, vec![(Duration::ZERO, 0)]);
        while growth[growth.len() - 1].1 < bytes.len() {
            // A write mostly stops in the middle of a line.
            let (from, to) = (offset(written as usize), offset(written as usize + 1));
            let size = if chance(rng, 30) { from } else { rng.usize(from..=to) };
            growth.push((now, size.max(growth[growth.len() - 1].1)));
            written += speed * TICK_MILLIS as f64 / 1000.0;
            let stalls = shape.is_erratic && chance(rng, 1);
            now += millis(if stalls { rng.u64(..15_000) } else { TICK_MILLIS });
        }
        let ends_at = now + millis(if shape.is_erratic { rng.u64(..2_000) } else { 0 });
        Self { bytes, line_ends, growth, ends_at }
    }

    /// A stream that each line enters at its time, and that ends with the last or at `ends_at`.
    pub fn of_lines(rng: &mut Rng, lines: Vec<(Duration, String)>, ends_at: Duration) -> Self {
        let (bytes, line_ends) = Default::default();
        let mut script = Self { bytes, line_ends, growth: vec![(Duration::ZERO, 0)], ends_at };
        for (at, line) in lines {
            // The write before may have stopped in the middle of this line.
            script.growth.last_mut().expect("it starts with one").1 += rng.usize(..=line.len());
            script.bytes.extend((line + "\n").into_bytes());
            script.line_ends.push(script.bytes.len());
            script.growth.push((at, script.bytes.len()));
            script.ends_at = script.ends_at.max(at);
        }
        script
    }

    pub fn extent(&self, now: Duration) -> Extent {
        let writes = self.growth.partition_point(|&(at, _)| at <= now);
        Extent { bytes: self.growth[writes - 1].1 as u64, has_ended: now >= self.ends_at }
    }

    fn passes(&self, position: u64) -> Duration {
        let Some(&end) = self.line_ends.get(position as usize) else { return self.ends_at };
        self.growth[self.growth.partition_point(|&(_, size)| size < end)].0
    }
}
