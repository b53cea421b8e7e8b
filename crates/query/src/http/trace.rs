//! One trace for the page: its spans in call order, whether it is complete, and the evidence.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Json;
use axum::extract::{Path, State};
use axum::response::{IntoResponse, Response};
use etg_core::{Doubt, WindowId};
use etg_diagnosis::{TimeSpent, time_spent};
use etg_span::Format;
use etg_stream::StreamId;
use etg_trace::{Completeness, Span, Tag, Trace, TreeNode};
use serde::{Serialize, Serializer};
use serde_json::{Value, json};

use crate::api::{ApiError, Parameters, json_bytes, trace_id};
use crate::app::{App, Source};
use crate::index::Loaded;

/// The plan comes from the store. If the store is down, the trace is shown without it after this
/// long.
const PLAN_READ_TIMEOUT: Duration = Duration::from_secs(2);

/// The page polls the trace that it shows. It gives that trace's `version` as the parameter `unless`,
/// and gets `null` as long as the trace has not changed.
pub async fn trace(
    State(app): State<Arc<App>>,
    Path(id): Path<String>,
    params: Parameters,
) -> Result<Response, ApiError> {
    let id = trace_id(&id)?;
    if let Some(known) = params.parsed::<u64>("unless")? {
        let without_spans = app.read(app.finder(id, &params, 0));
        if without_spans.await?.is_some_and(|loaded| loaded.version() == known) {
            return Ok(json_bytes(b"null".into()));
        }
    }
    let find = app.finder(id, &params, app.limits.trace_bytes);
    let found = app.reply_with(move |source, reader| {
        let Some(loaded) = find(source, reader)? else {
            return Ok(None);
        };
        let json = open_json_object(source, &loaded)?;
        Ok(Some((json, loaded.records[0].checkpoint.window)))
    });
    let (reply, window) = found.await?.ok_or_else(|| ApiError::not_found("trace not found"))?;
    let source = app.source().context("the store was replaced")?;
    let evidence = tokio::time::timeout(PLAN_READ_TIMEOUT, evidence(&source, window)).await;
    let evidence = evidence.context("the store does not answer").flatten();
    let evidence = evidence.unwrap_or_else(|error| json!({"trouble": format!("{error:#}")}));
    Ok(reply.followed_by(format!(r#","evidence":{evidence}}}"#)))
}

/// The healthy trace that is most like this one, or `null`.
pub async fn healthy(
    State(app): State<Arc<App>>,
    Path(id): Path<String>,
) -> Result<impl IntoResponse, ApiError> {
    let (id, limits) = (trace_id(&id)?, app.limits);
    let found = app.read(move |source, reader| {
        // Two traces are in memory at once.
        let (format, bytes_max) = (source.manifest.input, limits.trace_bytes / 8);
        let Some(loaded) = reader.load(format, id, bytes_max)? else { return Ok(None) };
        let trace = loaded
            .decoder(format)
            .trace(loaded.items(format))
            .filter(|_| loaded.spans_left_out(format) == 0);
        Ok(Some(trace.map_or(Ok(None), |it| reader.counterpart(&it, source.loading(limits)))?))
    });
    Ok(Json(found.await?.ok_or_else(|| ApiError::not_found("trace not found"))?))
}

/// The trace as a JSON object without its closing brace, so that the caller can append to it. It is
/// written one span at a time, because a tree of JSON values would take far more memory.
fn open_json_object(source: &Source, loaded: &Loaded) -> Result<Vec<u8>> {
    let format = source.manifest.input;
    let trace = loaded
        .decoder(format)
        .trace(loaded.items(format))
        .context("the trace has no readable span")?;
    let is_late: Vec<bool> = (loaded.records.iter())
        .flat_map(|record| format.items(&record.framed).map(|_| record.is_late()))
        .collect();
    let keeping = loaded.keeping();
    let facts = json!({
        "version": loaded.version(),
        "class": keeping.class,
        "kept_by": keeping.kept_by,
        "dropped_by": keeping.dropped_by,
        "is_over_limit": keeping.is_over_limit,
        "spans_left_out": loaded.spans_left_out(format),
    });
    open_json_with(facts, format, &trace, &loaded.completeness(format), &is_late)
}

/// The JSON of any `trace`, beginning with the fields of the object `facts`.
pub(super) fn open_json_with(
    facts: Value,
    format: Format,
    trace: &Trace,
    completeness: &Completeness,
    is_late: &[bool],
) -> Result<Vec<u8>> {
    let start_nanos = trace.start_nanos();
    let common = json!({
        "id": trace.id.to_string(),
        "format": format,
        "start_ms": start_nanos as f64 / 1e6,
        "failed_ms": trace.failed_nanos() as f64 / 1e6,
        "duration_us": trace.duration_nanos() as f64 / 1e3,
        "origin": trace.call_order().iter().position(|place| place.span == trace.origin_index()),
        "completeness": {
            "state": completeness.state().name(),
            "reasons": completeness.doubts.iter().map(Doubt::name).collect::<Value>(),
            "is_end_inferred": completeness.is_end_inferred,
            "is_noteworthy": completeness.is_noteworthy(),
            "late_spans": completeness.late_spans,
            "no_span_from": completeness.absentee_names(),
            "headline": completeness.headline(),
            "sentences": completeness.sentences(),
        },
    });
    let fields = [&facts, &common].into_iter().filter_map(Value::as_object).flatten();
    let mut json = serde_json::to_vec(&BTreeMap::from_iter(fields))?;
    json.pop();
    json.extend(br#","spans":"#);
    let times = time_spent(trace);
    for (number, place) in trace.call_order().iter().enumerate() {
        json.push(if number == 0 { b'[' } else { b',' });
        serde_json::to_writer(
            &mut json,
            &span(
                trace,
                place,
                start_nanos,
                is_late.get(place.span) == Some(&true),
                &times[place.span],
            ),
        )?;
    }
    json.push(b']');
    Ok(json)
}

/// One span can have a million events or tags, so not even its own lists become trees of JSON values.
#[derive(Serialize)]
struct PageSpan<'a, Events, Links> {
    id: String,
    depth: usize,
    missing_parent: Option<String>,
    service: &'a str,
    operation: &'a str,
    kind: &'a str,
    offset_us: f64,
    duration_us: f64,
    own_us: f64,
    /// The start and the end of each stretch of the critical path, from the span's own start.
    critical_us: Vec<[f64; 2]>,
    is_error: bool,
    is_late: bool,
    has_impossible_time: bool,
    message: &'a str,
    tags: Tags<'a>,
    context: Tags<'a>,
    fields: Tags<'a>,
    events: Events,
    links: Links,
}

#[derive(Serialize)]
struct PageEvent<'a> {
    name: &'a str,
    offset_us: f64,
    tags: Tags<'a>,
}

/// Written as a list of pairs.
struct Tags<'a>(&'a [Tag<'a>]);

impl Serialize for Tags<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(|tag| (&tag.key, tag.value.text())))
    }
}

