//! OTLP's trace messages as a table, for converting between protobuf and JSON.
//!
//! Generated types cannot do that here: they refuse a whole request for one bad byte, and their JSON
//! lacks forms that producers use, such as enums by name.

use etg_span::otlp::Level;

use self::Kind::{Bool, Bytes, Double, Enum, Flags, Id, Int64, List, One, Text, Time, Uint32};

/// How deep the conversions descend into messages. Protobuf decoders stop at 100, and so do many
/// parsers of JSON, where a message in a list takes two levels.
pub const DEPTH_MAX: usize = 64;

pub struct Message {
    /// Number, key in JSON, and kind.
    pub fields: &'static [(u32, &'static str, Kind)],
    /// Whether the fields form a `oneof`, in which only the last field present counts.
    pub is_oneof: bool,
}

#[derive(Clone, Copy)]
pub enum Kind {
    Text,
    /// Bytes, in hex. An ID that is present has so many.
    Id(usize),
    /// Bytes, in base64.
    Bytes,
    Bool,
    Uint32,
    Int64,
    Double,
    /// A `fixed64`.
    Time,
    /// A `fixed32`.
    Flags,
    /// With the names of its values, from 0.
    Enum(&'static [&'static str]),
    One(&'static Message),
    List(&'static Kind),
}

pub fn of_level(level: Level) -> &'static Message {
    [&REQUEST, &RESOURCE_SPANS, &SCOPE_SPANS][level as usize]
}

const fn message(fields: &'static [(u32, &'static str, Kind)]) -> Message {
    Message { fields, is_oneof: false }
}

pub static REQUEST: Message = message(&[(1, "resourceSpans", List(&One(&RESOURCE_SPANS)))]);

static RESOURCE_SPANS: Message = message(&[
    (1, "resource", One(&RESOURCE)),
    (2, "scopeSpans", List(&One(&SCOPE_SPANS))),
    (3, "schemaUrl", Text),
]);

static RESOURCE: Message = message(&[
    (1, "attributes", List(&One(&KEY_VALUE))),
    (2, "droppedAttributesCount", Uint32),
    (3, "entityRefs", List(&One(&ENTITY_REF))),
]);

static ENTITY_REF: Message = message(&[
    (1, "schemaUrl", Text),
    (2, "type", Text),
    (3, "idKeys", List(&Text)),
    (4, "descriptionKeys", List(&Text)),
]);

static SCOPE_SPANS: Message =
    message(&[(1, "scope", One(&SCOPE)), (2, "spans", List(&One(&SPAN))), (3, "schemaUrl", Text)]);

static SCOPE: Message = message(&[
    (1, "name", Text),
    (2, "version", Text),
    (3, "attributes", List(&One(&KEY_VALUE))),
    (4, "droppedAttributesCount", Uint32),
]);

pub static SPAN: Message = message(&[
    (1, "traceId", Id(16)),
    (2, "spanId", Id(8)),
    (3, "traceState", Text),
    (4, "parentSpanId", Id(8)),
    (16, "flags", Flags),
    (5, "name", Text),
    (6, "kind", Enum(SPAN_KINDS)),
    (7, "startTimeUnixNano", Time),
    (8, "endTimeUnixNano", Time),
    (9, "attributes", List(&One(&KEY_VALUE))),
    (10, "droppedAttributesCount", Uint32),
    (11, "events", List(&One(&EVENT))),
    (12, "droppedEventsCount", Uint32),
    (13, "links", List(&One(&LINK))),
    (14, "droppedLinksCount", Uint32),
    (15, "status", One(&STATUS)),
    (17, "type", Text),
]);

const SPAN_KINDS: &[&str] = &[
    "SPAN_KIND_UNSPECIFIED",
    "SPAN_KIND_INTERNAL",
    "SPAN_KIND_SERVER",
    "SPAN_KIND_CLIENT",
    "SPAN_KIND_PRODUCER",
    "SPAN_KIND_CONSUMER",
];

static EVENT: Message = message(&[
    (1, "timeUnixNano", Time),
    (2, "name", Text),
    (3, "attributes", List(&One(&KEY_VALUE))),
    (4, "droppedAttributesCount", Uint32),
]);

static LINK: Message = message(&[
    (1, "traceId", Id(16)),
    (2, "spanId", Id(8)),
    (3, "traceState", Text),
    (4, "attributes", List(&One(&KEY_VALUE))),
    (5, "droppedAttributesCount", Uint32),
    (6, "flags", Flags),
]);

static STATUS: Message = message(&[
    (2, "message", Text),
    (3, "code", Enum(&["STATUS_CODE_UNSET", "STATUS_CODE_OK", "STATUS_CODE_ERROR"])),
]);

pub static KEY_VALUE: Message = message(&[(1, "key", Text), (2, "value", One(&ANY_VALUE))]);

pub static ANY_VALUE: Message = Message {
    fields: &[
        (1, "stringValue", Text),
        (2, "boolValue", Bool),
        (3, "intValue", Int64),
        (4, "doubleValue", Double),
        (5, "arrayValue", One(&ARRAY_VALUE)),
        (6, "kvlistValue", One(&KEY_VALUE_LIST)),
        (7, "bytesValue", Bytes),
    ],
    is_oneof: true,
};

static ARRAY_VALUE: Message = message(&[(1, "values", List(&One(&ANY_VALUE)))]);

static KEY_VALUE_LIST: Message = message(&[(1, "values", List(&One(&KEY_VALUE)))]);
