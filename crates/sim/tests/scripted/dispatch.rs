//! Node health and hedged requests.

use etg_rpc::protocol::{Answer, Call};
use etg_sim::Fault::*;
use etg_sim::Host::{Assembler, Collector};
use etg_sim::{
    CallKind, Fault, Host, Moment, Record, Script, Step, Trap, error, longest_wait, seconds, span,
};

fn busy() -> Script {
    Script::files(2).nodes(4, 2).traffic(0.0..12.0)
}

fn all_hosts() -> Vec<Host> {
    (0..4).map(Collector).chain((0..2).map(Assembler)).collect()
}

/// How many calls that are real work were made to `node` at the times `during`.
fn work_for(record: &Record, node: Host, during: std::ops::Range<f64>) -> usize {
    let kinds = [CallKind::Ends, CallKind::Index, CallKind::Pull].into_iter();
    kinds.flat_map(|kind| record.calls_of(kind, during.clone())).filter(|it| it.to == node).count()
}

#[test]
fn a_call_to_a_silent_collector_is_hedged_and_the_collector_is_then_avoided() {
    let record = busy().fault(3.0.., Pause(Collector(0))).waits_at_most(1.5).check();
    assert_eq!(work_for(&record, Collector(0), 7.0..12.0), 0);
}

#[test]
fn a_collector_that_refuses_connections_is_avoided() {
    let record = busy().fault(3.0.., Crash(Collector(0))).waits_at_most(1.0).check();
    assert_eq!(work_for(&record, Collector(0), 7.0..12.0), 0);
}

#[test]
fn a_suspect_that_answers_again_gets_its_work_back() {
    let record = busy().fault(2.0..4.0, Pause(Collector(0))).check();
    assert!(work_for(&record, Collector(0), 6.0..12.0) > 0);
}

#[test]
fn a_collector_that_keeps_failing_is_avoided_for_longer_each_time() {
    let pauses = (1..15).map(|number| f64::from(2 * number));
    let script = Script::files(1).nodes(2, 1).traffic(0.0..30.0);
    let script = pauses.fold(script, |it, at| it.fault(at..at + 1.0, Pause(Collector(0))));
    let suspects = script.check().suspects;
    assert!((2..=6).contains(&suspects.len()), "{suspects:?}");
}

#[test]
fn a_collector_that_is_ten_times_slower_delays_no_trace_for_long() {
    busy().fault(2.0.., Slow(vec![Collector(0)], 10)).waits_at_most(3.0).blames_no_node().check();
}

/// It answers probes, so it looks like any collector whose broker is slow.
#[test]
fn a_call_to_a_collector_that_alone_has_lost_the_brokers_is_hedged() {
    let script = Script::topic(1).nodes(4, 2).reach_seconds(1.0).trickle(0.5..20.0);
    script.clone().fault(3.0.., SourceHangs(Collector(0))).waits_at_most(5.0).check();

    // It still reaches the other brokers, so comparing the collectors shows nothing.
    script.fault(3.0.., BrokerHungFor(Collector(0), 0)).waits_at_most(5.0).check();
}

/// Its calls hang, and it answers probes. Collectors 0 and 1 stand for one machine.
#[test]
fn collectors_that_are_cut_off_from_the_source_are_replaced_as_fast_as_dead_ones() {
    let script = Script::topic(4).nodes(6, 2).reach_seconds(1.0).lookback_seconds(30.0);
    let script = script.traffic(0.0..30.0);
    for at in [3.0, 3.4, 3.8, 4.2] {
        let strike = |fault: fn(Host) -> Fault| {
            (0..2).fold(script.clone(), |it, number| it.fault(at..20.0, fault(Collector(number))))
        };
        let dead = strike(Vanish);
        let dead_wait = longest_wait(&dead.scenario(), &dead.check()).as_secs_f64();
        let record = strike(SourceHangs).waits_at_most(dead_wait + 0.25).check();
        assert!(record.suspects.iter().all(|it| it.1 <= Collector(1)), "{:?}", record.suspects);
        // The other assembler may go on pulling what they have in their caches.
        let is_asked = |during: std::ops::Range<f64>| {
            let kinds = [CallKind::Ends, CallKind::Index].into_iter();
            kinds
                .flat_map(|kind| record.calls_of(kind, during.clone()))
                .any(|it| it.to == Collector(0))
        };
        assert!(!is_asked(7.0..20.0) && is_asked(23.0..30.0));
    }
}

