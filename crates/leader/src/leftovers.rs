//! Keeps the records of deleted traces from filling the store's disk.
//!
//! Such records stay for as long as senders may retry, so that delayed spans are still found. No limit of retention counts
//! them, or those of a burst would push out every trace for an hour. They expire by the logical clock, which stands still
//! while a full disk refuses requests. So they would never free a disk that they had filled.
//!
//! They must also give way before the disk is short, as retention then deletes traces early. So on a disk that is filling up, their
//! pages may take only a quarter of its spare room, which allows for their copies in the saved tables. Beyond that the oldest go,
//! with a warning, and a delayed span of one of their traces is not output. Like traces, they do not give way to another program, which
//! may free the space again in a moment.

use std::sync::Mutex;
use std::time::Duration;

use etg_core::WindowId;
use etg_rpc::Throttle;
use etg_store::{Disk, Store, StoreError};
use tracing::warn;

pub struct Leftovers {
    unaffordable_below: Mutex<WindowId>,
    /// For error traces and for sampled ones.
    deleted_below: Mutex<[WindowId; 2]>,
    warnings: Throttle,
    listings: Throttle,
}

impl Leftovers {
    pub fn new() -> Self {
        let (unaffordable_below, deleted_below) = Default::default();
        Self {
            unaffordable_below,
            deleted_below,
            warnings: Throttle::new(1, Duration::from_secs(60)),
            listings: Throttle::new(1, Duration::from_secs(5)),
        }
    }

    /// The records of earlier windows than this are to go with their traces.
    pub fn unaffordable_below(&self) -> WindowId {
        *self.unaffordable_below.lock().unwrap()
    }

    /// Gives up those that do not fit `disk`, of which `set_aside_bytes` are for the log.
    pub async fn fit_to(
        &self,
        store: &Store,
        disk: Disk,
        set_aside_bytes: u64,
    ) -> Result<(), StoreError> {
        let spare_bytes = |disk: Disk| disk.less(set_aside_bytes).spare_bytes();
        if spare_bytes(disk) > disk.total_bytes / 4 || !self.listings.allows() {
            return Ok(());
        }
        let first_fitting = |disk| store.leftover_records_fit_from(spare_bytes(disk) / 4);
        // To tell who has filled the disk takes long, so that is left until it matters.
        if first_fitting(disk).await? <= self.unaffordable_below() {
            return Ok(());
        }
        let Some(disk) = store.disk_without_others().await? else { return Ok(()) };
        let window = first_fitting(disk).await?;
        if window > self.unaffordable_below() {
            *self.unaffordable_below.lock().unwrap() = window;
            if self.warnings.allows() {
                warn!(
                    "the store's disk is nearly full, so deleted traces are forgotten early, and \
                     their delayed spans are not output; free some space"
                );
            }
        }
        Ok(())
    }

    /// Deletes those that are given up, unless they are still `counted_from` these windows on, for each class.
    pub async fn sweep(
        &self,
        store: &Store,
        counted_from: [WindowId; 2],
    ) -> Result<(), StoreError> {
        let below = counted_from.map(|it| it.min(self.unaffordable_below()));
        if below != *self.deleted_below.lock().unwrap() {
            store.delete_leftover_records(below).await?;
            *self.deleted_below.lock().unwrap() = below;
        }
        Ok(())
    }
}
