//! Compresses the content of an object, a frame at a time.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};

use zstd::bulk::Compressor;

/// The largest decompressed content of an object. It bounds what a damaged object can make a reader
/// allocate.
pub const CONTENT_BYTES_MAX: usize = 256 << 20;
const ZSTD_LEVEL: i32 = 1;
/// Frames of this size compress a fifth faster than one long frame, and are 5% larger.
const FRAME_BYTES: usize = 256 << 10;
/// Other threads have up to so many frames of one content. One thread fills them about as fast as three compress.
const FRAMES_AT_ONCE: usize = 4;
const IN_MEMORY: &str = "compressing into memory cannot fail";

/// A frame that is compressed by whichever thread first asks for it. So its writer never waits for a thread to be free.
type SharedFrame = Arc<LazyLock<Vec<u8>, Box<dyn FnOnce() -> Vec<u8> + Send>>>;

/// Who compresses some content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Compression {
    /// The thread that writes it.
    #[default]
    Inline,
    /// Tokio's blocking threads do so for each full frame.
    Parallel,
    /// Nobody. Its bytes are only counted.
    Skipped,
}

/// An object's content, compressed incrementally while the bytes are still in the CPU cache.
#[derive(Default)]
pub struct Content {
    compression: Compression,
    frames: Vec<u8>,
    /// The frames that follow those.
    shared: VecDeque<SharedFrame>,
    /// The bytes of the next frame.
    pending: Vec<u8>,
    bytes: usize,
}

impl Content {
    pub fn new(compression: Compression) -> Self {
        Self { compression, ..Self::default() }
    }

    /// Puts a `frame` before all others.
    pub fn preceded_by(mut self, frame: Vec<u8>) -> Self {
        self.frames.splice(..0, frame);
        self
    }

    /// All of it, compressed. Empty content is one empty frame.
    pub fn into_frames(mut self) -> Vec<u8> {
        assert!(self.bytes <= CONTENT_BYTES_MAX, "no reader would accept this object");
        let last = compress(&self.pending);
        self.take_shared(0);
        self.frames.extend(last);
        self.frames
    }

    /// Its size before compression.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    #[inline]
    pub fn push(&mut self, bytes: &[u8]) {
        self.bytes += bytes.len();
        if self.compression == Compression::Skipped {
            return;
        }
        // Split a very large span across frames. Otherwise both buffers would grow to its size.
        for piece in bytes.chunks(FRAME_BYTES) {
            if self.pending.len() + piece.len() > self.pending.capacity() {
                self.begin_frame();
            }
            self.pending.extend_from_slice(piece);
        }
    }

    #[cold]
    #[allow(clippy::disallowed_methods, reason = "a simulation has no parallel content")]
    fn begin_frame(&mut self) {
        match self.compression {
            _ if self.pending.is_empty() => {}
            Compression::Parallel => {
                let full = std::mem::take(&mut self.pending);
                let frame = SharedFrame::new(LazyLock::new(Box::new(move || compress(&full))));
                self.shared.push_back(frame.clone());
                tokio::task::spawn_blocking(move || _ = LazyLock::force(&frame));
                self.take_shared(FRAMES_AT_ONCE);
            }
            _ => self.frames.extend(compress(&self.pending)),
        }
        self.pending.clear();
        self.pending.reserve_exact(FRAME_BYTES);
    }

    /// Appends the shared frames, until only so many are `left`.
    fn take_shared(&mut self, left: usize) {
        for frame in self.shared.drain(..self.shared.len().saturating_sub(left)) {
            self.frames.extend_from_slice(&frame);
        }
    }
}

impl std::io::Write for Content {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.push(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

/// One frame that has these `bytes`.
pub fn compress(bytes: &[u8]) -> Vec<u8> {
    thread_local! {
        static COMPRESSOR: RefCell<Compressor<'static>> =
            RefCell::new(Compressor::new(ZSTD_LEVEL).expect(IN_MEMORY));
    }
    COMPRESSOR.with_borrow_mut(|it| it.compress(bytes)).expect(IN_MEMORY)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn content_of_many_frames_is_the_same_on_any_number_of_threads() {
        let piece = |n: u8| vec![n; [FRAME_BYTES + 1, 9, FRAME_BYTES][usize::from(n % 3)]];
        let pieces = Vec::from_iter((0..20).map(piece));
        let [alone, shared] =
            [Content::default(), Content::new(Compression::Parallel)].map(|mut content| {
                pieces.iter().for_each(|piece| content.push(piece));
                content.into_frames()
            });
        assert!(alone == shared && zstd::decode_all(&alone[..]).unwrap() == pieces.concat());
    }
}
