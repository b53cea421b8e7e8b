//! The rate limits of the policies.
//!
//! Each has a [budget](crate::budget). Beyond that it lets a share of the traces through, chosen by a hash of their IDs. So it holds
//! on average, favours no size of trace, and has a known probability for `tracestate`.

use serde::{Deserialize, Serialize};

use crate::budget::{Arrival, BATCH_SECONDS, BURST_SECONDS, Budget, Offer, Pressure, Terms};
use crate::{Evidence, Policies, Shares, Verdict};

/// So many traces may fall to one shard at once, if they fit the burst of the whole limit.
const TRACES_AT_ONCE: f64 = 8.0;

/// The limits that have left a trace out while they took others like it, as a bit for each. Those others stand for the trace by
/// their thresholds, so it must get no second chance. With a file's limits after the first 64, it does.
pub type LimitSet = u64;

/// One shard's part of all rate limits.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RateLimits {
    limits: Vec<RateLimit>,
    #[serde(skip)]
    shards: u32,
    /// A trace of this window has reached a limit.
    #[serde(skip)]
    has_changed: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct RateLimit {
    budget: Budget,
    pressure: Pressure,
    /// What has lately reached it, as a multiple of the limit.
    rate: f64,
    /// The chance that it would leave out the last trace which has reached it, but for that trace's size.
    thinning: f64,
}

impl RateLimit {
    /// The offer for a trace of this `cost` on one of so many `shards`, and the share of such traces that pass.
    fn share(&mut self, arrival: &Arrival, cost: f64, shards: f64) -> (Offer, f64) {
        let offer = self.budget.offer(arrival, (TRACES_AT_ONCE * cost).min(BURST_SECONDS * shards));
        self.rate *= offer.left(BATCH_SECONDS);
        self.pressure.fade(&offer);
        self.budget.collect(&offer, &self.pressure);
        let (factor, cost) = (offer.loan_factor(cost), offer.usual_part(cost));
        let share = self.pressure.probability(&offer, offer.room() > 0.0, offer.level(), self.rate);
        self.thinning = 1.0 - share;
        self.rate += offer.rate_of(cost, BATCH_SECONDS);
        self.pressure.add(&offer, cost);
        let is_affordable = offer.affords(cost, offer.reserve);
        (offer, if is_affordable { share * factor } else { 0.0 })
    }
}

impl RateLimits {
    /// Begins a window that has these `policies`.
    pub fn begin_window(&mut self, policies: &Policies, terms: Terms) {
        self.limits.resize_with(policies.limits.len(), RateLimit::default);
        self.limits.iter_mut().for_each(|it| it.budget.begin_window(terms));
        (self.shards, self.has_changed) = (terms.shards, false);
    }

    /// The verdict of those `policies` on the trace with this `id`, whose spans add up to `trace`.
    pub fn verdict(
        &mut self,
        policies: &Policies,
        id: [u8; 16],
        trace: &Evidence,
        arrival: &Arrival,
    ) -> Verdict {
        policies.verdict(id, trace, &self.shares(policies, id, trace, arrival, &mut 0))
    }

    /// Charges that trace to the limits which it passes, and returns the shares from which its verdict follows.
    /// The limits that have `refused` it before do so again, and those that do now are added.
    pub fn shares(
        &mut self,
        policies: &Policies,
        id: [u8; 16],
        trace: &Evidence,
        arrival: &Arrival,
        refused: &mut LimitSet,
    ) -> Shares {
        let (mut shares, shards) = (Shares::default(), f64::from(self.shards));
        // A limit that the trace does not reach still counts for its threshold, as it might have with another ID.
        for (number, (limit, settings)) in self.limits.iter().zip(&policies.limits).enumerate() {
            shares.set(number, if settings.per_second > 0.0 { 1.0 - limit.thinning } else { 0.0 });
        }
        policies.reach_limits(id, trace, |number, amount| {
            let (limit, per_second) =
                (&mut self.limits[number], policies.limits[number].per_second);
            let bit = LimitSet::checked_shl(1, number as u32).unwrap_or(0);
            if per_second <= 0.0 || *refused & bit != 0 {
                return shares.set(number, 0.0);
            }
            let cost = amount as f64 * shards / per_second;
            let (offer, share) = limit.share(arrival, cost, shards);
            shares.set(number, share);
            if shares.admit(number, id) {
                limit.budget.spend(&offer, cost);
            } else if share > 0.0 {
                *refused |= bit;
            }
            self.has_changed = true;
        });
        shares
    }

