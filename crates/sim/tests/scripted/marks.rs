//! The marks for what a trace loses when the lookback or the reach is cut short, or when its error is late.

use std::collections::BTreeSet;
use std::time::Duration;

use etg_core::Doubt::{self, *};
use etg_sim::Fault::{Assemblers, Crash, Pause, RecordsDeleted, StoreRepliesLost, Tables};
use etg_sim::Host::{Assembler, Collector, Receiver};
use etg_sim::Role::{Call, Internal, Server, Timeout};
use etg_sim::{ReceiverFlags, Record, Scenario, Script, SdkSpan, TableDamage, run, seconds};
use etg_table::HELD_ENTRIES_MAX;

use crate::hold::{busy, failed_root, store, with_short_retention};

/// The trace that a line of the output belongs to, by the order in which traces were added.
pub fn trace_of(line: &str) -> usize {
    usize::from_str_radix(&line[..32], 16).expect("a line begins with an ID") - 1
}

/// The traces that have this mark.
pub fn marked(record: &Record, doubt: Doubt) -> Vec<usize> {
    let ends = record.doubts.iter().filter(|(_, doubts)| doubts.iter().any(|it| it == doubt));
    let text = str::from_utf8(&record.output).expect("spans are text");
    let lines = ends.filter_map(|(&end, _)| text[..end].lines().next_back());
    Vec::from_iter(BTreeSet::from_iter(lines.map(trace_of)))
}

/// A call that ends at the time `at`, and its root, which fails at `error_at`.
fn slow_failure(at: f64, error_at: f64) -> [SdkSpan; 2] {
    [failed_root(error_at), SdkSpan::new(Call).child_of(0).enters(1, at)]
}

#[test]
fn a_shorter_lookback_marks_just_the_traces_that_lose_a_span() {
    let script = store().lookback_seconds(60.0).reconfigured_at(70.0, 2.0, 10.0, 30.0);
    let script = script.sdk_trace(&slow_failure(30.0, 80.0)).sdk_trace(&slow_failure(73.0, 80.0));
    let script = script.sdk_trace(&slow_failure(15.0, 65.0)).sdk_trace(&slow_failure(66.0, 120.0));
    let script = busy(script, 125).true_clocks().waits_at_most(3.0);
    for script in [script.clone(), script.waits_at_most(6.0).fault(76.0.., Crash(Assembler(0)))] {
        let record = script.check();
        assert_eq!(marked(&record, LookbackShortened), [0, 3]);
        assert_eq!(record.counts.possibly_incomplete, 2);
    }
}

/// Its first span has left the new lookback long before it is released.
#[test]
fn a_held_trace_loses_nothing_to_a_shorter_lookback_on_any_assembler() {
    let call = SdkSpan::new(Timeout).child_of(0).enters(0, 40.0);
    let script = store().lookback_seconds(60.0).reconfigured_at(50.0, 2.0, 10.0, 30.0);
    let script = script.sdk_trace(&[&slow_failure(10.0, 40.0)[..], &[call]].concat());
    let script = busy(script, 75).true_clocks();
    for script in [script.clone(), script.fault(60.0.., Crash(Assembler(0)))] {
        assert!(marked(&script.check(), LookbackShortened).is_empty());
    }
}

#[test]
fn a_shorter_reach_marks_just_the_traces_that_it_hurries() {
    let work = SdkSpan::new(Internal).child_of(0).enters(1, 28.0);
    let script =
        store().reach_seconds(10.0).lookback_seconds(60.0).sdk_trace(&[failed_root(19.0), work]);
    let script = [5.0, 23.0, 40.0].iter().fold(script, |it, &at| it.sdk_trace(&[failed_root(at)]));
    let script = script.reconfigured_at(20.0, 2.0, 60.0, 30.0).true_clocks();
    let record = script.waits_at_most(11.0).check();
    assert_eq!(marked(&record, ReachShortened), [0]);
    assert_eq!((record.counts.possibly_incomplete, record.counts.late_spans), (1, 1));
}

