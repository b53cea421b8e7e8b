//! Gathers the evidence of spans in protobuf, in one pass over each and without allocating.

use etg_span::attribute::Attribute;
use etg_span::otlp::key_and_value;
use etg_span::otlp::protobuf::{Fields, Value};

use crate::Policies;
use crate::condition::{Condition, Field, KeyedTest};
use crate::evidence::{Bits, Evidence};

/// The numbers of fields in OTLP's messages.
mod number {
    pub const RESOURCE_SPANS: u32 = 1;
    /// `resource` in `ResourceSpans`, and `scope` in `ScopeSpans`.
    pub const CONTEXT: u32 = 1;
    pub const RESOURCE_ATTRIBUTE: u32 = 1;
    pub const SCOPE_NAME: u32 = 1;
    pub const TRACE_ID: u32 = 1;
    pub const TRACE_STATE: u32 = 3;
    pub const PARENT: u32 = 4;
    pub const NAME: u32 = 5;
    pub const KIND: u32 = 6;
    pub const START: u32 = 7;
    pub const END: u32 = 8;
    pub const ATTRIBUTE: u32 = 9;
    pub const EVENT: u32 = 11;
    pub const STATUS: u32 = 15;
    pub const FLAGS: u32 = 16;
    pub const STATUS_MESSAGE: u32 = 2;
    pub const STATUS_CODE: u32 = 3;
    pub const EVENT_NAME: u32 = 2;
    pub const EVENT_ATTRIBUTE: u32 = 3;
}

/// Reads the spans of one record. Tell it each resource and scope before their spans.
#[derive(Debug)]
pub struct Scanner<'a> {
    policies: &'a Policies,
    /// The tests that the resource passes.
    resource: Bits,
    scope_name: &'a [u8],
    /// The attributes of the span that some condition reads, each with its slot.
    attributes: Vec<(usize, Attribute<'a>)>,
}

/// The fields of a span that conditions read.
#[derive(Default)]
struct Span<'a> {
    bytes: &'a [u8],
    trace_id: &'a [u8],
    trace_state: &'a [u8],
    parent: &'a [u8],
    name: &'a [u8],
    kind: i32,
    start_nanos: u64,
    end_nanos: u64,
    has_events: bool,
    status_code: i32,
    status_message: &'a [u8],
    flags: u32,
}

impl<'a> Scanner<'a> {
    /// A scanner for the conditions of these `policies`.
    pub fn new(policies: &'a Policies) -> Self {
        Self { policies, resource: Bits::default(), scope_name: &[], attributes: Vec::new() }
    }

    /// Calls `visit` with the trace ID, the evidence and the bytes of each valid span of an `ExportTraceServiceRequest`.
    pub fn request(&mut self, request: &'a [u8], mut visit: impl FnMut([u8; 16], Evidence, &[u8])) {
        use etg_span::otlp::Level;
        let children =
            |level: Level, message| fields(message).filter(move |it| level.holds_children(it.0));
        for resource in all(request, number::RESOURCE_SPANS) {
            self.resource(resource);
            for (_, scope) in children(Level::Resource, resource) {
                self.scope(scope);
                for (_, span) in children(Level::Scope, scope) {
                    self.span(span).inspect(|&(id, evidence)| visit(id, evidence, span));
                }
            }
        }
    }

    /// Takes the fields of a `ResourceSpans`, with or without its scopes.
    pub fn resource(&mut self, fields: &'a [u8]) {
        self.attributes.clear();
        let pairs = all(fields, number::CONTEXT).flat_map(|it| all(it, number::RESOURCE_ATTRIBUTE));
        pairs.for_each(|pair| self.note_attribute(pair));
        self.resource =
            Bits::of(self.policies.conditions.of_resources.iter().map(|it| self.has(it)));
    }

    /// Takes the fields of a `ScopeSpans`, with or without its spans.
    pub fn scope(&mut self, fields: &'a [u8]) {
        let names = all(fields, number::CONTEXT).flat_map(|it| all(it, number::SCOPE_NAME));
        self.scope_name = names.last().unwrap_or_default();
    }

    /// The trace ID and the evidence of a `Span`, unless it is malformed or has no valid trace ID.
    #[inline]
    pub fn span(&mut self, bytes: &'a [u8]) -> Option<([u8; 16], Evidence)> {
        let span = self.read(bytes)?;
        let id = span.trace_id.try_into().ok().filter(|id| *id != [0; 16])?;
        let met =
            Bits::of(self.policies.conditions.of_spans.iter().map(|it| self.meets(it, &span, &[])));
        let start_nanos = if span.start_nanos == 0 { u64::MAX } else { span.start_nanos };
        Some((
            id,
            Evidence {
                met,
                start_nanos,
                end_nanos: span.end_nanos,
                spans: 1,
                bytes: bytes.len() as u64,
            },
        ))
    }

