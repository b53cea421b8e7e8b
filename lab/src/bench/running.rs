//! A trial from the start of its cluster to that cluster's end, which is when its script acts.

use std::ops::Range;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use etg_harness::{ASSEMBLER, COLLECTOR, Cluster, Followed, Follower, Keep, Lan, Meter, Node};
use etg_harness::{interrupt, sample};
use etg_traffic::{Feed, Streams, Timeline};
use indicatif::ProgressBar;
use serde_json::Value;

use super::bucket::Requests;
use super::figures::{Check, Figures, Folder, Role};
use super::progress::{show_spans, show_step};
use super::scratch::Scratch;
use super::setup::{Load, Setup, Victim};
use super::{launch, output};

const POLL: Duration = Duration::from_millis(10);
/// How long nodes have to start, and to finish once the streams have ended.
const HANG_TIMEOUT: Duration = Duration::from_secs(300);
/// What a node uses after its last sample is not attributed to it, so the meter samples often
/// whenever nodes may be about to exit. In between it samples seldom, to disturb them less.
const SAMPLE_OFTEN: Duration = Duration::from_millis(10);
const SAMPLE_SELDOM: Duration = Duration::from_millis(250);

/// Acts while the cluster runs. When it returns, the trial waits for the end by itself.
pub type Script = fn(&mut Running) -> Result<()>;

/// What a script has to add to the figures.
#[derive(Default)]
pub struct Findings {
    pub checks: Vec<Check>,
    /// A time in which no output can be expected. Waits that span it count from its end.
    pub outage: Option<Range<Instant>>,
    /// The outage excuses only those traces that some stream was not yet a reach past.
    pub is_stall: bool,
}

/// A cluster at work, as a script sees it.
pub struct Running<'a> {
    pub setup: &'a Setup,
    pub scratch: &'a Scratch,
    progress: &'a ProgressBar,
    /// Writes the streams. `None` for a backlog, which was written before the cluster started.
    pub feed: Option<Feed>,
    pub cluster: Cluster,
    /// Only where the nodes have addresses of their own.
    pub lan: Option<Lan>,
    meter: Meter,
    loopback_bytes_at_start: Option<u64>,
    follower: Follower,
    /// When the first span was there for a cluster to read.
    pub began: Instant,
    pub findings: Findings,
    /// The assembler that [`Self::victim`] has chosen.
    victim_assembler: Option<u32>,
}

impl<'a> Running<'a> {
    pub fn start(
        setup: &'a Setup,
        scratch: &'a Scratch,
        progress: &'a ProgressBar,
    ) -> Result<Self> {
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
        let mut cluster = launch::empty_cluster(setup, scratch);
        let meter = Meter::start(vec![cluster.nodes.clone()], SAMPLE_OFTEN);
        let (began, loopback_bytes_at_start) = (Instant::now(), cluster.network.loopback_bytes());
        let lan = if setup.fault.needs_lan {
            Some(launch::in_lan(&mut cluster, setup, scratch)?)
        } else {
            launch::up(&mut cluster, setup, scratch, setup.collectors)?;
            None
        };
        let follower = Follower::start(&scratch.etg(&setup.program), &[], Keep::Digest)?;
        let mut running = Self {
            setup,
            scratch,
            progress,
            feed: None,
            cluster,
            lan,
            meter,
            loopback_bytes_at_start,
            follower,
            began,
            findings: Findings::default(),
            victim_assembler: None,
        };
        if let Some(streams) = unwritten {
            running.start_feed(streams)?;
            // The requests of the start are made only once, so they would distort a daily rate.
            running.take_requests();
        }
        Ok(running)
    }

