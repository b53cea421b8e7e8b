//! A Collector that works on only a few requests at once, so that its queue outlasts an overload or a fault.

use std::ops::Range;

use etg_sim::Fault::{Crash, Pause, Shutdown, Vanish};
use etg_sim::Host::{Assembler, Receiver};
use etg_sim::{Fault, Role, Script, SdkSpan, seconds};

/// Sender 0 is that Collector, which gets ten requests a second through. Sender 1 is prompt.
fn cluster(receivers: usize) -> Script {
    let mut consumers = Some(2);
    Script::receivers(receivers)
        .nodes(1, 2)
        .lookback_seconds(30.0)
        .layout(|it| it.receivers.iter_mut().for_each(|it| it.write_interval = Some(seconds(0.2))))
        .declares(|it| it.patience_millis = 3_600_000)
        .connected_senders()
        .senders_back_off()
        .senders(|it| (it.timeout, it.patience) = (Some(seconds(5.0)), seconds(3_600.0)))
        .senders(|it| it.consumers = consumers.take())
        .keeps_traces_whole()
}

/// So many traces a second. The sender `failing` has the error of each, and the other has a span that nothing announces.
fn with_traces(script: Script, during: Range<f64>, per_second: f64, failing: usize) -> Script {
    let starts = (0..).map(|it| during.start + f64::from(it) / per_second);
    let add = |script: Script, at| {
        let span = |role, sender| match SdkSpan::new(role).enters(sender, at) {
            span if sender == failing => span.failed(),
            span => span,
        };
        script.sdk_trace(&[span(Role::Server, 1), span(Role::Internal, 0).child_of(0)])
    };
    starts.take_while(|&at| at < during.end).fold(script, add).true_clocks()
}

/// The Collector is 40 s behind at 90 s.
fn overloaded(script: Script) -> Script {
    with_traces(with_traces(script, 3.0..10.0, 5.0, 1), 10.0..80.0, 20.0, 1)
}

#[test]
fn a_collector_that_falls_behind_without_any_fault_is_waited_for() {
    assert!(overloaded(cluster(1)).check().last_output_at() > seconds(140.0));
}

#[test]
fn the_queue_of_a_time_without_a_receiver_or_without_the_bucket_is_waited_for() {
    let without_bucket = Fault::StoreAway(vec![Receiver(0)]);
    for fault in [Crash(Receiver(0)), Pause(Receiver(0)), Shutdown(Receiver(0)), without_bucket] {
        println!("{fault:?}");
        with_traces(cluster(1), 3.0..180.0, 5.0, 1).fault(20.0..80.0, fault).check();
    }
}

#[test]
fn an_error_in_such_a_queue_finds_spans_that_entered_over_a_lookback_before() {
    with_traces(cluster(1), 3.0..300.0, 5.0, 0).fault(20.0..170.0, Crash(Receiver(0))).check();
}

#[test]
fn a_collector_that_moves_with_its_queue_is_waited_for() {
    for (fault, until) in [(Crash as fn(_) -> _, 91.0), (Vanish, 150.0), (Shutdown, 150.0)] {
        println!("{:?}", fault(Receiver(0)));
        let script = overloaded(cluster(2).behind_a_balancer(2.0).balanced());
        let script = script.fault(90.0..until, fault(Receiver(0)));
        script.check();
        script.fault(94.0..110.0, Crash(Assembler(0))).check();
    }
}

#[test]
fn a_declared_failover_keeps_its_bound_on_waits_while_its_queue_drains() {
    let script = cluster(2).declares(|it| it.failover_millis = Some(10_000));
    let script = script.senders(|it| (it.timeout, it.stays_until) = (None, seconds(29.0)));
    let script = with_traces(script, 3.0..120.0, 9.0, 1).fault(20.0.., Vanish(Receiver(0)));
    // A wait counts from a trace's last span, so it is longest without one from the Collector.
    let error = |at: u32| SdkSpan::new(Role::Server).failed().enters(1, at.into());
    let script = (3..120).fold(script, |it, at| it.sdk_trace(&[error(at)])).true_clocks();
    script.waits_at_most(35.0).check();
}

#[test]
fn a_collector_that_is_cut_off_for_a_moment_keeps_its_queue_awaited() {
    overloaded(cluster(2)).fault(90.0..94.0, Fault::SenderCut(0)).check();
}

/// The Collector delivers what was due at 46 s, a reach after the trace's end, at about 82 s.
#[test]
fn a_trace_with_a_span_in_the_queue_waits_for_that_queue_only_once() {
    let output_at = |child_sender| {
        let healthy = |at: u32| [SdkSpan::new(Role::Server).enters(0, f64::from(at) / 20.0)];
        let script = (200..1_600).fold(cluster(1), |it, at| it.sdk_trace(&healthy(at)));
        let error = SdkSpan::new(Role::Server).failed().enters(1, 40.0);
        let child = SdkSpan::new(Role::Internal).child_of(0).enters(child_sender, 40.0);
        script.sdk_trace(&[error, child]).true_clocks().check().last_output_at()
    };
    let (without, with) = (output_at(1), output_at(0));
    assert!(without < seconds(110.0), "the queue alone takes until {without:?}");
    assert!(with < without + seconds(10.0), "it waits twice, until {with:?} and not {without:?}");
}
