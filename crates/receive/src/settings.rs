//! The store's settings, as far as a receiver reads spans by them.

use etg_core::{Settings, Version};
use etg_span::Rules;

#[derive(Clone)]
pub struct SpanSettings {
    /// Requests are indexed by these. If they are not those in force, or lack the synopses, collectors make their own indexes.
    pub rules: Rules,
    /// That of the store. Below 14, collectors may be of a release that knows no [stamp](etg_conventions::STAMP).
    pub version: Version,
}

impl SpanSettings {
    pub fn new(settings: &Settings, version: Version) -> Self {
        let rules = etg_synopsis::rules(&settings.error_rules, &settings.analysis);
        Self { rules: rules.unwrap_or_else(|_| settings.rules()), version }
    }
}

#[cfg(test)]
impl From<Rules> for SpanSettings {
    fn from(rules: Rules) -> Self {
        Self { rules, version: Version::NEWEST }
    }
}
