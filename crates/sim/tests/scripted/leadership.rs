//! Which assembler plans, and when another takes over.

use std::time::Duration;

use etg_rpc::protocol::Answer;
use etg_sim::Fault::*;
use etg_sim::Host::{Assembler, Collector};
use etg_sim::{CallKind, Host, Moment, Script, Step, Trap, error, seconds};

const LEADER: Host = Assembler(0);

fn busy() -> Script {
    Script::files(2).traffic(0.0..12.0)
}

fn collectors(numbers: std::ops::Range<usize>) -> Vec<Host> {
    numbers.map(Collector).collect()
}

#[test]
fn the_first_standby_alone_takes_over_from_a_silent_leader() {
    let record = busy().nodes(3, 4).fault(3.0.., Vanish(LEADER)).waits_at_most(1.5).check();
    assert!(record.calls_of(CallKind::Ends, 3.0..11.0).all(|call| call.from == Assembler(1)));
    assert_eq!(record.leader_ids(), [0, 1]);
}

#[test]
fn a_silent_leader_is_waited_for_only_once() {
    let record = busy().fault(3.0.., Vanish(LEADER)).check();
    let first_call = record.calls_of(CallKind::Ends, 3.0..12.0).next().unwrap();
    assert!(first_call.at < seconds(3.9), "{first_call:?}");
}

#[test]
fn a_leader_that_has_lost_the_store_is_replaced() {
    busy().fault(3.0..12.0, StoreAway(vec![LEADER])).waits_at_most(3.0).check();
}

/// The progress of some calls must not hide that others get nowhere.
#[test]
fn a_leader_that_is_cut_off_from_most_collectors_delays_no_trace_for_long() {
    let script = Script::files(8).nodes(64, 2).traffic(0.0..8.0);
    script.fault(2.0..10.0, Cut(vec![LEADER], collectors(0..60))).waits_at_most(3.0).check();
}

/// An assembler that hangs on the store still answers probes, and must not pass for healthy.
#[test]
fn the_last_healthy_assembler_takes_over() {
    busy()
        .nodes(3, 4)
        .fault(1.0..40.0, StoreSlow(vec![Assembler(1)], seconds(3600.0)))
        .fault(2.0..40.0, Cut(vec![LEADER, Assembler(2)], collectors(0..3)))
        .waits_at_most(10.0)
        .check();
}

#[test]
fn leadership_is_not_handed_back() {
    assert_eq!(busy().fault(3.0..5.0, Crash(LEADER)).check().leader_ids(), [0, 1]);
}

#[test]
fn the_first_assembler_leads_even_if_it_starts_a_little_later() {
    assert_eq!(busy().fault(..0.3, Crash(LEADER)).check().leader_ids(), [0]);
}

/// Idle streams make no plans, so the store cannot tell either leader of the other.
#[test]
fn of_two_leaders_on_idle_streams_one_steps_down() {
    let script = Script::files(1).traffic(0.0..1.0).ends_at(30.0);
    let record = script.fault(5.0..8.0, Pause(LEADER)).check();
    assert!(record.two_leaders_until.is_some_and(|until| until < seconds(12.0)));
}

#[test]
fn a_standby_that_cannot_hear_a_working_leader_yields_to_its_plans() {
    let record = busy().nodes(3, 2).fault(2.0.., Cut(vec![LEADER], vec![Assembler(1)])).check();
    let mut callers = Vec::from_iter(record.calls_of(CallKind::Index, 6.0..11.0).map(|it| it.from));
    callers.dedup();
    assert_eq!(callers.len(), 1, "both have streams indexed");
}

/// Only the old leader knows when the backlog entered the streams.
#[test]
fn the_leader_goes_on_after_the_store_was_away_so_the_backlog_does_not_wait_again() {
    for comes_back_at in [30.0, 30.1, 30.2] {
        let record = Script::files(2)
            .reach_seconds(5.0)
            .traffic(0.0..15.0)
            .fault(2.0..comes_back_at, StoreAway((0..3).map(Assembler).collect()))
            .check();
        assert_eq!(record.leader_ids(), [0]);
        assert!(record.last_output_at() < seconds(33.0));
    }
}

