//! How the wanted share of an OTLP record travels from a collector to an assembler.
//!
//! ```text
//! length of the rest: u32 | 0, 1 or 2 | the other fields of a message of that level
//! length of the rest: u32 | 3 | entry | the span, if the entry is of one
//! length of the rest: u32 | 4 | the connection on which the record has come: u32
//! ```
//!
//! A context applies to all later spans of its record, until another of its level follows.

use etg_core::ConnectionId;
use etg_span::otlp::Level;

use super::entry::Entry;

const ENTRY: u8 = 3;
const CONNECTION: u8 = 4;

/// One step in the wanted share of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    /// The context of the spans that follow, as in [`Item::context`](etg_span::otlp::Item::context).
    Context(Level, &'a [u8]),
    /// An entry, and its `Span` message or line if it has one.
    Entry(Entry, &'a [u8]),
    /// The connection of the spans that follow, if that is known.
    Connection(ConnectionId),
}

impl<'a> Frame<'a> {
    /// The most that the encoding adds to a frame's bytes.
    pub const HEADER_BYTES_MAX: usize = 4 + 1 + Entry::BYTES;

    /// The size of its encoding.
    pub fn encoded_bytes(self) -> usize {
        match self {
            Self::Context(_, fields) => 4 + 1 + fields.len(),
            Self::Entry(_, span) => Self::HEADER_BYTES_MAX + span.len(),
            Self::Connection(_) => 4 + 1 + 4,
        }
    }

    /// Passes its encoding to `write`, in pieces.
    #[inline]
    pub fn encode(self, mut write: impl FnMut(&[u8])) {
        write(&(self.encoded_bytes() as u32 - 4).to_be_bytes());
        match self {
            Self::Context(level, fields) => [&[level as u8], fields].into_iter().for_each(write),
            Self::Connection(id) => {
                [&[CONNECTION][..], &id.0.to_be_bytes()].into_iter().for_each(write)
            }
            Self::Entry(entry, span) => {
                [&[ENTRY][..], &entry.to_bytes(), span].into_iter().for_each(write);
            }
        }
    }

    /// Takes the first frame off `bytes`, unless it is incomplete or malformed.
    #[inline]
    pub fn decode(bytes: &mut &'a [u8]) -> Option<Self> {
        let (length, rest) = bytes.split_first_chunk()?;
        let frame;
        (frame, *bytes) = rest.split_at_checked(u32::from_be_bytes(*length) as usize)?;
        match frame.split_first()? {
            (&ENTRY, rest) => rest
                .split_first_chunk()
                .map(|(entry, span)| Self::Entry(Entry::from_bytes(*entry), span)),
            (&CONNECTION, id) => {
                Some(Self::Connection(ConnectionId(u32::from_be_bytes(id.try_into().ok()?))))
            }
            (&level, fields) => Some(Self::Context(*Level::ALL.get(usize::from(level))?, fields)),
        }
    }
}

/// The contexts and the connection that are in force while the frames of one record are read.
#[derive(Clone, Debug, Default)]
pub struct Contexts(pub [bytes::Bytes; 3], pub ConnectionId);

impl Contexts {
    /// As [`Item::context`](etg_span::otlp::Item::context).
    pub fn slices(&self) -> [&[u8]; 3] {
        self.0.each_ref().map(|fields| &fields[..])
    }
}
