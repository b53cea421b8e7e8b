//! The flags of `etg-lab versus`, and the settings of one trial.

use std::path::{Path, PathBuf};
use std::time::Duration;

use etg_harness::Kafka;
use serde_json::{Value, json};

/// Measure etg beside the OpenTelemetry Collector's tail sampler, from Kafka to Kafka
#[derive(clap::Args)]
pub struct Args {
    /// Spans a second
    #[arg(long, default_value_t = 200_000)]
    pub rate: u64,
    /// Length of the traffic, which is kept in memory
    #[arg(long, default_value_t = 20)]
    pub seconds: u64,
    /// Share of traces that fail, from 0 to 1. The burst has 0.2
    #[arg(long, default_value_t = 0.005)]
    pub failing: f64,
    /// Tell etg which peers send no spans. By default it learns that, and some traces wait for the hold meanwhile
    #[arg(long)]
    pub silent_peers: bool,
    /// Give every trace this many spans [default: a heavy tail with a mean near 20]
    #[arg(long)]
    pub trace_spans: Option<u32>,
    /// Partitions of the input topic
    #[arg(long, default_value_t = 16)]
    pub partitions: usize,
    /// Of the input topic: none, lz4, zstd...
    #[arg(long, default_value = "none")]
    pub compression: String,
    /// etg's --reach-time, and the Collector's decision_wait
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pub reach: Duration,
    /// Both also keep traces of over 2 s and 1% of all, and make span metrics
    #[arg(long)]
    pub policies: bool,
    /// Runs of each without a fault
    #[arg(long, default_value_t = 3)]
    pub runs: usize,
    /// Runs of each in which all its processes are killed, and started again at once
    #[arg(long, default_value_t = 3)]
    pub kill_runs: usize,
    /// Run only this one
    #[arg(long, value_enum)]
    pub only: Option<Kind>,
    /// etg's collectors
    #[arg(long, default_value_t = 4)]
    pub collectors: u32,
    /// The Collector's GOGC: more memory buys less CPU
    #[arg(long, default_value = "400")]
    pub gogc: String,
    /// The Collector's GOMAXPROCS: idle cores spend CPU on garbage collection
    #[arg(long, default_value = "4")]
    pub gomaxprocs: String,
    /// The Collector's num_shards
    #[arg(long, default_value_t = 2)]
    pub shards: u32,
    /// The Collector's --feature-gates
    #[arg(long)]
    pub feature_gates: Option<String>,
    /// Where Kafka and the store keep their files
    #[arg(long, default_value = "/dev/shm")]
    pub dir: PathBuf,
    /// Further arguments for `etg up`
    #[arg(last = true)]
    pub up_args: Vec<String>,
}

/// What `--policies` keeps.
pub const SLOW_MILLIS: u64 = 2_000;
pub const KEPT_PERCENT: f64 = 1.0;

impl Args {
    /// The list `policies` of a `tail_sampling` processor.
    pub fn policy_list(&self) -> Value {
        let all = [
            json!({"name": "errors", "type": "status_code", "status_code": {"status_codes": ["ERROR"]}}),
            json!({"name": "slow", "type": "latency", "latency": {"threshold_ms": SLOW_MILLIS}}),
            json!({"name": "some", "type": "probabilistic", "probabilistic": {"sampling_percentage": KEPT_PERCENT}}),
        ];
        Value::from(if self.policies { &all[..] } else { &all[..1] })
    }
}

/// Which sampler runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    Etg,
    Otelcol,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    None,
    /// Halfway through the traffic.
    Kill,
}

/// One run of one sampler, between two topics of its own.
pub struct Trial<'a> {
    pub args: &'a Args,
    pub program: &'a Path,
    pub kafka: &'a Kafka,
    pub kind: Kind,
    pub fault: Fault,
    pub number: usize,
}

impl Trial<'_> {
    pub fn input(&self) -> String {
        format!("spans-{}", self.number)
    }

    pub fn output(&self) -> String {
        format!("errors-{}", self.number)
    }
}
