//! Decompresses request bodies within a fixed amount of memory.
//!
//! Each body is decompressed in one step into a buffer whose size is the limit for requests. A
//! compression bomb fills that buffer and is then refused, and zstd needs no window besides it.

use std::io::Read;
use std::ops::Deref;

use etg_core::otlp::RECORD_BYTES_MAX;
use etg_log::Compression;
use flate2::bufread::MultiGzDecoder;
use libdeflater::DecompressionError;
use zstd::zstd_safe::zstd_sys::ZSTD_ErrorCode;
use zstd::zstd_safe::{DCtx, find_frame_compressed_size};

use crate::refusal::Refusal;

/// After a larger request, the buffer's pages are returned to the system.
const RESIDENT_BYTES_MAX: usize = 4 << 20;
const NOT_GZIP: Refusal = Refusal::Malformed("the body is not valid gzip");
const NOT_ZSTD: Refusal = Refusal::Malformed("the body is not valid zstd");

pub struct Decompressor {
    gzip: libdeflater::Decompressor,
    zstd: DCtx<'static>,
    /// Empty, or of the size of the largest request. Its pages take memory only once they are used.
    buffer: Vec<u8>,
}

/// A decompressed body.
pub enum Decompressed<'a> {
    /// The body was one gzip member or one zstd frame with nothing after it, or was not compressed.
    /// Every decoder reads such a body in the same way.
    Borrowed(&'a [u8]),
    /// The same, for a large body that has taken the buffer with it.
    Owned(Vec<u8>),
    /// The body had several members or frames. Some decoders silently stop after the first.
    Concatenated(Vec<u8>),
}

impl Decompressor {
    pub fn new() -> Self {
        Self { gzip: libdeflater::Decompressor::new(), zstd: DCtx::create(), buffer: Vec::new() }
    }

    /// Decompresses `body`, unless the result would be larger than `bytes_max`.
    pub fn decompress<'a>(
        &'a mut self,
        body: &'a [u8],
        compression: Compression,
        bytes_max: usize,
    ) -> Result<Decompressed<'a>, Refusal> {
        // Whatever fails below drops the buffer, of which a bomb may have touched every page.
        let mut buffer = match compression {
            Compression::None => return Ok(Decompressed::Borrowed(body)),
            _ if self.buffer.is_empty() => vec![0; RECORD_BYTES_MAX],
            _ => std::mem::take(&mut self.buffer),
        };
        let out = &mut buffer[..bytes_max];
        let (length, is_concatenated) = match compression {
            Compression::Gzip => self.gunzip(body, out)?,
            _ => self.unzstd(body, out)?,
        };
        if !is_concatenated && length <= RESIDENT_BYTES_MAX {
            self.buffer = buffer;
            return Ok(Decompressed::Borrowed(&self.buffer[..length]));
        }
        buffer.truncate(length);
        Ok(if is_concatenated { Decompressed::Concatenated } else { Decompressed::Owned }(buffer))
    }

    /// Returns the decompressed length, and whether there was more than one member.
    fn gunzip(&mut self, body: &[u8], out: &mut [u8]) -> Result<(usize, bool), Refusal> {
        let too_large = Refusal::TooLarge { bytes_max: out.len() };
        let length = match self.gzip.gzip_decompress(body, out) {
            Ok(length) => length,
            Err(DecompressionError::InsufficientSpace) => return Err(too_large),
            Err(DecompressionError::BadData) => return Err(NOT_GZIP),
        };
        // libdeflate reads only the first member, and does not tell where that ended. But a member
        // ends with the checksum and the length of its content. If those eight bytes first occur at
        // the end of the body, then nothing follows the member.
        let trailer = [libdeflater::crc32(&out[..length]), length as u32].map(u32::to_le_bytes);
        if memchr::memmem::find(body, trailer.as_flattened()) == Some(body.len() - 8) {
            return Ok((length, false));
        }
        let (mut members, mut length) = (MultiGzDecoder::new(body), 0);
        while length < out.len() {
            match members.read(&mut out[length..]).or(Err(NOT_GZIP))? {
                0 => return Ok((length, true)),
                bytes => length += bytes,
            }
        }
        match members.read(&mut [0]).or(Err(NOT_GZIP))? {
            0 => Ok((length, true)),
            _ => Err(too_large),
        }
    }

    /// Returns the decompressed length, and whether there was more than one frame.
    fn unzstd(&mut self, body: &[u8], out: &mut [u8]) -> Result<(usize, bool), Refusal> {
        // The library returns an error as the negative of its code.
        const OUT_IS_FULL: usize =
            (ZSTD_ErrorCode::ZSTD_error_dstSize_tooSmall as usize).wrapping_neg();
        match self.zstd.decompress(out, body) {
            Ok(length) => Ok((length, find_frame_compressed_size(body) != Ok(body.len()))),
            Err(OUT_IS_FULL) => Err(Refusal::TooLarge { bytes_max: out.len() }),
            Err(_) => Err(NOT_ZSTD),
        }
    }
}

impl Decompressed<'_> {
    /// The bytes to store instead of the compressed body, if that is not safe to store as it came.
    pub fn into_replacement(self) -> Option<Vec<u8>> {
        match self {
            Self::Borrowed(_) | Self::Owned(_) => None,
            Self::Concatenated(bytes) => Some(bytes),
        }
    }
}

impl Deref for Decompressed<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Borrowed(bytes) => bytes,
            Self::Owned(bytes) | Self::Concatenated(bytes) => bytes,
        }
    }
}
