//! Rate limits as `etg policies` previews them, and as windows with a reach in lines apply them. The others have [`RateLimits`](crate::RateLimits).
//!
//! A limit lets a share of the traces through, chosen by a hash of their IDs. The share is the limit's budget for a
//! window, divided by what the window's traces ask of it. Say a limit is 1,000 spans a second, and the traces that reach
//! it in a window of 0.4 s have 1,600 spans. Then it takes those whose hash lies in the lowest quarter.
//!
//! The engine judges traces one by one, so at the start of a burst it does not know the whole demand yet, and lets too many
//! through. It therefore also notes what has passed, and takes a smaller share while that is over the budget.
//!
//! So a limit holds on average and not in each second, favours no size of trace, and has a known probability for
//! `tracestate`. Shards need only add up their [`Demand`].

use std::ops::AddAssign;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use crate::{Evidence, Policies};

/// For each limit, the spans or bytes of the traces that have reached it in one window.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Demand(Vec<u64>);

/// The places in a [`Demand`] of what has reached `limit`, and of about how much of that has passed.
fn places(limit: usize) -> [usize; 2] {
    [2 * limit, 2 * limit + 1]
}

impl Demand {
    /// A window with a reach in lines stands for this much time. So a burst of twice a limit passes whole, as in the Collector.
    pub const HORIZON: Duration = Duration::from_secs(2);

    fn add(&mut self, place: usize, amount: u64) {
        self.0.resize(self.0.len().max(place / 2 * 2 + 2), 0);
        self.0[place] += amount;
    }
}

impl AddAssign<&Self> for Demand {
    fn add_assign(&mut self, other: &Self) {
        other.0.iter().enumerate().for_each(|(place, &amount)| self.add(place, amount));
    }
}

/// For each limit, the share of traces that it lets through in one window, in units of 2^-32. By default it is all.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Shares(Vec<u64>);

const WHOLE: u64 = 1 << 32;

impl Shares {
    /// Sets the share of `limit`, from 0 to 1.
    pub(crate) fn set(&mut self, limit: usize, share: f64) {
        self.0.resize(self.0.len().max(limit + 1), WHOLE);
        self.0[limit] = (share * WHOLE as f64) as u64;
    }

    /// The share of `limit`, from 0 to 1.
    pub(crate) fn of(&self, limit: usize) -> f64 {
        self.0.get(limit).map_or(1.0, |&it| it as f64 / WHOLE as f64)
    }

    /// Whether the share of `limit` takes the trace with this `id`.
    pub(crate) fn admit(&self, limit: usize, id: [u8; 16]) -> bool {
        ((xxh3_64(&id) >> 32) as f64) < self.of(limit) * WHOLE as f64
    }
}

impl Policies {
    /// Adds to `demand` what a trace asks of the limits.
    pub fn add_demand(&self, id: [u8; 16], trace: &Evidence, demand: &mut Demand) {
        self.note_limits(id, trace, demand, |_| false);
    }

    pub(crate) fn note_limits(
        &self,
        id: [u8; 16],
        trace: &Evidence,
        demand: &mut Demand,
        passes: impl Fn(usize) -> bool,
    ) {
        self.reach_limits(id, trace, |limit, amount| {
            let [reached, passed] = places(limit);
            demand.add(reached, amount);
            demand.add(passed, if passes(limit) { amount } else { 0 });
        });
    }

    /// The shares with which the limits hold in a `window` that has this `demand`.
    pub fn shares(&self, demand: &Demand, window: Duration) -> Shares {
        let share = |(limit, &[reached, passed]): (&crate::model::Limit, &[u64; 2])| {
            let fitting = |amount: u64| {
                (limit.per_second * window.as_secs_f64() / amount.max(1) as f64).min(1.0)
            };
            (fitting(reached) * fitting(passed) * fitting(passed) * WHOLE as f64) as u64
        };
        Shares(self.limits.iter().zip(demand.0.as_chunks().0).map(share).collect())
    }
}
