//! `etg-lab`: benchmarks, fault runs and checkers for `etg`.
//!
//! The laboratory treats `etg` as a black box. It links none of the engine, and knows only the
//! command line, `nodes.json` and the output formats. It can therefore measure any build of the
//! program, including an older one: see `--etg`.
//!
//! Each subcommand is a module:
//!
//! - `bench` runs a cluster on generated traffic, with or without faults. It checks every answer,
//!   and measures latency, CPU time, memory and network traffic.
//! - `versus` measures `etg` beside the OpenTelemetry Collector's tail sampler.
//! - `fleet` checks and measures a run that is spread over many machines.
//! - `shop`, `replay` and `hold-model` measure how whole the traces of real OpenTelemetry SDKs come
//!   out. They are in the crate `etg-shop`.
//!
//! The modules do not use each other. What they have in common, such as starting processes,
//! following the output and fetching Kafka, is in the crate `etg-harness`. Output is compared with what
//! was sent by `etg-judge`, or by `etg-reference` where one machine can read all streams again.

mod bench;
mod fleet;
mod silent_peers;
mod versus;

use std::io::Write;
use std::path::{self, PathBuf};

use anyhow::{Result, ensure};
use etg_harness::interrupt;

/// Benchmarks, fault runs and checkers that see etg only from the outside
#[derive(clap::Parser)]
#[command(version)]
pub struct Cli {
    /// The build of etg to run [default: the `etg` beside this program]
    #[arg(long, global = true, value_name = "PATH")]
    etg: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Bench(Box<bench::Args>),
    Versus(versus::Args),
    #[command(subcommand)]
    Fleet(fleet::Command),
    Shop(etg_shop::run::Args),
    /// Inject faults into a shop on real SDKs, and judge what etg says about each
    Diagnosis(etg_shop::diagnosis::Args),
    Replay(etg_shop::replay::Args),
    HoldModel(etg_shop::model::Args),
}

impl Cli {
    /// Runs the subcommand. `bench` and the shop's commands write their figures to `figures`, so that
    /// a test can read them; the other subcommands print to the standard output.
    pub fn run(self, figures: &mut dyn Write) -> Result<()> {
        match self.command {
            Command::Bench(args) => bench::run(&args, &find_etg(self.etg)?, figures),
            Command::Versus(args) => versus::run(&args, &find_etg(self.etg)?),
            Command::Fleet(command) => fleet::run(command),
            Command::Shop(args) => {
                interrupt::guard(|| etg_shop::run::run(&args, &find_etg(self.etg)?, figures))
            }
            Command::Replay(args) => {
                interrupt::guard(|| etg_shop::replay::run(&args, &find_etg(self.etg)?, figures))
            }
            Command::Diagnosis(args) => {
                interrupt::guard(|| etg_shop::diagnosis::run(&args, &find_etg(self.etg)?))
            }
            Command::HoldModel(args) => etg_shop::model::run(&args, figures),
        }
    }
}

fn find_etg(given: Option<PathBuf>) -> Result<PathBuf> {
    let program = match given {
        Some(program) => path::absolute(program)?,
        None => std::env::current_exe()?.with_file_name("etg"),
    };
    ensure!(
        program.is_file(),
        "there is no program at {}: build it with `cargo build --release`, or give --etg",
        program.display()
    );
    Ok(program)
}
