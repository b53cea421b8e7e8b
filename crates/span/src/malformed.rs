//! What a stream may hold besides spans.

use serde::{Deserialize, Serialize};

use crate::format::{EXPANDED_BYTES_MAX, LINE_BYTES_MAX, OTLP_RECORD_BYTES_MAX};

/// Why a line, a record or one span of a record is skipped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Malformed {
    /// Longer than [`LINE_BYTES_MAX`].
    #[error("it is longer than {LINE_BYTES_MAX} bytes")]
    TooLong,
    /// Fewer than nine fields.
    #[error("it has fewer than nine fields")]
    TooFewFields,
    /// A bad first field.
    #[error(
        "its traceId is not 1 to 32 lower-case hex digits, or has a byte-order mark or a space beside it"
    )]
    TraceId,
    /// A bad second field.
    #[error("its startTime is not a number that fits 64 bits")]
    StartTime,
    /// A record longer than [`OTLP_RECORD_BYTES_MAX`].
    #[error("it is longer than {OTLP_RECORD_BYTES_MAX} bytes")]
    RecordTooLong,
    /// A record that the end of its stream cuts off.
    #[error("the stream ends in the middle of it")]
    RecordCutOff,
    /// A record of so many tiny spans, links or fields that its index would be larger than itself.
    #[error("it has too many spans or links; send at most 100,000 a record")]
    RecordTooDense,
    /// A record whose spans cannot be told apart.
    #[error(
        "it is not an OTLP trace request in the encoding that --input names; JSON must have each request on one line"
    )]
    Record,
    /// A span of a record, with fields that cannot be told apart. Its trace ID can be read, so that
    /// trace is marked.
    #[error("one of its spans cannot be decoded; the others are kept")]
    Span,
    /// A span of a record, without a valid ID that can be read.
    #[error(
        "one of its spans has a trace ID that is unreadable, zero or not 16 bytes; the others are \
         kept"
    )]
    SpanTraceId,
    /// A request whose spans would take over [`EXPANDED_BYTES_MAX`] as items.
    #[error(
        "its spans would take over {} MiB, as each is stored with a copy of its resource and scope; \
         write fewer spans in a record, or shorten the largest attributes of the resource",
        EXPANDED_BYTES_MAX >> 20
    )]
    RecordExpandsTooMuch,
    /// A record in which the fields of a resource or a scope lie in very many runs between its children.
    #[error(
        "the fields of a resource or a scope are scattered between its spans, as no encoder writes them"
    )]
    RecordIsScattered,
    /// A span that is kept without the ends of its longest values.
    #[error(
        "one of its spans has over {} MiB, so it is kept with its longest values cut, and its trace is marked; limit the \
         length of attributes in the SDK",
        OTLP_RECORD_BYTES_MAX >> 20
    )]
    SpanTooLong,
}

/// A line, a record or a span of one that belongs to no trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MalformedLine {
    /// The number of the line or record within its block, from 0.
    pub line: u32,
    /// What is wrong with it.
    pub defect: Malformed,
}
