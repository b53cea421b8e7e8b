//! Settings that an operator gets wrong, and corrects two seconds later.

use etg_sim::seconds;

use crate::hold::{busy, store};

#[test]
fn a_mistyped_reach_can_be_taken_back_at_once() {
    let script = busy(store().lookback_seconds(300.0), 20).ends_at(300.0);
    let script =
        script.reconfigured_at(5.0, 240.0, 300.0, 30.0).reconfigured_at(7.0, 2.0, 300.0, 30.0);
    let last_output_at = script.check().last_output_at();
    assert!(
        last_output_at < seconds(30.0),
        "the old reach stayed in force until {last_output_at:?}"
    );
}

/// While windows read from the start of the log of requests, nothing of it can be deleted.
#[test]
fn a_mistyped_lookback_can_be_taken_back_at_once() {
    let script = busy(store().lookback_seconds(10.0), 90);
    let script =
        script.reconfigured_at(5.0, 2.0, 36_000.0, 30.0).reconfigured_at(7.0, 2.0, 10.0, 30.0);
    let record = script.check();
    let last = record.plans.iter().rfind(|plan| plan.shards > 0).expect("there is output");
    assert!(last.streams[0].needed_from.offset > 0, "the old lookback stayed in force");
}
