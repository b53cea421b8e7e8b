//! Keeping traces on request, with a reach of 5 s, a hold of 30 s and a lookback of 60 s.

use std::collections::BTreeSet;

use etg_core::Export;
use etg_sim::{Fault, Host, Record, Role, Script, SdkSpan, seconds, stored_policies};
use etg_store::Section::{self, *};

use crate::sampled::{at, with_all_restarted};
use crate::taking::assert_no_request_for_each_trace;

const KEEP_ALL: &str = "{name: all, type: always_sample}";
const DROP_ALL: &str = "{name: no, type: drop, drop: {drop_sub_policy: [{type: always_sample}]}}";
const DROP_ERRORS: &str = "{name: no, type: drop, drop: {drop_sub_policy: \
    [{type: status_code, status_code: {status_codes: [ERROR]}}]}}";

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
    let assemblers = [0, 1].map(Host::Assembler);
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

/// Only a consumer's link names the first trace when the request comes.
#[test]
fn a_trace_that_is_only_linked_to_so_far_is_kept_once_it_begins() {
    let message = SdkSpan::new(Role::Message).enters(0, 60.0);
    let consumer = SdkSpan::new(Role::Consumer).enters(1, 10.0).linked_to(0, 0);
    let script = keeping().sdk_trace(&[message]).sdk_trace(&[consumer]).keep(20.0, [0]);
    assert_eq!(sent(&script.true_clocks().check()), [(0, Sampled, 1)]);
}

/// A write hangs while the trace is under way. Its newest entry is a consumer's link, long after the fault.
#[test]
fn a_fault_marks_a_kept_trace_although_its_last_entry_came_much_later() {
    let message = SdkSpan::new(Role::Message).child_of(0).enters(0, 20.5);
    let consumer = SdkSpan::new(Role::Consumer).enters(0, 120.0).linked_to(0, 1);
    let script = Script::receivers(1).lookback_seconds(300.0).sdk_trace(&[at(19.0), message]);
    let script = script.sdk_trace(&[consumer]).keep(140.0, [0]).ends_at(160.0).true_clocks();
    let hanging = Fault::SegmentsSlow(vec![Host::Receiver(0)], seconds(7.0));
    assert_eq!(marks(&script.fault(20.0..21.0, hanging).check()), ["receiver_outage"]);
}

/// The request for the last trace waits behind thousands, and its span is about to leave the lookback when it is made.
#[test]
fn the_lookback_stands_still_for_a_request_that_waits() {
    let script = keeping().bucket_takes(0.2).sdk_trace(&[at(10.0)]);
    let script = (0..150).fold(script, |it, time| it.sdk_trace(&[at(time.into())]));
    let script = script.keep(60.0, 1_000..6_000).keep(62.0, 6_000..11_000);
    let record = script.keep(65.0, [0]).true_clocks().check();
    assert!(record.offered[0].read_at.as_secs() > 80, "the request has not waited");
    assert_eq!(sent(&record), [(0, Sampled, 1)]);
}

/// Without a hold, the release has spans of blocks that are not owned yet. The request comes before those are.
#[test]
fn a_trace_is_resent_whole_just_after_its_release() {
    for asked_at in [6.2, 6.7, 7.5, 9.0] {
        let steps = (1..=44).step_by(2).map(|time| at(time.into()).child_of(0));
        let spans = Vec::from_iter([at(1.0).failed()].into_iter().chain(steps));
        let script = with_policy(DROP_ALL).hold_seconds(0.0).sdk_trace(&spans);
        let script = (0..80).fold(script, |it, time| it.sdk_trace(&[at(time.into())]));
        let record = script.keep(asked_at, [0]).true_clocks().check();
        let all: usize = sent(&record).iter().map(|it| it.2).sum();
        assert_eq!(all, spans.len(), "{asked_at}");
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

/// The second has a mark, and the start of the third has left the lookback by the time of the request.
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
            ((2, Resent, 2), ""),
        ];
        assert_eq!(all, expected.map(|it| (it.0, it.1.to_owned())), "{restart}");
        assert_eq!((record.counts.traces, record.counts.late_spans), (3, 2), "{restart}");
    }
}

const DROP_SMALL: &str = "{name: no, type: drop, drop: {drop_sub_policy: \
    [{type: span_count, span_count: {min_spans: 1, max_spans: 3}}]}}";
