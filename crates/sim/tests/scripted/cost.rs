//! What incidents cost a store that holds OTLP traces, in bytes that are fetched, pulled and stored.

use std::sync::atomic::Ordering::Relaxed;

use etg_sim::Fault::{Crash, SenderCut, Slow, StoreFull};
use etg_sim::Host::Assembler;
use etg_sim::Role::{Internal, Server};
use etg_sim::{Script, SdkSpan};

use crate::hold::{failed_root, timeout};

/// The default reach, hold and lookback.
pub fn with_defaults(script: Script) -> Script {
    script.nodes(2, 2).reach_seconds(6.0).hold_seconds(60.0).lookback_seconds(300.0)
}

/// Adds the `trace` that begins at each time, so many times a second for so many seconds.
pub fn steadily(
    script: Script,
    rate: u32,
    length: u32,
    trace: impl Fn(f64) -> Vec<SdkSpan>,
) -> Script {
    let times = (0..rate * length).map(|number| f64::from(number) / f64::from(rate));
    times.fold(script, |script, at| script.sdk_trace(&trace(at)))
}

/// A timeout whose callee runs on for 15 s.
pub fn overrun(at: f64) -> Vec<SdkSpan> {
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

/// Each trace is held for the whole minute, and the takeover comes when the first are about to be released.
#[test]
fn a_takeover_does_not_pull_the_held_traces_again() {
    let script = steadily(with_defaults(Script::files(2)), 5, 60, timeout);
    let restarted = script.clone().fault_of_each(60.0..60.5, Crash, &[Assembler(0), Assembler(1)]);
    let times = restarted.check().bytes_pulled as f64 / script.check().bytes_pulled as f64;
    assert!(times < 1.4, "{times:.2} times as much was pulled");
}

/// The collectors can keep about two seconds of this traffic open, and each search finds five. The shards drift apart, as
/// some are slower than others.
#[test]
fn errors_that_all_come_late_have_the_old_records_read_a_few_times_for_all_shards() {
    let trace = |at: f64| {
        let call = SdkSpan::new(Internal).child_of(0).enters(1, (at * 10.0).floor() / 10.0);
        vec![failed_root((at * 10.0).floor() / 10.0 + 20.0), call]
    };
    let script = steadily(with_defaults(Script::topic(2)).nodes(1, 4), 600, 15, trace);
    let script = script.layout(|layout| {
        let reading = &mut layout.collectors[0].reading;
        (reading.cached_bytes, reading.open_bytes) = (0, 400 << 10);
        layout.collectors[0].reply_bytes = 2 << 10;
    });
    let script =
        (1..4).fold(script, |it, id| it.fault(.., Slow(vec![Assembler(id)], 1 + id as u32)));
    let times = script.check().bytes_read as f64 / script.scenario().world.bytes() as f64;
    assert!(times < 3.0, "the topic was read {times:.2} times");
}

/// A scale model of `etg-lab bench real-late-errors --kafka`. There too, the collectors together can keep the bytes of
/// about 2 s of the traffic.
fn errors_come_after_half_a_minute(cached_seconds: usize) -> Script {
    const LENGTH: u32 = 40;
    let trace = |at: f64| {
        let at = (at * 10.0).floor() / 10.0;
        let error = SdkSpan::new(Internal).child_of(0).failed().enters(1, at + 30.0);
        vec![SdkSpan::new(Server).padded(600).enters(0, at), error]
    };
    let script = steadily(with_defaults(Script::topic(2)).nodes(2, 8), 600, LENGTH, trace);
    let share_of_a_second = script.scenario().world.bytes() as usize / LENGTH as usize / 2;
    script.true_clocks().layout(|layout| {
        for limits in &mut layout.collectors {
            limits.reading.cached_bytes = cached_seconds * share_of_a_second;
            limits.reading.open_bytes = share_of_a_second / 3;
        }
    })
}

#[test]
fn a_burst_of_late_errors_is_prompt_although_its_spans_have_left_the_caches() {
    errors_come_after_half_a_minute(2).waits_at_most(10.0).check();
}

/// So many traces a second time out for 5 s and are held, while other senders are cut off so many times. Each time that
/// one of those has caught up, a plan has all rows examined.
fn held_beside_failing_senders(rate: u32, cuts: u32) -> Script {
    let script = with_defaults(Script::receivers(1)).hold_seconds(240.0).connected_senders();
    let script = steadily(script, 1, 240, |at| {
        (1..6).map(|it| SdkSpan::new(Server).enters(it, at + 3.0)).collect()
    });
    let calm = steadily(script, rate, 5, |at| timeout(at + 3.0));
    let cuts = (0..cuts).map(|it| (1 + it % 5, 30.0 + 9.0 * f64::from(it)));
    cuts.fold(calm, |it, (sender, at)| it.fault(at..at + 4.0, SenderCut(sender as _)))
}

#[test]
fn a_sender_that_keeps_failing_has_no_held_trace_of_another_decoded_again() {
    let surveys = |cuts| held_beside_failing_senders(20, cuts).check().work.surveys.load(Relaxed);
    let [calm, failing] = [0, 20].map(surveys);
    assert!(failing <= 2 * calm, "{failing} surveys, against {calm} without the faults");
}

#[test]
fn ten_times_the_held_traces_and_failures_of_senders_take_ten_times_the_checks_of_rows() {
    let checks = |n| held_beside_failing_senders(n, n).check().work.row_checks.load(Relaxed);
    let [few, many] = [2, 20].map(checks);
    assert!(many <= 12 * few, "{many} checks, against {few} for a tenth of the input");
}

/// Each trace is held for 45 s until its root comes. The store is full from just before the first root until after the last hold
/// would have run out. The backlog is then owned in many small windows.
#[test]
fn a_backlog_takes_at_most_one_check_for_each_held_trace_also_at_ten_times_the_size() {
    let trace = |at| {
        vec![
            SdkSpan::new(Server).enters(0, at + 45.0),
            SdkSpan::new(Internal).child_of(0).failed().enters(0, at),
        ]
    };
    for rate in [3, 30] {
        let script = steadily(with_defaults(Script::files(1)), rate, 30, trace);
        let script = script.layout(|it| it.pace.window_spans_max = 20);
        let script = script.fault(40.0..110.0, StoreFull(vec![Assembler(0), Assembler(1)]));
        let checks = script.check().work.row_checks.load(Relaxed);
        assert!(checks <= u64::from(30 * rate), "{checks} checks for {} traces", 30 * rate);
    }
}

/// A job has a span in every block of its lookback, and then fails.
#[test]
fn a_search_through_ten_times_the_blocks_pulls_and_reads_ten_times_as_much() {
    let [few, many] = [25, 250].map(|length: u32| {
        let step = |n: u32| {
            SdkSpan::new(Internal).child_of(0).enters(n as usize % 8, f64::from(n / 8) / 2.0)
        };
        let job = [failed_root(length.into())].into_iter().chain((0..16 * length).map(step));
        let record = with_defaults(Script::files(8)).sdk_trace(&Vec::from_iter(job)).check();
        [record.bytes_pulled, record.bytes_read]
    });
    assert!(many[0] <= 12 * few[0] && many[1] <= 12 * few[1], "{many:?}, against {few:?}");
}
