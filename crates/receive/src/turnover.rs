//! Asks senders to reconnect, a few at a time, so that a load balancer can spread their connections.
//!
//! A balancer chooses a receiver only for a new connection, and an SDK keeps its connection for as long as it runs. Two things follow
//! for a receiver with thousands of senders:
//!
//! - If a drain closed all connections at its end, the other receivers would get all the TLS handshakes at once, and stall. So a
//!   drain closes them evenly over the time in which it still takes requests.
//! - After a rolling update, the receiver that was replaced last would have no senders. So each receiver hands its connections back to
//!   the balancer once in every *period*. The period is short after a start, when the imbalance arises, and then grows.
//!
//! For example, a new receiver with 9,000 connections asks 300 senders a second to reconnect. Beside one other receiver, the two
//! are within a fifth of each other after 100 s. After half an hour it asks 15 a second.
//!
//! A receiver that stands [aside](crate::aside) gives up all its connections, those with queues at once.
//!
//! A connection is *retired* only in answer to a request, by HTTP/2's `GOAWAY` or HTTP/1's `Connection: close`. No request fails by that.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

/// With no more connections than this, handshakes stall nobody. Such senders are usually Collectors, whose queues a receiver follows.
const FEW_CONNECTIONS: usize = 100;
const PERIOD_MIN: Duration = Duration::from_secs(30);
const PERIOD_MAX: Duration = Duration::from_secs(600);
/// Requests come in bursts, so the retirements that were not used in this much time can still be made up for.
const BURST: Duration = Duration::from_millis(500);
/// A receiver that stands aside retires a connection this often.
const ASIDE_INTERVAL: Duration = Duration::from_millis(2);

/// The schedule by which one receiver retires its connections.
pub struct Turnover {
    started_at: Instant,
    schedule: Mutex<Schedule>,
}

struct Schedule {
    /// No connection is retired before this time.
    next_at: Instant,
    drain: Option<Drain>,
    is_aside: bool,
}

#[derive(Clone, Copy)]
struct Drain {
    began_at: Instant,
    /// The time between two retirements.
    interval: Duration,
}

impl Turnover {
    pub fn new() -> Self {
        let started_at = Instant::now();
        Self {
            started_at,
            schedule: Mutex::new(Schedule { next_at: started_at, drain: None, is_aside: false }),
        }
    }

    /// Has the `open` connections retired evenly over the next `length` of time.
    pub fn begin_drain(&self, length: Duration, open: usize) {
        let began_at = Instant::now();
        let drain = Drain { began_at, interval: length.div_f64(open.max(1) as f64) };
        let drain = (open > FEW_CONNECTIONS).then_some(drain);
        let mut schedule = self.schedule.lock().unwrap();
        (schedule.next_at, schedule.drain) = (began_at, drain);
    }

    pub fn set_aside(&self, is_aside: bool) {
        let mut schedule = self.schedule.lock().unwrap();
        if std::mem::replace(&mut schedule.is_aside, is_aside) != is_aside {
            schedule.next_at = Instant::now();
        }
    }

