//! Which traces a window has left held.
//!
//! A snapshot alone does not show that its trace is still held. Usually the trace follows in a later
//! window, but one whose error spans were lost in an accepted gap is given up without a word.

use etg_core::{Carried, Plan, TraceId};

use crate::{CarriedPages, PartStatus, Store, StoreError};

impl Store {
    /// How many traces the window of `plan` has left held, unless one of its parts is not readable.
    pub async fn count_held(&self, plan: &Plan) -> Result<Option<u64>, StoreError> {
        let mut held = 0_u64;
        for shard in plan.shards().filter(|_| plan.may_carry()) {
            match self.part_status(plan.window, shard).await? {
                PartStatus::Written(part) => held = held.saturating_add(part.carried.held),
                PartStatus::Absent | PartStatus::Damaged => return Ok(None),
            }
        }
        Ok(Some(held))
    }

    /// Whether the window of `plan`, which must be finished, has left the trace `id` held.
    pub async fn is_held(&self, plan: &Plan, id: TraceId) -> Result<bool, StoreError> {
        let Some(shard) = plan.shard_of(id.fingerprint()).filter(|_| plan.may_carry()) else {
            return Ok(false);
        };
        let Some(mut pages) = CarriedPages::of_part(self, plan.window, shard).await? else {
            return Ok(false);
        };
        while let Some(traces) = pages.next().await? {
            if let Some(trace) = traces.iter().find(|trace| trace.id == id) {
                return Ok(matches!(trace.state, Carried::Held { .. }));
            }
        }
        Ok(false)
    }
}