#[test]
fn a_source_that_is_slow_or_away_for_all_makes_no_suspect() {
    let script = Script::topic(3).nodes(4, 2).reach_seconds(1.0).traffic(0.0..15.0);
    let all = |during: std::ops::Range<f64>, fault: &dyn Fn(usize) -> Fault| {
        (0..3).fold(script.clone(), |it, broker| it.fault(during.clone(), fault(broker)))
    };
    for end in (0..24).map(|step| 6.0 + 0.1 * f64::from(step)) {
        all(3.0..end, &BrokerHung).blames_no_node().check();
        for delay in [0.5, 1.5] {
            all(3.0..end, &|it| BrokerSlow(it, seconds(delay))).blames_no_node().check();
        }
    }

    // The last broker hangs just after it has answered the collector that others are compared with.
    let fault_at = |moment: &Moment| {
        matches!(moment.step, Step::Hears(_, Answer::Pinged)).then_some(BrokerHung(2))
    };
    let script = script.fault(3.0..9.0, BrokerHung(0)).fault(3.0..9.0, BrokerHung(1));
    let trap = Trap { fault_at, skip: 0, lasts: Some(seconds(5.0)) };
    assert!(script.trap(trap).blames_no_node().check().trap_has_sprung);
}

#[test]
fn a_slow_broker_is_not_asked_by_ever_more_collectors() {
    let script = Script::topic(1).nodes(16, 1).reach_seconds(1.0).trace(&[error(0, 2.9)]);
    let record =
        script.fault(3.0..20.0, BrokerHung(0)).fault(2.8..3.0, BrokerSlow(0, seconds(0.1))).check();
    let calls = record.calls_of(CallKind::Index, 2.9..6.9).count();
    assert!(calls <= 3, "{calls} collectors were asked");
}

#[test]
fn a_part_that_takes_long_is_not_made_twice() {
    let record = Script::files(1)
        .one_trace_fails_in(1)
        .backlog(4_000)
        .layout(|layout| layout.collectors.iter_mut().for_each(|limits| limits.reply_bytes = 1))
        .check();
    let parts: u32 = record.plans.iter().map(|plan| plan.shards).sum();
    assert!(record.last_output_at() > seconds(3.0), "the part is made too quickly for this test");
    assert_eq!(record.calls_of(CallKind::Assemble, 0.0..60.0).count(), parts as usize);
}

/// The network repeats each call, and the copies queue up behind the part that they ask for.
#[test]
fn a_part_that_is_asked_for_again_is_not_made_again() {
    let script = Script::files(1).nodes(1, 1).one_trace_fails_in(1).backlog(4_000).layout(|it| {
        (it.collectors[0].reply_bytes, it.assemblers[0].parts) = (1, 1);
    });
    let record = script.fault(.., Duplication(100)).check();
    assert!(record.last_output_at() > seconds(4.0), "the part is made too quickly for this test");
    assert_eq!(record.lost_races, [""; 0]);
}

/// When all nodes are slow, handing work to another only makes more work.
#[test]
fn overload_makes_no_node_a_suspect_once_the_latency_is_known() {
    let record = busy().fault(1.0.., Slow(all_hosts(), 100)).check();
    let is_late = |&&(at, _): &&(_, Host)| at > seconds(6.0);
    assert_eq!(record.suspects.iter().find(is_late), None);
    assert!(record.bytes_read * 4 <= busy().check().bytes_read * 5);
}

#[test]
fn a_long_pause_of_an_assembler_does_not_slow_down_its_next_failover() {
    let script = Script::files(2).nodes(4, 1).traffic(0.0..3.0).traffic(63.0..70.0);
    let pause_in_a_call = Trap {
        fault_at: |moment| {
            let is_reply = matches!(moment.step, Step::Serves(Call::Ends(_)));
            is_reply.then_some(Pause(Assembler(0)))
        },
        skip: 15,
        lasts: Some(seconds(60.0)),
    };
    let record = script.trap(pause_in_a_call).fault(63.0.., Pause(Collector(0))).check();
    assert!(record.suspects[0].0 < seconds(64.5), "{:?}", record.suspects);
}

#[test]
fn an_assembler_that_is_cut_off_does_not_call_every_collector() {
    let collectors = (0..64).map(Collector).collect();
    let script = Script::files(1).nodes(64, 1).traffic(0.0..2.0).ends_at(12.0);
    let record = script.fault(4.0..10.0, Cut(vec![Assembler(0)], collectors)).check();
    let calls = record.calls_of(CallKind::Ends, 4.0..10.0).count();
    assert!(calls <= 14, "{calls} collectors were called");
}

