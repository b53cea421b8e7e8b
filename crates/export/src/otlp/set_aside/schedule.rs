//! Decides which object is sent again next.
//!
//! Of the objects that may go, the one that has been due for longest does. What keeps an object from going is a *rest*, which follows
//! an attempt that had nothing accepted, or a lack of room. Both are kept apart, so that what the backend will never take starves nothing else:
//!
//! - Each tenant has its own rests, one for each [`Turn`].
//! - Each [`Track`] has its own requests in flight.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;

use super::kinds::{Owner, Sending, Track, Turn};
use super::{Entry, OBJECT_BYTES, Queue};
use crate::ExportError;
use crate::otlp::backlog::backoff;
use crate::otlp::delivery::{Delivery, Tally};
use crate::otlp::standing::{PROBE_BACKOFF_MAX, Standings};
use crate::sharing::Job;

/// What another process sets aside is found within this time.
const LISTING_INTERVAL: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// While an object is being read, the next waits, as its size is unknown. So it looks again sooner.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A destination that was accepted within this time counts as working.
const WORKING_TIME: Duration = Duration::from_secs(10);

struct Schedule {
    standings: Standings,
    names_tenants: bool,
    /// When each rest ends. Probes have one rest for all turns.
    rests: BTreeMap<(Owner, Option<Turn>), Instant>,
    /// The deliveries of each track that have no object.
    idle: [Vec<Delivery>; 3],
}

impl Schedule {
    fn is_working(&self, owner: &Owner) -> bool {
        let accepted_at = match owner {
            Owner::Tenant(tenant) => self.standings.of(tenant).accepted_at,
            _ if self.names_tenants => None,
            _ => self.standings.accepted_at(),
        };
        accepted_at.is_some_and(|it| it.elapsed() < WORKING_TIME)
    }

    /// The track on which `entry` may go now, if any.
    fn track(&self, entry: &Entry, now: Instant) -> Option<Track> {
        let is_probe = match &entry.owner {
            Owner::Unknown => false,
            Owner::Tenant(tenant) if !self.standings.of(tenant).pause().is_zero() => return None,
            owner => self.names_tenants && !self.is_working(owner),
        };
        let track = match (is_probe, entry.is_suspect) {
            (true, _) => Track::Probe,
            (false, true) => Track::Suspect,
            (false, false) => Track::Usual,
        };
        let rest = self.rests.get(&(entry.owner.clone(), (!is_probe).then_some(entry.turn)));
        (rest.is_none_or(|&it| it <= now) && !self.idle[track as usize].is_empty()).then_some(track)
    }

    /// Notes the `tally` of an attempt with `entry` that `began` then.
    fn rest(
        &mut self,
        (entry, track): (Entry, Track),
        (tally, delivery): (Tally, &Delivery),
        began: Instant,
    ) {
        let Some(rest) = delivery.rest_after_retry(&tally, began) else { return };
        let (turn, rest) = match track {
            Track::Probe => {
                (None, backoff(entry.failures, PROBE_BACKOFF_MAX).max(delivery.rest(&tally)))
            }
            // A stall has been a rest already, and says nothing about the other objects.
            _ if tally.has_stalled => return,
            _ if entry.turn == Turn::Recent && self.is_working(&entry.owner) => return,
            _ => (Some(entry.turn), rest),
        };
        let now = Instant::now();
        self.rests.retain(|_, end| *end > now);
        let end = self.rests.entry((entry.owner, turn)).or_insert(now);
        *end = (now + rest).max(*end);
    }
}

impl Queue {
    /// Sends the objects again as they fall due, until the exporter `is_over` with new traces.
    pub async fn keep_retrying(
        &self,
        delivery: Delivery,
        job: &Job,
        is_over: &Cell<bool>,
    ) -> Result<(), ExportError> {
        let deliveries = |(objects, requests)| {
            let of_track = delivery.limited_to(requests);
            Vec::from_iter((0..objects).map(|_| of_track.twin()))
        };
        let mut schedule = Schedule {
            standings: delivery.client.standings.clone(),
            names_tenants: self.names_tenants,
            rests: BTreeMap::new(),
            idle: Track::ALL.map(Track::limits).map(deliveries),
        };
        let (mut attempts, mut listed_at) = (FuturesUnordered::new(), Instant::now());
        while !(is_over.get() && attempts.is_empty()) {
            let now = Instant::now();
            if now - listed_at > LISTING_INTERVAL {
                listed_at = now;
                self.list().await?;
            }
            if !is_over.get()
                && let Some((entry, track)) = self.take_due(now, |it| schedule.track(it, now))
            {
                let mut delivery = schedule.idle[track as usize].pop().expect("one is idle");
                attempts.push(async move {
                    let tally = self.send((entry.clone(), track), &mut delivery, job).await;
                    ((entry, track), tally, delivery, now)
                });
            }
            let is_reading = self.sending.borrow().values().any(|it| it.bytes.is_none());
            tokio::select! {
                Some((sent, tally, delivery, began)) = attempts.next() => {
                    let track = sent.1;
                    schedule.rest(sent, (tally?, &delivery), began);
                    schedule.idle[track as usize].push(delivery);
                }
                () = sleep(if is_reading { BUSY_POLL_INTERVAL } else { POLL_INTERVAL }) => {}
            }
        }
        Ok(())
    }

    /// Marks the object that has been due for longest at `now` as being sent, of those that have a `track` with room.
    ///
    /// The objects on their way have [`OBJECT_BYTES`] and one more object at most, and so do the probes. That bounds the memory, and
    /// the load on a backend that stalls because it is slow.
    pub(super) fn take_due(
        &self,
        now: Instant,
        track: impl Fn(&Entry) -> Option<Track>,
    ) -> Option<(Entry, Track)> {
        let (entries, mut sending) = (self.entries.borrow(), self.sending.borrow_mut());
        let has_room = [false, true].map(|is_probe| {
            let alike = sending.values().filter(|it| (it.track == Track::Probe) == is_probe);
            alike.map(|it| it.bytes.unwrap_or(OBJECT_BYTES)).sum::<usize>() < OBJECT_BYTES
        });
        let may_go = |entry: &Entry, track: Track| match track {
            Track::Probe => has_room[1] && sending.values().all(|it| it.owner != entry.owner),
            _ => has_room[0],
        };
        let mut chosen: Option<(&Entry, Track)> = None;
        for entry in entries.iter().filter(|it| it.due <= Some(now)) {
            if chosen.is_none_or(|it| entry.due < it.0.due)
                && !sending.contains_key(&entry.object)
                && let Some(track) = track(entry).filter(|&it| may_go(entry, it))
            {
                chosen = Some((entry, track));
            }
        }
        let (entry, track) = chosen?;
        let on_its_way = Sending { owner: entry.owner.clone(), track, bytes: None };
        sending.insert(entry.object.clone(), on_its_way);
        Some((entry.clone(), track))
    }
}
