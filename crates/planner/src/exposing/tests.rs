//! Exposures as the planner makes them, with a plan each second and a reach of 6 s.

use std::ops::Range;

use etg_core::{Block, IndexedBlock};
use etg_core::{ConnectionId, Exposure, Failed, Notice, ResourceId, Route, SenderFact};
use etg_senders::{LostReceiver, SenderModel};
use etg_stream::StreamId;
use etg_stream::{Cursor, Position};

use super::*;

const OWN: ResourceId = ResourceId(7);
const CONNECTION: ConnectionId = ConnectionId(1);

/// The receiver of slot 0 is killed at 100 s, and its senders may be stuck until this `second`.
fn lost_until(second: u64) -> Vec<LostReceiver> {
    let stuck = LogicalTime(100_000)..LogicalTime(second * 1_000);
    vec![LostReceiver {
        slot: StreamId(0),
        stuck,
        all_retried_by: None,
        unseen_millis: 0,
        back: None,
        fails_tries_at_once: true,
        is_slot_taken: false,
    }]
}

fn step<'a>(
    time: Range<LogicalTime>,
    deliveries: &'a Deliveries,
    lost: &'a [LostReceiver],
) -> Step<'a> {
    let (reach_millis, hold_millis, lookback_millis) = (6_000, 60_000, 300_000);
    Step {
        time,
        deliveries,
        lost,
        reach_millis,
        hold_millis,
        lookback_millis,
        failover_millis: None,
    }
}

pub(crate) fn block_with((second, slot, notice): (u64, u32, Notice)) -> BlockEntry {
    let (start, end, counts) = (Cursor::at(0), Cursor::at(1), Default::default());
    let block = Block { stream: StreamId(slot), start, end, counts, digest: 0 };
    let (errors, malformed, indexed_by, indexed_at_millis, ended_millis) = Default::default();
    let notices = vec![notice];
    let indexed = IndexedBlock {
        triggered: Default::default(),
        block,
        errors,
        malformed,
        indexed_by,
        indexed_at_millis,
        ended_millis,
        notices,
        skew: Default::default(),
        reopens_as: None,
        ambiguous: Vec::new(),
    };
    let entered = LogicalTime(second * 1_000 - 1_000)..LogicalTime(second * 1_000);
    BlockEntry { indexed, first: Position(0), entered }
}

#[test]
fn only_a_sender_that_delivers_again_but_late_contradicts_a_declared_retry() {
    let senders = SenderModel { retry_millis: Some(3_000), ..SenderModel::default() };
    for (comes_at, is_contradicted) in [(108, false), (140, true), (u64::MAX, false)] {
        let (mut deliveries, mut check) = (Deliveries::default(), RetryCheck::default());
        deliveries.add(&block_with((95, 0, Notice::Delivered(OWN))));
        for second in 96..200 {
            let block = block_with((second, 1, Notice::Delivered(OWN)));
            if second == comes_at {
                deliveries.add(&block);
            }
            check.advance(block.entered.end, senders, lost_until(100), &deliveries);
        }
        assert_eq!(check.retried_late(&deliveries).is_some(), is_contradicted);
    }
}

/// Makes a plan each second. Each of `notices` has its second and its slot. Returns the last second in which a
/// trace with a span from `route` at 99 s is held, and whether it is marked then.
fn wait(route: Route, notices: &[(u64, u32, Notice)], stuck: &[LostReceiver]) -> (u64, bool) {
    let (mut deliveries, mut last, mut waited) =
        (Deliveries::default(), Exposures::default(), (0, false));
    for second in 1..1_000 {
        let time = LogicalTime(second * 1_000 - 1_000)..LogicalTime(second * 1_000);
        let notices = notices.iter().filter(|it| it.0 == second);
        let blocks = Vec::from_iter(notices.map(|&it| block_with(it)));
        blocks.iter().for_each(|block| deliveries.add(block));
        let step = step(time, &deliveries, stuck);
        let (next, routes) = (step.exposures(&last, &blocks), [route]);
        let own = Vec::from_iter(next.of_trace(&routes, LogicalTime(99_000)..LogicalTime(105_000)));
        if own.iter().any(|it| step.time.end < it.during.end) {
            waited.0 = second;
            let is_hold_prolonged = step.time.end < next.hold_limit(step.time.end);
            assert_eq!(is_hold_prolonged, !stuck.is_empty());
        } else if waited.0 > 0 && waited.0 + 1 == second {
            assert!(step.ends_any(&last, &next), "nothing wakes the trace");
            waited.1 = own.iter().any(|it| it.is_lossy);
        }
        deliveries.forget_before(step.time.end);
        last = next.clone();
    }
    assert!(last.is_empty(), "an exposure stays for ever");
    waited
}