    #[inline(always)]
    fn read(&mut self, bytes: &'a [u8]) -> Option<Span<'a>> {
        let (mut span, mut fields) = (Span { bytes, ..Span::default() }, Fields(bytes));
        self.attributes.clear();
        while !fields.0.is_empty() {
            match fields.read()? {
                (number::ATTRIBUTE, Value::Bytes(pair)) => self.note_attribute(pair),
                (number::TRACE_ID, Value::Bytes(id)) => span.trace_id = id,
                (number::TRACE_STATE, Value::Bytes(state)) => span.trace_state = state,
                (number::PARENT, Value::Bytes(id)) => span.parent = id,
                (number::NAME, Value::Bytes(name)) => span.name = name,
                (number::KIND, Value::Varint(kind)) => span.kind = kind as i32,
                (number::START, Value::Fixed64(nanos)) => span.start_nanos = nanos,
                (number::END, Value::Fixed64(nanos)) => span.end_nanos = nanos,
                (number::EVENT, _) => span.has_events = true,
                (number::FLAGS, Value::Fixed32(flags)) => span.flags = flags,
                (number::STATUS, Value::Bytes(status)) => {
                    for field in Fields(status).intact() {
                        match field {
                            (number::STATUS_CODE, Value::Varint(code)) => {
                                span.status_code = code as i32
                            }
                            (number::STATUS_MESSAGE, Value::Bytes(text)) => {
                                span.status_message = text
                            }
                            _ => {}
                        }
                    }
                }
                _ => {}
            }
        }
        Some(span)
    }

    #[inline(always)]
    fn note_attribute(&mut self, pair: &'a [u8]) {
        if self.policies.filter.may_be(pair) {
            self.attributes.extend(self.slot_and_value(pair));
        }
    }

    fn slot_and_value(&self, pair: &'a [u8]) -> Option<(usize, Attribute<'a>)> {
        let (key, value) = key_and_value(pair)?;
        Some((self.policies.conditions.slot(key)?, value))
    }

    #[inline(always)]
    fn has(&self, keyed: &KeyedTest) -> bool {
        self.attributes.iter().any(|&(slot, value)| slot == keyed.slot && keyed.test.passes(value))
    }

    /// `event` is the `Event` that is being tested, if any.
    fn meets(&self, condition: &Condition, span: &Span<'a>, event: &'a [u8]) -> bool {
        match condition {
            Condition::OfSpan(keyed) => self.has(keyed),
            Condition::OfResource(number) => self.resource.has(*number),
            Condition::OfEvent(keyed) => all(event, number::EVENT_ATTRIBUTE)
                .filter_map(|pair| self.slot_and_value(pair))
                .any(|(slot, value)| slot == keyed.slot && keyed.test.passes(value)),
            Condition::Field(field, test) => test.passes(self.value(*field, span, event)),
            Condition::SomeEvent(inner) => {
                span.has_events && all(span.bytes, number::EVENT).any(|event| self.meets(inner, span, event))
            }
            Condition::TraceState(key, values) => span.trace_state.split(|&byte| byte == b',').any(|member| {
                let rest = member.trim_ascii().strip_prefix(key.as_bytes());
                matches!(rest, Some([b'=', found @ ..]) if values.iter().any(|it| it.as_bytes() == found))
            }),
            Condition::Not(inner) => !self.meets(inner, span, event),
            Condition::All(parts) => parts.iter().all(|part| self.meets(part, span, event)),
            Condition::Any(parts) => parts.iter().any(|part| self.meets(part, span, event)),
        }
    }

    #[inline(always)]
    fn value(&self, field: Field, span: &Span<'a>, event: &'a [u8]) -> Attribute<'a> {
        match field {
            Field::Name => Attribute::Text(span.name),
            Field::Kind => Attribute::Integer(span.kind.into()),
            Field::StatusCode => Attribute::Integer(span.status_code.into()),
            Field::StatusMessage => Attribute::Text(span.status_message),
            Field::DurationNanos => {
                Attribute::Integer(span.end_nanos.wrapping_sub(span.start_nanos) as i64)
            }
            Field::IsRoot => Attribute::Integer(span.parent.iter().all(|&byte| byte == 0).into()),
            Field::IsSampled => Attribute::Integer((span.flags & 1).into()),
            Field::ScopeName => Attribute::Text(self.scope_name),
            Field::EventName => {
                Attribute::Text(all(event, number::EVENT_NAME).last().unwrap_or_default())
            }
        }
    }
}

/// The strings and messages in `message`, with their numbers.
fn fields(message: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    Fields(message).intact().filter_map(|field| match field {
        (number, Value::Bytes(bytes)) => Some((number, bytes)),
        _ => None,
    })
}

fn all(message: &[u8], number: u32) -> impl Iterator<Item = &[u8]> {
    fields(message).filter(move |field| field.0 == number).map(|field| field.1)
}
