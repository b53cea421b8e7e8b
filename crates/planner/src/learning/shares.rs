//! Estimates the share of traces that have some span, from tallies that report traces out of order.
//!
//! A verdict on what is usual lasts for a day, so a share must not be too high even for a moment. Two things can raise it:
//!
//! - **An answer is counted after its trace**, if it comes in a late record or the sample sees it later. Suppose that 1,000
//!   traces fail in a burst, and 50 get a late span. Had the 1,000 faded to 32 by then, all would seem to have one. So where
//!   answers are counted apart, traces [fade over minutes](Recent::fade_over_time), however many come after them.
//! - **While a span is awaited, the traces that have it are released a hold before those that lack it.** For that long it
//!   seems to come always. So a high share [must outlast the wait](Streak).

use etg_core::{Awaited, Share, Tally};
use etg_stream::LogicalTime;

/// Counts are kept in fractions of a trace, as older traces fade.
pub const ONE_TRACE: u64 = 256;
pub const ENOUGH: u64 = 10 * ONE_TRACE;
/// Earlier traces fade until all of them together count as this.
pub const RECENT: u64 = 32 * ONE_TRACE;
/// Traces that fade over time lose half their weight in about three minutes.
const FADING_MILLIS: u64 = 256_000;

/// The recent traces, those of them that had an answer, and those whose answer was late.
#[derive(Clone, Copy, Debug, Default)]
pub struct Recent {
    pub traces: u64,
    pub answered: u64,
    late: u64,
}

impl Recent {
    pub fn new(traces: u64, answered: u64) -> Self {
        Self { traces, answered, late: 0 }
    }

    pub fn add(&mut self, share: Share) {
        self.traces += u64::from(share.traces) * ONE_TRACE;
        self.answered = self.traces.min(self.answered + u64::from(share.answered) * ONE_TRACE);
    }

    /// Scales all counts down, so that the traces weigh at most `weight`.
    pub fn fade_to(&mut self, weight: u64) {
        if self.traces > weight {
            let traces = u128::from(self.traces);
            let faded = |count: u64| {
                ((u128::from(count) * u128::from(weight) + traces / 2) / traces) as u64
            };
            *self = Self { traces: weight, answered: faded(self.answered), late: faded(self.late) };
        }
    }

    /// Lets the traces fade for `elapsed_millis`, but not below `weight_min`.
    pub fn fade_over_time(&mut self, elapsed_millis: u64, weight_min: u64) {
        let weight = self.traces.saturating_mul(FADING_MILLIS) / (FADING_MILLIS + elapsed_millis);
        self.fade_to(weight.max(weight_min));
    }

    /// Whether three quarters lack the span. That takes fewer if it `was_so` before.
    pub fn mostly_lack(self, was_so: bool) -> bool {
        8 * (self.traces - self.answered) >= if was_so { 5 } else { 6 } * self.traces
    }

    pub fn usually_have(self) -> bool {
        self.traces >= ENOUGH && 4 * self.answered >= 3 * self.traces
    }

    /// Whether a span of this kind counts as usual by these traces.
    ///
    /// Every span has a signature for follow-ups, and each is judged anew at every tally. Of those that have one in half of their traces,
    /// about one in ten would pass three quarters by chance. So for a follow-up, the share must be three standard deviations above
    /// that of `quarters` in four.
    fn show_as_usual(self, awaited: Awaited, quarters: u64) -> bool {
        self.usually_have() && (awaited != Awaited::FollowUp || self.exceed(3 * quarters, 6))
    }

    /// Whether their share is so many `half_deviations` above that of `twelfths` in twelve.
    fn exceed(self, twelfths: u64, half_deviations: u128) -> bool {
        let excess = u128::from((12 * self.answered).saturating_sub(twelfths * self.traces));
        let variance = u128::from(twelfths * (12 - twelfths) * ONE_TRACE) * u128::from(self.traces);
        4 * excess.pow(2) > half_deviations.pow(2) * variance
    }

    /// Whether their share is three standard deviations above two thirds, as that of 19 in a row is, or that of 90 in 110.
    pub fn are_clear_of_chance(self) -> bool {
        self.exceed(8, 6)
    }

