//! Gives exporters a trace that they have left out, because of a `drop` policy or the limit on exports, and that is now kept on request.
//!
//! The trace is in the output already, and that never changes. So it is pulled from the lookback once more, and written into a
//! section that only exporters read. It has the marks that it was output with, and one more if its start has left the lookback.
//!
//! The [exceptions](Exception) keep a span from being sent twice. Of a trace that was exported, only the late spans that the limit has
//! left out are written. One that was not marks the spans that were exported with its sampled trace.

use std::collections::BTreeSet;

use etg_core::{Doubt, Doubts, TraceNotes};
use etg_rpc::protocol::CallError;
use etg_store::Section;
use etg_table::{Class, Exception, Past, State, Unsent};

use super::examining::{Due, Examiner, Request};
use super::rows::Kept;
use super::spans::Spans;

impl Examiner<'_, '_> {
    /// Writes all spans of a released row, if it [is resent](etg_table::Released::is_resent). If that was not exported, neither
    /// is its late record of the same window, as this has those spans too.
    pub async fn resend(
        &mut self,
        spans: &Spans,
        due: Due,
        kept: &mut Kept,
    ) -> Result<(), CallError> {
        let State::Released(released) = &kept.row.state else { return Ok(()) };
        if !released.is_resent {
            return Ok(());
        }
        let class = kept.row.class();
        let (doubts, notes, exception) = match &released.past {
            past if past.is_exported() => {
                let notes = TraceNotes { is_late: true, ..past.routing.late_notes(past.export) };
                let has_lost_some =
                    past.routing.unsent_late_at < Some(self.window.table.searches_from);
                (
                    Doubts::default().with(Doubt::BeganBeforeLookback, has_lost_some),
                    notes,
                    Some(Exception::Unsent(class)),
                )
            }
            Past { routing, .. } => {
                let Unsent { doubts, began_at } = routing.unsent.unwrap_or_default();
                let has_lost_start = began_at < self.window.table.searches_from;
                let notes = TraceNotes {
                    tenant: routing.tenant.clone(),
                    supersedes: routing.exported_in.is_some(),
                    exported_in: routing.exported_in,
                    output_in: routing.exported_in,
                    ..TraceNotes::of_requested()
                };
                let exception = routing.exported_in.map(|_| Exception::SentAsSampled);
                (doubts.with(Doubt::BeganBeforeLookback, has_lost_start), notes, exception)
            }
        };
        let section = if class == Class::Error { Section::Resent } else { Section::SampledResent };
        self.begin(section, due.id, doubts.and(kept.row.late_doubts()));
        self.part.set_trace_notes(due.id, &notes);
        if exception.is_none() && self.read_small(spans, kept, |_| true)? {
            self.write_small(spans, |_| false).await?;
        } else {
            let due = Due { request: Request::Resend(exception), ..due };
            let (sorter, _) = self.sort_large(spans, due, kept, &BTreeSet::new()).await?;
            self.write_large(spans, sorter, None).await?;
        }
        // The release has had these, and the late record would take them for new.
        kept.spans_ahead = Default::default();
        Ok(())
    }
}
