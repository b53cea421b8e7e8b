//! Finds a trace that is still to be output: among the error spans that the plans list, or among the
//! held traces.

use std::collections::BTreeSet;

use etg_core::{BlockEntry, Position, StreamId, TraceId, WindowId};
use etg_status::StoredProgress;
use etg_store::{Store, StoreError};

/// The stream and position of an error span with one of `ids` that is waiting to be output. The
/// leader records each error span in a plan within about a second of reading it.
pub async fn find_waiting_error(
    store: &Store,
    ids: &BTreeSet<TraceId>,
    progress: &StoredProgress,
) -> Result<Option<(StreamId, Position)>, StoreError> {
    let Some(newest) = progress.windows.checked_sub(1) else { return Ok(None) };
    // The oldest unfinished window reads furthest back.
    let oldest = WindowId(newest.min(progress.windows - progress.windows_open));
    let first = store.existing_plan(oldest).await?.first_plan_needed;
    let find = |entry: &BlockEntry| {
        let stream = entry.indexed.block.stream;
        let output_until = progress.output_until.get(stream.index()).copied().unwrap_or_default();
        let errors = entry.indexed.errors.iter().filter(|error| ids.contains(&error.trace_id()));
        let mut positions = errors.map(|error| entry.first + u64::from(error.line));
        Some((stream, positions.find(|&position| position >= output_until)?))
    };
    for window in (first.0..=newest).rev().map(WindowId) {
        // Retention may delete a plan while we search, but only once its errors are output.
        let Some(plan) = store.plan(window).await? else { break };
        if let Some(found) = plan.blocks()?.iter().find_map(find) {
            return Ok(Some(found));
        }
    }
    Ok(None)
}

/// Whether the last finished window has left a trace with one of `ids` held.
pub async fn is_held(
    store: &Store,
    ids: &BTreeSet<TraceId>,
    progress: &StoredProgress,
) -> Result<bool, StoreError> {
    let last_finished = (progress.windows - progress.windows_open).checked_sub(1);
    let Some(window) = last_finished.filter(|_| progress.held > 0) else { return Ok(false) };
    // Only OTLP is held, whose IDs all have 32 digits.
    let Some(id) = ids.first().and_then(|id| TraceId::of_otlp(id.to_otlp())) else {
        return Ok(false);
    };
    let Some(plan) = store.plan(WindowId(window)).await? else { return Ok(false) };
    store.is_held(&plan, id).await
}
