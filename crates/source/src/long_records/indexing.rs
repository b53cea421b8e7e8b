//! Makes a block of a long record.

use std::fs::File;
use std::io;
use std::ops::Range;

use etg_core::{Block, Counts};
use etg_index::{BlockIndex, RecordIndex};
use etg_span::otlp::{LONG_RECORD_BYTES_MAX, RECORD_BYTES_MAX};
use etg_span::{Format, Rules};
use etg_stream::{Cursor, Framing, Interval, Offset, StreamEnd};

use super::pieces::{FittedPiece, LENGTH_BYTES, LongRecord, Scanner};
use super::spill::Spill;
use super::{json, protobuf};
use crate::cached_block::CachedBlock;
use crate::indexer::Tools;
use crate::source::{Source, SourceError, open_one};

/// The most error spans of a new long record. The list of more would not fit a message between nodes.
pub const ERRORS_MAX: usize = 300_000;

/// What lies at the start of an interval where a long record seems to begin.
pub enum Found {
    Record(Box<CachedBlock>),
    /// The record's writer has yet to finish it.
    Unfinished,
    Indivisible,
}

/// At which byte of a new block the first record begins that may have been skipped for its length.
pub fn first_skipped(cached: &CachedBlock, source: &dyn Source) -> Option<usize> {
    let CachedBlock { block, index, .. } = cached;
    let is_skipping =
        matches!(block.end.framing, Framing::InsideLongLine | Framing::InsideLongRecord { .. });
    if !is_skipping && block.counts.skipped_records == 0 {
        return None;
    }
    let whole = (0..block.counts.positions as u32).map(|line| index.bytes_of(line));
    let unfinished = whole.clone().next_back().map_or(0, |last| last.end)..u32::MAX;
    let records = whole.chain(is_skipping.then_some(unfinished));
    let mut begun_here = records.skip(usize::from(block.start.framing != Framing::LineStart));
    let long = begun_here.find(|bytes| bytes.len() > RECORD_BYTES_MAX)?;
    let can_read_again = source.is_remote() || source.file(block.stream).is_some();
    can_read_again.then_some(long.start as usize)
}

/// Whether `block` may have been made by [`index`].
pub fn may_be_one(block: &Block) -> bool {
    let Counts { positions, bytes, skipped_records, spans, .. } = block.counts;
    (positions, skipped_records) == (1, 0) && spans > 0 && bytes > RECORD_BYTES_MAX as u64
}

/// Makes a block of the long record with which `interval` begins, unless that has over `errors_max` error spans.
pub async fn index(
    source: &dyn Source,
    interval: Interval,
    tools: &Tools<'_>,
    errors_max: usize,
) -> Result<Found, SourceError> {
    let (format, _giant) = (tools.format, tools.giant_lock.lock().await);
    tools.open_records.lock().unwrap().shrink();
    // `within` says where the record is in `file`.
    let (file, within, spilled) = match source.file(interval.stream) {
        _ if format == Format::Lines => return Ok(Found::Indivisible),
        Some(file) => (file?, interval, None),
        None => match Spill::of(source, format, interval).await? {
            Some(Spill { file, bytes, end }) => {
                let until = StreamEnd { offset: bytes, is_final: true };
                (file, Interval { from: Cursor::at(0), until, ..interval }, Some(end))
            }
            None => return Ok(Found::Indivisible),
        },
    };
    let scanned = file.try_clone()?;
    let divided = tokio::task::spawn_blocking(move || divide(&scanned, format, within));
    let (end, pieces) = match divided.await.map_err(io::Error::from)? {
        Ok(Some((end, _))) if spilled.is_some() && end < within.until.offset => {
            return Ok(Found::Indivisible);
        }
        Ok(Some(divided)) => divided,
        Ok(None) => return Ok(Found::Unfinished),
        Err(error) if error.kind() == io::ErrorKind::InvalidData => return Ok(Found::Indivisible),
        Err(error) => return Err(error.into()),
    };
    let (mut index, no_rules) =
        (BlockIndex::new(format, tools.secret, Framing::LineStart), Rules::new(&[]));
    tools.rules.inspect(|rules| index.note_rules(rules));
    let (mut whole, mut record) =
        (RecordIndex::default(), LongRecord { format, pieces: Vec::new() });
    for piece in pieces {
        let request = piece.read(format, &file, vec![0; piece.bytes])?;
        let indexed = RecordIndex::of(
            format,
            &index.request_in(&request),
            tools.rules.unwrap_or(&no_rules),
            tools.secret,
        );
        let indexed = indexed.map(|it| if piece.is_shortened() { it.shortened() } else { it });
        match indexed.and_then(|it| index.add_piece(&mut whole, it)) {
            Ok(first_span) if whole.error_count() <= errors_max => {
                record.pieces.push((first_span, piece))
            }
            _ => return Ok(Found::Indivisible),
        }
        tokio::task::yield_now().await;
    }
    if whole.spans() == 0 {
        return Ok(Found::Indivisible);
    }
    let bytes = end - within.from.offset;
    index.push_indexed(whole, bytes as usize);
    let end = match spilled {
        Some(end) => end,
        None => cursor_after(source, interval, bytes).await?,
    };
    let has_ended =
        interval.until.is_final && (end.offset, end.skip_bytes) == (interval.until.offset, 0);
    let framing = if has_ended { Framing::Ended } else { Framing::LineStart };
    let block = Block {
        stream: interval.stream,
        start: interval.from,
        end: Cursor { framing, ..end },
        counts: index.counts(),
        digest: index.digest(),
    };
    let cached = CachedBlock::new(block, index, Vec::new());
    Ok(Found::Record(Box::new(CachedBlock { long_record: Some(record), ..cached })))
}

/// The cursor that lies so many `bytes` into an `interval` of a file.
async fn cursor_after(
    source: &dyn Source,
    interval: Interval,
    bytes: u64,
) -> Result<Cursor, SourceError> {
    let intervals = [interval];
    let mut reader = open_one(source, &intervals, 0).await?;
    reader.seek(interval.from, bytes);
    reader.cursor(0)
}

/// The end of the first record in `interval` and its pieces, unless it is unfinished.
fn divide(
    file: &File,
    format: Format,
    interval: Interval,
) -> io::Result<Option<(Offset, Vec<FittedPiece>)>> {
    let (start, until) = (interval.from.offset, interval.until.offset);
    let (scanner, end_max) =
        (&mut Scanner::new(file, start)?, start + LONG_RECORD_BYTES_MAX as u64);
    let (content, end): (Range<Offset>, _) = if format == Format::OtlpProto {
        let from = start + LENGTH_BYTES as u64;
        let length = (0..LENGTH_BYTES)
            .try_fold(0, |high, _| scanner.byte(from).map(|it| high << 8 | u64::from(it)))?;
        (from..from + length, from + length)
    } else {
        let newline =
            scanner.skip_until(until.min(end_max + 1), |bytes| memchr::memchr(b'\n', bytes))?;
        (start..newline, newline + u64::from(newline < until || !interval.until.is_final))
    };
    if end > end_max || end > until && interval.until.is_final {
        return Err(io::ErrorKind::InvalidData.into());
    } else if end > until {
        return Ok(None);
    }
    let divide = if format == Format::OtlpProto { protobuf::divide } else { json::divide };
    let pieces = divide(scanner, content)?.into_iter().map(|it| it.fitted(format, file));
    Ok(Some((end, pieces.collect::<io::Result<_>>()?)))
}