/// Written as a list, one element at a time.
struct Lazy<I>(I);

impl<I: Iterator<Item: Serialize> + Clone> Serialize for Lazy<I> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.clone())
    }
}

fn span(
    trace: &Trace,
    place: &TreeNode,
    trace_start_nanos: u64,
    is_late: bool,
    time: &TimeSpent,
) -> impl Serialize {
    let span: &Span = &trace.spans()[place.span];
    let offset_us =
        move |nanos: u64| (i128::from(nanos) - i128::from(trace_start_nanos)) as f64 / 1e3;
    let events = span.events.iter().map(move |event| PageEvent {
        name: &event.name,
        offset_us: offset_us(event.time_nanos),
        tags: Tags(&event.tags),
    });
    let links = span.links.iter().map(|link| {
        json!({"trace": link.trace_id.to_string(), "span": format!("{:016x}", link.span_id)})
    });
    PageSpan {
        id: format!("{:016x}", span.id),
        depth: place.depth,
        missing_parent: span.parent_id.filter(|_| place.is_orphan).map(|id| format!("{id:016x}")),
        service: &span.service,
        operation: &span.operation,
        kind: span.kind,
        offset_us: offset_us(span.start_nanos),
        duration_us: span.duration_nanos as f64 / 1e3,
        own_us: time.own_nanos as f64 / 1e3,
        critical_us: time
            .critical
            .iter()
            .map(|it| [it.start, it.end].map(|it| it as f64 / 1e3))
            .collect(),
        is_error: span.is_error,
        is_late,
        has_impossible_time: span.has_impossible_time,
        message: &span.message,
        tags: Tags(&span.tags),
        context: Tags(&span.context),
        fields: Tags(&span.fields),
        events: Lazy(events),
        links: Lazy(links),
    }
}

/// The window's plan: which positions of each stream were searched for the trace's spans.
async fn evidence(source: &Source, window: WindowId) -> Result<Value> {
    let plan = source.store.existing_plan(window).await?;
    ensure!(!plan.is_stand_in(), "the plan of window {window} was lost");
    let streams = (0..).map(StreamId).zip(&plan.streams).map(|(id, stream)| {
        json!({
            "name": source.manifest.stream_name(id),
            "owned": [stream.owned.start, stream.owned.end],
            "read": [stream.read.start, stream.read.end],
            "has_ended": stream.indexed.has_ended(),
        })
    });
    Ok(json!({
        "window": window,
        "reach": plan.settings.bounds.reach.to_string(),
        "streams": streams.collect::<Value>(),
    }))
}
