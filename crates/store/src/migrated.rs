//! What a store knows of the store from which `etg migrate` has made it.

use std::collections::BTreeSet;

use etg_span::TraceId;
use etg_stream::{Position, StreamId};
use serde::{Deserialize, Serialize};

/// How far the old store had come. The first windows of the new one read its last lookback again, and leave this out.
///
/// With a reach in lines, an error span that it [covers](Self::covers) belongs to a trace that is output already. With a
/// reach in time, a line that it covers is in no new late record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Migrated {
    /// For each stream, the position up to which the old store's finished windows had dealt with all traces.
    pub until: Vec<Position>,
    /// Later positions, each with the IDs of the traces that it had dealt with up to there. A window may have had only
    /// some of its parts, and version 5 released a trace with the spans of blocks that it had yet to own.
    pub further: Vec<(Vec<Position>, BTreeSet<String>)>,
}

impl Migrated {
    /// Whether the old store had dealt with the span of the trace `id` at this place.
    pub fn covers(&self, id: TraceId, (stream, position): (StreamId, Position)) -> bool {
        let is_before =
            |ends: &[Position]| ends.get(stream.index()).is_some_and(|&it| position < it);
        is_before(&self.until)
            || self
                .further
                .iter()
                .any(|(ends, ids)| is_before(ends) && ids.contains(&id.to_string()))
    }
}
