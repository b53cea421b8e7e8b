//! Searches for traces, newest first.

use std::ops::{ControlFlow, Range};
use std::time::{Duration, Instant};

use anyhow::Result;
use etg_conventions::synonyms;
use etg_core::Tenant;
use etg_diagnosis::{Class, Group, reason};
use etg_span::{Format, TraceId};
use etg_trace::{Criteria, Meaning, State, Trace};
use serde::Serialize;

use super::load::{Loading, PREFETCHED_MAX};
use super::reader::Reader;
use super::scan::{Clause, Filter, Found, Match, Place, Scan};
use super::schema::{in_nanos, signed};
use super::snapshot::Snapshot;
use super::storage::rows::Kind;
use super::storage::segment::Tab;
use super::terms::{Fact, duration_class};

/// A search stops after this long, and returns the place from which it can be continued.
pub(super) const SEARCH_TIME_MAX: Duration = Duration::from_secs(5);
/// The first step of a search finds up to so many matches, and each further one four times as many, up to the maximum.
const FIRST_STEP_ROWS: usize = 128;
const STEP_ROWS_MAX: usize = 8_192;
const PARTLY_SEARCHED_MAX: usize = 5;

/// What is looked for.
#[derive(Clone, Debug, Default)]
pub struct Search {
    pub criteria: Criteria,
    pub scope: Scope,
    pub group: Option<i64>,
    pub except_groups: Vec<i64>,
    pub tenant: Option<Tenant>,
    /// Only traces of these classes, unless there are none.
    pub classes: &'static [Class],
    /// Whether a trace whose ID has the [digits](Criteria::id_part) is listed whatever its class.
    pub finds_ids_in_all_classes: bool,
    /// Only the healthy traces that were kept at random.
    pub is_of_baseline: bool,
    /// Only the traces that the limit on exports has left out, or only the others.
    pub is_over_limit: Option<bool>,
    /// Only the traces that are too large to be read whole.
    pub is_cut: bool,
    /// Only traces that failed within these seconds.
    pub seconds: Option<Range<i64>>,
    /// Only traces that come after this one in the list.
    pub before: Option<Place>,
    /// The caller loads each trace that is found, so they are fetched ahead.
    pub loads_traces: bool,
    /// The caller stops at the first trace, so no further ones are sought ahead. Those of a rare group lie far apart.
    pub needs_only_one: bool,
}

/// Whether the criteria apply to a trace as a whole or to a single span.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Scope {
    /// The trace. The index gives the exact answer.
    #[default]
    Trace,
    /// One span. The index gives candidates, which the caller has to check.
    Span,
}

/// A trace in a list.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    #[serde(skip)]
    pub place: Place,
    #[serde(skip)]
    pub trace_id: TraceId,
    /// See [`Reader::load_within`].
    #[serde(skip)]
    pub rows: Range<u64>,
    pub id: String,
    pub failed_ms: f64,
    pub start_ms: f64,
    pub duration_us: f64,
    pub spans: u64,
    pub errors: u64,
    pub entry_service: String,
    pub entry_operation: String,
    pub origin_service: String,
    pub origin_operation: String,
    pub origin_peer: String,
    pub message: String,
    /// The name of its [`State`].
    pub state: &'static str,
    /// How many of its spans came late.
    pub late_spans: u64,
    pub class: Class,
    pub kept_by: Vec<String>,
    pub dropped_by: Option<String>,
    pub is_over_limit: bool,
    pub tenant: Tenant,
}

impl Reader {
    /// What `look` finds in a listed trace.
    pub fn look_at<T>(
        &self,
        loading: Loading,
        listed: &Summary,
        look: impl FnOnce(&Trace) -> T,
    ) -> Result<Option<T>> {
        let Loading { format, bytes_max } = loading;
        self.memory.briefly(|| {
            let loaded =
                self.load_as_listed(format, listed.trace_id, listed.rows.clone(), bytes_max)?;
            Ok(loaded.and_then(|it| Some(look(&it.decoder(format).trace(it.items(format))?))))
        })
    }

    /// Like [`Snapshot::search`], but it also meets the conditions that the index cannot answer, by a look at each candidate.
    pub fn find(
        &self,
        search: &Search,
        loading: Loading,
        mut visit: impl FnMut(Summary) -> Result<ControlFlow<()>>,
    ) -> Result<Option<Place>> {
        let (criteria, loads_traces) = (&search.criteria, !search.criteria.conditions.is_empty());
        self.search(&Search { loads_traces, ..search.clone() }, |trace| {
            let is_match = !loads_traces
                || self
                    .look_at(loading, &trace, |it| criteria.meets_conditions(it, &captions(it)))?
                    == Some(true);
            if is_match { visit(trace) } else { Ok(ControlFlow::Continue(())) }
        })
    }
}

/// The words that lists have for the failure of `trace`. No span need have them: `ECONNREFUSED` is listed as `connection refused`.
fn captions(trace: &Trace) -> Vec<String> {
    if !trace.origin().is_error {
        return Vec::new();
    }
    let title = Group::of(trace).to_string();
    vec![reason(trace.origin()), title.replace(" -> ", " → "), title]
}

