//! One process of a cluster, which need not be our own child.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::Signal;
use serde::Deserialize;

use crate::process::{send_signal, try_send_signal};
use crate::{http_get, proc, wait_until};

/// A collector's role in `nodes.json`.
pub const COLLECTOR: &str = "collector";
/// An assembler's role in `nodes.json`.
pub const ASSEMBLER: &str = "assembler";
/// An OTLP receiver's role in `nodes.json`.
pub const RECEIVER: &str = "receiver";
/// The role that the harness gives to `etg up` itself, which is not in `nodes.json`.
pub const SUPERVISOR: &str = "supervisor";

const KILL_TIMEOUT: Duration = Duration::from_secs(180);

/// An entry of `nodes.json`.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct Node {
    /// Such as [`COLLECTOR`].
    pub role: String,
    /// Its number among the nodes of its role.
    pub id: u32,
    /// Its process ID, which changes with each restart.
    pub pid: u32,
    /// Where it is reached. An exporter has no address.
    #[serde(default)]
    pub addr: String,
    /// Where it serves its metrics, if it has any.
    #[serde(default)]
    pub metrics: String,
    /// The command line that brings it back.
    pub argv: Vec<String>,
}

impl Node {
    /// All entries of the `nodes.json` in `run_dir`, whether alive or not.
    pub fn read_all(run_dir: &Path) -> Result<Vec<Self>> {
        Ok(serde_json::from_slice(&fs::read(run_dir.join("nodes.json"))?)?)
    }

    /// Whether its role is [`COLLECTOR`].
    pub fn is_collector(&self) -> bool {
        self.role == COLLECTOR
    }

    /// Sends it `signal`, if it still exists.
    pub fn signal(&self, signal: Signal) {
        send_signal(self.pid, signal);
    }

    /// Sends it `signal`, and fails if it is gone: a fault that strikes nothing proves nothing.
    pub fn try_signal(&self, signal: Signal) -> Result<()> {
        try_send_signal(self.pid, signal)
            .with_context(|| format!("{} {} was gone before {signal:?}", self.role, self.id))
    }

    /// Kills the node and waits until it is dead.
    pub fn kill(&self) {
        self.signal(Signal::KILL);
        assert!(wait_until(KILL_TIMEOUT, || !self.is_alive()), "{self:?} outlives SIGKILL");
    }

    /// Pauses the node and waits until all its threads have stopped.
    pub fn pause(&self) {
        self.signal(Signal::STOP);
        assert!(wait_until(KILL_TIMEOUT, || proc::is_stopped(self.pid)), "{self:?} runs on");
    }

    /// A zombie is not alive.
    pub fn is_alive(&self) -> bool {
        self.peak_memory_bytes().is_some()
    }

    /// `VmHWM`, which a dead process no longer has.
    pub fn peak_memory_bytes(&self) -> Option<u64> {
        proc::peak_bytes(self.pid)
    }

    /// How much the node has read from files and sockets. It must be alive.
    pub fn read_bytes(&self) -> u64 {
        proc::read_bytes(self.pid).expect("the node is alive")
    }

    /// The value of a series, which is named with its labels.
    pub fn metric(&self, series: &str) -> Option<f64> {
        let (_, page) = http_get(&self.metrics, "/metrics")?;
        page.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
    }
}
