//! The planner under random changes of the reach, the lookback and the rules.
//!
//! Here traces keep no particular reach. Each is held to the best promise that any revision has made
//! to it, so the test needs to know nothing of how the planner bridges a change. A shorter reach or lookback in
//! time applies at once, so a trace that meets one may be marked instead.

use std::collections::BTreeSet;

use etg_core::{Bounds, Distance};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::model::{Place, Plans, Request, Span, World};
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

fn check(first: Bounds, world: &World) -> Result<(), TestCaseError> {
    let (plans, stored_at) = world.plans_and_times(first);
    let (periods, (traces, late)) =
        (periods(first, world, &plans, &stored_at), world.output(&plans));
    let period_at = |time| periods.iter().find(|period| period.times.contains(&time));

    let is_in_time = first.reach.millis.is_some();
    let marked = if is_in_time { world.table(&plans).marked } else { BTreeSet::new() };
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
        let Some(bounds) = period_at(began).map(|it| it.request.bounds) else { continue };
        let later = || world.requests.iter().filter(|it| it.at > began).map(|it| it.bounds);
        let has_shrunk = later().any(|it| {
            it.reach.millis < bounds.reach.millis || it.behind().millis < bounds.behind().millis
        });
        let is_watched = |it: Bounds| it.lookback.is_some_and(|far| is_within(world, &places, far));
        if is_within(world, &places, bounds.reach) && !(has_shrunk && marked.contains(&trace)) {
            prop_assert_eq!((output, late), (vec![places], Vec::new()), "trace {}", trace);
        } else if later().chain([bounds]).all(is_watched) {
            let mut all = [output, late].concat().concat();
            all.sort_unstable();
            prop_assert_eq!(all, places, "trace {}", trace);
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
fn larger_settings_and_removed_rules_are_given_up_in_the_end() {
    let given_up = |worlds: BoxedStrategy<World>, old: Bounds, new: Bounds| {
        count_of_200(worlds, |world| {
            let request = |at, bounds, has_rule| Request { at, bounds, has_rule };
            let requests = vec![request(0, old, true), request(60, new, false)];
            let mut world = World { requests, ends_at: world.ends_at + 1_000, ..world.clone() };
            // Streams on which nothing ever happens get no plan that could show it.
            if old.reach.millis.is_some() && world.streams.iter().all(Vec::is_empty) {
                let (trace, entered) = (HEALTHY_TRACE, 500);
                world.streams[0].push(Span { trace, is_error: false, is_suspect: false, entered });
            }
            let plans = world.plans(old);
            let is_new = |plan: &etg_core::Plan| {
                plan.settings.bounds == new && plan.error_rules().next().is_none()
            };
            plans.iter().any(|(plan, _)| is_new(plan) && !plan.is_last())
        })
    };
    let by_time = given_up(worlds_in_time(10).boxed(), in_time(60, Some(200)), in_time(10, None));
    // Some streams are too short ever to get a reach past the change.
    let by_lines = given_up(worlds_in_lines(1).boxed(), Bounds::lines(4), Bounds::lines(1));
    assert!(by_time == 200 && by_lines > 10, "{by_time} {by_lines}");
}
