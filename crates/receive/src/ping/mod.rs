//! Asks a forwarder that has stopped sending whether it is merely idle.
//!
//! Keep-alive probes are answered by the client's kernel, in small packets. So they are also answered while the Collector is paused, or
//! while its link loses only large packets. A *ping* is a question that the Collector itself must answer, in order with its requests.
//!
//! | Protocol | The ping | The answer | It is sent after a pause of |
//! |---|---|---|---|
//! | HTTP/2 | A `PING` frame | Its acknowledgement | A second, and again each second while the sender can count as steady |
//! | HTTP/1 | Closing our half of the connection | Closing the other half | A second, and three times the longest recent pause |
//!
//! A connection whose ping has no answer is silent, like one that answers no probe. HTTP/1 allows only one ping, and the Collector needs a
//! new connection afterwards, so a pause must be unusual first. A request that crosses the ping is still read and stored. In the middle
//! of a request nothing is sent, and the rest of that request counts as the answer.
//!
//! A Collector on HTTP/1 keeps opening and closing connections, so each takes over the [`Rhythm`] of a closed one.
//!
//! In HTTP/2 every forwarder is pinged, and in HTTP/1 only a Collector. Other clients need not read from an idle connection. Nor need a proxy that
//! forwards a Collector's `User-Agent`, and it fails a request that crosses the close. So in HTTP/1 a connection is not pinged if its requests show a proxy.

use std::convert::Infallible;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use etg_core::SenderFact;
use tokio::sync::Notify;
use tokio::time::Instant;

const PAUSE_MIN: Duration = Duration::from_secs(1);
/// A ping is answered within this time and two round trips.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(500);
/// A sender that has not delivered for so long is not steady, and would not be awaited.
const STEADY_AFTER: Duration = Duration::from_millis(SenderFact::STEADY_MILLIS_MIN);
const STEADY_FOR: Duration = Duration::from_millis(SenderFact::STEADY_FOR_MILLIS);
/// In HTTP/1 a pause is unusual if it is so many times the longest recent one.
const UNUSUAL_FACTOR: u32 = 3;
/// A sender's pauses are also known after so many requests, as when it has just come from another receiver.
const KNOWN_AFTER_REQUESTS: u32 = 5;
/// The longest recent pause shrinks by a second in so many.
const FADING_DIVISOR: u32 = 64;

/// A request with one of these headers has passed a proxy.
const PROXY_HEADERS: [&str; 5] =
    ["via", "forwarded", "x-forwarded-for", "x-forwarded-proto", "x-real-ip"];

/// Whether the request with this `head` says that it has passed a proxy.
pub fn shows_proxy(head: &http::request::Parts) -> bool {
    PROXY_HEADERS.iter().any(|&it| head.headers.contains_key(it))
}

/// What the kernel knows of a connection.
#[derive(Clone, Copy)]
pub struct Traffic {
    pub bytes_received: u64,
    /// How long ago the last of those came.
    pub pause: Duration,
    pub round_trip: Duration,
    /// The client's kernel has just acknowledged something. A ping that met a cut would be retransmitted in place of the probes, at ever
    /// longer intervals, and so delay the news of the cut's end.
    pub is_reachable: bool,
}

/// The pings of one connection. The watch over all connections decides on them, and the connection's task sends them.
#[derive(Default)]
pub struct Ping {
    state: Mutex<Option<Box<State>>>,
    due: Notify,
    has_closed: AtomicBool,
}

struct State {
    is_http2: bool,
    rhythm: Rhythm,
    /// Only in HTTP/1, where a slow reply makes a pause that the next request ends at once.
    replied_at: Option<Instant>,
    stage: Stage,
    sent_at: Option<Instant>,
}

/// How a sender's requests have followed each other.
#[derive(Clone, Copy)]
pub struct Rhythm {
    first_request_at: Instant,
    last_request_at: Instant,
    requests: u32,
    longest_pause: Duration,
}

impl Rhythm {
    /// Adds a request that comes at this `time`.
    fn add(&mut self, time: Instant) {
        let pause = time - std::mem::replace(&mut self.last_request_at, time);
        self.longest_pause = self.longest_pause.saturating_sub(pause / FADING_DIVISOR).max(pause);
        self.requests = self.requests.saturating_add(1);
    }

