//! A span that a fault has held up does not teach that its kind comes late. One that is late by itself does, also during a fault.

use std::ops::Range;

use etg_core::Doubt::{HoldExpired, NotAwaited};
use etg_sim::Fault::{Crash, SenderCut, Vanish};
use etg_sim::Host::{Assembler, Collector, Receiver};
use etg_sim::Role::{Consumer, Internal, Server};
use etg_sim::{Habit, Record, Script, SdkSpan};

use crate::marks::{marked, trace_of};

const TRACES_PER_SECOND: usize = 4;

/// The traces that begin `during` these seconds.
fn numbers(during: Range<usize>) -> Range<usize> {
    during.start * TRACES_PER_SECOND..during.end * TRACES_PER_SECOND
}

/// Traces for 150 s, of which one in three fails. Nine in ten hand work over to another sender. For the time of a trace, `delays`
/// gives how much later that work ends, and how much later still it is sent.
fn handovers(script: Script, delays: impl Fn(f64) -> (f64, f64)) -> Script {
    let script = numbers(0..150).fold(script, |script, number| {
        let at = 1.0 + number as f64 / TRACES_PER_SECOND as f64;
        let (root, (ends, sent)) = (SdkSpan::new(Server).enters(1, at), delays(at));
        let work = SdkSpan::new(Internal).child_of(0).with_habit(Habit::AlwaysHandsOver);
        let own = SdkSpan::new(Internal).child_of(0).enters(0, at - 0.5);
        let mut spans =
            vec![if number % 3 == 0 { root.failed() } else { root }, work.enters(1, at), own];
        let child = SdkSpan::new(Consumer).child_of(1).ended_at(at + ends);
        spans.extend((number % 10 > 0).then(|| child.enters(0, at + ends + sent)));
        script.sdk_trace(&spans)
    });
    script.true_clocks()
}

fn assert_no_trace_is_held_in_vain(record: &Record) {
    assert_eq!([HoldExpired, NotAwaited].map(|it| marked(record, it)), [[0; 0]; 2]);
    assert_eq!(record.counts.late_spans, 0);
}

/// The traces that were output without a span.
fn partial(record: &Record) -> Vec<usize> {
    String::from_utf8_lossy(&record.late)
        .lines()
        .filter(|it| !it.is_empty())
        .map(trace_of)
        .collect()
}

fn with_a_lost_receiver() -> Script {
    Script::receivers(3).senders_back_off().fault(20.0..30.0, Vanish(Receiver(0)))
}

#[test]
fn no_whole_trace_is_held_or_marked_after_a_receivers_fault_has_delayed_follow_ups() {
    assert_no_trace_is_held_in_vain(&handovers(with_a_lost_receiver(), |_| (0.0, 0.0)).check());
}

#[test]
fn nor_after_one_senders_link_has() {
    let script = Script::receivers(3).connected_senders().fault(20.0..30.0, SenderCut(0));
    assert_no_trace_is_held_in_vain(&handovers(script, |_| (0.0, 0.0)).check());
}

/// Each follow-up enters half a second within the reach. Those that enter while no cut is made seem to have come after it.
#[test]
fn nor_after_a_time_without_cuts() {
    let script =
        Script::receivers(3).fault_of_each(20.0..23.0, Crash, &[Assembler(0), Assembler(1)]);
    assert_no_trace_is_held_in_vain(&handovers(script, |_| (0.0, 5.5)).check());
    let script = Script::receivers(3).fault_of_each(20.0..40.0, Crash, &[0, 1, 2].map(Collector));
    assert_no_trace_is_held_in_vain(&handovers(script, |_| (0.0, 5.5)).check());
    let script = crate::hold::store().lookback_seconds(60.0);
    let script = script.fault_of_each(20.0..40.0, Crash, &[0, 1, 2].map(Collector));
    assert_no_trace_is_held_in_vain(&handovers(script, |_| (0.0, 1.0)).check());
}

/// Only the work of one failing trace is late. A seventh of the failing traces have no such work.
#[test]
fn one_late_follow_up_marks_at_most_ten_traces() {
    let script =
        numbers(0..150).fold(crate::hold::store().lookback_seconds(60.0), |script, number| {
            let at = 1.0 + number as f64 / TRACES_PER_SECOND as f64;
            let root = SdkSpan::new(Server).enters(1, at);
            let work = SdkSpan::new(Internal).child_of(0).with_habit(Habit::AlwaysHandsOver);
            let child = SdkSpan::new(Consumer)
                .child_of(1)
                .enters(0, at + if number == 80 { 8.0 } else { 0.0 });
            let spans =
                [if number % 2 == 0 { root.failed() } else { root }, work.enters(1, at), child];
            script.sdk_trace(&spans[..if number % 14 == 2 { 2 } else { 3 }])
        });
    let record = script.true_clocks().check();
    let marks = [HoldExpired, NotAwaited].map(|it| marked(&record, it)).concat();
    assert!(
        marks.len() <= 10 && marks.iter().all(|it| !numbers(70..150).contains(it)),
        "{marks:?}"
    );
    assert_eq!(partial(&record), [80]);
}

#[test]
fn work_that_begins_to_outlast_its_request_during_a_fault_is_learned_at_once() {
    let delays = |at| (if at < 20.0 { 0.0 } else { 8.0 }, 0.0);
    assert_eq!(partial(&handovers(with_a_lost_receiver(), delays).check()), [0; 0]);
}

#[test]
fn an_exporter_that_falls_behind_during_a_fault_costs_no_more_traces_than_without_it() {
    let delays = |at| (0.0, if at < 20.0 { 0.0 } else { 10.0 });
    let [with, without] = [with_a_lost_receiver(), Script::receivers(3)]
        .map(|script| partial(&handovers(script, delays).check()));
    assert!(with.len() <= without.len(), "{with:?} {without:?}");
    assert!(with.iter().all(|it| !numbers(90..150).contains(it)), "{with:?}");
}
