//! The pieces of a long record, and the scanner with which they are found.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use etg_index::{BlockIndex, OpenRecord};
use etg_otlp::ValueLimits;
use etg_span::Format;
use etg_span::otlp::RECORD_BYTES_MAX;
use etg_stream::Offset;

use crate::source::{Change, SourceError};

/// The size of the length before a record of protobuf.
pub const LENGTH_BYTES: usize = 4;
/// The spans of a piece take no more than this, unless it has just one.
pub const PIECE_BYTES: u64 = 2 << 20;
/// A piece is made of no more parts than this. No encoder scatters the fields of a resource or a scope so widely.
pub const PARTS_MAX: usize = 64;

const READ_BYTES: usize = 128 << 10;

/// A request that has some of a record's spans.
#[derive(Debug)]
pub struct Piece(pub Vec<Part>);

#[derive(Clone, Debug)]
pub enum Part {
    File(Range<Offset>),
    /// The tag and the length of a protobuf field that has been cut.
    Header(Vec<u8>),
}

impl Part {
    fn bytes(&self) -> usize {
        match self {
            Self::File(range) => (range.end - range.start) as usize,
            Self::Header(bytes) => bytes.len(),
        }
    }
}

impl Piece {
    pub fn bytes(&self) -> usize {
        self.0.iter().map(Part::bytes).sum()
    }

    /// The same piece within the parts `before` and `after`. Fails if those are too many.
    pub fn within(self, before: &[Part], after: &[Part]) -> io::Result<Self> {
        let piece = Self([before, &self.0, after].concat());
        ensure(piece.0.len() <= PARTS_MAX).map(|()| piece)
    }

    /// Finds out how it can be read. Fails if it is too large for a record even with its values cut.
    pub fn fitted(self, format: Format, file: &File) -> io::Result<FittedPiece> {
        if self.bytes() <= RECORD_BYTES_MAX {
            return Ok(FittedPiece { bytes: self.bytes(), piece: self, limits: None });
        }
        for limits in ValueLimits::ALL {
            match self.shortened(limits, format, file) {
                Ok(it) => {
                    return Ok(FittedPiece { bytes: it.len(), piece: self, limits: Some(limits) });
                }
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {}
                Err(error) => return Err(error),
            }
        }
        Err(io::ErrorKind::InvalidData.into())
    }

    fn shortened(&self, limits: ValueLimits, format: Format, file: &File) -> io::Result<Vec<u8>> {
        let reader = BufReader::with_capacity(READ_BYTES, self.reader(file));
        limits.apply(format, reader, self.bytes() as u64)
    }

    fn reader<'a>(&self, file: &'a File) -> PieceReader<'a> {
        PieceReader { file, unread: self.0.iter().rev().cloned().collect() }
    }
}

struct PieceReader<'a> {
    file: &'a File,
    /// The next part is the last.
    unread: Vec<Part>,
}

impl Read for PieceReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread.pop_if(|it| it.bytes() == 0).is_some() {}
        let Some(part) = self.unread.last_mut() else { return Ok(0) };
        let bytes = part.bytes().min(buffer.len());
        match part {
            Part::File(range) => {
                self.file.read_exact_at(&mut buffer[..bytes], range.start)?;
                range.start += bytes as u64;
            }
            Part::Header(header) => {
                buffer[..bytes].copy_from_slice(header.drain(..bytes).as_slice())
            }
        }
        Ok(bytes)
    }
}

/// A piece that fits a record.
#[derive(Debug)]
pub struct FittedPiece {
    piece: Piece,
    /// Set if it fits only with its values cut to these.
    limits: Option<ValueLimits>,
    /// Its size when it is read.
    pub bytes: usize,
}

impl FittedPiece {
    pub fn is_shortened(&self) -> bool {
        self.limits.is_some()
    }

