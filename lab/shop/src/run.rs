//! `etg-lab shop`: the shop's spans go through a Collector and Kafka into `etg`, or straight to it.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use etg_harness::interrupt;

use crate::capture::{self, Batch, spans_of};
use crate::direct;
use crate::orders::Load;
use crate::record::Record;
use crate::report::Report;
use crate::sampler::Sampler;
use crate::services::{Export, Protocol, Shop};
use crate::streams::{Streams, Topic};
use crate::traces::{self, hex};

/// Twice the delay with which SDKs export by default.
const LAST_BATCHES_TIME: Duration = Duration::from_secs(10);
/// For the last spans to reach Kafka on a busy machine.
const ARRIVAL_PATIENCE: Duration = Duration::from_secs(90);

/// Run a shop on real OpenTelemetry SDKs into etg, and judge the output against the shop's own record
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The orders that are placed
    #[command(flatten)]
    pub load: Load,
    /// Save what reached Kafka as a timed capture, and the shop's record beside it
    #[arg(long, value_name = "FILE.zst")]
    pub capture: Option<PathBuf>,
    /// Send straight to etg's receiver, without a Collector or Kafka
    #[arg(long, value_name = "PROTOCOL", num_args = 0..=1, default_missing_value = "default")]
    #[arg(conflicts_with_all = ["capture", "otlp_endpoint"])]
    pub direct: Option<Protocol>,
    /// Run only the shop, and send its spans to this endpoint of OTLP over HTTP
    #[arg(long, value_name = "URL", conflicts_with_all = ["capture", "etg_flags"])]
    pub otlp_endpoint: Option<String>,
    /// More flags for `etg up`, such as --reach-time 15s
    #[arg(last = true)]
    pub etg_flags: Vec<String>,
}

/// Runs the command, and fails if the report has a violation.
pub fn run(args: &Args, etg: &Path, output: &mut dyn Write) -> Result<()> {
    if let Some(endpoint) = &args.otlp_endpoint {
        let folder = tempfile::tempdir()?;
        let shop = Shop::open(Export::traces_to(endpoint), folder.path())?;
        let record = shop.serve(&args.load.orders())?;
        thread::sleep(LAST_BATCHES_TIME);
        writeln!(output, "The shop made {} traces.", record.traces.len())?;
        return Ok(());
    }
    let report = measure(args, etg)?;
    write!(output, "{report}")?;
    ensure!(report.violations.is_empty(), "the output is wrong");
    Ok(())
}

/// Runs the shop, the program `etg` and whatever lies between them, and judges the output.
pub fn measure(args: &Args, etg: &Path) -> Result<Report> {
    if let Some(protocol) = args.direct {
        return direct::measure(&args.load, protocol, etg, &args.etg_flags);
    }
    let folder = tempfile::tempdir()?;
    let folder = folder.path();
    let topic = Topic::create(folder)?;
    let (_collector, endpoint) = topic.start_collector(folder)?;
    let sampler = Sampler::start(etg, topic.flags(), &args.etg_flags, folder)?;
    let shop = Shop::open(Export::traces_to(&endpoint), folder)?;

    let record = shop.serve(&args.load.orders())?;
    ensure!(record.crashes > 0, "the shipping service was meant to crash, and did not");
    let batches = await_arrivals(&topic, &record)?;
    if let Some(path) = &args.capture {
        capture::write(path, &batches)?;
        fs::copy(shop.record_path(), Record::path_beside(path))?;
    }
    drop(shop);

    let arrived = traces::group(&batches);
    let output = sampler.finish(traces::failing_ids(&arrived), &topic)?;
    Ok(Report::new(&arrived, Some(&record), &output))
}

/// Reads the topic until it has every span that can still come. The SDKs are not flushed, as that
/// would send the last batches early. A span that never comes is left for the judge to report.
fn await_arrivals(topic: &Topic, record: &Record) -> Result<Vec<Batch>> {
    let mut awaited = BTreeSet::new();
    for (trace_id, trace) in &record.traces {
        let exportable = trace.spans.iter().filter(|(_, span)| !span.process_crashed);
        awaited.extend(exportable.map(|(span_id, _)| (trace_id.clone(), span_id.clone())));
    }
    let (mut batches, started) = (Vec::new(), Instant::now());
    while !awaited.is_empty() && started.elapsed() < ARRIVAL_PATIENCE {
        interrupt::check()?;
        let new = topic.read_new()?;
        for span in new.iter().flat_map(|batch| spans_of(&batch.request)) {
            awaited.remove(&(hex(&span.trace_id), hex(&span.span_id)));
        }
        batches.extend(new);
    }
    batches.sort_by_key(|batch| batch.arrival);
    Ok(batches)
}
