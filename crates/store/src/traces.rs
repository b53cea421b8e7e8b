//! Reading the output trace by trace, from any [`Checkpoint`].

use std::collections::BTreeMap;
use std::str::FromStr;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use etg_core::{Doubts, TraceNotes, WindowId};
use etg_span::{Format, Shard, TraceId};
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::names::part_name;
use crate::{
    Abridger, History, Next, Originals, Output, Page, Sections, Store, StoreError, StoredPlan,
};

const PIECE_BYTES_DEFAULT: usize = 4 << 20;

/// A position between two spans of the output. It stays valid permanently, even if a part is
/// rebuilt.
///
/// Checkpoints are ordered as the output is, and are written `WINDOW-SHARD-SPANS`.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    derive_more::Display,
    SerializeDisplay,
    DeserializeFromStr,
)]
#[display("{window}-{shard}-{spans}")]
pub struct Checkpoint {
    /// The window of the part that contains the position.
    pub window: WindowId,
    /// That part's shard.
    pub shard: u32,
    /// The number of spans in that part that precede the position.
    pub spans: u64,
}

impl FromStr for Checkpoint {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (window, rest) = text.split_once('-')?;
            let (shard, spans) = rest.split_once('-')?;
            let window = WindowId(window.parse().ok()?);
            Some(Self { window, shard: shard.parse().ok()?, spans: spans.parse().ok()? })
        };
        parse().ok_or("a checkpoint is WINDOW-SHARD-SPANS, such as 12-0-340")
    }
}

/// A whole trace, or one of the consecutive pieces of a trace that is too large to return at once.
#[derive(Clone, Debug)]
pub struct TracePiece {
    /// The ID of the trace.
    pub id: TraceId,
    /// Whether this is a late record: spans that came after the trace with this ID was output.
    pub is_late: bool,
    /// Whether its trace has no error, and was kept by a sampling policy.
    pub is_sampled: bool,
    /// How its spans are encoded.
    pub format: Format,
    /// The plan of its window: the evidence that it is whole.
    pub plan: Arc<StoredPlan>,
    /// Whether this is a snapshot of a trace that is held: see [`crate::Section::Arriving`].
    pub is_arriving: bool,
    /// Why the trace is possibly incomplete, if it is.
    pub doubts: Doubts,
    /// What else its part says about it, if anything.
    pub notes: Option<Arc<TraceNotes>>,
    /// The start of this piece. A reader that starts at this checkpoint returns the piece again.
    pub start: Checkpoint,
    /// Where to resume after this piece has been processed.
    pub end: Checkpoint,
    /// How many of the trace's spans are in earlier pieces.
    pub spans_before: u64,
    /// Whether the trace ends with this piece.
    pub is_last: bool,
    /// The spans of this piece, as framed items. At least one. They may share their memory with a whole [`Page`].
    pub framed: Bytes,
    /// About the size of `framed` with nothing [abridged](Traces::with_abridger).
    pub whole_bytes: usize,
    /// For the spans that are abridged, by their numbers in the piece.
    originals: BTreeMap<usize, Originals>,
}

impl TracePiece {
    /// Whether its trace was output [with an open end](TraceNotes::is_open_ended). Only the spans can tell that for a part of
    /// version 10.
    pub fn is_open_ended(&self) -> Option<bool> {
        let is_noted = self.notes.as_ref().is_some_and(|it| it.is_open_ended);
        (self.plan.version >= etg_core::Version::V11).then_some(is_noted)
    }

    /// The spans of this piece in order, each as an item.
    pub fn items(&self) -> impl Iterator<Item = &[u8]> + Clone {
        self.format.items(&self.framed)
    }

    /// Each item, with what is [abridged](Traces::with_abridger) in it.
    pub fn items_with_originals(&self) -> impl Iterator<Item = (&[u8], Originals)> {
        let originals = |number| self.originals.get(&number).cloned().unwrap_or_default();
        self.items().enumerate().map(move |(number, item)| (item, originals(number)))
    }

