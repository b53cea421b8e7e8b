//! Jaeger's HTTP API, as Grafana and Jaeger's own page call it: the `legacy` routes and `v3`.

mod legacy;
mod model;
mod v3;

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use anyhow::Result;
use axum::Router;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use etg_core::TraceId;
use etg_trace::Criteria;

use crate::http::Refusal;
use crate::index::{Loaded, Reader, Scope, Search};
use crate::{App, Source};

const LIMIT_DEFAULT: usize = 100;

pub fn router() -> Router<Arc<App>> {
    Router::new()
        .route("/api/services", get(legacy::services))
        .route("/api/services/{service}/operations", get(legacy::operation_names))
        .route("/api/operations", get(legacy::operations))
        .route("/api/traces", get(legacy::search))
        .route("/api/traces/{id}", get(legacy::trace))
        .route("/api/dependencies", get(legacy::dependencies))
        .route("/api/v3/services", get(v3::services))
        .route("/api/v3/operations", get(v3::operations))
        .route("/api/v3/traces", get(v3::search))
        .route("/api/v3/traces/{id}", get(v3::trace))
        .route("/api/v3/trace-summaries", get(v3::summaries))
}

/// A refusal in the shape that the clients of this route expect.
pub fn refuse(route: &str, refusal: Refusal) -> Response {
    if route.starts_with("/api/v3/") {
        v3::Failure::from(refusal).into_response()
    } else {
        refusal.into_response()
    }
}

/// A search in Jaeger's sense: one span has to meet all the conditions.
struct Query {
    criteria: Criteria,
    limit: usize,
}

impl Query {
    fn new(criteria: Criteria, limit: Option<usize>) -> Result<Self, Refusal> {
        // To Jaeger a zero means that nothing was given.
        let criteria = Criteria {
            duration_max_nanos: criteria.duration_max_nanos.filter(|&nanos| nanos > 0),
            ..criteria
        };
        if criteria.duration_max_nanos.is_some_and(|max| Some(max) < criteria.duration_min_nanos) {
            return Err(Refusal::bad("'maxDuration' should be greater than 'minDuration'"));
        }
        Ok(Self { criteria, limit: limit.filter(|&limit| limit > 0).unwrap_or(LIMIT_DEFAULT) })
    }

    /// The newest traces that match. Says also whether it stopped for lack of time or memory.
    fn run(
        &self,
        source: &Source,
        reader: &Reader,
        bytes_max: usize,
    ) -> Result<(Vec<Loaded>, bool)> {
        let search =
            Search { criteria: self.criteria.clone(), scope: Scope::Span, ..Search::default() };
        let (mut found, mut ids, mut bytes) = (Vec::new(), HashSet::new(), 0);
        let stopped_at = reader.search(&search, |summary| {
            let id = TraceId::parse(summary.id.as_bytes()).filter(|id| !ids.contains(id));
            let loaded = id
                .map(|id| reader.load(source.manifest.input, id, bytes_max))
                .transpose()?
                .flatten();
            let is_match = |loaded: &Loaded| {
                let items = loaded.items(source.manifest.input);
                let mut spans = items.filter_map(|item| source.decoder.span(item));
                spans.any(|span| self.criteria.matches_span(&span))
            };
            if let Some(loaded) = loaded.filter(is_match) {
                bytes += loaded.bytes();
                ids.extend(id);
                found.push(loaded);
            }
            let wants_more = found.len() < self.limit && bytes < bytes_max;
            Ok(if wants_more { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        })?;
        let is_cut_short = found.len() < self.limit && (stopped_at.is_some() || bytes >= bytes_max);
        Ok((found, is_cut_short))
    }
}

/// Tags as a JSON object of strings.
fn parse_tags(json: &str) -> serde_json::Result<Vec<(String, String)>> {
    let tags: std::collections::BTreeMap<String, String> = serde_json::from_str(json)?;
    Ok(tags.into_iter().collect())
}

/// Jaeger takes a bare zero for a duration.
fn parse_duration_nanos(text: &str) -> Result<u64, etg_trace::CriteriaError> {
    if text == "0" { Ok(0) } else { etg_trace::parse_duration_nanos(text) }
}
