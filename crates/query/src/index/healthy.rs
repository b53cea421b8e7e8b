//! Finds a healthy trace to lay beside one that has failed or was slow.

use anyhow::Result;
use etg_diagnosis::{Class, Pairing};
use etg_trace::{Criteria, Trace};
use serde::Serialize;

use super::load::Loading;
use super::reader::Reader;
use super::schema::{NANOS_PER_SECOND, signed};
use super::search::Search;

const CANDIDATES_MAX: usize = 30;
/// Candidates have ended at most so long after the trace, unless there are no such.
const LATER_SECONDS_MAX: i64 = 5;

/// The healthy trace that is most like another. Spans are given by their places in the call order.
#[derive(Debug, Serialize)]
pub struct Counterpart {
    id: String,
    likeness: f64,
    /// For each span of the other trace, the same one in this.
    counterparts: Vec<Option<usize>>,
    /// The calls that only this trace has made.
    missing: Vec<usize>,
}

impl Counterpart {
    /// It is `None` if not even their entry points agree.
    fn new(trace: &Trace, healthy: &Trace) -> Option<Self> {
        let (pairing, mut places) = (Pairing::of(trace, healthy), vec![0; healthy.spans().len()]);
        healthy.call_order().iter().enumerate().for_each(|(place, it)| places[it.span] = place);
        let counterparts =
            trace.call_order().iter().map(|it| pairing.counterparts[it.span].map(|it| places[it]));
        (healthy.id != trace.id && pairing.likeness() > 0.0).then(|| Self {
            id: healthy.id.to_string(),
            likeness: pairing.likeness(),
            counterparts: counterparts.collect(),
            missing: pairing.missing.iter().map(|&it| places[it]).collect(),
        })
    }
}

impl Reader {
    /// Prefers traces whose entry span has the very same name. Names with IDs in them are found by their service.
    pub fn counterpart(&self, trace: &Trace, loading: Loading) -> Result<Option<Counterpart>> {
        let (entry, end) =
            (trace.entry(), signed(trace.failed_nanos()) / NANOS_PER_SECOND + LATER_SECONDS_MAX);
        for seconds in [0..end, end..i64::MAX] {
            for operation in [Some(entry.operation.to_string()), None] {
                let criteria = Criteria {
                    service: Some(entry.service.to_string()),
                    operation,
                    ..Criteria::default()
                };
                let search = Search {
                    criteria,
                    seconds: Some(seconds.clone()),
                    classes: &[Class::Sampled],
                    ..Search::default()
                };
                let found = self
                    .sample(&search, loading, CANDIDATES_MAX, |it| Counterpart::new(trace, it))?;
                let best =
                    found.into_iter().rev().max_by(|a, b| a.1.likeness.total_cmp(&b.1.likeness));
                if let Some((_, best)) = best {
                    return Ok(Some(best));
                }
            }
        }
        Ok(None)
    }
}