#[test]
fn a_leader_that_shuts_down_hands_over_at_once() {
    for at in [3.0, 3.1, 3.2] {
        let record = busy().fault(at.., Shutdown(LEADER)).check();
        let first_call = record.calls_of(CallKind::Ends, at..12.0).find(|it| it.from != LEADER);
        assert!(first_call.unwrap().at < seconds(at + 0.1), "{first_call:?}");
    }
}

#[test]
fn an_assembler_that_shuts_down_finishes_its_part() {
    let fault_at = |moment: &Moment| {
        matches!(moment.step, Step::Hears(_, Answer::Spans(_))).then_some(Shutdown(moment.host))
    };
    let record = Script::files(1)
        .reach_seconds(1.0)
        .trace(&[error(0, 0.5)])
        .layout(|layout| layout.assemblers.truncate(2))
        .trap(Trap { fault_at, skip: 0, lasts: None })
        .fault(.., StoreSlow(vec![Assembler(0), Assembler(1)], seconds(0.05)))
        .layout(|layout| layout.assemblers.iter_mut().for_each(|limits| limits.page_bytes = 1))
        .check();
    assert!(record.trap_has_sprung);
    // The shard that has the trace is stepped once for that window, so the span is pulled once.
    assert_eq!(record.calls_of(CallKind::Pull, 0.0..20.0).count(), 1);
}

#[test]
fn a_standby_that_shuts_down_is_no_suspect_while_it_finishes_its_part() {
    let shutdown_in_a_part = Trap {
        fault_at: |moment| {
            let is_pulling = matches!(moment.step, Step::Hears(_, Answer::Spans(_)));
            (is_pulling && moment.host == Assembler(1)).then_some(Shutdown(moment.host))
        },
        skip: 0,
        lasts: None,
    };
    let record = Script::files(1)
        .one_trace_fails_in(1)
        .traffic(0.0..4.0)
        .layout(|layout| layout.assemblers[1].page_bytes = 1)
        .trap(shutdown_in_a_part)
        .check();
    let is_unreachable = |&&(_, host): &&(Duration, Host)| host == Assembler(1);
    let first_part = record.calls_of(CallKind::Assemble, 0.0..4.0).find(|it| it.to == Assembler(1));
    let (suspected_at, _) = record.suspects.iter().find(is_unreachable).unwrap();
    assert!(*suspected_at > first_part.unwrap().at + seconds(0.3), "its first part was given up");
}

/// Once its part was taken over it has nothing to do, and so nothing that is stuck.
#[test]
fn an_assembler_that_has_lost_all_collectors_gets_no_more_parts() {
    let script = busy().nodes(3, 4).fault(2.0..11.0, Cut(vec![Assembler(1)], collectors(0..3)));
    let record = script.check();
    assert!(record.calls_of(CallKind::Assemble, 2.0..5.0).any(|call| call.to == Assembler(1)));
    assert!(record.calls_of(CallKind::Assemble, 5.0..11.0).all(|call| call.to != Assembler(1)));
}

/// A takeover would only add to what makes the store slow.
#[test]
fn a_store_that_is_slow_for_all_assemblers_changes_no_leader() {
    let script = Script::files(2).reach_seconds(1.0).traffic(0.0..60.0);
    let record =
        script.fault(5.0..55.0, StoreSlow((0..3).map(Assembler).collect(), seconds(1.5))).check();
    assert_eq!(record.leader_ids(), [0]);
}

#[test]
fn a_standby_that_falls_silent_with_the_leader_costs_little_more_time() {
    let takeover_at = |lost: &[Host]| {
        let script = Script::files(2).nodes(2, 4).traffic(0.0..8.0);
        script.fault_of_each(3.0..20.0, Vanish, lost).check().leaders[1].0
    };
    let [one, two] = [&[Assembler(0)][..], &[Assembler(0), Assembler(1)]].map(takeover_at);
    assert!(two < one + seconds(0.35), "{one:?}, {two:?}");
}

#[test]
fn an_assembler_that_cannot_hear_the_leader_of_quiet_streams_takes_few_turns() {
    let script = (1..30).fold(Script::files(1).nodes(2, 2).reach_seconds(1.0), |it, number| {
        it.trace(&[error(0, f64::from(2 * number))])
    });
    let leaders = script.fault(3.0.., Cut(vec![LEADER], vec![Assembler(1)])).check().leaders;
    assert!(leaders.len() <= 9, "{leaders:?}");
}
