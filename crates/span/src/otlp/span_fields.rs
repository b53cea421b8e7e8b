//! More of a span in protobuf than ingestion decodes, for sampling policies and span metrics.

use super::protobuf::{Fields, Value};
use super::visitor::{Level, STATUS_CODE_ERROR};
use super::walk_protobuf::{
    SPAN_ATTRIBUTE, SPAN_END_TIME, SPAN_ID, SPAN_KIND, SPAN_NAME, SPAN_PARENT, SPAN_START_TIME,
    SPAN_STATUS, SPAN_TRACE_ID, SPAN_TRACE_STATE, STATUS_CODE, matches,
};
use crate::Rules;

const RESOURCE: u32 = 1;
const RESOURCE_ATTRIBUTE: u32 = 1;
const SPAN_EVENT: u32 = 11;
const SPAN_FLAGS: u32 = 16;
const STATUS_MESSAGE: u32 = 2;

/// The scalar fields of a `Span`.
#[derive(Clone, Copy, Debug, Default)]
#[allow(missing_docs, reason = "the fields are those of OTLP")]
pub struct SpanFields<'a> {
    pub trace_id: [u8; 16],
    pub id: &'a [u8],
    pub trace_state: &'a [u8],
    pub parent: &'a [u8],
    pub name: &'a [u8],
    pub kind: i32,
    pub start_nanos: u64,
    pub end_nanos: u64,
    pub status_code: i32,
    pub status_message: &'a [u8],
    pub flags: u32,
    /// The message from its first event on.
    from_events: &'a [u8],
}

impl<'a> SpanFields<'a> {
    /// Reads a `Span`, and shows each of its encoded attributes to `attribute`. Returns `None` for just those spans
    /// that an index takes for undecodable.
    #[inline(always)]
    pub fn read(bytes: &'a [u8], mut attribute: impl FnMut(&'a [u8])) -> Option<Self> {
        let (mut span, mut fields) = (Self::default(), Fields(bytes));
        // A fast path for fields in the order of their numbers.
        let mut trace_id = fields.bytes_if(SPAN_TRACE_ID).unwrap_or_default();
        span.id = fields.bytes_if(SPAN_ID).unwrap_or_default();
        span.trace_state = fields.bytes_if(SPAN_TRACE_STATE).unwrap_or_default();
        span.parent = fields.bytes_if(SPAN_PARENT).unwrap_or_default();
        span.name = fields.bytes_if(SPAN_NAME).unwrap_or_default();
        span.kind = fields.varint_if(SPAN_KIND).unwrap_or(0) as i32;
        span.start_nanos = fields.fixed64_if(SPAN_START_TIME).unwrap_or(0);
        span.end_nanos = fields.fixed64_if(SPAN_END_TIME).unwrap_or(0);
        while let Some(pair) = fields.bytes_if(SPAN_ATTRIBUTE) {
            attribute(pair);
        }
        while let rest @ [_, ..] = fields.0 {
            match fields.read()? {
                (SPAN_ATTRIBUTE, Value::Bytes(pair)) => attribute(pair),
                (SPAN_TRACE_ID, Value::Bytes(id)) => trace_id = id,
                (SPAN_ID, Value::Bytes(id)) => span.id = id,
                (SPAN_TRACE_STATE, Value::Bytes(state)) => span.trace_state = state,
                (SPAN_PARENT, Value::Bytes(id)) => span.parent = id,
                (SPAN_NAME, Value::Bytes(name)) => span.name = name,
                (SPAN_KIND, Value::Varint(kind)) => span.kind = kind as i32,
                (SPAN_START_TIME, Value::Fixed64(nanos)) => span.start_nanos = nanos,
                (SPAN_END_TIME, Value::Fixed64(nanos)) => span.end_nanos = nanos,
                (SPAN_EVENT, _) if span.from_events.is_empty() => span.from_events = rest,
                (SPAN_FLAGS, Value::Fixed32(flags)) => span.flags = flags,
                (SPAN_STATUS, Value::Bytes(status)) => span.read_status(Fields(status))?,
                _ => {}
            }
        }
        span.trace_id = trace_id.try_into().ok().filter(|id| *id != [0; 16])?;
        Some(span)
    }

    /// As [`Self::read`], and also returns whether the span is an error under these `rules`.
    #[inline(always)]
    pub fn read_and_test(
        bytes: &'a [u8],
        rules: &Rules,
        mut attribute: impl FnMut(&'a [u8]),
    ) -> Option<(Self, bool)> {
        let mut has_match = false;
        let span = Self::read(
            bytes,
            #[inline(always)]
            |pair| {
                has_match |= rules.filter().may_be(pair) && matches(pair, rules);
                attribute(pair);
            },
        )?;
        let has_status = span.status_code == STATUS_CODE_ERROR && Rules::count_status(Some(rules));
        Some((span, has_match || has_status))
    }

    #[inline(always)]
    fn read_status(&mut self, mut fields: Fields<'a>) -> Option<()> {
        while !fields.0.is_empty() {
            match fields.read()? {
                (STATUS_CODE, Value::Varint(code)) => self.status_code = code as i32,
                (STATUS_MESSAGE, Value::Bytes(text)) => self.status_message = text,
                _ => {}
            }
        }
        Some(())
    }

    /// Its encoded events.
    pub fn events(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        Fields(self.from_events).all(SPAN_EVENT)
    }
}

impl Level {
    /// The messages of the next level, or the spans, in a `message` of this level.
    #[inline]
    pub fn children(self, message: &[u8]) -> impl Iterator<Item = &[u8]> {
        Fields(message).intact().filter_map(move |field| match field {
            (number, Value::Bytes(child)) if self.holds_children(number) => Some(child),
            _ => None,
        })
    }
}

/// The encoded attributes of the resource in a `ResourceSpans`, which may lack its scopes.
pub fn resource_attributes(resource_spans: &[u8]) -> impl Iterator<Item = &[u8]> {
    Fields(resource_spans).all(RESOURCE).flat_map(|it| Fields(it).all(RESOURCE_ATTRIBUTE))
}
