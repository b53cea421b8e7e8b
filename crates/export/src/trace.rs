//! A trace on its way out. Its spans share their resources and scopes until they are encoded.

use std::ops::Range;
use std::sync::Arc;

use etg_core::Doubts;
use etg_otlp::{Encoder, StoredSpan};
use etg_span::Format;
use etg_store::{Checkpoint, Section};

/// The resource attribute that lists the reasons for which a trace is possibly incomplete.
const DOUBTS_ATTRIBUTE: &str = "etg.possibly_incomplete";

/// The fields of the request, the resource and the scope around an OTLP span.
pub type Context = [Arc<[u8]>; 3];

/// A trace, a late record, or a piece of a large one.
pub struct ExportedTrace {
    pub id: String,
    pub section: Section,
    /// Whether it is an error trace whose other spans were sent as a sampled trace.
    pub is_continuation: bool,
    pub doubts: Doubts,
    /// Where the output has its first span.
    pub start: Checkpoint,
    /// Whether the trace ends with this piece.
    pub is_last: bool,
    pub encoder: Arc<Encoder>,
    pub content: Content,
}

/// Consecutive spans of a trace, without those that were sent before.
#[derive(Default)]
pub struct Content {
    bytes: Vec<u8>,
    spans: Vec<Span>,
    /// How many spans the output has here, with those that are left out.
    stored: u64,
    whole_bytes: usize,
}

struct Span {
    /// Where it is in [`Content::bytes`].
    range: Range<usize>,
    /// Without one, it is a whole item.
    context: Option<Arc<Context>>,
    /// How many of the [stored](Content::stored) spans precede it.
    place: u64,
}

/// About the size of a span as an item of its own.
pub fn whole_bytes(span: &[u8], context: Option<&Context>) -> usize {
    span.len() + context.into_iter().flatten().map(|fields| fields.len()).sum::<usize>()
}

impl Content {
    pub fn push(&mut self, span: &[u8], context: Option<Arc<Context>>) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(span);
        self.whole_bytes += whole_bytes(span, context.as_deref());
        self.spans.push(Span { range: start..self.bytes.len(), context, place: self.stored });
        self.stored += 1;
    }

    /// Passes over a span that is not to be sent.
    pub fn leave_out(&mut self) {
        self.stored += 1;
    }

    /// Adds `next`, but for the first so many of its stored spans.
    pub fn append(&mut self, next: Self, skipped: u64) {
        let before = self.stored;
        for Span { range, context, place } in
            next.spans.into_iter().filter(|it| it.place >= skipped)
        {
            self.stored = before + place - skipped;
            self.push(&next.bytes[range], context);
        }
        self.stored = before + next.stored - skipped;
    }

    /// Moves the spans into buffers of just their size, and keeps its own for the next.
    pub fn take(&mut self) -> Self {
        let (bytes, spans) = (self.bytes.split_off(0), self.spans.split_off(0));
        Self {
            bytes,
            spans,
            stored: std::mem::take(&mut self.stored),
            whole_bytes: std::mem::take(&mut self.whole_bytes),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    pub fn stored(&self) -> u64 {
        self.stored
    }

    /// About the size of its spans if each had its own copy of its resource and scope.
    pub fn whole_bytes(&self) -> usize {
        self.whole_bytes
    }

    fn get(&self, spans: Range<usize>) -> impl Iterator<Item = StoredSpan<'_>> {
        self.spans[spans].iter().map(|Span { range, context, .. }| StoredSpan {
            context: context.as_ref().map(|it| it.each_ref().map(|fields| &**fields)),
            bytes: &self.bytes[range.clone()],
        })
    }
}

impl ExportedTrace {
    pub fn spans(&self) -> Range<usize> {
        0..self.content.spans.len()
    }

    /// The place in the output after so many of its `spans`.
    pub fn after(&self, spans: usize) -> Checkpoint {
        let stored = self.content.spans.get(spans).map_or(self.content.stored, |next| next.place);
        Checkpoint { spans: self.start.spans + stored, ..self.start }
    }

    pub fn end(&self) -> Checkpoint {
        self.after(self.spans().end)
    }

    /// Drops the spans from `end` on.
    pub fn truncate(&mut self, end: Checkpoint) {
        let stored = self.end().min(end).spans - self.start.spans;
        self.content.spans.retain(|it| it.place < stored);
        self.content.stored = stored;
    }

    /// Encodes a range of the spans as one OTLP request, or as lines if the store holds lines.
    pub fn encode(&self, spans: Range<usize>, format: Format) -> Vec<u8> {
        let (spans, mut out) = (self.content.get(spans), Vec::new());
        match format {
            Format::OtlpProto => self.encoder.write_protobuf(spans, None, &mut out),
            Format::OtlpJson => self.encoder.write_json(spans, &mut out),
            Format::Lines => out = Vec::from_iter(spans.flat_map(|it| [it.bytes, b"\n"])).concat(),
        }
        out
    }

    /// Appends a range of the spans to a request for an OTLP endpoint. That has no headers for single traces,
    /// so a possibly incomplete trace is marked by a resource attribute.
    pub fn encode_with_doubts(&self, spans: Range<usize>, request: &mut Vec<u8>) {
        let reasons = (!self.doubts.is_empty()).then(|| self.doubts.names());
        let attribute = reasons.as_deref().map(|reasons| (DOUBTS_ATTRIBUTE, reasons));
        self.encoder.write_protobuf(self.content.get(spans), attribute, request);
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
