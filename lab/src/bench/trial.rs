//! One run of one scenario, from an empty folder to its figures.

use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Result, anyhow, ensure};
use etg_reference::{Expected, Rules};
use etg_traffic::{Feed, Streams, Timeline};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::bench::broker::Broker;
use crate::bench::bucket::{Bucket, Requests};
use crate::bench::cluster::Cluster;
use crate::bench::faults::{Findings, NotPermitted};
use crate::bench::figures::{Check, Figures, Folder, Role, Waits};
use crate::bench::follower::{Followed, Follower, check_store, late_records};
use crate::bench::interrupt;
use crate::bench::process::Process;
use crate::bench::scenario::{Load, Setup};
use crate::bench::scratch::Scratch;

const POLL: Duration = Duration::from_millis(10);
/// For nodes to start, and to finish once the streams have ended. Only a hang takes longer.
const PATIENCE: Duration = Duration::from_secs(300);
const LOG_LINES_SHOWN: usize = 20;

/// A cluster at work, as a script sees it.
pub struct Running<'a> {
    pub setup: &'a Setup,
    pub scratch: &'a Scratch,
    pub progress: &'a ProgressBar,
    /// A backlog has none.
    pub feed: Option<Feed>,
    pub cluster: Cluster,
    follower: Follower,
    /// When the first span was there for a cluster to read.
    pub began: Instant,
    pub findings: Findings,
}

/// Runs `setup` and checks the answer. A wrong answer is among the figures; an error means that
/// there is no answer.
pub fn run(setup: &Setup) -> Result<Figures> {
    setup.traffic.validate()?;
    let mut scratch = Scratch::create(setup.scratch_parent.as_deref(), setup.scratch_bytes())?;
    if let Some(choice) = &setup.bucket {
        let needs_folder = setup.fault.needs_lan || setup.name.starts_with("store-");
        anyhow::ensure!(!needs_folder, NotPermitted("it needs a folder as the store".into()));
        scratch.bucket = Some(Bucket::open(choice, scratch.path())?);
        // It stays empty unless the bucket is a local one.
        std::fs::create_dir_all(scratch.store())?;
    }
    if setup.fault.needs_volume {
        scratch.mount_store(setup.scratch_bytes() - setup.traffic.bytes_estimate())?;
    }
    if setup.is_on_kafka {
        scratch.broker = Some(Broker::start(&scratch.streams(), setup.traffic.streams)?);
    }
    run_in(setup, &scratch)
}

