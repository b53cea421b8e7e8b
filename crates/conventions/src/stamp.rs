//! Tells the attributes that a receiver has added to a span from those that were sent.
//!
//! What redaction adds depends on the store's settings, which can change between a request and its retry. Copies are told by their
//! bytes, so those attributes must not count. They come last in the span, and each ends in a **stamp**: a field that OTLP does not have,
//! so that decoders skip it, and that gives the attribute's length.
//!
//! ```text
//! the span's fields | tag | length | key | value | STAMP | the size of all since the tag: u8 | the next such attribute
//! ```

/// The tag of a `fixed64` with the number 2047, and the first seven bytes of its value.
pub const STAMP: &[u8; 9] = b"\xf9\x7fetg.add";

/// A `Span` in protobuf, without the stamped attributes at its end.
#[inline]
pub fn without_stamped(mut span: &[u8]) -> &[u8] {
    while let [rest @ .., bytes] = span
        && rest.ends_with(STAMP)
        && (STAMP.len()..span.len()).contains(&usize::from(*bytes))
    {
        span = &span[..span.len() - usize::from(*bytes)];
    }
    span
}
