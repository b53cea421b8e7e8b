//! Reads span streams, a block at a time.
//!
//! [`Streams`] is where bytes come from, and [`Folder`] is the one made of `*.log` files.
//! A file is a [`ByteStream`] and a Kafka partition a [`RecordStream`]; [`Opened`] is either kind.
//! A [`BlockReader`] scans those bytes into a [`LoadedBlock`], which keeps only their index. The few
//! spans that are wanted are read again: from the file, or from a topic's [`Recent`] bytes.

mod error;
mod folder;
mod items;
mod loaded;
mod opened;
mod picker;
mod reader;
mod recent;
mod records;

use std::io;

pub use error::ReadError;
use etg_core::{Anchor, Block, Cursor, Framing, StreamId};
pub use folder::Folder;
pub use loaded::LoadedBlock;
pub use opened::{Opened, ScanEnd};
pub use reader::{BLOCK_BYTES_MAX, BLOCK_BYTES_POSSIBLE, BlockReader, SEAL_BYTES};
pub use recent::Recent;
pub use records::{Filled, Marks, RecordStream};

/// A set of replayable, append-only streams.
pub trait Streams: Send + Sync {
    /// How many there are, as of now and not of some time ago.
    fn count(&self) -> io::Result<usize>;

    /// The stream as it is now. It is opened anew for each request, so that a replacement shows.
    fn open(&self, stream: StreamId) -> io::Result<Opened<'_>>;

    /// Where the stream ends now, without reading it.
    fn measure(&self, stream: StreamId) -> Result<Measured, ReadError> {
        match self.open(stream).map_err(ReadError::Io)? {
            Opened::Bytes(stream) => {
                Ok(Measured { extent: stream.extent()?.bytes, written: 0, is_held_back: false })
            }
            Opened::Records(_) => Err(ReadError::Io(io::ErrorKind::Unsupported.into())),
        }
    }

    /// How much was fetched from elsewhere so far, for scans or for single spans.
    fn fetched_bytes(&self) -> u64 {
        0
    }

    /// Where to go on, if an operator has given up what lies at `from`.
    fn past_gap(&self, _stream: StreamId, _from: Anchor) -> Option<Anchor> {
        None
    }

    /// Where to close `block` instead of scanning on, if that is better: it was given up, or it is
    /// not held, and would have to be fetched again only to be lengthened.
    fn closing(&self, stream: StreamId, block: &Block, is_held: bool) -> Option<Cursor> {
        if let Some(anchor) = self.past_gap(stream, block.end.anchor) {
            return Some(Cursor { anchor, framing: Framing::default(), ..block.end });
        }
        let is_lost = self.past_gap(stream, block.start.anchor).is_some();
        (is_lost || !is_held && block.start.anchor != block.end.anchor).then_some(block.end)
    }
}

/// Where a stream ends at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Measured {
    /// In bytes, or in a topic's offsets.
    pub extent: u64,
    /// As [`ScanEnd::written`].
    pub written: u64,
    /// An open transaction has been hiding newer records for a while.
    pub is_held_back: bool,
}

/// One open stream of bytes.
pub trait ByteStream {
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
