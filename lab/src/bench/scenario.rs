//! The table of scenarios.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use etg_traffic::{Burst, Encoding, Ids, Settings};

use crate::bench::faults::Fault;
use crate::bench::trial::Running;

/// The memory budget of a node that is given none.
pub const BUDGET_BYTES_DEFAULT: u64 = 512_000_000;

/// A named way to load a cluster.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub name: &'static str,
    pub about: &'static str,
    /// How it differs from the sale.
    pub adjust: fn(&mut Setup),
}

/// Scenarios beyond the first three are shorter, as their streams and output are larger.
pub const SCENARIOS: &[Scenario] = &[
    Scenario {
        name: "backlog",
        about: "50M spans that are all there at the start",
        adjust: |setup| (setup.load, setup.seconds) = (Load::Backlog, 25),
    },
    Scenario {
        name: "sale",
        about: "Live: 2M spans/s on 16 streams for 60 s, 1 trace in 200 failing",
        adjust: |setup| setup.limit_waits(500, 1500),
    },
    Scenario {
        name: "slow-bucket",
        about: "The sale on a local S3 server, with 100 ms added to each request",
        adjust: |setup| {
            setup.bucket = Some(crate::bench::bucket::Choice::Local(Duration::from_millis(100)));
            setup.limit_waits(1500, 10_000);
        },
    },
    Scenario {
        name: "burst",
        about: "The sale with 1 trace in 5 failing",
        adjust: |setup| {
            burst(setup);
            setup.limit_waits(1000, 2000);
        },
    },
    Scenario {
        name: "short-traces",
        about: "The burst with traces of 3 spans, for 30 s",
        adjust: |setup| {
            burst(setup);
            (setup.traffic.trace_spans, setup.seconds) = (Some(3), 30);
            setup.limit_waits(3000, 3000);
        },
    },
    Scenario {
        name: "all-failing",
        about: "The sale with every trace failing, for 30 s",
        adjust: |setup| {
            (setup.traffic.failing, setup.seconds) = (1.0, 30);
            setup.limit_waits(3000, 3000);
        },
    },
    Scenario {
        name: "idle",
        about: "No traffic for 30 s",
        adjust: |setup| (setup.load, setup.seconds) = (Load::Idle, 30),
    },
    Scenario {
        name: "long-lines",
        about: "The sale with lines ten times as long in one stream, for 30 s",
        adjust: |setup| (setup.traffic.long_lines_in, setup.seconds) = (Some(0), 30),
    },
    Scenario {
        name: "giant-traces",
        about: "The sale with five failing traces of 50,000 spans, for 30 s",
        adjust: |setup| (setup.traffic.giant_traces, setup.seconds) = (5, 30),
    },
    Scenario {
        name: "one-failing-stream",
        about: "The sale with every error span in one stream, for 30 s",
        adjust: |setup| (setup.traffic.errors_in, setup.seconds) = (Some(0), 30),
    },
    Scenario {
        name: "sequential-ids",
        about: "The sale with trace IDs from counters, for 30 s",
        adjust: |setup| (setup.traffic.ids, setup.seconds) = (Ids::Sequential, 30),
    },
    Scenario {
        name: "similar-ids",
        about: "The sale with IDs of 32 digits that differ in a few, for 30 s",
        adjust: |setup| {
            (setup.traffic.ids, setup.traffic.long_ids, setup.seconds) = (Ids::Similar, true, 30);
        },
    },
    Scenario {
        name: "by-time",
        about: "The sale with a reach of 5 s and the default horizon, for 30 s",
        adjust: by_time,
    },
    Scenario {
        name: "late-spans",
        about: "The same, while the producers of one stream fall 10 s behind",
        adjust: |setup| {
            by_time(setup);
            (setup.script, setup.has_late_spans) = (delay_stream, true);
        },
    },
    Scenario {
        name: "otlp",
        about: "The sale as files of OTLP protobuf, 500 spans a record, for 20 s",
        adjust: |setup| (setup.traffic.format, setup.seconds) = (Encoding::OtlpProto, 20),
    },
    Scenario {
        name: "otlp-json",
        about: "The same in OTLP JSON, for 5 s",
        adjust: |setup| (setup.traffic.format, setup.seconds) = (Encoding::OtlpJson, 5),
    },
    Scenario {
        name: "kafka",
        about: "The sale from Kafka, a line a record, for 30 s. These need Java, and Maven once",
        adjust: |setup| (setup.is_on_kafka, setup.seconds) = (true, 30),
    },
    Scenario {
        name: "kafka-otlp",
        about: "The sale from Kafka as OTLP protobuf, for 30 s",
        adjust: |setup| {
            (setup.is_on_kafka, setup.seconds) = (true, 30);
            setup.traffic.format = Encoding::OtlpProto;
        },
    },
    Scenario {
        name: "kafka-long-reach",
        about: "One partition of that with its four collectors, and a reach of 5 minutes, for 330 s",
        adjust: |setup| {
            (setup.is_on_kafka, setup.seconds, setup.collectors) = (true, 330, 4);
            (setup.traffic.streams, setup.traffic.rate) = (1, 125_000);
            setup.traffic.format = Encoding::OtlpProto;
            setup.up_args.extend(["--reach-time", "5m"].map(Into::into));
            setup.wait_limit += Duration::from_secs(300);
        },
    },
];

