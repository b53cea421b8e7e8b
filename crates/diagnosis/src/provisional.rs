//! Keeps traces that lack spans from making an incident in a group to which they do not belong.
//!
//! A trace is grouped by the spans that it has. While the spans of `stock` are held up, each of its usual failures is grouped
//! under its caller, as `front -> stock: HTTP 500`. That group has never had a trace, so it seems to surge, although nothing
//! fails more often than before. The traces move to the group of `stock` once the spans have come.
//!
//! So a trace whose origin may still change is [`Provisional`], and is also counted apart. The *relatives* of a group are the
//! groups whose traces have its failure as a [further error](further_failures). A provisional trace counts towards an incident
//! only while its group and the relatives surge together. With 4 failures a second in `stock`, 4 provisional traces a second
//! are therefore no incident, and 40 are.
//!
//! Lists and plots show provisional traces like any others.

use std::ops::Range;

use etg_core::Tenant;
use etg_trace::{Trace, WholeSpans};

use crate::cause::{Cause, is_call};
use crate::{Bin, Course, Group, incidents};

/// Only so many error spans of a trace are looked at for its further failures.
const ERROR_SPANS_MAX: usize = 16;
/// The IDs of groups leave the bits from this one on free.
const FIRST_FREE_BIT: u32 = 56;

/// Why the origin of a trace may be in a span that it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Provisional {
    /// It is held, and its origin is a call that got a reply. The server span has ended, and is only on its way.
    AwaitsServerSpan = 1,
    /// It is held, and lacks a parent or the server span of a call that got no reply.
    Held,
    /// It was output with a mark, and lacks a parent or the server span of its origin.
    Marked,
}

impl Provisional {
    /// All kinds.
    pub const ALL: [Self; 3] = [Self::AwaitsServerSpan, Self::Held, Self::Marked];

    /// The kind of an error `trace` that is held or marked, if it has one.
    pub fn of(trace: &Trace, is_held: bool) -> Option<Self> {
        let (places, origin) = (trace.call_order(), trace.origin());
        let lacks_callee =
            is_call(origin) && places.iter().all(|it| it.parent != Some(trace.origin_index()));
        if !lacks_callee && places.iter().all(|it| !it.is_orphan) {
            return None;
        } else if !is_held {
            return Some(Self::Marked);
        }
        let ending = origin.ending();
        let has_status = ending.http_status().is_some_and(|it| it != 0) || ending.has_rpc_status();
        // Without its root, the trace may be held for that, and the peer may be one that sends no spans.
        let awaits_server_span = lacks_callee
            && has_status
            && !places[0].is_orphan
            && !ending.is_cancelled()
            && !Cause::of(origin).is_of_peer;
        Some(if awaits_server_span { Self::AwaitsServerSpan } else { Self::Held })
    }

    /// The ID under which the traces of this kind in `group` are counted apart. No group has it.
    pub fn id_in(self, group: i64) -> i64 {
        assert_eq!(group >> FIRST_FREE_BIT, 0, "{group} is not the ID of a group");
        group | (self as i64) << FIRST_FREE_BIT
    }
}

/// The IDs of the groups in which a `trace` of this `tenant` could be if some of its spans had not come.
pub fn further_failures(
    trace: &Trace,
    whole: &WholeSpans,
    tenant: &Tenant,
) -> impl Iterator<Item = i64> {
    let errors = trace.spans().iter().enumerate();
    let errors = errors.filter(|(index, span)| span.is_error && *index != trace.origin_index());
    errors.take(ERROR_SPANS_MAX).map(|(index, span)| {
        Group::of_span(whole(index).as_ref().unwrap_or(span), || None).in_tenant(tenant).id()
    })
}

/// Which of a group's provisional traces count towards its incidents.
#[derive(Clone, Debug)]
pub struct Credence {
    /// The seconds of the group's known incidents. All its traces count in them.
    known: Vec<Range<i64>>,
    /// The seconds in which the group and its relatives surge together. It is `None` if the group has no relatives.
    surging: Option<Vec<Range<i64>>>,
    /// Whether a relative has an incident. That explains the surge of the held traces too.
    has_surging_relative: bool,
}

