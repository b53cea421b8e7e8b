//! Searches for traces, newest first, and lists the service and operation names.

use std::fmt;
use std::ops::{ControlFlow, Range};
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::Result;
use etg_conventions::synonyms;
use etg_core::Doubts;
use etg_span::Format;
use etg_trace::{Criteria, Meaning, State};
use rusqlite::named_params;
use serde::Serialize;

use super::load::Loading;
use super::reader::Reader;
use super::schema::{CALLS_SLOT_NANOS, NANOS_PER_SECOND, TIME_RANGE_NANOS, signed};
use super::terms::{Fact, duration_class};

/// A search stops after this long, and returns the place from which it can be continued.
const SEARCH_TIME_MAX: Duration = Duration::from_secs(5);
/// The first step of a search covers at least this many rows, and each further one twice as many as the last.
const FIRST_STEP_ROWS: i64 = 1 << 9;
/// The clock is read about once for this many rows, or more often.
const STEP_ROWS_MAX: i64 = 1 << 19;
/// At most this many matches are sorted at once.
const SORTED_MAX: usize = 4_096;
const NAMES_MAX: usize = 20_000;

/// What is looked for.
#[derive(Clone, Debug, Default)]
pub struct Search {
    pub criteria: Criteria,
    pub scope: Scope,
    pub group: Option<i64>,
    pub except_groups: Vec<i64>,
    /// Only traces that failed within these seconds.
    pub seconds: Option<Range<i64>>,
    /// Only traces that come after this one in the list.
    pub before: Option<Place>,
}

/// A place in the order of all lists, which is by the time of failure, and then by row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    failed: i64,
    row: i64,
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.failed, self.row)
    }
}

impl FromStr for Place {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let place = |(failed, row): (&str, &str)| {
            Some(Self { failed: failed.parse().ok()?, row: row.parse().ok()? })
        };
        text.split_once('-').and_then(place).ok_or("give the `next` of an earlier reply")
    }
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
}

impl Reader {
    /// What a word of a search stands for: see [`Criteria::parse`].
    pub fn meaning(&self, format: Format, word: &str, is_like_id: bool) -> Result<Meaning> {
        let exists =
            |query: &str, text: &str| anyhow::Ok(!self.rows::<(i64,)>(query, [text])?.is_empty());
        let id = word.parse().ok().filter(|_| is_like_id);
        Ok(
            if exists(
                "SELECT rowid FROM terms WHERE terms MATCH ? LIMIT 1",
                &self.terms.text([Fact::Service(word)]),
            )? {
                Meaning::Service
            } else if id.map(|id| self.spelling(format, id)).transpose()?.flatten().is_some() {
                Meaning::Id
            } else if is_like_id
                && exists(
                    "SELECT row FROM traces WHERE instr(id, ?) ORDER BY row DESC LIMIT 1",
                    &word.to_ascii_lowercase(),
                )?
            {
                Meaning::PartOfId
            } else {
                Meaning::Text
            },
        )
    }

    /// Like [`Self::search`], but it also meets the conditions that the index cannot answer, by a look at each candidate.
    pub fn find(
        &self,
        search: &Search,
        loading: Loading,
        mut visit: impl FnMut(Summary) -> Result<ControlFlow<()>>,
    ) -> Result<Option<Place>> {
        let criteria = &search.criteria;
        self.search(search, |trace| {
            let is_match = criteria.conditions.is_empty()
                || self.look_at(loading, &trace.id, |it| criteria.meets_conditions(it))?
                    == Some(true);
            if is_match { visit(trace) } else { Ok(ControlFlow::Continue(())) }
        })
    }

