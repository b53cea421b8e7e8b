//! Records what the reader learns about sampling.

use etg_span::TraceId;
use etg_store::Output;

use super::sim::Sim;
use crate::record::{Exported, Sampled};

/// Takes note of the `page` that was just read from `output`. Returns whether it is of sampled traces.
pub fn note(sim: &Sim, output: &Output, page: &[u8]) -> bool {
    let layout = &sim.scenario.layout;
    let mut analyses = [&layout.analysis].into_iter().chain(&layout.later_analysis);
    if analyses.all(|it| it.policies.is_none() && it.export_limit.is_none()) && !layout.may_keep() {
        return false;
    }
    let (read_at, record) = (sim.now(), &mut sim.state().record);
    let (window, is_late) = (output.current_part().0.window, output.is_late());
    for item in sim.scenario.world.format.items(page).filter(|it| !it.is_empty()) {
        let id = etg_reference::Traffic::of([item]).traces().into_keys().next();
        let Some(id) = id.and_then(|it| TraceId::of_otlp(it.to_be_bytes())) else {
            assert!(!output.is_sampled(), "a sampled span cannot be decoded");
            continue;
        };
        let notes = output.notes(id);
        let export = notes.as_ref().map(|it| it.export).unwrap_or_default();
        let exported = Exported { id, window, is_sampled: output.is_sampled(), is_late, export };
        if !output.is_arriving() && record.exports.last() != Some(&exported) {
            record.exports.push(exported);
        }
        if !output.is_sampled() {
            if notes.is_some_and(|it| it.supersedes) && !record.superseding.contains(&id) {
                record.superseding.push(id);
            }
        } else if let Some(last) = record
            .sampled
            .last_mut()
            .filter(|it| (it.id, it.window, it.is_late) == (id, window, is_late))
        {
            last.items.push(item.into());
        } else {
            let kept_by = notes.map(|it| it.kept_by.clone()).unwrap_or_default();
            record.sampled.push(Sampled {
                id,
                is_late,
                window,
                read_at,
                kept_by,
                items: vec![item.into()],
            });
        }
    }
    output.is_sampled()
}
