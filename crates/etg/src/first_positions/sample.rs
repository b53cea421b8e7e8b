//! The traces in some records of a stream.

use std::collections::HashMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use etg_span::otlp::{self, BadSpan, Facts, Level, Visitor};
use etg_span::{Format, TraceId};

/// A sample fails if it has more traces.
const TRACES_MAX: usize = 1 << 20;

#[derive(Default)]
pub struct Sample {
    /// Where each trace has its first span among those records.
    places: HashMap<TraceId, u64>,
    /// Whether the records had more or fewer lines than offsets, as with markers of transactions. Places are no positions then.
    pub is_irregular: bool,
}

impl Sample {
    /// Takes in the traces of the line or `record` at `place`, or only those of them that are `wanted`.
    pub fn add(
        &mut self,
        (format, record): (Format, &[u8]),
        place: u64,
        wanted: Option<&Self>,
    ) -> Result<()> {
        let mut ids = TraceIds::default();
        match format {
            Format::Lines => ids.0.extend(format.sort_key(record).map(|it| it.0)),
            Format::OtlpJson => _ = otlp::walk(format, &otlp::as_request(record), None, &mut ids),
            Format::OtlpProto => _ = otlp::walk(format, record, None, &mut ids),
        }
        for id in ids.0.into_iter().filter(|id| wanted.is_none_or(|it| it.places.contains_key(id)))
        {
            self.places.entry(id).or_insert(place);
        }
        ensure!(self.len() <= TRACES_MAX, "a sample has too many traces");
        Ok(())
    }

    /// Its traces, in no order.
    pub fn traces(&self) -> impl Iterator<Item = TraceId> {
        self.places.keys().copied()
    }

    /// The number of its traces.
    pub fn len(&self) -> usize {
        self.places.len()
    }

    /// How many of its traces lie within the `reach` of their places in `other`, which has them all, if its stream has this `shift`.
    pub fn count_within(&self, other: &Self, shift: i64, reach: u64) -> usize {
        match self.is_irregular || other.is_irregular {
            true => self.len(),
            false => self.shifts_to(other).filter(|it| it.abs_diff(shift) <= reach).count(),
        }
    }

    fn shifts_to(&self, other: &Self) -> impl Iterator<Item = i64> {
        self.places.iter().map(|(id, &place)| other.places[id] as i64 - place as i64)
    }

    /// By how many places its traces usually lie further on in `other`, which has them all, if that can be told.
    pub fn shift_to(&self, other: &Self) -> Option<i64> {
        let mut shifts = Vec::from_iter(self.shifts_to(other));
        shifts.sort_unstable();
        shifts.get(shifts.len() / 2).copied().filter(|_| !self.is_irregular && !other.is_irregular)
    }
}

#[derive(Default)]
struct TraceIds(Vec<TraceId>);

impl Visitor for TraceIds {
    fn span(&mut self, _: Range<usize>, facts: Result<Facts, BadSpan>) {
        self.0.extend(facts.map(|it| it.trace_id));
    }

    fn fields(&mut self, _: Level, _: Range<usize>) {}

    fn close(&mut self, _: Level) {}
}
