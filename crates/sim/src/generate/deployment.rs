//! Draws the default deployment: senders, receivers, a log of requests, and their faults.

use std::ops::Range;
use std::time::Duration;

use etg_assembler::AssemblerLimits;
use etg_collector::CollectorLimits;
use etg_core::{Bounds, Distance, MEMORY_BYTES_MIN};
use etg_planner::Pace;
use fastrand::Rng;

use super::exports::{self, Load};
use super::weather::{Kind, Weather};
use super::{clocks, faults, layouts};
use crate::fault::{Episode, Fault, Host};
use crate::random::{chance, millis, pick};
use crate::scenario::{
    DEFAULT_BOUNDS, DEFAULT_HOLD, LONGEST_DRAIN, Layout, Limits, ReceiverFlags, Scenario,
    WAIT_AFTER_OUTAGE, WAIT_FOR_LOST_RECEIVER, Wholeness,
};
use crate::world::{BACKOFF_MAX, Sender, TRY_TIMEOUT};

/// Traffic begins once the receivers have had time to start.
const START_MILLIS: u64 = 3_000;

pub fn draw(rng: &mut Rng, kind: Kind, weather: Weather, has_clocks: bool) -> Scenario {
    if weather == Weather::FullLog {
        return full_log(rng, has_clocks);
    }
    let (bounds, hold, load) = settings_and_load(rng, kind, weather);
    let mut layout = layout(rng, kind, weather);
    layout.declared.is_balanced = weather == Weather::ReceiversDrain;
    let is_patient = chance(rng, 65);
    let patience = if is_patient { Sender::PATIENT } else { Sender::IMPATIENT };
    let count = rng.usize(3..=6);
    let senders = exports::senders(rng, count, layout.receivers.len(), patience);
    let mut traces = exports::traces(rng, &load, count);
    if has_clocks {
        clocks::set(rng, &mut traces, load.export_interval, 0);
    }
    let world = exports::world(bounds, hold, senders, traces);
    let mut scenario = Scenario::new(rng.u64(..), world, layout);
    let (layout, during) = (&scenario.layout, load.during);
    let lost_receiver = Limits {
        wait_max: Some(WAIT_FOR_LOST_RECEIVER),
        wholeness: if is_patient { Wholeness::Whole } else { Wholeness::WholeOrMarked },
        ..Limits::cost_of_healthy_nodes()
    };
    (scenario.episodes, scenario.limits) = match weather {
        Weather::Calm => (Vec::new(), Limits::of_healthy_deployment()),
        Weather::OneFault => (vec![of_other_node(rng, layout, during)], after_a_takeover()),
        Weather::ReceiverLost => (vec![of_one_receiver(rng, layout, during)], lost_receiver),
        Weather::ReceiversDrain => (drains(rng, layout, during), Limits::of_healthy_deployment()),
        Weather::ReceiverFlaps => (flapping(rng, layout, during), lost_receiver),
        Weather::Outage => {
            let episodes = outage(rng, layout, during);
            let limits = Limits {
                wholeness: wholeness_after(&episodes, patience),
                wait_after_faults_max: Some(WAIT_AFTER_OUTAGE + layout.bucket_delay()),
                ..Limits::default()
            };
            (episodes, limits)
        }
        _ => (storm(rng, layout, during), Limits::default()),
    };
    if rng.bool() {
        use_default_retries(rng, &mut scenario);
    }
    scenario
}

/// Patient senders back off as OpenTelemetry's Collector does, and all reach the receivers through a load balancer that
/// is slow to learn of a drain. So each drain takes longer, and a sender's last try may come sooner before it gives up.
pub fn use_default_retries(rng: &mut Rng, scenario: &mut Scenario) {
    let Scenario { world, layout, episodes, limits, .. } = scenario;
    if layout.balancer_delay.is_some() {
        return;
    }
    layout.balancer_delay = Some(millis(pick(rng, &[300, 1_000, 5_000, 9_000])));
    let senders = world.sdk_traffic.iter_mut().flat_map(|traffic| &mut traffic.senders);
    senders.for_each(|sender| sender.backs_off = sender.patience >= Sender::PATIENT);
    if limits.refuses_nothing {
        let drains =
            episodes.iter_mut().filter(|it| matches!(it.fault, Fault::Shutdown(Host::Receiver(_))));
        for (earlier, drain) in (0..).zip(drains) {
            drain.at += earlier * LONGEST_DRAIN;
            drain.lasts = drain.lasts.map(|lasts| lasts + LONGEST_DRAIN);
        }
    }
    let is_outlasted = |lasts| lasts + BACKOFF_MAX + 2 * TRY_TIMEOUT < Sender::PATIENT;
    let is_outage = limits.wait_max.is_none();
    if is_outage
        && !episodes.iter().all(|it| it.lasts.is_none_or(is_outlasted))
        && world.senders()[0].patience <= Sender::PATIENT
    {
        limits.wholeness = Wholeness::WholeOrMarked;
    }
}

