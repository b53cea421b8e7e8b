//! Recognises a sender whose requests are set free by answers, however late they follow those.
//!
//! A receiver on a bucket answers in batches, a few times a second. A sender with a queue has a request ready for each answer. So its
//! requests mostly come in bursts, however far away it is, and it pauses for the rest of the *period* between two batches.
//!
//! Requests that come evenly prove nothing, as a slow link or the sender's own work can spread a burst out.
//!
//! For example, answers come every 250 ms. A Collector with a queue sends ten requests in 5 ms, and pauses for 245 ms. A forwarder without
//! one sends as many, but never pauses for over 25 ms.

use std::time::Duration;

use tokio::time::Instant;

/// Answers that are this far apart belong to different batches.
const BATCH_GAP_MIN: Duration = Duration::from_millis(100);
/// A longer period shows nothing, as answers do not come in batches then.
const PERIOD_MAX: Duration = Duration::from_secs(2);
/// Requests come in bursts if the longest pause is at least this share of the period, and at least this share of them is crowded.
/// Of requests that come at random, 22% are.
const PAUSE_SHARE_MIN: f32 = 0.3;
const CROWDED_SHARE_MIN: f32 = 0.4;
/// A request is crowded if it begins within one part in so many of the mean gap after the last has arrived.
const CROWDED_DIVISOR: u32 = 4;
/// Both shares are moving averages over about so many periods.
const PERIODS: f32 = 4.0;

pub struct Rhythm {
    period: Period,
    arrived_at: Instant,
    answered_at: Instant,
    /// That of the last period.
    mean_gap: Duration,
    pause_share: f32,
    crowded_share: f32,
}

struct Period {
    began_at: Instant,
    requests: u32,
    crowded: u32,
    longest_pause: Duration,
}

impl Period {
    fn new(began_at: Instant) -> Self {
        Self { began_at, requests: 0, crowded: 0, longest_pause: Duration::ZERO }
    }
}

impl Rhythm {
    pub fn new(now: Instant) -> Self {
        Self {
            period: Period::new(now),
            arrived_at: now,
            answered_at: now,
            mean_gap: PERIOD_MAX,
            pause_share: 1.0,
            crowded_share: 1.0,
        }
    }

    /// A request has arrived `now` whose upload `began_at` this time.
    pub fn on_request(&mut self, began_at: Instant, now: Instant) {
        let (period, last) = (&mut self.period, std::mem::replace(&mut self.arrived_at, now));
        period.requests += 1;
        period.crowded += u32::from(began_at - last <= self.mean_gap / CROWDED_DIVISOR);
        period.longest_pause = period.longest_pause.max(now - last);
    }

    pub fn on_answer(&mut self, now: Instant) {
        if now - std::mem::replace(&mut self.answered_at, now) < BATCH_GAP_MIN {
            return;
        }
        let Period { began_at, requests, crowded, longest_pause } =
            std::mem::replace(&mut self.period, Period::new(now));
        let length = now - began_at;
        if requests == 0 || length > PERIOD_MAX {
            (self.pause_share, self.crowded_share) = (1.0, 1.0);
            return;
        }
        self.mean_gap = length / requests;
        self.pause_share += (longest_pause.div_duration_f32(length) - self.pause_share) / PERIODS;
        self.crowded_share += (crowded as f32 / requests as f32 - self.crowded_share) / PERIODS;
    }

    /// Whether most requests come in bursts, as they do if answers set them free.
    pub fn is_bursty(&self) -> bool {
        self.mean_gap < BATCH_GAP_MIN
            && self.pause_share >= PAUSE_SHARE_MIN
            && self.crowded_share >= CROWDED_SHARE_MIN
            && self.arrived_at - self.period.began_at <= PERIOD_MAX
    }
}
