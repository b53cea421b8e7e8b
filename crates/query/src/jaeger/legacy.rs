//! Jaeger's legacy routes under `/api`. Times are in microseconds, except for dependencies, which
//! use milliseconds.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::Result;
use axum::Json;
use axum::extract::{Path, State};
use axum::response::{IntoResponse, Response};
use etg_span::TraceId;
use etg_trace::Criteria;
use serde::Serialize;
use serde_json::{Value, json};

use super::model::{self, BEHIND, CUT_SHORT};
use super::query::{Query, parse_duration_nanos, parse_tags};
use crate::api::{ApiError, Pairs, Parameters, trace_id};
use crate::app::{App, Source};
use crate::index::{Capped, Loaded};
use crate::reply::Reply;

const LOOKBACK_MILLIS_DEFAULT: u64 = 86_400_000;

fn list(Capped { entries, is_cut }: Capped<impl Serialize>, total: usize) -> Json<Value> {
    let errors = is_cut.then(
        || json!([{"msg": "There are more names than a list holds. A search finds them too."}]),
    );
    Json(json!({"data": entries, "total": total, "limit": 0, "offset": 0, "errors": errors}))
}

fn counted(names: Capped<impl Serialize>) -> Json<Value> {
    let total = names.entries.len();
    list(names, total)
}

pub async fn services(State(app): State<Arc<App>>) -> Result<Json<Value>, ApiError> {
    Ok(counted(app.read(|_, reader| reader.services()).await?))
}

pub async fn operation_names(
    State(app): State<Arc<App>>,
    Path(service): Path<String>,
) -> Result<Json<Value>, ApiError> {
    let mut operations = app.read(move |_, reader| reader.operations(&service, None)).await?;
    operations.entries.dedup_by(|a, b| a.0 == b.0);
    Ok(counted(operations.filter_map(|(name, _)| Some(name))))
}

pub async fn operations(
    State(app): State<Arc<App>>,
    params: Parameters,
) -> Result<Json<Value>, ApiError> {
    let (service, wanted) = (required_service(&params)?, params.text("spanKind"));
    let operations = app.read(move |_, reader| reader.operations(&service, wanted)).await?;
    Ok(counted(operations.filter_map(|(name, kind)| Some(json!({"name": name, "spanKind": kind})))))
}

pub async fn dependencies(
    State(app): State<Arc<App>>,
    params: Parameters,
) -> Result<Json<Value>, ApiError> {
    let now_millis = || UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let end_millis = params.parsed("endTs")?.unwrap_or_else(now_millis);
    let lookback_millis = params.parsed("lookback")?.unwrap_or(LOOKBACK_MILLIS_DEFAULT);
    let [since, until] = [end_millis.saturating_sub(lookback_millis), end_millis]
        .map(|millis| millis.saturating_mul(1_000_000));
    let calls = app.read(move |_, reader| reader.calls(since, until)).await?;
    let service = params.text("service");
    let link = |(parent, child, calls)| {
        let is_wanted = service.as_ref().is_none_or(|it| [&parent, &child].contains(&it));
        is_wanted.then(|| json!({"parent": parent, "child": child, "callCount": calls}))
    };
    Ok(list(calls.filter_map(link), 0))
}

/// `start` and `end` are only hints, and Grafana gives them in the wrong unit. So they are ignored.
pub async fn trace(
    State(app): State<Arc<App>>,
    Path(id): Path<String>,
    params: Parameters,
) -> Result<Response, ApiError> {
    let is_behind = !app.has_caught_up();
    let find = app.finder(trace_id(&id)?, &params, app.limits.trace_bytes);
    let reply = app.reply(move |source, reader| {
        find(source, reader)?
            .map(|loaded| traces(source, &[loaded], &[], is_behind.then_some(BEHIND).as_slice()))
            .transpose()
    });
    reply.await?.map(Reply::into_response).ok_or_else(|| ApiError::not_found("trace not found"))
}

pub async fn search(State(app): State<Arc<App>>, params: Parameters) -> Result<Response, ApiError> {
    let ids: Vec<TraceId> = params.all("traceID").map(trace_id).collect::<Result<_, _>>()?;
    let query = if ids.is_empty() { Some(query(&params)?) } else { None };
    let (bytes_max, is_behind) = (app.limits.trace_bytes, !app.has_caught_up());
    let is_index_cut = app.size_warning().is_some();
    let reply = app.reply(move |source, reader| {
        let (mut found, mut omissions) = (Vec::new(), Vec::new());
        if let Some(query) = &query {
            let is_cut_short;
            (found, is_cut_short) = query.run(source, reader, bytes_max)?;
            omissions = query.omissions(reader, found.len(), is_cut_short, is_index_cut)?;
        }
        let mut errors = Vec::new();
        for &id in &ids {
            if found.iter().map(Loaded::bytes).sum::<usize>() >= bytes_max {
                omissions.push(CUT_SHORT);
                break;
            }
            match reader.load(source.manifest.input, id, bytes_max)? {
                Some(loaded) => found.push(loaded),
                None => errors.push(json!({"msg": "trace not found", "traceID": model::id(id)})),
            }
        }
        errors.extend(omissions.iter().map(|it| json!({"msg": it})));
        // Grafana ignores `errors`, and shows only the warnings of spans.
        let remarks = is_behind.then_some(BEHIND).into_iter().chain(omissions);
        traces(source, &found, &errors, &Vec::from_iter(remarks)).map(Some)
    });
    let nothing = || list(Capped::<Value>::default(), 0).into_response();
    Ok(reply.await?.map_or_else(nothing, Reply::into_response))
}

fn required_service(params: &Pairs) -> Result<String, ApiError> {
    params.text("service").ok_or_else(|| ApiError::bad_request("parameter 'service' is required"))
}

fn query(params: &Pairs) -> Result<Query, ApiError> {
    let mut tags = params.parsed_by("tags", parse_tags)?.unwrap_or_default();
    for tag in params.all("tag") {
        let (key, value) =
            tag.split_once(':').ok_or_else(|| ApiError::bad_request("a tag is key:value"))?;
        tags.push((key.into(), value.into()));
    }
    let nanos = |micros: u64| micros.saturating_mul(1000);
    let criteria = Criteria {
        service: Some(required_service(params)?),
        operation: params.text("operation"),
        tags,
        duration_min_nanos: params.parsed_by("minDuration", parse_duration_nanos)?,
        duration_max_nanos: params.parsed_by("maxDuration", parse_duration_nanos)?,
        since_nanos: params.parsed("start")?.map(nanos),
        until_nanos: params.parsed("end")?.map(nanos),
        ..Criteria::default()
    };
    Query::new(criteria, params.parsed("limit")?)
}

fn traces(
    source: &Source,
    found: &[Loaded],
    errors: &[Value],
    remarks: &[&str],
) -> Result<Vec<u8>> {
    let mut json = br#"{"data":["#.to_vec();
    for (number, loaded) in found.iter().enumerate() {
        json.extend((number > 0).then_some(b','));
        model::write_trace(source, loaded, remarks, &mut json)?;
    }
    let errors = json!((!errors.is_empty()).then_some(errors));
    json.extend(format!(r#"],"total":0,"limit":0,"offset":0,"errors":{errors}}}"#).bytes());
    Ok(json)
}
