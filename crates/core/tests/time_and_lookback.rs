//! The reach in time and the rule for late spans, against what they promise.
//!
//! A planner looks at the streams at uneven times, each stream at a moment of its own. It may fail to
//! catch up, lose time as at a change of planner, and meet streams that were added.

mod common;

use std::collections::{BTreeMap, BTreeSet};

use common::{advance, cursor, places};
use etg_core::{Block, Bounds, CaughtUp, Distance, Frontier, Moment, Plan, StreamPlan};
use proptest::collection::vec;
use proptest::prelude::*;

const STREAMS: usize = 3;

#[derive(Clone, Copy, Debug)]
struct Span {
    trace: usize,
    entered: u64,
    is_error: bool,
}

#[derive(Clone, Debug)]
struct Round {
    /// Real time since the round before, and how much of it the store's clock missed.
    pause: u64,
    lost: u64,
    /// How long after the round's start each stream is looked at.
    delays: [u64; STREAMS],
    /// Lines that the first stream's scan stops short of its end.
    shortfall: u64,
    makes_plan: bool,
}

#[derive(Clone, Debug)]
struct World {
    streams: [Vec<Span>; STREAMS],
    rounds: Vec<Round>,
    cut_interval: u64,
}

/// No trace's spans enter further apart than `spread`.
fn worlds(spread: u64) -> impl Strategy<Value = World> {
    let span = (0..STREAMS, prop_oneof![Just(0), Just(spread), 0..=spread], any::<bool>());
    let traces = vec((0..120u64, vec(span, 1..5)), 0..20);
    let rarely = |most| prop_oneof![5 => Just(0), 1 => 0..most];
    let round = (0..5u64, rarely(5u64), [0..2u64, 0..2, 0..2], rarely(3), any::<bool>());
    let rounds = round.prop_map(|(pause, lost, delays, shortfall, makes_plan)| Round {
        pause,
        lost: lost.min(pause),
        delays,
        shortfall,
        makes_plan,
    });
    (traces, vec(rounds, 0..70), 0..6u64).prop_map(|(traces, rounds, cut_interval)| {
        let mut streams = [const { Vec::new() }; STREAMS];
        for (trace, (first, spans)) in traces.into_iter().enumerate() {
            for (stream, lag, is_error) in spans {
                streams[stream].push(Span { trace, entered: first + lag, is_error });
            }
        }
        streams.iter_mut().for_each(|stream| stream.sort_by_key(|span| span.entered));
        World { streams, rounds, cut_interval }
    })
}

/// The places of the spans of each trace.
type Records = Vec<(usize, Vec<(usize, u64)>)>;

impl World {
    fn plans(&self, bounds: Bounds) -> Vec<Plan> {
        let mut frontier = Frontier::new(1, bounds);
        let (mut plans, mut real, mut lost) = (Vec::new(), 0, 0);
        for round in &self.rounds {
            (real, lost) = (real + round.pause, lost + round.lost);
            let asked = Moment(real - lost);
            // A stream exists from its first line on.
            let exists =
                |stream: &Vec<Span>| stream.first().is_some_and(|span| span.entered < real);
            frontier.grow_to(self.streams.iter().rposition(exists).map_or(0, |last| last + 1));
            for (index, blocks) in frontier.blocks_mut().enumerate() {
                let seen = real + round.delays[index];
                let lines = self.streams[index].partition_point(|span| span.entered < seen) as u64;
                let next = blocks.last().unwrap().next();
                let end = lines.saturating_sub(round.shortfall).max(next.start.position.0);
                blocks.push(Block { end: cursor(end, false), ..next });
            }
            real += round.delays.iter().max().unwrap();
            frontier.note_time(Moment(real - lost));
            if round.shortfall == 0 {
                let caught_up = CaughtUp { asked, closed: frontier.now(), resumed: Moment(0) };
                frontier.note_caught_up(caught_up, self.cut_interval);
            }
            if round.makes_plan {
                let end = frontier.provable_end();
                plans.push(advance(&mut frontier, &end, bounds));
            }
        }
        frontier.grow_to(STREAMS);
        for (blocks, stream) in frontier.blocks_mut().zip(&self.streams) {
            let next = blocks.last().unwrap().next();
            blocks.push(Block { end: cursor(stream.len() as u64, true), ..next });
        }
        let end = frontier.provable_end();
        plans.push(advance(&mut frontier, &end, bounds));
        plans
    }

