//! Services with real SDKs: timeouts, queues, background work, crashed processes and repeated exports.
//!
//! Delays are drawn at and around the reach, the hold and the lookback, where decisions are close.

use std::collections::BTreeMap;
use std::time::Duration;

use etg_core::{Bounds, Distance};
use etg_span::Format;
use fastrand::Rng;

use super::clocks;
use super::weather::Weather;
use crate::random::{chance, millis, pick};
use crate::world::{Arrival, Outage, Reconfiguration, Role, SdkSpan, SdkTraffic, Timing, World};

/// The default of the command line, for which the wait under one fault is promised.
const REACH_MILLIS: u64 = 6_000;
/// Exporters send in batches, so often. All settings are multiples of it.
const EXPORT_MILLIS: u64 = 100;

/// The reach, the lookback and the hold.
fn draw_settings(rng: &mut Rng, weather: Weather) -> (Bounds, Duration) {
    let reach = match weather {
        Weather::OneFault => REACH_MILLIS,
        _ => pick(rng, &[0, 300, 1_000, 1_000, 3_000]),
    };
    let holds = [0, reach, reach + 500, 2 * reach + 3_000, 2 * reach + 3_000, 20_000, 20_000];
    // The longest lookback is searched through merged indexes.
    let lookback = pick(rng, &[reach, 2 * reach + 1_000, 10_000, 25_000, 40_000]);
    let lookback = chance(rng, 80).then_some(Distance::millis(lookback));
    (Bounds { reach: Distance::millis(reach), lookback }, millis(pick(rng, &holds)))
}

pub fn draw(
    rng: &mut Rng,
    weather: Weather,
    streams: usize,
    format: Format,
    has_clocks: bool,
) -> World {
    let (bounds, hold) = draw_settings(rng, weather);
    let busy_millis = pick(rng, &[500, 5_000, 15_000]);
    let idle_millis = if chance(rng, 3) { 100_000 } else { pick(rng, &[0, 0, 25_000]) };
    let mut timing = draw_timing(rng, weather, streams, busy_millis + idle_millis);
    let shares = (0..timing.added_at.len()).flat_map(|it| vec![it; pick(rng, &[0, 1, 1, 10])]);
    let reach = bounds.reach.millis.expect("it is a reach in time");
    let mut services = Services {
        shares: shares.chain([0]).collect(),
        timing: &timing,
        reach,
        hold: hold.as_millis() as u64,
        lookback: bounds.lookback.and_then(|it| it.millis).unwrap_or(reach),
        error_percent: 0,
        copy_percent: pick(rng, &[0, 10, 40]),
        backlog_millis: pick(rng, &[0, 0, 0, 3_000]),
        traces: Vec::new(),
        rng,
    };
    let failing_percent = pick(services.rng, &[20, 60, 100]);
    for _ in 0..pick(services.rng, &[1, 3, 10, 30]) {
        let start = services.rng.u64(..busy_millis) + pick(services.rng, &[0, idle_millis]);
        let is_failing = chance(services.rng, failing_percent);
        services.add_trace(start, is_failing);
    }
    if has_clocks {
        services.add_stragglers();
        let delay_max = pick(services.rng, &[0, reach]);
        clocks::set(services.rng, &mut services.traces, delay_max, 15);
    }
    let garbage = (0..pick(services.rng, &[0, 0, 0, 2])).map(|_| {
        let due = services.rng.u64(..2 * busy_millis);
        services.arrival(due)
    });
    let (mut garbage, traces) = (Vec::from_iter(garbage), services.traces);
    // In protobuf, one of those records is a span whose trace ID can still be read.
    let trace_of = |it: Arrival| (it.at.as_millis() as u64 / EXPORT_MILLIS) as usize % traces.len();
    let undecodable = garbage.pop_if(|_| format == Format::OtlpProto).map(|it| (trace_of(it), it));
    let mut changes = Vec::from_iter((0..pick(rng, &[0, 0, 0, 0, 1, 2])).map(|_| {
        let at = millis(rng.u64(..busy_millis + idle_millis + 10_000));
        let (other, other_hold) = draw_settings(rng, weather);
        let choices = [(other, other_hold), (other, hold), (bounds, other_hold)];
        let (bounds, hold) = pick(rng, &choices);
        Reconfiguration { at, bounds, hold }
    }));
    changes.sort_by_key(|change| change.at);
    let undecodable = Vec::from_iter(undecodable);
    let traffic = SdkTraffic { hold, traces, garbage, undecodable, changes, senders: Vec::new() };
    let streams = traffic.streams(rng, format, &timing.added_at);
    timing.outages.retain(|it| streams.iter().any(|stream| it.during.start < stream.ends_at));
    let (timing, sdk_traffic) = (Some(timing), Some(traffic));
    World { bounds, format, streams, traces: BTreeMap::new(), timing, sdk_traffic }
}

