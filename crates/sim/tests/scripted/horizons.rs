//! For how long a released trace gains late spans: on quiet streams, after stalls, beside retention and with wrong clocks.

use etg_core::Doubt;
use etg_sim::Fault::{StoreAway, Tables};
use etg_sim::Role::{Internal, Server};
use etg_sim::{Script, SdkSpan, TableDamage, seconds};

use crate::hold::{busy, failed_root, store, timeout, with_short_retention};
use crate::tables::restart_all;

/// A healthy child of the root that enters at the time `at`.
fn work(at: f64) -> SdkSpan {
    SdkSpan::new(Internal).child_of(0).enters(1, at)
}

/// The hold ends at 31 s, and no block enters until the callee's span does.
#[test]
fn on_quiet_streams_a_held_trace_is_watched_for_a_lookback_after_its_output() {
    let callee = SdkSpan::new(Server).child_of(1).enters(1, 78.0);
    let script = store().lookback_seconds(50.0).sdk_trace(&[timeout(1.0), vec![callee]].concat());
    for script in [script.clone(), restart_all(script, 60.0)] {
        assert_eq!(script.true_clocks().check().counts.late_spans, 1);
    }
}

/// The window that releases the trace is planned at about 3 s, and its part is stored after 40 s.
#[test]
fn a_trace_is_watched_from_its_output_however_long_before_that_it_was_planned() {
    let script = store().lookback_seconds(20.0).sdk_trace(&[failed_root(1.0), work(58.0)]);
    let (hosts, script) = (script.hosts(), script.true_clocks());
    assert_eq!(script.fault(2.9..40.0, StoreAway(hosts)).check().counts.late_spans, 1);
}

#[test]
fn a_delayed_span_has_its_trace_watched_for_another_lookback() {
    let spans = [failed_root(1.0), work(40.0).ended_at(1.0), work(49.0)];
    let script = busy(store().lookback_seconds(10.0).sdk_trace(&spans), 55);
    assert_eq!(script.true_clocks().check().counts.late_spans, 2);
}

/// Nothing watches the trace at 35 s. The error finds it watched again, and must still get that span.
#[test]
fn a_delayed_span_does_not_hide_the_lookback_of_a_further_error() {
    let spans = [failed_root(1.0), work(35.0), work(37.0).ended_at(1.0), work(43.0).failed()];
    let script = busy(store().lookback_seconds(10.0).sdk_trace(&spans), 50);
    assert_eq!(script.true_clocks().check().counts.late_spans, 3);
}

#[test]
fn a_delayed_span_is_output_although_retention_has_deleted_its_trace() {
    let spans = [failed_root(1.0), work(70.0).ended_at(1.0)];
    let script = busy(store().lookback_seconds(10.0).sdk_trace(&spans), 75);
    let script = with_short_retention(script).true_clocks();
    let without_tables = script.clone().fault(60.0..60.2, Tables(TableDamage::AllLost));
    for script in [script, restart_all(without_tables, 60.0)] {
        let record = script.check();
        assert!(record.given_up_at(1).is_some_and(|it| it < seconds(20.0)), "retention has waited");
        assert_eq!(record.counts.late_spans, 1);
    }
}

#[test]
fn the_records_of_deleted_traces_expire_with_the_senders_patience() {
    let script = busy(store().lookback_seconds(10.0), 100).true_clocks();
    let record = with_short_retention(script.declares(|it| it.patience_millis = 30_000)).check();
    let last = record.plans.iter().rfind(|it| it.time.0 < 100_000).unwrap();
    let oldest = record.plans.iter().find(|it| it.window == last.records_from()).unwrap();
    assert!((40_000..55_000).contains(&last.time.since(oldest.time)), "{oldest:?}");
}

/// That the senders' clocks are ahead is the same as that those of all nodes are behind.
#[test]
fn a_delayed_span_is_output_however_far_the_clocks_of_all_nodes_are_behind() {
    const YEAR: f64 = 365.0 * 86_400.0;
    for behind in [60.0, 600.0, 50.0 * YEAR] {
        let spans = [failed_root(1.0), work(50.0).ended_at(1.0 + behind)];
        let quiet = store().lookback_seconds(10.0).sdk_trace(&spans);
        for script in [quiet.clone(), restart_all(quiet.clone(), 20.0), busy(quiet, 55)] {
            assert_eq!(script.clocks_ahead_by(behind).check().counts.late_spans, 1, "{behind} s");
        }
    }
}

#[test]
fn a_delayed_span_is_output_although_only_its_own_hosts_clock_is_ahead() {
    let spans = [failed_root(1.0).ended_at(601.0), work(50.0).ended_at(601.0)];
    let script = busy(store().lookback_seconds(10.0).sdk_trace(&spans), 55);
    assert_eq!(script.true_clocks().check().counts.late_spans, 1);
}

/// Most of the first spans need no renewal. Each of the last comes almost a lookback after the one before.
#[test]
fn a_trace_that_keeps_gaining_late_spans_loses_none_between_its_renewals() {
    let steps = (0..40).map(|it| work(10.0 + f64::from(it) / 2.0));
    let last_steps = [68.0, 107.5, 147.0].map(work);
    let spans = Vec::from_iter([failed_root(1.0)].into_iter().chain(steps).chain(last_steps));
    let script = busy(store().lookback_seconds(40.0).sdk_trace(&spans), 150);
    assert_eq!(script.true_clocks().check().counts.late_spans, 43);
}

/// The clocks of the senders and the receiver agree. The callee's span has left the lookback when the error comes.
#[test]
fn a_collectors_clock_that_is_behind_removes_no_mark() {
    let spans = [failed_root(100.0).ended_at(606.0), work(5.0)];
    let script = Script::receivers(1).lookback_seconds(20.0).hold_seconds(10.0).sdk_trace(&spans);
    let script = busy(script, 105).clocks_ahead_by(600.0);
    let scenario = script.layout(|it| it.receivers_ahead = seconds(600.0)).scenario();
    let counts = etg_sim::run(&scenario).counts;
    assert_eq!(
        [counts.by_doubt[Doubt::DeliveredLate as usize], counts.possibly_incomplete],
        [1, 1]
    );
}
