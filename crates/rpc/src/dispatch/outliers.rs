//! Finds the collectors that answer, but far more slowly than the others, as on a machine that gets little of its cores.
//!
//! Every window waits for its slowest pull, so such a collector delays all traces for as long as it has blocks. It answers
//! probes, and so never becomes a suspect. An *outlier* gets no new block for a while instead. It keeps its old ones, so a wrong
//! guess has nothing read again, and only loads the others (`journal/slow-collectors.md`). These rules keep that rare:
//!
//! - A call is *late* only if it takes several times as long as is usual for the others. When all are slow, none is late:
//!   the cluster is then behind, and needs every collector.
//! - Most of the others must have had calls lately. One large block among light traffic says nothing about its collector.
//! - Calls must be late for some seconds. One that stalls counts no more than a few that are a little late.
//! - Only a third of the collectors are outliers at a time.

use std::time::Duration;

use tokio::time::Instant;

const LATE_FACTOR: u32 = 3;
/// Traces do not notice a call that takes less than this, whatever is usual.
const LATE_MIN: Duration = Duration::from_millis(40);
/// The others are slow too if they usually take longer than this.
const USUAL_MAX: Duration = Duration::from_millis(150);
/// A call adds at most this to its collector's arrears, and each second forgives as much.
const EXCESS_MAX: Duration = Duration::from_millis(200);
/// An outlier has arrears of this much, and has had some for the second time.
const ARREARS_MAX: Duration = Duration::from_secs(1);
const IN_ARREARS_MIN: Duration = Duration::from_secs(3);
/// A collector's usual time speaks for others until so long after its last call.
const USUAL_KEPT: Duration = Duration::from_secs(3);
/// It is avoided for the first of these times. That doubles if it is slow again within as long.
const AVOIDED_MIN: Duration = Duration::from_secs(30);
const AVOIDED_MAX: Duration = Duration::from_secs(480);

/// How long each collector of a list takes for its calls.
pub struct Outliers(Vec<Timing>);

#[derive(Clone, Copy, Default)]
struct Timing {
    /// A moving average, and when it last took in a call.
    usual: Option<(Duration, Instant)>,
    /// The time by which its calls were late, less what was forgiven, and since when there has been any.
    arrears: Option<(Duration, Instant)>,
    /// When it last became an outlier, and for how long.
    avoided: Option<(Instant, Duration)>,
}

impl Outliers {
    pub fn new(collectors: usize) -> Self {
        Self(vec![Timing::default(); collectors])
    }

    /// Whether `node` is an outlier.
    pub fn contains(&self, node: usize) -> bool {
        self.0[node].avoided.is_some_and(|(since, time)| since.elapsed() < time)
    }

    /// Notes that a call which went to `node` first `took` so long. If that makes it an outlier, this returns for how long.
    pub fn record(&mut self, node: usize, took: Duration) -> Option<Duration> {
        if self.contains(node) {
            return None;
        }
        let excess = self.excess(node, took);
        let has_room = (0..self.0.len()).filter(|&it| self.contains(it)).count() < self.0.len() / 3;
        let (timing, now) = (&mut self.0[node], Instant::now());
        let (usual, last_call) = timing.usual.unwrap_or((took, now));
        let forgiven = EXCESS_MAX.mul_f64((now - last_call).as_secs_f64());
        let (arrears, since) = match timing.arrears {
            Some((arrears, since)) if arrears > forgiven => (arrears - forgiven + excess, since),
            _ => (excess, now),
        };
        timing.usual = Some(((usual * 7 + took) / 8, now));
        timing.arrears = Some((arrears.min(ARREARS_MAX), since));
        if arrears < ARREARS_MAX || now - since < IN_ARREARS_MIN || !has_room {
            return None;
        }
        let time = match timing.avoided {
            Some((since, time)) if now - since < 2 * time => AVOIDED_MAX.min(2 * time),
            _ => AVOIDED_MIN,
        };
        *timing = Timing { avoided: Some((now, time)), ..Timing::default() };
        Some(time)
    }

    /// By how much a call to `node` was late that `took` so long.
    fn excess(&self, node: usize, took: Duration) -> Duration {
        if took < LATE_MIN {
            return Duration::ZERO;
        }
        let others = self.0.iter().enumerate().filter(|it| it.0 != node);
        let recent = others.filter_map(|it| it.1.usual.filter(|it| it.1.elapsed() < USUAL_KEPT));
        let mut times = Vec::from_iter(recent.map(|it| it.0));
        times.sort_unstable();
        match times.get(times.len() / 2).filter(|_| 2 * times.len() >= self.0.len()) {
            Some(&usual) if usual <= USUAL_MAX && took >= usual * LATE_FACTOR => {
                EXCESS_MAX.min(took - usual)
            }
            _ => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When which of six collectors becomes an outlier in two minutes, and for how many seconds. Each that is none gets ten calls a
    /// second, for which `millis` gives the time by the collector and the second.
    async fn found(millis: impl Fn(usize, u64) -> Option<u64>) -> Vec<(u64, usize, u64)> {
        let (mut outliers, mut found) = (Outliers::new(6), Vec::new());
        for second in (0..1_200).map(|tick| tick / 10) {
            for node in 0..6 {
                let took = millis(node, second).map(Duration::from_millis);
                let time = took.and_then(|it| outliers.record(node, it));
                found.extend(time.map(|it| (second, node, it.as_secs())));
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        found
    }

    #[tokio::test(start_paused = true)]
    async fn a_collector_that_stays_slow_is_avoided_for_ever_longer() {
        let millis = |node, second| Some(if node == 2 && second >= 5 { 100 } else { 10 });
        assert_eq!(found(millis).await, [(8, 2, 30), (41, 2, 60), (104, 2, 120)]);
    }

    #[tokio::test(start_paused = true)]
    async fn none_is_avoided_for_a_stall_or_a_lone_load_or_when_all_are_slow() {
        assert_eq!(found(|node, at| Some(if (node, at) == (2, 5) { 5_000 } else { 10 })).await, []);
        assert_eq!(found(|node, at| (node == 2 || at == 0).then_some(10 + 90 * at)).await, []);
        assert_eq!(found(|node, at| Some(if at < 5 { 10 } else { 300 << node })).await, []);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_third_are_avoided_at_a_time() {
        let found = found(|node, _| Some([1, 1, 1, 100, 1_000, 10_000][node])).await;
        assert_eq!(found.iter().filter(|it| it.0 < 30).count(), 2, "{found:?}");
    }
}
