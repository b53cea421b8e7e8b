//! A second level for a cache: values that leave the memory are written to a [ring](RingFile) by other threads.
//!
//! Each value can also be made again from its source. So the file is used only while it is the quicker way, and nothing but a
//! reader of that very value ever waits for the disk.
//!
//! # Invariants
//!
//! 1. **The values that wait to be written have a budget.** Beyond it a value is not taken.
//! 2. **A disk that fails or is slow is left alone** for [`REST`], and the file is closed. Each read or write may take
//!    [`IO_TIME_MAX`], and the disk is slow once they have together taken [`DELAY_MAX`] more than that.
//! 3. **An unused file is closed** after [`UNUSED_FOR`].

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, timeout};

use crate::ring_file::{RingFile, RingPlace};

/// Making a megabyte of values again takes about this long.
const IO_TIME_MAX: Duration = Duration::from_millis(20);
const DELAY_MAX: Duration = Duration::from_secs(1);
const REST: Duration = Duration::from_secs(60);
pub const UNUSED_FOR: Duration = Duration::from_secs(60);
/// So many threads keep up with a collector that opens records as fast as it can.
const WRITERS_MAX: usize = 2;
/// Each takes memory for a few copies of its value.
const READERS_MAX: usize = 4;

/// Work that waits for a disk.
pub type Job = Box<dyn FnOnce() + Send>;
/// Has a job run, now or later.
pub type Spawn = fn(Job);

/// Runs `job` on a thread that may block.
pub fn spawn_blocking(job: Job) {
    drop(tokio::task::spawn_blocking(job));
}

/// Runs `job` at once. A simulation needs that, to repeat itself.
pub fn run_at_once(job: Job) {
    job();
}

/// A value that can be kept in a file of the same process.
pub trait Spill: Clone + Send + 'static {
    /// The memory that it holds.
    fn heap_bytes(&self) -> usize;
    /// Its bytes for the file.
    fn encode(&self) -> Vec<u8>;
    /// The value that has these `bytes`.
    fn decode(bytes: Vec<u8>) -> Option<Self>;
}

/// A value that the file has taken.
#[derive(Clone, Debug)]
pub struct Spilled<T>(Arc<Mutex<Location<T>>>);

#[derive(Clone, Debug)]
enum Location<T> {
    Queued(T),
    Written(RingPlace),
    Lost,
}

/// The file. Its clones share it.
#[derive(Clone, Debug)]
pub struct SpillFile<T> {
    ring: Arc<RingFile>,
    queued_bytes_max: usize,
    spawn: Spawn,
    readers: Arc<Semaphore>,
    state: Arc<Mutex<State<T>>>,
}

#[derive(Debug)]
struct State<T> {
    /// The values that no writer has begun with, each with the time at which it came.
    queue: VecDeque<(Instant, Spilled<T>, T)>,
    /// The memory of those, and of the ones that are being written.
    queued_bytes: usize,
    writers: usize,
    /// By how much the recent reads and writes have exceeded their time.
    delay: Duration,
    rests_until: Option<Instant>,
    /// Set while there may be a file.
    used_at: Option<Instant>,
    /// What all written values have taken in memory, and in the file.
    written_bytes: (u64, u64),
}

impl<T: Spill> SpillFile<T> {
    /// A file of `file_bytes`, for which values of up to `queued_bytes_max` may wait.
    pub fn new(file_bytes: u64, queued_bytes_max: usize, spawn: Spawn) -> Self {
        let (queue, queued_bytes, writers, delay, rests_until, used_at) = Default::default();
        // Until there are enough to tell, values are taken to shrink to half.
        let written_bytes = (2 << 20, 1 << 20);
        let state =
            State { queue, queued_bytes, writers, delay, rests_until, used_at, written_bytes };
        let (ring, state) = (Arc::new(RingFile::new(file_bytes)), Arc::new(Mutex::new(state)));
        Self {
            ring,
            queued_bytes_max,
            spawn,
            readers: Arc::new(Semaphore::new(READERS_MAX)),
            state,
        }
    }

    /// How much the values that fit the file would take in memory. It is 0 while the disk is left alone.
    pub fn capacity_bytes(&self) -> u64 {
        let (in_memory, in_file) = self.state.lock().unwrap().written_bytes;
        let bytes = self.ring.bytes_max() as f64 * in_memory as f64 / in_file as f64;
        if self.is_usable() { bytes as u64 } else { 0 }
    }

    /// Takes `value`, unless too many are waiting or the disk is left alone.
    pub fn put(&self, value: T) -> Option<Spilled<T>> {
        let (is_usable, bytes) = (self.is_usable(), value.heap_bytes());
        let mut state = self.state.lock().unwrap();
        if !is_usable || state.queued_bytes + bytes > self.queued_bytes_max {
            return None;
        }
        let spilled = Spilled(Arc::new(Mutex::new(Location::Queued(value.clone()))));
        state.queue.push_back((Instant::now(), spilled.clone(), value));
        (state.queued_bytes, state.used_at) = (state.queued_bytes + bytes, Some(Instant::now()));
        let needs_writer = state.writers < WRITERS_MAX.min(state.queue.len());
        state.writers += usize::from(needs_writer);
        drop(state);
        if needs_writer {
            let file = self.clone();
            (self.spawn)(Box::new(move || while file.write_next() {}));
        }
        Some(spilled)
    }

