//! Gathers the evidence of spans in protobuf, in one pass over each.

use etg_span::attribute::Attribute;
use etg_span::otlp::protobuf::Fields;
use etg_span::otlp::{Level, SpanFields, key_and_value, resource_attributes};

use crate::Policies;
use crate::condition::{Condition, Conditions, Field, KeyedTest};
use crate::evidence::{Bits, Evidence};

/// The numbers of fields in OTLP's messages.
mod number {
    pub const SCOPE: u32 = 1;
    pub const SCOPE_NAME: u32 = 1;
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
    /// The attributes of the span that some condition reads.
    attributes: Attributes<'a>,
}

/// Those attributes of a resource, a span or an event that some condition reads, each with its slot and its key.
#[derive(Debug, Default)]
struct Attributes<'a>(Vec<(usize, &'a [u8], Attribute<'a>)>);

impl<'a> Attributes<'a> {
    /// Takes in a `KeyValue`. Of a key that comes twice, the Collector sees only the first value.
    fn add(&mut self, conditions: &Conditions, pair: &'a [u8]) {
        if let Some((key, value)) = key_and_value(pair)
            && let Some(slot) = conditions.slot(key)
            && !(conditions.needs_dialect && self.0.iter().any(|it| it.1 == key))
        {
            self.0.push((slot, key, value));
        }
    }

    #[inline(always)]
    fn pass(&self, keyed: &KeyedTest) -> bool {
        self.0.iter().any(|&(slot, _, value)| slot == keyed.slot && keyed.test.passes(value))
    }
}

/// All that policies need to know of a resource and a scope.
#[derive(Debug, Default)]
pub struct Context {
    resource: Bits,
    scope_name: Vec<u8>,
}

impl<'a> Scanner<'a> {
    /// A scanner for the conditions of these `policies`.
    pub fn new(policies: &'a Policies) -> Self {
        Self {
            policies,
            resource: Bits::default(),
            scope_name: &[],
            attributes: Attributes::default(),
        }
    }

    /// A scanner that goes on in the resource and the scope of an earlier one.
    pub fn within(policies: &'a Policies, context: &'a Context) -> Self {
        Self { resource: context.resource, scope_name: &context.scope_name, ..Self::new(policies) }
    }

    /// What it knows of its resource and its scope.
    pub fn context(&self) -> Context {
        Context { resource: self.resource, scope_name: self.scope_name.into() }
    }

    /// Calls `visit` with the trace ID, the evidence and the bytes of each valid span of an `ExportTraceServiceRequest`.
    pub fn request(&mut self, request: &'a [u8], mut visit: impl FnMut([u8; 16], Evidence, &[u8])) {
        for resource in Level::Request.children(request) {
            self.resource(resource);
            for scope in Level::Resource.children(resource) {
                self.scope(scope);
                for span in Level::Scope.children(scope) {
                    self.span(span).inspect(|&(id, evidence)| visit(id, evidence, span));
                }
            }
        }
    }

    /// Takes the fields of a `ResourceSpans`, with or without its scopes.
    pub fn resource(&mut self, fields: &'a [u8]) {
        if self.policies.conditions.of_resources.is_empty() {
            return;
        }
        self.attributes.0.clear();
        resource_attributes(fields).for_each(|pair| self.note_attribute(pair));
        self.resource = Bits::of(
            self.policies.conditions.of_resources.iter().map(|it| self.attributes.pass(it)),
        );
    }

    /// Takes the fields of a `ScopeSpans`, with or without its spans.
    pub fn scope(&mut self, fields: &'a [u8]) {
        let names =
            Fields(fields).all(number::SCOPE).flat_map(|it| Fields(it).all(number::SCOPE_NAME));
        self.scope_name = names.last().unwrap_or_default();
    }

    /// The trace ID and the evidence of a `Span`, unless it is malformed or has no valid trace ID.
    #[inline]
    pub fn span(&mut self, bytes: &'a [u8]) -> Option<([u8; 16], Evidence)> {
        self.attributes.0.clear();
        let reads_attributes = !self.policies.conditions.keys.is_empty();
        let span = SpanFields::read(bytes, |pair| {
            if reads_attributes {
                self.note_attribute(pair)
            }
        })?;
        let id = span.trace_id;
        let met = Bits::of(
            self.policies
                .conditions
                .of_spans
                .iter()
                .map(|it| self.meets(it, &span, &[]) == Some(true)),
        );
        let start_nanos = if span.start_nanos == 0 { u64::MAX } else { span.start_nanos };
        Some((
            id,
            Evidence {
                met,
                start_nanos,
                end_nanos: span.end_nanos,
                spans: 1,
                bytes: bytes.len() as u64,
                has_root: span.parent.is_empty(),
            },
        ))
    }

    #[inline(always)]
    fn note_attribute(&mut self, pair: &'a [u8]) {
        if self.policies.filter.may_be(pair) {
            self.attributes.add(&self.policies.conditions, pair);
        }
    }

    /// `event` is the `Event` that is being tested, if any. Returns `None` if the condition fails.
    fn meets(&self, condition: &Condition, span: &SpanFields<'a>, event: &'a [u8]) -> Option<bool> {
        let meets = |inner: &Condition| self.meets(inner, span, event);
        Some(match condition {
            Condition::Literal(truth) => *truth,
            Condition::Call { holds, fails } => meets(holds)? || meets(fails).filter(|fails| !fails)?,
            Condition::OnFailure(result, inner) => meets(inner).unwrap_or(*result),
            Condition::OfSpan(keyed) => self.attributes.pass(keyed),
            Condition::OfResource(number) => self.resource.has(*number),
            Condition::OfEvent(keyed) => {
                let (pairs, mut attributes) = (Fields(event).all(number::EVENT_ATTRIBUTE), Attributes::default());
                pairs.for_each(|pair| attributes.add(&self.policies.conditions, pair));
                attributes.pass(keyed)
            }
            Condition::Field(field, test) => test.passes(self.value(*field, span, event)),
            Condition::SomeEvent(inner) => {
                has(true, span.events().map(|event| self.meets(inner, span, event)))?
            }
            Condition::TraceState(key, values) => span.trace_state.split(|&byte| byte == b',').any(|member| {
                let rest = member.trim_ascii().strip_prefix(key.as_bytes());
                matches!(rest, Some([b'=', found @ ..]) if values.iter().any(|it| it.as_bytes() == found))
            }),
            Condition::Not(inner) => !meets(inner)?,
            Condition::All(parts) => !has(false, parts.iter().map(meets))?,
            Condition::Any(parts) => has(true, parts.iter().map(meets))?,
        })
    }

    #[inline(always)]
    fn value(&self, field: Field, span: &SpanFields<'a>, event: &'a [u8]) -> Attribute<'a> {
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
                Attribute::Text(Fields(event).all(number::EVENT_NAME).last().unwrap_or_default())
            }
        }
    }
}

/// Whether one of the `results` is the `wanted` one, or `None` if a failure comes before it.
fn has(wanted: bool, mut results: impl Iterator<Item = Option<bool>>) -> Option<bool> {
    results.find(|&it| it != Some(!wanted)).map_or(Some(false), |found| found.map(|_| true))
}
