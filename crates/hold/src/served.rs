//! Finds the calls that need no more waiting: those with a server span, and those that were carried out by a nested
//! request, which is judged in their place. A client library's span is often the parent of the HTTP request that it
//! makes, and an application's request of that of its sidecar proxy. Other children, such as a span for the TCP
//! handshake, say nothing about the callee.
//!
//! A call that has timed out may have made several attempts, and only the last can still be running. So an attempt
//! that was over well before the timeout does not serve it:
//!
//! ```text
//! call       |--------------------------| timed out
//! attempt 1  |--|                           refused
//! attempt 2        |-----------------------------------|   has not come yet, and is awaited
//! ```
//!
//! Many libraries and proxies have no span for each attempt. So the same goes for a server span directly beneath the call:
//! see [`Outline::may_be_last_attempt_of`].

use std::collections::BTreeSet;

use etg_core::{Verdict, Verdicts};

use crate::outline::{ExitKind, Outline, Sorted};
use crate::span::SpanId;

/// A call ends within this time of its last attempt, or within a tenth of its own length.
const UNWINDING_NANOS: u64 = 10_000_000;
/// A success that took less than a call's attempts divided by this is too quick to have missed the timeout of one attempt.
pub(crate) const QUICK_DIVISOR: u64 = 10;

impl Outline {
    /// If it [has timed out](Self::has_timed_out), until when its last attempt has lasted at least, on its own clock.
    pub(crate) fn attempted_until(&self) -> Option<u64> {
        let unwinding = UNWINDING_NANOS.max(self.nanos() / 10);
        self.has_timed_out.then(|| self.times.1.saturating_sub(unwinding))
    }

    /// Whether this entry span can be that of the last attempt of `call`. If that has timed out, it takes one of three signs:
    ///
    /// - It lasted about as long as the call, whatever the two clocks show.
    /// - It ended no sooner than the call, as after an earlier attempt or a wait in a queue. A clock that is ahead feigns
    ///   that, so it does not count for a short span that invites a retry.
    /// - It succeeded at once, so the caller had no reason to try again, and has lost its time elsewhere.
    pub(crate) fn may_be_last_attempt_of(&self, call: &Outline) -> bool {
        let Some(until) = call.attempted_until() else { return true };
        let attempted_nanos = until.saturating_sub(call.times.0);
        let was_turned_away = self.invites_retry && self.nanos() < call.nanos() / 2;
        // A proxy may have asked another service first, as to authorize the request.
        let is_quick = !call.is_server && self.nanos() < attempted_nanos / QUICK_DIVISOR;
        self.nanos() >= attempted_nanos
            || self.times.1 >= until && !was_turned_away
            || self.has_succeeded && is_quick
    }

    /// Whether it went on after an `attempt` that took so many `nanos`. That of another service has another clock.
    ///
    /// gRPC cancels a running attempt at the deadline. The span of that ends with the call's and comes within the reach, so
    /// no further one is awaited.
    fn has_outlasted(&self, attempt: &Outline, nanos: u64) -> bool {
        let cancels_attempts =
            self.grpc_service.is_some() && self.grpc_service == attempt.grpc_service;
        self.service == attempt.service
            && !cancels_attempts
            && self.attempted_until().is_some_and(|it| attempt.times.0.saturating_add(nanos) < it)
    }
}

pub(crate) fn served_calls(spans: &Sorted, verdicts: &Verdicts) -> BTreeSet<SpanId> {
    let mut served = BTreeSet::new();
    for span in spans.iter() {
        let parent = spans.parent_of(span);
        if span.entry.is_some() {
            let may_be_last = parent.is_none_or(|call| span.may_be_last_attempt_of(call));
            served.extend(span.parent.filter(|_| may_be_last));
            // A request's span may end with the headers, while its server span lasts until the body is sent.
            let request = parent.filter(|it| carries_out(it, span.nanos(), spans, verdicts));
            served.extend(request.and_then(|it| it.parent));
        } else if carries_out(span, span.nanos(), spans, verdicts) {
            served.extend(span.parent);
        }
        // In Zipkin's model, a server span has the ID of its client span.
        served.extend(span.is_server.then_some(span.id));
    }
    served
}

/// Whether `span` is a request that is judged in the place of its parent, if it took so many `nanos`.
fn carries_out(span: &Outline, nanos: u64, spans: &Sorted, verdicts: &Verdicts) -> bool {
    let is_in_place_of = |call: &Outline| {
        let is_of_running_callee = span.is_finished_request()
            && call.service != span.service
            && call.exit.is_some_and(|it| it.kind == ExitKind::Abandoned);
        // A further attempt would get no server span either.
        let has_silent_peer = || {
            span.exit.is_some_and(|it| {
                it.has_silent_peer || it.verdict(verdicts) == Some(Verdict::Excused)
            })
        };
        !is_of_running_callee && (!call.has_outlasted(span, nanos) || has_silent_peer())
    };
    span.is_request && spans.parent_of(span).is_none_or(is_in_place_of)
}
