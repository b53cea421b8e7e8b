//! Strikes a running cluster with a scenario's fault.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use etg_harness::{ASSEMBLER, COLLECTOR, Node, RECEIVER, Signal, http_get};
use serde::{Deserialize, Serialize};

use super::balancer::Balancer;
use super::demands::{FAILOVER, Fault, SLOW_BUCKET_LASTS, Victim, ZONES};
use super::usage::Watched;
use crate::bench::bucket::Bucket;

/// Slow nodes run for one of these, and then stand still for several.
const SLICE: Duration = Duration::from_millis(20);
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The balancer acts this much before the failover is over, as it is only told once in each tick.
const FAILOVER_MARGIN: Duration = Duration::from_millis(500);

/// What a fault has done, on all machines.
#[derive(Clone, Deserialize, Serialize)]
pub struct Blow {
    pub at: Duration,
    /// The nodes that are dead or silent for good.
    pub lost: Vec<Node>,
    pub description: String,
}

/// A fault that has struck. Dropping it kills the nodes that are silent.
pub struct Struck {
    pub blow: Blow,
    lost_here: Vec<Node>,
    /// Nodes are slowed until this is dropped.
    _slowing: Option<mpsc::Sender<()>>,
    /// The ID of a slow receiver, and what its readiness checks have found.
    checks: Option<(usize, mpsc::Receiver<bool>)>,
}

/// The nodes that a fault can strike.
pub struct Victims<'a> {
    /// On all machines.
    pub all: &'a [Watched],
    pub here: &'a [Watched],
    pub bucket: Option<&'a Bucket>,
    /// The ID of the first assembler that is in a state.
    pub in_state: &'a dyn Fn(&str) -> Result<u32>,
}

impl Victims<'_> {
    /// Strikes those of the fault's nodes that are on this machine.
    pub fn strike(&self, fault: Fault, silently: bool, opening: Instant) -> Result<Struck> {
        let here = |nodes: &[Node]| {
            Vec::from_iter(
                self.here.iter().map(|it| it.node.clone()).filter(|it| nodes.contains(it)),
            )
        };
        let mut checks = None;
        let (lost, description, slowing) = match fault {
            Fault::Loss(victim) => {
                let (node, how) = (self.find(victim)?, if silently { "silent" } else { "killed" });
                let description = format!("{} {} {how}", node.role, node.id);
                (vec![node], description, None)
            }
            Fault::ZoneLoss => {
                let nodes =
                    self.all.iter().filter(|it| it.zone == Some(0)).map(|it| it.node.clone());
                (nodes.collect(), format!("1 of {ZONES} zones silent"), None)
            }
            Fault::SlowMachine => {
                let nodes = [
                    self.find(Victim::Busiest(COLLECTOR))?,
                    self.find(Victim::Busiest(ASSEMBLER))?,
                ];
                let description =
                    format!("collector {} and assembler {} slow", nodes[0].id, nodes[1].id);
                (Vec::new(), description, Some(slow_down(here(&nodes), 5)))
            }
            Fault::SlowBucket => {
                self.bucket.context("there is no bucket")?.slow_down(SLOW_BUCKET_LASTS)?;
                (Vec::new(), "bucket slow".into(), None)
            }
            Fault::SlowReceiver => {
                let node = self.find(Victim::Busiest(RECEIVER))?;
                checks = Some((node.id as usize, check_readiness(node.metrics.clone())));
                (
                    Vec::new(),
                    format!("receiver {} slow", node.id),
                    Some(slow_down(here(&[node]), 20)),
                )
            }
        };
        let signal = if silently || fault == Fault::ZoneLoss { Signal::STOP } else { Signal::KILL };
        let (lost_here, at) = (here(&lost), opening.elapsed());
        lost_here.iter().try_for_each(|node| node.try_signal(signal))?;
        Ok(Struck { blow: Blow { at, lost, description }, lost_here, _slowing: slowing, checks })
    }

    fn find(&self, victim: Victim) -> Result<Node> {
        let (role, id) = match victim {
            Victim::Numbered { role, id } => (role, Some(id)),
            Victim::InState(state) => (ASSEMBLER, Some((self.in_state)(state)?)),
            Victim::Busiest(role) => (role, None),
        };
        let of_role = self.all.iter().filter(|it| it.node.role == role && !it.is_dead);
        let fitting = of_role.filter(|it| id.map_or(it.node.id > 0, |id| it.node.id == id));
        let found = fitting.max_by_key(|it| it.cpu).map(|it| it.node.clone());
        found.with_context(|| format!("there is no such {role} to strike"))
    }
}

impl Blow {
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

impl Struck {
    /// Has the balancer follow the readiness of a slow receiver.
    pub fn follow_readiness(&self, balancer: &Balancer) {
        if let Some((server, checks)) = &self.checks {
            checks.try_iter().for_each(|is_ready| balancer.set_ready(*server, is_ready));
        }
    }
}

/// Tells whether the node with these `metrics` is ready, until the result is dropped. As in the chart, two checks in a row must fail.
fn check_readiness(metrics: String) -> mpsc::Receiver<bool> {
    let (found, checks) = mpsc::channel();
    thread::spawn(move || {
        let mut misses = 0;
        while found.send(misses < 2).is_ok() {
            thread::sleep(CHECK_INTERVAL);
            let is_ready = http_get(&metrics, "/readyz").is_some_and(|(status, _)| status == 200);
            misses = if is_ready { 0 } else { misses + 1 };
        }
    });
    checks
}

impl Drop for Struck {
    fn drop(&mut self) {
        self.lost_here.iter().for_each(|node| node.signal(Signal::KILL));
    }
}

/// Makes `nodes` so many `times` slower, until the result is dropped.
fn slow_down(nodes: Vec<Node>, times: u32) -> mpsc::Sender<()> {
    let (slowing, end) = mpsc::channel();
    thread::spawn(move || {
        while end.recv_timeout(SLICE) == Err(RecvTimeoutError::Timeout) {
            nodes.iter().for_each(|node| node.signal(Signal::STOP));
            thread::sleep((times - 1) * SLICE);
            nodes.iter().for_each(|node| node.signal(Signal::CONT));
        }
    });
    slowing
}
