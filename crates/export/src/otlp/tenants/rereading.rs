//! Reads the places in tenants' backlogs from the store again, in order to send them or to set them aside.
//!
//! The store has all tenants' traces mixed. So one reading serves every tenant that is owed something in its range, and hundreds
//! of tenants that recover together cost no more reading than one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use etg_core::{Tenant, WindowId};
use etg_store::StoreError;
use futures::{FutureExt, StreamExt, stream};

use super::parcel::{Parcel, by_tenant};
use super::pool::Priority;
use super::{Dispatcher, Event};
use crate::ExportError;
use crate::otlp::backlog::{Stretch, Terms};
use crate::otlp::request::Request;
use crate::otlp::set_aside::{self, Queue};
use crate::position::Position;
use crate::reading::{Reread, Sizes, Source, read_again};
use crate::trace::ExportedTrace;

/// Failing tenants cause a reading this often at most, as it most likely leads to nothing.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A copying reads until it has so many bytes or has taken this long, and then writes an object for each tenant.
const COPY_BYTES: usize = 4 << 20;
const COPY_TIME: Duration = Duration::from_secs(2);
/// A reading that several tenants share takes up to so many batches, if the pool has room for their requests.
const BATCHES_MAX: usize = 8;
const WRITES_AT_ONCE: usize = 16;

/// A stretch that is being read again.
pub struct Claim {
    /// It has none if it is from the common backlog.
    tenant: Option<Tenant>,
    stretch: Stretch,
    /// Its traces so far.
    traces: Vec<ExportedTrace>,
    /// What is still to be read, or else how many of its spans were not found.
    rest: Result<Stretch, u64>,
    has_gaps: bool,
    /// It could not be set aside.
    is_uncopied: bool,
    /// The windows of which early pieces may be gone.
    lost_pieces: Option<(WindowId, WindowId)>,
}

impl Claim {
    fn new(tenant: Option<Tenant>, stretch: Stretch) -> Self {
        let (traces, has_gaps, is_uncopied, lost_pieces) = Default::default();
        Self { tenant, stretch, traces, rest: Ok(stretch), has_gaps, is_uncopied, lost_pieces }
    }
}

/// Whether a reading of `first` can serve `other` too, without opening a further part. Opening is most of its cost.
fn is_near(first: &Stretch, other: &Stretch) -> bool {
    let (start, end) = (other.start, first.end);
    start >= first.start && (start.window, start.shard) <= (end.window, end.shard)
}

/// One pass over a range of the output.
pub struct Reading {
    number: u64,
    pub is_copying: bool,
    claims: Vec<Claim>,
}

impl Reading {
    /// Reads one batch from the first place that is claimed, and returns how many bytes of that it has kept.
    async fn advance(
        &mut self,
        (source, position, sizes): (&Source, Position, Sizes),
    ) -> Result<Option<usize>, StoreError> {
        let rests = || self.claims.iter().filter_map(|it| it.rest.ok());
        let Some(first) = rests().min_by_key(|it| it.start) else { return Ok(None) };
        let selection = first.terms.selection;
        let alike = rests().filter(|it| is_near(&first, it) && it.terms.selection == selection);
        let end = alike.map(|it| it.end).fold(first.end, Ord::max);
        let source = source.as_selected_by(selection);
        let Reread { traces, goes_on_at, may_lack_pieces, has_gaps } =
            read_again(&source, (first.start..end, position), sizes).await?;
        let reached = goes_on_at.unwrap_or(end);
        let mut of_tenants = BTreeMap::<_, Vec<_>>::new();
        traces.iter().for_each(|it| of_tenants.entry(&it.notes.tenant).or_default().push(it));
        let (all, mut bytes) = (Vec::from_iter(&traces), 0);
        for claim in &mut self.claims {
            let is_reached = |it: &Stretch| it.start < reached && it.terms.selection == selection;
            let Some(rest) = claim.rest.ok().filter(is_reached) else { continue };
            let own = claim.tenant.as_ref().map_or(Some(&all), |it| of_tenants.get(it));
            let own = own.into_iter().flatten().filter_map(|it| it.copy(rest.start..rest.end));
            let own = Vec::from_iter(own);
            bytes += own.iter().map(|it| it.content.whole_bytes()).sum::<usize>();
            claim.rest =
                rest.after(own.iter().map(|it| it.content.len() as u64).sum(), Some(reached));
            claim.traces.extend(own);
            claim.has_gaps |= has_gaps;
            if may_lack_pieces && !rest.terms.is_unpinned {
                claim.lost_pieces = Some((claim.stretch.start.window, reached.window));
            }
        }
        Ok(Some(bytes))
    }

    /// Sets what it has read aside. A claim for which that fails is as it was before, but is unpinned if it would fail again. A bucket
    /// may just be unavailable, whereas a disk is full.
    async fn copy(&mut self, queue: &Queue, is_in_bucket: bool) {
        let mut of_tenants = BTreeMap::<_, Vec<_>>::new();
        self.claims
            .iter_mut()
            .for_each(|it| of_tenants.entry(it.tenant.clone()).or_default().push(it));
        let write = async |claims: Vec<&mut Claim>| {
            let requests =
                Vec::from_iter(claims.iter().filter_map(|it| Request::of(&it.traces, 0)));
            let fits = requests.iter().all(set_aside::fits);
            let is_written = fits && queue.add(&requests, 1).await.is_ok();
            for claim in claims {
                claim.traces.clear();
                if !is_written {
                    claim.stretch.terms.is_unpinned = queue.is_limited() && !(fits && is_in_bucket);
                    *claim = Claim {
                        is_uncopied: true,
                        ..Claim::new(claim.tenant.take(), claim.stretch)
                    };
                }
            }
        };
        stream::iter(of_tenants.into_values()).for_each_concurrent(WRITES_AT_ONCE, write).await;
    }
}

impl Dispatcher<'_> {
    /// Begins to read what some tenant may send now.
    ///
    /// Turns alternate between the oldest place and the tenant that has waited longest. The first lets tenants that lag catch up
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
        let leader = match self.readings % 2 {
            0 => leaders.min_by_key(|it| (it.3, it.2.start)),
            _ => leaders.min_by_key(|it| it.4),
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
        let (place, queue) = ((&self.job.source, self.position, sizes), self.set_aside);
        let read = async move {
            let (mut reading, began, mut bytes) =
                (Reading { number, is_copying, claims }, Instant::now(), 0);
            while let Some(further) = reading.advance(place).await? {
                bytes += further;
                if !is_copying || bytes >= COPY_BYTES || began.elapsed() > COPY_TIME {
                    break;
                }
            }
            if is_copying {
                reading.copy(queue, place.0.store.is_billed()).await;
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
