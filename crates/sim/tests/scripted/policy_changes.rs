//! Traces that are under way while the sampling policies change. The reach is 5 s, and the hold 30 s.

use etg_sim::{Fault, Host, Script, stored_policies};

use crate::sampled::{at, sampled, sampling, with_all_restarted};

const CHANGED_AT: f64 = 40.0;

/// A policy for the traces that have one span of so many `seconds`, which stands for any attribute.
fn has_span_of(seconds: u32) -> String {
    let [low, high] = [1_000 * seconds - 500, 1_000 * seconds + 500];
    format!(
        "{{name: marked, type: ottl_condition, ottl_condition: {{span: ['end_time - start_time > Duration(\"{low}ms\") \
         and end_time - start_time < Duration(\"{high}ms\")']}}}}"
    )
}

fn changed(script: Script, at: f64, policy: Option<&str>) -> Script {
    let policies = policy.map(|it| stored_policies(&[it]));
    script.reconfigured_at(at, 5.0, 300.0, 30.0).later_policies(policies)
}

/// A trace that no policy keeps enters each second.
fn changing(old: Option<&str>, new: Option<&str>) -> Script {
    let script = sampling(&[&has_span_of(1)])
        .layout(|it| it.analysis.policies = old.map(|it| stored_policies(&[it])));
    let script = (1..100).fold(script, |it, time| it.sdk_trace(&[at(time.into())]));
    changed(script, CHANGED_AT, new)
}

/// Demands so many sampled `traces` of two spans each and nothing else, whatever fails around the change.
#[track_caller]
fn assert_keeps(script: &Script, traces: usize) {
    let script = script.clone().true_clocks();
    let restarts = [39.0, 42.5, 47.0, 66.0].map(|it| with_all_restarted(script.clone(), it));
    let others = [
        script.clone(),
        script.clone().fault(38.0..70.0, Fault::StoreCut(script.hosts())),
        script.clone().fault_of_each(38.0..70.0, Fault::Crash, &[0, 1].map(Host::Assembler)),
    ];
    for (number, script) in others.into_iter().chain(restarts).enumerate() {
        assert_eq!(sampled(&script.check()), vec![(false, 2); traces], "with fault {number}");
    }
}

const ACROSS: [(f64, f64); 4] = [(37.0, 43.0), (15.0, 43.0), (37.0, 65.0), (15.0, 65.0)];

#[test]
fn new_policies_keep_a_trace_for_a_span_from_before_the_change() {
    for old in [Some(&*has_span_of(2)), None] {
        let script = changing(old, Some(&has_span_of(4))).sdk_trace(&[at(30.0).lasts(4.0)]);
        let script = ACROSS.into_iter().fold(script, |it, (before, after)| {
            it.sdk_trace(&[at(before).lasts(4.0), at(after).child_of(0)])
        });
        assert_keeps(&script, ACROSS.len());
    }
}

#[test]
fn old_policies_keep_a_trace_for_a_span_from_after_the_change() {
    for new in [Some(&*has_span_of(2)), None] {
        let script = changing(Some(&has_span_of(4)), new).sdk_trace(&[at(74.0).lasts(4.0)]);
        let script = ACROSS.into_iter().fold(script, |it, (before, after)| {
            it.sdk_trace(&[at(before), at(after).child_of(0).lasts(4.0)])
        });
        assert_keeps(&script, ACROSS.len());
    }
}

#[test]
fn a_trace_is_slow_by_its_spans_from_both_sides_of_a_change() {
    let (slow, other) =
        ("{name: over, type: latency, latency: {threshold_ms: 3000}}", has_span_of(2));
    for (old, new) in [(&*other, slow), (slow, &*other)] {
        let script =
            ACROSS.into_iter().fold(changing(Some(old), Some(new)), |it, (before, after)| {
                it.sdk_trace(&[at(before), at(after).child_of(0)])
            });
        assert_keeps(&script.sdk_trace(&[at(20.0), at(22.0).child_of(0)]), ACROSS.len());
    }
}

#[test]
fn a_held_trace_outlasts_any_number_of_changes() {
    let script = changing(Some(&has_span_of(2)), Some(&has_span_of(3)));
    let script =
        (4..10).fold(script, |it, n| changed(it, 35.0 + 2.0 * f64::from(n), Some(&has_span_of(n))));
    assert_keeps(&script.sdk_trace(&[at(58.0), at(35.0).child_of(0).lasts(2.0)]), 1);
}

#[test]
fn policies_count_although_they_were_replaced_before_any_leader_saw_them() {
    let script = changing(Some(&has_span_of(2)), Some(&has_span_of(4)));
    let script = changed(script, 60.0, Some(&has_span_of(2)));
    assert_keeps(&script.sdk_trace(&[at(52.0).lasts(4.0), at(53.0).child_of(0)]), 1);
}
