//! How the leader runs the shards: their number, how far they get ahead of each other, and when they move.

use etg_sim::Fault::{Crash, Pause, StoreSlow};
use etg_sim::Host::Assembler;
use etg_sim::{CallKind, Record, Role, Script, SdkSpan, seconds};

use crate::hold::{failed_root, timeout};
use crate::tables::{restart_all, shard_counts, shop, store, unmarked};

/// One shard is taken to keep up with so many spans a second.
fn on_a_bucket(script: Script, shard_spans_per_second: u64) -> Script {
    script.layout(|layout| {
        let pace = &mut layout.pace;
        (pace.saves_requests, pace.threads) = (true, 2);
        pace.shard_spans_per_second = shard_spans_per_second;
    })
}

/// Ten traces fail in each second from `start` to `end`.
fn failing(script: Script, start: u32, end: u32) -> Script {
    (10 * start..10 * end).fold(script, |it, n| it.sdk_trace(&[failed_root(f64::from(n) / 10.0)]))
}

fn calls_to(record: &Record, id: usize, during: std::ops::Range<f64>) -> usize {
    record.calls_of(CallKind::Assemble, during).filter(|it| it.to == Assembler(id)).count()
}

#[test]
fn light_traffic_has_one_shard_and_a_window_for_every_other_cut() {
    let record = unmarked(
        &on_a_bucket(failing(store(4).reach_seconds(6.0), 1, 40), 250_000).waits_at_most(7.2),
    );
    assert_eq!(shard_counts(&record), [1]);
    assert!(record.calls_of(CallKind::Assemble, 10.0..30.0).count() <= 26);
}

#[test]
fn the_number_of_shards_follows_the_load() {
    let script = failing(on_a_bucket(shop(3), 200), 20, 30).sdk_trace(&[failed_root(3_800.0)]);
    let script = script.sdk_trace(&[failed_root(3_820.0)]).true_clocks();
    for script in [script.clone(), restart_all(script, 22.0)] {
        let counts = shard_counts(&unmarked(&script));
        assert_eq!(
            (counts[0], counts.iter().max(), counts.last()),
            (1, Some(&6), Some(&1)),
            "{counts:?}"
        );
    }
}

/// The burst raises the number of shards while the windows of the lost assembler are unfinished.
#[test]
fn a_part_that_new_shards_wait_for_is_not_called_missing() {
    for (lost, at) in [0, 1].into_iter().flat_map(|it| [19.8, 20.2, 20.6, 21.0].map(|at| (it, at)))
    {
        let script = failing(on_a_bucket(shop(2), 200), 20, 30).bucket_takes(0.15);
        let record = script.fault(at.., Crash(Assembler(lost))).true_clocks().check();
        assert!(shard_counts(&record).len() > 1);
        let blamed = record.delays.iter().find(|it| it.1 == etg_planner::Cause::Store);
        assert_eq!(blamed, None, "{lost} at {at}");
    }
}

#[test]
fn healthy_assemblers_read_no_plan_from_the_store() {
    let record = unmarked(&failing(store(3), 1, 20));
    let with_parts = |window| record.plans.iter().any(|it| it.window == window && it.shards > 0);
    let mut read = record.plan_reads.keys().filter(|it| matches!(it.0, Assembler(_)));
    assert_eq!(read.find(|it| with_parts(it.1)), None);
}

/// Even a single error span goes into the group of its shard here.
#[test]
fn takeovers_and_new_shards_find_their_errors_in_the_groups_of_earlier_plans() {
    let script = shop(5).layout(|layout| layout.pace.error_bytes_max = 16 << 10);
    let script = script
        .fault(..10.0, etg_sim::Fault::Assemblers(2))
        .fault(20.0..32.0, etg_sim::Fault::Assemblers(3));
    assert_eq!(shard_counts(&unmarked(&restart_all(script, 25.0))), [2, 5, 3, 5]);
}

/// Each part takes the second assembler over a second to store, which is not so much slower than the leader that it loses its shard.
#[test]
fn a_shard_runs_ahead_of_a_slow_one() {
    let slow = StoreSlow(vec![Assembler(1)], seconds(0.6));
    let record = unmarked(
        &failing(store(2), 1, 40)
            .fault(5.0..35.0, slow)
            .fault(5.0..35.0, StoreSlow(vec![Assembler(0)], seconds(0.4))),
    );
    let open = record.plans.iter().map(|it| it.window.0 + 1 - it.finished_below.0).max();
    assert!(open > Some(4), "at most {open:?} windows were open");
}

