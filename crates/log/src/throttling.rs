//! Tells which Collectors are throttled by the time of their acknowledgements.
//!
//! A Collector has at most ten requests in flight, and queues the rest. One with 200,000 spans/s uses all ten now and then, and catches up
//! in the next round. If it keeps using all ten, its queue grows, and all traces wait for that. Only then are further writes worth their price.
//!
//! For example, a Collector has ten requests unanswered at 10.0 s, 10.4 s, 10.8 s and 11.2 s. It is throttled from 11.2 s until 12.2 s.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use etg_core::ConnectionId;
use tokio::time::Instant;

/// With so many requests unanswered, a Collector is blocked.
pub const BLOCKED_REQUESTS_MIN: usize = 10;
/// A sender is throttled once it has been blocked again and again for this long, and stays so for as long after the last time.
const THROTTLED_AFTER: Duration = Duration::from_secs(1);
/// Until then, it starts anew if it is not blocked for this long.
const ROUND_MAX: Duration = Duration::from_millis(700);

#[derive(Default)]
pub struct Throttling {
    senders: BTreeMap<u32, Sender>,
}

#[derive(Default)]
struct Sender {
    unanswered: usize,
    /// The first and the last time of its latest run of being blocked.
    blocked: Option<Range<Instant>>,
}

impl Sender {
    fn is_throttled(&self, now: Instant) -> bool {
        let is_long = |it: &Range<Instant>| it.end - it.start >= THROTTLED_AFTER;
        self.blocked.as_ref().is_some_and(|it| is_long(it) && now - it.end < THROTTLED_AFTER)
    }
}

impl Throttling {
    /// A request has come on `connection`. Returns whether its sender is throttled.
    pub fn on_request(&mut self, connection: ConnectionId, now: Instant) -> bool {
        let sender = self.senders.entry(connection.0).or_default();
        sender.unanswered += 1;
        if sender.unanswered >= BLOCKED_REQUESTS_MIN {
            let is_throttled = sender.is_throttled(now);
            let run = sender.blocked.take().filter(|it| is_throttled || now - it.end <= ROUND_MAX);
            sender.blocked = Some(run.map_or(now, |it| it.start)..now);
        }
        sender.is_throttled(now)
    }

    /// One request of each of these `connections` is answered.
    pub fn on_answers(&mut self, connections: impl Iterator<Item = ConnectionId>, now: Instant) {
        for connection in connections {
            let sender = self.senders.get_mut(&connection.0);
            sender.expect("each request is counted until its answer").unanswered -= 1;
        }
        let is_recent = |it: &Range<Instant>| now - it.end < THROTTLED_AFTER;
        self.senders
            .retain(|_, it| it.unanswered > 0 || it.blocked.as_ref().is_some_and(is_recent));
    }
}
