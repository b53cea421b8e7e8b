//! What every limit on a rate has to spend: the real time in which the traces came in.
//!
//! The moment at which a trace is judged says nothing about a rate. After a fault one window releases the traces of minutes, in
//! the order of their IDs, and held ones follow a minute later. So a limit has no bucket that time refills. It has a timeline, of
//! which each trace that passes *spends* its size divided by the rate. The trace takes the earliest unspent time of its *period*,
//! which is its [`Arrival`] and the time before that in which its sender has gathered a batch. A *reserve* can be borrowed from
//! the time after the period. Its *credit* is what lies between the first unspent moment and the end of that reserve.
//!
//! Say the limit is 1,000 spans a second, so that a trace of 10 spans spends 10 ms. Usually its period is 5.4 s and its reserve
//! 1.8 s, which is a token bucket of 7,200 spans. If no cut was made for a minute, the traces of that minute have a period of 65 s,
//! and 65,000 of their spans fit, in whichever windows they are released. A flood that enters a moment later has none of that time.
//!
//! A trace passes for certain while it fits its period, unless the limit is [tight](Pressure) there. Otherwise the credit sets a
//! [level](Offer::level) to which the traffic is thinned, so the credit settles where just the limit passes.
//!
//! # Invariants
//!
//! 1. **No time is spent twice,** as long as it is remembered. So the limit holds over the time in which the traces came in.
//! 2. **Time that nobody has spent never expires.** So a delay alone leaves no trace out.
//! 3. **No trace takes over half of its credit.** The rest is *debt*, which at least half of all later time repays. So small traces
//!    still pass after a large one, and the level is never 0 for a flood.
//! 4. **A giant takes nothing from traffic below the limit.** A *giant* needs over half of a full credit. It passes on a *loan*,
//!    which is repaid from the time that the others leave unspent, or from half of all time while they exceed the limit. Until
//!    then, only further giants are thinned for it.
//! 5. **A rare giant need not wait for the loans of frequent ones.** It gets an *advance*, which is a part of the loan that is
//!    [bounded](Offer::can_advance) and repaid first. The frequent ones are thinned for that too, so the limit still holds.

mod arrival;
mod backdating;
mod intervals;

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use self::arrival::Arrival;
use self::backdating::Backdating;
use self::intervals::Intervals;

/// SDKs send a batch this often. Rates are averaged over about so long.
pub const BATCH_SECONDS: f64 = 5.0;
/// However short the period is, so much of the limit can pass at once.
pub const BURST_SECONDS: f64 = 2.0;
/// However large the debt is, this share of the credit counts towards the level.
const UNOWED_SHARE_MIN: f64 = 1.0 / 8.0;
/// The level stays at the cube of this at least, so that enough traces pass to stand for the others.
const FILL_MIN: f64 = 0.2;
/// So many spent intervals are carried from one window to the next. The others, which are short and old, can be spent again,
/// as far as [`Backdating`] allows.
const REMEMBERED_MAX: usize = 16;
/// Advances may reach so many seconds, or the rest of the loan if that is more. Beyond that, rare giants are thinned like others.
const ADVANCE_SECONDS: f64 = 30.0;

fn nanos(seconds: f64) -> i64 {
    (seconds * 1e9).ceil() as i64
}

fn seconds(times: Range<i64>) -> f64 {
    times.end.saturating_sub(times.start) as f64 / 1e9
}

/// What a window tells each limit before its first trace.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    /// Keys spread the traces evenly, so each of so many shards gets an equal part of a limit.
    pub shards: u32,
    /// The reach. No sender gathers a batch for longer.
    pub reach_millis: u64,
    /// The real time of the window's plan, in milliseconds since the store began.
    pub now_millis: u64,
    /// The real time up to which earlier windows have judged all traces that were not held.
    pub owed_from_millis: u64,
}

/// One shard's part of one limit. See the [module](self).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Budget {
    spent: Intervals,
    /// The end of the latest period, or the time up to which the windows have got if that is later.
    newest: Option<i64>,
    debt_seconds: f64,
    loan_seconds: f64,
    /// The part of that loan which is advances.
    advance_seconds: f64,
    backdating: Backdating,
    #[serde(skip)]
    window: Window,
}

