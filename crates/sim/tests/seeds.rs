//! The first few hundred seeds. The binary of this crate tries more.

use etg_sim::{Scenario, TIMED_SEEDS, check_seed, run};

#[test]
fn promises_hold() {
    for seed in 0..500 {
        if let Err(failure) = check_seed(seed) {
            panic!("{failure}");
        }
    }
}

#[test]
fn promises_hold_with_a_reach_in_time_and_a_lookback() {
    for seed in TIMED_SEEDS..TIMED_SEEDS + 200 {
        if let Err(failure) = check_seed(seed) {
            panic!("{failure}");
        }
    }
}

#[test]
fn a_seed_repeats_its_history() {
    for seed in (0..100).chain(TIMED_SEEDS..TIMED_SEEDS + 20) {
        assert!(run(&Scenario::draw(seed)) == run(&Scenario::draw(seed)), "seed {seed}");
    }
}

/// The progress of some streams hid that the planner could hardly reach the others' collectors.
#[test]
fn a_planner_cut_off_from_most_collectors_hands_over() {
    check_seed(24_421).unwrap();
}

/// The slow collector's calls queued up, but each stayed just short of being late.
#[test]
fn a_collector_that_is_slow_but_never_late_is_avoided() {
    check_seed(59_792).unwrap();
}

/// The look back ran from when the retry entered, and missed what was written before the outage.
#[test]
fn an_error_that_is_retried_after_an_outage_finds_its_earlier_spans() {
    check_seed(TIMED_SEEDS + 510).unwrap();
    check_seed(TIMED_SEEDS + 920).unwrap();
}

/// A window that time had proven waited for another second, to grow as long as the reach in lines.
#[test]
fn a_reach_in_lines_does_not_delay_what_time_has_proven() {
    check_seed(TIMED_SEEDS + 170).unwrap();
    check_seed(TIMED_SEEDS + 600).unwrap();
}

/// The clock was saved only with new lines, so each change of planner repeated most of the wait.
#[test]
fn time_that_passed_in_silence_survives_a_change_of_planner() {
    check_seed(TIMED_SEEDS + 4_722).unwrap();
}

#[test]
fn promises_hold_with_retention() {
    // These seeds are the slowest, so they are spread over threads to keep the fast check fast.
    const THREADS: usize = 6;
    let check_share = |first| {
        let seeds = (etg_sim::RETAINED_SEEDS..).take(300).skip(first).step_by(THREADS);
        seeds.fold((0, 0), |(recreated, skips), seed| {
            let (_, record) = check_seed(seed).unwrap_or_else(|failure| panic!("{failure}"));
            (recreated + record.deletions.plans_recreated, skips + record.deletions.skips)
        })
    };
    let (recreated, skips) = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS).map(|n| scope.spawn(move || check_share(n))));
        let counts = threads.into_iter().map(|thread| thread.join().unwrap());
        counts.fold((0, 0), |sum, counts| (sum.0 + counts.0, sum.1 + counts.1))
    });
    assert!(recreated > 0 && skips > 0, "retention overtook no one");
}

/// The planner took its own silence for an outage, and its stand-in had saved nothing to the contrary.
#[test]
fn a_planner_that_was_briefly_cut_off_does_not_start_the_reach_anew() {
    check_seed(TIMED_SEEDS + 9_182).unwrap();
}

/// Every assembler had stood in, and each one's hurried first plan set the others back.
#[test]
fn stand_ins_do_not_overtake_each_other_after_a_real_outage() {
    check_seed(TIMED_SEEDS + 10_390).unwrap();
    check_seed(TIMED_SEEDS + 12_180).unwrap();
}

/// The reach was counted from the last round that saw the stream held back, not the first that saw it free.
#[test]
fn an_open_transaction_is_an_outage_until_it_is_seen_to_be_over() {
    check_seed(TIMED_SEEDS + 2_910).unwrap();
}

/// After the last plan, a look that was no longer driven held all places for calls to the only collector.
#[test]
fn the_last_window_does_not_wait_behind_an_abandoned_look() {
    check_seed(TIMED_SEEDS + 200_074).unwrap();
}

/// Each stand-in was stuck in turn, and the last had seen too little of the outage to count it.
#[test]
fn a_planner_that_starts_during_an_outage_counts_it() {
    check_seed(TIMED_SEEDS + 200_950).unwrap();
}
