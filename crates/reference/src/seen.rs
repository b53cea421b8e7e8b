//! Exposes the reference's parser, for checks that cannot read all streams in one place.

use std::io::{self, BufRead};

use crate::entry::Entry;
use crate::{Input, Rules};

/// One entry of a stream, or of the output of `etg cat --format items`.
pub enum Seen {
    /// The properties of a span that the expected answer depends on.
    Span {
        /// The text of its trace's ID, padded with zero bytes.
        trace_id: [u8; 32],
        /// When it started, in the unit of its format.
        start: u64,
        /// Whether it is an error under the rules.
        is_error: bool,
        /// A hash of all its bytes, and in OTLP of its resource and scope.
        digest: u128,
    },
    /// A line, a whole record or one span of a record.
    Malformed,
    /// An empty line or record, which in the output ends a trace.
    Padding,
}

impl Seen {
    /// Calls `visit` with all that `reader` holds, and its position. It does not read ahead.
    pub fn for_each(
        input: Input,
        reader: impl BufRead,
        rules: &Rules,
        mut visit: impl FnMut(u64, Self),
    ) -> io::Result<()> {
        input.for_each(reader, Some(rules), |position, entry| visit(position, Self::of(entry)))
    }

    fn of(entry: Entry<'_>) -> Self {
        match entry {
            Entry::Span(span) => Self::Span {
                trace_id: span.trace_id.0,
                start: span.start,
                is_error: span.is_error,
                digest: u128::from_le_bytes(span.digest()),
            },
            Entry::Malformed => Self::Malformed,
            Entry::Padding => Self::Padding,
        }
    }
}
