//! What the table remembers of a released trace, so that its later spans go where the trace went.

use etg_core::{Export, Tenant, TraceNotes, WindowId};
use serde::{Deserialize, Serialize};

/// The notes of a trace that its late records repeat. Each release or renewal [records](crate::Record::routed) them anew.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Routing {
    /// As [`TraceNotes::tenant`].
    pub tenant: Tenant,
    /// As [`TraceNotes::exported_in`].
    pub exported_in: Option<WindowId>,
    /// The last window that is known to have output spans of the trace. The record of a release implies its own.
    pub output_in: Option<WindowId>,
    /// The trace is sampled, and the limit on exports has left out a late record of it. If it fails, all its spans are sent again.
    pub has_unsent_spans: bool,
}

impl Routing {
    /// That of a trace which is released with these `notes`.
    pub fn of_release(notes: &TraceNotes) -> Self {
        Self { tenant: notes.tenant.clone(), exported_in: notes.exported_in, ..Self::default() }
    }

    /// The same after a `window` that has output a late record, if there was one.
    #[must_use]
    pub fn after(&self, window: Option<WindowId>) -> Self {
        Self { output_in: self.output_in.max(window), ..self.clone() }
    }

    /// Takes in another record of the same trace. The order of the records does not matter.
    pub(crate) fn add(&mut self, other: Self) {
        self.tenant = std::mem::take(&mut self.tenant).max(other.tenant);
        self.exported_in = self.exported_in.max(other.exported_in);
        self.output_in = self.output_in.max(other.output_in);
        self.has_unsent_spans |= other.has_unsent_spans;
    }

    /// The notes of a late record with which exporters do this.
    pub fn late_notes(&self, export: Export) -> TraceNotes {
        let Self { tenant, exported_in, output_in, .. } = self.clone();
        TraceNotes { export, tenant, exported_in, output_in, ..TraceNotes::default() }
    }
}
