//! The limit on exported spans, without a clock.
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
//! of the limit, passes whatever the level is.
//!
//! Sampled traces get only what the errors' demand leaves of the limit, and only from the upper half of the credit.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64_with_seed};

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
/// Kinds of failure are hashed to so many values.
const KINDS: u64 = 4_096;
/// Makes the limit's choice independent of every policy's.
const SEED: u64 = 0x6578_706f_7274;
/// A probability keeps so many bits after its first, so that many traces have the same, short threshold.
const PROBABILITY_BITS: u32 = 3;

/// What alike failures share: the service and the name of the span in which they began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FailureKind(u16);

impl FailureKind {
    /// Words with a digit are left out of the `span_name`, so that IDs in a URL do not make one failure look like many.
    pub fn new(service: &[u8], span_name: &[u8]) -> Self {
        let mut hasher = Xxh3Default::new();
        let words = span_name.split(|byte| b" /?&=:.".contains(byte));
        hasher.update(service);
        words.filter(|it| !it.iter().any(u8::is_ascii_digit)).for_each(|it| hasher.update(it));
        Self((hasher.digest() % KINDS) as u16)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct KindDemand {
    recent: f32,
    average: f32,
}

impl KindDemand {
    /// Adds a trace of so many `spans`, and returns the demand before it.
    fn add(&mut self, spans: f32) -> f64 {
        let before = self.average + (self.recent - SPARSE_DEMAND).max(0.0);
        self.recent += spans;
        self.average = SPARSE_DEMAND.min(self.average + spans / SPARSE_HORIZONS);
        before.into()
    }
}

/// One shard's part of the limit. All amounts are in spans.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExportLimit {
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
}

impl ExportLimit {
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
    }

