//! The copy of the checkpoint in the store, which keeps retention behind the exporter.
//!
//! It is saved after the commit, so it is never ahead of the checkpoint in Kafka. A session resumes from it only if
//! Kafka has lost its own: see [`receipt`](super::receipt).

use etg_store::{ExporterName, ExporterTag, Manifest, Share, Store, StoreError};
use serde::{Deserialize, Serialize};
use tracing::{info, warn};

use super::receipt::{Destination, Receipt};
use crate::claim::Claim;
use crate::position::Position;
use crate::reading::Source;
use crate::registration::Registration;
use crate::unavailable::retry_while_unavailable;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Saved {
    position: Position,
    #[serde(default)]
    receipt: Option<Receipt>,
}

/// The receipt that the store has for a `share` of the export, unless that is for another `destination` or store.
pub async fn receipt(
    source: &Source,
    share: Share,
    destination: Destination,
) -> Result<Option<Receipt>, StoreError> {
    let open = async || Registration::<Saved>::open(&source.store, &source.exporter, share).await;
    let receipt = retry_while_unavailable(open).await?.saved.and_then(|it| it.receipt);
    let store = source.manifest.id;
    Ok(receipt.filter(|it| {
        it.destination.matches(destination) && it.progress.position.history.store == store
    }))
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
        let saved = match registration.saved.clone() {
            Some(saved) => saved,
            None => {
                let oldest = async || Position::oldest(store, manifest).await;
                Saved { position: retry_while_unavailable(oldest).await?, receipt: None }
            }
        };
        let mut pin = Self { registration, position: saved.position, is_failing: false };
        let registered = pin.registration.register(&saved).await;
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

    /// Where the commits to `target` go. If the export `starts_over`, that is a new
    /// [generation](Destination::generation), in which the receipts of all shares are void.
    pub async fn destination(
        &mut self,
        source: &Source,
        target: u32,
        starts_over: bool,
    ) -> Result<Destination, StoreError> {
        let (Source { store, exporter, .. }, tag) = (source, ExporterTag::Generation);
        let generation =
            retry_while_unavailable(async || store.exporter_tag(exporter, tag).await).await?;
        let current = Destination {
            target,
            generation: generation.unwrap_or_default(),
            checkpoints_id: None,
        };
        for share in source.share.lineage().filter(|_| starts_over) {
            // A generation without receipts is new already. So shares that start over together agree on one.
            if receipt(source, share, current).await?.is_some() {
                let generation = current.generation.wrapping_add(1);
                self.note(store.set_exporter_tag(exporter, tag, generation).await);
                return Ok(Destination { generation, ..current });
            }
        }
        Ok(current)
    }

    /// Moves the pin to the commit that has this `receipt`.
    pub async fn move_to(&mut self, receipt: &Receipt, is_caught_up: bool, claim: &Claim) {
        self.position = receipt.progress.position;
        let saved = self.save(receipt.clone(), is_caught_up, claim).await;
        self.note(saved);
    }

    async fn save(
        &mut self,
        receipt: Receipt,
        is_caught_up: bool,
        claim: &Claim,
    ) -> Result<(), StoreError> {
        claim.refresh().await?;
        // A process that was displaced stops at its next heartbeat.
        if claim.check().is_err() {
            return Ok(());
        }
        let saved = Saved { position: self.position, receipt: Some(receipt) };
        while !self.registration.try_save(&saved).await? {}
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
