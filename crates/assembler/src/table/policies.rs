//! What the table does for the [verdicts](crate::judging) on its rows.
//!
//! Rate limits need the demand of the last seconds. Each window that changes it records it, so a table that is rebuilt
//! goes on with the same.

use etg_core::Plan;
use etg_policy::{Demand, Policies};
use etg_rpc::protocol::CallError;
use etg_span::TraceKey;
use etg_store::PartWriter;
use etg_table::IndexKind;
use futures::TryStreamExt;

use super::examining::Due;
use super::indexes::Additions;
use super::pasts::PastLookup;
use super::{RecordedDemand, Table, table_of};
use crate::judging::Judge;

impl<'a> Table<'a> {
    /// The judge for the window of `plan`, which has these `policies`.
    pub(super) async fn judge<'p>(
        &mut self,
        plan: &Plan,
        policies: &'p Policies,
    ) -> Result<Judge<'p>, CallError> {
        let (mut judge, table) =
            (Judge::new(policies, plan, self.assembler.manifest.input), table_of(plan));
        let from = table.pending_from.max(table.sharding.since).max(plan.revision.first_window);
        if self.demand.is_none() {
            let mut scan = self.indexes.scan::<RecordedDemand>(
                self.assembler,
                IndexKind::Demand,
                from..plan.window,
            );
            let mut newest = RecordedDemand::default();
            while let Some((recorded, windows)) =
                self.assembler.watchdog.during(scan.try_next()).await?
            {
                let recorded = recorded.into_iter().filter(|it| windows.contains(&it.0));
                newest = recorded.fold(newest, |a, b| std::cmp::max_by_key(a, b, |it| it.0));
            }
            self.demand = Some(newest);
        }
        if let Some((_, time, demand)) = self.demand.as_ref().filter(|it| it.0 >= from) {
            judge.demand = demand.clone();
            judge.demand.fade(plan.time.since(*time));
        }
        Ok(judge)
    }

    /// Records the `demand` after the window of `plan`, under the `key` of one of its traces.
    pub(super) async fn record_demand(
        &mut self,
        plan: &Plan,
        (key, demand): (TraceKey, Demand),
        part: &mut PartWriter<'a>,
    ) -> Result<(), CallError> {
        let (recorded, mut additions) =
            (self.demand.insert((plan.window, plan.time, demand)), Additions::default());
        let encoded = additions.push(key, |value| IndexKind::encode(recorded, value));
        if part.push_record(IndexKind::Demand, key, encoded) {
            self.assembler.watchdog.during(part.flush_pages()).await?;
        }
        Ok(self.indexes.add(IndexKind::Demand, plan.window, &mut additions)?)
    }

    /// Finds out which traces of `batch` were output as sampled traces within the lookback.
    pub(super) async fn find_superseded(
        &mut self,
        plan: &Plan,
        batch: &mut [Due],
    ) -> Result<(), CallError> {
        let windows = plan.first_plan_needed..plan.window;
        if plan.may_sample() && self.indexes.has_any(IndexKind::SampledRecords, &windows) {
            let keys = batch.iter().map(|it| it.key).collect();
            let mut lookup = PastLookup::new(keys, windows, usize::MAX).of_sampled();
            let pasts = lookup.next(self.assembler, &self.indexes).await?.unwrap_or_default();
            for due in batch {
                due.was_sampled =
                    pasts.get(&(due.key, due.id)).is_some_and(|it| it.active_in.is_some());
            }
        }
        Ok(())
    }
}
