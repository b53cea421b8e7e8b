//! Traces that are alike, and go on for long enough that a store learns from them and then acts on that.
//!
//! Calls through a proxy that sends no span teach it not to await that proxy. Jobs that run over a lookback after they
//! were queued teach it that their producers never come. Neither lesson may cost a later trace a span without a mark.
//! Spans within a process that share a name teach it which parents are filtered, and which spans hand work over.

use std::time::Duration;

use fastrand::Rng;

use super::topics;
use crate::random::{chance, millis, pick};
use crate::scenario::Scenario;
use crate::world::{Arrival, Habit, Role, SdkSpan};

/// The routine goes on for this long after the first trace can have been output, in milliseconds.
const LEARNING_MILLIS: u64 = 30_000;

/// Adds calls through a proxy, delayed jobs or both to a store that holds traces.
pub fn add(rng: &mut Rng, it: &mut Scenario) {
    extend(rng, it, |rng, streams, [reach, hold, lookback], all| {
        let (has_proxy, has_jobs) = pick(rng, &[(true, false), (false, true), (true, true)]);
        let overrun = pick(rng, &[2 * reach + 1_000, hold / 2, hold + reach + 1_000]);
        let job_delay = lookback + pick(rng, &[0, 3 * reach + 5_000, 3 * reach + 5_000]);
        let (interval, crash_percent) = (pick(rng, &[1_000, 2_000]), pick(rng, &[0, 0, 20]));
        let last_start = hold + reach + overrun + LEARNING_MILLIS;
        for start in (0..last_start).step_by(interval) {
            let mut traces = Traces { rng, streams, start };
            if has_proxy {
                let callee_delay = chance(traces.rng, 100 - crash_percent).then_some(overrun);
                all.push(traces.call(Role::Call, Some(0)));
                all.push(traces.call(Role::Timeout, callee_delay));
            }
            all.extend(has_jobs.then(|| traces.job(job_delay)));
        }
        last_start + overrun.max(job_delay)
    });
}

/// Adds traces whose spans within a process share a [`Habit`].
pub fn add_habit(rng: &mut Rng, it: &mut Scenario) {
    use Habit::*;
    extend(rng, it, |rng, streams, [reach, hold, _], all| {
        let habit =
            pick(rng, &[ParentIsFiltered, AlwaysHandsOver, OftenHandsOver, SeldomHandsOverLate]);
        let late = (reach + 2_000).max(pick(rng, &[0, hold / 2, hold - hold / 10]));
        // A span that fails has a signature of its own, of which the sample of healthy traces knows nothing.
        let is_sampled = habit != SeldomHandsOverLate && rng.bool();
        let last_start = hold + reach + late + LEARNING_MILLIS;
        for (number, start) in (0..last_start).step_by(pick(rng, &[200, 500])).enumerate() {
            let child_delay = match (habit, number % 20) {
                (AlwaysHandsOver, _) | (SeldomHandsOverLate, 1) => Some(late),
                (OftenHandsOver, _) if number % 5 % 2 == 1 => Some(late),
                (SeldomHandsOverLate, _) if number % 3 == 0 => Some(0),
                _ => None,
            };
            let mut trace = Traces { rng, streams, start }.with_habit(habit, child_delay);
            all.extend(is_sampled.then(|| trace.clone()));
            trace[usize::from(!is_sampled)].is_error = true;
            all.push(trace);
        }
        last_start + late
    });
}

/// Lets `draw` add traces, given the number of streams, the reach, the hold and the lookback. It returns when its last span enters.
fn extend(
    rng: &mut Rng,
    it: &mut Scenario,
    draw: impl FnOnce(&mut Rng, usize, [u64; 3], &mut Vec<Vec<SdkSpan>>) -> u64,
) {
    let (world, is_topic) = (&mut it.world.clone(), it.world.is_topic());
    let (Some(timing), Some(traffic)) = (&world.timing, &mut world.sdk_traffic) else { return };
    if !timing.outages.is_empty() || timing.adds_streams() {
        return;
    }
    let (reach, hold) = (world.bounds.reach.millis.unwrap_or(0), traffic.hold.as_millis() as u64);
    let lookback = world.bounds.behind().millis.unwrap_or(0);
    let last_entry = draw(rng, it.layout.streams, [reach, hold, lookback], &mut traffic.traces);
    let last_end = millis(last_entry + hold + reach);
    let ends = Vec::from_iter(world.streams.iter().map(|it| it.ends_at + last_end));
    world.streams = traffic.streams(rng, world.format, &ends);
    if is_topic {
        topics::make_topic(rng, world, true);
    }
    it.world = world.clone();
}

/// Draws the traces that begin at `start`. All times are in milliseconds.
struct Traces<'a> {
    rng: &'a mut Rng,
    streams: usize,
    start: u64,
}

impl Traces<'_> {
    /// A call to the proxy, whose server span comes after `callee_delay`, if ever.
    fn call(&mut self, role: Role, callee_delay: Option<u64>) -> Vec<SdkSpan> {
        let call = SdkSpan { is_error: role == Role::Timeout, ..self.span(role, Some(0)) };
        let callee = self.span(Role::Server, callee_delay);
        vec![
            self.span(Role::Server, Some(0)),
            call.child_of(0).proxied(),
            callee.child_of(1).proxied(),
        ]
    }

    /// A message, whose consumer fails after `delay`.
    fn job(&mut self, delay: u64) -> Vec<SdkSpan> {
        let job = self.span(Role::Consumer, Some(delay)).child_of(1).of_shared_endpoint().failed();
        vec![self.span(Role::Server, Some(0)), self.span(Role::Message, Some(0)).child_of(0), job]
    }

    /// A root and a span with this `habit`, whose child in another process comes after `child_delay`, if it has one.
    fn with_habit(&mut self, habit: Habit, child_delay: Option<u64>) -> Vec<SdkSpan> {
        let work = SdkSpan { habit: Some(habit), ..self.span(Role::Internal, Some(0)) };
        let root = self.span(Role::Server, Some(0));
        if habit == Habit::ParentIsFiltered {
            return vec![root, work.child_of(2), self.span(Role::Internal, None).child_of(0)];
        }
        let child = child_delay.map(|it| self.span(Role::Consumer, Some(it)).child_of(1));
        [root, work.child_of(0)].into_iter().chain(child).collect()
    }

    fn span(&mut self, role: Role, delay: Option<u64>) -> SdkSpan {
        let at: Option<Duration> = delay.map(|delay| millis(self.start + delay));
        let arrival = at.map(|at| Arrival { stream: self.rng.usize(..self.streams), at });
        SdkSpan { arrivals: Vec::from_iter(arrival), ..SdkSpan::new(role) }
    }
}
