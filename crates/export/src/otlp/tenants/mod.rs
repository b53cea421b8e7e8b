//! Exports with a tenant header, where each tenant is a destination of its own.
//!
//! ```text
//!                        one lane for each tenant
//!  batches --> parcels --> waiting --> flights --> the backend
//!                             |         |   ^
//!                             v         v   |  rereading
//!                            backlog: places in the store --> set aside, or unpinned (review)
//! ```
//!
//! The [`Dispatcher`] cuts each batch into a `parcel` for each tenant. The tenant's `lane` sends that at once if it has room. If the
//! tenant is paused or failing, or half of its requests have had no answer for a second, the lane keeps only the parcel's place, and reads
//! it again later (`rereading`). So the reading of new traces never waits long for one tenant, and a failing tenant costs neither memory nor writes.
//!
//! # Invariants
//!
//! 1. **Every span before [`Dispatcher::position`] is accepted, is set aside, or is in the [`Ledger`].** That also has the requests in
//!    flight, so the checkpoint need not wait for an answer.
//! 2. **No request and no copy has the traces of two tenants.**
//! 3. The requests in flight fit into the `pool`. If late ones clog that, those of tenants that have fallen silent are ended.

mod lane;
mod ledger;
mod parcel;
mod pool;
mod reading;
mod rereading;
mod review;
mod trend;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::{Duration, Instant};

use etg_core::{Tenant, WindowId};
use etg_store::Checkpoint;
use futures::future::{LocalBoxFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::sleep_until;
use tracing::{info, warn};

use self::lane::{Admission, Flight, Lane, PATIENCE};
pub use self::ledger::Ledger;
use self::parcel::{Delivered, Parcel, by_tenant};
pub use self::pool::Pool;
use self::pool::Priority;
use self::reading::Reading;
use self::trend::{FIRST_GRACE, REVIEW_INTERVAL};
use super::backlog::{Backlog, Stretch};
use super::delivery::{Delivery, REFUSALS_IN_A_ROW_MAX};
use super::in_flight::REQUESTS_MAX;
use super::losses::BacklogLosses;
use super::rejections::Rejections;
use super::set_aside::Queue;
use super::standing::{PROBE_BACKOFF_MAX, Standings};
use crate::ExportError;
use crate::position::Position;
use crate::reading::{Batch, Batches, Ready, Rereader, Sizes};
use crate::sharing::Job;

/// How often it looks whether a wait or a rest is over.
const TICK: Duration = Duration::from_millis(25);
const LEDGER_INTERVAL: Duration = Duration::from_millis(350);
/// After the backend was found unreachable, no new traces are read for this long. None could be sent.
const UNREACHABLE_TIME: Duration = Duration::from_secs(3);
/// So many connections are kept for further requests.
const IDLE_MAX: usize = 256;
const ACCEPTED_TENANTS_MAX: usize = 4;

enum Event {
    /// The flight with this number has ended. It has no result if it was aborted.
    Answered(Tenant, u64, Option<Box<(Delivery, Result<Delivered, ExportError>)>>),
    Read(Result<Reading, ExportError>),
    LowWatermark(Option<WindowId>),
}

/// Sends the traces of one share. It works only while a call of [`Self::during`] lasts.
pub struct Dispatcher<'a> {
    job: &'a Job,
    set_aside: &'a Queue,
    rereader: &'a Rereader,
    sizes: Sizes,
    pool: Pool,
    standings: Standings,
    /// It has none once the output has ended, or the share is given up.
    batches: Option<Batches<Vec<Parcel>>>,
    /// The tenant whose trace the last batch has ended within.
    unfinished: Option<Tenant>,
    lanes: BTreeMap<Tenant, Lane>,
    /// The tenants that have waiting parcels.
    waiting: BTreeSet<Tenant>,
    /// See [`Ledger::common`]. The second is its stretch that is being read, and the third is when the next may be.
    common: Backlog,
    common_claim: Option<Stretch>,
    common_from: Instant,
    /// The flights and the readings.
    work: FuturesUnordered<LocalBoxFuture<'a, Event>>,
    /// That of the last flight or reading.
    last_number: u64,
    /// A delivery that has never connected, and those that have and are idle.
    unused: Delivery,
    idle: Vec<Delivery>,
    /// Whether a reading for sending is under way, and one for copying.
    is_reading: [bool; 2],
    /// How many readings for sending it has begun, and when a failing tenant has last caused one.
    readings: u64,
    probed_at: Option<Instant>,
    /// When a flight last had something accepted, and when it last took the backend to be back after an outage.
    accepted_at: Option<Instant>,
    recovered_at: Option<Instant>,
    tick_due: Instant,
    review_due: Instant,
    ledger_due: Instant,
    /// The position at the last review.
    reviewed_until: Checkpoint,
    /// As of that review, the last acceptance of a tenant that keeps up.
    kept_up_at: Option<Instant>,
    /// When it began, unless the export began with it. Any tenant may have been accepted until then.
    pub resumed_at: Option<Instant>,
    copied_at: Instant,
    bytes_since_copying: usize,
    is_copying_due: bool,
    accepted: Vec<Tenant>,
    /// Whether it may begin to send anything of a backlog.
    pub is_resending: bool,
    /// Where the reading of new traces has got to, how many spans it has found, and whether that was all that the store had.
    pub position: Position,
    pub spans_read: u64,
    has_read_all: bool,
    /// Whether the output has ended there.
    pub has_ended: bool,
    /// What the next checkpoint must record.
    pub rejections: Rejections,
    pub losses: BacklogLosses,
    pub lost_pieces: Vec<(WindowId, WindowId)>,
    /// What the backend said to the last request that it did not accept.
    pub last_failure: String,
}

