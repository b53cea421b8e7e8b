//! Decides whether a server span lacks its parent for good, because it lies behind a peer that sends no spans.
//!
//! Such a peer may be a proxy, which passes the trace on under a span ID of its own. Only times connect the call to it
//! with the server span [behind it](crate::behind). So that span's parent is excused only if no other call explains it:
//!
//! ```text
//! shop    |------------ call to bank, which is silent ------------|
//! shop        |------ call to cart ------|                            its server span has not come
//! stock            |-- server span --|                                its parent may be cart's, and is awaited
//! ```
//!
//! If cart's server span has come, only its client span may be missing. Nothing in the trace tells that from a proxy at the bank, so
//! the trace is marked, unless the bank is known as a proxy and the endpoint in stock is not known to have parents.

use std::collections::BTreeSet;

use etg_core::{Verdict, Verdicts};

use crate::behind::{is_within, may_be_proxied};
use crate::outline::{Outline, Sorted};
use crate::span::SpanId;

/// The calls of a trace that have no server span, by what is known of their peers.
pub(crate) struct UnservedCalls<'a> {
    excused: Calls<'a>,
    doubtful: Calls<'a>,
    /// Those whose peer may yet send its spans.
    others: Calls<'a>,
    /// Those of the excused ones whose peer is known as a proxy.
    to_proxies: Calls<'a>,
    /// The calls that do have a server span, and beneath which there is no excused call.
    served_beside: Calls<'a>,
}

impl<'a> UnservedCalls<'a> {
    pub fn of(spans: &'a Sorted, served: &BTreeSet<SpanId>, verdicts: &Verdicts) -> Self {
        let [mut excused, mut doubtful, mut others, mut to_proxies, mut served_beside] =
            <[Vec<_>; 5]>::default();
        let has_orphan = spans
            .iter()
            .any(|it| it.is_server && it.parent.is_some() && spans.parent_of(it).is_none());
        for call in spans.iter().take_while(|_| has_orphan) {
            let exit = call.exit.filter(|it| it.kind.is_call() && may_be_proxied(call, spans));
            let Some(exit) = exit else { continue };
            match exit.has_silent_peer.then_some(Verdict::Excused).or(verdicts.of(exit.signature)) {
                _ if served.contains(&call.id) => served_beside.push(call),
                Some(Verdict::Excused) => {
                    excused.push(call);
                    to_proxies.extend(verdicts.is_proxy(exit.signature).then_some(call));
                }
                Some(verdict) if verdict.is_doubtful() => doubtful.push(call),
                _ => others.extend((call.is_request || exit.is_named).then_some(call)),
            }
        }
        let mut above_excused = BTreeSet::new();
        for &call in &excused {
            let ancestors = std::iter::successors(Some(call), |it| spans.parent_of(it));
            ancestors.take_while(|it| above_excused.insert(**it)).for_each(drop);
        }
        let above_excused = BTreeSet::from_iter(above_excused.into_iter().map(|it| it.id));
        served_beside.retain(|it| !above_excused.contains(&it.id));
        let [excused, doubtful, others, to_proxies, served_beside] =
            [excused, doubtful, others, to_proxies, served_beside].map(Calls::new);
        Self { excused, doubtful, others, to_proxies, served_beside }
    }

    /// Set if the missing parent of `orphan` is excused, and then whether that is doubtful. `verdict` is that on its endpoint.
    pub fn excuse(&self, orphan: &Outline, verdict: Option<Verdict>) -> Option<bool> {
        let [is_excused, is_doubtful] = [&self.excused, &self.doubtful].map(|it| it.cover(orphan));
        let has_had_parent = verdict.is_some_and(|it| !it.excuses());
        let has_other_reading =
            self.served_beside.cover(orphan) && (has_had_parent || !self.to_proxies.cover(orphan));
        ((is_excused || is_doubtful) && !self.others.cover(orphan))
            .then_some(is_doubtful || has_other_reading)
    }
}

/// The starts of some calls, in order. Each has the call that ends last of those that have begun by then, and the one
/// that does so among all other services.
struct Calls<'a>(Vec<(u64, [Option<&'a Outline>; 2])>);

impl<'a> Calls<'a> {
    fn new(mut calls: Vec<&'a Outline>) -> Self {
        calls.sort_by_key(|it| it.times.0);
        let mut last: [Option<&Outline>; 2] = [None; 2];
        let add = |call: &'a Outline| {
            let mut all = [last[0], last[1], Some(call)];
            all.sort_by_key(|it| std::cmp::Reverse(it.map(|it| it.times.1)));
            let service = all[0].map(|it| it.service);
            last = [all[0], all.into_iter().flatten().find(|it| Some(it.service) != service)];
            (call.times.0, last)
        };
        Self(calls.into_iter().map(add).collect())
    }

    /// Whether `span` [is within](is_within) any of them.
    fn cover(&self, span: &Outline) -> bool {
        let begun = &self.0[..self.0.partition_point(|it| it.0 <= span.times.0)];
        begun.last().is_some_and(|it| it.1.iter().flatten().any(|call| is_within(span, call)))
    }
}
