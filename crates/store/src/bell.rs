//! A bell is a small object that is replaced whenever something in its folder has changed.
//!
//! A bucket charges twelve times as much for a listing as for a read. So those who watch a folder read its bell often, and list it
//! only when that has rung. A ring can be lost with its process, so they also list now and then without one.

use object_store::path::Path;

use crate::envelope::Envelope;
use crate::{Store, StoreError};

const BELL: &str = "bell";

impl Store {
    /// Rings the bell of `folder`. The `nonce` must be random.
    pub(crate) async fn ring(&self, folder: Path, nonce: u64) -> Result<(), StoreError> {
        self.replace(&folder.join(BELL), &Envelope::of_json(&nonce)).await
    }

    /// A number that differs after each ring in `folder`.
    pub(crate) async fn last_ring(&self, folder: Path) -> Result<u64, StoreError> {
        Ok(self.get_if_intact(&folder.join(BELL)).await?.unwrap_or(0))
    }
}
