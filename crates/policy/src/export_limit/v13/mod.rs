//! The limit on exported spans in windows before version 14. It goes by the logical clock, and must stay as it is for their repair.
//!
//! A shard has a *credit* of spans, which the time of its windows refills and exported traces use up. Each kind of failure
//! has a *demand*: its spans in about the last [`Demand::HORIZON`]. The credit sets a *level*, and a kind whose demand
//! is above that is thinned out to it, by a hash of the trace IDs. So the credit settles where the kinds together take just
//! what is refilled: the rare ones all that they have, and the others equal parts of the rest.
//!
//! Say the limit is 1,000 spans a second, and three kinds have 50,000, 5,000 and 100. The credit falls until the level is
//! 450 a second. Then 0.9% of the first kind are exported, 9% of the second, and all of the third.
//!
//! The level swings widely if the credit is only a few traces. So a kind that has few traces, and less than an equal share
//! of the limit, passes whatever the level is, as far as its [`Claims`] go.
//!
//! Sampled traces get only what the errors' demand leaves of the limit, and only from the upper half of the credit.

mod claims;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use self::claims::Claims;
use super::choice::choose;
use super::failure::{Failure, FailureKind};
use crate::{Demand, Threshold};

/// However low the limit is, the credit can reach a few usual traces: so many spans in all, and so many in each shard.
const CREDIT_MIN: f64 = 200.0;
const SHARD_CREDIT_MIN: f64 = 50.0;
/// A demand of up to so many spans is only a few traces, and says little. That part is averaged over so many horizons.
const SPARSE_DEMAND: f32 = 60.0;
const SPARSE_HORIZONS: f32 = 64.0;
/// A kind is forgotten below this average, some minutes after its last trace.
const DEMAND_MIN: f32 = 0.01;
/// However large the debt is, this share of the credit counts towards the level.
const UNOWED_SHARE_MIN: f64 = 1.0 / 8.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct KindDemand {
    recent: f32,
    average: f32,
}

impl KindDemand {
    fn demand(self) -> f64 {
        (self.average + (self.recent - SPARSE_DEMAND).max(0.0)).into()
    }

    /// Adds a trace of so many `spans`, and returns the demand before it.
    fn add(&mut self, spans: f32) -> f64 {
        let before = self.demand();
        self.recent += spans;
        self.average = SPARSE_DEMAND.min(self.average + spans / SPARSE_HORIZONS);
        before
    }
}

/// One shard's part of the limit. All amounts are in spans.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExportLimitV13 {
    credit_max: f64,
    /// How far the credit is below its maximum.
    spent: f64,
    /// No trace takes more than half of the credit at once. The rest is owed, and paid with half of each refill, so
    /// that small traces still pass after a giant.
    debt: f64,
    demand_by_kind: BTreeMap<FailureKind, KindDemand>,
    /// Each kind could have this demand without exceeding the limit, and the averages of all leave this fraction of it.
    equal_share: f64,
    unclaimed: f64,
    error_demand: f64,
    sampled_demand: f64,
    /// They are stored apart, as windows before version 13 have none.
    #[serde(skip)]
    pub claims: Option<Claims>,
}

impl ExportLimitV13 {
    /// Lets so many milliseconds pass, under a limit of so many spans `per_second`. Keys spread the traces evenly, so
    /// each of the `shards` gets an equal part.
    pub fn advance(&mut self, millis: u64, per_second: f64, shards: u32) {
        let all_credit = CREDIT_MIN.max(per_second * Demand::HORIZON.as_secs_f64());
        self.credit_max = SHARD_CREDIT_MIN.max(all_credit / f64::from(shards));
        let refill = per_second / f64::from(shards) * millis as f64 / 1_000.0;
        let for_credit = self.spent.min(refill - self.debt.min(refill / 2.0));
        self.spent = (self.spent - for_credit).min(self.credit_max);
        self.debt = (self.debt - (refill - for_credit)).max(0.0);

        let (kept, all) = Demand::left_after(millis);
        let left = kept as f64 / all as f64;
        self.error_demand *= left;
        self.sampled_demand *= left;
        self.demand_by_kind.retain(|_, demand| {
            demand.recent *= left as f32;
            demand.average *= 1.0 - (1.0 - left as f32) / SPARSE_HORIZONS;
            demand.average >= DEMAND_MIN
        });
        let budget = per_second * Demand::HORIZON.as_secs_f64() / f64::from(shards);
        self.equal_share = budget / (self.demand_by_kind.len() + 1) as f64;
        let claimed: f32 = self.demand_by_kind.values().map(|it| it.average).sum();
        self.unclaimed = 1.0 - f64::from(claimed) / budget;
        let (rate, share) = (per_second / f64::from(shards), self.rare_rate());
        self.claims.iter_mut().for_each(|it| it.advance(millis, rate, share));
    }