/// A root that failed at the time `ended` is delivered at `at`. Its call was delivered at once.
fn late_failure(ended: f64, at: f64) -> [SdkSpan; 2] {
    [failed_root(at).ended_at(ended), SdkSpan::new(Call).child_of(0).enters(1, ended)]
}

#[test]
fn an_error_that_is_delivered_after_the_lookback_is_marked_and_one_within_it_is_not() {
    let script = store().lookback_seconds(20.0).sdk_trace(&late_failure(5.0, 50.0));
    let script = busy(script.sdk_trace(&late_failure(35.0, 50.0)), 60).true_clocks();
    for script in [script.clone(), script.fault(45.0.., Crash(Assembler(0)))] {
        let record = script.check();
        assert_eq!(
            (marked(&record, DeliveredLate), record.counts.possibly_incomplete),
            (vec![0], 1)
        );
    }
}

/// A service calls another, and then fails. Its own spans are stuck in its queue, and nothing else happens.
#[test]
fn an_error_that_is_delivered_late_is_marked_although_it_began_after_the_lost_span_ended() {
    let late = |role, ended| SdkSpan::new(role).enters(0, 100.0).ended_at(ended);
    let callee = SdkSpan::new(Server).child_of(1).enters(1, 5.0);
    let spans = [
        late(Server, 6.0),
        late(Call, 5.0).child_of(0),
        callee,
        late(Internal, 6.0).child_of(0).failed(),
    ];
    let record = store().lookback_seconds(20.0).sdk_trace(&spans).true_clocks().check();
    assert!(marked(&record, DeliveredLate) == [0], "a trace lacks a span and has no mark");
}

/// The root has ended before the lookback, and enters with an error that is 10 s late. One trace had a span in between.
#[test]
fn an_error_that_is_less_than_a_lookback_late_marks_only_a_trace_that_has_lost_a_span() {
    let step = || SdkSpan::new(Internal).child_of(0);
    let root = SdkSpan::new(Server).ended_at(35.0).enters(0, 60.0);
    let whole = vec![root, step().failed().ended_at(50.0).enters(0, 60.0)];
    let partial = [whole.clone(), vec![step().enters(1, 35.0)]].concat();
    let script = store().lookback_seconds(20.0).sdk_trace(&whole).sdk_trace(&partial);
    let record = busy(script, 70).true_clocks().check();
    assert_eq!(
        (marked(&record, BeganBeforeLookback), record.counts.possibly_incomplete),
        (vec![1], 1)
    );
}

/// Its caller's clock is wrong, but that of the host that failed is right.
#[test]
fn a_healthy_span_from_a_clock_that_is_behind_marks_no_trace() {
    let [root, call] = slow_failure(50.0, 50.0);
    let script = store().lookback_seconds(20.0).sdk_trace(&[root, call.ended_at(-3_600.0)]);
    assert_eq!(busy(script, 60).true_clocks().check().counts.possibly_incomplete, 0);
}

/// No other span then shows that the clock is wrong.
#[test]
fn a_root_whose_clock_is_behind_does_not_make_a_prompt_error_late() {
    let root = SdkSpan::new(Server).ended_at(-3_600.0).enters(0, 50.0);
    let step = SdkSpan::new(Internal).child_of(0).failed().enters(1, 50.0);
    let script = store().lookback_seconds(20.0).sdk_trace(&[root, step]);
    assert_eq!(marked(&busy(script, 60).true_clocks().check(), DeliveredLate), [0; 0]);
}

#[test]
fn a_clock_that_is_ahead_marks_no_trace_of_another_host() {
    let script = busy(store().lookback_seconds(10.0), 40).clocks_ahead_by(3_600.0);
    let script = busy(script, 40).true_clocks();
    assert_eq!(script.check().counts.possibly_incomplete, 0);
}

/// A log that holds about 25 s of this traffic, for a lookback of 100 s and a hold of 60 s.
fn short_log(traces: &[&[SdkSpan]]) -> Script {
    let script = Script::receivers(2).lookback_seconds(100.0).one_trace_fails_in(usize::MAX);
    let script =
        script.layout(|it| it.receivers.iter_mut().for_each(|it| it.log_bytes_max = 900_000));
    let script = traces.iter().fold(script, |script, spans| script.sdk_trace(spans));
    let healthy = |n: u32| [SdkSpan::new(Server).enters(n as usize % 6, 3.0 + f64::from(n) / 6.0)];
    let script = (0..900).fold(script, |script, n| script.sdk_trace(&healthy(n)));
    script.true_clocks().limits(|limits| limits.refuses_nothing = true)
}

