//! Faults that hold a sender up for longer than the failure of one receiver does.

use super::*;

fn with_failover() -> Rig {
    let mut rig = Rig::new(2);
    rig.senders.failover_millis = Some(10_000);
    (rig.report(0).claim, rig.report(0).accepted_requests) =
        (Some(etg_core::SlotClaim { slot: 0, epoch: 1 }), 1);
    rig.run(10_000);
    rig
}

fn may_be_stuck(rig: &Rig) -> bool {
    rig.senders.lost_receivers(&rig.faults).iter().any(|it| it.stuck.contains(&rig.time))
}

#[test]
fn a_cut_from_all_senders_outlasts_a_restart_and_ends_with_a_request() {
    for stop in [Rig::kill, Rig::drain] {
        let mut rig = with_failover();
        let cut_at = rig.time;
        rig.report(0).state = ReceiverState::RepliesLost;
        rig.run(10_000);
        stop(&mut rig, 0);
        rig.start(0);
        rig.run(60_000);
        rig.change_planner();
        rig.run(120_000);
        assert!(rig.outages.stranded_since(rig.time, REACH_MILLIS) <= cut_at && may_be_stuck(&rig));
        rig.report(1).accepted_requests += 1;
        rig.run(44_000);
        assert!(may_be_stuck(&rig), "other requests are still resting");
        rig.run(10_000);
        assert!(
            rig.outages.stranded_since(rig.time, REACH_MILLIS) == rig.time && !may_be_stuck(&rig)
        );
    }
}

#[test]
fn a_sole_sender_that_dies_holds_other_traces_for_one_failover_and_its_own_for_the_patience() {
    let mut rig = with_failover();
    rig.report(0).state = ReceiverState::RepliesLost;
    assert!(rig.release(|_, _| ()).0 < 35_000);
    rig.run(300_000);
    assert!(!may_be_stuck(&rig));
}

#[test]
fn a_declared_failover_holds_if_another_receiver_is_reached_in_that_time() {
    let mut rig = with_failover();
    rig.report(0).state = ReceiverState::RepliesLost;
    rig.run(8_000);
    rig.report(1).accepted_requests += 1;
    rig.run(CUT_MILLIS);
    assert!(!may_be_stuck(&rig));
}

/// The wait of a trace if the first receiver drains when the second has been back for `millis`, and has `accepted` so many requests.
fn wait_in_a_handover(millis: u64, accepted: u64) -> u64 {
    let mut rig = with_failover();
    rig.drain(1);
    rig.run(4_000);
    rig.start(1);
    rig.report(2).accepted_requests = accepted;
    rig.run(millis);
    rig.report(0).is_draining = true;
    let (wait, is_marked) = rig.release(|_, _| ());
    assert!(!is_marked);
    wait
}

#[test]
fn a_drain_costs_a_retry_only_while_the_balancer_may_know_no_other_receiver() {
    let wait = wait_in_a_handover(CUT_MILLIS, 0);
    assert!((2_000 + 7_500 + REACH_MILLIS..25_000).contains(&wait), "{wait}");
    assert_eq!([wait_in_a_handover(CUT_MILLIS, 1), wait_in_a_handover(5_200, 0)], [6_400; 2]);
}

#[test]
fn a_sender_stays_stuck_for_the_backoff_of_an_absence_that_no_planner_saw() {
    for (away_millis, is_stuck) in [(60_000, true), (1_000, false)] {
        let mut rig = with_failover();
        rig.senders.failover_millis = None;
        rig.kill(0);
        rig.pass(away_millis);
        rig.start(0);
        rig.change_planner();
        rig.run(44_000);
        assert_eq!(may_be_stuck(&rig), is_stuck);
    }
}

