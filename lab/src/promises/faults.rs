//! A running cluster, and what can be done to it.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use etg_harness::{Cluster, Direction, Node, NodeList, Relay, Signal, wait_until};
use fastrand::Rng;

use super::scenario::{Fault, Scenario};
use super::site::{ASSEMBLERS, Site};

/// Long enough for the same fault to come round again, so that the cut never heals under load.
const LASTING: Duration = Duration::from_secs(8);

/// A scenario's cluster, with the faults that are in effect and the breaches that were seen.
pub struct Injector<'a> {
    site: &'a Site,
    scenario: &'a Scenario,
    cluster: Cluster,
    /// A second `etg up` on the same store. Nothing runs in it before the first `Fault::SecondUp`.
    second: Cluster,
    /// Empty unless the nodes were started by hand.
    links: Vec<Vec<Relay>>,
    /// Each with the time at which it is to continue.
    paused: Vec<(Node, Instant)>,
    pub breaches: Vec<String>,
}

impl<'a> Injector<'a> {
    pub fn start(site: &'a Site, scenario: &'a Scenario) -> Result<Self> {
        let (mut cluster, second) = (site.empty_cluster("run"), site.empty_cluster("second"));
        let links = if scenario.by_hand {
            site.start_by_hand(&mut cluster, scenario)?
        } else {
            site.up(&mut cluster, scenario, scenario.collectors)?;
            Vec::new()
        };
        let has_nodes = || !cluster.nodes.alive().is_empty();
        ensure!(wait_until(Duration::from_secs(60), has_nodes), "no nodes.json appeared");
        let (paused, breaches) = (Vec::new(), Vec::new());
        Ok(Self { site, scenario, cluster, second, links, paused, breaches })
    }

    pub fn node_lists(&self) -> Vec<NodeList> {
        vec![self.cluster.nodes.clone(), self.second.nodes.clone()]
    }

    /// Without restarts, the last node of a role is spared, as the work would wait for ever.
    fn victim(&self, collector: bool, rng: &mut Rng) -> Option<Node> {
        let mut nodes = self.cluster.nodes.alive();
        nodes.retain(|node| {
            node.is_collector() == collector
                && self.paused.iter().all(|(paused, _)| paused.pid != node.pid)
        });
        if !self.scenario.restart && nodes.len() < 2 {
            return None;
        }
        if collector { rng.choice(nodes) } else { nodes.into_iter().min_by_key(|node| node.id) }
    }

    /// Returns whether there was something to strike.
    pub fn strike(&mut self, fault: Fault, rng: &mut Rng) -> Result<bool> {
        let length = Duration::from_millis(rng.u64(1_000..12_000));
        let collector = matches!(fault, Fault::KillCollector | Fault::PauseCollector);
        match fault {
            Fault::KillCollector | Fault::KillPlanner => {
                let Some(node) = self.victim(collector, rng) else { return Ok(false) };
                self.cluster.signal(&node, Signal::KILL);
            }
            Fault::PauseCollector | Fault::PausePlanner => {
                let Some(node) = self.victim(collector, rng) else { return Ok(false) };
                self.pause(&node, length);
            }
            Fault::KillEverything => self.restart(false, Duration::ZERO, rng)?,
            Fault::Terminate => self.restart(true, Duration::ZERO, rng)?,
            Fault::Outage => self.restart(false, length, rng)?,
            Fault::PauseEverything | Fault::PauseCollectors => {
                for node in self.cluster.nodes.alive() {
                    if node.is_collector() || matches!(fault, Fault::PauseEverything) {
                        self.pause(&node, length / 2);
                    }
                }
            }
            Fault::PauseBroker => self.site.kafka()?.borrow().pause(0, length / 2),
            Fault::KillBroker => {
                let mut kafka = self.site.kafka()?.borrow_mut();
                kafka.kill(0);
                kafka.restart()?;
            }
            Fault::SecondUp => {
                self.second.kill_children();
                self.site.up(&mut self.second, self.scenario, 3)?;
            }
            Fault::Cut => {
                for link in self.links.iter().flatten() {
                    if rng.u8(..4) == 0 {
                        link.stall(any_direction(rng), length / 2);
                    }
                }
            }
            // Both sides still reach the collectors and the store, so two assemblers plan.
            Fault::CutPlanner => {
                for other in 1..ASSEMBLERS {
                    self.links[0][self.scenario.collectors + other]
                        .stall(Direction::Requests, length);
                    self.links[other][self.scenario.collectors].stall(Direction::Requests, length);
                }
            }
            Fault::Blind(id) => self.links[id][..self.scenario.collectors]
                .iter()
                .for_each(|link| link.stall(Direction::Requests, LASTING)),
            Fault::Storeless(id) => {
                self.links[id].last().context("no link")?.stall(Direction::Requests, LASTING)
            }
            Fault::StoreAway => self
                .site
                .bucket_link
                .iter()
                .for_each(|link| link.stall(any_direction(rng), length / 2)),
        }
        Ok(true)
    }

    fn pause(&mut self, node: &Node, length: Duration) {
        self.cluster.signal(node, Signal::STOP);
        self.paused.push((node.clone(), Instant::now() + length));
    }

    fn restart(&mut self, gently: bool, down: Duration, rng: &mut Rng) -> Result<()> {
        let nodes = self.cluster.nodes.alive();
        if gently {
            let up = &mut self.cluster.children()[0];
            up.signal(Signal::TERM);
            if up.wait_for_exit(Duration::from_secs(40))?.is_none()
                || !wait_until(Duration::from_secs(5), || self.cluster.nodes.alive().is_empty())
            {
                self.breaches.push("SIGTERM did not stop etg up and its nodes".into());
            }
        }
        self.cluster.kill_children();
        nodes.iter().for_each(|node| self.cluster.signal(node, Signal::KILL));
        fs::remove_dir_all(self.cluster.run_dir()).ok();
        std::thread::sleep(down);
        let collectors = rng.usize(1..=self.scenario.collectors);
        self.site.up(&mut self.cluster, self.scenario, collectors)
    }

    pub fn resume_due(&mut self) {
        for (node, _) in self.paused.extract_if(.., |(_, until)| *until <= Instant::now()) {
            self.cluster.signal(&node, Signal::CONT);
        }
    }

    pub fn finish(&mut self) {
        wait_until(Duration::from_secs(15), || {
            self.resume_due();
            self.paused.is_empty()
        });
        for process in self.cluster.children().iter_mut().chain(self.second.children()) {
            if let Err(error) = process.wait_for_success(Duration::from_secs(120)) {
                return self.breaches.push(format!("the cluster did not exit with 0: {error}"));
            }
        }
        if !self.cluster.nodes.alive().is_empty() {
            self.breaches.push("nodes were left behind".into());
        }
    }
}

fn any_direction(rng: &mut Rng) -> Direction {
    [Direction::Requests, Direction::Replies][rng.usize(..2)]
}
