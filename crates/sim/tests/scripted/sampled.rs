//! Sampling policies, with a reach of 5 s.

use etg_rpc::protocol::Purpose;
use etg_sim::{Fault, Host, Record, Role, Script, SdkSpan, seconds, stored_policies};

const SLOW: &str = "{name: slow, type: latency, latency: {threshold_ms: 2000}}";
const ROOT: &str = "{type: ottl_condition, ottl_condition: {span: ['IsRootSpan()']}}";
const ALL: &str = "{name: all, type: always_sample}";

pub fn sampling(policies: &[&str]) -> Script {
    let script = Script::files(2)
        .format("otlp-proto".parse().unwrap())
        .reach_seconds(5.0)
        .lookback_seconds(300.0)
        .hold_seconds(30.0);
    script.layout(|it| it.analysis.policies = Some(stored_policies(policies)))
}

/// A short span that enters at this time, and leaves no open end.
pub fn at(seconds: f64) -> SdkSpan {
    SdkSpan::new(Role::Internal).enters(seconds as usize % 2, seconds).lasts(0.01)
}

/// Whether each is a late record, and the number of its spans.
pub fn sampled(record: &Record) -> Vec<(bool, usize)> {
    record.sampled.iter().map(|it| (it.is_late, it.items.len())).collect()
}

pub fn with_all_restarted(script: Script, at: f64) -> Script {
    let hosts = [Host::Assembler(0), Host::Assembler(1), Host::Collector(0), Host::Collector(1)];
    hosts.into_iter().fold(script, |it, host| it.fault(at..at + 0.5, Fault::Crash(host)))
}

/// A message waits in a queue, and a job makes many short calls. Neither shows within 30 s that it is slow.
#[test]
fn a_slow_trace_is_found_as_far_back_as_the_lookback() {
    let job = Vec::from_iter((0..7).map(|it| at(1.0 + 10.0 * f64::from(it))));
    for restart in [45.0, 245.0, 252.0, 255.5, 280.0] {
        let script = sampling(&["{name: slow, type: latency, latency: {threshold_ms: 60000}}"])
            .sdk_trace(&job)
            .sdk_trace(&[at(1.0), at(250.0).child_of(0)]);
        let record = with_all_restarted(script.true_clocks().ends_at(290.0), restart).check();
        assert_eq!(sampled(&record), [(false, 7), (false, 2)], "{restart}");
    }
}

/// The error traces of the window would wait for that search.
#[test]
fn a_trace_that_turns_slow_within_the_reach_needs_no_search() {
    let slow = |it: Script, time: u32| {
        it.sdk_trace(&[at(time.into()), at(f64::from(time) + 3.0).child_of(0)])
    };
    let record = (10..40).fold(sampling(&[SLOW]), slow).true_clocks().check();
    assert_eq!(sampled(&record), [(false, 2); 30]);
    let mut purposes = record.calls.iter().filter_map(|it| it.purpose);
    assert!(!purposes.any(|it| matches!(it, Purpose::Search | Purpose::Turn)));
}

/// Error traces would wait while the collectors read the whole lookback again.
#[test]
fn a_takeover_finds_the_times_of_the_lookback_in_the_store() {
    let script = sampling(&[SLOW]).sdk_trace(&[at(1.0), at(210.0).child_of(0)]);
    let script = (2..220).fold(script, |it, time| it.sdk_trace(&[at(time.into())]));
    let record = with_all_restarted(script.true_clocks(), 200.0).check();
    assert_eq!(sampled(&record), [(false, 2)]);
    let calls = record.calls.iter().filter(|it| it.kind == etg_sim::CallKind::Synopses);
    let calls = calls.filter(|it| (200..220).contains(&it.at.as_secs())).count();
    assert!(calls < 100, "{calls} calls, with 200 blocks in the lookback");
}

