//! The marks of a part that cannot always be derived again.
//!
//! Whether a trace has lost spans to the lookback is known from the postings of the table of traces. Those outlive their blocks, so
//! once the saved table is damaged they cannot be made again, and a table marks every trace that may have had a span there.
//! A repair may therefore know more or less than the part's first writer did. So each part lists these marks in its header and
//! in its last page of records, and a repair can take them from there. The digest still has to confirm the result.

use etg_core::{Doubt, Doubts};
use etg_span::{Shard, TraceId};
use serde::{Deserialize, Serialize};

use crate::{Section, Store, StoreError, StoredPlan};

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

    pub(crate) fn add(&mut self, section: Section, id: u128, doubts: Doubts) {
        let marks = doubts.filter(Doubt::blames_lookback);
        if !marks.is_empty() && self.marked.len() <= Self::MARKED_MAX {
            self.marked.push(((section as u8, id), marks));
        }
    }

    /// What a part stores of them. Most parts need to store nothing.
    pub(crate) fn sealed(mut self, is_degraded: bool) -> Option<Self> {
        self.marked.sort_unstable_by_key(|it| it.0);
        Some(Self { is_degraded, ..self })
            .filter(|it| *it != Self::default() && it.marked.len() <= Self::MARKED_MAX)
    }

    /// The `derived` marks of the trace `id` in `section`, with the listed marks in place of those for the lookback.
    pub(crate) fn correct(&self, section: Section, id: TraceId, derived: Doubts) -> Doubts {
        let place = self.marked.binary_search_by_key(&(section as u8, id.value()), |it| it.0);
        let listed = place.map(|it| self.marked[it].1).unwrap_or_default();
        derived.filter(|it| !it.blames_lookback()).and(listed)
    }
}

impl Store {
    /// The marks that a part has listed, if it has listed any, was made under so many `gaps`, and its header or a copy is left.
    pub async fn lookback_marks(
        &self,
        plan: &StoredPlan,
        shard: Shard,
        gaps: usize,
    ) -> Result<Option<LookbackMarks>, StoreError> {
        let listed = match self.part_header(plan.window, shard).await? {
            Some((Some(header), _)) => Some((header.gaps, header.lookback_marks)),
            _ => self.spare_header(plan, shard).await?.map(|it| (it.gaps, it.lookback_marks)),
        };
        Ok(listed.filter(|it| it.0 as usize == gaps).and_then(|it| it.1))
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
            (0..count).for_each(|id| marks.add(Section::Traces, id as u128, doubts));
            marks.sealed(true).map(|it| it.marked.len())
        };
        let most = LookbackMarks::MARKED_MAX;
        assert_eq!([most, most + 1, 2 * most].map(listed), [Some(most), None, None]);
    }
}
