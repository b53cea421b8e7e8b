//! Sampling policies, with a reach of 5 s.

use etg_sim::{Fault, Host, Record, Role, Script, SdkSpan, stored_policies};

const SLOW: &str = "{name: slow, type: latency, latency: {threshold_ms: 2000}}";
const ALL: &str = "{name: all, type: always_sample}";

fn sampling(policies: &[&str]) -> Script {
    let script = Script::files(2)
        .format("otlp-proto".parse().unwrap())
        .reach_seconds(5.0)
        .lookback_seconds(300.0)
        .hold_seconds(30.0);
    script.layout(|it| it.analysis.policies = Some(stored_policies(policies)))
}

/// A short span that enters at this time, and leaves no open end.
fn at(seconds: f64) -> SdkSpan {
    SdkSpan::new(Role::Internal).enters(seconds as usize % 2, seconds).lasts(0.01)
}

/// Whether each is a late record, and the number of its spans.
fn sampled(record: &Record) -> Vec<(bool, usize)> {
    record.sampled.iter().map(|it| (it.is_late, it.items.len())).collect()
}

fn with_all_restarted(script: Script, at: f64) -> Script {
    let hosts = [Host::Assembler(0), Host::Assembler(1), Host::Collector(0), Host::Collector(1)];
    hosts.into_iter().fold(script, |it, host| it.fault(at..at + 0.5, Fault::Crash(host)))
}

#[test]
fn a_slow_trace_of_short_spans_is_kept_whole_whenever_all_nodes_restart() {
    for restart in [2.0, 8.5, 10.5, 13.0, 14.5, 16.0, 25.0] {
        let script = sampling(&[SLOW])
            .sdk_trace(&[at(1.0), at(9.0).child_of(0), at(11.0).child_of(0), at(100.0).child_of(0)])
            .sdk_trace(&[at(1.0), at(2.0).child_of(0)]);
        let record = with_all_restarted(script.true_clocks(), restart).check();
        assert_eq!(sampled(&record), [(false, 3), (true, 1)], "{restart}");
    }
}

#[test]
fn a_sampled_trace_is_as_prompt_as_an_error_trace() {
    let record = sampling(&[SLOW])
        .sdk_trace(&[at(10.0).lasts(3.0)])
        .sdk_trace(&[at(60.0)])
        .true_clocks()
        .check();
    assert!(
        (15..18).contains(&record.sampled[0].read_at.as_secs()),
        "{:?}",
        record.sampled[0].read_at
    );
}

#[test]
fn a_sampled_trace_that_fails_later_comes_again_as_an_error_trace() {
    for restart in [3.0, 30.0, 61.0, 90.0] {
        let script = sampling(&[ALL])
            .sdk_trace(&[at(1.0), at(60.0).child_of(0).failed(), at(120.0).child_of(0)])
            .sdk_trace(&[at(1.0), at(4.0).child_of(0).failed()]);
        let record = with_all_restarted(script.true_clocks(), restart).check();
        assert_eq!(
            (sampled(&record), record.counts.traces, record.counts.late_records),
            (vec![(false, 1)], 2, 1)
        );
        assert_eq!(record.superseding, [record.sampled[0].id]);
    }
}

#[test]
fn a_drop_policy_sees_the_whole_trace_and_drops_no_error() {
    let drop = "{name: large, type: drop, drop: {drop_sub_policy: [{name: n, type: span_count, span_count: {min_spans: 2}}]}}";
    let script = sampling(&[ALL, drop])
        .sdk_trace(&[at(1.0), at(4.0).child_of(0)])
        .sdk_trace(&[at(1.0), at(4.0).child_of(0).failed()])
        .sdk_trace(&[at(30.0)]);
    let record = script.true_clocks().check();
    assert_eq!((sampled(&record), record.counts.traces), (vec![(false, 1)], 1));
}

#[test]
fn a_rate_limit_holds_through_a_restart() {
    let script =
        sampling(&["{name: few, type: rate_limiting, rate_limiting: {spans_per_second: 10}}"]);
    let script =
        (0..1_500).fold(script, |it, n| it.sdk_trace(&[at(1.0 + f64::from(n / 10) / 5.0)]));
    let kept =
        with_all_restarted(script.sdk_trace(&[at(60.0)]).true_clocks(), 15.0).check().sampled.len();
    assert!((200..400).contains(&kept), "{kept} in 30 s");
}
