//! The error for bytes from another node, or from the store, that make no sense.

/// Bytes that do not decode. It names what they should have been.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct DecodeError(pub &'static str);
