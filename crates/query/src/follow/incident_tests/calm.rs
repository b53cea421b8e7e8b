//! Which times count as calm, with and without a server that has seen them pass.

use super::*;

const BOTH: [(i64, bool); 4] = [(60, true), (60, false), (300, true), (300, false)];

#[test]
fn two_incidents_stay_two_wherever_an_outage_falls_while_the_server_is_away() {
    for start in [85, 130, 250, 340] {
        let scenario = Scenario::of_one(&[(60, 80), (300, 320)]);
        let mut run = Run::new(Scenario { dropping: start..start + 5, ..scenario });
        assert_eq!(run.serve(70).stay_away(350).serve(420).notices(), BOTH, "at {start}");
    }
}

#[test]
fn a_resolution_counts_the_traces_that_failed_while_the_server_was_away() {
    let mut run = Run::new(Scenario::of_one(&[(60, 80), (300, 320)]));
    assert_eq!(run.serve(70).stay_away(400).serve(410).notices(), BOTH);
    let resolved = run.told[1].1.incident;
    assert!(resolved.end_second == EPOCH + 80 && resolved.traces >= 4 * 20, "{resolved:?}");
}

#[test]
fn an_incident_that_goes_on_after_an_outage_stays_one_whenever_the_server_is_away() {
    for (leaves_at, stopped_seconds) in [(30, 0), (30, 900), (80, 900), (300, 900)] {
        let scenario = Scenario::of_one(&[(60, 320)]);
        let mut run = Run::new(Scenario { dropping: 100..160, stopped_seconds, ..scenario });
        let notices = run.serve(leaves_at).stay_away(300).serve(400).notices();
        assert_eq!(notices, BOTH[..2], "{leaves_at} {stopped_seconds}");
    }
}

#[test]
fn a_service_that_has_failed_from_the_start_fires_when_it_fails_again() {
    let scenario = Scenario::of_one(&[(0, 75), (300, 340)]);
    let mut run = Run::new(Scenario { dropping: 0..1, ..scenario });
    assert_eq!(run.serve(400).notices(), BOTH[2..]);
    assert!(run.told[0].0 <= 315, "{:?}", run.told);
}

#[test]
fn a_receiver_that_its_senders_have_left_keeps_no_alert_open() {
    let mut run = Run::new(Scenario { has_lost_receiver: true, ..Scenario::of_one(&[(60, 80)]) });
    assert_eq!(run.serve(130).notices(), BOTH[..2]);
}

/// Whether the first group is in an incident, if it has had one, for a reader that has nothing from a server.
fn is_failing_at_first_sight(scenario: Scenario, second: i64) -> Option<bool> {
    let mut surge = None;
    Run::new(scenario).stay_away(second).with_server(|_, app| {
        await_index(app);
        let view = app.view_as_heard(Period { seconds: 900, end_second: None });
        let survey = app.source().unwrap().index.reader().survey(&view).unwrap().unwrap();
        surge = survey.groups[0].surge;
    });
    surge.map(|it| it.is_ongoing)
}

#[test]
fn an_outage_is_no_calm_at_first_sight() {
    let cut_short = Scenario { dropping: 100..300, ..Scenario::of_one(&[(60, 300)]) };
    assert_eq!(is_failing_at_first_sight(cut_short, 200), Some(true));
    let steady = Scenario::of_one(&[(0, 300)]);
    let steady = Scenario { dropping: 100..110, stopped_seconds: 900, ..steady };
    assert_eq!(is_failing_at_first_sight(steady, 200), None);
}

#[test]
fn spans_that_are_held_up_neither_fire_an_alert_for_their_caller_nor_resolve_their_own() {
    let mut run = Run::new(Scenario { held_up: 120..180, ..Scenario::of_one(&[(60, 250)]) });
    assert_eq!(run.serve(300).notices(), BOTH[..2]);
    assert!(run.told[1].0 >= 280, "{:?}", run.told);
    let mut steady = Run::new(Scenario { held_up: 120..180, ..Scenario::of_one(&[(0, 300)]) });
    assert_eq!(steady.serve(250).notices(), []);
}

#[test]
fn the_pause_after_a_longer_reach_resolves_no_alert() {
    let mut run =
        Run::new(Scenario { reconfigured_at: Some(100), ..Scenario::of_one(&[(60, 250)]) });
    assert_eq!(run.serve(240).notices(), BOTH[..1]);
}
