//! Splits the output of `etg cat` into its entries.

use std::io::{self, BufRead};
use std::mem;

use crate::entry::Entry;
use crate::line::{Digest, TraceId};
use crate::{Input, Rules};

/// One entry of the output: the lines between two empty lines.
#[derive(Default)]
pub(crate) struct Printed {
    /// The trace ID of the first line that is a span.
    pub id: Option<TraceId>,
    /// The spans with that ID, in the order printed.
    pub digests: Vec<Digest>,
    /// How many lines are malformed, or spans of another trace.
    pub foreign_lines: u64,
    pub has_error: bool,
}

impl Printed {
    fn add(&mut self, entry: Entry<'_>) {
        match entry {
            Entry::Span(span) if *self.id.get_or_insert(span.trace_id) == span.trace_id => {
                self.digests.push(span.digest());
                self.has_error |= span.is_error;
            }
            _ => self.foreign_lines += 1,
        }
    }
}

/// Calls `visit` with each entry of `output`. Errors are detected only if `rules` are given.
/// Returns whether the last entry is terminated by an empty line.
pub(crate) fn for_each_entry(
    input: Input,
    output: impl BufRead,
    rules: Option<&Rules>,
    mut visit: impl FnMut(Printed),
) -> io::Result<bool> {
    let mut printed = Printed::default();
    input.for_each(output, rules, |_, entry| match entry {
        Entry::Padding => visit(mem::take(&mut printed)),
        entry => printed.add(entry),
    })?;
    let is_framed = printed.id.is_none() && printed.foreign_lines == 0;
    if !is_framed {
        visit(printed);
    }
    Ok(is_framed)
}
