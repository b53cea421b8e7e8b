//! The rules that are compared. Most differ from the chosen rule in one respect.

use std::time::Duration;

use etg_hold::OpenEnd;

use super::play::{Candidate, ReachFrom};
use super::release::Settings;

/// Each candidate with its name, beginning with the chosen rule.
pub fn candidates(settings: &Settings) -> Vec<(String, Candidate)> {
    let mut candidates = Vec::new();
    let mut add = |name: &str, change: &dyn Fn(&mut Candidate)| {
        let mut candidate = Candidate::chosen(settings.clone());
        change(&mut candidate);
        candidates.push((name.to_owned(), candidate));
    };
    add("the chosen rule", &|_| {});

    for seconds in [5, 10, 30] {
        add(&format!("no hold: {seconds} s after the first error"), &|it| {
            it.reach_from = ReachFrom::FirstError;
            it.heeds = |_| false;
            it.settings.reach = Duration::from_secs(seconds);
        });
    }

    add("reach from the first error", &|it| it.reach_from = ReachFrom::FirstError);
    add("reach from the last end", &|it| {
        it.reach_from = ReachFrom::LastEnd { skew: Duration::ZERO }
    });
    add("reach from the last end, clocks off by up to 5 s", &|it| {
        it.reach_from = ReachFrom::LastEnd { skew: Duration::from_secs(5) };
    });

    add("no open ends", &|it| it.heeds = |_| false);
    add("parents not awaited", &|it| it.heeds = |end| !matches!(end, OpenEnd::Parent { .. }));
    add("callees not awaited", &|it| it.heeds = |end| !matches!(end, OpenEnd::Callee { .. }));
    add("consumers not awaited", &|it| it.heeds = |end| !matches!(end, OpenEnd::Consumer { .. }));

    add("no peer named as silent", &|it| it.settings.silent_peers.clear());
    add("links seen only within a trace", &|it| it.sees_links_from_other_traces = false);
    for seconds in [10, 30] {
        add(&format!("the same, consumers awaited for {seconds} s"), &|it| {
            it.sees_links_from_other_traces = false;
            it.consumer_wait_max = Some(Duration::from_secs(seconds));
        });
    }

    for milliseconds in [0, 20, 100, 500, 2_000] {
        add(&format!("unanswered calls count from {milliseconds} ms"), &|it| {
            it.settings.abandoned_call_duration_min = Duration::from_millis(milliseconds);
        });
    }
    for milliseconds in [0, 4_000, 5_000, 5_500, 6_000, 6_500, 7_000, 7_500] {
        let reach = Duration::from_millis(milliseconds);
        add(&format!("reach of {} s", reach.as_secs_f64()), &|it| it.settings.reach = reach);
    }
    for milliseconds in [200, 1_000] {
        let interval = Duration::from_millis(milliseconds);
        add(&format!("a cut every {} s", interval.as_secs_f64()), &|it| it.cut_interval = interval);
    }
    candidates
}
