//! The marks of a part that cannot always be derived again.
//!
//! Whether a trace has lost spans to the lookback is known from the postings of the table of traces. Those outlive their blocks, so
//! once the saved table is damaged they cannot be made again, and a table marks every trace that may have had a span there.
//! A repair may therefore know more or less than the part's first writer did. So each part lists these marks in its header and
//! in its last page of records, and a repair can take them from there. The digest still has to confirm the result.

use etg_core::{Doubt, Doubts};
use etg_span::TraceId;
use serde::{Deserialize, Serialize};

/// Which traces and late records of one part are marked for the lookback.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LookbackMarks {
    /// Whether the part's writer lacked postings, so that no other table need arrive at the same marks.
    pub is_degraded: bool,
    /// The number of each one's section and its trace ID, with those marks. They are sorted once the part is sealed.
    marked: Vec<((u8, u128), Doubts)>,
}

impl LookbackMarks {
    /// A part with more lists none, so that its header grows by at most 220 kB. A repair must then derive them.
    const MARKED_MAX: usize = 4_096;

    pub(crate) fn add(&mut self, section: u8, id: u128, doubts: Doubts) {
        let marks = doubts.filter(Doubt::blames_lookback);
        if !marks.is_empty() && self.marked.len() <= Self::MARKED_MAX {
            self.marked.push(((section, id), marks));
        }
    }

    /// What a part stores of them. Most parts need to store nothing.
    pub(crate) fn sealed(mut self, is_degraded: bool) -> Option<Self> {
        self.marked.sort_unstable_by_key(|it| it.0);
        Some(Self { is_degraded, ..self })
            .filter(|it| *it != Self::default() && it.marked.len() <= Self::MARKED_MAX)
    }

    /// The `derived` marks of the trace `id` in `section`, with the listed marks in place of those for the lookback.
    pub(crate) fn correct(&self, section: u8, id: TraceId, derived: Doubts) -> Doubts {
        let place = self.marked.binary_search_by_key(&(section, id.value()), |it| it.0);
        let listed = place.map(|it| self.marked[it].1).unwrap_or_default();
        derived.filter(|it| !it.blames_lookback()).and(listed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_lists_all_its_marks_or_none() {
        let listed = |count: usize| {
            let mut marks = LookbackMarks::default();
            let doubts = Doubts::default().with(Doubt::LookbackShortened, true);
            (0..count).for_each(|id| marks.add(0, id as u128, doubts));
            marks.sealed(true).map(|it| it.marked.len())
        };
        let most = LookbackMarks::MARKED_MAX;
        assert_eq!([most, most + 1, 2 * most].map(listed), [Some(most), None, None]);
    }
}
