//! Hedged requests: a request that takes unusually long is sent again, and the first answer counts.
//!
//! A bucket's slow requests are slow independently of each other, so a second copy usually takes the usual time. The first
//! hedge goes out once a request has outlasted 95 of the last 100 of its [`Class`], and each further one after twice the
//! wait before it. For example, if creates take 30 ms at the median and 120 ms at p95, one that hangs is answered after
//! about 150 ms.
//!
//! Hedges must not add to an overload, so each request earns a tenth of a hedge. The last of that credit is a *reserve* for
//! stragglers, which have taken twice the p95. Those are a few in 1,000, and every trace may be waiting for one.
//!
//! | The bucket | What is hedged |
//! |---|---|
//! | Is well | Every request beyond the p95 |
//! | Has just throttled a request, or the credit is down to the reserve | Stragglers |
//! | Throttles a third of all requests, or the reserve is used up | Only a request that has taken [`HANG`] |

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use object_store::{Error, Result};
use tokio::time::{Instant, sleep_until};

use super::counts::{RequestCounts, RequestKind};

/// How many recent latencies of a class are kept, and how many of them it takes to trust their p95.
const SAMPLES_MAX: usize = 100;
const SAMPLES_MIN: usize = 20;
/// Below this, a busy caller's own scheduling would cause most hedges.
const DELAY_MIN: Duration = Duration::from_millis(25);
/// A request that is this late is hedged whatever the budget. Amazon advises a retry after 2 s.
const HANG: Duration = Duration::from_secs(1);
/// The upload speed that is assumed until a class has samples. It is half of what one connection to Amazon S3 moves.
const FIRST_BYTES_PER_SECOND: f64 = 45e6;
/// Until then, it goes by the latencies of all classes, once there are so many.
const BORROWED_SAMPLES_MIN: usize = 5;
const COPIES_MAX: u32 = 4;
/// What a hedge costs, in requests.
const HEDGE_PRICE: u32 = 10;
/// Enough for a few slow requests among many that run side by side.
const CREDIT_MAX: u32 = 16 * HEDGE_PRICE + RESERVE;
const RESERVE: u32 = 12 * HEDGE_PRICE;
/// The share of throttled requests is a moving average over about so many.
const THROTTLING_REQUESTS: f64 = 32.0;
const THROTTLED_SHARE_MAX: f64 = 1.0 / 3.0;

/// Requests that should take about equally long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Class {
    kind: RequestKind,
    /// What they upload, rounded up to a power of two.
    bytes: usize,
}

impl Class {
    /// Until the first byte of an object.
    pub const READ: Self = Self { kind: RequestKind::Read, bytes: 0 };
    /// Until the first page of a listing.
    pub const LIST: Self = Self { kind: RequestKind::List, bytes: 0 };

    pub fn create(bytes: usize) -> Self {
        Self { kind: RequestKind::Write, bytes: bytes.max(256 << 10).next_power_of_two() }
    }
}

/// What one client has learned about its bucket.
#[derive(Debug, Default)]
pub(super) struct Hedging(Mutex<State>);

#[derive(Debug)]
struct State {
    by_class: BTreeMap<Class, Latencies>,
    of_all_classes: Latencies,
    credit: u32,
    throttled_share: f64,
}

impl Default for State {
    fn default() -> Self {
        let (by_class, of_all_classes) = Default::default();
        Self { by_class, of_all_classes, credit: RESERVE, throttled_share: 0.0 }
    }
}

/// How long recent requests took until any copy was answered. A hedge shortens only those that were above the p95
/// already, so it does not move the p95.
#[derive(Debug, Default)]
struct Latencies(VecDeque<Duration>);

impl Latencies {
    fn add(&mut self, latency: Duration) {
        if self.0.len() == SAMPLES_MAX {
            self.0.pop_front();
        }
        self.0.push_back(latency);
    }

    fn percentile(&self, percent: usize, samples_min: usize) -> Option<Duration> {
        let mut latencies = Vec::from_iter(self.0.iter().copied());
        let place = latencies.len() * percent / 100;
        (latencies.len() >= samples_min).then(|| *latencies.select_nth_unstable(place).1)
    }
}

