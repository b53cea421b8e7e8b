//! Nodes that the leader excludes, although they answer probes.

use std::ops::Range;

use etg_sim::Fault::{Crash, Pause, Starved};
use etg_sim::Host::{Assembler, Collector};
use etg_sim::{CallKind, Host, Record, Script};

fn busy(until: f64) -> Script {
    Script::receivers(2).nodes(4, 3).one_trace_fails_in(2).exports(1.0..until, 4.0)
}

/// How many calls that are real work were made to `node` at the times `during`.
fn work_for(record: &Record, node: Host, during: Range<f64>) -> usize {
    let kinds =
        [CallKind::Ends, CallKind::Index, CallKind::Entries, CallKind::Pull, CallKind::Assemble];
    let calls = kinds.into_iter().flat_map(|kind| record.calls_of(kind, during.clone()));
    calls.filter(|it| it.to == node).count()
}

#[test]
fn a_starved_node_gets_no_work_until_it_has_been_well_for_a_while() {
    for node in [Collector(0), Collector(2), Assembler(1)] {
        let record =
            busy(80.0).bucket_takes(0.1).fault(10.0..30.0, Starved(vec![node], 20)).check();
        let has_work =
            [5.0..10.0, 16.0..58.0, 72.0..80.0].map(|it| work_for(&record, node, it) > 0);
        assert_eq!(has_work, [true, false, true], "{node:?}");
        assert_eq!(record.leader_ids(), [0]);
    }
}

#[test]
fn a_starved_leader_hands_over_at_once_and_for_good() {
    let record = busy(60.0).fault(10.0..20.0, Starved(vec![Assembler(0)], 5)).check();
    assert_eq!(record.leader_ids(), [0, 1]);
    assert!(record.leaders[1].0.as_secs_f64() < 11.0, "{:?}", record.leaders);
    assert_eq!(work_for(&record, Assembler(0), 13.0..45.0), 0);
}

#[test]
fn no_node_is_excluded_when_all_are_starved() {
    let script = busy(30.0);
    let record = script.clone().fault(5.0.., Starved(script.hosts(), 5)).check();
    assert_eq!((record.leader_ids(), record.suspects), (vec![0], vec![]));
}

#[test]
fn excluded_nodes_do_all_the_work_once_the_others_are_lost() {
    let others = [Collector(1), Collector(2), Collector(3), Assembler(1), Assembler(2)];
    let script = busy(40.0).fault(5.0.., Starved(vec![Collector(0), Assembler(0)], 5));
    let record = script.fault_of_each(15.0..60.0, Crash, &others).check();
    assert_eq!(record.leader_ids()[..3], [0, 1, 0]);
    let mut times = record.progress.iter().map(|it| it.0.as_secs_f64());
    assert!(times.any(|it| (17.0..20.0).contains(&it)));
}

/// It is paused for 1 s in every 3 s, and its third pause earns it 30 s.
#[test]
fn a_collector_that_keeps_falling_silent_stays_out() {
    let pauses = (2..15).map(|number| f64::from(3 * number));
    let record =
        pauses.fold(busy(45.0), |it, at| it.fault(at..at + 1.0, Pause(Collector(0)))).check();
    assert_eq!(work_for(&record, Collector(0), 20.0..42.0), 0);
}
