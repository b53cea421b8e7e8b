//! Senders that are turned away, stay away or get stuck, and what each declaration about them buys.

use etg_sim::Fault::{
    Crash, Overloaded, Pause, RepliesLost, SegmentsSlow, SenderCut, Shutdown, StoreAway, Vanish,
};
use etg_sim::Host::{Assembler, Collector, Receiver};
use etg_sim::{Record, Role, Script, SdkSpan, Wholeness, seconds};

/// An error, and a span of another sender that nothing announces.
fn two_spans(error_at: f64, other_at: f64) -> [SdkSpan; 2] {
    let root = SdkSpan::new(Role::Server).failed().enters(1, error_at);
    [root, SdkSpan::new(Role::Internal).child_of(0).enters(0, other_at)]
}

/// Such a trace every `period` seconds from 3 s on, whose second span is due at the end of the SDKs' 5 s.
fn with_traces(script: Script, period: f64, until: f64) -> Script {
    let starts = (0..).map(|it| 3.0 + period * f64::from(it)).take_while(|&at| at < until);
    starts.fold(script, |it, at| it.sdk_trace(&two_spans(at, at + 4.9))).true_clocks()
}

fn collectors(receivers: usize) -> Script {
    let script = Script::receivers(receivers).hold_seconds(25.0).lookback_seconds(40.0);
    script.senders_back_off().senders(|it| it.timeout = Some(seconds(5.0)))
}

fn with_failover(script: Script) -> Script {
    script.declares(|it| it.failover_millis = Some(10_000))
}

/// Checks that traces come out at `time`, and that the last of those that begin until `traces_until` is prompt.
#[track_caller]
fn assert_is_prompt_from(record: &Record, time: f64, traces_until: f64) {
    let outputs = record.progress.iter().map(|it| it.0);
    let outputs = Vec::from_iter(outputs.filter(|&at| at >= seconds(time)));
    assert!(outputs[0] < seconds(time + 3.0), "the output stands still until {:?}", outputs[0]);
    assert!(record.last_output_at() < seconds(traces_until + 4.9 + 10.0), "traces are still late");
}

#[test]
fn a_request_that_is_refused_again_and_again_is_waited_for() {
    for until in [30.0, 45.0, 80.0] {
        let script = collectors(2).sdk_trace(&two_spans(19.0, 21.0)).true_clocks();
        let script = script.fault(20.0..until, Overloaded(vec![Receiver(0), Receiver(1)], 100));
        assert!(script.keeps_traces_whole().check().log.refusals() >= 2);
    }
}

#[test]
fn traces_are_prompt_again_a_minute_after_an_overload() {
    let script = with_traces(collectors(2), 1.0, 150.0);
    let script = script.fault(20.0..80.0, Overloaded(vec![Receiver(0), Receiver(1)], 50));
    assert_is_prompt_from(&script.keeps_traces_whole().check(), 140.0, 150.0);
}

/// Senders try for an hour. A trace has a healthy span before the fault at 20 s, and its error is due just after.
fn of_a_patient_sender(script: Script) -> Script {
    let script = script.declares(|it| it.patience_millis = 3_600_000);
    let script = script.senders(|it| it.patience = seconds(3_600.0));
    let error = SdkSpan::new(Role::Server).failed().enters(0, 21.0);
    let child = SdkSpan::new(Role::Internal).child_of(0).enters(0, 17.0);
    script.sdk_trace(&[error, child]).true_clocks()
}

#[test]
fn a_sender_that_stays_with_a_paused_receiver_for_over_five_minutes_loses_no_span() {
    let healthy =
        |it: Script, at: u32| it.sdk_trace(&[SdkSpan::new(Role::Server).enters(1, at.into())]);
    let script = (1..450).step_by(3).fold(collectors(2).senders(|it| it.stays = true), healthy);
    let script = of_a_patient_sender(script).fault(20.0..420.0, Pause(Receiver(0)));
    script.keeps_traces_whole().check();
}

/// The first sender has only the first receiver, while the second receiver takes a request every 3 s.
fn beside_a_healthy_receiver() -> Script {
    let healthy =
        |it: Script, at: u32| it.sdk_trace(&[SdkSpan::new(Role::Server).enters(1, at.into())]);
    (1..300).step_by(3).fold(collectors(2).senders(|it| it.stays = true), healthy)
}

