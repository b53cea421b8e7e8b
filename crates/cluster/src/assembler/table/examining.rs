//! Reads the spans of one row, and writes them as a trace, a snapshot or a late record, with the records for that.
//!
//! Copies count once. Of those from owned blocks the one that comes first in the output's order is kept, and one
//! that is ahead only if there is none.

use std::borrow::Cow;
use std::collections::BTreeSet;

use etg_core::otlp::{Facts, write_item};
use etg_core::table::{
    Decision, Findings, HASHES_MAX, IndexKind, Origin, Record, State, TRACE_BYTES_MAX, Window,
    held_bytes, late_span_key,
};
use etg_core::{
    Doubts, EntryHash, EntryKind, Format, Position, Rules, StreamId, TraceId, TraceKey, WindowId,
};
use etg_hold::{SpanFacts, open_ends};
use etg_store::{PartWriter, Section};

use super::arena::Extent;
use super::indexes::{Additions, Indexes};
use super::rows::{Kept, KeyMap};
use super::spans::{Span, Spans};
use crate::assembler::sorter::{SortKey, Sorter, SpillError};
use crate::assembler::{Assembler, yield_now_and_then};
use crate::protocol::CallError;

/// A row that the window is about to decide on.
#[derive(Clone, Copy)]
pub struct Due {
    pub key: TraceKey,
    pub id: TraceId,
    /// The window owns its first error.
    pub is_error_new: bool,
    /// It is pulled ahead for the sake of a snapshot.
    pub is_chosen: bool,
    /// It has all that is listed, if it is released.
    pub has_all_listed: bool,
}

/// A part takes no further snapshot once they have this size.
const SNAPSHOTS_BYTES_MAX: usize = 1 << 20;
/// Of a larger trace or late record, only so many spans are remembered, to recognise their copies.
const REMEMBERED_MAX: usize = 2 * HASHES_MAX;

const GIANT_BYTES_MIN: usize = 512 << 10;

/// How the sorter has a span of a large trace.
mod form {
    /// As its start and its size in the arena, which has it in memory.
    pub const EXTENT: u8 = 0;
    /// As a copy of those bytes, since reading a temporary file in the sorted order would be slow.
    pub const COPY: u8 = 1;
    /// As a whole item, so that a giant need not be copied again.
    pub const ITEM: u8 = 2;
}

/// Writes the part of one window.
pub struct Examiner<'p, 'a> {
    assembler: &'a Assembler,
    format: Format,
    part: &'p mut PartWriter<'a>,
    /// The records and the late spans that were written.
    additions: [Additions; 2],
    snapshots_bytes: usize,
    /// The spans of the current row, if they are few enough, and where each is. Otherwise they are in `sorter`.
    buffer: Vec<u8>,
    buffered: Vec<Buffered>,
    places: KeyMap<usize>,
    sorter: Option<Sorter>,
}

/// In the order of the output.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Buffered {
    start_time: u64,
    place: (StreamId, Position),
    pushed_at: u64,
    at: usize,
}

/// Adds up the [`Findings`] of one trace.
struct Survey<'a> {
    id: TraceId,
    /// What the spans' own times are compared with, if the trace is pending.
    pending: Option<(&'a Window<'a>, &'a Origin)>,
    rules: Option<Rules>,
    starts: (u64, u64),
    findings: Findings,
}

