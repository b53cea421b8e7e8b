//! A running cluster, and what can be done to it.

use crate::promises::{
    cluster::{ASSEMBLERS, Node, Site},
    proxy::Proxy,
    scenario::Scenario,
    tools::{Kafka, Process, wait_for},
};
use anyhow::{Context, Result};
use fastrand::Rng;
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP, SIGTERM};
use std::{
    fs,
    time::{Duration, Instant},
};

/// Long enough for the same fault to come round again, so that the cut never heals under load.
const LASTING: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    KillCollector,
    KillPlanner,
    PauseCollector,
    PausePlanner,
    KillEverything,
    Terminate,
    SecondUp,
    Cut,
    CutPlanner,
    StoreAway,
    /// This assembler loses every collector, but still answers its peers.
    Blind(usize),
    /// This assembler alone loses the store.
    Storeless(usize),
    Outage,
    PauseEverything,
    PauseCollectors,
    PauseBroker,
    KillBroker,
}

pub struct Cluster<'a> {
    site: &'a Site,
    scenario: &'a Scenario,
    kafka: Option<&'a Kafka>,
    /// `etg up`, or the nodes that were started by hand.
    processes: Vec<Process>,
    second: Option<Process>,
    links: Vec<Vec<Proxy>>,
    paused: Vec<(i32, Instant)>,
    pub breaches: Vec<String>,
}

impl<'a> Cluster<'a> {
    pub fn start(site: &'a Site, scenario: &'a Scenario, kafka: Option<&'a Kafka>) -> Result<Self> {
        let (processes, links) = if scenario.by_hand {
            site.start_by_hand(scenario)?
        } else {
            (vec![site.up(scenario, "run", scenario.collectors)?], Vec::new())
        };
        anyhow::ensure!(wait_for(60, || !site.nodes("run").is_empty()), "no nodes.json appeared");
        Ok(Cluster {
            kafka,
            site,
            scenario,
            processes,
            second: None,
            links,
            paused: Vec::new(),
            breaches: Vec::new(),
        })
    }

    /// Without restarts, the last node of a role is spared, as the work would wait for ever.
    fn victim(&self, collector: bool, rng: &mut Rng) -> Option<Node> {
        let mut nodes = self.site.nodes("run");
        nodes.retain(|node| {
            node.collector == collector && self.paused.iter().all(|(pid, _)| *pid != node.pid)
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
                self.site.signal(node.pid, SIGKILL);
            }
            Fault::PauseCollector | Fault::PausePlanner => {
                let Some(node) = self.victim(collector, rng) else { return Ok(false) };
                self.pause(&node, length);
            }
            Fault::KillEverything => self.restart(false, Duration::ZERO, rng)?,
            Fault::Terminate => self.restart(true, Duration::ZERO, rng)?,
            Fault::Outage => self.restart(false, length, rng)?,
            Fault::PauseEverything | Fault::PauseCollectors => {
                for node in self.site.nodes("run") {
                    if node.collector || matches!(fault, Fault::PauseEverything) {
                        self.pause(&node, length / 2);
                    }
                }
            }
            Fault::PauseBroker => self.kafka.context("no broker")?.pause(length / 2)?,
            Fault::KillBroker => self.kafka.context("no broker")?.restart()?,
            Fault::SecondUp => {
                self.second = None;
                self.second = Some(self.site.up(self.scenario, "second", 3)?);
            }
            Fault::Cut => {
                for link in self.links.iter().flatten() {
                    if rng.u8(..4) == 0 {
                        link.cut(rng.usize(..2), length / 2);
                    }
                }
            }
            // Both sides still reach the collectors and the store, so two assemblers plan.
            Fault::CutPlanner => {
                for other in 1..ASSEMBLERS {
                    self.links[0][self.scenario.collectors + other].cut(0, length);
                    self.links[other][self.scenario.collectors].cut(0, length);
                }
            }
            Fault::Blind(id) => self.links[id][..self.scenario.collectors]
                .iter()
                .for_each(|link| link.cut(0, LASTING)),
            Fault::Storeless(id) => self.links[id].last().context("no link")?.cut(0, LASTING),
            Fault::StoreAway => {
                self.site.bucket_link.iter().for_each(|link| link.cut(rng.usize(..2), length / 2))
            }
        }
        Ok(true)
    }

    fn pause(&mut self, node: &Node, length: Duration) {
        self.site.signal(node.pid, SIGSTOP);
        self.paused.push((node.pid, Instant::now() + length));
    }

    fn restart(&mut self, gently: bool, down: Duration, rng: &mut Rng) -> Result<()> {
        let nodes = self.site.nodes("run");
        if gently {
            self.site.signal(self.processes[0].0.id() as i32, SIGTERM);
            if self.processes[0].wait(40).is_none()
                || !wait_for(5, || self.site.nodes("run").is_empty())
            {
                self.breaches.push("SIGTERM did not stop etg up and its nodes".into());
            }
        }
        self.processes.clear();
        nodes.iter().for_each(|node| self.site.signal(node.pid, SIGKILL));
        fs::remove_dir_all(self.site.dir.join("run")).ok();
        std::thread::sleep(down);
        self.processes.push(self.site.up(
            self.scenario,
            "run",
            rng.usize(1..=self.scenario.collectors),
        )?);
        Ok(())
    }

    pub fn resume_due(&mut self) {
        for (pid, _) in self.paused.extract_if(.., |(_, until)| *until <= Instant::now()) {
            self.site.signal(pid, SIGCONT);
        }
    }

    pub fn finish(&mut self) {
        wait_for(15, || {
            self.resume_due();
            self.paused.is_empty()
        });
        for process in self.processes.iter_mut().chain(&mut self.second) {
            let status = process.wait(120);
            if !status.is_some_and(|status| status.success()) {
                return self
                    .breaches
                    .push(format!("the cluster did not exit with 0, but {status:?}"));
            }
        }
        if !self.site.nodes("run").is_empty() {
            self.breaches.push("nodes were left behind".into());
        }
    }
}