    /// Whether they are enough, and none has lacked the span.
    pub fn all_have(self) -> bool {
        self.traces >= ENOUGH && self.answered == self.traces
    }

    /// Whether two thirds of enough traces have the span.
    pub fn two_thirds_have(self) -> bool {
        self.traces >= ENOUGH && 3 * self.answered >= 2 * self.traces
    }

    /// The same for traces of the sample. Those are soon many, so chance matters only at first, and ten in a row will do.
    pub fn show_as_usual_in_sample(self, awaited: Awaited) -> bool {
        self.show_as_usual(awaited, 2)
    }

    pub fn often_have(self) -> bool {
        self.answered >= RECENT / 4 && 4 * self.answered >= self.traces
    }

    /// Whether a quarter of the traces that were released without the span have got it in a late record. The wait that follows
    /// lasts until that share has halved, so it must be clear of chance.
    pub fn often_gain_late(self) -> bool {
        let lacking = Self::new(self.traces - self.answered + self.late, self.late);
        lacking.often_have() && lacking.exceed(3, 3)
    }

    /// Whether an eighth of the traces that would lack the span without a wait still get it.
    pub fn still_gain_late(self) -> bool {
        8 * self.late >= self.traces - self.answered + self.late
    }
}

/// For how long three quarters of some traces have had a span, without a break.
#[derive(Clone, Copy, Debug, Default)]
pub struct Streak {
    since: Option<LogicalTime>,
}

impl Streak {
    pub fn note(&mut self, traces: Recent, now: LogicalTime) {
        self.since = self.since.or(Some(now)).filter(|_| traces.usually_have());
    }

    pub fn outlasts(self, millis: u64, now: LogicalTime) -> bool {
        self.since.is_some_and(|it| now.since(it) > millis)
    }
}

/// What the released traces show of a span that is awaited only by a verdict.
#[derive(Clone, Copy, Debug, Default)]
pub struct FailingTraces {
    /// The traces with all their answers.
    pub all: Recent,
    streak: Streak,
    /// The traces since the span was last awaited, without their late records. Nothing overstates this share.
    prompt: Recent,
}

impl FailingTraces {
    pub fn of(all: Recent) -> Self {
        Self { all: Recent { late: all.answered, ..all }, ..Self::default() }
    }

    /// Takes in a `tally` that comes `elapsed_millis` after the last, at a time when the span `is_awaited` or not.
    pub fn add(&mut self, tally: Tally, is_awaited: bool, now: LogicalTime, elapsed_millis: u64) {
        self.all.fade_over_time(elapsed_millis, RECENT);
        self.all.add(tally.released);
        let late = match is_awaited {
            true => tally.released.answered.saturating_sub(tally.prompt_answers),
            false => tally.late_answers,
        };
        self.all.late = self.all.answered.min(self.all.late + u64::from(late) * ONE_TRACE);
        self.streak.note(self.all, now);
        if is_awaited {
            self.prompt = Recent::default();
        } else {
            let answered = tally.released.answered.saturating_sub(tally.late_answers);
            self.prompt.add(Share { answered, ..tally.released });
            self.prompt.fade_to(RECENT);
        }
    }

    /// Whether three quarters of the traces have the span, given that one without it is released within `wait_millis`.
    pub fn usually_have(&self, awaited: Awaited, now: LogicalTime, wait_millis: u64) -> bool {
        self.prompt.show_as_usual(awaited, 3)
            || self.streak.outlasts(wait_millis, now) && self.all.show_as_usual(awaited, 3)
    }

    /// Whether that is no chance, so that it may count for a day.
    ///
    /// While the span is awaited, the count lacks the traces of the last wait that are without it. So 60% look like 90% just
    /// after the first wait, and like 69% after four.
    pub fn surely_have(&self, now: LogicalTime, wait_millis: u64) -> bool {
        self.all.all_have()
            || self.prompt.are_clear_of_chance()
            || self.streak.outlasts(4 * wait_millis, now) && self.all.are_clear_of_chance()
    }

    /// Whether three quarters have it just now. That may be chance, so it is a reason to wait, but not to mark, and does not last.
    pub fn mostly_have(&self) -> bool {
        self.prompt.usually_have() || self.all.usually_have()
    }
}
