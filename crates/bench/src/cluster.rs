//! A running `etg up`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Instant;

use anyhow::Result;
use serde::Deserialize;

use crate::meter::{self, Meter, Samples};
use crate::network::Network;
use crate::process::Process;
use crate::scenario::{Load, Setup};
use crate::scratch::Scratch;

/// One entry of `nodes.json`.
#[derive(Clone, Debug, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct Node {
    pub role: String,
    pub id: u32,
    pub pid: u32,
}

/// The nodes of the cluster that runs in `run_dir`, once they all listen.
pub fn read_nodes(run_dir: &Path) -> Option<Vec<Node>> {
    serde_json::from_slice(&fs::read(run_dir.join("nodes.json")).ok()?).ok()
}

/// A cluster and its instruments. Dropping it stops them.
pub struct Cluster {
    pub supervisor: Process,
    pub meter: Meter,
    pub network: Network,
    pub started: Instant,
    loopback_bytes_at_start: Option<u64>,
    run_dir: PathBuf,
}

impl Cluster {
    pub fn start(setup: &Setup, scratch: &Scratch) -> Result<Self> {
        let network = Network::isolate();
        let mut up = network.command(&setup.program);
        up.arg("up").arg("--streams").arg(scratch.streams()).arg("--store").arg(scratch.store());
        up.arg("--run-dir").arg(scratch.run_dir());
        up.args(["--collectors", &setup.collectors.to_string()]);
        up.args(["--memory", &setup.memory_bytes.to_string()]);
        up.args(["--reach", &setup.traffic.reach.to_string()]);
        up.args((setup.load != Load::Backlog).then_some("--follow")).args(&setup.up_args);
        up.stdin(Stdio::null()).stdout(Stdio::null());
        if !setup.show_log {
            up.stderr(File::create(scratch.log())?);
        }

        let (loopback_bytes_at_start, started) = (network.loopback_bytes(), Instant::now());
        let supervisor = Process::spawn("etg up", &mut up)?;
        let run_dir = scratch.run_dir();
        let meter = Meter::start(supervisor.pid(), run_dir.clone());
        Ok(Self { supervisor, meter, network, started, loopback_bytes_at_start, run_dir })
    }

    /// The nodes as they are now, once they all listen.
    pub fn nodes(&self) -> Option<Vec<Node>> {
        read_nodes(&self.run_dir)
    }

    /// What the living nodes have used so far.
    pub fn sample(&self) -> Samples {
        meter::sample(self.supervisor.pid(), &self.run_dir)
    }

    /// The bytes that nodes have sent each other so far.
    pub fn network_bytes(&self) -> Option<u64> {
        Some(self.network.loopback_bytes()? - self.loopback_bytes_at_start?)
    }
}
