//! Stands in for the nodes' announcements in the store, in scenarios in which members come and go.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use etg_leader::{Assemblers, Coordinator};
use etg_rpc::{Node, NodeKey};
use tokio::time::sleep;

use super::network::Link;
use super::sim::Sim;
use crate::fault::{Fault, Host};

/// An assembler looks for a change this often. Each has its own phase, so for a while they disagree.
const LOOK_INTERVAL: Duration = Duration::from_secs(2);

/// The members that one assembler knows of.
pub struct View {
    sim: Arc<Sim>,
    host: Host,
    links: BTreeMap<Host, Arc<dyn Node>>,
    /// The collectors and the assemblers, each in the order of their joining.
    members: [Vec<Host>; 2],
}

impl View {
    /// The view of the assembler on `host`, unless the nodes are listed.
    pub fn new(sim: &Arc<Sim>, host: Host) -> Option<Self> {
        sim.scenario.episodes.iter().find(|it| matches!(it.fault, Fault::Left(_)))?;
        let members = [vec![Host::Collector(0)], vec![host]];
        let mut view = Self { sim: sim.clone(), host, links: BTreeMap::new(), members };
        view.look();
        Some(view)
    }

    /// Returns whether the members have changed. A role that has none left keeps its last.
    fn look(&mut self) -> bool {
        let (sim, before) = (&self.sim, self.members.clone());
        let joined_at = |host: Host| {
            let absences = sim.scenario.episodes.iter().filter(|it| it.fault == Fault::Left(host));
            absences.filter_map(|it| Some(it.at + it.lasts?)).filter(|&it| it <= sim.now()).max()
        };
        let mut present = sim.scenario.layout.hosts();
        present.retain(|&host| {
            !sim.has(|it| {
                *it == Fault::Left(host) || matches!(it, Fault::Assemblers(_)) && it.kills(host)
            })
        });
        present.sort_by_key(|&host| joined_at(host));
        let roles = [|it| matches!(it, Host::Collector(_)), |it| matches!(it, Host::Assembler(_))];
        for (members, has_role) in self.members.iter_mut().zip(roles) {
            if present.iter().any(|&it| has_role(it)) {
                *members = present.iter().copied().filter(|&it| has_role(it)).collect();
            }
        }
        self.links.retain(|host, _| *host == self.host || self.members.concat().contains(host));
        self.members != before
    }

    fn keyed(&mut self, host: Host) -> (NodeKey, Arc<dyn Node>) {
        let link = || Arc::new(Link::new(&self.sim, self.host, host)) as Arc<dyn Node>;
        let key = xxhash_rust::xxh3::xxh3_64(format!("{host:?}").as_bytes()) as NodeKey;
        (key, self.links.entry(host).or_insert_with(link).clone())
    }

    pub fn assemblers(&mut self) -> Assemblers {
        let members = self.members[1].clone().into_iter().map(|it| self.keyed(it)).collect();
        Assemblers { members, own: self.keyed(self.host) }
    }

    pub fn tell(&mut self, coordinator: &Coordinator) {
        let collectors = self.members[0].clone().into_iter().map(|it| self.keyed(it));
        let collectors = collectors.map(|(key, node)| (key, node, None)).collect();
        coordinator.set_members(collectors, self.assemblers());
    }

    /// Tells `coordinator` of each change.
    pub async fn follow(mut self, coordinator: Arc<Coordinator>) -> Infallible {
        sleep(self.sim.up_to(LOOK_INTERVAL)).await;
        loop {
            if self.look() {
                self.tell(&coordinator);
            }
            sleep(LOOK_INTERVAL).await;
        }
    }
}
