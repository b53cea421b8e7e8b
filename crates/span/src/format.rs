//! The encodings of spans: in a stream, between nodes, and in a part.

use std::str::FromStr;

use derive_more::Display;
use serde::{Deserialize, Serialize};

/// The longest line that is still a span, without its newline.
pub const LINE_BYTES_MAX: usize = 1 << 20;

/// The longest OTLP record that is read, without its framing.
pub const OTLP_RECORD_BYTES_MAX: usize = 16 << 20;

/// The most that an OTLP record may expand to when each span gets its own copy of its resource and
/// scope. That admits 8,192 spans under a resource of 15 kB, or 16 MiB of usual spans under one of 4 kB.
pub const EXPANDED_BYTES_MAX: u64 = 128 << 20;

/// The encoding of a store's streams. Spans stay in this encoding all the way into the parts.
///
/// A span that has been extracted from its stream is an **item**: either a line, or an OTLP request
/// that holds just this span with its resource and scope. Items are framed in the same way as the
/// lines or records of a stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Display)]
#[serde(rename_all = "kebab-case")]
#[display(rename_all = "kebab-case")]
pub enum Format {
    /// One span per line.
    #[default]
    Lines,
    /// One `ExportTraceServiceRequest` per record, preceded by its length in four big-endian bytes.
    OtlpProto,
    /// One `ExportTraceServiceRequest` per line, in OTLP JSON.
    OtlpJson,
}

impl Format {
    /// The longest line or record that is read, without its framing.
    pub const fn record_bytes_max(self) -> usize {
        match self {
            Self::Lines => LINE_BYTES_MAX,
            Self::OtlpProto | Self::OtlpJson => OTLP_RECORD_BYTES_MAX,
        }
    }

    /// Passes the bytes of `item` and its framing to `write`. In a part, an empty item ends a
    /// trace.
    #[inline]
    pub fn frame(self, item: &[u8], mut write: impl FnMut(&[u8])) {
        let (header, trailer) = self.framing(item.len());
        header.inspect(|header| write(header));
        write(item);
        trailer.inspect(|trailer| write(trailer));
    }

    /// What comes before an item of this size, and what after it.
    #[inline]
    pub fn framing(self, item_bytes: usize) -> (Option<[u8; 4]>, Option<[u8; 1]>) {
        match self {
            Self::OtlpProto => (Some((item_bytes as u32).to_be_bytes()), None),
            Self::Lines | Self::OtlpJson => (None, Some(*b"\n")),
        }
    }

    /// Splits `framed` into its first item and the rest. Returns `None` if the first item is
    /// incomplete.
    #[inline]
    pub fn split_first(self, framed: &[u8]) -> Option<(&[u8], &[u8])> {
        if self == Self::OtlpProto {
            let (length, rest) = framed.split_first_chunk()?;
            rest.split_at_checked(u32::from_be_bytes(*length) as usize)
        } else {
            memchr::memchr(b'\n', framed).map(|end| (&framed[..end], &framed[end + 1..]))
        }
    }

    /// The whole items of `framed`, without their framing.
    pub fn items(self, mut framed: &[u8]) -> impl Iterator<Item = &[u8]> + Clone {
        std::iter::from_fn(move || {
            let item;
            (item, framed) = self.split_first(framed)?;
            Some(item)
        })
    }
}

impl FromStr for Format {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let all = [Self::Lines, Self::OtlpProto, Self::OtlpJson];
        let format = all.into_iter().find(|format| format.to_string() == text);
        format.ok_or("write lines, otlp-proto or otlp-json")
    }
}
