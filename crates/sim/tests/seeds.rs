//! The first few hundred seeds of each kind, and some faults in many drawn worlds. The binary of this
//! crate tries more seeds. No test here depends on what one particular seed stands for.

use std::time::Duration;

use etg_core::{Doubt, Plan};
use etg_sim::{
    Episode, Fault, Host, Kind, Outcome, Record, Scenario, Try, Twist, Weather, check, check_seed,
    draw, frozen, run,
};
use rayon::prelude::*;

/// Every seed must pass every checker. The only exception is a seed whose very scenario is frozen. That
/// has a test of its own, for which the list of known failures says exactly which checkers may object.
fn first_seeds(kind: Kind, count: u64) -> Vec<Record> {
    checked_seeds(kind.first_seed()..kind.first_seed() + count)
}

fn checked_seeds(seeds: impl Iterator<Item = u64>) -> Vec<Record> {
    let seeds = Vec::from_iter(seeds).into_par_iter();
    let result = |seed| match check_seed(seed) {
        Err(_) if frozen::contains(&draw(seed)).unwrap() => None,
        result => Some(result.map(|(_, record)| record)),
    };
    // What a thread of the pool prints is captured for whichever test has started it.
    let records: Result<_, String> = seeds.filter_map(result).collect();
    records.unwrap_or_else(|failure| panic!("{failure}"))
}

#[test]
fn promises_hold() {
    first_seeds(Kind::Lines, 550);
}

#[test]
fn promises_hold_with_a_reach_in_time_and_a_lookback() {
    first_seeds(Kind::Time, 200);
}

#[test]
fn promises_hold_with_retention() {
    let records = first_seeds(Kind::Retention, 300);
    assert!(records.iter().any(|it| it.deletions.plans_recreated > 0), "it overtook no planner");
    assert!(records.iter().any(|it| it.deletions.skips > 0), "it overtook no reader");
}

#[test]
fn promises_hold_on_kafka() {
    let records = first_seeds(Kind::Kafka, 200);
    assert!(records.iter().any(|it| it.offsets_released > 0), "no record was released");
    assert!(records.iter().any(|it| !it.gaps_accepted.is_empty()), "no gap was accepted");
}

#[test]
fn promises_hold_with_otlp() {
    assert!(first_seeds(Kind::Otlp, 200).iter().any(|it| !it.otlp_output.is_empty()));
}

#[test]
fn promises_hold_for_held_traces() {
    let records = first_seeds(Kind::Hold, 200);
    assert!(records.iter().any(|it| !it.snapshots.is_empty()), "no trace was shown while held");
    assert!(records.iter().any(|it| it.counts.late_records > 0), "no span was late");
    let has_mark = |doubt: Doubt| records.iter().any(|it| it.counts.by_doubt[doubt as usize] > 0);
    let missing = Vec::from_iter(Doubt::ALL.into_iter().filter(|&doubt| !has_mark(doubt)));
    // Only scripts have traces that large, and these scenarios have neither receivers nor clocks. Few traces
    // lose by a shorter lookback or have a rare parent, so that too is left to scripts.
    let rare = [
        Doubt::TooLargeToHold,
        Doubt::ReceiverOutage,
        Doubt::LookbackShortened,
        Doubt::DeliveredLate,
        Doubt::NotAwaited,
    ];
    assert!(missing.iter().all(|doubt| rare.contains(doubt)), "{missing:?}");
}

#[test]
fn promises_hold_with_clocks_and_with_faults_of_the_tables() {
    let records = first_seeds(Kind::Tables, 200);
    let is_resharded = |it: &Plan| it.table.iter().any(|table| table.earlier_sharding.is_some());
    assert!(
        records.iter().flat_map(|it| &it.plans).any(|it| is_resharded(it)),
        "no sharding changed"
    );
    assert!(records.iter().any(|it| it.tables_damaged > 0), "no table was damaged");
    let late_errors = records.iter().map(|it| it.counts.by_doubt[Doubt::DeliveredLate as usize]);
    assert!(late_errors.sum::<u64>() > 0, "no error was delivered late");
}

#[test]
fn promises_hold_with_receivers_clocks_and_faults_of_the_tables() {
    assert!(first_seeds(Kind::ReceiversAndTables, 50).iter().any(|it| it.tables_damaged > 0));
}

#[test]
fn promises_hold_once_proxies_and_delayed_jobs_have_taught_the_store() {
    const ROUTINE: usize = 28;
    let records = checked_seeds((Twist::first_seed(ROUTINE, Kind::Hold)..).take(20));
    assert!(records.iter().any(|it| it.counts.open_ended > 0), "no open end was excused");
    let is_job_marked = |it: &Record| it.counts.by_doubt[Doubt::NotAwaited as usize] > 0;
    assert!(records.iter().any(is_job_marked), "no producer was excused");
}

#[test]
fn promises_hold_once_spans_within_processes_have_taught_the_store() {
    const HABIT: usize = 43;
    checked_seeds((Twist::first_seed(HABIT, Kind::Hold)..).step_by(10).take(24));
}

