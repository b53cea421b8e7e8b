//! Faults at exact moments. Each test tries every moment of its kind in a run, one run for each.

use std::time::Duration;

use etg_cluster::protocol::{Answer, Call};
use etg_sim::{
    Episode, Fault, Host, Moment, Operation, Record, Scenario, Step, Trap, Weather, check, run,
};

const PLANNER: Host = Host::Assembler(0);
const RESTART: Option<Duration> = Some(Duration::from_millis(40));
const FOR_GOOD: Option<Duration> = None;
const MINUTES: Option<Duration> = Some(Duration::from_secs(120));

/// A short run without faults, with spare nodes, paged replies and parts of several pages.
fn small_scenario() -> Scenario {
    let fits = |Scenario { world, layout, .. }: &Scenario| {
        (2_500..4_000).contains(&world.bytes())
            && (2..=5).contains(&world.reach)
            && layout.streams > 1
            && (3_000..4_000).contains(&world.ends_at().as_millis())
    };
    let is_busy = |scenario: &Scenario| run(scenario).output.len() > 1_500;
    let scenarios = (0..).map(|seed| Scenario::draw_in(Weather::Storm, seed)).filter(fits);
    let mut scenario = scenarios.into_iter().find(is_busy).unwrap();
    scenario.episodes.clear();
    let layout = &mut scenario.layout;
    layout.collectors = vec![layout.collectors[0]; 3];
    layout.collectors.iter_mut().for_each(|limits| limits.reply_bytes = 1);
    layout.assemblers = vec![layout.assemblers[0]; 3];
    for (limits, page_bytes) in layout.assemblers.iter_mut().zip([60, 100, 140]) {
        (limits.page_bytes, limits.sort_bytes) = (page_bytes, 1 << 20);
    }
    (layout.pace.block_bytes, layout.pace.shard_errors) = (600, 4);
    scenario
}

fn checked(scenario: &Scenario) -> Record {
    let record = run(scenario);
    if let Err(violation) = check(scenario, &record) {
        panic!("{violation}, with {:?} and {:?}", scenario.trap, scenario.episodes);
    }
    record
}

fn at_every_moment(fault_at: fn(&Moment) -> Option<Fault>, lasts: Option<Duration>) -> Vec<Record> {
    let mut scenario = small_scenario();
    let records = (0..).map(|skip| {
        scenario.trap = Some(Trap { fault_at, skip, lasts });
        checked(&scenario)
    });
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

fn some_lost_a_race(records: &[Record], suffix: &str) -> bool {
    records.iter().flat_map(|record| &record.lost_races).any(|name| name.ends_with(suffix))
}

#[test]
fn collector_dies_after_reporting_an_id() {
    with_and_without_restart(|moment| match moment.step {
        Step::Hears(collector, Answer::ErrorIds(ids)) if !ids.owned.is_empty() => {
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
        Step::Hears(collector, Answer::Spans(spans)) if spans.resume_at.is_some() => {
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

#[test]
fn two_planners_compete_for_a_whole_run() {
    let compete = |seed| {
        let mut scenario = Scenario::draw_in(Weather::Calm, seed);
        let others = (1..scenario.layout.assemblers.len()).map(Host::Assembler).collect();
        let fault = Fault::Cut(vec![PLANNER], others);
        scenario.episodes = vec![Episode { fault, at: Duration::ZERO, lasts: FOR_GOOD }];
        scenario.wait_max = Some(Duration::from_secs(3));
        checked(&scenario)
    };
    let records: Vec<_> = (0..20).map(compete).collect();
    assert!(some_lost_a_race(&records, ".plan"));
}

/// When all are slow, handing work to another node only makes more work.
#[test]
fn overload_does_not_snowball() {
    for (seed, factor) in (0..100).zip([10, 20, 30, 40, 50].into_iter().cycle()) {
        let mut scenario = Scenario::draw_in(Weather::Calm, seed);
        let usual = checked(&scenario);
        let fault = Fault::Slow(scenario.layout.hosts(), factor);
        scenario.episodes = vec![Episode { fault, at: Duration::from_secs(1), lasts: FOR_GOOD }];
        scenario.wait_max = None;
        let overloaded = checked(&scenario);
        let growth = overloaded.bytes_read as f64 / usual.bytes_read as f64;
        let calls = overloaded.calls as f64 / usual.calls as f64;
        println!("{factor} times slower: {growth:.2} times the bytes, {calls:.2} times the calls");
        assert!(growth <= 1.25, "seed {seed}: {growth:.2} times the bytes were read");
    }
}

/// Such a collector goes on answering that there is nothing new.
#[test]
fn a_copy_that_stops_growing_holds_up_no_trace() {
    for seed in 0..20 {
        let mut scenario = Scenario::draw_in(Weather::Calm, seed);
        let fault = Fault::CopyLags(Host::Collector(0), 0);
        scenario.episodes = vec![Episode { fault, at: Duration::ZERO, lasts: FOR_GOOD }];
        scenario.wait_max = Some(Duration::from_secs(3));
        checked(&scenario);
    }
}

/// An assembler that hangs on the store still answers probes, and must not pass for fit.
#[test]
fn the_last_fit_assembler_plans() {
    for seed in 0..10 {
        let mut scenario = Scenario::draw_in(Weather::Calm, seed);
        scenario.layout.assemblers = vec![scenario.layout.assemblers[0]; 4];
        let collectors = (0..scenario.layout.collectors.len()).map(Host::Collector).collect();
        let hang = Fault::StoreSlow(vec![Host::Assembler(1)], Duration::from_secs(3_600));
        let cut = Fault::Cut(vec![PLANNER, Host::Assembler(2)], collectors);
        let episodes = [(hang, 1), (cut, 2)].map(|(fault, second)| Episode {
            fault,
            at: Duration::from_secs(second),
            lasts: Some(Duration::from_secs(40)),
        });
        (scenario.episodes, scenario.wait_max) = (episodes.into(), Some(Duration::from_secs(10)));
        checked(&scenario);
    }
}
