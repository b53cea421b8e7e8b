//! Has a receiver stand aside while it is much slower than the others.
//!
//! All traces wait for the senders that fall behind at a slow receiver, so one slow machine would delay them without bound. Such a
//! receiver drains, but does not stop: it fails its readiness check, and asks its senders to reconnect. Their next receivers await their
//! queues, as after any drain. It is ready again after two minutes, and after twice as long each further time.
//!
//! # Invariants
//!
//! 1. **Slowness that all share moves nobody.** At least half of the receivers must have no queue, and no delay of half the length of this one's.
//! 2. **Never all stand aside.** A receiver decides on a reading in which its own stored report is slow, so no later reading counts it
//!    as well. None joins once a third stand aside, and each returns at once if fewer than half are ready.
//! 3. **A single stall moves nobody.** Answers must keep being slow for [`SLOW_MILLIS_MIN`], while a sender has a queue.
//! 4. **None watches the others drown.** It returns once the queues of most ready receivers have kept growing for [`GROWING_FOR`].
//!    A queue that it has handed on appears at once, and then shrinks.
//!
//! For example, one of six receivers loses most of its CPU time at 100 s. At 102 s a Collector's queue shows there, and at 106 s the
//! receiver stands aside until 226 s. `journal/slow-receiver.md` has the measurements.

use std::time::Duration;

use etg_core::{Delay, ReceiverReport};
use tokio::time::Instant;

use crate::sender_queues::{GROWTH_MILLIS_MIN, Reading};

/// A receiver is not well for this long after it has delayed a request.
const DELAYED_FOR_MILLIS: u64 = 3_000;
const SLOW_MILLIS_MIN: u64 = 3_000;
const FIRST_TIME: Duration = Duration::from_secs(120);
const TIME_MAX: Duration = Duration::from_secs(1_800);
/// The others' queues are compared this often, and must have grown each time for so long.
const COMPARED_EVERY: Duration = Duration::from_secs(5);
const GROWING_FOR: Duration = Duration::from_secs(10);

/// The longest delay of a request that `report` tells of, if there was one lately.
fn recent_delay(report: &ReceiverReport) -> Option<Delay> {
    let is_recent = |it: &Delay| {
        it.until_millis > 0 && report.uptime_millis < it.until_millis + DELAYED_FOR_MILLIS
    };
    [report.last_slow_write, report.last_stall]
        .into_iter()
        .filter(is_recent)
        .max_by_key(|it| it.millis)
}

fn has_queue(report: &ReceiverReport) -> bool {
    report.behind_millis as i64 >= GROWTH_MILLIS_MIN
}

/// The length that the queues of over half of the ready receivers reach, in milliseconds, and when it was measured.
#[derive(Clone, Copy)]
struct Queues {
    millis: u64,
    at: Instant,
}

#[derive(Default)]
pub struct Aside {
    /// The first delay of those that have gone on beside a queue, by the receiver's uptime.
    slow_since: Option<u64>,
    /// Until when it stands aside.
    until: Option<Instant>,
    /// When it last began to, and for how long.
    last: Option<(Instant, Duration)>,
    /// While it stands aside, the first and the last of the measurements that have each found longer queues.
    growth: Option<[Queues; 2]>,
}

impl Aside {
    /// Returns whether the receiver with this `process` stands aside `now`. There is no `reading` if it has no queue, and so no
    /// reason to read the reports, or if it cannot.
    pub fn decide(&mut self, reading: Option<&Reading>, process: u64, now: Instant) -> bool {
        self.until.take_if(|it| *it <= now);
        let Some(reading) = reading else {
            self.slow_since = None;
            return self.until.is_some();
        };
        let present = Vec::from_iter(reading.reports.iter().filter(|it| !reading.is_gone(it)));
        let count = |counts: &dyn Fn(&ReceiverReport) -> bool| {
            present.iter().filter(|it| it.process != process && counts(it)).count()
        };
        let is_half = |count: usize| count > 0 && 2 * count >= present.len();
        if self.until.is_some() {
            let ready = present.iter().filter(|it| it.process != process && !reading.is_away(it));
            let behind_millis = Vec::from_iter(ready.map(|it| it.behind_millis));
            if !is_half(behind_millis.len()) || self.are_drowning(behind_millis, now) {
                self.until = None;
            }
            return self.until.is_some();
        }
        self.growth = None;
        let own = present.iter().find(|it| it.process == process && has_queue(it));
        let Some(delay) = own.and_then(|it| recent_delay(it)) else {
            self.slow_since = None;
            return false;
        };
        let slow_since = *self.slow_since.get_or_insert(delay.until_millis);
        let is_slow = delay.until_millis > slow_since + SLOW_MILLIS_MIN;
        let is_quicker =
            |it: &ReceiverReport| recent_delay(it).is_none_or(|it| 2 * it.millis < delay.millis);
        let well = count(&|it| !reading.is_away(it) && is_quicker(it) && !has_queue(it));
        if is_slow && is_half(well) && 3 * count(&|it| it.is_draining) < present.len() {
            let last = self.last.filter(|(at, _)| now - *at < 2 * TIME_MAX);
            let time = last.map_or(FIRST_TIME, |(_, time)| TIME_MAX.min(2 * time));
            (self.slow_since, self.until, self.last) = (None, Some(now + time), Some((now, time)));
        }
        self.until.is_some()
    }

