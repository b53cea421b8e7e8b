//! Where a revision of the settings came from.

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

/// What made a revision of the settings. It lets the command line tell what a configuration file has set from what an
/// operator has set by hand. No node reads it, and the output does not depend on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SettingsOrigin {
    /// A release that recorded no origin.
    #[default]
    Unknown,
    /// Flags alone.
    Flags,
    /// A configuration file that names these settings, each by its flag.
    File(Map<String, Value>),
    /// The same, rolled out by a deployment tool with `etg reconfigure --previous`.
    Rollout(Map<String, Value>),
}

impl SettingsOrigin {
    pub(crate) fn is_unknown(&self) -> bool {
        *self == Self::Unknown
    }
}
