//! Finds the senders whose requests show that the receiver's link is sound.
//!
//! A sender is *strained* if of late it has had a backlog, a lost packet or a congested way. Any other that delivers is a *witness*. Witnesses vouch for
//! the link if they are at least as many as the addresses in trouble. But small requests slip through a bad link, so these prove nothing:
//!
//! - A sender whose packets wait about as long on their way as those of a strained one. They may share a queue.
//! - A sender of small requests, if several addresses seem to lose only large packets.
//!
//! A *busy* receiver takes in so much that its link may simply be full, and that most senders lose a packet now and then. So witnesses
//! do not count there. A slow upload is put down to its link, but gaps only if most addresses have them.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

use super::gaps::Impairment;
use crate::tcp::PathQuality;

/// A sender that has spans delivers at least this often.
pub const EXPORT_TIME_MAX: Duration = Duration::from_secs(6);
/// A sender is remembered, and stays strained, for this long.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// So many senders are remembered. Further ones are no witnesses.
const SENDERS_MAX: usize = 1 << 10;
/// So many addresses are known. Beyond that all are forgotten, until their next large request.
const ADDRESSES_MAX: usize = 8 << 10;
/// The kernel is asked about one connection at most this often.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// A shorter wait shows no queue on the way. A sender whose wait is at least one part in so many of another's may be in the same queue.
const QUEUEING_MIN: Duration = Duration::from_millis(10);
const QUEUEING_DIVISOR: u32 = 3;
/// A queue whose overflow leaves standing gaps is at least this long. Acknowledgements that a client delays cannot feign such a one.
const OVERFLOWING_MIN: Duration = Duration::from_millis(150);
/// From this rate on, the receiver is busy.
const BYTES_PER_SECOND_MAX: f64 = 5e6;

/// What the last requests on one connection have shown.
pub struct Delivery {
    pub address: IpAddr,
    /// Tells apart the senders that share that address.
    pub sender: u64,
    pub bytes: u64,
    /// Whether one has needed a packet of the full size.
    pub is_large: bool,
    pub is_strained: bool,
    /// See [`PathQuality`].
    pub queueing: Duration,
}

/// Sums up the requests of one connection in [deliveries](Delivery).
#[derive(Default)]
pub struct Meter(Mutex<Reading>);

#[derive(Default)]
struct Reading {
    /// The connection's bytes at its last request, and the largest request since the last delivery.
    body_bytes: u64,
    largest_bytes: u64,
    /// The time of the last delivery, and the connection's counts then.
    sampled_at: Option<Instant>,
    sampled_bytes: u64,
    lost_packets: u32,
}

impl Meter {
    /// Takes in a request of a sender that `is_behind` or not. The connection has had `body_bytes` so far.
    pub fn add(
        &self,
        (address, sender): (IpAddr, u64),
        is_behind: bool,
        body_bytes: u64,
        quality: impl FnOnce() -> Option<PathQuality>,
    ) -> Option<Delivery> {
        let last = &mut *self.0.lock().unwrap();
        last.largest_bytes = last.largest_bytes.max(body_bytes.saturating_sub(last.body_bytes));
        last.body_bytes = body_bytes;
        if last.sampled_at.is_some_and(|it| it.elapsed() < SAMPLE_INTERVAL) {
            return None;
        }
        let quality @ PathQuality { lost_packets, packet_bytes, queueing, .. } = quality()?;
        last.sampled_at = Some(Instant::now());
        Some(Delivery {
            address,
            sender,
            bytes: body_bytes
                .saturating_sub(std::mem::replace(&mut last.sampled_bytes, body_bytes)),
            is_large: std::mem::take(&mut last.largest_bytes) >= packet_bytes,
            is_strained: std::mem::replace(&mut last.lost_packets, lost_packets) != lost_packets
                || is_behind
                || quality.is_congested(),
            queueing,
        })
    }
}

struct Sender {
    delivered_at: Instant,
    large_at: Option<Instant>,
    strained_at: Option<Instant>,
    queueing: Duration,
}

