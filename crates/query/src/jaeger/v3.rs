//! The routes under `/api/v3`, whose traces are OTLP JSON.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use axum::Json;
use axum::extract::{Path, State};
use axum::response::{IntoResponse, Response};
use etg_otlp::{Encoder, JsonWriter};
use etg_span::Format;
use etg_trace::{Criteria, Trace};
use prost::Message;
use serde::Serialize;
use serde_json::{Value, json};

use super::model;
use super::query::{Query, parse_duration_nanos, parse_tags};
use crate::api::{ApiError, Pairs, Parameters, trace_id};
use crate::app::{App, Source};
use crate::index::{Capped, Loaded};
use crate::reply::Reply;

const WARNINGS_ATTRIBUTE: &str = "etg.warnings";
const NONE_FOUND: &str = "No traces found";

/// An error response in the format of the v3 API.
pub struct Failure(ApiError);

impl<T: Into<ApiError>> From<T> for Failure {
    fn from(error_response: T) -> Self {
        Self(error_response.into())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let ApiError { status, message } = self.0;
        let body = json!({"error": {"httpCode": status.as_u16(), "message": message}});
        (status, Json(body)).into_response()
    }
}

/// These replies have no field for a warning, so a header says if the `names` are not all.
fn list(field: &str, names: Capped<impl Serialize>) -> Response {
    (
        names.is_cut.then_some([("etg-incomplete", "more names")]),
        Json(json!({field: names.entries})),
    )
        .into_response()
}

pub async fn services(State(app): State<Arc<App>>) -> Result<Response, Failure> {
    Ok(list("services", app.read(|_, reader| reader.services()).await?))
}

pub async fn operations(
    State(app): State<Arc<App>>,
    params: Parameters,
) -> Result<Response, Failure> {
    let params = in_camel_case(&params);
    let (service, wanted) = (params.text("service").unwrap_or_default(), params.text("spanKind"));
    let operations = app.read(move |_, reader| reader.operations(&service, wanted)).await?;
    Ok(list(
        "operations",
        operations.filter_map(|(name, kind)| Some(json!({"name": name, "spanKind": kind}))),
    ))
}

pub async fn trace(
    State(app): State<Arc<App>>,
    Path(id): Path<String>,
    params: Parameters,
) -> Result<Response, Failure> {
    let find = app.finder(trace_id(&id)?, &params, app.limits.trace_bytes);
    let read =
        app.reply(move |source, reader| Ok(otlp(source, find(source, reader)?.as_slice(), &[])));
    found(read.await?)
}

pub async fn search(State(app): State<Arc<App>>, params: Parameters) -> Result<Response, Failure> {
    let (query, bytes_max) = (query(&params)?, app.limits.trace_bytes);
    let is_index_cut = app.size_warning().is_some();
    let read = app.reply_with(move |source, reader| {
        let (found, is_cut_short) = query.run(source, reader, bytes_max)?;
        let omissions = query.omissions(reader, found.len(), is_cut_short, is_index_cut)?;
        let json = otlp(source, &found, &omissions);
        let is_empty = json.is_none();
        Ok(Some((json.unwrap_or_default(), (is_empty, omissions))))
    });
    match read.await? {
        Some((reply, (false, omissions))) => Ok((incomplete(&omissions), reply).into_response()),
        Some((_, (true, omissions))) if !omissions.is_empty() => {
            let message = format!("{NONE_FOUND}. {}", omissions.join(" "));
            Ok((incomplete(&omissions), Failure::from(ApiError::not_found(&message)))
                .into_response())
        }
        _ => found(None),
    }
}

