//! Cuts the strings that are really binary data, before they are turned into JSON.
//!
//! JSON spells a control character in six bytes, and in seven within a list that is shown as text. So a body of 15 MB that
//! was logged as a string takes 100 MB in each copy. OTLP's own JSON has paid for that in its length already.

use std::borrow::Cow;

use etg_span::Format;
use etg_span::otlp::protobuf::{Fields, Value, put_header};

use crate::schema::{DEPTH_MAX, Kind, Message, REQUEST, SPAN};

/// A string counts as binary if over one in so many of its bytes is a control character other than white space.
const BYTES_PER_CONTROL: usize = 8;
/// A shorter string is never cut, as the remark on the cut would take as much room.
const CUT_BYTES_MIN: usize = 32;
const KEPT_BYTES: usize = 8;

/// Lets one trace's binary strings pass until they have a number of control characters, and cuts those beyond it.
#[derive(Clone, Copy, Debug)]
pub struct BinaryText {
    controls_left: usize,
}

impl BinaryText {
    /// For a trace that may weigh `trace_bytes`.
    pub fn within(trace_bytes: usize) -> Self {
        Self { controls_left: trace_bytes / 8 }
    }

    /// An `item` of the trace. Each string that is cut says so at its end.
    pub fn item<'a>(&mut self, format: Format, item: &'a [u8]) -> Cow<'a, [u8]> {
        if format == Format::OtlpProto { self.message(&REQUEST, item, 0) } else { item.into() }
    }

    /// The same for a `span` without its resource and its scope.
    pub fn span<'a>(&mut self, format: Format, span: &'a [u8]) -> Cow<'a, [u8]> {
        if format == Format::OtlpProto { self.message(&SPAN, span, 0) } else { span.into() }
    }

    fn message<'a>(&mut self, schema: &Message, protobuf: &'a [u8], depth: usize) -> Cow<'a, [u8]> {
        if protobuf.len() < CUT_BYTES_MIN || depth > 2 * DEPTH_MAX {
            return protobuf.into();
        }
        let (mut fields, mut changed) = (Fields(protobuf), Vec::new());
        let (mut start, mut copied) = (0, 0);
        while let Some((number, value)) = fields.read() {
            let end = protobuf.len() - fields.0.len();
            let kind = schema.fields.iter().find(|it| it.0 == number).map(|it| it.2);
            let content = match (kind, value) {
                (Some(Kind::Text), Value::Bytes(text)) => self.text(text),
                (Some(Kind::One(inner) | Kind::List(&Kind::One(inner))), Value::Bytes(bytes)) => {
                    self.message(inner, bytes, depth + 1)
                }
                _ => Cow::Borrowed(&[][..]),
            };
            if let Cow::Owned(content) = content {
                changed.extend_from_slice(&protobuf[copied..start]);
                put_header(number, content.len(), &mut changed);
                changed.extend(content);
                copied = end;
            }
            start = end;
        }
        if copied == 0 {
            return protobuf.into();
        }
        changed.extend_from_slice(&protobuf[copied..]);
        changed.into()
    }

    fn text<'a>(&mut self, text: &'a [u8]) -> Cow<'a, [u8]> {
        let controls = text.iter().filter(|it| **it < b' ' && !it.is_ascii_whitespace()).count();
        if text.len() < CUT_BYTES_MIN || controls <= text.len() / BYTES_PER_CONTROL {
            return text.into();
        } else if let Some(left) = self.controls_left.checked_sub(controls) {
            self.controls_left = left;
            return text.into();
        }
        let beginning = String::from_utf8_lossy(&text[..KEPT_BYTES]);
        format!("{beginning}… (the download has all {} bytes)", text.len()).into_bytes().into()
    }
}
