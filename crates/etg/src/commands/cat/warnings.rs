//! Warnings about the traces that are printed.

use tracing::warn;

/// Logs a warning for each trace in `page`.
pub fn warn_possibly_incomplete(input: etg_core::Format, page: &[u8]) {
    let mut ids: Vec<_> =
        input.items(page).filter_map(|item| Some(input.sort_key(item)?.0)).collect();
    ids.dedup();
    for id in ids {
        warn!(
            "trace {id} is possibly incomplete: it lies near a gap in the topic, and may lack spans"
        );
    }
}
