//! The limit on exported spans.
//!
//! A shard has a [budget](crate::budget), and all traces pass while they fit that. Beyond it, each kind of failure is thinned to
//! the budget's level, by a hash of the trace IDs. So the credit settles where the kinds together take just the limit: the small
//! ones all that they have, and the others equal parts of the rest.
//!
//! Say the limit is 1,000 spans a second, and three kinds have 50,000, 5,000 and 100. The credit falls until the level is
//! 450 a second. Then 0.9% of the first kind are exported, 9% of the second, and all of the third.
//!
//! The level falls far below that at the start of a flood, and at the end of each batch or backlog of it. So a [small](Kind::fill)
//! kind passes whatever the level is, and may borrow for that. Giants count towards no level, and are thinned for the budget's loan
//! instead, unless their kind has had [few of them](Kind::add_giant).
//!
//! Sampled traces get only what the errors leave of the limit. Nobody knows that when one is judged: errors of the same time may
//! have higher IDs, come in a later batch, or be held for a minute. So errors are judged by a budget of their own, as if there
//! were no sampled traces. Those are judged by a second budget, which both classes spend. If they have taken too much, the
//! errors leave a debt there, which later sampled traces pay for.

mod choice;
mod failure;
mod leaks;
#[cfg(test)]
mod mixes;
mod tenants;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use self::choice::choose;
use self::failure::KINDS_MAX;
pub use self::failure::{Failure, FailureKind};
use self::leaks::Leaks;
pub use self::tenants::TenantLimits;
use crate::Threshold;
use crate::budget::{Arrival, BATCH_SECONDS, BURST_SECONDS, Budget, Offer, Pressure, Terms};

/// However low the limit is, the credit can reach a few usual traces: so many spans in all, and so many in each shard.
const CREDIT_MIN: f64 = 200.0;
const SHARD_CREDIT_MIN: f64 = 50.0;
/// A small kind may be so many traces ahead of its share, as rare failures also come in twos and threes.
const TRACES_AT_ONCE: f64 = 5.0;
/// No kind's bucket gets fuller than this, so the kind is small again soon after a flood.
const FILL_MAX: f64 = 3.0;
/// The smallest kinds pass up to a debt of so many [bursts](Offer::burst).
const SMALL_DEBT_BURSTS: f64 = 2.0;
/// However many tenants there are, each may have so many kinds.
const TENANT_KINDS_MIN: u32 = 64;
/// A kind counts towards the shares for so long after its last trace.
const IDLE_SECONDS_MAX: f32 = 300.0;
/// What errors leave for sampled traces is averaged over so long.
const LOAD_SECONDS: f64 = 30.0;
/// A higher load of errors counts for no more. So a storm of any size keeps sampled traces out for only 7 s afterwards.
const LOAD_MAX: f64 = 1.25;
/// Without credit, sampled traces still get this part of what errors leave, so that enough pass to stand for the others.
const SAMPLED_LEVEL_MIN: f64 = 0.125;
/// The late records of all traces may be ahead of the whole limit by so many seconds, or by so many spans if that is more. Beyond
/// that, a trace with many counts as a [leak](leaks).
const LATE_SECONDS_MAX: f64 = 20.0;
const LATE_SPANS_MAX: f64 = 4_000.0;
/// However many traces are ahead with their late records, each may be so by this many spans.
const OWN_LATE_SPANS: f64 = 30.0;

/// What one kind of failure has lately asked for.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Kind {
    /// As a multiple of the limit.
    rate: f32,
    /// A leaky bucket, in seconds of the limit. All its traces fill it, and it drains at an equal share.
    excess: f32,
    /// The same for its giants, which that one leaves out.
    giants: f32,
    idle_seconds: f32,
}

impl Kind {
    /// Adds a trace of this `cost`, if an equal `share` is that part of the limit. Returns how full the bucket was before.
    /// The kind is *small* below 1, which is a batch of its share and a few traces.
    fn fill(&mut self, offer: &Offer, cost: f64, share: f64) -> f64 {
        let (capacity, before) = (
            share * offer.length().min(BATCH_SECONDS) + TRACES_AT_ONCE * cost,
            f64::from(self.excess),
        );
        let rate = offer.rate_of(cost, BATCH_SECONDS);
        let excess = (before + rate * BATCH_SECONDS).min(before.max(FILL_MAX * capacity)) as f32;
        *self = Self { rate: self.rate + rate as f32, excess, idle_seconds: 0.0, ..*self };
        before / capacity
    }

