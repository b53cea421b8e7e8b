//! Nodes that are killed, paused, slowed and restarted.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use etg_harness::{COLLECTOR, Node, SUPERVISOR, Signal};

use super::{LEAD, checks};
use crate::bench::launch;
use crate::bench::running::Running;

const POLL: Duration = Duration::from_millis(10);
const RESTART_TIMEOUT: Duration = Duration::from_secs(60);

fn signal(nodes: &[Node], signal: Signal) -> Result<()> {
    nodes.iter().try_for_each(|node| node.try_signal(signal))
}

/// Pauses `nodes` for the length of the fault.
fn hold(running: &mut Running, nodes: &[Node]) -> Result<()> {
    signal(nodes, Signal::STOP)?;
    running.pass_fault()?;
    signal(nodes, Signal::CONT)
}

pub fn kill(running: &mut Running) -> Result<()> {
    running.pass(LEAD)?;
    signal(&[running.victim()?], Signal::KILL)
}

pub fn kill_and_run_by_hand(running: &mut Running) -> Result<()> {
    kill(running)?;
    running.pass_fault()?;
    let victim = running.victim()?;
    running.cluster.run_by_hand(&victim)?;
    checks::share_is_back(running)
}

pub fn pause(running: &mut Running) -> Result<()> {
    running.pass(LEAD)?;
    let victim = running.victim()?;
    hold(running, &[victim])?;
    checks::share_is_back(running)
}

/// Lets the victim run a tenth of the time: first in slices too short to make a call late, then in
/// slices that make it look dead and alive by turns.
pub fn slow(running: &mut Running) -> Result<()> {
    running.pass(LEAD)?;
    let victim = [running.victim()?];
    for slice in [10, 100].map(Duration::from_millis) {
        let start = Instant::now();
        while start.elapsed() < running.setup.fault.length / 2 {
            signal(&victim, Signal::STOP)?;
            running.pass(9 * slice)?;
            signal(&victim, Signal::CONT)?;
            running.pass(slice)?;
        }
    }
    checks::share_is_back(running)
}

fn collectors_of_first_stream(running: &Running) -> Vec<Node> {
    let streams = running.setup.traffic.streams as u32;
    running.nodes(|node| node.role == COLLECTOR && node.id % streams == 0)
}

/// The first half of each role: so the planner, its first standby, and some of every stream.
fn half(running: &Running) -> Vec<Node> {
    let count = |role: &str| running.nodes(|node| node.role == role).len() as u32;
    running.nodes(|node| node.id < count(&node.role) / 2)
}

pub fn kill_stream(running: &mut Running) -> Result<()> {
    running.pass(LEAD)?;
    signal(&collectors_of_first_stream(running), Signal::KILL)
}

pub fn pause_stream(running: &mut Running) -> Result<()> {
    running.pass(LEAD)?;
    hold(running, &collectors_of_first_stream(running))
}

pub fn kill_half(running: &mut Running) -> Result<()> {
    running.pass(LEAD)?;
    signal(&half(running), Signal::KILL)
}

pub fn pause_half(running: &mut Running) -> Result<()> {
    running.pass(LEAD)?;
    hold(running, &half(running))
}

pub fn pause_all_collectors(running: &mut Running) -> Result<()> {
    running.pass(LEAD)?;
    let collectors = running.nodes(|node| node.role == COLLECTOR);
    running.outage(|running| hold(running, &collectors))?;
    checks::log_says(running, &["traces are waiting", "stream-"])
}

/// Kills each node once the one before has been restarted.
pub fn restart_each(running: &mut Running) -> Result<()> {
    running.pass(LEAD)?;
    let nodes = running.nodes(|node| node.role != SUPERVISOR);
    let interval = running.setup.fault.length / nodes.len() as u32;
    for node in nodes {
        let start = Instant::now();
        signal(std::slice::from_ref(&node), Signal::KILL)?;
        while running.node(&node.role, node.id)? == node || start.elapsed() < interval {
            ensure!(start.elapsed() < RESTART_TIMEOUT + interval, "{node:?} was not restarted");
            running.pass(POLL)?;
        }
    }
    Ok(())
}

pub fn kill_all_and_rerun(running: &mut Running) -> Result<()> {
    running.pass(2 * LEAD)?;
    let (pause, collectors) = (running.setup.fault.length / 2, running.setup.collectors / 2 + 5);
    running.outage(|running| rerun_after(running, pause, collectors))
}

/// Kills every node, and after `pause` starts a cluster with so many `collectors` on the same store.
pub fn rerun_after(running: &mut Running, pause: Duration, collectors: u32) -> Result<()> {
    // The supervisor comes last, as its death would take the others from under us.
    signal(&running.nodes(|_| true), Signal::KILL)?;
    running.cluster.kill_children();
    fs::remove_dir_all(running.scratch.run_dir())?;
    running.pass(pause)?;
    launch::up(&mut running.cluster, running.setup, running.scratch, collectors)
}