    /// Calls `visit` for each match, newest first, until it breaks. If the search times out first, this returns the value
    /// of `before` with which to continue. It ignores [`Criteria::conditions`].
    ///
    /// Rows are only roughly in the order of their times. So the search goes back in steps of whole time slots, and sorts
    /// the matches of each step.
    pub fn search(
        &self,
        search: &Search,
        mut visit: impl FnMut(Summary) -> Result<ControlFlow<()>>,
    ) -> Result<Option<Place>> {
        let deadline = Instant::now() + SEARCH_TIME_MAX;
        let Search { criteria, scope, .. } = search;
        let at_least = |nanos: Option<u64>| signed(nanos.unwrap_or(0));
        let at_most = |nanos: Option<u64>| signed(nanos.unwrap_or(u64::MAX));
        let (since, until) = (at_least(criteria.since_nanos), at_most(criteria.until_nanos));
        let shortest = at_least(criteria.duration_min_nanos);
        let longest = at_most(criteria.duration_max_nanos.filter(|_| *scope == Scope::Trace));
        let seconds = search.seconds.clone().unwrap_or(0..i64::MAX);
        let [earliest, end] =
            [seconds.start, seconds.end].map(|it| it.max(0).saturating_mul(NANOS_PER_SECOND));
        let end = Place { failed: end, row: 0 };
        let mut before = search.before.map_or(end, |it| it.min(end));

        let terms = self.terms_of(search)?;
        let mut statement = self.sql.prepare_cached(&statement(*scope, !terms.is_empty()))?;
        let mut step_rows = FIRST_STEP_ROWS;
        while let Some((from, rows)) = self.step(earliest, before, (since, until), step_rows)? {
            let parameters = named_params! {
                ":terms": terms, ":low": rows.start, ":high": rows.end, ":part": criteria.id_part,
                ":from": from, ":failed": before.failed, ":row": before.row, ":limit": SORTED_MAX,
                ":since": since, ":until": until, ":shortest": shortest, ":longest": longest,
            };
            let places = statement
                .query_map(parameters, |it| Ok(Place { failed: it.get(0)?, row: it.get(1)? }))?;
            let places: Vec<_> = places.collect::<Result<_, _>>()?;
            for &place in &places {
                if visit(self.summary(place)?)?.is_break() {
                    return Ok(None);
                } else if Instant::now() > deadline {
                    return Ok(Some(place));
                }
            }
            before = places.get(SORTED_MAX - 1).copied().unwrap_or(Place { failed: from, row: 0 });
            step_rows = STEP_ROWS_MAX.min(2 * step_rows);
            if Instant::now() > deadline {
                return Ok(Some(before));
            }
        }
        Ok(None)
    }

    /// The next step of a search for traces that failed from `earliest` up to `before`, and have `run` within these times. It is the time
    /// back to which the step goes, and its rows.
    fn step(
        &self,
        earliest: i64,
        before: Place,
        run: (i64, i64),
        rows_min: i64,
    ) -> Result<Option<(i64, Range<i64>)>> {
        let latest = before.failed.saturating_sub(i64::from(before.row <= 0));
        if latest < earliest {
            return Ok(None);
        }
        let mut statement = self.sql.prepare_cached(
            "SELECT slot, first_row, last_row FROM time_ranges
             WHERE slot BETWEEN ? AND ? AND last_end >= ? AND first_start <= ? ORDER BY slot DESC",
        )?;
        let mut slots = statement.query([
            earliest / TIME_RANGE_NANOS,
            latest / TIME_RANGE_NANOS,
            run.0,
            run.1,
        ])?;
        let (mut from, mut rows) = (None, Range { start: i64::MAX, end: 0 });
        while rows.end - rows.start < rows_min
            && let Some(slot) = slots.next()?
        {
            let (slot, first_row, last_row): (i64, i64, i64) = slot.try_into()?;
            from = Some(earliest.max(slot * TIME_RANGE_NANOS));
            rows = rows.start.min(first_row)..rows.end.max(last_row + 1);
        }
        Ok(from.map(|from| (from, rows)))
    }

    fn summary(&self, place: Place) -> Result<Summary> {
        let mut statement = self.sql.prepare_cached(
            "SELECT id, start, duration, spans + late_spans, errors, entry_service, entry_operation,
                    service, operation, peer, message, is_arriving, doubts, late_spans, is_open_ended
             FROM traces CROSS JOIN groups USING (grp) WHERE row = ?",
        )?;
        Ok(statement.query_row([place.row], |row| summary(place, row))?)
    }

