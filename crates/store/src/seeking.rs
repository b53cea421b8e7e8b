//! Finds a place in the output by the time at which it was written.

use std::time::SystemTime;

use etg_core::WindowId;
use futures::future::try_join_all;

use crate::names::plan_name;
use crate::{Store, StoreError};

/// So many plans are probed at once.
const PROBES: u64 = 16;

impl Store {
    /// The first window from `from` on that may have a span which entered its stream at `time` or later.
    ///
    /// It goes by when the plans were last modified. A plan that was copied or repaired, or is missing, counts as newer
    /// than it is, which only makes the result earlier.
    pub async fn first_window_since(
        &self,
        from: WindowId,
        time: SystemTime,
    ) -> Result<WindowId, StoreError> {
        let is_older = |&window: &u64| async move {
            let plan = self.head(&plan_name(WindowId(window))).await?;
            Ok::<_, StoreError>(plan.is_some_and(|it| SystemTime::from(it.last_modified) < time))
        };
        let (mut first, mut end) = (from.0, from.0 + (1 << (2 * PROBES)));
        // Where the output ends is not known yet, so the first probes are ever further apart.
        let mut probes = Vec::from_iter((0..PROBES).map(|nth| first + (1 << (2 * nth)) - 1));
        while !probes.is_empty() {
            let are_older = try_join_all(probes.iter().map(is_older)).await?;
            let Some(last_older) = are_older.iter().rposition(|&it| it) else { break };
            (first, end) = (probes[last_older] + 1, *probes.get(last_older + 1).unwrap_or(&end));
            let step = (end - first).div_ceil(PROBES).max(1);
            probes = (first..end).step_by(step as usize).collect();
        }
        Ok(WindowId(first))
    }
}