#[test]
fn promises_hold_while_files_rotate_and_are_deleted() {
    const ROTATE: usize = 51;
    let kinds = [(Kind::Lines, 60), (Kind::Time, 30), (Kind::Otlp, 30), (Kind::Hold, 20)];
    let seeds =
        kinds.into_iter().flat_map(|(kind, count)| (Twist::first_seed(ROTATE, kind)..).take(count));
    let has_deleted_files = |it: &Record| it.offsets_released > etg_core::FileMap::STRIDE;
    assert!(checked_seeds(seeds).iter().any(has_deleted_files), "no file was deleted");
}

#[test]
fn promises_hold_with_receivers() {
    let records = first_seeds(Kind::Receivers, 100);
    assert!(records.iter().any(|it| !it.log.dropped.is_empty()), "no sender gave up");
    assert!(records.iter().any(|it| it.log.parts_rebuilt > 0), "no part was repaired");
    assert!(records.iter().any(|it| it.counts.late_records > 0), "no span was late");
}

/// One seed in ten has such a log. The first ten of those are among the seeds above.
#[test]
fn no_acknowledged_span_is_lost_or_doubled_and_a_full_log_drains() {
    let seeds = (Kind::Receivers.first_seed()..).filter(|&it| Weather::of(it) == Weather::FullLog);
    let records = checked_seeds(seeds.skip(10).take(14));
    let is_full = |attempt: &Try| attempt.outcome == Outcome::Refused(Duration::from_secs(5));
    assert!(records.iter().flat_map(|it| &it.log.tries).any(is_full), "no log was full");
}

#[test]
fn promises_hold_with_the_default_settings() {
    first_seeds(Kind::Defaults, 10);
}

#[test]
fn the_queue_of_a_shipped_collector_is_awaited_after_any_fault() {
    const QUEUE_UP: usize = 41;
    let records = checked_seeds((Twist::first_seed(QUEUE_UP, Kind::Receivers)..).take(6));
    assert!(records.iter().all(|it| it.counts.traces > 0 && it.counts.late_records == 0));
}

#[test]
fn a_shipped_collector_loses_no_span_in_a_crash_loop() {
    const CRASH_LOOP: usize = 42;
    let records = checked_seeds((Twist::first_seed(CRASH_LOOP, Kind::Receivers)..).take(12));
    assert!(records.iter().all(|it| it.counts.traces > 0 && it.log.dropped.is_empty()));
}

#[test]
fn gateways_lose_no_span_and_cause_no_needless_wait() {
    const GATEWAYS: usize = 56;
    checked_seeds((Twist::first_seed(GATEWAYS, Kind::Receivers)..).take(60));
}

/// One seed of each twist, with one kind and one weather after another.
#[test]
fn promises_hold_with_each_twist() {
    let seed = |(number, twist): (usize, Twist)| {
        Twist::first_seed(number, twist.kinds[number % twist.kinds.len()]) + number as u64
    };
    checked_seeds(Twist::ALL.into_iter().enumerate().map(seed));
}

#[test]
fn span_metrics_are_exact_under_faults() {
    let kinds = [(Kind::Otlp, 30), (Kind::Tables, 20), (Kind::Receivers, 10)];
    let seeds = kinds
        .into_iter()
        .flat_map(|(kind, count)| (etg_sim::COUNTING + kind.first_seed()..).take(count));
    assert!(
        checked_seeds(seeds).iter().any(|it| it.leaders.len() > 1 && it.span_metrics.len() > 2)
    );
}

#[test]
fn sampled_traces_expire_under_faults() {
    let kinds = [(Kind::Otlp, 8), (Kind::Tables, 8), (Kind::ReceiversAndTables, 6)];
    let seeds = kinds
        .into_iter()
        .flat_map(|(kind, count)| (3 * etg_sim::COUNTING + kind.first_seed()..).take(count));
    assert!(checked_seeds(seeds).iter().any(|it| it.deletions.sampled_objects > 0));
}

#[test]
fn policies_are_honoured_under_faults() {
    let kinds = [(Kind::Otlp, 30), (Kind::Tables, 20), (Kind::Receivers, 10)];
    let seeds = kinds
        .into_iter()
        .flat_map(|(kind, count)| (etg_sim::SAMPLING + kind.first_seed()..).take(count));
    // In this one, all earlier times expire while those of new blocks are in use.
    let seeds = seeds.chain([2_004_000_000_118]);
    // Here a repair needs a trigger that is lost.
    let seeds = seeds.chain([2_279_000_000_101]);
    // In these, sampled traces lack a span that an error trace must await.
    let seeds = seeds.chain([2_288_000_000_101, 2_285_000_000_101]);
    assert!(checked_seeds(seeds).iter().any(|it| it.leaders.len() > 1 && it.sampled.len() > 2));
}

#[test]
fn a_seed_repeats_its_history() {
    let seeds = Kind::ALL.map(|kind| kind.sample(20)).into_iter().flatten();
    Vec::from_iter(seeds.chain(20..100)).into_par_iter().for_each(|seed| {
        assert!(run(&draw(seed)) == run(&draw(seed)), "seed {seed}");
    });
}

