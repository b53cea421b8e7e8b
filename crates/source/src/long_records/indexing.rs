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

/// The most error spans of a new block. The list of more would not fit a message between nodes.
const ERRORS_MAX: usize = 300_000;
/// A record with more spans than this is not indexed in one walk, however short it is.
const DENSE_SPANS: u64 = 300_000;
/// Such a record has at least so many bytes, as each of its spans has a trace ID.
const DENSE_BYTES_MIN: usize = DENSE_SPANS as usize * size_of::<u128>();
/// A block of a record that makes several ends once it has so many spans.
const SHARE_SPANS: usize = 100_000;

/// Which pieces of a long record are to make a block. They begin where the block's interval does.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Share {
    /// All, for a new block, unless they have too many spans or errors.
    Whole,
    /// As many as suit a new block.
    Next,
    /// Those before this cursor, at which the block has ended when it was new.
    Until(Cursor),
}

/// What lies at the start of an interval where a long record seems to begin.
pub enum Found {
    Record(Box<CachedBlock>),
    /// The record's writer has yet to finish it.
    Unfinished,
    /// The record has too many spans or errors for [`Share::Whole`].
    TooDense,
    Indivisible,
}

/// At which byte of a new block the first record begins that may have been skipped for its length or for the number of its spans.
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
    let mut begun_here =
        (0..).zip(records).skip(usize::from(block.start.framing != Framing::LineStart));
    let (_, long) = begun_here.find(|(line, bytes)| {
        bytes.len() > RECORD_BYTES_MAX
            || bytes.len() > DENSE_BYTES_MIN && index.fingerprints_of(*line).is_empty()
    })?;
    let can_read_again =
        source.is_remote() || source.file(block.stream, block.start.offset).is_some();
    can_read_again.then_some(long.start as usize)
}

/// Whether `block` may have been made by [`index`].
pub fn may_be_one(block: &Block) -> bool {
    let Counts { positions, bytes, skipped_records, spans, .. } = block.counts;
    let is_long = spans > 0 && bytes > RECORD_BYTES_MAX as u64 || spans > DENSE_SPANS;
    (positions, skipped_records) == (1, 0) && is_long || block.is_share()
}

/// Makes a block of a `share` of the long record with which `interval` begins.
pub async fn index(
    source: &dyn Source,
    interval: Interval,
    tools: &Tools<'_>,
    share: Share,
) -> Result<Found, SourceError> {
    let (format, _giant) = (tools.format, tools.giant_lock.lock().await);
    tools.open_records.lock().unwrap().shrink();
    // `within` says where the record is in `file`.
    let (file, within, spilled) = match source.file(interval.stream, interval.from.offset) {
        _ if format == Format::Lines => return Ok(Found::Indivisible),
        Some(file) => {
            let file = file?;
            let (mut within, file) = (file.within(interval), file.file);
            // The interval of a block that ends within its record does not say where the record ends.
            if matches!(share, Share::Until(end) if end.pieces_read() > 0) {
                within.until = StreamEnd { offset: file.metadata()?.len(), is_final: true };
            }
            (file, within, None)
        }
        None => match Spill::of(source, format, interval).await? {
            Some(Spill { file, bytes, cursors }) => {
                let until = StreamEnd { offset: bytes, is_final: true };
                (file, Interval { from: Cursor::at(0), until, ..interval }, Some(cursors))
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
    let (piece_count, bytes) = (pieces.len(), end - within.from.offset);
    let taken = take_pieces(tools, &file, (pieces, bytes), interval.from, share).await?;
    let Taken { index, record, next, skipped } = match taken {
        Ok(taken) => taken,
        Err(reason) => return Ok(reason),
    };
    let cursors = match spilled {
        Some(cursors) => cursors,
        None => interval.from..cursor_after(source, interval, bytes).await?,
    };
    let is_at_end = (cursors.end.offset, cursors.end.skip_bytes) == (interval.until.offset, 0);
    let end = if next < piece_count {
        Cursor {
            framing: Framing::InsideDividedRecord { pieces_read: next as u32 },
            ..cursors.start
        }
    } else if interval.until.is_final && is_at_end {
        Cursor { framing: Framing::Ended, ..cursors.end }
    } else {
        Cursor { framing: Framing::LineStart, ..cursors.end }
    };
    let mut counts = index.counts();
    counts += Counts { malformed: skipped, skipped_records: skipped, ..Counts::default() };
    let block = Block {
        stream: interval.stream,
        start: interval.from,
        end,
        counts,
        digest: index.digest(),
    };
    // Any other block would not be indexed again in the same way.
    if !may_be_one(&block) {
        return Ok(Found::Indivisible);
    }
    let cached = CachedBlock::new(block, index, Vec::new());
    Ok(Found::Record(Box::new(CachedBlock { long_record: Some(record), ..cached })))
}

/// The index of some pieces of a record.
struct Taken {
    index: BlockIndex,
    record: LongRecord,
    /// The number of the first piece after them.
    next: usize,
    /// 1 if some of them are malformed, and else 0.
    skipped: u64,
}

/// Indexes a `share` of the `pieces` of a record of so many `bytes`, or says why the record must be skipped.
async fn take_pieces(
    tools: &Tools<'_>,
    file: &File,
    (pieces, bytes): (Vec<FittedPiece>, u64),
    from: Cursor,
    share: Share,
) -> Result<Result<Taken, Found>, SourceError> {
    let format = tools.format;
    let (mut index, no_rules) =
        (BlockIndex::new(format, tools.secret, Framing::LineStart), Rules::new(&[]));
    tools.rules.inspect(|rules| index.note_rules(rules));
    let (mut whole, mut record) =
        (RecordIndex::default(), LongRecord { format, pieces: Vec::new() });
    let (piece_count, mut next) = (pieces.len(), from.pieces_read());
    let until = match share {
        Share::Until(end) if end.pieces_read() > 0 => end.pieces_read(),
        _ => piece_count,
    };
    let is_share = share == Share::Next || (next, until) != (0, piece_count);
    let (mut spans, mut share_bytes, mut skipped) = (0, 0, 0);
    for piece in pieces.into_iter().take(until).skip(next) {
        let request = piece.read(format, file, vec![0; piece.bytes])?;
        let indexed = RecordIndex::of(
            format,
            &index.request_in(&request),
            tools.rules.unwrap_or(&no_rules),
            tools.secret,
        );
        (next, share_bytes) = (next + 1, share_bytes + piece.bytes as u64);
        let indexed = match indexed {
            Ok(indexed) if piece.is_shortened() => indexed.shortened(),
            Ok(indexed) => indexed,
            // Other blocks may have spans of this record already, so only the piece is skipped.
            Err(_) if is_share => {
                skipped = 1;
                continue;
            }
            Err(_) => return Ok(Err(Found::Indivisible)),
        };
        spans += indexed.span_hashes().count();
        match index.add_piece(&mut whole, indexed) {
            Ok(_) if share == Share::Whole && whole.error_count() > ERRORS_MAX => {
                return Ok(Err(Found::TooDense));
            }
            Ok(first_span) => record.pieces.push((first_span, piece)),
            Err(_) if is_share => skipped = 1,
            Err(_) => return Ok(Err(Found::TooDense)),
        }
        if share == Share::Next && spans >= SHARE_SPANS {
            break;
        }
        tokio::task::yield_now().await;
    }
    index.push_indexed(whole, if is_share { share_bytes.min(bytes) } else { bytes } as usize);
    Ok(Ok(Taken { index, record, next, skipped }))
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
