//! Has traces wait for the spans that are queued at a sender because `etg` has not taken them fast enough.
//!
//! An overload need not make any request fail, and a fault's queue outlasts the fault. A Collector has ten requests in flight, and keeps the
//! rest in its queue, where they can wait for minutes. Only their age shows that.
//!
//! ```text
//!  request --> senders --> track --> backlog --> the receiver's reports confirm no later time
//!              (whose?)    |- lag         for how long was it queued, also by its `fastest_clock`?
//!                          |- doubt       may that lag have another reason?
//!                          |- rhythm      do its requests follow the answers?
//!                          |- saturation  was this receiver overloaded?
//!                          '- recovery    does one of the `faults` of any receiver explain it?
//! ```
//!
//! # Invariants
//!
//! 1. **While a sender has a backlog, the receiver confirms no time beyond what that sender has delivered.**
//! 2. **It holds back no more time than `etg` owes that sender**, so a sender's own delays hold no other sender up.
//! 3. **A backlog ends when its sender falls silent**, unless the sender may be cut off, or resting after trouble at this receiver.
//!    A resource that no longer comes first in a request, or a connection that has closed, is no silent sender. If the track of its group
//!    shows the queue too, that one alone outlasts trouble.
//!
//! For example, acknowledgements take 2 s from 100 s on, and a Collector gets twice what it can send. At 160 s it delivers spans that ended at 130 s.
//! So only the time up to 130 s counts towards any trace's reach.

mod cut;
mod doubt;
mod fastest_clock;
mod faults;
mod lag;
mod recovery;
mod rhythm;
mod saturation;
mod senders;
mod track;

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use etg_core::ResourceId;
use tokio::time::Instant;

use self::faults::Faults;
pub use self::faults::Reading;
pub use self::lag::GROWTH_MILLIS_MIN;
use self::lag::{Sample, millis};
pub use self::saturation::APPEND_DELAY_MIN;
use self::saturation::{IN_FLIGHT_MAX, QUIET_MAX, Saturation, TIMEOUT_MIN, TROUBLE_MIN};
pub use self::senders::Pace;
use self::senders::Senders;
#[cfg(test)]
pub use self::tests_with_senders::first_report;
use self::track::{Finding, Surroundings, Track, TrackId};

/// Counts a request among those of its sender until it is dropped.
pub struct InFlight<'a> {
    of_sender: &'a AtomicU32,
    queues: &'a SenderQueues,
    began_at: Instant,
    /// Whether it has succeeded.
    pub is_accepted: bool,
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        if self.of_sender.fetch_sub(1, Relaxed) == IN_FLIGHT_MAX {
            self.queues.full_senders.fetch_sub(1, Relaxed);
        }
        if self.began_at.elapsed() >= if self.is_accepted { TIMEOUT_MIN } else { TROUBLE_MIN } {
            self.queues.on_trouble();
        }
    }
}

/// When the spans of a request have ended, on their hosts' clocks.
#[derive(Clone, Copy)]
pub struct Ends {
    pub newest_millis: u64,
    /// By how much the oldest has ended before that.
    pub width_millis: u64,
    /// Whether its exports have [so few spans](SPARSE_SPANS_MAX) that their newest may have been held for long by their SDKs.
    pub is_sparse: bool,
}

/// Of more spans that have ended within an SDK's 5 s, the newest is rarely over a second old.
pub const SPARSE_SPANS_MAX: usize = 16;

/// That of spans which have all ended in this millisecond.
impl From<u64> for Ends {
    fn from(newest_millis: u64) -> Self {
        Self { newest_millis, width_millis: 0, is_sparse: false }
    }
}

/// What a request shows of its sender.
#[derive(Default)]
pub struct Standing {
    /// The same for the requests of one sender.
    pub sender: u64,
    pub is_behind: bool,
    /// Whether it is uploading nearly all the time.
    pub is_link_bound: bool,
    /// The age of its queue, if the traces of other senders do not wait for all of that.
    pub unawaited: Option<Duration>,
}

