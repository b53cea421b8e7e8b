//! The flags of `etg-lab bench`, and the loop over its scenarios.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::ValueEnum;
use clap::builder::PossibleValue;
use etg_harness::{NotPermitted, interrupt};

use crate::bench::bucket::Choice;
use crate::bench::faults::{FAULTS, SOAK};
use crate::bench::scenario::{SCENARIOS, Scenario};
use crate::bench::setup::{Load, Setup};
use crate::bench::{real, report, trial};

/// Stands for all of [`FAULTS`].
const ALL_FAULTS: Scenario =
    Scenario::new("faults", "All of the following, in a sale of 15 s each", |_| {});

/// Run a real cluster on generated traffic, check every answer, and print the wait and the cost
#[derive(clap::Args, Debug)]
pub struct Args {
    /// The scenarios to run, one after another
    #[arg(required = true, value_enum, value_name = "SCENARIO")]
    scenarios: Vec<Scenario>,
    /// Length of the traffic
    #[arg(long, value_name = "N")]
    seconds: Option<u64>,
    /// Length of a fault, which the traffic is made to outlast [default: 8]
    #[arg(long, value_name = "N")]
    fault_seconds: Option<u64>,
    /// Number of spans, in place of --seconds
    #[arg(long, conflicts_with = "seconds", value_name = "N")]
    spans: Option<u64>,
    /// Spans a second in all streams together [default: 2000000]
    #[arg(long, value_name = "N")]
    rate: Option<u64>,
    /// Number of streams [default: 16]
    #[arg(long, value_name = "N")]
    streams: Option<usize>,
    /// Number of collectors [default: four for each stream]
    #[arg(long, value_name = "N")]
    collectors: Option<u32>,
    /// Memory budget of each collector [default: 512MB]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// The reach, for the traffic and the cluster alike [default: 20000]
    #[arg(long, value_name = "LINES")]
    reach: Option<u64>,
    /// Give the cluster a reach in time instead. A wait then runs from a trace's last span
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    reach_time: Option<Duration>,
    /// Put the streams into a Kafka topic, whatever the scenario says
    #[arg(long)]
    kafka: bool,
    /// Seed of the traffic [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// Where to keep files during a run [default: /dev/shm if it has room, else the temp folder]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Keep the store in this bucket, under a new prefix that is left there [default: a folder]
    #[arg(long, value_name = "s3://BUCKET/PREFIX")]
    store: Option<String>,
    /// Keep it in an S3 server on this machine (built with Go), add this much to each request, and count them
    #[arg(long, conflicts_with = "store", value_name = "DELAY", value_parser = humantime::parse_duration)]
    local_bucket: Option<Duration>,
    /// Print one JSON object a line, for each scenario
    #[arg(long)]
    json: bool,
    /// Let the cluster log to the terminal
    #[arg(long)]
    show_log: bool,
    #[command(flatten)]
    real: real::Flags,
    /// Further arguments for `etg up`, or for `etg init` in the target-* scenarios
    #[arg(last = true, value_name = "UP_ARGS")]
    up_args: Vec<String>,
}

