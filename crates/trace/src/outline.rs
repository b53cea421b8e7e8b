//! Skims a span or a resource in protobuf for an index, which needs the text of every tag but keeps none.
//!
//! As in `in_place`, whatever is unusual is left to the general decoder.

use etg_span::Rules;
use etg_span::otlp::SpanFields;
use etg_span::otlp::protobuf::Value::{Bytes, Fixed64, Varint};
use etg_span::otlp::protobuf::{Fields, field_bytes, put_header};

use crate::span::{EVENT_KEY, SERVICE_KEY, is_outlined};
use crate::{Span, Value, from_otlp, in_place};

/// A larger attribute that may be a list is unusual, since a decoded list can take fifty times the memory of its bytes.
const LIST_BYTES_MAX: usize = 4 << 10;

/// See [`Decoder::skim`](crate::Decoder::skim).
#[inline(always)]
pub(crate) fn of_span<'a>(
    message: &'a [u8],
    rules: &Rules,
    mut visit: impl FnMut(&[u8], &[u8]),
) -> Option<Span<'a>> {
    let (mut tags, mut is_usual) = (Vec::new(), true);
    let (span, is_error) = SpanFields::read_and_test(
        message,
        rules,
        #[inline(always)]
        |pair| match show_attribute(pair, &mut visit) {
            Some(key) if is_outlined(key) => tags.extend(in_place::tag(pair)),
            key => is_usual &= key.is_some(),
        },
    )?;
    span.events().try_for_each(|event| show_event(event, &mut visit))?;
    let kind = from_otlp::kind(span.kind);
    let (message, state) = (text(span.status_message)?, text(span.trace_state)?);
    for (key, value) in from_otlp::own_texts(kind, span.status_code, message, state) {
        if !value.is_empty() {
            visit(key.as_bytes(), value.as_bytes());
        }
    }
    is_usual.then_some(Span {
        id: from_otlp::span_id(span.id),
        parent_id: Some(from_otlp::span_id(span.parent)).filter(|&id| id != 0),
        operation: text(span.name)?.into(),
        kind,
        start_nanos: span.start_nanos,
        duration_nanos: span.end_nanos.saturating_sub(span.start_nanos),
        is_error,
        tags,
        ..Span::default()
    })
}

fn show_event(message: &[u8], visit: &mut impl FnMut(&[u8], &[u8])) -> Option<()> {
    let (mut fields, mut name) = (Fields(message), "");
    while !fields.0.is_empty() {
        match fields.read()? {
            (2, Bytes(bytes)) => name = text(bytes)?,
            (3, Bytes(pair)) => _ = show_attribute(pair, visit)?,
            (1, Fixed64(_)) | (4, Varint(_)) => {}
            _ => return None,
        }
    }
    visit(EVENT_KEY.as_bytes(), name.as_bytes());
    Some(())
}

/// Shows the key and the text of a `KeyValue` to `visit`, and returns the key. Nearly every one is a short key with a short
/// string or an integer, all in ASCII.
#[inline(always)]
fn show_attribute<'a>(pair: &'a [u8], visit: &mut impl FnMut(&[u8], &[u8])) -> Option<&'a [u8]> {
    if let [0x0a, key_bytes @ ..0x80, ref rest @ ..] = *pair
        && let Some((key, &[0x12, any_bytes @ ..0x80, ref any @ ..])) =
            rest.split_at_checked(key_bytes.into())
        && any.len() == usize::from(any_bytes)
    {
        match *any {
            [0x0a, bytes, ref text @ ..] if text.len() == usize::from(bytes) && is_ascii(pair) => {
                visit(key, text);
                return Some(key);
            }
            [0x18, ..] if is_ascii(key) => {
                let mut choices = Fields(any);
                let (Some((_, Varint(number))), []) = (choices.read(), choices.0) else {
                    return None;
                };
                visit(key, itoa::Buffer::new().format(number as i64).as_bytes());
                return Some(key);
            }
            _ => {}
        }
    }
    show_any_attribute(pair, visit)
}

#[inline(never)]
fn show_any_attribute<'a>(
    pair: &'a [u8],
    visit: &mut impl FnMut(&[u8], &[u8]),
) -> Option<&'a [u8]> {
    let mut fields = Fields(pair);
    if let (Some((1, Bytes(key))), Some((2, Bytes(any))), []) =
        (fields.read(), fields.read(), fields.0)
        && let Some(list) = text(key).and_then(|_| list_of_words(any))
    {
        visit(key, &list);
        return Some(key);
    }
    let is_string = |any| only_field(any, 1).is_some();
    if pair.len() > LIST_BYTES_MAX && !Fields(pair).all(2).all(is_string) {
        return None;
    }
    let (key, value) = (Fields(pair).all(1).next()?, in_place::tag(pair)?.value);
    visit(key, value.text().as_bytes());
    Some(key)
}

/// The JSON of an `AnyValue` that is a list of strings which need no escapes, as the arguments of a process are.
fn list_of_words(any: &[u8]) -> Option<Vec<u8>> {
    let (mut elements, mut json) = (Fields(only_field(any, 5)?), Vec::with_capacity(any.len()));
    json.push(b'[');
    while !elements.0.is_empty() {
        let (1, Bytes(element)) = elements.read()? else { return None };
        let is_special = |&it: &u8| !(b' '..=b'~').contains(&it) | (it == b'"') | (it == b'\\');
        let word = only_field(element, 1)
            .filter(|it| !it.iter().fold(false, |any, it| any | is_special(it)))?;
        let comma: &[u8] = if json.len() > 1 { b"," } else { b"" };
        [comma, b"\"", word, b"\""].into_iter().for_each(|it| json.extend_from_slice(it));
    }
    json.push(b']');
    Some(json)
}

