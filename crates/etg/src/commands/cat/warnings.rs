//! Tells the user which of the printed traces are possibly incomplete.
//!
//! The formats for programs have no place for that, so each such trace gets a warning on the standard
//! error. The tree format also says it under the trace's headline.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use etg_core::{Doubts, Format, TraceId};
use tracing::warn;

/// Logs the doubts about traces that are about to be printed. Clones share what they remember.
#[derive(Clone)]
pub struct Warnings {
    input: Format,
    /// The doubts about the traces that the tree format has yet to draw, if that format is used.
    undrawn: Option<Rc<RefCell<BTreeMap<TraceId, Doubts>>>>,
}

impl Warnings {
    pub fn new(input: Format, is_drawn: bool) -> Self {
        Self { input, undrawn: is_drawn.then(Rc::default) }
    }

    /// Logs a warning for each trace in `page` about which there are `doubts`.
    pub fn report(&self, page: &[u8], doubts: impl Fn(TraceId) -> Doubts) {
        let mut ids: Vec<_> = self.input.items(page).filter_map(|item| self.id_of(item)).collect();
        ids.dedup();
        for id in ids.into_iter().filter(|&id| !doubts(id).is_empty()) {
            warn!("trace {id} is possibly incomplete: {}", doubts(id));
            if let Some(undrawn) = &self.undrawn {
                undrawn.borrow_mut().insert(id, doubts(id));
            }
        }
    }

    /// The doubts that were reported about a trace. They are forgotten afterwards.
    pub fn take(&self, id: TraceId) -> Doubts {
        self.undrawn
            .as_ref()
            .and_then(|undrawn| undrawn.borrow_mut().remove(&id))
            .unwrap_or_default()
    }

    pub fn id_of(&self, item: &[u8]) -> Option<TraceId> {
        Some(self.input.sort_key(item)?.0)
    }
}
