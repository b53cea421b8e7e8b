//! What the table does for the [verdicts](crate::judging) on its rows.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use etg_core::{Export, Plan, WindowId};
use etg_policy::Policies;
use etg_rpc::protocol::CallError;
use etg_span::TraceKey;
use etg_store::PartWriter;
use etg_synopsis::Analyser;
use etg_table::{Class, IndexKind, Record};

use super::arrival::terms_of;
use super::examining::Due;
use super::panel::{Budgets, Panel};
use super::pasts::PastLookup;
use super::states::limits_from;
use super::{Table, table_of};
use crate::judging::Judge;

impl<'a> Table<'a> {
    /// The judges for the window of `plan`, which has these `analysers`.
    pub(super) async fn panel<'p>(
        &mut self,
        plan: &'p Plan,
        analysers: &'p [Arc<Analyser>],
    ) -> Result<Panel<'p>, CallError> {
        let mut judges = Vec::new();
        for analyser in analysers {
            judges.push(match analyser.policies() {
                Some(policies) => Some(self.judge(plan, policies).await?),
                None => None,
            });
        }
        Ok(Panel::new(plan, judges))
    }

    async fn judge<'p>(
        &mut self,
        plan: &Plan,
        policies: &'p Policies,
    ) -> Result<Judge<'p>, CallError> {
        let mut judge = Judge::new(policies, plan, self.assembler.manifest.input);
        let known = self.states.rate_limits.take();
        let recorded =
            self.state_from(known, IndexKind::RateBudgets, limits_from(plan)..plan.window).await?;
        let limits = self.states.rate_limits.insert(recorded).2.get(&judge.policies_hash());
        judge
            .limits
            .insert(limits.cloned().unwrap_or_default())
            .begin_window(policies, terms_of(plan));
        Ok(judge)
    }

    /// Records the rate limits of a panel, which the window of `plan` has changed. It has judged a trace with this `key`.
    pub(super) async fn record_rate_limits(
        &mut self,
        plan: &Plan,
        key: TraceKey,
        budgets: Budgets,
        part: &mut PartWriter<'a>,
    ) -> Result<(), CallError> {
        let index = (IndexKind::RateBudgets, key);
        self.states.rate_limits = Some(self.record_state(plan, index, budgets, part).await?);

        Ok(())
    }

    /// Sets [`Due::was_vetoed`] for the rows of `batch`.
    pub(super) async fn find_vetoed(
        &mut self,
        plan: &Plan,
        batch: &mut [Due],
    ) -> Result<(), CallError> {
        let sampled = batch.iter().filter(|it| it.is_pending && it.class == Class::Sampled);
        let keys = Vec::from_iter(BTreeSet::from_iter(sampled.map(|it| it.key)));
        let mut vetoed = BTreeSet::new();
        let take = |_, value: &[u8], windows: &Range<WindowId>| {
            for record in IndexKind::decode::<Record>(value) {
                let record = record?;
                let counts = record.is_veto() && windows.contains(&record.window());
                vetoed.extend(counts.then(|| record.id()));
            }
            Ok(ControlFlow::Continue(()))
        };
        let index = (IndexKind::SampledRecords, plan.sampled_records_from()..plan.window);
        _ = self.indexes.find(self.assembler, index, &keys, take).await?;
        batch.iter_mut().for_each(|it| it.was_vetoed = Some(vetoed.contains(&it.id)));
        Ok(())
    }

    /// Finds out which traces of `batch` were output as sampled traces within the lookback, or left out by a rate limit.
    pub(super) async fn find_superseded(
        &mut self,
        plan: &Plan,
        batch: &mut [Due],
    ) -> Result<(), CallError> {
        // The lookback of a held row began that much earlier. Windows differ in length, so the margin is twice that.
        let table = table_of(plan);
        let held_for = plan.window.0.saturating_sub(table.pending_from.0);
        let from = WindowId(plan.first_plan_needed.0.saturating_sub(2 * held_for));
        let from = from.max(table.records_from).min(plan.first_plan_needed);
        // A live table may still have expired records, but a rebuilt one has not.
        let windows = from.max(table.sampled_expired_below)..plan.window;
        if plan.may_sample() && self.indexes.has_any(IndexKind::SampledRecords, &windows) {
            let keys = batch.iter().map(|it| it.key).collect();
            let mut lookup = PastLookup::new(keys, windows, usize::MAX).of_sampled();
            let mut dues = Vec::from_iter(batch);
            while let Some((pasts, dues)) =
                lookup.next_with((self.assembler, &self.indexes), &mut dues, |it| it.key).await?
            {
                for due in dues {
                    let past = pasts.get(&(due.key, due.id));
                    due.refusal = past.and_then(|it| Some(it.rarities.as_ref()?.refusal?.1));
                    let past = past.filter(|it| it.active_in.is_some());
                    due.was_sampled = past.is_some();
                    due.exported_in = past
                        .filter(|it| matches!(it.export, Export::Sent(_)))
                        .and_then(|it| it.released_in);
                }
            }
        }
        Ok(())
    }
}