impl Snapshot {
    /// What a word of a search stands for: see [`Criteria::parse`].
    pub fn meaning(&self, format: Format, word: &str, is_like_id: bool) -> Result<Meaning> {
        if self.has_service(word)? {
            return Ok(Meaning::Service);
        } else if !is_like_id {
            return Ok(Meaning::Text);
        } else if word
            .parse()
            .ok()
            .map(|id| self.spelling(format, id))
            .transpose()?
            .flatten()
            .is_some()
        {
            return Ok(Meaning::Id);
        }
        // A whole ID is part of no other, which saves a look at every row.
        let id_part = (word.len() < TraceId::DIGITS_MAX).then(|| word.to_ascii_lowercase());
        let search =
            Search { criteria: Criteria { id_part, ..Criteria::default() }, ..Search::default() };
        let mut meaning = Meaning::Text;
        if search.criteria.id_part.is_some() {
            self.search(&search, |_| {
                meaning = Meaning::PartOfId;
                Ok(ControlFlow::Break(()))
            })?;
        }
        Ok(meaning)
    }

    /// The newest traces that `search` may miss, because what it looks for could be in spans beyond those that are searched.
    pub fn partly_searched(&self, search: &Search) -> Result<Vec<Summary>> {
        let Criteria { id, since_nanos, until_nanos, duration_min_nanos, .. } = search.criteria;
        let of_all_spans =
            Criteria { id, since_nanos, until_nanos, duration_min_nanos, ..<_>::default() };
        let mut found = Vec::new();
        if search.criteria != of_all_spans {
            let cut = Search {
                criteria: of_all_spans,
                is_cut: true,
                loads_traces: false,
                ..search.clone()
            };
            self.search(&cut, |trace| {
                found.push(trace);
                let is_full = found.len() >= PARTLY_SEARCHED_MAX;
                Ok(if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
            })?;
        }
        Ok(found)
    }

    /// Calls `visit` for each match, newest first, until it breaks. If the search times out first, this returns the value
    /// of `before` with which to continue. It ignores [`Criteria::conditions`], and seeks [`Criteria::id_part`] only in IDs.
    pub fn search(
        &self,
        search: &Search,
        mut visit: impl FnMut(Summary) -> Result<ControlFlow<()>>,
    ) -> Result<Option<Place>> {
        let is_wanted = |class: Class| {
            (search.classes.is_empty() || search.classes.contains(&class))
                && !(search.is_of_baseline && class.has_failed())
        };
        if !self.groups.values().any(|it| is_wanted(it.group.class)) {
            return Ok(None);
        }
        let deadline = Instant::now() + SEARCH_TIME_MAX;
        let listed_from = search.before.map_or(i64::MAX, |it| it.failed);
        let times = in_nanos(&search.seconds.clone().unwrap_or(0..i64::MAX));
        let end = Place { failed: times.end, rank: 0 };
        let (mut before, mut count) = (
            search.before.map_or(end, |it| it.min(end)),
            if search.needs_only_one { 1 } else { FIRST_STEP_ROWS },
        );
        let (mut scan, mut at_once) = (Scan::new(self, self.filter(search, times.start)), 1);
        loop {
            let Found { rows, rest } = scan.step(before, count, deadline)?;
            let mut rows = &rows[..];
            while let Some(some) =
                rows.split_off(..at_once.min(rows.len())).filter(|it| !it.is_empty())
            {
                let summaries = self.read_each(some, |&found| {
                    let summary = self.summary(found)?;
                    let is_stale =
                        !summary.class.has_failed() && self.is_superseded(&summary, listed_from)?;
                    Ok((!is_stale).then_some(summary))
                })?;
                let mut summaries = Vec::from_iter(summaries.into_iter().flatten());
                summaries
                    .retain(|it| search.criteria.id.is_none_or(|id| id.equals_padded(it.trace_id)));
                if search.loads_traces {
                    self.prefetch_traces(
                        summaries.iter().map(|it| (it.trace_id, it.rows.clone())),
                    )?;
                }
                for summary in summaries {
                    let place = summary.place;
                    if visit(summary)?.is_break() {
                        return Ok(None);
                    } else if search.loads_traces && Instant::now() > deadline {
                        return Ok(Some(place));
                    }
                }
                at_once = if self.backend.store.is_billed() { PREFETCHED_MAX } else { 1 };
            }
            match rest {
                Some(rest) if Instant::now() <= deadline => {
                    (before, count) = (rest, STEP_ROWS_MAX.min(4 * count))
                }
                rest => return Ok(rest),
            }
        }
    }

    fn summary(&self, (place, number, brief): Match) -> Result<Summary> {
        let row = self.row(number)?;
        let group = self.groups.get(&brief.group).map(|it| it.group.clone());
        let group = group.filter(|it| it.class.has_failed()).unwrap_or_default();
        let is_open_ended = row.marks.is_open_ended == Some(true);
        Ok(Summary {
            place,
            trace_id: row.id,
            rows: row.rows(number),
            id: row.id.to_string(),
            failed_ms: place.failed as f64 / 1e6,
            start_ms: brief.start() as f64 / 1e6,
            duration_us: brief.duration as f64 / 1e3,
            spans: row.spans + row.late_spans,
            errors: row.errors,
            entry_service: row.entry.0,
            entry_operation: row.entry.1,
            origin_service: group.service.clone(),
            origin_operation: group.operation.clone(),
            origin_peer: group.peer.clone(),
            message: row.message,
            state: State::new(row.kind == Kind::Arriving, row.marks.doubts, is_open_ended).name(),
            late_spans: row.late_spans,
            class: row.keeping.class,
            kept_by: row.keeping.kept_by,
            dropped_by: row.keeping.dropped_by,
            is_over_limit: row.keeping.is_over_limit,
            tenant: row.keeping.tenant,
        })
    }

    fn filter(&self, search: &Search, earliest_failure: i64) -> Filter {
        let Search { criteria, scope, .. } = search;
        let at_least = |nanos: Option<u64>| signed(nanos.unwrap_or(0));
        let at_most = |nanos: Option<u64>| signed(nanos.unwrap_or(u64::MAX));
        // A span may start late in a long trace, and be short.
        let of_trace = |nanos: Option<u64>| nanos.filter(|_| *scope == Scope::Trace);
        Filter {
            clauses: self.clauses(search),
            earliest_failure,
            starts: at_least(of_trace(criteria.since_nanos))..=at_most(criteria.until_nanos),
            earliest_end: at_least(criteria.since_nanos),
            durations: at_least(criteria.duration_min_nanos)
                ..=at_most(of_trace(criteria.duration_max_nanos)),
            id_part: criteria.id_part.clone(),
        }
    }

    /// The facts of which a trace of these `classes` has one. There are none if that goes without saying.
    fn facts_of(&self, classes: &[Class]) -> Vec<Fact<'static>> {
        let has_others = self.groups.values().any(|it| !classes.contains(&it.group.class));
        classes.iter().filter(|_| has_others).copied().map(Fact::Class).collect()
    }

