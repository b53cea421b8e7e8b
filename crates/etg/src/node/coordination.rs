//! The life of an assembler's coordinator: joining the cluster, following its members, and handing over after SIGTERM.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use etg_assembler::Assembler;
use etg_leader::{Coordinator, Retention};
use etg_planner::Pace;
use etg_status::Watch;
use tokio::time::{sleep, timeout};

use super::members::{Membership, Presence};
use super::{NodeFlags, boot_time};

/// Assemblers that start together have all announced themselves after this time, and so agree on which of them leads.
const JOINING_TIME: Duration = Duration::from_millis(300);

pub struct Coordination<'a> {
    pub node: &'a NodeFlags,
    pub assembler: &'a Arc<Assembler>,
    pub watch: &'a Watch,
    /// The assembler's announcement, if it makes one.
    pub presence: Option<Presence>,
}

impl Coordination<'_> {
    /// Returns once all work is done, or the process has been `terminated` and has handed its work over.
    pub async fn run(
        &self,
        mut membership: Membership,
        (pace, retention): (Pace, Retention),
        terminated: impl Future<Output = ()>,
    ) -> Result<()> {
        let mut terminated = std::pin::pin!(terminated);
        if let Some(presence) = &self.presence {
            tokio::select! {
                biased;
                () = &mut terminated => {
                    presence.withdraw().await;
                    return Ok(());
                }
                () = self.join(presence, &mut membership) => {}
            }
        }
        let first = membership.connect(&self.assembler.manifest, &self.node.tls)?.assemblers;
        let coordinator =
            Coordinator::new(self.assembler.clone(), first, pace, retention, boot_time::now());
        let relief_time =
            self.presence.as_ref().map_or(Duration::ZERO, |_| self.node.drain * 3 / 5);
        let is_relieved = async {
            let Some(presence) = &self.presence else { return terminated.await };
            tokio::select! {
                () = terminated => presence.withdraw().await,
                never = presence.stay() => match never {},
            }
            _ = timeout(relief_time, coordinator.await_relief()).await;
        };
        tokio::select! {
            biased;
            () = is_relieved => {}
            Err(error) = self.follow(&mut membership, &coordinator) => return Err(error),
            planned = self.watch.over(&coordinator) => return Ok(planned?),
        }
        _ = timeout(self.node.drain - relief_time, coordinator.leave()).await;
        Ok(())
    }

    /// Announces this assembler, and finds the others.
    async fn join(&self, presence: &Presence, membership: &mut Membership) {
        presence.join().await;
        // If either fails, some dead nodes are asked in vain for a while, or the others are found a little later.
        _ = tokio::join!(
            presence.board.withdraw_dead(presence.own.address.ip()),
            sleep(JOINING_TIME)
        );
        _ = membership.refresh(&self.assembler.manifest, self.node.memory).await;
    }

    /// Tells the `coordinator` and the watch of the members, at once and after each change.
    async fn follow(
        &self,
        membership: &mut Membership,
        coordinator: &Coordinator,
    ) -> Result<Infallible> {
        let manifest = &self.assembler.manifest;
        loop {
            let connections = membership.connect(manifest, &self.node.tls)?;
            let own_key = connections.assemblers.own.0;
            coordinator.set_members(connections.collectors, connections.assemblers);
            self.watch.set_members(connections.members);
            tokio::select! {
                biased;
                () = membership.changed(manifest, self.node.memory) => {}
                never = self.assembler.connect_to_collectors(own_key as usize) => match never {},
            }
        }
    }
}
