//! Touches the rows that a window must look at although it has nothing new of them. `holds` says where they are.

use std::sync::atomic::Ordering::Relaxed;

use etg_rpc::protocol::CallError;
use etg_span::TraceId;
use etg_table::{BlockId, Class, Pending, Window};

use super::Table;
use super::holds::FirstError;
use super::rows::Kept;
use crate::sorter::SpillError;

impl Table<'_> {
    /// Touches the rows that [are due](etg_table::Row::is_due), or all if the plan says so. It leaves out those whose
    /// [last survey](super::last_survey) shows that they stay held.
    pub(super) async fn touch_due(&mut self, window: &Window<'_>) -> Result<(), CallError> {
        let alike_from = self.surveys_alike_from.as_ref().map_or(window.plan.window, |it| it.0);
        let is_due = |Kept { row, last_survey, .. }: &Kept| {
            (window.table.examines_all || row.is_due(window))
                && !last_survey.is_some_and(|it| it.still_holds(row, window, alike_from))
        };
        for group in self.holds.take_due(window, alike_from) {
            self.touch_members(window, group, |_| true, is_due).await?;
        }
        Ok(())
    }

    /// Touches the sampled rows whose first trigger counts as in one of the `owned` blocks. After a [revisit](super::overlap),
    /// that block need have no span of theirs.
    pub(super) async fn touch_revisited(
        &mut self,
        window: &Window<'_>,
        owned: &[BlockId],
    ) -> Result<(), CallError> {
        if window.plan.revision.replaced.is_empty() {
            return Ok(());
        }
        for group in self.holds.groups_in(owned) {
            let is_sampled = |kept: &Kept| kept.row.class() == Class::Sampled;
            self.touch_members(window, group, |it| it.class == Class::Sampled, is_sampled).await?;
        }
        Ok(())
    }

    /// Touches the rows that [lack a snapshot](etg_table::Row::lacks_snapshot). Any that stays without one is noted again afterwards.
    pub(super) async fn touch_unshown(&mut self, window: &Window<'_>) -> Result<(), CallError> {
        for group in Vec::from_iter(self.holds.unshown(window)) {
            let lacks_snapshot = |kept: &Kept| kept.row.lacks_snapshot(window);
            self.touch_members(window, group, |it| it.shown.is_none(), lacks_snapshot).await?;
            self.holds.set_unshown(group, false);
        }
        Ok(())
    }

    /// Touches each row of `group` that `is_wanted`. That takes its older spans, which are searched for if it `may_be_wanted`.
    async fn touch_members(
        &mut self,
        window: &Window<'_>,
        group: FirstError,
        may_be_wanted: fn(&Pending) -> bool,
        is_wanted: impl Fn(&Kept) -> bool,
    ) -> Result<(), CallError> {
        for run in self.holds.runs(group) {
            let ids = self.holds.ids(run).map_err(SpillError::from)?;
            self.assembler.work.row_checks.fetch_add(ids.len() as u64, Relaxed);
            for ids in ids.chunks(self.batch_length()) {
                let may_lack_spans = |Kept { row, .. }: &Kept| {
                    !row.pulled.is_complete && row.as_pending().is_some_and(may_be_wanted)
                };
                let needed = self.touch_among(window, (group, ids), may_lack_spans, &is_wanted)?;
                if !needed.is_empty() {
                    self.search(window.plan, needed.clone()).await?;
                    self.touch_among(window, (group, &needed), |_| false, &is_wanted)?;
                }
                self.sort_touched().await?;
            }
        }
        Ok(())
    }

    /// Touches those of `ids` that have a row in `group` which `is_wanted`. It returns the rows that `must_wait` instead.
    ///
    /// In a wave most rows are in temporary files, and most of those belong to a later piece. So this changes and moves none.
    fn touch_among(
        &mut self,
        window: &Window<'_>,
        (group, ids): (FirstError, &[TraceId]),
        must_wait: impl Fn(&Kept) -> bool,
        is_wanted: impl Fn(&Kept) -> bool,
    ) -> Result<Vec<TraceId>, SpillError> {
        let mut waiting = Vec::new();
        for &id in ids {
            self.rows.view(id.key(self.secret), id, |kept| {
                let is_member = kept.row.as_pending().is_some_and(|it| it.first_error == group);
                if is_member && must_wait(kept) {
                    waiting.push(id);
                } else if is_member {
                    self.holds.note(kept, window);
                    self.touched.extend(is_wanted(kept).then_some(id));
                }
            })?;
        }
        Ok(waiting)
    }
}