#[test]
fn several_silent_collectors_in_a_row_are_passed_quickly() {
    let script = Script::files(1).nodes(4, 1).traffic(0.0..8.0);
    let script = (0..3).fold(script, |it, number| it.fault(3.0.., Pause(Collector(number))));
    script.waits_at_most(1.5).check();

    let script = Script::files(1).nodes(4, 1).traffic(0.0..4.0);
    let script = (0..4).fold(script, |it, number| it.fault(..1.0, Pause(Collector(number))));
    assert_eq!(script.check().calls_of(CallKind::Ends, 0.0..0.8).count(), 4);
}

#[test]
fn many_slow_calls_at_once_are_not_all_hedged() {
    let script = Script::topic(64).nodes(64, 1).reach_seconds(1.0).traffic(0.0..3.0);
    let slow = |script: Script, broker| script.fault(2.0..20.0, BrokerSlow(broker, seconds(0.95)));
    let record = (0..3).fold(script.fault(2.0..20.0, Slow(vec![Assembler(0)], 30)), slow).check();
    let calls = record.calls_of(CallKind::Index, 2.0..4.5).count();
    assert!(calls <= 64 + 50, "{calls} calls were made for 64 blocks");
}

/// Its copy looks as if the stream had been truncated. The other collector may know better.
#[test]
fn one_short_copy_halts_nothing_while_the_other_collector_is_down() {
    let script = Script::files(1).nodes(2, 1).traffic(0.0..8.0);
    script.fault(1.0..7.0, CopyLags(Collector(0), 0)).fault(4.0..6.0, Crash(Collector(1))).check();
}

#[test]
fn nor_does_it_halt_anything_while_the_other_collector_is_shutting_down() {
    let script =
        Script::files(1).nodes(2, 1).traffic(0.0..8.0).fault(1.0..7.0, CopyLags(Collector(0), 0));
    script.fault(4.0..6.0, Shutdown(Collector(1))).check();
}

#[test]
fn two_short_copies_halt_nothing_while_the_third_collector_is_paused() {
    let script = Script::files(2).reach_seconds(2.0).traffic(0.0..20.0);
    let script = script.fault(4.0..12.0, CopyLags(Collector(1), 0));
    let script = script.fault(4.0..12.0, CopyLags(Collector(2), 0));
    script.fault(8.0..9.0, Pause(Collector(0))).check();
}

/// Such a collector goes on answering that there is nothing new.
#[test]
fn a_copy_that_stops_growing_holds_up_no_trace() {
    busy().fault(.., CopyLags(Collector(0), 0)).waits_at_most(3.0).check();
}

/// Those that stood in for it have read its old blocks by then, and it has nothing.
#[test]
fn a_restarted_collector_is_not_asked_for_its_old_blocks() {
    let script = Script::topic(1).nodes(4, 1).reach_seconds(1.0).lookback_seconds(60.0);
    // Every second, an error comes for traces that have a span in each block of the backlog.
    let late_errors =
        |script: Script, second| script.trace(&[span(0, 0.0), error(0, f64::from(second))]);
    let script = (0..200).fold(script, |it, _| (2..20).fold(it.backlog(2), late_errors));
    let calm = script.check().bytes_read;
    let lost = script.clone().fault(5.0.., Crash(Collector(0))).check().bytes_read;
    let restarted = script.fault(5.0..8.0, Crash(Collector(0))).check().bytes_read;
    // Like any collector, it stands in for a quarter of them.
    assert!(restarted - lost < (lost - calm) / 2, "{calm}, {lost} and {restarted} bytes were read");
}

/// The first loss uses up the hedges that were saved, and time alone would earn too few for the second.
#[test]
fn a_large_cluster_gets_past_a_second_mass_failure_as_quickly_as_the_first() {
    let mut script = Script::files(64).nodes(64, 1).one_trace_fails_in(2).traffic(0.0..12.0);
    for number in 0..32 {
        script = script.fault(1.0..4.0, Pause(Collector(2 * number)));
        script = script.fault(7.0.., Pause(Collector(2 * number + 1)));
    }
    let record = script.check();
    let (last_found_at, _) = record.suspects.last().unwrap();
    assert!(*last_found_at < seconds(8.5), "{:?}", record.suspects);
}

/// A collector that waits for its broker is not slow, so its calls say nothing of how long silence lasts.
#[test]
fn slow_brokers_do_not_slow_down_a_failover() {
    let script = Script::topic(16).nodes(16, 1).reach_seconds(1.0).traffic(0.0..12.0);
    let script = (0..3).fold(script, |it, broker| it.fault(.., BrokerSlow(broker, seconds(0.8))));
    for at in [4.0, 4.5, 5.0, 5.5] {
        let record = script.clone().fault(at.., Pause(Collector(5))).check();
        assert!(record.suspects[0].0 < seconds(at + 1.5), "{:?}", record.suspects);
    }
}