fn by_time(setup: &mut Setup) {
    (setup.reach_time, setup.seconds) = (Some(Duration::from_secs(5)), 30);
    setup.wait_limit = Duration::from_secs(2);
}

fn delay_stream(running: &mut Running) -> Result<()> {
    running.pass(Duration::from_secs(2))?;
    running.feed.iter().for_each(|feed| feed.stall(0, Duration::from_secs(10)));
    Ok(())
}

fn burst(setup: &mut Setup) {
    setup.traffic.burst = Some(Burst { start: Duration::ZERO, length: Duration::MAX, share: 0.2 });
}

/// How the spans arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Load {
    /// All before the cluster starts.
    Backlog,
    /// At the rate of the traffic, from when all nodes listen.
    Live,
    /// Never: the streams stay empty, and then end.
    Idle,
}

/// All that decides a trial.
#[derive(Clone, Debug)]
pub struct Setup {
    pub name: &'static str,
    pub load: Load,
    /// The streams are a topic in a broker of the trial's own, with the default reach in time.
    pub is_on_kafka: bool,
    /// The length of the traffic at its rate, or of the silence.
    pub seconds: u64,
    pub traffic: Settings,
    /// Acts while the cluster runs. When it returns, the trial waits for the end by itself.
    pub script: fn(&mut Running) -> Result<()>,
    pub fault: Fault,
    /// In place of the reach in lines. The traffic keeps it only if its own reach passes sooner.
    pub reach_time: Option<Duration>,
    /// Whether the script makes producers break the reach.
    pub has_late_spans: bool,
    pub wait_limit: Duration,
    /// A tighter limit, for all but 1 trace in 100.
    pub wait_p99_limit: Option<Duration>,
    pub program: PathBuf,
    pub collectors: u32,
    pub memory_bytes: u64,
    /// Further arguments of `etg up`.
    pub up_args: Vec<String>,
    pub scratch_parent: Option<PathBuf>,
    pub show_log: bool,
    /// In place of a folder.
    pub bucket: Option<crate::bench::bucket::Choice>,
    /// Whether other programs have to reach the nodes, whose bytes then cannot be counted.
    pub shares_network: bool,
}

impl Setup {
    /// The sale. The number of spans is left for the caller to set, once the seconds are settled.
    pub fn sale(name: &'static str, program: PathBuf, seed: u64) -> Self {
        Self {
            name,
            load: Load::Live,
            is_on_kafka: false,
            seconds: 60,
            traffic: Settings { seed, ..Settings::default() },
            script: |_| Ok(()),
            fault: Fault::default(),
            reach_time: None,
            has_late_spans: false,
            wait_limit: Duration::from_secs(10),
            wait_p99_limit: None,
            program,
            collectors: 64,
            memory_bytes: BUDGET_BYTES_DEFAULT,
            up_args: Vec::new(),
            scratch_parent: None,
            show_log: false,
            bucket: None,
            shares_network: false,
        }
    }

    fn limit_waits(&mut self, p99_ms: u64, max_ms: u64) {
        self.wait_p99_limit = Some(Duration::from_millis(p99_ms));
        self.wait_limit = Duration::from_millis(max_ms);
    }

    /// The argument that gives a store its reach.
    pub fn reach_argument(&self) -> String {
        match self.reach_time {
            Some(time) => format!("--reach-time={}ms", time.as_millis()),
            None => format!("--reach={}", self.traffic.reach_in_positions()),
        }
    }

    /// Adds a reach in time to the limit of the wait. What comes on top is 2 s, or up to 5 s where
    /// the scenario allows for more, so that the default reach keeps the promise of 10 s.
    pub fn allow_for_reach_time(&mut self) {
        let Some(reach) = self.reach_time else { return };
        let on_top_seconds = if self.wait_limit <= Duration::from_secs(2) { 2 } else { 5 };
        self.wait_limit = reach + Duration::from_secs(on_top_seconds);
        self.wait_p99_limit = None;
    }

    /// Room for the streams, and for a store that holds the failing traces uncompressed.
    pub fn scratch_bytes(&self) -> u64 {
        let traffic = &self.traffic;
        let failing = traffic.failing.max(traffic.burst.map_or(0.0, |burst| burst.share));
        (traffic.bytes_estimate() as f64 * (1.05 + failing)) as u64
    }

    /// The values given to `flag` among the further arguments of `etg up`.
    pub fn up_values(&self, flag: &str) -> Vec<String> {
        let values = self.up_args.iter().enumerate().filter_map(|(index, argument)| match argument
            .strip_prefix(
            flag,
        )? {
            "" => self.up_args.get(index + 1).cloned(),
            rest => rest.strip_prefix('=').map(str::to_owned),
        });
        values.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_found_in_both_spellings_of_a_flag() {
        let mut setup = Setup::sale("sale", PathBuf::new(), 1);
        let arguments = "--error-rule a=1 --error-rules x --assemblers 3 --error-rule=b>=2";
        setup.up_args = arguments.split(' ').map(str::to_owned).collect();
        assert_eq!(setup.up_values("--error-rule"), ["a=1", "b>=2"]);
    }
}
