//! Holds `etg` against its promises, knowing only its documents. It shares no code with it.
//!
//! A `scenario` names traffic and faults. The `plan` places the watched spans, a `writer` puts them
//! into each stream among healthy ones, and `faults` strike the `cluster` meanwhile. What clients
//! get is kept by `record` and `readers`, and the `judge` compares it with the plan. `run` ties
//! these together. PROMISES.md lists what is promised, and FINDINGS.md what was found.

mod cluster;
mod faults;
mod judge;
mod otlp;
mod plan;
mod proxy;
mod readers;
mod record;
mod run;
mod scenario;
mod tools;
mod writer;

use anyhow::{Context, Result, ensure};
use scenario::Scenario;
use std::{
    fs,
    path::{Path, PathBuf},
};

/// Runs etg under faults, and checks everything that comes out
#[derive(clap::Args)]
pub struct Args {
    /// A folder for streams and stores. A failed scenario's stay in it
    #[arg(long)]
    scratch: PathBuf,
    /// A folder with Kafka's jars
    #[arg(long)]
    kafka_libs: Option<PathBuf>,
    /// The S3 server
    #[arg(long)]
    versitygw: Option<PathBuf>,
    /// Fixes the traffic and the order of faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Spans a second in the sale's scenarios
    #[arg(long, default_value_t = 2_000_000)]
    sale_rate: u64,
    /// The scenarios to run [default: all]
    names: Vec<String>,
}

pub fn run(args: &Args, program: &Path) -> Result<()> {
    let mut scenarios = scenario::all(args.sale_rate);
    for name in &args.names {
        ensure!(
            scenarios.iter().any(|scenario| scenario.name == name),
            "no scenario is named {name}"
        );
    }
    scenarios.retain(|scenario| {
        args.names.is_empty() || args.names.iter().any(|name| name == scenario.name)
    });
    let mut failed = 0;
    for scenario in &scenarios {
        let dir = std::path::absolute(&args.scratch)?.join(format!(
            "{}-{}-{}",
            scenario.name,
            args.seed,
            std::process::id()
        ));
        fs::create_dir_all(&dir)?;
        let breaches = check(args, program, scenario, dir.clone())
            .unwrap_or_else(|error| vec![format!("could not run: {error:#}")]);
        breaches.iter().take(5).for_each(|breach| println!("  {breach}"));
        if breaches.is_empty() {
            println!("  HELD {} (seed {})", scenario.name, args.seed);
            fs::remove_dir_all(dir)?;
        } else {
            println!(
                "  FAILED {} with {} breaches: see {}",
                scenario.name,
                breaches.len(),
                dir.display()
            );
            failed += 1;
        }
    }
    ensure!(failed == 0, "{failed} of {} scenarios failed", scenarios.len());
    Ok(())
}

fn check(args: &Args, program: &Path, scenario: &Scenario, dir: PathBuf) -> Result<Vec<String>> {
    let kafka = (scenario.kafka || scenario.readers)
        .then(|| tools::Kafka::start(args.kafka_libs.as_ref().context("give --kafka-libs")?, &dir))
        .transpose()?;
    let s3 = scenario
        .bucket
        .then(|| tools::start_s3(args.versitygw.as_ref().context("give --versitygw")?, &dir))
        .transpose()?;
    let site = cluster::Site {
        etg: program.into(),
        streams: match &kafka {
            Some(kafka) if scenario.kafka => format!("kafka://{}/{}", kafka.addr, scenario.name),
            _ => format!("{}/streams", dir.display()),
        },
        store: if scenario.bucket {
            format!("s3://traces/check-{}", std::process::id())
        } else {
            format!("{}/store", dir.display())
        },
        bucket_link: s3.as_ref().map(|(_, addr)| proxy::Proxy::to(addr)).transpose()?,
        dir,
    };
    run::Run { scenario, site: &site, kafka: kafka.as_ref(), seed: args.seed }.check()
}