/// The connection has failed at 100 s.
fn after_failure(is_broken: bool, later: &[(u64, u32, Notice)]) -> (u64, bool) {
    let failure =
        Notice::Failed { connection: CONNECTION, resource: OWN, millis: 1_000, is_broken };
    let notices = [&[(95, 0, Notice::Opened(CONNECTION, OWN)), (102, 0, failure)], later].concat();
    wait(Route::of_connection(CONNECTION), &notices, &[])
}

#[test]
fn a_connection_that_answers_again_is_waited_for_by_one_backoff() {
    assert_eq!(after_failure(false, &[(103, 0, Notice::Answered(CONNECTION))]), (105, false));
    assert_eq!(after_failure(false, &[(108, 0, Notice::Answered(CONNECTION))]), (133, true));
    assert_eq!(after_failure(true, &[(103, 0, Notice::Answered(CONNECTION))]), (120, false));
}

#[test]
fn a_request_that_was_cut_off_is_waited_for_until_its_resource_has_moved() {
    let other = ConnectionId(2);
    assert_eq!(after_failure(true, &[(103, 1, Notice::Opened(other, OWN))]), (120, false));
    assert_eq!(after_failure(true, &[(103, 1, Notice::Opened(other, ResourceId(8)))]), (161, true));
    assert_eq!(after_failure(true, &[(103, 1, Notice::Delivered(OWN))]), (161, true));
    assert_eq!(after_failure(true, &[(110, 0, Notice::Delivered(OWN))]), (161, true));
    assert_eq!(after_failure(true, &[(110, 1, Notice::Delivered(OWN))]), (138, true));
}

/// Instances of a service can share a resource.
#[test]
fn a_connection_that_stays_silent_is_waited_for_whoever_else_has_its_resource() {
    let opened = Notice::Opened(ConnectionId(2), OWN);
    for other in [(103, 0, opened), (103, 1, opened), (110, 1, Notice::Delivered(OWN))] {
        assert_eq!(after_failure(false, &[other]), (161, true));
    }
    let answer = (103, 0, Notice::Answered(CONNECTION));
    assert_eq!(
        after_failure(false, &[(102, 0, opened), answer]),
        (120, false),
        "it may have given a request up"
    );
}

#[test]
fn a_failed_receivers_resource_is_waited_for_until_it_has_moved_or_cannot_be_stuck() {
    let stuck = lost_until(600);
    let route = Route::of_resource(OWN, StreamId(0));
    let wait =
        |later: &[_]| wait(route, &[&[(95, 0, Notice::Delivered(OWN))], later].concat(), &stuck).0;
    assert_eq!(wait(&[]), 599);
    assert_eq!(
        wait(&[(102, 0, Notice::Delivered(OWN)), (110, 1, Notice::Delivered(ResourceId(8)))]),
        599
    );
    assert_eq!(wait(&[(110, 1, Notice::Delivered(OWN))]), 124, "its retries may yet show more");
    assert_eq!(wait(&[(122, 1, Notice::Delivered(OWN))]), 124, "that is its first retry");
    assert_eq!(wait(&[(122, 0, Notice::Delivered(OWN))]), 168);
    assert_eq!(wait(&[(110, 1, Notice::LastDelivered(OWN, 8_000))]), 124);
    assert_eq!(wait(&[(110, 1, Notice::LastDelivered(OWN, 11_000))]), 599);
    assert_eq!(wait(&[(200, 1, Notice::Delivered(OWN))]), 250);
}

