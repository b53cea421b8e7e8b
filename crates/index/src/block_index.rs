//! The index of one block, and the questions that it answers.

use std::borrow::Cow;
use std::ops::{Range, RangeInclusive};
use std::sync::OnceLock;

use bytes::Bytes;
use etg_core::{Counts, ErrorSpan, ErrorSpans};
use etg_span::{Fingerprint, Format, Malformed, MalformedLine, Rules, Secret, TraceId, TraceKey};
use etg_stream::Framing;
use serde::{Deserialize, Serialize};

use super::columns;
use super::entry::{Entry, EntryHash};
use super::examples::Examples;
use super::folds::Folds;
use super::record_index::RecordIndex;
use crate::Filter;

/// Malformed or ambiguous lines beyond this many in a block are counted, but not kept for a report.
const MALFORMED_KEPT_MAX: usize = 32;

/// Which lines of JSON are read. Each takes in the ones before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leniency {
    /// Plain requests, as in stores of version 10.
    Verbatim,
    /// The [other forms](etg_span::otlp::as_request) of a request, as up to version 15.
    AnyForm,
    /// [Lines](etg_span::otlp::SharedLine) that have more than a record.
    SharedLines,
}

/// The index of one block, built by feeding it the block's bytes in pieces of any size.
///
/// Lines, records and entries are numbered from the block's start, and so are bytes.
///
/// A [finished](Self::finish) index can be serialized, for a temporary file of the same process.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockIndex {
    pub(super) format: Format,
    pub(super) secret: Secret,
    pub(super) leniency: Leniency,
    /// How the next byte that is fed is to be read.
    pub(super) framing: Framing,
    /// See [`Self::reopens_as`].
    pub(super) reopens_as: Option<Framing>,
    pub(super) counts: Counts,
    pub(super) digest: u64,
    /// The block ends the stream with a line that has no newline.
    pub(super) lacks_last_newline: bool,
    /// The high half of each entry's key.
    #[serde(with = "columns")]
    pub(super) fingerprints: Vec<Fingerprint>,
    /// The low halves. Without a secret they are of no use, and are left out.
    #[serde(with = "columns")]
    pub(super) low_halves: Vec<u32>,
    /// See [`Self::entries_of`]. It is made when a shard first asks, and never for lines.
    #[serde(with = "columns::lazy")]
    pub(super) by_rank: OnceLock<Box<[u32]>>,
    /// Each entry's hash. That of a line follows from its place, and is left out.
    #[serde(with = "columns")]
    pub(super) hashes: Vec<EntryHash>,
    /// For each record, or each entry of a line, the byte after it.
    #[serde(with = "columns")]
    pub(super) line_ends: Vec<u32>,
    /// Empty for records.
    pub(super) folds: Folds,
    /// One for each record. Empty for lines.
    pub(super) records: Vec<RecordSummary>,
    /// Empty for lines.
    pub(super) examples: Examples,
    /// The synopsis of each record that has one, by its number, and the memory that they take.
    pub(super) synopses: Vec<(u32, Bytes)>,
    pub(super) synopsis_bytes: usize,
    synopses_made_by: Option<u64>,
    /// The packed [`ErrorSpans`], until they are taken.
    errors: Vec<u8>,
    /// See [`Self::limit_errors`].
    error_bytes_max: usize,
    dropped_error_bytes: usize,
    #[serde(skip)]
    malformed: Vec<MalformedLine>,
    ambiguous: Vec<u32>,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RecordSummary {
    /// The number of entries up to the record's end.
    pub entries_end: u32,
    /// As in [`RecordIndex`].
    pub ended: Option<RangeInclusive<u64>>,
}

impl BlockIndex {
    /// The index of an empty block whose first byte is to be read according to `framing`.
    pub fn new(format: Format, secret: Secret, framing: Framing) -> Self {
        let (counts, digest, lacks_last_newline, errors, malformed) = Default::default();
        let (fingerprints, low_halves, hashes, line_ends, records) = Default::default();
        Self {
            format,
            secret,
            leniency: Leniency::SharedLines,
            framing,
            reopens_as: None,
            counts,
            digest,
            lacks_last_newline,
            fingerprints,
            low_halves,
            by_rank: OnceLock::new(),
            hashes,
            line_ends,
            folds: Folds::default(),
            records,
            examples: Examples::default(),
            synopses: Vec::new(),
            synopsis_bytes: 0,
            synopses_made_by: None,
            errors,
            error_bytes_max: usize::MAX,
            dropped_error_bytes: 0,
            malformed,
            ambiguous: Vec::new(),
        }
    }

    /// Says that a list of error spans of over `bytes_max` is of no use. It is then cut short, and only measured.
    pub fn limit_errors(&mut self, bytes_max: usize) {
        self.error_bytes_max = bytes_max;
    }

