//! Writes the streams live, at the rate of the settings.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fastrand::Rng;

use crate::encoding::Encoding;
use crate::streams::{ROUND_PROGRESS_MAX, Streams};
use crate::timeline::Timeline;
use crate::writer::{Destination, Step};

/// The time between rounds, while the feed is on schedule.
const TICK: Duration = Duration::from_millis(10);
/// Well below the lines that one thread can write, so that a round takes only part of a tick.
const SPANS_PER_SECOND_PER_THREAD: u64 = 500_000;
/// A span takes about this many times as long to write as OTLP.
const OTLP_COST: u64 = 4;
/// What Kafka's producer adds to that, in the same unit.
const KAFKA_COST: u64 = 2;
/// The most bytes by which a write stops short of the end of its last line or record.
const WITHHELD_BYTES_MAX: usize = 120;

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
        let settings = &streams.settings;
        let cost = if settings.format == Encoding::Lines { 1 } else { OTLP_COST };
        let is_on_kafka = matches!(streams.writers[0].destination, Destination::Partition(_));
        let cost = cost + if is_on_kafka { KAFKA_COST } else { 0 };
        let wanted =
            settings.rate.saturating_mul(cost).div_ceil(SPANS_PER_SECOND_PER_THREAD) as usize;
        let threads = match streams.writers[0].destination {
            // These threads spend most of their time waiting for acknowledgements.
            Destination::Endpoint(_) => streams.writers.len(),
            _ => wanted.min(thread::available_parallelism()?.get()),
        };
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
        let controls = Arc::<Controls>::default();
        let feeder = Feeder {
            rng: Rng::with_seed(streams.settings.seed),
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

    /// The spans written so far, in all streams. In OTLP it includes those that wait for their
    /// export.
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
    /// Decides which writes are partial. It has no influence on the bytes of the streams.
    rng: Rng,
    /// For each writer, whether it was told to stall and has not caught up since. Such a writer
    /// does not count towards `lag_max`.
    behind_by_stall: Vec<bool>,
    lag_max: Duration,
}

impl Feeder {
    fn run(mut self) -> Result<Timeline> {
        while !self.streams.writers.iter().all(|writer| writer.has_ended) {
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
            history: writers.into_iter().map(|writer| (writer.stream, writer.history)).collect(),
            lag_max: self.lag_max,
        })
    }

    /// Writes what is due by `now`, up to the limit of a round. Returns whether that was all of it.
    fn round(&mut self, now: Instant) -> Result<bool> {
        let settings = &self.streams.settings;
        let (lines, final_progress) = (settings.lines_per_stream(), self.streams.final_progress());
        let due = final_progress.min(settings.position_at(now - self.start));
        let stalled_until = self.controls.stalled_until.lock().unwrap().clone();
        let is_stalled = |stream| stalled_until.get(&stream).is_some_and(|&until| now < until);

        let mut steps = Vec::new();
        let mut oldest_due = None;
        let mut caught_up = true;
        for (writer, is_behind_by_stall) in
            self.streams.writers.iter().zip(&mut self.behind_by_stall)
        {
            let (start, stalled) = (writer.progress, is_stalled(writer.stream));
            let end = if stalled { start } else { due.min(start + ROUND_PROGRESS_MAX) };
            if start < end && !*is_behind_by_stall {
                oldest_due = Some(start.min(oldest_due.unwrap_or(start)));
            }
            *is_behind_by_stall = stalled || (*is_behind_by_stall && end < due);
            caught_up &= stalled || end == due;
            let is_partial = self.rng.u32(..4) == 0;
            let withheld_bytes =
                if is_partial { self.rng.usize(1..=WITHHELD_BYTES_MAX) } else { 0 };
            steps.push(Step { progress: start..end, withheld_bytes });
        }
        let oldest_due = oldest_due.map(|position| self.start + settings.time_at(position + 1));

        self.streams.round(&steps)?;
        self.lag_max = self.lag_max.max(oldest_due.map_or(Duration::ZERO, |due| due.elapsed()));
        for writer in &mut self.streams.writers {
            if writer.progress == final_progress && !writer.has_ended && !is_stalled(writer.stream)
            {
                writer.end()?;
            }
        }
        let spans = self.streams.writers.iter().map(|writer| writer.progress.min(lines)).sum();
        self.controls.spans_written.store(spans, Relaxed);
        Ok(caught_up)
    }
}
