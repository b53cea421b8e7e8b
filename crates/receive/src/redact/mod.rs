//! Masks or hashes values in a request, before anything of it is stored.
//!
//! The request is rewritten field by field and not decoded, so unknown fields and text that is not UTF-8 stay as they
//! are. But for what [`outcome`] adds, the same request always gives the same bytes, so a retry at another receiver is still a copy.

mod keys;
mod outcome;
mod patterns;
mod spared;

use std::borrow::Cow;

use etg_conventions::STAMP;
use etg_span::otlp::protobuf::{Fields, Value, field_bytes, put_header};
use etg_span::otlp::{RECORD_BYTES_MAX, SpanFields, any_value};
use hmac::{Hmac, Mac};
use sha2::Sha256;

use self::keys::Keys;
use self::outcome::{ERROR_KEY, VALUE};
use self::patterns::Patterns;
use crate::refusal::Refusal;
use crate::settings::SpanSettings;

/// What the Collector's `redaction` processor writes.
const MASK: &[u8] = etg_conventions::MASK.as_bytes();
const HASH_BYTES: usize = 16;
/// A value that is nested in more messages than this is masked whole.
const DEPTH_MAX: usize = 100;
/// Takes the place of bytes that cannot be parsed, and so cannot be searched. Their message stays malformed.
const NO_FIELD: u8 = 0xff;
/// Hashes and masks can be longer than what they replace. A request may grow to twice its size, and by this much more.
const GROWTH_BYTES: usize = 4 << 20;
const STRING_VALUE: u32 = 1;
const SPAN_ATTRIBUTE: u32 = 9;
const KEY: u32 = 1;

/// Which values are replaced, and by what.
#[derive(Clone, Default)]
pub struct Redaction {
    masked_keys: Option<Keys>,
    hashed_keys: Option<(Keys, Hmac<Sha256>)>,
    masked_text: Option<Patterns>,
}

/// The messages of OTLP that can hold an attribute, and the text that is searched.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Request,
    ResourceSpans,
    Resource,
    ScopeSpans,
    Scope,
    Span,
    Event,
    Link,
    Status,
    KeyValue,
    AnyValue,
    Array,
    Map,
    Text,
    /// A key, or the name of a scope.
    Name,
    TraceState,
}

impl Kind {
    fn of_field(self, number: u32) -> Option<Self> {
        use Kind::*;
        Some(match (self, number) {
            (Request, 1) => ResourceSpans,
            (ResourceSpans, 1) => Resource,
            (ResourceSpans, 2 | 1000) => ScopeSpans,
            (ScopeSpans, 1) => Scope,
            (ScopeSpans, 2) => Span,
            (Span, 11) => Event,
            (Span, 13) => Link,
            (Span, 15) => Status,
            (Resource | Map, 1) | (Scope | Event, 3) | (Link, 4) | (Span, 9) => KeyValue,
            (KeyValue, 2) | (Array, 1) => AnyValue,
            (AnyValue, 5) => Array,
            (AnyValue, 6) => Map,
            (AnyValue, 1 | 7) | (Event | Status, 2) | (Span, 5) => Text,
            (KeyValue | Scope, 1) => Name,
            (Span | Link, 3) => TraceState,
            _ => return None,
        })
    }
}

impl Redaction {
    /// Masks the values of the attributes with these `keys`, and whatever matches one of the regular expressions in `text`.
    pub fn masking(keys: &[String], text: &[String]) -> Result<Self, regex::Error> {
        let masked_text = Patterns::new(text)?;
        Ok(Self { masked_keys: Keys::new(keys)?, hashed_keys: None, masked_text })
    }

    /// Also replaces the values of the attributes with these `keys` by their HMAC under `secret`.
    pub fn hashing(self, keys: &[String], secret: &[u8]) -> Result<Self, regex::Error> {
        let hmac = Hmac::new_from_slice(secret).expect("HMAC takes a secret of any length");
        Ok(Self { hashed_keys: Keys::new(keys)?.map(|keys| (keys, hmac)), ..self })
    }

