//! A search with Jaeger's semantics, shared by both versions of the API.

use std::collections::HashSet;
use std::ops::ControlFlow;

use anyhow::{Result, ensure};
use etg_trace::Criteria;

use super::model::{CUT_SHORT, INDEX_CUT, PARTLY_SEARCHED};
use crate::api::ApiError;
use crate::app::Source;
use crate::index::{Loaded, Reader, Scope, Search};

const LIMIT_DEFAULT: usize = 100;

/// A search in Jaeger's sense: one span has to meet all the conditions.
pub struct Query {
    criteria: Criteria,
    limit: usize,
}

impl Query {
    pub fn new(criteria: Criteria, limit: Option<usize>) -> Result<Self, ApiError> {
        // In Jaeger's API, zero means that no value was given.
        let criteria = Criteria {
            duration_max_nanos: criteria.duration_max_nanos.filter(|&nanos| nanos > 0),
            ..criteria
        };
        if criteria.duration_max_nanos.is_some_and(|max| Some(max) < criteria.duration_min_nanos) {
            return Err(ApiError::bad_request(
                "'maxDuration' should be greater than 'minDuration'",
            ));
        }
        Ok(Self { criteria, limit: limit.filter(|&limit| limit > 0).unwrap_or(LIMIT_DEFAULT) })
    }

    /// Returns the newest matching traces, and whether the search stopped early at its time or
    /// memory limit.
    pub fn run(
        &self,
        source: &Source,
        reader: &Reader,
        bytes_max: usize,
    ) -> Result<(Vec<Loaded>, bool)> {
        let (mut found, mut bytes) = (Vec::new(), 0);
        let is_cut_short = self.for_each(source, reader, bytes_max, |loaded| {
            bytes += loaded.bytes();
            found.push(loaded);
            bytes < bytes_max
        })?;
        // No client would show that an empty list is not the whole answer.
        ensure!(
            !is_cut_short || !found.is_empty(),
            "the search ran out of time before it found a trace; narrow it"
        );
        Ok((found, is_cut_short))
    }

    /// What the search has not covered, in sentences, if it has `found` so many traces. One that has found all that it has asked
    /// for has missed nothing.
    pub fn omissions(
        &self,
        reader: &Reader,
        found: usize,
        is_cut_short: bool,
        is_index_cut: bool,
    ) -> Result<Vec<&'static str>> {
        if found >= self.limit {
            return Ok(Vec::new());
        }
        let has_huge_traces = !reader.partly_searched(&self.search())?.is_empty();
        let all = [
            (is_cut_short, CUT_SHORT),
            (is_index_cut, INDEX_CUT),
            (has_huge_traces, PARTLY_SEARCHED),
        ];
        Ok(all.into_iter().filter(|it| it.0).map(|it| it.1).collect())
    }

    fn search(&self) -> Search {
        Search {
            criteria: self.criteria.clone(),
            scope: Scope::Span,
            loads_traces: true,
            ..Search::default()
        }
    }

    /// Passes the newest matching traces to `take`, which returns whether it has room for more. Returns whether the search
    /// stopped early, for lack of that room or of time.
    pub fn for_each(
        &self,
        source: &Source,
        reader: &Reader,
        bytes_max: usize,
        mut take: impl FnMut(Loaded) -> bool,
    ) -> Result<bool> {
        let (mut ids, mut has_room) = (HashSet::new(), true);
        let stopped_at = reader.search(&self.search(), |summary| {
            let is_new = !ids.contains(&summary.trace_id);
            let load = || {
                reader.load_within(
                    source.manifest.input,
                    summary.trace_id,
                    summary.rows.clone(),
                    bytes_max,
                )
            };
            let loaded = is_new.then(load).transpose()?.flatten();
            let is_match = |loaded: &Loaded| {
                let items = loaded.items(source.manifest.input);
                let decoder = loaded.decoder(source.manifest.input);
                let mut spans = items.filter_map(|item| decoder.span(item));
                spans.any(|span| self.criteria.matches_span(&span))
            };
            if let Some(loaded) = loaded.filter(is_match) {
                ids.insert(summary.trace_id);
                has_room = take(loaded);
            }
            let wants_more = ids.len() < self.limit && has_room;
            Ok(if wants_more { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        })?;
        Ok(ids.len() < self.limit && (stopped_at.is_some() || !has_room))
    }
}

/// Tags as a JSON object of strings.
pub fn parse_tags(json: &str) -> serde_json::Result<Vec<(String, String)>> {
    let tags: std::collections::BTreeMap<String, String> = serde_json::from_str(json)?;
    Ok(tags.into_iter().collect())
}

/// Parses a duration. Jaeger also accepts `0` without a unit.
pub fn parse_duration_nanos(text: &str) -> Result<u64, etg_trace::CriteriaError> {
    if text == "0" { Ok(0) } else { etg_trace::parse_duration_nanos(text) }
}
