//! What a part says about one trace, besides its spans and its marks.

use serde::{Deserialize, Serialize};

use crate::{Tenant, WindowId};

/// Plain facts about a trace that its spans do not show. Unlike a [`Doubt`](crate::Doubt), none is a warning.
///
/// They are stored as JSON, and a part's digest covers that text. So each field is left out while it is empty, which
/// keeps the digests of older parts, and a list has a fixed order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TraceNotes {
    /// It was output with an open end, as when that was excused. So it is not complete, whatever its marks are. Its spans
    /// show which end that is, but not whether a consumer in another trace has linked to a message.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_open_ended: bool,
    /// If it is marked for missing spans: the first few of those, each by the ID of the span that announces it, or by its
    /// own if it is a parent. Its spans alone do not show what earlier traces have led the store to expect.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub missing: Vec<u64>,
    /// The names of the sampling policies that keep it, in the order of their file. An error trace is output without any.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub kept_by: Vec<String>,
    /// The first `drop` policy that matches it. Only an error trace is output all the same.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dropped_by: Option<String>,
    /// OpenTelemetry's rejection threshold: those policies leave out so many of 2^56 such traces.
    #[serde(skip_serializing_if = "is_zero")]
    pub threshold: u64,
    /// It is an error trace that was output as a sampled trace before it failed, with some of these spans.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub supersedes: bool,
    /// If that sampled trace was exported: its window, or an earlier one. The part marks the spans that it had. The late
    /// records of the error trace have this note too.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub exported_in: Option<WindowId>,
    /// It is a snapshot that exporters with `--early` send.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_early_piece: bool,
    /// It is such a piece of a giant trace, without the spans that earlier pieces have had. So it is no snapshot.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_only_new_spans: bool,
    /// If it has had such pieces before: the window of the first. The part marks the spans that they had.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_piece_in: Option<WindowId>,
    /// One of those pieces had another tenant, so an exporter that names tenants sends all its spans.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_changed_tenant: bool,
    /// What exporters do with it. A late record has this note and those below it.
    #[serde(skip_serializing_if = "Export::is_plain")]
    pub export: Export,
    /// Whose trace it is. That is settled when the trace is first output.
    #[serde(skip_serializing_if = "Tenant::is_none")]
    pub tenant: Tenant,
    /// For a late record, or a trace that supersedes a sampled one: an earlier window that has output spans of the trace.
    /// An exporter with a condition looks up what it has done there.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub output_in: Option<WindowId>,
    /// It is [kept on request](crate::Keeping), so no policy and no limit applies to it or to its late records.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_requested: bool,
    /// It is resent on request, and has only the spans of late records that the limit on exports had left out.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_late: bool,
}

/// What exporters do with a trace and its late records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Export {
    /// They send it, with this rejection threshold for the policies and the limit on exports together.
    Sent(u64),
    /// They leave it out, because a `drop` policy matches it.
    Dropped,
    /// They leave it out, because of the limit on exports.
    OverLimit,
}

impl Default for Export {
    fn default() -> Self {
        Self::Sent(0)
    }
}

impl Export {
    /// Whether all such traces are sent.
    pub fn is_plain(&self) -> bool {
        *self == Self::default()
    }
}

pub(crate) fn is_zero(number: &u64) -> bool {
    *number == 0
}

impl TraceNotes {
    /// How many spans [`Self::missing`] lists.
    pub const MISSING_MAX: usize = 8;

    /// Those of a trace that is kept on request. Readers show that like the name of a policy.
    pub fn of_requested() -> Self {
        Self { kept_by: vec!["request".into()], is_requested: true, ..Self::default() }
    }

    /// Whether there is nothing to say.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}