/// A timeout of 10 s and the longest first rest, with the time until the request is indexed, come to 19 s.
#[test]
fn only_a_request_that_is_later_than_one_retry_shows_repeated_failures() {
    for (slot, seconds, is_shown) in [(1, 19, false), (1, 20, true), (0, 20, false), (1, 30, false)]
    {
        let (mut deliveries, mut block) =
            (Deliveries::default(), block_with((121, slot, Notice::Delivered(OWN))));
        block.indexed.skew.behind_seconds = seconds;
        deliveries.add(&block);
        assert_eq!(deliveries.show_repeated_failures(&lost_until(600)[0]), is_shown);
    }
}

/// The receiver was cut off from the log too, so it notes the connection's failure only at 160 s.
#[test]
fn a_failure_that_is_noted_late_exposes_no_sender_that_had_left_in_time() {
    let failure =
        Notice::Failed { connection: CONNECTION, resource: OWN, millis: 59_000, is_broken: false };
    let moved = (110..200).step_by(15).map(|second| (second, 1, Notice::Delivered(OWN)));
    let notices =
        Vec::from_iter(moved.chain([(160, 0, failure), (160, 0, Notice::Answered(CONNECTION))]));
    assert_eq!(wait(Route::of_connection(CONNECTION), &notices, &lost_until(205)).0, 0);
}

/// Its receiver's replies are lost. Retransmissions end each silence, and even bring a request into the log.
#[test]
fn a_connection_that_flickers_at_a_failed_receiver_holds_nothing_for_long_if_its_sender_leaves() {
    let failure =
        Notice::Failed { connection: CONNECTION, resource: OWN, millis: 1_000, is_broken: false };
    let (answer, delivery) = (Notice::Answered(CONNECTION), Notice::Delivered(OWN));
    let notices = [
        (102, 0, failure),
        (109, 0, answer),
        (109, 0, delivery),
        (112, 0, failure),
        (114, 1, delivery),
    ];
    let lost = [LostReceiver { fails_tries_at_once: false, ..lost_until(205).remove(0) }];
    let (mut deliveries, mut exposures) = (Deliveries::default(), Exposures::default());
    for block in notices.map(block_with) {
        deliveries.add(&block);
        exposures = step(block.entered.clone(), &deliveries, &lost).exposures(&exposures, &[block]);
    }
    assert_eq!(exposures.iter().map(|it| it.during.end).max(), Some(LogicalTime(120_500)));
}

#[test]
fn a_declared_failover_ends_the_wait_with_a_mark() {
    let (during, failed) =
        (LogicalTime(0)..LogicalTime(60_000), Some(Failed::Connection(StreamId(0))));
    let mut exposure = Exposure {
        route: Route::of_connection(CONNECTION),
        during,
        resource: OWN,
        failed,
        is_lossy: false,
        had_ceased: false,
    };
    let (time, failover_millis) = (LogicalTime(0)..LogicalTime(1), Some(10_000));
    let step = Step {
        time,
        deliveries: &Deliveries::default(),
        lost: &[],
        reach_millis: 6_000,
        hold_millis: 0,
        lookback_millis: 0,
        failover_millis,
    };
    step.follow(&mut exposure);
    assert_eq!((exposure.during.end, exposure.is_lossy), (LogicalTime(23_500), true));
}

/// The exposures at this `second`, after such `notices` as [`wait`] takes.
fn exposures_at(second: u64, notices: &[(u64, u32, Notice)], lost: &[LostReceiver]) -> Exposures {
    let mut deliveries = Deliveries::default();
    (1..=second).fold(Exposures::default(), |last, second| {
        let blocks =
            Vec::from_iter(notices.iter().filter(|it| it.0 == second).map(|&it| block_with(it)));
        blocks.iter().for_each(|block| deliveries.add(block));
        let time = LogicalTime(second * 1_000 - 1_000)..LogicalTime(second * 1_000);
        step(time, &deliveries, lost).exposures(&last, &blocks)
    })
}

