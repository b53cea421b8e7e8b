//! The spans of traces that are on their way out.
//!
//! Many traces share one buffer, and spans share their resources and scopes until they are encoded. So no trace, span or usual
//! resource takes an allocation, which would be freed by another thread, under the lock of a heap.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use etg_otlp::StoredSpan;

/// A larger context is not copied into each buffer, and counts only once in the size of a request.
pub const LARGE_CONTEXT_BYTES: usize = 4 << 10;

/// The places in a buffer of the fields of the request, the resource and the scope around an OTLP span.
pub type Context = [u32; 3];

#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    spans: Vec<Span>,
    fields: Vec<Fields>,
}

/// Those of a request, a resource or a scope.
enum Fields {
    /// Where they are in [`Buffer::bytes`].
    Small(Range<usize>),
    Large(Arc<[u8]>),
}

impl Buffer {
    #[inline]
    fn fields(&self, place: u32) -> &[u8] {
        match &self.fields[place as usize] {
            Fields::Small(range) => &self.bytes[range.clone()],
            Fields::Large(bytes) => bytes,
        }
    }
}

struct Span {
    /// Where it is in [`Buffer::bytes`].
    range: Range<usize>,
    /// Without one, it is a whole item.
    context: Option<Context>,
    /// How many of its content's [stored](Content::stored) spans precede it.
    place: u64,
}

/// Consecutive spans of a trace, without those that were sent before.
#[derive(Default)]
pub struct Content {
    /// It is set when its [`ContentWriter`] is finished.
    buffer: Arc<OnceLock<Buffer>>,
    spans: Range<usize>,
    /// How many spans the output has here, with those that are left out.
    stored: u64,
    whole_bytes: usize,
    has_large_context: bool,
}

/// Fills one buffer with the contents of several traces. They can be read once it is finished.
#[derive(Default)]
pub struct ContentWriter {
    buffer: Buffer,
    /// The one that is being written.
    pub content: Content,
}

impl ContentWriter {
    /// Makes room for spans of so many bytes in all.
    pub fn reserve(&mut self, bytes: usize) {
        self.buffer.bytes.reserve_exact(bytes.saturating_sub(self.buffer.bytes.len()));
    }

    /// Copies these `fields`, and returns their place for a [`Context`].
    pub fn add_fields(&mut self, fields: &[u8]) -> u32 {
        let start = self.buffer.bytes.len();
        self.buffer.bytes.extend_from_slice(fields);
        self.add(Fields::Small(start..start + fields.len()))
    }

    /// As [`Self::add_fields`], without a copy.
    pub fn add_large_fields(&mut self, fields: Arc<[u8]>) -> u32 {
        self.add(Fields::Large(fields))
    }

    fn add(&mut self, fields: Fields) -> u32 {
        self.buffer.fields.push(fields);
        self.buffer.fields.len() as u32 - 1
    }

    /// About the size of a span as an item of its own.
    pub fn whole_bytes(&self, span: &[u8], context: Option<Context>) -> usize {
        let fields = context.iter().flatten().map(|&it| self.buffer.fields(it).len());
        span.len() + fields.sum::<usize>()
    }

    pub fn push(&mut self, span: &[u8], context: Option<Context>) {
        let whole_bytes = self.whole_bytes(span, context);
        self.content.whole_bytes += whole_bytes;
        self.content.has_large_context |= whole_bytes - span.len() > LARGE_CONTEXT_BYTES;
        let Self { buffer: Buffer { bytes, spans, .. }, content } = self;
        spans.push(Span {
            range: bytes.len()..bytes.len() + span.len(),
            context,
            place: content.stored,
        });
        bytes.extend_from_slice(span);
        content.spans.end += 1;
        content.stored += 1;
    }

    /// Passes over a span that is not to be sent.
    pub fn leave_out(&mut self) {
        self.content.stored += 1;
    }

    /// Ends a content, and begins the next.
    pub fn take(&mut self) -> Content {
        let (buffer, end) = (self.content.buffer.clone(), self.content.spans.end);
        std::mem::replace(
            &mut self.content,
            Content {
                buffer,
                spans: end..end,
                stored: 0,
                whole_bytes: 0,
                has_large_context: false,
            },
        )
    }

    pub fn finish(mut self) {
        self.buffer.bytes.shrink_to_fit();
        self.content.buffer.get_or_init(|| self.buffer);
    }
}

impl Content {
    /// A copy of `parts`, which follow each other, but for their first so many stored spans.
    pub fn join(parts: &[&Self], skipped: u64) -> Self {
        let (mut writer, mut before) = (ContentWriter::default(), 0);
        writer.reserve(parts.iter().flat_map(|it| it.list()).map(|it| it.range.len()).sum());
        for part in parts {
            let (buffer, mut places) = (part.buffer(), BTreeMap::new());
            for span in part.list().iter().filter(|it| before + it.place >= skipped) {
                let mut carry_over = |place: u32| {
                    *places.entry(place).or_insert_with(|| match &buffer.fields[place as usize] {
                        Fields::Small(_) => writer.add_fields(buffer.fields(place)),
                        Fields::Large(bytes) => writer.add_large_fields(bytes.clone()),
                    })
                };
                let context = span.context.map(|it| it.map(&mut carry_over));
                writer.content.stored = before + span.place - skipped;
                writer.push(&buffer.bytes[span.range.clone()], context);
            }
            before += part.stored;
        }
        let joined = Self { stored: before - skipped, ..writer.take() };
        writer.finish();
        joined
    }

    /// Keeps only so many of its stored spans.
    pub fn truncate(&mut self, stored: u64) {
        self.spans.end = self.spans.start + self.list().partition_point(|it| it.place < stored);
        self.stored = stored;
    }

    pub fn len(&self) -> usize {
        self.spans.len()
    }

    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    pub fn stored(&self) -> u64 {
        self.stored
    }

    /// How many stored spans precede the span with this `number`, which may be its end.
    pub fn stored_before(&self, number: usize) -> u64 {
        self.list().get(number).map_or(self.stored, |it| it.place)
    }

    /// About the size of its spans if each had its own copy of its resource and scope.
    pub fn whole_bytes(&self) -> usize {
        self.whole_bytes
    }

    /// False only if no span has a context of over [`LARGE_CONTEXT_BYTES`].
    pub fn has_large_context(&self) -> bool {
        self.has_large_context
    }

    pub fn get(&self, spans: Range<usize>) -> impl Iterator<Item = StoredSpan<'_>> {
        let buffer = self.buffer();
        self.list()[spans].iter().map(|Span { range, context, .. }| StoredSpan {
            context: context
                .map(|[a, b, c]| [buffer.fields(a), buffer.fields(b), buffer.fields(c)]),
            bytes: &buffer.bytes[range.clone()],
        })
    }

    fn buffer(&self) -> &Buffer {
        self.buffer.get().expect("its writer is finished")
    }

    fn list(&self) -> &[Span] {
        &self.buffer().spans[self.spans.clone()]
    }
}
