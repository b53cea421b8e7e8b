//! What the export knows and owes for one tenant.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use etg_store::Checkpoint;
use futures::future::AbortHandle;

use super::parcel::Parcel;
use super::pool::{Charge, Pool, Priority};
use super::trend::Trend;
use crate::otlp::backlog::{Backlog, Stretch, backoff};
use crate::otlp::in_flight::REQUESTS_MAX;
use crate::otlp::standing::{PROBE_BACKOFF_MAX, Standing};

/// The traces of other tenants wait this long at most for one tenant's answer.
pub const PATIENCE: Duration = Duration::from_secs(1);
/// The whole backend may stall for this long, and then still answer all that it has got.
const BACKEND_PATIENCE: Duration = Duration::from_secs(3);
/// So many requests may be in flight before the first answer, or while none comes.
const FIRST_WINDOW: usize = 4;
/// After so many requests for new traces in a row of which none was accepted, further ones rest too.
const FAILURES_BEFORE_RESTING: u32 = 3;
const NEW_BACKOFF_MAX: Duration = Duration::from_secs(2);
/// A tenant's new spans are numbered from here, and those that it gets from the common backlog from 0. So they never seem to adjoin.
const FIRST_SPAN: u64 = 1 << 48;

/// A request, and the further ones that may follow from its answer.
pub struct Flight {
    pub stretch: Stretch,
    pub began: Instant,
    pub is_new: bool,
    pub abort: AbortHandle,
    pub charge: Charge,
}

/// What becomes of a parcel of new traces now.
pub enum Admission {
    Send,
    Wait,
    /// Only its place is kept.
    Owe,
}

/// Each of a tenant's spans that was read is accepted, is set aside, or is in exactly one of the first four fields.
pub struct Lane {
    /// New traces that wait for room, oldest first.
    pub waiting: VecDeque<(Parcel, Stretch)>,
    /// By their numbers, which rise with time.
    pub flights: BTreeMap<u64, Flight>,
    pub backlog: Backlog,
    /// The stretches that are being read again, by the number of that reading.
    pub claims: Vec<(u64, Stretch)>,
    /// The numbers of its next new span, and of the next that it gets from the common backlog.
    pub next_span: u64,
    pub next_older_span: u64,
    /// The common backlog has none of its spans from here on.
    pub since: Checkpoint,
    pub trend: Trend,
    pub used_at: Instant,
    /// When a reading last had spans for it.
    pub served_at: Option<Instant>,
    /// How many requests for new traces it may have in flight. It may have as many for its backlog.
    window: usize,
    /// How many flights in a row have had nothing accepted, apart from those of traces that had failed alone. The second
    /// counts only those with new traces.
    failures: u32,
    new_failures: u32,
    /// When the rests end for new traces, for the backlog, and for the stretches in it that have failed alone.
    new_from: Option<Instant>,
    backlog_from: Option<Instant>,
    retries_from: Option<Instant>,
}

impl Lane {
    pub fn new(since: Checkpoint) -> Self {
        let (waiting, flights, backlog, claims, trend, served_at) = Default::default();
        let (failures, new_failures, new_from, backlog_from, retries_from) = Default::default();
        Self {
            waiting,
            flights,
            backlog,
            claims,
            next_span: FIRST_SPAN,
            next_older_span: 0,
            since,
            trend,
            used_at: Instant::now(),
            served_at,
            window: FIRST_WINDOW,
            failures,
            new_failures,
            new_from,
            backlog_from,
            retries_from,
        }
    }

    pub fn is_failing(&self) -> bool {
        self.failures > 0
    }

    /// Whether only its backlog has anything.
    pub fn is_at_rest(&self) -> bool {
        self.waiting.is_empty() && self.flights.is_empty() && self.claims.is_empty()
    }

