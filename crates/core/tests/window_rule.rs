//! The window rule against a model that knows no windows, in worlds small enough that nearly
//! every trace touches a boundary.

use std::collections::BTreeMap;

use etg_core::{
    Block, Cursor, Framing, Frontier, Plan, Position, Positions, Slice, StreamPlan, TraceId,
    Wanted, WindowId,
};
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
        let span = (0..lengths.len(), 0..=reach, prop::bool::weighted(0.4));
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

fn cursor(position: u64, has_ended: bool) -> Cursor {
    let framing = if has_ended { Framing::Ended } else { Framing::LineStart };
    Cursor { position: Position(position), framing, ..Cursor::default() }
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
                let pieces = |slice: Slice| {
                    slice.pieces().map(|(_, at)| (slice.stream, at)).collect::<Vec<_>>()
                };
                plan.slices(chosen).flat_map(pieces).flat_map(|(stream, at)| {
                    self.spans.range((stream.index(), at.start.0)..(stream.index(), at.end.0))
                })
            };
            let errors = |chosen| spans(chosen).filter(|(_, span)| span.1).map(|(_, span)| span.0);
            let earlier = errors(StreamPlan::behind).filter(|_| cedes).collect();
            let wanted = Wanted::new(errors(|stream| stream.own.clone()).collect(), earlier);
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
        let whole = |&length| vec![Block { end: cursor(length, true), ..Block::default() }];
        let mut cut = vec![0; self.lengths.len()];
        let steps = self.steps.iter().chain([&self.lengths]);
        let plans = (0..).zip(steps).map(|(window, step)| {
            let own = cut.iter_mut().zip(step).zip(&self.lengths).map(|((cut, step), &length)| {
                let start = std::mem::replace(cut, length.min(*cut + step));
                Position(start)..Position(*cut)
            });
            let blocks = self.lengths.iter().map(whole).collect();
            Plan::new(WindowId(window), own.collect(), blocks, reach).unwrap()
        });
        plans.collect()
    }

    /// The streams grow by the steps, and a window is cut whenever one is provable.
    fn live_plans(&self) -> Vec<Plan> {
        let mut frontier = Frontier::new(self.lengths.len(), self.reach);
        let mut plans = Vec::new();
        for step in self.steps.iter().chain([&vec![100; self.lengths.len()]]) {
            for ((blocks, step), &length) in frontier.blocks_mut().zip(step).zip(&self.lengths) {
                let next = blocks.last().unwrap().next();
                let end = next.start.position.0 + step;
                let end = cursor(end.min(length), end > length || next.start.has_ended());
                blocks.push(Block { end, ..next });
            }
            let plan = frontier.plan(frontier.provable_end());
            frontier = Frontier::after(&plan, self.reach);
            plans.push(plan);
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
    let plan = |lines| {
        let blocks =
            [15, lines].map(|at| vec![Block { end: cursor(at, false), ..Block::default() }]);
        let own = vec![Position(0)..Position(10), Position(0)..Position(0)];
        Plan::new(WindowId(0), own, blocks.into(), 5)
    };
    assert!(plan(14).is_none());
    assert!(plan(15).is_some());
}
