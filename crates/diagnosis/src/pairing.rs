//! Lays a failing trace beside a healthy one.
//!
//! Two spans are counterparts if the same [`Site`]s lead to them from the entry. Of several such spans, as in a loop or
//! with retries, the first goes with the first, and so on.

use std::collections::{BTreeMap, VecDeque};

use etg_trace::Trace;

use crate::Site;

/// Which spans of two traces are counterparts. Spans are indexes into [`Trace::spans`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pairing {
    /// For each span of the failing trace, the healthy one's.
    pub counterparts: Vec<Option<usize>>,
    /// The calls that only the healthy trace has made, in call order, without what lies below them.
    pub missing: Vec<usize>,
    healthy_spans: usize,
}

impl Pairing {
    /// Pairs the spans of the two traces.
    pub fn of(failing: &Trace, healthy: &Trace) -> Self {
        let mut free = BTreeMap::<_, VecDeque<usize>>::new();
        for place in healthy.call_order() {
            free.entry((place.parent, Site::at(healthy, place.span)))
                .or_default()
                .push_back(place.span);
        }
        let (mut counterparts, mut is_paired) =
            (vec![None; failing.spans().len()], vec![false; healthy.spans().len()]);
        for place in failing.call_order() {
            let parent = place.parent.map_or(Some(None), |it| counterparts[it].map(Some));
            let found = parent
                .and_then(|it| free.get_mut(&(it, Site::at(failing, place.span)))?.pop_front());
            counterparts[place.span] = found.inspect(|&it| is_paired[it] = true);
        }
        let tops = healthy
            .call_order()
            .iter()
            .filter(|it| !is_paired[it.span] && it.parent.is_none_or(|it| is_paired[it]));
        Self {
            counterparts,
            missing: tops.map(|it| it.span).collect(),
            healthy_spans: is_paired.len(),
        }
    }

    /// The share of both traces' spans that have a counterpart. The healthy trace with the highest is the one to show.
    pub fn likeness(&self) -> f64 {
        2.0 * self.counterparts.iter().flatten().count() as f64
            / (self.counterparts.len() + self.healthy_spans) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::tests::trace;

    #[test]
    fn it_shows_the_retry_and_the_call_that_was_never_reached() {
        let failing = trace(&[
            "1 0 0 9 web /buy/7",
            "2 1 1 1 pay charge",
            "3 1 3 1 pay charge",
            "4 3 3 1 db get",
        ]);
        let healthy = trace(&[
            "1 0 0 9 web /buy/8",
            "2 1 1 3 pay charge",
            "3 1 5 3 mail send",
            "4 3 6 1 db get",
        ]);
        let pairing = Pairing::of(&failing, &healthy);
        assert_eq!(
            (&pairing.counterparts[..], &pairing.missing[..]),
            (&[Some(0), Some(1), None, None][..], &[2][..])
        );
        let other_kind = trace(&["1 0 0 9 web /refund", "2 1 1 1 pay charge"]);
        assert_eq!(
            [&failing, &healthy, &other_kind].map(|it| Pairing::of(&failing, it).likeness()),
            [1.0, 0.5, 0.0]
        );
    }
}
