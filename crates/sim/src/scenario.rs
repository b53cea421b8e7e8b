//! All that decides a run, and how it is drawn from a seed.

use std::time::Duration;

use etg_cluster::{AssemblerLimits, CollectorLimits, Pace, Retention};
use fastrand::Rng;

use crate::world::Shape;
use crate::{Episode, Host, Trap, World, chance, millis, pick};

/// All that decides a run.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Decides the latencies, and which messages a fault hits.
    pub seed: u64,
    /// The streams.
    pub world: World,
    /// The nodes.
    pub layout: Layout,
    /// The faults that come by the clock.
    pub episodes: Vec<Episode>,
    /// A fault that comes at an exact moment.
    pub trap: Option<Trap>,
    /// The longest that a trace may wait, where that is promised.
    pub wait_max: Option<Duration>,
}

/// How bad a scenario is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weather {
    /// Steady streams, nodes that can keep up with them, and no fault.
    Calm,
    /// The same, with a spare node of each role and one fault of one node.
    OneFault,
    /// Erratic streams, absurdly small limits, and any faults.
    Storm,
}

/// The nodes and their limits.
#[derive(Clone, Debug)]
pub struct Layout {
    /// How many streams there are.
    pub streams: usize,
    /// One for each collector.
    pub collectors: Vec<CollectorLimits>,
    /// One for each assembler. They differ, so that two writers of a part make different pages.
    pub assemblers: Vec<AssemblerLimits>,
    /// That of every planner.
    pub pace: Pace,
    /// That of every planner.
    pub retention: Retention,
}

impl Weather {
    /// The weather that a seed stands for.
    pub fn of(seed: u64) -> Self {
        match seed % 10 {
            0 => Self::Calm,
            1 | 2 => Self::OneFault,
            _ => Self::Storm,
        }
    }
}

impl Scenario {
    /// The scenario that a seed stands for.
    pub fn draw(seed: u64) -> Self {
        if seed >= crate::RETAINED_SEEDS {
            return crate::retention::draw(Weather::of(seed), seed);
        }
        let draw = if seed < crate::TIMED_SEEDS { Self::draw_in } else { crate::timed::draw };
        draw(Weather::of(seed), seed)
    }

    /// A scenario with the given weather.
    pub fn draw_in(weather: Weather, seed: u64) -> Self {
        let rng = &mut Rng::with_seed(seed);
        let streams = rng.usize(1..=4);
        let (layout, shape) = match weather {
            Weather::Storm => cramped(rng, streams),
            _ => roomy(rng, streams),
        };
        let world = World::draw(rng, shape);
        let during = world.ends_at();
        let (episodes, wait_max) = match weather {
            Weather::Calm => (Vec::new(), Some(millis(1_000))),
            Weather::OneFault => {
                (vec![Episode::draw_single(rng, &layout, during)], Some(millis(3_000)))
            }
            Weather::Storm => (Episode::draw_storm(rng, &layout, during + millis(500)), None),
        };
        Self { seed: rng.u64(..), world, layout, episodes, trap: None, wait_max }
    }
}

/// The sale in small: the reach passes in under 0.2 s, and a block fills in about as long.
pub(crate) fn roomy(rng: &mut Rng, streams: usize) -> (Layout, Shape) {
    let collector = CollectorLimits::within(512_000_000);
    let (streams, collectors) = if chance(rng, 2) { (16, 64) } else { (streams, rng.usize(2..=8)) };
    let layout = Layout {
        streams,
        retention: Retention::default(),
        collectors: vec![collector; collectors],
        assemblers: vec![AssemblerLimits::within(512_000_000); rng.usize(2..=4)],
        pace: Pace { block_bytes: 512, shard_errors: pick(rng, &[8, 1_000]), ..Pace::default() },
    };
    let shape = Shape {
        streams,
        reach: rng.u64(1..=5),
        lines: 300,
        lines_per_second: 30,
        is_erratic: false,
        has_overlong_line: false,
    };
    (layout, shape)
}

pub(crate) fn cramped(rng: &mut Rng, streams: usize) -> (Layout, Shape) {
    let has_overlong_line = chance(rng, 1);
    let collectors = (0..rng.usize(1..=6)).map(|_| {
        // Drawn and not used, so that the seeds in the tests and the journal keep their scenarios.
        rng.usize(..6);
        CollectorLimits {
            index_bytes: pick(rng, &[0, 2_000, 1 << 20, 1 << 20]),
            reply_bytes: pick(rng, &[1, 100, 1 << 20]),
        }
    });
    let collectors = collectors.collect();
    let assemblers = (0..rng.usize(1..=4)).map(|_| AssemblerLimits {
        parts: rng.usize(1..=2),
        calls: pick(rng, &[1, 3, 16]),
        sort_bytes: pick(rng, &[300, 1 << 20, 1 << 20, 1 << 20]),
        page_bytes: pick(rng, &[1, 200, 500, 1 << 20]),
    });
    let assemblers = assemblers.collect();
    let pace = Pace {
        round_interval: millis(pick(rng, &[50, 200])),
        short_window_interval: millis(pick(rng, &[0, 1_000])),
        window_lines_max: pick(rng, &[1, 30, 4 << 20]),
        unfinished_max: rng.usize(1..=4),
        block_bytes: match has_overlong_line {
            true => etg_source::BLOCK_BYTES_MAX,
            false => pick(rng, &[16, 150, 600, 1 << 16]),
        },
        shard_errors: pick(rng, &[1, 4, 1_000]),
        listed_max: pick(rng, &[1, 3, 16]),
        turn_bytes: pick(rng, &[1, 300, 1 << 25]),
        shard_bytes: pick(rng, &[500, 1 << 25]),
    };
    let shape = Shape {
        streams,
        reach: pick(rng, &[0, 1, 2, 3, 5, 8, 20]),
        lines: rng.usize(1..80),
        lines_per_second: pick(rng, &[8, 30]),
        is_erratic: true,
        has_overlong_line,
    };
    (Layout { streams, collectors, assemblers, pace, retention: Retention::default() }, shape)
}

impl Layout {
    pub(crate) fn retains(&self) -> bool {
        self.retention.age.is_some() || self.retention.bytes.is_some()
    }

    /// The collectors, then the assemblers.
    pub fn hosts(&self) -> Vec<Host> {
        let collectors = (0..self.collectors.len()).map(Host::Collector);
        collectors.chain((0..self.assemblers.len()).map(Host::Assembler)).collect()
    }

    pub(crate) fn any_collector(&self, rng: &mut Rng) -> Host {
        Host::Collector(rng.usize(..self.collectors.len()))
    }

    pub(crate) fn any_assembler(&self, rng: &mut Rng) -> Host {
        Host::Assembler(rng.usize(..self.assemblers.len()))
    }

    /// The first assembler more often than others, as it plans.
    pub(crate) fn any_host(&self, rng: &mut Rng) -> Host {
        let hosts = [self.any_collector(rng), self.any_assembler(rng), Host::Assembler(0)];
        hosts[pick(rng, &[0, 0, 1, 2])]
    }
}
