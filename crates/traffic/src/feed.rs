//! Writes the streams live, at the rate of the settings.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;

use crate::Encoding;
use crate::streams::{ROUND_LINES_MAX, Step, Streams};
use crate::timeline::Timeline;

const TICK: Duration = Duration::from_millis(10);
/// A fraction of what a thread can write, so that a round takes a fraction of a tick.
const SPANS_PER_SECOND_PER_THREAD: u64 = 500_000;
/// A span takes about this many times as long to write as OTLP.
const OTLP_COST: u64 = 4;
/// Fewer than the shortest line has.
const HELD_BYTES_MAX: usize = 120;

/// A live feed in the background. Dropping it stops it, and leaves the streams without an end.
pub struct Feed {
    controls: Arc<Controls>,
    thread: Option<JoinHandle<Result<Timeline>>>,
}

#[derive(Default)]
struct Controls {
    stopped: AtomicBool,
    spans_written: AtomicU64,
    stalled_until: Mutex<HashMap<usize, Instant>>,
}

impl Feed {
    /// Feeds `streams` with position 0 due at `start`. If that has passed, the feed catches up.
    pub fn start(streams: Streams, start: Instant) -> Result<Self> {
        ensure!(!streams.writers.is_empty(), "there is no stream to feed");
        let settings = &streams.world.settings;
        let cost = if settings.format == Encoding::Lines { 1 } else { OTLP_COST };
        let cost = cost + 2 * u64::from(streams.writers[0].partition.is_some());
        let wanted =
            settings.rate.saturating_mul(cost).div_ceil(SPANS_PER_SECOND_PER_THREAD) as usize;
        let threads = wanted.min(thread::available_parallelism()?.get());
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
        let controls = Arc::<Controls>::default();
        let feeder = Feeder {
            rng: Rng::with_seed(streams.world.settings.seed),
            behind_by_stall: vec![false; streams.writers.len()],
            lag_max: Duration::ZERO,
            controls: Arc::clone(&controls),
            streams,
            start,
        };
        let thread = thread::spawn(move || pool.install(|| feeder.run()));
        Ok(Self { controls, thread: Some(thread) })
    }

    /// Keeps `stream` silent for `length` while the others run on. Then it catches up.
    pub fn stall(&self, stream: usize, length: Duration) {
        self.controls.stalled_until.lock().unwrap().insert(stream, Instant::now() + length);
    }

    /// The spans written so far, in all streams.
    pub fn spans_written(&self) -> u64 {
        self.controls.spans_written.load(Relaxed)
    }

    /// Whether [`Feed::finish`] would return at once.
    pub fn is_finished(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }

    /// Waits until every stream has ended.
    pub fn finish(mut self) -> Result<Timeline> {
        let thread = self.thread.take().expect("only finishing or dropping takes the thread");
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        self.controls.stopped.store(true, Relaxed);
        if let Some(thread) = self.thread.take() {
            // Nobody wants the result, but the caller may be about to delete the files.
            let _ = thread.join();
        }
    }
}

struct Feeder {
    streams: Streams,
    controls: Arc<Controls>,
    start: Instant,
    /// Decides where writes end, never what the bytes are.
    rng: Rng,
    /// For each writer: it was told to stall and has not caught up since.
    behind_by_stall: Vec<bool>,
    lag_max: Duration,
}

impl Feeder {
    fn run(mut self) -> Result<Timeline> {
        while !self.streams.writers.iter().all(|writer| writer.ended) {
            ensure!(!self.controls.stopped.load(Relaxed), "the feed was stopped");
            let now = Instant::now();
            let caught_up = now < self.start || self.round(now)?;
            if caught_up {
                thread::sleep(TICK.saturating_sub(now.elapsed()));
            }
        }
        let writers = self.streams.writers;
        Ok(Timeline {
            bytes: writers.iter().map(|writer| writer.written_bytes).sum(),
            marks: writers.into_iter().map(|writer| (writer.stream, writer.marks)).collect(),
            lag_max: self.lag_max,
        })
    }

    /// Writes what is due, and says whether one round was enough for that.
    fn round(&mut self, now: Instant) -> Result<bool> {
        let settings = &self.streams.world.settings;
        let lines = settings.lines_per_stream();
        let due = lines.min(settings.position_at(now - self.start));
        let stalled_until = self.controls.stalled_until.lock().unwrap().clone();
        let is_stalled = |stream| stalled_until.get(&stream).is_some_and(|&until| now < until);

        let mut steps = Vec::new();
        let mut oldest_due = None;
        let mut caught_up = true;
        for (writer, excused) in self.streams.writers.iter().zip(&mut self.behind_by_stall) {
            let (start, stalled) = (writer.position, is_stalled(writer.stream));
            let end = if stalled { start } else { due.min(start + ROUND_LINES_MAX) };
            if start < end && !*excused {
                oldest_due = Some(start.min(oldest_due.unwrap_or(start)));
            }
            *excused = stalled || (*excused && end < due);
            caught_up &= stalled || end == due;
            let torn = self.rng.u32(..4) == 0;
            let held_bytes = if torn { self.rng.usize(1..=HELD_BYTES_MAX) } else { 0 };
            steps.push(Step { positions: start..end, held_bytes });
        }
        let oldest_due = oldest_due.map(|position| self.start + settings.time_at(position + 1));

        self.streams.round(&steps)?;
        self.lag_max = self.lag_max.max(oldest_due.map_or(Duration::ZERO, |due| due.elapsed()));
        for writer in &mut self.streams.writers {
            if writer.position == lines && !writer.ended && !is_stalled(writer.stream) {
                writer.end()?;
            }
        }
        let spans = self.streams.writers.iter().map(|writer| writer.position).sum();
        self.controls.spans_written.store(spans, Relaxed);
        Ok(caught_up)
    }
}