    /// The size beyond which a request of `request_bytes` is refused once it is redacted, if none may exceed `bytes_max`.
    pub(crate) fn bytes_max(request_bytes: usize, bytes_max: usize) -> usize {
        bytes_max.min(2 * request_bytes + GROWTH_BYTES)
    }

    /// The redacted `request`, within the [`Room`](crate::validate::Room) that has these `bytes_max` and `has_more`.
    pub(crate) fn apply_within(
        &self,
        request: &[u8],
        settings: &SpanSettings,
        bytes_max: usize,
        has_more: &dyn Fn(usize) -> bool,
    ) -> Result<Vec<u8>, Refusal> {
        let bytes_max = Self::bytes_max(request.len(), bytes_max);
        let beyond_budget = (request.len() + bytes_max).saturating_sub(RECORD_BYTES_MAX);
        if beyond_budget > 0 && !has_more(beyond_budget) {
            return Err(Refusal::Overloaded);
        }
        self.apply(request, settings, bytes_max).ok_or(Refusal::TooLarge { bytes_max })
    }

    /// The redacted `request`, unless that takes more than `bytes_max`.
    fn apply(&self, request: &[u8], settings: &SpanSettings, bytes_max: usize) -> Option<Vec<u8>> {
        let out = Vec::with_capacity(request.len());
        let mut writer = Writer { redaction: self, settings, is_in_client: false, out, bytes_max };
        writer.message(Kind::Request, request, 0)?;
        Some(writer.out)
    }

    /// What replaces the whole value of an encoded `KeyValue`, if its key is one of the chosen.
    fn replacement(&self, pair: &[u8], is_in_client: bool) -> Option<Cow<'static, [u8]>> {
        let last = |number| {
            let fields = Fields(pair).intact().filter(|it| it.0 == number);
            fields.filter_map(|it| if let Value::Bytes(it) = it.1 { Some(it) } else { None }).last()
        };
        let key = last(KEY).filter(|&key| key != ERROR_KEY.as_bytes())?;
        let masked = self.masked_keys.as_ref().and_then(|keys| keys.choice(key, is_in_client));
        let hashed =
            self.hashed_keys.as_ref().filter(|(keys, _)| keys.choice(key, is_in_client) > masked);
        let Some((_, hmac)) = hashed else { return masked.map(|_| MASK.into()) };
        // One service may send an ID as a number, and another as text.
        let value: Cow<[u8]> = match Fields(last(VALUE)?).intact().last() {
            Some((_, Value::Bytes(bytes))) => bytes.into(),
            Some((_, Value::Varint(number))) => (number as i64).to_string().into_bytes().into(),
            Some((_, Value::Fixed64(bits))) => f64::from_bits(bits).to_string().into_bytes().into(),
            _ => return Some(MASK.into()),
        };
        let hash = hmac.clone().chain_update(value).finalize().into_bytes();
        Some(const_hex::encode(&hash[..HASH_BYTES]).into_bytes().into())
    }
}

/// Whether an encoded `Span` is a call, or a producer's or a consumer's, which are clients of their broker.
fn is_client(span: &[u8]) -> bool {
    const CLIENT_TO_CONSUMER: std::ops::RangeInclusive<i32> = 3..=5;
    SpanFields::read(span, |_| {}).is_some_and(|it| CLIENT_TO_CONSUMER.contains(&it.kind))
}

struct Writer<'a> {
    redaction: &'a Redaction,
    settings: &'a SpanSettings,
    /// Whether it is within a span of which [`is_client`] holds.
    is_in_client: bool,
    out: Vec<u8>,
    /// Each method returns `None` once the output is larger.
    bytes_max: usize,
}

