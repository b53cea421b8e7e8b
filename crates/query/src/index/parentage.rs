//! Finds out whether a late span has an open end, in a trace that is too large to be loaded. Only IDs are kept for that.

use std::collections::BTreeSet;

use etg_hold::{OpenEnd, SpanFacts, SpanId, consumer_links, open_ends};
use etg_span::Format;

/// How the spans of one trace refer to each other.
#[derive(Default)]
pub struct Parentage {
    ids: Vec<SpanId>,
    /// The spans that have a child or a consumer. In Zipkin's model, a server span has the ID of its call instead.
    answered: Vec<SpanId>,
    late_parents: Vec<SpanId>,
    /// The late spans that announce another, such as a call to a server.
    late_calls: Vec<SpanId>,
    ids_max: usize,
}

impl Parentage {
    /// One that takes about so many `bytes` at most.
    pub fn within(bytes: usize) -> Self {
        Self { ids_max: bytes / size_of::<SpanId>(), ..Self::default() }
    }

    pub fn has_room(&self) -> bool {
        let lists = [&self.ids, &self.answered, &self.late_parents, &self.late_calls];
        lists.iter().map(|it| it.len()).sum::<usize>() < self.ids_max
    }

    pub fn add(&mut self, format: Format, item: &[u8], is_late: bool) {
        let Some(span) = self.has_room().then(|| SpanFacts::of_item(format, item)).flatten() else {
            return;
        };
        self.ids.push(span.id);
        self.answered.extend(consumer_links(format, item).into_iter().map(|(_, message)| message));
        // The steps of a long job have one parent, which need not be listed for each.
        let new_parent = span.parent.filter(|it| self.answered.last() != Some(it));
        self.answered.extend(new_parent);
        if is_late {
            self.late_parents.extend(span.parent.filter(|it| self.late_parents.last() != Some(it)));
            let ends = open_ends(std::slice::from_ref(&span), &BTreeSet::new(), &[]);
            let is_call = ends.iter().any(|it| !matches!(it, OpenEnd::Parent { .. }));
            self.late_calls.extend(is_call.then_some(span.id));
        }
    }

    /// Whether a late span lacks its parent, or is a call that nothing has answered. It is false if the spans were too many to tell.
    pub fn has_late_open_end(mut self) -> bool {
        self.ids.sort_unstable();
        self.answered.sort_unstable();
        let is_shared =
            |id: &SpanId| self.ids.get(self.ids.partition_point(|it| it < id) + 1) == Some(id);
        let is_unanswered = |id| self.answered.binary_search(id).is_err() && !is_shared(id);
        self.has_room()
            && (self.late_parents.iter().any(|it| self.ids.binary_search(it).is_err())
                || self.late_calls.iter().any(is_unanswered))
    }
}