#[test]
fn a_short_log_marks_just_the_traces_that_lose_a_span() {
    let script =
        short_log(&[&slow_failure(20.0, 100.0), &slow_failure(93.0, 100.0), &[failed_root(100.0)]]);
    for script in [script.clone(), script.fault(90.0.., Crash(Assembler(0)))] {
        let record = script.check();
        assert_eq!(
            (marked(&record, LookbackShortened), record.counts.possibly_incomplete),
            (vec![0], 1)
        );
    }
}

/// Each is held for a minute, in which the log is trimmed behind it.
#[test]
fn a_short_log_keeps_held_traces_and_refuses_nothing() {
    let held = [10.0, 50.0, 90.0].map(|at| [SdkSpan::new(Timeout).failed().enters(0, at)]);
    let script = short_log(&held.each_ref().map(|it| &it[..]));
    for script in [script.clone(), script.fault(60.0.., Crash(Assembler(0)))] {
        let record = script.check();
        assert_eq!(
            (marked(&record, HoldExpired), marked(&record, LookbackShortened)),
            (vec![0, 1, 2], vec![])
        );
    }
}

/// The callee ends 50 s after its caller has failed, when the log has long lost the caller's span.
fn held_beyond_the_log() -> Script {
    let callee = SdkSpan::new(Server).child_of(0).enters(1, 100.0);
    short_log(&[&[SdkSpan::new(Timeout).failed().enters(0, 50.0), callee]])
}

#[test]
fn a_held_trace_that_has_left_a_short_log_comes_out_whole_through_any_takeover() {
    let (script, both) = (held_beyond_the_log(), [Assembler(0), Assembler(1)]);
    // The log keeps as much, but has no limit at which it would refuse a backlog.
    let script = script
        .layout(|it| it.receivers.iter_mut().for_each(|it| it.log_budget_bytes = Some(630_000)));
    let leader_store = StoreRepliesLost(vec![Assembler(0)]);
    for script in [
        script.clone(),
        script.clone().fault_of_each(90.0..91.0, Crash, &both),
        script.clone().fault(85.0.., Assemblers(1)).fault(95.0..95.5, Crash(Assembler(0))),
        both.iter().fold(script.clone(), |script, &host| {
            let from = if host == both[0] { 55.0 } else { 56.5 };
            let script = script.flapping(from..90.0, 3.0, &Pause(host));
            script.fault(92.0..92.5, Crash(host))
        }),
        script.flapping(55.0..90.0, 4.0, &leader_store).fault_of_each(92.0..92.5, Crash, &both),
    ] {
        assert_eq!(script.keeps_traces_whole().check().counts.possibly_incomplete, 0);
    }
}

/// The assemblers fall behind, so a log of a given size may stop until the operator raises that.
#[test]
fn a_held_trace_that_has_left_a_log_of_a_given_size_comes_out_whole_while_assemblers_flap() {
    let raise = |it: &mut ReceiverFlags| it.raised_bytes_max = Some(100 * it.log_bytes_max);
    let script = held_beyond_the_log().layout(|it| it.receivers.iter_mut().for_each(raise));
    let script = [(0, 55.0), (1, 56.5)].into_iter().fold(script, |script, (id, from)| {
        let script = script.flapping(from..90.0, 3.0, &Pause(Assembler(id)));
        script.fault(92.0..92.5, Crash(Assembler(id)))
    });
    script.limits(|it| it.refuses_nothing = false).keeps_traces_whole().check();
}

#[test]
fn a_held_trace_that_has_left_a_short_log_survives_the_loss_of_the_saved_tables() {
    let script = held_beyond_the_log().fault(90.1..90.1, Tables(TableDamage::AllLost));
    let script = script.fault_of_each(90.0..90.5, Crash, &[Assembler(0), Assembler(1)]);
    script.keeps_traces_whole().check();
}

