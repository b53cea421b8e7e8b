//! The error rules of version 10, which took a rule's key and value as they were written.

use etg_span::Rules;

use crate::{Plan, Version};

impl Plan {
    /// [`Self::rules`] as they were understood when the plan was made. Whatever bears on a part's bytes, or on how
    /// it is exported, must use these, so that a repair gives the same part and an emitted trace never changes.
    pub fn rules_as_planned(&self) -> Rules {
        if self.version >= Version::V11 { self.rules() } else { self.rules().literal() }
    }
}
