//! Merges small segments into larger ones, and saves those that are only in memory.
//!
//! A query reads every segment, and a merge rewrites every byte. So adjacent segments are merged only if the result is
//! [`GROWTH_MIN`] times the largest of them. A byte is then rewritten about four times, and a few dozen segments are unfinished.
//! In an incident segments come so quickly that it pays to [wait](PATIENCE) for more, and a byte is rewritten only twice.

use std::io::BufWriter;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;

use super::schema::Limits;
use super::state::{Index, State};
use super::storage::merge::{link_of, merge};
use super::storage::segment::{Body, Segment};
use super::storage::table::TableWriter;
use super::storage::tournament::PLAYERS_MAX;

const GROWTH_MIN: u64 = 7;
const INPUTS_MIN: usize = 8;
const INPUTS_MAX: usize = 64;
/// A merge waits until it has so many inputs, or the first of them is this old.
const INPUTS_AWAITED: usize = 40;
const PATIENCE: Duration = Duration::from_secs(30);
/// Up to this size, a merge costs less than reading its inputs one by one.
const TINY_BYTES: u64 = 128 << 10;
/// A merge of segments in memory stays there up to this size.
const IN_MEMORY_BYTES_MAX: u64 = 1 << 20;
/// What is only in memory is saved after this long. A restart reads that much of the output again.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// The writer waits while more segments than this are unfinished.
const UNFINISHED_MAX: usize = 192;
const WAIT_MAX: Duration = Duration::from_millis(250);

struct Job {
    inputs: Vec<Arc<Segment>>,
    is_finished: bool,
    is_saved: bool,
    /// Its first input has begun to expire. Expired rows are subtracted from the counts, so it must not remove them from those too.
    keeps_all_rows: bool,
}

fn bytes_of(segments: &[Arc<Segment>]) -> u64 {
    segments.iter().map(|it| it.bytes).sum()
}

impl State {
    /// Once a segment has expired rows it is left as it is, so that it soon expires as a whole.
    fn is_mergeable(&self, segment: &Segment) -> bool {
        !segment.head.link.is_finished && segment.head.first_window >= self.snapshot.low_watermark
    }

    fn mergeable(&self) -> &[Arc<Segment>] {
        let all = &self.snapshot.segments;
        &all[all.iter().rposition(|it| !self.is_mergeable(it)).map_or(0, |it| it + 1)..]
    }

    fn memory_bytes(&self) -> usize {
        self.mergeable().iter().filter(|it| it.is_in_memory()).map(|it| it.bytes as usize).sum()
    }

    fn next_job(&self, limits: Limits, saves_all: bool) -> Option<Job> {
        let is_busy = |it: &Arc<Segment>| self.merging.contains_key(&it.number);
        let runs = || self.mergeable().split(is_busy);
        let job = |inputs: &[Arc<Segment>], is_finished, is_saved| Job {
            inputs: inputs.into(),
            is_finished,
            is_saved,
            keeps_all_rows: !self.is_mergeable(&inputs[0]),
        };
        let is_due = saves_all || self.memory_bytes() > limits.cache_bytes / 4;
        // One that has begun to expire is saved too, as no segment behind it could be shared otherwise.
        let mut unsaved = self.snapshot.segments.split(|it| is_busy(it) || !it.is_in_memory());
        if let Some(run) = unsaved.find(|run| {
            run.first().is_some_and(|it| is_due || it.made_at.elapsed() > SAVE_INTERVAL)
        }) {
            let run = run.split_at(run.len().min(INPUTS_MAX)).0;
            return Some(job(self.finishing(run, limits).unwrap_or(run), false, true));
        }
        // Segments are finished from the oldest on, so that no small one is stranded between two that are.
        let is_taken = |it: &&Arc<Segment>| self.merging.get(&it.number) == Some(&true);
        let rest = &self.mergeable()[self.mergeable().iter().take_while(is_taken).count()..];
        if let Some(inputs) = self.finishing(rest.split(is_busy).next()?, limits) {
            return Some(job(inputs, true, true));
        }
        let growth_min = if self.mergeable().len() > UNFINISHED_MAX / 2 && self.merging.is_empty() {
            1
        } else {
            GROWTH_MIN
        };
        let starts = runs().flat_map(|run| (0..run.len()).map(move |start| &run[start..]));
        let inputs = starts
            .filter_map(|run| worth_merging(self.finishing(run, limits).unwrap_or(run), growth_min))
            .next()?;
        let is_saved =
            bytes_of(inputs) > IN_MEMORY_BYTES_MAX || inputs.iter().any(|it| !it.is_in_memory());
        Some(job(inputs, false, is_saved))
    }

