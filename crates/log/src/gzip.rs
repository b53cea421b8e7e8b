//! Decompresses gzip in one step with libdeflate, which is a quarter faster than a streaming decoder.
//!
//! Decoders disagree on invalid input, and a request that a collector cannot read would hold up all output.
//! So receivers and collectors use the same decoder for each request, and choose it by [`is_small_gzip`].

use libdeflate_sys as sys;

/// A larger request is streamed, so that a collector never holds it twice.
pub const SMALL_GZIP_BYTES_MAX: usize = 4 << 20;
const STORED_BYTES_MAX: usize = 1 << 20;

/// Why [`gunzip`] has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GzipError {
    /// The body is not gzip.
    #[error("it is not valid gzip")]
    Invalid,
    /// Its content does not fit.
    #[error("its content is larger than expected")]
    TooLarge,
}

/// Whether a request in gzip that has these sizes is for [`gunzip`].
pub fn is_small_gzip(stored_bytes: usize, decompressed_bytes: usize) -> bool {
    stored_bytes <= STORED_BYTES_MAX && decompressed_bytes <= SMALL_GZIP_BYTES_MAX
}

/// Decompresses all members of `body` into the start of `out`, and returns how many bytes that gave.
#[allow(unsafe_code, reason = "the safe wrapper ignores whatever follows the first member")]
pub fn gunzip(mut body: &[u8], out: &mut [u8]) -> Result<usize, GzipError> {
    let mut length = 0;
    while !body.is_empty() {
        let (room, mut read, mut written) = (&mut out[length..], 0, 0);
        // SAFETY: the library stays within the two slices, and the decompressor is freed after its one use.
        let result = unsafe {
            let decompressor = sys::libdeflate_alloc_decompressor();
            assert!(!decompressor.is_null(), "there is no memory for a decompressor");
            let result = sys::libdeflate_gzip_decompress_ex(
                decompressor,
                body.as_ptr().cast(),
                body.len(),
                room.as_mut_ptr().cast(),
                room.len(),
                &mut read,
                &mut written,
            );
            sys::libdeflate_free_decompressor(decompressor);
            result
        };
        match result {
            sys::libdeflate_result_LIBDEFLATE_SUCCESS => {}
            sys::libdeflate_result_LIBDEFLATE_INSUFFICIENT_SPACE => {
                return Err(GzipError::TooLarge);
            }
            _ => return Err(GzipError::Invalid),
        }
        (body, length) = (&body[read..], length + written);
    }
    Ok(length)
}