impl Writer<'_> {
    fn message(&mut self, kind: Kind, message: &[u8], depth: usize) -> Option<()> {
        let replacement = match kind {
            Kind::Name | Kind::TraceState if self.redaction.masked_text.is_none() => {
                return self.push(message);
            }
            Kind::Name if spared::is_plain_name(message) => return self.push(message),
            Kind::Text | Kind::Name => return self.text(message),
            Kind::TraceState => return self.trace_state(message),
            Kind::AnyValue if depth > DEPTH_MAX => return self.string_value(MASK),
            Kind::KeyValue => self.redaction.replacement(message, self.is_in_client),
            _ => None,
        };
        let is_searched = self.redaction.masked_text.is_some() && replacement.is_none();
        if kind == Kind::KeyValue && is_searched && outcome::is_flag_or_status(message) {
            return self.push(message);
        }
        self.is_in_client |= kind == Kind::Span && is_client(message);
        let (message_start, mut fields) = (self.out.len(), Fields(message));
        while let before @ [_, ..] = fields.0 {
            let Some((number, value)) = fields.read() else { return self.push(&[NO_FIELD]) };
            let field = &before[..before.len() - fields.0.len()];
            let (Value::Bytes(content), Some(inner)) = (value, kind.of_field(number)) else {
                if kind == Kind::AnyValue && is_searched {
                    self.scalar(field)
                } else {
                    self.push(field)
                }?;
                continue;
            };
            let header = &field[..field.len() - content.len()];
            self.push(header)?;
            let start = self.out.len();
            match &replacement {
                Some(text) if number == VALUE => self.string_value(text)?,
                _ => self.message(inner, content, depth + 1)?,
            }
            if self.out.len() - start != content.len() {
                self.correct_length(header, start);
            }
        }
        if kind == Kind::Span {
            self.is_in_client = false;
            for (key, value) in outcome::hidden(message, &self.out[message_start..], self.settings)
            {
                self.span_attribute(key, &value)?;
            }
        }
        Some(())
    }

    fn span_attribute(&mut self, key: &str, text: &str) -> Option<()> {
        let (start, value_bytes) = (self.out.len(), field_bytes(text.len()));
        let stamp_bytes = STAMP.len() + 1;
        let pair_bytes = field_bytes(key.len()) + field_bytes(value_bytes) + stamp_bytes;
        put_header(SPAN_ATTRIBUTE, pair_bytes, &mut self.out);
        put_header(KEY, key.len(), &mut self.out);
        self.push(key.as_bytes())?;
        put_header(VALUE, value_bytes, &mut self.out);
        self.string_value(text.as_bytes())?;

        let bytes = u8::try_from(self.out.len() - start + stamp_bytes);
        self.push(STAMP)?;
        self.push(&[bytes.expect("a conclusion has only a few words")])
    }

    /// Writes a `field` of an `AnyValue`. A number or a truth in whose text a pattern is found becomes a string.
    fn scalar(&mut self, field: &[u8]) -> Option<()> {
        let mut masked = Writer { out: Vec::new(), bytes_max: usize::MAX, ..*self };
        let is_masked = any_value(field, None).flatten().is_some_and(|value| {
            value.as_text(|text| masked.text(text).is_some() && masked.out != text)
        });
        if is_masked { self.string_value(&masked.out) } else { self.push(field) }
    }

    /// Gives the field whose `header` ends at `start` the length of all that was written since.
    fn correct_length(&mut self, header: &[u8], start: usize) {
        let tag_bytes = header.iter().take_while(|&&byte| byte >= 0x80).count() + 1;
        let mut length = Vec::new();
        prost::encoding::encode_varint((self.out.len() - start) as u64, &mut length);
        self.out.splice(start - header.len() + tag_bytes..start, length);
    }

    fn text(&mut self, text: &[u8]) -> Option<()> {
        let mut copied = 0;
        if let Some(patterns) = &self.redaction.masked_text {
            patterns.for_each_match(text, |found| {
                self.push(&text[copied..found.start])?;
                copied = found.end;
                self.push(MASK)
            })?;
        }
        self.push(&text[copied..])
    }

    /// Searches each member of a `tracestate` by itself. No key may have a mask in it, so a member whose key is matched is left out.
    fn trace_state(&mut self, state: &[u8]) -> Option<()> {
        let mut separator = &b""[..];
        for member in state.split(|&it| it == b',') {
            let start = self.out.len();
            self.push(separator)?;
            for (field, is_spared) in spared::fields_of_member(member) {
                if is_spared { self.push(field) } else { self.text(field) }?;
            }
            let key = member.split_inclusive(|&it| it == b'=').next().unwrap_or_default();
            if self.out[start + separator.len()..].starts_with(key) {
                separator = b",";
            } else {
                self.out.truncate(start);
            }
        }
        Some(())
    }

    fn string_value(&mut self, text: &[u8]) -> Option<()> {
        put_header(STRING_VALUE, text.len(), &mut self.out);
        self.push(text)
    }

    fn push(&mut self, bytes: &[u8]) -> Option<()> {
        (self.out.len() + bytes.len() <= self.bytes_max).then(|| self.out.extend_from_slice(bytes))
    }
}