#[test]
fn a_slow_trace_of_short_spans_is_kept_whole_whenever_all_nodes_restart() {
    for restart in [2.0, 8.5, 10.5, 13.0, 14.5, 16.0, 25.0] {
        let script = sampling(&[SLOW])
            .sdk_trace(&[at(1.0), at(9.0).child_of(0), at(11.0).child_of(0), at(100.0).child_of(0)])
            .sdk_trace(&[at(1.0), at(2.0).child_of(0)]);
        let record = with_all_restarted(script.true_clocks(), restart).check();
        assert_eq!(sampled(&record), [(false, 3), (true, 1)], "{restart}");
    }
}

/// Only the first span is a trigger, and its row is dropped twice before the third span comes.
#[test]
fn a_trace_is_judged_again_when_a_later_span_completes_an_and() {
    let both = "{name: both, type: and, and: {and_sub_policy: [\
        {type: ottl_condition, ottl_condition: {span: ['IsRootSpan()']}}, {type: span_count, span_count: {min_spans: 3}}]}}";
    for restart in [10.0, 14.0, 18.0, 19.0, 41.0, 45.0, 46.0, 48.0, 70.0] {
        let later = [13.0, 40.0, 44.0, 100.0].map(|it| at(it).child_of(0));
        let script = sampling(&[both])
            .sdk_trace(&[&[at(1.0)][..], &later].concat())
            .sdk_trace(&[&[at(1.0)][..], &later[..2]].concat())
            .sdk_trace(&[at(1.0), at(13.0).child_of(0)]);
        let record = with_all_restarted(script.true_clocks(), restart).check();
        let mut kept = sampled(&record);
        kept.sort_unstable();
        assert_eq!(kept, [(false, 3), (false, 4), (true, 1)], "{restart}");
    }
    // The window that lists the last span also owns it.
    let script = sampling(&[both]).true_clocks();
    let script = script.clone().fault(38.0..60.0, Fault::StoreCut(script.hosts()));
    let script = (30..80).fold(script, |it, time| it.sdk_trace(&[at(time.into())]));
    let script = script.sdk_trace(&[at(1.0), at(13.0).child_of(0), at(40.0).child_of(0)]);
    assert_eq!(sampled(&script.check()), [(false, 3)]);
}

/// Only the first span is a trigger. The second ends the match of the `drop`.
#[test]
fn a_trace_is_judged_again_when_it_outgrows_a_drop() {
    let roots = "{name: roots, type: ottl_condition, ottl_condition: {span: ['IsRootSpan()']}}";
    let single = "{name: single, type: drop, drop: {drop_sub_policy: [\
        {type: span_count, span_count: {min_spans: 1, max_spans: 1}}]}}";
    let script = sampling(&[single, roots]).sdk_trace(&[at(1.0), at(23.0).child_of(0)]);
    assert_eq!(sampled(&script.sdk_trace(&[at(2.0)]).true_clocks().check()), [(false, 2)]);
}

#[test]
fn a_sampled_trace_is_as_prompt_as_an_error_trace() {
    let record = sampling(&[SLOW])
        .sdk_trace(&[at(10.0).lasts(3.0)])
        .sdk_trace(&[at(60.0)])
        .true_clocks()
        .check();
    assert!(
        (15..18).contains(&record.sampled[0].read_at.as_secs()),
        "{:?}",
        record.sampled[0].read_at
    );
}

#[test]
fn a_sampled_trace_that_fails_later_comes_again_as_an_error_trace() {
    for restart in [3.0, 30.0, 61.0, 90.0] {
        let script = sampling(&[ALL])
            .sdk_trace(&[at(1.0), at(60.0).child_of(0).failed(), at(120.0).child_of(0)])
            .sdk_trace(&[at(1.0), at(4.0).child_of(0).failed()]);
        let record = with_all_restarted(script.true_clocks(), restart).check();
        assert_eq!(
            (sampled(&record), record.counts.traces, record.counts.late_records),
            (vec![(false, 1)], 2, 1)
        );
        assert_eq!(record.superseding, [record.sampled[0].id]);
    }
}

