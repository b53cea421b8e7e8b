//! Plays one candidate rule against one trace, at the engine's granularity.

use std::collections::BTreeSet;
use std::time::Duration;

use etg_hold::{OpenEnd, SpanFacts};

use super::facts::FailingTrace;
use super::release::{Arrivals, Release, Settings, release};
use crate::traces::ArrivedSpan;

/// From when the reach is counted.
#[derive(Clone, Copy, Debug)]
pub enum ReachFrom {
    /// The arrival of the first error.
    FirstError,
    /// The latest end of a span. The hosts' clocks say how much later that was than the end of the
    /// first error, and the result is kept between that error's arrival and the last arrival.
    LastEnd {
        /// How far the clocks of services are set ahead or behind, to see what that does.
        skew: Duration,
    },
    /// The last arrival of a span, as in [`etg_hold`].
    LastArrival,
}

/// A variant of [`etg_hold`]. Each field can take away or replace one part of it.
#[derive(Clone)]
pub struct Candidate {
    pub settings: Settings,
    /// The time between two cuts. The engine learns of spans, and releases traces, only at a cut.
    pub cut_interval: Duration,
    pub reach_from: ReachFrom,
    /// Which open ends hold a trace.
    pub heeds: fn(&OpenEnd) -> bool,
    /// Whether the engine would find the links that point into a trace from other traces.
    pub sees_links_from_other_traces: bool,
    /// How long after the last arrival a consumer is still awaited, if not until the hold expires.
    pub consumer_wait_max: Option<Duration>,
}

impl Candidate {
    /// The rule as it is.
    pub fn chosen(settings: Settings) -> Self {
        Self {
            settings,
            cut_interval: Duration::from_millis(400),
            reach_from: ReachFrom::LastArrival,
            heeds: |_| true,
            sees_links_from_other_traces: true,
            consumer_wait_max: None,
        }
    }

    /// Steps from cut to cut, beginning with the first that has an error, until the trace is released.
    pub fn play(&self, failing: &FailingTrace) -> Fate {
        let spans = &failing.trace.spans;
        let first_error = failing.trace.first_error().expect("the trace is a failing one");
        let (decoded_arrivals, facts) = failing.facts();
        let mut cut = self.next_cut(first_error.arrival);
        loop {
            let seen = spans.partition_point(|span| span.arrival <= cut);
            let arrivals = Arrivals {
                first_error: self.next_cut(first_error.arrival),
                last_span: self.start_of_reach(first_error, &spans[..seen]),
            };
            let facts = &facts[..decoded_arrivals.partition_point(|&arrival| arrival <= cut)];
            let open_ends = self.open_ends(failing, facts, seen, cut);
            let release = release(arrivals, &open_ends, &self.settings);
            if release.time() <= cut {
                return Fate {
                    wait: cut.checked_sub(failing.trace.last_arrival()),
                    hold_expired: matches!(release, Release::HoldExpired(_)),
                    open_ends,
                };
            }
            cut += self.cut_interval;
        }
    }

    fn open_ends(
        &self,
        failing: &FailingTrace,
        facts: &[SpanFacts],
        seen: usize,
        cut: Duration,
    ) -> Vec<OpenEnd> {
        let links = failing.links.iter().filter(|link| {
            link.arrival <= cut && (link.is_from_same_trace || self.sees_links_from_other_traces)
        });
        let linked: BTreeSet<_> = links.map(|link| link.target).collect();
        let quiet = cut - self.next_cut(failing.trace.spans[seen - 1].arrival);
        let awaits_consumers = self.consumer_wait_max.is_none_or(|wait_max| quiet < wait_max);
        let Settings { silent_peers, abandoned_call_duration_min: threshold, .. } = &self.settings;
        let mut open_ends =
            etg_hold::open_ends_with_threshold(facts, &linked, silent_peers, *threshold);
        open_ends.retain(|open_end| {
            (self.heeds)(open_end)
                && (awaits_consumers || !matches!(open_end, OpenEnd::Consumer { .. }))
        });
        open_ends
    }

