//! What each error rule and each sampling policy has matched.

use etg_core::{OutputCounts, Settings};
use etg_planner::Progress;
use serde::{Deserialize, Serialize};

use crate::words::count;

/// The matches of each list since that was last changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Matches {
    /// For each of the user's error rules, the error traces that have a span which it matches.
    pub error_rules: Vec<Matched>,
    /// For each policy, the traces of either class that it has kept, or the assembled traces that it has dropped.
    pub policies: Vec<Matched>,
}

/// The matches of one rule or policy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Matched {
    /// The rule as it is written, or the name of the policy.
    pub name: String,
    /// The number of traces.
    pub traces: u64,
}

impl Matches {
    /// Names the matches in `output`, which were counted under these `settings`.
    pub fn of(output: &OutputCounts, settings: &Settings) -> Self {
        let stored = settings.analysis.policies.as_deref().unwrap_or_default();
        let stored = serde_json::from_str::<serde_json::Value>(stored).unwrap_or_default();
        let policies = stored["policies"].as_array().into_iter().flatten();
        let policies = policies.map(|it| it["name"].as_str().unwrap_or_default().to_owned());
        let rules = settings.error_rules.iter().map(ToString::to_string);
        let matched = |(name, traces)| Matched { name, traces };
        Self {
            error_rules: rules.zip(output.by_rule.0).map(matched).collect(),
            policies: policies.zip(output.by_policy.0).map(matched).collect(),
        }
    }
}

/// The warning for a planner that leaves sampled traces out.
pub(crate) fn shedding_warning(Progress { shedding, output, .. }: &Progress) -> Option<String> {
    let (percent, left_out) = (100.0 * shedding.kept_share(), count(output.shed_traces));
    (!shedding.is_none()).then(|| {
        format!(
            "The policies ask for more than the assemblers can do without delaying error traces. Only {percent:.1}% of the \
             sampled traces are kept, and about {left_out} were left out so far. Add assemblers, or keep less."
        )
    })
}
