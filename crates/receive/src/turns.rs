//! Keeps the work for new connections from holding up the senders that are known.
//!
//! A receiver has one thread, and anyone can make it sign a TLS handshake. If such connections queued with all others, an upload
//! would wait for every one of them at each of its hundreds of steps. So a connection that is still
//! [unknown](Connection::is_unknown) runs only in its *turn*. Turns are given to the oldest first, in rounds, and between two rounds
//! all other tasks run and the sockets are looked at. A round may take [`ROUND_MIN`], or as long as the others have taken before it.
//!
//! So however many are unknown, a step of a known sender waits for about one handshake, and new connections get up to half of a busy thread.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::{Poll, Waker};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::Instant;

use crate::connections::{Connection, SAFE_TURNS};

const ROUND_MIN: Duration = Duration::from_millis(1);
/// Those that find the round's time used up keep their places in the queue.
const CALLED_PER_ROUND: usize = 64;

#[derive(Default)]
pub struct Turns {
    queue: Mutex<Queue>,
    has_waiting: Notify,
}

#[derive(Default)]
struct Queue {
    /// By their tickets.
    waiting: BTreeMap<u64, Waker>,
    next_ticket: u64,
    /// The tickets that may run in this round.
    called_below: u64,
    /// How long this round may take, and how long it has.
    allowed: Duration,
    spent: Duration,
}

/// A connection's rank in the queue. Its first number is good for [`SAFE_TURNS`], so that a handshake does not queue anew at each step.
struct Ticket<'a> {
    turns: &'a Turns,
    number: Option<u64>,
    used: u32,
}

impl Turns {
    /// Rounds are called for as long as the runtime lasts.
    pub fn start() -> Arc<Self> {
        let turns = Arc::new(Self::default());
        tokio::spawn(turns.clone().call_rounds());
        turns
    }

    /// This is a task of its own, so that it queues behind those that it has called.
    async fn call_rounds(self: Arc<Self>) -> Infallible {
        let mut others_took = Duration::ZERO;
        loop {
            if self.queue.lock().unwrap().waiting.is_empty() {
                others_took = Duration::ZERO;
                self.has_waiting.notified().await;
            }
            let began_at = Instant::now();
            self.queue.lock().unwrap().begin_round(others_took.max(ROUND_MIN));
            yield_now().await;
            others_took = began_at.elapsed().saturating_sub(self.queue.lock().unwrap().spent);
        }
    }

    /// Does the `work` of `connection`. One that is closing needs no turn, as others may be waiting for its memory.
    pub async fn take<T>(&self, connection: &Connection, work: impl Future<Output = T>) -> T {
        let (mut work, mut ticket) = (pin!(work), Ticket { turns: self, number: None, used: 0 });
        poll_fn(|context| {
            if !connection.is_unknown() || connection.is_given_up() {
                ticket.give_up();
                connection.end_wait_for_turn();
                return work.as_mut().poll(context);
            } else if !ticket.is_called(context.waker()) {
                connection.begin_wait_for_turn();
                return Poll::Pending;
            }
            let (began_at, poll) = (Instant::now(), work.as_mut().poll(context));
            self.queue.lock().unwrap().spent += began_at.elapsed();
            connection.end_wait_for_turn();
            poll
        })
        .await
    }
}

impl Queue {
    fn begin_round(&mut self, allowed: Duration) {
        (self.allowed, self.spent) = (allowed, Duration::ZERO);
        for (&ticket, waker) in self.waiting.iter().take(CALLED_PER_ROUND) {
            self.called_below = ticket + 1;
            waker.wake_by_ref();
        }
    }
}

impl Ticket<'_> {
    /// Whether its turn has come. Otherwise it is in the queue afterwards.
    fn is_called(&mut self, waker: &Waker) -> bool {
        let mut queue = self.turns.queue.lock().unwrap();
        let number = *self.number.get_or_insert(queue.next_ticket);
        queue.next_ticket = queue.next_ticket.max(number + 1);
        if (number < queue.called_below || queue.waiting.is_empty()) && queue.spent < queue.allowed
        {
            queue.waiting.remove(&number);
            self.used = self.used.saturating_add(1);
            self.number.take_if(|_| self.used >= SAFE_TURNS);
            return true;
        }
        queue.waiting.insert(number, waker.clone());
        self.turns.has_waiting.notify_one();
        false
    }

    fn give_up(&mut self) {
        if let Some(number) = self.number.take() {
            self.turns.queue.lock().unwrap().waiting.remove(&number);
        }
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.give_up();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use futures::FutureExt;

    use super::*;

    /// Lets so many `connections` each take steps of 2 ms for ever. Returns the count of all their steps.
    fn keep_busy(turns: &Arc<Turns>, connections: u32, are_known: bool) -> Arc<AtomicU32> {
        let steps = Arc::new(AtomicU32::new(0));
        for _ in 0..connections {
            let (turns, steps, connection) = (turns.clone(), steps.clone(), Connection::new());
            are_known.then(|| connection.record_token());
            let work = async move {
                loop {
                    // The clock moves at the first poll.
                    tokio::time::advance(Duration::from_millis(2)).now_or_never();
                    steps.fetch_add(1, Relaxed);
                    yield_now().await;
                }
            };
            tokio::spawn(async move { turns.take(&connection, work).await });
        }
        steps
    }

    #[tokio::test(start_paused = true)]
    async fn a_known_sender_waits_for_one_stranger_at_each_step_and_not_for_all() {
        let turns = Turns::start();
        let (strangers, sender) = (keep_busy(&turns, 60, false), keep_busy(&turns, 1, true));
        while sender.load(Relaxed) < 200 {
            yield_now().await;
        }
        assert!(strangers.load(Relaxed) <= 300, "it has waited for {strangers:?} steps");
    }

    #[tokio::test(start_paused = true)]
    async fn new_connections_get_their_share_of_a_busy_thread() {
        let turns = Turns::start();
        let (new, known) = (keep_busy(&turns, 50, false), keep_busy(&turns, 50, true));
        while known.load(Relaxed) < 2_000 {
            yield_now().await;
        }
        assert!(new.load(Relaxed) >= 500, "they have had only {new:?} steps");
    }
}