/// The header that says what a search has not covered, if anything.
fn incomplete(omissions: &[&str]) -> Option<[(&'static str, String); 1]> {
    (!omissions.is_empty()).then(|| [("etg-incomplete", omissions.join(" "))])
}

pub async fn summaries(
    State(app): State<Arc<App>>,
    params: Parameters,
) -> Result<Response, Failure> {
    let (query, bytes_max) = (query(&params)?, app.limits.trace_bytes);
    let is_index_cut = app.size_warning().is_some();
    let summaries = app.read(move |source, reader| {
        let (format, mut summaries, mut bytes) = (source.manifest.input, Vec::new(), 0);
        let is_cut_short = query.for_each(source, reader, bytes_max, |loaded| {
            if let Some(trace) = loaded.decoder(format).trace(loaded.items(format)) {
                let summary = summary(&trace, loaded.spans_left_out(format));
                bytes += summary.to_string().len();
                summaries.push(summary);
            }
            // As a tree of values, JSON takes over ten times its length.
            bytes < bytes_max / 2
        })?;
        // This reply has no place for a warning.
        ensure!(
            !is_cut_short,
            "the search stopped early, after {} traces; narrow it, or ask for no more than that",
            summaries.len()
        );
        Ok((query.omissions(reader, summaries.len(), false, is_index_cut)?, summaries))
    });
    let (omissions, summaries) = summaries.await?;
    Ok((incomplete(&omissions), Json(json!({"summaries": summaries}))).into_response())
}

fn found(reply: Option<Reply>) -> Result<Response, Failure> {
    Ok(reply.map(Reply::into_response).ok_or_else(|| ApiError::not_found(NONE_FOUND))?)
}

/// OTLP has no field for warnings, so the first span of a trace that has any carries them in an
/// attribute of its resource.
fn otlp(source: &Source, traces: &[Loaded], remarks: &[&str]) -> Option<Vec<u8>> {
    let format = source.manifest.input;
    let (mut writer, mut json) = (JsonWriter::default(), br#"{"result":"#.to_vec());
    let of_protobuf = Encoder::new(Format::OtlpProto, source.manifest.rules());
    for loaded in traces {
        let (encoder, new_ids) = (loaded.encoder(format), model::new_ids(loaded, format));
        let mut warnings =
            Some(model::warnings(loaded, format, remarks)).filter(|it| !it.is_empty());
        for (number, item) in loaded.items(format).enumerate() {
            // By way of protobuf, JSON gets its canonical spelling, which is all that Grafana can read.
            let mut protobuf = match new_ids.get(&number) {
                None => encoder.protobuf([item]),
                Some(identity) => {
                    let mut request = encoder.decoded([item]);
                    let scopes =
                        request.resource_spans.iter_mut().flat_map(|it| &mut it.scope_spans);
                    scopes
                        .flat_map(|it| &mut it.spans)
                        .for_each(|span| model::rename(span, identity));
                    request.encode_to_vec()
                }
            };
            if let Some(warnings) = warnings.take() {
                let (item, warnings) = (std::mem::take(&mut protobuf), warnings.join(" "));
                let spans = std::iter::once(etg_otlp::StoredSpan::item(&item));
                of_protobuf.write_protobuf(
                    spans,
                    Some((WARNINGS_ATTRIBUTE, &warnings)),
                    &mut protobuf,
                );
            }
            writer.push(&of_protobuf, &protobuf, &mut json);
        }
    }
    writer.finish(&mut json);
    json.push(b'}');
    (!traces.is_empty()).then_some(json)
}

fn summary(trace: &Trace, spans_left_out: usize) -> Value {
    let mut services = BTreeMap::<&str, (usize, usize)>::new();
    for span in trace.spans() {
        let (spans, errors) = services.entry(&span.service).or_default();
        (*spans, *errors) = (*spans + 1, *errors + usize::from(span.is_error));
    }
    let services = services.iter().map(|(name, (spans, errors))| {
        json!({"name": name, "spanCount": spans, "errorSpanCount": errors})
    });
    json!({
        "traceId": format!("{:032x}", u128::from_be_bytes(trace.id.to_otlp())),
        "rootServiceName": trace.entry().service,
        "rootOperationName": trace.entry().operation,
        "minStartTimeUnixNano": trace.start_nanos().to_string(),
        "maxEndTimeUnixNano": (trace.start_nanos() + trace.duration_nanos()).to_string(),
        "spanCount": trace.spans().len() + spans_left_out,
        "errorSpanCount": trace.errors(),
        "orphanSpanCount": trace.call_order().iter().filter(|place| place.is_orphan).count(),
        "services": services.collect::<Value>(),
    })
}

fn query(params: &Pairs) -> Result<Query, ApiError> {
    let params = in_camel_case(params);
    let criteria = Criteria {
        service: params.text("query.serviceName"),
        operation: params.text("query.operationName"),
        tags: params.parsed_by("query.attributes", parse_tags)?.unwrap_or_default(),
        duration_min_nanos: params.parsed_by("query.durationMin", parse_duration_nanos)?,
        duration_max_nanos: params.parsed_by("query.durationMax", parse_duration_nanos)?,
        since_nanos: params.parsed_by("query.startTimeMin", parse_time_nanos)?,
        until_nanos: params.parsed_by("query.startTimeMax", parse_time_nanos)?,
        ..Criteria::default()
    };
    if criteria.since_nanos.is_none() || criteria.until_nanos.is_none() {
        return Err(ApiError::bad_request(
            "query.start_time_min and query.start_time_max are required",
        ));
    }
    Query::new(criteria, params.parsed("query.searchDepth")?.or(params.parsed("query.numTraces")?))
}

/// Older clients write `query.service_name`, and newer ones `query.serviceName`.
fn in_camel_case(params: &Pairs) -> Pairs {
    let rename = |name: &str| {
        let mut words = name.split('_');
        let mut name = words.next().unwrap_or_default().to_owned();
        for mut letters in words.map(str::chars) {
            name.extend(
                letters.next().map(|first| first.to_ascii_uppercase()).into_iter().chain(letters),
            );
        }
        name
    };
    Pairs(params.0.iter().map(|(name, value)| (rename(name), value.clone())).collect())
}

fn parse_time_nanos(text: &str) -> Result<u64> {
    let time = chrono::DateTime::parse_from_rfc3339(text).ok().context("it is not RFC 3339")?;
    let since_1970 =
        std::time::SystemTime::from(time).duration_since(UNIX_EPOCH).unwrap_or_default();
    Ok(since_1970.as_nanos().try_into().unwrap_or(u64::MAX))
}
