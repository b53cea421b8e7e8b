//! Gives exporters a trace that they have left out, because of a `drop` policy or the limit on exports, and that is now kept on request
//! or has [outgrown that policy](super::sparing).
//!
//! The trace is in the output already, and that never changes. So it is pulled from the lookback once more,
//! [takes](super::taking) its older spans from the store, and is written into a section that only exporters read. It has the marks
//! that it was output with, and one more if it lacks spans that retention has deleted.
//!
//! The [exceptions](Exception) keep a span from being sent twice. Of a trace that was exported, only the late spans that the limit has
//! left out are written. One that was not marks the spans that were exported with its sampled trace.

use std::collections::BTreeSet;

use etg_core::{Doubt, Doubts, TablePlan, TraceNotes};
use etg_rpc::protocol::CallError;
use etg_span::TraceKey;
use etg_store::Section;
use etg_table::{Class, Exception, Past, Row, State};

use super::examining::{Due, Examiner};
use super::rows::Kept;
use super::spans::Spans;

/// If `row` is resent: the exception that some of its spans may have.
pub fn resending_of(row: &Row) -> Option<Option<Exception>> {
    let State::Released(released) = &row.state else { return None };
    let Past { routing, class, .. } = &released.past;
    released.is_resent.then(|| match released.past.is_exported() {
        true => Some(Exception::Unsent(*class)),
        false => routing.exported_in.map(|_| Exception::SentAsSampled),
    })
}

/// Whether exporters may lack spans of a trace with this `past` that have left the lookback of `table`.
pub fn has_left_lookback(past: &Past, table: &TablePlan) -> bool {
    let began_at = past.routing.unsent.map(|it| it.began_at);
    (if past.is_exported() { past.routing.unsent_late_at } else { began_at })
        < Some(table.searches_from)
}

impl Examiner<'_, '_> {
    /// Writes all spans of a released row, if it [is resent](etg_table::Released::is_resent). If that was not exported, neither
    /// is its late record of the same window, as this has those spans too.
    pub async fn resend(
        &mut self,
        spans: &Spans,
        (due, copies): (Due, &BTreeSet<TraceKey>),
        kept: &mut Kept,
    ) -> Result<(), CallError> {
        let State::Released(released) = &kept.row.state else { return Ok(()) };
        if released.is_judged_again {
            Box::pin(self.judge_again(spans, (due, copies), kept)).await?;
        } else if released.is_resent {
            self.write_resent(spans, (due, copies), kept, TraceNotes::of_requested()).await?;
        } else {
            return Ok(());
        }
        // Earlier outputs have had these, and the late record would take them for new.
        kept.spans_ahead = Default::default();
        Ok(())
    }

    /// Writes what exporters lack of a released row. If that is the whole trace, it has the notes of this `verdict`.
    pub async fn write_resent(
        &mut self,
        spans: &Spans,
        (due, copies): (Due, &BTreeSet<TraceKey>),
        kept: &Kept,
        verdict: TraceNotes,
    ) -> Result<(), CallError> {
        let State::Released(released) = &kept.row.state else { unreachable!("it is resent") };
        let class = kept.row.class();
        let (doubts, notes) = match &released.past {
            past if past.is_exported() => {
                let notes = TraceNotes { is_late: true, ..past.routing.late_notes(past.export) };
                (Doubts::default(), notes)
            }
            Past { routing, .. } => {
                let notes = TraceNotes {
                    tenant: routing.tenant.clone(),
                    supersedes: routing.exported_in.is_some(),
                    exported_in: routing.exported_in,
                    output_in: routing.exported_in,
                    ..verdict
                };
                (routing.unsent.unwrap_or_default().doubts, notes)
            }
        };
        let doubts = doubts.with(Doubt::BeganBeforeLookback, due.taken.has_lost);
        let section = if class == Class::Error { Section::Resent } else { Section::SampledResent };
        self.begin(section, due.id, doubts.and(kept.row.late_doubts()));
        self.part.set_trace_notes(due.id, &notes);
        if due.exception().is_none() && self.read_small(spans, kept, |_| true)? {
            self.write_small(spans, |_| false).await?;
        } else {
            let (sorter, _) = self.sort_large(spans, due, kept, copies).await?;
            self.write_large(spans, sorter, None).await?;
        }
        Ok(())
    }
}
