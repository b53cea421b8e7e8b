//! Keeping traces on request, with a reach of 5 s, a hold of 30 s and a lookback of 60 s.

use etg_sim::{Fault, Record, Role, Script, SdkSpan, stored_policies};
use etg_store::Section::{self, *};

use crate::sampled::{at, with_all_restarted};

const DROP_ALL: &str = "{name: no, type: drop, drop: {drop_sub_policy: [{type: always_sample}]}}";

fn keeping() -> Script {
    let script = Script::files(2).format("otlp-proto".parse().unwrap());
    script.reach_seconds(5.0).lookback_seconds(60.0).hold_seconds(30.0).ends_at(200.0)
}

fn with_policy(policy: &str) -> Script {
    keeping().layout(|it| it.analysis.policies = Some(stored_policies(&[policy])))
}

/// What exporters send: the trace, the section and the number of spans of each.
fn sent(record: &Record) -> Vec<(usize, Section, usize)> {
    let sent = record.offered.iter().filter(|it| it.is_sent);
    sent.map(|it| (it.trace, it.section, it.spans.len())).collect()
}

fn marks(record: &Record) -> Vec<String> {
    record.offered.iter().filter(|it| it.is_sent).map(|it| it.doubts.names()).collect()
}

/// The third trace is never asked for.
#[test]
fn a_trace_that_is_asked_for_twice_comes_whole_and_once_whenever_all_nodes_restart() {
    for restart in [40.001, 40.3, 40.55, 41.0, 45.0, 50.5, 71.0] {
        let script = keeping()
            .sdk_trace(&[at(1.0), at(20.0).child_of(0), at(70.0).child_of(0)])
            .sdk_trace(&[at(38.0), at(42.0).child_of(0)])
            .sdk_trace(&[at(2.0)])
            .keep(40.0, [0, 1])
            .keep(50.0, [0, 1]);
        let record = with_all_restarted(script.true_clocks(), restart).check();
        let mut sent = sent(&record);
        sent.sort_by_key(|it| it.0);
        assert_eq!(sent, [(0, Sampled, 2), (0, SampledLate, 1), (1, Sampled, 2)], "{restart}");
        assert_eq!(marks(&record), ["", "", ""], "{restart}");
    }
}

/// The second lacks its consumer, and the third its root. Their holds have run out, as those count from their last spans.
#[test]
fn traces_that_are_over_come_promptly_on_silent_streams_even_if_they_are_many() {
    let script = keeping()
        .sdk_trace(&[at(1.0)])
        .sdk_trace(&[SdkSpan::new(Role::Message).enters(0, 2.0)])
        .sdk_trace(&[SdkSpan::new(Role::Server), at(2.0).child_of(0)]);
    let script = (0..1_000).fold(script, |it, _| it.sdk_trace(&[at(3.0)]));
    let record = script.keep(40.0, 0..1_003).true_clocks().check();
    let last = record.offered.iter().map(|it| it.read_at).max().unwrap();
    assert!(sent(&record).len() == 1_003 && last.as_secs() < 43, "{last:?}");
    let traces = sent(&record).into_iter().map(|it| it.0).zip(marks(&record));
    let mut marked = Vec::from_iter(traces.filter(|it| !it.1.is_empty()));
    marked.sort();
    assert_eq!(marked, [1, 2].map(|it| (it, "hold_expired".to_owned())));
}

#[test]
fn a_trace_is_kept_if_it_begins_within_a_lookback_after_the_request() {
    for restart in [11.0, 30.0, 66.0] {
        let script = keeping().sdk_trace(&[at(65.0), at(68.0).child_of(0)]).sdk_trace(&[at(150.0)]);
        let script = (0..150).fold(script, |it, time| it.sdk_trace(&[at(time.into())]));
        let record = with_all_restarted(script.keep(10.0, [0, 1]).true_clocks(), restart).check();
        assert_eq!(sent(&record), [(0, Sampled, 2)], "{restart}");
    }
}

/// Nothing in the second span shows that there was a first.
#[test]
fn a_trace_whose_start_has_left_the_lookback_is_marked() {
    let script = keeping().sdk_trace(&[at(1.0), at(60.0)]);
    let script = (0..100).fold(script, |it, time| it.sdk_trace(&[at(time.into())]));
    let record = script.keep(90.0, [0]).true_clocks().check();
    assert_eq!(
        (sent(&record), marks(&record)),
        (vec![(0, Sampled, 1)], vec!["began_before_lookback".into()])
    );
}

/// The window that lists the request also lists the first trace's block and owns it.
#[test]
fn a_request_waits_in_the_store_while_no_cluster_can_plan() {
    let script = keeping().sdk_trace(&[at(25.0)]).sdk_trace(&[at(1.0)]);
    let script = (0..150).fold(script, |it, time| it.sdk_trace(&[at(time.into())]));
    let assemblers = [0, 1].map(etg_sim::Host::Assembler);
    let script =
        assemblers.into_iter().fold(script, |it, host| it.fault(20.0..120.0, Fault::Crash(host)));
    let mut sent = sent(&script.keep(30.0, [0, 1]).true_clocks().check());
    sent.sort_by_key(|it| it.0);
    assert_eq!(sent, [(0, Sampled, 1), (1, Sampled, 1)]);
}

#[test]
fn a_request_just_before_the_end_of_the_streams_is_served() {
    for at_time in [199.6, 199.8, 199.99] {
        let script = keeping().sdk_trace(&[at(190.0)]).keep(at_time, [0]);
        let record = script.true_clocks().check();
        assert_eq!(sent(&record), [(0, Sampled, 1)], "{at_time}");
        assert_eq!(record.leaders.len(), 1, "{at_time}");
    }
}