#[cfg(test)]
mod tests {
    use etg_otlp::ExportTraceServiceRequest;
    use etg_span::Rules;
    use proptest::prelude::*;
    use prost::Message;
    use serde_json::{Value as Json, json};

    use super::*;

    fn redaction() -> Redaction {
        let keys = ["card.*", "err*", "db.statement"].map(String::from);
        let masking = Redaction::masking(&keys, &[r"\w+@\w+\.com".into(), "(secret)?".into()]);
        masking.unwrap().hashing(&["user.id".into()], b"Jefe").unwrap()
    }

    /// A request with the attribute in every place that can have one, and with `text` in every name and message.
    fn request(key: &str, value: Json, text: &str) -> Vec<u8> {
        let pair = json!({"key": key, "value": value});
        let nested = json!({"arrayValue": {"values": [{"kvlistValue": {"values": [pair]}}]}});
        let all = json!([pair, {"key": "nested", "value": nested}]);
        let (trace, span) = ("01".repeat(16), "02".repeat(8));
        let span = json!({
            "traceId": trace, "spanId": span, "name": text, "attributes": all,
            "events": [{"name": text, "attributes": all}], "status": {"message": text},
            "links": [{"traceId": trace, "spanId": span, "attributes": all}],
        });
        let scopes = json!([{"scope": {"attributes": all}, "spans": [span, span]}]);
        let request =
            json!({"resourceSpans": [{"resource": {"attributes": all}, "scopeSpans": scopes}]});
        serde_json::from_value::<ExportTraceServiceRequest>(request).unwrap().encode_to_vec()
    }