    /// Takes in how far each ready receiver is behind `now`, and returns whether most of them keep falling further behind.
    fn are_drowning(&mut self, mut behind_millis: Vec<u64>, now: Instant) -> bool {
        behind_millis.sort_unstable();
        let new = Queues { millis: behind_millis[(behind_millis.len() - 1) / 2], at: now };
        let first = match self.growth {
            Some([_, last]) if now - last.at < COMPARED_EVERY => return false,
            Some([first, last]) if new.millis > last.millis => first,
            _ => new,
        };
        self.growth = (new.millis as i64 >= GROWTH_MILLIS_MIN).then_some([first, new]);
        now - first.at >= GROWING_FOR && (new.millis - first.millis) as i64 >= GROWTH_MILLIS_MIN
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use etg_stream::BootTime;

    use super::*;
    use crate::sender_queues::first_report;

    #[derive(Clone, Copy)]
    enum Is {
        Well,
        /// It delays a request every second.
        Delaying,
        /// It does so for a shorter time.
        Busy,
        /// It delays requests, and a sender has a queue.
        Slow,
        /// It has delayed one request at second 10, and a sender has a queue.
        Recovering,
        /// A sender has a queue of so many milliseconds.
        Behind(u64),
        StandingAside,
        Gone,
    }
    use Is::*;

    /// The seconds from 10 on in which the first receiver stands aside, if `states` tells how all are doing in each.
    async fn seconds_aside(states: impl Fn(u64) -> Vec<Is>) -> Vec<u64> {
        let (mut aside, start) = (Aside::default(), Instant::now());
        let first = first_report(SystemTime::UNIX_EPOCH).await;
        Vec::from_iter((10..500).filter(|&second| {
            let millis = 1_000 * second;
            let report = |(state, process)| {
                let until_millis = match state {
                    Delaying | Busy | Slow => millis,
                    Recovering => 10_000,
                    _ => 0,
                };
                let is_aside = matches!(state, StandingAside);
                ReceiverReport {
                    process,
                    uptime_millis: if matches!(state, Gone) { 1 } else { millis },
                    behind_millis: match state {
                        Slow | Recovering => 3_000,
                        Behind(millis) => millis,
                        _ => 0,
                    },
                    last_slow_write: Delay {
                        until_millis,
                        millis: if matches!(state, Busy) { 500 } else { 1_600 },
                    },
                    is_draining: is_aside,
                    is_aside,
                    ..first
                }
            };
            let reports = Vec::from_iter(states(second).into_iter().zip(0..).map(report));
            let elapsed = Duration::from_secs(second);
            let now = (SystemTime::UNIX_EPOCH + elapsed, BootTime { boot: 1, millis });
            aside.decide(
                Some(&Reading { reports: &reports, now, is_first: false }),
                0,
                start + elapsed,
            )
        }))
    }

    #[tokio::test(start_paused = true)]
    async fn a_receiver_that_stays_slow_among_sound_ones_stands_aside_for_ever_longer() {
        for states in [vec![Slow, Busy], vec![Slow, Well, Well, StandingAside]] {
            let expected = Vec::from_iter((14..134).chain(138..378).chain(382..500));
            assert_eq!(seconds_aside(|_| states.clone()).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn but_not_for_one_stall_or_without_a_queue_or_without_better_receivers() {
        for states in [
            vec![Recovering, Well, Well],
            vec![Delaying, Well, Well],
            vec![Slow],
            vec![Slow, Gone],
            vec![Slow, Delaying, Well],
            vec![Slow, Recovering],
            vec![Slow, StandingAside],
            vec![Slow, StandingAside, StandingAside, Well, Well, Well],
        ] {
            assert_eq!(seconds_aside(|_| states.clone()).await, [0; 0]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn it_returns_at_once_if_the_others_fail() {
        let states = |second| vec![Slow, if second < 30 { Well } else { Gone }];
        assert_eq!(seconds_aside(states).await, Vec::from_iter(14..30));
    }

    #[tokio::test(start_paused = true)]
    async fn it_returns_early_only_if_the_queues_of_most_others_keep_growing() {
        let growing = |second: u64| Behind(500 * second.saturating_sub(20));
        assert_eq!(seconds_aside(|it| vec![Slow, growing(it)]).await, Vec::from_iter(14..33));
        let handed_on = |second: u64| match second {
            ..16 => Well,
            16..20 => Behind(2_000),
            _ => Behind(30_000_u64.saturating_sub(200 * second)),
        };
        for seconds in [
            seconds_aside(|it| vec![Slow, handed_on(it)]).await,
            seconds_aside(|it| vec![Slow, if it < 20 { Well } else { Behind(9_000) }]).await,
            seconds_aside(|it| vec![Slow, growing(it), Well]).await,
        ] {
            assert!(seconds.starts_with(&Vec::from_iter(14..134)), "{seconds:?}");
        }
    }
}
