//! Writes the probability with which a trace was kept into its spans, as the `th` in OpenTelemetry's entry of `tracestate`.
//!
//! A backend counts a span with `ot=th:c` four times, as that threshold keeps a quarter. If an SDK has sampled by a
//! threshold already, the two probabilities are multiplied: `etg` draws by hashes of the trace ID, which are independent of
//! the SDK's randomness.

use std::sync::Arc;

use etg_otlp::Encoder;
use etg_policy::Threshold;
use etg_span::Format;
use etg_span::otlp::protobuf::{self, Fields};
use etg_span::otlp::{Item, json, write_item};

/// The number of the field `trace_state` in a `Span`.
const TRACE_STATE: u32 = 3;
/// The limits of W3C Trace Context. A parser may discard a whole `tracestate` that exceeds one.
const MEMBERS_MAX: usize = 32;
const VALUE_BYTES_MAX: usize = 256;

/// Appends `span` to `out`, with the `threshold` in its `tracestate`. All its other fields stay byte for byte.
pub fn write_span(format: Format, span: &[u8], threshold: Threshold, out: &mut Vec<u8>) {
    match format {
        Format::Lines => out.extend_from_slice(span),
        Format::OtlpProto => write_protobuf(span, threshold, out),
        Format::OtlpJson => write_json(span, threshold, out),
    }
}

/// Writes a whole `item`, with the `threshold` in its span's `tracestate`.
pub fn write_whole_item(format: Format, item: &[u8], threshold: Threshold, out: &mut Vec<u8>) {
    let Some(Item { context, span, .. }) = Item::parse(format, item, None) else {
        return out.extend_from_slice(item);
    };
    let mut changed = Vec::new();
    write_span(format, span, threshold, &mut changed);
    write_item(format, context, &changed, |bytes| out.extend_from_slice(bytes));
}

/// The `encoder` for a trace with this `threshold`. A line has no field for that, and gets it when it is converted to OTLP.
pub fn encoder_for(format: Format, encoder: &Arc<Encoder>, threshold: Threshold) -> Arc<Encoder> {
    match (format, threshold) {
        (Format::Lines, Threshold(1..)) => {
            Encoder::clone(encoder).with_trace_state(with_threshold("", threshold)).into()
        }
        _ => encoder.clone(),
    }
}

fn write_protobuf(span: &[u8], threshold: Threshold, out: &mut Vec<u8>) {
    let (mut fields, mut state) = (Fields(span), &[][..]);
    let (mut copied, mut start) = (0, 0);
    while let Some(field) = fields.read() {
        let end = span.len() - fields.0.len();
        if let (TRACE_STATE, protobuf::Value::Bytes(found)) = field {
            out.extend_from_slice(&span[copied..start]);
            (state, copied) = (found, end);
        }
        start = end;
    }
    out.extend_from_slice(&span[copied..]);
    let state = with_threshold(&String::from_utf8_lossy(state), threshold);
    protobuf::put_header(TRACE_STATE, state.len(), out);
    out.extend_from_slice(state.as_bytes());
}

fn write_json(span: &[u8], threshold: Threshold, out: &mut Vec<u8>) {
    let mut state = String::new();
    out.push(b'{');
    json::Reader::new(span).object(|reader, key, start| {
        match (&*key.unescaped(), reader.value()?) {
            (b"traceState" | b"trace_state", json::Value::Text(text)) => {
                state = String::from_utf8_lossy(&text.unescaped()).into();
            }
            (b"traceState" | b"trace_state", _) => {}
            _ => out.extend(span[start..reader.offset()].iter().chain(b",")),
        }
        Some(())
    });
    let state = serde_json::Value::from(with_threshold(&state, threshold));
    out.extend_from_slice(format!(r#""traceState":{state}}}"#).as_bytes());
}

/// As W3C Trace Context demands, the changed member moves to the front, and a full list loses its last member.
fn with_threshold(state: &str, mut threshold: Threshold) -> String {
    let members = state.split(',').map(str::trim).filter(|it| !it.is_empty());
    let own = members.clone().find_map(|it| it.strip_prefix("ot=")).unwrap_or_default();
    let mut other_pairs = String::new();
    for pair in own.split(';').filter(|it| !it.is_empty()) {
        match pair.strip_prefix("th:") {
            Some(earlier) => {
                threshold = threshold.and(Threshold::parse(earlier).unwrap_or_default())
            }
            None => other_pairs.extend([";", pair]),
        }
    }
    let mut changed = format!("ot=th:{threshold}{other_pairs}");
    if changed.len() > "ot=".len() + VALUE_BYTES_MAX {
        return state.into();
    }
    let others = members.filter(|it| !it.starts_with("ot=")).take(MEMBERS_MAX - 1);
    changed.extend(others.flat_map(|member| [",", member]));
    changed
}

#[cfg(test)]
mod tests {
    use super::*;

    const HALF: Threshold = Threshold(1 << 55);

    #[test]
    fn a_tracestate_keeps_all_else_and_probabilities_multiply() {
        let cases = [
            ("", "ot=th:8"),
            ("a=1, b@c=th:2 ,,", "ot=th:8,a=1,b@c=th:2"),
            ("a=1,ot=rv:f0000000000000;th:c;x:y", "ot=th:e;rv:f0000000000000;x:y,a=1"),
            ("ot=th:0", "ot=th:8"),
            ("ot=th:+c", "ot=th:8"),
            ("ot=th:123456789abcdef", "ot=th:8"),
            ("ot=th:ffffffffffffff", "ot=th:ffffffffffffff"),
        ];
        cases.iter().for_each(|(state, changed)| assert_eq!(with_threshold(state, HALF), *changed));
    }

    #[test]
    fn a_tracestate_stays_within_its_limits() {
        let members = |count| Vec::from_iter((0..count).map(|it| format!("v{it}=1"))).join(",");
        assert_eq!(with_threshold(&members(32), HALF), format!("ot=th:8,{}", members(31)));
        let long = format!("ot=x:{}", "y".repeat(250));
        assert_eq!(with_threshold(&long, HALF), long);
    }

    #[test]
    fn a_span_has_the_field_once_in_either_encoding() {
        let changed = |format, span: &[u8]| {
            let mut out = Vec::new();
            write_span(format, span, HALF, &mut out);
            String::from_utf8(out).unwrap()
        };
        let protobuf = changed(Format::OtlpProto, b"\x12\x01i\x1a\x03a=1\x2a\x01n");
        assert_eq!(protobuf, "\x12\x01i\x2a\x01n\x1a\x0bot=th:8,a=1");
        let json = changed(
            Format::OtlpJson,
            br#"{ "trace_state": "a=\"", "links": [{"traceState": ""}] }"#,
        );
        assert_eq!(json, r#"{"links": [{"traceState": ""}],"traceState":"ot=th:8,a=\""}"#);
    }
}
