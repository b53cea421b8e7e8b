//! Catching up.

use etg_core::Bounds;
use etg_sim::Fault::*;
use etg_sim::Host::Assembler;
use etg_sim::{Fault, Script, error, seconds, span};

/// A topic that holds many times what its collectors can keep.
fn backlog(lines: usize) -> Script {
    Script::topic(2)
        .nodes(2, 2)
        .small_collectors()
        .reach_seconds(5.0)
        .one_trace_fails_in(5)
        .backlog(lines)
}

fn store_away() -> Fault {
    StoreAway((0..3).map(Assembler).collect())
}

#[test]
fn a_backlog_of_any_size_is_fetched_at_most_three_times() {
    for lines in [2_000, 4_000, 8_000, 16_000] {
        backlog(lines).layout(|layout| layout.pace.shard_bytes = 2_000).reads_at_most(3.0).check();
    }
}

/// Each shard would have the collectors read the window's range again.
#[test]
fn a_window_that_collectors_cannot_keep_has_one_shard_with_a_reach_in_lines() {
    let script = backlog(8_000).bounds(Bounds::lines(1_000));
    let plans = script.layout(|layout| layout.pace.shard_bytes = 2_000).check().plans;
    assert!(plans.iter().all(|plan| plan.shards <= 1));
}

#[test]
fn later_errors_do_not_each_read_the_backlog_again() {
    backlog(8_000).lookback_seconds(30.0).trickle(0.5..40.0).reads_at_most(3.0).check();
}

/// The traffic that follows is as dense as ever, and the collectors cannot keep a lookback of it.
#[test]
fn a_backlog_that_steady_traffic_follows_is_fetched_at_most_three_times() {
    let script = Script::topic(4).nodes(1, 2).small_collectors().reach_seconds(5.0);
    let script = script.lookback_seconds(30.0).one_trace_fails_in(2).backlog(2_000);
    script.traffic(0.0..40.0).reads_at_most(3.0).check();
}

/// Each window would read only the excess again, but there are dozens of windows in a lookback.
#[test]
fn nor_is_a_backlog_read_again_that_is_only_a_little_too_large_for_the_collectors() {
    for lines in (300..1_200).step_by(100) {
        backlog(lines).lookback_seconds(30.0).trickle(0.5..40.0).reads_at_most(3.0).check();
    }
}

#[test]
fn a_backlog_that_nothing_follows_does_not_wait_for_the_lookback() {
    backlog(4_000).lookback_seconds(60.0).ends_at(100.0).waits_at_most(15.0).check();
}

#[test]
fn a_backlog_that_errors_follow_does_not_wait_for_the_lookback() {
    backlog(4_000).lookback_seconds(60.0).trickle(0.5..70.0).waits_at_most(15.0).check();
}

#[test]
fn a_backlog_that_collectors_can_keep_does_not_wait_for_the_lookback() {
    let script = Script::topic(2).reach_seconds(5.0).lookback_seconds(30.0).backlog(1_000);
    script.trickle(0.5..40.0).waits_at_most(6.0).check();
}

#[test]
fn a_backlog_with_a_reach_in_lines_is_output_window_by_window() {
    let record =
        Script::topic(2).nodes(2, 2).small_collectors().backlog(8_000).reads_at_most(2.0).check();
    assert!(record.progress[0].0 < record.last_output_at() / 4);
}

/// The assemblers have room for the rows of only sixteen errors. Each trace has a span much earlier in the backlog.
#[test]
fn the_errors_of_a_backlog_make_rows_a_few_at_a_time() {
    let script =
        backlog(0).lookback_seconds(30.0).layout(|layout| layout.pace.error_bytes_max = 1_024);
    let script = (0..300)
        .fold(script, |it, _| it.trace(&[span(0, 1.0), error(1, 3.0), span(0, 7.0)]).backlog(4));
    let script = script.fault(2.0..12.0, store_away()).fault(12.6..12.7, Crash(Assembler(1)));
    let plans = script.check().plans;
    let tables = plans.iter().filter_map(|plan| Some((plan.window, plan.table.as_ref()?)));
    assert!(tables.filter(|(window, it)| it.admits.end < *window).count() > 5);
}

/// Cuts pile up while indexing is held back, and most of them are dropped.
#[test]
fn a_backlog_of_many_cuts_keeps_its_times() {
    let script = Script::files(2).reach_seconds(5.0).layout(|it| it.pace.window_spans_max = 10);
    let with_traces = |count: u32| {
        let starts = (0..count).map(|number| 0.4 * f64::from(number));
        starts.fold(script.clone(), |script, at| script.trace(&[span(0, at), error(1, at + 5.0)]))
    };
    let record = with_traces(750).fault(2.0..320.0, store_away()).check();
    assert!(record.last_output_at() < seconds(325.0), "{:?}", record.last_output_at());

    // Here the traffic lasts until the store is back, so the last traces rightly wait for the reach.
    let record = with_traces(400).fault(2.0..160.0, store_away()).check();
    let read = record.progress.iter().rfind(|&&(at, _)| at < seconds(164.0)).unwrap().1;
    assert!(read > record.output.len() / 10 * 9, "{read} of {} bytes", record.output.len());
}

#[test]
fn a_partition_that_is_added_while_the_store_is_away_is_read_before_the_topic_ends() {
    let script = Script::topic(1).reach_seconds(5.0).traffic(0.0..3.0).partition_added_at(4.0);
    script.trace(&[error(0, 3.5), span(1, 4.5)]).ends_at(6.0).fault(0.5..8.0, store_away()).check();
}

#[test]
fn a_partition_that_is_added_while_the_last_cut_is_held_up_is_read_too() {
    let script = Script::topic(1).reach_seconds(5.0).traffic(0.0..3.0).partition_added_at(4.0);
    script.trace(&[error(1, 4.5)]).ends_at(6.0).outage(0, 3.5..7.0).check();
}
