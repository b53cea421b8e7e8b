//! Spans that come long after their trace seemed to be over.

use etg_sim::Role::{Call, Server};
use etg_sim::{Script, SdkSpan};

use crate::hold::{busy, failed_root, store, timeout};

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
