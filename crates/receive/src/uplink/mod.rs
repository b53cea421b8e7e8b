//! Notices when the network keeps requests from arriving, and tells whether the receiver's own link does that or a sender's.
//!
//! Keep-alive probes are small and are repeated, so they pass a link that is overloaded, loses many packets, or drops the large ones.
//! Such a link shows in [`gaps`] instead. It is taken for the receiver's, unless [`witnesses`] show that others get through.
//! Only the gaps of an address count that has delivered a large request. The way from any other may never have worked.
//!
//! | The link is | And | Traces |
//! |---|---|---|
//! | A sender's | | Only that sender's wait, by [evidence](crate::evidence) |
//! | The receiver's | Some large requests arrive, or just one address has gaps | All wait, for the [senders' queues](crate::sender_queues) and for one more retry |
//! | The receiver's | None does, and several have gaps | All wait as for refusals, and are marked |
//!
//! An overloaded link delays packets for seconds before it drops one. So long round trips hold time back too, by what a request then takes.
//!
//! # Invariants
//!
//! 1. **No sender makes a fault of a receiver that visibly serves as many others.**
//! 2. **Neither a link that still delivers nor a single address stops the output.** Either holds at most [`RETRY_TIME_MAX`] back beyond the queues.
//!
//! For example, the link loses 30% of the packets from 100 to 160 s. The receiver confirms no time beyond 100 s until 175 s, and then stays
//! 75 s behind. At 205 s every request that has timed out has been retried, and the wait ends.

mod gaps;
mod witnesses;

use std::collections::HashMap;
use std::net::IpAddr;
use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use etg_senders::{Backoff, LOSS_MILLIS_MIN};
use tokio::time::Instant;
use tracing::warn;

pub use self::gaps::Gap;
use self::gaps::{Gaps, Impairment};
pub use self::witnesses::{Delivery, Meter};
use self::witnesses::{EXPORT_TIME_MAX, Witnesses};

/// A Collector gives a request in HTTP up after 30 s, and then rests for up to 45 s.
const RETRY_TIME_MAX: Duration = Duration::from_secs(75);
const LOSS_TIME_MIN: Duration = Duration::from_millis(LOSS_MILLIS_MIN);

/// A request on a new connection takes up to so many round trips. One that takes longer than the next time shows in other ways.
const ROUND_TRIPS_PER_REQUEST: u32 = 8;
const ON_THE_WAY_MAX: Duration = Duration::from_secs(8);
/// A shorter queue does not show in its spans. So a full link holds this much back, until it has not been full for as long.
const UNSEEN_QUEUE_MAX: Duration = Duration::from_secs(2);

/// What one look at all connections has found.
#[derive(Default)]
pub struct Survey {
    pub gaps: Vec<Gap>,
    /// The addresses whose packets wait long on their way, and for how long.
    pub congested: HashMap<IpAddr, Duration>,
    /// No sender gets the receiver's replies.
    pub is_cut_off: bool,
}

#[derive(Default)]
pub struct Uplink(Mutex<State>);

#[derive(Default)]
struct State {
    gaps: Gaps,
    witnesses: Witnesses,
    trouble: Option<Trouble>,
    /// For so long, a request may have been waiting on a congested link.
    on_the_way: Option<Duration>,
    /// From when to when some way has been congested, with no pause of over [`EXPORT_TIME_MAX`].
    congestion: Option<Range<Instant>>,
    full_at: Option<Instant>,
}

/// A time in which the receiver's link has held requests up.
struct Trouble {
    began_at: Instant,
    seen_at: Instant,
    /// Up to this time, senders had delivered their spans when it began.
    delivered_until: Instant,
}

impl Trouble {
    /// By when all that it has held up has been sent again.
    fn retried_by(&self) -> Instant {
        let lasted = self.seen_at - self.began_at;
        let backoff = if lasted < LOSS_TIME_MIN { Backoff::Tcp } else { Backoff::Sender };
        self.seen_at + Duration::from_millis(backoff.catch_up_millis(lasted.as_millis() as u64))
    }
}

/// What one look shows of the receiver's link.
#[derive(Debug)]
pub struct Verdict {
    /// It is holding requests up just now.
    pub is_impaired: bool,
    /// It has let no large request through for so long that senders give theirs up.
    pub is_blocked: bool,
    /// Since when spans may be waiting at their senders, for this reason or any other.
    pub queued_since: Option<Instant>,
}