const DROP_QUICK: &str = "{name: no, type: drop, drop: {drop_sub_policy: \
    [{type: not, not: {not_sub_policy: {type: latency, latency: {threshold_ms: 150000}}}}]}}";

/// The simulation reads what exporters get only if there is a request. This one is for a trace that never comes.
fn with_outgrowable(policy: &str) -> Script {
    with_policy(policy).keep(195.0, [5_000])
}

/// The first trace outgrows the policy with its fourth span, when its first two have left the lookback. The second never does.
#[test]
fn an_error_trace_is_resent_whole_and_once_when_it_outgrows_its_drop() {
    for (policy, restart) in [(DROP_SMALL, 60.0), (DROP_SMALL, 160.3), (DROP_QUICK, 120.0)] {
        let late = [50.0, 100.0, 155.0, 180.0].map(|time| at(time).child_of(0));
        let script = with_outgrowable(policy)
            .sdk_trace(&[&[at(1.0).failed()][..], &late].concat())
            .sdk_trace(&[at(1.0).failed(), at(30.0).child_of(0)]);
        let script = (0..190).fold(script, |it, time| it.sdk_trace(&[at(time.into())]));
        let record = with_all_restarted(script.true_clocks(), restart).check();
        assert_eq!(sent(&record), [(0, Resent, 4), (0, Late, 1)], "{restart}");
        assert_eq!(marks(&record), ["", ""], "{restart}");
        assert_eq!((record.counts.traces, record.counts.late_spans), (2, 5), "{restart}");
    }
}

/// The `drop` stays in force, and the late spans come 90 s after the change, with a lookback of 300 s.
#[test]
fn so_it_is_after_an_unrelated_policy_was_added() {
    const KEEP_SLOW: &str = "{name: slow, type: latency, latency: {threshold_ms: 900000}}";
    let sent_with = |policies: &[&str]| {
        let late = [110.0; 3].map(|time| at(time).child_of(0));
        let script = with_outgrowable(DROP_SMALL)
            .lookback_seconds(300.0)
            .reconfigured_at(20.0, 5.0, 300.0, 30.0)
            .later_policies(Some(stored_policies(policies)))
            .sdk_trace(&[&[at(1.0).failed()][..], &late].concat());
        let script = (0..190).fold(script, |it, time| it.sdk_trace(&[at(time.into())]));
        let record = script.true_clocks().check();
        assert_eq!((record.counts.traces, record.counts.late_spans), (1, 3));
        sent(&record)
    };
    assert_eq!(sent_with(&[DROP_SMALL]), [(0, Resent, 4)]);
    assert_eq!(sent_with(&[DROP_SMALL, KEEP_SLOW]), [(0, Resent, 4)], "the trace stays dropped");
}

#[test]
fn error_traces_that_outgrow_their_drop_cost_no_request_each() {
    let script = |traces| {
        let late = [40.0, 80.0, 80.0].map(|time| at(time).child_of(0));
        let trace = [&[at(1.0).failed()][..], &late].concat();
        let script = (0..traces).fold(with_outgrowable(DROP_SMALL), |it, _| it.sdk_trace(&trace));
        (0..20).fold(script, |it, time| it.sdk_trace(&[at(f64::from(5 * time))]))
    };
    let record = assert_no_request_for_each_trace(script);
    assert_eq!(new_spans(&record, 399), [(Resent, 4)]);
}

/// How many spans an exporter of both classes sends of each output of the `trace`.
fn new_spans(record: &Record, trace: u128) -> Vec<(Section, usize)> {
    let offers = record.offers.iter().flatten().filter(|it| it.id.value() == trace + 1);
    let sent =
        offers.filter(|it| it.section != Arriving && matches!(it.notes.export, Export::Sent(_)));
    sent.map(|it| (it.section, it.spans.iter().filter(|it| !it.was_sampled).count())).collect()
}

