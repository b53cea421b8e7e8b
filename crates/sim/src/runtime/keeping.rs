//! Does what `etg keep` does, and records what an exporter then reads.

use std::sync::Arc;
use std::time::Duration;

use etg_core::Export;
use etg_span::TraceId;
use etg_store::{KeepError, Next, Output, Sections, Store};
use tokio::time::sleep;

use super::sim::Sim;
use crate::record::Offered;
use crate::world::{to_lines, trace_id};

const FOLLOW_INTERVAL: Duration = Duration::from_millis(50);

/// Makes the requests at the times that the scenario gives.
pub async fn ask(sim: Arc<Sim>) {
    let (store, manifest) = (Store::new(Arc::new(sim.objects.clone())), sim.manifest());
    for (nonce, (at, traces)) in (1..).zip(&sim.scenario.layout.keeps) {
        sleep(at.saturating_sub(sim.now())).await;
        tracing::info!("somebody asks to keep the traces {traces:?}");
        let id = |&trace: &usize| trace_id(trace).parse().expect("it is an ID");
        match store.request_keeping(&manifest, &Vec::from_iter(traces.iter().map(id)), nonce).await
        {
            Ok(()) => {
                let now = sim.now();
                sim.state().record.kept.extend(traces.iter().map(|&trace| (now, trace)));
            }
            Err(KeepError::Ended | KeepError::Ending) => return,
            Err(error) => panic!("a request to keep traces is refused: {error}"),
        }
    }
}

/// Reads the sections that an exporter reads, to their end.
pub async fn follow(sim: Arc<Sim>) {
    let store = Store::new(Arc::new(sim.archive.clone()));
    let mut output = Output::new(store).with_sections(Sections::Output);
    loop {
        match output.next().await {
            Ok(Next::Page(page)) => note(&sim, &output, &page.0),
            Ok(Next::Pending) => sleep(FOLLOW_INTERVAL).await,
            // The other follower reports damage.
            Ok(Next::End) | Err(_) => return,
        }
    }
}

fn note(sim: &Sim, output: &Output, page: &[u8]) {
    let (window, section) =
        (output.current_part().0.window, output.section().expect("it has a page"));
    let (lines, read_at) = (to_lines(sim.scenario.world.format, page), sim.now());
    let offered = &mut sim.state().record.offered;
    for line in String::from_utf8_lossy(&lines).lines().filter(|it| !it.is_empty()) {
        let fields = Vec::from_iter(line.splitn(4, '|'));
        let id: TraceId = fields[0].parse().expect("it is an ID");
        let trace = id.value() as usize - 1;
        if offered
            .last()
            .is_none_or(|it| (it.trace, it.window, it.section) != (trace, window, section))
        {
            let notes = output.notes(id).unwrap_or_default();
            let is_sent = matches!(notes.export, Export::Sent(_));
            let is_late = section.for_exporters(&notes).is_late();
            let (doubts, spans) = (output.doubts(id), Vec::new());
            offered.push(Offered {
                trace,
                window,
                section,
                is_late,
                read_at,
                is_sent,
                doubts,
                spans,
            });
        }
        let span = usize::from_str_radix(fields[2], 16).expect("it is an ID") - 1;
        offered.last_mut().expect("it has begun").spans.push(span);
    }
}
