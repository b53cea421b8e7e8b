//! Where windows end, what they read, and which traces they output.

use std::time::Duration;

use etg_assembler::AssemblerLimits;
use etg_leader::Retention;
use etg_rpc::protocol::Call;
use etg_sim::Fault::*;
use etg_sim::Host::{Assembler, Collector};
use etg_sim::{CallKind, Moment, Script, ScriptedSpan, Step, Trap, error, seconds, span};
use etg_span::{Fingerprint, Format, Shard, TraceId};

/// Two streams that gain a line every 0.1 s. The trace that starts at a position of the first has its
/// other span `distance` lines further on in the second.
fn with_pairs(
    script: Script,
    distance: u32,
    pair: fn(u32, f64, f64) -> [ScriptedSpan; 2],
) -> Script {
    let time = |position: u32| 0.1 * f64::from(position);
    let script = (0..distance).fold(script, |it, position| it.trace(&[span(1, time(position))]));
    (0..60).fold(script, |it, first| it.trace(&pair(first, time(first), time(first + distance))))
}

#[test]
fn spans_that_are_the_whole_reach_apart_come_out_together() {
    with_pairs(Script::files(2), 5, |_, first, last| [error(0, first), span(1, last)]).check();
    with_pairs(Script::files(2), 5, |_, first, last| [span(0, first), error(1, last)]).check();
}

#[test]
fn a_trace_with_errors_in_two_windows_is_output_once() {
    with_pairs(Script::files(2), 5, |_, first, last| [error(0, first), error(1, last)]).check();
}

#[test]
fn otlp_records_keep_the_same_promises() {
    for script in [Script::files(2), Script::topic(2)] {
        for format in [Format::OtlpProto, Format::OtlpJson] {
            let script = script.clone().format(format);
            with_pairs(script, 5, |_, first, last| [error(0, first), error(1, last)]).check();
        }
    }
}

/// The streams stall at position 60 and 65. Traces that began below 55 are whole, though the errors of
/// the last five are not yet owned.
#[test]
fn a_trace_that_is_whole_does_not_wait_for_a_stalled_stream_and_is_not_output_again() {
    let script = with_pairs(Script::files(2), 5, |_, first, last| [span(0, first), error(1, last)]);
    let script = (0..10).fold(script, |it, _| it.trace(&[span(0, 20.0), span(1, 20.0)]));
    script.waits_after_proof_at_most(2.0).check();
}

#[test]
fn a_stream_that_has_ended_holds_up_no_trace_and_is_not_read_again() {
    let script = Script::files(2).trace(&[span(1, 0.0)]).trickle(0.5..30.0);
    let record = script.waits_after_proof_at_most(2.0).check();
    let last = record.plans.last().unwrap();
    assert!(last.streams[0].read.start.0 > 10, "{last:?}");
}

#[test]
fn a_span_within_the_lookback_is_output_with_its_trace_or_as_a_late_record() {
    let script = Script::files(2).reach_seconds(1.0).lookback_seconds(10.0);
    let record =
        script.trace(&[span(0, 1.0), error(1, 11.0), span(0, 21.0)]).trickle(5.0..14.0).check();
    assert_eq!(record.counts.late_spans, 1);
}

/// One stream is far ahead of the other, and its errors there cannot belong to this window's traces.
#[test]
fn a_window_does_not_read_further_than_the_reach() {
    let script = (0..200).fold(Script::files(2), |script, _| script.trace(&[error(1, 0.0)]));
    let record = script.trickle(0.5..10.0).check();
    let early = record.plans.iter().filter(|plan| !plan.streams[0].indexed.has_ended());
    assert!(early.into_iter().all(|plan| plan.streams[1].read.end.0 <= 15));
}

fn fingerprint(id: &str) -> Fingerprint {
    TraceId::parse(id.as_bytes()).unwrap().fingerprint()
}

/// The producer knows how shards are chosen, but not the store's key.
#[test]
fn chosen_trace_ids_are_spread_over_the_shards() {
    let ids = (0u32..).map(|number| format!("{number:x}"));
    let chosen = ids.filter(|id| Shard::of(fingerprint(id), 0, 8) == Shard::new(0, 8));
    let script = Script::files(1).nodes(2, 1).layout(|layout| layout.pace.shard_bytes = 1);
    let record =
        chosen.take(800).fold(script, |it, id| it.trace_with_id(id, &[error(0, 0.0)])).check();
    let mut sizes = vec![record.progress[0].1];
    sizes.extend(record.progress.windows(2).map(|pair| pair[1].1 - pair[0].1));
    assert!(sizes.iter().all(|&bytes| bytes < record.output.len() / 4), "{sizes:?}");
}

/// Even with the key, all that a producer can do is to make one part large. Here it has far more trace
/// IDs than the assembler has memory for, and the planner too.
#[test]
fn a_part_with_more_trace_ids_than_fit_in_memory_is_written() {
    let script =
        Script::topic(1).reach_seconds(1.0).nodes(2, 1).one_trace_fails_in(2).backlog(8_000);
    let script = script.layout(|layout| {
        (layout.assemblers[0].set_bytes, layout.assemblers[0].sort_bytes) = (256, 20_000);
        layout.assemblers[0].plan_cache_bytes = 2_000;
    });
    // With the smaller allowance, the errors make their rows a few at a time.
    for bytes in [2_000, 16 << 20] {
        let script = script.clone().layout(|layout| layout.pace.error_bytes_max = bytes);
        assert!(script.check().plans.iter().all(|plan| plan.shards <= 1));
    }
}

