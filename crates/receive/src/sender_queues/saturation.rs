//! For how long the receiver as a whole has kept its senders waiting.
//!
//! Its *debt* grows while it is saturated, and shrinks at a quarter of that rate otherwise. It is saturated while its thread is busy or
//! paused, the log is slow, or it refuses requests. It also is while some sender has ten requests in flight, however quick each
//! acknowledgement is, since that sender's rate is then set by how long those take.
//!
//! A sender whose request has failed rests, so its silence does not show that its queue is empty. But a request can only have failed if
//! the receiver was in *trouble*: it has refused one, has taken 5 s for one, has seen one cancelled, or has been paused or busy for seconds.
//! A drain counts too, as it makes senders take their queues elsewhere.

use std::time::Duration;

use etg_senders::{LOSS_MILLIS_MIN, SENDER_TIMEOUT_MILLIS};
use tokio::time::Instant;

/// The receiver is saturated if its thread works for this share of the time.
const BUSY_SHARE_MIN: f64 = 0.85;
/// It is also while the log takes this much longer than the time between two writes.
pub const APPEND_DELAY_MIN: Duration = Duration::from_millis(250);
/// A Collector has no more requests in flight by default.
pub const IN_FLIGHT_MAX: u32 = 10;
pub const REPAYING_DIVISOR: u32 = 4;
/// No sender gives a request up sooner, or pauses for longer while it has a backlog and no failure.
pub const TROUBLE_MIN: Duration = Duration::from_secs(2);
/// A sender that rests for seconds after a failure gives no request up sooner.
pub const TIMEOUT_MIN: Duration = Duration::from_millis(LOSS_MILLIS_MIN);
/// This outlasts a sender's timeout and its first rest.
pub const QUIET_MAX: Duration = Duration::from_secs(15);
/// Looks that are further apart show a pause, or a thread that is kept from running.
const LOOK_INTERVAL_MAX: Duration = Duration::from_millis(500);
/// In a pause of this length, senders have given their requests up.
const LONG_PAUSE_MIN: Duration = Duration::from_millis(SENDER_TIMEOUT_MILLIS);

#[derive(Default)]
pub struct Saturation {
    pub debt: Duration,
    /// Whether the last look has added to the debt.
    pub is_saturated: bool,
    saturated_until: Option<Instant>,
    /// When the thread was last looked at, and for how long it had worked by then.
    looked: Option<(Instant, Duration)>,
    /// When a look last followed a long pause.
    woke_at: Option<Instant>,
    /// Since when every look has been late, or has found the thread busy.
    stuck_since: Option<Instant>,
    troubled_at: Option<Instant>,
}

impl Saturation {
    /// When the last long pause ended, even if no look has found it by `now`.
    pub fn woke_at(&self, now: Instant) -> Option<Instant> {
        self.looked.filter(|it| now - it.0 >= LONG_PAUSE_MIN).map(|_| now).or(self.woke_at)
    }

    /// Whether a sender may be resting after a request that has failed here.
    pub fn is_troubled(&self, now: Instant) -> bool {
        self.troubled_at.is_some_and(|it| now - it < QUIET_MAX)
    }

    pub fn on_trouble(&mut self, now: Instant) {
        self.troubled_at = Some(now);
    }

    /// The receiver has just held a request up for this `time`, and may do so for as long again.
    pub fn on_delay(&mut self, now: Instant, time: Duration) {
        self.saturated_until = Some(now + time).max(self.saturated_until);
        if time >= TIMEOUT_MIN {
            self.on_trouble(now);
        }
    }

    /// Brings the debt up to date. The thread has `worked` for so long since its start.
    pub fn look(
        &mut self,
        now: Instant,
        worked: Duration,
        is_overdue: bool,
        has_full_sender: bool,
    ) {
        self.woke_at = self.woke_at(now);
        let Some((last, worked_before)) = self.looked.replace((now, worked)) else { return };
        let period = now - last;
        let is_busy = worked.saturating_sub(worked_before) >= period.mul_f64(BUSY_SHARE_MIN);
        let is_stuck = is_busy || period > LOOK_INTERVAL_MAX;
        self.is_saturated =
            is_stuck || is_overdue || has_full_sender || self.saturated_until > Some(last);
        self.debt = match self.is_saturated {
            true => self.debt + period,
            false => self.debt.saturating_sub(period / REPAYING_DIVISOR),
        };
        self.stuck_since = self.stuck_since.or(Some(last)).filter(|_| is_stuck);
        if self.stuck_since.is_some_and(|it| now - it >= TROUBLE_MIN) {
            self.on_trouble(now);
        }
    }
}