impl Uplink {
    pub fn on_delivery(&self, delivery: Delivery) {
        self.0.lock().unwrap().witnesses.add(delivery, Instant::now());
    }

    /// Whether `address` has delivered a large request.
    pub fn knows(&self, address: &IpAddr) -> bool {
        self.0.lock().unwrap().witnesses.known.contains(address)
    }

    /// A sender is uploading nearly all the time, so its queue may have begun to grow.
    pub fn on_full_link(&self) {
        self.0.lock().unwrap().full_at = Some(Instant::now());
    }

    /// Takes in a survey. Call it before each [look](Self::look).
    pub fn on_survey(&self, Survey { gaps, congested, is_cut_off }: &Survey) {
        let (state, now) = (&mut *self.0.lock().unwrap(), Instant::now());
        state.gaps.observe(gaps, state.witnesses.vouched_at, now);
        let since = state
            .congestion
            .as_ref()
            .filter(|it| now - it.end <= EXPORT_TIME_MAX)
            .map_or(now, |it| it.start);
        if !congested.is_empty() {
            state.congestion = Some(since..now);
        }
        let longest = congested
            .values()
            .max()
            .filter(|_| !state.witnesses.has_prompt_one(congested, since, now));
        state.on_the_way = longest.map(|&it| ON_THE_WAY_MAX.min(ROUND_TRIPS_PER_REQUEST * it));
        // A link that has become so bad that nothing comes leaves no gaps.
        if let Some(trouble) = state.trouble.as_mut().filter(|_| *is_cut_off) {
            trouble.seen_at = now;
        }
    }

    /// For how long the gap of the `connection` with this ID has stood still, if it had one at the last look.
    pub fn gap_age(&self, connection: u64) -> Option<Duration> {
        self.0.lock().unwrap().gaps.opened_at(connection).map(|it| it.elapsed())
    }

    /// Judges the link. The senders' queues that are waited for anyway have spans `queued_since` this time.
    pub fn look(&self, queued_since: Option<Instant>) -> Verdict {
        let (State { gaps, witnesses, trouble, on_the_way, full_at, .. }, now) =
            (&mut *self.0.lock().unwrap(), Instant::now());
        let impairment = gaps.impairment(&witnesses.known, now);
        let is_sound = witnesses.vouch(impairment.as_ref(), now);
        let is_full = full_at.is_some_and(|it| now - it < UNSEEN_QUEUE_MAX)
            && !is_sound
            && !witnesses.is_receiver_busy();
        let on_the_way = is_full.then_some(UNSEEN_QUEUE_MAX).max(*on_the_way);
        let queued_since =
            on_the_way.and_then(|it| now.checked_sub(it)).into_iter().chain(queued_since).min();
        let delivered_until = queued_since.unwrap_or(now);
        // A witness that sends rarely may speak up late. After that, it only shows that the trouble is over.
        trouble.take_if(|it| {
            it.retried_by() <= now
                || is_sound && impairment.is_some() && now - it.began_at <= EXPORT_TIME_MAX
        });
        let impairment = impairment.filter(|_| !is_sound);
        if let Some(began_at) = impairment.as_ref().map(|it| it.since) {
            let new =
                Trouble { began_at, seen_at: now, delivered_until: delivered_until.min(began_at) };
            let trouble = trouble.get_or_insert(new);
            let long_at = trouble.began_at + LOSS_TIME_MIN;
            if (std::mem::replace(&mut trouble.seen_at, now)..now).contains(&long_at) {
                warn!(
                    "packets get lost on their way to this receiver, so traces wait for its senders; \
                     check the load and the MTU of its link"
                );
            }
        }
        let retried_until = delivered_until.checked_sub(RETRY_TIME_MAX);
        let held_since =
            trouble.as_ref().and_then(|it| retried_until.max(Some(it.delivered_until)));
        let blocked_since = impairment.as_ref().and_then(Impairment::link_blocked_since);
        let blocked_since = blocked_since.and_then(|it| witnesses.large_at.max(Some(it)));
        Verdict {
            is_impaired: impairment.is_some(),
            is_blocked: blocked_since.is_some_and(|it| now - it >= LOSS_TIME_MIN),
            queued_since: held_since.into_iter().chain(queued_since).min(),
        }
    }
}

#[cfg(test)]
mod tests;