/// It is exported as a sampled trace with a late record, fails, is dropped, and gets a further late span.
#[test]
fn a_resent_error_trace_leaves_out_what_its_sampled_trace_has_had() {
    let policies = stored_policies(&[KEEP_ALL, DROP_ERRORS]);
    let later = [at(12.0), at(24.0).failed(), at(36.0)].map(|it| it.child_of(0));
    let script = keeping().layout(|it| it.analysis.policies = Some(policies));
    let script = script.sdk_trace(&[&[at(1.0)][..], &later].concat()).keep(50.0, [0]);
    for restart in [33.0, 50.1, 50.6] {
        let record = with_all_restarted(script.clone().true_clocks(), restart).check();
        assert_eq!(
            new_spans(&record, 0),
            [(Sampled, 1), (SampledLate, 1), (Resent, 2)],
            "{restart}"
        );
    }
}

/// The first trace has failed, and the second fails after the request. Their large late records use the limit up.
#[test]
fn late_records_that_the_limit_has_left_out_are_resent_once() {
    let late = |time: f64, count| (0..count).map(move |_| at(time).child_of(0));
    let spans = |root| {
        Vec::from_iter(
            [root]
                .into_iter()
                .chain(late(12.0, 4_000))
                .chain(late(20.0, 4_000))
                .chain(late(30.0, 2)),
        )
    };
    let failing_later = [spans(at(1.0)), vec![at(70.0).child_of(0).failed()]].concat();
    let script = with_policy(KEEP_ALL).layout(|it| it.analysis.export_limit = Some(10));
    let script = script.sdk_trace(&spans(at(1.0).failed())).sdk_trace(&failing_later);
    let script = script.keep(50.0, [0, 1]).keep(55.0, [0, 1]).true_clocks();
    for restart in [40.0, 50.6] {
        // The checkers know no limit that leaves late records out.
        let record = etg_sim::run(&with_all_restarted(script.clone(), restart).scenario());
        for (trace, section, count) in [(0, Resent, 8_003), (1, SampledResent, 8_004)] {
            let sent = new_spans(&record, trace);
            let is_resent = sent.iter().any(|it| it.0 == section);
            assert!(
                is_resent && sent.iter().map(|it| it.1).sum::<usize>() == count,
                "{restart}: {sent:?}"
            );
        }
    }
}

/// Keeps all traces under a limit on exports that large late records use up, with other traces that move the lookback on.
fn limited(traces: &[&[SdkSpan]]) -> Script {
    let script = with_policy(KEEP_ALL).layout(|it| it.analysis.export_limit = Some(10));
    let script = traces
        .iter()
        .fold(script.lookback_seconds(20.0).hold_seconds(8.0), |it, spans| it.sdk_trace(spans));
    (0..20).fold(script, |it, time| it.sdk_trace(&[at(f64::from(5 * time))]))
}

/// This `root`, and three late records of so many spans each.
fn with_late_records(root: SdkSpan, spans: usize) -> Vec<SdkSpan> {
    let late = [10.0, 14.0, 18.0].map(|time| vec![at(time).child_of(0); spans]);
    [vec![root], late.concat()].concat()
}

/// Fails unless an exporter of both classes sends so many `spans` of the `trace`, each once, and not all by its first outputs.
#[track_caller]
fn assert_sent_once(record: &Record, trace: u128, spans: usize) {
    let offers = || record.offers.iter().flatten().filter(|it| it.id.value() == trace + 1);
    assert!(offers().any(|it| !matches!(it.notes.export, Export::Sent(_))), "nothing was left out");
    let sent =
        offers().filter(|it| it.section != Arriving && matches!(it.notes.export, Export::Sent(_)));
    let sent = Vec::from_iter(sent.flat_map(|it| &it.spans).filter(|it| !it.was_sampled));
    let distinct = BTreeSet::from_iter(sent.iter().map(|it| it.hash));
    assert_eq!((sent.len(), distinct.len()), (spans, spans), "{:?}", new_spans(record, trace));
}

#[test]
fn late_records_that_have_left_the_lookback_are_resent_from_the_store() {
    let [failing, healthy] = [at(1.0).failed(), at(1.0)].map(|it| with_late_records(it, 4_000));
    let script = limited(&[&failing, &healthy]).keep(70.0, [0, 1]).true_clocks();
    for restart in [50.0, 70.6] {
        // The checkers know no limit that leaves late records out.
        let record = etg_sim::run(&with_all_restarted(script.clone(), restart).scenario());
        (0..2).for_each(|trace| assert_sent_once(&record, trace, 12_001));
        assert!(marks(&record).iter().all(String::is_empty), "{restart}");
    }
}

