//! Settings that an operator gets wrong and corrects two seconds later, or changes during a fault.

use etg_core::Doubt;
use etg_sim::Host::Assembler;
use etg_sim::{Fault, Record, Role, Script, SdkSpan, seconds};

use crate::hold::{busy, failed_root, store};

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

/// All nodes are down from 30 s to 68 s. The store's times are 12 s, 20 s and 90 s until they change to these at 47 s.
/// Without the fault, the trace would have been over by then.
fn changed_while_all_is_down(trace: &[SdkSpan], [reach, lookback, hold]: [f64; 3]) -> Record {
    let script = Script::receivers(1).reach_seconds(12.0).lookback_seconds(20.0).hold_seconds(90.0);
    let script = script.sdk_trace(trace).true_clocks().reconfigured_at(47.0, reach, lookback, hold);
    let script = script.sdk_trace(&[failed_root(27.0)]).senders_back_off();
    let counts = script.check().counts;
    let cut_short =
        [Doubt::HoldExpired, Doubt::LookbackShortened].map(|it| counts.by_doubt[it as usize]);
    assert_eq!((counts.traces, counts.late_spans, cut_short), (2, 0, [0, 0]));
    script.clone().fault_of_each(30.0..68.0, Fault::Crash, &script.hosts()).check()
}

#[test]
fn a_hold_that_is_shortened_in_an_outage_waits_for_what_that_has_held_up() {
    let error = SdkSpan::new(Role::Internal).child_of(0).failed().enters(0, 4.0);
    let trace = [SdkSpan::new(Role::Server).enters(1, 31.0), error];
    for hold in [10.0, 0.0] {
        let counts = changed_while_all_is_down(&trace, [12.0, 20.0, hold]).counts;
        assert_eq!(counts.late_spans, 0, "the outage has cut a trace short");
        assert_eq!(counts.by_doubt[Doubt::HoldExpired as usize], 0);
    }
}

#[test]
fn a_reach_that_is_shortened_in_an_outage_waits_for_what_that_has_held_up() {
    let trace = [failed_root(22.0), SdkSpan::new(Role::Internal).child_of(0).enters(1, 31.0)];
    let counts = changed_while_all_is_down(&trace, [2.0, 20.0, 90.0]).counts;
    assert_eq!(counts.late_spans, 0, "the outage has cut a trace short");
}

#[test]
fn a_lookback_that_is_shortened_in_an_outage_is_kept_for_the_errors_that_it_has_held_up() {
    let trace = [failed_root(31.0), SdkSpan::new(Role::Internal).child_of(0).enters(1, 13.0)];
    let counts = changed_while_all_is_down(&trace, [12.0, 12.0, 90.0]).counts;
    let lost = counts.by_doubt[Doubt::LookbackShortened as usize];
    assert_eq!(lost, 0, "the outage has cut a trace short");
}
