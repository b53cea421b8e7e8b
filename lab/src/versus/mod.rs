//! `etg-lab versus`: `etg` beside the OpenTelemetry Collector's `tail_sampling` processor.
//!
//! A `workload` of OTLP records is made once. Each `trial` plays it into a fresh Kafka topic, lets
//! one `contender` write the error traces to another, and compares those with the workload. The two
//! take turns, so that a noisy machine treats them alike, and `report` prints the medians.
//!
//! It reads `/proc`, so it needs Linux. journal/against-the-collector.md has the results.

mod contender;
mod report;
mod setup;
mod trial;
mod workload;

use std::path::Path;

use anyhow::{Result, ensure};
use etg_harness::{Kafka, KafkaOptions};

pub use crate::versus::setup::Args;
use crate::versus::setup::{Fault, Kind, Trial};
use crate::versus::workload::Workload;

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
