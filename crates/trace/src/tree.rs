//! The call tree, and where in it a failure began.

use etg_core::TraceId;

use crate::Span;

/// A trace with at least one span.
#[derive(Clone, Debug)]
pub struct Trace<'a> {
    /// Its ID.
    pub id: TraceId,
    spans: Vec<Span<'a>>,
    places: Vec<TreeNode>,
    origin: usize,
}

/// The position of a span in the call tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TreeNode {
    /// The span, as an index into [`Trace::spans`].
    pub span: usize,
    /// The parent's index. It is `None` for a root, an orphan, and the span at which a cycle was
    /// broken.
    pub parent: Option<usize>,
    /// The number of ancestors.
    pub depth: usize,
    /// Whether the span names a parent that is missing from the trace.
    pub is_orphan: bool,
}

impl<'a> Trace<'a> {
    /// Builds the call tree of `spans`, which must be sorted by start time. Returns `None` if there
    /// are none.
    pub fn new(id: TraceId, spans: Vec<Span<'a>>) -> Option<Self> {
        let parents = parents(&spans);
        let places = call_order(&parents, |span| spans[span].parent_id.is_some());
        // Among equally deep errors, the one that ended first may have caused the others.
        let origin = places.iter().min_by_key(|place| {
            let span = &spans[place.span];
            (!span.is_error, std::cmp::Reverse(place.depth), span.end_nanos())
        });
        Some(Self { id, origin: origin?.span, spans, places })
    }

    /// The spans, in the order in which they were given.
    pub fn spans(&self) -> &[Span<'a>] {
        &self.spans
    }

    /// Every span once, in depth-first order. True roots come first, followed by orphans and
    /// cycles.
    pub fn call_order(&self) -> &[TreeNode] {
        &self.places
    }

    /// Where the request came in: the first root, or else the first span without a known caller.
    pub fn entry(&self) -> &Span<'a> {
        &self.spans[self.places[0].span]
    }

    /// Where the failure began: the deepest error span.
    pub fn origin(&self) -> &Span<'a> {
        &self.spans[self.origin]
    }

    /// The index of [`Self::origin`] in [`Self::spans`].
    pub fn origin_index(&self) -> usize {
        self.origin
    }

    /// The earliest start of a span.
    pub fn start_nanos(&self) -> u64 {
        self.spans.iter().map(|span| span.start_nanos).min().unwrap_or(0)
    }

    /// From the earliest start to the latest end.
    pub fn duration_nanos(&self) -> u64 {
        self.spans.iter().map(Span::end_nanos).max().unwrap_or(0) - self.start_nanos()
    }

    /// The number of error spans.
    pub fn errors(&self) -> usize {
        self.spans.iter().filter(|span| span.is_error).count()
    }
}

fn parents(spans: &[Span]) -> Vec<Option<usize>> {
    let mut by_id: Vec<_> = spans.iter().enumerate().map(|(at, span)| (span.id, at)).collect();
    by_id.sort_unstable();
    let find = |id: u64| {
        let first = by_id.get(by_id.partition_point(|other| other.0 < id))?;
        (first.0 == id).then_some(first.1)
    };
    spans.iter().map(|span| span.parent_id.and_then(find)).collect()
}

/// Orders spans depth first, given the index of each span's parent in `parents`. A span without a
/// parent is an orphan if `names_caller` is true for it, and then follows the true roots.
pub fn call_order(
    parents: &[Option<usize>],
    names_caller: impl Fn(usize) -> bool,
) -> Vec<TreeNode> {
    // Each span's children form a linked list, latest first, so that the stack yields the earliest.
    let (mut last_call, mut call_before) = (vec![None; parents.len()], vec![None; parents.len()]);
    for (span, parent) in parents.iter().enumerate() {
        call_before[span] = parent.and_then(|parent| last_call[parent].replace(span));
    }

    let all = 0..parents.len();
    let roots = all.clone().filter(|&span| parents[span].is_none() && !names_caller(span));
    let orphans = all.clone().filter(|&span| parents[span].is_none());
    let (mut places, mut stack) = (Vec::with_capacity(parents.len()), Vec::new());
    let mut is_placed = vec![false; parents.len()];
    for top in roots.chain(orphans).chain(all) {
        let is_orphan = names_caller(top) && parents[top].is_none();
        stack.push(TreeNode { span: top, parent: None, depth: 0, is_orphan });
        while let Some(place) = stack.pop() {
            if std::mem::replace(&mut is_placed[place.span], true) {
                continue;
            }
            places.push(place);
            let (parent, depth) = (Some(place.span), place.depth + 1);
            let calls = std::iter::successors(last_call[place.span], |&call| call_before[call]);
            stack.extend(calls.map(|span| TreeNode { span, parent, depth, is_orphan: false }));
        }
    }
    places
}

#[cfg(test)]
mod tests {
    use etg_core::{Format, Rules};

    use crate::Decoder;

    fn trace(lines: &str) -> super::Trace<'_> {
        let items = lines.lines().map(|line| line.trim().as_bytes());
        Decoder::new(Format::Lines, Rules::new(&[])).trace(items).unwrap()
    }

    #[test]
    fn the_origin_is_the_deepest_error_that_ended_first() {
        let trace = trace(
            "a|0|1|0|99|web|/|h|error=1
             a|1|2|1|90|cancelled|x|h|error=1
             a|2|3|1|10|db|x|h|error=1&error.message=full
             a|3|4|3|1|healthy|x|h|",
        );
        assert_eq!((&*trace.origin().service, &*trace.origin().message), ("db", "full"));
    }

    #[test]
    fn orphans_cycles_and_twins_each_get_one_place() {
        let trace = trace(
            "a|0|5|9|1|orphan|x|h|
             a|1|6|7|1|cycle|x|h|
             a|2|7|6|1|cycle|x|h|error=1
             a|3|1|0|1|root|x|h|
             a|4|2|1|1|twin|x|h|
             a|5|2|1|1|twin|x|h|",
        );
        let order: Vec<_> =
            trace.call_order().iter().map(|at| (at.span, at.depth, at.is_orphan)).collect();
        let (no, yes) = (false, true);
        assert_eq!(
            order,
            [(3, 0, no), (4, 1, no), (5, 1, no), (0, 0, yes), (1, 0, no), (2, 1, no)]
        );
    }
}
