//! When spans are pulled, and what for.

use std::ops::Range;

use etg_rpc::protocol::Purpose;
use etg_sim::Fault::Crash;
use etg_sim::Host::Collector;
use etg_sim::Role::Server;
use etg_sim::{CallKind, CallRecord, Record, Script, SdkSpan};

use crate::cost::{overrun, steadily, with_defaults};
use crate::hold::failed_root;

fn calls_during(record: &Record, during: Range<f64>) -> impl Iterator<Item = &CallRecord> {
    record.calls.iter().filter(move |it| during.contains(&it.at.as_secs_f64()))
}

/// So many healthy traces a second, for so many seconds, that the sample misses most. None has a rare span.
fn crowd(rate: u32, length: u32) -> Script {
    let healthy = |at: f64| vec![SdkSpan::new(Server).enters(0, (at * 2.0).floor() / 2.0)];
    steadily(with_defaults(Script::files(2)).nodes(1, 1).true_clocks(), rate, length, healthy)
}

/// How many blocks are pulled for looks in each of these periods.
fn blocks_looked_at<const N: usize>(record: &Record, periods: [Range<f64>; N]) -> [usize; N] {
    periods.map(|during| {
        let looks = calls_during(record, during).filter(|it| it.purpose == Some(Purpose::Look));
        looks.map(|it| it.blocks).sum()
    })
}

#[test]
fn the_spans_of_a_rare_trace_are_pulled_once_as_each_is_owned() {
    let rare =
        [SdkSpan::new(Server).enters(1, 10.0), SdkSpan::new(Server).child_of(0).enters(1, 14.0)];
    let record = crowd(400, 25).sdk_trace(&rare).ends_at(40.0).check();
    let periods = [0.0..16.0, 16.0..18.0, 18.0..20.0, 20.0..22.0, 22.0..40.0];
    assert_eq!(blocks_looked_at(&record, periods), [0, 1, 0, 1, 0]);
}

#[test]
fn a_rare_trace_that_lacks_its_parent_is_pulled_again_only_if_it_has_grown() {
    for (parent_at, blocks_again) in [(150.0, 0), (40.0, 2)] {
        let served = SdkSpan::new(Server).child_of(0).enters(1, 10.0);
        let rare = [SdkSpan::new(Server).enters(1, parent_at), served];
        let record = crowd(400, 25).sdk_trace(&rare).ends_at(160.0).check();
        assert_eq!(blocks_looked_at(&record, [0.0..30.0, 30.0..140.0]), [1, blocks_again]);
    }
}

#[test]
fn spans_are_still_pulled_beside_the_keys_after_a_collector_of_a_log_is_lost() {
    let script = with_defaults(Script::receivers(2)).nodes(2, 1);
    let script = steadily(script, 20, 40, |at| vec![failed_root(at)]);
    for lost_at in [20.0, 20.1, 20.2, 20.3] {
        let record = script.clone().fault(lost_at.., Crash(Collector(0))).check();
        let of_step = |it: &&CallRecord| {
            matches!(it.kind, CallKind::Entries) || it.purpose == Some(Purpose::Owned)
        };
        let calls = Vec::from_iter(calls_during(&record, 24.0..34.0).filter(of_step));
        // A step's rounds of calls are milliseconds apart.
        let steps = calls.chunk_by(|a, b| (b.at - a.at).as_millis() < 100);
        let has_late_pull = |step: &&[&CallRecord]| {
            step.iter().any(|it| it.kind == CallKind::Pull && it.at > step[0].at)
        };
        assert_eq!(steps.filter(has_late_pull).count(), 0);
    }
}

#[test]
fn no_step_reads_the_store_for_the_snapshot_of_a_held_trace_whose_callee_comes() {
    let record = steadily(with_defaults(Script::files(2)), 20, 10, overrun).true_clocks().check();
    let reads = record.table_reads.iter().filter(|it| (21.0..31.0).contains(&it.as_secs_f64()));
    assert_eq!(reads.count(), 0, "{:?}", record.table_reads);
}

/// The assembler has the memory for replies that one of 512 MB has.
#[test]
fn a_step_asks_a_hundred_collectors_for_their_keys_at_once() {
    const STREAMS: usize = 300;
    let script = with_defaults(Script::files(STREAMS)).nodes(100, 1).true_clocks();
    let script = script.layout(|it| it.assemblers[0].replies_bytes = 7 << 20);
    let script =
        (0..STREAMS).fold(script, |it, n| it.sdk_trace(&[SdkSpan::new(Server).enters(n, 5.0)]));
    let record = script.check();
    let calls = Vec::from_iter(record.calls_of(CallKind::Entries, 5.0..10.0).map(|it| it.at));
    let most_at_once = calls.chunk_by(|a, b| a == b).map(<[_]>::len).max();
    assert!(most_at_once > Some(50), "{most_at_once:?} of {} calls", calls.len());
}