    /// Reads it into the end of `bytes`.
    pub fn read(
        &self,
        format: Format,
        file: &File,
        mut bytes: Vec<u8>,
    ) -> Result<Vec<u8>, SourceError> {
        let start = bytes.len() - self.bytes;
        let target = &mut bytes[start..];
        let read = match self.limits {
            None => self.piece.reader(file).read_exact(target),
            Some(limits) => self.piece.shortened(limits, format, file).and_then(|it| {
                ensure(it.len() == target.len()).map(|()| target.copy_from_slice(&it))
            }),
        };
        match read {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                Err(Change::Replaced.into())
            }
            read => read.map(|()| bytes).map_err(SourceError::of_read),
        }
    }
}

/// Adds the `child` of a message to the last of its `pieces`, if that ends with the child before, at `previous_end`, and has room.
pub fn add_child(pieces: &mut Vec<Piece>, previous_end: Offset, child: Range<Offset>) {
    match pieces.last_mut().map(|it| &mut it.0[..]) {
        Some([Part::File(run)])
            if run.end == previous_end && child.end - run.start <= PIECE_BYTES =>
        {
            run.end = child.end;
        }
        _ => pieces.push(Piece(vec![Part::File(child)])),
    }
}

/// Fails with [`io::ErrorKind::InvalidData`], which says that the record cannot be divided.
pub fn ensure(condition: bool) -> io::Result<()> {
    if condition { Ok(()) } else { Err(io::ErrorKind::InvalidData.into()) }
}

/// Reads a file through a small buffer.
pub struct Scanner<'a> {
    reader: BufReader<&'a File>,
    offset: Offset,
}

impl<'a> Scanner<'a> {
    pub fn new(mut file: &'a File, offset: Offset) -> io::Result<Self> {
        file.seek(SeekFrom::Start(offset))?;
        Ok(Self { reader: BufReader::with_capacity(READ_BYTES, file), offset })
    }

    pub fn offset(&self) -> Offset {
        self.offset
    }

    pub fn go_to(&mut self, offset: Offset) -> io::Result<()> {
        self.reader
            .seek_relative(offset as i64 - std::mem::replace(&mut self.offset, offset) as i64)
    }

    /// The next byte, which must lie before `end`.
    pub fn byte(&mut self, end: Offset) -> io::Result<u8> {
        ensure(self.offset < end)?;
        let byte = *self.reader.fill_buf()?.first().ok_or(io::ErrorKind::UnexpectedEof)?;
        self.go_to(self.offset + 1).map(|()| byte)
    }

    /// Goes to the first byte that `find` finds, or else to `end`, and returns where that is.
    pub fn skip_until(
        &mut self,
        end: Offset,
        find: impl Fn(&[u8]) -> Option<usize>,
    ) -> io::Result<Offset> {
        while self.offset < end {
            let buffer = self.reader.fill_buf()?;
            let buffer = &buffer[..buffer.len().min((end - self.offset) as usize)];
            let (found, bytes) = (find(buffer), buffer.len());
            self.go_to(self.offset + found.unwrap_or(bytes) as u64)?;
            match found {
                Some(_) => break,
                None if bytes == 0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                None => {}
            }
        }
        Ok(self.offset)
    }
}

/// Where the spans of a long record lie in its file.
#[derive(Debug)]
pub struct LongRecord {
    pub format: Format,
    /// Each piece, after the number of its first span in the record.
    pub pieces: Vec<(usize, FittedPiece)>,
}

impl LongRecord {
    /// The piece that has the span of this `number`.
    pub fn piece_of(&self, number: usize) -> usize {
        self.pieces.partition_point(|it| it.0 <= number).saturating_sub(1)
    }

    /// Reads a `piece` into a buffer of the size that `make_room` is given.
    pub fn open(
        &self,
        piece: usize,
        file: &File,
        index: &BlockIndex,
        make_room: impl FnOnce(usize) -> Vec<u8>,
    ) -> Result<OpenRecord, SourceError> {
        let (first_span, piece) = &self.pieces[piece];
        let framing_bytes = if self.format == Format::OtlpProto { LENGTH_BYTES } else { 0 };
        let record = OpenRecord::new(
            index,
            piece.read(self.format, file, make_room(framing_bytes + piece.bytes))?,
        );
        Ok(record.ok_or(Change::Replaced)?.numbered_from(*first_span))
    }
}
