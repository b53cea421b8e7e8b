//! The floor: the oldest window that is kept. It is recorded before anything is deleted.
//!
//! Deleting an object lets "create if absent" succeed a second time, so what lies below the floor
//! may be the work of a node that slept through the deletion. Hence one rule: a plan counts only if
//! the floor, read **after** the plan was created or read, is not above it.
//!
//! Floors are numbered without gaps and never deleted, so one request shows that none is new.

use std::sync::Mutex;

use etg_core::WindowId;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::envelope::Envelope;
use crate::{Store, StoreError, StoredPlan};

/// What retention has given up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    /// The output starts with this window.
    pub window: WindowId,
    /// Plans are kept from here on, as later ones inherit from them.
    pub plans_from: WindowId,
}

/// How many floors a handle has seen, and the last of them.
#[derive(Debug, Default)]
pub(crate) struct KnownFloor(Mutex<(u64, Floor)>);

impl KnownFloor {
    fn get(&self) -> (u64, Floor) {
        *self.0.lock().unwrap()
    }

    fn learn(&self, count: u64, floor: Floor) {
        let mut known = self.0.lock().unwrap();
        if count > known.0 {
            *known = (count, floor);
        }
    }
}

pub(crate) fn floor_name(number: u64) -> Path {
    format!("floors/{number:010}").into()
}

impl Store {
    /// The floor as it was at some time during this call.
    pub async fn floor(&self) -> Result<Floor, StoreError> {
        Ok(self.count_floors().await?.1)
    }

    async fn count_floors(&self) -> Result<(u64, Floor), StoreError> {
        let (known, floor) = self.known_floor.get();
        let count = self.first_absent(known, floor_name).await?;
        if count == known {
            return Ok((known, floor));
        }
        let name = floor_name(count - 1);
        let floor = self.get_as(&name, |floor| floor.json()).await?;
        let floor = floor.ok_or_else(|| StoreError::damaged(&name, "missing"))?;
        self.known_floor.learn(count, floor);
        Ok((count, floor))
    }

    /// Fails with [`StoreError::Expired`] if `window` is below the floor.
    pub async fn check_retained(&self, window: WindowId) -> Result<(), StoreError> {
        let floor = self.floor().await?.window;
        if window < floor { Err(StoreError::Expired { window, floor }) } else { Ok(()) }
    }

    /// Why something of `window` could not be read: `error`, unless retention explains it.
    pub(crate) async fn explain(&self, window: WindowId, error: StoreError) -> StoreError {
        match error {
            StoreError::Expired { .. } => error,
            _ => self.check_retained(window).await.err().unwrap_or(error),
        }
    }

    /// Gives up the windows that `witness` knew to be finished, so never an unfinished one nor the
    /// newest. Returns the floor afterwards. It deletes nothing: [`Self::sweep`] does.
    pub async fn raise_floor(&self, witness: &StoredPlan) -> Result<Floor, StoreError> {
        let window = witness.finished_below.min(witness.window);
        let oldest = self.existing_plan(window).await?;
        // No later plan inherits from further back than this one.
        let plans_from = oldest.inherits.iter().copied().fold(window, WindowId::min);
        let wanted = Floor { window, plans_from };
        loop {
            // A witness from below the floor is not to be trusted, and ends here.
            let (count, floor) = self.count_floors().await?;
            if floor.window >= window {
                return Ok(floor);
            }
            if self.create(&floor_name(count), &Envelope::of_json(&wanted)).await? {
                self.known_floor.learn(count + 1, wanted);
                return Ok(wanted);
            }
        }
    }
}
