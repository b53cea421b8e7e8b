//! Warnings about the traces that are printed.

use etg_core::{Doubts, Format, TraceId};
use tracing::warn;

/// Logs a warning for each trace in `page` about which there are `doubts`.
pub fn warn_possibly_incomplete(input: Format, page: &[u8], doubts: impl Fn(TraceId) -> Doubts) {
    let mut ids: Vec<_> =
        input.items(page).filter_map(|item| Some(input.sort_key(item)?.0)).collect();
    ids.dedup();
    for id in ids.into_iter().filter(|&id| !doubts(id).is_empty()) {
        warn!("trace {id} is possibly incomplete: {}", doubts(id));
    }
}
