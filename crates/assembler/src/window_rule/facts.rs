//! What the policies need of each span, sorted by trace.

use etg_core::DecodeError;
use etg_policy::Evidence;
use etg_rpc::protocol::CallError;
use etg_span::TraceId;
use serde::{Deserialize, Serialize};

use crate::sorter::{Record, SortKey, Sorted};

/// What one span, or all of a trace, says about whether the window outputs that trace.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Facts {
    pub evidence: Evidence,
    pub is_owned: bool,
    /// An earlier window has owned a span of it, or it has an error.
    pub is_ruled_out: bool,
}

/// Goes through the sorted facts, a trace at a time.
pub struct SortedFacts<'a> {
    sorted: Sorted<'a>,
    next: Option<(SortKey, Facts)>,
}

impl<'a> SortedFacts<'a> {
    pub fn new(sorted: Sorted<'a>) -> Self {
        Self { sorted, next: None }
    }

    /// The facts of the trace `id`, which must not come before the last one that was asked for.
    pub fn of(&mut self, id: TraceId) -> Result<Facts, CallError> {
        let (mut sum, mut last) = (Facts::default(), None);
        loop {
            if self.next.is_none() {
                self.next = match self.sorted.next()? {
                    Some((key, _)) if key.record == Record::Evidence => {
                        Some((key, Facts { is_ruled_out: true, ..Facts::default() }))
                    }
                    Some((key, facts)) => {
                        Some((key, postcard::from_bytes(facts).map_err(|_| DecodeError("span"))?))
                    }
                    None => None,
                };
            }
            let Some((key, facts)) = self.next.take_if(|it| it.0.trace_id().value() <= id.value())
            else {
                return Ok(sum);
            };
            if key.trace_id() == id {
                (sum.is_owned, sum.is_ruled_out) =
                    (sum.is_owned | facts.is_owned, sum.is_ruled_out | facts.is_ruled_out);
                if last.replace(key) != Some(key) {
                    sum.evidence += facts.evidence;
                }
            }
        }
    }
}
