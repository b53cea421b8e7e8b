//! Divides the limit on exports among tenants.
//!
//! Each tenant has an [`ExportLimit`] of its own, so nothing that one tenant does can use up another's credit or put it into
//! debt. Only the *allotment*, which is the rate of that limit, depends on the others. It is what they have lately left of the
//! whole limit, and never less than an equal part. So a tenant that stays below an equal part is judged as if it were alone.
//!
//! Say the limit is 900 spans a second, and three tenants ask for 100, 2,000 and 50,000. Each is then allotted 400. The first
//! uses 100 of that, so 900 pass in all.
//!
//! However small an allotment is, its credit can reach a few traces. With hundreds of tenants, those credits add up to minutes of the
//! limit. So all tenants also spend one common budget. While that is used up, it thins those that have such a raised credit and ask for
//! more than an equal part.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{ExportLimit, IDLE_SECONDS_MAX};
use crate::budget::{Arrival, BATCH_SECONDS, BURST_SECONDS, Budget, Offer, Terms};

/// Demand is averaged over two of the SDKs' batches. All tenants that begin a flood together pass about so much of the limit at once.
const DEMAND_SECONDS: f64 = 10.0;
/// A tenant that owes nothing is forgotten after so long without a trace, as each window stores the state of all.
const IDLE_SECONDS: f64 = 60.0;
/// The level is found anew once the sum of the demands has grown by this factor.
const LEVEL_STEP: f64 = 1.03;
/// The key of the part that all tenants share for which there is no room.
const FURTHER_TENANTS: u64 = 0;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Part {
    limit: ExportLimit,
    /// What the tenant has lately asked for in this shard, in spans a second.
    demand: f64,
    idle_seconds: f64,
}

/// One shard's part of the limit, for all tenants.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TenantLimits {
    /// By a hash of the tenant's name.
    parts: BTreeMap<u64, Part>,
    /// The common budget. It also tells how much time passes between the traces of all tenants.
    clock: Budget,
    #[serde(skip)]
    window: Option<Window>,
    #[serde(skip)]
    undivided: Option<ExportLimit>,
}

/// What is known only during one window.
#[derive(Clone, Debug)]
struct Window {
    /// The limit of all shards, in spans a second.
    per_second: f64,
    terms: Terms,
    tenants_max: usize,
    /// The sum of the demands.
    demand: f64,
    /// The allotment of each tenant while the demand exceeds the limit, and the demand up to which that holds.
    level: (f64, f64),
    /// The part that has judged the last trace, and what the common budget had for that. It is charged before the next.
    uncharged: Option<(u64, Offer)>,
}

impl TenantLimits {
    /// Those of a store without a tenant attribute, in which all traces share this `limit`.
    pub fn undivided(limit: ExportLimit) -> Self {
        Self { undivided: Some(limit), ..Self::default() }
    }

    /// The inverse of [`Self::undivided`]. Any other limits are given back.
    pub fn into_undivided(mut self) -> Result<ExportLimit, Box<Self>> {
        self.undivided.take().ok_or_else(|| self.into())
    }

    fn limits(&mut self) -> impl Iterator<Item = &mut ExportLimit> {
        self.parts.values_mut().map(|it| &mut it.limit).chain(&mut self.undivided)
    }

    /// Begins a window with a limit of so many spans `per_second`, which is above 0.
    pub fn begin_window(&mut self, per_second: f64, terms: Terms, tenants_max: usize) {
        self.clock.begin_window(terms);
        self.limits().for_each(|it| it.begin_window(per_second, terms));
        let demand = self.parts.values().map(|it| it.demand).sum();
        self.window = Some(Window {
            per_second,
            terms,
            tenants_max,
            demand,
            level: (0.0, 0.0),
            uncharged: None,
        });
    }

    /// Ends the window.
    pub fn end_window(&mut self) {
        self.charge();
        self.clock.end_window();
        self.limits().for_each(ExportLimit::end_window);
    }

    /// Charges the common budget with what has passed of the last trace.
    fn charge(&mut self) {
        if let Some(window) = &mut self.window
            && let Some((key, offer)) = window.uncharged.take()
            && let Some(part) = self.parts.get_mut(&key)
            && part.limit.passed_spans > 0.0
        {
            let spans = std::mem::take(&mut part.limit.passed_spans);
            self.clock.spend(&offer, spans / window.shard_per_second());
        }
    }

