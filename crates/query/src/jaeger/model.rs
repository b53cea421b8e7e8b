//! A trace in Jaeger's own model, which has tags for what OTLP has fields for.

use std::collections::HashMap;
use std::io::Write;

use anyhow::Result;
use etg_otlp::proto::common::v1::InstrumentationScope;
use etg_otlp::proto::resource::v1::Resource;
use etg_otlp::proto::trace::v1::{Span, span::Event, span::Link};
use etg_span::{Format, TraceId};
use etg_trace::{Identity, Tag, Value as TagValue, from_otlp, separate_shared_ids};
use serde::Serialize;
use serde_json::{Value, json};

use crate::app::Source;
use crate::index::Loaded;

/// JavaScript rounds integers above this, so they are sent as strings.
const EXACT_INTEGER_MAX: u64 = (1 << 53) - 1;
pub const CUT_SHORT: &str = "The search stopped early, and there may be more traces. Narrow it.";
pub const INDEX_CUT: &str =
    "The index has reached --index-size, so the oldest traces were not searched.";
pub const PARTLY_SEARCHED: &str =
    "Some traces of this time are so large that only their first spans were searched.";
pub const BEHIND: &str = "The index is catching up. Spans that came late may not be shown yet.";

#[derive(Serialize)]
struct Field {
    key: String,
    r#type: &'static str,
    value: Value,
}

#[derive(Serialize)]
struct Log {
    timestamp: u64,
    fields: Vec<Field>,
}

#[derive(Serialize)]
struct Reference {
    #[serde(rename = "refType")]
    kind: &'static str,
    #[serde(rename = "traceID")]
    trace_id: String,
    #[serde(rename = "spanID")]
    span_id: String,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct JaegerSpan<'a> {
    #[serde(rename = "traceID")]
    trace_id: &'a str,
    #[serde(rename = "spanID")]
    span_id: String,
    operation_name: String,
    references: Vec<Reference>,
    start_time: u64,
    duration: u64,
    tags: Vec<Field>,
    logs: Vec<Log>,
    #[serde(rename = "processID")]
    process_id: &'a str,
    warnings: Option<&'a [String]>,
}

/// Formats a trace ID as Jaeger does: 16 hex digits if it fits, and otherwise 32.
pub fn id(id: TraceId) -> String {
    let value = u128::from_be_bytes(id.to_otlp());
    if value >> 64 == 0 { format!("{value:016x}") } else { format!("{value:032x}") }
}

fn span_id(bytes: &[u8]) -> String {
    format!("{:016x}", from_otlp::span_id(bytes))
}

