//! Collectors that each read a copy of the files, with a reach in time.

use etg_sim::Fault::*;
use etg_sim::Host::{Assembler, Collector};
use etg_sim::{Script, error, seconds, span};

/// Two files. Twice a second a trace fails in one of them, and gets a span in the other a second later.
fn pairs(collectors: usize) -> Script {
    let script = Script::files(2).nodes(collectors, 2).reach_seconds(3.0).ends_at(60.0);
    (0..60u8).fold(script, |script, number| {
        let (at, stream) = (1.0 + f64::from(number) / 2.0, usize::from(number % 2));
        script.trace(&[error(stream, at), span(1 - stream, at + 1.0)])
    })
}

/// Each of these collectors' copies of these streams is 10 s behind.
fn behind(script: Script, copies: &[(usize, usize)]) -> Script {
    copies.iter().fold(script, |script, &(collector, stream)| {
        script.fault(.., CopyTrails(Collector(collector), stream, seconds(10.0)))
    })
}

#[test]
fn traces_stay_whole_when_only_a_copy_that_lags_is_left() {
    for fault in [Crash, Pause] {
        behind(pairs(2), &[(1, 0), (1, 1)]).fault(20.0.., fault(Collector(0))).check();
    }
}

#[test]
fn so_does_a_lone_trace_on_quiet_streams() {
    let script = Script::files(2).nodes(2, 1).reach_seconds(3.0).ends_at(40.0);
    let script = behind(script, &[(1, 0), (1, 1)]).trace(&[error(0, 2.0), span(1, 4.5)]);
    script.fault(3.5.., Crash(Collector(0))).check();
}

/// Of five collectors, the last has no turn at the queries for the streams' ends.
#[test]
fn the_copy_of_every_collector_counts() {
    let copies = [(0, 1), (1, 1), (2, 1), (3, 1), (1, 0), (2, 0), (3, 0), (4, 0)];
    behind(pairs(5), &copies).check();
}

/// Each machine writes one file. The one that is left cannot show that its copy of the other file lags.
#[test]
fn the_lag_of_copies_is_remembered_while_one_is_out_of_reach() {
    let script = behind(pairs(2), &[(0, 1), (1, 0)]).fault(14.0.., Crash(Collector(1)));
    let script = script.trace(&[error(0, 45.0), span(1, 45.0)]);
    script.check();
    script.fault(35.0.., Crash(Assembler(0))).check();
}

#[test]
fn copies_that_are_behind_do_not_outvote_the_collector_that_had_more() {
    let script = behind(pairs(3), &[(1, 0), (1, 1), (2, 0), (2, 1)]);
    script.fault(20.0.., Crash(Collector(0))).check();
}

#[test]
fn a_copy_that_stands_still_or_has_caught_up_ceases_to_delay_traces() {
    for until in [10.0, 120.0] {
        let script = Script::files(1).nodes(2, 1).reach_seconds(1.0).trickle(0.5..70.0);
        let script = script.ends_at(110.0).fault(2.0..until, CopyLags(Collector(1), 0));
        assert!(script.check().last_output_at() < seconds(74.0));
    }
}

/// The copy is made every 50 s. The last trace lies across one of its rounds.
#[test]
fn traces_stay_whole_when_only_a_copy_is_left_that_is_made_in_long_rounds() {
    for lost_at in [60.0, 95.0] {
        let mut script = Script::files(1).nodes(2, 1).reach_seconds(3.0).trickle(0.5..100.0);
        for round in [2.0, 52.0, 102.0] {
            script = script.fault(round..round + 49.0, CopyLags(Collector(1), 0));
        }
        let script = script.trace(&[error(0, 101.5), span(0, 103.0)]).ends_at(240.0);
        script.fault(lost_at.., Crash(Collector(0))).check();
    }
}

/// The copy stands still for 38 s, and then for 100 s, while the longer one is out of reach.
#[test]
fn traces_wait_for_a_copy_whose_round_is_longer_than_its_last() {
    let script = Script::files(1).nodes(2, 1).reach_seconds(3.0).trickle(0.5..40.0);
    let rounds = [2.0..40.0, 41.0..141.0].into_iter();
    let script = rounds.fold(script, |it, round| it.fault(round, CopyLags(Collector(1), 0)));
    let script = script.trace(&[error(0, 40.5), span(0, 42.0)]).ends_at(240.0);
    script.fault(38.0.., Crash(Collector(0))).check();
}