    /// Appends the framed items to `out`, with nothing abridged.
    pub fn restore(&self, out: &mut Vec<u8>) {
        for (item, originals) in self.items_with_originals() {
            originals.restore(self.format, item, |bytes| out.extend_from_slice(bytes));
        }
    }

    /// Whether this piece is all of the trace.
    pub fn is_whole(&self) -> bool {
        self.spans_before == 0 && self.is_last
    }
}

/// What comes next in the output.
#[derive(Debug)]
pub enum NextTrace {
    /// A trace, or a piece of one.
    Trace(TracePiece),
    /// The next part is not written yet. This never occurs between the pieces of one trace.
    Pending,
    /// The output has ended: the streams have ended, or the single part requested has been read.
    End,
}

/// A reader of traces. It holds one page and one piece in memory, however large a trace is.
#[derive(Debug)]
pub struct Traces {
    output: Output,
    format: Format,
    piece_bytes: usize,
    /// Spans before this checkpoint are skipped.
    from: Checkpoint,
    /// The position of the next unread span in `page`.
    at: Checkpoint,
    page: Bytes,
    page_offset: usize,
    /// The spans of the current trace before `at`.
    trace_spans: u64,
    piece: Option<TracePiece>,
}

impl Traces {
    /// Reads `store`, whose input format is `format`, starting at `from`. The default checkpoint is
    /// the start of the output. Reading fails with [`StoreError::Expired`] if the reader's position
    /// is below the low watermark, or if retention overtakes it later.
    pub fn new(store: Store, format: Format, from: Checkpoint) -> Self {
        Self::of_output(Output::from_part(store, from.window, from.shard), format, from)
    }

    /// Reads from a checkpoint to the end of its part only.
    pub fn of_part(store: Store, format: Format, from: Checkpoint) -> Self {
        Self::of_output(Output::of_part(store, from.window, from.shard), format, from)
    }

    fn of_output(output: Output, format: Format, from: Checkpoint) -> Self {
        let (at, piece_bytes) = (Checkpoint { spans: 0, ..from }, PIECE_BYTES_DEFAULT);
        let (page, page_offset, trace_spans, piece) = Default::default();
        Self { output, format, piece_bytes, from, at, page, page_offset, trace_spans, piece }
    }

    /// Reads these sections, not just the traces. Checkpoints mean the same whichever are read.
    pub fn with_sections(self, sections: Sections) -> Self {
        Self { output: self.output.with_sections(sections), ..self }
    }

    /// See [`Output::with_history`].
    pub fn with_history(self, history: History) -> Self {
        Self { output: self.output.with_history(history), ..self }
    }

    /// See [`Output::with_prefetch`].
    pub fn with_prefetch(self, parts: usize) -> Self {
        Self { output: self.output.with_prefetch(parts), ..self }
    }

    /// Gives items with their large resources and scopes abridged. The boundaries of its pieces may differ from
    /// those of other readers.
    pub fn with_abridger(self, abridger: Abridger) -> Self {
        Self { output: self.output.with_abridger(abridger), ..self }
    }

    /// Splits traces into pieces of at most `piece_bytes` instead of 4 MiB. A span that is larger
    /// forms a piece by itself. The boundaries depend on nothing else, so all readers agree on
    /// them.
    pub fn with_piece_bytes(self, piece_bytes: usize) -> Self {
        Self { piece_bytes, ..self }
    }

    /// Returns the next trace or piece. It is cancel safe, and may be called again after an error.
    pub async fn next(&mut self) -> Result<NextTrace, StoreError> {
        loop {
            if let Some(trace) = self.next_in_page()? {
                return Ok(NextTrace::Trace(trace));
            }
            (self.page, self.page_offset) = (Bytes::new(), 0);
            match self.output.next().await? {
                Next::Page(Page(page)) => self.page = page.into(),
                Next::Pending => return Ok(NextTrace::Pending),
                Next::End => return Ok(NextTrace::End),
            }
            let (plan, shard) = self.output.current_part();
            if (plan.window, shard) != (self.at.window, self.at.shard) {
                self.at = Checkpoint { window: plan.window, shard, spans: 0 };
            }
            self.at.spans = self.at.spans.max(self.output.spans_skipped());
        }
    }

