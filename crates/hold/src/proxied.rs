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

use std::collections::BTreeSet;

use etg_core::{Verdict, Verdicts};

use crate::behind::is_within;
use crate::outline::{Outline, Sorted};
use crate::span::SpanId;

/// The calls of a trace that have no server span, by what is known of their peers.
pub(crate) struct UnservedCalls<'a> {
    excused: Calls<'a>,
    doubtful: Calls<'a>,
    /// Those whose peer may yet send its spans.
    others: Calls<'a>,
}

impl<'a> UnservedCalls<'a> {
    pub fn of(spans: &'a Sorted, served: &BTreeSet<SpanId>, verdicts: &Verdicts) -> Self {
        let [mut excused, mut doubtful, mut others] = <[Vec<_>; 3]>::default();
        for call in spans.iter() {
            let exit = call.exit.filter(|it| it.kind.is_call() && !served.contains(&call.id));
            let Some(exit) = exit else { continue };
            let learned = exit.signature.and_then(|it| verdicts.of(it));
            match exit.has_silent_peer.then_some(Verdict::Excused).or(learned) {
                Some(Verdict::Excused) => excused.push(call),
                Some(verdict) if verdict.is_doubtful() => doubtful.push(call),
                // A client span that is no request and names no peer is rather a step of one, such as a handshake.
                _ => others.extend((call.is_request || exit.signature.is_some()).then_some(call)),
            }
        }
        let [excused, doubtful, others] = [excused, doubtful, others].map(Calls::new);
        Self { excused, doubtful, others }
    }

    /// Set if the missing parent of `orphan` is excused, and then whether that is doubtful.
    pub fn excuse(&self, orphan: &Outline) -> Option<bool> {
        let [is_excused, is_doubtful] = [&self.excused, &self.doubtful].map(|it| it.cover(orphan));
        ((is_excused || is_doubtful) && !self.others.cover(orphan)).then_some(is_doubtful)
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
