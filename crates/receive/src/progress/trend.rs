//! Tells a queue by how the age of a sender's requests moves, whether or not that sender was ever steady.
//!
//! A queue grows and shrinks gradually, while its sender keeps advancing to newer spans. A wrong clock or a new setting makes a step.
//!
//! - A forwarder's age is *rising* if it has gone up from that of fresh spans, request by request. That is a queue from just before traces
//!   would be released without it, and it stays one until the age has fallen again, however long it stands still.
//! - A sender's age is *falling* if it goes down in requests that are seconds apart. It is working a queue off. One that sends faster is
//!   followed by the [senders' queues](crate::sender_queues).
//!
//! For example, a Collector gets ten requests a second from its start, and passes two on. After 6 s they are 5 s old, and all traces wait.
//! If they stay 15 s old from then on, traces go on waiting. If they are 15 s old all at once, this finds nothing.

use etg_core::SenderFact;
use etg_senders::LEASE_MILLIS;

use super::median::median;

const FRESH_MILLIS_MAX: i64 = SenderFact::LATE_MILLIS_MIN;
/// Requests overtake each other by up to this much.
const JITTER_MILLIS: i64 = 700;
/// The age must have moved by this much. A queue is gone once less than the second is left of it.
const MOVE_MILLIS_MIN: i64 = 2_500;
const GONE_MILLIS_MAX: i64 = 1_500;
/// Thin traffic has ages of up to 5 s in any order, so a rise takes this many requests, with pauses of at most this length.
const RISING_REQUESTS_MIN: u32 = 8;
const IDLE_MILLIS_MAX: i64 = 1_500;
/// So few are enough if each upload has taken a second or more, and has followed the last at once.
const SLOW_REQUESTS_MIN: u32 = 3;
const SLOW_MILLIS_MIN: i64 = 1_000;
/// Its spans must advance by at least a second in so many.
const PROGRESS_DIVISOR: i64 = 10;
/// The start of a rise moves up by a millisecond in so many, which is more than clocks drift.
const DRIFT_DIVISOR: i64 = 500;
const FALLING_REQUESTS_MIN: u32 = 5;
const FALLING_GAP_MILLIS: std::ops::RangeInclusive<i64> =
    1_000..=SenderFact::PAUSE_MILLIS_MAX as i64;
const NOTED_EVERY_MILLIS: i64 = 500;

/// One request. Its times are milliseconds on the receiver's wall clock, or on that of the spans' host.
#[derive(Clone, Copy)]
pub struct Request {
    pub ended_at: i64,
    pub began_at: i64,
    pub arrived_at: i64,
}

impl Request {
    fn age(self) -> i64 {
        self.arrived_at - self.ended_at
    }
}

/// Requests whose age has moved one way.
#[derive(Clone, Copy)]
struct Streak {
    first: Request,
    requests: u32,
}

impl Streak {
    fn new(first: Request) -> Self {
        Self { first, requests: 1 }
    }

    /// Adds `request` if the streak `goes_on`, or else begins anew with it.
    fn add(&mut self, request: Request, goes_on: bool) {
        *self = if goes_on {
            Self { requests: self.requests.saturating_add(1), ..*self }
        } else {
            Self::new(request)
        };
    }
}

pub struct Trend {
    /// The oldest is first.
    recent: [Request; 3],
    rising: Streak,
    /// The highest age in that streak, and how many of its last uploads were slow.
    highest_age: i64,
    slow_requests: u32,
    falling: Streak,
    /// While it has a queue that has risen: the age from which that began, and the newest end that it has delivered.
    queue: Option<(i64, i64)>,
    noted_at: i64,
}

impl Trend {
    pub fn new(first: Request) -> Self {
        let (streak, highest_age) = (Streak::new(first), first.age());
        Self {
            recent: [first; 3],
            rising: streak,
            highest_age,
            slow_requests: 1,
            falling: streak,
            queue: None,
            noted_at: i64::MIN,
        }
    }

    pub fn arrived_at(&self) -> i64 {
        self.recent[2].arrived_at
    }

    fn median(&self, value: impl Fn(Request) -> i64) -> i64 {
        median(self.recent.map(value))
    }

    /// Takes in a `request`, and returns the fact about its sender's queue if one is due.
    pub fn add(&mut self, request: Request, is_forwarder: bool) -> Option<SenderFact> {
        let ([_, earlier, last], age_before) = (self.recent, self.median(Request::age));
        self.recent = [earlier, last, request];
        let gap_millis = request.arrived_at - last.arrived_at;
        let has_risen = self.has_risen(last, request) && is_forwarder;
        let (age, ended_at) = (self.median(Request::age), self.median(|it| it.ended_at));
        let has_stepped =
            age - age_before > request.arrived_at - earlier.arrived_at + FRESH_MILLIS_MAX;
        self.queue.take_if(|(from_age, _)| has_stepped || age - *from_age <= GONE_MILLIS_MAX);
        if has_risen {
            self.queue.get_or_insert((self.rising.first.age().max(0), i64::MIN));
        }
        let has_advanced = self
            .queue
            .as_mut()
            .is_some_and(|(_, newest)| std::mem::replace(newest, ended_at.max(*newest)) < ended_at);
        let millis = match self.is_falling(last, request) | has_risen {
            true => request.age(),
            false if has_advanced => age,
            false => return None,
        };
        let is_due = self.noted_at <= request.arrived_at - NOTED_EVERY_MILLIS;
        self.noted_at = if is_due { request.arrived_at } else { self.noted_at };
        let [millis, gap_millis] =
            [millis, gap_millis].map(|it| it.clamp(0, u32::MAX.into()) as u32);
        is_due.then_some(SenderFact::Behind { millis, gap_millis })
    }

