//! Computes the expected answer: finds the failing traces, collects their spans, and sorts them.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use crate::entry::Entry;
use crate::late::Late;
use crate::line::{Digest, TraceId};
use crate::{Input, Rules};

const READ_BYTES: usize = 256 * 1024;

/// A span of a failing trace. The order of the fields is the order of the output.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FailingSpan {
    /// An index into `Expected::ids`.
    trace: u32,
    pub start: u64,
    pub stream: u32,
    pub position: u64,
    /// The span's index among all spans of the stream. It orders the spans within one OTLP record.
    number: u64,
    pub digest: Digest,
    copy_hash: u64,
    /// Whether an identical OTLP span comes before it, so that it is not to be output.
    pub is_copy: bool,
    /// Whether it is output with its values cut.
    pub is_giant: bool,
}

/// What one stream holds.
#[derive(Default)]
struct Collected {
    failing_spans: Vec<FailingSpan>,
    spans: u64,
    malformed: u64,
    failing_bytes: u64,
}

/// Every trace that must be output for some streams, assuming that the streams have ended.
#[derive(Default)]
pub struct Expected {
    input: Input,
    /// The failing traces, sorted so that a report is the same every time.
    pub(crate) ids: Vec<TraceId>,
    pub(crate) indexes: HashMap<TraceId, u32>,
    pub(crate) reach: Option<u64>,
    pub(crate) has_reach_in_time: bool,
    pub(crate) rules: Rules,
    /// Some of the streams was deleted before it could be read here.
    pub(crate) is_partial: bool,
    /// The store's late records, if it has a lookback.
    pub(crate) late: Option<Late>,
    /// Sorted, and so grouped by trace.
    failing_spans: Vec<FailingSpan>,
    /// Where each trace's group starts in `failing_spans`, and where the last one ends.
    bounds: Vec<usize>,
    spans: u64,
    malformed: u64,
    failing_bytes: u64,
}

impl Expected {
    /// Reads the `*.log` files of `dir` as lines, as far as they go at the moment of the call.
    pub fn from_streams(dir: &Path, rules: &Rules) -> Result<Self> {
        Self::from_streams_of(Input::Lines, dir, rules)
    }

    /// Like [`Self::from_streams`], for any input format.
    pub fn from_streams_of(input: Input, dir: &Path, rules: &Rules) -> Result<Self> {
        let context = || format!("cannot read the streams in {}", dir.display());
        let files = list_streams(dir).with_context(context)?;
        ensure!(!files.is_empty(), "{} holds no *.log file", dir.display());
        let open = |stream: usize| {
            let (path, length_bytes) = &files[stream];
            Ok(BufReader::with_capacity(READ_BYTES, File::open(path)?.take(*length_bytes)))
        };
        Self::build(input, files.len(), open, rules).with_context(context)
    }

    /// Reads streams that are in memory, each as the bytes that its file would hold.
    pub fn from_memory(streams: &[impl AsRef<[u8]> + Sync], rules: &Rules) -> Self {
        Self::from_memory_of(Input::Lines, streams, rules)
    }

    /// Like [`Self::from_memory`], for any input format.
    pub fn from_memory_of(
        input: Input,
        streams: &[impl AsRef<[u8]> + Sync],
        rules: &Rules,
    ) -> Self {
        Self::build(input, streams.len(), |stream| Ok(streams[stream].as_ref()), rules)
            .expect("memory can always be read")
    }

    /// Makes reports say which wrong traces exceeded the reach. The expected answer does not
    /// change.
    #[must_use]
    pub fn with_reach(self, reach: u64) -> Self {
        Self { reach: Some(reach), ..self }
    }

    /// Counts the positions of the first streams from these, and not from 0.
    #[must_use]
    pub fn with_first_positions(mut self, firsts: &[u64]) -> Self {
        for span in &mut self.failing_spans {
            span.position += firsts.get(span.stream as usize).unwrap_or(&0);
        }
        self
    }

    /// The streams do not show when a span entered them, so any of its copies may be the one that came in time.
    #[must_use]
    pub fn with_reach_in_time(self) -> Self {
        Self { has_reach_in_time: true, ..self }
    }

    /// Allows for streams of which some was deleted. A span of the output that they do not hold then
    /// proves nothing, and a trace that has one counts as [unchecked](crate::Report::unchecked).
    #[must_use]
    pub fn of_partial_streams(self) -> Self {
        Self { is_partial: true, ..self }
    }

    /// Expects a store with a lookback, given the bytes of `etg cat --format items --late`. A trace
    /// and its late records together must then hold each of the trace's spans exactly once.
    pub fn with_late_records(self, records: impl BufRead) -> Result<Self> {
        Ok(Self { late: Some(Late::read(self.input, records)?), ..self })
    }

