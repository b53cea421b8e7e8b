//! Processes that a test starts, with assertions about how they end.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};

use etg_harness::{Signal, proc};

use super::wait_for;

/// A child process with its output in files. Dropping it kills it.
pub struct Process {
    child: etg_harness::Process,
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
        Self {
            child: etg_harness::Process::spawn("a test's child", command).unwrap(),
            stdout,
            stderr,
        }
    }

    pub fn pid(&self) -> u32 {
        self.child.pid()
    }

    pub fn stdout(&self) -> Vec<u8> {
        fs::read(&self.stdout).unwrap()
    }

    /// What it has printed by its end, whatever its exit code.
    pub fn exits_with_stdout(&mut self) -> Vec<u8> {
        self.exits();
        self.stdout()
    }

    pub fn stderr(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.stderr).unwrap()).into_owned()
    }

    pub fn signal(&self, signal: Signal) {
        self.child.signal(signal);
    }

    pub fn peak_memory_bytes(&self) -> u64 {
        proc::peak_bytes(self.pid()).expect("the process is alive")
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_exit().unwrap().is_none()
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
        wait_for("the process to exit", || self.child.try_exit().unwrap()).status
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
