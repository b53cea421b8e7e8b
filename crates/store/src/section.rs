//! The kinds of spans that a part keeps apart.

use etg_core::TraceNotes;

/// One of the sections of a part that hold spans.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Section {
    /// Spans that came after their trace was output, grouped by trace.
    Late,
    /// The traces that are output.
    Traces,
    /// All that has come so far of traces that are held. A later snapshot of a trace replaces an
    /// earlier one, and so does the trace itself when it is output. They are not part of the output.
    Arriving,
    /// As [`Self::Late`], of sampled traces.
    SampledLate = 6,
    /// The traces without an error that a sampling policy keeps.
    Sampled,
    /// Error traces that an earlier window has output and exporters have left out, and that are now [kept on request](etg_core::Keeping).
    /// They are not part of the output.
    Resent = 9,
    /// As [`Self::Resent`], of sampled traces.
    SampledResent,
}

impl Section {
    /// Whether it has late records.
    pub fn is_late(self) -> bool {
        matches!(self, Self::Late | Self::SampledLate)
    }

    /// The section by which exporters treat an output of this one that has these `notes`. Resent late spans count as a late record.
    #[must_use]
    pub fn for_exporters(self, notes: &TraceNotes) -> Self {
        match self {
            Self::Resent if notes.is_late => Self::Late,
            Self::SampledResent if notes.is_late => Self::SampledLate,
            _ => self,
        }
    }

    /// Whether it is only for exporters.
    pub fn is_resent(self) -> bool {
        matches!(self, Self::Resent | Self::SampledResent)
    }

    /// Whether it has sampled traces, or late records of those.
    pub fn is_sampled(self) -> bool {
        matches!(self, Self::Sampled | Self::SampledLate | Self::SampledResent)
    }
}