    /// A query for FTS5, or nothing if every row is to be looked at.
    fn terms_of(&self, search: &Search) -> Result<String> {
        let Search { criteria, scope, group, .. } = search;
        let (service, operation) = (criteria.service.as_deref(), criteria.operation.as_deref());
        let names = match (service, operation) {
            (Some(service), Some(operation)) => Some(Fact::ServiceOperation(service, operation)),
            _ => service.map(Fact::Service).or(operation.map(Fact::Operation)),
        };
        let origin = criteria.origin.as_deref().map(Fact::Origin);
        let facts = [criteria.id.map(Fact::Id), group.map(Fact::Group), origin, names];
        let all = self.terms.text(facts.into_iter().flatten());
        let mut clauses: Vec<String> = all.split_whitespace().map(Into::into).collect();
        for (key, value) in &criteria.tags {
            let mut tags = match (&**key, &**value, scope) {
                // Every trace has an error.
                ("error", "true", Scope::Trace) => Vec::new(),
                ("error", "true", Scope::Span) => Vec::from_iter(service.map(Fact::FailingService)),
                (key, value, Scope::Trace) => {
                    Vec::from_iter(synonyms(key).map(|key| Fact::Tag(key, value)))
                }
                (key, value, Scope::Span) => vec![Fact::Tag(key, value)],
            };
            if !tags.is_empty() {
                let query = "SELECT rowid FROM tag_set_terms WHERE tag_set_terms MATCH ?";
                let sets = self.rows(query, [self.any_of(tags.clone())])?;
                tags.extend(sets.into_iter().map(|(id,)| Fact::TagSet(id)));
                clauses.push(self.any_of(tags));
            }
        }
        let service = service.filter(|_| *scope == Scope::Span);
        // A short span may be in a trace of any length.
        let longest =
            criteria.duration_max_nanos.filter(|_| *scope == Scope::Trace || service.is_some());
        if criteria.duration_min_nanos.or(longest).is_some() {
            let ends = [criteria.duration_min_nanos.unwrap_or(0), longest.unwrap_or(u64::MAX)];
            let [lowest, highest] = ends.map(duration_class);
            clauses.push(self.any_of((lowest..=highest.max(lowest)).map(|class| match service {
                Some(service) => Fact::ServiceDurationClass(service, class),
                None => Fact::DurationClass(class),
            })));
        }
        let wanted = clauses.join(" AND ");
        if search.except_groups.is_empty() {
            return Ok(wanted);
        }
        assert!(!wanted.is_empty(), "FTS5 can only take groups away from other matches");
        Ok(format!(
            "({wanted}) NOT {}",
            self.any_of(search.except_groups.iter().copied().map(Fact::Group))
        ))
    }

    fn any_of<'a>(&self, facts: impl IntoIterator<Item = Fact<'a>>) -> String {
        format!("({})", self.terms.text(facts).trim_end().replace(' ', " OR "))
    }

    pub fn services(&self) -> Result<Vec<String>> {
        let query = "SELECT DISTINCT service FROM operations WHERE service != '' LIMIT ?";
        Ok(self.rows(query, [NAMES_MAX])?.into_iter().map(|(name,)| name).collect())
    }

    /// The operations of `service` with their span kinds, sorted.
    pub fn operations(&self, service: &str) -> Result<Vec<(String, String)>> {
        let query =
            "SELECT operation, kind FROM operations WHERE service = ? ORDER BY 1, 2 LIMIT ?";
        self.rows(query, (service, NAMES_MAX))
    }

    /// Caller, callee and the number of calls, in whole slots that cover this time.
    pub fn calls(&self, since_nanos: u64, until_nanos: u64) -> Result<Vec<(String, String, i64)>> {
        let [first, last] =
            [since_nanos, until_nanos].map(|nanos| signed(nanos) / CALLS_SLOT_NANOS);
        let query = "SELECT caller, callee, sum(calls) FROM calls WHERE slot BETWEEN ? AND ?
                     GROUP BY 1, 2 LIMIT ?";
        self.rows(query, (first, last, NAMES_MAX))
    }
}

/// Builds the search query. `CROSS JOIN` fixes SQLite's join order. Late records have no group.
fn statement(scope: Scope, has_terms: bool) -> String {
    let (tables, matching, row) = match has_terms {
        true => {
            ("terms CROSS JOIN traces ON row = terms.rowid", "terms MATCH :terms", "terms.rowid")
        }
        false => ("traces", ":terms = ''", "row"),
    };
    let earliest = if scope == Scope::Span { ":since - duration" } else { ":since" };
    format!(
        "SELECT failed, row FROM {tables}
         WHERE {matching} AND {row} >= :low AND {row} < :high AND grp NOTNULL
           AND failed >= :from AND (failed, row) < (:failed, :row) AND (:part ISNULL OR instr(id, :part))
           AND start BETWEEN {earliest} AND :until AND duration BETWEEN :shortest AND :longest
         ORDER BY failed DESC, row DESC LIMIT :limit"
    )
}

fn summary(place: Place, row: &rusqlite::Row) -> rusqlite::Result<Summary> {
    Ok(Summary {
        place,
        id: row.get(0)?,
        failed_ms: place.failed as f64 / 1e6,
        start_ms: row.get::<_, f64>(1)? / 1e6,
        duration_us: row.get::<_, f64>(2)? / 1e3,
        spans: row.get(3)?,
        errors: row.get(4)?,
        entry_service: row.get(5)?,
        entry_operation: row.get(6)?,
        origin_service: row.get(7)?,
        origin_operation: row.get(8)?,
        origin_peer: row.get(9)?,
        message: row.get(10)?,
        state: State::new(row.get(11)?, Doubts(row.get(12)?), row.get(14)?).name(),
        late_spans: row.get(13)?,
    })
}
