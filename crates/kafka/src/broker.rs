//! The connections to one broker, and backoff when it fails.
//!
//! Each request runs as a task of its own, with a connection to itself. So a caller may give up at
//! any point: the task still finishes connecting, reads the reply, and returns the connection to its
//! pool. Fetches have a pool of their own, so that other requests never queue behind a large reply or
//! a quota.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use kafka_protocol::messages::{ApiVersionsRequest, FetchRequest, FetchResponse};
use kafka_protocol::protocol::Request;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout};

use crate::connection::{Connection, SILENCE_TIMEOUT};
use crate::failure;
use crate::in_touch::Progress;
use crate::security::Security;

/// After a failure, requests fail at once for as long as the failed one took, and at least this long.
pub const BACKOFF_MIN: Duration = Duration::from_millis(250);
const BRIEF_WAIT_MIN: Duration = Duration::from_secs(1);
const CONNECTIONS_PER_POOL_MAX: usize = 4;
/// The first version that names the topic by its ID, which a topic made anew does not share.
const FETCH_VERSION: i16 = 13;

/// How long a caller waits for a broker.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    /// Until the connection times out.
    Fully,
    /// For a second, or twice as long as the broker's last answer took. For a caller that has other
    /// brokers' answers to deliver, and will ask again soon.
    Briefly,
}

/// What a broker has done about the last request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    Answers,
    /// It has refused or closed the connection, so producers' requests fail at once.
    Closed,
    Silent,
}

pub struct Broker {
    address: Arc<str>,
    security: Arc<Security>,
    fetch_pool: Arc<Pool>,
    other_pool: Arc<Pool>,
    health: Mutex<Health>,
    progress: Mutex<Progress>,
}

struct Pool {
    permits: Arc<Semaphore>,
    idle: Mutex<Vec<Connection>>,
}

#[derive(Default)]
struct Health {
    /// Until when requests fail at once, and why. Any answer ends it.
    backoff: Option<(Instant, String)>,
    /// Whether the last request to end has found that nothing listens at its address.
    is_gone: bool,
    /// Whether it has closed a connection soon after its last answer. Its machine may be gone by now, as a pod is after its stop.
    has_hung_up: bool,
    answered_at: Option<Instant>,
    throttled_until: Option<Instant>,
    last_latency: Duration,
}

impl Broker {
    pub fn new(address: Arc<str>, security: Arc<Security>) -> Self {
        let [fetch_pool, other_pool] = [(); 2].map(|()| {
            let permits = Semaphore::new(CONNECTIONS_PER_POOL_MAX).into();
            Arc::new(Pool { permits, idle: Mutex::default() })
        });
        let (health, progress) = Default::default();
        Self { address, security, fetch_pool, other_pool, health, progress }
    }

    /// Whether it is known to hear from the controller. [`crate::in_touch`] explains how.
    pub async fn is_in_touch(self: Arc<Self>, wait: Wait) -> bool {
        let asked_at = Instant::now().into_std();
        let request = ApiVersionsRequest::default()
            .with_client_software_name("etg".into())
            .with_client_software_version(env!("CARGO_PKG_VERSION").into());
        let is_due = self.progress.lock().unwrap().is_due(asked_at);
        if is_due && let Ok(reply) = self.clone().ask(request, 3, wait).await {
            self.progress.lock().unwrap().note(reply.finalized_features_epoch, asked_at);
        }
        self.progress.lock().unwrap().is_in_touch(Instant::now().into_std())
    }

    /// Whether a request has failed, and none has been answered since.
    pub fn has_failed(&self) -> bool {
        self.health.lock().unwrap().backoff.is_some()
    }

    /// Whether its machine has refused the last connection, so that it does not run.
    pub fn is_gone(&self) -> bool {
        self.health.lock().unwrap().is_gone
    }

    /// Makes the cheapest request there is, for the sake of [`Self::presence`].
    pub async fn probe(self: Arc<Self>) {
        _ = self.ask(ApiVersionsRequest::default(), 0, Wait::Briefly).await;
    }

    pub fn presence(&self) -> Presence {
        match &*self.health.lock().unwrap() {
            Health { backoff: None, .. } => Presence::Answers,
            health if health.is_gone || health.has_hung_up => Presence::Closed,
            _ => Presence::Silent,
        }
    }

    pub async fn ask<R>(
        self: Arc<Self>,
        request: R,
        version_max: i16,
        wait: Wait,
    ) -> io::Result<R::Response>
    where
        R: Request<Response: Send> + Clone + Send + Sync + 'static,
    {
        let reply = self.send(&self.other_pool, version_max, move |_| request.clone());
        if wait == Wait::Fully {
            return reply.await;
        }
        let wait = BRIEF_WAIT_MIN.max(2 * self.health.lock().unwrap().last_latency);
        timeout(wait, reply).await.unwrap_or_else(|_| {
            // Readers would wait for it too, and meanwhile keep others from their turn.
            Err(self.back_off(SILENCE_TIMEOUT, format!("no answer within {wait:.1?}")))
        })
    }

