//! The planner, with the window rule or a naive table of traces, against a model that knows no windows.
//!
//! The worlds are so small that nearly every trace touches the edge of a window, and their producers
//! keep the reach with nothing to spare. Answers come in any order, and the planner may be replaced at
//! any point.

mod model;
mod reconfiguring;
mod table;
mod worlds;

use etg_core::{Block, Bounds, Counts, Plan};
use etg_stream::{Cursor, StreamId};
use proptest::prelude::*;

use self::model::{Move, Span, World};
use self::worlds::{
    HEALTHY_TRACE, count_of_200, in_time, worlds_in_lines, worlds_in_time,
    worlds_with_divided_records,
};

const REACH_MILLIS: u64 = 60;
const LOOKBACK_MILLIS: u64 = 200;

fn is_right(world: &World, bounds: Bounds) -> bool {
    world.output(&world.plans(bounds)) == (world.failing_traces(), Vec::new())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn a_reach_in_lines_outputs_each_error_trace_once_and_whole(
        (reach, world) in (0..5u64).prop_flat_map(|reach| (Just(reach), worlds_in_lines(reach))),
    ) {
        prop_assert_eq!(world.output(&world.plans(Bounds::lines(reach))).0, world.failing_traces());
    }

    #[test]
    fn a_reach_in_lines_allows_for_records_that_take_several_positions(
        (reach, world) in (0..5u64).prop_flat_map(|it| (Just(it), worlds_with_divided_records(it))),
    ) {
        prop_assert_eq!(world.output(&world.plans(Bounds::lines(reach))).0, world.failing_traces());
    }

    #[test]
    fn so_does_a_reach_in_time(
        world in worlds_in_time(REACH_MILLIS),
        lookback in prop::option::of(0..5 * REACH_MILLIS),
    ) {
        prop_assert!(is_right(&world, in_time(REACH_MILLIS, lookback)));
    }

    #[test]
    fn within_the_lookback_each_span_is_output_once_and_no_trace_twice(
        world in worlds_in_time(LOOKBACK_MILLIS),
        reach in prop_oneof![Just(LOOKBACK_MILLIS / 10), Just(REACH_MILLIS)],
    ) {
        let (mut traces, late) = world.output(&world.plans(in_time(reach, Some(LOOKBACK_MILLIS))));
        for (trace, places) in late {
            let output = traces.iter_mut().find(|(other, _)| *other == trace);
            output.expect("a late record belongs to a trace").1.extend(places);
        }
        traces.iter_mut().for_each(|(_, places)| places.sort_unstable());
        prop_assert_eq!(traces, world.failing_traces());
    }

    #[test]
    fn a_trace_that_breaks_the_reach_in_lines_is_still_output(world in worlds_in_lines(9)) {
        let (traces, _) = world.output(&world.plans(Bounds::lines(3)));
        prop_assert!(world.failing_traces().iter().all(|(it, _)| traces.iter().any(|(other, _)| it == other)));
    }
}

/// Shows that the worlds above are hard enough to mean something.
#[test]
fn the_worlds_need_the_whole_reach_and_every_part_of_the_rule() {
    let one_line_short =
        count_of_200(worlds_in_lines(4), |world| !is_right(world, Bounds::lines(3)));
    let half_the_time = count_of_200(worlds_in_time(REACH_MILLIS), |it| {
        !is_right(it, in_time(REACH_MILLIS / 2, None))
    });
    let output_early = count_of_200(worlds_in_lines(4), |world| {
        world.plans(Bounds::lines(4)).iter().any(|(plan, _)| !plan.early.is_empty())
    });
    let with_late_records = count_of_200(worlds_in_time(LOOKBACK_MILLIS), |world| {
        !world.output(&world.plans(in_time(REACH_MILLIS, Some(LOOKBACK_MILLIS)))).1.is_empty()
    });
    let resharded = count_of_200(worlds_in_time(REACH_MILLIS), |world| {
        let mut plans = world.plans(in_time(REACH_MILLIS, None)).into_iter();
        plans.any(|(plan, _)| plan.table.as_ref().unwrap().earlier_sharding.is_some())
    });
    let admitted_later = count_of_200(worlds_in_time(REACH_MILLIS), |world| {
        let mut plans = world.plans(in_time(REACH_MILLIS, None)).into_iter();
        plans.any(|(plan, _)| plan.table.as_ref().unwrap().admits.end <= plan.window)
    });
    let counts =
        [one_line_short, half_the_time, output_early, with_late_records, resharded, admitted_later];
    assert!(counts.iter().all(|&count| count > 20), "{counts:?}");
}

