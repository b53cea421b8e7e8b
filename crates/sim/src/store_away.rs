//! Drawn worlds without any fault but one: the store goes away, so the leader must catch up afterwards.
//!
//! `tests/scripted` has one example of each situation. These tests try it in hundreds of worlds. They
//! choose and change those worlds by fields that are private to this crate.

use std::time::Duration;

use etg_core::Distance;
use fastrand::Rng;
use rayon::prelude::*;

use crate::checkers::check;
use crate::fault::{Episode, Fault};
use crate::generate::{Kind, Weather, draw};
use crate::random::millis;
use crate::record::Record;
use crate::runtime::run;
use crate::scenario::{Limits, Scenario};
use crate::world::{Outage, Timing};

fn timing(scenario: &Scenario) -> &Timing {
    scenario.world.timing.as_ref().unwrap()
}

/// The calm scenarios with a reach of 5 s, each with its seed.
fn calm_scenarios() -> impl Iterator<Item = (u64, Scenario)> {
    let seeds = (Kind::Time.first_seed()..).filter(|&seed| Weather::of(seed) == Weather::Calm);
    seeds.map(|seed| (seed, draw(seed))).filter(|(_, scenario)| {
        scenario.layout.streams < 16 && scenario.world.bounds.reach == Distance::millis(5_000)
    })
}

fn growing_topics() -> impl Iterator<Item = (u64, Scenario)> {
    calm_scenarios().filter(|(_, it)| timing(it).outages.is_empty() && timing(it).adds_streams())
}

fn take_store_away(scenario: &mut Scenario, at: Duration, lasts: Duration) {
    let fault = Fault::StoreAway(scenario.layout.hosts());
    scenario.episodes.push(Episode { fault, at, lasts: Some(lasts) });
    scenario.limits = Limits::default();
}

fn end_later(scenario: &mut Scenario) {
    scenario.world.streams.iter_mut().for_each(|stream| stream.ends_at += millis(60_000));
}

fn assert_right(seed: u64, scenario: &Scenario, record: &Record) {
    if let Err(violation) = check(scenario, record) {
        panic!("the world of seed {seed} breaks {violation}");
    }
}

#[test]
fn what_came_in_meanwhile_does_not_wait_out_the_reach_again() {
    let traces_by = |record: &Record, seconds| {
        let read = record.progress.iter().rfind(|read| read.0 <= Duration::from_secs(seconds));
        let output = &record.output[..read.map_or(0, |read| read.1)];
        output.windows(2).filter(|pair| pair == b"\n\n").count()
    };
    let runs = calm_scenarios().map(|(seed, scenario)| (run(&scenario), seed, scenario));
    let busy = runs.filter(|(usual, ..)| traces_by(usual, 10) < traces_by(usual, 15));
    for (usual, seed, mut scenario) in busy.take(10) {
        take_store_away(&mut scenario, millis(2_000), millis(28_000));
        end_later(&mut scenario);
        assert!(traces_by(&run(&scenario), 33) >= traces_by(&usual, 15), "seed {seed}");
    }
}

#[test]
fn an_outage_meanwhile_is_seen_and_is_passed_on_to_the_next_planner() {
    let with_outage = calm_scenarios().filter(|(_, it)| !timing(it).outages.is_empty());
    with_outage.take(300).par_bridge().for_each(|(seed, mut scenario)| {
        let rng = &mut Rng::with_seed(seed);
        let start = timing(&scenario).outages[0].during.start;
        let at = start.saturating_sub(millis(rng.u64(..6_000))).max(millis(500));
        take_store_away(&mut scenario, at, millis(rng.u64(2_000..30_000)));
        end_later(&mut scenario);
        let record = run(&scenario);
        // It is judged as if there had been no fault: the outage must still excuse its producers.
        scenario.episodes.clear();
        assert_right(seed, &scenario, &record);
    });
}

#[test]
fn a_partition_that_is_added_meanwhile_is_read_before_the_topic_ends() {
    growing_topics().take(300).par_bridge().for_each(|(seed, mut scenario)| {
        let lasts = scenario.world.ends_at() + millis(2_000);
        take_store_away(&mut scenario, millis(500), lasts);
        assert_right(seed, &scenario, &run(&scenario));
    });
}

/// Here an outage of the first partition holds the leader up, and the store stays.
#[test]
fn so_is_one_that_is_added_while_the_last_cut_is_held_up() {
    for (seed, mut scenario) in growing_topics().filter(|(_, it)| it.layout.streams == 1).take(30) {
        let end = scenario.world.ends_at() + millis(1_000);
        let timing = scenario.world.timing.as_mut().unwrap();
        let during = timing.added_at[1].saturating_sub(millis(500))..end;
        timing.outages.push(Outage { stream: 0, during });
        scenario.limits = Limits::default();
        assert_right(seed, &scenario, &run(&scenario));
    }
}