/// The first has been dropped when the request comes, the second still has its row, and the third fails long afterwards.
#[test]
fn no_policy_drops_a_kept_trace_even_if_it_fails_later() {
    for restart in [21.0, 100.0] {
        let script = with_policy(DROP_ALL)
            .sdk_trace(&[at(1.0)])
            .sdk_trace(&[at(19.0).failed()])
            .sdk_trace(&[at(2.0), at(50.0).child_of(0), at(105.0).child_of(0).failed()]);
        let script = (0..150).fold(script, |it, time| it.sdk_trace(&[at(time.into())]));
        let record = with_all_restarted(script.keep(20.0, 0..3).true_clocks(), restart).check();
        let mut sent = sent(&record);
        sent.sort_by_key(|it| it.0);
        let third = [(2, Sampled, 1), (2, SampledLate, 1), (2, Traces, 3)];
        assert_eq!(sent, [&[(0, Sampled, 1), (1, Traces, 1)][..], &third].concat(), "{restart}");
    }
}

/// The second has a mark, and the third has lost its start by the time of the request.
#[test]
fn an_error_trace_that_exporters_have_left_out_is_resent_once_with_its_late_spans() {
    for restart in [80.1, 80.6, 85.0, 99.0] {
        let script = with_policy(DROP_ALL)
            .sdk_trace(&[at(30.0).failed(), at(50.0).child_of(0), at(100.0).child_of(0)])
            .sdk_trace(&[SdkSpan::new(Role::Timeout).enters(0, 30.0).failed()])
            .sdk_trace(&[at(1.0), at(40.0).failed()]);
        let script = (0..150).fold(script, |it, time| it.sdk_trace(&[at(time.into())]));
        let script = script.keep(80.0, 0..3).keep(90.0, 0..3).true_clocks();
        let record = with_all_restarted(script, restart).check();
        let mut all = Vec::from_iter(sent(&record).into_iter().zip(marks(&record)));
        all.sort_by_key(|it| it.0.0);
        let expected = [
            ((0, Resent, 2), ""),
            ((0, Late, 1), ""),
            ((1, Resent, 1), "hold_expired"),
            ((2, Resent, 1), "began_before_lookback"),
        ];
        assert_eq!(all, expected.map(|it| (it.0, it.1.to_owned())), "{restart}");
        assert_eq!((record.counts.traces, record.counts.late_spans), (3, 2), "{restart}");
    }
}

/// The first producer links to the healthy trace before it, and the healthy consumer to the third. The last consumer fails as the streams end.
#[test]
fn the_producers_of_a_failing_consumer_are_kept_for_one_hop_whenever_all_nodes_restart() {
    let message = |time| SdkSpan::new(Role::Message).enters(0, time);
    let consumer = |time, trace| SdkSpan::new(Role::Consumer).enters(1, time).linked_to(trace, 0);
    for restart in [41.0, 45.3, 45.5, 45.7, 46.0, 150.0] {
        let script = keeping()
            .layout(|it| it.follows_links = true)
            .sdk_trace(&[at(1.0)])
            .sdk_trace(&[message(2.0), at(2.0).child_of(0).linked_to(0, 0)])
            .sdk_trace(&[message(39.0)])
            .sdk_trace(&[message(3.0)])
            .sdk_trace(&[consumer(40.0, 1).failed(), consumer(40.0, 2).child_of(0)])
            .sdk_trace(&[consumer(40.0, 3)])
            .sdk_trace(&[message(190.0)])
            .sdk_trace(&[consumer(199.0, 6).failed()]);
        let record = with_all_restarted(script.true_clocks(), restart).check();
        let mut sent = sent(&record);
        sent.sort_by_key(|it| it.0);
        let expected =
            [(1, Sampled, 2), (2, Sampled, 1), (4, Traces, 2), (6, Sampled, 1), (7, Traces, 1)];
        assert_eq!(sent, expected, "{restart}");
        let read_at = |trace| record.offered.iter().find(|it| it.trace == trace).unwrap().read_at;
        assert!(restart < 100.0 || (read_at(1) - read_at(4)).as_secs() < 2);
    }
}

#[test]
fn no_more_than_128_links_of_a_trace_are_followed() {
    let script = (0..200).fold(keeping(), |it, _| it.sdk_trace(&[at(1.0)]));
    let batch = Vec::from_iter((0..200).map(|it| at(10.0).linked_to(it, 0).failed()));
    let scenario =
        script.layout(|it| it.follows_links = true).sdk_trace(&batch).true_clocks().scenario();
    assert_eq!(etg_sim::run(&scenario).sampled.len(), 128);
}

/// The traces lack their roots, so they are still held long after the lookback that follows the request.
#[test]
fn a_request_lasts_while_a_trace_that_began_at_its_last_moment_is_held() {
    for begins in [60.0, 66.0, 68.0, 69.5] {
        let spans = [0.0, 20.0, 40.0].map(|it| at(begins + it).child_of(0));
        let script = keeping().sdk_trace(&[&[SdkSpan::new(Role::Server)][..], &spans].concat());
        let script = (0..190).fold(script, |it, time| it.sdk_trace(&[at(time.into())]));
        let record = script.keep(10.0, [0]).true_clocks().check();
        assert_eq!(sent(&record).iter().map(|it| it.2).sum::<usize>(), 3, "{begins}");
    }
}

#[test]
fn a_kept_message_awaits_its_consumer() {
    let message = SdkSpan::new(Role::Message).child_of(0).enters(0, 30.0);
    let consumer = SdkSpan::new(Role::Consumer).child_of(1).enters(1, 50.0);
    let script = keeping().sdk_trace(&[at(30.0), message, consumer]);
    assert_eq!(sent(&script.keep(40.0, [0]).true_clocks().check()), [(0, Sampled, 3)]);
}