#[test]
fn a_stand_in_goes_on_while_the_assembler_that_is_back_builds_its_table() {
    let record = unmarked(
        &failing(store(2), 1, 50).bucket_takes(0.1).fault(10.0..12.0, Crash(Assembler(1))),
    );
    let back = record.calls_of(CallKind::Assemble, 12.0..50.0).find(|it| it.to == Assembler(1));
    let back = back.unwrap().at.as_secs_f64();
    assert_eq!(calls_to(&record, 0, back - 0.01..back + 0.01), 2);
    assert_eq!(calls_to(&record, 0, 40.0..45.0), calls_to(&record, 1, 40.0..45.0));
}

/// The only shard's assembler meets `fault` on a bucket of 100 ms, when traces have been held for long.
fn lost_during_timeouts(has_standbys: bool, fault: etg_sim::Fault) -> Script {
    let timeout = |n: u32| SdkSpan::new(Role::Timeout).failed().enters(0, f64::from(n) / 2.0);
    let script = (2..100).fold(failing(store(3), 1, 60), |it, n| it.sdk_trace(&[timeout(n)]));
    let script = on_a_bucket(script.reach_seconds(6.0).bucket_takes(0.1), 250_000);
    script.layout(|it| it.pace.has_standbys = has_standbys).fault(45.0..200.0, fault)
}

/// Without a fault, traces wait up to 7.7 s here.
#[test]
fn a_takeover_costs_traces_no_more_than_eight_round_trips() {
    lost_during_timeouts(false, Crash(Assembler(1))).waits_at_most(8.5).check();
}

#[test]
fn a_standby_takes_over_without_building_a_table() {
    lost_during_timeouts(true, Crash(Assembler(1))).waits_at_most(7.9).check();
}

/// With the longer of these delays it counts as stuck now and then. With the shorter one it only falls behind.
#[test]
fn the_shard_of_a_slow_assembler_passes_to_another_and_stays_there() {
    for delay in [0.55, 0.7] {
        let slow = StoreSlow(vec![Assembler(1)], seconds(delay));
        let record = unmarked(&failing(store(3), 1, 50).bucket_takes(0.1).fault(5.0..60.0, slow));
        let [one_shard, stand_in] = [0, 2].map(|id| calls_to(&record, id, 20.0..45.0));
        assert_eq!(stand_in, 2 * one_shard, "with a delay of {delay} s");
    }
}

/// The second of four assemblers is slow for 10 s in every 30. It is kept out for 10, 40 and then 160 s.
#[test]
fn an_assembler_that_is_slow_again_and_again_is_kept_out_for_ever_longer() {
    let roots = (2..480).map(|n| failed_root(f64::from(n) / 2.0));
    let script = roots.fold(store(4).bucket_takes(0.1), |it, root| it.sdk_trace(&[root]));
    let slow = StoreSlow(vec![Assembler(1)], seconds(3.0));
    let starts = (5..240).step_by(30).map(f64::from);
    let record = unmarked(&starts.fold(script, |it, at| it.fault(at..at + 10.0, slow.clone())));
    let is_asked =
        [20.0..35.0, 45.0..75.0, 75.0..105.0, 135.0..240.0].map(|it| calls_to(&record, 1, it) > 0);
    assert_eq!(is_asked, [true, false, true, false]);
}

/// The assemblers have memory for one step, and look up one row at a time. So the takeover of the held traces would keep the
/// first one's own shard waiting for long.
#[test]
fn a_takeover_is_given_up_once_the_owner_is_back() {
    let held = (0..150).map(|n| timeout(1.0 + f64::from(n) / 20.0));
    let script = held.fold(store(2).hold_seconds(50.0), |it, spans| it.sdk_trace(&spans));
    let roots = (26..38).map(|at| failed_root(f64::from(at)));
    let script = roots.fold(script, |it, root| it.sdk_trace(&[root])).layout(|layout| {
        layout.assemblers.iter_mut().for_each(|it| (it.parts, it.set_bytes) = (1, 256));
    });
    let record = script.bucket_takes(0.1).fault(30.0..31.5, Pause(Assembler(1))).check();
    let longest = record.progress[..12].windows(2).map(|it| it[1].0 - it[0].0).max();
    assert!(longest < Some(seconds(6.0)), "the output stood still for {longest:?}");
}