/// An outage only delays traces, if senders outlast it with a last try to spare.
fn wholeness_after(outage: &[Episode], patience: Duration) -> Wholeness {
    let is_harmless =
        |it: &Episode| it.lasts.is_some_and(|lasts| lasts + 2 * TRY_TIMEOUT < patience);
    if outage.iter().all(is_harmless) { Wholeness::Whole } else { Wholeness::WholeOrMarked }
}

/// Whoever stands in for a lost node, and the node itself once it is back, may read all again.
fn after_a_takeover() -> Limits {
    let healthy = Limits::of_healthy_deployment();
    Limits {
        blames_no_node: false,
        segment_passes_max: healthy.segment_passes_max.map(|passes| 2.0 * passes),
        plan_reads_max: healthy.plan_reads_max.map(|reads| 2 * reads),
        ..healthy
    }
}

fn settings_and_load(rng: &mut Rng, kind: Kind, weather: Weather) -> (Bounds, Duration, Load) {
    if kind == Kind::Defaults {
        // A sender's request then has about 125 to 250 spans.
        let (seconds, failing_percent) = (rng.u64(320..400), pick(rng, &[1, 5, 20]));
        let during = START_MILLIS..START_MILLIS + 1_000 * seconds;
        let load = Load { during, traces: 30 * seconds, failing_percent, export_interval: 5_000 };
        return (DEFAULT_BOUNDS, DEFAULT_HOLD, load);
    }
    let (hold, lookback) = pick(rng, &[(25_000, 40_000), (25_000, 40_000), (20_000, 20_000)]);
    let bounds = Bounds { lookback: Some(Distance::millis(lookback)), ..DEFAULT_BOUNDS };
    let seconds = if weather == Weather::ReceiverFlaps { 180 } else { pick(rng, &[30, 100]) };
    let load = Load {
        during: START_MILLIS..START_MILLIS + 1_000 * seconds,
        traces: pick(rng, &[10, seconds, 3 * seconds]),
        failing_percent: pick(rng, &[20, 100]),
        export_interval: pick(rng, &[200, 1_000, 5_000]),
    };
    (bounds, millis(hold), load)
}

fn layout(rng: &mut Rng, kind: Kind, weather: Weather) -> Layout {
    let has_spares =
        matches!(weather, Weather::ReceiverLost | Weather::ReceiversDrain | Weather::ReceiverFlaps);
    let (receivers, others) =
        (1 + usize::from(has_spares), 1 + usize::from(weather == Weather::OneFault));
    let mut layout = Layout::with_receivers(
        rng.usize(receivers..=4),
        rng.usize(others..=4),
        rng.usize(others..=3),
    );
    layout.store_latency = millis(pick(rng, &[0, 0, 20, 50, 100]));
    if layout.store_latency.is_zero() && rng.bool() {
        layout
            .receivers
            .iter_mut()
            .for_each(|it| it.write_interval = Some(ReceiverFlags::FOLDER_WRITE_INTERVAL));
    }
    if kind == Kind::Receivers && weather == Weather::Storm {
        layout.receivers.iter_mut().for_each(|it| it.slot = pick(rng, &[it.slot, 0]));
        layout.pace.shard_bytes = pick(rng, &[1, layout.pace.shard_bytes]);
        layout.assemblers.iter_mut().step_by(2).for_each(|it| it.table_bytes = 20_000);
        for limits in &mut layout.collectors {
            limits.reading.cached_bytes = pick(rng, &[2_048, limits.reading.cached_bytes]);
        }
        if chance(rng, 25) {
            layout.retention = layouts::short_retention(rng);
        }
    }
    layout
}

/// A time within the traffic, and not in its last quarter.
fn time_within(rng: &mut Rng, during: &Range<u64>) -> Duration {
    millis(rng.u64(during.start..during.end - (during.end - during.start) / 4))
}

/// From a moment to longer than any lookback, and than any sender's patience.
fn length(rng: &mut Rng) -> Duration {
    let longest = pick(rng, &[500, 3_000, 12_000, 30_000, 30_000, 110_000, 110_000, 410_000]);
    millis(rng.u64(longest / 3..=longest))
}

