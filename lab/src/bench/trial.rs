//! One run of one scenario, from an empty folder to its figures.

use std::fs;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use etg_harness::{Followed, NotPermitted, Process, interrupt};
use etg_reference::{Expected, Rules};
use etg_traffic::Timeline;
use indicatif::{ProgressBar, ProgressFinish};

use super::broker::Broker;
use super::bucket::Bucket;
use super::figures::{Check, Figures, Waits};
use super::output::{check_store, late_records};
use super::progress::show_step;
use super::running::{Findings, Running, Script};
use super::scratch::Scratch;
use super::setup::{LateSpans, Setup};

const LOG_LINES_SHOWN: usize = 20;

/// Runs `setup` and checks the answer. A wrong answer is among the figures; an error means that
/// there is no answer.
pub fn run(setup: &Setup, script: Script) -> Result<Figures> {
    setup.traffic.validate()?;
    let mut scratch = Scratch::create(setup.scratch_parent.as_deref(), setup.scratch_bytes())?;
    if let Some(choice) = &setup.bucket {
        let needs_folder = setup.fault.needs_lan || setup.name.starts_with("store-");
        ensure!(!needs_folder, NotPermitted("it needs a folder as the store".into()));
        scratch.bucket = Some(Bucket::open(choice, scratch.path())?);
        // It stays empty unless the bucket is a local one.
        fs::create_dir_all(scratch.store())?;
    }
    if setup.fault.needs_volume {
        scratch.mount_store(setup.scratch_bytes() - setup.traffic.bytes_estimate())?;
    }
    if setup.is_on_kafka {
        scratch.broker = Some(Broker::start(&scratch.streams(), setup.traffic.streams)?);
    }
    run_in(setup, script, &scratch)
}

fn run_in(setup: &Setup, script: Script, scratch: &Scratch) -> Result<Figures> {
    let rules = Rules::parse(&setup.up_values("--error-rule"))?;
    let progress = if setup.shows_progress {
        ProgressBar::new(setup.traffic.spans)
    } else {
        ProgressBar::hidden()
    };
    let progress = progress.with_finish(ProgressFinish::AndClear);
    progress.set_prefix(setup.name);
    progress.enable_steady_tick(Duration::from_millis(200));

    let ran = Running::start(setup, scratch, &progress).and_then(|mut running| {
        script(&mut running)?;
        let findings = std::mem::take(&mut running.findings);
        Ok((running.finish()?, findings))
    });
    let ((mut figures, followed, timeline), mut findings) =
        ran.map_err(|error| with_log(error, scratch))?;
    figures.checks = std::mem::take(&mut findings.checks);
    scratch.broker.iter().try_for_each(|broker| broker.measure(&mut figures))?;
    if let Some(times_max) = setup.fault.reads_max {
        figures.check_reads(times_max);
    }
    if let Some(times_max) = setup.fetches_max {
        figures.check_fetches(times_max);
    }

    show_step(&progress, "timing `wc -l` on the same files");
    figures.floor_cpu_s = floor(scratch)?.as_secs_f64();
    show_step(&progress, "checking every trace against the streams");
    let etg = scratch.etg(&setup.program);
    let input = setup.traffic.format.to_string().parse()?;
    let mut expected = match &scratch.broker {
        Some(broker) => broker.expected(input, &rules)?,
        None => Expected::from_streams_of(input, &scratch.streams(), &rules)?,
    };
    if setup.late_spans != LateSpans::Forbidden {
        expected = expected.with_late_records(&late_records(&etg)?[..])?;
    }
    interrupt::check()?;
    let (report, digest) = check_store(&etg, &expected)?;
    figures.add_answer(&expected, &report, digest == followed.digest);
    figures.wait =
        timeline.and_then(|timeline| waits(setup, &followed, &expected, &timeline, &findings));
    if setup.late_spans != LateSpans::Forbidden {
        let text = format!("{} spans are in late records", report.late_spans());
        let holds = setup.late_spans == LateSpans::Allowed || report.late_spans() > 0;
        figures.checks.push(Check { name: "lateness", holds, text });
    }
    Ok(figures)
}

/// The CPU time of merely reading the streams.
fn floor(scratch: &Scratch) -> Result<Duration> {
    let mut wc = Command::new("wc");
    wc.arg("-l").stdout(Stdio::null());
    let files = walkdir::WalkDir::new(scratch.streams()).into_iter().flatten();
    wc.args(
        files.map(|file| file.into_path()).filter(|path| path.extension() == Some("log".as_ref())),
    );
    Ok(Process::spawn("wc -l", &mut wc)?.wait_for_success(Duration::MAX)?.cpu)
}

fn waits(
    setup: &Setup,
    followed: &Followed,
    expected: &Expected,
    timeline: &Timeline,
    findings: &Findings,
) -> Option<Waits> {
    let waits = followed.traces().filter_map(|(id, arrival)| {
        let entered = |(stream, position)| timeline.stream_reached(stream, position);
        let passed = match setup.reach_time {
            // Spans that enter later still are late, and the trace did not wait for them.
            Some(_) => expected.places(id).filter_map(entered).filter(|&at| at < arrival).max()?,
            None => timeline.all_reached(expected.highest_position(id)?),
        };
        let spanned = findings.outage.as_ref().filter(|outage| outage.start < arrival);
        let mut excused_until = spanned.map_or(passed, |outage| outage.end);
        if findings.is_stall && setup.reach_time.is_none() {
            let proven = timeline.all_reached(expected.highest_position(id)? + setup.traffic.reach);
            excused_until = excused_until.min(proven);
        }
        let due = passed.max(excused_until);
        Some(arrival.saturating_duration_since(due))
    });
    Waits::of(waits.collect())
}

/// The log is about to be deleted, and its end usually says what went wrong.
fn with_log(error: anyhow::Error, scratch: &Scratch) -> anyhow::Error {
    let log = fs::read_to_string(scratch.log()).unwrap_or_default();
    let lines: Vec<_> = log.lines().collect();
    match &lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..] {
        [] => error,
        _ if error.is::<NotPermitted>() => error,
        last => anyhow!("{error:#}. The cluster's log ends:\n{}", last.join("\n")),
    }
}