#[test]
fn traces_with_the_same_fingerprint_are_told_apart() {
    let mut seen = std::collections::BTreeMap::new();
    let mut ids = (0u64..).map(|number| format!("{number:x}"));
    let twins = ids.find_map(|id| Some((seen.insert(fingerprint(&id), id.clone())?, id)));
    let (failing, healthy) = twins.unwrap();
    let script = Script::files(1).trace_with_id(failing, &[error(0, 0.0)]);
    script.trace_with_id(healthy, &[span(0, 0.0)]).check();
}

#[test]
fn a_part_is_not_written_while_no_collector_can_read_one_of_its_streams() {
    let script =
        Script::files(2).nodes(1, 1).reach_seconds(2.0).trace(&[error(0, 0.5), span(1, 0.5)]);
    let when_asked_for_a_part: fn(&Moment) -> _ = |moment| {
        matches!(moment.step, Step::Serves(Call::Assemble { .. }))
            .then_some(CopyMissing(Collector(0), 1))
    };
    let when_pulling: fn(&Moment) -> _ = |moment| {
        matches!(moment.step, Step::Serves(Call::Pull(_))).then_some(CopyMissing(Collector(0), 1))
    };
    for fault_at in [when_asked_for_a_part, when_pulling] {
        let trap = Trap { fault_at, skip: 0, lasts: Some(seconds(3.0)) };
        assert!(script.clone().trap(trap).check().trap_has_sprung);
    }
}

#[test]
fn writes_whose_outcome_is_unknown_lose_nothing() {
    let script = Script::files(2).one_trace_fails_in(1).traffic(0.0..10.0);
    let script =
        script.layout(|layout| layout.assemblers.iter_mut().for_each(|it| it.page_bytes = 200));
    script.fault(1.0..9.0, StoreUnsure((0..3).map(Assembler).collect())).check();
}

/// The leader sleeps until retention has deleted the window that it was about to plan.
#[test]
fn a_plan_that_is_created_again_after_retention_does_not_count() {
    let script = with_short_retention(Script::files(2).traffic(0.0..12.0));
    let script = script.fault(2.0..8.0, Pause(Assembler(0))).fault(9.0..10.0, Pause(Assembler(2)));
    assert!(script.check().deletions.plans_recreated > 0);

    // Here it cannot hear of its successor, and hardly any window has a part.
    let record =
        with_short_retention(Script::files(2).one_trace_fails_in(1_000).traffic(0.0..12.0))
            .fault(2.0..8.0, Pause(Assembler(0)))
            .fault(2.0.., Cut(vec![Assembler(0)], vec![Assembler(1), Assembler(2)]))
            .check();
    assert!(record.deletions.plans_recreated > 0);
}

#[test]
fn a_block_with_more_error_spans_than_the_planner_has_memory_for_is_indexed() {
    let script = Script::files(2).one_trace_fails_in(1).backlog(2_000);
    script.layout(|layout| layout.pace.error_bytes_max = 20).check();
}

#[test]
fn retention_keeps_a_window_whose_part_is_slow_to_come() {
    let script = with_short_retention(Script::files(2).one_trace_fails_in(1).traffic(0.0..8.0));
    let script = script.nodes(3, 2).layout(|layout| layout.retention.interval = seconds(1.0));
    for at in [2.4, 2.6, 2.8] {
        script.clone().fault(at.., Pause(Assembler(1))).check();
    }
    let script = script.layout(|layout| layout.assemblers[1].page_bytes = 1);
    script.fault(2.0..6.0, StoreSlow(vec![Assembler(1)], seconds(0.3))).check();
}

fn with_short_retention(script: Script) -> Script {
    let retention = Retention {
        age: Some(seconds(0.001)),
        bytes: None,
        interval: seconds(0.05),
        ..Default::default()
    };
    script.layout(|layout| layout.retention = retention)
}

/// The times of the pulls for one trace that has a span on each of 64 collectors.
fn pulls_from_64_collectors(replies_bytes: usize) -> Vec<Duration> {
    let spans = Vec::from_iter((0..64).map(|stream| error(stream, 0.5)));
    let script = Script::files(64).nodes(64, 1).reach_seconds(1.0).trace(&spans);
    let record = script.layout(|layout| layout.assemblers[0].replies_bytes = replies_bytes).check();
    record.calls_of(CallKind::Pull, 0.0..10.0).map(|call| call.at).collect()
}

#[test]
fn many_small_replies_take_a_few_round_trips() {
    let pulls = pulls_from_64_collectors(AssemblerLimits::within(512_000_000).replies_bytes);
    assert!(pulls.len() >= 64 && pulls[pulls.len() - 1] - pulls[0] < seconds(0.02), "{pulls:?}");
}

/// There is room for one small reply, and a call takes at least 3 ms.
#[test]
fn replies_never_take_more_than_their_memory() {
    let pulls = pulls_from_64_collectors(1_000);
    assert!(pulls.len() >= 64 && pulls.is_sorted_by(|a, b| *a + seconds(0.003) <= *b), "{pulls:?}");
}
