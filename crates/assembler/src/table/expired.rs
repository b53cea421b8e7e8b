//! Finds out whether a trace that looks complete had spans which have left the lookback.
//!
//! Take a lookback of 5 minutes. A trace's spans enter at 0:00, the request with its root is sent again at 2:00, and it
//! fails at 6:00. Its row gets the root and the error, and no open end shows that the other spans are gone. Only the root's
//! own times say that it is old, and a prompt root on a slow clock says the same. So postings are kept
//! [beyond the lookback](etg_core::ExpiredPostings). A trace that seems old is looked up there before it is released
//! without a mark, and is marked if any block has a span of it that its row lacks. Other traces cost nothing.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use etg_core::{Plan, TablePlan, WindowId};
use etg_store::StoreError;
use etg_table::{ExpiredSpans, IndexKind};

use super::examining::{Due, Request};
use super::listing::blocks_of;
use super::reader::{SpanReader, Stored};
use super::rows::Kept;
use super::search::{for_each_posting, lacks};
use super::spans::Spans;
use super::survey::start_time;
use super::{Table, table_of};
use crate::sorter::SpillError;
use etg_rpc::protocol::CallError;

impl Table<'_> {
    /// Sets [`Due::expired`] for the first row of `batch`, and for the others that may need it.
    pub(super) async fn find_expired(
        &mut self,
        plan: &Plan,
        batch: &mut [Due],
    ) -> Result<(), CallError> {
        let from = table_of(plan).expired_postings.kept_from().unwrap_or(plan.window);
        let are_all_known = self.list_expired_again(from).await? && !self.has_lost_expired(plan)
            || self.guesses.is_some();
        self.is_degraded |= !are_all_known;
        let mut keys = BTreeSet::from([batch[0].key]);
        for &Due { key, id, request, .. } in &batch[1..] {
            let check = |kept: &mut Kept| match kept.row.as_pending() {
                Some(pending) => {
                    let millis = self.origins[&pending.origin].0.forgotten_until_millis;
                    let millis = millis.max(table_of(plan).forgotten_ahead_until_millis);
                    has_start_by(self.assembler.manifest.input, &self.spans, kept, millis)
                }
                None => Ok(false),
            };
            let is_old = self.rows.with(key, id, check).map_err(SpillError::from)?.transpose()?;
            keys.extend((is_old == Some(true) || request == Request::Keep).then_some(key));
        }
        let mut lacking = BTreeSet::new();
        let take = |key, value: &[u8], windows: &Range<WindowId>| {
            let check = |rows: &mut Vec<Kept>| {
                for_each_posting(value, windows, |posting| {
                    let rows =
                        rows.iter().filter(|it| lacks(&it.row, posting.block, &self.unowned));
                    lacking.extend(rows.map(|it| it.row.id));
                })
            };
            self.rows.with_key(key, check).map_err(SpillError::from)??;
            Ok(ControlFlow::Continue(()))
        };
        let index = (IndexKind::Postings, from..plan.window.next());
        _ = self.indexes.find(self.assembler, index, &Vec::from_iter(keys), take).await?;
        for due in batch {
            due.expired = Some(match (lacking.contains(&due.id), are_all_known) {
                (true, _) => ExpiredSpans::Some,
                (false, true) => ExpiredSpans::None,
                (false, false) => ExpiredSpans::Unknown,
            });
        }
        Ok(())
    }

    /// Whether some of the postings that an earlier table has found lost would still be kept.
    fn has_lost_expired(&self, plan: &Plan) -> bool {
        let TablePlan { expired_postings, remembers_from, .. } = table_of(plan);
        let kept_since = remembers_from.minus(expired_postings.millis_before(*remembers_from));
        kept_since < self.indexes.state.lock().unwrap().unknown_before.0
    }

    /// A lookback can be shorter than the time between two checkpoints. A table that is rebuilt for `plan` then lacks the postings between
    /// the newest checkpoint and the lookback. Once it has made those, the checkpoint's own count again.
    pub(super) async fn reach_saved_postings(&mut self, plan: &Plan) -> Result<(), CallError> {
        let (table, saved) =
            (table_of(plan), self.indexes.state.lock().unwrap().saved_postings.clone());
        // After the loss of a checkpoint there may be many, and they are made only if some trace needs them.
        let is_newest = table.finished.saved_below <= saved.end
            && (!saved.is_empty() || saved.end == WindowId(0));
        // Retention deletes no plan whose postings are not saved.
        if let Some(kept_from) = table.expired_postings.kept_from()
            && is_newest
            && self.assembler.manifest.input != etg_span::Format::Lines
            && self.list_expired_again(saved.end.max(kept_from).max(self.plans_from)).await?
        {
            let from = if kept_from < saved.end { saved.start } else { kept_from };
            let postings_from = &mut self.indexes.state.lock().unwrap().postings_from;
            *postings_from = from.min(*postings_from);
        }
        Ok(())
    }

    /// Makes the postings from the window `from` on that the table's files lack, as after the loss of a checkpoint or in the
    /// repair of an old part. Returns false if their plans or blocks are gone.
    async fn list_expired_again(&mut self, from: WindowId) -> Result<bool, CallError> {
        loop {
            let known_from = self.indexes.state.lock().unwrap().postings_from;
            if known_from <= from {
                return Ok(true);
            }
            let window = WindowId(known_from.0 - 1);
            let listing = match self.assembler.plans.outline(window).await {
                Err(StoreError::Damaged { .. } | StoreError::Expired { .. }) => return Ok(false),
                listing => listing?,
            };
            self.add_blocks(&listing);
            blocks_of(&listing).for_each(|it| _ = Arc::make_mut(&mut self.unowned).remove(&it.0));
            let added = self.add_released_entries(window, |_, _| true).await;
            blocks_of(&listing).for_each(|it| _ = self.listed.remove(&it.0));
            if !added? {
                return Ok(false);
            }
            self.indexes.state.lock().unwrap().postings_from = window;
        }
    }
}

/// Whether a span of `kept` began by this time, in milliseconds on its host's clock.
fn has_start_by(
    format: etg_span::Format,
    spans: &Spans,
    kept: &Kept,
    millis: u64,
) -> Result<bool, SpillError> {
    let mut reader = SpanReader::new(spans, kept);
    while let Some(Stored { span, .. }) = reader.next()? {
        if start_time(format, kept.row.id, span.bytes).is_some_and(|it| it / 1_000_000 <= millis) {
            return Ok(true);
        }
    }
    Ok(false)
}