pub fn write_trace(
    source: &Source,
    loaded: &Loaded,
    remarks: &[&str],
    json: &mut Vec<u8>,
) -> Result<()> {
    let format = source.manifest.input;
    let first = loaded.items(format).next().and_then(|item| format.sort_key(item));
    let trace_id = first.map(|(first, _)| id(first)).unwrap_or_default();
    write!(json, r#"{{"traceID":"{trace_id}","spans":["#)?;
    let warnings = warnings(loaded, format, remarks);
    let warnings = (!warnings.is_empty()).then_some(&warnings[..]);
    // Clients display the warnings of spans rather than the trace's, so the first span repeats them.
    let (mut processes, mut span_warnings) = (HashMap::new(), warnings);
    let encoder = loaded.encoder(format);
    let new_ids = new_ids(loaded, format);
    for (number, item) in loaded.items(format).enumerate() {
        let Some((resource, scope, mut span)) = encoder.decoded_span(item) else { continue };
        new_ids.get(&number).inspect(|identity| rename(&mut span, identity));
        json.extend((!processes.is_empty()).then_some(b','));
        let process = process(resource)?;
        let number = processes.len() + 1;
        let process_id = processes.entry(process).or_insert_with(|| format!("p{number}"));
        let is_error = encoder.is_error(item);
        let span = convert(span, &scope, is_error, &trace_id, process_id);
        serde_json::to_writer(&mut *json, &JaegerSpan { warnings: span_warnings.take(), ..span })?;
    }
    json.extend(br#"],"processes":{"#);
    for (number, (process, id)) in processes.iter().enumerate() {
        write!(json, r#"{}"{id}":{process}"#, if number > 0 { "," } else { "" })?;
    }
    Ok(write!(json, r#"}},"warnings":{}}}"#, json!(warnings))?)
}

/// The spans that need other IDs because [a server shares its client's](separate_shared_ids), by their items' numbers.
pub fn new_ids(loaded: &Loaded, format: Format) -> HashMap<usize, Identity> {
    let decoder = loaded.decoder(format);
    let identify = |(number, item)| Some((number, decoder.span(item)?.identity()));
    let (numbers, before): (Vec<_>, Vec<_>) =
        loaded.items(format).enumerate().filter_map(identify).unzip();
    let mut after = before.clone();
    separate_shared_ids(&mut after);
    numbers
        .into_iter()
        .zip(after)
        .zip(before)
        .filter(|(new, old)| new.1 != *old)
        .map(|it| it.0)
        .collect()
}

pub fn rename(span: &mut Span, identity: &Identity) {
    span.span_id = identity.id.to_be_bytes().into();
    span.parent_span_id = identity.parent_id.map_or_else(Vec::new, |id| id.to_be_bytes().into());
}

/// Why the trace, as it is returned, may lack spans, followed by the `remarks` on the whole reply.
pub fn warnings(loaded: &Loaded, format: Format, remarks: &[&str]) -> Vec<String> {
    let (completeness, left_out) = (loaded.completeness(format), loaded.spans_left_out(format));
    let mut warnings =
        if completeness.is_noteworthy() { completeness.sentences() } else { Vec::new() };
    warnings.extend((left_out > 0).then(|| {
        format!("{left_out} more spans are not shown. `etg query --memory` sets how many.")
    }));
    warnings.extend(remarks.iter().copied().map(Into::into));
    warnings
}

/// Encodes a resource as a Jaeger process, in JSON.
fn process(resource: Resource) -> Result<String> {
    let (service, tags) = from_otlp::service_and_tags(resource);
    let (service, tags) = (json!(service), serde_json::to_string(&fields(tags))?);
    Ok(format!(r#"{{"serviceName":{service},"tags":{tags}}}"#))
}

fn convert<'a>(
    span: Span,
    scope: &InstrumentationScope,
    is_error: bool,
    trace_id: &'a str,
    process_id: &'a str,
) -> JaegerSpan<'a> {
    let of_fields = from_otlp::fields(&span, scope);
    let (status, mut tags) = (span.status.unwrap_or_default(), from_otlp::tags(span.attributes));
    tags.extend(of_fields);
    // Add the tag also if only one of the store's rules makes the span an error, so that clients
    // highlight the span for which the trace was kept.
    let error = Tag { key: "error".into(), value: TagValue::Bool(true) };
    if status.code == 2 || (is_error && !tags.iter().any(|tag| tag.key == "error")) {
        tags.push(error);
    }
    JaegerSpan {
        trace_id,
        span_id: span_id(&span.span_id),
        operation_name: span.name,
        references: references(trace_id, &span.parent_span_id, span.links),
        start_time: span.start_time_unix_nano / 1000,
        duration: span.end_time_unix_nano.saturating_sub(span.start_time_unix_nano) / 1000,
        tags: fields(tags),
        logs: span.events.into_iter().map(log).collect(),
        process_id,
        warnings: None,
    }
}

fn references(trace_id: &str, parent: &[u8], links: Vec<Link>) -> Vec<Reference> {
    let has_parent = parent.iter().any(|&byte| byte != 0);
    let mut all = Vec::from_iter(has_parent.then(|| (true, trace_id.to_owned(), span_id(parent))));
    for link in links {
        let Some(other) = link.trace_id.try_into().ok().and_then(TraceId::of_otlp) else {
            continue;
        };
        let is_child = (from_otlp::tags(link.attributes).iter())
            .any(|tag| tag.key == "opentracing.ref_type" && tag.value.text() == "child_of");
        let link = (is_child, id(other), span_id(&link.span_id));
        match all
            .first_mut()
            .filter(|first| has_parent && (&first.1, &first.2) == (&link.1, &link.2))
        {
            Some(parent) => *parent = link,
            None => all.push(link),
        }
    }
    let reference = |(is_child, trace_id, span_id)| {
        let kind = if is_child { "CHILD_OF" } else { "FOLLOWS_FROM" };
        Reference { kind, trace_id, span_id }
    };
    all.into_iter().map(reference).collect()
}

fn log(event: Event) -> Log {
    let mut tags = from_otlp::tags(event.attributes);
    if !event.name.is_empty() && !tags.iter().any(|tag| tag.key == "event") {
        tags.push(Tag { key: "event".into(), value: TagValue::Text(event.name.into()) });
    }
    let mut fields = fields(tags);
    fields.sort_by_key(|field| field.key != "event");
    fields.shrink_to_fit();
    Log { timestamp: event.time_unix_nano / 1000, fields }
}

/// Converts tags to Jaeger's fields, sorted by key.
fn fields(mut tags: Vec<Tag>) -> Vec<Field> {
    tags.sort_by(|a, b| a.key.cmp(&b.key));
    let field = |Tag { key, value }| {
        let (r#type, value) = match value {
            TagValue::Text(text) => ("string", text.into()),
            TagValue::Bool(truth) => ("bool", truth.into()),
            TagValue::Integer(n) if n.unsigned_abs() > EXACT_INTEGER_MAX => {
                ("int64", n.to_string().into())
            }
            TagValue::Integer(number) => ("int64", number.into()),
            TagValue::Float(number) if number.is_finite() => ("float64", number.into()),
            TagValue::Float(_) => ("string", value.text().into()),
            TagValue::Bytes(_) => ("binary", value.text().into()),
        };
        Field { key: key.into(), r#type, value }
    };
    tags.into_iter().map(field).collect()
}
