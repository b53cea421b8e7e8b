//! One sender's connections, and its attempts to deliver a request.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::balancer::Balancer;
use super::crowd::{BATCH_SPANS, Habits};
use super::wire::{Connection, Packing, Refusal, Request};

/// The moment from which all times of a run are counted.
#[derive(Clone, Copy)]
pub struct Opening {
    pub at: Instant,
    pub unix_time: Duration,
}

/// What has become of the requests so far.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct Tally {
    pub accepted_requests: u64,
    pub accepted_spans: u64,
    pub accepted_bytes: u64,
    pub spans_in_full_batches: u64,
    pub unanswered: u64,
    pub connections: u64,
    /// Those after which the sender had to back off, for any of the three reasons below.
    pub failed_attempts: u64,
    /// Answers other than an acknowledgement.
    pub refusals: u64,
    pub first_refusal: Option<String>,
    /// Attempts that their sender gave up.
    pub timeouts: u64,
    /// Attempts that got no answer, as when a receiver has closed a connection to make room.
    pub broken_connections: u64,
    /// Requests that a real sender would have dropped, as they outlasted its patience.
    pub overdue_requests: u64,
    /// The longest from when a request was due until it was accepted.
    pub answer_max: Duration,
    /// The furthest that the tape was behind its schedule.
    pub lag_max: Duration,
    pub floor_cpu: Duration,
    pub floor_spans: u64,
}

impl Tally {
    pub fn add(&mut self, other: Self) {
        self.accepted_requests += other.accepted_requests;
        self.accepted_spans += other.accepted_spans;
        self.accepted_bytes += other.accepted_bytes;
        self.spans_in_full_batches += other.spans_in_full_batches;
        self.unanswered += other.unanswered;
        self.connections += other.connections;
        self.failed_attempts += other.failed_attempts;
        self.refusals += other.refusals;
        self.timeouts += other.timeouts;
        self.broken_connections += other.broken_connections;
        self.overdue_requests += other.overdue_requests;
        self.floor_cpu += other.floor_cpu;
        self.floor_spans += other.floor_spans;
        self.first_refusal = self.first_refusal.take().or(other.first_refusal);
        self.answer_max = self.answer_max.max(other.answer_max);
        self.lag_max = self.lag_max.max(other.lag_max);
    }
}

/// What all senders share.
pub struct Common {
    pub balancer: Balancer,
    pub packing: Packing,
    pub opening: Opening,
    pub tally: Mutex<Tally>,
}

impl Common {
    pub fn count(&self, change: impl FnOnce(&mut Tally)) {
        change(&mut self.tally.lock().unwrap());
    }
}

pub struct Client {
    number: usize,
    habits: Habits,
    /// Each with the number of its server. One for gRPC stays here while it is in use, as calls share it.
    idle: tokio::sync::Mutex<Vec<(usize, Connection)>>,
    in_flight: Semaphore,
    /// How many connections it has opened.
    opened: AtomicUsize,
    common: Arc<Common>,
}

/// When to make the next attempt.
enum Retry {
    AtOnce,
    AfterBackoff { at_least: Duration },
}

impl Client {
    pub fn new(number: usize, habits: Habits, common: Arc<Common>) -> Self {
        let in_flight = Semaphore::new(habits.in_flight_max);
        Self { number, habits, idle: Default::default(), in_flight, opened: 0.into(), common }
    }

    /// Returns once the request has been accepted.
    pub async fn deliver(&self, request: &Request) {
        let _place = self.in_flight.acquire().await;
        let mut failures = 0;
        while let Err(retry) = self.attempt(request).await {
            if let Retry::AfterBackoff { at_least } = retry {
                sleep(self.habits.backoff(failures).max(at_least)).await;
                failures += 1;
            }
        }
        let answer = (self.common.opening.at + request.due).elapsed();
        self.common.count(|tally| {
            tally.unanswered -= 1;
            tally.accepted_requests += 1;
            tally.accepted_spans += request.spans;
            tally.accepted_bytes += request.body.len() as u64;
            if request.spans >= BATCH_SPANS as u64 {
                tally.spans_in_full_batches += request.spans;
            }
            tally.overdue_requests += u64::from(answer > self.habits.patience);
            tally.answer_max = tally.answer_max.max(answer);
        });
    }

    async fn attempt(&self, request: &Request) -> Result<(), Retry> {
        let (mut was_idle, mut at_least) = (false, Duration::ZERO);
        match timeout(self.habits.timeout, self.exchange(request, &mut was_idle)).await {
            Ok(Ok(None)) => return Ok(()),
            Ok(Ok(Some(refusal))) => self.common.count(|tally| {
                tally.refusals += 1;
                tally.first_refusal.get_or_insert(refusal.reason);
                at_least = refusal.retry_after.unwrap_or_default();
            }),
            Ok(Err(_)) => {
                self.common.count(|tally| tally.broken_connections += 1);
                // A server may close an idle connection, and HTTP clients then try another at once.
                if was_idle && !self.habits.uses_grpc {
                    return Err(Retry::AtOnce);
                }
            }
            Err(_) => self.common.count(|tally| tally.timeouts += 1),
        }
        self.common.count(|tally| tally.failed_attempts += 1);
        Err(Retry::AfterBackoff { at_least })
    }

    async fn exchange(&self, request: &Request, was_idle: &mut bool) -> Result<Option<Refusal>> {
        let Common { balancer, packing, opening, .. } = &*self.common;
        let (server, mut connection) = self.connection(was_idle).await?;
        let refusal = tokio::select! {
            answer = connection.exchange(*packing, request, opening.unix_time + request.due) => answer?,
            () = balancer.dropped(server) => {
                *was_idle = false;
                return Err(anyhow!("the balancer has reset the connection"));
            }
        };
        if refusal.is_none() && !self.habits.uses_grpc {
            self.idle.lock().await.push((server, connection));
        }
        Ok(refusal)
    }

    async fn connection(&self, was_idle: &mut bool) -> Result<(usize, Connection)> {
        let balancer = &self.common.balancer;
        let mut idle = self.idle.lock().await;
        let mut found = None;
        while found.is_none()
            && let Some((server, mut connection)) = idle.pop()
        {
            let is_usable = !balancer.is_dropped(server) && connection.is_open();
            found = is_usable.then_some((server, connection));
        }
        *was_idle = found.is_some();
        // Calls in gRPC wait for the one connection. The others connect side by side.
        let idle = self.habits.uses_grpc.then_some(idle);
        let (server, connection) = match found {
            Some(found) => found,
            None => {
                let opened = self.opened.fetch_add(1, Ordering::Relaxed);
                let server =
                    balancer.choose(self.number, if self.habits.moves_on { opened } else { 0 });
                self.common.count(|tally| tally.connections += 1);
                (
                    server,
                    Connection::open(&balancer.addresses[server], self.habits.uses_grpc).await?,
                )
            }
        };
        if let (Some(mut idle), Connection::Grpc(calls)) = (idle, &connection) {
            idle.push((server, Connection::Grpc(calls.clone())));
        }
        Ok((server, connection))
    }
}