    pub(crate) fn build<R: BufRead>(
        input: Input,
        streams: usize,
        open: impl Fn(usize) -> io::Result<R> + Sync,
        rules: &Rules,
    ) -> io::Result<Self> {
        let failing: Vec<_> = (0..streams)
            .into_par_iter()
            .map(|stream| find_failing(input, open(stream)?, rules))
            .collect::<Result<_, _>>()?;
        let mut ids: Vec<TraceId> = failing.into_iter().flatten().collect();
        ids.par_sort_unstable();
        ids.dedup();
        let indexes = ids.iter().copied().zip(0..).collect();

        let collected: Vec<_> = (0..streams)
            .into_par_iter()
            .map(|stream| collect_spans(input, open(stream)?, stream as u32, &indexes))
            .collect::<Result<_, _>>()?;
        let mut all =
            Self { input, ids, indexes, rules: rules.clone(), bounds: vec![0], ..Self::default() };
        for stream in collected {
            all.failing_spans.extend(stream.failing_spans);
            all.spans += stream.spans;
            all.malformed += stream.malformed;
            all.failing_bytes += stream.failing_bytes;
        }

        all.failing_spans.par_sort_unstable();
        if input != Input::Lines {
            mark_copies(&mut all.failing_spans);
        }
        for trace in all.failing_spans.chunk_by(|a, b| a.trace == b.trace) {
            all.bounds.push(all.bounds[all.bounds.len() - 1] + trace.len());
        }
        if all.bounds.len() != all.ids.len() + 1 {
            return Err(io::Error::other("a stream was rewritten while it was being read"));
        }
        Ok(all)
    }

    /// How the streams are encoded.
    pub fn input(&self) -> Input {
        self.input
    }

    /// How many traces have an error span.
    pub fn traces(&self) -> u64 {
        self.ids.len() as u64
    }

    /// How many spans the streams hold, healthy ones included.
    pub fn spans(&self) -> u64 {
        self.spans
    }

    /// How many lines, records and spans of records are malformed. Empty ones are not.
    pub fn malformed(&self) -> u64 {
        self.malformed
    }

    /// The size of all spans of failing traces, each with its newline. Copies are included.
    pub fn failing_bytes(&self) -> u64 {
        self.failing_bytes
    }

    /// The highest position of a failing trace's spans, or `None` for any other ID.
    pub fn highest_position(&self, trace_id: &[u8]) -> Option<u64> {
        self.places(trace_id).map(|(_, position)| position).max()
    }

    /// The stream and position of each span of a failing trace, without copies. Any other ID has
    /// none.
    pub fn places(&self, trace_id: &[u8]) -> impl Iterator<Item = (usize, u64)> {
        let trace = TraceId::parse(trace_id).and_then(|id| self.indexes.get(&id));
        let failing_spans = trace.map_or(&[][..], |&trace| self.spans_of(trace));
        failing_spans
            .iter()
            .filter(|span| !span.is_copy)
            .map(|span| (span.stream as usize, span.position))
    }

    pub(crate) fn positions(&self, trace: u32) -> impl Iterator<Item = u64> {
        self.spans_of(trace).iter().map(|span| span.position)
    }

    /// A trace's spans in the order of the output, with their copies.
    pub(crate) fn spans_of(&self, trace: u32) -> &[FailingSpan] {
        &self.failing_spans[self.bounds[trace as usize]..self.bounds[trace as usize + 1]]
    }
}

/// Marks every span that is identical to an earlier one. Such spans have the same trace and start.
fn mark_copies(sorted: &mut [FailingSpan]) {
    let ties = sorted.par_chunk_by_mut(|a, b| (a.trace, a.start) == (b.trace, b.start));
    ties.filter(|ties| ties.len() > 1).for_each(|ties| {
        let mut seen = HashSet::new();
        ties.iter_mut().for_each(|span| span.is_copy = !seen.insert(span.copy_hash));
    });
}

/// Each stream's path and length, in order. Both passes stop at that length, even if the file grows.
fn list_streams(dir: &Path) -> io::Result<Vec<(PathBuf, u64)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.as_os_str().as_encoded_bytes().ends_with(b".log") && path.is_file() {
            let length_bytes = path.metadata()?.len();
            files.push((path, length_bytes));
        }
    }
    files.sort();
    Ok(files)
}

fn find_failing(input: Input, stream: impl BufRead, rules: &Rules) -> io::Result<HashSet<TraceId>> {
    let mut failing = HashSet::new();
    input.for_each(stream, Some(rules), |_, entry| {
        if let Entry::Span(span) = entry
            && span.is_error
        {
            failing.insert(span.trace_id);
        }
    })?;
    Ok(failing)
}

fn collect_spans(
    input: Input,
    reader: impl BufRead,
    stream: u32,
    failing: &HashMap<TraceId, u32>,
) -> io::Result<Collected> {
    let mut found = Collected::default();
    input.for_each(reader, None, |position, entry| {
        let Entry::Span(span) = entry else {
            found.malformed += u64::from(matches!(entry, Entry::Malformed));
            return;
        };
        found.spans += 1;
        if let Some(&trace) = failing.get(&span.trace_id) {
            found.failing_spans.push(FailingSpan {
                trace,
                start: span.start,
                stream,
                position,
                number: found.spans,
                digest: span.digest(),
                copy_hash: span.copy_hash(),
                is_copy: false,
                is_giant: span.is_giant,
            });
            found.failing_bytes += span.bytes.len() as u64 + 1;
        }
    })?;
    Ok(found)
}
