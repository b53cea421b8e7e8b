//! Processes that a test starts, and the nodes that those start in turn.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use etg_harness::proc;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;

use super::wait_for;

/// A child process with its output in files. Dropping it kills it.
pub struct Process {
    child: Child,
    stdout: PathBuf,
    stderr: PathBuf,
}

impl Process {
    pub(super) fn spawn(command: &mut Command, log_stem: &Path) -> Self {
        let (stdout, stderr) = (log_stem.with_extension("out"), log_stem.with_extension("err"));
        command
            .stdin(Stdio::null())
            .stdout(File::create(&stdout).unwrap())
            .stderr(File::create(&stderr).unwrap());
        Self { child: command.spawn().unwrap(), stdout, stderr }
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn stdout(&self) -> Vec<u8> {
        fs::read(&self.stdout).unwrap()
    }

    pub fn stderr(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.stderr).unwrap()).into_owned()
    }

    pub fn signal(&self, signal: Signal) {
        send(self.child.id(), signal);
    }

    pub fn peak_memory_bytes(&self) -> u64 {
        proc::peak_bytes(self.pid()).expect("the process is alive")
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    /// Waits for something that this process brings about, and fails at once if it exits instead.
    #[track_caller]
    pub fn runs_until(&mut self, what: &str, mut condition: impl FnMut() -> bool) {
        let reached = wait_for(what, || {
            let was_running = self.is_running();
            if condition() { Some(true) } else { (!was_running).then_some(false) }
        });
        assert!(reached, "the process ended with {} while we waited for {what}", self.exits());
    }

    #[track_caller]
    pub fn exits(&mut self) -> ExitStatus {
        wait_for("the process to exit", || self.child.try_wait().unwrap())
    }

    #[track_caller]
    pub fn succeeds(&mut self) -> &Self {
        let status = self.exits();
        assert!(status.success(), "the process ended with {status}: {}", self.stderr.display());
        self
    }

    /// Waits for an orderly failure, which a crash is not, and returns the standard error.
    #[track_caller]
    pub fn fails(&mut self) -> String {
        let (status, stderr) = (self.exits(), self.stderr());
        assert!(status.code().is_some_and(|code| code != 0), "the process ended with {status}");
        assert!(!stderr.contains("panicked"), "the process panicked");
        stderr
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Both fail only if the process is already gone.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// An entry of `nodes.json`.
#[derive(Clone, Debug, Default, Deserialize, PartialEq)]
pub struct Node {
    pub role: String,
    pub id: u32,
    pub pid: u32,
    pub addr: String,
    pub metrics: String,
    pub argv: Vec<String>,
}

impl Node {
    pub fn is_collector(&self) -> bool {
        self.role == "collector"
    }

    pub fn signal(&self, signal: Signal) {
        send(self.pid, signal);
    }

    /// Kills the node and waits until it is dead.
    pub fn kill(&self) {
        self.signal(Signal::KILL);
        wait_for("a killed node to die", || (!self.is_alive()).then_some(()));
    }

    pub fn is_alive(&self) -> bool {
        self.peak_memory_bytes().is_some()
    }

    /// `VmHWM`, which a dead process no longer has.
    pub fn peak_memory_bytes(&self) -> Option<u64> {
        proc::peak_bytes(self.pid)
    }

    /// How much the node has read from files, be it from the disk or the page cache.
    pub fn read_bytes(&self) -> u64 {
        proc::read_bytes(self.pid).expect("the node is alive")
    }
}

pub fn send(pid: u32, signal: Signal) {
    // A process that has just exited needs no signal.
    let _ = kill_process(Pid::from_raw(pid as i32).unwrap(), signal);
}