    fn start_feed(&mut self, streams: Streams) -> Result<()> {
        while self.lan.is_none() && !self.cluster.is_up() {
            ensure!(self.began.elapsed() < HANG_TIMEOUT, "the nodes did not start");
            self.pass(POLL)?;
        }
        self.meter.set_interval(SAMPLE_SELDOM);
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
            self.cluster.check()?;
            self.follower.process.check()?;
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

    pub fn nodes(&self, chosen: impl Fn(&Node) -> bool) -> Vec<Node> {
        self.cluster.nodes.all().into_iter().filter(chosen).collect()
    }

    /// The newest process of a node.
    pub fn node(&self, role: &str, id: u32) -> Result<Node> {
        let mut found = self.nodes(|node| node.role == role && node.id == id);
        found.pop().with_context(|| format!("there is no {role} {id}"))
    }

    /// The newest process of the node that the fault strikes. Any assembler may be the leader, so the
    /// first call asks the cluster which one is. Later calls keep to that choice.
    pub fn victim(&mut self) -> Result<Node> {
        let id = match (self.setup.fault.victim, self.victim_assembler) {
            (Victim::Collector(id), _) => return self.node(COLLECTOR, id),
            (_, Some(id)) => id,
            (Victim::Leader, None) => first_assembler_in_state(&self.cluster, "planning")?,
            (Victim::FirstStandby, None) => first_assembler_in_state(&self.cluster, "standing_by")?,
        };
        self.victim_assembler = Some(id);
        self.node(ASSEMBLER, id)
    }

    /// Runs `fault`, during which no output can be expected.
    pub fn outage(&mut self, fault: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let start = Instant::now();
        fault(self)?;
        self.findings.outage = Some(start..Instant::now());
        Ok(())
    }

    pub fn pass_fault(&mut self) -> Result<()> {
        self.pass(self.setup.fault.length)
    }

    /// The share of one core that the cluster uses in the silence, start and end left out.
    fn measure_idling(&mut self) -> Result<Option<f64>> {
        show_step(self.progress, "watching the idle cluster");
        let tenth = Duration::from_secs(self.setup.seconds) / 10;
        self.pass(tenth)?;
        let (before, start) = (sample(&self.cluster.nodes), Instant::now());
        self.pass(8 * tenth)?;
        let (after, elapsed) = (sample(&self.cluster.nodes), start.elapsed());
        let cpu_before = |node| before.get(node).map_or(Duration::ZERO, |usage| usage.cpu);
        let cpu: Duration = after.iter().map(|(node, usage)| usage.cpu - cpu_before(node)).sum();
        Ok((!after.is_empty()).then(|| cpu.div_duration_f64(elapsed)))
    }

    /// The bytes that nodes have sent each other so far. In a LAN they do not cross the loopback.
    fn network_bytes(&self) -> Option<u64> {
        let at_start = self.loopback_bytes_at_start.filter(|_| self.lan.is_none())?;
        Some(self.cluster.network.loopback_bytes()? - at_start)
    }

    fn take_requests(&self) -> Option<Requests> {
        self.scratch.bucket.as_ref()?.take_requests()
    }

    pub fn finish(mut self) -> Result<(Figures, Followed, Option<Timeline>)> {
        let idle_cores = if self.setup.load == Load::Idle { self.measure_idling()? } else { None };
        while self.is_feeding() {
            self.pass(POLL)?;
        }
        self.meter.set_interval(SAMPLE_OFTEN);
        let timeline = self.feed.take().map(Feed::finish).transpose()?;
        if self.scratch.broker.is_some() {
            fs::write(self.scratch.stop_file(), "")?;
        }

        show_step(self.progress, "waiting for the cluster to finish");
        let exit = self.cluster.wait_for_success(HANG_TIMEOUT)?;
        let store_requests = self.take_requests();
        let (network_bytes, own_network) = (self.network_bytes(), self.cluster.network.is_own());
        let roles = Role::all(&self.meter.finish(), self.setup)?;
        let cat_cpu = self.follower.process.wait_for_success(output::EXIT_TIMEOUT)?.cpu;
        let followed = self.follower.finish()?;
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

/// The ID of the first assembler that `etg status` shows in `state`.
pub fn first_assembler_in_state(cluster: &Cluster, state: &str) -> Result<u32> {
    // Its exit code tells of the cluster's health, which is not the question here.
    let output = cluster.command(&["status", "--json"])?.output()?;
    let status: Value = serde_json::from_slice(&output.stdout).context("`etg status` failed")?;
    let mut nodes = status["nodes"].as_array().into_iter().flatten();
    let node = nodes.find(|node| node["role"] == ASSEMBLER && node["state"] == state);
    let id = node.and_then(|node| node["id"].as_u64());
    Ok(id.with_context(|| format!("`etg status` shows no assembler that is {state}"))? as u32)
}
