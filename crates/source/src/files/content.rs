//! What the bytes of a file say about it: which file it is, and where its lines or records begin and end.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use etg_core::Sample;
use etg_span::Format;
use etg_span::line::Span;
use xxhash_rust::xxh3::xxh3_64;

use crate::filled_tears::RESOURCE_SPANS_TAG;
use crate::stream_file::tail;
use crate::tears::RecordFile;

/// A file that begins with so many zeros has a hole there.
const ZEROS_MIN: u64 = 8;
/// So many bytes of the length before a protobuf record can be zeros.
pub const LENGTH_ZEROS_MAX: u64 = 3;
/// A file's first span is looked for only in the lines or records that begin within so many bytes.
const PREAMBLE_BYTES_MAX: u64 = 64 << 10;
/// No more than this is parsed of a line, to tell a span from a header, and no more than this is read beyond that.
const PARSED_BYTES_MAX: u64 = 1 << 20;
const SKIPPED_BYTES_MAX: u64 = 64 << 20;

/// An empty line or record.
pub fn padding(format: Format) -> &'static [u8] {
    if format == Format::OtlpProto { &[0; 4] } else { b"\n" }
}

/// The first bytes from `start` on, in a file of this `length`.
pub fn head(start: u64, length: u64) -> Range<u64> {
    start..length.min(start + Sample::BYTES_MAX)
}

/// The sample of these `bytes` of `file`, unless it is too short.
pub fn sample(file: &File, bytes: Range<u64>) -> io::Result<Option<Sample>> {
    let mut buffer = [0; Sample::BYTES_MAX as usize];
    let buffer = &mut buffer[..bytes.end.saturating_sub(bytes.start) as usize];
    match file.read_exact_at(buffer, bytes.start) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        read => read.map(|()| Some(Sample { bytes, checksum: xxh3_64(buffer) })),
    }
}

/// Whether `file` has the bytes of all `samples`.
pub fn has_all(file: &File, samples: &[Sample]) -> io::Result<bool> {
    for expected in samples {
        if sample(file, expected.bytes.clone())?.as_ref() != Some(expected) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether `copy`, which has this `length`, seems to repeat the first bytes of `original`.
pub fn repeats(original: &File, copy: &File, length: u64) -> io::Result<bool> {
    let samples = [sample(copy, head(0, length))?, sample(copy, tail(0, length))?];
    has_all(original, &Vec::from_iter(samples.into_iter().flatten()))
}

/// How many zeros `file` begins with, if those are a hole. Its owner may have freed its start, or have truncated it under a writer
/// that does not append.
pub fn hole_bytes(mut file: &File) -> io::Result<Option<u64>> {
    // A hole of terabytes need not be read. Not every file system knows where one ends.
    let mut zeros = rustix::fs::seek(file, rustix::fs::SeekFrom::Data(0)).unwrap_or(0);
    file.seek(SeekFrom::Start(zeros))?;
    for byte in BufReader::new(file).bytes() {
        match byte? {
            0 => zeros += 1,
            _ => break,
        }
    }
    Ok((zeros >= ZEROS_MIN).then_some(zeros))
}

/// Where the first line or record of a new file of this `length` begins, if that can be told yet.
pub fn first_byte(file: &File, length: u64, format: Format) -> io::Result<Option<u64>> {
    let start = match hole_bytes(file)? {
        Some(zeros) if format == Format::OtlpProto && zeros + 4 < length => {
            // The first of the zeros that belong to the record's length can be told only by what follows.
            let (mut starts, mut bytes) = (zeros - LENGTH_ZEROS_MAX..zeros + 1, [0; 4]);
            file.read_exact_at(&mut bytes, zeros + 1)?;
            let valid = RecordFile::new(file.try_clone()?)?.first_valid(starts.clone())?;
            valid
                .or(starts.nth(memchr::memchr(RESOURCE_SPANS_TAG, &bytes).unwrap_or(4)))
                .or(Some(0))
        }
        Some(_) if format == Format::OtlpProto => None,
        zeros => Some(zeros.unwrap_or(0)),
    };
    Ok(start.filter(|&it| it < length))
}

/// Whether these `bytes` of `file`, which begin with a line or record, also end with a whole one.
pub fn ends_whole(file: &File, bytes: Range<u64>, format: Format) -> io::Result<bool> {
    if bytes.is_empty() {
        return Ok(true);
    } else if format != Format::OtlpProto {
        let mut last = [0];
        return file.read_exact_at(&mut last, bytes.end - 1).map(|()| last == *b"\n");
    }
    let (mut reader, mut next) = (reader_at(file, bytes.start)?, bytes.start);
    while next + 4 <= bytes.end {
        let length = read_length(&mut reader)?;
        reader.seek_relative(length.into())?;
        next += 4 + u64::from(length);
    }
    Ok(next == bytes.end)
}

/// Whether a file of this `length` has a whole line or record.
pub fn has_line(file: &File, length: u64, format: Format) -> io::Result<bool> {
    let mut reader = reader_at(file, 0)?;
    match format {
        Format::OtlpProto => Ok(length >= 4 && 4 + u64::from(read_length(&mut reader)?) <= length),
        _ => {
            let bytes = reader.take(length).skip_until(b'\n')? as u64;
            Ok(bytes > 0 && ends_whole(file, 0..bytes, format)?)
        }
    }
}

/// The [`first_span`](etg_core::KnownFile::first_span) in these `bytes` of `file`, which begin with a line or record.
pub fn first_span(file: &File, bytes: Range<u64>, format: Format) -> io::Result<Option<Sample>> {
    let (mut reader, mut start) = (reader_at(file, bytes.start)?, bytes.start);
    while start < bytes.end.min(bytes.start + PREAMBLE_BYTES_MAX) {
        let (length, has_span) = match format {
            Format::OtlpProto if start + 4 > bytes.end => break,
            Format::OtlpProto => match read_length(&mut reader) {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => break,
                length => length.map(|it| (4 + u64::from(it), it > 0))?,
            },
            _ => {
                let mut line = Vec::new();
                let mut length =
                    (&mut reader).take(PARSED_BYTES_MAX).read_until(b'\n', &mut line)?;
                if !line.ends_with(b"\n") {
                    length += (&mut reader).take(SKIPPED_BYTES_MAX).skip_until(b'\n')?;
                    if length == 0 || !ends_whole(file, start..start + length as u64, format)? {
                        break;
                    }
                }
                let has_span = match format {
                    Format::Lines => Span::parse(line.trim_ascii()).is_ok(),
                    // The first lines of indented JSON are the same in every file.
                    _ => memchr::memmem::find_iter(&line, b"\"trace").any(|at| {
                        [&b"Id\""[..], b"_id\""].iter().any(|it| line[at + 6..].starts_with(it))
                    }),
                };
                (length as u64, has_span)
            }
        };
        let end = start + length;
        if has_span {
            let last = start.max(end.saturating_sub(Sample::BYTES_MAX))..end;
            return if end <= bytes.end { sample(file, last) } else { Ok(None) };
        }
        start = end;
    }
    Ok(None)
}

fn reader_at(mut file: &File, byte: u64) -> io::Result<BufReader<&File>> {
    file.seek(SeekFrom::Start(byte)).map(|_| BufReader::new(file))
}

fn read_length(reader: &mut impl Read) -> io::Result<u32> {
    let mut length = [0; 4];
    reader.read_exact(&mut length).map(|()| u32::from_be_bytes(length))
}
