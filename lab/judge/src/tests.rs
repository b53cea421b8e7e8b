//! Each letter is a span. Trace 1 has failed, and was sent as `abc`.

use super::Flaw::*;
use super::*;

type Texts = &'static [&'static str];

fn list(spans: &str) -> Vec<u8> {
    spans.into()
}

fn digest(spans: &str) -> Digest {
    let mut digest = Digest::default();
    spans.bytes().for_each(|span| digest.add(Digest::of_span(0, u64::from(span).pow(3))));
    digest
}

fn judged<S: Spans>(
    spans: fn(&str) -> S,
    promise: Promise,
    traces: Texts,
    late_records: Texts,
) -> (Vec<Flaw>, Outcome) {
    let mut judge = Judge::default();
    traces.iter().for_each(|trace| judge.take_trace(1, spans(trace)));
    late_records.iter().for_each(|record| judge.take_late_record(1, spans(record)));
    let outcome = judge.compare(1, &spans("abc"), promise);
    (judge.finish().into_keys().collect(), outcome)
}

fn each_promise_is_held<S: Spans>(spans: fn(&str) -> S) {
    let promises = [Promise::Whole, Promise::WithLateRecords, Promise::AtLeastOnce];
    let cases: &[(Texts, Texts, [&[Flaw]; 3])] = &[
        (&["cab"], &[], [&[], &[], &[]]),
        (&[], &[], [&[Missing], &[Missing], &[Missing]]),
        (&[], &["abc"], [&[Missing, Late], &[Missing], &[Missing]]),
        (&["abc", "abc"], &[], [&[Repeated], &[Repeated], &[]]),
        (&["ab", "c"], &[], [&[Repeated, Partial], &[Repeated, Partial], &[]]),
        (&["ab"], &[], [&[Partial], &[Partial], &[]]),
        (&["abx"], &["c"], [&[Altered, Late], &[Altered], &[]]),
        (&["abcc"], &[], [&[Altered], &[Altered], &[]]),
        (&["abc"], &["c"], [&[Altered, Late], &[Altered], &[]]),
        (&["a"], &["b", "c"], [&[Late], &[], &[]]),
        (&["a"], &["b"], [&[Partial, Late], &[Partial], &[]]),
    ];
    for &(traces, late, flaws) in cases {
        let found = promises.map(|promise| judged(spans, promise, traces, late).0);
        assert_eq!(found, flaws, "{traces:?} and {late:?}");
    }
}

#[test]
fn each_planted_flaw_is_named_in_digests_and_in_lists() {
    each_promise_is_held(digest);
    each_promise_is_held(list);
}

#[test]
fn a_doubled_span_does_not_hide_a_lost_one() {
    assert_eq!(judged(digest, Promise::Whole, &["abb"], &[]).0, [Altered]);
    assert_eq!(judged(list, Promise::Whole, &["abb"], &[]).0, [Partial, Altered]);
}

#[test]
fn a_span_is_lost_only_if_it_never_came_out() {
    let outcome = |traces, late| {
        let (_, outcome) = judged(list, Promise::AtLeastOnce, traces, late);
        (outcome.place, outcome.was_whole, outcome.lost_spans)
    };
    assert_eq!(outcome(&["abc"], &[]), (Some(0), true, 0));
    assert_eq!(outcome(&["a", "b"], &["c"]), (Some(0), false, 0));
    assert_eq!(outcome(&["a", "a"], &[]), (Some(0), false, 2));
    assert_eq!(outcome(&[], &[]), (None, false, 3));
}

#[test]
fn nothing_may_come_out_of_a_trace_that_has_not_failed() {
    let mut judge = Judge::default();
    judge.take_trace(2, list("a"));
    judge.take_late_record(3, list("a"));
    judge.take_mark(4);
    assert_eq!(judge.finish(), Flaws::from([(Unexpected, [2, 3].into()), (Marked, [4].into())]));
}