/// The larger trace takes more spans than a row remembers. The request for an unknown trace only has the run record what exporters get.
#[test]
fn a_failure_after_the_lookback_sends_just_what_the_limit_has_left_out() {
    for spans in [4_000, 11_000] {
        let trace =
            [with_late_records(at(1.0), spans), vec![at(70.0).child_of(0).failed()]].concat();
        let record = etg_sim::run(&limited(&[&trace]).keep(1.0, [999]).true_clocks().scenario());
        assert_sent_once(&record, 0, trace.len());
    }
}

/// Error traces use the limit up while the job is output. It is kept once its first span has left the lookback, and then fails.
#[test]
fn a_kept_trace_that_fails_has_had_all_its_spans_exported() {
    let job = [at(10.0), at(28.0).child_of(0), at(55.0).child_of(0).failed()];
    let flood = (0..600).map(|it| vec![at(1.0 + f64::from(it / 40)).failed()]);
    let script = flood.fold(limited(&[&job]), |script, it| script.sdk_trace(&it));
    assert_sent_once(&etg_sim::run(&script.keep(42.0, [0]).true_clocks().scenario()), 0, 3);
}

/// The traces take 80% of the limit, and each fails later with one more span.
#[test]
fn a_sampled_trace_that_fails_is_charged_only_for_its_new_spans() {
    let script = with_policy(KEEP_ALL).layout(|it| it.analysis.export_limit = Some(50));
    let script = (0..200).map(|it| 1.0 + f64::from(it) / 2.0).fold(script, |script, time| {
        let failure = at(time + 12.0).child_of(0).failed();
        script.sdk_trace(&[vec![at(time)], vec![at(time).child_of(0); 18], vec![failure]].concat())
    });
    let counts = script.true_clocks().check().counts;
    assert_eq!(
        (counts.sampled_traces, counts.sampled_over_limit, counts.traces_over_limit),
        (200, 0, 0)
    );
}

/// They were exported as sampled traces, so each span must be looked up. Their starts have left the lookback.
#[test]
fn resent_traces_cost_no_request_each() {
    let script = |traces| {
        let policies = stored_policies(&[KEEP_ALL, DROP_ERRORS]);
        let script = keeping().layout(|it| it.analysis.policies = Some(policies));
        let script = (0..traces)
            .fold(script, |it, _| it.sdk_trace(&[at(1.0), at(20.0).child_of(0).failed()]));
        let script = (0..20).fold(script, |it, time| it.sdk_trace(&[at(f64::from(5 * time))]));
        script.keep(70.0, 0..traces as usize)
    };
    let record = assert_no_request_for_each_trace(script);
    assert_eq!(new_spans(&record, 399), [(Sampled, 1), (Resent, 1)]);
}

/// The first consumer awaits its parent. The second goes on working, and links to a further trace meanwhile.
#[test]
fn the_links_of_a_held_trace_are_followed_before_those_traces_leave_the_lookback() {
    let message = |time| SdkSpan::new(Role::Message).enters(0, time);
    let consumer = |time, trace| SdkSpan::new(Role::Consumer).enters(1, time).linked_to(trace, 0);
    let work = (0..18).map(|it| at(48.0 + 3.0 * f64::from(it)).child_of(0));
    let working = [consumer(45.0, 1).failed(), consumer(60.0, 2).child_of(0)];
    for restart in [50.3, 55.0, 150.0] {
        let script = keeping()
            .layout(|it| it.follows_links = true)
            .sdk_trace(&[message(1.0)])
            .sdk_trace(&[message(1.0)])
            .sdk_trace(&[message(20.0)])
            .sdk_trace(&[SdkSpan::new(Role::Server), consumer(45.0, 0).child_of(0).failed()])
            .sdk_trace(&Vec::from_iter(working.clone().into_iter().chain(work.clone())));
        let script = (0..130).fold(script, |it, time| it.sdk_trace(&[at(time.into())]));
        let mut sent = sent(&with_all_restarted(script.true_clocks(), restart).check());
        sent.sort_by_key(|it| it.0);
        assert_eq!(sent[..3], [0, 1, 2].map(|it| (it, Sampled, 1)), "{restart}");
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