/// One fault of one collector or assembler.
fn of_other_node(rng: &mut Rng, layout: &Layout, during: Range<u64>) -> Episode {
    let others = Layout { receivers: Vec::new(), ..layout.clone() };
    let mut episode = faults::single(rng, &others, Duration::ZERO);
    if let Fault::CopyLags(host, _) | Fault::CopyMissing(host, _) = episode.fault {
        episode.fault = pick(rng, &[Fault::StoreCut, Fault::StoreRepliesLost])(vec![host]);
    }
    Episode { at: time_within(rng, &during), ..episode }
}

pub fn receiver_fault(rng: &mut Rng, host: Host) -> Fault {
    match rng.u8(..10) {
        0 => Fault::Crash(host),
        1 | 2 => Fault::Vanish(host),
        3 | 4 => Fault::Pause(host),
        5 => Fault::StoreCut(vec![host]),
        6 => Fault::StoreRepliesLost(vec![host]),
        7 => Fault::StoreAway(vec![host]),
        8 => Fault::StoreFull(vec![host]),
        _ => Fault::RepliesLost(host),
    }
}

fn of_one_receiver(rng: &mut Rng, layout: &Layout, during: Range<u64>) -> Episode {
    let host = pick(rng, &layout.receiver_hosts());
    let lasts = chance(rng, 75).then(|| length(rng));
    Episode { fault: receiver_fault(rng, host), at: time_within(rng, &during), lasts }
}

/// A rolling restart, whose last receiver may stay away.
fn drains(rng: &mut Rng, layout: &Layout, during: Range<u64>) -> Vec<Episode> {
    let (mut at, count) = (time_within(rng, &during), rng.usize(1..=layout.receivers.len()));
    let drain = |receiver| {
        let (start, away) = (at, millis(rng.u64(100..8_000)));
        at += away + millis(8_000);
        let lasts = (receiver + 1 < count || rng.bool()).then_some(away);
        Episode { fault: Fault::Shutdown(Host::Receiver(receiver)), at: start, lasts }
    };
    (0..count).map(drain).collect()
}

fn flapping(rng: &mut Rng, layout: &Layout, during: Range<u64>) -> Vec<Episode> {
    let host = pick(rng, &layout.receiver_hosts());
    let (fault, period) = (receiver_fault(rng, host), pick(rng, &[2_000, 5_000, 15_000, 30_000]));
    let lasts = Some(millis(rng.u64(period / 4..period * 3 / 4)));
    let starts = during.step_by(period as usize).skip(1);
    starts.map(|start| Episode { fault: fault.clone(), at: millis(start), lasts }).collect()
}

/// A time in which no request can enter the log.
fn outage(rng: &mut Rng, layout: &Layout, during: Range<u64>) -> Vec<Episode> {
    let (at, lasts) = (time_within(rng, &during), length(rng));
    let (receivers, all) = (layout.receiver_hosts(), layout.hosts());
    let of_each =
        |hosts: &[Host], fault: fn(Host) -> Fault| hosts.iter().map(|&it| fault(it)).collect();
    let mut episodes = Vec::new();
    let faults: Vec<Fault> = match rng.u8(..8) {
        0 | 1 => {
            let hosts = pick(rng, &[receivers, all]);
            of_each(
                &hosts,
                pick(rng, &[Fault::Crash, Fault::Vanish, Fault::Pause, Fault::Shutdown]),
            )
        }
        2 | 3 => receivers.iter().map(|&host| receiver_fault(rng, host)).collect(),
        4 | 5 => {
            let faults =
                [Fault::StoreAway, Fault::StoreFull, Fault::StoreCut, Fault::StoreRepliesLost];
            vec![pick(rng, &faults)(all)]
        }
        _ => {
            let lasts = Some(lasts + millis(pick(rng, &[0, 2_000])));
            episodes.push(Episode { fault: Fault::Pause(Host::Senders), at, lasts });
            of_each(&all, Fault::Pause)
        }
    };
    episodes.extend(faults.into_iter().map(|fault| Episode { fault, at, lasts: Some(lasts) }));
    episodes
}

