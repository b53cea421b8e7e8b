//! What keeps a backlog shrinking after a fault: indexes that last, small windows, learning that gives way, and waves in pieces.

use etg_core::{Plan, TablePlan};
use etg_sim::Fault::{Crash, Pause, Vanish};
use etg_sim::Host::{Assembler, Receiver};
use etg_sim::{Record, Role, Script, SdkSpan, seconds, stored_policies};

/// How many traces fail in the minute of traffic, at even steps.
const TRACES: usize = 300;

fn tables(record: &Record) -> impl Iterator<Item = (&Plan, &TablePlan)> {
    record.plans.iter().filter_map(|plan| Some((&**plan, plan.table.as_ref()?)))
}

/// The first of two receivers is lost after 20 s. Every other trace is of a sender that has to leave it.
fn receiver_lost() -> Script {
    let script =
        Script::receivers(2).senders_back_off().senders(|it| it.timeout = Some(seconds(5.0)));
    let script = script.declares(|it| it.failover_millis = Some(10_000));
    let failure =
        |n: usize| [SdkSpan::new(Role::Server).failed().enters(n % 2, 1.0 + n as f64 / 5.0)];
    let script = (0..TRACES).fold(script, |it, n| it.sdk_trace(&failure(n))).true_clocks();
    let script = script.layout(|it| it.pace.wave_piece_rows = 5).keeps_traces_whole();
    script.fault(20.0.., Vanish(Receiver(0)))
}

/// For each window of the wave that has output something, when its traces ended, in seconds.
fn pieces(record: &Record) -> Vec<Vec<f64>> {
    let (mut pieces, mut start) = (Vec::new(), 0);
    for &(window, end) in &record.windows {
        let output =
            str::from_utf8(&record.output[std::mem::replace(&mut start, end)..end]).unwrap();
        let has_trace = |n: &usize| output.contains(&format!("{:032x}", n + 1));
        let ends = Vec::from_iter((0..TRACES).filter(has_trace).map(|n| 1.0 + n as f64 / 5.0));
        let is_of_wave = tables(record).any(|it| it.0.window == window && it.1.wave.is_some());
        pieces.extend((is_of_wave && !ends.is_empty()).then_some(ends));
    }
    pieces
}

#[test]
fn traces_that_have_waited_for_senders_come_out_in_pieces_by_their_ends() {
    let pieces = pieces(&receiver_lost().waits_at_most(35.0).check());
    let traces = pieces.concat().len();
    assert!(traces > 100 && pieces.iter().all(|it| it.len() < traces / 4), "{pieces:?}");
    // The first sender's trace of the 21st second has entered over 10 s later, and still comes before those that ended after it.
    let piece_of = |end: f64| pieces.iter().position(|it| it.contains(&end)).unwrap();
    assert!(piece_of(21.0) < piece_of(26.0) && piece_of(26.0) < piece_of(36.0), "{pieces:?}");
}

#[test]
fn a_wave_goes_on_under_a_new_leader_with_new_tables() {
    let record = receiver_lost().bucket_takes(0.05).check();
    let first = tables(&record).find(|it| it.1.wave.is_some()).expect("there is no wave").0.window;
    let end = record.windows.iter().find(|it| it.0 >= first).unwrap().1;
    let began = record.progress.iter().find(|it| it.1 >= end).unwrap().0.as_secs_f64();
    for after in [-0.5, 0.0, 0.3, 0.6] {
        let script = receiver_lost().bucket_takes(0.05).fault(began + after.., Crash(Assembler(0)));
        script.waits_at_most(45.0).check();
    }
}

