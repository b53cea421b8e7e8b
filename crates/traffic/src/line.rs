//! Writes one span as a line. Nothing is remembered from one span to the next.

use fastrand::Rng;

use crate::calls::Call;
use crate::random::{derive, pick, popular, scatter};
use crate::services::Services;
use crate::settings::Ids;
use crate::tags::{BURST_CAUSE, Blank, CAUSES, NEAR_MISSES, PASSED_ON, Tags};
use crate::tile::Trace;
use crate::world::World;

const NEAR_MISS_ONE_IN: u32 = 100;
/// The mean, as the tags happen to make it.
pub const LINE_BYTES: usize = 270;
pub const LONG_LINE_BYTES: usize = 10 * LINE_BYTES;
pub const FAT_LINE_BYTES: usize = 8_000;

/// Appends span number `span` of `trace`, which stands in `stream`, and a newline.
pub fn write(out: &mut Vec<u8>, world: &World, stream: usize, trace: &Trace, span: u32) {
    let line_start = out.len();
    let trace_seed = derive(world.settings.seed, trace.number);
    let span_id = |span: u32| derive(trace_seed, span.into());
    let mut line = Line { out, trace_seed, rng: Rng::with_seed(span_id(span)) };

    let call = &world.trees.calls(trace.tree)[span as usize];
    let outcome = Outcome::of(trace, span, call);
    let operation = world.services.operation(match outcome {
        Outcome::BurstCause => Services::burst_cause(),
        _ => call.operation,
    });
    let host = pick(&mut line.rng, world.services.hosts(operation));
    // The whole trace runs at a half to one and a half times the speed of its tree.
    let scaled = |time_us: u32| u64::from(time_us) * (512 + trace_seed % 1024) / 1024;
    let start_us =
        u64::from(world.settings.opening) * 1_000_000 + trace.start_us + scaled(call.start_us);

    line.trace_id(world, trace.number).text("|");
    line.number(start_us.saturating_add_signed(host.clock_skew_us)).text("|");
    line.hex(span_id(span)).text("|");
    match span {
        0 => line.text("0|"),
        _ => line.hex(span_id(call.parent)).text("|"),
    };
    line.number(scaled(call.duration_us)).text("|");
    line.text(&operation.names).text("|").text(&host.address).text("|");
    line.tags(&operation.tags, outcome);

    if line.rng.f64() < world.settings.fat_spans {
        line.fill_to(line_start + FAT_LINE_BYTES, &world.frames);
    } else if world.settings.long_lines_in == Some(stream) {
        line.fill_to(line_start + LONG_LINE_BYTES, &world.frames);
    }
    line.text("\n");
}

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Healthy,
    Cause,
    BurstCause,
    PassedOn,
}

impl Outcome {
    fn of(trace: &Trace, span: u32, call: &Call) -> Self {
        let Some(failure) = trace.failure else { return Self::Healthy };
        if span == failure.culprit {
            return if failure.in_burst { Self::BurstCause } else { Self::Cause };
        }
        let calls_culprit = (span..call.subtree_end).contains(&failure.culprit);
        if calls_culprit && call.depth >= failure.depth_min {
            Self::PassedOn
        } else {
            Self::Healthy
        }
    }
}

struct Line<'a> {
    out: &'a mut Vec<u8>,
    trace_seed: u64,
    rng: Rng,
}

impl Line<'_> {
    fn text(&mut self, text: &str) -> &mut Self {
        self.out.extend_from_slice(text.as_bytes());
        self
    }

    fn number(&mut self, number: u64) -> &mut Self {
        self.text(itoa::Buffer::new().format(number))
    }

    fn hex(&mut self, number: u64) -> &mut Self {
        let digit = |place: usize| b"0123456789abcdef"[(number >> (60 - 4 * place)) as usize & 15];
        self.out.extend_from_slice(&std::array::from_fn::<u8, 16, _>(digit));
        self
    }

    fn trace_id(&mut self, world: &World, number: u64) -> &mut Self {
        let common = derive(world.settings.seed, u64::MAX - 1);
        let (high, low) = match world.settings.ids {
            Ids::Random => (scatter(!self.trace_seed), scatter(number ^ common)),
            Ids::Sequential => (0, number + 1),
            Ids::Similar => (scatter(common), common ^ number.rotate_left(20)),
        };
        if world.settings.long_ids {
            self.hex(high);
        }
        self.hex(low)
    }

    fn tags(&mut self, tags: &Tags, outcome: Outcome) {
        let healthy = outcome == Outcome::Healthy;
        self.text(&tags.opening).text("&env=prod");
        self.text(if healthy { tags.status_healthy } else { tags.status_failed });
        // Libraries differ in where they put the error tag.
        let verdict_last = self.rng.bool();
        if !verdict_last {
            self.verdict(outcome);
        }
        for (text, blank) in &tags.rest {
            let value = match *blank {
                Blank::User => 10_000_000 + self.trace_seed % 90_000_000,
                Blank::Event => 40_000 + popular(&mut Rng::with_seed(self.trace_seed), 900) as u64,
                Blank::Below(bound) => self.rng.u32(..bound).into(),
            };
            self.text(text).number(value);
        }
        if verdict_last {
            self.verdict(outcome);
        }
    }

    fn verdict(&mut self, outcome: Outcome) {
        let message = match outcome {
            Outcome::Healthy => {
                if self.rng.u32(..NEAR_MISS_ONE_IN) == 0 {
                    let near_miss = pick(&mut self.rng, &NEAR_MISSES);
                    self.text(near_miss);
                }
                return;
            }
            Outcome::Cause => pick(&mut self.rng, &CAUSES),
            Outcome::BurstCause => BURST_CAUSE,
            Outcome::PassedOn => PASSED_ON,
        };
        let tag = pick(&mut self.rng, &["&error=1", "&error=1", "&error=true"]);
        self.text(message).text(tag);
    }

    /// Adds a tag that makes the output `end` bytes long.
    fn fill_to(&mut self, end: usize, frames: &str) {
        self.text("&code.stacktrace=");
        let bytes = end - self.out.len();
        let start = self.rng.u32(..(frames.len() - bytes) as u32) as usize;
        self.text(&frames[start..start + bytes]);
    }
}