/// The parts have the only other copy of its row.
#[test]
fn retention_keeps_the_parts_that_have_a_held_trace() {
    let script = with_short_retention(held_beyond_the_log());
    let script = script.fault(90.1..90.1, Tables(TableDamage::FilesDamaged)).keeps_traces_whole();
    script.check();
    script.fault_of_each(90.0..90.5, Crash, &[Assembler(0), Assembler(1)]).check();
}

/// The smaller log holds less than the lookback, but well over the hold and three reaches. So no part has a copy of a
/// held trace. The traffic lasts for 150 s, and retention never deletes the newest window.
#[test]
fn retention_does_not_wait_for_held_traces_that_the_log_still_has() {
    let held = |n: u32| [SdkSpan::new(Timeout).failed().enters(0, f64::from(5 * n))];
    let script = (20..30).fold(short_log(&[&[failed_root(115.0)]]), |it, n| it.sdk_trace(&held(n)));
    let script = with_short_retention(script.lookback_seconds(300.0).hold_seconds(30.0));
    for bytes in [1 << 30, 3_000_000] {
        let script = script
            .clone()
            .layout(|it| it.receivers.iter_mut().for_each(|it| it.log_bytes_max = bytes));
        let record = script.check();
        let (read_at, end) = record.progress[0];
        let kept_for = record.given_up_at(end).unwrap().saturating_sub(read_at);
        assert!(
            kept_for < Duration::from_secs(15),
            "a log of {bytes} bytes keeps a part for {kept_for:?}"
        );
    }
}

/// Nobody can tell any more which traces had spans in the segments that were dropped.
#[test]
fn a_short_log_whose_saved_table_is_lost_still_marks_the_trace_that_lost_a_span() {
    let script =
        short_log(&[&slow_failure(20.0, 100.0)]).fault(80.1..80.1, Tables(TableDamage::AllLost));
    let nodes = [Assembler(0), Assembler(1), Collector(0), Collector(1), Collector(2)];
    for lost in [&nodes[..2], &nodes] {
        let script = script.clone().fault_of_each(80.0..80.5, Crash, lost);
        let again = script.clone().fault_of_each(95.0..95.5, Crash, &nodes[..2]);
        for script in [script, again] {
            assert_eq!(marked(&script.check(), LookbackShortened), [0]);
        }
    }
}

/// The simulator tries a repair at 96 s. Several pairs of traces end around then, so that the newest part has one of them.
#[test]
fn a_part_that_a_short_log_has_marked_is_repaired_without_the_saved_tables() {
    let pair = |n: u32| {
        let error_at = 86.0 + f64::from(n) / 5.0;
        [slow_failure(20.0, error_at), slow_failure(error_at, error_at)]
    };
    let traces = Vec::from_iter((0..25).flat_map(pair));
    let script = short_log(&Vec::from_iter(traces.iter().map(|it| &it[..])));
    let record = script.fault(95.999..95.999, Tables(TableDamage::AllLost)).check();
    assert_eq!(marked(&record, LookbackShortened)[..2], [0, 2]);
    assert_eq!(record.log.repairs_without_table, 0, "the repair refuses the newest part");
}

/// One trace gets 12,000 spans a second for so many `seconds` and fails at `error_at`, among traces of one error each.
/// The leader is `away` for so many seconds from then on, and is replaced later. The usual checkers take too long for
/// such a trace, so this checks that each span is output once.
fn leak(seconds: u32, error_at: f64, away: f64) -> Record {
    leak_at(12_000, seconds, error_at, away)
}

