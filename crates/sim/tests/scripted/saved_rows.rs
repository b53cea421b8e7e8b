//! The space that the saved copies of held traces take.

use etg_sim::Fault::Crash;
use etg_sim::Host::Assembler;
use etg_sim::Role::Internal;
use etg_sim::{Script, SdkSpan};

use crate::hold::failed_root;
use crate::tables::{store, unmarked};

/// A job that fails at the time `at`, and then gains a span of so many `bytes` in each of so many `seconds`.
fn job(at: u32, seconds: u32, bytes: usize) -> Vec<SdkSpan> {
    let step = |at: u32| SdkSpan::new(Internal).child_of(0).padded(bytes).enters(1, at.into());
    [failed_root(at.into())].into_iter().chain((at..at + seconds).map(step)).collect()
}

/// Sorted files have 20 kB, and stale copies of that size are tolerated.
fn long_lookback() -> Script {
    store(1).lookback_seconds(300.0).layout(|it| it.assemblers[0].set_bytes = 60_000)
}

#[test]
fn a_growing_trace_takes_saved_space_in_proportion_to_its_length() {
    let [short, long] = [60, 240].map(|seconds| {
        let script = (0..10).fold(long_lookback(), |it, _| it.sdk_trace(&job(1, seconds, 1_000)));
        unmarked(&script.true_clocks()).saved_rows_bytes
    });
    assert!(short > 0 && long < 5 * short, "{short} bytes have become {long}");
}

#[test]
fn saved_rows_stay_within_the_size_that_the_store_retains() {
    const BYTES: u64 = 100_000;
    let script = (0..10).fold(long_lookback(), |it, _| it.sdk_trace(&job(1, 120, 1_000)));
    let script = script.true_clocks().layout(|it| it.retention.bytes = Some(BYTES));
    let bytes = unmarked(&script).saved_rows_bytes;
    assert!(bytes <= BYTES, "no limit counts the {bytes} bytes of saved rows");
}

#[test]
fn each_takeover_finds_all_spans_of_a_trace_that_was_saved_in_pieces() {
    let script = long_lookback().sdk_trace(&job(1, 200, 1_000)).true_clocks();
    let calm = unmarked(&script);
    let crash = |it: Script, at: f64| it.fault(at..at + 0.5, Crash(Assembler(0)));
    let record = unmarked(&[100.0, 140.0, 180.0].into_iter().fold(script, crash));
    assert!(record.output == calm.output);
    assert!(record.bytes_pulled < 2 * calm.bytes_pulled, "the saved spans are pulled again");
}

/// One trace is held throughout. In the second case it soon becomes too large to be saved again.
#[test]
fn one_held_trace_does_not_keep_the_copies_of_all_that_are_released_meanwhile() {
    for step_bytes in [10, 100_000] {
        let [short, long] = [90, 270].map(|seconds| {
            let mut held = job(1, seconds, 10);
            held.extend(job(1, 45, step_bytes).split_off(1));
            let script = long_lookback().sdk_trace(&held);
            let script = (1..seconds).fold(script, |it, at| it.sdk_trace(&job(at, 12, 1_000)));
            unmarked(&script.true_clocks()).saved_rows_bytes
        });
        assert!(short > 0 && long < 2 * short, "{short} bytes have become {long}");
    }
}

/// Most of its 4.5 MB are saved. The other traces have the rows rewritten several times before the takeover.
#[test]
fn a_rewrite_keeps_what_was_saved_of_a_trace_that_has_become_too_large() {
    let held = [job(1, 180, 10), job(1, 90, 50_000).split_off(1)].concat();
    let script = long_lookback().sdk_trace(&held);
    let script = (1..180).fold(script, |it, at| it.sdk_trace(&job(at, 12, 1_000))).true_clocks();
    let [calm, crashed] =
        [script.clone(), script.fault(175.0..175.5, Crash(Assembler(0)))].map(|it| unmarked(&it));
    let pulled_again = crashed.bytes_pulled - calm.bytes_pulled;
    assert!(pulled_again < 2_000_000, "{pulled_again} bytes are pulled again");
}
