//! The three encodings of a stream, read span by span.

use std::io::{self, BufRead, Read};
use std::str::FromStr;

use anyhow::bail;

use crate::entry::{Entry, Span};

use crate::line::{self, Digest, LINE_BYTES_MAX, for_each_line};
use crate::{Rules, otlp};

const RECORD_BYTES_MAX: usize = 1024 * 1024 * 1024;

/// How streams are encoded, and so the output of `etg cat --format items`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Input {
    /// Span lines.
    #[default]
    Lines,
    /// OTLP requests in protobuf, each after its length.
    OtlpProto,
    /// OTLP requests in JSON, one a line.
    OtlpJson,
}

impl FromStr for Input {
    type Err = anyhow::Error;

    /// As `--input` takes it.
    fn from_str(text: &str) -> anyhow::Result<Self> {
        Ok(match text {
            "lines" => Self::Lines,
            "otlp-proto" => Self::OtlpProto,
            "otlp-json" => Self::OtlpJson,
            _ => bail!("there is no input format `{text}`"),
        })
    }
}

impl Input {
    /// Calls `visit` with the position and content of each entry in `reader`, in order.
    pub(crate) fn for_each(
        self,
        reader: impl BufRead,
        rules: Option<&Rules>,
        mut visit: impl FnMut(u64, Entry<'_>),
    ) -> io::Result<()> {
        let visit_record = |position, record: Option<&[u8]>| {
            let mut visit = |entry: Entry<'_>| visit(position, entry);
            match (self, record) {
                (_, None) => visit(Entry::Malformed),
                (_, Some([])) => visit(Entry::Padding),
                (Self::Lines, Some(line)) => visit(line_entry(line, rules)),
                (Self::OtlpProto, Some(record)) => otlp::protobuf(record, rules, visit),
                (Self::OtlpJson, Some(record)) => otlp::json(record, rules, visit),
            }
        };
        match self {
            Self::Lines => for_each_line(reader, LINE_BYTES_MAX, visit_record),
            Self::OtlpJson => for_each_line(reader, RECORD_BYTES_MAX, visit_record),
            Self::OtlpProto => for_each_record(reader, visit_record),
        }
    }
}

fn line_entry<'a>(bytes: &'a [u8], rules: Option<&Rules>) -> Entry<'a> {
    let Some(line::Span { trace_id, start_us, tags }) = line::Span::parse(bytes) else {
        return Entry::Malformed;
    };
    let is_error = rules.is_some_and(|rules| rules.is_error(tags));
    Entry::Span(Span {
        trace_id,
        start: start_us,
        is_error,
        bytes,
        context: Digest::default(),
        is_giant: false,
    })
}

/// A record that is too long, or cut off by the stream's end, is `None`.
fn for_each_record(
    mut reader: impl BufRead,
    mut visit: impl FnMut(u64, Option<&[u8]>),
) -> io::Result<()> {
    let mut bytes = Vec::new();
    for position in 0.. {
        bytes.clear();
        if reader.by_ref().take(4).read_to_end(&mut bytes)? == 0 {
            break;
        }
        let length = <[u8; 4]>::try_from(&bytes[..]).map_or(u32::MAX, u32::from_be_bytes);
        let mut record = reader.by_ref().take(length.into());
        bytes.clear();
        if length as usize > RECORD_BYTES_MAX {
            io::copy(&mut record, &mut io::sink())?;
        }
        let is_whole = record.read_to_end(&mut bytes)? == length as usize;
        visit(position, is_whole.then_some(&bytes));
    }
    Ok(())
}