    fn with_only(span: Json) -> Vec<u8> {
        let request = json!({"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]});
        serde_json::from_value::<ExportTraceServiceRequest>(request).unwrap().encode_to_vec()
    }

    fn text(text: &str) -> Json {
        json!({"stringValue": text})
    }

    fn apply(request: &[u8]) -> Vec<u8> {
        redacted(&redaction(), request)
    }

    fn redacted(redaction: &Redaction, request: &[u8]) -> Vec<u8> {
        redaction.apply(request, &Rules::new(&[]).into(), usize::MAX).unwrap()
    }

    #[test]
    fn chosen_values_are_replaced_wherever_they_are_and_others_stay() {
        for (key, sent, stored) in [
            ("card.number", json!({"intValue": "4"}), text("****")),
            ("db.query.text", text(&"long ".repeat(9_000)), text("****")),
            // Test case 2 of RFC 4231.
            (
                "user.id",
                text("what do ya want for nothing?"),
                text("5bdcc146bf60754e6a042426089575c7"),
            ),
            ("note", text("from a@b.com to c@d.com."), text("from **** to ****.")),
            ("my.card.number", text("4"), text("4")),
            ("error", json!({"boolValue": true}), json!({"boolValue": true})),
        ] {
            assert!(
                apply(&request(key, sent, "for a@b.com")) == request(key, stored, "for ****"),
                "{key}"
            );
        }
    }

    #[test]
    fn a_number_has_the_hash_of_its_text() {
        let [number, digits] =
            [json!({"intValue": "-7"}), text("-7")].map(|it| request("user.id", it, ""));
        assert_eq!(apply(&number), apply(&digits));
        assert_eq!(
            redaction().apply(&number, &Rules::new(&[]).into(), number.len()),
            None,
            "hashes make it longer"
        );
    }

    #[test]
    fn what_cannot_be_searched_is_not_kept() {
        let wrap = |content: Vec<u8>, &number: &u32| {
            let mut field = Vec::new();
            put_header(number, content.len(), &mut field);
            [field, content].concat()
        };
        let deep = [1].iter().chain(&[1, 5].repeat(5_000)).fold(b"private".into(), wrap);
        for value in [deep, b"\x0a\x7fprivate".into()] {
            let request = [2, 9, 2, 2, 1].iter().fold(value, wrap);
            assert!(!apply(&request).windows(7).any(|it| it == b"private"));
        }
    }

    fn masked(keys: &[&str], patterns: &[&str], request: &[u8]) -> Vec<u8> {
        let [keys, patterns] =
            [keys, patterns].map(|it| Vec::from_iter(it.iter().map(|&it| it.into())));
        redacted(&Redaction::masking(&keys, &patterns).unwrap(), request)
    }

    fn contains(bytes: &[u8], part: &[u8]) -> bool {
        bytes.windows(part.len()).any(|it| it == part)
    }

    #[test]
    fn a_key_is_masked_under_each_of_its_names() {
        for (chosen, sent, is_masked) in [
            ("db.query.*", "db.statement", true),
            ("url.*", "http.url", true),
            ("*.statement", "db.query.text", true),
            ("url.query", "http.target", true),
            ("http.target", "url.query", true),
            ("url.query", "url.path", false),
            ("user.*", "enduser.id", true),
            ("http.user_agent", "browser.user_agent", true),
            ("http.request.header.x-api-key", "http.request.header.x_api_key", true),
            ("*.x_api_key", "http.request.header.x-api-key", true),
            ("db.query.*", "db.operation.parameter.0", true),
            ("a-b", "a_b", false),
        ] {
            let stored = masked(&[chosen], &[], &request(sent, text("private"), ""));
            assert_eq!(contains(&stored, b"private"), !is_masked, "{chosen} and {sent}");
        }
    }

    #[test]
    fn a_key_that_is_named_for_hashing_is_not_masked_as_another_keys_other_name() {
        for (masked, hashed, is_hashed) in [
            ("enduser.*", "user.id", true),
            ("http.*", "client.address", true),
            ("*.x_user", "http.request.header.x-user", true),
            ("user.*", "user.id", false),
        ] {
            let redaction = Redaction::masking(&[masked.into()], &[]).unwrap();
            let redaction = redaction.hashing(&[hashed.into()], b"secret").unwrap();
            let stored = redacted(&redaction, &request(hashed, text("private"), ""));
            assert!(!contains(&stored, b"private"));
            assert_eq!(contains(&stored, MASK), !is_hashed, "{masked} and {hashed}");
        }
    }

    #[test]
    fn an_old_name_for_either_end_of_a_connection_is_masked_only_for_the_chosen_end() {
        const UNKNOWN: u8 = 0;
        const SERVER: u8 = 2;
        const CLIENT: u8 = 3;
        for (chosen, sent, kind, is_masked) in [
            ("client.address", "net.peer.name", SERVER, true),
            ("client.address", "net.peer.name", UNKNOWN, true),
            ("client.address", "net.peer.name", CLIENT, false),
            ("client.*", "net.peer.port", CLIENT, false),
            ("net.host.*", "server.address", SERVER, true),
            ("net.host.*", "server.address", CLIENT, false),
            ("server.address", "net.peer.name", CLIENT, true),
        ] {
            let pair = json!({"key": sent, "value": text("private")});
            let span = json!({"traceId": "01".repeat(16), "kind": kind, "attributes": [pair]});
            let stored = masked(&[chosen], &[], &with_only(span));
            assert_eq!(contains(&stored, b"private"), !is_masked, "{chosen}, {sent} and {kind}");
        }
    }

    #[test]
    fn patterns_search_keys_scopes_and_trace_states_but_spare_plain_names_and_the_threshold() {
        let request = |key: &str, state: &str| {
            let all = json!([{"key": key, "value": text("")}]);
            let links = json!([{"traceState": state, "attributes": all}]);
            let span = json!({"traceState": state, "attributes": all, "links": links});
            let scopes = json!([{"scope": {"name": key}, "spans": [span]}]);
            let request = json!({"resourceSpans": [{"scopeSpans": scopes}]});
            serde_json::from_value::<ExportTraceServiceRequest>(request).unwrap().encode_to_vec()
        };
        for (pattern, sent, stored) in [
            (r"\w+@\w+", ["to.ann@example", "a=1, to=ann@example"], ["to.****", "a=1, to=****"]),
            ("[0-9]+", ["card.41111111", "ot=th:08,a=41"], ["card.****", "ot=th:08,a=****"]),
            ("[0-9]+", ["k8s.pod.name", "ot=th:8;id:41"], ["k8s.pod.name", "ot=th:8;id:****"]),
            ("user=.*", ["user=ann", "user=ann,a=1"], ["****", "a=1"]),
            (r"\w+@\w+", ["@scope/name", "ann@example=1,a=1"], ["@scope/name", "a=1"]),
            (
                ".+",
                ["http.request.header.x-b3-traceid", ""],
                ["http.request.header.x-b3-traceid", ""],
            ),
        ] {
            let found = masked(&[], &[pattern], &request(sent[0], sent[1]));
            assert!(found == request(stored[0], stored[1]), "{}", found.escape_ascii());
        }
        let stored = masked(&["card.*"], &["[0-9]+"], &request("card.41111111", ""));
        assert!(contains(&stored, b"card.****") && !contains(&stored, b"4111"));
    }

    #[test]
    fn a_pattern_goes_on_over_bytes_that_are_not_utf8() {
        let mut sent = request("a", text("password=?private"), "password=??private");
        sent.iter_mut().skip(16).filter(|it| **it == b'?').for_each(|it| *it = 0xe4);
        for pattern in ["password=.*", r"password=\S+", "password=[^&]+"] {
            assert!(
                masked(&[], &[pattern], &sent) == request("a", text("****"), "****"),
                "{pattern}"
            );
        }
    }

    /// Whether a stored span with these `tags` and this status `message` has failed, and what it says of its end.
    fn verdict(redaction: &Redaction, tags: &Json, message: &str) -> [bool; 5] {
        let rules = ["http.status_code>=500", "debt>1000"].map(|it| it.parse().unwrap());
        let rules = Rules::new(&rules);
        let attributes = Vec::from_iter(tags.as_object().unwrap().iter().map(|(key, value)| {
            json!({"key": key, "value": value.as_str().map_or(json!({"intValue": value.to_string()}), text)})
        }));
        let span = json!({"traceId": "01".repeat(16), "attributes": attributes, "status": {"message": message}});
        let sent = with_only(span);
        let stored = redaction.apply(&sent, &rules.clone().into(), usize::MAX).unwrap();
        let span = [1, 2, 2]
            .iter()
            .fold(&stored[..], |it, &number| Fields(it).all(number).next().unwrap());
        let mut ending = etg_conventions::Ending::default();
        let fields = etg_span::otlp::SpanFields::read(span, |pair| {
            let (name, value) = etg_span::otlp::key_and_value(pair).unwrap();
            if let Some(key) = etg_conventions::Key::of(name) {
                value.as_text(|text| {
                    ending.read(key, text.into());
                    true
                });
            }
        });
        [
            etg_span::otlp::Facts::of(etg_span::Format::OtlpProto, span, Some(&rules))
                .unwrap()
                .is_error,
            ending.says_abandoned()
                || ending.is_unavailable_by_timeout(fields.unwrap().status_message),
            ending.is_abandoned_by_proxy(),
            ending.has_proxy_status(),
            ending.is_unavailable(),
        ]
    }

    #[test]
    fn a_span_still_says_that_it_has_failed_or_timed_out() {
        let [all, digits, anything] = ["*", "[0-9]+", ".+"].map(|it| [it.to_owned()]);
        let redactions = [
            Redaction::masking(&all, &[]),
            Redaction::masking(&[], &digits),
            Redaction::masking(&[], &anything),
            Redaction::default().hashing(&all, b"secret"),
        ];
        for redaction in redactions.map(Result::unwrap) {
            for (tags, message) in [
                (json!({"error": "1"}), ""),
                (json!({"debt": 2000}), ""),
                (json!({"debt": 1, "http.status_code": "200"}), "timeout"),
                (json!({"http.status_code": 504}), ""),
                (json!({"http.status_code": "503", "response_flags": "UT"}), ""),
                (json!({"rpc.grpc.status_code": 4}), ""),
                (json!({"rpc.grpc.status_code": 14}), "HTTP status 504"),
                (json!({"error.type": "CancelledError"}), ""),
            ] {
                let sent = verdict(&Redaction::default(), &tags, message);
                assert_eq!(verdict(&redaction, &tags, message), sent, "{tags}");
            }
        }
    }

    proptest! {
        #[test]
        fn no_part_of_a_planted_card_is_left_in_any_type_or_place(
            card in 4_000_000_000_000_000..5_000_000_000_000_000_u64,
            own in prop::sample::select(&["[0-9]{16}", r"\b\d{16}\b", r"\Q4\E[\d-.]{15}"]),
            others in prop::sample::subsequence(&["x*", "[0-9]{10}", r"\d{3}", ".4"], 0..4),
            place: prop::sample::Index,
            around in prop::sample::select(&["", " ", "カ", "é"]),
        ) {
            let (mut patterns, digits) = (others, card.to_string());
            patterns.insert(place.index(patterns.len() + 1), own);
            let words = format!("{around}{card}{around}");
            let values = [json!({"intValue": digits}), json!({"doubleValue": card as f64}), text(&words)];
            let all = values.iter().cloned().chain([json!({"arrayValue": {"values": values}})]);
            let stored = masked(&[], &patterns, &Vec::from_iter(all.flat_map(|it| request("a", it, &words))));
            let stored = json!(ExportTraceServiceRequest::decode(&stored[..]).unwrap()).to_string();
            let left = regex::Regex::new(r#"(Value|name|message)":"?[^"{]*[0-9]"#).unwrap();
            prop_assert_eq!(left.find(&stored).map(|it| it.as_str()), None);
        }

        #[test]
        fn all_is_masked_that_one_pattern_or_their_alternation_matches(
            patterns in prop::collection::vec(r"([a-f.]|\[b-h\]|\\w){1,3}", 1..4),
        ) {
            let sent = "abcädefgh";
            let stored = masked(&[], &Vec::from_iter(patterns.iter().map(|it| &**it)), &request("a", text(""), sent));
            let stored = ExportTraceServiceRequest::decode(&stored[..]).unwrap();
            let name = &stored.resource_spans[0].scope_spans[0].spans[0].name;
            for pattern in patterns.iter().chain([&patterns.join("|")]) {
                for found in regex::Regex::new(pattern).unwrap().find_iter(sent) {
                    prop_assert!(!name.contains(|it| found.as_str().contains(it)), "{name}");
                }
            }
        }

        #[test]
        fn damage_that_a_decoder_would_pass_stays_decodable(at: prop::sample::Index, byte: u8) {
            let mut request = request("user.id", text("7"), "a@b.com");
            *at.get_mut(&mut request) = byte;
            let [before, after] = [request.clone(), apply(&request)].map(|it| ExportTraceServiceRequest::decode(&it[..]));
            prop_assert!(before.is_err() || after.is_ok());
        }
    }
}
