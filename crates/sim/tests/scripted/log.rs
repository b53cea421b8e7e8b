//! The log of requests: its protocol, its trimming, and what it costs to read.

use etg_sim::Host::{Assembler, Receiver};
use etg_sim::{Fault, Operation, Role, Script, SdkSpan, Step, Trap, seconds};

fn short(receivers: usize) -> Script {
    Script::receivers(receivers).hold_seconds(25.0).lookback_seconds(40.0)
}

fn on_one_slot(script: Script) -> Script {
    script.layout(|layout| layout.receivers.iter_mut().for_each(|flags| flags.slot = 0))
}

fn failure(sender: usize, at: f64) -> [SdkSpan; 1] {
    [SdkSpan::new(Role::Server).failed().enters(sender, at)]
}

#[test]
fn receivers_that_begin_on_one_slot_lose_no_request() {
    on_one_slot(short(3)).exports(3.0..20.0, 12.0).keeps_traces_whole().check();
}

#[test]
fn a_write_with_an_unknown_outcome_is_settled_by_reading_it_back() {
    let script = short(1).exports(3.0..40.0, 12.0);
    script.fault(5.0..40.0, Fault::LogErratic(vec![Receiver(0)], 5)).keeps_traces_whole().check();
}

/// The receiver is paused just before a write. The other takes its slot over, and the number that the
/// first is about to create is used, trimmed, and so free again.
#[test]
fn a_segment_below_the_floor_is_not_acknowledged() {
    let trap = Trap {
        fault_at: |moment| match moment.step {
            Step::Starts(Operation::Write, name) if name.starts_with("segments/") => {
                (moment.host == Receiver(0)).then_some(Fault::Pause(Receiver(0)))
            }
            _ => None,
        },
        skip: 3,
        lasts: Some(seconds(8.0)),
    };
    let script = on_one_slot(Script::receivers(2)).reach_seconds(0.5).lookback_seconds(0.5);
    let script = script.hold_seconds(0.0).fault(..3.0, Fault::Crash(Receiver(1))).trap(trap);
    assert!(script.exports(1.0..20.0, 12.0).check().trap_has_sprung);
}

#[test]
fn a_full_log_is_trimmed_and_takes_requests_again() {
    let small =
        short(2).layout(|it| it.receivers.iter_mut().for_each(|it| it.log_bytes_max = 200_000));
    let record = small.exports(3.0..30.0, 12.0).keeps_traces_whole().check();
    assert!(record.log.refusals() > 0);
}

#[test]
fn the_next_leader_goes_on_trimming() {
    short(2).exports(3.0..100.0, 6.0).fault(60.0.., Fault::Crash(Assembler(0))).check();
}

#[test]
fn a_held_trace_keeps_its_segments_beyond_the_lookback() {
    let call = SdkSpan::new(Role::Timeout).failed().enters(0, 5.0);
    let callee = SdkSpan::new(Role::Server).child_of(0).enters(1, 55.0);
    let script = Script::receivers(2).lookback_seconds(10.0).exports(3.0..60.0, 6.0);
    let uncached = script.layout(|layout| {
        for limits in &mut layout.collectors {
            (limits.reading.cached_bytes, limits.reading.item_bytes) = (2_048, 0);
        }
    });
    uncached.sdk_trace(&[call, callee]).keeps_traces_whole().check();
}

#[test]
fn a_steady_load_for_longer_than_the_default_lookback_is_read_once() {
    let script = Script::receivers(3).one_trace_fails_in(20).exports(3.0..330.0, 20.0);
    assert!(script.as_if_healthy().check().log.parts_rebuilt > 0);
}

#[test]
fn a_bucket_that_takes_100_ms_keeps_the_waits() {
    let script = Script::receivers(3).bucket_takes(0.1).one_trace_fails_in(20);
    script.exports(3.0..330.0, 20.0).as_if_healthy().check();
}

/// This is a scale model: a collector's caches hold about as many seconds of this burst as the default
/// ones do of a real burst.
#[test]
fn a_burst_on_a_slow_bucket_keeps_the_waits_and_is_not_read_again() {
    let script = Script::receivers(3).bucket_takes(0.05).layout(|layout| {
        for limits in &mut layout.collectors {
            (limits.reading.cached_bytes, limits.reading.item_bytes) = (64 << 10, 16 << 10);
        }
    });
    script.one_trace_fails_in(5).exports(3.0..63.0, 200.0).as_if_healthy().check();
}

#[test]
fn a_log_that_is_too_small_for_the_lookback_refuses_nothing() {
    let small =
        short(2).layout(|it| it.receivers.iter_mut().for_each(|it| it.log_bytes_max = 600_000));
    small.exports(3.0..100.0, 12.0).as_if_healthy().check();
}

/// The request is retried and output long before the receiver wakes, and finds it in its socket.
#[test]
fn a_copy_that_a_paused_receiver_stores_after_the_lookback_makes_no_second_trace() {
    let script = short(2).sdk_trace(&failure(0, 5.0)).sdk_trace(&failure(0, 21.0));
    let script = script.fault(20.0..120.0, Fault::Pause(Receiver(0)));
    script.limits(|limits| limits.recognises_late_copies = true).check();
}
