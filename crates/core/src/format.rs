//! How spans are written: in a stream, between nodes, and in a part.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{TraceId, line, otlp};

/// The encoding of a store's streams. Spans keep it all the way into the parts.
///
/// Once out of its stream, a span is an **item**: a line, or an OTLP request that holds this one
/// span with its resource and scope. Items are framed just as a stream's lines or records are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Format {
    /// A span a line.
    #[default]
    Lines,
    /// An `ExportTraceServiceRequest` a record, after its length in four big-endian bytes.
    OtlpProto,
    /// Such a request a line, as OTLP JSON.
    OtlpJson,
}

impl Format {
    /// The longest line or record that is read, without its framing.
    pub const fn record_bytes_max(self) -> usize {
        match self {
            Self::Lines => line::LINE_BYTES_MAX,
            Self::OtlpProto | Self::OtlpJson => otlp::RECORD_BYTES_MAX,
        }
    }

    /// Hands `write` the bytes of `item` and of its framing. An empty item ends a trace in a part.
    #[inline]
    pub fn frame(self, item: &[u8], mut write: impl FnMut(&[u8])) {
        if self == Self::OtlpProto {
            write(&(item.len() as u32).to_be_bytes());
            write(item);
        } else {
            write(item);
            write(b"\n");
        }
    }

    /// The first item of `framed`, if it is whole, and what follows it.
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

    /// An item's trace ID and start time: microseconds for lines, nanoseconds for OTLP.
    #[inline]
    pub fn sort_key(self, item: &[u8]) -> Option<(TraceId, u64)> {
        match self {
            Self::Lines => line::sort_key(item),
            _ => otlp::Item::parse(self, item, None)
                .map(|item| (item.facts.trace_id, item.facts.start_nanos)),
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::Lines => "lines",
            Self::OtlpProto => "otlp-proto",
            Self::OtlpJson => "otlp-json",
        }
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl FromStr for Format {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let all = [Self::Lines, Self::OtlpProto, Self::OtlpJson];
        let format = all.into_iter().find(|format| format.name() == text);
        format.ok_or("write lines, otlp-proto or otlp-json")
    }
}
