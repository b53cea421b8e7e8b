//! The lists of spans that a part has [taken](super::taking) from earlier parts.

use etg_span::TraceId;
use etg_store::TakenSpans;

/// The lists of taken spans of the part that is being made.
#[derive(Default)]
pub struct Takings {
    /// Those that may serve later batches, in their order, each with whether the part has counted its size.
    pub lists: Vec<(TakenSpans, bool)>,
    /// The number of the first list that was not read.
    pub next: u32,
    /// A repair has all lists from the start, and stores none, as it changes nothing before its part is confirmed.
    pub is_of_repair: bool,
}

impl Takings {
    pub fn of_repair(lists: Vec<TakenSpans>) -> Self {
        let lists = lists.into_iter().map(|it| (it, false)).collect();
        Self { lists, next: 0, is_of_repair: true }
    }

    pub fn is_of_repair(&self) -> bool {
        self.is_of_repair
    }

    /// Whether a repair has what the trace `id` has taken. The records that have led to that may have expired.
    pub fn is_stored(&self, id: TraceId) -> bool {
        self.is_of_repair && self.lists.iter().any(|it| it.0.traces.contains_key(&id))
    }
}