    /// Adds a giant of this `cost`. Returns whether the kind's giants are rare: at most a few ahead of an equal share.
    fn add_giant(&mut self, cost: f64) -> bool {
        let (capacity, before) = (TRACES_AT_ONCE / 2.0 * cost, f64::from(self.giants));
        self.giants = (before + cost).min(before.max(FILL_MAX * capacity)) as f32;
        before < capacity
    }
}

/// One shard's part of the limit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExportLimit {
    /// That of the error traces, and that of all traces.
    error_budget: Budget,
    total_budget: Budget,
    kinds: BTreeMap<FailureKind, Kind>,
    /// That of the error traces, and that of all traces.
    error_pressure: Pressure,
    total_pressure: Pressure,
    /// What error traces and sampled traces have lately asked for, as multiples of the limit.
    error_load: f64,
    sampled_rate: f64,
    /// By their load, error traces that cost so many seconds are about to come, as in their senders' next batch.
    expected_seconds: f64,
    /// The length of the backlog that is being judged, and what is left of the debt for earlier ones. Small kinds may owe that much more.
    backlog_seconds: f64,
    lent_seconds: f64,
    /// The sum of the kinds' rates, and that of their squares.
    rate_sums: [f64; 2],
    leaks: Leaks,
    /// The capacity of their buckets.
    #[serde(skip)]
    late_seconds_max: f64,
    /// The shard's part of the limit, in spans a second.
    #[serde(skip)]
    per_second: f64,
    #[serde(skip)]
    credit_seconds_min: f64,
    /// It tells so many kinds apart.
    #[serde(skip)]
    kinds_max: u32,
    /// The part of the traces that it would pass for which the budget of [all tenants](TenantLimits) has no room.
    #[serde(skip)]
    withheld: f64,
    /// What it has passed since that budget was last charged.
    #[serde(skip)]
    passed_spans: f64,
}

/// What the two budgets have for one trace.
struct Offers {
    errors: Offer,
    total: Offer,
}

impl ExportLimit {
    /// Begins a window with a limit of so many spans `per_second`, which is above 0.
    pub fn begin_window(&mut self, per_second: f64, terms: Terms) {
        self.error_budget.begin_window(terms);
        self.total_budget.begin_window(terms);
        self.allot(per_second, terms.shards, 1);
    }

    /// Sets the limit for all `shards` together. So many `tenants` share the room for kinds.
    fn allot(&mut self, per_second: f64, shards: u32, tenants: usize) {
        let shards = f64::from(shards);
        self.kinds_max = TENANT_KINDS_MIN.max(KINDS_MAX / tenants as u32);
        self.per_second = per_second / shards;
        self.late_seconds_max = LATE_SPANS_MAX.max(LATE_SECONDS_MAX * per_second) / self.per_second;
        self.credit_seconds_min = SHARD_CREDIT_MIN.max(CREDIT_MIN / shards) / self.per_second;
    }

    /// Whether later time must pay for what has passed.
    fn owes(&self) -> bool {
        self.total_budget.owes() || self.error_budget.owes() || !self.leaks.is_empty()
    }

    /// Ends the window.
    pub fn end_window(&mut self) {
        self.error_budget.end_window();
        self.total_budget.end_window();
    }