impl Hedging {
    /// Awaits `send(0)`, and calls `send(1)` and so on while that is slow. The first answer counts, a refusal such as "not
    /// found" too. A failure counts only once no copy is under way.
    pub async fn request<T, F>(&self, class: Class, send: impl FnMut(u32) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let started = Instant::now();
        let result = self.resume(class, send).await;
        if !result.as_ref().is_err_and(is_failure) {
            self.record(class, started.elapsed());
        }
        result
    }

    /// Like [`Self::request`], for a wait within an answer, which says nothing of how long requests take.
    pub async fn resume<T, F>(&self, class: Class, mut send: impl FnMut(u32) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut copies = FuturesUnordered::from_iter([send(0)]);
        let (mut sent, mut delay) = (1, self.delay(class));
        loop {
            let due = std::pin::pin!(self.until_hedge(delay, sent));
            let answer = match select(copies.next(), due).await {
                Either::Left((answer, _)) => answer.expect("a copy is under way"),
                Either::Right((waited, _)) => {
                    RequestCounts::of_process().count_hedge(class.kind);
                    copies.push(send(sent));
                    (sent, delay) = (sent + 1, 2 * waited);
                    continue;
                }
            };
            if copies.is_empty() || !answer.as_ref().is_err_and(is_failure) {
                return answer;
            }
        }
    }

    /// The bucket has answered an HTTP request, perhaps by asking for fewer.
    pub fn on_response(&self, is_throttled: bool) {
        let mut state = self.0.lock().unwrap();
        state.throttled_share +=
            (f64::from(is_throttled) - state.throttled_share) / THROTTLING_REQUESTS;
        if state.throttled_share >= THROTTLED_SHARE_MAX {
            drop(state);
            self.back_off();
        } else if is_throttled {
            state.credit = state.credit.min(RESERVE);
        }
    }

    /// Gives up all credit, with the reserve.
    pub fn back_off(&self) {
        self.0.lock().unwrap().credit = 0;
    }

    /// Waits until another copy may follow the `sent` ones, and returns how long that took.
    async fn until_hedge(&self, delay: Duration, sent: u32) -> Duration {
        if sent == COPIES_MAX {
            return std::future::pending().await;
        }
        let began = Instant::now();
        // The requests that are answered meanwhile earn credit, so a straggler asks again and again.
        for wait in (1..).map(|times| times * delay).take_while(|&wait| wait < HANG) {
            sleep_until(began + wait).await;
            if self.pay_for_hedge(if sent == 1 && wait == delay { RESERVE } else { 0 }) {
                return delay;
            }
        }
        sleep_until(began + delay.max(HANG)).await;
        delay.max(HANG)
    }

    /// Pays, if that leaves `kept_credit`.
    fn pay_for_hedge(&self, kept_credit: u32) -> bool {
        let credit = &mut self.0.lock().unwrap().credit;
        let left = credit.checked_sub(HEDGE_PRICE).filter(|&left| left >= kept_credit);
        left.inspect(|&left| *credit = left).is_some()
    }

    fn delay(&self, class: Class) -> Duration {
        let state = self.0.lock().unwrap();
        let own = |percent, samples| state.by_class.get(&class)?.percentile(percent, samples);
        let estimate = || {
            let upload = Duration::from_secs_f64(class.bytes as f64 / FIRST_BYTES_PER_SECOND);
            let others = state.of_all_classes.percentile(95, BORROWED_SAMPLES_MIN);
            (others.map_or(HANG, |it| HANG.min(2 * it)) + upload)
                .max(2 * own(50, 1).unwrap_or_default())
        };
        DELAY_MIN.max(own(95, SAMPLES_MIN).unwrap_or_else(estimate))
    }

    fn record(&self, class: Class, latency: Duration) {
        let mut state = self.0.lock().unwrap();
        state.credit = CREDIT_MAX.min(state.credit + 1);
        state.by_class.entry(class).or_default().add(latency);
        state.of_all_classes.add(latency);
    }
}

/// Whether the bucket has given no answer, so that another copy may fare better.
fn is_failure(error: &Error) -> bool {
    matches!(error, Error::Generic { .. })
}