    /// The limit that judges so many `spans` of the tenant with this `name`. They count towards its demand.
    pub fn of_tenant(&mut self, name: &str, spans: u64, arrival: &Arrival) -> &mut ExportLimit {
        self.charge();
        if let Some(limit) = &mut self.undivided {
            return limit;
        }
        let window = self.window.as_mut().expect("a window has begun");
        let (offer, mut key) = (self.clock.offer(arrival, 0.0), xxh3_64(name.as_bytes()));
        if offer.elapsed > 0.0 {
            self.parts.retain(|&other, part| {
                part.demand *= offer.left(DEMAND_SECONDS);
                part.idle_seconds += offer.elapsed;
                let idle_max =
                    if part.limit.owes() { IDLE_SECONDS_MAX.into() } else { IDLE_SECONDS };
                other == key || part.idle_seconds < idle_max
            });
            window.demand = self.parts.values().map(|it| it.demand).sum();
            window.level = (0.0, 0.0);
        }
        if self.parts.len() >= window.tenants_max && !self.parts.contains_key(&key) {
            key = FURTHER_TENANTS;
        }
        let part = self.parts.entry(key).or_insert_with(|| {
            let mut part = Part::default();
            part.limit.begin_window(window.per_second, window.terms);
            part
        });
        let added = offer.rate_of(spans as f64, DEMAND_SECONDS);
        // Of a tenant that is new, only this trace is known.
        let known_demand = if part.demand > 0.0 { part.demand } else { added };
        (part.demand, part.idle_seconds) = (part.demand + added, 0.0);
        window.demand += added;

        let (own_demand, tenants) = (part.demand, self.parts.len());
        let share = window.share_of(own_demand, &self.parts);
        let limit = &mut self.parts.get_mut(&key).expect("it was just added").limit;
        limit.allot(window.per_second * share, window.terms.shards, tenants);
        // The estimate of a demand swings with each batch, so an equal part is reckoned as if there were one tenant fewer.
        let is_thinned = tenants > 1
            && limit.credit_seconds_min > BATCH_SECONDS + BURST_SECONDS
            && known_demand > window.shard_per_second() / (tenants - 1) as f64;
        let lacking_seconds = if is_thinned { (-offer.room()).max(0.0) } else { 0.0 };
        limit.withheld = 1.0 - (BURST_SECONDS / (BURST_SECONDS + lacking_seconds)).powi(3);
        window.uncharged = Some((key, offer));
        limit
    }
}

impl Window {
    /// One shard's part of the limit.
    fn shard_per_second(&self) -> f64 {
        self.per_second / f64::from(self.terms.shards)
    }

    /// The allotment of a tenant with this `own_demand`, as a part of the limit.
    fn share_of(&mut self, own_demand: f64, parts: &BTreeMap<u64, Part>) -> f64 {
        let limit = self.shard_per_second();
        let allotment = match self.demand - limit {
            _ if parts.len() == 1 => return 1.0,
            excess @ ..=0.0 => own_demand - excess,
            _ if self.demand <= self.level.1 => self.level.0,
            _ => {
                let level = level(limit, parts.values().map(|it| it.demand).collect());
                self.level = (level, self.demand * LEVEL_STEP);
                level
            }
        };
        (allotment / limit).clamp(1.0 / parts.len() as f64, 1.0)
    }
}

