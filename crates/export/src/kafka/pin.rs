//! The copy of the checkpoint in the store, which keeps retention behind the exporter.
//!
//! It is saved after the commit, so it is never ahead of the checkpoint in Kafka. No session resumes from it.

use etg_store::{ExporterName, Manifest, Share, Store, StoreError};
use serde::{Deserialize, Serialize};
use tracing::{info, warn};

use crate::claim::Claim;
use crate::position::Position;
use crate::registration::Registration;
use crate::unavailable::retry_while_unavailable;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Saved {
    position: Position,
}

pub struct Pin {
    registration: Registration<Saved>,
    /// Where the exporter was last known to be.
    pub position: Position,
    is_failing: bool,
}

impl Pin {
    /// Registers a `share` of the exporter `name` at the oldest trace, unless it is registered.
    pub async fn register(
        store: &Store,
        manifest: &Manifest,
        name: &str,
        share: Share,
    ) -> Result<Self, StoreError> {
        let name = ExporterName::Kafka(name.into());
        let registration: Registration<Saved> =
            retry_while_unavailable(async || Registration::open(store, &name, share).await).await?;
        let position = match &registration.saved {
            Some(saved) => saved.position,
            None => {
                retry_while_unavailable(async || Position::oldest(store, manifest).await).await?
            }
        };
        let mut pin = Self { registration, position, is_failing: false };
        let registered = pin.registration.register(&Saved { position }).await;
        pin.note(registered);
        Ok(pin)
    }

    /// Where to start if Kafka has no checkpoint. That is the oldest trace, unless retention has passed the pin: the
    /// follower then finds that out, and counts the loss.
    pub async fn first_position(
        &self,
        store: &Store,
        manifest: &Manifest,
    ) -> Result<Position, StoreError> {
        let oldest =
            retry_while_unavailable(async || Position::oldest(store, manifest).await).await?;
        let is_passed = self.position.checkpoint < oldest.checkpoint;
        Ok(if is_passed { Position { history: oldest.history, ..self.position } } else { oldest })
    }

    pub fn is_due(&self) -> bool {
        self.registration.is_due(false)
    }

    /// Everything before `position` is committed.
    pub async fn move_to(&mut self, position: Position, is_caught_up: bool, claim: &Claim) {
        self.position = position;
        let saved = self.save(is_caught_up, claim).await;
        self.note(saved);
    }

    async fn save(&mut self, is_caught_up: bool, claim: &Claim) -> Result<(), StoreError> {
        claim.refresh().await?;
        // A process that was displaced stops at its next heartbeat.
        if claim.check().is_err() {
            return Ok(());
        }
        while !self.registration.try_save(&Saved { position: self.position }).await? {}
        if is_caught_up { self.registration.note_caught_up().await } else { Ok(()) }
    }

    /// An exporter that cannot write to the store goes on, since stopping would save no trace.
    pub fn note(&mut self, saved: Result<(), StoreError>) {
        match (std::mem::replace(&mut self.is_failing, saved.is_err()), saved) {
            (false, Err(error)) => warn!(
                "retention cannot be told how far this export is, which takes the right to write and delete under {}: {error}",
                self.registration.name.folder()
            ),
            (true, Ok(())) => info!("retention is told again how far this export is"),
            _ => {}
        }
    }
}