/// The bytes of the field with this `number`, if the `message` has nothing else.
fn only_field(message: &[u8], number: u32) -> Option<&[u8]> {
    let mut fields = Fields(message);
    match (fields.read()?, fields.0) {
        ((found, Bytes(bytes)), []) if found == number => Some(bytes),
        _ => None,
    }
}

/// The standard library's test goes through short texts byte by byte.
#[inline(always)]
fn is_ascii(bytes: &[u8]) -> bool {
    let Some(&last) = bytes.last_chunk() else { return bytes.is_ascii() };
    let words = bytes.as_chunks().0.iter().map(|&it| u128::from_ne_bytes(it));
    words.fold(u128::from_ne_bytes(last), |all, word| all | word) & u128::from_ne_bytes([0x80; 16])
        == 0
}

#[inline(always)]
fn text(bytes: &[u8]) -> Option<&str> {
    if bytes.is_empty() { Some("") } else { str::from_utf8(bytes).ok() }
}

/// A resource in protobuf that is usual, and names its service.
pub struct PlainResource<'a> {
    /// The name of that service.
    pub service: &'a str,
    service_attribute: &'a [u8],
}

impl<'a> PlainResource<'a> {
    /// Reads the [context](etg_span::otlp::Item::context) that has a resource, and shows the key and the text of each of its tags
    /// to `visit`. If it is not plain, what was shown does not count.
    #[inline(always)]
    pub fn read(context: &'a [u8], mut visit: impl FnMut(&[u8], &[u8])) -> Option<Self> {
        let (mut fields, mut service_attribute) = (in_place::inner(context)?, None);
        while !fields.0.is_empty() {
            match fields.read()? {
                (1, Bytes(pair)) => {
                    show_attribute(pair, &mut |key, value| match service_attribute {
                        None if key == SERVICE_KEY.as_bytes() => service_attribute = Some(pair),
                        _ => visit(key, value),
                    })?;
                }
                (2, Varint(_)) => {}
                _ => return None,
            }
        }
        let service_attribute = service_attribute?;
        match in_place::tag(service_attribute)?.value {
            Value::Text(std::borrow::Cow::Borrowed(service)) => {
                Some(Self { service, service_attribute })
            }
            _ => None,
        }
    }

    /// The context of a resource that has nothing but this one's service.
    pub fn with_only_service(&self) -> Vec<u8> {
        let resource_bytes = field_bytes(self.service_attribute.len());
        let mut context = Vec::with_capacity(field_bytes(resource_bytes));
        put_header(1, resource_bytes, &mut context);
        put_header(1, self.service_attribute.len(), &mut context);
        context.extend_from_slice(self.service_attribute);
        context
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use etg_span::Format;
    use etg_span::otlp::{Item, write_item};

    use super::*;
    use crate::Decoder;
    use crate::in_place::tests::REQUEST;

    type Tags = BTreeSet<(Vec<u8>, Vec<u8>)>;

    /// The sample, and then all that differs from it in one byte.
    fn variants(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
        let changes = (0..bytes.len()).flat_map(|at| (0..=255).map(move |byte| (at, byte)));
        let changed = |(at, byte): (usize, u8)| [&bytes[..at], &[byte], &bytes[at + 1..]].concat();
        std::iter::once(bytes.to_vec()).chain(changes.map(changed))
    }

    fn decoded(resource: &[u8], span: &[u8]) -> (Span<'static>, Tags) {
        let mut item = Vec::new();
        write_item(Format::OtlpProto, [&[], resource, &[]], span, |it| item.extend_from_slice(it));
        let span = Decoder::new(Format::OtlpProto, Rules::new(&[])).of_otlp(&item).unwrap();
        let tags = span.searched_tags_but_service().map(|it| (it.0.into(), it.1.as_bytes().into()));
        let tags = tags.collect();
        (span, tags)
    }

    #[test]
    fn whatever_it_takes_has_the_outline_and_the_tags_that_the_general_decoder_gives() {
        let rules = Rules::new(&[]);
        let mut taken = 0;
        for request in [REQUEST, &REQUEST.replace(r#""code": 2"#, r#""code": 1"#)] {
            let request = etg_otlp::request_from_json(request.as_bytes()).unwrap().0;
            let item = Item::parse(Format::OtlpProto, &request, None).unwrap();
            for bytes in variants(item.span) {
                let mut tags = Tags::new();
                let visit = |key: &[u8], value: &[u8]| _ = tags.insert((key.into(), value.into()));
                let Some(outline) = of_span(&bytes, &rules, visit) else { continue };
                let (mut span, expected_tags) = decoded(&[], &bytes);
                let is_error = std::mem::take(&mut span.is_error);
                let expected = Span { is_error, service: "".into(), ..span.take_outline() };
                assert_eq!(format!("{outline:?}"), format!("{expected:?}"), "{bytes:?}");
                assert_eq!(tags, expected_tags, "{bytes:?}");
                taken += 1;
            }
            for bytes in variants(item.context[1]) {
                let mut tags = Tags::new();
                let visit = |key: &[u8], value: &[u8]| _ = tags.insert((key.into(), value.into()));
                let Some(resource) = PlainResource::read(&bytes, visit) else { continue };
                let (whole, expected_tags) = decoded(&bytes, &item.span[..18]);
                let (abridged, _) = decoded(&resource.with_only_service(), &item.span[..18]);
                assert_eq!([whole.service, abridged.service], [resource.service; 2], "{bytes:?}");
                assert_eq!(tags, expected_tags, "{bytes:?}");
                taken += 1;
            }
        }
        assert!(taken > 50_000, "{taken}");
    }
}
