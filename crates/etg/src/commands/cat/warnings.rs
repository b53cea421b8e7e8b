//! Tells the user which of the printed traces are possibly incomplete.
//!
//! The formats for programs have no place for that, so each such trace gets a warning on the standard
//! error. The tree format also says it under the trace's headline.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use etg_core::Doubts;
use etg_span::{Format, TraceId};
use etg_status::words::several;
use etg_store::TracePiece;
use tracing::warn;

/// About so many of the traces that were drawn are remembered, in case a late record follows.
const DRAWN_MAX: usize = 500_000;

/// Logs the doubts about traces that are about to be printed. Clones share what they remember.
#[derive(Clone)]
pub struct Warnings {
    pub input: Format,
    /// Set if the tree format is used.
    drawing: Option<Rc<RefCell<Drawing>>>,
}

#[derive(Default)]
struct Drawing {
    /// The doubts about the traces that are yet to be drawn, and the numbers of their late spans.
    undrawn: BTreeMap<TraceId, (Doubts, u64)>,
    /// Those of them that were output with an open end.
    open_ended: BTreeSet<TraceId>,
    /// The newer and the older half of those that were drawn.
    drawn: [BTreeSet<TraceId>; 2],
}

impl Drawing {
    fn add(&mut self, id: TraceId, doubts: Doubts, late_spans: u64) {
        let known = self.undrawn.entry(id).or_default();
        *known = (known.0.and(doubts), known.1 + late_spans);
    }
}

impl Warnings {
    pub fn new(input: Format, is_drawn: bool) -> Self {
        Self { input, drawing: is_drawn.then(Rc::default) }
    }

    /// Logs a warning for each trace in `page` about which there are `doubts`.
    pub fn report(&self, page: &[u8], doubts: impl Fn(TraceId) -> Doubts) {
        let mut ids: Vec<_> = self.input.items(page).filter_map(|item| self.id_of(item)).collect();
        ids.dedup();
        for id in ids.into_iter().filter(|&id| !doubts(id).is_empty()) {
            warn!("trace {id} is possibly incomplete: {}", doubts(id));
            if let Some(drawing) = &self.drawing {
                drawing.borrow_mut().add(id, doubts(id), 0);
            }
        }
    }

    /// Keeps in mind which of the traces in `page` are open-ended, if they are drawn.
    pub fn note(&self, page: &[u8], is_open_ended: impl Fn(TraceId) -> bool) {
        if let Some(drawing) = &self.drawing {
            let firsts = self.input.items(page).scan(true, |is_first, item| {
                Some(std::mem::replace(is_first, item.is_empty()).then_some(item))
            });
            let ids = firsts.flatten().filter_map(|item| self.id_of(item));
            drawing.borrow_mut().open_ended.extend(ids.filter(|&id| is_open_ended(id)));
        }
    }

    /// Whether a trace that is now drawn was [noted](Self::note) as open-ended.
    pub fn take_note(&self, id: TraceId) -> bool {
        self.drawing.as_ref().is_some_and(|it| it.borrow_mut().open_ended.remove(&id))
    }

    /// Keeps a late record in mind for when its trace is drawn, or logs it if that was drawn already.
    pub fn report_late(&self, record: &TracePiece) {
        let Some(mut drawing) = self.drawing.as_ref().map(|it| it.borrow_mut()) else { return };
        let (id, spans) = (record.id, record.items().count() as u64);
        if drawing.drawn.iter().any(|ids| ids.contains(&id)) {
            let spans = several(spans, "late span");
            warn!("trace {id} has got {spans} since it was drawn; `etg show {id}` has all of it");
        } else {
            drawing.add(id, record.doubts, spans);
        }
    }

    /// The doubts and the late spans that were reported of a trace, which is now drawn.
    pub fn take(&self, id: TraceId) -> (Doubts, u64) {
        let Some(mut drawing) = self.drawing.as_ref().map(|it| it.borrow_mut()) else {
            return Default::default();
        };
        if drawing.drawn[0].len() >= DRAWN_MAX / 2 {
            drawing.drawn = [BTreeSet::new(), std::mem::take(&mut drawing.drawn[0])];
        }
        drawing.drawn[0].insert(id);
        drawing.undrawn.remove(&id).unwrap_or_default()
    }

    pub fn id_of(&self, item: &[u8]) -> Option<TraceId> {
        Some(self.input.sort_key(item)?.0)
    }
}