/// The rate to which the larger `demands` must be cut so that all add up to the `limit`. This is max-min fairness.
fn level(mut limit: f64, mut demands: Vec<f64>) -> f64 {
    demands.sort_by(f64::total_cmp);
    for (left, demand) in (2..=demands.len()).rev().zip(demands) {
        if demand * left as f64 > limit {
            return limit / left as f64;
        }
        limit -= demand;
    }
    limit
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use xxhash_rust::xxh3::xxh3_128;

    use super::*;
    use crate::FailureKind;

    const LIMIT: u64 = 1_000;
    const SECONDS: u64 = 120;
    const TRACE_SPANS: u64 = 5;

    /// The traffic of one tenant.
    #[derive(Clone, Copy)]
    struct Source {
        spans_per_second: u64,
        /// It has only sampled traces if it has no kinds of failure.
        kinds: u64,
        batch_millis: u64,
    }

    fn source(spans_per_second: u64, kinds: u64) -> Source {
        Source { spans_per_second, kinds, batch_millis: 500 }
    }

    /// The spans a second that pass for each source. No window is made during the seconds of the `fault`.
    fn run(sources: &[Source], shards: u32, fault: Range<u64>) -> Vec<u64> {
        let mut limits = vec![TenantLimits::default(); shards as usize];
        let (mut from, mut passed) = (0, vec![0; sources.len()]);
        let times = (500..=SECONDS * 1_000).step_by(500);
        for now_millis in times.filter(|it| !fault.contains(&(it / 1_000))) {
            let terms = Terms { shards, reach_millis: 6_000, now_millis, owed_from_millis: from };
            let mut traces = BTreeMap::new();
            for (tenant, source) in sources.iter().enumerate() {
                let [start, end] = [from, now_millis].map(|millis| {
                    (millis - millis % source.batch_millis) * source.spans_per_second
                        / TRACE_SPANS
                        / 1_000
                });
                let id = |number| xxh3_128(format!("{tenant} {number}").as_bytes());
                traces.extend((start..end).map(|number| (id(number), tenant)));
            }
            limits.iter_mut().for_each(|it| it.begin_window(LIMIT as f64, terms, 64));
            let arrival = Arrival::within(from..now_millis);
            for (id, tenant) in traces {
                let kind = (id as u64 >> 32).checked_rem(sources[tenant].kinds);
                let kind = kind.map(|it| FailureKind::new(&it.to_le_bytes(), b""));
                let limits = &mut limits[id as usize % shards as usize];
                let limit = limits.of_tenant(&tenant.to_string(), TRACE_SPANS, &arrival);
                let admitted = limit.admit(id.to_be_bytes(), kind, TRACE_SPANS, &arrival);
                passed[tenant] += admitted.map_or(0, |_| TRACE_SPANS);
            }
            limits.iter_mut().for_each(TenantLimits::end_window);
            assert!(limits.iter().all(|it| it.parts.len() <= 65));
            from = now_millis;
        }
        passed.iter().map(|&spans| spans / SECONDS).collect()
    }

    #[test]
    fn a_tenant_below_an_equal_part_loses_nothing_and_the_flood_gets_the_rest() {
        for (kinds, shards, fault) in [(1, 1, 0..0), (40, 1, 0..0), (40, 4, 0..0), (40, 2, 30..70)]
        {
            for quiet in
                [source(400, 1), source(240, 0), Source { batch_millis: 5_000, ..source(240, 3) }]
            {
                let passed = run(&[quiet, source(40_000, kinds)], shards, fault.clone());
                assert_eq!(passed[0], quiet.spans_per_second, "{kinds} kinds, {shards} shards");
                assert!((900..1_200).contains(&(passed[0] + passed[1])), "{passed:?}");
            }
        }
    }

    #[test]
    fn unequal_tenants_that_fit_the_limit_together_lose_nothing() {
        let batches = |rate| Source { batch_millis: 5_000, ..source(rate, 2) };
        assert_eq!(run(&[batches(700), batches(100), source(50, 1)], 1, 20..60), [700, 100, 50]);
    }

    /// Traces of 20 spans come at 20 times the limit of 500, each for any of the tenants.
    #[test]
    fn the_burst_does_not_grow_with_the_tenants() {
        for (tenants, shards) in [(1, 1), (20, 1), (200, 1), (200, 4)] {
            let (mut limits, mut passed) =
                (vec![TenantLimits::default(); shards as usize], Vec::new());
            for window in 100..220_u64 {
                let (owed_from_millis, now_millis) = (500 * window, 500 * (window + 1));
                let terms = Terms { shards, reach_millis: 6_000, now_millis, owed_from_millis };
                limits.iter_mut().for_each(|it| it.begin_window(500.0, terms, 256));
                let (arrival, kind) =
                    (Arrival::within(owed_from_millis..now_millis), FailureKind::new(b"a", b""));
                let admits = |number: &u64| {
                    let id = xxh3_128(&(window << 32 | number).to_le_bytes());
                    let limits = &mut limits[(id >> 64) as usize % shards as usize];
                    let limit = limits.of_tenant(&(id as u32 % tenants).to_string(), 20, &arrival);
                    limit.admit(id.to_be_bytes(), Some(kind), 20, &arrival).is_some()
                };
                passed.push(20 * (0..250).filter(admits).count());
                limits.iter_mut().for_each(TenantLimits::end_window);
            }
            let seconds = [&passed[..20], &passed].map(|it| it.iter().sum::<usize>() / 500);
            assert!(
                seconds[0] <= 21 && (60..=70).contains(&seconds[1]),
                "{tenants} {shards} {seconds:?}"
            );
        }
    }

    #[test]
    fn many_tenants_that_flood_together_are_held_to_the_limit() {
        for count in [10, 200] {
            let mut sources = vec![source(4_000 / count * 5, 2); count as usize];
            sources[0] = source(5, 1);
            let passed = run(&sources, 1, 0..0);
            let sum: u64 = passed.iter().sum();
            assert!((900..1_300).contains(&sum), "{count} tenants: {sum}");
            assert!(count > 64 || passed[0] == 5);
        }
    }
}
