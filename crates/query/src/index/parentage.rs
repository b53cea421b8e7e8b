//! Finds out whether a late span lacks its parent, in a trace that is too large to be loaded. Only IDs are kept for that.

use etg_hold::{SpanFacts, SpanId};
use etg_span::Format;

/// The IDs of the spans of one trace, and those of its late spans' parents.
pub struct Parentage {
    ids: Vec<SpanId>,
    late_parents: Vec<SpanId>,
    /// For how many further spans there is room.
    room: usize,
}

impl Parentage {
    /// One that takes about so many `bytes` at most.
    pub fn within(bytes: usize) -> Self {
        Self { ids: Vec::new(), late_parents: Vec::new(), room: bytes / size_of::<SpanId>() }
    }

    pub fn has_room(&self) -> bool {
        self.room > 0
    }

    pub fn add(&mut self, format: Format, item: &[u8], is_late: bool) {
        if let Some(SpanFacts { id, parent, .. }) =
            self.has_room().then(|| SpanFacts::of_item(format, item)).flatten()
        {
            let late_parent = parent.filter(|_| is_late);
            self.ids.push(id);
            self.late_parents.extend(late_parent);
            self.room = self.room.saturating_sub(1 + usize::from(late_parent.is_some()));
        }
    }

    /// It is false if the spans were too many to tell.
    pub fn has_late_orphan(mut self) -> bool {
        self.ids.sort_unstable();
        self.has_room() && self.late_parents.iter().any(|it| self.ids.binary_search(it).is_err())
    }
}