/// Each return is too short for the sender, which rests, to notice.
#[test]
fn a_receiver_that_is_back_only_between_two_tries_costs_no_span() {
    let root = SdkSpan::new(Role::Server).enters(1, 21.0);
    let error = SdkSpan::new(Role::Internal).failed().child_of(0).enters(0, 21.0);
    let script = of_a_patient_sender(beside_a_healthy_receiver()).sdk_trace(&[root, error]);
    for fault in [Crash(Receiver(0)), Shutdown(Receiver(0)), StoreAway(vec![Receiver(0)])] {
        for back in [36.0, 50.0, 70.0] {
            let script = script.clone().fault(20.0..back, Crash(Receiver(0)));
            script.fault(back + 2.0..230.0, fault.clone()).keeps_traces_whole().check();
        }
    }
}

/// Its error has entered before the first crash, and nothing announces its other span.
#[test]
fn a_trace_waits_for_its_sender_through_a_crash_loop_beside_a_healthy_receiver() {
    let root = SdkSpan::new(Role::Server).failed().enters(0, 19.0);
    let child = SdkSpan::new(Role::Internal).child_of(0).enters(0, 21.0);
    let script = beside_a_healthy_receiver().connected_senders().sdk_trace(&[root, child]);
    let crashes = (0..40).map(|it| 20.0 + 5.0 * f64::from(it));
    let script = crashes.fold(script, |it, at| it.fault(at..at + 4.9, Crash(Receiver(0))));
    script.true_clocks().keeps_traces_whole().check();
}

#[test]
fn a_crash_loop_of_over_five_minutes_cuts_no_trace_short() {
    let script = of_a_patient_sender(collectors(1).sdk_trace(&two_spans(19.0, 21.0)));
    let starts = (0..45).map(|it| 20.0 + 15.0 * f64::from(it));
    let script = starts.fold(script, |it, at| it.fault(at..at + 14.9, Crash(Receiver(0))));
    script.keeps_traces_whole().check();
}

#[test]
fn a_trace_that_waits_for_senders_is_shown_after_one_reach() {
    for receivers in [1, 2] {
        let script = collectors(receivers).sdk_trace(&two_spans(19.0, 19.0)).true_clocks();
        let record = script.fault(20.0..60.0, Vanish(Receiver(receivers - 1))).check();
        let shown_at = record.snapshot_progress.first().expect("it is never shown").0;
        assert!(shown_at < seconds(29.0), "it is shown at {shown_at:?}");
        assert!(record.last_output_at() > seconds(40.0), "it has not waited");
    }
}

/// Two assemblers have room for 20 rows, and 100 traces wait at once.
#[test]
fn beyond_the_budget_for_waiting_rows_the_watermark_waits() {
    let failure = |at: u32| [SdkSpan::new(Role::Server).failed().enters(1, f64::from(at) / 5.0)];
    let script = (15..300).fold(collectors(2), |it, at| it.sdk_trace(&failure(at)));
    let script = script.layout(|it| it.pace.rows_max = 10).fault(20.0..60.0, Vanish(Receiver(0)));
    let record = script.keeps_traces_whole().check();
    let held = record.plans.iter().filter_map(|it| Some(it.table.as_ref()?.finished.held)).max();
    assert!((20..60).contains(&held.unwrap()), "{held:?} rows were held");
}

#[test]
fn with_a_failover_a_lost_zone_costs_one_wait_and_then_nothing() {
    for fault in [Vanish, Crash] {
        let script = with_traces(with_failover(collectors(3)), 0.5, 110.0);
        let zone = [Receiver(0), Collector(0), Assembler(0)];
        let script = zone.into_iter().fold(script, |it, host| it.fault(20.0.., fault(host)));
        let record = script.keeps_traces_whole().waits_at_most(35.0).check();
        assert_is_prompt_from(&record, 55.0, 110.0);
        assert!(record.counts.possibly_incomplete <= 2 * 50, "traces are marked for too long");
    }
}

#[test]
fn with_a_failover_a_receiver_that_was_killed_a_minute_ago_costs_nothing() {
    let script = Script::receivers(3).exports(80.0..90.0, 6.0).one_trace_fails_in(2);
    let script = with_failover(script).fault(20.0.., Crash(Receiver(0)));
    script.limits(|it| it.wholeness = Wholeness::WholeAndUnmarked).waits_at_most(10.0).check();
}