/// The policies change at 20 s. A trace of 3 s and one of 12 s enter each second, but for those around the change.
#[test]
fn a_trace_is_judged_by_the_policies_under_which_it_has_entered() {
    let over =
        |seconds| format!("{{name: over, type: latency, latency: {{threshold_ms: {seconds}000}}}}");
    let changes = [(Some(over(10)), [16, 16, 0, 10]), (None, [16, 16, 0, 0])];
    for ((later, expected), fault) in
        changes.iter().flat_map(|it| [0, 1, 2].map(|fault| (it, fault)))
    {
        let script = (3..19).chain(40..50).fold(sampling(&[&over(2)]), |script, time| {
            // The number of spans tells the four sorts of trace apart.
            let trace = |lasts, spans| {
                vec![at(time.into()).lasts(lasts); spans + 2 * usize::from(time > 20)]
            };
            script.sdk_trace(&trace(3.0, 1)).sdk_trace(&trace(12.0, 2))
        });
        let script = script.reconfigured_at(20.0, 5.0, 300.0, 30.0).true_clocks();
        let script = script.later_policies(later.as_ref().map(|it| stored_policies(&[it])));
        let script = match fault {
            0 => script,
            1 => with_all_restarted(script, 22.0),
            _ => script.fault_of_each(8.0..25.0, Fault::Pause, &[0, 1].map(Host::Assembler)),
        };
        let kept = sampled(&script.check());
        let counts = [1, 2, 3, 4].map(|spans| kept.iter().filter(|it| it.1 == spans).count());
        assert_eq!(counts, *expected, "{later:?} with fault {fault}");
    }
}

#[test]
fn a_drop_policy_sees_the_whole_trace_and_drops_no_error() {
    let drop = "{name: large, type: drop, drop: {drop_sub_policy: [{name: n, type: span_count, span_count: {min_spans: 2}}]}}";
    let script = sampling(&[ALL, drop])
        .sdk_trace(&[at(1.0), at(4.0).child_of(0)])
        .sdk_trace(&[at(1.0), at(4.0).child_of(0).failed()])
        .sdk_trace(&[at(30.0)]);
    let record = script.true_clocks().check();
    assert_eq!((sampled(&record), record.counts.traces), (vec![(false, 1)], 1));
}

/// Bug 1083. The last span began with the others, and enters when they have left the lookback.
#[test]
fn a_dropped_trace_stays_dropped_beyond_the_lookback() {
    let drop = "{name: large, type: drop, drop: {drop_sub_policy: [{name: n, type: span_count, span_count: {min_spans: 2}}]}}";
    let script = sampling(&[ALL, drop])
        .lookback_seconds(20.0)
        .hold_seconds(10.0)
        .sdk_trace(&[at(1.0), at(4.0).child_of(0), at(100.0).child_of(0).lasts(98.0)])
        .sdk_trace(&[at(100.0).lasts(98.0)]);
    let script =
        [30.0, 60.0, 90.0, 130.0].into_iter().fold(script, |it, time| it.sdk_trace(&[at(time)]));
    let record = with_all_restarted(script.true_clocks(), 70.0).check();
    assert_eq!(sampled(&record), [(false, 1); 5]);
}

#[test]
fn a_rate_limit_holds_through_a_restart() {
    let script =
        sampling(&["{name: few, type: rate_limiting, rate_limiting: {spans_per_second: 10}}"]);
    let script =
        (0..1_500).fold(script, |it, n| it.sdk_trace(&[at(1.0 + f64::from(n / 10) / 5.0)]));
    let kept =
        with_all_restarted(script.sdk_trace(&[at(60.0)]).true_clocks(), 15.0).check().sampled.len();
    assert!((200..400).contains(&kept), "{kept} in 30 s");
}