/// Whether a trace with a span from `route` at the start of these `seconds` is held at their end, and whether it is marked.
fn fate(exposures: &Exposures, route: Route, seconds: Range<u64>) -> (bool, bool) {
    let ([start, now], routes) =
        ([seconds.start, seconds.end].map(|it| LogicalTime(it * 1_000)), [route]);
    let own = || exposures.of_trace(&routes, start..start.plus(6_000));
    (own().any(|it| now < it.during.end), own().any(|it| it.is_lossy))
}

fn another_route() -> Route {
    Route::of_connection(ConnectionId(u32::MAX))
}

#[test]
fn other_traces_are_marked_but_not_held_until_a_stuck_sender_has_caught_up() {
    let notices = [95, 200].map(|second| (second, 0, Notice::Delivered(OWN)));
    let fate = |it: Range<u64>| {
        fate(&exposures_at(it.end, &notices, &lost_until(600)), another_route(), it)
    };
    assert_eq!(
        [fate(180..186), fate(198..204), fate(240..246), fate(252..258)],
        [(false, true), (false, true), (false, true), (false, false)]
    );
}

/// The receiver is back at 199 s. Another sender with that resource has a gRPC channel, which may take until 320 s.
#[test]
fn after_a_stuck_senders_receiver_is_back_traces_are_marked_until_all_can_have_retried() {
    let lost = [LostReceiver { back: Some(LogicalTime(199_000)), ..lost_until(320).remove(0) }];
    let is_marked = |(heard_at, slot, second)| {
        let notices = [(95, 0, Notice::Delivered(OWN)), (heard_at, slot, Notice::Delivered(OWN))];
        fate(&exposures_at(second + 6, &notices, &lost), another_route(), second..second + 6).1
    };
    assert_eq!([(200, 0, 310), (200, 0, 321), (110, 1, 310)].map(is_marked), [true, false, false]);
}

/// Whether the resource's own trace is still held, and whether another is marked, at this `second`. It has come in these `seconds`.
fn long_after_a_loss(seconds: &[(u64, u32)], second: u64) -> (bool, bool) {
    let notices = Vec::from_iter(seconds.iter().map(|it| (it.0, it.1, Notice::Delivered(OWN))));
    let exposures = exposures_at(second, &notices, &lost_until(3_700));
    let is_held = fate(&exposures, Route::of_resource(OWN, StreamId(0)), 99..second).0;
    let now = LogicalTime(second * 1_000);
    assert_eq!(now < exposures.hold_limit(now), is_held);
    (is_held, fate(&exposures, another_route(), second - 6..second).1)
}

#[test]
fn a_resource_that_had_ceased_before_its_receiver_failed_counts_for_ten_minutes() {
    for seconds in [&[(60, 0)][..], &[(45, 0), (60, 0), (75, 0)], &[(20, 0), (45, 0)]] {
        assert_eq!(long_after_a_loss(seconds, 690), (true, true));
        assert_eq!(long_after_a_loss(seconds, 710), (false, false), "{seconds:?}");
    }
}

#[test]
fn a_resource_that_was_no_quieter_than_usual_counts_for_the_whole_patience() {
    for seconds in [&[(85, 0)][..], &[(15, 0), (60, 0)], &[(60, 0), (95, 1)]] {
        assert_eq!(long_after_a_loss(seconds, 3_690), (true, true), "{seconds:?}");
    }
}

#[test]
fn a_stuck_sender_is_awaited_at_the_receiver_that_it_reaches_at_last() {
    let notices = [(95, 0, Notice::Delivered(OWN)), (200, 1, Notice::Delivered(OWN))];
    let route = Route::of_resource(OWN, StreamId(1));
    let is_held =
        |second| fate(&exposures_at(second, &notices, &lost_until(600)), route, 200..second).0;
    assert_eq!([250, 251].map(is_held), [true, false]);
}

