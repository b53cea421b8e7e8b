//! Records what the reader learns about tenants and routing.

use etg_span::{Format, TraceId};
use etg_store::Output;

use super::sim::Sim;
use crate::record::Routed;
use crate::world::{service_of, to_lines};

/// Takes note of the `page` that was just read from `output`.
pub fn note(sim: &Sim, output: &Output, page: &[u8]) {
    let world = &sim.scenario.world;
    if world.sdk_traffic.is_none() || world.format == Format::Lines || output.is_arriving() {
        return;
    }
    let (window, is_late) = (output.current_part().0.window, output.is_late());
    let (lines, routed) = (to_lines(world.format, page), &mut sim.state().record.routed);
    for line in String::from_utf8_lossy(&lines).lines() {
        let mut fields = line.split('|');
        let id = fields.next().and_then(|it| it.parse::<TraceId>().ok());
        let Some((id, start)) = id.zip(fields.next().and_then(|it| it.parse().ok())) else {
            continue;
        };
        let span = (!line.ends_with("error=1"), start, service_of(line).map(Into::into));
        match routed.last_mut().filter(|it| (it.id, it.window, it.is_late) == (id, window, is_late))
        {
            Some(last) => last.first_span = span.min(last.first_span.clone()),
            None => {
                let notes = output.notes(id).unwrap_or_default();
                let tenant = (!notes.tenant.is_none()).then(|| notes.tenant.to_string());
                let output_in = notes.output_in;
                routed.push(Routed { id, window, is_late, tenant, output_in, first_span: span });
            }
        }
    }
}
