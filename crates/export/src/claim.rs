//! Keeps the checkpoints under one name to one target.
//!
//! Processes with the same name share checkpoints and divide the shares. If they sent to different targets, such as two
//! tenants of one host, each target would lack what the other got. So the store has the [`Identity`] of the target that the name
//! stands for. A process that starts may replace it, as for a new token. Every process compares it with its own at each
//! heartbeat and before it records any delivery, and stops once it is displaced.
//!
//! Two targets could still take the name in turns. So the store also remembers which targets have been sent to, and
//! an exporter can tell that it [is returning](Claim::is_returning) to a checkpoint which another has moved on.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use etg_store::{ExporterName, ExporterTag, Store, StoreError};
use futures::future::OptionFuture;
use tokio::sync::OnceCell;

use crate::ExportError;
use crate::unavailable::retry_while_unavailable;

/// Hashes that tell one target from another.
#[derive(Clone, Copy)]
pub struct Identity {
    /// See [`ExporterTag::Target`].
    pub target: u32,
    /// See [`ExporterTag::Peer`].
    pub peer: u32,
    /// See [`ExporterTag::Port`]. It counts as part of the peer.
    pub port: Option<u16>,
    /// What the selection of traces has changed in `target`.
    pub selection: u32,
}

impl Identity {
    /// A hash of where the traces go, whichever they are. The second lacks the port, as releases up to version 15 wrote it.
    fn destinations(self) -> [u32; 2] {
        let host = self.target ^ self.selection ^ self.peer;
        [host ^ u32::from(self.port.unwrap_or(0)), host]
    }
}

/// One process's hold on the name of its export.
pub struct Claim {
    store: Store,
    pub name: ExporterName,
    /// The user has said that this process may reach the name's target by another peer than other processes do.
    pub accepts_any_peer: bool,
    own: OnceCell<Identity>,
    has_noted_sending: OnceCell<()>,
    is_displaced: AtomicBool,
}

impl Claim {
    pub fn new(store: &Store, name: ExporterName) -> Self {
        let (accepts_any_peer, own, has_noted_sending, is_displaced) = Default::default();
        Self { store: store.clone(), name, accepts_any_peer, own, has_noted_sending, is_displaced }
    }

    async fn tag(&self, tag: ExporterTag) -> Result<Option<u32>, StoreError> {
        self.store.exporter_tag(&self.name, tag).await
    }

    async fn set(&self, tag: ExporterTag, value: u32) -> Result<(), StoreError> {
        if self.tag(tag).await? != Some(value) {
            self.store.set_exporter_tag(&self.name, tag, value).await?;
        }
        Ok(())
    }

    /// The target that the name stands for now.
    pub async fn holder(&self) -> Result<Option<u32>, StoreError> {
        self.tag(ExporterTag::Target).await
    }

    /// Whether the name is known to stand for another peer than that of `own`.
    pub async fn has_other_peer(&self, own: Identity) -> Result<bool, StoreError> {
        if self.accepts_any_peer {
            return Ok(false);
        }
        let port = OptionFuture::from(own.port.map(|_| self.tag(ExporterTag::Port)));
        let (peer, port) = tokio::join!(self.tag(ExporterTag::Peer), port);
        Ok(peer?.is_some_and(|it| it != own.peer)
            || port.transpose()?.flatten().is_some_and(|it| Some(it) != own.port.map(u32::from)))
    }

    /// Whether the name is known to stand for anything else than `own`.
    pub async fn is_held_by_another(&self, own: Identity) -> Result<bool, StoreError> {
        let (holder, has_other_peer) = tokio::try_join!(self.holder(), self.has_other_peer(own))?;
        Ok(has_other_peer || holder.is_some_and(|it| it != own.target))
    }

    /// Whether traces were sent to `own` under this name, and to another target since.
    pub async fn is_returning(&self, own: Identity) -> Result<bool, StoreError> {
        let destinations @ [with_port, without] = own.destinations();
        let has_sent = async |it| self.tag(ExporterTag::HasSent(it)).await.map(|it| it.is_some());
        Ok((has_sent(with_port).await? || has_sent(without).await?)
            && self.tag(ExporterTag::Sender).await?.is_some_and(|it| !destinations.contains(&it))
            && self.is_held_by_another(own).await?)
    }

    /// Makes the name stand for `own`. A process does so only once, so two never take it from each other in turn.
    pub async fn take(&self, own: Identity) -> Result<(), StoreError> {
        let write = async || {
            // A process that accepts any peer leaves the peer of its running copies as it is.
            if !self.accepts_any_peer || self.holder().await? != Some(own.target) {
                self.set(ExporterTag::Peer, own.peer).await?;
                if let Some(port) = own.port {
                    self.set(ExporterTag::Port, port.into()).await?;
                }
            }
            self.set(ExporterTag::Target, own.target).await.map(|()| own)
        };
        self.own.get_or_try_init(write).await.map(drop)
    }

    /// Records that a checkpoint is about to pass traces that the backend has accepted from this process.
    pub async fn note_sending(&self) -> Result<(), StoreError> {
        let Some(own) = self.own.get() else { return Ok(()) };
        let write = async || {
            let [destination, _] = own.destinations();
            self.set(ExporterTag::HasSent(destination), 1).await?;
            self.set(ExporterTag::Sender, destination).await
        };
        self.has_noted_sending.get_or_try_init(write).await.map(drop)
    }

    /// Looks whether a process with another target has taken the name.
    pub async fn refresh(&self) -> Result<(), StoreError> {
        if let Some(&own) = self.own.get() {
            self.is_displaced.fetch_or(self.is_held_by_another(own).await?, Relaxed);
        }
        Ok(())
    }

    /// Fails unless the name still stands for this process's target. It waits for a store that is unavailable.
    pub async fn confirm(&self) -> Result<(), ExportError> {
        retry_while_unavailable(async || self.refresh().await).await?;
        self.check()
    }

    /// Fails if any [look](Self::refresh) has found the name taken.
    pub fn check(&self) -> Result<(), ExportError> {
        match self.own.get().filter(|_| self.is_displaced.load(Relaxed)) {
            None => Ok(()),
            Some(own) => {
                Err(ExportError::Displaced { name: self.name.clone(), target: own.target })
            }
        }
    }
}