#[test]
fn learning_is_put_off_while_heavy_traffic_waits_and_no_longer() {
    let put_off = |script: Script| {
        let record = script.check();
        let times = tables(&record)
            .filter(|it| it.1.puts_off_learning)
            .map(|it| it.0.indexed_until.0 / 1_000);
        let times = Vec::from_iter(times);
        times.first().copied().zip(times.last().copied())
    };
    assert_eq!(put_off(receiver_lost()), None);
    let heavy = || receiver_lost().layout(|it| it.pace.shard_spans_per_second = 5);
    let (from, until) = put_off(heavy()).unwrap();
    assert!((19..26).contains(&from) && (48..56).contains(&until), "from {from} to {until} s");
    let (from, until) = put_off(heavy().lookback_seconds(40.0).hold_seconds(25.0)).unwrap();
    assert!(until - from <= 20, "from {from} to {until} s is over half of the lookback");
}

/// Each error comes 30 s after the other span of its trace, and the collectors' memory has the indexes of a few seconds.
#[test]
fn late_errors_find_their_indexes_in_the_temporary_file() {
    let bytes_read = |index_bytes, index_file_bytes| {
        let script = Script::topic(2).format("otlp-proto".parse().unwrap()).nodes(1, 1);
        let script = script.reach_seconds(5.0).lookback_seconds(60.0).hold_seconds(10.0);
        let script = (0..40).map(f64::from).fold(script, |script, at| {
            let error = SdkSpan::new(Role::Server).failed().enters(0, at + 30.0);
            script.sdk_trace(&[error, SdkSpan::new(Role::Internal).child_of(0).enters(1, at)])
        });
        let script = script.layout(|layout| {
            let limits = &mut layout.collectors[0];
            (limits.index_bytes, limits.index_file_bytes) = (index_bytes, index_file_bytes);
        });
        script.check().bytes_read
    };
    let with_ample_memory = bytes_read(1 << 20, 0);
    assert!(bytes_read(4 << 10, 0) > with_ample_memory);
    assert_eq!(bytes_read(4 << 10, 4 << 20), with_ample_memory);
}

/// The assembler has memory for the rows of 5,000 traces, and is paused while 30,000 come that a policy keeps.
#[test]
fn a_backlog_of_sampled_traces_is_owned_in_windows_whose_rows_fit_the_memory() {
    let script = Script::receivers(1).nodes(1, 1).layout(|it| {
        it.analysis.policies = Some(stored_policies(&["{name: all, type: always_sample}"]));
        it.pace = etg_planner::Pace { rows_max: 5_000, ..Default::default() };
    });
    let healthy = |n: u32| [SdkSpan::new(Role::Internal).enters(0, 1.0 + f64::from(n / 500) / 2.0)];
    let script = (0..32_000).fold(script, |it, n| it.sdk_trace(&healthy(n))).true_clocks();
    let record = script.fault(3.0..35.0, Pause(Assembler(0))).check();
    let totals = Vec::from_iter(record.plans.iter().map(|it| it.streams[0].totals.spans));
    let listed_max = totals.windows(2).map(|it| it[1] - it[0]).max().unwrap();
    assert!(listed_max <= 15_000, "a plan lists {listed_max} traces");
}

/// The collector's memory keeps the records of a second of traffic open, and each window takes two.
#[test]
fn slow_windows_do_not_cap_the_throughput_of_a_collector_that_has_a_file() {
    let last_output_at = |record_file_bytes| {
        let script = Script::receivers(1).nodes(1, 2).bucket_takes(0.3).layout(|layout| {
            let limits = &mut layout.collectors[0];
            (limits.reading.cached_bytes, limits.reading.open_bytes) = (64 << 10, 32 << 10);
            (limits.record_file_bytes, layout.pace.shards_min) = (record_file_bytes, 2);
        });
        let failure =
            |n: u32| [SdkSpan::new(Role::Server).failed().enters(0, 1.0 + f64::from(n / 50) / 4.0)];
        let record =
            (0..6_000).fold(script, |it, n| it.sdk_trace(&failure(n))).true_clocks().check();
        record.progress.last().unwrap().0.as_secs_f64()
    };
    let (without_file, with_file) = (last_output_at(0), last_output_at(64 << 20));
    assert!(with_file + 5.0 < without_file, "{with_file} s, and {without_file} s without the file");
}
