//! Keeps the time while scans fall behind, and tells a stream's outage from a slow collector.
//!
//! A round that reaches every stream's end sees where the streams stood at that time. Whenever no
//! round has done so for a moment, the lookout asks instead, which takes no reading. Later rounds go
//! from one such sighting to the next. So a backlog keeps its times, and comes out in short windows.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use etg_core::{Frontier, Moment, StreamId};
use futures::future::try_join_all;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::clock::Clock;
use super::round::Findings;
use super::{Halt, Planner};
use crate::Assembler;
use crate::protocol::wire;

/// Longer than from the start of one healthy round to the end of the next.
const LOOK_INTERVAL: Duration = Duration::from_millis(400);
/// A look that takes this many times our patience was held up by a stream, not by a collector.
const OUTAGE_FACTOR: u32 = 5;
/// A look that is younger when a round ends was held up by nothing that counts as an outage.
const SLOW_LOOK: Duration = Duration::from_millis(600);
/// Beyond so many stream ends in all, every other sighting is forgotten.
const ENDS_MAX: usize = 256 << 10;

/// Where all streams ended at one time.
#[derive(Clone)]
pub struct Sighting {
    /// All that entered the streams before this lies within the ends.
    pub asked: Moment,
    /// All that lies within them had entered by this.
    pub answered: Moment,
    /// When the last outage before it had ended.
    pub resumed: Moment,
    /// The ends with all that open transactions hid.
    pub written: Vec<u64>,
    ends: Vec<u64>,
}

impl Sighting {
    /// That of a round which went to the present ends, and so needs to be told none.
    pub fn by_scans(asked: Moment, answered: Moment, resumed: Moment, written: Vec<u64>) -> Self {
        Self { asked, answered, resumed, written, ends: Vec::new() }
    }

    /// In bytes, or in a topic's offsets. A stream that did not exist yet stood at its beginning.
    pub fn end(&self, stream: StreamId) -> u64 {
        self.ends.get(stream.index()).copied().unwrap_or(0)
    }
}

pub struct Lookout<'a> {
    planner: &'a Planner,
    log: Mutex<Log>,
    /// Told at the end of each look.
    verdicts: Notify,
}

struct Log {
    clock: Clock,
    /// When the last outage ended.
    resumed: Moment,
    /// When an open transaction was last seen to hold a stream back, unless that is seen to be over.
    held_back_at: Option<Instant>,
    /// The start of the last look, or round, that saw every stream's end.
    looked_at: Instant,
    looking_since: Option<Instant>,
    /// No round has ended yet.
    is_new: bool,
    /// For each stream. One that has ended is not looked at, as its file may be gone.
    has_ended: Vec<bool>,
    /// Those that scans have yet to reach, oldest first.
    sightings: VecDeque<Sighting>,
}

impl Log {
    /// A stream could not be read until now, so neither could producers write it.
    fn note_outage(&mut self) {
        // Spans that it held up are then hardly further from the rest of their traces than before.
        self.clock.rewind();
        self.resumed = self.clock.latest();
    }

    /// To be held back is an outage, which lasts until it is seen to be over.
    fn note_look(&mut self, started: Instant, is_held_back: bool) {
        self.looked_at = self.looked_at.max(started);
        if is_held_back || self.held_back_at.is_some() {
            self.note_outage();
        }
        let unrefuted = self.held_back_at.filter(|&seen| seen > started);
        self.held_back_at = is_held_back.then(Instant::now).or(unrefuted);
    }
}

impl<'a> Lookout<'a> {
    /// Goes on from where `frontier` stands, also on the store's clock.
    pub fn new(planner: &'a Planner, frontier: &Frontier) -> Self {
        let log = Log {
            clock: Clock::resume_from(frontier.now()),
            resumed: frontier.resumed(),
            held_back_at: None,
            looked_at: Instant::now(),
            looking_since: None,
            is_new: true,
            has_ended: Vec::new(),
            sightings: VecDeque::new(),
        };
        let lookout = Self { planner, log: log.into(), verdicts: Notify::new() };
        lookout.note_ended(frontier);
        lookout
    }

