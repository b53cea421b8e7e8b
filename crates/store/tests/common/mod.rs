//! What the store's tests share.

use std::sync::Arc;

use etg_core::{Bounds, Plan, Settings, StreamPlan, WindowId};

/// The plan of a window that has so many parts, and that needs no earlier plan.
pub fn plan(window: u64, shards: u32) -> Arc<Plan> {
    Arc::new(Plan {
        window: WindowId(window),
        settings: Settings::new(Bounds::lines(0), Vec::new()),
        streams: vec![StreamPlan::default()],
        revision: Default::default(),
        early: Default::default(),
        early_read_end: Default::default(),
        first_plan_needed: WindowId(window),
        shards,
        shard_key: 0,
        errors_max: shards.into(),
        table: None,
        time: Default::default(),
        indexed_until: Default::default(),
        reads_from: Default::default(),
        outages: Default::default(),
        receivers: Default::default(),
        pending_cuts: Vec::new(),
        finished_below: WindowId(window),
        part_summaries: Vec::new(),
        quiet_windows: 0,
        stored_bytes: 0,
        output: Default::default(),
    })
}
