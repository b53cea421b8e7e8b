//! `etg-lab promises`: checks `etg` against its promises, under random faults.
//!
//! This checker was written from the documents alone, and its value lies in being a second opinion.
//! It shares the harness and the judge with the other subcommands, but must never use `etg-traffic`
//! or `etg-reference`: its traffic and its idea of the right answer are its own.
//!
//! A `scenario` names traffic and faults, and a `site` holds its streams and its store. The `plan`
//! decides where each watched span goes. A `writer` for each stream puts those spans among healthy
//! ones, while `faults` strike the cluster. `record` and `readers` keep what clients get, and the
//! `oracle` tells the judge what is promised for each trace. `run` ties these together.
//!
//! PROMISES.md in this folder lists what is promised, and FINDINGS.md what was found.

mod faults;
mod oracle;
mod otlp;
mod plan;
mod readers;
mod record;
mod run;
mod scenario;
mod site;
mod writer;

use anyhow::{Result, ensure};
use scenario::Scenario;
use std::{
    fs,
    path::{Path, PathBuf},
};

/// Run etg under random faults, and check its promises with a second, independent checker
#[derive(clap::Args)]
pub struct Args {
    /// A folder for streams and stores. Those of a failed scenario stay in it
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    scratch: PathBuf,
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
        let breaches = check(program, scenario, args.seed, dir.clone())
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

fn check(program: &Path, scenario: &Scenario, seed: u64, dir: PathBuf) -> Result<Vec<String>> {
    let site = site::Site::prepare(program, scenario, dir)?;
    run::Run { scenario, site: &site, seed }.check()
}
