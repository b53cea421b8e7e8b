//! The formats in which spans can be written, and how each frames its records.

use std::fmt;

use clap::ValueEnum;

/// How spans are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Encoding {
    /// One span on each line of text
    Lines,
    /// OTLP requests in protobuf, each preceded by its length
    OtlpProto,
    /// OTLP requests in JSON, one on each line
    OtlpJson,
}

impl Encoding {
    /// The mean size of a generated span, as measured. For OTLP it leaves out the span's resource.
    pub(crate) fn usual_span_bytes(self) -> usize {
        match self {
            Self::Lines => 270,
            Self::OtlpProto => 600,
            Self::OtlpJson => 1_150,
        }
    }

    /// The whole lines or records in `framed`, without their newlines or length prefixes.
    pub(crate) fn records(self, mut framed: &[u8]) -> impl Iterator<Item = &[u8]> {
        std::iter::from_fn(move || {
            if self == Self::OtlpProto {
                let length = u32::from_be_bytes(framed.split_off(..4)?.try_into().ok()?);
                return framed.split_off(..length as usize);
            }
            framed.split_off(..=memchr::memchr(b'\n', framed)?)?.strip_suffix(b"\n")
        })
    }
}

impl fmt::Display for Encoding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("no value is hidden").get_name())
    }
}
