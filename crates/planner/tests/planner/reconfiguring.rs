//! The planner under random changes of the reach, the lookback and the rules.
//!
//! Here traces keep no particular reach. Each is held to the best promise that any revision has made
//! to it, so the test needs to know nothing of how the planner bridges a change. A shorter reach or lookback in
//! time applies at once, so a trace that meets one may be marked instead.

use std::collections::BTreeSet;

use etg_core::{Bounds, Distance, Plan};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;

use crate::model::{Place, Plans, Request, Span, World};
use crate::table::Table;
use crate::worlds::{HEALTHY_TRACE, count_of_200, in_time, worlds_in_lines, worlds_in_time};

/// The bounds of revision 0 are those of the first request, which is taken out of the list.
fn reconfigured(
    worlds: impl Strategy<Value = World>,
    bounds: impl Strategy<Value = Bounds>,
) -> impl Strategy<Value = (Bounds, World)> {
    let request = (0..700u64, bounds, any::<bool>());
    let request = request.prop_map(|(at, bounds, has_rule)| Request { at, bounds, has_rule });
    (worlds, vec(request, 2..6), any::<u64>()).prop_map(|(mut world, mut requests, bits)| {
        let first = requests.remove(0).bounds;
        requests.sort_by_key(|request| request.at);
        world.requests = requests;
        let spans = world.streams.iter_mut().flatten().filter(|span| span.trace != HEALTHY_TRACE);
        for (n, span) in (0..).zip(spans) {
            span.is_suspect = bits.rotate_left(n) & 1 == 1;
        }
        (first, world)
    })
}

fn changing_times() -> impl Strategy<Value = (Bounds, World)> {
    let reach = prop::sample::select(&[10, 60, 120][..]);
    let lookback = prop::option::of(prop::sample::select(&[0, 60, 200][..]));
    let bounds =
        (reach, lookback).prop_map(|(reach, it)| in_time(reach, it.map(|it| it.max(reach))));
    reconfigured(prop::sample::select(&[60, 120, 200][..]).prop_flat_map(worlds_in_time), bounds)
}

fn changing_lines() -> impl Strategy<Value = (Bounds, World)> {
    let bounds = (0..7u64).prop_map(Bounds::lines);
    reconfigured((1..9u64).prop_flat_map(worlds_in_lines), bounds)
}

/// A revision, and the times at which a span is sure to come under it: from when a plan has recorded
/// it, and so `etg reconfigure` has returned, until the next is requested.
struct Period {
    request: Request,
    times: std::ops::Range<u64>,
}

fn periods(first: Bounds, world: &World, plans: &Plans, stored_at: &[u64]) -> Vec<Period> {
    let requests = [Request { at: 0, bounds: first, has_rule: false }].into_iter();
    let period = |(number, request): (usize, Request)| {
        let plan = plans.iter().position(|(plan, _)| plan.revision.number == number as u64);
        let from = if number == 0 { 0 } else { stored_at[plan?] + 1 };
        let until = world.requests.get(number).map_or(u64::MAX, |next| next.at);
        Some(Period { request, times: from..until })
    };
    requests.chain(world.requests.iter().cloned()).enumerate().filter_map(period).collect()
}

fn is_within(world: &World, places: &[Place], distance: Distance) -> bool {
    let spread = |of: &dyn Fn(&Place) -> u64| {
        places.iter().map(of).max().unwrap() - places.iter().map(of).min().unwrap()
    };
    distance.lines.is_none_or(|lines| spread(&|place| place.1) <= lines)
        && distance.millis.is_none_or(|millis| spread(&|&it| world.span(it).entered) <= millis)
}

/// The revision of the first window by which the trace is released, and all its spans are owned.
fn last_revision_met(plans: &Plans, table: &Table, trace: usize, places: &[Place]) -> usize {
    let is_over = |plan: &Plan| {
        let is_owned = |&(stream, position): &Place| {
            plan.streams.get(stream).is_some_and(|it| position < it.owned.end.0)
        };
        table.released_in(trace) <= Some(plan.window) && places.iter().all(is_owned)
    };
    let (plan, _) = plans.iter().find(|it| is_over(&it.0)).unwrap_or(&plans[plans.len() - 1]);
    plan.revision.number as usize
}

