//! Adds up the [`Findings`] of one trace, a span at a time and in any order.

use std::collections::BTreeSet;

use etg_conventions::{duration_nanos, is_possible_time};
use etg_core::{LatestClock, Verdicts, WindowId};
use etg_hold::{Clue, Examined, Outlines, Reckoning, Service, Signs, SpanFacts, SpanId, examine};
use etg_index::EntryHash;
use etg_span::line;
use etg_span::otlp::Facts;
use etg_span::{Format, Rules, TraceId};
use etg_stream::{LogicalTime, Position, StreamId};
use etg_table::{Findings, HASHES_MAX, Origin, Row, Window};

use super::buffered::Buffered;
use super::reader::{SpanReader, Stored};
use super::rows::Kept;
use super::spans::{Span, Spans};
use crate::sorter::{SortKey, Sorter, SpillError};
use crate::{large_contexts, yield_now_and_then};

/// What a survey needs besides a row.
pub type About<'a> = (&'a Window<'a>, &'a Origin, &'a Verdicts);

/// The spans of a pending row unless they are large, and what was found in them.
pub struct Surveyed {
    pub buffered: Buffered,
    pub findings: Findings,
    pub examined: Examined,
}

impl Surveyed {
    /// Returns `None` if the spans are large. This changes nothing, so any thread may do it.
    pub fn of_small(
        format: Format,
        spans: &Spans,
        kept: &Kept,
        about: About,
    ) -> Result<Option<Self>, SpillError> {
        Ok(Buffered::read(spans, kept, |_| true)?.map(|mut buffered| {
            let mut survey = Survey::new(format, &kept.row, about);
            buffered.sort(spans, |span| survey.add(span));
            let (findings, examined) = survey.finish();
            Self { buffered, findings, examined }
        }))
    }

    pub async fn of_large(
        format: Format,
        (spans, kept): (&Spans, &Kept),
        about: About<'_>,
        sorter: Sorter,
    ) -> Result<Self, SpillError> {
        let mut survey = Survey::new(format, &kept.row, about);
        survey.add_large(SpanReader::new(spans, kept), sorter).await?;
        let (findings, examined) = survey.finish();
        let findings = Findings { is_large: true, ..findings };
        Ok(Self { buffered: Buffered::default(), findings, examined })
    }
}

struct Survey<'a> {
    format: Format,
    row: &'a Row,
    window: &'a Window<'a>,
    origin: &'a Origin,
    verdicts: &'a Verdicts,
    rules: Option<Rules>,
    /// The row's [lookback](Row::lookback_millis), and the [least](Row::least_lookback_millis) that it can have had.
    lookback_millis: u64,
    least_lookback_millis: u64,
    /// The first and the last start, of those that no clock can have shown and of the others.
    starts: [Option<(u64, u64)>; 2],
    longest_logical_millis: u64,
    /// The first start and the last end.
    times_millis: Option<(u64, u64)>,
    /// The last end of the spans that began before the lookback, and whether one of those is an error.
    old: Option<(u64, bool)>,
    /// The first end of the errors that were due within a lookback of the forgotten spans. They need not be as old as those.
    late_error_millis: Option<u64>,
    /// The first start of a span without a parent.
    root_millis: Option<u64>,
    /// How far the clock of one of its spans is ahead at least, if the trace [may be old](Findings::may_have_old_start) for that.
    ahead_millis: u64,
    services: Services,
    outlines: Outlines,
    findings: Findings,
    /// What its clues show, if it was searched by those.
    reckoned: Option<Signs>,
}

/// Finds the services that resources name. Parsing a resource takes longer than parsing a span.
#[derive(Default)]
struct Services {
    /// The last resource that was not in the pool.
    last: (Vec<u8>, Service),
}

