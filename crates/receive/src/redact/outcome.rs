//! Keeps redaction from hiding that a span has failed, has timed out, or has called a silent peer.
//!
//! A span that no longer fails would lose its trace, and one that no longer shows a timeout would have its trace released before
//! the callee's spans have come. One that no longer names a silent peer would be held and marked for nothing.
//! The values that say so are replaced like any other. The span then gets an attribute that has the
//! conclusion alone: `error=true`, or [`Key::Ending`]. It is [stamped](etg_conventions::STAMP), so that a retry under other settings is still a copy.

use etg_conventions::{EXCEPTION_KEYS, Ending, Key, PEER_KEYS, SILENT_PEER};
use etg_hold::{SpanFacts, SpanKind};
use etg_span::Format;
use etg_span::attribute::Attribute;
use etg_span::otlp::protobuf::Fields;
use etg_span::otlp::{Facts, SpanFields, key_and_value};

use crate::settings::SpanSettings;

/// This attribute makes its span an error, so it is never chosen by its key.
pub const ERROR_KEY: &str = "error";
/// The number of the field in a `KeyValue`.
pub const VALUE: u32 = 2;
/// OTLP's numbers for the kind of a call, and for the status of a failure.
const CLIENT: i32 = 3;
const STATUS_ERROR: i32 = 2;
/// The statuses of HTTP, gRPC and JSON-RPC.
const STATUS_CODES: std::ops::Range<i64> = -32_768..1_000;

/// Whether an encoded `KeyValue` is the flag `error`, or a status code that was sent as a number. Patterns do not search
/// these, which hold no secret, so that one for digits leaves policies and span metrics their statuses.
pub fn is_flag_or_status(pair: &[u8]) -> bool {
    // A decoder ignores all but the last value, but the others would be stored too.
    let has_one_value = || Fields(pair).all(VALUE).flat_map(|it| Fields(it).intact()).count() == 1;
    let is_one = match key_and_value(pair) {
        Some((key, Attribute::Bool(_) | Attribute::Text(b"1" | b"true"))) => {
            key == ERROR_KEY.as_bytes()
        }
        Some((key, number @ (Attribute::Integer(_) | Attribute::Double(_)))) => {
            matches!(Key::of(key), Some(Key::HttpStatus | Key::RpcStatus))
                && number
                    .number()
                    .and_then(|it| it.integer())
                    .is_some_and(|it| STATUS_CODES.contains(&it))
        }
        _ => false,
    };
    is_one && has_one_value()
}

/// The keys and values to add to the `redacted` form of the span that was `sent`.
pub fn hidden(
    sent: &[u8],
    redacted: &[u8],
    settings: &SpanSettings,
) -> Vec<(&'static str, String)> {
    let SpanSettings { rules, silent_peers } = settings;
    let mut attributes = Vec::new();
    if sent == redacted {
        return attributes;
    }
    let fails =
        |span| Facts::of(Format::OtlpProto, span, Some(rules)).is_some_and(|it| it.is_error);
    if fails(sent) && !fails(redacted) {
        attributes.push((ERROR_KEY, "true".into()));
    }
    let calls_silent_peer = |span| {
        SpanFacts::of_span(Format::OtlpProto, span).and_then(|it| it.1).is_some_and(|it| {
            matches!(it.kind, SpanKind::Client | SpanKind::Producer)
                && it.has_silent_peer(silent_peers)
        })
    };
    let ending = ending_in_words(sent);
    let is_ending_hidden = !ending.is_empty() && ending != ending_in_words(redacted);
    let is_peer_hidden =
        !silent_peers.is_empty() && calls_silent_peer(sent) && !calls_silent_peer(redacted);
    let words = [is_ending_hidden.then_some(&*ending), is_peer_hidden.then_some(SILENT_PEER)];
    let words = Vec::from_iter(words.into_iter().flatten()).join(",");
    if !words.is_empty() {
        attributes.push((Key::Ending.names()[0], words));
    }
    attributes
}

fn ending_in_words(span: &[u8]) -> String {
    let mut ending = Ending::default();
    let meaning = |pair| {
        let (name, value) = key_and_value(pair)?;
        let key = Key::of(name)?;
        Some((key, if let Attribute::Text(text) = value { text.into() } else { value.number()? }))
    };
    let fields = SpanFields::read(span, |pair| {
        if let Some((key, value)) = meaning(pair) {
            ending.read(key, value);
        }
    });
    let fields = fields.unwrap_or_default();
    if fields.kind == CLIENT && fields.status_code == STATUS_ERROR {
        let mut peer = Vec::new();
        _ = SpanFields::read(span, |pair| {
            if let Some((name, Attribute::Text(text))) = key_and_value(pair)
                && Key::of(name).is_some_and(|it| PEER_KEYS.contains(&it))
            {
                peer.push(text);
            }
        });
        exceptions(&fields)
            .chain([fields.status_message])
            .for_each(|it| ending.read_reason(it, &peer));
    }
    ending.in_words(fields.status_message)
}

/// The types and the messages of the exceptions in the events of `span`.
fn exceptions<'a>(span: &SpanFields<'a>) -> impl Iterator<Item = &'a [u8]> {
    const ATTRIBUTE: u32 = 3;
    let pairs = span.events().flat_map(|event| Fields(event).all(ATTRIBUTE));
    pairs.filter_map(|pair| match key_and_value(pair)? {
        (key, Attribute::Text(text)) if EXCEPTION_KEYS.contains(&key) => Some(text),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use opentelemetry_proto::tonic::trace::v1::Span;
    use prost::Message;
    use serde_json::json;

    use super::*;

    #[test]
    fn a_timeout_that_only_a_masked_exception_tells_of_is_kept() {
        let call = |message: &str, exception: &str| {
            let attribute =
                json!({"key": "exception.message", "value": {"stringValue": exception}});
            let (events, status) =
                (json!([{"attributes": [attribute]}]), json!({"code": 2, "message": message}));
            let span =
                json!({"traceId": "01".repeat(16), "kind": 3, "events": events, "status": status});
            serde_json::from_value::<Span>(span).unwrap().encode_to_vec()
        };
        let kept =
            |sent: Vec<u8>| hidden(&sent, &call("****", "****"), &etg_span::Rules::new(&[]).into());
        for sent in [call("Read timed out", ""), call("", "Read timed out")] {
            assert_eq!(kept(sent), [("etg.ending", "timeout".into())]);
        }
        assert_eq!(kept(call("refused", "refused")), []);
    }
}
