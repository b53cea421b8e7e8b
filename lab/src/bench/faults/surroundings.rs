//! Trouble with what the nodes depend on: the streams, the store and the processor.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use etg_harness::{ASSEMBLER, Node, NotPermitted, Process, proc};

use super::{LEAD, checks};
use crate::bench::running::Running;

const FIRST_STREAM: &str = "stream-000.log";
/// So many busy loops leave any one node about a thirtieth of a core.
const HOGS: usize = 30;

/// A trace within the reach of the stall may have a span yet to come, so nothing could output it
/// before the stall ends. That makes this an outage, but for those traces alone.
pub fn stall_stream(running: &mut Running) -> Result<()> {
    running.pass(LEAD)?;
    running.feed.as_ref().context("nothing is live")?.stall(0, running.setup.fault.length);
    running.findings.is_stall = true;
    running.outage(Running::pass_fault)?;
    checks::log_says(running, &["waiting for stream", FIRST_STREAM])
}

/// Renames a stream's file for a while. Its writer keeps the file open, and so goes on writing.
pub fn hide_stream(running: &mut Running) -> Result<()> {
    running.pass(LEAD)?;
    let stream = running.scratch.streams().join(FIRST_STREAM);
    let hidden = running.scratch.path().join("hidden");
    running.outage(|running| {
        fs::rename(&stream, &hidden)?;
        running.pass_fault()?;
        Ok(fs::rename(&hidden, &stream)?)
    })?;
    checks::log_says(running, &["traces are waiting", FIRST_STREAM])
}

pub fn hide_store(running: &mut Running) -> Result<()> {
    running.pass(LEAD)?;
    let (store, hidden) = (running.scratch.store(), running.scratch.path().join("hidden"));
    running.outage(|running| {
        fs::rename(&store, &hidden)?;
        running.pass_fault()?;
        // A write that was under way may have made folders. A mount would cover them too.
        if store.exists() {
            fs::remove_dir_all(&store)?;
        }
        Ok(fs::rename(&hidden, &store)?)
    })?;
    checks::log_says(running, &["traces are waiting", "is gone"])
}

pub fn fill_store(running: &mut Running) -> Result<()> {
    running.pass(LEAD)?;
    let ballast = running.scratch.store().join("ballast");
    running.outage(|running| {
        let filled = io::copy(&mut io::repeat(0), &mut File::create(&ballast)?);
        ensure!(filled.is_err_and(|error| error.kind() == ErrorKind::StorageFull), "cannot fill");
        running.pass_fault()?;
        Ok(fs::remove_file(&ballast)?)
    })?;
    checks::log_says(running, &["traces are waiting", "No space"])
}

/// Every `fsync` of an assembler takes half a second.
pub fn slow_store(running: &mut Running) -> Result<()> {
    running.pass(LEAD)?;
    let assemblers = running.nodes(|node| node.role == ASSEMBLER);
    let mut strace = Command::new("strace");
    strace.args(["-f", "-e", "trace=fsync", "-e", "inject=fsync:delay_enter=500000"]);
    strace.args(assemblers.iter().map(|node| format!("-p{}", node.pid))).stderr(Stdio::null());
    let refused = || NotPermitted("it needs `strace`, and the right to trace the nodes".into());
    running.outage(|running| {
        let strace = Process::spawn("strace", &mut strace).map_err(|_| refused())?;
        running.pass_fault()?;
        let status = format!("{}/status", assemblers[0].pid);
        ensure!(proc::number(&status, "TracerPid:") > Some(0), refused());
        strace.terminate();
        Ok(())
    })
}

/// Confines the cluster to one core, which it shares with busy loops.
pub fn overload(running: &mut Running) -> Result<()> {
    running.pass(LEAD)?;
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let cores = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    let cores = cores.ok_or_else(|| NotPermitted("it needs Linux".into()))?.trim();
    let core = cores.rsplit([',', '-']).next().unwrap_or(cores);
    let nodes = running.nodes(|_| true);
    running.outage(|running| {
        let mut hog = Command::new("taskset");
        hog.args(["-c", core, "sh", "-c", "while kill -0 $PPID; do :; done"]);
        confine(&nodes, core)?;
        let _hogs: Vec<_> =
            (0..HOGS).map(|_| Process::spawn("a busy loop", &mut hog)).collect::<Result<_>>()?;
        running.pass_fault()?;
        confine(&nodes, cores)
    })
}

fn confine(nodes: &[Node], cores: &str) -> Result<()> {
    for node in nodes {
        let mut taskset = Command::new("taskset");
        taskset.args(["--all-tasks", "-pc", cores, &node.pid.to_string()]).stdout(Stdio::null());
        // It fails if a thread ends under its hands.
        let is_done = (0..3).any(|_| taskset.status().is_ok_and(|status| status.success()));
        ensure!(is_done, NotPermitted("it needs `taskset`".into()));
    }
    Ok(())
}
