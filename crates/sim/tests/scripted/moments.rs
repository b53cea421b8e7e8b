//! Faults at exact moments. Each test tries every moment of its kind in a run, one run for each.

use std::time::Duration;

use etg_core::IndexOutcome;
use etg_rpc::protocol::{Answer, Call};
use etg_sim::{Fault, Host, Moment, Operation, Record, Script, Step, Trap};

const PLANNER: Host = Host::Assembler(0);
const RESTART: Option<Duration> = Some(Duration::from_millis(40));
const FOR_GOOD: Option<Duration> = None;
const MINUTES: Option<Duration> = Some(Duration::from_secs(120));

/// A short run without faults, with spare nodes, paged replies and parts of several pages.
fn small_script() -> Script {
    Script::files(2).one_trace_fails_in(3).traffic(0.0..3.0).layout(|layout| {
        layout.collectors.iter_mut().for_each(|limits| limits.reply_bytes = 1);
        for (limits, page_bytes) in layout.assemblers.iter_mut().zip([60, 100, 140]) {
            limits.page_bytes = page_bytes;
        }
        (layout.pace.block_bytes, layout.pace.shard_bytes) = (600, 100);
    })
}

fn at_every_moment(fault_at: fn(&Moment) -> Option<Fault>, lasts: Option<Duration>) -> Vec<Record> {
    let records = (0..).map(|skip| small_script().trap(Trap { fault_at, skip, lasts }).check());
    let records: Vec<_> = records.take_while(|record| record.trap_has_sprung).collect();
    println!("{} moments", records.len());
    assert!(records.len() >= 3, "the moment hardly ever comes");
    records
}

fn with_and_without_restart(fault_at: fn(&Moment) -> Option<Fault>) {
    at_every_moment(fault_at, RESTART);
    at_every_moment(fault_at, FOR_GOOD);
}

/// The operation and the object, at any step of an operation on the store.
fn on_store<'a>(moment: &Moment<'a>) -> Option<(Operation, &'a str)> {
    match moment.step {
        Step::Starts(operation, name)
        | Step::Awaits(operation, name)
        | Step::Learns(operation, name) => Some((operation, name)),
        _ => None,
    }
}

fn writes(moment: &Moment, suffix: &str) -> bool {
    matches!(on_store(moment), Some((Operation::Write, name)) if name.ends_with(suffix))
}

fn has_errors(outcome: &IndexOutcome) -> bool {
    matches!(outcome, IndexOutcome::Block(it, _) if it.block.counts.errors > 0)
}

fn some_lost_a_race(records: &[Record], suffix: &str) -> bool {
    records.iter().flat_map(|record| &record.lost_races).any(|name| name.ends_with(suffix))
}

#[test]
fn collector_dies_after_reporting_an_id() {
    with_and_without_restart(|moment| match moment.step {
        Step::Hears(collector, Answer::Indexed(outcomes, ..))
            if outcomes.iter().any(has_errors) =>
        {
            Some(Fault::Crash(collector))
        }
        _ => None,
    });
}

#[test]
fn collector_vanishes_with_a_pull_in_hand() {
    with_and_without_restart(|moment| {
        matches!(moment.step, Step::Serves(Call::Pull(_))).then_some(Fault::Vanish(moment.host))
    });
}

#[test]
fn collector_dies_between_two_pages_of_a_pull() {
    with_and_without_restart(|moment| match moment.step {
        Step::Hears(collector, Answer::Spans(spans)) if spans.resume.is_some() => {
            Some(Fault::Crash(collector))
        }
        _ => None,
    });
}

#[test]
fn assembler_dies_at_each_step_of_writing_a_page() {
    with_and_without_restart(|moment| writes(moment, ".page").then_some(Fault::Crash(moment.host)));
}

#[test]
fn assembler_dies_at_each_step_of_writing_a_part() {
    with_and_without_restart(|moment| writes(moment, ".part").then_some(Fault::Crash(moment.host)));
}

#[test]
fn planner_dies_at_each_step_on_the_store() {
    with_and_without_restart(|moment| {
        (moment.host == PLANNER && on_store(moment).is_some()).then_some(Fault::Crash(PLANNER))
    });
}

#[test]
fn assembler_wakes_long_after_another_finished_its_window() {
    let records = at_every_moment(
        |moment| {
            let is_writing = writes(moment, ".part") || writes(moment, ".page");
            is_writing.then_some(Fault::Pause(moment.host))
        },
        MINUTES,
    );
    assert!(some_lost_a_race(&records, ".part"), "no sleeper went on to write");
    let is_early = |record: &Record| record.progress.last().map(|read| read.0) < MINUTES;
    assert!(records.iter().all(is_early), "the others waited for the sleeper");
}

#[test]
fn planner_wakes_long_after_another_planned_its_window() {
    let pause = |moment: &Moment| writes(moment, ".plan").then_some(Fault::Pause(moment.host));
    assert!(some_lost_a_race(&at_every_moment(pause, MINUTES), ".plan"));
}
