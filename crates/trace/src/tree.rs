//! The call tree, and where in it a failure began.

use std::borrow::Cow;

use etg_span::TraceId;

use crate::call_order::{TreeNode, call_order};
use crate::{PossibleTimes, Span, Timing, Value, WholeSpans, origin, separate_shared_ids};

/// Put before a key of the resource that a span has called, as in `callee.host.name`.
pub const CALLEE_PREFIX: &str = "callee.";

/// A trace with at least one span.
#[derive(Clone, Debug)]
pub struct Trace<'a> {
    /// Its ID.
    pub id: TraceId,
    spans: Vec<Span<'a>>,
    places: Vec<TreeNode>,
    origin: usize,
}

impl<'a> Trace<'a> {
    /// Builds the call tree of `spans`, which must be sorted by start time. Returns `None` if there
    /// are none.
    ///
    /// A server span that [shares its client's ID](separate_shared_ids) gets one of its own, and
    /// [impossible times](PossibleTimes) are replaced.
    pub fn new(id: TraceId, spans: Vec<Span<'a>>) -> Option<Self> {
        Self::of_outlines(id, spans, &|_| None)
    }

    /// As [`Self::new`], if some error spans are only outlines. The origin is made `whole`.
    pub fn of_outlines(
        id: TraceId,
        mut spans: Vec<Span<'a>>,
        whole: &WholeSpans<'a, '_>,
    ) -> Option<Self> {
        let parents = parents(&mut spans);
        let places = call_order(&parents, |span| spans[span].parent_id.is_some());
        mend_times(&mut spans, &places);
        let origin = origin::find(&spans, &places, whole).unwrap_or(places.first()?.span);
        if let Some(Span { message, tags, context, fields, events, links, .. }) = whole(origin) {
            let outline = std::mem::take(&mut spans[origin]);
            spans[origin] = Span { message, tags, context, fields, events, links, ..outline };
        }
        Some(Self { id, origin, spans, places })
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

    /// Where the failure began. The module `origin` has the rule.
    pub fn origin(&self) -> &Span<'a> {
        &self.spans[self.origin]
    }

    /// The index of [`Self::origin`] in [`Self::spans`].
    pub fn origin_index(&self) -> usize {
        self.origin
    }

    /// The callers of the span with this index, nearest first.
    pub fn callers(&self, span: usize) -> impl Iterator<Item = &Span<'a>> {
        // In the call order, a caller comes before its calls.
        let mut wanted = Some(span);
        let path = self.places.iter().rev().filter(move |place| {
            let is_wanted = wanted == Some(place.span);
            wanted = if is_wanted { place.parent } else { wanted };
            is_wanted
        });
        path.skip(1).map(|place| &self.spans[place.span])
    }

    /// The span of another service that has answered the span with this index.
    pub fn callee(&self, span: usize) -> Option<&Span<'a>> {
        let call = &self.spans[span];
        self.spans.iter().find(|it| it.parent_id == Some(call.id) && it.service != call.service)
    }

    /// The attributes that describe the span with this index: all its own, then its callee's resource under
    /// [`CALLEE_PREFIX`], and then what its callers have of the request, such as a tenant. The first one with a key counts.
    pub fn tags_at(&self, span: usize) -> impl Iterator<Item = (Cow<'_, str>, &Value<'a>)> {
        let of_callee = self.callee(span).into_iter().flat_map(|it| &it.context);
        let of_callers = self.callers(span).flat_map(|it| &it.tags);
        (self.spans[span].all_tags().map(|tag| (Cow::Borrowed(&*tag.key), &tag.value)))
            .chain(of_callee.map(|tag| (format!("{CALLEE_PREFIX}{}", tag.key).into(), &tag.value)))
            .chain(of_callers.map(|tag| (Cow::Borrowed(&*tag.key), &tag.value)))
    }

    /// The earliest start of a span.
    pub fn start_nanos(&self) -> u64 {
        self.spans.iter().map(|span| span.start_nanos).min().unwrap_or(0)
    }

    /// When it failed, which is when its origin ended. Lists and plots file the trace under this time.
    pub fn failed_nanos(&self) -> u64 {
        self.origin().end_nanos()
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

fn mend_times(spans: &mut [Span], places: &[TreeNode]) {
    let Some(possible) = PossibleTimes::of(spans.iter().map(|it| (it.timing(), it.is_error)))
    else {
        return;
    };
    for place in places {
        let caller_nanos = place.parent.map_or(possible.first_nanos, |it| spans[it].start_nanos);
        let span = &mut spans[place.span];
        let mended @ Timing { start_nanos, duration_nanos } =
            possible.mend(span.timing(), caller_nanos);
        span.has_impossible_time = mended != span.timing();
        (span.start_nanos, span.duration_nanos) = (start_nanos, duration_nanos);
    }
}

fn sorted_ids(spans: &[Span]) -> Vec<(u64, usize)> {
    let mut by_id: Vec<_> = spans.iter().enumerate().map(|(at, span)| (span.id, at)).collect();
    by_id.sort_unstable();
    by_id
}

fn parents(spans: &mut [Span]) -> Vec<Option<usize>> {
    let mut by_id = sorted_ids(spans);
    if by_id.windows(2).any(|pair| pair[0].0 == pair[1].0) {
        let mut identities = Vec::from_iter(spans.iter().map(Span::identity));
        separate_shared_ids(&mut identities);
        for (span, identity) in spans.iter_mut().zip(identities) {
            (span.id, span.parent_id) = (identity.id, identity.parent_id);
        }
        by_id = sorted_ids(spans);
    }
    let find = |id: u64| {
        let first = by_id.get(by_id.partition_point(|other| other.0 < id))?;
        (first.0 == id).then_some(first.1)
    };
    spans.iter().map(|span| span.parent_id.and_then(find)).collect()
}

#[cfg(test)]
mod tests {
    use etg_span::{Format, Rules};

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