    /// The first cut that includes what arrived at `arrival`.
    fn next_cut(&self, arrival: Duration) -> Duration {
        let nanoseconds = arrival.as_nanos().next_multiple_of(self.cut_interval.as_nanos());
        Duration::from_nanos(nanoseconds as u64)
    }

    fn start_of_reach(&self, first_error: &ArrivedSpan, seen: &[ArrivedSpan]) -> Duration {
        let last_arrival = self.next_cut(seen.last().expect("the error has been seen").arrival);
        match self.reach_from {
            ReachFrom::FirstError => self.next_cut(first_error.arrival),
            ReachFrom::LastArrival => last_arrival,
            ReachFrom::LastEnd { skew } => {
                let last_end = seen.iter().map(|span| skewed_end(span, skew)).max();
                let after_error = last_end.unwrap_or_default() - skewed_end(first_error, skew);
                last_arrival.min(self.next_cut(first_error.arrival) + after_error)
            }
        }
    }
}

/// What a rule made of one trace.
pub struct Fate {
    /// From the arrival of the last span to the release. There is none if the release came first,
    /// which means that the trace was partial.
    pub wait: Option<Duration>,
    pub hold_expired: bool,
    /// What was still awaited at the release.
    pub open_ends: Vec<OpenEnd>,
}

/// A span's end by a clock that is up to `skew` ahead or behind, by an amount fixed for each service.
/// All clocks are also ahead by `skew`, which changes no difference between them.
fn skewed_end(arrived: &ArrivedSpan, skew: Duration) -> Duration {
    let fraction = xxhash_rust::xxh3::xxh3_64(arrived.service.as_bytes()) as f64 / u64::MAX as f64;
    Duration::from_nanos(arrived.span.end_time_unix_nano) + skew.mul_f64(2.0 * fraction)
}

#[cfg(test)]
mod tests {
    use opentelemetry_proto::tonic::trace::v1::span::SpanKind;
    use opentelemetry_proto::tonic::trace::v1::status::StatusCode;
    use opentelemetry_proto::tonic::trace::v1::{Span, Status};

    use super::*;
    use crate::model::facts::failing_traces;
    use crate::traces::Trace;

    #[test]
    fn a_timeout_is_held_until_the_reach_after_the_cut_that_has_its_callee() {
        let call = Span {
            trace_id: vec![0xaa; 16],
            span_id: vec![1; 8],
            kind: SpanKind::Client.into(),
            end_time_unix_nano: 1_000_000_000,
            status: Some(Status { code: StatusCode::Error.into(), ..Status::default() }),
            ..Span::default()
        };
        let callee = Span {
            trace_id: vec![0xaa; 16],
            span_id: vec![2; 8],
            parent_span_id: vec![1; 8],
            kind: SpanKind::Server.into(),
            ..Span::default()
        };
        let play = |rule: &Candidate, callee_arrival_milliseconds| {
            let spans =
                [(4_000, &call), (callee_arrival_milliseconds, &callee)].map(|(at, span)| {
                    ArrivedSpan { arrival: Duration::from_millis(at), service: "shop", span }
                });
            let traces = [("aa".into(), Trace { spans: spans.into() })].into();
            let fate = rule.play(&failing_traces(&traces, None)[0]);
            (fate.wait.map(|wait| wait.as_millis()), fate.hold_expired)
        };
        let rule = Candidate::chosen(Settings::default());
        // The cut at 15.2 s has the callee, and the reach is 6 s.
        assert_eq!(play(&rule, 14_900), (Some(6_300), false));
        assert_eq!(play(&rule, 64_001), (None, true));
        assert_eq!(play(&Candidate { heeds: |_| false, ..rule }, 14_900), (None, false));
    }
}
