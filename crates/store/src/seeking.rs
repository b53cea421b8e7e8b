//! Finds a place in the output by the time at which it was written, or at which its spans started.

use std::time::SystemTime;

use etg_core::{Plan, WindowId};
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

    /// The first window from `from` on that may have a span which started at `nanos` or later, by its host's clock. A plan
    /// that is missing, or does not know, only makes the result earlier.
    pub async fn first_window_with_start(
        &self,
        from: WindowId,
        nanos: u64,
    ) -> Result<WindowId, StoreError> {
        let is_earlier = |latest: Option<u64>| latest.is_some_and(|it| it < nanos);
        let has_only_earlier = async |window: u64| {
            let plan = self.intact_plan(WindowId(window)).await?;
            Ok::<_, StoreError>(is_earlier(plan.and_then(|it| it.latest_start_nanos)))
        };
        let last_of = |group: u64| (group + 1).saturating_mul(Plan::GROUP_LENGTH) - 1;
        let mut group = from.0 / Plan::GROUP_LENGTH;
        loop {
            let probes = (group..group + PROBES).map(|it| has_only_earlier(last_of(it)));
            let passed = try_join_all(probes).await?.into_iter().take_while(|&it| it).count();
            group += passed as u64;
            if (passed as u64) < PROBES {
                break;
            }
        }
        // Within a group, the latest start only rises.
        let (mut first, mut last) = (from.0.max(group * Plan::GROUP_LENGTH), last_of(group));
        while first < last {
            let middle = u64::midpoint(first, last);
            if has_only_earlier(middle).await? { first = middle + 1 } else { last = middle }
        }
        let plan = self.intact_plan(WindowId(first)).await?;
        let mut summaries = plan.iter().flat_map(|it| &it.part_summaries);
        let window = match summaries.find(|it| !is_earlier(it.latest_start_nanos)) {
            Some(summary) => summary.window,
            // The parts of the windows that the plan before had left unfinished are in no summary that was looked at.
            None => {
                let previous = self.intact_plan(WindowId(first.saturating_sub(1))).await?;
                previous.map_or(from, |it| it.finished_below)
            }
        };
        Ok(window.max(from))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use etg_core::{Bounds, PartSummary, Settings};

    use super::*;

    #[tokio::test]
    async fn the_first_part_with_a_late_start_is_found_in_any_group() {
        const WINDOWS: u64 = 18 * Plan::GROUP_LENGTH;
        const AHEAD: WindowId = WindowId(Plan::GROUP_LENGTH - 2);
        let (store, mut previous) = (Store::in_memory(), None::<Arc<Plan>>);
        // Each window's spans start at its number, but for one. A plan records the window two before it as finished.
        for number in 0..WINDOWS {
            let mut plan =
                Plan::empty(WindowId(number), Settings::new(Bounds::lines(0), Vec::new()), 1);
            plan.finished_below = WindowId(number.saturating_sub(1));
            plan.part_summaries.extend(number.checked_sub(2).map(WindowId).map(|window| {
                let (shard, digest, bytes, output, table, gaps) = Default::default();
                let latest_start_nanos = Some(if window == AHEAD { 5_000 } else { window.0 });
                PartSummary {
                    window,
                    shard,
                    digest,
                    bytes,
                    output,
                    table,
                    gaps,
                    latest_start_nanos,
                }
            }));
            plan.latest_start_nanos =
                Plan::latest_start_after(previous.as_deref(), &plan.part_summaries);
            store.create_plan(previous.insert(Arc::new(plan)).clone(), &[]).await.unwrap();
        }
        for (from, nanos, expected) in [
            (0, 700, 700),
            (0, 4_000, AHEAD.0),
            (2_100, 4_000, 4_000),
            (0, 17_500, 17_500),
            (0, u64::MAX, WINDOWS - 2),
            (WINDOWS + 9, 0, WINDOWS + 9),
        ] {
            let found = store.first_window_with_start(WindowId(from), nanos).await.unwrap();
            assert_eq!(found, WindowId(expected), "from {from}, at {nanos}");
        }
    }
}
