//! Transactions, deletion and failing brokers.

use etg_core::{Bounds, StreamPlan};
use etg_planner::Cause;
use etg_sim::Fault::*;
use etg_sim::Host::{Assembler, Collector};
use etg_sim::{Script, error, seconds, span};

fn topic() -> Script {
    Script::topic(3).reach_seconds(5.0)
}

fn with_all_nodes_down(script: Script, during: std::ops::Range<f64>) -> Script {
    let hosts = (0..3).map(Collector).chain((0..3).map(Assembler));
    hosts.fold(script, |script, host| script.fault(during.clone(), Crash(host)))
}

/// A stream processor with exactly-once delivery always has a transaction open.
#[test]
fn a_producer_that_commits_every_two_seconds_does_not_stop_the_output() {
    let starts = (0..30).map(|number| 2.0 * f64::from(number));
    let script = starts.fold(topic(), |script, at| {
        script.transaction(1, at..at + 2.0).trace(&[span(1, at + 0.1)])
    });
    let record = script.trickle(0.5..40.0).waits_at_most(6.0).blames_no_node().check();
    assert!(record.last_output_at() < seconds(39.5 + 5.0 + 2.0 + 1.0));
}

/// The stand-in has released the records that the leader asks for next, and the dead collector never
/// confirms that they are gone. With a reach in lines, the leader has no plan to write that could be refused.
#[test]
fn a_leader_that_wakes_up_with_nothing_to_plan_looks_for_newer_plans() {
    Script::topic(1)
        .nodes(2, 2)
        .traffic(6.0..40.0)
        .deletes_released_records()
        .fault(5.0..25.0, Pause(Assembler(0)))
        .fault(24.0.., Crash(Assembler(1)))
        .fault(24.0.., Crash(Collector(1)))
        .check();
}

#[test]
fn a_span_behind_an_open_transaction_is_waited_for() {
    let script = topic().trace(&[error(0, 1.0), span(1, 6.0)]).transaction(1, 5.9..15.0);
    let record = script.waits_at_most(6.0).check();
    assert!(
        record
            .delays
            .iter()
            .all(|&(at, cause)| cause == Cause::OpenTransaction && at < seconds(15.5))
    );
    assert!(!record.delays.is_empty(), "the leader does not say what it waits for");
}

#[test]
fn a_span_that_waits_for_stalled_replication_is_waited_for() {
    let script = topic().outage(1, 2.0..30.0).outages_are_stalls().trickle(0.5..1.5);
    let script = script.trace(&[error(0, 1.0), span(1, 2.0).retried_at(30.0)]);
    assert_eq!(script.blames_no_node().waits_at_most(6.0).check().counts.late_spans, 0);
}

#[test]
fn a_new_partition_leader_that_does_not_know_of_a_commit_halts_nothing() {
    let script = topic().nodes(1, 1).trace(&[error(0, 1.0), span(1, 2.0)]).transaction(1, 1.5..4.0);
    script.fault(4.5..9.0, LeaderChange(1)).fault(4.5..4.6, Crash(Collector(0))).check();
}

/// Kafka's own retention deletes everything in the end, however quiet the topic is.
#[test]
fn a_quiet_topic_survives_ordinary_retention_and_a_restart() {
    let quiet = topic().lookback_seconds(10.0).traffic(0.0..3.0);
    // A transaction's marker takes an offset, although it adds no record.
    // With the longer lookback, the tables have saved all that they have before any of it can be released.
    for script in
        [quiet.clone(), quiet.clone().transaction(1, 30.0..31.0), quiet.lookback_seconds(25.0)]
    {
        let script = (0..3).fold(script, |it, number| it.fault(40.0..40.0, RecordsDeleted(number)));
        let record = with_all_nodes_down(script, 41.0..42.0).trace(&[error(0, 45.0)]).check();
        assert_eq!(record.halts, [""; 0]);
        let is_quiet = |streams: &[StreamPlan]| streams[0].totals.spans == streams[2].totals.spans;
        let last = record.plans.iter().rfind(|plan| is_quiet(&plan.streams)).unwrap();
        assert!(
            last.streams.iter().all(|it| it.needed_from.position.0 == it.totals.positions),
            "{last:?}"
        );
    }
}

/// It wakes up and asks for records that its successor has long released.
#[test]
fn a_leader_that_has_fallen_behind_does_not_halt_on_released_records() {
    let script = topic().reach_seconds(1.0).traffic(0.0..15.0).deletes_released_records();
    assert!(script.fault(3.0..12.0, Pause(Assembler(0))).check().offsets_released > 0);

    // Here it cannot hear of its successor first.
    let record = topic()
        .reach_seconds(1.0)
        .traffic(5.0..15.0)
        .deletes_released_records()
        .fault(3.0..12.0, Pause(Assembler(0)))
        .fault(3.0.., Cut(vec![Assembler(0)], vec![Assembler(1), Assembler(2)]))
        .check();
    assert!(record.offsets_released > 0);
}

