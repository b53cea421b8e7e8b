//! When to scan, how far, and when a window is due.
//!
//! Collectors read only when told to, so this is also where reading slows down: no stream is
//! scanned past what the next window could need, and none while too many windows are unfinished.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use etg_core::{CaughtUp, Front, Frontier, Moment, Position, StreamId};
use futures::FutureExt;
use tokio::time::{Instant, sleep_until};
use tracing::info;

use super::hidden::Hidden;
use super::lookout::{Lookout, Sighting};
use super::round::Rounds;
use super::unfinished::Unfinished;
use super::{Halt, Planner};

/// When to first say that a stream is holding everything up. Then at doubling intervals.
const STALL_NOTICE: Duration = Duration::from_secs(5);

pub struct Scanner<'a> {
    planner: &'a Planner,
    rounds: Rounds<'a>,
    lookout: &'a Lookout<'a>,
    /// The sighting that rounds are on their way to, if they have fallen behind.
    goal: Option<Sighting>,
    /// How far ahead in time the next goal lies.
    stride: Duration,
    /// All that entered the streams before the first of these was scanned, and nothing that entered
    /// after the second.
    scanned_to: (Moment, Moment),
    hidden: Hidden,
    next_round: Instant,
    /// In the last round some collector was short of memory.
    is_crowded: bool,
    /// The last window grew to a reach in a single round.
    is_brisk: bool,
}

impl<'a> Scanner<'a> {
    pub fn new(planner: &'a Planner, lookout: &'a Lookout<'a>) -> Self {
        Self {
            planner,
            rounds: Rounds::new(planner),
            lookout,
            goal: None,
            stride: planner.pace.short_window_interval,
            hidden: Hidden::default(),
            scanned_to: (lookout.earliest(), lookout.latest()),
            next_round: Instant::now(),
            is_crowded: false,
            is_brisk: false,
        }
    }

    /// Returns where the next window ends.
    pub async fn scan_until_due(
        &mut self,
        frontier: &mut Frontier,
        unfinished: &mut Unfinished<'_>,
    ) -> Result<Front, Halt> {
        let Planner { pace, assembler, .. } = self.planner;
        let bounds = assembler.manifest.bounds;
        let saved = scanned_by(frontier);
        let (started, mut notice_after) = (Instant::now(), STALL_NOTICE);
        let mut is_first_round = true;
        loop {
            // Where memory is short: one window at a time.
            let others_max = if self.is_crowded { 0 } else { pace.unfinished_max - 1 };
            unfinished.wait_until_at_most(others_max).await?;
            unfinished.meanwhile(sleep_until(self.next_round).map(Ok)).await?;
            let needed_from = unfinished.needed_from().unwrap_or_else(|| frontier.gather_start());
            let is_behind = unfinished.meanwhile(self.round(frontier, &needed_from)).await?;

            let end = frontier.provable_end();
            let lines = most_lines(&frontier.start(), &end);
            let is_old = started.elapsed() >= pace.short_window_interval;
            let is_long = bounds.reach.lines.is_some_and(|reach| lines >= reach);
            // Of hundreds of brisk streams, one is often a moment late. That is not worth a round.
            let is_long_enough = is_long || self.is_brisk;
            self.is_brisk = std::mem::take(&mut is_first_round) && is_long;
            let is_ripe = lines > 0 && (is_behind || is_long_enough || is_old);
            // Cuts are made no more often than windows should be.
            let is_due = frontier.is_due_by_time() || (bounds.reach.lines.is_some() && is_ripe);
            let is_unsaved = self.is_worth_saving(frontier, &saved, started.elapsed());
            if is_due || is_unsaved || frontier.has_ended() {
                self.planner.is_taking_over.store(false, Relaxed);
                return Ok(end);
            }
            if let Some(reach) = bounds.lines_alone().filter(|_| started.elapsed() >= notice_after)
            {
                notice_after *= 2;
                self.name_awaited_stream(frontier, reach);
            }
        }
    }

    /// A window that owns nothing still finds late spans, and saves the cuts and the clock. The next
    /// planner has to wait again for whatever time is not saved.
    fn is_worth_saving(&self, frontier: &Frontier, saved: &Front, age: Duration) -> bool {
        let Planner { pace, assembler, .. } = self.planner;
        let scanned = scanned_by(frontier);
        let age_max = match scanned == *saved {
            // A planner that was cut off takes that for an outage of the streams, and would start the
            // reach anew. Our plan makes it go on from what we saw instead.
            _ if self.planner.is_taking_over.load(Relaxed) => Duration::ZERO,
            // With no new line, it has no parts and costs next to nothing.
            true => pace.short_window_interval / 2,
            // Just later than the next cut would bring a window anyway.
            false => pace.short_window_interval + pace.round_interval / 2,
        };
        let is_waiting = scanned != frontier.start();
        assembler.manifest.bounds.reach.millis.is_some() && is_waiting && age >= age_max
    }

