//! Random worlds for the model.

use std::collections::{BTreeMap, BTreeSet};

use etg_core::{Bounds, Distance};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;

use crate::model::{Move, Span, World};

const STREAMS: usize = 4;
/// Fills the positions that no other trace has.
pub const HEALTHY_TRACE: usize = 999;

fn with_driver(
    streams: impl Strategy<Value = Vec<Vec<Span>>>,
    adds_streams: bool,
) -> impl Strategy<Value = World> {
    let wait = prop_oneof![8 => 0..15u64, 1 => 0..120u64].prop_map(Move::Wait);
    let moves = prop_oneof![30 => wait, 120 => (0..4usize).prop_map(Move::Answer), 1 => Just(Move::Restart)];
    (streams, 1..4usize, 1..8u64, vec(moves, 0..600)).prop_map(
        move |(streams, intervals_per_stream, block_lines, moves)| {
            let ends_at =
                streams.iter().flatten().map(|span| span.entered).max().unwrap_or(0) + 300;
            World {
                streams,
                ends_at,
                adds_streams,
                intervals_per_stream,
                block_lines,
                surplus: BTreeSet::new(),
                moves,
                requests: Vec::new(),
            }
        },
    )
}

/// A trace's start, and for each span its stream, its distance from the start, and whether it is an
/// error.
type TraceShape = (u64, Vec<(usize, u64, bool)>);

fn traces(start_max: u64, spread: u64) -> impl Strategy<Value = Vec<TraceShape>> {
    let span =
        (0..STREAMS, prop_oneof![Just(0), Just(spread), 0..=spread], prop::bool::weighted(0.4));
    vec((0..start_max, vec(span, 1..6)), 0..30)
}

/// No trace's positions differ by more than `reach`. Streams grow unevenly, and stall now and then.
pub fn worlds_in_lines(reach: u64) -> impl Strategy<Value = World> {
    let pauses = vec(vec(prop_oneof![12 => 0..20u64, 1 => 100..200u64], 0..40), 1..=STREAMS);
    let streams = (pauses, traces(40, reach)).prop_map(|(pauses, traces)| {
        let mut spans = BTreeMap::new();
        for (trace, (first, places)) in traces.into_iter().enumerate() {
            for (stream, distance, is_error) in places {
                spans.entry((stream % pauses.len(), first + distance)).or_insert((trace, is_error));
            }
        }
        let lines = |(stream, pauses): (usize, Vec<u64>)| {
            let line = |entered: &mut u64, (position, pause)| {
                let (trace, is_error) =
                    spans.get(&(stream, position)).copied().unwrap_or((HEALTHY_TRACE, false));
                *entered += pause;
                Some(Span { trace, is_error, is_suspect: false, entered: *entered })
            };
            (0..).zip(pauses).scan(0, line).collect()
        };
        pauses.into_iter().enumerate().map(lines).collect()
    });
    with_driver(streams, false)
}

/// The same, but some records are divided into pieces that each take a position and have a span of the record's trace.
pub fn worlds_with_divided_records(reach: u64) -> impl Strategy<Value = World> {
    let pieces = vec(prop_oneof![9 => Just(1), 1 => 2..5usize], 40 * STREAMS);
    (worlds_in_lines(reach), pieces).prop_map(|(mut world, mut pieces)| {
        for (number, stream) in world.streams.iter_mut().enumerate() {
            for span in std::mem::take(stream) {
                let first = stream.len() as u64;
                stream.extend(std::iter::repeat_n(span, pieces.pop().unwrap()));
                world.surplus.extend((first..stream.len() as u64 - 1).map(|it| (number, it)));
            }
        }
        world
    })
}

/// No trace's spans enter further apart than `spread_millis`.
pub fn worlds_in_time(spread_millis: u64) -> impl Strategy<Value = World> {
    let streams = traces(800, spread_millis).prop_map(|traces| {
        let mut streams = vec![Vec::new(); STREAMS];
        for (trace, (first, spans)) in traces.into_iter().enumerate() {
            for (stream, delay, is_error) in spans {
                streams[stream].push(Span {
                    trace,
                    is_error,
                    is_suspect: false,
                    entered: first + delay,
                });
            }
        }
        streams.iter_mut().for_each(|stream| stream.sort_by_key(|span| span.entered));
        streams
    });
    with_driver(streams, true)
}

pub fn in_time(reach_millis: u64, lookback_millis: Option<u64>) -> Bounds {
    Bounds {
        reach: Distance::millis(reach_millis),
        lookback: lookback_millis.map(Distance::millis),
    }
}

pub fn count_of_200(worlds: impl Strategy<Value = World>, holds: impl Fn(&World) -> bool) -> usize {
    let mut runner = TestRunner::deterministic();
    (0..200).filter(|_| holds(&worlds.new_tree(&mut runner).unwrap().current())).count()
}
