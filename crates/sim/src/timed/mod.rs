//! Scenarios with a reach in time, a lookback, or both: those of the seeds from [`TIMED_SEEDS`] on.
//!
//! `producers` draws when each span enters which stream, `promise` says what is then owed for each
//! trace, and `checkers` holds the output against that. Nodes and faults are drawn as for any seed.

#[cfg(test)]
mod backlogs;
mod broker;
mod checkers;
mod producers;
mod promise;

use std::time::Duration;

use etg_core::Bounds;
use fastrand::Rng;

pub(crate) use self::broker::WithBroker;
pub(crate) use self::checkers::{check, longest_wait};
use self::promise::FailingTrace;
use crate::{Episode, Fault, Scenario, Weather, millis, scenario};

/// The first seed of this kind. Those below it have a reach in lines and no lookback.
pub const TIMED_SEEDS: u64 = 1_000_000_000;
/// Streams stay silent for this long before they end, as their end would prove every trace whole.
const LAST_SILENCE: Duration = Duration::from_secs(17);

/// What a world holds besides the streams' bytes.
#[derive(Clone, Debug)]
pub struct Timing {
    pub bounds: Bounds,
    pub weather: Weather,
    /// When each stream comes to exist.
    added_at: Vec<Duration>,
    outage: Option<Outage>,
    traces: Vec<FailingTrace>,
}

/// A time in which nothing enters one stream. Its producers retry afterwards.
#[derive(Clone, Debug)]
struct Outage {
    stream: usize,
    during: std::ops::Range<Duration>,
    /// It can be read meanwhile, up to an open transaction.
    is_held_back: bool,
}

impl Timing {
    pub fn streams_at(&self, now: Duration) -> usize {
        self.added_at.partition_point(|&at| at <= now)
    }

    pub fn adds_streams(&self) -> bool {
        self.streams_at(Duration::ZERO) < self.added_at.len()
    }

    fn outage_of(&self, stream: usize, now: Duration) -> Option<&Outage> {
        self.outage
            .as_ref()
            .filter(|outage| outage.stream == stream && outage.during.contains(&now))
    }

    pub fn is_down(&self, stream: usize, now: Duration) -> bool {
        self.outage_of(stream, now).is_some_and(|outage| !outage.is_held_back)
    }
}

pub(crate) fn draw(weather: Weather, seed: u64) -> Scenario {
    let rng = &mut Rng::with_seed(seed);
    let streams = rng.usize(1..=4);
    let (layout, _) = match weather {
        Weather::Storm => scenario::cramped(rng, streams),
        _ => scenario::roomy(rng, streams),
    };
    let mut world = producers::draw(rng, weather, layout.streams);
    let during = world.ends_at();
    let mut episodes = match weather {
        Weather::Calm => Vec::new(),
        // It strikes in the first half of the time that it is given.
        Weather::OneFault => vec![Episode::draw_single(rng, &layout, 2 * (during + millis(6_000)))],
        Weather::Storm => Episode::draw_storm(rng, &layout, during + millis(5_000)),
    };
    for episode in &mut episodes {
        // A span has entered once it is in every copy, so a copy that lags breaks the reach.
        if let Fault::CopyLags(host, _) = episode.fault {
            episode.fault = Fault::Pause(host);
        }
    }
    let is_topic = world.timing.as_ref().is_some_and(Timing::adds_streams);
    // A topic never ends. Here it must, but only when no fault can hide a new stream any more.
    let faults = episodes.iter().filter(|_| is_topic).map(|e| e.at + e.lasts.unwrap_or_default());
    let ends_at = faults.fold(during, Duration::max) + LAST_SILENCE;
    for stream in &mut world.streams {
        if is_topic || weather != Weather::Storm || rng.bool() {
            stream.ends_at = ends_at;
        }
    }
    Scenario { seed: rng.u64(..), world, layout, episodes, trap: None, wait_max: None }
}
