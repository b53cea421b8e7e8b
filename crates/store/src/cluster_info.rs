//! The cluster info (node addresses and output progress) and the reason for a halt.
//!
//! These objects are replaced all the time. The output does not depend on
//! them: if they are lost, `etg status` merely has less to say.

use object_store::path::Path;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::envelope::Envelope;
use crate::{Store, StoreError};

const CLUSTER_INFO: &str = "cluster-info";
/// The reason for a halt has its own object, because a standby that takes over replaces the cluster
/// info immediately.
const HALT: &str = "halt";

impl Store {
    /// Reads the cluster info. Returns `None` if it is missing, damaged or not a `T`.
    pub async fn cluster_info<T: DeserializeOwned>(&self) -> Result<Option<T>, StoreError> {
        self.get_if_intact(&CLUSTER_INFO.into()).await
    }

    /// Replaces the cluster info. A cluster that starts on a full disk must still be found, so there
    /// the old file is written over. Its checksum keeps a reader from using half of each.
    pub async fn write_cluster_info(&self, info: &impl Serialize) -> Result<(), StoreError> {
        let (name, object) = (CLUSTER_INFO.into(), Envelope::of_json(info));
        match (self.replace(&name, &object).await, &self.folder) {
            (Err(error), Some(folder)) => {
                folder.overwrite(&name, object.bytes()).await.or(Err(error))
            }
            (replaced, _) => replaced,
        }
    }

    /// The reason why a planner halted. Returns `None` if a planner has made progress since.
    pub async fn halt(&self) -> Result<Option<String>, StoreError> {
        self.get_if_intact(&HALT.into()).await
    }

    /// Replaces the reason for a halt.
    pub async fn write_halt(&self, reason: &str) -> Result<(), StoreError> {
        self.replace(&HALT.into(), &Envelope::of_json(&reason)).await
    }

    /// Deletes the reason for a halt, if there is one.
    pub async fn forget_halt(&self) -> Result<(), StoreError> {
        if self.is_visible(&HALT.into()).await? { self.delete(&HALT.into()).await } else { Ok(()) }
    }

    pub(crate) async fn get_if_intact<T: DeserializeOwned>(
        &self,
        name: &Path,
    ) -> Result<Option<T>, StoreError> {
        match self.get_as(name, |envelope| envelope.json()).await {
            Err(StoreError::Damaged { .. }) => Ok(None),
            object => object,
        }
    }
}
