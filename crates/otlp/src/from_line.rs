//! A span line as OTLP.

use etg_core::Rules;
use etg_core::line::{self, parse_u64};
use prost::Message;

use crate::Parts;
use crate::proto::common::v1::{AnyValue, KeyValue, any_value};
use crate::proto::resource::v1::Resource;
use crate::proto::trace::v1::{ResourceSpans, Span, Status, status::StatusCode};

/// The tag that becomes the message of an error's status.
const MESSAGE_KEY: &[u8] = b"error.message";

/// In protobuf.
pub fn parts(line: &[u8], rules: &Rules) -> Option<Parts<'static>> {
    let line = line::Span::parse(line).ok()?;
    let attributes = [("service.name", line.service), ("host.name", line.host)];
    let attributes = attributes.map(|(key, value)| attribute((key.as_bytes(), value))).into();
    let resource = Some(Resource { attributes, ..Resource::default() });
    let resource = ResourceSpans { resource, ..ResourceSpans::default() }.encode_to_vec();

    let start_nanos = line.start_micros.saturating_mul(1000);
    let duration_nanos = parse_u64(line.duration).unwrap_or(0).saturating_mul(1000);
    let status = rules.is_error(line.tags).then(|| Status {
        message: text(tags(line.tags).find(|tag| tag.0 == MESSAGE_KEY).unwrap_or_default().1),
        code: StatusCode::Error.into(),
    });
    let is_root = line.parent_span_id.iter().all(|&digit| digit == b'0');
    let span = Span {
        trace_id: padded::<16>(line.trace_id)?.into(),
        span_id: span_id(line.span_id),
        parent_span_id: if is_root { Vec::new() } else { span_id(line.parent_span_id) },
        name: text(line.name),
        start_time_unix_nano: start_nanos,
        end_time_unix_nano: start_nanos.saturating_add(duration_nanos),
        attributes: tags(line.tags).map(attribute).collect(),
        status,
        ..Span::default()
    };
    let context = [Vec::new(), resource, Vec::new()].map(Into::into);
    Some(Parts { context, span: span.encode_to_vec().into() })
}

/// A line's span IDs may be any text. One that is not hex is hashed, so its children still find it.
fn span_id(text: &[u8]) -> Vec<u8> {
    padded(text).unwrap_or_else(|| xxhash_rust::xxh3::xxh3_64(text).to_be_bytes()).into()
}

fn padded<const BYTES: usize>(hex: &[u8]) -> Option<[u8; BYTES]> {
    let zeros = vec![b'0'; (2 * BYTES).checked_sub(hex.len())?];
    const_hex::decode_to_array([&zeros, hex].concat()).ok().filter(|_| !hex.is_empty())
}

fn tags(tags: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    tags.split(|&byte| byte == b'&').filter(|tag| !tag.is_empty()).map(|tag| {
        let equals = tag.iter().position(|&byte| byte == b'=');
        equals.map_or((tag, &[][..]), |at| (&tag[..at], &tag[at + 1..]))
    })
}

fn attribute((key, value): (&[u8], &[u8])) -> KeyValue {
    let value = AnyValue { value: Some(any_value::Value::StringValue(text(value))) };
    KeyValue { key: text(key), value: Some(value), ..KeyValue::default() }
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into()
}