    /// After [`NextTrace::Pending`] or [`NextTrace::End`]: where to resume. Unlike the end of the
    /// last trace, it lies after the empty windows that followed.
    pub fn awaited(&self) -> Checkpoint {
        let (window, shard) = self.output.awaited();
        self.from.max(Checkpoint { window, shard, ..Checkpoint::default() })
    }

    /// The reader of pages underneath, for waiting on the store and for skipping expired windows.
    pub fn output(&mut self) -> &mut Output {
        &mut self.output
    }

    fn next_in_page(&mut self) -> Result<Option<TracePiece>, StoreError> {
        let (mut taken, mut is_over) = (self.page_offset..self.page_offset, false);
        while self.page_offset < self.page.len() && !is_over {
            let unread = &self.page[self.page_offset..];
            let (item, rest) = self.format.split_first(unread).ok_or_else(|| self.damaged())?;
            let bytes = unread.len() - rest.len();
            if item.is_empty() {
                (self.page_offset, self.trace_spans) = (self.page_offset + bytes, 0);
                self.piece.iter_mut().for_each(|piece| piece.is_last = true);
                is_over = self.piece.is_some();
                continue;
            }
            let originals = self.output.originals(self.page_offset).cloned();
            let whole_bytes = bytes + originals.as_ref().map_or(0, Originals::bytes);
            is_over = self
                .piece
                .as_ref()
                .is_some_and(|it| it.whole_bytes + whole_bytes > self.piece_bytes);
            if is_over {
                break;
            } else if self.piece.is_none() && self.at >= self.from {
                (self.piece, taken.start) = (Some(self.start_piece(item)?), self.page_offset);
            }
            self.page_offset += bytes;
            self.at.spans += 1;
            self.trace_spans += 1;
            if let Some(piece) = &mut self.piece {
                taken.end = self.page_offset;
                piece.whole_bytes += whole_bytes;
                let number = (piece.end.spans - piece.start.spans) as usize;
                piece.originals.extend(originals.map(|it| (number, it)));
                piece.end = self.at;
            }
        }
        if let Some(piece) = &mut self.piece {
            piece.framed = joined(std::mem::take(&mut piece.framed), self.page.slice(taken));
        }
        Ok(self.piece.take_if(|_| is_over))
    }

    fn start_piece(&self, item: &[u8]) -> Result<TracePiece, StoreError> {
        let (id, _) = self.format.sort_key(item).ok_or_else(|| self.damaged())?;
        Ok(TracePiece {
            id,
            is_late: self.output.is_late(),
            is_sampled: self.output.is_sampled(),
            format: self.format,
            plan: self.output.current_part().0.clone(),
            is_arriving: self.output.is_arriving(),
            doubts: self.output.doubts(id),
            notes: self.output.notes(id),
            start: self.at,
            end: self.at,
            spans_before: self.trace_spans,
            is_last: false,
            framed: Bytes::new(),
            whole_bytes: 0,
            originals: BTreeMap::new(),
        })
    }

    fn damaged(&self) -> StoreError {
        let (plan, shard) = self.output.current_part();
        let shard = Shard::new(shard, plan.shards).expect("a page of it was read");
        StoreError::damaged(&part_name(plan.window, shard), "not in the store's format")
    }
}

/// It copies only if there is a `first`, so only for a piece that lies in several pages.
fn joined(first: Bytes, second: Bytes) -> Bytes {
    if first.is_empty() {
        return second;
    }
    let mut both = BytesMut::from(first);
    both.extend_from_slice(&second);
    both.freeze()
}
