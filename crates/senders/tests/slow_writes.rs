//! What a slow write to the log costs the traces that fall due around it.

use etg_senders::{Cause, Faults, SenderModel};
use etg_stream::LogicalTime;

const REACH_MILLIS: u64 = 6_000;

/// The longest wait beyond the reach, if a write from 100 s on is late by so many `millis` and a cut finds that 400 ms after its end.
fn longest_delay(millis: u64) -> u64 {
    let mut faults = Faults::default();
    faults.record(LogicalTime(100_000)..LogicalTime(100_400 + millis), Cause::SlowWrite(millis, 0));
    let outages = SenderModel::default().outages(&faults, REACH_MILLIS);
    let delay = |it| outages.deadline(LogicalTime(it), REACH_MILLIS).0 - it - REACH_MILLIS;
    (90_000..110_000).step_by(10).map(delay).max().unwrap()
}

#[test]
fn a_brief_slow_write_delays_a_trace_by_its_own_lateness() {
    assert_eq!([550, 1_900].map(longest_delay), [550, 1_900]);
}

#[test]
fn after_a_longer_one_traces_wait_until_the_next_request_has_entered() {
    assert_eq!(longest_delay(3_000), 3_890);
}