    /// Decides whether to retire a connection that was `admitted_at` this time and has just brought a request. It is one of so many
    /// `open` ones. Outside a drain, that helps only if senders come through a balancer, which `is_balanced` says.
    ///
    /// A sender that `has_queue` is moved only by a drain. Nothing else would tell its next receiver that traces must wait for that queue.
    pub fn retires(
        &self,
        (admitted_at, has_queue): (Instant, impl FnOnce() -> bool),
        open: usize,
        is_balanced: bool,
    ) -> bool {
        let now = Instant::now();
        let mut schedule = self.schedule.lock().unwrap();
        let period = ((now - self.started_at) / 3).clamp(PERIOD_MIN, PERIOD_MAX);
        let interval = match schedule.drain {
            _ if schedule.is_aside && schedule.next_at > now => return has_queue(),
            _ if schedule.is_aside => ASIDE_INTERVAL,
            // A sender that has connected during the drain would only come back again.
            Some(drain) if admitted_at < drain.began_at => drain.interval,
            None if is_balanced && open > FEW_CONNECTIONS && now - admitted_at >= period / 2 => {
                period.div_f64(open as f64)
            }
            _ => return false,
        };
        let is_due = schedule.next_at <= now
            && (schedule.drain.is_some() || schedule.is_aside || !has_queue());
        if is_due {
            schedule.next_at = schedule.next_at.max(now - BURST) + interval;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// Senders that each export every 5 s. A sender's entry is its receiver's number and the time at which it has connected.
    struct Fleet {
        receivers: [Turnover; 2],
        senders: Vec<(usize, Instant)>,
        /// The receivers among which the balancer chooses.
        ready: Vec<usize>,
        is_balanced: bool,
        has_queues: bool,
        reconnections: usize,
    }

    impl Fleet {
        async fn at_first_receiver(senders: usize) -> Self {
            let fleet = Self {
                receivers: [Turnover::new(), Turnover::new()],
                senders: vec![(0, Instant::now()); senders],
                ready: vec![0, 1],
                is_balanced: true,
                has_queues: false,
                reconnections: 0,
            };
            advance(Duration::from_secs(1)).await;
            fleet
        }

        fn open_at(&self, receiver: usize) -> usize {
            self.senders.iter().filter(|sender| sender.0 == receiver).count()
        }

        /// Returns the most reconnections in one second.
        async fn run(&mut self, seconds: usize) -> usize {
            let (mut counts, per_step) = (vec![0; seconds], self.senders.len() / 50);
            for step in 0..10 * seconds {
                let open = [self.open_at(0), self.open_at(1)];
                for (receiver, admitted_at) in &mut self.senders[step % 50 * per_step..][..per_step]
                {
                    let turnover = &self.receivers[*receiver];
                    if turnover.retires(
                        (*admitted_at, || self.has_queues),
                        open[*receiver],
                        self.is_balanced,
                    ) {
                        self.reconnections += 1;
                        counts[step / 10] += 1;
                        *receiver = self.ready[self.reconnections % self.ready.len()];
                        *admitted_at = Instant::now();
                    }
                }
                advance(Duration::from_millis(100)).await;
            }
            counts.into_iter().max().unwrap()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_drain_moves_its_senders_evenly_over_its_length() {
        let mut fleet = Fleet::at_first_receiver(10_000).await;
        fleet.ready = vec![1];
        fleet.receivers[0].begin_drain(Duration::from_secs(10), 10_000);
        let most_in_a_second = fleet.run(10).await;
        assert!(most_in_a_second <= 1_100, "{most_in_a_second}");
        assert!(fleet.open_at(0) <= 500, "{} are left for the drain's end", fleet.open_at(0));
    }

    #[tokio::test(start_paused = true)]
    async fn connections_even_out_after_a_rolling_update_and_then_turn_over_slowly() {
        let mut fleet = Fleet::at_first_receiver(10_000).await;
        assert!(fleet.run(100).await <= 600);
        assert!(fleet.open_at(0) <= 5_500, "{}", fleet.open_at(0));
        advance(3 * PERIOD_MAX).await;
        assert!(fleet.run(20).await <= 30);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_drain_moves_senders_that_have_queues() {
        let mut fleet = Fleet { has_queues: true, ..Fleet::at_first_receiver(1_000).await };
        assert_eq!(fleet.run(100).await, 0);
        fleet.receivers[0].begin_drain(Duration::from_secs(10), 1_000);
        assert!(fleet.run(10).await >= 100);
    }

    #[tokio::test(start_paused = true)]
    async fn few_connections_and_those_without_a_balancer_stay() {
        for (senders, is_balanced) in [(FEW_CONNECTIONS, true), (1_000, false)] {
            let mut fleet = Fleet { is_balanced, ..Fleet::at_first_receiver(senders).await };
            assert_eq!(fleet.run(100).await, 0);
        }
    }
}
