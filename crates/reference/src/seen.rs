//! One line as the reference reads it, for checks that cannot have all streams in one place.

use crate::Rules;
use crate::line::{Span, digest};

/// What decides the answer about one span line.
pub struct Seen {
    /// The text of its trace's ID, padded with zero bytes.
    pub trace_id: [u8; 32],
    /// When the span started.
    pub start_us: u64,
    /// Whether it is an error under the rules.
    pub is_error: bool,
    /// A hash of all its bytes.
    pub digest: u128,
}

impl Seen {
    /// `None` for a malformed or empty line, which must come without its newline.
    pub fn read(line: &[u8], rules: &Rules) -> Option<Self> {
        let Span { trace_id, start_us, tags } = Span::parse(line)?;
        let (is_error, digest) = (rules.is_error(tags), u128::from_le_bytes(digest(line)));
        Some(Self { trace_id: trace_id.0, start_us, is_error, digest })
    }
}