    /// Reads JSON as an earlier release has. A block of that release has another digest if it has a line that only later ones can read.
    pub fn set_leniency(&mut self, leniency: Leniency) {
        self.leniency = leniency;
    }

    /// The request that the index takes `record` to stand for.
    pub fn request_in<'a>(&self, record: &'a [u8]) -> Cow<'a, [u8]> {
        let may_differ = self.format == Format::OtlpJson && self.leniency != Leniency::Verbatim;
        if may_differ { etg_span::otlp::as_request(record) } else { record.into() }
    }

    /// What was indexed so far.
    pub fn counts(&self) -> Counts {
        match self.format {
            Format::Lines => {
                Counts { spans: self.counts.positions - self.counts.malformed, ..self.counts }
            }
            _ => self.counts,
        }
    }

    /// The [`Block::digest`] of what was indexed so far.
    pub fn digest(&self) -> u64 {
        self.digest.wrapping_add(self.folds.lines().into())
    }

    /// How the bytes after the indexed ones are to be read.
    pub fn framing(&self) -> Framing {
        self.framing
    }

    /// If the block ends its stream within a line or record, how any further bytes would have to be read.
    pub fn reopens_as(&self) -> Option<Framing> {
        self.reopens_as
    }

    /// The memory that the index needs, error spans aside. It depends only on the block's bytes.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.fingerprints[..])
            + size_of_val(&self.low_halves[..]) * if self.format == Format::Lines { 1 } else { 2 }
            + size_of_val(&self.hashes[..])
            + size_of_val(&self.line_ends[..])
            + size_of_val(&self.records[..])
            + size_of_val(&self.examples.0[..])
            + self.folds.bytes()
    }

    /// The memory that the synopses take in addition.
    pub fn synopsis_bytes(&self) -> usize {
        self.synopsis_bytes
    }

    /// The synopses of the records in `lines`, each with the record's number. A record has one if it has entries, and
    /// was indexed under rules that [ask for it](crate::Rules::with_synopses).
    pub fn synopses(&self, lines: &Range<u32>) -> impl Iterator<Item = (u32, &[u8])> + use<'_> {
        let [start, end] =
            [lines.start, lines.end].map(|line| self.synopses.partition_point(|it| it.0 < line));
        self.synopses[start..end.max(start)].iter().map(|(line, synopsis)| (*line, &**synopsis))
    }

    /// Notes that all its records are indexed under these `rules`.
    pub fn note_rules(&mut self, rules: &Rules) {
        self.synopses_made_by = rules.synopsis_maker().map(|it| it.hash());
    }

    /// The hash of what has made its synopses, if it has any.
    pub fn synopses_made_by(&self) -> Option<u64> {
        self.synopses_made_by
    }

    /// The size of the list that [`Self::finish`] will return, unless it is [cut short](Self::limit_errors).
    pub fn error_bytes(&self) -> usize {
        self.errors.len() + self.dropped_error_bytes
    }

    /// Ends indexing, and gives back all spare memory. Returns the block's error spans and its first few
    /// malformed lines, which the index itself has no further use for.
    pub fn finish(&mut self) -> (ErrorSpans, Vec<MalformedLine>) {
        self.fingerprints.shrink_to_fit();
        self.low_halves.shrink_to_fit();
        self.hashes.shrink_to_fit();
        self.line_ends.shrink_to_fit();
        self.records.shrink_to_fit();
        self.examples.0.shrink_to_fit();
        (self.error_bytes_max, self.dropped_error_bytes) = (usize::MAX, 0);
        let errors = ErrorSpans::from_packed(std::mem::take(&mut self.errors));
        (errors, std::mem::take(&mut self.malformed))
    }

    /// The latest end of any of its spans that is no later than `millis`, or else 0. A span from a host
    /// whose clock is ahead says nothing about the others, and so counts only up to `millis`.
    pub fn latest_end(&self, millis: u64) -> u64 {
        let ends = self.records.iter().filter_map(|it| it.ended.as_ref());
        ends.filter(|it| *it.start() <= millis).map(|it| millis.min(*it.end())).max().unwrap_or(0)
    }

    /// When the newest span of each record ended, in milliseconds on its host's clock.
    pub fn record_ends(&self) -> impl Iterator<Item = u64> {
        self.records.iter().filter_map(|it| Some(*it.ended.as_ref()?.end()))
    }

    /// The fingerprints of the entries in `lines`.
    pub fn fingerprints(&self, lines: &Range<u32>) -> impl Iterator<Item = Fingerprint> {
        let all = self.fingerprints[self.entries_in(lines)].iter().copied();
        all.filter(|&fingerprint| fingerprint != Fingerprint::NONE)
    }

    /// The fingerprint of each entry of the record `line`, by its number there.
    pub fn fingerprints_of(&self, line: u32) -> &[Fingerprint] {
        &self.fingerprints[self.entries_in(&(line..line + 1))]
    }

    /// The key of entry number `number`.
    #[inline]
    pub fn key(&self, number: usize) -> TraceKey {
        let low = self.low_halves.get(number).copied().unwrap_or(0);
        TraceKey(u64::from(self.fingerprints[number].0) << 32 | u64::from(low))
    }

    /// The record that has entry number `number`.
    #[inline]
    pub(super) fn record_of(&self, number: usize) -> usize {
        self.records.partition_point(|it| it.entries_end as usize <= number)
    }

    /// Entry number `number`. Without a secret, only the fingerprint of its key is known.
    #[inline]
    pub fn entry(&self, number: usize) -> Entry {
        let key = self.key(number);
        let hash = self.hashes.get(number).copied();
        Entry {
            key,
            hash: hash.unwrap_or_else(|| EntryHash::of_unplaced_line(self.folds.line_of(number))),
        }
    }

    /// The entries in `lines` whose trace passes `filter`, in order. Each comes as its line or record, and
    /// its number in the block.
    pub fn find<'a>(
        &'a self,
        lines: &Range<u32>,
        filter: &'a Filter,
    ) -> impl Iterator<Item = (u32, usize)> + use<'a> {
        let entries = self.entries_in(lines);
        let found =
            filter.find(&self.fingerprints[entries.clone()]).map(move |at| entries.start + at);
        found.filter(|&entry| self.fingerprints[entry] != Fingerprint::NONE).map(|entry| {
            let line = match self.format {
                Format::Lines => self.folds.line_of(entry) as usize,
                _ => self.record_of(entry),
            };
            (line as u32, entry)
        })
    }

    /// Where a record, or the line of a span, lies in the block, with its framing.
    #[inline]
    pub fn bytes_of(&self, line: u32) -> Range<u32> {
        let place = self.folds.entry_from(line);
        place.checked_sub(1).map_or(0, |previous| self.line_ends[previous])..self.line_ends[place]
    }

    /// Whether `line` is the last of a stream, and has no newline there.
    #[inline]
    pub fn lacks_newline(&self, line: u32) -> bool {
        self.lacks_last_newline && u64::from(line) + 1 == self.counts.positions
    }

    /// Whether `text`, which was read again, can still be line number `line`.
    pub fn recognises(&self, line: u32, text: &[u8]) -> bool {
        let id = &text[..memchr::memchr(b'|', text).unwrap_or(0)];
        TraceKey::of(id, self.secret).fingerprint()
            == self.fingerprints[self.folds.entry_from(line)]
    }

    /// Which of the entries belong to `lines`.
    pub fn entries_in(&self, lines: &Range<u32>) -> Range<usize> {
        let end = self.line_ends.len().min(self.folds.entry_from(lines.end));
        let start = end.min(self.folds.entry_from(lines.start));
        let before = |line: usize| line.checked_sub(1).map_or(0, |it| self.records[it].entries_end);
        match self.format {
            Format::Lines => start..end,
            _ => before(start) as usize..before(end) as usize,
        }
    }

    #[inline(always)]
    pub(super) fn push_key(&mut self, key: TraceKey) {
        self.fingerprints.push(key.fingerprint());
        if self.secret != Secret::NONE {
            self.low_halves.push(key.0 as u32);
        }
    }

    pub(super) fn reserve_exact(&mut self, record: &RecordIndex) {
        let entries = record.entries.len();
        self.fingerprints.reserve_exact(entries);
        self.low_halves.reserve_exact(if self.secret == Secret::NONE { 0 } else { entries });
        self.hashes.reserve_exact(entries);
        self.errors.reserve_exact(record.errors.len() * ErrorSpan::BYTES_MAX);
    }

    /// Records an error span in the line or record that is being indexed.
    pub(super) fn record_error(&mut self, id: TraceId) {
        let kept_bytes = self.errors.len();
        ErrorSpan::append(&mut self.errors, self.counts.positions as u32, id);
        if kept_bytes > self.error_bytes_max {
            self.dropped_error_bytes += self.errors.len() - kept_bytes;
            self.errors.truncate(kept_bytes);
        }
        self.counts.errors += 1;
    }

    /// The numbers of its first few [ambiguous lines](Counts::ambiguous_lines).
    pub fn ambiguous_lines(&self) -> &[u32] {
        &self.ambiguous
    }

    /// Records that the line which is being indexed is ambiguous.
    pub(super) fn record_ambiguous(&mut self) {
        if self.ambiguous.len() < MALFORMED_KEPT_MAX {
            self.ambiguous.push(self.counts.positions as u32);
        }
        self.counts.ambiguous_lines += 1;
    }

    /// Records a defect of the line or record that is being indexed.
    pub(super) fn record_malformed(&mut self, defect: Malformed) {
        if self.malformed.len() < MALFORMED_KEPT_MAX {
            self.malformed.push(MalformedLine { line: self.counts.positions as u32, defect });
        }
        self.counts.malformed += 1;
    }
}
