//! Cuts one page into traces, on a thread of its own.

use std::sync::Arc;

use etg_core::{Export, SentEarly, TraceNotes};
use etg_otlp::Encoder;
use etg_policy::Threshold;
use etg_span::TraceId;
use etg_store::{Checkpoint, Element, PageContexts, Repeat, Section, StoreError, StoredPage};
use tokio::sync::mpsc::{self, Receiver, Sender};

use super::Source;
use crate::content::{ContentWriter, Context, LARGE_CONTEXT_BYTES};
use crate::routing::{Course, Courses};
use crate::trace::{ExportedTrace, trace_id};
use crate::trace_state;

/// Traces are passed on once they take this much memory.
const CHUNK_BYTES: usize = 1 << 20;
/// Beyond this, the large contexts that were read are forgotten. A page can name any number of them.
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
pub fn start(
    source: &Source,
    page: StoredPage,
    (courses, early): (Courses, SentEarly),
    piece_bytes: usize,
) -> Receiver<Chunk> {
    let (chunks, receiver) = mpsc::channel(page.content_bytes() as usize / CHUNK_BYTES + 1);
    let source = source.clone();
    tokio::task::spawn_blocking(move || {
        let mut cutter = Cutter {
            encoder: Encoder::new(source.manifest.input, page.plan().rules_as_planned()).into(),
            source: &source,
            page: &page,
            courses,
            early,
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
    courses: Courses,
    early: SentEarly,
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
    course: Course,
    /// The export has sent all its earlier pieces.
    has_had_pieces: bool,
}

#[derive(Default)]
struct State {
    /// How many spans the page has had so far.
    spans: u64,
    trace: Option<Trace>,
    /// Those of that trace, and those of every trace without notes.
    notes: Option<Arc<TraceNotes>>,
    no_notes: Arc<TraceNotes>,
    /// The last span that has got a threshold.
    rewritten: Vec<u8>,
    writer: ContentWriter,
    chunk: Vec<Cut>,
    chunk_bytes: usize,
    chunks_passed: u32,
    /// The contexts that were read, by their numbers in the page.
    fields: Vec<Option<Fields>>,
    fields_bytes: usize,
}

/// The fields of a request, a resource or a scope.
struct Fields {
    /// Their bytes, if those are many.
    large: Option<Arc<[u8]>>,
    /// The last chunk that has them, and their place in that.
    chunk: u32,
    place: u32,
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
            None => self.identify(element)?,
        };
        self.state.trace = Some(trace);
        match trace.threshold {
            None => {}
            // A trace that is left out still becomes a piece, so that the checkpoint moves past it.
            Some(_) if trace.course == Course::LeftOut || self.was_sent(trace) => {
                self.state.writer.leave_out();
            }
            Some(_) => self.push(trace, span, numbers, contexts)?,
        }
        self.state.spans += 1;
        Ok(())
    }

    /// Whether the export has sent the next span before.
    fn was_sent(&self, Trace { course, has_had_pieces, .. }: Trace) -> bool {
        let is_repeated = |kind| self.page.is_repeated(self.state.spans, kind);
        course == Course::Continued && is_repeated(Repeat::OfSampledTrace)
            || match self.source.only_pieces_until {
                None => has_had_pieces && is_repeated(Repeat::OfEarlyPiece),
                Some(_) => !is_repeated(Repeat::OfEarlyPiece),
            }
    }

    fn push(
        &mut self,
        trace: Trace,
        span: &[u8],
        numbers: Option<[u32; 3]>,
        contexts: &PageContexts,
    ) -> Result<(), Stop> {
        let resolve = |state: &mut State| numbers.map(|it| state.context(it, contexts)).transpose();
        let mut context = resolve(&mut self.state)?;
        let bytes = self.state.writer.content.whole_bytes();
        if bytes > 0 && bytes + self.state.writer.whole_bytes(span, context) > self.piece_bytes {
            self.end_piece(trace, false)?;
            // That may have begun a new buffer.
            context = resolve(&mut self.state)?;
        }
        let (State { rewritten, writer, chunk_bytes, .. }, mut span) = (&mut self.state, span);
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
        // A chunk ends with the trace that fills it.
        writer.reserve((CHUNK_BYTES + CHUNK_BYTES / 8).min(self.page.content_bytes() as usize));
        writer.push(span, context);
        *chunk_bytes += span.len();
        Ok(())
    }

    /// The trace that begins with this `span`.
    fn identify(&mut self, span: Element) -> Result<Trace, StoreError> {
        let id = trace_id(self.source.manifest.input, span).ok_or_else(|| self.page.damaged())?;
        self.state.notes = self.page.notes(id);
        let notes = self.state.notes.as_ref().unwrap_or(&self.state.no_notes);
        let threshold = match notes.export {
            Export::Sent(threshold) if self.source.has_trace(self.page.plan(), id) => {
                Some(Threshold(threshold))
            }
            _ => None,
        };
        let (section, window) = (self.page.section.for_exporters(notes), self.page.plan().window);
        let may_have_lost_a_piece = |last_lost| {
            section == Section::Traces && notes.first_piece_in.is_some_and(|it| it <= last_lost)
        };
        let course = match section {
            _ if !self.source.only_pieces_until.is_none_or(may_have_lost_a_piece) => {
                Course::LeftOut
            }
            Section::Arriving if !self.early.sends(notes, window) => Course::LeftOut,
            _ => self.courses.of(id, section, notes),
        };
        let went_elsewhere = notes.has_changed_tenant && self.source.router.selection.names_tenants;
        let has_had_pieces = self.early.has_had_pieces(notes, window) && !went_elsewhere;
        Ok(Trace { id, threshold, course, has_had_pieces })
    }

    fn end_piece(
        &mut self,
        Trace { id, course, threshold, .. }: Trace,
        is_last: bool,
    ) -> Result<(), Stop> {
        let (page, state) = (self.page, &mut self.state);
        let spans = state.spans - state.writer.content.stored();
        state.chunk.push(Cut::Piece(ExportedTrace {
            id,
            section: page.section,
            is_continuation: course == Course::Continued,
            doubts: page.doubts(id),
            notes: state.notes.as_ref().unwrap_or(&state.no_notes).clone(),
            start: Checkpoint { window: page.plan().window, shard: page.shard(), spans },
            is_last,
            encoder: trace_state::encoder_for(
                self.source.manifest.input,
                &self.encoder,
                threshold.unwrap_or_default(),
            ),
            content: state.writer.take(),
        }));
        if state.chunk_bytes < CHUNK_BYTES { Ok(()) } else { self.pass_on() }
    }

    fn pass_on(&mut self) -> Result<(), Stop> {
        std::mem::take(&mut self.state.writer).finish();
        self.state.chunks_passed += 1;
        self.state.chunk_bytes = 0;
        self.chunks.blocking_send(Ok(std::mem::take(&mut self.state.chunk))).or(Err(Stop::Unwanted))
    }
}

impl State {
    fn context(&mut self, numbers: [u32; 3], page: &PageContexts) -> Result<Context, StoreError> {
        let is_unread =
            |&number: &u32| self.fields.get(number as usize).is_none_or(Option::is_none);
        if self.fields_bytes > CONTEXTS_BYTES_MAX && numbers.iter().any(is_unread) {
            (self.fields, self.fields_bytes) = Default::default();
        }
        let [request, resource, scope] = numbers;
        Ok([self.place(request, page)?, self.place(resource, page)?, self.place(scope, page)?])
    }

    /// Where the writer has the fields that have this `number` in the `page`.
    fn place(&mut self, number: u32, page: &PageContexts) -> Result<u32, StoreError> {
        let (place, large) = match self.fields.get(number as usize).and_then(Option::as_ref) {
            Some(known) if known.chunk == self.chunks_passed => return Ok(known.place),
            Some(Fields { large: Some(bytes), .. }) => {
                (self.writer.add_large_fields(bytes.clone()), Some(bytes.clone()))
            }
            _ => {
                let bytes = page.fields(number)?;
                self.chunk_bytes += bytes.len();
                if bytes.len() > LARGE_CONTEXT_BYTES {
                    self.fields_bytes += bytes.len();
                    let bytes = Arc::<[u8]>::from(bytes);
                    (self.writer.add_large_fields(bytes.clone()), Some(bytes))
                } else {
                    (self.writer.add_fields(&bytes), None)
                }
            }
        };
        self.fields.resize_with(self.fields.len().max(number as usize + 1), || None);
        self.fields[number as usize] = Some(Fields { large, chunk: self.chunks_passed, place });
        Ok(place)
    }
}
