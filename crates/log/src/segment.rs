//! The format of a segment: a header that lists the requests, and then their bodies as they came.
//!
//! ```text
//! "ETGL" | requests: u32 | writer: u64 | write: u64 | total bytes: u64
//! for each request:  compression: u8 | stored bytes: u32 | decompressed bytes: u32 | CRC-32C: u32
//! CRC-32C of all the above: u32
//! the bodies
//! ```
//!
//! Numbers are big-endian. The header comes first so that one ranged read finds any single request.

use bytes::{Buf, BufMut, Bytes};
use etg_core::Offset;
use object_store::PutPayload;
use object_store::path::Path;

const MAGIC: u32 = u32::from_be_bytes(*b"ETGL");
const FIXED_BYTES: usize = 32;
const ENTRY_BYTES: usize = 13;
const CHECKSUM_BYTES: usize = 4;
/// A segment counts towards the log's size in multiples of this, as a file takes whole blocks of a disk.
const BLOCK_BYTES: u64 = 4096;

pub const REQUESTS_MAX: usize = 1024;
/// Reading this much of a segment always yields its whole header.
pub const HEADER_BYTES_MAX: usize = header_bytes(REQUESTS_MAX);
/// To the engine, each request is a record that follows its length in this many bytes.
pub const LENGTH_BYTES: usize = 4;

/// One valid `ExportTraceServiceRequest` in protobuf, as it came.
#[derive(Clone, Debug)]
pub struct Request {
    /// The request, compressed as `compression` says.
    pub body: Bytes,
    /// How `body` is compressed.
    pub compression: Compression,
    /// The exact size of `body` once it is decompressed. It is at most
    /// [`RECORD_BYTES_MAX`](etg_core::otlp::RECORD_BYTES_MAX).
    pub decompressed_bytes: usize,
}

/// How the body of a [`Request`] is compressed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compression {
    /// Not at all.
    None = 0,
    /// With gzip, in one or more members.
    Gzip = 1,
    /// With zstd, in one or more frames.
    Zstd = 2,
}

/// Tells one write from all others, so that a writer can recognise its segment when it reads it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteId {
    /// Chosen at random by each appender.
    pub writer: u64,
    /// Counts that appender's writes.
    pub write: u64,
}

/// What a header says of one request.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub compression: Compression,
    pub stored_bytes: u32,
    pub decompressed_bytes: u32,
    /// Of the stored bytes.
    pub checksum: u32,
}

#[derive(Clone, Debug)]
pub struct Header {
    pub id: WriteId,
    /// The size of all segments that the slot has ever had, up to and including this one.
    pub total_bytes: u64,
    /// There is at least one.
    pub entries: Vec<Entry>,
}

pub const DIRECTORY: &str = "segments";

pub fn directory(slot: u32) -> String {
    format!("{DIRECTORY}/{slot:03}")
}

pub fn file_name(segment: Offset) -> String {
    format!("{segment:012}")
}

pub fn name(slot: u32, segment: Offset) -> Path {
    format!("{}/{}", directory(slot), file_name(segment)).into()
}

pub const fn header_bytes(requests: usize) -> usize {
    FIXED_BYTES + requests * ENTRY_BYTES + CHECKSUM_BYTES
}

/// What a segment of `requests` adds to the log's size.
pub fn size(requests: &[Request]) -> u64 {
    let body_bytes: usize = requests.iter().map(|request| request.body.len()).sum();
    ((header_bytes(requests.len()) + body_bytes) as u64).next_multiple_of(BLOCK_BYTES)
}

/// Makes a segment of `requests`, without copying their bodies.
pub fn encode(id: WriteId, total_bytes: u64, requests: &[Request]) -> PutPayload {
    assert!((1..=REQUESTS_MAX).contains(&requests.len()), "a header cannot list these requests");
    let mut header = Vec::with_capacity(header_bytes(requests.len()));
    header.put_u32(MAGIC);
    header.put_u32(requests.len() as u32);
    [id.writer, id.write, total_bytes].into_iter().for_each(|number| header.put_u64(number));
    for request in requests {
        header.put_u8(request.compression as u8);
        header.put_u32(request.body.len() as u32);
        header.put_u32(request.decompressed_bytes as u32);
        header.put_u32(crc32c::crc32c(&request.body));
    }
    header.put_u32(crc32c::crc32c(&header));
    let bodies = requests.iter().map(|request| request.body.clone());
    std::iter::once(header.into()).chain(bodies).collect()
}

/// Makes a header without the body that it lists. It stands in for a lost segment, and cannot be read.
pub fn placeholder(total_bytes: u64) -> PutPayload {
    let body = Bytes::from_static(&[0]);
    let request = Request { body, compression: Compression::None, decompressed_bytes: 1 };
    encode(WriteId { writer: 0, write: 0 }, total_bytes, &[request]).into_iter().take(1).collect()
}

impl Header {
    /// Decodes the header at the start of `segment`, or returns `None` if it is damaged.
    pub fn decode(segment: &[u8]) -> Option<Self> {
        let mut rest = segment;
        let (magic, requests) = (rest.try_get_u32().ok()?, rest.try_get_u32().ok()? as usize);
        if magic != MAGIC || !(1..=REQUESTS_MAX).contains(&requests) {
            return None;
        }
        let (covered, checksum) = segment.get(..header_bytes(requests))?.split_last_chunk()?;
        if crc32c::crc32c(covered) != u32::from_be_bytes(*checksum) {
            return None;
        }
        let id = WriteId { writer: rest.get_u64(), write: rest.get_u64() };
        let total_bytes = rest.get_u64();
        let entry = |_| {
            let compressions = [Compression::None, Compression::Gzip, Compression::Zstd];
            Some(Entry {
                compression: *compressions.get(usize::from(rest.get_u8()))?,
                stored_bytes: rest.get_u32(),
                decompressed_bytes: rest.get_u32(),
                checksum: rest.get_u32(),
            })
        };
        Some(Self { id, total_bytes, entries: (0..requests).map(entry).collect::<Option<_>>()? })
    }
}
