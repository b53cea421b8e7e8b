//! Finds the calls that need no more waiting: those with the server span of their [last attempt](crate::attempts), and those that
//! were carried out by a nested request, which is judged in their place. A client library's span is often the parent of the
//! HTTP request that it makes, and an application's request of that of its sidecar proxy. Other children, such as a span for the
//! TCP handshake, say nothing about the callee.

use std::collections::{BTreeMap, BTreeSet};

use etg_core::{Verdict, Verdicts};

use crate::attempts::Attempts;
use crate::outline::{ExitKind, Outline, Sorted};
use crate::span::SpanId;

/// What has become of the calls of a trace.
#[derive(Default)]
pub(crate) struct Served {
    /// Those that need no more waiting.
    pub calls: BTreeSet<SpanId>,
    /// Those of them that a request of the same service has carried out. They show nothing about their peer.
    pub wrappers: BTreeSet<SpanId>,
    /// Those that have a server span, if only of an earlier attempt.
    pub attempted: BTreeSet<SpanId>,
}

impl Served {
    pub fn of(spans: &Sorted, verdicts: &Verdicts) -> Self {
        let (mut served, mut attempts) = (Self::default(), BTreeMap::<_, (_, Attempts)>::new());
        for span in spans.iter() {
            if span.entry.is_none() {
                served.add_request(span, span.nanos(), spans, verdicts);
                continue;
            }
            // In Zipkin's model, a server span has the ID and the parent of its client span.
            let sharing = span.is_server.then(|| spans.call_by_id(span.id)).flatten();
            let Some(call) = sharing.or_else(|| spans.call_by_id(span.parent?)) else { continue };
            attempts.entry(call.id).or_insert((call, Attempts::default())).1.add(call, span);
            // A request's span may end with the headers, while its server span lasts until the body is sent.
            served.add_request(call, span.nanos(), spans, verdicts);
        }
        for (id, (call, attempts)) in attempts {
            served.wrappers.remove(&id);
            served.attempted.insert(id);
            served.calls.extend(attempts.include_last(call).then_some(id));
        }
        served
    }

    /// Whether the call with this `id` has a server span or a nested request. In Zipkin's model, neither need be its child.
    pub fn has_span_of_callee(&self, id: SpanId) -> bool {
        self.calls.contains(&id) || self.attempted.contains(&id)
    }

    /// Notes the call that `request` has carried out, if that took so many `nanos`.
    fn add_request(&mut self, request: &Outline, nanos: u64, spans: &Sorted, verdicts: &Verdicts) {
        let call =
            request.parent.filter(|_| request.is_request).and_then(|it| spans.call_by_id(it));
        if let Some(call) = call.filter(|it| request.carries_out(it, nanos, verdicts)) {
            self.calls.insert(call.id);
            self.wrappers.extend((call.service == request.service).then_some(call.id));
        }
    }
}

impl Outline {
    /// Whether this child of `call` is a request that is judged in its place, if it took so many `nanos`.
    pub(crate) fn carries_out(&self, call: &Outline, nanos: u64, verdicts: &Verdicts) -> bool {
        let is_of_running_callee = self.is_finished_request()
            && call.service != self.service
            && call.exit.is_some_and(|it| it.kind == ExitKind::Abandoned);
        // A further attempt would get no server span either.
        let has_silent_peer = || {
            self.exit.is_some_and(|it| {
                it.has_silent_peer || it.verdict(verdicts) == Some(Verdict::Excused)
            })
        };
        self.is_request
            && !is_of_running_callee
            && (!call.has_outlasted(self, nanos) || has_silent_peer())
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
