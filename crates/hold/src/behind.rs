//! Finds the server spans that lie behind a proxy which sends no span.
//!
//! Such a proxy passes the trace on under a span ID of its own. So the call to it has no server span, and the server
//! span behind it is an *orphan*: it names a parent that never comes. No ID connects the two, and only their times do.
//!
//! ```text
//! shop    |---------- call to gateway:80 ----------|     no span names it as its parent
//! stock      |------- server span ---------------------------|     its parent is missing
//! ```
//!
//! If the hosts' clocks disagree, or calls to several peers overlap, an orphan is only [possibly](Sighting::Possible)
//! behind a call.

use std::collections::{BTreeMap, BTreeSet};

use etg_core::{Sighting, Signature, Verdict, Verdicts};

use crate::attempts::Attempts;
use crate::outline::{ExitKind, Outline, Sorted};
use crate::span::SpanId;

/// No more calls, and no more orphans, are paired with each other. Beyond that, an abandoned call to a proxy stays open.
pub(crate) const COMPARED_MAX: usize = 256;
/// The search for the topmost ancestor of a call ends here, as parents may form a cycle.
const DEPTH_MAX: usize = 256;
/// A server span may end a little after its caller has the reply.
const OVERHANG_NANOS: u64 = 10_000_000;

/// The calls of a trace that have no server span, and the orphans that may be behind them.
pub(crate) struct Unpaired<'a> {
    /// Those that got a reply come first, and each kind in the order of their ends.
    calls: Vec<Call<'a>>,
    /// In the order of their starts.
    orphans: Vec<Orphan<'a>>,
    /// There are more calls than these.
    has_overflowed: bool,
}

/// The first server span that names a missing parent, which stands for all that do.
#[derive(Clone, derive_more::Deref)]
struct Orphan<'a> {
    #[deref]
    first: &'a Outline,
    /// A proxy may give each attempt of a call the same parent.
    attempts: Vec<&'a Outline>,
}

impl Orphan<'_> {
    fn includes_last_attempt_of(&self, call: &Outline) -> bool {
        let mut attempts = Attempts::default();
        self.attempts.iter().for_each(|it| attempts.add(call, it));
        attempts.include_last(call)
    }
}

struct Call<'a> {
    span: &'a Outline,
    peer: Signature,
    is_abandoned: bool,
    /// Its topmost ancestor, which cannot be behind it.
    top: SpanId,
}

/// Whether `span` is a server span that began during another service's `call`.
pub(crate) fn is_within(span: &Outline, call: &Outline) -> bool {
    span.is_server
        && span.service != call.service
        && (call.times.0..=call.times.1).contains(&span.times.0)
}

/// Whether a proxy can have passed `call` on. A client span beneath another that is no request and names no peer is rather a step
/// of that, such as a handshake.
pub(crate) fn may_be_proxied(call: &Outline, spans: &Sorted) -> bool {
    let is_named = call.exit.is_some_and(|it| it.is_named);
    call.is_plain_call
        && (call.is_request || is_named || !spans.parent_of(call).is_some_and(|it| it.is_client))
}

impl Call<'_> {
    /// Whether `orphan` can be behind it, whatever their clocks show.
    fn may_lead_to(&self, orphan: &Outline) -> bool {
        let longest = self.span.nanos().saturating_mul(2).saturating_add(OVERHANG_NANOS);
        orphan.id != self.top && (self.is_abandoned || orphan.nanos() <= longest)
    }

    fn seems_to_lead_to(&self, orphan: &Outline) -> bool {
        self.may_lead_to(orphan) && is_within(orphan, self.span)
    }
}

