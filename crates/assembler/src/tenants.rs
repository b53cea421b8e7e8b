//! Finds the tenant of a trace: the tenant attribute of its first error span, or of its first span if it has no error.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use etg_core::{Plan, Tenant};
use etg_lsm::Arena;
use etg_span::otlp::Facts;
use etg_span::{Format, Rules};

use crate::large_contexts::{self, resolve};
use crate::sorter::SpillError;

/// Beyond so many resources, those that were read are forgotten.
const KNOWN_MAX: usize = 4_096;

/// Of the spans of a trace, the one with the least rank names its tenant. Errors come first, and then those that start earlier.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct Rank {
    pub is_healthy: bool,
    start_nanos: u64,
}

/// Reads tenants during one window.
pub struct Tenants {
    format: Format,
    attribute: String,
    rules: Rules,
    /// By the hash of the resource.
    known: BTreeMap<u64, Tenant>,
}

impl Tenants {
    /// Returns `None` if all traces in the window of `plan` have the tenant `none`.
    pub fn new(format: Format, plan: &Plan) -> Option<Self> {
        let attribute =
            plan.settings.tenant_attribute.clone().filter(|_| format != Format::Lines)?;
        Some(Self { format, attribute, rules: plan.rules(), known: BTreeMap::new() })
    }

    /// The tenant that a `resource` names. That may be a reference into the `arena`.
    pub fn of_resource(&mut self, resource: &[u8], arena: &Arena) -> Result<&Tenant, SpillError> {
        let hash = large_contexts::hash(resource);
        if self.known.len() >= KNOWN_MAX {
            self.known.clear();
        }
        Ok(match self.known.entry(hash) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                let [_, fields, _] = resolve([&[], resource, &[]], arena)?;
                let text = etg_synopsis::resource_text(self.format, &fields, &self.attribute);
                place.insert(Tenant::named(&text.unwrap_or_default()))
            }
        })
    }

    /// The rank of `span`, unless it is malformed.
    pub fn rank(&self, span: &[u8]) -> Option<Rank> {
        let facts = Facts::of(self.format, span, Some(&self.rules))?;
        Some(Rank { is_healthy: !facts.is_error, start_nanos: facts.start_nanos })
    }
}

/// The tenant of the span with the least rank so far. Of equal ranks the least name counts, so the order of the spans does not.
#[derive(Default)]
pub struct Choice(Option<(Rank, Tenant)>);

impl Choice {
    pub fn add(&mut self, rank: Rank, tenant: &Tenant) {
        if self.0.as_ref().is_none_or(|(least, its)| (rank, tenant) < (*least, its)) {
            self.0 = Some((rank, tenant.clone()));
        }
    }

    pub fn tenant(self) -> Tenant {
        self.0.map(|(_, tenant)| tenant).unwrap_or_default()
    }
}
