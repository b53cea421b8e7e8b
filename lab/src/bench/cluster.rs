//! A running cluster: an `etg up`, nodes that were started by hand, or both.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::Deserialize;

use crate::bench::lan::Lan;
use crate::bench::meter::{self, Meter, Samples};
use crate::bench::network::Network;
use crate::bench::process::{Exit, Process};
use crate::bench::scenario::{Load, Setup};
use crate::bench::scratch::Scratch;

pub const COLLECTOR: &str = "collector";
pub const ASSEMBLER: &str = "assembler";
/// The role under which `etg up` itself is listed.
pub const SUPERVISOR: &str = "supervisor";

/// One entry of `nodes.json`.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct Node {
    pub role: String,
    pub id: u32,
    pub pid: u32,
    pub argv: Vec<String>,
}

/// The processes of a cluster: those in `nodes.json`, and those that were started from here.
#[derive(Clone)]
pub struct Roster {
    run_dir: PathBuf,
    own: Arc<Mutex<Vec<Node>>>,
}

impl Roster {
    fn supervised(&self) -> Option<Vec<Node>> {
        serde_json::from_slice(&fs::read(self.run_dir.join("nodes.json")).ok()?).ok()
    }

    /// The dead too. A node that was run again by hand comes after its old self.
    pub fn all(&self) -> Vec<Node> {
        [self.supervised().unwrap_or_default(), self.own.lock().unwrap().clone()].concat()
    }
}

/// A cluster and its instruments. Dropping it stops them.
pub struct Cluster {
    processes: Vec<Process>,
    pub roster: Roster,
    pub meter: Meter,
    pub network: Network,
    /// Only where the nodes have addresses of their own.
    pub lan: Option<Lan>,
    pub started: Instant,
    loopback_bytes_at_start: Option<u64>,
    log: Option<PathBuf>,
    variables: Vec<(&'static str, String)>,
}

impl Cluster {
    pub fn start(setup: &Setup, scratch: &Scratch) -> Result<Self> {
        // A namespace has no way to a server.
        let has_server = scratch.broker.is_some() || scratch.bucket.is_some();
        let is_shared = setup.shares_network || has_server;
        let network = if is_shared { Network::Shared } else { Network::isolate() };
        let roster = Roster { run_dir: scratch.run_dir(), own: Arc::default() };
        let mut cluster = Self {
            processes: Vec::new(),
            meter: Meter::start(roster.clone()),
            roster,
            lan: None,
            variables: scratch.bucket.iter().flat_map(|bucket| bucket.variables.clone()).collect(),
            started: Instant::now(),
            loopback_bytes_at_start: network.loopback_bytes(),
            network,
            log: (!setup.show_log).then(|| scratch.log()),
        };
        if setup.fault.needs_lan {
            cluster.lan = Some(Lan::start_nodes(&mut cluster, setup, scratch)?);
        } else {
            cluster.up(setup, scratch, setup.collectors)?;
        }
        Ok(cluster)
    }

    /// Runs `etg up`.
    pub fn up(&mut self, setup: &Setup, scratch: &Scratch, collectors: u32) -> Result<()> {
        let mut up = self.network.command(&setup.program);
        scratch.give_store(up.arg("up"));
        up.arg("--run-dir").arg(scratch.run_dir());
        up.args(["--collectors", &collectors.to_string()]);
        up.args(["--memory", &setup.memory_bytes.to_string()]);
        if let Some(broker) = &scratch.broker {
            up.args(["--streams", &broker.address(), "--stop-file"]).arg(scratch.stop_file());
            up.args(setup.reach_time.map(|_| setup.reach_argument()));
        } else {
            up.arg("--streams").arg(scratch.streams());
            up.arg(setup.reach_argument());
            up.args((setup.load != Load::Backlog).then_some("--follow"));
        }
        up.args(["--input", &setup.traffic.format.to_string()]);
        up.args(&setup.up_args);
        self.spawn(SUPERVISOR, 0, up)
    }

    /// Brings a dead node back, as an operator would.
    pub fn run_by_hand(&mut self, node: &Node) -> Result<()> {
        let (program, arguments) = node.argv.split_first().context("the node has no argv")?;
        let mut command = self.network.command(Path::new(program));
        command.args(arguments).envs(self.variables.clone());
        self.spawn(&node.role, node.id, command)
    }

    /// Starts a process that is measured, and must end by itself when the work is done.
    pub fn spawn(&mut self, role: &str, id: u32, mut command: Command) -> Result<()> {
        command.stdin(Stdio::null()).stdout(Stdio::null());
        if let Some(log) = &self.log {
            command.stderr(File::options().create(true).append(true).open(log)?);
        }
        let name = if role == SUPERVISOR { "etg up" } else { "a node" };
        let process = Process::spawn(name, &mut command)?;
        let node = Node { role: role.into(), id, pid: process.pid(), argv: Vec::new() };
        self.roster.own.lock().unwrap().push(node);
        self.processes.push(process);
        Ok(())
    }

    /// Lets go of processes that were killed on purpose.
    pub fn forget_processes(&mut self) {
        self.processes.clear();
    }

    pub fn is_up(&self) -> bool {
        self.lan.is_some() || self.roster.supervised().is_some()
    }

    /// Fails if a process that was started from here has.
    pub fn poll(&mut self) -> Result<()> {
        self.processes.iter_mut().try_for_each(|process| process.poll().map(drop))
    }

    /// Waits for all processes to succeed. Returns the last exit, with the CPU time of all.
    pub fn wait(&mut self, patience: Duration) -> Result<Exit> {
        let exits = self.processes.iter_mut().map(|process| process.wait(patience));
        let exits = exits.collect::<Result<Vec<_>>>()?;
        let last = exits.iter().max_by_key(|exit| exit.at).context("nothing is running")?;
        Ok(Exit { cpu: exits.iter().map(|exit| exit.cpu).sum(), ..*last })
    }

    /// What the living nodes have used so far.
    pub fn sample(&self) -> Samples {
        meter::sample(&self.roster)
    }

    /// The bytes that nodes have sent each other so far.
    pub fn network_bytes(&self) -> Option<u64> {
        let at_start = self.loopback_bytes_at_start.filter(|_| self.lan.is_none())?;
        Some(self.network.loopback_bytes()? - at_start)
    }
}
