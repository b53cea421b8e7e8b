//! Judges the server span of a proxy that has stopped waiting for its upstream.
//!
//! nginx has one span for a request, and so has Envoy by default. That is a server span, and the upstream's server span
//! is its child. So if it reports a timeout, it is an abandoned call as well. But an application's server span can have
//! the status 504 too, and other proxies have a client span for the upstream. Then those calls are judged in its place.

use std::collections::{BTreeMap, BTreeSet};

use etg_core::Signature;

use crate::attempts::Attempts;
use crate::outline::{CallEnd, ExitKind, Outline, Sorted};
use crate::span::SpanId;

/// Middleware puts fewer spans than this between a server span and a call.
const DEPTH_MAX: usize = 32;

/// Takes the exit from each server span that has given up if a call is judged in its place, and returns the
/// spans of the upstreams of the others.
pub(crate) fn settle(spans: &mut Sorted) -> BTreeMap<SpanId, Attempts> {
    let (mut answered, mut delegated, mut abandoned) =
        <(BTreeMap<_, Attempts>, BTreeSet<_>, BTreeSet<_>)>::default();
    if !spans.iter().any(Outline::has_given_up) {
        return answered;
    }
    for span in spans.iter().filter(|it| !it.is_local()) {
        let ancestors = std::iter::successors(spans.parent_of(span), |it| spans.parent_of(it));
        let nearest = ancestors.take(DEPTH_MAX).find(|it| !it.is_local());
        let Some(server) = nearest.filter(|it| it.has_given_up()) else { continue };
        let is_proxy = server.exit.is_some_and(|it| it.kind == ExitKind::ProxyGaveUp);
        // Kong's span for the last try has no status, which is on the server span alone.
        let is_cause = span.call == Some(CallEnd::Untold) && span.nanos() >= server.nanos() / 2;
        abandoned.extend(is_cause.then_some(span.id));
        // A proxy may have made other calls first, as to authorize the request.
        let is_in_place = is_cause || !is_proxy || span.call.is_some_and(CallEnd::is_failure);
        match span.entry {
            Some(_) if span.service != server.service => {
                answered.entry(server.id).or_default().add(server, span)
            }
            Some(_) => _ = delegated.insert(server.id),
            None => delegated.extend(is_in_place.then_some(server.id)),
        }
    }
    for span in spans.iter_mut() {
        if span.has_given_up() && delegated.contains(&span.id) {
            span.exit = None;
        }
        let is_cause = span.call == Some(CallEnd::Untold) && abandoned.contains(&span.id);
        span.exit.iter_mut().filter(|_| is_cause).for_each(|it| it.kind = ExitKind::Abandoned);
    }
    answered
}

/// The signature of a proxy's upstream, if `span` is that upstream's server span. Requests that succeed thus show that
/// the upstream sends spans.
pub(crate) fn answered_by(span: &Outline, parent: &Outline, spans: &Sorted) -> Option<Signature> {
    let is_forwarded = span.is_server && parent.is_server && span.service != parent.service;
    // In Zipkin's model, a server span also has the parent of its client span.
    (is_forwarded && !spans.is_shared(span)).then(|| parent.upstream())?
}