fn leak_at(rate: u32, seconds: u32, error_at: f64, away: f64) -> Record {
    let span = |n: u32| SdkSpan::new(Internal).child_of(0).enters(1, f64::from(1 + n / rate));
    let spans = [failed_root(error_at)].into_iter().chain((0..seconds * rate).map(span));
    let script = store().nodes(2, 1).lookback_seconds(60.0).sdk_trace(&Vec::from_iter(spans));
    let script = busy(script, 45).true_clocks().layout(|layout| layout.pace.block_bytes = 1 << 20);
    let script = script.fault(error_at..error_at + away, Crash(Assembler(0)));
    let record = run(&script.fault(38.0..38.5, Crash(Assembler(0))).scenario());
    assert!(record.saw_end && record.panics == 0, "the work did not get done");
    assert_eq!(record.irreproducible, [""; 0]);
    let is_over_the_cap = u64::from(seconds * rate) > HELD_ENTRIES_MAX;
    let too_large = Vec::from_iter(is_over_the_cap.then_some(0));
    assert_eq!((record.counts.traces, marked(&record, TooLargeToHold)), (45, too_large));
    let text = String::from_utf8([&record.output[..], &record.late].concat()).unwrap();
    let lines = text.lines().filter(|line| !line.is_empty() && trace_of(line) == 0);
    let number = |line: &str| u32::from_str_radix(line.split('|').nth(2).unwrap(), 16).unwrap();
    let mut numbers = Vec::from_iter(lines.map(number));
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq(1..seconds * rate + 2), "a span is missing, or is there twice");
    record
}

#[test]
fn a_leaked_id_that_fails_late_has_each_span_output_once_and_holds_no_other_trace_back() {
    let record = leak(48, 30.0, 0.0);
    assert!(record.counts.late_spans > 0, "it was held beyond the cap");
    // The others fail one a second, in the order of their IDs.
    let (text, mut end) = (str::from_utf8(&record.output).unwrap(), 0);
    for trace in text.split_inclusive("\n\n") {
        end += trace.len();
        let (read_at, _) = record.progress[record.progress.partition_point(|it| it.1 < end)];
        let number = trace_of(trace) as f64;
        let wait_max = if (27.0..39.0).contains(&number) { 6.0 } else { 3.0 };
        assert!(
            number == 0.0 || read_at.as_secs_f64() <= number + wait_max,
            "{number} at {read_at:?}"
        );
    }
}

/// It reaches the cap with the spans of its 25th second, and 40,000 more are ahead then.
#[test]
fn a_leaked_id_is_output_without_the_reach_of_spans_that_is_ahead_of_the_cap() {
    let record = leak_at(20_000, 30, 2.0, 0.0);
    assert_eq!(record.counts.late_spans, 5 * 20_000);
}

/// All that has entered in 30 s is listed at once, and is owned a reach later.
#[test]
fn a_leaked_id_in_a_backlog_has_each_span_output_once() {
    assert_eq!(leak(40, 2.0, 30.0).counts.late_spans, 0, "it is under the cap, and was cut");
}

/// A job of 14 s queues a message, whose consumer fails 14 s later. The job's first step has left the lookback.
#[test]
fn a_trace_whose_start_has_left_the_lookback_is_marked_although_no_span_is_that_long() {
    let trace = |failed_at| {
        let root = SdkSpan::new(Server).lasts(14.0).enters(0, 44.0);
        let step = SdkSpan::new(Internal).child_of(0).enters(1, 30.5);
        [root, step, SdkSpan::new(Internal).child_of(0).failed().enters(1, failed_at)]
    };
    let script = store().lookback_seconds(20.0).sdk_trace(&trace(58.0)).sdk_trace(&trace(49.0));
    let record = busy(script, 65).true_clocks().waits_at_most(3.0).check();
    assert_eq!(
        (marked(&record, BeganBeforeLookback), record.counts.possibly_incomplete),
        (vec![0], 1)
    );
}