    /// Whether [`Self::get`] is likely to have the value.
    pub fn has(&self, spilled: &Spilled<T>) -> bool {
        match *spilled.0.lock().unwrap() {
            Location::Queued(_) => true,
            Location::Written(place) => self.ring.keeps(place, 0),
            Location::Lost => false,
        }
    }

    /// The value, unless it has been overwritten or does not come soon.
    pub async fn get(&self, spilled: &Spilled<T>) -> Option<T> {
        let _turn = self.readers.acquire().await;
        let location = spilled.0.lock().unwrap().clone();
        let place = match location {
            Location::Queued(value) => return Some(value),
            Location::Written(place) if self.is_usable() => place,
            Location::Written(_) | Location::Lost => return None,
        };
        self.state.lock().unwrap().used_at = Some(Instant::now());
        let (file, (sender, value)) = (self.clone(), oneshot::channel());
        (self.spawn)(Box::new(move || {
            _ = sender.send(file.timed(|| file.ring.read(place)).flatten().and_then(T::decode));
        }));
        let value = timeout(DELAY_MAX, value).await;
        value.inspect_err(|_| self.rest(None)).ok()?.ok()?
    }

    /// Whether the disk is in use. This also notices a write that hangs, and a file that is no longer needed.
    fn is_usable(&self) -> bool {
        let mut state = self.state.lock().unwrap();
        let is_resting = state.is_resting();
        let hangs = state.queue.front().is_some_and(|it| it.0.elapsed() > DELAY_MAX);
        let is_unused = state.used_at.take_if(|it| it.elapsed() > UNUSED_FOR).is_some();
        drop(state);
        if hangs {
            self.rest(None);
        } else if is_unused {
            self.close();
        }
        !is_resting && !hangs
    }

    /// Writes the value that has waited longest. If there is none, this writer ends, and returns false.
    fn write_next(&self) -> bool {
        let mut state = self.state.lock().unwrap();
        let Some((_, spilled, value)) = state.queue.pop_front() else {
            state.writers -= 1;
            return false;
        };
        drop(state);
        let (encoded, bytes) = (value.encode(), value.heap_bytes());
        let taken_bytes = encoded.len() as u64;
        let fits = taken_bytes <= self.ring.bytes_max();
        let place = fits.then(|| self.timed(|| self.ring.write(&encoded, taken_bytes))).flatten();
        *spilled.0.lock().unwrap() = place.map_or(Location::Lost, Location::Written);
        let mut state = self.state.lock().unwrap();
        state.queued_bytes -= bytes;
        state.written_bytes.0 += bytes as u64;
        state.written_bytes.1 += taken_bytes;
        // The rest may have begun while this value was encoded, and its write has then made a new file.
        let is_resting = state.is_resting();
        drop(state);
        if is_resting {
            self.ring.close();
        }
        true
    }

    /// Does `io`, and leaves the disk alone if that fails or shows that it is slow.
    fn timed<R>(&self, io: impl FnOnce() -> io::Result<R>) -> Option<R> {
        let began = Instant::now();
        let result = io().inspect_err(|error| self.rest(Some(error))).ok()?;
        self.note_io(began.elapsed());
        Some(result)
    }

    fn note_io(&self, took: Duration) {
        let mut state = self.state.lock().unwrap();
        state.delay = (state.delay + took).saturating_sub(IO_TIME_MAX);
        let is_slow = state.delay > DELAY_MAX;
        drop(state);
        if is_slow {
            self.rest(None);
        }
    }

    /// Leaves the disk alone for a while. It has failed with `error`, or else is slow.
    fn rest(&self, error: Option<&io::Error>) {
        let mut state = self.state.lock().unwrap();
        for (_, spilled, value) in std::mem::take(&mut state.queue) {
            *spilled.0.lock().unwrap() = Location::Lost;
            state.queued_bytes -= value.heap_bytes();
        }
        state.delay = Duration::ZERO;
        if state.is_resting() {
            return;
        }
        state.rests_until = Some(Instant::now() + REST);
        drop(state);
        const EFFECT: &str = "so catching up will take longer; check TMPDIR";
        match error {
            Some(error) => tracing::warn!("cannot cache in a temporary file, {EFFECT}: {error}"),
            None => tracing::info!("a temporary file is too slow for a cache, {EFFECT}"),
        }
        self.close();
    }

    fn close(&self) {
        let ring = self.ring.clone();
        (self.spawn)(Box::new(move || ring.close()));
    }
}

impl<T> State<T> {
    fn is_resting(&self) -> bool {
        self.rests_until.is_some_and(|it| Instant::now() < it)
    }
}

#[cfg(test)]
mod tests;
