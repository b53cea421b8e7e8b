//! Decompresses gzip in one step with libdeflate, which is a quarter faster than a streaming decoder.
//!
//! Decoders disagree on invalid input, and a request that a collector cannot read would hold up all output.
//! So receivers and collectors use the same decoder for each request, and choose it by [`is_small_gzip`].

use std::ptr::NonNull;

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
pub fn gunzip(mut body: &[u8], out: &mut [u8]) -> Result<usize, GzipError> {
    thread_local!(static DECOMPRESSOR: Decompressor = Decompressor::new());
    let mut length = 0;
    while !body.is_empty() {
        let (read, written) = DECOMPRESSOR.with(|it| it.member(body, &mut out[length..]))?;
        (body, length) = (&body[read..], length + written);
    }
    Ok(length)
}

/// The library's state, which only one thread can use.
struct Decompressor(NonNull<sys::libdeflate_decompressor>);

#[allow(unsafe_code, reason = "the safe wrapper does not tell where a member ends")]
impl Decompressor {
    fn new() -> Self {
        // SAFETY: the call has no preconditions.
        Self(NonNull::new(unsafe { sys::libdeflate_alloc_decompressor() }).expect("out of memory"))
    }

    /// Decompresses the first member of `body`, and returns its size before and after.
    fn member(&self, body: &[u8], out: &mut [u8]) -> Result<(usize, usize), GzipError> {
        let (mut read, mut written) = (0, 0);
        // SAFETY: the state is live and not in use, and the library stays within the two slices.
        let result = unsafe {
            sys::libdeflate_gzip_decompress_ex(
                self.0.as_ptr(),
                body.as_ptr().cast(),
                body.len(),
                out.as_mut_ptr().cast(),
                out.len(),
                &mut read,
                &mut written,
            )
        };
        match result {
            sys::libdeflate_result_LIBDEFLATE_SUCCESS => Ok((read, written)),
            sys::libdeflate_result_LIBDEFLATE_INSUFFICIENT_SPACE => Err(GzipError::TooLarge),
            _ => Err(GzipError::Invalid),
        }
    }
}

#[allow(unsafe_code, reason = "the library has allocated it")]
impl Drop for Decompressor {
    fn drop(&mut self) {
        // SAFETY: the state is live, and is not used again.
        unsafe { sys::libdeflate_free_decompressor(self.0.as_ptr()) }
    }
}