/// What a [`Budget`] knows only during one window.
#[derive(Clone, Debug, Default)]
struct Window {
    batch_nanos: i64,
    /// [`Terms::owed_from_millis`], unless the window may have traces from before the store began.
    owed_from: Option<i64>,
    /// The periods of its traces, and their total.
    covered: Intervals,
    covered_nanos: i64,
    /// By how much its traces have moved [`Budget::newest`] on.
    elapsed_seconds: f64,
}

/// What a [`Budget`] has for one trace. All amounts are in seconds.
#[derive(Clone, Debug)]
pub struct Offer {
    period: Range<i64>,
    /// The period is the one to which the trace is dated.
    pub is_dated: bool,
    pub reserve: f64,
    pub credit: f64,
    pub debt: f64,
    loan: f64,
    advance: f64,
    /// By how much the trace is later than all before it.
    pub elapsed: f64,
    /// The time in which the traces have come in that are judged with it. It is more than [`BATCH_SECONDS`] in a backlog.
    pub spread: f64,
}

impl Budget {
    pub fn begin_window(&mut self, terms: Terms) {
        // After a rewind of the store, the clock may show an earlier time than it has.
        if self.newest > Some(Arrival::within(0..terms.now_millis).entered.end) {
            *self = Self::default();
        }
        let batch_nanos = nanos(BATCH_SECONDS.min(terms.reach_millis as f64 / 1_000.0));
        let elapsed_seconds = if self.newest.is_none() { f64::INFINITY } else { 0.0 };
        let owed_from =
            Some(Arrival::within(0..terms.owed_from_millis).entered.end).filter(|&it| it > 0);
        self.window = Window { batch_nanos, owed_from, elapsed_seconds, ..Window::default() };
    }

    pub fn end_window(&mut self) {
        self.spent.trim(REMEMBERED_MAX);
        self.window = Window::default();
    }

    /// Whether it has a debt or a loan.
    pub fn owes(&self) -> bool {
        self.debt_seconds + self.loan_seconds > 0.0
    }

    fn period_of(&self, arrival: Range<i64>) -> Range<i64> {
        let start = arrival.start.saturating_sub(self.window.batch_nanos);
        (if arrival.start < 0 { start } else { start.max(0) })..arrival.end
    }

    fn newest_period(&self) -> Range<i64> {
        let newest = self.newest.unwrap_or(0);
        self.period_of(newest..newest)
    }

    /// What there is for a trace with this `arrival`. Its period and its reserve together are at least `seconds_min`.
    ///
    /// If it is [dated](Arrival::dated) before that period, it gets that time while most of its credit is left. It gets the newest period
    /// instead of its own if that is better and is next in line anyway, or if later traces have left it nothing.
    pub fn offer(&mut self, arrival: &Arrival, seconds_min: f64) -> Offer {
        let period = self.period_of(arrival.entered.clone());
        // Time also passes while only held traces are judged.
        let elapsed = self.advance(period.end.max(self.window.owed_from.unwrap_or(i64::MIN)));
        let dated = arrival.dated.clone().filter(|it| it.end <= period.start);
        let dated = dated.map(|it| self.offer_in(self.period_of(it), seconds_min));
        for times in dated.iter().map(|it| &it.period).chain([&period]) {
            self.window.covered_nanos += self.window.covered.cover(times.clone());
        }
        let spread = seconds(0..self.window.covered_nanos)
            .min(seconds(period.clone()) + self.window.elapsed_seconds)
            .max(BATCH_SECONDS);
        if let Some(dated) = dated.filter(|it| it.unowed() > it.reserve.max(it.credit_max() / 2.0))
            && self.backdating.allows(seconds(dated.period.start..period.end))
        {
            return Offer { elapsed, spread, is_dated: true, ..dated };
        }
        // A shorter period than the trace's own would get a larger reserve.
        let newest = self.newest_period();
        let vague_nanos = (arrival.entered.end - arrival.entered.start).min(nanos(BURST_SECONDS));
        let newest =
            self.period_of((newest.end - vague_nanos).max(arrival.entered.start)..newest.end);
        let [own, newest] = [period, newest].map(|it| self.offer_in(it, seconds_min));
        let is_next_in_line = self.spent.first_free(own.period.start) >= newest.period.start;
        let takes_newest = newest.credit > own.credit && (is_next_in_line || own.credit == 0.0);
        Offer { elapsed, spread, ..if takes_newest { newest } else { own } }
    }