impl Credence {
    /// For a group with these `bins` and `known` incidents. Each of its `relatives` is given by the same two. The bins have every
    /// failure in the `watched` seconds.
    pub fn new(
        (bins, known): (&[Bin], &[Course]),
        relatives: &[(&[Bin], &[Course])],
        watched: Range<i64>,
    ) -> Self {
        let surging = (!relatives.is_empty()).then(|| {
            let mut together =
                Vec::from_iter(relatives.iter().flat_map(|it| it.0).chain(bins).copied());
            // A stable sort merges the runs.
            together.sort_by_key(|it| it.start);
            together.dedup_by(|next, sum| {
                sum.traces += if next.start == sum.start { next.traces } else { 0 };
                next.start == sum.start
            });
            incidents(&together, watched).iter().map(|it| it.seconds()).collect()
        });
        let seconds = |course: &Course| {
            let Range { start, end } = course.incident().seconds();
            start..if course.is_settled() { end } else { i64::MAX }
        };
        Self {
            known: known.iter().map(seconds).collect(),
            surging,
            has_surging_relative: relatives.iter().flat_map(|it| it.1).any(|it| !it.is_settled()),
        }
    }

    fn counts(&self, kind: Provisional, bin: &Bin) -> bool {
        let is_within = |all: &[Range<i64>]| {
            all.iter().any(|seconds| seconds.start < bin.end() && bin.start < seconds.end)
        };
        let is_surging = || self.surging.as_deref().is_none_or(is_within);
        is_within(&self.known)
            || match kind {
                Provisional::AwaitsServerSpan => false,
                Provisional::Held => !self.has_surging_relative && is_surging(),
                Provisional::Marked => is_surging(),
            }
    }

    /// The group's `bins` without the traces that do not count. `apart` gives the bins of each kind, which have the same widths.
    pub fn apply<'a>(&self, bins: &[Bin], apart: impl Fn(Provisional) -> &'a [Bin]) -> Vec<Bin> {
        let mut bins = bins.to_vec();
        for kind in Provisional::ALL {
            for doubted in apart(kind).iter().filter(|it| !self.counts(kind, it)) {
                if let Ok(place) = bins.binary_search_by_key(&doubted.start, |it| it.start) {
                    bins[place].traces = bins[place].traces.saturating_sub(doubted.traces);
                }
            }
        }
        bins.retain(|it| it.traces > 0);
        bins
    }
}

#[cfg(test)]
mod tests {
    use etg_span::{Format, Rules};
    use etg_trace::Decoder;

    use super::*;

    fn bins(seconds: Range<i64>, traces: u64) -> Vec<Bin> {
        seconds.map(|start| Bin { start, seconds: 1, traces }).collect()
    }

    /// How many of a group's traces count, if it has `rate` of this `kind` a second after a relative has had 4 a second.
    fn counted(kind: Provisional, rate: u64, has_relative: bool) -> u64 {
        let (own, of_relative) = (bins(100..120, rate), bins(0..100, 4));
        let relatives = Vec::from_iter(has_relative.then_some((&of_relative[..], &[][..])));
        let credence = Credence::new((&own, &[]), &relatives, 0..120);
        let left = credence.apply(&own, |it| if it == kind { &own } else { &[] });
        left.iter().map(|it| it.traces).sum()
    }

    #[test]
    fn provisional_traces_count_only_if_they_are_more_than_their_relatives_explain() {
        let all = |rate, has_relative| Provisional::ALL.map(|it| counted(it, rate, has_relative));
        assert_eq!(all(4, true), [0, 0, 0]);
        assert_eq!(all(40, true), [0, 800, 800]);
        assert_eq!(all(4, false), [0, 80, 80]);
    }

    #[test]
    fn a_whole_trace_knows_the_group_that_it_has_without_its_server_span() {
        let decoder = Decoder::new(Format::Lines, Rules::new(&[]));
        for (ending, kind) in [
            ("http.status_code=500", Provisional::AwaitsServerSpan),
            ("rpc.grpc.status_code=13", Provisional::AwaitsServerSpan),
            ("http.status_code=503", Provisional::Held),
            ("error.message=Read timed out", Provisional::Held),
        ] {
            let call = format!(
                "a|2|2|1|5|front|GET|h|error=1&span.kind=client&server.address=10.0.0.7&{ending}"
            );
            let lines = ["a|1|1|0|9|front|GET /|h|error=1", &call, "a|3|3|2|3|stock|GET|h|error=1"];
            let [partial, whole] =
                [2, 3].map(|spans| decoder.trace(lines[..spans].iter().map(|it| it.as_bytes())));
            let (partial, whole) = (partial.unwrap(), whole.unwrap());
            assert_eq!([&partial, &whole].map(|it| Provisional::of(it, true)), [Some(kind), None]);
            assert!(
                further_failures(&whole, &|_| None, &Tenant::default())
                    .any(|it| it == Group::of(&partial).id()),
                "{ending}"
            );
        }
    }
}