    fn is_known(&self) -> bool {
        self.requests >= KNOWN_AFTER_REQUESTS
            || self.last_request_at - self.first_request_at >= STEADY_AFTER
    }
}

#[derive(Clone, Copy)]
enum Stage {
    Answered,
    /// Both have the bytes that had come before the ping.
    Due(u64),
    Sent(u64, Instant),
}

impl Ping {
    /// A forwarder has begun a request.
    pub fn on_request(&self, is_http2: bool) {
        let (mut state, now) = (self.state.lock().unwrap(), Instant::now());
        let state = state.get_or_insert_with(|| {
            let (first_request_at, last_request_at) = (now, now);
            let rhythm = Rhythm {
                first_request_at,
                last_request_at,
                requests: 0,
                longest_pause: Duration::ZERO,
            };
            Box::new(State {
                is_http2,
                rhythm,
                replied_at: None,
                stage: Stage::Answered,
                sent_at: None,
            })
        });
        state.rhythm.add(now);
        state.stage = Stage::Answered;
    }

    /// What a later connection of its sender can take over.
    pub fn rhythm(&self) -> Option<Rhythm> {
        Some(self.state.lock().unwrap().as_ref()?.rhythm)
    }

    /// Its first request has followed those of an `earlier` connection.
    pub fn take_over(&self, mut earlier: Rhythm) {
        if let Some(state) = self.state.lock().unwrap().as_mut() {
            earlier.add(state.rhythm.last_request_at);
            state.rhythm = earlier;
        }
    }

    /// A request in HTTP/1 is answered, so nothing more of it is awaited.
    pub fn on_reply(&self) {
        if let Some(state) = self.state.lock().unwrap().as_mut() {
            (state.stage, state.replied_at) = (Stage::Answered, Some(Instant::now()));
        }
    }

    /// Our half of the connection is being closed, as the ping of HTTP/1.
    pub fn on_closing(&self) {
        self.has_closed.store(true, Relaxed);
    }

    /// Whether that has happened. The Collector's own close is then an answer, and no sign that it has left.
    pub fn has_closed(&self) -> bool {
        self.has_closed.load(Relaxed)
    }

    /// Whether a close that comes now may be the answer to a ping.
    pub fn was_just_sent(&self) -> bool {
        let sent_at = self.state.lock().unwrap().as_ref().and_then(|it| it.sent_at);
        sent_at.is_some_and(|it| it.elapsed() <= ANSWER_TIME_MAX)
    }

    /// Has a ping sent if one is due, and returns whether the last is overdue. The Collector `awaits_reply` if a request is at the log.
    pub fn look(&self, traffic: Traffic, awaits_reply: bool) -> bool {
        let mut state = self.state.lock().unwrap();
        let Some(state) = state.as_mut() else { return false };
        if let Stage::Sent(bytes, sent_at) = state.stage
            && bytes == traffic.bytes_received
        {
            return sent_at.elapsed() > ANSWER_TIME_MAX + 2 * traffic.round_trip;
        }
        let is_unusual = !awaits_reply
            && state.replied_at.is_none_or(|it| it.elapsed() >= PAUSE_MIN)
            && traffic.pause >= UNUSUAL_FACTOR * state.rhythm.longest_pause;
        let is_due = traffic.is_reachable
            && traffic.pause >= PAUSE_MIN
            && state.rhythm.last_request_at.elapsed() < STEADY_FOR
            && (state.is_http2 || is_unusual && state.rhythm.is_known());
        state.stage = if is_due { Stage::Due(traffic.bytes_received) } else { Stage::Answered };
        if is_due {
            self.due.notify_one();
        }
        false
    }

    /// Calls `send` whenever a ping is due.
    pub async fn send_by(&self, send: impl Fn()) -> Infallible {
        loop {
            self.due().await;
            send();
        }
    }

    /// Completes when a ping must be sent, which counts as done then.
    pub async fn due(&self) {
        loop {
            self.due.notified().await;
            if let Some(state) = self.state.lock().unwrap().as_mut()
                && let Stage::Due(bytes) = state.stage
            {
                state.stage = Stage::Sent(bytes, Instant::now());
                state.sent_at = Some(Instant::now());
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests;
