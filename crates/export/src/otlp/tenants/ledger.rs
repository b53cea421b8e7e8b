//! What an export by tenants owes, as its checkpoint has it.

use std::collections::BTreeMap;

use etg_core::Tenant;
use serde::{Deserialize, Serialize};

use crate::otlp::backlog::{Backlog, Stretch, Terms};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Ledger {
    /// The stretches that stand for all tenants: those of a run without the header, and those of tenants that had to give up their lanes.
    pub common: Backlog,
    /// The backlog of each tenant that has one, and the number of its next span.
    pub own: BTreeMap<Tenant, (Backlog, u64)>,
    /// Some tenants that the backend has accepted, with which a new token can be tried.
    pub accepted: Vec<Tenant>,
    /// How many of the spans have failed or were passed over. The others are on their first way.
    pub owed_spans: u64,
}

impl Ledger {
    fn stretches(&self) -> impl Iterator<Item = &Stretch> {
        self.own.values().map(|it| &it.0).chain([&self.common]).flat_map(Backlog::stretches)
    }

    pub fn change_terms(&mut self, change: impl Fn(&mut Terms)) {
        let backlogs = self.own.values_mut().map(|it| &mut it.0).chain([&mut self.common]);
        backlogs.for_each(|it| it.change_terms(&change));
    }

    /// One stretch around all that is pinned. Retention reads only that, and so does a release that knows no ledger.
    pub fn cover(&self) -> Backlog {
        let mut pinned = Vec::from_iter(self.stretches().filter(|it| !it.terms.is_unpinned));
        pinned.sort_by_key(|it| it.start);
        let cover = pinned.into_iter().map(|it| for_all_tenants(*it)).reduce(Stretch::joined);
        Backlog::from_iter(cover)
    }

    /// The backlog of an export that no longer tells tenants apart.
    pub fn into_backlog(self) -> Backlog {
        let mut backlog = Backlog::default();
        self.stretches().for_each(|&it| backlog.merge(for_all_tenants(it)));
        backlog
    }
}

/// The same range of the output, whoever's spans it has.
pub fn for_all_tenants(stretch: Stretch) -> Stretch {
    let terms = Terms { is_estimate: true, ..stretch.terms };
    Stretch { terms, spans_before: 0, failures: 0, due: None, ..stretch }
}
