//! Cuts one page into traces, on a thread of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use etg_core::{Export, WindowId};
use etg_otlp::Encoder;
use etg_policy::Threshold;
use etg_span::TraceId;
use etg_span::otlp::write_item;
use etg_store::{Checkpoint, Element, PageContexts, StoreError, StoredPage};
use tokio::sync::mpsc::{self, Receiver, Sender};

use super::Source;
use crate::trace::{Content, Context, ExportedTrace, whole_bytes};
use crate::trace_state;

/// Traces are passed on once they take this much memory.
const CHUNK_BYTES: usize = 1 << 20;
/// Beyond this, the contexts that were read are forgotten. A page can name any number of large ones.
const CONTEXTS_BYTES_MAX: usize = 4 << 20;

/// What a page has next.
pub enum Cut {
    /// Spans of one trace. Their `start` counts the spans before them in this page only.
    Piece(ExportedTrace),
    /// The end of a trace whose spans were all in earlier pages, or are not for this exporter.
    EndOfTrace,
    /// The end of the page, which had so many spans of all shares.
    EndOfPage(u64),
}

type Chunk = Result<Vec<Cut>, StoreError>;

/// Why a page is not cut to its end.
#[derive(Debug, thiserror::Error)]
enum Stop {
    #[error("the reader has gone")]
    Unwanted,
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Starts to cut `page` into pieces of at most `piece_bytes`. A larger span is a piece by itself.
/// `sampled_from` is as in a [`Position`](crate::position::Position).
pub fn start(
    source: &Source,
    page: StoredPage,
    sampled_from: WindowId,
    piece_bytes: usize,
) -> Receiver<Chunk> {
    let (chunks, receiver) = mpsc::channel(page.content_bytes() as usize / CHUNK_BYTES + 1);
    let source = source.clone();
    tokio::task::spawn_blocking(move || {
        let mut cutter = Cutter {
            encoder: Encoder::new(source.manifest.input, page.plan().rules_as_planned()).into(),
            source: &source,
            page: &page,
            sampled_from,
            piece_bytes,
            chunks,
            state: State::default(),
        };
        if let Err(Stop::Store(error)) = cutter.cut() {
            _ = cutter.chunks.blocking_send(Err(error));
        }
    });
    receiver
}

struct Cutter<'a> {
    source: &'a Source,
    page: &'a StoredPage,
    sampled_from: WindowId,
    piece_bytes: usize,
    encoder: Arc<Encoder>,
    chunks: Sender<Chunk>,
    state: State,
}

/// What becomes of the trace that is being read.
#[derive(Clone, Copy)]
struct Trace {
    id: TraceId,
    /// Set if it is in the share, and is exported.
    threshold: Option<Threshold>,
    /// As [`ExportedTrace::is_continuation`].
    is_continuation: bool,
}

#[derive(Default)]
struct State {
    /// How many spans the page has had so far.
    spans: u64,
    trace: Option<Trace>,
    /// The last span that has got a threshold.
    rewritten: Vec<u8>,
    content: Content,
    chunk: Vec<Cut>,
    chunk_bytes: usize,
    /// The contexts by their numbers, singly and as spans have combined them.
    fields: BTreeMap<u32, Arc<[u8]>>,
    contexts: BTreeMap<[u32; 3], Arc<Context>>,
    fields_bytes: usize,
}

