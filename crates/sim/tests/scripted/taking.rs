//! Sampled traces that fail after they were output, and take their earlier spans from the store. The reach is 5 s.

use etg_sim::{Fault, Host, Record, Role, Script, SdkSpan, seconds};

use crate::sampled::{at, sampling, with_all_restarted};

const ALL: &str = "{name: all, type: always_sample}";

/// Keeps all traces, with a lookback of 20 s that a trickle of other traces moves on for so many seconds.
fn with_short_lookback(length: u32) -> Script {
    let script = sampling(&[ALL]).nodes(2, 2).lookback_seconds(20.0).hold_seconds(8.0);
    (1..length).fold(script, |it, time| it.sdk_trace(&[at(time.into())]))
}

fn error_spans(record: &Record) -> usize {
    record.output.split(|&it| it == b'\n').filter(|it| !it.is_empty()).count()
}

/// Adds so many traces over 4 s, each of which fails after this `delay`.
fn failing_later(script: Script, traces: u32, delay: f64) -> Script {
    (0..traces).map(|it| 1.0 + f64::from(it % 4)).fold(script, |script, time| {
        script.sdk_trace(&[at(time), at(time + delay).child_of(0).failed()])
    })
}

/// Fails unless 400 traces cost a bucket of 100 ms hardly more requests than 4 do, and are out as soon.
#[track_caller]
pub fn assert_no_request_for_each_trace(script_for: impl Fn(u32) -> Script) -> Record {
    let [few, many] =
        [4, 400].map(|traces| script_for(traces).true_clocks().bucket_takes(0.1).check());
    let requests = [&few, &many].map(|it| it.assemblers_requests);
    assert!(requests[1] < requests[0] + 200, "requests for each trace: {requests:?}");
    many
}

/// Nothing in its second root shows that the trace had a first.
#[test]
fn a_trace_that_seems_whole_takes_its_sampled_spans_too() {
    let session = [
        at(1.0),
        at(1.0).child_of(0),
        SdkSpan::new(Role::Server).enters(0, 100.0).lasts(0.01).failed(),
    ];
    for restart in [50.0, 105.3] {
        let record =
            with_all_restarted(with_short_lookback(110).sdk_trace(&session).true_clocks(), restart)
                .check();
        assert_eq!((record.counts.traces, error_spans(&record)), (1, 3), "{restart}");
    }
}

#[test]
fn sampled_traces_that_fail_within_the_lookback_cost_no_request_each() {
    let script = |traces| failing_later(with_short_lookback(40), traces, 16.0);
    assert_eq!(assert_no_request_for_each_trace(script).superseding.len(), 400);
}

#[test]
fn sampled_traces_that_fail_after_the_lookback_cost_no_request_each() {
    let script = |traces| failing_later(with_short_lookback(60), traces, 35.0);
    let record = assert_no_request_for_each_trace(script);
    assert_eq!(error_spans(&record), 800);
    // Each lacks its parent until it takes that, and so waits for the hold of 8 s.
    assert!(record.last_output_at() < seconds(52.0), "{:?}", record.last_output_at());
}

/// The traces seem old, so each is looked up for an earlier match of the `drop` policy.
#[test]
fn old_traces_beside_a_drop_policy_cost_no_request_each() {
    let drop = "{name: large, type: drop, drop: {drop_sub_policy: [{name: n, type: span_count, span_count: {min_spans: 2}}]}}";
    let script = |traces| {
        let script = sampling(&[ALL, drop]).lookback_seconds(20.0).hold_seconds(8.0);
        let script = (1..70).fold(script, |it, time| it.sdk_trace(&[at(time.into())]));
        let trace = [at(1.0), at(1.0).child_of(0), at(60.0).lasts(58.0)];
        (0..traces).fold(script, |it, _| it.sdk_trace(&trace))
    };
    assert_eq!(assert_no_request_for_each_trace(script).sampled.len(), 69);
}

/// One assembler has batches of 3 rows and the other of all. Either is paused while it stores what they take.
#[test]
fn assemblers_with_different_batches_agree_on_what_is_taken() {
    let script = failing_later(with_short_lookback(60), 40, 35.0).true_clocks().bucket_takes(0.1);
    for (small, paused_at) in
        [0, 1].into_iter().flat_map(|it| [44.9, 45.4, 46.2].map(|at| (it, at)))
    {
        for paused in [0, 1] {
            let script = script.clone().layout(|it| it.assemblers[small].set_bytes = 3 * 256);
            let script =
                script.fault(paused_at..paused_at + 4.0, Fault::Pause(Host::Assembler(paused)));
            assert_eq!(error_spans(&script.check()), 80, "{small} {paused} {paused_at}");
        }
    }
}
