//! Child processes that tell what they cost, and do not outlive their owner.

use std::process::{Child, ChildStdout, Command, ExitStatus};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::signal::{Signal, kill};
use nix::sys::time::TimeValLike;
use nix::unistd::Pid;

use crate::bench::interrupt;

const POLL: Duration = Duration::from_millis(5);
const GRACE: Duration = Duration::from_secs(5);

/// How a process ended.
#[derive(Clone, Copy)]
pub struct Exit {
    pub status: ExitStatus,
    /// Its own CPU time, and that of all the children that it waited for.
    pub cpu: Duration,
    pub at: Instant,
}

/// A child process. Dropping it stops it.
pub struct Process {
    name: &'static str,
    child: Child,
    exit: Option<Exit>,
}

impl Process {
    pub fn spawn(name: &'static str, command: &mut Command) -> Result<Self> {
        let child = command.spawn();
        let child =
            child.with_context(|| format!("cannot run {}", command.get_program().display()))?;
        Ok(Self { name, child, exit: None })
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn take_stdout(&mut self) -> ChildStdout {
        self.child.stdout.take().expect("the output is piped, and taken once")
    }

    /// How it ended, if it has. Failure is an error.
    pub fn poll(&mut self) -> Result<Option<Exit>> {
        if self.exit.is_none() {
            // The kernel adds a child's CPU time to our children's as we reap it. Only one thread
            // reaps, so the difference is this child's.
            let before = children_cpu()?;
            if let Some(status) = self.child.try_wait()? {
                self.exit =
                    Some(Exit { status, cpu: children_cpu()? - before, at: Instant::now() });
            }
        }
        if let Some(Exit { status, .. }) = self.exit {
            ensure!(status.success(), "`{}` failed ({status})", self.name);
        }
        Ok(self.exit)
    }

    /// Waits for it to succeed.
    pub fn wait(&mut self, patience: Duration) -> Result<Exit> {
        let start = Instant::now();
        loop {
            interrupt::check()?;
            if let Some(exit) = self.poll()? {
                return Ok(exit);
            }
            ensure!(start.elapsed() < patience, "`{}` did not end in {patience:.0?}", self.name);
            thread::sleep(POLL);
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if self.exit.is_some() {
            return;
        }
        // Errors here mean that the process is gone already.
        let _ = kill(Pid::from_raw(self.pid() as i32), Signal::SIGTERM);
        let start = Instant::now();
        while matches!(self.child.try_wait(), Ok(None)) {
            if start.elapsed() > GRACE {
                let _ = self.child.kill();
            }
            thread::sleep(POLL);
        }
    }
}

fn children_cpu() -> Result<Duration> {
    let usage = getrusage(UsageWho::RUSAGE_CHILDREN)?;
    Ok(Duration::from_micros((usage.user_time() + usage.system_time()).num_microseconds() as u64))
}
