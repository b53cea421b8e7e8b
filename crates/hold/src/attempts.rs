//! Decides whether the server spans of a call that has timed out include that of its last attempt.
//!
//! Many libraries and proxies retry within one span, and only the last attempt can still be running. So an attempt that was over
//! well before the timeout does not end the wait:
//!
//! ```text
//! call       |--------------------------| timed out
//! attempt 1  |--|                           failed
//! attempt 2        |-----------------------------------|   has not come yet, and is awaited
//! ```
//!
//! This is the only judge of that, however the attempts are tied to their call: as its children, by sharing its ID as in
//! Zipkin, beneath a proxy's server span, or behind a proxy that sends no span.

use crate::outline::Outline;
use crate::span::Reply;

/// A call ends within this time of its last attempt, or within a tenth of its own length.
const UNWINDING_NANOS: u64 = 10_000_000;
/// A success that took less than a call's attempts divided by this is too quick to have missed the timeout of one attempt.
const QUICK_DIVISOR: u64 = 10;

impl Outline {
    /// If it [has timed out](Self::has_timed_out), until when its last attempt has lasted at least, on its own clock.
    pub(crate) fn attempted_until(&self) -> Option<u64> {
        let unwinding = UNWINDING_NANOS.max(self.nanos() / 10);
        self.has_timed_out.then(|| self.times.1.saturating_sub(unwinding))
    }
}

/// What the server spans of one call add up to, in any order.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Attempts {
    has_last: bool,
    /// The start of the first, and the end of the last short failure that seems to have ended with the call or later.
    first_start: Option<u64>,
    failed_until: Option<u64>,
}

impl Attempts {
    /// Takes in an `attempt` of `call`. If that has timed out, it is the last by one of three signs:
    ///
    /// - It lasted about as long as the call, whatever the two clocks show.
    /// - It ended no sooner than the call, as after an earlier attempt or a wait in a queue. A clock that is ahead feigns
    ///   that. So a short failure, which invites a retry, counts only if it ended a call's length after the first attempt began.
    /// - It succeeded at once, so the caller had no reason to try again, and has lost its time elsewhere.
    pub fn add(&mut self, call: &Outline, attempt: &Outline) {
        self.first_start = self.first_start.into_iter().chain([attempt.times.0]).min();
        let Some(until) = call.attempted_until() else { return self.has_last = true };
        let attempted_nanos = until.saturating_sub(call.times.0);
        let is_short_failure =
            attempt.reply == Reply::Failure && attempt.nanos() < call.nanos() / 2;
        let ends_with_call = attempt.times.1 >= until;
        // A proxy may have asked another service first, as to authorize the request, unless it has begun to pass a reply on.
        let is_quick_success = attempt.reply == Reply::Success
            && attempt.nanos() < attempted_nanos / QUICK_DIVISOR
            && (!call.is_server || call.has_good_status);
        self.has_last |= attempt.nanos() >= attempted_nanos
            || ends_with_call && !is_short_failure
            || is_quick_success;
        self.failed_until = self.failed_until.max(ends_with_call.then_some(attempt.times.1));
    }

    /// Whether there are any.
    pub fn exist(&self) -> bool {
        self.first_start.is_some()
    }

    /// Whether no further server span of `call` is to come.
    pub fn include_last(&self, call: &Outline) -> bool {
        let attempted_nanos = call.attempted_until().unwrap_or(0).saturating_sub(call.times.0);
        let times = self.first_start.zip(self.failed_until);
        self.has_last || times.is_some_and(|(start, end)| end - start >= attempted_nanos)
    }
}
