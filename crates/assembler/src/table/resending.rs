//! Gives exporters a trace that they have left out, because of a `drop` policy or the limit on exports, and that is now kept on request.
//!
//! The trace is in the output already, and that never changes. So it is pulled from the lookback once more, and written into a
//! section that only exporters read. It has the marks that it was output with, and one more if its start has left the lookback.

use std::collections::BTreeSet;

use etg_core::{Doubt, TraceNotes};
use etg_rpc::protocol::CallError;
use etg_store::Section;
use etg_table::{Class, State, Unsent};

use super::examining::{Due, Examiner, Request};
use super::rows::Kept;
use super::spans::Spans;

impl Examiner<'_, '_> {
    /// Writes all spans of a released row, if it [is resent](etg_table::Released::is_resent). Its late record of the same window
    /// is not exported, as this has those spans too.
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
        let Unsent { doubts, began_at } = released.past.routing.unsent.unwrap_or_default();
        let has_lost_start = began_at < self.window.table.searches_from;
        let doubts =
            doubts.and(kept.row.late_doubts()).with(Doubt::BeganBeforeLookback, has_lost_start);
        let section = match kept.row.class() {
            Class::Error => Section::Resent,
            Class::Sampled => Section::SampledResent,
        };
        self.begin(section, due.id, doubts);
        let tenant = released.past.routing.tenant.clone();
        self.part.set_trace_notes(due.id, &TraceNotes { tenant, ..TraceNotes::of_requested() });
        if self.read_small(spans, kept, |_| true)? {
            self.write_small(spans, |_| false).await?;
        } else {
            let due = Due { request: Request::Resend, ..due };
            let (sorter, _) = self.sort_large(spans, due, kept, &BTreeSet::new()).await?;
            self.write_large(spans, sorter, None).await?;
        }
        // The release has had these, and the late record would take them for new.
        kept.spans_ahead = Default::default();
        Ok(())
    }
}
