//! Cuts one page into traces, on a thread of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use etg_otlp::Encoder;
use etg_span::TraceId;
use etg_span::otlp::write_item;
use etg_store::{Checkpoint, Element, PageContexts, Section, StoreError, StoredPage};
use tokio::sync::mpsc::{self, Receiver, Sender};

use super::Source;
use crate::trace::{Content, Context, ExportedTrace, whole_bytes};

/// Traces are passed on once they take this much memory.
const CHUNK_BYTES: usize = 1 << 20;
/// Beyond this, the contexts that were read are forgotten. A page can name any number of large ones.
const CONTEXTS_BYTES_MAX: usize = 4 << 20;

/// What a page has next.
pub enum Cut {
    /// Spans of one trace. Their `start` counts the spans before them in this page only.
    Piece(ExportedTrace),
    /// The end of a trace whose spans were all in earlier pages, or are in another share.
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
pub fn start(source: &Source, page: StoredPage, piece_bytes: usize) -> Receiver<Chunk> {
    let (chunks, receiver) = mpsc::channel(page.content_bytes() as usize / CHUNK_BYTES + 1);
    let source = source.clone();
    tokio::task::spawn_blocking(move || {
        let mut cutter = Cutter {
            encoder: Encoder::new(source.manifest.input, page.plan().rules_as_planned()).into(),
            source: &source,
            page: &page,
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
    piece_bytes: usize,
    encoder: Arc<Encoder>,
    chunks: Sender<Chunk>,
    state: State,
}

#[derive(Default)]
struct State {
    /// How many spans the page has had so far.
    spans: u64,
    /// The trace that is being read, and whether it is in the share.
    trace: Option<(TraceId, bool)>,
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
        if let Some((id, true)) = self.state.trace {
            self.end_piece(id, false)?;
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
                    Some((id, true)) => self.end_piece(id, true)?,
                    _ => self.state.chunk.push(Cut::EndOfTrace),
                }
                return Ok(());
            }
        };
        let (id, is_wanted) = match self.state.trace {
            Some(trace) => trace,
            None => self.identify(span, numbers.is_none())?,
        };
        self.state.trace = Some((id, is_wanted));
        if is_wanted {
            let context = numbers.map(|it| self.state.context(it, contexts)).transpose()?;
            let bytes = self.state.content.whole_bytes();
            if bytes > 0 && bytes + whole_bytes(span, context.as_deref()) > self.piece_bytes {
                self.end_piece(id, false)?;
            }
            self.state.content.push(span, context);
            self.state.chunk_bytes += span.len();
        }
        self.state.spans += 1;
        Ok(())
    }

    /// The ID of the trace that begins with `span`, and whether it is in the share.
    fn identify(&self, span: &[u8], is_item: bool) -> Result<(TraceId, bool), StoreError> {
        let (Source { manifest, share, .. }, mut item) = (self.source, Vec::new());
        if !is_item {
            write_item(manifest.input, [&[]; 3], span, |it| item.extend_from_slice(it));
        }
        let key = manifest.input.sort_key(if is_item { span } else { &item });
        let (id, _) = key.ok_or_else(|| self.page.damaged())?;
        Ok((id, share.has_trace(self.page.plan(), id, manifest.secret())))
    }

    fn end_piece(&mut self, id: TraceId, is_last: bool) -> Result<(), Stop> {
        let (page, state) = (self.page, &mut self.state);
        let spans = state.spans - state.content.len() as u64;
        state.chunk.push(Cut::Piece(ExportedTrace {
            id: id.to_string(),
            is_late: page.section == Section::Late,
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
