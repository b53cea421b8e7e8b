//! Reads the places in tenants' backlogs from the store again, in order to send them or to set them aside.
//!
//! The store has all tenants' traces mixed. So one reading serves every tenant that is owed something in its range, and hundreds
//! of tenants that recover together cost no more reading than one.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::FutureExt;

use super::parcel::{Parcel, by_tenant};
use super::pool::Priority;
use super::reading::{Claim, Reading, is_near};
use super::{Dispatcher, Event};
use crate::ExportError;
use crate::otlp::backlog::{Stretch, Terms};
use crate::trace::ExportedTrace;

/// Failing tenants cause a reading this often at most, as it most likely leads to nothing.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// One in so many readings is for the tenant that has waited longest. It often opens a part for that tenant alone.
const FAIR_TURN_INTERVAL: u64 = 8;
/// A copying reads until it has so many bytes or has taken this long, and then writes an object for each tenant.
const COPY_BYTES: usize = 4 << 20;
const COPY_TIME: Duration = Duration::from_secs(2);
/// A reading that several tenants share takes up to so many batches, if the pool has room for their requests.
const BATCHES_MAX: usize = 8;

impl Dispatcher<'_> {
    /// Begins to read what some tenant may send now.
    ///
    /// Most turns go to the oldest place, and some to the tenant that has waited longest. The first lets tenants that lag catch up
    /// with the others, after which they share their readings. The second keeps one tenant's long backlog from delaying another's short one.
    pub(super) fn begin_resending(&mut self) {
        let now = Instant::now();
        let may_probe = self.probed_at.is_none_or(|it| now - it > PROBE_INTERVAL);
        let mut ready = Vec::new();
        for (tenant, lane) in self.lanes.iter().filter(|it| !it.1.backlog.stretches().is_empty()) {
            let room = lane.room_for_backlog(&self.standings.of(tenant), now);
            if room > 0 && self.pool.has_room(lane.priority().min(Priority::Further)) {
                let is_due = lane.is_due(now);
                let first =
                    lane.backlog.stretches().iter().filter(|it| is_due(it)).min_by_key(|it| it.due);
                ready.extend(first.map(|&first| {
                    (tenant.clone(), room, first, lane.is_failing(), lane.served_at)
                }));
            }
        }
        let leaders = ready.iter().filter(|it| may_probe || !it.3);
        let leader = match (self.readings + 1) % FAIR_TURN_INTERVAL {
            0 => leaders.min_by_key(|it| it.4),
            _ => leaders.min_by_key(|it| (it.3, it.2.start)),
        };
        let Some(&(_, _, first, is_probe, _)) = leader.filter(|_| !self.is_common_due(now)) else {
            return self.begin_handing_out(now);
        };
        self.probed_at = self.probed_at.max(is_probe.then_some(now));
        let mut claims = Vec::new();
        for (tenant, room, ..) in ready {
            let lane = self.lanes.get_mut(&tenant).expect("it was just found");
            let is_due = lane.is_due(now);
            let is_within = |it: &Stretch| is_near(&first, it) && is_due(it);
            claims.extend(
                lane.backlog
                    .take(room, is_within)
                    .into_iter()
                    .map(|it| Claim::new(Some(tenant.clone()), it)),
            );
        }
        self.begin(claims, false);
    }

    /// The common backlog goes first whenever its rest is over.
    fn is_common_due(&self, now: Instant) -> bool {
        !self.common.stretches().is_empty()
            && self.common_from <= now
            && self.pool.has_room(Priority::Further)
    }

    fn begin_handing_out(&mut self, now: Instant) {
        if self.is_common_due(now) {
            let claims = self.common.take(1, |_| true).into_iter().map(|it| Claim::new(None, it));
            self.begin(claims.collect(), false);
        }
    }

    /// Begins to set aside what the last review has chosen for that.
    pub(super) fn begin_copying(&mut self) {
        let (mut claims, room) = (Vec::new(), self.set_aside.room());
        for (tenant, lane) in &mut self.lanes {
            let Some(end) = lane.trend.copies_until else { continue };
            let is_wanted = |it: &Stretch| !it.terms.is_unpinned && it.start < end;
            let taken =
                lane.backlog.take(if room.admits(tenant) { usize::MAX } else { 0 }, is_wanted);
            lane.trend.copies_until.take_if(|_| taken.is_empty());
            claims.extend(taken.into_iter().map(|it| Claim::new(Some(tenant.clone()), it)));
        }
        self.is_copying_due = !claims.is_empty();
        self.begin(claims, true);
    }

    fn begin(&mut self, claims: Vec<Claim>, is_copying: bool) {
        if claims.is_empty() {
            return;
        }
        self.readings += u64::from(!is_copying);
        self.last_number += 1;
        let number = self.last_number;
        for Claim { tenant, stretch, .. } in &claims {
            match tenant {
                Some(tenant) => self.lane(tenant).claims.push((number, *stretch)),
                None => self.common_claim = Some(*stretch),
            }
        }
        self.is_reading[usize::from(is_copying)] = true;
        let mut sizes = self.sizes;
        if !is_copying {
            let tenants = claims.iter().filter_map(|it| it.tenant.as_ref());
            let well = BTreeSet::from_iter(tenants.filter(|it| !self.lanes[it].is_failing()));
            let batches = well.len().min(self.pool.room_for(sizes.batch_bytes));
            sizes.batch_bytes *= batches.clamp(1, BATCHES_MAX);
        }
        let tenants = claims.iter().filter_map(|it| it.tenant.clone());
        let shut_out = BTreeSet::from_iter(tenants.filter(|it| self.lanes[it].trend.is_shut_out));
        let (place, queue) = ((&self.job.source, self.position, sizes), self.set_aside);
        let rereader = self.rereader;
        let read = async move {
            let (mut reading, began, mut bytes) =
                (Reading { number, is_copying, claims }, Instant::now(), 0);
            while let Some(further) = reading.advance(rereader, place).await? {
                bytes += further;
                if !is_copying || bytes >= COPY_BYTES || began.elapsed() > COPY_TIME {
                    break;
                }
            }
            if is_copying {
                reading.copy(queue, place.0.store.is_billed(), &shut_out).await;
            }
            for claim in &mut reading.claims {
                let Stretch { start, terms, .. } = claim.stretch;
                let is_short =
                    claim.rest.is_err_and(|it| it > 0) && !terms.is_unpinned && !terms.is_estimate;
                if is_short && place.0.is_done_by_another(start.window).await? {
                    claim.rest = Err(0);
                }
            }
            Ok::<_, ExportError>(reading)
        };
        self.work.push(read.map(Event::Read).boxed_local());
    }

    /// Sends what a `reading` has found, unless that is set aside, and puts the rest back.
    pub(super) fn conclude_reading(&mut self, reading: Reading) {
        let Reading { number, is_copying, claims } = reading;
        self.is_reading[usize::from(is_copying)] = false;
        for Claim { tenant, stretch, traces, rest, has_gaps, is_uncopied, lost_pieces } in claims {
            self.losses.add_reread(&stretch, (rest.err().unwrap_or(0), has_gaps), &self.job.health);
            self.lost_pieces.extend(lost_pieces);
            let Some(tenant) = tenant else {
                self.common_claim = None;
                rest.into_iter().for_each(|it| self.common.insert(it));
                self.hand_out(&traces, stretch.terms);
                continue;
            };
            let lane = self.lane(&tenant);
            lane.claims.retain(|it| it.0 != number);
            rest.into_iter().for_each(|it| lane.backlog.merge(it));
            let has_moved = !rest.is_ok_and(|it| it.start == stretch.start);
            if is_copying {
                lane.trend.copies_until.take_if(|_| is_uncopied);
                lane.trend.note_gone(stretch.spans - rest.map_or(0, |it| it.spans));
                continue;
            }
            lane.served_at = lane.served_at.max(has_moved.then(Instant::now));
            let Stretch { terms, failures, mut spans_before, .. } = stretch;
            for parcel in Parcel::cut(traces, self.sizes) {
                let stretch = Stretch { terms, failures, ..parcel.stretch(spans_before) };
                spans_before += stretch.spans;
                self.launch(parcel, stretch, false);
            }
        }
    }

    /// Gives these `traces` from the common backlog to the lanes of their tenants.
    fn hand_out(&mut self, traces: &[ExportedTrace], terms: Terms) {
        let is_common = |trace: &&ExportedTrace| {
            self.lanes.get(&trace.notes.tenant).is_none_or(|it| trace.start < it.since)
        };
        let terms = Terms { is_estimate: true, ..terms };
        for (tenant, traces) in by_tenant(traces.iter().filter(is_common)) {
            let parcel = Parcel::new(traces, self.sizes.piece_bytes);
            let lane = self.lane(&tenant);
            let stretch = Stretch { terms, ..parcel.stretch(lane.next_older_span) };
            lane.next_older_span += stretch.spans;
            lane.waiting.push_back((parcel, stretch));
            self.waiting.insert(tenant);
        }
        self.pace_common();
    }
}
