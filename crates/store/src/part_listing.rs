//! What is known of a lost part apart from any rules, so that a later release can make it again.
//!
//! Rules decide in which window a trace is released and how it is marked, and they change between versions. But a part's records
//! name its traces, with a hash of each span, and they outlive it in its pages or in the saved table. A later plan has its counts,
//! with the number of traces that have each mark. A [`PartWriter`](crate::PartWriter) that follows this **listing** leaves out all
//! other traces, and takes the listed marks and records.
//!
//! # Invariant
//!
//! Such a part is published only if it has exactly the listed traces with the listed spans, and the listed counts. It lacks the
//! snapshots, which are not part of the output. No count covers the marks of sampled traces and late records, so those are today's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use etg_core::{Doubt, Doubts, Export, OutputCounts, PartSummary, TraceNotes};
use etg_span::{TraceId, TraceKey};
use etg_table::{IndexKind, Record};

use crate::Section;

/// The marks of some traces.
pub type Marks = BTreeMap<TraceId, Doubts>;

/// The traces, the records and the counts of one part.
#[derive(Clone, Debug)]
pub struct PartListing {
    pub(crate) summary: PartSummary,
    /// Each element of its records, after its index and its key.
    pub(crate) records: Arc<BTreeSet<(IndexKind, u64, Vec<u8>)>>,
    pub(crate) traces: BTreeMap<TraceId, Listed>,
    /// Retention has deleted its sampled traces.
    pub(crate) has_sampled_expired: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Listed {
    pub(crate) section: Section,
    /// The hashes of its spans. Those of a large trace are among the late spans instead.
    pub(crate) spans: BTreeSet<u64>,
    pub(crate) export: Export,
    /// It was released without a span that it may have awaited.
    pub(crate) has_lacks: bool,
    pub(crate) marks: Option<Doubts>,
}

/// The class and the spans of the trace that `element` of the index `kind` releases, if it does.
pub(crate) fn release_in(
    kind: IndexKind,
    element: &[u8],
) -> Option<(TraceId, Section, BTreeSet<u64>)> {
    let section = match kind {
        IndexKind::Records => Section::Traces,
        IndexKind::SampledRecords => Section::Sampled,
        _ => return None,
    };
    let record = IndexKind::decode::<Record>(element).next()?.ok().filter(Record::is_release)?;
    Some((record.id(), section, record.output_spans()?.iter().map(|it| it.0).collect()))
}

impl PartListing {
    /// Whether each of its traces is among these `marks`.
    pub fn is_covered_by(&self, marks: &Marks) -> bool {
        self.traces.keys().all(|id| marks.contains_key(id))
    }

    /// This listing with the marks of its traces. Those are the `guessed` ones where their number is right. Otherwise the counts
    /// must leave no choice: a mark is on no trace, on all, or on all that have lacked a span.
    pub fn with_marks(mut self, guessed: &Marks) -> Option<Self> {
        let mut errors = Vec::new();
        for (id, trace) in &mut self.traces {
            let marks = trace.marks.insert(*guessed.get(id)?);
            errors.extend((trace.section == Section::Traces).then_some((marks, trace.has_lacks)));
        }
        let total = errors.len() as u64;
        for (doubt, count) in Doubt::ALL.into_iter().zip(self.summary.output.by_doubt) {
            let has = |marks: &Doubts| marks.iter().any(|it| it == doubt);
            if errors.iter().filter(|it| has(it.0)).count() as u64 == count {
                continue;
            }
            let is_for_a_lack = matches!(doubt, Doubt::HoldExpired | Doubt::NotAwaited);
            for (marks, has_lacks) in &mut errors {
                let applies =
                    count == total || count > 0 && (has(marks) || is_for_a_lack && *has_lacks);
                **marks = marks.filter(|it| it != doubt).with(doubt, applies);
            }
            if errors.iter().filter(|it| has(it.0)).count() as u64 != count {
                return None;
            }
        }
        Some(self)
    }
}

/// A writer's progress through a listing.
pub(crate) struct Follower {
    pub listing: Arc<PartListing>,
    /// The trace that is being written, if it is listed.
    current: Option<TraceId>,
    /// The current trace is left out.
    pub is_skipping: bool,
    /// The listed traces that were written with their listed spans, and the marks that today's rules give them.
    pub found: Marks,
    guessed: Doubts,
    /// The keys of the late spans, and of the spans of large traces.
    span_keys: BTreeSet<u64>,
}

impl Follower {
    pub fn new(listing: Arc<PartListing>) -> Self {
        let (current, is_skipping, found, guessed, span_keys) = Default::default();
        Self { listing, current, is_skipping, found, guessed, span_keys }
    }

    /// Begins the trace `id` in `section`, and returns the marks that it gets in place of the `guessed` ones.
    pub fn begin(&mut self, section: Section, id: TraceId, guessed: Doubts) -> Doubts {
        let listed = self.listing.traces.get(&id).filter(|it| it.section == section);
        self.is_skipping = match section {
            Section::Traces | Section::Sampled | Section::Arriving => listed.is_none(),
            _ => section.is_sampled() && self.listing.has_sampled_expired,
        };
        (self.current, self.guessed) = (listed.map(|_| id), guessed);
        listed.and_then(|it| it.marks).unwrap_or(guessed)
    }

    /// The `notes` of the current trace, as far as they agree with the listing.
    pub fn corrected(&self, notes: &TraceNotes) -> TraceNotes {
        let mut notes = notes.clone();
        if let Some(listed) = self.current.map(|id| &self.listing.traces[&id]) {
            notes.export = listed.export;
            notes.missing.retain(|_| listed.marks.is_some_and(|it| !it.is_empty()));
        }
        notes
    }

    /// Takes in an `element` of the records that today's rules make.
    pub fn compare(&mut self, kind: IndexKind, key: TraceKey, element: &[u8]) {
        if kind == IndexKind::LateSpans && !self.is_skipping {
            self.span_keys.insert(key.0);
        } else if let Some((id, _, spans)) = release_in(kind, element)
            && self.current == Some(id)
            && self.listing.traces[&id].spans == spans
        {
            self.found.insert(id, self.guessed);
        }
    }

    /// Whether a part with these `counts` has all that is listed, and nothing else.
    pub fn is_confirmed(&self, counts: OutputCounts) -> bool {
        let PartListing { records, summary, has_sampled_expired, .. } = &*self.listing;
        let keys = records.iter().filter(|it| it.0 == IndexKind::LateSpans).map(|it| it.1);
        let keys = BTreeSet::from_iter(keys);
        let of_errors = |it: OutputCounts| {
            let late = [it.late_records, it.late_spans, it.unexported_late_records];
            (it.traces, it.possibly_incomplete, it.by_doubt, late, it.resent_traces)
        };
        let of_sampled = |it: OutputCounts| {
            [it.sampled_traces, it.sampled_late_records, it.sampled_late_over_limit]
        };
        self.listing.is_covered_by(&self.found)
            && of_errors(counts) == of_errors(summary.output)
            && match has_sampled_expired {
                true => self.span_keys.is_subset(&keys),
                false => self.span_keys == keys && of_sampled(counts) == of_sampled(summary.output),
            }
    }
}
