//! One process of a cluster, which need not be our own child.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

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
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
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
        if !self.is_id_reused() {
            send_signal(self.pid, signal);
        }
    }

    /// Whether its process ID is another program's by now, or that of one of its threads. Where there are only 32,768,
    /// tests that run side by side use them up in seconds.
    fn is_id_reused(&self) -> bool {
        // This is empty for a zombie, and for a moment after the start.
        let words = fs::read_to_string(format!("/proc/{}/cmdline", self.pid)).unwrap_or_default();
        let words = Vec::from_iter(words.split_terminator('\0'));
        !words.is_empty() && !self.argv.is_empty() && words != self.argv
    }

    /// Sends it `signal`, and fails if it is gone: a fault that strikes nothing proves nothing.
    pub fn try_signal(&self, signal: Signal) -> Result<()> {
        try_send_signal(self.pid, signal)
            .with_context(|| format!("{} {} was gone before {signal:?}", self.role, self.id))
    }

    /// Kills the node and waits until it is dead, so that its ports are free for a successor.
    pub fn kill(&self) {
        self.signal(Signal::KILL);
        let is_dead = || !self.is_alive() && !proc::is_dying(self.pid);
        assert!(wait_until(KILL_TIMEOUT, is_dead), "{self:?} outlives SIGKILL");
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
        proc::peak_bytes(self.pid).filter(|_| !self.is_id_reused())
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;
    use crate::Process;

    /// The kernel frees a process's memory before it closes its files, which takes a while if there is much.
    #[test]
    fn a_killed_node_has_closed_its_files() {
        // It fills its buffer, and then waits for a reader.
        let mut command = Command::new("dd");
        command.args(["if=/dev/zero", "bs=4G", "count=1"]).stdout(Stdio::piped());
        let mut process = command.spawn().unwrap();
        let node = Node { pid: process.id(), ..Node::default() };
        assert!(wait_until(KILL_TIMEOUT, || node.peak_memory_bytes() > Some(1 << 30)));
        node.kill();
        assert_eq!(fs::read_dir(format!("/proc/{}/fd", node.pid)).unwrap().count(), 0);
        process.wait().unwrap();
    }

    #[test]
    fn a_process_that_has_the_id_of_a_dead_node_is_not_taken_for_it() {
        let mut other = Process::spawn("sleep", Command::new("sleep").arg("600")).unwrap();
        let node = |argv: [&str; 2]| Node {
            pid: other.pid(),
            argv: argv.map(String::from).into(),
            ..Node::default()
        };
        let (dead, itself) = (node(["etg", "collector"]), node(["sleep", "600"]));
        let has_started =
            || fs::read(format!("/proc/{}/cmdline", dead.pid)).unwrap().ends_with(b"600\0");
        assert!(wait_until(KILL_TIMEOUT, has_started));
        assert!(!dead.is_alive() && itself.is_alive());
        dead.signal(Signal::KILL);
        itself.signal(Signal::TERM);
        let status = other.wait_for_exit(KILL_TIMEOUT).unwrap().unwrap().status;
        assert_eq!(
            std::os::unix::process::ExitStatusExt::signal(&status),
            Some(Signal::TERM.as_raw())
        );
    }
}
