//! Keeps redaction from hiding that a span has failed, has timed out, or has called a silent peer.
//!
//! A span that no longer fails would lose its trace, and one that no longer shows a timeout would have its trace released before
//! the callee's spans have come. One that no longer names a silent peer would be held and marked for nothing.
//! The values that say so are replaced like any other. The span then gets an attribute that has the
//! conclusion alone: `error=true`, or [`Key::Ending`]. It is [stamped](etg_conventions::STAMP), so that a retry under other settings is still a copy.

use etg_conventions::{BY_RULE, Key, SILENT_PEER};
use etg_hold::{SpanFacts, SpanKind};
use etg_span::Format;
use etg_span::attribute::Attribute;
use etg_span::otlp::protobuf::Fields;
use etg_span::otlp::{Facts, key_and_value};

use crate::settings::SpanSettings;

/// This attribute makes its span an error, so it is never chosen by its key.
pub const ERROR_KEY: &str = "error";
/// The number of the field in a `KeyValue`.
pub const VALUE: u32 = 2;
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
    let is_error_hidden = fails(sent) && !fails(redacted);
    // These are what the hold goes by, which takes no span for a failure that only a user's rule matches.
    let facts = |span| SpanFacts::of_any_span(Format::OtlpProto, span).map(|it| it.1);
    let Some((sent, redacted)) = facts(sent).zip(facts(redacted)) else { return attributes };
    if is_error_hidden || sent.is_error && !redacted.is_error {
        attributes.push((ERROR_KEY, "true".into()));
    }
    let calls_silent_peer = |span: &SpanFacts| {
        matches!(span.kind, SpanKind::Client | SpanKind::Producer)
            && span.has_silent_peer(silent_peers)
    };
    let ending = sent.ending_in_words();
    let is_ending_hidden = !ending.is_empty() && ending != redacted.ending_in_words();
    let is_peer_hidden = calls_silent_peer(&sent) && !calls_silent_peer(&redacted);
    let words = [
        is_ending_hidden.then_some(&*ending),
        is_peer_hidden.then_some(SILENT_PEER),
        (is_error_hidden && !sent.is_error).then_some(BY_RULE),
    ];
    let words = Vec::from_iter(words.into_iter().flatten()).join(",");
    if !words.is_empty() {
        attributes.push((Key::Ending.names()[0], words));
    }
    attributes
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

    #[test]
    fn so_is_that_of_a_call_which_fails_by_its_attribute() {
        let call = |exception: &str| {
            let pair = |key, text| json!([{"key": key, "value": {"stringValue": text}}]);
            let events = json!([{"attributes": pair("exception.message", exception)}]);
            let span = json!({"traceId": "01".repeat(16), "kind": 3, "events": events, "attributes": pair("error", "true")});
            serde_json::from_value::<Span>(span).unwrap().encode_to_vec()
        };
        let settings = etg_span::Rules::new(&[]).into();
        let kept = hidden(&call("Read timed out"), &call("****"), &settings);
        assert_eq!(kept, [("etg.ending", "timeout".into())]);
    }
}

#[cfg(test)]
mod peer_tests {
    use opentelemetry_proto::tonic::trace::v1::Span;
    use prost::Message;
    use serde_json::json;

    use super::*;

    /// One of them may always send its spans, and the other never.
    #[test]
    fn masked_peers_that_one_place_calls_stay_apart() {
        let call = |host: &str| {
            let attribute = json!({"key": "server.address", "value": {"stringValue": host}});
            let span = json!({"traceId": "01".repeat(16), "name": "POST", "kind": 3, "attributes": [attribute]});
            serde_json::from_value::<Span>(span).unwrap().encode_to_vec()
        };
        let settings = etg_span::Rules::new(&[]).into();
        let [bank, sms] = ["bank", "sms"].map(|it| hidden(&call(it), &call("****"), &settings));
        assert_ne!(bank, sms, "nothing tells the two apart");
    }
}