/// A balancer closes the connections to receivers that are not ready.
#[test]
fn after_a_full_log_grpc_channels_get_time_to_connect() {
    let mut rig = Rig::new(1);
    (rig.report(0).has_grpc_senders, rig.report(0).state) = (true, ReceiverState::LogFull);
    let due = rig.time.plus(REACH_MILLIS);
    rig.run(120_000);
    rig.report(0).state = ReceiverState::Ready;
    rig.run(2_000);
    let left_millis = rig.outages.last_retried(due, REACH_MILLIS).since(rig.time);
    assert!(left_millis >= 90_000 + 45_000, "{left_millis}");
}

#[test]
fn traces_are_marked_for_as_long_as_a_grpc_channel_may_fail_their_requests() {
    for (is_grpc, millis, is_marked) in
        [(true, 85_000, true), (true, 105_000, false), (false, 15_000, false)]
    {
        let mut rig = Rig::new(1);
        rig.report(0).has_grpc_senders = is_grpc;
        rig.drain(0);
        rig.run(120_000);
        rig.start(0);
        rig.run(millis);
        let during = rig.time..rig.time.plus(REACH_MILLIS);
        let (error_after, began_at_millis) = (rig.time, Some(rig.wall_millis));
        let trace = UnderWay { during, error_after, began_at_millis, do_clocks_agree: true };
        assert_eq!(rig.outages.may_have_lost(&trace), is_marked, "after {millis}");
    }
}

/// It fails at 0, 2.5 and 10 s, and then rests for 16.9 s.
#[test]
fn a_declared_failover_allows_for_tries_that_fail_at_once() {
    let mut rig = with_failover();
    let killed_at = rig.time;
    rig.kill(0);
    assert!(rig.release(|_, _| ()).0 < 34_000);
    let deadline = rig.outages.deadline(killed_at.minus(REACH_MILLIS), REACH_MILLIS);
    assert!(deadline.since(killed_at) >= 26_875, "{deadline:?}");
}

#[test]
fn a_request_is_awaited_that_times_out_at_each_of_two_lost_receivers() {
    for apart_millis in [0, CUT_MILLIS, 60_000] {
        let mut rig = Rig::new(3);
        rig.kill(0);
        rig.run(apart_millis);
        rig.kill(1);
        let late_millis = rig.release(|_, _| ()).0 - REACH_MILLIS;
        assert!((38_750..40_000).contains(&late_millis), "{late_millis} if {apart_millis} apart");
    }
}

/// It is ready often enough for its balancer to keep it. If it `is_heard`, it can report its faults while they last.
#[test]
fn the_refusals_of_a_receiver_that_keeps_failing_add_to_the_backoff() {
    for (mut rig, is_heard) in
        [(with_failover(), true), (with_failover(), false), (Rig::new(2), false)]
    {
        let entered = rig.time.plus(10_000);
        for _ in 0..12 {
            (rig.processes[0].1, rig.report(0).state) = (is_heard, ReceiverState::LogUnavailable);
            rig.run(3_200);
            rig.processes[0].1 = true;
            rig.pass(if is_heard { 100 } else { 3_200 });
            let report = rig.report(0);
            report.refused_requests += 3;
            (report.refused_unready, report.state) =
                (report.refused_requests, ReceiverState::Ready);
            rig.run(1_600);
        }
        let left_millis = rig.outages.deadline(entered, REACH_MILLIS).since(rig.time);
        assert!((45_000..55_000).contains(&left_millis), "{left_millis} if heard: {is_heard}");
    }
}

#[test]
fn a_span_from_before_the_first_receiver_shows_an_outage_since_the_log_was_made() {
    for (ended_at, run_millis, is_outage) in
        [(150_000, 800, true), (179_000, 800, false), (150_000, 200_000, false)]
    {
        let mut rig = Rig::new(0);
        rig.wall_millis = 182_000;
        rig.start(0);
        rig.run(run_millis);
        rig.change_planner();
        assert_eq!(rig.receivers.on_early_span(100_000, ended_at, &mut rig.faults), is_outage);
        rig.run(CUT_MILLIS);
        let (wait_millis, is_marked) = rig.release(|_, _| ());
        assert_eq!(
            (wait_millis > 45_000 + 62_000, is_marked),
            (is_outage, is_outage),
            "{wait_millis}"
        );
    }
}
