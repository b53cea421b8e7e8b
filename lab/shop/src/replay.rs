//! `etg-lab replay`: plays a timed capture into `etg` in real time.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use etg_harness::interrupt;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;

use crate::capture::{self, Batch};
use crate::record::Record;
use crate::report::Report;
use crate::sampler::{Output, Sampler, has_flag};
use crate::streams::{Files, Streams, Topic};
use crate::tail_sampling::TailSampler;
use crate::traces;

/// Play a timed capture into etg in real time, and judge the output against it
#[derive(Debug, clap::Args)]
pub struct Args {
    /// A file that `etg-lab shop --capture` wrote. The record beside it is used if it is there
    capture: PathBuf,
    /// Which kind of streams to play it into
    #[arg(long, value_enum, default_value_t = Destination::Files)]
    into: Destination,
    /// The capture has no arrival times: estimate those from the ends of the spans
    #[arg(long)]
    untimed: bool,
    /// Play it into the OpenTelemetry Collector's tail_sampling processor instead of etg
    #[arg(long, value_name = "DECISION_WAIT", value_parser = humantime::parse_duration)]
    #[arg(conflicts_with_all = ["into", "etg_flags"])]
    tail_sampling: Option<Duration>,
    /// More flags for `etg up`. Files get --reach-time 6s unless it is given here
    #[arg(last = true)]
    etg_flags: Vec<String>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Destination {
    Files,
    Kafka,
}

/// Runs the command. It fails if `etg` has committed a violation. The Collector does not promise to
/// output every failing trace, so its violations are only reported.
pub fn run(args: &Args, etg: &Path, output: &mut dyn Write) -> Result<()> {
    let read = if args.untimed { capture::read_untimed } else { capture::read };
    let (mut batches, record) = (read(&args.capture)?, Record::read_beside(&args.capture)?);
    let folder = tempfile::tempdir()?;
    let printed = match args.tail_sampling {
        Some(decision_wait) => {
            let collector = TailSampler::start(decision_wait, folder.path())?;
            play(&mut batches, |request| collector.send(request))?;
            collector.finish()?
        }
        None => play_into_etg(args, etg, &mut batches, folder.path())?,
    };
    let report = Report::new(&traces::group(&batches), record.as_ref(), &printed);
    write!(output, "{report}")?;
    ensure!(report.violations.is_empty() || args.tail_sampling.is_some(), "the output is wrong");
    Ok(())
}

fn play_into_etg(args: &Args, etg: &Path, batches: &mut [Batch], folder: &Path) -> Result<Output> {
    let mut flags = args.etg_flags.clone();
    let mut streams: Box<dyn Streams> = match args.into {
        Destination::Kafka => Box::new(Topic::create(folder)?),
        Destination::Files => {
            // Files would otherwise have a reach in records.
            if !has_flag(&flags, "--reach-time") {
                flags.push("--reach-time=6s".into());
            }
            Box::new(Files::create(folder)?)
        }
    };
    let sampler = Sampler::start(etg, streams.flags(), &flags, folder)?;
    play(batches, |request| streams.append(request))?;
    sampler.finish(traces::failing_ids(&traces::group(batches)), &*streams)
}

/// Sends the requests at the pace of the capture, and replaces each arrival with the actual one.
fn play(
    batches: &mut [Batch],
    mut send: impl FnMut(&ExportTraceServiceRequest) -> Result<()>,
) -> Result<()> {
    let (started, first_arrival) = (Instant::now(), batches[0].arrival);
    for batch in batches {
        thread::sleep((batch.arrival - first_arrival).saturating_sub(started.elapsed()));
        interrupt::check()?;
        send(&batch.request)?;
        batch.arrival = capture::now();
    }
    Ok(())
}