/// In each trace, one healthy span enters 30 s before the error, and the root enters 15 s before it: as a copy, or late. The last
/// root is as old by its clock, but nothing of its trace is lost.
#[test]
fn a_root_that_enters_again_or_late_does_not_hide_that_spans_have_left_the_lookback() {
    let step = || SdkSpan::new(Internal).child_of(0);
    let (lost, error) = (step().enters(1, 20.0), step().failed().enters(1, 50.0));
    let copied = SdkSpan::new(Server).enters(0, 20.0).enters(0, 35.0);
    let late = SdkSpan::new(Server).enters(0, 35.0).ended_at(20.0);
    let script = store().lookback_seconds(20.0).sdk_trace(&[copied, lost.clone(), error.clone()]);
    let script = script.sdk_trace(&[late.clone(), lost, error.clone()]).sdk_trace(&[late, error]);
    let script = busy(script, 60).true_clocks();
    let lost_tables = script.clone().fault(47.1..47.1, Tables(TableDamage::AllLost));
    let lost_tables = lost_tables.fault_of_each(47.0..47.5, Crash, &[Assembler(0), Assembler(1)]);
    for script in [script.clone(), script.fault(45.0.., Crash(Assembler(0))), lost_tables] {
        let record = script.check();
        assert_eq!(marked(&record, BeganBeforeLookback), [0, 1], "a partial trace has no mark");
        assert_eq!(record.counts.possibly_incomplete, 2);
    }
}

/// The first trace of the test above, from hosts whose clocks are ahead. The second has lost nothing.
#[test]
fn nor_does_one_whose_clock_is_ahead() {
    for ahead in [25.0, 3_600.0] {
        let at =
            |span: SdkSpan, stream, time: f64| span.enters(stream, time).ended_at(time + ahead);
        let step = || SdkSpan::new(Internal).child_of(0);
        let (lost, error) = (at(step(), 1, 20.0), at(step().failed(), 1, 50.0));
        let copied = at(SdkSpan::new(Server), 0, 20.0).enters(0, 35.0);
        let script = store().lookback_seconds(20.0).sdk_trace(&[copied, lost, error.clone()]);
        let script = script.sdk_trace(&[at(SdkSpan::new(Server), 0, 35.0), error]);
        let record = busy(script, 60).true_clocks().check();
        assert_eq!(marked(&record, BeganBeforeLookback), [0], "a partial trace has no mark");
        assert_eq!(record.counts.possibly_incomplete, 1);
    }
}

/// The same for a clock that is 38 s ahead, beside one that is an hour ahead. The lost span's block and its postings are gone.
#[test]
fn a_second_clock_that_is_ahead_hides_no_loss_from_a_table_without_postings() {
    assert_a_second_clock_hides_no_loss(38.0);
}

/// Its error has a right clock. So the table gets just what it would of a whole trace whose root is prompt, and 3 s ahead.
#[test]
fn nor_does_a_second_clock_that_only_the_resent_root_has() {
    assert_a_second_clock_hides_no_loss(0.0);
}

fn assert_a_second_clock_hides_no_loss(error_ahead: f64) {
    let at = |span: SdkSpan, stream, time: f64| span.enters(stream, time).ended_at(time + 38.0);
    let step = || SdkSpan::new(Internal).child_of(0);
    let (lost, error) =
        (at(step(), 1, 20.0), step().failed().enters(1, 70.0).ended_at(70.0 + error_ahead));
    let copied = at(SdkSpan::new(Server), 0, 20.0).enters(0, 55.0);
    let script = Script::topic(2).reach_seconds(2.0).hold_seconds(30.0).lookback_seconds(20.0);
    let script = script.deletes_released_records().sdk_trace(&[copied, lost, error]);
    let script = script.sdk_trace(&[SdkSpan::new(Server).enters(0, 21.0).ended_at(3_621.0)]);
    let script = busy(script, 80).true_clocks();
    assert_eq!(marked(&script.check(), BeganBeforeLookback), [0], "not even postings show it");
    let script = script.fault(67.1..67.1, Tables(TableDamage::AllLost));
    let nodes = [Assembler(0), Assembler(1), Collector(0), Collector(1), Collector(2)];
    let script = script.fault_of_each(67.0..67.5, Crash, &nodes);
    let record = run(&script.scenario());
    assert_eq!(marked(&record, BeganBeforeLookback), [0], "a partial trace has no mark");
}

/// Its call was sent again, long after it had ended. Little more has been forgotten than before the change.
#[test]
fn a_prompt_error_is_not_called_late_after_the_lookback_was_lengthened() {
    let call = SdkSpan::new(Internal).child_of(0).ended_at(10.0).enters(1, 34.0);
    let script = store().lookback_seconds(4.0).sdk_trace(&[failed_root(34.0), call]);
    let record = busy(script, 40).reconfigured_at(30.0, 2.0, 40.0, 30.0).true_clocks().check();
    assert_eq!(marked(&record, DeliveredLate), [0; 0]);
}

