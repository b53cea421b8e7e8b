//! Lets readers pass a finished window whose plan is damaged or missing.
//!
//! The window's traces are in its parts, and a reader needs little of the plan: how many parts there are, the
//! checksum by which they name their plan, and the settings. The parts and the later plans still have all of that. So a
//! *stand-in* takes the plan's name, and no trace is lost. What is lost is the evidence for those traces, and the list of
//! the blocks that were new in that window. Whoever asks a stand-in for its blocks is told that it is damaged.

use std::sync::Arc;

use etg_core::{Plan, Shard, StreamPlan, WindowId};

use crate::envelope::{Content, Envelope};
use crate::store::{StandInHeader, plan_name, window_object};
use crate::{Store, StoreError};

impl Store {
    /// The retained, finished windows whose plans are damaged or missing, newest first. It reads every plan.
    /// Nothing can stand in for the newest, so it fails if that is lost.
    pub async fn lost_plans(&self) -> Result<Vec<WindowId>, StoreError> {
        let has_ended = self.has_ended().await?;
        let Some(latest) = self.latest_plan().await? else { return Ok(Vec::new()) };
        let end = if has_ended { latest.window } else { latest.finished_below };
        if has_ended && !latest.is_last() {
            return Err(StoreError::damaged(&plan_name(latest.window.next()), "missing"));
        }
        let mut lost = Vec::new();
        for window in (self.low_watermark().await?.window.0..end.0).rev().map(WindowId) {
            match self.existing_plan(window).await {
                Ok(_) => {}
                Err(StoreError::Damaged { .. }) => lost.push(window),
                Err(StoreError::Expired { .. }) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(lost)
    }

    /// Puts a stand-in in the place of a lost plan. The next window must have a plan or a stand-in.
    pub async fn give_up_plan(&self, window: WindowId) -> Result<(), StoreError> {
        let (name, shards) = (plan_name(window), self.count_parts(window).await?);
        let mut checksum = None;
        for shard in (0..shards).filter_map(|index| Shard::new(index, shards)) {
            if checksum.is_none()
                && let Some((Some(header), _)) = self.part_header(window, shard).await?
            {
                checksum = Some(header.plan);
            }
        }
        let plan = stand_in(self.existing_plan(window.next()).await?.shared(), window, shards);
        if !plan.is_plausible() {
            return Err(StoreError::damaged(&name, "lost, and nothing can stand in for it"));
        }
        let mut content = Content::default();
        serde_json::to_writer(&mut content, &plan).expect("a plan is plain data");
        content.push(b"\n");
        let header = StandInHeader { stands_in_for: checksum.unwrap_or_default() };
        self.replace(&name, &Envelope::new(&header, content)).await?;
        self.make_durable(&name).await
    }

    /// By the parts that are there, and by their summaries, which also name those that are lost.
    async fn count_parts(&self, window: WindowId) -> Result<u32, StoreError> {
        let recorded = self.part_summaries(window).await?.into_iter().map(|it| it.shard);
        let (prefix, names) =
            (window_object(window, "-"), self.list_beside(&plan_name(window)).await?);
        let present = names.iter().filter_map(|name| {
            name.as_ref().strip_prefix(prefix.as_ref())?.strip_suffix(".part")?.parse::<u32>().ok()
        });
        Ok(recorded.chain(present).max().map_or(0, |last| last.saturating_add(1)))
    }
}

/// A plan for `window` with the settings of the `next` one, which claims to have read nothing.
fn stand_in(next: Arc<Plan>, window: WindowId, shards: u32) -> Plan {
    let mut plan = Plan { window, shards, errors_max: shards.into(), ..Arc::unwrap_or_clone(next) };
    plan.streams.fill(StreamPlan::default());
    plan.pending_cuts.clear();
    plan.part_summaries.clear();
    plan.quiet_windows = 0;
    let mut windows = vec![&mut plan.first_plan_needed, &mut plan.finished_below];
    if let Some(table) = &mut plan.table {
        (table.admits, table.earlier_sharding) = (window..window, None);
        if shards > 0 {
            table.sharding.count = shards;
        }
        windows.extend([&mut table.sharding.since, &mut table.follows, &mut table.pending_from]);
        windows.extend([&mut table.unowned_from, &mut table.records_from]);
    }
    windows.into_iter().for_each(|other| *other = window.min(*other));
    plan
}
