//! The shop's customers: which orders they place, and when.
//!
//! The seed decides everything here, and the services only do as each order says. The SDKs still
//! choose their own IDs and the phase of their batches, so two runs are alike but not identical.

use std::ops::Range;
use std::time::Duration;

/// How much load the shop gets.
#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    /// For how long orders are placed
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// Orders a second. About 40% of them fail
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Decides the sequence of orders, and how long each delay in them is
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How long the slowest requests take
    #[arg(long, default_value = "50s", value_parser = humantime::parse_duration)]
    pub slow_request: Duration,
}

/// The delay that is part of a kind of order.
enum Delay {
    None,
    Seconds(Range<f64>),
    SlowRequest,
}

/// Each kind of order, how many of it there are in 200 orders, and its delay.
const MIX: [(&str, usize, Delay); 17] = [
    ("healthy", 90, Delay::None),
    // Healthy too, except around a crash of the shipping service.
    ("shipping", 28, Delay::None),
    // Payments throws, and each caller answers with a 5xx.
    ("exception", 12, Delay::None),
    // Checkout calls a port on which nothing listens.
    ("refused", 8, Delay::None),
    // The bank, which sends no spans, answers 503.
    ("peer-error", 8, Delay::None),
    // Payments stops waiting for the bank after 1 s.
    ("peer-timeout", 4, Delay::Seconds(2.0..4.0)),
    // The caller stops waiting after 1 s, and the callee runs on for the delay. The callers are
    // Python's `requests`, Python's gRPC and Node's `fetch`.
    ("http-timeout", 8, Delay::Seconds(3.0..12.0)),
    ("grpc-timeout", 4, Delay::Seconds(3.0..12.0)),
    ("gateway-timeout", 4, Delay::Seconds(3.0..12.0)),
    // Payments fails, checkout backs off for the delay, and the second attempt succeeds.
    ("retry", 8, Delay::Seconds(2.0..6.0)),
    // A job spends half of the delay in its queue, and half at work. Either it follows an error that
    // checkout has handled, or it fails itself. A linked job runs in a trace of its own.
    ("job", 6, Delay::Seconds(0.5..8.0)),
    ("failing-job", 6, Delay::Seconds(0.5..8.0)),
    ("linked-job", 4, Delay::Seconds(0.5..8.0)),
    ("failing-linked-job", 2, Delay::Seconds(0.5..8.0)),
    // After an error that checkout has handled, a thread outlives the request by the delay. No
    // span announces it, so the longest of these are late whatever the rule.
    ("background", 6, Delay::Seconds(0.1..6.0)),
    // The error comes at the very end of a slow request, or at its very beginning.
    ("slow-then-error", 1, Delay::SlowRequest),
    ("error-then-slow", 1, Delay::SlowRequest),
];

/// The kind of order that kills the shipping service.
pub const CRASH: &str = "crash";
const CRASH_INTERVAL: Duration = Duration::from_secs(60);
/// The share of orders that come with a `traceparent`, whose span is never exported.
const OUTSIDE_CALLER_SHARE: f64 = 0.1;

/// One request to the gateway.
#[derive(Clone, Debug, PartialEq)]
pub struct Order {
    /// When it is placed, from the start of the load.
    pub due: Duration,
    pub kind: &'static str,
    pub delay: Duration,
    pub traceparent: Option<String>,
}

impl Load {
    /// All orders, by their time. Kinds are dealt from a shuffled deck, so that even a run of only
    /// 200 orders has each of them. There is a crash each minute, and at least one.
    pub fn orders(&self) -> Vec<Order> {
        let mut random = fastrand::Rng::with_seed(self.seed);
        let interval = Duration::from_secs(1) / self.rate;
        let mut deck: Vec<_> = MIX.iter().flat_map(|entry| vec![entry; entry.1]).collect();
        let mut orders = Vec::new();
        for number in 0..(self.duration.as_secs_f64() * f64::from(self.rate)) as u32 {
            let card = number as usize % deck.len();
            if card == 0 {
                random.shuffle(&mut deck);
            }
            let (kind, _, delay) = deck[card];
            let delay = match delay {
                Delay::None => Duration::ZERO,
                Delay::Seconds(Range { start, end }) => {
                    Duration::from_secs_f64(start + random.f64() * (end - start))
                }
                Delay::SlowRequest => self.slow_request,
            };
            let traceparent = (random.f64() < OUTSIDE_CALLER_SHARE)
                .then(|| format!("00-{:032x}-{:016x}-01", random.u128(1..), random.u64(1..)));
            let due = interval * number + interval.mul_f64(random.f64());
            orders.push(Order { due, kind, delay, traceparent });
        }
        let mut due = self.duration.min(CRASH_INTERVAL) / 2;
        while due < self.duration {
            orders.push(Order { due, kind: CRASH, delay: Duration::ZERO, traceparent: None });
            due += CRASH_INTERVAL;
        }
        orders.sort_by_key(|order| order.due);
        orders
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn ten_seconds_have_every_kind_and_the_seed_decides_their_sequence() {
        let (duration, slow_request) = (Duration::from_secs(10), Duration::from_secs(50));
        let orders = |seed| Load { duration, rate: 20, seed, slow_request }.orders();
        let kinds: BTreeSet<_> = orders(1).iter().map(|order| order.kind).collect();
        assert_eq!(kinds, MIX.iter().map(|entry| entry.0).chain([CRASH]).collect());
        assert_eq!(orders(1), orders(1));
        assert_ne!(orders(1), orders(2));
    }
}
