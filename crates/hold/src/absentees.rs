//! Names those from whom a trace has no span, for people.

use std::collections::{BTreeMap, BTreeSet};

use crate::behind::{COMPARED_MAX, is_within};
use crate::open_end::OpenEnd;
use crate::open_ends::unanswered_ends;
use crate::outline::{Outline, Service};
use crate::span::{SpanFacts, SpanId};

/// Someone who has sent no span, although the trace points to one. All names come from spans, and are untrusted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Absentee {
    /// The caller of the trace as a whole.
    Caller,
    /// The caller of this service, further down in the trace.
    CallerOf(Option<String>),
    /// Whoever has sent a message to this queue.
    ProducerOf(Option<String>),
    /// The peer of a call.
    Peer(Option<String>),
    /// One that seems to be a proxy, as a server span that lacks its parent began during the call.
    Proxy(Option<String>),
    /// The upstream of the proxy that has this service name.
    UpstreamOf(Option<String>),
    /// The consumers of this queue.
    ConsumerOf(Option<String>),
    /// A parent within this service.
    ParentIn(Option<String>),
}

/// Who would have to send a span for the trace to have no open end and no unanswered call, whatever was learned and whoever is
/// named as silent. `linked` is as for [`open_ends`](crate::open_ends()).
pub fn absentees(spans: &[SpanFacts], linked: &BTreeSet<SpanId>) -> BTreeSet<Absentee> {
    let ends = unanswered_ends(spans, linked);
    if ends.is_empty() {
        return BTreeSet::new();
    }
    let service = |span: &SpanFacts| Some(String::from_utf8_lossy(span.service.as_ref()?).into());
    let outline = |span: &SpanFacts| -> Outline {
        span.outline(Service::named(span.service.as_deref(), &[]), &[])
    };
    let children = BTreeMap::from_iter(spans.iter().filter_map(|it| Some((it.parent?, it))));
    let servers =
        BTreeMap::from_iter(spans.iter().filter(|it| it.is_entry()).map(|it| (it.id, it)));
    let calls =
        spans.iter().filter(|it| !children.contains_key(&it.id)).map(|it| (outline(it), it));
    let calls = calls.filter(|it| it.0.exit.is_some_and(|it| it.kind.is_call()));
    let calls =
        Vec::from_iter(calls.take(COMPARED_MAX).map(|it| (it.0, it.1.conventions.peer.name())));
    let first = spans.iter().min_by_key(|it| (it.parent.is_some(), it.start_nanos));
    let edge = first.filter(|it| it.parent.is_some()).map(|it| &it.service);
    let parent_of = |child: &SpanFacts| {
        if !child.is_entry() {
            return Absentee::ParentIn(service(child));
        } else if child.is_job() {
            return Absentee::ProducerOf(
                child.conventions.peer.queue_names().next().map(Into::into),
            );
        } else if edge == Some(&child.service) {
            return Absentee::Caller;
        }
        let orphan = outline(child);
        let mut peers = calls.iter().filter(|it| is_within(&orphan, &it.0)).map(|it| &it.1);
        match peers.next() {
            Some(peer) if peers.all(|it| it == peer) => Absentee::Proxy(peer.clone()),
            _ => Absentee::CallerOf(service(child)),
        }
    };
    let absentee = |end| match end {
        OpenEnd::Parent { parent } => parent_of(children[&parent]),
        OpenEnd::Callee { peer, .. } | OpenEnd::Attempt { peer, .. } => Absentee::Peer(peer),
        OpenEnd::Upstream { request } => Absentee::UpstreamOf(service(servers[&request])),
        OpenEnd::Consumer { peer, .. } => Absentee::ConsumerOf(peer),
        OpenEnd::FollowUp { .. } => unreachable!("only verdicts make a trace await a follow-up"),
    };
    let all = BTreeSet::from_iter(ends.into_iter().map(absentee));
    let is_named_twice = |it: &Absentee| matches!(it, Absentee::Peer(peer) if all.contains(&Absentee::Proxy(peer.clone())));
    all.iter().filter(|it| !is_named_twice(it)).cloned().collect()
}