fn draw_timing(rng: &mut Rng, weather: Weather, streams: usize, last_millis: u64) -> Timing {
    let added = if chance(rng, 10) { rng.usize(1..=2) } else { 0 };
    let mut added_at = vec![Duration::ZERO; streams];
    added_at.extend((0..added).map(|_| millis(rng.u64(1..=last_millis))));
    added_at.sort();
    let outage = (weather != Weather::OneFault && chance(rng, 20)).then(|| {
        let start = millis(rng.u64(..=last_millis));
        Outage { stream: rng.usize(..streams), during: start..start + millis(rng.u64(..15_000)) }
    });
    Timing { added_at, outages: Vec::from_iter(outage), traces: Vec::new() }
}

/// Draws traces. All times are in milliseconds.
struct Services<'a> {
    rng: &'a mut Rng,
    timing: &'a Timing,
    /// Each stream, as often as makes its share of the traffic.
    shares: Vec<usize>,
    reach: u64,
    hold: u64,
    lookback: u64,
    /// For the spans of the current trace.
    error_percent: u32,
    copy_percent: u32,
    /// The cluster starts this late, and finds all that was due before at once.
    backlog_millis: u64,
    traces: Vec<Vec<SdkSpan>>,
}

impl Services<'_> {
    fn add_trace(&mut self, start: u64, is_failing: bool) {
        let trace = self.traces.len();
        self.traces.push(Vec::new());
        self.error_percent = if is_failing { pick(self.rng, &[0, 15, 50]) } else { 0 };
        let caller = chance(self.rng, 20).then(|| self.add(trace, Role::Call, None, None));
        let due = if chance(self.rng, 20) { self.later(start) } else { self.soon(start) };
        let server = self.add(trace, Role::Server, caller, due);
        let due = self.soon(start);
        let work = self.add(trace, Role::Internal, Some(server), due);
        self.traces[trace][work].is_error = is_failing;
        for _ in 0..pick(self.rng, &[0, 1, 1, 2, 4]) {
            self.add_step(trace, server, start);
        }
    }

    /// Gives some traces copies, further errors and healthy spans that come after their lookback has passed.
    fn add_stragglers(&mut self) {
        self.error_percent = 50;
        for trace in 0..self.traces.len() {
            let arrivals = self.traces[trace].iter().flat_map(|span| &span.arrivals);
            let mut due = arrivals.map(|it| it.at.as_millis() as u64).max().unwrap_or(0);
            for _ in 0..pick(self.rng, &[0, 0, 0, 1, 2, 4]) {
                let beyond = self.lookback + 2 * self.reach + pick(self.rng, &[500, 12_000]);
                due += pick(self.rng, &[self.reach, beyond]);
                let (arrival, span) =
                    (self.arrival(due), self.rng.usize(..self.traces[trace].len()));
                let arrivals = &mut self.traces[trace][span].arrivals;
                if !arrivals.is_empty() && self.rng.bool() {
                    arrivals.insert(arrivals.partition_point(|it| it.at <= arrival.at), arrival);
                } else {
                    self.add(trace, Role::Internal, Some(0), Some(due));
                }
            }
        }
    }

    /// Adds one thing that the request with the span `server` does.
    fn add_step(&mut self, trace: usize, server: usize, start: u64) {
        let (soon, later) = (self.soon(start), self.later(start));
        match self.rng.u8(..8) {
            0 => {
                let call = self.add(trace, Role::Call, Some(server), soon);
                let due = self.soon(start).filter(|_| self.rng.bool());
                self.add(trace, Role::Server, Some(call), due);
            }
            1..=3 => {
                let call = self.add(trace, Role::Timeout, Some(server), soon);
                let callee = self.add(trace, Role::Server, Some(call), later);
                if let Some(ended) = later.filter(|_| chance(self.rng, 40)) {
                    let step_start = self.rng.u64(start..=ended);
                    self.add_step(trace, callee, step_start);
                }
            }
            4 => {
                let message = self.add(trace, Role::Message, Some(server), soon);
                self.add(trace, Role::Consumer, Some(message), later);
            }
            5 => {
                let message = self.add(trace, Role::Message, Some(server), soon);
                // The link of a span that is no consumer settles nothing.
                let role = if chance(self.rng, 85) { Role::Consumer } else { Role::Internal };
                let job = self.traces.len();
                self.traces.push(Vec::new());
                self.add(job, role, None, later);
                self.traces[job][0].link = Some((trace, message));
            }
            6 => _ = self.add(trace, Role::Internal, Some(server), later),
            _ => {
                let mut due = Some(start);
                for _ in 0..self.rng.u8(2..8) {
                    due = due.and_then(|due| self.soon(due));
                    self.add(trace, Role::Internal, Some(server), due);
                }
            }
        }
    }

    /// Adds a span that is exported at `due`, if ever, and returns its number.
    fn add(&mut self, trace: usize, role: Role, parent: Option<usize>, due: Option<u64>) -> usize {
        let mut dues = Vec::from_iter(due);
        while let Some(&last) = dues.last().filter(|_| dues.len() < 3)
            && chance(self.rng, self.copy_percent)
        {
            let choices = [Some(last), self.soon(last), self.later(last)];
            dues.extend(pick(self.rng, &choices));
        }
        let mut arrivals = Vec::from_iter(dues.into_iter().map(|due| self.arrival(due)));
        arrivals.sort_by_key(|arrival| arrival.at);
        let duration = if chance(self.rng, 3) { self.lookback + self.rng.u64(..2) } else { 0 };
        let span = SdkSpan {
            parent,
            is_error: chance(self.rng, self.error_percent),
            has_silent_peer: chance(self.rng, 15),
            start_time: self.rng.u64(1..4),
            // A call that fails faster than this is taken never to have reached its callee.
            duration: millis(duration.max(100)),
            arrivals,
            ..SdkSpan::new(role)
        };
        self.traces[trace].push(span);
        self.traces[trace].len() - 1
    }

    fn up_to(&mut self, most: u64) -> u64 {
        if chance(self.rng, 30) { most } else { self.rng.u64(..=most) }
    }

    /// When a span is exported that ends at `time`.
    fn soon(&mut self, time: u64) -> Option<u64> {
        Some(time + self.up_to(self.reach))
    }

    /// When a span is exported that runs on after `time`, unless its process crashes.
    fn later(&mut self, time: u64) -> Option<u64> {
        let Self { reach, hold, lookback, .. } = *self;
        let delays = [2 * reach + 1_000, hold, hold, hold + reach, lookback, lookback + 3_000];
        let delay = pick(self.rng, &delays);
        chance(self.rng, 85).then(|| time + self.up_to(delay))
    }

    fn arrival(&mut self, due: u64) -> Arrival {
        let due = millis((due - due % EXPORT_MILLIS).saturating_sub(self.backlog_millis));
        let stream = pick(self.rng, &self.shares).min(self.timing.streams_at(due) - 1);
        let retry = millis(self.up_to(self.reach));
        let at = self.timing.outage_of(stream, due).map_or(due, |outage| outage.during.end + retry);
        Arrival { stream, at }
    }
}