    fn span(&self, (stream, position): (usize, u64)) -> Span {
        self.streams[stream][position as usize]
    }

    fn records(&self, places: impl Iterator<Item = (usize, u64)>, of: &BTreeSet<usize>) -> Records {
        let mut records = BTreeMap::<_, Vec<_>>::new();
        for place in places.filter(|&place| of.contains(&self.span(place).trace)) {
            records.entry(self.span(place).trace).or_default().push(place);
        }
        records.into_iter().collect()
    }

    fn failing(&self, places: impl Iterator<Item = (usize, u64)>) -> BTreeSet<usize> {
        let spans = places.map(|place| self.span(place));
        spans.filter(|span| span.is_error).map(|span| span.trace).collect()
    }

    fn model(&self) -> Records {
        let all =
            || (0..STREAMS).flat_map(|s| (0..self.streams[s].len() as u64).map(move |p| (s, p)));
        self.records(all(), &self.failing(all()))
    }

    /// The traces and the late records of all windows.
    fn output(&self, bounds: Bounds) -> (Records, Records) {
        let (mut traces, mut late) = (Records::new(), Records::new());
        for plan in self.plans(bounds) {
            let earlier = self.failing(places(&plan, StreamPlan::behind));
            let wanted = &self.failing(places(&plan, |stream| stream.own.clone())) - &earlier;
            traces.extend(self.records(places(&plan, |stream| stream.gather.clone()), &wanted));
            late.extend(self.records(places(&plan, StreamPlan::fresh), &earlier));
        }
        traces.sort();
        (traces, late)
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn within_the_reach_every_trace_is_whole_and_nothing_is_late(
        world in worlds(6),
        lookback in prop::option::of(0..30u64),
    ) {
        let bounds = Bounds { reach: Distance::millis(6), lookback: lookback.map(Distance::millis) };
        prop_assert_eq!(world.output(bounds), (world.model(), Records::new()));
    }

    #[test]
    fn within_the_lookback_each_span_is_in_its_one_trace_or_in_one_late_record(world in worlds(30)) {
        let bounds = Bounds { reach: Distance::millis(3), lookback: Some(Distance::millis(30)) };
        let (mut traces, late) = world.output(bounds);
        for (trace, spans) in late {
            let emitted = traces.iter_mut().find(|(emitted, _)| *emitted == trace);
            emitted.expect("a late record points to a trace").1.extend(spans);
        }
        traces.iter_mut().for_each(|(_, spans)| spans.sort_unstable());
        prop_assert_eq!(traces, world.model());
    }
}

/// Errors at 0, 40 and 80 with a lookback of 50: each is within it of the one before.
#[test]
fn a_chain_of_errors_makes_one_trace() {
    let error = |entered| Span { trace: 0, entered, is_error: true };
    let round = Round { pause: 1, lost: 0, delays: [0; STREAMS], shortfall: 0, makes_plan: true };
    let streams = [[0, 40, 80].map(error).into(), vec![], vec![]];
    let world = World { streams, rounds: vec![round; 200], cut_interval: 1 };
    let bounds = Bounds { reach: Distance::millis(3), lookback: Some(Distance::millis(50)) };
    let record = |position| (0, vec![(0, position)]);
    assert_eq!(world.output(bounds), (vec![record(0)], vec![record(1), record(2)]));

    // Once the lookback has passed in silence, nothing is gathered or inherited any more.
    let last = &world.plans(bounds)[199];
    assert!(last.streams[0].gather.is_empty() && last.timeline.cuts.is_empty());
}