/// Each plan's time is rounded up. The spans are exactly a reach apart, and the planner is replaced twice between them.
#[test]
fn the_clock_gains_no_time_when_the_planner_is_replaced() {
    use Move::{Answer, Restart, Wait};
    let span = |entered, is_error| vec![Span { trace: 0, entered, is_error, is_suspect: false }];
    let first =
        [Wait(430), Answer(0), Answer(0), Wait(86), Answer(0), Wait(24), Answer(0), Wait(22)];
    let second =
        [Answer(0), Wait(9), Answer(0), Answer(0), Answer(0), Restart, Wait(46), Answer(0)];
    let third = [Wait(4), Answer(0), Answer(0), Answer(0), Restart];
    let world = World {
        streams: vec![span(561, true), span(621, false), Vec::new(), Vec::new()],
        ends_at: 921,
        adds_streams: true,
        intervals_per_stream: 1,
        block_lines: 1,
        surplus: Default::default(),
        moves: [&first[..], &second, &third].concat(),
        requests: Vec::new(),
    };
    assert!(is_right(&world, in_time(REACH_MILLIS, None)));
}

/// Each error is within the lookback of the one before it, but not of the first.
#[test]
fn a_chain_of_errors_makes_one_trace_and_silence_then_releases_the_stream() {
    let error = |entered| Span { trace: 0, entered, is_error: true, is_suspect: false };
    let streams = vec![[0, 160, 320].map(error).into()];
    let world = World {
        streams,
        ends_at: 2_000,
        adds_streams: false,
        intervals_per_stream: 1,
        block_lines: 1,
        surplus: Default::default(),
        moves: Vec::new(),
        requests: Vec::new(),
    };
    let plans = world.plans(in_time(10, Some(LOOKBACK_MILLIS)));
    let record = |position| (0, vec![(0, position)]);
    assert_eq!(world.output(&plans), (vec![record(0)], vec![record(1), record(2)]));

    // Well before the stream ends, a plan has said that none of it is needed any more.
    let (released, _) =
        plans.iter().find(|(plan, _)| plan.streams[0].needed_from.offset == 3).unwrap();
    assert!(released.time.0 < 1_000 && released.first_plan_needed == released.window);
}

/// Collectors and stores are trusted only as far as these checks go.
#[test]
fn a_block_neither_goes_back_nor_holds_more_lines_than_bytes() {
    let is_plausible = |end, positions, bytes| {
        let counts = Counts { positions, bytes, ..Counts::default() };
        let (start, end) = (Cursor::at(50), Cursor::at(end));
        Block { stream: StreamId(0), start, end, counts, digest: 0 }.is_plausible()
    };
    assert!(is_plausible(50, 0, 0) && is_plausible(90, 4, 40));
    assert!(!is_plausible(40, 4, 40) && !is_plausible(u64::MAX, 4, 40));
    assert!(!is_plausible(90, 42, 40) && !is_plausible(90, 4, u64::MAX));
}

#[test]
fn a_plan_owns_nothing_until_every_stream_has_passed_the_reach() {
    let lines = |count| {
        vec![Span { trace: HEALTHY_TRACE, is_error: false, is_suspect: false, entered: 0 }; count]
    };
    let last_owner_before_the_end = |lines_of_shorter| {
        let world = World {
            streams: vec![lines(30), lines(lines_of_shorter)],
            ends_at: 2_000,
            adds_streams: false,
            intervals_per_stream: 1,
            block_lines: 100,
            surplus: Default::default(),
            requests: Vec::new(),
            moves: Vec::new(),
        };
        let plans = world.plans(Bounds::lines(5)).into_iter().map(|(plan, _)| plan);
        let live = plans.filter(|plan| plan.streams.iter().all(|it| !it.indexed.has_ended()));
        live.rev().find(|plan| !plan.streams[0].owned.is_empty())
    };
    let owned_end =
        |lines| last_owner_before_the_end(lines).map_or(0, |plan| plan.streams[0].owned.end.0);
    assert_eq!([4, 14, 15].map(owned_end), [0, 9, 10]);

    // A stored plan that claims more is refused.
    let plan = Plan::clone(&last_owner_before_the_end(15).unwrap());
    let mut with_longer_reach = plan.clone();
    with_longer_reach.settings.bounds = Bounds::lines(6);
    assert!(plan.is_plausible() && !with_longer_reach.is_plausible());
    assert!(!Plan { shards: u32::MAX, ..plan }.is_plausible());
}