    /// Decides on the trace `id`, which is sampled if it has no `failure`. Returns the threshold by which it was chosen,
    /// or `None` if it is left out.
    pub fn admit(
        &mut self,
        id: [u8; 16],
        failure: Option<FailureKind>,
        spans: u64,
    ) -> Option<Threshold> {
        let (max, size) = (self.credit_max, spans as f64);
        let fill = 2.0 * self.credit() / max * (1.0 - self.debt / max).max(UNOWED_SHARE_MIN);
        let mut is_rare = false;
        let (level, demand) = match failure {
            Some(kind) => {
                let known = self.demand_by_kind.entry(kind).or_default();
                let is_sporadic = f64::from(known.recent) < size.max(self.equal_share);
                let demand = known.add(size as f32);
                is_rare = is_sporadic && demand < self.equal_share.min(SPARSE_DEMAND.into());
                self.error_demand += size;
                (max * fill * fill * fill, demand)
            }
            None => {
                let demand = &mut self.sampled_demand;
                let room = (max - self.error_demand).min(max * self.unclaimed).max(0.0);
                (room * 2.0 * (fill - 1.0), std::mem::replace(demand, *demand + size))
            }
        };
        let probability = if is_rare || level > demand {
            1.0
        } else {
            shortened(level / demand.max(DEMAND_MIN.into()))
        };
        let draw = xxh3_64_with_seed(&id, SEED) as u32;
        let is_chosen = f64::from(draw) < probability * (1u64 << 32) as f64;
        // When many kinds begin at once, all seem rare. The rarest may then owe the most.
        let debt_max = if is_rare { max * (4.0 - 3.0 * demand / self.equal_share) } else { max };
        let is_affordable = size <= self.credit() / 2.0 || self.debt < debt_max;
        (is_chosen && is_affordable).then(|| {
            self.spend(spans);
            Threshold::of(probability)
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

fn shortened(probability: f64) -> f64 {
    let dropped_bits = f64::MANTISSA_DIGITS - 1 - PROBABILITY_BITS;
    f64::from_bits(probability.to_bits() >> dropped_bits << dropped_bits)
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_128;

    use super::*;

    const SECONDS: u64 = 120;
    const WINDOW_MILLIS: u64 = 400;

    /// What was exported of one source of traces, in spans a second.
    #[derive(Clone, Copy, Debug, Default)]
    struct Outcome {
        offered: f64,
        sent: f64,
        /// What a backend makes of the thresholds.
        estimated: f64,
    }

    /// Each source has its kind, and so many spans a second in traces of 5 to 35. Also returns the most spans of one window.
    fn run(per_second: f64, sources: &[(Option<u16>, u64)]) -> (Vec<Outcome>, u64) {
        let (mut limit, mut outcomes) =
            (ExportLimit::default(), vec![Outcome::default(); sources.len()]);
        let mut peak = 0;
        for window in 0..SECONDS * 1_000 / WINDOW_MILLIS {
            limit.advance(WINDOW_MILLIS, per_second, 1);
            let mut traces = Vec::new();
            for (source, &(_, rate)) in sources.iter().enumerate() {
                let [start, end] =
                    [window, window + 1].map(|it| it * WINDOW_MILLIS * rate / 20_000);
                let id = |number| xxh3_128(format!("{source} {number}").as_bytes());
                traces.extend((start..end).map(|number| (id(number), source)));
            }
            traces.sort_unstable();
            let mut sent = 0;
            for (id, source) in traces {
                let (spans, outcome) = (5 + id as u64 % 31, &mut outcomes[source]);
                let rate = spans as f64 / SECONDS as f64;
                outcome.offered += rate;
                let kind = sources[source].0.map(FailureKind);
                if let Some(threshold) = limit.admit(id.to_be_bytes(), kind, spans) {
                    sent += spans;
                    outcome.sent += rate;
                    outcome.estimated += rate / threshold.probability();
                }
            }
            peak = peak.max(sent);
        }
        println!("{per_second}: peak {peak}, {:.0?}", &outcomes[..outcomes.len().min(4)]);
        (outcomes, peak)
    }

    #[track_caller]
    fn assert_near(value: f64, expected: f64, tolerance: f64) {
        assert!((value / expected - 1.0).abs() <= tolerance, "{value} is not near {expected}");
    }

    #[test]
    fn floods_get_equal_parts_of_what_a_rare_kind_leaves_and_sampled_traces_get_nothing() {
        let sources = [(Some(0), 500_000), (Some(1), 50_000), (Some(2), 100), (None, 20_000)];
        let (outcomes, peak) = run(10_000.0, &sources);
        assert!(peak <= 20_000, "{peak}");
        assert_near(outcomes.iter().map(|it| it.sent).sum(), 10_000.0, 0.02);
        for flood in &outcomes[..2] {
            assert_near(flood.sent, 4_950.0, 0.1);
            assert_near(flood.estimated, flood.offered, 0.05);
        }
        assert_eq!(outcomes[2].sent, outcomes[2].offered);
        assert!(outcomes[3].sent < 10.0);
    }

    #[test]
    fn sampled_traces_fill_what_errors_leave() {
        let (outcomes, _) = run(10_000.0, &[(Some(0), 8_000), (None, 300_000)]);
        assert_eq!(outcomes[0].sent, outcomes[0].offered);
        assert_near(outcomes[1].sent, 2_000.0, 0.1);
        assert_near(outcomes[1].estimated, outcomes[1].offered, 0.05);
    }

    #[test]
    fn nothing_is_left_out_well_below_the_limit() {
        let (outcomes, _) = run(1_000.0, &[(Some(0), 300), (Some(1), 10), (None, 300)]);
        assert!(outcomes.iter().all(|it| it.sent == it.offered && it.estimated == it.offered));
    }

    #[test]
    fn a_rare_kind_passes_among_a_hundred_floods_and_under_a_limit_of_one_trace_a_second() {
        let floods = |count| (1..=count).map(|kind| (Some(kind), 2_000));
        for (per_second, count) in [(10_000.0, 100), (20.0, 1)] {
            let sources = Vec::from_iter([(Some(0), 2)].into_iter().chain(floods(count)));
            let (outcomes, _) = run(per_second, &sources);
            assert_eq!(outcomes[0].sent, outcomes[0].offered);
            assert_near(outcomes.iter().map(|it| it.sent).sum(), per_second, 0.1);
        }
    }

    /// A shard then sees each kind only every few seconds.
    #[test]
    fn a_rare_kind_passes_among_many_that_exceed_the_limit_only_together() {
        for (shards, kinds, rare_every) in [(1, 70, 12), (3, 70, 12), (8, 70, 25), (3, 300, 100)] {
            let mut limits = vec![ExportLimit::default(); shards];
            // For the rare kind, the others, and sampled traces.
            let mut outcomes = [Outcome::default(); 3];
            for window in 0..5_000_u32 {
                limits.iter_mut().for_each(|it| it.advance(WINDOW_MILLIS, 250.0, shards as u32));
                let sources =
                    [1, 2].repeat(11).into_iter().chain((window % rare_every == 0).then_some(0));
                let id = |number| xxh3_128(format!("{window} {number}").as_bytes());
                for (id, source) in BTreeMap::from_iter((0..).map(id).zip(sources)) {
                    let kind = [Some(0), Some(1 + (id >> 32) as u16 % kinds), None][source];
                    let (spans, outcome) = (4 + id as u64 % 17, &mut outcomes[source]);
                    let limit = &mut limits[(id >> 64) as usize % shards];
                    outcome.offered += spans as f64;
                    if let Some(it) = limit.admit(id.to_be_bytes(), kind.map(FailureKind), spans) {
                        outcome.sent += spans as f64;
                        outcome.estimated += spans as f64 / it.probability();
                    }
                }
            }
            println!("{shards} shards, {kinds} kinds: {outcomes:.0?}");
            let [rare, others, sampled] = outcomes;
            assert_near(rare.sent, rare.offered, 0.02);
            assert_near(rare.sent + others.sent, 250.0 * 2_000.0, 0.02);
            assert_near(others.estimated, others.offered, 0.05);
            assert!(sampled.sent < sampled.offered / 100.0);
        }
    }

    #[test]
    fn a_giant_is_paid_for_and_does_not_keep_small_traces_out() {
        let mut limit = ExportLimit::default();
        limit.advance(0, 1_000.0, 1);
        let mut admits = |millis, kind, spans| {
            limit.advance(millis, 1_000.0, 1);
            limit.admit([7; 16], Some(FailureKind(kind)), spans).is_some()
        };
        assert!(admits(0, 0, 100_000) && admits(0, 1, 20));
        assert!(!admits(90_000, 2, 100_000) && admits(10_000, 3, 100_000));
    }

    #[test]
    fn ids_in_a_name_make_no_further_kind() {
        let kind = |name: &str| FailureKind::new(b"shop", name.as_bytes());
        assert_eq!(kind("GET /orders/17/items"), kind("GET /orders/9f3c-11ab/items"));
        assert_ne!(kind("GET /orders/17/items"), kind("GET /orders/17/bill"));
    }
}