/// One of the calm scenarios with a reach in lines, for a test to add faults to.
fn calm(number: u64) -> Scenario {
    let mut scenario = draw(10 * number);
    scenario.limits.blames_no_node = false;
    scenario
}

fn checked(scenario: &Scenario) -> Record {
    let record = run(scenario);
    if let Err(violation) = check(scenario, &record) {
        panic!("{violation}, with {:?}", scenario.episodes);
    }
    record
}

#[test]
fn two_planners_compete_for_a_whole_run() {
    let compete = |seed| {
        let mut scenario = calm(seed);
        let others = (1..scenario.layout.assemblers.len()).map(Host::Assembler).collect();
        let fault = Fault::Cut(vec![Host::Assembler(0)], others);
        scenario.episodes = vec![Episode { fault, at: Duration::ZERO, lasts: None }];
        scenario.limits.wait_max = Some(Duration::from_secs(3));
        checked(&scenario)
    };
    let records: Vec<_> = (0..20).map(compete).collect();
    assert!(records.iter().flat_map(|it| &it.lost_races).any(|name| name.ends_with(".plan")));
}

/// When all are slow, handing work to another node only makes more work.
#[test]
fn overload_does_not_snowball() {
    for (seed, factor) in (0..100).zip([10, 20, 30, 40, 50].into_iter().cycle()) {
        let mut scenario = calm(seed);
        let usual = checked(&scenario);
        let fault = Fault::Slow(scenario.layout.hosts(), factor);
        scenario.episodes = vec![Episode { fault, at: Duration::from_secs(1), lasts: None }];
        scenario.limits.wait_max = None;
        let overloaded = checked(&scenario);
        let growth = overloaded.bytes_read as f64 / usual.bytes_read as f64;
        let calls = overloaded.calls.len() as f64 / usual.calls.len() as f64;
        println!("{factor} times slower: {growth:.2} times the bytes, {calls:.2} times the calls");
        assert!(growth <= 1.25, "seed {seed}: {growth:.2} times the bytes were read");
    }
}

/// Such a collector goes on answering that there is nothing new.
#[test]
fn a_copy_that_stops_growing_holds_up_no_trace() {
    for seed in 0..20 {
        let mut scenario = calm(seed);
        let fault = Fault::CopyLags(Host::Collector(0), 0);
        scenario.episodes = vec![Episode { fault, at: Duration::ZERO, lasts: None }];
        scenario.limits.wait_max = Some(Duration::from_secs(3));
        checked(&scenario);
    }
}

/// An assembler that hangs on the store still answers probes, and must not pass for fit.
#[test]
fn the_last_fit_assembler_plans() {
    for seed in 0..10 {
        let mut scenario = calm(seed);
        scenario.layout.assemblers = vec![scenario.layout.assemblers[0]; 4];
        let collectors = (0..scenario.layout.collectors.len()).map(Host::Collector).collect();
        let hang = Fault::StoreSlow(vec![Host::Assembler(1)], Duration::from_secs(3_600));
        let cut = Fault::Cut(vec![Host::Assembler(0), Host::Assembler(2)], collectors);
        let episodes = [(hang, 1), (cut, 2)].map(|(fault, second)| Episode {
            fault,
            at: Duration::from_secs(second),
            lasts: Some(Duration::from_secs(40)),
        });
        (scenario.episodes, scenario.limits.wait_max) =
            (episodes.into(), Some(Duration::from_secs(10)));
        checked(&scenario);
    }
}

#[test]
fn promises_hold_with_a_standby_for_each_shard() {
    let kinds = [Kind::Tables, Kind::Receivers, Kind::ReceiversAndTables];
    let seeds = kinds.into_iter().flat_map(|it| it.first_seed()..it.first_seed() + 8);
    let failures = Vec::from_iter(seeds).into_par_iter().filter_map(|seed| {
        let mut scenario = draw(seed);
        scenario.layout.pace.has_standbys = true;
        check(&scenario, &run(&scenario)).err().map(|it| format!("the seed {seed} breaks {it}"))
    });
    assert_eq!(failures.collect::<Vec<_>>(), [""; 0]);
}

/// These loads are tiny, so a shard is taken to be far slower than it is.
#[test]
fn promises_hold_while_the_number_of_shards_follows_the_load() {
    let seeds = [Kind::Tables, Kind::Receivers].map(|it| it.first_seed()..it.first_seed() + 24);
    let has_grown = Vec::from_iter(seeds.into_iter().flatten()).into_par_iter().map(|seed| {
        let mut scenario = draw(seed);
        let pace = &mut scenario.layout.pace;
        (pace.saves_requests, pace.threads) = (true, 2);
        pace.shard_spans_per_second = [100, 500, 250_000][seed as usize % 3];
        let record = run(&scenario);
        check(&scenario, &record).map_err(|it| format!("the seed {seed} breaks {it}"))?;
        Ok(record.plans.iter().any(|it| it.shards > 1))
    });
    let has_grown: Vec<Result<bool, String>> = has_grown.collect();
    assert_eq!(Vec::from_iter(has_grown.iter().filter_map(|it| it.as_ref().err())), [""; 0]);
    assert!(has_grown.contains(&Ok(true)));
}
