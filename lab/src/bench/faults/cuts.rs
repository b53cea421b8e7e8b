//! Network partitions. Packets are dropped silently, so neither side sees a connection close.

use anyhow::{Context, Result};
use etg_harness::{ASSEMBLER, COLLECTOR, Node};

use super::{LEAD, checks};
use crate::bench::running::Running;

/// Which of the victim's packets are lost.
#[derive(Clone, Copy, PartialEq)]
enum Lost {
    Incoming,
    Outgoing,
    Both,
}

pub fn both_ways(running: &mut Running) -> Result<()> {
    cut(running, Lost::Both, |_, _| true)
}

pub fn incoming(running: &mut Running) -> Result<()> {
    cut(running, Lost::Incoming, |_, _| true)
}

pub fn outgoing(running: &mut Running) -> Result<()> {
    cut(running, Lost::Outgoing, |_, _| true)
}

/// Cuts the victim off from every second assembler. Among those is the planner or its first standby.
pub fn from_some_assemblers(running: &mut Running) -> Result<()> {
    cut(running, Lost::Both, |victim, other| {
        other.role == ASSEMBLER && other.id % 2 != victim.id % 2
    })
}

pub fn from_collectors(running: &mut Running) -> Result<()> {
    cut(running, Lost::Both, |_, other| other.role == COLLECTOR)
}

/// Cuts the victim off from each other node for which `from(victim, other)` holds.
fn cut(running: &mut Running, lost: Lost, from: impl Fn(&Node, &Node) -> bool) -> Result<()> {
    running.pass(LEAD)?;
    let victim = running.victim()?;
    let others = running.nodes(|other| *other != victim && from(&victim, other));
    let mut pairs = Vec::new();
    for other in &others {
        pairs.extend((lost != Lost::Outgoing).then_some((other, &victim)));
        pairs.extend((lost != Lost::Incoming).then_some((&victim, other)));
    }
    drop_only(running, &pairs)?;
    running.pass_fault()?;
    drop_only(running, &[])?;
    checks::log_says(running, &["others take over"])?;
    checks::share_is_back(running)
}

fn drop_only(running: &Running, pairs: &[(&Node, &Node)]) -> Result<()> {
    let lan = running.lan.as_ref().context("the nodes share an address")?;
    lan.drop_only(&running.cluster.network, pairs)
}
