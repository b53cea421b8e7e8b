//! Finds a trace that is still to be output, among the error spans that the plans list.

use std::collections::BTreeSet;

use etg_core::{BlockEntry, WindowId};
use etg_span::TraceId;
use etg_status::StoredProgress;
use etg_store::{Store, StoreError};
use etg_stream::{Position, StreamId};
use futures::{StreamExt, TryStreamExt, stream};

const PLANS_AT_ONCE: usize = 8;

/// An error span of a trace that may not be output yet.
pub enum PendingError {
    /// No finished window owns the span at this place, as its reach has not passed.
    Waiting(StreamId, Position),
    /// Its reach has passed. Unless the trace is in the store, it is held.
    Held,
}

/// Looks for an error span with one of `ids` in the plans that list those of pending traces. The leader
/// records each error span in a plan within about a second of reading it.
pub async fn find_pending_error(
    store: &Store,
    ids: &BTreeSet<TraceId>,
    progress: &StoredProgress,
) -> Result<Option<PendingError>, StoreError> {
    let Some(newest) = progress.windows.checked_sub(1) else { return Ok(None) };
    // The oldest unfinished window reaches furthest back.
    let oldest =
        store.existing_plan(WindowId(newest.min(progress.windows - progress.windows_open))).await?;
    let first = oldest
        .table
        .as_ref()
        .map_or(oldest.first_plan_needed, |it| it.pending_from.min(it.unowned_from));
    let find = |entry: &BlockEntry| {
        let stream = entry.indexed.block.stream;
        let output_until = progress.output_until.get(stream.index()).copied().unwrap_or_default();
        let mut errors =
            entry.indexed.errors.iter().filter(|error| ids.contains(&error.trace_id()));
        errors.find_map(|error| match entry.first + u64::from(error.line) {
            position if position >= output_until => Some(PendingError::Waiting(stream, position)),
            _ => (progress.held > 0).then_some(PendingError::Held),
        })
    };
    let mut plans = stream::iter(first.0..=newest)
        .map(|window| store.plan(WindowId(window)))
        .buffered(PLANS_AT_ONCE);
    // Retention may delete a plan while we search, but only once its errors are output.
    while let Some(plan) = plans.try_next().await? {
        let blocks = plan.map(|plan| plan.blocks()).transpose()?;
        if let Some(found) = blocks.iter().flatten().find_map(find) {
            return Ok(Some(found));
        }
    }
    Ok(None)
}
