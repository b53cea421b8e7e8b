//! The objects that tell the holder of a claim to make a new one.

use etg_core::SlotClaim;
use etg_store::StoreError;
use object_store::path::Path;

use crate::objects::Objects;

/// Revokes `claim`, whether or not it has been made. In a folder that is needless, as writers list the floors every time.
pub async fn revoke(objects: &Objects, claim: SlotClaim) -> Result<(), StoreError> {
    if objects.folder.is_some() || claim.epoch == 0 {
        return Ok(());
    }
    objects.ensure(&revocation(claim), Default::default()).await
}

pub async fn is_revoked(objects: &Objects, claim: SlotClaim) -> Result<bool, StoreError> {
    objects.exists(&revocation(claim)).await
}

fn revocation(SlotClaim { slot, epoch }: SlotClaim) -> Path {
    format!("revoked/{slot:03}-{epoch:012}").into()
}
