//! Holds the model against every schedule of retries that a Collector can have, if each try hangs or fails at once.

use etg_senders::{Break, Cause, Failure, Faults, How, Refusals, SenderModel, SilentSender};
use etg_stream::{LogicalTime, Moment, StreamId};

/// Every fault begins at this time.
const START: u64 = 100_000;
const REACH_MILLIS: u64 = 6_000;

/// When a request is delivered at the latest that is tried at `time`, having had so many `failures`. Its tries fail `until` that time, but
/// no more than `failures_max` of them.
fn delivered_by(time: u64, failures: i32, (until, failures_max): (u64, i32)) -> u64 {
    if time > until || failures == failures_max {
        return time;
    }
    let interval = (5_000.0 * 1.5_f64.powi(failures)).min(30_000.0) as u64;
    let next_tries = [0, 5_000, 10_000].into_iter().flat_map(|hang_millis| {
        let failed_at = (time + hang_millis).min(until);
        let (soonest, latest) = (failed_at + interval / 2, failed_at + interval * 3 / 2);
        [soonest, until.clamp(soonest, latest), latest]
    });
    next_tries.map(|it| delivered_by(it, failures + 1, (until, failures_max))).max().unwrap()
}

/// Checks that the requests which are due in the first 10 s of the `faults` are awaited.
#[track_caller]
fn assert_awaits(model: SenderModel, faults: &Faults, failing: (u64, i32)) {
    let outages = model.outages(faults, REACH_MILLIS);
    for due in (START + 1..START + 10_000).step_by(1_111) {
        let deadline = outages.deadline(LogicalTime(due - REACH_MILLIS), REACH_MILLIS).0;
        let delivered = delivered_by(due, 0, failing);
        assert!(
            delivered <= deadline,
            "due at {due}, awaited until {deadline}, delivered at {delivered}: {failing:?}"
        );
    }
}

/// So many receivers fail, each `apart_millis` after the last, and are `back` at that time.
fn failures(count: u64, apart_millis: u64, back: Option<u64>) -> Faults {
    let mut faults = Faults::default();
    for number in 0..count {
        let failure = Failure {
            process: number,
            address: Some(number + 1),
            how: How::Failed,
            was_never_used: false,
            slot: Some(StreamId(number as u32)),
            is_slot_taken: false,
            fails_tries_at_once: false,
            has_refused: false,
            has_grpc_senders: false,
            back: back.map(LogicalTime),
            relapsed_until: None,
            unseen_millis: 0,
            cut_off: None,
            loss: None,
        };
        let during =
            LogicalTime(START + number * apart_millis)..LogicalTime(back.unwrap_or(3 * START));
        faults.record(during, Cause::Failure(failure));
    }
    faults
}

#[test]
fn every_retry_within_a_declared_failover_is_awaited() {
    for millis in [1_000, 3_000, 7_000, 10_000, 12_000, 21_000, 35_000] {
        let model = SenderModel { failover_millis: Some(millis), ..SenderModel::default() };
        assert_awaits(model, &failures(1, 0, None), (START + millis, i32::MAX));
        let back = START + millis / 2;
        assert_awaits(model, &failures(1, 0, Some(back)), (back, i32::MAX));
    }
}

#[test]
fn a_request_that_fails_once_at_a_lost_receiver_is_awaited() {
    assert_awaits(SenderModel::default(), &failures(1, 0, None), (u64::MAX, 1));
}

#[test]
fn a_request_that_fails_once_at_each_lost_receiver_is_awaited() {
    for (count, apart_millis) in
        (1..=4).flat_map(|count| [0, 400, 3_000, 12_000].map(|it| (count, it)))
    {
        assert_awaits(
            SenderModel::default(),
            &failures(count, apart_millis, None),
            (u64::MAX, count as i32),
        );
    }
}

#[test]
fn every_retry_after_a_time_without_a_receiver_is_awaited() {
    for millis in [1_000, 2_500, 6_250, 12_000, 21_000, 40_000] {
        let (mut faults, time) = (Faults::default(), LogicalTime(START + millis));
        let back = Some(Moment { time, at_millis: time.0 });
        let cause = Break {
            is_log_full: false,
            has_grpc_senders: false,
            millis,
            back,
            unseen_millis: 0,
            is_clock_in_doubt: false,
        };
        faults.record(LogicalTime(START)..time, Cause::Break(cause));
        assert_awaits(SenderModel::default(), &faults, (time.0, i32::MAX));
    }
}

#[test]
fn a_late_sender_is_awaited_until_it_has_delivered_the_spans_of_a_traces_time() {
    let deadline = |entered, late_millis, queued_millis| {
        let mut faults = Faults::default();
        for now in (2 * START..2 * START + 20_000).step_by(500) {
            faults.record_lateness(LogicalTime(now)..LogicalTime(now), late_millis, 500);
            faults.record_queue(LogicalTime(now - queued_millis)..LogicalTime(now));
        }
        let outages = SenderModel::default().outages(&faults, REACH_MILLIS);
        outages.deadline(LogicalTime(entered), REACH_MILLIS).0 - entered
    };
    assert!((16_000..21_000).contains(&deadline(2 * START, 10_000, 0)));
    assert_eq!(
        deadline(2 * START, 10_000, 8_000),
        deadline(2 * START, 10_000, 0),
        "the same queue counts twice"
    );
    assert_eq!(deadline(2 * START - 130_000, 300_000, 0), REACH_MILLIS, "it is beyond the lease");
}

