//! What a walk of an OTLP record reports, in either encoding.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use crate::TraceId;

pub(super) const STATUS_CODE_ERROR: i32 = 2;
pub(super) const SPAN_KIND_SERVER: u64 = 2;
pub(super) const SPAN_KIND_CLIENT: u64 = 3;
pub(super) const SPAN_KIND_PRODUCER: u64 = 4;
pub(super) const SPAN_KIND_CONSUMER: u64 = 5;

/// The messages around a span, from the outside in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Level {
    /// `ExportTraceServiceRequest`.
    Request,
    /// `ResourceSpans`.
    Resource,
    /// `ScopeSpans`.
    Scope,
}

impl Level {
    /// From the outside in.
    pub const ALL: [Self; 3] = [Self::Request, Self::Resource, Self::Scope];

    /// The number of the repeated field that holds the next level, or the spans.
    pub const fn children_number(self) -> u32 {
        match self {
            Self::Request => 1,
            Self::Resource | Self::Scope => 2,
        }
    }

    /// Whether the field with this number holds the next level, or the spans.
    ///
    /// Before OTLP 0.19, a resource could hold its spans in `instrumentation_library_spans`. That
    /// message has the same fields as `ScopeSpans`, and is read as one.
    #[inline(always)]
    pub fn holds_children(self, number: u32) -> bool {
        const INSTRUMENTATION_LIBRARY_SPANS: u32 = 1000;
        number == self.children_number()
            || (self, number) == (Self::Resource, INSTRUMENTATION_LIBRARY_SPANS)
    }

    /// The JSON text that opens the field for the children: its key and the opening bracket.
    pub const fn children_opening(self) -> &'static [u8] {
        match self {
            Self::Request => br#""resourceSpans":["#,
            Self::Resource => br#""scopeSpans":["#,
            Self::Scope => br#""spans":["#,
        }
    }

    pub(super) fn inner(self) -> Option<Self> {
        Self::ALL.get(self as usize + 1).copied()
    }
}

/// The only fields of a span that are decoded during ingestion.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Facts {
    /// Always 32 digits.
    pub trace_id: TraceId,
    /// Zero if the span has none.
    pub start_nanos: u64,
    /// Zero if the span has none.
    pub end_nanos: u64,
    /// Whether the span is an error: by its status, or by an attribute if the walk was given rules.
    pub is_error: bool,
    /// Whether it has links, which [`for_each_link`](super::for_each_link) reads.
    pub has_links: bool,
    /// Whether it is in protobuf, and its own, its parent's or a link's ID is neither empty nor of the right length.
    pub has_bad_id: bool,
    /// Set if it can be the span that another process's span awaits.
    pub operation: Option<Operation>,
}

/// What a span does that calls, serves, sends or consumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Operation {
    /// Its kind, as OTLP numbers it.
    pub kind: u8,
    /// A hash of its name.
    pub name: u32,
}

impl Operation {
    /// That of a span of this `kind`, unless it is internal, or has begun its trace and so answers nothing.
    #[inline(always)]
    pub(super) fn of(kind: u64, name: &[u8], has_parent: bool, has_links: bool) -> Option<Self> {
        let can_answer = match kind {
            SPAN_KIND_SERVER => has_parent,
            SPAN_KIND_CLIENT | SPAN_KIND_PRODUCER => true,
            SPAN_KIND_CONSUMER => has_parent || has_links,
            _ => false,
        };
        can_answer.then(|| Self { kind: kind as u8, name: xxh3_64(name) as u32 })
    }
}

/// A span that is never output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BadSpan {
    /// The trace that lacks it, if the span's trace ID can be read.
    pub trace_id: Option<TraceId>,
}

/// Receives what a walk finds, in the record's order. Ranges are offsets from the record's start.
pub trait Visitor {
    /// If false, a walk may save the time of decoding spans, and report each as bad.
    const NEEDS_FACTS: bool = true;

    /// A span's own bytes.
    fn span(&mut self, bytes: Range<usize>, facts: Result<Facts, BadSpan>);
    /// A run of consecutive fields in the open message of `level`, other than its children.
    fn fields(&mut self, level: Level, bytes: Range<usize>);
    /// The end of a message.
    fn close(&mut self, level: Level);
}