impl Services {
    #[inline]
    fn of(&mut self, format: Format, span: Span, silent_peers: &[String]) -> Service {
        let parse = || large_contexts::service(format, span.context[1], silent_peers);
        if let Some(known) = span.resource() {
            return *known.service.get_or_init(parse);
        } else if self.last.0 != span.context[1] {
            self.last = (span.context[1].into(), parse());
        }
        self.last.1
    }
}

/// The start time of `span`, unless it is of another trace with the same key as `id`.
#[inline]
pub fn start_time(format: Format, id: TraceId, span: &[u8]) -> Option<u64> {
    let found = match format {
        Format::Lines => format.sort_key(span),
        _ => Facts::of(format, span, None).map(|it| (it.trace_id, it.start_nanos)),
    };
    found.filter(|it| it.0 == id).map(|it| it.1)
}

impl<'a> Survey<'a> {
    fn new(format: Format, row: &'a Row, (window, origin, verdicts): About<'a>) -> Self {
        let findings = Findings {
            is_unsearched: row.is_flood(window),
            searched_from: Some(origin.needs.searches_from),
            ..Findings::default()
        };
        let (rules, outlines) = (None, Vec::with_capacity(row.pulled.spans().count()).into());
        Self {
            format,
            row,
            window,
            origin,
            verdicts,
            rules,
            lookback_millis: row.lookback_millis(window, findings.searched_from),
            least_lookback_millis: row.least_lookback_millis(window, findings.searched_from),
            starts: [None; 2],
            times_millis: None,
            longest_logical_millis: 0,
            old: None,
            late_error_millis: None,
            root_millis: None,
            ahead_millis: 0,
            services: Services::default(),
            outlines,
            findings,
            reckoned: None,
        }
    }

    /// Takes in the spans of a row that are too large to be buffered. If they are also too many for their outlines to
    /// be kept, those go into `sorter` as clues.
    async fn add_large(
        &mut self,
        mut reader: SpanReader<'_>,
        mut sorter: Sorter,
    ) -> Result<(), SpillError> {
        let (row, mut seen, mut steps) = (self.row, BTreeSet::new(), 0);
        let mut is_giant = row.pulled.has_overflowed;
        let mut unmatched = row.presumed_copies();
        while let Some(Stored { span, is_ahead, .. }) = reader.next()? {
            if !is_ahead {
                unmatched.remove(&span.hash);
            }
            // Clues may come twice.
            if is_giant || seen.insert(span.hash) {
                self.add(span);
            }
            is_giant |= seen.len() > HASHES_MAX;
            if is_giant {
                for clue in self.outlines.take_clues() {
                    let (about, place) = clue.key();
                    let key = SortKey::within_trace(about, StreamId(0), Position(place), 0);
                    sorter.push(key, &clue.to_bytes()).await?;
                }
            }
            yield_now_and_then(&mut steps).await;
        }
        self.findings.mistaken_arrival =
            row.last_arrival_of(self.window, |it| unmatched.contains(&it));
        let mut reckoning = Reckoning::new(|id: SpanId| row.is_linked(id.0), self.verdicts);
        let mut sorted = sorter.sorted().await?;
        while let Some((_, clue)) = sorted.next()? {
            reckoning.add(Clue::from_bytes(clue));
            yield_now_and_then(&mut steps).await;
        }
        self.reckoned = is_giant.then(|| reckoning.finish());
        Ok(())
    }