/// The first span is within the lookback of the trigger, and not within that of the error.
#[test]
fn a_takeover_changes_nothing_for_an_error_that_has_replaced_a_sampled_row() {
    let mut spans = vec![at(1.0), at(19.0).child_of(0).lasts(3.0)];
    spans.extend([22.0, 25.0, 28.0, 31.0, 34.0].map(|it| at(it).child_of(0)));
    spans.push(at(35.0).child_of(0).failed());
    let script = sampling(&[SLOW])
        .nodes(2, 2)
        .lookback_seconds(20.0)
        .hold_seconds(10.0)
        .sdk_trace(&spans)
        .true_clocks();
    // A row that stays pending keeps the saved rows of its time from being deleted.
    let other = [18.0, 21.0, 24.0, 27.0, 30.0, 33.0, 36.0].map(|it| at(it).lasts(3.0));
    let script = script.sdk_trace(&other);
    assert_eq!(with_all_restarted(script.clone(), 36.0).check().output, script.check().output);
}

/// As above, but the sampled row is dropped as too long before the error comes.
#[test]
fn an_error_does_not_get_the_saved_spans_of_the_sampled_row_that_was_dropped() {
    let mut spans = vec![at(1.0), at(19.0).lasts(3.0), at(42.0).failed()];
    spans.extend([22.0, 25.0, 28.0, 31.0, 34.0].map(at));
    let script = sampling(&[
        "{name: brief, type: latency, latency: {threshold_ms: 2000, upper_threshold_ms: 4000}}",
    ]);
    let script = script.nodes(2, 2).lookback_seconds(30.0).hold_seconds(10.0).sdk_trace(&spans);
    let pending = Vec::from_iter((6..16).map(|it| at(f64::from(3 * it)).lasts(3.0)));
    let script = script.sdk_trace(&pending).true_clocks();
    assert_eq!(with_all_restarted(script.clone(), 43.0).check().output, script.check().output);
}

/// The first three spans are within the lookback of the trigger, and not within that of the error.
#[test]
fn a_held_sampled_trace_loses_no_span_by_failing() {
    let job = (0..12).map(|it| match (it, at(1.0 + 3.0 * f64::from(it))) {
        (5, span) => span.lasts(3.0),
        (11, span) => span.failed(),
        (_, span) => span,
    });
    let long = "{name: long, type: ottl_condition, ottl_condition: {span: ['end_time - start_time > Duration(\"2s\")']}}";
    let script = sampling(&[long]).nodes(2, 2).lookback_seconds(25.0).hold_seconds(10.0);
    let script = (1..60)
        .fold(script.sdk_trace(&Vec::from_iter(job)), |it, time| it.sdk_trace(&[at(time.into())]));
    for restart in [20.0, 33.0, 34.5, 36.0, 38.5, 55.0] {
        let Record { counts, output, .. } =
            with_all_restarted(script.clone().true_clocks(), restart).check();
        let spans = output.split(|&it| it == b'\n').filter(|it| !it.is_empty()).count();
        assert_eq!((counts.traces, spans, counts.possibly_incomplete), (1, 12, 0), "{restart}");
    }
}

/// The job is output at the end of its lookback, and fails over a lookback after its first late records. Its last span needs
/// the first as its parent, so the error trace is whole only with both the sampled trace and those records.
#[test]
fn a_sampled_trace_that_fails_much_later_has_all_its_spans_as_an_error_trace() {
    let job = |seconds: &[u32]| {
        let spans = seconds.iter().map(|&it| at(it.into()).child_of(0));
        Vec::from_iter([at(1.0)].into_iter().chain(spans).chain([at(70.0).child_of(0).failed()]))
    };
    let steady = Vec::from_iter((3..70).step_by(2));
    for (seconds, restart) in
        [(&steady[..], 30.0), (&steady, 73.0), (&steady, 79.0), (&[2, 12], 60.0)]
    {
        let script = sampling(&[ALL]).nodes(2, 2).lookback_seconds(20.0).hold_seconds(8.0);
        let script = (1..95)
            .fold(script.sdk_trace(&job(seconds)), |it, time| it.sdk_trace(&[at(time.into())]));
        let Record { counts, output, .. } =
            with_all_restarted(script.true_clocks(), restart).check();
        let spans = output.split(|&it| it == b'\n').filter(|it| !it.is_empty()).count();
        assert_eq!((counts.traces, spans), (1, seconds.len() + 2), "{restart}");
    }
}

