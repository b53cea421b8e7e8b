//! What the table remembers of a released trace, so that its later spans go where the trace went.

use etg_core::{Doubts, Export, Tenant, TraceNotes, WindowId};
use etg_stream::LogicalTime;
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
    /// Set if the limit on exports has left out late records of it. None of their spans had entered before this time.
    pub unsent_late_at: Option<LogicalTime>,
    /// All those spans were resent on request.
    pub has_resent_late: bool,
    /// As [`TraceNotes::is_requested`].
    pub is_requested: bool,
    /// Set if exporters have left the trace itself out.
    pub unsent: Option<Unsent>,
}

/// What it takes to mark a trace that exporters have left out, if it is pulled again for them on request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsent {
    /// The marks with which it was output.
    pub doubts: Doubts,
    /// It has no span in a block that had entered before this time.
    pub began_at: LogicalTime,
}

impl Routing {
    /// That of a trace which is released with these `notes`.
    pub fn of_release(notes: &TraceNotes) -> Self {
        let TraceNotes { ref tenant, exported_in, is_requested, .. } = *notes;
        Self { tenant: tenant.clone(), exported_in, is_requested, ..Self::default() }
    }

    /// Whether exporters lack spans of its late records.
    pub fn has_unsent_spans(&self) -> bool {
        self.unsent_late_at.is_some() && !self.has_resent_late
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
        self.unsent_late_at = self.unsent_late_at.into_iter().chain(other.unsent_late_at).min();
        self.has_resent_late |= other.has_resent_late;
        self.is_requested |= other.is_requested;
        self.unsent = self.unsent.or(other.unsent);
    }

    /// The notes of a late record with which exporters do this.
    pub fn late_notes(&self, export: Export) -> TraceNotes {
        let Self { tenant, exported_in, output_in, .. } = self.clone();
        TraceNotes { export, tenant, exported_in, output_in, ..TraceNotes::default() }
    }
}