#[test]
fn with_quick_retries_a_lost_receiver_costs_their_time_and_no_mark() {
    let script = Script::receivers(2).declares(|it| it.retry_millis = Some(3_000));
    let script = with_traces(script.senders(|it| it.timeout = Some(seconds(2.5))), 0.7, 60.0);
    for fault in [Vanish, Crash, Shutdown] {
        let script = script.clone().fault(20.0.., fault(Receiver(0))).waits_at_most(13.0);
        script.limits(|it| it.wholeness = Wholeness::WholeAndUnmarked).check();
    }
}

#[test]
fn a_slow_write_is_waited_for_once() {
    let script = with_traces(collectors(1), 0.5, 30.0);
    let script = script.fault(20.0..20.5, SegmentsSlow(vec![Receiver(0)], seconds(3.0)));
    script.limits(|it| it.wholeness = Wholeness::WholeAndUnmarked).waits_at_most(11.5).check();
}

/// A write is under way when the pause begins, and further requests hang in it.
#[test]
fn with_a_failover_a_receiver_that_wakes_after_a_minute_costs_nothing() {
    for write_seconds in [0.3, 1.5] {
        let script = Script::receivers(2).exports(79.0..90.0, 6.0).one_trace_fails_in(2);
        let healthy = |at: u32| [SdkSpan::new(Role::Server).enters(0, f64::from(at) / 10.0)];
        let script = (190..220).fold(with_failover(script), |it, at| it.sdk_trace(&healthy(at)));
        let slow = SegmentsSlow(vec![Receiver(0)], seconds(write_seconds));
        let script = script.fault(19.0..81.0, slow).fault(20.0..80.0, Pause(Receiver(0)));
        script.limits(|it| it.wholeness = Wholeness::WholeAndUnmarked).waits_at_most(10.0).check();
    }
}

/// The sender has been quiet for the whole pause, so the balancer has not moved it.
#[test]
fn with_a_failover_a_refusal_just_after_a_pause_is_waited_for() {
    for at in [80.2, 80.4, 81.0, 82.0] {
        let script = (0..8).fold(with_failover(collectors(2)), |it, number| {
            it.sdk_trace(&two_spans(at - 4.8, at + f64::from(number) / 100.0))
        });
        let script = script.true_clocks().fault(20.0..80.0, Pause(Receiver(0)));
        let script = script.fault(80.0..at + 0.2, Overloaded(vec![Receiver(0)], 100));
        assert!(script.keeps_traces_whole().check().log.refusals() > 0);
    }
}

/// This is the scenario `unwatched-receiver` of `lab/checks/receivers`.
#[test]
fn the_waits_for_faults_that_no_planner_saw_do_not_add_up() {
    let (assemblers, receivers) = ([0, 1].map(Assembler), [0, 1].map(Receiver));
    with_traces(Script::receivers(2), 1.0, 240.0)
        .fault_of_each(15.0..50.0, Crash, &assemblers)
        .fault(18.0..36.0, Pause(Receiver(0)))
        .fault_of_each(90.0..125.0, Crash, &[0, 1, 2].map(Collector))
        .fault(93.0..111.0, Pause(Receiver(1)))
        .fault_of_each(165.0..200.0, Crash, &assemblers)
        .fault_of_each(168.0..186.0, Crash, &receivers)
        .keeps_traces_whole()
        .waits_at_most(83.0)
        .check();
}

/// Each sender exports a failing trace of one span every 5 s, until the time that `until` gives it.
fn with_steady_senders(script: Script, until: fn(usize) -> f64) -> Script {
    let exports = (0..600).map(|it| (it % 6, 3.0 + it as f64 * 5.0 / 6.0));
    let failure = |(sender, at)| [SdkSpan::new(Role::Server).failed().enters(sender, at)];
    let exports = exports.filter(|&(sender, at)| at < until(sender));
    exports.fold(script.connected_senders(), |it, export| it.sdk_trace(&failure(export)))
}

#[test]
fn senders_that_move_at_their_first_retry_hold_no_trace_for_over_35_seconds() {
    for fault in [Crash, Vanish, Pause, RepliesLost] {
        let script = with_steady_senders(Script::receivers(2).senders_back_off(), |_| 90.0);
        let script = script.fault(18.5..48.5, fault(Receiver(0)));
        script.keeps_traces_whole().waits_at_most(35.0).check();
    }
    // This sender is heard only after 22 s.
    let failure = |at| [SdkSpan::new(Role::Server).failed().enters(0, at)];
    let script = Script::receivers(2)
        .connected_senders()
        .sdk_trace(&failure(17.0))
        .sdk_trace(&failure(32.0));
    script.fault(20.0.., Vanish(Receiver(0))).waits_at_most(35.0).check();
}

