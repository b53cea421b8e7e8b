//! Spans that come long after their trace seemed to be over.

use etg_sim::Role::{Call, Internal, Server};
use etg_sim::{Script, SdkSpan, error, span};

use crate::hold::{busy, failed_root, store, timeout, with_short_retention};

/// Other traces keep coming, as they do in a shop.
fn short_lookback(trace: &[SdkSpan]) -> Script {
    busy(store().lookback_seconds(10.0).sdk_trace(trace), 50)
}

/// A sender's queue, or a receiver that was paused, delivers the request once more.
#[test]
fn a_copy_after_the_lookback_does_not_output_its_trace_again() {
    let counts = short_lookback(&[failed_root(1.0).enters(1, 40.0)]).check().counts;
    assert!(counts.traces == 50, "a trace was output twice: {counts:?}");
    assert_eq!(counts.late_spans, 0);
}

#[test]
fn a_further_error_after_the_lookback_is_a_late_record() {
    let retry = SdkSpan::new(Call).child_of(0).failed().enters(1, 40.0);
    let counts = short_lookback(&[failed_root(1.0), retry]).check().counts;
    assert!(counts.traces == 50, "a trace was output twice: {counts:?}");
    assert_eq!(counts.late_spans, 1);
}

fn work() -> SdkSpan {
    SdkSpan::new(Internal).child_of(0)
}

fn retry(at: f64) -> SdkSpan {
    SdkSpan::new(Call).child_of(0).failed().enters(1, at)
}

/// The second span is fresh when it comes, over a lookback after the first, and so is out of reach.
#[test]
fn a_healthy_span_that_is_delivered_after_the_lookback_is_a_late_record() {
    let spans = [failed_root(1.0), work().enters(1, 25.0).ended_at(1.0), work().enters(1, 45.0)];
    assert_eq!(short_lookback(&spans).true_clocks().check().counts.late_spans, 1);
}

/// Nothing looked for the first span when it came, as the lookback of the first error had passed.
#[test]
fn a_further_error_has_a_lookback_of_its_own() {
    let spans = [failed_root(1.0), work().enters(0, 25.0), retry(33.0), work().enters(0, 41.0)];
    assert_eq!(short_lookback(&spans).true_clocks().check().counts.late_spans, 3);
}

#[test]
fn a_further_error_in_lines_is_a_late_record_too() {
    let script = Script::files(2).reach_seconds(2.0).trickle(0.5..60.0);
    let script = script.trace(&[error(0, 1.0), span(1, 2.0), span(0, 39.0), error(1, 40.0)]);
    for script in [script.clone().lookback_seconds(10.0), script] {
        assert_eq!(script.check().counts.late_spans, 2);
    }
}

/// Its host's clock is ahead, so the copy does not look old.
#[test]
fn a_copy_of_a_late_span_is_recognised_beyond_the_lookback_whatever_the_clock() {
    let spans = [failed_root(1.0), work().enters(1, 8.0).enters(1, 42.0), retry(38.0)];
    for ahead in [0.0, 3_600.0] {
        assert_eq!(short_lookback(&spans).clocks_ahead_by(ahead).check().counts.late_spans, 2);
    }
}

/// Each copy comes within the lookback of the one before it, and keeps the trace from being forgotten.
#[test]
fn a_chain_of_copies_is_recognised_although_retention_has_deleted_the_trace() {
    let root = [9.0, 17.0, 25.0, 33.0].iter().fold(failed_root(1.0), |it, &at| it.enters(1, at));
    assert_eq!(with_short_retention(short_lookback(&[root])).check().counts.late_spans, 0);
}

/// The record of a release has no room for so many hashes.
#[test]
fn copies_of_a_large_trace_make_no_late_record() {
    let spans = vec![work().enters(1, 1.0).enters(0, 8.0).enters(0, 40.0); 300];
    let record = short_lookback(&[vec![failed_root(1.0)], spans].concat()).true_clocks().check();
    assert_eq!(record.counts.late_spans, 0);
}

/// For a minute, every such server span comes together with its caller's span. Then one caller's is late.
#[test]
fn a_server_span_whose_parent_usually_comes_waits_for_it() {
    let trace = |at: f64, parent_at: f64| {
        let caller = [SdkSpan::new(Server), SdkSpan::new(Call).child_of(0)];
        let server = SdkSpan::new(Server).child_of(1).failed().enters(1, at);
        Vec::from_iter(caller.map(|it| it.enters(0, parent_at)).into_iter().chain([server]))
    };
    let times = (0..1_200).map(|number| f64::from(number) / 20.0);
    let script = times.fold(store(), |script, at| script.sdk_trace(&trace(at, at)));
    let counts = script.lookback_seconds(30.0).sdk_trace(&trace(65.0, 75.0)).check().counts;
    assert!(counts.late_spans == 0, "a trace was output without its parent: {counts:?}");
}

/// The first trace is held, and keeps windows reading from before the second trace's lookback.
#[test]
fn a_trace_keeps_the_old_spans_that_its_snapshot_has_shown() {
    let callee = SdkSpan::new(Server).child_of(1).enters(1, 22.0);
    let old = SdkSpan::new(Call).child_of(0).enters(1, 2.0);
    let script = short_lookback(&[timeout(1.0), vec![callee]].concat());
    script.sdk_trace(&[timeout(18.0), vec![old]].concat()).check();
}
