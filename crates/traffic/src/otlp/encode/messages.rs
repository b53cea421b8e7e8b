//! The parts of OTLP's trace messages that the generator uses, whatever the encoding.

/// Appends OTLP messages to a buffer. A `&[u8]` argument is a list: what any number of calls to the
/// method for its elements have appended.
pub trait Encoder: Sync {
    /// Appends an element of a list of attributes.
    fn attribute(&self, owner: Owner, key: &str, value: Value<'_>, out: &mut Vec<u8>);

    /// Appends an element of a list of events.
    fn event(&self, event: &Event<'_>, out: &mut Vec<u8>);

    /// Appends an element of `ScopeSpans.spans`.
    fn span(&self, span: &Span<'_>, out: &mut Vec<u8>);

    /// Appends an element of `ResourceSpans.scope_spans`.
    fn scope_spans(&self, scope: Scope, spans: &[u8], out: &mut Vec<u8>);

    /// Appends an element of `ExportTraceServiceRequest.resource_spans`.
    fn resource_spans(&self, attributes: &[u8], scopes: &[u8], schema_url: &str, out: &mut Vec<u8>);

    /// Appends a request, framed as in a stream file. Without resources it is an empty record,
    /// which only takes up a position.
    fn record(&self, resources: &[u8], out: &mut Vec<u8>);
}

/// The message that an attribute belongs to. The values are the list's field number in protobuf.
#[derive(Clone, Copy)]
pub enum Owner {
    Resource = 1,
    Event = 3,
    Span = 9,
}

/// The value of an attribute.
#[derive(Clone, Copy)]
pub enum Value<'a> {
    Text(&'a str),
    Integer(u64),
    Bool(bool),
    Texts(&'a [&'a str]),
}

/// `SpanKind`, with OTLP's numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Internal = 1,
    Server = 2,
    Client = 3,
    Producer = 4,
    Consumer = 5,
}

/// An instrumentation scope: the library that made a span. Either text may be empty.
#[derive(Clone, Copy)]
pub struct Scope {
    pub name: &'static str,
    pub version: &'static str,
}

pub struct Event<'a> {
    pub time_ns: u64,
    pub name: &'a str,
    pub attributes: &'a [u8],
}

pub struct Span<'a> {
    pub trace_id: u128,
    pub span_id: u64,
    pub parent_span_id: Option<u64>,
    pub flags: u32,
    pub name: &'a str,
    pub kind: Kind,
    pub start_ns: u64,
    pub end_ns: u64,
    pub attributes: &'a [u8],
    pub events: &'a [u8],
    /// The trace ID and span ID of a linked span.
    pub link: Option<(u128, u64)>,
    /// Present if the status is `ERROR`, and then its message, which may be empty.
    pub error: Option<&'a str>,
}
