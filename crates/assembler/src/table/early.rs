//! Marks the spans that an [early piece](etg_table::Pieces) has had, as a further piece or the trace itself is written.

use etg_core::Tenant;
use etg_index::EntryHash;
use etg_span::Format;
use etg_store::{PartWriter, Repeat};
use etg_table::{Pieces, Row, State};

use super::reader::{SpanReader, Stored};
use super::rows::Kept;
use super::spans::Spans;
use super::survey::start_time;
use crate::sorter::SpillError;
use crate::yield_now_and_then;

/// For the trace that is being written. The default marks nothing.
#[derive(Default)]
pub struct EarlyMarker {
    earlier: Option<Box<Pieces>>,
    /// While a piece is written, its spans that no earlier one has had.
    new: Option<Vec<EntryHash>>,
    /// A span that is not marked, although a piece has had it.
    resent: Option<EntryHash>,
    /// As [`TraceNotes::has_only_new_spans`](etg_core::TraceNotes::has_only_new_spans).
    has_only_new_spans: bool,
}

fn pieces_of(row: &mut Row) -> &mut Option<Box<Pieces>> {
    let State::Pending(pending) = &mut row.state else { panic!("a released trace has no pieces") };
    &mut pending.pieces
}

impl EarlyMarker {
    /// Takes the pieces out of the pending `row`, for its release.
    pub fn for_release(row: &mut Row) -> Self {
        Self { earlier: pieces_of(row).take(), ..Self::default() }
    }

    /// Takes them out until a further piece is [finished](Self::finish_piece).
    pub fn for_piece(row: &mut Row) -> Self {
        let has_only_new_spans = row.pulled.is_giant();
        Self { new: Some(Vec::new()), has_only_new_spans, ..Self::for_release(row) }
    }

    /// Whether the piece is written without the span that has this `hash`.
    #[inline]
    pub fn leaves_out(&self, hash: EntryHash) -> bool {
        self.has_only_new_spans && self.earlier.as_ref().is_some_and(|it| it.have_had(hash))
    }

    /// For the release of a trace that is possibly incomplete. Only a span can take that mark to the backend, so the last one is
    /// sent again if none is left to send. Neither is one that `was_sampled`.
    pub async fn leave_a_span(
        &mut self,
        format: Format,
        (spans, kept): (&Spans, &Kept),
        was_sampled: impl Fn(EntryHash) -> bool,
    ) -> Result<(), SpillError> {
        let Some(earlier) = &self.earlier else { return Ok(()) };
        let (mut reader, mut last, mut steps) = (SpanReader::new(spans, kept), None, 0);
        while let Some(Stored { span, .. }) = reader.next()? {
            let start = start_time(format, kept.row.id, span.bytes);
            if let Some(start) = start.filter(|_| !was_sampled(span.hash)) {
                if !earlier.have_had(span.hash) {
                    return Ok(());
                }
                last = last.max(Some((start, span.hash)));
            }
            yield_now_and_then(&mut steps).await;
        }
        self.resent = last.map(|it| it.1);
        Ok(())
    }

    /// Call this before the span with this `hash` is added to `part`.
    #[inline]
    pub fn note(&mut self, hash: EntryHash, part: &mut PartWriter) {
        if self.earlier.as_ref().is_some_and(|it| it.have_had(hash)) {
            if self.resent != Some(hash) {
                part.mark_repeated(Repeat::OfEarlyPiece);
            }
        } else if let Some(new) = &mut self.new {
            new.push(hash);
        }
    }

    /// Adds the piece of so many `spans` to `row`, and returns it for its record.
    pub fn finish_piece(
        self,
        plan: &etg_core::Plan,
        row: &mut Row,
        (spans, tenant): (u32, Tenant),
    ) -> Pieces {
        let piece = Pieces::new(plan, spans, tenant, &self.new.expect("it is for a piece"));
        *pieces_of(row) = self.earlier;
        piece.clone().join(pieces_of(row));
        piece
    }
}