#[test]
fn a_prompt_error_that_lasted_longer_than_the_lookback_is_not_called_late() {
    let script = store().lookback_seconds(20.0).sdk_trace(&[failed_root(50.0).lasts(35.0)]);
    let record = busy(script, 55).true_clocks().check();
    assert_eq!(
        [BeganBeforeLookback, DeliveredLate].map(|it| marked(&record, it)),
        [vec![0], vec![]]
    );
}

/// The trace begins two minutes after the receiver is back. Each seed gives that another clock.
#[test]
fn a_receivers_clock_that_is_ahead_marks_no_trace_long_after_its_fault() {
    let script =
        Script::receivers(1).sdk_trace(&[failed_root(5.0)]).sdk_trace(&[failed_root(150.0)]);
    let script = script.true_clocks().fault(20.0..30.0, Crash(Receiver(0)));
    assert_eq!(script.check().counts.possibly_incomplete, 0);
    let scenario = script.layout(|it| it.clock_skew = seconds(600.0)).scenario();
    for seed in 0..4 {
        let record = run(&Scenario { seed, ..scenario.clone() });
        assert_eq!(record.counts.traces, 2);
        assert!(
            marked(&record, ReceiverOutage).is_empty(),
            "the receiver's clock marks a whole trace"
        );
    }
}

/// The root lasts 70 s, of which the stop takes 60 s. That uses up no lookback, so the trace has its first span.
#[test]
fn a_stop_of_the_intake_does_not_make_a_trace_begin_before_the_lookback() {
    let step = SdkSpan::new(Internal).child_of(0).enters(1, 36.0);
    let script = Script::receivers(1).lookback_seconds(30.0);
    let script = script.sdk_trace(&[failed_root(105.0).lasts(70.0), step]).true_clocks();
    let record = script.fault(40.0..100.0, Crash(Receiver(0))).keeps_traces_whole().check();
    assert_eq!(marked(&record, ReceiverOutage), [0]);
    assert!(marked(&record, BeganBeforeLookback).is_empty(), "a whole trace has a second mark");
}

/// The roots enter long after the senders have caught up, and the clock has stood still for 50 s of their lengths.
#[test]
fn a_span_that_has_lasted_through_a_stop_is_measured_without_it() {
    let step = |at| SdkSpan::new(Internal).child_of(0).enters(1, at);
    let script = Script::receivers(1).lookback_seconds(190.0);
    let script = script.sdk_trace(&[failed_root(250.0).lasts(215.0), step(36.0)]);
    let script = script.sdk_trace(&[failed_root(250.0).lasts(249.0), step(2.0)]).true_clocks();
    let record = script.fault(40.0..100.0, Crash(Receiver(0))).check();
    assert_eq!(marked(&record, ReceiverOutage), [0, 1]);
    assert_eq!(marked(&record, BeganBeforeLookback), [1]);
}

/// The usual checkers take too long for such traces. The second shows that it will not do just to drop the mark.
#[test]
fn a_whole_trace_of_forty_thousand_spans_has_no_mark() {
    let steps = || (0..40_000).map(|_| SdkSpan::new(Internal).child_of(0).enters(1, 1.0));
    let whole = [failed_root(2.0)].into_iter().chain(steps());
    let call = SdkSpan::new(Timeout).child_of(0).enters(0, 2.0);
    let callee = SdkSpan::new(Server).child_of(1).enters(1, 15.0);
    let open = [failed_root(2.0), call, callee].into_iter().chain(steps());
    let script = store().lookback_seconds(60.0).true_clocks();
    let script = script.sdk_trace(&Vec::from_iter(whole)).sdk_trace(&Vec::from_iter(open));
    let record = run(&script.layout(|layout| layout.pace.block_bytes = 1 << 20).scenario());
    assert!(record.saw_end && record.panics == 0, "the work did not get done");

    let text = str::from_utf8(&record.output).unwrap();
    let spans = |trace| text.lines().filter(|it| !it.is_empty() && trace_of(it) == trace).count();
    let is_marked = |trace| Doubt::ALL.into_iter().any(|it| marked(&record, it).contains(&trace));
    assert_eq!(spans(0), 40_001);
    assert!(spans(1) == 40_003 || is_marked(1), "a partial trace has no mark");
    assert!(!is_marked(0), "a whole trace is marked");
    assert_eq!((spans(1), is_marked(1)), (40_003, false), "its callee is not awaited");
}

