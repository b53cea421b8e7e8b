//! Reads span streams, a block at a time.
//!
//! [`Streams`] is where bytes come from, and [`Folder`] is the one made of `*.log` files.
//! A [`BlockReader`] turns those bytes into a [`LoadedBlock`]: an index, and the bytes too if there
//! is room for them. Nothing outside this crate knows what a cursor's offset means.

mod folder;
mod items;
mod reader;

use std::io;

use etg_core::StreamId;
pub use folder::Folder;
pub use reader::{
    BLOCK_BYTES_MAX, BLOCK_BYTES_POSSIBLE, BlockReader, Buffer, LoadedBlock, ReadError,
    check_cursor,
};

/// A set of replayable, append-only streams.
pub trait Streams: Send + Sync {
    /// How many there are, as of now and not of some time ago.
    fn count(&self) -> io::Result<usize>;

    /// The stream as it is now. It is opened anew for each request, so that a replacement shows.
    fn open(&self, stream: StreamId) -> io::Result<Box<dyn Stream + '_>>;
}

/// One open stream.
pub trait Stream {
    /// How much there is to read.
    fn extent(&self) -> io::Result<Extent>;

    /// Fills `buffer` from `offset` on, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
}

/// The size of a stream at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Extent {
    /// The bytes in it.
    pub bytes: u64,
    /// Whether it will never have more.
    pub has_ended: bool,
}
