//! Decides from a sender's requests whether it has a backlog, and for how much of that `etg` is to blame.
//!
//! A sender has a backlog if its [lag](super::lag) has grown, its spans' times advance, and it keeps sending. Three things put the blame
//! on `etg`. Any other growth is the sender's own, and soon counts as usual.
//!
//! | Cause | Traces wait for at most |
//! |---|---|
//! | The receiver is [saturated](super::saturation) | The receiver's debt |
//! | The sender is *throttled*: it waits for acknowledgements most of the time, and its lag is beyond [doubt](super::doubt) | The time for which it has been, up to a cap |
//! | A fault | What its [recovery](super::recovery) allows |
//!
//! Half of the time is enough, because a balancer may show this receiver only one of a Collector's ten requests in flight.
//!
//! A sender is *link-bound* if it is uploading nearly all the time. It counts as throttled whoever's link is the slow one, as any trace may
//! have spans in its queue. Only its own traces wait for the part of a queue that is beyond the cap.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

use super::cut::Cut;
use super::doubt::Doubt;
use super::fastest_clock::FastestClock;
use super::faults::Faults;
use super::lag::{EXPORT_MILLIS, GROWTH_MILLIS_MIN, Lag, Sample, millis};
use super::recovery::{PROBATION, Recovery};
use super::rhythm::Rhythm;
use super::saturation::{IN_FLIGHT_MAX, REPAYING_DIVISOR, Saturation, TROUBLE_MIN};

/// A sender that is busy pauses no longer between an answer and its next request.
const GAP_MAX: Duration = Duration::from_millis(250);
/// A sender keeps sending once it has gone on for this long. Requests that have hung in a pause all come at once.
const RUN_MIN: Duration = Duration::from_secs(1);
/// A sender that works off a queue sends at least so many requests in a row.
const RUN_REQUESTS_MIN: usize = 5;
/// A sender is throttled once it has waited for this much longer than it was idle.
const THROTTLED_MIN: Duration = Duration::from_secs(2);
const SURPLUS_MAX: Duration = Duration::from_secs(5);
/// A sender is blocked once all its requests of so long have come within the next time after an answer.
const BLOCKED_MIN: Duration = Duration::from_secs(2);
const FOLLOWS_WITHIN: Duration = Duration::from_millis(50);
/// The cap on a throttled sender's debt, for each request that it has had in flight. A sender that replays spans slowly looks just the same,
/// and must not delay the output without bound. A Collector's default queue holds 100 requests for each, which take under a minute.
/// Beyond the cap, time is held back by just that much, and only the sender's own traces wait for the rest.
const DEBT_PER_REQUEST_MAX: Duration = Duration::from_secs(60);
/// A sender that has had more requests in flight than an SDK has a queue, and also counts as waiting while it uploads. The slow link
/// may be the receiver's own. One that trickles a request or two delays nobody.
const SDK_IN_FLIGHT_MAX: u32 = 2;
/// A sender is link-bound once it has uploaded for [`THROTTLED_MIN`] longer than so many times its pauses.
const PAUSE_WEIGHT: u32 = 3;

/// What a receiver knows beyond one sender.
pub struct Surroundings<'a> {
    pub saturation: &'a Saturation,
    pub faults: &'a Faults,
    /// The lag of a prompt sender with a right clock, once the wall clock has been read.
    pub prompt_millis: Option<i64>,
    /// The usual lag of some track of the request, if one is known.
    pub expected_millis: Option<i64>,
    /// The same, but only of a track that has followed a fault's queue to its end.
    pub recovered_millis: Option<i64>,
    /// For how long senders keep trying.
    pub patience: Duration,
    /// See [`Track::follows_answers`]. One of its connections is too little to show that.
    pub follows_answers: bool,
}

