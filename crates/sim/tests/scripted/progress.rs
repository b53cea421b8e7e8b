//! A steady sender that is late or silent through no fault of a receiver. Any trace may have a span there.

use std::ops::Range;

use etg_sim::Fault::{Crash, SenderCut, Shutdown, Vanish};
use etg_sim::Host::{Assembler, Receiver};
use etg_sim::{Record, Role, Script, SdkSpan, Wholeness, seconds};

fn cluster(receivers: usize) -> Script {
    let script = Script::receivers(receivers).hold_seconds(25.0).lookback_seconds(30.0);
    let script = script.declares(|it| it.patience_millis = 600_000).connected_senders();
    script
        .senders_back_off()
        .senders(|it| (it.timeout, it.patience) = (Some(seconds(5.0)), seconds(600.0)))
}

/// A trace a second. The sender `failing` has the error of each, and the other has a span that nothing announces.
fn with_traces(script: Script, during: Range<u32>, failing: usize) -> Script {
    let add = |script: Script, at: u32| {
        let span = |role, sender| match SdkSpan::new(role).enters(sender, at.into()) {
            span if sender == failing => span.failed(),
            span => span,
        };
        script.sdk_trace(&[span(Role::Server, 1), span(Role::Internal, 0).child_of(0)])
    };
    during.fold(script, add).true_clocks()
}

/// One failing span a second from `sender` alone.
fn with_errors(script: Script, during: Range<u32>, sender: usize) -> Script {
    let error = |at: u32| [SdkSpan::new(Role::Server).failed().enters(sender, at.into())];
    during.fold(script, |it, at| it.sdk_trace(&error(at))).true_clocks()
}

fn longest_pause(record: &Record) -> std::time::Duration {
    record.progress.windows(2).map(|pair| pair[1].0 - pair[0].0).max().expect("traces come out")
}

#[test]
fn a_trace_waits_for_a_steady_sender_that_is_cut_off_before_its_first_span() {
    for until in [33.0, 50.0, 130.0] {
        let script = with_traces(cluster(1), 3..200, 1).fault(30.0..until, SenderCut(0));
        script.keeps_traces_whole().check();
    }
}

#[test]
fn it_also_waits_through_a_change_of_leader() {
    for crash in [25.0, 30.5, 40.0] {
        let script = with_traces(cluster(1), 3..130, 1).fault(30.0..70.0, SenderCut(0));
        script.fault(crash..crash + 60.0, Crash(Assembler(0))).keeps_traces_whole().check();
    }
}

/// The second receiver has had only two requests of that sender.
#[test]
fn a_sender_that_has_just_moved_to_another_receiver_still_counts_as_steady() {
    let script = with_traces(cluster(2).behind_a_balancer(1.0).balanced(), 3..130, 1);
    let script = script.fault(30.0.., Shutdown(Receiver(0))).fault(33.5..70.0, SenderCut(0));
    script.keeps_traces_whole().check();
}

/// The checkers demand that no acknowledged span is lost, and that a trace is whole or marked.
#[test]
fn beyond_the_lease_traces_are_marked_and_the_log_is_kept() {
    for failing in [0, 1] {
        let script = with_errors(with_traces(cluster(1), 3..300, failing), 3..300, 1);
        let record = script.fault(30.0..250.0, SenderCut(0)).check();
        assert!(longest_pause(&record) < seconds(125.0), "{:?}", longest_pause(&record));
    }
}

#[test]
fn a_sender_that_falls_idle_or_was_never_steady_delays_and_marks_nothing() {
    let idle = with_errors(cluster(1), 3..30, 0);
    let rare = SdkSpan::new(Role::Server).enters(0, 28.0);
    for script in [idle, cluster(1).sdk_trace(&[rare]).fault(30.0..80.0, SenderCut(0))] {
        let script = with_errors(script, 3..70, 1).waits_at_most(10.0);
        script.limits(|it| it.wholeness = Wholeness::WholeAndUnmarked).check();
    }
}

fn with_failover(receivers: usize) -> Script {
    let script = cluster(receivers).declares(|it| it.failover_millis = Some(10_000));
    with_errors(script, 3..200, 1)
}

