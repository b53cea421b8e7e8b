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