/// The sender is 20 s late, and delivers every 5 s. The trace's span is still in its queue just before the next request.
#[test]
fn a_late_sender_is_awaited_between_requests_that_are_far_apart() {
    let mut faults = Faults::default();
    for now in (START..=START + 10_000).step_by(5_000) {
        faults.record_lateness(LogicalTime(now)..LogicalTime(now), 20_000, 5_000);
    }
    let outages = SenderModel::default().outages(&faults, REACH_MILLIS);
    let deadline = outages.deadline(LogicalTime(START), REACH_MILLIS);
    assert!(deadline >= LogicalTime(START + 15_000), "it is released at {deadline:?}");
}

#[test]
fn the_status_names_a_silence_only_while_it_marks_traces() {
    let (mut faults, since) = (Faults::default(), LogicalTime(START));
    let slot = Some(StreamId(0));
    faults.record_silence(SilentSender { connection: 1, since, slot, ..SilentSender::default() });
    let shown = [3_000, 30_000, 700_000].map(|millis| faults.silent_millis(since.plus(millis)));
    assert_eq!(shown, [None, Some(30_000), None]);
}

/// The bucket is away for a minute, in which the logical clock advances by 2 s. Receivers refuse requests for as long.
#[test]
fn a_break_and_the_refusals_in_it_do_not_add_up() {
    let rest_seconds = |refused_until_millis: Option<u64>| {
        let (mut faults, time) = (Faults::default(), LogicalTime(START + 2_000));
        let cause = Break {
            is_log_full: false,
            has_grpc_senders: true,
            millis: 60_000,
            back: Some(Moment { time, at_millis: 1_000_000 }),
            unseen_millis: 0,
            is_clock_in_doubt: false,
        };
        faults.record(LogicalTime(START)..time, Cause::Break(cause));
        if let Some(ended_at_millis) = refused_until_millis {
            let refusals = Refusals {
                address: None,
                has_failed: true,
                seemed_ready: false,
                count: 97,
                sizes: u64::MAX,
                millis: 60_000,
                ended_at_millis,
                unseen_millis: 0,
            };
            faults.record_refusals(LogicalTime(START - 200)..time.minus(200), refusals);
        }
        SenderModel::default().outages(&faults, REACH_MILLIS).end().since(time) / 1_000
    };
    assert_eq!([None, Some(999_800)].map(rest_seconds), [91, 92]);
    assert_eq!(rest_seconds(Some(940_000)), 134, "the refusals came in the minute before");
}

/// One Collector has died with the receiver's machine. Another comes from a new address once that is back.
#[test]
fn an_overdue_collector_that_has_moved_makes_no_trace_wait_for_one_that_has_died() {
    let (mut faults, since, slot) =
        (failures(1, 0, Some(START + 10_000)), LogicalTime(START), Some(StreamId(0)));
    let deadline = |it: &Faults| {
        SenderModel::default().outages(it, REACH_MILLIS).deadline(since, REACH_MILLIS)
    };
    let before = deadline(&faults);
    faults.record_silence(SilentSender { connection: 1, since, slot, ..SilentSender::default() });
    faults.record_overdue(SilentSender {
        connection: 2,
        since,
        has_moved: true,
        ..Default::default()
    });
    assert_eq!(deadline(&faults), before);
}

/// The only receiver is away for 4 s at a time. No single break costs a span, and they are settled one by one.
#[test]
fn short_breaks_in_a_row_still_count_as_a_loss_once_they_are_settled() {
    let (model, mut faults) = (SenderModel::default(), Faults::default());
    let starts = (0..10).map(|number| LogicalTime(START + 1_000 * number));
    for (start, at_millis) in starts.clone().zip((1_000_000..).step_by(4_700)) {
        let cause = Break {
            is_log_full: false,
            has_grpc_senders: false,
            millis: 4_000,
            back: Some(Moment { time: start.plus(300), at_millis }),
            unseen_millis: 0,
            is_clock_in_doubt: false,
        };
        faults.record(start..start.plus(300), Cause::Break(cause));
    }
    let trace = etg_senders::UnderWay {
        during: LogicalTime(START + 9_000)..LogicalTime(START + 60_000),
        error_after: LogicalTime(START + 15_000),
        began_at_millis: Some(1_040_000),
        do_clocks_agree: true,
    };
    for start in starts {
        model.settle(&mut faults, start.plus(500), REACH_MILLIS);
        assert!(model.outages(&faults, REACH_MILLIS).may_have_lost(&trace), "at {start:?}");
    }
}