/// Both spans are the first sender's, and nothing announces the second.
fn of_one_sender(script: Script) -> Script {
    let root = SdkSpan::new(Role::Server).failed().enters(0, 19.0);
    let child = SdkSpan::new(Role::Internal).child_of(0).enters(0, 21.0);
    with_steady_senders(script.sdk_trace(&[root, child]), |_| 130.0).keeps_traces_whole()
}

#[test]
fn a_trace_waits_for_its_sender_whose_own_link_is_cut() {
    for until in [23.0, 28.0, 60.0] {
        let script = of_one_sender(Script::receivers(2).senders_back_off());
        script.fault(20.0..until, SenderCut(0)).check();
    }
}

#[test]
fn a_trace_waits_for_its_sender_that_stays_with_a_failed_receiver() {
    for (fault, until) in [(Pause(Receiver(0)), 120.0), (Crash(Receiver(0)), 60.0)] {
        let script = of_one_sender(collectors(2).senders(|it| it.stays = true));
        script.fault(20.0..until, fault).check();
    }
}

/// The two senders share a resource, as the connections of one that balances by itself do. Its last delivery comes just after the
/// loss, and within 10 s of one that was noted.
#[test]
fn a_sender_whose_last_export_reaches_another_receiver_is_not_taken_for_stuck() {
    let script = Script::receivers(2).senders(|it| it.is_connected = true);
    let script = script.sdk_trace(&two_spans(17.0, 19.0));
    let script = script.sdk_trace(&[SdkSpan::new(Role::Server).enters(1, 23.0)]);
    script.fault(20.0.., Vanish(Receiver(0))).waits_at_most(35.0).check();
}

/// The senders of the first receiver are lost with it. They look stuck for the whole patience, and their last traces wait for that.
#[test]
fn a_machine_that_is_lost_with_its_senders_delays_no_other_senders_traces_by_over_35_seconds() {
    let script = with_steady_senders(Script::receivers(2), |it| [20.0, 280.0][it % 2]);
    let script = script.fault(20.0.., Vanish(Receiver(0))).fault(150.0.., Crash(Assembler(0)));
    let record = script.fault(20.0..320.0, SenderCut(0)).keeps_traces_whole().check();
    let exports = (0..600).map(|it| (it % 2, 3.0 + it as f64 * 5.0 / 6.0));
    let exports = exports.filter(|&(receiver, at)| at < [20.0, 280.0][receiver]);
    let mut longest = [seconds(0.0); 2];
    for (number, (receiver, at)) in (1..).zip(exports) {
        let id = format!("{number:032x}|");
        let place = record.output.windows(id.len()).position(|it| it == id.as_bytes()).unwrap();
        let output_at = record.progress.iter().find(|it| it.1 > place).unwrap().0;
        longest[receiver] = longest[receiver].max(output_at - seconds(at));
    }
    assert!(longest[0] > seconds(290.0) && longest[1] <= seconds(35.0), "{longest:?}");
}

/// The first sender has 150 requests due just after 20 s, each with a span that nothing announces.
fn with_many_requests(script: Script) -> Script {
    let script = (0..150).fold(script, |it, number| {
        let root = SdkSpan::new(Role::Server).failed().enters(0, 15.5);
        let at = 20.1 + f64::from(number) / 1_000.0;
        it.sdk_trace(&[root, SdkSpan::new(Role::Internal).child_of(0).enters(0, at)])
    });
    with_steady_senders(script, |_| 70.0).keeps_traces_whole()
}

/// Its tries fail at once, so some of its requests rest for far longer than the receiver was away.
#[test]
fn traces_wait_for_their_sender_that_comes_back_to_a_receiver_after_a_short_kill() {
    let script = with_many_requests(collectors(2).senders(|it| it.stays = true));
    script.clone().fault(20.0..32.0, Crash(Receiver(0))).check();
    script.clone().fault(20.0..32.0, etg_sim::Fault::StoreAway(vec![Receiver(0)])).check();
    script.fault(20.0..33.5, Pause(Receiver(0))).waits_at_most(35.0).check();
}

