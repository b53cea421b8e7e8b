//! Settings that an operator gets wrong, and corrects two seconds later.

use etg_sim::Host::Assembler;
use etg_sim::{Fault, Role, SdkSpan, seconds};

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

/// The command has returned when the span enters, as no assembler has answered it.
#[test]
fn a_leader_that_was_paused_or_cut_off_indexes_nothing_new_with_the_old_settings() {
    let failure = |at| [SdkSpan::new(Role::Server).failed().enters(0, at)];
    let script = store().nodes(2, 1).sdk_trace(&failure(1.0)).sdk_trace(&failure(36.0));
    let script = script.reconfigured_at(32.0, 3.0, 300.0, 30.0).ends_at(60.0);
    let slow = Fault::StoreSlow(vec![Assembler(0)], seconds(0.2));
    for script in [
        script.clone().fault(30.0..40.0, Fault::StoreCut(vec![Assembler(0)])),
        script.clone().fault(30.0..40.0, Fault::StoreAway(vec![Assembler(0)])),
        script.fault(30.0..40.0, Fault::Pause(Assembler(0))).fault(39.0..45.0, slow),
    ] {
        let plans = script.check().plans;
        let listing = plans.iter().find(|it| it.streams[0].totals.errors == 2).unwrap();
        assert_eq!(listing.revision.number, 1);
    }
}