/// Kafka deletes an unread record at 5.5 s. The last trace fails three lookbacks later, and `others` come before it.
fn is_marked_long_after_a_gap(others: &[&[SdkSpan]]) -> bool {
    let script = Script::topic(2).reach_seconds(2.0).hold_seconds(30.0).lookback_seconds(10.0);
    let script = script.sdk_trace(&[failed_root(1.0)]).sdk_trace(&[failed_root(5.2)]);
    let script = (0..3).fold(script, |script, it| script.fault(5.0..6.0, Crash(Collector(it))));
    let script = others.iter().fold(script, |script, spans| script.sdk_trace(spans));
    let script = script.fault(5.5..5.5, RecordsDeleted(0)).sdk_trace(&[failed_root(35.5)]);
    let record = script.true_clocks().check();
    assert!(matches!(record.gaps_accepted[..], [at] if at < seconds(10.0)));
    marked(&record, NearGap).contains(&(2 + others.len()))
}

/// The held trace does lie near the gap, but is output in a later window than the other.
#[test]
fn a_trace_that_is_held_near_a_gap_marks_no_other() {
    let held = [SdkSpan::new(Timeout).failed().enters(1, 12.0)];
    assert!(!is_marked_long_after_a_gap(&[]));
    assert!(!is_marked_long_after_a_gap(&[&held]), "a trace far from the gap is marked");
}

/// The record of 5 s is long indexed when Kafka deletes it, at 20 s. The held trace looks back that far, and needs it.
#[test]
fn a_trace_that_is_held_near_a_gap_in_old_records_marks_no_other() {
    let held = |at| SdkSpan::new(Timeout).failed().enters(1, at);
    let script = Script::topic(2).reach_seconds(2.0).hold_seconds(20.0).lookback_seconds(20.0);
    let script = script.sdk_trace(&[held(23.0), SdkSpan::new(Internal).child_of(0).enters(0, 5.0)]);
    let script = script.sdk_trace(&[SdkSpan::new(Server).failed().enters(1, 35.0)]);
    let script = (0..3).fold(script, |script, it| script.fault(19.0..21.0, Crash(Collector(it))));
    let script = script.fault(20.0..20.0, RecordsDeleted(0)).ends_at(70.0).true_clocks();
    for script in [script.clone(), script.fault(33.0.., Crash(Assembler(0)))] {
        let record = script.check();
        assert_eq!((record.gaps_accepted.len(), record.counts.traces), (1, 2));
        assert_eq!(marked(&record, NearGap), [0]);
    }
}

/// The error takes 15 s to arrive. A call seems to have ended an hour before it, and before its root if that `is_recent`.
fn is_marked_beside_an_old_call(is_root_recent: bool) -> bool {
    let root = SdkSpan::new(Server).ended_at(if is_root_recent { 45.0 } else { -3_600.0 });
    let call = SdkSpan::new(Call).child_of(0).ended_at(-3_600.0);
    let error = SdkSpan::new(Server).child_of(1).failed().ended_at(45.0);
    let spans = [root, call, error].map(|it| it.enters(0, 60.0));
    let script = busy(store().lookback_seconds(20.0).sdk_trace(&spans), 70).true_clocks();
    marked(&run(&script.scenario()), DeliveredLate).contains(&0)
}

#[test]
fn a_span_that_seems_to_have_ended_long_before_its_root_began_does_not_make_an_error_late() {
    assert!(is_marked_beside_an_old_call(false), "the trace may have had spans in between");
    assert!(!is_marked_beside_an_old_call(true), "a wrong clock marks a whole trace");
}
