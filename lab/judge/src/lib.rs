//! The lab's judge, which compares the traces that came out of a run with those that were sent.
//!
//! Give a [`Judge`] the output, one trace at a time. Then name each failing trace that was sent, with
//! the [`Promise`] that applies to it. Whatever is left over should not have come out.
//!
//! It knows no format and shares no code with `etg`. Each caller reads the output in its own way, and
//! describes [`Spans`] by a [`Digest`], which has a fixed size, or by a list, which tells more.

mod spans;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;

use foldhash::HashMap;

pub use spans::{Difference, Digest, Spans};

/// A way in which the output for one trace ID is wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flaw {
    /// It has failed, and was not output.
    Missing,
    /// It has not failed, or was never sent.
    Unexpected,
    /// It was output more than once.
    Repeated,
    /// It lacks spans that were sent, even with its late records.
    Partial,
    /// It has further spans, or other bytes.
    Altered,
    /// Spans that belong in the trace itself are in late records.
    Late,
    /// It was called possibly incomplete.
    Marked,
    /// Its spans are out of order. This and those below come from [`Judge::flag_if`].
    Unsorted,
    /// It was output without an error span.
    Healthy,
    /// It cannot be read as one sorted trace with an end.
    Malformed,
}

/// The traces that have each flaw. A right output has no entry.
pub type Flaws<Id> = BTreeMap<Flaw, BTreeSet<Id>>;

/// How a failing trace must come out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Promise {
    /// Once, with all its spans, and without a mark.
    Whole,
    /// Once, perhaps marked, and with late records that have just the rest of its spans.
    WithLateRecords,
    /// In any state, as its senders have broken their side of the promises.
    AtLeastOnce,
}

/// What became of one failing trace.
pub struct Outcome {
    /// How many traces were output before it, if it was output.
    pub place: Option<usize>,
    /// Whether it had all its spans then.
    pub was_whole: bool,
    /// How many spans are in no copy of it, and in no late record.
    pub lost_spans: u64,
}

/// Holds the output that has not been compared yet, and the flaws so far.
pub struct Judge<Id, S> {
    output: HashMap<Id, Output<S>>,
    traces: usize,
    flaws: Flaws<Id>,
}

/// All that came out under one ID.
#[derive(Default)]
struct Output<S> {
    place: Option<usize>,
    first: S,
    repeats: Option<S>,
    late: Option<S>,
    is_marked: bool,
}

impl<Id, S> Default for Judge<Id, S> {
    fn default() -> Self {
        Self { output: HashMap::default(), traces: 0, flaws: Flaws::new() }
    }
}

impl<Id: Copy + Hash + Ord, S: Spans> Judge<Id, S> {
    /// Takes the next trace of the output.
    pub fn take_trace(&mut self, id: Id, spans: S) {
        let output = self.output.entry(id).or_default();
        match output.place {
            None => (output.place, output.first) = (Some(self.traces), spans),
            Some(_) => output.repeats.get_or_insert_default().merge(spans),
        }
        self.traces += 1;
    }

    /// Takes a late record, before or after its trace.
    pub fn take_late_record(&mut self, id: Id, spans: S) {
        self.output.entry(id).or_default().late.get_or_insert_default().merge(spans);
    }

    /// Notes that a trace was called possibly incomplete.
    pub fn take_mark(&mut self, id: Id) {
        self.output.entry(id).or_default().is_marked = true;
    }

    /// Records a flaw. Callers use it for those that show only while the output is being read.
    pub fn flag_if(&mut self, is_flawed: bool, flaw: Flaw, id: Id) {
        if is_flawed {
            self.flaws.entry(flaw).or_default().insert(id);
        }
    }

    /// Compares a failing trace with the output. Call it once for each, after all output was taken.
    pub fn compare(&mut self, id: Id, sent: &S, promise: Promise) -> Outcome {
        let Output { place, first: mut spans, repeats, late, is_marked } =
            self.output.remove(&id).unwrap_or_default();
        self.flag_if(place.is_none(), Flaw::Missing, id);
        if promise == Promise::Whole {
            self.flag_if(late.is_some(), Flaw::Late, id);
            self.flag_if(is_marked, Flaw::Marked, id);
        }
        let was_whole = place.is_some() && spans.difference(sent).lost == 0;
        spans.merge(late.unwrap_or_default());
        if place.is_some() && promise != Promise::AtLeastOnce {
            let Difference { lost, has_surplus } = spans.difference(sent);
            self.flag_if(repeats.is_some(), Flaw::Repeated, id);
            self.flag_if(lost > 0, Flaw::Partial, id);
            self.flag_if(has_surplus, Flaw::Altered, id);
        }
        spans.merge(repeats.unwrap_or_default());
        Outcome { place, was_whole, lost_spans: spans.difference(sent).lost }
    }

    /// Returns all flaws, once every failing trace was compared.
    pub fn finish(mut self) -> Flaws<Id> {
        for (id, output) in std::mem::take(&mut self.output) {
            self.flag_if(output.place.is_some() || output.late.is_some(), Flaw::Unexpected, id);
            self.flag_if(output.is_marked, Flaw::Marked, id);
        }
        self.flaws
    }
}

#[cfg(test)]
mod tests;
