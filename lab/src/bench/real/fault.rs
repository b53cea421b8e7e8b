//! Strikes a running cluster with a scenario's fault.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use etg_harness::{ASSEMBLER, COLLECTOR, Cluster, Node, RECEIVER, Signal};

use super::balancer::Balancer;
use super::demands::{FAILOVER, Fault, Victim, ZONES};
use super::usage::Usage;
use crate::bench::running::first_assembler_in_state;

/// A slow machine's nodes run for one of these, and then stand still for four.
const SLICE: Duration = Duration::from_millis(20);
/// The balancer acts this much before the failover is over, as it is only told once in each tick.
const FAILOVER_MARGIN: Duration = Duration::from_millis(500);

/// A fault that has struck. Dropping it kills the nodes that are silent.
pub struct Struck {
    pub at: Duration,
    /// The nodes that are dead or silent for good.
    pub lost: Vec<Node>,
    pub description: String,
    /// Nodes are slowed until this is dropped.
    _slowing: Option<mpsc::Sender<()>>,
}

impl Struck {
    /// `now` tells the time since the opening.
    pub fn new(
        fault: Fault,
        silently: bool,
        cluster: &Cluster,
        usage: &Usage,
        now: impl Fn() -> Duration,
    ) -> Result<Self> {
        let find = |victim| find(victim, cluster, usage);
        let (lost, description, slowing) = match fault {
            Fault::Loss(victim) => {
                let (node, how) = (find(victim)?, if silently { "silent" } else { "killed" });
                let description = format!("{} {} {how}", node.role, node.id);
                (vec![node], description, None)
            }
            Fault::ZoneLoss => {
                let nodes = usage.watched.iter().filter(|it| it.zone == Some(0));
                (
                    nodes.map(|it| it.node.clone()).collect(),
                    format!("1 of {ZONES} zones silent"),
                    None,
                )
            }
            Fault::SlowMachine => {
                let nodes = [find(Victim::Busiest(COLLECTOR))?, find(Victim::Busiest(ASSEMBLER))?];
                let description =
                    format!("collector {} and assembler {} slow", nodes[0].id, nodes[1].id);
                (Vec::new(), description, Some(slow_down(nodes)))
            }
        };
        let signal = if silently || fault == Fault::ZoneLoss { Signal::STOP } else { Signal::KILL };
        let struck = Self { at: now(), lost, description, _slowing: slowing };
        struck.lost.iter().try_for_each(|node| node.try_signal(signal))?;
        Ok(struck)
    }

    fn lost_receivers(&self) -> impl Iterator<Item = &Node> {
        self.lost.iter().filter(|node| node.role == RECEIVER)
    }

    pub fn has_lost_receivers(&self) -> bool {
        self.lost_receivers().next().is_some()
    }

    /// Has the balancer drop the lost receivers, as late as the declared failover allows.
    pub fn fail_over(&self, now: Duration, balancer: &Balancer) {
        if now + FAILOVER_MARGIN >= self.at + FAILOVER {
            self.lost_receivers().for_each(|node| balancer.drop_server(node.id as usize));
        }
    }
}

impl Drop for Struck {
    fn drop(&mut self) {
        self.lost.iter().for_each(|node| node.signal(Signal::KILL));
    }
}

fn find(victim: Victim, cluster: &Cluster, usage: &Usage) -> Result<Node> {
    let (role, id) = match victim {
        Victim::Numbered { role, id } => (role, Some(id)),
        Victim::InState(state) => (ASSEMBLER, Some(first_assembler_in_state(cluster, state)?)),
        Victim::Busiest(role) => (role, None),
    };
    let of_role = usage.watched.iter().filter(|it| it.node.role == role && !it.is_dead);
    let fitting = of_role.filter(|it| id.map_or(it.node.id > 0, |id| it.node.id == id));
    let found = fitting
        .max_by_key(|it| it.cpu)
        .with_context(|| format!("there is no such {role} to strike"))?;
    Ok(found.node.clone())
}

fn slow_down(nodes: [Node; 2]) -> mpsc::Sender<()> {
    let (slowing, end) = mpsc::channel();
    thread::spawn(move || {
        while end.recv_timeout(SLICE) == Err(RecvTimeoutError::Timeout) {
            nodes.iter().for_each(|node| node.signal(Signal::STOP));
            thread::sleep(4 * SLICE);
            nodes.iter().for_each(|node| node.signal(Signal::CONT));
        }
    });
    slowing
}
