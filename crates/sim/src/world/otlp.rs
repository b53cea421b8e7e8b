//! Translates between span lines and OTLP records. A span's name holds its whole line.
//!
//! A line whose tags begin with `kind` is *structured*: its span also gets an ID, a parent, a kind, an
//! end, a link, and the other tags as attributes. The tag `service` names the service of its resource.
//!
//! A store learns from spans whose names differ only in their numbers. So that no two structured spans are alike by chance, their
//! names have symbols for the digits. Spans that are meant to be alike have the tag `name`, and their line in an attribute.

use etg_span::Format;
use prost::Message;
use serde_json::{Value, json};

const STATUS_CODE_ERROR: i32 = 2;
const SPANS_PER_RESOURCE: usize = 2;
const UNDECODABLE: &str = "an undecodable span of ";
const DIGITS: &str = "0123456789";
const DIGIT_SYMBOLS: &str = "!#$%()*+,;";
/// The attribute with the line of a span whose name is not that.
const LINE_KEY: &str = "line";

#[derive(Message)]
struct Request {
    #[prost(message, repeated, tag = "1")]
    resources: Vec<ResourceSpans>,
}

#[derive(Message)]
struct ResourceSpans {
    #[prost(message, optional, tag = "1")]
    resource: Option<Resource>,
    #[prost(message, repeated, tag = "2")]
    scopes: Vec<ScopeSpans>,
    #[prost(string, tag = "3")]
    schema_url: String,
}

#[derive(Message)]
struct Resource {
    #[prost(message, repeated, tag = "1")]
    attributes: Vec<Attribute>,
}

#[derive(Message)]
struct ScopeSpans {
    #[prost(message, repeated, tag = "2")]
    spans: Vec<Span>,
}

#[derive(Message)]
struct Span {
    #[prost(bytes, tag = "1")]
    trace_id: Vec<u8>,
    #[prost(bytes, tag = "2")]
    span_id: Vec<u8>,
    #[prost(bytes, tag = "4")]
    parent_span_id: Vec<u8>,
    #[prost(string, tag = "5")]
    name: String,
    #[prost(int32, tag = "6")]
    kind: i32,
    #[prost(fixed64, tag = "7")]
    start_time: u64,
    #[prost(fixed64, tag = "8")]
    end_time: u64,
    #[prost(message, repeated, tag = "9")]
    attributes: Vec<Attribute>,
    #[prost(message, repeated, tag = "13")]
    links: Vec<Link>,
    #[prost(message, optional, tag = "15")]
    status: Option<Status>,
}

#[derive(Message)]
struct Attribute {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(message, required, tag = "2")]
    value: AttributeValue,
}

#[derive(Message)]
struct AttributeValue {
    #[prost(string, tag = "1")]
    text: String,
}

#[derive(Message)]
struct Link {
    #[prost(bytes, tag = "1")]
    trace_id: Vec<u8>,
    #[prost(bytes, tag = "2")]
    span_id: Vec<u8>,
}

#[derive(Message)]
struct Status {
    #[prost(int32, tag = "3")]
    code: i32,
}

/// The fields of a span line that OTLP keeps apart. A malformed line gets the invalid trace ID 0.
fn parse(line: &str) -> (u128, u64, i32) {
    let fields: Vec<_> = line.splitn(9, '|').collect();
    let &[id, start_time, _, _, _, _, _, _, tags] = &fields[..] else { return (0, 0, 0) };
    let (Ok(value), Ok(start_time)) = (u128::from_str_radix(id, 16), start_time.parse()) else {
        return (0, 0, 0);
    };
    // In lines, `0a` and `a` are two traces, so a short ID cannot simply be padded.
    let id = if id.len() == 32 { value } else { xxhash_rust::xxh3::xxh3_128(id.as_bytes()) };
    let is_error = tags.split('&').any(|tag| matches!(tag, "error=1" | "error=true"));
    (id, start_time, if is_error { STATUS_CODE_ERROR } else { 0 })
}

