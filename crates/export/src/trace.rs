//! A trace on its way out.

use std::ops::Range;
use std::sync::Arc;

use etg_core::{Doubts, TraceNotes};
use etg_otlp::{Encoder, StoredSpan};
use etg_span::otlp::Facts;
use etg_span::{Format, TraceId};
use etg_store::{Checkpoint, Element, Section};

use crate::content::Content;

/// The resource attribute that lists the reasons for which a trace is possibly incomplete.
const DOUBTS_ATTRIBUTE: &str = "etg.possibly_incomplete";

/// A trace, a late record, or a piece of a large one.
pub struct ExportedTrace {
    pub id: TraceId,
    pub section: Section,
    /// Whether it is an error trace whose other spans were sent as a sampled trace.
    pub is_continuation: bool,
    pub doubts: Doubts,
    pub notes: Arc<TraceNotes>,
    /// Where the output has its first span.
    pub start: Checkpoint,
    /// Whether the trace ends with this piece.
    pub is_last: bool,
    pub encoder: Arc<Encoder>,
    pub content: Content,
}

impl ExportedTrace {
    pub fn spans(&self) -> Range<usize> {
        0..self.content.len()
    }

    /// The place in the output after so many of its `spans`.
    pub fn after(&self, spans: usize) -> Checkpoint {
        Checkpoint { spans: self.start.spans + self.content.stored_before(spans), ..self.start }
    }

    pub fn end(&self) -> Checkpoint {
        self.after(self.spans().end)
    }

    /// Drops the spans from `end` on.
    pub fn truncate(&mut self, end: Checkpoint) {
        self.content.truncate(self.end().min(end).spans - self.start.spans);
    }

    /// A copy of its spans `within` a range of the output, unless it has none there. The copy keeps no other trace in memory.
    pub fn copy(&self, within: Range<Checkpoint>) -> Option<Self> {
        let (start, end) = (self.start.max(within.start), self.end().min(within.end));
        if start >= end {
            return None;
        }
        let content = Content::join(&[&self.content], start.spans - self.start.spans);
        let (notes, encoder) = (self.notes.clone(), self.encoder.clone());
        let mut copy = Self { start, content, notes, encoder, ..*self };
        copy.truncate(end);
        (!copy.content.is_empty()).then_some(copy)
    }

    /// Appends a range of the spans to `out` as one OTLP request, or as lines if the store holds lines.
    pub fn encode(&self, spans: Range<usize>, format: Format, out: &mut Vec<u8>) {
        let spans = self.content.get(spans);
        match format {
            Format::OtlpProto => self.encoder.write_protobuf(spans, None, out),
            Format::OtlpJson => self.encoder.write_json(spans, out),
            Format::Lines => spans.flat_map(|it| [it.bytes, b"\n"]).for_each(|it| out.extend(it)),
        }
    }

    /// Appends `spans`, as of this trace, to a request for an OTLP endpoint. That has no headers for single traces,
    /// so a possibly incomplete trace is marked by a resource attribute.
    pub fn encode_with_doubts<'a>(
        &self,
        spans: impl Iterator<Item = StoredSpan<'a>>,
        request: &mut Vec<u8>,
    ) {
        let reasons = (!self.doubts.is_empty()).then(|| self.doubts.names());
        let attribute = reasons.as_deref().map(|reasons| (DOUBTS_ATTRIBUTE, reasons));
        self.encoder.write_protobuf(spans, attribute, request);
    }
}

/// The trace of the span that is this `element` of a page.
pub fn trace_id(format: Format, element: Element) -> Option<TraceId> {
    match element {
        Element::Item(item) => format.sort_key(item).map(|it| it.0),
        Element::Span(_, span) => Facts::of(format, span, None).map(|it| it.trace_id),
        Element::End => None,
    }
}

/// The two halves of `range`, if it has more than one element.
pub fn halve(range: &Range<usize>) -> Option<[Range<usize>; 2]> {
    let middle = usize::midpoint(range.start, range.end);
    (range.len() > 1).then_some([range.start..middle, middle..range.end])
}

/// The one of so many `partitions` that Kafka's Java client chooses for a trace's `id`.
pub fn kafka_partition(id: &str, partitions: u32) -> u32 {
    (murmur2::murmur2(id.as_bytes(), murmur2::KAFKA_SEED) & 0x7fff_ffff) % partitions
}
