//! What incidents cost a store that holds OTLP traces, in bytes that are fetched, pulled and stored.

use etg_sim::Role::{Internal, Server};
use etg_sim::{Script, SdkSpan};

use crate::hold::{failed_root, timeout};

/// The default reach, hold and lookback.
fn with_defaults(script: Script) -> Script {
    script.nodes(2, 2).reach_seconds(6.0).hold_seconds(60.0).lookback_seconds(300.0)
}

/// Adds the `trace` that begins at each time, so many times a second for so many seconds.
fn steadily(script: Script, rate: u32, length: u32, trace: impl Fn(f64) -> Vec<SdkSpan>) -> Script {
    let times = (0..rate * length).map(|number| f64::from(number) / f64::from(rate));
    times.fold(script, |script, at| script.sdk_trace(&trace(at)))
}

/// A timeout whose callee runs on for 15 s.
fn overrun(at: f64) -> Vec<SdkSpan> {
    [timeout(at), vec![SdkSpan::new(Server).child_of(1).enters(1, at + 15.0)]].concat()
}

/// Ten workers each stay in one trace for three minutes, and add a span to it every second.
#[test]
fn long_lived_traces_are_not_pulled_again_for_each_new_span() {
    let work = |at| SdkSpan::new(Internal).child_of(0).padded(300).enters(1, f64::from(at));
    let worker = Vec::from_iter([failed_root(1.0)].into_iter().chain((2..180).map(work)));
    let script = (0..10).fold(with_defaults(Script::files(2)), |it, _| it.sdk_trace(&worker));
    let times = script.check().bytes_pulled as f64 / script.scenario().world.bytes() as f64;
    assert!(times <= 3.0, "the spans were pulled too often: {times:.1} times");
}

/// A dependency is down, so every trace is held for the whole minute. The output is measured by
/// what the store takes for the same traces when it holds none.
#[test]
fn an_outage_that_holds_every_trace_stores_at_most_three_times_its_output() {
    let script = steadily(with_defaults(Script::files(2)), 40, 60, timeout);
    let output_bytes = script.clone().hold_seconds(0.0).check().bytes_stored;
    let times = script.check().bytes_stored as f64 / output_bytes as f64;
    assert!(times <= 3.0, "too much was stored: {times:.1} times the output");
}

/// The collectors have room for the index, and for the bytes of only a second or two.
#[test]
fn a_burst_of_timeouts_is_fetched_at_most_three_times() {
    let script = with_defaults(Script::topic(2)).small_collectors();
    let script =
        script.layout(|it| it.collectors.iter_mut().for_each(|it| it.index_bytes = 1 << 20));
    steadily(script, 40, 40, overrun).reads_at_most(3.0).check();
}