/// The job is no longer watched when its second span comes, and nothing is left of that span when the job fails. The span that
/// the error trace takes is the parent of the error, so no open end shows the loss.
#[test]
fn an_error_trace_that_takes_its_root_from_the_sampled_output_is_marked_for_a_span_in_between() {
    let policy = format!("{{name: roots, type: and, and: {{and_sub_policy: [{ROOT}]}}}}");
    let job = [
        SdkSpan::new(Role::Server).enters(0, 1.0).lasts(0.01),
        at(60.0).child_of(0),
        at(250.0).child_of(0).failed(),
    ];
    let script = sampling(&[&policy]).lookback_seconds(20.0).hold_seconds(8.0).sdk_trace(&job);
    let script = (1..52).fold(script, |it, time| it.sdk_trace(&[at(f64::from(5 * time))]));
    let script = script.true_clocks().declares(|it| it.patience_millis = 60_000);
    let Record { counts, output, .. } = script.check();
    let spans = output.split(|&it| it == b'\n').filter(|it| !it.is_empty()).count();
    assert_eq!((counts.traces, spans), (1, 2));
    assert_eq!(counts.possibly_incomplete, 1, "the trace is partial and has no mark");
}

/// The simulator makes every part again from a store that has kept everything, so what was gone at the time must be recorded.
#[test]
fn an_error_trace_whose_sampled_spans_have_expired_is_marked_and_comes_out_the_same_again() {
    let job = [at(1.0), at(12.0).child_of(0), at(24.0).child_of(0), at(40.0).child_of(0).failed()];
    let script = sampling(&[ALL]).lookback_seconds(20.0).hold_seconds(8.0).sdk_trace(&job);
    let script = (2..60).fold(script, |script, time| script.sdk_trace(&[at(time.into())]));
    let script = script.true_clocks().layout(|it| {
        (it.retention.sampled_age, it.retention.interval) = (Some(seconds(1.0)), seconds(0.5));
    });
    let Record { counts, .. } = script.check();
    assert_eq!((counts.traces, counts.possibly_incomplete), (1, 1));
}

/// The second row of the trace may be held for a lookback from its own trigger, and so gets all spans.
#[test]
fn a_takeover_does_not_give_a_row_the_trigger_of_one_that_was_dropped() {
    let several = "{name: several, type: span_count, span_count: {min_spans: 2}}";
    let growing = |from: u32| Vec::from_iter((0..19).map(|n| at(f64::from(from + 3 * n))));
    let script = sampling(&[several])
        .nodes(2, 2)
        .lookback_seconds(60.0)
        .hold_seconds(10.0)
        .sdk_trace(&growing(1));
    let script = (0..10).fold(script, |it, _| it.sdk_trace(&[vec![at(2.0)], growing(16)].concat()));
    // Small batches of rows make the takeover meet some later triggers first.
    for batch_length in [3, 4, 5] {
        let script = script
            .clone()
            .layout(|it| it.assemblers.iter_mut().for_each(|it| it.set_bytes = 256 * batch_length));
        let record = with_all_restarted(script.sdk_trace(&[at(100.0)]).true_clocks(), 18.0).check();
        assert_eq!(sampled(&record), [vec![(false, 19)], vec![(false, 20); 10]].concat());
    }
}

#[test]
fn a_delayed_span_is_output_although_retention_has_deleted_its_sampled_trace() {
    let script = sampling(&[ALL]).lookback_seconds(10.0).hold_seconds(5.0);
    let script = script.sdk_trace(&[at(1.0), at(70.0).child_of(0).ended_at(1.0)]);
    let script = (2..75).fold(script, |script, time| script.sdk_trace(&[at(time.into())]));
    let script = script.true_clocks().layout(|it| {
        (it.retention.sampled_age, it.retention.interval) = (Some(seconds(1.0)), seconds(0.5));
    });
    let record = with_all_restarted(script, 60.0).check();
    assert!(record.deletions.sampled_objects > 50 && sampled(&record).contains(&(true, 1)));
}

