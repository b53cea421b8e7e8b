//! `etg-lab replay`: plays a timed capture into `etg` in real time.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};
use etg_harness::interrupt;

use crate::judge::Report;
use crate::record::Record;
use crate::sampler::{Sampler, has_flag};
use crate::streams::{Files, Streams, Topic};
use crate::{capture, traces};

/// Play a timed capture into etg in real time, and judge the output against it
#[derive(Debug, clap::Args)]
pub struct Args {
    /// A file that `etg-lab shop --capture` wrote. The record beside it is used if it is there
    capture: PathBuf,
    /// Which kind of streams to play it into
    #[arg(long, value_enum, default_value_t = Destination::Files)]
    into: Destination,
    /// More flags for `etg up`. Files get --reach-time 6s unless it is given here
    #[arg(last = true)]
    etg_flags: Vec<String>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Destination {
    Files,
    Kafka,
}

/// Runs the command, and fails if the report has a violation.
pub fn run(args: &Args, etg: &Path, output: &mut dyn Write) -> Result<()> {
    let (mut batches, record) =
        (capture::read(&args.capture)?, Record::read_beside(&args.capture)?);
    let folder = tempfile::tempdir()?;
    let mut flags = args.etg_flags.clone();
    let mut streams: Box<dyn Streams> = match args.into {
        Destination::Kafka => Box::new(Topic::create(folder.path())?),
        Destination::Files => {
            // Files would otherwise have a reach in records.
            if !has_flag(&flags, "--reach-time") {
                flags.push("--reach-time=6s".into());
            }
            Box::new(Files::create(folder.path())?)
        }
    };
    let sampler = Sampler::start(etg, streams.flags(), &flags, folder.path())?;

    let (started, first_arrival) = (Instant::now(), batches[0].arrival);
    for batch in &mut batches {
        thread::sleep((batch.arrival - first_arrival).saturating_sub(started.elapsed()));
        interrupt::check()?;
        streams.append(&batch.request)?;
        batch.arrival = capture::now();
    }

    let arrived = traces::group(&batches);
    let printed = sampler.finish(traces::failing_ids(&arrived), &*streams)?;
    let report = Report::new(&arrived, record.as_ref(), &printed);
    write!(output, "{report}")?;
    ensure!(report.violations.is_empty(), "the output is wrong");
    Ok(())
}