impl<'a> Unpaired<'a> {
    pub fn of(spans: &'a Sorted, served: &BTreeSet<SpanId>) -> Self {
        let call = |span: &'a Outline| {
            let exit = span.exit.filter(|it| it.kind.is_call() && !served.contains(&span.id))?;
            let is_abandoned = exit.kind == ExitKind::Abandoned;
            may_be_proxied(span, spans).then_some(Call {
                span,
                peer: exit.signature,
                is_abandoned,
                top: span.id,
            })
        };
        let mut calls = Vec::from_iter(spans.iter().filter_map(call).take(COMPARED_MAX + 1));
        let has_overflowed = calls.len() > COMPARED_MAX;
        let orphans = if calls.is_empty() { Vec::new() } else { inner_orphans(spans) };
        for call in calls.iter_mut().filter(|_| !orphans.is_empty()) {
            let ancestors = std::iter::successors(Some(call.span), |it| spans.parent_of(it));
            call.top = ancestors.take(DEPTH_MAX).last().map_or(call.top, |it| it.id);
        }
        calls.sort_by_key(|it| (it.is_abandoned, it.span.times.1));
        Self { calls, orphans, has_overflowed }
    }

    /// What the trace shows of a span behind each peer that it has called, by the signature [of that](Signature::behind).
    pub fn sightings(&self, verdicts: &Verdicts) -> BTreeMap<Signature, Sighting> {
        let mut sightings =
            BTreeMap::from_iter(self.calls.iter().map(|it| (it.peer.behind(), Sighting::None)));
        for orphan in &self.orphans {
            let peers = |leads_to: fn(&Call<'a>, &Outline) -> bool| {
                let calls = self.calls.iter().filter(|call| leads_to(call, orphan));
                BTreeSet::from_iter(calls.map(|it| it.peer.behind()))
            };
            // If its endpoint usually has a parent, this one may just have been dropped by an exporter.
            let is_odd = orphan.entry.and_then(|it| it.verdict(verdicts)) == Some(Verdict::Usual);
            let (peers, sighting) = match peers(Call::seems_to_lead_to) {
                none if none.is_empty() => (peers(Call::may_lead_to), Sighting::Possible),
                one if one.len() == 1 && !is_odd => (one, Sighting::Sure),
                several => (several, Sighting::Possible),
            };
            for peer in peers {
                sightings.entry(peer).and_modify(|it| *it = sighting.max(*it));
            }
        }
        sightings
    }

    /// The abandoned calls to known proxies that have a span behind them. An orphan counts for one call only, and calls
    /// that got their reply choose first. So the span behind one of those does not stand in for that of a call beside it.
    pub fn answered(&self, verdicts: &Verdicts) -> BTreeSet<SpanId> {
        let to_proxies = self.calls.iter().filter(|it| verdicts.is_proxy(it.peer));
        let mut calls = Vec::from_iter(to_proxies.filter(|_| !self.has_overflowed));
        let (mut orphans, mut answered) = (self.orphans.clone(), BTreeSet::new());
        // An orphan that began during calls to other peers alone is rather behind those.
        orphans.retain(|orphan| {
            calls.iter().any(|it| it.seems_to_lead_to(orphan))
                || !self.calls.iter().any(|it| it.seems_to_lead_to(orphan))
        });
        for leads_to in [Call::seems_to_lead_to, Call::may_lead_to] {
            calls.retain(|call| {
                let answers =
                    |it: &Orphan| leads_to(call, it) && it.includes_last_attempt_of(call.span);
                let Some(place) = orphans.iter().position(answers) else {
                    return true;
                };
                orphans.remove(place);
                answered.insert(call.span.id);
                false
            });
        }
        answered
    }

    /// One abandoned call to each peer.
    pub fn abandoned(&self) -> BTreeMap<Signature, SpanId> {
        self.calls.iter().filter(|it| it.is_abandoned).map(|it| (it.peer, it.span.id)).collect()
    }
}

/// The orphans, without those at which the trace came in from outside. If it has no root, those are the ones in the
/// service where it begins: a browser may call that several times in one trace.
fn inner_orphans(spans: &Sorted) -> Vec<Orphan<'_>> {
    let tops = Vec::from_iter(spans.iter().filter(|it| spans.parent_of(it).is_none()));
    let first = tops.iter().min_by_key(|it| (it.parent.is_some(), it.times.0));
    let edge = first.filter(|it| it.parent.is_some()).map(|it| it.service);
    let mut orphans = tops;
    orphans.retain(|it| it.is_server && it.parent.is_some() && Some(it.service) != edge);
    orphans.sort_by_key(|it| (it.parent, it.times.0));
    let siblings = orphans.chunk_by(|a, b| a.parent == b.parent);
    let mut orphans =
        Vec::from_iter(siblings.map(|it| Orphan { first: it[0], attempts: it.to_vec() }));
    orphans.sort_by_key(|it| it.times.0);
    orphans.truncate(COMPARED_MAX);
    orphans
}
