//! A condition on single spans, outside of any policy.

use serde_json::json;

use crate::{Dialect, Evidence, Policies};

/// Some conditions in the OTTL of an `ottl_condition` policy. A span meets the whole if it meets any of them.
#[derive(Clone, Debug)]
pub struct SpanCondition(Policies);

impl SpanCondition {
    /// Reads the conditions in `texts`, of which there is at least one, or says what is wrong with them.
    pub fn parse(texts: &[String]) -> Result<Self, String> {
        let policy =
            json!({"name": "where", "type": "ottl_condition", "ottl_condition": {"span": texts}});
        let policies = Policies::of_json(&json!({"policies": [policy]}), Dialect::Collector);
        policies.map(Self).map_err(|refusal| refusal.problem.replacen("policy `where`: ", "", 1))
    }

    /// The policies with which a [`Scanner`](crate::Scanner) gathers the evidence for it.
    pub fn policies(&self) -> &Policies {
        &self.0
    }

    /// Whether one of the spans that have given this `evidence` meets it.
    pub fn is_met(&self, evidence: &Evidence) -> bool {
        evidence.met.has(0)
    }
}