    fn log(&self) -> MutexGuard<'_, Log> {
        self.log.lock().unwrap()
    }

    /// The store's clock, not after now.
    pub fn earliest(&self) -> Moment {
        self.log().clock.earliest()
    }

    /// The store's clock, not before now.
    pub fn latest(&self) -> Moment {
        self.log().clock.latest()
    }

    /// Looks whenever rounds leave a gap, if time matters. It returns only if the work must halt.
    pub async fn keep_watch(&self) -> Halt {
        if !self.planner.assembler.manifest.bounds.needs_time() {
            return std::future::pending().await;
        }
        loop {
            let due = self.log().looked_at + LOOK_INTERVAL;
            if Instant::now() < due {
                sleep_until(due).await;
            } else if let Err(halt) = self.look().await {
                return halt;
            }
        }
    }

    async fn look(&self) -> Result<(), Halt> {
        let collectors = &self.planner.assembler.collectors;
        let (started, asked) = (Instant::now(), self.earliest());
        let patience = collectors.members().peers.patience();
        self.log().looking_since = Some(started);
        let streams = self.planner.count_streams().await?;
        let ends = try_join_all((0..streams as u32).map(|id| self.measure(StreamId(id)))).await?;
        let log = &mut *self.log();
        log.looking_since = None;
        self.verdicts.notify_waiters();
        if started.elapsed() > patience * OUTAGE_FACTOR {
            log.note_outage();
        }
        log.note_look(started, ends.iter().any(|end| end.is_held_back));
        // With a reach in lines alone, a stream that waited at a sighting would hold up the others.
        if self.planner.assembler.manifest.bounds.reach.millis.is_none() {
            return Ok(());
        }
        let Log { clock, resumed, sightings, .. } = log;
        if sightings.len() * streams > ENDS_MAX {
            *sightings = sightings.drain(..).step_by(2).collect();
        }
        let (ends, written) = ends.iter().map(|end| (end.extent, end.written)).unzip();
        sightings.push_back(Sighting {
            asked,
            answered: clock.latest(),
            resumed: *resumed,
            written,
            ends,
        });
        Ok(())
    }

    async fn measure(&self, stream: StreamId) -> Result<wire::Measured, Halt> {
        if self.log().has_ended.get(stream.index()) == Some(&true) {
            return Ok(wire::Measured { extent: u64::MAX, ..Default::default() });
        }
        let Assembler { collectors, manifest, .. } = &*self.planner.assembler;
        let ask =
            |passed_over| self.planner.persist(move || collectors.measure(stream, passed_over));
        if manifest.topic.is_some() {
            return ask(0).await;
        }
        // One collector's copy of a file may have stopped growing.
        let (first, second) = futures::try_join!(ask(0), ask(1))?;
        Ok(std::cmp::max_by_key(first, second, |measured| measured.extent))
    }

    /// Returns once a look that may be sitting out an outage has its verdict.
    pub async fn await_slow_look(&self) {
        let is_slow = self.log().looking_since.is_some_and(|since| since.elapsed() > SLOW_LOOK);
        if is_slow {
            self.verdicts.notified().await;
        }
    }

    /// When the last outage ended.
    pub fn resumed(&self) -> Moment {
        self.log().resumed
    }

    /// Takes note of the streams that were scanned to their ends.
    pub fn note_ended(&self, frontier: &Frontier) {
        self.log().has_ended = frontier.scanned().map(|cursor| cursor.has_ended()).collect();
    }

    /// Takes note of a round towards the streams' present ends, which was `started` then.
    pub fn note_round(&self, started: Instant, found: Findings) {
        if !self.planner.assembler.manifest.bounds.needs_time() {
            return;
        }
        let mut log = self.log();
        // A new planner cannot know for how long that had been so.
        if std::mem::take(&mut log.is_new) && found.was_unreadable {
            log.note_outage();
        }
        if !found.has_more {
            log.note_look(started, found.is_held_back);
        }
    }

    /// The first sighting from `moment` on, unless it is the newest: the present is not far beyond
    /// that. Those before `moment` are forgotten.
    pub fn sighting_from(&self, moment: Moment) -> Option<Sighting> {
        let sightings = &mut self.log().sightings;
        while sightings.pop_front_if(|sighting| sighting.asked < moment).is_some() {}
        sightings.front().filter(|_| sightings.len() > 1).cloned()
    }
}