struct Backlog {
    /// When the newest spans that its sender has delivered would have come without a queue.
    due_at: Instant,
    /// When they did come.
    advanced_at: Instant,
    /// When its sender last sent a request or got an answer, or could not.
    heard_at: Instant,
    /// How long the upload of its last request took, as the next may.
    upload: Duration,
    /// Whether it has had an answer since that request.
    is_answered: bool,
    /// See [`Finding::Backlog`].
    owed: Duration,
    /// The track of its sender's group has shown a backlog in the same request.
    is_of_group: bool,
    /// Its track is that of an open connection or of a group, so the sender's next request would count in it.
    is_followed: bool,
}

impl Backlog {
    /// That of a request which was `queued_for` so long, and has just had this `upload`.
    fn new(queued_for: Duration, owed: Duration, upload: Range<Instant>) -> Option<Self> {
        Some(Self {
            due_at: upload.end.checked_sub(queued_for)?,
            advanced_at: upload.end,
            heard_at: upload.end,
            upload: upload.end - upload.start,
            is_answered: false,
            owed,
            is_of_group: false,
            is_followed: true,
        })
    }
}

#[derive(Default)]
pub struct SenderQueues {
    state: Mutex<State>,
    /// How many senders have all their requests in flight.
    full_senders: AtomicU32,
    /// Nothing tells whose these are while they are uploaded, so they count as one sender's.
    large_http1_requests: AtomicU32,
}

#[derive(Default)]
struct State {
    saturation: Saturation,
    faults: Faults,
    senders: Senders,
    /// By the ID of the track, even if that is gone with its connection.
    backlogs: HashMap<TrackId, Backlog>,
    last_track_id: u64,
    /// By how much the last look has held time back.
    held_back: Duration,
    /// The zero of the clock by which lags are measured.
    origin: Option<Instant>,
    /// See [`Surroundings`] for these two.
    prompt_millis: Option<i64>,
    patience: Duration,
    needs_reports: bool,
}

impl State {
    /// Notes in the backlogs of a request that was just judged whether the track of its group has one too.
    fn note_group_backlog(&mut self, pace: &Pace, resources: &[ResourceId]) {
        let is_of_group =
            pace.read_group(|it| it.ids().any(|id| self.backlogs.contains_key(&id))) == Some(true);
        let resource = self.senders.track_of_resource(resources).into_iter().flat_map(Track::ids);
        let connection = pace.connection_track_ids().into_iter();
        for (id, is_followed) in
            resource.map(|it| (it, false)).chain(connection.map(|it| (it, true)))
        {
            if let Some(backlog) = self.backlogs.get_mut(&id) {
                (backlog.is_of_group, backlog.is_followed) = (is_of_group, is_followed);
            }
        }
    }

    /// The lag of spans that arrive `now`.
    fn lag_millis(&mut self, now: Instant, ended_millis: i64) -> i64 {
        millis(now - *self.origin.get_or_insert(now)) - ended_millis
    }
}

impl SenderQueues {
    /// The headers of a request have come on the connection with this `pace`.
    pub fn begin<'a>(&'a self, pace: &'a Pace, is_large_in_http1: bool) -> InFlight<'a> {
        let of_sender =
            if is_large_in_http1 { &self.large_http1_requests } else { &pace.in_flight };
        if of_sender.fetch_add(1, Relaxed) + 1 == IN_FLIGHT_MAX {
            self.full_senders.fetch_add(1, Relaxed);
        }
        InFlight { of_sender, queues: self, began_at: Instant::now(), is_accepted: false }
    }

