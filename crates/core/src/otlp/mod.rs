//! OTLP records, walked in place.
//!
//! A record is a tree: a request holds resources, which hold scopes, which hold spans. A walk finds
//! where each span lies and its few [`Facts`], and where the other fields of each [`Level`] lie. It
//! decodes nothing else, so whatever those bytes mean, they can be copied into an [`Item`].
//!
//! [`protobuf`] and [`json`] are the two syntaxes, and know nothing of spans.

pub mod json;
pub mod protobuf;
mod walk_json;
mod walk_protobuf;

use std::ops::Range;

use crate::{Format, Malformed, Rules, TraceId};

/// The longest record that is read, without its framing.
pub const RECORD_BYTES_MAX: usize = 16 << 20;
const STATUS_CODE_ERROR: i32 = 2;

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

    /// That field's key in JSON, up to its first element.
    pub const fn children_opening(self) -> &'static [u8] {
        match self {
            Self::Request => br#""resourceSpans":["#,
            Self::Resource => br#""scopeSpans":["#,
            Self::Scope => br#""spans":["#,
        }
    }

    fn inner(self) -> Option<Self> {
        Self::ALL.get(self as usize + 1).copied()
    }
}

/// All that is decoded of a span.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Facts {
    /// Always 32 digits.
    pub trace_id: TraceId,
    /// Zero if the span has none.
    pub start_nanos: u64,
    /// By its status, or by an attribute if the walk was given rules.
    pub is_error: bool,
}

/// Is told what a walk finds, in the record's order. Ranges count from the record's start.
pub(crate) trait Visitor {
    /// A span's own bytes.
    fn span(&mut self, bytes: Range<usize>, facts: Result<Facts, Malformed>);
    /// Fields of the open message of `level` that follow each other, and are not its children.
    fn fields(&mut self, level: Level, bytes: Range<usize>);
    /// The end of a message.
    fn close(&mut self, level: Level);
}

/// Walks one record. After `None` it is undecodable, and all that was visited is void.
pub(crate) fn walk(
    format: Format,
    record: &[u8],
    rules: Option<&Rules>,
    visitor: &mut impl Visitor,
) -> Option<()> {
    match format {
        Format::OtlpProto => walk_protobuf::walk(record, rules, visitor),
        Format::OtlpJson => walk_json::walk(record, rules, visitor),
        Format::Lines => None,
    }
}

/// An item, taken apart.
#[derive(Clone, Copy, Debug)]
pub struct Item<'a> {
    /// For each [`Level`], its fields but for its children. In JSON, with commas only between them.
    pub context: [&'a [u8]; 3],
    /// The `Span` message.
    pub span: &'a [u8],
    /// What is known of it.
    pub facts: Facts,
}

impl<'a> Item<'a> {
    /// Takes apart an OTLP item that a collector made.
    pub fn parse(format: Format, item: &'a [u8], rules: Option<&Rules>) -> Option<Self> {
        let mut parts = ItemParts::default();
        walk(format, item, rules, &mut parts)?;
        let (span, facts) = parts.span.filter(|_| parts.spans == 1)?;
        Some(Self { context: parts.context.map(|bytes| &item[bytes]), span: &item[span], facts })
    }
}

#[derive(Default)]
struct ItemParts {
    context: [Range<usize>; 3],
    span: Option<(Range<usize>, Facts)>,
    spans: usize,
}

impl Visitor for ItemParts {
    fn span(&mut self, bytes: Range<usize>, facts: Result<Facts, Malformed>) {
        self.span = facts.ok().map(|facts| (bytes, facts));
        self.spans += 1;
    }

    fn fields(&mut self, level: Level, bytes: Range<usize>) {
        self.context[level as usize] = bytes;
    }

    fn close(&mut self, _: Level) {}
}