/// What a request shows of its sender's queue.
pub enum Finding {
    NoBacklog,
    /// It brings no newer spans than those before it.
    NoProgress,
    Backlog {
        queued_for: Duration,
        /// So much of a wait is owed to the sender, besides the receiver's debt.
        owed: Duration,
        /// Whether the queue is beyond doubt, and yet more than can be owed.
        exceeds_debt: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum TrackId {
    /// A track of requests as they come.
    Plain(u64),
    /// The twin of that track, which gets them [redated](FastestClock::redate).
    Twin(u64),
}

impl TrackId {
    pub fn number(self) -> u64 {
        let (Self::Plain(number) | Self::Twin(number)) = self;
        number
    }
}

pub struct Track {
    pub id: TrackId,
    lag: Lag,
    /// Only while its sender forwards several clocks.
    twin: Option<Box<(FastestClock, Track)>>,
    /// A smaller excess begins no backlog.
    margin: Duration,
    /// When its last request arrived, and when the last was acknowledged.
    arrived_at: Instant,
    answered_at: Instant,
    /// Since when it has not paused for [`GAP_MAX`].
    busy_since: Instant,
    /// Since when it has not paused for [`TROUBLE_MIN`], and how many requests it has sent since.
    active_since: Instant,
    run_requests: usize,
    /// By how much the time in which it has waited for acknowledgements exceeds the other time, of late.
    surplus: Duration,
    /// The same for the time in which it has uploaded, and when its last upload ended.
    upload_surplus: Duration,
    uploaded_at: Instant,
    /// This stays set until the queue is gone that the link has caused.
    pub is_link_bound: bool,
    /// How long it waited for its last answer.
    last_wait: Duration,
    /// When it last sent a request that no answer had just set free, and so had no queue.
    unblocked_at: Instant,
    /// How many requests it had in flight at its last answer, and the most that it has had.
    in_flight: u32,
    in_flight_max: u32,
    /// Grows while it is throttled, and is repaid like the receiver's.
    debt: Duration,
    doubt: Doubt,
    rhythm: Rhythm,
    /// Whether it has a backlog that is beyond that doubt, and so can draw on the debt.
    is_owed: bool,
    recovery: Option<Recovery>,
    cut: Option<Box<Cut>>,
    is_usual_lag_known: bool,
    /// Whether the last recovery that has ended was excused.
    has_recovered: bool,
    /// The first usual lag that it has adopted from its [`Surroundings`]. Until its own is known, this is a better guess than a right clock.
    expected_millis: Option<i64>,
    /// Since when its lag has been higher than the debts explain.
    unexplained_since: Option<Instant>,
    /// Whether traces would wait for it if the reports showed a fault.
    pub needs_excuse: bool,
}

impl Track {
    pub fn new(id: TrackId, began_at: Instant, first: Sample) -> Self {
        let lag = Lag::new(first);
        Self {
            id,
            doubt: Doubt::new(&lag, first.arrived_at),
            rhythm: Rhythm::new(first.arrived_at),
            is_owed: false,
            lag,
            twin: None,
            margin: Duration::ZERO,
            arrived_at: first.arrived_at,
            answered_at: first.arrived_at,
            busy_since: began_at,
            active_since: first.arrived_at,
            run_requests: 1,
            surplus: Duration::ZERO,
            upload_surplus: Duration::ZERO,
            uploaded_at: first.arrived_at,
            is_link_bound: false,
            last_wait: Duration::ZERO,
            unblocked_at: first.arrived_at,
            in_flight: 1,
            in_flight_max: 1,
            debt: Duration::ZERO,
            recovery: None,
            cut: None,
            is_usual_lag_known: false,
            has_recovered: false,
            expected_millis: None,
            unexplained_since: None,
            needs_excuse: false,
        }
    }

    /// Takes in a further request, whose upload `began_at` this time. The sender `was_behind` if it has a backlog so far.
    pub fn on_request(
        &mut self,
        began_at: Instant,
        sample: Sample,
        was_behind: bool,
        surroundings: &Surroundings,
    ) -> Finding {
        let now = sample.arrived_at;
        self.rhythm.on_request(began_at, now);
        self.note_activity(began_at, now, surroundings.saturation.woke_at(now));
        let has_advanced = self.lag.add(sample, surroundings.prompt_millis);
        self.doubt.follow(&self.lag, now);
        self.judge_excess(now, surroundings);

        let is_excused = self.recovery.as_ref().is_some_and(Recovery::is_excused);
        // A track that began too late for the fault to excuse it takes this very queue's lag for usual.
        let offered_millis =
            if is_excused { surroundings.recovered_millis } else { surroundings.expected_millis };
        self.expected_millis = self.expected_millis.or(offered_millis);
        let expected_millis = self
            .expected_millis
            .or(surroundings.prompt_millis)
            .filter(|_| !self.is_usual_lag_known);
        let base_millis =
            self.recovery.as_ref().map(|it| it.base_millis(&self.lag, expected_millis, now));
        let recovering = base_millis.and_then(|it| self.lag.queued_for(it, was_behind));
        self.needs_excuse = recovering.is_some() && has_advanced && !is_excused;
        let by_fault = recovering.filter(|_| is_excused);

        let is_busy = was_behind || now - self.busy_since >= RUN_MIN || self.is_throttled();
        let grown = self.lag.queued_for(self.lag.usual_millis(), was_behind).filter(|_| is_busy);
        let grown = grown.filter(|&it| was_behind || it >= self.margin);
        // Thin traffic fills no sender's requests in flight, and ends no wait that has begun.
        let is_blocked = self.in_flight >= IN_FLIGHT_MAX || surroundings.follows_answers;
        let grown = grown.filter(|_| self.is_owed || is_blocked || !self.lag.is_thin());
        let is_replay =
            self.doubt.is_replay(&self.lag, surroundings.prompt_millis, self.in_flight_max);
        self.is_owed = by_fault.is_some()
            || grown.is_some_and(|it| self.is_owed || !is_replay && !self.doubt.explains(it, now));
        self.is_link_bound =
            self.upload_surplus >= THROTTLED_MIN || self.is_link_bound && self.is_owed;
        let debt = if self.is_owed { self.debt } else { Duration::ZERO };
        match grown.max(by_fault) {
            None => Finding::NoBacklog,
            Some(_) if !has_advanced => Finding::NoProgress,
            Some(queued_for) => {
                let owed = debt.max(by_fault.unwrap_or_default());
                let exceeds_debt =
                    self.is_owed && queued_for > owed && self.debt >= self.debt_max();
                Finding::Backlog { queued_for, owed, exceeds_debt }
            }
        }
    }

    /// Its twin, if one is to judge the request that this track has just taken in, and the request as the twin gets it.
    pub fn twin_for(&mut self, began_at: Instant, sample: Sample) -> Option<(&mut Self, Sample)> {
        let (TrackId::Plain(number), now) = (self.id, sample.arrived_at) else { return None };
        self.twin.take_if(|it| !it.0.add(sample, &self.lag));
        if self.twin.is_none() {
            let clock = FastestClock::of(&self.lag, now)?;
            let twin = Self::new(TrackId::Twin(number), began_at, clock.redate(sample));
            self.twin = Some(Box::new((clock, twin)));
            return None;
        }
        let (clock, twin) = self.twin.as_deref_mut()?;
        twin.margin = clock.margin(now);
        Some((twin, clock.redate(sample)))
    }

    pub fn on_unanswered_probe(&mut self, now: Instant) {
        self.cut = Some(Box::new(Cut::new(self.cut.as_deref(), &self.lag, now)));
    }

    /// The age of the queue that the last request shows, if its sender has been cut off.
    pub fn queue_left_by_cut(&mut self, now: Instant, patience: Duration) -> Option<Duration> {
        self.cut.take_if(|it| !it.follow(&self.lag, now, patience));
        self.cut.as_ref()?.queued_for(&self.lag, now)
    }

    /// Its own ID, and that of its twin.
    pub fn ids(&self) -> impl Iterator<Item = TrackId> {
        [self.id].into_iter().chain(self.twin.as_ref().map(|it| it.1.id))
    }

    /// A request is answered whose `upload` took this time.
    pub fn on_answer(&mut self, upload: &Range<Instant>, now: Instant) {
        self.twin.iter_mut().for_each(|it| it.1.on_answer(upload, now));
        self.rhythm.on_answer(now);
        self.in_flight = self.lag.count_since(upload.start) as u32;
        self.in_flight_max = self.in_flight_max.max(self.in_flight);
        let since = if self.in_flight_max > SDK_IN_FLIGHT_MAX { upload.start } else { upload.end };
        let (idle, waited) = (since - self.answered_at, now - since.max(self.answered_at));
        self.surplus = (self.surplus.saturating_sub(idle) + waited).min(SURPLUS_MAX);
        (self.answered_at, self.last_wait) = (now, now - upload.end);
        let (pause, uploaded) =
            (upload.start - self.uploaded_at, upload.end - upload.start.max(self.uploaded_at));
        self.upload_surplus =
            (self.upload_surplus.saturating_sub(PAUSE_WEIGHT * pause) + uploaded).min(SURPLUS_MAX);
        self.uploaded_at = self.uploaded_at.max(upload.end);
    }

    /// Whether its requests seem to be set free by answers, however late they follow. They do so late if it is far away, or short of CPU.
    pub fn follows_answers(&self) -> bool {
        self.is_throttled() && self.rhythm.is_bursty()
    }

    pub fn usual_lag_millis(&self) -> Option<i64> {
        self.is_usual_lag_known.then(|| self.lag.usual_millis())
    }

    pub fn recovered_lag_millis(&self) -> Option<i64> {
        self.usual_lag_millis().filter(|_| self.has_recovered)
    }

    /// When it last sent a request or got an answer.
    fn heard_at(&self) -> Instant {
        self.arrived_at.max(self.answered_at)
    }

    fn debt_max(&self) -> Duration {
        DEBT_PER_REQUEST_MAX * self.in_flight_max
    }

    fn is_throttled(&self) -> bool {
        self.surplus >= THROTTLED_MIN
    }

    /// No sender counts as busy through the pause from which the receiver `woke_at` this time.
    fn note_activity(&mut self, began_at: Instant, now: Instant, woke_at: Option<Instant>) {
        let began_at = woke_at.map_or(began_at, |it| it.max(began_at));
        let gap = began_at - self.heard_at();
        if began_at - self.answered_at >= FOLLOWS_WITHIN.min(self.last_wait / 2) {
            self.unblocked_at = now;
        }
        if gap > GAP_MAX {
            self.busy_since = began_at;
        }
        if gap >= TROUBLE_MIN {
            (self.active_since, self.run_requests, self.surplus) = (began_at, 0, Duration::ZERO);
            self.recovery.take_if(|it| !it.is_excused());
        }
        self.busy_since = woke_at.map_or(self.busy_since, |it| it.max(self.busy_since));
        self.run_requests += 1;
        let period = now - std::mem::replace(&mut self.arrived_at, now);
        self.debt = match self.is_throttled() {
            true => {
                let debt_max = self.debt.max(self.debt_max());
                (self.debt + period).clamp(self.surplus, debt_max)
            }
            false => self.debt.saturating_sub(period / REPAYING_DIVISOR),
        };
    }

    /// Begins or ends a recovery, and takes the excess for usual that nothing has explained in time.
    fn judge_excess(&mut self, now: Instant, surroundings: &Surroundings) {
        let explained_millis = millis(self.debt.max(surroundings.saturation.debt));
        let excess_millis = self.lag.median_millis - self.lag.usual_millis();
        let is_running =
            now - self.active_since >= RUN_MIN && self.run_requests >= RUN_REQUESTS_MIN;
        if is_running && (!self.is_usual_lag_known || self.lag.is_above(self.lag.usual_millis())) {
            let explained_millis = explained_millis.min(excess_millis);
            self.recovery.get_or_insert_with(|| Recovery::new(&self.lag, explained_millis, now));
        }
        let is_unexplained = excess_millis - explained_millis >= GROWTH_MILLIS_MIN;
        self.unexplained_since = self.unexplained_since.or(Some(now)).filter(|_| is_unexplained);
        let is_blocked = now - self.unblocked_at >= BLOCKED_MIN || surroundings.follows_answers;
        let Some(recovery) = &mut self.recovery else {
            if self.unexplained_since.take_if(|it| now - *it >= PROBATION).is_some() {
                // It may be a queue after all, whose sender gets only a few requests through so far.
                self.is_usual_lag_known &= excess_millis - explained_millis < EXPORT_MILLIS;
                self.lag.settle(explained_millis);
            }
            return;
        };
        recovery.follow(&self.lag, surroundings.faults, now);
        if recovery.is_over(now, surroundings.patience, is_blocked) {
            self.has_recovered = recovery.is_excused();
            // What is left of the queue stays because the acknowledgements allow no more.
            if self.has_recovered && self.is_throttled() {
                self.debt = self.debt.max(Duration::from_millis(excess_millis.max(0) as u64));
            }
            self.lag.settle(explained_millis.max(millis(self.debt)));
            (self.recovery, self.unexplained_since, self.is_usual_lag_known) = (None, None, true);
        }
    }
}