impl Cutter<'_> {
    fn cut(&mut self) -> Result<(), Stop> {
        self.page.walk(|element, _, contexts| self.take(element, contexts))?;
        if let Some(trace) = self.state.trace.filter(|it| it.threshold.is_some()) {
            self.end_piece(trace, false)?;
        }
        self.state.chunk.push(Cut::EndOfPage(self.state.spans));
        self.pass_on()
    }

    fn take(&mut self, element: Element, contexts: &PageContexts) -> Result<(), Stop> {
        let (numbers, span) = match element {
            Element::Item(item) => (None, item),
            Element::Span(numbers, span) => (Some(numbers), span),
            Element::End => {
                match self.state.trace.take() {
                    Some(trace) if trace.threshold.is_some() => self.end_piece(trace, true)?,
                    _ => self.state.chunk.push(Cut::EndOfTrace),
                }
                return Ok(());
            }
        };
        let trace = match self.state.trace {
            Some(trace) => trace,
            None => self.identify(span, numbers.is_none())?,
        };
        self.state.trace = Some(trace);
        match trace.threshold {
            None => {}
            Some(_) if trace.is_continuation && self.page.is_repeated(self.state.spans) => {
                self.state.content.leave_out();
            }
            Some(_) => {
                let context = numbers.map(|it| self.state.context(it, contexts)).transpose()?;
                self.push(trace, span, context)?;
            }
        }
        self.state.spans += 1;
        Ok(())
    }

    fn push(
        &mut self,
        trace: Trace,
        span: &[u8],
        context: Option<Arc<Context>>,
    ) -> Result<(), Stop> {
        let bytes = self.state.content.whole_bytes();
        if bytes > 0 && bytes + whole_bytes(span, context.as_deref()) > self.piece_bytes {
            self.end_piece(trace, false)?;
        }
        let (State { rewritten, content, chunk_bytes, .. }, mut span) = (&mut self.state, span);
        if let Some(threshold @ Threshold(1..)) = trace.threshold {
            let write = if context.is_some() {
                trace_state::write_span
            } else {
                trace_state::write_whole_item
            };
            rewritten.clear();
            write(self.source.manifest.input, span, threshold, rewritten);
            span = rewritten;
        }
        content.push(span, context);
        *chunk_bytes += span.len();
        Ok(())
    }

    /// The trace that begins with `span`.
    fn identify(&self, span: &[u8], is_item: bool) -> Result<Trace, StoreError> {
        let (manifest, mut item) = (&self.source.manifest, Vec::new());
        if !is_item {
            write_item(manifest.input, [&[]; 3], span, |it| item.extend_from_slice(it));
        }
        let key = manifest.input.sort_key(if is_item { span } else { &item });
        let (id, _) = key.ok_or_else(|| self.page.damaged())?;
        let notes = self.page.notes(id);
        let (export, exported_in) = notes.map(|it| (it.export, it.exported_in)).unwrap_or_default();
        let threshold = match export {
            Export::Sent(threshold) if self.source.has_trace(self.page.plan(), id) => {
                Some(Threshold(threshold))
            }
            _ => None,
        };
        Ok(Trace { id, threshold, is_continuation: exported_in >= Some(self.sampled_from) })
    }

    fn end_piece(
        &mut self,
        Trace { id, is_continuation, .. }: Trace,
        is_last: bool,
    ) -> Result<(), Stop> {
        let (page, state) = (self.page, &mut self.state);
        let spans = state.spans - state.content.stored();
        state.chunk.push(Cut::Piece(ExportedTrace {
            id: id.to_string(),
            section: page.section,
            is_continuation,
            doubts: page.doubts(id),
            start: Checkpoint { window: page.plan().window, shard: page.shard(), spans },
            is_last,
            encoder: self.encoder.clone(),
            content: state.content.take(),
        }));
        if state.chunk_bytes < CHUNK_BYTES { Ok(()) } else { self.pass_on() }
    }

    fn pass_on(&mut self) -> Result<(), Stop> {
        self.state.chunk_bytes = 0;
        self.chunks.blocking_send(Ok(std::mem::take(&mut self.state.chunk))).or(Err(Stop::Unwanted))
    }
}

impl State {
    fn context(
        &mut self,
        numbers: [u32; 3],
        page: &PageContexts,
    ) -> Result<Arc<Context>, StoreError> {
        if let Some(context) = self.contexts.get(&numbers) {
            return Ok(context.clone());
        } else if self.fields_bytes > CONTEXTS_BYTES_MAX {
            (self.fields, self.contexts, self.fields_bytes) = Default::default();
        }
        for number in numbers {
            if let std::collections::btree_map::Entry::Vacant(place) = self.fields.entry(number) {
                let bytes = place.insert(page.fields(number)?.into()).len();
                self.fields_bytes += bytes;
                self.chunk_bytes += bytes;
            }
        }
        let context = Arc::new(numbers.map(|number| self.fields[&number].clone()));
        self.contexts.insert(numbers, context.clone());
        Ok(context)
    }
}