/// The senders' patience is so short that the records of those traces expire too.
#[test]
fn sampled_traces_expire_alone_and_still_come_once() {
    let script = sampling(&[ALL]).lookback_seconds(10.0).hold_seconds(5.0);
    let script = script.declares(|it| it.patience_millis = 1_000);
    let script = (1..60).map(f64::from).fold(script, |script, time| {
        script.sdk_trace(&[at(time), at(time + 3.0).child_of(0)]).sdk_trace(&[at(time).failed()])
    });
    let script = script.true_clocks().layout(|it| {
        (it.retention.sampled_age, it.retention.interval) = (Some(seconds(1.0)), seconds(0.5));
    });
    let record = with_all_restarted(script, 45.0).check();
    assert_eq!(sampled(&record), [(false, 2); 59]);
    assert!(record.deletions.sampled_objects > 100 && record.deletions.objects == 0);
}

/// So many healthy traces a second for 30 s, on a cluster that is assured of doing 40.
fn beside_errors(healthy_per_second: u32) -> Script {
    let script = sampling(&[ALL]).layout(|it| {
        (it.pace.shard_spans_per_second, it.pace.shed_min) = (150, Default::default());
    });
    let times =
        (0..30 * healthy_per_second).map(|n| 1.0 + f64::from(n * 5 / healthy_per_second) / 5.0);
    let script = times.fold(script, |it, time| it.sdk_trace(&[at(time)]));
    (1..40).fold(script, |it, time| it.sdk_trace(&[at(time.into()).failed()])).true_clocks()
}

/// The operator gives `--shed`.
fn shedding(script: Script) -> Script {
    script.layout(|it| it.pace.may_shed = true)
}

#[test]
fn policies_that_ask_for_too_much_are_shed_and_that_is_counted() {
    let Record { counts, .. } = with_all_restarted(shedding(beside_errors(150)), 20.0).check();
    assert_eq!(counts.traces, 39);
    assert!((400..1_200).contains(&counts.sampled_traces), "{counts:?}");
    assert!((4_000..5_000).contains(&(counts.sampled_traces + counts.shed_traces)), "{counts:?}");
}

/// The cluster is assured of doing 1,200 of these traces.
#[test]
fn shedding_keeps_about_as_much_as_the_cluster_can_do() {
    let Record { counts, .. } = with_all_restarted(shedding(beside_errors(150)), 20.0).check();
    assert!((1_000..2_200).contains(&counts.sampled_traces), "it sheds too much: {counts:?}");
}

#[test]
fn policies_that_ask_for_too_much_lose_no_trace_by_default() {
    let Record { counts, .. } = with_all_restarted(beside_errors(150), 20.0).check();
    assert_eq!((counts.traces, counts.sampled_traces, counts.shed_traces), (39, 4_500, 0));
}

/// The cluster is assured of doing under half of these traces, and can in fact do all.
#[test]
fn shedding_ends_for_good_once_windows_stay_prompt_with_the_whole_load() {
    let script = shedding(sampling(&[ALL])).layout(|it| {
        (it.pace.shard_spans_per_second, it.pace.shed_min) = (30, Default::default());
    });
    let times = (0..300 * 20).map(|n| 1.0 + f64::from(n / 4) / 5.0);
    let record = times.fold(script, |it, time| it.sdk_trace(&[at(time)])).true_clocks().check();
    let kept = |from: f64| {
        let minute = seconds(from)..seconds(from + 60.0);
        record.sampled.iter().filter(|it| minute.contains(&it.read_at)).count()
    };
    let kept = [15.0, 180.0, 240.0].map(kept);
    assert!(kept[0] < 600 && kept[1] > 1_180 && kept[2] > 1_180, "{kept:?}");
}