#[test]
fn records_are_released_only_once_their_windows_are_finished() {
    for script in [topic().reach_seconds(0.1), Script::topic(3)] {
        script
            .small_collectors()
            .traffic(0.0..15.0)
            .layout(|layout| layout.collectors.iter_mut().for_each(|it| it.index_bytes = 0))
            .deletes_released_records()
            .fault(3.0..12.0, StoreSlow(vec![Assembler(1)], seconds(0.8)))
            .check();
    }
}

#[test]
fn losing_one_broker_of_three_makes_no_suspect_and_changes_no_leader() {
    for fault in [BrokerDown(1), BrokerHung(1), BrokerSlow(1, seconds(2.5))] {
        topic().traffic(0.0..30.0).fault(5.0..26.0, fault).blames_no_node().check();
    }
}

/// With one reader each, calls for healthy partitions queue up behind those for the hung broker.
#[test]
fn a_hung_broker_makes_no_suspect_of_collectors_with_the_smallest_budget() {
    let script =
        Script::topic(6).reach_seconds(1.0).nodes(2, 3).small_collectors().one_trace_fails_in(1);
    script.traffic(0.0..8.0).fault(5.0..40.0, BrokerHung(1)).blames_no_node().check();
}

#[test]
fn traces_near_records_that_were_never_read_are_marked() {
    let script =
        topic().trace(&[error(0, 1.0), span(1, 4.0)]).trace(&[span(1, 6.0), error(0, 11.0)]);
    let script = script.trace(&[error(0, 40.0)]).fault(7.0..7.0, RecordsDeleted(1));
    let record = with_all_nodes_down(script, 3.0..8.0).check();
    assert_eq!((record.gaps_accepted.len(), record.counts.traces), (1, 3));
    assert!(record.marked.iter().all(|marked| marked.end < record.output.len()), "all is marked");
}

#[test]
fn traces_that_look_back_on_deleted_records_are_marked() {
    let script = topic().lookback_seconds(60.0).trace(&[span(1, 1.0), error(0, 3.0)]);
    let script = script.trace(&[span(1, 2.0), error(0, 30.0)]).fault(5.0..5.0, RecordsDeleted(1));
    let record = with_all_nodes_down(script, 4.0..6.0).check();
    assert_eq!(record.marked.iter().map(|marked| marked.len()).sum::<usize>(), record.output.len());
}

/// Both partitions get a line every 0.1 s, so the last trace has its spans at the same offset in both. But the lost
/// records take no positions, which puts the second partition's span far before the error.
#[test]
fn with_a_reach_in_lines_a_trace_that_a_gap_tears_apart_is_whole_or_marked() {
    let times = (1..600).map(|tenths| f64::from(tenths) / 10.0);
    let script = Script::topic(2).bounds(Bounds::lines(10));
    let script = times.fold(script, |it, at| it.trace(&[span(0, at), span(1, at)]));
    let script = script.trace(&[error(0, 50.0), span(1, 50.0)]);
    let script = with_all_nodes_down(script, 3.0..21.0).fault(20.0..20.0, RecordsDeleted(1));
    let record = etg_sim::run(&script.scenario());
    assert_eq!((record.gaps_accepted.len(), record.counts.traces), (1, 1));
    let spans = str::from_utf8(&record.output).unwrap().trim_end().lines().count();
    assert!(spans == 2 || !record.marked.is_empty(), "the trace is partial, and has no mark");
}

/// The second span is stuck from 13 s on, and its producer gets to the new leader at 30 s.
#[test]
fn writes_that_only_one_collector_sees_hang_are_waited_for() {
    for (collectors, witness) in [(2, 0), (2, 1), (3, 0), (3, 1), (3, 2)] {
        let script = topic().lookback_seconds(60.0).nodes(collectors, 2);
        let script = script.trace(&[error(0, 10.0), span(1, 30.0)]);
        let record = script.fault(13.0..30.0, HangSeenBy(Collector(witness), 1)).check();
        assert_eq!(record.counts.late_spans, 0, "the trace is partial");
        assert_eq!(record.leader_ids(), [0]);
    }
}

/// The records are indexed, and their only collector cannot reach them until they are deleted. It is a pull that fails.
#[test]
fn records_that_a_window_needs_are_given_up_beside_a_silent_collector() {
    let script = Script::topic(2).nodes(2, 2).reach_seconds(2.0).lookback_seconds(5.0);
    let script = script.small_collectors().traffic(0.0..20.0).fault(4.44.., Vanish(Collector(0)));
    let script = script.fault(9.87..22.08, CopyMissing(Collector(1), 0));
    let record = script.fault(10.28..10.28, RecordsDeleted(0)).check();
    assert_eq!(record.gaps_accepted.len(), 1);
}