/// Any faults of any nodes.
fn storm(rng: &mut Rng, layout: &Layout, during: Range<u64>) -> Vec<Episode> {
    let mut episodes = faults::storm(rng, layout, millis(during.end));
    faults::rule_out_lagging_copies(&mut episodes);
    for _ in 0..pick(rng, &[1, 3, 8]) {
        let (host, all) = (pick(rng, &layout.receiver_hosts()), layout.hosts());
        let fault = match rng.u8(..8) {
            0 => Fault::Shutdown(host),
            1 => Fault::LogErratic(all, pick(rng, &[5, 20])),
            2 => Fault::StoreCut(vec![pick(rng, &all)]),
            _ => receiver_fault(rng, host),
        };
        let lasts = Some(length(rng).min(millis(90_000)));
        episodes.push(Episode { fault, at: time_within(rng, &during), lasts });
    }
    if chance(rng, 25) {
        episodes.extend(outage(rng, layout, during));
    }
    episodes
}

/// The log's own protocol at its limits. Receivers share two slots, are idle for longer than segments
/// are kept, and are replaced, as is the leader. Collectors have next to no cache, so they pull spans from
/// the log itself. Senders never give up.
fn full_log(rng: &mut Rng, has_clocks: bool) -> Scenario {
    const SENDERS: usize = 4;
    let (reach, lookback) = (Distance::millis(1_000), Some(Distance::millis(20_000)));
    let mut layout = Layout::with_receivers(SENDERS, 2, rng.usize(1..=2));
    // The smallest segment counts as 4 KiB.
    let log_bytes_max = pick(rng, &[8, 16, 40]) * 4096;
    for flags in &mut layout.receivers {
        (flags.slot, flags.log_bytes_max) = (rng.u32(..2), log_bytes_max);
    }
    let mut limits = CollectorLimits::within(MEMORY_BYTES_MIN);
    limits.reading.cached_bytes = 2_048;
    layout.collectors.fill(limits);
    layout.assemblers.fill(AssemblerLimits::within(MEMORY_BYTES_MIN));
    layout.pace = Pace::within(MEMORY_BYTES_MIN);
    layout.store_latency = millis(rng.u64(..30));

    let (mut traces, mut episodes, mut end) = (Vec::new(), Vec::new(), Duration::ZERO);
    let restart = |host, at| Episode { fault: Fault::Crash(host), at, lasts: Some(millis(1)) };
    for sender in 0..SENDERS {
        let mut at = Duration::ZERO;
        for _ in 0..60 {
            match rng.u8(..30) {
                0 => episodes.push(restart(Host::Receiver(sender), at)),
                1 | 2 => at += millis(60_000),
                _ => {}
            }
            at += millis(rng.u64(1..750));
            traces.push(exports::trace_in_one_request(sender, at));
        }
        end = end.max(at);
    }
    let restarts = std::iter::successors(Some(0), |at| Some(at + rng.u64(20_000..120_000)));
    let restarts = restarts.skip(1).map(millis).take_while(|&at| at < end);
    episodes.extend(restarts.map(|at| restart(Host::Assembler(0), at)));
    let hosts = layout.hosts();
    for (hosts, one_in) in [(&hosts[..2], 100), (&hosts[2..], 20)] {
        let (fault, lasts) =
            (Fault::LogErratic(hosts.to_vec(), one_in), Some(end + millis(120_000)));
        episodes.push(Episode { fault, at: Duration::ZERO, lasts });
    }
    if has_clocks {
        clocks::set(rng, &mut traces, 0, 0);
    }
    let senders = exports::senders(rng, SENDERS, SENDERS, Duration::from_secs(3_600));
    let world = exports::world(Bounds { reach, lookback }, Duration::ZERO, senders, traces);
    let limits = Limits { wholeness: Wholeness::Whole, ..Limits::default() };
    Scenario { episodes, limits, ..Scenario::new(rng.u64(..), world, layout) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Otherwise its seeds could pass for being too easy.
    #[test]
    fn the_default_settings_come_with_large_requests_long_runs_and_slow_buckets() {
        let scenarios = Vec::from_iter(Kind::Defaults.sample(200).map(crate::draw));
        for Scenario { world, .. } in &scenarios {
            let requests = Vec::from_iter(world.streams.iter().flat_map(|sender| &sender.lines));
            assert!(requests.iter().any(|spans| spans.len() >= 100));
            assert_eq!(world.bounds.lookback.and_then(|it| it.millis), Some(300_000));
            assert!(world.streams.iter().all(|it| it.growth.last().unwrap().0.as_secs() > 300));
        }
        let is_slow = |it: &&Scenario| it.layout.store_latency == Duration::from_millis(100);
        assert!(scenarios.iter().filter(is_slow).any(|it| it.limits.wait_max.is_some()));
    }
}