/// The same, in a folder that the caller keeps.
pub fn run_in(setup: &Setup, scratch: &Scratch) -> Result<Figures> {
    let rules = Rules::parse(&setup.up_values("--error-rule"))?;
    let progress = ProgressBar::new(setup.traffic.spans).with_finish(ProgressFinish::AndClear);
    progress.set_prefix(setup.name);
    progress.enable_steady_tick(Duration::from_millis(200));

    let ran = Running::start(setup, scratch, &progress).and_then(|mut running| {
        (setup.script)(&mut running)?;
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

    show_step(&progress, "timing `wc -l` on the same files");
    figures.floor_cpu_s = floor(scratch)?.as_secs_f64();
    show_step(&progress, "checking every trace against the streams");
    let input = setup.traffic.format.to_string().parse()?;
    let mut expected = match &scratch.broker {
        Some(broker) => broker.expected(input, &rules)?,
        None => Expected::from_streams_of(input, &scratch.streams(), &rules)?,
    };
    // Elsewhere a span in a late record counts as missing from its trace.
    if setup.has_late_spans {
        expected = expected.with_late_records(&late_records(&setup.program, scratch)?[..])?;
    }
    interrupt::check()?;
    let (report, digest) = check_store(&setup.program, scratch, &expected)?;
    figures.add_answer(&expected, &report, digest == followed.digest);
    figures.wait =
        timeline.and_then(|timeline| waits(setup, &followed, &expected, &timeline, &findings));
    if setup.has_late_spans {
        let text = format!("{} spans are in late records", report.late_spans());
        figures.checks.push(Check { name: "lateness", holds: report.late_spans() > 0, text });
    }
    Ok(figures)
}

impl<'a> Running<'a> {
    fn start(setup: &'a Setup, scratch: &'a Scratch, progress: &'a ProgressBar) -> Result<Self> {
        let streams = match &scratch.broker {
            Some(broker) => Streams::in_topic(&broker.topic, &setup.traffic, &[])?,
            None => Streams::create(&scratch.streams(), &setup.traffic)?,
        };
        let unwritten = if setup.load == Load::Backlog {
            show_spans(progress, "writing the backlog");
            streams.write_backlog_reporting(|lines| {
                progress.set_position(lines * setup.traffic.streams as u64);
                interrupt::check()
            })?;
            None
        } else {
            Some(streams)
        };

        show_step(progress, "starting the cluster");
        let cluster = Cluster::start(setup, scratch)?;
        let follower = Follower::start(&setup.program, scratch)?;
        let began = cluster.started;
        let mut running = Self {
            setup,
            scratch,
            progress,
            feed: None,
            cluster,
            follower,
            began,
            findings: Findings::default(),
        };
        if let Some(streams) = unwritten {
            running.start_feed(streams)?;
            // Those of the start are not made again and again.
            running.take_requests();
        }
        Ok(running)
    }

    fn start_feed(&mut self, streams: Streams) -> Result<()> {
        while !self.cluster.is_up() {
            ensure!(self.cluster.started.elapsed() < PATIENCE, "the nodes did not start");
            self.pass(POLL)?;
        }
        self.cluster.meter.relax();
        self.began = Instant::now();
        let mut first_span_at = self.began;
        if self.setup.load == Load::Idle {
            first_span_at += Duration::from_secs(self.setup.seconds);
        }
        self.feed = Some(Feed::start(streams, first_span_at)?);
        show_spans(self.progress, "live");
        Ok(())
    }

    /// Lets `time` pass. Fails if the cluster does, or at Ctrl-C.
    pub fn pass(&mut self, time: Duration) -> Result<()> {
        let start = Instant::now();
        loop {
            interrupt::check()?;
            self.cluster.poll()?;
            self.follower.process.poll()?;
            self.progress.set_position(self.feed.as_ref().map_or(0, Feed::spans_written));
            match time.checked_sub(start.elapsed()) {
                Some(left) => thread::sleep(left.min(POLL)),
                None => return Ok(()),
            }
        }
    }

    /// Whether the streams have yet to end.
    pub fn is_feeding(&self) -> bool {
        self.feed.as_ref().is_some_and(|feed| !feed.is_finished())
    }

    /// The share of one core that the cluster uses in the silence, start and end left out.
    fn measure_idling(&mut self) -> Result<Option<f64>> {
        show_step(self.progress, "watching the idle cluster");
        let tenth = Duration::from_secs(self.setup.seconds) / 10;
        self.pass(tenth)?;
        let (before, start) = (self.cluster.sample(), Instant::now());
        self.pass(8 * tenth)?;
        let (after, elapsed) = (self.cluster.sample(), start.elapsed());
        let cpu_before = |node| before.get(node).map_or(Duration::ZERO, |usage| usage.cpu);
        let cpu: Duration = after.iter().map(|(node, usage)| usage.cpu - cpu_before(node)).sum();
        Ok((!after.is_empty()).then(|| cpu.div_duration_f64(elapsed)))
    }

    fn take_requests(&self) -> Option<Requests> {
        self.scratch.bucket.as_ref()?.take_requests()
    }

    fn finish(mut self) -> Result<(Figures, Followed, Option<Timeline>)> {
        let idle_cores = if self.setup.load == Load::Idle { self.measure_idling()? } else { None };
        while self.is_feeding() {
            self.pass(POLL)?;
        }
        self.cluster.meter.hurry();
        let timeline = self.feed.take().map(Feed::finish).transpose()?;
        if self.scratch.broker.is_some() {
            fs::write(self.scratch.stop_file(), "")?;
        }

        show_step(self.progress, "waiting for the cluster to finish");
        let exit = self.cluster.wait(PATIENCE)?;
        let store_requests = self.take_requests();
        let (network_bytes, own_network) =
            (self.cluster.network_bytes(), self.cluster.network.is_own());
        let roles = Role::all(&self.cluster.meter.finish(), self.setup)?;
        let (followed, cat_cpu) = self.follower.finish()?;
        let figures = Figures {
            seconds: (exit.at - self.began).as_secs_f64(),
            feed_lag_s: timeline.as_ref().map(|timeline| timeline.lag_max.as_secs_f64()),
            // The samples are the greater only if the supervisor did not wait for its nodes.
            cpu_s: exit.cpu.as_secs_f64().max(roles.iter().map(|role| role.cpu_s).sum()),
            cat_cpu_s: cat_cpu.as_secs_f64(),
            stream_bytes: Folder::measure(&self.scratch.streams())?.bytes,
            output_bytes: followed.bytes,
            store: Folder::measure(&self.scratch.store())?,
            store_requests,
            idle_cores,
            roles,
            network_bytes,
            own_network,
            ..Figures::new(self.setup, self.scratch.path())
        };
        Ok((figures, followed, timeline))
    }
}

/// The CPU time of merely reading the streams.
fn floor(scratch: &Scratch) -> Result<Duration> {
    let mut wc = Command::new("wc");
    wc.arg("-l").stdout(Stdio::null());
    let files = walkdir::WalkDir::new(scratch.streams()).into_iter().flatten();
    wc.args(
        files.map(|file| file.into_path()).filter(|path| path.extension() == Some("log".as_ref())),
    );
    Ok(Process::spawn("wc -l", &mut wc)?.wait(Duration::MAX)?.cpu)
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

fn show_step(progress: &ProgressBar, step: &'static str) {
    show(progress, "{spinner} {prefix}: {wide_msg}", step);
}

fn show_spans(progress: &ProgressBar, step: &'static str) {
    show(progress, "{spinner} {prefix}: {bar:20} {human_pos:>11} spans, {wide_msg}", step);
}

fn show(progress: &ProgressBar, template: &str, step: &'static str) {
    progress.set_style(ProgressStyle::with_template(template).expect("the templates are valid"));
    progress.set_message(step);
}
