//! `etg` beside the OpenTelemetry Collector's `tail_sampling`: `cargo run --release -p etg-versus`.
//!
//! A `workload` of OTLP records is made once. Each `trial` plays it into a fresh Kafka topic, lets
//! one `contender` write the error traces to another, and holds those against the workload. The two
//! take turns, so that a noisy machine treats them alike, and `report` prints the medians.
//!
//! It reads `/proc`, so it needs Linux. journal/against-the-collector.md has the results.

mod contender;
mod report;
mod trial;
mod workload;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use etg_harness::{Kafka, KafkaOptions};

use crate::versus::contender::Kind;
use crate::versus::trial::{Fault, Trial};
use crate::versus::workload::Workload;

/// Measure etg beside the OpenTelemetry Collector's tail sampler, from Kafka to Kafka
#[derive(clap::Args)]
pub struct Args {
    /// Spans a second
    #[arg(long, default_value_t = 200_000)]
    rate: u64,
    /// Length of the traffic, which is kept in memory
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// Give every trace this many spans [default: a heavy tail with a mean near 20]
    #[arg(long)]
    trace_spans: Option<u32>,
    /// Partitions of the input topic
    #[arg(long, default_value_t = 16)]
    partitions: usize,
    /// Of the input topic: none, lz4, zstd...
    #[arg(long, default_value = "none")]
    compression: String,
    /// etg's --reach-time, and the Collector's decision_wait
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    reach: Duration,
    /// Runs of each without a fault
    #[arg(long, default_value_t = 3)]
    runs: usize,
    /// Runs of each in which all its processes are killed, and started again at once
    #[arg(long, default_value_t = 3)]
    kill_runs: usize,
    /// Run only this one
    #[arg(long, value_enum)]
    only: Option<Kind>,
    /// etg's collectors
    #[arg(long, default_value_t = 4)]
    collectors: u32,
    /// The Collector's GOGC: more memory buys less CPU
    #[arg(long, default_value = "400")]
    gogc: String,
    /// The Collector's GOMAXPROCS: idle cores spend CPU on garbage collection
    #[arg(long, default_value = "4")]
    gomaxprocs: String,
    /// The Collector's num_shards
    #[arg(long, default_value_t = 2)]
    shards: u32,
    /// The Collector's --feature-gates
    #[arg(long)]
    feature_gates: Option<String>,
    /// Where Kafka and the store keep their files
    #[arg(long, default_value = "/dev/shm")]
    dir: PathBuf,
    /// Further arguments for `etg up`
    #[arg(last = true)]
    up_args: Vec<String>,
}

pub fn run(args: &Args, program: &Path) -> Result<()> {
    let workload = Workload::generate(args)?;
    println!("{workload}");
    let properties = "log.segment.delete.delay.ms=0".into();
    let options = KafkaOptions { scratch: args.dir.clone(), properties, ..KafkaOptions::default() };
    let kafka = Kafka::start_with(&options)?;

    let kinds = [Kind::Etg, Kind::Otelcol].into_iter();
    let kinds: Vec<_> = kinds.filter(|&kind| args.only.is_none_or(|only| only == kind)).collect();
    let faults = [vec![Fault::None; args.runs], vec![Fault::Kill; args.kill_runs]].concat();
    let mut results = Vec::new();
    println!("{}", report::heading());
    for fault in faults {
        for &kind in &kinds {
            let number = results.len();
            let trial = Trial { args, program, kafka: &kafka, kind, fault, number };
            results.push(trial.run(&workload)?);
            println!("{}", report::row(&results[number]));
        }
    }
    println!("\n{}", report::medians(&results));
    let is_right = results.iter().all(|run| run.kind != Kind::Etg || run.answer.is_right());
    ensure!(is_right, "etg gave a wrong answer");
    Ok(())
}