/// Its requests fail again and again until its balancer moves it, and then rest for longer than all traces wait.
#[test]
fn traces_wait_for_their_sender_that_fails_repeatedly_and_then_moves() {
    for (fault, moves_at) in
        [Crash, Pause].into_iter().flat_map(|it| [31.0, 36.0, 42.0].map(|at| (it, at)))
    {
        let script =
            with_many_requests(collectors(2).senders(|it| it.stays_until = seconds(moves_at)));
        script.true_clocks().fault(20.0..60.0, fault(Receiver(0))).check();
    }
}

/// The second receiver has the slot of the first at another address. The sender is there within 5 s, and next noted after 22 s.
#[test]
fn a_sender_that_reaches_a_replacement_with_the_same_slot_has_moved() {
    let script = Script::receivers(3).layout(|it| it.receivers[1].slot = 0).connected_senders();
    let failure = |at| [SdkSpan::new(Role::Server).failed().enters(0, at)];
    let script = [57.0, 62.0, 82.0].into_iter().fold(script, |it, at| it.sdk_trace(&failure(at)));
    let script = script.fault(..60.5, Crash(Receiver(1))).fault(60.0.., Crash(Receiver(0)));
    script.waits_at_most(35.0).check();
}

/// It can note the silence of its connections only once it reaches the log again.
#[test]
fn a_receiver_that_was_cut_off_from_everything_does_not_expose_its_former_senders_on_its_return() {
    let root = SdkSpan::new(Role::Server).failed().enters(0, 58.0);
    let child = SdkSpan::new(Role::Internal).child_of(0).enters(0, 15.0);
    let script = Script::receivers(2).sdk_trace(&[root, child]);
    let script = with_failover(script).connected_senders();
    let script = script.fault(20.0..60.0, etg_sim::Fault::StoreCut(vec![Receiver(0)]));
    script.fault(20.0..80.0, RepliesLost(Receiver(0))).waits_at_most(10.0).check();
}

/// The write's time runs out in the pause, and its reply is still missing afterwards.
#[test]
fn a_write_that_has_hung_in_a_pause_does_not_make_its_receiver_fail_again() {
    let script = Script::receivers(2).sdk_trace(&two_spans(19.0, 19.7));
    let script = script.senders(|it| it.timeout = Some(seconds(30.0)));
    let script = script.sdk_trace(&[SdkSpan::new(Role::Server).enters(0, 15.0)]);
    let script = script.fault(19.0..21.0, SegmentsSlow(vec![Receiver(0)], seconds(12.0)));
    assert_eq!(script.fault(20.0..29.0, Pause(Receiver(0))).check().log.refusals(), 0);
}

#[test]
fn a_root_that_is_sent_again_many_lookbacks_later_does_not_hide_what_its_trace_has_lost() {
    let step = || SdkSpan::new(Role::Internal).child_of(0);
    let root = SdkSpan::new(Role::Server).enters(0, 20.0).enters(0, 190.0);
    let trace = [root, step().enters(1, 20.0), step().failed().enters(1, 195.0)];
    for script in [
        Script::receivers(2),
        Script::files(2).reach_seconds(5.0),
        Script::topic(2).reach_seconds(5.0),
    ] {
        let script = script.hold_seconds(10.0).lookback_seconds(15.0).sdk_trace(&trace);
        assert_eq!(with_traces(script, 4.0, 200.0).check().counts.possibly_incomplete, 1);
    }
}

/// Postings are kept for the patience of a minute. A root on a clock that is three minutes behind has the same times.
#[test]
fn nor_does_one_that_is_written_again_after_the_senders_patience() {
    let step = || SdkSpan::new(Role::Internal).child_of(0);
    let root = SdkSpan::new(Role::Server).enters(0, 20.0).enters(0, 190.0);
    let trace = [root, step().enters(1, 20.0), step().failed().enters(1, 195.0)];
    let script = Script::files(2).reach_seconds(5.0).hold_seconds(10.0).lookback_seconds(15.0);
    let script = script.declares(|it| it.patience_millis = 60_000).sdk_trace(&trace);
    let marked = with_traces(script, 4.0, 200.0).check().counts.possibly_incomplete;
    assert_eq!(marked, 1, "the trace is partial and has no mark");
}