    /// Decides on the trace `id`, which is sampled if it has no `kind` of failure. Returns the threshold by which it was chosen,
    /// or `None` if it is left out.
    pub fn admit(
        &mut self,
        id: [u8; 16],
        kind: Option<FailureKind>,
        spans: u64,
        arrival: &Arrival,
    ) -> Option<Threshold> {
        let (offers, cost) = (self.offers(arrival), spans as f64 / self.per_second);
        let has_room =
            |kind| self.kinds.len() < self.kinds_max as usize || self.kinds.contains_key(&kind);
        let kind = kind.map(|it| if has_room(it) { it } else { it.folded(self.kinds_max) });
        let offer = if kind.is_some() { &offers.errors } else { &offers.total };
        let usual = offer.usual_part(cost);
        self.total_pressure.add(&offers.total, usual);
        let probability = match kind {
            Some(kind) => self.probability_for_error(kind, offer, usual),
            None => self.probability_for_sampled(&offers, usual),
        };
        let is_rare_giant = usual < cost
            && kind.and_then(|it| self.kinds.get_mut(&it)).is_some_and(|it| it.add_giant(cost));
        let is_advanced = is_rare_giant && offer.can_advance(cost);
        let probability = probability * (1.0 - self.withheld);
        let threshold =
            choose(id, probability * if is_advanced { 1.0 } else { offer.loan_factor(cost) })?;
        if is_advanced {
            self.error_budget.note_advance(cost);
        }
        self.charge(&offers, kind.is_some(), cost);
        Some(threshold)
    }

    /// Charges an error trace that is exported in any case, because it was as a sampled trace.
    pub fn spend(&mut self, spans: u64, arrival: &Arrival) {
        let offers = self.offers(arrival);
        self.charge(&offers, true, spans as f64 / self.per_second);
    }

    /// Whether a late record of the exported trace `id` is exported too. It is unless the trace has [leaked](leaks).
    pub fn admit_late(
        &mut self,
        id: [u8; 16],
        is_error: bool,
        spans: u64,
        arrival: &Arrival,
    ) -> bool {
        let (offers, cost) = (self.offers(arrival), spans as f64 / self.per_second);
        // A backlog fills the bucket as one batch of it does.
        let filled =
            cost * BATCH_SECONDS / (offers.errors.length() - BATCH_SECONDS).max(BATCH_SECONDS);
        let is_admitted = self.leaks.admit(id, filled, self.leak_capacity());
        if is_admitted {
            self.charge(&offers, is_error, cost);
        }
        is_admitted
    }

    fn leak_capacity(&self) -> leaks::Capacity {
        leaks::Capacity { shared: self.late_seconds_max, own: OWN_LATE_SPANS / self.per_second }
    }

    fn offers(&mut self, arrival: &Arrival) -> Offers {
        let [errors, total] = [&mut self.error_budget, &mut self.total_budget]
            .map(|it| it.offer(arrival, self.credit_seconds_min));
        self.fade(&errors);
        self.error_budget.collect(&errors, &self.error_pressure);
        self.total_budget.collect(&total, &self.total_pressure);
        Offers { errors, total }
    }

    fn charge(&mut self, offers: &Offers, is_error: bool, cost: f64) {
        self.passed_spans += cost * self.per_second;
        if is_error {
            self.error_budget.spend(&offers.errors, cost);
            self.total_budget.spend_without_loan(&offers.total, cost);
        } else {
            self.total_budget.spend(&offers.total, cost);
        }
    }

    /// The part of the limit that each kind could have. One more part is kept for a kind that is yet to come.
    fn equal_share(&self) -> f64 {
        1.0 / (self.kinds.len() + 1) as f64
    }

    /// About how many kinds make up most of the errors. They divide the level, so that the credit settles at half however many they are.
    fn large_kinds(&self) -> f64 {
        let [sum, squares] = self.rate_sums;
        if squares > 0.0 { (sum * sum / squares).max(1.0) } else { 1.0 }
    }

    /// The part of the limit that errors ask for. A rise counts sooner than a fall.
    fn load(&self) -> f64 {
        self.error_load.max(self.error_pressure.settled_rate)
    }

