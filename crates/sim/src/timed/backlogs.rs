//! Calm runs in which the store goes away, so that scans must catch up from sighting to sighting.

use std::time::Duration;

use etg_core::Distance;
use fastrand::Rng;

use super::{Outage, Timing, check, draw};
use crate::{Episode, Fault, Record, Scenario, Weather, millis, run};

fn timing(scenario: &Scenario) -> &Timing {
    scenario.world.timing.as_ref().unwrap()
}

/// Those with the default reach.
fn calm_scenarios() -> impl Iterator<Item = (u64, Scenario)> {
    let scenarios = (0..).map(|seed| (seed, draw(Weather::Calm, seed)));
    scenarios.filter(|(_, it)| {
        it.layout.streams < 16 && timing(it).bounds.reach == Distance::millis(5_000)
    })
}

fn growing_topics() -> impl Iterator<Item = (u64, Scenario)> {
    calm_scenarios().filter(|(_, it)| timing(it).outage.is_none() && timing(it).adds_streams())
}

fn take_store_away(scenario: &mut Scenario, at: Duration, lasts: Duration) {
    let fault = Fault::StoreAway(scenario.layout.hosts());
    scenario.episodes.push(Episode { fault, at, lasts: Some(lasts) });
    scenario.world.timing.as_mut().unwrap().weather = Weather::Storm;
}

fn end_later(scenario: &mut Scenario) {
    scenario.world.streams.iter_mut().for_each(|stream| stream.ends_at += millis(60_000));
}

fn assert_right(seed: u64, scenario: &Scenario, record: &Record) {
    assert!(record.store_has_ended, "seed {seed} breaks the_end");
    if let Err(violation) = check(scenario, timing(scenario), record) {
        panic!("seed {seed} breaks {}: {}", violation.checker, violation.detail);
    }
}

#[test]
fn what_came_in_meanwhile_does_not_wait_out_the_reach_again() {
    let traces_by = |record: &Record, seconds| {
        let read = record.progress.iter().rfind(|read| read.0 <= Duration::from_secs(seconds));
        let output = &record.output[..read.map_or(0, |read| read.1)];
        output.windows(2).filter(|pair| pair == b"\n\n").count()
    };
    let runs = calm_scenarios().map(|(_, scenario)| (run(&scenario), scenario));
    let busy = runs.filter(|(usual, _)| traces_by(usual, 10) < traces_by(usual, 15));
    for (usual, mut scenario) in busy.take(10) {
        take_store_away(&mut scenario, millis(2_000), millis(28_000));
        end_later(&mut scenario);
        assert!(traces_by(&run(&scenario), 33) >= traces_by(&usual, 15));
    }
}

#[test]
fn an_outage_meanwhile_is_seen_and_is_passed_on_to_the_next_planner() {
    let with_outage = calm_scenarios().filter(|(_, scenario)| timing(scenario).outage.is_some());
    for (seed, mut scenario) in with_outage.take(300) {
        let rng = &mut Rng::with_seed(seed);
        let start = timing(&scenario).outage.as_ref().unwrap().during.start;
        let at = start.saturating_sub(millis(rng.u64(..6_000))).max(millis(500));
        take_store_away(&mut scenario, at, millis(rng.u64(2_000..30_000)));
        end_later(&mut scenario);
        let record = run(&scenario);
        // As if there had been no fault: the outage must excuse its producers all the same.
        scenario.episodes.clear();
        assert_right(seed, &scenario, &record);
    }
}

#[test]
fn a_partition_that_is_added_meanwhile_is_read_before_the_topic_ends() {
    for (seed, mut scenario) in growing_topics().take(300) {
        let lasts = scenario.world.ends_at() + millis(2_000);
        take_store_away(&mut scenario, millis(500), lasts);
        assert_right(seed, &scenario, &run(&scenario));
    }
}

#[test]
fn so_is_one_that_is_added_while_the_last_round_is_held_up() {
    for (seed, mut scenario) in growing_topics().filter(|(_, it)| it.layout.streams == 1).take(30) {
        let end = scenario.world.ends_at() + millis(1_000);
        let timing = scenario.world.timing.as_mut().unwrap();
        let during = timing.added_at[1].saturating_sub(millis(500))..end;
        timing.outage = Some(Outage { stream: 0, during, is_held_back: false });
        timing.weather = Weather::Storm;
        assert_right(seed, &scenario, &run(&scenario));
    }
}