    /// A kind is rare below so many spans a second.
    fn rare_rate(&self) -> f64 {
        self.equal_share.min(SPARSE_DEMAND.into()) / Demand::HORIZON.as_secs_f64()
    }

    /// If a trace of this `size` is rare, returns the debt below which it passes. When many kinds begin at once, all seem rare.
    /// The rarest may then owe the most.
    fn debt_max_if_rare(&mut self, failure: Failure, size: f64) -> Option<f64> {
        let known = self.demand_by_kind.get(&failure.kind).copied().unwrap_or_default();
        let (max, share, rate) = (self.credit_max, self.equal_share, self.rare_rate());
        let is_small = |demand: f64| demand < share.min(SPARSE_DEMAND.into());
        let Some(claims) = &mut self.claims else {
            let is_rare = f64::from(known.recent) < size.max(share) && is_small(known.demand());
            return is_rare.then(|| max * (4.0 - 3.0 * known.demand() / share));
        };
        let (fill, spread_seconds) = claims.note(failure, size, rate);
        // The average has not faded in the time of a backlog.
        let unfaded =
            1.0 + spread_seconds / Demand::HORIZON.as_secs_f64() / f64::from(SPARSE_HORIZONS);
        let is_rare = fill < 1.0 && is_small(f64::from(known.average) / unfaded);
        is_rare.then(|| max * (4.0 - 3.0 * fill) + claims.backlog_spans())
    }

    /// Decides on the trace `id`, which is sampled if it has no `failure`. Returns the threshold by which it was chosen,
    /// or `None` if it is left out.
    pub fn admit(
        &mut self,
        id: [u8; 16],
        failure: Option<Failure>,
        spans: u64,
    ) -> Option<Threshold> {
        let (max, size) = (self.credit_max, spans as f64);
        let fill = 2.0 * self.credit() / max * (1.0 - self.debt / max).max(UNOWED_SHARE_MIN);
        let rare = failure.and_then(|it| Some((it.kind, self.debt_max_if_rare(it, size)?)));
        let (level, demand) = match failure {
            Some(Failure { kind, .. }) => {
                let demand = self.demand_by_kind.entry(kind).or_default().add(size as f32);
                self.error_demand += size;
                self.claims.iter_mut().for_each(|it| it.add_load(size));
                (max * fill * fill * fill, demand)
            }
            None => {
                let unclaimed = self.claims.as_ref().map_or(self.unclaimed, Claims::unclaimed);
                let demand = &mut self.sampled_demand;
                let room = (max - self.error_demand).min(max * unclaimed).max(0.0);
                (room * 2.0 * (fill - 1.0), std::mem::replace(demand, *demand + size))
            }
        };
        let probability = if rare.is_some() || level > demand {
            1.0
        } else {
            level / demand.max(DEMAND_MIN.into())
        };
        let debt_max = rare.map_or(max, |it| it.1);
        let is_affordable = size <= self.credit() / 2.0 || self.debt < debt_max;
        choose(id, probability).filter(|_| is_affordable).inspect(|_| {
            if let (Some((kind, _)), Some(claims)) = (rare, &mut self.claims) {
                claims.take(kind, size);
            }
            self.spend(spans);
        })
    }

    /// Charges spans that are exported in any case, because they belong to a trace that was.
    pub fn spend(&mut self, spans: u64) {
        let paid = (spans as f64).min(self.credit() / 2.0);
        self.spent += paid;
        self.debt += spans as f64 - paid;
    }

    fn credit(&self) -> f64 {
        self.credit_max - self.spent
    }
}