#[test]
fn a_backlog_sheds_nothing() {
    let hosts = [Host::Assembler(0), Host::Assembler(1)];
    let script = hosts
        .into_iter()
        .fold(shedding(beside_errors(30)), |it, host| it.fault(3.0..25.0, Fault::Crash(host)));
    let Record { counts, .. } = script.check();
    assert_eq!((counts.sampled_traces, counts.shed_traces, counts.by_policy.0[0]), (900, 0, 939));
}

/// The logical clock leaves out most of these faults, and a log of requests has no outage by them.
#[test]
fn the_backlog_in_a_log_of_requests_is_not_shed() {
    let nodes = [Host::Assembler, Host::Collector];
    for (node, fault) in
        nodes.into_iter().flat_map(|it| [Fault::Pause, Fault::Crash].map(|fault| (it, fault)))
    {
        let script = shedding(Script::receivers(1).nodes(2, 2)).layout(|it| {
            it.analysis.policies = Some(stored_policies(&[ALL]));
            let least = etg_core::Triggered { traces: 40, spans: 40 };
            (it.pace.shard_spans_per_second, it.pace.shed_min) = (30, least);
        });
        let script =
            (0..1_200).fold(script, |it, n| it.sdk_trace(&[at(1.0 + f64::from(n / 4) / 5.0)]));
        let record =
            script.true_clocks().fault_of_each(8.0..50.0, fault, &[0, 1].map(node)).check();
        assert_eq!(record.sampled.len(), 1_200, "{:?}", fault(node(0)));
    }
}

#[test]
fn the_limit_on_exports_holds_through_restarts_and_late_records_follow_their_traces() {
    let script = sampling(&[ALL]).layout(|it| it.analysis.export_limit = Some(10));
    let script = (0..1_500).fold(script, |script, n| {
        let seconds = 1.0 + f64::from(n / 10) / 5.0;
        let root = if n % 5 == 0 { at(seconds) } else { at(seconds).failed() };
        script.sdk_trace(&[root, at(seconds + 60.0).child_of(0)][..1 + usize::from(n % 49 == 0)])
    });
    let restarted =
        [12.0, 20.0, 28.0, 70.0].into_iter().fold(script.true_clocks(), with_all_restarted);
    let counts = restarted.check().counts;
    assert_eq!((counts.traces, counts.sampled_traces), (1_200, 300));
    // The credit of 200, and 10 for each of the 30 s.
    assert!((300..520).contains(&counts.exported().0), "{counts:?}");
    assert!(counts.sampled_over_limit > 270 && counts.unexported_late_records > 10, "{counts:?}");
}

/// SDKs export every 5 s.
#[test]
fn a_rate_limit_holds_in_bursts() {
    let script =
        sampling(&["{name: few, type: rate_limiting, rate_limiting: {spans_per_second: 10}}"]);
    let script = (0..3_000).fold(script, |it, n| it.sdk_trace(&[at(1.0 + f64::from(n / 750 * 5))]));
    let kept = script.sdk_trace(&[at(40.0)]).true_clocks().check().sampled.len();
    assert!((80..=220).contains(&kept), "{kept} in 20 s");
}

/// Only one call in three has a server span. The last trace fails, and its call has got its reply.
#[test]
fn sampled_traces_do_not_make_an_error_trace_await_an_unusual_span() {
    let call = |time| vec![at(time), SdkSpan::new(Role::Call).child_of(0).enters(0, time)];
    let script = (1..=45).fold(sampling(&[ALL]), |script, number| {
        let mut spans = call(f64::from(number) / 4.0);
        let callee = SdkSpan::new(Role::Server).child_of(1).enters(1, f64::from(number) / 4.0);
        spans.extend((number % 3 == 0).then_some(callee));
        script.sdk_trace(&spans)
    });
    let failing = [call(30.0), vec![at(30.0).child_of(0).failed()]].concat();
    let record = script.sdk_trace(&failing).sdk_trace(&[at(70.0)]).true_clocks().check();
    assert_eq!((record.counts.traces, record.counts.possibly_incomplete), (1, 0));
}