    /// The first segments of `run` that make a finished one, if it has enough.
    fn finishing<'a>(&self, run: &'a [Arc<Segment>], limits: Limits) -> Option<&'a [Arc<Segment>]> {
        // The oldest segment takes room until all of it has expired, so it must be a small share of the whole.
        let share = || (bytes_of(&self.snapshot.segments) / 4).max(IN_MEMORY_BYTES_MAX);
        let bytes_min = limits
            .segment_bytes
            .min(self.snapshot.progress.dropped_until.map_or(u64::MAX, |_| share()));
        let mut bytes = 0;
        let last = run.iter().take(PLAYERS_MAX).position(|it| {
            bytes += it.bytes;
            bytes >= bytes_min || it.head.rows().end - run[0].head.first_row >= limits.segment_rows
        })?;
        Some(&run[..=last])
    }
}

/// The longest beginning of `run` that is worth a merge.
fn worth_merging(run: &[Arc<Segment>], growth_min: u64) -> Option<&[Arc<Segment>]> {
    let (mut bytes, mut largest, mut best) = (0, 0, None);
    let is_due = growth_min < GROWTH_MIN || run.first()?.made_at.elapsed() > PATIENCE;
    for (count, segment) in (1..=INPUTS_MAX).zip(run) {
        (bytes, largest) = (bytes + segment.bytes, segment.bytes.max(largest));
        let is_ripe = bytes >= growth_min * largest && (is_due || count >= INPUTS_AWAITED);
        if count >= INPUTS_MIN && (is_ripe || bytes <= TINY_BYTES) {
            best = Some(&run[..count]);
        }
    }
    best
}

impl Index {
    /// Does one merge, if one is due, and returns whether it did. With `saves_all`, nothing stays only in memory.
    pub fn compact(&self, saves_all: bool) -> Result<bool> {
        let mut state = self.state.lock().unwrap();
        let Some(job) = state.next_job(self.common.limits, saves_all) else { return Ok(false) };
        state.merging.extend(job.inputs.iter().map(|it| (it.number, job.is_finished)));
        drop(state);
        let merged = self.merged(&job);
        let mut state = self.state.lock().unwrap();
        job.inputs.iter().for_each(|it| _ = state.merging.remove(&it.number));
        let merged = Arc::new(merged?);
        let first = state.snapshot.segments.iter().position(|it| Arc::ptr_eq(it, &job.inputs[0]));
        let is_wanted = job.keeps_all_rows || state.is_mergeable(&job.inputs[0]);
        let unneeded = match first.filter(|_| is_wanted) {
            Some(first) => {
                let segments = &mut Arc::make_mut(&mut state.snapshot).segments;
                Vec::from_iter(segments.splice(first..first + job.inputs.len(), [merged]))
            }
            None => vec![merged],
        };
        drop(state);
        self.changed.notify_all();
        self.retire(&unneeded);
        Ok(true)
    }

    /// Saves what is only in memory now.
    pub fn save(&self) -> Result<()> {
        let end = self.snapshot().end;
        let is_unsaved = |it: &Arc<Segment>| it.is_in_memory() && it.head.link.from < end;
        while self.state.lock().unwrap().snapshot.segments.iter().any(is_unsaved) {
            if !self.compact(true)? {
                self.await_change();
            }
        }
        self.sampled.as_ref().map_or(Ok(()), |it| it.save())
    }

    fn merged(
        &self,
        Job { inputs, is_finished, is_saved, keeps_all_rows }: &Job,
    ) -> Result<Segment> {
        let link = link_of(inputs, *is_finished);
        let (head, bytes, body) = if *is_saved {
            let write = |file: &_| {
                let mut out = BufWriter::with_capacity(256 << 10, file);
                merge(inputs, link, *keeps_all_rows, TableWriter::new(&mut out, true))
            };
            let (file, head) = self.folder.write(link, bytes_of(inputs), write)?;
            (head, file.metadata()?.len(), Body::File(file.into()))
        } else {
            let mut bytes = Vec::new();
            let head = merge(inputs, link, *keeps_all_rows, TableWriter::new(&mut bytes, false))?;
            (head, bytes.len() as u64, Body::Memory(bytes.into()))
        };
        let mut segment = Segment::new(&self.snapshot().backend, head, body, bytes);
        segment.made_at = inputs[0].made_at;
        Ok(segment)
    }

    /// Waits a moment, or until the segments change.
    pub fn await_change(&self) {
        drop(self.changed.wait_timeout(self.state.lock().unwrap(), WAIT_MAX));
    }

    /// Whether merging keeps up. It waits a moment for that.
    pub fn has_room_for_segment(&self) -> bool {
        let is_behind = |state: &mut State| {
            state.memory_bytes() > self.common.limits.cache_bytes / 2
                || state.mergeable().len() > UNFINISHED_MAX
        };
        !self
            .changed
            .wait_timeout_while(self.state.lock().unwrap(), WAIT_MAX, is_behind)
            .unwrap()
            .1
            .timed_out()
    }
}