    /// A request that `began_at` this time has arrived whole. It has these `resources`, and its spans have these `ends`.
    pub fn on_request(
        &self,
        pace: &Pace,
        began_at: Instant,
        resources: &[ResourceId],
        ends: impl Into<Ends>,
    ) -> Standing {
        let (state, now) = (&mut *self.state.lock().unwrap(), Instant::now());
        let Ends { newest_millis, width_millis, is_sparse } = ends.into();
        let (ended_millis, width_millis) = (newest_millis as i64, width_millis as i64);
        let lag_millis = state.lag_millis(now, ended_millis);
        let sample = Sample { arrived_at: now, ended_millis, lag_millis, width_millis, is_sparse };
        state.senders.link(pace, resources, now);
        let (mut expected_millis, mut recovered_millis) = (None, None);
        state.senders.for_each_track(pace, resources, |track| {
            expected_millis = expected_millis.or_else(|| track.as_ref()?.usual_lag_millis());
            recovered_millis = recovered_millis.or_else(|| track.as_ref()?.recovered_lag_millis());
        });
        let is_link_bound = pace.read_group(|it| it.is_link_bound) == Some(true);
        let mut standing =
            Standing { is_behind: is_link_bound, is_link_bound, ..Standing::default() };
        let surroundings = Surroundings {
            follows_answers: pace.read_group(Track::follows_answers) == Some(true),
            saturation: &state.saturation,
            faults: &state.faults,
            prompt_millis: state.prompt_millis,
            expected_millis,
            recovered_millis,
            patience: state.patience,
        };
        // The usual lags of the other tracks are those of other clocks.
        let for_twins =
            Surroundings { expected_millis: None, recovered_millis: None, ..surroundings };
        let mut left_by_cut = None;
        let mut judge = |track: &mut Track, sample, surroundings| {
            let known = state.backlogs.remove(&track.id);
            let backlog = match track.on_request(began_at, sample, known.is_some(), surroundings) {
                Finding::NoBacklog => None,
                Finding::NoProgress => {
                    known.map(|it| Backlog { heard_at: now, is_answered: false, ..it })
                }
                Finding::Backlog { queued_for, owed, exceeds_debt } => {
                    standing.is_behind |= !owed.is_zero();
                    standing.unawaited = standing.unawaited.max(exceeds_debt.then_some(queued_for));
                    Backlog::new(queued_for, owed, began_at..now)
                }
            };
            state.backlogs.extend(backlog.map(|it| (track.id, it)));
            state.needs_reports |= track.needs_excuse;
        };
        state.senders.for_each_track(pace, resources, |track| {
            let Some(track) = track else {
                state.last_track_id += 1;
                let id = TrackId::Plain(state.last_track_id);
                *track = Some(Box::new(Track::new(id, began_at, sample)));
                return;
            };
            judge(track, sample, &surroundings);
            left_by_cut = left_by_cut.max(track.queue_left_by_cut(now, surroundings.patience));
            if let Some((twin, sample)) = track.twin_for(began_at, sample) {
                judge(twin, sample, &for_twins);
            }
        });
        if !state.backlogs.is_empty() {
            state.note_group_backlog(pace, resources);
        }
        Standing {
            sender: pace.read_group(|it| it.id.number()).unwrap_or(0),
            unawaited: standing.unawaited.max(left_by_cut),
            ..standing
        }
    }

    /// The log has answered a request with these `resources`, whose `upload` took this time.
    pub fn on_answer(&self, pace: &Pace, upload: Range<Instant>, resources: &[ResourceId]) {
        let (State { senders, backlogs, .. }, now) =
            (&mut *self.state.lock().unwrap(), Instant::now());
        senders.for_each_track(pace, resources, |track| {
            let Some(track) = track else { return };
            track.on_answer(&upload, now);
            for id in track.ids() {
                backlogs.entry(id).and_modify(|it| (it.heard_at, it.is_answered) = (now, true));
            }
        });
    }

    /// The connection with this `pace` answers no probe, so its sender may be cut off with its queue. Returns the age of that.
    /// The sender may as well have died, so other traces wait for it no longer than [`QUIET_MAX`].
    pub fn on_unanswered_probe(&self, pace: &Pace) -> Duration {
        let (state, mut queued_for) = (&mut *self.state.lock().unwrap(), Duration::ZERO);
        state.senders.for_each_track(pace, &[], |track| {
            let Some(track) = track else { return };
            track.on_unanswered_probe(Instant::now());
            for id in track.ids() {
                if let Some(backlog) = state.backlogs.get_mut(&id) {
                    backlog.heard_at = Instant::now();
                    queued_for = queued_for.max(backlog.due_at.elapsed());
                }
            }
        });
        queued_for.min(state.held_back)
    }

    /// Whether the sender on the connection with this `pace` has a queue.
    pub fn has_backlog(&self, pace: &Pace) -> bool {
        let backlogs = &self.state.lock().unwrap().backlogs;
        let of_group = pace.read_group(|it| Vec::from_iter(it.ids())).unwrap_or_default();
        pace.connection_track_ids().iter().chain(&of_group).any(|id| backlogs.contains_key(id))
    }