    /// Runs a round and notes its time. Returns whether the next should follow at once.
    async fn round(&mut self, frontier: &mut Frontier, needed_from: &Front) -> Result<bool, Halt> {
        let Planner { pace, assembler, .. } = self.planner;
        let bounds = assembler.manifest.bounds;
        let lines =
            pace.round_lines(frontier, assembler.manifest.input, bounds.reach, self.is_crowded);
        let end_max = start_of(frontier) + lines;
        // With lines alone, nothing is gained by reading on while one stream lags.
        let stop = |scanned| bounds.lines_alone().map_or(scanned + lines, |reach| end_max + reach);

        let goal = self.goal.take().or_else(|| self.next_goal());
        let (started, asked, before) =
            (Instant::now(), self.lookout.earliest(), scanned_by(frontier));
        let (found, written) = self.rounds.run(frontier, goal.as_ref(), stop, needed_from).await?;
        self.is_crowded = found.is_crowded;
        self.lookout.note_ended(frontier);
        assembler.pulse.during(self.lookout.await_slow_look()).await;
        if let Some(goal) = goal {
            self.note_time(frontier, &goal, found.has_more);
            // Where little comes in a second, a long backlog would take too many rounds.
            let is_short = most_lines(&before, &scanned_by(frontier)) < lines / 4;
            self.stride = if is_short { self.stride * 2 } else { pace.short_window_interval };
            self.goal = found.has_more.then_some(goal);
            return Ok(true);
        }
        self.lookout.note_round(started, found);
        let resumed = self.lookout.resumed();
        let present = Sighting::by_scans(asked, self.lookout.latest(), resumed, written);
        self.note_time(frontier, &present, found.has_more);
        self.stride = pace.short_window_interval;
        let is_behind = match bounds.lines_alone() {
            Some(_) => frontier.provable_end().iter().any(|&end| end >= end_max),
            None => found.has_more,
        };
        if !is_behind {
            self.next_round = started + pace.round_interval;
        }
        Ok(is_behind)
    }

    fn next_goal(&self) -> Option<Sighting> {
        self.lookout.sighting_from(self.scanned_to.0.plus((self.stride.as_millis() as u64).max(1)))
    }

    /// Takes note of a round towards `goal`, which it has reached unless it `has_more`.
    fn note_time(&mut self, frontier: &mut Frontier, goal: &Sighting, has_more: bool) {
        let Sighting { asked, answered, resumed, .. } = *goal;
        let Planner { pace, assembler, .. } = self.planner;
        // Retention goes by it, whatever the bounds.
        frontier.note_time(self.lookout.latest());
        frontier.note_outage(self.lookout.resumed());
        // An earlier round may have taken some streams further.
        let closed = self.scanned_to.1.max(answered);
        self.scanned_to = (if has_more { self.scanned_to.0 } else { asked }, closed);
        if !has_more
            && assembler.manifest.bounds.needs_time()
            && let Some(asked) = self.hidden.pass(frontier, asked, &goal.written)
        {
            // Half a round less, or jitter would often add a whole round.
            let interval = pace.short_window_interval.saturating_sub(pace.round_interval / 2);
            frontier
                .note_caught_up(CaughtUp { asked, closed, resumed }, interval.as_millis() as u64);
        }
    }

    fn name_awaited_stream(&self, frontier: &Frontier, reach: u64) {
        let streams = (0..).map(StreamId).zip(frontier.scanned());
        let growing = streams.filter(|(_, scanned)| !scanned.has_ended());
        if let Some((stream, scanned)) = growing.min_by_key(|(_, scanned)| scanned.position) {
            let name = self.planner.assembler.manifest.stream_name(stream);
            info!(
                stream = name,
                position = scanned.position.0,
                window = frontier.window().0,
                "waiting for stream {name}, silent or slow at {} lines: traces from position {} on \
                 are known to be whole once every stream is {reach} lines past them, or has ended",
                scanned.position,
                start_of(frontier),
            );
        }
    }
}

fn scanned_by(frontier: &Frontier) -> Front {
    frontier.scanned().map(|cursor| cursor.position).collect()
}

/// The most that any stream has between two fronts.
fn most_lines(start: &Front, end: &Front) -> u64 {
    start.iter().zip(end).map(|(&start, &end)| end - start).max().unwrap_or(0)
}

/// With a reach in lines, windows start at one position in all streams that are long enough.
fn start_of(frontier: &Frontier) -> Position {
    frontier.start().into_iter().max().unwrap_or_default()
}
