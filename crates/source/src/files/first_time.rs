//! Finds the time of a file's first span. Copying and uncompressing give a file new times, but leave those of its spans alone.

use std::fs::File;
use std::io::{self, Read};

use etg_span::Format;
use etg_span::line::Span;
use etg_span::otlp::protobuf::read_varint;
use etg_span::otlp::{Facts, Level};

use crate::long_records::pieces::LENGTH_BYTES;

/// The span is sought in so many bytes. Its record may be far longer.
const HEAD_BYTES: u64 = 256 << 10;
const LENGTH_DELIMITED: u64 = 2;

/// When the first span of a newly opened `file` has ended, or for a line when it began. The unit depends on the `format`.
pub fn first_time(file: &File, format: Format) -> io::Result<Option<u64>> {
    let mut head = Vec::new();
    file.take(HEAD_BYTES).read_to_end(&mut head)?;
    let time = match format {
        Format::Lines => in_lines(&head),
        Format::OtlpJson => in_json(&head),
        Format::OtlpProto => in_protobuf(&head),
    };
    Ok(time.filter(|&it| it > 0))
}

fn in_lines(head: &[u8]) -> Option<u64> {
    head.split(|&it| it == b'\n').find_map(|it| Span::parse(it).ok()).map(|it| it.start_micros)
}

fn in_json(head: &[u8]) -> Option<u64> {
    let after = |key: &str| Some(&head[memchr::memmem::find(head, key.as_bytes())? + key.len()..]);
    let rest = after(r#""endTimeUnixNano""#).or_else(|| after(r#""end_time_unix_nano""#))?;
    let value = rest.split(|it| b"\":".contains(it) || it.is_ascii_whitespace());
    let digits = value.into_iter().find(|it| !it.is_empty())?;
    str::from_utf8(digits.split(|it| b",}".contains(it)).next()?).ok()?.parse().ok()
}

fn in_protobuf(head: &[u8]) -> Option<u64> {
    let span = Level::ALL.into_iter().try_fold(head.get(LENGTH_BYTES..)?, first_child)?;
    Facts::of(Format::OtlpProto, span, None).map(|it| it.end_nanos)
}

/// As much of the first child of a message of this `level` as lies in its `head`.
pub fn first_child(mut head: &[u8], level: Level) -> Option<&[u8]> {
    loop {
        let mut next_byte =
            || head.split_off_first().copied().ok_or(io::ErrorKind::UnexpectedEof.into());
        let tag = read_varint(&mut next_byte).ok().filter(|it| it & 7 == LENGTH_DELIMITED)?;
        let length = usize::try_from(read_varint(next_byte).ok()?).ok()?;
        let content = head.split_off(..length.min(head.len()))?;
        if level.holds_children((tag >> 3) as u32) {
            return Some(content);
        }
    }
}

#[cfg(test)]
mod tests {
    use etg_span::otlp::protobuf::put_header;

    use super::*;

    #[test]
    fn the_time_is_found_in_the_beginning_of_a_record() {
        let field = |number, content: &[u8], missing_bytes: usize| {
            let mut bytes = Vec::new();
            put_header(number, content.len() + missing_bytes, &mut bytes);
            [&bytes, content].concat()
        };
        let span = [&field(1, &[7; 16], 0)[..], &[8 << 3 | 1], &42u64.to_le_bytes()].concat();
        let scope = [field(1, b"", 0), field(2, &span, 0)].concat();
        let resource = [field(1, b"", 0), field(2, &scope, 1 << 20)].concat();
        assert_eq!(in_protobuf(&[vec![0; 4], field(1, &resource, 1 << 20)].concat()), Some(42));
        for rest in [r#""endTimeUnixNano":"42","na"#, r#""end_time_unix_nano" : 42},{"#] {
            assert_eq!(in_json(format!(r#"{{"spans":[{{{rest}"#).as_bytes()), Some(42));
        }
        assert_eq!(in_lines(b"# header\na|42|1|0|9|svc|op|h|error=1\nb|4"), Some(42));
    }
}