    /// Takes in a span, and returns its [`start_time`].
    #[inline]
    fn add(&mut self, span: Span) -> Option<u64> {
        let hold = self.window.plan.settings.hold.as_ref().filter(|_| !self.findings.is_unsearched);
        let (facts, decoded) = match hold {
            Some(_) => SpanFacts::of_span(self.format, span.bytes).unzip(),
            None => (Facts::of(self.format, span.bytes, None), None),
        };
        let Some(facts) = facts else {
            let micros = start_time(self.format, self.row.id, span.bytes)?;
            let nanos = line::Span::parse(span.bytes).map_or(0, |it| it.duration_nanos());
            self.add_times(micros / 1_000, (micros / 1_000).saturating_add(nanos / 1_000_000));
            self.findings.spans += 1;
            self.findings.last_end_millis = self.findings.last_end_millis.max(micros / 1_000);
            return Some(micros);
        };
        Some(()).filter(|()| facts.trace_id == self.row.id)?;
        self.findings.spans += 1;
        if let Some((decoded, hold)) = decoded.flatten().zip(hold) {
            let service = self.services.of(self.format, span, &hold.silent_peers);
            let entered = self.row.pulled.entered(span.hash).map(|it| it.0);
            let sender = (service, &hold.silent_peers[..]);
            self.outlines.add_inheriting(&decoded, sender, entered, self.verdicts);
            let root_millis = decoded.parent.is_none().then_some(facts.start_nanos / 1_000_000);
            self.root_millis = self.root_millis.into_iter().chain(root_millis).min();
        }
        // A start that is missing or in the wrong unit says nothing about when the trace began.
        let has_length = duration_nanos(facts.start_nanos, facts.end_nanos).is_some();
        let has_start = is_possible_time(facts.start_nanos);
        self.add_start(facts.start_nanos, has_start);
        let length = if has_length { facts.end_nanos.saturating_sub(facts.start_nanos) } else { 0 };
        let end_millis = facts.start_nanos.saturating_add(length) / 1_000_000;
        self.findings.last_end_millis = self.findings.last_end_millis.max(end_millis);
        self.add_length(span.hash, length.div_ceil(1_000_000));
        if has_start && facts.start_nanos > 0 {
            self.add_age(span, facts);
            self.add_times(facts.start_nanos / 1_000_000, end_millis);
        }
        Some(facts.start_nanos)
    }

    #[inline]
    fn add_times(&mut self, start_millis: u64, end_millis: u64) {
        let (first, last) = self.times_millis.get_or_insert((start_millis, end_millis));
        (*first, *last) = (start_millis.min(*first), end_millis.max(*last));
        self.findings.lasted_millis = *last - *first;
    }

    #[inline]
    fn add_start(&mut self, nanos: u64, is_possible: bool) {
        let (first, last) = self.starts[usize::from(is_possible)].get_or_insert((nanos, nanos));
        (*first, *last) = (nanos.min(*first), nanos.max(*last));
        let (first, last) = self.starts[1].or(self.starts[0]).unwrap_or_default();
        self.findings.starts_millis = (last - first) / 1_000_000;
    }

    #[inline]
    fn add_length(&mut self, hash: EntryHash, millis: u64) {
        let (findings, pulled) = (&mut self.findings, &self.row.pulled);
        findings.longest_millis = findings.longest_millis.max(millis);
        // A row that has overflowed knows only when its oldest span entered.
        let oldest = pulled.oldest.as_ref().filter(|_| pulled.has_overflowed).map(|it| it.end);
        let entered = pulled.entered(hash);
        let millis = entered.map_or(millis, |it| self.window.logical_millis(it, millis));
        self.longest_logical_millis = self.longest_logical_millis.max(millis);
        if let Some(entered) = entered.or(oldest) {
            findings.has_begun_early |=
                self.row.began_before_lookback(self.window, self.origin, entered, millis);
        }
    }