    /// Those that are likely to be met by few rows come first.
    fn clauses(&self, search: &Search) -> Vec<Clause> {
        let Search { criteria, scope, group, .. } = search;
        let any_of = |facts: Vec<Fact>| {
            let terms = facts.into_iter().map(|it| self.terms.hash(it)).map(|it| it..=it).collect();
            Clause { tab: Tab::Terms, terms, is_negated: false }
        };
        let (service, operation) = (criteria.service.as_deref(), criteria.operation.as_deref());
        let mut clauses =
            vec![Clause { tab: Tab::Ids, ..any_of(Vec::from_iter(criteria.id.map(Fact::Id))) }];
        clauses.extend(criteria.tags.iter().map(|(key, value)| {
            any_of(match (&**key, &**value, scope) {
                ("error", "true", Scope::Trace) => self.facts_of(&[Class::Error, Class::Dropped]),
                ("error", "true", Scope::Span) => Vec::from_iter(service.map(Fact::FailingService)),
                (key, value, Scope::Trace) => {
                    Vec::from_iter(synonyms(key).map(|key| Fact::Tag(key, value)))
                }
                (key, value, Scope::Span) => vec![Fact::Tag(key, value)],
            })
        }));
        let names = match (service, operation) {
            (Some(service), Some(operation)) => Some(Fact::ServiceOperation(service, operation)),
            _ => service.map(Fact::Service).or(operation.map(Fact::Operation)),
        };
        // That goes without saying if no other tenant has traces.
        let is_one_of_several =
            |it: &&Tenant| self.groups.values().any(|all| all.group.tenant != **it);
        let tenant = search.tenant.as_ref().filter(is_one_of_several);
        let facts = [
            group.map(Fact::Group),
            criteria.origin.as_deref().map(Fact::Origin),
            names,
            search.is_of_baseline.then_some(Fact::Baseline),
            search.is_cut.then_some(Fact::Cut),
            tenant.map(|it| Fact::Tenant(it.name())),
        ];
        clauses.extend(facts.map(|it| any_of(Vec::from_iter(it))));
        let service = service.filter(|_| *scope == Scope::Span);
        // A short span may be in a trace of any length.
        let longest =
            criteria.duration_max_nanos.filter(|_| *scope == Scope::Trace || service.is_some());
        if criteria.duration_min_nanos.or(longest).is_some() {
            let ends = [criteria.duration_min_nanos.unwrap_or(0), longest.unwrap_or(u64::MAX)];
            let [lowest, highest] =
                ends.map(|it| self.terms.hash(Fact::Duration(service, duration_class(it))));
            clauses
                .push(Clause { terms: vec![lowest..=highest.max(lowest)], ..any_of(Vec::new()) });
        }
        clauses.push(any_of(self.facts_of(search.classes)));
        let others = search.except_groups.iter().copied().map(Fact::Group).collect();
        clauses.push(Clause { is_negated: true, ..any_of(others) });
        let over_limit = |is: bool| Clause { is_negated: !is, ..any_of(vec![Fact::OverLimit]) };
        clauses.extend(search.is_over_limit.map(over_limit));
        clauses.retain(|it| !it.terms.is_empty());
        clauses
    }
}
