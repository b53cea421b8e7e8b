//! Records that are as hard to tell apart as can be: they have equal lengths, and share their first and last 5 KB.

use std::collections::BTreeSet;

use etg_span::Format;
use etg_span::otlp::protobuf::put_header;

const SHARED_BYTES: usize = 5_000;
/// Each trace ID begins with this, and ends with the number of its record.
const ID_PREFIX: u128 = 0xfeed_face_feed_face_feed_face << 32;

/// The line or record that is a failing trace of this `number`. A line begins with its ID, and so shares only its end.
pub fn record(format: Format, number: u32) -> Vec<u8> {
    let (id, shared) = (ID_PREFIX | u128::from(number), "x".repeat(SHARED_BYTES));
    let field = |number, content: &[u8]| {
        let mut header = Vec::new();
        put_header(number, content.len(), &mut header);
        [&header, content].concat()
    };
    match format {
        Format::Lines => format!("{id:x}|1|1|0|1|s|n|h|error=1&stack={shared}\n").into(),
        Format::OtlpJson => {
            let resource = format!(
                r#"{{"attributes":[{{"key":"path","value":{{"stringValue":"{shared}"}}}}]}}"#
            );
            let span = format!(r#"{{"traceId":"{id:x}","status":{{"code":2}},"name":"{shared}"}}"#);
            let spans = format!(r#"{{"resource":{resource},"scopeSpans":[{{"spans":[{span}]}}]}}"#);
            format!("{{\"resourceSpans\":[{spans}]}}\n").into()
        }
        Format::OtlpProto => {
            let attribute = [field(1, b"path"), field(2, &field(1, shared.as_bytes()))].concat();
            let span =
                [field(1, &id.to_be_bytes()), field(15, &[0x18, 2]), field(5, shared.as_bytes())];
            let spans = [field(1, &field(1, &attribute)), field(2, &field(2, &span.concat()))];
            let request = field(1, &spans.concat());
            [&(request.len() as u32).to_be_bytes(), &request[..]].concat()
        }
    }
}

/// The numbers of the records that are whole in `bytes`.
pub fn whole_records(format: Format, bytes: &[u8]) -> BTreeSet<u32> {
    let prefix = match format {
        Format::OtlpProto => ID_PREFIX.to_be_bytes()[..12].to_vec(),
        _ => format!("{:x}", ID_PREFIX >> 32).into(),
    };
    let id_at = memchr::memmem::find(&record(format, 0), &prefix).unwrap();
    let whole_at = |at: usize| {
        let rest = &bytes[at + prefix.len()..];
        let number = match format {
            Format::OtlpProto => u32::from_be_bytes(*rest.first_chunk()?),
            _ => u32::from_str_radix(str::from_utf8(rest.get(..8)?).ok()?, 16).ok()?,
        };
        bytes[at.checked_sub(id_at)?..].starts_with(&record(format, number)).then_some(number)
    };
    memchr::memmem::find_iter(bytes, &prefix).filter_map(whole_at).collect()
}