    /// The connection with this `pace` has closed.
    pub fn on_closed(&self, pace: &Pace) {
        let backlogs = &mut self.state.lock().unwrap().backlogs;
        for id in pace.connection_track_ids() {
            backlogs.entry(id).and_modify(|it| it.is_followed = false);
        }
    }

    /// The receiver has just held a request up for this `time`, and may do so for as long again.
    pub fn on_delay(&self, time: Duration) {
        self.state.lock().unwrap().saturation.on_delay(Instant::now(), time);
    }

    /// The receiver has just told a sender to come back after this `time`.
    pub fn on_refusal(&self, time: Duration) {
        self.on_delay(time);
        self.on_trouble();
        // A report tells only of its receiver's last fault, so each is noted before another follows.
        self.state.lock().unwrap().needs_reports = true;
    }

    /// The receiver's link is holding requests up, so that some may fail.
    pub fn on_impaired_link(&self) {
        self.on_delay(TROUBLE_MIN);
        self.on_trouble();
    }

    /// Senders may now fall silent because of this receiver, although they have queues.
    pub fn on_trouble(&self) {
        self.state.lock().unwrap().saturation.on_trouble(Instant::now());
    }

    /// By how much the last look has held time back.
    pub fn held_back(&self) -> Duration {
        self.state.lock().unwrap().held_back
    }

    /// Whether the last look has held time back for a queue.
    pub fn has_queue(&self) -> bool {
        millis(self.held_back()) >= GROWTH_MILLIS_MIN
    }

    /// Whether a request may lately have failed at this receiver.
    pub fn is_troubled(&self) -> bool {
        self.state.lock().unwrap().saturation.is_troubled(Instant::now())
    }

    /// Whether the receivers' reports should be read, as they may explain a sender's lag.
    pub fn needs_reports(&self) -> bool {
        self.state.lock().unwrap().needs_reports
    }

    /// Senders are declared to leave a receiver within this time after it fails or stops.
    pub fn set_failover(&self, failover_millis: Option<u64>) {
        self.state.lock().unwrap().faults.failover_millis = failover_millis;
    }

    /// Takes in a `reading` of the reports. No queue of a fault is waited for longer than the senders' `patience`.
    pub fn on_reports(&self, reading: &Reading, patience: Duration) {
        let (mut state, now) = (self.state.lock().unwrap(), Instant::now());
        state.faults.take_in(reading, now);
        state.prompt_millis = Some(state.lag_millis(now, reading.wall_millis()));
        (state.patience, state.needs_reports) = (patience, false);
    }

    /// Returns since when spans may be waiting in some sender's queue. Call it a few times a second, with the time for which the thread has
    /// `worked` so far, and whether a request `is_overdue` at the log.
    pub fn look(&self, worked: Duration, is_overdue: bool) -> Option<Instant> {
        let (state, now) = (&mut *self.state.lock().unwrap(), Instant::now());
        state.saturation.look(now, worked, is_overdue, self.full_senders.load(Relaxed) > 0);
        state.senders.forget_quiet_resources(now);
        let is_troubled = state.saturation.is_troubled(now);
        state.backlogs.retain(|_, it| {
            let may_be_resting = is_troubled && (it.is_followed || !it.is_of_group);
            now - it.advanced_at < QUIET_MAX
                && (may_be_resting
                    || is_overdue && !it.is_answered
                    || now - it.heard_at < TROUBLE_MIN + 2 * it.upload)
        });
        // An old debt keeps a backlog waited for, but begins no wait and lengthens none.
        let debt = match state.saturation.is_saturated || is_troubled {
            true => state.saturation.debt,
            false => state.saturation.debt.min(state.held_back),
        };
        let held = state.backlogs.values().map(|it| (now - it.due_at).min(it.owed.max(debt))).max();
        state.held_back = held.unwrap_or_default();
        held.filter(|it| !it.is_zero()).map(|it| now - it)
    }
}

#[cfg(test)]
mod tests;
#[cfg(test)]
mod tests_with_senders;
