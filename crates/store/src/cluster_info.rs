//! The planner's cluster info, and the reason for a halt: the only objects that are replaced. No output
//! depends on them, and losing them costs only some of what `etg status` says.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::envelope::Envelope;
use crate::{Store, StoreError};

const CLUSTER_INFO: &str = "note";
/// Apart from the cluster info, which any stand-in replaces at once.
const HALT: &str = "halt";

impl Store {
    /// The cluster info, unless there is none that can be read as a `T`.
    pub async fn cluster_info<T: DeserializeOwned>(&self) -> Result<Option<T>, StoreError> {
        self.legible(CLUSTER_INFO).await
    }

    /// Replaces the cluster info.
    pub async fn write_cluster_info(&self, info: &impl Serialize) -> Result<(), StoreError> {
        self.replace(&CLUSTER_INFO.into(), &Envelope::of_json(info)).await
    }

    /// Why a planner halted, unless one has worked well since.
    pub async fn halt(&self) -> Result<Option<String>, StoreError> {
        self.legible(HALT).await
    }

    /// Replaces the reason for a halt.
    pub async fn write_halt(&self, reason: &str) -> Result<(), StoreError> {
        self.replace(&HALT.into(), &Envelope::of_json(&reason)).await
    }

    /// Deletes the reason for a halt, if there is one.
    pub async fn forget_halt(&self) -> Result<(), StoreError> {
        if self.is_visible(&HALT.into()).await? { self.delete(&HALT.into()).await } else { Ok(()) }
    }

    async fn legible<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, StoreError> {
        match self.get_as(&name.into(), |envelope| envelope.json()).await {
            Err(StoreError::Damaged { .. }) => Ok(None),
            object => object,
        }
    }
}