    /// A backlog's reserve is larger, as it may have to stand for most of a long flood.
    fn offer_in(&self, period: Range<i64>, seconds_min: f64) -> Offer {
        let length = seconds(period.clone());
        let reserve = (length.max(seconds(0..self.window.batch_nanos)) / 3.0)
            .min(BURST_SECONDS + length / 8.0);
        let reserve = reserve.max(seconds_min.max(BURST_SECONDS) - length);
        let credit = (seconds(self.spent.first_free(period.start)..period.end) + reserve).max(0.0);
        Offer {
            period,
            is_dated: false,
            reserve,
            credit,
            debt: self.debt_seconds,
            loan: self.loan_seconds,
            advance: self.advance_seconds,
            elapsed: 0.0,
            spread: BATCH_SECONDS,
        }
    }

    /// Moves the newest period on to end at `time`, if that is later, and repays debt. Returns by how many seconds.
    fn advance(&mut self, time: i64) -> f64 {
        // The store's start follows the backlog from before it at once, so no debt is forgiven there.
        self.newest = self.newest.map(|it| if time >= 0 { it.max(0) } else { it });
        let (from, elapsed) =
            (self.newest_period().start, seconds(self.newest.unwrap_or(time)..time));
        self.newest = self.newest.max(Some(time));
        if elapsed <= 0.0 {
            return 0.0;
        }
        let left_behind = seconds(self.spent.first_free(from)..self.newest_period().start);
        let repaid = self.debt_seconds.min(left_behind.max(elapsed / 2.0));
        self.spent.occupy(from, nanos(repaid));
        self.debt_seconds -= repaid;
        self.repay_loan(from, left_behind - repaid);
        self.backdating.pass(elapsed);
        self.window.elapsed_seconds += elapsed;
        elapsed
    }

    fn repay_loan(&mut self, from: i64, seconds_max: f64) {
        let repaid = self.loan_seconds.min(seconds_max);
        if repaid > 0.0 {
            self.spent.occupy(from, nanos(repaid));
            self.loan_seconds -= repaid;
            self.advance_seconds = (self.advance_seconds - repaid).max(0.0);
        }
    }

    /// Call this for every `offer`, with the `pressure` on the budget. A flood leaves no time unspent, and would never repay a loan.
    pub fn collect(&mut self, offer: &Offer, pressure: &Pressure) {
        if pressure.is_tight(offer) {
            self.repay_loan(offer.period.start, (offer.elapsed / 2.0).min(offer.payable()));
        }
    }

    /// Lets a trace pass that has had this `offer`, and costs so many seconds.
    pub fn spend(&mut self, offer: &Offer, cost: f64) {
        let usual = offer.usual_part(cost);
        self.loan_seconds += cost - usual;
        self.spend_without_loan(offer, usual);
    }

    /// Notes that the loan for a giant of this `cost` is an advance.
    pub fn note_advance(&mut self, cost: f64) {
        self.advance_seconds += cost;
    }

    /// As [`Self::spend`], for a trace that has priority over the others, even as a giant.
    pub fn spend_without_loan(&mut self, offer: &Offer, cost: f64) {
        let paid = cost.min(offer.payable());
        self.spent.occupy(offer.period.start, nanos(paid));
        self.debt_seconds += cost - paid;
        self.backdating.spend(cost);
    }
}

impl Offer {
    /// That of the period.
    pub fn length(&self) -> f64 {
        seconds(self.period.clone())
    }

    /// The credit if nothing were spent.
    pub fn credit_max(&self) -> f64 {
        self.length() + self.reserve
    }

    /// What is left of the period, and of the next second or half of the reserve. The trace *fits* if that is above 0.
    pub fn room(&self) -> f64 {
        self.credit - self.debt - self.reserve + self.reserve.min(BURST_SECONDS) / 2.0
    }

    /// The credit, less most of the debt.
    pub fn unowed(&self) -> f64 {
        self.credit * (1.0 - self.debt / self.reserve).max(UNOWED_SHARE_MIN)
    }

    /// The rate to which traffic is thinned, as a multiple of the limit. It is 1 at half of the credit, and 8 at all of it.
    pub fn level(&self) -> f64 {
        let fill = FILL_MIN.max(2.0 * self.unowed() / self.credit_max());
        fill * fill * fill
    }