/// The line that stands for a span of the trace `id` that cannot be decoded. Only protobuf has those.
pub fn undecodable_span(id: &str) -> String {
    format!("{UNDECODABLE}{id}")
}

/// A request with one span, whose trace ID is followed by a byte that begins no field.
fn undecodable_request(id: &str) -> Vec<u8> {
    let field =
        |number: u8, bytes: Vec<u8>| [vec![number << 3 | 2, bytes.len() as u8], bytes].concat();
    let id = u128::from_str_radix(id, 16).expect("an ID is in hex").to_be_bytes();
    field(1, field(2, field(2, [field(1, id.into()), vec![0]].concat())))
}

fn is_structured(line: &str) -> bool {
    line.contains("|kind=")
}

/// If `line` is structured, replaces each character of `from` by that of `to` in the fields before its tags.
///
/// The first digit stays. The limit on exports then takes those fields for one ID, and all spans with the same tags for one kind of failure.
fn translate(line: &str, from: &str, to: &str) -> String {
    let Some(tags) = line.find("|kind=") else { return line.into() };
    let replace = |it: char| from.find(it).map_or(it, |place| to.as_bytes()[place].into());
    let fields = String::from_iter(line[1..tags].chars().map(replace));
    [&line[..1], &fields, &line[tags..]].concat()
}

fn unique_name(line: &str) -> String {
    translate(line, DIGITS, DIGIT_SYMBOLS)
}

/// The number of the resource of the span at this `place` in a record. A structured span has that of its
/// tag `resource`, or else the first, so that their copies are identical wherever they lie.
pub fn resource_of(place: usize, line: &str) -> usize {
    if is_structured(line) { own_resource(line).unwrap_or(0) } else { place / SPANS_PER_RESOURCE }
}

fn own_resource(line: &str) -> Option<usize> {
    line.split_once("&resource=")?.1.split('&').next()?.parse().ok()
}

/// The service that the resource of the span in `line` names, if it names any.
pub fn service_of(line: &str) -> Option<&str> {
    line.split_once("&service=").filter(|_| is_structured(line))?.1.split('&').next()
}

impl Attribute {
    fn new(key: &str, text: String) -> Self {
        Self { key: key.into(), value: AttributeValue { text } }
    }

    fn to_json(&self) -> Value {
        json!({"key": self.key, "value": {"stringValue": self.value.text}})
    }
}

impl Span {
    fn of_line(line: &str) -> Self {
        let (id, start_time, code) = parse(line);
        let (trace_id, status) = (id.to_be_bytes().into(), Some(Status { code }));
        let mut span =
            Self { trace_id, name: unique_name(line), start_time, status, ..Self::default() };
        if is_structured(line) {
            span.add_structure(line).expect("structured lines are well formed");
        }
        span
    }

    fn add_structure(&mut self, line: &str) -> Option<()> {
        let [_, _, id, parent, micros, _, _, _, tags] = line.split('|').collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let span_id = |hex| u64::from_str_radix(hex, 16).ok().map(|id| id.to_be_bytes().to_vec());
        self.span_id = span_id(id)?;
        self.parent_span_id = if parent == "0" { Vec::new() } else { span_id(parent)? };
        self.end_time = self.start_time + micros.parse::<u64>().ok()? * 1_000;
        for tag in tags.split('&') {
            match tag.split_once('=')? {
                ("error" | "service" | "resource", _) => {}
                ("kind", kind) => self.kind = kind.parse().ok()?,
                ("name", name) => {
                    self.name = name.into();
                    self.attributes.insert(0, Attribute::new(LINE_KEY, line.into()));
                }
                ("link", target) => {
                    let (trace, span) = target.split_once(':')?;
                    let trace_id = u128::from_str_radix(trace, 16).ok()?.to_be_bytes().into();
                    self.links.push(Link { trace_id, span_id: span_id(span)? });
                }
                ("padding", bytes) => {
                    self.attributes
                        .push(Attribute::new("padding", "x".repeat(bytes.parse().ok()?)));
                }
                (key, value) => self.attributes.push(Attribute::new(key, value.into())),
            }
        }
        Some(())
    }

