//! The low watermark: the oldest window that retention has kept.

use etg_core::{Plan, WindowId};
use object_store::ObjectMeta;
use serde::{Deserialize, Serialize};

/// The boundary below which retention may delete objects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LowWatermark {
    /// The output starts with this window.
    pub window: WindowId,
    /// Plans are kept from this window on, because retained windows may need them.
    pub plans_from: WindowId,
    /// The parts' copies of held traces are kept from this window on.
    #[serde(default)]
    pub held_from: WindowId,
    /// The parts' records are kept from this window on. Retained windows have counted them, and so does their repair.
    #[serde(default)]
    pub records_from: WindowId,
    /// Whether it was raised for lack of space on the disk, before a limit was reached.
    #[serde(default)]
    pub is_early: bool,
}

impl LowWatermark {
    /// The one at which `oldest` is the first plan of the output.
    pub(crate) fn at(oldest: &Plan, is_early: bool) -> Self {
        let held_from = oldest.table.as_ref().map_or(oldest.window, |table| table.pending_from);
        // No later window needs an earlier plan than this one does.
        let (plans_from, records_from) = (oldest.first_plan_needed, oldest.records_from());
        Self { window: oldest.window, plans_from, held_from, records_from, is_early }
    }
}

/// Tells two objects apart that have had the same name: by their ETags, and the seconds in which they were written.
pub(crate) type Version = (Option<String>, i64);

pub(crate) fn version(object: &ObjectMeta) -> Version {
    let tag = object.e_tag.as_ref().map(|tag| tag.trim_matches('"').into());
    (tag, object.last_modified.timestamp())
}