/// Runs the scenarios. Fails on a wrong answer, too long a wait or a node over its budget.
pub fn run(args: &Args, program: &Path, out: &mut dyn Write) -> Result<()> {
    ensure!(
        !args.real.target.machines.is_spread() || args.scenarios.len() == 1,
        "--me takes one scenario"
    );
    let seed = args.seed.unwrap_or_else(|| fastrand::u64(..1_000_000_000));

    let (mut results, mut verdicts) = (Vec::new(), Vec::new());
    let scenarios = args.scenarios.iter().flat_map(|scenario| {
        if scenario.name == ALL_FAULTS.name { FAULTS } else { std::slice::from_ref(scenario) }
    });
    for scenario in scenarios {
        let setup = args.set_up(scenario, program.into(), seed);
        if let Some(demands) = setup.real {
            let flags = real::Flags { collectors: args.collectors, ..args.real.clone() };
            let summary = interrupt::guard(|| real::run(&setup, demands, &flags))
                .with_context(|| format!("{} with seed {seed}", scenario.name))?;
            let Some(summary) = summary else { continue };
            match args.json {
                true => writeln!(out, "{}", serde_json::to_string(&summary)?)?,
                false => writeln!(out, "{summary}")?,
            }
            verdicts.push(summary.failures.is_empty());
            continue;
        }
        ensure!(args.real == real::Flags::default(), "{} takes no flags of real-*", scenario.name);
        let figures = match interrupt::guard(|| trial::run(&setup, scenario.script)) {
            Err(error) if error.is::<NotPermitted>() => {
                writeln!(out, "{}", report::skipped(scenario.name, &error, args.json))?;
                continue;
            }
            ran => ran.with_context(|| format!("{} with seed {seed}", scenario.name))?,
        };
        if args.json {
            writeln!(out, "{}", report::as_json(&figures))?;
        } else {
            writeln!(out, "{}", report::in_full(&figures))?;
        }
        verdicts.push(figures.failures().is_empty());
        results.push(figures);
    }
    if !args.json {
        results.iter().try_for_each(|figures| writeln!(out, "{}", report::in_one_line(figures)))?;
    }
    let failed = verdicts.iter().filter(|&&has_passed| !has_passed).count();
    ensure!(failed == 0, "{failed} of {} scenarios failed, with seed {seed}", verdicts.len());
    Ok(())
}

impl Args {
    fn set_up(&self, scenario: &Scenario, program: PathBuf, seed: u64) -> Setup {
        let mut setup = Setup::sale(scenario.name, program, seed);
        setup.fault.length = self.fault_seconds.map_or(setup.fault.length, Duration::from_secs);
        (scenario.adjust)(&mut setup);

        let traffic = &mut setup.traffic;
        traffic.rate = self.rate.unwrap_or(traffic.rate);
        traffic.streams = self.streams.unwrap_or(traffic.streams);
        traffic.reach = self.reach.unwrap_or(traffic.reach);
        setup.seconds = self.seconds.unwrap_or(setup.seconds);
        traffic.spans = match setup.load {
            Load::Idle => 0,
            _ => self.spans.unwrap_or(setup.seconds.saturating_mul(traffic.rate)),
        };

        let to_suit_streams = self.streams.map(|streams| 4 * streams as u32);
        setup.collectors = self.collectors.or(to_suit_streams).unwrap_or(setup.collectors);
        setup.memory_bytes = self.memory.map_or(setup.memory_bytes, |size| size.as_u64());
        let chosen = self.store.clone().map(Choice::Given).or(self.local_bucket.map(Choice::Local));
        setup.bucket = chosen.or(setup.bucket);
        setup.is_on_kafka |= self.kafka;
        setup.reach_time = self.reach_time.or(setup.reach_time);
        // Traffic with a reach in time must keep the cluster's, if that is the shorter.
        setup.traffic.reach_time = setup.traffic.reach_time.min(setup.reach_time);
        setup.allow_for_reach_time();
        setup.up_args.extend_from_slice(&self.up_args);
        Setup {
            scratch_parent: self.dir.clone(),
            show_log: self.show_log,
            shows_progress: !self.json,
            ..setup
        }
    }
}

impl ValueEnum for Scenario {
    fn value_variants<'a>() -> &'a [Self] {
        static ALL: LazyLock<Vec<Scenario>> = LazyLock::new(|| {
            [SCENARIOS, real::SCENARIOS, real::TARGET_SCENARIOS, &[SOAK, ALL_FAULTS], FAULTS]
                .concat()
        });
        &ALL
    }

    fn to_possible_value(&self) -> Option<PossibleValue> {
        Some(PossibleValue::new(self.name).help(self.about))
    }
}