impl<'a> Dispatcher<'a> {
    /// Begins at `position`, after so many `spans_read`.
    pub fn new(
        (job, set_aside, rereader, sizes): (&'a Job, &'a Queue, &'a Rereader, Sizes),
        (unused, pool): (Delivery, Pool),
        (position, spans_read, ledger): (Position, u64, Ledger),
    ) -> Self {
        let parcels = move |batch: &Batch| {
            let tenants = by_tenant(&batch.traces).into_values();
            Vec::from_iter(tenants.map(|traces| Parcel::new(traces, sizes.piece_bytes)))
        };
        let lane = |(tenant, (backlog, next_span)): (Tenant, (Backlog, u64))| {
            let mut lane = Lane::new(position.checkpoint);
            if !backlog.has_unpinned() {
                lane.trend.grace = FIRST_GRACE;
            }
            (lane.backlog, lane.next_span) = (backlog, next_span);
            (tenant, lane)
        };
        let now = Instant::now();
        Self {
            job,
            set_aside,
            rereader,
            sizes,
            pool,
            standings: unused.client.standings.clone(),
            batches: Some(Batches::start(&job.source, (position, sizes), &job.health, parcels)),
            unfinished: None,
            lanes: ledger.own.into_iter().map(lane).collect(),
            waiting: BTreeSet::new(),
            common: ledger.common,
            common_claim: None,
            common_from: now,
            work: FuturesUnordered::new(),
            last_number: 0,
            unused,
            idle: Vec::new(),
            is_reading: [false; 2],
            readings: 0,
            probed_at: None,
            accepted_at: None,
            recovered_at: None,
            tick_due: now,
            ledger_due: now,
            review_due: now + REVIEW_INTERVAL,
            reviewed_until: position.checkpoint,
            kept_up_at: None,
            resumed_at: None,
            copied_at: now,
            bytes_since_copying: 0,
            is_copying_due: false,
            accepted: ledger.accepted,
            is_resending: true,
            position,
            spans_read,
            has_read_all: false,
            has_ended: false,
            rejections: Rejections::default(),
            losses: BacklogLosses::default(),
            lost_pieces: Vec::new(),
            last_failure: String::new(),
        }
    }

    /// Awaits `other` work, and sends meanwhile.
    pub async fn during<T>(&mut self, other: impl Future<Output = T>) -> Result<T, ExportError> {
        let mut other = pin!(other);
        loop {
            if Instant::now() >= self.tick_due {
                self.tick();
            }
            let may_read = self.may_read();
            let next = async { self.batches.as_mut().expect("it may read").next().await };
            tokio::select! {
                outcome = &mut other => return Ok(outcome),
                Some(event) = self.work.next() => self.handle(event)?,
                ready = next, if may_read => self.take(ready?),
                () = sleep_until(self.tick_due.into()) => {}
            }
            self.admit_waiting();
        }
    }

    /// Reads no further batch.
    pub fn stop_reading(&mut self) {
        self.batches = None;
    }

    /// Whether nothing is in flight, or is about to be.
    pub fn is_at_rest(&self) -> bool {
        self.waiting.is_empty() && self.work.is_empty()
    }

    /// How many spans have failed or were passed over.
    fn owed_spans(&self) -> u64 {
        let own = self.lanes.values().flat_map(Lane::owed);
        own.chain(self.common.stretches()).chain(&self.common_claim).map(|it| it.spans).sum()
    }

    /// Whether it has sent all that the store had, but for the tenants that fail by themselves.
    pub fn is_caught_up(&self) -> bool {
        let is_behind = |it: &Lane| !it.trend.is_apart && it.owed().any(|it| !it.terms.is_unpinned);
        self.has_read_all
            && self.common.pinned().next().is_none()
            && !self.lanes.values().any(is_behind)
    }

    pub fn owes_nothing(&self) -> bool {
        self.common.stretches().is_empty()
            && self.lanes.values().all(|it| it.backlog.stretches().is_empty())
    }

    /// Makes everything due that no pause holds back.
    pub fn end_rests(&mut self) {
        self.lanes.values_mut().for_each(Lane::end_rests);
    }

    pub fn is_ledger_due(&self) -> bool {
        Instant::now() >= self.ledger_due
    }

    /// All that is not accepted before its position. This also brings the status up to date.
    pub fn ledger(&mut self) -> Ledger {
        self.ledger_due = Instant::now() + LEDGER_INTERVAL;
        self.trim();
        self.report();
        let mut well = self.standings.well();
        well.sort_unstable_by_key(|it| (!self.accepted.contains(&it.0), std::cmp::Reverse(it.1)));
        let well = Vec::from_iter(well.into_iter().map(|it| it.0).take(ACCEPTED_TENANTS_MAX));
        if well.iter().any(|it| !self.accepted.contains(it)) {
            self.accepted = well;
        }
        let own = self.lanes.iter().filter(|it| it.1.unaccepted().next().is_some());
        let own = own.map(|(tenant, it)| {
            (tenant.clone(), (it.unaccepted().copied().collect(), it.next_span))
        });
        let common = self.common.stretches().iter().chain(&self.common_claim).copied().collect();
        Ledger {
            common,
            own: own.collect(),
            accepted: self.accepted.clone(),
            owed_spans: self.owed_spans(),
        }
    }

    fn lane(&mut self, tenant: &Tenant) -> &mut Lane {
        self.lanes.entry(tenant.clone()).or_insert_with(|| Lane::new(self.position.checkpoint))
    }

    fn may_read(&self) -> bool {
        let waiting = self.waiting.iter().flat_map(|it| &self.lanes[it].waiting);
        self.batches.is_some()
            && self.standings.unreachable_at().is_none_or(|it| it.elapsed() > UNREACHABLE_TIME)
            && waiting.map(|it| it.0.bytes).sum::<usize>() < self.sizes.batch_bytes
    }

    fn tick(&mut self) {
        let now = Instant::now();
        self.tick_due = now + TICK;
        if now >= self.review_due && self.batches.is_some() {
            self.review_due = now + REVIEW_INTERVAL;
            self.review();
        }
        let flights = self.lanes.values_mut().flat_map(|it| it.flights.values_mut());
        flights.filter(|it| now - it.began > PATIENCE).for_each(|it| it.charge.mark_late());
        if self.must_make_room() {
            self.end_silent_flights();
        }
        if self.is_resending && !self.is_reading[0] {
            self.begin_resending();
        }
        if self.is_copying_due && !self.is_reading[1] {
            self.begin_copying();
        }
    }

    fn handle(&mut self, event: Event) -> Result<(), ExportError> {
        match event {
            Event::Answered(tenant, number, Some(answer)) => {
                let (mut delivery, delivered) = *answer;
                self.rejections.take_over(&mut delivery.rejections);
                self.conclude_flight((&tenant, number), delivered?, &delivery);
                self.idle.extend((self.idle.len() < IDLE_MAX).then_some(delivery));
            }
            Event::Answered(_, _, None) | Event::LowWatermark(None) => {}
            Event::Read(reading) => {
                self.conclude_reading(reading?);
                self.tick_due = Instant::now();
            }
            Event::LowWatermark(Some(window)) => self.expire(window),
        }
        Ok(())
    }

    fn take(&mut self, Ready { batch, encoded: parcels, .. }: Ready<Vec<Parcel>>) {
        for mut parcel in parcels {
            let tenant = parcel.tenant().clone();
            parcel.continues_a_trace = self.unfinished.as_ref() == Some(&tenant);
            parcel.made_at = Instant::now();
            let lane = self.lane(&tenant);
            let stretch = parcel.stretch(lane.next_span);
            (lane.next_span, lane.used_at) = (lane.next_span + stretch.spans, parcel.made_at);
            lane.waiting.push_back((parcel, stretch));
            self.spans_read += stretch.spans;
            self.waiting.insert(tenant);
        }
        let last = batch.traces.last().filter(|it| !it.is_last);
        self.unfinished = last.map(|it| it.notes.tenant.clone());
        self.bytes_since_copying += batch.bytes;
        (self.position, self.has_read_all) = (batch.position, batch.caught_up_at.is_some());
        batch.caught_up_at.inspect(|&time| self.job.health.set_caught_up(time));
        self.job.health.note_progress();
        self.has_ended = batch.is_last;
        self.batches.take_if(|_| batch.is_last);
    }

    /// Sends the waiting parcels that have room, and keeps the places of those that are to wait no longer.
    fn admit_waiting(&mut self) {
        let mut tenants = Vec::from_iter(
            std::mem::take(&mut self.waiting).into_iter().map(|it| (self.standings.of(&it), it)),
        );
        // If the pool has no room for all, a tenant that is known to be well goes first.
        tenants.sort_by_key(|it| !it.0.is_well());
        for (standing, tenant) in tenants {
            loop {
                let lane = self.lanes.get_mut(&tenant).expect("a lane stays while it has parcels");
                let Some((parcel, _)) = lane.waiting.front() else { break };
                let admission = lane.admit(parcel, &standing, &self.pool);
                if let Admission::Wait = admission {
                    self.waiting.insert(tenant);
                    break;
                }
                let (parcel, stretch) = lane.waiting.pop_front().expect("it was just found");
                match admission {
                    Admission::Send => self.launch(parcel, stretch, true),
                    _ => lane.backlog.merge(stretch),
                }
            }
        }
    }

    fn launch(&mut self, parcel: Parcel, stretch: Stretch, is_new: bool) {
        let tenant = parcel.tenant().clone();
        let lane = self.lanes.get_mut(&tenant).expect("it has the parcel's place");
        let mut delivery = self.idle.pop().unwrap_or_else(|| self.unused.limited_to(REQUESTS_MAX));
        // For a failing tenant, a request with new traces is only a probe.
        delivery.refusals_max = if is_new && lane.is_failing() { 1 } else { REFUSALS_IN_A_ROW_MAX };
        delivery.is_ending = self.has_ended;
        let charge = self.pool.charge(parcel.bytes, lane.priority());
        let (flight, abort) = abortable(async move {
            let delivered = parcel.deliver(stretch, &mut delivery).await;
            Box::new((delivery, delivered))
        });
        self.last_number += 1;
        let number = self.last_number;
        lane.flights
            .insert(number, Flight { stretch, began: Instant::now(), is_new, abort, charge });
        self.work
            .push(flight.map(move |it| Event::Answered(tenant, number, it.ok())).boxed_local());
    }

    fn conclude_flight(
        &mut self,
        (tenant, number): (&Tenant, u64),
        delivered: Delivered,
        delivery: &Delivery,
    ) {
        let Delivered { tally, leftover, is_about_spans } = delivered;
        // It may have been ended just as its answer came.
        let Some(lane) = self.lanes.get_mut(tenant) else { return };
        let Some(flight) = lane.flights.remove(&number) else { return };
        let was_failing = lane.is_failing();
        if tally.refused > 0 {
            self.last_failure =
                format!("{}, for the tenant {:?}", delivery.last_failure, tenant.name());
        }
        if tally.accepted > 0 {
            lane.note_acceptance();
        } else {
            lane.note_failure(&flight, tally.rest_for_refusals(), is_about_spans);
        }
        if leftover.is_empty() && !flight.is_new {
            lane.backlog.resume_after(&flight.stretch);
        }
        leftover.into_iter().for_each(|it| lane.backlog.merge(it));
        match (was_failing, lane.is_failing()) {
            (false, true) => warn!("traces will be sent again later: {}", self.last_failure),
            (true, false) => info!("the tenant {:?} is accepted again", tenant.name()),
            _ => {}
        }
        if !flight.is_new && !lane.is_failing() {
            self.tick_due = Instant::now();
        }
        if tally.accepted > 0 {
            self.note_acceptance(was_failing);
        }
    }

    /// If a tenant that `was_failing` is the first to be accepted for a while, the whole backend may be back. All others then
    /// start afresh, which also lets them share their readings. Their own backoffs would spread them over half a minute.
    fn note_acceptance(&mut self, was_failing: bool) {
        let now = Instant::now();
        let is_first = self.accepted_at.replace(now).is_none_or(|it| now - it > PATIENCE);
        if was_failing
            && is_first
            && self.recovered_at.is_none_or(|it| now - it > PROBE_BACKOFF_MAX)
        {
            self.recovered_at = Some(now);
            self.lanes.values_mut().for_each(Lane::forgive);
        }
    }

    fn must_make_room(&self) -> bool {
        self.pool.is_short() && self.pool.is_clogged()
    }

    /// Ends the oldest flights of silent tenants until the pool has room. The backend may yet take those, and then gets their spans twice.
    fn end_silent_flights(&mut self) {
        let is_needed = self.waiting.iter().any(|it| self.lanes[it].priority() == Priority::First)
            && !self.pool.has_room(Priority::First);
        let served_until = self.standings.served_until();
        let mut silent = BTreeMap::new();
        for (tenant, lane) in self.lanes.iter().filter(|it| !it.1.flights.is_empty()) {
            let flights = lane.silent_flights(&self.standings.of(tenant), served_until, is_needed);
            silent.extend(flights.map(|it| (it, tenant.clone())));
        }
        for (number, tenant) in silent {
            if !self.must_make_room() {
                break;
            }
            let lane = self.lanes.get_mut(&tenant).expect("it was just found");
            let flight = lane.flights.remove(&number).expect("it was just found");
            flight.abort.abort();
            lane.note_failure(&flight, Duration::ZERO, false);
            lane.backlog.merge(flight.stretch);
            self.standings.note_silence(tenant);
        }
    }
}