fn check(first: Bounds, world: &World) -> Result<(), TestCaseError> {
    let (plans, stored_at) = world.plans_and_times(first);
    let (periods, (traces, late)) =
        (periods(first, world, &plans, &stored_at), world.output(&plans));
    let period_at = |time| periods.iter().find(|period| period.times.contains(&time));

    let is_in_time = first.reach.millis.is_some();
    let table = if is_in_time { world.table(&plans) } else { Table::default() };
    let mut errors = BTreeSet::new();
    for entry in plans.iter().flat_map(|(_, blocks)| blocks) {
        let (stream, first) = (entry.indexed.block.stream.index(), entry.first.0);
        errors.extend(entry.indexed.errors.iter().map(|it| (stream, first + u64::from(it.line))));
    }
    for (trace, places) in world.traces() {
        for &place in &places {
            // A span may be indexed late, and then gets the rules of a later revision.
            let span = world.span(place);
            let Some(period) = period_at(span.entered) else { continue };
            let later = world.requests.iter().filter(|request| request.at > span.entered);
            let mut possible = later.chain([&period.request]);
            let is_error = |it: &Request| span.is_error || span.is_suspect && it.has_rule;
            prop_assert!(possible.any(|it| is_error(it) == errors.contains(&place)), "{place:?}");
        }

        let of_trace = |records: &[(usize, Vec<Place>)]| -> Vec<_> {
            records.iter().filter(|it| it.0 == trace).map(|it| it.1.clone()).collect()
        };
        let (output, late) = (of_trace(&traces), of_trace(&late));
        if !places.iter().any(|place| errors.contains(place)) {
            prop_assert!(output.is_empty() && late.is_empty(), "trace {trace} has no error");
            continue;
        }
        prop_assert!(!output.is_empty(), "trace {trace} is lost");
        prop_assert!(output.len() == 1 || !is_in_time, "trace {trace} is output twice");
        let began = places.iter().map(|&place| world.span(place).entered).min().unwrap();
        let Some(Period { request, .. }) = period_at(began) else { continue };
        let bounds = request.bounds;
        let met = &world.requests[..last_revision_met(&plans, &table, trace, &places)];
        let later = || met.iter().filter(|it| it.at > began).map(|it| it.bounds);
        let has_shrunk = later().any(|it| {
            it.reach.millis < bounds.reach.millis || it.behind().millis < bounds.behind().millis
        });
        let is_watched = |it: Bounds| it.lookback.is_some_and(|far| is_within(world, &places, far));
        let is_excused = has_shrunk && table.marked.contains(&trace);
        if is_within(world, &places, bounds.reach) && !is_excused {
            prop_assert_eq!((output, late), (vec![places], Vec::new()), "trace {}", trace);
        } else if later().chain([bounds]).all(is_watched) {
            let mut all = [output, late].concat().concat();
            all.sort_unstable();
            prop_assert_eq!(all, places, "trace {}", trace);
        } else if is_watched(bounds) && !is_excused {
            let entered = |place: &Place| world.span(*place).entered;
            let failed = places.iter().filter(|it| errors.contains(it)).map(entered).min();
            let distance = |place: &Place| failed?.checked_sub(entered(place));
            let mut earlier = places.iter().filter(|it| distance(it).is_some());
            prop_assert!(earlier.all(|it| output[0].contains(it)), "trace {trace} lacks its start");
        }
    }
    check_read_ranges(&plans)
}

/// Read ranges never move back, and no plan claims to look back further than it does.
fn check_read_ranges(plans: &Plans) -> Result<(), TestCaseError> {
    for (plan, _) in plans {
        let blocks = || {
            let blocks = plans[..=plan.window.0 as usize].iter().flat_map(|(_, blocks)| blocks);
            blocks.map(|entry| (entry, &plan.streams[entry.indexed.block.stream.index()]))
        };
        let released =
            blocks().filter(|(entry, ranges)| entry.positions().end <= ranges.read.start);
        let Some(released) = released.map(|(entry, _)| entry.entered.end).max() else { continue };
        for (owned, _) in blocks().filter(|(entry, ranges)| entry.lines_at(&ranges.owned).is_some())
        {
            let lookback = plan.lookback_millis(owned.entered.end);
            prop_assert!(lookback.is_none_or(|millis| released.plus(millis) <= owned.entered.end));
        }
    }
    for pair in plans.windows(2) {
        for (before, after) in pair[0].0.streams.iter().zip(&pair[1].0.streams) {
            prop_assert!(
                before.read.start <= after.read.start && before.read.end <= after.read.end
            );
        }
    }
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn each_trace_keeps_the_promise_in_time_under_which_it_began((first, world) in changing_times()) {
        check(first, &world)?;
    }

    #[test]
    fn each_trace_keeps_the_promise_in_lines_under_which_it_began((first, world) in changing_lines()) {
        check(first, &world)?;
    }
}

#[test]
fn a_trace_that_meets_a_shorter_lookback_has_all_its_earlier_spans_or_is_marked() {
    let (worlds, mut runner) = (changing_times(), TestRunner::deterministic());
    for _ in 0..2000 {
        let (first, world) = worlds.new_tree(&mut runner).unwrap().current();
        check(first, &world).unwrap();
    }
}

#[test]
fn larger_settings_and_removed_rules_are_given_up_in_the_end() {
    let given_up = |worlds: BoxedStrategy<World>, old: Bounds, new: Bounds| {
        count_of_200(worlds, |world| {
            let request = |at, bounds, has_rule| Request { at, bounds, has_rule };
            let requests = vec![request(0, old, true), request(60, new, false)];
            let mut world = World { requests, ends_at: world.ends_at + 1_000, ..world.clone() };
            // Streams on which nothing ever happens get a plan for the change, but no later one without the rule.
            if old.reach.millis.is_some() && world.streams.iter().all(Vec::is_empty) {
                let plans = world.plans(old);
                assert!(plans.iter().any(|(it, _)| it.settings.bounds == new && !it.is_last()));
                let (trace, entered) = (HEALTHY_TRACE, 500);
                world.streams[0].push(Span { trace, is_error: false, is_suspect: false, entered });
            }
            let plans = world.plans(old);
            let is_new =
                |plan: &Plan| plan.settings.bounds == new && plan.error_rules().next().is_none();
            plans.iter().any(|(plan, _)| is_new(plan) && !plan.is_last())
        })
    };
    let by_time = given_up(worlds_in_time(10).boxed(), in_time(60, Some(200)), in_time(10, None));
    // Some streams are too short ever to get a reach past the change.
    let by_lines = given_up(worlds_in_lines(1).boxed(), Bounds::lines(4), Bounds::lines(1));
    assert!(by_time == 200 && by_lines > 10, "{by_time} {by_lines}");
}
