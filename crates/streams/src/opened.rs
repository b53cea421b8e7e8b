//! An open stream of either kind, and what a collector does with one.

use std::io;

use etg_core::{Block, Cursor};

use crate::picker::Picker;
use crate::reader::check_cursor;
use crate::{BlockReader, ByteStream, Extent, LoadedBlock, ReadError, RecordStream, records};

/// One open stream.
pub enum Opened<'a> {
    /// One whose bytes can be read anywhere, cheaply.
    Bytes(Box<dyn ByteStream + 'a>),
    /// One whose records must be fetched.
    Records(Box<dyn RecordStream + 'a>),
}

/// Why a scan stopped.
#[derive(Clone, Copy, Debug, Default)]
pub struct ScanEnd {
    /// It reached `until`, or an end that the stream had during the scan. Otherwise the block is full.
    pub caught_up: bool,
    /// Where a partition then ended, with the records that an open transaction hid. Otherwise 0.
    pub written: u64,
    /// An open transaction has been hiding newer records for a while.
    pub is_held_back: bool,
}

impl<'a> Opened<'a> {
    /// A stream of bytes.
    pub fn bytes(stream: impl ByteStream + 'a) -> Self {
        Self::Bytes(Box::new(stream))
    }

    /// Checks that it is still the stream in which `cursor` was made.
    pub fn check(&self, cursor: &Cursor) -> Result<(), ReadError> {
        match self {
            Self::Bytes(stream) => check_cursor(&**stream, cursor),
            Self::Records(records) => {
                records.seek(cursor.anchor);
                records.read(&mut [0], 1).map(drop)
            }
        }
    }

    /// See [`BlockReader::scan`].
    pub fn scan(
        &self,
        reader: &mut BlockReader,
        loaded: &mut LoadedBlock,
        bytes_max: usize,
        until: Option<u64>,
    ) -> Result<ScanEnd, ReadError> {
        match self {
            Self::Bytes(stream) => {
                let caught_up = reader.scan(&**stream, loaded, bytes_max, until)?;
                Ok(ScanEnd { caught_up, ..ScanEnd::default() })
            }
            Self::Records(records) => records::scan(&**records, reader, loaded, bytes_max, until),
        }
    }

    /// See [`BlockReader::read_up_to`]. Records are kept among the [`Recent`](crate::Recent) bytes
    /// only if `will_be_pulled`, or old blocks would push out those that will.
    pub fn read_up_to(
        &self,
        reader: &mut BlockReader,
        loaded: &mut LoadedBlock,
        block: &Block,
        will_be_pulled: bool,
    ) -> Result<(), ReadError> {
        match self {
            Self::Bytes(stream) => reader.read_up_to(&**stream, loaded, block),
            Self::Records(records) => {
                records::read_up_to(&**records, reader, loaded, block, will_be_pulled)
            }
        }
    }

    /// The bytes of `loaded` at their offsets in the stream, for copying spans out.
    pub fn bytes_of<'b>(&'b self, loaded: &'b LoadedBlock) -> Box<dyn ByteStream + 'b> {
        match self {
            Self::Bytes(stream) => Box::new(&**stream),
            Self::Records(records) => Box::new(Picker::new(&**records, loaded)),
        }
    }
}

impl<S: ByteStream + ?Sized> ByteStream for &S {
    fn extent(&self) -> io::Result<Extent> {
        (**self).extent()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        (**self).read_at(offset, buffer)
    }
}