impl Sender {
    fn is_strained(&self, now: Instant) -> bool {
        self.strained_at.is_some_and(|it| now - it < KEPT_FOR)
    }
}

#[derive(Default)]
pub struct Witnesses {
    /// The addresses that have delivered a large request, so that their ways were sound once.
    pub known: HashSet<IpAddr>,
    senders: HashMap<(IpAddr, u64), Sender>,
    /// The bytes of about the last second, as a sum that decays, and when it last did.
    recent_bytes: f64,
    decayed_at: Option<Instant>,
    /// When any large request last came.
    pub large_at: Option<Instant>,
    /// When witnesses last vouched against a blocked address.
    pub vouched_at: Option<Instant>,
}

impl Witnesses {
    pub fn add(&mut self, delivery: Delivery, now: Instant) {
        let (key, large_at) =
            ((delivery.address, delivery.sender), delivery.is_large.then_some(now));
        self.recent_bytes += delivery.bytes as f64;
        self.large_at = large_at.or(self.large_at);
        if delivery.is_large {
            if self.known.len() == ADDRESSES_MAX {
                self.known.clear();
            }
            self.known.insert(delivery.address);
        }
        let known = self.senders.remove(&key);
        let sender = Sender {
            delivered_at: now,
            large_at: large_at.or_else(|| known.as_ref()?.large_at),
            strained_at: delivery.is_strained.then_some(now).or_else(|| known?.strained_at),
            queueing: delivery.queueing,
        };
        self.senders.extend((self.senders.len() < SENDERS_MAX).then_some((key, sender)));
    }

    pub fn is_receiver_busy(&self) -> bool {
        self.recent_bytes >= BYTES_PER_SECOND_MAX
    }

    /// Whether some sender delivers without a long wait on its way. One at a `congested` address must have done so `since` that began.
    pub fn has_prompt_one(
        &self,
        congested: &HashMap<IpAddr, Duration>,
        since: Instant,
        now: Instant,
    ) -> bool {
        self.senders.iter().any(|((address, _), it)| {
            it.queueing < OVERFLOWING_MIN
                && (!congested.contains_key(address)
                    || since < it.delivered_at && !it.is_strained(now))
        })
    }

    /// Whether they vouch for the link `now`, in spite of this `impairment`.
    pub fn vouch(&mut self, impairment: Option<&Impairment>, now: Instant) -> bool {
        let period = now - self.decayed_at.replace(now).unwrap_or(now);
        self.recent_bytes *= (-period.as_secs_f64()).exp();
        self.senders.retain(|_, it| now - it.delivered_at < KEPT_FOR);
        if self.is_receiver_busy() {
            let addresses: HashSet<_> = self.senders.keys().map(|it| it.0).collect();
            return impairment.is_some_and(|it| {
                addresses.difference(&it.addresses).count() >= it.addresses.len()
            });
        }
        let queueing_min = if impairment.is_some() { OVERFLOWING_MIN } else { QUEUEING_MIN };
        let strained = self.senders.iter().filter(|(_, it)| it.is_strained(now));
        let queueing =
            strained.clone().map(|(_, it)| it.queueing).max().filter(|&it| it >= queueing_min);
        let impaired = impairment.into_iter().flat_map(|it| &it.addresses);
        let in_trouble: HashSet<_> =
            strained.map(|((address, _), _)| address).chain(impaired).collect();
        let blocked_since = impairment.and_then(Impairment::link_blocked_since);
        let is_witness = |it: &&Sender| {
            !it.is_strained(now)
                && impairment.is_none_or(|impairment| impairment.since < it.delivered_at)
                && blocked_since.is_none_or(|since| Some(since) < it.large_at)
                && queueing.is_none_or(|longest| it.queueing < longest / QUEUEING_DIVISOR)
        };
        let is_sound = self.senders.values().filter(is_witness).count() >= in_trouble.len().max(1);
        let oldest_gap = impairment.and_then(|it| it.blocked_since);
        if is_sound && oldest_gap.is_some_and(|it| Some(it) < self.large_at) {
            self.vouched_at = Some(now);
        }
        is_sound
    }
}