#[test]
fn after_a_cut_from_all_receivers_all_traces_wait_unless_the_sender_has_died() {
    let lost =
        [LostReceiver { all_retried_by: Some(LogicalTime(300_000)), ..lost_until(300).remove(0) }];
    let is_held = |resource, second| {
        let notices = [(95, 0, Notice::Delivered(OWN)), (200, 1, Notice::Delivered(resource))];
        fate(&exposures_at(second, &notices, &lost), another_route(), 200..second).0
    };
    assert_eq!(
        [is_held(OWN, 250), is_held(OWN, 251), is_held(ResourceId(8), 206)],
        [true, false, false]
    );
}

/// What the status is told at this `second` of a sender that is stuck from 100 s to 200 s, if so many traces of 99 s are `held`.
fn progress_at(second: u64, held: u64) -> SendersProgress {
    let notices = [95, 200].map(|second| (second, 0, Notice::Delivered(OWN)));
    let settings = Settings::new(etg_core::Bounds::lines(0), Vec::new());
    let mut plan = Plan::empty(etg_core::WindowId(0), settings, 1);
    plan.indexed_until = LogicalTime(second * 1_000);
    let table = plan.table.get_or_insert_default();
    table.exposures = exposures_at(second, &notices, &lost_until(600));
    table.owed_from = LogicalTime(99_000);
    (table.finished.held, table.finished.needs) = (held, Some(etg_core::Needs::of(table)));
    SenderEvidence::default().progress(&plan)
}

#[test]
fn the_status_names_a_wait_for_senders_for_just_as_long_as_traces_are_held() {
    let told = |(second, held)| {
        let SendersProgress { stuck, retries_left, .. } = progress_at(second, held);
        (stuck.is_some_and(|it| it.is_stalling), retries_left.as_secs())
    };
    assert_eq!([(126, 1), (210, 1), (251, 1)].map(told), [(true, 0), (false, 41), (false, 0)]);
    assert_eq!([(190, 0), (210, 0)].map(told), [(false, 0); 2]);
}

/// No planner has run for most of the 30 s, so that they are 3 s on the logical clock.
#[test]
fn a_connections_backoff_goes_by_the_real_length_of_its_failure() {
    let length =
        Notice::Failed { connection: CONNECTION, resource: OWN, millis: 30_000, is_broken: false };
    let notices = [(103, 0, length), (103, 0, Notice::Answered(CONNECTION))];
    assert_eq!(after_failure(false, &notices), (153, true));
}

/// So many connections fall silent around 100 s.
fn silent_connections(count: u32) -> Vec<(u64, u32, Notice)> {
    let failure = |it| Notice::Failed {
        connection: ConnectionId(it),
        resource: ResourceId(it),
        millis: 1_200 + it % 999,
        is_broken: false,
    };
    (1..=count).map(|it| (102, 0, failure(it))).collect()
}

#[test]
fn each_of_thousands_of_silent_connections_is_awaited_until_it_answers() {
    let mut notices = silent_connections(3_000);
    notices.push((103, 0, Notice::Answered(ConnectionId(2_999))));
    let exposures = exposures_at(130, &notices, &[]);
    let is_held = |it: &u32| fate(&exposures, Route::of_connection(ConnectionId(*it)), 99..130).0;
    assert_eq!(Vec::from_iter((1..=3_001).filter(|it| !is_held(it))), [2_999, 3_001]);
    assert_eq!(fate(&exposures, another_route(), 99..130), (false, false));
}