/// The log holds the lookback of this traffic, but affords postings for only about a minute more.
#[test]
fn nor_does_one_whose_postings_have_given_way_to_heavy_traffic() {
    let step = || SdkSpan::new(Role::Internal).child_of(0);
    let root = SdkSpan::new(Role::Server).enters(0, 20.0).enters(0, 190.0);
    let trace = [root, step().enters(1, 20.0), step().failed().enters(1, 195.0)];
    let script = Script::receivers(2).hold_seconds(10.0).lookback_seconds(15.0).sdk_trace(&trace);
    let healthy = |at: u32| vec![SdkSpan::new(Role::Internal).enters(1, at.into()); 200];
    let script = (1..200).fold(script, |it, at| it.sdk_trace(&healthy(at)));
    let script =
        script.layout(|it| it.receivers.iter_mut().for_each(|it| it.log_bytes_max = 1_000_000));
    let counts = with_traces(script, 4.0, 200.0).check().counts;
    assert_eq!(
        (
            counts.possibly_incomplete,
            counts.by_doubt[etg_core::Doubt::BeganBeforeLookback as usize]
        ),
        (1, 1)
    );
}

/// No sender tries the first receiver while its replies would be lost, so that looks healthy.
fn avoiding_the_only_receiver_that_runs() -> Script {
    let root = SdkSpan::new(Role::Server).failed().enters(0, 10.0);
    let call = SdkSpan::new(Role::Timeout).child_of(0).enters(0, 10.0);
    let callee = SdkSpan::new(Role::Server).child_of(1).enters(1, 27.0);
    let script = collectors(2).sdk_trace(&[root, call, callee]).true_clocks();
    let script = script.fault(20.0..220.0, RepliesLost(Receiver(0)));
    script.fault(20.0..220.0, Pause(Receiver(1))).keeps_traces_whole()
}

#[test]
fn a_trace_stays_whole_while_its_senders_avoid_the_only_receiver_that_runs() {
    avoiding_the_only_receiver_that_runs().check();
}

#[test]
fn a_trace_is_marked_if_its_senders_avoid_the_only_receiver_that_runs() {
    let script = avoiding_the_only_receiver_that_runs();
    let record = script.limits(|it| it.wholeness = Wholeness::WholeOrMarked).check();
    assert_eq!(record.counts.possibly_incomplete, 1);
}

#[test]
fn a_trace_stays_whole_while_senders_that_have_delivered_before_avoid_that_receiver() {
    with_steady_senders(avoiding_the_only_receiver_that_runs(), |_| 30.0).check();
}

/// Each fault begins while senders may be retrying after the last.
#[test]
fn with_quick_retries_the_waits_for_faults_that_follow_each_other_do_not_add_up() {
    let script =
        with_traces(Script::receivers(3).senders(|it| it.timeout = Some(seconds(2.5))), 1.0, 120.0);
    let script = (0..7).fold(script, |it, number| {
        let at = 20.0 + 15.0 * number as f64;
        it.fault(at..at + 8.0, Pause(Receiver(number % 3)))
    });
    let outputs = script.clone().keeps_traces_whole().check().progress;
    let pause = outputs.windows(2).map(|pair| pair[1].0 - pair[0].0).max();
    assert!(pause > Some(seconds(60.0)), "undeclared senders cost only {pause:?}");
    let script = script.declares(|it| it.retry_millis = Some(3_000)).waits_at_most(13.0);
    script.limits(|it| it.wholeness = Wholeness::WholeAndUnmarked).check();
}

#[test]
fn with_quick_retries_a_drain_without_a_balancer_delays_and_marks_no_trace() {
    let script = Script::receivers(2).behind_a_balancer(3_600.0);
    let script = script.declares(|it| (it.is_balanced, it.retry_millis) = (false, Some(500)));
    let script = with_traces(script, 2.0, 60.0).fault(20.0..70.0, Shutdown(Receiver(0)));
    script.limits(|it| it.wholeness = Wholeness::WholeAndUnmarked).waits_at_most(10.0).check();
}

#[test]
fn with_a_failover_a_receiver_that_wakes_on_a_slow_bucket_costs_nothing() {
    for until in [92.0, 92.1, 92.3] {
        let script = with_failover(Script::receivers(2).bucket_takes(0.12).connected_senders());
        let export = |it: u32| {
            let span = SdkSpan::new(Role::Server).enters(it as usize % 6, f64::from(it) / 5.0);
            [if it > 425 { span.failed() } else { span }]
        };
        let script = (15..600).fold(script, |script, it| script.sdk_trace(&export(it)));
        let script = script.true_clocks().fault(20.0..until, Pause(Receiver(0)));
        script.limits(|it| it.wholeness = Wholeness::WholeAndUnmarked).waits_at_most(10.0).check();
    }
}
