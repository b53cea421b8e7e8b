//! Reads the span metrics after every change to their objects, as a scraper that misses nothing would.

use std::sync::Arc;

use etg_store::Store;
use object_store::path::Path;

use super::sim::Sim;

/// Whether the object called `name` belongs to a checkpoint of the span metrics. Later checkpoints replace those.
pub fn is_checkpoint(name: &Path) -> bool {
    name.as_ref().starts_with("metrics/")
}

/// Records the totals, unless they are as before.
pub async fn note_totals(sim: &Sim) {
    let totals = Store::new(Arc::new(sim.objects.clone())).span_totals().await;
    let totals = totals.expect("memory does not fail").unwrap_or_default();
    let (now, seen) = (sim.now(), &mut sim.state().record.span_metrics);
    let totals = (totals.encode(), totals.uncounted_spans);
    if seen.last().is_none_or(|last| last.1 != totals) {
        seen.push((now, totals));
    }
}
