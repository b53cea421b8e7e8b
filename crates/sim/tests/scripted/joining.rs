//! Collectors and assemblers that announce themselves come and go under a running leader.

use etg_sim::Fault::{Left, Vanish};
use etg_sim::Host::{Assembler, Collector};
use etg_sim::{CallKind, Record, Scenario, Script, Wholeness, run};

use crate::tables::shard_counts;

/// So many machines with a collector and an assembler each, steady traffic until 90 s, and three shards.
fn machines(count: usize) -> Script {
    let script =
        Script::receivers(3).nodes(count, count).one_trace_fails_in(2).exports(3.0..90.0, 6.0);
    let script = script
        .layout(|it| (it.pace.saves_requests, it.pace.shards_min, it.pace.threads) = (true, 3, 3));
    script.limits(|it| it.wholeness = Wholeness::WholeAndUnmarked).waits_at_most(10.0)
}

fn absent(
    script: Script,
    machine: usize,
    during: impl std::ops::RangeBounds<f64> + Clone,
) -> Script {
    script.fault(during.clone(), Left(Collector(machine))).fault(during, Left(Assembler(machine)))
}

fn is_asked(record: &Record, id: usize, during: std::ops::Range<f64>) -> bool {
    record.calls_of(CallKind::Assemble, during).any(|it| it.to == Assembler(id))
}

#[test]
fn six_machines_join_one_by_one_and_leave_again_under_one_leader_and_no_node_is_blamed() {
    let script = (3..9).fold(machines(9), |script, machine| {
        let offset = 3.0 * machine as f64;
        absent(absent(script, machine, ..5.0 + offset), machine, 45.0 + offset..)
    });
    let record = script.clone().blames_no_node().check();
    assert_eq!(record.leader_ids(), [0]);
    assert!(
        (3..9).any(|id| is_asked(&record, id, 45.0..50.0)),
        "a new assembler should get a shard"
    );
    // All nine are there from 29 to 54 s, and the work goes round them once in 20 s.
    // A single round is uneven by chance, so several latencies are added up.
    let records = Vec::from_iter((0..6).map(|seed| run(&Scenario { seed, ..script.scenario() })));
    let calls = |id| {
        let all = records.iter().flat_map(|it| it.calls_of(CallKind::Index, 32.0..54.0));
        all.filter(|it| it.to == Collector(id)).count()
    };
    let calls = Vec::from_iter((0..9).map(calls));
    let equal_share = calls.iter().sum::<usize>() / 9;
    assert!(calls.iter().all(|&it| it > equal_share / 2), "the shares are uneven: {calls:?}");
}

#[test]
fn the_machines_that_began_the_cluster_leave_it_to_the_others() {
    let script = (0..3)
        .fold(machines(6), |it, machine| absent(absent(it, machine, 50.0..), machine + 3, ..20.0));
    assert_eq!(script.check().leader_ids(), [0, 3]);
}

/// Whoever is asked for a part without having made the one before must rebuild a table while that part's traces wait.
#[test]
fn an_assembler_that_leaves_is_asked_until_its_shards_new_home_is_too() {
    let record = absent(machines(3), 2, 40.0..).check();
    assert!(is_asked(&record, 2, 35.0..40.0));
    let last = record
        .calls_of(CallKind::Assemble, 0.0..90.0)
        .filter(|it| it.to == Assembler(2))
        .last()
        .unwrap();
    let together =
        record.calls_of(CallKind::Assemble, 0.0..90.0).filter(|it| it.at == last.at).count();
    assert_eq!(shard_counts(&record), [3]);
    assert!(together > 3, "only the three shards' owners were asked at {:?}", last.at);
}

#[test]
fn a_lost_machine_expires_and_comes_back_as_the_last() {
    let script =
        machines(3).fault(20.0..60.0, Vanish(Assembler(0))).fault(20.0..60.0, Vanish(Collector(0)));
    let record = absent(script, 0, 40.0..60.0).check();
    assert_eq!(record.leader_ids(), [0, 1]);
    assert!(is_asked(&record, 0, 70.0..90.0));
}
