//! The window rule against a model that knows no windows, in worlds small enough that nearly
//! every trace touches a boundary.

mod common;

use std::collections::BTreeMap;

use common::{advance, cursor, places};
use etg_core::{Block, Bounds, Frontier, Plan, Position, Positions, StreamPlan, TraceId, Wanted};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;

/// A span's stream and position.
type Place = (usize, u64);
type Traces = Vec<(TraceId, Vec<Place>)>;

#[derive(Clone, Debug)]
struct World {
    reach: u64,
    lengths: Vec<u64>,
    /// The trace of the span at each place, and whether the span is an error.
    spans: BTreeMap<Place, (TraceId, bool)>,
    /// How far each stream moves in each step.
    steps: Vec<Vec<u64>>,
}

fn worlds() -> impl Strategy<Value = World> {
    (0..5u64, vec(0..40u64, 1..5)).prop_flat_map(|(reach, lengths)| {
        let lag = prop_oneof![Just(0), Just(reach), 0..=reach];
        let span = (0..lengths.len(), lag, prop::bool::weighted(0.4));
        let traces = vec((0..40u64, vec(span, 1..6)), 0..30);
        (traces, vec(vec(0..7u64, lengths.len()), 0..20)).prop_map(move |(traces, steps)| {
            let mut spans = BTreeMap::new();
            for (number, (first, trace)) in traces.into_iter().enumerate() {
                let id = TraceId::parse(format!("{number:x}").as_bytes()).unwrap();
                for (stream, lag, is_error) in trace {
                    if first + lag < lengths[stream] {
                        spans.entry((stream, first + lag)).or_insert((id, is_error));
                    }
                }
            }
            World { reach, lengths: lengths.clone(), spans, steps }
        })
    })
}

impl World {
    fn model(&self) -> Traces {
        let mut traces = BTreeMap::<_, Vec<_>>::new();
        for (&place, &(id, _)) in &self.spans {
            traces.entry(id).or_default().push(place);
        }
        traces.retain(|_, places| places.iter().any(|place| self.spans[place].1));
        traces.into_iter().collect()
    }

    /// What the windows output together, sorted. A repeated trace appears twice.
    fn output(&self, plans: &[Plan], cedes: bool) -> Traces {
        let mut output = Traces::new();
        for plan in plans {
            let spans = |chosen: fn(&StreamPlan) -> Positions| {
                places(plan, chosen).filter_map(|place| self.spans.get_key_value(&place))
            };
            let errors = |chosen| spans(chosen).filter(|(_, span)| span.1).map(|(_, span)| span.0);
            let earlier: Vec<_> = errors(StreamPlan::behind).filter(|_| cedes).collect();
            let wanted = Wanted::new(errors(|stream| stream.own.clone()).collect(), &earlier);
            let mut traces = BTreeMap::<_, Vec<_>>::new();
            for (&place, &(id, _)) in spans(|stream| stream.gather.clone()) {
                if wanted.rank(id).is_some() {
                    traces.entry(id).or_default().push(place);
                }
            }
            output.extend(traces);
        }
        output.sort();
        output
    }

    /// Each stream is cut on its own, by the steps, and a last window takes the rest.
    fn uneven_plans(&self, reach: u64) -> Vec<Plan> {
        let mut frontier = Frontier::new(self.lengths.len(), Bounds::lines(reach));
        for (blocks, &length) in frontier.blocks_mut().zip(&self.lengths) {
            blocks[0].end = cursor(length, true);
        }
        let plans = self.steps.iter().chain([&self.lengths]).map(|step| {
            let ends = frontier.start().into_iter().zip(step).zip(&self.lengths);
            let end = ends.map(|((start, &step), &length)| Position(length).min(start + step));
            advance(&mut frontier, &end.collect(), Bounds::lines(reach))
        });
        plans.collect()
    }

    /// The streams grow by the steps, and a window is cut whenever one is provable.
    fn live_plans(&self) -> Vec<Plan> {
        let mut frontier = Frontier::new(self.lengths.len(), Bounds::lines(self.reach));
        let mut plans = Vec::new();
        for step in self.steps.iter().chain([&vec![100; self.lengths.len()]]) {
            for ((blocks, step), &length) in frontier.blocks_mut().zip(step).zip(&self.lengths) {
                let next = blocks.last().unwrap().next();
                let end = next.start.position.0 + step;
                let end = cursor(end.min(length), end > length || next.start.has_ended());
                blocks.push(Block { end, ..next });
            }
            let end = frontier.provable_end();
            plans.push(advance(&mut frontier, &end, Bounds::lines(self.reach)));
        }
        plans
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn uneven_cuts_output_each_error_trace_once_and_whole(world in worlds()) {
        prop_assert_eq!(world.output(&world.uneven_plans(world.reach), true), world.model());
    }

    #[test]
    fn windows_cut_while_streams_grow_do_too(world in worlds()) {
        let plans = world.live_plans();
        prop_assert!(plans.last().unwrap().is_last());
        prop_assert_eq!(world.output(&plans, true), world.model());
    }
}

/// Shows that the worlds above are hard enough to mean something.
#[test]
fn nothing_in_the_rule_is_spare() {
    let mut runner = TestRunner::deterministic();
    let (mut wrong_one_line_short, mut wrong_without_ceding) = (0, 0);
    for _ in 0..1000 {
        let world = worlds().new_tree(&mut runner).unwrap().current();
        let short = world.output(&world.uneven_plans(world.reach.saturating_sub(1)), true);
        wrong_one_line_short += u32::from(short != world.model());
        let greedy = world.output(&world.uneven_plans(world.reach), false);
        wrong_without_ceding += u32::from(greedy != world.model());
    }
    println!("of 1000: {wrong_one_line_short} one line short, {wrong_without_ceding} not ceding");
    assert!(wrong_one_line_short > 100 && wrong_without_ceding > 100);
}

#[test]
fn no_plan_until_every_stream_has_passed_the_reach() {
    let end = |lines| {
        let mut frontier = Frontier::new(2, Bounds::lines(5));
        frontier.blocks_mut().zip([30, lines]).for_each(|(b, at)| b[0].end = cursor(at, false));
        frontier.provable_end()[0]
    };
    assert_eq!([end(4), end(14), end(15)], [0, 9, 10].map(Position));
}