    /// The part of the reserve that can be spent. The rest of a backlog's only keeps its level up, and is left to later traces.
    pub fn burst(&self) -> f64 {
        self.reserve - (self.reserve - BURST_SECONDS).clamp(0.0, self.length() / 8.0)
    }

    /// The most that the trace can spend without debt.
    fn payable(&self) -> f64 {
        (self.credit - self.reserve + self.burst()).max(0.0) / 2.0
    }

    /// What a trace of this `cost` counts for beside the others, which for a giant is nothing.
    pub fn usual_part(&self, cost: f64) -> f64 {
        if cost > self.credit_max() / 2.0 { 0.0 } else { cost }
    }

    /// The factor by which the loan lowers the probability of a trace of this `cost`. It is never 0, so that a threshold can state it.
    pub fn loan_factor(&self, cost: f64) -> f64 {
        let uncovered = if self.usual_part(cost) < cost { self.loan - self.room() } else { 0.0 };
        let ratio = self.reserve / uncovered.max(self.reserve);
        ratio * ratio
    }

    /// Whether a giant of this `cost` would be thinned for the loan, and can have an advance instead.
    pub fn can_advance(&self, cost: f64) -> bool {
        self.loan_factor(cost) < 1.0
            && self.advance + cost / 2.0 <= ADVANCE_SECONDS.max(self.loan - self.advance)
    }

    /// Whether a trace of this `cost` needs no debt, or there is less of that than credit or than `debt_max`.
    pub fn affords(&self, cost: f64, debt_max: f64) -> bool {
        cost <= self.payable() || self.debt < debt_max.max(2.0 * self.payable())
    }

    /// What a trace of this `cost` adds to a rate that is averaged over `horizon` seconds, as a multiple of the limit.
    pub fn rate_of(&self, cost: f64, horizon: f64) -> f64 {
        cost / self.spread.max(horizon)
    }

    /// The part of such a rate that is left after the time that has [elapsed](Self::elapsed). If batches come at any steady
    /// interval, the rate is then right at the start of each.
    pub fn left(&self, horizon: f64) -> f64 {
        horizon / (horizon + self.elapsed)
    }
}

/// Whether some traffic is known to ask for more than a limit, which is then *tight*.
///
/// Otherwise the first traces of each batch of a flood would all pass, and leave nothing for the others of that batch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pressure {
    /// What it has lately asked for, as a multiple of the limit, and the same without its newest traces.
    rate: f64,
    pub settled_rate: f64,
    /// The last time in which it was thinned for lack of credit.
    thinned: Option<Range<i64>>,
}

impl Pressure {
    /// A higher rate counts for no more, so that a flood is forgotten seconds after its end.
    const RATE_MAX: f64 = 4.0;
    /// Above this level, what is thinned is the memory of a flood.
    const LEVEL_MAX: f64 = 3.0;

    /// Call this for every offer of the budget.
    pub fn fade(&mut self, offer: &Offer) {
        if offer.elapsed > 0.0 {
            self.rate *= offer.left(BATCH_SECONDS);
            self.settled_rate = self.rate;
        }
    }

    /// Notes a trace of this `cost`, whether or not it passes.
    pub fn add(&mut self, offer: &Offer, cost: f64) {
        self.rate = Self::RATE_MAX.min(self.rate + offer.rate_of(cost, BATCH_SECONDS));
    }

    fn thinned_near(&self, offer: &Offer) -> Option<Range<i64>> {
        self.thinned
            .clone()
            .filter(|it| it.start <= offer.period.end && offer.period.start <= it.end)
    }

    pub fn is_tight(&self, offer: &Offer) -> bool {
        self.settled_rate > 1.0 && self.thinned_near(offer).is_some()
    }

    /// The probability for a trace that has this `offer`. It is 1 if the trace `fits` and the limit is not tight, and otherwise
    /// what thins a `rate` to a `level`.
    pub fn probability(&mut self, offer: &Offer, fits: bool, level: f64, rate: f64) -> f64 {
        if level > rate || fits && !self.is_tight(offer) {
            return 1.0;
        }
        if offer.level() < Self::LEVEL_MAX {
            let (start, end) = (offer.period.end, offer.period.end + nanos(BURST_SECONDS));
            let thinned = self.thinned_near(offer);
            self.thinned =
                Some(thinned.map_or(start..end, |it| it.start.min(start)..it.end.max(end)));
        }
        if level > 0.0 { level / rate } else { 0.0 }
    }
}