#[test]
fn each_of_thousands_of_stuck_resources_is_awaited_until_it_comes() {
    let mut notices =
        Vec::from_iter((1..=3_000).map(|it| (95, 0, Notice::Delivered(ResourceId(it)))));
    notices.push((120, 1, Notice::Delivered(ResourceId(2_999))));
    let exposures = exposures_at(130, &notices, &lost_until(600));
    let is_held =
        |it: &u32| fate(&exposures, Route::of_resource(ResourceId(*it), StreamId(0)), 99..130).0;
    assert_eq!(Vec::from_iter((1..=3_001).filter(|it| !is_held(it))), [2_999, 3_001]);
    assert_eq!(exposures.hold_limit(LogicalTime(160_000)), LogicalTime(600_000));
}

#[test]
fn beyond_the_cap_on_exposures_all_traces_of_their_time_are_marked() {
    for (count, is_marked) in [(32_768, false), (32_769, true)] {
        let exposures = exposures_at(108, &silent_connections(count), &[]);
        assert_eq!(fate(&exposures, another_route(), 99..108), (false, is_marked));
    }
}

/// The trace has a span only from the receiver to which the Collector has moved at once.
#[test]
fn a_request_that_hangs_for_a_collectors_30_seconds_is_awaited_by_the_traces_of_its_resource() {
    let moves = [(95, 0, Notice::Delivered(OWN)), (101, 1, Notice::Delivered(OWN))];
    let collector = [&moves[..], &[(95, 0, Notice::Sender(SenderFact::LongTimeout))]].concat();
    let awaited_until = |notices: &[_], resource, lost: &[_]| {
        let (exposures, routes) =
            (exposures_at(120, notices, lost), [Route::of_resource(resource, StreamId(1))]);
        exposures
            .of_trace(&routes, LogicalTime(101_000)..LogicalTime(107_000))
            .map(|it| it.during.end.0)
            .max()
    };
    let mut lost = lost_until(600);
    assert_eq!(awaited_until(&collector, OWN, &lost), Some(142_500));
    assert_eq!(
        [awaited_until(&moves, OWN, &lost), awaited_until(&collector, ResourceId(8), &lost)],
        [None; 2]
    );
    assert_eq!(awaited_until(&collector, OWN, &lost_until(100)), None, "a failover is declared");
    lost[0].back = Some(LogicalTime(114_000));
    assert_eq!(awaited_until(&collector, OWN, &lost), Some(121_500));
}

#[test]
fn a_lost_receiver_with_more_resources_than_are_remembered_marks_all_traces() {
    let crowd = Vec::from_iter(
        (0..=64 << 10).map(|it| (95, u32::from(it < 64 << 10), Notice::Delivered(ResourceId(it)))),
    );
    let overflow = [(95, 0, Notice::Sender(SenderFact::TooManyResources))];
    for (notices, is_marked) in [(&crowd[1..], false), (&crowd[..], true), (&overflow[..], true)] {
        let exposures = exposures_at(120, notices, &lost_until(600));
        assert_eq!(exposures.iter().any(|it| it.route == Route::ALL && it.is_lossy), is_marked);
    }
}

#[test]
fn an_sdk_that_has_just_moved_and_falls_silent_holds_the_traces_of_its_earlier_connection() {
    let wait_after = |lengths: &[u32], is_new| {
        let silent = |&millis: &u32| {
            let fact = SenderFact::SdkSilent { resource: OWN, millis, is_new };
            (101 + u64::from(millis) / 1_000, 1, Notice::Sender(fact))
        };
        let mut notices = vec![(99, 0, Notice::Delivered(OWN))];
        notices.extend(lengths.iter().map(silent));
        wait(Route::of_resource(OWN, StreamId(0)), &notices, &[])
    };
    let for_good = [1_300, 2_600, 5_200, 10_400, 20_800, 41_600];
    assert_eq!(wait_after(&for_good, true), (159, true), "it waits for the hold");
    assert_eq!(wait_after(&for_good[..3], true), (121, true));
    assert_eq!(wait_after(&for_good[..1], true), (104, false), "one probe is lost");
    assert_eq!(wait_after(&for_good, false), (0, false), "a twin with its resource waits");
}
