//! Small reads of a file: its checksums, and the zeros at its start and at its end.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use etg_core::Sample;
use etg_span::Format;
use xxhash_rust::xxh3::xxh3_64;

use crate::stream_file::tail;

/// No more of a file or a record is searched for its first span.
pub const SEARCHED_BYTES_MAX: u64 = 2 << 20;
/// A file that begins with so many zeros has a hole there.
pub const ZEROS_MIN: u64 = 8;
/// So many bytes of the length before a protobuf record can be zeros.
pub const LENGTH_ZEROS_MAX: u64 = 3;
const STEP_BYTES: u64 = 64 << 10;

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
    let length = file.metadata()?.len();
    let mut zeros = length;
    for data in data_in(file, length) {
        file.seek(SeekFrom::Start(data.start))?;
        let end = data.start + skip_zeros(&mut BufReader::new(file.take(data.end - data.start)))?;
        if end < data.end {
            zeros = end;
            break;
        }
    }
    Ok((zeros >= ZEROS_MIN).then_some(zeros))
}

/// The ranges of a `file` of this `length` that are no holes, as one of terabytes must not be read. Not every file system knows them.
fn data_in(file: &File, length: u64) -> impl Iterator<Item = Range<u64>> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = match rustix::fs::seek(file, rustix::fs::SeekFrom::Data(end)) {
            Err(rustix::io::Errno::NXIO) => length,
            found => found.unwrap_or(end),
        };
        let hole = rustix::fs::seek(file, rustix::fs::SeekFrom::Hole(start));
        end = hole.ok().filter(|&it| it > start).map_or(length, |it| it.min(length));
        (start < length).then_some(start..end)
    })
}

/// Moves `reader` past the zeros that come next, and counts them.
pub fn skip_zeros(reader: &mut impl BufRead) -> io::Result<u64> {
    let mut zeros = 0;
    loop {
        let more = reader.fill_buf()?.iter().take_while(|&&it| it == 0).count();
        if more == 0 {
            return Ok(zeros);
        }
        reader.consume(more);
        zeros += more as u64;
    }
}

/// Whether a file of this `length` has a whole line or record.
pub fn has_line(mut file: &File, length: u64, format: Format) -> io::Result<bool> {
    if format == Format::OtlpProto {
        let bytes = read(file, 0..length.min(4))?;
        let record = bytes.first_chunk().map(|it| 4 + u64::from(u32::from_be_bytes(*it)));
        return Ok(record.is_some_and(|it| it <= length));
    }
    file.rewind()?;
    let bytes = BufReader::new(file).take(length).skip_until(b'\n')? as u64;
    Ok(bytes > 0 && read(file, bytes - 1..bytes)? == b"\n")
}

/// The `length` of a `file` of text without the zeros at its end, which a writer has allocated and will fill. That was `earlier`
/// at the last look, if the length is still the same.
pub fn text_length(file: &File, length: u64, earlier: Option<u64>) -> io::Result<u64> {
    let last_text = |bytes: Range<u64>| {
        let last = read(file, bytes.clone())?.iter().rposition(|&it| it != 0);
        io::Result::Ok(last.map(|it| bytes.start + it as u64 + 1))
    };
    let ends_text = |end: u64| io::Result::Ok(end == 0 || last_text(end - 1..end)?.is_some());
    if ends_text(length)? {
        return Ok(length);
    }
    if let Some(mut end) = earlier
        && ends_text(end)?
    {
        while let Some(later) = last_text(end..length.min(end + STEP_BYTES))? {
            end = later;
        }
        return Ok(end);
    }
    for data in Vec::from_iter(data_in(file, length)).into_iter().rev() {
        for step in (0..(data.end - data.start).div_ceil(STEP_BYTES)).rev() {
            let start = data.start + step * STEP_BYTES;
            if let Some(end) = last_text(start..data.end.min(start + STEP_BYTES))? {
                return Ok(end);
            }
        }
    }
    Ok(0)
}

/// As many of these `bytes` as `file` has.
pub fn read(mut file: &File, bytes: Range<u64>) -> io::Result<Vec<u8>> {
    let length = bytes.end.saturating_sub(bytes.start);
    let mut buffer = Vec::with_capacity(length as usize);
    file.seek(SeekFrom::Start(bytes.start))?;
    file.take(length).read_to_end(&mut buffer).map(|_| buffer)
}
