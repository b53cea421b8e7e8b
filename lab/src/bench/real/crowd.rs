//! Who sends each export, and how each kind of sender behaves.
//!
//! In the `target-*` scenarios most instances export to an OpenTelemetry Collector, which merges their exports into
//! batches. Each of the others sends on a connection of its own. All figures are those programs' defaults.

use std::time::Duration;

/// The Collector's `batch` processor sends once it has this many spans, or after this time.
pub const BATCH_SPANS: usize = 8_192;
pub const BATCH_TIMEOUT: Duration = Duration::from_millis(200);
/// About the spans a second of successive Collectors. The last two never fill a batch in time.
const COLLECTOR_RATES: [u64; 8] =
    [200_000, 150_000, 100_000, 2_000, 45_000, 100_000, 15_000, 60_000];
/// Instances beyond this number share connections, so that the open files suffice.
const SDKS_MAX: u64 = 8_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Habits {
    pub uses_grpc: bool,
    /// Whether the balancer takes each of its connections to the next receiver.
    pub moves_on: bool,
    pub in_flight_max: usize,
    /// Of one attempt.
    pub timeout: Duration,
    /// The pause before the first retry. It grows by half with each, and varies by `jitter` either way.
    pub backoff_first: Duration,
    pub backoff_max: Duration,
    pub jitter: f64,
    /// A real sender drops a request after this long. Ours counts that as a failure, and goes on trying.
    pub patience: Duration,
}

impl Habits {
    const COLLECTOR: Self = Self {
        uses_grpc: true,
        moves_on: false,
        in_flight_max: 10,
        timeout: Duration::from_secs(5),
        backoff_first: Duration::from_secs(5),
        backoff_max: Duration::from_secs(30),
        jitter: 0.5,
        patience: Duration::from_secs(300),
    };

    /// As the Go SDK, which backs off for longer than the others.
    const SDK: Self = Self {
        in_flight_max: 2,
        timeout: Duration::from_secs(10),
        patience: Duration::from_secs(60),
        ..Self::COLLECTOR
    };

    /// A pool of connections that stands for any number of SDKs, and never gives an attempt up.
    pub const fn pool(connections: usize) -> Self {
        Self {
            uses_grpc: false,
            moves_on: false,
            in_flight_max: connections,
            timeout: Duration::MAX,
            backoff_first: Duration::from_millis(250),
            backoff_max: Duration::from_millis(250),
            jitter: 0.0,
            patience: Duration::MAX,
        }
    }

    /// The pause after a request has failed once more than `earlier_failures`.
    pub fn backoff(&self, earlier_failures: i32) -> Duration {
        let grown_s = self.backoff_first.as_secs_f64() * 1.5_f64.powi(earlier_failures);
        let factor = 1.0 + self.jitter * (2.0 * fastrand::f64() - 1.0);
        Duration::from_secs_f64(grown_s.min(self.backoff_max.as_secs_f64()) * factor)
    }
}

/// Senders are numbered: first the Collectors, and then the SDKs.
#[derive(Clone)]
pub struct Crowd {
    batched_share: f64,
    /// The number of the machine that it is on.
    machine: usize,
    /// For each Collector, its rate together with those of all before it.
    summed_rates: Vec<u64>,
}

impl Crowd {
    /// `batched_share` of all instances export to Collectors.
    pub fn new(rate: u64, batched_share: f64, machine: usize) -> Self {
        let (mut summed_rates, mut sum) = (Vec::new(), 0);
        while (sum as f64) < rate as f64 * batched_share {
            sum += COLLECTOR_RATES[summed_rates.len() % COLLECTOR_RATES.len()];
            summed_rates.push(sum);
        }
        Self { batched_share, machine, summed_rates }
    }

    pub fn collectors(&self) -> usize {
        self.summed_rates.len()
    }

    /// What the balancer adds to each sender's number, so that other machines' Collectors use other receivers.
    pub fn offset(&self) -> usize {
        self.machine * self.collectors()
    }

    /// The sender of all exports of the instance whose resource has this hash.
    pub fn sender_of(&self, resource_hash: u64) -> usize {
        let (way, choice) = (resource_hash as u32, resource_hash >> 32);
        match self.summed_rates.last() {
            Some(total) if f64::from(way) <= self.batched_share * f64::from(u32::MAX) => {
                self.summed_rates.partition_point(|&sum| sum <= choice % total)
            }
            _ => self.collectors() + (choice % SDKS_MAX) as usize,
        }
    }

    /// Those of each sender, in order. Half of the SDKs use HTTP.
    pub fn habits(&self) -> impl Iterator<Item = Habits> {
        let sdks = (0..SDKS_MAX).map(|nth| Habits { uses_grpc: nth % 2 == 0, ..Habits::SDK });
        std::iter::repeat_n(Habits::COLLECTOR, self.collectors()).chain(sdks)
    }
}