    /// Compares the span's own times with those of the spans that have left the lookback.
    #[inline]
    fn add_age(&mut self, span: Span, Facts { start_nanos, end_nanos, .. }: Facts) {
        let (findings, bounds) = (&mut self.findings, self.window.plan.settings.bounds);
        let start_millis = start_nanos / 1_000_000;
        let plausible = Some(start_millis).filter(|&it| self.origin.is_plausible_start(it));
        findings.began_at_millis = findings.began_at_millis.into_iter().chain(plausible).min();
        let table = self.window.table;
        if let Some(age @ 1..) = table.forgotten_ahead_until_millis.checked_sub(start_millis) {
            findings.may_have_old_start = true;
            // If it is from the clock that was ahead, it began in the time of the expired postings.
            findings.is_as_old_as_expired_postings |=
                age <= table.expired_postings.millis_before(table.remembers_from);
            // No span enters before it has ended.
            let since_entry = self
                .row
                .pulled
                .entered(span.hash)
                .map(|it| self.window.plan.indexed_until.since(it));
            let entered_millis = table.indexed_at_millis.saturating_sub(since_entry.unwrap_or(0));
            self.ahead_millis =
                self.ahead_millis.max((end_nanos / 1_000_000).saturating_sub(entered_millis));
        }
        let forgotten_millis @ 1.. = self.origin.forgotten_until_millis else { return };
        let due_millis = end_nanos / 1_000_000 + bounds.reach.millis.unwrap_or(0);
        let (is_old, mut is_error) = (start_millis <= forgotten_millis, false);
        // A span that lasted longer than the lookback began that early however promptly it was delivered.
        let is_long = (end_nanos / 1_000_000).saturating_sub(start_millis) > self.lookback_millis;
        // A lookback that is still filling starts at the same time however late the error enters.
        if is_old && !is_long
            || due_millis <= forgotten_millis.saturating_add(self.least_lookback_millis)
        {
            let rules = self.rules.get_or_insert_with(|| self.window.plan.rules());
            // Any span of a sampled trace may have been its trigger.
            is_error = self.row.class() == etg_table::Class::Sampled
                || Facts::of(self.format, span.bytes, Some(rules)).is_some_and(|it| it.is_error);
            let end_millis = is_error.then_some(end_nanos / 1_000_000);
            self.late_error_millis = self.late_error_millis.into_iter().chain(end_millis).min();
            findings.has_old_error |=
                is_error && is_old && (!is_long || end_nanos / 1_000_000 <= forgotten_millis);
        }
        if is_old {
            let (end_millis, has_error) = self.old.unwrap_or_default();
            let end_millis = end_millis.max(end_nanos / 1_000_000).max(start_millis);
            self.old = Some((end_millis, has_error || is_error));
        }
    }

    /// See [`Findings::has_old_start`]. No span begins before its root. So healthy spans that seem to have ended over a
    /// lookback before that have a wrong clock, and say nothing about when the trace began.
    fn has_old_start(&self) -> bool {
        let Some((end_millis, has_error)) = self.old else { return false };
        let root_millis = self.root_millis.filter(|&it| self.origin.is_plausible_start(it));
        has_error
            || root_millis.is_none_or(|it| it <= end_millis.saturating_add(self.lookback_millis))
    }

    /// See [`Findings::is_as_old_as_expired_postings`]. A span may have waited for the senders' patience before it entered.
    fn is_as_old_as_expired_postings(&self) -> bool {
        let Window { plan, table, .. } = self.window;
        let kept_millis = table.expired_postings.millis_before(table.remembers_from);
        self.old.is_some_and(|(end_millis, _)| {
            self.origin.forgotten_until_millis.saturating_sub(end_millis)
                <= kept_millis.saturating_add(plan.settings.senders.patience_millis)
        })
    }

    /// Whether it began in the time of the expired postings, if its first span is from a clock that its own spans show to be ahead. The
    /// plans know only the clock that is furthest ahead. The span that shows it may have taken a reach to enter, which hides as much of the lead.
    fn is_as_old_by_its_own_clock(&self) -> bool {
        let table = self.window.table;
        let kept_millis = table.expired_postings.millis_before(table.remembers_from);
        let began = self.starts[1].map(|it| (it.0 / 1_000_000).saturating_sub(self.ahead_millis));
        let age = began.and_then(|it| {
            (self.origin.forgotten_until_millis + self.window.reach()).checked_sub(it)
        });
        self.ahead_millis > LatestClock::SKEW_MILLIS_MAX
            && age.is_some_and(|it| it <= kept_millis + self.window.reach())
    }