    /// The stretches that have failed or were passed over.
    pub fn owed(&self) -> impl Iterator<Item = &Stretch> {
        let resent = self.flights.values().filter(|it| !it.is_new).map(|it| &it.stretch);
        self.backlog.stretches().iter().chain(self.claims.iter().map(|it| &it.1)).chain(resent)
    }

    /// All that is not accepted yet.
    pub fn unaccepted(&self) -> impl Iterator<Item = &Stretch> {
        let new = self.flights.values().filter(|it| it.is_new).map(|it| &it.stretch);
        self.owed().chain(new).chain(self.waiting.iter().map(|it| &it.1))
    }

    /// For how long it has had requests in flight without an acceptance, if that is far longer than it usually takes.
    pub fn silence(&self, standing: &Standing) -> Option<Duration> {
        let oldest = self.flights.values().next()?.began;
        let silence = standing.accepted_at.map_or(oldest, |it| it.max(oldest)).elapsed();
        (silence > PATIENCE + 2 * standing.latency).then_some(silence)
    }

    /// The numbers of its flights that may be ended, if it is silent. They are those which the backend has passed over, as it has
    /// [served](crate::otlp::standing::Standings::served_until) far later ones, or all if their room `is_needed` by another tenant.
    pub fn silent_flights(
        &self,
        standing: &Standing,
        served_until: Option<Instant>,
        is_needed: bool,
    ) -> impl Iterator<Item = u64> + use<'_> {
        let silence = self.silence(standing);
        let must_yield = is_needed && (!standing.is_well() || silence > Some(BACKEND_PATIENCE));
        let may_end = move |it: &Flight| {
            silence.is_some() && (must_yield || served_until > Some(it.began + PATIENCE))
        };
        self.flights.iter().filter(move |it| may_end(it.1)).map(|it| *it.0)
    }

    /// The claim of its next request on the pool.
    pub fn priority(&self) -> Priority {
        match (self.is_failing(), self.flights.is_empty()) {
            (true, _) => Priority::Probe,
            (false, true) => Priority::First,
            (false, false) => Priority::Further,
        }
    }

    fn room(&self, is_new: bool, standing: &Standing) -> usize {
        let window = match self.silence(standing) {
            _ if !standing.pause().is_zero() => 0,
            Some(_) if is_new => self.window.min(FIRST_WINDOW),
            Some(_) => 0,
            None => self.window,
        };
        window.saturating_sub(self.flights.values().filter(|it| it.is_new == is_new).count())
    }

    /// What to do with its oldest waiting `parcel`.
    pub fn admit(&self, parcel: &Parcel, standing: &Standing, pool: &Pool) -> Admission {
        let began = Vec::from_iter(self.flights.values().filter(|it| it.is_new).map(|it| it.began));
        // The pieces of a trace should arrive in order.
        let is_in_turn = !parcel.continues_a_trace || began.is_empty();
        let is_ready = is_in_turn && self.room(true, standing) > 0;
        if self.new_from > Some(Instant::now()) || !standing.pause().is_zero() {
            Admission::Owe
        } else if is_ready && pool.has_room(self.priority()) {
            Admission::Send
        } else if self.is_failing() {
            Admission::Owe
        } else if is_ready && (standing.is_prompt(PATIENCE) || !pool.is_clogged()) {
            // The backend is busy as a whole, and one late answer does not put this tenant to blame.
            Admission::Wait
        } else {
            // Any answer makes room, so half of its flights must be late. Without one, it waits until silent ones of other tenants are ended.
            let awaited = began.get(if is_in_turn { began.len() / 2 } else { 0 });
            let deadline =
                awaited.map_or(parcel.made_at + BACKEND_PATIENCE + PATIENCE, |&it| it + PATIENCE);
            if Instant::now() < deadline { Admission::Wait } else { Admission::Owe }
        }
    }

    /// How many stretches of its backlog it may send at `now`, besides those that are being read.
    pub fn room_for_backlog(&self, standing: &Standing, now: Instant) -> usize {
        let room = self.room(false, standing).saturating_sub(self.claims.len());
        if self.backlog_from > Some(now) { 0 } else { room }
    }

    /// Tells whether a stretch of its backlog is due at `now`.
    pub fn is_due(&self, now: Instant) -> impl Fn(&Stretch) -> bool + use<> {
        let retries_from = self.retries_from;
        move |it| it.due <= Some(now) && (it.failures == 0 || retries_from <= Some(now))
    }

    pub fn end_rests(&mut self) {
        (self.new_from, self.backlog_from, self.retries_from) = (None, None, None);
        self.backlog.make_all_due();
    }

    /// Its failures so far were probably the whole backend's.
    pub fn forgive(&mut self) {
        self.end_rests();
        (self.failures, self.new_failures, self.window) = (0, 0, self.window.max(FIRST_WINDOW));
    }

    /// Something of a flight was accepted.
    pub fn note_acceptance(&mut self) {
        if self.new_failures >= FAILURES_BEFORE_RESTING {
            self.end_rests();
        }
        (self.failures, self.new_failures, self.new_from, self.backlog_from) = (0, 0, None, None);
        self.window = REQUESTS_MAX.min(self.window + 1);
    }

    /// Nothing of a `flight` was accepted, and the backend should have this `rest` for its refusals. `is_about_spans` if those may
    /// be to blame, and not the tenant.
    pub fn note_failure(&mut self, flight: &Flight, rest: Duration, is_about_spans: bool) {
        let now = Instant::now();
        if flight.stretch.failures > 0 && is_about_spans {
            self.retries_from = Some(now + rest);
            return;
        }
        if !flight.is_new || self.failures == 0 {
            self.backlog_from = Some(now + backoff(self.failures, PROBE_BACKOFF_MAX).max(rest));
            self.failures += 1;
        }
        self.window = 1;
        self.new_failures = self.new_failures.saturating_add(u32::from(flight.is_new));
        if let Some(further) = self.new_failures.checked_sub(FAILURES_BEFORE_RESTING)
            && flight.is_new
            && !is_about_spans
        {
            self.new_from = Some(now + backoff(further, NEW_BACKOFF_MAX));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A tenant that is well, and has had a request without an answer since `began`.
    fn with_a_late_flight(pool: &Pool, began: Instant) -> (Lane, Standing) {
        let (mut lane, mut standing) = (Lane::new(Checkpoint::default()), Standing::default());
        let stretch = Stretch {
            start: Checkpoint::default(),
            end: Checkpoint::default(),
            spans_before: 0,
            spans: 1,
            terms: <_>::default(),
            failures: 0,
            due: None,
        };
        let (abort, mut charge) = (AbortHandle::new_pair().0, pool.charge(1_000, Priority::First));
        charge.mark_late();
        lane.flights.insert(1, Flight { stretch, began, is_new: true, abort, charge });
        standing.accepted_at = Some(began);
        (lane, standing)
    }

    #[test]
    fn a_tenant_with_one_late_answer_waits_for_a_busy_backend_but_not_for_a_clogged_pool() {
        let pool = Pool::within(512 << 20);
        let (lane, standing) = with_a_late_flight(&pool, Instant::now() - 2 * PATIENCE);
        let mut others = pool.charge(25 << 20, Priority::First);
        assert!(pool.is_short());
        assert!(matches!(lane.admit(&Parcel::empty(), &standing, &pool), Admission::Wait));
        others.mark_late();
        assert!(matches!(lane.admit(&Parcel::empty(), &standing, &pool), Admission::Owe));
    }

    #[test]
    fn a_request_is_not_ended_while_the_backend_works_off_those_of_its_time() {
        let began = Instant::now() - 2 * PATIENCE;
        let (lane, standing) = with_a_late_flight(&Pool::within(512 << 20), began);
        let ended = |later| lane.silent_flights(&standing, Some(began + later), false).count();
        assert_eq!([ended(PATIENCE / 10), ended(PATIENCE * 3 / 2)], [0, 1]);
    }
}