impl<'a> Survey<'a> {
    fn new(id: TraceId, pending: Option<(&'a Window<'a>, &'a Origin)>) -> Self {
        Self { id, pending, rules: None, starts: (u64::MAX, 0), findings: Findings::default() }
    }

    /// Takes in a span and returns its start time, unless it is of another trace with the same key.
    #[inline]
    fn add(&mut self, format: Format, span: &[u8], facts: Option<Facts>) -> Option<u64> {
        let Some(Facts { trace_id, start_nanos, end_nanos, .. }) = facts else {
            return format
                .sort_key(span)
                .filter(|it| format == Format::Lines && it.0 == self.id)
                .map(|it| it.1);
        };
        Some(()).filter(|()| trace_id == self.id)?;
        self.starts = (self.starts.0.min(start_nanos), self.starts.1.max(start_nanos));
        let findings = &mut self.findings;
        findings.starts_millis = (self.starts.1 - self.starts.0) / 1_000_000;
        findings.longest_millis =
            findings.longest_millis.max(end_nanos.saturating_sub(start_nanos).div_ceil(1_000_000));
        let Some((window, origin)) = self.pending.filter(|_| start_nanos > 0) else {
            return Some(start_nanos);
        };
        findings.age_millis = findings.age_millis.max(origin.age_millis(start_nanos / 1_000_000));
        if let forgotten_millis @ 1.. = origin.forgotten_until_millis {
            let lookback_millis = window.plan.settings.bounds.behind().millis.unwrap_or(0);
            findings.has_old_start |= start_nanos / 1_000_000 <= forgotten_millis;
            let due_millis =
                end_nanos / 1_000_000 + window.plan.settings.bounds.reach.millis.unwrap_or(0);
            if start_nanos / 1_000_000 <= forgotten_millis
                || due_millis <= forgotten_millis.saturating_add(lookback_millis)
            {
                let rules = self.rules.get_or_insert_with(|| window.plan.rules());
                findings.has_old_error |=
                    Facts::of(format, span, Some(rules)).is_some_and(|it| it.is_error);
            }
        }
        Some(start_nanos)
    }
}

impl<'p, 'a> Examiner<'p, 'a> {
    pub fn new(assembler: &'a Assembler, part: &'p mut PartWriter<'a>) -> Self {
        let (additions, snapshots_bytes, buffer, buffered, places, sorter) = Default::default();
        Self {
            assembler,
            format: assembler.manifest.input,
            part,
            additions,
            snapshots_bytes,
            buffer,
            buffered,
            places,
            sorter,
        }
    }

    pub fn write_in_background(&mut self) {
        self.part.write_in_background();
    }