    fn to_json(&self) -> Value {
        let hex = |id: &[u8]| String::from_iter(id.iter().map(|byte| format!("{byte:02x}")));
        let code = self.status.as_ref().map_or(0, |status| status.code);
        let mut span = json!({"traceId": hex(&self.trace_id), "name": self.name,
            "startTimeUnixNano": self.start_time.to_string(), "status": {"code": code}});
        if !self.span_id.is_empty() {
            let link =
                |it: &Link| json!({"traceId": hex(&it.trace_id), "spanId": hex(&it.span_id)});
            span["spanId"] = hex(&self.span_id).into();
            span["parentSpanId"] = hex(&self.parent_span_id).into();
            span["kind"] = self.kind.into();
            span["endTimeUnixNano"] = self.end_time.to_string().into();
            span["attributes"] = self.attributes.iter().map(Attribute::to_json).collect();
            span["links"] = self.links.iter().map(link).collect();
        }
        span
    }
}

/// The record that holds the spans of `lines`, two to a resource, without its framing.
pub fn encode(format: Format, lines: &[String]) -> Vec<u8> {
    match lines {
        [line] if let Some(id) = line.strip_prefix(UNDECODABLE) => return undecodable_request(id),
        [line] if format == Format::Lines || parse(line).0 == 0 => return line.clone().into(),
        _ => assert_ne!(format, Format::Lines, "a line holds one span"),
    }
    let resources = lines.chunks(SPANS_PER_RESOURCE).enumerate().flat_map(|(number, lines)| {
        let is_alike = |a: &String, b: &String| {
            (service_of(a), own_resource(a)) == (service_of(b), own_resource(b))
        };
        lines.chunk_by(is_alike).map(move |lines| {
            let url = format!("v{}", resource_of(number * SPANS_PER_RESOURCE, &lines[0]));
            let service = service_of(&lines[0]).map(|it| Attribute::new("service.name", it.into()));
            (url, service, lines.iter().map(|line| Span::of_line(line)))
        })
    });
    if format == Format::OtlpJson {
        let resources = resources.map(|(url, service, spans)| {
            let spans = Vec::from_iter(spans.map(|span| span.to_json()));
            let mut resource = json!({"schemaUrl": url, "scopeSpans": [{"spans": spans}]});
            if let Some(service) = service {
                resource["resource"] = json!({"attributes": [service.to_json()]});
            }
            resource
        });
        return json!({"resourceSpans": Vec::from_iter(resources)}).to_string().into();
    }
    let resources = resources.map(|(schema_url, service, spans)| ResourceSpans {
        resource: service.map(|it| Resource { attributes: vec![it] }),
        scopes: vec![ScopeSpans { spans: spans.collect() }],
        schema_url,
    });
    Request { resources: resources.collect() }.encode_to_vec()
}

/// A page of output in `format`, as it would be if the input had been lines.
pub fn to_lines(format: Format, page: &[u8]) -> Vec<u8> {
    let text = |item: &[u8]| -> Option<String> {
        if format == Format::OtlpJson {
            let request: Value = serde_json::from_slice(item).ok()?;
            let span = request.pointer("/resourceSpans/0/scopeSpans/0/spans/0")?;
            let line = Some(&span["attributes"][0]).filter(|it| it["key"] == LINE_KEY);
            return Some(
                line.map_or(&span["name"], |it| &it["value"]["stringValue"]).as_str()?.into(),
            );
        }
        let span = Request::decode(item).ok()?.resources.pop()?.scopes.pop()?.spans.pop()?;
        let line = span.attributes.into_iter().find(|it| it.key == LINE_KEY);
        Some(line.map_or(span.name, |it| it.value.text))
    };
    let line = |item: &[u8]| match item {
        [] => String::new(),
        _ => text(item).map_or_else(
            || "an item that does not decode".into(),
            |it| translate(&it, DIGIT_SYMBOLS, DIGITS),
        ),
    };
    match format {
        Format::Lines => page.to_vec(),
        _ => format.items(page).flat_map(|item| (line(item) + "\n").into_bytes()).collect(),
    }
}