/// Sender 3 dies with the first receiver, but is connected to the second.
#[test]
fn with_a_failover_a_machine_that_is_lost_with_a_steady_sender_heals_within_a_minute() {
    let script = with_errors(with_failover(2), 3..30, 3).fault(30.0.., Vanish(Receiver(0)));
    let record = script.fault(30.0..700.0, SenderCut(3)).waits_at_most(35.0).check();
    assert!(record.counts.possibly_incomplete <= 60, "{:?}", record.counts);
}

#[test]
fn with_a_failover_a_silent_sender_costs_one_wait_of_at_most_35_seconds() {
    let script = with_errors(with_failover(1), 3..30, 0).fault(30.0..150.0, SenderCut(0));
    assert!((20..35).contains(&longest_pause(&script.check()).as_secs()));
}

/// The sender has no connection to the second receiver, so nothing shows that it cannot reach that one.
#[test]
fn with_a_failover_the_log_is_kept_until_some_receiver_is_reached() {
    let script = cluster(2).declares(|it| it.failover_millis = Some(10_000));
    let script = script.senders(|it| (it.receiver, it.is_connected) = (0, true));
    let root = SdkSpan::new(Role::Server).enters(0, 28.0);
    let error = SdkSpan::new(Role::Internal).failed().child_of(0).enters(0, 32.0);
    let script = with_errors(script, 3..30, 0).sdk_trace(&[root, error]).true_clocks();
    let script = script.fault(30.0.., Crash(Receiver(0)));
    script.fault(30.0..200.0, SenderCut(0)).check();
}

/// The sender has one request in flight, and gets five a second through. It is 40 s behind at 90 s.
#[test]
fn a_senders_queue_delays_the_release_of_other_traces_but_not_their_snapshots() {
    let mut consumers = Some(1);
    let script = cluster(1).senders(|it| it.consumers = consumers.take());
    let script = script.layout(|it| it.receivers[0].write_interval = Some(seconds(0.2)));
    let healthy = |at: u32| [SdkSpan::new(Role::Server).enters(0, f64::from(at) / 10.0)];
    let script = (100..800).fold(script, |it, at| it.sdk_trace(&healthy(at)));
    let record = with_errors(script, 70..71, 1).check();
    let shown_at = record.snapshot_progress.first().expect("it is never shown").0;
    assert!(shown_at < seconds(80.0), "it is shown at {shown_at:?}");
    assert!(record.last_output_at() > seconds(110.0), "it has not waited");
}

/// Both senders use the first receiver, which is killed while they cannot reach the second. One is back 20 s after the other.
#[test]
fn with_a_failover_traces_wait_for_all_senders_once_one_is_back_from_an_unseen_cut() {
    let script = cluster(2).declares(|it| it.failover_millis = Some(10_000));
    let script = script.senders(|it| (it.receiver, it.is_connected) = (0, true));
    let script = with_traces(with_traces(script, 3..22, 1), 60..130, 1);
    let script = with_errors(script, 3..30, 0).fault(30.0.., Crash(Receiver(0)));
    let script = script.fault(30.0..90.0, SenderCut(0)).fault(30.0..75.0, SenderCut(1));
    script.keeps_traces_whole().check();
}

/// The requests of sender 0 are 5 s apart, and from 60 s on each is 20 s late. The first of those enters at 80 s, and the fourth at 95 s.
#[test]
fn traces_wait_for_a_steady_sender_from_its_first_late_request_on() {
    let add = |script: Script, at: u32| {
        let (ended, delay) = (f64::from(at), if at < 60 { 0.0 } else { 20.0 });
        let late = SdkSpan::new(Role::Internal).enters(0, ended + delay).ended_at(ended);
        let error = SdkSpan::new(Role::Server).failed().enters(1, ended).ended_at(ended);
        if at < 75 {
            script.sdk_trace(&[late])
        } else {
            script.sdk_trace(&[error, late.child_of(0)])
        }
    };
    (5..100).step_by(5).fold(cluster(1), add).keeps_traces_whole().check();
}
