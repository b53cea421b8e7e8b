//! Converts the traces of a store into an output format, span by span.

use std::io::{self, Write};
use std::mem;

use etg_core::Doubts;
use etg_otlp::{Encoder, JsonWriter};
use etg_store::{Manifest, TracePiece};
use etg_trace::Criteria;

use super::filter::TraceFilter;
use super::warnings::warn_of_doubts;
use crate::abridging::LineContexts;

/// Text is passed on at this size, even in the middle of a trace.
const HELD_BYTES_MAX: usize = 256 << 10;

/// How much of a span's resource and scope is printed. The rest may be [abridged](crate::abridging).
pub enum Shown {
    All,
    /// The names of its service and its host.
    Names,
    BeginningsOfNames,
}

/// A way to print traces. It keeps nothing from one trace to the next but its `Draft`.
pub trait Style: Send + 'static {
    const SHOWS: Shown;
    /// So many bytes of spans are converted at once.
    const BATCH_BYTES: usize = 256 << 10;
    type Draft: Draft;
    /// Says which piece the following spans belong to.
    fn follow(&mut self, _piece: &TracePiece) {}
    /// Takes the next span of a trace.
    fn span(&mut self, encoder: &Encoder, item: &[u8], out: &mut Self::Draft);
    /// Takes the end of the trace.
    fn end_trace(&mut self, out: &mut Self::Draft);
}

/// What a style makes.
pub type Text<S> = <<S as Style>::Draft as Draft>::Text;

/// What it has made so far.
pub trait Draft: Default {
    type Text: Send + 'static;
    fn is_full(&self) -> bool;
    fn finish(self) -> io::Result<Self::Text>;
}

impl Draft for Vec<u8> {
    type Text = Self;

    fn is_full(&self) -> bool {
        self.len() >= HELD_BYTES_MAX
    }

    fn finish(self) -> io::Result<Self> {
        Ok(self)
    }
}

/// Where the texts go.
pub trait Sink<T>: Send + 'static {
    fn print(&mut self, text: T) -> io::Result<()>;
    fn flush(&mut self) -> io::Result<()>;
    /// Writes all that is left.
    fn finish(self) -> io::Result<()>;
}

impl<W: Write + Send + 'static> Sink<Vec<u8>> for W {
    fn print(&mut self, text: Vec<u8>) -> io::Result<()> {
        self.write_all(&text)
    }

    fn flush(&mut self) -> io::Result<()> {
        Write::flush(self)
    }

    fn finish(mut self) -> io::Result<()> {
        Write::flush(&mut self)
    }
}

/// One thread's means to choose traces, and to convert them into a [`Style`].
pub struct Converter<S> {
    filter: TraceFilter,
    encoder: Encoder,
    line_contexts: LineContexts,
    /// Those that were reported of the current trace.
    doubts: Doubts,
    style: S,
}

impl<S: Style> Converter<S> {
    pub fn new(criteria: Criteria, manifest: &Manifest, style: S) -> Self {
        let (line_contexts, doubts) = Default::default();
        let encoder = Encoder::new(manifest.input, manifest.rules());
        Self { filter: TraceFilter::new(criteria, manifest), encoder, line_contexts, doubts, style }
    }

    /// Passes the text of `pieces` to `give`, and returns its end.
    pub fn convert(
        &mut self,
        pieces: Vec<TracePiece>,
        give: impl Fn(Text<S>),
    ) -> io::Result<Text<S>> {
        let (mut draft, mut restored) = (S::Draft::default(), Vec::new());
        for piece in pieces {
            for piece in self.filter.take(piece) {
                if self.doubts.and(piece.doubts) != self.doubts {
                    self.doubts = self.doubts.and(piece.doubts);
                    warn_of_doubts(piece.id, self.doubts);
                }
                self.encoder.follow(&piece.plan);
                self.style.follow(&piece);
                for (mut item, originals) in piece.items_with_originals() {
                    restored.clear();
                    let write = |bytes: &[u8]| restored.extend_from_slice(bytes);
                    match S::SHOWS {
                        _ if originals.is_empty() => {}
                        Shown::All => originals.restore(piece.format, item, write),
                        Shown::Names => {
                            self.line_contexts.restore(piece.format, item, &originals, write)
                        }
                        Shown::BeginningsOfNames => {}
                    }
                    item = piece.format.items(&restored).next().unwrap_or(item);
                    self.style.span(&self.encoder, item, &mut draft);
                    if draft.is_full() {
                        give(mem::take(&mut draft).finish()?);
                    }
                }
                if piece.is_last {
                    self.style.end_trace(&mut draft);
                    self.doubts = Doubts::default();
                }
            }
        }
        draft.finish()
    }
}

/// Each span as it is stored, and an empty item after each trace.
pub struct Items(pub etg_span::Format);

impl Style for Items {
    const SHOWS: Shown = Shown::All;
    type Draft = Vec<u8>;

    fn span(&mut self, _: &Encoder, item: &[u8], out: &mut Vec<u8>) {
        self.0.frame(item, |bytes| out.extend_from_slice(bytes));
    }

    fn end_trace(&mut self, out: &mut Vec<u8>) {
        self.0.frame(&[], |bytes| out.extend_from_slice(bytes));
    }
}

/// A line for each span, and an empty one after each trace.
pub struct Lines;

impl Style for Lines {
    const SHOWS: Shown = Shown::Names;
    type Draft = Vec<u8>;

    fn span(&mut self, encoder: &Encoder, item: &[u8], out: &mut Vec<u8>) {
        out.extend_from_slice(&encoder.line(item));
        out.push(b'\n');
    }

    fn end_trace(&mut self, out: &mut Vec<u8>) {
        out.push(b'\n');
    }
}

impl Style for JsonWriter {
    const SHOWS: Shown = Shown::All;
    type Draft = Vec<u8>;

    fn span(&mut self, encoder: &Encoder, item: &[u8], out: &mut Vec<u8>) {
        self.push(encoder, item, out);
    }

    fn end_trace(&mut self, out: &mut Vec<u8>) {
        self.finish(out);
        out.push(b'\n');
    }
}
