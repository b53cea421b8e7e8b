//! Short stand-ins for long texts, such as a service's name of megabytes.
//!
//! Readers do three things with a text of a resource or a scope: they show its beginning, compare it with another, and
//! ask whether it [mentions a cancellation](mentions_cancellation). An abbreviation gives the same answers. It is the
//! text's beginning, a hash of the whole, and that word if the text has it.

use std::borrow::Cow;

use xxhash_rust::xxh3::xxh3_128;

/// An abbreviation usually begins with so many bytes of its text. No list or call tree shows more.
pub const KEPT_TEXT_BYTES: usize = 4 << 10;
/// Room for the rest of a character, the hash and [`CANCEL`].
const SUFFIX_BYTES_MAX: usize = 64;
const CANCEL: &str = "cancel";

/// `text` itself, unless it is well over `kept_bytes` long. An abbreviation is longer than `kept_bytes`, so it
/// equals no text up to that length. To abbreviate it again changes nothing.
pub fn abbreviate(text: &str, kept_bytes: usize) -> Cow<'_, str> {
    if text.len() <= kept_bytes.saturating_add(SUFFIX_BYTES_MAX) {
        return text.into();
    }
    let beginning = &text[..text.ceil_char_boundary(kept_bytes)];
    let word = if mentions_cancellation(text) { CANCEL } else { "" };
    format!("{beginning} {:032x} {word}", xxh3_128(text.as_bytes())).into()
}

/// Whether an error message has "cancel" in it, in any case.
pub fn mentions_cancellation(text: &str) -> bool {
    let text = text.as_bytes();
    memchr::memchr2_iter(b'c', b'C', text)
        .filter_map(|at| text.get(at..at + CANCEL.len()))
        .any(|word| word.eq_ignore_ascii_case(CANCEL.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_abbreviation_answers_as_its_text_does() {
        let mut seen = std::collections::BTreeSet::new();
        for (length, end) in (0..100).flat_map(|it| [(it, "a"), (it, "b"), (it, "CanceL")]) {
            let text = "🦀".repeat(length) + end;
            let short = abbreviate(&text, 9);
            assert!(short.len() <= 9 + SUFFIX_BYTES_MAX);
            assert!(short == text || short.starts_with("🦀🦀🦀"));
            assert_eq!(mentions_cancellation(&short), end == "CanceL");
            assert_eq!(abbreviate(&short, 9), short);
            assert_eq!(abbreviate(&text, usize::MAX), text);
            assert!(seen.insert(short.into_owned()));
        }
    }
}