    /// Lets the time pass by which the trace of `offer` is later than all before it.
    fn fade(&mut self, offer: &Offer) {
        if offer.elapsed == 0.0 {
            return;
        }
        // No trace has come in the time before this one's period. A backlog fills and drains the buckets as one batch does.
        let idle = (offer.elapsed - offer.length()).max(0.0);
        let drained = (idle + (offer.elapsed - idle).min(BATCH_SECONDS)) * self.equal_share();
        let left = offer.left(BATCH_SECONDS);
        self.kinds.retain(|_, kind| {
            kind.rate *= left as f32;
            kind.excess = (kind.excess - drained as f32).max(0.0);
            kind.giants = (kind.giants - drained as f32).max(0.0);
            kind.idle_seconds += offer.elapsed as f32;
            kind.idle_seconds < IDLE_SECONDS_MAX
        });
        self.leaks.drain(offer.elapsed, self.leak_capacity());
        self.error_pressure.fade(offer);
        self.total_pressure.fade(offer);
        self.sampled_rate *= left;
        let load = self.load() * (1.0 - idle / LOAD_SECONDS).max(0.0);
        self.expected_seconds =
            (self.expected_seconds + load * offer.elapsed).min(load * offer.length());
        self.error_load *= offer.left(LOAD_SECONDS);
        self.lent_seconds =
            self.lent_seconds.max(std::mem::take(&mut self.backlog_seconds)).min(offer.debt);
        let rates = self.kinds.values().map(|it| f64::from(it.rate));
        self.rate_sums = rates.fold([0.0; 2], |[sum, squares], it| [sum + it, squares + it * it]);
    }

    /// The probability for an error trace of this `cost`.
    fn probability_for_error(&mut self, kind: FailureKind, offer: &Offer, cost: f64) -> f64 {
        self.error_pressure.add(offer, cost);
        self.error_load = LOAD_MAX.min(self.error_load + offer.rate_of(cost, LOAD_SECONDS));
        self.expected_seconds = (self.expected_seconds - cost).max(0.0);
        let rate = f64::from(self.kinds.entry(kind).or_default().rate);
        let share = self.equal_share();
        let fill = self.kinds.entry(kind).or_default().fill(offer, cost, share);
        let (after, [sum, squares]) = (f64::from(self.kinds[&kind].rate), self.rate_sums);
        self.rate_sums = [sum + after - rate, squares + after * after - rate * rate];
        self.backlog_seconds = self.backlog_seconds.max(offer.spread - BATCH_SECONDS);
        // When many kinds begin at once, all seem small. The smallest may then owe the most.
        let rate_max = share + TRACES_AT_ONCE / 2.0 * offer.rate_of(cost, BATCH_SECONDS);
        let lent = ((offer.spread - BATCH_SECONDS) * (1.0 - fill) * (1.0 - rate / rate_max))
            .max(self.lent_seconds);
        let debt_max = SMALL_DEBT_BURSTS * offer.burst() * (1.0 - fill) + lent;
        if fill < 1.0 && offer.affords(cost, debt_max) {
            return 1.0;
        }
        let level = offer.level() / self.large_kinds();
        let probability = self.error_pressure.probability(offer, offer.room() > 0.0, level, rate);
        if offer.affords(cost, offer.reserve + offer.burst() / 2.0) { probability } else { 0.0 }
    }

    /// Sampled traces have only the credit above most of the reserve, and above what errors are expected to need.
    fn probability_for_sampled(&mut self, offers: &Offers, cost: f64) -> f64 {
        let offer = &offers.total;
        let for_errors = (offer.reserve - BURST_SECONDS / 2.0).min(offer.credit_max() / 2.0);
        let kept = for_errors.max(BURST_SECONDS / 2.0)
            + if offer.is_dated { 0.0 } else { self.expected_seconds };
        let (spare, rate) = (offer.unowed() - kept, self.sampled_rate);
        self.sampled_rate += offer.rate_of(cost, BATCH_SECONDS);
        let left =
            if self.error_pressure.is_tight(&offers.errors) { 0.0 } else { 1.0 - self.load() };
        if spare <= 0.0 || self.error_pressure.is_tight(&offers.errors) {
            let level = if offers.errors.room() > 0.0 { left * SAMPLED_LEVEL_MIN } else { 0.0 };
            return self.total_pressure.probability(offer, false, level, self.sampled_rate);
        }
        let level = left * SAMPLED_LEVEL_MIN.max(4.0 * spare / (offer.credit_max() - kept));
        let probability = self.total_pressure.probability(offer, true, level, rate);
        if offer.affords(cost, offer.reserve) { probability } else { 0.0 }
    }
}
