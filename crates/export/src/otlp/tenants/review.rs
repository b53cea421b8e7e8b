//! Finds the tenants that fail by themselves, and keeps those from holding retention back.
//!
//! A backlog pins the store, which is right while the whole backend is away. But one tenant may be refused for ever, and the
//! disk would then fill and stop the intake of all. So a tenant is *apart* once its backlog has not shrunk for a while, although
//! the backend has since accepted a tenant that keeps up. Its backlog is then set aside as far as there is room for copies.
//!
//! That must show anew at each review, as the next failure may be the whole backend's. Only a tenant that is *shut out*, having had nothing
//! accepted for five minutes or ever, stays apart while the others are idle. And only its backlog is unpinned beyond the room for copies,
//! which can lose traces. Any other tenant may merely have had a burst. A process that resumes an export does not know who was accepted
//! before, so the five minutes count from its start.
//!
//! After an outage of the whole backend, tenants recover one after another, and retention is overdue. So for each second of that, a
//! tenant has one more second in which to begin catching up, up to five minutes.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use etg_core::{Tenant, WindowId};
use futures::FutureExt;

use super::lane::Lane;
use super::ledger::for_all_tenants;
use super::trend::{REVIEW_INTERVAL, is_long_refused};
use super::{Dispatcher, Event};
use crate::otlp::backlog::{STRETCHES_MAX, Stretch};
use crate::otlp::client::STALL_TIME;

/// The time between two copyings grows by so much with each object that is set aside, so that there are not too many.
const COPY_DELAY_PER_OBJECT: Duration = Duration::from_millis(20);
const COPY_DELAY_MAX: Duration = Duration::from_secs(300);
/// But the store is never pinned for much more output than this.
const COPY_DELAY_BYTES_MAX: usize = 64 << 20;
/// All shares of an export together have so many lanes, and each at least the second number.
const LANES_MAX: usize = 8_192;
const SHARES_LANES_MIN: usize = 1_024;
const NAMED_TENANTS_MAX: usize = 3;
/// While the backend accepts nothing or the lanes are full, the common backlog is read this seldom.
const COMMON_REST: Duration = Duration::from_secs(1);

