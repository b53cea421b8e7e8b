//! Finds the tenant that a resource names.

use etg_conventions::synonyms;
use etg_span::otlp::{key_and_value, resource_attributes};

/// The value of the attribute `key` as text, among the `fields` of a `ResourceSpans` in protobuf. Either name of a semantic
/// convention counts, and the current name comes first. An array, a map or bytes count as no value.
pub fn resource_text(fields: &[u8], key: &str) -> Option<Vec<u8>> {
    synonyms(key).find_map(|name| {
        let mut pairs = resource_attributes(fields).filter_map(key_and_value);
        let ((_, value), mut text) = (pairs.find(|it| it.0 == name.as_bytes())?, None);
        value.as_text(|it| text.replace(it.to_vec()).is_none());
        text.filter(|it| !it.is_empty())
    })
}
