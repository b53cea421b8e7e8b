//! How long the stand-in bucket takes, and when it refuses.
//!
//! The medians, the 99th percentiles and the speed of a connection are measurements of Amazon S3, from
//! github.com/sirupsen/napkin-math. The stalls beyond those and the spells of 503s are assumptions.

use std::f64::consts::TAU;
use std::time::Duration;

use fastrand::Rng;

use super::counts::Kind;

const CONNECTION_BYTES_PER_SECOND: f64 = 90e6;
/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326;
/// The last `SPELL_SECONDS` of each period are a spell, in which `THROTTLED_SHARE` of all requests get a 503.
const SPELL_PERIOD_SECONDS: u64 = 30;
const SPELL_SECONDS: u64 = 3;
const THROTTLED_SHARE: f64 = 0.1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Latency {
    /// As `usual`. One request in 1,000 takes 1 to 2 s more, and one in 10,000 5 s. For 3 s in 30, one in ten gets a 503
    #[default]
    LongTail,
    /// Log-normal, with S3's medians of 24 to 30 ms and 99th percentiles of 100 to 200 ms
    Usual,
    /// Always the median
    Constant,
}

/// What becomes of one request.
#[derive(Default)]
pub struct Fate {
    /// The time until it takes effect.
    pub before: Duration,
    /// The time from then until the first byte of its answer.
    pub after: Duration,
    pub is_stalled: bool,
    pub is_throttled: bool,
}

impl Latency {
    /// `uptime` is the time since the bucket was started.
    pub fn draw(self, kind: Kind, uptime: Duration, rng: &mut Rng) -> Fate {
        let (median_s, p99_s): (f64, f64) = match kind {
            Kind::Get | Kind::Head => (0.026, 0.100),
            Kind::Put | Kind::Delete => (0.030, 0.200),
            Kind::List => (0.024, 0.150),
        };
        // The Box-Muller transform.
        let normal = (-2.0 * (1.0 - rng.f64()).ln()).sqrt() * (TAU * rng.f64()).cos();
        let spread = if self == Self::Constant { 1.0 } else { p99_s / median_s };
        let stall_s = match rng.u32(..10_000) {
            _ if self != Self::LongTail => 0.0,
            0 => 5.0,
            1..=10 => 1.0 + rng.f64(),
            _ => 0.0,
        };
        let total = Duration::from_secs_f64(median_s * spread.powf(normal / NORMAL_P99) + stall_s);
        let before = total.mul_f64(rng.f64());
        let is_spell = (uptime.as_secs() + SPELL_SECONDS) % SPELL_PERIOD_SECONDS < SPELL_SECONDS;
        Fate {
            before,
            after: total.saturating_sub(before),
            is_stalled: stall_s > 0.0,
            is_throttled: self == Self::LongTail && is_spell && rng.f64() < THROTTLED_SHARE,
        }
    }
}

/// The time that one connection takes to move `bytes`.
pub fn transfer_time(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / CONNECTION_BYTES_PER_SECOND)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_million_writes_have_the_stated_tail() {
        let mut rng = Rng::with_seed(1);
        let draw =
            |nth: u64| Latency::LongTail.draw(Kind::Put, Duration::from_millis(3 * nth), &mut rng);
        let fates = Vec::from_iter((0..1_000_000).map(draw));
        let over = |ms| fates.iter().filter(|it| (it.before + it.after).as_millis() >= ms).count();
        assert!((495_000..505_000).contains(&over(30)));
        assert!((10_000..12_000).contains(&over(200)));
        assert!((1_000..1_200).contains(&over(1_000)));
        assert!((70..130).contains(&over(5_000)));
        assert!((9_000..11_000).contains(&fates.iter().filter(|it| it.is_throttled).count()));
    }
}
