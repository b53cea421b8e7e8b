//! The spans that exporters have treated unlike the rest of their trace.

use etg_index::EntryHash;
use etg_span::TraceKey;

use crate::records::{Class, late_span_key};

/// How a span differs from the rest of its trace, for exporters. A request to keep the trace looks that up, so that it has each
/// span sent once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exception {
    /// Its trace of this class was exported, but the limit on exports has left out its late record.
    Unsent(Class),
    /// Its error trace was left out, but it had been exported with the sampled trace.
    SentAsSampled,
}

impl Exception {
    /// The key in [`IndexKind::LateSpans`](crate::IndexKind::LateSpans) that says this of one `span` of a `trace`.
    pub fn key(self, trace: TraceKey, span: EntryHash) -> TraceKey {
        let salt = match self {
            Self::Unsent(Class::Error) => 1,
            Self::Unsent(Class::Sampled) => 2,
            Self::SentAsSampled => 3,
        };
        late_span_key(TraceKey(trace.0 ^ salt), span)
    }
}
