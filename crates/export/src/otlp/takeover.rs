//! Decides whether an exporter that starts may have its name, and the checkpoints under that.

use std::collections::BTreeSet;

use etg_core::Tenant;
use etg_store::{ExporterName, Manifest, Store};

use super::client::Client;
use super::progress::Progress;
use super::{Settings, probe};
use crate::ExportError;
use crate::claim::{Claim, Identity};
use crate::unavailable::retry_while_unavailable;

/// Takes the export's name for its target, which displaces every process that has another.
pub async fn claim(
    store: &Store,
    manifest: &Manifest,
    settings: &Settings,
) -> Result<Claim, ExportError> {
    let mut claim = Claim::new(store, ExporterName::Otlp(settings.name.clone()));
    claim.accepts_any_peer = settings.is_same_backend;
    let target = &settings.target;
    // Two processes that select different traces must not share a checkpoint either. The lower half stands for the query.
    let selection = settings.selection.hash() & !u32::from(u16::MAX);
    let identity = Identity {
        target: target.identity(manifest.id) ^ selection,
        peer: target.peer(manifest.id),
        port: target.port(),
        selection,
    };
    let fingerprint = target.fingerprint(manifest.id);
    let holder = retry_while_unavailable(async || claim.holder().await).await?;
    let begun = retry_while_unavailable(async || Progress::begun(store, &claim.name).await).await?;
    // An earlier release moves the checkpoints to a new target and leaves the holder. So the holder counts only for what
    // the checkpoints cannot tell.
    let has_another_query =
        holder.is_some_and(|it| target.differs_only_by_query(it ^ selection, manifest.id));
    let has_other_peer =
        retry_while_unavailable(async || claim.has_other_peer(identity).await).await?;
    if begun.iter().any(|it| it.target != fingerprint || has_another_query || has_other_peer) {
        settings.allow_takeover()?;
    }
    if !settings.is_same_backend
        && !begun.is_empty()
        && retry_while_unavailable(async || claim.is_returning(identity).await).await?
    {
        return Err(ExportError::Refused(format!(
            "since this target last had the checkpoint {}, traces were sent to another, and this one would \
             lack them; give each target a --name of its own, or --same-backend if both are one",
            settings.name
        )));
    }
    if has_other_peer || holder.is_some_and(|it| it != identity.target) {
        // A request without spans has no tenant of its own.
        let accepted = begun.iter().flat_map(|it| &it.tenants).flat_map(|it| it.accepted.clone());
        let tenants = match target.tenant_header {
            None => [Tenant::default()].into(),
            Some(_) => BTreeSet::from_iter(accepted),
        };
        probe::await_admission(Client::new(target)?, tenants).await?;
    }
    retry_while_unavailable(async || claim.take(identity).await).await?;
    Ok(claim)
}
