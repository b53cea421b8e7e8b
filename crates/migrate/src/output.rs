//! Copies all that a reader of the old store sees, which is every part before the first that is missing.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use etg_span::TraceId;
use etg_store::Section;
use etg_stream::Position;
use futures::{StreamExt, TryStreamExt};

use crate::old::{OldPlan, OldStore, Standing, damage};
use crate::windows::Windows;

/// Copies of a span count once for this long, so older parts need no records.
const RECORDS_MILLIS: u64 = 24 * 3_600_000;

/// How far the old output went.
#[derive(Default)]
pub struct Copied {
    pub standing: Standing,
    /// See [`Migrated::further`](etg_store::Migrated::further).
    pub further: Vec<(Vec<Position>, Vec<TraceId>)>,
    pub given_up_parts: u64,
    /// The traces of each window whose plan is still needed, where traces can be held.
    recent: BTreeMap<u64, Vec<TraceId>>,
}

impl Copied {
    pub fn recent_traces(&self) -> BTreeSet<TraceId> {
        self.recent.values().flatten().copied().collect()
    }

    /// Notes that the window of `plan` has all its parts, and forgets the traces that no longer matter by that.
    fn finish(&mut self, old: &OldStore, plan: OldPlan) {
        let is_in_time = old.is_reach_in_time();
        let all_until = plan.output_until(is_in_time, Section::Late);
        self.further.retain(|(until, _)| until.iter().zip(&all_until).any(|(own, all)| own > all));
        // A window of a backlog has very many traces, and the listed errors tell which few of them matter.
        if !is_in_time && old.lists_errors() {
            self.further.clear();
        }
        self.recent = self.recent.split_off(&plan.first_plan_needed);
        self.standing.finished = Some(plan);
    }
}

pub async fn copy(old: &OldStore, windows: &mut Windows<'_>) -> Result<Copied> {
    let (mut copied, is_in_time) = (Copied::default(), old.is_reach_in_time());
    let Some(newest) = old.newest_plan().await? else { return Ok(copied) };
    let mut plans = old.retained_plans().boxed_local();
    while let Some(plan) = plans.try_next().await? {
        let needs_records = plan.window >= newest.first_plan_needed
            || plan.time.saturating_add(RECORDS_MILLIS) >= newest.time;
        let (mut parts, mut count) = (old.parts(&plan).boxed_local(), 0);
        while let Some(Some(part)) = parts.try_next().await? {
            count += 1;
            copied.given_up_parts += u64::from(!part.loss().is_empty());
            let ids = windows.copy(part, &plan, needs_records).await?;
            for ids in ids.chunk_by(|a, b| a.0 == b.0) {
                let until = plan.output_until(is_in_time, ids[0].0);
                copied.further.push((until, ids.iter().map(|it| it.1).collect()));
            }
            if is_in_time && old.lists_errors() {
                copied.recent.entry(plan.window).or_default().extend(ids.iter().map(|it| it.1));
            }
        }
        drop(parts);
        if count < plan.shards {
            ensure!(
                plan.window >= newest.finished_below && !old.has_ended().await?,
                damage(&format!("a part of window {}", plan.window), "missing")
            );
            copied.standing.unfinished = Some(plan);
            break;
        }
        copied.finish(old, plan);
    }
    Ok(copied)
}