    /// Whether a span beside its error may be a copy of one from the time of the expired postings. A copy does not show the lead of its
    /// clock, so that is so unless the trace is older than those postings even by a right clock.
    fn may_have_a_copy_from_a_fast_clock(&self) -> bool {
        let table = self.window.table;
        let kept_millis = table.expired_postings.millis_before(table.remembers_from);
        let last_start_millis = self.starts[1].map_or(0, |it| it.1 / 1_000_000);
        self.findings.may_have_old_start
            && self.findings.spans > 1
            && self.origin.needs.searches_from > LogicalTime(0)
            && self.origin.forgotten_until_millis <= last_start_millis + kept_millis
    }

    /// See [`Findings::predates_expired_postings`]. Under light traffic they reach back for the whole patience, so no trace does.
    fn predates_expired_postings(&self) -> bool {
        let Window { plan, table, .. } = self.window;
        let kept_millis = table.expired_postings.millis_before(table.remembers_from);
        let age = self
            .findings
            .began_at_millis
            .and_then(|it| self.origin.forgotten_until_millis.checked_sub(it));
        table.expired_postings.kept_from() > Some(WindowId(0))
            && age.is_some_and(|it| {
                (kept_millis..plan.settings.senders.patience_millis).contains(&it)
            })
    }

    /// Whether the [expired postings](super::expired) show all that the trace can have lost by an error which ended at `error_millis`.
    /// That error is less than a lookback late, if its clock is not just behind, and the postings go back to the trace's start.
    fn is_left_to_postings(&self, error_millis: u64) -> bool {
        let (table, now_millis) = (self.window.table, self.origin.indexed_at_millis);
        let looks_back_to =
            now_millis.saturating_sub(self.lookback_millis).max(self.origin.forgotten_until_millis);
        let kept_millis = table.expired_postings.millis_before(table.remembers_from);
        let kept_from =
            looks_back_to.max(table.forgotten_ahead_until_millis).saturating_sub(kept_millis);
        table.expired_postings.kept_from().is_some()
            && looks_back_to < error_millis
            && self.findings.began_at_millis.is_some_and(|it| kept_from <= it)
    }

    /// What was found, for the decision and for learning. A trace that was searched by its clues teaches nothing.
    fn finish(mut self) -> (Findings, Examined) {
        self.findings.has_old_start = self.has_old_start();
        // A span that is longer than the lookback explains the old start, and has a mark of its own.
        let is_marked_for_length = self.longest_logical_millis > self.lookback_millis
            && self.window.plan.settings.hold.is_some();
        let has_late_error = self.late_error_millis.is_some_and(|it| !self.is_left_to_postings(it));
        self.findings.has_old_error |= has_late_error && !is_marked_for_length;
        self.findings.is_as_old_as_expired_postings |= self.findings.has_old_start
            && self.is_as_old_as_expired_postings()
            || self.is_as_old_by_its_own_clock()
            || self.may_have_a_copy_from_a_fast_clock();
        self.findings.predates_expired_postings =
            self.findings.has_old_start && self.predates_expired_postings();
        self.findings.stopped_millis = self.findings.longest_millis - self.longest_logical_millis;
        let mut examined = examine(self.outlines, |id| self.row.is_linked(id.0), self.verdicts);
        examined.signs = self.reckoned.unwrap_or(examined.signs);
        let Signs { has_open_ends, awaits_usual_span, has_doubtful_excuse, .. } = examined.signs;
        self.findings.has_open_ends = has_open_ends;
        self.findings.awaits_only_unusual_spans = has_open_ends && !awaits_usual_span;
        self.findings.has_doubtful_excuse = has_doubtful_excuse;
        self.findings.lacks_lossy_span = examined.signs.lacks_lossy_span;
        (self.findings, examined)
    }
}