impl Dispatcher<'_> {
    /// Whether tenants fail and none is known to be accepted.
    fn is_outage(&self) -> bool {
        let is_failing = |(tenant, lane): (&Tenant, &Lane)| {
            lane.is_failing() && lane.owed().next().is_some()
                || lane.silence(&self.standings.of(tenant)) > Some(STALL_TIME)
        };
        // The last answer may have been about a bad trace.
        let works = self.standings.accepted_at().is_some_and(|it| it.elapsed() < REVIEW_INTERVAL)
            || !self.standings.well().is_empty();
        self.lanes.iter().any(is_failing) && (self.standings.unreachable_at().is_some() || !works)
    }

    pub(super) fn review(&mut self) {
        let (is_outage, earlier) = (
            self.is_outage(),
            std::mem::replace(&mut self.reviewed_until, self.position.checkpoint),
        );
        for lane in self.lanes.values_mut() {
            lane.trend.follow(lane.owed().map(|it| it.spans).sum(), lane.is_failing(), is_outage);
        }
        // Traces that have failed alone do not show that their tenant is behind.
        let lags = |lane: &Lane| {
            lane.trend.is_stuck() && lane.owed().any(|it| it.failures == 0 && it.start < earlier)
        };
        let keeps_up = |it: &(Tenant, _)| !self.lanes.get(&it.0).is_some_and(lags);
        let latest = |tenants: Vec<_>| tenants.into_iter().filter(keeps_up).map(|it| it.1).max();
        let well_at = latest(self.standings.well());
        self.kept_up_at = well_at.max(latest(self.standings.accepted_within(REVIEW_INTERVAL)));
        // If those that keep up have failed since, an outage may have begun after the last review.
        let end = if well_at == self.kept_up_at { self.position.checkpoint } else { earlier };

        let delay = COPY_DELAY_MAX.min(COPY_DELAY_PER_OBJECT * self.set_aside.objects() as u32);
        let is_copying_due =
            self.copied_at.elapsed() > delay || self.bytes_since_copying > COPY_DELAY_BYTES_MAX;
        if is_copying_due {
            (self.copied_at, self.bytes_since_copying, self.is_copying_due) =
                (Instant::now(), 0, true);
        }
        let room = self.set_aside.room();
        for (tenant, Lane { trend, backlog, .. }) in &mut self.lanes {
            trend.judge(self.kept_up_at, self.standings.of(tenant).accepted_at.or(self.resumed_at));
            if trend.is_shut_out && !room.admits(tenant) {
                backlog.unpin_before(end);
            } else if trend.is_apart && room.admits(tenant) && is_copying_due {
                trend.copies_until = Some(end);
            }
        }
        if self
            .lanes
            .values()
            .map(|it| &it.backlog)
            .chain([&self.common])
            .any(|it| it.has_unpinned())
        {
            let store = &self.job.source.store;
            self.work.push(
                store
                    .low_watermark()
                    .map(|it| Event::LowWatermark(it.ok().map(|it| it.window)))
                    .boxed_local(),
            );
        }
    }

    /// Gives up the unpinned stretches before the `low_watermark`.
    pub(super) fn expire(&mut self, low_watermark: WindowId) {
        let mut expired = self.common.take_expired(low_watermark);
        for lane in self.lanes.values_mut() {
            let own = lane.backlog.take_expired(low_watermark);
            lane.trend.note_gone(own.iter().map(|it| it.spans).sum());
            expired.extend(own);
        }
        expired
            .iter()
            .for_each(|it| self.losses.add_reread(it, (it.spans, true), &self.job.health));
    }

    fn lanes_max(&self) -> usize {
        (LANES_MAX / self.job.source.share.count() as usize).max(SHARES_LANES_MIN)
    }

    /// Sets when the common backlog is read next.
    pub(super) fn pace_common(&mut self) {
        let is_working = self.standings.accepted_at().is_some_and(|it| it.elapsed() < COMMON_REST);
        let owing = self.lanes.values().filter(|it| it.owed().next().is_some()).count();
        let rest = if is_working && owing < self.lanes_max() / 2 {
            Duration::from_millis(10)
        } else {
            COMMON_REST
        };
        self.common_from = Instant::now() + rest;
    }

    /// Keeps the lanes and their backlogs within their bounds. Any sender can name further tenants.
    pub(super) fn trim(&mut self) {
        if let surplus @ 1.. = self.lanes.len().saturating_sub(self.lanes_max()) {
            // A tenant that is accepted keeps its lane longest, as its traces would be sent again with the common backlog.
            let worth = |(tenant, lane): (&Tenant, &Lane)| {
                (self.standings.of(tenant).accepted_at.is_some(), lane.used_at, tenant.clone())
            };
            let resting =
                BTreeSet::from_iter(self.lanes.iter().filter(|it| it.1.is_at_rest()).map(worth));
            let may_unpin = self.set_aside.is_limited()
                && self.kept_up_at.is_some()
                && is_long_refused(self.resumed_at);
            for (was_accepted, _, tenant) in resting.into_iter().take(surplus) {
                let mut lane = self.lanes.remove(&tenant).expect("it was just found");
                if may_unpin && !was_accepted {
                    lane.backlog.unpin_before(self.position.checkpoint);
                }
                lane.backlog
                    .stretches()
                    .iter()
                    .for_each(|&it| self.common.merge(for_all_tenants(it)));
            }
        }
        self.common.shrink_to(STRETCHES_MAX);
        let counts = self.lanes.values().map(|it| it.backlog.stretches().len());
        if counts.clone().sum::<usize>() > STRETCHES_MAX {
            let count = (STRETCHES_MAX / counts.filter(|&it| it > 0).count()).max(4);
            self.lanes.values_mut().for_each(|it| it.backlog.shrink_to(count));
        }
    }

    /// Tells the status which tenants fail, and whether all do.
    pub(super) fn report(&self) {
        let mut waiting = self.set_aside.spans_by_tenant();
        let mut failing = Vec::new();
        for (tenant, lane) in &self.lanes {
            *waiting.entry(tenant.clone()).or_default() +=
                lane.owed().map(|it: &Stretch| it.spans).sum::<u64>();
        }
        for (tenant, spans) in waiting {
            let standing = self.standings.of(&tenant);
            let silence = self.lanes.get(&tenant).and_then(|it| it.silence(&standing));
            if silence > Some(STALL_TIME) {
                failing.push((spans, tenant, "no answer".into()));
            } else if spans > 0 && !standing.last_failure.is_empty() {
                failing.push((spans, tenant, standing.last_failure));
            }
        }
        failing.sort_unstable_by(|a, b| b.cmp(a));
        let named = failing
            .iter()
            .take(NAMED_TENANTS_MAX)
            .map(|(_, tenant, why)| format!("{:?} ({why:.100})", tenant.name()));
        let named = Vec::from_iter(named).join(", ");
        let others = match failing.len().saturating_sub(NAMED_TENANTS_MAX) {
            0 => String::new(),
            count => format!(" and {count} others"),
        };
        let unpinned = match self.lanes.values().any(|it| it.backlog.has_unpinned()) {
            true => ", and retention no longer waits for all of that",
            false => "",
        };
        let plural = if failing.len() > 1 { "s" } else { "" };
        let health = &self.job.health;
        health.set_failing_tenants((!failing.is_empty()).then(|| {
            format!(
                "it fails for the tenant{plural} {named}{others}{unpinned}; have the backend accept the tenant{plural}, or leave \
                 those traces out with --where or a `drop` policy"
            )
        }));
        let answer = failing.first().filter(|_| self.is_outage());
        health.set_trouble(
            answer.map(|it| format!("the backend accepts no tenant, and answers {}", it.2)),
        );
    }
}