    /// Follows the rise with a `request` after the `last`. Returns whether traces would be released without the next one.
    fn has_risen(&mut self, last: Request, request: Request) -> bool {
        let (idle_millis, gap_millis) =
            (request.began_at - last.arrived_at, request.arrived_at - last.arrived_at);
        let first = self.rising.first;
        let elapsed_millis = request.arrived_at - first.arrived_at;
        let rise_millis = request.age() - first.age() - elapsed_millis / DRIFT_DIVISOR;
        let goes_on = idle_millis <= IDLE_MILLIS_MAX
            && rise_millis > 0
            && (self.highest_age - JITTER_MILLIS..=last.age() + gap_millis + JITTER_MILLIS)
                .contains(&request.age());
        self.rising.add(request, goes_on);
        self.highest_age =
            if goes_on { self.highest_age.max(request.age()) } else { request.age() };
        let is_slow = request.arrived_at - request.began_at >= SLOW_MILLIS_MIN
            && idle_millis <= JITTER_MILLIS;
        self.slow_requests = if goes_on && is_slow { self.slow_requests + 1 } else { 1 };
        goes_on
            && (self.rising.requests >= RISING_REQUESTS_MIN
                || self.slow_requests >= SLOW_REQUESTS_MIN)
            && first.age().abs() <= FRESH_MILLIS_MAX
            && rise_millis >= MOVE_MILLIS_MIN
            && request.ended_at - first.ended_at >= elapsed_millis / PROGRESS_DIVISOR
            && request.age() + gap_millis >= FRESH_MILLIS_MAX
    }

    /// Follows the fall with a `request` after the `last`. Returns whether its sender is working off a queue that traces can wait for.
    fn is_falling(&mut self, last: Request, request: Request) -> bool {
        let gap_millis = request.arrived_at - last.arrived_at;
        self.falling
            .add(request, FALLING_GAP_MILLIS.contains(&gap_millis) && request.age() < last.age());
        self.falling.requests >= FALLING_REQUESTS_MIN
            // An SDK's timer can explain a smaller fall.
            && self.falling.first.age() - request.age() > FRESH_MILLIS_MAX
            && (MOVE_MILLIS_MIN..=LEASE_MILLIS as i64).contains(&request.age())
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::scattered;
    use super::*;

    /// The seconds in which a queue is noted, if requests come `every` so many milliseconds for ten minutes. Each upload takes
    /// `upload_millis`, and `age` gives a request's age from the milliseconds since the first.
    fn noted(
        every: usize,
        upload_millis: i64,
        is_forwarder: bool,
        age: impl Fn(i64) -> i64,
    ) -> Vec<i64> {
        let request =
            |at| Request { ended_at: at - age(at), began_at: at - upload_millis, arrived_at: at };
        let mut trend = Trend::new(request(0));
        let times = (0..600_000).step_by(every).skip(1);
        times
            .filter(|&at| trend.add(request(at), is_forwarder).is_some())
            .map(|at| at / 1_000)
            .collect()
    }

    fn first_and_last(seconds: Vec<i64>) -> Option<(i64, i64)> {
        Some((*seconds.first()?, *seconds.last()?))
    }

    #[test]
    fn a_forwarder_that_falls_behind_from_its_start_has_a_queue_until_the_age_has_fallen() {
        let age = |at: i64| (300 + at * 4 / 5).min(15_000).min((400_000 - at).max(300));
        assert_eq!(first_and_last(noted(500, 0, true, age)), Some((6, 398)));
        assert_eq!(
            noted(500, 0, false, age),
            [0; 0],
            "a single process may have a clock that stands still"
        );
    }

    #[test]
    fn a_few_slow_uploads_on_one_connection_of_a_pool_are_enough() {
        assert_eq!(noted(4_000, 3_900, true, |at| 1_000 + at / 2)[0], 8);
        assert_eq!(noted(4_000, 0, true, |at| 1_000 + at / 2), [0; 0], "those may be long batches");
    }

    #[test]
    fn a_queue_that_is_worked_off_with_pauses_is_followed_to_its_end() {
        let age = |at: i64| (30_000 - at / 5).max(0);
        assert_eq!(first_and_last(noted(2_500, 0, false, age)), Some((30, 137)));
    }

    #[test]
    fn steps_replays_and_thin_traffic_are_no_queues() {
        let ages: [(&str, &dyn Fn(i64) -> i64); 7] = [
            ("a step", &|at| if at < 30_000 { 200 } else { 15_000 }),
            ("a slow clock", &|at| 20_000 + scattered(at, 5_000)),
            ("a slow replay", &|at| 60_000 + at * 3 / 4),
            ("a fast replay", &|at| 86_400_000 - at * 3),
            ("spans of one time", &|at| at),
            ("thin traffic", &|at| scattered(at, 5_000)),
            ("a clock that is corrected", &|at| (at / 12 - 10_000).min(0)),
        ];
        for (name, age) in ages {
            for every in [20, 200, 1_000, 5_000] {
                assert_eq!(noted(every, 0, true, age), [0; 0], "{name}, every {every} ms");
            }
        }
    }
}
