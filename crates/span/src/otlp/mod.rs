//! Zero-copy traversal of OTLP records.
//!
//! A record is a tree: a request holds resources, which hold scopes, which hold spans. A walk
//! reports the byte range of each span with the few [`Facts`] that are decoded from it, and the
//! byte ranges of the other fields at each [`Level`]. Nothing else is decoded, so those bytes can
//! be copied into an [`Item`] whatever they mean, including fields from future versions of OTLP.
//!
//! [`protobuf`] and [`json`] read the two syntaxes, and know nothing about spans.

mod exports;
pub mod json;
mod links;
mod nesting;
pub mod protobuf;
mod service;
mod shared_line;
mod span_fields;
mod visitor;
mod walk_json;
mod walk_protobuf;

use std::ops::Range;

pub use self::exports::{Envelope, as_request};
pub use self::links::{for_each_link, is_consumer, takes_messages};
pub use self::nesting::Nesting;
pub use self::service::service_hash;
pub use self::shared_line::SharedLine;
pub use self::span_fields::{SpanFields, resource_attributes};
pub use self::visitor::{BadSpan, Visitor};
pub use self::visitor::{Facts, Level, Operation};
pub use self::walk_protobuf::{any_value, key_and_value};
pub use crate::format::{EXPANDED_BYTES_MAX, OTLP_RECORD_BYTES_MAX as RECORD_BYTES_MAX};

/// In a file, a record of over [`RECORD_BYTES_MAX`] is read in pieces, up to this size with its framing.
pub const LONG_RECORD_BYTES_MAX: usize = 1 << 30;
use crate::{Format, Rules};

/// Walks one record. If this returns `None`, the record is malformed, and the visitor must discard
/// everything that it was given for it.
pub fn walk(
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

/// An item, split into its span and the context around it.
#[derive(Clone, Copy, Debug)]
pub struct Item<'a> {
    /// For each [`Level`], its encoded fields except for its children. In JSON there are commas
    /// between the fields, but not before or after them.
    pub context: [&'a [u8]; 3],
    /// The `Span` message.
    pub span: &'a [u8],
    /// The decoded fields of the span.
    pub facts: Facts,
}

impl<'a> Item<'a> {
    /// Parses an OTLP item that a collector produced.
    pub fn parse(format: Format, item: &'a [u8], rules: Option<&Rules>) -> Option<Self> {
        let ItemParts { context, span, .. } = ItemParts::of(format, item, rules)?;
        let (span, facts) = span?;
        let (context, span) = (context.map(|bytes| &item[bytes]), &item[span]);
        Some(Self { context, span, facts: facts.ok()? })
    }
}

impl Facts {
    /// Decodes `span`, which is a `Span` message.
    pub fn of(format: Format, span: &[u8], rules: Option<&Rules>) -> Option<Self> {
        match format {
            Format::OtlpProto => walk_protobuf::span(span, rules).ok(),
            Format::OtlpJson => walk_json::span(&mut json::Reader::new(span), rules)?.ok(),
            Format::Lines => None,
        }
    }
}

/// Passes the item of `span` to `write`, in pieces and without framing. `context` is as in [`Item`]. A
/// line has none, and is its own item.
#[inline]
pub fn write_item(format: Format, context: [&[u8]; 3], span: &[u8], mut write: impl FnMut(&[u8])) {
    match format {
        Format::Lines => write(span),
        Format::OtlpProto => {
            let scope = context[2].len() + protobuf::field_bytes(span.len());
            let resource = context[1].len() + protobuf::field_bytes(scope);
            let children = [resource, scope, span.len()];
            for ((level, fields), child) in Level::ALL.into_iter().zip(context).zip(children) {
                write(fields);
                protobuf::write_header(level.children_number(), child, &mut write);
            }
            write(span);
        }
        Format::OtlpJson => {
            for (level, members) in Level::ALL.into_iter().zip(context) {
                let comma = if members.is_empty() { &b""[..] } else { b"," };
                [b"{", members, comma, level.children_opening()].into_iter().for_each(&mut write);
            }
            write(span);
            write(b"]}]}]}");
        }
    }
}

#[derive(Default)]
struct ItemParts {
    context: [Range<usize>; 3],
    span: Option<(Range<usize>, Result<Facts, BadSpan>)>,
    spans: usize,
}

impl ItemParts {
    fn of(format: Format, item: &[u8], rules: Option<&Rules>) -> Option<Self> {
        let mut parts = Self::default();
        walk(format, item, rules, &mut parts)?;
        (parts.spans == 1).then_some(parts)
    }
}

impl Visitor for ItemParts {
    fn span(&mut self, bytes: Range<usize>, facts: Result<Facts, BadSpan>) {
        self.span = Some((bytes, facts));
        self.spans += 1;
    }

    fn fields(&mut self, level: Level, bytes: Range<usize>) {
        self.context[level as usize] = bytes;
    }

    fn close(&mut self, _: Level) {}
}
