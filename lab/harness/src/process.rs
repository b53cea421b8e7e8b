//! Child processes that report what they cost, and do not outlive their owner.

use std::io;
use std::process::{Child, ChildStdout, Command, ExitStatus};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use rustix::process::{Pid, Signal, kill_process};

use crate::interrupt;

/// Short, because the moment at which a cluster exits ends a benchmark's measured time.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How long a process has to exit after SIGTERM, before it is killed.
const GRACE_PERIOD: Duration = Duration::from_secs(5);

/// How a process ended.
#[derive(Clone, Copy, Debug)]
pub struct Exit {
    /// Its exit code, or the signal that ended it.
    pub status: ExitStatus,
    /// Its own CPU time, and that of all the children that it waited for. The figure is too high
    /// if another of our threads reaped a child at the same moment.
    pub cpu: Duration,
    /// When we noticed.
    pub at: Instant,
}

/// A child process. Dropping it is a `kill -9`, and waits until the process is gone.
#[derive(Debug)]
pub struct Process {
    name: &'static str,
    child: Child,
    exit: Option<Exit>,
}

impl Process {
    /// Starts `command`. Errors about the process call it `name`.
    pub fn spawn(name: &'static str, command: &mut Command) -> Result<Self> {
        let child = command.spawn();
        let child =
            child.with_context(|| format!("cannot run {}", command.get_program().display()))?;
        Ok(Self { name, child, exit: None })
    }

    /// Its process ID.
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// Its standard output, which the command must have piped.
    pub fn take_stdout(&mut self) -> ChildStdout {
        self.child.stdout.take().expect("the output is piped, and taken once")
    }

    /// Closes its standard input, if that is piped.
    pub fn close_stdin(&mut self) {
        self.child.stdin = None;
    }

    /// Sends it `signal`, unless it is known to have exited: its ID may be another's by then.
    pub fn signal(&self, signal: Signal) {
        if self.exit.is_none() {
            send_signal(self.pid(), signal);
        }
    }

    /// Stops it for `length`, during which this call blocks, and then lets it continue.
    pub fn pause(&self, length: Duration) {
        self.signal(Signal::STOP);
        thread::sleep(length);
        self.signal(Signal::CONT);
    }

    /// How it ended, or `None` while it runs.
    pub fn try_exit(&mut self) -> Result<Option<Exit>> {
        if self.exit.is_none() {
            // The kernel adds a child's CPU time to that of our children when we reap the child.
            let before = children_cpu()?;
            if let Some(status) = self.child.try_wait()? {
                self.exit =
                    Some(Exit { status, cpu: children_cpu()? - before, at: Instant::now() });
            }
        }
        Ok(self.exit)
    }

    /// Fails if it has ended in any way but with exit code 0.
    pub fn check(&mut self) -> Result<()> {
        if let Some(Exit { status, .. }) = self.try_exit()? {
            ensure!(status.success(), "`{}` failed ({status})", self.name);
        }
        Ok(())
    }

    /// Waits for it to end, in whatever way. `None` if `timeout` passes first.
    pub fn wait_for_exit(&mut self, timeout: Duration) -> Result<Option<Exit>> {
        let start = Instant::now();
        while self.try_exit()?.is_none() && start.elapsed() < timeout {
            interrupt::check()?;
            thread::sleep(POLL_INTERVAL);
        }
        Ok(self.exit)
    }

    /// Waits for it to end with exit code 0. Anything else is an error, and so is the timeout.
    pub fn wait_for_success(&mut self, timeout: Duration) -> Result<Exit> {
        let exit = self.wait_for_exit(timeout)?;
        self.check()?;
        exit.with_context(|| format!("`{}` did not end in {timeout:.0?}", self.name))
    }

    /// Asks it to exit with SIGTERM, and kills it if it has not done so after a few seconds.
    pub fn terminate(mut self) {
        self.signal(Signal::TERM);
        // Not `wait_for_exit`, as this is how we clean up after Ctrl-C.
        crate::wait_until(GRACE_PERIOD, || !matches!(self.try_exit(), Ok(None)));
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Both fail only if the process is gone already.
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

fn children_cpu() -> Result<Duration> {
    let usage = getrusage(UsageWho::RUSAGE_CHILDREN)?;
    Ok(Duration::from_micros((usage.user_time() + usage.system_time()).num_microseconds() as u64))
}

/// Sends `signal` to any process. One that has just exited needs none, so that is no error.
pub fn send_signal(pid: u32, signal: Signal) {
    _ = try_send_signal(pid, signal);
}

pub fn try_send_signal(pid: u32, signal: Signal) -> io::Result<()> {
    Ok(kill_process(Pid::from_raw(pid as i32).ok_or(io::ErrorKind::InvalidInput)?, signal)?)
}

/// Runs `command` to its end, and returns what it printed.
pub fn run(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|out| String::from_utf8_lossy(out));
    ensure!(output.status.success(), "{command:?} failed ({}): {stdout}{stderr}", output.status);
    Ok(stdout.into_owned())
}