/// How many traces a policy keeps that asks for a root and one span more than those that come at first.
fn kept_after_one_more_than(spans: usize) -> usize {
    let both = format!(
        "{{name: both, type: and, and: {{and_sub_policy: [{ROOT}, {{type: span_count, span_count: {{min_spans: {}}}}}]}}}}",
        spans + 1
    );
    let mut trace = vec![at(1.0)];
    trace.extend((1..spans).map(|_| at(1.0).child_of(0)).chain([at(20.0).child_of(0)]));
    sampling(&[&both]).sdk_trace(&trace).true_clocks().check().sampled.len()
}

#[test]
fn a_later_span_completes_an_and_in_a_trace_of_a_thousand() {
    assert_eq!(kept_after_one_more_than(1_000), 1);
}

#[test]
fn a_later_span_completes_an_and_in_a_larger_trace() {
    assert_eq!(kept_after_one_more_than(1_001), 1, "the large trace is not judged again");
}

/// Each trace has a heartbeat that completes nothing. The second then gets its last part, and the third stays without.
#[test]
fn the_parts_of_an_and_add_up_over_the_pauses_of_a_large_trace() {
    let lasts = |seconds| {
        format!(
            "{{type: ottl_condition, ottl_condition: {{span: ['end_time - start_time == Duration(\"{seconds}s\")']}}}}"
        )
    };
    let all = format!(
        "{{name: all, type: and, and: {{and_sub_policy: [{ROOT}, {}, {}]}}}}",
        lasts(2),
        lasts(3)
    );
    let trace = |last_seconds| {
        let later = [at(10.0), at(20.0).lasts(2.0), at(30.0), at(40.0).lasts(last_seconds)];
        let children = std::iter::repeat_n(at(1.0), 1_100).chain(later).map(|it| it.child_of(0));
        Vec::from_iter([at(1.0)].into_iter().chain(children))
    };
    let script = sampling(&[&all]).nodes(2, 2).sdk_trace(&trace(3.0)).sdk_trace(&trace(4.0));
    for restart in [15.0, 35.0] {
        let record = with_all_restarted(script.clone().true_clocks(), restart).check();
        assert_eq!(sampled(&record), [(false, 1_105)], "{restart}");
    }
}

#[test]
fn a_further_span_gives_no_second_chance_with_a_rate_limit() {
    let and = |name: &str, other: &str| {
        format!("{{name: {name}, type: and, and: {{and_sub_policy: [{ROOT}, {other}]}}}}")
    };
    let limited = and("limited", "{type: rate_limiting, rate_limiting: {spans_per_second: 4}}");
    let unrelated = "{name: unrelated, type: and, and: {and_sub_policy: [\
        {type: string_attribute, string_attribute: {key: tenant, values: [a]}}, {type: span_count, span_count: {min_spans: 9}}]}}";
    let script = (0..200).fold(sampling(&[&limited, unrelated]).true_clocks(), |script, it| {
        script.sdk_trace(&[at(1.0), at(30.0 + f64::from(it)).child_of(0)])
    });
    let kept = sampled(&script.check());
    assert!(kept.contains(&(false, 1)) && !kept.contains(&(false, 2)), "{kept:?}");
}

/// Under a bare limit, every span is a trigger.
#[test]
fn a_further_trigger_gives_no_second_chance_with_a_rate_limit() {
    let few = "{name: few, type: rate_limiting, rate_limiting: {spans_per_second: 4}}";
    let three = "{name: three, type: span_count, span_count: {min_spans: 3}}";
    let script = (0..200).fold(sampling(&[few, three]).true_clocks(), |script, it| {
        let later = at(30.0 + f64::from(it)).child_of(0);
        script.sdk_trace(&[vec![at(1.0)], vec![later; 1 + usize::from(it % 10 == 0)]].concat())
    });
    let kept = sampled(&with_all_restarted(script, 20.0).check());
    let count = |wanted| kept.iter().filter(|&&it| it == wanted).count();
    assert!(count((false, 1)) > 0 && count((false, 2)) == 0, "{kept:?}");
    assert_eq!(count((false, 3)) + count((true, 2)), 20, "another policy still keeps its traces");
}
