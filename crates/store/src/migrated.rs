//! What a store knows of the store from which `etg migrate` has made it.
//!
//! The first windows of the new store read the old store's last lookback again. They index it by today's rules, which can
//! find other errors than the old release did: a rule may have been changed since, or may match more by now. So the
//! streams alone do not tell what the old store has output or was holding, and the manifest records that.

use std::collections::{BTreeMap, BTreeSet};

use etg_core::Doubts;
use etg_span::{Rule, Secret, TraceId, TraceKey};
use etg_stream::{Interval, LogicalTime, Offset, Position, StreamId};
use serde::{Deserialize, Serialize};

/// How far the old store had come, and what it had decided. IDs are kept as text.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Migrated {
    /// For each stream, the position up to which the old store's finished windows had dealt with all traces. This and
    /// [`Self::further`] are empty for OTLP with a reach in time, whose records tell what is output.
    pub until: Vec<Position>,
    /// Later positions, each with the IDs of the traces that it had dealt with up to there. A window may have had only
    /// some of its parts, and has output its traces with spans that it did not own.
    pub further: Vec<(Vec<Position>, BTreeSet<String>)>,
    /// Stores that were migrated before version 14 have none.
    pub verdicts: Option<OldVerdicts>,
    /// Rules that no longer apply, but may have found the error of a trace that was not output yet.
    pub removed_rules: Vec<Rule>,
    /// For each stream, the offset up to which the old store had indexed it.
    pub indexed: Vec<Offset>,
    /// The marks that the old store would have given to traces that it had not output.
    pub marks: Option<OldMarks>,
}

/// Which traces the old store had found failing, in the ranges that its finished windows owned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldVerdicts {
    /// For each stream, the end of those ranges.
    pub until: Vec<Position>,
    /// The traces that have an error there, and were not output yet.
    pub held: BTreeSet<String>,
}

type Place = (StreamId, Position);

fn is_before((stream, position): Place, ends: &[Position]) -> bool {
    ends.get(stream.index()).is_some_and(|&end| position < end)
}

impl Migrated {
    /// Whether the old store had dealt with the span of the trace `id` at this place.
    pub fn covers(&self, id: TraceId, place: Place) -> bool {
        is_before(place, &self.until) || self.names(id, place)
    }

    fn names(&self, id: TraceId, place: Place) -> bool {
        let mut further = self.further.iter();
        further.any(|(ends, ids)| is_before(place, ends) && ids.contains(&id.to_string()))
    }

    /// With a reach in lines: whether an error span at this place is of a trace that the old store has output.
    pub fn has_output(&self, id: TraceId, place: Place) -> bool {
        if self.verdicts.is_some() { self.names(id, place) } else { self.covers(id, place) }
    }

    /// Whether an error span at this place must start no trace. The old store has seen it, and either has output the
    /// trace or did not take the span for an error.
    pub fn overrules(&self, id: TraceId, place: Place) -> bool {
        let verdicts = self.verdicts.as_ref();
        verdicts.is_some_and(|it| is_before(place, &it.until) && !it.held.contains(&id.to_string()))
    }

    /// The marks of the trace `id`, whose lookback starts at this time. The migration is at the time 0.
    pub fn doubts(&self, id: TraceId, looks_back_from: LogicalTime) -> Doubts {
        let marks = self.marks.as_ref().filter(|_| looks_back_from == LogicalTime(0));
        marks.map(|it| it.of(id)).unwrap_or_default()
    }

    /// The rules with which these `intervals` are to be indexed, besides those in force.
    pub fn further_rules(&self, mut intervals: impl Iterator<Item = Interval>) -> &[Rule] {
        let was_indexed =
            |it: Interval| Some(&it.from.offset) < self.indexed.get(it.stream.index());
        if intervals.any(was_indexed) { &self.removed_rules } else { &[] }
    }
}

/// Marks for the traces whose lookback reaches back to the migration.
///
/// A short log drops spans within the lookback, and keeps only the keys of their traces. So traces are known here by the
/// fingerprints of those keys, and a collision can only add a mark.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldMarks {
    /// That of the old store.
    secret: Secret,
    by_fingerprint: BTreeMap<u32, Doubts>,
    of_all: Doubts,
}

impl OldMarks {
    /// Every node keeps the manifest in memory. Beyond so many traces, a mark is given to all.
    const TRACES_MAX: usize = 32 << 10;

    /// No marks yet, for a store that keyed its traces by `secret`.
    pub fn new(secret: Secret) -> Self {
        Self { secret, by_fingerprint: BTreeMap::new(), of_all: Doubts::default() }
    }

    /// The old store's key of a trace.
    pub fn key(&self, id: TraceId) -> TraceKey {
        id.key(self.secret)
    }

    /// Marks the trace that has this [key](Self::key).
    pub fn add(&mut self, key: TraceKey, doubts: Doubts) {
        if self.of_all.and(doubts) == self.of_all {
            return;
        }
        let own = self.by_fingerprint.entry(key.fingerprint().0).or_default();
        *own = own.and(doubts);
        if self.by_fingerprint.len() > Self::TRACES_MAX {
            self.add_to_all(doubts);
        }
    }

    /// Marks every trace.
    pub fn add_to_all(&mut self, doubts: Doubts) {
        self.of_all = self.of_all.and(doubts);
        self.by_fingerprint.retain(|_, own| self.of_all.and(*own) != self.of_all);
    }

    fn of(&self, id: TraceId) -> Doubts {
        let own = self.by_fingerprint.get(&self.key(id).fingerprint().0);
        self.of_all.and(own.copied().unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use etg_core::Doubt;

    use super::*;

    #[test]
    fn a_mark_of_too_many_traces_is_given_to_all() {
        let (mut marks, id) = (OldMarks::new(Secret(7)), |value| TraceId::new(value, 32));
        let [rare, common] = [Doubt::ReceiverOutage, Doubt::LookbackShortened]
            .map(|it| Doubts::default().with(it, true));
        marks.add(marks.key(id(1)), rare);
        (1..OldMarks::TRACES_MAX as u64).for_each(|it| marks.add(TraceKey(it << 32), common));
        assert_eq!([marks.of(id(1)), marks.of(id(2))], [rare, Doubts::default()]);
        marks.add(TraceKey(u64::MAX), common);
        assert_eq!([marks.of(id(1)), marks.of(id(2))], [rare.and(common), common]);
        assert_eq!(marks.by_fingerprint.len(), 1);
    }
}
