//! Decompresses request bodies within a fixed amount of memory, and compresses those that need it.
//!
//! Each body is decompressed into a buffer whose size is the limit for requests. A compression bomb
//! fills that buffer and is then refused.
//!
//! The log stores a body still compressed, and a collector that cannot decompress it later would
//! hold up all output. Decoders disagree on invalid input: faster ones leave out checks. So a body
//! is stored as it came only if the decoder that collectors will use for it has accepted it here. For
//! zstd, the content must also fit the frame's window. Otherwise the frame could refer to data that
//! has left the window, which decoders notice or not, depending on how they are fed. Other zstd
//! bodies are decoded in one step, which needs no memory for a window, and are compressed anew.

use std::io::{self, Read};
use std::ops::Deref;

use etg_core::otlp::RECORD_BYTES_MAX;
use etg_log::{
    Compression, GzipError, SMALL_GZIP_BYTES_MAX, gunzip, is_small_gzip, zstd_window_bytes,
};
use flate2::bufread::MultiGzDecoder;
use zstd::zstd_safe::zstd_sys::ZSTD_ErrorCode;
use zstd::zstd_safe::{CCtx, DCtx, ResetDirective};

use crate::refusal::Refusal;

/// After a larger request, the buffer's pages are returned to the system. This also bounds the part
/// of a zstd window that is used, and the size of a body that is compressed anew.
const SMALL_BYTES_MAX: usize = 4 << 20;
/// A collector reserves address space for the whole window. Common encoders choose 8 MiB or less.
const WINDOW_BYTES_MAX: u64 = 32 << 20;

/// This costs about as much time as it saves in writing, and leaves under a third of the bytes.
const ZSTD_LEVEL: i32 = -3;

pub struct Decompressor {
    zstd: DCtx<'static>,
    /// Empty, or of the size of the largest request. Its pages take memory only once they are used.
    buffer: Vec<u8>,
}

/// A decompressed body.
pub enum Decompressed<'a> {
    /// The content of a small or uncompressed body, which may be stored as it came.
    Borrowed(&'a [u8]),
    /// The content of a large body, which may be stored as it came.
    Owned(Vec<u8>),
    /// The content of a body that must not be stored as it came.
    Unportable(Vec<u8>),
}

impl Decompressor {
    pub fn new() -> Self {
        Self { zstd: DCtx::create(), buffer: Vec::new() }
    }

    /// Decompresses `body`, unless the result would be larger than `bytes_max`.
    pub fn decompress<'a>(
        &'a mut self,
        body: &'a [u8],
        compression: Compression,
        bytes_max: usize,
    ) -> Result<Decompressed<'a>, Refusal> {
        if compression == Compression::None || body.is_empty() {
            return Ok(Decompressed::Borrowed(body));
        }
        // Any failure below drops the buffer, of which a bomb may have touched every page.
        let mut buffer = std::mem::take(&mut self.buffer);
        if buffer.is_empty() {
            buffer = vec![0; RECORD_BYTES_MAX];
        }
        let out = &mut buffer[..bytes_max];
        let length = if compression == Compression::Gzip {
            decode_gzip(body, out)?
        } else if let Some(length) = self.stream_zstd(body, out) {
            length
        } else {
            let length = self.decode_zstd_in_one_step(body, out)?;
            buffer.truncate(length);
            return Ok(Decompressed::Unportable(buffer));
        };
        if length > SMALL_BYTES_MAX {
            buffer.truncate(length);
            return Ok(Decompressed::Owned(buffer));
        }
        self.buffer = buffer;
        Ok(Decompressed::Borrowed(&self.buffer[..length]))
    }

    /// Returns the decompressed length, if `body` is one small valid frame that fits its window.
    fn stream_zstd(&mut self, body: &[u8], out: &mut [u8]) -> Option<usize> {
        let window_bytes = zstd_window_bytes(body).filter(|&bytes| bytes <= WINDOW_BYTES_MAX)?;
        let room = out.len().min(SMALL_BYTES_MAX).min(window_bytes as usize);
        self.zstd.reset(ResetDirective::SessionOnly).ok()?;
        // Given a whole frame at once, the library would switch to its one-step decoder.
        let input = body[..1].chain(&body[1..]);
        read_all(zstd::Decoder::with_context(input, &mut self.zstd), &mut out[..room]).ok()?
    }

    fn decode_zstd_in_one_step(&mut self, body: &[u8], out: &mut [u8]) -> Result<usize, Refusal> {
        // The library returns an error as the negative of its code.
        const OUT_IS_FULL: usize =
            (ZSTD_ErrorCode::ZSTD_error_dstSize_tooSmall as usize).wrapping_neg();
        // This frees the streaming decoder's window, to make room for a large request.
        self.zstd = DCtx::create();
        self.zstd.decompress(out, body).map_err(|code| match code {
            OUT_IS_FULL => Refusal::TooLarge { bytes_max: out.len() },
            _ => Refusal::Malformed("the body is not valid zstd"),
        })
    }
}

/// Returns the decompressed length, as the decoder has found it that is right for a request of that size.
fn decode_gzip(body: &[u8], out: &mut [u8]) -> Result<usize, Refusal> {
    const NOT_GZIP: Refusal = Refusal::Malformed("the body is not valid gzip");
    let bytes_max = out.len();
    if is_small_gzip(body.len(), 0) {
        match gunzip(body, &mut out[..bytes_max.min(SMALL_GZIP_BYTES_MAX)]) {
            Err(GzipError::TooLarge) => {}
            result => return result.or(Err(NOT_GZIP)),
        }
    }
    match read_all(MultiGzDecoder::new(body), out) {
        Ok(Some(length)) if !is_small_gzip(body.len(), length) => Ok(length),
        Ok(None) => Err(Refusal::TooLarge { bytes_max }),
        _ => Err(NOT_GZIP),
    }
}

/// Reads `decoder` to its end, and returns how many bytes that gave, or `None` if `out` is too small.
fn read_all(mut decoder: impl Read, out: &mut [u8]) -> io::Result<Option<usize>> {
    let mut length = 0;
    while length < out.len() {
        match decoder.read(&mut out[length..])? {
            0 => return Ok(Some(length)),
            bytes => length += bytes,
        }
    }
    Ok((decoder.read(&mut [0])? == 0).then_some(length))
}

/// Compresses what has come uncompressed, or must not be stored as it came.
pub struct Compressor(CCtx<'static>);

impl Compressor {
    pub fn new() -> Self {
        Self(CCtx::create())
    }

    /// A frame of zstd that every collector can read, unless that would be no smaller than `content`, or so
    /// large that there may be no memory for both.
    pub fn compress(&mut self, content: &[u8]) -> Option<Vec<u8>> {
        let mut body = Vec::with_capacity(SMALL_BYTES_MAX.min(content.len()));
        self.0.compress(&mut body, content, ZSTD_LEVEL).ok().map(|_| body)
    }
}

impl Deref for Decompressed<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Borrowed(bytes) => bytes,
            Self::Owned(bytes) | Self::Unportable(bytes) => bytes,
        }
    }
}
