//! The page's lists: the state of the index and the cluster, groups and traces.

use std::ops::ControlFlow;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::response::IntoResponse;
use etg_status::{ClusterStatus, Condition};
use etg_trace::Criteria;
use serde_json::{Value, json};

use crate::api::{ApiError, Pairs, Parameters};
use crate::app::App;
use crate::index::{NANOS_PER_SECOND, Period, Search};

const PERIOD_SECONDS_DEFAULT: u32 = 900;
const LIST_DEFAULT: usize = 100;
const LIST_MAX: usize = 1_000;

pub async fn status(State(app): State<Arc<App>>) -> Result<Json<Value>, ApiError> {
    // Read the freshness first, so that the count includes every trace that it covers.
    let freshness = app.freshness.lock().unwrap().now();
    let has_caught_up = app.has_caught_up();
    let traces = app.read(|_, reader| reader.trace_count().map(Some)).await?;
    Ok(Json(json!({
        "has_store": traces.is_some(),
        "has_caught_up": has_caught_up,
        "traces": traces.unwrap_or(0),
        "index": freshness,
        "otlp_endpoint": app.options.otlp_endpoint,
    })))
}

/// The cluster's status: everything that `etg status` knows if the parameter `nodes` is given, and
/// otherwise only the verdict, the warnings and the totals.
pub async fn cluster(State(app): State<Arc<App>>, params: Parameters) -> Json<Value> {
    let Some(source) = app.source() else { return Json(json!({})) };
    let cluster = match params.text("nodes") {
        Some(_) => source.observer.status().await,
        None => {
            let ClusterStatus { verdict, warnings, counts, .. } =
                source.verdict_observer.status().await;
            ClusterStatus { verdict, warnings, counts, ..ClusterStatus::default() }
        }
    };
    let tone = match cluster.verdict.condition {
        condition if condition.is_well() => "good",
        condition if condition.is_delay() || condition == Condition::Stopped => "warn",
        _ => "bad",
    };
    Json(json!({"cluster": cluster, "tone": tone}))
}

pub async fn groups(
    State(app): State<Arc<App>>,
    params: Parameters,
) -> Result<impl IntoResponse, ApiError> {
    let seconds = params.parsed("seconds")?.unwrap_or(PERIOD_SECONDS_DEFAULT);
    let period = Period { seconds, end_second: params.parsed("end")? };
    Ok(Json(app.read(move |_, reader| reader.overview(period)).await?))
}

pub async fn group(
    State(app): State<Arc<App>>,
    Path(id): Path<i64>,
    params: Parameters,
) -> Result<impl IntoResponse, ApiError> {
    let criteria = criteria(&params)?;
    Ok(Json(app.read(move |_, reader| reader.detail(id, criteria)).await?))
}

pub async fn unanswered_peers(State(app): State<Arc<App>>) -> Result<impl IntoResponse, ApiError> {
    Ok(Json(app.read(|_, reader| reader.unanswered_peers()).await?))
}

pub async fn traces(
    State(app): State<Arc<App>>,
    params: Parameters,
) -> Result<Json<Value>, ApiError> {
    let (group, before_row) = (params.parsed("group")?, params.parsed("before")?);
    let search = Search { criteria: criteria(&params)?, group, before_row, ..Search::default() };
    let limit = params.parsed("limit")?.unwrap_or(LIST_DEFAULT).clamp(1, LIST_MAX);
    let found = app.read(move |_, reader| {
        let mut traces = Vec::new();
        let stopped_at = reader.search(&search, |trace| {
            traces.push(trace);
            Ok(if traces.len() < limit {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            })
        })?;
        let next = stopped_at.or(traces.get(limit - 1).map(|trace| trace.row));
        Ok((traces, next))
    });
    let (traces, next) = found.await?;
    Ok(Json(json!({"traces": traces, "next": next})))
}

/// The words in `q`, within the seconds from `start` up to `end`.
fn criteria(params: &Pairs) -> Result<Criteria, ApiError> {
    let mut criteria: Criteria =
        params.text("q").unwrap_or_default().parse().map_err(ApiError::bad_request)?;
    let nanos = |second: u32| u64::from(second) * NANOS_PER_SECOND as u64;
    let (start, end) = (params.parsed("start")?.map(nanos), params.parsed("end")?.map(nanos));
    criteria.since_nanos = criteria.since_nanos.or(start);
    criteria.until_nanos = criteria.until_nanos.or(end.map(|end| end.saturating_sub(1)));
    Ok(criteria)
}