    /// Ends the window. Returns whether it has changed any limit.
    pub fn end_window(&mut self) -> bool {
        self.limits.iter_mut().for_each(|it| it.budget.end_window());
        self.has_changed
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_128;

    use super::*;

    fn limit_of_a_thousand() -> Policies {
        let file =
            "policies: [{name: few, type: rate_limiting, rate_limiting: {spans_per_second: 1000}}]";
        crate::parse(file, None, &|_| None).unwrap().policies
    }

    /// Two minutes of batches, each of so many `traces` of so many `spans`, at a limit of 1,000 spans a second. Returns the spans
    /// that pass in a second, and what a backend makes of their thresholds.
    fn run(shards: u32, every_millis: u64, traces: u64, spans: u64) -> (f64, f64) {
        let policies = limit_of_a_thousand();
        let (mut limits, mut passed, mut estimated) =
            (vec![RateLimits::default(); shards as usize], 0.0, 0.0);
        for now_millis in (10_000..130_000).step_by(every_millis as usize) {
            let terms = Terms {
                shards,
                reach_millis: 6_000,
                now_millis,
                owed_from_millis: now_millis - 400,
            };
            limits.iter_mut().for_each(|it| it.begin_window(&policies, terms));
            for id in (0..traces).map(|it| xxh3_128(format!("{now_millis} {it}").as_bytes())) {
                let (trace, arrival) = (
                    Evidence { spans, ..Evidence::default() },
                    Arrival::within(now_millis - 400..now_millis),
                );
                let verdict = limits[id as usize % shards as usize].verdict(
                    &policies,
                    id.to_be_bytes(),
                    &trace,
                    &arrival,
                );
                if !verdict.kept_by.is_empty() {
                    passed += spans as f64;
                    estimated += spans as f64 / verdict.threshold.probability();
                }
            }
            limits.iter_mut().for_each(|it| _ = it.end_window());
        }
        (passed / 120.0, estimated / 120.0)
    }

    #[test]
    fn traffic_below_the_limit_passes_whole_however_it_is_batched() {
        for (shards, every_millis, traces) in
            [(1, 400, 38), (1, 5_000, 475), (8, 400, 32), (8, 5_000, 350)]
        {
            let rate = (traces * 10_000 / every_millis) as f64;
            assert_eq!(run(shards, every_millis, traces, 10), (rate, rate), "{shards} shards");
        }
    }

    #[test]
    fn a_flood_gets_the_limit_however_it_is_batched() {
        for (shards, every_millis) in [(1, 400), (1, 5_000), (8, 400), (8, 5_000)] {
            let (passed, estimated) = run(shards, every_millis, every_millis, 10);
            assert!((950.0..1_060.0).contains(&passed), "{passed} on {shards} shards");
            assert!((9_300.0..10_700.0).contains(&estimated), "{estimated} on {shards} shards");
        }
    }

    #[test]
    fn the_limit_holds_for_traces_that_each_need_half_a_minute_of_it() {
        let (passed, _) = run(1, 5_000, 1, 30_000);
        assert!((500.0..=1_250.0).contains(&passed), "{passed}");
    }

    #[test]
    fn a_giant_takes_nothing_from_traffic_below_the_limit() {
        let (policies, mut limits) = (limit_of_a_thousand(), RateLimits::default());
        for now_millis in (10_000..70_000).step_by(500) {
            let (owed_from_millis, giant) =
                (now_millis - 500, (now_millis == 20_000).then_some(60_000));
            limits.begin_window(
                &policies,
                Terms { shards: 1, reach_millis: 6_000, now_millis, owed_from_millis },
            );
            for (number, spans) in giant.into_iter().chain([10; 40]).enumerate() {
                let id = xxh3_128(format!("{now_millis} {number}").as_bytes()).to_be_bytes();
                let trace = Evidence { spans, ..Evidence::default() };
                let verdict = limits.verdict(
                    &policies,
                    id,
                    &trace,
                    &Arrival::within(owed_from_millis..now_millis),
                );
                assert_eq!(verdict.kept_by, [0], "{spans} spans at {now_millis} ms");
            }
            limits.end_window();
        }
    }
}