    /// Decides on a pending row, and writes what follows from that. Returns whether the trace is released.
    pub async fn decide(
        &mut self,
        spans: &Spans,
        indexes: &Indexes,
        (window, origin): (&Window<'_>, &Origin),
        due: Due,
        kept: &mut Kept,
    ) -> Result<bool, CallError> {
        let survey = || Survey::new(due.id, Some((window, origin)));
        let findings = match self.read_small(spans, kept, |_| true)? {
            true => self.survey_small(
                spans,
                survey(),
                window.plan.settings.hold.as_ref().map(|hold| (kept as &_, &hold.silent_peers[..])),
            ),
            false if due.is_chosen || kept.row.must_go(window) => {
                self.sort_large(spans, kept, survey(), |_| true).await?
            }
            false => return Ok(false),
        };
        let (key, number) = (due.key, window.plan.window);
        match kept.row.decide(window, &findings, due.is_chosen) {
            Decision::Release(doubts) => {
                let mut hashes = self.write(spans, Section::Traces, (due.id, doubts)).await?;
                // A line has no copies, and those that are listed by now are known to be output.
                hashes.retain(|_| self.format != Format::Lines || !due.has_all_listed);
                let (inline, apart) = if hashes.len() <= Record::HASHES_MAX {
                    (&hashes[..], &[][..])
                } else {
                    (&[][..], &hashes[..])
                };
                self.remember(indexes, number, key, apart).await?;
                self.record(
                    indexes,
                    number,
                    (IndexKind::Records, key),
                    &Record::released(due.id, number, due.has_all_listed, inline),
                )
                .await?;
                return Ok(true);
            }
            Decision::Show if self.snapshots_bytes < SNAPSHOTS_BYTES_MAX => {
                self.snapshots_bytes += self
                    .buffered
                    .iter()
                    .map(|it| spans.parse(&self.buffer[it.at..]).0.item_bytes())
                    .sum::<usize>();
                self.write(spans, Section::Arriving, (due.id, Doubts::default())).await?;
                self.record(
                    indexes,
                    number,
                    (IndexKind::Records, key),
                    &Record::shown(due.id, number, findings.spans),
                )
                .await?;
                if let State::Pending(pending) = &mut kept.row.state {
                    pending.shown = Some((number, findings.spans));
                }
            }
            Decision::Show | Decision::Hold => {}
        }
        self.sorter = None;
        Ok(false)
    }

    /// Writes the late record of a released row, if any of its spans is not a copy.
    pub async fn write_late(
        &mut self,
        spans: &Spans,
        indexes: &Indexes,
        window: &Window<'_>,
        Due { key, id, .. }: Due,
        kept: &Kept,
        copies: &BTreeSet<TraceKey>,
    ) -> Result<(), CallError> {
        let (State::Released(released), number) = (&kept.row.state, window.plan.window) else {
            unreachable!("it is released")
        };
        let is_new = |hash: EntryHash| {
            !released.past.hashes.contains(&hash)
                && (copies.is_empty() || !copies.contains(&late_span_key(key, hash)))
        };
        if self.read_small(spans, kept, is_new)? {
            self.survey_small(spans, Survey::new(id, None), None);
        } else {
            self.sort_large(spans, kept, Survey::new(id, None), is_new).await?;
        }
        self.write(spans, Section::Late, (id, kept.row.late_doubts())).await?;
        // Copies are remembered anew, as retention may let the first record of their spans expire.
        let pulled = kept.row.pulled.hashes.iter().filter(|hash| hash.kind() == EntryKind::Span);
        self.remember(indexes, number, key, &Vec::from_iter(pulled.copied())).await?;
        if released.has_failed_again {
            self.record(
                indexes,
                number,
                (IndexKind::Records, key),
                &Record::failed_again(id, number),
            )
            .await?;
        }
        Ok(())
    }

    /// Hands the last of its records to `indexes`.
    pub fn finish(mut self, indexes: &Indexes, window: WindowId) -> Result<(), SpillError> {
        indexes.add(IndexKind::Records, window, &mut self.additions[0])?;
        indexes.add(IndexKind::LateSpans, window, &mut self.additions[1])
    }

    /// Buffers the spans of `kept` that are `wanted`, without copies. Returns false if they are too large for that.
    fn read_small(
        &mut self,
        spans: &Spans,
        kept: &Kept,
        is_wanted: impl Fn(EntryHash) -> bool,
    ) -> Result<bool, SpillError> {
        self.buffer.clear();
        self.buffered.clear();
        self.places.clear();
        let mut bytes = if kept.row.pulled.is_large() { u64::MAX } else { 0 };
        for (mut chain, is_ahead) in [(kept.spans, false), (kept.spans_ahead, true)] {
            while bytes <= TRACE_BYTES_MAX
                && let Some((mut at, mut pushed_at)) =
                    spans.pop_chunk(&mut chain, &mut self.buffer)?
            {
                // Spans that are not kept are written over by those after them.
                let mut end = at;
                while at < self.buffer.len() {
                    let (span, length) = spans.parse(&self.buffer[at..]);
                    let (hash, found) = (
                        span.hash,
                        Buffered { start_time: 0, place: span.place, pushed_at, at: end },
                    );
                    if is_wanted(hash) && !(is_ahead && kept.row.pulled.has(hash)) {
                        let place = *self.places.entry(hash.0).or_insert(self.buffered.len());
                        if let Some(first) = self.buffered.get_mut(place) {
                            *first = Buffered { at: first.at, ..found.min(*first) };
                        } else {
                            bytes += held_bytes(span.item_bytes());
                            self.buffered.push(found);
                            if at > end {
                                self.buffer.copy_within(at..at + length, end);
                            }
                            end += length;
                        }
                    }
                    (at, pushed_at) = (at + length, pushed_at + length as u64);
                }
                self.buffer.truncate(end);
            }
        }
        if bytes > TRACE_BYTES_MAX {
            (self.buffer, self.buffered, self.places) = Default::default();
        }
        Ok(bytes <= TRACE_BYTES_MAX)
    }

    /// Sorts the buffered spans. If it is given their row and the silent peers, it looks for open ends too.
    fn survey_small(
        &mut self,
        spans: &Spans,
        mut survey: Survey,
        hold: Option<(&Kept, &[String])>,
    ) -> Findings {
        let (format, buffer, mut facts) =
            (self.format, &self.buffer, Vec::with_capacity(self.buffered.len()));
        self.buffered.retain_mut(|buffered| {
            let span = spans.parse(&buffer[buffered.at..]).0.bytes;
            let (found, decoded) = match hold {
                Some(_) => SpanFacts::of_span(format, span).unzip(),
                None => (Facts::of(format, span, None), None),
            };
            let start_time = survey.add(format, span, found);
            facts.extend(decoded.flatten().filter(|_| start_time.is_some()));
            start_time.map(|time| buffered.start_time = time).is_some()
        });
        self.buffered.sort_unstable();
        let has_open_ends = hold.is_some_and(|(kept, silent_peers)| {
            let linked =
                facts.iter().map(|span| span.id).filter(|id| kept.row.is_linked(id.0)).collect();
            !open_ends(&facts, &linked, silent_peers).is_empty()
        });
        Findings { spans: self.buffered.len() as u32, has_open_ends, ..survey.findings }
    }

    /// Puts the spans of `kept` that are `wanted` into a sorter, each in some [`form`] and followed by its hash and that.
    async fn sort_large(
        &mut self,
        spans: &Spans,
        kept: &Kept,
        mut survey: Survey<'_>,
        is_wanted: impl Fn(EntryHash) -> bool,
    ) -> Result<Findings, CallError> {
        let (format, mut chunk, mut steps) = (self.format, Vec::new(), 0);
        if kept.row.pulled.has_overflowed {
            self.write_in_background();
        }
        let sorter = self.sorter.insert(Sorter::new(self.assembler.limits.sort_bytes));
        for (mut chain, is_ahead) in [(kept.spans, false), (kept.spans_ahead, true)] {
            while let Some((mut at, mut pushed_at)) =
                spans.pop_chunk(&mut chain, &mut chunk).map_err(SpillError::from)?
            {
                while at < chunk.len() {
                    let (span @ Span { hash, place: (stream, position), context, bytes }, length) =
                        spans.parse(&chunk[at..]);
                    let form = match spans.arena.is_in_memory(pushed_at) {
                        _ if span.item_bytes() > GIANT_BYTES_MIN => form::ITEM,
                        true => form::EXTENT,
                        false => form::COPY,
                    };
                    if is_wanted(hash)
                        && !(is_ahead && kept.row.pulled.has(hash))
                        && let Some(start_time) =
                            survey.add(format, bytes, Facts::of(format, bytes, None))
                    {
                        let pieces = |write: &mut dyn FnMut(&[u8])| {
                            match form {
                                form::EXTENT => write(
                                    [pushed_at, length as u64].map(u64::to_le_bytes).as_flattened(),
                                ),
                                form::COPY => write(&chunk[at..at + length]),
                                _ => write_item(format, context, bytes, &mut *write),
                            }
                            write(&hash.0.to_le_bytes());
                            write(&[form]);
                        };
                        sorter
                            .push_with(
                                SortKey::within_trace(start_time, stream, position, pushed_at),
                                pieces,
                            )
                            .await?;
                    }
                    (at, pushed_at) = (at + length, pushed_at + length as u64);
                    yield_now_and_then(&mut steps).await;
                }
                chunk.clear();
            }
        }
        Ok(Findings { is_large: true, ..survey.findings })
    }

    /// Writes the spans that were buffered or sorted, if there are any, and returns the hashes of the first of them.
    async fn write(
        &mut self,
        spans: &Spans,
        section: Section,
        (id, doubts): (TraceId, Doubts),
    ) -> Result<Vec<EntryHash>, CallError> {
        let (watchdog, mut hashes) = (&self.assembler.watchdog, Vec::new());
        let part = &mut *self.part;
        part.select(section);
        part.set_trace_doubts(id, doubts);
        for buffered in &self.buffered {
            let (span, _) = spans.parse(&self.buffer[buffered.at..]);

            hashes.push(span.hash);
            if part.push_span_in(span.context, span.bytes) {
                watchdog.during(part.flush_pages()).await?;
            }
        }
        if let Some(mut sorter) = self.sorter.take() {
            // Copies have the same start time, so only the spans with one start time are compared.
            let (mut sorted, mut start_time, mut seen, mut steps) =
                (sorter.sorted().await?, 0, BTreeSet::new(), 0);
            while let Some((key, item)) = sorted.next_owning_giants()? {
                if std::mem::replace(&mut start_time, key.start_time_within_trace()) != start_time
                    || seen.len() >= HASHES_MAX
                {
                    seen.clear();
                }
                let (rest, &[hash @ .., form]) = item.split_last_chunk::<9>().expect("it has them");
                let (bytes, hash) = (rest.len(), EntryHash(u64::from_le_bytes(hash)));
                let is_full = match item {
                    _ if !seen.insert(hash) => continue,
                    item if form == form::EXTENT => {
                        let [start, length] =
                            [0, 1].map(|it| u64::from_le_bytes(item.as_chunks().0[it]));
                        self.buffer.clear();
                        spans
                            .arena
                            .read(Extent { start, bytes: length as u32 }, &mut self.buffer)
                            .map_err(SpillError::from)?;
                        let (span, _) = spans.parse(&self.buffer);
                        part.push_span_in(span.context, span.bytes)
                    }
                    item if form == form::COPY => {
                        let (span, _) = spans.parse(&item);
                        part.push_span_in(span.context, span.bytes)
                    }
                    Cow::Borrowed(item) => part.push_span(&item[..bytes]),
                    Cow::Owned(mut item) => {
                        item.truncate(bytes);
                        part.push_giant_span(item)
                    }
                };
                hashes.extend((hashes.len() < REMEMBERED_MAX).then_some(hash));
                if is_full {
                    watchdog.during(part.flush_pages()).await?;
                }
                yield_now_and_then(&mut steps).await;
            }
        }
        if !hashes.is_empty() {
            part.end_trace();
        }
        Ok(hashes)
    }

    /// Remembers that `window` has output the spans with these `hashes`, of the trace with this `key`.
    async fn remember(
        &mut self,
        indexes: &Indexes,
        window: WindowId,
        key: TraceKey,
        hashes: &[EntryHash],
    ) -> Result<(), CallError> {
        for &hash in hashes {
            self.record(indexes, window, (IndexKind::LateSpans, late_span_key(key, hash)), &window)
                .await?;
        }
        Ok(())
    }

    async fn record(
        &mut self,
        indexes: &Indexes,
        window: WindowId,
        (kind, key): (IndexKind, TraceKey),
        element: &(impl serde::Serialize + Sync),
    ) -> Result<(), CallError> {
        let additions = &mut self.additions[usize::from(kind == IndexKind::LateSpans)];
        if self.part.push_record(
            kind,
            key,
            additions.push(key, |value| IndexKind::encode(element, value)),
        ) {
            self.assembler.watchdog.during(self.part.flush_pages()).await?;
        }
        if additions.bytes() > self.assembler.limits.set_bytes / 2 {
            indexes.add(kind, window, additions)?;
        }
        Ok(())
    }
}