    /// The reply to `request`, unless it has over `bytes_max`. It takes a new connection, as such a reply is left unread.
    pub async fn ask_within<R: Request>(
        &self,
        bytes_max: usize,
        request: R,
        version_max: i16,
    ) -> io::Result<Option<R::Response>> {
        let mut connection = Connection::open(&self.address, &self.security).await?;
        connection.keep_logged_in(&self.security).await?;
        connection.call_within(bytes_max, version_max, request).await
    }

    /// Sends what `request` makes for the agreed version. A broker whose quota is used up sends an
    /// empty reply and a time to wait. That time is waited for, unless it is long.
    pub async fn fetch(
        self: Arc<Self>,
        request: impl Fn(i16) -> FetchRequest + Clone + Send + Sync + 'static,
    ) -> io::Result<FetchResponse> {
        let deadline = Instant::now() + SILENCE_TIMEOUT;
        loop {
            let throttled_until = self.health.lock().unwrap().throttled_until;
            match throttled_until {
                Some(until) if until > deadline => {
                    return Err(failure(format!("broker {}: the quota is used up", self.address)));
                }
                Some(until) => sleep_until(until).await,
                None => {}
            }
            let reply = self.send(&self.fetch_pool, FETCH_VERSION, request.clone()).await?;
            let throttle = Duration::from_millis(reply.throttle_time_ms.max(0) as u64);
            let until = (!throttle.is_zero()).then(|| Instant::now() + throttle);
            self.health.lock().unwrap().throttled_until = until;
            if until.is_none() || !reply.responses.is_empty() {
                return Ok(reply);
            }
        }
    }

    async fn send<R: Request<Response: Send> + Send + 'static>(
        self: &Arc<Self>,
        pool: &Arc<Pool>,
        version_max: i16,
        request: impl Fn(i16) -> R + Send + Sync + 'static,
    ) -> io::Result<R::Response> {
        self.check_backoff()?;
        let permit = pool.permits.clone().acquire_owned().await.expect("it is never closed");
        self.check_backoff()?;
        let (broker, pool) = (self.clone(), pool.clone());
        let task = tokio::spawn(async move {
            let (_permit, started) = (permit, Instant::now());
            let reply = broker.exchange(&pool, version_max, request).await;
            broker.health.lock().unwrap().is_gone =
                reply.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::ConnectionRefused);
            let reply = reply.map_err(|error| match error.kind() {
                // Its other requests work all the same.
                io::ErrorKind::Unsupported => {
                    io::Error::new(error.kind(), format!("broker {}: {error}", broker.address))
                }
                _ => broker.back_off(started.elapsed().clamp(BACKOFF_MIN, SILENCE_TIMEOUT), error),
            })?;
            let mut health = broker.health.lock().unwrap();
            (health.backoff, health.last_latency) = (None, started.elapsed());
            (health.answered_at, health.has_hung_up) = (Some(Instant::now()), false);
            Ok(reply)
        });
        task.await?
    }

    async fn exchange<R: Request>(
        &self,
        pool: &Pool,
        version_max: i16,
        request: impl Fn(i16) -> R,
    ) -> io::Result<R::Response> {
        let mut idle = pool.idle.lock().unwrap().pop();
        loop {
            let (is_reused, mut connection) = match idle.take() {
                Some(connection) => (true, connection),
                None => (false, Connection::open(&self.address, &self.security).await?),
            };
            let reply = async {
                connection.keep_logged_in(&self.security).await?;
                connection.call(version_max, &request).await
            };
            match reply.await {
                Ok(reply) => {
                    pool.idle.lock().unwrap().push(connection);
                    return Ok(reply);
                }
                Err(error) if error.kind() == io::ErrorKind::Unsupported => {
                    pool.idle.lock().unwrap().push(connection);
                    return Err(error);
                }
                // A broker closes idle connections, and one that has restarted has closed them all.
                Err(error) if is_reused && error.kind() != io::ErrorKind::TimedOut => {
                    let mut health = self.health.lock().unwrap();
                    health.has_hung_up |=
                        health.answered_at.is_some_and(|at| at.elapsed() < SILENCE_TIMEOUT);
                }
                Err(error) => {
                    pool.idle.lock().unwrap().clear();
                    return Err(error);
                }
            }
        }
    }

    fn check_backoff(&self) -> io::Result<()> {
        match &self.health.lock().unwrap().backoff {
            Some((until, reason)) if Instant::now() < *until => Err(failure(reason)),
            _ => Ok(()),
        }
    }

    fn back_off(&self, duration: Duration, reason: impl std::fmt::Display) -> io::Error {
        let reason = format!("broker {}: {reason}", self.address);
        self.health.lock().unwrap().backoff = Some((Instant::now() + duration, reason.clone()));
        failure(reason)
    }
}
