//! A lookback of minutes, which is searched through the postings of the table of traces.

use etg_core::StreamPlan;
use etg_sim::Fault::*;
use etg_sim::Host::{Assembler, Collector};
use etg_sim::{Script, TableDamage, error, seconds, span};
use etg_span::Format;

/// Two minutes of traffic. The first trace has a span long before its error, and the second a span
/// and another error long after it.
fn two_minutes(script: Script) -> Script {
    script
        .nodes(4, 2)
        .reach_seconds(5.0)
        .lookback_seconds(300.0)
        .layout(|layout| layout.pace.block_bytes = 4 << 10)
        .trace(&[span(0, 1.0), span(1, 30.0), error(1, 115.0)])
        .trace(&[error(0, 2.0), span(1, 112.0), error(0, 114.0)])
        .traffic(0.0..120.0)
}

#[test]
fn the_lookback_of_lost_collectors_is_not_read_again() {
    let script = two_minutes(Script::topic(2));
    let script = script.fault(100.0.., Crash(Collector(0))).fault(100.0.., Crash(Collector(1)));
    assert!(!script.reads_at_most(1.15).check().late.is_empty());
}

/// Four old spans are wanted. Their blocks have up to a megabyte, and their pieces 128 kB.
#[test]
fn a_stand_in_reads_only_the_pieces_of_old_blocks_that_have_wanted_spans() {
    for format in [Format::Lines, Format::OtlpProto, Format::OtlpJson] {
        let script = Script::topic(1).format(format).nodes(2, 1).reach_seconds(1.0);
        let mut script = script.lookback_seconds(300.0).one_trace_fails_in(50).layout(|layout| {
            layout.pace.block_bytes = 1 << 20;
        });
        for _ in 0..4 {
            script = script.backlog(8_000).trace(&[span(0, 0.0), error(0, 50.0)]).backlog(8_000);
        }
        let script = script.trickle(0.5..60.0).fault(40.0..41.0, Crash(Collector(0)));
        let record = script.fault(40.0..41.0, Crash(Collector(1))).reads_at_most(1.5).check();
        let read_again = record.bytes_read - record.plans.last().unwrap().streams[0].totals.bytes;
        assert!(read_again < 4 * (150 << 10), "{read_again} bytes of {format:?}");
    }
}

/// Each trace fails, and the assembler can keep only the newest few plans.
fn errors_beyond_the_plan_cache(seconds_of_traffic: f64) -> Script {
    let script = Script::files(1).nodes(2, 1).reach_seconds(1.0).lookback_seconds(300.0);
    let script = script.layout(|layout| layout.assemblers[0].plan_cache_bytes = 1_000);
    let script = script.one_trace_fails_in(1).traffic(0.0..seconds_of_traffic);
    script.fault(.., StoreSlow(vec![Assembler(0)], seconds(0.04)))
}

#[test]
fn plans_that_exceed_the_cache_are_read_several_at_a_time() {
    errors_beyond_the_plan_cache(30.0).waits_at_most(10.0).check();
    // Only a leader that resumes reads all plans of the lookback.
    errors_beyond_the_plan_cache(120.0)
        .waits_at_most(10.0)
        .fault(110.0..110.1, Crash(Assembler(0)))
        .check();
}

#[test]
fn a_long_burst_on_a_bucket_does_not_fall_ever_further_behind() {
    errors_beyond_the_plan_cache(290.0).waits_at_most(10.0).check();
}

#[test]
fn the_output_does_not_depend_on_saved_postings() {
    let script = two_minutes(Script::topic(2)).fault(100.1..100.1, Tables(TableDamage::AllLost));
    let script = script.fault_of_each(100.0..100.5, Crash, &[Assembler(0), Assembler(1)]);
    script.fault(100.0.., Crash(Collector(0))).reads_at_most(1.5).check();
}

#[test]
fn a_lookback_that_collectors_cannot_keep_neither_stalls_nor_is_read_by_every_window() {
    let script = two_minutes(Script::topic(2)).layout(|layout| {
        layout.collectors.iter_mut().for_each(|limits| limits.index_bytes = 48 << 10);
    });
    script.waits_at_most(8.0).reads_at_most(1.2).check();
}

#[test]
fn a_backlog_waits_no_longer_than_with_a_short_lookback() {
    let script = Script::topic(2).nodes(2, 2).small_collectors().reach_seconds(5.0);
    let script = script.lookback_seconds(300.0).one_trace_fails_in(5).backlog(8_000);
    script.trickle(0.5..200.0).waits_at_most(50.0).reads_at_most(4.0).check();
}

/// A trace gets a late span every second, long after its earlier spans have left the cache.
#[test]
fn spans_that_were_pulled_before_are_not_fetched_again() {
    let script = Script::topic(1).format(Format::OtlpProto).nodes(1, 1).reach_seconds(1.0);
    let script = script.lookback_seconds(300.0).one_trace_fails_in(10_000).layout(|layout| {
        layout.pace.block_bytes = 4 << 10;
        layout.collectors[0].reading.cached_bytes = 16 << 10;
        layout.collectors[0].reading.open_bytes = 1 << 20;
    });
    let spans = (1..60).map(|second| span(0, f64::from(second))).chain([error(0, 0.0)]);
    script.traffic(0.0..60.0).trace(&Vec::from_iter(spans)).reads_at_most(1.1).check();
}

/// The planner can keep only a few summaries of each stream's blocks, and has to merge them.
#[test]
fn with_many_partitions_windows_read_little_more_than_the_lookback() {
    let script = Script::topic(256).nodes(2, 1).reach_seconds(1.0).lookback_seconds(120.0);
    let times = (0..1_000).map(|number| 0.4 * f64::from(number));
    let record =
        times.fold(script, |script, at| script.trace(&[span(0, at)])).trickle(0.0..1.0).check();
    let read_millis = record.plans.iter().map(|plan| plan.time.since(plan.reads_from));
    assert!(read_millis.clone().max() < Some(135_000), "{:?}", read_millis.max());
    let kept = |it: &StreamPlan| it.totals.positions - it.needed_from.position.0;
    let kept_max = record.plans.iter().map(|plan| kept(&plan.streams[0])).max();
    assert!(kept_max < Some(135_000 / 400), "{kept_max:?} records were needed at once");
}
