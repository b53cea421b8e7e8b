//! How the backend has treated each tenant lately. Without a tenant header, all requests count as those of the default tenant.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use etg_core::Tenant;

use super::outcome::Outcome;
use super::pause::PAUSE_MAX;

/// Any sender can name further tenants. Beyond so many, the half that was answered longest ago is forgotten.
const TENANTS_MAX: usize = 16_384;
/// The longest that a failing tenant's backlog waits between two attempts.
pub const PROBE_BACKOFF_MAX: Duration = Duration::from_secs(30);
/// An older acceptance says little about the backend.
const RECENT: Duration = Duration::from_secs(60);

/// What the answers for one tenant have shown.
#[derive(Clone, Default)]
pub struct Standing {
    /// How many requests in a row have failed.
    pub failures: u32,
    /// What the backend said to the last of those.
    pub last_failure: Arc<str>,
    pub answered_at: Option<Instant>,
    pub accepted_at: Option<Instant>,
    /// How long its last accepted request has taken.
    pub latency: Duration,
    paused_until: Option<Instant>,
}

impl Standing {
    /// Whether its last request was accepted.
    pub fn is_well(&self) -> bool {
        self.failures == 0 && self.accepted_at.is_some()
    }

    /// Whether a request was accepted within the last `time`, and has not taken longer either.
    pub fn is_prompt(&self, time: Duration) -> bool {
        self.latency < time && self.accepted_at.is_some_and(|it| it.elapsed() < time)
    }

    /// What remains of the pause that the backend has asked for.
    pub fn pause(&self) -> Duration {
        self.paused_until.map_or(Duration::ZERO, |it| it.saturating_duration_since(Instant::now()))
    }
}

/// Clones share their contents.
#[derive(Clone, Default)]
pub struct Standings(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    tenants: HashMap<Tenant, Standing>,
    accepted_at: Option<Instant>,
    served_until: Option<Instant>,
    unreachable_at: Option<Instant>,
}

impl Standings {
    pub fn of(&self, tenant: &Tenant) -> Standing {
        self.0.lock().unwrap().tenants.get(tenant).cloned().unwrap_or_default()
    }

    /// When the backend has last accepted any request.
    pub fn accepted_at(&self) -> Option<Instant> {
        self.0.lock().unwrap().accepted_at
    }

    /// When the newest of the accepted requests began. A backend that is only busy has about answered all before that.
    pub fn served_until(&self) -> Option<Instant> {
        self.0.lock().unwrap().served_until
    }

    /// When the last attempt has found the backend unreachable, if it has.
    pub fn unreachable_at(&self) -> Option<Instant> {
        self.0.lock().unwrap().unreachable_at
    }

    /// The tenants that are well and were accepted recently, each with that time.
    pub fn well(&self) -> Vec<(Tenant, Instant)> {
        self.accepted(RECENT, Standing::is_well)
    }

    /// The same for those that were accepted within the last `time`, whatever has followed.
    pub fn accepted_within(&self, time: Duration) -> Vec<(Tenant, Instant)> {
        self.accepted(time, |_| true)
    }

    fn accepted(&self, time: Duration, wanted: fn(&Standing) -> bool) -> Vec<(Tenant, Instant)> {
        let table = self.0.lock().unwrap();
        let recent = |(tenant, standing): (&Tenant, &Standing)| {
            let at = standing.accepted_at.filter(|it| wanted(standing) && it.elapsed() < time)?;
            Some((tenant.clone(), at))
        };
        table.tenants.iter().filter_map(recent).collect()
    }

    /// A request for `tenant` was ended without an answer.
    pub fn note_silence(&self, tenant: Tenant) {
        let outcome = Outcome::Retry { after: Duration::ZERO, reason: "no answer".into() };
        self.note(tenant, &outcome, Duration::ZERO);
    }

    /// A request for `tenant` has had this `outcome`, after so much `time`.
    pub fn note(&self, tenant: Tenant, outcome: &Outcome, time: Duration) {
        let (table, now) = (&mut *self.0.lock().unwrap(), Instant::now());
        if table.tenants.len() >= TENANTS_MAX {
            let mut times = Vec::from_iter(table.tenants.values().map(|it| it.answered_at));
            let median = *times.select_nth_unstable(TENANTS_MAX / 2).1;
            table.tenants.retain(|_, it| it.answered_at > median);
        }
        table.unreachable_at = matches!(outcome, Outcome::Unreachable(_)).then_some(now);
        let standing = table.tenants.entry(tenant).or_default();
        standing.answered_at = Some(now);
        let Some(reason) = outcome.failure() else {
            (standing.failures, standing.latency) = (0, time);
            (standing.accepted_at, table.accepted_at) = (Some(now), Some(now));
            table.served_until = table.served_until.max(now.checked_sub(time));
            return;
        };
        (standing.failures, standing.last_failure) =
            (standing.failures.saturating_add(1), format!("{reason:.300}").into());
        if let Outcome::Retry { after, .. } = outcome {
            standing.paused_until = standing.paused_until.max(Some(now + PAUSE_MAX.min(*after)));
        }
    }
}
